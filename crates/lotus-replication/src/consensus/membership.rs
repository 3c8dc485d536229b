//! Changing the voters of a group.
//!
//! Every entry states a configuration, and a replica obeys that of its last entry, committed or
//! not. A leader that has committed an entry of its term makes one step at a time:
//!
//! ```text
//! learner -> nonvoting member -> voter -> nonvoting member -> not a member
//! ```
//!
//! Each step changes at most one voter, so consecutive quorums intersect. If a group of three or
//! five replaces a voter, the old and the new one are paired in a [joint](crate::configuration)
//! configuration for one step. Each of its quorums includes a quorum of the step before and of the
//! step after, and the group survives the failure of both paired voters. A change between three and
//! five voters [pairs](resizing) the two that join or leave. The nonvoting steps exist
//! for Recovery: the members of a configuration include the voters of its predecessor and of every
//! successor, and so everyone to whom a replica can have made a promise that still matters.
//! `journal/membership-changes.md` has the argument.

mod resizing;

use lotus_journal::Configuration;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::core::Core;
use super::handover::Handover;
use super::peer::Peer;
use super::transfer::Transfers;
use crate::Readiness;
use crate::configuration::ConfigurationExt;

pub fn tick_membership(core: &mut Core) {
    let tick_count = core.committed_change_ticks.saturating_add(1);
    core.committed_change_ticks = if core.has_committed_change() { tick_count } else { 0 };
}

/// Makes the leader's next step towards the target, if one is possible.
pub fn advance_membership(core: &mut Core, handover: &Handover, transfers: &Transfers) {
    if !core.raft.is_leader()
        || (core.is_settled() && find_blocked_voter(core).is_none())
        || handover.is_started(core)
    {
        return;
    }
    let may_step = core.has_committed_change();
    if may_step && let Some((NodeSet(voters), NodeSet(nonvoters))) = plan_step(core, transfers) {
        let configuration =
            Configuration { voters, nonvoters, ..core.raft.get_log().get_configuration() };
        core.append_configuration(configuration);
    }
}

/// Returns the next voters and nonvoting members. Paired voters are in both sets.
fn plan_step(core: &Core, transfers: &Transfers) -> Option<(NodeSet, NodeSet)> {
    let (voters, empty) = (core.peers.get_voters(), NodeSet::default());
    let nonvoters = core.raft.get_log().get_configuration().get_nonvoters();
    let learners = core.peers.iter().filter(|peer| may_join(core, transfers, peer));
    let learners = Vec::from_iter(learners.map(|peer| peer.node));
    let has_learners = resizing::has_enough_learners(core, learners.len());
    if resizing::is_joint(core) {
        return Some(resizing::leave_joint_configuration(core, transfers));
    }
    // One nonvoter leaves at a time, so that the number of members changes by one in each step.
    if let Some(node) = nonvoters.iter().find(|node| !has_learners || !learners.contains(node)) {
        return Some((voters, nonvoters - node.into()));
    }
    if let Some(node) = nonvoters.iter().next() {
        if resizing::may_grow_jointly(core, learners.len()) {
            return resizing::plan_growth(core, nonvoters, &learners);
        } else if nonvoters.len() > 1 {
            return Some((voters, nonvoters - node.into()));
        }
        let paired_voters = find_replaced_voter(core, transfers, node)
            .map_or(empty, |replaced| NodeSet::from_iter([replaced, node]));
        return has_synced_step(core, node).then_some((voters | node.into(), paired_voters));
    }
    let leaving = find_leaving_voter(core, transfers).filter(|&node| node != core.env.node);
    if leaving.is_some()
        && let Some(pair) = resizing::find_surplus_pair(core)
    {
        return Some((voters, pair));
    }
    if let Some(node) = leaving.or_else(|| find_blocked_voter(core)) {
        return Some((voters - node.into(), node.into()));
    }
    if !core.peers.get_paired_voters().is_empty() {
        return None;
    }
    learners.first().filter(|_| has_learners).map(|&node| (voters, node.into()))
}

fn has_synced_step(core: &Core, node: NodeId) -> bool {
    core.raft.get_matched_index(node) >= core.get_change_index()
}

/// Returns a voter of more than three whose Recovery awaits a silent member. As a nonmember it needs
/// only a quorum, and it then joins again.
fn find_blocked_voter(core: &Core) -> Option<NodeId> {
    let mut peers = core.peers.iterate_voting_peers();
    let node = peers.find(|it| it.is_blocked && it.view.is_reachable() && !it.is_available())?.node;
    let other_voters = core.peers.get_voters() - node.into();
    // Without a quorum of the others the demotion would never commit, and the group needs its vote.
    let has_quorum = core.peers.select_nodes(Peer::is_available).is_quorum_of(other_voters);
    // Two of five replicas must never be a quorum, because an override can exclude any two.
    let min_voter_count = core.peers.get_target_set().len().clamp(4, 5) - 1;
    (other_voters.len() >= min_voter_count
        && has_quorum
        && core.peers.get_paired_voters().is_empty())
    .then_some(node)
}

/// Returns whether `peer` is as complete a replica as this leader, history included.
fn is_complete_replica(core: &Core, transfers: &Transfers, peer: &Peer) -> bool {
    peer.has_bounded_lag()
        && peer.readiness >= core.peers.own_readiness.max(Readiness::Ineligible)
        && (peer.readiness != Readiness::Backfilling || !transfers.backfill.is_complete())
}

fn select_complete_replicas(core: &Core, transfers: &Transfers) -> NodeSet {
    core.peers.select_nodes(|peer| is_complete_replica(core, transfers, peer))
}

fn may_join(core: &Core, transfers: &Transfers, peer: &Peer) -> bool {
    let voters = core.peers.get_voters();
    // A learner that makes up for an unavailable voter does not wait for its application and history.
    let replaced = find_replaced_voter(core, transfers, peer.node).map_or(voters, NodeSet::from);
    let is_degraded = !(replaced - core.peers.select_nodes(Peer::is_available)).is_empty()
        || resizing::lacks_fifth_voter(core);
    let can_vote = peer.has_bounded_lag() && peer.readiness > Readiness::Stalled;
    (core.peers.get_target_set() - voters).contains(peer.node)
        && (is_complete_replica(core, transfers, peer) || (is_degraded && can_vote))
}

/// Returns the voter with which `new_voter` is paired when it is promoted. With an even number of
/// voters or only one, a pair would tolerate no more failures than a further vote does.
fn find_replaced_voter(core: &Core, transfers: &Transfers, new_voter: NodeId) -> Option<NodeId> {
    let (target_set, voters) = (core.peers.get_target_set(), core.peers.get_voters());
    if voters.len() != target_set.len() || voters.len() % 2 == 0 || voters.len() == 1 {
        return None;
    }
    let complete = select_complete_replicas(core, transfers);
    (voters - target_set).iter().min_by_key(|&node| {
        let is_other_zone = core.peers.get_zone(node) != core.peers.get_zone(new_voter);
        (get_health(core, node), is_other_zone, complete.contains(node), node == core.env.node)
    })
}

/// How far a voter has failed, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Unavailable,
    Stalled,
    Healthy,
}

/// This leader counts as healthy, because it hands over if it is not.
fn get_health(core: &Core, node: NodeId) -> Health {
    match core.peers.find_peer(node) {
        Some(peer) if !peer.is_available() => Health::Unavailable,
        Some(peer) if peer.readiness == Readiness::Stalled => Health::Stalled,
        _ => Health::Healthy,
    }
}

/// Returns a voter that the group can spare. This leader comes last.
pub fn find_leaving_voter(core: &Core, transfers: &Transfers) -> Option<NodeId> {
    let (target_set, voters) = (core.peers.get_target_set(), core.peers.get_voters());
    if resizing::is_joint(core) {
        return None;
    } else if !core.peers.get_paired_voters().is_empty() {
        return find_leaving_paired_voter(core, transfers);
    } else if let Some(pair) = resizing::find_surplus_pair(core) {
        let node = pair.iter().max_by_key(|&node| node == core.env.node);
        return node.filter(|_| resizing::can_spare_pair(core, transfers, pair));
    }
    if voters.len() <= target_set.len() {
        return resizing::find_unreplaceable_voter(core);
    }
    let (surplus, available) = (voters - target_set, core.peers.select_nodes(Peer::is_available));
    if let Some(node) = (surplus - available).iter().next() {
        return Some(node);
    }
    let complete = voters & select_complete_replicas(core, transfers);
    let is_spare = |&node: &NodeId| (complete - node.into()).len() >= target_set.len();
    surplus.iter().filter(is_spare).min_by_key(|&node| node == core.env.node)
}

/// Returns the paired voter whose demotion ends the joint configuration. Either is safe, so the
/// replacement is undone if only the new voter has failed. A complete replica stays until the other
/// is complete too, and has synced the joint configuration.
fn find_leaving_paired_voter(core: &Core, transfers: &Transfers) -> Option<NodeId> {
    let (target_set, paired_voters) = (core.peers.get_target_set(), core.peers.get_paired_voters());
    let complete = select_complete_replicas(core, transfers);
    let leaving = paired_voters.iter().min_by_key(|&node| {
        let [is_target, is_complete] = [target_set, complete].map(|nodes| nodes.contains(node));
        (get_health(core, node), is_target, is_complete, node == core.env.node)
    })?;
    let staying = (paired_voters - leaving.into()).iter().next()?;
    if !complete.contains(leaving) {
        return Some(leaving);
    }
    if complete.contains(staying) {
        // A disk that has just hung is not yet reported as stalled.
        return has_synced_step(core, staying).then_some(leaving);
    }
    // No other step is possible meanwhile, so healing undoes the replacement.
    let mut surplus = (core.peers.get_voters() - target_set).iter();
    surplus.any(|node| get_health(core, node) != Health::Healthy).then_some(staying)
}
