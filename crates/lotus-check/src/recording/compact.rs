//! A shorter and cheaper form of the three events that make up nearly all of a load's recording.
//!
//! Ids, numbers and times are stored as differences from the previous ones. Of a report or feed
//! message, the checker needs only to know whether it equals the journal's, so a 64-bit digest of all
//! its fields stands for it. A violation then shows the journal's version alone.

use super::{
    DecodedEvent, Event, PartitionRecording, SentRequest, SessionEvent, StoredEvent, SubscriberId,
};
use lotus_types::{
    Action, FeedMessage, Report, Request, RequestId, SessionId, Symbol, Timestamp, append_encoded,
    prefetch,
};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, Hash};

/// Sessions that share a slot only make each other's differences longer.
const SLOT_COUNT: usize = 64;
const PREFETCH_DISTANCE: usize = 192;

/// Differs for any two values that differ in one field of up to 64 bits.
type Digest = [u8; 8];

#[inline]
fn compute_digest(value: &impl Hash) -> Digest {
    FxBuildHasher.hash_one(value).to_le_bytes()
}

/// A report or feed message that a client has recorded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Received<T> {
    Complete { number: u64, message: T },
    Digest { number: u64, digest: Digest },
}

impl<T: Hash + PartialEq> Received<T> {
    pub fn get_number(&self) -> u64 {
        let (Self::Complete { number, .. } | Self::Digest { number, .. }) = self;
        *number
    }

    pub fn is_equal_to(&self, expected: &T) -> bool {
        match self {
            Self::Complete { message, .. } => message == expected,
            Self::Digest { digest, .. } => *digest == compute_digest(expected),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct RequestDelta {
    session: SessionId,
    request_id: i64,
    symbol: Symbol,
    action: Action,
    connection: u32,
    sent_at: i64,
    lifetime: Option<i64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ReportDigest {
    session: SessionId,
    number: i64,
    request_id: Option<i64>,
    digest: Digest,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FeedDigest {
    subscriber: i64,
    number: i64,
    digest: Digest,
}

/// The previous value of one field.
#[derive(Clone, Copy, Default)]
struct Base(u64);

impl Base {
    #[inline]
    fn encode_value(&mut self, value: u64) -> i64 {
        value.wrapping_sub(std::mem::replace(&mut self.0, value)).cast_signed()
    }

    fn decode_value(&mut self, difference: i64) -> u64 {
        self.0 = self.0.wrapping_add_signed(difference);
        self.0
    }
}

#[derive(Clone, Copy, Default)]
struct SessionBases {
    request_id: Base,
    report_number: Base,
}

/// What the encoder and the decoder both know of the earlier events.
pub(super) struct Context {
    sessions: [SessionBases; SLOT_COUNT],
    sent_at: Base,
    lifetime: Base,
    subscriber: Base,
    feed_number: Base,
}

impl Default for Context {
    fn default() -> Self {
        let (sent_at, lifetime, subscriber, feed_number) = Default::default();
        let sessions = [SessionBases::default(); SLOT_COUNT];
        Self { sessions, sent_at, lifetime, subscriber, feed_number }
    }
}

impl Context {
    #[inline]
    fn get_session(&mut self, session: SessionId) -> &mut SessionBases {
        &mut self.sessions[session.0 as usize % SLOT_COUNT]
    }

    pub fn decode_request(&mut self, delta: RequestDelta) -> DecodedEvent {
        let RequestDelta { session, symbol, action, connection, .. } = delta;
        let request_id = self.get_session(session).request_id.decode_value(delta.request_id);
        let sent_at = self.sent_at.decode_value(delta.sent_at);
        let lifetime = delta.lifetime.map(|lifetime| self.lifetime.decode_value(lifetime));
        let sent = SentRequest {
            request: Request { request_id: RequestId(request_id), symbol, action },
            connection,
            sent_at: Timestamp(sent_at),
            expiry: lifetime.map(|lifetime| Timestamp(sent_at.wrapping_add(lifetime))),
        };
        DecodedEvent::Complete(Event::Session(session, SessionEvent::Sent(sent)))
    }

    pub fn decode_report(&mut self, report: ReportDigest) -> DecodedEvent {
        let bases = self.get_session(report.session);
        let number = bases.report_number.decode_value(report.number);
        let request_id = report.request_id.map(|id| RequestId(bases.request_id.decode_value(id)));
        let received = Received::Digest { number, digest: report.digest };
        DecodedEvent::Report(report.session, received, request_id)
    }

    pub fn decode_feed_message(&mut self, message: FeedDigest) -> DecodedEvent {
        let subscriber = SubscriberId(self.subscriber.decode_value(message.subscriber) as u32);
        let number = self.feed_number.decode_value(message.number);
        DecodedEvent::FeedMessage(subscriber, Received::Digest { number, digest: message.digest })
    }
}

/// Records about 45 bytes per answered request and 11 per feed message. No other encoder's events may
/// come between its own, also where recordings are concatenated.
pub struct CompactEncoder {
    /// The caller may record other events in it, or take it and continue in an empty one.
    pub recording: PartitionRecording,
    context: Context,
}

impl CompactEncoder {
    /// Continues `recording`.
    pub fn new(mut recording: PartitionRecording) -> Self {
        append_encoded(&mut recording.bytes, &StoredEvent::EncoderStart);
        Self { recording, context: Context::default() }
    }

    #[inline]
    fn append_event(&mut self, event: &StoredEvent) {
        let bytes = &mut self.recording.bytes;
        // A client writes to more recordings at once than the CPU follows by itself.
        bytes.spare_capacity_mut().get(PREFETCH_DISTANCE).map(prefetch);
        append_encoded(bytes, event);
    }

    /// Records [`SessionEvent::Sent`].
    #[inline]
    pub fn record_request(&mut self, session: SessionId, sent: &SentRequest) {
        let (context, Request { request_id, symbol, action }) = (&mut self.context, sent.request);
        let lifetime = sent.expiry.map(|expiry| expiry.0.wrapping_sub(sent.sent_at.0));
        let delta = RequestDelta {
            session,
            request_id: context.get_session(session).request_id.encode_value(request_id.0),
            symbol,
            action,
            connection: sent.connection,
            sent_at: context.sent_at.encode_value(sent.sent_at.0),
            lifetime: lifetime.map(|lifetime| context.lifetime.encode_value(lifetime)),
        };
        self.append_event(&StoredEvent::Request(delta));
    }

    /// Records [`SessionEvent::Report`].
    #[inline]
    pub fn record_report(&mut self, session: SessionId, report: &Report) {
        let bases = self.context.get_session(session);
        let digest = ReportDigest {
            session,
            number: bases.report_number.encode_value(report.number),
            request_id: report.kind.get_request_id().map(|id| bases.request_id.encode_value(id.0)),
            digest: compute_digest(report),
        };
        self.append_event(&StoredEvent::Report(digest));
    }

    /// Records [`SubscriberEvent::Message`](super::SubscriberEvent::Message).
    #[inline]
    pub fn record_feed_message(&mut self, subscriber: SubscriberId, message: &FeedMessage) {
        let digest = FeedDigest {
            subscriber: self.context.subscriber.encode_value(subscriber.0.into()),
            number: self.context.feed_number.encode_value(message.number),
            digest: compute_digest(message),
        };
        self.append_event(&StoredEvent::FeedMessage(digest));
    }
}
