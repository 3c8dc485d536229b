//! The limit on a subscriber's unsent output. The venue never waits for a subscriber.

use lotus_runtime::{Socket, Time};
use std::time::Duration;

/// Nothing more is pulled while this much output is unsent.
const OUTPUT_HIGH_WATER: usize = 512 << 10;
/// A subscriber whose output does not drain for this long is disconnected.
const SLOW_CONSUMER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Backpressure {
    blocked_since: Option<Time>,
}

impl Backpressure {
    /// Returns whether more may be written. Otherwise the socket wakes its process when it drains.
    pub fn poll_capacity(&mut self, socket: &Socket, now: Time) -> bool {
        if socket.get_output_length() <= OUTPUT_HIGH_WATER {
            self.blocked_since = None;
            return true;
        }
        self.blocked_since.get_or_insert(now);
        socket.wake_when_drained();
        false
    }

    /// Returns when the subscriber must be disconnected.
    pub fn get_deadline(&self) -> Time {
        self.blocked_since.map_or(Time::MAX, |since| since + SLOW_CONSUMER_TIMEOUT)
    }
}
