//! Recomputed or undelivered reports that wait for their session's next query.

use crate::history::{MAX_STEP_REPORT_COUNT, ReportChunks};
use lotus_frames::REPLAY_CHUNK_LENGTH;
use lotus_types::{LabeledReport, SessionId, charge_reductions};
use std::collections::BTreeMap;

/// Overflow discards the reports of the session that has not asked for the longest time. They can
/// be found again.
const CAPACITY: usize = 4 * MAX_STEP_REPORT_COUNT;

#[derive(Default)]
pub(super) struct Buffers {
    /// Each session's key in `sessions_by_use`, and its reports.
    buffers: BTreeMap<SessionId, (u64, ReportChunks)>,
    sessions_by_use: BTreeMap<u64, SessionId>,
    use_count: u64,
    report_count: usize,
    /// Reports for a background job to free.
    pub discarded: Vec<ReportChunks>,
}

impl Buffers {
    pub fn replace_reports(&mut self, session: SessionId, chunks: ReportChunks) {
        self.discard_reports(session);
        self.report_count += count_reports(&chunks);
        self.insert_buffer(session, chunks);
    }

    /// Extends the session's only chunk up to its limit, or replaces it if `report` does not
    /// follow it. The longer result of a scan stays.
    pub fn append_report(&mut self, session: SessionId, report: LabeledReport) {
        charge_reductions(2);
        if let Some((_, chunks)) = self.buffers.get_mut(&session) {
            let (first_number, length) = (chunks[0][0].report.number, chunks[0].len());
            if chunks.len() > 1 || report.report.number == first_number + length as u64 {
                if chunks.len() == 1 && length < REPLAY_CHUNK_LENGTH {
                    chunks[0].push(report);
                    self.report_count += 1;
                }
                return;
            }
        }
        self.replace_reports(session, [vec![report]].into());
    }

    /// Returns the session's next chunk, if that starts after `after_number`.
    pub fn take_chunk(
        &mut self,
        session: SessionId,
        after_number: u64,
    ) -> Option<Vec<LabeledReport>> {
        let (_, chunks) = self.buffers.get_mut(&session)?;
        let chunk = chunks.pop_front_if(|chunk| chunk[0].report.number == after_number + 1)?;
        self.report_count -= chunk.len();
        let chunks = self.remove_buffer(session)?;
        self.insert_buffer(session, chunks);
        Some(chunk)
    }

    /// Discards one session's reports and returns true, if the capacity is exceeded.
    pub fn evict_buffer(&mut self) -> bool {
        let oldest = self.sessions_by_use.values().next().filter(|_| self.report_count > CAPACITY);
        oldest.copied().map(|session| self.discard_reports(session)).is_some()
    }

    fn discard_reports(&mut self, session: SessionId) {
        if let Some(chunks) = self.remove_buffer(session) {
            self.report_count -= count_reports(&chunks);
            self.discarded.push(chunks);
        }
    }

    fn insert_buffer(&mut self, session: SessionId, chunks: ReportChunks) {
        if !chunks.is_empty() {
            self.use_count += 1;
            self.sessions_by_use.insert(self.use_count, session);
            self.buffers.insert(session, (self.use_count, chunks));
        }
    }

    fn remove_buffer(&mut self, session: SessionId) -> Option<ReportChunks> {
        let (use_key, chunks) = self.buffers.remove(&session)?;
        self.sessions_by_use.remove(&use_key);
        Some(chunks)
    }
}

fn count_reports(chunks: &ReportChunks) -> usize {
    charge_reductions(4 + chunks.len() / 16);
    chunks.iter().map(Vec::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{Report, ReportKind, RequestId, Timestamp};

    #[test]
    fn evicts_the_session_that_stopped_reading() {
        let create_chunk = |number| {
            let kind = ReportKind::MassCanceled { request_id: RequestId(1), canceled_count: 0 };
            let report =
                Report { number, timestamp: Timestamp(0), symbol: "A".parse().unwrap(), kind };
            vec![LabeledReport { report, labels: None }]
        };
        let mut buffers = Buffers::default();
        for session in (1..=5).map(SessionId) {
            let chunks = (1..=MAX_STEP_REPORT_COUNT as u64).map(create_chunk).collect();
            buffers.replace_reports(session, chunks);
        }
        assert!(buffers.take_chunk(SessionId(1), 0).is_some());

        assert_eq!([(); 2].map(|()| buffers.evict_buffer()), [true, false]);
        assert!(buffers.take_chunk(SessionId(2), 0).is_none());
        assert!(buffers.take_chunk(SessionId(1), 0).is_none());
        assert!(buffers.take_chunk(SessionId(1), 1).is_some());
    }
}
