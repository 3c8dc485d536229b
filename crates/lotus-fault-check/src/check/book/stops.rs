//! Stop orders in continuous trading. No cascade of the workload is long enough to start an auction.

use super::{Book, MAX_FILL_COUNT, Order};
use crate::record::{FeedBody, ReportBody, Side};

impl Book {
    /// Matches `taker`, and then each stop that its trades or those of an earlier stop trigger.
    pub(super) fn match_with_stops(&mut self, mut taker: Order) {
        self.trade_prices.clear();
        self.match_order(&mut taker, MAX_FILL_COUNT);
        while let Some(index) = [Side::Buy, Side::Sell]
            .into_iter()
            .filter_map(|side| self.find_triggered_stop(side))
            .min()
        {
            let mut stop = self.waiting_orders.remove(index);
            self.push_event(FeedBody::Unchanged);
            let (side, open_quantity) = (stop.side, stop.get_open_quantity());
            self.push_report(&stop, 0, ReportBody::Triggered { side, open_quantity });
            self.match_order(&mut stop, MAX_FILL_COUNT);
        }
    }

    /// Returns the index of the next triggered stop of `side`. A price of a lower rank is further on.
    fn find_triggered_stop(&self, side: Side) -> Option<usize> {
        let trade_rank = self.trade_prices.iter().map(|&price| side.rank_price(price)).min()?;
        let stops = self
            .waiting_orders
            .iter()
            .enumerate()
            .filter(|(_, stop)| stop.side == side && stop.terms.conditions.stop_price > 0);
        let ranks =
            stops.map(|(index, stop)| (side.rank_price(stop.terms.conditions.stop_price), index));
        let triggered = ranks.filter(|&(rank, _)| trade_rank <= rank);
        triggered.min_by_key(|&(rank, index)| (!rank, index)).map(|(_, index)| index)
    }

    pub(super) fn remove_waiting_order(&mut self, session: u32, order_id: u64) -> Option<Order> {
        let index = self
            .waiting_orders
            .iter()
            .position(|stop| (stop.session, stop.id) == (session, order_id))?;
        Some(self.waiting_orders.remove(index))
    }
}
