//! The resting orders of a book: a FIFO queue per price level and an index by order id.
//!
//! Invariants: every order has a positive open quantity, is in the index and is in the queue of
//! exactly one level; every level has an order, and its quantity is the sum over its queue.

use crate::arena::{Arena, NIL, Slot};
use crate::ladder::Ladder;
use crate::order::RestingOrder;
use crate::order_index::OrderIndex;
use foldhash::quality::FixedState;
use lotus_types::{
    FirmId, OrderId, OrderOptions, Price, Quantity, SelfTradePrevention, Sequence, SessionId, Side,
    TimeInForce, prefetch,
};
use std::hash::BuildHasher;

/// A store is rebuilt when it has this many slots per order, which returns the vacant ones.
/// A lower ratio returns memory sooner but pauses for longer (`journal/order-book.md`).
const SPARSE_RATIO: usize = 64;
/// Up to this many slots are always kept, so that a small book does not allocate repeatedly.
const RETAINED_SLOT_COUNT: usize = 128;

/// Identifies a live order. It carries its hash so that a request computes that once.
#[derive(Clone, Copy)]
pub struct OrderKey {
    pub order_id: OrderId,
    pub session: SessionId,
    hash: u32,
}

/// Exactly one cache line.
#[repr(align(64))]
struct QueuedOrder {
    key: OrderKey,
    reference: Sequence,
    price: Price,
    /// 0 marks a vacant slot.
    open_quantity: Quantity,
    firm: FirmId,
    /// [`NIL`] stands for the default [`Extension`].
    extension: u32,
    level: u32,
    previous: u32,
    next: u32,
    side: Side,
    time_in_force: TimeInForce,
    is_post_only: bool,
    self_trade_prevention: Option<SelfTradePrevention>,
}

const _: () = assert!(size_of::<QueuedOrder>() == 64);

impl Slot for QueuedOrder {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.next
    }
}

/// The fields that only iceberg orders and partly filled orders need. Most orders are neither.
#[derive(Clone, Copy, Default)]
struct Extension {
    traded_value: u128,
    executed_quantity: Quantity,
    hidden_quantity: Quantity,
    display_quantity: u32,
}

impl Extension {
    #[inline(always)]
    fn from_order(order: &RestingOrder) -> Option<Self> {
        let RestingOrder { traded_value, executed_quantity, hidden_quantity, .. } = *order;
        let display_quantity = order.options.display_quantity;
        (executed_quantity.0 != 0 || display_quantity != 0).then_some(Self {
            traded_value,
            executed_quantity,
            hidden_quantity,
            display_quantity,
        })
    }
}

impl Slot for Extension {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.display_quantity
    }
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

pub struct OrderStore {
    orders: Arena<QueuedOrder>,
    extensions: Arena<Extension>,
    index: OrderIndex,
    /// Indexed by `Side`.
    ladders: [Ladder; 2],
    hash_seed: u64,
}

impl OrderStore {
    pub fn new(hash_seed: u64) -> Self {
        let ladders = [Side::Buy, Side::Sell].map(Ladder::new);
        Self {
            orders: Arena::new(),
            extensions: Arena::new(),
            index: OrderIndex::new(),
            ladders,
            hash_seed,
        }
    }

    pub fn get_order_count(&self) -> usize {
        self.index.get_entry_count()
    }

    #[inline(always)]
    pub fn create_key(&self, session: SessionId, order_id: OrderId) -> OrderKey {
        let hash = FixedState::with_seed(self.hash_seed).hash_one((order_id, session)) as u32;
        OrderKey { order_id, session, hash }
    }

    #[inline(always)]
    pub fn find_slot(&self, key: OrderKey) -> Option<u32> {
        self.index.find_slot(key.hash, |slot| {
            let candidate = &self.orders[slot].key;
            candidate.order_id == key.order_id && candidate.session == key.session
        })
    }

    /// Prefetches the index bucket of an order, and returns the order's hash.
    #[inline(always)]
    pub fn prefetch_index(&self, session: SessionId, order_id: OrderId) -> u32 {
        let hash = self.create_key(session, order_id).hash;
        self.index.prefetch_bucket(hash);
        hash
    }

    /// Prefetches the first order with `hash`, and returns its slot.
    #[inline(always)]
    pub fn prefetch_order(&self, hash: u32) -> Option<u32> {
        self.index.find_slot(hash, |_| true).inspect(|&slot| prefetch(&self.orders[slot]))
    }

    /// Prefetches the level and the neighbours of the order in `slot`.
    #[inline(always)]
    pub fn prefetch_queue(&self, slot: u32) {
        let order = &self.orders[slot];
        prefetch(self.ladders[order.side as usize].get_level(order.level));
        self.orders.prefetch_slot(order.previous);
        self.orders.prefetch_slot(order.next);
    }

    /// Prefetches the branch that changes if the order in `slot` is the last of its level.
    #[inline(always)]
    pub fn prefetch_branch(&self, slot: u32) {
        let order = &self.orders[slot];
        let ladder = &self.ladders[order.side as usize];
        ladder.prefetch_parent(ladder.get_level(order.level));
    }

    /// Prefetches the vacant slots that a new order takes, and the hint for its level.
    #[inline(always)]
    pub fn prefetch_insertion(&self, side: Side, price: Price) {
        self.orders.prefetch_vacant_slot();
        self.ladders[side as usize].prefetch_insertion(price);
    }

    /// Prefetches the level that is likely to be at `price`.
    #[inline(always)]
    pub fn prefetch_level(&self, side: Side, price: Price) {
        self.ladders[side as usize].guess_level(price).inspect(|level| prefetch(*level));
    }

    /// Prefetches the last order and the branch of that level.
    #[inline(always)]
    pub fn prefetch_level_links(&self, side: Side, price: Price) {
        let ladder = &self.ladders[side as usize];
        if let Some(level) = ladder.guess_level(price) {
            self.orders.prefetch_slot(level.tail);
            ladder.prefetch_parent(level);
        }
    }

    #[inline(always)]
    pub fn get_order(&self, slot: u32) -> RestingOrder {
        let order = &self.orders[slot];
        let Extension { traded_value, executed_quantity, hidden_quantity, display_quantity } =
            if order.extension == NIL {
                Extension::default()
            } else {
                self.extensions[order.extension]
            };
        let QueuedOrder { is_post_only, self_trade_prevention, .. } = *order;
        RestingOrder {
            reference: order.reference,
            session: order.key.session,
            firm: order.firm,
            order_id: order.key.order_id,
            side: order.side,
            price: order.price,
            open_quantity: order.open_quantity,
            hidden_quantity,
            executed_quantity,
            traded_value,
            time_in_force: order.time_in_force,
            options: OrderOptions { display_quantity, is_post_only, self_trade_prevention },
        }
    }

    #[inline(always)]
    pub fn get_best_price(&self, side: Side) -> Option<Price> {
        self.ladders[side as usize].get_best_price()
    }

    /// Returns whether an incoming order on `taker_side` with `limit` reaches the opposite side.
    #[inline(always)]
    pub fn is_crossing(&self, taker_side: Side, limit: Option<Price>) -> bool {
        self.ladders[taker_side as usize ^ 1].find_crossing_level(limit).is_some()
    }

    /// Returns the first order that an incoming order on `taker_side` with `limit` trades with.
    #[inline(always)]
    pub fn find_maker(&self, taker_side: Side, limit: Option<Price>) -> Option<u32> {
        let ladder = &self.ladders[taker_side as usize ^ 1];
        ladder.find_crossing_level(limit).map(|level| ladder.get_level(level).head)
    }

    /// Returns the quantity that an incoming order on `taker_side` with `limit` reaches.
    pub fn sum_crossing_quantity(&mut self, taker_side: Side, limit: Option<Price>) -> u128 {
        self.ladders[taker_side as usize ^ 1].sum_crossing_quantity(limit)
    }

    /// Appends `order` to its price level. `key` is its key, which must not be live.
    #[inline(always)]
    pub fn insert_order(&mut self, key: OrderKey, order: RestingOrder) {
        let RestingOrder { reference, side, price, open_quantity, firm, time_in_force, .. } = order;
        let extension =
            Extension::from_order(&order).map_or(NIL, |value| self.insert_extension(value));
        let ladder = &mut self.ladders[side as usize];
        let level = ladder.find_or_insert_level(price);
        let queue = ladder.add_quantity(level, open_quantity.0.into());
        let previous = queue.tail;
        let slot = self.orders.insert(QueuedOrder {
            key,
            reference,
            price,
            open_quantity,
            firm,
            extension,
            level,
            previous,
            next: NIL,
            side,
            time_in_force,
            is_post_only: order.options.is_post_only,
            self_trade_prevention: order.options.self_trade_prevention,
        });
        queue.tail = slot;
        *(if previous == NIL { &mut queue.head } else { &mut self.orders[previous].next }) = slot;
        self.index.insert_slot(key.hash, slot);
    }

    #[inline(never)]
    fn insert_extension(&mut self, extension: Extension) -> u32 {
        self.extensions.insert(extension)
    }

    #[inline(always)]
    pub fn remove_order(&mut self, slot: u32) {
        let order = &mut self.orders[slot];
        let QueuedOrder { key, extension, level, previous, next, side, .. } = *order;
        let open_quantity = std::mem::take(&mut order.open_quantity);
        self.orders.remove(slot);
        if extension != NIL {
            self.extensions.remove(extension);
        }
        self.index.remove_slot(key.hash, slot);
        let ladder = &mut self.ladders[side as usize];
        let queue = ladder.add_quantity(level, -i128::from(open_quantity.0));
        if previous == NIL && next == NIL {
            return ladder.remove_level(level);
        }
        *(if previous == NIL { &mut queue.head } else { &mut self.orders[previous].next }) = next;
        *(if next == NIL { &mut queue.tail } else { &mut self.orders[next].previous }) = previous;
    }

    /// Stores the quantities of `order`, a changed copy of the order in `slot`, and keeps its queue
    /// position. Its open quantity must be positive and must not have grown.
    #[inline(always)]
    pub fn reduce_order(&mut self, slot: u32, order: &RestingOrder) {
        assert!(order.open_quantity.0 > 0, "the order in slot {slot} has no open quantity");
        let stored = &mut self.orders[slot];
        let reduction = stored.open_quantity.0 - order.open_quantity.0;
        stored.open_quantity = order.open_quantity;
        self.ladders[stored.side as usize].add_quantity(stored.level, -i128::from(reduction));
        match (Extension::from_order(order), stored.extension) {
            (None, _) => {}
            (Some(value), NIL) => self.orders[slot].extension = self.insert_extension(value),
            (Some(value), index) => self.extensions[index] = value,
        }
    }

    /// Gives the order `key`, which must not be live, and keeps its queue position.
    pub fn rename_order(&mut self, slot: u32, key: OrderKey) {
        let previous_key = std::mem::replace(&mut self.orders[slot].key, key);
        self.index.remove_slot(previous_key.hash, slot);
        self.index.insert_slot(key.hash, slot);
    }

    /// Returns bids and then offers, best price first, each level in queue order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_orders_from(None)
    }

    /// Continues [`iterate_orders`](Self::iterate_orders) at the rank of `start`, which need not
    /// be in the book any more.
    pub fn iterate_orders_from(
        &self,
        start: Option<RestingOrder>,
    ) -> impl Iterator<Item = RestingOrder> {
        let first_side = start.map_or(0, |start| start.side as usize);
        (first_side..self.ladders.len()).flat_map(move |side| {
            let start = start.filter(|_| side == first_side);
            let levels = self.ladders[side].iterate_levels(start.map(|start| start.price), None);
            levels.flat_map(move |(price, level)| {
                let start = start.filter(|start| start.price == price);
                let slot = start.and_then(|start| {
                    let slot = self.find_slot(self.create_key(start.session, start.order_id));
                    slot.filter(|&slot| self.orders[slot].reference == start.reference)
                });
                let reference = start.map_or(Sequence(0), |start| start.reference);
                self.iterate_queue(slot.unwrap_or(level.head))
                    .skip_while(move |order| order.reference < reference)
            })
        })
    }

    /// Returns the order in `slot` and those behind it in its level.
    pub fn iterate_queue(&self, slot: u32) -> impl Iterator<Item = RestingOrder> {
        let find_next = |&slot: &u32| Some(self.orders[slot].next).filter(|&next| next != NIL);
        std::iter::successors(Some(slot), find_next).map(|slot| self.get_order(slot))
    }

    /// Returns the levels that an incoming order on `taker_side` with `limit` reaches, best first.
    pub fn iterate_crossing_levels(
        &self,
        taker_side: Side,
        limit: Option<Price>,
    ) -> impl Iterator<Item = PriceLevel> {
        let levels = self.ladders[taker_side as usize ^ 1].iterate_levels(None, limit);
        levels.map(|(price, level)| PriceLevel {
            price,
            quantity: level.quantity,
            head: level.head,
        })
    }

    /// Visits the orders in `slot_count` slots from `first_slot`. Returns the next slot, if any.
    pub fn scan_slots(
        &self,
        first_slot: usize,
        slot_count: usize,
        mut visit: impl FnMut(&RestingOrder),
    ) -> Option<usize> {
        let end = first_slot.saturating_add(slot_count).min(self.orders.get_slot_count());
        (first_slot as u32..end as u32)
            .filter(|&slot| self.orders[slot].open_quantity.0 != 0)
            .for_each(|slot| visit(&self.get_order(slot)));
        (end < self.orders.get_slot_count()).then_some(end)
    }

    /// Returns the memory of a book that has drained. This invalidates all slots.
    #[inline(always)]
    pub fn shrink_if_sparse(&mut self) {
        let limit = self.get_order_count() * SPARSE_RATIO + RETAINED_SLOT_COUNT;
        if self.orders.get_slot_count() > limit {
            self.rebuild_compactly();
        }
    }

    #[cold]
    fn rebuild_compactly(&mut self) {
        let mut store = Self::new(self.hash_seed);
        for order in self.iterate_orders() {
            store.insert_order(self.create_key(order.session, order.order_id), order);
        }
        *self = store;
    }
}
