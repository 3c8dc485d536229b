//! The process behind one connection to the feed port.
//!
//! It reads its channels only while its socket has capacity, and awaits at most one task of each
//! kind, so a slow or greedy subscriber costs the feed thread a bounded amount.

use super::FeedServer;
use super::backpressure::Backpressure;
use super::channel::Channel;
use super::cursor::{Cursor, Encoding, Wait};
use super::group_cursor::find_start_numbers;
use super::history::{
    Account, Failure, SnapshotFormat, SnapshotProgress, SnapshotReader, SnapshotRequest,
    TradeSelection,
};
use super::subscription::Subscription;
use lotus_access::{Connection, Logout, authenticate_with_table};
use lotus_placement::Layout;
use lotus_protocol::{
    ClientMessage, DAY_START_NUMBER, LogoutReason, ServerMessage, SubscribeRejectReason,
};
use lotus_runtime::{Context, ExitReason, Outcome, Process, Socket, Time, Waker};
use lotus_types::{FirmId, LoginRoles, PartitionId, RiskGroupId, Secret, SessionId};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How often an idle channel gets a heartbeat.
const CHANNEL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
/// How often a connection without a subscription checks its login and the placement.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MESSAGES_PER_ACTIVATION: usize = 64;
/// Further snapshot requests are rejected.
const MAX_QUEUED_SNAPSHOTS: usize = 4096;

/// A `Subscribe` that waits for the scheduler to publish its stream. Later input stays unread.
struct PendingSubscription {
    cursor: Cursor,
    from_number: u64,
    count: u64,
    generation_id: lotus_types::GenerationId,
}

pub(super) struct Subscriber {
    server: Rc<FeedServer>,
    connection: Rc<Connection>,
    /// `None` before the login.
    grant: Option<crate::grant::CachedGrant>,
    firm: FirmId,
    roles: LoginRoles,
    /// The only group whose drop copies it gets, if there is one.
    risk_group: RiskGroupId,
    encoding: Encoding,
    /// `None` before the login.
    sent_layout: Option<(Arc<Layout>, bool)>,
    subscriptions: BTreeMap<PartitionId, Subscription>,
    pending_subscription: Option<PendingSubscription>,
    snapshot_requests: VecDeque<SnapshotRequest>,
    snapshot: Option<SnapshotReader>,
    backpressure: Backpressure,
    next_heartbeat_time: Time,
    /// Whether messages may be unsent for which no wakeup will come.
    has_backlog: bool,
}

impl Subscriber {
    pub fn new(server: Rc<FeedServer>, socket: Socket, now: Time) -> Self {
        Self {
            connection: Rc::new(Connection::new(
                socket,
                now,
                server.options.venue.session_heartbeat_interval,
            )),
            server,
            grant: None,
            firm: FirmId(0),
            roles: LoginRoles::NONE,
            risk_group: RiskGroupId::NONE,
            encoding: Encoding::Native,
            sent_layout: None,
            subscriptions: BTreeMap::new(),
            pending_subscription: None,
            snapshot_requests: VecDeque::new(),
            snapshot: None,
            backpressure: Backpressure::default(),
            next_heartbeat_time: now,
            has_backlog: false,
        }
    }

    /// Returns whether more input may be waiting.
    fn read_input(&mut self, context: &Context<Self>) -> Result<bool, Logout> {
        let connection = self.connection.clone();
        for _ in 0..MESSAGES_PER_ACTIVATION {
            let pending = &mut self.pending_subscription;
            if let Some(pending) = pending.take_if(|pending| {
                !pending.cursor.is_starting(pending.from_number == DAY_START_NUMBER)
            }) {
                self.start_subscription(pending);
            }
            if self.pending_subscription.is_some()
                || !connection.read_messages(context.get_time(), 1, |message, _| {
                    self.handle_client_message(message, context)
                })?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn handle_client_message(
        &mut self,
        message: ClientMessage,
        context: &Context<Self>,
    ) -> Result<(), Logout> {
        let now = context.get_time();
        if !matches!(message, ClientMessage::Heartbeat { .. }) {
            self.server.receive_output();
        }
        match (self.grant.is_some(), message) {
            (false, ClientMessage::FeedLogin { protocol_version, session, secret }) => {
                self.log_in(protocol_version, session, &secret, LoginRoles::MARKET_DATA)?;
            }
            (false, ClientMessage::DropCopyLogin { protocol_version, session, secret }) => {
                self.log_in(protocol_version, session, &secret, LoginRoles::DROP_COPY)?;
                self.encoding = Encoding::DropCopy(self.firm);
            }
            (_, ClientMessage::Logout) => return Err(LogoutReason::Requested.into()),
            (false, _) => return Err(Logout::for_unexpected_message("FeedLogin")),
            (true, ClientMessage::Heartbeat { client_time }) => {
                self.connection
                    .send(&ServerMessage::Heartbeat { client_time, gateway_time: now.0 });
            }
            (true, ClientMessage::NameRequest { symbol, .. }) => {
                self.connection.send(&ServerMessage::describe_symbol(symbol));
            }
            (true, ClientMessage::Subscribe { partition, from_number, count, generation_id }) => {
                self.subscriptions.remove(&partition);
                self.pending_subscription = self.find_current_channel(partition).map(|channel| {
                    let cursor =
                        Cursor::new(&self.server, channel, self.encoding, context.get_waker());
                    PendingSubscription { cursor, from_number, count, generation_id }
                });
            }
            (true, ClientMessage::SnapshotRequest { partition, symbol }) => {
                if !self.roles.has_any(LoginRoles::MARKET_DATA) {
                    let text = format_args!("SnapshotRequest needs the role market-data");
                    return Err(Logout::with_text(LogoutReason::NotPermitted, text));
                }
                self.queue_snapshot(SnapshotRequest {
                    partition,
                    format: SnapshotFormat::Native,
                    symbol,
                    time: now,
                });
            }
            (true, ClientMessage::TradePageRequest { partition, day_number, cursor })
                if self.encoding == Encoding::DropCopy(self.firm) =>
            {
                let Self { firm, risk_group, .. } = *self;
                let format =
                    SnapshotFormat::Trades(TradeSelection { firm, risk_group, day_number, cursor });
                self.queue_snapshot(SnapshotRequest { partition, format, symbol: None, time: now });
            }
            (true, _) => {
                return Err(Logout::for_unexpected_message(
                    "Subscribe, SnapshotRequest, Heartbeat or Logout, or after DropCopyLogin TradePageRequest",
                ));
            }
        }
        Ok(())
    }

    fn queue_snapshot(&mut self, request: SnapshotRequest) {
        if self.snapshot_requests.len() >= MAX_QUEUED_SNAPSHOTS {
            self.reject_request(request.partition, SubscribeRejectReason::Unavailable);
        } else if self.find_current_channel(request.partition).is_some() {
            self.snapshot_requests.push_back(request);
        }
    }

    fn log_in(
        &mut self,
        protocol_version: u16,
        session: SessionId,
        secret: &Secret,
        role: LoginRoles,
    ) -> Result<(), Logout> {
        let logins = self.server.get_logins();
        self.firm =
            authenticate_with_table(logins.as_deref(), protocol_version, session, secret, role)?;
        let permissions = logins.as_ref().and_then(|logins| logins.find_permissions(session));
        let permissions = permissions.expect("the session has authenticated");
        self.roles = permissions.roles;
        if role == LoginRoles::DROP_COPY {
            self.risk_group = permissions.risk_group;
        }
        self.connection.socket.set_authenticated(session.0);
        self.grant = logins.map(|logins| logins.create_grant(session).into());
        self.accept_login();
        Ok(())
    }

    fn accept_login(&mut self) {
        let options = &self.server.options;
        self.connection.send(&ServerMessage::FeedLoginAccepted {
            partition_count: options.partition_count,
            heartbeat_interval_ms: options.venue.session_heartbeat_interval.as_millis() as u32,
        });
        self.server.send_directory(&self.connection, &mut self.sent_layout);
    }

    fn reject_request(&self, partition: PartitionId, reason: SubscribeRejectReason) {
        self.connection.send(&ServerMessage::SubscribeRejected { partition, reason });
    }

    /// Rejects the request unless this node has a current replica of partition `id`.
    fn find_current_channel(&self, id: PartitionId) -> Option<&Rc<Channel>> {
        let reason = match self.server.find_channel(id) {
            Some(channel) if channel.accepts_requests() && !self.server.has_missed_records() => {
                return Some(channel);
            }
            Some(_) => SubscribeRejectReason::Unavailable,
            None => SubscribeRejectReason::NotHosted,
        };
        self.reject_request(id, reason);
        None
    }

    fn start_subscription(&mut self, pending: PendingSubscription) {
        let PendingSubscription { cursor, from_number, count, generation_id: claimed_id } = pending;
        let partition = cursor.channel.id;
        let numbers = match self.risk_group {
            RiskGroupId::NONE => (cursor.stream.get_live())
                .map(|live| [live.day_start_number, live.log.get_positions().end]),
            risk_group => find_start_numbers(&cursor, risk_group),
        };
        let numbers = numbers.filter(|_| cursor.channel.accepts_requests());
        let Some([day_start_number, first_live_number]) = numbers else {
            return self.reject_request(partition, SubscribeRejectReason::Unavailable);
        };
        let next_number = match from_number {
            0 => first_live_number,
            DAY_START_NUMBER => day_start_number,
            _ => from_number,
        };
        let end_number = if count == 0 { u64::MAX } else { next_number.saturating_add(count) };
        let generations = cursor.list_generations();
        let generation_id = generations.find_id(next_number - 1);
        if next_number == from_number && !generations.covers_position(next_number - 1, claimed_id) {
            // A replica that is behind may not know the generation yet.
            return self.reject_request(
                partition,
                match cursor.channel.is_current() {
                    true => SubscribeRejectReason::HistoryLost,
                    false => SubscribeRejectReason::Unavailable,
                },
            );
        }
        self.connection.send(&ServerMessage::Subscribed { partition, next_number, generation_id });
        let subscription = Subscription::new(cursor, self.risk_group, next_number..end_number);
        self.subscriptions.insert(partition, subscription);
    }

    /// Sends the messages that are ready, and returns whether more are.
    fn send_messages(&mut self) -> bool {
        let mut has_more = false;
        let mut is_awaiting_task =
            self.subscriptions.values().any(|subscription| subscription.cursor.is_awaiting_task());
        for subscription in self.subscriptions.values_mut() {
            let wait = subscription.send_messages(&self.connection);
            has_more |= wait == Wait::Nothing;
            if wait == Wait::History && !std::mem::replace(&mut is_awaiting_task, true) {
                subscription.cursor.request_history(Account::Firm(self.firm));
            }
        }
        self.subscriptions.retain(|_, subscription| !subscription.is_complete());
        has_more
    }

    /// Sends a part of a snapshot, and returns whether more is ready. Without `is_confirmed`, it only
    /// starts to compute the snapshot.
    fn send_snapshot(&mut self, waker: Waker, is_confirmed: bool) -> Result<bool, Logout> {
        if self.snapshot.is_none() {
            let request = self.snapshot_requests.pop_front();
            self.snapshot =
                request.map(|request| SnapshotReader::new(&self.server, request, self.firm, waker));
        }
        let Some(snapshot) = self.snapshot.as_mut().filter(|_| is_confirmed) else {
            return Ok(false);
        };
        let partition = snapshot.partition;
        match snapshot.send_chunk(&self.connection.socket) {
            Ok(SnapshotProgress::Complete) => {}
            Ok(progress) => return Ok(progress == SnapshotProgress::Incomplete),
            Err(_) if snapshot.has_started() => return Err(LogoutReason::SlowConsumer.into()),
            Err(Failure::Expired) if snapshot.is_trade_page() => {
                self.reject_request(partition, SubscribeRejectReason::Expired)
            }
            Err(Failure::HistoryLost) => {
                self.reject_request(partition, SubscribeRejectReason::HistoryLost)
            }
            Err(_) => self.reject_request(partition, SubscribeRejectReason::Unavailable),
        }
        self.snapshot = None;
        Ok(true)
    }

    fn send_heartbeats(&mut self, now: Time) {
        if now < self.next_heartbeat_time
            || !self.backpressure.poll_capacity(&self.connection.socket, now)
        {
            return;
        }
        self.next_heartbeat_time = now + CHANNEL_HEARTBEAT_INTERVAL;
        for (&partition, subscription) in &mut self.subscriptions {
            let next_number = subscription.get_next_number();
            let Subscription { cursor, has_sent, .. } = subscription;
            let is_current = cursor.channel.is_current() && !self.server.has_missed_records();
            if !std::mem::take(has_sent) || !is_current {
                self.connection.send(&ServerMessage::ChannelHeartbeat {
                    partition,
                    next_number,
                    is_current,
                });
            }
        }
    }

    /// Returns when the connection's timeouts must be checked again.
    fn check_timeouts(&self, now: Time) -> Result<Time, Logout> {
        let slow_deadline = self.backpressure.get_deadline();
        if now >= slow_deadline {
            return Err(LogoutReason::SlowConsumer.into());
        }
        self.connection.check_limits()?;
        Ok(self.connection.check_idle(now)?.min(slow_deadline))
    }

    fn serve_connection(&mut self, context: &mut Context<Self>, is_timer: bool) -> Outcome {
        let (connection, now) = (self.connection.clone(), context.get_time());
        if self.grant.as_ref().is_some_and(|grant| self.server.is_revoked(grant)) {
            return Err(connection.log_out(LogoutReason::Revoked.into()));
        }
        if self.sent_layout.is_some() {
            self.server.send_directory(&connection, &mut self.sent_layout);
        }
        let mut has_more = self.read_input(context).map_err(|logout| connection.log_out(logout))?;
        if connection.socket.is_closed() {
            return Err(ExitReason::Normal);
        }
        // Busy channels wake the connection at their own pace, which a timer's send would exceed.
        let skips_messages = !std::mem::replace(&mut self.has_backlog, true)
            && is_timer
            && self.subscriptions.values().all(|it| it.has_sent && it.cursor.channel.is_current());
        if self.backpressure.poll_capacity(&connection.socket, now) {
            let is_confirmed =
                self.grant.as_ref().is_some_and(|it| self.server.is_grant_confirmed(it));
            self.has_backlog = !is_confirmed || !skips_messages && self.send_messages();
            has_more |= is_confirmed && self.has_backlog;
            has_more |= self
                .send_snapshot(context.get_waker(), is_confirmed)
                .map_err(|logout| connection.log_out(logout))?;
        }
        context.set_timer(self.check_timeouts(now).map_err(|logout| connection.log_out(logout))?);
        if has_more {
            // A timer in the past fires in the next turn, after the sockets were served.
            context.set_timer(now);
        } else if !self.subscriptions.is_empty() || self.pending_subscription.is_some() {
            context.set_timer(self.next_heartbeat_time.max(now + CHANNEL_HEARTBEAT_INTERVAL / 4));
        } else if self.grant.is_some() {
            context.set_timer(now + IDLE_CHECK_INTERVAL);
        }
        Ok(())
    }
}

impl Process for Subscriber {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.connection.socket.set_waker(context.get_waker());
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.serve_connection(context, false)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        if context.get_time() >= self.next_heartbeat_time && !self.subscriptions.is_empty() {
            self.server.receive_report();
        }
        self.serve_connection(context, true)?;
        self.send_heartbeats(context.get_time());
        Ok(())
    }
}
