//! One channel's position in its stream, independent of the replica that serves it.
//!
//! Invariant: the messages passed on are numbered consecutively. Every replica publishes the same
//! message under a number, so a stream resumes at any of them. The caller filters out the replies
//! to replaced requests, and the messages of a replaced stream are dropped until `Subscribed`.

use super::link::CopyHeader;
use super::{FeedAnomaly, Snapshot, Start, SubscriberEvent, Subscription, TradePage};
use crate::{InstrumentSnapshot, RestingOrder};
use lotus_protocol::{ClientMessage, DAY_START_NUMBER, ServerMessage};
use lotus_types::{DropCopy, GenerationId, GenerationList, PartitionId};
use std::net::SocketAddr;

/// What the subscriber must do after a channel handled a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reaction {
    None,
    /// Send [`Channel::create_request`] to the same replica.
    Request,
    /// Use another replica.
    Move,
    /// The message is invalid, so the rest of the connection cannot be interpreted.
    Disconnect,
}

/// The channel's state at its current replica.
#[derive(Debug, Default)]
pub(super) struct Assignment {
    pub link_index: usize,
    /// Ticks spent waiting for `Subscribed`.
    waiting_tick_count: u64,
    /// Whether `Subscribed` has arrived.
    is_streaming: bool,
    /// The part of the snapshot received so far.
    instruments: Vec<InstrumentSnapshot>,
    /// The part of the page of trades received so far.
    trades: Vec<DropCopy>,
}

#[derive(Debug)]
pub(super) struct Channel {
    partition: PartitionId,
    /// Links of the replicas, the leader first.
    pub link_indexes: Vec<usize>,
    /// Replicas that have failed the channel since it last made progress.
    pub failed_link_indexes: Vec<usize>,
    /// What remains to be delivered. Its start is `Start::Number` once the stream has begun.
    pub subscription: Option<Subscription>,
    pub assignment: Option<Assignment>,
    /// The newest entry of `generations` in the subscriptions that led to the current `Start::Number`.
    inherited_generation: Option<(u64, GenerationId)>,
    /// Those of the subscription, each from the number at which it became known.
    pub generations: GenerationList,
}

impl Channel {
    pub fn new(partition: PartitionId) -> Self {
        Self {
            partition,
            link_indexes: Vec::new(),
            failed_link_indexes: Vec::new(),
            subscription: None,
            assignment: None,
            generations: GenerationList::default(),
            inherited_generation: None,
        }
    }

    /// Replaces the subscription. A number without an id refers to the history that this channel has
    /// already received, such as a snapshot.
    pub fn replace_subscription(&mut self, mut subscription: Subscription) {
        self.inherited_generation = self
            .find_newest_generation()
            .filter(|_| matches!(subscription.start, Start::Number(_)));
        self.generations.0.clear();
        if let Start::After(number, id) = subscription.start {
            subscription.start = Start::Number(number.saturating_add(1));
            self.generations.0.push((number, id));
        }
        self.subscription = Some(subscription);
    }

    fn find_newest_generation(&self) -> Option<(u64, GenerationId)> {
        let generations = [self.inherited_generation, self.generations.0.last().copied()];
        generations.into_iter().flatten().max_by_key(|&(number, _)| number)
    }

    pub fn assign(&mut self, link_index: usize) {
        self.assignment = Some(Assignment { link_index, ..Assignment::default() });
    }

    pub fn get_link_index(&self) -> Option<usize> {
        self.assignment.as_ref().map(|assignment| assignment.link_index)
    }

    pub fn is_streaming(&self) -> bool {
        self.assignment.as_ref().is_some_and(|assignment| assignment.is_streaming)
    }

    /// A page of trades counts as a snapshot.
    pub fn is_awaiting_snapshot(&self) -> bool {
        matches!(
            self.subscription,
            Some(Subscription { start: Start::Snapshot(_) | Start::Trades { .. }, .. })
        )
    }

    /// Returns the request for what remains of the subscription.
    pub fn create_request(&self) -> Option<ClientMessage> {
        let Subscription { start, count } = self.subscription?;
        let (partition, count) = (self.partition, count.unwrap_or(0));
        let from_number = match start {
            Start::Live => 0,
            Start::TradingDay => DAY_START_NUMBER,
            Start::Number(number) => number,
            Start::After(..) => unreachable!("`subscribe` converts it to a number"),
            Start::Snapshot(symbol) => {
                return Some(ClientMessage::SnapshotRequest { partition, symbol });
            }
            Start::Trades { day_number, cursor } => {
                return Some(ClientMessage::TradePageRequest { partition, day_number, cursor });
            }
        };
        let generation_id = self.find_newest_generation().map_or(GenerationId::NONE, |(_, id)| id);
        Some(ClientMessage::Subscribe { partition, from_number, count, generation_id })
    }

    /// Returns the request that ends the stream at a replica: it is replaced by the shortest one.
    pub fn create_stop_request(&self) -> ClientMessage {
        ClientMessage::Subscribe {
            partition: self.partition,
            from_number: 0,
            count: 1,
            generation_id: GenerationId::NONE,
        }
    }

    /// Counts a tick and returns how many have passed without the awaited `Subscribed`. A snapshot
    /// has no time limit while its node answers heartbeats.
    pub fn count_waiting_tick(&mut self) -> u64 {
        let is_awaiting_snapshot = self.is_awaiting_snapshot();
        match &mut self.assignment {
            Some(assignment) if !assignment.is_streaming && !is_awaiting_snapshot => {
                assignment.waiting_tick_count += 1;
                assignment.waiting_tick_count
            }
            _ => 0,
        }
    }

    /// Ends the subscription if nothing remains of it.
    pub fn complete_if_exhausted(&mut self, events: &mut Vec<SubscriberEvent>) {
        if !self.is_awaiting_snapshot()
            && self.subscription.take_if(|subscription| subscription.count == Some(0)).is_some()
        {
            self.assignment = None;
            events.push(SubscriberEvent::Completed(self.partition));
        }
    }

    /// Handles a message of this channel from its current replica at `address`.
    pub fn handle_message(
        &mut self,
        address: SocketAddr,
        message: &ServerMessage,
        copy_header: Option<CopyHeader>,
        events: &mut Vec<SubscriberEvent>,
    ) -> Reaction {
        if let ServerMessage::SubscribeRejected { .. } = message {
            // The replica has ended the stream itself, so it needs no stop request.
            self.assignment.iter_mut().for_each(|assignment| assignment.is_streaming = false);
            return Reaction::Move;
        }
        let reaction = if self.is_awaiting_snapshot() {
            self.handle_snapshot_message(message, copy_header, events)
        } else {
            self.handle_stream_message(address, message, copy_header, events)
        };
        self.complete_if_exhausted(events);
        reaction
    }

    fn handle_stream_message(
        &mut self,
        address: SocketAddr,
        message: &ServerMessage,
        copy_header: Option<CopyHeader>,
        events: &mut Vec<SubscriberEvent>,
    ) -> Reaction {
        let partition = self.partition;
        let (Some(subscription), Some(assignment)) = (&mut self.subscription, &mut self.assignment)
        else {
            return Reaction::None;
        };
        let (actual_number, item) = match *message {
            ServerMessage::Subscribed { next_number, generation_id, .. } => {
                if self.generations.find_id(u64::MAX) != generation_id {
                    self.generations.0.push((next_number.saturating_sub(1), generation_id));
                }
                assignment.is_streaming = true;
                if matches!(subscription.start, Start::Live | Start::TradingDay) {
                    subscription.start = Start::Number(next_number);
                }
                (next_number, None)
            }
            ServerMessage::Feed(message) if assignment.is_streaming => {
                (message.number, Some(SubscriberEvent::Message { partition, message }))
            }
            ServerMessage::Report(report) if assignment.is_streaming => {
                let Some((number, session, names)) = copy_header else {
                    return Reaction::Disconnect;
                };
                let copy = DropCopy { number, session, report, names };
                (number, Some(SubscriberEvent::DropCopy { partition, copy }))
            }
            ServerMessage::GenerationStarted { fork, .. } if assignment.is_streaming => {
                if fork.generation <= fork.last_number
                    || subscription.start != Start::Number(fork.last_number + 1)
                {
                    return Reaction::Disconnect;
                }
                subscription.start = Start::Number(fork.generation.saturating_add(1));
                self.generations.0.push((fork.generation, fork.generation_id));
                events.push(SubscriberEvent::GenerationStarted { partition, fork });
                return Reaction::None;
            }
            ServerMessage::DropCopySkipped { number, count, .. } if assignment.is_streaming => {
                if subscription.start != Start::Number(number) {
                    return Reaction::Disconnect;
                }
                subscription.start = Start::Number(number.saturating_add(count));
                subscription.count = subscription.count.map(|rest| rest.saturating_sub(count));
                return Reaction::None;
            }
            ServerMessage::ChannelHeartbeat { is_current, .. } if assignment.is_streaming => {
                if !is_current {
                    return Reaction::Move;
                }
                self.failed_link_indexes.clear();
                return Reaction::None;
            }
            _ => return Reaction::None,
        };
        let Start::Number(expected_number) = subscription.start else {
            unreachable!("channel {partition} is streaming with {subscription:?}");
        };
        if actual_number != expected_number {
            let anomaly = FeedAnomaly { address, partition, expected_number, actual_number };
            events.push(SubscriberEvent::Anomaly(anomaly));
            return Reaction::Move;
        }
        events.push(if let Some(item) = item {
            subscription.start = Start::Number(actual_number.saturating_add(1));
            subscription.count = subscription.count.map(|count| count - 1);
            self.failed_link_indexes.clear();
            item
        } else {
            SubscriberEvent::Subscribed { partition, address, next_number: actual_number }
        });
        Reaction::None
    }

    fn handle_snapshot_message(
        &mut self,
        message: &ServerMessage,
        copy_header: Option<CopyHeader>,
        events: &mut Vec<SubscriberEvent>,
    ) -> Reaction {
        let (Some(subscription), Some(assignment)) = (&mut self.subscription, &mut self.assignment)
        else {
            return Reaction::None;
        };
        match *message {
            ServerMessage::SnapshotInstrument { instrument, last_sequence, phase } => {
                let orders = Vec::new();
                let snapshot = InstrumentSnapshot { instrument, last_sequence, phase, orders };
                assignment.instruments.push(snapshot);
            }
            ServerMessage::SnapshotOrder { symbol, reference, side, price, quantity } => {
                match assignment.instruments.last_mut() {
                    Some(snapshot) if snapshot.instrument.symbol == symbol => {
                        snapshot.orders.push(RestingOrder { reference, side, price, quantity });
                    }
                    _ => return Reaction::Disconnect,
                }
            }
            ServerMessage::SnapshotComplete { partition, next_number, generation_id } => {
                self.generations.0.push((next_number.saturating_sub(1), generation_id));
                let instruments = std::mem::take(&mut assignment.instruments);
                let snapshot = Snapshot { partition, next_number, instruments };
                events.push(SubscriberEvent::Snapshot(snapshot));
                subscription.start = Start::Number(next_number);
                return Reaction::Request;
            }
            // A copy with another number belongs to a replaced stream.
            ServerMessage::Report(report)
                if let Some((number @ 0, session, names)) = copy_header =>
            {
                assignment.trades.push(DropCopy { number, session, report, names });
            }
            ServerMessage::TradePageComplete(end) => {
                let trades = std::mem::take(&mut assignment.trades);
                events.push(SubscriberEvent::Trades(TradePage { trades, end }));
                (self.subscription, self.assignment) = (None, None);
            }
            _ => {}
        }
        Reaction::None
    }
}
