//! Links of limited bandwidth: a load above it is no fault, but one node's loss of it is.

use super::experience::{run_flow, sum_terms};
use super::scenarios::create_order;
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::get_host;
use crate::plan::Plan;
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_types::{Action, OrderId, PartitionId, ReportKind, Side};
use std::net::SocketAddr;
use std::time::Duration;

const BYTES_PER_SECOND: u64 = 2_000_000;
const STEP: u64 = MILLISECOND / 2;

/// The orders that were sent, and the reports that have arrived, in some period.
#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    orders: u64,
    acceptances: u64,
    cancellations: u64,
}

/// An open loop of orders, each of which is canceled once it is accepted.
struct Load {
    random: Random,
    /// The orders go to this many instruments.
    symbol_count: usize,
    last_order_id: u64,
    /// For each member, the number of reports that were counted.
    report_counts: Vec<usize>,
    /// The gateway of each member at the start.
    gateways: Vec<SocketAddr>,
    /// The steps in which a member was not logged in at that gateway.
    absence_count: u64,
}

impl Load {
    fn run_for(
        &mut self,
        simulation: &mut Simulation,
        orders_per_second: u64,
        duration: u64,
    ) -> Result<Counts, Vec<String>> {
        let mut counts = Counts::default();
        for step in 1..=duration / STEP {
            while counts.orders < orders_per_second * step * STEP / SECOND {
                (counts.orders, self.last_order_id) = (counts.orders + 1, self.last_order_id + 1);
                let instruments = &simulation.plan.instruments[..self.symbol_count];
                let symbol = self.random.choose(instruments).symbol;
                let order = create_order(self.last_order_id, Side::Sell, 10);
                let index = self.random.draw_index(self.gateways.len());
                simulation
                    .access_member(index, |it, context| it.send_request(symbol, order, context));
            }
            simulation.run_for(STEP)?;
            (0..self.gateways.len())
                .for_each(|index| self.read_reports(simulation, index, &mut counts));
        }
        Ok(counts)
    }

    fn read_reports(&mut self, simulation: &mut Simulation, index: usize, counts: &mut Counts) {
        simulation.access_member(index, |member, context| {
            let is_present = member.is_logged_in() && member.get_gateway() == self.gateways[index];
            self.absence_count += u64::from(!is_present);
            let start = std::mem::replace(&mut self.report_counts[index], member.reports.len());
            for report_index in start..member.reports.len() {
                let report = member.reports[report_index];
                match report.kind {
                    ReportKind::Accepted { order_id, .. } => {
                        counts.acceptances += 1;
                        let cancel = Action::Cancel { order_id, side: Side::Sell };
                        member.send_request(report.symbol, cancel, context);
                    }
                    ReportKind::Canceled { .. } => counts.cancellations += 1,
                    _ => {}
                }
            }
        });
    }
}

/// Runs `script` on nodes whose input and output each have [`BYTES_PER_SECOND`].
fn run_limited(
    (node_count, thread_count, deadline_ms): (u16, usize, u64),
    script: impl FnOnce(&mut Simulation, &mut Load) -> Verdict,
) {
    let adjust_plan = |plan: &mut Plan| {
        plan.thread_counts = vec![thread_count];
        plan.venue.order_deadline = Duration::from_millis(deadline_ms);
        (plan.network.split_percent, plan.protection) = Default::default();
    };
    run_flow(node_count, adjust_plan, |simulation, _| {
        let hosts = Vec::from_iter(0..simulation.plan.get_host_count());
        for node in 0..simulation.nodes.len() {
            for links in [list_links(&[node], &hosts), list_links(&hosts, &[node])] {
                simulation.network.limit_bandwidth(links, BYTES_PER_SECOND);
            }
        }
        let members = &simulation.members[..simulation.plan.member_count];
        let mut load = Load {
            random: Random::new(1),
            symbol_count: simulation.plan.instruments.len(),
            last_order_id: 0,
            report_counts: members.iter().map(|member| member.reports.len()).collect(),
            gateways: members.iter().map(|member| member.get_gateway()).collect(),
            absence_count: 0,
        };
        script(simulation, &mut load)
    });
}

/// Offers `capacity` orders per second, and then twice as many for longer than any timeout.
fn check_overload(simulation: &mut Simulation, load: &mut Load, capacity: u64) -> Verdict {
    let before = load.run_for(simulation, capacity, SECOND / 2)?;
    assert!(before.acceptances >= before.orders * 98 / 100, "{before:?}");

    let during = load.run_for(simulation, 2 * capacity, 3 * SECOND)?;
    load.run_for(simulation, capacity, SECOND / 2)?;
    let after = load.run_for(simulation, capacity, SECOND / 2)?;

    assert!(during.acceptances >= 3 * capacity * 3 / 4, "{during:?}");
    assert!(during.cancellations >= during.acceptances * 95 / 100, "{during:?}");
    assert!(after.acceptances >= after.orders * 98 / 100, "{after:?}");
    assert_eq!(load.absence_count, 0);
    Ok(())
}

#[test]
fn moves_nothing_at_twice_the_load_that_the_network_carries() {
    for cluster in [(3, 1, 5), (3, 3, 20)] {
        run_limited(cluster, |simulation, load| {
            let term_sum = sum_terms(simulation);
            check_overload(simulation, load, 6000)?;
            assert_eq!(sum_terms(simulation), term_sum);
            Ok(())
        });
    }
}

/// Only the leader's links are saturated, so the other nodes are fast.
#[test]
fn moves_no_session_at_twice_the_load_that_one_leader_carries() {
    run_limited((3, 1, 10), |simulation, load| {
        load.symbol_count = 1;
        check_overload(simulation, load, 3000)
    });
}

#[test]
fn moves_no_session_when_the_load_creeps_above_the_bandwidth() {
    for (symbol_count, capacity) in [(1, 3000), (3, 6000)] {
        run_limited((3, 1, 10), |simulation, load| {
            load.symbol_count = symbol_count;
            for percent in (90..150).step_by(10) {
                let counts = load.run_for(simulation, capacity * percent / 100, SECOND / 2)?;
                assert!(2 * counts.acceptances >= capacity * 3 / 4, "{percent}%: {counts:?}");
            }
            assert_eq!(load.absence_count, 0);
            Ok(())
        });
    }
}

/// Runs `load` while `impair_node` has impaired the leader of partition 0, which must lose its
/// partitions after `leadership_time` and its sessions after `session_time`.
fn check_fault(
    simulation: &mut Simulation,
    load: &mut Load,
    impair_node: impl FnOnce(&mut Simulation, usize),
    [leadership_time, session_time]: [u64; 2],
) -> Verdict {
    const RATE: u64 = 4000;
    let node = simulation.find_leader(PartitionId(0)).unwrap();
    impair_node(simulation, node);

    load.run_for(simulation, RATE, leadership_time)?;
    assert!(simulation.find_leader(PartitionId(0)).is_some_and(|leader| leader != node));
    load.run_for(simulation, RATE, session_time - leadership_time)?;
    let members = &simulation.members[..load.gateways.len()];
    assert!(members.iter().all(|member| get_host(member.get_gateway()) != node));
    let counts = load.run_for(simulation, RATE, SECOND / 2)?;
    assert!(counts.acceptances >= counts.orders * 98 / 100, "{counts:?}");
    Ok(())
}

fn delay_links(simulation: &mut Simulation, node: usize) {
    let links = list_two_way_links(&[node], &[0, 1, 2]);
    simulation.start_fault(&Fault::Delay { links, delay: 2 * MILLISECOND });
}

#[test]
fn leaves_a_node_whose_links_become_slow_under_heavy_traffic() {
    run_limited((3, 1, 5), |simulation, load| {
        load.run_for(simulation, 4000, SECOND)?;
        check_fault(simulation, load, delay_links, [80 * MILLISECOND, 160 * MILLISECOND])
    });
}

#[test]
fn leaves_a_node_whose_links_become_slow_while_the_traffic_rises() {
    run_limited((3, 1, 5), |simulation, load| {
        check_fault(simulation, load, delay_links, [600 * MILLISECOND, 750 * MILLISECOND])
    });
}

#[test]
fn replaces_a_leader_whose_output_has_lost_most_of_its_bandwidth() {
    for divisor in [10, 20, 50] {
        run_limited((3, 1, 20), |simulation, load| {
            load.run_for(simulation, 4000, SECOND)?;
            let limit_output = |simulation: &mut Simulation, node| {
                let links = list_links(&[node], &[0, 1, 2]);
                simulation.network.limit_bandwidth(links, BYTES_PER_SECOND / divisor);
            };
            check_fault(simulation, load, limit_output, [400 * MILLISECOND, 800 * MILLISECOND])
        });
    }
}

/// Every answer takes longer than the time after which a request or a fence counts as lost.
#[test]
fn keeps_its_streams_behind_a_long_queue() {
    run_limited((3, 1, 20), |simulation, load| {
        let links = list_links(&[0, 1, 2], &[0, 1, 2]);
        for delay in (10..=150).step_by(10).map(|delay_ms| delay_ms * MILLISECOND) {
            simulation.start_fault(&Fault::Delay { links: links.clone(), delay });
            load.run_for(simulation, 0, SECOND / 5)?;
        }
        let symbol = simulation.plan.instruments[0].symbol;
        let leader = simulation.find_leader(simulation.plan.get_partition(symbol)).unwrap();
        let index = load.gateways.iter().position(|&it| get_host(it) != leader).unwrap();
        for order_id in 1..=10 {
            let cancel = Action::Cancel { order_id: OrderId(order_id), side: Side::Sell };
            simulation.access_member(index, |it, context| it.send_request(symbol, cancel, context));
            simulation.run_for(SECOND / 5)?;
        }
        simulation.run_for(SECOND / 2)?;

        let latencies = &simulation.members[index].latencies;
        assert_eq!(latencies.len(), 10);
        assert!(latencies.iter().all(|&it| it < 620 * MILLISECOND), "{latencies:?}");
        Ok(())
    });
}
