//! Continuous matching and its price controls.

use super::{ReferenceBook, ReferenceOrder};
use lotus_types::{
    CancelReason, FeedEvent, Liquidity, OrderOptions, Price, Quantity, ReportKind, RiskGroupId,
    RiskScope, SelfTradePrevention, SessionId, Side, TimeInForce, Timestamp, TradingPhase,
};

impl ReferenceBook {
    /// Returns the price that is `basis_points` worse than `price` for `side`, or `None` for 0.
    pub(super) fn worsen_price(
        &self,
        price: Price,
        side: Side,
        basis_points: u16,
    ) -> Option<Price> {
        let mut distance =
            (u128::from(price.0) * u128::from(basis_points.min(10_000)) / 10_000) as u64;
        if distance < self.instrument.tick_size.0 && !self.rules.is_format_1 {
            distance = self.instrument.tick_size.0;
        }
        let worse =
            if side == Side::Buy { price.0 + distance } else { price.0.saturating_sub(distance) };
        (basis_points > 0).then_some(Price(worse))
    }

    /// Returns the limits of a market order on `side`, which a stop measures from its `stop_price`.
    pub(super) fn iterate_market_limits(
        &self,
        side: Side,
        stop_price: Option<Price>,
    ) -> impl Iterator<Item = Price> + use<> {
        let best_price = stop_price.or(self.get_best_price(side.get_opposite()));
        let basis_points = self.rules.market_protection_bps;
        let protection = best_price.and_then(|best| self.worsen_price(best, side, basis_points));
        protection.into_iter().chain(self.get_band_limit(side))
    }

    /// Before rules version 5: returns the price of the last offer that a market purchase reaches.
    pub(crate) fn find_highest_purchase_price(
        &self,
        firm: lotus_types::FirmId,
        quantity: Quantity,
        options: OrderOptions,
    ) -> Option<Price> {
        let prevention = options.self_trade_prevention.unwrap_or(self.rules.self_trade_prevention);
        let skips_own_offers =
            self.rules_version >= 3 && prevention == SelfTradePrevention::CancelResting;
        let limit = self.iterate_market_limits(Side::Buy, None).min().unwrap_or(Price::MAX);
        let (mut remaining_quantity, mut price) = (quantity.0, None);
        for offer in self.offers.values().filter(|offer| !skips_own_offers || offer.firm != firm) {
            if remaining_quantity == 0 || offer.price > limit {
                break;
            }
            remaining_quantity = remaining_quantity.saturating_sub(offer.open_quantity.0);
            price = Some(offer.price);
        }
        price
    }

    /// From rules version 5: returns the price of the last offer with which a market purchase would
    /// trade, if each iceberg traded at once and no volatility band applied.
    pub(crate) fn find_last_purchase_price(
        &self,
        RiskScope { firm, risk_group }: RiskScope,
        quantity: Quantity,
        mut options: OrderOptions,
        max_fill_count: u32,
    ) -> Option<Price> {
        if options.terms.self_trade_group == 0 {
            options.terms.self_trade_group = risk_group.0;
        }
        let limit = self.iterate_market_limits(Side::Buy, None).min().unwrap_or(Price::MAX);
        let (mut remaining_quantity, mut price) = (quantity.0, None);
        for (offer, count) in self.offers.values().zip(1..) {
            let is_reached = self.phase == TradingPhase::Continuous
                && remaining_quantity > 0
                && offer.price <= limit
                && !(1..count).contains(&max_fill_count);
            match self.find_prevention(
                offer,
                &ReferenceOrder { firm, options, ..*offer },
                risk_group,
            ) {
                _ if !is_reached => break,
                SelfTradePrevention::Off => price = Some(offer.price),
                SelfTradePrevention::CancelResting => continue,
                _ => break,
            }
            remaining_quantity = remaining_quantity.saturating_sub(offer.open_quantity.0);
        }
        price
    }

    pub(super) fn is_crossing(&self, taker: &ReferenceOrder) -> bool {
        self.find_maker(taker).is_some()
    }

    fn find_maker(&self, taker: &ReferenceOrder) -> Option<ReferenceOrder> {
        let first = self.get_first_order(taker.side.get_opposite());
        first.filter(|maker| taker.accepts_price(maker.price))
    }

    pub(super) fn get_band_limit(&self, side: Side) -> Option<Price> {
        let center =
            self.get_reference_price().filter(|_| self.phase == TradingPhase::Continuous)?;
        let best_price = self.get_best_price(side).unwrap_or(center);
        let base_price =
            if side == Side::Buy { center.max(best_price) } else { center.min(best_price) };
        self.worsen_price(base_price, side, self.rules.price_band_bps)
    }

    /// Trades an acknowledged order, and then rests or cancels its remainder.
    pub(super) fn match_order(
        &mut self,
        order: ReferenceOrder,
        is_market: bool,
        stop_price: Option<Price>,
        now: Timestamp,
    ) {
        let (mut taker, side) = (order, order.side);
        let best_price = self.get_best_price(side.get_opposite());
        if is_market {
            for limit in self.iterate_market_limits(side, stop_price) {
                if taker.accepts_price(limit) {
                    taker.price = limit;
                }
            }
        }
        let window = u64::from(self.rules.volatility_window_ms) * 1_000_000;
        let anchor = match self.anchor {
            _ if self.rules.volatility_band_bps == 0 => None,
            Some((_, since)) if now.0.abs_diff(since.0) < window => self.anchor,
            _ => self.get_reference_price().or(best_price).map(|price| (price, now)),
        };
        let is_fill_or_kill = taker.time_in_force == TimeInForce::FillOrKill;
        let terms = taker.options.terms;
        let min_quantity =
            if is_fill_or_kill { taker.open_quantity } else { Quantity(terms.min_quantity.into()) };
        let minimum = ReferenceOrder { open_quantity: min_quantity, ..taker };
        let reason = if is_fill_or_kill
            && terms.self_trade_group == 0
            && self.try_fill(taker, anchor, 0).is_err()
        {
            CancelReason::Unfilled
        } else if min_quantity.0 > 0
            && let Err(reason) = self.try_fill(minimum, anchor, self.max_fill_count)
        {
            reason
        } else if let Err(reason) = self.trade_order(&mut taker, anchor) {
            reason
        } else if taker.open_quantity.0 == 0 {
            return;
        } else if !is_market && taker.time_in_force.can_rest() {
            return self.rest_order(taker, None);
        } else if self.is_crossing(&order) {
            CancelReason::PriceProtection
        } else {
            CancelReason::Unfilled
        };
        let canceled = self.create_cancel_report(&taker, None, reason);
        self.emit_event(FeedEvent::Unchanged, [canceled, None]);
    }

    /// Tries the order on a copy of the orders that it can reach.
    fn try_fill(
        &self,
        mut taker: ReferenceOrder,
        anchor: Option<(Price, Timestamp)>,
        max_fill_count: u32,
    ) -> Result<(), CancelReason> {
        let Self { rules, last_sequence, last_price, operator_price, .. } = *self;
        let mut trial =
            Self { rules, last_sequence, last_price, operator_price, ..Self::new(self.instrument) };
        (trial.max_fill_count, trial.rules_version) = (max_fill_count, self.rules_version);
        let risk_group = self.get_risk_group(taker.session);
        trial.risk_groups.insert(taker.session, risk_group);
        let mut copied_quantity = 0;
        for maker in self.get_side(taker.side.get_opposite()).values() {
            if copied_quantity >= taker.open_quantity.0 || !taker.accepts_price(maker.price) {
                break;
            }
            trial.insert_order(*maker);
            trial.risk_groups.insert(maker.session, self.get_risk_group(maker.session));
            if self.find_prevention(maker, &taker, risk_group) == SelfTradePrevention::Off {
                copied_quantity += maker.displayed_quantity.0;
            }
        }
        match trial.trade_order(&mut taker, anchor) {
            Ok(()) if taker.open_quantity.0 == 0 => Ok(()),
            Err(CancelReason::FillLimit) => Err(CancelReason::FillLimit),
            _ => Err(CancelReason::Unfilled),
        }
    }

    pub(super) fn get_risk_group(&self, session: SessionId) -> RiskGroupId {
        self.risk_groups.get(&session).copied().unwrap_or(RiskGroupId::NONE)
    }

    /// Returns what happens when `taker`, whose session is in `risk_group`, reaches `maker`.
    fn find_prevention(
        &self,
        maker: &ReferenceOrder,
        taker: &ReferenceOrder,
        risk_group: RiskGroupId,
    ) -> SelfTradePrevention {
        let is_in_scope = self.rules_version < 5
            || [RiskGroupId::NONE, self.get_risk_group(maker.session)].contains(&risk_group);
        let is_other_client = !is_in_scope
            && self.get_risk_group(maker.session) != RiskGroupId::NONE
            && taker.options.terms.self_trade_group == risk_group.0;
        match taker.options.self_trade_prevention.unwrap_or(self.rules.self_trade_prevention) {
            _ if !maker.is_own_for(taker) || is_other_client => SelfTradePrevention::Off,
            SelfTradePrevention::Off => SelfTradePrevention::Off,
            _ if !is_in_scope => SelfTradePrevention::CancelIncoming,
            prevention => prevention,
        }
    }

    /// Trades as much of `taker` as possible. Fails if its remainder must be canceled.
    fn trade_order(
        &mut self,
        taker: &mut ReferenceOrder,
        mut anchor: Option<(Price, Timestamp)>,
    ) -> Result<(), CancelReason> {
        let mut fill_count = 0;
        while taker.open_quantity.0 > 0
            && let Some(mut maker) = self.find_maker(taker)
        {
            fill_count += 1;
            if (1..fill_count).contains(&self.max_fill_count) {
                return Err(CancelReason::FillLimit);
            }
            match self.find_prevention(&maker, taker, self.get_risk_group(taker.session)) {
                SelfTradePrevention::Off => {}
                SelfTradePrevention::CancelIncoming => return Err(CancelReason::SelfTrade),
                SelfTradePrevention::CancelResting => {
                    self.delete_order(&maker, None, CancelReason::SelfTrade);
                    continue;
                }
                SelfTradePrevention::CancelBoth => {
                    self.delete_order(&maker, None, CancelReason::SelfTrade);
                    return Err(CancelReason::SelfTrade);
                }
            }
            let ReferenceOrder { reference, price, .. } = maker;
            if self.get_reference_price().is_none() {
                anchor = anchor.map(|(_, since)| (price, since));
            }
            let [high, low] = [Side::Buy, Side::Sell]
                .map(|side| self.worsen_price(anchor?.0, side, self.rules.volatility_band_bps));
            if high.is_some_and(|high| price > high) || low.is_some_and(|low| price < low) {
                self.mark_interrupted_stops(TradingPhase::VolatilityAuction);
                self.enter_phase(TradingPhase::VolatilityAuction);
                break;
            }
            let quantity = maker.displayed_quantity.min(taker.open_quantity);
            let reports = [
                self.execute_order(&mut maker, price, quantity, Liquidity::Maker),
                self.execute_order(taker, price, quantity, Liquidity::Taker),
            ];
            self.anchor = anchor;
            self.emit_event(FeedEvent::Executed { reference, price, quantity }, reports);
            self.update_traded_order(maker);
        }
        Ok(())
    }

    /// Records a trade in `order` and returns its report, for the next event.
    pub(super) fn execute_order(
        &mut self,
        order: &mut ReferenceOrder,
        price: Price,
        quantity: Quantity,
        liquidity: Liquidity,
    ) -> Option<(SessionId, ReportKind)> {
        (self.last_price, self.operator_price) = (Some(price), None);
        self.recent_trades.push((self.get_next_sequence(), price));
        order.open_quantity.0 -= quantity.0;
        order.displayed_quantity.0 = order.displayed_quantity.0.saturating_sub(quantity.0);
        order.executed_quantity.0 += quantity.0;
        order.traded_value += u128::from(price.0) * u128::from(quantity.0);
        let report = ReportKind::Executed {
            sequence: self.get_next_sequence(),
            order_id: order.order_id,
            side: order.side,
            price,
            quantity,
            open_quantity: order.open_quantity,
            executed_quantity: order.executed_quantity,
            average_price: order.get_average_price(),
            liquidity,
        };
        Some((order.session, report))
    }

    /// Replaces a resting order with its copy that has traded.
    pub(super) fn update_traded_order(&mut self, mut order: ReferenceOrder) {
        self.remove_order(order.session, order.order_id);
        if order.displayed_quantity.0 > 0 {
            self.insert_order(order);
        } else if order.open_quantity.0 > 0 {
            if self.rules_version >= 4 && order.first_reference.0 == 0 {
                order.first_reference = order.reference;
            }
            self.rest_order(order, None);
        }
    }
}
