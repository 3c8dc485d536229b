//! Dispatches a session's input and closed connections according to its phase.

use super::{Phase, SessionEvent, SessionState};
use crate::{Command, ConnectionId, DisconnectReason, ReconnectPriority, StateMachine};
use lotus_protocol::{ClientMessage, ServerMessage};
use lotus_types::RefuseReason;

impl crate::NameLookup for SessionState {
    fn request_name(&mut self, _: u64, symbol: lotus_types::Symbol) {
        if let Phase::LoggedIn { connection, .. } = self.phase {
            self.commands.send(connection, &ClientMessage::NameRequest { symbol, name_hash: 0 });
        }
    }

    fn needs_name(&self, symbol: lotus_types::Symbol) -> bool {
        self.unknown_keys.needs_name(symbol)
    }
}

impl SessionState {
    fn handle_message(
        &mut self,
        now: u64,
        message: &ServerMessage,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        let is_expected = match (&mut self.phase, message) {
            (_, ServerMessage::Logout { reason, value, text }) => {
                let (reason, value, text) = (*reason, *value, text.clone());
                return Err(DisconnectReason::Logout { reason, value, text });
            }
            (&mut Phase::LoggingIn { connection, send_time, .. }, _) => {
                self.accept_login(now, connection, send_time, message, events)
            }
            (
                Phase::LoggedIn { liveness, .. },
                &ServerMessage::Heartbeat { client_time, gateway_time },
            ) => {
                let is_expected = liveness.record_reply(now, client_time, gateway_time);
                if is_expected {
                    self.link_delay.record_exchange(&liveness.clock);
                }
                is_expected
            }
            (
                Phase::LoggingOut { .. },
                ServerMessage::Heartbeat { .. } | ServerMessage::MoveRequest,
            ) => true,
            (_, ServerMessage::GatewayList { addresses }) => {
                self.selector.directory.update_listing(addresses);
                true
            }
            (_, ServerMessage::InstrumentName { symbol, name }) => {
                self.unknown_keys.record_answer(now, *symbol, name);
                self.stated_names.record_answer(*symbol, name);
                true
            }
            (_, ServerMessage::MoveRequest) => {
                self.selector.handle_move_request(now);
                true
            }
            _ => {
                self.ledger.handle_message(now, message, events)?;
                self.record_outcome(now, events.last());
                true
            }
        };
        if is_expected {
            Ok(())
        } else {
            Err(DisconnectReason::UnexpectedMessage(message.get_name()))
        }
    }

    /// Counts the outcomes that show whether the gateway gets requests sequenced. The other refusals
    /// follow from the firm's own load, which a move would only take along.
    #[inline]
    fn record_outcome(&self, now: u64, event: Option<&SessionEvent>) {
        match event {
            Some(SessionEvent::Report { is_outcome: true, .. }) => {
                self.selector.current.record_success()
            }
            Some(SessionEvent::Refused {
                reason: RefuseReason::Unavailable | RefuseReason::DeadlineExpired,
                ..
            }) => self.selector.current.record_refusal(now, self.order_deadline_ns),
            _ => {}
        }
    }
}

impl StateMachine for SessionState {
    type Event = SessionEvent;

    fn handle_input(
        &mut self,
        now: u64,
        connection: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<SessionEvent>,
    ) -> usize {
        if let Some(probe) = self.selector.find_probe(connection) {
            return probe.handle_input(now, bytes, now + self.order_deadline_ns / 2);
        }
        if self.get_connection() == Some(connection) {
            self.selector.current.record_input(now);
            if let Phase::LoggedIn { liveness, .. } = &mut self.phase {
                liveness.silence.record_input();
            }
        }
        self.unknown_keys.expire_keys(now);
        let mut consumed_length = 0;
        while self.get_connection() == Some(connection) {
            let result = match ServerMessage::decode(&bytes[consumed_length..]) {
                Ok(None) => return consumed_length,
                // Reports are nearly all of the input, and moving one costs as much as decoding it.
                Ok(Some((ServerMessage::Report(ref report), length)))
                    if !matches!(self.phase, Phase::LoggingIn { .. }) =>
                {
                    consumed_length += length;
                    let result = self.ledger.handle_report(report, events);
                    result.map(|()| self.record_outcome(now, events.last()))
                }
                Ok(Some((ref message, length))) => {
                    consumed_length += length;
                    self.handle_message(now, message, events)
                }
                Err(error) => Err(DisconnectReason::Malformed(error)),
            };
            if let Err(reason) = result {
                self.end_connection(now, reason, events);
            }
        }
        bytes.len()
    }

    fn handle_close(&mut self, now: u64, connection: ConnectionId, events: &mut Vec<SessionEvent>) {
        if self.get_connection() == Some(connection) {
            self.end_connection(now, DisconnectReason::Closed, events);
        } else if let Some(probe) = self.selector.find_probe(connection) {
            probe.handle_close(now);
        }
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        self.run_timers(now, true, events);
    }

    fn handle_timer_without_connecting(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        self.run_timers(now, false, events);
    }

    fn get_next_deadline(&self) -> Option<u64> {
        self.compute_deadline(true)
    }

    fn get_deadline_without_connecting(&self) -> Option<u64> {
        self.compute_deadline(false)
    }

    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        let must_log_in = match self.phase {
            Phase::Waiting { .. } => true,
            Phase::LoggedIn { .. } if !self.selector.is_target_ready() => self.is_departure_due(),
            _ => return None,
        };
        match must_log_in {
            false => self.selector.get_probe_priority(),
            true if self.get_outstanding_count() > 0 || self.demand.has_failed_send => {
                Some(ReconnectPriority::Busy)
            }
            true => Some(ReconnectPriority::Idle),
        }
    }

    fn count_requests_since_disconnect(&self) -> u32 {
        self.demand.request_count
    }

    #[inline]
    fn prefetch_buffers(&self) {
        self.ledger.prefetch_buffers();
    }

    fn share_directory(&mut self) {
        self.set_directory(self.selector.directory.share_with_process());
    }

    #[inline]
    fn has_commands(&self) -> bool {
        !self.commands.is_empty()
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.commands.drain(execute);
    }
}
