//! Decides whether the scheduler polls or sleeps while it has nothing to do.
//!
//! Spinning saves a wakeup on every hop of a request, but is waste on an idle node and harmful on
//! a contended core. So the scheduler spins only while requests are frequent and it keeps its core.

use std::time::Duration;

use lotus_runtime::Time;

/// Activity is a leaky bucket measured in time: each event adds this much, so the bucket fills
/// above 2,000 events per second. Heartbeats of idle sessions stay well below that.
const EVENT_WEIGHT: Duration = Duration::from_micros(500);
const BUSY_THRESHOLD: Duration = Duration::from_millis(5);
const BUCKET_CAPACITY: Duration = Duration::from_millis(10);

/// An empty iteration that takes longer than this was preempted.
const PREEMPTION_THRESHOLD: Duration = Duration::from_micros(50);
/// Preempted time is a second leaky bucket, which fills above one tenth of the elapsed time.
const PREEMPTION_WEIGHT: u32 = 10;
/// One long stall, such as a pause of the process, is no evidence of contention.
const MAX_COUNTED_PREEMPTION: Duration = Duration::from_millis(1);
const CONTENTION_THRESHOLD: Duration = Duration::from_millis(25);
const CONTENTION_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SpinPolicy {
    is_enabled: bool,
    /// When the activity bucket will be empty.
    activity_end: Time,
    /// When the preemption bucket will be empty.
    preemption_end: Time,
    backoff_end: Time,
    /// The time of the last spin, unless work or a sleep followed it.
    last_spin_time: Option<Time>,
}

impl SpinPolicy {
    pub fn new(is_enabled: bool) -> SpinPolicy {
        SpinPolicy { is_enabled, ..SpinPolicy::default() }
    }

    /// Returns whether requests are frequent.
    pub fn is_busy(&self, now: Time) -> bool {
        self.activity_end - now > BUSY_THRESHOLD
    }

    /// Records an iteration that did work, including `event_count` client reads and log writes.
    pub fn record_work(&mut self, now: Time, event_count: u32) {
        self.last_spin_time = None;
        let activity_end = self.activity_end.max(now) + EVENT_WEIGHT * event_count;
        self.activity_end = activity_end.min(now + BUCKET_CAPACITY);
    }

    /// Returns whether to poll again at once rather than sleep.
    pub fn should_spin(&mut self, now: Time) -> bool {
        let gap = self.last_spin_time.map_or(Duration::ZERO, |time| now - time);
        if gap > PREEMPTION_THRESHOLD {
            let weight = gap.min(MAX_COUNTED_PREEMPTION) * PREEMPTION_WEIGHT;
            self.preemption_end = self.preemption_end.max(now) + weight;
            if self.preemption_end - now > CONTENTION_THRESHOLD {
                self.backoff_end = now + CONTENTION_BACKOFF;
            }
        }
        let should_spin = self.is_enabled && self.is_busy(now) && now >= self.backoff_end;
        self.last_spin_time = should_spin.then_some(now);
        should_spin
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
            policy.record_work(now, 1);
            assert!(!policy.should_spin(now));
        }
    }

    #[test]
    fn spins_after_a_burst_until_the_node_is_idle() {
        let mut policy = SpinPolicy::new(true);
        policy.record_work(Time::ZERO, 100_000);

        assert!(policy.should_spin(Time::ZERO + MILLISECOND * 4));
        assert!(!policy.should_spin(Time::ZERO + MILLISECOND * 5));
    }

    #[test]
    fn stops_spinning_for_a_while_after_repeated_preemption() {
        let mut policy = SpinPolicy::new(true);
        let decisions = [0, 2, 4, 6, 500, 1010].map(|milliseconds| {
            let now = Time::ZERO + MILLISECOND * milliseconds;
            policy.record_work(now, 100);
            policy.should_spin(now) && policy.should_spin(now + MILLISECOND)
        });

        assert_eq!(decisions, [true, true, false, false, false, true]);
    }
}
