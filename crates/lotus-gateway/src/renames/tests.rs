//! The chains after each sequence of requests and outcomes.

use super::Outcome::{DuplicateId, Failed, Succeeded};
use super::*;
use lotus_types::{Price, Quantity, Side, TimeInForce};

/// The replaced id, or 0 for a new order, the created id, and the outcome if there is one.
type Row = (u64, u64, Option<Outcome>);

fn create_request(request_id: u64, action: Action) -> Request {
    Request { request_id: RequestId(request_id), symbol: "A".parse().unwrap(), action }
}

/// Records all requests first if `is_pipelined`, and otherwise each with its outcome.
fn record_rows(rows: &[Row], is_pipelined: bool) -> Renames {
    let (mut renames, side, quantity) = (Renames::default(), Side::Buy, Quantity(1));
    let requests = (1..).zip(rows).map(|(request_id, &(from, to, outcome))| {
        let (order_id, new_order_id, time_in_force) =
            (OrderId(from), OrderId(to), TimeInForce::Day);
        let options = Default::default();
        let action = match from {
            0 => Action::New {
                order_id: new_order_id,
                side,
                price: None,
                quantity,
                time_in_force,
                options,
            },
            _ => Action::Replace { order_id, new_order_id, side, price: Price(1), quantity },
        };
        (create_request(request_id, action), outcome)
    });
    for batch in Vec::from_iter(requests).chunks(if is_pipelined { rows.len() } else { 1 }) {
        batch.iter().for_each(|(request, _)| renames.handle_request(request));
        for (request, outcome) in batch {
            outcome.inspect(|&outcome| renames.handle_outcome(request, outcome));
        }
    }
    renames
}

/// `expected` is `None` if the cancel of `order_id` must wait.
#[track_caller]
fn assert_chain(rows: &[Row], order_id: u64, expected: Option<&[u64]>) {
    let cancel = Action::Cancel { order_id: OrderId(order_id), side: Side::Buy };
    for is_pipelined in [false, true] {
        let chain = record_rows(rows, is_pipelined).find_chain(&create_request(u64::MAX, cancel));
        let actual = Vec::from_iter(chain.order_ids.iter().map(|order_id| order_id.0));
        assert_eq!((!chain.is_ambiguous).then_some(&actual[..]), expected);
    }
}

#[test]
fn follows_replaces_until_they_succeed() {
    assert_chain(&[(10, 11, None), (11, 12, None)], 12, Some(&[11, 10]));
    assert_chain(&[(10, 11, Some(Succeeded)), (11, 12, Some(Failed))], 12, Some(&[11]));
    assert!(record_rows(&[(1, 2, Some(Succeeded)), (2, 1, Some(Succeeded))], true).is_empty());
}

#[test]
fn keeps_the_first_id_in_bounded_memory_when_every_replace_fails() {
    let rows = Vec::from_iter((1..10_000).map(|id| (id, id + 1, Some(Failed))));
    let expected = Vec::from_iter((1..10_000).rev().take(MAX_CHAIN_LENGTH - 1).chain([1]));

    assert_chain(&rows, 10_000, Some(&expected));
    let Renames { creations, by_previous_id, .. } = record_rows(&rows, false);
    assert_eq!([creations.len(), by_previous_id.len()], [FAILED_CAPACITY; 2]);
}

#[test]
fn ends_an_alias_only_when_a_new_order_takes_one_of_its_ids() {
    for reused_id in [10, 11] {
        for (outcome, expected) in
            [(None, None), (Some(Failed), Some(&[10][..])), (Some(Succeeded), Some(&[]))]
        {
            assert_chain(&[(10, 11, Some(Failed)), (0, reused_id, outcome)], 11, expected);
        }
    }
}

#[test]
fn starts_a_chain_with_the_id_that_the_replace_has_named() {
    assert_chain(&[(1, 2, Some(Failed)), (2, 3, Some(Failed))], 3, Some(&[2, 1]));
    assert_chain(&[(1, 2, Some(DuplicateId)), (2, 3, Some(Failed))], 3, Some(&[2]));
    assert_chain(&[(1, 2, Some(DuplicateId))], 2, Some(&[]));
    assert_chain(&[(0, 2, Some(Succeeded)), (1, 2, None), (2, 3, None)], 3, None);
}

#[test]
fn follows_the_retry_of_a_failed_replace_but_no_other_use_of_its_id() {
    for (source, expected) in [(1, 2), (5, 1), (0, 1)] {
        let rows = [(1, 2, Some(Failed)), (2, 3, Some(Failed)), (source, 2, Some(Succeeded))];
        assert_chain(&rows, 3, Some(&[expected]));
    }
}

#[test]
fn resolves_each_id_as_of_the_replace_that_named_it() {
    let failures = [(1, 2), (7, 1), (2, 3)].map(|(from, to)| (from, to, Some(Failed)));
    assert_chain(&failures, 3, Some(&[2, 1]));
    assert_chain(&[&failures[..], &[(0, 2, Some(Succeeded))]].concat(), 3, Some(&[1]));
}

#[test]
fn holds_no_cancel_for_unused_ids_that_do_not_increase() {
    assert_chain(
        &[(0, 9 << 40, Some(Succeeded)), (9 << 40, 5 << 40, None)],
        5 << 40,
        Some(&[9 << 40]),
    );
}

#[test]
fn holds_a_cancel_only_in_the_instruments_that_have_used_its_id() {
    let (side, price, quantity) = (Side::Buy, Price(1), Quantity(1));
    let (order_id, new_order_id) = (OrderId(1), OrderId(2));
    let replace = Action::Replace { order_id, new_order_id, side, price, quantity };
    let mut renames = Renames::default();
    for (id, (name, expected)) in (1..).zip([("A", false), ("B", false), ("A", true), ("B", true)])
    {
        let symbol = name.parse().unwrap();
        renames.handle_request(&Request { symbol, ..create_request(id, replace) });

        let cancel = create_request(u64::MAX, Action::Cancel { order_id: new_order_id, side });
        assert_eq!(renames.find_chain(&Request { symbol, ..cancel }).is_ambiguous, expected);
    }
}

#[test]
#[should_panic(expected = "instrument 48")]
fn known_issue_ids_per_instrument_serialize_cancels() {
    let mut recent_ids = RecentIds::default();
    for index in 0..100 {
        let symbol = format!("S{index}").parse().unwrap();
        assert!(
            !recent_ids.may_contain(symbol, OrderId(1)),
            "id 1 is unused in instrument {index}"
        );
        recent_ids.insert_ids(symbol, [OrderId(1); 2]);
    }
}
