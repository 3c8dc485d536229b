//! When a replica abandons its leader, campaigns, or steps down.
//!
//! Nothing here affects safety. Voters rank each other by readiness and then by preference. When
//! the leader is lost, the first in rank campaigns at once and the others wait one stagger per
//! rank. A voter that still has a leader defers vote requests instead of answering them, so a
//! single node cannot depose a leader, and the answer is immediate once the voter agrees.

use std::cmp::Reverse;
use std::time::Duration;

use lotus_runtime::Time;
use lotus_types::NodeId;

use super::core::Core;
use super::environment::Environment;
use super::handover::ReturnBackoff;
use super::peer::{Peer, Peers};
use super::transfer::Transfers;
use crate::message::{Message, RaftBody, VoteKind, VoteRequest};
use crate::options::TICKS_PER_TIMEOUT;
use crate::raft_adapter::{RaftAdapter, StateRole, get_raft_id};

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
    history: LeaderHistory,
    /// The ticks since the last message from a leader.
    silent_ticks: u32,
    /// Counts the changes of `observed`.
    change_number: u64,
    /// The write that holds this replica's last vote for itself.
    vote_write: u64,
    /// The last term that a hand-over to this replica has started.
    handover_term: u64,
    /// When to campaign; `None` while there is a leader.
    campaign_deadline: Option<Time>,
    /// When a leader that cannot reach a quorum steps down.
    step_down_deadline: Option<Time>,
    /// Raft's term, vote and leader after the previous step.
    observed: (u64, u64, Option<NodeId>),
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

    /// Returns a number that changes with the term, the vote or the leader.
    pub fn get_change_number(&self) -> u64 {
        self.change_number
    }

    pub fn get_history(&self) -> LeaderHistory {
        self.history
    }

    pub fn set_history(&mut self, history: LeaderHistory) {
        self.history = history;
    }

    pub fn reset_return_backoff(&mut self) {
        self.history.return_backoff.reset();
    }

    pub fn record_leader_message(&mut self) {
        self.silent_ticks = 0;
    }

    /// Records that the write `write_number` holds this replica's vote for itself in `term`.
    pub fn record_own_vote(&mut self, term: u64, kind: VoteKind, write_number: u64) {
        self.vote_write = write_number;
        if kind == VoteKind::Handover {
            self.handover_term = term;
        }
    }

    /// Returns whether a hand-over to this replica started the current term.
    pub fn is_handover_term(&self, raft: &RaftAdapter) -> bool {
        self.handover_term == raft.get_term()
    }

    /// Returns how many voters should campaign before this one.
    fn get_rank(&self, env: &Environment, peers: &Peers) -> u32 {
        let get_key = |node, readiness| (Reverse(readiness), peers.get_preference(node));
        let own_key = get_key(env.node, peers.own_readiness);
        let lost_leader = self.history.last.map(|(leader, _)| leader);
        let is_ahead = |peer: &&Peer| {
            peer.view.is_reachable()
                && !peer.view.is_late
                && Some(peer.node) != lost_leader
                && get_key(peer.node, peer.readiness) < own_key
        };
        let rank = peers.iterate_voting_peers().filter(is_ahead).count() as u32;
        // Before the first election the preferred leader may only be slower to finish its probe.
        rank + u32::from(lost_leader.is_none() && env.node != peers.get_preferred_leader())
    }

    fn get_staggered_time(&self, env: &Environment, peers: &Peers, delay: Duration) -> Time {
        env.now + delay + env.options.get_stagger() * self.get_rank(env, peers)
    }

    fn schedule_campaign(&mut self, env: &Environment, peers: &Peers, delay: Duration) {
        self.campaign_deadline = Some(self.get_staggered_time(env, peers, delay));
    }

    /// Updates the timers, and returns true, if a step has changed the term, the vote or the leader.
    pub fn observe_leader(
        &mut self,
        env: &Environment,
        raft: &RaftAdapter,
        peers: &mut Peers,
    ) -> bool {
        let current = (raft.get_term(), raft.get_vote(), raft.get_leader());
        let (old_term, old_vote, _) = self.observed;
        if std::mem::replace(&mut self.observed, current) == current {
            return false;
        }
        self.step_down_deadline = None;
        self.change_number += 1;
        if let Some(leader) = raft.get_leader() {
            self.record_leader(env, raft, peers, leader);
        } else if self.is_vote_pending(raft, peers)
            && (old_term, old_vote) != (raft.get_term(), raft.get_vote())
        {
            // Slow disks can make an election last longer than the timeout.
            let exponent = self.vote_count.min(MAX_BACKOFF_EXPONENT);
            self.vote_count = exponent + 1;
            self.schedule_campaign(env, peers, env.options.election_timeout * (1 << exponent));
        } else {
            self.schedule_campaign(env, peers, env.options.get_stagger());
        }
        true
    }

    fn record_leader(
        &mut self,
        env: &Environment,
        raft: &RaftAdapter,
        peers: &mut Peers,
        leader: NodeId,
    ) {
        self.campaign_deadline = None;
        self.vote_count = 0;
        self.silent_ticks = 0;
        let current = (leader, raft.get_term());
        let is_preferred = leader == peers.get_preferred_leader();
        // A stall that ends before a suspicion is not a failure.
        let is_stall = (self.history.last.and_then(|(node, _)| peers.find_peer(node)))
            .is_some_and(|peer| peer.view.is_reachable() && !peer.is_fast(env.now));
        let history = &mut self.history;
        if is_preferred || !is_stall {
            history.return_backoff.record_leader(
                env.now,
                is_preferred,
                env.options.leader_return_delay,
            );
        }
        if let Some(previous) = history.last.replace(current).filter(|last| *last != current) {
            history.change_count += 1;
            if previous.0 != leader && !is_stall && peers.find_peer(previous.0).is_some() {
                peers.get_peer_mut(previous.0).record_failure();
            }
        }
    }

    /// Counts the loss of leadership by a stall that has since become a failure of `node`.
    pub fn record_former_leader_failure(&mut self, env: &Environment, peers: &Peers, node: NodeId) {
        if node == peers.get_preferred_leader() {
            let base_delay = env.options.leader_return_delay;
            self.history.return_backoff.record_leader(env.now, false, base_delay);
        }
    }

    /// Returns whether this replica has voted in an election that can still succeed.
    pub fn is_vote_pending(&self, raft: &RaftAdapter, peers: &Peers) -> bool {
        let has_term_had_leader =
            self.history.last.is_some_and(|(_, term)| term == raft.get_term());
        let is_candidate =
            |peer: &Peer| get_raft_id(peer.node) == raft.get_vote() && peer.view.is_reachable();
        raft.get_role() == StateRole::Candidate
            || (!has_term_had_leader && peers.iter().any(is_candidate))
    }

    /// Brings the campaign forward if a change of readiness or reachability raised the rank.
    pub fn reconsider_election(&mut self, env: &Environment, raft: &RaftAdapter, peers: &Peers) {
        let time = self.get_staggered_time(env, peers, Duration::ZERO);
        if !self.is_vote_pending(raft, peers)
            && let Some(deadline) = &mut self.campaign_deadline
        {
            *deadline = time.min(*deadline);
        }
    }

    /// Returns whether no leader has been heard for an election timeout.
    pub fn is_leader_silent(&self) -> bool {
        self.silent_ticks > TICKS_PER_TIMEOUT
    }
}

/// Stops trusting the current leader and answers the vote requests that were deferred.
pub fn abandon_leader(core: &mut Core) {
    core.raft.forget_leader();
    core.collect_raft_output();
    core.election.schedule_campaign(&core.env, &core.peers, Duration::ZERO);
    let mut requests = Vec::new();
    for peer in core.peers.iter_mut() {
        if let Some((arrival, term, request)) = peer.deferred_request.take()
            && core.env.now - arrival < core.env.options.election_timeout / 2
        {
            requests.push((peer.node, peer.view.is_reachable(), term, request));
        }
    }
    // Two waiting pre-candidates can have granted each other's requests, and would split the vote.
    let pre_votes = requests.iter().filter(|(.., request)| request.kind == VoteKind::PreVote);
    let best = pre_votes.max_by_key(|&&(node, is_reachable, term, request)| {
        (is_reachable, request.last, term, Reverse(core.peers.get_preference(node)))
    });
    let best_node = best.map(|&(node, ..)| node);
    for (node, _, term, request) in requests {
        if request.kind != VoteKind::PreVote || Some(node) == best_node {
            core.handle_raft_message(node, term, RaftBody::VoteRequest(request));
        }
    }
}

pub fn handle_vote_request(core: &mut Core, from: NodeId, term: u64, request: VoteRequest) {
    if is_leader_unreachable(core) {
        abandon_leader(core);
    }
    let is_new_term = term > core.raft.get_term();
    if is_new_term && core.raft.get_leader().is_some() && request.kind != VoteKind::Handover {
        core.peers.get_peer_mut(from).deferred_request = Some((core.env.now, term, request));
        return;
    }
    let own_last = core.raft.get_log().get_last_position();
    let is_better_candidate = (request.last, core.peers.get_preference(core.env.node))
        > (own_last, core.peers.get_preference(from));
    // Two pre-candidates that granted each other's requests would split the real vote.
    if is_new_term && is_better_candidate && core.raft.get_role() == StateRole::PreCandidate {
        core.become_follower(core.raft.get_term());
    }
    core.step_raft(from, term, RaftBody::VoteRequest(request));
    if !is_new_term
        || core.raft.get_leader().is_some()
        || core.election.is_vote_pending(&core.raft, &core.peers)
    {
        return;
    }
    if request.last < own_last {
        core.election.campaign_deadline = Some(core.env.now);
    } else if term > core.election.postponed_term {
        core.election.postponed_term = term;
        core.election.schedule_campaign(
            &core.env,
            &core.peers,
            core.env.options.election_timeout / 2,
        );
    }
}

pub fn tick_election(core: &mut Core) {
    if core.raft.is_leader() {
        for peer in core.peers.iter_mut() {
            peer.standby.silent_ticks = peer.standby.silent_ticks.saturating_add(1);
        }
        if !core.peers.has_quorum_with(|peer| peer.standby.silent_ticks <= TICKS_PER_TIMEOUT) {
            step_down(core);
        }
        return;
    }
    core.election.silent_ticks = core.election.silent_ticks.saturating_add(1);
    if is_leader_unreachable(core)
        || (core.election.is_leader_silent() && core.raft.get_leader().is_some())
    {
        abandon_leader(core);
    }
}

/// Returns whether the leader is suspected or late although its messages arrive, as in a one-way cut
/// or behind a backlog.
fn is_leader_unreachable(core: &Core) -> bool {
    let leader = core.raft.get_leader().and_then(|leader| core.peers.find_peer(leader));
    leader.is_some_and(|leader| !leader.view.is_reachable() || leader.view.is_late)
}

pub fn is_vote_durable(core: &Core) -> bool {
    core.persistence.is_durable(core.election.vote_write)
}

fn count_deferred_votes(core: &mut Core) {
    for peer_index in 0..core.peers.len() {
        if let Some(term) = core.peers[peer_index].deferred_vote_term.take() {
            let body = RaftBody::VoteResponse { is_pre_vote: false, is_granted: true };
            core.handle_raft_message(core.peers[peer_index].node, term, body);
        }
    }
}

pub fn advance_election(core: &mut Core, transfers: &Transfers) {
    if core.raft.get_role() == StateRole::Candidate && is_vote_durable(core) {
        count_deferred_votes(core);
    }
    if core.raft.is_leader() {
        check_quorum(core);
    } else if core.election.campaign_deadline.is_some_and(|deadline| deadline <= core.env.now) {
        campaign(core, transfers);
    }
}

/// Steps down after a grace period, so that a brief stall of the standbys changes no leader.
fn check_quorum(core: &mut Core) {
    if core.peers.can_reach_quorum() {
        core.election.step_down_deadline = None;
        return;
    }
    let grace_end = core.env.now + core.env.options.get_stagger();
    if *core.election.step_down_deadline.get_or_insert(grace_end) <= core.env.now {
        step_down(core);
    }
}

pub fn step_down(core: &mut Core) {
    core.become_follower(core.raft.get_term());
    core.peers.broadcast(&mut core.env, &Message::Resync);
}

fn campaign(core: &mut Core, transfers: &Transfers) {
    // A sole voter wins at once, and Raft requires a new leader's log to be durable. A
    // candidate that awaits its disk has not counted its votes yet.
    let must_be_durable =
        core.peers.get_voters().len() == 1 || core.raft.get_role() == StateRole::Candidate;
    if must_be_durable && !core.persistence.is_state_durable(&core.raft) {
        core.election.campaign_deadline = Some(core.env.now + core.env.options.get_stagger() / 8);
        return;
    }
    core.election.schedule_campaign(&core.env, &core.peers, core.env.options.election_timeout / 2);
    let is_voter = core.peers.is_voter();
    if is_voter
        && core.gate.may_campaign(&core.raft)
        && transfers.may_join_term(core, core.raft.get_term())
        && core.peers.can_reach_quorum()
        && !core.persistence.is_backlogged(&core.env, &core.raft)
    {
        core.raft.start_pre_vote();
        core.collect_raft_output();
    }
}
