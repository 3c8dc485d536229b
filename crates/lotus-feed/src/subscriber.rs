//! The process behind one connection to the feed port.
//!
//! It pulls from the publishers only while its socket has capacity, and runs at most one background job
//! of each kind, so a slow or greedy subscriber costs the venue a bounded amount.

use super::FeedServer;
use super::backpressure::Backpressure;
use super::channel::Channel;
use super::cursor::{Cursor, Encoding, Wait};
use super::snapshot::{Chunks, encode_snapshot};
use lotus_access::{Connection, Grant, Logout, authenticate};
use lotus_partition::{HistoryError, Partition};
use lotus_placement::Layout;
use lotus_protocol::{
    ClientMessage, DAY_START_NUMBER, LogoutReason, ServerMessage, SubscribeRejectReason,
};
use lotus_runtime::{Context, ExitReason, Job, JobQueue, Outcome, Process, Socket, Time, Waker};
use lotus_types::{FirmId, PartitionId, Secret, SessionId, Symbol};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How often an idle channel gets a heartbeat.
const CHANNEL_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
const MESSAGES_PER_ACTIVATION: usize = 64;
/// Further snapshot requests are rejected.
const MAX_QUEUED_SNAPSHOTS: usize = 4096;

type SnapshotJob = Job<Result<Chunks, HistoryError>>;

pub(super) struct Subscriber {
    server: Rc<FeedServer>,
    connection: Rc<Connection>,
    /// `None` before the login.
    grant: Option<Grant>,
    /// The firm whose reports the channels carry instead of market data.
    drop_copy_firm: Option<FirmId>,
    /// `None` before the login.
    sent_layout: Option<Arc<Layout>>,
    protocol_version: u16,
    channels: BTreeMap<PartitionId, Channel>,
    snapshot_requests: VecDeque<(Rc<Partition>, Option<Symbol>)>,
    snapshot_job: Option<(Rc<Partition>, SnapshotJob)>,
    snapshot_chunks: Chunks,
    backpressure: Backpressure,
    next_heartbeat_time: Time,
}

impl Subscriber {
    pub fn new(server: Rc<FeedServer>, socket: Socket, now: Time) -> Self {
        Self {
            connection: Rc::new(Connection::new(
                socket,
                now,
                server.options.session_heartbeat_interval,
            )),
            server,
            grant: None,
            drop_copy_firm: None,
            protocol_version: 0,
            sent_layout: None,
            channels: BTreeMap::new(),
            snapshot_requests: VecDeque::new(),
            snapshot_job: None,
            snapshot_chunks: Chunks::default(),
            backpressure: Backpressure::default(),
            next_heartbeat_time: now,
        }
    }

    fn handle_client_message(
        &mut self,
        message: ClientMessage,
        context: &Context<Self>,
    ) -> Result<(), Logout> {
        let now = context.get_time();
        match (self.grant.is_some(), message) {
            (false, ClientMessage::FeedLogin { protocol_version, session, secret }) => {
                self.log_in(protocol_version, session, &secret)?;
            }
            (false, ClientMessage::DropCopyLogin { protocol_version, session, secret }) => {
                self.drop_copy_firm = Some(self.log_in(protocol_version, session, &secret)?);
            }
            (_, ClientMessage::Logout) => return Err(LogoutReason::Requested.into()),
            (false, _) => return Err(Logout::for_unexpected_message("FeedLogin")),
            (true, ClientMessage::Heartbeat { client_time }) => {
                self.connection
                    .send(&ServerMessage::Heartbeat { client_time, gateway_time: now.0 });
            }
            (true, ClientMessage::Subscribe { partition, from_number, count }) => {
                if let Err(reason) =
                    self.subscribe(partition, from_number, count, context.get_waker())
                {
                    self.channels.remove(&partition);
                    self.connection.send(&ServerMessage::SubscribeRejected { partition, reason });
                }
            }
            (true, ClientMessage::SnapshotRequest { partition, symbol }) => {
                let has_capacity = self.snapshot_requests.len() < MAX_QUEUED_SNAPSHOTS;
                let hosted = self.find_current_partition(partition);
                match hosted.and_then(|hosted| {
                    has_capacity.then_some(hosted).ok_or(SubscribeRejectReason::Unavailable)
                }) {
                    Ok(hosted) => self.snapshot_requests.push_back((hosted, symbol)),
                    Err(reason) => self
                        .connection
                        .send(&ServerMessage::SubscribeRejected { partition, reason }),
                }
            }
            (true, _) => {
                return Err(Logout::for_unexpected_message(
                    "Subscribe, SnapshotRequest, Heartbeat or Logout",
                ));
            }
        }
        Ok(())
    }

    fn log_in(
        &mut self,
        protocol_version: u16,
        session: SessionId,
        secret: &Secret,
    ) -> Result<FirmId, Logout> {
        let firm = authenticate(&self.server.logins, protocol_version, session, secret)?;
        self.connection.socket.set_authenticated(session.0);
        self.grant = Some(self.server.logins.create_grant(session));
        self.protocol_version = protocol_version;
        self.accept_login();
        Ok(firm)
    }

    fn accept_login(&mut self) {
        let FeedServer { peers, options, .. } = &*self.server;
        self.connection.send(&ServerMessage::FeedLoginAccepted {
            partition_count: peers.get_placement().get_group_count() as u16,
            heartbeat_interval_ms: options.session_heartbeat_interval.as_millis() as u32,
        });
        self.server.send_directory(&self.connection, &mut self.sent_layout);
    }

    fn find_current_partition(
        &self,
        id: PartitionId,
    ) -> Result<Rc<Partition>, SubscribeRejectReason> {
        let partition = self.server.find_partition(id).ok_or(SubscribeRejectReason::NotHosted)?;
        partition.is_current().then(|| partition.clone()).ok_or(SubscribeRejectReason::Unavailable)
    }

    fn subscribe(
        &mut self,
        id: PartitionId,
        from_number: u64,
        count: u64,
        waker: Waker,
    ) -> Result<(), SubscribeRejectReason> {
        let partition = self.find_current_partition(id)?;
        let next_number =
            partition.access_ledger(|ledger| match (from_number, self.drop_copy_firm) {
                (0, None) => ledger.feed_number + 1,
                (0, Some(firm)) => ledger.sessions.count_firm_reports(firm) + 1,
                (DAY_START_NUMBER, None) => {
                    ledger.trading_day.get_last_boundary().map_or(0, |last| last.feed_number) + 1
                }
                (DAY_START_NUMBER, Some(firm)) => {
                    ledger.sessions.count_earlier_firm_reports(firm) + 1
                }
                _ => from_number,
            });
        let next_number = next_number.ok_or(SubscribeRejectReason::Unavailable)?;
        let end_number = if count == 0 { u64::MAX } else { next_number.saturating_add(count) };
        self.connection.send(&ServerMessage::Subscribed { partition: id, next_number });
        // A running job is kept, so that a subscriber cannot start more by subscribing again.
        let previous = self.channels.remove(&id).map(|channel| channel.cursor);
        let mut cursor = (previous.filter(|cursor| Rc::ptr_eq(&cursor.partition, &partition)))
            .unwrap_or_else(|| match self.drop_copy_firm {
                Some(firm) => Cursor::for_drop_copy(partition, firm, waker),
                None => Cursor::new(partition, Encoding::Native),
            });
        cursor.position = next_number;
        self.channels.insert(
            id,
            Channel {
                cursor,
                end_number,
                has_sent: false,
                knows_generations: self.protocol_version >= 2,
            },
        );
        Ok(())
    }

    /// Sends what is ready, and returns whether more is.
    fn send_output(&mut self, context: &Context<Self>) -> Result<bool, ExitReason> {
        let (serial, waker) = (context.get_address().get_id().serial, context.get_waker());
        let (mut has_more, mut needs_history) = (false, None);
        for (&id, channel) in &mut self.channels {
            match channel.send_messages(&self.connection, serial, &waker)? {
                Wait::Nothing => has_more = true,
                Wait::Wakeup | Wait::Unavailable | Wait::Forked(_) => {}
                Wait::History => needs_history = needs_history.or(Some(id)),
            }
        }
        let has_job = self.channels.values().any(|channel| channel.cursor.has_job());
        if let Some(id) = needs_history.filter(|_| !has_job) {
            self.channels
                .entry(id)
                .and_modify(|channel| channel.cursor.start_job(channel.end_number, waker));
        }
        self.channels.retain(|_, channel| channel.cursor.position < channel.end_number);
        Ok(self.send_snapshot(context)? || has_more)
    }

    fn send_snapshot(&mut self, context: &Context<Self>) -> Result<bool, ExitReason> {
        if let Some((partition, job)) = &self.snapshot_job {
            let Some(result) = job.try_take() else { return Ok(false) };
            self.snapshot_chunks = partition.unwrap_job_result(result)?;
            self.snapshot_job = None;
        }
        if let Some(chunk) = self.snapshot_chunks.0.pop_front() {
            let _ = self.connection.socket.write_with(|output| output.extend_from_slice(&chunk));
            return Ok(true);
        }
        let Some((partition, symbol)) = self.snapshot_requests.pop_front() else {
            return Ok(false);
        };
        let id = partition.id;
        let Some(history) = partition.capture_history() else {
            let reason = SubscribeRejectReason::Unavailable;
            self.connection.send(&ServerMessage::SubscribeRejected { partition: id, reason });
            return Ok(true);
        };
        let encode = move || encode_snapshot(&history, id, symbol);
        let job = context.get_system().spawn_job(JobQueue::Feed, context.get_waker(), encode);
        self.snapshot_job = Some((partition, job));
        Ok(false)
    }

    fn send_heartbeats(&mut self, now: Time) {
        if now < self.next_heartbeat_time
            || !self.backpressure.poll_capacity(&self.connection.socket, now)
        {
            return;
        }
        self.next_heartbeat_time = now + CHANNEL_HEARTBEAT_INTERVAL;
        for (&partition, channel) in &mut self.channels {
            if !std::mem::take(&mut channel.has_sent) {
                let (next_number, is_current) =
                    (channel.cursor.position, channel.cursor.partition.is_current());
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
}

impl Process for Subscriber {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.connection.socket.set_waker(context.get_waker());
        self.handle_wakeup(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (connection, now) = (self.connection.clone(), context.get_time());
        if self.grant.as_ref().is_some_and(|grant| !self.server.logins.is_current(grant)) {
            return Err(connection.log_out(LogoutReason::Revoked.into()));
        }
        if self.sent_layout.is_some() {
            self.server.send_directory(&connection, &mut self.sent_layout);
        }
        let mut has_more = connection
            .read_messages(now, MESSAGES_PER_ACTIVATION, |message, _| {
                self.handle_client_message(message, context)
            })
            .map_err(|logout| connection.log_out(logout))?;
        if connection.socket.is_closed() {
            return Err(ExitReason::Normal);
        }
        if self.backpressure.poll_capacity(&connection.socket, now) {
            has_more |= self.send_output(context)?;
        }
        context.set_timer(self.check_timeouts(now).map_err(|logout| connection.log_out(logout))?);
        if has_more {
            // A timer in the past fires in the next turn, after the sockets were served.
            context.set_timer(now);
        } else if !self.channels.is_empty() {
            context.set_timer(self.next_heartbeat_time.max(now + CHANNEL_HEARTBEAT_INTERVAL / 4));
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)?;
        self.send_heartbeats(context.get_time());
        Ok(())
    }

    fn terminate(&mut self, _: &ExitReason, context: &mut Context<Self>) {
        let serial = context.get_address().get_id().serial;
        for partition in self.server.partitions.list_partitions() {
            let _ = partition.publisher.call(|publisher, _| publisher.remove_subscriber(serial));
        }
    }
}
