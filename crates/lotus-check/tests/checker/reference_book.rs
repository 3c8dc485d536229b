//! The reference book against examples worked out from the matching rules.

use crate::history::*;
use lotus_check::*;
use lotus_types::FeedEvent::{Added, Deleted, Reduced, Replaced, Unchanged};
use lotus_types::*;

fn apply_action(book: &mut ReferenceBook, action: Action) -> Result<Vec<FeedEvent>, RejectReason> {
    let events = book.apply(create_origin(MAKER), RequestId(1), &action)?;
    Ok(events.iter().map(|event| event.feed_event).collect())
}

/// Bids 1 and 2 at 100, bid 3 at 105 and offer 4 at 120, each of 50 and with its id as reference.
fn create_book() -> ReferenceBook {
    let mut book = ReferenceBook::new(INSTRUMENT);
    for (order_id, side, price) in
        [(1, Side::Buy, 100), (2, Side::Buy, 100), (3, Side::Buy, 105), (4, Side::Sell, 120)]
    {
        apply_action(&mut book, create_order(order_id, side, price, 50)).unwrap();
    }
    book
}

fn create_trade(reference: u64, price: u64, quantity: u64) -> FeedEvent {
    let (reference, price, quantity) = (Sequence(reference), Price(price), Quantity(quantity));
    FeedEvent::Executed { reference, price, quantity }
}

fn create_sell(price: Option<u64>, quantity: u64, time_in_force: TimeInForce) -> Action {
    let (price, quantity) = (price.map(Price), Quantity(quantity));
    Action::New {
        order_id: OrderId(9),
        side: Side::Sell,
        price,
        quantity,
        time_in_force,
        options: OrderOptions::NONE,
    }
}

#[test]
fn matches_by_price_then_time_and_rests_only_a_day_limit_remainder() {
    let trades = [create_trade(3, 105, 50), create_trade(1, 100, 50), create_trade(2, 100, 50)];
    let added = Added { side: Side::Sell, price: Price(95), quantity: Quantity(10) };
    for (price, time_in_force, remainder) in [
        (Some(95), TimeInForce::Day, added),
        (Some(95), TimeInForce::ImmediateOrCancel, Unchanged),
        (None, TimeInForce::Day, Unchanged),
    ] {
        let actual = apply_action(&mut create_book(), create_sell(price, 160, time_in_force));
        assert_eq!(actual.unwrap(), [&[Unchanged], &trades[..], &[remainder]].concat());
    }
}

#[test]
fn fills_a_fill_or_kill_order_completely_or_not_at_all() {
    let mut book = create_book();
    let mut sell = |quantity| {
        apply_action(&mut book, create_sell(Some(105), quantity, TimeInForce::FillOrKill)).unwrap()
    };
    assert_eq!(sell(60), [Unchanged, Unchanged]);
    assert_eq!(sell(50), [Unchanged, create_trade(3, 105, 50)]);
}

#[test]
fn replaces_by_total_quantity_and_keeps_priority_only_if_it_does_not_grow() {
    let reference = Sequence(3);
    let added = Added { side: Side::Buy, price: Price(125), quantity: Quantity(10) };
    for (price, total_quantity, expected) in [
        (105, 20, vec![Deleted { reference }]),
        (
            105,
            50,
            vec![Reduced {
                reference,
                open_quantity: Quantity(30),
                canceled_quantity: Quantity(0),
            }],
        ),
        (105, 60, vec![Replaced { reference, price: Price(105), quantity: Quantity(40) }]),
        (100, 30, vec![Replaced { reference, price: Price(100), quantity: Quantity(10) }]),
        (125, 80, vec![Deleted { reference }, create_trade(4, 120, 50), added]),
    ] {
        let mut book = create_book();
        apply_action(&mut book, create_sell(None, 20, TimeInForce::Day)).unwrap();
        let actual = apply_action(&mut book, create_replace(3, 5, price, total_quantity));
        assert_eq!(actual.unwrap(), expected);
    }
}

#[test]
fn rejects_with_the_first_failed_check_and_changes_nothing() {
    let mut book = create_book();
    for (action, expected) in [
        (create_order(1, Side::Buy, 101, 0), RejectReason::InvalidQuantity),
        (create_order(1, Side::Buy, 101, 10), RejectReason::InvalidPrice),
        (create_order(1, Side::Buy, 100, 10), RejectReason::DuplicateOrderId),
        (create_replace(9, 1, 0, 0), RejectReason::UnknownOrder),
        (create_replace(4, 1, 0, 0), RejectReason::SideMismatch),
        (create_replace(1, 1, 0, 15), RejectReason::InvalidQuantity),
        (create_replace(1, 1, Price::MAX.0 + 5, 10), RejectReason::InvalidPrice),
        (create_replace(1, 1, 100, 10), RejectReason::DuplicateOrderId),
        (create_cancel(9), RejectReason::UnknownOrder),
    ] {
        assert_eq!(apply_action(&mut book, action), Err(expected));
    }
    assert!(book.iterate_orders().eq(create_book().iterate_orders()));
    assert_eq!(
        book.apply_control(BookControl::SetPhase(TradingPhase::Halted))[0].sequence,
        Sequence(5)
    );
    assert_eq!(apply_action(&mut book, create_replace(9, 1, 0, 0)), Err(RejectReason::Halted));
    let deleted = Deleted { reference: Sequence(1) };
    assert_eq!(apply_action(&mut book, create_cancel(1)), Ok(vec![deleted]));
}
