//! Checks that a partition's instruments follow its trading day.
//!
//! The reference books check what each phase change does. This checks that the change was due: an
//! instrument enters no market phase but the market's, so it cannot open or close twice.

use crate::reference_book::ReferenceBook;
use lotus_types::{BookControl, DayBoundary, Symbol, TradingPhase};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(crate) struct DayModel {
    pub(crate) market_phase: TradingPhase,
    /// Whether the market has stayed closed since a day ended.
    pub(crate) is_awaiting_open: bool,
    last_day_number: u32,
    /// The instruments whose current day has ended.
    ended_symbols: FxHashSet<Symbol>,
    /// The extensions of each instrument's current auction, since its last reference price.
    extension_counts: FxHashMap<Symbol, u64>,
}

pub(crate) fn is_accepting_orders(book: &ReferenceBook) -> bool {
    !matches!(book.get_phase(), TradingPhase::Closed | TradingPhase::Halted)
}

impl DayModel {
    /// Returns whether `book` still trades continuously although the market does not.
    pub(crate) fn is_trading_late(&self, symbol: Symbol, book: &ReferenceBook) -> bool {
        self.market_phase != TradingPhase::Continuous
            && book.get_phase() == TradingPhase::Continuous
            && !symbol.is_reserved()
    }

    /// Returns the rule that `control` violates. `book` does not include it yet.
    pub(crate) fn check_control(
        &mut self,
        symbol: Symbol,
        control: BookControl,
        book: &ReferenceBook,
    ) -> Option<&'static str> {
        let has_expired_order =
            |is_day_over| book.iterate_live_orders().any(|it| book.is_expired(it, is_day_over));
        let extension_count = self.extension_counts.get(&symbol).copied().unwrap_or(0);
        match control {
            BookControl::ExtendAuction(_) => {
                self.extension_counts.insert(symbol, extension_count + 1)
            }
            BookControl::SetPhase(_)
            | BookControl::SetReferencePrice(_)
            | BookControl::RemoveReferencePrice => self.extension_counts.remove(&symbol),
            _ => None,
        };
        let is_outside_collar = |phase| {
            let price = book.find_uncross_price(phase);
            let is_closing = phase == TradingPhase::Closed && book.rules_version >= 3;
            let extension_count = if is_closing { extension_count.min(2) } else { extension_count };
            price.is_some_and(|price| book.is_outside_collar(price, extension_count, is_closing))
        };
        match control {
            _ if symbol.is_reserved() => None,
            BookControl::SetPhase(phase) if is_outside_collar(phase) => {
                Some("the auction price is outside the collar")
            }
            BookControl::ExtendAuction(_) if !is_outside_collar(self.market_phase) => {
                Some("the auction needs no extension")
            }
            BookControl::SetPhase(phase)
                if phase.is_market_phase() && phase != self.market_phase =>
            {
                Some("the market is in another phase")
            }
            BookControl::SetPhase(TradingPhase::Continuous)
                if book.get_phase() == TradingPhase::Halted =>
            {
                Some("a halt ends without an auction")
            }
            BookControl::ActivateStop(session, order_id, _)
                if book
                    .find_triggered_stop()
                    .is_none_or(|it| (it.session, it.order_id) != (session, order_id)) =>
            {
                Some("that stop is not the next")
            }
            BookControl::EndDay if is_accepting_orders(book) => {
                Some("the instrument is not closed")
            }
            BookControl::EndDay if has_expired_order(true) => Some("a day order has not expired"),
            BookControl::SetPhase(TradingPhase::Continuous) if has_expired_order(false) => {
                Some("an order has outlasted its expire date")
            }
            BookControl::EndDay if !self.ended_symbols.insert(symbol) => Some("the day ends twice"),
            _ => None,
        }
    }

    /// Returns the rule that `boundary` violates.
    pub(crate) fn check_boundary(
        &mut self,
        boundary: &DayBoundary,
        last_feed_number: u64,
        books: &FxHashMap<Symbol, ReferenceBook>,
    ) -> Option<&'static str> {
        self.is_awaiting_open = true;
        let ended_symbols = std::mem::take(&mut self.ended_symbols);
        let has_ended = |symbol: &Symbol| symbol.is_reserved() || ended_symbols.contains(symbol);
        if std::mem::replace(&mut self.last_day_number, boundary.day_number) >= boundary.day_number
        {
            Some("the day number does not increase")
        } else if boundary.feed_number != last_feed_number {
            Some("the feed number is not the last one")
        } else if !books.keys().all(has_ended) {
            Some("the day has not ended for every instrument")
        } else {
            None
        }
    }
}
