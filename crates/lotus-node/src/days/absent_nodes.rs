//! Records the members whose clocks do not count until they connect: those that have joined but never
//! started, and those that were unreachable when an operator declared a group's majority lost.

use super::{Days, create_write};
use crate::shards::ShardGroup;
use lotus_partition::Partitions;
use lotus_placement::RecordWrite;
use lotus_transport::{CONTROL_GROUP, GroupId, NodeSet, Peers};

/// The lost nodes, and the joined nodes that have started.
const NODES_KEY: &str = "clock-nodes";

#[derive(Default)]
pub(super) struct AbsentNodes {
    /// The groups of which this node was one of several voters at the last update.
    shared_groups: Vec<GroupId>,
}

fn list_suspected_nodes(peers: &Peers) -> NodeSet {
    peers.iterate_remote_nodes().filter(|&node| peers.is_suspected(node)).collect()
}

impl AbsentNodes {
    /// Notes the suspected nodes as lost if an operator has just forced a group of this shard.
    pub fn detect_forced_groups(
        &mut self,
        days: &Days,
        partitions: &Partitions,
        shards: &ShardGroup,
    ) {
        let (peers, placement) = (&days.peers, days.peers.get_placement());
        let (partitions, control_group) =
            (partitions.list_partitions(), days.reference.control.get_group());
        let groups = partitions.iter().map(|partition| (GroupId(partition.id.0), &partition.group));
        let previous_groups = std::mem::take(&mut self.shared_groups);
        for (id, group) in groups.chain(control_group.iter().map(|group| (CONTROL_GROUP, group))) {
            if group.get_voters() != [peers.get_local_node()] {
                self.shared_groups.push(id);
            } else if previous_groups.contains(&id) && placement.get_voters(id).len() > 1 {
                *shards.lock_lost_nodes() = list_suspected_nodes(peers);
            }
        }
    }

    /// Passes the lost nodes to the node's clock. Returns the write that their record needs.
    pub fn update_nodes(days: &Days, shards: &ShardGroup) -> Option<RecordWrite> {
        let (peers, placement) = (&days.peers, days.peers.get_placement());
        let (suspected_nodes, control_group) =
            (list_suspected_nodes(peers), days.reference.control.get_group());
        let recorded: (NodeSet, NodeSet) = days.read_value(NODES_KEY).unwrap_or_default();
        let mut unrecorded_nodes = shards.lock_lost_nodes();
        *unrecorded_nodes = (*unrecorded_nodes & suspected_nodes) - recorded.0;
        let (mut lost_nodes, mut started_nodes) = (recorded.0 | *unrecorded_nodes, recorded.1);
        let joined_nodes: NodeSet =
            days.reference.control.get_layout().joined_nodes.keys().copied().collect();
        let known_nodes = NodeSet::from_iter(placement.iterate_nodes());
        // A node that joins before the next update has not started either.
        let counted_nodes = known_nodes - lost_nodes - (joined_nodes - started_nodes);
        peers.set_absent_nodes(NodeSet(u128::MAX) - counted_nodes);
        if control_group.is_some_and(|group| group.get_serving_term().is_some()) {
            lost_nodes = lost_nodes & suspected_nodes;
            started_nodes = started_nodes | (joined_nodes - suspected_nodes);
        }
        let (nodes, version) = ((lost_nodes, started_nodes), days.get_stored_version(NODES_KEY));
        (nodes != recorded).then(|| create_write(NODES_KEY.to_owned(), &nodes, Some(version)))
    }
}
