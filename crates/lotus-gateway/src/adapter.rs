//! Connects a [`Member`] to a front end that has its own encoding and text order ids.

use super::member::Member;
use lotus_frames::DeclineReason;
use lotus_ledger::CheckpointReply;
use lotus_protocol::ServerMessage;
use lotus_runtime::Time;
use lotus_types::{
    Action, Fork, LabeledReport, PartitionId, Report, ReportLabels, Request, RequestId,
    RequestLabel, Symbol,
};
use std::collections::{BTreeMap, VecDeque};

pub(super) enum MemberEvent {
    Report(LabeledReport),
    Declined {
        symbol: Symbol,
        label: RequestLabel,
        reason: DeclineReason,
        retry_after_us: u32,
    },
    /// Holds the number of the last report.
    ReplayComplete(PartitionId, u64),
    /// Holds the number of the last report that is no longer retained.
    ReportsExpired(PartitionId, u64),
    Forked(PartitionId, Fork),
    Checkpoint(PartitionId, CheckpointReply),
}

#[derive(Default)]
pub(super) struct Adapter {
    /// The front end takes them all before the session's process yields.
    events: VecDeque<MemberEvent>,
    /// The requests in flight, which the firm's windows bound.
    labels: BTreeMap<RequestId, (Symbol, Box<RequestLabel>)>,
}

impl Adapter {
    pub fn into_labels(self) -> impl ExactSizeIterator {
        self.labels.into_values()
    }

    pub fn get_label(&self, request_id: RequestId) -> Option<&RequestLabel> {
        self.labels.get(&request_id).map(|(_, label)| &**label)
    }

    #[inline(never)]
    pub fn handle_message(&mut self, message: &ServerMessage) {
        let (request_id, reason, retry_after_us) = match *message {
            ServerMessage::Refused { request_id, reason, retry_after_us } => {
                (request_id, DeclineReason::Refused(reason), retry_after_us)
            }
            ServerMessage::Invalid { request_id, reason } => {
                (request_id, DeclineReason::Invalid(reason), 0)
            }
            ServerMessage::ReplayComplete { partition, last_report_number, .. } => {
                return self
                    .events
                    .push_back(MemberEvent::ReplayComplete(partition, last_report_number));
            }
            ServerMessage::ReportsExpired { partition, last_report_number } => {
                return self
                    .events
                    .push_back(MemberEvent::ReportsExpired(partition, last_report_number));
            }
            ServerMessage::GenerationStarted { partition, fork } => {
                return self.events.push_back(MemberEvent::Forked(partition, fork));
            }
            _ => return,
        };
        if let Some((symbol, label)) = self.labels.remove(&request_id) {
            let label = *label;
            self.events.push_back(MemberEvent::Declined { symbol, label, reason, retry_after_us });
        }
    }

    #[inline(never)]
    fn handle_report(&mut self, report: LabeledReport) {
        if let Some(request_id) = report.report.kind.get_request_id() {
            self.labels.remove(&request_id);
        }
        self.events.push_back(MemberEvent::Report(report));
    }
}

impl Member {
    #[inline]
    pub fn send_report(&mut self, report: Report, labels: Option<Box<ReportLabels>>) {
        match &mut self.adapter {
            None if !self.knows_generations
                && matches!(report.kind, lotus_types::ReportKind::TradeBroken(_)) =>
            {
                self.connection.log_unreported_break(self.firm, Some(self.session), &report);
                self.send(&ServerMessage::Report(report).into_version_1())
            }
            None => self.send(&ServerMessage::Report(report)),
            Some(adapter) => adapter.handle_report(LabeledReport { report, labels }),
        }
    }

    pub fn handle_checkpoint(&mut self, partition: PartitionId, reply: CheckpointReply) {
        if let Some(adapter) = self.adapter.as_mut().filter(|_| reply.token == self.login.token) {
            adapter.events.push_back(MemberEvent::Checkpoint(partition, reply));
        }
    }

    pub fn take_event(&mut self) -> Option<MemberEvent> {
        self.adapter.as_mut()?.events.pop_front()
    }

    /// Handles a request under the first unused request id from `min_request_id`.
    pub fn handle_labeled_request(
        &mut self,
        (symbol, action, label): (Symbol, Action, RequestLabel),
        min_request_id: RequestId,
        arrival_time: Time,
        expiry: Time,
    ) {
        let partition = symbol.get_partition(self.gateway.get_partition_count());
        let last_id = self.last_request_id.max(self.get_attachment(partition).highest_request_id);
        let request_id = min_request_id.max(RequestId(last_id.0.saturating_add(1)));
        self.adapter.get_or_insert_default().labels.insert(request_id, (symbol, Box::new(label)));
        self.handle_request(&Request { request_id, symbol, action }, arrival_time, expiry);
    }

    /// Records a request that the front end has refused. It takes no request id of its own:
    /// `last_request_id` orders it before exactly the cancels that arrive later.
    pub fn record_refusal(&mut self, symbol: Symbol, action: Action) {
        let request = Request { request_id: self.last_request_id, symbol, action };
        self.renames.handle_request(&request);
        self.renames.handle_outcome(&request, true);
    }

    /// Returns the `message_number` of the oldest request in flight.
    pub fn find_oldest_message_number(&self) -> Option<u32> {
        let (_, (_, label)) = self.adapter.as_ref()?.labels.first_key_value()?;
        Some(label.message_number)
    }
}
