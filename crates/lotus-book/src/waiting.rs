//! Orders that wait outside the visible book: stops, and at-the-open and at-the-close orders.
//!
//! A waiting order has a slot, an index entry and an owner like any order, so every cancel finds it.
//! The levels of all stops are in one ladder, which no book reads. Each side of each auction has a
//! ladder of its own, in which market orders have the price 0.

use crate::event::Event;
use crate::ladder::Ladder;
use crate::pool::BookIndex;
use crate::store::OrderKey;
use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{CancelReason, OrderTerms, Sequence, Side, TimeInForce, charge_reductions};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, RangeInclusive};

/// What an order waits for. The order of the variants is part of the book's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum WaitingClass {
    /// A stop that outlasts the day.
    LastingStop,
    DayStop,
    Open,
    Close,
}

impl WaitingClass {
    pub const ALL: RangeInclusive<Self> = Self::LastingStop..=Self::Close;
    pub const STOPS: RangeInclusive<Self> = Self::LastingStop..=Self::DayStop;
    /// Those that expire at the end of the day.
    pub const DAY_ORDERS: RangeInclusive<Self> = Self::DayStop..=Self::Close;

    /// Returns `None` for an order of the visible book. An activation clears the `stop_price`.
    #[inline(always)]
    pub fn from_terms(time_in_force: TimeInForce, terms: &OrderTerms) -> Option<Self> {
        match time_in_force {
            TimeInForce::AtTheOpen => Some(Self::Open),
            TimeInForce::AtTheClose => Some(Self::Close),
            _ if !terms.is_stop() => None,
            TimeInForce::Day => Some(Self::DayStop),
            _ => Some(Self::LastingStop),
        }
    }
}

/// The slots and ladders of a pool's waiting orders.
pub(crate) struct WaitingOrders {
    stop_ladder: Ladder,
    /// By book, class and whether it has sales. None is empty.
    auction_ladders: BTreeMap<(BookIndex, WaitingClass, bool), Ladder>,
    /// The stops by book, whether it is a sale, the rank of the stop price and the reference.
    pub by_trigger: BTreeMap<(BookIndex, bool, u64, Sequence), u32>,
    /// The stop sales by book, limit price and reference.
    pub by_sale_limit: BTreeMap<(BookIndex, lotus_types::Price, Sequence), u32>,
    by_reference: BTreeMap<(BookIndex, WaitingClass, Sequence), u32>,
}

impl WaitingOrders {
    pub fn new() -> Self {
        let stop_ladder = Ladder::new(Ladder::create_id(BookIndex::MAX >> 2, Side::Sell, None));
        let (auction_ladders, by_trigger, by_sale_limit, by_reference) = Default::default();
        Self { stop_ladder, auction_ladders, by_trigger, by_sale_limit, by_reference }
    }

    /// Returns the ladder of a waiting order, which is created if it does not exist.
    pub fn open_ladder(
        &mut self,
        book: BookIndex,
        side: Side,
        time_in_force: TimeInForce,
    ) -> &mut Ladder {
        let Some(class) = WaitingClass::from_terms(time_in_force, &OrderTerms::NONE) else {
            return &mut self.stop_ladder;
        };
        // The id of a firm's ladder has these bits too, but also bit 1.
        let id = Ladder::create_id(book, side, None) | (class as u64) << 32;
        self.auction_ladders.entry((book, class, side == Side::Sell)).or_insert(Ladder::new(id))
    }

    pub fn find_ladder(&self, book: BookIndex, class: WaitingClass, side: Side) -> Option<&Ladder> {
        self.auction_ladders.get(&(book, class, side == Side::Sell))
    }

    /// Adds `order` with its slot, or with `None` removes it.
    fn set_slot(&mut self, book: BookIndex, order: &RestingOrder, slot: Option<u32>) {
        charge_reductions(4);
        let (class, is_sale) =
            (order.get_waiting_class().expect("the order waits"), order.side == Side::Sell);
        set_entry(&mut self.by_reference, (book, class, order.reference), slot);
        if let price @ 1.. = order.options.terms.stop_price.0 {
            let rank = if is_sale { !price } else { price };
            set_entry(&mut self.by_trigger, (book, is_sale, rank, order.reference), slot);
            if is_sale {
                set_entry(&mut self.by_sale_limit, (book, order.price, order.reference), slot);
            }
        } else if self
            .find_ladder(book, class, order.side)
            .is_some_and(|it| it.get_best_price().is_none())
        {
            self.auction_ladders.remove(&(book, class, is_sale));
        }
    }
}

fn set_entry<Key: Ord>(index: &mut BTreeMap<Key, u32>, key: Key, slot: Option<u32>) {
    match slot {
        Some(slot) => index.insert(key, slot),
        None => index.remove(&key),
    };
}

impl OrderPool {
    pub(crate) fn is_waiting(&self, slot: u32) -> bool {
        let order = &self.orders[slot];
        order.time_in_force.is_auction_only()
            || order.extension != crate::arena::NIL
                && self.extensions[order.extension].terms.is_stop()
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the slots of the waiting orders, by class and then in order of entry.
    pub(crate) fn iterate_waiting_slots(
        &self,
        classes: RangeInclusive<WaitingClass>,
    ) -> impl Iterator<Item = u32> {
        let (book, (first, last)) = (self.store.book, classes.into_inner());
        let keys = (book, first, Sequence(0))..=(book, last, Sequence(u64::MAX));
        self.store.pool.waiting.by_reference.range(keys).map(|(_, &slot)| slot)
    }

    /// Returns the resting orders, and then the waiting ones. The `price` of one without a limit is 0.
    pub fn iterate_live_orders(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_live_orders_from(None)
    }

    /// Continues [`iterate_live_orders`](Self::iterate_live_orders) at the live order `start`.
    pub(crate) fn iterate_live_orders_from(
        &self,
        start: Option<RestingOrder>,
    ) -> impl Iterator<Item = RestingOrder> {
        let book = self.store.book;
        let first_key = start.and_then(|order| {
            let class = WaitingClass::from_terms(order.time_in_force, &order.options.terms)?;
            Some((book, class, order.reference))
        });
        let resting_orders = first_key.is_none().then(|| self.iterate_orders_from(start));
        let keys = first_key.unwrap_or((book, *WaitingClass::ALL.start(), Sequence(0)))
            ..=(book, *WaitingClass::ALL.end(), Sequence(u64::MAX));
        let slots = self.store.pool.waiting.by_reference.range(keys);
        (resting_orders.into_iter().flatten()).chain(
            slots.inspect(|_| charge_reductions(1)).map(|(_, &slot)| self.store.get_order(slot)),
        )
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Like `OrderStore::insert_order`.
    #[cold]
    pub(crate) fn insert_waiting_order(&mut self, key: OrderKey, order: RestingOrder) {
        let (book, slot) = (self.store.book, self.store.insert_order_into::<true>(key, order));
        self.store.pool.waiting.set_slot(book, &order, Some(slot));
        self.store.pool.count_waiting_order(book, &order, 1);
    }

    #[cold]
    pub(crate) fn remove_waiting_order(&mut self, slot: u32) -> RestingOrder {
        let (book, order) = (self.store.book, self.store.get_order(slot));
        self.store.remove_order_from::<true>(slot);
        self.store.pool.waiting.set_slot(book, &order, None);
        self.store.pool.count_waiting_order(book, &order, -1);
        order
    }

    #[cold]
    pub(crate) fn cancel_waiting_order(
        &mut self,
        slot: u32,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) {
        let order = self.remove_waiting_order(slot);
        self.drop_remainder(&order, reason, events);
    }

    /// Expires up to `limit` waiting orders, and returns their number.
    pub(crate) fn expire_waiting_orders(
        &mut self,
        classes: RangeInclusive<WaitingClass>,
        limit: usize,
        events: &mut Vec<Event>,
    ) -> usize {
        let slots = Vec::from_iter(self.iterate_waiting_slots(classes).take(limit));
        for &slot in &slots {
            self.cancel_waiting_order(slot, CancelReason::Expired, events);
        }
        slots.len()
    }
}
