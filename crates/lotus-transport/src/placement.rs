//! Where the replicas of each group are, and their assignment in a new cluster.
//!
//! That assignment is a pure function of the founding nodes and the group count, so every node
//! computes the same one. It has these properties:
//!
//! - A group has three or five voters on distinct matching nodes (or all of them, if there are
//!   fewer), of which no zone has a majority. With fewer than three zones they are spread as widely
//!   as possible.
//! - Replica counts are as even as the zones allow, and leader counts as even as the replicas allow.
//! - A node holds a contiguous range of groups, so it replicates with few other nodes.
//! - The groups that one node leads alternate between successors, which splits its load on failure.

use crate::{GroupId, MAX_NODE_COUNT, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// The least number of voters in a group, given enough matching nodes.
pub const REPLICATION_FACTOR: usize = 3;

/// The id of the control group. The application's groups count from 0.
pub const CONTROL_GROUP: GroupId = GroupId(u16::MAX);

/// The stage of a node's membership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It takes its share of the work.
    Active,
    /// Its leaderships, replicas and clients move to other nodes.
    Draining,
    /// It has left the cluster. Its id is never used again.
    Removed,
}

/// What placement needs to know about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementNode {
    /// The node's failure domain. Only equality between zones is meaningful.
    pub zone: u16,
    /// Whether the node holds replicas. A gateway-only node does not.
    pub is_matching: bool,
}

/// Why a [`Placement`] cannot be computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlacementError {
    /// No node can hold a replica.
    #[error("at least one node must have the matching role")]
    NoMatchingNode,
    /// The node count exceeds [`MAX_NODE_COUNT`].
    #[error("node count {0} exceeds the limit of {MAX_NODE_COUNT}")]
    TooManyNodes(usize),
    /// The zones have too few nodes for an even spread of this many replicas.
    #[error("the matching nodes of the zones cannot hold {0} replicas evenly")]
    UnevenZones(usize),
}

/// The voters of every group, in preference order: preferred leader, designated successor, third.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    nodes: Vec<(PlacementNode, NodeState)>,
    voters: Vec<Vec<NodeId>>,
    control_voters: Vec<NodeId>,
    founder_count: usize,
}

impl Placement {
    /// Places `group_count` groups on `nodes`, where `nodes[i]` describes `NodeId(i)`.
    pub fn new(nodes: &[PlacementNode], group_count: u16) -> Result<Self, PlacementError> {
        Self::with_replica_count(nodes, group_count, REPLICATION_FACTOR)
    }

    /// Like [`new`](Self::new), with `replica_count` voters in each of the application's groups.
    pub fn with_replica_count(
        nodes: &[PlacementNode],
        group_count: u16,
        replica_count: usize,
    ) -> Result<Self, PlacementError> {
        if nodes.len() > MAX_NODE_COUNT {
            return Err(PlacementError::TooManyNodes(nodes.len()));
        }
        let mut zones = BTreeMap::<u16, Vec<NodeId>>::new();
        for (id, node) in (0..).zip(nodes).filter(|(_, node)| node.is_matching) {
            zones.entry(node.zone).or_default().push(NodeId(id));
        }
        if zones.is_empty() {
            return Err(PlacementError::NoMatchingNode);
        }
        let zones: Vec<_> = zones.into_values().collect();
        let mut voters = assign_replicas(&zones, nodes.len(), group_count.into(), replica_count)
            .ok_or(PlacementError::UnevenZones(replica_count))?;
        assign_leaders(&mut voters, nodes.len());
        assign_successors(&mut voters, nodes.len());
        let founder_count = nodes.len();
        let nodes = nodes.iter().map(|&node| (node, NodeState::Active)).collect();
        let mut placement = Self { nodes, voters, control_voters: Vec::new(), founder_count };
        let mut matching_nodes = zones.concat();
        matching_nodes.sort();
        placement.control_voters = (placement.select_control_voters(&matching_nodes))
            .unwrap_or_else(|| matching_nodes.into_iter().take(REPLICATION_FACTOR).collect());
        Ok(placement)
    }

    /// Returns the first five of `candidates`, or else three, of which every zone has a minority.
    pub fn select_control_voters(&self, candidates: &[NodeId]) -> Option<Vec<NodeId>> {
        [5, 3].into_iter().find_map(|voter_count| {
            let mut voters = Vec::new();
            for &node in candidates {
                if voters.len() < voter_count && self.count_in_zone(&voters, node) < voter_count / 2
                {
                    voters.push(node);
                }
            }
            (voters.len() == voter_count).then_some(voters)
        })
    }

    /// Returns whether `target` can replace the voter `source` without concentrating `group` in
    /// fewer zones.
    pub fn can_replace(&self, group: GroupId, source: NodeId, target: NodeId) -> bool {
        let voters = self.get_voters(group);
        self.get_node(target).is_matching
            && !voters.contains(&target)
            && (self.get_node(source).zone == self.get_node(target).zone
                || self.count_in_zone(voters, target) < self.count_in_zone(voters, source))
    }

    /// Returns whether other active nodes could take all of the application's replicas from `node`.
    pub fn is_replaceable(&self, node: NodeId) -> bool {
        let is_active = |target: &NodeId| self.get_node_state(*target) == NodeState::Active;
        self.iterate_hosted_groups(node).filter(|&group| group != CONTROL_GROUP).all(|group| {
            self.iterate_nodes()
                .filter(is_active)
                .any(|target| self.can_replace(group, node, target))
        })
    }

    /// Returns how many of `nodes` are in the zone of `node`.
    pub fn count_in_zone(&self, nodes: &[NodeId], node: NodeId) -> usize {
        let zone = self.get_node(node).zone;
        nodes.iter().filter(|&&other| self.get_node(other).zone == zone).count()
    }

    /// Adds an active node without replicas, with the next id.
    pub fn add_node(&mut self, node: PlacementNode) {
        assert!(self.nodes.len() < MAX_NODE_COUNT, "there are {MAX_NODE_COUNT} nodes already");
        self.nodes.push((node, NodeState::Active));
    }

    /// Returns the stage of the membership of `node`.
    pub fn get_node_state(&self, node: NodeId) -> NodeState {
        self.nodes[node.get_index()].1
    }

    /// Returns whether `node` was part of the cluster at its creation.
    pub fn is_founder(&self, node: NodeId) -> bool {
        node.get_index() < self.founder_count
    }

    /// Returns whether `node` exists and was not removed.
    pub fn is_member(&self, node: NodeId) -> bool {
        self.nodes.get(node.get_index()).is_some_and(|(_, state)| *state != NodeState::Removed)
    }

    /// Sets the state of `node`.
    pub fn set_node_state(&mut self, node: NodeId, state: NodeState) {
        self.nodes[node.get_index()].1 = state;
    }

    /// Replaces the voters of `group`.
    pub fn set_voters(&mut self, group: GroupId, voters: Vec<NodeId>) {
        match group {
            CONTROL_GROUP => self.control_voters = voters,
            _ => self.voters[usize::from(group.0)] = voters,
        }
    }

    /// Returns a hash of the voters, which nodes without replicas do not affect.
    pub(crate) fn compute_digest(&self) -> [u8; 32] {
        let mut bytes = Vec::new();
        crate::wire::encode_value(&(&self.voters, &self.control_voters), &mut bytes);
        blake3::hash(&bytes).into()
    }

    /// Returns the number of nodes, including gateway-only and removed nodes.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the number of the application's groups.
    pub fn get_group_count(&self) -> usize {
        self.voters.len()
    }

    /// Returns the zone and role of `node`.
    pub fn get_node(&self, node: NodeId) -> PlacementNode {
        self.nodes[node.get_index()].0
    }

    /// Returns the voters of `group` in preference order.
    pub fn get_voters(&self, group: GroupId) -> &[NodeId] {
        match group {
            CONTROL_GROUP => &self.control_voters,
            _ => &self.voters[usize::from(group.0)],
        }
    }

    /// Iterates over all nodes in id order.
    pub fn iterate_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    /// Iterates over the application's groups in id order.
    pub fn iterate_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.voters.len() as u16).map(GroupId)
    }

    /// Iterates over the application's groups and then the control group.
    pub fn iterate_all_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        self.iterate_groups().chain([CONTROL_GROUP])
    }

    /// Iterates over the groups of which `node` is a voter, including the control group.
    pub fn iterate_hosted_groups(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.iterate_all_groups().filter(move |&group| self.get_voters(group).contains(&node))
    }
}

/// Lays the replicas out with McNaughton's wrap-around rule: zone after zone and node after node,
/// each takes the next groups, wrapping to group 0. A range of at most `group_count` replicas
/// cannot contain a group twice, so the limits on the counts keep a group's voters apart.
fn assign_replicas(
    zones: &[Vec<NodeId>],
    node_count: usize,
    group_count: usize,
    replica_count: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let voter_count = zones.iter().map(Vec::len).sum::<usize>().min(replica_count);
    let zone_limit = voter_count.div_ceil(zones.len()) * group_count;
    let mut node_totals = vec![0; node_count];
    let mut zone_totals = vec![0; zones.len()];
    for _ in 0..voter_count * group_count {
        let (zone, node) = (zones.iter().enumerate())
            .filter(|&(zone, _)| zone_totals[zone] < zone_limit)
            .flat_map(|(zone, nodes)| nodes.iter().map(move |node| (zone, node.get_index())))
            .filter(|&(_, node)| node_totals[node] < group_count)
            .min_by_key(|&(zone, node)| (node_totals[node], zone_totals[zone]))?;
        node_totals[node] += 1;
        zone_totals[zone] += 1;
    }

    let mut voters = vec![Vec::new(); group_count];
    let mut groups = (0..group_count).cycle();
    for &node in zones.iter().flatten() {
        for group in groups.by_ref().take(node_totals[node.get_index()]) {
            voters[group].push(node);
        }
    }
    Some(voters)
}

/// Moves each group's leader to index 0. This is an optimal semi-matching: each new group adds one
/// to the least loaded node that a chain of leader changes can reach.
fn assign_leaders(voters: &mut [Vec<NodeId>], node_count: usize) {
    let mut led_groups = vec![Vec::new(); node_count];
    for new_group in 0..voters.len() {
        // For each reachable node, the group that it would take over.
        let mut takeovers = vec![None; node_count];
        let mut reachable_nodes = Vec::new();
        let mut queue = VecDeque::from([new_group]);
        while let Some(group) = queue.pop_front() {
            for &node in &voters[group] {
                if takeovers[node.get_index()].is_none() {
                    takeovers[node.get_index()] = Some(group);
                    reachable_nodes.push(node);
                    queue.extend(&led_groups[node.get_index()]);
                }
            }
        }
        let mut node = (reachable_nodes.into_iter())
            .min_by_key(|node| led_groups[node.get_index()].len())
            .expect("a group has a voter");
        loop {
            let group = takeovers[node.get_index()].expect("the node is reachable");
            let previous_leader = voters[group][0];
            voters[group].sort_by_key(|&voter| voter != node);
            led_groups[node.get_index()].push(group);
            if group == new_group {
                break;
            }
            led_groups[previous_leader.get_index()].retain(|&other| other != group);
            node = previous_leader;
        }
    }
}

/// Moves to index 1 the follower that succeeds the same leader least often.
fn assign_successors(voters: &mut [Vec<NodeId>], node_count: usize) {
    let mut pair_totals = vec![vec![0; node_count]; node_count];
    let mut node_totals = vec![0; node_count];
    for group_voters in voters {
        let (leader, followers) = group_voters.split_first_mut().expect("a group has a voter");
        let pair_totals = &mut pair_totals[leader.get_index()];
        followers
            .sort_by_key(|node| (pair_totals[node.get_index()], node_totals[node.get_index()]));
        if let Some(successor) = followers.first() {
            pair_totals[successor.get_index()] += 1;
            node_totals[successor.get_index()] += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn create_nodes(node_count: u16, zone_count: u16) -> Vec<PlacementNode> {
        (0..node_count)
            .map(|id| PlacementNode { zone: id % zone_count, is_matching: true })
            .collect()
    }

    fn collect_led_groups(placement: &Placement, node: NodeId) -> Vec<GroupId> {
        placement.iterate_groups().filter(|&group| placement.get_voters(group)[0] == node).collect()
    }

    fn collect_hosted_groups(placement: &Placement, node: NodeId) -> Vec<GroupId> {
        placement.iterate_hosted_groups(node).filter(|&group| group != CONTROL_GROUP).collect()
    }

    fn count_peers(placement: &Placement, node: NodeId) -> usize {
        let groups = collect_hosted_groups(placement, node).into_iter();
        groups.flat_map(|group| placement.get_voters(group)).collect::<BTreeSet<_>>().len() - 1
    }

    #[test]
    fn spreads_voters_over_nodes_and_zones_for_every_cluster_size() {
        for (node_count, zone_count) in (1..=64).flat_map(|n| (1..=5).map(move |z| (n, z))) {
            for group_count in [1, 7, 2 * node_count, 4 * node_count] {
                let nodes = create_nodes(node_count, zone_count);
                let placement = Placement::new(&nodes, group_count).unwrap();
                for group in placement.iterate_groups() {
                    let voters = placement.get_voters(group);
                    let zones: BTreeSet<_> =
                        voters.iter().map(|&node| placement.get_node(node).zone).collect();
                    assert_eq!(voters.len(), node_count.min(3).into());
                    assert_eq!(voters.iter().collect::<BTreeSet<_>>().len(), voters.len());
                    assert_eq!(zones.len(), voters.len().min(zone_count.into()), "{placement:?}");
                }
            }
        }
    }

    #[test]
    fn balances_leaders_replicas_and_successors_with_few_peers_in_three_zones() {
        let sizes = (3..=64).map(|count| (count, 4)).chain((9..=64).map(|count| (count, 2)));
        for (node_count, groups_per_node) in sizes {
            let group_count = groups_per_node * node_count;
            let nodes = create_nodes(node_count, 3);
            let placement = Placement::new(&nodes, group_count).unwrap();
            for node in placement.iterate_nodes() {
                let zone_size = nodes.iter().filter(|&&n| n == placement.get_node(node)).count();
                let replica_count = collect_hosted_groups(&placement, node).len();
                let led_groups = collect_led_groups(&placement, node);
                let successors: BTreeSet<_> =
                    led_groups.iter().map(|&group| placement.get_voters(group)[1]).collect();

                assert!(replica_count.abs_diff(usize::from(group_count) / zone_size) <= 1);
                assert_eq!(led_groups.len(), groups_per_node.into(), "node {node} of {node_count}");
                assert!(successors.len() >= 2, "node {node} of {node_count}");
                assert!(count_peers(&placement, node) <= 5, "node {node} of {node_count}");
            }
        }
    }

    #[test]
    fn gives_no_zone_a_majority_of_five_voters_and_balances_the_leaders() {
        for (node_count, zone_count) in (5..=32).flat_map(|n| (3..=6).map(move |z| (n, z))) {
            let nodes = create_nodes(node_count, zone_count);
            let placement = Placement::with_replica_count(&nodes, 2 * node_count, 5).unwrap();
            for voters in placement.iterate_groups().map(|group| placement.get_voters(group)) {
                assert_eq!(BTreeSet::from_iter(voters).len(), 5, "{voters:?}");
                assert!(voters.iter().all(|&node| placement.count_in_zone(voters, node) <= 2));
            }
            let count_led_groups = |node| collect_led_groups(&placement, node).len();
            assert_eq!(placement.iterate_nodes().map(count_led_groups).max(), Some(2));
        }
        let nodes = [0, 0, 0, 1, 2].map(|zone| PlacementNode { zone, is_matching: true });
        assert_eq!(
            Placement::with_replica_count(&nodes, 1, 5),
            Err(PlacementError::UnevenZones(5))
        );
    }

    #[test]
    fn places_no_replica_on_gateway_only_nodes() {
        let mut nodes = create_nodes(8, 3);
        nodes[0].is_matching = false;
        nodes[4].is_matching = false;

        let placement = Placement::new(&nodes, 24).unwrap();

        let leader_counts: Vec<_> =
            placement.iterate_nodes().map(|n| collect_led_groups(&placement, n).len()).collect();
        assert_eq!(leader_counts, [0, 4, 4, 4, 0, 4, 4, 4]);
        assert_eq!(placement.iterate_hosted_groups(NodeId(0)).count(), 0);
        assert_eq!(placement.iterate_hosted_groups(NodeId(4)).count(), 0);
    }

    #[test]
    fn rejects_node_lists_that_cannot_be_placed() {
        let gateway = PlacementNode { zone: 0, is_matching: false };
        assert_eq!(Placement::new(&[gateway], 1), Err(PlacementError::NoMatchingNode));
        assert_eq!(
            Placement::new(&create_nodes(129, 3), 1),
            Err(PlacementError::TooManyNodes(129))
        );
    }
}
