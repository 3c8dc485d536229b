//! Continuous matching of an incoming order, with self-trade prevention and volatility halts.

use crate::Book;
use crate::event::{Event, EventKind, OrderState};
use crate::order::RestingOrder;
use crate::price_controls::Anchor;
use crate::store::OrderKey;
use lotus_types::{
    CancelReason, FeedEvent, Price, SelfTradePrevention, TimeInForce, Timestamp, TradingPhase,
};

/// An incoming order while it trades.
pub(crate) struct Match {
    key: OrderKey,
    taker: RestingOrder,
    limit: Option<Price>,
    protected_limit: Option<Price>,
    prevention: SelfTradePrevention,
    anchor: Option<Anchor>,
    now: Timestamp,
}

impl Book {
    /// The events after which a match pauses. It is part of the journal format.
    pub const MATCH_STEP_LENGTH: usize = 128;

    /// Returns whether an order waits for [`continue_match`](Self::continue_match).
    pub fn has_paused_match(&self) -> bool {
        self.paused_match.is_some()
    }

    /// Trades the paused order, if there is one, until it is complete or pauses again.
    pub fn continue_match(&mut self, events: &mut Vec<Event>) {
        if let Some(paused) = self.paused_match.take() {
            self.run_match(*paused, events);
            self.store.shrink_if_sparse();
        }
    }

    /// Cancels the remainder of the paused order, if there is one.
    pub fn abandon_match(&mut self, events: &mut Vec<Event>) {
        if let Some(paused) = self.paused_match.take() {
            self.drop_remainder(&paused.taker, CancelReason::Unfilled, events);
        }
    }

    /// Trades `taker`, which is not in the book, as far as `limit` (`None`: market) and the rules
    /// allow. Then it rests or cancels the remainder.
    #[inline(never)]
    pub(crate) fn match_order(
        &mut self,
        key: OrderKey,
        taker: RestingOrder,
        limit: Option<Price>,
        now: Timestamp,
        events: &mut Vec<Event>,
    ) {
        let side = taker.side;
        let default_prevention = self.state.rules.self_trade_prevention;
        let prevention = taker.options.self_trade_prevention.unwrap_or(default_prevention);
        let protected_limit = limit.or_else(|| self.get_protection_price(side));
        let anchor = self.select_anchor(side, now);
        if taker.time_in_force == TimeInForce::FillOrKill
            && !self.can_fill(&taker, protected_limit, prevention, anchor)
        {
            return self.drop_remainder(&taker, CancelReason::Unfilled, events);
        }
        self.run_match(
            Match { key, taker, limit, protected_limit, prevention, anchor, now },
            events,
        );
    }

    #[inline(always)]
    fn run_match(&mut self, state: Match, events: &mut Vec<Event>) {
        let Match { key, mut taker, limit, protected_limit, prevention, mut anchor, now } = state;
        let (side, pause_length) = (taker.side, events.len() + Self::MATCH_STEP_LENGTH);
        while let Some(slot) = self.store.find_maker(side, protected_limit) {
            if events.len() >= pause_length {
                return self.paused_match = Some(Box::new(Match { taker, anchor, ..state }));
            }
            let mut maker = self.store.get_order(slot);
            if maker.firm == taker.firm && prevention != SelfTradePrevention::Off {
                if prevention != SelfTradePrevention::CancelIncoming {
                    self.cancel_slot(slot, CancelReason::SelfTrade, events);
                }
                if prevention != SelfTradePrevention::CancelResting {
                    return self.drop_remainder(&taker, CancelReason::SelfTrade, events);
                }
                continue;
            }
            let RestingOrder { reference, price, .. } = maker;
            if self.state.reference_price.is_none() {
                // Self-trade prevention may have canceled the order that was the best on arrival.
                anchor = self.select_anchor(side, now);
            }
            if self.is_outside_volatility_band(anchor, price) {
                self.enter_phase(TradingPhase::VolatilityAuction, events);
                break;
            }
            let quantity = maker.get_displayed_quantity().min(taker.open_quantity);
            maker.record_trade(price, quantity);
            taker.record_trade(price, quantity);
            (self.state.last_price, self.state.anchor) = (Some(price), anchor);
            self.state.reference_price = Some(price);
            let orders = [OrderState::new(&maker), OrderState::new(&taker)];
            let kind = EventKind::Traded { orders, reference, price, quantity, is_auction: false };
            self.emit_event(kind, events);
            self.store_traded_order(slot, &maker, events);
            if taker.open_quantity.0 == 0 {
                return;
            }
        }
        if limit.is_some() && taker.time_in_force.can_rest() {
            self.rest_order(key, taker, events);
        } else if self.store.is_crossing(side, limit) {
            self.drop_remainder(&taker, CancelReason::PriceProtection, events);
        } else {
            self.drop_remainder(&taker, CancelReason::Unfilled, events);
        }
    }

    /// Returns whether [`match_order`](Self::match_order) would fill all of `taker`.
    fn can_fill(
        &mut self,
        taker: &RestingOrder,
        limit: Option<Price>,
        prevention: SelfTradePrevention,
        mut anchor: Option<Anchor>,
    ) -> bool {
        let required_quantity = u128::from(taker.open_quantity.0);
        let has_quantity = self.store.sum_crossing_quantity(taker.side, limit) >= required_quantity;
        if !has_quantity || prevention == SelfTradePrevention::Off && anchor.is_none() {
            return has_quantity;
        }
        // Hidden quantity is displayed behind the whole level, so an order of the taker's firm
        // anywhere in the level comes before it.
        let mut available_quantity = 0;
        for level in self.store.iterate_crossing_levels(taker.side, limit) {
            let mut hidden_quantity = 0;
            for maker in self.store.iterate_queue(level.head) {
                if maker.firm == taker.firm {
                    match prevention {
                        SelfTradePrevention::Off => {}
                        SelfTradePrevention::CancelResting => continue,
                        _ => return false,
                    }
                }
                if self.state.reference_price.is_none() && available_quantity == 0 {
                    anchor = anchor.map(|anchor| Anchor { price: level.price, ..anchor });
                }
                if self.is_outside_volatility_band(anchor, level.price) {
                    return false;
                }
                hidden_quantity += u128::from(maker.hidden_quantity.0);
                available_quantity += u128::from(maker.get_displayed_quantity().0);
                if available_quantity >= required_quantity {
                    return true;
                }
            }
            available_quantity += hidden_quantity;
            if available_quantity >= required_quantity {
                return true;
            }
        }
        false
    }

    /// Writes back `order`, the copy of the order in `slot` that has just traded. An iceberg order
    /// whose displayed part is used up shows its next part at the back of the level.
    #[inline(always)]
    pub(crate) fn store_traded_order(
        &mut self,
        slot: u32,
        order: &RestingOrder,
        events: &mut Vec<Event>,
    ) {
        if order.get_displayed_quantity().0 > 0 {
            return self.store.reduce_order(slot, order);
        }
        self.store.remove_order(slot);
        if order.open_quantity.0 > 0 {
            self.rest_order(self.store.create_key(order.session, order.order_id), *order, events);
        }
    }

    fn rest_order(&mut self, key: OrderKey, mut order: RestingOrder, events: &mut Vec<Event>) {
        order.refresh_display();
        let RestingOrder { side, price, .. } = order;
        let added = FeedEvent::Added { side, price, quantity: order.get_displayed_quantity() };
        order.reference = self.emit_event(EventKind::Public(added), events);
        self.store.insert_order(key, order);
    }

    fn drop_remainder(
        &mut self,
        order: &RestingOrder,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) {
        self.emit_event(EventKind::Dropped { order: OrderState::new(order), reason }, events);
    }
}
