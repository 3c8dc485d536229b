//! The only code that reads or writes the fields of the `raft` crate's state machine.
//!
//! Steady replication bypasses that crate's messages and entries: its methods here make exactly the
//! changes that `Raft::step` would.
//! `journal/replication-fast-path.md` has the reasons.

mod conversion;

use lotus_journal::{ArchiveEnd, Entry, LogPosition};
use lotus_transport::NodeSet;
use lotus_types::NodeId;
pub use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft::{Changer, Progress, ProgressState, Raft};

pub use self::conversion::get_raft_id;
use self::conversion::{convert_from_raft_entry, convert_to_raft_entry, get_node_id};
use crate::configuration::split_voters;
use crate::log::Log;
use crate::message::RaftBody;

/// The most unacknowledged appends per standby. The window in bytes is normally reached first.
const MAX_INFLIGHT_APPENDS: usize = 1024;

/// What a leader knows of one standby's log.
#[derive(Clone, Copy)]
pub struct StandbyProgress {
    pub matched_index: u64,
    pub next_index: u64,
    pub is_replicating: bool,
    /// Whether the leader awaits a response before it sends more.
    pub is_paused: bool,
}

/// Raft's state machine, which is never ticked, and the log that it reads.
pub struct RaftAdapter {
    raft: Raft<Log>,
}

impl RaftAdapter {
    pub fn new(node: NodeId, log: Log, max_message_bytes: u64) -> Self {
        let configuration = raft::Config {
            max_size_per_msg: max_message_bytes,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            // Without ticks this only makes a voter ignore candidates while it has a leader.
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::new(get_raft_id(node))
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self { raft: Raft::new(&configuration, log, &logger).expect("the configuration is valid") }
    }

    pub fn get_log(&self) -> &Log {
        self.raft.store()
    }

    pub fn get_log_mut(&mut self) -> &mut Log {
        self.raft.mut_store()
    }

    pub fn get_id(&self) -> u64 {
        self.raft.id
    }

    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_vote(&self) -> u64 {
        self.raft.vote
    }

    pub fn has_voted(&self) -> bool {
        self.raft.vote != raft::INVALID_ID
    }

    pub fn get_role(&self) -> StateRole {
        self.raft.state
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        get_node_id(self.raft.leader_id)
    }

    pub fn get_commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn get_durable_index(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    pub fn get_durable_position(&self) -> LogPosition {
        self.get_log().get_position(self.get_durable_index())
    }

    /// Becomes a follower without a leader at `term`, which must not be below the current term.
    pub fn become_follower(&mut self, term: u64) {
        assert!(term >= self.raft.term, "term {term} is below current term {}", self.raft.term);
        self.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Spends the vote of the current term on `node`, without a message.
    pub fn spend_vote(&mut self, node: NodeId) {
        self.raft.vote = get_raft_id(node);
    }

    /// Makes this follower answer candidates.
    pub fn forget_leader(&mut self) {
        self.raft.leader_id = raft::INVALID_ID;
    }

    pub fn start_pre_vote(&mut self) {
        self.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
    }

    /// A new leader broadcasts every commit until it has ruled out a pending configuration change.
    pub fn stop_commit_broadcasts(&mut self) {
        self.raft.pending_conf_index = 0;
    }

    pub fn send_timeout_now(&mut self, to: NodeId) {
        self.raft.send_timeout_now(get_raft_id(to));
    }

    pub fn send_append(&mut self, to: NodeId) {
        self.raft.send_append(get_raft_id(to));
    }

    pub fn handle_message(&mut self, from: NodeId, term: u64, body: RaftBody) {
        let is_notice = matches!(body, RaftBody::Heartbeat { needs_response: false, .. });
        self.raft.step(body.convert_to_raft(from, term)).expect("only proposals can be refused");
        if is_notice {
            self.raft.msgs.clear();
        }
    }

    /// Returns the receiver, the term and the body of each queued message.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (NodeId, u64, RaftBody)> + use<> {
        std::mem::take(&mut self.raft.msgs).into_iter().map(|message| {
            let to = get_node_id(message.to).expect("a message has a receiver");
            (to, message.term, RaftBody::convert_from_raft(message))
        })
    }

    pub fn commit_to(&mut self, index: u64) {
        self.raft.raft_log.commit_to(index);
    }

    /// Appends `entries`, replacing any from the first one's index on.
    pub fn append_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        self.raft.raft_log.append(&Vec::from_iter(entries.into_iter().map(convert_to_raft_entry)));
    }

    /// Appends the entry after the last one directly to the log.
    pub fn extend_log(&mut self, entry: Entry) {
        self.raft.raft_log.unstable.offset = entry.index + 1;
        self.get_log_mut().append_entry(entry);
    }

    /// Drops every entry and continues after `end`.
    pub fn reset_log(&mut self, end: ArchiveEnd) {
        let (raft_log, index) = (&mut self.raft.raft_log, end.position.index);
        raft_log.store.reset_entries(end);
        raft_log.unstable.offset = index + 1;
        (raft_log.committed, raft_log.persisted) = (index, index);
    }

    /// Drops the uncommitted entries from `index` on. Raft must have no unstable entries.
    pub fn truncate_log(&mut self, index: u64) {
        self.raft.raft_log.store.truncate_entries(index);
        self.raft.raft_log.unstable.offset = index;
    }

    /// Moves Raft's new entries and hard state into the log. Returns the first new entry's index.
    pub fn store_state(&mut self) -> Option<u64> {
        let (term, vote) = (self.raft.term, self.raft.vote);
        let raft_log = &mut self.raft.raft_log;
        let first_index = raft_log.unstable.entries.first().map(|entry| entry.index);
        if first_index.is_some() {
            for entry in raft_log.unstable.entries.drain(..) {
                raft_log.store.append_entry(convert_from_raft_entry(entry));
            }
            raft_log.unstable.entries_size = 0;
            raft_log.unstable.offset = raft_log.store.get_last_index() + 1;
        }
        raft_log.store.set_term_and_vote(term, vote);
        self.store_commit_index();
        first_index
    }

    pub fn store_commit_index(&mut self) {
        let raft_log = &mut self.raft.raft_log;
        // Raft reads `applied` only to find configuration changes, and there are none.
        raft_log.applied = raft_log.committed;
        raft_log.store.hard_state.commit = raft_log.committed;
    }

    /// Records that the entries up to `index` are durable.
    pub fn raise_durable_index(&mut self, index: u64) {
        let last_index = self.get_log().get_last_index();
        assert!(index <= last_index, "durable index {index} exceeds last index {last_index}");
        self.raft.raft_log.persisted = index;
        let id = self.raft.id;
        if self.is_leader() {
            let progress = self.raft.mut_prs().get_mut(id).expect("a leader has a progress");
            if progress.maybe_update(index) && index > self.get_commit_index() {
                self.raft.maybe_commit();
            }
        }
    }

    /// Records that no entry after `index` is durable.
    pub fn limit_durable_index(&mut self, index: u64) {
        self.raft.raft_log.persisted = self.raft.raft_log.persisted.min(index);
    }

    /// Replaces the configuration. No intermediate one is used to commit or to send.
    pub fn set_nodes(
        &mut self,
        voters: NodeSet,
        paired_voters: NodeSet,
        learners: NodeSet,
        removed: NodeSet,
    ) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let create_change = |change_type, node| ConfChangeSingle {
            change_type,
            node_id: get_raft_id(node),
            ..Default::default()
        };
        let last_index = self.get_log().get_last_index();
        let tracker = self.raft.mut_prs();
        // This fails unless the configuration is joint.
        if let Ok((configuration, changes)) = Changer::new(tracker).leave_joint() {
            tracker.apply_conf(configuration, changes, last_index);
        }
        let [outgoing, incoming] = split_voters(voters, paired_voters);
        for (nodes, change_type) in [
            (outgoing, AddNode),
            (learners | (incoming - outgoing), AddLearnerNode),
            (removed, RemoveNode),
        ] {
            for node in nodes.iter() {
                let result = Changer::new(tracker).simple(&[create_change(change_type, node)]);
                let (configuration, changes) = result.expect("a voter remains after each change");
                tracker.apply_conf(configuration, changes, last_index);
            }
        }
        if !paired_voters.is_empty() {
            let changes = Vec::from_iter(paired_voters.iter().map(|node| {
                create_change(if incoming.contains(node) { AddNode } else { AddLearnerNode }, node)
            }));
            let result = Changer::new(tracker).enter_joint(false, &changes);
            let (configuration, changes) = result.expect("the configuration is not joint yet");
            tracker.apply_conf(configuration, changes, last_index);
        }
        // Raft would otherwise send entries to every peer with the window of one.
        self.get_log_mut().send_limit = 0;
        self.raft.post_conf_change();
    }

    fn get_progress(&self, node: NodeId) -> &Progress {
        self.raft.prs().get(get_raft_id(node)).expect("every standby has a progress")
    }

    fn get_progress_mut(&mut self, node: NodeId) -> &mut Progress {
        self.raft.mut_prs().get_mut(get_raft_id(node)).expect("every standby has a progress")
    }

    /// Returns the last index that the standby `node` has acknowledged.
    pub fn get_matched_index(&self, node: NodeId) -> u64 {
        self.get_progress(node).matched
    }

    pub fn get_next_index(&self, node: NodeId) -> u64 {
        self.get_progress(node).next_idx
    }

    /// Returns whether the leader has stopped probing for the end of `node`'s log.
    pub fn is_replicating(&self, node: NodeId) -> bool {
        self.get_progress(node).state == ProgressState::Replicate
    }

    #[inline]
    pub fn get_standby_progress(&self, node: NodeId) -> StandbyProgress {
        let progress = self.get_progress(node);
        StandbyProgress {
            matched_index: progress.matched,
            next_index: progress.next_idx,
            is_replicating: progress.state == ProgressState::Replicate,
            is_paused: progress.is_paused(),
        }
    }

    /// Lets a new leader send entries to `node` before its first one is acknowledged. Raft would
    /// wait a whole sync for that acknowledgement.
    pub fn assume_matching_log(&mut self, node: NodeId) {
        let next_index = self.get_log().get_last_index() + 1;
        let progress = self.get_progress_mut(node);
        progress.become_replicate();
        progress.next_idx = next_index;
    }

    /// Undoes that assumption after a rejection of `index`, from which Raft would restart at 1.
    pub fn resume_probing(&mut self, node: NodeId, index: u64) {
        let progress = self.get_progress_mut(node);
        if progress.state == ProgressState::Replicate && progress.matched == 0 {
            progress.become_probe();
            progress.next_idx = index + 1;
        }
    }

    /// Forgets what `node` has acknowledged and probes it from the end of the log.
    pub fn reset_progress(&mut self, node: NodeId) {
        let next_index = self.get_log().get_last_index() + 1;
        let progress = self.get_progress_mut(node);
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = next_index;
        self.send_append(node);
    }

    /// Counts the standby's acknowledgement of `index`, and sends nothing.
    pub fn try_count_acknowledgement(&mut self, from: NodeId, index: u64) -> bool {
        let progress = self.get_progress_mut(from);
        if progress.state != ProgressState::Replicate || progress.is_paused() {
            return false;
        }
        progress.recent_active = true;
        if progress.maybe_update(index) {
            progress.ins.free_to(index);
            if index > self.get_commit_index() {
                self.raft.maybe_commit();
            }
        }
        true
    }

    /// Records that the replicating standby `node` has been sent the entries up to `last_index`.
    pub fn record_sent_entries(&mut self, node: NodeId, last_index: u64) {
        self.get_progress_mut(node).update_state(last_index);
    }
}
