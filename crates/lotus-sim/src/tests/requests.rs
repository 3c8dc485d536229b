//! The order of one session's requests, the ids that a cancel may name, and the gateway's limits.

use super::logins::{
    BASE_REQUEST_ID, Connection, GATEWAYS, TARGET, check_messages, describe_messages, find_leader,
    run_script_with_options, run_script_with_plan,
};
use super::scenarios::{ROUND_TRIP, create_kill, create_order, run_fault};
use crate::fault::Fault;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_options::VenueOptions;
use lotus_protocol::{ClientMessage, ServerMessage};
use lotus_types::{
    Action, OrderId, Price, ProtectionAction, Quantity, RefuseReason, RejectReason, ReportKind,
    Request, RequestId, Side,
};
use std::time::Duration;

const SIDE: Side = Side::Sell;
const KILL_SWITCH: Action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });

fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: SIDE }
}

/// A `quantity` of 0 gets it rejected.
fn create_replace(order_id: u64, new_order_id: u64, quantity: u64) -> Action {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    Action::Replace {
        order_id,
        new_order_id,
        side: SIDE,
        price: Price(50),
        quantity: Quantity(quantity),
    }
}

pub(super) fn set_default_limits(venue: &mut VenueOptions) {
    *venue = VenueOptions { order_deadline: Duration::from_millis(100), ..VenueOptions::default() };
}

/// Runs `script` with a connection that has attached everywhere.
fn run_connected(
    adjust_options: fn(&mut VenueOptions),
    script: impl FnOnce(&mut Simulation, Connection) -> Verdict,
) {
    let violations = run_script_with_options(0, adjust_options, |simulation| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        script(simulation, connection)
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Asserts which orders `actions` cancel, both one at a time and in one write.
#[track_caller]
fn assert_canceled_ids(actions: &[Action], expected_ids: &[u64]) {
    for batch_length in [1, actions.len()] {
        run_connected(set_default_limits, |simulation, mut connection| {
            let (symbol, mut ids) = (simulation.plan.probe_symbols[0], Vec::new());
            for (first_id, batch) in (1..).zip(actions.chunks(batch_length)) {
                connection.send_requests(
                    simulation,
                    first_id,
                    batch.iter().map(|&action| (symbol, action)),
                );
                for message in connection.receive_messages(simulation, 2 * ROUND_TRIP)? {
                    if let ServerMessage::Report(report) = message
                        && let ReportKind::Canceled { order_id, .. } = report.kind
                    {
                        ids.push(order_id.0);
                    }
                }
            }
            assert_eq!(ids, expected_ids, "with batch_length {batch_length}");
            Ok(())
        });
    }
}

#[test]
fn cancels_the_order_of_a_failed_replace_whose_id_an_earlier_replace_duplicated() {
    let [first, second] = [1, 2].map(|id| create_order(id, SIDE, 10));
    let actions =
        [first, second, create_replace(1, 2, 10), create_replace(2, 3, 0), create_cancel(3)];
    assert_canceled_ids(&actions, &[2]);
}

#[test]
fn ends_the_alias_of_a_failed_replace_only_when_its_order_id_is_used_again_successfully() {
    let (order, replace) = (create_order(1, SIDE, 10), create_replace(1, 2, 0));
    assert_canceled_ids(&[order, replace, order, create_cancel(2)], &[1]);
    assert_canceled_ids(&[order, replace, create_replace(1, 3, 9), order, create_cancel(2)], &[]);
}

#[test]
fn refuses_the_cancel_of_a_replace_that_has_failed_on_an_earlier_connection() {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let [first, second] = [1, 5].map(|id| create_order(id, SIDE, 10));
        let actions = [first, second, create_replace(1, 2, 0), create_replace(5, 6, 9)];
        connection.send_requests(simulation, 1, actions.map(|action| (symbol, action)));
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;

        for order_id in [2, 6].map(OrderId) {
            connection.send_message(simulation, &ClientMessage::LostAlias { symbol, order_id });
        }
        let actions = [
            create_cancel(2),
            create_replace(2, 3, 9),
            create_cancel(3),
            create_cancel(6),
            create_cancel(9),
        ];
        connection.send_requests(simulation, 11, actions.map(|action| (symbol, action)));

        let messages = connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        assert_eq!(
            list_refusals(&messages),
            [11, 13].map(|id| (id, RefuseReason::AmbiguousOrderId))
        );
        assert_eq!(find_canceled_id(&messages), Some(6));
        Ok(())
    });
}

#[test]
fn refuses_a_restarted_clients_cancel_of_a_replace_that_the_same_node_has_refused() {
    cancel_refused_replace_after_restart(GATEWAYS[0], false);
}

#[test]
fn refuses_a_restarted_clients_cancel_of_a_replace_that_another_node_has_refused() {
    cancel_refused_replace_after_restart(GATEWAYS[1], false);
}

#[test]
fn refuses_a_restarted_clients_cancel_of_a_replace_whose_connection_has_ended_in_a_failover() {
    cancel_refused_replace_after_restart(GATEWAYS[1], true);
}

fn cancel_refused_replace_after_restart(gateway: usize, has_failover: bool) {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        connection.send_requests(
            simulation,
            1,
            [1, 5].map(|id| (symbol, create_order(id, SIDE, 10))),
        );
        for (id, action) in [(3, create_replace(1, 2, 9)), (4, create_replace(5, 6, 9))] {
            let request = Request { request_id: RequestId(BASE_REQUEST_ID + id), symbol, action };
            connection.send_message(simulation, &ClientMessage::Request { request, expiry: 1 });
        }
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        connection.send_requests(simulation, 5, [(symbol, create_cancel(5))]);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        if has_failover {
            let node = super::logins::find_leader(simulation, 0);
            simulation.start_fault(&Fault::Pause { nodes: vec![node] });
        }
        connection.close(simulation);
        simulation.run_for(if has_failover { 100 * ROUND_TRIP } else { ROUND_TRIP })?;
        let mut restarted = Connection::log_in(simulation, gateway, 2);
        restarted.receive_messages(simulation, 2 * ROUND_TRIP)?;

        restarted.send_requests(simulation, 11, [2, 6].map(|id| (symbol, create_cancel(id))));

        let messages = restarted.receive_messages(simulation, 2 * ROUND_TRIP)?;
        assert_eq!(list_refusals(&messages), [(11, RefuseReason::AmbiguousOrderId)]);
        assert_eq!((messages.len(), find_canceled_id(&messages)), (2, None), "{messages:?}");
        Ok(())
    });
}

/// An alias ends with its connection (`journal/bugs/restart_ends_aliases.md`). One replace here is
/// rejected, and the other races with the new login.
#[test]
fn shows_a_restarted_client_the_live_id_of_each_order_whose_alias_has_ended() {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let [first, second] = [1, 5].map(|id| create_order(id, SIDE, 10));
        let actions = [first, second, create_replace(5, 6, 0)];
        connection.send_requests(simulation, 1, actions.map(|action| (symbol, action)));
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let mut restarted = Connection::log_in(simulation, GATEWAYS[1], 2);
        connection.send_requests(simulation, 4, [(symbol, create_replace(1, 2, 9))]);
        simulation.run_for(2 * ROUND_TRIP)?;
        let list = Action::Protection(ProtectionAction::MassStatus { side: None });

        let actions = [create_cancel(6), create_cancel(7), list];
        restarted.send_requests(simulation, 11, actions.map(|action| (symbol, action)));

        let messages = restarted.receive_messages(simulation, 2 * ROUND_TRIP)?;
        assert_eq!(list_refusals(&messages), [(11, RefuseReason::AmbiguousOrderId)]);
        let (mut live_ids, mut listed_ids, mut unknown_count) = (Vec::new(), Vec::new(), 0);
        for message in messages {
            let ServerMessage::Report(report) = message else { continue };
            match report.kind {
                ReportKind::Accepted { order_id, .. } => live_ids.push(order_id.0),
                ReportKind::Replaced { new_order_id, .. } => live_ids[0] = new_order_id.0,
                ReportKind::OrderStatus { order_id, .. } => listed_ids.push(order_id.0),
                ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. } => {
                    unknown_count += 1
                }
                _ => {}
            }
        }
        listed_ids.sort_unstable();
        assert_eq!((&listed_ids, listed_ids.len(), unknown_count), (&live_ids, 2, 1));
        let cancels = live_ids.iter().map(|&id| (symbol, create_cancel(id)));
        restarted.send_requests(simulation, 21, cancels);
        let messages = restarted.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let canceled_ids = messages.chunks(1).filter_map(find_canceled_id);
        assert_eq!(Vec::from_iter(canceled_ids), live_ids);
        Ok(())
    });
}

#[test]
fn lists_orders_only_after_the_sessions_earlier_cancels() {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let status = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
        let list = Action::Protection(ProtectionAction::MassStatus { side: None });
        let wildcard = lotus_types::Symbol::create_wildcard(lotus_types::PartitionId(0));
        let requests = [status, status, create_cancel(1), list].map(|action| (symbol, action));

        connection.send_requests(simulation, 1, requests.into_iter().chain([(wildcard, list)]));

        let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
        check_messages(&messages, &["Report 1", "Report 2", "Report 3", "Report 4", "Report 5"])
    });
}

fn slow_down_disks(simulation: &mut Simulation) {
    for node in 0..GATEWAYS[0] {
        simulation.start_fault(&Fault::SlowDisk { node, delay: 15 * MILLISECOND });
    }
}

fn list_refusals(messages: &[ServerMessage]) -> Vec<(u64, RefuseReason)> {
    let find_refusal = |message: &ServerMessage| match *message {
        ServerMessage::Refused { request_id, reason, .. } => {
            Some((request_id.0 - BASE_REQUEST_ID, reason))
        }
        _ => None,
    };
    messages.iter().filter_map(find_refusal).collect()
}

#[test]
fn resends_the_cancels_that_an_order_in_another_instrument_has_overtaken() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        (venue.commit_window, venue.order_deadline) = (4, Duration::from_secs(1));
    };
    run_connected(narrow_window, |simulation, mut connection| {
        let symbol = simulation.plan.instruments[0].symbol;
        let partition = symbol.get_partition(simulation.plan.partition_count).0;
        let pairs = (1..=20).flat_map(|id| [create_order(id, SIDE, 10), create_cancel(id)]);
        connection.send_requests(simulation, 1, pairs.map(|action| (symbol, action)));
        connection.send_order(simulation, partition, 41);
        let mut messages = Vec::new();
        simulation.poll_until(SECOND, MILLISECOND / 10, |simulation| {
            messages.extend(connection.receive_messages(simulation, 0).unwrap());
            let is_accepted = describe_messages(&messages).contains(&"Report 41".to_owned());
            is_accepted.then_some(()).ok_or(format!("{messages:?}"))
        })?;
        assert!(messages.len() < 30, "{messages:?}");

        simulation.start_fault(&create_kill(&[find_leader(simulation, partition)]));

        messages.extend(connection.receive_messages(simulation, SECOND)?);
        // The orders, which have the odd ids, must not follow the later one.
        let refusals = list_refusals(&messages);
        assert!(!refusals.is_empty() && refusals.iter().all(|(id, _)| id % 2 == 1), "{refusals:?}");
        assert_eq!(describe_messages(&messages).len(), 41);
        Ok(())
    });
}

#[test]
fn refuses_overtaken_orders_whose_gateway_has_a_longer_deadline_than_their_leader() {
    let narrow_window = |venue: &mut VenueOptions| {
        *venue = VenueOptions { commit_window: 1, ..VenueOptions::default() }
    };
    run_connected(narrow_window, |simulation, _| {
        simulation.plan.venue.order_deadline = Duration::from_secs(1);
        run_fault(simulation, &create_kill(&GATEWAYS[..1]), ROUND_TRIP)?;
        simulation.run_for(SECOND)?;
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 2);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let symbol = simulation.plan.probe_symbols[0];
        slow_down_disks(simulation);
        let actions = (1..=3).map(|id| create_order(id, SIDE, 10)).chain([KILL_SWITCH]);

        connection.send_requests(simulation, 1, actions.map(|action| (symbol, action)));

        let refusals = list_refusals(&connection.receive_messages(simulation, SECOND)?);
        assert_eq!(refusals.last(), Some(&(3, RefuseReason::Overtaken)));
        Ok(())
    });
}

#[test]
fn resends_no_engagement_whose_refusal_was_lost_after_a_later_release() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        venue.commit_window = 1;
    };
    run_connected(narrow_window, |simulation, mut connection| {
        let (symbol, leader) = (simulation.plan.probe_symbols[0], find_leader(simulation, 0));
        let release = Action::Protection(ProtectionAction::KillSwitch { is_engaged: false });
        simulation.start_fault(&Fault::Cut { links: vec![(leader, GATEWAYS[0])] });
        connection.send_requests(simulation, 1, [(symbol, KILL_SWITCH); 10]);
        simulation.run_for(10 * MILLISECOND)?;
        connection.send_requests(simulation, 11, [(symbol, release)]);
        simulation.run_for(10 * MILLISECOND)?;
        simulation.start_fault(&create_kill(&[leader]));
        let refusals = list_refusals(&connection.receive_messages(simulation, SECOND)?);

        connection.send_order(simulation, 0, 12);

        let messages = connection.receive_messages(simulation, ROUND_TRIP)?;
        let is_accepted = |message: &ServerMessage| matches!(message, ServerMessage::Report(report) if matches!(report.kind, ReportKind::Accepted { .. }));
        assert!(messages.iter().any(is_accepted), "{messages:?}");
        assert_eq!(refusals.last(), Some(&(10, RefuseReason::Unavailable)));
        Ok(())
    });
}

#[test]
fn admits_one_kill_switch_beyond_a_full_window() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        venue.firm_window = 1;
    };
    run_connected(narrow_window, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        for first_id in [1, 11] {
            let actions = (0..5).map(create_cancel).chain([KILL_SWITCH; 2]);
            connection.send_requests(simulation, first_id, actions.map(|action| (symbol, action)));

            let refusals = list_refusals(&connection.receive_messages(simulation, ROUND_TRIP)?);
            assert_eq!(
                refusals,
                [4, 6].map(|offset| (first_id + offset, RefuseReason::Overloaded))
            );
        }
        Ok(())
    });
}

/// All these sessions belong to one firm.
fn log_in_idle_session(simulation: &mut Simulation, offset: usize) -> Connection {
    let session = lotus_types::SessionId((simulation.plan.member_count + offset) as u32);
    Connection::log_in_as(simulation, session, GATEWAYS[0], 1, Vec::new())
}

#[test]
fn frees_the_window_of_executed_cancels_whose_reports_are_unread() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        venue.firm_window = 64;
    };
    run_connected(narrow_window, |simulation, _| {
        let mut connection = log_in_idle_session(simulation, 1);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let symbol = simulation.plan.probe_symbols[0];
        let mut iceberg = create_order(1, SIDE, 100);
        if let Action::New { options, .. } = &mut iceberg {
            options.display_quantity = 1;
        }
        // Each round has 200 fills, which leaves over 1 MiB of output unread.
        for round in 0..300 {
            let orders = [iceberg, create_order(2, Side::Buy, 100)];
            let actions = orders.into_iter().chain((3..11).map(create_cancel));
            connection.send_requests(
                simulation,
                1 + 10 * round,
                actions.map(|action| (symbol, action)),
            );
            simulation.run_for(5 * MILLISECOND)?;
        }

        let mut other = log_in_idle_session(simulation, 2);
        other.receive_messages(simulation, 2 * ROUND_TRIP)?;
        other.send_requests(simulation, 1, [(symbol, create_cancel(1))]);

        let messages = describe_messages(&other.receive_messages(simulation, ROUND_TRIP)?);
        check_messages(&messages, &["Report 1"])
    });
}

#[test]
fn keeps_a_sessions_rate_across_its_logins() {
    let limit_rate = |plan: &mut crate::plan::Plan| plan.protection.rate_limits.session_rate = 1;
    let violations = run_script_with_plan(0, limit_rate, |simulation| {
        for (id, expected) in [(1, "Report 1"), (2, "Refused 2")] {
            let mut connection = Connection::log_in(simulation, GATEWAYS[0], id);
            connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
            connection.send_order(simulation, TARGET, id);
            let messages = connection.receive_messages(simulation, ROUND_TRIP)?;
            check_messages(&describe_messages(&messages), &[expected])?;
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn counts_the_deadline_of_a_cancel_from_when_a_paused_gateway_reads_it() {
    let shorten_deadline =
        |venue: &mut VenueOptions| venue.cancel_deadline = Duration::from_millis(10);
    run_connected(shorten_deadline, |simulation, mut connection| {
        let pause = Fault::Pause { nodes: vec![GATEWAYS[0]] };
        simulation.start_fault(&pause);
        simulation.run_for(ROUND_TRIP)?;
        connection.send_action(simulation, TARGET, 1, create_cancel(1));
        simulation.run_for(MILLISECOND)?;
        simulation.end_fault(&pause);

        check_messages(
            &describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?),
            &["Report 1"],
        )
    });
}

#[test]
fn sequences_a_cancel_and_a_kill_switch_while_another_firm_fills_the_commit_window() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        venue.commit_window = 8;
    };
    run_connected(narrow_window, |simulation, mut connection| {
        let (mut flooder, symbol) =
            (log_in_idle_session(simulation, 1), simulation.plan.probe_symbols[0]);
        flooder.receive_messages(simulation, 2 * ROUND_TRIP)?;
        slow_down_disks(simulation);
        flooder.send_requests(simulation, 1, [(symbol, create_cancel(1)); 80]);
        simulation.run_for(3 * MILLISECOND)?;

        connection.send_requests(
            simulation,
            1,
            [(symbol, KILL_SWITCH), (symbol, create_cancel(1))],
        );

        let messages = connection.receive_messages(simulation, 5 * ROUND_TRIP)?;
        assert_ne!(list_refusals(&flooder.receive_messages(simulation, 0)?), []);
        check_messages(&describe_messages(&messages), &["Report 1", "Report 2"])
    });
}

#[test]
fn reads_another_firms_request_before_the_backlogs_of_a_firm_with_many_sessions() {
    let adjust_plan = |plan: &mut crate::plan::Plan| {
        // The backlogs must exceed one turn of the gateway that has the other firm's session.
        plan.thread_counts = vec![1];
        (plan.idle_login_count, plan.activation_cost) = (60, 20_000);
        (plan.network.window_size, plan.network.split_percent, plan.network.jitter) =
            (256 << 10, 0, 1);
    };
    let violations = run_script_with_plan(0, adjust_plan, |simulation| {
        let mut flooders =
            Vec::from_iter((1..=60).map(|offset| log_in_idle_session(simulation, offset)));
        let mut other = Connection::log_in(simulation, GATEWAYS[0], 1);
        other.receive_messages(simulation, 10 * ROUND_TRIP)?;
        // The gateway itself answers an order whose request id is out of range.
        let request = (simulation.plan.probe_symbols[0], create_order(1, SIDE, 10));
        for flooder in &mut flooders {
            flooder.receive_messages(simulation, 0)?;
            flooder.send_requests(simulation, 1 << 32, [request; 50]);
        }
        simulation.run_for(MILLISECOND / 100)?;

        other.send_requests(simulation, 1 << 32, [request]);
        simulation.poll_until(SECOND, MILLISECOND / 100, |simulation| {
            other
                .receive_messages(simulation, 0)
                .unwrap()
                .pop()
                .map(drop)
                .ok_or("no answer".to_owned())
        })?;

        flooders.retain_mut(|flooder| !flooder.receive_messages(simulation, 0).unwrap().is_empty());
        assert!(flooders.len() < 30, "{} backlogs were read first", flooders.len());
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn keeps_a_waiting_cancel_that_a_mass_cancel_of_the_other_side_passes() {
    let (order, scope) = (create_order(1, SIDE, 10), lotus_types::CancelScope::Session);
    let mass_cancel =
        Action::Protection(ProtectionAction::MassCancel { scope, side: Some(Side::Buy) });
    assert_canceled_ids(
        &[order, create_replace(1, 2, 0), order, create_cancel(2), mass_cancel],
        &[1],
    );
}

#[test]
fn admits_the_cancels_of_long_chains_of_throttled_replaces() {
    let limit_rate = |plan: &mut crate::plan::Plan| plan.protection.rate_limits.session_rate = 1;
    let violations = run_script_with_plan(0, limit_rate, |simulation| {
        let (mut connection, symbol) =
            (Connection::log_in(simulation, GATEWAYS[0], 1), simulation.plan.probe_symbols[0]);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        for first_id in (100..2000).step_by(100) {
            let replaces = (first_id..first_id + 40).map(|id| create_replace(id, id + 1, 10));
            let actions = replaces.chain([create_cancel(first_id + 40)]);
            connection.send_requests(simulation, first_id, actions.map(|action| (symbol, action)));

            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            assert_eq!(messages.last(), Some(&format!("Report {}", first_id + 40)));
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn cancels_no_other_order_when_the_cancel_of_a_duplicated_id_is_repeated() {
    let orders = [1, 2, 1026].map(|id| create_order(id, SIDE, 10));
    let actions = [create_replace(1, 2, 10), create_cancel(2), create_cancel(2)];
    assert_canceled_ids(&[orders, actions].concat(), &[2]);
}

#[test]
fn admits_a_first_cancel_after_repeated_cancels_of_other_orders() {
    let limit_rate = |plan: &mut crate::plan::Plan| plan.protection.rate_limits.session_rate = 1;
    let violations = run_script_with_plan(0, limit_rate, |simulation| {
        let (mut connection, symbol) =
            (Connection::log_in(simulation, GATEWAYS[0], 1), simulation.plan.probe_symbols[0]);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let first_ids = [100, 200, 300, 400];
        for first_id in first_ids {
            let replaces = (first_id..first_id + 40).map(|id| create_replace(id, id + 1, 10));
            connection.send_requests(simulation, first_id, replaces.map(|action| (symbol, action)));
            connection.receive_messages(simulation, ROUND_TRIP)?;
        }
        for first_id in first_ids {
            let (request_id, cancel) = (1000 + first_id, (symbol, create_cancel(first_id + 40)));
            connection.send_requests(simulation, request_id, std::iter::repeat_n(cancel, 10));

            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            assert!(messages.contains(&format!("Report {request_id}")), "{messages:?}");
        }
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Runs `script` on a connection that may send one order per second, and has used it for order 1.
fn run_throttled(script: impl FnOnce(&mut Simulation, Connection) -> Verdict) {
    let limit_rate = |plan: &mut crate::plan::Plan| {
        set_default_limits(&mut plan.venue);
        (plan.protection.rate_limits.session_rate, plan.network.window_size) = (1, 256 << 10);
    };
    let violations = run_script_with_plan(0, limit_rate, |simulation| {
        let mut connection = Connection::log_in(simulation, GATEWAYS[0], 1);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        connection.send_action(simulation, 0, 1, create_order(1, SIDE, 10));
        connection.receive_messages(simulation, ROUND_TRIP)?;
        script(simulation, connection)
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn cancels_an_order_whatever_the_outcomes_of_the_replaces_that_keep_its_id() {
    let replaces = [9, 0, 12].map(|quantity| create_replace(1, 1, quantity));
    assert_canceled_ids(
        &[&[create_order(1, SIDE, 10)], &replaces[..], &[create_cancel(1)]].concat(),
        &[1],
    );
}

/// Sends throttled replaces with the request ids from 2 on, and returns the last responses.
fn send_replaces(
    simulation: &mut Simulation,
    connection: &mut Connection,
    id_pairs: impl Iterator<Item = (u64, u64)>,
) -> Result<Vec<ServerMessage>, Vec<String>> {
    let (symbol, mut messages) = (simulation.plan.probe_symbols[0], Vec::new());
    let requests =
        Vec::from_iter(id_pairs.map(|(id, new_id)| (symbol, create_replace(id, new_id, 0))));
    for (first_id, batch) in (2..).step_by(2048).zip(requests.chunks(2048)) {
        connection.send_requests(simulation, first_id, batch.iter().copied());
        messages = connection.receive_messages(simulation, ROUND_TRIP)?;
    }
    Ok(messages)
}

fn find_canceled_id(messages: &[ServerMessage]) -> Option<u64> {
    messages.iter().find_map(|message| match message {
        ServerMessage::Report(lotus_types::Report {
            kind: ReportKind::Canceled { order_id, .. },
            ..
        }) => Some(order_id.0),
        _ => None,
    })
}

#[test]
fn keeps_a_connection_with_too_many_failed_replaces_and_rejects_none_of_its_cancels() {
    run_throttled(|simulation, mut connection| {
        let id_pairs = (0..12_000).map(|index| (1, 100 + index)).chain([(1, 2)]);
        let mut messages = send_replaces(simulation, &mut connection, id_pairs)?;
        messages.extend(connection.receive_messages(simulation, SECOND)?);
        // A new connection would have no aliases, and would reject both cancels.
        assert!(!messages.contains(&ServerMessage::MoveRequest), "{messages:?}");

        connection.send_action(simulation, 0, 20_000, create_cancel(2));
        connection.send_action(simulation, 0, 20_001, create_cancel(100));

        let messages = connection.receive_messages(simulation, SECOND)?;
        assert_eq!(list_refusals(&messages), [(20_000, RefuseReason::AmbiguousOrderId)]);
        assert_eq!(find_canceled_id(&messages), Some(1));
        Ok(())
    });
}

#[test]
fn cancels_a_live_order_although_the_chain_of_its_id_exceeds_the_rate() {
    for order_id in [1, 2] {
        run_throttled(|simulation, mut connection| {
            let symbol = simulation.plan.probe_symbols[0];
            let replaces = (101..=140).map(|id| (id, id + 1)).chain([(141, 1), (1, 2)]);
            let actions = replaces.map(|(id, new_id)| create_replace(id, new_id, 10));
            let actions = actions.chain([create_cancel(141); 20]).chain([create_cancel(order_id)]);
            connection.send_requests(simulation, 38, actions.map(|action| (symbol, action)));

            let messages = connection.receive_messages(simulation, ROUND_TRIP)?;
            let is_canceled = |message: &ServerMessage| matches!(message, ServerMessage::Report(report) if matches!(report.kind, ReportKind::Canceled { request_id: Some(id), .. } if id.0 == BASE_REQUEST_ID + 100));
            assert!(messages.iter().any(is_canceled), "{:?}", describe_messages(&messages));
            let refusals = list_refusals(&messages);
            assert!(refusals.contains(&(99, RefuseReason::Throttled)), "{refusals:?}");
            Ok(())
        });
    }
}

#[test]
fn admits_the_retry_of_a_refused_cancel_after_another_chain_has_used_up_the_rate() {
    run_throttled(|simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let replaces = (1..=40).chain(101..=140).map(|id| (symbol, create_replace(id, id + 1, 10)));
        connection.send_requests(simulation, 2, replaces);
        connection.receive_messages(simulation, ROUND_TRIP)?;
        let layout = simulation.refresh_layout().clone();
        let voters = layout.placement.get_voters(lotus_transport::GroupId(0));
        let pause = Fault::Pause { nodes: voters.iter().map(|node| node.get_index()).collect() };
        simulation.start_fault(&pause);
        connection.send_action(simulation, 0, 100, create_cancel(41));
        simulation.run_for(SECOND + ROUND_TRIP)?;
        simulation.end_fault(&pause);
        let messages = connection.receive_messages(simulation, SECOND)?;
        assert_eq!(list_refusals(&messages).len(), 1, "{messages:?}");
        connection.send_requests(simulation, 101, [(symbol, create_cancel(141)); 20]);
        connection.receive_messages(simulation, ROUND_TRIP)?;

        connection.send_action(simulation, 0, 200, create_cancel(41));

        let messages = connection.receive_messages(simulation, ROUND_TRIP)?;
        check_messages(&describe_messages(&messages), &["Report 200"])
    });
}

#[test]
fn answers_every_cancel_of_a_throttled_session_that_reuses_its_ids() {
    run_throttled(|simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        for first_id in (100..2000).step_by(100) {
            let replaces = (0..8).map(|index| create_replace(11 + index, 11 + (index + 1) % 8, 10));
            let actions = replaces.chain([create_cancel(11)]);
            connection.send_requests(simulation, first_id, actions.map(|action| (symbol, action)));

            let messages = describe_messages(&connection.receive_messages(simulation, ROUND_TRIP)?);
            assert_eq!(messages.last(), Some(&format!("Report {}", first_id + 8)));
        }
        Ok(())
    });
}

#[test]
fn charges_the_cancels_that_the_ledger_refuses_as_no_ops() {
    run_throttled(|simulation, mut connection| {
        // Another long chain evicts the first link of the chain from 2 to 5.
        let (symbol, mut refusals) = (simulation.plan.probe_symbols[0], Vec::new());
        for first_id in (100..8400).step_by(100) {
            let pairs = (first_id..first_id + 100).map(|id| (id, id + 1));
            let short_id = (first_id % 4000 == 100).then_some(2 + first_id / 4000);
            let pairs = short_id.map(|id| (id, id + 1)).into_iter().chain(pairs);
            let actions = pairs.map(|(id, new_id)| (symbol, create_replace(id, new_id, 10)));
            connection.send_requests(simulation, 2 * first_id, actions);
            connection.receive_messages(simulation, 5 * MILLISECOND)?;
        }
        for first_id in (20_100..33_000).step_by(100) {
            connection.send_requests(simulation, first_id, [(symbol, create_cancel(5)); 100]);
            refusals = list_refusals(&connection.receive_messages(simulation, 5 * MILLISECOND)?);
            let is_overloaded = |refusal: &(u64, _)| refusal.1 == RefuseReason::Overloaded;
            assert!(first_id > 25_000 || refusals.iter().all(is_overloaded), "{refusals:?}");
        }
        assert!(
            refusals.iter().any(|refusal| refusal.1 == RefuseReason::Throttled),
            "{refusals:?}"
        );
        Ok(())
    });
}

#[test]
fn accepts_an_order_between_cancels_of_reused_ids_and_a_mass_cancel_of_the_other_side() {
    let [first, second] = [1, 3].map(|id| create_order(id, SIDE, 10));
    let (scope, side) = (lotus_types::CancelScope::Session, Some(Side::Buy));
    let mass_cancel = Action::Protection(ProtectionAction::MassCancel { scope, side });
    let actions = [first, create_replace(1, 2, 0), first, create_cancel(2), second];
    for later_actions in [&[][..], &[create_cancel(9)]] {
        let actions = [&actions, later_actions, &[mass_cancel, create_cancel(3)]].concat();
        assert_canceled_ids(&actions, &[1, 3]);
    }
    // The order reaches the partition first, so a mass cancel of its side removes it.
    for side in [Some(SIDE), None] {
        let mass_cancel = Action::Protection(ProtectionAction::MassCancel { scope, side });
        assert_canceled_ids(&[&actions[..], &[mass_cancel]].concat(), &[1, 3]);
    }
}

#[test]
fn sequences_pipelined_cancels_of_reused_ids_without_a_commit_for_each() {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        slow_down_disks(simulation);
        let actions = [create_order(1, SIDE, 10), create_replace(1, 2, 0), create_cancel(2)];
        connection.send_requests(
            simulation,
            1,
            actions.repeat(20).into_iter().map(|action| (symbol, action)),
        );

        // The reports exceed the socket's window.
        let mut messages = connection.receive_messages(simulation, 50 * MILLISECOND)?;
        messages.extend(connection.receive_messages(simulation, 50 * MILLISECOND)?);
        let is_canceled = |message: &&ServerMessage| matches!(message, ServerMessage::Report(report) if matches!(report.kind, ReportKind::Canceled { .. }));
        assert_eq!(messages.iter().filter(is_canceled).count(), 20, "{messages:?}");
        Ok(())
    });
}

#[test]
fn cancels_no_other_order_by_the_id_of_a_filled_one_that_a_rejected_replace_duplicated() {
    let mut second = create_order(2, SIDE, 10);
    if let Action::New { price, .. } = &mut second {
        *price = Some(Price(49));
    }
    let (first, taker) = (create_order(1, SIDE, 10), create_order(3, Side::Buy, 10));
    assert_canceled_ids(&[first, second, create_replace(1, 2, 0), taker, create_cancel(2)], &[]);
}

#[test]
fn keeps_a_cancel_behind_the_queued_replace_of_its_order() {
    let narrow_window = |venue: &mut VenueOptions| {
        set_default_limits(venue);
        venue.commit_window = 1;
    };
    run_connected(narrow_window, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let [first, second] = [1, 5].map(|id| create_order(id, SIDE, 10));
        let actions = [first, second, create_replace(1, 2, 10), create_cancel(1)];
        connection.send_requests(simulation, 1, actions.map(|action| (symbol, action)));

        let messages = describe_messages(&connection.receive_messages(simulation, 2 * ROUND_TRIP)?);
        check_messages(&messages, &["Report 1", "Report 2", "Report 3", "Report 4"])
    });
}

#[test]
fn cancels_no_other_order_by_a_duplicated_id_whose_order_was_renamed() {
    let orders = [1, 2, 1026].map(|id| create_order(id, SIDE, 10));
    let actions = [create_replace(1, 2, 10), create_replace(2, 3, 10), create_cancel(2)];
    assert_canceled_ids(&[orders, actions].concat(), &[]);
}

#[test]
#[should_panic(expected = "the cancel has left the order")]
fn known_issue_reconnect_refuses_alias_cancel() {
    run_connected(set_default_limits, |simulation, mut connection| {
        let symbol = simulation.plan.probe_symbols[0];
        let actions = [create_order(1, SIDE, 10), create_replace(1, 2, 0)];
        connection.send_requests(simulation, 1, actions.map(|action| (symbol, action)));
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        let mut connection = Connection::log_in(simulation, GATEWAYS[1], 2);
        connection.receive_messages(simulation, 2 * ROUND_TRIP)?;

        connection.send_requests(simulation, 11, [(symbol, create_cancel(2))]);

        let messages = connection.receive_messages(simulation, 2 * ROUND_TRIP)?;
        assert_eq!(find_canceled_id(&messages), Some(1), "the cancel has left the order");
        Ok(())
    });
}
