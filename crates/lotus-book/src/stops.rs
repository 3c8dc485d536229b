//! Stop orders that wait for their trigger (`journal/stop-orders.md`).

use crate::event::{Event, EventKind, OrderState};
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{
    Action, CancelReason, OrderId, OrderTerms, Price, Sequence, SessionId, Side, Timestamp,
    charge_reductions,
};
use std::ops::{Deref, DerefMut, RangeInclusive};

impl OrderPool {
    /// Returns whether any book has a waiting stop.
    #[inline(always)]
    pub fn has_stops(&self) -> bool {
        !self.waiting.by_trigger.is_empty()
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the stops that wait for their trigger. The `price` of one without a limit is 0.
    pub fn iterate_stops(&self) -> impl Iterator<Item = RestingOrder> {
        self.iterate_waiting_slots(WaitingClass::STOPS).map(|slot| self.store.get_order(slot))
    }

    /// Returns the next stop that trades in the range `prices` activate. Each side goes by stop price and
    /// then by entry, and of the two sides' first orders the older one is next.
    pub fn find_triggered_stop(&self, prices: &RangeInclusive<Price>) -> Option<RestingOrder> {
        charge_reductions(2);
        let book = self.store.book;
        let firsts = [(false, prices.end().0), (true, !prices.start().0)].map(|(is_sale, rank)| {
            let keys = (book, is_sale, 0, Sequence(0))..=(book, is_sale, rank, Sequence(u64::MAX));
            self.store.pool.waiting.by_trigger.range(keys).next()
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

    /// Returns the limit order as which a stop or an auction-only order counts against limits and credit.
    #[inline]
    pub fn convert_waiting_order(&self, action: &Action) -> Action {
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
        } else if let Action::New { side, price, time_in_force, .. } = &mut action
            && time_in_force.is_auction_only()
            && (*side == Side::Sell || price.is_none())
        {
            *price = self.get_reference_price().max(*price);
        }
        action
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Makes a waiting stop an incoming order, whose match may pause.
    pub(crate) fn activate_stop(
        &mut self,
        (session, order_id): (SessionId, OrderId),
        now: Timestamp,
        events: &mut Vec<Event>,
    ) {
        let slot = self.find_slot(session, order_id).expect("the stop waits");
        let mut order = self.remove_waiting_order(slot);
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
