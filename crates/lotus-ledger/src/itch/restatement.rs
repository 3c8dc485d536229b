//! Starts a session with the directory and the orders that still rest, in steps of bounded cost.

use super::{ItchChannel, ItchState};
use crate::{InstrumentIndex, Replay};
use lotus_book::{BookRef, RestingOrder};
use lotus_itch::Message;
use lotus_types::{Sequence, Timestamp, charge_reductions};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

const ORDERS_PER_STEP: usize = 16;

/// What happens next to one instrument. Every instrument is listed before any order is emitted.
enum Stage {
    List,
    /// Collects the orders' references, starting with this one.
    Scan(Option<RestingOrder>),
    /// Gives the references their identifiers in ascending order.
    Number,
    /// Emits the orders, starting with this one.
    Emit(Option<RestingOrder>),
}

pub(crate) struct Restatement {
    instrument_index: usize,
    stage: Stage,
    /// A heap, because a sort cannot pause.
    references: BinaryHeap<Reverse<Sequence>>,
}

impl ItchState {
    /// Ends the session, and returns the steps that start the next.
    pub(crate) fn start_next_session(&mut self, timestamp: Timestamp) -> Restatement {
        if std::mem::take(&mut self.is_system_open) {
            self.emit_system_event(timestamp, 'E');
        }
        self.emit_system_event(timestamp, 'C');
        self.open_session(timestamp)
    }

    /// Abandons the session, whose next numbers belong to the lost history, and returns the steps
    /// that start the first one of `generation`.
    pub(crate) fn start_generation(
        &mut self,
        generation: u64,
        id: lotus_types::GenerationId,
        timestamp: Timestamp,
    ) -> Restatement {
        (self.is_system_open, self.is_market_open) = (false, false);
        self.sessions.start_generation(generation, id);
        self.open_session(timestamp)
    }

    fn open_session(&mut self, timestamp: Timestamp) -> Restatement {
        self.sessions.ends.push(self.message_count);
        (self.identifiers, self.locates) = Default::default();
        self.emit_system_event(timestamp, 'O');
        Restatement { instrument_index: 0, stage: Stage::List, references: BinaryHeap::new() }
    }
}

impl Restatement {
    /// Returns the instrument of the next step, or `None` after the last step.
    pub fn find_instrument(&mut self, instrument_count: usize) -> Option<InstrumentIndex> {
        if self.instrument_index == instrument_count && matches!(self.stage, Stage::List) {
            (self.instrument_index, self.stage) = (0, Stage::Scan(None));
        }
        (self.instrument_index < instrument_count)
            .then_some(self.instrument_index as InstrumentIndex)
    }

    /// Takes the next step, in `book`. See [`Ledger::is_omitted_from_itch`](crate::Ledger).
    pub fn apply_step(
        &mut self,
        itch: &mut ItchState,
        (book, is_omitted): (BookRef, bool),
        timestamp: Timestamp,
    ) {
        let (index, references) = (self.instrument_index, &mut self.references);
        self.stage = match self.stage {
            Stage::List => {
                itch.add_instrument(index, book, (book.get_phase(), is_omitted), timestamp);
                references.reserve(book.get_order_count());
                self.instrument_index += 1;
                Stage::List
            }
            Stage::Scan(None)
                if book.get_order_count() == 0 || itch.locates.find_number(index).is_none() =>
            {
                self.instrument_index += 1;
                return charge_reductions(1);
            }
            Stage::Scan(start) => {
                let mut orders = book.iterate_orders_from(start);
                let next_orders = orders.by_ref().take(ORDERS_PER_STEP);
                next_orders.for_each(|order| references.push(Reverse(order.reference)));
                orders.next().map_or(Stage::Number, |order| Stage::Scan(Some(order)))
            }
            Stage::Number => {
                let lowest = std::iter::from_fn(|| Some(references.pop()?.0)).take(ORDERS_PER_STEP);
                itch.identifiers.add_carried_references(index, lowest);
                if references.is_empty() { Stage::Emit(None) } else { Stage::Number }
            }
            Stage::Emit(start) => {
                let (symbol, mut orders) =
                    (book.get_instrument().symbol, book.iterate_orders_from(start));
                itch.emit_orders(index, symbol, orders.by_ref().take(ORDERS_PER_STEP), timestamp);
                if let Some(next_order) = orders.next() {
                    Stage::Emit(Some(next_order))
                } else {
                    self.instrument_index += 1;
                    Stage::Scan(None)
                }
            }
        };
        charge_reductions(ORDERS_PER_STEP);
    }
}

impl Replay {
    /// Returns the messages at `positions` with which the last entry opened the next day's session,
    /// if that entry ended a day and `positions` starts among them. They follow from the books.
    pub fn recreate_itch_opening(
        self,
        channel: ItchChannel,
        positions: Range<u64>,
    ) -> Option<Vec<Message>> {
        let Self { mut ledger, books, .. } = self;
        let indexes = 0..ledger.instruments.len() as InstrumentIndex;
        let omissions = Vec::from_iter(indexes.map(|index| ledger.is_omitted_from_itch(index)));
        let (day, itch) = (&ledger.trading_day, &mut ledger.itch);
        let boundary = day.get_last_boundary().filter(|boundary| {
            (boundary.index, boundary.feed_number) == (ledger.applied_index, ledger.feed_number)
        })?;
        let session_start = itch.sessions.ends.pop().filter(|end| *end < positions.start)?;
        let expected_count = std::mem::replace(&mut itch.message_count, session_start);
        (itch.is_system_open, itch.is_market_open) = (false, false);
        itch.start_recording(channel, positions);
        let mut restatement = itch.open_session(boundary.timestamp);
        while let Some(instrument) = restatement.find_instrument(ledger.instruments.len()) {
            let book = (books.get_book(instrument), omissions[instrument as usize]);
            restatement.apply_step(itch, book, boundary.timestamp);
        }
        itch.handle_market_phase(boundary.timestamp, day.get_market_phase());
        (itch.message_count == expected_count).then(|| itch.get_messages().to_vec())
    }
}
