//! The owner process of one instrument: the only writer of its book.
//!
//! Requests queue in its mailbox, cancels in the urgent lane. That is the only queue that reorders
//! a session's requests for an instrument, and the one where deadlines expire. Committed changes
//! arrive as calls, ahead of the mailbox, each with a loan of the partition's pool.
//!
//! A process takes about 600 bytes and 5 µs to start. In a large partition, an instrument therefore
//! gets its owner only when a request must wait in its mailbox, or at a steady pace after its first
//! order. Until then the applier writes its book (`journal/quote-path.md`).

use super::Partition;
use super::leader::admission::Submission;
use lotus_book::{Book, BookHead, BookMut, BookRef, OrderPool};
use lotus_ledger::{Books, InstrumentIndex};
use lotus_options::CANCEL_CAPACITY_FACTOR;
use lotus_runtime::{
    Address, Context, ExitReason, Outcome, Process, ProcessId, ProcessOptions, Restart, Supervisor,
    Time,
};
use lotus_types::{Instrument, charge_reductions};
use std::cell::{Cell, OnceCell, Ref, RefCell};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

/// The cost of starting an owner.
const START_REDUCTIONS: usize = 16;
/// The instruments of a partition whose owners start at once, so that their first orders start none.
const EAGER_OWNER_COUNT: usize = 1024;
/// A partition starts this many further owners in each interval, which takes 0.2% of a thread.
const STARTS_PER_INTERVAL: usize = 4;
const START_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct InstrumentOwner {
    partition: Rc<Partition>,
    /// `None` from a restart until the partition is rebuilt.
    book: Option<BookHead>,
    /// The incarnation of the sequencer that has queued the requests in the mailbox.
    sequencer_id: ProcessId,
}

impl InstrumentOwner {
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
    idle_books: RefCell<Vec<Option<Box<IdleBook>>>>,
    /// The idle books that have had an order.
    due_starts: RefCell<VecDeque<InstrumentIndex>>,
    next_start_time: Cell<Time>,
}

/// A book without an owner.
struct IdleBook {
    head: BookHead,
    /// Whether it is in [`Owners::due_starts`].
    is_in_use: bool,
}

impl Owners {
    pub(super) fn new(supervisor: Supervisor) -> Self {
        let (addresses, idle_books, due_starts, next_start_time) = Default::default();
        Self { supervisor, addresses, idle_books, due_starts, next_start_time }
    }

    #[inline(always)]
    fn find_address(&self, index: InstrumentIndex) -> Option<Ref<'_, Address<InstrumentOwner>>> {
        Ref::filter_map(self.addresses.borrow(), |addresses| addresses[index as usize].get()).ok()
    }

    /// Returns false if the book has no owner, and has been empty since it was installed.
    pub(super) fn is_in_use(&self, index: InstrumentIndex) -> bool {
        self.idle_books.borrow()[index as usize].as_ref().is_none_or(|book| book.is_in_use)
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
            None => self.access_idle_book(index, |book| read(Book::open(&book.head, pool))),
        }
    }

    /// Returns `None` if `access` panics.
    #[inline(always)]
    fn access_idle_book<R>(
        &self,
        index: InstrumentIndex,
        access: impl FnOnce(&mut IdleBook) -> R,
    ) -> Option<R> {
        let mut books = self.idle_books.borrow_mut();
        let book = books[index as usize].as_deref_mut()?;
        catch_unwind(AssertUnwindSafe(|| access(book))).ok()
    }

    /// Schedules the start of the owner once `book` has an order.
    #[inline(always)]
    fn track_use(&self, book: &mut IdleBook, pool: &OrderPool) {
        if !book.is_in_use && Book::open(&book.head, pool).get_order_count() > 0 {
            book.is_in_use = true;
            self.due_starts.borrow_mut().push_back(book.head.get_index());
        }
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
        let mut book = Box::new(IdleBook { head: book, is_in_use: false });
        owners.track_use(&mut book, pool);
        owners.idle_books.borrow_mut()[index as usize] = Some(book);
        if (index as usize) < EAGER_OWNER_COUNT {
            self.start_owner(index);
        }
    }

    /// Starts the owner of `symbol`, if that is listed and has none yet.
    pub fn start_instrument_owner(self: &Rc<Self>, symbol: lotus_types::Symbol) {
        if let Some(index) = self.access_ledger(|ledger| ledger.find_instrument(symbol)).flatten() {
            self.get_owner(index);
        }
    }

    /// Starts the next owners that are due. Returns when to call it again.
    #[inline]
    pub(super) fn start_due_owners(self: &Rc<Self>, now: Time) -> Option<Time> {
        let Owners { due_starts, next_start_time, idle_books, .. } = &self.owners;
        if due_starts.borrow().is_empty() {
            return None;
        } else if now >= next_start_time.get() {
            next_start_time.set(now + START_INTERVAL);
            let indexes = std::iter::from_fn(|| due_starts.borrow_mut().pop_front());
            let idle_indexes = (indexes.take(16 * STARTS_PER_INTERVAL))
                .filter(|&index| idle_books.borrow()[index as usize].is_some());
            idle_indexes.take(STARTS_PER_INTERVAL).for_each(|index| drop(self.start_owner(index)));
        }
        Some(next_start_time.get())
    }

    /// Follows a panic in an idle book, as the exit of its owner would. Returns `None`.
    #[cold]
    fn exit_applier<R>(&self, index: InstrumentIndex) -> Option<R> {
        self.applier.exit(ExitReason::Error(format!("the book at index {index} has failed")));
        None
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
        let book = book.expect("a book without an owner is idle").head;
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
        let Owners { addresses, idle_books, .. } = &self.partition.owners;
        lotus_types::prefetch(&addresses.borrow()[index as usize]);
        if index as usize >= EAGER_OWNER_COUNT {
            lotus_types::prefetch(&idle_books.borrow()[index as usize]);
        }
    }

    #[inline]
    fn prefetch_book(&self, index: InstrumentIndex) {
        let Owners { addresses, idle_books, .. } = &self.partition.owners;
        match addresses.borrow()[index as usize].get() {
            Some(address) => address.prefetch_state(),
            None => _ = idle_books.borrow()[index as usize].as_deref().map(lotus_types::prefetch),
        }
    }

    #[inline]
    fn read_book<R>(&self, index: InstrumentIndex, read: impl FnOnce(BookRef) -> R) -> Option<R> {
        let Some(owner) = self.partition.owners.find_address(index) else {
            let result = self.partition.owners.read_book(self.pool, index, read);
            return result.or_else(|| self.partition.exit_applier(index));
        };
        owner.call(|owner, _| owner.open_book(self.pool).map(read)).ok()?
    }

    #[inline(always)]
    fn change_book(
        &mut self,
        index: InstrumentIndex,
        mut change: impl FnMut(&mut BookMut),
    ) -> Option<()> {
        let (owners, mut is_installed) = (&self.partition.owners, false);
        if let Some(owner) = owners.addresses.borrow()[index as usize].get() {
            let result = owner.call(|owner, _| {
                if let Some(head) = &mut owner.book {
                    change(&mut Book::open(head, self.pool));
                    is_installed = true;
                }
            });
            return result.ok().filter(|()| is_installed);
        }
        let mut change_idle_book = |book: &mut IdleBook| {
            change(&mut Book::open(&mut book.head, self.pool));
            owners.track_use(book, self.pool);
        };
        let result = owners.access_idle_book(index, &mut change_idle_book);
        result.or_else(|| self.partition.exit_applier(index))
    }
}
