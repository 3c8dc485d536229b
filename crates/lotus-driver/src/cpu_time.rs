//! The CPU time that a process spends on work, as opposed to polling for it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lotus_runtime::Time;
use rustix::time::{ClockId, clock_gettime};

/// A longer idle iteration was probably descheduled, and then used less CPU time than it took.
const MAX_IDLE_ITERATION: Duration = Duration::from_micros(20);
/// A driver adds to the process's total once it has polled for this long.
const PUBLISH_THRESHOLD: Duration = Duration::from_millis(1);

static IDLE_POLLING_NS: AtomicU64 = AtomicU64::new(0);

/// Returns the CPU time of all threads of this process, less the time that its drivers have spun
/// without finding work.
pub fn read_busy_cpu_time() -> Duration {
    let total = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    total.saturating_sub(Duration::from_nanos(IDLE_POLLING_NS.load(Ordering::Relaxed)))
}

/// Adds up the iterations of one driver that found no work and did not sleep.
#[derive(Default)]
pub(crate) struct IdlePolling {
    /// The start of the last iteration, if it was such a one.
    start_time: Option<Time>,
    unpublished_duration: Duration,
}

impl IdlePolling {
    /// Marks the current iteration, which began at `start_time`, as idle.
    pub fn record_idle_iteration(&mut self, start_time: Time) {
        self.start_time = Some(start_time);
    }

    #[inline]
    pub fn begin_iteration(&mut self, now: Time) {
        let duration = self.start_time.take().map(|start_time| now - start_time);
        if let Some(duration) = duration.filter(|duration| *duration <= MAX_IDLE_ITERATION) {
            self.unpublished_duration += duration;
            if self.unpublished_duration >= PUBLISH_THRESHOLD {
                let duration = std::mem::take(&mut self.unpublished_duration);
                IDLE_POLLING_NS.fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_idle_iterations_that_were_not_descheduled() {
        let (mut polling, mut now) = (IdlePolling::default(), Time::ZERO);
        for (is_idle, duration_us) in [(true, 2), (false, 7), (true, 5_000), (true, 3)] {
            if is_idle {
                polling.record_idle_iteration(now);
            }
            now += Duration::from_micros(duration_us);
            polling.begin_iteration(now);
        }

        assert_eq!(polling.unpublished_duration, Duration::from_micros(5));
    }
}
