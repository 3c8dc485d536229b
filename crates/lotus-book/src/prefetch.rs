//! Loads the memory of later actions while the processor would otherwise wait for one.
//!
//! A cancel reads the index, then the order, then its neighbours and its level. With thousands of
//! books each of those misses the cache, and each address depends on the read before it. So every
//! action takes one step along its chain of addresses in each round, and other work separates the
//! rounds. The pool may change in between; a stale index then only wastes a prefetch.
//!
//! Each kind of step has its own list, and no branch depends on what a step has read. Such a branch
//! would be mispredicted, and resolved only after the cache miss.

use crate::arena::NIL;
use crate::ladder::{LEVEL_TAG, Ladder};
use crate::owners::LIST_TAG;
use crate::pool::{BookIndex, OrderPool};
use lotus_types::{Action, OrderId, Price, SessionId, Side};

/// The number of actions to add in each round.
pub const PREFETCH_ROUND_LENGTH: usize = 8;
/// The rounds after which nearly every action's memory is loaded, including the one that adds it.
pub const PREFETCH_ROUND_COUNT: usize = 5;
/// After this many consecutive actions in one book, the way to its levels is in the cache.
const HOT_RUN_LENGTH: u32 = 16;
/// So is all of such a book, if it has at most this many orders.
const CACHED_ORDER_COUNT: u32 = 4096;

/// What the previous round has prefetched for one kind of step. An overflow empties it.
struct Stage<T, const CAPACITY: usize = { 2 * PREFETCH_ROUND_LENGTH }> {
    items: [T; CAPACITY],
    length: usize,
}

impl<T: Copy + Default, const CAPACITY: usize> Default for Stage<T, CAPACITY> {
    fn default() -> Self {
        Self { items: [T::default(); _], length: 0 }
    }
}

impl<T: Copy, const CAPACITY: usize> Stage<T, CAPACITY> {
    #[inline(always)]
    fn push_if(&mut self, item: T, is_needed: bool) {
        self.items[self.length % CAPACITY] = item;
        self.length = self.length.wrapping_add(is_needed as usize) % CAPACITY;
    }

    #[inline(always)]
    fn take_items(&mut self) -> &[T] {
        &self.items[..std::mem::take(&mut self.length) % CAPACITY]
    }
}

/// An order that is about to enter a ladder.
#[derive(Clone, Copy, Default)]
struct Insertion {
    price: u64,
    book: BookIndex,
    is_sell: bool,
    level_hash: u32,
    session_hash: u32,
}

impl Insertion {
    #[inline(always)]
    fn new(book: BookIndex, side: Side, Price(price): Price) -> Self {
        Self { price, book, is_sell: side == Side::Sell, level_hash: 0, session_hash: 0 }
    }
}

/// The actions whose memory is being loaded. It must be used with only one pool.
#[derive(Default)]
pub struct Prefetcher {
    /// The hashes of the orders that are about to leave their level.
    order_buckets: Stage<u32>,
    orders: Stage<u32>,
    /// The levels of those that are alone in theirs.
    emptied_levels: Stage<u32>,
    /// The parents of such levels.
    shrunk_branches: Stage<u32>,
    /// Only their book's roots have been prefetched.
    quotes: Stage<Insertion>,
    level_buckets: Stage<Insertion>,
    /// The owner lists and the existing levels that get a new order.
    extended_lists: Stage<u32>,
    extended_levels: Stage<u32>,
    /// The branches on the way to a new level, each with that level's key.
    descents: Stage<(u32, u64), { 4 * PREFETCH_ROUND_LENGTH }>,
    /// The levels and the orders that an incoming order trades with first.
    maker_levels: Stage<u32>,
    maker_orders: Stage<u32>,
    /// The book of the last action, and how many directly before it were in that book too.
    run: (BookIndex, u32),
}

impl Prefetcher {
    /// Takes the first step for an action in an existing `book`.
    #[inline(always)]
    pub fn add_action(
        &mut self,
        pool: &OrderPool,
        book: BookIndex,
        session: SessionId,
        action: &Action,
    ) {
        self.run = (book, if self.run.0 == book { self.run.1.saturating_add(1) } else { 0 });
        let is_hot = self.run.1 >= HOT_RUN_LENGTH;
        if is_hot && pool.roots[book].order_count <= CACHED_ORDER_COUNT {
            return;
        }
        pool.roots.prefetch_slot(book);
        if let Action::Cancel { order_id, .. } | Action::Replace { order_id, .. } = *action {
            self.add_order(pool, pool.hash_order(book, session, order_id));
        }
        if let Action::New { order_id, side, price: Some(price), .. }
        | Action::Replace { new_order_id: order_id, side, price, .. } = *action
        {
            pool.index.prefetch_bucket(pool.hash_order(book, session, order_id));
            let level_hash = pool.levels.prefetch_index(Ladder::create_id(book, side, None), price);
            if is_hot {
                return;
            }
            let session_hash = pool.owners.hash_session(session);
            pool.owners.session_index.prefetch_bucket(session_hash);
            let insertion =
                Insertion { level_hash, session_hash, ..Insertion::new(book, side, price) };
            self.level_buckets.push_if(insertion, true);
        }
    }

    /// Like [`add_action`](Self::add_action), for a quote. Its ladder often needs no index.
    #[inline(always)]
    pub fn add_quote(
        &mut self,
        pool: &OrderPool,
        (book, session): (BookIndex, SessionId),
        side: Side,
        price: Price,
    ) {
        pool.roots.prefetch_slot(book);
        self.add_order(pool, pool.hash_order(book, session, OrderId::from_quote_side(side)));
        self.quotes.push_if(Insertion::new(book, side, price), true);
    }

    #[inline(always)]
    fn add_order(&mut self, pool: &OrderPool, hash: u32) {
        pool.index.prefetch_bucket(hash);
        self.order_buckets.push_if(hash, true);
    }

    /// Returns whether every added action has taken its last step.
    #[inline]
    pub fn is_idle(&self) -> bool {
        (self.order_buckets.length | self.orders.length | self.emptied_levels.length)
            | (self.shrunk_branches.length | self.quotes.length | self.level_buckets.length)
            | (self.extended_lists.length | self.extended_levels.length | self.descents.length)
            | (self.maker_levels.length | self.maker_orders.length)
            == 0
    }

    /// Starts a round: takes the next step for every added action. `visit_maker` receives the owners
    /// of the orders that are about to trade.
    #[inline]
    pub fn start_round(&mut self, pool: &OrderPool, visit_maker: impl Fn(SessionId)) {
        // In each chain the last step comes first, so that an action takes only one.
        self.advance_removals(pool);
        self.advance_matches(pool, visit_maker);
        self.advance_insertions(pool);
    }

    #[inline(always)]
    fn advance_removals(&mut self, pool @ OrderPool { orders, levels, .. }: &OrderPool) {
        for &branch in self.shrunk_branches.take_items() {
            levels.prefetch_first_children(branch);
        }
        for &level in self.emptied_levels.take_items() {
            let branch = levels.prefetch_level_removal(level);
            self.shrunk_branches.push_if(branch, branch != NIL);
        }
        for &slot in self.orders.take_items() {
            let order = &orders[slot];
            pool.prefetch_neighbours(slot);
            self.emptied_levels.push_if(order.level, order.previous == order.next);
        }
        for &hash in self.order_buckets.take_items() {
            let slot = pool.index.guess_slot(hash);
            orders.prefetch_slot(slot);
            self.orders.push_if(slot, slot != NIL);
        }
    }

    #[inline(always)]
    fn advance_matches(
        &mut self,
        pool @ OrderPool { orders, levels, .. }: &OrderPool,
        visit_maker: impl Fn(SessionId),
    ) {
        for &slot in self.maker_orders.take_items() {
            let order = &orders[slot];
            pool.prefetch_removal(slot);
            visit_maker(order.session);
            levels.prefetch_first_children(levels.prefetch_level_removal(order.level));
        }
        for &level in self.maker_levels.take_items() {
            let slot = levels.get_level(level).head;
            orders.prefetch_slot(slot);
            levels.prefetch_level_removal(level);
            self.maker_orders.push_if(slot, slot != NIL);
        }
    }

    #[inline(always)]
    fn advance_insertions(&mut self, OrderPool { orders, levels, owners, roots, .. }: &OrderPool) {
        for &list in self.extended_lists.take_items() {
            orders.prefetch_slot(owners.lists[list].tail);
        }
        for &level in self.extended_levels.take_items() {
            orders.prefetch_slot(levels.get_level(level).tail);
        }
        for index in 0..self.descents.take_items().len() {
            let (branch, key) = self.descents.items[index];
            let link = levels.prefetch_child(branch, key);
            self.descents.push_if((link, key), link < LEVEL_TAG);
        }
        for insertion in self.level_buckets.take_items() {
            let (ladders, price) = (&roots[insertion.book].ladders, Price(insertion.price));
            let opposite_ladder = &ladders[usize::from(!insertion.is_sell)];
            if let Some(level) = opposite_ladder.find_crossing_level(Some(price)) {
                levels.prefetch_slot(level);
                self.maker_levels.push_if(level, true);
                continue;
            }
            let ladder = &ladders[usize::from(insertion.is_sell)];
            let link = levels.prefetch_level(ladder, insertion.level_hash);
            self.descents.push_if((link, ladder.get_key(price)), link < LEVEL_TAG);
            self.extended_levels.push_if(link ^ LEVEL_TAG, (LEVEL_TAG..NIL).contains(&link));
            let list = owners.session_index.guess_slot(insertion.session_hash);
            owners.lists.prefetch_slot(list);
            self.extended_lists.push_if(list, list != NIL);
        }
        for &quote in self.quotes.take_items() {
            let ladder = &roots[quote.book].ladders[usize::from(quote.is_sell)];
            match ladder.has_branch() {
                true => {
                    let level_hash = levels.prefetch_index(ladder.id, Price(quote.price));
                    self.level_buckets.push_if(Insertion { level_hash, ..quote }, true);
                }
                false => levels.prefetch_root(ladder),
            }
        }
    }
}

impl OrderPool {
    /// Prefetches the tables through which every action finds its slots.
    #[inline]
    pub fn prefetch_tables(&self) {
        self.roots.prefetch_table();
        self.index.prefetch_table();
        self.orders.prefetch_table();
        self.levels.prefetch_tables();
        self.owners.session_index.prefetch_table();
        self.owners.lists.prefetch_table();
    }

    /// Prefetches the slots that the next new order takes.
    #[inline]
    pub fn prefetch_vacant_slots(&self) {
        self.orders.prefetch_vacant_slot();
        self.levels.prefetch_vacant_slots();
    }

    /// Prefetches the level and the neighbours of the order in `slot`.
    #[inline(always)]
    fn prefetch_neighbours(&self, slot: u32) {
        let order = &self.orders[slot];
        self.levels.prefetch_slot(order.level);
        for link in [order.previous, order.next, order.owner_previous, order.owner_next] {
            self.orders.prefetch_slot(link);
        }
        // The newest order of a session links to its list.
        self.owners.lists.prefetch_slot(order.owner_next ^ LIST_TAG);
    }

    /// Prefetches what the removal of the order in `slot` touches.
    #[inline]
    pub(crate) fn prefetch_removal(&self, slot: u32) {
        let order = &self.orders[slot];
        self.index.prefetch_bucket(self.hash_order(order.book, order.session, order.order_id));
        self.extensions.prefetch_slot(order.extension);
        self.prefetch_neighbours(slot);
    }
}
