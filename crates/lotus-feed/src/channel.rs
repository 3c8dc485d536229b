//! The feed thread's copy of what one replica has published.

use crate::cursor::Encoding;
use crate::link::ReplicaReport;
use crate::message_log::{MessageLog, encode_drop_copy};
use lotus_ledger::ItchSessions;
use lotus_partition::{FeedItem, Numbering};
use lotus_protocol::ServerMessage;
use lotus_runtime::{System, Time, Waker};
use lotus_types::{FeedMessage, Fork, PartitionId};
use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

/// A replica counts as current for this long after the scheduler last said so.
const REPORT_TIMEOUT: Duration = Duration::from_millis(50);

/// The part of a stream that is in memory, up to its live position.
pub(crate) struct LiveMessages {
    pub log: MessageLog,
    pub day_start_number: u64,
    pub forks: Vec<Fork>,
    /// `None` unless this is the ITCH stream of a channel that has one.
    pub sessions: Option<ItchSessions>,
}

/// One encoding of a channel.
#[derive(Default)]
pub(crate) struct Stream {
    /// `None` while the scheduler does not publish it.
    live: RefCell<Option<LiveMessages>>,
    readers: RefCell<Vec<Weak<Waker>>>,
    has_changed: Cell<bool>,
    /// For a drop copy, the live position when old copies were last discarded.
    discard_position: Cell<u64>,
}

impl Stream {
    pub fn get_live(&self) -> Option<Ref<'_, LiveMessages>> {
        Ref::filter_map(self.live.borrow(), Option::as_ref).ok()
    }

    /// Fires `waker` after each change, until it is dropped.
    pub fn add_reader(&self, waker: &Rc<Waker>) {
        let mut readers = self.readers.borrow_mut();
        if readers.len() == readers.capacity() {
            readers.retain(|reader| reader.strong_count() > 0);
        }
        readers.push(Rc::downgrade(waker));
    }

    /// Returns the number of readers.
    pub fn wake_readers(&self) -> usize {
        self.has_changed.set(false);
        let mut readers = self.readers.borrow_mut();
        readers.retain(|reader| reader.upgrade().inspect(|waker| waker.wake()).is_some());
        // Sends leave in this order, so no subscriber may always be the first.
        if !readers.is_empty() {
            readers.rotate_left(1);
        }
        readers.len()
    }

    #[inline]
    fn mark_changed(self: &Rc<Self>, changed_streams: &mut Vec<Rc<Self>>) {
        if !self.has_changed.replace(true) {
            changed_streams.push(self.clone());
        }
    }

    #[inline]
    fn append_message(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut live = self.live.borrow_mut();
        live.as_mut().expect("a stream starts with its numbering").log.append_message(encode);
    }

    fn set_numbering(&self, numbering: Numbering, sessions: Option<ItchSessions>, capacity: usize) {
        let Numbering { next_number, day_start_number, forks } = numbering;
        let log = (self.live.take().map(|live| live.log))
            .filter(|log| log.get_positions().end == next_number)
            .unwrap_or_else(|| MessageLog::new(next_number, capacity));
        self.live.replace(Some(LiveMessages { log, day_start_number, forks, sessions }));
    }
}

pub(crate) struct Channel {
    pub id: PartitionId,
    system: System,
    capacity: usize,
    /// The scheduler's last report and its time, or `None` if the node has no replica.
    pub report: Cell<Option<(ReplicaReport, Time)>>,
    /// Counts the resets, across which no computed state may be reused.
    pub reset_count: Cell<u64>,
    /// The drop copies since old ones were last discarded.
    copy_count: Cell<usize>,
    streams: RefCell<BTreeMap<Encoding, Rc<Stream>>>,
    /// It is also in `streams`.
    native_stream: Rc<Stream>,
}

impl Channel {
    pub fn new(id: PartitionId, system: System, capacity: usize) -> Self {
        let (report, reset_count, copy_count, native_stream) = Default::default();
        let streams = BTreeMap::from([(Encoding::Native, Rc::clone(&native_stream))]).into();
        Self { id, system, capacity, report, reset_count, copy_count, streams, native_stream }
    }

    /// Returns whether this replica publishes what a live leader has recently committed. A stalled
    /// scheduler stops reporting, and so stops being current.
    pub fn is_current(&self) -> bool {
        self.report.get().is_some_and(|(report, time)| {
            report.is_current && self.system.get_time() < time + REPORT_TIMEOUT
        })
    }

    /// Returns what the last report said, however old. A stall then delays a request, and does not
    /// reject it.
    pub fn accepts_requests(&self) -> bool {
        self.report.get().is_some_and(|(report, _)| report.is_current)
    }

    pub fn get_stream(&self, encoding: Encoding) -> Rc<Stream> {
        self.streams.borrow_mut().entry(encoding).or_default().clone()
    }

    /// Applies `item`, and adds the streams whose readers it concerns to `changed_streams`. It reads
    /// a message in its slot, and takes any other item.
    #[inline(always)]
    pub fn apply_item(&self, item: &mut FeedItem, changed_streams: &mut Vec<Rc<Stream>>) {
        match item {
            FeedItem::Message(message) => self.append_native_message(message, changed_streams),
            _ => self
                .apply_other_item(std::mem::replace(item, FeedItem::ItchStopped), changed_streams),
        }
    }

    #[inline(always)]
    fn append_native_message(&self, message: &FeedMessage, changed_streams: &mut Vec<Rc<Stream>>) {
        self.native_stream.mark_changed(changed_streams);
        self.native_stream.append_message(|output| ServerMessage::Feed(*message).encode(output));
    }

    #[inline(never)]
    fn apply_other_item(&self, item: FeedItem, changed_streams: &mut Vec<Rc<Stream>>) {
        let mut change_stream = |encoding| {
            let stream = self.get_stream(encoding);
            stream.mark_changed(changed_streams);
            stream
        };
        match item {
            FeedItem::Message(message) => self.append_native_message(&message, changed_streams),
            FeedItem::ItchMessage(message) => {
                change_stream(Encoding::Itch).append_message(|output| message.encode(output));
            }
            FeedItem::DropCopy(firm, copy) => {
                change_stream(Encoding::DropCopy(firm))
                    .append_message(|output| encode_drop_copy(*copy, output));
                self.copy_count.update(|count| count + 1);
                if self.copy_count.get() == self.capacity {
                    self.discard_old_copies();
                }
            }
            FeedItem::Numbering(numbering) => {
                change_stream(Encoding::Native).set_numbering(numbering, None, self.capacity);
            }
            FeedItem::ItchNumbering(numbering) => {
                let (sessions, position) = numbering.unzip();
                let numbering =
                    Numbering { next_number: position.unwrap_or(1), ..Numbering::default() };
                change_stream(Encoding::Itch).set_numbering(numbering, sessions, self.capacity);
            }
            FeedItem::CopyNumbering(firm, numbering) => change_stream(Encoding::DropCopy(firm))
                .set_numbering(numbering, None, self.capacity),
            FeedItem::ItchStopped => drop(change_stream(Encoding::Itch).live.take()),
            FeedItem::CopiesStopped(firm) => {
                drop(change_stream(Encoding::DropCopy(firm)).live.take());
            }
            FeedItem::Reset(ring) => {
                self.reset_count.update(|count| count + 1);
                self.streams.borrow().values().for_each(|stream| drop(stream.live.take()));
                let messages =
                    Vec::from_iter(ring.iter().flat_map(|ring| ring.iterate_newest_first()));
                let Some(oldest) = messages.last() else { return };
                let numbering = Numbering { next_number: oldest.number, ..Numbering::default() };
                self.apply_other_item(FeedItem::Numbering(numbering), changed_streams);
                for message in messages.into_iter().rev() {
                    self.append_native_message(message, changed_streams);
                }
            }
        }
    }

    /// Keeps the last `capacity` copies of all firms together, so memory does not grow with firms.
    fn discard_old_copies(&self) {
        self.copy_count.set(0);
        for (encoding, stream) in &*self.streams.borrow() {
            if let (Encoding::DropCopy(_), Some(live)) = (encoding, &mut *stream.live.borrow_mut())
            {
                let position = stream.discard_position.replace(live.log.get_positions().end);
                live.log.discard_messages(position);
            }
        }
    }
}
