//! The last response to a mass status, or to a mass cancel in all instruments. The gateway writes
//! it from the partitions' outcomes, and it must follow the reports that it ends.

use super::Sender;
use super::application::{Application, Delivery};
use super::in_doubt::{RequestKey, get_request_key};
use super::resend::{copy_body, parse_stored_frame};
use super::responses::{Response, ResponseId};
use crate::message_type::{EXECUTION_REPORT, ORDER_MASS_CANCEL_REPORT};
use crate::{ReportId, Writer, tag};
use lotus_types::{
    RefuseReason, RejectReason, Report, ReportKind, ReportLabels, RequestKind, RequestLabel,
    Symbol, Timestamp,
};
use std::collections::{BTreeMap, VecDeque};

/// The held summaries that one activation sends.
const BATCH_LENGTH: usize = 32;

/// The partitions' outcomes of one request.
#[derive(Debug, Default)]
struct Progress {
    outcome_count: usize,
    canceled_count: u64,
    refusal: Option<(RefuseReason, u32)>,
    /// The latest timestamp of its reports, which every connection finds again.
    report_time: Timestamp,
    /// The first report of each partition that has sent one, in order of partition.
    first_reports: Vec<ReportId>,
}

#[derive(Debug, Default)]
pub(super) struct Summaries {
    /// The requests that some partition has not answered, and whether each is from an earlier
    /// connection.
    incomplete: BTreeMap<(RequestKey, bool), Progress>,
    /// The frames that wait for the end of a rewind, each with its `PossResend`.
    held: VecDeque<(Box<[u8]>, bool)>,
}

impl Summaries {
    pub fn has_held_frames(&self) -> bool {
        !self.held.is_empty()
    }

    /// Holds the stored response `frame` if it is a summary, and returns whether it is.
    pub fn try_hold_frame(&mut self, frame: &[u8]) -> bool {
        let message = parse_stored_frame(frame);
        let is_summary = message.get_type() == ORDER_MASS_CANCEL_REPORT
            || message.get_flag(tag::LAST_RPT_REQUESTED) == Ok(true);
        self.held.extend(is_summary.then(|| (frame.into(), true)));
        is_summary
    }

    /// Lowers `report_numbers` to the start of this connection's incomplete requests, so that the
    /// next connection repeats all of a list or none of it.
    pub fn limit_position(&self, report_numbers: &mut [u64]) {
        let current = self.incomplete.iter().filter(|((_, is_resend), _)| !is_resend);
        for report in current.flat_map(|(_, progress)| &progress.first_reports) {
            report.exclude_from(report_numbers);
        }
    }
}

/// Returns whether the gateway writes the request's last response.
pub(super) fn has_summary(kind: RequestKind) -> bool {
    kind == RequestKind::CancelAll || kind.is_mass_status()
}

fn count_parts(kind: RequestKind, partition_count: usize) -> usize {
    if kind.covers_all_partitions() { partition_count } else { 1 }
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
        let key = (get_request_key(request), is_resend);
        let Progress { report_time, first_reports, .. } =
            self.summaries.incomplete.entry(key).or_default();
        *report_time = report.timestamp.max(*report_time);
        if let Err(index) = first_reports.binary_search_by_key(&id.partition, |id| id.partition) {
            first_reports.insert(index, id);
        }
        let outcome = match report.kind {
            kind if kind.get_request_id().is_none() => return,
            ReportKind::OrderStatus { .. }
            | ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. } => Ok(0),
            ReportKind::MassCanceled { canceled_count, .. } => Ok(canceled_count),
            _ => Err((RefuseReason::Unavailable, 0)),
        };
        self.collect_outcome(sender, request, outcome, is_resend);
    }

    /// Adds one partition's outcome, and answers the request after the last.
    pub fn collect_outcome(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        outcome: Result<u64, (RefuseReason, u32)>,
        is_resend: bool,
    ) {
        let key = (get_request_key(request), is_resend);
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
        let progress = self.summaries.incomplete.remove(&(get_request_key(request), is_resend));
        let Progress { outcome_count, canceled_count, refusal, report_time: time, .. } =
            progress.unwrap_or_default();
        let is_interrupted = outcome_count < count_parts(request.kind, self.partitions.len());
        let refusal = refusal.or(is_interrupted.then_some((RefuseReason::DeadlineExpired, 0)));
        self.in_doubt.record_outcome(request, refusal.is_none(), 0);
        if let (Some(refusal), 0) = (refusal, canceled_count) {
            return self.refuse_request(sender, request, refusal, is_resend);
        }
        let id = ResponseId::Request(time.0 / 1000, request.message_number, self.logon.session);
        let (symbol, labels) = (Symbol([0; 8]), &ReportLabels::default());
        let (response, is_list) =
            (Response { id, symbol, time, labels }, request.kind.is_mass_status());
        let message_type = if is_list { EXECUTION_REPORT } else { ORDER_MASS_CANCEL_REPORT };
        let write_body = |writer: &mut Writer| {
            if is_list {
                return response.write_mass_status_end(writer, request);
            }
            response.write_mass_cancel_report(writer, request, canceled_count, refusal.is_none());
            if let Some((reason, _)) = refusal {
                writer
                    .put_explanation(format_args!("{reason:?}: orders may remain; send it again"));
            }
        };
        if request.kind.covers_all_partitions() && self.is_rewinding() {
            let mut writer = Writer::default();
            write_body(writer.start_message(message_type).put_time(tag::SENDING_TIME, time));
            return self.summaries.held.push_back((writer.finish_message().into(), is_resend));
        }
        let delivery = Delivery { is_report: false, is_resend };
        self.send_response(sender, (message_type, delivery), write_body);
    }

    /// Sends one batch of the held summaries, if they are due. Returns whether more are due.
    pub fn release_summaries(&mut self, sender: &mut Sender) -> bool {
        if !self.summaries.has_held_frames() || self.is_rewinding() {
            return false;
        }
        for _ in 0..BATCH_LENGTH {
            let Some((frame, is_resend)) = self.summaries.held.pop_front() else { break };
            let message = parse_stored_frame(&frame);
            let header = (message.get_type(), Delivery { is_report: false, is_resend });
            self.send_response(sender, header, |writer| copy_body(&message, writer));
        }
        self.summaries.has_held_frames()
    }
}
