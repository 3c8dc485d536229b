//! Batches of messages between the runtimes of one process.
//!
//! Activations append to one batch, which the driver publishes between two of them or after the turn.
//! Batches arrive whole and in order. Two channels are not ordered with each other. The sender
//! bounds a channel by [`Outbox::get_backlog`].

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use crate::{Runtime, System, Waker};

/// The most empty batches that wait for reuse.
const MAX_SPARE_COUNT: usize = 8;
/// A turn of this age takes no batch that was sent after its start. It dates its input by earlier
/// readings of the clock, such as the timestamp of an open log entry.
const MAX_TURN_AGE: Duration = Duration::from_millis(1);

/// What a channel carries at once.
pub trait Batch: Default + Send + 'static {
    /// Returns the size, in any unit. A batch of size 0 is not sent.
    fn get_length(&self) -> usize;

    /// Empties the batch, and keeps its memory.
    fn clear(&mut self);
}

impl<T: Send + 'static> Batch for Vec<T> {
    fn get_length(&self) -> usize {
        self.len()
    }

    fn clear(&mut self) {
        Vec::clear(self);
    }
}

/// Tells a runtime that one of its inboxes has a batch, and interrupts the sleep of its thread.
#[derive(Default)]
#[repr(align(128))]
pub struct Doorbell {
    is_raised: AtomicBool,
    is_sleeping: AtomicBool,
    waker: OnceLock<std::task::Waker>,
}

impl Doorbell {
    /// Sets what ends the thread's sleep. Only the first call has an effect.
    pub fn set_waker(&self, waker: std::task::Waker) {
        let _ = self.waker.set(waker);
    }

    /// Returns whether the thread may sleep. Until [`end_sleep`](Self::end_sleep), the next batch
    /// fires the waker.
    pub fn begin_sleep(&self) -> bool {
        self.is_sleeping.store(true, Ordering::SeqCst);
        let is_raised = self.is_raised.load(Ordering::SeqCst);
        if is_raised {
            self.end_sleep();
        }
        !is_raised
    }

    /// Ends what [`begin_sleep`](Self::begin_sleep) has started.
    pub fn end_sleep(&self) {
        self.is_sleeping.store(false, Ordering::Relaxed);
    }

    /// Returns whether a batch has arrived since the last turn began.
    #[inline]
    pub fn is_raised(&self) -> bool {
        self.is_raised.load(Ordering::Relaxed)
    }

    fn raise(&self) {
        self.is_raised.store(true, Ordering::SeqCst);
        if self.is_sleeping.load(Ordering::SeqCst) && self.is_sleeping.swap(false, Ordering::SeqCst)
        {
            self.waker.get().inspect(|waker| waker.wake_by_ref());
        }
    }
}

#[derive(Default)]
#[repr(align(128))]
struct SharedState {
    has_arrival: AtomicBool,
    /// The total length of the batches that have left the outbox and have not been taken.
    backlog: AtomicUsize,
    /// The part of `backlog` from before the receiver's turn. Only the receiver uses it.
    early_backlog: AtomicUsize,
    doorbell: OnceLock<Arc<Doorbell>>,
}

impl SharedState {
    fn signal_arrival(&self) {
        self.has_arrival.swap(true, Ordering::SeqCst);
        self.doorbell.get().inspect(|doorbell| doorbell.raise());
    }
}

/// The sending end of a channel, before it has moved to its thread.
pub struct ChannelSender<B> {
    batches: mpsc::Sender<B>,
    spare_batches: mpsc::Receiver<B>,
    shared: Arc<SharedState>,
}

/// The receiving end of a channel, before it has moved to its thread.
pub struct ChannelReceiver<B> {
    batches: mpsc::Receiver<B>,
    spare_batches: mpsc::SyncSender<B>,
    shared: Arc<SharedState>,
}

/// Creates a channel. Batches that are sent before its receiver is attached wait for that.
pub fn create_channel<B: Batch>() -> (ChannelSender<B>, ChannelReceiver<B>) {
    let (batches, spares) = (mpsc::channel(), mpsc::sync_channel(MAX_SPARE_COUNT));
    let shared = Arc::<SharedState>::default();
    (
        ChannelSender { batches: batches.0, spare_batches: spares.1, shared: shared.clone() },
        ChannelReceiver { batches: batches.1, spare_batches: spares.0, shared },
    )
}

/// A batch that has left its outbox, for a simulator to deliver later.
pub struct ChannelDelivery {
    /// Identifies the channel within the sender's runtime. Its batches must stay in order.
    pub channel_id: u64,
    /// Passes the batch to the receiver.
    pub deliver: Box<dyn FnOnce()>,
}

trait PendingOutput {
    fn publish_batch(&self);

    fn create_delivery(self: Rc<Self>) -> ChannelDelivery;
}

struct OutboxState<B> {
    id: u64,
    sender: ChannelSender<B>,
    batch: RefCell<B>,
    is_pending: Cell<bool>,
    system: System,
}

impl<B: Batch> OutboxState<B> {
    fn take_batch(&self) -> Option<B> {
        self.is_pending.set(false);
        let length = Some(self.batch.borrow().get_length()).filter(|&length| length > 0)?;
        self.sender.shared.backlog.fetch_add(length, Ordering::Relaxed);
        Some(self.batch.replace(self.sender.spare_batches.try_recv().unwrap_or_default()))
    }

    fn send_batch(&self, batch: Option<B>) {
        // The send fails only if the receiver has stopped.
        if batch.is_some_and(|batch| self.sender.batches.send(batch).is_ok()) {
            self.sender.shared.signal_arrival();
        }
    }
}

impl<B: Batch> PendingOutput for OutboxState<B> {
    fn publish_batch(&self) {
        self.send_batch(self.take_batch());
    }

    fn create_delivery(self: Rc<Self>) -> ChannelDelivery {
        let batch = self.take_batch();
        ChannelDelivery { channel_id: self.id, deliver: Box::new(move || self.send_batch(batch)) }
    }
}

/// The sending end of a channel, on its runtime's thread.
pub struct Outbox<B>(Rc<OutboxState<B>>);

impl<B: Batch> ChannelSender<B> {
    /// Makes the runtime of `system` the sender.
    pub fn attach(self, system: &System) -> Outbox<B> {
        Outbox(Rc::new(OutboxState {
            id: system.generate_serial(),
            sender: self,
            batch: RefCell::default(),
            is_pending: Cell::new(false),
            system: system.clone(),
        }))
    }
}

impl<B: Batch> Outbox<B> {
    /// Lets `append` extend the unpublished batch. It must not use this outbox.
    #[inline]
    pub fn write<R>(&self, append: impl FnOnce(&mut B) -> R) -> R {
        if !self.0.is_pending.replace(true) {
            let output = Rc::downgrade(&self.0);
            self.0.system.inner.channels.pending_outputs.borrow_mut().push(output);
        }
        append(&mut self.0.batch.borrow_mut())
    }

    /// Returns the total length of what was written and the receiver has not taken.
    #[inline]
    pub fn get_backlog(&self) -> usize {
        self.0.sender.shared.backlog.load(Ordering::Relaxed) + self.0.batch.borrow().get_length()
    }
}

/// The receiving end of a channel, on its runtime's thread.
pub struct Inbox<B> {
    receiver: ChannelReceiver<B>,
    /// The oldest batch, if it waits for the next turn.
    deferred_batch: Cell<Option<B>>,
    system: System,
}

impl<B: Batch> ChannelReceiver<B> {
    /// Makes the runtime of `system` the receiver. `waker` fires when batches have arrived. A
    /// process that was down then has missed it, and must look for batches when it starts.
    pub fn attach(self, system: &System, waker: Waker) -> Inbox<B> {
        let channels = &system.inner.channels;
        channels.inboxes.borrow_mut().push((self.shared.clone(), waker));
        self.shared.doorbell.get_or_init(|| channels.doorbell.clone());
        self.shared.signal_arrival();
        Inbox { receiver: self, deferred_batch: Cell::new(None), system: system.clone() }
    }
}

impl<B: Batch> Inbox<B> {
    /// Returns the oldest batch that has arrived. If it has arrived within a turn that has lasted for
    /// over 1 ms, this returns `None`, and the waker fires in the next turn.
    pub fn take_batch(&self) -> Option<B> {
        let ChannelReceiver { batches, shared, .. } = &self.receiver;
        let batch = self.deferred_batch.take().or_else(|| batches.try_recv().ok())?;
        let (length, early_length) =
            (batch.get_length(), shared.early_backlog.load(Ordering::Relaxed));
        if length > early_length && self.system.read_turn_age() > MAX_TURN_AGE {
            self.deferred_batch.set(Some(batch));
            shared.signal_arrival();
            return None;
        }
        shared.early_backlog.store(early_length.saturating_sub(length), Ordering::Relaxed);
        shared.backlog.fetch_sub(length, Ordering::Relaxed);
        Some(batch)
    }

    /// Returns the memory of `batch` to the sender.
    pub fn recycle_batch(&self, mut batch: B) {
        batch.clear();
        let _ = self.receiver.spare_batches.try_send(batch);
    }
}

/// The ends of the channels that belong to one runtime.
#[derive(Default)]
pub(crate) struct Channels {
    pub doorbell: Arc<Doorbell>,
    inboxes: RefCell<Vec<(Arc<SharedState>, Waker)>>,
    pending_outputs: RefCell<Vec<Weak<dyn PendingOutput>>>,
}

impl Channels {
    /// Records which batches precede the turn, before that reads the clock.
    #[inline]
    pub fn record_backlogs(&self) {
        if self.doorbell.is_raised() {
            for (shared, _) in self.inboxes.borrow().iter() {
                if shared.has_arrival.load(Ordering::SeqCst) {
                    let length = shared.backlog.load(Ordering::Relaxed);
                    shared.early_backlog.store(length, Ordering::Relaxed);
                }
            }
        }
    }

    /// Fires the wakers of the inboxes at which batches have arrived.
    #[inline]
    pub fn wake_receivers(&self) {
        if self.doorbell.is_raised() && self.doorbell.is_raised.swap(false, Ordering::SeqCst) {
            for (shared, waker) in self.inboxes.borrow().iter() {
                let has_arrival = &shared.has_arrival;
                if has_arrival.load(Ordering::SeqCst) && has_arrival.swap(false, Ordering::SeqCst) {
                    waker.wake();
                }
            }
        }
    }

    #[inline]
    pub fn has_pending_output(&self) -> bool {
        !self.pending_outputs.borrow().is_empty()
    }

    pub fn discard(&self) {
        drop(self.inboxes.take());
    }
}

impl Runtime {
    /// Returns what other threads use to wake this runtime.
    pub fn get_doorbell(&self) -> &Arc<Doorbell> {
        &self.get_system().inner.channels.doorbell
    }
}

impl System {
    /// Publishes the batches that were written since the last call. A driver calls it in each
    /// iteration, after the turn and before it sleeps.
    #[inline]
    pub fn flush_channels(&self) {
        let outputs = &mut self.inner.channels.pending_outputs.borrow_mut();
        while let Some(output) = outputs.pop() {
            output.upgrade().inspect(|output| output.publish_batch());
        }
    }

    /// Like [`flush_channels`](Self::flush_channels), but leaves the delivery to the caller.
    pub fn take_channel_deliveries(&self) -> Vec<ChannelDelivery> {
        let outputs = self.inner.channels.pending_outputs.take().into_iter();
        outputs.filter_map(|output| Some(output.upgrade()?.create_delivery())).collect()
    }
}
