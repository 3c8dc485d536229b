//! How long a call waits for a connection after the application has paused.

use crate::machine::MILLISECOND;
use std::time::Duration;

/// A failover takes about ten polls. With longer pauses between them it could outlast the shortest
/// grace period of cancel on disconnect, or a node's login limit, so the call after such a pause
/// completes it.
const MAX_POLL_INTERVAL_NS: u64 = 50 * MILLISECOND;
/// How long that call waits for a heartbeat's reply and a failover.
pub(super) const FAILOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if `pause_ns` needs no wait. An outage can be long, so the wait is at most
/// `pause_ns`, which leaves the application half of its time.
pub(crate) fn compute_reconnect_timeout(pause_ns: u64) -> Option<Duration> {
    (pause_ns > MAX_POLL_INTERVAL_NS).then(|| Duration::from_nanos(pause_ns).min(FAILOVER_TIMEOUT))
}
