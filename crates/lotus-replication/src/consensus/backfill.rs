//! Filling the gaps of the archive from peers, while the replica takes part in its group as usual.
//!
//! Each transfer covers one gap from its newest snapshot to its end, so the history that the
//! application can replay grows backwards from the present. A catch-up takes precedence.
//!
//! Nothing before the retention boundary is fetched. A later gap is *lost* if every possible holder
//! has answered that it lacks the entries. That does not make the replica incomplete, since
//! waiting cannot fill it, but the status reports it. The archive stores which nodes lack it, because
//! a restarted replica cannot ask those that have died since.

use std::ops::RangeInclusive;

use lotus_journal::{Coverage, LossRecord};
use lotus_transport::NodeSet;

use crate::options::TICKS_PER_TIMEOUT;

/// The ticks between two requests for a lost gap, which a peer may have filled since it answered.
const LOST_GAP_RETRY_TICKS: u32 = 10 * TICKS_PER_TIMEOUT;

struct UnfilledGap {
    indexes: RangeInclusive<u64>,
    /// The nodes that had the same gap in the last transfer or, if it `has_been_lost`, in any since.
    sources: NodeSet,
    /// Whether every possible holder has lacked it at some time. No node can gain it after that.
    has_been_lost: bool,
}

#[derive(Default)]
pub(super) struct Backfill {
    coverage: Coverage,
    /// The indexes of the archive's snapshots.
    pub snapshots: Vec<u64>,
    /// The committed retention boundary, once the application has reported it.
    pub retention_boundary: Option<u64>,
    /// The transfers started since the coverage changed. Each tries another gap, so that one which
    /// no peer can fill does not block the others.
    attempt_count: usize,
    /// Whether the next transfer waits for a tick or a change of the coverage.
    is_waiting: bool,
    /// Whether the archive has been incomplete since this replica recovered as a voter.
    is_restoring: bool,
    /// The first index that a catch-up has passed while this replica was a voter, until the archive
    /// is complete.
    first_catch_up_index: Option<u64>,
    /// Whether the archive has yet to be told of a change of `lost_gaps`.
    have_lost_gaps_changed: bool,
    unfilled_gaps: Vec<UnfilledGap>,
    /// Those of `unfilled_gaps` that every possible holder lacks.
    lost_gaps: Vec<RangeInclusive<u64>>,
    /// What the archive stores, or has been told to store.
    pub loss_records: Vec<LossRecord>,
    ticks_since_attempt: u32,
}

impl Backfill {
    pub fn is_complete(&self) -> bool {
        self.iterate_missing_ranges().next().is_none() && !self.coverage.has_damage
    }

    /// Returns whether a snapshot or the start of the history, and the entries after it, reach `index`.
    pub fn can_rebuild_state(&self, index: u64) -> bool {
        let Coverage { first_index, gaps, .. } = &self.coverage;
        let snapshot_index = self.snapshots.iter().copied().rfind(|&it| it <= index);
        (snapshot_index.or((*first_index == 1).then_some(0)))
            .is_some_and(|start_index| gaps.iter().all(|gap| *gap.end() <= start_index))
    }

    /// Iterates over the gaps that are not lost.
    pub fn iterate_missing_ranges(&self) -> impl Iterator<Item = &RangeInclusive<u64>> {
        (self.coverage.gaps.iter()).filter(|gap| !self.lost_gaps.contains(gap))
    }

    /// Records that `sources` lack `indexes`, unless those are only a part of a gap.
    pub fn set_lacking_sources(&mut self, indexes: RangeInclusive<u64>, sources: NodeSet) {
        // A record counts only after a transfer has failed, in which a peer has confirmed the gap.
        let recorded_nodes =
            if sources.is_empty() { sources } else { self.find_recorded_nodes(&indexes) };
        let (sources, has_been_lost) = (sources | recorded_nodes, !recorded_nodes.is_empty());
        if let Some(gap) = self.unfilled_gaps.iter_mut().find(|gap| gap.indexes == indexes) {
            gap.has_been_lost |= has_been_lost;
            gap.sources = if gap.has_been_lost { gap.sources | sources } else { sources };
        } else if self.coverage.gaps.contains(&indexes) {
            self.unfilled_gaps.push(UnfilledGap { indexes, sources, has_been_lost });
        }
    }

    /// Returns whether `nodes` is not empty, and each has answered that it lacks all that is missing here.
    pub fn have_same_gaps(&self, nodes: NodeSet) -> bool {
        let is_shared = |indexes: &RangeInclusive<u64>| {
            let mut gaps = self.unfilled_gaps.iter();
            gaps.any(|gap| gap.indexes == *indexes && (nodes - gap.sources).is_empty())
        };
        !nodes.is_empty()
            && !self.coverage.has_damage
            && self.iterate_missing_ranges().all(is_shared)
    }

    /// Returns whether a gap is missing for which no transfer has failed yet.
    pub fn has_untried_gap(&self) -> bool {
        self.iterate_missing_ranges()
            .any(|indexes| self.unfilled_gaps.iter().all(|gap| gap.indexes != *indexes))
    }

    fn find_recorded_nodes(&self, indexes: &RangeInclusive<u64>) -> NodeSet {
        let records = self.loss_records.iter().filter(|record| record.indexes == *indexes);
        NodeSet(records.fold(0, |nodes, record| nodes | record.nodes))
    }

    /// Returns a record for each present gap that has been lost, if the archive has other records.
    pub fn take_loss_record_change(&mut self) -> Option<Vec<LossRecord>> {
        let records = Vec::from_iter(self.coverage.gaps.iter().filter_map(|gap| {
            let nodes = self.find_recorded_nodes(gap) | self.find_lacking_nodes(*gap.start());
            (!nodes.is_empty()).then(|| LossRecord { indexes: gap.clone(), nodes: nodes.0 })
        }));
        (records != self.loss_records).then(|| {
            self.loss_records.clone_from(&records);
            records
        })
    }

    /// Returns the other nodes that lack the gap with `index`, if that has been lost. A new replica
    /// cannot ask those that have died since.
    pub fn find_lacking_nodes(&self, index: u64) -> NodeSet {
        let gap = self.unfilled_gaps.iter().find(|gap| gap.indexes.contains(&index));
        gap.filter(|gap| gap.has_been_lost).map_or(NodeSet::default(), |gap| gap.sources)
    }

    /// Counts those gaps as lost that each of `required_sources` lacks.
    pub fn update_lost_gaps(&mut self, required_sources: NodeSet) {
        let mut lost_gaps = Vec::new();
        for gap in &mut self.unfilled_gaps {
            if !gap.sources.is_empty() && (required_sources - gap.sources).is_empty() {
                gap.has_been_lost = true;
                lost_gaps.push(gap.indexes.clone());
            }
        }
        lost_gaps.sort_unstable_by_key(|gap| *gap.start());
        self.have_lost_gaps_changed |= lost_gaps != self.lost_gaps;
        self.lost_gaps = lost_gaps;
    }

    pub fn get_lost_gaps(&self) -> &[RangeInclusive<u64>] {
        &self.lost_gaps
    }

    /// Returns the lost gaps, if they have changed since the last call.
    pub fn take_lost_gap_change(&mut self) -> Option<Vec<RangeInclusive<u64>>> {
        std::mem::take(&mut self.have_lost_gaps_changed).then(|| self.lost_gaps.clone())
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

    /// Records that this replica, as a voter, catches up from `first_index`.
    pub fn record_catch_up(&mut self, first_index: u64) {
        self.first_catch_up_index.get_or_insert(first_index);
    }

    /// Returns whether a catch-up has left a gap in the history of a replica that was a voter already.
    pub fn has_catch_up_gap(&self) -> bool {
        (self.first_catch_up_index)
            .is_some_and(|index| self.iterate_missing_ranges().any(|gap| *gap.end() >= index))
    }

    /// Returns what survives a restart of the replica process.
    pub fn restart(self) -> Self {
        Self { attempt_count: 0, is_waiting: false, ..self }
    }

    /// Reports what the archive holds: at each start, and whenever it has changed.
    pub fn set_coverage(&mut self, coverage: Coverage) {
        if coverage != self.coverage {
            let was_restoring = self.is_restoring();
            self.unfilled_gaps.retain(|gap| coverage.gaps.contains(&gap.indexes));
            (self.coverage, self.attempt_count, self.is_waiting) = (coverage, 0, false);
            self.is_restoring = was_restoring && !self.is_complete();
            self.first_catch_up_index = self.first_catch_up_index.filter(|_| !self.is_complete());
        }
    }

    pub fn tick_backfill(&mut self) {
        self.is_waiting = false;
        self.ticks_since_attempt = self.ticks_since_attempt.saturating_add(1);
    }

    pub fn take_due_gap(&mut self) -> Option<RangeInclusive<u64>> {
        let gaps = if self.ticks_since_attempt >= LOST_GAP_RETRY_TICKS {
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
