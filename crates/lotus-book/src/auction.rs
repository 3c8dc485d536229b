//! Trading phases, and the uncross that ends an auction.

use crate::event::{Event, EventKind, OrderState};
use crate::{Book, BookHead, OrderPool, Preparation, RestingOrder};
use lotus_types::{
    Auction, BookControl, CancelReason, FeedEvent, Price, Quantity, Side, TradeBreak, TradingPhase,
};
use std::cmp::{Ordering, Reverse};
use std::ops::{Deref, DerefMut, Range};

/// The extensions that each widen the collar by its initial width. Without a maximum, an erroneous
/// order that nobody cancels would eventually trade at any price.
const MAX_WIDENING_COUNT: u8 = 4;

/// The open quantities, hidden parts included, that accept one price.
#[derive(Clone, Copy, Default)]
struct Cross {
    price: Price,
    demand: u128,
    supply: u128,
}

impl Cross {
    /// Returns a key that is highest for the most volume, and then for the least imbalance.
    fn get_rank(&self) -> (u128, Reverse<u128>) {
        (self.demand.min(self.supply), Reverse(self.demand.abs_diff(self.supply)))
    }
}

/// A change of phase that has started.
#[derive(Debug)]
pub struct PhaseChange {
    phase: TradingPhase,
    uncross: Option<(Auction, Price)>,
    /// The quantity that the uncross has traded so far.
    volume: u128,
}

impl PhaseChange {
    /// Returns the occasion and the price of the uncross, if the change trades.
    pub fn get_uncross(&self) -> Option<(Auction, Price)> {
        self.uncross
    }
}

fn saturate_quantity(quantity: u128) -> Quantity {
    Quantity(quantity.try_into().unwrap_or(u64::MAX))
}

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
    /// Returns whether the collar forbids an uncross at `price` after `extension_count` extensions.
    /// If `is_closing`, a volatility auction has the collar of the close that takes it over.
    pub fn is_outside_collar(&self, price: Price, extension_count: u8, is_closing: bool) -> bool {
        let rules = self.head.state.rules;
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
        let Cross { demand, supply, .. } = self.measure_cross(price);
        let above = price.0.saturating_add(width).min(Price::MAX.0) + 1;
        let below = (price.0 - 1).saturating_sub(width);
        let distant_quantity =
            self.measure_cross(Price(above)).demand.max(self.measure_cross(Price(below)).supply);
        2 * distant_quantity > demand.min(supply)
    }

    /// Returns the offer with the highest priority.
    pub fn get_first_offer(&self) -> Option<RestingOrder> {
        self.store.find_maker(Side::Buy, None).map(|slot| self.store.get_order(slot))
    }

    /// Returns the number of orders that cross the opposite side, counting up to `limit`.
    pub fn count_crossing_orders(&self, limit: usize) -> usize {
        let levels = [Side::Buy, Side::Sell].into_iter().filter_map(|side| {
            Some(self.store.iterate_crossing_levels(side, Some(self.get_best_price(side)?)))
        });
        levels.flatten().flat_map(|level| self.store.iterate_queue(level.head)).take(limit).count()
    }

    /// Prepares [`BookControl::SetPhase`] as a series of steps. The book must not change otherwise
    /// until the last of them.
    pub fn start_phase_change(&self, phase: TradingPhase) -> PhaseChange {
        let auction = match (self.head.state.phase.get_auction(), phase) {
            (Some(Auction::Reopening), TradingPhase::Continuous) => Some(Auction::Reopening),
            (_, TradingPhase::Continuous) => Some(Auction::Opening),
            (Some(Auction::Closing | Auction::Reopening), TradingPhase::Closed) => {
                Some(Auction::Closing)
            }
            _ => None,
        };
        let uncross = auction.and_then(|auction| Some((auction, self.find_auction_price()?)));
        PhaseChange { phase, uncross, volume: 0 }
    }

    fn measure_cross(&self, price: Price) -> Cross {
        let demand = self.store.sum_crossing_quantity(Side::Sell, Some(price));
        let supply = self.store.sum_crossing_quantity(Side::Buy, Some(price));
        Cross { price, demand, supply }
    }

    /// Returns the lowest of `prices` from which on `is_reached` holds, or else their end.
    fn find_lowest_price(&self, prices: &Range<u64>, is_reached: impl Fn(Cross) -> bool) -> u64 {
        find_lowest_value(prices.clone(), |price| is_reached(self.measure_cross(Price(price))))
    }

    /// Returns the auction price, if the sides cross.
    ///
    /// The rank rises with the price while demand covers supply, and falls after that. So the best
    /// limit prices are among the nearest bid and the nearest offer on each side of that point.
    fn find_auction_price(&self) -> Option<Price> {
        let prices = self.get_best_price(Side::Sell)?.0..self.get_best_price(Side::Buy)?.0 + 1;
        if prices.is_empty() {
            return None;
        }
        let turning_price = self.find_lowest_price(&prices, |cross| cross.supply > cross.demand);
        let supply = self.measure_cross(Price(turning_price - 1)).supply;
        let demand = self.measure_cross(Price(turning_price)).demand;
        let candidates = [
            self.find_lowest_price(&prices, |cross| cross.supply >= supply),
            self.find_lowest_price(&prices, |cross| cross.supply > supply),
            self.find_lowest_price(&prices, |cross| cross.demand <= demand) - 1,
            self.find_lowest_price(&prices, |cross| cross.demand < demand) - 1,
        ]
        .map(|price| self.measure_cross(Price(price.clamp(prices.start, prices.end - 1))));
        let low = candidates.iter().max_by_key(|cross| (cross.get_rank(), Reverse(cross.price)))?;
        let high = candidates.iter().max_by_key(|cross| (cross.get_rank(), cross.price))?;
        Some(if high.demand > high.supply {
            high.price
        } else if low.supply > low.demand {
            low.price
        } else if let Some(reference_price) = self.head.state.reference_price {
            let tick_size = self.head.state.instrument.tick_size.0;
            let step = if self.store.pool.rules_version >= 3 { tick_size.max(1) } else { 1 };
            Price((reference_price.0 + (step - 1) / 2) / step * step).clamp(low.price, high.price)
        } else {
            let half = (high.price.0 - low.price.0) / 2;
            let excess = half.checked_rem(self.head.state.instrument.tick_size.0).unwrap_or(0);
            Price(low.price.0 + half - excess)
        })
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Applies an operation of the venue and appends its events.
    pub fn apply_control(&mut self, control: BookControl, events: &mut Vec<Event>) {
        if matches!(
            control,
            BookControl::SetPhase(TradingPhase::Continuous) | BookControl::PublishImbalance
        ) {
            while !self.prepare(&Preparation::Auction) {}
        }
        match control {
            BookControl::SetRules(rules) => self.head.state.rules = rules,
            BookControl::SetPhase(phase) => {
                let mut change = self.start_phase_change(phase);
                self.continue_phase_change(&mut change, usize::MAX, events);
            }
            BookControl::PublishImbalance => self.publish_imbalance(events),
            BookControl::StartGeneration(generation) => {
                self.head.state.last_sequence.0 = generation
            }
            BookControl::EndDay => {
                let event = FeedEvent::DayEnded { closing_price: self.head.state.last_price };
                self.emit_event(EventKind::Public(event), events);
            }
            BookControl::RemoveReferencePrice => {
                (self.head.state.reference_price, self.head.state.anchor) = (None, None);
            }
            BookControl::SetReferencePrice(price) => {
                (self.head.state.reference_price, self.head.state.anchor) = (Some(price), None);
            }
            BookControl::BreakTrade { change, keeps_anchor } => {
                let TradeBreak { trade_sequence, last_price, reference_price } = change;
                let state = &mut self.head.state;
                (state.last_price, state.reference_price, state.anchor) =
                    (last_price, reference_price, state.anchor.filter(|_| keeps_anchor));
                self.emit_event(
                    EventKind::Public(FeedEvent::TradeBroken { trade_sequence }),
                    events,
                );
            }
            BookControl::ActivateStop(session, order_id, now) => {
                self.activate_stop((session, order_id), now, events)
            }
            BookControl::CancelUncovered(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::CreditLimit, events);
            }
            BookControl::ExtendAuction(phase) => self.enter_phase(phase, events),
            BookControl::CancelOffer(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::PriceProtection, events);
            }
        }
    }

    /// Makes up to `max_trade_count` trades of the uncross. Returns whether `change` is complete.
    pub fn continue_phase_change(
        &mut self,
        change: &mut PhaseChange,
        max_trade_count: usize,
        events: &mut Vec<Event>,
    ) -> bool {
        if let Some((auction, price)) = change.uncross {
            let mut trade_count = 0;
            while let Some(buy_slot) = self.store.find_maker(Side::Sell, Some(price))
                && let Some(sell_slot) = self.store.find_maker(Side::Buy, Some(price))
            {
                if trade_count == max_trade_count {
                    return false;
                }
                trade_count += 1;
                change.volume +=
                    u128::from(self.trade_orders(buy_slot, sell_slot, price, events).0);
            }
            let quantity = saturate_quantity(change.volume);
            self.emit_event(
                EventKind::Public(FeedEvent::Uncrossed { auction, price, quantity }),
                events,
            );
        }
        if change.phase != self.head.state.phase {
            self.enter_phase(change.phase, events);
        }
        true
    }

    pub(crate) fn enter_phase(&mut self, phase: TradingPhase, events: &mut Vec<Event>) {
        (self.head.state.phase, self.head.state.anchor) = (phase, None);
        self.emit_event(EventKind::Public(FeedEvent::PhaseChanged { phase }), events);
    }

    fn publish_imbalance(&mut self, events: &mut Vec<Event>) {
        let Some(auction) = self.head.state.phase.get_auction() else { return };
        let Cross { price, demand, supply } =
            self.find_auction_price().map(|price| self.measure_cross(price)).unwrap_or_default();
        let event = FeedEvent::Imbalance {
            auction,
            price,
            paired_quantity: saturate_quantity(demand.min(supply)),
            imbalance_quantity: saturate_quantity(demand.abs_diff(supply)),
            imbalance_side: match demand.cmp(&supply) {
                Ordering::Greater => Some(Side::Buy),
                Ordering::Less => Some(Side::Sell),
                Ordering::Equal => None,
            },
        };
        self.emit_event(EventKind::Public(event), events);
    }

    /// Trades a bid with an offer at the auction `price`, and returns the quantity.
    fn trade_orders(
        &mut self,
        buy_slot: u32,
        sell_slot: u32,
        price: Price,
        events: &mut Vec<Event>,
    ) -> Quantity {
        let [mut buy, mut sell] = [buy_slot, sell_slot].map(|slot| self.store.get_order(slot));
        let quantity = buy.get_displayed_quantity().min(sell.get_displayed_quantity());
        buy.record_trade(price, quantity);
        sell.record_trade(price, quantity);
        let (orders, reference) = ([&buy, &sell].map(OrderState::new), buy.reference);
        let kind = EventKind::Traded { orders, reference, price, quantity, is_auction: true };
        self.emit_event(kind, events);
        let RestingOrder { reference, side, .. } = sell;
        let event = FeedEvent::AuctionExecuted { reference, side, price, quantity };
        self.emit_event(EventKind::Public(event), events);
        self.store_traded_order(buy_slot, &buy, events);
        self.store_traded_order(sell_slot, &sell, events);
        (self.head.state.last_price, self.head.state.reference_price) = (Some(price), Some(price));
        quantity
    }
}
