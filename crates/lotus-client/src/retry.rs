//! Timeouts and reconnection delays.

use crate::machine::MILLISECOND;
use rand::Rng;

/// Steps in a [`Timeout`].
pub(crate) const STEP_COUNT: u64 = 4;

/// A timeout that a stall of the client cannot expire.
///
/// It counts [`STEP_COUNT`] steps, each measured from the time when the previous one was observed.
/// A stall of any length therefore uses one step, and the driver has the others to write what it
/// had not sent and to read what has arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeout {
    step_ns: u64,
    step_end: u64,
    step_count: u64,
}

impl Timeout {
    pub fn start(now: u64, duration_ns: u64) -> Self {
        let step_ns = duration_ns.div_ceil(STEP_COUNT).max(1);
        Self { step_ns, step_end: now + step_ns, step_count: 0 }
    }

    /// Returns the end of the current step.
    pub fn get_deadline(&self) -> u64 {
        self.step_end
    }

    /// Returns whether the current step should have ended over a step before `now`.
    pub fn is_late(&self, now: u64) -> bool {
        now > self.step_end + self.step_ns
    }

    pub fn has_advanced(&self) -> bool {
        self.step_count > 0
    }

    /// Returns how many times its whole duration has passed.
    pub fn count_expiries(&self) -> u64 {
        self.step_count / STEP_COUNT
    }

    /// Ends the current step if it is due, and returns whether the timeout has expired.
    pub fn advance(&mut self, now: u64) -> bool {
        if now >= self.step_end {
            self.step_end = now + self.step_ns;
            self.step_count += 1;
        }
        self.step_count >= STEP_COUNT
    }
}

const INITIAL_DELAY_NS: u64 = 5 * MILLISECOND;
/// A connection that ends sooner after its login counts as one more consecutive failure, so a node
/// that accepts logins and then drops them is not retried at full speed.
const STABLE_CONNECTION_NS: u64 = 1000 * MILLISECOND;

/// Exponential backoff with jitter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
}

impl Backoff {
    /// Records the end of a connection that was logged in for `uptime_ns`, and returns the delay
    /// before the next attempt.
    pub fn record_failure(&mut self, uptime_ns: u64, max_ns: u64, random: &mut impl Rng) -> u64 {
        if uptime_ns >= STABLE_CONNECTION_NS {
            self.failure_count = 0;
        }
        let limit = (INITIAL_DELAY_NS << self.failure_count.min(20)).min(max_ns);
        self.failure_count = self.failure_count.saturating_add(1);
        random.random_range(limit / 2..=limit)
    }

    /// Returns whether so few connections in a row have failed that a request may skip the delay.
    pub fn is_skippable(&self) -> bool {
        self.failure_count <= 3
    }

    /// Doubles `timeout_ns` for every two consecutive failures, up to eight times its value, so
    /// that a login eventually succeeds on a slow network or during a login storm.
    pub fn scale_timeout(&self, timeout_ns: u64) -> u64 {
        timeout_ns << (self.failure_count / 2).min(3)
    }
}
