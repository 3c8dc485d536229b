//! An indicative price without the orders that its uncross would cancel
//! (`journal/bugs/imbalance_counts_canceled_offer.md`).
//!
//! It takes the steps of that uncross, but omits each such order instead. Every auction repeats this,
//! so the work is bounded, and beyond the bounds the price counts the remaining orders.

use crate::risk::{AuctionRevaluation, RevaluationStep};
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookCommand, BookRef, Indication};
use lotus_types::{
    Auction, BookControl, ProtectionEvent, RequestId, TradingPhase, charge_reductions,
};

/// The steps without an omission after which the price is published. It is part of the journal format.
const MAX_PAUSE_COUNT: u32 = 4;

/// An indicative price that may have to omit further orders.
pub(crate) struct PendingIndication {
    instrument: InstrumentIndex,
    indication: Indication,
    revaluation: AuctionRevaluation,
    pause_count: u32,
}

impl Ledger {
    pub(crate) fn start_indication(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let indication = match self.rules_version >= 5 && !self.trading_day.rules.is_format_1 {
            true => step.read_book(instrument, |book| book.create_indication())?,
            false => None,
        };
        let Some(indication) = indication else {
            return self.apply_control(instrument, BookControl::PublishImbalance, step);
        };
        let revaluation = AuctionRevaluation::default();
        let mut pending = PendingIndication { instrument, indication, revaluation, pause_count: 0 };
        if !self.apply_indication_step(&mut pending, step)? {
            self.set_continuation(Continuation::Indication(Box::new(pending)));
        }
        Ok(())
    }

    /// Takes the next step, and returns whether the command is complete.
    pub(crate) fn continue_indication(
        &mut self,
        pending: &mut PendingIndication,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let is_complete = self.skip_if_declared(pending.instrument, step)?
            || self.apply_indication_step(pending, step)?;
        step.position.offset += 1;
        if is_complete {
            self.finish_market_command(self.trading_day.get_market_phase(), step);
        }
        Ok(is_complete)
    }

    fn apply_indication_step(
        &mut self,
        pending: &mut PendingIndication,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let instrument = pending.instrument;
        let symbol = self.get_symbol(instrument, step.position)?;
        match step.read_book(instrument, |book| self.revalue_indication(book, pending))? {
            RevaluationStep::Paused if pending.pause_count + 1 < MAX_PAUSE_COUNT => {
                pending.pause_count += 1;
                return Ok(false);
            }
            RevaluationStep::Cancel(
                BookControl::CancelOffer(session, order_id)
                | BookControl::CancelUncovered(session, order_id),
            ) if self.try_charge_price_search() => {
                step.read_book(instrument, |book| {
                    let order = book.get_order(session, order_id).expect("the book is unchanged");
                    self.omit_exposure(&mut pending.revaluation, (symbol, &order));
                    book.omit_order(&mut pending.indication, order);
                })?;
                return Ok(false);
            }
            _ => {}
        }
        charge_reductions(2);
        self.send_command(instrument, BookCommand::Indicate(&pending.indication), step)?;
        for order in pending.indication.get_omitted_orders() {
            let event = ProtectionEvent::OmittedOrder(symbol, order.session, order.order_id);
            step.sink.handle_protection(step.timestamp, event);
        }
        step.sink.handle_control(step.timestamp, symbol, BookControl::PublishImbalance);
        self.publish_events(symbol, RequestId(0), step);
        Ok(true)
    }

    /// An uncross cancels no further order once its price is outside the collar.
    fn revalue_indication(
        &self,
        book: BookRef,
        pending: &mut PendingIndication,
    ) -> RevaluationStep {
        let PendingIndication { instrument, indication, revaluation, .. } = pending;
        let Some(price) = indication.get_price() else { return RevaluationStep::Complete };
        let collar_terms = self.get_collar_terms(*instrument, indication.auction);
        let omitted = indication.get_omitted_orders();
        if book.is_outside_collar_without(omitted, price, collar_terms) {
            return RevaluationStep::Complete;
        }
        let phase = match indication.auction {
            Auction::Closing => TradingPhase::Closed,
            Auction::Opening | Auction::Reopening => TradingPhase::Continuous,
        };
        self.advance_revaluation((book, omitted), revaluation, (phase, price))
    }
}
