//! The owner process of one instrument: the only writer of its book.
//!
//! Requests queue in its mailbox, cancels in the urgent lane. That is the only queue that reorders
//! a session's requests for an instrument, and the one where deadlines expire.

use super::Partition;
use super::admission::Submission;
use lotus_book::{Book, PREFETCH_BATCH_LENGTH, prefetch_actions};
use lotus_ledger::{Books, InstrumentIndex, RequestCommand};
use lotus_options::CANCEL_CAPACITY_FACTOR;
use lotus_runtime::{
    Address, Context, ExitReason, Outcome, Process, ProcessOptions, Restart, Supervisor,
};
use lotus_types::{Instrument, OrderId, SessionId};
use smallvec::SmallVec;
use std::cell::{Ref, RefCell};
use std::rc::Rc;

pub(crate) struct InstrumentOwner {
    partition: Rc<Partition>,
    /// `None` from a restart until the partition is rebuilt.
    book: Option<Book>,
}

impl Process for InstrumentOwner {
    type Message = Submission;

    fn handle_message(&mut self, submission: Submission, context: &mut Context<Self>) -> Outcome {
        let (now, owner) = (context.get_time(), context.get_address());
        let sequencer = &self.partition.sequencer;
        sequencer
            .call(|sequencer, _| sequencer.handle_dequeue(submission, owner, now))
            .map_err(ExitReason::from_error)
    }

    /// The sequencer checks the deadline itself, and refuses the request.
    fn handle_expired(&mut self, submission: Submission, context: &mut Context<Self>) -> Outcome {
        self.handle_message(submission, context)
    }
}

/// The addresses of a partition's owners, by [`InstrumentIndex`].
pub(crate) struct Owners {
    supervisor: Supervisor,
    addresses: RefCell<Vec<Address<InstrumentOwner>>>,
}

impl Owners {
    pub(super) fn new(supervisor: Supervisor) -> Self {
        Self { supervisor, addresses: RefCell::default() }
    }

    /// Returns whether the applied state has this live order.
    pub(super) fn contains_order(
        &self,
        index: InstrumentIndex,
        session: SessionId,
        order_id: OrderId,
    ) -> bool {
        let contains = |book: &Book| book.contains_order(session, order_id);
        self.get(index)
            .borrow_state()
            .is_some_and(|owner| owner.book.as_ref().is_some_and(contains))
    }

    pub(super) fn get(&self, index: InstrumentIndex) -> Ref<'_, Address<InstrumentOwner>> {
        Ref::map(self.addresses.borrow(), |addresses| &addresses[index as usize])
    }
}

/// The books as the live ledger sees them: each access is a call to the book's owner.
pub(super) struct OwnedBooks<'a> {
    pub partition: &'a Rc<Partition>,
    pub book_count: usize,
}

impl OwnedBooks<'_> {
    /// Gives `book` to the owner with the next index, and starts that owner if it is new.
    pub fn install_book(&mut self, book: Book) {
        let Partition { owners, system, options, .. } = &**self.partition;
        if owners.addresses.borrow().len() == self.book_count {
            let address = system.create_address(
                format!("instrument-{}", book.get_instrument().symbol),
                ProcessOptions {
                    normal_capacity: options.mailbox_capacity,
                    urgent_capacity: options.mailbox_capacity * CANCEL_CAPACITY_FACTOR as usize,
                    ..ProcessOptions::default()
                },
            );
            let partition = self.partition.clone();
            owners.supervisor.start_child(&address, Restart::Permanent, move || InstrumentOwner {
                partition: partition.clone(),
                book: None,
            });
            owners.addresses.borrow_mut().push(address);
        }
        // If the owner is down, its supervisor is about to restart the whole partition state.
        let _ =
            owners.get(self.book_count as InstrumentIndex).call(|owner, _| owner.book = Some(book));
        self.book_count += 1;
    }
}

impl Books for OwnedBooks<'_> {
    fn add_book(&mut self, instrument: Instrument) {
        self.install_book(Book::new(instrument, self.partition.hash_seed));
    }

    #[inline]
    fn prefetch_book(&self, index: InstrumentIndex) {
        lotus_types::prefetch(self.partition.owners.get(index).get_storage());
    }

    fn prefetch_orders(&self, requests: &[&RequestCommand]) {
        let addresses = self.partition.owners.addresses.borrow();
        let owners: SmallVec<[_; PREFETCH_BATCH_LENGTH]> = requests
            .iter()
            .map(|request| addresses[request.instrument as usize].borrow_state())
            .collect();
        prefetch_actions(owners.iter().zip(requests).filter_map(|(owner, request)| {
            Some((owner.as_ref()?.book.as_ref()?, request.session, &request.action))
        }));
    }

    #[inline]
    fn access_book<R>(
        &mut self,
        index: InstrumentIndex,
        operation: impl FnOnce(&mut Book) -> R,
    ) -> Option<R> {
        self.partition.owners.get(index).call(|owner, _| owner.book.as_mut().map(operation)).ok()?
    }
}
