//! A session's timers. Without `may_connect` they do everything except open a connection.

use super::liveness::TimerAction;
use super::{IDLE_DEADLINE, Phase, SessionEvent, SessionState, URGENT_DEADLINE};
use crate::DisconnectReason;
use crate::machine::convert_to_ns;
use lotus_protocol::ClientMessage;

impl SessionState {
    pub(super) fn run_timers(
        &mut self,
        now: u64,
        may_connect: bool,
        events: &mut Vec<SessionEvent>,
    ) {
        self.held.refuse_expired(now, events);
        if self.is_logged_in()
            && let Err(reason) = self.ledger.unknown_outcomes.check_deadline(now)
        {
            return self.end_connection(now, reason, events);
        }
        self.selector.advance_probe(now, &mut self.commands);
        if may_connect {
            let timeout_ns = convert_to_ns(self.options.login_timeout) / 2;
            self.selector.start_due_probe(now, timeout_ns, &mut self.commands, &mut self.random);
        }
        match &mut self.phase {
            Phase::Stopped => {}
            Phase::Waiting { retry_time } => {
                if may_connect && now >= *retry_time {
                    self.start_login(now);
                }
            }
            Phase::LoggingIn { timeout, .. } => {
                let has_failed =
                    now >= timeout.get_deadline() && self.selector.find_departure(now).is_some();
                if timeout.advance(now) || has_failed {
                    self.end_connection(now, DisconnectReason::LoginTimeout, events);
                }
            }
            Phase::LoggingOut { timeout, .. } => {
                if timeout.advance(now) {
                    self.end_connection(now, DisconnectReason::ResponseTimeout, events);
                }
            }
            Phase::LoggedIn { connection, liveness, .. } => {
                match liveness.handle_timer(
                    now,
                    &mut self.ledger.outstanding,
                    &self.selector.current,
                ) {
                    Some(TimerAction::SendHeartbeat) => {
                        let heartbeat = ClientMessage::Heartbeat { client_time: now };
                        self.commands.send(*connection, &heartbeat);
                    }
                    Some(TimerAction::Disconnect) => {
                        self.end_connection(now, DisconnectReason::ResponseTimeout, events);
                    }
                    None => {}
                }
            }
        }
        if self.is_logged_in() {
            self.move_if_due(now, may_connect, events);
        }
    }

    /// Returns when [`run_timers`](Self::run_timers) is next due with the same `may_connect`.
    #[inline]
    pub(super) fn compute_deadline(&self, may_connect: bool) -> Option<u64> {
        let deadline = match &self.phase {
            Phase::Stopped => None,
            Phase::Waiting { retry_time } => may_connect.then_some(*retry_time),
            Phase::LoggingIn { timeout, .. } | Phase::LoggingOut { timeout, .. } => {
                Some(timeout.get_deadline())
            }
            Phase::LoggedIn { liveness, .. } if !may_connect && self.is_departure_blocked() => {
                Some(liveness.get_deadline())
            }
            Phase::LoggedIn { .. } if self.is_move_urgent() => Some(URGENT_DEADLINE),
            Phase::LoggedIn { .. } if self.is_departure_due() => Some(IDLE_DEADLINE),
            Phase::LoggedIn { liveness, .. } => Some(liveness.get_deadline()),
        };
        let stop_time = self.ledger.unknown_outcomes.get_deadline().filter(|_| self.is_logged_in());
        [deadline, stop_time, self.held.get_deadline(), self.selector.get_deadline(may_connect)]
            .into_iter()
            .flatten()
            .min()
    }
}
