//! Stop orders that wait for their trigger (`journal/stop-orders.md`).
//!
//! A waiting stop has a slot, an index entry and an owner like any order, so every cancel finds it. Its
//! level is in one ladder of the whole pool, which no book reads. An order in the pool waits if and
//! only if it has a `stop_price`, because its activation clears that.

use crate::event::{Event, EventKind, OrderState};
use crate::ladder::Ladder;
use crate::pool::BookIndex;
use crate::store::OrderKey;
use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{
    Action, CancelReason, OrderId, OrderTerms, Price, Sequence, SessionId, Side, TimeInForce,
    Timestamp, charge_reductions,
};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, RangeInclusive};

/// The slots of a pool's waiting stops.
pub(crate) struct StopIndex {
    pub ladder: Ladder,
    /// By book, whether it is a sale, the rank of the stop price and the reference.
    by_trigger: BTreeMap<(BookIndex, bool, u64, Sequence), u32>,
    /// By book, whether it is a day order, and the reference.
    by_reference: BTreeMap<(BookIndex, bool, Sequence), u32>,
}

impl StopIndex {
    pub fn new() -> Self {
        let ladder = Ladder::new(Ladder::create_id(BookIndex::MAX >> 2, Side::Sell, None));
        Self { ladder, by_trigger: BTreeMap::new(), by_reference: BTreeMap::new() }
    }

    /// Adds `order` with its slot, or with `None` removes it.
    fn set_slot(&mut self, book: BookIndex, order: &RestingOrder, slot: Option<u32>) {
        charge_reductions(4);
        let (is_sale, Price(price)) = (order.side == Side::Sell, order.options.terms.stop_price);
        let trigger_key = (book, is_sale, if is_sale { !price } else { price }, order.reference);
        let reference_key = (book, order.time_in_force == TimeInForce::Day, order.reference);
        match slot {
            Some(slot) => {
                _ = (
                    self.by_trigger.insert(trigger_key, slot),
                    self.by_reference.insert(reference_key, slot),
                )
            }
            None => {
                _ = (self.by_trigger.remove(&trigger_key), self.by_reference.remove(&reference_key))
            }
        }
    }
}

impl OrderPool {
    /// Returns whether any book has a waiting stop.
    #[inline(always)]
    pub fn has_stops(&self) -> bool {
        !self.stops.by_reference.is_empty()
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the slots of the waiting stops. The day orders are last, and each kind is in order of entry.
    pub(crate) fn iterate_stop_slots(&self, is_day_only: bool) -> impl Iterator<Item = u32> {
        let book = self.store.book;
        let keys = (book, is_day_only, Sequence(0))..=(book, true, Sequence(u64::MAX));
        self.store.pool.stops.by_reference.range(keys).map(|(_, &slot)| slot)
    }

    /// Returns the stops that wait for their trigger. The `price` of one without a limit is 0.
    pub fn iterate_stops(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_stop_slots(false).map(|slot| self.store.get_order(slot))
    }

    /// Returns the resting orders, and then the waiting stops.
    pub fn iterate_live_orders(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_orders().chain(self.iterate_stops())
    }

    /// Returns the next stop that trades in the range `prices` activate. Each side goes by stop price and
    /// then by entry, and of the two sides' first orders the older one is next.
    pub fn find_triggered_stop(&self, prices: &RangeInclusive<Price>) -> Option<RestingOrder> {
        charge_reductions(2);
        let book = self.store.book;
        let firsts = [(false, prices.end().0), (true, !prices.start().0)].map(|(is_sale, rank)| {
            let keys = (book, is_sale, 0, Sequence(0))..=(book, is_sale, rank, Sequence(u64::MAX));
            self.store.pool.stops.by_trigger.range(keys).next()
        });
        let (_, &slot) = firsts.into_iter().flatten().min_by_key(|(key, _)| key.3)?;
        Some(self.store.get_order(slot))
    }

    /// Returns a price above which `stop` cannot trade on arrival, if it is activated now.
    pub fn find_activation_price(&self, stop: &RestingOrder) -> Price {
        match (stop.side, stop.price) {
            (Side::Sell, _) => self.get_best_price(Side::Buy).unwrap_or_default(),
            (Side::Buy, Price(0)) => self
                .get_protection_around(Side::Buy, Some(stop.options.terms.stop_price))
                .unwrap_or(Price::MAX),
            (Side::Buy, limit) => limit,
        }
    }

    /// Returns the limit order as which a stop counts against limits and credit.
    #[inline]
    pub fn convert_stop(&self, action: &Action) -> Action {
        let mut action = *action;
        if let Action::New { side, price, options, .. } = &mut action
            && options.terms.is_stop()
        {
            let stop_price = options.terms.stop_price.min(Price::MAX);
            *price = match (*side, *price) {
                (Side::Buy, Some(limit)) => Some(limit),
                (Side::Buy, None) => {
                    self.find_protection_from(*side, stop_price).max(Some(stop_price))
                }
                // A sale can trade at its stop price, however low its limit is.
                (Side::Sell, limit) => limit.max(Some(stop_price)),
            };
        }
        action
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Like `OrderStore::insert_order`.
    #[cold]
    pub(crate) fn insert_stop(&mut self, key: OrderKey, order: RestingOrder) {
        let (book, slot) = (self.store.book, self.store.insert_order_into::<true>(key, order));
        self.store.pool.stops.set_slot(book, &order, Some(slot));
    }

    #[cold]
    fn remove_stop(&mut self, slot: u32) -> RestingOrder {
        let (book, order) = (self.store.book, self.store.get_order(slot));
        self.store.remove_order_from::<true>(slot);
        self.store.pool.stops.set_slot(book, &order, None);
        order
    }

    #[cold]
    pub(crate) fn cancel_stop(&mut self, slot: u32, reason: CancelReason, events: &mut Vec<Event>) {
        let order = self.remove_stop(slot);
        self.drop_remainder(&order, reason, events);
    }

    /// Cancels up to `limit` waiting day orders, and returns whether there were any.
    pub(crate) fn expire_stops(&mut self, limit: usize, events: &mut Vec<Event>) -> bool {
        let slots = Vec::from_iter(self.iterate_stop_slots(true).take(limit));
        slots.iter().for_each(|&slot| self.cancel_stop(slot, CancelReason::Expired, events));
        !slots.is_empty()
    }

    /// Makes a waiting stop an incoming order, whose match may pause.
    pub(crate) fn activate_stop(
        &mut self,
        (session, order_id): (SessionId, OrderId),
        now: Timestamp,
        events: &mut Vec<Event>,
    ) {
        let slot = self.find_slot(session, order_id).expect("the stop waits");
        let mut order = self.remove_stop(slot);
        let OrderTerms { stop_price, .. } = order.options.terms;
        order.options.terms.stop_price = Price(0);
        self.emit_event(EventKind::Triggered { order: OrderState::new(&order) }, events);
        let (side, limit) = (order.side, Some(order.price).filter(|price| price.0 > 0));
        if limit.is_some_and(|price| self.is_outside_price_band(side, price)) {
            return self.drop_remainder(&order, CancelReason::PriceProtection, events);
        }
        let protected_limit = limit.or_else(|| self.get_protection_around(side, Some(stop_price)));
        self.start_match(
            self.store.create_key(session, order_id),
            order,
            (limit, protected_limit),
            now,
            events,
        );
    }
}
