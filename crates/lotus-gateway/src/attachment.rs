//! A connection's attachment to one partition, and the in-order delivery of its reports.
//!
//! One rule covers logins, failovers and slow clients: a report is delivered only if it is the next
//! one, and any gap is filled by asking the leader. Requests move only while there is no gap, so a
//! request is never declared void while its acknowledgement could still arrive.
//!
//! An unused partition has no reports, so the first requests follow their attach without waiting for
//! its answer. They carry the login's *provisional* epoch instead of the one that the answer brings.

use super::member::Member;
use super::requests::InFlight;
use super::route::{Route, Stream};
use lotus_access::Logout;
use lotus_frames::{REPLAY_CHUNK_LENGTH, REPLAY_TIME_PER_REPORT, Upstream};
use lotus_ledger::Attached;
use lotus_protocol::{LogoutReason, ServerMessage};
use lotus_types::{Fork, LabeledReport, PartitionId, RequestId};
use std::collections::VecDeque;
use std::time::Duration;

/// Above this much unread output, reports are not queued but replayed when the client has read it.
const REPORT_OUTPUT_LIMIT: usize = 1 << 20;
const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How far a session's replays may run ahead of that rate.
const REPLAY_BURST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    /// Nothing needs this partition yet.
    #[default]
    Idle,
    Required,
    /// The attach was sent on the stream with this nonce.
    Attaching(u64),
    /// Attached in this generation of the route.
    Attached(u32),
    /// Attached, and a replay was requested on the stream with this nonce.
    Replaying(u32, u64),
}

#[derive(Default)]
pub(super) struct Attachment {
    state: State,
    /// Whether the client waits for this partition's `ReplayComplete`.
    pub is_urgent: bool,
    is_announced: bool,
    /// Whether the partition is among the member's active ones.
    pub is_active: bool,
    /// Whether no request of the session has had or can have an effect in the partition.
    pub is_unused: bool,
    /// Whether an attach was answered. Until then `session_epoch` is 0 or provisional.
    is_confirmed: bool,
    pub session_epoch: u64,
    /// The number of the last report that the client has.
    delivered: u64,
    /// The number of the last report known to exist.
    known: u64,
    /// No order at or below this id may be sent: it would enter twice, or after a later one.
    pub highest_request_id: RequestId,
    /// The highest journaled cancel. No earlier order or replace may be sent again: if its refusal
    /// was lost, it would follow a cancel that named it.
    pub highest_cancel_id: RequestId,
    /// The nonce of the stream on which all of `in_flight` was sent, if there is one.
    pub settled_nonce: Option<u64>,
    /// In order of request id.
    pub in_flight: VecDeque<InFlight>,
}

impl Attachment {
    pub fn set_delivered(&mut self, report_number: u64) {
        (self.delivered, self.known) = (report_number, report_number);
    }

    /// Makes the next stream start with an attach.
    pub fn require_again(&mut self) {
        self.state = State::Required;
    }

    /// Returns whether a request can be forwarded on `route` at once.
    #[inline]
    pub fn is_ready(&self, route: &Route, stream: Stream) -> bool {
        self.state == State::Attached(route.generation)
            && self.settled_nonce == Some(stream.nonce)
            && self.delivered == self.known
    }

    pub fn is_idle(&self) -> bool {
        self.state == State::Idle
    }

    pub fn has_reports(&self) -> bool {
        self.known > 0
    }

    pub fn has_work(&self) -> bool {
        match self.state {
            State::Idle => false,
            State::Attached(_) => !self.in_flight.is_empty() || self.delivered < self.known,
            _ => true,
        }
    }
}

impl Member {
    pub fn require_attachment(&mut self, partition: PartitionId) {
        let attachment = self.get_attachment(partition);
        if attachment.state == State::Idle {
            attachment.state = State::Required;
        }
        self.mark_active(partition);
        self.advance(partition);
    }

    /// Starts every attach that is outstanding, and returns their number.
    pub fn attach_to_used_partitions(&mut self) -> usize {
        if !self.has_started {
            return 0;
        }
        let mut attach_count = 0;
        for partition in (0..self.gateway.get_partition_count()).map(PartitionId) {
            let generation = self.get_route(partition).generation;
            let has_missed_fork = self.has_missed_fork(partition);
            let attachment = self.get_attachment(partition);
            if (!attachment.is_unused || has_missed_fork)
                && attachment.state != State::Attached(generation)
            {
                self.require_attachment(partition);
                attach_count += 1;
            }
        }
        attach_count
    }

    /// Delivers the reports after `report_numbers`, which are indexed by partition, again.
    pub fn rewind_reports(&mut self, report_numbers: &[u64]) {
        for (partition, &number) in (0..).map(PartitionId).zip(report_numbers) {
            let attachment = self.get_attachment(partition);
            if number < attachment.delivered {
                attachment.delivered = number;
                self.advance(partition);
            }
        }
    }

    /// Takes the next step in a partition: attach, fill a gap, or settle the requests in flight.
    pub fn advance(&mut self, partition: PartitionId) {
        if self.unannounced_count > 0 {
            self.poll_usage();
        }
        let route = self.get_route(partition);
        let attachment = self.get_attachment(partition);
        if let State::Attached(generation) | State::Replaying(generation, _) = attachment.state
            && generation != route.generation
        {
            attachment.state = State::Required;
        }
        if !attachment.has_work() && (attachment.is_announced || attachment.state == State::Idle) {
            return;
        }
        let Some(stream) = route.get_stream() else { return self.mark_active(partition) };
        match attachment.state {
            State::Attaching(nonce) | State::Replaying(_, nonce) if nonce == stream.nonce => {}
            State::Idle | State::Required | State::Attaching(_) => {
                let is_first_use = attachment.is_unused && !attachment.is_confirmed;
                self.send_attach(partition, stream);
                if is_first_use && self.try_use_partition(partition) {
                    self.send_provisional_requests(partition, stream, route.generation);
                }
            }
            State::Attached(_) if !attachment.is_confirmed => {
                if attachment.delivered < attachment.known {
                    // Only the answer shows whether the missing reports are this connection's.
                    self.send_attach(partition, stream);
                } else if attachment.settled_nonce != Some(stream.nonce) {
                    // The previous attach may have been lost with its stream.
                    self.send_attach(partition, stream);
                    self.send_provisional_requests(partition, stream, route.generation);
                }
            }
            State::Attached(_) | State::Replaying(..) => {
                attachment.state = State::Attached(route.generation);
                if attachment.delivered < attachment.known {
                    return self.request_replay(partition, stream, route.generation);
                }
                self.announce_replay_complete(partition);
                if self.try_use_partition(partition) {
                    self.settle_requests(partition, stream);
                }
            }
        }
    }

    fn send_attach(&mut self, partition: PartitionId, stream: Stream) {
        let Self { session, firm, login, policy, .. } = *self;
        self.get_attachment(partition).state = State::Attaching(stream.nonce);
        let attach = Upstream::Attach { session, firm, login, policy };
        self.send_upstream(partition, stream, &attach);
        self.mark_active(partition);
    }

    /// Lets requests follow the attach that was just sent.
    fn send_provisional_requests(
        &mut self,
        partition: PartitionId,
        stream: Stream,
        generation: u32,
    ) {
        let session_epoch = self.login.get_provisional_epoch();
        let attachment = self.get_attachment(partition);
        (attachment.state, attachment.session_epoch) = (State::Attached(generation), session_epoch);
        self.settle_requests(partition, stream);
    }

    /// Returns whether requests can go to the partition. An unused one becomes used if any wait.
    fn try_use_partition(&mut self, partition: PartitionId) -> bool {
        let attachment = self.get_attachment(partition);
        if attachment.is_unused && !attachment.in_flight.is_empty() {
            self.poll_usage();
            self.get_attachment(partition).is_unused = !self.can_use_new_partition();
        }
        !self.get_attachment(partition).is_unused
    }

    #[inline]
    pub fn send_upstream(&self, partition: PartitionId, stream: Stream, item: &Upstream) {
        self.gateway.send_upstream(partition, stream, item);
    }

    fn request_replay(&mut self, partition: PartitionId, stream: Stream, generation: u32) {
        let now = self.get_time();
        self.mark_active(partition);
        if self.connection.socket.get_output_length() > REPORT_OUTPUT_LIMIT / 2 {
            return self.request_timer(now + OUTPUT_POLL_INTERVAL);
        }
        if self.next_replay_time > now + REPLAY_BURST {
            return self.request_timer(self.next_replay_time);
        }
        let attachment = self.get_attachment(partition);
        attachment.state = State::Replaying(generation, stream.nonce);
        let (after_number, missing_count) =
            (attachment.delivered, attachment.known - attachment.delivered);
        let chunk_length = missing_count.min(REPLAY_CHUNK_LENGTH as u64) as u32;
        self.next_replay_time =
            self.next_replay_time.max(now) + REPLAY_TIME_PER_REPORT * chunk_length;
        self.send_upstream(
            partition,
            stream,
            &Upstream::Replay { session: self.session, after_number },
        );
    }

    pub fn announce_replay_complete(&mut self, partition: PartitionId) {
        let attachment = self.get_attachment(partition);
        if std::mem::replace(&mut attachment.is_announced, true) {
            return;
        }
        let is_urgent = attachment.is_urgent;
        let message = ServerMessage::ReplayComplete {
            partition,
            last_report_number: attachment.delivered,
            highest_request_id: attachment.highest_request_id,
        };
        self.unannounced_count -= 1;
        match is_urgent || self.unannounced_count == 0 {
            true => self.send(&message),
            false => self.defer(&message),
        }
    }

    pub fn handle_attach(
        &mut self,
        partition: PartitionId,
        attached: Attached,
    ) -> Result<(), Logout> {
        let (generation, token) = (self.get_route(partition).generation, self.login.token);
        let has_adapter = self.adapter.is_some();
        let attachment = self.get_attachment(partition);
        let is_provisional = !attachment.is_confirmed && attachment.session_epoch != 0;
        let is_expected = is_provisional || matches!(attachment.state, State::Attaching(_));
        if attached.token != token || !is_expected {
            return Ok(());
        }
        // Only the usage register announces a partition before its attach is answered.
        if !attachment.is_confirmed && attachment.is_announced && !attached.is_first_use {
            // The register stays open, so the next login attaches everywhere.
            self.usage = None;
            let text = format_args!(
                "the session's state in partition {partition} was recovered or revoked; log in again"
            );
            return Err(Logout::with_text(LogoutReason::Move, text));
        }
        if attachment.delivered > attached.last_report_number {
            // Only the position in a native login is a member's claim. The venue has produced any
            // other, so the leader must learn that its log lacks that report.
            if has_adapter || attachment.is_confirmed {
                let replay = Upstream::Replay {
                    session: attached.session,
                    after_number: attachment.delivered,
                };
                if let Some(stream) = self.get_route(partition).get_stream() {
                    self.send_upstream(partition, stream, &replay);
                }
                let text = format_args!("partition {partition} has lost reports of this session");
                return Err(Logout::with_text(LogoutReason::Move, text));
            }
            let text = format_args!(
                "last_report_number is {} in partition {partition}, but its last report is {}",
                attachment.delivered, attached.last_report_number
            );
            return Err(Logout::with_text(LogoutReason::InvalidReportNumber, text));
        }
        if !std::mem::replace(&mut attachment.is_confirmed, true) {
            attachment.session_epoch = attached.session_epoch;
            // After provisional requests, the highest request id is one of this connection's.
            if !is_provisional {
                attachment.highest_request_id = attached.highest_request_id;
                attachment.is_unused = attached.highest_request_id == RequestId(0);
                self.reject_resent_requests(partition);
            }
        } else if attachment.session_epoch != attached.session_epoch {
            let text = "the login was revoked and restored; log in again";
            return Err(Logout::with_text(LogoutReason::Move, text));
        }
        let attachment = self.get_attachment(partition);
        attachment.known = attachment.known.max(attached.last_report_number);
        attachment.state = State::Attached(generation);
        self.advance(partition);
        Ok(())
    }

    /// Skips the reports up to `last_report_number`, which are no longer retained.
    pub fn handle_expiry(
        &mut self,
        partition: PartitionId,
        last_report_number: u64,
    ) -> Result<(), Logout> {
        let attachment = self.get_attachment(partition);
        let State::Replaying(generation, _) = attachment.state else { return Ok(()) };
        attachment.state = State::Attached(generation);
        if attachment.delivered < last_report_number {
            // They may answer requests of this connection, which must not be declared void.
            if attachment.is_announced {
                return Err(LogoutReason::SlowConsumer.into());
            }
            attachment.delivered = last_report_number;
            attachment.known = attachment.known.max(last_report_number);
            self.send(&ServerMessage::ReportsExpired { partition, last_report_number });
        }
        self.advance(partition);
        Ok(())
    }

    /// Returns whether the client has yet to learn of the partition's current generation.
    pub fn has_missed_fork(&mut self, partition: PartitionId) -> bool {
        self.get_attachment(partition).delivered
            < self.gateway.get_fence_position(partition).generation
    }

    /// Tells the client that its reports have reached `fork`, or that its last ones are lost.
    pub fn handle_fork(&mut self, partition: PartitionId, fork: Fork) -> Result<(), Logout> {
        let (Fork { last_number, generation }, is_native) = (fork, self.adapter.is_none());
        let attachment = self.get_attachment(partition);
        let State::Replaying(route_generation, _) = attachment.state else { return Ok(()) };
        attachment.state = State::Attached(route_generation);
        // Otherwise it answers an earlier connection, or the position before a rewind.
        if (last_number..generation).contains(&attachment.delivered) {
            // The venue stores the position of a FIX session, so its member cannot choose another.
            if is_native && attachment.delivered > last_number {
                let text = format_args!(
                    "partition {partition} was restored or recovered, and the session's reports \
                     after {last_number} are lost; last_report_number is {}",
                    attachment.delivered
                );
                return Err(Logout::with_text(LogoutReason::InvalidReportNumber, text));
            } else if is_native && attachment.is_announced {
                let text = format_args!("partition {partition} was recovered; log in again");
                return Err(Logout::with_text(LogoutReason::Move, text));
            }
            (attachment.delivered, attachment.known) =
                (generation, attachment.known.max(generation));
            self.send(&match self.knows_generations {
                true => ServerMessage::GenerationStarted { partition, fork },
                false => {
                    ServerMessage::ReportsExpired { partition, last_report_number: generation }
                }
            });
        }
        self.advance(partition);
        Ok(())
    }

    /// Delivers those of `reports` that are next. `is_replay` marks the answer to a replay request.
    #[inline]
    pub fn handle_reports(
        &mut self,
        partition: PartitionId,
        reports: impl IntoIterator<Item = LabeledReport>,
        is_replay: bool,
    ) {
        // Without a session epoch, this connection is not the session's in the partition.
        if self.get_attachment(partition).session_epoch == 0 {
            return;
        }
        let has_room = self.connection.socket.get_output_length() <= REPORT_OUTPUT_LIMIT;
        let attachment = self.get_attachment(partition);
        let had_gap = attachment.delivered < attachment.known;
        for LabeledReport { report, labels } in reports {
            let attachment = self.get_attachment(partition);
            attachment.known = attachment.known.max(report.number);
            if has_room && report.number == attachment.delivered + 1 {
                attachment.delivered = report.number;
                self.send_report(report, labels);
                self.complete_request(partition, &report.kind);
            }
        }
        let attachment = self.get_attachment(partition);
        if is_replay && let State::Replaying(generation, _) = attachment.state {
            attachment.state = State::Attached(generation);
        }
        if is_replay || had_gap || attachment.delivered < attachment.known {
            self.advance(partition);
        }
    }
}
