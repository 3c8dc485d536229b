//! Cascades and cancels of stop orders.

use super::venue::*;
use super::*;
use lotus_types::OrderTerms;

/// Returns a stop-limit buy of one share from session 10.
fn create_stop(order_id: u64, stop_price: u64) -> Command {
    let terms = OrderTerms { stop_price: Price(stop_price), ..OrderTerms::NONE };
    let options = OrderOptions { terms, ..OrderOptions::NONE };
    create_request(10, 0, create_new(order_id, (Side::Buy, 5000, 1), TimeInForce::Day, options))
}

/// Each of 600 stops buys at the stop price of the next one. Their ids descend with that price.
fn create_chain(max_fill_count: u32) -> Replay {
    let mut replay = create_venue(1);
    let limits = WorkLimits { max_fill_count, max_atomic_cancel_count: 10, cancel_step_length: 8 };
    let rules = [Command::SetRules(4), Command::Market(MarketCommand::SetWorkLimits(limits))];
    let offers = (1000..=1600).map(|id| create_request(20, 0, create_quote(id, Side::Sell, id)));
    let stops = (1..=600).map(|id| create_stop(id, 1600 - id));
    apply_commands(&mut replay, rules.into_iter().chain(offers).chain(stops));
    replay
}

/// Trades at the first stop price, and returns the ids of the activated stops.
fn start_cascade(replay: &mut Replay) -> Vec<u64> {
    let order = create_request(11, 0, create_quote(1, Side::Buy, 1000));
    list_activated_stops(&apply_in_slices(replay, &[order]))
}

fn list_activated_stops(output: &Output) -> Vec<u64> {
    Vec::from_iter(output.reports.iter().filter_map(|report| match report.kind {
        ReportKind::Triggered { order_id, .. } => Some(order_id.0),
        _ => None,
    }))
}

#[test]
fn activates_a_cascade_in_slices_and_by_stop_price() {
    let mut replay = create_chain(2000);

    assert_eq!(start_cascade(&mut replay), Vec::from_iter((1..=600).rev()));

    assert_eq!(replay.books.pool.get_order_count(), 0);
}

#[test]
fn ends_a_long_cascade_in_an_auction_and_keeps_the_other_stops() {
    let mut replay = create_chain(100);

    assert_eq!(start_cascade(&mut replay).len(), 50);

    let book = replay.books.get_book(0);
    assert_eq!(book.get_phase(), TradingPhase::VolatilityAuction);
    assert_eq!(book.iterate_stops().count(), 550);
}

#[test]
fn resumes_an_interrupted_cascade_only_for_the_stops_that_it_has_reached() {
    let mut replay = create_chain(100);
    let stops = (1001..=1120).map(|id| create_stop(id, 900));
    let rules = Command::SetRules(crate::RULES_VERSION);
    apply_commands(&mut replay, std::iter::once(rules).chain(stops));
    assert_eq!(start_cascade(&mut replay), Vec::from_iter(1001..=1050));
    let cancel = create_mass_cancel(20, CancelScope::Firm, None, None);
    apply_commands(&mut replay, [cancel, create_stop(2000, 800)]);
    apply_commands(&mut replay, vec![Command::ContinueCancels(32); 200]);
    assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::VolatilityAuction);

    // Without offers, no further trade triggers anything.
    for _ in 0..3 {
        apply_in_slices(&mut replay, &[Command::Market(MarketCommand::Advance(0))]);
    }

    let book = replay.books.get_book(0);
    assert_eq!(book.get_phase(), TradingPhase::Continuous);
    let mut actual = Vec::from_iter(book.iterate_stops().map(|stop| stop.order_id.0));
    actual.sort_unstable();
    assert_eq!(actual, Vec::from_iter((1..550).chain([2000])));
}

#[test]
fn cancels_waiting_stops_in_the_steps_of_a_large_mass_cancel() {
    let mut replay = create_chain(2000);
    apply_in_slices(&mut replay, &[create_mass_cancel(11, CancelScope::Firm, None, None)]);

    apply_in_slices(&mut replay, &vec![Command::ContinueCancels(32); 200]);

    assert!(!replay.books.pool.has_stops());
    assert_eq!(start_cascade(&mut replay), []);
}

#[test]
fn rejects_a_stop_buy_without_a_limit_if_market_protection_is_off() {
    let (mut replay, mut stop) = (create_chain(2000), create_stop(601, 1));
    if let Command::Request(RequestCommand { action: Action::New { price, .. }, .. }) = &mut stop {
        *price = None;
    }

    let outcome = apply_in_slices(&mut replay, &[stop]).reports[0].kind;

    let expected = lotus_types::RejectReason::LimitPriceRequired;
    assert!(
        matches!(outcome, ReportKind::Rejected { reason, .. } if reason == expected),
        "{outcome:?}"
    );
}

fn break_trade(replay: &mut Replay, report: Report) {
    let ReportKind::Executed { sequence, order_id, side, price, quantity, .. } = report.kind else {
        panic!("{report:?} is no fill")
    };
    let execution = BrokenExecution {
        trade_sequence: sequence,
        execution_number: report.number,
        order_id,
        side,
        price,
        quantity,
        remaining_quantity: Quantity(0),
        is_canceled: false,
        executed_quantity: quantity,
        average_price: AveragePrice::default(),
    };
    let details = OrderDetails { label: None, is_expired: false };
    let command = BreakCommand {
        symbol: report.symbol,
        last_sequence: replay.books.get_book(0).get_last_sequence(),
        change: TradeBreak { trade_sequence: sequence, last_price: None, reference_price: None },
        sides: vec![BrokenSide { session: SessionId(20), execution, details }],
    };
    let attempt = Box::new(BreakAttempt {
        command,
        price_change_count: replay.ledger.get_price_change_count(),
        anchor_times: None,
        is_format_1_trade: false,
        cross: None,
    });
    assert_eq!(apply_in_slices(replay, &[Command::Protection(attempt.into())]).reports.len(), 1);
}

#[test]
fn activates_no_stop_after_an_auction_that_only_broken_trades_have_reached() {
    // The indexes of the broken trades among those at 1000, 1001 and 1001, and the activated stops.
    for (broken_indexes, expected) in
        [(&[][..], &[1, 2][..]), (&[0, 2], &[1, 2]), (&[1, 2], &[1]), (&[0, 1, 2], &[])]
    {
        let mut replay = create_venue(1);
        let rules = TradingRules { volatility_band_bps: 100, ..TradingRules::default() };
        let rules = [Command::SetRules(5), Command::Market(MarketCommand::SetRules(rules))];
        let offers = [(1, 1000), (2, 1001), (3, 1001), (4, 1020)]
            .map(|(id, price)| create_request(20, 0, create_quote(id, Side::Sell, price)));
        let stops = [(1, 1000), (2, 1001)]
            .map(|(id, price)| create_request(10, 0, venue::create_stop(id, Side::Buy, price)));
        apply_commands(&mut replay, rules.into_iter().chain(offers).chain(stops));
        let terms = (Side::Buy, 1020, 4);
        let purchase = create_new(1, terms, TimeInForce::ImmediateOrCancel, OrderOptions::NONE);
        let mut fills = apply_in_slices(&mut replay, &[create_request(11, 0, purchase)]).reports;
        fills.retain(|it| matches!(it.kind, ReportKind::Executed { side: Side::Sell, .. }));
        assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::VolatilityAuction);
        broken_indexes.iter().for_each(|&index| break_trade(&mut replay, fills[index]));

        let commands = [
            MarketCommand::Resume { instrument: 0, auction_ms: Some(0) },
            MarketCommand::Advance(0),
        ];
        let output = apply_in_slices(&mut replay, &commands.map(Command::Market));

        assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Continuous);
        assert_eq!(list_activated_stops(&output), expected, "{broken_indexes:?}");
    }
}
