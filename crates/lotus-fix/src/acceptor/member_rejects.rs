//! The member's `Reject` and `BusinessMessageReject`.
//!
//! An engine goes on after it has rejected a message, so its next `Heartbeat` does not prove that the
//! application has that one. The confirmed position therefore stays before a rejected report for the
//! rest of the connection, and the next `Logon` repeats it.

use super::application::Application;
use crate::message_type::{
    EXECUTION_REPORT, MASS_QUOTE_ACKNOWLEDGEMENT, ORDER_CANCEL_REJECT, ORDER_MASS_CANCEL_REPORT,
    QUOTE_STATUS_REPORT, REJECT,
};
use crate::{Disconnect, Message, tag};

/// The values of `MsgType` that a report can have.
const REPORT_TYPES: [&str; 5] = [
    EXECUTION_REPORT,
    ORDER_CANCEL_REJECT,
    ORDER_MASS_CANCEL_REPORT,
    MASS_QUOTE_ACKNOWLEDGEMENT,
    QUOTE_STATUS_REPORT,
];

/// Lowers each of `report_numbers` to its limit in `max_numbers`, which may be empty.
pub(super) fn limit_numbers(report_numbers: &mut [u64], max_numbers: &[u64]) {
    for (number, &max_number) in report_numbers.iter_mut().zip(max_numbers) {
        *number = max_number.min(*number);
    }
}

impl Application {
    /// Handles `reject`, which is the member's message `number`.
    pub fn handle_member_reject(&mut self, reject: &Message, number: u32) {
        // The engine drops every message of that age, whatever its type.
        if reject.get_type() == REJECT
            && reject.has_value(tag::SESSION_REJECT_REASON, "10")
            && number >= self.logon.number
        {
            self.confirmation.restart();
            let text = "the Reject says that a message was too old; the next Logon repeats the unconfirmed ones";
            self.failure = Some(Disconnect::Violation(text.to_owned()));
        }
        let may_be_report =
            reject.get_field(tag::REF_MSG_TYPE).ok().is_none_or(|it| REPORT_TYPES.contains(&it));
        // An application that does not support a type would reject every repetition.
        if may_be_report
            && !reject.has_value(tag::BUSINESS_REJECT_REASON, "3")
            && let Ok(rejected_number @ 1..) = reject.get_field(tag::REF_SEQ_NUM)
            // This connection repeats what an earlier one has sent after the confirmed position.
            && !self.replayed_numbers.contains(&rejected_number)
        {
            self.withhold_confirmation(rejected_number);
        }
    }

    /// Keeps the confirmed position before the reports of the message `number`.
    fn withhold_confirmation(&mut self, number: u32) {
        let (confirmed, max_numbers) =
            (&mut self.checkpoint.confirmed, &mut self.max_confirmed_numbers);
        max_numbers.resize(confirmed.report_numbers.len(), u64::MAX);
        match self.report_log.iterate_message_reports(number) {
            Some(reports) => reports.for_each(|report| report.exclude_from(max_numbers)),
            None if number >= confirmed.outbound_number => {
                limit_numbers(max_numbers, &confirmed.report_numbers)
            }
            None => limit_numbers(max_numbers, &self.checkpoint.start_report_numbers),
        }
        lotus_types::charge_reductions(max_numbers.len() / 16);
        let previous_numbers = confirmed.report_numbers.clone();
        limit_numbers(&mut confirmed.report_numbers, max_numbers);
        self.has_new_position |= confirmed.report_numbers != previous_numbers;
        // The next position also covers the member's message, so that it is not requested again.
        self.confirmation.restart();
    }
}
