//! Changing between three and five voters. Four in three zones do not survive the loss of a zone, so
//! from [`JOINT_RESIZE_VERSION`] the two further voters D and E join and leave together:
//!
//! ```text
//! ABC <-> ABC, nonvoter D <-> ABC, nonvoters D E <-> joint of ABC and ABCDE <-> ABCDE
//! ```
//!
//! Before that version the group has four voters for three commits.

use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::{has_synced_step, select_complete_replicas};
use crate::configuration::JOINT_RESIZE_VERSION;
use crate::consensus::core::Core;
use crate::consensus::peer::Peer;
use crate::consensus::transfer::Transfers;

/// Leaves the two nonvoters a whole tick to exchange [lineage](crate::consensus::lineage) ids with the
/// voters. Safety does not depend on it, and a cut link between two standbys must not stop the growth.
const ID_EXCHANGE_TICKS: u32 = 2;

/// Returns the numbers of voters and of target voters.
fn count_voters(core: &Core) -> (usize, usize) {
    (core.peers.get_voters().len(), core.peers.get_target_set().len())
}

pub(super) fn is_joint(core: &Core) -> bool {
    core.peers.get_voters().len() == 5 && !core.peers.get_paired_voters().is_empty()
}

pub(super) fn lacks_fifth_voter(core: &Core) -> bool {
    count_voters(core) == (4, 5)
}

/// Returns false if a learner must wait for a second one. It joins three voters alone only as a further
/// copy, while one of those is unavailable and no other learner is reachable.
pub(super) fn has_enough_learners(core: &Core, learner_count: usize) -> bool {
    let (voters, target_set) = (core.peers.get_voters(), core.peers.get_target_set());
    let reachable_nodes = core.peers.select_nodes(|peer| peer.view.is_reachable());
    let is_degraded = !(voters - core.peers.select_nodes(Peer::is_available)).is_empty();
    count_voters(core) != (3, 5)
        || learner_count >= 2
        || (is_degraded && ((target_set - voters) & reachable_nodes).len() < 2)
}

pub(super) fn may_grow_jointly(core: &Core, learner_count: usize) -> bool {
    core.env.cluster_version >= JOINT_RESIZE_VERSION
        && count_voters(core) == (3, 5)
        && learner_count >= 2
}

/// Returns the step after one with `nonvoters`, which are among the `learners` that may join.
pub(super) fn plan_growth(
    core: &Core,
    nonvoters: NodeSet,
    learners: &[NodeId],
) -> Option<(NodeSet, NodeSet)> {
    let voters = core.peers.get_voters();
    if nonvoters.len() == 1 {
        let node = *learners.iter().find(|&&node| !nonvoters.contains(node))?;
        return Some((voters, nonvoters | node.into()));
    }
    let have_synced_step = nonvoters.iter().all(|node| has_synced_step(core, node));
    (have_synced_step && core.committed_change_ticks >= ID_EXCHANGE_TICKS)
        .then_some((voters | nonvoters, nonvoters))
}

/// Returns the two of five voters without which the group has its target.
pub(super) fn find_surplus_pair(core: &Core) -> Option<NodeSet> {
    let surplus = core.peers.get_voters() - core.peers.get_target_set();
    let is_shrinking = count_voters(core) == (5, 3) && surplus.len() == 2;
    (is_shrinking && core.env.cluster_version >= JOINT_RESIZE_VERSION).then_some(surplus)
}

/// Returns one of five voters whose draining node is unreachable, like every target voter that could take
/// its vote. A quorum of the other four has three nodes too, so its removal costs no tolerance.
pub(super) fn find_unreplaceable_voter(core: &Core) -> Option<NodeId> {
    let (voters, target_set) = (core.peers.get_voters(), core.peers.get_target_set());
    let reachable_nodes = core.peers.select_nodes(|peer| peer.view.is_reachable());
    let has_successor = !((target_set - voters) & reachable_nodes).is_empty();
    let nodes = (voters - target_set - reachable_nodes) & core.peers.draining_nodes;
    nodes.iter().next().filter(|_| count_voters(core) == (5, 5) && !has_successor)
}

/// The remaining voters need not be complete if both of `pair` have failed.
pub(super) fn can_spare_pair(core: &Core, transfers: &Transfers, pair: NodeSet) -> bool {
    let remaining_voters = core.peers.get_voters() - pair;
    core.peers.select_nodes(Peer::is_available) & core.peers.get_voters() == remaining_voters
        || (remaining_voters - select_complete_replicas(core, transfers)).is_empty()
}

/// Either side is safe, and tolerates every failure that the joint configuration does, so it never waits.
pub(super) fn leave_joint_configuration(core: &Core, transfers: &Transfers) -> (NodeSet, NodeSet) {
    let (voters, pair) = (core.peers.get_voters(), core.peers.get_paired_voters());
    let is_leaving = find_surplus_pair(core) == Some(pair)
        && !pair.contains(core.env.node)
        && can_spare_pair(core, transfers, pair);
    if is_leaving { (voters - pair, pair) } else { (voters, NodeSet::default()) }
}
