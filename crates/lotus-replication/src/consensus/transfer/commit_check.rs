//! The first step of a catch-up across an override: does the group's log contain this replica's
//! last committed entry?
//!
//! A catch-up appends to the archive without comparing entries, and the forced index that peers
//! report is only that of the latest override. So the replica first reads that one entry from the
//! peer whose log it must follow. If that peer lacks it, the known starts of forks decide.
//!
//! A source must be of that history too. Its term proves nothing, because any vote can raise it.

use bytes::Bytes;
use lotus_journal::{LogPosition, get_fork_count};
use lotus_transport::NodeSet;

use super::{Purpose, Transfers, select_source};
use crate::chunk::{ArchiveQuery, ChunkContent, EncodedEntries};
use crate::consensus::core::Core;
use crate::consensus::loss::Loss;
use crate::message::ChunkHeader;
use crate::term_start::is_position_discarded;

impl Transfers {
    /// Returns whether an override may have discarded `commit`, the last committed position of the source.
    pub(super) fn may_source_be_diverged(&self, core: &Core, commit: LogPosition) -> bool {
        let (Some(transfer), log) = (&self.transfer, core.raft.get_log()) else { return false };
        let precedes_fork = |term| get_fork_count(commit.term) < get_fork_count(term);
        if let Some(catch_up) = self.get_catch_up().filter(|_| log.is_fork_uncommitted()) {
            let term = core.raft.get_term();
            // No survivor can commit the fork while it needs this replica for a quorum.
            return precedes_fork(term)
                && (!catch_up.is_urgent || is_position_discarded(commit, term, &self.term_starts))
                && core.raft.get_leader().or(transfer.leader) != Some(transfer.source);
        }
        let range = log.get_committed_configuration().forced_range;
        let term = log.get_commit_position().term;
        precedes_fork(term)
            && (commit.index >= range.get_first_index().unwrap_or(range.get_end_index())
                || is_position_discarded(commit, term, &self.term_starts))
    }

    /// Returns the query for the last committed entry, if the running catch-up has yet to check it.
    pub(super) fn create_commit_query(&self, core: &Core) -> Option<ArchiveQuery> {
        let (log, index) = (core.raft.get_log(), core.raft.get_log().hard_state.commit);
        let is_due = self.get_catch_up()?.checked_fork_count < get_fork_count(core.raft.get_term())
            && log.is_fork_uncommitted()
            && index > 0
            && !core.raft.is_leader();
        is_due.then_some(ArchiveQuery::Entries {
            first_index: index,
            last_index: index,
            may_skip: false,
        })
    }

    /// Handles the answer to the query for the entry at `index`.
    pub(super) fn handle_commit_answer(
        &mut self,
        core: &mut Core,
        loss: &mut Loss,
        index: u64,
        header: &ChunkHeader,
        pieces: Vec<Bytes>,
    ) {
        let (log, commit) = (core.raft.get_log(), core.raft.get_log().get_commit_position());
        let encoded = EncodedEntries { first_index: index, max_term: header.term, pieces };
        let is_absent = match header.content {
            ChunkContent::Gap { .. } => true,
            ChunkContent::Nothing => index < header.first_index,
            _ => false,
        };
        let is_discarded = match encoded.decode_pieces().flatten().flatten().next() {
            Some(entry) => log.contradicts_commit(entry.get_position()),
            None if is_absent => is_position_discarded(commit, header.term, &self.term_starts),
            None => return self.leave_source(core),
        };
        if is_discarded {
            self.cancel();
            // Otherwise the source's history is the discarded one.
            if get_fork_count(header.term) > get_fork_count(commit.term) {
                loss.withdraw_as_diverged(core);
            }
        } else if let Some(transfer) = &mut self.transfer
            && let Purpose::CatchUp(catch_up) = &mut transfer.purpose
        {
            catch_up.checked_fork_count = get_fork_count(core.raft.get_term());
            transfer.failed_sources = NodeSet::default();
            transfer.source = select_source(core, transfer.leader, transfer.failed_sources)
                .unwrap_or(transfer.source);
        }
    }
}
