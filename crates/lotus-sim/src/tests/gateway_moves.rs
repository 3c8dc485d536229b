//! What the sessions of one process experience when gateways fail, stop, return and change.

use super::administration::restart_nodes;
use super::scenarios::create_kill;
use crate::administration::{AdminAction, add_spare_node};
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::market_data::MarketDataPlan;
use crate::network::{HostIndex, Service, get_address};
use crate::plan::{NodePlan, Plan};
use crate::random::{MICROSECOND, MILLISECOND, Random, SECOND};
use crate::runner::run_simulation;
use crate::simulation::{Simulation, Verdict};
use lotus_node::Node;
use lotus_types::Symbol;

/// The first three nodes only match, so that no fault of a gateway causes an election.
const FIRST_GATEWAY: HostIndex = 3;
const SESSION_COUNT: usize = 320;
const REQUEST_INTERVAL: u64 = 500 * MICROSECOND;
const REQUESTS_PER_SECOND: usize = (SECOND / REQUEST_INTERVAL) as usize;
const MAX_LATENCY: u64 = 5 * MILLISECOND;

fn run_gateways(
    gateway_count: u16,
    adjust_plan: impl FnOnce(&mut Plan),
    script: impl FnOnce(&mut Simulation) -> Verdict,
) {
    let set_topology = |plan: &mut Plan| {
        let create_node =
            |id| NodePlan { zone: id % 3, is_matching: id < 3, is_gateway: id >= 3, drift_ppm: 0 };
        plan.nodes = (0..3 + gateway_count).map(create_node).collect();
        (plan.partition_count, plan.probe_symbols) = (2, Symbol::list_probes(2));
        plan.set_typical_timing(400 * MICROSECOND);
        (plan.member_count, plan.subscriber_count) = (SESSION_COUNT, 1);
        adjust_plan(plan);
    };
    let result = run_simulation(0, set_topology, |simulation, _| {
        simulation.wait_until_healthy()?;
        // The gateways refused logins while they started.
        for index in 0..simulation.plan.member_count {
            simulation.restart_member(index, index);
        }
        simulation.run_for(SECOND)?;
        assert_eq!(count_misses(simulation, 200 * MILLISECOND)?, 0, "before the script");
        script(simulation)?;
        simulation.check_history()
    });
    assert_eq!(result.violations, [""; 0]);
}

/// Sends orders from random sessions for `duration`. Returns how many were not acknowledged in time.
fn count_misses(simulation: &mut Simulation, duration: u64) -> Result<usize, Vec<String>> {
    let (mut random, request_count) = (Random::new(simulation.now), duration / REQUEST_INTERVAL);
    simulation.members.iter_mut().for_each(|member| member.latencies.clear());
    for _ in 0..request_count {
        simulation.send_random_order(&mut random);
        simulation.run_for(REQUEST_INTERVAL)?;
    }
    simulation.run_for(MAX_LATENCY)?;
    let latencies = simulation.members.iter().flat_map(|member| &member.latencies);
    Ok(request_count as usize - latencies.filter(|&&latency| latency <= MAX_LATENCY).count())
}

fn count_sessions(simulation: &Simulation, node: HostIndex) -> usize {
    let members = simulation.members[..simulation.plan.member_count].iter();
    let address = get_address(node, Service::Order);
    members.filter(|member| member.get_gateway().ip() == address.ip()).count()
}

/// Makes each of the 16 nodes a gateway and the leader of one partition.
fn combine_roles(plan: &mut Plan) {
    plan.set_uniform_nodes(16);
}

fn check_faults(nodes: &[HostIndex], has_leaders: bool, max_missed_percent: f64) {
    for fault_index in 0..3 {
        run_gateways(
            if has_leaders { 13 } else { 16 },
            if has_leaders { combine_roles } else { |_: &mut Plan| {} },
            |simulation| {
                let others = Vec::from_iter(
                    (0..simulation.plan.get_host_count()).filter(|host| !nodes.contains(host)),
                );
                let fault = match fault_index {
                    0 => Fault::Pause { nodes: nodes.to_vec() },
                    1 => Fault::Cut { links: list_two_way_links(nodes, &others) },
                    _ => create_kill(nodes),
                };
                simulation.start_fault(&fault);
                let miss_counts =
                    [count_misses(simulation, SECOND)?, count_misses(simulation, SECOND)?];
                simulation.end_fault(&fault);

                let missed_percent = 100.0 * miss_counts[0] as f64 / REQUESTS_PER_SECOND as f64;
                println!("fault {fault_index} of {nodes:?}: {miss_counts:?} misses");
                assert!(missed_percent < max_missed_percent && miss_counts[1] == 0);
                Ok(())
            },
        );
    }
}

#[test]
fn misses_under_half_a_percent_of_one_second_when_one_of_sixteen_gateways_fails() {
    check_faults(&[FIRST_GATEWAY], false, 0.5);
}

#[test]
fn misses_under_two_percent_of_one_second_when_the_gateways_of_a_zone_fail() {
    check_faults(&Vec::from_iter((FIRST_GATEWAY..FIRST_GATEWAY + 16).step_by(3)), false, 2.0);
}

#[test]
fn misses_under_one_percent_of_one_second_when_one_of_sixteen_nodes_fails() {
    check_faults(&[3], true, 1.0);
}

#[test]
fn misses_under_three_percent_of_one_second_when_a_zone_fails() {
    check_faults(&Vec::from_iter((0..16).step_by(3)), true, 3.0);
}

/// Delays every link between nodes by a random time in `delays_us`, which changes every 50 ms.
/// Returns how often a session changed its gateway.
fn run_on_slow_network(
    simulation: &mut Simulation,
    delays_us: std::ops::Range<u64>,
    duration: u64,
) -> Result<usize, Vec<String>> {
    let nodes = Vec::from_iter(0..simulation.nodes.len());
    let list_gateways = |simulation: &Simulation| {
        Vec::from_iter(
            simulation.members[..SESSION_COUNT].iter().map(|member| member.get_gateway()),
        )
    };
    let (mut random, mut move_count) = (Random::new(simulation.now), 0);
    for _ in 0..duration / (50 * MILLISECOND) {
        let faults = Vec::from_iter(nodes.iter().map(|&node| {
            let delay_us = delays_us.start + random.draw_index(delays_us.clone().count()) as u64;
            let others = Vec::from_iter(nodes.iter().copied().filter(|&other| other != node));
            Fault::Delay { links: list_links(&[node], &others), delay: delay_us * MICROSECOND }
        }));
        let previous = list_gateways(simulation);
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        count_misses(simulation, 50 * MILLISECOND - MAX_LATENCY)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        let pairs = previous.into_iter().zip(list_gateways(simulation));
        move_count += pairs.filter(|(previous, current)| previous != current).count();
    }
    Ok(move_count)
}

#[test]
fn names_the_deadline_and_keeps_leaders_and_sessions_on_a_network_that_is_too_slow() {
    let list_statuses = |simulation: &Simulation| {
        Vec::from_iter(simulation.nodes.iter().map(|node| node.get_status().unwrap()))
    };
    let sum_terms = |simulation: &Simulation| -> u64 {
        let partitions = list_statuses(simulation).into_iter().flat_map(|status| status.partitions);
        partitions.map(|partition| partition.replica.term).sum()
    };
    let count_warnings = |simulation: &Simulation| {
        let statuses = list_statuses(simulation).into_iter();
        let warnings = statuses.filter_map(|status| status.membership.deadline_warning);
        warnings.filter(|warning| warning.to_string().contains("order_deadline=5ms")).count()
    };
    run_gateways(13, combine_roles, |simulation| {
        let term_sum = sum_terms(simulation);
        // Round trips take a third of the deadline, then around half, and then more than all of it.
        assert_eq!(run_on_slow_network(simulation, 800..900, SECOND)?, 0);
        assert_eq!(run_on_slow_network(simulation, 700..2500, SECOND)?, 0);
        run_on_slow_network(simulation, 5000..7000, SECOND)?;
        assert_eq!(run_on_slow_network(simulation, 5000..7000, 3 * SECOND)?, 0);

        assert_eq!((sum_terms(simulation), count_warnings(simulation)), (term_sum, 16));
        simulation.run_for(5 * SECOND)?;
        assert_eq!(count_warnings(simulation), 0);
        Ok(())
    });
}

#[test]
fn leaves_a_gateway_whose_links_are_slow_within_100_ms() {
    run_gateways(
        4,
        |_| {},
        |simulation| {
            let links = list_two_way_links(&[FIRST_GATEWAY], &[0, 1, 2]);
            let fault = Fault::Delay { links, delay: 10 * MILLISECOND };
            simulation.start_fault(&fault);
            assert!(count_misses(simulation, 100 * MILLISECOND)? > 0);
            assert_eq!(count_misses(simulation, SECOND)?, 0);
            simulation.end_fault(&fault);
            Ok(())
        },
    );
}

#[test]
fn keeps_the_sessions_in_place_while_every_gateway_stalls() {
    run_gateways(
        4,
        |_| {},
        |simulation| {
            let list_gateways = |simulation: &Simulation| {
                Vec::from_iter(simulation.members.iter().map(crate::client::Member::get_gateway))
            };
            let expected = list_gateways(simulation);
            let stall = Fault::Pause { nodes: (0..simulation.nodes.len()).collect() };
            simulation.start_fault(&stall);
            assert!(count_misses(simulation, 100 * MILLISECOND)? > 0);
            simulation.end_fault(&stall);
            simulation.run_for(300 * MILLISECOND)?;
            assert!(list_gateways(simulation) == expected);
            Ok(())
        },
    );
}

#[test]
fn misses_nothing_in_a_rolling_restart_and_returns_the_sessions_gradually() {
    // Two sessions always have a request in flight.
    for member_count in [2, 60] {
        run_gateways(
            3,
            |plan| plan.member_count = member_count,
            |simulation| {
                let expected_count = count_sessions(simulation, FIRST_GATEWAY);
                for node in (FIRST_GATEWAY..FIRST_GATEWAY + 3).rev() {
                    simulation.nodes[node].access_venue(simulation.now, Node::prepare_to_stop);
                    simulation.network.wake_host(node, simulation.now);
                    assert_eq!(
                        count_misses(simulation, 100 * MILLISECOND)?,
                        0,
                        "node {node} stops"
                    );
                    assert_eq!(count_sessions(simulation, node), 0);
                    restart_nodes(simulation, &[node], None);
                    assert_eq!(
                        count_misses(simulation, 500 * MILLISECOND)?,
                        0,
                        "node {node} starts"
                    );
                }
                simulation.run_for(8 * SECOND)?;
                assert_eq!(count_misses(simulation, SECOND)?, 0, "sessions return");
                let returned_count = count_sessions(simulation, FIRST_GATEWAY);
                assert!(member_count == 2 || (1..expected_count).contains(&returned_count));
                simulation.run_for(6 * SECOND)?;
                assert_eq!(count_sessions(simulation, FIRST_GATEWAY), expected_count);
                Ok(())
            },
        );
    }
}

#[test]
fn gives_a_fix_session_every_outcome_before_a_planned_logout() {
    let use_fix = |plan: &mut Plan| (plan.member_count, plan.fix_garble_percent) = (1, Some(0));
    run_gateways(3, use_fix, |simulation| {
        let gateway =
            (FIRST_GATEWAY..FIRST_GATEWAY + 3).find(|&node| count_sessions(simulation, node) == 1);
        let gateway = gateway.expect("the session is logged on");
        simulation.access_member(0, |member, context| member.send_burst(10, context));
        simulation.run_for(100 * MICROSECOND)?;
        simulation.nodes[gateway].access_venue(simulation.now, Node::prepare_to_stop);
        simulation.network.wake_host(gateway, simulation.now);
        assert!(simulation.members[0].get_outstanding_count() > 0);
        simulation.poll_until(20 * MILLISECOND, 10 * MICROSECOND, |simulation| {
            let has_moved = count_sessions(simulation, gateway) == 0;
            has_moved.then_some(()).ok_or("the session has not moved".to_owned())
        })?;
        assert_eq!(simulation.members[0].get_outstanding_count(), 0);
        restart_nodes(simulation, &[gateway], None);
        Ok(())
    });
}

#[test]
fn refuses_a_busy_fix_session_for_only_one_commit_before_a_planned_logout() {
    const INTERVAL: u64 = 100 * MICROSECOND;
    let use_fix = |plan: &mut Plan| (plan.member_count, plan.fix_garble_percent) = (1, Some(0));
    run_gateways(3, use_fix, |simulation| {
        let (mut random, mut order_count) = (Random::new(0), 0);
        simulation.members[0].latencies.clear();
        while count_sessions(simulation, FIRST_GATEWAY) == 1 {
            if order_count == 100 {
                simulation.nodes[FIRST_GATEWAY].access_venue(simulation.now, Node::prepare_to_stop);
                simulation.network.wake_host(FIRST_GATEWAY, simulation.now);
            }
            simulation.send_random_order(&mut random);
            simulation.run_for(INTERVAL)?;
            order_count += 1;
        }

        let miss_count = order_count - simulation.members[0].latencies.len() as u64;
        assert!(miss_count * INTERVAL <= 2 * MILLISECOND, "{miss_count} orders were not accepted");
        restart_nodes(simulation, &[FIRST_GATEWAY], None);
        Ok(())
    });
}

#[test]
fn accepts_a_login_at_a_gateway_whose_clock_is_two_days_slow() {
    let use_native = |plan: &mut Plan| (plan.member_count, plan.fix_garble_percent) = (1, None);
    run_gateways(1, use_native, |simulation| {
        let offset = -2 * 86_400 * SECOND as i64;
        simulation.start_fault(&Fault::StepClock { node: FIRST_GATEWAY, offset });

        simulation.access_member(0, |member, context| member.reconnect(true, context));
        simulation.run_for(SECOND)?;

        assert_eq!(count_misses(simulation, 20 * MILLISECOND)?, 0);
        Ok(())
    });
}

#[test]
fn follows_the_venue_to_nodes_that_sessions_and_itch_subscribers_were_never_given() {
    let add_spare_nodes = |plan: &mut Plan| {
        plan.member_count = 30;
        plan.market_data = Some(MarketDataPlan { faults: Default::default(), seed: 0 });
        plan.nodes.iter_mut().for_each(|node| node.is_gateway = true);
        (0..6).for_each(|index| add_spare_node(plan, index % 3));
    };
    run_gateways(0, add_spare_nodes, |simulation| {
        (0..6).for_each(|_| _ = simulation.start_admin_action(0, AdminAction::Join));
        simulation.complete_administration()?;
        (0..3).for_each(|node| _ = simulation.start_admin_action(3, AdminAction::Remove(node)));
        simulation.complete_administration()?;
        simulation.wait_until_healthy()?;
        assert_eq!(count_misses(simulation, 200 * MILLISECOND)?, 0);
        assert!((3..9).all(|node| count_sessions(simulation, node) < 15));
        Ok(())
    });
}
