//! Planned hand-overs, as a member sees them.

use super::administration::{restart_nodes, run_cluster};
use super::scenarios::{
    PARTITION, REPLICAS, ROUND_TRIP, Roles, create_kill, create_order, find_violations,
    list_reports, run_fault,
};
use crate::network::HostIndex;
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_node::Node;
use lotus_transport::GroupId;
use lotus_types::{Instrument, NodeId, Side, Symbol};

const SEED_COUNT: u64 = 40;
const ORDER_INTERVAL: u64 = 50 * MICROSECOND;
const ORDER_COUNT: u64 = 600;
const HANDOVER_ORDER: u64 = 200;

/// Sets the default limits, a round trip of about 0.1 ms, and syncs of 0.25 to 1 ms.
pub(super) fn set_typical_timing(plan: &mut Plan) {
    plan.set_typical_timing(MILLISECOND);
}

/// Adds a partition whose orders keep every disk busy, so that each write queues behind another.
fn set_busy_disks(plan: &mut Plan) {
    set_typical_timing(plan);
    (plan.partition_count, plan.probe_symbols) = (2, Symbol::list_probes(2));
    let mut symbols = (0..).map(|index| format!("S{index}").parse().unwrap());
    let symbol = symbols.find(|&symbol| plan.get_partition(symbol) == PARTITION).unwrap();
    plan.instruments = vec![Instrument { symbol, ..plan.instruments[0] }];
}

/// Sends a steady stream of orders across `start_handover`, and returns the longest time that one
/// waited for its acceptance, before and after. Panics if one is not accepted.
fn measure_worst_latencies(
    simulation: &mut Simulation,
    start_handover: impl Fn(&mut Simulation),
) -> Result<[u64; 2], Vec<String>> {
    let (symbol, mut worst_latencies) = (simulation.plan.instruments[0].symbol, [0; 2]);
    for step in 0..ORDER_COUNT + ROUND_TRIP / ORDER_INTERVAL {
        if step == HANDOVER_ORDER {
            start_handover(simulation);
        }
        if step < ORDER_COUNT {
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_request(symbol, create_order(step + 1, Side::Buy, 10), context);
            });
            simulation.plan.iterate_partitions().skip(1).for_each(|id| simulation.send_probe(id));
        }
        let accepted_count = list_reports(simulation).len() as u64;
        simulation.run_for(ORDER_INTERVAL)?;
        if accepted_count < ORDER_COUNT {
            let worst = &mut worst_latencies[usize::from(step >= HANDOVER_ORDER)];
            *worst = ((step + 1 - accepted_count) * ORDER_INTERVAL).max(*worst);
        }
    }
    assert_eq!(list_reports(simulation).len() as u64, ORDER_COUNT, "orders were refused");
    Ok(worst_latencies)
}

fn check_handover(
    select_target: fn(Roles) -> HostIndex,
    start_handover: impl Fn(&mut Simulation, Roles),
) {
    let cases = (0..SEED_COUNT).flat_map(|seed| [(seed, false), (seed, true)]);
    for (seed, has_busy_disks) in cases {
        let script = |simulation: &mut Simulation, roles: Roles| -> Verdict {
            let [before, after] = measure_worst_latencies(simulation, |simulation| {
                start_handover(simulation, roles)
            })?;
            // On idle disks the whole latency is under 5 ms, and on busy ones what the move adds.
            let limit = 5 * MILLISECOND + if has_busy_disks { before } else { 0 };
            assert!(after < limit, "the worst latency rose from {before} to {after} ns");
            assert_eq!(simulation.find_leader(PARTITION), Some(select_target(roles)));
            // The final checks expect the preferred leader.
            run_fault(simulation, &create_kill(&REPLICAS), MILLISECOND)
        };
        let adjust_plan = if has_busy_disks { set_busy_disks } else { set_typical_timing };
        let violations = find_violations(seed, adjust_plan, script);
        assert_eq!(violations, [""; 0], "seed {seed}, has_busy_disks {has_busy_disks}");
    }
}

#[test]
fn moves_leadership_in_under_five_milliseconds_without_a_refusal() {
    check_handover(
        |roles| roles.third,
        |simulation, Roles { leader, successor, third }| {
            let nodes: [HostIndex; 3] = [third, successor, leader];
            for node in nodes {
                simulation.nodes[node].access_partition(simulation.now, PARTITION, |venue| {
                    let group = venue.find_group(GroupId(PARTITION.0)).unwrap();
                    group.set_target_voters(&nodes.map(|node| NodeId(node as u16)));
                });
            }
        },
    );
}

#[test]
fn hands_over_before_a_stop_in_under_five_milliseconds_without_a_refusal() {
    check_handover(
        |roles| roles.successor,
        |simulation, Roles { leader, .. }| {
            simulation.nodes[leader].access_venue(simulation.now, Node::prepare_to_stop);
        },
    );
}

#[test]
fn moves_its_sessions_to_other_gateways_before_a_stop() {
    run_cluster((3, 3), set_typical_timing, |simulation| {
        let count_sessions = |simulation: &Simulation| {
            let statuses = REPLICAS.map(|node| simulation.nodes[node].get_status().unwrap());
            statuses.map(|status| status.gateway.unwrap().session_count)
        };
        simulation.poll_until(5 * ROUND_TRIP, ORDER_INTERVAL, |simulation| {
            let session_count = count_sessions(simulation).iter().sum::<usize>();
            (session_count == simulation.members.len())
                .then_some(())
                .ok_or(format!("only {session_count} sessions have logged in"))
        })?;
        let before = count_sessions(simulation);
        let node = before.iter().position(|&count| count > 0).unwrap();
        simulation.poll_until(ROUND_TRIP, ORDER_INTERVAL, |simulation| {
            simulation.network.wake_host(node, simulation.now);
            let is_prepared =
                simulation.nodes[node].access_venue(simulation.now, Node::prepare_to_stop);
            (is_prepared == Some(true)).then_some(()).ok_or("the node cannot stop".to_owned())
        })?;
        simulation.run_for(5 * ROUND_TRIP)?;

        let after = count_sessions(simulation);
        assert_eq!((after[node], after.iter().sum()), (0, before.iter().sum::<usize>()));
        restart_nodes(simulation, &[node], None);
        Ok(())
    });
}
