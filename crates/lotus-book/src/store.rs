//! The resting orders of a book: a FIFO queue per price level and an index by order id.
//!
//! Invariants: every order has a positive open quantity, is in the index and is in the queue of
//! exactly one level; every level has an order, and its quantity is the sum over its queue.

use crate::arena::{Arena, NIL, Slot};
use crate::ladder::Ladder;
use crate::order_index::OrderIndex;
use foldhash::quality::FixedState;
use lotus_types::{OrderId, Price, Quantity, Sequence, SessionId, Side};
use serde::{Deserialize, Serialize};
use std::hash::BuildHasher;

/// A store is rebuilt when it has this many slots per order, which returns the vacant ones.
/// A lower ratio returns memory sooner but pauses for longer (`journal/order-book.md`).
const SPARSE_RATIO: usize = 64;
/// Up to this many slots are always kept, so that a small book does not allocate repeatedly.
const RETAINED_SLOT_COUNT: usize = 128;

/// An order in the book. The order of the fields is part of the book's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestingOrder {
    /// Sequence number of the event that gave the order its queue position.
    pub reference: Sequence,
    /// The owner.
    pub session: SessionId,
    /// The owner's current name for the order.
    pub order_id: OrderId,
    /// Side of the order.
    pub side: Side,
    /// Limit price.
    pub price: Price,
    /// Quantity that can still trade.
    pub open_quantity: Quantity,
    /// Quantity that has traded, also under earlier order ids.
    pub executed_quantity: Quantity,
}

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
    open_quantity: Quantity,
    executed_quantity: Quantity,
    level: u32,
    previous: u32,
    next: u32,
    side: Side,
}

const _: () = assert!(size_of::<QueuedOrder>() == 64);

impl Slot for QueuedOrder {
    fn get_free_link(&mut self) -> &mut u32 {
        &mut self.next
    }
}

pub struct OrderStore {
    orders: Arena<QueuedOrder>,
    index: OrderIndex,
    /// Indexed by `Side`.
    ladders: [Ladder; 2],
    hash_seed: u64,
}

impl OrderStore {
    pub fn new(hash_seed: u64) -> Self {
        let ladders = [Side::Buy, Side::Sell].map(Ladder::new);
        Self { orders: Arena::new(), index: OrderIndex::new(), ladders, hash_seed }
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

    #[inline(always)]
    pub fn get_order(&self, slot: u32) -> RestingOrder {
        let QueuedOrder { key, reference, side, price, open_quantity, executed_quantity, .. } =
            self.orders[slot];
        let OrderKey { session, order_id, .. } = key;
        RestingOrder { reference, session, order_id, side, price, open_quantity, executed_quantity }
    }

    /// Returns the first order that an incoming order on `taker_side` with `limit` trades with.
    #[inline(always)]
    pub fn find_maker(&self, taker_side: Side, limit: Option<Price>) -> Option<u32> {
        let ladder = &self.ladders[taker_side as usize ^ 1];
        ladder.find_crossing_level(limit).map(|level| ladder.get_level(level).head)
    }

    /// Returns whether an incoming order on `taker_side` with `limit` would trade all `quantity`.
    pub fn can_fill(&mut self, taker_side: Side, limit: Option<Price>, quantity: Quantity) -> bool {
        self.ladders[taker_side as usize ^ 1].sum_crossing_quantity(limit) >= quantity.0.into()
    }

    /// Appends `order` to its price level. `key` is its key, which must not be live.
    #[inline(always)]
    pub fn insert_order(&mut self, key: OrderKey, order: RestingOrder) {
        let RestingOrder { reference, side, price, open_quantity, executed_quantity, .. } = order;
        let ladder = &mut self.ladders[side as usize];
        let level = ladder.find_or_insert_level(price);
        let queue = ladder.add_quantity(level, open_quantity.0.into());
        let previous = queue.tail;
        let slot = self.orders.insert(QueuedOrder {
            key,
            reference,
            price,
            open_quantity,
            executed_quantity,
            level,
            previous,
            next: NIL,
            side,
        });
        queue.tail = slot;
        *(if previous == NIL { &mut queue.head } else { &mut self.orders[previous].next }) = slot;
        self.index.insert_slot(key.hash, slot);
    }

    #[inline(always)]
    pub fn remove_order(&mut self, slot: u32) {
        let QueuedOrder { key, open_quantity, level, previous, next, side, .. } = self.orders[slot];
        self.orders.remove(slot);
        self.index.remove_slot(key.hash, slot);
        let ladder = &mut self.ladders[side as usize];
        let queue = ladder.add_quantity(level, -i128::from(open_quantity.0));
        if previous == NIL && next == NIL {
            return ladder.remove_level(level);
        }
        *(if previous == NIL { &mut queue.head } else { &mut self.orders[previous].next }) = next;
        *(if next == NIL { &mut queue.tail } else { &mut self.orders[next].previous }) = previous;
    }

    /// Trades `quantity` of the order, and removes the order if that fills it.
    #[inline(always)]
    pub fn execute_order(&mut self, slot: u32, quantity: Quantity) {
        if quantity == self.orders[slot].open_quantity {
            return self.remove_order(slot);
        }
        self.orders[slot].executed_quantity.0 += quantity.0;
        self.reduce_order(slot, quantity);
    }

    /// Lowers the open quantity by `reduction`, which must be less than all of it.
    #[inline(always)]
    pub fn reduce_order(&mut self, slot: u32, reduction: Quantity) {
        let order = &mut self.orders[slot];
        let open_quantity = order.open_quantity;
        assert!(reduction < open_quantity, "reduction {reduction}, open_quantity {open_quantity}");
        order.open_quantity.0 -= reduction.0;
        self.ladders[order.side as usize].add_quantity(order.level, -i128::from(reduction.0));
    }

    /// Gives the order `key`, which must not be live, and keeps its queue position.
    pub fn rename_order(&mut self, slot: u32, key: OrderKey) {
        let previous_key = std::mem::replace(&mut self.orders[slot].key, key);
        self.index.remove_slot(previous_key.hash, slot);
        self.index.insert_slot(key.hash, slot);
    }

    /// Returns bids and then offers, best price first, each level in queue order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = RestingOrder> {
        let find_next = |&slot: &u32| Some(self.orders[slot].next).filter(|&next| next != NIL);
        self.ladders
            .iter()
            .flat_map(|ladder| ladder.iterate_levels().map(|level| ladder.get_level(level).head))
            .flat_map(move |head| std::iter::successors(Some(head), find_next))
            .map(|slot| self.get_order(slot))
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
