//! The owner process of one instrument: the only writer of its book.
//!
//! Requests queue in its mailbox, cancels in the urgent lane. That is the only queue that reorders
//! a session's requests for an instrument, and the one where deadlines expire. Committed changes
//! arrive as [`BookCommand`]s, ahead of the mailbox, each with a loan of the partition's pool.
//!
//! A process takes about 600 bytes. In a large partition, an instrument therefore gets its owner with
//! its first request, and until then the applier changes the phase of its empty book itself.

use super::Partition;
use super::leader::admission::Submission;
use lotus_book::{Book, BookCommand, BookHead, BookRef, BookReply, Event, OrderPool};
use lotus_ledger::{Books, InstrumentIndex};
use lotus_options::CANCEL_CAPACITY_FACTOR;
use lotus_runtime::{
    Address, Context, ExitReason, Outcome, Process, ProcessId, ProcessOptions, Restart, Supervisor,
};
use lotus_types::{Action, Instrument, Origin, RejectReason, Symbol, charge_reductions};
use std::cell::{OnceCell, Ref, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

/// The cost of starting an owner.
const START_REDUCTIONS: usize = 16;
/// The instruments of a partition whose owners start at once, so that their first orders start none.
const EAGER_OWNER_COUNT: usize = 1024;

pub(crate) struct InstrumentOwner {
    partition: Rc<Partition>,
    /// `None` from a restart until the partition is rebuilt.
    book: Option<BookHead>,
    /// The incarnation of the sequencer that has queued the requests in the mailbox.
    sequencer_id: ProcessId,
}

impl InstrumentOwner {
    #[inline(always)]
    fn handle_command(
        &mut self,
        command: BookCommand,
        pool: &mut OrderPool,
        events: &mut Vec<Event>,
    ) -> Option<BookReply> {
        Some(Book::open(self.book.as_mut()?, pool).handle_command(command, events))
    }

    #[inline(always)]
    fn handle_action(
        &mut self,
        origin: &Origin,
        action: &Action,
        pool: &mut OrderPool,
        events: &mut Vec<Event>,
    ) -> Option<Result<(), RejectReason>> {
        Some(Book::open(self.book.as_mut()?, pool).start_action(origin, action, events))
    }

    fn handle_install(&mut self, book: BookHead, context: &mut Context<Self>) {
        self.book = Some(book);
        let sequencer_id = self.partition.sequencer.get_id();
        if std::mem::replace(&mut self.sequencer_id, sequencer_id) != sequencer_id {
            context.get_address().reset_mailbox();
        }
    }

    #[inline]
    fn open_book<'a>(&'a self, pool: &'a OrderPool) -> Option<BookRef<'a>> {
        Some(Book::open(self.book.as_ref()?, pool))
    }
}

impl Process for InstrumentOwner {
    type Message = Submission;

    fn handle_message(&mut self, submission: Submission, context: &mut Context<Self>) -> Outcome {
        let (now, owner) = (context.get_time(), context.get_address());
        let sequencer = &self.partition.sequencer;
        if sequencer.get_id() != self.sequencer_id || !sequencer.is_running() {
            // The restart has closed the request's stream, so its gateway resolves it with a fence.
            return Ok(());
        }
        sequencer
            .call(|sequencer, _| sequencer.handle_dequeue(submission, owner, now))
            .map_err(ExitReason::from_error)
    }

    /// The sequencer checks the deadline itself, and refuses the request.
    fn handle_expired(&mut self, submission: Submission, context: &mut Context<Self>) -> Outcome {
        self.handle_message(submission, context)
    }

    /// The book is lost, and a panic may have left the pool inconsistent.
    fn terminate(&mut self, reason: &ExitReason, context: &mut Context<Self>) {
        if *reason != ExitReason::Shutdown {
            let cause = format!("{} has exited", context.get_address().get_name());
            self.partition.applier.exit(ExitReason::Error(cause));
        }
    }
}

/// A partition's owners, and the books that have none yet, by [`InstrumentIndex`].
pub(crate) struct Owners {
    supervisor: Supervisor,
    addresses: RefCell<Vec<OnceCell<Address<InstrumentOwner>>>>,
    idle_books: RefCell<Vec<Option<Box<BookHead>>>>,
}

impl Owners {
    pub(super) fn new(supervisor: Supervisor) -> Self {
        Self { supervisor, addresses: RefCell::default(), idle_books: RefCell::default() }
    }

    #[inline(always)]
    fn find_address(&self, index: InstrumentIndex) -> Option<Ref<'_, Address<InstrumentOwner>>> {
        Ref::filter_map(self.addresses.borrow(), |addresses| addresses[index as usize].get()).ok()
    }

    /// Returns false for an idle instrument, whose book has been empty since it was installed.
    pub(super) fn has_owner(&self, index: InstrumentIndex) -> bool {
        self.find_address(index).is_some()
    }

    /// Reads a book of the installed `pool`. A panic in `read` does not reach the owner.
    pub(super) fn read_book<R>(
        &self,
        pool: &OrderPool,
        index: InstrumentIndex,
        read: impl FnOnce(BookRef) -> R,
    ) -> Option<R> {
        match self.addresses.borrow().get(index as usize)?.get() {
            Some(address) => address.borrow_state()?.open_book(pool).map(read),
            None => self.access_idle_book(index, |book| read(Book::open(&*book, pool))),
        }
    }

    /// Returns `None` if `access` panics.
    #[cold]
    fn access_idle_book<R>(
        &self,
        index: InstrumentIndex,
        access: impl FnOnce(&mut BookHead) -> R,
    ) -> Option<R> {
        let mut books = self.idle_books.borrow_mut();
        let book = books[index as usize].as_deref_mut()?;
        catch_unwind(AssertUnwindSafe(|| access(book))).ok()
    }
}

/// An owner's child specification. Removing it releases the address, so a replica that leaves the
/// node frees its owners in the supervisor's slices.
struct OwnerSlot {
    partition: Rc<Partition>,
    index: InstrumentIndex,
}

impl OwnerSlot {
    fn create_owner(&self) -> InstrumentOwner {
        let (partition, sequencer_id) = (self.partition.clone(), self.partition.sequencer.get_id());
        InstrumentOwner { partition, book: None, sequencer_id }
    }
}

impl Drop for OwnerSlot {
    fn drop(&mut self) {
        self.partition.owners.addresses.borrow_mut()[self.index as usize].take();
    }
}

impl Partition {
    /// Gives `book` to its owner, unless that starts later. A new book must have the next index.
    pub(super) fn install_book(self: &Rc<Self>, book: BookHead, pool: &OrderPool) {
        let (owners, index) = (&self.owners, book.get_index());
        charge_reductions(3);
        if owners.addresses.borrow().len() == index as usize {
            owners.addresses.borrow_mut().push(OnceCell::new());
            owners.idle_books.borrow_mut().push(None);
        }
        if let Some(address) = owners.find_address(index) {
            // If the owner is down, the applier is about to restart.
            let _ = address.call(|owner, context| owner.handle_install(book, context));
            return;
        }
        let has_orders = Book::open(&book, pool).get_order_count() > 0;
        owners.idle_books.borrow_mut()[index as usize] = Some(Box::new(book));
        if has_orders || (index as usize) < EAGER_OWNER_COUNT {
            self.start_owner(index);
        }
    }

    /// Returns the owner of an instrument, which it starts if necessary.
    #[inline(always)]
    pub(super) fn get_owner(
        self: &Rc<Self>,
        index: InstrumentIndex,
    ) -> Ref<'_, Address<InstrumentOwner>> {
        self.owners.find_address(index).unwrap_or_else(|| self.start_owner(index))
    }

    #[cold]
    fn start_owner(self: &Rc<Self>, index: InstrumentIndex) -> Ref<'_, Address<InstrumentOwner>> {
        let Self { owners, system, options, .. } = &**self;
        let book = owners.idle_books.borrow_mut()[index as usize].take();
        let book = *book.expect("a book without an owner is idle");
        charge_reductions(START_REDUCTIONS);
        let address = system.create_address(
            format!("instrument-{}", book.get_symbol()),
            ProcessOptions {
                normal_capacity: options.mailbox_capacity,
                urgent_capacity: options.mailbox_capacity * CANCEL_CAPACITY_FACTOR as usize,
                ..ProcessOptions::default()
            },
        );
        let slot = OwnerSlot { partition: self.clone(), index };
        owners.supervisor.start_child(&address, Restart::Permanent, move || slot.create_owner());
        let _ = address.call(|owner, context| owner.handle_install(book, context));
        Ref::map(owners.addresses.borrow(), |all| all[index as usize].get_or_init(|| address))
    }
}

/// The books as the live ledger sees them: each access is a call to the book's owner.
pub(super) struct OwnedBooks<'a> {
    pub partition: &'a Rc<Partition>,
    pub pool: &'a mut OrderPool,
}

impl Books for OwnedBooks<'_> {
    fn add_book(&mut self, instrument: Instrument) {
        let book = BookHead::new(instrument, self.pool);
        self.partition.install_book(book, self.pool);
    }

    #[inline]
    fn get_pool(&mut self) -> &mut OrderPool {
        self.pool
    }

    #[inline]
    fn prefetch_address(&self, index: InstrumentIndex) {
        lotus_types::prefetch(&self.partition.owners.addresses.borrow()[index as usize]);
    }

    #[inline]
    fn prefetch_book(&self, index: InstrumentIndex) {
        if let Some(address) = self.partition.owners.find_address(index) {
            address.prefetch_state();
        }
    }

    #[inline]
    fn read_book<R>(&self, index: InstrumentIndex, read: impl FnOnce(BookRef) -> R) -> Option<R> {
        let Some(owner) = self.partition.owners.find_address(index) else {
            return self.partition.owners.read_book(self.pool, index, read);
        };
        owner.call(|owner, _| owner.open_book(self.pool).map(read)).ok()?
    }

    #[inline(always)]
    fn send_command(
        &mut self,
        index: InstrumentIndex,
        command: BookCommand,
        events: &mut Vec<Event>,
    ) -> Option<BookReply> {
        let Some(owner) = self.partition.owners.find_address(index) else {
            let handle =
                |book: &mut _| Book::open(book, &mut *self.pool).handle_command(command, events);
            return self.partition.owners.access_idle_book(index, handle);
        };
        owner.call(|owner, _| owner.handle_command(command, self.pool, events)).ok()?
    }

    #[inline(always)]
    fn send_action(
        &mut self,
        index: InstrumentIndex,
        origin: &Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Option<(Symbol, Result<(), RejectReason>)> {
        let owner = self.partition.get_owner(index);
        let mut symbol = None;
        let result = owner.call(|owner, _| {
            symbol = owner.book.as_ref().map(BookHead::get_symbol);
            owner.handle_action(origin, action, self.pool, events)
        });
        Some((symbol?, result.ok()??))
    }
}
