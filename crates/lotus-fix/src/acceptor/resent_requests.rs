//! Answers a copy of a request that is not executed, with only what is certain about its original.

use super::application::{Application, is_replayed};
use super::in_doubt::ResentRequest;
use super::request_bounds::{RequestBounds, convert_to_microseconds};
use super::resend::parse_stored_frame;
use super::responses::write_business_reject;
use super::summaries::has_summary;
use super::{Effect, Sender};
use crate::ReportId;
use crate::message_type::BUSINESS_MESSAGE_REJECT;
use lotus_types::{PartitionId, RefuseReason, Timestamp};
use std::ops::RangeInclusive;

impl Application {
    /// Answers `resent` as soon as its original can have no further report.
    pub fn answer_resend(&mut self, sender: &mut Sender, resent: ResentRequest) {
        if self.has_final_reports(&resent) || self.in_doubt.is_full() {
            self.resolve_in_doubt(sender, &resent);
        } else {
            sender.effects.extend(self.iterate_partitions(resent.partition).map(Effect::Attach));
            self.in_doubt.add_waiting(resent, sender.output.now);
        }
    }

    /// Answers one batch of the requests in doubt whose partitions are replayed.
    pub fn resolve_waiting_requests(&mut self, sender: &mut Sender) {
        let is_resolvable = |partition| is_replayed(&self.partitions, partition);
        for request in self.in_doubt.take_waiting(sender.output.now, is_resolvable) {
            self.resolve_in_doubt(sender, &request);
        }
    }

    fn has_final_reports(&self, resent: &ResentRequest) -> bool {
        !resent.may_be_in_flight && self.is_replayed(resent.partition)
    }

    fn get_last_report(&self, partition: PartitionId) -> ReportId {
        let index = usize::from(partition.0);
        let number = self.partitions[index].highest_number.max(self.report_numbers[index]);
        ReportId { partition, number }
    }

    /// Returns the skipped reports of `partition` that can include that of the original. Its number
    /// counts too, because an engine may send a wrong `OrigSendingTime`.
    fn find_skipped_range(
        &self,
        resent: &ResentRequest,
        partition: PartitionId,
    ) -> Option<RangeInclusive<u64>> {
        let is_covered = resent.label.message_number <= self.expired_request_number;
        let time = if is_covered { Timestamp(0) } else { resent.original_time };
        self.checkpoint.skipped_reports.find_range(self.get_last_report(partition), time)
    }

    /// Returns whether the original has no report besides the replayed ones with its number.
    fn can_refuse(&self, resent: &ResentRequest) -> bool {
        let may_be_replayed = match resent.label.message_number < self.logon.number {
            true if self.summaries.has_replayed_parts(&resent.label) => resent.rejection.is_some(),
            true => self.in_doubt.may_have_replayed(&resent.label),
            // The ids of the replay are not kept for the whole connection.
            false => convert_to_microseconds(resent.original_time) <= self.replayed_request_time,
        };
        let may_be_skipped = (self.iterate_partitions(resent.partition))
            .any(|partition| self.find_skipped_range(resent, partition).is_some());
        self.has_final_reports(resent)
            && !(resent.may_be_omitted || may_be_replayed || may_be_skipped)
    }

    fn resolve_in_doubt(&mut self, sender: &mut Sender, resent: &ResentRequest) {
        let (request, outcome) = (&resent.label, self.in_doubt.find_outcome(&resent.label));
        let create_effect = |recorded| Effect::ResolveResend {
            request: recorded,
            has_succeeded: outcome == Some(true),
            is_duplicate: self.in_doubt.is_duplicate(request, &recorded),
            recreation_count: self.in_doubt.count_recreations(resent, &recorded),
        };
        sender.effects.extend(resent.recorded.map(create_effect));
        let (number, is_resend) =
            (request.message_number, request.message_number < self.logon.number);
        match (outcome, self.can_refuse(resent)) {
            (Some(_), _) => {}
            (None, true) if let Some(frame) = &resent.rejection => {
                self.send_prepared_response(sender, &parse_stored_frame(frame), is_resend)
            }
            (None, true) if has_summary(request.kind) => {
                self.send_summary(sender, request, is_resend)
            }
            (None, true) => {
                self.refuse_request(sender, request, (RefuseReason::DeadlineExpired, 0), is_resend)
            }
            (None, false) => {
                if !is_resend {
                    let copy = RequestBounds { number, sending_time: 0 };
                    self.checkpoint.omitted_requests.raise_to(copy);
                }
                self.summaries.discard_replayed_parts(request);
                let text = self.describe_dropped_copy(resent);
                self.send_after_reports(sender, (BUSINESS_MESSAGE_REJECT, is_resend), |writer| {
                    write_business_reject(writer, request, 0, text);
                });
            }
        }
    }

    fn describe_dropped_copy(&self, resent: &ResentRequest) -> String {
        let prefix = "CopyDropped: this copy had no effect";
        let Some(partition) = resent.partition.filter(|_| self.has_final_reports(resent)) else {
            return format!("{prefix}, and the outcome of the original is not known");
        };
        let last_report = self.get_last_report(partition);
        let skipped = self
            .find_skipped_range(resent, partition)
            .map(|numbers| format!("; skipped={}-{}", numbers.start(), numbers.end()));
        format!(
            "{prefix}, and neither had the original unless a report up to last_report says so; \
             partition={partition}; last_report={}{}",
            last_report.number,
            skipped.unwrap_or_default()
        )
    }
}
