//! Loads the memory of later actions while the processor would otherwise wait for one.
//!
//! A cancel reads the index, then the order, then its neighbours and its level. With thousands of
//! books each of those misses the cache, and each address depends on the read before it. Running one
//! stage for a whole batch of actions before the next stage overlaps the misses of the batch.

use crate::arena::NIL;
use crate::ladder::Ladder;
use crate::pool::{BookIndex, OrderPool};
use lotus_types::{Action, Price, SessionId, Side};

/// The number of actions whose stage takes about as long as one read from memory.
pub const PREFETCH_BATCH_LENGTH: usize = 16;

#[derive(Clone, Copy)]
struct Insertion {
    book: BookIndex,
    side: Side,
    price: Price,
    /// The hash of the level, and then the link to it or to a branch above it.
    level: u32,
    /// The hash of the session, and then its list.
    list: u32,
}

/// The actions whose memory is being loaded. Separate lists keep the unpredictable kind of each
/// action out of the later stages.
#[derive(Default)]
pub struct PrefetchBatch {
    /// The hash of each order, and then its slot.
    removals: Vec<u32>,
    insertions: Vec<Insertion>,
}

impl PrefetchBatch {
    /// Runs the first stage for an action in an existing `book`.
    #[inline(always)]
    pub fn add_action(
        &mut self,
        pool: &OrderPool,
        book: BookIndex,
        session: SessionId,
        action: &Action,
    ) {
        pool.roots.prefetch_slot(book);
        if let Action::Cancel { order_id, .. } | Action::Replace { order_id, .. } = *action {
            let hash = pool.hash_order(book, session, order_id);
            pool.index.prefetch_bucket(hash);
            self.removals.push(hash);
        }
        if let Action::New { order_id, side, price: Some(price), .. }
        | Action::Replace { new_order_id: order_id, side, price, .. } = *action
        {
            pool.index.prefetch_bucket(pool.hash_order(book, session, order_id));
            let level = pool.levels.prefetch_index(Ladder::create_id(book, side, None), price);
            let list = pool.owners.hash_session(session);
            pool.owners.session_index.prefetch_bucket(list);
            self.insertions.push(Insertion { book, side, price, level, list });
        }
    }

    /// Runs the other stages, and empties the batch.
    #[inline]
    pub fn finish(&mut self, pool: &OrderPool) {
        let OrderPool { orders, levels, owners, .. } = pool;
        for removal in &mut self.removals {
            *removal = pool.index.guess_slot(*removal);
            orders.prefetch_slot(*removal);
        }
        for Insertion { book, side, level, list, .. } in &mut self.insertions {
            *level = levels.prefetch_level(&pool.roots[*book].ladders[*side as usize], *level);
            *list = owners.session_index.guess_slot(*list);
            owners.lists.prefetch_slot(*list);
        }
        let removals = retain_items(
            &mut self.removals,
            #[inline(always)]
            |&mut slot| slot != NIL && pool.prefetch_neighbours(slot),
        );
        let mut insertions = retain_items(
            &mut self.insertions,
            #[inline(always)]
            |insertion| {
                if insertion.list != NIL {
                    orders.prefetch_slot(owners.lists[insertion.list].tail);
                }
                pool.prefetch_path(insertion)
            },
        );
        for &mut slot in removals {
            levels.prefetch_level_removal(orders[slot].level);
        }
        while !insertions.is_empty() {
            insertions = retain_items(
                insertions,
                #[inline(always)]
                |insertion| pool.prefetch_path(insertion),
            );
        }
        self.removals.clear();
        self.insertions.clear();
    }
}

/// Like `Vec::retain_mut`, but without a branch on the unpredictable result of `should_retain`.
#[inline(always)]
fn retain_items<T: Copy>(items: &mut [T], should_retain: impl Fn(&mut T) -> bool) -> &mut [T] {
    let mut length = 0;
    for index in 0..items.len() {
        let mut item = items[index];
        let is_retained = should_retain(&mut item);
        items[length] = item;
        length += usize::from(is_retained);
    }
    &mut items[..length]
}

impl OrderPool {
    /// Prefetches the level and the neighbours of the order in `slot`. Returns whether it is the
    /// only order of its level.
    #[inline(always)]
    fn prefetch_neighbours(&self, slot: u32) -> bool {
        let order = &self.orders[slot];
        self.levels.prefetch_slot(order.level);
        for link in [order.previous, order.next, order.owner_previous, order.owner_next] {
            self.orders.prefetch_slot(link);
        }
        order.previous == order.next
    }

    /// Prefetches the last order of the insertion's level, or else the next branch on the way to
    /// the missing level. Returns whether that way continues.
    #[inline(always)]
    fn prefetch_path(&self, Insertion { side, price, level, .. }: &mut Insertion) -> bool {
        if let Some(level) = self.levels.follow_link(*level) {
            self.orders.prefetch_slot(level.tail);
            return false;
        }
        self.levels.prefetch_child(level, *side, *price)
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
