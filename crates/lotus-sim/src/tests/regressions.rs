//! Defects that random seeds or reviews found, reduced to the faults that matter.
//! `journal/simulation.md` and `journal/independent-fault-check.md` describe them.

use super::scenarios::{
    GATEWAY, PARTITION, ROUND_TRIP, Roles, create_kill, create_order, find_violations, get_status,
    list_reports, run_fault, run_scenario, send_action,
};
use crate::clock::WALL_TIME_ORIGIN;
use crate::fault::{Fault, list_links, list_two_way_links};
use crate::network::{Service, get_address};
use crate::plan::{NodePlan, Plan, SECRET};
use crate::random::{MILLISECOND, SECOND};
use crate::runner::run_simulation;
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION, PartitionPosition};
use lotus_types::{
    Action, OrderId, Price, ProtectionAction, Quantity, RateLimits, ReportKind, Side,
};
use std::time::Duration;

#[test]
fn keeps_log_time_from_decreasing_when_the_leaders_clock_steps_back() {
    run_scenario(|simulation, roles| {
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.start_fault(&Fault::StepClock { node: roles.leader, offset: -(SECOND as i64) });
        send_action(simulation, create_order(2, Side::Buy, 10))?;
        assert_eq!(list_reports(simulation).len(), 2);
        Ok(())
    });
}

#[test]
fn moves_a_session_past_several_silent_gateways_within_a_second() {
    let adjust_plan = |plan: &mut Plan| {
        // Zone 0 has four of the six gateways.
        let create_node =
            |zone| NodePlan { zone, is_matching: true, is_gateway: true, drift_ppm: 0 };
        plan.nodes = [0, 0, 0, 0, 1, 2].map(create_node).into();
        // The longest that a seed draws. The client's response timeout grows with it.
        plan.venue.order_deadline = Duration::from_millis(100);
    };
    for seed in 0..8 {
        let result = run_simulation(seed, adjust_plan, |simulation, _| {
            simulation.wait_until_healthy()?;
            simulation.check_failover(&Fault::Pause { nodes: simulation.plan.list_zone_nodes(0) })
        });
        assert_eq!(result.violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn answers_an_attach_that_reaches_a_leader_which_has_paused_serving() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        // The third replica stays in Recovery, but reachable, so the gateway is never isolated.
        let kill = Fault::Stop { nodes: vec![third], is_power_loss: true, damage: None };
        let third_hang = Fault::HangDisk { node: third };
        simulation.start_fault(&kill);
        simulation.send_probe(PARTITION);
        simulation.run_for(ROUND_TRIP)?;
        simulation.start_fault(&third_hang);
        simulation.end_fault(&kill);
        simulation.run_for(100 * MILLISECOND)?;

        // The gateway's next fence reaches the successor, and needs the leader's disk to commit.
        let hang = Fault::HangDisk { node: leader };
        simulation.start_fault(&hang);
        run_fault(simulation, &Fault::Reset { host: GATEWAY, percent: 100 }, 80 * MILLISECOND)?;
        simulation.send_probe(PARTITION);
        let before = get_status(simulation, leader);
        assert!(before.is_serving && before.commit_index < before.last_index, "{before:?}");

        // It commits while the leader suspects the successor, which then returns in the same term.
        let pause = Fault::Pause { nodes: vec![successor] };
        simulation.start_fault(&pause);
        let deadline = simulation.now + 5 * SECOND;
        while get_status(simulation, leader).is_serving {
            assert!(simulation.now < deadline, "the leader still serves");
            simulation.run_for(MILLISECOND)?;
        }
        simulation.end_fault(&hang);
        simulation.run_for(10 * MILLISECOND)?;
        let status = get_status(simulation, leader);
        assert!(!status.is_serving && status.commit_index == before.last_index, "{status:?}");
        simulation.end_fault(&pause);
        simulation.end_fault(&third_hang);
        simulation.wait_until_healthy()?;
        assert_eq!(get_status(simulation, leader).term, before.term);
        Ok(())
    });
}

#[test]
fn does_not_resend_an_order_whose_cancel_was_rejected_while_its_refusal_was_lost() {
    let adjust_plan = |plan: &mut Plan| {
        // The second order overloads the leader only if it arrives together with the first.
        plan.network.split_percent = 0;
        (plan.venue.mailbox_capacity, plan.venue.commit_window) = (2, 1);
        (plan.venue.firm_window, plan.venue.order_deadline) = (64, Duration::from_millis(500));
    };
    for seed in 0..4 {
        let violations = find_violations(seed, adjust_plan, |simulation, roles| {
            // The leader refuses the second order as overloaded, and the gateway does not hear it.
            let cut = Fault::Cut { links: list_links(&[roles.leader], &[GATEWAY]) };
            simulation.start_fault(&cut);
            let symbol = simulation.plan.instruments[0].symbol;
            simulation.access_member(simulation.plan.member_count, |member, context| {
                for order_id in 1..=2 {
                    member.send_request(symbol, create_order(order_id, Side::Buy, 10), context);
                }
            });
            send_action(simulation, Action::Cancel { order_id: OrderId(2), side: Side::Buy })?;
            run_fault(simulation, &create_kill(&[roles.leader]), SECOND)?;
            simulation.end_fault(&cut);

            let mut reports = list_reports(simulation);
            reports.retain(|report| {
                matches!(
                    report,
                    ReportKind::Accepted { order_id: OrderId(2), .. } | ReportKind::Rejected { .. }
                )
            });
            assert!(matches!(reports[..], [ReportKind::Rejected { .. }]), "{reports:?}");
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn logs_out_a_superseded_connection_whose_notice_was_lost_in_a_failover() {
    let adjust_plan = |plan: &mut Plan| {
        plan.nodes.push(NodePlan { zone: 4, is_matching: false, is_gateway: true, drift_ppm: 0 });
    };
    for seed in 0..4 {
        let violations = find_violations(seed, adjust_plan, |simulation, roles| {
            let member_index = simulation.plan.member_count;
            let mut gateways = [GATEWAY, GATEWAY + 1];
            let address = simulation.members[member_index].get_gateway();
            gateways.sort_by_key(|&node| get_address(node, Service::Order) != address);
            let cut = Fault::Cut { links: list_links(&[roles.leader], &gateways[..1]) };
            simulation.start_fault(&cut);

            // Another program logs in as the same session at the other gateway.
            let mut login = Vec::new();
            let position = PartitionPosition {
                partition: PARTITION,
                last_report_number: 0,
                is_urgent: true,
                generation_id: Default::default(),
            };
            ClientMessage::Login {
                protocol_version: PROTOCOL_VERSION,
                session: simulation.members[member_index].get_session(),
                secret: SECRET,
                login_epoch: (WALL_TIME_ORIGIN + 3600 * SECOND) / 1000,
                cancel_on_disconnect: true,
                is_auxiliary: false,
                skips_replay: false,
                site_token: Default::default(),
                disconnect_grace_period_ms: 0,
                next_request_id: None,
                partitions: vec![position],
            }
            .encode(&mut login);
            let (host, now) = (simulation.plan.get_member_host(member_index), simulation.now);
            let address = get_address(gateways[1], Service::Order);
            let endpoint = simulation.network.connect(host, address, now);
            simulation.network.send(endpoint, &login, now);
            simulation.network.close(endpoint, now);
            simulation.run_for(ROUND_TRIP)?;

            simulation.start_fault(&create_kill(&[roles.leader]));
            simulation.run_for(SECOND)?;
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            simulation.run_for(5 * SECOND)?;
            Err(vec!["the old connection is still logged in".to_owned()])
        });
        // A simulated member expects to be its session's only client, and reports the logout.
        let is_superseded = |violation: &String| violation.contains("reason: Superseded");
        assert!(violations.iter().any(is_superseded), "seed {seed}: {violations:?}");
    }
}

#[test]
fn does_not_resend_a_replace_whose_cancel_succeeded_while_its_refusal_was_lost() {
    let adjust_plan = |plan: &mut Plan| {
        plan.venue.order_deadline = Duration::from_secs(1);
        (plan.venue.mailbox_capacity, plan.venue.firm_window) = (2, 4096);
        plan.network.split_percent = 0;
    };
    for seed in 0..4 {
        let violations = find_violations(seed, adjust_plan, |simulation, Roles { leader, .. }| {
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            let cut = Fault::Cut { links: list_links(&[leader], &[GATEWAY]) };
            simulation.start_fault(&cut);
            // Order 2 fills the mailbox, so the replace is refused and the cancel removes order 1.
            let (side, price, quantity) = (Side::Buy, Price(50), Quantity(20));
            let (order_id, new_order_id) = (OrderId(1), OrderId(3));
            let replace = Action::Replace { order_id, new_order_id, side, price, quantity };
            let cancel = Action::Cancel { order_id: new_order_id, side };
            let symbol = simulation.plan.instruments[0].symbol;
            simulation.access_member(simulation.plan.member_count, |member, context| {
                for action in [create_order(2, side, 10), replace, cancel] {
                    member.send_request(symbol, action, context);
                }
            });
            simulation.run_for(ROUND_TRIP)?;
            run_fault(simulation, &create_kill(&[leader]), SECOND)?;
            simulation.end_fault(&cut);

            let reports = list_reports(simulation);
            assert!(
                matches!(reports[1..], [ReportKind::Canceled { .. }, ReportKind::Accepted { .. }]),
                "{reports:?}"
            );
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn starts_the_tolerated_fault_only_after_a_slow_failed_write_has_stopped_its_node() {
    run_scenario(|simulation, Roles { leader, successor, .. }| {
        let slow_disk = Fault::SlowDisk { node: successor, delay: 90 * MILLISECOND };
        simulation.start_fault(&slow_disk);
        simulation.send_probe(PARTITION);
        run_fault(
            simulation,
            &Fault::FailDisk { node: successor, operation_count: 0 },
            ROUND_TRIP,
        )?;
        simulation.end_fault(&slow_disk);
        assert!(simulation.nodes[successor].has_failed_disk());

        simulation.wait_until_healthy()?;
        let kill = create_kill(&[leader]);
        simulation.check_failover(&kill)?;
        simulation.end_fault(&kill);
        Ok(())
    });
}

#[test]
fn journals_a_request_once_when_its_batch_is_flushed_after_the_link_has_closed() {
    let adjust_plan = |plan: &mut Plan| {
        (plan.venue.order_deadline, plan.network.split_percent) = (Duration::from_secs(2), 0);
    };
    let mut accepted_count = 0;
    for seed in 0..16 {
        let violations = find_violations(seed, adjust_plan, |simulation, roles| {
            let Roles { leader, successor, .. } = roles;
            let cut = Fault::Cut { links: list_links(&[GATEWAY], &[leader]) };
            let links = list_links(&[successor, roles.third], &[GATEWAY]);
            let delay = Fault::Delay { links, delay: ROUND_TRIP };
            simulation.start_fault(&cut);
            simulation.start_fault(&delay);
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            simulation.start_fault(&create_kill(&[leader]));
            simulation.end_fault(&cut);
            let deadline = simulation.now + 5 * SECOND;
            while !get_status(simulation, successor).is_serving {
                assert!(simulation.now < deadline, "the successor does not serve");
                simulation.run_for(MILLISECOND)?;
            }
            simulation.run_for(ROUND_TRIP * 3 / 2)?;

            // In one turn the gateway reads the answer to its fence, adds the order to a batch,
            // and reads the end of the successor's connection.
            let pause = Fault::Pause { nodes: vec![GATEWAY] };
            simulation.start_fault(&pause);
            simulation.end_fault(&delay);
            simulation.run_for(ROUND_TRIP)?;
            run_fault(simulation, &create_kill(&[successor]), 5 * MILLISECOND)?;
            assert_eq!(list_reports(simulation), []);
            simulation.end_fault(&pause);
            simulation.end_fault(&create_kill(&[leader]));
            simulation.run_for(2 * SECOND)?;

            // With two nodes down, the gateway may end the connection, which voids the order.
            let reports = list_reports(simulation);
            assert!(matches!(reports[..], [] | [ReportKind::Accepted { .. }]), "{reports:?}");
            accepted_count += reports.len();
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
    assert!(accepted_count > 0, "no seed sent the order again");
}

/// Returns a delay of 10 ms each way between `node` and each of `others`, which causes no suspicion.
fn create_slow_links(node: usize, others: &[usize]) -> Fault {
    Fault::Delay { links: list_two_way_links(&[node], others), delay: 10 * MILLISECOND }
}

#[test]
fn moves_leadership_off_a_node_whose_links_are_slower_than_the_deadline() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        let delay = create_slow_links(leader, &[successor, third, GATEWAY]);
        simulation.start_fault(&delay);
        simulation.run_for(SECOND - ROUND_TRIP)?;
        let term = get_status(simulation, successor).term;

        for order_id in 1..=15 {
            send_action(simulation, create_order(order_id, Side::Buy, 10))?;
            assert_eq!(list_reports(simulation).len() as u64, order_id);
            simulation.run_for(SECOND)?;
        }

        assert_eq!(get_status(simulation, successor).term, term);
        simulation.end_fault(&delay);
        simulation.run_for(15 * SECOND)?;
        assert_eq!(simulation.find_leader(PARTITION), Some(leader));
        Ok(())
    });
}

#[test]
fn keeps_its_leader_while_one_link_or_every_link_is_slow() {
    run_scenario(|simulation, Roles { leader, successor, third }| {
        let term = get_status(simulation, leader).term;
        run_fault(simulation, &create_slow_links(leader, &[third]), 3 * SECOND)?;
        simulation.run_for(SECOND)?;
        let delays = [
            create_slow_links(leader, &[successor, third]),
            create_slow_links(successor, &[third]),
        ];
        delays.iter().for_each(|delay| simulation.start_fault(delay));
        simulation.run_for(10 * SECOND)?;
        delays.iter().for_each(|delay| simulation.end_fault(delay));
        simulation.run_for(3 * SECOND)?;

        assert_eq!(get_status(simulation, leader).term, term);
        Ok(())
    });
}

#[test]
fn admits_a_cancel_behind_status_requests_that_exceed_each_limit() {
    for limits in [(4, 4096, 4096), (4096, 4, 4096), (4096, 4096, 4)] {
        let adjust_plan = |plan: &mut Plan| {
            (plan.venue.firm_window, plan.venue.mailbox_capacity, plan.venue.commit_window) =
                limits;
            (plan.protection.rate_limits, plan.network.split_percent) = (RateLimits::default(), 0);
        };
        let violations = find_violations(0, adjust_plan, |simulation, _| {
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            let (symbol, order_id) = (simulation.plan.instruments[0].symbol, OrderId(1));
            let status = Action::Protection(ProtectionAction::OrderStatus { order_id });
            let cancel = Action::Cancel { order_id, side: Side::Buy };
            simulation.access_member(simulation.plan.member_count, |member, context| {
                for action in std::iter::repeat_n(status, 50).chain([cancel]) {
                    member.send_request(symbol, action, context);
                }
            });
            simulation.run_for(ROUND_TRIP)?;

            match list_reports(simulation)[..] {
                [.., ReportKind::OrderStatus { .. }, ReportKind::Canceled { .. }] => Ok(()),
                ref reports => Err(vec![format!("the last report is {:?}", reports.last())]),
            }
        });
        assert_eq!(violations, Vec::<String>::new(), "limits {limits:?}");
    }
}

/// An unsupported request, a `ResendRequest` and a cancel follow each other within 1 ms.
#[test]
fn computes_the_fix_request_ids_of_the_venue_after_an_unsupported_request() {
    let violations = crate::runner::simulate_cluster(81_010_492, false).violations;
    assert_eq!(violations, Vec::<String>::new());
}

/// The answer to a resent request names expired reports that the session has already received.
#[test]
fn refuses_a_resent_fix_request_after_the_expiry_of_received_reports() {
    for seed in [21158, 1175, 2675] {
        let violations = crate::runner::simulate_cluster(seed, false).violations;
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}
