//! Passes the venue's reports and refusals to the member.

use super::application::{Application, Delivery, PartitionProgress};
use super::quotes::{PENDING, get_success_status};
use super::request_bounds::{RequestBounds, get_max_sending_time, get_request_time};
use super::resend::parse_stored_frame;
use super::responses::{Response, ResponseId, write_business_reject};
use super::summaries::has_summary;
use super::unlisted_names::SymbolText;
use super::unsupported::convert_to_rejection;
use super::{Acceptor, AcceptorContext, Sender};
use crate::message_type::{
    BUSINESS_MESSAGE_REJECT, EXECUTION_REPORT, MASS_QUOTE_ACKNOWLEDGEMENT, NEWS,
    ORDER_MASS_CANCEL_REPORT, QUOTE_STATUS_REPORT,
};
use crate::{ReportId, Writer, tag};
use lotus_types::{
    Fork, GenerationId, LabeledReport, LastLabeledRequest, PartitionId, RefuseReason, RejectReason,
    ReportKind, ReportLabels, RequestKind, RequestLabel, TargetState,
};
use std::ops::RangeInclusive;

impl Acceptor {
    /// Sends the next report of a partition.
    pub fn handle_report(&mut self, context: &mut AcceptorContext, report: &LabeledReport) {
        let rejection = convert_to_rejection(report);
        let report = rejection.as_ref().unwrap_or(report);
        let partition = report.report.symbol.get_partition(self.get_report_numbers().len() as u16);
        let trade_number = match report.report.kind {
            ReportKind::TradeBroken(execution) => execution.execution_number,
            _ => 0,
        };
        let generations = context.generations.get(&partition);
        let generation_ids = [report.report.number, trade_number]
            .map(|number| generations.map_or(GenerationId::NONE, |list| list.find_id(number)));
        let sender = &mut context.create_sender(&mut self.link);
        self.application.send_report(sender, partition, generation_ids, report);
    }

    /// Tells the member that the replay omits the reports up to `last_report_number`. A resent
    /// request is then not refused if one of them may have answered it. `last_request` bounds those
    /// requests, and without it the clock does.
    pub fn handle_expiry(
        &mut self,
        context: &mut AcceptorContext,
        partition: PartitionId,
        last_report_number: u64,
        last_request: Option<LastLabeledRequest>,
    ) {
        let (application, wall_time) = (&mut self.application, context.output.wall_time);
        let number = last_request.map_or(0, |it| it.message_number.min(application.logon.number));
        application.expired_request_number = number.max(application.expired_request_number);
        let sending_time = last_request.map_or(get_max_sending_time(wall_time), |it| {
            get_request_time(it.request_id, wall_time)
        });
        let numbers = self.get_report_numbers()[usize::from(partition.0)] + 1..=last_report_number;
        self.application.skip_reports(partition, numbers, sending_time);
        let text = format_args!(
            "the reports of partition {partition} up to number {last_report_number} are no longer retained"
        );
        self.announce_gap(context, crate::REPORTS_EXPIRED_HEADLINE, text, GenerationId::NONE);
    }

    /// Tells the member that a restore or a forced recovery may have discarded reports that it has.
    /// Every later connection repeats that until the member has confirmed it.
    pub fn handle_fork(
        &mut self,
        context: &mut AcceptorContext,
        partition: PartitionId,
        fork: Fork,
    ) {
        let Fork { last_number, generation, generation_id } = fork;
        self.application.record_fork(partition, fork);
        let numbers = last_number + 1..=generation;
        let sending_time = get_max_sending_time(context.output.wall_time);
        self.application.skip_reports(partition, numbers, sending_time);
        let text = format_args!(
            "partition {partition} was restored or recovered; its reports numbered above \
             {last_number} and up to {generation} are void"
        );
        self.announce_gap(context, crate::HISTORY_CHANGED_HEADLINE, text, generation_id);
    }

    /// Continues after the report `common_number`, because the generations that follow it in the
    /// stored position are lost. Their numbers can be above the surviving ones.
    pub fn handle_lost_generation(&mut self, partition: PartitionId, common_number: u64) {
        let Application { checkpoint, partitions, report_numbers, confirmation, .. } =
            &mut self.application;
        let index = usize::from(partition.0);
        checkpoint.forks.entry(partition).or_default().retain(|it| it.generation <= common_number);
        for number in [
            &mut checkpoint.confirmed.report_numbers[index],
            &mut checkpoint.start_report_numbers[index],
            &mut partitions[index].highest_number,
            &mut report_numbers[index],
        ] {
            *number = common_number.min(*number);
        }
        confirmation.restart();
    }

    fn announce_gap(
        &mut self,
        context: &mut AcceptorContext,
        headline: &str,
        text: std::fmt::Arguments,
        generation_id: GenerationId,
    ) {
        let sender = &mut context.create_sender(&mut self.link);
        self.application.send_response(sender, (NEWS, Delivery::default()), |writer| {
            writer.put_text(tag::HEADLINE, headline);
            writer.put_value(tag::NO_LINES_OF_TEXT, 1u32).put_explanation(text);
            if generation_id != GenerationId::NONE {
                let data = generation_id.to_string();
                writer
                    .put_value(tag::RAW_DATA_LENGTH, data.len() as u32)
                    .put_text(tag::RAW_DATA, &data);
            }
        });
    }

    /// Refuses a submitted request, which can be retried after the microseconds in `refusal`.
    /// That is the only outcome without a report, so a later connection can repeat it.
    pub fn handle_refusal(
        &mut self,
        context: &mut AcceptorContext,
        label: &RequestLabel,
        refusal: (RefuseReason, u32),
    ) {
        let (application, sender) =
            (&mut self.application, &mut context.create_sender(&mut self.link));
        match label.kind {
            RequestKind::CancelAll
            | RequestKind::ListAll
            | RequestKind::CancelAllQuotes
            | RequestKind::MassQuote(2..) => {
                application.collect_outcome(sender, label, Err(refusal), false);
            }
            _ => application.refuse_request(sender, label, refusal, false),
        }
    }

    /// Rejects a submitted cancel whose `OrigClOrdID` may or may not stand for a live order. The
    /// rejection has no report, and states no order's status.
    pub fn reject_ambiguous_cancel(&mut self, context: &mut AcceptorContext, label: &RequestLabel) {
        let sender = &mut context.create_sender(&mut self.link);
        let header = (BUSINESS_MESSAGE_REJECT, Delivery::default());
        self.application.send_response(sender, header, |writer| {
            let text = "OrigClOrdID (41) is ambiguous because it may be that of a failed replace; \
                        cancel under the ClOrdID of the order's last report";
            write_business_reject(writer, label, 1, text);
        });
    }

    /// Reports that `partition` has attached this connection, and delivered every earlier report.
    pub fn handle_replay_complete(
        &mut self,
        context: &mut AcceptorContext,
        partition: PartitionId,
        last_report_number: u64,
    ) {
        let (application, sender) =
            (&mut self.application, &mut context.create_sender(&mut self.link));
        let Application { partitions, report_numbers, .. } = application;
        let index = usize::from(partition.0);
        partitions[index] =
            PartitionProgress { highest_number: last_report_number, is_replayed: true };
        report_numbers[index] = last_report_number;
        application.detect_replay_end(partition);
        application.resolve_waiting_requests(sender);
    }
}

impl Application {
    /// Stores `fork` in the checkpoint, unless a rewind repeats it.
    fn record_fork(&mut self, partition: PartitionId, fork: Fork) {
        if fork.generation_id == GenerationId::NONE {
            return;
        }
        let forks = self.checkpoint.forks.entry(partition).or_default();
        if forks.last().is_none_or(|last| last.generation < fork.generation) {
            forks.push(fork);
        }
    }

    /// Continues after the reports `numbers`, which no longer exist. `sending_time` bounds their requests.
    fn skip_reports(
        &mut self,
        partition: PartitionId,
        numbers: RangeInclusive<u64>,
        sending_time: u64,
    ) {
        let number = self.logon.number;
        self.confirmation.reported_requests.raise_to(RequestBounds { number, sending_time });
        self.report_numbers[usize::from(partition.0)] = *numbers.end();
        self.checkpoint.skipped_reports.add_range(partition, numbers, sending_time);
        self.confirmation.count_message();
        self.detect_replay_end(partition);
    }

    fn detect_replay_end(&mut self, partition: PartitionId) {
        let index = usize::from(partition.0);
        let PartitionProgress { highest_number, is_replayed } = self.partitions[index];
        if is_replayed
            && self.report_numbers[index] >= highest_number
            && self.restatements.finish_replay(partition)
        {
            self.confirmation.count_message();
        }
    }

    fn send_report(
        &mut self,
        sender: &mut Sender,
        partition: PartitionId,
        [generation_id, trade_generation_id]: [GenerationId; 2],
        LabeledReport { report, labels }: &LabeledReport,
    ) {
        let (symbol, number) = (report.symbol, report.number);
        let progress = &mut self.partitions[usize::from(partition.0)];
        let is_rewound = number <= progress.highest_number;
        let is_resend = is_rewound || !progress.is_replayed;
        progress.highest_number = progress.highest_number.max(number);
        self.report_numbers[usize::from(partition.0)] = number;
        self.confirmation.count_message();
        let report_id = ReportId { partition, number };
        self.report_log.add_report(sender.link.get_next_outbound(), report_id);

        let mut default_labels = None;
        let labels =
            labels.as_deref().unwrap_or_else(|| default_labels.insert(ReportLabels::default()));
        if let (Some(request), Some(request_id)) = (&labels.request, report.kind.get_request_id()) {
            let sending_time = get_request_time(request_id, sender.output.wall_time);
            let precedes_restart = sending_time < self.checkpoint.restart_time;
            let number = if precedes_restart { 0 } else { request.message_number };
            self.confirmation.reported_requests.raise_to(RequestBounds { number, sending_time });
            if is_resend && !is_rewound {
                self.replayed_request_time = sending_time.max(self.replayed_request_time);
                self.in_doubt.record_replayed_request(request);
            }
        }
        let id = match labels.is_format_1 {
            true => ResponseId::Format1Report(report_id),
            false => ResponseId::Report(report_id, self.logon.session, generation_id),
        };
        let own_name = self.unlisted_names.find_name(symbol).filter(|_| symbol.lacks_name());
        let logged_name = labels.replaced_name.as_deref().filter(|_| labels.request.is_some());
        let response = Response {
            id,
            trade_generation_id,
            symbol: logged_name
                .or(own_name.as_deref())
                .map_or(SymbolText::Key(symbol), SymbolText::Name),
            time: report.timestamp,
            labels,
        };
        let delivery = Delivery { is_report: true, is_resend };
        let is_unlisted =
            matches!(report.kind, ReportKind::Rejected { reason: RejectReason::UnknownSymbol, .. });
        let is_summarized = |request: &RequestLabel| has_summary(request.kind) && !is_unlisted;
        if let (Some(request), ReportKind::QuoteRejected { side, reason, .. }) =
            (&labels.request, report.kind)
        {
            self.send_response(sender, (MASS_QUOTE_ACKNOWLEDGEMENT, delivery), |writer| {
                response.write_entry_rejection(writer, request, (side, reason));
            });
        }
        match (&labels.request, report.kind) {
            (Some(request), kind) if is_summarized(request) => {
                if let ReportKind::OrderStatus { .. } = kind {
                    self.send_response(sender, (EXECUTION_REPORT, delivery), |writer| {
                        response.write_execution_report(writer, &kind);
                    });
                } else if let ReportKind::MassQuoteApplied { .. } = kind
                    && request.has_part_acknowledgements()
                {
                    // The summary waits for every part, so it can follow the fills of this one.
                    self.send_response(sender, (MASS_QUOTE_ACKNOWLEDGEMENT, delivery), |writer| {
                        response.write_quote_status(writer, request, PENDING);
                    });
                }
                if is_rewound {
                    self.handle_rewound_report(sender, request, report);
                } else {
                    self.collect_report(sender, request, (report_id, report), is_resend);
                }
            }
            (_, ReportKind::QuoteRejected { .. }) => {}
            (Some(request), ReportKind::MassQuoteApplied { .. }) => {
                self.send_response(sender, (MASS_QUOTE_ACKNOWLEDGEMENT, delivery), |writer| {
                    response.write_quote_status(writer, request, get_success_status(request.kind));
                });
            }
            (Some(request), ReportKind::MassCanceled { canceled_count, .. }) => {
                self.send_response(sender, (ORDER_MASS_CANCEL_REPORT, delivery), |writer| {
                    response.write_mass_cancel_report(writer, request, canceled_count, true);
                });
            }
            (Some(request), ReportKind::Rejected { order_id, reason, .. }) => {
                let may_name_alias = self.has_lost_aliases
                    && request.kind == RequestKind::Cancel
                    && reason == RejectReason::UnknownOrder;
                // A quote has no `Accepted`, so its partition does not record that it has existed.
                let may_name_quote = order_id.is_quote() && !is_unlisted;
                let target = match labels.target {
                    TargetState::NeverEntered if may_name_alias || may_name_quote => {
                        TargetState::Unknown
                    }
                    target => target,
                };
                let response = Response { labels: &ReportLabels { target, ..*labels }, ..response };
                self.send_response(
                    sender,
                    (response.get_rejection_type(request.kind), delivery),
                    |writer| {
                        response.write_rejection(writer, request, reason);
                    },
                );
            }
            // A wildcard is no `Symbol`, and only a native request names it.
            (_, ReportKind::QuoteProtectionState { .. })
                if symbol.get_wildcard_partition().is_some() => {}
            (_, ReportKind::QuoteProtectionState { trigger_id, limits, .. }) => {
                self.send_response(sender, (QUOTE_STATUS_REPORT, delivery), |writer| {
                    response.write_protection_state(writer, trigger_id, limits);
                });
            }
            // These answer a request in the native protocol.
            (
                None,
                ReportKind::MassCanceled { .. }
                | ReportKind::KillSwitchState { .. }
                | ReportKind::RiskState { .. }
                | ReportKind::MassQuoteApplied { .. }
                | ReportKind::Rejected { .. },
            ) => {}
            (_, kind) => self.send_response(sender, (EXECUTION_REPORT, delivery), |writer| {
                response.write_execution_report(writer, &kind);
            }),
        }
        if !is_resend {
            return;
        } else if !is_rewound {
            self.in_doubt.record_id_changes(partition, report, labels.request.as_ref());
        }
        if let Some(request) = labels.request.as_ref().filter(|label| !is_summarized(label)) {
            let has_succeeded = !matches!(report.kind, ReportKind::Rejected { .. });
            self.in_doubt.record_outcome(request, has_succeeded, number);
        }
        if self.restatements.record_report(partition, report, labels) {
            let frame = Writer::create_frame(EXECUTION_REPORT, |writer| {
                response.write_execution_report(writer, &report.kind);
            });
            self.send_restatement(sender, &parse_stored_frame(&frame), report_id);
        }
        self.detect_replay_end(partition);
    }

    pub fn refuse_request(
        &mut self,
        sender: &mut Sender,
        request: &RequestLabel,
        (reason, retry_after_us): (RefuseReason, u32),
        is_resend: bool,
    ) {
        let header = (BUSINESS_MESSAGE_REJECT, Delivery { is_report: false, is_resend });
        self.send_response(sender, header, |writer| {
            let text = format_args!("{reason:?}: {reason}; retry_after_us={retry_after_us}");
            write_business_reject(writer, request, 4, text);
        });
    }
}
