//! The venue's formats: frames between nodes, log entries, snapshots and books.

use crate::chunks::{join_chunks, split_chunks};
use crate::formats;
use crate::samples::{self, ACTIONS, INSTRUMENT, ORIGIN};
use lotus_book::{Book, SNAPSHOT_VERSION};
use lotus_types::{
    Action, BookControl, CancelScope, OrderId, ProtectionAction, Side, TradingPhase,
};

pub fn create_frame_seeds() -> Vec<Vec<u8>> {
    samples::list_requests().flat_map(formats::create_frames).collect()
}

pub fn check_log(input: &[u8]) -> bool {
    formats::check_log(&split_chunks(input))
}

pub fn create_log_seeds() -> Vec<Vec<u8>> {
    let protection = [
        ProtectionAction::OrderStatus { order_id: OrderId(1) },
        ProtectionAction::MassCancel { scope: CancelScope::Firm, side: Some(Side::Buy) },
        ProtectionAction::KillSwitch { is_engaged: true },
    ];
    let actions = [&ACTIONS[..], &protection.map(Action::Protection)].concat();
    vec![join_chunks(&formats::create_log(INSTRUMENT, &actions))]
}

pub fn create_snapshot_seeds() -> Vec<Vec<u8>> {
    create_log_seeds().iter().map(|log| formats::create_snapshot(&split_chunks(log))).collect()
}

fn encode_book(book: &Book) -> Vec<u8> {
    let mut bytes = Vec::new();
    book.encode(&mut bytes);
    bytes
}

/// A book that decodes survives a round trip, and matches orders identically under any hash seed.
pub fn check_book(input: &[u8]) -> bool {
    let Ok(original) = Book::decode(input, SNAPSHOT_VERSION, 1) else { return false };
    let restored = Book::decode(&encode_book(&original), SNAPSHOT_VERSION, 2)
        .expect("a book decodes its encoding");
    let [expected, actual] = [original, restored].map(|mut book| {
        let mut events = Vec::new();
        let results = ACTIONS.map(|action| book.apply(ORIGIN, &action, &mut events));
        book.apply_control(BookControl::PublishImbalance, &mut events);
        book.apply_control(BookControl::SetPhase(TradingPhase::Continuous), &mut events);
        assert_eq!(book.count_crossing_orders(1), 0, "the uncross left the book crossed");
        (results, events, encode_book(&book))
    });
    assert_eq!(actual, expected);
    true
}

pub fn create_book_seeds() -> Vec<Vec<u8>> {
    let mut auction = Book::new(INSTRUMENT, 1);
    auction.apply_control(BookControl::SetPhase(TradingPhase::OpeningAuction), &mut Vec::new());
    vec![encode_book(&auction), encode_book(&samples::create_book().0)]
}
