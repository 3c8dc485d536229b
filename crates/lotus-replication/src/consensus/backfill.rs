//! Filling the gaps of the archive from peers, while the replica takes part in its group as usual.
//!
//! Each transfer covers one gap from its newest snapshot to its end, so the history that the
//! application can replay grows backwards from the present. A catch-up takes precedence.
//!
//! Each node has its own retention, so a peer's expiry removes nothing here. A gap is *expired* if
//! one peer has removed its entries and no other holds them. It does not make the replica incomplete.
//! A gap is *lost* if every peer lacks its entries and none has removed them. Nor does that, since
//! waiting cannot fill it, but the status reports it.

use std::ops::RangeInclusive;

use lotus_journal::Coverage;
use lotus_transport::NodeSet;

use crate::options::TICKS_PER_TIMEOUT;

/// The ticks between two requests for an expired gap, which a peer may have filled since it answered.
const EXPIRED_RETRY_TICKS: u32 = 10 * TICKS_PER_TIMEOUT;

struct ExpiredGap {
    indexes: RangeInclusive<u64>,
    /// The peers that have answered that they lack `indexes`.
    sources: NodeSet,
}

#[derive(Default)]
pub(super) struct Backfill {
    coverage: Coverage,
    /// The indexes of the archive's snapshots. They are current only while it has a gap.
    pub snapshots: Vec<u64>,
    /// The transfers started since the coverage changed. Each tries another gap, so that one which
    /// no peer can fill does not block the others.
    attempt_count: usize,
    /// Whether the next transfer waits for a tick or a change of the coverage.
    is_waiting: bool,
    /// Whether the archive has been incomplete since this replica recovered as a voter.
    is_restoring: bool,
    /// Each equals one of `coverage.gaps`.
    expired_gaps: Vec<ExpiredGap>,
    /// Whether the archive has yet to be told of a change of `expired_gaps` or `lost_gaps`.
    has_expiry_changed: bool,
    /// Gaps with the peers that had the same gap in the last transfer.
    unfilled_gaps: Vec<(RangeInclusive<u64>, NodeSet)>,
    /// Those of `unfilled_gaps` that every possible holder lacks.
    lost_gaps: Vec<RangeInclusive<u64>>,
    ticks_since_attempt: u32,
}

impl Backfill {
    pub fn is_complete(&self) -> bool {
        self.iterate_missing_ranges().next().is_none() && !self.coverage.has_damage
    }

    /// Iterates over the gaps that are neither expired nor lost.
    pub fn iterate_missing_ranges(&self) -> impl Iterator<Item = &RangeInclusive<u64>> {
        (self.coverage.gaps.iter())
            .filter(|gap| !self.is_expired(*gap.start()) && !self.lost_gaps.contains(gap))
    }

    /// Returns whether `index` is in an expired gap.
    pub fn is_expired(&self, index: u64) -> bool {
        self.expired_gaps.iter().any(|gap| gap.indexes.contains(&index))
    }

    /// Records that `sources` lack `indexes`, unless those are only a part of a gap.
    pub fn record_expiry(&mut self, indexes: RangeInclusive<u64>, sources: NodeSet) {
        if let Some(gap) = self.expired_gaps.iter_mut().find(|gap| gap.indexes == indexes) {
            gap.sources = sources;
        } else if self.coverage.gaps.contains(&indexes) {
            self.expired_gaps.push(ExpiredGap { indexes, sources });
            self.has_expiry_changed = true;
        }
    }

    /// Records that `sources` lack `indexes` without an expiry, unless those are only a part of a gap.
    pub fn set_lacking_sources(&mut self, indexes: RangeInclusive<u64>, sources: NodeSet) {
        let earlier = self.unfilled_gaps.extract_if(.., |(gap, _)| *gap == indexes).next();
        // A peer that is down cannot have gained entries that nobody holds.
        let earlier = earlier.filter(|_| self.lost_gaps.contains(&indexes));
        let sources = sources | earlier.map(|(_, sources)| sources).unwrap_or_default();
        if !sources.is_empty() && self.coverage.gaps.contains(&indexes) {
            self.unfilled_gaps.push((indexes, sources));
        }
    }

    /// Counts those gaps as lost that each of `required_sources` lacks without an expiry.
    pub fn update_lost_gaps(&mut self, required_sources: NodeSet) {
        let lost_gaps = (self.unfilled_gaps.iter())
            .filter(|(gap, sources)| {
                (required_sources - *sources).is_empty() && !self.is_expired(*gap.start())
            })
            .map(|(gap, _)| gap.clone());
        let mut lost_gaps = Vec::from_iter(lost_gaps);
        lost_gaps.sort_unstable_by_key(|gap| *gap.start());
        self.has_expiry_changed |= lost_gaps != self.lost_gaps;
        self.lost_gaps = lost_gaps;
    }

    pub fn get_lost_gaps(&self) -> &[RangeInclusive<u64>] {
        &self.lost_gaps
    }

    /// Makes each expired gap missing again that one of `required_sources` has not answered for.
    pub fn reopen_gaps(&mut self, required_sources: NodeSet) {
        self.retain_expired_gaps(|gap| (required_sources - gap.sources).is_empty());
    }

    fn retain_expired_gaps(&mut self, predicate: impl Fn(&ExpiredGap) -> bool) {
        let old_count = self.expired_gaps.len();
        self.expired_gaps.retain(predicate);
        self.has_expiry_changed |= self.expired_gaps.len() != old_count;
    }

    /// Returns the expired gaps, if they have changed since the last call.
    pub fn take_expiry_change(&mut self) -> Option<Vec<RangeInclusive<u64>>> {
        std::mem::take(&mut self.has_expiry_changed)
            .then(|| self.expired_gaps.iter().map(|gap| gap.indexes.clone()).collect())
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
        Self { attempt_count: 0, is_waiting: false, ..self }
    }

    /// Reports what the archive holds: at each start, and whenever it has changed.
    pub fn set_coverage(&mut self, coverage: Coverage) {
        if coverage != self.coverage {
            let was_restoring = self.is_restoring();
            self.retain_expired_gaps(|gap| coverage.gaps.contains(&gap.indexes));
            self.unfilled_gaps.retain(|(gap, _)| coverage.gaps.contains(gap));
            (self.coverage, self.attempt_count, self.is_waiting) = (coverage, 0, false);
            self.is_restoring = was_restoring && !self.is_complete();
        }
    }

    pub fn tick_backfill(&mut self) {
        self.is_waiting = false;
        self.ticks_since_attempt = self.ticks_since_attempt.saturating_add(1);
    }

    pub fn take_due_gap(&mut self) -> Option<RangeInclusive<u64>> {
        let gaps = if self.ticks_since_attempt >= EXPIRED_RETRY_TICKS {
            Vec::from_iter(&self.coverage.gaps)
        } else {
            Vec::from_iter(self.iterate_missing_ranges())
        };
        if gaps.is_empty() || self.is_waiting {
            return None;
        }
        let gap = gaps[gaps.len() - 1 - self.attempt_count % gaps.len()].clone();
        self.attempt_count += 1;
        (self.is_waiting, self.ticks_since_attempt) = (true, 0);
        Some(gap)
    }
}
