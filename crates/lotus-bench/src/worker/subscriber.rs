//! Reads feed channels, recording every message and its arrival time.

use super::{
    DRAIN_TIMEOUT, Environment, LastSequences, Notice, Output, RECORDING_BYTES_PER_FEED_MESSAGE,
    SubscriberPlan, Worker, WorkerSummary,
    feed_source::FeedSource,
    storage::{MeasurementLog, Recorder},
};
use crate::sample::FeedArrival;
use anyhow::{Result, bail};
use lotus_check::{SubscriberEvent as RecordedEvent, SubscriberId};
use lotus_client::SubscriberEvent;
use lotus_types::{PartitionId, Symbol};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

const MAX_TIMELY_DELAY_NS: u64 = 500_000_000;

pub(super) struct Subscriber {
    environment: Environment,
    plan: SubscriberPlan,
    /// The login's session: a run has one subscriber per channel, and concurrent runs share no login.
    id: SubscriberId,
    source: FeedSource,
    recorder: Recorder,
    arrivals: MeasurementLog<FeedArrival>,
    symbol_indexes: FxHashMap<Symbol, u32>,
    /// The channels that have not started.
    waiting_partitions: BTreeSet<PartitionId>,
    start_time: u64,
    last_sequences: LastSequences,
    /// Symbol indexes with an acknowledged sequence number that has not arrived.
    awaited_sequences: Vec<(usize, u64)>,
    /// When a late message or one of a measured symbol last arrived, or the drain began.
    progress_time: u64,
    /// Whether the last message of an unmeasured symbol was late, so that more may follow it.
    is_lagging: bool,
    disconnect_count: u64,
    summary: WorkerSummary,
}

impl Subscriber {
    pub fn new(environment: Environment, plan: SubscriberPlan) -> Result<Self> {
        let recorded_bytes = plan.estimated_message_count * RECORDING_BYTES_PER_FEED_MESSAGE;
        let recorder = Recorder::new(environment.partition_count, recorded_bytes);
        let arrivals =
            MeasurementLog::new(plan.estimated_message_count * super::BYTES_PER_FEED_ARRIVAL);
        let source = FeedSource::new(&environment, &plan)?;
        Ok(Self {
            id: SubscriberId(plan.login.session.0),
            source,
            recorder,
            arrivals,
            symbol_indexes: environment.symbols.iter().copied().zip(0..).collect(),
            waiting_partitions: plan.partitions.iter().copied().collect(),
            start_time: u64::MAX,
            last_sequences: vec![
                0;
                environment.symbols.len()
                    + usize::from(environment.partition_count)
            ],
            awaited_sequences: Vec::new(),
            progress_time: 0,
            is_lagging: false,
            disconnect_count: 0,
            summary: WorkerSummary::default(),
            environment,
            plan,
        })
    }
}

impl Worker for Subscriber {
    fn run_iteration(&mut self) -> Result<()> {
        let timeout = self.environment.get_poll_timeout();
        self.source.poll_events(&self.plan, timeout, |time, event| match event {
            SubscriberEvent::Subscribed { partition, next_number, .. } => {
                if self.waiting_partitions.remove(&partition) {
                    let event = RecordedEvent::Started(next_number);
                    self.recorder
                        .get_partition(partition)
                        .recording
                        .record_subscriber_event(self.id, event);
                }
            }
            SubscriberEvent::Message { partition, message } => {
                self.recorder.get_partition(partition).record_feed_message(self.id, &message);
                self.last_sequences[self.symbol_indexes.len() + usize::from(partition.0)] =
                    message.number;
                if let Some(&symbol_index) = self.symbol_indexes.get(&message.symbol) {
                    self.last_sequences[symbol_index as usize] = message.sequence.0;
                    self.progress_time = time;
                    if let Some(time_ns) = time.checked_sub(self.start_time) {
                        let sequence = message.sequence.0 as u32;
                        self.arrivals.push(FeedArrival { time_ns, symbol_index, sequence });
                    }
                } else if self.plan.is_from_start {
                    // On a cluster that was already running, others may never stop trading.
                    self.is_lagging = time > message.timestamp.0 + MAX_TIMELY_DELAY_NS;
                    if self.is_lagging {
                        self.progress_time = time;
                    }
                }
            }
            SubscriberEvent::Disconnected { .. } => self.disconnect_count += 1,
            SubscriberEvent::Stopped(reason) => {
                self.summary.add_violation(format!("the subscriber was logged out: {reason}"));
            }
            SubscriberEvent::Anomaly(anomaly) => {
                self.summary.add_violation(format!("subscriber: {anomaly}"));
            }
            SubscriberEvent::Ready { .. }
            | SubscriberEvent::Snapshot(_)
            | SubscriberEvent::Trades(_)
            | SubscriberEvent::Completed(_)
            | SubscriberEvent::GenerationStarted { .. }
            | SubscriberEvent::DropCopy { .. } => {}
        })?;
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        if let Some(violation) = self.summary.violations.first() {
            bail!("before the load, {violation}");
        }
        Ok(self.waiting_partitions.is_empty())
    }

    fn start_load(&mut self, start_time: u64) {
        self.start_time = start_time;
        self.disconnect_count = 0;
    }

    fn begin_drain(&mut self, last_sequences: LastSequences) {
        let Environment { symbols, partition_count, .. } = &self.environment;
        let is_subscribed = |&(index, _): &(usize, u64)| {
            self.plan.partitions.contains(&match symbols.get(index) {
                Some(symbol) => symbol.get_partition(*partition_count),
                None => PartitionId((index - symbols.len()) as u16),
            })
        };
        self.awaited_sequences =
            last_sequences.into_iter().enumerate().filter(is_subscribed).collect();
        self.progress_time = self.source.get_time();
    }

    fn poll_drain(&mut self) -> Option<LastSequences> {
        self.awaited_sequences.retain(|&(index, sequence)| self.last_sequences[index] < sequence);
        let is_stalled =
            self.source.get_time() > self.progress_time + DRAIN_TIMEOUT.as_nanos() as u64;
        ((self.awaited_sequences.is_empty() && !self.is_lagging) || is_stalled).then(Vec::new)
    }

    fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        if let FeedSource::Stream(subscriber) = &self.source {
            self.summary.add_count("feed_rerequests", subscriber.get_request_count());
        }
        drop(self.source);
        if is_settled {
            for &partition in &self.plan.partitions {
                let recording = &mut self.recorder.get_partition(partition).recording;
                recording.record_subscriber_event(self.id, RecordedEvent::CaughtUp);
            }
        }
        self.recorder.send(output)?;
        self.arrivals
            .into_chunks()
            .try_for_each(|chunk| output.send(&Notice::FeedArrivals(chunk)))?;
        self.summary.add_count("subscriber_disconnects", self.disconnect_count);
        Ok(self.summary)
    }
}
