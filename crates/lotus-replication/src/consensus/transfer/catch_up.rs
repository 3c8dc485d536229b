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
//! If the source has a gap there, the entry after the gap shows which of them are committed, and
//! the replica archives those itself. Entries that no peer confirms are given up only if every
//! target voter has answered, if a silent one has a complete history and so another copy, if
//! retention has removed them on a source, or if an override cannot complete otherwise. Even then,
//! the replica keeps those before a source's gap that [no leader can have replaced](crate::consensus::irrevocable).

use lotus_journal::{LogPosition, get_fork_count};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use crate::Readiness;
use crate::chunk::{ArchiveQuery, ChunkContent};
use crate::message::{ChunkHeader, Message};

use super::{Purpose, Transfer, Transfers};
use crate::consensus::core::Core;
use crate::consensus::irrevocable::find_irrevocable_position;
use crate::consensus::peer::Peer;

pub(super) struct CatchUp {
    /// The index that the archive must reach for the peer's memory to suffice.
    target_index: u64,
    /// The end of the source's archive. Copying up to it leaves the least for the shared log.
    source_index: u64,
    /// A source has reported that the entries before this index have expired.
    pub first_retained_index: u64,
    /// Whether the group cannot commit without this replica.
    pub is_urgent: bool,
    /// The sources whose archives have a gap at the requested entry.
    gap_sources: NodeSet,
    /// The highest index of a committed entry after such a gap.
    committed_index: u64,
    /// The sources whose archives end before the requested entry, or before the current fork.
    pub lagging_sources: NodeSet,
    /// The voters that a source has seen with a complete history.
    complete_voters: NodeSet,
    /// Whether a source lacks uncommitted entries of the log only because of retention.
    is_tail_expired: bool,
    /// Whether the uncommitted entries of the log may be discarded.
    is_tail_abandoned: bool,
    /// The fork count of the term in which the [commit check](super::commit_check) has passed.
    pub checked_fork_count: u64,
}

impl CatchUp {
    /// Records what the `header` of any answer from `source` shows about other copies of the log.
    pub(super) fn record_source(&mut self, core: &Core, source: NodeId, header: &ChunkHeader) {
        self.complete_voters = self.complete_voters | header.complete_voters;
        let log = core.raft.get_log();
        if header.archived_index <= log.archived_index {
            self.lagging_sources = self.lagging_sources | source.into();
        }
        // A source without a gap holds the entries from `header.first_index` on.
        let is_complete =
            core.peers.find_peer(source).is_some_and(|peer| peer.readiness == Readiness::Ready);
        let max_index = if is_complete { log.hard_state.commit + 1 } else { log.get_last_index() };
        self.is_tail_expired |= header.first_index > max_index;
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
                first_retained_index: 0,
                is_urgent,
                gap_sources: NodeSet::default(),
                committed_index: 0,
                lagging_sources: NodeSet::default(),
                complete_voters: NodeSet::default(),
                is_tail_expired: false,
                is_tail_abandoned: false,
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
        let log = core.raft.get_log();
        let required_index = match self.get_catch_up() {
            Some(CatchUp { is_tail_abandoned: true, .. }) => log.hard_state.commit,
            _ => log.get_last_index(),
        };
        log.archived_index >= required_index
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

    /// Handles a gap in the archive of `source`, which is in `term`, before the committed `next`.
    pub fn handle_source_gap(
        &mut self,
        core: &mut Core,
        source: NodeId,
        term: u64,
        next: LogPosition,
    ) {
        if !self.is_catching_up() || core.raft.is_leader() {
            return;
        }
        if term > core.raft.get_term() {
            core.become_follower(term);
        }
        if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), .. }) = &mut self.transfer {
            catch_up.committed_index = catch_up.committed_index.max(next.index);
        }
        // The leader that created `next` had every earlier entry of its term in its log.
        let confirmed = core.raft.get_log().find_possible_match(next);
        if let Some(position) = confirmed.filter(|position| position.term == next.term) {
            core.raft.commit_to(position.index);
            core.collect_raft_output();
        }
        self.archive_committed_tail(core, source);
    }

    /// Handles a `source` whose history starts at `first_index`, after the requested entry. What
    /// the replica skips becomes a gap, for which the backfill asks every peer.
    pub fn handle_source_expiry(&mut self, core: &mut Core, source: NodeId, first_index: u64) {
        if !core.env.options.adopts_peer_expiry && !self.may_discard_log(core) {
            self.archive_committed_tail(core, source);
            self.leave_source(core);
        } else if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), snapshot, .. }) =
            &mut self.transfer
        {
            catch_up.first_retained_index = first_index;
            *snapshot = Some((first_index, 0));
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
            core.env.options.adopts_peer_expiry && core.raft.get_log().get_last_index() < index;
        if index != catch_up.first_retained_index || !(may_discard_log || is_log_expired) {
            return false;
        }
        catch_up.is_tail_abandoned |= is_log_expired;
        transfer.snapshot = None;
        transfer.skip_entries(index + 1);
        true
    }

    /// Archives the committed entries, and then records that `source` can confirm no later one.
    fn archive_committed_tail(&mut self, core: &mut Core, source: NodeId) {
        if core.raft.get_log().archived_index < core.raft.get_log().hard_state.commit {
            core.persistence.request_checkpoint(&core.raft);
        } else if let Some(Transfer { purpose: Purpose::CatchUp(catch_up), .. }) =
            &mut self.transfer
        {
            catch_up.gap_sources = catch_up.gap_sources | source.into();
        }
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
        if let Some(transfer) = &mut self.transfer
            && let Purpose::CatchUp(catch_up) = &mut transfer.purpose
        {
            catch_up.source_index = header.archived_index;
            catch_up.gap_sources = NodeSet::default();
            catch_up.is_tail_expired = false;
            if let ChunkContent::Entries { first_index, .. } = header.content
                && first_index > next_index
            {
                if first_index <= catch_up.first_retained_index {
                    transfer.may_skip = true;
                } else if !may_discard_log {
                    // A leader has extended the log since the snapshot was requested.
                    (transfer.next_index, transfer.may_skip) = (next_index, true);
                    is_accepted = false;
                }
            }
        }
        if header.term > core.raft.get_term() {
            // The chunk is requested again once the disk shows the override.
            is_accepted &= get_fork_count(header.term) == get_fork_count(core.raft.get_term());
            core.become_follower(header.term);
        }
        is_accepted
    }
}

/// After every source has failed, discards the uncommitted entries if a gap was the cause and
/// no other peer has a complete history. Returns whether the sources should be asked again.
pub(super) fn abandon_unconfirmed_tail(core: &mut Core, catch_up: &mut CatchUp) -> bool {
    let gap_sources = catch_up.gap_sources;
    let may_confirm = |peer: &Peer| peer.is_healthy_source() && !gap_sources.contains(peer.node);
    let answerers = gap_sources | catch_up.lagging_sources | core.env.node.into();
    // The operator has given up the silent voters, and no leader can replace them before this ends.
    let blocks_override = catch_up.is_urgent && core.raft.get_log().is_fork_uncommitted();
    let may_be_last_copy = !catch_up.is_tail_expired
        && !blocks_override
        && (catch_up.complete_voters - answerers).is_empty()
        && !(core.peers.get_target_set() - answerers).is_empty();
    let is_abandoned = !catch_up.is_tail_abandoned
        && !may_be_last_copy
        && !gap_sources.is_empty()
        && !core.peers.iter().any(may_confirm)
        && core.raft.get_log().archived_index < core.raft.get_log().get_last_index();
    catch_up.is_tail_abandoned |= is_abandoned;
    if is_abandoned
        && let Some(position) = find_irrevocable_position(core)
        && core.raft.get_log().contains_position(position)
    {
        core.raft.commit_to(position.index.min(catch_up.committed_index));
        core.collect_raft_output();
    }
    is_abandoned
}
