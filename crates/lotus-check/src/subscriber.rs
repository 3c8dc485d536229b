//! Compares subscribers' streams and snapshots with the journal's feed and the reference books.

use crate::journal::JournalModel;
use crate::recording::{
    CompactQueue, InstrumentSnapshot, Received, Snapshot, SubscriberEvent, SubscriberId,
    VisibleOrder,
};
use crate::reference_book::ReferenceBook;
use crate::violations::{Violations, add_violation};
use lotus_types::FeedMessage;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct Stream {
    /// Received messages that the journal has not shown yet.
    messages: CompactQueue<Received<FeedMessage>>,
    /// The number after the last received one.
    next_number: Option<u64>,
    is_caught_up: bool,
}

/// All subscribers of one partition.
#[derive(Default)]
pub(crate) struct Subscribers {
    streams: BTreeMap<SubscriberId, Stream>,
    pub(crate) gaps: crate::gaps::Gaps,
    /// Number of the first message after the last one that the subscribers must have received.
    first_trailing_number: Option<u64>,
    /// Unchecked snapshots by `next_number`.
    snapshots: BTreeMap<u64, Vec<(SubscriberId, Snapshot)>>,
    /// Empty instruments of snapshots. A listing takes no feed number, so theirs may still follow
    /// before the next feed message.
    unlisted_instruments: Vec<InstrumentSnapshot>,
}

impl Subscribers {
    /// Loads one event and checks that the stream is gap-free.
    pub(crate) fn load_event(
        &mut self,
        subscriber: SubscriberId,
        event: SubscriberEvent,
        violations: &mut Violations,
    ) {
        let stream = self.streams.entry(subscriber).or_default();
        match event {
            SubscriberEvent::Started(number) => _ = stream.next_number.get_or_insert(number),
            SubscriberEvent::CaughtUp => stream.is_caught_up = true,
            SubscriberEvent::Snapshot(snapshot) => {
                self.snapshots.entry(snapshot.next_number).or_default().push((subscriber, snapshot))
            }
            SubscriberEvent::Message(message) => {
                let received = Received::Complete { number: message.number, message };
                self.load_message(subscriber, received, violations)
            }
        }
    }

    pub(crate) fn load_message(
        &mut self,
        subscriber: SubscriberId,
        message: Received<FeedMessage>,
        violations: &mut Violations,
    ) {
        let (stream, number) = (self.streams.entry(subscriber).or_default(), message.get_number());
        let expected = stream.next_number.unwrap_or(number);
        if number != expected {
            let description =
                format!("{subscriber:?} received {message:?} instead of number {expected}");
            match number < expected {
                true => add_violation!(violations, "{description}"),
                false => self.gaps.add_gap(expected.saturating_sub(1), number, description),
            }
        }
        if number >= expected {
            stream.next_number = Some(number.saturating_add(1));
            stream.messages.push_back(message);
        }
    }

    /// Sets whether the subscribers must have received the next messages.
    pub(crate) fn set_delivery_required(&mut self, is_required: bool, model: &JournalModel) {
        let first_number = self.first_trailing_number.unwrap_or(model.get_last_feed_number() + 1);
        self.first_trailing_number = (!is_required).then_some(first_number);
    }

    pub(crate) fn record_listing(&mut self, model: &JournalModel) {
        self.unlisted_instruments.retain(|actual| {
            let book = model.books.get(&actual.symbol);
            book.is_none_or(|book| find_difference(actual, book).is_some())
        });
    }

    fn check_listings(&mut self, violations: &mut Violations) {
        for actual in self.unlisted_instruments.drain(..) {
            add_violation!(violations, "no listing at its snapshot's position matches {actual:?}");
        }
    }

    pub(crate) fn check_message(&mut self, expected: &FeedMessage, violations: &mut Violations) {
        self.check_listings(violations);
        for (subscriber, Stream { messages, .. }) in &mut self.streams {
            if messages.get_front().is_some_and(|front| front.get_number() <= expected.number) {
                let actual = messages.pop_front();
                if !actual.is_some_and(|actual| actual.is_equal_to(expected)) {
                    add_violation!(
                        violations,
                        "{subscriber:?} received {actual:?}, but the journal has {expected:?}"
                    );
                }
            }
        }
    }

    /// Checks the snapshots that were taken at the model's position, between two requests.
    pub(crate) fn check_snapshots(&mut self, model: &JournalModel, violations: &mut Violations) {
        let number = model.get_last_feed_number() + 1;
        for (subscriber, snapshot) in self.snapshots.remove(&number).unwrap_or_default() {
            let mut missing_symbols: BTreeSet<_> = model
                .books
                .iter()
                .filter(|(symbol, _)| snapshot.symbol.is_none_or(|only| only == **symbol))
                .filter(|(_, book)| book.get_last_sequence().0 > 0)
                .map(|(symbol, _)| *symbol)
                .collect();
            for actual in &snapshot.instruments {
                let symbol = actual.symbol;
                missing_symbols.remove(&symbol);
                let difference = match model.books.get(&symbol) {
                    Some(book) => find_difference(actual, book),
                    None if actual.last_sequence.0 == 0 && actual.orders.is_empty() => {
                        self.unlisted_instruments.push(actual.clone());
                        None
                    }
                    None => Some("the symbol is not listed".to_owned()),
                };
                if let Some(difference) = difference {
                    add_violation!(
                        violations,
                        "{subscriber:?}: snapshot of {symbol} before number {number}: {difference}"
                    );
                }
            }
            if !missing_symbols.is_empty() {
                add_violation!(
                    violations,
                    "{subscriber:?}: snapshot before number {number} omits {missing_symbols:?}"
                );
            }
        }
    }

    /// Checks what remains after the end of the journal.
    pub(crate) fn check_end(&mut self, model: &JournalModel, violations: &mut Violations) {
        self.gaps.check_end(violations);
        self.check_snapshots(model, violations);
        for (subscriber, Snapshot { next_number, .. }) in self.snapshots.values().flatten() {
            add_violation!(
                violations,
                "{subscriber:?}: snapshot before number {next_number} is not between two requests"
            );
        }
        self.check_listings(violations);
        let last_number =
            self.first_trailing_number.map_or(model.get_last_feed_number(), |number| number - 1);
        for (subscriber, stream) in &self.streams {
            let next_number = stream.next_number.unwrap_or(1);
            if let Some(message) = stream.messages.get_front() {
                add_violation!(violations, "{subscriber:?}: not in the journal: {message:?}");
            } else if stream.is_caught_up && next_number <= last_number {
                add_violation!(
                    violations,
                    "{subscriber:?} never received numbers {next_number} to {last_number}"
                );
            }
        }
    }
}

fn find_difference(actual: &InstrumentSnapshot, book: &ReferenceBook) -> Option<String> {
    let actual_state = (actual.last_sequence, actual.phase);
    let expected_state = (book.get_last_sequence(), book.get_phase());
    if actual_state != expected_state {
        return Some(format!(
            "(last_sequence, phase) is {actual_state:?}, expected {expected_state:?}"
        ));
    }
    let mut expected_orders = book.iterate_orders().map(|order| VisibleOrder {
        reference: order.reference,
        side: order.side,
        price: order.price,
        quantity: order.displayed_quantity,
    });
    (0..=actual.orders.len()).find_map(|index| {
        let (actual, expected) = (actual.orders.get(index).copied(), expected_orders.next());
        (actual != expected).then(|| format!("order {index} is {actual:?}, expected {expected:?}"))
    })
}
