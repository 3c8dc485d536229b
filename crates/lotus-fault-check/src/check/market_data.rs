//! Compares the copies of one channel with each other, with ITCH and with the final snapshot.

use std::mem::discriminant;

use foldhash::HashMap;

use super::{Findings, HashChain, Rule};
use crate::population::ZONE_COUNT;
use crate::record::{
    BookChange, DisplayedOrder, FeedBody, FeedMessage, FeedStream, SECOND, Symbol,
};

const DAY: u64 = 86_400 * SECOND;

/// The book that a subscriber builds. The encodings use different references, so `changes`
/// identifies an order by the index of the change that gave it its queue position.
#[derive(Default)]
struct DisplayedBook {
    /// By the scope in which references are unique, and the reference.
    orders: HashMap<(Symbol, u64), (u64, DisplayedOrder)>,
    changes: HashChain,
}

impl DisplayedBook {
    /// Returns `None` if `change` does not fit the book.
    fn apply_change(
        &mut self,
        scope: Symbol,
        tracking_number: u16,
        time_of_day: u64,
        change: BookChange,
    ) -> Option<()> {
        let entry = match change {
            BookChange::Add { reference, order } => {
                (0, self.insert_order((scope, reference), order)?)
            }
            BookChange::Execute { reference, quantity }
            | BookChange::Reduce { reference, quantity } => {
                let entry = self.orders.get_mut(&(scope, reference))?;
                entry.1.quantity = entry.1.quantity.checked_sub(quantity)?;
                match (quantity, entry.1.quantity) {
                    (0, _) => return Some(()),
                    (_, 0) => self.orders.remove(&(scope, reference))?,
                    _ => *entry,
                }
            }
            BookChange::Replace { reference, new_reference, price, quantity } => {
                let (index, order) = self.orders.remove(&(scope, reference))?;
                (
                    index,
                    self.insert_order(
                        (scope, new_reference),
                        DisplayedOrder { price, quantity, ..order },
                    )?,
                )
            }
            BookChange::Delete { reference } => self.orders.remove(&(scope, reference))?,
        };
        self.changes.append((tracking_number, time_of_day, discriminant(&change), entry));
        Some(())
    }

    fn insert_order(
        &mut self,
        key: (Symbol, u64),
        order: DisplayedOrder,
    ) -> Option<DisplayedOrder> {
        self.orders.insert(key, (self.changes.length, order)).is_none().then_some(order)
    }
}

fn convert_message(message: &FeedMessage) -> Option<BookChange> {
    let FeedMessage { symbol, sequence, .. } = *message;
    Some(match message.body {
        FeedBody::Added { side, price, quantity } => BookChange::Add {
            reference: sequence,
            order: DisplayedOrder { symbol, side, price, quantity },
        },
        FeedBody::Executed { reference, quantity, .. }
        | FeedBody::AuctionExecuted { reference, quantity, .. } => {
            BookChange::Execute { reference, quantity }
        }
        FeedBody::Reduced { reference, canceled_quantity, .. } => {
            BookChange::Reduce { reference, quantity: canceled_quantity }
        }
        FeedBody::Replaced { reference, price, quantity } => {
            BookChange::Replace { reference, new_reference: sequence, price, quantity }
        }
        FeedBody::Deleted { reference } => BookChange::Delete { reference },
        FeedBody::Unchanged
        | FeedBody::PhaseChanged { .. }
        | FeedBody::Imbalance { .. }
        | FeedBody::Uncrossed { .. } => return None,
    })
}

#[derive(Default)]
pub struct MarketDataChecker {
    streams: HashMap<FeedStream, HashChain>,
    native_book: DisplayedBook,
    itch_book: DisplayedBook,
    snapshot: Option<(u64, Vec<(u64, DisplayedOrder)>)>,
}

impl MarketDataChecker {
    pub fn add_message(
        &mut self,
        stream: FeedStream,
        message: &FeedMessage,
        findings: &mut Findings,
    ) {
        let chain = self.streams.entry(stream).or_default();
        chain.append(message);
        findings.check_rule(Rule::Sequence, message.number == chain.length, || {
            format!("{stream:?}: expected number {}, got {message:?}", chain.length)
        });
        chain.length = message.number;
        if stream != FeedStream::Live {
            findings.count_check(get_stream_rule(stream));
        } else if let Some(change) = convert_message(message) {
            let changes = self.native_book.changes;
            // The matching checker reports a message that does not fit the book.
            self.native_book.apply_change(
                message.symbol,
                message.sequence as u16,
                message.timestamp % DAY,
                change,
            );
            if message.symbol.has_long_name() {
                self.native_book.changes = changes;
            }
        }
    }

    pub fn add_itch_change(
        &mut self,
        tracking_number: u16,
        time_of_day: u64,
        change: BookChange,
        findings: &mut Findings,
    ) {
        let result =
            self.itch_book.apply_change(Symbol::NONE, tracking_number, time_of_day, change);
        findings.check_rule(Rule::Itch, result.is_some(), || {
            format!("{change:?} does not fit the book")
        });
    }

    pub fn set_snapshot(&mut self, next_number: u64, mut orders: Vec<(u64, DisplayedOrder)>) {
        orders.sort_by_key(|(_, order)| order.symbol);
        self.snapshot = Some((next_number, orders));
    }

    fn list_streams(&self) -> impl Iterator<Item = (FeedStream, HashChain)> {
        let replays = (0..ZONE_COUNT).map(|zone| FeedStream::Replay { zone });
        let streams = [FeedStream::Live, FeedStream::Pinned].into_iter().chain(replays);
        streams.map(|stream| (stream, self.streams.get(&stream).copied().unwrap_or_default()))
    }

    pub fn find_missing(&self) -> Option<(Rule, String)> {
        let Some((next_number, _)) = self.snapshot else {
            return Some((Rule::Snapshot, "no snapshot arrived".into()));
        };
        if let Some((stream, chain)) =
            self.list_streams().find(|(_, chain)| chain.length + 1 < next_number)
        {
            let description =
                format!("{stream:?} ends at {}, but next_number is {next_number}", chain.length);
            return Some((get_stream_rule(stream), description));
        }
        let (actual, expected) = (self.itch_book.changes.length, self.native_book.changes.length);
        (actual < expected)
            .then(|| (Rule::Itch, format!("ITCH has {actual} of {expected} changes")))
    }

    pub fn compare_copies(&self, findings: &mut Findings) {
        let live = self.streams.get(&FeedStream::Live).copied().unwrap_or_default();
        for (stream, chain) in self.list_streams().filter(|(_, chain)| *chain != live) {
            let description = format!("{stream:?} has {chain:?}, but Live has {live:?}");
            findings.add_violation(get_stream_rule(stream), description);
        }
        let (itch, native) = (self.itch_book.changes, self.native_book.changes);
        findings.check_rule(Rule::Itch, itch == native, || {
            format!("ITCH has {itch:?}, but the native feed has {native:?}")
        });
        let Some((next_number, actual)) = &self.snapshot else { return };
        findings.check_rule(Rule::Snapshot, *next_number == live.length + 1, || {
            format!("next_number is {next_number}, but the feed ends at {}", live.length)
        });
        let orders = self.native_book.orders.iter();
        let mut expected: Vec<_> =
            orders.map(|(&(_, reference), &(_, order))| (reference, order)).collect();
        expected.sort_by_key(|&(reference, DisplayedOrder { symbol, side, price, .. })| {
            (symbol, side, side.rank_price(price), reference)
        });
        for index in 0..expected.len().max(actual.len()) {
            let (expected, actual) = (expected.get(index), actual.get(index));
            findings.check_rule(Rule::Snapshot, expected == actual, || {
                format!("expected {expected:?}, got {actual:?}")
            });
        }
    }
}

fn get_stream_rule(stream: FeedStream) -> Rule {
    match stream {
        FeedStream::Live => Rule::Sequence,
        FeedStream::Pinned => Rule::StaleOwner,
        FeedStream::Replay { .. } => Rule::FeedReplay,
    }
}
