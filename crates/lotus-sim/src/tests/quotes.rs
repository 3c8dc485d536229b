//! Scripted mass quotes. The history checker compares each with the reference book.

use super::scenarios::{ROUND_TRIP, find_violations, run_fault};
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::plan::Plan;
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_options::VenueOptions;
use lotus_partition::MarketRequest;
use lotus_types::*;

const SERIES_COUNT: usize = 250;
const MAKER: usize = 0;
const TAKER: usize = 1;

/// Lists two products, and makes nothing random refuse a request.
fn list_products(plan: &mut Plan) {
    let create_instrument = |index| Instrument {
        symbol: format!("P{} SERIES{index}", index / SERIES_COUNT).parse().unwrap(),
        tick_size: Price(1),
        lot_size: Quantity(1),
    };
    plan.instruments = (0..SERIES_COUNT + 2).map(create_instrument).collect();
    (plan.member_count, plan.network.window_size) = (2, 1 << 20);
    plan.venue = VenueOptions::default();
}

fn run_quotes(script: impl FnOnce(&mut Simulation, &[Symbol], usize) -> Verdict) {
    let violations = find_violations(0, list_products, |simulation, roles| {
        let symbols = Vec::from_iter(simulation.plan.instruments.iter().map(|it| it.symbol));
        script(simulation, &symbols, roles.leader)
    });
    assert_eq!(violations, Vec::<String>::new());
}

fn send_quotes(simulation: &mut Simulation, symbols: &[Symbol], bid: u64, quantity: u64) {
    let entries = Vec::from_iter(symbols.iter().map(|&symbol| QuoteEntry {
        symbol,
        bid_price: Price(bid),
        bid_quantity: Quantity(quantity),
        offer_price: Price(bid + 2),
        offer_quantity: Quantity(quantity),
    }));
    simulation.access_member(MAKER, |member, context| member.send_quotes(&entries, context));
}

fn send_request(simulation: &mut Simulation, index: usize, symbol: Symbol, action: Action) {
    simulation.access_member(index, |member, context| member.send_request(symbol, action, context));
}

fn create_order(order_id: u64, side: Side, price: u64, time_in_force: TimeInForce) -> Action {
    let (order_id, price, options) = (OrderId(order_id), Some(Price(price)), OrderOptions::NONE);
    Action::New { order_id, side, price, quantity: Quantity(10), time_in_force, options }
}

/// Returns the maker's reports of the next two round trips.
fn receive_reports(simulation: &mut Simulation) -> Result<Vec<ReportKind>, Vec<String>> {
    let start = simulation.members[MAKER].reports.len();
    simulation.run_for(2 * ROUND_TRIP)?;
    Ok(simulation.members[MAKER].reports[start..].iter().map(|report| report.kind).collect())
}

fn count_cancels(reports: &[ReportKind], expected: CancelReason) -> usize {
    let is_match =
        |kind: &&_| matches!(kind, ReportKind::Canceled { reason, .. } if *reason == expected);
    reports.iter().filter(is_match).count()
}

fn get_counts(reports: &[ReportKind]) -> (u16, u32) {
    match reports.last() {
        Some(&ReportKind::MassQuoteApplied { rejected_count, feed_message_count, .. }) => {
            (rejected_count, feed_message_count)
        }
        _ => panic!("no outcome ends {reports:?}"),
    }
}

#[test]
fn fills_three_of_500_quotes_in_a_sweep_and_quotes_again_only_after_the_right_reset() {
    run_quotes(|simulation, symbols, _| {
        let limits = QuoteLimits { window_ms: 1000, max_fill_count: 3, ..QuoteLimits::default() };
        let action = Action::Protection(ProtectionAction::SetQuoteLimits(limits));
        send_request(simulation, MAKER, Symbol::create_wildcard(PartitionId(0)), action);
        send_quotes(simulation, symbols, 100, 10);
        receive_reports(simulation)?;

        for &symbol in &symbols[..SERIES_COUNT] {
            for (order_id, side, price) in [(1, Side::Buy, 102), (2, Side::Sell, 100)] {
                let order = create_order(order_id, side, price, TimeInForce::ImmediateOrCancel);
                send_request(simulation, TAKER, symbol, order);
            }
        }

        let reports = receive_reports(simulation)?;
        let fills = reports.iter().filter(|kind| matches!(kind, ReportKind::Executed { .. }));
        assert_eq!(
            (fills.count(), count_cancels(&reports, CancelReason::QuoteProtection)),
            (3, 497)
        );
        let Some(&ReportKind::QuoteProtectionState { trigger_id, .. }) = reports.last() else {
            panic!("no trigger ends {reports:?}");
        };
        for (trigger_id, expected) in [(trigger_id - 1, 500), (trigger_id, 0)] {
            let reset = Action::Protection(ProtectionAction::ResetQuoteProtection { trigger_id });
            send_request(simulation, MAKER, symbols[7], reset);
            send_quotes(simulation, symbols, 100, 10);
            // The other product has kept its quotes, so they cause no feed message.
            assert_eq!(
                get_counts(&receive_reports(simulation)?),
                (expected, 500 - u32::from(expected))
            );
        }
        Ok(())
    });
}

#[test]
fn moves_every_quote_by_more_than_its_spread_without_a_rejection() {
    run_quotes(|simulation, symbols, _| {
        for bid in [100, 110, 90] {
            send_quotes(simulation, &symbols[..SERIES_COUNT], bid, 10);

            let reports = receive_reports(simulation)?;

            assert_eq!((reports.len(), get_counts(&reports)), (1, (0, 500)));
        }
        Ok(())
    });
}

#[test]
fn cancels_quotes_but_no_order_on_request_and_at_a_halt() {
    run_quotes(|simulation, symbols, _| {
        send_request(
            simulation,
            MAKER,
            symbols[0],
            create_order(1, Side::Buy, 90, TimeInForce::Day),
        );
        send_quotes(simulation, &symbols[..5], 100, 10);
        receive_reports(simulation)?;

        execute_request(simulation, MarketRequest::Halt { symbol: symbols[0] })?;
        send_request(
            simulation,
            MAKER,
            Symbol::create_wildcard(PartitionId(0)),
            Action::QUOTE_CANCEL,
        );

        receive_reports(simulation)?;

        let reports =
            Vec::from_iter(simulation.members[MAKER].reports[2..].iter().map(|it| it.kind));
        let counts =
            [CancelReason::Halt, CancelReason::MassCancel].map(|it| count_cancels(&reports, it));
        assert_eq!((counts, reports.len()), ([2, 8], 11));
        Ok(())
    });
}

#[test]
fn gives_each_mass_quote_one_outcome_when_the_leader_fails() {
    run_quotes(|simulation, symbols, leader| {
        for round in 0..40 {
            send_quotes(simulation, &symbols[..20], 100 + round, 10);
            simulation.run_for(MILLISECOND / 4)?;
        }
        let fault = Fault::Stop { nodes: vec![leader], is_power_loss: true, damage: None };
        run_fault(simulation, &fault, SECOND)?;
        send_quotes(simulation, &symbols[..20], 50, 10);

        assert_eq!(get_counts(&receive_reports(simulation)?), (0, 40));
        assert!(simulation.members[MAKER].is_idle());
        Ok(())
    });
}

/// Only the history checker judges the result.
#[test]
fn withdraws_the_quotes_after_one_fill() {
    run_quotes(|simulation, symbols, _| {
        let limits = QuoteLimits { window_ms: 1, max_quantity: 10, ..QuoteLimits::default() };
        let action = Action::Protection(ProtectionAction::SetQuoteLimits(limits));
        send_request(simulation, MAKER, symbols[1], action);
        send_quotes(simulation, &symbols[..2], 100, 10);
        receive_reports(simulation)?;

        send_request(
            simulation,
            TAKER,
            symbols[0],
            create_order(1, Side::Buy, 102, TimeInForce::Day),
        );

        assert!(matches!(receive_reports(simulation)?[0], ReportKind::Executed { .. }));
        Ok(())
    });
}
