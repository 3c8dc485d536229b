//! Moves replicas and leaderships off the nodes that are dead or draining.

use super::{Draft, Health, MAX_BUILDS_PER_NODE};
use lotus_journal::DiskLevel;
use lotus_transport::{CONTROL_GROUP, GroupId, NodeState};
use lotus_types::NodeId;
use std::collections::BTreeSet;

impl Draft<'_> {
    /// Only a group with a leader can change its voters, so the others keep their targets.
    pub(super) fn repair_groups(&mut self) {
        let (observation, nodes) =
            (self.observation, self.list_destinations(Health::Up, DiskLevel::Low));
        let mut groups = Vec::from_iter(observation.groups.keys().copied());
        let needs_repair = |group| {
            let mut voters = self.get_voters(group).iter();
            voters.any(|&node| !self.is_usable(node, Health::Down) || self.is_blocked(group, node))
        };
        groups.retain(|&id| id != CONTROL_GROUP && needs_repair(id));
        // The groups that lack a copy come first.
        groups.sort_by_key(|&group| {
            self.get_voters(group).iter().map(|node| observation.health[node.get_index()]).min()
        });
        for group in groups {
            let mut voters = match self.find_replacement(group, &nodes) {
                Some((source, target)) => self.replace_voter(group, source, target),
                None => self.suspend_shrinking(group),
            };
            let placement = &self.layout.placement;
            let is_draining = |node: &NodeId| placement.get_node_state(*node) != NodeState::Active;
            if voters.iter().any(is_draining) {
                // A draining leader hands over only to the first voter.
                let is_down = |node: &NodeId| observation.health[node.get_index()] < Health::Up;
                voters.sort_by_key(|node| (is_draining(node), is_down(node)));
            }
            self.set_target(group, voters);
        }
    }

    /// Returns whether the move of `group` waits for a voter on `node` whose disk stays unfit.
    fn is_blocked(&self, group: GroupId, node: NodeId) -> bool {
        self.observation.unfit_nodes.contains(node)
            && !self.observation.groups[&group].ready_nodes.contains(node)
            && self.layout.iterate_retiring_nodes(group).next().is_some()
    }

    /// Returns the voter of `group` to replace now, and which of `nodes` replaces it.
    fn find_replacement(&self, group: GroupId, nodes: &[NodeId]) -> Option<(NodeId, NodeId)> {
        let get_health = |node: NodeId| self.observation.health[node.get_index()];
        // A move under way is amended only for a voter that keeps it from finishing: a dead one,
        // a blocked one, or a draining one that is not ready. Each may be its new replica.
        let view = &self.observation.groups[&group];
        let sources = self.get_voters(group).iter().copied().filter(|&node| {
            let may_move = view.is_settled || !view.ready_nodes.contains(node);
            get_health(node) == Health::Dead
                || self.is_blocked(group, node)
                || (may_move && !self.is_usable(node, Health::Down))
        });
        let pairs = sources.flat_map(|source| nodes.iter().map(move |&target| (source, target)));
        let pair = pairs
            .filter(|&(source, target)| self.can_replace(group, source, target))
            .min_by_key(|&(source, target)| {
                (
                    get_health(source),
                    self.layout.placement.get_node_state(source) == NodeState::Active,
                    self.observation.disk_levels[target.get_index()],
                    get_health(target) != Health::Stable,
                    self.replica_counts[target.get_index()],
                    self.count_new_peers(group, source, target),
                )
            });
        // Waiting for the best target keeps the result balanced and the peers few.
        pair.filter(|(_, target)| self.build_counts[target.get_index()] < MAX_BUILDS_PER_NODE)
    }

    /// Keeps five control voters, or three if the zones do not allow five.
    pub(super) fn repair_control_group(&mut self) {
        let Some(view) = self.observation.groups.get(&CONTROL_GROUP) else { return };
        let voters = self.get_voters(CONTROL_GROUP);
        let mut candidates = voters.to_vec();
        candidates.retain(|&node| self.is_usable(node, Health::Down));
        let is_intact = candidates.len() == voters.len();
        // A change of the control leader would restart every timer of the placement process.
        candidates.sort_by_key(|&node| node != view.leader);
        let mut others = match is_intact {
            true => self.list_destinations(Health::Stable, DiskLevel::Normal),
            false => self.list_destinations(Health::Up, DiskLevel::Low),
        };
        others.retain(|node| !voters.contains(node));
        others.sort_by_key(|&node| !self.is_usable(node, Health::Stable));
        let Some(selected) = self.select_control_voters(&candidates, &others) else {
            return;
        };
        let is_draining = |node| self.layout.placement.get_node_state(node) != NodeState::Active;
        let has_new_voter = selected.iter().any(|node| !voters.contains(node));
        let is_changed = has_new_voter
            || selected.len() < voters.len()
            || (voters.len() == 5 && is_draining(voters[0]) && !is_draining(selected[0]));
        if is_changed && (!is_intact || selected.len() > voters.len()) {
            self.set_target(CONTROL_GROUP, selected);
        }
    }

    /// Selects from the usable `candidates` and `others`, and from the dead or draining voters that may stay.
    fn select_control_voters(
        &self,
        candidates: &[NodeId],
        others: &[NodeId],
    ) -> Option<Vec<NodeId>> {
        let (placement, usable_nodes) = (&self.layout.placement, [candidates, others].concat());
        let list_unusable_voters = |predicate: &dyn Fn(NodeId) -> bool| {
            let voters = self.get_voters(CONTROL_GROUP).iter().copied();
            Vec::from_iter(voters.filter(|node| !candidates.contains(node) && predicate(*node)))
        };
        // A node that keeps its partitions keeps its vote too, so the group survives what they do.
        let pinned_voters = list_unusable_voters(&|node| !placement.is_replaceable(node));
        let select_with = |kept_voters: &[NodeId]| {
            // Three voters that include a dead one tolerate no failure, so five are better.
            let has_dead_voter = kept_voters
                .iter()
                .chain(&pinned_voters)
                .any(|&node| self.observation.is_dead(node));
            let dead_voters = list_unusable_voters(&|node| {
                has_dead_voter && placement.get_node_state(node) == NodeState::Active
            });
            let (mut nodes, mut seen_nodes) = (
                [candidates, kept_voters, others, &pinned_voters, &dead_voters].concat(),
                BTreeSet::new(),
            );
            nodes.retain(|&node| seen_nodes.insert(node));
            placement.select_control_voters(&nodes)
        };
        // A voter whose zone has no replacement must not block the replacement of another.
        select_with(&[]).or_else(|| {
            select_with(&list_unusable_voters(&|node| {
                placement.count_in_zone(&usable_nodes, node) == 0
            }))
        })
    }
}
