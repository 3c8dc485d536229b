//! Snapshots beyond the commit index, which an interrupted catch-up or a damaged log leaves.
//!
//! A snapshot has only an index, and an override can commit other entries up to that index. So a
//! replica with such a snapshot takes nothing from a later fork, and neither campaigns nor serves
//! its archive in one, until a job has durably discarded the snapshot. A crash before that leaves
//! the snapshot beyond the commit index, where the next start finds it again.

use lotus_journal::get_fork_count;

use super::{Priority, Transfers};
use crate::chunk::ArchiveUpdate;
use crate::consensus::Effect;
use crate::consensus::core::Core;

#[derive(Clone, Copy, Default)]
pub(super) struct UnreachedSnapshots {
    /// No stored or received snapshot lies beyond both this index and the commit index.
    last_index: u64,
    /// The fork count of their source. It is 0 for those from the disk, whose source is unknown.
    fork_count: u64,
    /// The pending updates up to and including the one that discards them.
    pub remaining_update_count: usize,
}

impl Transfers {
    /// Reports [`Archive::find_last_snapshot_index`](lotus_journal::Archive::find_last_snapshot_index).
    pub fn set_stored_snapshot_index(&mut self, index: u64) {
        self.unreached_snapshots.last_index = index;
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
            core.env.push_effect(Effect::UpdateArchive { update, priority: Priority::Urgent });
            self.pending_updates.push_back(None);
            self.unreached_snapshots.remaining_update_count = self.pending_updates.len();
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
            self.last_index = 0;
        }
        self.remaining_update_count = self.remaining_update_count.saturating_sub(1);
    }
}
