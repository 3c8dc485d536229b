//! The last response to a mass status, a quote cancel, a mass quote in several partitions, or a mass
//! cancel in all instruments. The gateway writes it from the partitions' outcomes, and it must follow
//! the reports that it ends.

use super::Sender;
use super::application::{Application, Delivery};
use super::in_doubt::{RequestKey, get_request_key};
use super::quotes::{REJECTED, get_success_status};
use super::responses::{Response, ResponseId, write_business_reject};
use crate::message_type::{
    BUSINESS_MESSAGE_REJECT, EXECUTION_REPORT, MASS_QUOTE_ACKNOWLEDGEMENT, ORDER_MASS_CANCEL_REPORT,
};
use crate::{ReportId, Writer};
use lotus_types::{
    RefuseReason, RejectReason, Report, ReportKind, ReportLabels, RequestKind, RequestLabel,
    Timestamp,
};
use std::collections::BTreeMap;

/// With this many held responses, a rewind sends `NotRepeated` at once, after each partition's part.
const MAX_HELD_COUNT: usize = 4096;

/// The partitions' outcomes of one request.
#[derive(Debug, Default)]
struct Progress {
    /// `None` until the first report.
    request: Option<RequestLabel>,
    outcome_count: usize,
    listed_count: u64,
    /// For a mass quote, its applied entries.
    canceled_count: u64,
    refusal: Option<(RefuseReason, u32)>,
    /// The latest timestamp of its reports, which every connection finds again.
    report_time: Timestamp,
    /// The first report of each part that a confirmed position must precede, in order of partition.
    first_reports: Vec<ReportId>,
}

#[derive(Debug, Default)]
pub(super) struct Summaries {
    /// The requests that some partition has not answered. Those of earlier connections have `true`.
    incomplete: BTreeMap<(bool, RequestKey), Progress>,
}

impl Summaries {
    /// Lowers `report_numbers`, so that the next connection repeats all of a list or none of it.
    pub fn limit_position(&self, report_numbers: &mut [u64]) {
        for report in self.incomplete.values().flat_map(|progress| &progress.first_reports) {
            report.exclude_from(report_numbers);
        }
    }

    pub fn has_replayed_parts(&self, request: &RequestLabel) -> bool {
        self.incomplete.contains_key(&(true, get_request_key(request)))
    }

    pub fn discard_replayed_parts(&mut self, request: &RequestLabel) {
        self.incomplete.remove(&(true, get_request_key(request)));
    }
}

/// Returns whether the gateway writes the request's last response.
pub(super) fn has_summary(kind: RequestKind) -> bool {
    // This outcome is a report, so that a rewind keeps it before the fills of its quotes.
    kind != RequestKind::MassQuote(1)
        && (kind == RequestKind::CancelAll || kind.is_mass_status() || kind.changes_quotes())
}

/// Returns the number of canceled orders or the refusal, if `kind` is a partition's last report.
fn find_outcome(kind: ReportKind) -> Option<Result<u64, (RefuseReason, u32)>> {
    kind.get_request_id().map(|_| match kind {
        ReportKind::OrderStatus { .. }
        | ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. } => Ok(0),
        ReportKind::MassCanceled { canceled_count, .. } => Ok(canceled_count),
        ReportKind::MassQuoteApplied { entry_count, .. } => Ok(entry_count.into()),
        _ => Err((RefuseReason::Unavailable, 0)),
    })
}

fn count_parts(kind: RequestKind, partition_count: usize) -> usize {
    match kind {
        RequestKind::MassQuote(part_count) => part_count.into(),
        _ if kind.covers_all_partitions() => partition_count,
        _ => 1,
    }
}

impl Application {
    /// Adds a report of `request`. A rewind must not add it again.
    pub fn collect_report(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        (id, report): (ReportId, &Report),
        is_resend: bool,
    ) {
        let key = (is_resend, get_request_key(request));
        let progress = self.summaries.incomplete.entry(key).or_default();
        progress.request = Some(*request);
        progress.report_time = report.timestamp.max(progress.report_time);
        progress.listed_count += u64::from(matches!(report.kind, ReportKind::OrderStatus { .. }));
        let (first_reports, outcome) = (&mut progress.first_reports, find_outcome(report.kind));
        if is_resend && outcome.is_some() {
            // The other parts of an earlier connection's request may not exist.
            first_reports.retain(|first| first.partition != id.partition);
        } else if let Err(index) =
            first_reports.binary_search_by_key(&id.partition, |id| id.partition)
        {
            first_reports.insert(index, id);
        }
        if let Some(outcome) = outcome {
            self.collect_outcome(sender, request, outcome, is_resend);
        }
    }

    /// Ends a request whose `report` a rewind repeats, unless its own last response will follow.
    pub fn handle_rewound_report(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        report: &Report,
    ) {
        let is_incomplete = |is_resend| {
            self.summaries.incomplete.contains_key(&(is_resend, get_request_key(request)))
        };
        if find_outcome(report.kind).is_some()
            && !self.held_responses.has_response(request)
            && !(is_incomplete(false) || is_incomplete(true))
        {
            self.announce_missing_summary(sender, request);
        }
    }

    /// Ends one replayed request that lacks a part and that the member has not resent. Returns
    /// whether there was one.
    pub fn end_abandoned_request(&mut self, sender: &mut Sender) -> bool {
        let is_due = matches!(self.summaries.incomplete.last_key_value(), Some(((true, _), _)))
            && sender.link.get_next_inbound() > self.logon.number
            && !sender.link.has_ready_message()
            && self.is_caught_up();
        if is_due
            && let Some((_, Progress { request: Some(request), .. })) =
                self.summaries.incomplete.pop_last()
        {
            self.confirmation.count_message();
            self.announce_missing_summary(sender, &request);
        }
        is_due
    }

    /// Refusals of parts are not journaled, so the reports do not determine the summary.
    fn announce_missing_summary(&mut self, sender: &mut Sender, request: &RequestLabel) {
        let write_body = |writer: &mut Writer| {
            let text = "NotRepeated: the last response to this request cannot be repeated; \
                        if you lack it, request a mass status";
            write_business_reject(writer, request, 0, text);
        };
        if self.held_responses.len() < MAX_HELD_COUNT {
            self.send_after_reports(sender, (BUSINESS_MESSAGE_REJECT, true), write_body);
        } else {
            let delivery = Delivery { is_report: false, is_resend: true };
            self.send_response(sender, (BUSINESS_MESSAGE_REJECT, delivery), write_body);
        }
    }

    /// Adds one partition's outcome, and answers the request after the last.
    pub fn collect_outcome(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        outcome: Result<u64, (RefuseReason, u32)>,
        is_resend: bool,
    ) {
        let key = (is_resend, get_request_key(request));
        let progress = self.summaries.incomplete.entry(key).or_default();
        progress.outcome_count += 1;
        progress.canceled_count += outcome.unwrap_or(0);
        progress.refusal = progress.refusal.or(outcome.err());
        if progress.outcome_count == count_parts(request.kind, self.partitions.len()) {
            self.send_summary(sender, request, is_resend);
        }
    }

    /// Sends the summary of a request, once it can have no further effect.
    pub fn send_summary(&mut self, sender: &mut Sender, request: &RequestLabel, is_resend: bool) {
        let progress = self.summaries.incomplete.remove(&(is_resend, get_request_key(request)));
        let Progress {
            outcome_count,
            listed_count,
            canceled_count,
            refusal,
            report_time: time,
            ..
        } = progress.unwrap_or_default();
        let is_interrupted = outcome_count < count_parts(request.kind, self.partitions.len());
        let refusal = refusal.or(is_interrupted.then_some((RefuseReason::DeadlineExpired, 0)));
        self.in_doubt.record_outcome(request, refusal.is_none(), 0);
        if let (Some(refusal), 0) = (refusal, canceled_count) {
            return self.refuse_request(sender, request, refusal, is_resend);
        }
        let id = ResponseId::Request(time.0 / 1000, request.message_number, self.logon.session);
        let labels = ReportLabels::default();
        let response = Response::without_report(id, time, &labels);
        if request.kind.is_mass_status() {
            return self.send_after_reports(sender, (EXECUTION_REPORT, is_resend), |writer| {
                response.write_mass_status_end(writer, request, listed_count);
            });
        }
        if request.kind.changes_quotes() {
            let header = (MASS_QUOTE_ACKNOWLEDGEMENT, is_resend);
            return self.send_after_reports(sender, header, |writer| match refusal {
                None => {
                    response.write_quote_status(writer, request, get_success_status(request.kind))
                }
                Some((reason, _)) => {
                    response.write_quote_status(writer, request, REJECTED);
                    let text =
                        format_args!("{reason:?}: only a part has taken effect; send it again");
                    writer.put_explanation(text);
                }
            });
        }
        self.send_after_reports(sender, (ORDER_MASS_CANCEL_REPORT, is_resend), |writer| {
            response.write_mass_cancel_report(writer, request, canceled_count, refusal.is_none());
            if let Some((reason, _)) = refusal {
                writer
                    .put_explanation(format_args!("{reason:?}: orders may remain; send it again"));
            }
        });
    }
}
