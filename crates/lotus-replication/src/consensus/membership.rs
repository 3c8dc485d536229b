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

use lotus_journal::Configuration;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::core::Core;
use super::handover::Handover;
use super::peer::Peer;
use super::transfer::Transfers;
use crate::Readiness;
use crate::configuration::ConfigurationExt;

/// Makes the leader's next step towards the target, if one is possible.
pub fn advance_membership(core: &mut Core, handover: &Handover, transfers: &Transfers) {
    if !core.raft.is_leader() || core.is_settled() || handover.is_started(core) {
        return;
    }
    let may_step = core.has_committed_change();
    if may_step && let Some((NodeSet(voters), NodeSet(nonvoters))) = plan_step(core, transfers) {
        let configuration =
            Configuration { voters, nonvoters, ..core.raft.get_log().get_configuration() };
        core.append_configuration(configuration);
    }
}

/// Returns the next voters and nonvoting members.
fn plan_step(core: &Core, transfers: &Transfers) -> Option<(NodeSet, NodeSet)> {
    let (voters, empty) = (core.peers.get_voters(), NodeSet::default());
    if let Some(node) = core.raft.get_log().get_configuration().get_nonvoters().iter().next() {
        if !core.peers.find_peer(node).is_some_and(|peer| may_join(core, transfers, peer)) {
            return Some((voters, empty));
        }
        let has_synced_step = core.raft.get_matched_index(node) >= core.get_change_index();
        return has_synced_step.then_some((voters | node.into(), empty));
    }
    if let Some(node) = find_leaving_voter(core, transfers).filter(|&node| node != core.env.node) {
        return Some((voters - node.into(), node.into()));
    }
    let node = core.peers.iter().find(|peer| may_join(core, transfers, peer))?.node.into();
    Some((voters, node))
}

/// Returns whether `peer` is as complete a replica as this leader, history included.
fn is_complete_replica(core: &Core, transfers: &Transfers, peer: &Peer) -> bool {
    peer.has_bounded_lag()
        && peer.readiness >= core.peers.own_readiness.max(Readiness::Ineligible)
        && (peer.readiness != Readiness::Backfilling || !transfers.backfill.is_complete())
}

fn may_join(core: &Core, transfers: &Transfers, peer: &Peer) -> bool {
    // A group that lacks a voter does not wait for the learner's application and history.
    let is_degraded = core.peers.iterate_voting_peers().any(|voter| !voter.is_available());
    let can_vote = peer.has_bounded_lag() && peer.readiness > Readiness::Stalled;
    (core.peers.get_target_set() - core.peers.get_voters()).contains(peer.node)
        && (is_complete_replica(core, transfers, peer) || (is_degraded && can_vote))
}

/// Returns a voter outside the target that the group can spare. This leader comes last.
pub fn find_leaving_voter(core: &Core, transfers: &Transfers) -> Option<NodeId> {
    let (target_set, voters) = (core.peers.get_target_set(), core.peers.get_voters());
    if voters.len() <= target_set.len() {
        return None;
    }
    let (surplus, available) = (voters - target_set, core.peers.select_nodes(Peer::is_available));
    if let Some(node) = (surplus - available).iter().next() {
        return Some(node);
    }
    let complete =
        voters & core.peers.select_nodes(|peer| is_complete_replica(core, transfers, peer));
    let is_spare = |&node: &NodeId| (complete - node.into()).len() >= target_set.len();
    surplus.iter().filter(is_spare).min_by_key(|&node| node == core.env.node)
}
