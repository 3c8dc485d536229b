//! Paces the steps of jobs, so that they leave most of the time to other firms' requests and reports.

use lotus_runtime::Time;
use std::time::Duration;

const MIN_STEP_INTERVAL: Duration = Duration::from_millis(1);
/// A longer step does not lengthen the interval further.
const MAX_STEP_DURATION: Duration = Duration::from_millis(20);
/// The interval grows by this multiple of the time by which a step has exceeded [`MIN_STEP_INTERVAL`].
/// Steps are slow when the thread's other partitions have jobs too, as after an operator's command.
const INTERVAL_FACTOR: u32 = 6;
/// The steps that may be proposed and not applied. With one, the commit latency would set the pace.
const MAX_PENDING_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct CancelPacer {
    /// [`count_cancel_steps`](lotus_ledger::Ledger::count_cancel_steps) once the last proposed step is applied.
    expected_step_count: u64,
    last_proposal_time: Time,
    /// The end of the first slice of the steps that are being applied.
    start_time: Option<Time>,
    /// Of the last steps, without their first slice.
    step_duration: Duration,
}

impl CancelPacer {
    /// Must follow each slice of the applier.
    #[inline]
    pub fn record_slice(&mut self, is_inside_step: bool, now: Time) {
        if is_inside_step {
            self.start_time.get_or_insert(now);
        } else if let Some(start_time) = self.start_time.take() {
            self.step_duration = (now - start_time).min(MAX_STEP_DURATION);
        }
    }

    /// Returns when the next step is due, unless an earlier one must be applied first.
    pub fn get_due_time(&self, applied_count: u64) -> Option<Time> {
        let interval = MIN_STEP_INTERVAL
            + self.step_duration.saturating_sub(MIN_STEP_INTERVAL) * INTERVAL_FACTOR;
        (applied_count + MAX_PENDING_COUNT > self.expected_step_count)
            .then(|| self.last_proposal_time + interval)
    }

    pub fn record_proposal(&mut self, applied_count: u64, now: Time) {
        self.expected_step_count = self.expected_step_count.max(applied_count) + 1;
        // A step that ends in its first slice has no duration.
        (self.last_proposal_time, self.step_duration) = (now, self.step_duration * 7 / 8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthens_the_interval_while_steps_are_slow() {
        let (mut pacer, get_time) =
            (CancelPacer::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        pacer.record_proposal(0, get_time(10));
        assert_eq!(pacer.get_due_time(0), Some(get_time(11)));

        for (is_inside_step, ms) in [(true, 11), (true, 13), (false, 15)] {
            pacer.record_slice(is_inside_step, get_time(ms));
        }

        assert_eq!(pacer.get_due_time(1), Some(get_time(29)));
        (1..30).for_each(|count| pacer.record_proposal(count, get_time(100)));
        assert_eq!(pacer.get_due_time(30), Some(get_time(101)));
    }
}
