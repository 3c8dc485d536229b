//! The node's part in a forced recovery. The operator's command first stores the recovery on every
//! reachable node, and only then overrides the replicas that wait.

use crate::node::Node;
use lotus_transport::{GroupId, MAX_NODE_COUNT, Recovery, RecoveryConflict, RecoveryList};
use lotus_types::NodeId;

impl Node {
    /// Calls [`Peers::merge_recoveries`](lotus_transport::Peers::merge_recoveries).
    pub fn merge_recoveries(&self, list: RecoveryList) -> Result<bool, RecoveryConflict> {
        self.peers.merge_recoveries(list)
    }

    /// Calls [`Group::resume_without`](lotus_replication::Group::resume_without), if the node has a replica.
    pub fn resume_without(&self, group: GroupId, nodes: &[NodeId]) -> bool {
        let absent_nodes = nodes.iter().copied().filter(|node| node.get_index() < MAX_NODE_COUNT);
        let absent_nodes = absent_nodes.collect();
        let is_accepted =
            self.find_group(group).is_some_and(|group| group.resume_without(absent_nodes));
        if let Some(partition) =
            self.find_partition(lotus_types::PartitionId(group.0)).filter(|_| is_accepted)
        {
            partition.excuse_nodes(absent_nodes);
        }
        tracing::warn!(
            group = group.0,
            ?nodes,
            is_accepted,
            "an operator declared the disks current"
        );
        is_accepted
    }

    /// Calls [`Group::declare_old_machine_erased`](lotus_replication::Group::declare_old_machine_erased),
    /// if the node has a replica.
    pub fn declare_old_machine_erased(&self, group: GroupId) {
        if let Some(replica) = self.find_group(group) {
            tracing::warn!(group = group.0, "an operator declared the old machine erased");
            replica.declare_old_machine_erased();
        }
    }

    /// Calls [`Group::raise_fence_term`](lotus_replication::Group::raise_fence_term), if the node has a replica.
    pub fn raise_fence_term(&self, group: GroupId, term: u64) {
        if let Some(group) = self.find_group(group) {
            group.raise_fence_term(term);
        }
    }

    /// Fails if the node is isolated because its data comes from another recovery than its peers'.
    pub fn check_recoveries(&self) -> Result<(), RecoveryConflict> {
        if self.peers.list_excluding_nodes().is_empty() { Ok(()) } else { Err(RecoveryConflict) }
    }

    /// Sends the node's recoveries to its peers, and returns whether `recovery` is the last of them.
    /// Call it on shard 0 before each override, so that no peer gets the new term without its id.
    pub fn announce_recovery(&self, recovery: Recovery) -> bool {
        self.peers.announce_recoveries();
        self.peers.get_recoveries().get_last() == Some(recovery)
    }

    /// Overrides the replica of `group`, which can lose acknowledged orders. With `is_majority_lost`
    /// it becomes the only voter. Returns false, and changes nothing, unless that replica is waiting.
    /// The caller has just called [`announce_recovery`](Self::announce_recovery).
    pub fn force_group(&self, group: GroupId, recovery: Recovery, is_majority_lost: bool) -> bool {
        self.find_group(group).is_some_and(|group| match is_majority_lost {
            true => group.force_sole_voter(recovery.time_ns),
            false => group.force_recovery(recovery.time_ns),
        })
    }
}
