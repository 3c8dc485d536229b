//! Lets one rolling restart run at a time, from whatever machines they are started.
//!
//! A command needs the lease of every node that answers. It renews them while it runs, which also
//! restores the lease of a node that has restarted. Once they may have expired, it renews them no
//! more, because another command can have stopped a node since.
//!
//! A node cannot check the lease when a signal stops it. So the lease does not expire during an
//! operator's [shell command](crate::run_stop_command), which can send that signal at any later time.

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

/// The JSON body of `POST /restart-lease/pin`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PinRequest {
    /// This command is about to run a shell command.
    Pin(u64),
    /// The shell command of this command, or of any, has ended. The lease then lasts as after a renewal.
    Unpin(Option<u64>),
}

/// The command that holds one node's lease, and its expiry time.
#[derive(Default)]
pub struct RestartLease {
    holder: Option<(u64, Instant)>,
    /// Whether the holder's shell command may be running.
    is_pinned: bool,
}

impl RestartLease {
    /// Returns false, and changes nothing, if another command holds the lease.
    pub fn apply_request(&mut self, request: LeaseRequest, now: Instant) -> bool {
        let is_holder = self.holder.is_some_and(|(holder, _)| holder == request.command_id);
        let is_free = is_holder
            || !self.is_pinned && self.holder.is_none_or(|(_, expiry_time)| expiry_time <= now);
        if is_free {
            self.holder = request.is_held.then_some((request.command_id, now + LEASE_DURATION));
            self.is_pinned &= request.is_held;
        }
        is_free
    }

    /// Returns whether the lease of `command_id` is valid at `now`.
    pub fn is_held_by(&self, command_id: u64, now: Instant) -> bool {
        self.holder.is_some_and(|(holder, expiry_time)| holder == command_id && now < expiry_time)
    }

    /// Returns false, and changes nothing, if `request` pins a lease that its command does not hold.
    pub fn apply_pin_request(&mut self, request: PinRequest, now: Instant) -> bool {
        match (request, self.holder) {
            (PinRequest::Pin(command_id), _) if !self.is_held_by(command_id, now) => return false,
            (PinRequest::Pin(_), _) => self.is_pinned = true,
            (PinRequest::Unpin(command_id), Some((holder, _)))
                if self.is_pinned && command_id.is_none_or(|id| id == holder) =>
            {
                (self.is_pinned, self.holder) = (false, Some((holder, now + LEASE_DURATION)));
            }
            (PinRequest::Unpin(_), _) => {}
        }
        true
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
        crate::stop_command::unpin_ended_command(config);
        bail!(
            "another rolling restart is running, or was interrupted within {LEASE_DURATION:?}. If one \
             was killed in its --command on another machine, and that can no longer stop a node, \
             run `lotus admin rolling-restart --earlier-command-has-ended`"
        )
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
    fn keeps_a_pinned_lease_until_its_shell_command_has_ended() {
        let (mut lease, start) = (RestartLease::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let [first, second] = [1, 2].map(|command_id| LeaseRequest { command_id, is_held: true });
        assert!(lease.apply_request(first, start));
        assert!(!lease.apply_pin_request(PinRequest::Pin(2), start));
        assert!(lease.apply_pin_request(PinRequest::Pin(1), start));

        lease.apply_pin_request(PinRequest::Unpin(Some(2)), start);
        assert!(!lease.apply_request(second, get_time(1000)));
        lease.apply_pin_request(PinRequest::Unpin(None), get_time(1000));
        assert!(!lease.apply_request(second, get_time(1009)));
        assert!(lease.apply_request(second, get_time(1010)));
        assert!(!lease.apply_pin_request(PinRequest::Pin(2), get_time(1020)));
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
