//! A market-data subscriber without I/O: it assigns channels to replicas and moves them when a
//! replica fails. All timing runs on one periodic tick.

mod channel;
mod link;
mod types;

pub use types::{
    FeedAnomaly, Snapshot, Start, SubscribeError, SubscriberEvent, SubscriberOptions, Subscription,
    TradePage,
};

use crate::{
    Command, ConnectionId, DisconnectReason, StateMachine,
    machine::{CommandQueue, convert_to_ns},
    retry::STEP_COUNT,
};
use channel::{Channel, Reaction};
use link::Link;
use lotus_protocol::{DAY_START_NUMBER, MAX_PARTITION_COUNT, ServerMessage, SubscribeRejectReason};
use lotus_types::{PartitionId, Symbol};
use rand::SeedableRng;
use rand_pcg::Pcg32;
use std::net::SocketAddr;

/// A channel moves if a node that answers heartbeats does not answer its subscription within this
/// many ticks: 2 s by default, since the reply can be queued behind other channels' retransmission.
const SUBSCRIBE_TICK_COUNT: u64 = 100;

/// A gap-free, duplicate-free stream for each subscribed channel, across replicas.
///
/// It starts connecting when it is created. Drive it through [`StateMachine`], and subscribe after
/// [`SubscriberEvent::Ready`].
#[derive(Debug)]
pub struct SubscriberState {
    options: SubscriberOptions,
    /// One per node address ever seen, starting with `options.addresses`.
    links: Vec<Link>,
    /// Indexed by partition; empty before the first login.
    channels: Vec<Channel>,
    commands: CommandQueue,
    random: Pcg32,
    unknown_keys: crate::names::UnknownKeys,
    /// The key of the last answer with a name, and whether the process means that name by it.
    pub(crate) last_name_check: Option<(Symbol, bool)>,
    /// The link that is asked for the channels, until they are known.
    bootstrap_index: Option<usize>,
    /// `None` once stopped.
    next_tick_time: Option<u64>,
}

impl crate::NameLookup for SubscriberState {
    fn request_name(&mut self, now: u64, symbol: Symbol) {
        let Some(partition_count) = self.next_tick_time.and(self.get_partition_count()) else {
            return;
        };
        // The node that has sent the key also has its name.
        let sender =
            self.channels[usize::from(symbol.get_partition(partition_count).0)].get_link_index();
        let mut indexes = sender.into_iter().chain(0..self.links.len());
        if let Some(index) = indexes.find(|&index| self.links[index].is_logged_in()) {
            let request = lotus_protocol::ClientMessage::NameRequest { symbol, name_hash: 0 };
            self.links[index].send_request(&request, &mut self.commands);
        } else if let Some(link) = self.links.iter_mut().find(|link| link.is_available(now)) {
            link.connect(now, &self.options, &mut self.commands);
        }
    }

    fn needs_name(&self, symbol: Symbol) -> bool {
        self.unknown_keys.needs_name(symbol)
    }
}

impl SubscriberState {
    /// Creates a subscriber and starts its first login.
    ///
    /// # Panics
    ///
    /// If `options.addresses` is empty.
    pub fn new(options: SubscriberOptions, now: u64) -> Self {
        assert!(!options.addresses.is_empty(), "options.addresses is empty");
        let mut subscriber = Self {
            links: options.addresses.iter().copied().map(Link::new).collect(),
            channels: Vec::new(),
            commands: CommandQueue::default(),
            random: Pcg32::seed_from_u64(options.seed),
            unknown_keys: Default::default(),
            last_name_check: None,
            bootstrap_index: Some(0),
            next_tick_time: None,
            options,
        };
        subscriber.next_tick_time = Some(now + subscriber.get_tick_ns());
        subscriber.assign_channels(now);
        subscriber
    }

    /// Returns the number of channels, once they are known.
    pub fn get_partition_count(&self) -> Option<u16> {
        self.bootstrap_index.is_none().then_some(self.channels.len() as u16)
    }

    /// Returns the number of the next message that `partition` will pass on, if it has a
    /// subscription whose position is known.
    pub fn get_next_number(&self, partition: PartitionId) -> Option<u64> {
        match self.channels.get(usize::from(partition.0))?.subscription?.start {
            Start::After(number, _) => Some(number + 1),
            Start::Number(number) => Some(number),
            Start::Live | Start::TradingDay | Start::Snapshot(_) | Start::Trades { .. } => None,
        }
    }

    /// Returns whether a replica has accepted the subscription to `partition`, and still serves it.
    pub fn is_streaming(&self, partition: PartitionId) -> bool {
        self.channels.get(usize::from(partition.0)).is_some_and(Channel::is_streaming)
    }

    /// Starts a channel's stream, replacing its earlier subscription.
    pub fn subscribe(
        &mut self,
        now: u64,
        partition: PartitionId,
        subscription: impl Into<Subscription>,
    ) -> Result<(), SubscribeError> {
        let subscription = subscription.into();
        let partition_count = (self.next_tick_time.and(self.get_partition_count()))
            .ok_or(SubscribeError::NotReady)?;
        let index = usize::from(partition.0);
        let channel = (self.channels.get(index))
            .ok_or(SubscribeError::UnknownPartition { partition, partition_count })?;
        if matches!(subscription.start, Start::Number(0 | DAY_START_NUMBER))
            || matches!(subscription.start, Start::After(number, _) if number >= DAY_START_NUMBER - 1)
        {
            return Err(SubscribeError::ZeroNumber);
        }
        if self.options.is_drop_copy && matches!(subscription.start, Start::Snapshot(_)) {
            return Err(SubscribeError::SnapshotOfDropCopy);
        } else if !self.options.is_drop_copy && matches!(subscription.start, Start::Trades { .. }) {
            return Err(SubscribeError::TradesOfFeed);
        }
        if channel.is_awaiting_snapshot() {
            return Err(SubscribeError::SnapshotInProgress(partition));
        }
        self.release_channel(index);
        self.channels[index].replace_subscription(subscription);
        self.assign_channel(now, index);
        Ok(())
    }

    /// Returns the generation of the message `number` of the channel's latest subscription. Save both,
    /// and continue with [`Start::After`].
    pub fn find_generation_id(
        &self,
        partition: PartitionId,
        number: u64,
    ) -> lotus_types::GenerationId {
        let channel = self.channels.get(usize::from(partition.0));
        channel.map(|channel| channel.generations.find_id(number)).unwrap_or_default()
    }

    /// Ends the subscription of `partition` if its snapshot is incomplete. A connection that has the
    /// request is replaced, because its reply would be taken for that of the next one.
    pub(crate) fn abandon_snapshot(&mut self, now: u64, partition: PartitionId) {
        let channel = &mut self.channels[usize::from(partition.0)];
        if !channel.is_awaiting_snapshot() || self.next_tick_time.is_none() {
            return;
        }
        let link_index = channel.get_link_index().filter(|&index| self.links[index].is_logged_in());
        (channel.subscription, channel.assignment) = (None, None);
        if let Some(link_index) = link_index {
            self.links[link_index].close(&mut self.commands);
            for channel in &mut self.channels {
                channel.assignment.take_if(|assignment| assignment.link_index == link_index);
            }
            self.assign_channels(now);
        }
    }

    /// Returns whether a subscription has no stream, or its replica owes a heartbeat's reply.
    pub(crate) fn is_awaiting_replica(&self) -> bool {
        self.channels.iter().filter(|channel| channel.subscription.is_some()).any(|channel| {
            !channel.is_streaming()
                || channel.get_link_index().is_some_and(|index| self.links[index].is_silent())
        })
    }

    fn get_tick_ns(&self) -> u64 {
        convert_to_ns(self.options.silence_timeout).div_ceil(STEP_COUNT).max(1)
    }

    fn find_link(&self, connection: ConnectionId) -> Option<usize> {
        self.links.iter().position(|link| link.get_connection() == Some(connection))
    }

    /// Starts the bootstrap login and assigns the channels that have no replica.
    fn assign_channels(&mut self, now: u64) {
        if let Some(index) = self.bootstrap_index
            && self.links[index].is_available(now)
        {
            self.links[index].connect(now, &self.options, &mut self.commands);
        }
        for index in 0..self.channels.len() {
            self.assign_channel(now, index);
        }
    }

    /// Gives an unassigned channel to its first replica that has not just failed. If there is none,
    /// the next tick starts again from the leader.
    fn assign_channel(&mut self, now: u64, index: usize) {
        let channel = &mut self.channels[index];
        let is_exhausted = !channel.is_awaiting_snapshot()
            && channel.subscription.is_none_or(|subscription| subscription.count == Some(0));
        if is_exhausted || channel.assignment.is_some() {
            return;
        }
        // If no replica is reachable they may all have moved, and any other node can say where.
        // The configured addresses may also reach them through a proxy or address translation.
        let is_reachable =
            channel.link_indexes.iter().any(|&index| self.links[index].is_reachable(now));
        let other_indexes = 0..if is_reachable { 0 } else { self.links.len() };
        let candidate =
            channel.link_indexes.iter().copied().chain(other_indexes).find(|link_index| {
                self.links[*link_index].is_available(now)
                    && !channel.failed_link_indexes.contains(link_index)
            });
        let Some(link_index) = candidate else {
            channel.failed_link_indexes.clear();
            return;
        };
        channel.assign(link_index);
        self.links[link_index].connect(now, &self.options, &mut self.commands);
        self.send_request(index);
    }

    /// Sends the channel's request if its link is logged in. Otherwise the login will.
    fn send_request(&mut self, index: usize) {
        let channel = &self.channels[index];
        if let Some((link_index, request)) = channel.get_link_index().zip(channel.create_request())
        {
            self.links[link_index].send_request(&request, &mut self.commands);
        }
    }

    /// Takes the channel from its replica, and ends the stream there.
    fn release_channel(&mut self, index: usize) {
        let channel = &self.channels[index];
        if let Some(link_index) = channel.get_link_index().filter(|_| channel.is_streaming()) {
            self.links[link_index].send_request(&channel.create_stop_request(), &mut self.commands);
        }
        self.channels[index].assignment = None;
    }

    fn move_channel(&mut self, now: u64, index: usize) {
        let channel = &mut self.channels[index];
        channel.failed_link_indexes.extend(channel.get_link_index());
        self.release_channel(index);
        self.assign_channel(now, index);
    }

    fn handle_message(
        &mut self,
        now: u64,
        link_index: usize,
        message: ServerMessage,
        events: &mut Vec<SubscriberEvent>,
    ) -> Result<(), DisconnectReason> {
        let unexpected = DisconnectReason::UnexpectedMessage(message.get_name());
        let partition_count = self.channels.len() as u16;
        let is_logged_in = self.links[link_index].is_logged_in();
        let is_drop_copy = self.options.is_drop_copy;
        let copy_header = self.links[link_index].replace_copy_header(None);
        let partition = match message {
            ServerMessage::Logout { reason, value, text } => {
                return Err(DisconnectReason::Logout { reason, value, text });
            }
            ServerMessage::FeedLoginAccepted { partition_count: count, heartbeat_interval_ms }
                if !is_logged_in
                    && (1..=MAX_PARTITION_COUNT).contains(&count)
                    && (partition_count == 0 || partition_count == count) =>
            {
                self.links[link_index].record_login(now, heartbeat_interval_ms);
                self.channels.extend((partition_count..count).map(PartitionId).map(Channel::new));
                for index in 0..self.channels.len() {
                    if self.channels[index].get_link_index() == Some(link_index) {
                        self.send_request(index);
                    }
                }
                return Ok(());
            }
            _ if !is_logged_in => return Err(unexpected),
            ServerMessage::Report(report) if copy_header.is_some() => {
                report.symbol.get_partition(partition_count)
            }
            _ if copy_header.is_some() => return Err(unexpected),
            ServerMessage::DropCopy { number, session, names } if is_drop_copy => {
                self.links[link_index].replace_copy_header(Some((
                    number,
                    session,
                    names.into_boxed(),
                )));
                return Ok(());
            }
            ServerMessage::Heartbeat { .. } => return Ok(()),
            ServerMessage::InstrumentName { symbol, name } => {
                self.unknown_keys.record_answer(now, symbol, &name);
                if !name.is_empty() {
                    self.last_name_check = Some((symbol, symbol.get_text().as_str() == name));
                }
                return Ok(());
            }
            ServerMessage::ChannelInfo { partition, addresses }
                if partition.0 < partition_count && !addresses.is_empty() =>
            {
                self.record_replicas(partition, &addresses, events);
                return Ok(());
            }
            ServerMessage::Feed(message) if !is_drop_copy => {
                message.symbol.get_partition(partition_count)
            }
            ServerMessage::SnapshotInstrument { instrument, .. } => {
                instrument.symbol.get_partition(partition_count)
            }
            ServerMessage::SnapshotOrder { symbol, .. } => symbol.get_partition(partition_count),
            ServerMessage::TradePageComplete(end) if is_drop_copy => end.partition,
            ServerMessage::DropCopySkipped { partition, .. } if is_drop_copy => partition,
            ServerMessage::Subscribed { partition, .. }
            | ServerMessage::SubscribeRejected { partition, .. }
            | ServerMessage::SnapshotComplete { partition, .. }
            | ServerMessage::GenerationStarted { partition, .. }
            | ServerMessage::ChannelHeartbeat { partition, .. } => partition,
            _ => return Err(unexpected),
        };
        let index = usize::from(partition.0);
        let Some(channel) = self.channels.get_mut(index) else { return Err(unexpected) };
        if let ServerMessage::Subscribed { .. } | ServerMessage::SubscribeRejected { .. } = message
            && let Some(unanswered_count) = self.links[link_index].record_reply(partition)
            && (unanswered_count > 0 || channel.is_awaiting_snapshot())
        {
            return Ok(());
        }
        if channel.get_link_index() == Some(link_index) {
            if let ServerMessage::SubscribeRejected { reason, .. } = message {
                match reason {
                    SubscribeRejectReason::Expired => {
                        return Err(DisconnectReason::Expired(partition));
                    }
                    SubscribeRejectReason::HistoryLost => {
                        return Err(DisconnectReason::HistoryLost(partition));
                    }
                    SubscribeRejectReason::NotHosted | SubscribeRejectReason::Unavailable => {}
                }
            }
            let address = self.links[link_index].address;
            match channel.handle_message(address, &message, copy_header, events) {
                Reaction::None => {}
                Reaction::Request => self.send_request(index),
                Reaction::Move => self.move_channel(now, index),
                Reaction::Disconnect => return Err(unexpected),
            }
        }
        Ok(())
    }

    fn record_replicas(
        &mut self,
        partition: PartitionId,
        addresses: &[SocketAddr],
        events: &mut Vec<SubscriberEvent>,
    ) {
        let link_indexes = addresses.iter().map(|&address| {
            self.links.iter().position(|link| link.address == address).unwrap_or_else(|| {
                self.links.push(Link::new(address));
                self.links.len() - 1
            })
        });
        self.channels[usize::from(partition.0)].link_indexes = link_indexes.collect();
        if self.bootstrap_index.is_some()
            && self.channels.iter().all(|channel| !channel.link_indexes.is_empty())
        {
            self.bootstrap_index = None;
            events.push(SubscriberEvent::Ready { partition_count: self.channels.len() as u16 });
        }
    }

    fn end_connection(
        &mut self,
        now: u64,
        link_index: usize,
        reason: DisconnectReason,
        events: &mut Vec<SubscriberEvent>,
    ) {
        if reason.is_permanent() {
            self.links.iter_mut().for_each(|link| link.close(&mut self.commands));
            self.next_tick_time = None;
            events.push(SubscriberEvent::Stopped(reason));
            return;
        }
        let link = &mut self.links[link_index];
        link.record_failure(now, &self.options, &mut self.random, &mut self.commands);
        events.push(SubscriberEvent::Disconnected { address: link.address, reason });
        if let Some(index) = &mut self.bootstrap_index {
            *index = (*index + 1) % self.options.addresses.len();
        }
        for index in 0..self.channels.len() {
            if self.channels[index].get_link_index() == Some(link_index) {
                self.move_channel(now, index);
            }
        }
    }
}

impl StateMachine for SubscriberState {
    type Event = SubscriberEvent;

    fn handle_input(
        &mut self,
        now: u64,
        connection: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<SubscriberEvent>,
    ) -> usize {
        let Some(link_index) = self.find_link(connection) else { return bytes.len() };
        self.unknown_keys.expire_keys(now);
        let mut consumed_length = 0;
        let reason = loop {
            match ServerMessage::decode(&bytes[consumed_length..]) {
                Ok(None) => return consumed_length,
                Ok(Some((message, length))) => {
                    consumed_length += length;
                    self.links[link_index].record_input();
                    if let Err(reason) = self.handle_message(now, link_index, message, events) {
                        break reason;
                    }
                }
                Err(error) => break DisconnectReason::Malformed(error),
            }
        };
        self.end_connection(now, link_index, reason, events);
        bytes.len()
    }

    fn handle_close(
        &mut self,
        now: u64,
        connection: ConnectionId,
        events: &mut Vec<SubscriberEvent>,
    ) {
        if let Some(link_index) = self.find_link(connection) {
            self.end_connection(now, link_index, DisconnectReason::Closed, events);
        }
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SubscriberEvent>) {
        if self.next_tick_time.is_none_or(|tick_time| now < tick_time) {
            return;
        }
        let tick_ns = self.get_tick_ns();
        self.next_tick_time = Some(now + tick_ns);
        for link_index in 0..self.links.len() {
            let is_used =
                self.channels.iter().any(|channel| channel.get_link_index() == Some(link_index));
            let link = &mut self.links[link_index];
            if let Err(reason) = link.handle_tick(now, tick_ns, is_used, &mut self.commands) {
                self.end_connection(now, link_index, reason, events);
            }
        }
        for index in 0..self.channels.len() {
            self.channels[index].complete_if_exhausted(events);
            if self.channels[index].count_waiting_tick() > SUBSCRIBE_TICK_COUNT {
                self.move_channel(now, index);
            }
        }
        self.assign_channels(now);
    }

    fn get_next_deadline(&self) -> Option<u64> {
        self.next_tick_time
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        self.commands.drain(execute);
    }
}
