//! Copying a range of a peer's archive into the local one, for a catch-up or a backfill.
//!
//! Archived entries are committed, so they can come from any replica on any link. A transfer first
//! stores the source's newest snapshot within its range, and then the entries from that snapshot's
//! index on. What it skips remains a gap. A replica runs one transfer at a time, with one request
//! outstanding, and tries its peers in turn.

mod catch_up;
mod commit_check;
mod expiry;
mod gap_fill;
mod tail;
mod unreached_snapshots;

use std::collections::VecDeque;

use bytes::Bytes;
use lotus_journal::{ArchiveEnd, DiskLevel, get_fork_count};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::Effect;
use super::backfill::Backfill;
use super::core::Core;
use super::lineage;
use super::loss::Loss;
use crate::chunk::{ArchiveQuery, ArchiveUpdate, Chunk, ChunkContent, EncodedEntries};
use crate::message::{ChunkHeader, Message};
use crate::options::TICKS_PER_TIMEOUT;
use crate::{Readiness, TermStart};

use self::catch_up::CatchUp;
use self::gap_fill::GapFill;
use self::unreached_snapshots::UnreachedSnapshots;

/// Bounds the memory of one answer. A chunk of the default size has ten pieces.
const MAX_PIECE_COUNT: usize = 1024;
/// The reads for one peer: its current request, and one that it has abandoned.
const MAX_READS_PER_PEER: usize = 2;
/// The ticks without a message after which a request is abandoned.
const SILENCE_TIMEOUT_TICKS: u32 = 2 * TICKS_PER_TIMEOUT;
/// The ticks for which a source may report that it is still reading, because its disk may hang.
/// The limit doubles with each expiry in a transfer, at most [`MAX_READ_EXPONENT`] times.
const READ_TIMEOUT_TICKS: u32 = 16 * TICKS_PER_TIMEOUT;
const MAX_READ_EXPONENT: u32 = 8;

enum Purpose {
    CatchUp(CatchUp),
    Backfill(GapFill),
}

struct Request {
    nonce: u64,
    query: ArchiveQuery,
    pieces: Vec<Bytes>,
    /// The ticks since the request was sent or a message for it arrived.
    silent_ticks: u32,
    /// The ticks for which the source has reported that it is still reading.
    read_ticks: u32,
}

/// A `ReadChunk` effect that has not ended.
struct PendingRead {
    node: NodeId,
    nonce: u64,
    tick_count: u32,
}

struct Transfer {
    purpose: Purpose,
    source: NodeId,
    /// The next entry to request.
    next_index: u64,
    /// The first entry that `source` lacks, while it is asked for later ones and has sent none.
    first_skipped_index: Option<u64>,
    /// Whether a snapshot may still replace entries from `next_index` on.
    may_skip: bool,
    /// The index and the next offset of the snapshot that is being received.
    snapshot: Option<(u64, u64)>,
    /// The index of the last snapshot that has been received completely.
    received_snapshot_index: Option<u64>,
    request: Option<Request>,
    /// The sources tried since the last chunk.
    failed_sources: NodeSet,
    leader: Option<NodeId>,
}

/// The transfers that this replica receives and serves.
#[derive(Default)]
pub(super) struct Transfers {
    pub backfill: Backfill,
    /// The term starts that the node knows of, in ascending order.
    pub term_starts: Vec<TermStart>,
    transfer: Option<Transfer>,
    /// The `UpdateArchive` effects that have not ended. Each that can extend the archive has the
    /// term in which its entries were received.
    pending_updates: VecDeque<Option<u64>>,
    /// The highest index that one of those has had.
    max_appended_index: u64,
    unreached_snapshots: UnreachedSnapshots,
    pending_reads: Vec<PendingRead>,
    /// The reads that have exceeded their limit since a transfer last completed.
    read_timeout_count: u32,
}

impl Transfers {
    pub fn is_running(&self) -> bool {
        self.transfer.is_some()
    }

    /// Returns the index up to which a pending update may archive entries that the log has not had.
    pub fn find_bypassed_index(&self) -> Option<u64> {
        self.pending_updates.iter().any(Option::is_some).then_some(self.max_appended_index)
    }

    pub fn has_pending_update(&self) -> bool {
        !self.pending_updates.is_empty()
    }

    /// Returns whether the archive lets this replica handle Raft messages and campaign in `term`.
    pub fn may_join_term(&self, core: &Core, term: u64) -> bool {
        !self.has_append_before_override(term) && !self.has_snapshot_before_override(core, term)
    }

    /// Returns whether entries from before the override of `term` can still reach the archive. That
    /// override has not seen them, and would reuse their indexes with this replica's help.
    fn has_append_before_override(&self, term: u64) -> bool {
        let mut append_terms = self.pending_updates.iter().flatten();
        append_terms.any(|&append_term| get_fork_count(append_term) < get_fork_count(term))
    }

    /// Makes the restarted replica await the updates of `old`, whose jobs outlive their process.
    pub fn await_updates(&mut self, core: &mut Core, old: &Self) {
        self.max_appended_index = old.max_appended_index;
        self.unreached_snapshots = old.unreached_snapshots;
        self.unreached_snapshots.remaining_update_count = 0;
        if old.has_pending_update() {
            self.pending_updates.push_back(old.pending_updates.iter().flatten().copied().min());
            let (update, priority) = (ArchiveUpdate::Barrier, Priority::Urgent);
            core.env.push_effect(Effect::UpdateArchive { update, priority });
        }
    }

    pub fn get_source(&self) -> Option<NodeId> {
        self.transfer.as_ref().map(|transfer| transfer.source)
    }

    pub fn cancel(&mut self) {
        self.transfer = None;
    }

    /// Replaces any running transfer.
    fn start_transfer(
        &mut self,
        core: &Core,
        purpose: Purpose,
        next_index: u64,
        leader: Option<NodeId>,
    ) {
        let failed_sources = NodeSet::default();
        self.transfer = select_source(core, leader, failed_sources).map(|source| Transfer {
            purpose,
            source,
            next_index,
            first_skipped_index: None,
            may_skip: true,
            snapshot: None,
            received_snapshot_index: None,
            request: None,
            failed_sources,
            leader,
        });
    }

    fn start_due_backfill(&mut self, core: &mut Core) {
        if self.transfer.is_none()
            && !self.has_pending_update()
            && let Some(gap) = self.backfill.take_due_gap()
        {
            if let Some(boundary) =
                self.backfill.retention_boundary.filter(|index| index > gap.start())
            {
                return self.expire_gap(core, *gap.end(), boundary);
            }
            let purpose = Purpose::Backfill(GapFill::new(*gap.end()));
            self.start_transfer(core, purpose, *gap.start(), core.raft.get_leader());
        }
    }

    /// Returns whether the archive has neither the first entry nor a snapshot from which to replay.
    fn lacks_any_state(&self) -> bool {
        let first_index = self.backfill.get_coverage().first_index;
        first_index > 1 && self.backfill.snapshots.last() < Some(&first_index)
    }

    /// Sends the next request, or ends the transfer if it is complete.
    pub fn advance_transfer(&mut self, core: &mut Core) {
        self.store_lost_gaps(core);
        self.start_due_backfill(core);
        let Some(transfer @ Transfer { request: None, .. }) = &self.transfer else { return };
        // A transfer normally receives one chunk while it stores another.
        let (max_pending_count, max_disk_level) = match transfer.purpose {
            Purpose::CatchUp(_) => (usize::from(self.may_request_ahead(core)), DiskLevel::Critical),
            // Only a replica with a state can remove its expired entries, and so free its disk.
            Purpose::Backfill(_) if self.lacks_any_state() => (1, DiskLevel::Full),
            Purpose::Backfill(_) => (1, DiskLevel::Low),
        };
        if self.pending_updates.len() > max_pending_count
            || core.persistence.get_disk_level() > max_disk_level
            || (self.is_catching_up() && !core.persistence.may_extend_archive(&core.raft))
        {
            return;
        }
        let check_query = self.create_commit_query(core);
        let query = match (transfer.snapshot, &transfer.purpose) {
            _ if check_query.is_some() => check_query,
            (Some((index, offset)), _) => Some(ArchiveQuery::Snapshot { index, offset }),
            (None, Purpose::CatchUp(_)) => self.create_catch_up_query(core),
            (None, &Purpose::Backfill(GapFill { last_index, .. })) => {
                let Transfer { next_index: first_index, may_skip, .. } = *transfer;
                // A skip beyond the gap asks for any later snapshot.
                let last_index =
                    if may_skip && first_index > last_index { u64::MAX } else { last_index };
                (first_index <= last_index).then_some(ArchiveQuery::Entries {
                    first_index,
                    last_index,
                    may_skip,
                })
            }
        };
        let (Some(query), Some(transfer)) = (query, &mut self.transfer) else {
            return self.complete_transfer(core);
        };
        if check_query.is_some() {
            transfer.source = core.raft.get_leader().or(transfer.leader).unwrap_or(transfer.source);
            transfer.snapshot = None;
        }
        let (nonce, source) = (core.env.create_nonce(), transfer.source);
        transfer.request =
            Some(Request { nonce, query, pieces: Vec::new(), silent_ticks: 0, read_ticks: 0 });
        core.env.send(source, Message::ArchiveRequest { nonce, query });
    }

    fn complete_transfer(&mut self, core: &mut Core) {
        if self.is_catching_up() && !core.raft.is_leader() {
            core.peers.broadcast(&mut core.env, &Message::Resync);
        }
        (self.transfer, self.read_timeout_count) = (None, 0);
    }

    /// Turns to the next source, or ends the transfer if it has tried them all.
    fn leave_source(&mut self, core: &mut Core) {
        if self.has_reached_catch_up_target(core) {
            return self.complete_transfer(core);
        }
        // No other source can complete the check. The leader starts the next catch-up.
        if self.create_commit_query(core).is_some() {
            return self.cancel();
        }
        let Some(mut transfer) = self.transfer.take() else { return };
        transfer.failed_sources = transfer.failed_sources | transfer.source.into();
        if let Some(index) = transfer.first_skipped_index.take() {
            (transfer.next_index, transfer.may_skip) = (index, true);
        }
        if (core.peers.get_peer_nodes() - transfer.failed_sources).is_empty()
            && let Purpose::CatchUp(catch_up) = &mut transfer.purpose
            && catch_up.tail.handle_failed_round(core)
        {
            transfer.failed_sources = NodeSet::default();
        }
        if let Some(source) = select_source(core, transfer.leader, transfer.failed_sources) {
            self.transfer = Some(Transfer { source, snapshot: None, request: None, ..transfer });
        } else if let Purpose::Backfill(gap_fill) = transfer.purpose {
            self.handle_unfilled_gap(transfer.next_index, gap_fill);
        }
    }

    pub fn tick_transfer(&mut self, core: &mut Core) {
        self.backfill.tick_backfill();
        self.discard_unreached_snapshots(core, core.raft.get_term());
        if core.persistence.get_disk_level() == DiskLevel::Full {
            core.peers.broadcast(&mut core.env, &Message::RetentionBoundaryRequest);
        }
        for PendingRead { node, nonce, tick_count } in &mut self.pending_reads {
            *tick_count = tick_count.saturating_add(1);
            if *tick_count > 1 && core.peers.own_readiness != Readiness::Stalled {
                core.env.send(*node, Message::ReadPending { nonce: *nonce });
            }
        }
        let Some(Transfer { source, request: Some(request), .. }) = &mut self.transfer else {
            return;
        };
        request.silent_ticks += 1;
        let (source, is_overdue) = (*source, request.silent_ticks >= SILENCE_TIMEOUT_TICKS);
        if is_overdue || !core.peers.find_peer(source).is_some_and(|peer| peer.view.is_reachable())
        {
            self.leave_source(core);
        }
    }

    pub fn serve_archive(
        &mut self,
        core: &mut Core,
        from: NodeId,
        nonce: u64,
        query: ArchiveQuery,
    ) {
        let log = core.raft.get_log();
        // A peer that cannot skip these entries gets them only from an archive.
        if let ArchiveQuery::Entries { first_index, last_index, may_skip } = query
            && (last_index < u64::MAX || !may_skip)
            && (log.archived_index + 1..=log.hard_state.commit).contains(&first_index)
        {
            core.persistence.request_checkpoint(&core.raft);
        }
        if core.gate.is_probing() {
            self.send_chunk(core, from, nonce, Chunk::default());
        } else if self.pending_reads.iter().filter(|read| read.node == from).count()
            < MAX_READS_PER_PEER
        {
            self.pending_reads.push(PendingRead { node: from, nonce, tick_count: 0 });
            core.env.push_effect(Effect::ReadChunk { to: from, nonce, query });
        }
    }

    /// Reports the result of an [`Effect::ReadChunk`].
    pub fn handle_chunk_read(&mut self, core: &mut Core, to: NodeId, nonce: u64, chunk: Chunk) {
        self.pending_reads.retain(|read| (read.node, read.nonce) != (to, nonce));
        self.send_chunk(core, to, nonce, chunk);
    }

    fn send_chunk(
        &self,
        core: &mut Core,
        to: NodeId,
        nonce: u64,
        Chunk { content, terms, pieces }: Chunk,
    ) {
        // A requested snapshot and the header's first index may be of a discarded history.
        if self.has_snapshot_before_override(core, core.raft.get_term()) {
            return;
        }
        let lacking_nodes = match content {
            ChunkContent::Gap { next } => self.backfill.find_lacking_nodes(next.index - 1),
            _ => NodeSet::default(),
        };
        let header = ChunkHeader {
            lacking_nodes,
            nonce,
            term: core.raft.get_term(),
            commit: core.raft.get_log().get_commit_position(),
            first_index: self.backfill.get_coverage().first_index,
            retention_boundary: self.get_retention_boundary(core),
            archived_index: core.raft.get_log().archived_index,
            terms,
            piece_count: pieces.len(),
            content,
        };
        if matches!(content, ChunkContent::Entries { .. }) {
            lineage::send_held_ids(core, to);
        }
        for (index, payload) in pieces.into_iter().enumerate() {
            core.env.send(to, Message::ArchivePiece { nonce, index, payload });
        }
        core.env.send(to, Message::ArchiveChunk(header));
    }

    pub fn handle_read_pending(&mut self, nonce: u64) {
        let max_ticks = READ_TIMEOUT_TICKS << self.read_timeout_count.min(MAX_READ_EXPONENT);
        if let Some(Transfer { request: Some(request), .. }) = &mut self.transfer
            && request.nonce == nonce
            && request.read_ticks < max_ticks
        {
            request.read_ticks += std::mem::take(&mut request.silent_ticks);
            if request.read_ticks >= max_ticks {
                request.read_ticks = u32::MAX;
                self.read_timeout_count += 1;
            }
        }
    }

    /// Drops any but the next piece, so that the chunk is incomplete and is requested again.
    pub fn handle_archive_piece(&mut self, nonce: u64, index: usize, payload: Bytes) {
        if let Some(Transfer { request: Some(request), .. }) = &mut self.transfer
            && request.nonce == nonce
            && request.pieces.len() == index
            && index < MAX_PIECE_COUNT
        {
            request.pieces.push(payload);
            request.silent_ticks = 0;
        }
    }

    pub fn handle_archive_chunk(&mut self, core: &mut Core, loss: &mut Loss, header: ChunkHeader) {
        let is_later_fork = self.has_snapshot_before_override(core, header.commit.term);
        let may_be_diverged = self.may_source_be_diverged(core, header.commit);
        let Some(transfer) = &mut self.transfer else { return };
        let Some(Request { query, pieces, .. }) =
            transfer.request.take_if(|request| request.nonce == header.nonce)
        else {
            return;
        };
        if may_be_diverged {
            return self.leave_source(core);
        } else if is_later_fork {
            self.cancel();
            return self.discard_unreached_snapshots(core, header.commit.term);
        }
        // Every other query of a catch-up is unbounded.
        if let (Purpose::CatchUp(_), ArchiveQuery::Entries { first_index, last_index, .. }) =
            (&transfer.purpose, query)
            && first_index == last_index
        {
            return self.handle_commit_answer(core, loss, first_index, &header, pieces);
        }
        let is_removed = matches!(query, ArchiveQuery::Entries { first_index, .. } if first_index < header.first_index);
        match (&transfer.purpose, header.content, is_removed) {
            (Purpose::CatchUp(_), ChunkContent::Gap { next }, _) => {
                if self.continue_after_snapshot(core, next.index)
                    || self.skip_start_snapshot(core, query)
                {
                    return;
                }
                return self.handle_source_gap(core, &header, next);
            }
            (Purpose::CatchUp(_), ChunkContent::Nothing, true) => {
                return self.handle_source_start(core, &header);
            }
            (Purpose::CatchUp(_), ChunkContent::Nothing, false) => {
                if !self.skip_start_snapshot(core, query) {
                    self.leave_source(core);
                }
                return;
            }
            // The source has no later snapshot either.
            (Purpose::CatchUp(_), ChunkContent::Entries { .. }, _)
                if transfer.first_skipped_index.is_some() =>
            {
                return self.leave_source(core);
            }
            (Purpose::Backfill(fill), ChunkContent::Gap { next }, false)
                if (transfer.next_index + 1..=fill.last_index).contains(&next.index) =>
            {
                return transfer.skip_entries(next.index);
            }
            (Purpose::Backfill(fill), ChunkContent::Entries { first_index, .. }, _)
                if first_index > fill.last_index =>
            {
                return self.leave_source(core);
            }
            (Purpose::Backfill(_), ChunkContent::Gap { .. }, _)
            | (Purpose::Backfill(_), ChunkContent::Nothing, true) => {
                return self.handle_absent_range(core, &header);
            }
            _ => {}
        }
        // Pieces are lost if the link changes between them.
        if header.content == ChunkContent::Nothing || pieces.len() != header.piece_count {
            return self.leave_source(core);
        }
        // No entry replaces the snapshot at which the history starts, so every peer is asked for it.
        let start = self.backfill.get_coverage().first_index;
        let lacks_start_snapshot = start > 1
            && query
                == ArchiveQuery::Entries { first_index: start, last_index: start, may_skip: true }
            && matches!(header.content, ChunkContent::Entries { .. });
        // Only a whole snapshot replaces the skipped entries.
        let first_skipped_index = transfer.first_skipped_index;
        if !lacks_start_snapshot {
            (transfer.failed_sources, transfer.first_skipped_index) = (NodeSet::default(), None);
        }
        if self.is_catching_up() && !self.accept_catch_up_chunk(core, &header) {
            return;
        }
        let Some(transfer) = &mut self.transfer else { return };
        let mut live_percent = 0;
        let update = match header.content {
            ChunkContent::Nothing | ChunkContent::Gap { .. } => unreachable!("handled above"),
            ChunkContent::Snapshot(part) => {
                let offset = pieces.iter().fold(part.offset, |sum, piece| sum + piece.len() as u64);
                transfer.snapshot = (offset < part.body.length).then_some((part.index, offset));
                if transfer.snapshot.is_some() {
                    transfer.first_skipped_index = first_skipped_index;
                } else {
                    (transfer.next_index, transfer.may_skip) = (part.index, false);
                    transfer.received_snapshot_index = Some(part.index);
                    self.unreached_snapshots.record_received_snapshot(
                        core,
                        part.index,
                        header.commit.term,
                    );
                }
                ArchiveUpdate::Snapshot(part, pieces)
            }
            ChunkContent::Entries { first_index, last_index } => {
                let entries = EncodedEntries { first_index, max_term: header.term, pieces };
                if let Purpose::CatchUp(catch_up) = &mut transfer.purpose {
                    live_percent =
                        catch_up.take_live_percent(last_index.saturating_sub(first_index) + 1);
                    transfer.next_index = last_index + 1;
                    self.max_appended_index = self.max_appended_index.max(last_index);
                    lineage::prepare_catch_up_append(core, &entries);
                    ArchiveUpdate::Append(entries)
                } else {
                    (transfer.next_index, transfer.may_skip) = (last_index + 1, false);
                    let is_snapshot_absent =
                        matches!(query, ArchiveQuery::Entries { may_skip: true, .. });
                    ArchiveUpdate::FillGap { entries, is_snapshot_absent }
                }
            }
        };
        if lacks_start_snapshot {
            (transfer.next_index, transfer.may_skip) = (start, true);
            self.handle_absent_range(core, &header);
        }
        self.push_update(core, update, live_percent);
    }

    fn update_archive(&mut self, core: &mut Core, update: ArchiveUpdate) {
        self.push_update(core, update, 0);
    }

    fn push_update(&mut self, core: &mut Core, update: ArchiveUpdate, live_percent: u8) {
        let priority = match self.get_catch_up() {
            Some(CatchUp { is_urgent: true, .. }) => Priority::Urgent,
            Some(_) => Priority::CatchUp { live_percent },
            None => Priority::Backfill,
        };
        let is_append = matches!(update, ArchiveUpdate::Append(_));
        self.pending_updates.push_back(is_append.then_some(core.raft.get_term()));
        core.env.push_effect(Effect::UpdateArchive { update, priority });
    }

    /// Reports that an [`Effect::UpdateArchive`] has ended and that the archive ends at `last`.
    pub fn handle_archive_updated(&mut self, core: &mut Core, last: ArchiveEnd, is_complete: bool) {
        if self.is_catching_up() && core.peers.is_voter() {
            self.backfill.record_catch_up(core.raft.get_log().archived_index + 1);
        }
        core.adopt_archive_end(last);
        self.pending_updates.pop_front().expect("an update is pending");
        self.unreached_snapshots.handle_update_end(is_complete);
        if !is_complete {
            self.transfer = None;
        }
    }
}

/// Returns the best source outside `failed_sources`. A standby is preferred, to keep the reads
/// away from the disk of `leader`. A peer that has reported no readiness may run no replica,
/// and then costs a timeout.
fn select_source(core: &Core, leader: Option<NodeId>, failed_sources: NodeSet) -> Option<NodeId> {
    let peers = core.peers.iter().filter(|peer| !failed_sources.contains(peer.node));
    let source = peers.min_by_key(|peer| {
        // Two replicas that lack the same snapshot would otherwise ask each other forever.
        let is_healthy = peer.is_healthy_source();
        (
            !peer.view.is_reachable(),
            !is_healthy,
            is_healthy == (Some(peer.node) == leader),
            !peer.is_available(),
        )
    });
    source.map(|peer| peer.node)
}

/// How an [`Effect::UpdateArchive`] is paced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Not at all: the group cannot commit without this replica.
    Urgent,
    /// At the node's transfer rate, apart from the share that replaces live traffic.
    CatchUp { live_percent: u8 },
    /// At what the catch-ups leave of that rate.
    Backfill,
}
