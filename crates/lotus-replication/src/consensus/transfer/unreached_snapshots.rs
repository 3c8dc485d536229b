//! Snapshots beyond the commit index, which an interrupted catch-up or a damaged log leaves.
//!
//! An override can commit other entries up to the index of such a snapshot. So a
//! replica with such a snapshot takes nothing from a later fork, and neither campaigns nor serves
//! its archive in one, until a job has durably discarded the snapshot. A crash before that leaves
//! the snapshot beyond the commit index, where the next start finds it again.
//!
//! The exception is a sole voter. Its newest intact snapshot, which is called *detached*, has the effect
//! of committed entries that its log lacks, so it continues from that instead.

use lotus_journal::{ArchiveEnd, Entry, LogPosition, get_fork_count};

use super::{Priority, Transfers};
use crate::chunk::{ArchiveUpdate, EncodedEntries};
use crate::codec::encode_entries;
use crate::configuration::{ConfigurationExt, create_configuration};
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

    pub fn set_detached_snapshot(&mut self, detached: Option<ArchiveEnd>) {
        self.unreached_snapshots.detached = detached;
    }

    /// Returns the last entry of the detached snapshot, unless the log has that entry or an override
    /// may have discarded it.
    pub fn find_detached_snapshot(&self, core: &Core) -> Option<ArchiveEnd> {
        let log = core.raft.get_log();
        let mut detached = self.unreached_snapshots.detached;
        // A snapshot of formats 1 to 3 states only its index, and the application may know its fork. Its
        // term is at least the last committed one.
        if let Some(end) = detached.take_if(|end| !end.configuration.is_known())
            && end.position.index > log.get_last_index()
        {
            let term = end.position.term.max(log.get_commit_position().term);
            let position = LogPosition { term, ..end.position };
            let configuration = (Some(log.get_configuration()).filter(|it| it.is_known()))
                .unwrap_or_else(|| create_configuration(core.peers.get_target()));
            detached = Some(ArchiveEnd { position, configuration });
        }
        detached.filter(|end| {
            end.position.index > log.hard_state.commit
                && !log.contains_position(end.position)
                && !self.has_snapshot_before_override(core, core.raft.get_term())
        })
    }

    /// Returns the last entry that a pending update may add to the archive, or as part of a snapshot.
    pub fn find_pending_index(&self, core: &Core) -> Option<u64> {
        let may_store_snapshot = self.has_pending_update()
            && !self.has_snapshot_before_override(core, core.raft.get_term());
        let snapshot_index = may_store_snapshot.then_some(self.unreached_snapshots.last_index);
        snapshot_index.max(self.find_bypassed_index())
    }

    /// Archives the `entry` of an override after the detached snapshot. Until that has ended, the
    /// replica takes no part in any term.
    pub fn attach_snapshot(&mut self, core: &mut Core, entry: Entry) {
        let log = core.raft.get_log();
        let list_entries = |first, last| Vec::from_iter(log.iterate_entries(first, last, u64::MAX));
        let committed = list_entries(log.archived_index + 1, log.hard_state.commit);
        let unconfirmed = list_entries(log.hard_state.commit + 1, entry.index - 1);
        let updates = [
            Some(ArchiveUpdate::DiscardSnapshots(entry.index - 1)),
            create_append(&committed),
            (!unconfirmed.is_empty()).then_some(ArchiveUpdate::QuarantineEntries(unconfirmed)),
            create_append(&[entry]),
        ];
        updates.into_iter().flatten().for_each(|update| self.start_blocking_update(core, update));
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

fn create_append(entries: &[Entry]) -> Option<ArchiveUpdate> {
    let (first_index, max_term, mut piece) =
        (entries.first()?.index, entries.last()?.term, Vec::new());
    encode_entries(entries, &mut piece);
    Some(ArchiveUpdate::Append(EncodedEntries {
        first_index,
        max_term,
        pieces: vec![piece.into()],
    }))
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
