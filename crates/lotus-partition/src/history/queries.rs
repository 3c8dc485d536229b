//! Answers about the past that the rings cannot give. These block, so they run as background jobs.

use super::{HistoryError, LogView, apply_log, load_latest_state};
use lotus_ledger::{CommandPosition, ItchChannel, Ledger, OutputSink, Replay, RoutedReport};
use lotus_types::{FeedMessage, LabeledReport, SessionId};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// One query returns about this many reports or feed messages at most. The caller asks again.
pub(super) const MAX_RESULT_COUNT: usize = 1 << 16;

/// Asks for the reports of `session` after `after_number`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplayRequest {
    pub session: SessionId,
    pub after_number: u64,
    /// The session's last report number when the history was captured.
    pub last_number: u64,
}

/// The answer to a list of [`ReplayRequest`]s.
pub(crate) enum FoundReports {
    Reports(FxHashMap<SessionId, Vec<LabeledReport>>),
    /// The last report number that is no longer retained, for each session that asked for one.
    Expired(FxHashMap<SessionId, u64>),
}

/// A partition's applied log, captured for one query.
pub struct History {
    pub(crate) log: LogView,
    pub(crate) skips: Vec<CommandPosition>,
    pub(crate) hash_seed: u64,
}

impl History {
    /// Returns the index of the last captured entry.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index()
    }

    pub(super) fn start_replay(
        &self,
        is_early_enough: impl Fn(&Ledger) -> bool,
    ) -> Result<Replay, HistoryError> {
        let mut replay = load_latest_state(&self.log, self.hash_seed, is_early_enough)?;
        replay.ledger.set_skips(&self.skips)?;
        Ok(replay)
    }

    /// Returns why no replay can start before `earliest`.
    pub(super) fn explain_late_start(&self, earliest: &Replay) -> HistoryError {
        let (index, first_index) =
            (earliest.ledger.applied_index, self.log.archive.get_coverage().first_index);
        match first_index > 1 && index <= first_index {
            true => HistoryError::Expired(first_index),
            false => HistoryError::MissingEntry(index),
        }
    }

    /// Recomputes the requested reports in one pass over the log. If the result is cut short, it
    /// holds a prefix, possibly empty, of each session's reports. It omits the sessions whose next
    /// report lies before a gap, and fails if that leaves none.
    pub(crate) fn find_reports(
        &self,
        requests: &[ReplayRequest],
    ) -> Result<FoundReports, HistoryError> {
        struct Collector {
            reports: FxHashMap<SessionId, (u64, Vec<LabeledReport>)>,
            remaining_count: usize,
        }
        impl OutputSink for Collector {
            fn handle_report(&mut self, routed: &RoutedReport) {
                if let Some((after_number, reports)) = self.reports.get_mut(&routed.session)
                    && routed.report.number > *after_number
                {
                    reports.push(routed.to_labeled_report());
                    self.remaining_count = self.remaining_count.saturating_sub(1);
                }
            }
        }
        let precedes = |ledger: &Ledger, request: &ReplayRequest| {
            ledger.sessions.get_last_report_number(request.session) <= request.after_number
        };
        let mut replay =
            self.start_replay(|ledger| requests.iter().all(|request| precedes(ledger, request)))?;
        let mut answerable = requests.to_vec();
        answerable.retain(|request| precedes(&replay.ledger, request));
        if answerable.len() < requests.len() {
            let sessions = &replay.ledger.sessions;
            let expired = (requests.iter().filter(|request| !precedes(&replay.ledger, request)))
                .map(|request| (request.session, sessions.get_last_report_number(request.session)));
            return match self.explain_late_start(&replay) {
                HistoryError::Expired(_) => Ok(FoundReports::Expired(expired.collect())),
                error if answerable.is_empty() => Err(error),
                _ => self.find_reports(&answerable),
            };
        }
        let missing_count: u64 =
            requests.iter().map(|request| request.last_number - request.after_number).sum();
        let mut collector = Collector {
            reports: requests
                .iter()
                .map(|request| (request.session, (request.after_number, Vec::new())))
                .collect(),
            remaining_count: MAX_RESULT_COUNT.min(missing_count as usize),
        };
        // The next pass then skips the snapshot intervals in which no session has a report.
        let (initial_count, snapshots) =
            (collector.remaining_count, self.log.archive.list_snapshots());
        let later_snapshots =
            snapshots.into_iter().filter(|&index| index > replay.ledger.applied_index);
        let end_index = later_snapshots.min().unwrap_or(u64::MAX);
        apply_log(&mut replay, &self.log, &mut collector, |replay, collector| {
            let may_stop = replay.ledger.applied_index >= end_index
                && collector.remaining_count < initial_count;
            Ok(collector.remaining_count > 0 && !may_stop)
        })?;
        let reports =
            collector.reports.into_iter().map(|(session, (_, reports))| (session, reports));
        Ok(FoundReports::Reports(reports.collect()))
    }

    /// Recomputes a prefix of the feed messages numbered in `numbers`.
    pub fn find_feed_messages(
        &self,
        numbers: Range<u64>,
    ) -> Result<Vec<FeedMessage>, HistoryError> {
        struct Collector(Range<u64>, Vec<FeedMessage>);
        impl OutputSink for Collector {
            fn handle_feed_message(&mut self, message: &FeedMessage) {
                if self.0.contains(&message.number) {
                    self.1.push(*message);
                }
            }
        }
        let end = numbers.end.min(numbers.start.saturating_add(MAX_RESULT_COUNT as u64));
        let mut replay = self.start_replay(|ledger| ledger.feed_number < numbers.start)?;
        if replay.ledger.feed_number >= numbers.start {
            return Err(self.explain_late_start(&replay));
        }
        let mut collector = Collector(numbers.start..end, Vec::new());
        apply_log(&mut replay, &self.log, &mut collector, |replay, _| {
            Ok(replay.ledger.feed_number + 1 < end)
        })?;
        Ok(collector.1)
    }

    /// Recomputes a prefix of the ITCH messages at `positions`.
    pub fn find_itch_messages(
        &self,
        channel: ItchChannel,
        positions: Range<u64>,
    ) -> Result<Vec<lotus_itch::Message>, HistoryError> {
        let count = (positions.end - positions.start).min(MAX_RESULT_COUNT as u64);
        let (start, end) = (positions.start, positions.start + count);
        let mut replay = self.start_replay(|ledger| ledger.itch.get_next_position() <= start)?;
        if replay.ledger.itch.get_next_position() > start {
            return Err(self.explain_late_start(&replay));
        }
        replay.ledger.itch.start_recording(channel, start..end);
        apply_log(&mut replay, &self.log, &mut (), |replay, _| {
            Ok(replay.ledger.itch.get_next_position() < end)
        })?;
        Ok(replay.ledger.itch.get_messages().to_vec())
    }

    /// Recomputes the state at the end of the captured log, from `earlier_state` if it is usable.
    pub fn advance_state(&self, earlier_state: Option<Replay>) -> Result<Replay, HistoryError> {
        if let Some(mut replay) = earlier_state
            && replay.ledger.set_skips(&self.skips).is_ok()
            && apply_log(&mut replay, &self.log, &mut (), |_, _| Ok(true)).is_ok()
        {
            return Ok(replay);
        }
        let mut replay = self.start_replay(|_| true)?;
        apply_log(&mut replay, &self.log, &mut (), |_, _| Ok(true))?;
        Ok(replay)
    }
}
