//! Catching up from a peer's archive, for a replica whose log ends before a peer's memory starts.
//!
//! Raft assumes that a replica which knows of a commit has reached the term of the leader that
//! made it; otherwise a deposed leader would take the replica's commit index as an acknowledgement
//! of its own entries. So each chunk carries the source's term, which the receiver adopts first,
//! and a source serves nothing until its own probe round has given it a current term.
//!
//! Skipping to a snapshot discards the log, whose unarchived entries may be one of the only two
//! copies of committed ones. So a replica skips only once its archive has reached the end of its
//! log, and never holds fewer committed entries than it has acknowledged.
//!
//! If the source has a gap there, the replica [decides](super::tail) which of them are committed,
//! and archives those itself.

use lotus_journal::{LogPosition, get_fork_count};
use lotus_types::NodeId;

use crate::chunk::{ArchiveQuery, ArchiveUpdate, ChunkContent};
use crate::message::{ChunkHeader, Message};

use super::tail::TailEvidence;
use super::{Purpose, Transfer, Transfers};
use crate::consensus::core::Core;

/// A catch-up is at most ten times as fast as the node's transfer rate.
const MAX_LIVE_PERCENT: u64 = 90;

pub(super) struct CatchUp {
    /// The index that the archive must reach for the peer's memory to suffice.
    target_index: u64,
    /// The end of the source's archive. Copying up to it leaves the least for the shared log.
    source_index: u64,
    /// The entries by which that has grown, less those that were exempted from pacing.
    live_entry_count: u64,
    /// A source has reported that its history starts at this index.
    pub first_retained_index: u64,
    /// The retention boundary of that source.
    retention_boundary: u64,
    /// Whether the group cannot commit without this replica.
    pub is_urgent: bool,
    pub tail: TailEvidence,
    /// The fork count of the term in which the [commit check](super::commit_check) has passed.
    pub checked_fork_count: u64,
}

impl CatchUp {
    fn record_source_index(&mut self, index: u64) {
        if self.source_index > 0 {
            self.live_entry_count =
                self.live_entry_count.saturating_add(index).saturating_sub(self.source_index);
        }
        self.source_index = index;
    }

    /// Returns the percentage of a chunk of `entry_count` entries that only keeps up with the live
    /// traffic. Without pacing that share, the lag shrinks at the same rate under any load.
    pub fn take_live_percent(&mut self, entry_count: u64) -> u8 {
        let percent =
            (self.live_entry_count.saturating_mul(100) / entry_count.max(1)).min(MAX_LIVE_PERCENT);
        self.live_entry_count -=
            (entry_count.saturating_mul(percent) / 100).min(self.live_entry_count);
        percent as u8
    }
}

impl Transfers {
    pub(super) fn get_catch_up(&self) -> Option<&CatchUp> {
        match &self.transfer.as_ref()?.purpose {
            Purpose::CatchUp(catch_up) => Some(catch_up),
            Purpose::Backfill { .. } => None,
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.get_catch_up().is_some()
    }

    pub fn has_reached_catch_up_target(&self, core: &Core) -> bool {
        let archived_index = core.raft.get_log().archived_index;
        self.get_catch_up().is_some_and(|catch_up| archived_index >= catch_up.target_index)
    }

    pub fn handle_behind(
        &mut self,
        core: &mut Core,
        from: NodeId,
        base_index: u64,
        is_urgent: bool,
    ) {
        if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), .. }) = &mut self.transfer {
            catch_up.target_index = base_index;
            catch_up.is_urgent = is_urgent;
        } else if core.gate.is_probing() || core.raft.is_leader() {
            // Probing ends with a `Resync`, and a leader has every committed entry.
        } else if core.raft.get_log().hard_state.commit >= base_index {
            core.env.send(from, Message::Resync);
        } else {
            let catch_up = CatchUp {
                target_index: base_index,
                source_index: 0,
                live_entry_count: 0,
                first_retained_index: 0,
                retention_boundary: 0,
                is_urgent,
                tail: TailEvidence::default(),
                checked_fork_count: 0,
            };
            let next_index = core.raft.get_log().archived_index + 1;
            // The transfer continues after the archive's end, so it skips the entries archived here.
            if next_index <= core.raft.get_log().hard_state.commit {
                core.persistence.request_checkpoint(&core.raft);
            }
            self.start_transfer(core, Purpose::CatchUp(catch_up), next_index, Some(from));
        }
    }

    fn may_discard_log(&self, core: &Core) -> bool {
        self.get_catch_up()
            .is_some_and(|catch_up| catch_up.tail.may_discard_log(core.raft.get_log()))
    }

    /// Returns whether the next request does not depend on the result of storing the previous chunk.
    pub(super) fn may_request_ahead(&self, core: &Core) -> bool {
        let (Some(transfer), Some(catch_up)) = (&self.transfer, self.get_catch_up()) else {
            return false;
        };
        let log = core.raft.get_log();
        let last_index = catch_up.target_index.max(catch_up.source_index);
        log.archived_index == log.get_last_index()
            && (log.archived_index + 2..=last_index).contains(&transfer.next_index)
    }

    /// Continues at `index`, and returns true, if the source lacks only the entry of the snapshot
    /// that has just been received. That snapshot already has the entry's effect.
    pub(super) fn continue_after_snapshot(&mut self, core: &Core, index: u64) -> bool {
        let may_discard_log = self.may_discard_log(core);
        let Some(transfer) = &mut self.transfer else { return false };
        let is_continued = may_discard_log
            && transfer.received_snapshot_index == Some(transfer.next_index)
            && index == transfer.next_index + 1;
        if is_continued {
            transfer.next_index = index;
        }
        is_continued
    }

    /// Handles a gap in the archive of the source, before the committed `next`.
    pub fn handle_source_gap(&mut self, core: &mut Core, header: &ChunkHeader, next: LogPosition) {
        if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), source, .. }) =
            &mut self.transfer
            && !core.raft.is_leader()
        {
            if header.term > core.raft.get_term() {
                core.become_follower(header.term);
            }
            let has_new_proof =
                catch_up.tail.compare_terms(core, header.terms.as_ref(), &self.term_starts, next);
            catch_up.tail.record_gap_source(core, *source, header.terms.is_some());
            if has_new_proof {
                return;
            }
        }
        self.leave_source(core);
    }

    /// Handles a source whose history starts after the requested entry. Unless that has expired,
    /// what the replica skips becomes a gap, for which the backfill asks every peer.
    pub fn handle_source_start(&mut self, core: &mut Core, header: &ChunkHeader) {
        let Some(Transfer { purpose: Purpose::CatchUp(catch_up), source, snapshot, .. }) =
            &mut self.transfer
        else {
            return;
        };
        catch_up.retention_boundary = header.retention_boundary.unwrap_or(0);
        if header.first_index <= catch_up.retention_boundary
            || catch_up.tail.may_discard_log(core.raft.get_log())
        {
            catch_up.first_retained_index = header.first_index;
            *snapshot = Some((header.first_index, 0));
        } else {
            catch_up.tail.record_gap_source(core, *source, true);
            self.leave_source(core);
        }
    }

    /// Asks for any later snapshot, and returns true, if the failed `query` was for the snapshot at
    /// which a source's history starts, or for the entries there.
    pub(super) fn skip_start_snapshot(&mut self, core: &Core, query: ArchiveQuery) -> bool {
        let may_discard_log = self.may_discard_log(core);
        let Some(transfer) = &mut self.transfer else { return false };
        let Purpose::CatchUp(catch_up) = &mut transfer.purpose else { return false };
        let index = match query {
            ArchiveQuery::Snapshot { index, .. }
            | ArchiveQuery::Entries { first_index: index, may_skip: false, .. } => index,
            ArchiveQuery::Entries { .. } => return false,
        };
        let is_log_expired =
            index <= catch_up.retention_boundary && core.raft.get_log().get_last_index() < index;
        if index != catch_up.first_retained_index || !(may_discard_log || is_log_expired) {
            return false;
        }
        catch_up.tail.is_abandoned |= is_log_expired;
        transfer.snapshot = None;
        transfer.skip_entries(index + 1);
        true
    }

    /// Returns the next query for entries, or `None` if the catch-up is complete.
    pub fn create_catch_up_query(&self, core: &Core) -> Option<ArchiveQuery> {
        let (transfer, catch_up) = (self.transfer.as_ref()?, self.get_catch_up()?);
        let archived_index = core.raft.get_log().archived_index;
        let is_complete = archived_index >= catch_up.target_index.max(catch_up.source_index);
        (!is_complete && !core.raft.is_leader()).then(|| ArchiveQuery::Entries {
            first_index: transfer.next_index.max(archived_index + 1),
            last_index: u64::MAX,
            may_skip: transfer.may_skip && self.may_discard_log(core),
        })
    }

    /// Returns whether the chunk may be stored, and prepares the replica for that.
    pub fn accept_catch_up_chunk(&mut self, core: &mut Core, header: &ChunkHeader) -> bool {
        let next_index = core.raft.get_log().archived_index + 1;
        let (may_discard_log, mut is_accepted) = (self.may_discard_log(core), true);
        let mut unconfirmed_entries = Vec::new();
        if let Some(transfer) = &mut self.transfer
            && let Purpose::CatchUp(catch_up) = &mut transfer.purpose
        {
            catch_up.record_source_index(header.archived_index);
            catch_up.tail.clear_gap_sources();
            if let ChunkContent::Entries { first_index, .. } = header.content
                && first_index > next_index
            {
                if first_index <= catch_up.first_retained_index {
                    transfer.may_skip = true;
                } else if !may_discard_log {
                    // A leader has extended the log since the snapshot was requested.
                    (transfer.next_index, transfer.may_skip) = (next_index, true);
                    is_accepted = false;
                } else {
                    let log = core.raft.get_log();
                    let last_index = catch_up.tail.find_last_required_index(log);
                    unconfirmed_entries.extend(log.iterate_entries(
                        next_index,
                        last_index,
                        u64::MAX,
                    ));
                }
            }
        }
        if header.term > core.raft.get_term() {
            // The chunk is requested again once the disk shows the override.
            is_accepted &= get_fork_count(header.term) == get_fork_count(core.raft.get_term());
            core.become_follower(header.term);
        }
        if is_accepted && !unconfirmed_entries.is_empty() {
            self.update_archive(core, ArchiveUpdate::QuarantineEntries(unconfirmed_entries));
        }
        is_accepted
    }
}
