//! Answers a `ResendRequest`.
//!
//! Messages keep their numbers if all the requested reports are still in memory. Otherwise one gap
//! fill covers everything sent so far, and the responses and reports follow under new numbers.

use super::application::{Application, Delivery};
use super::{Effect, Sender};
use crate::{Disconnect, Frame, MILLISECOND, Message, Writer, split_frame, tag};
use std::collections::VecDeque;
use std::ops::Range;

/// Limits a session to 20,000 resent messages per second.
const TIME_PER_MESSAGE: u64 = MILLISECOND / 20;
/// An idle session may use this much of that rate at once.
const BURST_TIME: u64 = 100 * MILLISECOND;
/// Overflow ends the connection.
const MAX_QUEUED_REQUEST_COUNT: usize = 256;

/// Paces the answers, because a request of 80 bytes can cost 400 KB. Some engines repeat their
/// request for each message that arrives during a gap, and those copies get one answer.
#[derive(Debug, Default)]
pub(super) struct ResendQueue {
    requests: VecDeque<Range<u32>>,
    /// When the rate has paid for the answers so far.
    idle_time: u64,
}

impl Application {
    pub fn queue_resend(&mut self, sender: &mut Sender, numbers: Range<u32>) {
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

    /// Answers the oldest queued request if that is due, and returns when the next one is.
    pub fn poll_resends(&mut self, sender: &mut Sender) -> u64 {
        let (now, queue) = (sender.output.now, &mut self.resend_queue);
        if queue.idle_time <= now + BURST_TIME
            && let Some(numbers) = queue.requests.pop_front()
        {
            queue.idle_time = queue.idle_time.max(now);
            self.resend_messages(sender, numbers);
        }
        match self.resend_queue.requests.is_empty() {
            true => u64::MAX,
            false => self.resend_queue.idle_time.saturating_sub(BURST_TIME).max(now + 1),
        }
    }

    pub fn resend_messages(&mut self, sender: &mut Sender, numbers: Range<u32>) {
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
        if lost_number >= Some(self.checkpoint.confirmed.outbound_number) {
            // A gap fill would leave a request unanswered. The next connection answers it.
            return self.failure = Some(Disconnect::TooFarBehind);
        }
        self.confirmation.repeat_test_request();
        let (reports, missing_number) = store.find_messages(&mut report_link, first_number);
        self.resend_queue.idle_time += (messages.len() + reports.len()) as u64 * TIME_PER_MESSAGE;
        if is_before_replay || missing_number.is_some() {
            let next_outbound = link.get_next_outbound();
            let start = self.rewind_reports(first_number).min(numbers.start);
            self.replayed_numbers = start..next_outbound;
            effects.push_back(Effect::Rewind(self.report_numbers.clone()));
            // Later gap fills cover the whole rewound range, including its part before `numbers`.
            let first_unconfirmed = self.checkpoint.confirmed.outbound_number.max(start);
            // The copies replace the originals, so that another rewind repeats each response once.
            let (messages, _) = store
                .find_messages(&mut self.stored_responses, first_number.min(first_unconfirmed));
            // A gap fill that ended earlier would release the reports that the member has queued
            // after it, ahead of the missing ones.
            link.send_gap_fill(output, numbers.start..next_outbound);
            let frames = Vec::from_iter(messages.iter().rev().map(|stored| stored.frame.to_vec()));
            return frames.iter().for_each(|frame| self.repeat_response(sender, frame));
        }
        messages.extend(reports);
        messages.sort_by_key(|stored| stored.number);
        let mut next_number = numbers.start;
        for stored in messages.iter().take_while(|stored| stored.number < numbers.end) {
            let message = parse_stored_frame(stored.frame);
            link.send_gap_fill(output, next_number..stored.number);
            let original_time = message.get_field(tag::SENDING_TIME).unwrap_or(output.wall_time);
            link.resend_message(
                output,
                (message.get_type(), stored.number),
                original_time,
                |writer| {
                    let is_resend = message.get_flag(tag::POSS_RESEND) == Ok(true);
                    copy_body(
                        &message,
                        writer.put_optional(tag::POSS_RESEND, is_resend.then_some(true)),
                    );
                },
            );
            next_number = stored.number + 1;
        }
        link.send_gap_fill(output, next_number..numbers.end.max(first_number));
    }

    /// Sends a stored response again under a new number.
    fn repeat_response(&mut self, sender: &mut Sender, frame: &[u8]) {
        let message = parse_stored_frame(frame);
        let header = (message.get_type(), Delivery { is_report: false, is_resend: true });
        self.send_response(sender, header, |writer| copy_body(&message, writer));
    }

    /// Goes back to the latest known position before the message `first_number`, and returns its
    /// message number.
    fn rewind_reports(&mut self, first_number: u32) -> u32 {
        // After the gap fill, a Heartbeat no longer proves that the member has the earlier reports.
        self.confirmation.candidate = None;
        self.confirmation.count_message();
        if let Some(reports) = self.report_log.iterate_reports(first_number) {
            for report in reports {
                let current = &mut self.report_numbers[usize::from(report.partition.0)];
                *current = (report.number - 1).min(*current);
            }
            return first_number;
        }
        let confirmed = &self.checkpoint.confirmed;
        let (start, report_numbers) = match confirmed.outbound_number <= first_number {
            true => (confirmed.outbound_number, &confirmed.report_numbers),
            false => (1, &self.checkpoint.start_report_numbers),
        };
        for (current, &earlier) in self.report_numbers.iter_mut().zip(report_numbers) {
            *current = earlier.min(*current);
        }
        start
    }
}

fn parse_stored_frame(frame: &[u8]) -> Message<'_> {
    let Frame::Message(message) = split_frame(frame) else {
        unreachable!("only valid frames are stored");
    };
    message
}

/// Writes the fields of `message` that follow its standard header.
fn copy_body(message: &Message, writer: &mut Writer) {
    let fields = message.iterate_fields().skip_while(|field| field.0 != tag::SENDING_TIME).skip(1);
    for (tag, value) in fields.filter(|field| field.0 != tag::POSS_RESEND) {
        writer.put_text(tag, value);
    }
}
