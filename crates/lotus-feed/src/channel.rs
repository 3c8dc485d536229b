//! The feed thread's copy of what one replica has published.

use crate::cursor::Encoding;
use crate::link::ReplicaReport;
use crate::message_log::{MessageLog, encode_drop_copy};
use lotus_ledger::{GroupCounts, GroupNumbering, ItchSessions, PermissionTable};
use lotus_partition::{FeedItem, Numbering};
use lotus_protocol::ServerMessage;
use lotus_runtime::{System, Time, Waker};
use lotus_types::{FeedMessage, Fork, PartitionId, Permissions, RiskScope, prefetch};
use std::cell::{Cell, Ref, RefCell, RefMut};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

/// A replica counts as current for this long after the scheduler last said so.
const REPORT_TIMEOUT: Duration = Duration::from_millis(50);
const PREFETCH_DISTANCE: usize = 8;

/// The part of a stream that is in memory, up to its live position.
pub(crate) struct LiveMessages {
    pub log: MessageLog,
    pub day_start_number: u64,
    pub forks: Vec<Fork>,
    /// `None` unless this is the ITCH stream of a channel that has one.
    pub sessions: Option<ItchSessions>,
    /// It is empty unless this is a drop copy.
    pub groups: Box<GroupNumbering>,
}

/// One encoding of a channel.
#[derive(Default)]
pub(crate) struct Stream {
    /// `None` while the scheduler does not publish it.
    live: RefCell<Option<LiveMessages>>,
    /// The native messages after those of `live`, and their number. Most replicas have no reader, so
    /// only a read encodes them.
    batches: RefCell<VecDeque<Box<[FeedMessage]>>>,
    batched_count: Cell<usize>,
    readers: RefCell<Vec<Weak<Waker>>>,
    /// The one of them that sends the MoldUDP64 lines.
    line_reader: RefCell<Weak<Waker>>,
    has_changed: Cell<bool>,
    /// For a drop copy, the live position when old copies were last discarded.
    discard_position: Cell<u64>,
    /// For a drop copy, the counts of the firm's risk groups at the live position.
    pub group_counts: RefCell<GroupCounts>,
}

impl Stream {
    pub fn get_live(&self) -> Option<Ref<'_, LiveMessages>> {
        self.encode_batches();
        Ref::filter_map(self.live.borrow(), Option::as_ref).ok()
    }

    fn discard_batches(&self) {
        self.batches.take();
        self.batched_count.take();
    }

    #[inline]
    fn encode_batches(&self) {
        if self.batched_count.take() == 0 {
            return;
        }
        let (mut log, mut batches) = (self.borrow_log(), self.batches.borrow_mut());
        while let Some(messages) = batches.pop_front() {
            batches.front().and_then(|next| next.first()).map(prefetch);
            for (index, message) in messages.iter().enumerate() {
                // Another core has written them.
                messages.get(index + PREFETCH_DISTANCE).map(prefetch);
                log.append_message(|output| ServerMessage::Feed(*message).encode(output));
            }
        }
    }

    /// Keeps at least the last `capacity` messages.
    fn append_batch(&self, messages: Box<[FeedMessage]>, capacity: usize) {
        let (mut batches, mut count) = (self.batches.borrow_mut(), self.batched_count.get());
        count += messages.len();
        batches.push_back(messages);
        while let Some(oldest) = batches.pop_front_if(|oldest| count - oldest.len() >= capacity) {
            let mut log = self.borrow_log();
            *log = MessageLog::new(log.get_positions().end + oldest.len() as u64, capacity);
            count -= oldest.len();
        }
        self.batched_count.set(count);
    }

    /// Fires `waker` after each change, until it is dropped.
    pub fn add_reader(&self, waker: &Rc<Waker>) {
        let mut readers = self.readers.borrow_mut();
        if readers.len() == readers.capacity() {
            readers.retain(|reader| reader.strong_count() > 0);
        }
        readers.push(Rc::downgrade(waker));
    }

    /// Makes the reader with `waker` independent of the pace of the others.
    pub fn set_line_reader(&self, waker: &Rc<Waker>) {
        self.line_reader.replace(Rc::downgrade(waker));
    }

    /// Includes the readers that have left since the last wakeup.
    pub fn count_readers(&self) -> usize {
        self.readers.borrow().len()
    }

    /// Wakes the line's reader. The next change is reported again.
    pub fn announce_change(&self) {
        self.has_changed.set(false);
        self.line_reader.borrow().upgrade().inspect(|waker| waker.wake());
    }

    /// Returns the number of readers.
    pub fn wake_readers(&self) -> usize {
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
    fn borrow_log(&self) -> RefMut<'_, MessageLog> {
        RefMut::map(self.live.borrow_mut(), |live| {
            &mut live.as_mut().expect("a stream starts with its numbering").log
        })
    }

    fn set_numbering(&self, numbering: Numbering, sessions: Option<ItchSessions>, capacity: usize) {
        let Numbering { next_number, day_start_number, forks, groups } = numbering;
        let batched_count = self.batched_count.get() as u64;
        let log = (self.live.take().map(|live| live.log))
            .filter(|log| log.get_positions().end + batched_count == next_number)
            .unwrap_or_else(|| {
                self.discard_batches();
                MessageLog::new(next_number, capacity)
            });
        let groups = groups.unwrap_or_default();
        self.live.replace(Some(LiveMessages { log, day_start_number, forks, sessions, groups }));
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
    /// Has the logged risk group of each session with a drop copy up to the live position.
    pub permissions: RefCell<PermissionTable>,
    /// The drop copies since old ones were last discarded.
    copy_count: Cell<usize>,
    streams: RefCell<BTreeMap<Encoding, Rc<Stream>>>,
    /// It is also in `streams`.
    native_stream: Rc<Stream>,
}

impl Channel {
    pub fn new(id: PartitionId, system: System, capacity: usize) -> Self {
        let (report, reset_count, permissions, copy_count, native_stream) = Default::default();
        let streams = BTreeMap::from([(Encoding::Native, Rc::clone(&native_stream))]).into();
        Self {
            id,
            system,
            capacity,
            report,
            reset_count,
            permissions,
            copy_count,
            streams,
            native_stream,
        }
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

    /// Applies `item`, and adds the streams whose readers it concerns to `changed_streams`.
    pub fn apply_item(&self, item: FeedItem, changed_streams: &mut Vec<Rc<Stream>>) {
        let mut change_stream = |encoding| {
            let stream = self.get_stream(encoding);
            stream.mark_changed(changed_streams);
            stream
        };
        match item {
            FeedItem::Messages(messages) => {
                self.native_stream.mark_changed(changed_streams);
                self.native_stream.append_batch(messages, self.capacity);
            }
            FeedItem::ItchMessage(message) => {
                change_stream(Encoding::Itch)
                    .borrow_log()
                    .append_message(|output| message.encode(output));
            }
            FeedItem::Permissions(table) => drop(self.permissions.replace(*table)),
            FeedItem::GroupCounts(firm, counts) => {
                self.get_stream(Encoding::DropCopy(firm)).group_counts.replace(counts);
            }
            FeedItem::DropCopy(RiskScope { firm, risk_group }, copy) => {
                let mut table = self.permissions.borrow_mut();
                let permissions = table.get_permissions(copy.session);
                if permissions.risk_group != risk_group {
                    table.set_permissions(copy.session, Permissions { risk_group, ..permissions });
                }
                let stream = change_stream(Encoding::DropCopy(firm));
                stream.borrow_log().append_message(|output| encode_drop_copy(*copy, output));
                stream.group_counts.borrow_mut().add_reports(risk_group, 1);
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
                self.native_stream.discard_batches();
                self.streams.borrow().values().for_each(|stream| drop(stream.live.take()));
                let newest_first = ring.iter().flat_map(|ring| ring.iterate_newest_first());
                let mut messages = Vec::from_iter(newest_first.copied());
                messages.reverse();
                let Some(oldest) = messages.first() else { return };
                let numbering = Numbering { next_number: oldest.number, ..Numbering::default() };
                self.apply_item(FeedItem::Numbering(numbering), changed_streams);
                self.apply_item(FeedItem::Messages(messages.into()), changed_streams);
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
