//! Loads the memory of later actions while the processor would otherwise wait for one.
//!
//! A cancel reads the index, then the order, then its neighbours and its level. With thousands of
//! books each of those misses the cache, and each address depends on the read before it. So every
//! action takes one step along its chain of addresses in each round, and other work separates the
//! rounds. The pool may change in between; a stale index then only wastes a prefetch.

use crate::arena::NIL;
use crate::ladder::{LEVEL_TAG, Ladder};
use crate::pool::{BookIndex, OrderPool};
use arrayvec::ArrayVec;
use lotus_types::{Action, Price, SessionId, Side};

/// The number of actions to add in each round.
pub const PREFETCH_ROUND_LENGTH: usize = 8;
/// The rounds after which nearly every action's memory is loaded, including the one that adds it.
pub const PREFETCH_ROUND_COUNT: usize = 5;
/// Further actions are not prefetched.
const MAX_PROBE_COUNT: usize = 2 * PREFETCH_ROUND_LENGTH * PREFETCH_ROUND_COUNT;
/// After this many consecutive actions in one book, the way to its levels is in the cache.
const HOT_RUN_LENGTH: u32 = 16;
/// So is all of such a book, if it has at most this many orders.
const CACHED_ORDER_COUNT: u32 = 4096;

/// What the previous round has prefetched for a [`Probe`].
#[derive(Clone, Copy)]
enum Target {
    OrderBucket,
    Order,
    /// The level of an order that is alone in it.
    EmptiedLevel,
    /// The parent of such a level.
    ShrunkBranch,
    LevelBucket,
    /// The level of a new order, or a link on the way to its position in the trie.
    Link,
    /// The level that an incoming order trades with first.
    MakerLevel,
    MakerOrder,
}

/// One chain of dependent addresses.
#[derive(Clone, Copy)]
struct Probe {
    target: Target,
    /// The target's hash, slot or link.
    index: u32,
    /// For a new order: the hash of its session, then its list, and then [`NIL`].
    list: u32,
    book: BookIndex,
    side: Side,
    price: Price,
}

/// The actions whose memory is being loaded. It must be used with only one pool.
#[derive(Default)]
pub struct Prefetcher {
    probes: ArrayVec<Probe, MAX_PROBE_COUNT>,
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
        if let Action::Cancel { order_id, side } | Action::Replace { order_id, side, .. } = *action
        {
            let index = pool.hash_order(book, session, order_id);
            pool.index.prefetch_bucket(index);
            let target = Target::OrderBucket;
            _ = self.probes.try_push(Probe {
                target,
                index,
                list: NIL,
                book,
                side,
                price: Price(0),
            });
        }
        if let Action::New { order_id, side, price: Some(price), .. }
        | Action::Replace { new_order_id: order_id, side, price, .. } = *action
        {
            pool.index.prefetch_bucket(pool.hash_order(book, session, order_id));
            let index = pool.levels.prefetch_index(Ladder::create_id(book, side, None), price);
            if is_hot {
                return;
            }
            let list = pool.owners.hash_session(session);
            pool.owners.session_index.prefetch_bucket(list);
            _ = self.probes.try_push(Probe {
                target: Target::LevelBucket,
                index,
                list,
                book,
                side,
                price,
            });
        }
    }

    /// Returns whether every added action has taken its last step.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.probes.is_empty()
    }

    /// Starts a round: takes the next step for every added action. `visit_maker` receives the owners
    /// of the orders that are about to trade.
    #[inline]
    pub fn start_round(&mut self, pool: &OrderPool, visit_maker: impl Fn(SessionId)) {
        let (probes, mut length) = (&mut self.probes[..], 0);
        for position in 0..probes.len() {
            let probe = probes[position];
            pool.advance_probe(
                probe,
                &visit_maker,
                #[inline(always)]
                |next, is_retained| {
                    probes[length] = next;
                    length += usize::from(is_retained);
                },
            );
        }
        self.probes.truncate(length);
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

    /// Reads the target of `probe` and prefetches what it refers to. `append` receives the next step
    /// and whether it is needed, because a branch on that would wait for the target.
    #[inline(always)]
    fn advance_probe(
        &self,
        probe @ Probe { target, index, list, book, side, price }: Probe,
        visit_maker: &impl Fn(SessionId),
        append: impl FnOnce(Probe, bool),
    ) {
        let Self { orders, levels, owners, .. } = self;
        let create_step = |target, index| Probe { target, index, list: NIL, ..probe };
        match target {
            Target::OrderBucket => {
                let slot = self.index.guess_slot(index);
                orders.prefetch_slot(slot);
                append(create_step(Target::Order, slot), slot != NIL);
            }
            Target::Order => {
                let order = &orders[index];
                self.prefetch_neighbours(index);
                append(
                    create_step(Target::EmptiedLevel, order.level),
                    order.previous == order.next,
                );
            }
            Target::EmptiedLevel => {
                let branch = levels.prefetch_level_removal(index);
                append(create_step(Target::ShrunkBranch, branch), branch != NIL);
            }
            Target::ShrunkBranch => levels.prefetch_first_children(index),
            Target::LevelBucket => {
                let ladders = &self.roots[book].ladders;
                let opposite_ladder = &ladders[side.get_opposite() as usize];
                if let Some(level) = opposite_ladder.find_crossing_level(Some(price)) {
                    levels.prefetch_slot(level);
                    return append(create_step(Target::MakerLevel, level), true);
                }
                let link = levels.prefetch_level(&ladders[side as usize], index);
                let list = owners.session_index.guess_slot(list);
                owners.lists.prefetch_slot(list);
                append(Probe { list, ..create_step(Target::Link, link) }, true);
            }
            Target::Link => {
                if list != NIL {
                    orders.prefetch_slot(owners.lists[list].tail);
                }
                if index < LEVEL_TAG {
                    let link = levels.prefetch_child(index, side, price);
                    append(create_step(Target::Link, link), link < LEVEL_TAG);
                } else if let Some(level) = levels.follow_link(index) {
                    orders.prefetch_slot(level.tail);
                }
            }
            Target::MakerLevel => {
                let slot = levels.get_level(index).head;
                orders.prefetch_slot(slot);
                levels.prefetch_level_removal(index);
                append(create_step(Target::MakerOrder, slot), slot != NIL);
            }
            Target::MakerOrder => {
                let order = &orders[index];
                self.prefetch_removal(index);
                visit_maker(order.session);
                levels.prefetch_first_children(levels.prefetch_level_removal(order.level));
            }
        }
    }

    /// Prefetches the level and the neighbours of the order in `slot`.
    #[inline(always)]
    fn prefetch_neighbours(&self, slot: u32) {
        let order = &self.orders[slot];
        self.levels.prefetch_slot(order.level);
        for link in [order.previous, order.next, order.owner_previous, order.owner_next] {
            self.orders.prefetch_slot(link);
        }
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
