//! Finds a session's next reports in the ring, where each links only to the one before it.

use crate::history::Ring;
use lotus_frames::REPLAY_CHUNK_LENGTH;
use lotus_ledger::RoutedReport;
use lotus_types::{LabeledReport, SessionId, charge_reductions};
use std::collections::BTreeMap;

/// The links that one call follows before it collects a chunk.
const MAX_LINK_COUNT: usize = 4 * REPLAY_CHUNK_LENGTH;

pub(super) enum RingResult {
    Found(Vec<LabeledReport>),
    /// The next call continues the search.
    Unfinished,
    Missing,
}

#[derive(Default)]
pub(super) struct RingSearch {
    /// The number and position of one report per chunk that was passed, newest first.
    markers: BTreeMap<SessionId, Vec<(u64, u64)>>,
}

impl RingSearch {
    /// `last_position` is that of the session's last report, which must follow `after_number`.
    pub fn find_chunk(
        &mut self,
        ring: &Ring<RoutedReport>,
        session: SessionId,
        last_position: u64,
        after_number: u64,
    ) -> RingResult {
        let mut markers = self.markers.remove(&session).unwrap_or_default();
        markers.truncate(markers.partition_point(|&(number, _)| number > after_number));
        let start = markers.last().map_or(last_position, |&(_, position)| position);
        let reports =
            std::iter::successors(ring.get(start), |next| ring.get(next.previous_position));
        let (mut result, mut chunk) = (RingResult::Missing, Vec::new());
        for (link_count, routed) in reports.enumerate() {
            charge_reductions(1);
            let number = routed.report.number;
            if number <= after_number {
                break;
            } else if number - after_number <= REPLAY_CHUNK_LENGTH as u64 {
                chunk.push(routed.to_labeled_report());
                if number == after_number + 1 {
                    chunk.reverse();
                    result = RingResult::Found(chunk);
                    break;
                }
            } else if link_count > 0 && link_count.is_multiple_of(REPLAY_CHUNK_LENGTH) {
                markers.push((number, routed.position));
                if link_count == MAX_LINK_COUNT {
                    result = RingResult::Unfinished;
                    break;
                }
            }
        }
        if !markers.is_empty() {
            self.markers.insert(session, markers);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::rebuild_partition;
    use crate::testing::TestLog;
    use lotus_runtime::SLICE_REDUCTIONS;
    use lotus_types::get_reduction_count;

    #[test]
    fn reads_a_full_ring_in_short_calls_and_linear_time() {
        let mut log = TestLog::new();
        log.append_sweep(200);
        let rebuilt = rebuild_partition(&log.get_history().log, &Default::default(), 1).unwrap();
        let record = *rebuilt.replay.ledger.sessions.get(SessionId(2)).unwrap();
        let mut search = RingSearch::default();
        let mut find_chunk = |after_number| loop {
            let (start_count, position) = (get_reduction_count(), record.last_report_position);
            let result =
                search.find_chunk(&rebuilt.reports, record.session, position, after_number);
            assert!(get_reduction_count() - start_count <= SLICE_REDUCTIONS);
            match result {
                RingResult::Found(chunk) => break Some(chunk),
                RingResult::Missing => break None,
                RingResult::Unfinished => {}
            }
        };

        assert!(find_chunk(1000).is_none());
        let (mut number, start_count) = (5000, get_reduction_count());
        while number < record.last_report_number {
            for labeled in find_chunk(number).unwrap() {
                number += 1;
                assert_eq!(labeled.report.number, number);
            }
        }
        assert!(get_reduction_count() - start_count <= 3 * (number - 5000));
    }
}
