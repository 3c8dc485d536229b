//! When cancel on disconnect fires, for each kind of login and fault. Times come from the journal.

use super::scenarios::{
    GATEWAY, PARTITION, REPLICAS, ROUND_TRIP, create_cut_around_quorum, create_kill, create_order,
    run_fault, run_script, send_action_and_wait,
};
use super::trading_day::outages::{list_other_nodes, list_voters};
use crate::client::{Member, Workload};
use crate::clock::WALL_TIME_ORIGIN;
use crate::fault::{Fault, list_two_way_links};
use crate::network::{Service, get_address};
use crate::plan::{Plan, SECRET};
use crate::random::{MILLISECOND, Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_check::{CheckOptions, PartitionChecker};
use lotus_client::{Credentials, FixSessionState, OrderSession, SessionOptions, SessionState};
use lotus_fix::{CompId, Link, Output, VENUE_COMP_ID, message_type, tag};
use lotus_node::Node;
use lotus_options::{ProtectionOptions, VenueOptions};
use lotus_protocol::{ClientMessage, PartitionPosition};
use lotus_types::{
    Action, CancelReason, JournalRecord, OrderId, Price, Quantity, Report, ReportKind, SessionId,
    Side, Timestamp,
};
use std::ops::Range;
use std::time::Duration;

const SESSION: SessionId = SessionId(0);
/// The venue's default, and also its heartbeat interval.
const GRACE_PERIOD: Duration = Duration::from_secs(10);
const ONE_SECOND: Option<Duration> = Some(Duration::from_secs(1));
const SERVICES: [Service; 2] = [Service::Order, Service::Fix];

fn run_seeds(seeds: Range<u64>, script: impl Fn(&mut Simulation, u64) -> Verdict) {
    run_with_plan(GRACE_PERIOD, |_| {}, seeds, script);
}

/// Runs `script` with `SESSION` disconnected, and then checks the journal.
fn run_with_plan(
    grace_period: Duration,
    adjust_topology: fn(&mut Plan),
    seeds: Range<u64>,
    script: impl Fn(&mut Simulation, u64) -> Verdict,
) {
    let adjust_plan = |plan: &mut Plan| {
        adjust_topology(plan);
        (plan.member_count, plan.subscriber_count, plan.fix_garble_percent) = (2, 1, None);
        plan.protection = ProtectionOptions {
            cancel_on_disconnect: true,
            disconnect_grace_period: grace_period,
            ..ProtectionOptions::default()
        };
        plan.edited_rules.protection =
            ProtectionOptions { disconnect_grace_period: grace_period / 5, ..plan.protection };
        plan.venue = VenueOptions {
            session_heartbeat_interval: grace_period,
            order_deadline: Duration::from_millis(100),
            ..VenueOptions::default()
        };
    };
    for seed in seeds {
        let violations = run_script(seed, adjust_plan, |simulation, _| {
            simulation.access_member(0, Member::disconnect);
            simulation.run_for(2 * SECOND)?;
            script(simulation, seed)?;
            // The scripts check the times, also around refused logins, which the log does not show.
            let options = CheckOptions {
                has_unrecorded_history: true,
                skips_grace_check: true,
                ..CheckOptions::default()
            };
            let recording = Default::default();
            let mut checker = PartitionChecker::new(PARTITION, &recording, options);
            simulation.read_journals().unwrap()[0].iter().for_each(|it| checker.check_record(it));
            Err(checker.finish().violations)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

/// Starts a new client of `SESSION`, which enters the day order `order_id`.
fn start_client(
    simulation: &mut Simulation,
    service: Service,
    order_id: u64,
    adjust_options: impl FnOnce(&mut SessionOptions),
) -> Verdict {
    simulation.run_for(ROUND_TRIP)?;
    let Simulation { now, ref plan, .. } = *simulation;
    let credentials = Credentials { session: SESSION, secret: SECRET };
    let mut options = SessionOptions::new([get_address(GATEWAY, service)], credentials);
    adjust_options(&mut options);
    let wall_time = Timestamp(WALL_TIME_ORIGIN + now);
    let mut state = match service {
        Service::Fix => OrderSession::Fix(FixSessionState::new(options, 1, now, wall_time).into()),
        _ => OrderSession::Native(SessionState::new(options, None, now, wall_time)),
    };
    state.connect(now);
    let (host, workload) = (plan.get_member_host(0), Workload::new(plan, Random::new(0)));
    simulation.members[0] =
        Member::new(host, SESSION, (state, None), plan.traffic, workload, Random::new(0));
    simulation.network.wake_host(host, now);
    simulation.run_for(10 * ROUND_TRIP)?;
    submit_action(simulation, create_order(order_id, Side::Buy, 10))
}

fn submit_action(simulation: &mut Simulation, action: Action) -> Verdict {
    let symbol = simulation.plan.instruments[0].symbol;
    simulation.members[0].reports.clear();
    simulation.access_member(0, |member, context| member.send_request(symbol, action, context));
    simulation.run_for(2 * ROUND_TRIP)?;
    let kind = simulation.members[0].reports.last().expect("the request has an outcome").kind;
    assert!(matches!(kind, ReportKind::Accepted { .. } | ReportKind::Replaced { .. }), "{kind:?}");
    Ok(())
}

/// Closes the client's connection, and returns the time.
fn stop_client(simulation: &mut Simulation) -> u64 {
    simulation.access_member(0, Member::disconnect);
    simulation.now
}

/// Asserts that exactly `expected_ids` are canceled, each within `delay_ms` after `start_time`.
fn assert_canceled(
    simulation: &mut Simulation,
    expected_ids: &[u64],
    start_time: u64,
    delay_ms: Range<u64>,
) -> Verdict {
    let end_time = start_time + delay_ms.end * MILLISECOND;
    simulation.run_for(end_time.saturating_sub(simulation.now) + SECOND)?;
    let mut actual_ids = Vec::new();
    for record in &simulation.read_journals().unwrap()[0] {
        if let JournalRecord::Report(SESSION, Report { timestamp, kind, .. }) = *record
            && let ReportKind::Canceled { order_id, reason: CancelReason::Disconnected, .. } = kind
        {
            let actual_ms = timestamp.0.saturating_sub(WALL_TIME_ORIGIN + start_time) / MILLISECOND;
            assert!(delay_ms.contains(&actual_ms), "after {actual_ms} ms, expected {delay_ms:?}");
            actual_ids.push(order_id.0);
        }
    }
    assert_eq!(actual_ids, expected_ids);
    Ok(())
}

#[test]
fn cancels_after_the_grace_period_that_a_login_has_chosen() {
    run_seeds(0..4, |simulation, seed| {
        let service = SERVICES[seed as usize % 2];
        start_client(simulation, service, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        simulation.run_for(5 * SECOND)?;
        stop_client(simulation);
        simulation.run_for(950 * MILLISECOND)?;
        simulation.access_member(0, |member, context| member.reconnect(false, context));
        simulation.run_for(2 * SECOND)?;
        let stop_time = stop_client(simulation);
        assert_canceled(simulation, &[1], stop_time, 1000..1200)
    });
}

#[test]
fn limits_the_failover_allowance_to_a_chosen_grace_period() {
    run_seeds(0..2, |simulation, seed| {
        let service = SERVICES[seed as usize];
        start_client(simulation, service, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        simulation.start_fault(&create_kill(&[GATEWAY]));
        assert_canceled(simulation, &[1], simulation.now, 2000..3200)
    });
}

#[test]
fn counts_the_timeout_of_a_close_around_a_pause_from_the_right_event() {
    // The paused nodes, and the times of the close and the cancel. The pause ends at 5000 ms.
    let cases: [(&[usize], u64, Range<u64>); 3] = [
        (&[GATEWAY], 100, 6000..7200),
        (&[GATEWAY], 5700, 8700..8900),
        (&[0, 1, 2, 3], 100, 11_000..13_000),
    ];
    run_seeds(0..6, |simulation, seed| {
        let (nodes, close_ms, expected_ms) = cases[seed as usize / 2].clone();
        start_client(simulation, SERVICES[seed as usize % 2], 1, |options| {
            options.disconnect_grace_period = Some(Duration::from_secs(3));
        })?;
        let (pause, pause_time) = (Fault::Pause { nodes: nodes.to_vec() }, simulation.now);
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        simulation.start_fault(&pause);
        for elapsed_ms in (100..6000).step_by(100) {
            simulation.run_for(100 * MILLISECOND)?;
            if elapsed_ms == 5000 {
                simulation.end_fault(&pause);
            } else if elapsed_ms == close_ms {
                simulation
                    .access_member(0, |member, context| member.pause_until(context.now, context));
                stop_client(simulation);
            }
        }
        assert_canceled(simulation, &[1], pause_time, expected_ms)
    });
}

#[test]
fn notices_a_silent_client_sooner_if_it_has_chosen_a_short_grace_period() {
    run_seeds(0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        assert_canceled(simulation, &[1], simulation.now, 3900..4200)
    });
}

#[test]
fn keeps_all_orders_of_a_session_whose_last_login_has_opted_out() {
    run_seeds(0..2, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        stop_client(simulation);
        start_client(simulation, SERVICES[seed as usize], 2, |it| it.cancel_on_disconnect = false)?;
        let stop_time = stop_client(simulation);
        assert_canceled(simulation, &[], stop_time, 0..12_000)
    });
}

#[test]
fn ignores_an_auxiliary_login_and_the_orders_that_it_enters() {
    run_seeds(0..2, |simulation, seed| {
        start_client(simulation, SERVICES[seed as usize], 1, |_| {})?;
        let stop_time = stop_client(simulation);
        start_client(simulation, Service::Order, 2, |options| options.is_auxiliary = true)?;
        for (order_id, new_order_id) in [(OrderId(1), OrderId(3)), (OrderId(2), OrderId(4))] {
            let (side, price, quantity) = (Side::Buy, Price(50), Quantity(20));
            let replace = Action::Replace { order_id, new_order_id, side, price, quantity };
            submit_action(simulation, replace)?;
        }
        assert_canceled(simulation, &[3], stop_time, 10_000..10_200)?;
        submit_action(simulation, create_order(5, Side::Buy, 10))?;
        stop_client(simulation);
        assert_canceled(simulation, &[3], stop_time, 10_000..33_000)
    });
}

/// Returns a login that the venue refuses for its sequence number, its epoch or its position.
fn encode_refused_login(kind: u64, now: u64) -> (Service, Vec<u8>) {
    let mut output = Output::default();
    output.wall_time = Timestamp(WALL_TIME_ORIGIN + now);
    if kind == 0 {
        let ids = ["0", VENUE_COMP_ID].map(|id| CompId::from(id).unwrap());
        Link::new(ids, 1, 1, 30, 0).send_message(&mut output, message_type::LOGON, |writer| {
            writer.put_value(tag::ENCRYPT_METHOD, 0_u32).put_value(tag::HEART_BT_INT, 30_u32);
            writer.put_text(tag::PASSWORD, SECRET.expose_hex());
        });
        return (Service::Fix, output.bytes);
    }
    let (login_epoch, last_report_number) =
        if kind == 1 { (1, 0) } else { (output.wall_time.0 / 1000, 99) };
    let position = PartitionPosition {
        partition: PARTITION,
        last_report_number,
        is_urgent: true,
        generation_id: Default::default(),
    };
    let login = ClientMessage::Login {
        protocol_version: lotus_protocol::PROTOCOL_VERSION,
        session: SESSION,
        secret: SECRET,
        login_epoch,
        cancel_on_disconnect: true,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        partitions: vec![position],
    };
    login.encode(&mut output.bytes);
    (Service::Order, output.bytes)
}

fn send_refused_login(
    Simulation { network, plan, now, .. }: &mut Simulation,
    gateway: usize,
    kind: u64,
) {
    let (service, bytes) = encode_refused_login(kind, *now);
    let endpoint = network.connect(plan.get_member_host(0), get_address(gateway, service), *now);
    assert_eq!(network.send(endpoint, &bytes, *now), bytes.len());
}

#[test]
fn cancels_in_time_while_logins_are_refused() {
    run_seeds(0..3, |simulation, kind| {
        start_client(simulation, Service::Fix, 1, |_| {})?;
        simulation.run_for(2 * SECOND)?;
        let stop_time = stop_client(simulation);
        for _ in 0..4 {
            simulation.run_for(3 * SECOND)?;
            send_refused_login(simulation, GATEWAY, kind);
        }
        assert_canceled(simulation, &[1], stop_time, 10_000..10_200)
    });
}

#[test]
fn cancels_in_time_while_concurrent_logins_at_two_gateways_are_refused() {
    let add_gateway = |plan: &mut Plan| plan.nodes.push(plan.nodes[GATEWAY]);
    run_with_plan(GRACE_PERIOD, add_gateway, 0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |_| {})?;
        let stop_time = stop_client(simulation);
        simulation.run_for(3 * SECOND)?;
        // Both logins stay open for longer than one announcement.
        let faults = REPLICAS.map(|node| Fault::SlowDisk { node, delay: 50 * MILLISECOND });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        for gateway in [GATEWAY, GATEWAY + 1] {
            send_refused_login(simulation, gateway, 1);
        }
        simulation.run_for(SECOND)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        assert_canceled(simulation, &[1], stop_time, 10_000..10_200)
    });
}

/// For `duration`, kills, pauses or isolates one matching node after the other.
fn fail_nodes_in_turn(simulation: &mut Simulation, kind: u64, duration: u64) -> Verdict {
    let end_time = simulation.now + duration;
    for node in REPLICAS.into_iter().cycle() {
        let fault = match kind % 4 {
            0 => create_kill(&[node]),
            1 => Fault::Pause { nodes: vec![node] },
            2 => Fault::Cut { links: list_two_way_links(&[node], &[0, 1, 2, 3]) },
            _ => Fault::CrashProcess { node, name: "presence".to_owned() },
        };
        run_fault(simulation, &fault, 1200 * MILLISECOND)?;
        simulation.wait_until_healthy()?;
        simulation.run_for(600 * MILLISECOND)?;
        if simulation.now >= end_time {
            break;
        }
    }
    Ok(())
}

#[test]
fn cancels_in_time_through_repeated_leader_changes() {
    run_seeds(0..8, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |_| {})?;
        let stop_time = stop_client(simulation);
        fail_nodes_in_turn(simulation, seed, 13 * SECOND)?;
        assert_canceled(simulation, &[1], stop_time, 10_000..12_000)
    });
}

#[test]
fn cancels_in_time_through_repeated_leader_changes_after_a_restart_of_the_cluster() {
    run_seeds(0..4, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |options| {
            options.disconnect_grace_period = Some(GRACE_PERIOD / 2);
        })?;
        stop_client(simulation);
        run_fault(simulation, &create_kill(&[0, 1, 2, 3]), 20 * SECOND)?;
        let restart_time = simulation.now;
        simulation.run_for(3 * SECOND)?;
        fail_nodes_in_turn(simulation, seed, 12 * SECOND)?;
        assert_canceled(simulation, &[1], restart_time, 10_000..14_000)
    });
}

#[test]
fn keeps_the_orders_of_a_connected_client_with_the_shortest_grace_period_through_faults() {
    run_seeds(0..4, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        fail_nodes_in_turn(simulation, seed, 5 * SECOND)?;
        for duration in [900 * MILLISECOND, 5 * SECOND] {
            run_fault(simulation, &Fault::Pause { nodes: vec![0, 1, 2, 3] }, duration)?;
            simulation.run_for(2 * SECOND)?;
        }
        assert_canceled(simulation, &[], simulation.now, 0..2000)
    });
}

#[test]
fn keeps_the_orders_of_a_connected_client_whose_timeouts_are_shorter_than_a_round() {
    run_with_plan(
        Duration::from_millis(100),
        |_| {},
        0..8,
        |simulation, seed| {
            simulation.run_for(seed * 125 * MILLISECOND)?;
            start_client(simulation, Service::Order, 1, |_| {})?;
            // The failover delays the attach until after the login's announcement.
            let pause = Fault::Pause { nodes: Vec::from_iter(simulation.find_leader(PARTITION)) };
            simulation.access_member(0, |member, context| member.reconnect(false, context));
            run_fault(simulation, &pause, SECOND)?;
            assert_canceled(simulation, &[], simulation.now, 0..1000)
        },
    );
}

#[test]
fn cancels_in_time_through_short_stalls_of_the_whole_cluster() {
    run_seeds(0..2, |simulation, _| {
        start_client(simulation, Service::Order, 1, |_| {})?;
        let stop_time = stop_client(simulation);
        for _ in 0..7 {
            simulation.run_for(1500 * MILLISECOND)?;
            run_fault(simulation, &Fault::Pause { nodes: vec![0, 1, 2, 3] }, 300 * MILLISECOND)?;
        }
        assert_canceled(simulation, &[1], stop_time, 10_000..11_000)
    });
}

/// The client has a heartbeat interval of 30 s, so its failover timeout is 10 + 72 + 60 s.
#[test]
fn waits_for_two_attempts_of_a_stock_fix_engine_if_the_venue_ended_its_connection() {
    run_seeds(0..5, |simulation, kind| {
        start_client(simulation, Service::Fix, 1, |_| {})?;
        let fault_time = simulation.now;
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        if kind == 0 {
            simulation.nodes[GATEWAY].access_venue(fault_time, Node::prepare_to_stop);
            simulation.run_for(5 * ROUND_TRIP)?;
        }
        let fault = match kind {
            0 | 1 => create_kill(&[GATEWAY]),
            2 => create_kill(&[0, 1, 2, 3]),
            3 => Fault::CrashProcess { node: GATEWAY, name: "router".to_owned() },
            _ => Fault::Pause { nodes: vec![GATEWAY] },
        };
        simulation.start_fault(&fault);
        if kind == 3 {
            // The fault has reached one gateway, and the session can be at another.
            simulation.nodes[GATEWAY]
                .access_shards(fault_time, |node| node.crash_process("router"));
        }
        simulation.run_for(SECOND)?;
        simulation.access_member(0, |member, context| member.pause_until(context.now, context));
        stop_client(simulation);
        simulation.run_for(SECOND)?;
        simulation.end_fault(&fault);
        match kind {
            0 => assert_canceled(simulation, &[1], fault_time, 142_000..143_200),
            _ => assert_canceled(simulation, &[], fault_time, 0..61_000),
        }
    });
}

#[test]
fn applies_a_changed_default_grace_period_to_later_logins_without_a_restart() {
    run_seeds(0..2, |simulation, seed| {
        let (previous, settings) = (String::new(), crate::reference::EDITED_SETTINGS.to_owned());
        let change = lotus_access::ReferenceChange::ReplaceSettings {
            previous,
            settings,
            schedule_start: None,
            omitted_partitions: Vec::new(),
        };
        assert!(simulation.change_reference(0, change));
        simulation.run_for(SECOND)?;
        start_client(simulation, SERVICES[seed as usize], 1, |_| {})?;
        let stop_time = stop_client(simulation);
        assert_canceled(simulation, &[1], stop_time, 2000..2200)
    });
}

#[test]
fn cancels_an_order_that_commits_long_after_its_sessions_lease_has_expired() {
    run_seeds(0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let symbol = simulation.plan.instruments[0].symbol;
        let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
        simulation.access_member(0, |member, context| member.send_request(symbol, cancel, context));
        simulation.run_for(ROUND_TRIP)?;
        let faults = REPLICAS.map(|node| Fault::HangDisk { node });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        let order = create_order(2, Side::Buy, 10);
        simulation.access_member(0, |member, context| member.send_request(symbol, order, context));
        simulation.run_for(ROUND_TRIP)?;
        stop_client(simulation);
        simulation.run_for(8 * SECOND)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        assert_canceled(simulation, &[2], simulation.now, 0..4000)
    });
}

#[test]
fn counts_the_grace_period_from_a_close_that_precedes_its_logged_attach() {
    for seed in [95_102_229, 95_100_389] {
        assert_eq!(crate::runner::simulate_cluster(seed, false).violations, [""; 0], "seed {seed}");
    }
}

/// The partition logs an attach after its connection has ended, while the client waits for the
/// answer to its next login at a paused gateway.
#[test]
fn counts_the_grace_period_from_the_close_while_a_later_login_is_unanswered() {
    let adjust_plan = |plan: &mut Plan| {
        plan.nodes.push(plan.nodes[GATEWAY]);
        (plan.member_count, plan.fix_garble_percent) = (2, None);
        plan.protection.cancel_on_disconnect = true;
        plan.protection.disconnect_grace_period = Duration::from_secs(2);
    };
    let log_in = |simulation: &mut Simulation, gateway| {
        let address = get_address(gateway, Service::Order);
        simulation.access_member(0, |member, context| member.restart_at_gateway(address, context));
    };
    let violations = run_script(0, adjust_plan, |simulation, _| {
        log_in(simulation, GATEWAY);
        simulation.run_for(2 * SECOND)?;
        submit_action(simulation, create_order(1, Side::Buy, 10))?;
        let cut = Fault::Cut { links: list_two_way_links(&[GATEWAY], &REPLICAS) };
        let pause = Fault::Pause { nodes: vec![GATEWAY + 1] };
        simulation.start_fault(&cut);
        simulation.start_fault(&pause);
        log_in(simulation, GATEWAY);
        simulation.run_for(5 * MILLISECOND)?;
        let close_time = simulation.now;
        log_in(simulation, GATEWAY + 1);
        simulation.run_for(MILLISECOND)?;
        // The client would otherwise return to the first gateway.
        simulation.start_fault(&Fault::PauseMember { member: 0, duration: 3 * SECOND });
        simulation.run_for(400 * MILLISECOND)?;
        simulation.end_fault(&cut);
        assert_canceled(simulation, &[1], close_time, 2000..2200)?;
        simulation.end_fault(&pause);
        log_in(simulation, GATEWAY);
        simulation.check_history()
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn keeps_the_orders_of_a_client_whose_attach_waits_for_slow_disks() {
    run_seeds(0..2, |simulation, _| {
        let grace_period = Some(Duration::from_secs(2));
        start_client(simulation, Service::Order, 1, |it| {
            it.disconnect_grace_period = grace_period
        })?;
        let faults = REPLICAS.map(|node| Fault::SlowDisk { node, delay: 1500 * MILLISECOND });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        send_action_and_wait(simulation, create_order(1, Side::Buy, 10), SECOND)?;
        let stop_time = stop_client(simulation);

        simulation.access_member(0, |member, context| member.reconnect(false, context));

        simulation.run_for(4 * SECOND)?;
        faults.iter().for_each(|fault| simulation.end_fault(fault));
        assert_canceled(simulation, &[], stop_time, 0..12_000)
    });
}

/// Adds nodes and partitions that stay available when two replicas of one partition fail.
fn add_partitions(plan: &mut Plan) {
    let nodes = (0..6).map(|index| crate::plan::NodePlan { zone: index % 3, ..plan.nodes[0] });
    plan.nodes.extend(Vec::from_iter(nodes));
    (plan.partition_count, plan.probe_symbols) = (9, lotus_types::Symbol::list_probes(9));
}

fn find_last_report(
    simulation: &mut Simulation,
    partition: lotus_types::PartitionId,
) -> Option<ReportKind> {
    let records = simulation.read_journals().unwrap().remove(partition.0.into());
    records.iter().rev().find_map(|record| match record {
        JournalRecord::Report(SESSION, report) if !report.symbol.is_reserved() => Some(report.kind),
        _ => None,
    })
}

/// Sends orders that match the one of `SESSION` for 5 s, and asserts that it is canceled.
fn assert_cancel_precedes_orders(
    simulation: &mut Simulation,
    partition: lotus_types::PartitionId,
) -> Verdict {
    for order_id in 1..1000 {
        send_action_and_wait(simulation, create_order(order_id, Side::Sell, 10), 5 * MILLISECOND)?;
    }
    let last_report = find_last_report(simulation, partition);
    assert!(matches!(last_report, Some(ReportKind::Canceled { .. })), "{last_report:?}");
    Ok(())
}

fn list_replicas(simulation: &Simulation, partition: lotus_types::PartitionId) -> Vec<usize> {
    list_voters(simulation, lotus_transport::GroupId(partition.0))
}

#[test]
fn cancels_before_replicas_that_were_paused_together_accept_an_order() {
    run_with_plan(GRACE_PERIOD, add_partitions, 0..2, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        stop_client(simulation);

        let pause = Fault::Pause { nodes: list_replicas(simulation, partition) };
        run_fault(simulation, &pause, 5 * SECOND)?;

        assert_cancel_precedes_orders(simulation, partition)
    });
}

#[test]
fn cancels_before_the_second_leader_after_an_outage_accepts_an_order() {
    let adjust_plan = |plan: &mut Plan| {
        add_partitions(plan);
        plan.thread_counts = vec![4];
    };
    run_with_plan(GRACE_PERIOD, adjust_plan, 0..3, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let nodes = list_replicas(simulation, partition);
        // Each node then gets an answer about the gate, which reaches all its shards.
        for &node in &nodes {
            run_fault(simulation, &Fault::Pause { nodes: vec![node] }, 2 * SECOND)?;
            simulation.run_for(2 * SECOND)?;
        }
        stop_client(simulation);
        let outage = if seed != 1 { create_kill(&nodes) } else { Fault::Pause { nodes } };
        run_fault(simulation, &outage, 4 * SECOND)?;
        simulation.wait_until(SECOND, |simulation| {
            simulation.find_leader(partition).map(drop).ok_or("no leader".to_owned())
        })?;
        simulation.run_for(if seed == 2 { 50 } else { 300 } * MILLISECOND)?;

        let leader = simulation.find_leader(partition).unwrap();
        simulation.start_fault(&create_kill(&[leader]));

        assert_cancel_precedes_orders(simulation, partition)
    });
}

#[test]
fn cancels_before_a_partition_that_returns_from_an_outage_accepts_an_order() {
    run_with_plan(GRACE_PERIOD, add_partitions, 0..2, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let voters = simulation.layout.placement.get_voters(lotus_transport::GroupId(partition.0));
        let kill = create_kill(&[voters[0].get_index(), voters[1].get_index()]);
        simulation.start_fault(&kill);
        simulation.run_for(SECOND)?;
        stop_client(simulation);
        simulation.run_for(4 * SECOND)?;

        simulation.end_fault(&kill);

        assert_cancel_precedes_orders(simulation, partition)
    });
}

/// The successor follows its leader only between two of its samples, and an order is due to be canceled.
#[test]
fn trades_at_once_with_a_leader_that_has_restarted_just_before_its_election() {
    let adjust_plan = |plan: &mut Plan| plan.set_typical_timing(MILLISECOND / 10);
    run_with_plan(GRACE_PERIOD, adjust_plan, 0..2, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let leader = simulation.find_leader(PARTITION).unwrap();
        let voters = super::scenarios::get_status(simulation, leader).voters;
        let successor = voters.iter().map(|it| it.get_index()).find(|&it| it != leader).unwrap();
        stop_client(simulation);
        simulation.run_for(SECOND + 35 * MILLISECOND)?;
        run_fault(simulation, &create_kill(&[successor]), 0)?;
        simulation.run_for(10 * MILLISECOND)?;

        simulation.check_failover(&create_kill(&[leader]))?;

        assert_eq!(simulation.find_leader(PARTITION), Some(successor));
        assert!(simulation.longest_outage <= 40 * MILLISECOND, "{}", simulation.longest_outage);
        simulation.end_fault(&create_kill(&[leader]));
        simulation.wait_until_healthy()
    });
}

#[test]
fn cancels_before_a_leader_that_has_kept_its_quorum_in_isolation_accepts_an_order() {
    run_with_plan(GRACE_PERIOD, add_partitions, 0..4, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let cut = create_cut_around_quorum(simulation, partition);
        stop_client(simulation);

        run_fault(simulation, &cut, [1600 * MILLISECOND, 5 * SECOND][seed as usize % 2])?;

        assert_cancel_precedes_orders(simulation, partition)
    });
}

#[test]
fn cancels_before_a_partition_accepts_an_order_after_a_cut_of_many_nodes() {
    let adjust_plan = |plan: &mut Plan| (0..2).for_each(|_| add_partitions(plan));
    run_with_plan(GRACE_PERIOD, adjust_plan, 2..5, |simulation, seed| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let control_voters = list_voters(simulation, lotus_transport::CONTROL_GROUP);
        let mut side =
            Vec::from_iter((9..16).filter(|node| !control_voters.contains(node)).take(5));
        side.extend(&list_replicas(simulation, partition)[..2]);
        let others = list_other_nodes(simulation, &side);
        let cut = Fault::Cut { links: list_two_way_links(&side, &others) };
        // This selects the node that each one would ask next for a copy of the leases.
        simulation.run_for(seed * SECOND)?;
        simulation.start_fault(&cut);
        simulation.run_for(SECOND)?;
        stop_client(simulation);
        simulation.run_for(3 * SECOND)?;
        assert!(simulation.nodes[side[5]].get_control().unwrap().is_isolated(), "{side:?}");

        simulation.end_fault(&cut);

        assert_cancel_precedes_orders(simulation, partition)
    });
}

#[test]
fn opens_the_market_of_a_forced_survivor_that_has_a_protected_order() {
    use lotus_types::TradingPhase::Continuous;
    run_seeds(0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |_| {})?;
        simulation.start_fault(&create_kill(&[1, 2, GATEWAY]));
        stop_client(simulation);
        simulation.run_for(3 * SECOND)?;
        for group in [lotus_transport::CONTROL_GROUP.0, PARTITION.0] {
            assert!(simulation.force_group(0, lotus_journal::GroupId(group), true));
        }
        simulation.run_for(SECOND)?;

        for _ in 0..20 {
            let request = lotus_partition::MarketRequest::SetPhase { phase: Continuous };
            simulation.submit_market_request(request);
            simulation.run_for(100 * MILLISECOND)?;
        }

        assert_eq!(simulation.get_market_status(PARTITION).map(|it| it.phase), Some(Continuous));
        Ok(())
    });
}

/// The minority cannot tell this cut from the death of the other nodes and their sessions.
#[test]
#[should_panic(expected = "the order of a connected session is canceled")]
fn known_issue_serving_minority_cancels_connected_sessions_orders() {
    run_with_plan(GRACE_PERIOD, add_partitions, 0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let side = list_replicas(simulation, partition);
        let links = list_two_way_links(&side, &list_other_nodes(simulation, &side));

        run_fault(simulation, &Fault::Cut { links }, 6 * SECOND)?;

        simulation.run_for(SECOND)?;
        assert_eq!(simulation.members[0].get_gateway(), get_address(GATEWAY, Service::Order));
        let is_canceled = matches!(
            find_last_report(simulation, partition),
            Some(ReportKind::Canceled { reason: CancelReason::Disconnected, .. })
        );
        assert!(!is_canceled, "the order of a connected session is canceled");
        Ok(())
    });
}

#[test]
fn makes_no_transition_on_an_isolated_leader_while_a_session_has_protected_orders() {
    use lotus_types::{TradingPhase, Transition};
    const CLOSE_TIME: u64 = 12 * SECOND;
    let adjust_plan = |plan: &mut Plan| {
        add_partitions(plan);
        let close = (CLOSE_TIME, Transition::EnterPhase(TradingPhase::Closed));
        plan.market.calendar = Some(crate::market::create_calendar([close]));
    };
    run_with_plan(GRACE_PERIOD, adjust_plan, 0..1, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let partition = simulation.plan.instruments[0].symbol.get_partition(9);
        let voters = simulation.layout.placement.get_voters(lotus_transport::GroupId(partition.0));
        let side = [voters[0].get_index(), voters[1].get_index()];
        let others = Vec::from_iter((0..simulation.nodes.len()).filter(|it| !side.contains(it)));
        stop_client(simulation);

        let cut = Fault::Cut { links: list_two_way_links(&side, &others) };
        simulation.start_fault(&cut);
        simulation.run_for(CLOSE_TIME + 2 * SECOND - simulation.now)?;

        assert_ne!(simulation.get_market_status(partition).unwrap().phase, TradingPhase::Closed);
        simulation.end_fault(&cut);
        simulation.run_for(5 * SECOND)?;
        let last_report = find_last_report(simulation, partition);
        assert_eq!(simulation.get_market_status(partition).unwrap().phase, TradingPhase::Closed);
        let reason = CancelReason::Disconnected;
        let is_expected =
            matches!(last_report, Some(ReportKind::Canceled { reason: it, .. }) if it == reason);
        assert!(is_expected, "{last_report:?}");
        Ok(())
    });
}

#[test]
fn cancels_in_time_while_commits_are_slow() {
    run_seeds(0..2, |simulation, _| {
        start_client(simulation, Service::Order, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let faults = REPLICAS.map(|node| Fault::SlowDisk { node, delay: 600 * MILLISECOND });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        let symbol = simulation.plan.instruments[0].symbol;
        let mut stop_time = 0;

        for order_id in 1..80 {
            let order = create_order(order_id, Side::Buy, 5);
            simulation
                .access_member(1, |member, context| member.send_request(symbol, order, context));
            simulation.run_for(100 * MILLISECOND)?;
            if order_id == 20 {
                stop_time = stop_client(simulation);
            }
        }

        faults.iter().for_each(|fault| simulation.end_fault(fault));
        assert_canceled(simulation, &[1], stop_time, 1000..3000)
    });
}

#[test]
fn cancels_in_time_while_commits_are_slow_and_logons_are_refused() {
    run_seeds(0..2, |simulation, seed| {
        let (has_logins, delay_ms) = (seed == 1, 1000..4000);
        start_client(simulation, Service::Fix, 1, |it| it.disconnect_grace_period = ONE_SECOND)?;
        let faults = REPLICAS.map(|node| Fault::SlowDisk { node, delay: 600 * MILLISECOND });
        faults.iter().for_each(|fault| simulation.start_fault(fault));
        let symbol = simulation.plan.instruments[0].symbol;
        let mut stop_time = 0;

        for order_id in 1..140 {
            let order = create_order(order_id, Side::Buy, 5);
            simulation
                .access_member(1, |member, context| member.send_request(symbol, order, context));
            simulation.run_for(100 * MILLISECOND)?;
            if order_id == 20 {
                stop_time = stop_client(simulation);
            } else if has_logins && order_id > 20 && order_id % 5 == 1 {
                send_refused_login(simulation, GATEWAY, 0);
            }
        }

        faults.iter().for_each(|fault| simulation.end_fault(fault));
        simulation.run_for(5 * SECOND)?;
        assert_canceled(simulation, &[1], stop_time, delay_ms)
    });
}
