//! The scheduler's side of market data and drop copies: one wait-free queue to the feed thread.
//!
//! An applier appends the output of each completed slice, whatever the number of subscribers. If the
//! queue is full it drops that output, and later starts again with [`FeedItem::Reset`]. Readers then
//! recompute the gap from the log.

mod drop_copy;
mod publisher;

pub use drop_copy::{CopySearch, SearchResult};
pub(crate) use publisher::Publisher;

use crate::history::Ring;
use lotus_ledger::{GroupCounts, GroupNumbering, ItchSessions};
use lotus_types::{DropCopy, FeedMessage, FirmId, Fork, PartitionId};
use rtrb::{Consumer, Producer, RingBuffer};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

/// Items without readers raise the signal once they fill this fraction of the queue.
const UNWATCHED_DIVISOR: usize = 16;

/// The output that is published only while it has readers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Interests {
    /// The channels that are read as ITCH.
    pub itch_partitions: BTreeSet<PartitionId>,
    /// The firms that read drop copies.
    pub firms: BTreeSet<FirmId>,
}

/// The numbering of the native feed or of a drop copy.
#[derive(Clone, Debug, Default)]
pub struct Numbering {
    /// The number of the next message.
    pub next_number: u64,
    /// The number of the trading day's first message.
    pub day_start_number: u64,
    /// Oldest first.
    pub forks: Vec<Fork>,
    /// Only a drop copy has it.
    pub groups: Option<Box<GroupNumbering>>,
}

/// A channel's ITCH sessions, and the position of its next message.
pub type ItchNumbering = (ItchSessions, u64);

/// What a replica publishes. A stream starts with its numbering, which is repeated when it changes.
pub enum FeedItem {
    /// The next native messages. The feed thread reads them only if they have a reader.
    Messages(Box<[FeedMessage]>),
    /// The next ITCH message.
    ItchMessage(lotus_itch::Message),
    /// A firm's next report, with the risk group of its session.
    DropCopy(lotus_types::RiskScope, Box<DropCopy>),
    /// Precedes the start of a drop copy, and has the risk groups of its earlier reports.
    Permissions(Box<lotus_ledger::PermissionTable>),
    /// Precedes the start of a firm's drop copy, and has the counts of its risk groups there.
    GroupCounts(FirmId, GroupCounts),
    /// All streams are interrupted. After a rebuild, the ring holds the latest native messages.
    Reset(Option<Box<Ring<FeedMessage>>>),
    /// The numbering of the native messages.
    Numbering(Numbering),
    /// `None` if the channel has no ITCH feed.
    ItchNumbering(Option<ItchNumbering>),
    /// The numbering of a firm's reports.
    CopyNumbering(FirmId, Numbering),
    /// The ITCH messages are no longer published.
    ItchStopped,
    /// The firm's reports are no longer published.
    CopiesStopped(FirmId),
}

const _: () =
    assert!(size_of::<(PartitionId, FeedItem)>() <= 80, "every ITCH message fills one slot");

/// Wakes the feed thread. While that thread polls, which it does under load, a signal is one load.
pub struct FeedSignal {
    is_armed: AtomicBool,
    is_raised: AtomicBool,
    /// Whether each partition's channel has readers.
    watched_partitions: Box<[AtomicBool]>,
    waker: std::task::Waker,
}

impl FeedSignal {
    /// Creates the signal of all queues of a node. `waker` interrupts the sleep of the feed thread.
    pub fn new(partition_count: u16, waker: std::task::Waker) -> Arc<Self> {
        let watched_partitions = (0..partition_count).map(|_| false.into()).collect();
        Arc::new(Self { is_armed: true.into(), is_raised: false.into(), watched_partitions, waker })
    }

    /// Sets whether the next item raises the signal. An item that is appended at the same moment
    /// may not, so the caller must poll once more.
    pub fn set_armed(&self, is_armed: bool) {
        if self.is_armed.load(Ordering::Relaxed) != is_armed {
            self.is_armed.store(is_armed, Ordering::SeqCst);
        }
    }

    /// Sets whether `partition` has readers, without which its items raise the signal only in bulk.
    /// The caller must then poll once more.
    pub fn set_watched(&self, PartitionId(index): PartitionId, is_watched: bool) {
        self.watched_partitions[usize::from(index)].store(is_watched, Ordering::SeqCst);
    }

    #[inline]
    fn is_watched(&self, PartitionId(index): PartitionId) -> bool {
        self.watched_partitions[usize::from(index)].load(Ordering::Relaxed)
    }

    /// Returns whether the next item raises the signal.
    pub fn is_armed(&self) -> bool {
        self.is_armed.load(Ordering::Relaxed)
    }

    /// Wakes the feed thread, unless it is polling.
    #[inline]
    pub fn raise(&self) {
        if self.is_armed() && self.is_armed.swap(false, Ordering::SeqCst) {
            self.is_raised.store(true, Ordering::Release);
            self.waker.wake_by_ref();
        }
    }

    /// Returns whether the signal was raised since the last call.
    pub fn take_raised(&self) -> bool {
        self.is_raised.load(Ordering::Relaxed) && self.is_raised.swap(false, Ordering::Acquire)
    }
}

/// The consuming end of a [`FeedQueue`].
pub struct FeedConsumer {
    items: Consumer<(PartitionId, FeedItem)>,
    taken_count: Arc<AtomicUsize>,
}

impl FeedConsumer {
    /// Passes every item that has been appended so far to `visit`.
    #[inline]
    pub fn take_items(&mut self, mut visit: impl FnMut(PartitionId, FeedItem)) {
        let Ok(items) = self.items.read_chunk(self.items.slots()) else { return };
        let mut taken_count = self.taken_count.load(Ordering::Relaxed);
        for (partition, item) in items {
            if let FeedItem::Messages(messages) = &item {
                taken_count = taken_count.wrapping_add(messages.len());
            }
            visit(partition, item);
        }
        self.taken_count.store(taken_count, Ordering::Relaxed);
    }
}

/// The producing end of the queue, which all replicas of a shard share.
pub struct FeedQueue {
    producer: RefCell<Producer<(PartitionId, FeedItem)>>,
    capacity: usize,
    /// The native messages that were appended, those that were taken, and a copy of the latter.
    appended_count: Cell<usize>,
    taken_count: Arc<AtomicUsize>,
    known_taken_count: Cell<usize>,
    /// Empty between slices. The replicas share it, so it stays in the cache.
    pub(crate) message_buffer: Cell<Vec<FeedMessage>>,
    /// At least the number of items since the last attempt to raise the signal.
    unsignaled_count: Cell<usize>,
    /// Raised after each append that has readers.
    pub signal: Arc<FeedSignal>,
}

impl FeedQueue {
    /// Creates a queue of `capacity` items, which have at most as many native messages.
    pub fn new(capacity: usize, signal: Arc<FeedSignal>) -> (Self, FeedConsumer) {
        let (mut producer, mut consumer) = RingBuffer::new(capacity);
        // Touches all slots, so that appending causes no page fault.
        while producer.push((PartitionId(0), FeedItem::ItchStopped)).is_ok() {}
        while consumer.pop().is_ok() {}
        let taken_count = Arc::<AtomicUsize>::default();
        let queue = Self {
            capacity,
            appended_count: Cell::new(0),
            taken_count: taken_count.clone(),
            known_taken_count: Cell::new(0),
            producer: producer.into(),
            message_buffer: Cell::default(),
            unsignaled_count: Cell::new(0),
            signal,
        };
        (queue, FeedConsumer { items: consumer, taken_count })
    }

    /// Starts loading the next slot into the cache, which is far smaller than the queue.
    #[inline]
    pub(crate) fn prefetch_slot(&self) {
        if let Ok(mut chunk) = self.producer.borrow_mut().write_chunk_uninit(1) {
            chunk.as_mut_slices().0.first().map(lotus_types::prefetch);
        }
    }

    /// Appends `messages` as one item, unless they would not fit.
    #[inline]
    fn append_messages(&self, partition: PartitionId, messages: &[FeedMessage]) -> bool {
        if messages.is_empty() {
            return true;
        }
        let count = self.appended_count.get().wrapping_add(messages.len());
        let has_room = || count.wrapping_sub(self.known_taken_count.get()) <= self.capacity;
        if !has_room() {
            self.known_taken_count.set(self.taken_count.load(Ordering::Relaxed));
        }
        self.unsignaled_count.update(|count| count + messages.len() - 1);
        let item = std::iter::once_with(|| FeedItem::Messages(messages.into()));
        let is_appended = has_room() && self.append_items(partition, 1, item);
        if is_appended {
            self.appended_count.set(count);
        }
        is_appended
    }

    /// Appends `items`, which become visible together, unless `max_count` items would not fit.
    #[inline]
    fn append_items(
        &self,
        partition: PartitionId,
        max_count: usize,
        items: impl IntoIterator<Item = FeedItem>,
    ) -> bool {
        if max_count == 0 {
            return true;
        }
        let mut producer = self.producer.borrow_mut();
        let Ok(chunk) = producer.write_chunk_uninit(max_count) else { return false };
        chunk.fill_from_iter(items.into_iter().map(|item| (partition, item)));
        self.unsignaled_count.update(|count| count + max_count);
        if self.signal.is_watched(partition)
            || self.unsignaled_count.get() > self.capacity / UNWATCHED_DIVISOR
        {
            self.unsignaled_count.set(0);
            self.signal.raise();
        }
        true
    }
}
