//! Filling the gaps of the archive from peers, while the replica takes part in its group as usual.
//!
//! Each transfer covers one gap from its newest snapshot to its end, so the history that the
//! application can replay grows backwards from the present. A catch-up takes precedence.

use std::ops::RangeInclusive;

use lotus_journal::Coverage;

#[derive(Default)]
pub(super) struct Backfill {
    coverage: Coverage,
    /// The transfers started since the coverage changed. Each tries another gap, so that one which
    /// no peer can fill does not block the others.
    attempt_count: usize,
    /// Whether the next transfer waits for a tick or a change of the coverage.
    is_waiting: bool,
    /// Whether the archive has been incomplete since this replica recovered as a voter.
    is_restoring: bool,
}

impl Backfill {
    pub fn is_complete(&self) -> bool {
        self.coverage.gaps.is_empty() && !self.coverage.has_damage
    }

    pub fn get_coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn is_restoring(&self) -> bool {
        self.is_restoring && !self.is_complete()
    }

    /// Records the end of Recovery.
    pub fn set_restoring(&mut self, is_voter: bool) {
        self.is_restoring = is_voter && !self.is_complete();
    }

    /// Returns what survives a restart of the replica process.
    pub fn restart(self) -> Self {
        Self { is_restoring: self.is_restoring, ..Self::default() }
    }

    /// Reports what the archive holds: at each start, and whenever it has changed.
    pub fn set_coverage(&mut self, coverage: Coverage) {
        if coverage != self.coverage {
            let was_restoring = self.is_restoring;
            *self = Backfill { coverage, ..Backfill::default() };
            self.is_restoring = was_restoring && !self.is_complete();
        }
    }

    pub fn tick_backfill(&mut self) {
        self.is_waiting = false;
    }

    pub fn take_due_gap(&mut self) -> Option<RangeInclusive<u64>> {
        let gaps = &self.coverage.gaps;
        if gaps.is_empty() || self.is_waiting {
            return None;
        }
        let gap = gaps[gaps.len() - 1 - self.attempt_count % gaps.len()].clone();
        self.attempt_count += 1;
        self.is_waiting = true;
        Some(gap)
    }
}
