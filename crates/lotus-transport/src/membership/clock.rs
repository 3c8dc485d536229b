//! Estimates the clock offset and the round trip of one link from heartbeat timestamps.
//!
//! The offset is local time minus remote time. A heartbeat cannot be read before it was sent, so
//! each one that this node sends gives a lower bound on the offset, and each one that it receives an
//! upper bound. Pauses and queueing only loosen a bound, so the estimate is the greatest lower
//! bound, reduced by the drift that is possible since it was measured. A converted time is
//! therefore never late, and early by about the smallest recent one-way delay.

use crate::transport::wire::{Echo, Heartbeat};
use lotus_runtime::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The assumed limit on relative drift: each of the two clocks may be off by 200 ppm.
const MAX_DRIFT_PPM: i128 = 400;

#[derive(Clone, Copy, Debug)]
struct LowerBound {
    offset: i128,
    measured_at: Time,
}

impl LowerBound {
    fn get_offset(self, now: Time) -> i128 {
        let age = now.0.saturating_sub(self.measured_at.0);
        self.offset - i128::from(age) * MAX_DRIFT_PPM / 1_000_000
    }
}

/// One node's estimate of another's wall time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallTimeEstimate {
    /// Unix time in nanoseconds.
    pub wall_time: u64,
    /// The longest time for which no node has confirmed it by a heartbeat.
    pub age: Duration,
}

impl WallTimeEstimate {
    fn advance_time(self, start_time: Time, end_time: Time) -> Self {
        let elapsed_ns = end_time.0.saturating_sub(start_time.0);
        Self {
            wall_time: self.wall_time.saturating_add(elapsed_ns),
            age: self.age.saturating_add(Duration::from_nanos(elapsed_ns)),
        }
    }
}

/// The relation between the local clock and that of one remote incarnation.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RemoteClock {
    bound: Option<LowerBound>,
    pending_echo: Option<Echo>,
    /// The remote wall time in the latest heartbeat, and when that was read.
    wall_sample: Option<(WallTimeEstimate, Time)>,
    /// The newest one from a third node. It counts only without a `wall_sample`.
    relayed_wall_sample: Option<(WallTimeEstimate, Time)>,
}

impl RemoteClock {
    /// Returns the echo for the next outgoing heartbeat.
    pub fn take_echo(&mut self) -> Option<Echo> {
        self.pending_echo.take()
    }

    /// Records a heartbeat that was read at `now`, and returns the round trip that it completes.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: Time) -> Option<Duration> {
        self.pending_echo = Some(Echo { send_time: heartbeat.send_time, receive_time: now.0 });
        let estimate = WallTimeEstimate { wall_time: heartbeat.wall_time, age: Duration::ZERO };
        self.wall_sample = Some((estimate, now));
        let echo = heartbeat.echo?;
        let upper_offset = i128::from(now.0) - i128::from(heartbeat.send_time);
        let sample = LowerBound {
            offset: i128::from(echo.send_time) - i128::from(echo.receive_time),
            measured_at: Time(echo.send_time),
        };
        // An old bound above `upper_offset` is false: a clock stopped, or drifted beyond the limit.
        let is_old_bound_better = self.bound.is_some_and(|bound| {
            (sample.get_offset(now)..=upper_offset).contains(&bound.get_offset(now))
        });
        if !is_old_bound_better {
            self.bound = Some(sample);
        }
        Some(Duration::from_nanos(clamp_to_u64(upper_offset - sample.offset)))
    }

    /// Records a third node's `estimate`, which was requested at `query_time` and read at `now`,
    /// unless a newer one is known.
    pub fn record_relayed_wall_time(
        &mut self,
        estimate: WallTimeEstimate,
        query_time: Time,
        now: Time,
    ) {
        // A delay of the answer makes `wall_time` early, so it counts as age.
        let age = estimate.advance_time(query_time, now).age;
        if (self.relayed_wall_sample)
            .is_none_or(|(known, read_time)| age < known.advance_time(read_time, now).age)
        {
            self.relayed_wall_sample = Some((WallTimeEstimate { age, ..estimate }, now));
        }
    }

    /// Returns whether a heartbeat has been recorded.
    pub fn has_heartbeat(&self) -> bool {
        self.wall_sample.is_some()
    }

    /// Returns the remote wall time at `now`, early by the delay of the latest heartbeat.
    pub fn estimate_wall_time(&self, now: Time) -> Option<WallTimeEstimate> {
        let (estimate, read_time) = self.wall_sample.or(self.relayed_wall_sample)?;
        Some(estimate.advance_time(read_time, now))
    }

    /// Returns whether a round trip has been measured.
    pub fn is_calibrated(&self) -> bool {
        self.bound.is_some()
    }

    /// Returns a local time that is no later than the instant at which the remote clock shows
    /// `remote`. Before calibration that is the earliest possible time.
    pub fn convert_time(&self, remote: Time, now: Time) -> Time {
        let convert =
            |bound: LowerBound| clamp_to_u64(i128::from(remote.0) + bound.get_offset(now));
        Time(self.bound.map_or(0, convert))
    }
}

fn clamp_to_u64(value: i128) -> u64 {
    value.clamp(0, u64::MAX.into()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: u64 = 1_000;
    const MILLISECOND: u64 = 1_000_000;
    const REMOTE_ORIGIN: u64 = 7_000 * MILLISECOND;

    /// Completes a round trip that starts at local time `start`, and returns when it ends.
    fn exchange(
        clock: &mut RemoteClock,
        read_remote: impl Fn(u64) -> u64,
        start: u64,
        (outbound_delay, inbound_delay): (u64, u64),
    ) -> u64 {
        let remote_time = read_remote(start + outbound_delay);
        let echo = Some(Echo { send_time: start, receive_time: remote_time });
        let end = start + outbound_delay + inbound_delay;
        let heartbeat = Heartbeat { send_time: remote_time, echo, ..Heartbeat::default() };
        clock.record_heartbeat(&heartbeat, Time(end));
        end
    }

    fn assert_early_by_at_most(clock: &RemoteClock, remote: u64, now: u64, limit: u64) {
        let converted = clock.convert_time(Time(remote), Time(now)).0;
        assert!((now - limit..=now).contains(&converted), "converted {converted}, now {now}");
    }

    #[test]
    fn stays_slightly_early_under_drift_and_queueing_delay() {
        for drift_ppm in [-400, -200, 0, 200, 400] {
            let read_remote = |local: u64| {
                (REMOTE_ORIGIN + local).strict_add_signed(local as i64 * drift_ppm / 1_000_000)
            };
            let mut clock = RemoteClock::default();
            for round in 1..=6_000 {
                // Four of five heartbeats wait in a queue.
                let delay = 20 * MICROSECOND + (round - 1) % 5 * MILLISECOND;
                let now =
                    exchange(&mut clock, read_remote, round * 10 * MILLISECOND, (delay, delay));
                assert_early_by_at_most(&clock, read_remote(now), now, 100 * MICROSECOND);
            }
        }
    }

    #[test]
    fn ignores_a_round_trip_that_spans_a_pause() {
        let read_remote = |local| REMOTE_ORIGIN + local;
        for delays in [(100 * MILLISECOND, 20 * MICROSECOND), (20 * MICROSECOND, 100 * MILLISECOND)]
        {
            let mut clock = RemoteClock::default();
            let now = exchange(&mut clock, read_remote, MILLISECOND, (20 * MICROSECOND, 0));
            let now = exchange(&mut clock, read_remote, now, delays);
            assert_early_by_at_most(&clock, read_remote(now), now, 100 * MICROSECOND);
        }
    }

    #[test]
    fn keeps_the_newest_relayed_wall_time() {
        let mut clock = RemoteClock::default();
        // The wall time, its age, the query time, the read time and the expected estimate.
        for (wall_time, age_ns, query_time, now, expected) in [
            (5000, 100, 0, 0, 5000),
            (9000, 500, 10, 10, 5010),
            (1000, 50, 0, 200, 1000),
            (2000, 100, 0, 300, 1100),
            (3000, 0, 400, 400, 3000),
        ] {
            let estimate = WallTimeEstimate { wall_time, age: Duration::from_nanos(age_ns) };
            clock.record_relayed_wall_time(estimate, Time(query_time), Time(now));
            assert_eq!(clock.estimate_wall_time(Time(now)).unwrap().wall_time, expected);
        }
    }

    #[test]
    fn follows_a_remote_clock_that_steps_in_either_direction() {
        let delays = (20 * MICROSECOND, 20 * MICROSECOND);
        for origin in [REMOTE_ORIGIN - 30 * MILLISECOND, REMOTE_ORIGIN + 30 * MILLISECOND] {
            let mut clock = RemoteClock::default();
            let now = exchange(&mut clock, |local| REMOTE_ORIGIN + local, MILLISECOND, delays);
            let now = exchange(&mut clock, |local| origin + local, now, delays);
            assert_early_by_at_most(&clock, origin + now, now, 25 * MICROSECOND);
        }
    }
}
