//! How a ledger reaches the books of its instruments.

use crate::InstrumentIndex;
use lotus_book::{Book, BookCommand, BookHead, BookMut, BookRef, BookReply, Event, OrderPool};
use lotus_types::{Action, Instrument, Origin, RejectReason, Symbol};
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The books of one partition, by [`InstrumentIndex`].
pub trait Books {
    /// Adds an empty book with the next index.
    fn add_book(&mut self, instrument: Instrument);

    /// Returns the memory that the books share. No book can be changed through it.
    fn get_pool(&mut self) -> &mut OrderPool;

    /// Starts loading what [`prefetch_book`](Self::prefetch_book) reads.
    fn prefetch_address(&self, _index: InstrumentIndex) {}

    /// Starts loading a book's own fields into the CPU cache.
    fn prefetch_book(&self, index: InstrumentIndex);

    /// Reads a book. Returns `None` if `read` panicked or the book's owner is down.
    fn read_book<R>(&self, index: InstrumentIndex, read: impl FnOnce(BookRef) -> R) -> Option<R>;

    /// Has a book's owner run `change` once. Returns `None` if it panicked or is down.
    ///
    /// `change` passes its results through captured variables. A returned value would be stored by
    /// field and loaded as a whole, which waits for every earlier store. So would moving an `FnOnce`.
    fn change_book(
        &mut self,
        index: InstrumentIndex,
        change: impl FnMut(&mut BookMut),
    ) -> Option<()>;

    /// Has a book's owner handle `command`.
    #[inline(always)]
    fn send_command(
        &mut self,
        index: InstrumentIndex,
        command: BookCommand,
        events: &mut Vec<Event>,
    ) -> Option<BookReply> {
        let (mut command, mut reply) = (Some(command), None);
        self.change_book(index, |book| {
            reply = command.take().map(|command| book.handle_command(command, events));
        })?;
        reply
    }

    /// Like [`send_command`](Self::send_command), for [`Book::start_action`]. It also returns the
    /// book's symbol, which saves the caller a cache miss.
    #[inline(always)]
    fn send_action(
        &mut self,
        index: InstrumentIndex,
        origin: &Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Option<(Symbol, Result<(), RejectReason>)> {
        let (mut symbol, mut result) = (Symbol([0; 8]), Ok(()));
        self.change_book(index, |book| {
            symbol = book.get_instrument().symbol;
            result = book.start_action(origin, action, events);
        })?;
        Some((symbol, result))
    }
}

/// Books that no process owns.
pub struct PlainBooks {
    /// Indexed by [`InstrumentIndex`].
    pub heads: Vec<BookHead>,
    /// Their orders.
    pub pool: OrderPool,
}

impl PlainBooks {
    /// Returns the book of a listed instrument.
    pub fn get_book(&self, index: InstrumentIndex) -> BookRef<'_> {
        Book::open(&self.heads[index as usize], &self.pool)
    }

    /// Returns the books in order of listing.
    pub fn iterate_books(&self) -> impl Iterator<Item = BookRef<'_>> {
        self.heads.iter().map(|head| Book::open(head, &self.pool))
    }
}

impl Books for PlainBooks {
    fn add_book(&mut self, instrument: Instrument) {
        self.heads.push(BookHead::new(instrument, &mut self.pool));
    }

    #[inline]
    fn get_pool(&mut self) -> &mut OrderPool {
        &mut self.pool
    }

    #[inline]
    fn prefetch_book(&self, index: InstrumentIndex) {
        lotus_types::prefetch(&self.heads[index as usize]);
    }

    fn read_book<R>(&self, index: InstrumentIndex, read: impl FnOnce(BookRef) -> R) -> Option<R> {
        catch_unwind(AssertUnwindSafe(|| read(self.get_book(index)))).ok()
    }

    #[inline(always)]
    fn change_book(
        &mut self,
        index: InstrumentIndex,
        mut change: impl FnMut(&mut BookMut),
    ) -> Option<()> {
        let mut book = Book::open(self.heads.get_mut(index as usize)?, &mut self.pool);
        catch_unwind(AssertUnwindSafe(|| change(&mut book))).ok()
    }
}
