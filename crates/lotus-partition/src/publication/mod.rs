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
use lotus_ledger::ItchSessions;
use lotus_types::{DropCopy, FeedMessage, FirmId, Fork, PartitionId};
use rtrb::{Consumer, Producer, RingBuffer};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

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
}

/// A channel's ITCH sessions, and the position of its next message.
pub type ItchNumbering = (ItchSessions, u64);

/// What a replica publishes. A stream starts with its numbering, which is repeated when it changes.
pub enum FeedItem {
    /// The next native message.
    Message(FeedMessage),
    /// The next ITCH message.
    ItchMessage(lotus_itch::Message),
    /// A firm's next report.
    DropCopy(FirmId, Box<DropCopy>),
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

const _: () = assert!(size_of::<(PartitionId, FeedItem)>() <= 80, "every event fills one slot");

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

/// The producing end of the queue, which all replicas of a shard share.
pub struct FeedQueue {
    producer: RefCell<Producer<(PartitionId, FeedItem)>>,
    /// Empty between slices. The replicas share it, so it stays in the cache.
    pub(crate) message_buffer: Cell<Vec<FeedMessage>>,
    /// At least the number of items since the last attempt to raise the signal.
    unsignaled_count: Cell<usize>,
    max_unsignaled_count: usize,
    /// Raised after each append that has readers.
    pub signal: Arc<FeedSignal>,
}

impl FeedQueue {
    /// Creates a queue of `capacity` items.
    pub fn new(
        capacity: usize,
        signal: Arc<FeedSignal>,
    ) -> (Self, Consumer<(PartitionId, FeedItem)>) {
        let (mut producer, mut consumer) = RingBuffer::new(capacity);
        // Touches all slots, so that appending causes no page fault.
        while producer.push((PartitionId(0), FeedItem::ItchStopped)).is_ok() {}
        while consumer.pop().is_ok() {}
        let queue = Self {
            producer: producer.into(),
            message_buffer: Cell::default(),
            unsignaled_count: Cell::new(0),
            max_unsignaled_count: capacity / UNWATCHED_DIVISOR,
            signal,
        };
        (queue, consumer)
    }

    /// Starts loading the next `count` slots into the cache, which is far smaller than the queue.
    #[inline]
    pub(crate) fn prefetch_slots(&self, count: usize) {
        if let Ok(mut chunk) = self.producer.borrow_mut().write_chunk_uninit(count) {
            chunk.as_mut_slices().0.iter().for_each(lotus_types::prefetch);
        }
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
            || self.unsignaled_count.get() > self.max_unsignaled_count
        {
            self.unsignaled_count.set(0);
            self.signal.raise();
        }
        true
    }
}
