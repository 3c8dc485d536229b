//! Halts and reopening auctions. The workload's prices never reach the collar.

use std::cmp::Reverse;

use super::{Book, MAX_FILL_COUNT};
use crate::record::{FeedBody, Liquidity, Side, TradingPhase};
use crate::workload::TICK_SIZE;

impl Book {
    /// Returns `None` if no halt or resume can lead to `phase`.
    pub fn change_phase(&mut self, phase: TradingPhase) -> Option<()> {
        use TradingPhase::{Continuous, Halted, ReopeningAuction};
        match (self.phase, phase) {
            (Continuous | ReopeningAuction, Halted) | (Halted, ReopeningAuction) => {}
            (ReopeningAuction, Continuous) => self.uncross_orders(),
            _ => return None,
        }
        self.phase = phase;
        self.push_event(FeedBody::PhaseChanged { phase });
        Some(())
    }

    /// Returns `None` outside an auction.
    pub fn publish_imbalance(&mut self) -> Option<()> {
        let price = self.find_auction_price();
        let [demand, supply] = price.map_or([0; 2], |price| self.sum_quantities(price));
        let body = FeedBody::Imbalance {
            price: price.unwrap_or(0),
            paired_quantity: demand.min(supply),
            buy_surplus: demand as i64 - supply as i64,
        };
        (self.phase == TradingPhase::ReopeningAuction).then(|| self.push_event(body))
    }

    /// Returns the quantities that would buy and that would sell at `price`.
    fn sum_quantities(&self, price: u64) -> [u64; 2] {
        [Side::Buy, Side::Sell].map(|side| {
            self.iterate_orders(side, Some(price)).map(|order| order.get_open_quantity()).sum()
        })
    }

    fn find_auction_price(&self) -> Option<u64> {
        let mut prices: Vec<_> =
            self.orders.values().map(|order| order.get_limit_price()).collect();
        prices.sort_unstable();
        prices.dedup();
        let mut candidates: Vec<_> =
            prices.into_iter().map(|price| (price, self.sum_quantities(price))).collect();
        let get_rank =
            |[demand, supply]: [u64; 2]| (demand.min(supply), Reverse(demand.abs_diff(supply)));
        let best_rank = candidates.iter().map(|candidate| get_rank(candidate.1)).max()?;
        candidates.retain(|candidate| best_rank.0 > 0 && get_rank(candidate.1) == best_rank);
        let (lowest, highest) = (candidates.first()?.0, candidates.last()?.0);
        Some(if candidates.iter().all(|(_, [demand, supply])| demand > supply) {
            highest
        } else if candidates.iter().all(|(_, [demand, supply])| demand < supply) {
            lowest
        } else {
            let middle = lowest.midpoint(highest);
            self.last_price.unwrap_or(middle - middle % TICK_SIZE as u64).clamp(lowest, highest)
        })
    }

    fn uncross_orders(&mut self) {
        let Some(price) = self.find_auction_price() else { return };
        let (mut total_quantity, mut trade_count) = (0, 0);
        while let [Some(buyer), Some(seller)] = [Side::Buy, Side::Sell]
            .map(|side| self.iterate_orders(side, Some(price)).next().copied())
        {
            trade_count += 1;
            let quantity = match trade_count > MAX_FILL_COUNT {
                true => buyer.get_open_quantity().min(seller.get_open_quantity()),
                false => buyer.displayed_quantity.min(seller.displayed_quantity),
            };
            total_quantity += quantity;
            let mut orders = [buyer, seller].map(|order| {
                let (mut reference, mut order) =
                    self.remove_order(order.session, order.id).expect("the order rests");
                if quantity > order.displayed_quantity {
                    let price = order.get_limit_price();
                    self.push_event(FeedBody::Replaced { reference, price, quantity });
                    (reference, order.displayed_quantity) = (self.last_sequence, quantity);
                }
                (reference, order)
            });
            let [buyer_body, seller_body] = orders.map(|(reference, order)| {
                FeedBody::AuctionExecuted { reference, price, quantity, side: order.side }
            });
            self.push_event(buyer_body);
            for (_, order) in &mut orders {
                let body = order.apply_fill(price, quantity, Liquidity::Auction);
                self.push_report(order, 0, body);
            }
            self.push_event(seller_body);
            for (reference, order) in orders {
                self.rest_remainder(reference, order, quantity);
            }
        }
        self.last_price = Some(price);
        self.push_event(FeedBody::Uncrossed { price, quantity: total_quantity });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{NewOrder, Symbol, TimeInForce};

    #[test]
    fn trades_the_whole_icebergs_after_the_fill_limit_of_an_uncross() {
        let mut book = Book::new(Symbol(*b"A\0\0\0\0\0\0\0"));
        book.phase = TradingPhase::ReopeningAuction;
        let order = NewOrder::create_crossing(100, 2500, TimeInForce::Day);
        for (id, side) in [(1, Side::Buy), (2, Side::Sell)] {
            book.enter_order(1, id, side, NewOrder { display_quantity: 1, ..order });
        }

        book.change_phase(TradingPhase::Continuous);

        let actual = Vec::from_iter(book.events.iter().rev().take(6).rev().map(|it| it.feed_body));
        assert!(
            matches!(
                actual[..4],
                [
                    FeedBody::Replaced { quantity: 500, .. },
                    FeedBody::Replaced { quantity: 500, .. },
                    FeedBody::AuctionExecuted { quantity: 500, .. },
                    FeedBody::AuctionExecuted { quantity: 500, .. },
                ]
            ),
            "{actual:?}"
        );
    }
}
