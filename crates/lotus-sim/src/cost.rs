//! Measures the real CPU time that the nodes' turns take under a simulated load.
//!
//! The inputs of every turn are a function of the [`Load`] alone, and no system call is included.

#[cfg(test)]
mod budget;

use crate::network::NetworkOptions;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use crate::runner::run_plan;
use crate::simulation::{Simulation, Verdict};
use lotus_client::OrderLifetime;
use lotus_types::{Action, OrderId, OrderOptions, Price, Quantity, Side, Symbol, TimeInForce};
use std::collections::BTreeSet;
use std::time::Duration;

const INSTRUMENT_COUNT: usize = 4000;
const SEND_INTERVAL: u64 = 50 * MICROSECOND;
/// The share of the requests that warm up the nodes before the measurement, as a divisor.
const WARM_UP_DIVISOR: u64 = 4;
/// A run in which a lower percentage of the requests is journaled has measured refusals, and fails.
const MIN_JOURNALED_PERCENT: u64 = 99;

/// A cluster with default settings and the requests that its sessions send to it.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Each node is a matching node and a gateway.
    pub node_count: u16,
    /// The scheduler threads of each node.
    pub thread_count: usize,
    /// The number of partitions.
    pub partition_count: u16,
    /// The sessions that share the requests equally.
    pub session_count: usize,
    /// Whether every second session uses FIX. Only those then send requests.
    pub has_fix_sessions: bool,
    /// Whether every second session's replaces change the order's id, and the orders and replaces of
    /// one session expire before they arrive.
    pub has_refusals: bool,
    /// The number of requests that a session sends at once.
    pub burst_length: u64,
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

/// Generates one session's requests: 48% resting orders, 2% that trade, 40% cancels and 10% replaces.
#[derive(Clone, Default)]
struct OrderFlow {
    resting_orders: Vec<(Symbol, OrderId, Side)>,
    last_order_id: u64,
    changes_order_ids: bool,
}

impl OrderFlow {
    fn generate_request(&mut self, plan: &Plan, random: &mut Random) -> (Symbol, Action) {
        self.last_order_id += 1;
        let new_order_id = OrderId(self.last_order_id);
        let quantity = Quantity(100 * random.draw_uniform(1..=9));
        let distance = 100 * random.draw_logarithmic(1..=30);
        let get_price = |side| match side {
            Side::Buy => Price(1_000_000 - distance),
            Side::Sell => Price(1_000_000 + distance),
        };
        if !self.resting_orders.is_empty() && random.draw_chance(50) {
            let index = random.draw_index(self.resting_orders.len());
            let (symbol, order_id, side) = self.resting_orders.swap_remove(index);
            if random.draw_chance(80) {
                return (symbol, Action::Cancel { order_id, side });
            }
            let new_order_id = if self.changes_order_ids { new_order_id } else { order_id };
            self.resting_orders.push((symbol, new_order_id, side));
            let price = get_price(side);
            return (symbol, Action::Replace { order_id, new_order_id, side, price, quantity });
        }
        let rank = random.draw_logarithmic(1..=INSTRUMENT_COUNT as u64);
        let symbol = plan.instruments[rank as usize - 1].symbol;
        let side = random.choose(&[Side::Buy, Side::Sell]);
        let (price, time_in_force) = match random.draw_chance(4) {
            true => (get_price(side.get_opposite()), TimeInForce::ImmediateOrCancel),
            false => (get_price(side), TimeInForce::Day),
        };
        self.resting_orders.extend(time_in_force.can_rest().then_some((
            symbol,
            new_order_id,
            side,
        )));
        let (order_id, price, options) = (new_order_id, Some(price), OrderOptions::NONE);
        (symbol, Action::New { order_id, side, price, quantity, time_in_force, options })
    }
}

/// Not inlined, so that `callgrind` can leave out the start and the warm-up:
/// pass its name to `--zero-before` and `--dump-after`.
#[inline(never)]
fn send_requests(
    simulation: &mut Simulation,
    load: Load,
    flows: &mut [OrderFlow],
    random: &mut Random,
) -> Verdict {
    let (start_time, mut sent_count) = (simulation.now, 0);
    while sent_count < load.request_count {
        let index = random.draw_index(flows.len()) & !usize::from(load.has_fix_sessions);
        for _ in 0..load.burst_length {
            let (symbol, action) = flows[index].generate_request(&simulation.plan, random);
            simulation.access_member(index, |member, context| {
                member.send_request(symbol, action, context)
            });
        }
        sent_count += load.burst_length;
        while (simulation.now - start_time + SEND_INTERVAL) * load.rate <= sent_count * SECOND {
            simulation.run_for(SEND_INTERVAL)?;
        }
    }
    Ok(())
}

fn configure_plan(plan: &mut Plan, load: Load) {
    plan.set_size(load.node_count, load.partition_count, INSTRUMENT_COUNT);
    (plan.member_count, plan.subscriber_count) = (load.session_count, 1);
    plan.network = NetworkOptions {
        latency: 10 * MICROSECOND,
        jitter: 5 * MICROSECOND,
        window_size: 1 << 20,
        split_percent: 0,
    };
    (plan.max_sync_latency, plan.max_job_latency) = (800 * MICROSECOND, MILLISECOND);
    (plan.activation_cost, plan.thread_counts) = (10, vec![load.thread_count]);
    plan.fix_garble_percent = load.has_fix_sessions.then_some(0);
    (plan.control, plan.venue, plan.store, plan.replica) = Default::default();
}

/// Logs the sessions in again, evenly. They have all gone to the gateways that were ready first.
fn spread_sessions(simulation: &mut Simulation, load: Load, random: &mut Random) -> Verdict {
    let (node_count, member_count) = (simulation.nodes.len(), simulation.plan.member_count);
    simulation.run_for(SECOND / 2)?;
    for index in 0..member_count {
        let mut options = simulation.plan.create_session_options(index, random);
        options.first_gateway_index = index % node_count;
        if load.has_refusals && index == 0 {
            options.order_lifetime = OrderLifetime::Fixed(Duration::ZERO);
        }
        let (session, _) = simulation.plan.create_session(options);
        simulation.access_member(index, |member, context| member.replace_session(session, context));
    }
    simulation.run_for(100 * MILLISECOND)?;
    let gateways =
        simulation.members[..member_count].iter().map(|member| member.get_gateway().ip());
    match BTreeSet::from_iter(gateways).len() {
        count if count == node_count.min(member_count) => Ok(()),
        count => Err(vec![format!("the sessions use only {count} of {node_count} gateways")]),
    }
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
    let result = run_plan(0, adjust_plan, |simulation, mut random| {
        simulation.wait_until_healthy()?;
        spread_sessions(simulation, load, &mut random)?;
        for node in &mut simulation.nodes {
            node.turn_cost = load.iteration_time.as_nanos() as u64;
        }
        let mut flows = vec![OrderFlow::default(); load.session_count];
        flows
            .iter_mut()
            .step_by(2)
            .for_each(|flow| flow.changes_order_ids = load.has_refusals || load.has_fix_sessions);
        let request_counts = [load.request_count / WARM_UP_DIVISOR, load.request_count];
        for request_count in request_counts {
            send_requests(simulation, Load { request_count, ..load }, &mut flows, &mut random)?;
            totals.push(sum_costs(simulation));
        }
        simulation.check_history()?;
        let (journaled_count, sent_count) =
            (simulation.request_count, request_counts.iter().sum::<u64>());
        let percents = match load.has_refusals {
            true => {
                MIN_JOURNALED_PERCENT - 100 / load.session_count as u64..=MIN_JOURNALED_PERCENT - 1
            }
            false => MIN_JOURNALED_PERCENT..=u64::MAX,
        };
        match percents.contains(&(journaled_count * 100 / sent_count)) {
            true => Ok(()),
            false => Err(vec![format!(
                "{journaled_count} of {sent_count} requests were journaled, outside {percents:?} percent"
            )]),
        }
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
