//! Gives each of the application's groups the requested number of voters.
//!
//! A target goes from three voters to five in one step, because four in three zones do not survive
//! the loss of a zone.

use super::{Draft, Health, MAX_BUILDS_PER_NODE};
use lotus_journal::DiskLevel;
use lotus_transport::{GroupId, NodeSet, NodeState, REPLICATION_FACTOR};
use lotus_types::NodeId;
use std::cmp::Reverse;

impl Draft<'_> {
    /// Returns whether a group has yet to get that target. One without a leader keeps its own. None changes
    /// while the report of a possible leader is missing, because the builds in progress are then unknown.
    pub(super) fn resize_groups(&mut self, replica_count: usize) -> bool {
        let (mut groups, leaderless_groups): (Vec<_>, Vec<_>) = (self.layout.placement)
            .iterate_groups()
            .partition(|group| self.observation.groups.contains_key(group));
        let hosts = leaderless_groups.iter().flat_map(|&group| self.layout.iterate_hosts(group));
        if !(NodeSet::from_iter(hosts) & self.observation.unreported_nodes).is_empty() {
            return true;
        }
        // A cluster that was created with fewer nodes keeps its voter count.
        groups.retain(|&group| {
            let count = self.get_voters(group).len();
            let is_suspended = count == replica_count + 1 && self.has_dead_draining_replica(group);
            count >= REPLICATION_FACTOR && count != replica_count && !is_suspended
        });
        let mut is_pending = !leaderless_groups.is_empty();
        for group in groups {
            let voters = match self.get_voters(group).len() < replica_count {
                true => self.select_more_voters(group, replica_count),
                false => Some(self.select_fewer_voters(group, replica_count)),
            };
            let Some(voters) = voters else { continue };
            is_pending = true;
            let old_voters = self.get_voters(group).to_vec();
            let new_nodes = Vec::from_iter(voters.iter().filter(|&it| !old_voters.contains(it)));
            // Waiting for the best nodes keeps the result balanced.
            if new_nodes.iter().any(|it| self.build_counts[it.get_index()] >= MAX_BUILDS_PER_NODE) {
                continue;
            }
            new_nodes.iter().for_each(|node| self.build_counts[node.get_index()] += 1);
            old_voters.iter().for_each(|node| self.replica_counts[node.get_index()] -= 1);
            voters.iter().for_each(|node| self.replica_counts[node.get_index()] += 1);
            self.set_target(group, voters);
        }
        is_pending
    }

    /// Returns the voters of `group`, and a running retiring replica if a dead voter keeps that from leaving.
    /// Retiring replicas are released together, so a dead one whose node is draining would wait too.
    pub(super) fn suspend_shrinking(&self, group: GroupId) -> Vec<NodeId> {
        let voters = self.get_voters(group);
        let is_blocked = voters.len() == REPLICATION_FACTOR
            && voters.iter().any(|&node| self.observation.is_dead(node))
            && self.has_dead_draining_replica(group);
        let mut nodes = self.layout.iterate_retiring_nodes(group);
        let kept_node = nodes.find(|&node| is_blocked && self.is_usable(node, Health::Up));
        voters.iter().copied().chain(kept_node).collect()
    }

    fn has_dead_draining_replica(&self, group: GroupId) -> bool {
        self.layout.iterate_retiring_nodes(group).any(|node| {
            self.observation.is_dead(node)
                && self.layout.placement.get_node_state(node) != NodeState::Active
        })
    }

    /// Returns `None` if the usable nodes would give one zone a majority.
    fn select_more_voters(&self, group: GroupId, replica_count: usize) -> Option<Vec<NodeId>> {
        let (placement, mut voters) = (&self.layout.placement, self.get_voters(group).to_vec());
        let nodes = self.list_destinations(Health::Up, DiskLevel::Low);
        while voters.len() < replica_count {
            let may_join = |node: &&NodeId| {
                !voters.contains(node)
                    && placement.count_in_zone(&voters, **node) < replica_count / 2
            };
            let node = nodes.iter().filter(may_join).min_by_key(|&&node| {
                (placement.count_in_zone(&voters, node), self.replica_counts[node.get_index()])
            })?;
            voters.push(*node);
        }
        Some(voters)
    }

    /// Spreads the remaining voters over the most zones, and then keeps the ready ones and the leader.
    fn select_fewer_voters(&self, group: GroupId, replica_count: usize) -> Vec<NodeId> {
        let (view, mut voters) =
            (&self.observation.groups[&group], self.get_voters(group).to_vec());
        while voters.len() > replica_count {
            let leaving = voters.iter().copied().min_by_key(|&node| {
                (
                    self.layout.placement.count_in_zone(&voters, node) == 1,
                    view.ready_nodes.contains(node) && self.is_usable(node, Health::Up),
                    node == voters[0],
                    Reverse(self.replica_counts[node.get_index()]),
                )
            });
            voters.retain(|&node| Some(node) != leaving);
        }
        voters
    }
}
