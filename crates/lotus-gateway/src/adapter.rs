//! Connects a [`Member`] to a front end that has its own encoding and text order ids.

use super::fix::PendingLabels;
use super::member::Member;
use lotus_frames::DeclineReason;
use lotus_ledger::CheckpointReply;
use lotus_protocol::ServerMessage;
use lotus_runtime::Time;
use lotus_types::{
    Action, EncodedRequestLabel, Fork, LabeledReport, LastLabeledRequest, OrderId, PartitionId,
    Report, ReportLabels, Request, RequestId, RequestLabel, StatedName, Symbol,
};
use std::collections::{BTreeMap, VecDeque};

pub(super) enum MemberEvent {
    Report(LabeledReport),
    Declined {
        label: RequestLabel,
        reason: DeclineReason,
        retry_after_us: u32,
    },
    /// Holds the number of the last report.
    ReplayComplete(PartitionId, u64),
    /// Holds the number of the last report that is no longer retained, and any bound on their requests.
    ReportsExpired(PartitionId, u64, Option<LastLabeledRequest>),
    Forked(PartitionId, Fork),
    /// The stored position is in a lost generation, so the reports continue after this number.
    GenerationLost(PartitionId, u64),
    Checkpoint(PartitionId, CheckpointReply),
}

#[derive(Default)]
pub(super) struct Adapter {
    /// The front end takes all events before the session's process yields. Most come alone.
    first_event: Option<MemberEvent>,
    later_events: VecDeque<MemberEvent>,
    labels: PendingLabels,
    /// The long names of those requests that no instrument had at their arrival.
    pub names: BTreeMap<RequestId, Vec<StatedName>>,
    /// Applies to every part of the latest request in all partitions.
    throttle_delay: Option<std::time::Duration>,
    /// Expires at the front end's next deadline.
    pub idle_timer: Option<lotus_access::IdleTimer>,
    /// The forks before the stored positions, until each partition has attached.
    pub forks: BTreeMap<PartitionId, Vec<Fork>>,
}

impl Adapter {
    #[inline]
    pub fn push_event(&mut self, event: MemberEvent) {
        match self.first_event.is_none() && self.later_events.is_empty() {
            true => self.first_event = Some(event),
            false => self.later_events.push_back(event),
        }
    }

    pub fn into_labels(self) -> impl ExactSizeIterator {
        self.labels.into_boxes()
    }

    pub fn get_label(&self, request_id: RequestId) -> Option<&EncodedRequestLabel> {
        self.labels.get(request_id)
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
                return self.push_event(MemberEvent::ReplayComplete(partition, last_report_number));
            }
            ServerMessage::GenerationStarted { partition, fork } => {
                return self.push_event(MemberEvent::Forked(partition, fork));
            }
            _ => return,
        };
        if let Some(label) = self.labels.get(request_id).map(EncodedRequestLabel::decode) {
            self.remove_label(request_id);
            self.push_event(MemberEvent::Declined { label, reason, retry_after_us });
        }
    }

    /// Ends a request whose report has been delivered. A replayed report can have the same id.
    pub fn remove_label(&mut self, request_id: RequestId) {
        self.labels.remove(request_id);
        if !self.names.is_empty() {
            self.names.remove(&request_id);
        }
    }
}

impl Member {
    #[inline]
    pub fn send_report(&mut self, report: Report, labels: Option<Box<ReportLabels>>) {
        match &mut self.adapter {
            None => self.send(&ServerMessage::Report(report)),
            Some(adapter) => {
                adapter.push_event(MemberEvent::Report(LabeledReport { report, labels }))
            }
        }
    }

    pub fn handle_checkpoint(&mut self, partition: PartitionId, reply: CheckpointReply) {
        if let Some(adapter) = self.adapter.as_mut().filter(|_| reply.token == self.login.token) {
            adapter.push_event(MemberEvent::Checkpoint(partition, reply));
        }
    }

    #[inline]
    pub fn take_event(&mut self) -> Option<MemberEvent> {
        let adapter = self.adapter.as_mut()?;
        match adapter.first_event {
            Some(_) => adapter.first_event.take(),
            None => adapter.later_events.pop_front(),
        }
    }

    pub fn get_unused_id(&self, min_request_id: RequestId) -> RequestId {
        min_request_id.max(RequestId(self.last_request_id.0.saturating_add(1)))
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
        self.prefetch_partition(partition);
        let request_id = self.get_unused_id(min_request_id);
        let (request, now) = (Request { request_id, symbol, action }, self.get_time());
        let adapter = self.adapter.get_or_insert_default();
        adapter.labels.insert(request_id, (&label).into());
        if label.kind.covers_all_partitions() {
            if partition == PartitionId(0) {
                let throttle = self.throttle.as_ref();
                adapter.throttle_delay =
                    throttle.and_then(|throttle| throttle.find_wildcard_delay(&action, now));
            }
            if let Some(delay) = adapter.throttle_delay {
                return self.decline(&request, DeclineReason::Throttled(delay));
            }
        }
        self.handle_request(&request, arrival_time, expiry);
        if let Some(aliases) = self.aliases.as_mut().filter(|_| action.changes_order_id()) {
            let native_id = OrderId::parse_native_id(&label.original_client_order_id);
            aliases.set_native_id(&request, native_id);
        }
    }

    /// Records a request that the front end has refused. Its id follows those of the requests that
    /// are resent after a `Logon`, which are their message numbers.
    pub fn record_refusal(&mut self, symbol: Symbol, action: Action, native_id: Option<OrderId>) {
        self.last_request_id =
            RequestId(self.last_request_id.0.max(u32::MAX.into()).saturating_add(1));
        let request = Request { request_id: self.last_request_id, symbol, action };
        if action.changes_order_id() {
            let aliases = self.get_aliases();
            aliases.record_replace(&request);
            aliases.set_native_id(&request, native_id);
            aliases.handle_outcome(&request);
        }
    }

    /// Returns the `message_number` of the oldest request in flight.
    pub fn find_oldest_message_number(&self) -> Option<u32> {
        self.adapter.as_ref()?.labels.find_oldest_message_number()
    }
}
