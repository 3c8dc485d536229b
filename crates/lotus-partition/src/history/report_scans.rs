//! Finds the reports that sessions have missed, in steps that the firms take turns to direct.
//!
//! A step serves one *primary* request, and on the way every other whose reports it passes. It
//! blocks, so it runs as a background job.

use super::recorded_streams::ignore_damage;
use super::{History, HistoryError, apply_log_slices};
use crate::recording::{Key, RecordedReport, skip_chunks};
use lotus_frames::REPLAY_CHUNK_LENGTH;
use lotus_ledger::{Ledger, OutputSink, Replay, RoutedReport};
use lotus_types::{FirmId, LabeledReport, SessionId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};

/// A step returns about this many reports at most.
pub(crate) const MAX_STEP_REPORT_COUNT: usize = 1 << 15;
/// The most sessions that one pass over the chunks looks up.
const MAX_PASS_SESSION_COUNT: usize = 256;
/// Each paused scan holds a copy of the partition's state. Overflow drops the least recently used.
const MAX_PAUSED_SCAN_COUNT: usize = 2;

/// Consecutive reports of one session, in chunks of at most [`REPLAY_CHUNK_LENGTH`].
pub(crate) type ReportChunks = VecDeque<Vec<LabeledReport>>;

/// Asks for the reports of `session` after `after_number`, up to `last_number`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplayRequest {
    pub session: SessionId,
    pub firm: FirmId,
    pub after_number: u64,
    pub last_number: u64,
}

impl ReplayRequest {
    pub fn count_reports(&self) -> u64 {
        self.last_number - self.after_number
    }

    fn is_reachable_from(&self, ledger: &Ledger) -> bool {
        ledger.sessions.get_last_report_number(self.session) <= self.after_number
    }
}

/// The answer to one [`ReplayRequest`].
pub(crate) enum FoundReports {
    /// A prefix of the reports. `is_long` means that the rest precedes the newest snapshot too.
    Reports { chunks: ReportChunks, is_long: bool },
    /// The last report number that is no longer retained.
    Expired(u64),
}

pub(crate) type StepResults = Vec<(ReplayRequest, FoundReports)>;

/// A pass over the log, which can be paused inside an entry.
struct Scan {
    replay: Replay,
    /// The sessions whose next report probably follows soon.
    sessions: FxHashSet<SessionId>,
}

#[derive(Default)]
pub(crate) struct ReportScanner {
    /// Each unanswered request, with the number of its steps that have failed.
    requests: BTreeMap<SessionId, (ReplayRequest, u32)>,
    /// The last step that each firm has directed.
    firm_steps: FxHashMap<FirmId, u64>,
    step_count: u64,
    paused_scans: VecDeque<Scan>,
}

impl ReportScanner {
    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Adds `requests`, and answers some of all. If it fails, the next step prefers the others.
    pub fn run_step(
        &mut self,
        history: &History,
        requests: Vec<ReplayRequest>,
    ) -> Result<StepResults, HistoryError> {
        self.requests.extend(requests.into_iter().map(|request| (request.session, (request, 0))));
        let primary = self.requests.values_mut().min_by_key(|(request, failure_count)| {
            (*failure_count, self.firm_steps.get(&request.firm).copied(), request.count_reports())
        });
        let Some(&mut (primary, ref mut failure_count)) = primary else { return Ok(Vec::new()) };
        // A step that succeeds removes the request.
        *failure_count += 1;
        self.step_count += 1;
        self.firm_steps.insert(primary.firm, self.step_count);
        let results = match self.read_chunks(history, primary)? {
            Some(results) => results,
            None => self.scan_log(history, primary)?,
        };
        results.iter().for_each(|(request, _)| _ = self.requests.remove(&request.session));
        Ok(results)
    }

    /// Returns `None` unless the chunks have the next report of `primary`.
    fn read_chunks(
        &self,
        history: &History,
        primary: ReplayRequest,
    ) -> Result<Option<StepResults>, HistoryError> {
        let (chunks, session) = (history.list_chunks(), primary.session);
        let others = self.requests.values().map(|(request, _)| *request);
        let others = others.filter(|other| other.session != session).take(MAX_PASS_SESSION_COUNT);
        let requests = Vec::from_iter(std::iter::once(primary).chain(others));
        let get_number = |recorded: &RecordedReport| {
            (recorded.session == session).then_some(recorded.labeled.report.number)
        };
        let chunks =
            skip_chunks(&chunks, Key::from_session(session), primary.after_number, get_number);
        let mut collector = Collector::new(session, &requests);
        // The sessions whose next report is neither in an earlier chunk nor in a gap.
        let mut open_sessions =
            FxHashSet::from_iter(requests.iter().map(|request| request.session));
        for chunk in ignore_damage(chunks)?.unwrap_or_default() {
            let keys = Vec::from_iter(open_sessions.iter().copied().map(Key::from_session));
            let visit = |RecordedReport { session: own_session, labeled, .. }| {
                if open_sessions.contains(&own_session) {
                    let number = labeled.report.number;
                    collector.add_report(own_session, number, || labeled);
                    let rest = collector.sessions[&own_session].0;
                    if number > rest.after_number || rest.count_reports() == 0 {
                        open_sessions.remove(&own_session);
                    }
                    collector.is_full = collector.report_count >= MAX_STEP_REPORT_COUNT;
                }
                match collector.sessions[&session].1.is_empty() {
                    true => open_sessions.contains(&session),
                    false => !collector.is_full && !open_sessions.is_empty(),
                }
            };
            let is_open = chunk.read(|reader| {
                let indexes = reader.find_blocks(&keys)?;
                reader.visit_reports(&indexes, visit)
            });
            if ignore_damage(is_open)? != Some(true) {
                break;
            }
        }
        if collector.sessions[&session].1.is_empty() {
            return Ok(None);
        }
        let results = requests.into_iter().filter_map(|request| {
            let (_, chunks) = collector.sessions.remove(&request.session)?;
            (!chunks.is_empty())
                .then_some((request, FoundReports::Reports { chunks, is_long: false }))
        });
        Ok(Some(results.collect()))
    }

    fn scan_log(
        &mut self,
        history: &History,
        primary: ReplayRequest,
    ) -> Result<StepResults, HistoryError> {
        let paused_index = self.paused_scans.iter().rposition(|scan| {
            scan.sessions.contains(&primary.session)
                && primary.is_reachable_from(&scan.replay.ledger)
        });
        let mut replay = match paused_index.and_then(|index| self.paused_scans.remove(index)) {
            Some(scan) => scan.replay,
            None => history.start_replay(|ledger| primary.is_reachable_from(ledger))?,
        };
        replay.ledger.set_amendments(&history.amendments)?;
        let (reachable, unreachable): (Vec<_>, Vec<_>) = (self.requests.values())
            .map(|(request, _)| *request)
            .partition(|request| request.is_reachable_from(&replay.ledger));
        if !primary.is_reachable_from(&replay.ledger) {
            let expire = |request: ReplayRequest| {
                let number = replay.ledger.sessions.get_last_report_number(request.session);
                (request, FoundReports::Expired(number))
            };
            return match history.explain_late_start(&replay) {
                HistoryError::Expired(_) => Ok(unreachable.into_iter().map(expire).collect()),
                error => Err(error),
            };
        }

        // A step ends at the next snapshot, so that a later one can skip intervals without reports.
        let mut snapshots = history.log.archive.list_snapshots();
        snapshots.retain(|&index| index > replay.ledger.applied_index);
        let end_index = snapshots.iter().copied().min().unwrap_or(u64::MAX);
        let mut collector = Collector::new(primary.session, &reachable);
        apply_log_slices(&mut replay, &history.log, &mut collector, |ledger, collector| {
            collector.is_full = collector.report_count >= MAX_STEP_REPORT_COUNT;
            let is_at_end = ledger.applied_index >= end_index;
            match collector.sessions[&primary.session].1.is_empty() {
                true => !is_at_end || paused_index.is_none(),
                false => !is_at_end && !collector.is_full && collector.incomplete_count > 0,
            }
        })?;

        let is_at_end = replay.ledger.applied_index >= end_index;
        let (mut results, mut sessions) = (Vec::new(), FxHashSet::default());
        for request in reachable {
            let session = request.session;
            let (rest, chunks) = collector.sessions.remove(&session).expect("it is reachable");
            let is_incomplete = rest.count_reports() > 0;
            if is_incomplete && !chunks.is_empty() {
                sessions.insert(session);
            }
            if !chunks.is_empty() || session == primary.session {
                let is_long = is_incomplete && is_at_end && snapshots.len() > 1;
                results.push((request, FoundReports::Reports { chunks, is_long }));
            }
        }
        if !sessions.is_empty() {
            self.paused_scans.push_back(Scan { replay, sessions });
            if self.paused_scans.len() > MAX_PAUSED_SCAN_COUNT {
                self.paused_scans.pop_front();
            }
        }
        Ok(results)
    }
}

struct Collector {
    /// What each session still lacks, and what was found.
    sessions: FxHashMap<SessionId, (ReplayRequest, ReportChunks)>,
    primary_session: SessionId,
    incomplete_count: usize,
    report_count: usize,
    /// Whether only the primary session's reports are still collected.
    is_full: bool,
}

impl Collector {
    fn new(primary_session: SessionId, requests: &[ReplayRequest]) -> Self {
        let create_entry = |request: &ReplayRequest| (request.session, (*request, VecDeque::new()));
        Self {
            sessions: requests.iter().map(create_entry).collect(),
            primary_session,
            incomplete_count: requests.len(),
            report_count: 0,
            is_full: false,
        }
    }

    /// Keeps the report with `number` if it is the next one that `session` lacks.
    fn add_report(
        &mut self,
        session: SessionId,
        number: u64,
        get_report: impl FnOnce() -> LabeledReport,
    ) {
        if let Some((rest, chunks)) = self.sessions.get_mut(&session)
            && number == rest.after_number + 1
            && rest.count_reports() > 0
            && (!self.is_full || session == self.primary_session)
        {
            match chunks.back_mut().filter(|chunk| chunk.len() < REPLAY_CHUNK_LENGTH) {
                Some(chunk) => chunk.push(get_report()),
                None => chunks.push_back(vec![get_report()]),
            }
            rest.after_number += 1;
            self.report_count += 1;
            self.incomplete_count -= usize::from(rest.count_reports() == 0);
        }
    }
}

impl OutputSink for Collector {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.add_report(routed.session, routed.report.number, || routed.to_labeled_report());
    }
}
