//! Continuous matching of an incoming order, with self-trade prevention and volatility halts.

use crate::arena::NIL;
use crate::event::{Event, EventKind, OrderState};
use crate::order::RestingOrder;
use crate::price_controls::Anchor;
use crate::store::OrderKey;
use crate::{Book, BookHead, OrderPool};
use lotus_types::{
    CancelReason, FeedEvent, FirmId, OrderOptions, Price, Quantity, SelfTradePrevention, SessionId,
    Side, Timestamp, TradingPhase, charge_reductions,
};
use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

/// An incoming order while it trades.
pub(crate) struct Match {
    key: OrderKey,
    taker: RestingOrder,
    limit: Option<Price>,
    protected_limit: Option<Price>,
    prevention: SelfTradePrevention,
    anchor: Option<Anchor>,
    now: Timestamp,
    /// The trades and self-trade cancels that it may still have.
    remaining_count: u64,
}

/// The events after which a match pauses. It is part of the journal format.
pub const MATCH_STEP_LENGTH: usize = 128;

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    pub(crate) fn get_prevention(&self, options: OrderOptions) -> SelfTradePrevention {
        options.self_trade_prevention.unwrap_or(self.store.pool.rules.self_trade_prevention)
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    pub(crate) fn get_max_fill_count(&self) -> u64 {
        Some(self.store.pool.max_fill_count.into()).filter(|&count| count > 0).unwrap_or(u64::MAX)
    }

    /// Returns whether self-trade prevention applies between `maker` and an incoming order.
    #[inline(always)]
    pub(crate) fn is_own_order(
        &self,
        maker: &RestingOrder,
        (firm, session): (FirmId, SessionId),
        options: &OrderOptions,
    ) -> bool {
        maker.is_own_for(firm, options) && !self.is_other_client(maker.session, session, options)
    }

    /// Returns whether the order has the default self-trade group of its session's risk group, and
    /// `maker` is in another risk group, whose choice of that number must not affect it.
    #[cold]
    fn is_other_client(
        &self,
        maker: SessionId,
        session: SessionId,
        options: &OrderOptions,
    ) -> bool {
        let pool = &*self.store.pool;
        let groups = pool.find_risk_group(session).zip(pool.find_risk_group(maker));
        pool.rules_version >= 5
            && groups
                .is_some_and(|(own, other)| own != other && own.0 == options.terms.self_trade_group)
    }

    /// Returns what `prevention` does when an order of `session` reaches its own order `maker`. A
    /// session in a risk group cancels only that group's orders, whichever self-trade group it names.
    #[cold]
    pub(crate) fn restrict_prevention(
        &self,
        prevention: SelfTradePrevention,
        session: SessionId,
        maker: SessionId,
    ) -> SelfTradePrevention {
        let pool = &*self.store.pool;
        let risk_group = pool.find_risk_group(session).filter(|_| pool.rules_version >= 5);
        match risk_group.is_none() || risk_group == pool.find_risk_group(maker) {
            true => prevention,
            false => SelfTradePrevention::CancelIncoming,
        }
    }

    /// Returns, by priority, at least the orders that an incoming order of `firm` would trade with
    /// or cancel.
    pub fn iterate_reachable_orders(
        &self,
        firm: FirmId,
        side: Side,
        limit: Option<Price>,
        Quantity(mut quantity): Quantity,
    ) -> impl Iterator<Item = RestingOrder> {
        let is_continuous = self.head.state.phase == TradingPhase::Continuous;
        (self.store.iterate_crossing_levels(side, limit))
            .flat_map(|level| self.store.iterate_queue(level.head))
            .take(if is_continuous { self.get_max_fill_count() as usize } else { 0 })
            .take_while(move |order| {
                let is_reached = quantity > 0;
                if order.firm != firm {
                    quantity = quantity.saturating_sub(order.get_displayed_quantity().0);
                }
                is_reached
            })
    }

    /// Returns whether `taker`, which the book can fill, would reach the limit of its fills first.
    #[inline(never)]
    pub(crate) fn exceeds_fill_limit(&self, taker: &RestingOrder) -> bool {
        if self.store.pool.max_fill_count == 0 {
            return false;
        }
        let cancels_own = self.get_prevention(taker.options) != SelfTradePrevention::Off;
        let (mut quantity, mut remaining_count) =
            (taker.open_quantity.0, self.get_max_fill_count());
        let mut refilled_orders = VecDeque::new();
        for level in self.store.iterate_crossing_levels(taker.side, None) {
            let mut queue = self.store.iterate_queue(level.head).fuse();
            while let Some(mut maker) = queue.next().or_else(|| refilled_orders.pop_front()) {
                if remaining_count == 0 {
                    return true;
                }
                remaining_count -= 1;
                if cancels_own && maker.firm == taker.firm {
                    continue;
                }
                quantity = quantity.saturating_sub(maker.get_displayed_quantity().0);
                if quantity == 0 {
                    return false;
                } else if maker.hidden_quantity.0 > 0 {
                    charge_reductions(1);
                    maker.open_quantity = maker.hidden_quantity;
                    maker.refresh_display();
                    refilled_orders.push_back(maker);
                }
            }
        }
        false
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Returns whether an order waits for [`continue_match`](Self::continue_match).
    pub(crate) fn has_paused_match(&self) -> bool {
        self.head.paused_match.is_some()
    }

    /// Trades the paused order, if there is one, until it is complete or pauses again.
    pub(crate) fn continue_match(&mut self, events: &mut Vec<Event>) {
        if let Some(paused) = self.head.paused_match.take() {
            self.run_match(*paused, events);
        }
    }

    /// Cancels the remainder of the paused order, if there is one.
    pub(crate) fn abandon_match(&mut self, events: &mut Vec<Event>) {
        if let Some(paused) = self.head.paused_match.take() {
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
        let protected_limit = limit.or_else(|| self.get_protection_price(taker.side));
        self.start_match(key, taker, (limit, protected_limit), now, events);
    }

    /// Like [`match_order`](Self::match_order), which trades no further than the second limit.
    #[inline(always)]
    pub(crate) fn start_match(
        &mut self,
        key: OrderKey,
        taker: RestingOrder,
        (limit, protected_limit): (Option<Price>, Option<Price>),
        now: Timestamp,
        events: &mut Vec<Event>,
    ) {
        let (side, prevention) = (taker.side, self.get_prevention(taker.options));
        let anchor = self.select_anchor(side, now);
        let remaining_count = self.get_max_fill_count();
        self.run_match(
            Match { key, taker, limit, protected_limit, prevention, anchor, now, remaining_count },
            events,
        );
    }

    #[inline(always)]
    fn run_match(&mut self, state: Match, events: &mut Vec<Event>) {
        let Match {
            key,
            mut taker,
            limit,
            protected_limit,
            prevention,
            mut anchor,
            now,
            mut remaining_count,
        } = state;
        let (side, pause_length) = (taker.side, events.len() + MATCH_STEP_LENGTH);
        while let Some(slot) = self.store.find_maker(side, protected_limit) {
            if events.len() >= pause_length {
                return self.head.paused_match =
                    Some(Box::new(Match { taker, anchor, remaining_count, ..state }));
            }
            if remaining_count == 0 {
                return self.drop_remainder(&taker, CancelReason::FillLimit, events);
            }
            remaining_count -= 1;
            let mut maker = self.store.get_order(slot);
            let next_slot = self.store.pool.orders[slot].next;
            if next_slot != NIL && taker.open_quantity > maker.get_displayed_quantity() {
                self.store.pool.prefetch_removal(next_slot);
            }
            if self.is_own_order(&maker, (taker.firm, taker.session), &taker.options)
                && prevention != SelfTradePrevention::Off
            {
                let prevention = self.restrict_prevention(prevention, taker.session, maker.session);
                if prevention != SelfTradePrevention::CancelIncoming {
                    self.cancel_slot(slot, CancelReason::SelfTrade, events);
                }
                if prevention != SelfTradePrevention::CancelResting {
                    return self.drop_remainder(&taker, CancelReason::SelfTrade, events);
                }
                continue;
            }
            let RestingOrder { reference, price, .. } = maker;
            if self.head.state.reference_price.is_none() {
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
            (self.head.state.last_price, self.head.state.anchor) = (Some(price), anchor);
            self.head.state.reference_price = Some(price);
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
            let mut order = *order;
            if self.store.pool.rules_version >= 4 {
                order.first_reference = order.get_stable_reference();
            }
            self.rest_order(self.store.create_key(order.session, order.order_id), order, events);
        }
    }

    fn rest_order(&mut self, key: OrderKey, mut order: RestingOrder, events: &mut Vec<Event>) {
        order.refresh_display();
        let RestingOrder { side, price, .. } = order;
        let added = FeedEvent::Added { side, price, quantity: order.get_displayed_quantity() };
        order.reference = self.emit_event(EventKind::Public(added), events);
        self.store.insert_order(key, order);
    }

    pub(crate) fn drop_remainder(
        &mut self,
        order: &RestingOrder,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) {
        self.emit_event(EventKind::Dropped { order: OrderState::new(order), reason }, events);
    }
}
