//! Trading phases, and the uncross that ends an auction.

use crate::event::{Event, EventKind, OrderState};
use crate::{Book, RestingOrder};
use lotus_types::{Auction, BookControl, FeedEvent, Price, Quantity, Side, TradingPhase};
use std::cmp::{Ordering, Reverse};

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

fn saturate_quantity(quantity: u128) -> Quantity {
    Quantity(quantity.try_into().unwrap_or(u64::MAX))
}

impl Book {
    /// Applies an operation of the venue and appends its events.
    pub fn apply_control(&mut self, control: BookControl, events: &mut Vec<Event>) {
        match control {
            BookControl::SetRules(rules) => self.state.rules = rules,
            BookControl::SetPhase(phase) => self.set_phase(phase, events),
            BookControl::PublishImbalance => self.publish_imbalance(events),
            BookControl::EndDay => {
                let event = FeedEvent::DayEnded { closing_price: self.state.last_price };
                self.emit_event(EventKind::Public(event), events);
            }
        }
    }

    /// Returns the number of orders that cross the opposite side, counting up to `limit`.
    pub fn count_crossing_orders(&self, limit: usize) -> usize {
        let levels = [Side::Buy, Side::Sell].into_iter().filter_map(|side| {
            Some(self.store.iterate_crossing_levels(side, Some(self.get_best_price(side)?)))
        });
        levels.flatten().flat_map(|level| self.store.iterate_queue(level.head)).take(limit).count()
    }

    fn set_phase(&mut self, phase: TradingPhase, events: &mut Vec<Event>) {
        if phase == self.state.phase {
            return;
        }
        match (self.state.phase.get_auction(), phase) {
            (Some(Auction::Reopening), TradingPhase::Continuous) => {
                self.uncross(Auction::Reopening, events);
            }
            (_, TradingPhase::Continuous) => self.uncross(Auction::Opening, events),
            (Some(Auction::Closing | Auction::Reopening), TradingPhase::Closed) => {
                self.uncross(Auction::Closing, events);
            }
            _ => {}
        }
        self.enter_phase(phase, events);
    }

    pub(crate) fn enter_phase(&mut self, phase: TradingPhase, events: &mut Vec<Event>) {
        (self.state.phase, self.state.anchor) = (phase, None);
        self.emit_event(EventKind::Public(FeedEvent::PhaseChanged { phase }), events);
    }

    fn publish_imbalance(&mut self, events: &mut Vec<Event>) {
        let Some(auction) = self.state.phase.get_auction() else { return };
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

    fn measure_cross(&mut self, price: Price) -> Cross {
        let demand = self.store.sum_crossing_quantity(Side::Sell, Some(price));
        let supply = self.store.sum_crossing_quantity(Side::Buy, Some(price));
        Cross { price, demand, supply }
    }

    /// Returns the auction price, if the sides cross. It visits each crossing level once.
    fn find_auction_price(&self) -> Option<Price> {
        let (bid, offer) = (self.get_best_price(Side::Buy)?, self.get_best_price(Side::Sell)?);
        let mut bids: Vec<_> =
            self.store.iterate_crossing_levels(Side::Sell, Some(offer)).collect();
        let mut offers = self.store.iterate_crossing_levels(Side::Buy, Some(bid)).peekable();
        let (mut demand, mut supply) = (bids.iter().map(|level| level.quantity).sum(), 0);
        // The lowest and the highest limit price with the best rank.
        let mut best: Option<(Cross, Cross)> = None;
        while let Some(lowest_bid) = bids.last().map(|level| level.price) {
            let price = offers.peek().map_or(lowest_bid, |level| level.price.min(lowest_bid));
            supply +=
                offers.next_if(|level| level.price == price).map_or(0, |level| level.quantity);
            let cross = Cross { price, demand, supply };
            match &mut best {
                Some((low, _)) if cross.get_rank() < low.get_rank() => {}
                Some((low, high)) if cross.get_rank() == low.get_rank() => *high = cross,
                _ => best = Some((cross, cross)),
            }
            demand -= bids.pop_if(|level| level.price == price).map_or(0, |level| level.quantity);
        }
        let (low, high) = best?;
        Some(if high.demand > high.supply {
            high.price
        } else if low.supply > low.demand {
            low.price
        } else if let Some(last_price) = self.state.last_price {
            last_price.clamp(low.price, high.price)
        } else {
            let half = (high.price.0 - low.price.0) / 2;
            let excess = half.checked_rem(self.state.instrument.tick_size.0).unwrap_or(0);
            Price(low.price.0 + half - excess)
        })
    }

    /// Trades the first bid with the first offer, at one price, while both accept that price.
    fn uncross(&mut self, auction: Auction, events: &mut Vec<Event>) {
        let Some(price) = self.find_auction_price() else { return };
        let mut volume = 0;
        while let Some(buy_slot) = self.store.find_maker(Side::Sell, Some(price))
            && let Some(sell_slot) = self.store.find_maker(Side::Buy, Some(price))
        {
            let [mut buy, mut sell] = [buy_slot, sell_slot].map(|slot| self.store.get_order(slot));
            let quantity = buy.get_displayed_quantity().min(sell.get_displayed_quantity());
            buy.record_trade(price, quantity);
            sell.record_trade(price, quantity);
            volume += u128::from(quantity.0);
            let (orders, reference) = ([&buy, &sell].map(OrderState::new), buy.reference);
            let kind = EventKind::Traded { orders, reference, price, quantity, is_auction: true };
            self.emit_event(kind, events);
            let RestingOrder { reference, side, .. } = sell;
            let event = FeedEvent::AuctionExecuted { reference, side, price, quantity };
            self.emit_event(EventKind::Public(event), events);
            self.store_traded_order(buy_slot, &buy, events);
            self.store_traded_order(sell_slot, &sell, events);
        }
        self.state.last_price = Some(price);
        let event = FeedEvent::Uncrossed { auction, price, quantity: saturate_quantity(volume) };
        self.emit_event(EventKind::Public(event), events);
        self.store.shrink_if_sparse();
    }
}
