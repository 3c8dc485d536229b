//! Decides whether the scheduler polls or sleeps while it has nothing to do.
//!
//! Spinning saves a wakeup on every hop of a request, but is waste on an idle node and harmful on
//! a contended core. So the scheduler spins only while requests are frequent and no other
//! thread competes for its core.

use std::time::Duration;

use lotus_runtime::Time;

/// Activity is a leaky bucket measured in time: each event adds this much, so the bucket fills
/// above 2,000 events per second. Heartbeats of idle sessions stay well below that.
const EVENT_WEIGHT: Duration = Duration::from_micros(500);
const BUSY_THRESHOLD: Duration = Duration::from_millis(5);
const BUCKET_CAPACITY: Duration = Duration::from_millis(10);

/// The core is contended if the thread waited for it for more than a tenth of a sample interval.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const CONTENTION_DIVISOR: u32 = 10;
const CONTENTION_BACKOFF: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct SpinPolicy {
    is_enabled: bool,
    /// When the activity bucket will be empty.
    activity_end: Time,
    sample_time: Time,
    /// The thread's total wait for a core, as of `sample_time`.
    run_delay: Duration,
    backoff_end: Time,
}

impl SpinPolicy {
    pub fn new(is_enabled: bool) -> SpinPolicy {
        SpinPolicy { is_enabled, ..SpinPolicy::default() }
    }

    /// Returns whether requests are frequent.
    fn is_busy(&self, now: Time) -> bool {
        self.activity_end - now > BUSY_THRESHOLD
    }

    /// Records `event_count` client reads and log writes.
    pub fn record_activity(&mut self, now: Time, event_count: u32) {
        let activity_end = self.activity_end.max(now) + EVENT_WEIGHT * event_count;
        self.activity_end = activity_end.min(now + BUCKET_CAPACITY);
    }

    /// Returns whether to poll again at once rather than sleep. `get_run_delay` returns the total
    /// time that the thread has waited for a core.
    pub fn should_spin(&mut self, now: Time, get_run_delay: impl FnOnce() -> Duration) -> bool {
        if !self.is_enabled || !self.is_busy(now) {
            return false;
        }
        let interval = now - self.sample_time;
        if interval >= SAMPLE_INTERVAL {
            let run_delay = get_run_delay();
            if run_delay.saturating_sub(self.run_delay) > interval / CONTENTION_DIVISOR {
                self.backoff_end = now + CONTENTION_BACKOFF;
            }
            (self.sample_time, self.run_delay) = (now, run_delay);
        }
        now >= self.backoff_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn never_spins_at_the_rate_of_idle_heartbeats() {
        let mut policy = SpinPolicy::new(true);
        for index in 0..1000 {
            let now = Time::ZERO + MILLISECOND * index;
            policy.record_activity(now, 1);
            assert!(!policy.should_spin(now, Duration::default));
        }
    }

    #[test]
    fn spins_after_a_burst_until_the_node_is_idle() {
        let mut policy = SpinPolicy::new(true);
        policy.record_activity(Time::ZERO, 100_000);

        assert!(policy.should_spin(Time::ZERO + MILLISECOND * 4, Duration::default));
        assert!(!policy.should_spin(Time::ZERO + MILLISECOND * 5, Duration::default));
    }

    #[test]
    fn stops_spinning_until_the_core_has_been_uncontended_for_a_while() {
        let mut policy = SpinPolicy::new(true);
        let samples = [(20, 1), (40, 11), (140, 61), (300, 62), (340, 62)];
        let decisions = samples.map(|(time_ms, run_delay_ms)| {
            let now = Time::ZERO + MILLISECOND * time_ms;
            policy.record_activity(now, 100);
            policy.should_spin(now, || MILLISECOND * run_delay_ms)
        });

        assert_eq!(decisions, [true, false, false, false, true]);
    }
}
