//! Commands whose cost grows with the number of resting orders, applied a slice at a time.
//!
//! No other command of the partition is applied between two slices, so the result does not depend
//! on where they end, and no snapshot holds a continuation.

use super::itch::Restatement;
use super::market::Uncross;
use super::protection::Sweep;
use super::{ApplyError, Books, Ledger, OutputSink, Step};
use lotus_types::{RequestId, Symbol};

/// A request with more events than this publishes them in steps of this length.
pub(super) const EVENTS_PER_STEP: usize = 128;

/// The rest of the command that is being applied.
pub(super) enum Continuation {
    Sweep(Sweep),
    Uncross(Uncross),
    Restatement(Restatement),
    /// The events of an order with many trades, which are published from `next_index` on.
    Publication {
        symbol: Symbol,
        request_id: RequestId,
        next_index: usize,
    },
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
                Continuation::Publication { symbol, request_id, next_index } => {
                    let indexes = *next_index..self.events.len().min(*next_index + EVENTS_PER_STEP);
                    *next_index = indexes.end;
                    *cost += indexes.len() as u32;
                    self.publish_event_range(indexes, *symbol, *request_id, step);
                    *next_index == self.events.len()
                }
            };
            if is_complete {
                return Ok(());
            }
        }
        self.continuation = Some(continuation);
        Ok(())
    }

    #[cold]
    pub(super) fn set_continuation(&mut self, continuation: Continuation) {
        assert!(self.continuation.is_none(), "a command has at most one continuation");
        self.continuation = Some(Box::new(continuation));
    }
}
