//! What members experience while one node at a time is slow, stutters, flaps or stalls.
//!
//! The other schedules draw extreme limits and latencies, so they can only check that trading
//! resumes. This one has the default settings and a steady flow, and counts every order that is not
//! accepted within the deadline.

use crate::diagnostics::Position;
use crate::fault::{Fault, list_two_way_links};
use crate::network::HostIndex;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::{Action, Instrument, OrderId, OrderOptions, Price, Quantity, Side, TimeInForce};

const MAX_LATENCY: u64 = 5 * MILLISECOND;
/// Each partition gets one order in this time, which keeps its voters' links busy.
const ORDER_INTERVAL: u64 = MILLISECOND;
/// Sessions and leaderships must have left an impaired node after this time.
const MAX_REACTION_TIME: u64 = 100 * MILLISECOND;
/// A fault that comes and goes is told from single stalls after this many periods.
const EVIDENCE_PERIOD_COUNT: u64 = 3;

impl Simulation {
    /// Has a random member send an immediate-or-cancel order in a random instrument.
    pub(crate) fn send_random_order(&mut self, random: &mut Random) {
        let symbol = random.choose(&self.plan.instruments).symbol;
        let order = Action::New {
            order_id: OrderId(self.now),
            side: Side::Buy,
            price: Some(Price(50)),
            quantity: Quantity(10),
            time_in_force: TimeInForce::ImmediateOrCancel,
            options: OrderOptions::NONE,
        };
        let index = random.draw_index(self.plan.member_count);
        self.access_member(index, |member, context| member.send_request(symbol, order, context));
    }
}

impl Plan {
    /// Sets the default limits, a round trip of about 0.1 ms, and syncs of up to `max_sync_latency`.
    pub fn set_typical_timing(&mut self, max_sync_latency: u64) {
        (self.venue, self.replica) = Default::default();
        (self.network.latency, self.network.jitter) = (40 * MICROSECOND, 20 * MICROSECOND);
        (self.max_sync_latency, self.network.window_size) = (max_sync_latency, 256 << 10);
        self.store = lotus_journal::StoreOptions { segment_size: 4 << 20, ..Default::default() };
    }

    /// Makes each of `node_count` nodes a gateway and the leader of a partition with one instrument.
    pub fn set_uniform_nodes(&mut self, node_count: u16) {
        let template = self.instruments[0];
        self.set_size(node_count, node_count, 0);
        let create_instrument = |partition| {
            let mut symbols = (0..).filter_map(|index: u32| format!("S{index}").parse().ok());
            let symbol = symbols.find(|&symbol| self.get_partition(symbol) == partition)?;
            Some(Instrument { symbol, ..template })
        };
        self.instruments = self.iterate_partitions().filter_map(create_instrument).collect();
    }

    /// Prepares a run of [`run_impairments`].
    pub fn enable_steady_flow(&mut self, node_count: u16) {
        self.set_typical_timing(600 * MICROSECOND);
        self.set_uniform_nodes(node_count);
        (self.member_count, self.subscriber_count) = (8 * usize::from(node_count), 1);
    }
}

/// Orders from random sessions to random partitions, at a constant rate.
pub(crate) struct SteadyFlow {
    pub random: Random,
    pub sent_count: usize,
}

impl SteadyFlow {
    /// Spreads the sessions over the gateways of a new cluster, and trades until its links are busy.
    pub fn start(simulation: &mut Simulation, random: Random) -> Result<Self, Vec<String>> {
        simulation.wait_until_healthy()?;
        (0..simulation.plan.member_count).for_each(|index| simulation.restart_member(index, index));
        simulation.run_for(SECOND)?;
        simulation.members.iter_mut().for_each(|member| member.latencies.clear());
        let mut flow = Self { random, sent_count: 0 };
        flow.run_for(simulation, 100 * MILLISECOND)?;
        flow.take_miss_count(simulation)?;
        Ok(flow)
    }

    pub fn run_for(&mut self, simulation: &mut Simulation, duration: u64) -> Verdict {
        let interval = ORDER_INTERVAL / u64::from(simulation.plan.partition_count);
        for _ in 0..duration / interval {
            simulation.send_random_order(&mut self.random);
            self.sent_count += 1;
            simulation.run_for(interval)?;
        }
        Ok(())
    }

    #[cfg(test)]
    pub fn run_with_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: &Fault,
        duration: u64,
    ) -> Verdict {
        simulation.start_fault(fault);
        self.run_for(simulation, duration)?;
        simulation.end_fault(fault);
        Ok(())
    }

    /// Returns how many orders since the previous call were not accepted in time.
    pub fn take_miss_count(&mut self, simulation: &mut Simulation) -> Result<usize, Vec<String>> {
        simulation.run_for(MAX_LATENCY)?;
        let latencies = simulation.members.iter_mut().flat_map(|member| member.latencies.drain(..));
        let timely_count = latencies.filter(|&latency| latency <= MAX_LATENCY).count();
        Ok(std::mem::take(&mut self.sent_count) - timely_count)
    }
}

/// A fault that is active for `active_time`, then inactive for `inactive_time`, and so on.
#[derive(Debug)]
pub(crate) struct Impairment {
    label: &'static str,
    fault: Fault,
    active_time: u64,
    inactive_time: u64,
}

impl Impairment {
    fn generate(node_count: usize, random: &mut Random) -> Self {
        let nodes: Vec<HostIndex> = vec![random.draw_index(node_count)];
        let links = list_two_way_links(&nodes, &Vec::from_iter(0..node_count));
        let (label, fault, active_ms, inactive_ms) = match random.draw_uniform(0..=2) {
            0 => {
                let delay = random.draw_logarithmic(3 * MILLISECOND..=20 * MILLISECOND);
                ("SlowNode", Fault::Delay { links, delay }, 100..=100, 0..=0)
            }
            1 => ("StutteringNode", Fault::Pause { nodes }, 20..=80, 1..=10),
            _ => ("FlappingNode", Fault::Cut { links }, 20..=80, 5..=20),
        };
        let [active_time, inactive_time] =
            [active_ms, inactive_ms].map(|range| random.draw_uniform(range) * MILLISECOND);
        Self { label, fault, active_time, inactive_time }
    }

    /// Runs whole periods for at least `duration`, and returns the number of missed orders.
    fn count_misses(
        &self,
        simulation: &mut Simulation,
        flow: &mut SteadyFlow,
        duration: u64,
    ) -> Result<usize, Vec<String>> {
        for _ in 0..duration.div_ceil(self.active_time + self.inactive_time) {
            flow.run_for(simulation, self.active_time)?;
            simulation.end_fault(&self.fault);
            flow.run_for(simulation, self.inactive_time)?;
            simulation.start_fault(&self.fault);
        }
        flow.take_miss_count(simulation)
    }
}

/// Impairs one node. After [`MAX_REACTION_TIME`], 99% of the orders must be accepted in time.
pub(crate) fn run_impairments(simulation: &mut Simulation, random: Random) -> Verdict {
    let mut flow = SteadyFlow::start(simulation, random)?;
    let impairment = Impairment::generate(simulation.nodes.len(), &mut flow.random);
    simulation.applied_faults.insert(impairment.label.to_owned());
    simulation.start_fault(&impairment.fault);
    let evidence_time = match impairment.inactive_time {
        0 => 0,
        time => EVIDENCE_PERIOD_COUNT * (impairment.active_time + time),
    };
    impairment.count_misses(simulation, &mut flow, evidence_time + MAX_REACTION_TIME)?;
    let duration = 500 * MILLISECOND;
    let miss_count = impairment.count_misses(simulation, &mut flow, duration)? as u64;
    simulation.end_fault(&impairment.fault);
    let order_count = duration / ORDER_INTERVAL * u64::from(simulation.plan.partition_count);
    if miss_count * 100 > order_count {
        return Err(vec![format!(
            "{Position}: {miss_count} of {order_count} orders missed the deadline under {impairment:?}"
        )]);
    }
    simulation.check_history()
}
