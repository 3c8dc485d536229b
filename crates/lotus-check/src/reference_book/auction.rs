//! Phases and auctions. The auction price is found by trying every limit price.

use super::{ReferenceBook, ReferenceEvent};
use lotus_types::{
    Auction, BookControl, CancelReason, FeedEvent, Liquidity, Price, Quantity, Side, TradingPhase,
};
use std::collections::BTreeSet;

/// A price, and the open quantities that accept it.
#[derive(Clone, Copy, Default)]
struct Candidate {
    price: Price,
    demand: i128,
    supply: i128,
}

impl Candidate {
    fn get_volume(&self) -> i128 {
        self.demand.min(self.supply)
    }

    fn get_buy_surplus(&self) -> i128 {
        self.demand - self.supply
    }
}

fn clamp_quantity(quantity: i128) -> Quantity {
    Quantity(quantity.min(u64::MAX.into()) as u64)
}

impl ReferenceBook {
    /// Applies an operation of the venue and returns its events.
    pub fn apply_control(&mut self, control: BookControl) -> &[ReferenceEvent] {
        self.events.clear();
        match control {
            BookControl::SetRules(rules) => self.rules = rules,
            BookControl::SetPhase(phase) => self.set_phase(phase),
            BookControl::PublishImbalance => self.publish_imbalance(),
            BookControl::StartGeneration(generation) => self.last_sequence.0 = generation,
            BookControl::EndDay => {
                let event = FeedEvent::DayEnded { closing_price: self.last_price };
                self.emit_event(event, [None, None]);
            }
            BookControl::RemoveReferencePrice => (self.operator_price, self.anchor) = (None, None),
            BookControl::SetReferencePrice(price) => {
                (self.operator_price, self.anchor) = (Some(price), None);
            }
            BookControl::BreakTrade { change, keeps_anchor } => {
                (self.last_price, self.operator_price, self.anchor) = (
                    change.last_price,
                    change.reference_price,
                    self.anchor.filter(|_| keeps_anchor),
                );
                self.emit_event(
                    FeedEvent::TradeBroken { trade_sequence: change.trade_sequence },
                    [None, None],
                );
            }
            BookControl::ActivateStop(session, order_id, now) => {
                self.activate_stop(session, order_id, now)
            }
            BookControl::CancelUncovered(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::CreditLimit);
            }
            BookControl::ExtendAuction(phase) => self.enter_phase(phase),
            BookControl::CancelOffer(session, order_id) => {
                self.cancel_order(session, order_id, CancelReason::PriceProtection);
            }
        }
        &self.events
    }

    /// Returns the auction that a change to `phase` ends.
    fn find_ending_auction(&self, phase: TradingPhase) -> Option<Auction> {
        use TradingPhase::*;
        match (self.phase, phase) {
            (ReopeningAuction | VolatilityAuction, Continuous) => Some(Auction::Reopening),
            (_, Continuous) => Some(Auction::Opening),
            (ClosingAuction | ReopeningAuction | VolatilityAuction, Closed) => {
                Some(Auction::Closing)
            }
            _ => None,
        }
    }

    /// Returns the price at which a change to `phase` would trade.
    pub fn find_uncross_price(&self, phase: TradingPhase) -> Option<Price> {
        self.find_ending_auction(phase)?;
        Some(self.find_auction_result()?.price)
    }

    /// Returns whether the collar forbids an uncross at `price` after `extension_count` extensions.
    pub fn is_outside_collar(&self, price: Price, extension_count: u64, is_closing: bool) -> bool {
        let center = self.get_reference_price().unwrap_or(price);
        let get_width =
            |basis_points| Some(self.worsen_price(center, Side::Buy, basis_points)?.0 - center.0);
        let Some(step) = get_width(self.rules.auction_collar_bps) else { return false };
        let mut width = step * (extension_count + 1).min(5);
        if self.phase == TradingPhase::VolatilityAuction && !is_closing {
            width += get_width(self.rules.volatility_band_bps).unwrap_or(0);
        }
        if let Some(reference_price) = self.get_reference_price() {
            return price.0.abs_diff(reference_price.0) > width;
        }
        [&self.bids, &self.offers].into_iter().any(|orders| {
            let distant_quantity: i128 = (orders.values())
                .filter(|order| {
                    order.accepts_price(price) && order.price.0.abs_diff(price.0) > width
                })
                .map(|order| i128::from(order.open_quantity.0))
                .sum();
            distant_quantity > self.evaluate_price(price).get_volume() / 2
        })
    }

    fn set_phase(&mut self, phase: TradingPhase) {
        if self.phase == phase {
            return;
        }
        self.traded_prices = None;
        if let Some(auction) = self.find_ending_auction(phase) {
            self.uncross(auction);
        }
        self.enter_phase(phase);
    }

    pub(super) fn enter_phase(&mut self, phase: TradingPhase) {
        self.phase = phase;
        self.anchor = None;
        self.emit_event(FeedEvent::PhaseChanged { phase }, [None, None]);
    }

    fn publish_imbalance(&mut self) {
        let Some(auction) = self.phase.get_auction() else { return };
        let result = self.find_auction_result().unwrap_or_default();
        let event = FeedEvent::Imbalance {
            auction,
            price: result.price,
            paired_quantity: clamp_quantity(result.get_volume()),
            imbalance_quantity: clamp_quantity(result.get_buy_surplus().abs()),
            imbalance_side: match result.get_buy_surplus() {
                0 => None,
                1.. => Some(Side::Buy),
                _ => Some(Side::Sell),
            },
        };
        self.emit_event(event, [None, None]);
    }

    fn evaluate_price(&self, price: Price) -> Candidate {
        let [demand, supply] = [&self.bids, &self.offers].map(|orders| {
            let accepting = orders.values().take_while(|order| order.accepts_price(price));
            accepting.map(|order| i128::from(order.open_quantity.0)).sum()
        });
        Candidate { price, demand, supply }
    }

    fn find_auction_result(&self) -> Option<Candidate> {
        let prices: BTreeSet<_> = [&self.bids, &self.offers]
            .into_iter()
            .flat_map(|orders| orders.values().take_while(|order| self.is_crossing(order)))
            .map(|order| order.price)
            .collect();
        let mut candidates: Vec<_> =
            prices.into_iter().map(|price| self.evaluate_price(price)).collect();
        let max_volume = candidates.iter().map(Candidate::get_volume).max()?;
        candidates.retain(|candidate| candidate.get_volume() == max_volume);
        let min_surplus =
            candidates.iter().map(|candidate| candidate.get_buy_surplus().abs()).min()?;
        candidates.retain(|candidate| candidate.get_buy_surplus().abs() == min_surplus);
        let (low, high) = (candidates.first()?.price, candidates.last()?.price);
        let tick_size = self.instrument.tick_size.0;
        let midpoint = Price(low.0 + (high.0 - low.0) / 2 / tick_size * tick_size);
        let price = if candidates.iter().all(|candidate| candidate.get_buy_surplus() > 0) {
            high
        } else if candidates.iter().all(|candidate| candidate.get_buy_surplus() < 0) {
            low
        } else {
            let round_price = |price: Price| match price.0 % tick_size {
                _ if self.rules_version < 3 => price,
                excess if 2 * excess > tick_size => Price(price.0 - excess + tick_size),
                excess => Price(price.0 - excess),
            };
            self.get_reference_price().map_or(midpoint, round_price).clamp(low, high)
        };
        Some(self.evaluate_price(price))
    }

    fn uncross(&mut self, auction: Auction) {
        let Some(result) = self.find_auction_result() else { return };
        let (price, mut remaining_volume) = (result.price, result.get_volume());
        while remaining_volume > 0 {
            let mut orders = [Side::Buy, Side::Sell]
                .map(|side| self.get_first_order(side).expect("each side covers the volume"));
            let quantity = orders[0].displayed_quantity.min(orders[1].displayed_quantity);
            remaining_volume -= i128::from(quantity.0);
            let mut reports = (orders.each_mut())
                .map(|order| self.execute_order(order, price, quantity, Liquidity::Auction));
            for order in orders {
                let (reference, side) = (order.reference, order.side);
                let event = FeedEvent::AuctionExecuted { reference, side, price, quantity };
                self.emit_event(event, std::mem::take(&mut reports));
            }
            orders.into_iter().for_each(|order| self.update_traded_order(order));
        }
        let quantity = clamp_quantity(result.get_volume());
        self.emit_event(FeedEvent::Uncrossed { auction, price, quantity }, [None, None]);
    }
}
