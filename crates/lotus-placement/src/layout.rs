//! The node directory and the target placement, and the rules for changing them.

use super::message::decode_value;
use super::storage::Storage;
use lotus_journal::StoreContents;
use lotus_transport::{GroupId, MAX_NODE_COUNT, NodeState, Placement, PlacementNode};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

pub(super) const LAYOUT_KEY: &str = "\0layout";

/// A node that was added after the cluster's creation. Every node's configuration has the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinedNode {
    /// Its listener for other nodes.
    pub peer_address: SocketAddr,
    /// The address to which the application directs clients of the node's replicas.
    pub client_address: SocketAddr,
    /// The rest of its configuration, for operators' tools.
    pub description: String,
}

/// The nodes of a cluster and where its replicas should be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The control version that last changed the layout; 0 in a new cluster.
    pub version: u64,
    /// The last version that was [finalized](LayoutChange::FinalizeVersion), if it exceeds
    /// [`ControlOptions::initial_version`](crate::ControlOptions::initial_version). It stays the second
    /// field, so that every release can read it.
    pub protocol_version: u16,
    /// The nodes and the target voters.
    pub placement: Placement,
    /// The addresses of the nodes that joined.
    pub joined_nodes: BTreeMap<NodeId, JoinedNode>,
    /// The group id and node of each replica that is no longer a target, but that its group may
    /// still need.
    pub retiring_replicas: BTreeSet<(u16, NodeId)>,
}

/// A change of the [`Layout`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LayoutChange {
    /// Adds a node, whose id must be the next unused one.
    AddNode(NodeId, PlacementNode, JoinedNode),
    /// Drains, undrains or removes a node. Only a node without replicas can be removed.
    SetNodeState(NodeId, NodeState),
    /// A decision of the placement process.
    Plan {
        /// The [`Layout::version`] that the decision is based on.
        base_version: u64,
        /// Group ids with their new target voters.
        targets: Vec<(u16, Vec<NodeId>)>,
        /// The ids of the groups that no longer need their retiring replicas.
        settled_groups: Vec<u16>,
    },
    /// An operator's override: gives up the node's retiring replicas, and with them any history that
    /// their replacements lack.
    DiscardRetiringReplicas(NodeId),
    /// Like [`SetNodeState`](Self::SetNodeState), but a drain or removal must leave a gateway active.
    SetStateKeepingGateway {
        /// The node.
        node: NodeId,
        /// Its new state.
        state: NodeState,
        /// The nodes that count as gateways, which the placement does not record.
        gateways: Vec<NodeId>,
    },
    /// Raises the cluster version, which no later change lowers.
    FinalizeVersion {
        /// The new [`Layout::protocol_version`].
        version: u16,
        /// The nodes that are known to support it. Every member must be among them.
        supporting_nodes: Vec<NodeId>,
    },
}

impl Layout {
    /// Returns the layout of a new cluster.
    pub fn new(placement: Placement) -> Self {
        Self {
            version: 0,
            protocol_version: 0,
            placement,
            joined_nodes: BTreeMap::new(),
            retiring_replicas: BTreeSet::new(),
        }
    }

    /// Returns the newest layout that any of `stores` has saved, if it ever changed. Blocks.
    pub fn read_newest<'a>(stores: impl IntoIterator<Item = &'a StoreContents>) -> Option<Self> {
        let read_layout = |store: &StoreContents| Self::read_saved(store.get_state_file());
        stores.into_iter().filter_map(read_layout).max_by_key(|layout| layout.version)
    }

    /// Returns the layout that `file` has saved, if it ever changed. Blocks.
    pub fn read_saved(file: lotus_journal::StateFile) -> Option<Self> {
        let (_, records) = Storage::load(file);
        decode_value(&records.get_record(LAYOUT_KEY)?.value)
    }

    /// Iterates over the nodes with a retiring replica of `group`.
    pub fn iterate_retiring_nodes(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let range = (group.0, NodeId(0))..=(group.0, NodeId(u16::MAX));
        self.retiring_replicas.range(range).map(|&(_, node)| node)
    }

    /// Iterates over the nodes that run a replica of `group`: the target voters, then the retiring.
    pub fn iterate_hosts(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.placement.get_voters(group).iter().copied().chain(self.iterate_retiring_nodes(group))
    }

    /// Iterates over the groups of which `node` runs a replica, including the control group.
    pub fn iterate_hosted_groups(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        let groups = self.placement.iterate_all_groups();
        groups.filter(move |&group| self.iterate_hosts(group).any(|host| host == node))
    }

    /// Returns the layout after `change`, or why the change is invalid.
    pub(super) fn apply_change(&self, change: LayoutChange, version: u64) -> Result<Self, String> {
        let mut layout = Self { version, ..self.clone() };
        match change {
            LayoutChange::AddNode(id, node, joined) => layout.add_node(id, node, joined)?,
            LayoutChange::SetNodeState(node, state) => layout.set_node_state(node, state)?,
            LayoutChange::DiscardRetiringReplicas(node) => {
                layout.retiring_replicas.retain(|&(_, host)| host != node);
            }
            LayoutChange::SetStateKeepingGateway { node, state, gateways } => {
                layout.set_node_state(node, state)?;
                let is_active = |id| layout.placement.get_node_state(id) == NodeState::Active;
                let mut nodes = layout.placement.iterate_nodes();
                if !is_active(node) && !nodes.any(|id| is_active(id) && gateways.contains(&id)) {
                    return Err(format!("node {node} is the last active gateway"));
                }
            }
            LayoutChange::FinalizeVersion { version, supporting_nodes } => {
                let mut members =
                    self.placement.iterate_nodes().filter(|&id| self.placement.is_member(id));
                if let Some(node) = members.find(|id| !supporting_nodes.contains(id)) {
                    return Err(format!("node {node} is not known to support version {version}"));
                }
                layout.protocol_version = self.protocol_version.max(version);
            }
            LayoutChange::Plan { base_version, .. } if base_version != self.version => {
                return Err(format!("layout version {base_version} is outdated"));
            }
            LayoutChange::Plan { targets, settled_groups, .. } => {
                layout.retiring_replicas.retain(|(group, _)| !settled_groups.contains(group));
                for (group, voters) in targets {
                    layout.set_target(GroupId(group), voters);
                }
            }
        }
        Ok(layout)
    }

    pub(super) fn set_target(&mut self, group: GroupId, voters: Vec<NodeId>) {
        let old_voters = self.placement.get_voters(group);
        self.retiring_replicas.extend(old_voters.iter().map(|&node| (group.0, node)));
        for &node in &voters {
            self.retiring_replicas.remove(&(group.0, node));
        }
        self.placement.set_voters(group, voters);
    }

    fn add_node(
        &mut self,
        id: NodeId,
        node: PlacementNode,
        joined: JoinedNode,
    ) -> Result<(), String> {
        let node_count = self.placement.get_node_count();
        if node_count == MAX_NODE_COUNT {
            return Err(format!("all {MAX_NODE_COUNT} node ids have been used"));
        } else if id.get_index() != node_count {
            return Err(format!("the next node id is {node_count}, not {id}; try again"));
        }
        self.placement.add_node(node);
        self.joined_nodes.insert(id, joined);
        Ok(())
    }

    fn set_node_state(&mut self, node: NodeId, state: NodeState) -> Result<(), String> {
        if node.get_index() >= self.placement.get_node_count() {
            return Err(format!("there is no node {node}"));
        }
        let replica_count = self.iterate_hosted_groups(node).count();
        if state == NodeState::Removed && replica_count > 0 {
            return Err(format!("node {node} still holds {replica_count} replicas"));
        } else if state != NodeState::Removed && !self.placement.is_member(node) {
            return Err(format!("node {node} was removed; its machine can join as a new node"));
        }
        self.placement.set_node_state(node, state);
        Ok(())
    }
}
