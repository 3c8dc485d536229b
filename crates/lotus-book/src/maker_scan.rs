//! Finds, by visiting the orders in its way, how far an immediate order would trade.
//!
//! It serves the orders that level totals cannot decide: market purchases, and those with a minimum
//! quantity or a self-trade group. It reads no cache, and visits no more orders than a match may.

use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{
    CancelReason, OrderOptions, Origin, Price, Quantity, SelfTradePrevention, Side, TimeInForce,
    TradingPhase, charge_reductions,
};
use std::collections::VecDeque;
use std::ops::Deref;

/// Returns the quantity that must trade at once, if a scan has to decide that.
#[inline(always)]
pub(crate) fn find_scanned_quantity(
    quantity: Quantity,
    time_in_force: TimeInForce,
    options: &OrderOptions,
) -> Option<u64> {
    match time_in_force {
        TimeInForce::FillOrKill => (options.terms.self_trade_group != 0).then_some(quantity.0),
        _ => Some(options.terms.min_quantity.into()).filter(|&minimum| minimum > 0),
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns whether an incoming order continues after it has reached its own order `maker`.
    fn cancels_maker_only(
        &self,
        prevention: SelfTradePrevention,
        origin: &Origin,
        maker: &RestingOrder,
    ) -> bool {
        self.restrict_prevention(prevention, origin.session, maker.session)
            == SelfTradePrevention::CancelResting
    }

    /// Returns a bound on the prices at which a market purchase trades, if it can trade, and the
    /// number of visited orders. The bound is that of the last offer that its `quantity` reaches.
    #[cold]
    pub fn scan_offers(
        &self,
        origin: &Origin,
        Quantity(mut quantity): Quantity,
        mut options: OrderOptions,
    ) -> (Option<Price>, u32) {
        if let (0, Some(risk_group)) =
            (options.terms.self_trade_group, self.store.pool.find_risk_group(origin.session))
        {
            options.terms.self_trade_group = risk_group.0;
        }
        let (prevention, mut price, mut visit_count) = (self.get_prevention(options), None, 0);
        let is_continuous = self.get_phase() == TradingPhase::Continuous;
        let mut offers = (self.store)
            .iterate_crossing_levels(Side::Buy, self.get_protection_price(Side::Buy))
            .flat_map(|level| self.store.iterate_queue(level.head))
            .take(if is_continuous { self.get_max_fill_count() as usize } else { 0 });
        while quantity > 0
            && let Some(offer) = offers.next()
        {
            visit_count += 1;
            if prevention == SelfTradePrevention::Off
                || !self.is_own_order(&offer, (origin.firm, origin.session), &options)
            {
                (price, quantity) =
                    (Some(offer.price), quantity.saturating_sub(offer.open_quantity.0));
            } else if !self.cancels_maker_only(prevention, origin, &offer) {
                break;
            }
        }
        (price, visit_count)
    }

    /// Returns why the order would trade less than `quantity`, if it would, and the orders visited.
    #[cold]
    pub(crate) fn scan_makers(
        &self,
        origin: &Origin,
        (side, limit, options): (Side, Option<Price>, OrderOptions),
        mut quantity: u64,
    ) -> (Option<CancelReason>, u32) {
        let (prevention, mut visit_count) = (self.get_prevention(options), 0);
        let mut anchor = self.select_anchor(side, origin.timestamp);
        let mut has_reference_price = self.head.state.reference_price.is_some();
        let mut refilled_orders = VecDeque::<RestingOrder>::new();
        for level in self
            .store
            .iterate_crossing_levels(side, limit.or_else(|| self.get_protection_price(side)))
        {
            let mut queue = self.store.iterate_queue(level.head).fuse();
            while let Some(mut maker) = queue.next().or_else(|| refilled_orders.pop_front()) {
                if u64::from(visit_count) == self.get_max_fill_count() {
                    return (Some(CancelReason::FillLimit), visit_count);
                }
                visit_count += 1;
                if prevention != SelfTradePrevention::Off
                    && self.is_own_order(&maker, (origin.firm, origin.session), &options)
                {
                    if self.cancels_maker_only(prevention, origin, &maker) {
                        continue;
                    }
                    return (Some(CancelReason::Unfilled), visit_count);
                }
                if !std::mem::replace(&mut has_reference_price, true) {
                    anchor.iter_mut().for_each(|anchor| anchor.price = maker.price);
                }
                if self.is_outside_volatility_band(anchor, maker.price) {
                    return (Some(CancelReason::Unfilled), visit_count);
                }
                quantity = quantity.saturating_sub(maker.get_displayed_quantity().0);
                if quantity == 0 {
                    return (None, visit_count);
                } else if maker.hidden_quantity.0 > 0 {
                    charge_reductions(1);
                    maker.open_quantity = maker.hidden_quantity;
                    maker.refresh_display();
                    refilled_orders.push_back(maker);
                }
            }
        }
        (Some(CancelReason::Unfilled), visit_count)
    }
}
