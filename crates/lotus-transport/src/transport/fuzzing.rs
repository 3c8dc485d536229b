//! Checks of the private payloads of peer frames, for the fuzz targets.

use super::wire::Heartbeat;
use crate::membership::{RemoteClock, RoundTrip};
use lotus_runtime::Time;
use std::time::Duration;

/// Passes `heartbeats` to a link's clock and round-trip estimators.
///
/// # Panics
/// If an estimator overflows, or the conversion of times is not monotonic.
pub fn check_heartbeat_times(heartbeats: &[Heartbeat]) {
    let (mut clock, mut round_trip) = (RemoteClock::default(), RoundTrip::new(Duration::ZERO));
    for (heartbeat, now) in
        heartbeats.iter().zip((1..).map(|seconds| Time(seconds * 1_000_000_000)))
    {
        if let Some(sample) = clock.record_heartbeat(heartbeat, now) {
            round_trip.record_sample(sample);
        }
        let times =
            [0, heartbeat.send_time, u64::MAX].map(|time| clock.convert_time(Time(time), now));
        assert!(times.is_sorted(), "{heartbeat:?} gives the converted times {times:?}");
    }
}
