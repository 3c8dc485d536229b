//! Writes to the write-ahead log, the messages that wait for them, and archiving.
//!
//! Each flush issues at most one write. Acknowledgements and votes are held until every change
//! made before them is durable. Only committed entries are archived, and only archived entries
//! leave memory.

use std::cell::Cell;
use std::collections::VecDeque;

use lotus_journal::{ArchiveEnd, DiskLevel, HardState, StoredGroup};
use lotus_runtime::Time;
use lotus_types::{NodeId, prefetch};

use super::environment::Environment;
use super::lineage::Lineage;
use super::recovery::Markers;
use super::reservation::Reservation;
use super::vote_gate::VoteGate;
use super::{Effect, Output, Write};
use crate::compact::{CompactHeader, CompactKind};
use crate::message::{Message, RaftBody};
use crate::options::TICKS_PER_TIMEOUT;
use crate::raft_adapter::RaftAdapter;

/// The number of held messages at which a replica stops handling messages that would add more.
const MAX_HELD_MESSAGES: usize = 8192;

/// The size of one archive job at most, as a multiple of `archive_batch_bytes`.
const MAX_BATCH_FACTOR: u64 = 4;

struct PendingWrite {
    number: u64,
    /// The lowest term of this write and of the later ones.
    term: u64,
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
    pub markers: Markers,
    reservation: Reservation,
    disk_level: DiskLevel,
    /// When a write that waits for further entries is issued without them.
    deferral_deadline: Option<Time>,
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
    /// Whether the next write may replace entries, possibly by ones of an earlier term.
    may_replace_entries: bool,
    /// The index to archive before the requested checkpoint is written.
    checkpoint_index: Option<u64>,
    is_archiving: bool,
    /// `issued_number` and the commit index at the previous tick.
    tick_issued_number: u64,
    tick_commit: u64,
    is_probe_requested: Cell<bool>,
    /// The write that answers the last probe.
    probe_number: u64,
    /// The ticks since the last completed write in which the group did not wait for this disk.
    stalled_ticks: u32,
    /// The same, whether or not the group waited.
    overdue_ticks: u32,
    /// Whether a write has stalled, and each later one was overdue too.
    is_disk_slow: bool,
    /// The ticks for which the last report of a hung read still counts.
    hung_read_ticks: Cell<u32>,
}

impl Persistence {
    pub fn new(markers: Markers) -> Self {
        Self {
            markers,
            is_log_detached: true,
            is_write_forced: true,
            may_replace_entries: true,
            ..Self::default()
        }
    }

    pub fn discard_messages(&mut self, node: NodeId) {
        self.held_messages.retain(|held| held.to != node);
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.deferral_deadline
    }

    pub fn prefetch_queues(&self) {
        let (held, writes) = (&self.held_messages, &self.pending_writes);
        held.front().into_iter().chain(held.back()).for_each(prefetch);
        writes.front().into_iter().chain(writes.back()).for_each(prefetch);
    }

    pub fn get_disk_level(&self) -> DiskLevel {
        self.disk_level
    }

    pub fn end_archive_batch(&mut self) {
        self.is_archiving = false;
    }

    /// Records that the next write must include the entry at `index`.
    pub fn record_append(&mut self, index: u64) {
        self.first_unwritten_index.get_or_insert(index);
    }

    pub fn is_durable(&self, write_number: u64) -> bool {
        write_number <= self.durable_number
    }

    /// Moves Raft's new entries and hard state into the log.
    pub fn store_raft_state(&mut self, raft: &mut RaftAdapter) {
        if let Some(first_index) = raft.store_state() {
            self.invalidate_writes(raft, first_index);
            self.record_append(first_index);
        }
    }

    /// Drops every entry and continues after the end of the archive.
    pub fn reset_log(&mut self, raft: &mut RaftAdapter, end: ArchiveEnd) {
        self.invalidate_writes(raft, 1);
        // Held messages may already count on the next write.
        self.is_write_forced |= self.first_unwritten_index.take().is_some();
        self.is_log_detached = true;
        raft.reset_log(end);
    }

    /// Drops the uncommitted entries from `index` on. Only a checkpoint can store that.
    pub fn truncate_log(&mut self, raft: &mut RaftAdapter, index: u64) {
        self.invalidate_writes(raft, index);
        (self.first_unwritten_index, self.is_log_detached, self.is_write_forced) =
            (None, true, true);
        raft.truncate_log(index);
    }

    /// Records that no write issued so far covers the entries from `first_index` on.
    fn invalidate_writes(&mut self, raft: &mut RaftAdapter, first_index: u64) {
        for write in self.pending_writes.iter_mut().rev() {
            if write.last_index < first_index {
                break;
            }
            write.last_index = first_index - 1;
        }
        if let Some(index) = &mut self.first_unwritten_index {
            *index = first_index.min(*index);
        }
        self.may_replace_entries = true;
        raft.limit_durable_index(first_index - 1);
    }

    fn get_state_to_write(&self, raft: &RaftAdapter) -> HardState {
        let mut state = raft.get_log().hard_state;
        if let Some(term) = self.reservation.get_term().filter(|term| *term >= state.term) {
            (state.term, state.vote) = (term, raft.get_id());
        }
        HardState { vote: self.markers.get_vote(raft.get_log()).unwrap_or(state.vote), ..state }
    }

    /// Returns the state with which this replica can start again after it has been stopped.
    pub fn create_tombstone(&self, raft: &RaftAdapter) -> StoredGroup {
        let log = raft.get_log();
        StoredGroup {
            hard_state: self.get_state_to_write(raft),
            base: log.get_position(log.archived_index),
            base_configuration: log.get_configuration_at(log.archived_index),
            entries: log.iterate_entries(log.archived_index + 1, u64::MAX, u64::MAX).collect(),
            is_created: !self.markers.has_lost_data,
            is_damaged: false,
        }
    }

    fn needs_write(&self, raft: &RaftAdapter) -> bool {
        let get_ballot = |state: HardState| (state.term, state.vote);
        self.first_unwritten_index.is_some()
            || self.is_write_forced
            || get_ballot(self.get_state_to_write(raft)) != get_ballot(self.written_state)
    }

    /// Returns the number of the write that makes the current state durable.
    fn get_covering_write(&self, raft: &RaftAdapter) -> u64 {
        self.issued_number + u64::from(self.needs_write(raft))
    }

    /// Returns that number for a caller that awaits it. The write is then issued even if the vote
    /// returns to its stored value before the next flush.
    pub fn request_covering_write(&mut self, raft: &RaftAdapter) -> u64 {
        self.is_write_forced |= self.first_unwritten_index.is_none() && self.needs_write(raft);
        self.get_covering_write(raft)
    }

    pub fn is_state_durable(&self, raft: &RaftAdapter) -> bool {
        self.is_durable(self.get_covering_write(raft))
    }

    /// Returns whether the disk would show after a crash which archived entries an override may have
    /// committed.
    pub fn may_extend_archive(&self, raft: &RaftAdapter) -> bool {
        !raft.get_log().is_fork_uncommitted() || self.is_state_durable(raft)
    }

    pub fn reserve_next_term(
        &mut self,
        env: &Environment,
        raft: &RaftAdapter,
        requester: Option<NodeId>,
    ) {
        let (term, write_number) = (raft.get_term() + 1, self.issued_number + 1);
        self.is_write_forced |= self.reservation.get_term() != Some(term);
        self.reservation.reserve_term(env, term, write_number, requester);
    }

    /// Returns whether a vote in `term` needs no write.
    pub fn is_term_reserved(&self, term: u64) -> bool {
        self.reservation.get_durable_term(self.durable_number) == Some(term)
    }

    pub fn advance_reservation(&mut self, env: &mut Environment, raft: &RaftAdapter) {
        let reservation = &mut self.reservation;
        if let Some((leader, term)) =
            reservation.advance(env.now, raft.get_term(), self.durable_number)
        {
            env.send(leader, Message::TermReserved { term });
        }
    }

    /// Returns whether so much awaits the disk that the replica must take no more entries.
    pub fn is_backlogged(&self, env: &Environment, raft: &RaftAdapter) -> bool {
        let log = raft.get_log();
        let unarchived_bytes =
            log.get_end_offset(log.hard_state.commit) - log.get_end_offset(log.archived_index);
        self.held_messages.len() >= MAX_HELD_MESSAGES
            || self.disk_level == DiskLevel::Full
            || self.pending_bytes.max(unarchived_bytes) > env.options.max_backlog_bytes
    }

    pub fn set_disk_level(&mut self, level: DiskLevel) {
        self.disk_level = level;
    }

    pub fn is_disk_stalled(&self, env: &Environment, raft: &RaftAdapter) -> bool {
        self.stalled_ticks >= TICKS_PER_TIMEOUT
            || self.hung_read_ticks.get() > 0
            || self.is_backlogged(env, raft)
    }

    pub fn is_disk_slow(&self) -> bool {
        self.is_disk_slow
    }

    /// Returns whether a write has been pending for twice the time that moves a leader.
    pub fn is_disk_hung(&self) -> bool {
        self.overdue_ticks >= 2 * TICKS_PER_TIMEOUT
    }

    /// Makes the next tick write to an idle disk. It ends no steady period.
    pub fn request_probe(&self, has_hung_read: bool) {
        if has_hung_read {
            self.hung_read_ticks.set(2 * TICKS_PER_TIMEOUT);
        }
        self.is_probe_requested.set(true);
    }

    /// Sends a message once the current state is durable.
    pub fn hold_message(&mut self, raft: &RaftAdapter, to: NodeId, term: u64, body: RaftBody) {
        let write_number = self.request_covering_write(raft);
        let held_messages = &mut self.held_messages;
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

    /// Returns the last index that the writes up to `number` have made durable.
    pub fn complete_writes(&mut self, number: u64, lineage: &Lineage) -> u64 {
        let mut durable_index = 0;
        if self.pending_writes.front().is_some_and(|write| write.number <= number) {
            let ticks = if self.is_disk_slow { self.overdue_ticks } else { self.stalled_ticks };
            self.is_disk_slow = ticks >= TICKS_PER_TIMEOUT;
        }
        while let Some(write) = self.pending_writes.pop_front_if(|w| w.number <= number) {
            lineage.record_term(write.term);
            self.durable_number = write.number;
            self.pending_bytes -= write.byte_count;
            (self.stalled_ticks, self.overdue_ticks) = (0, 0);
            durable_index = write.last_index;
        }
        durable_index
    }

    /// Requests a checkpoint, which follows once the entries committed so far are archived.
    pub fn request_checkpoint(&mut self, raft: &RaftAdapter) {
        let commit = raft.get_log().hard_state.commit;
        self.checkpoint_index.get_or_insert(commit);
    }

    pub fn tick_persistence(&mut self, raft: &RaftAdapter) {
        let commit = raft.get_commit_index();
        // A stall of every disk at once leaves entries uncommitted, and so moves no leader.
        let is_quiet = commit == raft.get_log().get_last_index()
            && (commit > raft.get_durable_index() || !self.is_durable(self.probe_number));
        if !self.is_durable(self.tick_issued_number) {
            let is_stalled = commit > self.tick_commit || is_quiet;
            self.stalled_ticks = self.stalled_ticks.saturating_add(is_stalled.into());
            self.overdue_ticks = self.overdue_ticks.saturating_add(1);
        }
        self.hung_read_ticks.update(|count| count.saturating_sub(1));
        // The commit index otherwise reaches the disk only together with later entries.
        let is_idle =
            self.durable_number == self.tick_issued_number && self.pending_writes.is_empty();
        self.is_write_forced |= is_idle && self.written_state.commit < commit;
        if self.is_probe_requested.take() {
            self.is_write_forced |= is_idle;
            self.probe_number = self.request_covering_write(raft);
        }
        self.tick_issued_number = self.issued_number;
        self.tick_commit = commit;
    }

    pub fn advance_persistence(
        &mut self,
        env: &mut Environment,
        raft: &RaftAdapter,
        gate: &VoteGate,
        lineage: &Lineage,
        output: &mut impl Output,
    ) {
        let archived_index = raft.get_log().archived_index;
        if self.checkpoint_index.take_if(|index| *index <= archived_index).is_some() {
            (self.is_log_detached, self.is_write_forced) = (true, true);
        }
        self.advance_writes(env, raft, gate, lineage, output);
        self.start_archive_batch(env, raft);
    }

    /// Returns whether a checkpoint or a leader's reservation awaits a flush.
    pub fn has_pending_request(&self) -> bool {
        self.checkpoint_index.is_some() || self.reservation.has_requester()
    }

    /// Writes what has changed, and sends the messages whose writes are durable.
    pub fn advance_writes(
        &mut self,
        env: &mut Environment,
        raft: &RaftAdapter,
        gate: &VoteGate,
        lineage: &Lineage,
        output: &mut impl Output,
    ) {
        let old_deadline = self.deferral_deadline.take();
        if self.needs_write(raft) {
            let get_deadline = || old_deadline.unwrap_or(env.now + env.options.commit_notice_delay);
            if self.may_defer_write(raft, gate) && env.now < get_deadline() {
                self.deferral_deadline = Some(get_deadline());
            } else {
                self.issue_write(env, raft, lineage, output);
            }
        }
        self.release_messages(env, raft, gate, output);
    }

    /// Returns whether only the empty first entry after a hand-over awaits a write. The leader
    /// serves without it, and the first proposals would queue behind its sync.
    fn may_defer_write(&self, raft: &RaftAdapter, gate: &VoteGate) -> bool {
        let (log, term) = (raft.get_log(), raft.get_term());
        let previous_index = log.get_last_index().saturating_sub(1);
        !self.is_write_forced
            && !gate.is_recovering()
            && self.is_term_reserved(term)
            && self.first_unwritten_index == Some(previous_index + 1)
            && log.hard_state.commit == previous_index
            && log.get_term(previous_index) == Some(term - 1)
    }

    fn issue_write(
        &mut self,
        env: &mut Environment,
        raft: &RaftAdapter,
        lineage: &Lineage,
        output: &mut impl Output,
    ) {
        let hard_state = self.get_state_to_write(raft);
        if hard_state.term != self.written_state.term {
            // The term falls when an unused reservation ends.
            lineage.limit_term(hard_state.term);
            self.pending_writes.iter_mut().for_each(|it| it.term = it.term.min(hard_state.term));
        }
        let log = raft.get_log();
        if std::mem::take(&mut self.may_replace_entries) {
            lineage.limit_position(log.get_last_position());
        }
        let last_index = log.get_last_index();
        let first_unwritten_index = self.first_unwritten_index.take();
        let checkpoint_base =
            std::mem::take(&mut self.is_log_detached).then(|| log.get_position(log.archived_index));
        let first_index = match checkpoint_base {
            Some(base) => base.index + 1,
            None => first_unwritten_index.unwrap_or(last_index + 1),
        };
        let byte_count = log.count_bytes_after(first_index - 1);
        let number = self.issued_number + 1;
        self.issued_number = number;
        self.written_state = hard_state;
        self.is_write_forced = false;
        self.pending_bytes += byte_count;
        self.pending_writes.push_back(PendingWrite {
            number,
            term: hard_state.term,
            last_index,
            byte_count,
        });
        let indexes = first_index..last_index + 1;
        if checkpoint_base.is_some() {
            let entries = log.iterate_range(indexes).cloned().collect();
            env.push_effect(Effect::Write(Write { number, hard_state, checkpoint_base, entries }));
        } else {
            env.execute_effects(output);
            output.write_entries(number, hard_state, log, indexes);
        }
    }

    fn release_messages(
        &mut self,
        env: &mut Environment,
        raft: &RaftAdapter,
        gate: &VoteGate,
        output: &mut impl Output,
    ) {
        let durable_number = self.durable_number;
        while let Some(HeldMessage { to, term, body, .. }) =
            self.held_messages.pop_front_if(|held| held.write_number <= durable_number)
        {
            if let RaftBody::AppendAccepted { index } = body {
                let is_superseded = self.held_messages.front().is_some_and(|next| self.is_durable(next.write_number) && (next.to, next.term) == (to, term) && matches!(next.body, RaftBody::AppendAccepted { index: later } if later >= index));
                if is_superseded {
                    continue;
                }
                let header =
                    CompactHeader { kind: CompactKind::Acknowledgement, term, index, commit: 0 };
                env.execute_effects(output);
                output.send_compact(to, header, raft.get_log(), 0..0);
            } else if gate.may_release_vote(raft, &body) {
                env.send(to, Message::Raft { term, body });
            }
        }
    }

    fn start_archive_batch(&mut self, env: &mut Environment, raft: &RaftAdapter) {
        let log = raft.get_log();
        let (archived_index, commit) = (log.archived_index, log.hard_state.commit);
        let batch_bytes = env.options.archive_batch_bytes;
        let is_due = self.checkpoint_index.is_some()
            || log.get_end_offset(commit) - log.get_end_offset(archived_index) >= batch_bytes;
        if is_due && !self.is_archiving && self.may_extend_archive(raft) {
            self.is_archiving = true;
            let max_bytes = batch_bytes * MAX_BATCH_FACTOR;
            let entries = log.iterate_entries(archived_index + 1, commit, max_bytes).collect();
            env.push_effect(Effect::ArchiveBatch(entries));
        }
    }
}
