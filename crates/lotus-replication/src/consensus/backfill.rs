//! Filling the gaps of the archive from peers, while the replica takes part in its group as usual.
//!
//! Each transfer covers one gap from its newest snapshot to its end, so the history that the
//! application can replay grows backwards from the present. A catch-up takes precedence.

use lotus_journal::Coverage;

use super::Consensus;
use super::transfer::Purpose;
use crate::planted_bug::is_planted;
use crate::{HistoryStatus, Readiness};

#[derive(Default)]
pub(super) struct Backfill {
    pub coverage: Coverage,
    /// The transfers started since the coverage changed. Each tries another gap, so that one which
    /// no peer can fill does not block the others.
    attempt_count: usize,
    /// Whether the next transfer waits for a tick or a change of the coverage.
    is_waiting: bool,
    /// Whether the archive has been incomplete since this replica recovered as a voter.
    pub is_restoring: bool,
}

impl Backfill {
    pub fn is_complete(&self) -> bool {
        self.coverage.gaps.is_empty() && !self.coverage.has_damage
    }
}

impl Consensus {
    /// Reports what the archive holds: at each start, and whenever it has changed.
    pub fn set_coverage(&mut self, coverage: Coverage) {
        if coverage != self.backfill.coverage {
            let was_restoring = self.backfill.is_restoring;
            self.backfill = Backfill { coverage, ..Backfill::default() };
            self.backfill.is_restoring = was_restoring && !self.backfill.is_complete();
        }
    }

    pub(super) fn tick_backfill(&mut self) {
        self.backfill.is_waiting = false;
    }

    pub(super) fn start_due_backfill(&mut self) {
        if self.backfill.coverage.gaps.is_empty()
            || self.backfill.is_waiting
            || self.transfer.is_some()
            || self.pending_update_count > 0
            || is_planted!(self, SkipBackfill)
        {
            return;
        }
        let Backfill { coverage: Coverage { gaps, .. }, attempt_count, is_waiting, .. } =
            &mut self.backfill;
        let gap = gaps[gaps.len() - 1 - *attempt_count % gaps.len()].clone();
        (*attempt_count, *is_waiting) = (*attempt_count + 1, true);
        let purpose = Purpose::Backfill { last_index: *gap.end() };
        self.start_transfer(purpose, *gap.start(), self.get_leader());
    }

    pub fn get_history_status(&self) -> HistoryStatus {
        let Coverage { first_index, gaps, .. } = &self.backfill.coverage;
        let transfer = self.transfer.as_ref().filter(|_| !self.is_catching_up());
        HistoryStatus {
            first_index: *first_index,
            missing_entry_count: gaps.iter().map(|gap| gap.end() - gap.start() + 1).sum(),
            backfill_source: transfer.map(|transfer| transfer.source),
            // A gap that no replica can fill must not keep the node out of service.
            is_restoring: self.backfill.is_restoring
                && !self.backfill.is_complete()
                && self.iterate_voting_peers().any(|peer| peer.readiness != Readiness::Backfilling),
        }
    }
}
