//! Admission while reductions or written bytes cost virtual time, so that the nodes have a capacity.

use super::experience::{run_flow, sum_terms};
use super::scenarios::create_order;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::{Action, OrderId, ReportKind, Side, Symbol};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

const DEADLINE: u64 = 5 * MILLISECOND;
const STEP: u64 = 100 * MICROSECOND;

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    sent: u64,
    on_time: u64,
    /// The requests that have had a report, however late.
    journaled: u64,
    sent_cancels: u64,
    journaled_cancels: u64,
    on_time_cancels: u64,
}

/// An open loop in which half of the requests cancel an accepted order, if there is one.
struct Load {
    random: Random,
    /// Indexed by member.
    live_orders: Vec<VecDeque<(Symbol, OrderId)>>,
    /// Indexed by firm.
    counts: [Counts; 2],
    /// Earlier requests are not counted.
    start_time: u64,
    last_order_id: u64,
    /// The members' gateways, which no load may change.
    gateways: Vec<SocketAddr>,
}

impl Load {
    fn send_request(&mut self, simulation: &mut Simulation, firm: usize, symbol_count: usize) {
        let index = 2 * self.random.draw_index(simulation.plan.member_count / 2) + firm;
        let is_cancel = self.random.draw_chance(50);
        let (symbol, action) = match self.live_orders[index].pop_front_if(|_| is_cancel) {
            Some((symbol, order_id)) => (symbol, Action::Cancel { order_id, side: Side::Sell }),
            None => {
                self.last_order_id += 1;
                let symbol =
                    self.random.choose(&simulation.plan.instruments[..symbol_count]).symbol;
                (symbol, create_order(self.last_order_id, Side::Sell, 10))
            }
        };
        self.counts[firm].sent += 1;
        self.counts[firm].sent_cancels += u64::from(action.is_cancel());
        simulation
            .access_member(index, |member, context| member.send_request(symbol, action, context));
    }

    /// Each of the two firms sends its requests per second to the first `symbol_count` instruments.
    fn run_for(
        &mut self,
        simulation: &mut Simulation,
        (rates, symbol_count): ([u64; 2], usize),
        duration: u64,
    ) -> Verdict {
        for _ in 0..duration / STEP {
            for (firm, rate) in rates.into_iter().enumerate() {
                (0..rate * STEP / SECOND)
                    .for_each(|_| self.send_request(simulation, firm, symbol_count));
            }
            simulation.run_for(STEP)?;
            for (index, member) in
                simulation.members[..self.live_orders.len()].iter_mut().enumerate()
            {
                assert_eq!(member.get_gateway(), self.gateways[index], "member {index} has moved");
                // Nothing trades, so each report is an outcome.
                let reports = &member.reports[member.reports.len() - member.latencies.len()..];
                for (report, latency) in reports.iter().zip(member.latencies.drain(..)) {
                    // The report has arrived within the last step, and requests are sent between steps.
                    let is_counted = simulation.now - latency >= self.start_time;
                    let (counts, on_time) =
                        (&mut self.counts[index % 2], u64::from(is_counted && latency <= DEADLINE));
                    counts.on_time += on_time;
                    counts.journaled += u64::from(is_counted);
                    match report.kind {
                        ReportKind::Accepted { order_id, .. } => {
                            self.live_orders[index].push_back((report.symbol, order_id))
                        }
                        _ => {
                            counts.journaled_cancels += u64::from(is_counted);
                            counts.on_time_cancels += on_time
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns the counts of the requests that are sent in the next `duration`.
    fn measure_firms(
        &mut self,
        simulation: &mut Simulation,
        traffic: ([u64; 2], usize),
        duration: u64,
    ) -> Result<[Counts; 2], Vec<String>> {
        (self.counts, self.start_time) = (Default::default(), simulation.now);
        self.run_for(simulation, traffic, duration)?;
        self.run_for(simulation, ([0; 2], 0), DEADLINE)?;
        Ok(self.counts)
    }
}

/// Runs `script` on three nodes, and fails if it causes an election.
fn run_load(
    thread_count: usize,
    [reduction_cost, turn_cost]: [u64; 2],
    script: impl FnOnce(&mut Simulation, &mut Load) -> Verdict,
) {
    let adjust_plan = |plan: &mut Plan| {
        plan.thread_counts = vec![thread_count];
        (plan.activation_cost, plan.max_channel_delay) = (100, 5 * MICROSECOND);
        (plan.network.split_percent, plan.protection) = Default::default();
    };
    run_flow(3, adjust_plan, |simulation, _| {
        for node in &mut simulation.nodes {
            (node.reduction_cost, node.turn_cost) = (reduction_cost, turn_cost);
        }
        let mut load = Load {
            random: Random::new(1),
            live_orders: vec![VecDeque::new(); simulation.plan.member_count],
            counts: Default::default(),
            start_time: 0,
            last_order_id: 0,
            gateways: simulation.members.iter().map(|member| member.get_gateway()).collect(),
        };
        let term_sum = sum_terms(simulation);
        script(simulation, &mut load)?;
        assert_eq!(sum_terms(simulation), term_sum);
        Ok(())
    });
}

/// A refusal takes a fifth of the reductions of an order, so the refusals use 30% of the time.
#[test]
fn answers_half_of_the_capacity_and_most_cancels_on_time_at_three_times_the_load() {
    const CAPACITY: u64 = 240_000;
    run_load(1, [600, 100 * MICROSECOND], |simulation, load| {
        let traffic = ([3 * CAPACITY / 2; 2], 3);
        load.run_for(simulation, traffic, 150 * MILLISECOND)?;

        let counts = load.measure_firms(simulation, traffic, SECOND / 20)?;

        for firm in counts {
            assert!(firm.on_time * 20 >= CAPACITY / 4, "{counts:?}");
            assert!(firm.on_time_cancels >= firm.sent_cancels * 3 / 4, "{counts:?}");
        }
        Ok(())
    });
}

#[test]
fn answers_another_firm_on_time_in_a_flooded_instrument() {
    run_load(3, [600, 40 * MICROSECOND], |simulation, load| {
        let traffic = ([600_000, 10_000], 1);
        load.run_for(simulation, traffic, 50 * MILLISECOND)?;

        let [flooder, other] = load.measure_firms(simulation, traffic, SECOND / 10)?;

        assert!(other.on_time >= other.sent * 99 / 100, "{other:?}");
        assert!((flooder.sent / 5..flooder.sent * 3 / 4).contains(&flooder.on_time), "{flooder:?}");
        Ok(())
    });
}

#[test]
fn misses_no_request_of_a_busy_instrument_three_deadlines_after_its_disks_have_stalled() {
    run_load(7, [150, 20 * MICROSECOND], |simulation, load| {
        let (traffic, faults) = (([600_000; 2], 1), [0, 1, 2].map(|node| Fault::HangDisk { node }));
        load.run_for(simulation, traffic, 2 * DEADLINE)?;
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        load.run_for(simulation, traffic, 12 * MILLISECOND)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        load.run_for(simulation, traffic, 3 * DEADLINE)?;

        let counts = load.measure_firms(simulation, traffic, 3 * DEADLINE)?;

        assert!(counts.iter().all(|firm| firm.on_time == firm.sent), "{counts:?}");
        Ok(())
    });
}

/// Both firms offer `capacity` each, between two loads of half that in all. Most of the capacity must
/// be accepted, no cancel may be refused, and the second light load must be on time.
fn check_double_load(simulation: &mut Simulation, load: &mut Load, capacity: u64) -> Verdict {
    let [light, heavy] = [capacity / 4, capacity].map(|rate| ([rate; 2], 3));
    load.run_for(simulation, light, 30 * MILLISECOND)?;
    load.run_for(simulation, heavy, 100 * MILLISECOND)?;

    load.measure_firms(simulation, heavy, SECOND / 5)?;
    load.run_for(simulation, ([0; 2], 0), 3 * DEADLINE)?;
    let counts = load.counts;
    load.run_for(simulation, light, SECOND / 5)?;
    let later_counts = load.measure_firms(simulation, light, SECOND / 20)?;

    let journaled_count: u64 = counts.iter().map(|firm| firm.journaled).sum();
    assert!(journaled_count * 5 >= capacity * 3 / 4, "{counts:?}");
    assert!(counts.iter().all(|firm| firm.journaled_cancels == firm.sent_cancels), "{counts:?}");
    assert!(later_counts.iter().all(|firm| firm.on_time == firm.sent), "{later_counts:?}");
    Ok(())
}

#[test]
fn accepts_most_of_the_capacity_and_every_cancel_at_twice_what_the_threads_carry() {
    for (thread_count, capacity) in [(1, 240_000), (5, 640_000)] {
        let turn_cost = 100 * MICROSECOND / thread_count as u64;
        run_load(thread_count, [600, turn_cost], |simulation, load| {
            check_double_load(simulation, load, capacity)
        });
    }
}

/// A request takes about 20 bytes of the log.
#[test]
fn accepts_most_of_the_capacity_and_every_cancel_at_twice_what_the_disks_carry() {
    run_load(1, [100, 20 * MICROSECOND], |simulation, load| {
        simulation.nodes.iter_mut().for_each(|node| node.faults.disk_ns_per_byte = 200);
        check_double_load(simulation, load, 240_000)
    });
}

/// A gateway's requests to the leader on its own thread are the fastest.
#[test]
fn shares_saturated_threads_between_gateways_and_partitions_and_answers_cancels_on_time() {
    for rate in [240_000, 360_000] {
        run_load(1, [600, 100 * MICROSECOND], |simulation, load| {
            let traffic = ([rate; 2], 3);
            load.run_for(simulation, traffic, 100 * MILLISECOND)?;
            let members = &simulation.members[..simulation.plan.member_count];
            let start_counts = Vec::from_iter(members.iter().map(|member| member.reports.len()));

            let counts = load.measure_firms(simulation, traffic, SECOND / 5)?;

            let mut report_counts = BTreeMap::<_, u64>::new();
            for (member, start_count) in simulation.members.iter().zip(start_counts) {
                for report in &member.reports[start_count..] {
                    *report_counts.entry((member.get_gateway(), report.symbol)).or_default() += 1;
                }
            }
            let equal_share = report_counts.values().sum::<u64>() / 9;
            let served_count =
                report_counts.values().filter(|&&count| count > equal_share / 3).count();
            assert_eq!(served_count, 9, "{report_counts:?}");
            for firm in counts {
                assert!(firm.on_time_cancels >= firm.sent_cancels * 97 / 100, "{counts:?}");
            }
            Ok(())
        });
    }
}
