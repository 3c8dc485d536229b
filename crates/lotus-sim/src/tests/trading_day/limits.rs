//! Auction collars, and risk limits in every phase. Prices are in cents.

use super::*;
use lotus_node::OperatorCommand;
use lotus_types::Side::{Buy, Sell};

const CENT: u64 = 100;

fn set_controls(plan: &mut Plan) {
    (plan.instruments[0].tick_size, plan.instruments[0].lot_size) = (Price(CENT), Quantity(1));
    plan.venue = VenueOptions::default();
    plan.protection.risk_limits.max_order_notional = 20_000_000;
    (plan.market.rules.auction_collar_bps, plan.market.rules.auction_extension_ms) = (1000, 500);
}

fn set_limits_only(plan: &mut Plan) {
    set_controls(plan);
    plan.market.rules.auction_collar_bps = 0;
}

/// Sends each id, side, price and quantity. The price of a market order is 0.
fn send_orders(simulation: &mut Simulation, orders: &[(u64, Side, u64, u64)]) -> Verdict {
    orders.iter().try_for_each(|&(order_id, side, cents, quantity)| {
        let mut action = create_order(order_id, side, quantity);
        let Action::New { price, .. } = &mut action else { unreachable!() };
        *price = (cents > 0).then_some(Price(cents * CENT));
        send_action(simulation, action)
    })
}

fn set_phase(simulation: &mut Simulation, phase: TradingPhase) -> Verdict {
    execute_request(simulation, MarketRequest::SetPhase { phase })
}

fn set_reference_price(simulation: &mut Simulation, cents: u64) -> Verdict {
    let symbol = simulation.plan.instruments[0].symbol;
    let action = OperatorAction::SetReferencePrice { symbol, price: Price(cents * CENT) };
    simulation.poll_operator_command(OperatorCommand { command_id: cents, action });
    simulation.run_for(ROUND_TRIP)
}

/// Returns the rejections, and the cancels by a price control.
fn describe_failures(simulation: &Simulation) -> String {
    let describe = |report| match report {
        ReportKind::Rejected { order_id, reason, .. } => Some(format!("{order_id}:{reason:?}")),
        ReportKind::Canceled { order_id, reason: CancelReason::PriceProtection, .. } => {
            Some(format!("{order_id}:canceled"))
        }
        _ => None,
    };
    list_reports(simulation).into_iter().filter_map(describe).collect::<Vec<_>>().join(" ")
}

#[test]
fn extends_an_open_across_a_failover_until_the_erroneous_order_is_corrected() {
    for has_traded in [true, false] {
        assert_correct(0, set_controls, |simulation, Roles { leader, .. }| {
            if has_traded {
                send_orders(simulation, &[(1, Buy, 10_000, 1), (2, Sell, 10_000, 1)])?;
            }
            set_phase(simulation, PreOpen)?;
            send_orders(simulation, &[(3, Buy, 10_000, 3000), (4, Sell, 1, 3001)])?;
            set_phase(simulation, Continuous)?;
            run_fault(simulation, &create_kill(&[leader]), 6100 * MILLISECOND)?;
            send_action(simulation, Action::Cancel { order_id: OrderId(4), side: Sell })?;
            send_orders(simulation, &[(5, Sell, 10_000, 2000)])?;
            simulation.run_for(SECOND)?;

            let expected =
                format!("pre-open {}opening=2000 continuous", "opening-auction ".repeat(13));
            assert_eq!(describe_days(simulation), expected);
            Ok(())
        });
    }
}

#[test]
fn widens_the_collar_of_a_close_twice_and_then_closes_without_trading() {
    for (cents, ending, closing_cents) in [(7000, "closing=1", 7000), (6999, "halted", 10_000)] {
        assert_correct(1, set_controls, |simulation, _| {
            send_orders(simulation, &[(1, Buy, 10_000, 1), (2, Sell, 10_000, 1)])?;
            set_phase(simulation, ClosingAuction)?;
            send_orders(simulation, &[(3, Buy, cents, 1), (4, Sell, cents, 1)])?;
            set_phase(simulation, Closed)?;
            simulation.run_for(2 * SECOND)?;
            execute_request(simulation, MarketRequest::EndDay { day_number: 1 })?;

            let expected = format!("{}{ending} closed end", "closing-auction ".repeat(3));
            assert_eq!(describe_days(simulation), expected);
            let event = FeedEvent::DayEnded { closing_price: Some(Price(closing_cents * CENT)) };
            assert!(list_feed(simulation).iter().any(|message| message.event == event));
            Ok(())
        });
    }
}

#[test]
fn limits_the_collar_of_a_close_that_ends_an_extended_reopening() {
    assert_correct(1, set_controls, |simulation, _| {
        let symbol = simulation.plan.instruments[0].symbol;
        set_reference_price(simulation, 10_000)?;
        execute_request(simulation, MarketRequest::Halt { symbol })?;
        execute_request(simulation, MarketRequest::Resume { symbol, auction_ms: Some(500) })?;
        send_orders(simulation, &[(1, Buy, 6200, 1), (2, Sell, 6200, 1)])?;
        let prefix = format!("halted {}", "reopening-auction ".repeat(4));
        while describe_days(simulation) != prefix.trim_end() {
            assert!(simulation.now < 10 * SECOND, "{}", describe_days(simulation));
            simulation.run_for(100 * MILLISECOND)?;
        }

        set_phase(simulation, Closed)?;

        assert_eq!(describe_days(simulation), format!("{prefix}halted closed"));
        Ok(())
    });
}

#[test]
fn ends_an_extension_at_a_change_of_the_market() {
    for (auction, target, request, expected) in [
        (ClosingAuction, Closed, MarketRequest::EndDay { day_number: 1 }, " halted closed end"),
        (OpeningAuction, Continuous, MarketRequest::SetPhase { phase: Closed }, " closed"),
        (OpeningAuction, Continuous, MarketRequest::SetPhase { phase: OpeningAuction }, ""),
    ] {
        assert_correct(2, set_controls, |simulation, _| {
            set_reference_price(simulation, 10_000)?;
            set_phase(simulation, auction)?;
            send_orders(simulation, &[(1, Buy, 100, 1), (2, Sell, 100, 1)])?;
            set_phase(simulation, target)?;
            execute_request(simulation, request)?;

            assert_eq!(describe_days(simulation), format!("{auction} {auction}{expected}"));
            assert_eq!(simulation.get_market_status(PARTITION).unwrap().interruptions, []);
            Ok(())
        });
    }
}

#[test]
fn values_a_sale_in_an_auction_at_the_reference_price_and_not_at_the_best_bid() {
    assert_correct(0, set_controls, |simulation, _| {
        set_reference_price(simulation, 18_750)?;
        set_phase(simulation, PreOpen)?;
        let orders = [(1, Sell, 1, 1_000_000), (2, Buy, 20_000_000, 1), (3, Sell, 18_750, 100_000)];
        send_orders(simulation, &orders)?;

        assert_eq!(describe_failures(simulation), "1:NotionalLimit");
        Ok(())
    });
}

#[test]
fn cancels_each_sale_that_exceeds_the_notional_limit_at_the_auction_price_from_version_5() {
    uncross_large_sales(4, ("", "pre-open opening=850200 continuous"));
    uncross_large_sales(5, ("2:canceled 1:canceled", "pre-open opening=200 continuous"));
}

fn uncross_large_sales(version: u16, (expected_failures, expected_days): (&str, &str)) {
    let adjust_plan = |plan: &mut Plan| {
        set_limits_only(plan);
        plan.control.initial_version = version;
    };
    assert_correct(0, adjust_plan, |simulation, _| {
        set_phase(simulation, PreOpen)?;
        // The price is 30.00, at which order 2 is worth 21 million, and 200.00 without that.
        send_orders(simulation, &[(1, Sell, 1, 150_000)])?;
        (10..210).try_for_each(|order_id| send_orders(simulation, &[(order_id, Sell, 2, 1)]))?;
        send_orders(simulation, &[(2, Sell, 3, 700_000), (3, Buy, 3000, 660_000)])?;
        send_orders(simulation, &[(4, Buy, 20_000, 100_000), (5, Buy, 20_000, 100_000)])?;
        set_phase(simulation, Continuous)?;
        simulation.run_for(ROUND_TRIP)?;

        assert_eq!(describe_failures(simulation), expected_failures);
        assert_eq!(describe_days(simulation), expected_days);
        Ok(())
    });
}

#[test]
fn values_a_market_purchase_at_the_highest_offer_that_it_reaches() {
    assert_correct(0, set_limits_only, |simulation, _| {
        let offers = [(1, Sell, 1, 1), (2, Sell, 20_000, 100_000), (3, Sell, 20_000, 100_000)];
        send_orders(simulation, &offers)?;
        send_orders(simulation, &[(4, Buy, 0, 200_000), (5, Buy, 0, 100_000)])?;

        assert_eq!(describe_failures(simulation), "4:NotionalLimit");
        Ok(())
    });
}
