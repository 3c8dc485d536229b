//! The operating system's clocks.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use lotus_runtime::{Clock, Time};

/// The first reading. It is far from zero so that subtracting a timeout does not saturate.
const START_TIME: Time = Time(86_400_000_000_000);
/// How soon a step of the wall clock is followed.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A sample that took longer was preempted; a smaller change of the offset is sampling noise.
const SAMPLE_TOLERANCE: Duration = Duration::from_micros(10);
const MAX_SAMPLE_ATTEMPTS: usize = 8;

/// Monotonic time, with wall time derived from it so that the two always agree. Clones read alike.
#[derive(Clone)]
pub(crate) struct OsClock {
    start: Instant,
    /// Unix time minus monotonic time, in wrapping nanoseconds.
    wall_offset: Cell<u64>,
    next_sample_time: Cell<Time>,
}

impl OsClock {
    pub fn new() -> OsClock {
        let (wall_offset, next_sample_time) = Default::default();
        OsClock { start: Instant::now(), wall_offset, next_sample_time }
    }

    fn sample_wall_offset(&self) {
        for attempt in 1..=MAX_SAMPLE_ATTEMPTS {
            let before = self.get_time();
            let wall_time = Time::ZERO + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let after = self.get_time();
            if after - before <= SAMPLE_TOLERANCE || attempt == MAX_SAMPLE_ATTEMPTS {
                let offset = wall_time.0.wrapping_sub(after.0);
                let change = offset.wrapping_sub(self.wall_offset.get()).cast_signed();
                if Duration::from_nanos(change.unsigned_abs()) > SAMPLE_TOLERANCE {
                    self.wall_offset.set(offset);
                }
                return self.next_sample_time.set(after + SAMPLE_INTERVAL);
            }
        }
    }
}

impl Clock for OsClock {
    fn get_time(&self) -> Time {
        START_TIME + self.start.elapsed()
    }

    fn convert_to_wall_time(&self, time: Time) -> u64 {
        if time >= self.next_sample_time.get() {
            self.sample_wall_offset();
        }
        time.0.wrapping_add(self.wall_offset.get())
    }
}
