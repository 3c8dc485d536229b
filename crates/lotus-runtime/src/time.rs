//! Monotonic time and the clock that supplies it.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Monotonic nanoseconds since an arbitrary, per-node origin. All arithmetic saturates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub u64);

impl Time {
    /// The origin of the clock.
    pub const ZERO: Time = Time(0);
    /// A time that is never reached.
    pub const MAX: Time = Time(u64::MAX);
}

fn count_nanoseconds(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Time;

    #[inline]
    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(count_nanoseconds(duration)))
    }
}

impl AddAssign<Duration> for Time {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    #[inline]
    fn sub(self, duration: Duration) -> Time {
        Time(self.0.saturating_sub(count_nanoseconds(duration)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Returns the duration since `earlier`, or zero if `earlier` is later.
    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// The source of time for one runtime.
pub trait Clock {
    /// Returns the current time. It never decreases and keeps advancing while the node is paused.
    fn get_time(&self) -> Time;

    /// Returns the Unix time, in nanoseconds, that corresponds to `time`.
    fn convert_to_wall_time(&self, time: Time) -> u64;
}
