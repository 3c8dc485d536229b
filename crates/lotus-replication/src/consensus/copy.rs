//! Recovery clause 4: copying a peer's log when there is no leader to catch up from.
//!
//! The copy overwrites uncommitted entries without a leader's authority, so every chunk is checked
//! against the current log, and a truncation raises the term to fence any leader that this replica
//! has acknowledged the truncated entries to. One chunk is outstanding at a time. Its request does not
//! wait for the write of the previous one, because only the durable log counts towards the floor.

use lotus_journal::LogPosition;
use lotus_types::NodeId;

use super::core::Core;
use super::lineage::record_sent;
use super::transfer::Transfers;
use crate::message::{CopyChunk, Message};
use crate::options::TICKS_PER_TIMEOUT;

struct LogCopy {
    source: NodeId,
    /// The position in this log that is expected to match the source's.
    previous: LogPosition,
    /// The ticks since the outstanding request was sent, if there is one.
    request_ticks: Option<u32>,
}

#[derive(Default)]
pub(super) struct Copier {
    copy: Option<LogCopy>,
}

impl Copier {
    pub fn cancel(&mut self) {
        self.copy = None;
    }

    fn get_copy_mut(&mut self) -> Option<&mut LogCopy> {
        self.copy.as_mut()
    }

    pub fn advance_copy(&mut self, core: &mut Core, transfers: &Transfers) {
        let needs_copy = needs_copy(core, transfers);
        let previous = core.raft.get_log().get_last_position();
        let Some(floor) = core.gate.get_floor().filter(|_| needs_copy) else {
            self.copy = None;
            return;
        };
        let new_copy = LogCopy { source: floor.holder, previous, request_ticks: None };
        let copy = self.copy.get_or_insert(new_copy);
        let has_capacity = core.persistence.is_state_durable(&core.raft)
            || !core.persistence.is_backlogged(&core.env, &core.raft);
        if copy.request_ticks.is_none() && has_capacity {
            copy.request_ticks = Some(0);
            let (source, previous) = (copy.source, copy.previous);
            let (nonce, floor) = (floor.nonce, floor.position);
            core.env.send(source, Message::CopyRequest { nonce, floor, previous });
        }
    }

    pub fn tick_copy(&mut self, core: &Core) {
        let Some(LogCopy { source, request_ticks: Some(ticks), .. }) = self.get_copy_mut() else {
            return;
        };
        *ticks += 1;
        if *ticks >= TICKS_PER_TIMEOUT {
            let source = core.peers.get_next_peer(*source);
            let previous = core.raft.get_log().get_last_position();
            *self.get_copy_mut().expect("matched above") =
                LogCopy { source, previous, request_ticks: None };
        }
    }

    /// Makes the copy repeat its request if that was sent on an old link to `node`.
    pub fn cancel_copy_request(&mut self, core: &Core, node: NodeId) {
        let is_connected = core.peers.find_peer(node).is_some_and(|peer| peer.view.link.is_some());
        if let Some(copy) = self.get_copy_mut().filter(|copy| copy.source == node && is_connected) {
            copy.request_ticks = None;
        }
    }

    /// Applies a chunk. An unusable one is ignored, and the request then times out.
    pub fn handle_copy_chunk(
        &mut self,
        core: &mut Core,
        transfers: &Transfers,
        from: NodeId,
        chunk: CopyChunk,
    ) {
        let is_current_round =
            core.gate.get_floor().is_some_and(|floor| floor.nonce == chunk.nonce);
        let is_requested = needs_copy(core, transfers)
            && is_current_round
            && self.get_copy_mut().is_some_and(|c| c.source == from && c.request_ticks.is_some());
        let log = core.raft.get_log();
        if !is_requested || chunk.source_last <= log.get_last_position() {
            return;
        }
        let commit = log.get_position(log.hard_state.commit);
        let is_match = log.contains_position(chunk.previous);
        let next_previous = if is_match {
            append_copied_entries(core, chunk)
        } else {
            let earlier = log.find_possible_match(chunk.previous);
            earlier.filter(|earlier| earlier.index >= commit.index)
        };
        if let (Some(previous), Some(copy)) = (next_previous, self.get_copy_mut()) {
            (copy.previous, copy.request_ticks) = (previous, None);
        }
    }
}

/// Returns whether a voter's log is below the floor and no leader or archive is filling it.
fn needs_copy(core: &Core, transfers: &Transfers) -> bool {
    let last = core.raft.get_log().get_last_position();
    core.gate.get_floor().is_some_and(|floor| floor.is_voter && last < floor.position)
        && core.raft.get_leader().is_none()
        && core.election.is_leader_silent()
        && !transfers.is_catching_up()
}

/// Answers a copy request, unless this log does not reach `floor`.
pub fn serve_copy(
    core: &mut Core,
    from: NodeId,
    nonce: u64,
    floor: LogPosition,
    previous: LogPosition,
) {
    let source_last = core.raft.get_log().get_last_position();
    if source_last < floor {
        return;
    }
    if core.raft.is_leader() {
        record_sent(core, from, source_last);
    }
    let log = core.raft.get_log();
    let message = match log.find_possible_match(previous) {
        Some(previous) => {
            let max_bytes = core.env.options.max_message_bytes;
            let entries = log.iterate_entries(previous.index + 1, u64::MAX - 1, max_bytes);
            let entries = entries.collect();
            Message::CopyChunk(CopyChunk { nonce, source_last, previous, entries })
        }
        None => Message::Behind { base_index: log.get_base().index, is_urgent: true },
    };
    core.env.send(from, message);
}

/// Writes the entries that differ. Returns the last position of the chunk, or `None` if it is
/// empty or conflicts with a committed entry.
fn append_copied_entries(core: &mut Core, chunk: CopyChunk) -> Option<LogPosition> {
    let last_index = chunk.entries.last()?.index;
    let log = core.raft.get_log();
    let mut entries = chunk.entries.into_iter().peekable();
    while entries.next_if(|entry| log.get_term(entry.index) == Some(entry.term)).is_some() {}
    if let Some(first) = entries.peek() {
        if first.index <= log.hard_state.commit {
            return None;
        }
        let is_conflict = log.get_term(first.index).is_some_and(|term| term != first.term);
        let term = core.raft.get_term() + u64::from(is_conflict);
        core.become_follower(term.max(chunk.source_last.term));
        core.raft.append_entries(entries);
    }
    core.collect_raft_output();
    Some(core.raft.get_log().get_position(last_index))
}
