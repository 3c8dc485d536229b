//! An order session without I/O: login, failover between gateways, and sending.

mod clock;
mod held;
mod ledger;
mod liveness;
mod outstanding;
mod probe;
mod selector;
mod silence;
mod types;

pub(crate) use held::RETRY_INTERVAL;
pub use types::{
    OrderLifetime, SendError, SentRequest, SessionAnomaly, SessionEvent, SessionOptions,
    SessionPosition,
};

use crate::gateways::{Departure, GatewayDirectory};
use crate::{
    Command, ConnectionId, DisconnectReason, ReconnectPriority, StateMachine,
    machine::{CommandQueue, MILLISECOND, convert_to_ns},
    retry::{Backoff, Timeout},
};
use clock::ClockOffset;
use held::{HeldRequest, HeldRequests};
use ledger::Ledger;
use liveness::{Liveness, TimerAction};
use lotus_protocol::{
    ClientMessage, LogoutReason, MOVE_ALL_SESSIONS, PROTOCOL_VERSION, ServerMessage,
};
use lotus_types::{Action, PartitionId, RefuseReason, Request, RequestId, Symbol, Timestamp};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use selector::GatewaySelector;
use std::{net::SocketAddr, time::Duration};

/// After losing a connection, this many attempts get a quarter of the login timeout and no backoff.
/// The next gateways may have failed with the last one, and trading must resume within a second.
const FAILOVER_ATTEMPT_COUNT: u32 = 6;
/// The longest that a request without a shorter lifetime is held during a move.
const MAX_HOLD_NS: u64 = 1000 * MILLISECOND;
/// Deadlines in the past. A driver sees that the second is replaced by the first.
const URGENT_DEADLINE: u64 = 0;
const IDLE_DEADLINE: u64 = 1;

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
    selector: GatewaySelector,
    held: HeldRequests,
    /// The session has lost or left a connection, and has not logged in or stopped since.
    is_moving: bool,
    /// Unix time minus the caller's time, modulo 2^64.
    wall_time_offset: u64,
    has_raised_epoch: bool,
    /// The venue's order deadline at the last login.
    order_deadline_ns: u64,
    /// The last value given out as [`SentRequest::connection`], and that of the current connection.
    last_connection_number: u32,
    connection_number: u32,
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
        let random = Pcg32::seed_from_u64(options.seed);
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
            selector: GatewaySelector::new(
                &options,
                GatewayDirectory::new(options.gateways.clone()),
            ),
            held: HeldRequests::default(),
            is_moving: false,
            wall_time_offset: wall_time.0.wrapping_sub(now),
            has_raised_epoch: false,
            order_deadline_ns: 0,
            last_connection_number: 0,
            connection_number: 0,
            random,
            options,
        }
    }

    /// Returns what the session knows about the gateways.
    pub fn get_directory(&self) -> &GatewayDirectory {
        &self.selector.directory
    }

    /// Shares the gateways' addresses and health with the other sessions that have `directory`, and
    /// that must use the same clock. Another session's findings can then make the
    /// [next deadline](StateMachine::get_next_deadline) earlier; if the driver does not notice, an
    /// idle session leaves a silent gateway with its next heartbeat.
    pub fn set_directory(&mut self, directory: GatewayDirectory) {
        self.selector.set_directory(directory);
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
        if let Some(connection) = self.release_connection() {
            self.commands.close(connection);
        }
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
    ///
    /// While the session changes gateways, the request is held for the new connection. It is
    /// `Refused` if its lifetime, or one second, ends first.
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
        if !(self.is_logged_in() || self.is_moving && self.remaining_failover_count > 0) {
            return Err(SendError::Disconnected);
        }
        if self.get_outstanding_count() >= self.options.max_outstanding_count {
            return Err(SendError::TooManyOutstanding(self.options.max_outstanding_count));
        }
        let (request_id, partition) =
            self.ledger.assign_request_id(symbol).ok_or(SendError::RequestIdsExhausted)?;
        let request = Request { request_id, symbol, action };
        // A cancel stays with the gateway that knows the replaces in flight before it.
        let must_hold = self.held.get_count() > 0
            || (self.selector.is_target_ready() && !action.is_cancel())
            || self.selector.find_departure(now).is_some();
        match &mut self.phase {
            Phase::LoggedIn { liveness, .. } if !must_hold => {
                let (expiry, latest_expiry) =
                    expiry.map(|time| liveness.clock.convert_expiry(time)).unzip();
                self.write_request(now, request, partition, expiry);
                let connection = self.connection_number;
                return Ok(SentRequest { request_id, partition, connection, latest_expiry });
            }
            Phase::Waiting { retry_time } if self.backoff.is_skippable() => {
                *retry_time = URGENT_DEADLINE;
            }
            _ => {}
        }
        let deadline = expiry.unwrap_or(u64::MAX).min(now + MAX_HOLD_NS);
        self.held.push(HeldRequest { request, partition, deadline, expiry });
        let connection = self.assign_connection_number();
        Ok(SentRequest { request_id, partition, connection, latest_expiry: expiry })
    }

    /// Returns whether the session has a connection whose login was accepted.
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
        self.selector.current.address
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
        self.ledger.outstanding.get_count() + self.held.get_count()
    }

    /// Returns whether a request waits for the next connection.
    pub(crate) fn has_held_requests(&self) -> bool {
        self.held.get_count() > 0
    }

    fn assign_connection_number(&mut self) -> u32 {
        self.last_connection_number = self.last_connection_number.wrapping_add(1);
        self.last_connection_number
    }

    /// Sends `request` on the logged-in connection. `expiry` is on the gateway's clock.
    #[inline]
    fn write_request(
        &mut self,
        now: u64,
        request: Request,
        partition: PartitionId,
        expiry: Option<u64>,
    ) {
        let Phase::LoggedIn { connection, liveness, .. } = &mut self.phase else {
            unreachable!("request {} is written without a login", request.request_id);
        };
        self.ledger.outstanding.push(request.request_id, partition);
        let message = ClientMessage::Request { request, expiry: expiry.unwrap_or(0) };
        self.commands.send(*connection, &message);
        liveness.record_request(now, request.request_id);
    }

    fn send_held_requests(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        let Phase::LoggedIn { liveness: Liveness { clock, .. }, .. } = self.phase else { return };
        self.held.refuse_expired(now, events);
        for HeldRequest { request, partition, expiry, .. } in self.held.take_all() {
            self.write_request(
                now,
                request,
                partition,
                expiry.map(|time| clock.convert_deadline(time)),
            );
        }
    }

    /// Stops the session, and returns its connection for the caller to close.
    fn release_connection(&mut self) -> Option<ConnectionId> {
        let connection = self.get_connection();
        self.selector.handle_disconnect(&mut self.commands);
        self.ledger.outstanding.mark_in_doubt();
        (self.phase, self.is_moving) = (Phase::Stopped, false);
        connection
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
        // An idle session may have waited while its next gateway failed too.
        if self.selector.find_departure(now).is_some() {
            self.selector.select_next_gateway(now, &mut self.random);
        }
        let connection = self.commands.connect(self.get_gateway());
        self.send_login(now, connection);
    }

    fn send_login(&mut self, now: u64, connection: ConnectionId) {
        let wall_time_us = now.wrapping_add(self.wall_time_offset) / 1000;
        let login_epoch = wall_time_us.max(self.ledger.position.login_epoch.saturating_add(1));
        self.ledger.position.login_epoch = login_epoch;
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
            (
                Phase::LoggingOut { .. },
                ServerMessage::Heartbeat { .. } | ServerMessage::MoveRequest,
            ) => true,
            (_, ServerMessage::GatewayList { addresses }) => {
                self.selector.directory.update_listing(addresses);
                true
            }
            (_, ServerMessage::MoveRequest) => {
                self.selector.handle_move_request(now);
                true
            }
            _ => {
                self.ledger.handle_message(&message, events)?;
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
    fn move_if_due(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        let is_abandoned = self.selector.current.is_abandoned();
        let departure = (self.selector.find_departure(now))
            .filter(|_| is_abandoned || self.get_outstanding_count() > 0);
        let is_awaiting_outcomes = departure.is_none() && self.ledger.outstanding.get_count() > 0;
        let target = self.selector.take_target(now, is_awaiting_outcomes);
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

    /// Returns whether a logged-in session's held requests wait for nothing but its next timer.
    fn is_move_urgent(&self) -> bool {
        match self.selector.is_target_ready() {
            true => self.ledger.outstanding.get_count() == 0,
            false => self.has_held_requests(),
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
        } else if let Some(probe) = self.selector.find_probe(connection) {
            probe.handle_close(now);
        }
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        self.held.refuse_expired(now, events);
        let probe_timeout_ns = convert_to_ns(self.options.login_timeout) / 2;
        self.selector.handle_timer(now, probe_timeout_ns, &mut self.commands, &mut self.random);
        match &mut self.phase {
            Phase::Stopped => {}
            Phase::Waiting { retry_time } => {
                if now >= *retry_time {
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
            self.move_if_due(now, events);
        }
    }

    fn get_next_deadline(&self) -> Option<u64> {
        let deadline = match &self.phase {
            Phase::Stopped => None,
            Phase::Waiting { retry_time } => Some(*retry_time),
            Phase::LoggingIn { timeout, .. } | Phase::LoggingOut { timeout, .. } => {
                Some(timeout.get_deadline())
            }
            Phase::LoggedIn { .. } if self.is_move_urgent() => Some(URGENT_DEADLINE),
            Phase::LoggedIn { .. } if self.selector.current.is_abandoned() => Some(IDLE_DEADLINE),
            Phase::LoggedIn { liveness, .. } => Some(liveness.get_deadline()),
        };
        [deadline, self.held.get_deadline(), self.selector.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        let will_connect = match self.phase {
            Phase::Waiting { .. } => true,
            Phase::LoggedIn { .. } if !self.selector.is_target_ready() => {
                self.has_held_requests() || self.selector.current.is_abandoned()
            }
            _ => false,
        };
        will_connect.then(|| match self.get_outstanding_count() {
            0 => ReconnectPriority::Idle,
            _ => ReconnectPriority::Busy,
        })
    }

    fn share_directory(&mut self) {
        self.set_directory(self.selector.directory.share_with_process());
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.commands.drain(execute);
    }
}
