//! When a replica abandons its leader, campaigns, or steps down.
//!
//! Nothing here affects safety. Voters rank each other by readiness and then by preference. When
//! the leader is lost, the first in rank campaigns at once and the others wait one stagger per
//! rank. A voter that still has a leader defers vote requests instead of answering them, so a
//! single node cannot depose a leader, and the answer is immediate once the voter agrees.

use std::cmp::Reverse;
use std::time::Duration;

use lotus_runtime::Time;
use raft::StateRole;

use super::Consensus;
use super::handover::{Handover, ReturnBackoff};
use super::peer::Standby;
use crate::message::{Message, RaftBody, VoteKind, VoteRequest, get_node_id, get_raft_id};
use crate::options::TICKS_PER_TIMEOUT;
use crate::planted_bug::is_planted;
use lotus_types::NodeId;

/// The most doublings of the election timeout after consecutive failed elections.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// What survives a restart of the replica process.
#[derive(Clone, Copy, Default)]
pub(super) struct LeaderHistory {
    /// The last known leader and its term.
    last: Option<(NodeId, u64)>,
    pub change_count: u64,
    pub return_backoff: ReturnBackoff,
}

#[derive(Default)]
pub(super) struct Election {
    pub history: LeaderHistory,
    /// The ticks since the last message from a leader.
    pub silent_ticks: u32,
    /// The last index of the log when this replica became leader.
    pub inherited_index: u64,
    /// The write that holds this replica's vote for itself in a hand-over.
    pub vote_write: u64,
    /// The term of that vote.
    pub handover_term: u64,
    /// When to campaign; `None` while there is a leader.
    campaign_deadline: Option<Time>,
    /// When a leader that cannot reach a quorum steps down.
    step_down_deadline: Option<Time>,
    /// Raft's term, vote and leader after the previous step.
    observed: (u64, u64, u64),
    /// The votes cast since the last known leader.
    vote_count: u32,
    /// The last term for which a granted pre-vote has postponed `campaign_deadline`.
    postponed_term: u64,
}

impl Election {
    pub fn new(now: Time) -> Self {
        Self { campaign_deadline: Some(now), ..Self::default() }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.campaign_deadline.or(self.step_down_deadline)
    }
}

impl Consensus {
    pub fn get_leader(&self) -> Option<NodeId> {
        get_node_id(self.raft.leader_id)
    }

    /// Returns whether a hand-over to this replica started the current term.
    pub fn is_handover_term(&self) -> bool {
        self.election.handover_term == self.raft.term
    }

    /// Returns how many voters should campaign before this one.
    fn get_rank(&self) -> u32 {
        let get_key = |node, readiness| (Reverse(readiness), self.get_preference(node));
        let own_key = get_key(self.node, self.announced_readiness);
        let lost_leader = self.election.history.last.map(|(leader, _)| leader);
        let is_ahead = |peer: &&super::Peer| {
            peer.view.is_reachable()
                && !peer.view.is_late
                && Some(peer.node) != lost_leader
                && get_key(peer.node, peer.readiness) < own_key
        };
        let rank = self.iterate_voting_peers().filter(is_ahead).count() as u32;
        // Before the first election the preferred leader may only be slower to finish its probe.
        rank + u32::from(lost_leader.is_none() && self.node != self.get_preferred_leader())
    }

    fn get_staggered_time(&self, delay: Duration) -> Time {
        self.now + delay + self.options.get_stagger() * self.get_rank()
    }

    fn schedule_campaign(&mut self, delay: Duration) {
        self.election.campaign_deadline = Some(self.get_staggered_time(delay));
    }

    /// Updates the timers after a step that may have changed the term, the vote or the leader.
    pub(super) fn observe_leader(&mut self) {
        let current = (self.raft.term, self.raft.vote, self.raft.leader_id);
        let (old_term, old_vote, _) = self.election.observed;
        if std::mem::replace(&mut self.election.observed, current) == current {
            return;
        }
        self.election.step_down_deadline = None;
        self.handover = Handover::default();
        if let Some(leader) = self.get_leader() {
            return self.record_leader(leader);
        }
        if self.is_vote_pending() && (old_term, old_vote) != (self.raft.term, self.raft.vote) {
            // Slow disks can make an election last longer than the timeout.
            let exponent = self.election.vote_count.min(MAX_BACKOFF_EXPONENT);
            self.election.vote_count = exponent + 1;
            self.schedule_campaign(self.options.election_timeout * (1 << exponent));
        } else {
            self.schedule_campaign(self.options.get_stagger());
        }
    }

    fn record_leader(&mut self, leader: NodeId) {
        self.election.campaign_deadline = None;
        self.election.vote_count = 0;
        self.election.silent_ticks = 0;
        let current = (leader, self.raft.term);
        let is_preferred = leader == self.get_preferred_leader();
        // A stall that ends before a suspicion is not a failure.
        let is_stall = (self.election.history.last.and_then(|(node, _)| self.find_peer(node)))
            .is_some_and(|peer| peer.view.is_reachable() && !self.is_fast(peer));
        let history = &mut self.election.history;
        if is_preferred || !is_stall {
            history.return_backoff.record_leader(
                self.now,
                is_preferred,
                self.options.leader_return_delay,
            );
        }
        if let Some(previous) = history.last.replace(current).filter(|last| *last != current) {
            history.change_count += 1;
            if previous.0 != leader && !is_stall && self.find_peer(previous.0).is_some() {
                self.get_peer_mut(previous.0).record_failure();
            }
        }
        if leader == self.node {
            // Raft broadcasts every commit until it has ruled out a pending configuration change.
            self.raft.pending_conf_index = 0;
            self.membership.change_index = self.get_log().get_last_index();
            self.election.inherited_index = self.get_log().get_last_index() - 1;
            self.peers.iter_mut().for_each(|peer| peer.standby = Standby::default());
            self.assume_matching_logs();
        }
    }

    /// Counts the loss of leadership by a stall that has since become a failure of `node`.
    pub(super) fn record_former_leader_failure(&mut self, node: NodeId) {
        if node == self.get_preferred_leader() {
            let base_delay = self.options.leader_return_delay;
            self.election.history.return_backoff.record_leader(self.now, false, base_delay);
        }
    }

    /// Returns whether this replica has voted in an election that can still succeed.
    pub(super) fn is_vote_pending(&self) -> bool {
        let has_term_had_leader =
            self.election.history.last.is_some_and(|(_, term)| term == self.raft.term);
        let is_candidate = |peer: &super::Peer| {
            get_raft_id(peer.node) == self.raft.vote && peer.view.is_reachable()
        };
        self.raft.state == StateRole::Candidate
            || (!has_term_had_leader && self.peers.iter().any(is_candidate))
    }

    /// Stops trusting the current leader and answers the vote requests that were deferred.
    pub(super) fn abandon_leader(&mut self) {
        self.raft.leader_id = raft::INVALID_ID;
        self.collect_raft_output();
        self.schedule_campaign(Duration::ZERO);
        for peer_index in 0..self.peers.len() {
            let peer = &mut self.peers[peer_index];
            if let Some((arrival, term, request)) = peer.deferred_request.take()
                && self.now - arrival < self.options.election_timeout / 2
            {
                let node = peer.node;
                self.handle_raft_message(node, term, RaftBody::VoteRequest(request));
            }
        }
    }

    /// Brings the campaign forward if a change of readiness or reachability raised the rank.
    pub(super) fn reconsider_election(&mut self) {
        let time = self.get_staggered_time(Duration::ZERO);
        if !self.is_vote_pending()
            && let Some(deadline) = &mut self.election.campaign_deadline
        {
            *deadline = time.min(*deadline);
        }
    }

    pub(super) fn handle_vote_request(&mut self, from: NodeId, term: u64, request: VoteRequest) {
        if self.is_leader_unreachable() {
            self.abandon_leader();
        }
        let is_new_term = term > self.raft.term;
        if is_new_term && self.get_leader().is_some() && request.kind != VoteKind::Handover {
            self.get_peer_mut(from).deferred_request = Some((self.now, term, request));
            return;
        }
        let own_last = self.get_log().get_last_position();
        let is_better_candidate =
            (request.last, self.get_preference(self.node)) > (own_last, self.get_preference(from));
        // Two pre-candidates that granted each other's requests would split the real vote.
        if is_new_term && is_better_candidate && self.raft.state == StateRole::PreCandidate {
            self.become_follower(self.raft.term);
        }
        self.step_raft(from, term, RaftBody::VoteRequest(request));
        if !is_new_term || self.get_leader().is_some() || self.is_vote_pending() {
            return;
        }
        if request.last < own_last {
            self.election.campaign_deadline = Some(self.now);
        } else if term > self.election.postponed_term {
            self.election.postponed_term = term;
            self.schedule_campaign(self.options.election_timeout / 2);
        }
    }

    pub(super) fn tick_election(&mut self) {
        if self.is_leader() {
            for peer in &mut self.peers {
                peer.standby.silent_ticks = peer.standby.silent_ticks.saturating_add(1);
            }
            if !self.has_quorum_with(|peer| peer.standby.silent_ticks <= TICKS_PER_TIMEOUT) {
                self.step_down();
            }
            return;
        }
        self.election.silent_ticks = self.election.silent_ticks.saturating_add(1);
        if self.is_leader_unreachable() || (self.is_leader_silent() && self.get_leader().is_some())
        {
            self.abandon_leader();
        }
    }

    /// Returns whether the leader is suspected although its messages arrive, as in a one-way cut.
    fn is_leader_unreachable(&self) -> bool {
        let leader = self.get_leader().and_then(|leader| self.find_peer(leader));
        leader.is_some_and(|leader| !leader.view.is_reachable())
    }

    /// Returns whether no leader has been heard for an election timeout.
    pub(super) fn is_leader_silent(&self) -> bool {
        self.election.silent_ticks > TICKS_PER_TIMEOUT
    }

    pub(super) fn is_vote_durable(&self) -> bool {
        self.persistence.is_durable(self.election.vote_write)
            || is_planted!(self, LeadBeforeVoteIsDurable)
    }

    fn count_deferred_votes(&mut self) {
        for peer_index in 0..self.peers.len() {
            if let Some(term) = self.peers[peer_index].deferred_vote_term.take() {
                let body = RaftBody::VoteResponse { is_pre_vote: false, is_granted: true };
                self.handle_raft_message(self.peers[peer_index].node, term, body);
            }
        }
    }

    pub(super) fn advance_election(&mut self) {
        if self.raft.state == StateRole::Candidate && self.is_vote_durable() {
            self.count_deferred_votes();
        }
        if self.is_leader() {
            self.check_quorum();
        } else if self.election.campaign_deadline.is_some_and(|deadline| deadline <= self.now) {
            self.campaign();
        }
    }

    /// Steps down after a grace period, so that a brief stall of the standbys changes no leader.
    fn check_quorum(&mut self) {
        if self.can_reach_quorum() {
            self.election.step_down_deadline = None;
            return;
        }
        let grace_end = self.now + self.options.get_stagger();
        if *self.election.step_down_deadline.get_or_insert(grace_end) <= self.now {
            self.step_down();
        }
    }

    pub(super) fn step_down(&mut self) {
        self.become_follower(self.raft.term);
        self.broadcast(&Message::Resync);
    }

    fn campaign(&mut self) {
        // A sole voter wins at once, and Raft requires a new leader's log to be durable. A
        // candidate that awaits its disk has not sent its requests yet.
        let must_be_durable =
            self.membership.voters.len() == 1 || self.raft.state == StateRole::Candidate;
        if must_be_durable && !self.is_state_durable() {
            self.election.campaign_deadline = Some(self.now + self.options.get_stagger() / 8);
            return;
        }
        self.schedule_campaign(self.options.election_timeout / 2);
        let is_voter = self.is_voter() || is_planted!(self, CampaignAsNonvoter);
        if is_voter && self.may_campaign() && self.can_reach_quorum() && !self.is_backlogged() {
            self.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
            self.collect_raft_output();
        }
    }
}
