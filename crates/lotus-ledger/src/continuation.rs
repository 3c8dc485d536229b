//! Commands whose cost grows with the number of resting orders, applied a slice at a time.
//!
//! No other command of the partition is applied between two slices, so the result does not depend
//! on where they end, and no snapshot holds a continuation.

use super::itch::Restatement;
use super::protection::Sweep;
use super::uncross::Uncross;
use super::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_types::RequestId;

/// The rest of the command that is being applied.
pub(super) enum Continuation {
    Sweep(Sweep),
    Uncross(Uncross),
    Restatement(Restatement),
    /// An incoming order with many trades.
    Match(InstrumentIndex, RequestId),
}

impl Ledger {
    /// Continues the current command until it ends or `cost`, counted in commands, is `max_cost`.
    #[cold]
    pub(super) fn continue_command(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
        cost: &mut u32,
        max_cost: u32,
    ) -> Result<(), ApplyError> {
        let Some(mut continuation) = self.continuation.take() else { return Ok(()) };
        while *cost < max_cost {
            let is_complete = match &mut *continuation {
                Continuation::Sweep(sweep) => self.continue_sweep(sweep, step, cost)?,
                Continuation::Uncross(uncross) => self.continue_uncross(uncross, step, cost)?,
                Continuation::Restatement(restatement) => {
                    self.continue_day_end(restatement, step, cost)?
                }
                &mut Continuation::Match(instrument, request_id) => {
                    self.continue_match(instrument, request_id, step, cost)?
                }
            };
            if is_complete {
                return Ok(());
            }
        }
        self.continuation = Some(continuation);
        Ok(())
    }

    /// Takes the next step, and returns whether it was the last. Each step has its own
    /// [`CommandPosition`](super::CommandPosition), so skipping one keeps the trades before it.
    fn continue_match(
        &mut self,
        instrument: InstrumentIndex,
        request_id: RequestId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
        cost: &mut u32,
    ) -> Result<bool, ApplyError> {
        let is_skipped = self.pending_skips.contains(&step.position);
        self.events.clear();
        let is_paused = step.access_book(instrument, |book| {
            match is_skipped {
                true => book.abandon_match(&mut self.events),
                false => book.continue_match(&mut self.events),
            }
            book.has_paused_match()
        })?;
        *cost += self.events.len() as u32;
        self.publish_events(self.get_symbol(instrument, step.position)?, request_id, step);
        self.detect_volatility_halt(instrument, step.timestamp);
        self.skip_if_declared(instrument, step)?;
        step.position.offset += 1;
        Ok(!is_paused)
    }

    #[cold]
    pub(super) fn set_continuation(&mut self, continuation: Continuation) {
        assert!(self.continuation.is_none(), "a command has at most one continuation");
        self.continuation = Some(Box::new(continuation));
    }
}
