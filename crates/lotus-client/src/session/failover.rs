//! Ends a connection, and moves the session to another gateway after a failure or on request.

use super::{Phase, SessionEvent, SessionState, URGENT_DEADLINE};
use crate::DisconnectReason;
use crate::gateways::Departure;
use crate::machine::convert_to_ns;
use crate::retry::{Backoff, Timeout};
use lotus_protocol::{LOGIN_EPOCH_MARGIN, LogoutReason, MOVE_ALL_SESSIONS};

impl SessionState {
    pub(super) fn end_connection(
        &mut self,
        now: u64,
        reason: DisconnectReason,
        events: &mut Vec<SessionEvent>,
    ) {
        let mut is_final = reason.is_permanent();
        // Before any partition has attached this instance, the winning epoch comes from an earlier
        // client whose clock was ahead. Afterwards it comes from a successor, which must win.
        if let DisconnectReason::Logout { reason: LogoutReason::Superseded, value, .. } = reason
            && !self.ledger.has_attached
            && !self.has_raised_epoch
        {
            self.has_raised_epoch = true;
            self.login_epoch = self.login_epoch.max(value.saturating_add(LOGIN_EPOCH_MARGIN));
            is_final = false;
        }
        is_final |= matches!(self.phase, Phase::LoggingOut { .. });
        let uptime_ns = match self.phase {
            Phase::LoggedIn { login_time, .. } => now.saturating_sub(login_time),
            _ => 0,
        };
        // Neither case can repeat at full speed, so neither waits for the accumulated backoff.
        let is_failover = match self.phase {
            Phase::LoggingIn { .. } if self.remaining_failover_count > 0 => {
                self.remaining_failover_count -= 1;
                true
            }
            _ => reason == DisconnectReason::ResponseTimeout,
        };
        let gateway = &self.selector.current;
        match reason {
            DisconnectReason::LoginTimeout => _ = gateway.record_overdue(now),
            DisconnectReason::ResponseTimeout => gateway.record_timeout(),
            DisconnectReason::Logout {
                reason: LogoutReason::Move,
                value: MOVE_ALL_SESSIONS,
                ..
            } => {
                gateway.record_unavailability();
            }
            _ => {}
        }
        self.disconnect();
        if is_final {
            self.held.refuse_expired(u64::MAX, events);
            events.push(SessionEvent::Stopped(reason));
            return;
        }
        events.push(SessionEvent::Disconnected { gateway: self.get_gateway(), reason });
        self.selector.current.record_failure(now);
        self.selector.select_next_gateway(now, &mut self.random);
        let max_backoff_ns = convert_to_ns(self.options.max_backoff);
        let backoff = if is_failover { &mut Backoff::default() } else { &mut self.backoff };
        let delay_ns = backoff.record_failure(uptime_ns, max_backoff_ns, &mut self.random);
        let is_urgent = self.get_outstanding_count() > 0
            && self.remaining_failover_count > 0
            && self.backoff.is_skippable();
        let retry_time = if is_urgent { URGENT_DEADLINE } else { now + delay_ns };
        (self.phase, self.is_moving) = (Phase::Waiting { retry_time }, true);
    }

    /// Leaves a gateway that has failed, or completes a planned move, if either is due.
    pub(super) fn move_if_due(
        &mut self,
        now: u64,
        may_connect: bool,
        events: &mut Vec<SessionEvent>,
    ) {
        let is_abandoned = self.selector.current.is_abandoned();
        let departure = (self.selector.find_departure(now))
            .filter(|_| is_abandoned || self.get_outstanding_count() > 0);
        let is_awaiting_outcomes = departure.is_none() && self.ledger.outstanding.get_count() > 0;
        let target = self.selector.take_target(now, is_awaiting_outcomes);
        self.is_departure_delayed = departure.is_some() && target.is_none() && !may_connect;
        if self.is_departure_delayed {
            return;
        }
        let create_move = |text: &str| DisconnectReason::Logout {
            reason: LogoutReason::Move,
            value: 0,
            text: text.to_owned(),
        };
        let reason = match departure {
            Some(Departure::Silent) => DisconnectReason::ResponseTimeout,
            Some(Departure::Refusing) => create_move("the gateway refuses every request"),
            None if target.is_some() => create_move("planned move"),
            None => {
                if is_abandoned {
                    self.selector.current.cancel_abandonment();
                }
                if self.has_held_requests() && !self.selector.is_target_ready() {
                    self.send_held_requests(now, events);
                }
                return;
            }
        };
        events.push(SessionEvent::Disconnected { gateway: self.get_gateway(), reason });
        if departure == Some(Departure::Silent)
            && let Some(connection) = self.release_connection()
        {
            let timeout = Timeout::start(now, convert_to_ns(self.options.response_timeout));
            self.selector.monitor_connection(connection, timeout, &mut self.commands);
        } else {
            self.disconnect();
        }
        self.is_moving = true;
        if let Some((gateway, connection)) = target {
            self.selector.current = gateway;
            self.send_login(now, connection);
        } else {
            self.selector.select_next_gateway(now, &mut self.random);
            self.start_login(now);
        }
    }

    /// Returns whether the next timer of a logged-in session may leave its gateway.
    #[inline]
    pub(super) fn is_departure_due(&self) -> bool {
        self.is_departure_delayed
            || self.selector.current.is_abandoned()
            || self.has_held_requests() && !self.selector.is_target_ready()
    }

    /// Returns whether a logged-in session waits for nothing but the permission to connect.
    pub(super) fn is_departure_blocked(&self) -> bool {
        self.is_departure_delayed
            && self.selector.current.get_departure().is_some()
            && !self.selector.is_target_ready()
    }

    /// Returns whether a logged-in session's held requests wait for nothing but its next timer.
    pub(super) fn is_move_urgent(&self) -> bool {
        match self.selector.is_target_ready() {
            true => self.ledger.outstanding.get_count() == 0,
            false => self.has_held_requests(),
        }
    }
}
