//! Reads ITCH channels from their start and records arrival times. At the end, the orders that
//! it has built must equal those of a GLIMPSE snapshot, which comes from the venue's own books.

use super::{
    DRAIN_TIMEOUT, Environment, LastSequences, Notice, Output, SubscriberPlan, Worker,
    WorkerSummary, storage::MeasurementLog,
};
use crate::feed::FeedPlan;
use crate::sample::FeedArrival;
use anyhow::{Result, bail, ensure};
use lotus_client::{StreamEvent, StreamPosition, StreamSubscriber};
use lotus_itch::{Body, Content, Message};
use lotus_types::{PartitionId, Symbol};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

#[derive(Default)]
struct Channel {
    /// Checked after the load, so that building books does not delay the arrivals.
    messages: Vec<Vec<u8>>,
    message_count: u64,
    /// Its messages, and the first sequence number after it.
    snapshot: Option<(Vec<Message>, u64)>,
}

/// Messages are stored in chunks of this length, each message after one byte of length.
const CHUNK_LENGTH: usize = 64 << 10;

impl Channel {
    fn store_message(&mut self, bytes: &[u8]) {
        let chunk =
            match self.messages.last_mut().filter(|chunk| chunk.len() + bytes.len() < CHUNK_LENGTH)
            {
                Some(chunk) => chunk,
                None => self.messages.push_mut(Vec::with_capacity(CHUNK_LENGTH)),
            };
        chunk.push(bytes.len() as u8);
        chunk.extend_from_slice(bytes);
        self.message_count += 1;
    }

    fn has_reached_snapshot(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|&(_, sequence)| self.message_count + 1 >= sequence)
    }

    fn matches_snapshot(&self) -> bool {
        let Some((snapshot, sequence)) = &self.snapshot else { return false };
        let messages = self.messages.iter().flat_map(|chunk| {
            let mut remaining = &chunk[..];
            std::iter::from_fn(move || {
                let length = usize::from(*remaining.split_off_first()?);
                Message::decode(remaining.split_off(..length)?).ok()
            })
        });
        let actual = build_orders(messages.take(*sequence as usize - 1));
        self.has_reached_snapshot()
            && actual.is_some()
            && actual == build_orders(snapshot.iter().copied())
    }
}

/// Returns the locate, price and shares by reference, or `None` if a message does not apply.
fn build_orders(
    messages: impl Iterator<Item = Message>,
) -> Option<FxHashMap<u64, (u16, u32, u32)>> {
    let mut orders = FxHashMap::<u64, (u16, u32, u32)>::default();
    for Message { locate, body, .. } in messages {
        if let Body::Deleted { reference } | Body::Replaced { reference, .. } = body {
            orders.remove(&reference)?;
        }
        match body {
            Body::Added { reference, shares, price, .. }
            | Body::Replaced { new_reference: reference, shares, price, .. } => {
                orders.insert(reference, (locate, price, shares)).is_none().then_some(())?;
            }
            Body::Executed { reference, shares, .. }
            | Body::ExecutedWithPrice { reference, shares, .. }
            | Body::Reduced { reference, shares } => {
                let (_, _, open_shares) = orders.get_mut(&reference)?;
                *open_shares = open_shares.checked_sub(shares)?;
                if *open_shares == 0 {
                    orders.remove(&reference);
                }
            }
            _ => {}
        }
    }
    Some(orders)
}

pub(super) struct ItchSubscriber {
    plan: SubscriberPlan,
    feed: FeedPlan,
    subscriber: StreamSubscriber,
    poll_timeout: std::time::Duration,
    /// Exists from the start of the drain until every channel has its snapshot.
    snapshot_subscriber: Option<StreamSubscriber>,
    /// The channels that have started.
    channels: BTreeMap<PartitionId, Channel>,
    symbol_indexes: FxHashMap<Symbol, u32>,
    /// The symbol index and the last sequence number, by channel and locate.
    instruments: FxHashMap<(PartitionId, u16), (u32, u32)>,
    arrivals: MeasurementLog<FeedArrival>,
    acknowledged_sequences: LastSequences,
    start_time: u64,
    /// When the drain last made progress.
    progress_time: Option<Instant>,
}

impl ItchSubscriber {
    pub fn new(environment: Environment, plan: SubscriberPlan, feed: FeedPlan) -> Result<Self> {
        let credentials = plan.login.get_credentials();
        Ok(Self {
            subscriber: feed.start_subscriber(Content::Itch, &plan.partitions, credentials)?,
            poll_timeout: environment.get_poll_timeout(),
            snapshot_subscriber: None,
            channels: BTreeMap::new(),
            symbol_indexes: environment.symbols.into_iter().zip(0..).collect(),
            instruments: FxHashMap::default(),
            arrivals: MeasurementLog::new(
                plan.estimated_message_count * super::BYTES_PER_FEED_ARRIVAL,
            ),
            acknowledged_sequences: Vec::new(),
            start_time: u64::MAX,
            progress_time: None,
            plan,
            feed,
        })
    }

    fn record_arrival(&mut self, time: u64, partition: PartitionId, message: &Message) {
        if let Body::Directory { symbol, .. } = message.body
            && let Some(&symbol_index) = self.symbol_indexes.get(&symbol)
        {
            self.instruments.insert((partition, message.locate), (symbol_index, 0));
        }
        let Some((symbol_index, last_sequence)) =
            self.instruments.get_mut(&(partition, message.locate))
        else {
            return;
        };
        let distance = message.tracking_number.wrapping_sub(*last_sequence as u16);
        let first_sequence = *last_sequence + 1;
        *last_sequence += u32::from(distance);
        let Some(time_ns) = time.checked_sub(self.start_time) else { return };
        for sequence in first_sequence..=*last_sequence {
            let time_ns =
                if sequence == *last_sequence { time_ns } else { FeedArrival::NO_MESSAGE };
            self.arrivals.push(FeedArrival { time_ns, symbol_index: *symbol_index, sequence });
        }
    }

    fn poll_snapshots(&mut self) -> Result<()> {
        let subscriber = match &mut self.snapshot_subscriber {
            Some(subscriber) => subscriber,
            None => {
                let SubscriberPlan { partitions, login, .. } = &self.plan;
                let subscriber = self.feed.start_subscriber(
                    Content::Glimpse,
                    partitions,
                    login.get_credentials(),
                );
                self.snapshot_subscriber.insert(subscriber?)
            }
        };
        Ok(subscriber.poll(Duration::ZERO, |_, event| {
            if let StreamEvent::Snapshot { messages, next_position } = event {
                let StreamPosition { session, sequence } = next_position;
                self.channels.entry(session.partition).or_default().snapshot =
                    Some((messages, sequence));
                self.progress_time = Some(Instant::now());
            }
        })?)
    }
}

impl Worker for ItchSubscriber {
    fn run_iteration(&mut self) -> Result<()> {
        let mut events = Vec::new();
        self.subscriber.poll(self.poll_timeout, |time, event| events.push((time, event)))?;
        if let Some(progress_time) = self.progress_time.as_mut().filter(|_| !events.is_empty()) {
            *progress_time = Instant::now();
        }
        for (time, event) in events {
            match event {
                StreamEvent::Started(position, _) => {
                    self.channels.entry(position.session.partition).or_default();
                }
                StreamEvent::Message(position, bytes) => {
                    self.record_arrival(
                        time,
                        position.session.partition,
                        &Message::decode(&bytes)?,
                    );
                    self.channels
                        .entry(position.session.partition)
                        .or_default()
                        .store_message(&bytes);
                }
                StreamEvent::Warning(..) => {}
                event => bail!("the ITCH subscriber got {event:?}"),
            }
        }
        if self.progress_time.is_some()
            && self.channels.values().any(|channel| channel.snapshot.is_none())
        {
            return self.poll_snapshots();
        }
        self.snapshot_subscriber = None;
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        Ok(self.channels.len() == self.plan.partitions.len())
    }

    fn start_load(&mut self, start_time: u64) {
        self.start_time = start_time;
    }

    fn begin_drain(&mut self, last_sequences: LastSequences) {
        self.acknowledged_sequences = last_sequences;
        self.progress_time = Some(Instant::now());
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        let is_stalled = self.progress_time?.elapsed() > DRAIN_TIMEOUT;
        (is_stalled || self.channels.values().all(Channel::has_reached_snapshot)).then(Vec::new)
    }

    fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        let mut summary = WorkerSummary::default();
        summary.add_count("feed_rerequests", self.subscriber.get_request_count());
        for (partition, channel) in &self.channels {
            if (is_settled || channel.has_reached_snapshot()) && !channel.matches_snapshot() {
                summary.add_violation(format!(
                    "ITCH channel {partition} does not reach the books of its snapshot"
                ));
            }
        }
        for &(symbol_index, last_sequence) in self.instruments.values() {
            let acknowledged = self
                .acknowledged_sequences
                .get(symbol_index as usize)
                .map_or(0, |&value| value as u32);
            // The tracking number cannot show that a whole period of it passed without a message.
            ensure!(
                acknowledged.saturating_sub(last_sequence) <= u16::MAX.into(),
                "ITCH cannot be timed: an instrument had no message for 32,768 events"
            );
            for sequence in last_sequence + 1..=acknowledged {
                self.arrivals.push(FeedArrival {
                    time_ns: FeedArrival::NO_MESSAGE,
                    symbol_index,
                    sequence,
                });
            }
        }
        self.arrivals
            .into_chunks()
            .try_for_each(|chunk| output.send(&Notice::FeedArrivals(chunk)))?;
        Ok(summary)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_a_stream_that_differs_from_its_snapshot() {
        let create_message = |body| Message { locate: 1, tracking_number: 0, timestamp: 0, body };
        let (side, symbol) = (lotus_types::Side::Buy, Symbol(*b"ABCDEFGH"));
        let add =
            |shares| create_message(Body::Added { reference: 7, side, shares, symbol, price: 1 });
        for (reference, shares, expected) in [(7, 4, true), (7, 5, false), (8, 4, false)] {
            let mut channel = Channel { snapshot: Some((vec![add(6)], 3)), ..Channel::default() };
            for message in [add(10), create_message(Body::Reduced { reference, shares })] {
                let mut bytes = Vec::new();
                message.encode(&mut bytes);
                channel.store_message(&bytes);
            }
            assert_eq!(channel.matches_snapshot(), expected);
        }
    }
}
