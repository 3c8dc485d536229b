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
    /// of each day whose end they have stated. If `is_journal_complete` is false, they may continue
    /// beyond its end.
    pub fn check_trades(
        &self,
        (partition, journal): (PartitionId, &[JournalRecord]),
        is_journal_complete: bool,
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
        let is_beyond_journal = expected.is_none() && !is_journal_complete;
        (is_beyond_journal || actual.is_none() && index >= min_count)
            .then_some(())
            .ok_or_else(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{OrderId, RejectReason, RequestId, Symbol, Timestamp};

    #[test]
    fn allows_a_trade_beyond_the_journal_only_if_the_journal_is_incomplete() {
        let credentials =
            lotus_client::Credentials { session: SessionId(0), secret: crate::plan::SECRET };
        let addresses = vec![crate::network::get_address(0, crate::network::Service::Itch)];
        let mut reader = TradeReader::new(1, SubscriberOptions::new(addresses, credentials));
        let (request_id, order_id) = (RequestId(1), OrderId(1));
        let kind =
            ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownSymbol };
        let report =
            Report { number: 1, timestamp: Timestamp(0), symbol: Symbol(*b"S0\0\0\0\0\0\0"), kind };
        let progress = Progress { trades: vec![(1, SessionId(0), report)], ..Progress::default() };
        reader.partitions.insert(PartitionId(0), progress);

        let actual = [true, false].map(|is_complete| {
            reader.check_trades((PartitionId(0), &[]), is_complete, |_| true).is_ok()
        });

        assert_eq!(actual, [false, true]);
    }
}
