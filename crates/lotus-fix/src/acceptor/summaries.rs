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
    PartitionId, RefuseReason, RejectReason, Report, ReportKind, ReportLabels, RequestKind,
    RequestLabel, Symbol, Timestamp,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The held summaries that one activation sends.
const BATCH_LENGTH: usize = 32;
/// A rewind rebuilds no further summary while this many lack the outcome of some partition.
const MAX_REWOUND_COUNT: usize = 4096;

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

/// One partition's successful outcome, which a rewind has repeated.
#[derive(Debug)]
struct RewoundOutcome {
    report_number: u64,
    time: Timestamp,
    canceled_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct Summaries {
    /// The requests that some partition has not answered, and whether each is from an earlier
    /// connection.
    incomplete: BTreeMap<(RequestKey, bool), Progress>,
    /// The frames that wait for the end of a rewind, each with its `PossResend`.
    held: VecDeque<(Box<[u8]>, bool)>,
    held_ids: BTreeSet<String>,
    /// The requests of which rewinds have repeated only some outcomes. A key can recur after a reset,
    /// so each also has the first of its consecutive request ids.
    rewound: BTreeMap<(RequestKey, u64), BTreeMap<PartitionId, RewoundOutcome>>,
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
        if is_summary {
            self.hold_frame(frame.into(), true);
        }
        is_summary
    }

    fn hold_frame(&mut self, frame: Box<[u8]>, is_resend: bool) {
        self.held_ids.insert(read_summary_id(&frame));
        self.held.push_back((frame, is_resend));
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

/// Returns the number of canceled orders or the refusal, if `kind` is a partition's last report.
fn find_outcome(kind: ReportKind) -> Option<Result<u64, (RefuseReason, u32)>> {
    kind.get_request_id().map(|_| match kind {
        ReportKind::OrderStatus { .. }
        | ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. } => Ok(0),
        ReportKind::MassCanceled { canceled_count, .. } => Ok(canceled_count),
        _ => Err((RefuseReason::Unavailable, 0)),
    })
}

fn read_summary_id(frame: &[u8]) -> String {
    let message = parse_stored_frame(frame);
    let id =
        message.get_field(tag::SECONDARY_ORDER_ID).or_else(|_| message.get_field(tag::ORDER_ID));
    id.unwrap_or("").to_owned()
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
        if let Some(outcome) = find_outcome(report.kind) {
            self.collect_outcome(sender, request, outcome, is_resend);
        }
    }

    /// Adds a report that a rewind repeats. The summary follows the last one, unless its stored frame
    /// is held: those of earlier connections, and old ones, are not stored.
    pub fn collect_rewound_report(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        (id, report): (ReportId, &Report),
    ) {
        let Some(Ok(canceled_count)) = find_outcome(report.kind) else { return };
        let Some(request_id) = report.kind.get_request_id() else { return };
        let key = (get_request_key(request), request_id.0.wrapping_sub(id.partition.0.into()));
        let rewound = &mut self.summaries.rewound;
        if rewound.len() >= MAX_REWOUND_COUNT && !rewound.contains_key(&key) {
            return;
        }
        let outcomes = rewound.entry(key).or_default();
        let outcome =
            RewoundOutcome { report_number: id.number, time: report.timestamp, canceled_count };
        outcomes.insert(id.partition, outcome);
        // A second rewind can have gone back before an outcome that the first has repeated.
        let is_complete = outcomes.len() == count_parts(request.kind, self.partitions.len())
            && outcomes.iter().all(|(partition, outcome)| {
                outcome.report_number <= self.report_numbers[usize::from(partition.0)]
            });
        if !is_complete {
            return;
        }
        let time = outcomes.values().map(|outcome| outcome.time).fold(report.timestamp, Ord::max);
        let canceled_count = outcomes.values().map(|outcome| outcome.canceled_count).sum();
        rewound.remove(&key);
        let frame = self.create_summary(request, time, canceled_count, None);
        if !self.summaries.held_ids.contains(&read_summary_id(&frame)) {
            self.send_summary_frame(sender, &frame, true);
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
        let frame = self.create_summary(request, time, canceled_count, refusal);
        match request.kind.covers_all_partitions() && self.is_rewinding() {
            true => self.summaries.hold_frame(frame, is_resend),
            false => self.send_summary_frame(sender, &frame, is_resend),
        }
    }

    fn create_summary(
        &self,
        request: &RequestLabel,
        time: Timestamp,
        canceled_count: u64,
        refusal: Option<(RefuseReason, u32)>,
    ) -> Box<[u8]> {
        let id = ResponseId::Request(time.0 / 1000, request.message_number, self.logon.session);
        let (symbol, labels) = (Symbol([0; 8]), &ReportLabels::default());
        let (response, is_list) =
            (Response { id, symbol, time, labels }, request.kind.is_mass_status());
        let message_type = if is_list { EXECUTION_REPORT } else { ORDER_MASS_CANCEL_REPORT };
        let writer = &mut Writer::default();
        writer.start_message(message_type).put_time(tag::SENDING_TIME, time);
        if is_list {
            response.write_mass_status_end(writer, request);
        } else {
            response.write_mass_cancel_report(writer, request, canceled_count, refusal.is_none());
            if let Some((reason, _)) = refusal {
                writer
                    .put_explanation(format_args!("{reason:?}: orders may remain; send it again"));
            }
        }
        writer.finish_message().into()
    }

    fn send_summary_frame(&mut self, sender: &mut Sender, frame: &[u8], is_resend: bool) {
        let message = parse_stored_frame(frame);
        let header = (message.get_type(), Delivery { is_report: false, is_resend });
        self.send_response(sender, header, |writer| copy_body(&message, writer));
    }

    /// Sends one batch of the held summaries, if they are due. Returns whether more are due.
    pub fn release_summaries(&mut self, sender: &mut Sender) -> bool {
        if !self.summaries.has_held_frames() || self.is_rewinding() {
            return false;
        }
        for _ in 0..BATCH_LENGTH {
            let Some((frame, is_resend)) = self.summaries.held.pop_front() else { break };
            self.summaries.held_ids.remove(&read_summary_id(&frame));
            self.send_summary_frame(sender, &frame, is_resend);
        }
        self.summaries.has_held_frames()
    }
}
