//! A credit limit across three partitions, through failovers, cuts and a forced recovery.

mod allocation;
mod limit_changes;
mod lost_gifts;

use super::generations::{add_other_partitions, lose_history, set_phase};
use super::scenarios::{
    ROUND_TRIP, create_kill, create_order, find_violations, list_reports, run_script,
};
use crate::fault::{Fault, list_two_way_links};
use crate::plan::Plan;
use crate::random::{MILLISECOND, Random};
use crate::simulation::{Simulation, Verdict};
use lotus_frames::{CreditBody, CreditMessage};
use lotus_ledger::{CreditUpdate, Ledger};
use lotus_partition::Partition;
use lotus_types::{
    Action, Instrument, OrderId, PartitionId, Price, Quantity, RejectReason, ReportKind, Side,
    Symbol, TradingPhase,
};

/// In currency units. Each order is worth one.
const LIMIT: usize = 31;

fn adjust_plan(plan: &mut Plan) {
    add_other_partitions(plan);
    let create_instrument = |partition| {
        let mut symbols = (0..).map(|index| format!("S{index}").parse::<Symbol>().unwrap());
        let symbol = symbols.find(|symbol| symbol.get_partition(3).0 == partition).unwrap();
        Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) }
    };
    plan.instruments = (0..3).map(create_instrument).collect();
    plan.protection.risk_limits.max_traded_notional = LIMIT as u64;
}

fn send_request(simulation: &mut Simulation, partition_index: usize, action: Action) -> Verdict {
    let symbol = simulation.plan.instruments[partition_index].symbol;
    simulation.access_member(simulation.plan.member_count, |member, context| {
        member.send_request(symbol, action, context);
    });
    simulation.run_for(ROUND_TRIP)
}

/// Sends `count` bids to one partition, and returns the number of the member's live orders.
fn send_bids(
    simulation: &mut Simulation,
    partition_index: usize,
    count: usize,
) -> Result<usize, Vec<String>> {
    for _ in 0..count {
        send_request(simulation, partition_index, create_order(simulation.now, Side::Buy, 200))?;
    }
    let count_change = |kind: &ReportKind| match kind {
        ReportKind::Accepted { .. } => 1,
        ReportKind::Canceled { .. } => -1,
        _ => 0,
    };
    Ok(list_reports(simulation).iter().map(count_change).sum::<isize>() as usize)
}

#[test]
fn lets_one_partition_use_exactly_the_limit_and_then_passes_freed_credit_on() {
    let violations = find_violations(0, adjust_plan, |simulation, _| {
        assert_eq!(send_bids(simulation, 1, 2 * LIMIT)?, LIMIT);
        let reports = list_reports(simulation);
        let reason = RejectReason::TradedNotionalLimit;
        assert!(
            matches!(reports.last(), Some(ReportKind::Rejected { reason: it, .. }) if *it == reason)
        );
        assert_eq!(send_bids(simulation, 2, 10)?, LIMIT);

        for kind in &reports[..5] {
            let &ReportKind::Accepted { order_id, side, .. } = kind else { panic!("{kind:?}") };
            send_request(simulation, 1, Action::Cancel { order_id, side })?;
        }

        assert_eq!(send_bids(simulation, 2, 20)?, LIMIT);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn neither_exceeds_nor_loses_credit_through_failovers_and_cuts() {
    for seed in 0..3 {
        let violations = find_violations(seed, adjust_plan, |simulation, _| {
            let mut random = Random::new(seed);
            for _ in 0..8 {
                // The fault starts at some step of the transfer that this order causes.
                let symbol = simulation.plan.instruments[random.draw_index(3)].symbol;
                let order = create_order(simulation.now, Side::Buy, 200 * LIMIT as u64);
                let cancel = Action::Cancel { order_id: OrderId(simulation.now), side: Side::Buy };
                simulation.access_member(simulation.plan.member_count, |member, context| {
                    member.send_request(symbol, order, context);
                    member.send_request(symbol, cancel, context);
                });
                simulation.run_for(random.draw_uniform(0..=6 * MILLISECOND))?;
                let leader = simulation.find_leader(PartitionId(random.draw_index(3) as u16));
                let nodes = Vec::from_iter(leader);
                let others = Vec::from_iter((0..9).filter(|&node| Some(node) != leader));
                let cut = Fault::Cut { links: list_two_way_links(&nodes, &others) };
                let fault = if random.draw_chance(50) { cut } else { create_kill(&nodes) };
                simulation.start_fault(&fault);
                assert!(send_bids(simulation, random.draw_index(3), 8)? <= LIMIT);
                simulation.end_fault(&fault);
                simulation.wait_until_healthy()?;
            }
            assert_eq!(send_bids(simulation, 0, 3 * LIMIT)?, LIMIT);
            Ok(())
        });
        assert_eq!(violations, Vec::<String>::new(), "seed {seed}");
    }
}

#[test]
fn does_not_use_credit_that_a_lost_history_has_given_away() {
    let violations = run_script(0, adjust_plan, |simulation, roles| {
        lose_history(simulation, roles, |simulation| {
            assert_eq!(send_bids(simulation, 1, 2 * LIMIT)?, LIMIT);
            Ok(())
        })?;
        set_phase(simulation, TradingPhase::Continuous)?;
        assert_eq!(send_bids(simulation, 0, 10)?, LIMIT);

        let ReportKind::Accepted { order_id, side, .. } = list_reports(simulation)[0] else {
            panic!()
        };
        send_request(simulation, 1, Action::Cancel { order_id, side })?;

        assert_eq!(send_bids(simulation, 0, 10)?, LIMIT);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

#[test]
fn refuses_only_a_market_purchase_that_can_depend_on_a_cache_until_the_finalization() {
    use lotus_types::{OrderOptions, SelfTradePrevention::CancelResting, TimeInForce};
    let start_at_old_version = |plan: &mut Plan| {
        adjust_plan(plan);
        plan.new_release_percent = Some(100);
        plan.protection.risk_limits.max_order_notional = 2;
    };
    let violations = find_violations(0, start_at_old_version, |simulation, _| {
        // The offer and a purchase arrive together, so the offer is not applied yet.
        let is_answered = |simulation: &mut Simulation, has_new_offer: bool, quantity| {
            let offer = create_order(simulation.now + 1, Side::Sell, 1);
            let purchase = Action::New {
                order_id: OrderId(simulation.now),
                side: Side::Buy,
                price: None,
                quantity: Quantity(quantity),
                time_in_force: TimeInForce::FillOrKill,
                options: OrderOptions {
                    self_trade_prevention: Some(CancelResting),
                    ..OrderOptions::NONE
                },
            };
            let (symbol, count) =
                (simulation.plan.instruments[0].symbol, list_reports(simulation).len());
            simulation.access_member(simulation.plan.member_count, |member, context| {
                for action in [offer, purchase].into_iter().skip(usize::from(!has_new_offer)) {
                    member.send_request(symbol, action, context);
                }
            });
            simulation.run_for(ROUND_TRIP).unwrap();
            list_reports(simulation).len() > count + usize::from(has_new_offer)
        };

        // At the price of the offer, `max_order_notional` allows a quantity of 400.
        let cases = [(false, 401), (true, 401), (false, 401), (false, 400)];
        let actual =
            cases.map(|(has_offer, quantity)| is_answered(simulation, has_offer, quantity));

        assert_eq!(actual, [true, false, false, true]);
        simulation.complete_upgrade()?;
        assert!(is_answered(simulation, true, 401));
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}

/// Returns the totals of partition 1 for partition 0.
fn create_update(ledger: &Ledger) -> CreditUpdate {
    let (credit, day_number) = (ledger.get_credit(), ledger.trading_day.get_day_number());
    let scopes = credit.iterate_accounts(None).map(|(scope, _)| scope);
    let entries = scopes.map(|scope| credit.create_entry(scope, PartitionId(0))).collect();
    CreditUpdate { sender: PartitionId(1), generation: 0, day_number, entries }
}

fn access_leader<R>(simulation: &mut Simulation, id: u16, call: impl FnOnce(&Partition) -> R) -> R {
    let leader = simulation.find_leader(PartitionId(id)).expect("the partition has a leader");
    simulation.nodes[leader]
        .access_partition(simulation.now, PartitionId(id), |node| {
            call(&node.find_partition(PartitionId(id)).unwrap())
        })
        .unwrap()
}

#[test]
fn does_not_complete_a_synchronization_whose_merge_an_interruption_has_dropped() {
    let violations = run_script(0, adjust_plan, |simulation, roles| {
        // The pause withholds the real answer of partition 1.
        let (pause, mut update) = (Fault::Pause { nodes: vec![3, 4, 5] }, None);
        lose_history(simulation, roles, |simulation| {
            assert_eq!(send_bids(simulation, 1, 2 * LIMIT)?, LIMIT);
            update = access_leader(simulation, 1, |it| it.access_ledger(create_update));
            simulation.start_fault(&pause);
            Ok(())
        })?;
        set_phase(simulation, TradingPhase::Continuous)?;

        access_leader(simulation, 0, |partition| {
            assert_eq!(
                partition.access_ledger(|it| it.get_credit().needs_synchronization()),
                Some(true)
            );
            let generation = partition.access_ledger(|it| it.generations.get_current_number());
            let body = CreditBody::Page { after_scope: None, generation: generation.unwrap() };
            partition.handle_credit_message(CreditMessage { update: update.unwrap(), body });
            partition.applier.call(|applier, _| applier.stop_serving()).unwrap();
            partition.applier.wake();
        });
        simulation.run_for(200 * MILLISECOND)?;

        assert_eq!(send_bids(simulation, 0, 10)?, LIMIT);
        simulation.end_fault(&pause);
        Ok(())
    });
    assert_eq!(violations, Vec::<String>::new());
}
