//! Evens out measured load, and then the numbers of replicas and leaderships.
//!
//! A move for load must take at least `threshold` off the busier of two nodes, and a move for the
//! counts can add at most half of that to it. So neither undoes the other.

use super::observer::GroupView;
use super::{Draft, Health, MAX_BUILDS_PER_NODE};
use lotus_journal::DiskLevel;
use lotus_transport::GroupId;
use lotus_types::NodeId;
use std::cmp::Reverse;

/// No replica moves for balance while this many are being built in the cluster.
const MAX_BUILD_COUNT: usize = 4;
/// A node sheds load only above this percentage of the mean.
const OVERLOAD_PERCENT: u64 = 150;
/// A move must take at least this fraction of its load off the node.
const MIN_GAIN_DIVISOR: u64 = 8;

/// What one node leads.
#[derive(Clone, Copy, Default)]
struct Leadership {
    group_count: usize,
    min_load: u64,
    max_load: u64,
}

/// What every kind of move chooses from.
struct Choices<'a> {
    threshold: u64,
    /// Indexed by node id.
    leaderships: Vec<Leadership>,
    /// The groups that are at their targets, with every voter ready.
    groups: Vec<(GroupId, &'a GroupView)>,
    /// The nodes that may get more work.
    targets: Vec<NodeId>,
    /// Those of them that may build a replica now.
    builders: Vec<NodeId>,
}

/// Makes `target` the preferred leader of `group`, or a voter instead of `replaced`, or both.
struct Move {
    group: GroupId,
    target: NodeId,
    replaced: Option<NodeId>,
    is_leading: bool,
}

impl<'a> Draft<'a> {
    /// Makes at most one move, and none while a group has no leader.
    pub(super) fn balance_groups(&mut self, threshold: u64) {
        let Some(choices) = self.list_choices(threshold) else { return };
        let best = (self.find_load_move(&choices))
            .or_else(|| self.find_leadership_move(&choices))
            .or_else(|| self.find_replica_move(&choices));
        if let Some(Move { group, target, replaced, is_leading }) = best {
            let mut voters = match replaced {
                Some(source) => self.replace_voter(group, source, target),
                None => self.get_voters(group).to_vec(),
            };
            voters.sort_by_key(|&node| is_leading && node != target);
            self.set_target(group, voters);
        }
    }

    fn list_choices(&self, threshold: u64) -> Option<Choices<'a>> {
        let mut leaderships = vec![Leadership::default(); self.replica_counts.len()];
        let mut groups = Vec::new();
        for group in self.layout.placement.iterate_groups() {
            let (view, voters) = (self.observation.groups.get(&group)?, self.get_voters(group));
            // Leadership goes to the preferred leader if that is up.
            let leader =
                if self.is_usable(voters[0], Health::Up) { voters[0] } else { view.leader };
            leaderships[voters[0].get_index()].group_count += 1;
            leaderships[leader.get_index()].min_load += view.min_load;
            leaderships[leader.get_index()].max_load += view.max_load;
            let is_ready = voters.iter().all(|&node| view.ready_nodes.contains(node));
            if view.is_settled && view.leader == voters[0] && is_ready {
                groups.push((group, view));
            }
        }
        let targets = self.list_usable_nodes(Health::Stable);
        let mut builders = self.list_destinations(Health::Stable, DiskLevel::Normal);
        let can_build = self.build_counts.iter().sum::<usize>() < MAX_BUILD_COUNT;
        builders
            .retain(|node| can_build && self.build_counts[node.get_index()] < MAX_BUILDS_PER_NODE);
        Some(Choices { threshold, leaderships, groups, targets, builders })
    }

    /// Returns the move that takes most off an overloaded node. One that copies no data comes first.
    fn find_load_move(&self, choices: &Choices<'_>) -> Option<Move> {
        let Choices { threshold, leaderships, groups, targets, builders } = choices;
        let total_load: u64 = leaderships.iter().map(|leadership| leadership.min_load).sum();
        let mean_load = total_load / self.list_usable_nodes(Health::Up).len().max(1) as u64;
        let mut moves = Vec::new();
        for &(group, view) in groups.iter().filter(|(_, view)| !view.has_moved_recently) {
            let (load, voters) =
                (leaderships[view.leader.get_index()].min_load, self.get_voters(group));
            if load * 100 <= mean_load * OVERLOAD_PERCENT {
                continue;
            }
            for &target in targets {
                let target_load = leaderships[target.get_index()].max_load + view.min_load;
                let gain = view.min_load.min(load.saturating_sub(target_load));
                let replaced = (voters.iter().rev().copied())
                    .find(|&source| self.can_replace(group, source, target));
                if gain >= (load / MIN_GAIN_DIVISOR).max(*threshold).max(1)
                    && (voters.contains(&target)
                        || replaced.is_some() && builders.contains(&target))
                {
                    let rank = (replaced.is_some(), Reverse(gain), target_load);
                    moves.push((rank, Move { group, target, replaced, is_leading: true }));
                }
            }
        }
        select_move(moves)
    }

    /// Returns a hand-over to a voter that leads at least two groups fewer.
    fn find_leadership_move(&self, choices: &Choices<'_>) -> Option<Move> {
        let mut moves = Vec::new();
        for &(group, view) in &choices.groups {
            for &target in self.get_voters(group) {
                let [from, to] =
                    [view.leader, target].map(|node| choices.leaderships[node.get_index()]);
                let margin = if view.has_moved_recently { 0 } else { choices.threshold / 2 };
                if from.group_count >= to.group_count + 2
                    && to.max_load + view.max_load <= from.min_load + margin
                    && choices.targets.contains(&target)
                {
                    let rank = (Reverse(from.group_count - to.group_count), view.max_load);
                    moves.push((rank, Move { group, target, replaced: None, is_leading: true }));
                }
            }
        }
        select_move(moves)
    }

    /// Returns the move of a replica to a node that has at least two fewer.
    fn find_replica_move(&self, choices: &Choices<'_>) -> Option<Move> {
        let get_count = |node: NodeId| self.replica_counts[node.get_index()];
        let mut builders = choices.builders.clone();
        builders.sort_by_key(|&node| get_count(node));
        let max_count = self.replica_counts.iter().copied().max().unwrap_or(0);
        builders.retain(|&node| get_count(node) + 2 <= max_count);
        builders.into_iter().find_map(|target| {
            let mut moves = Vec::new();
            for &(group, view) in &choices.groups {
                for &source in self.get_voters(group) {
                    let is_leader = source == view.leader;
                    if get_count(source) >= get_count(target) + 2
                        && !(is_leader && view.max_load > choices.threshold / 2)
                        && self.can_replace(group, source, target)
                    {
                        let new_peer_count = self.count_new_peers(group, source, target);
                        let rank = (Reverse(get_count(source)), new_peer_count, is_leader);
                        let replaced = Some(source);
                        moves.push((rank, Move { group, target, replaced, is_leading: false }));
                    }
                }
            }
            select_move(moves)
        })
    }
}

fn select_move<R: Ord + Copy>(moves: Vec<(R, Move)>) -> Option<Move> {
    moves.into_iter().min_by_key(|(rank, _)| *rank).map(|(_, selected)| selected)
}
