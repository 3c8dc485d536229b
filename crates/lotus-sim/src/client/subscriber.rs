//! A feed subscriber that follows every channel and records everything.

use super::{ClientContext, Driver, DropCopyClient, TradeReader};
use crate::network::HostIndex;
use crate::random::Random;
use lotus_check::{
    InstrumentSnapshot, Snapshot, SubscriberEvent as Recorded, SubscriberId, VisibleOrder,
};
use lotus_client::{RestingOrder, Start, SubscriberEvent, SubscriberOptions, SubscriberState};
use lotus_types::{PartitionId, Symbol};

pub(crate) struct Subscriber {
    driver: Driver<SubscriberState>,
    pub drop_copy: Option<DropCopyClient>,
    pub trade_reader: Option<TradeReader>,
    options: SubscriberOptions,
    /// Each message of which the venue has said that it has expired.
    pub expired_numbers: Vec<(PartitionId, u64)>,
    random: Random,
    symbols: Vec<Symbol>,
    /// The recorded stream of each partition and how it started.
    streams: Vec<(SubscriberId, Start)>,
    last_stream_id: SubscriberId,
}

impl Subscriber {
    pub fn new(
        host: HostIndex,
        options: SubscriberOptions,
        symbols: Vec<Symbol>,
        random: Random,
    ) -> Self {
        let driver = Driver::new(host, SubscriberState::new(options.clone(), 0));
        let last_stream_id = SubscriberId(host as u32 * 1_000_000);
        Self {
            driver,
            options,
            expired_numbers: Vec::new(),
            random,
            symbols,
            streams: Vec::new(),
            drop_copy: None,
            trade_reader: None,
            last_stream_id,
        }
    }

    pub fn lose_connections(&mut self) {
        self.driver.lose_connections();
        self.drop_copy.iter_mut().for_each(DropCopyClient::lose_connections);
        self.trade_reader.iter_mut().for_each(TradeReader::lose_connections);
    }

    pub fn get_next_number(&self, partition: PartitionId) -> Option<u64> {
        self.driver.machine.get_next_number(partition)
    }

    /// Restarts the stream of `partition` live, from an old number or from a snapshot.
    pub fn resubscribe(&mut self, partition: PartitionId, context: &mut ClientContext<'_>) {
        self.drop_copy.iter_mut().for_each(|client| client.resubscribe(partition, context.now));
        let old_number = self.random.draw_uniform(1..=self.get_next_number(partition).unwrap_or(1));
        let symbol = self.random.choose(&self.symbols);
        let is_in_partition = (self.driver.machine.get_partition_count())
            .is_some_and(|count| symbol.get_partition(count) == partition);
        let start = self.random.choose(&[
            Start::Live,
            Start::Number(1),
            Start::Number(old_number),
            Start::Snapshot(None),
            Start::Snapshot(is_in_partition.then_some(symbol)),
        ]);
        self.subscribe(partition, start, context);
    }

    /// Has no effect before the first login or during a snapshot of `partition`.
    pub fn subscribe(
        &mut self,
        partition: PartitionId,
        start: Start,
        context: &mut ClientContext<'_>,
    ) {
        if self.driver.machine.subscribe(context.now, partition, start).is_err() {
            return;
        }
        tracing::debug!(%partition, ?start, "subscribing");
        self.last_stream_id.0 += 1;
        self.streams[usize::from(partition.0)] = (self.last_stream_id, start);
        if let Start::Number(number) = start {
            self.record_event(partition, Recorded::Started(number), context);
        }
        context.network.wake_host(self.driver.host, context.now);
    }

    pub fn record_caught_up(&self, context: &mut ClientContext<'_>) {
        for partition in 0..self.streams.len() as u16 {
            self.record_event(PartitionId(partition), Recorded::CaughtUp, context);
        }
    }

    pub fn run(&mut self, context: &mut ClientContext<'_>) {
        self.drop_copy.iter_mut().for_each(|client| client.run(context));
        self.trade_reader.iter_mut().for_each(|reader| reader.run(context));
        for event in self.driver.poll_events(context.network, context.now) {
            self.handle_event(event, context);
        }
        self.driver.flush(context.network, context.now);
    }

    fn handle_event(&mut self, event: SubscriberEvent, context: &mut ClientContext<'_>) {
        if !matches!(event, SubscriberEvent::Message { .. } | SubscriberEvent::Snapshot(_)) {
            tracing::debug!(?event);
        }
        match event {
            SubscriberEvent::Ready { partition_count } => {
                self.streams.resize(partition_count.into(), (self.last_stream_id, Start::Live));
                for partition in 0..partition_count {
                    self.resubscribe(PartitionId(partition), context);
                }
            }
            SubscriberEvent::Subscribed { partition, next_number, .. } => {
                self.record_event(partition, Recorded::Started(next_number), context);
            }
            SubscriberEvent::Message { partition, message } => {
                self.record_event(partition, Recorded::Message(message), context);
            }
            SubscriberEvent::Snapshot(snapshot) => {
                let lotus_client::Snapshot { partition, next_number, instruments } = snapshot;
                let (_, Start::Snapshot(symbol)) = self.streams[usize::from(partition.0)] else {
                    return context.violations.push(format!("unrequested snapshot of {partition}"));
                };
                let instruments = instruments.into_iter().map(convert_instrument).collect();
                let snapshot = Snapshot { symbol, next_number, instruments };
                self.record_event(partition, Recorded::Snapshot(snapshot), context);
                self.record_event(partition, Recorded::Started(next_number), context);
            }
            // The checker compares the jump in the numbers with the journal.
            SubscriberEvent::GenerationStarted { .. } => {}
            SubscriberEvent::Stopped(lotus_client::DisconnectReason::Expired(partition)) => {
                let number = self.get_next_number(partition).expect("the stream has a position");
                self.expired_numbers.push((partition, number));
                self.driver.flush(context.network, context.now);
                self.driver.machine = SubscriberState::new(self.options.clone(), context.now);
            }
            SubscriberEvent::Disconnected { ref reason, .. }
                if !super::is_protocol_violation(reason) => {}
            _ => context.violations.push(format!("subscriber: {event:?}")),
        }
    }

    fn record_event(
        &self,
        partition: PartitionId,
        event: Recorded,
        context: &mut ClientContext<'_>,
    ) {
        let (stream_id, _) = self.streams[usize::from(partition.0)];
        context.recording.get_partition_mut(partition).record_subscriber_event(stream_id, event);
    }
}

fn convert_instrument(snapshot: lotus_client::InstrumentSnapshot) -> InstrumentSnapshot {
    let convert_order = |RestingOrder { reference, side, price, quantity }| VisibleOrder {
        reference,
        side,
        price,
        quantity,
    };
    InstrumentSnapshot {
        symbol: snapshot.instrument.symbol,
        last_sequence: snapshot.last_sequence,
        phase: snapshot.phase,
        orders: snapshot.orders.into_iter().map(convert_order).collect(),
    }
}
