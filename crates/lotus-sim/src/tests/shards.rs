//! Nodes with several scheduler threads, of which single ones stall or crash.

use super::administration::restart_nodes;
use super::experience::run_flow;
use crate::administration::{AdminAction, add_spare_node};
use crate::experience::SteadyFlow;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_node::{Node, ShardStatus};
use lotus_types::PartitionId;
use std::time::Duration;

/// Gives three nodes six partitions, and each node shard 0, two partition shards and two gateways.
fn set_shards(plan: &mut Plan) {
    plan.set_uniform_nodes(6);
    plan.nodes.truncate(3);
    plan.thread_counts = vec![5];
}

fn run_sharded_flow(script: impl FnOnce(&mut Simulation, &mut SteadyFlow) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        set_shards(plan);
        plan.replica.leader_return_delay = Duration::from_millis(200);
    };
    run_flow(3, adjust_plan, script);
}

fn list_shards(simulation: &Simulation, node: usize) -> Vec<ShardStatus> {
    simulation.nodes[node].get_status().unwrap().shards
}

/// Returns the partitions of `shard` that `node` leads.
fn list_led_partitions(simulation: &Simulation, node: usize, shard: usize) -> Vec<PartitionId> {
    let partitions = list_shards(simulation, node).remove(shard).partitions.into_iter();
    partitions.filter(|&partition| simulation.find_leader(partition) == Some(node)).collect()
}

fn count_suspicions(simulation: &Simulation, node: usize) -> u64 {
    simulation.nodes[node].get_status().unwrap().membership.suspicion_count
}

#[test]
fn spreads_leaders_standbys_and_sessions_over_the_shards() {
    run_sharded_flow(|simulation, flow| {
        flow.run_for(simulation, 200 * MILLISECOND)?;
        assert_eq!(flow.take_miss_count(simulation)?, 0);
        let shards = list_shards(simulation, 0);
        let partition_counts = Vec::from_iter(shards.iter().map(|shard| shard.partitions.len()));
        assert_eq!(partition_counts, [0, 3, 3, 0, 0]);
        assert_eq!([1, 2].map(|shard| list_led_partitions(simulation, 0, shard).len()), [1, 1]);
        assert!(shards[3..].iter().all(|shard| shard.session_count > Some(0)), "{shards:?}");
        Ok(())
    });
}

#[test]
fn fails_over_only_the_partitions_of_a_shard_that_stalls_briefly() {
    run_sharded_flow(|simulation, flow| {
        let other_partitions = list_led_partitions(simulation, 0, 2);
        simulation.nodes[0].stall_shard(1, simulation.now + 50 * MILLISECOND);
        flow.run_for(simulation, 15 * MILLISECOND)?;
        flow.take_miss_count(simulation)?;
        flow.run_for(simulation, 25 * MILLISECOND)?;

        assert_eq!(flow.take_miss_count(simulation)?, 0);
        assert_eq!(list_led_partitions(simulation, 0, 1), []);
        assert_eq!(list_led_partitions(simulation, 0, 2), other_partitions);
        assert_eq!(count_suspicions(simulation, 1), 0);
        Ok(())
    });
}

#[test]
fn treats_a_long_stall_of_any_shard_as_a_pause_of_its_node() {
    for shard in [0, 1, 3] {
        run_sharded_flow(|simulation, flow| {
            simulation.nodes[0].stall_shard(shard, simulation.now + SECOND);
            flow.run_for(simulation, 300 * MILLISECOND)?;
            flow.take_miss_count(simulation)?;
            assert_eq!(count_suspicions(simulation, 1), 1, "shard {shard}");

            flow.run_for(simulation, 2 * SECOND)?;
            assert_eq!(flow.take_miss_count(simulation)?, 0, "shard {shard}");
            simulation.nodes[0].check_readiness().map_err(|cause| vec![cause.to_owned()])
        });
    }
}

#[test]
fn restarts_a_whole_shard_or_its_mirrors_without_an_exit_of_the_node() {
    for name in ["shard-1", "shard-3", "peer-mirror", "peer-mirror-source", "control-mirror"] {
        run_sharded_flow(|simulation, flow| {
            assert!(simulation.nodes[0].crash_process(name, simulation.now), "{name}");
            flow.run_for(simulation, 300 * MILLISECOND)?;
            flow.take_miss_count(simulation)?;
            flow.run_for(simulation, SECOND)?;
            assert_eq!(flow.take_miss_count(simulation)?, 0, "{name}");
            Ok(())
        });
    }
}

#[test]
fn misses_nothing_in_a_rolling_restart_that_changes_the_thread_count() {
    run_sharded_flow(|simulation, flow| {
        for (node, thread_count) in [(0, 1), (1, 3), (2, 7), (0, 4)] {
            while simulation.nodes[node].access_venue(simulation.now, Node::prepare_to_stop)
                != Some(true)
            {
                simulation.network.wake_host(node, simulation.now);
                flow.run_for(simulation, MILLISECOND / 4)?;
            }
            simulation.plan.thread_counts = vec![thread_count];
            restart_nodes(simulation, &[node], None);
            flow.run_for(simulation, SECOND)?;
            assert_eq!(flow.take_miss_count(simulation)?, 0, "node {node}");
            assert_eq!(list_shards(simulation, node).len(), thread_count);
        }
        Ok(())
    });
}

#[test]
fn misses_nothing_in_a_join_and_a_drain_of_sharded_nodes() {
    let adjust_plan = |plan: &mut Plan| {
        set_shards(plan);
        add_spare_node(plan, 1);
    };
    run_flow(3, adjust_plan, |simulation, flow| {
        for action in [AdminAction::Join, AdminAction::Drain(1)] {
            assert!(simulation.start_admin_action(0, action));
            flow.run_for(simulation, 4 * SECOND)?;
            assert_eq!(flow.take_miss_count(simulation)?, 0, "{action:?}");
        }
        assert_eq!(simulation.nodes[1].get_status().unwrap().partitions.len(), 0);
        simulation.complete_administration()
    });
}

#[test]
fn stops_every_shard_after_a_failed_write() {
    run_sharded_flow(|simulation, flow| {
        let fault = Fault::FailDisk { node: 0, operation_count: 0 };
        simulation.start_fault(&fault);
        flow.run_for(simulation, 10 * MILLISECOND)?;
        assert!(simulation.nodes[0].get_status().is_none());
        simulation.end_fault(&fault);
        flow.run_for(simulation, SECOND)
    });
}
