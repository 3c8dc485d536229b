//! The price band, the protection price of market orders, and the volatility band.

use crate::{Book, BookHead, OrderPool};
use lotus_types::{Price, Side, Timestamp, TradingPhase};
use serde::{Deserialize, Serialize};
use std::ops::Deref;

const BASIS_POINTS_PER_UNIT: u64 = 10_000;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

/// The center of the volatility band.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub price: Price,
    /// Log timestamp of the first trade that was checked against it.
    pub since: Timestamp,
}

/// Returns `basis_points` of `price`, rounded down. More than 100% counts as 100%.
#[inline(always)]
fn get_distance(price: Price, basis_points: u16) -> u64 {
    price.0 * u64::from(basis_points).min(BASIS_POINTS_PER_UNIT) / BASIS_POINTS_PER_UNIT
}

/// Returns whether `price` is more aggressive than `limit` for an order on `side`.
#[inline(always)]
fn is_beyond(side: Side, price: Price, limit: Price) -> bool {
    if side == Side::Buy { price > limit } else { price < limit }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the width of a control around `price`. Below one tick the price could never move.
    #[inline(always)]
    pub(crate) fn get_width(&self, price: Price, basis_points: u16) -> u64 {
        let minimum = if self.store.pool.rules.is_format_1 {
            0
        } else {
            self.head.state.instrument.tick_size.0
        };
        get_distance(price, basis_points).max(minimum)
    }

    /// Moves `price` by a control's width: up for a buy, down for a sell.
    fn extend_price(&self, price: Price, side: Side, basis_points: u16) -> Price {
        match side {
            Side::Buy => Price(price.0.saturating_add(self.get_width(price, basis_points))),
            Side::Sell => Price(price.0.saturating_sub(self.get_width(price, basis_points))),
        }
    }

    #[inline(always)]
    pub(crate) fn is_outside_price_band(&self, side: Side, price: Price) -> bool {
        // Most prices are within the band's width of the reference price. That test does not
        // branch on the side, which is unpredictable.
        let basis_points = self.store.pool.rules.price_band_bps;
        let is_far = |last: Price| price.0.abs_diff(last.0) > get_distance(last, basis_points);
        basis_points != 0
            && self.head.state.reference_price.is_some_and(is_far)
            && self.get_band_limit(side).is_some_and(|limit| is_beyond(side, price, limit))
    }

    /// Returns the most aggressive price that the band allows on `side`, if there is a band.
    ///
    /// The band follows the best price on the order's own side once that has passed the
    /// reference price. Otherwise a market that moved without trading could never trade again.
    fn get_band_limit(&self, side: Side) -> Option<Price> {
        let basis_points = self.store.pool.rules.price_band_bps;
        let has_band = basis_points != 0 && self.head.state.phase == TradingPhase::Continuous;
        let reference_price = self.head.state.reference_price.filter(|_| has_band)?;
        let best_price =
            self.get_best_price(side).filter(|&best| is_beyond(side, best, reference_price));
        Some(self.extend_price(best_price.unwrap_or(reference_price), side, basis_points))
    }

    /// Returns the worst price at which a market order on `side` may trade, if it is limited.
    pub(crate) fn get_protection_price(&self, side: Side) -> Option<Price> {
        self.get_protection_around(side, self.get_best_price(side.get_opposite()))
    }

    /// Returns the price that market protection allows from `price`, if that control is on.
    pub(crate) fn find_protection_from(&self, side: Side, price: Price) -> Option<Price> {
        let basis_points = self.store.pool.rules.market_protection_bps;
        (basis_points != 0).then(|| self.extend_price(price, side, basis_points))
    }

    /// Like [`get_protection_price`](Self::get_protection_price), measured from `price`.
    pub(crate) fn get_protection_around(&self, side: Side, price: Option<Price>) -> Option<Price> {
        let protection = price.and_then(|price| self.find_protection_from(side, price));
        let limits = protection.into_iter().chain(self.get_band_limit(side));
        if side == Side::Buy { limits.min() } else { limits.max() }
    }

    /// Returns the anchor for an incoming order on `side`, or `None` without a volatility band.
    #[inline(always)]
    pub(crate) fn select_anchor(&self, side: Side, now: Timestamp) -> Option<Anchor> {
        if self.store.pool.rules.volatility_band_bps == 0 {
            return None;
        }
        let window =
            u64::from(self.store.pool.rules.volatility_window_ms) * NANOSECONDS_PER_MILLISECOND;
        self.head.state.anchor.filter(|anchor| now.0.abs_diff(anchor.since.0) < window).or_else(
            || {
                let price =
                    self.head.state.reference_price.or(self.get_best_price(side.get_opposite()))?;
                Some(Anchor { price, since: now })
            },
        )
    }

    #[inline(always)]
    pub(crate) fn is_outside_volatility_band(&self, anchor: Option<Anchor>, price: Price) -> bool {
        anchor.is_some_and(|anchor| {
            let width = self.get_width(anchor.price, self.store.pool.rules.volatility_band_bps);
            price.0.abs_diff(anchor.price.0) > width
        })
    }
}
