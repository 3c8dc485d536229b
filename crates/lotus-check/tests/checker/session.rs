//! Sessions' recordings against the journal.

use crate::history::*;
use lotus_check::*;
use lotus_types::*;

/// Returns the index of the `session_events` item that is report `number` of `MAKER`.
fn find_report(history: &History, number: u64) -> usize {
    let is_match = |event: &_| matches!(event, (MAKER, SessionEvent::Report(report)) if report.number == number);
    history.session_events.iter().position(is_match).unwrap()
}

fn remove_caught_up_events(history: &mut History) {
    history.session_events.retain(|(_, event)| *event != SessionEvent::CaughtUp);
}

#[test]
fn detects_an_acknowledged_request_that_the_journal_lost() {
    let mut history = History::with_trade();
    let record_count = history.journal.len();
    history.submit_request(MAKER, create_cancel(2));
    history.journal.truncate(record_count);
    history.assert_violation("acknowledged but lost");
    history.assert_violation("session 1: not in the journal");
}

#[test]
fn detects_a_request_journaled_twice() {
    let mut history = History::new();
    let request = history.submit_request(MAKER, create_cancel(1));
    history.apply_request(MAKER, request);
    history.assert_violation("journaled twice");
}

#[test]
fn detects_an_altered_request() {
    let mut history = History::new();
    let request = history.send_request(MAKER, create_order(1, Side::Buy, 100, 10));
    let action = create_order(1, Side::Buy, 105, 10);
    history.apply_request(MAKER, Request { action, ..request });
    history.assert_violation("altered in the journal");
}

#[test]
fn detects_a_journaled_request_that_was_refused_voided_or_invalid() {
    for create_event in [SessionEvent::Refused, SessionEvent::Voided, SessionEvent::Invalid] {
        let mut history = History::new();
        let request = history.send_request(MAKER, create_order(1, Side::Buy, 100, 10));
        history.session_events.push((MAKER, create_event(request.request_id)));
        history.assert_correct();
        history.apply_request(MAKER, request);
        history.assert_violation("journaled although");
    }
}

#[test]
fn detects_a_journaled_request_that_was_never_sent() {
    for session in [MAKER, SessionId(9)] {
        let mut history = History::with_trade();
        let (request_id, action) = (RequestId(99), create_cancel(1));
        history.apply_request(session, Request { request_id, symbol: SYMBOL, action });
        history.session_events.pop();
        history.assert_violation("journaled but never sent");
    }
}

#[test]
fn allows_pending_only_before_the_one_outcome() {
    let mut history = History::new();
    let request_id = history.send_request(MAKER, create_cancel(1)).request_id;
    history.session_events.push((MAKER, SessionEvent::Pending(request_id)));
    history.assert_violation("never answered");
    history.session_events.push((MAKER, SessionEvent::Refused(request_id)));
    history.assert_correct();
    for event in [SessionEvent::Pending(request_id), SessionEvent::Refused(request_id)] {
        history.session_events.push((MAKER, event));
        history.assert_violation("after the request's outcome");
        history.session_events.pop();
    }
}

#[test]
fn detects_a_refusal_of_a_request_that_was_not_sent() {
    let mut history = History::new();
    history.session_events.push((MAKER, SessionEvent::Refused(RequestId(1))));
    history.assert_violation("that it had not sent");
}

#[test]
fn detects_a_reused_request_id() {
    let mut history = History::new();
    history.send_request(MAKER, create_cancel(1));
    history.session_events.extend_from_within(2..);
    history.assert_violation("reused a request id");
}

#[test]
fn requires_the_last_reports_only_of_a_session_that_caught_up() {
    let mut history = History::with_trade();
    history.session_events.remove(find_report(&history, 3));
    history.assert_violation("session 1 never received");
    remove_caught_up_events(&mut history);
    history.send_request(MAKER, create_cancel(1));
    history.assert_correct();
}

#[test]
fn detects_a_gap_or_a_duplicate_in_the_reports() {
    for (number, expected) in [(1, "never received"), (2, "after number 1")] {
        let mut history = History::with_trade();
        remove_caught_up_events(&mut history);
        history.session_events.remove(find_report(&history, number));
        history.assert_violation(expected);
    }
    let mut history = History::with_trade();
    history.session_events.push(history.session_events[find_report(&history, 3)]);
    history.assert_violation("after number 3");
}

#[test]
fn excuses_only_the_reports_that_were_declared_expired() {
    let create_history = |last_number| {
        let mut history = History::with_trade();
        let index = find_report(&history, 3);
        history.session_events[index].1 = SessionEvent::ReportsExpired(last_number);
        history
    };

    create_history(3).assert_correct();
    create_history(2).assert_violation("never received");
}

#[test]
fn excuses_an_unknown_outcome_only_after_an_expiry() {
    let mut history = History::with_trade();
    let index = find_report(&history, 1);
    let (session, SessionEvent::Report(report)) = history.session_events.remove(index) else {
        panic!("event {index} is no report");
    };
    let request_id = report.kind.get_request_id().unwrap();
    history.session_events.insert(index, (session, SessionEvent::UnknownOutcome(request_id)));
    history.assert_violation("without a later expiry");

    history.session_events.insert(index, (session, SessionEvent::ReportsExpired(1)));
    history.assert_correct();
}

#[test]
fn compares_the_timestamps_of_fix_reports_in_milliseconds() {
    let create_history = |timestamp| {
        let mut history = History::with_trade();
        for (_, event) in &mut history.session_events {
            if let SessionEvent::Report(report) = *event {
                *event = SessionEvent::FixReport(Report { timestamp, ..report });
            }
        }
        history
    };
    create_history(Timestamp(0)).assert_correct();
    create_history(Timestamp(1_000_000)).assert_violation("but the journal has");
}

#[test]
fn detects_an_altered_report() {
    let mut history = History::with_trade();
    let index = find_report(&history, 3);
    let SessionEvent::Report(report) = &mut history.session_events[index].1 else { unreachable!() };
    report.timestamp.0 += 1;
    history.assert_violation("but the journal has");
}

#[test]
fn detects_an_order_sequenced_at_its_expiry_and_exempts_cancels() {
    let mut history = History::with_trade();
    history.expiry = LOG_TIME;
    history.submit_request(MAKER, create_cancel(1));
    history.assert_correct();
    history.submit_request(MAKER, create_replace(2, 3, 100, 10));
    history.assert_violation("sequenced after its expiry");
    history.options.clock_tolerance = std::time::Duration::from_nanos(1);
    history.assert_correct();
}

fn create_reordered_history(first: Action, second: Action) -> History {
    let mut history = History::with_trade();
    let first = history.send_request(MAKER, first);
    history.submit_request(MAKER, second);
    history.apply_request(MAKER, first);
    history
}

#[test]
fn lets_only_cancels_overtake() {
    let order = create_order(3, Side::Buy, 100, 10);
    create_reordered_history(order, create_cancel(1)).assert_correct();
    create_reordered_history(create_replace(1, 4, 100, 40), create_cancel(1))
        .assert_violation("overtaken by the cancel");
    create_reordered_history(create_cancel(2), create_cancel(1)).assert_correct();
    create_reordered_history(create_cancel(1), order).assert_violation("after the later request");
    create_reordered_history(create_replace(1, 4, 100, 40), order)
        .assert_violation("after the later request");
}

#[test]
fn detects_a_cancel_that_overtakes_its_target() {
    create_reordered_history(create_order(3, Side::Buy, 100, 10), create_cancel(3))
        .assert_violation("overtaken by the cancel");
}

#[test]
fn detects_a_cancel_that_overtakes_the_start_of_its_replace_chain() {
    let mut history = History::new();
    let order = history.send_request(MAKER, create_order(1, Side::Buy, 100, 10));
    history.refuse_request(MAKER, create_replace(1, 2, 105, 10));
    history.submit_request(MAKER, create_cancel(2));
    history.apply_request(MAKER, order);
    history.assert_violation("overtaken by the cancel");
}

/// Order 1 is live, its replace by 3 was refused, and the replace of 3 by 4 was rejected.
fn create_failed_replace_chain() -> History {
    let mut history = History::with_trade();
    history.refuse_request(MAKER, create_replace(1, 3, 105, 50));
    history.submit_request(MAKER, create_replace(3, 4, 110, 50));
    history
}

#[test]
fn requires_a_cancel_to_resolve_failed_replaces_of_the_same_connection() {
    let mut history = create_failed_replace_chain();
    history.submit_request(MAKER, create_cancel(4));
    history.assert_violation("cancel missed live order 1");

    let mut history = create_failed_replace_chain();
    history.connection += 1;
    history.submit_request(MAKER, create_cancel(4));
    history.assert_correct();
}

#[test]
fn lets_a_cancel_resolve_only_to_its_own_replace_chain() {
    resolve_cancel(create_failed_replace_chain(), 4, 1).assert_correct();
    resolve_cancel(create_failed_replace_chain(), 4, 2).assert_violation("altered in the journal");
}

/// Sends a cancel of `named_id`, and journals it as a cancel of `journaled_id`.
fn resolve_cancel(mut history: History, named_id: u64, journaled_id: u64) -> History {
    let request = history.send_request(MAKER, create_cancel(named_id));
    history.apply_request(MAKER, Request { action: create_cancel(journaled_id), ..request });
    history
}

#[test]
fn requires_a_cancel_to_follow_the_retry_of_a_failed_replace() {
    let create_history = || {
        let mut history = create_failed_replace_chain();
        history.submit_request(MAKER, create_replace(1, 3, 105, 50));
        history
    };
    resolve_cancel(create_history(), 4, 3).assert_correct();
    resolve_cancel(create_history(), 4, 4).assert_violation("cancel missed live order 3");
}

#[test]
fn lets_no_cancel_follow_a_replace_whose_new_id_named_an_order() {
    let create_history = |is_refused| {
        let mut history = History::with_trade();
        // The price is off the tick, which hides the duplicate.
        let replace = create_replace(2, 1, 101, 50);
        if is_refused {
            history.refuse_request(MAKER, replace);
            history.submit_request(MAKER, create_cancel(1));
        } else {
            history.submit_request(MAKER, replace);
            history.submit_request(TAKER, create_order(2, Side::Sell, 100, 30));
        }
        history
    };
    for is_refused in [false, true] {
        resolve_cancel(create_history(is_refused), 1, 1).assert_correct();
        resolve_cancel(create_history(is_refused), 1, 2).assert_violation("altered in the journal");
    }
}

#[test]
fn requires_a_cancel_to_follow_a_replace_whose_new_id_was_reported_as_filled() {
    let create_history = || {
        let mut history = History::with_trade();
        history.submit_request(TAKER, create_order(2, Side::Sell, 100, 30));
        history.refuse_request(MAKER, create_replace(2, 1, 100, 50));
        history
    };
    resolve_cancel(create_history(), 1, 2).assert_correct();
    resolve_cancel(create_history(), 1, 1).assert_violation("cancel missed live order 2");
}

#[test]
fn lets_no_cancel_remove_an_order_that_has_reused_the_old_id() {
    let create_history = || {
        let mut history = create_failed_replace_chain();
        history.submit_request(MAKER, create_cancel(1));
        history.submit_request(MAKER, create_order(1, Side::Buy, 100, 10));
        history
    };
    resolve_cancel(create_history(), 4, 4).assert_correct();
    resolve_cancel(create_history(), 4, 1).assert_violation("altered in the journal");
}

#[test]
fn follows_a_session_whose_logins_are_issued_unordered_request_ids() {
    let mut history = History::with_trade();
    for (order_id, last_request_id) in (10..).zip([1 << 54, 1 << 60, 1 << 56, 1 << 53]) {
        history.last_request_id = last_request_id;
        history.submit_request(MAKER, create_order(order_id, Side::Buy, 90, 10));
        history.submit_request(MAKER, create_cancel(order_id));
    }
    history.assert_correct();

    history.last_request_id = 1 << 60;
    history.submit_request(MAKER, create_cancel(10));
    history.assert_violation("reused a request id");
}

#[test]
fn allows_unrecorded_history_only_before_the_recording() {
    let mut history = History::with_trade();
    history.session_events = vec![(MAKER, SessionEvent::CaughtUp)];
    history.submit_request(MAKER, create_cancel(1));
    history.assert_violation("journaled but never sent");
    history.options.has_unrecorded_history = true;
    history.assert_correct();

    let (request_id, action) = (RequestId(99), create_cancel(2));
    history.apply_request(MAKER, Request { request_id, symbol: SYMBOL, action });
    history.assert_violation("journaled but never sent");
}
