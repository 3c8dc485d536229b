//! Stop orders.

use super::{ReferenceBook, ReferenceOrder};
use lotus_types::{
    Action, CancelReason, FeedEvent, OrderId, Price, ReportKind, Sequence, SessionId, Side,
    Timestamp, TradingPhase,
};

impl ReferenceBook {
    /// Returns the resting orders and the waiting ones. The `price` of an order without a limit is 0.
    pub fn iterate_live_orders(&self) -> impl Iterator<Item = &ReferenceOrder> {
        self.iterate_orders().chain(self.waiting_orders.values())
    }

    fn iterate_triggered_stops(&self) -> impl Iterator<Item = &ReferenceOrder> {
        self.waiting_orders.values().filter(|stop| {
            self.phase == TradingPhase::Continuous
                && (self.iterate_triggers(stop).next().is_some()
                    || self.interrupted_stops.get(&stop.reference).is_some_and(|it| !it.is_empty()))
        })
    }

    /// Iterates over the recent trades that have reached `order`, if it is a stop.
    fn iterate_triggers(&self, order: &ReferenceOrder) -> impl Iterator<Item = Sequence> {
        let (side, terms) = (order.side, order.options.terms);
        let trades = self.recent_trades.iter().take_while(move |_| terms.is_stop());
        trades.filter_map(move |&(sequence, price)| match side {
            Side::Buy => (terms.stop_price <= price).then_some(sequence),
            Side::Sell => (terms.stop_price >= price).then_some(sequence),
        })
    }

    /// Must precede a change to `phase`.
    pub(super) fn mark_interrupted_stops(&mut self, phase: TradingPhase) {
        if phase == TradingPhase::VolatilityAuction && self.rules_version >= 5 {
            let add_triggers = |stop: &ReferenceOrder| {
                let earlier = self.interrupted_stops.get(&stop.reference).into_iter().flatten();
                (stop.reference, earlier.copied().chain(self.iterate_triggers(stop)).collect())
            };
            self.interrupted_stops = self.iterate_triggered_stops().map(add_triggers).collect();
        }
    }

    /// Returns the stop that must be activated next.
    pub fn find_triggered_stop(&self) -> Option<ReferenceOrder> {
        let list_side = |side| self.iterate_triggered_stops().filter(move |it| it.side == side);
        let get_stop_price = |stop: &ReferenceOrder| stop.options.terms.stop_price;
        let purchase =
            list_side(Side::Buy).min_by_key(|stop| (get_stop_price(stop), stop.reference));
        let sale = list_side(Side::Sell)
            .min_by_key(|stop| (std::cmp::Reverse(get_stop_price(stop)), stop.reference));
        purchase.into_iter().chain(sale).min_by_key(|stop| stop.reference).copied()
    }

    /// Returns the price at which the credit must cover a triggered stop.
    pub(crate) fn find_activation_price(&self, stop: &ReferenceOrder) -> Price {
        let limits = self.iterate_market_limits(stop.side, Some(stop.options.terms.stop_price));
        match stop.side {
            Side::Buy if stop.price.0 > 0 => stop.price,
            Side::Buy => limits.min().unwrap_or(Price::MAX),
            Side::Sell => self.get_best_price(Side::Buy).unwrap_or_default(),
        }
    }

    /// Returns the limit order as which a stop or an auction-only order counts against limits.
    pub(crate) fn convert_waiting_order(&self, mut action: Action) -> Action {
        if let Action::New { side, price, time_in_force, options, .. } = &mut action
            && time_in_force.is_auction_only()
            && !options.terms.is_stop()
        {
            *price = match side {
                Side::Buy => price.or(self.get_reference_price()),
                Side::Sell => self.get_reference_price().max(*price),
            };
        } else if let Action::New { side: Side::Sell, price: Some(limit), options, .. } =
            &mut action
        {
            *limit = options.terms.stop_price.min(Price::MAX).max(*limit);
        } else if let Action::New { side, price: price @ None, options, .. } = &mut action
            && options.terms.is_stop()
        {
            let stop_price = options.terms.stop_price.min(Price::MAX);
            let protection = self.worsen_price(stop_price, *side, self.rules.market_protection_bps);
            *price = Some(protection.filter(|_| *side == Side::Buy).unwrap_or(stop_price));
        }
        action
    }

    pub(super) fn activate_stop(&mut self, session: SessionId, order_id: OrderId, now: Timestamp) {
        let Some(mut order) = self.waiting_orders.remove(&(session, order_id)) else { return };
        let stop_price = std::mem::take(&mut order.options.terms.stop_price);
        let ReferenceOrder { side, open_quantity, .. } = order;
        let report = ReportKind::Triggered {
            sequence: self.get_next_sequence(),
            order_id,
            side,
            open_quantity,
        };
        self.emit_event(FeedEvent::Unchanged, [Some((session, report)), None]);
        if order.price == Price(0) {
            order.price = Price(if side == Side::Buy { u64::MAX } else { 0 });
            self.match_order(order, true, Some(stop_price), now);
        } else if self.is_in_band(&order) {
            self.match_order(order, false, None, now);
        } else {
            let canceled = self.create_cancel_report(&order, None, CancelReason::PriceProtection);
            self.emit_event(FeedEvent::Unchanged, [canceled, None]);
        }
    }
}
