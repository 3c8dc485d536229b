//! Lets one rolling restart run at a time, from whatever machines they are started.
//!
//! A command needs the lease of every node that answers. It renews them while it runs, which also
//! restores the lease of a node that has restarted. Once they may have expired, it renews them no
//! more, because another command can have stopped a node since.

use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Result, bail};
use lotus_config::ClusterConfig;
use serde::{Deserialize, Serialize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant, SystemTime};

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

    /// Returns whether the lease of `command_id` is valid at `now`.
    pub fn is_held_by(&self, command_id: u64, now: Instant) -> bool {
        self.0.is_some_and(|(holder, expiry_time)| holder == command_id && now < expiry_time)
    }
}

/// The earliest time at which one of a command's leases expires. It is a wall-clock time, because the
/// monotonic clock stops while the operator's machine is suspended.
struct LeaseExpiry(Mutex<SystemTime>);

impl LeaseExpiry {
    /// Returns whether `send_renewal` has renewed every lease before any could expire.
    fn renew_leases(
        &self,
        get_time: impl Fn() -> SystemTime,
        send_renewal: impl FnOnce() -> bool,
    ) -> bool {
        let lock_expiry = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (send_time, is_valid) = (get_time(), || get_time() < *lock_expiry());
        let is_renewed = is_valid() && send_renewal() && is_valid();
        if is_renewed {
            *lock_expiry() = send_time + LEASE_DURATION;
        }
        is_renewed
    }
}

/// Waits up to `timeout` for the leases, and renews them during `restart`. Its argument returns
/// the command's id if they have been held without interruption.
pub fn run_with_restart_lease<T>(
    config: &ClusterConfig,
    timeout: Duration,
    restart: impl FnOnce(&dyn Fn() -> Option<u64>) -> Result<T>,
) -> Result<T> {
    let command_id = getrandom::u64()?;
    let send_request = |is_held| {
        let request = LeaseRequest { command_id, is_held };
        call_all_nodes::<bool>(config, NODE_TIMEOUT, |client| {
            client.post_json("/restart-lease", &request)
        })
        .map(|answers| answers.into_values().all(|is_granted| is_granted))
    };
    let expiry = retry_until(timeout, || {
        let send_time = SystemTime::now();
        if send_request(true)? {
            return Ok(LeaseExpiry(Mutex::new(send_time + LEASE_DURATION)));
        }
        send_request(false)?;
        // Two commands can each have got some of the leases.
        std::thread::sleep(Duration::from_millis(getrandom::u64()? % 500));
        bail!("another rolling restart is running, or was interrupted within {LEASE_DURATION:?}")
    })?;
    let renew_leases =
        || expiry.renew_leases(SystemTime::now, || send_request(true).unwrap_or(false));
    std::thread::scope(|scope| {
        let (_sender, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            while receiver.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                renew_leases();
            }
            let _ = send_request(false);
        });
        restart(&|| renew_leases().then_some(command_id))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renews_no_lease_that_may_have_expired() {
        let expiry = LeaseExpiry(Mutex::new(SystemTime::UNIX_EPOCH + LEASE_DURATION));
        for (seconds, is_granted, expected) in [
            (1, false, false),
            (9, true, true),
            (18, false, false),
            (19, true, false),
            (20, true, false),
        ] {
            let get_time = || SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
            assert_eq!(expiry.renew_leases(get_time, || is_granted), expected, "{seconds} s");
        }
    }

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
