//! Kill switches and risk limits: what decides whether a firm's order reaches the book.

use lotus_book::{BookRef, MarketPurchase, RestingOrder};
use lotus_types::{
    Action, FirmId, Origin, Price, Quantity, RejectReason, RiskLimits, Side, TradingPhase,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a partition holds about one firm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirmRisk {
    /// Whether the firm has engaged its own kill switch.
    pub is_killed_by_firm: bool,
    /// Whether the operator has engaged the firm's kill switch.
    pub is_killed_by_operator: bool,
    /// The limits that replace the default ones.
    pub limits: Option<RiskLimits>,
    /// Before rules version 4: price units times quantity, over today's trades while
    /// `max_traded_notional` was set.
    pub traded_notional: u128,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RiskTable {
    pub default_limits: RiskLimits,
    /// Holds no default value, so a venue that uses none of this pays for no lookup.
    pub(crate) firms: BTreeMap<FirmId, FirmRisk>,
}

impl RiskTable {
    pub fn get_firms(&self) -> &BTreeMap<FirmId, FirmRisk> {
        &self.firms
    }

    pub(crate) fn update_firm(&mut self, firm: FirmId, update: impl FnOnce(&mut FirmRisk)) {
        let risk = self.firms.entry(firm).or_default();
        update(risk);
        if *risk == FirmRisk::default() {
            self.firms.remove(&firm);
        }
    }

    /// Returns whether any order can fail [`check_order`](Self::check_order).
    #[inline]
    pub(crate) fn has_rules(&self) -> bool {
        !self.firms.is_empty() || self.default_limits != RiskLimits::default()
    }

    /// Checks an action of a session that has `open_order_count` live orders. No limit stops a
    /// replace that only reduces an order.
    #[inline]
    pub(crate) fn check_order(
        &self,
        origin: Origin,
        open_order_count: u32,
        action: &Action,
        book: BookRef,
    ) -> Result<(), RejectReason> {
        let limit_order;
        let mut action = action;
        if matches!(action, Action::New { time_in_force, options, .. }
            if options.terms.is_stop() || time_in_force.is_auction_only())
        {
            limit_order = book.convert_waiting_order(action);
            action = &limit_order;
        }
        match self.check_limits(origin, open_order_count, action, book) {
            Err(reason)
                if reason != RejectReason::KillSwitch && is_reduction(origin, action, book) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    fn check_limits(
        &self,
        origin @ Origin { firm, .. }: Origin,
        open_order_count: u32,
        action: &Action,
        book: BookRef,
    ) -> Result<(), RejectReason> {
        let (side, price, quantity, can_add_order) = match *action {
            Action::New { side, price, quantity, time_in_force, .. } => {
                (side, price, quantity, price.is_some() && time_in_force.can_stay_live())
            }
            Action::Replace { side, price, quantity, .. } => (side, Some(price), quantity, false),
            Action::Cancel { .. } | Action::Protection(_) | Action::MassQuote { .. } => {
                return Ok(());
            }
        };
        let mut limits = &self.default_limits;
        if let Some(risk) = self.firms.get(&firm) {
            limits = risk.limits.as_ref().unwrap_or(limits);
            if risk.is_killed_by_firm || risk.is_killed_by_operator {
                return Err(RejectReason::KillSwitch);
            }
            if limits.max_traded_notional != 0
                && risk.traded_notional >= scale_notional(limits.max_traded_notional)
            {
                return Err(RejectReason::TradedNotionalLimit);
            }
        }
        if limits.max_order_quantity != 0 && quantity.0 > limits.max_order_quantity {
            return Err(RejectReason::QuantityLimit);
        }
        let max_notional = scale_notional(limits.max_order_notional);
        if max_notional != 0 && exceeds_notional(book, side, price, quantity, max_notional)
            || (self.find_market_purchase(origin, action)).is_some_and(|purchase| {
                !book.get_rules().is_format_1 && book.can_buy_above(purchase)
            })
        {
            return Err(RejectReason::NotionalLimit);
        }
        if can_add_order && (1..=open_order_count.into()).contains(&limits.max_open_orders) {
            return Err(RejectReason::OpenOrderLimit);
        }
        Ok(())
    }

    pub(crate) fn get_limits(&self, firm: FirmId) -> RiskLimits {
        self.firms.get(&firm).and_then(|risk| risk.limits).unwrap_or(self.default_limits)
    }

    /// Returns the highest price of `quantity` that keeps an order of `firm` that has traded
    /// `traded_value` within `max_order_notional`, if that is limited.
    fn find_max_price(
        &self,
        firm: FirmId,
        quantity: Quantity,
        traded_value: u128,
    ) -> Option<Price> {
        let limit = Some(self.get_limits(firm).max_order_notional).filter(|&limit| limit != 0)?;
        let price =
            scale_notional(limit).saturating_sub(traded_value).checked_div(quantity.0.into())?;
        Some(Price(price.try_into().ok()?))
    }

    /// Returns the highest auction price that does not cancel `offer`, if there is one.
    pub(crate) fn find_max_auction_price(&self, offer: &RestingOrder) -> Option<Price> {
        Some(
            self.find_max_price(offer.firm, offer.open_quantity, offer.traded_value)?
                .max(offer.price),
        )
    }

    /// Returns `action` if it is a market purchase that `max_order_notional` limits.
    #[inline]
    pub(crate) fn find_market_purchase(
        &self,
        origin: Origin,
        action: &Action,
    ) -> Option<MarketPurchase> {
        let Action::New { side: Side::Buy, price: None, quantity, options, .. } = *action else {
            return None;
        };
        Some(MarketPurchase {
            origin,
            quantity,
            options,
            max_price: self.find_max_price(origin.firm, quantity, 0)?,
        })
    }

    pub(crate) fn record_trade(&mut self, firm: FirmId, price: Price, quantity: Quantity) {
        if self.get_limits(firm).max_traded_notional != 0 {
            self.update_firm(firm, |risk| {
                risk.traded_notional =
                    risk.traded_notional.saturating_add(compute_notional(price, quantity));
            });
        }
    }

    /// Resets each firm's `traded_notional`, and returns those that were not 0.
    pub(crate) fn take_traded_notionals(&mut self) -> Vec<(FirmId, u128)> {
        let mut values = Vec::new();
        self.firms.retain(|&firm, risk| {
            values.extend(
                Some((firm, std::mem::take(&mut risk.traded_notional))).filter(|it| it.1 > 0),
            );
            *risk != FirmRisk::default()
        });
        values
    }
}

fn compute_notional(price: Price, quantity: Quantity) -> u128 {
    u128::from(price.0) * u128::from(quantity.0)
}

fn scale_notional(currency_units: u64) -> u128 {
    u128::from(currency_units) * u128::from(Price::SCALE)
}

#[cold]
fn is_reduction(origin: Origin, action: &Action, book: BookRef) -> bool {
    let Action::Replace { order_id, price, quantity, .. } = *action else { return false };
    let order = book.get_order(origin.session, order_id);
    !book.get_rules().is_format_1 && order.is_some_and(|order| order.is_reduced_by(price, quantity))
}

/// Returns whether an order is worth more than `max_notional`. A sale trades at the market's price
/// however low its `limit` is. In an auction the best bid can be far from that price.
#[inline]
fn exceeds_notional(
    book: BookRef,
    side: Side,
    limit: Option<Price>,
    quantity: Quantity,
    max_notional: u128,
) -> bool {
    let is_format_1 = book.get_rules().is_format_1;
    let price = match side {
        Side::Buy => limit.or_else(|| book.get_best_price(Side::Sell)),
        Side::Sell if book.get_phase() == TradingPhase::Continuous || is_format_1 => {
            limit.max(book.get_best_price(Side::Buy))
        }
        Side::Sell => limit.max(book.get_reference_price().or(book.get_best_price(Side::Buy))),
    };
    compute_notional(price.unwrap_or_default(), quantity) > max_notional
}
