//! Logs a session in at its selected gateway.

use super::clock::ClockOffset;
use super::liveness::{FIRST_REFINEMENT_DELAY_NS, Liveness};
use super::{FAILOVER_ATTEMPT_COUNT, Phase, SessionEvent, SessionState};
use crate::ConnectionId;
use crate::machine::{MILLISECOND, convert_to_ns};
use crate::retry::Timeout;
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION, ServerMessage};
use rand::Rng;
use std::time::Duration;

/// One each for TCP, TLS and the login, and one for its commit and for jitter.
const LOGIN_ROUND_TRIP_COUNT: u64 = 4;

impl SessionState {
    pub(super) fn start_login(&mut self, now: u64) {
        // An idle session may have waited while its next gateway failed too.
        if self.selector.find_departure(now).is_some() {
            self.selector.select_next_gateway(now, &mut self.random);
        }
        let connection = self.commands.connect(self.get_gateway());
        self.send_login(now, connection);
    }

    pub(super) fn send_login(&mut self, now: u64, connection: ConnectionId) {
        let wall_time_us = now.wrapping_add(self.wall_time_offset) / 1000;
        // A reconnect stays below the epoch of any program that has taken the session since.
        let min_epoch = if self.ledger.has_attached { 0 } else { wall_time_us };
        self.login_epoch = min_epoch.max(self.login_epoch.saturating_add(1));
        let login = ClientMessage::Login {
            protocol_version: PROTOCOL_VERSION,
            session: self.options.credentials.session,
            secret: self.options.credentials.secret,
            login_epoch: self.login_epoch,
            cancel_on_disconnect: self.options.cancel_on_disconnect,
            is_auxiliary: self.options.is_auxiliary,
            // An invalid period must stay invalid, so that the venue refuses it.
            disconnect_grace_period_ms: (self.options.disconnect_grace_period)
                .map_or(0, |period| period.as_millis().clamp(1, u32::MAX.into()) as u32),
            next_request_id: self.held.get_first_id().or(self.ledger.get_next_request_id()),
            skips_replay: self.ledger.is_skipping_replay(),
            site_token: self.ledger.position.site_token,
            partitions: self.ledger.list_positions(),
        };
        self.commands.send(connection, &login);
        let login_timeout_ns = convert_to_ns(self.options.login_timeout);
        let timeout_ns = match self.remaining_failover_count {
            0 => self.backoff.scale_timeout(login_timeout_ns),
            _ => (login_timeout_ns / 4)
                .max(self.link_delay.get_round_trip().saturating_mul(LOGIN_ROUND_TRIP_COUNT))
                .min(login_timeout_ns),
        };
        let timeout = Timeout::start(now, timeout_ns);
        self.phase = Phase::LoggingIn { connection, send_time: now, timeout };
    }

    /// Returns whether `message` is a valid `LoginAccepted`.
    pub(super) fn accept_login(
        &mut self,
        now: u64,
        connection: ConnectionId,
        send_time: u64,
        message: &ServerMessage,
        events: &mut Vec<SessionEvent>,
    ) -> bool {
        let &ServerMessage::LoginAccepted {
            firm,
            partition_count,
            gateway_time,
            order_deadline_ns,
            heartbeat_interval_ms,
            first_request_id,
            site_token,
        } = message
        else {
            return false;
        };
        if heartbeat_interval_ms == 0 || !self.ledger.begin_login(partition_count, first_request_id)
        {
            return false;
        }
        self.ledger.position.login_epoch = self.login_epoch;
        if site_token.epoch != 0 {
            self.ledger.position.site_token = site_token;
        }
        let order_deadline = Duration::from_nanos(order_deadline_ns);
        self.order_deadline_ns = convert_to_ns(order_deadline);
        let interval_ns = u64::from(heartbeat_interval_ms) * MILLISECOND;
        let clock = ClockOffset::new(send_time, gateway_time, now, self.options.max_drift_ppm);
        let clock = self.link_delay.record_login(clock);
        let mut heartbeat_delay_ns = self.random.random_range(interval_ns / 2..=interval_ns);
        if !self.link_delay.is_measured() {
            // `Client::connect` waits for the heartbeat that measures the link.
            heartbeat_delay_ns = heartbeat_delay_ns.min(FIRST_REFINEMENT_DELAY_NS);
        }
        let mut liveness = Liveness::new(
            now,
            clock,
            self.order_deadline_ns,
            interval_ns,
            convert_to_ns(self.options.response_timeout.saturating_add(2 * order_deadline)),
            now + heartbeat_delay_ns,
        );
        if self.ledger.outstanding.get_count() > 0 {
            liveness.record_outstanding(now);
        }
        self.phase = Phase::LoggedIn { connection, login_time: now, liveness };
        self.remaining_failover_count = FAILOVER_ATTEMPT_COUNT;
        (self.connection_number, self.is_moving) = (self.assign_connection_number(), false);
        self.selector.handle_login(now, &mut self.random);
        let gateway = self.get_gateway();
        events.push(SessionEvent::LoggedIn { gateway, firm, partition_count, order_deadline });
        self.send_held_requests(now, events);
        true
    }
}
