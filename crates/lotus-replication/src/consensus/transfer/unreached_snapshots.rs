//! Snapshots beyond the commit index, which an interrupted catch-up or a damaged log leaves.
//!
//! An override can commit other entries up to the index of such a snapshot. So a
//! replica with such a snapshot takes nothing from a later fork, and neither campaigns nor serves
//! its archive in one, until a job has durably discarded the snapshot. A crash before that leaves
//! the snapshot beyond the commit index, where the next start finds it again.
//!
//! The exception is a log that damage has ended before the retained history. It yields no state, so a
//! sole voter continues from its newest intact snapshot instead, which is called *detached*.

use lotus_journal::{ArchiveEnd, Entry, get_fork_count};

use super::{Priority, Transfers};
use crate::chunk::{ArchiveUpdate, EncodedEntries};
use crate::codec::encode_entries;
use crate::consensus::Effect;
use crate::consensus::core::Core;

#[derive(Clone, Copy, Default)]
pub(super) struct UnreachedSnapshots {
    /// No stored or received snapshot lies beyond both this index and the commit index.
    last_index: u64,
    /// The fork count of their source. For those from the disk it is that of `detached`, or 0.
    fork_count: u64,
    detached: Option<ArchiveEnd>,
    /// The pending updates up to and including the one that discards them.
    pub remaining_update_count: usize,
}

impl Transfers {
    pub fn set_stored_snapshots(&mut self, last_index: u64, detached: Option<ArchiveEnd>) {
        let fork_count = detached.map_or(0, |end| get_fork_count(end.position.term));
        self.unreached_snapshots =
            UnreachedSnapshots { last_index, fork_count, detached, remaining_update_count: 0 };
    }

    /// Returns the last entry of the detached snapshot, unless an override may have discarded it.
    pub fn find_detached_snapshot(&self, core: &Core) -> Option<ArchiveEnd> {
        self.unreached_snapshots.detached.filter(|_| {
            core.raft.get_log().get_last_index() < self.backfill.get_coverage().first_index
                && !self.has_snapshot_before_override(core, core.raft.get_term())
        })
    }

    /// Archives the `entry` of an override after the detached snapshot. Until that has ended, the
    /// replica takes no part in any term.
    pub fn attach_snapshot(&mut self, core: &mut Core, entry: Entry) {
        let (first_index, max_term, mut piece) = (entry.index, entry.term, Vec::new());
        encode_entries(&[entry], &mut piece);
        let entries = EncodedEntries { first_index, max_term, pieces: vec![piece.into()] };
        self.start_blocking_update(core, ArchiveUpdate::DiscardSnapshots(first_index - 1));
        self.start_blocking_update(core, ArchiveUpdate::Append(entries));
    }

    fn start_blocking_update(&mut self, core: &mut Core, update: ArchiveUpdate) {
        core.env.push_effect(Effect::UpdateArchive { update, priority: Priority::Urgent });
        self.pending_updates.push_back(None);
        self.unreached_snapshots.remaining_update_count = self.pending_updates.len();
    }

    /// Returns whether the archive may have a snapshot of a history that the log of `term` discards.
    pub(super) fn has_snapshot_before_override(&self, core: &Core, term: u64) -> bool {
        let snapshots = &self.unreached_snapshots;
        snapshots.remaining_update_count > 0
            || (snapshots.last_index > core.raft.get_log().hard_state.commit
                && snapshots.fork_count < get_fork_count(term))
    }

    /// Starts the job that `term` requires. A running catch-up may still attach entries to its
    /// snapshot, because it accepts those only from the snapshot's own fork.
    pub fn discard_unreached_snapshots(&mut self, core: &mut Core, term: u64) {
        if self.has_snapshot_before_override(core, term)
            && self.unreached_snapshots.remaining_update_count == 0
            && !self.is_catching_up()
        {
            let update = ArchiveUpdate::DiscardSnapshots(core.raft.get_log().hard_state.commit);
            self.start_blocking_update(core, update);
        }
    }
}

impl UnreachedSnapshots {
    /// Records a snapshot from a source whose last commit is in `term`, for which
    /// [`Transfers::has_snapshot_before_override`] is false.
    pub fn record_received_snapshot(&mut self, core: &Core, index: u64, term: u64) {
        if index > core.raft.get_log().hard_state.commit {
            self.last_index = self.last_index.max(index);
            self.fork_count = get_fork_count(term);
        }
    }

    /// Handles the end of the oldest pending update.
    pub fn handle_update_end(&mut self, is_complete: bool) {
        if self.remaining_update_count == 1 && is_complete {
            (self.last_index, self.detached) = (0, None);
        }
        self.remaining_update_count = self.remaining_update_count.saturating_sub(1);
    }
}
