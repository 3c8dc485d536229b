//! Answers a `ResendRequest`.
//!
//! A message that is still in memory keeps its number. Any other is covered by a gap fill, and if it
//! may have been a report, the partitions' reports are sent again under new numbers.

use super::application::Application;
use super::{Effect, Sender};
use crate::{Frame, split_frame, tag};
use std::ops::Range;

impl Application {
    pub fn resend_messages(&mut self, sender: &mut Sender, numbers: Range<u32>) {
        if numbers.is_empty() {
            return;
        }
        let Sender { link, output, effects, store } = sender;
        let (mut messages, lost_number) = store.find_messages(self.stored_responses, numbers.start);
        if lost_number >= Some(self.checkpoint.confirmed.outbound_number) {
            // A gap fill would leave a request unanswered. The next connection answers it.
            return self.has_lost_response = true;
        }
        let (reports, missing_number) = store.find_messages(self.stored_reports, numbers.start);
        if numbers.start < self.replayed_numbers.start
            || missing_number >= Some(self.replayed_numbers.end)
        {
            effects.push_back(self.rewind_reports(numbers.start, link.get_next_outbound()));
        }
        // A report that a rewind covers would overtake older ones.
        messages.extend(
            reports.into_iter().filter(|report| report.number >= self.replayed_numbers.end),
        );
        messages.sort_by_key(|stored| stored.number);
        self.confirmation.repeat_test_request();
        let mut next_number = numbers.start;
        for stored in messages.iter().take_while(|stored| stored.number < numbers.end) {
            let Frame::Message(message) = split_frame(stored.frame) else {
                unreachable!("message {} was stored as a valid frame", stored.number);
            };
            link.send_gap_fill(output, next_number..stored.number);
            let original_time = message.get_field(tag::SENDING_TIME).unwrap_or(output.wall_time);
            link.resend_message(
                output,
                (message.get_type(), stored.number),
                original_time,
                |writer| {
                    let fields =
                        message.iterate_fields().skip_while(|field| field.0 != tag::SENDING_TIME);
                    fields.skip(1).for_each(|(tag, value)| _ = writer.put_text(tag, value));
                },
            );
            next_number = stored.number + 1;
        }
        link.send_gap_fill(output, next_number..numbers.end);
    }

    /// Returns to the latest known position before the message `first_number`.
    fn rewind_reports(&mut self, first_number: u32, next_outbound: u32) -> Effect {
        let confirmed = &self.checkpoint.confirmed;
        let (start, report_numbers) = match confirmed.outbound_number <= first_number {
            true => (confirmed.outbound_number, &confirmed.report_numbers),
            false => (1, &self.checkpoint.start_report_numbers),
        };
        for (current, &earlier) in self.report_numbers.iter_mut().zip(report_numbers) {
            *current = earlier.min(*current);
        }
        self.replayed_numbers = start..next_outbound;
        // After the gap fill, a Heartbeat no longer proves that the member has the earlier reports.
        self.confirmation.candidate = None;
        self.confirmation.count_message();
        Effect::Rewind(self.report_numbers.clone())
    }
}
