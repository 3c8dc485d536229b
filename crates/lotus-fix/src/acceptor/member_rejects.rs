//! The member's `Reject` and `BusinessMessageReject`.
//!
//! An engine goes on after it has rejected a message, so its next `Heartbeat` does not prove that the
//! application has that one. The confirmed position therefore stays before a rejected report for the
//! rest of the connection, and the next `Logon` repeats it.

use super::application::Application;
use super::checkpoint::Checkpoint;
use crate::message_type::{
    EXECUTION_REPORT, MASS_QUOTE_ACKNOWLEDGEMENT, ORDER_CANCEL_REJECT, ORDER_MASS_CANCEL_REPORT,
    QUOTE_STATUS_REPORT, REJECT,
};
use crate::{Disconnect, Message, ReportId, tag};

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
        let rejected_type = reject.get_field::<&str>(tag::REF_MSG_TYPE).ok();
        // An application that does not support a type would reject every repetition.
        if rejected_type.is_some_and(|it| !REPORT_TYPES.contains(&it))
            || reject.has_value(tag::BUSINESS_REJECT_REASON, "3")
        {
            return;
        }
        let max_numbers = match reject.get_field(tag::REF_SEQ_NUM) {
            // This connection repeats what an earlier one has sent after the confirmed position.
            Ok(rejected_number) if self.replayed_numbers.contains(&rejected_number) => None,
            Ok(rejected_number @ 1..) => Some(self.find_limits_by_number(rejected_number)),
            _ => self.find_limits_by_id(reject, number, rejected_type),
        };
        if let Some(max_numbers) = max_numbers {
            self.withhold_confirmation(&max_numbers);
        }
    }

    /// Returns the highest report numbers that precede the reports of the message `number`.
    fn find_limits_by_number(&self, number: u32) -> Vec<u64> {
        let confirmed = &self.checkpoint.confirmed;
        match self.report_log.iterate_message_reports(number) {
            Some(reports) => self.compute_limits(reports),
            None if number >= confirmed.outbound_number => confirmed.report_numbers.clone(),
            None => self.checkpoint.start_report_numbers.clone(),
        }
    }

    /// Returns the same for a `reject` without `RefSeqNum`, which is optional in a message j. Only an
    /// `ExecID` identifies one report. Returns `None` if no report needs a further repetition.
    fn find_limits_by_id(
        &self,
        reject: &Message,
        number: u32,
        rejected_type: Option<&str>,
    ) -> Option<Vec<u64>> {
        let Checkpoint { confirmed, start_report_numbers, .. } = &self.checkpoint;
        let get_index = |report: &ReportId| usize::from(report.partition.0);
        let report = reject.get_field(tag::BUSINESS_REJECT_REF_ID).ok().filter(|report| {
            rejected_type.is_none_or(|it| it == EXECUTION_REPORT)
                && start_report_numbers.get(get_index(report)).is_some_and(|&it| it < report.number)
        });
        let Some(report) = report else {
            return rejected_type.map(|_| start_report_numbers.clone());
        };
        let is_repeated = number < self.logon.number
            && report.number > confirmed.report_numbers[get_index(&report)];
        (!is_repeated).then(|| self.compute_limits([report]))
    }

    fn compute_limits(&self, reports: impl IntoIterator<Item = ReportId>) -> Vec<u64> {
        let mut max_numbers = vec![u64::MAX; self.partitions.len()];
        reports.into_iter().for_each(|report| report.exclude_from(&mut max_numbers));
        max_numbers
    }

    /// Keeps the confirmed position at or before `limits`, which is indexed by partition.
    fn withhold_confirmation(&mut self, limits: &[u64]) {
        let (confirmed, max_numbers) =
            (&mut self.checkpoint.confirmed, &mut self.max_confirmed_numbers);
        max_numbers.resize(confirmed.report_numbers.len(), u64::MAX);
        limit_numbers(max_numbers, limits);
        lotus_types::charge_reductions(max_numbers.len() / 16);
        let previous_numbers = confirmed.report_numbers.clone();
        limit_numbers(&mut confirmed.report_numbers, max_numbers);
        self.has_new_position |= confirmed.report_numbers != previous_numbers;
        // The next position also covers the member's message, so that it is not requested again.
        self.confirmation.restart();
    }
}
