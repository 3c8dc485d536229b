//! Stepping Raft, together with the components that every step can change.
//!
//! After every input, Raft has no unstable entries and no queued messages, and the [`Log`] equals
//! Raft's state.

use bytes::Bytes;
use lotus_journal::{ArchiveEnd, Configuration, Entry, LogPosition};
use lotus_runtime::Time;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::commit_timer::CommitTimer;
use super::election::Election;
use super::environment::Environment;
use super::lineage::Lineage;
use super::peer::{Peer, PeerRole, Peers, Standby};
use super::persistence::Persistence;
use super::recovery::Markers;
use super::vote_gate::VoteGate;
use super::{election, irrevocable, replication};
use crate::compact::{CompactHeader, CompactKind};
use crate::configuration::ConfigurationExt;
use crate::log::Log;
use crate::message::{RaftBody, VoteKind, VoteRequest, create_entry};
use crate::raft_adapter::RaftAdapter;

pub(super) struct Core {
    pub env: Environment,
    pub raft: RaftAdapter,
    pub peers: Peers,
    pub gate: VoteGate,
    pub persistence: Persistence,
    pub election: Election,
    pub lineage: Lineage,
    /// The nodes whose lineages this replica may hold.
    pub continuous_holders: NodeSet,
    /// The application no longer needs the entries up to this index in memory.
    pub applied_index: u64,
    pub commit_timer: CommitTimer,
    /// The last index of the log when this replica became leader.
    inherited_index: u64,
    /// The leader's first entry or latest change of the configuration.
    change_index: u64,
    /// The ticks since that has committed.
    pub committed_change_ticks: u32,
    /// When the evidence expires that this replica has reached its leader's commit index. It ages
    /// with time and not with ticks, so it also expires while this node is paused.
    current_until: Time,
    /// The last term in which this replica, as a standby, has committed an entry of that term.
    confirmed_term: u64,
    /// The last commit index of a leader that this replica has reached.
    leader_commit: u64,
    /// The evidence deadline of a response to this leader's last heartbeat, until a quorum has responded.
    pub heartbeat_deadline: Option<Time>,
}

impl Core {
    pub fn new(env: Environment, log: Log, markers: Markers, lineage: Lineage) -> Self {
        Self {
            raft: RaftAdapter::new(env.node, log, env.options.max_message_bytes),
            peers: Peers::new(env.node),
            gate: VoteGate::default(),
            persistence: Persistence::new(markers),
            election: Election::default(),
            lineage,
            continuous_holders: NodeSet(u128::MAX),
            applied_index: 0,
            commit_timer: CommitTimer::default(),
            inherited_index: 0,
            change_index: 0,
            committed_change_ticks: 0,
            current_until: Time::ZERO,
            confirmed_term: 0,
            leader_commit: 0,
            heartbeat_deadline: None,
            env,
        }
    }

    pub fn get_inherited_index(&self) -> u64 {
        self.inherited_index
    }

    pub fn get_change_index(&self) -> u64 {
        self.change_index
    }

    /// Returns the term in which this replica leads and knows that all entries of earlier terms
    /// are committed.
    pub fn get_claimed_term(&self) -> Option<u64> {
        let required_index = self.inherited_index + u64::from(self.gate.is_recovering());
        let is_current = self.raft.get_commit_index() >= required_index;
        (self.raft.is_leader() && is_current).then_some(self.raft.get_term())
    }

    /// A standby needs a message from its leader whose commit index it has reached, and a leader
    /// needs responses from a quorum. A nonvoter can stop receiving entries at any time.
    pub fn is_current(&self, now: Time) -> bool {
        let has_quorum = || self.peers.has_quorum_with(|peer| now < peer.standby.follows_until);
        self.peers.is_voter()
            && !self.gate.is_recovering()
            && (now < self.current_until || (self.get_claimed_term().is_some() && has_quorum()))
    }

    /// Returns when the last messages arrived which show that no later entry than the commit index
    /// had been committed when they were sent.
    pub fn find_evidence_time(&self, now: Time) -> Option<Time> {
        let has_quorum = |deadline: &Time| {
            self.peers.has_quorum_with(|peer| peer.standby.follows_until >= *deadline)
        };
        let deadline = if self.get_claimed_term().is_some() {
            let deadlines = self.peers.iter().map(|peer| peer.standby.follows_until);
            deadlines.chain([now + self.env.evidence_lifetime]).filter(has_quorum).max()?
        } else {
            // A leader with one follower of five voters may be deposed.
            let leader = self.raft.get_leader()?;
            (self.peers.has_quorum_with(|peer| peer.node == leader)
                && self.confirmed_term == self.raft.get_term())
            .then_some(self.current_until)?
        };
        let lifetime_ns = self.env.evidence_lifetime.as_nanos() as u64;
        self.is_current(now).then(|| Time(deadline.0.saturating_sub(lifetime_ns)))
    }

    pub fn is_settled(&self) -> bool {
        self.peers.has_target_configuration() && self.has_committed_change()
    }

    pub fn has_committed_change(&self) -> bool {
        self.raft.is_leader() && self.raft.get_commit_index() >= self.change_index
    }

    /// Returns the peers that this replica replicates to: none unless it leads.
    pub fn iterate_standbys(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| self.raft.is_leader() && peer.role != PeerRole::External)
    }

    pub fn is_standby(&self, node: NodeId) -> bool {
        self.iterate_standbys().any(|peer| peer.node == node)
    }

    /// Dropping messages bounds the held messages and the log. The leader resends.
    pub fn must_drop_messages(&self) -> bool {
        !self.raft.is_leader() && self.persistence.is_backlogged(&self.env, &self.raft)
    }

    pub fn handle_raft_message(&mut self, from: NodeId, term: u64, body: RaftBody) {
        if !self.gate.may_handle_raft_message(&self.raft, &body) {
            return;
        }
        let is_heartbeat = matches!(body, RaftBody::Heartbeat { .. });
        if self.must_drop_messages() && !(is_heartbeat && term >= self.raft.get_term()) {
            return;
        }
        match body {
            RaftBody::VoteRequest(request) => {
                election::handle_vote_request(self, from, term, request)
            }
            RaftBody::VoteResponse { is_pre_vote: false, is_granted: true }
                if !election::is_vote_durable(self) =>
            {
                self.peers.get_peer_mut(from).deferred_vote_term = Some(term);
            }
            RaftBody::AppendRejected { .. } => {
                self.step_raft(from, term, body);
                replication::report_if_behind(self, from);
            }
            _ => self.step_raft(from, term, body),
        }
    }

    pub fn step_raft(&mut self, from: NodeId, term: u64, body: RaftBody) {
        if term == self.raft.get_term() && self.record_response(from) {
            if let RaftBody::AppendRejected { index, .. } = body {
                self.raft.resume_probing(from, index);
            }
            replication::open_window(self, from, &body);
            replication::confirm_heartbeat(self);
        }
        let leader_commit = match body {
            RaftBody::Heartbeat { is_behind: true, .. } => Some(u64::MAX),
            RaftBody::Append { commit, .. } | RaftBody::Heartbeat { commit, .. } => Some(commit),
            _ => None,
        };
        let is_append = matches!(body, RaftBody::Append { .. });
        self.raft.handle_message(from, term, body);
        self.collect_raft_output();
        if let Some(commit) = leader_commit.filter(|_| term == self.raft.get_term()) {
            self.record_leader_commit(commit, is_append);
        }
    }

    /// Handles an acknowledgement, a commit notice or an append at the end of the log without
    /// stepping Raft. If it returns false, it has consumed none of `entries`.
    pub fn try_fast_step(
        &mut self,
        from: NodeId,
        CompactHeader { kind, term, mut index, commit }: CompactHeader,
        entries: &mut impl Iterator<Item = Bytes>,
    ) -> bool {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == from) else { return false };
        peer.idle_ticks = 0;
        if term != self.raft.get_term() {
            return false;
        }
        if kind == CompactKind::Acknowledgement {
            // The next flush sends whatever the acknowledgement has made room for.
            if !self.record_response(from) || !self.raft.try_count_acknowledgement(from, index) {
                return false;
            }
        } else if self.raft.get_leader() == Some(from) {
            if kind == CompactKind::Append {
                if self.raft.get_log().get_last_position() != (LogPosition { term, index }) {
                    return false;
                }
                for data in entries {
                    index += 1;
                    self.extend_log(create_entry(index, term, data));
                }
                self.persistence.hold_message(
                    &self.raft,
                    from,
                    term,
                    RaftBody::AppendAccepted { index },
                );
            }
            self.raft.commit_to(index.min(commit));
            self.record_leader_commit(commit, kind == CompactKind::Append);
        } else {
            return false;
        }
        self.store_commit_index();
        true
    }

    /// Records a message of the current term, and returns true, if `from` is a standby.
    fn record_response(&mut self, from: NodeId) -> bool {
        let is_standby = self.is_standby(from);
        if is_standby {
            let standby = &mut self.peers.get_peer_mut(from).standby;
            (standby.silent_ticks, standby.follows_until) = (0, self.env.get_evidence_deadline());
        }
        is_standby
    }

    /// Returns whether the leader and one standby can be a minority, so that the leader's message
    /// alone does not show that no other leader exists.
    pub fn needs_confirmation(&self) -> bool {
        self.peers.get_voters().len() > 3
    }

    /// Records a message from the leader, whose commit index is `commit`. Until an entry of its term has
    /// committed, that can be below its predecessor's.
    fn record_leader_commit(&mut self, commit: u64, is_append: bool) {
        let (term, commit_index) = (self.raft.get_term(), self.raft.get_commit_index());
        if self.confirmed_term != term && self.raft.get_log().get_term(commit_index) == Some(term) {
            self.confirmed_term = term;
        }
        if commit_index >= commit && self.confirmed_term == term {
            // Only a new commit index shows that a quorum has responded to the sender of an append.
            if commit > self.leader_commit || !is_append || !self.needs_confirmation() {
                self.current_until = self.env.get_evidence_deadline();
            }
            self.leader_commit = commit;
        }
        self.election.record_leader_message();
    }

    /// Appends the entry after the last one, so no write in progress is invalidated.
    pub fn extend_log(&mut self, entry: Entry) {
        self.persistence.record_append(entry.index);
        self.raft.extend_log(entry);
    }

    pub fn append_configuration(&mut self, configuration: Configuration) {
        let (index, term) = (self.raft.get_log().get_last_index() + 1, self.raft.get_term());
        let entry = Entry { index, term, configuration, data: Bytes::new() };
        self.raft.append_entries([entry]);
        (self.change_index, self.committed_change_ticks) = (index, 0);
        self.collect_raft_output();
    }

    /// Becomes a follower without a leader at `term`, which must not be below the current term.
    pub fn become_follower(&mut self, term: u64) {
        self.raft.become_follower(term);
        self.collect_raft_output();
    }

    pub fn reconsider_election(&mut self) {
        self.election.reconsider_election(&self.env, &self.raft, &self.peers);
    }

    /// Must follow a change of Raft's commit index alone.
    fn store_commit_index(&mut self) {
        let log = self.raft.get_log();
        if log.hard_state.commit < log.get_last_empty_index() {
            // The commit of a configuration changes the peers' roles.
            return self.collect_raft_output();
        }
        self.raft.store_commit_index();
    }

    /// Must follow every change to Raft's state.
    pub fn collect_raft_output(&mut self) {
        irrevocable::update_irrevocable_position(self);
        self.persistence.store_raft_state(&mut self.raft);
        self.apply_configuration();
        if self.election.observe_leader(&self.env, &self.raft, &mut self.peers)
            && self.raft.is_leader()
        {
            self.start_leadership();
        }
        for (to, term, body) in self.raft.take_messages() {
            if let RaftBody::VoteRequest(VoteRequest { kind, .. }) = body
                && kind != VoteKind::PreVote
            {
                // The responses wait for the sync instead.
                let is_durable = self.persistence.is_term_reserved(term)
                    && self.raft.get_durable_index() == self.raft.get_log().get_last_index();
                let write_number = if is_durable {
                    0
                } else {
                    self.persistence.request_covering_write(&self.raft)
                };
                self.election.record_own_vote(term, kind, write_number);
                replication::send_raft_message(self, to, term, body);
            } else if matches!(body, RaftBody::VoteResponse { is_pre_vote: false, .. })
                && self.persistence.is_term_reserved(term)
                && self.gate.may_release_vote(&self.raft, &body)
            {
                replication::send_raft_message(self, to, term, body);
            } else if body.needs_sync() {
                self.persistence.hold_message(&self.raft, to, term, body);
            } else {
                replication::send_raft_message(self, to, term, body);
            }
        }
    }

    /// Makes Raft and the peers' roles reflect the log and the target.
    fn apply_configuration(&mut self) {
        let log = self.raft.get_log();
        let voters = log.get_configuration().get_voters();
        let replicas = log.get_configuration().get_members()
            | log.get_committed_configuration().get_members()
            | self.peers.get_target_set();
        let paired_voters = log.get_configuration().get_paired_voters();
        if let Some(old_replicas) = self.peers.set_configuration(voters, paired_voters, replicas)
            && !voters.is_empty()
        {
            self.raft.set_nodes(voters, paired_voters, replicas - voters, old_replicas - replicas);
            self.persistence.store_raft_state(&mut self.raft);
        }
    }

    fn start_leadership(&mut self) {
        self.raft.stop_commit_broadcasts();
        self.commit_timer = CommitTimer::default();
        self.change_index = self.raft.get_log().get_last_index();
        self.inherited_index = self.change_index - 1;
        self.peers.iter_mut().for_each(|peer| peer.standby = Standby::default());
        if self.get_claimed_term().is_some() {
            let voters = self.peers.get_voters() & self.peers.select_nodes(Peer::is_available);
            (voters - self.env.node.into())
                .iter()
                .for_each(|node| self.raft.assume_matching_log(node));
        }
    }

    pub fn advance_durable_index(&mut self, index: u64) {
        if index > self.raft.get_durable_index() {
            self.raft.raise_durable_index(index);
        }
        self.lineage.record_position(self.raft.get_durable_position());
        self.store_commit_index();
    }

    /// Aligns the log with the archive, whose entries are committed and durable.
    pub fn adopt_archive_end(&mut self, end: ArchiveEnd) {
        let last = end.position;
        if last.index <= self.raft.get_log().archived_index {
            return;
        }
        if self.raft.get_log().contains_position(last) {
            self.raft.commit_to(last.index);
            self.persistence.store_raft_state(&mut self.raft);
            self.raft.get_log_mut().archived_index = last.index;
            return self.advance_durable_index(last.index);
        }
        assert!(!self.raft.is_leader(), "the leader's log lacks the committed entry {last:?}");
        self.persistence.reset_log(&mut self.raft, end);
        self.collect_raft_output();
    }
}
