//! Selects the reports of absent sessions that go back to the leader, which keeps them for the next
//! login (`journal/missed-reports.md`).

use lotus_frames::REPLAY_CHUNK_LENGTH;
use lotus_types::{PartitionId, SessionId};
use std::ops::Range;

/// A prime. A collision only returns more reports than the leader keeps.
const SLOT_COUNT: usize = 251;

type RunKey = (SessionId, PartitionId);

/// The last run of consecutive undelivered report numbers, by a hash of its session and partition.
pub(super) struct UndeliveredRuns(Box<[(RunKey, Range<u64>)]>);

impl UndeliveredRuns {
    pub fn new() -> Self {
        Self(vec![((SessionId(0), PartitionId(0)), 0..0); SLOT_COUNT].into())
    }

    /// Records an undelivered report, and returns whether it is in the first chunk of its run.
    pub fn record_report(
        &mut self,
        session: SessionId,
        partition: PartitionId,
        number: u64,
    ) -> bool {
        let (key, numbers) =
            &mut self.0[(session.0 as usize + 16 * usize::from(partition.0)) % SLOT_COUNT];
        if (*key, numbers.end) != ((session, partition), number) {
            (*key, numbers.start) = ((session, partition), number);
        }
        numbers.end = number + 1;
        number - numbers.start < REPLAY_CHUNK_LENGTH as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_one_chunk_of_each_run_of_each_session() {
        let mut runs = UndeliveredRuns::new();

        let reports = (1..1000).chain(2000..3000).flat_map(|number| [(1, number), (2, number)]);
        let selected = reports.filter(|&(session, number)| {
            runs.record_report(SessionId(session), PartitionId(0), number)
        });

        assert_eq!(selected.count(), 4 * REPLAY_CHUNK_LENGTH);
    }
}
