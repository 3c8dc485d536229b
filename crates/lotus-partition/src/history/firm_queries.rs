//! A firm's old drop copies, and a day's trades. These block, so they run as background jobs.

use super::queries::{MAX_RESULT_COUNT, precedes_trades};
use super::{ArchivedReplay, History, HistoryError, LogView, apply_log_slices};
use crate::recording::{get_order_ids, is_trade_report};
use lotus_ledger::{Ledger, OutputSink, Replay, RoutedReport};
use lotus_types::{
    DayBoundary, DropCopy, FirmId, LabeledReport, Report, ReportKind, ReportLabels, SessionId,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A query returns what it has found after this much log, so that other jobs get their turn.
const MAX_LOG_BYTES: u64 = 32 << 20;

/// Asks for one page of a partition's trades.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TradeQuery {
    /// The trading day, starting at 1.
    pub day_number: u32,
    /// Only this firm's sides.
    pub firm: Option<FirmId>,
    /// 0, or the previous page's `next_index`.
    pub after_index: u64,
    /// Whether the page also has every other report about an order.
    #[serde(default)]
    pub includes_orders: bool,
}

impl TradeQuery {
    pub(super) fn selects_report(&self, report: &Report) -> bool {
        (is_trade_report(&report.kind)
            || self.includes_orders && get_order_ids(&report.kind).is_some())
            && !report.symbol.is_reserved()
    }

    fn can_start_from(&self, ledger: &Ledger) -> bool {
        ledger.sessions.get_report_count() <= self.after_index
            || precedes_trades(ledger, self.day_number)
    }
}

/// One side of a trade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeSide {
    /// The position of the report among the partition's reports.
    pub position: u64,
    /// The firm that bought or sold.
    pub firm: FirmId,
    /// Its session.
    pub session: SessionId,
    /// The `Executed` or `TradeBroken` report that the session received.
    pub execution: LabeledReport,
    /// The generation of the trade.
    pub generation_id: lotus_types::GenerationId,
}

impl TradeSide {
    pub(super) fn new(
        position: u64,
        firm: FirmId,
        session: SessionId,
        execution: LabeledReport,
        generations: &lotus_types::GenerationList,
    ) -> Self {
        let generation_id = generations.find_id(match execution.report.kind {
            ReportKind::TradeBroken(broken) => broken.execution_number,
            _ => execution.report.number,
        });
        Self { position, firm, session, execution, generation_id }
    }

    /// Returns the report with the names of its order, and the number 0.
    pub fn to_drop_copy(&self) -> DropCopy {
        let labels =
            self.execution.labels.as_deref().map(|&it| ReportLabels { request: None, ..it });
        let names = labels.and_then(|labels| labels.get_names().into_boxed());
        DropCopy { number: 0, session: self.session, report: self.execution.report, names }
    }
}

/// The answer to a [`TradeQuery`]. Every replica gives the same sequence of trades.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TradePage {
    /// In log order.
    pub sides: Vec<TradeSide>,
    /// The number of the partition's reports before the next page, unless this page is the last.
    pub next_index: Option<u64>,
    /// The number of the reports that were examined. It is valid only if the day has not ended.
    pub last_index: u64,
    /// Whether the page reaches the end of the day.
    pub has_day_ended: bool,
}

impl History {
    /// Returns a prefix of the drop copies of `firm` that are numbered in `numbers`.
    pub fn find_drop_copies(
        &self,
        firm: FirmId,
        numbers: Range<u64>,
    ) -> Result<Vec<DropCopy>, HistoryError> {
        /// The reports of a slice, each with the last generation that started before it.
        struct Collector(Vec<(u64, DropCopy)>, u64);
        impl OutputSink for Collector {
            fn handle_report(&mut self, routed: &RoutedReport) {
                self.0.push((self.1, routed.to_drop_copy(0)));
            }

            fn handle_generation(&mut self, generation: u64) {
                self.1 = generation;
            }
        }
        let copies = self.read_drop_copies(firm, numbers.clone())?;
        if !copies.is_empty() {
            return Ok(copies);
        }
        let count_reports = |ledger: &Ledger| ledger.sessions.count_firm_reports(firm);
        let mut replay = self.start_replay(|ledger| count_reports(ledger) < numbers.start)?;
        let (mut number, mut copies) = (count_reports(&replay.ledger), Vec::new());
        if number >= numbers.start {
            return Err(self.explain_late_start(&replay));
        }
        let end = numbers.end.min(numbers.start.saturating_add(MAX_RESULT_COUNT as u64));
        let mut end_bytes = 0;
        let mut collector = Collector(Vec::new(), 0);
        apply_log_slices(
            &mut replay,
            &self.log,
            &mut collector,
            |ledger, Collector(reports, _)| {
                for (generation, copy) in reports.drain(..) {
                    if ledger.sessions.get_firm(copy.session) == firm {
                        number = number.max(generation) + 1;
                        let copy = DropCopy { number, ..copy };
                        copies.extend(numbers.contains(&number).then_some(copy));
                    }
                }
                number = number.max(ledger.generations.get_current_number());
                // The log before the first copy does not count, or a step could return only that.
                if copies.is_empty() || end_bytes == 0 {
                    end_bytes = ledger.applied_bytes + MAX_LOG_BYTES;
                }
                number + 1 < end && ledger.applied_bytes < end_bytes
            },
        )?;
        Ok(copies)
    }

    /// Returns the numbers of the last day that has ended, or 0, and of the current day.
    pub fn get_day_numbers(&self) -> [u32; 2] {
        [
            self.days.boundaries.last().map_or(0, |boundary| boundary.day_number),
            self.days.day_number,
        ]
    }

    /// Returns one page of the trades that `query` selects.
    pub fn find_trades(&self, query: TradeQuery) -> Result<TradePage, HistoryError> {
        if let Some(page) = self.read_trades(query)? {
            return Ok(page);
        }
        let mut replay = self.start_replay(|ledger| query.can_start_from(ledger))?;
        if query.can_start_from(&replay.ledger) {
            return collect_trades(&mut replay, &self.log, query);
        }
        let error = self.explain_late_start(&replay);
        let index = replay.ledger.applied_index;
        drop(replay);
        match error {
            HistoryError::Expired(_) => self.find_trades_before_gap(index, query).ok_or(error),
            _ => Err(error),
        }
    }

    /// Returns the page if the archive holds all of it before one of its gaps up to `index`.
    fn find_trades_before_gap(&self, mut index: u64, query: TradeQuery) -> Option<TradePage> {
        loop {
            let (mut replay, _) =
                self.start_replay_before_gap(index, |it| query.can_start_from(it)).ok()??;
            if query.can_start_from(&replay.ledger) {
                // With the whole log, the gap is an error and not the end of the trades.
                return collect_trades(&mut replay, &self.log, query).ok();
            }
            index = replay.ledger.applied_index;
        }
    }

    /// Like [`find_trades`](Self::find_trades), for a page that starts in the archived parts.
    /// The replay must be new, or have read the previous page.
    pub fn find_archived_trades(
        &self,
        ArchivedReplay { replay, parts }: &mut ArchivedReplay,
        query: TradeQuery,
    ) -> Result<TradePage, HistoryError> {
        if !query.can_start_from(&replay.ledger) {
            return Err(HistoryError::Expired(replay.ledger.applied_index));
        }
        replay.ledger.set_amendments(&self.amendments)?;
        collect_trades(replay, &self.extend_log(parts), query)
    }
}

fn collect_trades(
    replay: &mut Replay,
    log: &LogView,
    query: TradeQuery,
) -> Result<TradePage, HistoryError> {
    struct Collector {
        day_number: u32,
        query: TradeQuery,
        executions: Vec<(u32, u64, SessionId, LabeledReport)>,
    }
    impl OutputSink for Collector {
        fn handle_report(&mut self, routed: &RoutedReport) {
            if routed.position > self.query.after_index && self.query.selects_report(&routed.report)
            {
                self.executions.push((
                    self.day_number,
                    routed.position,
                    routed.session,
                    routed.to_labeled_report(),
                ));
            }
        }

        fn handle_day_end(&mut self, boundary: &DayBoundary) {
            self.day_number = boundary.day_number + 1;
        }

        fn handle_day_skip(&mut self, day_number: u32) {
            self.day_number = day_number + 1;
        }
    }
    let day_number = replay.ledger.trading_day.get_day_number();
    let mut collector = Collector { day_number, query, executions: Vec::new() };
    let (mut sides, mut start_bytes) = (Vec::new(), replay.ledger.applied_bytes);
    apply_log_slices(replay, log, &mut collector, |ledger, collector| {
        let Ledger { applied_bytes, ref sessions, .. } = *ledger;
        if sessions.get_report_count() <= query.after_index {
            start_bytes = applied_bytes;
        }
        for (day_number, position, session, execution) in collector.executions.drain(..) {
            let firm = sessions.get_firm(session);
            if day_number == query.day_number && query.firm.is_none_or(|only| only == firm) {
                sides.push((position, firm, session, execution));
            }
        }
        collector.day_number <= query.day_number
            && sides.len() < MAX_RESULT_COUNT
            && applied_bytes - start_bytes < MAX_LOG_BYTES
    })?;
    let (index, has_day_ended) =
        (replay.ledger.applied_index, collector.day_number > query.day_number);
    let next_index = (!has_day_ended && index < log.get_last_index())
        .then(|| replay.ledger.sessions.get_report_count());
    let generations = replay.ledger.generations.create_list();
    let sides = Vec::from_iter(sides.into_iter().map(|(position, firm, session, execution)| {
        TradeSide::new(position, firm, session, execution, &generations)
    }));
    let last_index = replay.ledger.sessions.get_report_count();
    Ok(TradePage { sides, next_index, last_index, has_day_ended })
}
