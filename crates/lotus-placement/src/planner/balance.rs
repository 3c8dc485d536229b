//! Evens out the load that nodes lead, then the load that they apply, and then
//! the numbers of replicas and leaderships.
//!
//! A move for load must take at least `threshold` off the busier of two nodes, and a move for the
//! counts can add at most half of that to it. So neither undoes the other. A move for applied
//! load changes no leader, so it cannot cause one for led load.

use super::observer::{GroupView, LoadRange};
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
    load: LoadRange,
}

/// What every kind of move chooses from.
struct Choices<'a> {
    threshold: u64,
    /// Indexed by node id.
    leaderships: Vec<Leadership>,
    /// The load of all target replicas, indexed by node id.
    applied_loads: Vec<LoadRange>,
    /// The groups that are at their targets, with every voter ready.
    groups: Vec<(GroupId, &'a GroupView)>,
    /// The nodes that may get more work.
    targets: Vec<NodeId>,
    /// Those of them that may build a replica now.
    builders: Vec<NodeId>,
}

impl Choices<'_> {
    /// Returns how much the busier of two nodes loses if `moved_load` goes from `source` to `target`,
    /// unless that is too little for a move.
    fn compute_gain(&self, moved_load: u64, source: LoadRange, target: LoadRange) -> Option<u64> {
        let gain = moved_load.min(source.min.saturating_sub(target.max + moved_load));
        (gain >= (source.min / MIN_GAIN_DIVISOR).max(self.threshold).max(1)).then_some(gain)
    }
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
        let best = (self.find_led_load_move(&choices))
            .or_else(|| self.find_applied_load_move(&choices))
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
        let mut applied_loads = vec![LoadRange::default(); leaderships.len()];
        let mut groups = Vec::new();
        for group in self.layout.placement.iterate_groups() {
            let (view, voters) = (self.observation.groups.get(&group)?, self.get_voters(group));
            // Leadership goes to the preferred leader if that is up.
            let leader =
                if self.is_usable(voters[0], Health::Up) { voters[0] } else { view.leader };
            leaderships[voters[0].get_index()].group_count += 1;
            leaderships[leader.get_index()].load += view.load;
            voters.iter().for_each(|node| applied_loads[node.get_index()] += view.applied_load);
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
        Some(Choices { threshold, leaderships, applied_loads, groups, targets, builders })
    }

    /// Returns the load above which a node sheds some, given the `loads` of all nodes.
    fn compute_load_limit(&self, loads: impl Iterator<Item = LoadRange>) -> u64 {
        let node_count = self.list_usable_nodes(Health::Up).len().max(1) as u64;
        loads.map(|load| load.min).sum::<u64>() / node_count * OVERLOAD_PERCENT / 100
    }

    /// Returns the move that takes most off a node that leads too much. One that copies no data
    /// comes first.
    fn find_led_load_move(&self, choices: &Choices<'_>) -> Option<Move> {
        let Choices { leaderships, applied_loads, groups, targets, builders, .. } = choices;
        let limit = self.compute_load_limit(leaderships.iter().map(|leadership| leadership.load));
        let mut moves = Vec::new();
        for &(group, view) in groups.iter().filter(|(_, view)| !view.has_moved_recently) {
            let (load, voters) =
                (leaderships[view.leader.get_index()].load, self.get_voters(group));
            if load.min <= limit {
                continue;
            }
            for &target in targets {
                let target_load = leaderships[target.get_index()].load;
                let replaced = (voters.iter().rev().copied())
                    .find(|&source| self.can_replace(group, source, target));
                if let Some(gain) = choices.compute_gain(view.load.min, load, target_load)
                    && (voters.contains(&target)
                        || replaced.is_some() && builders.contains(&target))
                {
                    let target_work = target_load.max + applied_loads[target.get_index()].max;
                    let rank = (replaced.is_some(), Reverse(gain), target_work);
                    moves.push((rank, Move { group, target, replaced, is_leading: true }));
                }
            }
        }
        select_move(moves)
    }

    /// Returns the move of a standby that takes most off a node that applies too much.
    fn find_applied_load_move(&self, choices: &Choices<'_>) -> Option<Move> {
        let get_load = |node: NodeId| choices.applied_loads[node.get_index()];
        let limit = self.compute_load_limit(choices.applied_loads.iter().copied());
        let mut moves = Vec::new();
        for &(group, view) in &choices.groups {
            for &source in &self.get_voters(group)[1..] {
                if get_load(source).min <= limit || view.new_nodes.contains(source) {
                    continue;
                }
                for &target in &choices.builders {
                    let gain = choices.compute_gain(
                        view.applied_load.min,
                        get_load(source),
                        get_load(target),
                    );
                    if let Some(gain) = gain.filter(|_| self.can_replace(group, source, target)) {
                        let rank = (Reverse(gain), self.count_new_peers(group, source, target));
                        let replaced = Some(source);
                        moves.push((rank, Move { group, target, replaced, is_leading: false }));
                    }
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
                    && to.load.max + view.load.max <= from.load.min + margin
                    && choices.targets.contains(&target)
                {
                    let rank = (Reverse(from.group_count - to.group_count), view.load.max);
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
                    let [from, to] =
                        [source, target].map(|node| choices.applied_loads[node.get_index()]);
                    if get_count(source) >= get_count(target) + 2
                        && view.applied_load.max
                            <= from.min.saturating_sub(to.max) + choices.threshold / 2
                        && !(is_leader && view.load.max > choices.threshold / 2)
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
