//! What a catch-up does with the uncommitted entries of the log, if its sources lack their indexes.
//!
//! Those entries may be the last copy of committed ones. The snapshot that replaces a source's gap
//! records the term of every entry before it. The entries with those terms are committed, and the
//! first with another term has been replaced, like all after it. The term starts that the nodes gossip
//! say the same, for the terms that an old snapshot or damage has left out of that record.
//!
//! Without such a record, the replica commits the entries that
//! [no leader can have replaced](crate::consensus::irrevocable). If it then skips to a snapshot of
//! formats 1 to 3, it keeps the rest in a `damaged-*` file.

use lotus_journal::{Entry, LogPosition, TermTable, get_fork_count};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use crate::TermStart;
use crate::consensus::core::Core;
use crate::consensus::irrevocable::find_irrevocable_position;
use crate::consensus::peer::Peer;
use crate::log::Log;

/// What the sources of one catch-up have shown about the uncommitted entries.
#[derive(Default)]
pub(super) struct TailEvidence {
    /// An entry at whose index another has committed.
    replaced_position: Option<LogPosition>,
    /// The sources that can confirm no further entry.
    gap_sources: NodeSet,
    /// The highest index of a committed entry after the gap of a source.
    committed_index: u64,
    /// Whether one of `gap_sources` has a snapshot that replaces its gap.
    has_snapshot: bool,
    /// Whether the log may be discarded although the commit of some entries is unknown.
    pub is_abandoned: bool,
}

impl TailEvidence {
    /// Returns the last entry of `log` that is, or may be, committed.
    pub fn find_last_required_index(&self, log: &Log) -> u64 {
        let replaced = self.replaced_position.filter(|position| log.contains_position(*position));
        replaced
            .map_or(log.get_last_index(), |position| log.hard_state.commit.max(position.index - 1))
    }

    pub fn may_discard_log(&self, log: &Log) -> bool {
        let required_index = if self.is_abandoned {
            log.hard_state.commit
        } else {
            self.find_last_required_index(log)
        };
        log.archived_index >= required_index
    }

    /// Commits the entries that `terms`, `starts` or `next`, the committed entry after a source's gap, confirm.
    /// Returns whether this is the first proof that the others have been replaced.
    pub fn compare_terms(
        &mut self,
        core: &mut Core,
        terms: Option<&TermTable>,
        starts: &[TermStart],
        next: LogPosition,
    ) -> bool {
        self.committed_index = self.committed_index.max(next.index);
        // The starts of another fork may be of a discarded history.
        let fork_count = get_fork_count(core.raft.get_term());
        let starts = starts.iter().filter(|start| {
            get_fork_count(start.term) == fork_count
                && start.term <= next.term
                && (2..=next.index).contains(&start.index)
        });
        let term_ends = (starts.clone())
            .map(|start| LogPosition { term: start.previous_term, index: start.index - 1 })
            .chain(terms.iter().flat_map(|terms| &terms.term_ends).copied());
        for committed in term_ends.chain([next]) {
            // The leader that created `committed` had every earlier entry of its term in its log.
            let candidate = core.raft.get_log().find_possible_match(committed);
            if let Some(position) = candidate.filter(|position| position.term == committed.term) {
                core.raft.commit_to(position.index);
            }
        }
        core.collect_raft_output();
        let log = core.raft.get_log();
        let is_replaced = |entry: &&Entry| {
            let term = terms.and_then(|terms| terms.get_term(entry.index));
            term.is_some_and(|term| term != entry.term)
                || starts.clone().any(|start| start.has_replaced_entry(entry))
        };
        log.get_entry(log.hard_state.commit + 1)
            .filter(is_replaced)
            .map(Entry::get_position)
            .is_some_and(|position| self.replaced_position.replace(position) != Some(position))
    }

    /// Archives the committed entries, and then records that `source` can confirm no later one.
    pub fn record_gap_source(&mut self, core: &mut Core, source: NodeId, has_snapshot: bool) {
        if core.raft.get_log().archived_index < core.raft.get_log().hard_state.commit {
            core.persistence.request_checkpoint(&core.raft);
        } else {
            self.gap_sources = self.gap_sources | source.into();
            self.has_snapshot |= has_snapshot;
        }
    }

    /// Forgets the gaps of the sources, because the transfer has advanced.
    pub fn clear_gap_sources(&mut self) {
        (self.gap_sources, self.has_snapshot) = (NodeSet::default(), false);
    }

    /// Handles the failure of every source, and returns whether they should be asked again.
    pub fn handle_failed_round(&mut self, core: &mut Core) -> bool {
        let may_confirm =
            |peer: &Peer| peer.is_healthy_source() && !self.gap_sources.contains(peer.node);
        if self.is_abandoned
            || self.may_discard_log(core.raft.get_log())
            || self.gap_sources.is_empty()
            || core.peers.iter().any(may_confirm)
        {
            return false;
        }
        if let Some(position) = find_irrevocable_position(core)
            && core.raft.get_log().contains_position(position)
        {
            core.raft.commit_to(position.index.min(self.committed_index));
            core.collect_raft_output();
        }
        self.is_abandoned = self.has_snapshot;
        self.is_abandoned
    }
}
