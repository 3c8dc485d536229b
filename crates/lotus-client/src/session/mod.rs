//! An order session without I/O: login, failover between gateways, and sending.

mod clock;
mod ledger;
mod liveness;
mod outstanding;
mod types;

pub use types::{
    OrderLifetime, SendError, SentRequest, SessionAnomaly, SessionEvent, SessionOptions,
    SessionPosition,
};

use crate::rotation::GatewayRotation;
use crate::{
    Command, ConnectionId, DisconnectReason, ReconnectPriority, StateMachine,
    machine::{CommandQueue, MILLISECOND, convert_to_ns},
    retry::{Backoff, Timeout},
};
use clock::ClockOffset;
use ledger::Ledger;
use liveness::{Liveness, TimerAction};
use lotus_protocol::{ClientMessage, LogoutReason, PROTOCOL_VERSION, ServerMessage};
use lotus_types::{Action, Request, RequestId, Symbol, Timestamp};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use std::{net::SocketAddr, time::Duration};

/// After losing a connection, this many attempts get a quarter of the login timeout and no backoff.
/// The next gateways may have failed with the last one, and trading must resume within a second.
const FAILOVER_ATTEMPT_COUNT: u32 = 6;

#[derive(Debug)]
enum Phase {
    Stopped,
    Waiting { retry_time: u64 },
    LoggingIn { connection: ConnectionId, send_time: u64, timeout: Timeout },
    LoggedIn { connection: ConnectionId, login_time: u64, liveness: Liveness },
    LoggingOut { connection: ConnectionId, timeout: Timeout },
}

/// One order session, across any number of connections and gateways.
///
/// Every request that [`send`](Self::send) accepts gets exactly one outcome event, and every
/// report is passed on exactly once. Drive it through [`StateMachine`].
#[derive(Debug)]
pub struct SessionState {
    options: SessionOptions,
    phase: Phase,
    ledger: Ledger,
    commands: CommandQueue,
    backoff: Backoff,
    /// How many of the [`FAILOVER_ATTEMPT_COUNT`] attempts are left since the last login.
    remaining_failover_count: u32,
    random: Pcg32,
    rotation: GatewayRotation,
    /// Unix time minus the caller's time, modulo 2^64.
    wall_time_offset: u64,
    has_raised_epoch: bool,
    /// The venue's order deadline at the last login.
    order_deadline_ns: u64,
    /// Until this time, its last request makes the session count as busy.
    busy_until: u64,
    reconnect_priority: ReconnectPriority,
}

impl SessionState {
    /// Creates a stopped session; [`connect`](Self::connect) starts it. `wall_time` is the Unix
    /// time at `now`.
    ///
    /// Without a saved `position`, all the session's reports are replayed, and request ids start at
    /// the Unix time in microseconds, above those of any earlier run of this library. In either
    /// case ids rise above each `highest_request_id` that the venue reports, so if an earlier client
    /// used higher ones, only requests sent before `ReplayComplete` can be invalid for that reason.
    ///
    /// # Panics
    ///
    /// If `options.gateways` is empty, or `position` has more partitions than the protocol allows.
    pub fn new(
        options: SessionOptions,
        position: Option<SessionPosition>,
        now: u64,
        wall_time: Timestamp,
    ) -> Self {
        let mut random = Pcg32::seed_from_u64(options.seed);
        let position = position.unwrap_or_else(|| SessionPosition {
            last_request_id: RequestId(wall_time.0 / 1000),
            ..SessionPosition::default()
        });
        Self {
            phase: Phase::Stopped,
            ledger: Ledger::new(position),
            commands: CommandQueue::default(),
            backoff: Backoff::default(),
            remaining_failover_count: 0,
            rotation: GatewayRotation::new(&options, &mut random),
            wall_time_offset: wall_time.0.wrapping_sub(now),
            has_raised_epoch: false,
            order_deadline_ns: 0,
            busy_until: 0,
            reconnect_priority: ReconnectPriority::Idle,
            random,
            options,
        }
    }

    /// Starts logging in, if the session is stopped.
    pub fn connect(&mut self, now: u64) {
        if self.is_stopped() {
            self.start_login(now);
        }
    }

    /// Closes the connection without a logout and stops, with no event. Outstanding requests get
    /// their outcomes after the next [`connect`](Self::connect).
    pub fn disconnect(&mut self) {
        if let Some(connection) = self.get_connection() {
            self.commands.close(connection);
            self.ledger.outstanding.mark_in_doubt();
        }
        self.phase = Phase::Stopped;
    }

    /// Sends a logout; [`SessionEvent::Stopped`] follows. A session that is not logged in stops at
    /// once, with no event.
    pub fn log_out(&mut self, now: u64) {
        match self.phase {
            Phase::LoggedIn { connection, .. } => {
                self.commands.send(connection, &ClientMessage::Logout);
                let timeout = Timeout::start(now, convert_to_ns(self.options.login_timeout));
                self.phase = Phase::LoggingOut { connection, timeout };
            }
            Phase::LoggingOut { .. } => {}
            _ => self.disconnect(),
        }
    }

    /// Queues a request on the current connection, with the next request id and an expiry.
    pub fn send(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
    ) -> Result<SentRequest, SendError> {
        self.send_with_expiry(now, symbol, action, self.compute_expiry(now, &action))
    }

    /// Returns when the lifetime of `action` ends if it starts at `start_time`, unless it has none.
    pub(crate) fn compute_expiry(&self, start_time: u64, action: &Action) -> Option<u64> {
        match self.options.order_lifetime {
            _ if action.is_cancel() => None,
            OrderLifetime::TwoDeadlines => Some(start_time + 2 * self.order_deadline_ns),
            OrderLifetime::Fixed(lifetime) => Some(start_time + convert_to_ns(lifetime)),
            OrderLifetime::Unlimited => None,
        }
    }

    /// Like [`send`](Self::send), with an `expiry` on the caller's clock.
    pub(crate) fn send_with_expiry(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
        expiry: Option<u64>,
    ) -> Result<SentRequest, SendError> {
        let Phase::LoggedIn { connection, liveness, .. } = &mut self.phase else {
            return Err(SendError::Disconnected);
        };
        if self.ledger.outstanding.get_count() >= self.options.max_outstanding_count {
            return Err(SendError::TooManyOutstanding(self.options.max_outstanding_count));
        }
        let (request_id, partition) =
            self.ledger.add_request(symbol).ok_or(SendError::RequestIdsExhausted)?;
        let (expiry, latest_expiry) =
            expiry.map(|time| liveness.clock.convert_expiry(time)).unzip();
        let request = Request { request_id, symbol, action };
        let message = ClientMessage::Request { request, expiry: expiry.unwrap_or(0) };
        self.commands.send(*connection, &message);
        liveness.record_request(now, request_id);
        self.busy_until = now + 100 * MILLISECOND;
        Ok(SentRequest { request_id, partition, latest_expiry })
    }

    /// Returns whether [`send`](Self::send) can succeed.
    pub fn is_logged_in(&self) -> bool {
        matches!(self.phase, Phase::LoggedIn { .. })
    }

    /// Returns whether the session neither has a connection nor will try one.
    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped)
    }

    /// Returns whether the session is logged in and every partition has completed its replay.
    pub fn is_replay_complete(&self) -> bool {
        self.is_logged_in() && self.ledger.is_replay_complete()
    }

    /// Returns the gateway in use, or the next to be tried.
    pub fn get_gateway(&self) -> SocketAddr {
        self.rotation.get_gateway(&self.options)
    }

    /// Returns the position after the events produced so far. Save it once they are processed.
    pub fn get_position(&self) -> &SessionPosition {
        &self.ledger.position
    }

    /// Returns the venue's order deadline, or zero before the first login.
    pub fn get_order_deadline(&self) -> Duration {
        Duration::from_nanos(self.order_deadline_ns)
    }

    /// Returns the number of requests without an outcome.
    pub fn get_outstanding_count(&self) -> usize {
        self.ledger.outstanding.get_count()
    }

    fn get_connection(&self) -> Option<ConnectionId> {
        match self.phase {
            Phase::Stopped | Phase::Waiting { .. } => None,
            Phase::LoggingIn { connection, .. }
            | Phase::LoggedIn { connection, .. }
            | Phase::LoggingOut { connection, .. } => Some(connection),
        }
    }

    fn start_login(&mut self, now: u64) {
        let wall_time_us = now.wrapping_add(self.wall_time_offset) / 1000;
        let login_epoch = wall_time_us.max(self.ledger.position.login_epoch.saturating_add(1));
        self.ledger.position.login_epoch = login_epoch;
        let connection = self.commands.connect(self.get_gateway());
        let login = ClientMessage::Login {
            protocol_version: PROTOCOL_VERSION,
            session: self.options.credentials.session,
            secret: self.options.credentials.secret,
            login_epoch,
            cancel_on_disconnect: self.options.cancel_on_disconnect,
            is_auxiliary: self.options.is_auxiliary,
            // An invalid period must stay invalid, so that the venue refuses it.
            disconnect_grace_period_ms: (self.options.disconnect_grace_period)
                .map_or(0, |period| period.as_millis().clamp(1, u32::MAX.into()) as u32),
            partitions: self.ledger.list_positions(),
        };
        self.commands.send(connection, &login);
        let timeout_ns = match self.remaining_failover_count {
            0 => self.backoff.scale_timeout(convert_to_ns(self.options.login_timeout)),
            _ => convert_to_ns(self.options.login_timeout / 4),
        };
        let timeout = Timeout::start(now, timeout_ns);
        self.phase = Phase::LoggingIn { connection, send_time: now, timeout };
    }

    fn handle_message(
        &mut self,
        now: u64,
        message: ServerMessage,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        let is_expected = match (&mut self.phase, &message) {
            (_, ServerMessage::Logout { reason, value, text }) => {
                let (reason, value, text) = (*reason, *value, text.clone());
                return Err(DisconnectReason::Logout { reason, value, text });
            }
            (&mut Phase::LoggingIn { connection, send_time, .. }, _) => {
                self.accept_login(now, connection, send_time, &message, events)
            }
            (
                Phase::LoggedIn { liveness, .. },
                &ServerMessage::Heartbeat { client_time, gateway_time },
            ) => liveness.record_reply(now, client_time, gateway_time),
            (Phase::LoggingOut { .. }, ServerMessage::Heartbeat { .. }) => true,
            _ => return self.ledger.handle_message(&message, events),
        };
        if is_expected {
            Ok(())
        } else {
            Err(DisconnectReason::UnexpectedMessage(message.get_name()))
        }
    }

    /// Returns whether `message` is a valid `LoginAccepted`.
    fn accept_login(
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
        } = message
        else {
            return false;
        };
        if heartbeat_interval_ms == 0 || !self.ledger.begin_login(partition_count) {
            return false;
        }
        let order_deadline = Duration::from_nanos(order_deadline_ns);
        self.order_deadline_ns = convert_to_ns(order_deadline);
        let interval_ns = u64::from(heartbeat_interval_ms) * MILLISECOND;
        let mut liveness = Liveness::new(
            now,
            ClockOffset::new(send_time, gateway_time, now, self.options.max_drift_ppm),
            self.order_deadline_ns,
            interval_ns,
            convert_to_ns(self.options.response_timeout.saturating_add(2 * order_deadline)),
            now + self.random.random_range(interval_ns / 2..=interval_ns),
        );
        if self.get_outstanding_count() > 0 {
            liveness.record_outstanding(now);
        }
        self.phase = Phase::LoggedIn { connection, login_time: now, liveness };
        self.remaining_failover_count = FAILOVER_ATTEMPT_COUNT;
        let gateway = self.get_gateway();
        events.push(SessionEvent::LoggedIn { gateway, firm, partition_count, order_deadline });
        true
    }

    fn end_connection(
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
            self.ledger.position.login_epoch = self.ledger.position.login_epoch.max(value);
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
        if self.is_logged_in() {
            let is_idle = now >= self.busy_until && self.get_outstanding_count() == 0;
            self.reconnect_priority =
                if is_idle { ReconnectPriority::Idle } else { ReconnectPriority::Busy };
        }
        self.disconnect();
        if is_final {
            events.push(SessionEvent::Stopped(reason));
            return;
        }
        events.push(SessionEvent::Disconnected { gateway: self.get_gateway(), reason });
        self.rotation.select_next_gateway(&self.options);
        let max_backoff_ns = convert_to_ns(self.options.max_backoff);
        let backoff = if is_failover { &mut Backoff::default() } else { &mut self.backoff };
        let delay_ns = backoff.record_failure(uptime_ns, max_backoff_ns, &mut self.random);
        self.phase = Phase::Waiting { retry_time: now + delay_ns };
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
        let mut consumed_length = 0;
        while self.get_connection() == Some(connection) {
            let result = match ServerMessage::decode(&bytes[consumed_length..]) {
                Ok(None) => return consumed_length,
                Ok(Some((message, length))) => {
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
        }
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        match &mut self.phase {
            Phase::Stopped => {}
            Phase::Waiting { retry_time } => {
                if now >= *retry_time {
                    self.start_login(now);
                }
            }
            Phase::LoggingIn { timeout, .. } => {
                if timeout.advance(now) {
                    self.end_connection(now, DisconnectReason::LoginTimeout, events);
                }
            }
            Phase::LoggingOut { timeout, .. } => {
                if timeout.advance(now) {
                    self.end_connection(now, DisconnectReason::ResponseTimeout, events);
                }
            }
            Phase::LoggedIn { connection, liveness, .. } => {
                match liveness.handle_timer(now, &mut self.ledger.outstanding) {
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
    }

    fn get_next_deadline(&self) -> Option<u64> {
        match &self.phase {
            Phase::Stopped => None,
            Phase::Waiting { retry_time } => Some(*retry_time),
            Phase::LoggingIn { timeout, .. } | Phase::LoggingOut { timeout, .. } => {
                Some(timeout.get_deadline())
            }
            Phase::LoggedIn { liveness, .. } => Some(liveness.get_deadline()),
        }
    }

    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        matches!(self.phase, Phase::Waiting { .. }).then_some(self.reconnect_priority)
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.commands.drain(execute);
    }
}
