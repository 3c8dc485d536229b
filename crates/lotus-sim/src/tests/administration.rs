//! The control group and the placement process on whole nodes.

use crate::administration::{AdminAction, add_spare_node};
use crate::fault::Fault;
use crate::node::Damage;
use crate::plan::{NodePlan, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::{Simulation, Verdict};
use lotus_journal::Durability;
use lotus_placement::{Change, ChangeError, Control, RecordWrite};
use lotus_transport::{CONTROL_GROUP, GroupId};
use lotus_types::{NodeId, PartitionId, Symbol};
use std::time::Duration;

/// Runs `script` under load on a healthy cluster in three zones, and checks the history.
pub(super) fn set_topology(plan: &mut Plan, (node_count, partition_count): (u16, u16)) {
    let create_node =
        |id| NodePlan { zone: id % 3, is_matching: true, is_gateway: true, drift_ppm: 0 };
    plan.nodes = (0..node_count).map(create_node).collect();
    plan.partition_count = partition_count;
    plan.probe_symbols = Symbol::list_probes(partition_count);
    plan.store.durability = Durability::Synced;
}

pub(super) fn run_cluster(
    topology: (u16, u16),
    adjust_plan: impl Fn(&mut Plan),
    script: impl Fn(&mut Simulation) -> Verdict,
) {
    let create_plan = |plan: &mut Plan| {
        set_topology(plan, topology);
        adjust_plan(plan);
    };
    for seed in 0..3 {
        let result = run_simulation(seed, create_plan, |simulation, _| {
            simulation.wait_until_healthy()?;
            simulation.set_trading(true);
            script(simulation)?;
            simulation.check_history()
        });
        assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
    }
}

pub(super) fn get_control(simulation: &Simulation, node: usize) -> &Control {
    simulation.nodes[node].get_control().expect("the node is running")
}

pub(super) fn create_stop(nodes: &[usize], damage: Option<Damage>) -> Fault {
    Fault::Stop { nodes: nodes.to_vec(), is_power_loss: true, damage }
}

pub(super) fn restart_nodes(simulation: &mut Simulation, nodes: &[usize], damage: Option<Damage>) {
    simulation.start_fault(&create_stop(nodes, damage));
    simulation.end_fault(&create_stop(nodes, damage));
}

pub(super) fn write_record(
    simulation: &mut Simulation,
    node: usize,
    (key, length): (&str, usize),
    expected_version: Option<u64>,
) -> Result<u64, ChangeError> {
    let write = RecordWrite { key: key.into(), value: vec![7; length].into(), expected_version };
    let mut submission = simulation.submit_change(node, Change::WriteRecords(vec![write])).unwrap();
    let deadline = simulation.now + 60 * SECOND;
    loop {
        assert!(simulation.now < deadline, "the write of {key} has no result");
        simulation.run_for(MILLISECOND).unwrap();
        if let Some(result) = submission.take_result() {
            return result;
        }
    }
}

#[test]
fn survives_a_second_failure_after_healing_the_first() {
    run_cluster(
        (6, 4),
        |_| {},
        |simulation| {
            let voters = simulation.layout.placement.get_voters(GroupId(0)).to_vec();
            let start_time = simulation.now;
            simulation.lose_node(voters[0].get_index())?;
            assert!(simulation.now - start_time >= 10 * SECOND);
            let fault = create_stop(&[voters[1].get_index()], None);
            simulation.check_failover(&fault)?;
            simulation.end_fault(&fault);
            Ok(())
        },
    );
}

#[test]
fn keeps_the_history_and_its_subscribers_when_every_founding_node_is_replaced() {
    let add_spare_nodes = |plan: &mut Plan| (0..3).for_each(|zone| add_spare_node(plan, zone));
    run_cluster((3, 2), add_spare_nodes, |simulation| {
        for node in 0..3 {
            simulation.start_admin_action(node, AdminAction::Join);
            simulation.start_admin_action(node, AdminAction::Remove(node));
        }
        simulation.complete_administration()?;
        simulation.wait_until_healthy()?;
        // The wiped node knows only the founding placement.
        restart_nodes(simulation, &[3], Some(Damage::Wipe));
        simulation.wait_until_healthy()?;
        restart_nodes(simulation, &[3, 4, 5], None);
        Ok(())
    });
}

#[test]
fn restarts_and_fails_over_while_the_control_group_has_no_quorum() {
    let shorten_delay = |plan: &mut Plan| plan.control.heal_delay = Duration::from_secs(1);
    run_cluster((9, 3), shorten_delay, |simulation| {
        let mut partitions = simulation.plan.iterate_partitions();
        let placement = simulation.layout.placement.clone();
        let is_apart =
            |id: &PartitionId| placement.get_voters(GroupId(id.0)).iter().all(|voter| voter.0 > 4);
        let partition = partitions.find(is_apart).unwrap();
        let version = write_record(simulation, 8, ("test/a", 1), Some(0)).unwrap();
        simulation.run_for(SECOND)?;
        let outage = create_stop(&[0, 1, 2], None);
        simulation.start_fault(&outage);
        assert_eq!(write_record(simulation, 8, ("test/b", 1), None), Err(ChangeError::Unavailable));

        for _ in 0..2 {
            let leader = simulation.find_leader(partition).unwrap();
            simulation.start_fault(&create_stop(&[leader], None));
            simulation.run_for(SECOND)?;
            assert!(simulation.find_leader(partition).is_some());
            simulation.end_fault(&create_stop(&[leader], None));
            // The node has started, but has had no time to connect.
            simulation.run_for(1)?;
            assert_eq!(
                get_control(simulation, leader).get_record("test/a").unwrap().version,
                version
            );
            simulation.run_for(2 * SECOND)?;
        }
        assert_eq!(simulation.refresh_layout().version, 0);
        simulation.end_fault(&outage);
        Ok(())
    });
}

#[test]
fn checks_writes_and_copies_many_pages_of_records_to_an_empty_node() {
    run_cluster(
        (4, 1),
        |plan| plan.store.segment_size = 1 << 20,
        |simulation| {
            assert!(!simulation.layout.placement.get_voters(CONTROL_GROUP).contains(&NodeId(3)));
            for index in 0..30 {
                let key = format!("test/{}", index % 20);
                write_record(simulation, index % 4, (&key, 10_000 + index), None).unwrap();
            }
            let conflict = ChangeError::Conflict { key: "test/1".into() };
            assert_eq!(write_record(simulation, 3, ("test/1", 1), Some(0)), Err(conflict));
            for invalid in [("\0layout", 1), ("test/1", 1 << 16)] {
                let actual = write_record(simulation, 3, invalid, None);
                assert!(matches!(actual, Err(ChangeError::Invalid(_))), "{actual:?}");
            }

            restart_nodes(simulation, &[3], Some(Damage::Wipe));
            simulation.wait_until_healthy()?;

            let [expected, actual] =
                [0, 3].map(|node| get_control(simulation, node).list_changes(0, 99));
            assert_eq!(expected.iter().filter(|(key, _)| key.starts_with("test/")).count(), 20);
            assert!(actual == expected);
            Ok(())
        },
    );
}

#[test]
fn keeps_the_records_of_any_node_when_the_whole_control_log_is_lost() {
    let result = run_simulation(
        0,
        |drawn| {
            let create_node = |id: u16| NodePlan {
                zone: id % 3,
                is_matching: id < 3,
                is_gateway: true,
                drift_ppm: 0,
            };
            drawn.nodes = (0..4).map(create_node).collect();
        },
        |simulation, _| {
            simulation.wait_until_healthy()?;
            let version = write_record(simulation, 3, ("test/a", 1), Some(0)).unwrap();
            restart_nodes(simulation, &[0, 1, 2], Some(Damage::Wipe));
            assert_eq!(
                write_record(simulation, 3, ("test/b", 1), None),
                Err(ChangeError::Unavailable)
            );
            simulation.recover_control_group()?;
            assert!(write_record(simulation, 0, ("test/a", 2), Some(version)).unwrap() > version);
            simulation.check_records()
        },
    );
    assert_eq!(result.violations, Vec::<String>::new());
}

#[test]
fn detects_a_control_write_that_was_applied_twice() {
    let result = run_simulation(
        0,
        |_| {},
        |simulation, _| {
            simulation.wait_until_healthy()?;
            assert!(simulation.start_admin_action(0, AdminAction::WriteRecord));
            write_record(simulation, 0, ("simulation/write-0", 0), None).unwrap();
            simulation.check_records()
        },
    );
    assert!(result.violations[0].contains("write 0 has Ok"), "{result:?}");
}

#[test]
fn separates_two_busy_partitions_of_one_node_but_not_for_a_burst() {
    run_cluster(
        (3, 6),
        |plan| plan.control.balance_threshold = 100,
        |simulation| {
            simulation.set_trading(false);
            let placement = simulation.layout.placement.clone();
            let mut partitions = Vec::from_iter(simulation.plan.iterate_partitions());
            partitions.retain(|id| placement.get_voters(GroupId(id.0))[0] == NodeId(1));
            let send_load = |simulation: &mut Simulation, seconds: u64| {
                (0..seconds * 500).try_for_each(|_| {
                    partitions.iter().for_each(|&partition| simulation.send_probe(partition));
                    simulation.run_for(2 * MILLISECOND)
                })
            };
            simulation.run_for(4 * SECOND)?;
            send_load(simulation, 1)?;
            simulation.run_for(4 * SECOND)?;
            assert_eq!(simulation.refresh_layout().version, 0);

            send_load(simulation, 5)?;

            let [first, second] =
                [0, 1].map(|index| simulation.find_leader(partitions[index]).unwrap());
            assert_ne!(first, second);
            Ok(())
        },
    );
}

#[test]
fn separates_the_replicas_of_two_busy_partitions_with_different_leaders() {
    run_cluster(
        (6, 6),
        |plan| plan.control.balance_threshold = 30,
        |simulation| {
            simulation.set_trading(false);
            let groups = [GroupId(0), GroupId(1)];
            let count_hosts = |simulation: &mut Simulation| {
                let layout = simulation.refresh_layout();
                let hosts = groups.iter().flat_map(|&group| layout.iterate_hosts(group));
                std::collections::BTreeSet::from_iter(hosts).len()
            };
            let send_load = |simulation: &mut Simulation, seconds: u64| {
                (0..seconds * 100).try_for_each(|_| {
                    groups
                        .iter()
                        .for_each(|group| simulation.send_probe(lotus_types::PartitionId(group.0)));
                    simulation.run_for(10 * MILLISECOND)
                })
            };
            send_load(simulation, 8)?;
            assert_eq!((simulation.refresh_layout().version, count_hosts(simulation)), (0, 3));

            send_load(simulation, 12)?;
            assert_eq!(count_hosts(simulation), 6);

            let version = simulation.refresh_layout().version;
            send_load(simulation, 3)?;
            simulation.run_for(12 * SECOND)?;
            assert_eq!(simulation.refresh_layout().version, version);
            Ok(())
        },
    );
}

#[test]
fn isolates_a_zone_that_is_cut_off_although_it_has_most_nodes() {
    let enlarge_zone = |plan: &mut Plan| plan.nodes[4].zone = 0;
    run_cluster((5, 2), enlarge_zone, |simulation| {
        let cut = Fault::Cut { links: crate::fault::list_two_way_links(&[0, 3, 4], &[1, 2]) };
        simulation.check_failover(&cut)?;
        let is_isolated =
            |node: usize| simulation.nodes[node].get_status().unwrap().membership.is_isolated;
        assert_eq!([0, 1].map(is_isolated), [true, false]);
        simulation.end_fault(&cut);
        Ok(())
    });
}
