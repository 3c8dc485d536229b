//! Lets one rolling restart run at a time, from whatever machines they are started.
//!
//! A command needs the lease of every node that answers. It renews them while it runs, which also
//! restores the lease of a node that has restarted.

use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Result, bail};
use lotus_config::ClusterConfig;
use serde::{Deserialize, Serialize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// Exceeds the time for which a node can look ready after it was told to stop.
const LEASE_DURATION: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The JSON body of `POST /restart-lease`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeaseRequest {
    command_id: u64,
    /// False releases the lease.
    is_held: bool,
}

/// The command that holds one node's lease, and its expiry time.
#[derive(Default)]
pub struct RestartLease(Option<(u64, Instant)>);

impl RestartLease {
    /// Returns false, and changes nothing, if another command holds the lease.
    pub fn apply_request(&mut self, request: LeaseRequest, now: Instant) -> bool {
        let is_free = self
            .0
            .is_none_or(|(holder, expiry_time)| holder == request.command_id || expiry_time <= now);
        if is_free {
            self.0 = request.is_held.then_some((request.command_id, now + LEASE_DURATION));
        }
        is_free
    }
}

/// Waits up to `timeout` for the leases, and holds them during `restart`.
pub fn run_with_restart_lease(
    config: &ClusterConfig,
    timeout: Duration,
    restart: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let command_id = getrandom::u64()?;
    let send_request = |is_held| {
        let request = LeaseRequest { command_id, is_held };
        call_all_nodes::<bool>(config, NODE_TIMEOUT, |client| {
            client.post_json("/restart-lease", &request)
        })
    };
    retry_until(timeout, || {
        if send_request(true)?.into_values().all(|is_granted| is_granted) {
            return Ok(());
        }
        send_request(false)?;
        // Two commands can each have got some of the leases.
        std::thread::sleep(Duration::from_millis(getrandom::u64()? % 500));
        bail!("another rolling restart is running, or was interrupted within {LEASE_DURATION:?}")
    })?;
    std::thread::scope(|scope| {
        let (_sender, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            while receiver.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let _ = send_request(true);
            }
            let _ = send_request(false);
        });
        restart()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_a_lease_only_after_its_release_or_expiry() {
        let (mut lease, start) = (RestartLease::default(), Instant::now());
        for (seconds, command_id, is_held, expected) in [
            (0, 1, true, true),
            (1, 2, false, false),
            (9, 1, true, true),
            (18, 2, true, false),
            (19, 2, true, true),
            (20, 2, false, true),
            (20, 1, true, true),
        ] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(lease.apply_request(LeaseRequest { command_id, is_held }, now), expected);
        }
    }
}
