//! A cluster of the largest required size. Each simulated member is a host, of which there are at
//! most 256, so `lotus bench` covers large session counts instead.

use super::experience::run_flow;
use super::scenarios::create_order;
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::MILLISECOND;
use crate::runner::run_simulation;
use crate::simulation::Simulation;
use lotus_access::ReferenceChange;
use lotus_journal::Durability;
use lotus_options::VenueOptions;
use lotus_partition::MarketRequest;
use lotus_types::{FeedEvent, JournalRecord, PartitionId, Side, Symbol, TradingPhase};
use lotus_types::{Instrument, Price, Quantity};

const NODE_COUNT: u16 = 64;
const PARTITION_COUNT: u16 = 256;
const INSTRUMENT_COUNT: usize = 40_000;
const MEMBER_COUNT: usize = 64;

fn enlarge_plan(plan: &mut Plan) {
    plan.set_size(NODE_COUNT, PARTITION_COUNT, INSTRUMENT_COUNT);
    plan.member_count = MEMBER_COUNT;
    plan.store.durability = Durability::Synced;
    plan.venue = VenueOptions { ring_capacity: 256, ..VenueOptions::default() };
}

#[test]
fn cluster_of_64_nodes_survives_a_power_loss_in_one_zone() {
    let result = run_simulation(0, enlarge_plan, |simulation, _| {
        simulation.wait_until_healthy()?;
        simulation.set_trading(true);
        let nodes = simulation.plan.list_zone_nodes(0);
        let fault = Fault::Stop { nodes, is_power_loss: true, damage: None };
        simulation.check_failover(&fault)?;
        simulation.end_fault(&fault);
        simulation.check_history()
    });
    assert_eq!(result.violations, Vec::<String>::new());
    assert!(result.request_count > 1_000, "request_count is {}", result.request_count);
}

/// The simulator reports an activation that exceeds its budget as a violation.
#[test]
fn rebuilds_a_partition_of_10_000_instruments_within_the_activation_budget() {
    let adjust_plan = |plan: &mut Plan| {
        enlarge_plan(plan);
        plan.nodes.truncate(3);
        plan.instruments.truncate(10_000);
        (plan.partition_count, plan.member_count) = (1, 2);
        plan.probe_symbols = Symbol::list_probes(1);
    };
    let result = run_simulation(0, adjust_plan, |simulation, _| {
        simulation.wait_until_healthy()?;
        simulation.set_trading(true);
        let leader = simulation.find_leader(PartitionId(0)).expect("the cluster is healthy");
        let crash = Fault::CrashProcess { node: leader, name: "instrument-S0".to_owned() };
        let stop = Fault::Stop { nodes: vec![leader], is_power_loss: false, damage: None };
        for fault in [crash, stop] {
            simulation.start_fault(&fault);
            simulation.run_for(10 * MILLISECOND)?;
            simulation.end_fault(&fault);
            simulation.wait_until_healthy()?;
        }
        simulation.check_history()
    });
    assert_eq!(result.violations, Vec::<String>::new());
}

/// Without a request it has no owner, whose exit would restart the applier.
#[test]
fn skips_a_command_that_panics_in_an_idle_instrument() {
    let adjust_plan = |plan: &mut Plan| {
        enlarge_plan(plan);
        plan.nodes.truncate(3);
        plan.instruments.truncate(1100);
        (plan.partition_count, plan.member_count) = (1, 2);
        plan.probe_symbols = Symbol::list_probes(1);
    };
    let result = run_simulation(0, adjust_plan, |simulation, _| {
        simulation.wait_until_healthy()?;
        simulation.start_fault(&Fault::Poison { symbol: "S999".parse().unwrap() });
        simulation.run_for(100 * MILLISECOND)?;
        assert!(simulation.has_poisoned_commands);
        simulation.wait_until_healthy()?;
        simulation.check_history()
    });
    assert_eq!(result.violations, Vec::<String>::new());
}

/// Only the first 1,024 instruments have an owner before their first request.
#[test]
fn takes_idle_instruments_through_an_auction_without_repeating_their_imbalance() {
    let adjust_plan = |plan: &mut Plan| {
        enlarge_plan(plan);
        plan.nodes.truncate(3);
        plan.instruments.truncate(1100);
        (plan.partition_count, plan.member_count) = (1, 2);
        (plan.probe_symbols, plan.market) = (Symbol::list_probes(1), Default::default());
    };
    let result = run_simulation(0, adjust_plan, |simulation, _| {
        let [traded, idle] = ["S998", "S999"].map(|name| name.parse::<Symbol>().unwrap());
        simulation.wait_until_healthy()?;
        execute_request(
            simulation,
            MarketRequest::SetPhase { phase: TradingPhase::OpeningAuction },
        )?;

        for (order_id, side) in [(1, Side::Buy), (2, Side::Sell)] {
            simulation.access_member(order_id as usize, |member, context| {
                member.send_request(traded, create_order(order_id, side, 10), context)
            });
        }
        simulation.run_for(3500 * MILLISECOND)?;
        execute_request(simulation, MarketRequest::SetPhase { phase: TradingPhase::Continuous })?;

        let records = simulation.read_journals().unwrap().remove(0);
        let count_events = |symbol, is_counted: fn(FeedEvent) -> bool| {
            let is_match = |record: &&_| matches!(record, JournalRecord::Feed(it) if it.symbol == symbol && is_counted(it.event));
            records.iter().filter(is_match).count()
        };
        let is_imbalance = |event| matches!(event, FeedEvent::Imbalance { .. });
        assert!(count_events(traded, is_imbalance) >= 3);
        assert_eq!(count_events(idle, is_imbalance), 1);
        assert_eq!(count_events(idle, |it| matches!(it, FeedEvent::PhaseChanged { .. })), 2);
        assert_eq!(count_events(traded, |it| matches!(it, FeedEvent::AuctionExecuted { .. })), 2);
        simulation.check_history()
    });
    assert_eq!(result.violations, Vec::<String>::new());
}

#[test]
fn lists_20_000_series_during_trading_within_the_budget_and_without_a_missed_order() {
    let create_series = |index| Instrument {
        symbol: format!("XYZ   270115C{index:08}").parse().unwrap(),
        tick_size: Price(1),
        lot_size: Quantity(1),
    };
    let count_instruments = |simulation: &Simulation| -> usize {
        let statuses =
            simulation.plan.iterate_partitions().filter_map(|id| simulation.get_market_status(id));
        statuses.map(|status| status.listed_instrument_count).sum()
    };
    run_flow(
        3,
        |_| {},
        |simulation, flow| {
            let expected_count = count_instruments(simulation) + 20_000;
            let mut changes =
                Vec::from_iter((0..20_000).map(create_series).map(ReferenceChange::ListInstrument));

            while !changes.is_empty() {
                let batch = changes.iter().take(1024).cloned().collect();
                changes.drain(..simulation.submit_changes(0, batch).unwrap_or(0));
                flow.run_for(simulation, 10 * MILLISECOND)?;
            }
            flow.run_for(simulation, 500 * MILLISECOND)?;

            assert_eq!(count_instruments(simulation), expected_count);
            assert_eq!(flow.take_miss_count(simulation)?, 0);
            Ok(())
        },
    );
}
