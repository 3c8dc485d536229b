//! One firm causes as much work as it can.

use super::scenarios::{
    PARTITION, Roles, create_kill, create_order, find_violations, list_reports, send_action,
};
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_journal::GroupId;
use lotus_options::VenueOptions;
use lotus_replication::ReplicaOptions;
use lotus_runtime::JobQueue;
use lotus_types::{Action, CancelReason, OrderId, ProtectionAction, ReportKind, Side};

/// Runs `script` with the limits and sizes of production.
fn run_with_default_limits(script: impl FnOnce(&mut Simulation, Roles) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        (plan.venue, plan.replica) = (VenueOptions::default(), ReplicaOptions::default());
        plan.venue.snapshot_interval_bytes = 1 << 20;
        (plan.subscriber_count, plan.network.window_size) = (0, 256 << 10);
    };
    assert_eq!(find_violations(1, adjust_plan, script), Vec::<String>::new());
}

fn send_actions(
    simulation: &mut Simulation,
    member: usize,
    actions: impl IntoIterator<Item = Action>,
) {
    let symbol = simulation.plan.instruments[0].symbol;
    simulation.access_member(member, |member, context| {
        actions.into_iter().for_each(|action| member.send_request(symbol, action, context));
    });
}

fn wait_for_outcomes(simulation: &mut Simulation, member: usize) -> Verdict {
    simulation.wait_until(5 * SECOND, |simulation| {
        simulation.members[member].is_idle().then_some(()).ok_or("requests are open".into())
    })
}

/// Sends `actions` from the member that has no random traffic, at 20,000 per second.
fn send_paced_actions(simulation: &mut Simulation, actions: &[Action]) -> Verdict {
    for batch in actions.chunks(100) {
        send_actions(simulation, simulation.plan.member_count, batch.to_vec());
        simulation.run_for(5 * MILLISECOND)?;
    }
    wait_for_outcomes(simulation, simulation.plan.member_count)
}

fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: Side::Sell }
}

fn list_cancels(simulation: &Simulation) -> Vec<(u64, CancelReason)> {
    let get_cancel = |report| match report {
        ReportKind::Canceled { order_id, reason, .. } => Some((order_id.0, reason)),
        _ => None,
    };
    list_reports(simulation).into_iter().filter_map(get_cancel).collect()
}

/// Rests `iceberg_count` icebergs and one more, and sends an order that takes all but the last.
fn start_sweep(simulation: &mut Simulation, iceberg_count: u64) -> Verdict {
    let lot_size = simulation.plan.instruments[0].lot_size.0;
    let create_iceberg = |order_id| {
        let mut action = create_order(order_id, Side::Sell, 100 * lot_size);
        if let Action::New { options, .. } = &mut action {
            options.display_quantity = lot_size as u32;
        }
        action
    };
    send_paced_actions(simulation, &Vec::from_iter((1..=iceberg_count + 1).map(create_iceberg)))?;
    let sweep = create_order(1 << 19, Side::Buy, iceberg_count * 100 * lot_size);
    send_actions(simulation, simulation.plan.member_count, [sweep]);
    Ok(())
}

fn is_order_accepted(simulation: &mut Simulation, member: usize) -> bool {
    send_actions(simulation, member, [create_order(1 << 20, Side::Sell, 10)]);
    wait_for_outcomes(simulation, member).unwrap();
    let member = &simulation.members[member];
    member.get_last_accepted(PARTITION) == Some(member.get_last_request_id())
}

#[test]
fn journals_few_no_op_cancels_and_still_cancels_live_orders() {
    run_with_default_limits(|simulation, _| {
        let kill_switch = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
        let mut actions = [1, 2].map(|id| create_order(id, Side::Sell, 10)).to_vec();
        actions.extend(vec![create_cancel(9); 20_000]);
        actions.extend([create_cancel(1), create_order(3, Side::Sell, 10), create_cancel(3)]);
        send_paced_actions(simulation, &actions)?;
        send_paced_actions(simulation, &vec![kill_switch; 10_000])?;

        let expected = [
            (1, CancelReason::Requested),
            (3, CancelReason::Requested),
            (2, CancelReason::KillSwitch),
        ];
        assert_eq!(list_cancels(simulation), expected);
        let report_count = list_reports(simulation).len();
        assert!((11_000..12_000).contains(&report_count), "{report_count} requests were journaled");
        simulation.run_for(SECOND)?;
        send_action(
            simulation,
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: false }),
        )
    });
}

#[test]
fn follows_a_sweep_of_icebergs_with_a_snapshot_and_a_debt_that_outlives_the_leader() {
    run_with_default_limits(|simulation, Roles { leader, third, .. }| {
        const ICEBERG_COUNT: u64 = 1000;
        let debtor = simulation.plan.member_count;
        start_sweep(simulation, ICEBERG_COUNT)?;
        simulation.wait_until(SECOND, |simulation| {
            let report_count = simulation.members[debtor].reports.len() as u64;
            (report_count > ICEBERG_COUNT * 201)
                .then_some(())
                .ok_or(format!("{report_count} reports arrived"))
        })?;

        let kill = create_kill(&[leader]);
        simulation.start_fault(&kill);
        simulation.run_for(300 * MILLISECOND)?;
        assert_eq!([debtor, 0].map(|member| is_order_accepted(simulation, member)), [false, true]);
        send_action(simulation, create_cancel(ICEBERG_COUNT + 1))?;
        assert_eq!(list_cancels(simulation), [(ICEBERG_COUNT + 1, CancelReason::Requested)]);
        let store = simulation.read_store(third).unwrap();
        assert_eq!(store.get_archive(GroupId(0)).list_snapshots().len(), 1);

        simulation.end_fault(&kill);
        simulation.run_for(2 * SECOND)?;
        assert!(is_order_accepted(simulation, debtor));
        Ok(())
    });
}

#[test]
fn refuses_the_orders_that_were_sequenced_behind_their_firms_sweep() {
    run_with_default_limits(|simulation, Roles { leader, .. }| {
        let debtor = simulation.plan.member_count;
        let quantity = 10 * simulation.plan.instruments[0].lot_size.0;
        start_sweep(simulation, 600)?;
        let orders = (1..10).map(|index| create_order((1 << 19) + index, Side::Buy, quantity));
        send_actions(simulation, debtor, orders);
        wait_for_outcomes(simulation, debtor)?;

        let is_purchase =
            |report: &_| matches!(report, ReportKind::Accepted { side: Side::Buy, .. });
        assert_eq!(list_reports(simulation).into_iter().filter(is_purchase).count(), 1);
        assert_eq!(simulation.find_leader(PARTITION), Some(leader));
        Ok(())
    });
}

#[test]
fn refuses_an_order_behind_a_long_command_instead_of_accepting_it_late() {
    run_with_default_limits(|simulation, Roles { leader, .. }| {
        start_sweep(simulation, 400)?;
        simulation.nodes[leader].turn_cost = 500 * MICROSECOND;
        simulation.run_for(10 * MILLISECOND)?;

        assert!(!is_order_accepted(simulation, 0));
        simulation.run_for(SECOND)?;
        assert!(is_order_accepted(simulation, 0));
        assert_eq!(simulation.find_leader(PARTITION), Some(leader));
        Ok(())
    });
}

fn has_fill(simulation: &Simulation) -> bool {
    matches!(simulation.members[0].reports.last().unwrap().kind, ReportKind::Executed { .. })
}

#[test]
fn replays_a_fill_of_an_absent_session_without_a_job_after_the_ring_has_lost_it() {
    run_with_default_limits(|simulation, Roles { leader, .. }| {
        assert!(is_order_accepted(simulation, 0));
        simulation.access_member(0, |member, context| member.disconnect(context));
        start_sweep(simulation, 400)?;
        simulation.run_for(SECOND)?;
        simulation.nodes[leader].occupy_job_queue(JobQueue::Query, simulation.now, SECOND);
        assert!(!has_fill(simulation));

        simulation.access_member(0, |member, context| member.reconnect(false, context));
        simulation.run_for(200 * MILLISECOND)?;

        assert!(has_fill(simulation));
        Ok(())
    });
}

#[test]
fn replays_a_missed_fill_while_a_long_replay_waits_for_its_job() {
    run_with_default_limits(|simulation, _| {
        let members = [simulation.plan.member_count, 0];
        assert!(is_order_accepted(simulation, 0));
        // The fill reaches its socket, so only a scan of the log finds it again.
        simulation.access_member(0, |member, context| {
            member.pause_until(context.now + 2 * SECOND, context)
        });
        start_sweep(simulation, 400)?;
        simulation.access_member(members[0], |member, context| {
            member.run(context);
            member.pause_until(context.now + SECOND, context);
        });
        for node in super::scenarios::REPLICAS {
            simulation.nodes[node].occupy_job_queue(JobQueue::Scan, simulation.now, 3 * SECOND);
        }
        simulation.run_for(SECOND)?;
        simulation.access_member(0, |member, context| member.disconnect(context));
        simulation.run_for(SECOND)?;
        assert!(!has_fill(simulation));

        simulation.access_member(0, |member, context| member.reconnect(false, context));
        simulation.run_for(200 * MILLISECOND)?;

        let [long, short] = members.map(|index| &simulation.members[index].reports);
        assert!((1000..80_000).contains(&long.len()), "{} reports arrived", long.len());
        assert!(matches!(short.last().unwrap().kind, ReportKind::Executed { .. }));
        Ok(())
    });
}

#[test]
fn admits_a_repeated_kill_switch_behind_a_queued_order() {
    run_with_default_limits(|simulation, _| {
        let kill_switch = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
        send_paced_actions(simulation, &vec![kill_switch; 12_000])?;
        let status = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });
        let member = simulation.plan.member_count;
        send_actions(simulation, member, [kill_switch; 100]);
        simulation.run_for(5 * MILLISECOND)?;

        // The order queues behind the status request.
        send_actions(simulation, member, [status, create_order(1, Side::Sell, 10), kill_switch]);
        wait_for_outcomes(simulation, member)?;

        let request_id = simulation.members[member].get_last_request_id();
        assert!(list_reports(simulation).contains(&ReportKind::KillSwitchState {
            is_engaged_by_group: false,
            request_id,
            canceled_count: 0,
            is_engaged_by_firm: true,
            is_engaged_by_operator: false
        }));
        simulation.run_for(SECOND)?;
        send_action(
            simulation,
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: false }),
        )
    });
}
