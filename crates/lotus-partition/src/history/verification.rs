//! Compares what the chunks answer with what a replay of the log does.

use super::{History, HistoryError, TraceQuery, TraceSearch, TradeQuery, TradeSide, apply_log};
use crate::recording::{RecordedReport, get_order_ids};
use crate::trace::{OrderTrace, TraceFilter};
use lotus_ledger::{ItchChannel, OutputSink, RoutedReport};
use lotus_types::{FeedMessage, FirmId, ReportKind};
use std::collections::BTreeMap;
use std::fmt::Debug;

/// The reports whose firms' trades and whose orders' traces are compared.
const SAMPLE_COUNT: usize = 3;
/// Short enough for several pages to continue from a cursor.
const ITCH_PAGE_LENGTH: u64 = 64;
const MAX_ITCH_PAGE_COUNT: usize = 24;

#[derive(Default)]
struct ReplayOutput {
    reports: BTreeMap<u64, RecordedReport>,
    messages: BTreeMap<u64, FeedMessage>,
    copy_numbers: BTreeMap<FirmId, u64>,
    generation: u64,
}

impl OutputSink for ReplayOutput {
    fn handle_report(&mut self, routed: &RoutedReport) {
        let (&RoutedReport { position, session, firm, .. }, labeled) =
            (routed, routed.to_labeled_report());
        let number = self.copy_numbers.entry(firm).or_default();
        *number = self.generation.max(*number) + 1;
        let recorded = RecordedReport { position, session, firm, copy_number: *number, labeled };
        self.reports.insert(position, recorded);
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.messages.insert(message.number, *message);
    }

    fn handle_generation(&mut self, generation: u64) {
        self.generation = generation;
    }
}

/// The differences that were found.
#[derive(Default)]
struct Differences(Vec<String>);

impl Differences {
    fn compare<T: PartialEq + Debug>(&mut self, subject: impl Debug, recorded: T, recomputed: T) {
        if recorded != recomputed {
            self.0.push(format!("{subject:?} is recorded as {recorded:?}, but is {recomputed:?}"));
        }
    }
}

impl History {
    /// Describes how the answers from the chunks differ from those of a replay, which it holds in
    /// memory. The captured state must be between two entries.
    pub fn compare_recording(&self, channel: ItchChannel) -> Result<Vec<String>, HistoryError> {
        let log_history =
            Self { chunks: Default::default(), itch_cursors: Default::default(), ..self.clone() };
        let (mut replay, mut differences) = (self.start_replay(|_| false)?, Differences::default());
        let (start_index, first_position) =
            (replay.ledger.applied_index, replay.ledger.itch.get_next_position());
        let mut output = ReplayOutput {
            copy_numbers: replay.ledger.sessions.iterate_firm_report_counts().collect(),
            generation: replay.ledger.generations.get_current_number(),
            ..Default::default()
        };
        apply_log(&mut replay, &self.log, &mut output, |_, _| Ok(true))?;
        for chunk in self.list_chunks().iter().filter(|it| it.span.start.entry_index >= start_index)
        {
            let (start, end) = (chunk.span.start.counts, chunk.span.end.counts);
            let (mut reports, mut messages) = (Vec::new(), Vec::new());
            let result = chunk.read(|reader| {
                let indexes = Vec::from_iter(0..reader.list_block_starts()?.len());
                reader.visit_reports(&indexes, |report| (reports.push(report), true).1)?;
                reader.visit_messages(0, |message| (messages.push(message), true).1)
            });
            if super::recorded_streams::ignore_damage(result)?.is_some() {
                let expected = output.reports.range(start.report_count + 1..end.report_count + 1);
                differences.compare(chunk.span, reports, expected.map(|it| it.1.clone()).collect());
                let expected = output.messages.range(start.feed_number + 1..end.feed_number + 1);
                differences.compare(chunk.span, messages, expected.map(|it| *it.1).collect());
            }
        }
        let step = output.reports.len().div_ceil(SAMPLE_COUNT).max(1);
        for recorded in output.reports.values().skip(step / 2).step_by(step) {
            self.compare_queries(&log_history, recorded, &mut differences)?;
        }
        if !replay.ledger.trading_day.rules.has_extended_range {
            let positions = first_position..replay.ledger.itch.get_next_position();
            let expected = log_history.find_itch_messages(channel, positions.clone())?;
            let mut actual = Vec::new();
            for _ in 0..MAX_ITCH_PAGE_COUNT {
                let start = first_position + actual.len() as u64;
                let end = (start + ITCH_PAGE_LENGTH).min(first_position + expected.len() as u64);
                if start < end {
                    actual.extend(self.find_itch_messages(channel, start..end)?);
                }
            }
            differences.compare("ITCH", &actual[..], &expected[..actual.len()]);
        }
        Ok(differences.0)
    }

    fn compare_queries(
        &self,
        log_history: &Self,
        &RecordedReport { firm, copy_number, ref labeled, position, .. }: &RecordedReport,
        differences: &mut Differences,
    ) -> Result<(), HistoryError> {
        let copies = self.read_drop_copies(firm, copy_number..u64::MAX)?;
        let numbers = copy_number..copy_number + copies.len() as u64;
        if !copies.is_empty() {
            differences.compare(
                (firm, &numbers),
                copies,
                log_history.find_drop_copies(firm, numbers.clone())?,
            );
        }
        let boundary = self.days.boundaries.iter().rfind(|it| it.report_count < position);
        let day_number = boundary.map_or(1, |boundary| boundary.day_number + 1);
        for firm in [None, Some(firm)] {
            let query = TradeQuery { day_number, firm, after_index: 0, includes_orders: false };
            let [actual, expected] = [self, log_history].map(|it| it.list_trades(query).ok());
            differences.compare(query, actual, expected);
        }
        let report = &labeled.report;
        let request = labeled.labels.as_ref().and_then(|labels| labels.request);
        let id = match (report.kind, request) {
            (_, Some(request)) => request.client_order_id.to_string(),
            (ReportKind::Accepted { sequence, .. }, _) => {
                format!("{}-{}", report.symbol, sequence.0)
            }
            (kind, _) => get_order_ids(&kind).map_or(0, |ids| ids[1].0).to_string(),
        };
        let filter = TraceFilter { id, symbol: None, session: None };
        let query = TraceQuery { filter, first_day_number: day_number };
        let [actual, expected] = [self, log_history].map(|it| it.list_traces(&query).ok());
        differences.compare(query, actual, expected);
        Ok(())
    }

    fn list_trades(&self, mut query: TradeQuery) -> Result<(Vec<TradeSide>, bool), HistoryError> {
        let mut sides = Vec::new();
        loop {
            let page = self.find_trades(query)?;
            sides.extend(page.sides);
            let Some(index) = page.next_index else { return Ok((sides, page.has_day_ended)) };
            query.after_index = index;
        }
    }

    fn list_traces(&self, query: &TraceQuery) -> Result<Vec<OrderTrace>, HistoryError> {
        let mut search = TraceSearch::new(self.clone(), query.clone());
        loop {
            if let Some(traces) = search.run_step()? {
                return Ok(traces);
            }
        }
    }
}
