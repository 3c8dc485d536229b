//! Finds the reports that a session has missed: in the ring, or else by a background job.

use super::Partition;
use super::state::PartitionState;
use crate::history::{FoundReports, HistoryError, RETRY_DELAY, ReplayRequest, Ring};
use lotus_frames::{Downstream, REPLAY_CHUNK_LENGTH};
use lotus_ledger::{Ledger, NumberedStream, RoutedReport};
use lotus_runtime::{ExitReason, Job, JobQueue, Time};
use lotus_types::{Fork, LabeledReport, NodeId, SessionId};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// The most reports kept for later chunks. Overflow discards them all; they can be found again.
const CACHE_CAPACITY: usize = 1 << 17;

/// A gateway's request for the next reports of a session.
#[derive(Clone, Copy)]
pub struct ReplayQuery {
    pub gateway: NodeId,
    pub nonce: u64,
    pub session: SessionId,
    pub(crate) after_number: u64,
}

impl ReplayQuery {
    /// Describes the loss that this query proves by starting beyond the log. A gateway asks only
    /// from positions that the venue has produced, never from a member's unchecked claim.
    pub(crate) fn find_loss(&self, ledger: &Ledger) -> Option<String> {
        let Self { session, after_number, .. } = *self;
        let last_number = ledger
            .sessions
            .get_last_report_number(session)
            .max(ledger.generations.get_current_number());
        (after_number > last_number).then(|| format!("session {session} has received report {after_number}, but its last in the log is {last_number}"))
    }

    fn find_fork(&self, ledger: &Ledger) -> Option<Fork> {
        ledger.generations.find_fork(NumberedStream::Reports(self.session), self.after_number)
    }
}

#[derive(Default)]
pub(super) struct Replays {
    /// Consecutive reports of each session.
    cache: FxHashMap<SessionId, Vec<LabeledReport>>,
    cached_count: usize,
    /// The last report number that is no longer retained, of the sessions that have asked for one.
    expired_numbers: FxHashMap<SessionId, u64>,
    waiting: BTreeMap<(SessionId, NodeId), ReplayQuery>,
    job: Option<Job<Result<FoundReports, HistoryError>>>,
    /// When to poll again, after a job found a gap in the history.
    pub retry_time: Option<Time>,
}

impl Replays {
    /// Returns the answer to `query` if a fork has discarded its next report, or a job has found that
    /// it is no longer retained.
    pub fn find_gap(&self, query: ReplayQuery, ledger: &Ledger) -> Option<Downstream> {
        let ReplayQuery { session, after_number, .. } = query;
        if let Some(fork) = query.find_fork(ledger).filter(|fork| after_number >= fork.last_number)
        {
            return Some(Downstream::Forked { session, fork });
        }
        let last_report_number = *self.expired_numbers.get(&session)?;
        (after_number < last_report_number)
            .then_some(Downstream::ReportsExpired { session, last_report_number })
    }

    /// Returns the next reports, or `None` if the query waits for a job.
    pub fn find_chunk(
        &mut self,
        query: ReplayQuery,
        state: &PartitionState,
        partition: &Partition,
    ) -> Option<Vec<LabeledReport>> {
        let ReplayQuery { session, after_number, .. } = query;
        let record = state.ledger.sessions.get(session);
        let Some(record) = record.filter(|record| record.last_report_number > after_number) else {
            return Some(Vec::new());
        };
        if let Some(chunk) = self.take_cached_chunk(query) {
            return Some(chunk);
        }
        if let Some(reports) =
            find_in_ring(&state.reports, record.last_report_position, after_number)
        {
            self.insert_into_cache([(session, reports)]);
            return self.take_cached_chunk(query);
        }
        self.waiting.insert((session, query.gateway), query);
        if self.job.is_none() {
            // The job starts at the next wakeup, so that one pass serves a burst of queries.
            partition.applier.wake();
        }
        None
    }

    /// Starts a job for the waiting queries, or returns them once their job has finished.
    pub fn poll_job(
        &mut self,
        state: &PartitionState,
        partition: &Partition,
    ) -> Result<Vec<ReplayQuery>, ExitReason> {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.job = None;
            if let Some(found) = partition.unwrap_history_result(result)? {
                match found {
                    FoundReports::Reports(reports) => self.insert_into_cache(reports),
                    FoundReports::Expired(numbers) => self.expired_numbers.extend(numbers),
                }
                return Ok(std::mem::take(&mut self.waiting).into_values().collect());
            }
            self.retry_time = Some(partition.system.get_time() + RETRY_DELAY);
        }
        self.retry_time.take_if(|time| *time <= partition.system.get_time());
        if self.job.is_none() && !self.waiting.is_empty() && self.retry_time.is_none() {
            let mut requests: Vec<_> = (self.waiting.values())
                .map(|query| ReplayRequest {
                    session: query.session,
                    after_number: query.after_number,
                    last_number: match query.find_fork(&state.ledger) {
                        Some(fork) => fork.last_number,
                        None => state.ledger.sessions.get_last_report_number(query.session),
                    },
                })
                .collect();
            requests.dedup_by_key(|request| request.session);
            let (history, waker) =
                (state.capture_history(partition), partition.applier.get_waker());
            let find_reports = move || history.find_reports(&requests);
            self.job = Some(partition.system.spawn_job(JobQueue::Query, waker, find_reports));
        }
        Ok(Vec::new())
    }

    fn insert_into_cache(
        &mut self,
        found: impl IntoIterator<Item = (SessionId, Vec<LabeledReport>)>,
    ) {
        if self.cached_count > CACHE_CAPACITY {
            (self.cache, self.cached_count) = Default::default();
        }
        for (session, reports) in found.into_iter().filter(|(_, reports)| !reports.is_empty()) {
            self.cached_count += reports.len();
            self.cached_count -= self.cache.insert(session, reports).map_or(0, |old| old.len());
        }
    }

    fn take_cached_chunk(&mut self, query: ReplayQuery) -> Option<Vec<LabeledReport>> {
        let reports = self.cache.get(&query.session)?;
        let start = (query.after_number + 1).checked_sub(reports[0].report.number)? as usize;
        let remaining = reports.get(start..).filter(|remaining| !remaining.is_empty())?;
        let chunk = remaining[..remaining.len().min(REPLAY_CHUNK_LENGTH)].to_vec();
        if chunk.len() == remaining.len() {
            self.cached_count -= reports.len();
            self.cache.remove(&query.session);
        }
        Some(chunk)
    }
}

/// Follows a session's reports backwards from `position` to the one after `after_number`.
fn find_in_ring(
    ring: &Ring<RoutedReport>,
    mut position: u64,
    after_number: u64,
) -> Option<Vec<LabeledReport>> {
    let mut reports = Vec::new();
    loop {
        let routed = ring.get(position)?;
        reports.push(routed.to_labeled_report());
        if routed.report.number == after_number + 1 {
            reports.reverse();
            return Some(reports);
        }
        position = routed.previous_position;
    }
}
