//! An operator's view of an instrument. Each call does a bounded amount of work.

use super::instrument::OwnedBooks;
use crate::Partition;
use lotus_ledger::Books;
use lotus_types::{FeedEvent, Price, Quantity, Side, Symbol, TradingPhase};
use std::rc::Rc;

const LEVEL_COUNT: usize = 10;
const SYMBOL_PAGE_LENGTH: usize = 1024;
/// The most feed messages that one call of [`Partition::scan_trades`] reads.
const SCAN_LENGTH: u64 = 512;

/// The best price levels of a book.
#[derive(Clone, Debug)]
pub struct Depth {
    /// The partition's last feed message that the levels reflect.
    pub feed_number: u64,
    /// The instrument's phase.
    pub phase: TradingPhase,
    /// The price of its last trade.
    pub last_price: Option<Price>,
    /// The number of resting orders.
    pub order_count: usize,
    /// Bids and offers, best first. The quantities include hidden ones.
    pub levels: [Vec<(Price, u128)>; 2],
}

/// A trade, or all trades of an auction.
#[derive(Clone, Copy, Debug)]
pub struct RecentTrade {
    /// The number of its feed message.
    pub feed_number: u64,
    /// Unix time in milliseconds.
    pub time_ms: u64,
    /// Its price.
    pub price: Price,
    /// Its quantity.
    pub quantity: Quantity,
}

impl Partition {
    /// Returns a page of the partition's symbols, from `offset`. `None` during a rebuild.
    pub fn list_symbols(&self, offset: usize) -> Option<Vec<Symbol>> {
        self.access_ledger(|ledger| {
            let page = ledger.get_instruments().iter().skip(offset).take(SYMBOL_PAGE_LENGTH);
            page.map(|instrument| instrument.symbol).collect()
        })
    }

    /// Returns `None` unless this replica has the book of `symbol`.
    pub fn read_depth(self: &Rc<Self>, symbol: Symbol) -> Option<Depth> {
        let (index, book_count, feed_number) = self.access_ledger(|ledger| {
            (ledger.find_instrument(symbol), ledger.get_instruments().len(), ledger.feed_number)
        })?;
        OwnedBooks { partition: self, book_count }.access_book(index?, |book| Depth {
            feed_number,
            phase: book.get_phase(),
            last_price: book.get_last_price(),
            order_count: book.get_order_count(),
            levels: [Side::Buy, Side::Sell]
                .map(|side| book.iterate_levels(side).take(LEVEL_COUNT).collect()),
        })
    }

    /// Reads the feed in memory backwards, from `last_number` towards `after_number`. Returns the
    /// trades in `symbol`, newest first, and the next `last_number` unless the scan is complete.
    pub fn scan_trades(
        &self,

        symbol: Symbol,
        after_number: u64,
        last_number: u64,
    ) -> (Vec<RecentTrade>, Option<u64>) {
        let end_number = last_number.saturating_sub(SCAN_LENGTH).max(after_number);
        let mut trades = Vec::new();
        let next_number = self.publisher.call(|publisher, _| {
            let ring = publisher.get_ring()?;
            for feed_number in (end_number.saturating_add(1)..=last_number).rev() {
                let message = ring.get(feed_number)?;
                if message.symbol == symbol
                    && let FeedEvent::Executed { price, quantity, .. }
                    | FeedEvent::Uncrossed { price, quantity, .. } = message.event
                {
                    let time_ms = message.timestamp.0 / 1_000_000;
                    trades.push(RecentTrade { feed_number, time_ms, price, quantity });
                }
            }
            (end_number > after_number).then_some(end_number)
        });
        (trades, next_number.ok().flatten())
    }
}
