//! A defect ends the entry with an error that names the command.

use super::venue::*;
use super::*;
use lotus_book::{BookMut, OrderPool};

struct PanickingSink;

impl OutputSink for PanickingSink {
    fn handle_report(&mut self, _: &RoutedReport) {
        panic!("fault injection: sink");
    }
}

/// Books whose preparations never end.
struct UnpreparedBooks(PlainBooks);

impl Books for UnpreparedBooks {
    fn add_book(&mut self, instrument: Instrument) {
        self.0.add_book(instrument)
    }

    fn get_pool(&mut self) -> &mut OrderPool {
        self.0.get_pool()
    }

    fn prefetch_book(&self, _: InstrumentIndex) {}

    fn read_book<R>(&self, index: InstrumentIndex, read: impl FnOnce(BookRef) -> R) -> Option<R> {
        self.0.read_book(index, read)
    }

    fn change_book(&mut self, index: u32, change: impl FnMut(&mut BookMut)) -> Option<()> {
        self.0.change_book(index, change)
    }

    fn send_command(&mut self, _: u32, _: BookCommand, _: &mut Vec<Event>) -> Option<BookReply> {
        Some(BookReply::Paused)
    }
}

#[test]
fn returns_the_position_of_a_panic_in_the_sink() {
    let mut replay = create_venue(1);
    let order = create_request(10, 0, create_quote(1, Side::Buy, 5));
    let (index, data) = create_entry(&replay, [Command::StartFormat2, order]);

    let actual = replay.ledger.apply_entry(index, &data, &mut replay.books, &mut PanickingSink);

    assert_eq!(actual, Err(ApplyError::LedgerFailed(CommandPosition { index, offset: 1 })));
}

#[test]
#[should_panic(expected = "the endless command is not detected")]
fn known_issue_endless_command_hangs_partition() {
    let replay = create_venue(1);
    let order = create_new(1, (Side::Buy, 5, 1), TimeInForce::FillOrKill, OrderOptions::NONE);
    let (index, data) = create_entry(&replay, [create_request(10, 0, order)]);
    let (mut ledger, mut books) = (replay.ledger, UnpreparedBooks(replay.books));

    let actual = (0..1 << 21)
        .try_for_each(|_| ledger.apply_entry_slice(index, &data, &mut books, &mut (), || true));

    let is_detected = matches!(actual, Err(ApplyError::LedgerFailed(it)) if it.index == index);
    assert!(is_detected, "the endless command is not detected");
}
