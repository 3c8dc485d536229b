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
    let reports = apply_in_slices(replay, &[order]).reports;
    Vec::from_iter(reports.iter().filter_map(|report| match report.kind {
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
