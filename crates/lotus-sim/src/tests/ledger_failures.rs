//! A defect of one partition's ledger stops neither a node nor another partition.

use super::administration::{create_stop, restart_nodes, run_cluster};
use super::handover::set_typical_timing;
use super::scenarios::{
    Roles, create_kill, create_order, get_status, list_reports, run_script, send_action,
    send_action_and_wait,
};
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::{Simulation, Verdict};
use lotus_ledger::{Command, InstrumentIndex, Listing};
use lotus_partition::{PartitionPhase, PartitionStatus};
use lotus_runtime::JobQueue;
use lotus_types::{Instrument, PartitionId, Price, Quantity, Side, Symbol};

const PARTITION: PartitionId = PartitionId(0);

fn get_replica(simulation: &Simulation, node: usize) -> PartitionStatus {
    simulation.nodes[node].get_status().expect("the node is running").partitions.remove(0)
}

fn create_listing(symbol: Symbol, partition_count: u16) -> Command {
    let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
    Command::List(Listing { instrument, partition_count })
}

fn corrupt_digest(simulation: &mut Simulation, node: usize) {
    simulation.nodes[node].access_partition(simulation.now, PARTITION, |node| {
        let partition = node.find_partition(PARTITION).unwrap();
        partition.applier.call(|applier, _| applier.corrupt_digest()).unwrap();
    });
}

fn corrupt_later_digests(simulation: &mut Simulation, node: usize) {
    simulation.nodes[node].access_partition(simulation.now, PARTITION, |node| {
        let partition = node.find_partition(PARTITION).unwrap();
        partition.applier.call(|applier, _| applier.corrupt_later_digests()).unwrap();
    });
}

fn crash_applier(simulation: &mut Simulation, node: usize) {
    simulation.start_fault(&Fault::CrashProcess { node, name: format!("applier-{PARTITION}") });
}

#[test]
fn stops_only_the_partition_whose_ledger_fails_also_after_a_restart() {
    let cases = [
        (Command::Poison(InstrumentIndex::MAX), "the ledger failed on command"),
        (create_listing("A".parse().unwrap(), 0), "cannot be decoded"),
    ];
    for (seed, (command, expected)) in (0..).zip(cases) {
        let set_topology = |plan: &mut Plan| super::administration::set_topology(plan, (3, 2));
        let result = run_simulation(seed, set_topology, |simulation, _| {
            simulation.wait_until_healthy()?;
            let (leader, now) = (simulation.find_leader(PARTITION).unwrap(), simulation.now);
            simulation.nodes[leader].access_partition(now, PARTITION, |node| {
                node.find_partition(PARTITION).unwrap().propose_commands(|_, _| [command]);
            });
            for _ in 0..2 {
                simulation.run_for(3 * SECOND)?;
                for node in 0..3 {
                    let actual = get_replica(simulation, node).stop_cause.unwrap_or_default();
                    assert!(actual.contains(expected), "stop_cause is {actual:?}");
                    assert_eq!(
                        simulation.nodes[node].get_status().unwrap().check_readiness(),
                        Ok(())
                    );
                }
                assert!(simulation.find_leader(PartitionId(1)).is_some());
                restart_nodes(simulation, &[0, 1, 2], None);
            }
            Ok(())
        });
        assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn pauses_a_replica_whose_processes_fail_too_often() {
    run_cluster(
        (3, 2),
        |_| {},
        |simulation| {
            let standby = (simulation.find_leader(PARTITION).unwrap() + 1) % 3;
            for _ in 0..55 {
                crash_applier(simulation, standby);
                simulation.run_for(MILLISECOND)?;
            }
            simulation.set_trading(false);
            simulation.run_for(SECOND)?;

            let actual = get_replica(simulation, standby).stop_cause.unwrap_or_default();
            assert!(actual.contains("have failed"), "stop_cause is {actual:?}");
            simulation.run_for(5 * SECOND)?;
            assert_eq!(get_replica(simulation, standby).stop_cause, None);
            simulation.wait_until_healthy()
        },
    );
}

#[test]
fn repairs_a_replica_whose_snapshot_has_other_output_by_a_restart() {
    run_cluster(
        (3, 1),
        |plan| plan.venue.snapshot_interval_bytes = 256,
        |simulation| {
            let leader = simulation.find_leader(PARTITION).unwrap();
            let (standby, now) = ((leader + 1) % 3, simulation.now);
            // Its snapshots are written after the difference is found.
            simulation.nodes[standby].occupy_job_queue(JobQueue::Compute, now, 300 * MILLISECOND);
            corrupt_digest(simulation, standby);
            simulation.run_for(2 * SECOND)?;
            assert_eq!(get_replica(simulation, standby).phase, PartitionPhase::OutputDiffers);

            restart_nodes(simulation, &[standby], None);
            simulation.run_for(2 * SECOND)?;

            assert!(get_replica(simulation, standby).phase.is_running());
            simulation.wait_until_healthy()
        },
    );
}

/// Members have seen the leader's output, which the standbys' majority must not replace.
#[test]
fn keeps_both_standbys_stopped_if_a_restart_gives_them_the_same_output() {
    for seed in 0..4 {
        let violations = run_script(seed, set_typical_timing, |simulation, roles| {
            let standbys = [roles.successor, roles.third];
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            corrupt_later_digests(simulation, roles.leader);
            // The standbys have not stored the commit index yet.
            simulation.wait_until(SECOND, |simulation| {
                let phases = standbys.map(|node| get_replica(simulation, node).phase);
                (phases == [PartitionPhase::OutputDiffers; 2])
                    .then_some(())
                    .ok_or(format!("{phases:?}"))
            })?;
            simulation.run_for(30 * MILLISECOND)?;

            restart_nodes(simulation, &[0, 1, 2], None);
            simulation.run_for(5 * SECOND)?;

            let actual = standbys.map(|node| get_replica(simulation, node).phase);
            assert_eq!(actual, [PartitionPhase::OutputDiffers; 2]);
            assert_eq!(get_replica(simulation, roles.leader).phase, PartitionPhase::Trading);
            Ok(())
        });
        assert_eq!(violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn starts_the_owner_of_an_idle_instrument_for_a_fault() {
    run_cluster(
        (3, 1),
        |_| {},
        |simulation| {
            let (leader, now) = (simulation.find_leader(PARTITION).unwrap(), simulation.now);
            let symbols =
                Vec::from_iter((0..1030).map(|index| format!("IDLE{index}").parse().unwrap()));
            let listings = symbols.iter().map(|&symbol| create_listing(symbol, 1));
            simulation.nodes[leader].access_partition(now, PARTITION, |node| {
                node.find_partition(PARTITION).unwrap().propose_commands(|_, _| listings);
            });
            simulation.run_for(200 * MILLISECOND)?;
            let (standby, symbol, now) = ((leader + 1) % 3, symbols[1029], simulation.now);
            let (node, name) = (&mut simulation.nodes[standby], format!("instrument-{symbol}"));
            assert!(!node.crash_process(&name, now));

            node.access_shards(now, |node| node.start_instrument_owner(symbol));

            assert!(node.crash_process(&name, now));
            simulation.wait_until_healthy()
        },
    );
}

/// Pauses the leader, and gives the standby at `offset` from it other output before the election. With
/// `is_lasting`, a rebuild does not repair that. Returns the leader, that standby and the other.
fn corrupt_standby_before_election(
    simulation: &mut Simulation,
    offset: usize,
    is_lasting: bool,
) -> [usize; 3] {
    let leader = simulation.find_leader(PARTITION).unwrap();
    let nodes = [0, offset, 3 - offset].map(|offset| (leader + offset) % 3);
    simulation.start_fault(&Fault::Pause { nodes: vec![leader] });
    if is_lasting {
        corrupt_later_digests(simulation, nodes[1]);
    } else {
        corrupt_digest(simulation, nodes[1]);
    }
    nodes
}

#[test]
fn repairs_whichever_of_two_survivors_has_other_output_at_an_election() {
    for (offset, snapshot_interval_bytes) in [(1, 256), (2, 256), (1, 1 << 20), (2, 1 << 20)] {
        run_cluster(
            (3, 1),
            |plan| plan.venue.snapshot_interval_bytes = snapshot_interval_bytes,
            |simulation| {
                simulation.run_for(SECOND)?;
                let [leader, ..] = corrupt_standby_before_election(simulation, offset, false);
                simulation.run_for(2 * SECOND)?;

                simulation.end_fault(&Fault::Pause { nodes: vec![leader] });
                simulation.run_for(2 * SECOND)?;

                for node in 0..3 {
                    assert!(get_replica(simulation, node).phase.is_running(), "node {node}");
                }
                simulation.wait_until_healthy()
            },
        );
    }
}

#[test]
fn waits_with_a_lasting_difference_until_the_old_leader_returns_to_vote() {
    for offset in [1, 2] {
        run_cluster(
            (3, 1),
            |_| {},
            |simulation| {
                let nodes = corrupt_standby_before_election(simulation, offset, true);
                simulation.run_for(3 * SECOND)?;
                let phases = [1, 2].map(|index| get_replica(simulation, nodes[index]).phase);
                let expected = [PartitionPhase::OutputDisputed, PartitionPhase::Standby];
                assert!(expected.iter().all(|phase| phases.contains(phase)), "{phases:?}");

                simulation.end_fault(&Fault::Pause { nodes: vec![nodes[0]] });
                simulation.run_for(3 * SECOND)?;

                let actual = nodes.map(|node| get_replica(simulation, node).phase.is_running());
                assert_eq!(actual, [true, false, true]);
                restart_nodes(simulation, &[nodes[1]], None);
                simulation.wait_until_healthy()
            },
        );
    }
}

/// Runs `script` on a quiet cluster whose successor has a lasting difference since its last comparison.
fn run_with_wrong_successor(script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    for seed in 0..8 {
        let violations = run_script(seed, set_typical_timing, |simulation, roles| {
            // Digests are sent at multiples of 250 ms.
            simulation.run_for(SECOND + 100 * MILLISECOND - simulation.now)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            corrupt_later_digests(simulation, roles.successor);
            script(simulation, roles)
        });
        assert_eq!(violations, [""; 0], "seed {seed}");
    }
}

/// Asserts that the orders after the start of `fault` get no report.
fn check_orders_after_fault(simulation: &mut Simulation, fault: &Fault) -> Verdict {
    let report_count = list_reports(simulation).len();
    simulation.start_fault(fault);
    for order_id in 10..110 {
        send_action_and_wait(simulation, create_order(order_id, Side::Buy, 10), MILLISECOND)?;
    }
    simulation.run_for(2 * SECOND)?;
    assert_eq!(list_reports(simulation)[report_count..], []);
    Ok(())
}

#[test]
fn sends_no_report_from_a_new_leader_with_other_output() {
    run_with_wrong_successor(|simulation, roles| {
        check_orders_after_fault(simulation, &create_kill(&[roles.leader]))
    });
}

#[test]
fn sends_no_report_from_a_wrong_survivor_that_has_missed_a_commit_notice() {
    run_with_wrong_successor(|simulation, Roles { leader, successor, third }| {
        send_action_and_wait(simulation, create_order(2, Side::Buy, 10), MILLISECOND / 2)?;
        // The successor has the entry, and does not learn of its commit.
        simulation.start_fault(&Fault::Cut { links: vec![(leader, successor)] });
        simulation.run_for(3 * MILLISECOND)?;
        let [lower, higher] = [successor, third].map(|node| get_status(simulation, node));
        assert!(
            lower.applied_index < higher.applied_index && lower.last_index == higher.last_index
        );
        check_orders_after_fault(simulation, &create_stop(&[leader], None))
    });
}

/// Makes the third replica store new entries at once, while it applies an earlier one for some time.
/// The successor, which has a lasting difference if `is_wrong`, is elected meanwhile.
/// `script` runs after its first commit.
fn check_successor_beside_lagging_standby(is_wrong: bool, script: impl Fn(&mut Simulation, Roles)) {
    let adjust_plan = |plan: &mut Plan| {
        set_typical_timing(plan);
        plan.venue.order_deadline = std::time::Duration::from_secs(1);
    };
    for seed in 0..2 {
        let violations = run_script(seed, adjust_plan, |simulation, roles| {
            let Roles { leader, successor, third } = roles;
            simulation.run_for(SECOND + 100 * MILLISECOND - simulation.now)?;
            if is_wrong {
                corrupt_later_digests(simulation, successor);
            }
            simulation.nodes[third].reduction_cost = 300;
            let symbols = (0..20_000).map(|index| format!("IDLE{index}").parse().unwrap());
            let listings = symbols.map(|symbol| create_listing(symbol, 1));
            simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
                node.find_partition(PARTITION).unwrap().propose_commands(|_, _| listings);
            });
            simulation.run_for(10 * MILLISECOND)?;
            let (index, report_count) =
                (get_status(simulation, leader).last_index, list_reports(simulation).len());
            simulation.start_fault(&create_kill(&[leader]));
            for order_id in 1..20 {
                send_action_and_wait(
                    simulation,
                    create_order(order_id, Side::Buy, 10),
                    MILLISECOND,
                )?;
            }
            let [leading, lagging] = [successor, third].map(|node| get_status(simulation, node));
            assert!(leading.is_serving && leading.commit_index > index + 1, "{leading:?}");
            assert!(lagging.applied_index < index, "{lagging:?}");

            script(simulation, roles);
            simulation.run_for(3 * SECOND)?;

            let expected_count = if is_wrong { 0 } else { 19 };
            assert_eq!(list_reports(simulation).len() - report_count, expected_count);
            Ok(())
        });
        assert_eq!(violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn holds_the_reports_of_a_leader_that_commits_before_the_vote() {
    for is_wrong in [true, false] {
        check_successor_beside_lagging_standby(is_wrong, |_, _| {});
    }
}

/// The standby forgets the query, and has passed its entry when the leader repeats it.
#[test]
fn holds_the_reports_of_a_leader_whose_standby_has_passed_the_queried_entry() {
    for is_wrong in [true, false] {
        check_successor_beside_lagging_standby(is_wrong, |simulation, Roles { third, .. }| {
            simulation.nodes[third].reduction_cost = 0;
            crash_applier(simulation, third);
        });
    }
}

#[test]
fn keeps_its_leader_beside_a_returning_standby_with_other_output() {
    let violations = run_script(0, set_typical_timing, |simulation, roles| {
        simulation.start_fault(&Fault::Pause { nodes: vec![roles.third] });
        simulation.run_for(SECOND)?;
        let (pause, term) = (
            Fault::Pause { nodes: vec![roles.successor] },
            get_status(simulation, roles.leader).term,
        );
        simulation.start_fault(&pause);
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.run_for(SECOND)?;
        simulation.end_fault(&pause);
        corrupt_later_digests(simulation, roles.successor);
        simulation.run_for(2 * SECOND)?;

        assert!(get_status(simulation, roles.leader).term > term);
        let actual = [roles.leader, roles.successor].map(|it| get_replica(simulation, it).phase);
        assert_eq!(actual, [PartitionPhase::Trading, PartitionPhase::OutputDiffers]);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
#[should_panic(expected = "the replica with the right output has stopped")]
fn known_issue_wrong_standby_escapes_digest() {
    run_with_wrong_successor(|simulation, Roles { leader, third, .. }| {
        let queue = JobQueue::Rebuild(PARTITION.0);
        simulation.nodes[third].occupy_job_queue(queue, simulation.now, SECOND);
        crash_applier(simulation, third);
        simulation.start_fault(&create_kill(&[leader]));

        simulation.run_for(3 * SECOND)?;

        let phase = get_replica(simulation, third).phase;
        assert_ne!(
            phase,
            PartitionPhase::OutputDiffers,
            "the replica with the right output has stopped"
        );
        Ok(())
    });
}
