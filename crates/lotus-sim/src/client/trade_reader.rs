//! Fetches the trades of session 0's firm, day by day and page by page, while faults happen.

use super::{ClientContext, Driver};
use crate::network::HostIndex;
use lotus_client::{
    DisconnectReason, Start, SubscriberEvent, SubscriberOptions, SubscriberState, TradePage,
};
use lotus_types::{JournalRecord, PartitionId, Report, ReportKind, SessionId};
use std::collections::BTreeMap;

const POLL_INTERVAL: u64 = 150 * crate::random::MILLISECOND;

#[derive(Default)]
struct Progress {
    ended_day_number: u32,
    cursor: u64,
    /// Each with its day.
    trades: Vec<(u32, SessionId, Report)>,
}

pub(crate) struct TradeReader {
    driver: Driver<SubscriberState>,
    partitions: BTreeMap<PartitionId, Progress>,
    next_poll_time: u64,
}

impl TradeReader {
    pub fn new(host: HostIndex, options: SubscriberOptions) -> Self {
        let options = SubscriberOptions { is_drop_copy: true, ..options };
        Self {
            driver: Driver::new(host, SubscriberState::new(options, 0)),
            partitions: BTreeMap::new(),
            next_poll_time: 0,
        }
    }

    pub fn lose_connections(&mut self) {
        self.driver.lose_connections();
    }

    /// Has no effect before the first login, during another page, or once a day has expired.
    fn request_page(&mut self, partition: PartitionId, now: u64) {
        let Progress { ended_day_number, cursor, .. } =
            *self.partitions.entry(partition).or_default();
        let start = Start::Trades { day_number: ended_day_number + 1, cursor };
        let _ = self.driver.machine.subscribe(now, partition, start);
    }

    pub fn run(&mut self, context: &mut ClientContext<'_>) {
        for event in self.driver.poll_events(context.network, context.now) {
            match event {
                SubscriberEvent::Trades(TradePage { trades, end }) => {
                    let progress = self.partitions.entry(end.partition).or_default();
                    progress
                        .trades
                        .extend(trades.iter().map(|it| (end.day_number, it.session, it.report)));
                    progress.cursor = if end.has_day_ended { 0 } else { end.cursor };
                    progress.ended_day_number += u32::from(end.has_day_ended);
                    if end.has_day_ended || !end.is_last {
                        self.request_page(end.partition, context.now);
                    }
                }
                SubscriberEvent::Ready { .. }
                | SubscriberEvent::Stopped(DisconnectReason::Expired(_)) => {}
                SubscriberEvent::Disconnected { ref reason, .. }
                    if !super::is_protocol_violation(reason) => {}
                _ => context.violations.push(format!("trade reader: {event:?}")),
            }
        }
        if context.now >= self.next_poll_time {
            self.next_poll_time = context.now + POLL_INTERVAL;
            let count = self.driver.machine.get_partition_count().unwrap_or(0);
            (0..count).for_each(|id| self.request_page(PartitionId(id), context.now));
        }
        self.driver.flush(context.network, context.now);
    }

    /// Checks that the pages are a prefix of the trades in `journal` whose session `is_own`, and have all
    /// of each day whose end they have stated.
    pub fn check_trades(
        &self,
        (partition, journal): (PartitionId, &[JournalRecord]),
        is_own: impl Fn(SessionId) -> bool,
    ) -> Result<(), String> {
        let Some(Progress { ended_day_number, trades, .. }) = self.partitions.get(&partition)
        else {
            return Ok(());
        };
        let (mut day_number, mut expected) = (1, Vec::new());
        for record in journal {
            match *record {
                JournalRecord::DayEnded(boundary) => day_number = boundary.day_number + 1,
                JournalRecord::Report(session, report)
                    if matches!(
                        report.kind,
                        ReportKind::Executed { .. } | ReportKind::TradeBroken(_)
                    ) && is_own(session) =>
                {
                    expected.push((day_number, session, report))
                }
                _ => {}
            }
        }
        let min_count = expected.partition_point(|trade| trade.0 <= *ended_day_number);
        let index = trades
            .iter()
            .zip(&expected)
            .take_while(|(actual, expected)| actual == expected)
            .count();
        let (actual, expected) = (trades.get(index), expected.get(index));
        let error = || {
            format!("trade {index} of partition {partition} is {actual:?}, expected {expected:?}")
        };
        (actual.is_none() && index >= min_count).then_some(()).ok_or_else(error)
    }
}
