//! Changing the voters of a group.
//!
//! Every entry states a configuration, and a replica obeys that of its last entry, committed or
//! not. A leader that has committed an entry of its term makes one step at a time:
//!
//! ```text
//! learner -> nonvoting member -> voter -> nonvoting member -> not a member
//! ```
//!
//! Each step changes at most one voter, so consecutive quorums intersect. The nonvoting steps exist
//! for Recovery: the members of a configuration include the voters of its predecessor and of every
//! successor, and so everyone to whom a replica can have made a promise that still matters.
//! `journal/membership-changes.md` has the argument.

use bytes::Bytes;
use lotus_journal::{Configuration, Entry};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

use super::Consensus;
use super::peer::{Peer, PeerRole, Standby};
use crate::Readiness;
use crate::configuration::ConfigurationExt;
use crate::message::{convert_to_raft_entry, get_raft_id};
use crate::planted_bug::is_planted;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

#[derive(Default)]
pub(super) struct Membership {
    /// The voters that the group should have, in order of preference. Safety never depends on it.
    pub target: Vec<NodeId>,
    pub target_set: NodeSet,
    /// The voters that Raft and the peers' roles reflect.
    pub voters: NodeSet,
    /// Likewise, the nodes that a leader replicates to.
    replicas: NodeSet,
    /// The leader's first entry or latest step.
    pub change_index: u64,
}

impl Consensus {
    pub fn set_target_voters(&mut self, target: &[NodeId]) {
        let target_set: NodeSet = target.iter().copied().collect();
        assert_eq!(target_set.len(), target.len().max(1), "invalid target voters {target:?}");
        let is_new_preference = self.membership.target.first() != target.first();
        (self.membership.target, self.membership.target_set) = (target.to_vec(), target_set);
        self.collect_raft_output();
        self.sort_peers();
        if is_new_preference {
            self.election.history.return_backoff.reset();
            if target[0] != self.node {
                self.get_peer_mut(target[0]).has_failed = false;
            }
        }
    }

    pub(super) fn get_preferred_leader(&self) -> NodeId {
        self.membership.target[0]
    }

    /// Returns a key that orders the target voters by preference, and before all other nodes.
    pub(super) fn get_preference(&self, node: NodeId) -> usize {
        let target = &self.membership.target;
        target.iter().position(|&voter| voter == node).unwrap_or(target.len() + node.get_index())
    }

    pub(super) fn sort_by_preference(&self, nodes: NodeSet) -> Vec<NodeId> {
        let mut nodes: Vec<_> = nodes.iter().collect();
        nodes.sort_by_key(|&node| self.get_preference(node));
        nodes
    }

    pub fn list_voters(&self) -> Vec<NodeId> {
        self.sort_by_preference(self.membership.voters)
    }

    pub(super) fn is_voter(&self) -> bool {
        self.membership.voters.contains(self.node)
    }

    pub fn is_settled(&self) -> bool {
        let Membership { target_set, voters, replicas, .. } = self.membership;
        voters == target_set && replicas == target_set && self.has_committed_change()
    }

    fn has_committed_change(&self) -> bool {
        self.is_leader() && self.raft.raft_log.committed >= self.membership.change_index
    }

    /// Makes Raft and the peers' roles reflect the log and the target.
    pub(super) fn apply_configuration(&mut self) {
        let log = self.get_log();
        let voters = log.get_configuration().get_voters();
        let replicas = log.get_configuration().get_members()
            | log.get_committed_configuration().get_members()
            | self.membership.target_set;
        let old_voters = std::mem::replace(&mut self.membership.voters, voters);
        let old_replicas = std::mem::replace(&mut self.membership.replicas, replicas);
        if (old_voters, old_replicas) == (voters, replicas) {
            return;
        }
        self.add_peers(replicas);
        for peer in &mut self.peers {
            peer.role = if voters.contains(peer.node) {
                PeerRole::Voter
            } else if replicas.contains(peer.node) {
                PeerRole::Learner
            } else {
                peer.standby = Standby::default();
                PeerRole::External
            };
        }
        if !voters.is_empty() {
            // Raft would otherwise send entries to every peer with the window of one.
            self.raft.mut_store().send_limit = 0;
            self.change_raft_nodes(voters - old_voters, ConfChangeType::AddNode);
            self.change_raft_nodes(replicas - voters, ConfChangeType::AddLearnerNode);
            self.change_raft_nodes(old_replicas - replicas, ConfChangeType::RemoveNode);
            self.store_raft_state();
        }
    }

    fn change_raft_nodes(&mut self, nodes: NodeSet, change_type: ConfChangeType) {
        for node_id in nodes.iter().map(get_raft_id) {
            let change = ConfChangeSingle { change_type, node_id, ..Default::default() };
            let changes = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&changes).expect("a voter remains after each change");
        }
    }

    /// Makes the leader's next step towards the target, if one is possible.
    pub(super) fn advance_membership(&mut self) {
        if !self.is_leader() || self.is_settled() || self.handover.is_started() {
            return;
        }
        let is_gate_skipped = if self.raft.commit_to_current_term() {
            is_planted!(self, OverlapChanges)
        } else {
            is_planted!(self, ChangeBeforeFirstCommit)
        };
        if (self.has_committed_change() || is_gate_skipped)
            && let Some((NodeSet(voters), NodeSet(nonvoters))) = self.plan_step()
        {
            let configuration =
                Configuration { voters, nonvoters, ..self.get_log().get_configuration() };
            self.append_configuration(configuration);
        }
    }

    pub(super) fn append_configuration(&mut self, configuration: Configuration) {
        let (index, term) = (self.get_log().get_last_index() + 1, self.raft.term);
        let entry = Entry { index, term, configuration, data: Bytes::new() };
        self.raft.raft_log.append(&[convert_to_raft_entry(entry)]);
        self.membership.change_index = index;
        self.collect_raft_output();
    }

    /// Returns the next voters and nonvoting members.
    fn plan_step(&self) -> Option<(NodeSet, NodeSet)> {
        let (voters, empty) = (self.membership.voters, NodeSet::default());
        if let Some(node) = self.get_log().get_configuration().get_nonvoters().iter().next() {
            if !self.find_peer(node).is_some_and(|peer| self.may_join(peer)) {
                return Some((voters, empty));
            }
            let has_synced_step = self.get_progress(node).matched >= self.membership.change_index;
            return has_synced_step.then_some((voters | node.into(), empty));
        }
        if let Some(node) = self.find_leaving_voter().filter(|&node| node != self.node) {
            let nonvoters = if is_planted!(self, SkipLeavingStep) { empty } else { node.into() };
            return Some((voters - node.into(), nonvoters));
        }
        let node = self.peers.iter().find(|peer| self.may_join(peer))?.node.into();
        Some(if is_planted!(self, SkipJoiningStep) {
            (voters | node, empty)
        } else {
            (voters, node)
        })
    }

    /// Returns whether `peer` is as complete a replica as this leader, history included.
    fn is_complete_replica(&self, peer: &Peer) -> bool {
        peer.is_caught_up()
            && peer.readiness >= self.announced_readiness.max(Readiness::Ineligible)
            && (peer.readiness != Readiness::Backfilling || !self.backfill.is_complete())
    }

    fn may_join(&self, peer: &Peer) -> bool {
        // A group that lacks a voter does not wait for the learner's application and history.
        let is_degraded = self.iterate_voting_peers().any(|voter| !voter.is_available());
        let can_vote = peer.is_caught_up() && peer.readiness > Readiness::Stalled;
        (self.membership.target_set - self.membership.voters).contains(peer.node)
            && (self.is_complete_replica(peer)
                || (is_degraded && can_vote)
                || is_planted!(self, PromoteLaggingLearner))
    }

    /// Returns a voter outside the target that the group can spare. This leader comes last.
    pub(super) fn find_leaving_voter(&self) -> Option<NodeId> {
        let Membership { target_set, voters, .. } = self.membership;
        if voters.len() <= target_set.len() {
            return None;
        }
        let (surplus, available) = (voters - target_set, self.select_nodes(Peer::is_available));
        if let Some(node) = (surplus - available).iter().next() {
            return Some(node);
        }
        let complete = voters & self.select_nodes(|peer| self.is_complete_replica(peer));
        let is_spare = |&node: &NodeId| (complete - node.into()).len() >= target_set.len();
        surplus.iter().filter(is_spare).min_by_key(|&node| node == self.node)
    }
}
