//! How a driver divides its time between peers and clients (`journal/short-hops.md`).

use lotus_types::SendLimiter;
use std::time::Duration;

/// Shard 0 spends at most about a third of its time on sends to peers, at 6 µs each.
const SEND_INTERVAL_PER_PEER_NS: u64 = 16_000;
const MIN_PEER_SEND_INTERVAL_NS: u64 = 40_000;
const MAX_WRITE_DURATION: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    /// The budget of one iteration for all clients together.
    pub max_client_reads: u32,
    min_write_duration: Duration,
    /// Well below `max_client_reads`, because unread connections are evicted as unauthenticated.
    pub max_accepts_per_listener: usize,
    pub peer_send_interval_ns: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            max_client_reads: 32,
            min_write_duration: Duration::from_micros(80),
            max_accepts_per_listener: 8,
            peer_send_interval_ns: SendLimiter::DEFAULT_INTERVAL,
        }
    }
}

impl Pacing {
    /// A request passes the shard 0 of sharded nodes nine times, so its iterations must be short.
    pub fn for_shard_zero(peer_count: usize) -> Self {
        let peer_send_interval_ns = (SEND_INTERVAL_PER_PEER_NS * peer_count as u64)
            .clamp(MIN_PEER_SEND_INTERVAL_NS, SendLimiter::DEFAULT_INTERVAL);
        Self {
            max_client_reads: 12,
            min_write_duration: Duration::from_micros(40),
            max_accepts_per_listener: 2,
            peer_send_interval_ns,
        }
    }

    /// Returns for how long an iteration that has run for `elapsed` may write to clients. They get up
    /// to half of the time, however long the turns are.
    pub fn compute_write_duration(&self, elapsed: Duration) -> Duration {
        elapsed.clamp(self.min_write_duration, MAX_WRITE_DURATION)
    }
}
