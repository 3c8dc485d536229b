//! Ends a command that takes steps for ever.
//!
//! Caches make the number of steps differ between replicas. So exceeding the limit is a failure of the
//! replica, and never an outcome.

use crate::Ledger;
use crate::look_ahead::LogOffset;
use lotus_book::OrderPool;

/// The steps without output that any command may take, and the interval of the later checks.
const MIN_STEP_LIMIT: u64 = 1 << 20;

/// Counts the consecutive steps of one command that have had no output.
#[derive(Clone, Default)]
pub(crate) struct StepCounter {
    /// The command, and the sum of the output's numbers.
    progress: (LogOffset, u64),
    step_count: u64,
}

impl Ledger {
    /// Counts a step of the command that ends at `offset`.
    ///
    /// # Panics
    /// If its steps without output exceed a multiple of the orders, instruments and sessions.
    #[inline]
    pub(crate) fn count_step(&mut self, offset: LogOffset, pool: &OrderPool) {
        let progress = (offset, self.feed_number.wrapping_add(self.sessions.get_report_count()));
        if self.step_counter.progress != progress {
            self.step_counter = StepCounter { progress, step_count: 0 };
        }
        self.step_counter.step_count += 1;
        let step_count = self.step_counter.step_count;
        if step_count.is_multiple_of(MIN_STEP_LIMIT) {
            let limit = self.estimate_snapshot_length(pool);
            assert!(step_count <= limit, "a command has taken {step_count} steps without output");
        }
    }
}
