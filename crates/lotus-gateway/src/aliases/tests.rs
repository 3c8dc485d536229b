//! The chains after each sequence of requests and outcomes.

use super::chain::{MAX_CHAIN_LENGTH, MAX_LOOKUP_CHAIN_LENGTH};
use super::*;
use Outcome::{Failed, Succeeded, Unknown};
use lotus_types::*;

#[derive(Clone, Copy)]
enum Outcome {
    Succeeded,
    Failed,
    /// Rejected because no order has the replaced id.
    Unknown,
}

/// The replaced id, or 0 for a new order, the created id, and the outcome if there is one.
type Row = (u64, u64, Option<Outcome>);

const UNKNOWN_ORDER: ReportKind = ReportKind::Rejected {
    request_id: RequestId(0),
    order_id: OrderId(0),
    reason: RejectReason::UnknownOrder,
};

fn create_cancel(request_id: u64, order_id: u64) -> Request {
    create_request(request_id, Action::Cancel { order_id: OrderId(order_id), side: Side::Buy })
}

/// Returns the number of ids that `cancel` carries, and whether they are incomplete.
fn measure_chain(aliases: &Aliases, cancel: &Request) -> (usize, bool) {
    let (order_ids, state) = aliases.find_chain(cancel, false, 0);
    (order_ids.len(), state.is_some_and(|state| state.is_incomplete))
}

fn create_request(request_id: u64, action: Action) -> Request {
    Request { request_id: RequestId(request_id), symbol: "A".parse().unwrap(), action }
}

fn create_replace(request_id: u64, from: u64, to: u64) -> Request {
    let (order_id, new_order_id) = (OrderId(from), OrderId(to));
    let (side, price, quantity) = (Side::Buy, Price(1), Quantity(1));
    create_request(request_id, Action::Replace { order_id, new_order_id, side, price, quantity })
}

fn create_report(&Request { request_id, symbol, action }: &Request, outcome: Outcome) -> Report {
    let (order_id, sequence, side) = (action.get_order_id(), Sequence(1), Side::Buy);
    let kind = match (outcome, action) {
        (Succeeded, Action::Replace { new_order_id, price, quantity, .. }) => {
            ReportKind::Replaced {
                request_id,
                sequence,
                order_id,
                new_order_id,
                side,
                price,
                open_quantity: quantity,
                executed_quantity: Quantity(0),
                average_price: Default::default(),
            }
        }
        (Succeeded, Action::New { price, quantity, time_in_force, options, .. }) => {
            ReportKind::Accepted {
                request_id,
                sequence,
                order_id,
                side,
                price,
                quantity,
                time_in_force,
                options,
            }
        }
        (Unknown, _) => {
            ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownOrder }
        }
        _ => ReportKind::Rejected { request_id, order_id, reason: RejectReason::InvalidPrice },
    };
    Report { number: request_id.0, timestamp: Timestamp(0), symbol, kind }
}

/// Records all requests first if `is_pipelined`, and otherwise each with its outcome.
fn record_rows(rows: &[Row], is_pipelined: bool) -> Aliases {
    let (mut aliases, rows) = (Aliases::new(true), Vec::from_iter((1..).zip(rows)));
    for batch in rows.chunks(if is_pipelined { rows.len() } else { 1 }) {
        for &(id, &(from, to, _)) in batch.iter().filter(|(_, row)| row.0 > 0) {
            aliases.record_replace(&create_replace(id, from, to));
        }
        for &(id, &(from, to, outcome)) in batch {
            let Some(outcome) = outcome else { continue };
            let request = match from {
                0 => create_request(id, super::ledger_tests::create_quote(to, 1)),
                _ => create_replace(id, from, to),
            };
            let report = create_report(&request, outcome);
            aliases.handle_report(&report, request.request_id, |_| true);
            aliases.record_absent_ids(&request, &report.kind);
            aliases.handle_outcome(&request);
        }
    }
    aliases
}

#[track_caller]
fn assert_chain(rows: &[Row], order_id: u64, expected: &[u64]) {
    let cancel = Action::Cancel { order_id: OrderId(order_id), side: Side::Buy };
    for is_pipelined in [false, true] {
        let aliases = record_rows(rows, is_pipelined);
        let (order_ids, _) = aliases.find_chain(&create_request(u64::MAX, cancel), false, 0);
        assert_eq!(Vec::from_iter(order_ids.iter().map(|order_id| order_id.0)), expected);
    }
}

#[test]
fn follows_replaces_until_they_succeed() {
    assert_chain(&[(10, 11, None), (11, 12, None)], 12, &[11, 10]);
    assert_chain(&[(10, 11, Some(Succeeded)), (11, 12, Some(Failed))], 12, &[11]);
    assert!(!record_rows(&[(1, 2, Some(Succeeded)), (2, 1, Some(Succeeded))], true).has_links());
}

#[test]
fn keeps_the_first_id_in_bounded_memory_when_every_replace_fails() {
    let get_outcome = |id| Some(if id == 1 { Failed } else { Unknown });
    let rows = Vec::from_iter((1..20_000).map(|id| (id, id + 1, get_outcome(id))));

    assert_chain(&rows, 10_000, &Vec::from_iter((1..10_000).rev()));
    assert_eq!(record_rows(&rows, false).links.get_count(), CAPACITY);
}

#[test]
fn carries_every_id_that_may_be_live_or_marks_the_chain_as_incomplete() {
    for (outcome, is_pipelined) in [(None, true), (Some(Failed), true), (Some(Failed), false)] {
        let chains = [0, 1].map(|excess_count| {
            let length = (MAX_CHAIN_LENGTH + excess_count) as u64;
            let rows = Vec::from_iter((1..=length).map(|id| (id, id + 1, outcome)));
            measure_chain(&record_rows(&rows, is_pipelined), &create_cancel(u64::MAX, length + 1))
        });
        let incomplete_length = if is_pipelined { MAX_CHAIN_LENGTH } else { 0 };
        assert_eq!(chains, [(MAX_CHAIN_LENGTH, false), (incomplete_length, true)]);
    }
}

/// Returns the unanswered replaces from 1 to 4,000, and three admitted cancels of that id.
fn create_long_chain() -> (Aliases, [Request; 3]) {
    let aliases = record_rows(&Vec::from_iter((1..4000).map(|id| (id, id + 1, None))), true);
    let cancels = [5000, 5001, 5002].map(|request_id| create_cancel(request_id, 4000));
    (aliases, cancels)
}

#[test]
fn stops_counting_the_ids_of_a_repeated_cancel_beyond_those_that_its_session_can_pay_for() {
    let (mut aliases, [first, second, _]) = create_long_chain();
    assert_eq!(aliases.charge_cancel(&first, 8), (0, false));

    let start_count = lotus_types::get_reduction_count();
    assert_eq!(aliases.charge_cancel(&second, 8), (8, true));
    assert_eq!(lotus_types::get_reduction_count() - start_count, 8);
    assert_eq!(
        [first, second].map(|cancel| measure_chain(&aliases, &cancel)),
        [(3999, false), (8, true)]
    );
}

#[test]
fn charges_no_ids_to_the_retry_of_a_first_cancel_that_has_expired() {
    let (mut aliases, [first, second, third]) = create_long_chain();
    aliases.charge_cancel(&first, 8);
    aliases.refund_cancel(&first);
    assert_eq!(aliases.charge_cancel(&second, 8), (0, false));

    aliases.refund_cancel(&third);
    assert_eq!(aliases.charge_cancel(&third, 8), (8, true));
}

#[test]
fn sends_no_ids_that_an_earlier_cancel_has_found_absent() {
    let (mut aliases, [first, second, _]) = create_long_chain();
    aliases.charge_cancel(&first, 8);
    aliases.record_absent_ids(&first, &UNKNOWN_ORDER);
    aliases.handle_outcome(&first);

    assert_eq!(aliases.charge_cancel(&second, 8), (0, false));
    assert_eq!(measure_chain(&aliases, &second), (0, false));
    assert_eq!(aliases.find_chain(&second, true, 0).0.len(), MAX_LOOKUP_CHAIN_LENGTH);
}

#[test]
fn keeps_the_chain_of_a_held_cancel_while_later_replaces_fail() {
    let (mut aliases, cancel) = (record_rows(&[(1, 2, Some(Failed))], false), create_cancel(2, 2));
    for id in 3..20_000 {
        aliases.record_replace(&create_replace(id, 100_000, id));
        aliases.handle_outcome(&create_replace(id, 100_000, id));
    }
    assert_eq!(measure_chain(&aliases, &cancel), (1, false));
}

#[test]
fn ends_an_alias_only_when_a_new_order_takes_one_of_its_ids() {
    for reused_id in [10, 11] {
        for (outcome, expected) in
            [(None, &[10][..]), (Some(Failed), &[10]), (Some(Succeeded), &[])]
        {
            assert_chain(&[(10, 11, Some(Failed)), (0, reused_id, outcome)], 11, expected);
        }
    }
}

#[test]
fn starts_a_chain_with_the_id_that_the_replace_has_named() {
    assert_chain(&[(1, 2, Some(Failed)), (2, 3, Some(Failed))], 3, &[2, 1]);
}

#[test]
fn follows_the_retry_of_a_failed_replace_but_no_other_use_of_its_id() {
    for (source, expected) in [(1, 2), (5, 1), (0, 1)] {
        let rows = [(1, 2, Some(Failed)), (2, 3, Some(Failed)), (source, 2, Some(Succeeded))];
        assert_chain(&rows, 3, &[expected]);
    }
}

#[test]
fn resolves_each_id_as_of_the_replace_that_named_it() {
    let failures = [(1, 2), (7, 1), (2, 3)].map(|(from, to)| (from, to, Some(Failed)));
    assert_chain(&failures, 3, &[2, 1]);
    assert_chain(&[&failures[..], &[(0, 2, Some(Succeeded))]].concat(), 3, &[1]);
}

/// Returns the failures of each group of replaces, followed by that many of another order.
fn interleave_failures(groups: &[(&[(u64, u64)], usize)]) -> Vec<Row> {
    let pairs = groups.iter().flat_map(|&(pairs, other_count)| {
        pairs.iter().copied().chain((1000..).map(|id| (100, id)).take(other_count))
    });
    pairs.map(|(from, to)| (from, to, Some(Failed))).collect()
}

#[test]
fn keeps_the_first_id_of_every_failure_however_many_others_follow() {
    for other_count in [4000, 8000] {
        let rows = interleave_failures(&[
            (&[(1, 2)], other_count),
            (&[(2, 3), (2, 4), (4, 5)], other_count),
        ]);
        assert_chain(&rows, 3, &[2, 1]);
        assert_chain(&rows, 5, &[4, 2, 1]);
    }
}

#[test]
fn never_resolves_an_id_through_an_older_failure_than_its_last() {
    let pairs = [(1, 2), (2, 3), (7, 2)];
    assert_chain(&interleave_failures(&[(&pairs, 100), (&[(3, 4)], 10_000)]), 2, &[7]);
}

#[test]
#[should_panic(expected = "an id that no replace has named may be an alias")]
fn known_issue_full_alias_table_refuses_cancels() {
    let (mut aliases, symbol, side) = (Aliases::new(false), "A".parse().unwrap(), Side::Buy);
    for id in 1..=CAPACITY as u64 + 1 {
        let (order_id, new_order_id) = (OrderId(1), OrderId(id + 1));
        let (price, quantity) = (Price(1), Quantity(1));
        let action = Action::Replace { order_id, new_order_id, side, price, quantity };
        let replace = Request { request_id: RequestId(id), symbol, action };
        aliases.record_replace(&replace);
        aliases.handle_outcome(&replace);
    }
    let action = Action::Cancel { order_id: OrderId(1 << 40), side };

    let (_, state) =
        aliases.find_chain(&Request { request_id: RequestId(1 << 20), symbol, action }, false, 0);

    assert!(state.is_none(), "an id that no replace has named may be an alias");
}
