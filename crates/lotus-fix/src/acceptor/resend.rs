//! Answers a `ResendRequest`.
//!
//! Messages keep their numbers if all the requested reports are still in memory. Otherwise one gap
//! fill covers everything sent so far, and the responses and reports follow under new numbers.
//!
//! A gap fill tells the member that it lacks nothing, so the stored position must already precede
//! the reports that it covers. Otherwise a failure before their copies arrive would lose them.
//!
//! The start of an answer makes all its changes to the session's state, and copies its frames. They
//! are then written in steps. New messages wait in the link, so the member receives numbers in order.

use super::application::Application;
use super::member_rejects::limit_numbers;
use super::restatements::find_changed_orders;
use super::store::StoredMessage;
use super::{Effect, Sender};
use crate::link::charge_frame;
use crate::{Disconnect, Frame, MILLISECOND, Message, Writer, split_frame, tag};
use lotus_types::{charge_bytes, get_reduction_count};
use std::collections::VecDeque;
use std::ops::Range;

/// Limits a session to 20,000 resent messages per second.
const TIME_PER_MESSAGE: u64 = MILLISECOND / 20;
/// An idle session may use this much of that rate at once.
const BURST_TIME: u64 = 100 * MILLISECOND;
/// Overflow ends the connection.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;
/// A step of an answer ends after this many reductions.
const STEP_REDUCTIONS: u64 = 512;
/// The start of an answer writes at most this many restatements. More need a rewind.
const MAX_RESTATEMENT_COUNT: usize = 128;

/// Paces the answers, because a request of 80 bytes can cost 400 KB. Some engines repeat their
/// request for each message that arrives during a gap, and those copies get one answer.
#[derive(Debug, Default)]
pub(super) struct ResendQueue {
    requests: VecDeque<Range<u32>>,
    /// When the rate has paid for the answers so far.
    idle_time: u64,
    answer: Option<Box<Answer>>,
    /// Whether the first request has lowered the position, and waits until that is stored.
    pub awaits_checkpoint: bool,
}

impl ResendQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && !self.is_answering()
    }

    pub fn is_answering(&self) -> bool {
        self.answer.is_some()
    }
}

/// The unsent part of an answer. It owns its frames, because other sessions overwrite the store.
#[derive(Debug)]
struct Answer {
    frames: Vec<u8>,
    /// The number of each message, and its range in `frames`.
    messages: VecDeque<(u32, Range<usize>)>,
    /// The numbers that still need a duplicate or a gap fill. `None` if `messages` have new numbers.
    duplicate_numbers: Option<Range<u32>>,
}

impl Answer {
    fn new(messages: &[StoredMessage], duplicate_numbers: Option<Range<u32>>) -> Self {
        let mut frames = Vec::with_capacity(messages.iter().map(|stored| stored.frame.len()).sum());
        let copy_frame = |stored: &StoredMessage| {
            frames.extend_from_slice(stored.frame);
            (stored.number, frames.len() - stored.frame.len()..frames.len())
        };
        let messages = messages.iter().map(copy_frame).collect();
        charge_bytes(frames.len());
        Self { frames, messages, duplicate_numbers }
    }

    /// Sends the next messages, and returns whether the answer is complete.
    fn send_step(&mut self, Sender { link, output, .. }: &mut Sender) -> bool {
        let step_end = get_reduction_count() + STEP_REDUCTIONS;
        while get_reduction_count() < step_end {
            let Some((number, range)) = self.messages.pop_front() else {
                link.send_gap_fill(output, self.duplicate_numbers.take().unwrap_or_default());
                return true;
            };
            let message = parse_stored_frame(&self.frames[range]);
            charge_frame(message.get_bytes());
            let is_resend = message.get_flag(tag::POSS_RESEND) == Ok(true)
                || message.get_field(tag::MSG_SEQ_NUM) != Ok(number);
            let write_body = |writer: &mut Writer| {
                writer.put_optional(tag::POSS_RESEND, is_resend.then_some(true));
                copy_body(&message, writer);
            };
            let header = (message.get_type(), number);
            if let Some(numbers) = &mut self.duplicate_numbers {
                link.send_gap_fill(output, numbers.start..number);
                let original_time =
                    message.get_field(tag::SENDING_TIME).unwrap_or(output.wall_time);
                link.resend_message(output, header, original_time, write_body);
                numbers.start = number + 1;
            } else {
                link.send_numbered_message(output, header, write_body);
            }
        }
        false
    }
}

impl Application {
    pub fn queue_resend(&mut self, sender: &mut Sender, numbers: Range<u32>) {
        self.detect_daily_restart(numbers.start);
        let requests = &mut self.resend_queue.requests;
        if let Some(queued) = requests.iter_mut().find(|queued| queued.start == numbers.start) {
            queued.end = queued.end.max(numbers.end);
        } else if requests.len() < MAX_QUEUED_REQUEST_COUNT {
            requests.push_back(numbers);
        } else {
            let text =
                format!("more than {MAX_QUEUED_REQUEST_COUNT} ResendRequests are unanswered");
            self.failure = Some(Disconnect::Violation(text));
        }
        self.poll_resends(sender);
    }

    /// Sends one step of the current answer, or of the next one if that is due. Returns when to call
    /// it again.
    pub fn poll_resends(&mut self, sender: &mut Sender) -> u64 {
        let (now, queue) = (sender.output.now, &mut self.resend_queue);
        if !queue.is_answering()
            && !queue.awaits_checkpoint
            && queue.idle_time <= now + BURST_TIME
            && let Some(numbers) = queue.requests.pop_front()
        {
            queue.idle_time = queue.idle_time.max(now);
            self.start_answer(sender, numbers);
        }
        let queue = &mut self.resend_queue;
        if let Some(answer) = &mut queue.answer {
            if !answer.send_step(sender) {
                sender.link.defer_new_messages();
                return now + 1;
            }
            queue.answer = None;
            sender.link.release_new_messages(sender.output);
            self.repeat_logon_probe(sender);
        }
        let queue = &self.resend_queue;
        match queue.requests.is_empty() || queue.awaits_checkpoint {
            true => u64::MAX,
            false => queue.idle_time.saturating_sub(BURST_TIME).max(now + 1),
        }
    }

    fn start_answer(&mut self, sender: &mut Sender, numbers: Range<u32>) {
        if numbers.is_empty() || self.failure.is_some() {
            return;
        }
        let is_before_replay = numbers.start < self.replayed_numbers.start;
        let first_number = match is_before_replay {
            true => numbers.start,
            false => numbers.start.max(self.replayed_numbers.end),
        };
        let Sender { link, output, effects, store } = sender;
        let (mut response_link, mut report_link) = (self.stored_responses, self.stored_reports);
        let (mut messages, lost_number) = store.find_messages(&mut response_link, first_number);
        if lost_number >= Some(self.confirmed_number) {
            // A gap fill would leave a request unanswered. The next connection answers it.
            return self.failure = Some(Disconnect::TooFarBehind);
        }
        self.confirmation.repeat_test_request();
        let (reports, missing_number) = store.find_messages(&mut report_link, first_number);
        self.resend_queue.idle_time += (messages.len() + reports.len()) as u64 * TIME_PER_MESSAGE;
        let has_all_reports = !is_before_replay && missing_number.is_none();
        let changed_orders =
            find_changed_orders(if has_all_reports { &reports } else { &[] }, numbers.end);
        if !has_all_reports || changed_orders.len() > MAX_RESTATEMENT_COUNT {
            if first_number < self.checkpoint.confirmed.outbound_number {
                self.checkpoint.rewind_to_start();
                return self.await_lower_position(numbers);
            }
            let next_outbound = link.get_next_outbound();
            let start = self.rewind_reports(first_number).min(numbers.start);
            self.replayed_numbers = start..next_outbound;
            effects.push_back(Effect::Rewind(self.report_numbers.clone()));
            // Later gap fills cover the whole rewound range, including its part before `numbers`.
            let first_unconfirmed = self.confirmed_number.max(start);
            // The copies replace the originals, so that another rewind repeats each response once.
            let (mut messages, _) = store
                .find_messages(&mut self.stored_responses, first_number.min(first_unconfirmed));
            // A gap fill that ended earlier would release the reports that the member has queued
            // after it, ahead of the missing ones.
            link.send_gap_fill(output, numbers.start..next_outbound);
            messages.reverse();
            messages.retain(|stored| !self.held_responses.try_hold_frame(stored.frame));
            let mut answer = Answer::new(&messages, None);
            charge_bytes(answer.frames.len());
            answer.messages.retain_mut(|(number, range)| {
                let Some(new_number) = link.allocate_number() else { return false };
                *number = new_number;
                let copy =
                    StoredMessage { number: new_number, frame: &answer.frames[range.clone()] };
                store.insert(&mut self.stored_responses, copy);
                true
            });
            return self.resend_queue.answer = Some(Box::new(answer));
        }
        if !changed_orders.is_empty() {
            // If the connection fails before the restatements arrive, the next one must send them.
            let confirmed_numbers = &mut self.checkpoint.confirmed.report_numbers;
            let previous_numbers = confirmed_numbers.clone();
            changed_orders.iter().for_each(|(id, _)| id.exclude_from(confirmed_numbers));
            if *confirmed_numbers != previous_numbers {
                return self.await_lower_position(numbers);
            }
            self.confirmation.restart();
        }
        messages.extend(reports);
        messages.retain(|stored| stored.number < numbers.end);
        messages.sort_by_key(|stored| stored.number);
        let duplicate_numbers = numbers.start..numbers.end.max(first_number);
        self.resend_queue.answer = Some(Box::new(Answer::new(&messages, Some(duplicate_numbers))));
        for (rejection_id, frame) in changed_orders {
            sender.link.defer_new_messages();
            self.send_restatement(sender, &parse_stored_frame(&frame), rejection_id);
        }
    }

    /// Postpones the answer for `numbers` until the lowered confirmed position is stored.
    fn await_lower_position(&mut self, numbers: Range<u32>) {
        self.await_checkpoint();
        self.resend_queue.requests.push_front(numbers);
    }

    /// Starts no answer until the confirmed position, which the caller has lowered, is stored.
    pub fn await_checkpoint(&mut self) {
        (self.has_new_position, self.resend_queue.awaits_checkpoint) = (true, true);
        self.confirmation.restart();
    }

    /// Goes back to the latest known position before the message `first_number`, and returns its
    /// message number.
    fn rewind_reports(&mut self, first_number: u32) -> u32 {
        // After the gap fill, a Heartbeat no longer proves that the member has the earlier reports.
        self.confirmation.restart();
        if let Some(reports) = self.report_log.iterate_reports(first_number) {
            reports.for_each(|report| report.exclude_from(&mut self.report_numbers));
            return first_number;
        }
        let confirmed = &self.checkpoint.confirmed;
        limit_numbers(&mut self.report_numbers, &confirmed.report_numbers);
        confirmed.outbound_number
    }
}

pub(super) fn parse_stored_frame(frame: &[u8]) -> Message<'_> {
    let Frame::Message(message) = split_frame(frame) else {
        unreachable!("only valid frames are stored");
    };
    message
}

/// Returns the fields of `message` that follow its standard header.
pub(super) fn iterate_body<'a>(message: &Message<'a>) -> impl Iterator<Item = (u32, &'a [u8])> {
    let fields = message.iterate_fields().skip_while(|field| field.0 != tag::SENDING_TIME).skip(1);
    fields.filter(|field| field.0 != tag::POSS_RESEND)
}

pub(super) fn copy_body(message: &Message, writer: &mut Writer) {
    for (tag, value) in iterate_body(message) {
        writer.put_text(tag, value);
    }
}
