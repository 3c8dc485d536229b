//! An operator's view of an instrument. Each call does a bounded amount of work.

use crate::Partition;
use lotus_types::{Price, Side, Symbol, TradingPhase};

const LEVEL_COUNT: usize = 10;
const SYMBOL_PAGE_LENGTH: usize = 1024;

/// The best price levels of a book.
#[derive(Clone, Debug)]
pub struct Depth {
    /// The partition's last feed message that the levels reflect.
    pub feed_number: u64,
    /// The instrument's phase.
    pub phase: TradingPhase,
    /// Whether it is delisted, which its phase shows as a halt.
    pub is_delisted: bool,
    /// The price of its last trade.
    pub last_price: Option<Price>,
    /// The number of resting orders.
    pub order_count: usize,
    /// Bids and offers, best first. The quantities include hidden ones.
    pub levels: [Vec<(Price, u128)>; 2],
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
    pub fn read_depth(&self, symbol: Symbol) -> Option<Depth> {
        let applier = self.applier.borrow_state()?;
        let ledger = applier.get_ledger()?;
        let instrument = ledger.find_instrument(symbol)?;
        applier.read_book(instrument, |book| Depth {
            feed_number: ledger.feed_number,
            phase: book.get_phase(),
            is_delisted: ledger.is_delisted(instrument),
            last_price: book.get_last_price(),
            order_count: book.get_order_count(),
            levels: [Side::Buy, Side::Sell]
                .map(|side| book.iterate_levels(side).take(LEVEL_COUNT).collect()),
        })
    }
}
