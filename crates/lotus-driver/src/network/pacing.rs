//! How a driver divides its time between peers and clients (`journal/short-hops.md`).

use lotus_types::SendLimiter;

/// Shard 0 spends at most about a third of its time on sends to peers, at 6 µs each.
const SEND_INTERVAL_PER_PEER_NS: u64 = 16_000;
const MIN_PEER_SEND_INTERVAL_NS: u64 = 40_000;

#[derive(Clone, Copy)]
pub(crate) struct Pacing {
    /// The budgets of one iteration for all clients together.
    pub max_client_reads: u32,
    pub max_client_writes: usize,
    /// A backlog of client output delays no read for this many iterations. The last requests of a
    /// burst have further to go than its first responses.
    pub backlog_grace_count: usize,
    /// Well below `max_client_reads`, because unread connections are evicted as unauthenticated.
    pub max_accepts_per_listener: usize,
    pub peer_send_interval_ns: u64,
}

impl Default for Pacing {
    fn default() -> Self {
        let peer_send_interval_ns = SendLimiter::DEFAULT_INTERVAL;
        Self {
            max_client_reads: 128,
            max_client_writes: 48,
            backlog_grace_count: 3,
            max_accepts_per_listener: 16,
            peer_send_interval_ns,
        }
    }
}

impl Pacing {
    /// A request passes the shard 0 of sharded nodes nine times, so its iterations must be short.
    pub fn for_shard_zero(peer_count: usize) -> Self {
        let peer_send_interval_ns = (SEND_INTERVAL_PER_PEER_NS * peer_count as u64)
            .clamp(MIN_PEER_SEND_INTERVAL_NS, SendLimiter::DEFAULT_INTERVAL);
        Self {
            max_client_reads: 8,
            max_client_writes: 4,
            backlog_grace_count: 24,
            max_accepts_per_listener: 2,
            peer_send_interval_ns,
        }
    }
}
