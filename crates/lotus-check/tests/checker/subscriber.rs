//! Subscribers' recordings against the journal.

use crate::history::*;
use lotus_check::*;
use lotus_types::*;

#[test]
fn detects_the_loss_or_duplication_of_any_feed_message() {
    for index in 2..History::with_trade().subscriber_events.len() {
        let mut history = History::with_trade();
        let event = history.subscriber_events.remove(index);
        history.assert_violation("SubscriberId(0)");
        history.subscriber_events.splice(index..index, [event.clone(), event]);
        history.assert_violation("instead of number");
    }
}

#[test]
fn passes_a_stream_that_joins_late_and_leaves_early() {
    let mut history = History::with_trade();
    history.subscriber_events = history.subscriber_events[3..5].to_vec();
    history.assert_correct();
}

#[test]
fn detects_an_altered_or_uncommitted_feed_message() {
    let mut history = History::with_trade();
    let Some(SubscriberEvent::Message(message)) = history.subscriber_events.last_mut() else {
        unreachable!()
    };
    message.event = FeedEvent::Unchanged;
    let uncommitted = FeedMessage { number: message.number + 1, ..*message };
    history.subscriber_events.push(SubscriberEvent::Message(uncommitted));
    history.assert_violation("but the journal has");
    history.assert_violation("not in the journal");
}

/// Records a snapshot, changed by `alter`, in the middle of a history.
fn create_history_with_snapshot(alter: impl FnOnce(&mut Snapshot)) -> History {
    let mut history = History::with_trade();
    let mut snapshot = history.create_snapshot();
    alter(&mut snapshot);
    history.subscriber_events.push(SubscriberEvent::Snapshot(snapshot));
    history.submit_request(MAKER, create_cancel(1));
    history
}

#[test]
fn compares_a_snapshot_with_the_book_at_its_position() {
    create_history_with_snapshot(|_| {}).assert_correct();
    create_history_with_snapshot(|snapshot| snapshot.instruments[0].orders.reverse())
        .assert_violation("order 0 is");
    create_history_with_snapshot(|snapshot| snapshot.instruments[0].orders.truncate(1))
        .assert_violation("order 1 is None");
    create_history_with_snapshot(|snapshot| snapshot.instruments.clear())
        .assert_violation("omits {TEST}");
    create_history_with_snapshot(|snapshot| snapshot.next_number += 1)
        .assert_violation("(last_sequence, phase)");
    create_history_with_snapshot(|snapshot| snapshot.next_number -= 1)
        .assert_violation("is not between two requests");
}

#[test]
fn accepts_an_empty_instrument_only_if_it_is_listed_before_the_next_feed_message() {
    let symbol = Symbol(*b"LATE\0\0\0\0");
    let listing_index = History::with_trade().journal.len() + 1;
    let create_listing = || JournalRecord::Listed(Instrument { symbol, ..INSTRUMENT });
    let create_history = |phase| {
        let empty =
            InstrumentSnapshot { symbol, last_sequence: Sequence(0), phase, orders: Vec::new() };
        let mut history = create_history_with_snapshot(|snapshot| snapshot.instruments.push(empty));
        // The checker compares the snapshot at this record, which has no feed message.
        let event = ProtectionEvent::Attached {
            node: lotus_types::NodeId(0),
            session: SessionId(3),
            firm: FirmId(3),
            policy: Default::default(),
        };
        history.journal.insert(listing_index - 1, JournalRecord::Protection(LOG_TIME, event));
        history
    };

    let mut history = create_history(TradingPhase::Continuous);
    history.assert_violation("no listing");
    history.journal.push(create_listing());
    history.assert_violation("no listing");
    history.journal.insert(listing_index, create_listing());
    history.assert_correct();

    let mut history = create_history(TradingPhase::Halted);
    history.journal.insert(listing_index, create_listing());
    history.assert_violation("no listing");
}
