//! Measures the queueing between a gateway and a partition's leader.
//!
//! The leader returns a ping without a commit, so it waits in the same sockets and schedulers as a
//! request, and for no disk. Its round trip above the shortest one is what fewer requests can remove.

use lotus_runtime::Time;
use std::cell::Cell;
use std::time::Duration;

#[derive(Default)]
pub(super) struct Probe {
    /// `None` before the stream's first ping.
    send_time: Cell<Option<Time>>,
    min_round_trip: Cell<Option<Duration>>,
    queue_delay: Cell<Duration>,
    /// The firm that the leader has last named. A load of which it sends most is called a flood.
    pub dominant_firm: Cell<Option<lotus_types::FirmId>>,
}

impl Probe {
    /// Forgets the path of an earlier stream.
    pub fn reset(&self) {
        _ = (self.send_time.take(), self.min_round_trip.take(), self.queue_delay.take());
        self.dominant_firm.set(None);
    }

    /// Returns whether the caller must send a ping, at least `interval` after the last.
    #[inline]
    pub fn start_ping(
        &self,
        now: Time,
        interval: Duration,
        is_busy: impl FnOnce() -> bool,
    ) -> bool {
        let is_due = is_busy() && self.send_time.get().is_none_or(|time| now >= time + interval);
        if is_due {
            self.send_time.set(Some(now));
        }
        is_due
    }

    pub fn record_round_trip(&self, round_trip: Duration) {
        let min_round_trip = self.min_round_trip.get().unwrap_or(round_trip).min(round_trip);
        self.min_round_trip.set(Some(min_round_trip));
        self.queue_delay.update(|delay| (delay * 3 + (round_trip - min_round_trip)) / 4);
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.queue_delay.get()
    }
}
