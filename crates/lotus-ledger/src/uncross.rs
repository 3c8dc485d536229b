//! The end of an auction: the collar, and then the trades.

use crate::legacy::offer_check::OfferCheck;
use crate::market::add_milliseconds;
use crate::risk::AuctionRevaluation;
use crate::trading_day::AuctionExtension;
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookCommand, BookReply, PhaseChange, Preparation};
use lotus_types::{Auction, BookControl, Price, RequestId, TradingPhase};

/// The most trades in one step. It is part of the journal format.
const TRADES_PER_STEP: usize = 64;
/// A closing auction that is still outside its collar after these extensions does not trade.
const MAX_CLOSING_EXTENSION_COUNT: u8 = 2;

/// A change of phase that may include an uncross. Each step after the first takes its own
/// [`CommandPosition`](crate::CommandPosition), so skipping one keeps the trades before it.
pub(super) struct Uncross {
    instrument: InstrumentIndex,
    phase: TradingPhase,
    offer_check: OfferCheck,
    revaluation: AuctionRevaluation,
    /// `None` until the price is final.
    change: Option<PhaseChange>,
}

impl Ledger {
    /// Moves `instrument` to `phase`, unless the collar extends its auction.
    pub(super) fn start_uncross(
        &mut self,
        instrument: InstrumentIndex,
        phase: TradingPhase,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let (offer_check, revaluation) = Default::default();
        let mut uncross = Uncross { instrument, phase, offer_check, revaluation, change: None };
        if !self.apply_uncross_step(&mut uncross, step)? {
            self.set_continuation(Continuation::Uncross(uncross));
        }
        Ok(())
    }

    /// Takes the next step, and returns whether the command is complete.
    pub(super) fn continue_uncross(
        &mut self,
        uncross: &mut Uncross,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let is_complete = self.skip_if_declared(uncross.instrument, step)?
            || self.apply_uncross_step(uncross, step)?;
        step.position.offset += 1;
        if is_complete {
            self.finish_market_command(self.trading_day.get_market_phase(), step);
        }
        Ok(is_complete)
    }

    fn apply_uncross_step(
        &mut self,
        uncross: &mut Uncross,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Uncross { instrument, phase, .. } = *uncross;
        let (symbol, is_first) =
            (self.get_symbol(instrument, step.position)?, uncross.change.is_none());
        if is_first && self.expire_overdue_orders(instrument, step)? {
            return Ok(false);
        }
        let change = match uncross.change.take() {
            Some(change) => change,
            None => {
                // The command was prepared, and the last step has canceled a bounded number of orders.
                while !self.prepare_book(instrument, &Preparation::Auction, step)? {}
                step.read_book(instrument, |book| book.start_phase_change(phase))?
            }
        };
        if is_first
            && !self.trading_day.rules.is_format_1
            && let Some((auction, price)) = change.get_uncross()
        {
            if !symbol.is_reserved() && self.enforce_collar(instrument, auction, price, step)? {
                return Ok(true);
            } else if self.rules_version < 4
                && !self.check_offers(instrument, &mut uncross.offer_check, price, step)?
                || !self.revalue_orders(
                    instrument,
                    &mut uncross.revaluation,
                    (phase, price),
                    step,
                )?
            {
                return Ok(false);
            }
        }
        if is_first && self.rules_version >= 5 && uncross.revaluation.has_canceled_orders() {
            self.apply_control(instrument, BookControl::PublishImbalance, step)?;
        }
        let command = BookCommand::ChangePhase(uncross.change.insert(change), TRADES_PER_STEP);
        let is_complete = self.send_command(instrument, command, step)? == BookReply::Complete;
        if is_first {
            step.sink.handle_control(step.timestamp, symbol, BookControl::SetPhase(phase));
        }
        self.publish_events(symbol, RequestId(0), step);
        if is_complete {
            self.record_phase(instrument, phase, step.timestamp);
        }
        Ok(is_complete)
    }

    /// Returns the extensions that widen the collar of `auction`, and whether it is that of a close.
    pub(super) fn get_collar_terms(
        &self,
        instrument: InstrumentIndex,
        auction: Auction,
    ) -> (u8, bool) {
        let extension = self.trading_day.instruments[instrument as usize].extension;
        let count = extension.map_or(0, |extension| extension.count);
        // A close can take over a reopening that has had more extensions.
        let is_closing = auction == Auction::Closing && self.rules_version >= 3;
        (if is_closing { count.min(MAX_CLOSING_EXTENSION_COUNT) } else { count }, is_closing)
    }

    /// Extends or abandons `auction`, and returns true, if `price` is outside its collar.
    fn enforce_collar(
        &mut self,
        instrument: InstrumentIndex,
        auction: Auction,
        price: Price,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let mut state = self.trading_day.instruments[instrument as usize];
        let (count, is_closing) = self.get_collar_terms(instrument, auction);
        if !step.read_book(instrument, |book| book.is_outside_collar(price, count, is_closing))? {
            return Ok(false);
        }
        state.phase = match auction {
            Auction::Closing
                if count >= MAX_CLOSING_EXTENSION_COUNT || self.trading_day.is_ending() =>
            {
                self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
                self.set_instrument_phase(instrument, TradingPhase::Closed, step)?;
                return Ok(true);
            }
            Auction::Closing => TradingPhase::ClosingAuction,
            Auction::Opening => TradingPhase::OpeningAuction,
            Auction::Reopening => state.phase,
        };
        self.apply_control(instrument, BookControl::ExtendAuction(state.phase), step)?;
        let day = &mut self.trading_day;
        state.auction_end = Some(add_milliseconds(step.timestamp, day.rules.auction_extension_ms));
        state.extension = Some(AuctionExtension { count: count.saturating_add(1), price });
        day.set_instrument(instrument, state);
        Ok(true)
    }
}
