//! Leaders that stall, stutter or have slow links, as a member with a steady flow sees them.

use super::handover::set_typical_timing;
use super::scenarios::{
    GATEWAY, PARTITION, ROUND_TRIP, Roles, create_kill, create_order, find_violations, get_status,
    list_reports, send_action_and_wait, wait_for_quiet_links,
};
use crate::fault::{Fault, list_two_way_links};
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_frames::Upstream;
use lotus_ledger::encoding::Item;
use lotus_ledger::{Attach, Ledger};
use lotus_partition::LoginCheck;
use lotus_types::{GatewayId, LoginVersion, NodeId, ReportKind, SessionId, Side};

const ORDER_INTERVAL: u64 = 500 * MICROSECOND;
const DEADLINE: u64 = 5 * MILLISECOND;

/// Sends orders at a constant rate.
#[derive(Default)]
struct Flow {
    send_times: Vec<u64>,
    report_count: usize,
    last_timely_answer: Option<u64>,
    /// The longest time without an answer within the deadline.
    longest_gap: u64,
}

impl Flow {
    fn run_for(&mut self, simulation: &mut Simulation, milliseconds: u64) -> Verdict {
        let (symbol, index) = (simulation.plan.instruments[0].symbol, simulation.plan.member_count);
        for _ in 0..milliseconds * MILLISECOND / ORDER_INTERVAL {
            self.send_times.push(simulation.now);
            let order = create_order(self.send_times.len() as u64, Side::Buy, 10);
            simulation.access_member(index, |member, context| {
                member.send_request(symbol, order, context)
            });
            simulation.run_for(ORDER_INTERVAL)?;
            let (reports, now) = (&simulation.members[index].reports, simulation.now);
            self.longest_gap = self.longest_gap.max(now - self.last_timely_answer.unwrap_or(now));
            for report in &reports[std::mem::replace(&mut self.report_count, reports.len())..] {
                if let ReportKind::Accepted { order_id, .. } = report.kind
                    && report.symbol == symbol
                    && now - self.send_times[order_id.0 as usize - 1] <= DEADLINE
                {
                    self.last_timely_answer = Some(now);
                }
            }
        }
        Ok(())
    }

    fn run_with_fault(
        &mut self,
        simulation: &mut Simulation,
        fault: &Fault,
        milliseconds: u64,
    ) -> Verdict {
        simulation.start_fault(fault);
        self.run_for(simulation, milliseconds)?;
        simulation.end_fault(fault);
        Ok(())
    }
}

/// Asserts that no gap between timely answers exceeds `max_gap_ms` during `script`.
fn check_flow(
    adjust_plan: fn(&mut Plan),
    max_gap_ms: u64,
    script: impl Fn(&mut Simulation, &mut Flow, Roles) -> Verdict,
) {
    for seed in 0..6 {
        let violations = find_violations(seed, adjust_plan, |simulation, roles| {
            let mut flow = Flow::default();
            flow.run_for(simulation, 200 + seed * 3)?;
            assert!(list_reports(simulation).len() > 300, "seed {seed}");
            script(simulation, &mut flow, roles)?;
            let gap = flow.longest_gap;
            assert!(gap <= max_gap_ms * MILLISECOND, "seed {seed}: no timely answer for {gap} ns");
            Ok(())
        });
        assert_eq!(violations, [""; 0], "seed {seed}");
    }
}

#[test]
fn replaces_a_stalled_leader_within_12_ms_and_returns_without_a_flap_penalty() {
    check_flow(set_typical_timing, 12, |simulation, flow, Roles { leader, successor, .. }| {
        for _ in 0..2 {
            flow.run_with_fault(simulation, &Fault::Pause { nodes: vec![leader] }, 40)?;
            assert_eq!(simulation.find_leader(PARTITION), Some(successor));
            let commit_index = get_status(simulation, successor).commit_index;
            flow.run_for(simulation, 5)?;
            assert!(get_status(simulation, leader).applied_index >= commit_index);
            flow.run_for(simulation, 1295)?;
            assert_eq!(simulation.find_leader(PARTITION), Some(leader));
        }
        Ok(())
    });
}

#[test]
fn replaces_a_stuttering_leader_once() {
    check_flow(set_typical_timing, 25, |simulation, flow, Roles { leader, successor, .. }| {
        let term = get_status(simulation, successor).term;
        for _ in 0..40 {
            flow.run_with_fault(simulation, &Fault::Pause { nodes: vec![leader] }, 50)?;
            flow.run_for(simulation, 5)?;
        }
        assert_eq!(get_status(simulation, successor).term, term + 1);
        Ok(())
    });
}

#[test]
fn keeps_its_leader_when_the_flow_ends_or_every_node_stalls() {
    check_flow(set_typical_timing, 55, |simulation, flow, Roles { leader, .. }| {
        let term = get_status(simulation, leader).term;
        for _ in 0..5 {
            flow.run_with_fault(simulation, &Fault::Pause { nodes: vec![0, 1, 2, GATEWAY] }, 40)?;
            flow.run_for(simulation, 50)?;
        }
        simulation.run_for(500 * MILLISECOND)?;
        assert_eq!(get_status(simulation, leader).term, term);
        Ok(())
    });
}

#[test]
fn dates_an_outage_from_the_loss_of_the_quorum_and_not_from_the_step_down() {
    let violations = find_violations(0, set_typical_timing, |simulation, roles| {
        let cut =
            Fault::Cut { links: list_two_way_links(&[roles.leader, GATEWAY], &[roles.successor]) };
        let pause = Fault::Pause { nodes: vec![roles.third] };
        simulation.start_fault(&pause);
        simulation.run_for(300 * MILLISECOND)?;
        let start_time = simulation.now;
        // The orders lengthen the leader's log, so that only it can win the next election.
        Flow::default().run_with_fault(simulation, &cut, 250)?;
        assert_eq!(simulation.find_leader(PARTITION), None);
        let event = loop {
            simulation.run_for(MILLISECOND)?;
            let mut events = simulation.nodes[roles.leader].list_events();
            events.retain(|event| event.kind == "failover" && event.summary.contains("partition"));
            if let Some(event) = events.pop() {
                break event;
            }
            assert!(simulation.now - start_time < 990 * MILLISECOND, "no failover was recorded");
        };

        let expected_ms = ((simulation.now - start_time) / MILLISECOND) as f64;
        let (_, outage) = event.cause.split_once("had lost its quorum; outage ").unwrap();
        let actual_ms: f64 = outage.trim_end_matches("ms").parse().unwrap();
        // The last heartbeat precedes the cut by up to 15 ms.
        assert!((actual_ms - expected_ms).abs() < 20.0, "{actual_ms} ms, not {expected_ms} ms");
        simulation.end_fault(&pause);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn includes_its_own_pause_in_the_outage_that_a_resumed_node_reports() {
    let violations = find_violations(0, set_typical_timing, |simulation, roles| {
        let pauses = [roles.leader, roles.successor, roles.third]
            .map(|node| Fault::Pause { nodes: vec![node] });
        pauses.iter().for_each(|pause| simulation.start_fault(pause));
        simulation.run_for(3000 * MILLISECOND)?;
        pauses[1..].iter().for_each(|pause| simulation.end_fault(pause));
        simulation.run_for(990 * MILLISECOND)?;

        let leader = simulation.find_leader(PARTITION).unwrap();
        let events = simulation.nodes[leader].list_events();
        let event = events.iter().rfind(|event| event.summary.contains("leads partition")).unwrap();
        assert!(event.cause.contains("outage 3."), "{}", event.cause);
        assert!(event.cause.ends_with("s at most, as this node was paused"), "{}", event.cause);
        simulation.end_fault(&pauses[0]);
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

const SYNC_DELAY: u64 = 5 * MILLISECOND;

/// Sends an order, kills the leader and sends ten more during the election. `prepare` precedes that, and
/// returns a link to cut, which leaves the first order in doubt. Asserts that each is accepted once, in order and in time.
/// The second is sent `delay` after the kill, and is in doubt if it precedes the end of the link.
fn check_orders_across_an_election(
    (seed, delay): (u64, u64),
    prepare: fn(&mut Simulation, Roles) -> Option<(usize, usize)>,
    max_sync_count: u64,
) {
    check_election_with_threads((seed, delay, 1), prepare, max_sync_count);
    if seed % 2 == 1 {
        // Shard 0 writes the control group's vote before another shard's vote reaches the log.
        check_election_with_threads((seed, delay, 4), prepare, max_sync_count + 1);
    }
}

fn check_election_with_threads(
    (seed, delay, thread_count): (u64, u64, usize),
    prepare: fn(&mut Simulation, Roles) -> Option<(usize, usize)>,
    max_sync_count: u64,
) {
    let adjust_plan = |plan: &mut Plan| {
        plan.set_typical_timing(100 * MICROSECOND);
        plan.venue.order_deadline *= 100;
        plan.thread_counts = vec![thread_count];
    };
    let violations = find_violations(seed, adjust_plan, |simulation, roles| {
        let send_order = |simulation: &mut Simulation, order_id| {
            let symbol = simulation.plan.instruments[0].symbol;
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_request(symbol, create_order(order_id, Side::Buy, 10), context)
            });
            simulation.run_for(ORDER_INTERVAL)
        };
        // The writes of the cluster's start would each cost a sync.
        wait_for_quiet_links(simulation)?;
        let cut = Fault::Cut { links: Vec::from_iter(prepare(simulation, roles)) };
        simulation.start_fault(&cut);
        send_order(simulation, 1)?;
        simulation.run_for(DEADLINE)?;
        let create_slow_disk = |node| Fault::SlowDisk { node, delay: SYNC_DELAY };
        let faults = [
            create_slow_disk(roles.successor),
            create_slow_disk(roles.third),
            create_kill(&[roles.leader]),
        ];
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        let end_time = simulation.now + SYNC_DELAY * max_sync_count + SYNC_DELAY / 2;
        simulation.run_for(delay)?;
        (2..=11).try_for_each(|order_id| send_order(simulation, order_id))?;
        simulation.run_for(end_time - simulation.now)?;

        let get_order_id = |report| match report {
            ReportKind::Accepted { order_id, .. } => order_id.0,
            _ => panic!("unexpected {report:?}"),
        };
        let actual = Vec::from_iter(list_reports(simulation).into_iter().map(get_order_id));
        assert_eq!(actual, Vec::from_iter(1..=11), "seed {seed}: after {max_sync_count} syncs");
        faults.iter().chain([&cut]).for_each(|fault| simulation.end_fault(fault));
        Ok(())
    });
    assert_eq!(violations, [""; 0], "seed {seed}, delay {delay}, {thread_count} threads");
}

#[test]
fn delays_unsent_orders_by_two_syncs_in_an_election() {
    (0..20).for_each(|seed| {
        check_orders_across_an_election((seed, 100 * MICROSECOND), |_, _| None, 3)
    });
}

struct NoLogins;

impl LoginCheck for NoLogins {
    fn is_login_current(&self, _: SessionId, _: LoginVersion, _: &Ledger) -> bool {
        false
    }

    fn admit_login(&self, _: &Attach, _: LoginVersion, _: &Ledger) -> bool {
        false
    }
}

/// Gives the successor a fence, like one that has arrived just after an earlier hand-over.
fn send_stale_fence(simulation: &mut Simulation, roles: Roles) -> Option<(usize, usize)> {
    let (gateway, mut items) = (GatewayId::new(NodeId(GATEWAY as u16), 0), Vec::new());
    Upstream::Fence { received: None }.append_to(&mut items);
    simulation.nodes[roles.successor].access_partition(simulation.now, PARTITION, |node| {
        let applier = &node.find_partition(PARTITION).unwrap().applier;
        applier.call(|it, _| it.handle_frame(gateway, 1, &items, &NoLogins)).unwrap().unwrap();
    });
    None
}

#[test]
fn voids_no_order_by_a_fence_from_an_earlier_term() {
    for seed in [0, 2, 133] {
        check_election_with_threads((seed, 100 * MICROSECOND, 1), send_stale_fence, 3);
    }
}

#[test]
fn holds_unsent_orders_behind_one_that_is_in_doubt() {
    for delay in [0, 100 * MICROSECOND] {
        check_orders_across_an_election((0, delay), |_, roles| Some((GATEWAY, roles.leader)), 6);
        check_orders_across_an_election((0, delay), |_, roles| Some((roles.leader, GATEWAY)), 6);
    }
}

/// An order that wins the race is in doubt, and needs the fence's commit before its own. The control
/// group's election shares the log, and can cost a fifth sync (`journal/eager-failover.md`).
#[test]
fn accepts_an_order_that_races_the_end_of_the_leaders_link_once_and_in_order() {
    (0..60).for_each(|seed| check_orders_across_an_election((seed, 0), |_, _| None, 5));
}

fn create_delay(node: usize, milliseconds: u64) -> Fault {
    let others = Vec::from_iter((0..=GATEWAY).filter(|&other| other != node));
    Fault::Delay { links: list_two_way_links(&[node], &others), delay: milliseconds * MILLISECOND }
}

#[test]
fn moves_leadership_off_a_delayed_node() {
    let adjust_plan = |plan: &mut Plan| {
        set_typical_timing(plan);
        plan.replica.leader_return_delay /= 100;
    };
    for delay_ms in [3, 7, 10] {
        check_flow(adjust_plan, 100, |simulation, flow, Roles { leader, .. }| {
            flow.run_with_fault(simulation, &create_delay(leader, delay_ms), 1000)
        });
    }
}

#[test]
fn moves_sessions_off_a_delayed_gateway_only_if_another_is_faster() {
    let add_gateways = |plan: &mut Plan| {
        set_typical_timing(plan);
        plan.nodes.iter_mut().for_each(|node| node.is_gateway = true);
    };
    for (adjust_plan, is_move_expected) in
        [(add_gateways as fn(&mut Plan), true), (set_typical_timing, false)]
    {
        let violations = find_violations(0, adjust_plan, |simulation, _| {
            simulation.start_fault(&create_delay(GATEWAY, 10));
            simulation.run_for(100 * MILLISECOND)?;
            let status = simulation.nodes[GATEWAY].get_status().unwrap();
            assert_eq!(status.gateway.unwrap().session_count == 0, is_move_expected);
            assert_eq!(status.check_readiness().is_err(), is_move_expected);
            simulation.end_fault(&create_delay(GATEWAY, 10));
            Ok(())
        });
        assert_eq!(violations, [""; 0]);
    }
}

#[test]
fn stamps_no_order_with_the_time_of_an_entry_that_was_open_during_a_stall() {
    const STALL: u64 = 3 * MILLISECOND;
    let violations = find_violations(0, set_typical_timing, |simulation, Roles { leader, .. }| {
        // The command opens an entry, which the paused node cannot propose.
        simulation.nodes[leader].access_partition(simulation.now, PARTITION, |node| {
            let command = lotus_ledger::Command::SetRules(4);
            node.find_partition(PARTITION).unwrap().propose_commands(|_, _| [command]);
        });
        let pause = Fault::Pause { nodes: vec![leader] };
        simulation.start_fault(&pause);
        simulation.run_for(STALL)?;
        let send_time = crate::clock::WALL_TIME_ORIGIN + simulation.now;
        send_action_and_wait(simulation, create_order(1, Side::Buy, 10), MILLISECOND)?;

        simulation.end_fault(&pause);
        simulation.run_for(ROUND_TRIP)?;

        let report = simulation.members[simulation.plan.member_count].reports.last().unwrap();
        assert!(matches!(report.kind, ReportKind::Accepted { .. }), "{report:?}");
        assert!(report.timestamp.0 + MILLISECOND >= send_time, "{report:?} precedes {send_time}");
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}
