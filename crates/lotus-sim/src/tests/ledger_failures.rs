//! A defect of one partition's ledger stops neither a node nor another partition.

use super::administration::{restart_nodes, run_cluster};
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::Simulation;
use lotus_ledger::{Command, InstrumentIndex, Listing};
use lotus_partition::{PartitionPhase, PartitionStatus};
use lotus_runtime::JobQueue;
use lotus_types::{Instrument, PartitionId, Price, Quantity, Symbol};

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

#[test]
#[should_panic(expected = "the replica with the right output has stopped")]
fn known_issue_wrong_standby_escapes_digest() {
    for offset in [1, 2] {
        run_cluster(
            (3, 1),
            |_| {},
            |simulation| {
                let leader = simulation.find_leader(PARTITION).unwrap();
                simulation.start_fault(&Fault::Pause { nodes: vec![leader] });
                simulation.run_for(20 * MILLISECOND)?;
                corrupt_digest(simulation, (leader + offset) % 3);
                simulation.run_for(2 * SECOND)?;

                let phase = get_replica(simulation, (leader + 3 - offset) % 3).phase;
                assert!(phase.is_running(), "the replica with the right output has stopped");
                simulation.end_fault(&Fault::Pause { nodes: vec![leader] });
                restart_nodes(simulation, &[(leader + offset) % 3], None);
                simulation.wait_until_healthy()
            },
        );
    }
}
