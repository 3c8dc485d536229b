//! Records the nodes that were unreachable when an operator declared a group's majority lost. Their
//! clocks do not count until they return, so the survivors can follow the schedule.

use super::{Days, create_write};
use lotus_partition::Partitions;
use lotus_placement::RecordWrite;
use lotus_transport::{CONTROL_GROUP, GroupId, NodeSet};

const LOST_NODES_KEY: &str = "lost-nodes";

#[derive(Default)]
pub(super) struct LostNodes {
    /// The groups of which this node was one of several voters at the last update.
    shared_groups: Vec<GroupId>,
    /// The lost nodes that the control group may not have recorded.
    unrecorded_nodes: NodeSet,
}

impl LostNodes {
    /// Passes the lost nodes to the node's clock. Returns the write that their record needs.
    pub fn update_nodes(&mut self, days: &Days, partitions: &Partitions) -> Option<RecordWrite> {
        let (peers, placement) = (&days.peers, days.peers.get_placement());
        let suspected_nodes: NodeSet =
            peers.iterate_remote_nodes().filter(|&node| peers.is_suspected(node)).collect();
        let (partitions, control_group) =
            (partitions.list_partitions(), days.reference.control.get_group());
        let groups = partitions.iter().map(|partition| (GroupId(partition.id.0), &partition.group));
        let previous_groups = std::mem::take(&mut self.shared_groups);
        for (id, group) in groups.chain(control_group.iter().map(|group| (CONTROL_GROUP, group))) {
            if group.get_voters() != [peers.get_local_node()] {
                self.shared_groups.push(id);
            } else if previous_groups.contains(&id) && placement.get_voters(id).len() > 1 {
                self.unrecorded_nodes = suspected_nodes;
            }
        }
        let recorded_nodes: NodeSet = days.read_value(LOST_NODES_KEY).unwrap_or_default();
        self.unrecorded_nodes = (self.unrecorded_nodes & suspected_nodes) - recorded_nodes;
        let mut nodes = recorded_nodes | self.unrecorded_nodes;
        peers.set_lost_nodes(nodes);
        if control_group.is_some_and(|group| group.get_serving_term().is_some()) {
            nodes = nodes & suspected_nodes;
        }
        let version = Some(days.get_stored_version(LOST_NODES_KEY));
        (nodes != recorded_nodes).then(|| create_write(LOST_NODES_KEY.to_owned(), &nodes, version))
    }
}
