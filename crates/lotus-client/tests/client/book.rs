//! The public book builder.

use crate::harness::{WALL_TIME, get_symbol};
use lotus_client::{Level, OrderBook};
use lotus_types::*;

fn create_message(sequence: u64, event: FeedEvent) -> FeedMessage {
    let (symbol, sequence) = (get_symbol(0), Sequence(sequence));
    FeedMessage { number: 1, timestamp: WALL_TIME, symbol, sequence, event }
}

fn create_added(side: Side, price: u64) -> FeedEvent {
    FeedEvent::Added { side, price: Price(price), quantity: Quantity(10) }
}

fn create_executed(reference: u64, quantity: u64) -> FeedEvent {
    let (reference, quantity) = (Sequence(reference), Quantity(quantity));
    FeedEvent::Executed { reference, price: Price(5), quantity }
}

#[test]
fn keeps_price_time_priority_through_every_event() {
    let events = [
        create_added(Side::Buy, 5),
        create_added(Side::Buy, 5),
        create_added(Side::Buy, 5),
        create_added(Side::Buy, 6),
        create_added(Side::Sell, 9),
        create_added(Side::Sell, 8),
        create_added(Side::Sell, 7),
        create_added(Side::Sell, 7),
        FeedEvent::Replaced { reference: Sequence(1), price: Price(5), quantity: Quantity(20) },
        FeedEvent::Reduced {
            reference: Sequence(2),
            open_quantity: Quantity(4),
            canceled_quantity: Quantity(6),
        },
        create_executed(4, 3),
        create_executed(7, 10),
        FeedEvent::Deleted { reference: Sequence(8) },
        FeedEvent::Unchanged,
        FeedEvent::PhaseChanged { phase: TradingPhase::Halted },
    ];
    let mut book = OrderBook::new(get_symbol(0));
    for (sequence, event) in (1..).zip(events) {
        book.apply(&create_message(sequence, event)).unwrap();
    }

    let list_references =
        |side| book.list_orders(side).iter().map(|order| order.reference.0).collect::<Vec<_>>();
    assert_eq!(list_references(Side::Buy), [4, 2, 3, 9]);
    assert_eq!(list_references(Side::Sell), [6, 5]);
    let expected = [
        Level { price: Price(6), quantity: 7, order_count: 1 },
        Level { price: Price(5), quantity: 34, order_count: 3 },
    ];
    assert_eq!(book.list_levels(Side::Buy), expected);
    assert!(book.get_phase() == TradingPhase::Halted && book.get_last_sequence() == Sequence(15));
}

#[test]
fn rejects_a_message_that_does_not_follow_and_stays_unchanged() {
    let mut book = OrderBook::new(get_symbol(0));
    book.apply(&create_message(1, create_added(Side::Buy, 5))).unwrap();
    let expected = book.clone();
    let (reference, open_quantity) = (Sequence(1), Quantity(11));
    for message in [
        create_message(1, FeedEvent::Unchanged),
        create_message(3, FeedEvent::Unchanged),
        FeedMessage { symbol: get_symbol(1), ..create_message(2, FeedEvent::Unchanged) },
        create_message(2, create_executed(1, 11)),
        create_message(2, create_executed(9, 1)),
        create_message(
            2,
            FeedEvent::Reduced { reference, open_quantity, canceled_quantity: Quantity(0) },
        ),
    ] {
        assert!(book.apply(&message).is_err(), "{message:?} was applied");
        assert_eq!(book, expected);
    }
}

#[test]
fn starts_an_instrument_that_is_listed_in_a_generation() {
    let (mut book, generation) = (OrderBook::new(get_symbol(0)), 1_800_000_000_000_000);

    let actual = [2, generation + 1, generation + 3]
        .map(|sequence| book.apply(&create_message(sequence, FeedEvent::Unchanged)).is_ok());

    assert_eq!(actual, [false, true, false]);
}
