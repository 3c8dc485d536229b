//! A connection's attachment to one partition, and the in-order delivery of its reports.
//!
//! One rule covers logins, failovers and slow clients: a report is delivered only if it is the next
//! one, and any gap is filled by asking the leader. Nothing is declared void while there is a gap,
//! in which its acknowledgement could be. Orders wait until it is filled, and cancels do not.
//!
//! The first requests follow their attach without waiting for its reply. The reply tells which reports
//! precede this connection, also when the attach had to be repeated.

use super::adapter::MemberEvent;
use super::member::Member;
use super::report_cursor::ReportCursor;
use super::request_queue::RequestQueue;
use super::route::Stream;
use lotus_access::Logout;
use lotus_frames::{REPLAY_CHUNK_LENGTH, REPLAY_TIME_PER_REPORT, Upstream};
use lotus_ledger::{AttachError, Attached};
use lotus_protocol::{LogoutReason, PartitionPosition, ReportFrame, ServerMessage};
use lotus_types::{
    Fork, LabeledReport, PartitionId, RejectReason, Report, ReportKind, charge_reductions,
};
use std::time::Duration;

/// Above this much unread output, reports are not queued but replayed when the client has read it.
const REPORT_OUTPUT_LIMIT: usize = 1 << 20;
const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How far a session's replays may run ahead of that rate.
const REPLAY_BURST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Attachment {
    pub cursor: ReportCursor,
    pub queue: RequestQueue,
    /// Whether the client waits for this partition's `ReplayComplete`.
    pub is_urgent: bool,
    /// Whether the client needs no report that precedes this connection.
    skips_replay: bool,
    /// Whether `ReplayComplete` was sent.
    is_announced: bool,
    /// Whether an attach is needed sooner than the background batches bring it.
    is_required: bool,
    /// Whether the partition is among the member's active ones.
    pub is_active: bool,
    /// Whether the client has sent a request for this partition.
    pub has_requests: bool,
    /// The route's generation, as long as `cursor.known` includes every report that a fence has brought.
    route_generation: Option<u32>,
    /// The nonce of the last stream on which this connection sent an attach of its own, if `has_sent_attach`.
    attach_nonce: u64,
    has_sent_attach: bool,
}

const _: () =
    assert!(size_of::<Attachment>() <= 192, "each request and report prefetches all of it");

impl Attachment {
    /// Makes the next stream start with an attach.
    pub fn require_again(&mut self) {
        self.route_generation = None;
    }

    /// Returns whether a request can be forwarded on `stream` at once.
    #[inline]
    pub fn is_ready(&self, stream: Stream) -> bool {
        self.queue.settled_nonce == Some(stream.nonce) && !self.cursor.has_gap()
    }

    /// Returns whether an attach has succeeded.
    pub fn is_confirmed(&self) -> bool {
        self.cursor.initial_number.is_some()
    }

    pub fn has_work(&self) -> bool {
        self.is_required || !self.queue.in_flight.is_empty() || self.cursor.has_gap()
    }
}

fn lacks_listed_name(report: &Report) -> bool {
    report.symbol.lacks_name()
        && !matches!(report.kind, ReportKind::Rejected { reason: RejectReason::UnknownSymbol, .. })
}

/// Explains why `partition` has refused a login that claimed `report_number`.
pub(super) fn explain_refusal(
    error: AttachError,
    partition: PartitionId,
    report_number: u64,
) -> Logout {
    let (reason, text) = match error {
        AttachError::Superseded(winner) => {
            return Logout::with_value(LogoutReason::Superseded, winner.epoch);
        }
        AttachError::UnknownReport(last_number) => (
            LogoutReason::InvalidReportNumber,
            format!(
                "last_report_number is {report_number} in partition {partition}, but its last \
                 report is {last_number}"
            ),
        ),
        AttachError::LostReport(last_number) => (
            LogoutReason::InvalidReportNumber,
            format!(
                "partition {partition} was restored or recovered, and the session's reports \
                 after {last_number} are lost; last_report_number is {report_number}"
            ),
        ),
        // The leader's records may be older than this gateway's, so the next login decides.
        AttachError::Revoked => (
            LogoutReason::Move,
            format!("the login was revoked in partition {partition}; log in again"),
        ),
        AttachError::PendingOutcome => {
            (LogoutReason::Move, format!("a request has no outcome yet in partition {partition}"))
        }
        AttachError::OtherFirm => (
            LogoutReason::Revoked,
            format!(
                "the session has traded for another firm or risk group in partition {partition}"
            ),
        ),
    };
    Logout::with_text(reason, text)
}

impl Member {
    /// Makes each partition that is not in `positions` start after its attach.
    pub fn skip_replays(&mut self, positions: &[PartitionPosition]) {
        self.attachments.iter_mut().for_each(|attachment| attachment.skips_replay = true);
        for position in positions {
            self.get_attachment(position.partition).skips_replay = false;
        }
    }

    /// Attaches at once, unless that has happened.
    pub fn require_attachment(&mut self, partition: PartitionId) {
        let attachment = self.get_attachment(partition);
        attachment.is_required = !attachment.is_confirmed();
        self.advance(partition);
    }

    /// Delivers the reports after `report_numbers`, which are indexed by partition, again.
    pub fn rewind_reports(&mut self, report_numbers: &[u64]) {
        for (partition, &number) in (0..).map(PartitionId).zip(report_numbers) {
            let cursor = &mut self.get_attachment(partition).cursor;
            if number < cursor.delivered {
                cursor.rewound_number = cursor.rewound_number.max(cursor.delivered);
                cursor.delivered = number;
                self.advance(partition);
            }
        }
    }

    /// Takes the next step in a partition: attach, fill a gap, or settle the requests in flight.
    pub fn advance(&mut self, partition: PartitionId) {
        if !self.get_attachment(partition).has_work() {
            return;
        }
        self.mark_active(partition);
        let route = self.get_route(partition);
        let (Some(stream), Some(serial)) = (route.get_stream(), self.serial) else {
            // A request in doubt may have to be sent again, and later ones must not overtake it.
            let attachment = self.get_attachment(partition);
            if let Some(stream) = route.get_request_stream()
                && attachment.is_announced
                && attachment.route_generation == Some(route.generation)
                && !attachment.cursor.has_gap()
                && !attachment.queue.in_flight.iter().any(|entry| entry.is_in_doubt(stream))
            {
                self.settle_requests(partition, stream);
            }
            return;
        };
        let attachment = self.get_attachment(partition);
        if !attachment.is_confirmed() && !attachment.has_sent_attach {
            // No request has been sent, so no report can answer one.
            attachment.route_generation = Some(route.generation);
        }
        let is_current = attachment.route_generation == Some(route.generation);
        let (has_gap, replay_nonce) = (attachment.cursor.has_gap(), attachment.cursor.replay_nonce);
        let is_attached = is_current && attachment.is_confirmed();
        let is_attaching = attachment.has_sent_attach && attachment.attach_nonce == stream.nonce;
        if !is_attached && !is_attaching {
            self.send_attach(partition, stream, serial);
        }
        if is_current && !has_gap {
            return self.settle_requests(partition, stream);
        }
        let attachment = self.get_attachment(partition);
        if is_current
            && attachment.cursor.missed_number <= attachment.cursor.observed_number
            && std::mem::replace(&mut attachment.queue.void_check_nonce, stream.nonce)
                != stream.nonce
        {
            attachment.queue.hold_void_cancels(stream);
        }
        self.forward_held_cancels(partition, stream);
        // A replay needs no commit, so its answer would overtake that of the attach and be ignored.
        let is_confirmed = self.get_attachment(partition).is_confirmed();
        if has_gap && is_confirmed && replay_nonce != Some(stream.nonce) {
            self.request_replay(partition, stream);
        }
    }

    #[inline]
    pub fn send_upstream(&self, partition: PartitionId, stream: Stream, item: &Upstream) {
        self.gateway.send_upstream(partition, stream, item);
    }

    fn request_replay(&mut self, partition: PartitionId, stream: Stream) {
        let now = self.get_time();
        let is_output_full = self.connection.socket.get_output_length() > REPORT_OUTPUT_LIMIT / 2;
        let attachment = &self.attachments[usize::from(partition.0)];
        let ReportCursor { observed_number, missed_number, known, .. } = attachment.cursor;
        // Only the missed reports show whether a cancel is void, and which order a cancel of a failed
        // replace removes, so they do not wait for the client.
        let fetches_missed_reports = (missed_number > observed_number
            && attachment.queue.has_cancel_in_doubt(stream))
            || (is_output_full && known > observed_number && self.has_aliases());
        if is_output_full && !fetches_missed_reports {
            return self.request_timer(now + OUTPUT_POLL_INTERVAL);
        }
        if self.next_replay_time > now + REPLAY_BURST {
            return self.request_timer(self.next_replay_time);
        }
        let attachment = self.get_attachment(partition);
        attachment.cursor.replay_nonce = Some(stream.nonce);
        let after_number = if fetches_missed_reports {
            attachment.cursor.observed_number
        } else {
            attachment.cursor.delivered
        };
        let chunk_length =
            attachment.cursor.known.saturating_sub(after_number).min(REPLAY_CHUNK_LENGTH as u64)
                as u32;
        self.next_replay_time =
            self.next_replay_time.max(now) + REPLAY_TIME_PER_REPORT * chunk_length;
        self.send_upstream(
            partition,
            stream,
            &Upstream::Replay { session: self.session, after_number },
        );
    }

    /// Sends `ReplayComplete` once the client has every report that precedes this connection.
    fn announce_replay_complete(&mut self, partition: PartitionId) {
        let attachment = self.get_attachment(partition);
        let is_due = attachment
            .cursor
            .initial_number
            .is_some_and(|number| attachment.cursor.delivered >= number);
        if !is_due || std::mem::replace(&mut attachment.is_announced, true) {
            return;
        }
        let (is_urgent, last_report_number) = (attachment.is_urgent, attachment.cursor.delivered);
        let generations = &self.gateway.generations[usize::from(partition.0)];
        let generation_id = generations.borrow().find_id(last_report_number);
        let message =
            ServerMessage::ReplayComplete { partition, last_report_number, generation_id };
        self.unannounced_count -= 1;
        match is_urgent || self.unannounced_count == 0 {
            true => self.send(&message),
            false => self.defer(&message),
        }
    }

    fn send_attach(&mut self, partition: PartitionId, stream: Stream, serial: u64) {
        let attachment = self.get_attachment(partition);
        (attachment.attach_nonce, attachment.has_sent_attach) = (stream.nonce, true);
        let _ = (self.gateway.attacher)
            .call(|attacher, _| attacher.send_batch(partition, stream, serial..serial + 1));
    }

    /// Asks again for the result of an attach that has taken effect. The commits pace the attempts.
    #[cold]
    fn repeat_attach(&mut self, partition: PartitionId) {
        self.announce_lease();
        self.get_attachment(partition).is_required = true;
        self.mark_active(partition);
        if let Some((stream, serial)) = self.get_route(partition).get_stream().zip(self.serial) {
            self.send_attach(partition, stream, serial);
        }
    }

    /// Handles the partition's decision on the login with `token`.
    pub fn handle_attach(
        &mut self,
        partition: PartitionId,
        token: u64,
        outcome: Result<Attached, AttachError>,
    ) -> Result<(), Logout> {
        if token != self.login.token {
            return Ok(());
        }
        if let Err(AttachError::Superseded(winner)) = outcome {
            self.check_superseded(winner)?;
        } else if outcome == Err(AttachError::PendingOutcome) {
            self.repeat_attach(partition);
            return Ok(());
        }
        let (route, session) = (self.get_route(partition), self.session);
        let attachment = self.get_attachment(partition);
        let after_number = attachment.cursor.delivered;
        let attached = outcome.map_err(|error| explain_refusal(error, partition, after_number))?;
        if after_number > attached.last_report_number {
            // The partition has checked a member's claim. The venue has produced any other
            // position, so the leader must learn that its log lacks that report.
            if let Some(stream) = route.get_stream() {
                self.send_upstream(partition, stream, &Upstream::Replay { session, after_number });
            }
            let text = format_args!("partition {partition} has lost reports of this session");
            return Err(Logout::with_text(LogoutReason::Move, text));
        }
        if attached.last_report_number > attachment.cursor.known.max(attached.initial_report_number)
        {
            attachment.cursor.missed_number = attached.last_report_number;
        }
        attachment.cursor.known = attachment.cursor.known.max(attached.last_report_number);
        (attachment.route_generation, attachment.is_required) = (Some(route.generation), false);
        if !attachment.is_confirmed() {
            if attachment.skips_replay {
                attachment.cursor.delivered = attached.initial_report_number;
            }
            attachment.cursor.initial_number = Some(attached.initial_report_number);
            // Inherited aliases need the reports since their last one, which the replay brings.
            if attachment.cursor.observed_number == 0 {
                attachment.cursor.observed_number =
                    attached.initial_report_number.max(attachment.cursor.delivered);
            }
            self.announce_lease();
        }
        self.announce_replay_complete(partition);
        self.advance(partition);
        Ok(())
    }

    /// Skips the reports up to `last_report_number`, which are no longer retained.
    pub fn handle_expiry(
        &mut self,
        partition: PartitionId,
        last_report_number: u64,
        last_request: Option<lotus_types::LastLabeledRequest>,
    ) -> Result<(), Logout> {
        let cursor = &mut self.get_attachment(partition).cursor;
        if cursor.replay_nonce.take().is_some() && cursor.delivered < last_report_number {
            // They may answer requests of this connection, which must not be declared void.
            if last_report_number > cursor.rewound_number
                && Some(last_report_number) > cursor.initial_number
            {
                return Err(LogoutReason::SlowConsumer.into());
            }
            cursor.delivered = last_report_number;
            if cursor.has_outdated_aliases() && cursor.observed_number < last_report_number {
                // Inherited aliases have missed reports. Those of a new connection replace them.
                let text =
                    format_args!("reports of partition {partition} expired during the reset");
                return Err(Logout::with_text(LogoutReason::Move, text));
            }
            match &mut self.adapter {
                None => self.send(&ServerMessage::ReportsExpired { partition, last_report_number }),
                Some(adapter) => adapter.push_event(MemberEvent::ReportsExpired(
                    partition,
                    last_report_number,
                    last_request,
                )),
            }
            self.announce_replay_complete(partition);
        }
        self.advance(partition);
        Ok(())
    }

    /// Tells the client that its reports have reached `fork`, or that its last ones are lost.
    pub fn handle_fork(&mut self, partition: PartitionId, fork: Fork) -> Result<(), Logout> {
        let (Fork { last_number, generation, .. }, is_native) = (fork, self.adapter.is_none());
        let &mut Attachment { ref mut cursor, is_announced, .. } = self.get_attachment(partition);
        let has_position = cursor.initial_number.is_some() || cursor.observed_number > 0;
        if has_position && (last_number..generation).contains(&cursor.observed_number) {
            cursor.observed_number = generation;
            cursor.known = cursor.known.max(generation);
        }
        // Otherwise it answers an earlier connection, or the position before a rewind.
        if cursor.replay_nonce.take().is_some()
            && (last_number..generation).contains(&cursor.delivered)
        {
            // The venue stores the position of a FIX session, so its member cannot choose another.
            if is_native && cursor.delivered > last_number {
                let error = AttachError::LostReport(last_number);
                return Err(explain_refusal(error, partition, cursor.delivered));
            } else if is_native && is_announced {
                let text = format_args!("partition {partition} was recovered; log in again");
                return Err(Logout::with_text(LogoutReason::Move, text));
            }
            (cursor.delivered, cursor.known) = (generation, cursor.known.max(generation));
            cursor.observed_number = cursor.observed_number.max(generation);
            self.send(&ServerMessage::GenerationStarted { partition, fork });
            self.announce_replay_complete(partition);
        }
        self.advance(partition);
        Ok(())
    }

    /// Delivers a report in the ordinary case: it is the next one of a native connection that has all
    /// the earlier ones, and has had its `ReplayComplete`. Otherwise nothing changes.
    #[inline(always)]
    pub fn try_copy_report(&mut self, partition: PartitionId, frame: ReportFrame) -> bool {
        self.prefetch_partition(partition);
        let concerns_aliases =
            self.has_aliases() && frame.find_order_id().is_none_or(|id| self.may_have_alias(id));
        let (attachment, socket) =
            (&mut self.attachments[usize::from(partition.0)], &self.connection.socket);
        attachment.queue.in_flight.front().map(lotus_types::prefetch);
        if !attachment.is_announced
            || attachment.cursor.has_gap()
            || frame.number != attachment.cursor.delivered + 1
            || self.adapter.is_some()
            || concerns_aliases
            || !self.deferred_output.is_empty()
            || socket.get_output_length() > REPORT_OUTPUT_LIMIT
        {
            return false;
        }
        (attachment.cursor.delivered, attachment.cursor.known) = (frame.number, frame.number);
        attachment.cursor.observed_number = attachment.cursor.observed_number.max(frame.number);
        let _ = socket.write_with(|output| output.extend_from_slice(frame.bytes));
        self.complete_request(partition, frame.request_id, frame.is_rejection, None);
        true
    }

    /// Delivers those of `reports` that are next. `is_replay` marks the answer to a replay request.
    #[inline]
    pub fn handle_reports(
        &mut self,
        partition: PartitionId,
        reports: impl IntoIterator<Item = LabeledReport>,
        is_replay: bool,
    ) -> Result<(), Logout> {
        let Some(initial_number) = self.get_attachment(partition).cursor.initial_number else {
            // Only the reply to the attach shows whether they answer this connection's requests.
            self.get_attachment(partition).require_again();
            return Ok(());
        };
        let has_capacity = self.connection.socket.get_output_length() <= REPORT_OUTPUT_LIMIT;
        let had_gap = self.get_attachment(partition).cursor.has_gap();
        for LabeledReport { report, labels } in reports {
            charge_reductions(usize::from(is_replay));
            let attachment = &mut self.attachments[usize::from(partition.0)];
            if report.number == attachment.cursor.observed_number + 1 {
                attachment.cursor.observed_number = report.number;
                if let Some(aliases) = &mut self.aliases {
                    let count = self.gateway.get_partition_count();
                    aliases.handle_report(
                        &report,
                        attachment.queue.get_oldest_request_id(),
                        |symbol| symbol.get_partition(count) == partition,
                    );
                }
            }
            if report.number > attachment.cursor.known + 1 {
                attachment.cursor.missed_number = report.number - 1;
            }
            attachment.cursor.known = attachment.cursor.known.max(report.number);
            // FIX has the name in `Symbol` and `OrderID`. A replay brings it from the leader.
            let needs_name = !is_replay && self.adapter.is_some() && lacks_listed_name(&report);
            if has_capacity && !needs_name && report.number == attachment.cursor.delivered + 1 {
                attachment.cursor.delivered = report.number;
                self.send_report(report, labels);
                match report.number > initial_number {
                    true => self.complete_request(
                        partition,
                        report.kind.get_request_id(),
                        matches!(report.kind, ReportKind::Rejected { .. }),
                        Some(&report.kind),
                    ),
                    false => self.announce_replay_complete(partition),
                }
            } else if report.number > initial_number.max(attachment.cursor.delivered) {
                self.release_permit(partition, report.kind.get_request_id());
            }
        }
        let attachment = self.get_attachment(partition);
        if is_replay {
            attachment.cursor.replay_nonce = None;
        }
        if is_replay || had_gap || attachment.cursor.has_gap() {
            self.advance(partition);
        }
        Ok(())
    }
}
