//! A FIX 4.4 order session without I/O, with the events of the native one. It lets the load
//! generator and the simulator check FIX histories; members have their own engines.

mod connection;
mod ledger;
mod messages;

use crate::machine::{CommandQueue, MILLISECOND, convert_to_ns};
use crate::retry::{Backoff, Timeout};
use crate::rotation::GatewayRotation;
use crate::{
    Command, ConnectionId, DisconnectReason, ReconnectPriority, SendError, SentRequest,
    SessionEvent, SessionOptions, StateMachine,
};
use connection::Connection;
use ledger::Ledger;
use lotus_fix::{
    CompId, Frame, Link, Message, Output, RequestIds, VENUE_COMP_ID, message_type, split_frame, tag,
};
use lotus_types::{Action, FirmId, Request, Symbol, Timestamp};
use rand::SeedableRng;
use rand_pcg::Pcg32;
use std::{net::SocketAddr, time::Duration};

const HEARTBEAT_SECONDS: u32 = 30;

/// One FIX session, across any number of connections and gateways. Its first logon resets the
/// sequence numbers. Its methods are those of [`SessionState`](crate::SessionState).
///
/// Reports have timestamps in whole milliseconds. FIX does not tell the `firm` and `order_deadline`
/// of [`SessionEvent::LoggedIn`], which are zero.
#[derive(Debug)]
pub struct FixSessionState {
    options: SessionOptions,
    connection: Option<Connection>,
    /// The next timer of the connection, or the next attempt. `None` while the session is stopped.
    deadline: Option<u64>,
    /// The next inbound and outbound numbers, once a logon has succeeded.
    numbers: Option<(u32, u32)>,
    /// A logon's `SendingTime` must exceed the request ids so far, which count microseconds.
    min_logon_time: Timestamp,
    ledger: Ledger,
    output: Output,
    commands: CommandQueue,
    backoff: Backoff,
    random: Pcg32,
    rotation: GatewayRotation,
    /// Unix time minus the caller's time, modulo 2^64.
    wall_time_offset: u64,
}

impl FixSessionState {
    /// Creates a stopped session. `options.gateways` holds FIX addresses.
    pub fn new(
        options: SessionOptions,
        partition_count: u16,
        now: u64,
        wall_time: Timestamp,
    ) -> Self {
        let mut random = Pcg32::seed_from_u64(options.seed);
        Self {
            connection: None,
            deadline: None,
            numbers: None,
            min_logon_time: Timestamp(0),
            ledger: Ledger::new(partition_count),
            output: Output::default(),
            commands: CommandQueue::default(),
            backoff: Backoff::default(),
            rotation: GatewayRotation::new(&options, &mut random),
            wall_time_offset: wall_time.0.wrapping_sub(now),
            random,
            options,
        }
    }

    /// Starts logging on, if the session is stopped.
    pub fn connect(&mut self, now: u64) {
        if self.deadline.is_none() {
            self.start_logon(now);
        }
    }

    /// Closes the connection without a logout and stops, with no event.
    pub fn disconnect(&mut self) {
        self.flush_output();
        self.deadline = None;
        if let Some(connection) = self.connection.take() {
            self.commands.close(connection.id);
            self.ledger.mark_in_doubt();
            self.min_logon_time =
                Timestamp(connection.get_next_request_id().0 * 1000 + MILLISECOND);
            if self.numbers.is_some() || connection.login_time.is_some() {
                let link = connection.link;
                self.numbers = Some((link.get_next_inbound(), link.get_next_outbound()));
            }
        }
    }

    /// Sends a logout. A session that is not logged in stops at once, with no event.
    pub fn log_out(&mut self, now: u64) {
        self.set_time(now);
        match self.connection.as_mut().filter(|connection| connection.login_time.is_some()) {
            Some(Connection { is_logging_out: true, .. }) => {}
            Some(connection) => {
                connection.is_logging_out = true;
                connection.link.send_logout(&mut self.output, "");
                connection.await_response(now, &self.options);
                self.deadline = Some(now);
            }
            None => self.disconnect(),
        }
    }

    /// Queues a request on the current connection.
    pub fn send(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
    ) -> Result<SentRequest, SendError> {
        self.ledger.prefetch_state();
        self.set_time(now);
        let is_logged_in = self.is_logged_in();
        let connection = self.connection.as_mut().filter(|_| is_logged_in);
        let connection = connection.ok_or(SendError::Disconnected)?;
        if self.ledger.outstanding_count >= self.options.max_outstanding_count {
            return Err(SendError::TooManyOutstanding(self.options.max_outstanding_count));
        }
        let sending_time = Timestamp(self.output.wall_time.0 / MILLISECOND * MILLISECOND);
        // The venue advances its ids only for a request that is sent.
        let (mut request_ids, number) =
            (connection.request_ids, connection.link.get_next_outbound());
        request_ids.add_request(number, sending_time);
        let request = Request { request_id: request_ids.get_id(number), symbol, action };
        let sent = self.ledger.send_request(
            &mut connection.link,
            &mut self.output,
            request,
            connection.id.0,
        )?;
        connection.request_ids = request_ids;
        connection.await_response(now, &self.options);
        self.deadline = self.deadline.min(connection.timeout.map(|timeout| timeout.get_deadline()));
        Ok(sent)
    }

    /// Returns whether [`send`](Self::send) can succeed.
    pub fn is_logged_in(&self) -> bool {
        let connection = self.connection.as_ref();
        connection
            .is_some_and(|connection| connection.login_time.is_some() && !connection.is_logging_out)
    }

    /// Returns whether the session has every report from before its logon, and no gap.
    pub fn is_replay_complete(&self) -> bool {
        let connection = self.connection.as_ref().filter(|_| self.is_logged_in());
        connection
            .is_some_and(|connection| connection.is_replay_complete && !connection.link.has_gap())
    }

    /// Returns the gateway in use, or the next to be tried.
    pub fn get_gateway(&self) -> SocketAddr {
        self.rotation.get_gateway(&self.options)
    }

    /// Returns the number of requests without an outcome, except those acknowledged as unknown.
    pub fn get_outstanding_count(&self) -> usize {
        self.ledger.outstanding_count + self.ledger.unknown_outcomes.get_count()
    }

    /// See [`SessionState::acknowledge_unknown_outcome`](crate::SessionState::acknowledge_unknown_outcome).
    pub fn acknowledge_unknown_outcome(&mut self, request_id: lotus_types::RequestId) {
        self.ledger.unknown_outcomes.acknowledge_request(request_id);
    }

    fn set_time(&mut self, now: u64) {
        self.output.now = now;
        self.output.wall_time = Timestamp(now.wrapping_add(self.wall_time_offset));
    }

    fn flush_output(&mut self) {
        if let Some(connection) = self.connection.as_ref().filter(|_| !self.output.bytes.is_empty())
        {
            self.commands.send_with(connection.id, |bytes| bytes.append(&mut self.output.bytes));
        }
    }

    fn start_logon(&mut self, now: u64) {
        self.set_time(now);
        self.output.wall_time = self.output.wall_time.max(self.min_logon_time);
        let epoch = self.output.wall_time.0 / MILLISECOND * 1000;
        let credentials = self.options.credentials;
        let ids = [&credentials.session.to_string(), VENUE_COMP_ID]
            .map(|id| CompId::from(id).expect("both names are short"));
        let (next_inbound, next_outbound) = self.numbers.unwrap_or((1, 1));
        let mut link = Link::new(ids, next_inbound, next_outbound, HEARTBEAT_SECONDS, now);
        link.discard_skipped_messages();
        link.send_message(&mut self.output, message_type::LOGON, |writer| {
            writer
                .put_value(tag::ENCRYPT_METHOD, 0_u32)
                .put_value(tag::HEART_BT_INT, HEARTBEAT_SECONDS);
            writer.put_optional(tag::RESET_SEQ_NUM_FLAG, self.numbers.is_none().then_some(true));
            let SessionOptions { cancel_on_disconnect, disconnect_grace_period, .. } = self.options;
            writer
                .put_optional(tag::CANCEL_ON_DISCONNECT, (!cancel_on_disconnect).then_some(false));
            writer.put_optional(
                tag::DISCONNECT_GRACE_PERIOD,
                disconnect_grace_period.map(|period| period.as_secs()),
            );
            writer.put_text(tag::PASSWORD, credentials.secret.expose_hex());
        });
        let timeout_ns = self.backoff.scale_timeout(convert_to_ns(self.options.login_timeout));
        let timeout = Timeout::start(now, timeout_ns);
        self.deadline = Some(timeout.get_deadline());
        self.connection = Some(Connection {
            id: self.commands.connect(self.get_gateway()),
            link,
            request_ids: RequestIds::new(next_outbound, epoch),
            login_time: None,
            is_logging_out: false,
            is_replay_complete: false,
            timeout: Some(timeout),
        });
    }

    fn handle_message(
        &mut self,
        message: &Message,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        let gateway = self.get_gateway();
        let Some(connection) = &mut self.connection else { return Ok(()) };
        if connection.login_time.is_some() {
            connection.handle_message(&mut self.output, message, &mut self.ledger, events)?;
        } else {
            connection.handle_logon(&mut self.output, message)?;
            let (firm, order_deadline) = (FirmId(0), Duration::ZERO);
            let partition_count = self.ledger.get_partition_count();
            events.push(SessionEvent::LoggedIn { gateway, firm, partition_count, order_deadline });
        }
        connection.timeout = None;
        if self.ledger.outstanding_count > 0 || connection.is_logging_out {
            connection.await_response(self.output.now, &self.options);
        }
        Ok(())
    }

    fn end_connection(
        &mut self,
        now: u64,
        reason: DisconnectReason,
        events: &mut Vec<SessionEvent>,
    ) {
        let Some(Connection { login_time, is_logging_out, .. }) = self.connection else { return };
        self.disconnect();
        let gateway = self.get_gateway();
        self.rotation.select_next_gateway(&self.options);
        if is_logging_out || reason.is_permanent() {
            return events.push(SessionEvent::Stopped(reason));
        }
        events.push(SessionEvent::Disconnected { gateway, reason });
        let uptime_ns = login_time.map_or(0, |time| now.saturating_sub(time));
        let max_backoff_ns = convert_to_ns(self.options.max_backoff);
        let delay_ns = self.backoff.record_failure(uptime_ns, max_backoff_ns, &mut self.random);
        self.deadline = Some(now + delay_ns);
    }

    fn is_current(&self, id: ConnectionId) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.id == id)
    }

    fn check_timers(&mut self, events: &mut Vec<SessionEvent>) {
        let Some(connection) = &mut self.connection else { return };
        let unknown_outcomes = &self.ledger.unknown_outcomes;
        let result = unknown_outcomes.check_deadline(self.output.now);
        match result.and_then(|()| connection.check_timers(&mut self.output)) {
            Ok(deadline) => {
                self.deadline =
                    Some(deadline.min(unknown_outcomes.get_deadline().unwrap_or(u64::MAX)));
            }
            Err(reason) => self.end_connection(self.output.now, reason, events),
        }
    }
}

impl StateMachine for FixSessionState {
    type Event = SessionEvent;

    fn handle_input(
        &mut self,
        now: u64,
        id: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<SessionEvent>,
    ) -> usize {
        self.ledger.prefetch_state();
        self.set_time(now);
        let mut offset = 0;
        while self.is_current(id) {
            let (length, result) = match split_frame(&bytes[offset..]) {
                Frame::Incomplete => {
                    self.check_timers(events);
                    return offset;
                }
                Frame::Garbled(length) => (length, Ok(())),
                Frame::TooLong => (0, Err(DisconnectReason::UnexpectedMessage("BodyLength"))),
                Frame::Message(message) => {
                    (message.get_bytes().len(), self.handle_message(&message, events))
                }
            };
            offset += length;
            if let Err(reason) = result {
                self.end_connection(now, reason, events);
            }
        }
        bytes.len()
    }

    fn handle_close(&mut self, now: u64, id: ConnectionId, events: &mut Vec<SessionEvent>) {
        if self.is_current(id) {
            self.end_connection(now, DisconnectReason::Closed, events);
        }
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        if self.deadline.is_some_and(|deadline| now >= deadline) {
            self.set_time(now);
            match self.connection {
                Some(_) => self.check_timers(events),
                None => self.start_logon(now),
            }
        }
    }

    fn get_next_deadline(&self) -> Option<u64> {
        self.deadline
    }

    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        self.connection.is_none().then_some(match self.ledger.outstanding_count {
            0 => ReconnectPriority::Idle,
            _ => ReconnectPriority::Busy,
        })
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.flush_output();
        self.commands.drain(execute);
    }
}
