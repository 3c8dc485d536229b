//! Writes to the write-ahead log, the messages that wait for them, archiving and trimming.
//!
//! Each flush issues at most one write. Acknowledgements and votes are held until every change
//! made before them is durable. Only committed entries are archived, and only archived entries
//! leave memory.

use std::collections::VecDeque;

use lotus_journal::{ArchiveEnd, DiskLevel, HardState, LogPosition, StoredGroup};
use lotus_runtime::Time;

use super::peer::Peer;
use super::{Consensus, Effect, Write};
use crate::Readiness;
use crate::message::{Message, RaftBody, convert_from_raft_entry};
use crate::options::TICKS_PER_TIMEOUT;
use crate::planted_bug::is_planted;
use lotus_types::NodeId;

/// The number of held messages at which a replica stops handling messages that would add more.
const MAX_HELD_MESSAGES: usize = 8192;

/// The most entries that one flush removes from memory.
const MAX_TRIM_COUNT: u64 = 1024;

/// The size of one archive job at most, as a multiple of `archive_batch_bytes`.
const MAX_BATCH_FACTOR: u64 = 4;

struct PendingWrite {
    number: u64,
    /// The last index that this write makes durable and that has not been replaced since.
    last_index: u64,
    byte_count: u64,
}

struct HeldMessage {
    write_number: u64,
    to: NodeId,
    term: u64,
    body: RaftBody,
}

#[derive(Default)]
pub(super) struct Persistence {
    pub disk_level: DiskLevel,
    /// When a write that waits for further entries is issued without them.
    pub deferral_deadline: Option<Time>,
    issued_number: u64,
    durable_number: u64,
    pending_writes: VecDeque<PendingWrite>,
    pending_bytes: u64,
    held_messages: VecDeque<HeldMessage>,
    written_state: HardState,
    first_unwritten_index: Option<u64>,
    /// Whether the next write must be a checkpoint, because the earlier records may not connect
    /// to the archive.
    is_log_detached: bool,
    is_write_forced: bool,
    /// The index to archive before the requested checkpoint is written.
    checkpoint_index: Option<u64>,
    is_archiving: bool,
    /// `issued_number` and the commit index at the previous tick.
    tick_issued_number: u64,
    tick_commit: u64,
    /// The ticks since the last completed write in which the group committed without this disk.
    stalled_ticks: u32,
}

impl Persistence {
    pub fn new() -> Self {
        Self { is_log_detached: true, is_write_forced: true, ..Self::default() }
    }

    pub fn discard_messages(&mut self, node: NodeId) {
        self.held_messages.retain(|held| held.to != node);
    }

    /// Makes the next flush issue a write, and returns its number.
    pub fn force_write(&mut self) -> u64 {
        self.is_write_forced = true;
        self.issued_number + 1
    }

    /// Records that the next write must include the entry at `index`.
    pub fn record_append(&mut self, index: u64) {
        self.first_unwritten_index.get_or_insert(index);
    }

    pub fn is_durable(&self, write_number: u64) -> bool {
        write_number <= self.durable_number
    }
}

impl Consensus {
    /// Moves Raft's new entries and hard state into the log.
    pub(super) fn store_raft_state(&mut self) {
        let state = HardState {
            term: self.raft.term,
            vote: self.raft.vote,
            commit: self.raft.raft_log.committed,
        };
        let raft_log = &mut self.raft.raft_log;
        // Raft reads `applied` only to find configuration changes, and there are none.
        raft_log.applied = state.commit;
        if let Some(first_index) = raft_log.unstable.entries.first().map(|entry| entry.index) {
            for entry in raft_log.unstable.entries.drain(..) {
                raft_log.store.append_entry(convert_from_raft_entry(entry));
            }
            raft_log.unstable.entries_size = 0;
            raft_log.unstable.offset = raft_log.store.get_last_index() + 1;
            self.invalidate_writes(first_index);
            self.persistence.record_append(first_index);
        }
        self.raft.mut_store().hard_state = state;
    }

    /// Records that no write issued so far covers the entries from `first_index` on.
    fn invalidate_writes(&mut self, first_index: u64) {
        let persistence = &mut self.persistence;
        for write in persistence.pending_writes.iter_mut().rev() {
            if write.last_index < first_index {
                break;
            }
            write.last_index = first_index - 1;
        }
        if let Some(index) = &mut persistence.first_unwritten_index {
            *index = first_index.min(*index);
        }
        self.raft.raft_log.persisted = self.raft.raft_log.persisted.min(first_index - 1);
    }

    fn get_state_to_write(&self) -> HardState {
        let mut state = self.get_log().hard_state;
        if let Some(reservation) = self.reservation.filter(|reserved| reserved.term >= state.term) {
            let term = reservation.term - u64::from(is_planted!(self, OmitReservedTerm));
            (state.term, state.vote) = (term, self.raft.id);
        }
        HardState { vote: self.get_marker_vote().unwrap_or(state.vote), ..state }
    }

    /// Returns the state with which this replica can start again after it has been stopped.
    pub fn create_tombstone(&self) -> StoredGroup {
        let log = self.get_log();
        StoredGroup {
            hard_state: self.get_state_to_write(),
            base: log.get_position(log.archived_index),
            base_configuration: log.get_configuration_at(log.archived_index),
            entries: log.iterate_entries(log.archived_index + 1, u64::MAX, u64::MAX).collect(),
            is_created: !self.has_lost_data,
            is_damaged: false,
        }
    }

    fn needs_write(&self) -> bool {
        let (state, written) = (self.get_state_to_write(), self.persistence.written_state);
        self.persistence.first_unwritten_index.is_some()
            || self.persistence.is_write_forced
            || (state.term, state.vote) != (written.term, written.vote)
    }

    /// Returns the number of the write that makes the current state durable.
    pub(super) fn get_covering_write(&self) -> u64 {
        self.persistence.issued_number + u64::from(self.needs_write())
    }

    pub(super) fn is_state_durable(&self) -> bool {
        self.persistence.is_durable(self.get_covering_write())
    }

    pub(super) fn get_durable_position(&self) -> LogPosition {
        self.get_log().get_position(self.raft.raft_log.persisted)
    }

    /// Returns whether so much awaits the disk that the replica must take no more entries.
    pub(super) fn is_backlogged(&self) -> bool {
        let log = self.get_log();
        let unarchived_bytes =
            log.get_end_offset(log.hard_state.commit) - log.get_end_offset(log.archived_index);
        self.persistence.held_messages.len() >= MAX_HELD_MESSAGES
            || self.persistence.disk_level == DiskLevel::Full
            || self.persistence.pending_bytes.max(unarchived_bytes) > self.options.max_backlog_bytes
    }

    pub fn set_disk_level(&mut self, level: DiskLevel) {
        self.persistence.disk_level = level;
    }

    /// Returns whether this replica's disk is critical, or a quorum depends on one that is.
    pub fn is_low_on_space(&self) -> bool {
        let is_low = |peer: &Peer| peer.is_available() && peer.readiness == Readiness::LowOnSpace;
        let has_space = |peer: &Peer| {
            peer.is_available()
                && !matches!(peer.readiness, Readiness::Stalled | Readiness::LowOnSpace)
        };
        self.persistence.disk_level >= DiskLevel::Critical
            || (self.iterate_voting_peers().any(is_low) && !self.has_quorum_with(has_space))
    }

    pub(super) fn is_disk_stalled(&self) -> bool {
        self.persistence.stalled_ticks >= TICKS_PER_TIMEOUT || self.is_backlogged()
    }

    /// Sends a message once the current state is durable.
    pub(super) fn hold_message(&mut self, to: NodeId, term: u64, body: RaftBody) {
        let is_acknowledgement = matches!(body, RaftBody::AppendAccepted { .. });
        if is_acknowledgement && is_planted!(self, AcknowledgeBeforeSync) {
            return self.send(to, Message::Raft { term, body });
        }
        let write_number = self.get_covering_write();
        let held_messages = &mut self.persistence.held_messages;
        // Acknowledgements are cumulative, so one for each write is enough.
        if let Some(last) = held_messages.back_mut()
            && (last.write_number, last.to, last.term) == (write_number, to, term)
            && let RaftBody::AppendAccepted { index: held_index } = &mut last.body
            && let RaftBody::AppendAccepted { index } = body
        {
            *held_index = index.max(*held_index);
        } else {
            held_messages.push_back(HeldMessage { write_number, to, term, body });
        }
    }

    /// Reports that the writes up to `number` are durable.
    pub fn handle_durable(&mut self, now: Time, number: u64) {
        self.now = now;
        let persistence = &mut self.persistence;
        let mut durable_index = 0;
        while let Some(write) = persistence.pending_writes.pop_front_if(|w| w.number <= number) {
            persistence.durable_number = write.number;
            persistence.pending_bytes -= write.byte_count;
            persistence.stalled_ticks = 0;
            durable_index = write.last_index;
        }
        self.advance_durable_index(durable_index);
    }

    fn advance_durable_index(&mut self, index: u64) {
        if index > self.raft.raft_log.persisted {
            let term = self.get_log().get_position(index).term;
            self.raft.on_persist_entries(index, term);
            if is_planted!(self, AcknowledgeOnOneCopy) && self.is_leader() {
                self.raft.raft_log.commit_to(index);
            }
        }
        if self.raft.msgs.is_empty() {
            self.store_commit_index()
        } else {
            self.collect_raft_output()
        }
    }

    /// Requests a checkpoint, which follows once the entries committed so far are archived.
    pub fn request_checkpoint(&mut self) {
        let commit = self.get_log().hard_state.commit;
        self.persistence.checkpoint_index.get_or_insert(commit);
    }

    /// Reports that an [`Effect::ArchiveBatch`] has completed and the archive ends at `last`.
    pub fn handle_batch_archived(&mut self, now: Time, last: ArchiveEnd) {
        self.now = now;
        self.persistence.is_archiving = false;
        self.adopt_archive_end(last);
    }

    /// Aligns the log with the archive, whose entries are committed and durable.
    pub(super) fn adopt_archive_end(&mut self, mut end: ArchiveEnd) {
        let last = end.position;
        if last.index <= self.get_log().archived_index {
            return;
        }
        if self.get_log().contains_position(last) {
            self.raft.raft_log.commit_to(last.index);
            self.store_raft_state();
            self.raft.mut_store().archived_index = last.index;
            return self.advance_durable_index(last.index);
        }
        assert!(!self.is_leader(), "the leader's log lacks the committed entry {last:?}");
        if is_planted!(self, KeepConfigurationAfterCatchUp) {
            end.configuration = self.get_log().get_configuration();
        }
        self.invalidate_writes(1);
        // Held messages may already count on the next write.
        self.persistence.is_write_forced |= self.persistence.first_unwritten_index.take().is_some();
        self.persistence.is_log_detached = true;
        let raft_log = &mut self.raft.raft_log;
        raft_log.store.reset_entries(end);
        raft_log.unstable.offset = last.index + 1;
        (raft_log.committed, raft_log.persisted) = (last.index, last.index);
        self.collect_raft_output();
    }

    pub(super) fn tick_persistence(&mut self) {
        let raft_log = &self.raft.raft_log;
        let persistence = &mut self.persistence;
        // A stall of every disk at once commits nothing, and so moves no leader.
        if raft_log.committed > persistence.tick_commit
            && !persistence.is_durable(persistence.tick_issued_number)
        {
            persistence.stalled_ticks = persistence.stalled_ticks.saturating_add(1);
        }
        // The commit index otherwise reaches the disk only together with later entries.
        let is_idle = persistence.durable_number == persistence.tick_issued_number
            && persistence.pending_writes.is_empty();
        persistence.is_write_forced |=
            is_idle && persistence.written_state.commit < raft_log.committed;
        persistence.tick_issued_number = persistence.issued_number;
        persistence.tick_commit = raft_log.committed;
    }

    pub(super) fn advance_persistence(&mut self) {
        let archived_index = self.get_log().archived_index;
        let persistence = &mut self.persistence;
        if persistence.checkpoint_index.take_if(|index| *index <= archived_index).is_some() {
            (persistence.is_log_detached, persistence.is_write_forced) = (true, true);
        }
        let old_deadline = self.persistence.deferral_deadline.take();
        if self.needs_write() {
            let deadline = old_deadline.unwrap_or(self.now + self.options.commit_notice_delay);
            if self.may_defer_write() && self.now < deadline {
                self.persistence.deferral_deadline = Some(deadline);
            } else {
                self.issue_write();
            }
        }
        self.release_messages();
        self.start_archive_batch();
        self.trim_log();
    }

    /// Returns whether only the empty first entry after a hand-over awaits a write. The leader
    /// serves without it, and the first proposals would queue behind its sync.
    fn may_defer_write(&self) -> bool {
        let (log, term) = (self.get_log(), self.raft.term);
        let previous_index = log.get_last_index().saturating_sub(1);
        !self.persistence.is_write_forced
            && !self.is_recovering()
            && self.is_term_reserved(term)
            && self.persistence.first_unwritten_index == Some(previous_index + 1)
            && log.hard_state.commit == previous_index
            && log.get_term(previous_index) == Some(term - 1)
    }

    fn issue_write(&mut self) {
        let hard_state = self.get_state_to_write();
        let (log, persistence) = (self.raft.store(), &mut self.persistence);
        let last_index = log.get_last_index();
        let first_unwritten_index = persistence.first_unwritten_index.take();
        let checkpoint_base = std::mem::take(&mut persistence.is_log_detached)
            .then(|| log.get_position(log.archived_index));
        let first_index = match checkpoint_base {
            Some(base) => base.index + 1,
            None => first_unwritten_index.unwrap_or(last_index + 1),
        };
        let entries = log.iterate_entries(first_index, last_index, u64::MAX).collect();
        let byte_count = log.count_bytes_after(first_index - 1);
        let number = persistence.issued_number + 1;
        persistence.issued_number = number;
        persistence.written_state = hard_state;
        persistence.is_write_forced = false;
        persistence.pending_bytes += byte_count;
        persistence.pending_writes.push_back(PendingWrite { number, last_index, byte_count });
        self.effects.push(Effect::Write(Write { number, hard_state, checkpoint_base, entries }));
    }

    fn release_messages(&mut self) {
        let durable_number = self.persistence.durable_number;
        while let Some(HeldMessage { to, term, body, .. }) =
            self.persistence.held_messages.pop_front_if(|held| held.write_number <= durable_number)
        {
            if !body.is_election() || self.may_release_vote(&body) {
                self.send(to, Message::Raft { term, body });
            }
        }
    }

    fn start_archive_batch(&mut self) {
        let (log, persistence) = (self.raft.store(), &mut self.persistence);
        let (archived_index, commit) = (log.archived_index, log.hard_state.commit);
        let batch_bytes = self.options.archive_batch_bytes;
        let is_due = persistence.checkpoint_index.is_some()
            || log.get_end_offset(commit) - log.get_end_offset(archived_index) >= batch_bytes;
        if is_due && !persistence.is_archiving {
            persistence.is_archiving = true;
            let max_bytes = batch_bytes * MAX_BATCH_FACTOR;
            let entries = log.iterate_entries(archived_index + 1, commit, max_bytes).collect();
            self.effects.push(Effect::ArchiveBatch(entries));
        }
    }

    fn trim_log(&mut self) {
        let log = self.get_log();
        if log.count_bytes_after(log.get_base().index + 1) < self.options.min_retained_bytes {
            return;
        }
        // Entries stay for a standby that is catching up, or live traffic could outrun it forever.
        let standbys = self.iterate_standbys().filter(|peer| peer.view.is_reachable());
        let matched_indexes = standbys.map(|peer| self.get_progress(peer.node).matched);
        let unneeded_index = matched_indexes.fold(self.applied_index, u64::min);
        let log = self.raft.mut_store();
        let last_index = log.archived_index.min(log.get_base().index + MAX_TRIM_COUNT);
        while log.get_base().index < last_index {
            let first_index = log.get_base().index + 1;
            let limit = if first_index <= unneeded_index {
                self.options.min_retained_bytes
            } else {
                self.options.max_retained_bytes
            };
            if log.count_bytes_after(first_index) < limit {
                break;
            }
            log.remove_first_entry();
        }
    }
}
