//! The blocking market-data subscriber.

use super::driver::{Driver, NAME_RETRY_INTERVAL};
use super::{ClientError, compute_reconnect_timeout};
use crate::{
    NameLookup, Snapshot, Start, SubscriberEvent, SubscriberOptions, SubscriberState, Subscription,
    TradePage, TradePageEnd,
};
use lotus_types::{PartitionId, Symbol};
use std::time::Duration;

/// Reading pauses at this length. A node may then disconnect the subscriber, which loses nothing.
const MAX_QUEUED_EVENT_COUNT: usize = 1 << 16;

/// A blocking market-data subscriber.
pub struct Subscriber {
    driver: Driver<SubscriberState>,
    partition_count: u16,
    /// When [`receive`](Self::receive) last returned.
    last_receive_time: u64,
}

impl Subscriber {
    /// Logs in and learns the channels, trying the addresses until `timeout`.
    pub fn connect(options: SubscriberOptions, timeout: Duration) -> Result<Self, ClientError> {
        let mut driver =
            Driver::new(options.tls.clone(), |now| SubscriberState::new(options, now))?;
        let partition_count = (driver
            .wait_until(timeout, |state, _| state.get_partition_count())?)
        .ok_or_else(|| driver.create_timeout_error("feed login", timeout))?;
        Ok(Self { last_receive_time: driver.poller.get_time(), driver, partition_count })
    }

    /// Returns the number of channels, the argument of [`Symbol::get_partition`].
    pub fn get_partition_count(&self) -> u16 {
        self.partition_count
    }

    /// Returns the state machine, which knows each channel's position and generation.
    pub fn get_state(&self) -> &SubscriberState {
        self.driver.poller.get(0)
    }

    /// Starts a channel's stream, replacing its earlier subscription and that one's queued events.
    pub fn subscribe(
        &mut self,
        partition: PartitionId,
        subscription: impl Into<Subscription>,
    ) -> Result<(), ClientError> {
        self.driver.update(|state, now| state.subscribe(now, partition, subscription))?;
        self.discard_events(partition);
        Ok(())
    }

    /// Returns a snapshot of `symbol`, with no instrument if it is not listed. This ends any
    /// subscription to its channel; to follow the book, subscribe from the snapshot's `next_number`.
    pub fn fetch_snapshot(
        &mut self,
        symbol: Symbol,
        timeout: Duration,
    ) -> Result<Snapshot, ClientError> {
        let (partition, start_time) =
            (symbol.get_partition(self.partition_count), self.driver.poller.get_time());
        let reply = self.fetch_reply(partition, Start::Snapshot(Some(symbol)), timeout)?;
        let Some(SubscriberEvent::Snapshot(mut snapshot)) = reply else {
            return Err(self.driver.create_timeout_error("snapshot", timeout));
        };
        if !snapshot.instruments.is_empty()
            && symbol.find_name_hash().is_some()
            && !self.is_name_listed(symbol, start_time, timeout)?
        {
            snapshot.instruments.clear();
        }
        Ok(snapshot)
    }

    /// Returns whether the listed key `symbol` has the name that this process means by it.
    fn is_name_listed(
        &mut self,
        symbol: Symbol,
        start_time: u64,
        timeout: Duration,
    ) -> Result<bool, ClientError> {
        let find_answer = |state: &SubscriberState, _: &mut _| {
            state.last_name_check.filter(|check| check.0 == symbol).map(|check| check.1)
        };
        loop {
            // A node whose reference data lags has no name, so the request is repeated.
            self.driver.update(|state, now| state.request_name(now, symbol));
            if let Some(is_listed) = self.driver.wait_until(NAME_RETRY_INTERVAL, find_answer)? {
                return Ok(is_listed);
            } else if self.driver.get_elapsed_time(start_time) >= timeout {
                return Err(self.driver.create_timeout_error("instrument name", timeout));
            }
        }
    }

    /// Passes the trades of the login's firm or risk group on one day to `visit`, partition by partition,
    /// and returns the end of the last page. Its `has_day_ended` covers all partitions.
    ///
    /// `day_number` 0 selects the last day that has ended, or else the first. `timeout` applies to each
    /// page. The subscriber needs `is_drop_copy`, and its subscriptions end.
    pub fn fetch_trades<E: From<ClientError>>(
        &mut self,
        mut day_number: u32,
        timeout: Duration,
        mut visit: impl FnMut(TradePage) -> Result<(), E>,
    ) -> Result<TradePageEnd, E> {
        let (mut partition, mut cursor, mut has_day_ended) = (PartitionId(0), 0, true);
        loop {
            let reply =
                self.fetch_reply(partition, Start::Trades { day_number, cursor }, timeout)?;
            let Some(SubscriberEvent::Trades(page @ TradePage { end, .. })) = reply else {
                return Err(self.driver.create_timeout_error("page of trades", timeout).into());
            };
            self.driver.fetch_names(page.trades.iter().map(|trade| trade.report.symbol).collect());
            visit(page)?;
            (day_number, cursor) = (end.day_number, end.cursor);
            if end.is_last {
                has_day_ended &= end.has_day_ended;
                (partition, cursor) = (PartitionId(partition.0 + 1), 0);
            }
            if partition.0 == self.partition_count {
                return Ok(TradePageEnd { has_day_ended, ..end });
            }
        }
    }

    /// Returns the snapshot or the page of trades that `start` asks for, or `None` after `timeout`.
    fn fetch_reply(
        &mut self,
        partition: PartitionId,
        start: Start,
        timeout: Duration,
    ) -> Result<Option<SubscriberEvent>, ClientError> {
        self.subscribe(partition, Subscription { start, count: Some(0) })?;
        let is_reply = |event: &SubscriberEvent| match event {
            SubscriberEvent::Snapshot(snapshot) => snapshot.partition == partition,
            SubscriberEvent::Trades(page) => page.end.partition == partition,
            _ => false,
        };
        let result = self.driver.wait_for_event(timeout, is_reply);
        self.driver.update(|state, now| state.abandon_snapshot(now, partition));
        self.discard_events(partition);
        result
    }

    /// Returns the next event, or `None` after `timeout`. A stop is an error, after all events.
    ///
    /// A call that comes over 50 ms after the previous one also waits for any channel that has no
    /// replica. It can then exceed `timeout` by the length of that pause, and by at most 2 s.
    pub fn receive(&mut self, timeout: Duration) -> Result<Option<SubscriberEvent>, ClientError> {
        let start_time = self.driver.poller.get_time();
        if let Some(event) = self.driver.take_ready_event(start_time, &mut self.last_receive_time) {
            return Ok(Some(event));
        }
        if self.driver.events.len() < MAX_QUEUED_EVENT_COUNT {
            self.driver.run_due_timers()?;
        }
        if let Some(timeout) = compute_reconnect_timeout(start_time - self.last_receive_time) {
            self.driver.poll_while(timeout, |state, events| {
                state.is_awaiting_replica() && events.len() < MAX_QUEUED_EVENT_COUNT
            })?;
        }
        let timeout = timeout.saturating_sub(self.driver.get_elapsed_time(start_time));
        let result = self.driver.receive_event(timeout);
        self.last_receive_time = self.driver.poller.get_time();
        result
    }

    /// Makes a key from another source display as its long name, if a node answers within 2 s.
    pub fn fetch_name(&mut self, symbol: Symbol) {
        self.driver.fetch_names([symbol].into());
    }

    /// See [`SubscriberState::is_streaming`]. The result includes the events that are still queued.
    pub fn is_streaming(&self, partition: PartitionId) -> bool {
        self.driver.poller.get(0).is_streaming(partition)
    }

    fn discard_events(&mut self, channel: PartitionId) {
        use SubscriberEvent::*;
        self.driver.events.retain(|event| match event {
            Subscribed { partition, .. }
            | Message { partition, .. }
            | DropCopy { partition, .. }
            | GenerationStarted { partition, .. }
            | Completed(partition) => *partition != channel,
            Snapshot(snapshot) => snapshot.partition != channel,
            Trades(page) => page.end.partition != channel,
            Ready { .. } | Disconnected { .. } | Stopped(_) | Anomaly(_) => true,
        });
    }
}
