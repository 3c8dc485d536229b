//! Scripted failures of FIX sessions.

use super::scenarios::{
    GATEWAY, PARTITION, ROUND_TRIP, create_order, find_violations, get_status, run_fault,
};
use crate::fault::Fault;
use crate::plan::{NodePlan, Plan};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::Simulation;
use lotus_options::VenueOptions;
use lotus_types::{Action, OrderId, Price, Quantity, ReportKind, Side, Symbol};

/// Makes member 0 use FIX, with only scripted damage and no refusals caused by small windows.
fn enable_scripted_fix(plan: &mut Plan) {
    (plan.fix_garble_percent, plan.network.split_percent) = (Some(0), 0);
    plan.network.window_size = 1 << 20;
    plan.venue = VenueOptions::default();
}

/// Sends `actions` for the first instrument from member 0, in one write.
fn send_actions(simulation: &mut Simulation, actions: &[Action]) {
    let symbol = simulation.plan.instruments[0].symbol;
    simulation.access_member(0, |member, context| {
        for &action in actions {
            member.send_request(symbol, action, context);
        }
    });
}

#[test]
fn cancels_an_order_whose_resent_replace_was_refused_for_an_unknown_arrival_time() {
    (0..8).for_each(check_cancel_after_refused_resend);
}

fn check_cancel_after_refused_resend(seed: u64) {
    let violations = find_violations(seed, enable_scripted_fix, |simulation, _| {
        let (side, price, quantity) = (Side::Buy, Price(50), Quantity(20));
        let (order_id, new_order_id) = (OrderId(1), OrderId(4));
        // A healthy cluster may not have answered the `Logon` yet.
        let check_login = |simulation: &mut Simulation| {
            simulation.members[0].is_logged_in().then_some(()).ok_or("no login".to_owned())
        };
        simulation.wait_until(SECOND, check_login)?;
        send_actions(simulation, &[create_order(1, side, 10)]);
        simulation.run_for(ROUND_TRIP)?;
        // Order 3 ends the gap, so the gateway first learns of the replace from the resend.
        simulation.members[0].garble_messages(&["11=2", "11=4"]);
        let replace = Action::Replace { order_id, new_order_id, side, price, quantity };
        send_actions(simulation, &[create_order(2, side, 10), create_order(3, side, 10), replace]);
        simulation.run_for(ROUND_TRIP)?;
        send_actions(simulation, &[Action::Cancel { order_id: new_order_id, side }]);
        simulation.run_for(ROUND_TRIP)?;

        let outcome = simulation.members[0].reports.last().unwrap().kind;
        assert!(
            matches!(outcome, ReportKind::Canceled { order_id: OrderId(1), .. }),
            "{outcome:?}"
        );
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn delivers_reports_in_order_when_a_gap_exceeds_the_resend_limit() {
    let violations = find_violations(0, enable_scripted_fix, |simulation, _| {
        // The member queues the messages after report 2, and repeats its ResendRequest after 1 s.
        simulation.members[0].garble_messages(&["17=0-2-0", "35=2"]);
        for order_id in 1..=1200 {
            send_actions(simulation, &[create_order(order_id, Side::Buy, 10)]);
            if order_id == 20 {
                // The expired order puts a refusal between the queued reports.
                run_fault(simulation, &Fault::Pause { nodes: vec![GATEWAY] }, ROUND_TRIP)?;
            }
            simulation.run_for(MILLISECOND / 2)?;
        }
        assert_eq!(simulation.members[0].reports.len(), 1);
        simulation.run_for(2 * SECOND)?;

        let report_count = simulation.members[0].reports.len();
        assert!((1100..1200).contains(&report_count), "report_count is {report_count}");
        assert!(simulation.members[0].is_idle());
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn logs_on_while_a_partition_that_holds_its_checkpoint_is_unavailable() {
    let set_topology = |plan: &mut Plan| {
        let create_node = |index: u16| NodePlan {
            zone: index % 3,
            is_matching: index < 9,
            is_gateway: index == 9,
            drift_ppm: 0,
        };
        plan.nodes = (0..10).map(create_node).collect();
        (plan.partition_count, plan.probe_symbols) = (3, Symbol::list_probes(3));
        plan.fix_garble_percent = Some(0);
    };
    let violations = find_violations(0, set_topology, |simulation, roles| {
        let fault = Fault::Pause { nodes: vec![roles.leader, roles.successor] };
        simulation.start_fault(&fault);
        simulation.access_member(0, |member, context| member.reconnect(false, context));
        simulation.run_for(SECOND)?;
        let (symbol, order) = (simulation.plan.probe_symbols[1], lotus_types::PROBE_ORDER);
        simulation.access_member(0, |member, context| member.send_request(symbol, order, context));
        simulation.run_for(SECOND)?;

        assert!(!get_status(simulation, roles.third).is_serving, "{PARTITION} has a leader");
        assert_eq!(simulation.members[0].reports.len(), 2, "the probe is accepted and canceled");
        simulation.end_fault(&fault);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn delivers_a_long_backlog_to_a_member_that_loses_part_of_every_resend() {
    let enable_garbling = |plan: &mut Plan| {
        enable_scripted_fix(plan);
        (plan.fix_garble_percent, plan.network.window_size) = (Some(10), 4096);
    };
    for seed in 0..3 {
        let violations = find_violations(seed, enable_garbling, |simulation, _| {
            for order_id in 1..=1500 {
                send_actions(simulation, &[create_order(order_id, Side::Buy, 10)]);
                simulation.run_for(MILLISECOND)?;
            }
            simulation.run_for(2 * SECOND)?;
            send_actions(simulation, &[create_order(1501, Side::Sell, 15_000)]);
            simulation.run_for(10 * SECOND)?;

            let report_count = simulation.members[0].reports.len();
            assert!(report_count > 4000, "report_count is {report_count} with seed {seed}");
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn names_a_long_symbol_that_the_gateway_has_never_seen() {
    let (name, symbol) = ("LISTED-JUST-NOW", "LISTED-JUST-NOW".parse().unwrap());
    let list_long_name = |plan: &mut Plan| {
        enable_scripted_fix(plan);
        plan.instruments[0].symbol = symbol;
    };
    let violations = find_violations(0, list_long_name, |simulation, _| {
        simulation.wait_until(SECOND, |simulation| {
            simulation.members[0].is_logged_in().then_some(()).ok_or("no login".to_owned())
        })?;
        send_actions(simulation, &[create_order(1, Side::Buy, 10)]);
        simulation.run_for(ROUND_TRIP)?;
        simulation.members[0].take_transcript();
        simulation.nodes[GATEWAY].hidden_key = Some(symbol);

        simulation.access_member(1, |member, context| {
            member.send_request(symbol, create_order(1, Side::Sell, 10), context)
        });
        simulation.run_for(2 * ROUND_TRIP)?;

        let transcript = simulation.members[0].take_transcript();
        for field in ["|150=F|".to_owned(), format!("|55={name}|"), format!("|37={name}-1|")] {
            assert!(transcript.contains(&field), "{field} is not in {transcript}");
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}
