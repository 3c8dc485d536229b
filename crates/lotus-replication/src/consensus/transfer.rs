//! Copying a range of a peer's archive into the local one, for a catch-up or a backfill.
//!
//! Archived entries are committed, so they can come from any replica on any link. A transfer first
//! stores the source's newest snapshot within its range, and then the entries from that snapshot's
//! index on. What it skips remains a gap. A replica runs one transfer at a time, with one request
//! outstanding, and tries its peers in turn.

use bytes::Bytes;
use lotus_journal::{ArchiveEnd, DiskLevel};
use lotus_runtime::Time;

use super::catch_up::CatchUp;
use super::{Consensus, Effect};
use crate::chunk::{ArchiveQuery, ArchiveUpdate, Chunk, ChunkContent, EncodedEntries};
use crate::message::{ChunkHeader, Message};
use crate::options::TICKS_PER_TIMEOUT;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

/// Bounds the memory of one answer. A chunk of the default size has ten pieces.
const MAX_PIECE_COUNT: usize = 1024;
/// The reads for one peer: its current request, and one that it has abandoned.
const MAX_READS_PER_PEER: usize = 2;

pub(super) enum Purpose {
    CatchUp(CatchUp),
    /// Fills a gap that ends at `last_index`.
    Backfill {
        last_index: u64,
    },
}

struct Request {
    nonce: u64,
    query: ArchiveQuery,
    pieces: Vec<Bytes>,
    /// The ticks since the request was sent or a piece arrived.
    silent_ticks: u32,
}

pub(super) struct Transfer {
    pub purpose: Purpose,
    pub source: NodeId,
    /// The next entry to request.
    pub next_index: u64,
    /// Whether a snapshot may still replace entries from `next_index` on.
    pub may_skip: bool,
    /// The index and the next offset of the snapshot that is being received.
    snapshot: Option<(u64, u64)>,
    request: Option<Request>,
    /// The sources tried since the last chunk.
    failed_sources: NodeSet,
    leader: Option<NodeId>,
}

impl Consensus {
    /// Returns the best source outside `failed_sources`. A standby is preferred, to keep the reads
    /// away from the disk of `leader`. A peer that has reported no readiness may run no replica,
    /// and then costs a timeout.
    fn select_source(&self, leader: Option<NodeId>, failed_sources: NodeSet) -> Option<NodeId> {
        let peers = self.peers.iter().filter(|peer| !failed_sources.contains(peer.node));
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

    /// Replaces any running transfer.
    pub(super) fn start_transfer(
        &mut self,
        purpose: Purpose,
        next_index: u64,
        leader: Option<NodeId>,
    ) {
        let failed_sources = NodeSet::default();
        self.transfer = self.select_source(leader, failed_sources).map(|source| Transfer {
            purpose,
            source,
            next_index,
            may_skip: true,
            snapshot: None,
            request: None,
            failed_sources,
            leader,
        });
    }

    /// Sends the next request, or ends the transfer if it is complete.
    pub(super) fn advance_transfer(&mut self) {
        self.start_due_backfill();
        let Some(transfer @ Transfer { request: None, .. }) = &self.transfer else { return };
        // A backfill receives one chunk while it stores another. A catch-up awaits each result.
        let (max_pending_count, max_disk_level) = match transfer.purpose {
            Purpose::CatchUp(_) => (0, DiskLevel::Critical),
            Purpose::Backfill { .. } => (1, DiskLevel::Low),
        };
        if self.pending_update_count > max_pending_count
            || self.persistence.disk_level > max_disk_level
        {
            return;
        }
        let query = match (transfer.snapshot, &transfer.purpose) {
            (Some((index, offset)), _) => Some(ArchiveQuery::Snapshot { index, offset }),
            (None, Purpose::CatchUp(_)) => self.create_catch_up_query(),
            (None, &Purpose::Backfill { last_index }) => {
                let Transfer { next_index: first_index, may_skip, .. } = *transfer;
                (first_index <= last_index).then_some(ArchiveQuery::Entries {
                    first_index,
                    last_index,
                    may_skip,
                })
            }
        };
        let (Some(query), Some(transfer)) = (query, &mut self.transfer) else {
            return self.complete_transfer();
        };
        self.last_nonce = self.last_nonce.wrapping_add(1);
        let (nonce, source) = (self.last_nonce, transfer.source);
        transfer.request = Some(Request { nonce, query, pieces: Vec::new(), silent_ticks: 0 });
        self.send(source, Message::ArchiveRequest { nonce, query });
    }

    fn complete_transfer(&mut self) {
        if self.is_catching_up() && !self.is_leader() {
            self.broadcast(&Message::Resync);
        }
        self.transfer = None;
    }

    /// Turns to the next source, or ends the transfer if it has tried them all.
    fn leave_source(&mut self) {
        if self.has_reached_catch_up_target() {
            return self.complete_transfer();
        }
        let Some(mut transfer) = self.transfer.take() else { return };
        transfer.failed_sources = transfer.failed_sources | transfer.source.into();
        if (self.get_peer_nodes() - transfer.failed_sources).is_empty()
            && let Purpose::CatchUp(catch_up) = &mut transfer.purpose
            && self.abandon_unconfirmed_tail(catch_up)
        {
            transfer.failed_sources = NodeSet::default();
        }
        if let Some(source) = self.select_source(transfer.leader, transfer.failed_sources) {
            self.transfer = Some(Transfer { source, snapshot: None, request: None, ..transfer });
        }
    }

    pub(super) fn tick_transfer(&mut self) {
        self.tick_backfill();
        let Some(Transfer { source, request: Some(request), .. }) = &mut self.transfer else {
            return;
        };
        request.silent_ticks += 1;
        let (source, is_overdue) = (*source, request.silent_ticks >= 2 * TICKS_PER_TIMEOUT);
        if is_overdue || !self.find_peer(source).is_some_and(|peer| peer.view.is_reachable()) {
            self.leave_source();
        }
    }

    pub(super) fn serve_archive(&mut self, from: NodeId, nonce: u64, query: ArchiveQuery) {
        let log = self.get_log();
        // A gap is filled only from archives, so the peer's next attempt must find these there.
        if let ArchiveQuery::Entries { first_index, last_index, .. } = query
            && last_index < u64::MAX
            && (log.archived_index + 1..=log.hard_state.commit).contains(&first_index)
        {
            self.request_checkpoint();
        }
        if self.is_probing() {
            self.send_chunk(from, nonce, Chunk::default());
        } else if self.chunk_readers.iter().filter(|node| **node == from).count()
            < MAX_READS_PER_PEER
        {
            self.chunk_readers.push(from);
            self.effects.push(Effect::ReadChunk { to: from, nonce, query });
        }
    }

    /// Reports the result of an [`Effect::ReadChunk`].
    pub fn handle_chunk_read(&mut self, to: NodeId, nonce: u64, chunk: Chunk) {
        if let Some(slot) = self.chunk_readers.iter().position(|node| *node == to) {
            self.chunk_readers.swap_remove(slot);
        }
        self.send_chunk(to, nonce, chunk);
    }

    fn send_chunk(&mut self, to: NodeId, nonce: u64, Chunk { content, pieces }: Chunk) {
        let header = ChunkHeader {
            nonce,
            term: self.raft.term,
            first_index: self.backfill.coverage.first_index,
            archived_index: self.get_log().archived_index,
            piece_count: pieces.len(),
            content,
        };
        pieces
            .into_iter()
            .for_each(|payload| self.send(to, Message::ArchivePiece { nonce, payload }));
        self.send(to, Message::ArchiveChunk(header));
    }

    pub(super) fn handle_archive_piece(&mut self, nonce: u64, payload: Bytes) {
        if let Some(Transfer { request: Some(request), .. }) = &mut self.transfer
            && request.nonce == nonce
            && request.pieces.len() < MAX_PIECE_COUNT
        {
            request.pieces.push(payload);
            request.silent_ticks = 0;
        }
    }

    pub(super) fn handle_archive_chunk(&mut self, header: ChunkHeader) {
        let Some(transfer) = &mut self.transfer else { return };
        let Some(Request { query, pieces, .. }) =
            transfer.request.take_if(|request| request.nonce == header.nonce)
        else {
            return;
        };
        if let (ChunkContent::Gap { next }, source) = (header.content, transfer.source) {
            self.handle_source_gap(source, header.term, next);
            return self.leave_source();
        }
        // Pieces are lost if the link changes between them.
        if header.content == ChunkContent::Nothing || pieces.len() != header.piece_count {
            return match query {
                ArchiveQuery::Entries { first_index, .. } if first_index < header.first_index => {
                    self.handle_expired_range(header.first_index)
                }
                _ => self.leave_source(),
            };
        }
        // No entry replaces the snapshot at which the history starts, so every peer is asked for it.
        let start = self.backfill.coverage.first_index;
        let lacks_start_snapshot = start > 1
            && query
                == ArchiveQuery::Entries { first_index: start, last_index: start, may_skip: true }
            && matches!(header.content, ChunkContent::Entries { .. });
        if !lacks_start_snapshot {
            transfer.failed_sources = NodeSet::default();
        }
        if self.is_catching_up() && !self.accept_catch_up_chunk(&header) {
            return;
        }
        let Some(transfer) = &mut self.transfer else { return };
        let update = match header.content {
            ChunkContent::Nothing | ChunkContent::Gap { .. } => unreachable!("handled above"),
            ChunkContent::Snapshot(part) => {
                let offset = pieces.iter().fold(part.offset, |sum, piece| sum + piece.len() as u64);
                transfer.snapshot = (offset < part.body.length).then_some((part.index, offset));
                if transfer.snapshot.is_none() {
                    (transfer.next_index, transfer.may_skip) = (part.index, false);
                }
                ArchiveUpdate::Snapshot(part, pieces)
            }
            ChunkContent::Entries { first_index, last_index } => {
                let entries = EncodedEntries { first_index, max_term: header.term, pieces };
                if let Purpose::CatchUp(_) = transfer.purpose {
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
            self.leave_source();
        }
        self.update_archive(update);
    }

    /// Skips the entries that the source has removed. Retention is a policy of the whole group,
    /// so what has expired on one replica has expired on all.
    fn handle_expired_range(&mut self, first_index: u64) {
        if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), snapshot, .. }) =
            &mut self.transfer
        {
            catch_up.first_retained_index = first_index;
            *snapshot = Some((first_index, 0));
        } else {
            self.transfer = None;
            // An archive cannot start after its end, so the next attempt needs a longer one.
            if self.get_log().archived_index < first_index {
                self.request_checkpoint();
            }
            self.update_archive(ArchiveUpdate::SetFirstIndex(first_index));
        }
    }

    fn update_archive(&mut self, update: ArchiveUpdate) {
        let priority = match self.get_catch_up() {
            Some(CatchUp { is_urgent: true, .. }) => Priority::Urgent,
            Some(_) => Priority::CatchUp,
            None => Priority::Backfill,
        };
        self.pending_update_count += 1;
        self.effects.push(Effect::UpdateArchive { update, priority });
    }

    /// Reports that an [`Effect::UpdateArchive`] has ended and that the archive ends at `last`.
    pub fn handle_archive_updated(&mut self, now: Time, last: ArchiveEnd, is_complete: bool) {
        self.now = now;
        self.pending_update_count -= 1;
        self.adopt_archive_end(last);
        if !is_complete {
            self.transfer = None;
        }
    }
}

/// How an [`Effect::UpdateArchive`] is paced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Not at all: the group cannot commit without this replica.
    Urgent,
    /// At the node's transfer rate.
    CatchUp,
    /// At what the catch-ups leave of that rate.
    Backfill,
}
