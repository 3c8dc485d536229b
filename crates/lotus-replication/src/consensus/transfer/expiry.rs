//! Removing expired entries where the application cannot: before a gap, and on a full disk.
//!
//! The application commits a *retention boundary*, before which no replica needs any entry. A replica
//! may therefore start its history at any snapshot up to its own boundary or that of a peer. The
//! application normally does that itself, once it has the snapshot at the boundary.

use lotus_journal::{DiskLevel, get_fork_count};

use super::Transfers;
use crate::chunk::ArchiveUpdate;
use crate::consensus::core::Core;

impl Transfers {
    /// Returns the retention boundary, unless the application has yet to report it.
    pub fn get_retention_boundary(&self, core: &Core) -> Option<u64> {
        match core.env.options.adopts_peer_expiry {
            true => Some(self.backfill.get_coverage().first_index),
            false => self.backfill.retention_boundary,
        }
    }

    /// Removes what precedes `boundary` of the gap that ends at `last_index`, and all before that.
    pub(super) fn expire_gap(&mut self, core: &mut Core, last_index: u64, boundary: u64) {
        // The newest snapshot stays, because the application rebuilds its state from that.
        let snapshot = self.backfill.snapshots.last().filter(|index| **index > last_index);
        let first_index = snapshot.map_or(boundary, |index| boundary.min(*index));
        // An archive cannot start after its end, so the next attempt needs a longer one.
        if core.raft.get_log().archived_index < first_index {
            core.persistence.request_checkpoint(&core.raft);
        }
        self.update_archive(core, ArchiveUpdate::SetFirstIndex(first_index));
    }

    /// Frees a full disk, which cannot store the entry that sets `boundary`. The peer that reports it
    /// has last committed an entry of `term`.
    pub fn handle_peer_boundary(&mut self, core: &mut Core, boundary: u64, term: u64) {
        let log = core.raft.get_log();
        let indexes =
            self.backfill.get_coverage().first_index + 1..=boundary.min(log.archived_index);
        if core.persistence.get_disk_level() == DiskLevel::Full
            && get_fork_count(term) == get_fork_count(log.get_commit_position().term)
            && !self.has_pending_update()
            && let Some(&index) =
                self.backfill.snapshots.iter().rfind(|index| indexes.contains(index))
        {
            self.update_archive(core, ArchiveUpdate::SetFirstIndex(index));
        }
    }
}
