//! The steady state of replication, without the `raft` crate's messages and entries.
//!
//! Within one term and one configuration, Raft does five things: the leader appends and sends, a
//! follower appends at the end of its log or learns a commit index, and the leader counts an
//! acknowledgement. Each function here makes exactly the change to Raft's state that `Raft::step`
//! would, or returns false and changes nothing. `journal/replication-fast-path.md` has the reasons.

use bytes::Bytes;
use lotus_journal::Entry;
use lotus_types::NodeId;
use raft::{ProgressState, StateRole};

use super::Consensus;
use crate::configuration::ConfigurationExt;
use crate::message::{RaftBody, create_entry, get_raft_id};

impl Consensus {
    /// Appends an entry of the application to the leader's log.
    pub(super) fn append_proposal(&mut self, data: Bytes) -> u64 {
        let index = self.get_log().get_last_index() + 1;
        self.extend_log(create_entry(index, self.raft.term, data));
        index
    }

    /// Appends the entry after the last one, so no write in progress is invalidated.
    fn extend_log(&mut self, entry: Entry) {
        self.persistence.record_append(entry.index);
        self.raft.raft_log.unstable.offset = entry.index + 1;
        self.raft.mut_store().append_entry(entry);
    }

    /// Handles a message of the current term, and takes its entries if it returns true.
    pub(super) fn try_fast_step(&mut self, from: NodeId, body: &mut RaftBody) -> bool {
        if let RaftBody::AppendAccepted { index } = *body {
            return self.try_count_acknowledgement(from, index);
        }
        if self.raft.state != StateRole::Follower || self.raft.leader_id != get_raft_id(from) {
            return false;
        }
        let (commit, is_behind) = match body {
            RaftBody::Heartbeat { commit, needs_response: false, is_behind } => {
                (*commit, *is_behind)
            }
            // Only an entry without data can change the configuration.
            RaftBody::Append { previous, commit, entries }
                if *previous == self.get_log().get_last_position()
                    && entries
                        .iter()
                        .all(|entry| !entry.data.is_empty() && !entry.configuration.is_known()) =>
            {
                entries.drain(..).for_each(|entry| self.extend_log(entry));
                let index = self.get_log().get_last_index();
                self.hold_message(from, self.raft.term, RaftBody::AppendAccepted { index });
                (index.min(*commit), index < *commit)
            }
            _ => return false,
        };
        if !is_behind {
            self.current_until = self.get_evidence_deadline();
        }
        self.election.silent_ticks = 0;
        self.raft.raft_log.commit_to(commit);
        self.store_commit_index();
        true
    }

    /// The next flush sends whatever the acknowledgement has made room for.
    fn try_count_acknowledgement(&mut self, from: NodeId, index: u64) -> bool {
        if !self.is_standby(from) {
            return false;
        }
        let progress = self.get_progress_mut(from);
        if progress.state != ProgressState::Replicate || progress.is_paused() {
            return false;
        }
        progress.recent_active = true;
        if progress.maybe_update(index) {
            progress.ins.free_to(index);
            if index > self.raft.raft_log.committed && self.raft.maybe_commit() {
                self.store_commit_index();
            }
        }
        self.get_peer_mut(from).standby.silent_ticks = 0;
        self.get_peer_mut(from).standby.follows_until = self.get_evidence_deadline();
        true
    }

    /// Must follow a change of Raft's commit index alone.
    pub(super) fn store_commit_index(&mut self) {
        let (log, commit) = (self.get_log(), self.raft.raft_log.committed);
        if log.hard_state.commit < log.get_last_empty_index() {
            // The commit of a configuration changes the peers' roles.
            return self.collect_raft_output();
        }
        self.raft.raft_log.applied = commit;
        self.raft.mut_store().hard_state.commit = commit;
    }

    /// Sends the next entries, of which the window must have room for one, unless Raft is still
    /// probing for the end of `node`'s log.
    pub(super) fn try_fast_send(&mut self, node: NodeId) -> bool {
        let (progress, log) = (self.get_progress(node), self.get_log());
        if progress.state != ProgressState::Replicate {
            return false;
        }
        let previous = log.get_position(progress.next_idx - 1);
        let max_bytes = self.options.max_message_bytes;
        let entries = Vec::from_iter(log.iterate_window(previous.index + 1, u64::MAX, max_bytes));
        self.get_progress_mut(node).update_state(previous.index + entries.len() as u64);
        let body = RaftBody::Append { previous, commit: self.raft.raft_log.committed, entries };
        self.send_raft_message(node, self.raft.term, body);
        true
    }
}
