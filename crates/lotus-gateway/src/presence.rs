//! The gateway's side of cancel on disconnect: each login's timeouts, and the leases to announce.

use super::attachment::Attachment;
use super::member::Member;
use super::moves::MovePhase;
use super::waiting_logins::WaitingLogins;
use lotus_access::Reference;
use lotus_frames::{Lease, LeaseState, Milliseconds};
use lotus_options::VenueOptions;
use lotus_protocol::LogoutReason;
use lotus_runtime::{System, Time};
use lotus_types::{DisconnectPolicy, DisconnectTimeouts, SessionId};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// Stock QuickFIX tries to connect every 30 s, and its first attempt can find the gateway down.
const FIX_RECONNECT_ALLOWANCE: Duration = Duration::from_secs(60);
/// A close is repeated until this long after its lease has expired.
const CLOSE_RETENTION_MS: Milliseconds = 5000;
/// A close that is read this soon after a stall is taken to have arrived during it.
const BACKLOG_READ_MS: Milliseconds = 100;

/// Converts a time of the node's clock.
pub fn convert_to_milliseconds(time: Time) -> Milliseconds {
    (time.0 / 1_000_000) as Milliseconds
}

/// Returns the timeouts of a native login. An idle client notices a silent gateway at its next
/// heartbeat.
pub fn compute_native_timeouts(
    options: &VenueOptions,
    reference: &Reference,
    grace_period: Option<Duration>,
) -> DisconnectTimeouts {
    compute_timeouts(reference, grace_period, options.session_heartbeat_interval)
}

/// Returns the policy of a FIX logon. An engine notices a silent gateway after 2.4 intervals.
pub(super) fn compute_fix_policy(
    reference: &Reference,
    logon: &lotus_fix::Logon,
) -> DisconnectPolicy {
    if !logon.cancel_on_disconnect {
        return DisconnectPolicy::KeepOrders;
    }
    let detection_time = Duration::from_millis(2400) * logon.heartbeat_seconds;
    let allowance = detection_time + FIX_RECONNECT_ALLOWANCE;
    DisconnectPolicy::CancelOrders(compute_timeouts(reference, logon.grace_period, allowance))
}

/// A `grace_period` that the login has chosen also limits its `failover_allowance`.
fn compute_timeouts(
    reference: &Reference,
    grace_period: Option<Duration>,
    failover_allowance: Duration,
) -> DisconnectTimeouts {
    match grace_period {
        Some(period) => DisconnectTimeouts::new(period, failover_allowance.min(period)),
        None => DisconnectTimeouts::new(
            reference.get_protection().disconnect_grace_period,
            failover_allowance,
        ),
    }
}

/// The leases of one gateway's connections. The announcer sends them to every node.
#[derive(Default)]
pub(super) struct Announcements {
    /// Of each session's latest connection here.
    leases: RefCell<BTreeMap<SessionId, Lease>>,
    /// At most two for each connection. They are taken faster than logins can add them.
    changes: RefCell<VecDeque<(SessionId, Lease)>>,
    /// See [`set_responsive_interval`](Self::set_responsive_interval).
    responsive_interval: Cell<(Milliseconds, Milliseconds)>,
    /// The end of the last responsive interval that ran out, and when the node resumed after it.
    last_stall: Cell<(Milliseconds, Milliseconds)>,
    pub waiting_logins: WaitingLogins,
}

impl Announcements {
    /// A close outside `start..end` is attributed to a stall of this node, and not to the member.
    pub fn set_responsive_interval(
        &self,
        now: Milliseconds,
        start: Milliseconds,
        end: Milliseconds,
    ) {
        self.last_stall.set(self.get_last_stall(now));
        self.responsive_interval.set((start, end));
    }

    /// Includes a stall that has ended at `now`, before the announcer has run.
    fn get_last_stall(&self, now: Milliseconds) -> (Milliseconds, Milliseconds) {
        let (_, end) = self.responsive_interval.get();
        if now >= end { (end, now) } else { self.last_stall.get() }
    }

    /// Returns the oldest `max_count` logins and closes that have not been taken yet.
    pub fn take_changes(&self, max_count: usize) -> Vec<(SessionId, Lease)> {
        let mut changes = self.changes.borrow_mut();
        let count = changes.len().min(max_count);
        changes.drain(..count).collect()
    }

    /// Appends the leases of `max_count` sessions from `first_session` on to `output`, and returns
    /// where to continue.
    pub fn renew_leases(
        &self,
        first_session: SessionId,
        max_count: usize,
        now: Milliseconds,
        output: &mut Vec<(SessionId, Lease)>,
    ) -> Option<SessionId> {
        let (mut leases, mut obsolete) = (self.leases.borrow_mut(), Vec::new());
        let mut remaining = leases.range_mut(first_session..);
        for (&session, lease) in remaining.by_ref().take(max_count) {
            if lease.state == LeaseState::Connected {
                lease.start_time = now;
            } else if now > lease.get_expiry() + CLOSE_RETENTION_MS {
                obsolete.push(session);
            }
            output.push((session, *lease));
        }
        let next_session = remaining.next().map(|(&session, _)| session);
        obsolete.iter().for_each(|session| _ = leases.remove(session));
        next_session
    }

    pub(super) fn record_change(&self, session: SessionId, lease: Lease) {
        self.changes.borrow_mut().push_back((session, lease));
        let mut leases = self.leases.borrow_mut();
        let latest = leases.entry(session).or_insert(lease);
        let is_later_close =
            lease.state == LeaseState::Closed && lease.login.epoch > latest.login.epoch;
        if lease.state == LeaseState::Connected || latest.login == lease.login || is_later_close {
            *latest = lease;
        }
    }
}

/// Announces the end of a connection when it is dropped, so also after a panic.
pub(super) struct LeaseGuard {
    announcements: Rc<Announcements>,
    system: System,
    session: SessionId,
    grace_period_ms: u32,
    /// Has the failover timeout, unless [`Member::record_end`] finds another cause than the venue.
    final_lease: Lease,
    login_time: Milliseconds,
    /// When the final lease starts, if a stall has started it before the connection's end.
    stall_time: Option<Milliseconds>,
    /// Whether a partition has attached the login. Until then it may be refused, and does not count.
    is_announced: bool,
}

impl LeaseGuard {
    fn create_close(&self) -> Lease {
        let now = convert_to_milliseconds(self.system.get_time());
        Lease { start_time: self.stall_time.unwrap_or(now), ..self.final_lease }
    }

    /// Returns the lease to announce if the login attaches only after its connection has ended.
    pub fn get_unannounced_close(&self) -> Option<Lease> {
        (!self.is_announced).then(|| self.create_close())
    }
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        if self.is_announced {
            self.announcements.record_change(self.session, self.create_close());
        }
    }
}

impl Member {
    /// Makes the connection count for cancel on disconnect, because a partition has attached it.
    pub fn announce_lease(&mut self) {
        self.waiting_login = None;
        if let Some(guard) = &mut self.lease_guard
            && !std::mem::replace(&mut guard.is_announced, true)
        {
            let lease = Lease { state: LeaseState::Connected, ..guard.create_close() };
            guard.announcements.record_change(self.session, lease);
        }
    }

    /// Determines the connection's timeouts. Its login must have been accepted.
    pub fn start_lease(&mut self) {
        let timeouts = match self.policy {
            DisconnectPolicy::Auxiliary => {
                self.waiting_login = None;
                return;
            }
            DisconnectPolicy::CancelOrders(timeouts) => timeouts,
            // A partition keeps the previous policy until this connection has attached to it.
            DisconnectPolicy::KeepOrders => {
                compute_native_timeouts(&self.gateway.options, &self.gateway.reference, None)
            }
        };
        let final_lease = Lease {
            login: self.login,
            state: LeaseState::Closed,
            start_time: 0,
            duration_ms: timeouts.failover_timeout_ms,
        };
        self.lease_guard = Some(Box::new(LeaseGuard {
            announcements: self.gateway.announcements.clone(),
            system: self.gateway.system.clone(),
            session: self.session,
            grace_period_ms: timeouts.grace_period_ms,
            final_lease,
            login_time: convert_to_milliseconds(self.get_time()),
            stall_time: None,
            is_announced: false,
        }));
    }

    /// Records why the connection ends. `reason` is `None` if the client has closed it.
    #[cold]
    pub fn record_end(&mut self, reason: Option<LogoutReason>) {
        self.store_refused_ids();
        let now = convert_to_milliseconds(self.get_time());
        // The native protocol accepts a login before the partitions have checked it.
        self.is_refused = match reason {
            Some(LogoutReason::Superseded) => {
                !self.attachments.iter().any(Attachment::is_confirmed)
            }
            Some(LogoutReason::InvalidReportNumber) => {
                let has_traded =
                    |attachment: &Attachment| attachment.is_confirmed() && attachment.has_requests;
                !self.attachments.iter().any(has_traded)
            }
            _ => false,
        };
        let Some(guard) = &mut self.lease_guard else { return };
        let (start, end) = guard.announcements.responsive_interval.get();
        let (stall_time, resume_time) = guard.announcements.get_last_stall(now);
        let stall_time = stall_time.max(guard.login_time);
        let is_responsive = (start..end).contains(&now);
        // A gateway that resumes can move a session before it has handled that session's close.
        let is_moved = reason == Some(LogoutReason::Move)
            && (is_responsive || !self.connection.socket.is_closed());
        if self.is_refused {
            guard.final_lease.state = LeaseState::Refused;
        } else if !is_moved && self.move_phase == MovePhase::Staying {
            if is_responsive {
                guard.final_lease.duration_ms = guard.grace_period_ms;
            } else if now <= resume_time + BACKLOG_READ_MS {
                guard.stall_time = Some(stall_time);
            } else {
                // The connection has outlasted the stall, so a whole grace period must remain.
                let allowance_ms =
                    guard.final_lease.duration_ms.saturating_sub(guard.grace_period_ms);
                guard.stall_time = Some(stall_time.max(now - Milliseconds::from(allowance_ms)));
            }
        }
    }
}
