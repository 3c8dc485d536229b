//! Decides where replicas and leaderships go. It has no I/O and reads no clock.
//!
//! [`Observer`] condenses suspicions and reports into an [`Observation`], and [`plan_change`] is a
//! pure function of that and the layout. `journal/placement-planner.md` explains the thresholds.

mod balance;
mod observer;
mod repair;
mod resize;
#[cfg(test)]
mod tests;

pub(super) use observer::{GroupReport, Observer, Report};

use super::{Layout, LayoutChange};
use lotus_journal::DiskLevel;
use lotus_transport::{CONTROL_GROUP, GroupId, NodeSet, NodeState};
use lotus_types::NodeId;
use observer::{GroupView, Health, Observation};

/// The most replicas that one node builds at a time.
const MAX_BUILDS_PER_NODE: usize = 2;

/// Returns the next change of `layout`, if it needs one.
pub(super) fn plan_change(
    layout: &Layout,
    observation: &Observation,
    balance_threshold: u64,
    replica_count: Option<usize>,
) -> Option<LayoutChange> {
    let mut draft = Draft::new(layout, observation);
    draft.repair_groups();
    draft.repair_control_group();
    if draft.targets.is_empty() && !replica_count.is_some_and(|count| draft.resize_groups(count)) {
        draft.balance_groups(balance_threshold);
    }
    let Draft { targets, settled_groups, .. } = draft;
    let is_unchanged = targets.is_empty() && settled_groups.is_empty();
    let base_version = layout.version;
    (!is_unchanged).then_some(LayoutChange::Plan { base_version, targets, settled_groups })
}

/// Returns whether `group` no longer needs its retiring replicas. Each, running or dead, may hold
/// history that a target voter lacks.
fn are_replicas_replaced(
    layout: &Layout,
    observation: &Observation,
    group: GroupId,
    view: &GroupView,
) -> bool {
    if group == CONTROL_GROUP {
        // Every node stores the control records, so the leader's copy suffices.
        let is_voter = layout.placement.get_voters(group).contains(&view.leader);
        return view.is_settled && (!is_voter || view.ready_nodes.contains(view.leader));
    }
    let voters = NodeSet::from_iter(layout.placement.get_voters(group).iter().copied());
    let complete_nodes = view.ready_nodes - view.dependent_nodes;
    // A dead voter later copies from the complete ones. A running replica on an active node stays
    // until then, as a further copy.
    let may_skip_dead_voters = complete_nodes.is_quorum_of(voters)
        && (layout.iterate_retiring_nodes(group)).all(|node| {
            observation.is_dead(node) || layout.placement.get_node_state(node) != NodeState::Active
        });
    view.is_settled
        && (voters - complete_nodes)
            .iter()
            .all(|node| may_skip_dead_voters && observation.is_dead(node))
}

/// The layout with the decisions of the current round.
struct Draft<'a> {
    layout: Layout,
    observation: &'a Observation,
    targets: Vec<(u16, Vec<NodeId>)>,
    settled_groups: Vec<u16>,
    /// The application's target replicas, by node id.
    replica_counts: Vec<usize>,
    /// The replicas that are being built, by node id.
    build_counts: Vec<usize>,
}

impl<'a> Draft<'a> {
    fn new(layout: &Layout, observation: &'a Observation) -> Self {
        let counts = vec![0; layout.placement.get_node_count()];
        let (mut replica_counts, mut build_counts) = (counts.clone(), counts);
        let mut settled_groups = Vec::new();
        for group in layout.placement.iterate_all_groups() {
            let view = observation.groups.get(&group);
            let is_moving = layout.iterate_retiring_nodes(group).next().is_some();
            let is_replaced = |view| are_replicas_replaced(layout, observation, group, view);
            if is_moving && view.is_some_and(is_replaced) {
                settled_groups.push(group.0);
            }
            // If only dead nodes have the history, a backfill waits for them and copies nothing.
            let lacks_source = view
                .is_some_and(|view| view.is_settled && view.ready_nodes.is_empty())
                && layout.iterate_retiring_nodes(group).all(|node| observation.is_dead(node));
            for &node in layout.placement.get_voters(group) {
                let is_ready = view.is_none_or(|view| view.ready_nodes.contains(node));
                replica_counts[node.get_index()] += usize::from(group != CONTROL_GROUP);
                // A group that grows has no retiring replica.
                let is_changing = is_moving || view.is_some_and(|view| !view.is_settled);
                build_counts[node.get_index()] +=
                    usize::from(is_changing && !is_ready && !lacks_source);
            }
        }
        let (layout, targets) = (layout.clone(), Vec::new());
        Self { layout, observation, targets, settled_groups, replica_counts, build_counts }
    }

    fn get_voters(&self, group: GroupId) -> &[NodeId] {
        self.layout.placement.get_voters(group)
    }

    /// Returns whether `node` is active and has at least `health`.
    fn is_usable(&self, node: NodeId, health: Health) -> bool {
        self.layout.placement.get_node_state(node) == NodeState::Active
            && self.observation.health[node.get_index()] >= health
    }

    /// Lists the active matching nodes that have at least `health`.
    fn list_usable_nodes(&self, health: Health) -> Vec<NodeId> {
        let placement = &self.layout.placement;
        let nodes = placement.iterate_nodes().filter(|&node| placement.get_node(node).is_matching);
        nodes.filter(|&node| self.is_usable(node, health)).collect()
    }

    /// Lists the usable nodes whose disks are at most at `max_level`.
    fn list_destinations(&self, health: Health, max_level: DiskLevel) -> Vec<NodeId> {
        let mut nodes = self.list_usable_nodes(health);
        nodes.retain(|node| self.observation.disk_levels[node.get_index()] <= max_level);
        nodes
    }

    fn can_replace(&self, group: GroupId, source: NodeId, target: NodeId) -> bool {
        self.layout.placement.can_replace(group, source, target)
    }

    /// Returns how many replication peers `target` gains by replacing `source` in `group`.
    fn count_new_peers(&self, group: GroupId, source: NodeId, target: NodeId) -> usize {
        let is_peer = |node: &NodeId| {
            let mut voters = self.layout.placement.iterate_groups().map(|id| self.get_voters(id));
            voters.any(|voters| voters.contains(&target) && voters.contains(node))
        };
        self.get_voters(group).iter().filter(|&node| *node != source && !is_peer(node)).count()
    }

    /// Returns the voters of `group` with `target` instead of `source`, and counts the build.
    /// If `source` is the preferred leader, its successor takes over.
    fn replace_voter(&mut self, group: GroupId, source: NodeId, target: NodeId) -> Vec<NodeId> {
        self.replica_counts[source.get_index()] -= 1;
        self.replica_counts[target.get_index()] += 1;
        self.build_counts[target.get_index()] += 1;
        let replace = |&node| if node == source { target } else { node };
        let mut voters: Vec<_> = self.get_voters(group).iter().map(replace).collect();
        if voters[0] == target {
            voters.rotate_left(1);
        }
        voters
    }

    fn set_target(&mut self, group: GroupId, voters: Vec<NodeId>) {
        if voters != self.get_voters(group) {
            self.layout.set_target(group, voters.clone());
            self.targets.push((group.0, voters));
        }
    }
}
