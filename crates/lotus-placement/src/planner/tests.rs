//! Runs the planner against a model cluster in which a replica takes one second to build.

use super::*;
use lotus_runtime::Time;
use lotus_transport::{Placement, PlacementNode};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROUND: Duration = Duration::from_millis(250);
const BUILD_TIME: Duration = Duration::from_secs(1);

struct Model {
    layout: Layout,
    observer: Observer,
    now: Time,
    down_nodes: BTreeSet<u16>,
    /// The running nodes whose replicas are never ready, because their disks hang or are critical.
    impaired_nodes: BTreeSet<u16>,
    disk_levels: BTreeMap<u16, DiskLevel>,
    /// The groups of which no running replica can obtain the whole history.
    incomplete_groups: BTreeSet<GroupId>,
    loads: BTreeMap<u16, u32>,
    /// When each replica that is being built will be ready.
    builds: BTreeMap<(GroupId, NodeId), Time>,
    build_count: usize,
    leader_change_count: usize,
    replica_count: usize,
}

impl Model {
    fn new(node_count: u16, zone_count: u16) -> Self {
        Self::with_group_count(node_count, zone_count, 4 * node_count)
    }

    fn with_group_count(node_count: u16, zone_count: u16, group_count: u16) -> Self {
        let create_node = |id| PlacementNode { zone: id % zone_count, is_matching: true };
        let nodes = Vec::from_iter((0..node_count).map(create_node));
        Self {
            layout: Layout::new(Placement::new(&nodes, group_count).unwrap()),
            observer: Observer::new(Duration::from_secs(10)),
            now: Time::ZERO,
            down_nodes: BTreeSet::new(),
            impaired_nodes: BTreeSet::new(),
            disk_levels: BTreeMap::new(),
            incomplete_groups: BTreeSet::new(),
            loads: BTreeMap::new(),
            builds: BTreeMap::new(),
            build_count: 0,
            leader_change_count: 0,
            replica_count: 3,
        }
    }

    fn create_group_report(&self, group: GroupId, node: NodeId) -> Option<GroupReport> {
        let is_built = |host: &NodeId| !self.builds.contains_key(&(group, *host));
        let hosts = self.layout.iterate_hosts(group).filter(is_built);
        let ready_nodes = Vec::from_iter(hosts.filter(|host| !self.down_nodes.contains(&host.0)));
        let voters = self.layout.placement.get_voters(group);
        let is_healthy = |host: &NodeId| !self.impaired_nodes.contains(&host.0);
        let is_moving = self.layout.iterate_retiring_nodes(group).next().is_some();
        (ready_nodes.len() > voters.len() / 2 && ready_nodes[0] == node).then(|| GroupReport {
            group: group.0,
            term: 1,
            load: self.loads.get(&group.0).copied().unwrap_or(1000),
            is_settled: voters.iter().all(is_built)
                && (!is_moving || voters.iter().all(is_healthy)),
            ready_nodes: (ready_nodes.into_iter().filter(is_healthy))
                .filter(|_| !self.incomplete_groups.contains(&group))
                .collect(),
        })
    }

    fn run_for(&mut self, seconds: u32) {
        for _ in 0..seconds * 4 {
            self.now += ROUND;
            self.builds
                .retain(|(_, node), end| self.now < *end || self.down_nodes.contains(&node.0));
            for node in self.layout.placement.iterate_nodes() {
                let is_up = !self.down_nodes.contains(&node.0);
                self.observer.record_liveness(self.now, node, is_up);
                let groups = self.layout.iterate_hosted_groups(node);
                let report = Report {
                    layout_version: self.layout.version,
                    disk_level: *self.disk_levels.get(&node.0).unwrap_or(&DiskLevel::Normal),
                    groups: groups.filter_map(|id| self.create_group_report(id, node)).collect(),
                    dependent_groups: Vec::new(),
                };
                if is_up {
                    self.observer.record_report(self.now, node, report);
                }
            }
            let observation = self.observer.create_observation(self.now, &self.layout);
            if let Some(change) =
                plan_change(&self.layout, &observation, 10_000, Some(self.replica_count))
            {
                self.apply_change(change);
            }
        }
    }

    /// Also checks the pacing, and that no zone gains a majority of a group.
    fn apply_change(&mut self, change: LayoutChange) {
        let layout = self.layout.apply_change(change, self.layout.version + 1).unwrap();
        for group in layout.placement.iterate_all_groups() {
            let (old, new) =
                (self.layout.placement.get_voters(group), layout.placement.get_voters(group));
            self.leader_change_count += usize::from(old[0] != new[0]);
            for &node in new.iter().filter(|node| !old.contains(node)) {
                assert!(layout.placement.count_in_zone(new, node) <= new.len() / 2, "{new:?}");
                self.builds.insert((group, node), self.now + BUILD_TIME);
                self.build_count += usize::from(group != CONTROL_GROUP);
                let builds =
                    self.builds.keys().filter(|key| key.0 != CONTROL_GROUP && key.1 == node);
                assert!(builds.count() <= MAX_BUILDS_PER_NODE, "{:?}", self.builds);
            }
        }
        self.layout = layout;
    }

    fn add_node(&mut self, zone: u16) {
        self.layout.placement.add_node(PlacementNode { zone, is_matching: true });
    }

    fn list_groups(&self, node: u16) -> Vec<GroupId> {
        self.layout.iterate_hosted_groups(NodeId(node)).filter(|&id| id != CONTROL_GROUP).collect()
    }

    fn list_led_groups(&self, node: u16) -> Vec<u16> {
        let groups = self.list_groups(node).into_iter().map(|group| group.0);
        groups.filter(|&group| self.get_leader(group) == node).collect()
    }

    fn get_leader(&self, group: u16) -> u16 {
        self.layout.placement.get_voters(GroupId(group))[0].0
    }

    fn get_max_peer_count(&self) -> usize {
        let count_peers = |node: NodeId| {
            let groups = self.list_groups(node.0).into_iter();
            BTreeSet::from_iter(groups.flat_map(|group| self.layout.iterate_hosts(group))).len()
        };
        self.layout.placement.iterate_nodes().map(count_peers).max().unwrap() - 1
    }

    fn get_control_voters(&self) -> BTreeSet<u16> {
        self.layout.iterate_hosts(CONTROL_GROUP).map(|node| node.0).collect()
    }
}

#[test]
fn leaves_every_new_cluster_unchanged() {
    for (node_count, zone_count) in (1..=20).chain([64]).flat_map(|n| (1..=5).map(move |z| (n, z)))
    {
        for group_count in [2 * node_count, 4 * node_count] {
            let mut model = Model::with_group_count(node_count, zone_count, group_count);
            model.run_for(4);
            assert_eq!(model.layout.version, 0, "{node_count} nodes in {zone_count} zones");
        }
    }
}

#[test]
fn grows_to_five_voters_heals_them_and_shrinks_to_one_per_zone() {
    for node_count in [5, 6, 7, 16] {
        let mut model = Model::with_group_count(node_count, 3, 2 * node_count);
        model.run_for(4);
        for (replica_count, down_node) in [(5, None), (5, Some(1)), (3, None)] {
            model.replica_count = replica_count;
            model.down_nodes = down_node.filter(|_| node_count > 5).into_iter().collect();

            model.run_for(60);

            let placement = &model.layout.placement;
            for voters in placement.iterate_groups().map(|group| placement.get_voters(group)) {
                let is_valid = |&node: &NodeId| {
                    placement.count_in_zone(voters, node) <= replica_count / 2
                        && !model.down_nodes.contains(&node.0)
                };
                assert_eq!(voters.len(), replica_count, "{node_count} nodes");
                assert!(voters.iter().all(is_valid), "{voters:?} of {node_count} nodes");
            }
            assert!(model.layout.retiring_replicas.is_empty());
        }
    }
}

#[test]
fn resizes_the_other_groups_while_one_has_no_leader() {
    let mut model = Model::new(9, 3);
    let old_voters = model.layout.placement.get_voters(GroupId(0)).to_vec();
    model.down_nodes.extend([old_voters[0].0, old_voters[1].0]);
    model.replica_count = 5;

    model.run_for(120);

    let placement = &model.layout.placement;
    assert_eq!(placement.get_voters(GroupId(0)), old_voters);
    for voters in placement.iterate_groups().map(|group| placement.get_voters(group)) {
        let is_leaderless = old_voters[..2].iter().all(|node| voters.contains(node));
        assert_eq!(voters.len(), if is_leaderless { 3 } else { 5 }, "{voters:?}");
    }
}

#[test]
fn releases_a_dead_draining_replica_of_a_shrinking_group_that_keeps_a_dead_voter() {
    let mut model = Model::with_group_count(5, 3, 1);
    model.replica_count = 5;
    model.run_for(30);
    // Node 2 is alone in its zone, so it stays a voter.
    model.down_nodes.extend([2, 4]);
    model.replica_count = 3;
    model.run_for(30);
    assert_eq!(model.list_groups(4), [GroupId(0)]);

    model.add_node(1);
    model.apply_change(LayoutChange::SetNodeState(NodeId(4), NodeState::Draining));
    model.run_for(30);

    assert_eq!(model.list_groups(4), []);
    model.down_nodes.remove(&2);
    model.run_for(30);
    assert_eq!(model.layout.iterate_hosts(GroupId(0)).count(), 3);
}

#[test]
fn keeps_three_voters_while_five_would_give_a_zone_a_majority() {
    let mut model = Model::new(4, 3);
    model.add_node(0);
    model.replica_count = 5;

    model.run_for(30);

    let placement = &model.layout.placement;
    assert!(placement.iterate_groups().all(|group| placement.get_voters(group).len() == 3));
}

#[test]
fn heals_after_the_delay_and_refills_the_node_when_it_returns() {
    for (node, groups_per_node) in (0..16).flat_map(|node| [(node, 2), (node, 4)]) {
        let mut model = Model::with_group_count(16, 3, 16 * groups_per_node);
        let replica_count = model.list_groups(node).len();
        model.run_for(5);
        model.down_nodes.insert(node);
        model.run_for(9);
        assert_eq!(model.layout.version, 0);

        model.run_for(10);
        assert_eq!(model.layout.iterate_hosted_groups(NodeId(node)).count(), 0);
        assert!(model.build_count <= replica_count + 2, "{} builds", model.build_count);
        assert_eq!(model.get_control_voters().len(), 5);
        assert!(model.get_max_peer_count() <= 10, "{} peers", model.get_max_peer_count());

        model.down_nodes.clear();
        model.run_for(30);
        assert!(model.list_groups(node).len() + 1 >= replica_count);
        let led_groups = model.list_led_groups(node);
        assert!(led_groups.len() + 1 >= groups_per_node.into(), "{led_groups:?}");
        assert!(model.get_max_peer_count() <= 10, "{} peers", model.get_max_peer_count());
        let version = model.layout.version;
        model.run_for(40);
        assert_eq!(model.layout.version, version);
    }
}

#[test]
fn gives_nothing_back_to_a_flapping_node() {
    let mut model = Model::new(9, 3);
    for _ in 0..20 {
        model.run_for(4);
        model.down_nodes.insert(4);
        model.run_for(8);
        model.down_nodes.clear();
    }
    assert_eq!(model.layout.version, 0);
    for _ in 0..10 {
        model.run_for(60);
        model.down_nodes.insert(4);
        model.run_for(20);
        model.down_nodes.clear();
    }
    assert_eq!(model.build_count, 12);
}

#[test]
fn waits_for_a_zone_unless_another_zone_is_free() {
    let mut model = Model::new(16, 3);
    model.down_nodes.extend((1..16).step_by(3));
    model.run_for(60);
    assert_eq!(model.layout.version, 0);

    let mut model = Model::new(16, 4);
    model.down_nodes.extend((1..16).step_by(4));
    model.run_for(60);
    assert!(model.down_nodes.iter().all(|&node| model.list_groups(node).is_empty()));
}

#[test]
fn chooses_another_target_when_the_first_dies_during_the_build() {
    let mut model = Model::new(9, 3);
    model.down_nodes.insert(8);
    model.run_for(11);
    assert!(model.builds.keys().any(|(_, node)| node.0 == 5));
    model.down_nodes.insert(5);
    model.run_for(60);
    assert_eq!(model.list_groups(2).len(), 36);
    assert_eq!(model.layout.retiring_replicas, BTreeSet::new());
}

#[test]
fn amends_a_move_whose_destination_stalls() {
    let mut model = Model::new(9, 3);
    model.down_nodes.insert(8);
    model.impaired_nodes.insert(2);
    model.run_for(30);
    assert!(model.list_groups(2).len() > 12);

    model.disk_levels.insert(2, DiskLevel::Full);
    model.run_for(60);

    let counts = [2, 5, 8].map(|node| model.list_groups(node).len());
    assert_eq!(counts, [12, 24, 0]);
}

#[test]
fn heals_onto_a_low_disk_only_as_the_last_choice_and_never_onto_a_critical_one() {
    use DiskLevel::{Critical, Full, Low, Normal};
    for (levels, expected) in
        [([Low, Normal], [12, 24]), ([Low, Critical], [24, 12]), ([Full, Critical], [12, 12])]
    {
        let mut model = Model::new(9, 3);
        model.disk_levels.extend([2, 5].into_iter().zip(levels));
        model.down_nodes.insert(8);
        model.run_for(60);
        assert_eq!([2, 5].map(|node| model.list_groups(node).len()), expected, "{levels:?}");

        model.disk_levels.clear();
        model.run_for(60);
        assert_eq!([2, 5].map(|node| model.list_groups(node).len()), [18, 18], "{levels:?}");
    }
}

#[test]
fn spreads_hot_groups_of_one_node_within_seconds_and_then_rests() {
    for (node_count, hot_count) in [(3, 2), (3, 3), (9, 4), (16, 2), (16, 4)] {
        let mut model = Model::new(node_count, 3);
        model.run_for(5);
        let groups = model.list_led_groups(1)[..hot_count].to_vec();
        model.loads.extend(groups.iter().map(|&group| (group, 40_000)));
        model.run_for(6);
        let list_leaders =
            |model: &Model| Vec::from_iter(groups.iter().map(|&id| model.get_leader(id)));
        let leaders = list_leaders(&model);
        assert_eq!(BTreeSet::from_iter(&leaders).len(), hot_count, "{node_count} nodes");

        model.run_for(40);
        let version = model.layout.version;
        model.run_for(100);
        assert_eq!((model.layout.version, list_leaders(&model)), (version, leaders));
    }
}

#[test]
fn separates_the_standbys_of_hot_groups_after_a_lasting_load_and_then_rests() {
    for (node_count, hot_count) in [(6, 2), (9, 2), (16, 2), (16, 3)] {
        let mut model = Model::new(node_count, 3);
        // These share node 1, and have different leaders.
        let groups = model.list_groups(1).into_iter().map(|id| (model.get_leader(id.0), id));
        let groups = Vec::from_iter(BTreeMap::from_iter(groups).into_values().take(hot_count));
        let run_load = |model: &mut Model, seconds| {
            model.loads.extend(groups.iter().map(|group| (group.0, 100_000)));
            model.run_for(seconds);
            model.loads.clear();
            model.run_for(20);
        };
        run_load(&mut model, 9);
        assert_eq!(model.layout.version, 0, "{node_count} nodes");

        run_load(&mut model, 30);
        let hosts = groups.iter().flat_map(|&group| model.layout.iterate_hosts(group));
        assert_eq!(BTreeSet::from_iter(hosts).len(), 3 * hot_count, "{node_count} nodes");
        assert!(model.build_count <= 4 * hot_count, "{} builds", model.build_count);

        let version = model.layout.version;
        run_load(&mut model, 400);
        assert_eq!(model.layout.version, version, "{node_count} nodes");
    }
}

#[test]
fn leaves_a_new_standby_on_its_node_during_the_cooldown() {
    let mut model = Model::new(9, 3);
    let list_standby_groups = |model: &Model, node| {
        let groups = model.list_groups(node).into_iter().map(|id| (model.get_leader(id.0), id.0));
        Vec::from_iter(
            BTreeMap::from_iter(groups.filter(|&(leader, _)| leader != node)).into_values(),
        )
    };
    model.run_for(1);
    model.add_node(1);
    model.run_for(30);
    let groups = list_standby_groups(&model, 9)[..2].to_vec();
    model.loads.extend(groups.iter().map(|&group| (group, 100_000)));
    let count_hot_replicas =
        |model: &Model| model.list_groups(9).iter().filter(|id| groups.contains(&id.0)).count();

    model.run_for(250);
    assert_eq!(count_hot_replicas(&model), 2);
    model.run_for(60);
    assert_eq!(count_hot_replicas(&model), 1);
}

#[test]
fn ignores_uneven_load_a_burst_and_a_single_hot_group() {
    let mut model = Model::new(16, 3);
    let mut steady_loads: BTreeMap<_, _> =
        (0..64).map(|id| (id, 1000 + u32::from(id) * 20)).collect();
    steady_loads.extend(model.list_led_groups(0).into_iter().zip([9500, 6000, 4500, 4000]));
    model.loads = steady_loads.clone();
    model.run_for(10);
    model.loads.values_mut().for_each(|load| *load *= 5);
    model.run_for(2);
    model.loads = steady_loads;
    model.run_for(10);
    model.loads.insert(model.list_led_groups(5)[0], 40_000);
    model.run_for(60);
    assert_eq!(model.layout.version, 0);
}

#[test]
fn fills_a_new_node_without_moving_other_replicas() {
    let mut model = Model::new(16, 3);
    model.add_node(1);
    model.run_for(30);
    assert_eq!((model.list_groups(16).len(), model.build_count), (10, 10));
    assert_eq!(model.list_led_groups(16).len(), 3);
    assert!(model.leader_change_count <= 6, "{} leader changes", model.leader_change_count);
    assert!(model.get_max_peer_count() <= 10, "{} peers", model.get_max_peer_count());
}

#[test]
fn grows_and_shrinks_the_control_group_with_the_cluster() {
    let mut model = Model::new(3, 3);
    model.add_node(0);
    model.add_node(1);
    model.run_for(30);
    assert_eq!(model.get_control_voters().len(), 5);

    model.apply_change(LayoutChange::SetNodeState(NodeId(0), NodeState::Draining));
    model.run_for(30);
    assert_eq!(model.get_control_voters(), [1, 2, 3].into());
    model.apply_change(LayoutChange::SetNodeState(NodeId(0), NodeState::Removed));
}

#[test]
fn drains_only_the_leaderships_of_the_last_node_of_a_zone() {
    let mut model = Model::new(3, 3);
    model.apply_change(LayoutChange::SetNodeState(NodeId(2), NodeState::Draining));
    model.run_for(5);
    assert_eq!((model.list_groups(2).len(), model.list_led_groups(2).len()), (12, 0));
    let removal = LayoutChange::SetNodeState(NodeId(2), NodeState::Removed);
    assert_eq!(
        model.layout.apply_change(removal, 99).unwrap_err(),
        "node 2 still holds 13 replicas"
    );

    model.apply_change(LayoutChange::SetNodeState(NodeId(2), NodeState::Active));
    model.run_for(5);
    assert_eq!(model.list_led_groups(2).len(), 4);
}

#[test]
fn heals_the_control_group_while_the_last_node_of_another_zone_is_drained() {
    let mut model = Model::new(4, 3);
    model.apply_change(LayoutChange::SetNodeState(NodeId(2), NodeState::Draining));
    model.down_nodes.insert(0);
    model.run_for(30);
    assert_eq!(model.get_control_voters(), [1, 2, 3].into());
}

#[test]
fn keeps_five_control_voters_if_three_would_include_a_dead_node() {
    let mut model = Model::new(5, 3);
    model.down_nodes.extend([0, 2]);
    model.run_for(30);
    assert_eq!(model.layout.placement.get_voters(CONTROL_GROUP).len(), 5);
}

#[test]
fn keeps_the_control_vote_of_a_dead_or_drained_node_that_keeps_its_partitions() {
    for is_draining in [false, true] {
        let mut model = Model::new(5, 3);
        model.replica_count = 5;
        model.run_for(60);
        match is_draining {
            true => model.apply_change(LayoutChange::SetNodeState(NodeId(0), NodeState::Draining)),
            false => model.down_nodes.extend([0]),
        }

        model.run_for(30);

        let voters = model.layout.placement.get_voters(CONTROL_GROUP);
        assert!(voters.len() == 5 && (voters[0] != NodeId(0)) == is_draining, "{voters:?}");
    }
}

#[test]
fn gives_a_new_node_the_replicas_of_the_dead_node_that_is_draining() {
    for (drained_node, other_node) in [(3, 0), (0, 3), (2, 0)] {
        let mut model = Model::new(5, 3);
        model.replica_count = 5;
        model.run_for(60);
        model.down_nodes.extend([drained_node, other_node]);
        model.run_for(30);
        model.apply_change(LayoutChange::SetNodeState(NodeId(drained_node), NodeState::Draining));
        model.add_node(drained_node % 3);

        model.run_for(60);

        assert_eq!(model.layout.iterate_hosted_groups(NodeId(drained_node)).count(), 0);
    }
}

#[test]
fn heals_other_groups_while_two_wait_for_the_history_of_the_dead_node() {
    let mut model = Model::new(3, 3);
    model.down_nodes.insert(0);
    model.incomplete_groups.extend([0, 1].map(GroupId));
    model.add_node(0);

    model.run_for(60);

    assert_eq!(model.list_groups(0), [0, 1].map(GroupId));
}

#[test]
fn grows_the_control_group_beside_a_dead_voter_that_is_alone_in_its_zone() {
    let mut model = Model::new(5, 3);
    model.down_nodes.insert(0);
    model.run_for(30);
    model.down_nodes.insert(2);
    model.run_for(30);
    assert_eq!(model.get_control_voters().len(), 3);

    model.down_nodes.remove(&0);
    model.run_for(30);

    assert_eq!(model.layout.placement.get_voters(CONTROL_GROUP).len(), 5);
}

#[test]
fn releases_a_dead_or_draining_replica_beside_a_dead_voter_if_a_majority_has_the_history() {
    for (is_draining, is_impaired) in [(false, false), (true, false), (false, true)] {
        let mut model = Model::new(5, 3);
        model.replica_count = 5;
        model.run_for(60);
        model.down_nodes.insert(2);
        model.run_for(30);
        model.impaired_nodes.extend(is_impaired.then_some(1));
        model.add_node(0);
        match is_draining {
            true => model.apply_change(LayoutChange::SetNodeState(NodeId(0), NodeState::Draining)),
            false => model.down_nodes.extend([0]),
        }

        model.run_for(60);

        assert_eq!(model.list_groups(0).is_empty(), !is_impaired, "is_draining = {is_draining}");
    }
}

#[test]
fn gives_the_leaderships_of_a_drained_node_to_a_running_one() {
    let mut model = Model::new(3, 3);
    model.down_nodes.insert(1);
    model.apply_change(LayoutChange::SetNodeState(NodeId(0), NodeState::Draining));
    model.run_for(5);
    assert_eq!(model.list_led_groups(2).len(), 12);
}

#[test]
fn refuses_the_second_of_two_drains_that_each_counted_on_the_other_gateway() {
    let create_drain = |id| LayoutChange::SetStateKeepingGateway {
        node: NodeId(id),
        state: NodeState::Draining,
        gateways: vec![NodeId(1), NodeId(2)],
    };
    let layout = Model::new(3, 3).layout.apply_change(create_drain(1), 1).unwrap();
    assert_eq!(
        layout.apply_change(create_drain(2), 2).unwrap_err(),
        "node 2 is the last active gateway"
    );
}

#[test]
fn amends_a_move_for_a_draining_voter_that_keeps_it_from_finishing() {
    let mut model = Model::new(3, 3);
    model.impaired_nodes.insert(1);
    for node in [0, 1] {
        model.add_node(node);
        model.layout.placement.set_node_state(NodeId(node), NodeState::Draining);
        model.run_for(60);
    }

    assert_eq!([0, 1, 3, 4].map(|node| model.list_groups(node).len()), [0, 0, 12, 12]);
    assert_eq!(model.layout.retiring_replicas, BTreeSet::new());
}
