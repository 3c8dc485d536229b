//! Paces the steps of large mass cancels, so that their reports leave room for those of other firms.

use lotus_ledger::Ledger;
use lotus_runtime::Time;
use std::time::Duration;

const STEP_INTERVAL: Duration = Duration::from_millis(1);
/// The steps that may be proposed and not applied. With one, the commit latency would set the pace.
const MAX_PENDING_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct CancelPacer {
    /// [`Ledger::count_cancel_steps`] once the last proposed step is applied.
    expected_step_count: u64,
    next_step_time: Time,
}

impl CancelPacer {
    /// Returns when the next step is due, unless an earlier one must be applied first.
    pub fn get_due_time(&self, ledger: &Ledger) -> Option<Time> {
        (ledger.count_cancel_steps() + MAX_PENDING_COUNT > self.expected_step_count)
            .then_some(self.next_step_time)
    }

    pub fn record_step(&mut self, ledger: &Ledger, now: Time) {
        self.expected_step_count = self.expected_step_count.max(ledger.count_cancel_steps()) + 1;
        self.next_step_time = now + STEP_INTERVAL;
    }
}
