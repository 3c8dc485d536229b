//! What clients sent and received, encoded compactly and sharded by partition.
//!
//! Only the order of the events of one session, or of one subscriber, within one partition matters.
//! Recordings of different clients can therefore be concatenated in any order.

mod compact;

pub use compact::CompactEncoder;
pub(crate) use compact::Received;

use lotus_types::{
    DropCopy, FeedMessage, NodeId, PartitionId, Price, Quantity, Report, Request, RequestId,
    RiskScope, Sequence, SessionId, Side, Symbol, Timestamp, TradingPhase, append_encoded,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A request that a session wrote to a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentRequest {
    /// The request.
    pub request: Request,
    /// Any number that differs between the session's connections.
    pub connection: u32,
    /// When the request was sent.
    pub sent_at: Timestamp,
    /// The time before which an order or replace must be sequenced. It is ignored for cancels.
    pub expiry: Option<Timestamp>,
}

/// Something that a session did or observed in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionEvent {
    /// The session sent a request.
    Sent(SentRequest),
    /// The session received a report.
    Report(Report),
    /// The session received `Refused`.
    Refused(RequestId),
    /// The session received `Invalid`.
    Invalid(RequestId),
    /// The session received `Pending`.
    Pending(RequestId),
    /// The request was still unanswered at a later connection's `ReplayComplete`.
    Voided(RequestId),
    /// The run ended with the session connected and with time to receive everything. It must have
    /// every report in the journal and an outcome for every request.
    CaughtUp,
    /// The session received a report over FIX, which truncates timestamps to milliseconds.
    FixReport(Report),
    /// The venue no longer retains the session's reports up to this number. The checker excuses those
    /// that the session lacks, so the caller must check that they have been removed.
    ReportsExpired(u64),
    /// The request gets no outcome, because reports that could answer it have expired.
    UnknownOutcome(RequestId),
}

/// Identifies one gap-free feed stream. A deliberate restart at another number takes a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriberId(pub u32);

/// A resting order as the feed shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VisibleOrder {
    /// Sequence number of the event that gave the order its queue position.
    pub reference: Sequence,
    /// Side of the order.
    pub side: Side,
    /// Limit price.
    pub price: Price,
    /// Open quantity.
    pub quantity: Quantity,
}

/// One instrument of a [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstrumentSnapshot {
    /// The instrument.
    pub symbol: Symbol,
    /// Sequence number of the last event that the snapshot includes.
    pub last_sequence: Sequence,
    /// Trading phase of the instrument.
    pub phase: TradingPhase,
    /// Bids, then offers, each in priority order.
    pub orders: Vec<VisibleOrder>,
}

/// A complete answer to a snapshot request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The requested instrument, or `None` for the whole partition.
    pub symbol: Option<Symbol>,
    /// Number of the first feed message that the snapshot does not include.
    pub next_number: u64,
    /// The books.
    pub instruments: Vec<InstrumentSnapshot>,
}

/// Something that a subscriber observed in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriberEvent {
    /// The stream must start at this number. Without this event it may start at any.
    Started(u64),
    /// The subscriber received a feed message.
    Message(FeedMessage),
    /// The subscriber received a snapshot. It does not affect the position of the stream.
    Snapshot(Snapshot),
    /// The run ended with the subscriber connected and with time to receive everything. Its stream
    /// must reach the end of the journal.
    CaughtUp,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Session(SessionId, SessionEvent),
    Subscriber(SubscriberId, SubscriberEvent),
    DropCopy(RiskScope, DropCopy),
    Offline(SessionId, NodeId, Range<Timestamp>),
}

/// An event as it is stored.
#[derive(Serialize, Deserialize)]
enum StoredEvent {
    Complete(Event),
    /// The events of another [`CompactEncoder`] follow.
    EncoderStart,
    Request(compact::RequestDelta),
    Report(compact::ReportDigest),
    FeedMessage(compact::FeedDigest),
}

/// An event as it is read.
pub(crate) enum DecodedEvent {
    Complete(Event),
    /// With the request of which it is the outcome, if any.
    Report(SessionId, Received<Report>, Option<RequestId>),
    FeedMessage(SubscriberId, Received<FeedMessage>),
}

/// The events of any number of clients in one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartitionRecording {
    bytes: Vec<u8>,
}

impl PartitionRecording {
    /// Wraps the concatenation of any number of [`get_bytes`](Self::get_bytes) results.
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { bytes }
    }

    /// Returns the encoded events.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the encoded events, with their allocation.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    fn record_event(&mut self, event: Event) {
        append_encoded(&mut self.bytes, &StoredEvent::Complete(event));
    }

    /// Appends an event of a session.
    pub fn record_session_event(&mut self, session: SessionId, event: SessionEvent) {
        self.record_event(Event::Session(session, event));
    }

    /// Appends an event of a subscriber.
    pub fn record_subscriber_event(&mut self, subscriber: SubscriberId, event: SubscriberEvent) {
        self.record_event(Event::Subscriber(subscriber, event));
    }

    /// Appends a drop copy that a subscriber of the firm or risk group `scope` received.
    pub fn record_drop_copy(&mut self, scope: RiskScope, copy: DropCopy) {
        self.record_event(Event::DropCopy(scope, copy));
    }

    /// Passes each event to `visit`, in order, up to the first that is malformed.
    pub(crate) fn visit_events(&self, mut visit: impl FnMut(DecodedEvent)) -> postcard::Result<()> {
        let (mut remainder, mut context) = (self.bytes.as_slice(), compact::Context::default());
        while !remainder.is_empty() {
            let event;
            (event, remainder) = postcard::take_from_bytes(remainder)?;
            match event {
                StoredEvent::Complete(event) => visit(DecodedEvent::Complete(event)),
                StoredEvent::EncoderStart => context = compact::Context::default(),
                StoredEvent::Request(delta) => visit(context.decode_request(delta)),
                StoredEvent::Report(digest) => visit(context.decode_report(digest)),
                StoredEvent::FeedMessage(digest) => visit(context.decode_feed_message(digest)),
            }
        }
        Ok(())
    }
}

/// One [`PartitionRecording`] per partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recording {
    partitions: Vec<PartitionRecording>,
}

impl Recording {
    /// Creates an empty recording.
    pub fn new(partition_count: u16) -> Self {
        Self { partitions: vec![PartitionRecording::default(); usize::from(partition_count)] }
    }

    /// Returns the shard of `partition`.
    pub fn get_partition(&self, partition: PartitionId) -> &PartitionRecording {
        &self.partitions[usize::from(partition.0)]
    }

    /// Returns the shard of `partition`, for recording.
    pub fn get_partition_mut(&mut self, partition: PartitionId) -> &mut PartitionRecording {
        &mut self.partitions[usize::from(partition.0)]
    }

    /// Records in every partition that `session` was not logged in during `interval`, and had no
    /// socket to the gateway of `node`.
    pub fn record_offline_interval(
        &mut self,
        session: SessionId,
        node: NodeId,
        interval: Range<Timestamp>,
    ) {
        for partition in &mut self.partitions {
            partition.record_event(Event::Offline(session, node, interval.clone()));
        }
    }

    /// Records [`SessionEvent::CaughtUp`] in every partition.
    pub fn record_session_caught_up(&mut self, session: SessionId) {
        for partition in &mut self.partitions {
            partition.record_session_event(session, SessionEvent::CaughtUp);
        }
    }
}

/// A first-in, first-out queue that stores its items encoded, at about a third of their size.
pub(crate) struct CompactQueue<T> {
    front: Option<T>,
    bytes: Vec<u8>,
    offset: usize,
}

impl<T> Default for CompactQueue<T> {
    fn default() -> Self {
        Self { front: None, bytes: Vec::new(), offset: 0 }
    }
}

impl<T: Serialize + DeserializeOwned> CompactQueue<T> {
    pub(crate) fn push_back(&mut self, item: T) {
        match self.front {
            None => self.front = Some(item),
            Some(_) => append_encoded(&mut self.bytes, &item),
        }
    }

    pub(crate) fn get_front(&self) -> Option<&T> {
        self.front.as_ref()
    }

    pub(crate) fn pop_front(&mut self) -> Option<T> {
        let next = (self.offset < self.bytes.len()).then(|| {
            let (item, remainder) = postcard::take_from_bytes(&self.bytes[self.offset..])
                .expect("the queue decodes what it encoded");
            self.offset = self.bytes.len() - remainder.len();
            item
        });
        std::mem::replace(&mut self.front, next)
    }
}
