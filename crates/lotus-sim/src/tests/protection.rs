//! When cancel on disconnect must and must not fire, and mass cancels that a failover interrupts.

use super::scenarios::{
    PARTITION, ROUND_TRIP, Roles, create_order, find_violations, list_reports, send_action,
};
use crate::client::Member;
use crate::fault::Fault;
use crate::network::{HostIndex, Service, get_address};
use crate::plan::Plan;
use crate::random::{MICROSECOND, MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_access::{FirmLimits, ReferenceChange};
use lotus_node::OperatorCommand;
use lotus_options::{ProtectionOptions, VenueOptions};
use lotus_types::{
    Action, CancelReason, CancelScope, OperatorAction, ProtectionAction, RejectReason, ReportKind,
    RiskLimits, Side, TimeInForce,
};
use std::time::Duration;

const GRACE_PERIOD: u64 = SECOND;
const HEARTBEAT_INTERVAL: u64 = 2 * SECOND;
/// Longer than any path to a cancel on disconnect.
const OBSERVATION: u64 = 2 * (GRACE_PERIOD + HEARTBEAT_INTERVAL);

/// Runs `script` with every node a gateway, after the scripted member has entered the day order 1
/// and the good-till-cancel order 2.
fn run_with_orders(script: impl Fn(&mut Simulation, Roles) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        plan.nodes.iter_mut().for_each(|node| node.is_gateway = true);
        (plan.member_count, plan.subscriber_count) = (2, 1);
        plan.protection = ProtectionOptions {
            cancel_on_disconnect: true,
            disconnect_grace_period: Duration::from_nanos(GRACE_PERIOD),
            ..ProtectionOptions::default()
        };
        plan.venue = VenueOptions {
            session_heartbeat_interval: Duration::from_nanos(HEARTBEAT_INTERVAL),
            order_deadline: Duration::from_millis(100),
            ring_capacity: plan.venue.ring_capacity,
            ..VenueOptions::default()
        };
    };
    for seed in 0..4 {
        let violations = find_violations(seed, adjust_plan, |simulation, roles| {
            let mut order = create_order(2, Side::Buy, 10);
            if let Action::New { time_in_force, .. } = &mut order {
                *time_in_force = TimeInForce::GoodTillCancel;
            }
            send_action(simulation, create_order(1, Side::Buy, 10))?;
            send_action(simulation, order)?;
            assert_eq!(count_accepted(simulation), 2);
            simulation.run_for(OBSERVATION)?;
            script(simulation, roles)
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

fn count_accepted(simulation: &Simulation) -> usize {
    list_reports(simulation)
        .iter()
        .filter(|kind| matches!(kind, ReportKind::Accepted { .. }))
        .count()
}

fn list_canceled(simulation: &Simulation, expected_reason: CancelReason) -> Vec<u64> {
    let get_order_id = |kind| match kind {
        ReportKind::Canceled { order_id, reason, .. } => {
            assert_eq!(reason, expected_reason);
            Some(order_id.0)
        }
        _ => None,
    };
    list_reports(simulation).into_iter().filter_map(get_order_id).collect()
}

fn find_gateway(simulation: &Simulation) -> HostIndex {
    let address = simulation.members[simulation.plan.member_count].get_gateway();
    (0..4).find(|&node| get_address(node, Service::Order) == address).unwrap()
}

fn create_kill(nodes: impl Into<Vec<HostIndex>>) -> Fault {
    Fault::Stop { nodes: nodes.into(), is_power_loss: true, damage: None }
}

/// Starts `fault`, keeps the member away for `absence`, and returns the orders that it has lost.
fn run_absence(
    simulation: &mut Simulation,
    fault: Option<Fault>,
    absence: u64,
) -> Result<Vec<u64>, Vec<String>> {
    let member = simulation.plan.member_count;
    fault.iter().for_each(|fault| simulation.start_fault(fault));
    if absence > 0 {
        simulation.access_member(member, Member::disconnect);
        simulation.run_for(absence)?;
        simulation.access_member(member, |member, context| member.reconnect(false, context));
    }
    simulation.run_for(OBSERVATION)?;
    fault.iter().for_each(|fault| simulation.end_fault(fault));
    simulation.run_for(OBSERVATION)?;
    Ok(list_canceled(simulation, CancelReason::Disconnected))
}

#[test]
fn cancels_day_orders_only_after_the_grace_period() {
    run_with_orders(|simulation, _| {
        assert_eq!(run_absence(simulation, None, GRACE_PERIOD * 19 / 20)?, [0; 0]);
        assert_eq!(run_absence(simulation, None, GRACE_PERIOD * 14 / 10)?, [1]);
        Ok(())
    });
}

#[test]
fn cancels_when_the_gateway_dies_and_the_client_stays_away() {
    run_with_orders(|simulation, _| {
        let fault = create_kill([find_gateway(simulation)]);
        let absence = HEARTBEAT_INTERVAL + GRACE_PERIOD * 14 / 10;
        assert_eq!(run_absence(simulation, Some(fault), absence)?, [1]);
        Ok(())
    });
}

#[test]
fn cancels_after_a_restart_of_the_cluster_if_the_client_stays_away() {
    run_with_orders(|simulation, _| {
        let fault = create_kill([0, 1, 2, 3]);
        simulation.start_fault(&fault);
        simulation.end_fault(&fault);
        assert_eq!(run_absence(simulation, None, OBSERVATION)?, [1]);
        Ok(())
    });
}

#[test]
fn keeps_the_orders_of_an_idle_client_through_long_faults_of_the_venue() {
    run_with_orders(|simulation, _| {
        for fault_index in 0..4 {
            let nodes =
                if fault_index < 2 { vec![find_gateway(simulation)] } else { vec![0, 1, 2, 3] };
            let fault =
                if fault_index % 2 == 0 { create_kill(nodes) } else { Fault::Pause { nodes } };
            assert_eq!(run_absence(simulation, Some(fault), 0)?, [0; 0], "fault {fault_index}");
        }
        Ok(())
    });
}

#[test]
fn completes_a_mass_cancel_once_when_its_leader_dies_between_two_slices() {
    run_with_orders(|simulation, roles| {
        let (member, symbol) =
            (simulation.plan.member_count, simulation.plan.instruments[0].symbol);
        for order_id in 3..=2000 {
            simulation.access_member(member, |member, context| {
                member.send_request(symbol, create_order(order_id, Side::Buy, 10), context);
            });
            simulation.run_for(500 * MICROSECOND)?;
        }
        simulation.run_for(SECOND)?;
        assert_eq!(count_accepted(simulation), 2000);
        let get_feed_number = |simulation: &Simulation| {
            simulation.nodes[roles.leader].get_status().unwrap().partitions[0].feed_number
        };
        let first_number = get_feed_number(simulation);
        let slow = Fault::SlowProcessor { node: roles.leader, cost: 100 * MICROSECOND };
        simulation.start_fault(&slow);
        let action = ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None };
        simulation.access_member(member, |member, context| {
            member.send_request(symbol, Action::Protection(action), context);
        });
        let deadline = simulation.now + SECOND;
        while get_feed_number(simulation) == first_number && simulation.now < deadline {
            simulation.run_for(50 * MICROSECOND)?;
        }
        let canceled_count = get_feed_number(simulation) - first_number;
        assert!((1..=256).contains(&canceled_count), "one turn canceled {canceled_count} orders");

        let kill = create_kill([roles.leader]);
        simulation.start_fault(&kill);
        simulation.run_for(2 * SECOND)?;
        [slow, kill].iter().for_each(|fault| simulation.end_fault(fault));
        assert_eq!(list_canceled(simulation, CancelReason::MassCancel), Vec::from_iter(1..=2000));
        let outcome = list_reports(simulation).pop();
        assert!(matches!(outcome, Some(ReportKind::MassCanceled { canceled_count: 2000, .. })));
        Ok(())
    });
}

#[test]
fn keeps_the_operators_kill_switch_through_a_restart_and_the_firms_release() {
    run_with_orders(|simulation, _| {
        let firm = simulation.plan.get_firm(simulation.plan.member_count);
        let set_switch = |simulation: &mut Simulation, is_engaged, expected_count| {
            let action = OperatorAction::KillSwitch { firm, is_engaged };
            let command = OperatorCommand { command_id: is_engaged.into(), action };
            simulation.wait_until(SECOND, |simulation| {
                let count = simulation.poll_operator_command(command).remove(&PARTITION);
                (count == Some(expected_count)).then_some(()).ok_or(format!("count is {count:?}"))
            })
        };
        set_switch(simulation, true, 2)?;
        let fault = create_kill([0, 1, 2, 3]);
        simulation.start_fault(&fault);
        simulation.run_for(100 * MILLISECOND)?;
        simulation.end_fault(&fault);
        simulation.run_for(OBSERVATION)?;
        send_action(
            simulation,
            Action::Protection(ProtectionAction::KillSwitch { is_engaged: false }),
        )?;
        send_action(simulation, create_order(3, Side::Buy, 10))?;
        simulation.run_for(ROUND_TRIP)?;
        let outcome = list_reports(simulation).pop();
        assert!(matches!(
            outcome,
            Some(ReportKind::Rejected { reason: RejectReason::KillSwitch, .. })
        ));
        assert_eq!(list_canceled(simulation, CancelReason::KillSwitch), [1, 2]);

        set_switch(simulation, false, 0)?;
        // A late repetition of the first command has no effect.
        set_switch(simulation, true, 2)?;
        send_action(simulation, create_order(4, Side::Buy, 10))?;
        assert_eq!(count_accepted(simulation), 3);
        Ok(())
    });
}

#[test]
fn keeps_a_firms_limits_at_a_successor_that_has_lost_its_disk() {
    run_with_orders(|simulation, roles| {
        let firm = simulation.plan.get_firm(simulation.plan.member_count);
        let risk = RiskLimits { max_open_orders: 2, ..RiskLimits::default() };
        let limits = Some(FirmLimits { risk: risk.into(), rates: Default::default() });
        assert!(simulation.change_reference(3, ReferenceChange::SetFirmLimits(firm, limits)));
        simulation.run_for(SECOND)?;
        let (nodes, damage) = (vec![roles.successor], Some(crate::node::Damage::Wipe));
        let wipe = Fault::Stop { nodes, is_power_loss: false, damage };
        simulation.start_fault(&wipe);
        simulation.end_fault(&wipe);
        simulation.wait_until_healthy()?;
        let kill = create_kill([roles.leader]);
        simulation.check_failover(&kill)?;

        send_action(simulation, create_order(3, Side::Buy, 10))?;
        let outcome = list_reports(simulation).pop();
        assert!(matches!(
            outcome,
            Some(ReportKind::Rejected { reason: RejectReason::OpenOrderLimit, .. })
        ));
        simulation.end_fault(&kill);
        Ok(())
    });
}

#[test]
fn lists_the_orders_that_an_operator_has_not_canceled() {
    run_with_orders(|simulation, _| {
        let symbol = simulation.plan.instruments[0].symbol;
        let session = lotus_types::SessionId(simulation.plan.member_count as u32);
        for command_id in 1..=3 {
            send_action(
                simulation,
                Action::Protection(ProtectionAction::MassStatus { side: None }),
            )?;
            let order_id = lotus_types::OrderId(command_id);
            let action = OperatorAction::CancelOrder { symbol, session, order_id };
            simulation.poll_operator_command(OperatorCommand { command_id, action });
            simulation.run_for(ROUND_TRIP)?;
        }
        let listed = list_reports(simulation).into_iter().filter_map(|kind| match kind {
            ReportKind::OrderStatus { order_id, .. } | ReportKind::Rejected { order_id, .. } => {
                Some((order_id.0, kind.get_request_id().is_some()))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(listed), [(1, false), (2, true), (2, true), (0, true)]);
        assert_eq!(list_canceled(simulation, CancelReason::Operator), [1, 2]);
        Ok(())
    });
}
