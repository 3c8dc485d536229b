//! Phases and auctions. The auction price is found by trying every limit price.

use super::{ReferenceBook, ReferenceEvent, ReferenceOrder, get_priority};
use lotus_types::{
    Auction, BookControl, CancelReason, FeedEvent, Liquidity, Price, Quantity, Side, TimeInForce,
    TradingPhase,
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

fn accepts_auction_price(order: &ReferenceOrder, price: Price) -> bool {
    order.is_auction_market_order() || order.accepts_price(price)
}

fn evaluate_price(orders: &[Vec<ReferenceOrder>; 2], price: Price) -> Candidate {
    let [demand, supply] = orders.each_ref().map(|orders| {
        let accepting = orders.iter().take_while(|order| accepts_auction_price(order, price));
        accepting.map(|order| i128::from(order.open_quantity.0)).sum()
    });
    Candidate { price, demand, supply }
}

fn get_auction_priority(order: &ReferenceOrder) -> impl Ord + use<> {
    (!order.is_auction_market_order(), get_priority(order))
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
                (self.interrupted_stops.values_mut())
                    .for_each(|trades| trades.retain(|&it| it != change.trade_sequence));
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
            BookControl::SetBusinessDate(date) => self.business_date = date,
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
        Some(self.find_auction_result(self.find_ending_auction(phase)? == Auction::Closing)?.price)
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
        let orders = self.list_auction_orders(is_closing);
        orders.iter().any(|side_orders| {
            let distant_quantity: i128 = (side_orders.iter())
                .filter(|order| {
                    order.is_auction_market_order()
                        || order.accepts_price(price) && order.price.0.abs_diff(price.0) > width
                })
                .map(|order| i128::from(order.open_quantity.0))
                .sum();
            distant_quantity > evaluate_price(&orders, price).get_volume() / 2
        })
    }

    fn set_phase(&mut self, phase: TradingPhase) {
        if self.phase == phase {
            return;
        }
        self.mark_interrupted_stops(phase);
        self.recent_trades.clear();
        if let Some(auction) = self.find_ending_auction(phase) {
            self.uncross(auction);
            let mut orders =
                Vec::from_iter(self.iterate_auction_only_orders(auction == Auction::Closing));
            orders.sort_by_key(|order| order.reference);
            orders.iter().for_each(|order| self.delete_order(order, None, CancelReason::Expired));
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
        let result = self.find_auction_result(auction == Auction::Closing).unwrap_or_default();
        self.omitted_orders.clear();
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

    fn iterate_auction_only_orders(
        &self,
        is_closing: bool,
    ) -> impl Iterator<Item = ReferenceOrder> {
        let is_indicated = self.phase == TradingPhase::ClosingAuction || self.rules_version < 5;
        let time_in_force = if is_closing && is_indicated {
            TimeInForce::AtTheClose
        } else {
            TimeInForce::AtTheOpen
        };
        self.waiting_orders
            .values()
            .filter(move |order| order.time_in_force == time_in_force)
            .copied()
    }

    /// Returns the purchases and the sales that take part in an uncross, each by priority.
    pub(crate) fn list_auction_orders(&self, is_closing: bool) -> [Vec<ReferenceOrder>; 2] {
        [Side::Buy, Side::Sell].map(|side| {
            let waiting = self.iterate_auction_only_orders(is_closing).filter(|it| it.side == side);
            let mut orders = Vec::from_iter(self.get_side(side).values().copied().chain(waiting));
            orders.retain(|it| !self.omitted_orders.contains(&(it.session, it.order_id)));
            orders.sort_by_key(get_auction_priority);
            orders
        })
    }

    fn round_reference_price(&self) -> Option<Price> {
        let (price, tick_size) = (self.get_reference_price()?, self.instrument.tick_size.0);
        let max_price = self.rules.get_order_maximums().0;
        Some(match price.0 % tick_size {
            _ if self.rules_version < 3 => price,
            _ if self.rules_version >= 5 && price.0 < tick_size => Price(tick_size),
            excess if self.rules_version >= 5 && price.0 - excess + tick_size > max_price.0 => {
                Price((max_price.0 - max_price.0 % tick_size).max(tick_size))
            }
            excess if 2 * excess > tick_size => Price(price.0 - excess + tick_size),
            excess => Price(price.0 - excess),
        })
    }

    fn find_auction_result(&self, is_closing: bool) -> Option<Candidate> {
        let orders = self.list_auction_orders(is_closing);
        let max_price = self.rules.get_order_maximums().0;
        let find_price = |order: &ReferenceOrder| match order.is_auction_market_order() {
            true => Some(self.round_reference_price()?.clamp(Price(1), max_price)),
            false => Some(order.price),
        };
        let firsts = [orders[0].first()?, orders[1].first()?];
        let prices = orders.iter().flatten().filter_map(find_price);
        let prices: BTreeSet<_> = prices
            .filter(|&price| firsts.iter().all(|order| accepts_auction_price(order, price)))
            .collect();
        let mut candidates: Vec<_> =
            prices.into_iter().map(|price| evaluate_price(&orders, price)).collect();
        let max_volume = candidates.iter().map(Candidate::get_volume).max()?;
        candidates.retain(|candidate| candidate.get_volume() == max_volume);
        let min_surplus =
            candidates.iter().map(|candidate| candidate.get_buy_surplus().abs()).min()?;
        candidates.retain(|candidate| candidate.get_buy_surplus().abs() == min_surplus);
        let (low, high) = (candidates.first()?.price, candidates.last()?.price);
        let tick_size = self.instrument.tick_size.0;
        let midpoint = Price(match self.rules_version >= 5 {
            true => (low.0 + high.0) / 2 / tick_size * tick_size,
            false => low.0 + (high.0 - low.0) / 2 / tick_size * tick_size,
        });
        let price = if candidates.iter().all(|candidate| candidate.get_buy_surplus() > 0) {
            high
        } else if candidates.iter().all(|candidate| candidate.get_buy_surplus() < 0) {
            low
        } else {
            self.round_reference_price().unwrap_or(midpoint).clamp(low, high)
        };
        Some(evaluate_price(&orders, price))
    }

    fn uncross(&mut self, auction: Auction) {
        let is_closing = auction == Auction::Closing;
        let Some(result) = self.find_auction_result(is_closing) else { return };
        let (price, mut remaining_volume) = (result.price, result.get_volume());
        // The next auction-only order of each side is the last.
        let mut queues = self.list_auction_orders(is_closing).map(|orders| {
            Vec::from_iter(orders.into_iter().rev().filter(|it| it.time_in_force.is_auction_only()))
        });
        let mut trade_count = 0;
        while remaining_volume > 0 {
            trade_count += 1;
            let mut orders = [Side::Buy, Side::Sell].map(|side| {
                let waiting = queues[side as usize].last().copied();
                let orders = waiting.into_iter().chain(self.get_first_order(side));
                orders.min_by_key(get_auction_priority).expect("each side covers the volume")
            });
            let mut quantity = orders[0].displayed_quantity.min(orders[1].displayed_quantity);
            if self.rules_version >= 5 && (1..trade_count).contains(&self.max_fill_count) {
                quantity = orders[0].open_quantity.min(orders[1].open_quantity);
            }
            remaining_volume -= i128::from(quantity.0);
            let feed_events = orders.map(
                |order @ ReferenceOrder { mut reference, side, time_in_force, .. }| {
                    if time_in_force.is_auction_only() {
                        reference = self.get_next_sequence();
                        self.emit_event(FeedEvent::Added { side, price, quantity }, [None, None]);
                    } else if quantity > order.displayed_quantity {
                        let replaced =
                            FeedEvent::Replaced { reference, price: order.price, quantity };
                        reference = self.get_next_sequence();
                        self.emit_event(replaced, [None, None]);
                    }
                    FeedEvent::AuctionExecuted { reference, side, price, quantity }
                },
            );
            let mut reports = (orders.each_mut())
                .map(|order| self.execute_order(order, price, quantity, Liquidity::Auction));
            for event in feed_events {
                self.emit_event(event, std::mem::take(&mut reports));
            }
            for order in orders {
                let key = (order.session, order.order_id);
                if self.waiting_orders.remove(&key).is_none() {
                    self.update_traded_order(order);
                    continue;
                }
                queues[order.side as usize].pop();
                if order.open_quantity.0 > 0 {
                    self.waiting_orders.insert(key, order);
                    queues[order.side as usize].push(order);
                }
            }
        }
        let quantity = clamp_quantity(result.get_volume());
        self.emit_event(FeedEvent::Uncrossed { auction, price, quantity }, [None, None]);
    }
}
