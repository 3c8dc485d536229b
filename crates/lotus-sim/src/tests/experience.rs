//! The orders that a steady flow loses to impaired nodes and to planned operations.

use super::administration::restart_nodes;
use crate::administration::{AdminAction, add_spare_node};
use crate::experience::{SteadyFlow, run_impairments};
use crate::fault::{Fault, list_two_way_links};
use crate::node::Damage;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::{Simulation, Verdict};
use lotus_node::Node;
use lotus_types::PartitionId;
use std::time::Duration;

pub(super) fn run_flow(
    node_count: u16,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation, &mut SteadyFlow) -> Verdict,
) {
    let create_plan = |plan: &mut Plan| {
        plan.enable_steady_flow(node_count);
        adjust_plan(plan);
    };
    let result = run_simulation(0, create_plan, |simulation, random| {
        let mut flow = SteadyFlow::start(simulation, random)?;
        script(simulation, &mut flow)?;
        simulation.check_history()
    });
    assert_eq!(result.violations, [""; 0]);
}

pub(super) fn sum_terms(simulation: &Simulation) -> u64 {
    let get_term = |partition| {
        Some(simulation.nodes[simulation.find_leader(partition)?].get_group_status(partition)?.term)
    };
    simulation.plan.iterate_partitions().filter_map(get_term).sum()
}

fn list_violations(seed_count: u64, adjust_plan: fn(&mut Plan)) -> Vec<String> {
    let create_plan = |plan: &mut Plan| {
        plan.enable_steady_flow(4);
        adjust_plan(plan);
    };
    (0..seed_count)
        .flat_map(|seed| run_simulation(seed, create_plan, run_impairments).violations)
        .collect()
}

#[test]
fn keeps_the_deadline_beside_a_slow_stuttering_or_flapping_node() {
    assert_eq!(list_violations(30, |_| {}), [""; 0]);
}

#[test]
fn reports_missed_orders_if_failure_detection_is_slow() {
    let violations = list_violations(4, |plan| {
        plan.detector.heartbeat_interval *= 40;
        plan.detector.failure_timeout *= 40;
    });
    assert!(violations.iter().any(|text| text.contains("missed the deadline")), "{violations:?}");
}

#[test]
fn misses_nothing_in_a_join_and_a_drain() {
    run_flow(
        4,
        |plan| add_spare_node(plan, 1),
        |simulation, flow| {
            for action in [AdminAction::Join, AdminAction::Drain(1)] {
                assert!(simulation.start_admin_action(0, action));
                flow.run_for(simulation, 3 * SECOND)?;
                assert_eq!(flow.take_miss_count(simulation)?, 0, "{action:?}");
            }
            assert_eq!(simulation.nodes[1].get_status().unwrap().partitions.len(), 0);
            simulation.complete_administration()
        },
    );
}

#[test]
fn misses_nothing_in_a_rolling_restart_of_leading_gateways() {
    let adjust_plan =
        |plan: &mut Plan| plan.replica.leader_return_delay = Duration::from_millis(200);
    run_flow(4, adjust_plan, |simulation, flow| {
        let initial_terms = sum_terms(simulation);
        for node in 0..4 {
            while simulation.nodes[node].access_venue(simulation.now, Node::prepare_to_stop)
                != Some(true)
            {
                simulation.network.wake_host(node, simulation.now);
                flow.run_for(simulation, MILLISECOND / 4)?;
            }
            restart_nodes(simulation, &[node], None);
            flow.run_for(simulation, SECOND)?;
            assert_eq!(flow.take_miss_count(simulation)?, 0, "node {node}");
        }
        assert_eq!(sum_terms(simulation), initial_terms + 8);
        Ok(())
    });
}

#[test]
fn misses_nothing_while_a_zone_returns_with_or_without_its_data() {
    for damage in [None, Some(Damage::Wipe)] {
        run_flow(
            6,
            |_| {},
            |simulation, flow| {
                let fault = Fault::Stop { nodes: vec![1, 4], is_power_loss: false, damage };
                flow.run_for(simulation, 50 * MILLISECOND)?;
                flow.run_with_fault(simulation, &fault, SECOND)?;
                let miss_count = flow.take_miss_count(simulation)?;
                assert!(miss_count <= 6, "the kill cost {miss_count} of 6,000 orders");
                flow.run_for(simulation, SECOND)?;
                assert_eq!(flow.take_miss_count(simulation)?, 0, "{damage:?}");
                Ok(())
            },
        );
    }
}

/// Pauses a random node once in each of `stall_count` periods. Returns the misses of each period.
fn run_stalls(
    simulation: &mut Simulation,
    flow: &mut SteadyFlow,
    (stall_count, period): (u64, u64),
    lengths: std::ops::RangeInclusive<u64>,
) -> Result<Vec<usize>, Vec<String>> {
    let run_period = |_| {
        let nodes = vec![flow.random.draw_index(simulation.nodes.len())];
        let length = flow.random.draw_logarithmic(lengths.clone());
        flow.run_for(simulation, 10 * MILLISECOND)?;
        flow.run_with_fault(simulation, &Fault::Pause { nodes }, length)?;
        flow.run_for(simulation, period - length - 10 * MILLISECOND)?;
        flow.take_miss_count(simulation)
    };
    (0..stall_count).map(run_period).collect()
}

#[test]
fn misses_under_one_percent_of_every_second_with_a_random_stall() {
    run_flow(
        6,
        |_| {},
        |simulation, flow| {
            let initial_terms = sum_terms(simulation);
            let miss_counts =
                run_stalls(simulation, flow, (10, SECOND), 10 * MILLISECOND..=100 * MILLISECOND)?;
            assert!(miss_counts.iter().all(|&count| count < 60), "{miss_counts:?}");
            // A node leads one or two partitions, and each leaves and returns.
            assert!(sum_terms(simulation) <= initial_terms + 30);
            Ok(())
        },
    );
}

/// With one leader for everything, the link between the two other nodes carries no order.
#[test]
fn moves_sessions_from_a_flapping_or_stuttering_node_that_has_one_busy_link() {
    for is_cut in [true, false] {
        let adjust_plan = |plan: &mut Plan| {
            plan.set_size(3, 1, 1);
        };
        run_flow(3, adjust_plan, |simulation, flow| {
            let nodes = vec![(simulation.find_leader(PartitionId(0)).unwrap() + 1) % 3];
            let fault = match is_cut {
                true => Fault::Cut { links: list_two_way_links(&nodes, &[0, 1, 2]) },
                false => Fault::Pause { nodes },
            };
            let mut run_periods = |period_count| {
                for _ in 0..period_count {
                    flow.run_with_fault(simulation, &fault, 45 * MILLISECOND)?;
                    flow.run_for(simulation, 20 * MILLISECOND)?;
                }
                flow.take_miss_count(simulation)
            };
            assert!(run_periods(5)? > 0);
            assert_eq!(run_periods(8)?, 0, "is_cut={is_cut}");
            Ok(())
        });
    }
}

#[test]
fn keeps_the_deadline_beside_an_impaired_node_among_sharded_ones() {
    assert_eq!(list_violations(8, |plan| plan.thread_counts = vec![2, 4]), [""; 0]);
}
