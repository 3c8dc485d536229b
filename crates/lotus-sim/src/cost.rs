//! Measures the real CPU time that the nodes' turns take under a simulated load.
//!
//! The inputs of every turn are a function of the [`Load`] alone, and no system call is included.

use crate::network::NetworkOptions;
use crate::plan::{NodePlan, Plan, list_probe_symbols};
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::runner::run_simulation;
use crate::simulation::Simulation;
use lotus_types::{Instrument, Price, Quantity};
use std::time::Duration;

const INSTRUMENT_COUNT: usize = 4000;
const SEND_INTERVAL: u64 = 50 * MICROSECOND;
/// The share of the requests that warm up the nodes before the measurement, as a divisor.
const WARM_UP_DIVISOR: u64 = 4;

/// A cluster with default settings and the requests that its sessions send to it.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Each node is a matching node and a gateway.
    pub node_count: u16,
    /// The number of partitions.
    pub partition_count: u16,
    /// The sessions that share the requests equally.
    pub session_count: usize,
    /// Requests per second of virtual time.
    pub rate: u64,
    /// The virtual duration of an iteration, which determines the size of its batches.
    pub iteration_time: Duration,
    /// The number of requests that are measured.
    pub request_count: u64,
}

/// The totals of all nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The real time spent in turns.
    pub duration: Duration,
    /// The number of turns.
    pub iteration_count: u64,
    /// The number of log entries committed. Each is on three nodes.
    pub entry_count: u64,
}

fn configure_plan(plan: &mut Plan, load: Load) {
    let create_node =
        |index| NodePlan { zone: index % 3, is_matching: true, is_gateway: true, drift_ppm: 0 };
    let create_instrument = |index| Instrument {
        symbol: format!("S{index}").parse().expect("the symbol is valid"),
        tick_size: Price(1),
        lot_size: Quantity(1),
    };
    plan.nodes = (0..load.node_count).map(create_node).collect();
    plan.partition_count = load.partition_count;
    plan.probe_symbols = list_probe_symbols(load.partition_count);
    plan.instruments = (0..INSTRUMENT_COUNT).map(create_instrument).collect();
    (plan.member_count, plan.subscriber_count) = (load.session_count, 1);
    plan.network = NetworkOptions {
        latency: 10 * MICROSECOND,
        jitter: 5 * MICROSECOND,
        window_size: 1 << 20,
        split_percent: 0,
    };
    (plan.max_sync_latency, plan.max_job_latency) = (800 * MICROSECOND, MILLISECOND);
    plan.activation_cost = 10;
    (plan.control, plan.venue, plan.store, plan.replica) = Default::default();
}

fn sum_costs(simulation: &Simulation) -> Cost {
    let get_commit_index = |partition| {
        let leader = &simulation.nodes[simulation.find_leader(partition)?];
        Some(leader.get_group_status(partition)?.commit_index)
    };
    Cost {
        duration: simulation.nodes.iter().map(|node| node.turn_duration).sum(),
        iteration_count: simulation.nodes.iter().map(|node| node.turn_count).sum(),
        entry_count: simulation.plan.iterate_partitions().filter_map(get_commit_index).sum(),
    }
}

/// Applies `load` and checks the history. Returns the cost, or the violations.
pub fn measure_cost(load: Load) -> Result<Cost, Vec<String>> {
    let mut totals = Vec::new();
    let adjust_plan = |plan: &mut Plan| configure_plan(plan, load);
    let result = run_simulation(0, adjust_plan, |simulation, mut random| {
        simulation.wait_until_healthy()?;
        for node in &mut simulation.nodes {
            node.turn_cost = load.iteration_time.as_nanos() as u64;
        }
        let batch_length = load.rate * SEND_INTERVAL / SECOND;
        for request_count in [load.request_count / WARM_UP_DIVISOR, load.request_count] {
            for _ in 0..request_count / batch_length {
                for _ in 0..batch_length {
                    let index = random.draw_index(simulation.plan.member_count);
                    simulation
                        .access_member(index, |member, context| member.send_burst(1, context));
                }
                simulation.run_for(SEND_INTERVAL)?;
            }
            totals.push(sum_costs(simulation));
        }
        simulation.check_history()
    });
    match totals[..] {
        [start, end] if result.violations.is_empty() => Ok(Cost {
            duration: end.duration - start.duration,
            iteration_count: end.iteration_count - start.iteration_count,
            entry_count: end.entry_count - start.entry_count,
        }),
        _ => Err(result.violations),
    }
}
