//! The resting orders of one book in a pool: a FIFO queue per price level and an index by order id.
//!
//! Invariants: every order has a positive open quantity, is in the index and is in the queue of
//! exactly one level; every level has an order, and its quantity is the sum over its queue.

use crate::arena::NIL;
use crate::ladder::Ladder;
use crate::order::RestingOrder;
use crate::pool::{BookIndex, Extension, OrderPool, QueuedOrder};
use lotus_types::{OrderId, OrderOptions, Price, Sequence, SessionId, Side, charge_reductions};
use std::ops::{Deref, DerefMut};

/// Identifies a live order. It carries its hash so that a request computes that once.
#[derive(Clone, Copy)]
pub struct OrderKey {
    pub order_id: OrderId,
    pub session: SessionId,
    hash: u32,
}

/// The orders at one price.
#[derive(Clone, Copy)]
pub struct PriceLevel {
    pub price: Price,
    /// Includes hidden quantity.
    pub quantity: u128,
    /// Slot of the oldest order.
    pub head: u32,
}

#[derive(Clone, Copy)]
pub struct OrderStore<P> {
    pub pool: P,
    pub book: BookIndex,
}

impl<P: Deref<Target = OrderPool>> OrderStore<P> {
    pub fn get_order_count(&self) -> usize {
        self.pool.roots[self.book].order_count as usize
    }

    #[inline(always)]
    pub fn get_ladder(&self, side: Side) -> &Ladder {
        &self.pool.roots[self.book].ladders[side as usize]
    }

    #[inline(always)]
    pub fn create_key(&self, session: SessionId, order_id: OrderId) -> OrderKey {
        OrderKey { order_id, session, hash: self.pool.hash_order(self.book, session, order_id) }
    }

    /// Starts loading what [`find_slot`](Self::find_slot) reads first.
    #[inline(always)]
    pub fn prefetch_key(&self, key: OrderKey) {
        self.pool.index.prefetch_bucket(key.hash);
    }

    #[inline(always)]
    pub fn find_slot(&self, key: OrderKey) -> Option<u32> {
        self.pool.index.find_slot(key.hash, |slot| {
            let QueuedOrder { order_id, session, book, .. } = self.pool.orders[slot];
            (order_id, session, book) == (key.order_id, key.session, self.book)
        })
    }

    /// Returns the slot of `order`, unless it has left its queue position.
    pub fn find_position(&self, order: &RestingOrder) -> Option<u32> {
        let slot = self.find_slot(self.create_key(order.session, order.order_id));
        slot.filter(|&slot| self.pool.orders[slot].reference == order.reference)
    }

    #[inline(always)]
    pub fn get_order(&self, slot: u32) -> RestingOrder {
        let order = &self.pool.orders[slot];
        let Extension {
            traded_value,
            executed_quantity,
            hidden_quantity,
            first_reference,
            display_quantity,
            terms,
        } = if order.extension == NIL {
            Extension::default()
        } else {
            self.pool.extensions[order.extension]
        };
        let QueuedOrder { is_post_only, self_trade_prevention, .. } = *order;
        RestingOrder {
            reference: order.reference,
            session: order.session,
            firm: order.firm,
            order_id: order.order_id,
            side: order.side,
            price: self.pool.levels.get_level(order.level).get_price(),
            open_quantity: order.open_quantity,
            hidden_quantity,
            executed_quantity,
            traded_value,
            time_in_force: order.time_in_force,
            options: OrderOptions { display_quantity, is_post_only, self_trade_prevention, terms },
            first_reference,
        }
    }

    #[inline(always)]
    pub fn get_best_price(&self, side: Side) -> Option<Price> {
        self.get_ladder(side).get_best_price()
    }

    /// Returns whether an incoming order on `taker_side` with `limit` reaches the opposite side.
    #[inline(always)]
    pub fn is_crossing(&self, taker_side: Side, limit: Option<Price>) -> bool {
        self.get_ladder(taker_side.get_opposite()).find_crossing_level(limit).is_some()
    }

    /// Returns the first order that an incoming order on `taker_side` with `limit` trades with.
    #[inline(always)]
    pub fn find_maker(&self, taker_side: Side, limit: Option<Price>) -> Option<u32> {
        let level = self.get_ladder(taker_side.get_opposite()).find_crossing_level(limit)?;
        Some(self.pool.levels.get_level(level).head)
    }

    /// Returns the quantity that an incoming order on `taker_side` with `limit` reaches. It visits
    /// the levels that have changed since [`refresh_sums`](Self::refresh_sums).
    pub fn sum_crossing_quantity(&self, taker_side: Side, limit: Option<Price>) -> u128 {
        self.pool.levels.sum_crossing_quantity(self.get_ladder(taker_side.get_opposite()), limit)
    }

    /// Returns bids and then offers, best price first, each level in queue order. It starts at the
    /// rank of `start`, and must search that level if the order is not in the book any more.
    pub fn iterate_orders_from(
        &self,
        start: Option<RestingOrder>,
    ) -> impl Iterator<Item = RestingOrder> {
        let first_side = start.map_or(Side::Buy, |start| start.side);
        [Side::Buy, Side::Sell].into_iter().skip(first_side as usize).flat_map(move |side| {
            let start = start.filter(|_| side == first_side);
            let first_price = start.map(|start| start.price);
            let levels = self.pool.levels.iterate_levels(self.get_ladder(side), first_price, None);
            levels.flat_map(move |level| {
                let start = start.filter(|start| start.price == level.get_price());
                let slot = start.and_then(|start| self.find_position(&start));
                let reference = start.map_or(Sequence(0), |start| start.reference);
                self.iterate_queue(slot.unwrap_or(level.head))
                    .skip_while(move |order| order.reference < reference)
            })
        })
    }

    /// Returns the order in `slot` and those behind it in its level.
    pub fn iterate_queue(&self, slot: u32) -> impl Iterator<Item = RestingOrder> {
        let find_next = |&slot: &u32| Some(self.pool.orders[slot].next).filter(|&next| next != NIL);
        let slots = std::iter::successors(Some(slot), find_next);
        slots.inspect(|_| charge_reductions(1)).map(|slot| self.get_order(slot))
    }

    /// Returns the levels that an incoming order on `taker_side` with `limit` reaches, best first.
    pub fn iterate_crossing_levels(
        &self,
        taker_side: Side,
        limit: Option<Price>,
    ) -> impl Iterator<Item = PriceLevel> {
        let ladder = self.get_ladder(taker_side.get_opposite());
        self.pool.levels.iterate_levels(ladder, None, limit).map(|level| PriceLevel {
            price: level.get_price(),
            quantity: level.quantity,
            head: level.head,
        })
    }
}

impl<P: DerefMut<Target = OrderPool>> OrderStore<P> {
    /// Takes one step in updating the sums of `side`. Returns whether they are current.
    pub fn refresh_sums(&mut self, side: Side) -> bool {
        let pool = &mut *self.pool;
        pool.levels.refresh_sums(&pool.roots[self.book].ladders[side as usize])
    }

    /// Appends `order` to its price level. `key` is its key, which must not be live. No order of the
    /// book may have a higher reference.
    #[inline(always)]
    pub fn insert_order(&mut self, key: OrderKey, order: RestingOrder) {
        self.insert_order_into::<false>(key, order);
    }

    /// Returns the slot. `IS_WAITING` selects the ladder of a waiting order.
    #[inline(always)]
    pub fn insert_order_into<const IS_WAITING: bool>(
        &mut self,
        key: OrderKey,
        order: RestingOrder,
    ) -> u32 {
        let slot = self.link_order::<IS_WAITING>(key, order);
        self.pool.index.insert_slot(key.hash, slot);
        slot
    }

    /// Replaces the order in `slot` with `order`, which has `key` and a new queue position.
    #[inline(always)]
    pub fn requeue_order(&mut self, slot: u32, key: OrderKey, order: RestingOrder) {
        if self.pool.orders[slot].order_id != key.order_id {
            self.rename_order(slot, key);
        }
        self.unlink_order::<false>(slot);
        let new_slot = self.link_order::<false>(key, order);
        assert_eq!(new_slot, slot, "the most recently vacated slot is reused");
    }

    /// Inserts `order` everywhere but in the index, and returns its slot.
    #[inline(always)]
    fn link_order<const IS_WAITING: bool>(&mut self, key: OrderKey, order: RestingOrder) -> u32 {
        let pool = &mut *self.pool;
        let RestingOrder { reference, side, price, open_quantity, firm, time_in_force, .. } = order;
        let extension =
            Extension::from_order(&order).map_or(NIL, |value| insert_extension(pool, value));
        let roots = &mut pool.roots[self.book];
        roots.order_count += 1;
        let ladder = match IS_WAITING {
            true => pool.waiting.open_ladder(self.book, side, time_in_force),
            false => &mut roots.ladders[side as usize],
        };
        let level = pool.levels.find_or_insert_level(ladder, price);
        let queue = pool.levels.add_quantity(level, order.open_quantity.0.into());
        let (owner_next, list) = pool.owners.open_session_list(key.session, firm);
        let previous = queue.tail;
        let slot = pool.orders.insert(QueuedOrder {
            order_id: key.order_id,
            session: key.session,
            book: self.book,
            reference,
            open_quantity,
            firm,
            extension,
            level,
            previous,
            next: NIL,
            owner_previous: list.tail,
            owner_next,
            side,
            time_in_force,
            is_post_only: order.options.is_post_only,
            self_trade_prevention: order.options.self_trade_prevention,
        });
        queue.tail = slot;
        queue.order_count += 1;
        *(if previous == NIL { &mut queue.head } else { &mut pool.orders[previous].next }) = slot;
        list.append_slot(&mut pool.orders, slot);
        if !IS_WAITING && roots.firm_depth_count != 0 {
            pool.update_firm_depth(slot, open_quantity.0.into());
        }
        if extension != NIL {
            pool.index_expire_date(slot, true);
        }
        slot
    }

    #[inline(always)]
    pub fn remove_order(&mut self, slot: u32) {
        self.remove_order_from::<false>(slot);
    }

    #[inline(always)]
    pub fn remove_order_from<const IS_WAITING: bool>(&mut self, slot: u32) {
        let QueuedOrder { session, order_id, .. } = self.pool.orders[slot];
        let hash = self.pool.hash_order(self.book, session, order_id);
        self.pool.index.remove_slot(hash, slot);
        self.unlink_order::<IS_WAITING>(slot);
    }

    /// Removes the order in `slot` from everything but the index.
    #[inline(always)]
    fn unlink_order<const IS_WAITING: bool>(&mut self, slot: u32) {
        let pool = &mut *self.pool;
        pool.prepare_order_change(slot);
        if !IS_WAITING && pool.roots[self.book].firm_depth_count != 0 {
            pool.update_firm_depth(slot, -i128::from(pool.orders[slot].open_quantity.0));
        }
        let order @ QueuedOrder { extension, level, previous, next, .. } = pool.orders[slot];
        pool.owners.join_links(&mut pool.orders, order.owner_previous, order.owner_next);
        pool.orders[slot].open_quantity.0 = 0;
        if extension != NIL {
            pool.index_expire_date(slot, false);
            pool.extensions.remove(extension);
        }
        pool.orders.remove(slot);
        let roots = &mut pool.roots[self.book];
        roots.order_count -= 1;
        let queue = pool.levels.add_quantity(level, -i128::from(order.open_quantity.0));
        queue.order_count -= 1;
        if previous == NIL && next == NIL {
            let ladder = if IS_WAITING {
                pool.waiting.open_ladder(self.book, order.side, order.time_in_force)
            } else {
                &mut roots.ladders[order.side as usize]
            };
            return pool.levels.remove_level(ladder, level);
        }
        *(if previous == NIL { &mut queue.head } else { &mut pool.orders[previous].next }) = next;
        *(if next == NIL { &mut queue.tail } else { &mut pool.orders[next].previous }) = previous;
    }

    /// Stores the quantities of `order`, a changed copy of the order in `slot`, and keeps its queue
    /// position. Its open quantity must be positive and must not have grown.
    #[inline(always)]
    pub fn reduce_order(&mut self, slot: u32, order: &RestingOrder) {
        assert!(order.open_quantity.0 > 0, "the order in slot {slot} has no open quantity");
        let pool = &mut *self.pool;
        pool.prepare_order_change(slot);
        let delta = -i128::from(pool.orders[slot].open_quantity.0 - order.open_quantity.0);
        if pool.roots[self.book].firm_depth_count != 0 && !pool.is_waiting(slot) {
            pool.update_firm_depth(slot, delta);
        }
        let stored = &mut pool.orders[slot];
        stored.open_quantity = order.open_quantity;
        pool.levels.add_quantity(stored.level, delta);
        match (Extension::from_order(order), stored.extension) {
            (None, _) => {}
            (Some(value), NIL) => pool.orders[slot].extension = insert_extension(pool, value),
            (Some(value), index) => pool.extensions[index] = value,
        }
    }

    /// Gives the order `key`, which must not be live, and keeps its queue position.
    pub fn rename_order(&mut self, slot: u32, key: OrderKey) {
        let pool = &mut *self.pool;
        pool.prepare_order_change(slot);
        let previous_id = std::mem::replace(&mut pool.orders[slot].order_id, key.order_id);
        pool.index.remove_slot(pool.hash_order(self.book, key.session, previous_id), slot);
        pool.index.insert_slot(key.hash, slot);
    }
}

#[inline(never)]
fn insert_extension(pool: &mut OrderPool, extension: Extension) -> u32 {
    pool.extensions.insert(extension)
}
