//! A subscriber's connection to one node: login, heartbeats and failure detection.

use super::SubscriberOptions;
use crate::{
    ConnectionId, DisconnectReason,
    machine::{CommandQueue, MILLISECOND, convert_to_ns},
    retry::{Backoff, STEP_COUNT},
};
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION};
use lotus_types::{PartitionId, SessionId};
use rand::Rng;
use std::{collections::BTreeMap, net::SocketAddr};

/// A connection without channels stays open this long, since channels visit several replicas
/// during an election.
const UNUSED_TIMEOUT_NS: u64 = 1000 * MILLISECOND;
/// The second tick after an input is the first after a whole tick of silence.
const FIRST_SILENT_TICK: u64 = 2;

#[derive(Debug)]
struct Connection {
    id: ConnectionId,
    connect_time: u64,
    /// When the login was accepted, and the heartbeat interval in nanoseconds.
    login: Option<(u64, u64)>,
    last_heartbeat_time: u64,
    last_used_time: u64,
    /// Ticks since the last input. Counting ticks instead of time makes a stall of the client cost
    /// one tick.
    silent_tick_count: u64,
    /// The `Subscribe`s of each channel that have no reply yet. Replies come in order, and only the
    /// one to a channel's latest request may affect it.
    unanswered_counts: BTreeMap<PartitionId, u32>,
    /// The fields of the previous message, if it was a `DropCopy`.
    copy_header: Option<CopyHeader>,
}

#[derive(Debug)]
pub(super) struct Link {
    pub address: SocketAddr,
    connection: Option<Connection>,
    backoff: Backoff,
    retry_time: u64,
    /// Whether the last connection failed before its login, and none has logged in since.
    has_failed_login: bool,
}

impl Link {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            connection: None,
            backoff: Backoff::default(),
            retry_time: 0,
            has_failed_login: false,
        }
    }

    pub fn get_connection(&self) -> Option<ConnectionId> {
        self.connection.as_ref().map(|connection| connection.id)
    }

    pub fn is_logged_in(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.login.is_some())
    }

    /// Returns whether the node has sent nothing for a whole tick.
    pub fn is_silent(&self) -> bool {
        self.connection
            .as_ref()
            .is_some_and(|connection| connection.silent_tick_count >= FIRST_SILENT_TICK)
    }

    /// Returns whether the link is connected or may connect.
    pub fn is_available(&self, now: u64) -> bool {
        now >= self.retry_time
    }

    /// Returns whether the link is available, and its last login attempt has not failed.
    pub fn is_reachable(&self, now: u64) -> bool {
        self.is_available(now) && !self.has_failed_login
    }

    /// Connects and sends the login, unless the link is connected.
    pub fn connect(&mut self, now: u64, options: &SubscriberOptions, commands: &mut CommandQueue) {
        if self.connection.is_some() {
            return;
        }
        let id = commands.connect(self.address);
        let (session, secret) = (options.credentials.session, options.credentials.secret);
        let protocol_version = PROTOCOL_VERSION;
        let login = match options.is_drop_copy {
            true => ClientMessage::DropCopyLogin { protocol_version, session, secret },
            false => ClientMessage::FeedLogin { protocol_version, session, secret },
        };
        commands.send(id, &login);
        self.connection = Some(Connection {
            id,
            connect_time: now,
            login: None,
            last_heartbeat_time: now,
            last_used_time: now,
            silent_tick_count: 0,
            unanswered_counts: BTreeMap::new(),
            copy_header: None,
        });
    }

    pub fn record_login(&mut self, now: u64, heartbeat_interval_ms: u32) {
        self.has_failed_login = false;
        if let Some(connection) = &mut self.connection {
            connection.login = Some((now, u64::from(heartbeat_interval_ms) * MILLISECOND));
        }
    }

    /// Sends a channel's request, unless the link is not logged in.
    pub fn send_request(&mut self, request: &ClientMessage, commands: &mut CommandQueue) {
        if let Some(connection) = self.connection.as_mut().filter(|other| other.login.is_some()) {
            if let ClientMessage::Subscribe { partition, .. } = *request {
                *connection.unanswered_counts.entry(partition).or_default() += 1;
            }
            commands.send(connection.id, request);
        }
    }

    /// Counts a reply to a `Subscribe` of `partition`. Returns how many remain unanswered, or `None`
    /// if there was none to answer.
    pub fn record_reply(&mut self, partition: PartitionId) -> Option<u32> {
        let count = self.connection.as_mut()?.unanswered_counts.get_mut(&partition)?;
        *count = count.checked_sub(1)?;
        Some(*count)
    }

    pub fn replace_copy_header(&mut self, header: Option<CopyHeader>) -> Option<CopyHeader> {
        std::mem::replace(&mut self.connection.as_mut()?.copy_header, header)
    }

    pub fn record_input(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.silent_tick_count = 0;
        }
    }

    /// Runs every `tick_ns`, a [`STEP_COUNT`]th of the silence timeout. `is_used` says whether the
    /// subscriber expects anything from this node.
    pub fn handle_tick(
        &mut self,
        now: u64,
        tick_ns: u64,
        is_used: bool,
        commands: &mut CommandQueue,
    ) -> Result<(), DisconnectReason> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        connection.silent_tick_count += 1;
        let Some((login_time, heartbeat_interval_ns)) = connection.login else {
            let is_expired = connection.silent_tick_count > self.backoff.scale_timeout(STEP_COUNT);
            return if is_expired { Err(DisconnectReason::LoginTimeout) } else { Ok(()) };
        };
        let round_trip_tick_count = login_time.saturating_sub(connection.connect_time) / tick_ns;
        // The login may have been slow because the client stalled, so its effect is bounded.
        if connection.silent_tick_count > STEP_COUNT + round_trip_tick_count.min(8 * STEP_COUNT) {
            return Err(DisconnectReason::ResponseTimeout);
        }
        if is_used {
            connection.last_used_time = now;
        } else if now >= connection.last_used_time + UNUSED_TIMEOUT_NS {
            self.backoff = Backoff::default();
            self.close(commands);
            return Ok(());
        }
        let is_due = now + tick_ns >= connection.last_heartbeat_time + heartbeat_interval_ns;
        if connection.silent_tick_count == FIRST_SILENT_TICK || is_due {
            connection.last_heartbeat_time = now;
            commands.send(connection.id, &ClientMessage::Heartbeat { client_time: now });
        }
        Ok(())
    }

    /// Closes the connection and makes the link unavailable for a backoff period.
    pub fn record_failure(
        &mut self,
        now: u64,
        options: &SubscriberOptions,
        random: &mut impl Rng,
        commands: &mut CommandQueue,
    ) {
        let login = self.connection.as_ref().and_then(|connection| connection.login);
        self.has_failed_login = login.is_none();
        let uptime_ns = login.map_or(0, |(login_time, _)| now.saturating_sub(login_time));
        let max_backoff_ns = convert_to_ns(options.max_backoff);
        self.retry_time = now + self.backoff.record_failure(uptime_ns, max_backoff_ns, random);
        self.close(commands);
    }

    pub fn close(&mut self, commands: &mut CommandQueue) {
        if let Some(connection) = self.connection.take() {
            commands.close(connection.id);
        }
    }
}

/// The fields of a `DropCopy` message.
pub(super) type CopyHeader = (u64, SessionId, Option<Box<lotus_types::OrderNames>>);
