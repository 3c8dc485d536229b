//! The ITCH encoding of a partition's feed.
//!
//! Its numbering is replicated state, so every replica and every replay gives a message the same
//! number. A message's *position* counts from 1 over all days, and each day is one transport
//! session. Without a reader the ledger only counts messages and does not create them.
//! Reserved symbols and long names do not appear.

mod follower;
pub(crate) mod identifiers;
mod locates;
mod recorder;
mod restatement;
pub(crate) mod sessions;
mod translation;

pub use follower::ItchFollower;
pub(super) use restatement::Restatement;
pub use sessions::ItchSessions;
pub use translation::ItchChannel;

use super::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, PlainBooks, Step};
use crate::versioned::AddedIn;
use identifiers::{BLOCK_ALIGNMENT, Identifiers};
use locates::Locates;
use lotus_book::{BookRef, Event, RestingOrder};
use lotus_itch::Message;
use lotus_types::{
    CrossTrade, FeedEvent, Instrument, Quantity, Sequence, Symbol, Timestamp, TradingPhase,
};
use recorder::Recorder;
use serde::{Deserialize, Serialize};
use translation::{Translator, create_system_event, has_message};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ItchState {
    pub(crate) message_count: u64,
    #[serde(skip)]
    pub(crate) recorder: crate::Transient<Option<Box<Recorder>>>,
    #[serde(skip)]
    pub(crate) revision: u64,
    /// The transport sessions.
    pub sessions: sessions::ItchSessions,
    pub(crate) is_system_open: bool,
    pub(crate) is_market_open: bool,
    pub(crate) identifiers: Identifiers,
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub(crate) locates: Locates,
}

impl ItchState {
    #[inline]
    pub fn get_next_position(&self) -> u64 {
        self.message_count + 1
    }

    /// Returns a number that changes whenever the state does, other than by a feed message.
    #[inline]
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns the messages that bring a new reader to this state and `books`. Ends any recording.
    pub fn create_snapshot(
        &mut self,
        channel: ItchChannel,
        books: &PlainBooks,
        timestamp: Timestamp,
    ) -> Vec<Message> {
        let codes = [('O', true), ('S', self.is_system_open), ('Q', self.is_market_open)];
        let message_count = self.message_count;
        self.start_recording(channel, 0..u64::MAX);
        for (code, _) in codes.into_iter().filter(|&(_, has_occurred)| has_occurred) {
            self.emit_system_event(timestamp, code);
        }
        books
            .iterate_books()
            .enumerate()
            .for_each(|(index, book)| self.emit_listing(index, book, book.get_phase(), timestamp));
        for (index, book) in books.iterate_books().enumerate() {
            self.emit_orders(index, book.get_instrument().symbol, book.iterate_orders(), timestamp);
        }
        self.message_count = message_count;
        self.recorder.take().map_or(Vec::new(), |recorder| recorder.messages)
    }

    #[inline(always)]
    pub(super) fn handle_event(
        &mut self,
        event: &Event,
        timestamp: Timestamp,
        symbol: Symbol,
        indexes: &crate::SymbolTable,
    ) {
        let is_visible = has_message(&event.get_feed_event()) & symbol.is_on_itch();
        if self.recorder.is_none() & !self.locates.is_exhausted
            && !event.sequence.0.is_multiple_of(BLOCK_ALIGNMENT)
        {
            self.message_count += u64::from(is_visible);
        } else {
            self.translate_event(
                event.sequence,
                event.get_feed_event(),
                timestamp,
                symbol,
                indexes,
            );
        }
    }

    #[inline(never)]
    fn translate_event(
        &mut self,
        sequence: Sequence,
        event: FeedEvent,
        timestamp: Timestamp,
        symbol: Symbol,
        indexes: &crate::SymbolTable,
    ) {
        let index = indexes.get_index(symbol) as usize;
        if sequence.0.is_multiple_of(BLOCK_ALIGNMENT) {
            self.identifiers.extend_blocks(index, sequence);
        }
        if has_message(&event) && !symbol.is_reserved() {
            self.emit_translation(index, timestamp, |translator| {
                translator.translate_event(symbol, sequence, event)
            });
        }
    }

    pub(super) fn handle_market_phase(&mut self, timestamp: Timestamp, phase: TradingPhase) {
        if self.message_count == 0 {
            self.emit_system_event(timestamp, 'O');
        }
        if phase != TradingPhase::Closed && !std::mem::replace(&mut self.is_system_open, true) {
            self.emit_system_event(timestamp, 'S');
        }
        let is_open = matches!(phase, TradingPhase::Continuous | TradingPhase::ClosingAuction);
        if std::mem::replace(&mut self.is_market_open, is_open) != is_open {
            self.emit_system_event(timestamp, if is_open { 'Q' } else { 'M' });
        }
    }

    /// Follows the break of an auction trade, which is the last event of `book`. ITCH can break only
    /// a whole `cross`, so a new one carries the volume that stands.
    pub(super) fn correct_cross(
        &mut self,
        index: usize,
        book: BookRef,
        CrossTrade { sequence: trade_sequence, auction, price, quantity }: CrossTrade,
        broken_quantity: Quantity,
        timestamp: Timestamp,
    ) {
        self.revision += 1;
        let quantity = Quantity(quantity.0.saturating_sub(broken_quantity.0));
        let remainder =
            (quantity.0 > 0).then_some(FeedEvent::Uncrossed { auction, price, quantity });
        for event in std::iter::once(FeedEvent::TradeBroken { trade_sequence }).chain(remainder) {
            self.emit_translation(index, timestamp, |translator| {
                translator.translate_event(
                    book.get_instrument().symbol,
                    book.get_last_sequence(),
                    event,
                )
            });
        }
    }

    /// Starts the day of the instrument with the next `index`.
    fn add_instrument(
        &mut self,
        index: usize,
        book: BookRef,
        (phase, is_omitted): (TradingPhase, bool),
        timestamp: Timestamp,
    ) {
        self.identifiers.add_instrument(book.get_last_sequence(), book.get_order_count());
        // An order that a skipped command has left can still cause messages.
        let is_omitted = is_omitted && book.get_order_count() == 0;
        self.locates
            .add_instrument(index, !is_omitted && !book.get_instrument().symbol.has_long_name());
        self.emit_listing(index, book, phase, timestamp);
    }

    fn emit_listing(
        &mut self,
        index: usize,
        book: BookRef,
        phase: TradingPhase,
        timestamp: Timestamp,
    ) {
        self.revision += 1;
        let instrument @ Instrument { symbol, .. } = book.get_instrument();
        if symbol.is_reserved() {
            return;
        }
        self.emit_translation(index, timestamp, |translator| {
            translator.translate_listing(instrument)
        });
        let event = FeedEvent::PhaseChanged { phase };
        self.emit_translation(index, timestamp, |translator| {
            translator.translate_event(symbol, Sequence(0), event)
        });
    }

    fn emit_orders(
        &mut self,
        index: usize,
        symbol: Symbol,
        orders: impl Iterator<Item = RestingOrder>,
        timestamp: Timestamp,
    ) {
        self.revision += 1;
        for order in orders.filter(|_| !symbol.is_reserved()) {
            let quantity = order.get_displayed_quantity();
            let event = FeedEvent::Added { side: order.side, price: order.price, quantity };
            self.emit_translation(index, timestamp, |translator| {
                translator.translate_event(symbol, order.reference, event)
            });
        }
    }

    fn emit_system_event(&mut self, timestamp: Timestamp, code: char) {
        self.revision += 1;
        self.emit_message(|_, _| create_system_event(timestamp, code));
    }

    fn emit_translation(
        &mut self,
        index: usize,
        timestamp: Timestamp,
        translate: impl FnOnce(Translator<'_>) -> Message,
    ) {
        let Some(locate_number) = self.locates.find_number(index) else { return };
        self.emit_message(|channel, identifiers| {
            translate(Translator::new(channel, identifiers, (index, locate_number), timestamp))
        });
    }

    fn emit_message(&mut self, create: impl FnOnce(ItchChannel, &Identifiers) -> Message) {
        self.message_count += 1;
        if let Some(recorder) = &mut *self.recorder
            && recorder.positions.contains(&self.message_count)
        {
            recorder.messages.push(create(recorder.channel, &self.identifiers));
        }
    }
}

impl Ledger {
    /// Returns whether a session that starts now has no locate code for the instrument, provided
    /// that its book is empty.
    pub(super) fn is_omitted_from_itch(&self, index: InstrumentIndex) -> bool {
        self.rules_version >= 4 && self.is_delisted(index)
    }

    /// Announces an instrument that the session has omitted. It must precede each change of phase,
    /// which is the first message that such an instrument can have.
    pub(super) fn announce_relisting(
        &mut self,
        index: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let locates = &mut self.itch.locates;
        if locates.is_exhausted
            || locates.find_number(index as usize).is_some()
            || self.instruments[index as usize].symbol.has_long_name()
        {
            return Ok(());
        }
        locates.add_late_number(index as usize);
        self.announce_listing(index, None, step)
    }

    /// Announces a new instrument in `initial_phase`, or else the changed reference data of a listed one.
    pub(super) fn announce_listing(
        &mut self,
        index: InstrumentIndex,
        initial_phase: Option<TradingPhase>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let timestamp = step.timestamp;
        self.itch.handle_market_phase(timestamp, self.trading_day.get_market_phase());
        step.read_book(index, |book| match initial_phase {
            Some(phase) => {
                self.itch.add_instrument(index as usize, book, (phase, false), timestamp)
            }
            None => self.itch.emit_listing(index as usize, book, book.get_phase(), timestamp),
        })
    }
}
