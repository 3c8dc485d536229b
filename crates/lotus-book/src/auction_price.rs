//! The price of an uncross, and its collar.

use crate::ladder::Ladder;
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, OrderPool, RestingOrder};
use lotus_types::{Price, Side, TradingPhase, charge_reductions};
use std::cmp::Reverse;
use std::ops::{Deref, DerefMut, Range};

/// The extensions that each widen the collar by its initial width. Without a maximum, an erroneous
/// order that nobody cancels would eventually trade at any price.
const MAX_WIDENING_COUNT: u8 = 4;

/// The open quantities, hidden parts included, that accept one price.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cross {
    pub price: Price,
    pub demand: u128,
    pub supply: u128,
}

impl Cross {
    /// Returns a key that is highest for the most volume, and then for the least imbalance.
    fn get_rank(&self) -> (u128, Reverse<u128>) {
        (self.demand.min(self.supply), Reverse(self.demand.abs_diff(self.supply)))
    }
}

/// The auction-only orders of one auction, by [`Side`].
type AuctionLadders<'a> = [Option<&'a Ladder>; 2];

/// What an auction counts beside the visible orders, and the sales and market purchases that it omits.
type AuctionOrders<'a> = (AuctionLadders<'a>, &'a [RestingOrder]);

/// Returns the lowest of `values` from which on `is_reached` holds, or else their end.
pub(crate) fn find_lowest_value(values: Range<u64>, is_reached: impl Fn(u64) -> bool) -> u64 {
    let Range { mut start, mut end } = values;
    while start < end {
        let middle = start.midpoint(end);
        match is_reached(middle) {
            true => end = middle,
            false => start = middle + 1,
        }
    }
    start
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Returns the auction-only orders that take part in an uncross. A close that takes over another
    /// auction has those that its indicative price has shown.
    pub(crate) fn select_class(&self, is_closing: bool) -> WaitingClass {
        let is_indicated = self.head.state.phase == TradingPhase::ClosingAuction
            || self.store.pool.rules_version < 5;
        if is_closing && is_indicated { WaitingClass::Close } else { WaitingClass::Open }
    }

    /// Returns whether the collar forbids an uncross at `price` after `extension_count` extensions.
    /// If `is_closing`, a volatility auction has the collar of the close that takes it over.
    pub fn is_outside_collar(&self, price: Price, extension_count: u8, is_closing: bool) -> bool {
        self.is_outside_collar_without(&[], price, (extension_count, is_closing))
    }

    /// Like [`is_outside_collar`](Self::is_outside_collar), as if the book lacked the `omitted` orders.
    pub fn is_outside_collar_without(
        &self,
        omitted: &[RestingOrder],
        price: Price,
        (extension_count, is_closing): (u8, bool),
    ) -> bool {
        let rules = self.store.pool.rules;
        if rules.auction_collar_bps == 0 {
            return false;
        }
        let center = self.head.state.reference_price.unwrap_or(price);
        let factor = u64::from(1 + extension_count.min(MAX_WIDENING_COUNT));
        let mut width = self.get_width(center, rules.auction_collar_bps).saturating_mul(factor);
        if self.head.state.phase == TradingPhase::VolatilityAuction
            && rules.volatility_band_bps != 0
            && !is_closing
        {
            width = width.saturating_add(self.get_width(center, rules.volatility_band_bps));
        }
        if self.head.state.reference_price.is_some() {
            return price.0.abs_diff(center.0) > width;
        }
        // Only the orders' own limits can confirm a first price.
        let orders = (self.find_auction_ladders(self.select_class(is_closing)), omitted);
        let Cross { demand, supply, .. } = self.measure_cross(orders, price);
        let above = price.0.saturating_add(width).min(Price::MAX.0) + 1;
        let below = (price.0 - 1).saturating_sub(width);
        let distant_quantity = self
            .measure_cross(orders, Price(above))
            .demand
            .max(self.measure_cross(orders, Price(below)).supply);
        2 * distant_quantity > demand.min(supply)
    }

    pub(crate) fn find_auction_ladders(&self, class: WaitingClass) -> AuctionLadders<'_> {
        let waiting = &self.store.pool.waiting;
        [Side::Buy, Side::Sell].map(|side| waiting.find_ladder(self.store.book, class, side))
    }

    /// At the price 0, only the supply is correct.
    fn measure_cross(&self, ([bids, offers], omitted): AuctionOrders, price: Price) -> Cross {
        let levels = &self.store.pool.levels;
        let sum_ladder = |ladder| levels.sum_crossing_quantity(ladder, Some(price));
        let market_bids = bids.and_then(|ladder| levels.find_level(ladder, Price(0)));
        let demand = self.store.sum_crossing_quantity(Side::Sell, Some(price))
            + bids.map_or(0, sum_ladder)
            + market_bids.map_or(0, |level| level.quantity);
        let supply =
            self.store.sum_crossing_quantity(Side::Buy, Some(price)) + offers.map_or(0, sum_ladder);
        let mut quantities = [demand, supply];
        charge_reductions(omitted.len() / 16);
        for order in omitted.iter().filter(|order| order.price <= price) {
            quantities[order.side as usize] -= u128::from(order.open_quantity.0);
        }
        Cross { price, demand: quantities[0], supply: quantities[1] }
    }

    /// Returns a range that has every limit price at which an uncross can trade. Its first and last
    /// price are limit prices.
    fn find_limit_prices(&self, orders @ (ladders, omitted): AuctionOrders) -> Option<Range<u64>> {
        let measure = |price| self.measure_cross(orders, Price(price));
        let prices = if ladders.iter().all(Option::is_none) && omitted.is_empty() {
            self.get_best_price(Side::Sell)?.0..self.get_best_price(Side::Buy)?.0 + 1
        } else {
            let prices = 1..Price::MAX.0 + 1;
            let (total_demand, market_supply) = (measure(1).demand, measure(0).supply);
            let Cross { demand: market_demand, supply: total_supply, .. } = measure(prices.end);
            let start = find_lowest_value(prices.clone(), |price| {
                measure(price + 1).demand < total_demand || measure(price).supply > market_supply
            });
            start..find_lowest_value(prices, |price| {
                measure(price).demand == market_demand && measure(price - 1).supply == total_supply
            })
        };
        (!prices.is_empty()).then_some(prices)
    }

    /// Returns limit prices that include the lowest and the highest of those with the best rank.
    ///
    /// The rank rises with the price while demand covers supply, and falls after that. So they are
    /// among the nearest bid and the nearest offer on each side of that point.
    fn find_best_limits(&self, orders: AuctionOrders) -> Option<[Cross; 4]> {
        let prices = self.find_limit_prices(orders)?;
        let measure = |price| self.measure_cross(orders, Price(price));
        let find_lowest_price = |is_reached: &dyn Fn(Cross) -> bool| {
            find_lowest_value(prices.clone(), |price| is_reached(measure(price)))
        };
        let turning_price = find_lowest_price(&|cross| cross.supply > cross.demand);
        let (supply, demand) = (measure(turning_price - 1).supply, measure(turning_price).demand);
        let limits = [
            find_lowest_price(&|cross| cross.supply >= supply),
            find_lowest_price(&|cross| cross.supply > supply),
            find_lowest_price(&|cross| cross.demand <= demand) - 1,
            find_lowest_price(&|cross| cross.demand < demand) - 1,
        ];
        Some(limits.map(|price| measure(price.clamp(prices.start, prices.end - 1))))
    }

    fn round_reference_price(&self) -> Option<Price> {
        let tick_size = self.head.state.instrument.tick_size.0;
        let step = if self.store.pool.rules_version >= 3 { tick_size.max(1) } else { 1 };
        let price = (self.head.state.reference_price?.0 + (step - 1) / 2) / step * step;
        let (Price(max_price), _) = self.store.pool.rules.get_order_maximums();
        Some(Price(match self.store.pool.rules_version >= 5 {
            true => price.min(max_price / step * step).max(step),
            false => price,
        }))
    }

    /// Returns the auction price with the auction-only orders of `class` and without the `omitted`
    /// ones, if anything would trade.
    pub(crate) fn find_auction_cross(
        &self,
        class: WaitingClass,
        omitted: &[RestingOrder],
    ) -> Option<Cross> {
        let (ladders, levels) = (self.find_auction_ladders(class), &self.store.pool.levels);
        let market_levels =
            ladders.into_iter().flatten().filter_map(|it| levels.find_level(it, Price(0)));
        let has_market_orders =
            market_levels.map(|level| level.order_count as usize).sum::<usize>()
                > omitted.iter().filter(|order| order.price.0 == 0).count();
        let orders = (ladders, omitted);
        let (max_price, _) = self.store.pool.rules.get_order_maximums();
        // Otherwise two market orders would trade at a distant limit, or not at all.
        let reference = (self.round_reference_price().filter(|_| has_market_orders))
            .map(|price| self.measure_cross(orders, price.clamp(Price(1), max_price)));
        let candidates = self.find_best_limits(orders).into_iter().flatten().chain(reference);
        let candidates = candidates.filter(|cross| cross.demand.min(cross.supply) > 0);
        let low =
            candidates.clone().max_by_key(|cross| (cross.get_rank(), Reverse(cross.price)))?;
        let high = candidates.max_by_key(|cross| (cross.get_rank(), cross.price))?;
        let price = if high.demand > high.supply {
            high.price
        } else if low.supply > low.demand {
            low.price
        } else if let Some(reference_price) = self.round_reference_price() {
            reference_price.clamp(low.price, high.price)
        } else if self.store.pool.rules_version >= 5 {
            let middle = low.price.0.midpoint(high.price.0);
            let excess = middle.checked_rem(self.head.state.instrument.tick_size.0).unwrap_or(0);
            Price(middle - excess).max(low.price)
        } else {
            let half = (high.price.0 - low.price.0) / 2;
            let excess = half.checked_rem(self.head.state.instrument.tick_size.0).unwrap_or(0);
            Price(low.price.0 + half - excess)
        };
        Some(self.measure_cross(orders, price))
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Takes one step in updating the sums that an auction price reads. Returns whether they are current.
    pub(crate) fn refresh_auction_sums(&mut self) -> bool {
        let ladders = [WaitingClass::Open, WaitingClass::Close]
            .map(|class| self.find_auction_ladders(class).map(Option::<&Ladder>::copied));
        let mut ladders = ladders.into_iter().flatten().flatten().peekable();
        let best_bid = self.get_best_price(Side::Buy);
        let is_crossed = best_bid.is_some() && self.store.is_crossing(Side::Buy, best_bid);
        !is_crossed && ladders.peek().is_none()
            || self.store.refresh_sums(Side::Buy)
                && self.store.refresh_sums(Side::Sell)
                && ladders.all(|ladder| self.store.pool.levels.refresh_sums(&ladder))
    }
}
