//! Catching up from a peer's archive, for a replica whose log ends before a peer's memory starts.
//!
//! Archived entries are committed, so they can come from any voter, on any link, and go straight
//! into the local archive. One chunk is in transit or being stored at a time.
//!
//! Raft assumes that a replica which knows of a commit has reached the term of the leader that
//! made it; otherwise a deposed leader would take the replica's commit index as an acknowledgement
//! of its own entries. So each chunk carries the source's term, which the receiver adopts first,
//! and a source serves nothing until its own probe round has given it a current term.

use bytes::Bytes;
use lotus_journal::LogPosition;
use lotus_runtime::Time;

use super::{Consensus, Effect, EncodedChunk};
use crate::NodeId;
use crate::replica::Readiness;
use crate::replica::message::Message;
use crate::replica::options::TICKS_PER_TIMEOUT;
use crate::replica::planted_bug::is_planted;

pub(super) struct CatchUp {
    pub source: NodeId,
    /// The index that the archive must reach for the peer's memory to suffice.
    target_index: u64,
    /// The end of the source's archive. Copying up to it leaves the least for the shared log.
    source_index: u64,
    /// Whether the group cannot commit without this replica.
    is_urgent: bool,
    /// The ticks since the outstanding request was sent; `None` while a chunk is being stored.
    request_ticks: Option<u32>,
    /// The sources tried since the last stored chunk.
    failed_source_count: usize,
}

impl Consensus {
    pub(super) fn handle_behind(&mut self, from: NodeId, base_index: u64, is_urgent: bool) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.target_index = base_index;
            catch_up.is_urgent = is_urgent;
        } else if self.is_probing() || self.is_leader() {
            // Probing ends with a `Resync`, and a leader has every committed entry.
        } else if self.get_log().hard_state.commit >= base_index {
            self.send(from, Message::Resync);
        } else {
            // Another standby is preferred, to keep the reads away from the leader's disk.
            let standby = self.peers.iter().find(|peer| {
                peer.node != from && peer.view.is_reachable() && peer.readiness > Readiness::Stalled
            });
            self.catch_up = Some(CatchUp {
                source: standby.map_or(from, |peer| peer.node),
                target_index: base_index,
                source_index: 0,
                is_urgent,
                request_ticks: None,
                failed_source_count: 0,
            });
            self.request_chunk();
        }
    }

    fn request_chunk(&mut self) {
        let previous_index = self.get_log().archived_index;
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.request_ticks = Some(0);
            let source = catch_up.source;
            self.send(source, Message::ArchiveRequest { previous_index });
        }
    }

    /// Ends the catch-up if it has reached its target or has tried every source, and otherwise
    /// turns to the next source.
    fn leave_source(&mut self) {
        let Some(mut catch_up) = self.catch_up.take() else { return };
        catch_up.failed_source_count += 1;
        if self.get_log().archived_index >= catch_up.target_index {
            if !self.is_leader() {
                self.broadcast(&Message::Resync);
            }
        } else if catch_up.failed_source_count < self.peers.len() {
            catch_up.source = self.get_next_peer(catch_up.source);
            self.catch_up = Some(catch_up);
            self.request_chunk();
        }
    }

    pub(super) fn tick_catch_up(&mut self) {
        let Some(CatchUp { source, request_ticks: Some(ticks), .. }) = &mut self.catch_up else {
            return;
        };
        *ticks += 1;
        let (source, is_overdue) = (*source, *ticks >= 2 * TICKS_PER_TIMEOUT);
        if is_overdue || !self.find_peer(source).is_some_and(|peer| peer.view.is_reachable()) {
            self.leave_source();
        }
    }

    pub(super) fn serve_archive(&mut self, from: NodeId, previous_index: u64) {
        if self.is_probing() || previous_index >= self.get_log().archived_index {
            self.send_chunk(from, previous_index, Bytes::new());
        } else if !std::mem::replace(&mut self.get_peer_mut(from).is_reading_chunk, true) {
            self.effects.push(Effect::ReadChunk { to: from, previous_index });
        }
    }

    /// Reports the result of an [`Effect::ReadChunk`]; `payload` is empty if the read failed.
    pub fn handle_chunk_read(&mut self, to: NodeId, previous_index: u64, payload: Bytes) {
        self.get_peer_mut(to).is_reading_chunk = false;
        self.send_chunk(to, previous_index, payload);
    }

    fn send_chunk(&mut self, to: NodeId, previous_index: u64, payload: Bytes) {
        let (term, archived_index) = (self.raft.term, self.get_log().archived_index);
        self.send(to, Message::ArchiveChunk { term, previous_index, archived_index, payload });
    }

    pub(super) fn handle_archive_chunk(
        &mut self,
        from: NodeId,
        chunk: EncodedChunk,
        source_index: u64,
    ) {
        let archived_index = self.get_log().archived_index;
        let Some(catch_up) = &mut self.catch_up else { return };
        if catch_up.request_ticks.is_none() || chunk.previous_index > archived_index {
            return;
        }
        if chunk.payload.is_empty() {
            if from == catch_up.source {
                self.leave_source();
            }
            return;
        }
        catch_up.request_ticks = None;
        catch_up.source_index = source_index;
        let is_paced = !catch_up.is_urgent;
        if chunk.max_term > self.raft.term && !is_planted!(self, SkipArchiveTerm) {
            self.become_follower(chunk.max_term);
        }
        self.effects.push(Effect::ArchiveChunk { chunk, is_paced });
    }

    /// Reports that an [`Effect::ArchiveChunk`] has completed and the archive ends at `last`.
    pub fn handle_chunk_archived(&mut self, now: Time, last: LogPosition) {
        self.now = now;
        let has_advanced = last.index > self.get_log().archived_index;
        self.adopt_archive_end(last);
        let Some(catch_up) = &mut self.catch_up else { return };
        if has_advanced {
            catch_up.failed_source_count = 0;
        }
        if has_advanced && last.index < catch_up.source_index {
            self.request_chunk();
        } else {
            self.leave_source();
        }
    }
}
