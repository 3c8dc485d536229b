//! The session layer of one connection after its `Logon`: numbering, gaps and heartbeats. It is the
//! same for both sides. `inbound.rs` holds the rules for received messages.

mod inbound;

pub use inbound::{Handler, Received};

use crate::{FieldError, FieldProblem, Message, SECOND, Writer, message_type, tag};
use arrayvec::ArrayString;
use inbound::Inbound;
use lotus_types::Timestamp;
use std::fmt::Display;
use std::ops::Range;

/// A `ResendRequest` is repeated after this long without progress. The peer may have dropped it,
/// together with the other messages that a gap fill covered.
const RESEND_INTERVAL: u64 = SECOND;
const MAX_RESEND_ATTEMPT_COUNT: u32 = 10;
/// The most messages that one `ResendRequest` asks for. An engine may read nothing while it resends,
/// so the responses to them must fit into the connection's buffers.
const MAX_RESEND_LENGTH: u32 = 4096;
/// A `Reject` omits a longer `MsgType`, which could make it too long itself.
const MAX_ECHOED_TYPE_LENGTH: usize = 32;

/// Charges for parsing a stored `frame` and for handling or rewriting it.
pub(crate) fn charge_frame(frame: &[u8]) {
    lotus_types::charge_reductions(4 + frame.len() / 32);
}

/// The name of one side of a session.
pub type CompId = ArrayString<32>;

/// The time and the destination of sent messages. Any number of links can share one.
#[derive(Debug, Default)]
pub struct Output {
    /// The current time, which the caller sets before each call.
    pub now: u64,
    /// The Unix time at `now`.
    pub wall_time: Timestamp,
    /// Bytes for the connection, which the caller takes after each call.
    pub bytes: Vec<u8>,
    writer: Writer,
}

/// Why the connection must close.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Disconnect {
    /// The peer has logged out.
    Requested,
    /// The peer broke a rule. The text belongs in a `Logout`.
    Violation(String),
    /// The peer has not answered a request. The text belongs in a `Logout`.
    Timeout(&'static str),
    /// The peer has asked for a response that only a new logon can recover.
    TooFarBehind,
    /// A message was dropped because its number was not reserved.
    NumbersExhausted,
}

impl From<FieldError> for Disconnect {
    fn from(error: FieldError) -> Self {
        Self::Violation(error.to_string())
    }
}

/// The sequence numbers and timers of one connection.
#[derive(Debug)]
pub struct Link {
    local_id: CompId,
    remote_id: CompId,
    inbound: Inbound,
    discards_skipped_messages: bool,
    /// The most queued messages that one call passes on.
    max_drain_count: usize,
    /// New messages that wait for the end of a resend.
    deferred_bytes: Option<Vec<u8>>,
    next_outbound: u32,
    /// No message is sent with this number or a higher one.
    outbound_limit: u32,
    is_exhausted: bool,
    heartbeat_interval: u64,
    last_send_time: u64,
    last_receive_time: u64,
    /// When silence caused a `TestRequest`, unless a message has arrived since.
    probe_time: Option<u64>,
}

impl Link {
    /// Creates a link whose next messages have the given numbers.
    pub fn new(
        [local_id, remote_id]: [CompId; 2],
        next_inbound: u32,
        next_outbound: u32,
        heartbeat_seconds: u32,
        now: u64,
    ) -> Self {
        Self {
            local_id,
            remote_id,
            inbound: Inbound::new(next_inbound),
            discards_skipped_messages: false,
            max_drain_count: usize::MAX,
            deferred_bytes: None,
            next_outbound,
            outbound_limit: u32::MAX,
            is_exhausted: false,
            heartbeat_interval: u64::from(heartbeat_seconds) * SECOND,
            last_send_time: now,
            last_receive_time: now,
            probe_time: None,
        }
    }

    /// Returns the number of the first message that has not been processed.
    pub fn get_next_inbound(&self) -> u32 {
        self.inbound.next_number
    }

    /// Returns the number of the next message to be sent.
    pub fn get_next_outbound(&self) -> u32 {
        self.next_outbound
    }

    /// Returns whether a received message waits for an earlier one.
    pub fn has_gap(&self) -> bool {
        self.inbound.gap.is_some()
    }

    /// Makes a gap fill drop the queued messages that it covers. A member needs this to process
    /// reports in order, because the venue sends them again after the missing ones.
    pub fn discard_skipped_messages(&mut self) {
        self.discards_skipped_messages = true;
    }

    pub(crate) fn set_outbound_limit(&mut self, outbound_limit: u32) {
        self.outbound_limit = outbound_limit;
    }

    /// Makes each call pass on at most one queued message. The caller continues with `drain_queue`.
    pub(crate) fn enable_incremental_drain(&mut self) {
        self.max_drain_count = 1;
    }

    /// Buffers the output of `send_message` until `release_new_messages`.
    pub(crate) fn defer_new_messages(&mut self) {
        self.deferred_bytes.get_or_insert_default();
    }

    pub(crate) fn release_new_messages(&mut self, output: &mut Output) {
        let bytes = self.deferred_bytes.take().unwrap_or_default();
        lotus_types::charge_bytes(bytes.len());
        output.bytes.extend(bytes);
    }

    /// Takes the next outbound number, unless none is left.
    pub(crate) fn allocate_number(&mut self) -> Option<u32> {
        self.is_exhausted |= self.next_outbound >= self.outbound_limit;
        if self.is_exhausted {
            return None;
        }
        self.next_outbound += 1;
        Some(self.next_outbound - 1)
    }

    /// Sends a message whose number is already allocated, ahead of the deferred messages.
    pub(crate) fn send_numbered_message(
        &mut self,
        output: &mut Output,
        type_and_number: (&str, u32),
        write_fields: impl FnOnce(&mut Writer),
    ) {
        self.write_message(output, type_and_number, write_fields);
    }

    /// Appends the message to `output.bytes`, and returns where it starts.
    #[inline(always)]
    fn write_message(
        &mut self,
        output: &mut Output,
        type_and_number: (&str, u32),
        write_fields: impl FnOnce(&mut Writer),
    ) -> usize {
        let start = self.write_header(output, type_and_number);
        write_fields(&mut output.writer);
        output.writer.finish_message(&mut output.bytes, start);
        start
    }

    #[inline(never)]
    fn write_header(&mut self, output: &mut Output, (message_type, number): (&str, u32)) -> usize {
        self.last_send_time = output.now;
        let Output { writer, bytes, wall_time, .. } = output;
        let start = writer.start_message(bytes, message_type);
        writer.put_text(tag::SENDER_COMP_ID, self.local_id.as_str());
        writer.put_text(tag::TARGET_COMP_ID, self.remote_id.as_str());
        writer.put_value(tag::MSG_SEQ_NUM, number).put_time(tag::SENDING_TIME, *wall_time);
        start
    }

    /// Sends a message with the next number, and returns its frame. If no number is left, it
    /// returns `None` and [`check_timers`](Self::check_timers) fails from then on.
    pub fn send_message<'a>(
        &'a mut self,
        output: &'a mut Output,
        message_type: &str,
        write_fields: impl FnOnce(&mut Writer),
    ) -> Option<&'a [u8]> {
        let number = self.allocate_number()?;
        let start = self.write_message(output, (message_type, number), write_fields);
        let Some(deferred_bytes) = &mut self.deferred_bytes else {
            return Some(&output.bytes[start..]);
        };
        let deferred_start = deferred_bytes.len();
        deferred_bytes.extend(output.bytes.drain(start..));
        Some(&deferred_bytes[deferred_start..])
    }

    /// Sends a message again under its type and number, as a possible duplicate.
    pub fn resend_message(
        &mut self,
        output: &mut Output,
        type_and_number: (&str, u32),
        original_time: Timestamp,
        write_fields: impl FnOnce(&mut Writer),
    ) {
        // The receiver logs out if the original is later, as it is after a step of the clock.
        let original_time = original_time.min(output.wall_time);
        self.send_numbered_message(output, type_and_number, |writer| {
            writer
                .put_value(tag::POSS_DUP_FLAG, true)
                .put_time(tag::ORIG_SENDING_TIME, original_time);
            write_fields(writer);
        });
    }

    /// Tells the peer that the messages in `numbers`, if there are any, are not sent again.
    pub fn send_gap_fill(&mut self, output: &mut Output, numbers: Range<u32>) {
        if !numbers.is_empty() {
            let header = (message_type::SEQUENCE_RESET, numbers.start);
            self.resend_message(output, header, output.wall_time, |writer| {
                writer.put_value(tag::GAP_FILL_FLAG, true).put_value(tag::NEW_SEQ_NO, numbers.end);
            });
        }
    }

    /// Sends `Logout`.
    pub fn send_logout(&mut self, output: &mut Output, explanation: impl Display) {
        self.send_message(output, message_type::LOGOUT, |writer| {
            _ = writer.put_explanation(explanation)
        });
    }

    /// Sends a session-level `Reject` of `message`, whose number is `number`.
    fn send_reject(
        &mut self,
        output: &mut Output,
        (message, number): (&Message, u32),
        error: FieldError,
        handler: &mut impl Handler,
    ) {
        let reject_number = self.next_outbound;
        let frame = self.send_message(output, message_type::REJECT, |writer| {
            let faulty_tag = (error.problem != FieldProblem::InvalidNextTag).then_some(error.tag);
            writer.put_value(tag::REF_SEQ_NUM, number).put_optional(tag::REF_TAG_ID, faulty_tag);
            if (1..=MAX_ECHOED_TYPE_LENGTH).contains(&message.get_type().len()) {
                writer.put_text(tag::REF_MSG_TYPE, message.get_type());
            }
            writer
                .put_value(tag::SESSION_REJECT_REASON, error.problem.get_code())
                .put_explanation(error);
        });
        if let Some(frame) = frame {
            handler.store_reject(reject_number, frame);
        }
    }

    /// Sends the heartbeats and requests that are due, and returns when to call it again. Call it
    /// also after receiving messages.
    pub fn check_timers(&mut self, output: &mut Output) -> Result<u64, Disconnect> {
        let (now, timeout) = (output.now, self.heartbeat_interval * 6 / 5);
        let gap_deadline = self.request_missing_messages(output)?;
        // The second timeout starts at the probe, so a pause of this process cannot exhaust both.
        if now >= self.probe_time.unwrap_or(self.last_receive_time) + timeout {
            if self.probe_time.is_some() {
                return Err(Disconnect::Timeout("no reply to a TestRequest"));
            }
            self.probe_time = Some(now);
            self.send_message(output, message_type::TEST_REQUEST, |writer| {
                writer.put_text(tag::TEST_REQ_ID, "Idle");
            });
        }
        if now >= self.last_send_time + self.heartbeat_interval {
            self.send_message(output, message_type::HEARTBEAT, |_| {});
        }
        if self.is_exhausted {
            return Err(Disconnect::NumbersExhausted);
        }
        let idle_deadline = self.probe_time.unwrap_or(self.last_receive_time) + timeout;
        Ok(gap_deadline.min(idle_deadline).min(self.last_send_time + self.heartbeat_interval))
    }

    /// Sends a `ResendRequest` if one is due, and returns when the next one is.
    fn request_missing_messages(&mut self, output: &mut Output) -> Result<u64, Disconnect> {
        if self.has_ready_message() {
            return Ok(u64::MAX);
        }
        let first_missing = self.inbound.next_number;
        let Some(gap) = &mut self.inbound.gap else { return Ok(u64::MAX) };
        if output.now < gap.request_time {
            return Ok(gap.request_time);
        }
        if gap.attempt_count == MAX_RESEND_ATTEMPT_COUNT {
            return Err(Disconnect::Timeout("no reply to a ResendRequest"));
        }
        gap.attempt_count += 1;
        let last_number = first_missing.saturating_add(MAX_RESEND_LENGTH - 1);
        let end = if last_number < gap.highest_number { last_number } else { 0 };
        (gap.requested_number, gap.requested_end) = (first_missing, end);
        gap.request_time = output.now + RESEND_INTERVAL;
        self.send_message(output, message_type::RESEND_REQUEST, |writer| {
            writer.put_value(tag::BEGIN_SEQ_NO, first_missing).put_value(tag::END_SEQ_NO, end);
        });
        Ok(output.now + RESEND_INTERVAL)
    }
}
