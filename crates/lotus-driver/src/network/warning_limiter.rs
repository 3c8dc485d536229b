//! Limits how often a recurring failure is logged.

use lotus_runtime::Time;
use std::time::Duration;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Bounds the rate of a warning that a remote host can cause.
#[derive(Default)]
pub struct WarningLimiter {
    next_warning_time: Time,
}

impl WarningLimiter {
    /// Returns true at most once per `WARNING_INTERVAL`.
    pub fn admit_warning(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_warning_time;
        if is_due {
            self.next_warning_time = now + WARNING_INTERVAL;
        }
        is_due
    }
}
