//! A sink that keeps the output of one entry, and what later commands and invariants need.

use lotus_ledger::{AttachReply, OutputSink, RequestCommand, RoutedReport};
use lotus_types::*;
use std::time::Duration;

/// The output that the two ledgers must agree on.
#[derive(Default)]
pub struct Output {
    pub reports: Vec<RoutedReport>,
    pub feed_messages: Vec<FeedMessage>,
    pub applied_requests: Vec<(SessionId, RequestId)>,
    /// The requests that had no effect, each with the cause.
    pub declines: Vec<(SessionId, RequestId, &'static str)>,
    /// The sessions whose firms the live sink charges.
    pub charged_sessions: Vec<SessionId>,
    /// The encoding of all other output.
    pub other_bytes: Vec<u8>,
}

impl Output {
    fn add_decline(&mut self, command: &RequestCommand, cause: &'static str) {
        self.declines.push((command.session, command.request_id, cause));
    }

    /// Returns bytes that are equal for equal output.
    pub fn encode_all(&self) -> Vec<u8> {
        let mut bytes = self.other_bytes.clone();
        append_encoded(&mut bytes, &(&self.feed_messages, &self.declines));
        for routed in &self.reports {
            let position = (routed.session, routed.gateway, routed.stream_number, routed.position);
            append_encoded(&mut bytes, &(position, routed.report, &routed.labels));
        }
        bytes
    }

    pub fn describe_all(&self) -> String {
        let reports = self.reports.iter().map(|it| {
            format!(
                "    {} {:?} {:?}\n",
                it.session,
                it.report.kind,
                it.decode_labels().map(|it| it.get_names())
            )
        });
        let events =
            self.feed_messages.iter().map(|it| format!("    {} {:?}\n", it.sequence, it.event));
        format!(
            "    {:?}\n{}",
            self.declines,
            String::from_iter(reports.take(12).chain(events.take(12)))
        )
    }
}

impl OutputSink for Output {
    fn handle_request(&mut self, request: &AppliedRequest) {
        self.charged_sessions.push(request.session);
        self.applied_requests.push((request.session, request.request.request_id));
        append_encoded(&mut self.other_bytes, &(request.request.request_id, request.outcome));
    }

    fn handle_throttle(&mut self, _: GatewayId, command: &RequestCommand, debt: Duration) {
        self.add_decline(command, "throttle");
        append_encoded(&mut self.other_bytes, &debt.as_nanos());
    }

    fn handle_overload(&mut self, _: GatewayId, command: &RequestCommand) {
        self.charged_sessions.push(command.session);
        self.add_decline(command, "overload");
    }

    fn handle_used_request_id(&mut self, _: GatewayId, command: &RequestCommand) {
        self.charged_sessions.push(command.session);
        self.add_decline(command, "used request id");
    }

    fn handle_conflict(&mut self, _: GatewayId, command: &RequestCommand) {
        self.add_decline(command, "conflict");
    }

    fn handle_credit_refusal(&mut self, _: GatewayId, command: &RequestCommand) {
        self.add_decline(command, "credit");
    }

    fn handle_control(&mut self, _: Timestamp, symbol: Symbol, control: BookControl) {
        self.other_bytes.extend(format!("{symbol} {control:?}").bytes());
    }

    fn handle_protection(&mut self, _: Timestamp, event: ProtectionEvent) {
        self.other_bytes.extend(format!("{event:?}").bytes());
    }

    fn handle_day_end(&mut self, boundary: &DayBoundary) {
        append_encoded(&mut self.other_bytes, boundary);
    }

    fn handle_attach(&mut self, _: GatewayId, reply: AttachReply) {
        append_encoded(&mut self.other_bytes, &reply);
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        self.reports.push(routed.clone());
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed_messages.push(*message);
    }
}
