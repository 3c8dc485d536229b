//! Passes each received number on at most once, and in order.

use super::{Disconnect, Link, Output, RESEND_INTERVAL, charge_frame};
use crate::message_type::{LOGON, LOGOUT, RESEND_REQUEST, SEQUENCE_RESET};
use crate::{FieldError, FieldProblem, Frame, Message, SECOND, split_frame, tag};
use lotus_types::Timestamp;
use std::collections::BTreeMap;
use std::ops::Range;

const MAX_CLOCK_DIFFERENCE: u64 = 120 * SECOND;
/// Limits the messages kept beyond a gap. Overflow drops them, and the peer resends them.
const MAX_QUEUED_BYTES: usize = 64 << 10;
const QUEUE_ENTRY_BYTES: usize = size_of::<(u32, Box<[u8]>, u64)>();

/// A message for the layer above a [`Link`].
pub struct Received<'a, 'b> {
    /// Any message but a `SequenceReset`.
    pub message: &'a Message<'b>,
    /// Its `MsgSeqNum`.
    pub number: u32,
    /// The earliest time at which its first transmission can have arrived, or 0 if that is unknown.
    pub arrival_time: u64,
    /// Whether the peer has skipped its number with a `SequenceReset` while it was queued.
    pub is_withdrawn: bool,
}

/// The layer above a [`Link`].
pub trait Handler {
    /// Processes the next message. If that fails, the peer gets a `Reject`.
    fn handle_message(
        &mut self,
        link: &mut Link,
        output: &mut Output,
        received: Received,
    ) -> Result<(), FieldError>;

    /// Keeps a sent `Reject`, the only session message that a `ResendRequest` recovers.
    fn store_reject(&mut self, _number: u32, _frame: &[u8]) {}
}

impl<F: FnMut(&mut Link, &mut Output, Received) -> Result<(), FieldError>> Handler for F {
    fn handle_message(
        &mut self,
        link: &mut Link,
        output: &mut Output,
        received: Received,
    ) -> Result<(), FieldError> {
        self(link, output, received)
    }
}

#[derive(Debug, Default)]
pub(super) struct Gap {
    /// When to send the next `ResendRequest`, and how many have had no effect.
    pub request_time: u64,
    pub attempt_count: u32,
    /// The start of the last `ResendRequest`.
    pub requested_number: u32,
    /// Its `EndSeqNo`, which is 0 if it asks for everything.
    pub requested_end: u32,
    pub highest_number: u32,
    /// Frames with their arrival times. A frame is empty if its message was handled at once.
    queue: BTreeMap<u32, (Box<[u8]>, u64)>,
    queued_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Inbound {
    pub next_number: u32,
    pub gap: Option<Gap>,
    /// The arrival of the last message passed on, which every higher number was sent after.
    last_arrival_time: u64,
    /// The numbers that were passed on before `Link::rewind_inbound`.
    processed_numbers: Range<u32>,
}

impl Inbound {
    pub fn new(next_number: u32) -> Self {
        Self { next_number, gap: None, last_arrival_time: 0, processed_numbers: 0..0 }
    }

    fn queue_message(&mut self, number: u32, frame: &[u8], arrival_time: u64) -> &mut Gap {
        let gap = self.gap.get_or_insert_default();
        gap.highest_number = gap.highest_number.max(number);
        if gap.queued_bytes < MAX_QUEUED_BYTES {
            gap.queue.entry(number).or_insert_with(|| {
                gap.queued_bytes += frame.len() + QUEUE_ENTRY_BYTES;
                (frame.into(), arrival_time)
            });
        }
        gap
    }
}

fn is_recent(sending_time: Timestamp, now: Timestamp) -> bool {
    sending_time.0.abs_diff(now.0) <= MAX_CLOCK_DIFFERENCE
}

impl Link {
    /// Validates the standard header, and returns `PossDupFlag`.
    pub(crate) fn check_header(
        &self,
        message: &Message,
        now: Timestamp,
    ) -> Result<bool, FieldError> {
        message.check_syntax()?;
        let require = |is_valid: bool, tag, problem| {
            is_valid.then_some(()).ok_or(FieldError { tag, problem })
        };
        for (tag, expected) in
            [(tag::SENDER_COMP_ID, &self.remote_id), (tag::TARGET_COMP_ID, &self.local_id)]
        {
            if !message.has_value(tag, expected) {
                message.get_field::<&str>(tag)?;
                return Err(FieldError { tag, problem: FieldProblem::WrongCompId });
            }
        }
        let is_duplicate = message.get_flag(tag::POSS_DUP_FLAG)?;
        let sending_time = message.get_sending_time()?;
        let is_plausible = is_recent(sending_time, now)
            && (!is_duplicate || sending_time >= message.get_field(tag::ORIG_SENDING_TIME)?);
        require(is_plausible, tag::SENDING_TIME, FieldProblem::WrongTime)?;
        message.check_values()?;
        Ok(is_duplicate)
    }

    fn describe_low_number(&self, number: u32) -> Disconnect {
        let expected = self.inbound.next_number;
        Disconnect::Violation(format!(
            "MsgSeqNum too low, expecting {expected} but received {number}"
        ))
    }

    /// Accounts for the number of the peer's `Logon`, which the caller has handled.
    pub fn handle_logon(&mut self, number: u32, arrival_time: u64) -> Result<(), Disconnect> {
        if number < self.inbound.next_number {
            return Err(self.describe_low_number(number));
        }
        self.inbound.last_arrival_time = arrival_time;
        match number == self.inbound.next_number {
            true => self.inbound.next_number += 1,
            false => _ = self.inbound.queue_message(number, &[], arrival_time),
        }
        Ok(())
    }

    /// Requests the messages below `first_number`, at which the link has started. The later ones that
    /// it has passed on are not passed on again.
    pub(crate) fn rewind_inbound(&mut self, first_number: u32) {
        let Inbound { next_number, gap, processed_numbers, .. } = &mut self.inbound;
        let gap = gap.get_or_insert_default();
        gap.highest_number = gap.highest_number.max(*next_number - 1);
        (gap.request_time, gap.attempt_count) = (0, 0);
        (*processed_numbers, *next_number) = (first_number..*next_number, 1);
    }

    /// Returns the numbers that a `ResendRequest` asks for and that have been sent.
    pub fn get_resend_range(&self, request: &Message) -> Result<Range<u32>, FieldError> {
        let (first, last): (u32, u32) =
            (request.get_field(tag::BEGIN_SEQ_NO)?, request.get_field(tag::END_SEQ_NO)?);
        match (first, last) {
            (1.., 0) => Ok(first..self.next_outbound),
            (1.., _) if first <= last => Ok(first..self.next_outbound.min(last + 1)),
            _ => Err(FieldError { tag: tag::BEGIN_SEQ_NO, problem: FieldProblem::OutOfRange }),
        }
    }

    /// Passes `message` to `handler` if it is next, and then the queued messages that follow it. A
    /// `ResendRequest` or `Logout` never waits for a gap, because the peer may have one too.
    pub fn handle_message(
        &mut self,
        output: &mut Output,
        (message, arrival_time): (&Message, u64),
        mut handler: impl Handler,
    ) -> Result<(), Disconnect> {
        (self.last_receive_time, self.probe_time) = (output.now, None);
        let (number, expected) = (message.get_number()?, self.inbound.next_number);
        let header = self.check_header(message, output.wall_time);
        if let Err(error) = header {
            self.send_reject(output, (message, number), error, &mut handler);
            // A resend keeps the original's CompIDs, and precedes it after a correction of the peer's
            // clock. Ending the connection would leave the gap for the next one.
            let fills_gap = || {
                number >= expected
                    && self.inbound.gap.as_ref().is_some_and(|gap| number <= gap.highest_number)
                    && message.get_sending_time().is_ok_and(|it| is_recent(it, output.wall_time))
            };
            if matches!(error.problem, FieldProblem::WrongCompId | FieldProblem::WrongTime)
                && !fills_gap()
            {
                return Err(error.into());
            }
        }
        let is_duplicate = header == Ok(true);
        let is_processed = number < expected || self.inbound.processed_numbers.contains(&number);
        let is_handled = match message.get_type() {
            _ if header.is_err() => true,
            SEQUENCE_RESET if message.get_flag(tag::GAP_FILL_FLAG) == Ok(false) => {
                self.dispatch_message(
                    output,
                    Received { message, number, arrival_time, is_withdrawn: false },
                    &mut handler,
                );
                self.drain_queue(output, &mut handler);
                return Ok(());
            }
            LOGON if !is_duplicate => {
                return Err(Disconnect::Violation("the session is already logged on".to_owned()));
            }
            _ if is_processed && is_duplicate => true,
            kind if is_processed && kind != LOGOUT => {
                return Err(self.describe_low_number(number));
            }
            LOGOUT | RESEND_REQUEST if number != expected => {
                self.dispatch_message(
                    output,
                    Received { message, number, arrival_time, is_withdrawn: false },
                    &mut handler,
                );
                true
            }
            _ => false,
        };
        // A message that fills a gap is as old as its predecessor can prove, whatever its flags.
        let arrival_time = match &self.inbound.gap {
            Some(gap) if number <= gap.highest_number => self.inbound.last_arrival_time,
            _ if is_duplicate => 0,
            _ => arrival_time,
        };
        if number > expected {
            let frame = if is_handled { &[] } else { message.get_bytes() };
            let gap = self.inbound.queue_message(number, frame, arrival_time);
            if is_duplicate && gap.requested_number < expected {
                // The resend has a gap of its own.
                gap.request_time = output.now;
            }
        } else if number == expected {
            self.inbound.next_number += 1;
            self.inbound.last_arrival_time = arrival_time;
            if !is_handled {
                self.dispatch_message(
                    output,
                    Received { message, number, arrival_time, is_withdrawn: false },
                    &mut handler,
                );
            }
            self.drain_queue(output, &mut handler);
        }
        Ok(())
    }

    /// Returns whether a queued message no longer waits for an earlier one.
    pub(crate) fn has_ready_message(&self) -> bool {
        let first_entry = self.inbound.gap.as_ref().and_then(|gap| gap.queue.first_key_value());
        first_entry.is_some_and(|(&number, _)| number <= self.inbound.next_number)
    }

    /// Passes on the queued messages up to the next number. That includes those that a gap fill has
    /// skipped, unless `discards_skipped_messages` is set: the peer expects their responses.
    pub(crate) fn drain_queue(&mut self, output: &mut Output, handler: &mut impl Handler) {
        let mut drained_count = 0;
        while let Inbound { gap: Some(gap), next_number, last_arrival_time, processed_numbers } =
            &mut self.inbound
        {
            if processed_numbers.contains(next_number) {
                *next_number = processed_numbers.end;
            }
            if gap.attempt_count > 0 {
                let is_range_complete = (1..*next_number).contains(&gap.requested_end);
                let delay = if is_range_complete { 0 } else { RESEND_INTERVAL };
                (gap.request_time, gap.attempt_count) = (output.now + delay, 1);
            }
            let Some(entry) = gap.queue.first_entry().filter(|entry| entry.key() <= next_number)
            else {
                if *next_number > gap.highest_number {
                    self.inbound.gap = None;
                }
                return;
            };
            if drained_count == self.max_drain_count {
                return;
            }
            drained_count += 1;
            let (number, (frame, arrival_time)) = entry.remove_entry();
            charge_frame(&frame);
            gap.queued_bytes -= frame.len() + QUEUE_ENTRY_BYTES;
            let is_withdrawn = number < *next_number;
            if is_withdrawn && self.discards_skipped_messages {
                continue;
            }
            (*next_number, *last_arrival_time) = ((number + 1).max(*next_number), arrival_time);
            if let Frame::Message(message) = &split_frame(&frame) {
                self.dispatch_message(
                    output,
                    Received { message, number, arrival_time, is_withdrawn },
                    handler,
                );
            }
        }
    }

    fn dispatch_message(
        &mut self,
        output: &mut Output,
        received: Received,
        handler: &mut impl Handler,
    ) {
        let Received { message, number, .. } = received;
        let result = match message.get_type() {
            SEQUENCE_RESET => self.apply_sequence_reset(message, number),
            _ => handler.handle_message(self, output, received),
        };
        if let Err(error) = result {
            self.send_reject(output, (message, number), error, handler);
        }
    }

    /// Validates a gap fill against its own `number`, because another gap fill can advance the
    /// expected number past its `NewSeqNo` while it is queued.
    fn apply_sequence_reset(&mut self, message: &Message, number: u32) -> Result<(), FieldError> {
        let next_number: u32 = message.get_field(tag::NEW_SEQ_NO)?;
        let is_in_range = match message.get_flag(tag::GAP_FILL_FLAG)? {
            true => next_number > number,
            false => next_number >= self.inbound.next_number,
        };
        if !is_in_range {
            return Err(FieldError { tag: tag::NEW_SEQ_NO, problem: FieldProblem::OutOfRange });
        }
        self.inbound.next_number = next_number.max(self.inbound.next_number);
        Ok(())
    }
}

impl Message<'_> {
    /// Returns `MsgSeqNum`, if the message is of FIX 4.4.
    pub fn get_number(&self) -> Result<u32, Disconnect> {
        match self.has_value(tag::BEGIN_STRING, "FIX.4.4") {
            true => Ok(self.get_field(tag::MSG_SEQ_NUM)?),
            false => Err(Disconnect::Violation("BeginString must be FIX.4.4".to_owned())),
        }
    }
}
