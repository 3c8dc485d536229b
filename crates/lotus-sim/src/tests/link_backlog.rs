//! A command with many reports must not fill the link to their gateway.

use super::scenarios::*;
use crate::fault::{Fault, list_links};
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use lotus_types::{Action, CancelScope, ProtectionAction, ReportKind, Side, Symbol};

/// Their cancellations take about 3.5 MB.
const ORDER_COUNT: u64 = 45_000;
const BATCH_SIZE: u64 = 100;

#[test]
fn replays_the_reports_of_a_mass_cancel_that_the_link_cannot_take() {
    check_link_backlog(1, 2 << 20);
}

/// The leader's shard continues until it learns from shard 0 that the link is congested.
#[test]
fn bounds_the_backlog_of_a_link_that_another_shard_fills() {
    check_link_backlog(4, 3 << 20);
}

fn check_link_backlog(thread_count: usize, length_limit: usize) {
    let adjust_plan = |plan: &mut Plan| {
        plan.thread_counts = vec![thread_count];
        plan.set_typical_timing(MILLISECOND);
        (plan.protection.risk_limits, plan.protection.rate_limits) = Default::default();
        plan.venue.order_deadline *= 100;
        plan.network.window_size = 64 << 10;
    };
    let violations = run_script(0, adjust_plan, |simulation, Roles { leader, .. }| {
        let (symbol, index) = (simulation.plan.instruments[0].symbol, simulation.plan.member_count);
        for first_id in (1..=ORDER_COUNT).step_by(BATCH_SIZE as usize) {
            simulation.access_member(index, |member, context| {
                for order_id in first_id..first_id + BATCH_SIZE {
                    member.send_request(symbol, create_order(order_id, Side::Buy, 10), context);
                }
            });
            simulation.run_for(5 * MILLISECOND)?;
        }
        let links = list_links(&[leader], &[GATEWAY]);
        simulation.start_fault(&Fault::Delay { links, delay: 10 * MILLISECOND });
        simulation.run_for(100 * MILLISECOND)?;

        let action = ProtectionAction::MassCancel { scope: CancelScope::Session, side: None };
        simulation.access_member(index, |member, context| {
            let wildcard = Symbol::create_wildcard(PARTITION);
            member.send_request(wildcard, Action::Protection(action), context);
        });
        let (mut max_length, deadline) = (0, simulation.now + 20 * SECOND);
        while !simulation.members[index].is_idle() && simulation.now < deadline {
            simulation.run_for(2 * MILLISECOND)?;
            let links = simulation.nodes[leader].get_status().unwrap().membership.links;
            max_length = max_length.max(links.last().unwrap().output_length);
        }

        assert!((1 << 20..length_limit).contains(&max_length), "{max_length} unsent bytes");
        let reports = list_reports(simulation);
        let is_cancel = |report: &&_| matches!(report, ReportKind::Canceled { .. });
        assert_eq!(reports.iter().filter(is_cancel).count() as u64, ORDER_COUNT);
        let outcome = simulation.members[index].reports.last().unwrap().kind;
        assert!(matches!(outcome, ReportKind::MassCanceled { canceled_count: 45_000, .. }));
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}
