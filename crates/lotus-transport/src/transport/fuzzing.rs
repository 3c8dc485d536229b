//! Checks of the private payloads of peer frames, for the fuzz targets.

use super::monitor::{WatchEvent, WatchMessage};
use super::wire::{FrameKind, Heartbeat, decode_value, encode_value};
use crate::Service;
use crate::membership::{RemoteClock, RoundTrip};
use lotus_runtime::{ExitReason, ProcessId, Time};
use std::time::Duration;

fn encode_watch_message(message: &WatchMessage) -> Vec<u8> {
    let mut payload = Vec::new();
    encode_value(message, &mut payload);
    payload
}

/// Returns whether `payload` decodes as a message of a remote link or monitor.
///
/// # Panics
/// If the message changes in a round trip.
pub fn check_watch_message(payload: &[u8]) -> bool {
    let normalize = |payload: &[u8]| {
        let message = decode_value(FrameKind::Data(Service::Monitor), payload);
        message.ok().as_ref().map(encode_watch_message)
    };
    normalize(payload).inspect(|bytes| assert_eq!(normalize(bytes).as_ref(), Some(bytes))).is_some()
}

/// Returns one payload of every kind of watch message.
pub fn create_watch_messages() -> Vec<Vec<u8>> {
    let process = ProcessId { serial: 4, incarnation: 1 };
    let events = [
        WatchEvent::Start { name: "gateway".to_owned(), is_link: true },
        WatchEvent::Exit(process, ExitReason::Panic("message".to_owned())),
        WatchEvent::Cancel,
    ];
    let encode =
        |event| encode_watch_message(&WatchMessage { serial: 1, is_from_initiator: true, event });
    events.map(encode).into()
}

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
