//! The state of a connection above its [`Link`](crate::Link), and the messages that it receives.

use super::checkpoint::{Checkpoint, Confirmation};
use super::copies::SubmittedRequests;
use super::daily_restart::{DailyRestart, get_max_skipped_number};
use super::held_responses::HeldResponses;
use super::in_doubt::{InDoubt, ResentRequest};
use super::member_clock::{MIN_ORDER_LIFETIME, MemberClock};
use super::report_log::ReportLog;
use super::request_bounds::convert_to_microseconds;
use super::request_ids::RequestIds;
use super::requests::{DecodedRequest, decode_request};
use super::resend::{ResendQueue, copy_body, parse_stored_frame};
use super::restatements::Restatements;
use super::store::{StoreLink, StoredMessage};
use super::summaries::Summaries;
use super::unlisted_names::UnlistedNames;
use super::{Effect, LOGOUT_TIMEOUT, LabeledRequest, Logon, REPLAY_COMPLETE_ID, Sender};
use crate::message_type::{
    BUSINESS_MESSAGE_REJECT, HEARTBEAT, LOGON, LOGOUT, REJECT, RESEND_REQUEST, TEST_REQUEST,
};
use crate::{Disconnect, FieldError, Message, Output, Received, SECOND, Writer, tag};
use lotus_types::{
    Action, OrderId, PartitionId, RefuseReason, Request, RequestId, Symbol, Timestamp,
};
use std::ops::Range;

/// Starts the `TestReqID` of a probe of the member's clock.
const PROBE_ID_PREFIX: &str = "Clock-";
/// The id of the `TestRequest` that can follow the venue's `Logon`.
const LOGON_PROBE_ID: &str = "Logon";
/// Starts the `Logout` text that FIX recommends. An engine that has counted the `Logout` of each
/// refused `Logon` gets ahead of the venue, and skipping numbers loses nothing.
const LOW_NUMBER_PREFIX: &str = "MsgSeqNum too low, expecting ";
/// The assumed bound on the member's clock error, for an order that was delayed with its `Logon`.
const MAX_UNMEASURED_SKEW: u64 = SECOND;

/// How a response relates to what the member may already have.
#[derive(Clone, Copy, Default)]
pub(super) struct Delivery {
    /// Whether a partition can supply it again.
    pub is_report: bool,
    /// Whether it may have been sent before under another number.
    pub is_resend: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PartitionProgress {
    /// The highest report number so far, which a rewind does not lower.
    pub highest_number: u64,
    pub is_replayed: bool,
}

#[derive(Debug)]
pub(super) struct Application {
    pub logon: Logon,
    pub logon_reply_time: u64,
    /// Whether the member must answer a message before the connection attaches.
    pub awaits_reply: bool,
    /// Whether the member has answered a probe, so that it has sent no later message with its `Logon`.
    has_probe_reply: bool,
    clock: MemberClock,
    pub checkpoint: Checkpoint,
    /// Whether a cancel may name a failed replace of an earlier connection.
    pub has_lost_aliases: bool,
    /// Whether `checkpoint.confirmed` has yet to be stored.
    pub has_new_position: bool,
    /// The `outbound_number` that the member has last confirmed, which a rewind does not lower.
    pub confirmed_number: u32,
    pub confirmation: Confirmation,
    /// The highest report numbers that the connection may confirm, indexed by partition. It is empty
    /// until the member rejects a report.
    pub max_confirmed_numbers: Vec<u64>,
    /// Whether the member's `Logout` has followed a gap, whose gap fill can cover a `Reject`.
    may_miss_reject: bool,
    pub daily_restart: DailyRestart,
    /// A resent request up to this number may be of an earlier date, and have succeeded without a
    /// report in the replay. It is therefore not recorded as an alias.
    pub max_skipped_number: u32,
    pub unlisted_names: UnlistedNames,
    /// The highest `MsgSeqNum` that a request with an expired report may have, if a partition has said so.
    pub expired_request_number: u32,
    request_ids: RequestIds,
    submitted_requests: SubmittedRequests,
    /// The last report sent, indexed by partition.
    pub report_numbers: Vec<u64>,
    pub partitions: Vec<PartitionProgress>,
    pub is_replay_awaited: bool,
    /// Bounds the `SendingTime`, in microseconds, of the requests with a replayed report, and of
    /// those that the checkpoint covered at the `Logon`.
    pub replayed_request_time: u64,
    pub in_doubt: InDoubt,
    pub summaries: Summaries,
    pub held_responses: HeldResponses,
    pub restatements: Restatements,
    pub report_log: ReportLog,
    pub stored_reports: StoreLink,
    /// The other application messages, which no partition can supply.
    pub stored_responses: StoreLink,
    pub resend_queue: ResendQueue,
    /// Why a `ResendRequest` has ended the connection.
    pub failure: Option<Disconnect>,
    /// Outbound numbers whose reports are sent again after them, so that a gap fill loses none.
    pub replayed_numbers: Range<u32>,
    pub logout_deadline: Option<u64>,
    /// The outbound number that the member's `Logout` has asked for, or 0.
    pub expected_outbound: u32,
}

impl Application {
    pub fn new(logon: Logon, mut checkpoint: Checkpoint, output: &Output) -> Self {
        // A lower number can be that of a delayed `Logon` from a faster clock, whose requests have
        // been resent and refused.
        let awaits_reply = checkpoint.highest_login_epoch >= logon.epoch
            || logon.may_precede(checkpoint.highest_login_epoch)
            || logon.number < checkpoint.highest_logon_number;
        checkpoint.highest_login_epoch =
            logon.epoch.max(checkpoint.highest_login_epoch.saturating_add(1));
        checkpoint.logon_number = if logon.is_reset { 0 } else { logon.number };
        checkpoint.highest_logon_number = logon.number.max(checkpoint.highest_logon_number);
        let logon_age = output.wall_time.0.saturating_sub(logon.read_time.0);
        let confirmed = &checkpoint.confirmed;
        let create_progress =
            |&number| PartitionProgress { highest_number: number, is_replayed: false };
        Self {
            logon,
            logon_reply_time: 0,
            awaits_reply,
            has_probe_reply: false,
            clock: MemberClock::new(logon.sending_time, output.now.saturating_sub(logon_age)),
            has_lost_aliases: checkpoint.has_replaces,
            has_new_position: true,
            confirmed_number: confirmed.outbound_number,
            confirmation: Confirmation::default(),
            max_confirmed_numbers: Vec::new(),
            may_miss_reject: false,
            daily_restart: DailyRestart::new(&checkpoint, &logon),
            max_skipped_number: get_max_skipped_number(&checkpoint, &logon),
            unlisted_names: UnlistedNames::default(),
            expired_request_number: 0,
            request_ids: RequestIds::new(logon.number, logon.epoch),
            submitted_requests: SubmittedRequests::default(),
            report_numbers: confirmed.report_numbers.clone(),
            partitions: confirmed.report_numbers.iter().map(create_progress).collect(),
            is_replay_awaited: false,
            replayed_request_time: checkpoint.omitted_requests.sending_time,
            in_doubt: InDoubt::new(confirmed.inbound_number..logon.number),
            summaries: Summaries::default(),
            held_responses: HeldResponses::default(),
            restatements: Restatements::default(),
            report_log: ReportLog::new(checkpoint.next_outbound),
            stored_reports: StoreLink::default(),
            stored_responses: StoreLink::default(),
            resend_queue: ResendQueue::default(),
            failure: None,
            replayed_numbers: confirmed.outbound_number..checkpoint.next_outbound,
            logout_deadline: None,
            expected_outbound: 0,
            checkpoint,
        }
    }

    /// Sends a `TestRequest` after the `Logon` if the login or the member's clock needs a reply.
    pub fn send_logon_probe(&self, sender: &mut Sender) {
        if self.needs_reply(sender.output) {
            sender.link.send_message(sender.output, TEST_REQUEST, |writer| {
                writer.put_text(tag::TEST_REQ_ID, LOGON_PROBE_ID);
            });
        }
    }

    /// Replaces that `TestRequest` after a resend, whose gap fill may have covered it.
    pub fn repeat_logon_probe(&mut self, sender: &mut Sender) {
        if self.needs_reply(sender.output) {
            self.clock.discard_probe();
            self.send_clock_probe(sender);
        }
    }

    /// Repeats that `TestRequest` while the login awaits a reply, which can be lost and is never
    /// resent. Returns when the next one is due.
    pub fn poll_logon_probe(&mut self, sender: &mut Sender) -> Option<u64> {
        self.awaits_reply.then(|| {
            if sender.output.now >= self.clock.get_probe_deadline(self.logon_reply_time) {
                self.send_clock_probe(sender);
            }
            self.clock.get_probe_deadline(self.logon_reply_time)
        })
    }

    fn needs_reply(&self, output: &Output) -> bool {
        self.awaits_reply || self.clock.needs_round_trip(output.now, output.wall_time)
    }

    fn send_clock_probe(&mut self, sender: &mut Sender) {
        let now = sender.output.now;
        if self.clock.try_start_probe(now) {
            sender.link.send_message(sender.output, TEST_REQUEST, |writer| {
                writer.put_text(tag::TEST_REQ_ID, format!("{PROBE_ID_PREFIX}{now}"));
            });
        }
    }

    /// Sends an application message, and keeps it for a `ResendRequest`.
    pub fn send_response(
        &mut self,
        sender: &mut Sender,
        (message_type, Delivery { is_report, is_resend }): (&str, Delivery),
        write_body: impl FnOnce(&mut Writer),
    ) {
        let number = sender.link.get_next_outbound();
        let frame = sender.link.send_message(sender.output, message_type, |writer| {
            write_body(writer.put_optional(tag::POSS_RESEND, is_resend.then_some(true)));
        });
        if let Some(frame) = frame {
            let list =
                if is_report { &mut self.stored_reports } else { &mut self.stored_responses };
            sender.store.insert(list, StoredMessage { number, frame });
        }
    }

    /// Sends the body of `message` as a response that is no report.
    pub fn send_prepared_response(
        &mut self,
        sender: &mut Sender,
        message: &Message,
        is_resend: bool,
    ) {
        let header = (message.get_type(), Delivery { is_report: false, is_resend });
        self.send_response(sender, header, |writer| copy_body(message, writer));
    }

    pub fn handle_message(
        &mut self,
        sender: &mut Sender,
        received: Received,
    ) -> Result<(), FieldError> {
        let message = received.message;
        let (sending_time, now) = (message.get_sending_time()?, sender.output.now);
        self.clock.add_sample(sending_time, now);
        match message.get_type() {
            HEARTBEAT => {
                let text = message.get_field(tag::TEST_REQ_ID).unwrap_or("");
                self.has_probe_reply |= text == LOGON_PROBE_ID || text.starts_with(PROBE_ID_PREFIX);
                if let Some(Ok(probe_time)) = text.strip_prefix(PROBE_ID_PREFIX).map(str::parse) {
                    self.clock.handle_probe_reply(probe_time, sending_time, now);
                } else if text == LOGON_PROBE_ID {
                    self.clock.record_round_trip(self.logon_reply_time, now);
                }
                if !text.is_empty() && self.clock.try_repeat_probe(now, sender.output.wall_time) {
                    self.send_clock_probe(sender);
                }
                let id = message.get_field::<u32>(tag::TEST_REQ_ID).ok();
                let id = id.filter(|&id| id > 0 && !self.may_miss_reject);
                let candidate = &mut self.confirmation.candidate;
                if let Some(position) = candidate.take_if(|next| Some(next.outbound_number) == id) {
                    self.report_log.drop_entries_before(position.outbound_number);
                    self.unlisted_names.drop_names_before(position.inbound_number);
                    self.confirmed_number = position.outbound_number;
                    self.checkpoint.omitted_requests.raise_to(self.confirmation.candidate_requests);
                    (self.checkpoint.confirmed, self.has_new_position) = (position, true);
                }
            }
            TEST_REQUEST => match message.get_field(tag::TEST_REQ_ID)? {
                REPLAY_COMPLETE_ID if !self.is_caught_up() => self.is_replay_awaited = true,
                id => sender.send_heartbeat(id),
            },
            RESEND_REQUEST => {
                self.queue_resend(sender, sender.link.get_resend_range(message)?);
            }
            LOGOUT => {
                self.logout_deadline.get_or_insert(now + LOGOUT_TIMEOUT);
                self.may_miss_reject |= received.number > sender.link.get_next_inbound();
                let text =
                    message.get_field(tag::TEXT).unwrap_or("").strip_prefix(LOW_NUMBER_PREFIX);
                let number = text.and_then(|rest| rest.split(' ').next()?.parse().ok());
                self.expected_outbound = number.unwrap_or(0);
            }
            REJECT | BUSINESS_MESSAGE_REJECT => self.handle_member_reject(message, received.number),
            LOGON => {}
            kind => {
                self.checkpoint.has_replaces |=
                    kind == crate::message_type::ORDER_CANCEL_REPLACE_REQUEST;
                self.handle_request(sender, received, sending_time)?
            }
        }
        Ok(())
    }

    /// Returns whether the replay of `partition`, or of all partitions, is complete.
    pub fn is_replayed(&self, partition: Option<PartitionId>) -> bool {
        is_replayed(&self.partitions, partition)
    }

    /// Returns whether a report that was sent before has yet to be sent again.
    pub fn is_rewinding(&self) -> bool {
        let mut partitions = self.partitions.iter().zip(&self.report_numbers);
        partitions.any(|(progress, &number)| number < progress.highest_number)
    }

    /// Returns whether everything that the member has missed or requested again has been sent.
    pub fn is_caught_up(&self) -> bool {
        self.resend_queue.is_empty()
            && self.in_doubt.resume_time.is_none()
            && self.held_responses.is_empty()
            && self.is_replayed(None)
            && !self.is_rewinding()
    }

    /// Returns the latest time at which the member can have sent an order, and probes the member's
    /// clock if that is long ago.
    fn estimate_send_time(
        &mut self,
        sender: &mut Sender,
        sending_time: Timestamp,
        arrival_time: u64,
    ) -> u64 {
        let Output { now, wall_time, .. } = *sender.output;
        let constant_delay = self.clock.get_constant_delay(now, wall_time);
        let send_time = self.clock.convert_time(sending_time, now).saturating_sub(constant_delay);
        // The member's gap fill can have replaced its reply to the probe after the `Logon`.
        let is_unmeasured =
            now >= self.logon_reply_time + SECOND && self.clock.needs_round_trip(now, wall_time);
        if arrival_time > send_time + MIN_ORDER_LIFETIME / 2 || is_unmeasured {
            self.send_clock_probe(sender);
        }
        if arrival_time > self.logon_reply_time || self.has_probe_reply {
            return send_time;
        }
        let min_age = wall_time.0.saturating_sub(sending_time.0 + MAX_UNMEASURED_SKEW);
        send_time.min(now.saturating_sub(min_age))
    }

    /// Returns `partition`, or else all partitions.
    pub fn iterate_partitions(
        &self,
        partition: Option<PartitionId>,
    ) -> impl Iterator<Item = PartitionId> + use<> {
        partition.map_or(0..self.partitions.len() as u16, |id| id.0..id.0 + 1).map(PartitionId)
    }

    /// Returns whether an earlier connection may have executed a request with `original_time`,
    /// although that follows the `SendingTime` of the `Logon`.
    fn may_be_from_faster_clock(
        &self,
        partition: Option<PartitionId>,
        original_time: Timestamp,
    ) -> bool {
        original_time > self.logon.sending_time
            && (!self.is_replayed(partition)
                || convert_to_microseconds(original_time) <= self.replayed_request_time)
    }

    fn handle_request(
        &mut self,
        sender: &mut Sender,
        received: Received,
        sending_time: Timestamp,
    ) -> Result<(), FieldError> {
        let Received { message, number, arrival_time, is_withdrawn } = received;
        self.confirmation.count_message();
        let Some(request @ DecodedRequest { symbol, action, label, .. }) =
            decode_request(message, number, self.partitions.len() as u16)?
        else {
            self.send_response(sender, (BUSINESS_MESSAGE_REJECT, Delivery::default()), |writer| {
                writer
                    .put_value(tag::REF_SEQ_NUM, number)
                    .put_text(tag::REF_MSG_TYPE, message.get_type());
                writer.put_text(tag::BUSINESS_REJECT_REASON, "3");
                writer.put_explanation("the venue does not support this message type");
            });
            return Ok(());
        };
        if request.has_transient_name {
            self.unlisted_names.add_names(message, number);
        }
        let partition = symbol.map(|symbol| symbol.get_partition(self.partitions.len() as u16));
        let is_duplicate = message.get_flag(tag::POSS_DUP_FLAG)?;
        let original_time =
            if is_duplicate { message.get_field(tag::ORIG_SENDING_TIME)? } else { sending_time };
        if number >= self.logon.number {
            self.request_ids.add_request(number, original_time.min(sending_time));
        }
        let native_id = OrderId::parse_native_id(&label.original_client_order_id);
        let refusal = symbol.map(|symbol| Effect::RecordRefusal(symbol, action, native_id));
        let is_possible_resend = message.get_flag(tag::POSS_RESEND)?;
        if !request.invalid_symbols.is_empty() {
            self.reject_invalid_symbols(sender, &request, original_time);
            if request.quote_parts.is_empty() {
                return Ok(());
            }
        }
        let rejection = request.create_rejection(message, self.logon.session, original_time);
        if let Some(frame) = rejection.as_ref().filter(|_| !request.has_valid_names) {
            let is_resend = number < self.logon.number;
            self.send_prepared_response(sender, &parse_stored_frame(frame), is_resend);
            return Ok(());
        }
        let omitted_requests = self.checkpoint.omitted_requests;
        let create_resent = |may_be_in_flight: bool, recorded| ResentRequest {
            label,
            original_time,
            // A message with `PossResend` has neither the number nor the time of its original.
            may_be_omitted: is_possible_resend
                || may_be_in_flight
                || omitted_requests.may_contain(number, original_time),
            may_be_in_flight,
            // An earlier release may have ignored the field and executed the original.
            rejection: rejection.clone(),
            partition,
            recorded,
        };
        let is_expired = is_withdrawn || (arrival_time == 0 && !action.is_cancel());
        if is_possible_resend && !action.is_cancel() {
            self.answer_resend(sender, create_resent(true, None));
        } else if number < self.logon.number {
            let request_id = RequestId(number.into());
            let is_skipped = number <= self.max_skipped_number;
            self.has_lost_aliases |= is_skipped && action.changes_order_id();
            let recorded = symbol
                .filter(|_| action.get_created_order_id().is_some() && !is_skipped)
                .map(|symbol| Request { request_id, symbol, action });
            sender.effects.extend(recorded.map(|request| Effect::RecordResend(request, native_id)));
            self.answer_resend(sender, create_resent(false, recorded));
        } else if is_duplicate
            && (is_expired
                || self.logon.may_follow(original_time)
                || (!action.is_cancel()
                    && (self.submitted_requests.is_renumbered(&label, original_time)
                        || self.may_be_from_faster_clock(partition, original_time))))
        {
            let may_be_in_flight =
                self.submitted_requests.may_contain_request(&label, original_time);
            self.answer_resend(sender, create_resent(may_be_in_flight, None));
            sender.effects.extend(refusal);
        } else if let Some(frame) = &rejection {
            self.send_prepared_response(sender, &parse_stored_frame(frame), false);
        } else if is_expired {
            self.refuse_request(sender, &label, (RefuseReason::DeadlineExpired, 0), false);
            sender.effects.extend(refusal);
        } else {
            let (action, label) = request.get_submission();
            let arrival_time = if arrival_time == 0 { sender.output.now } else { arrival_time };
            let send_time = match action.is_cancel() {
                true => arrival_time,
                false => self.estimate_send_time(sender, original_time, arrival_time),
            };
            self.submitted_requests.add_request(&label, original_time);
            let min_request_id = self.request_ids.get_id(number);
            let create_request = |partition, action| {
                let symbol = symbol.unwrap_or_else(|| Symbol::create_wildcard(partition));
                LabeledRequest { symbol, action, label, min_request_id, arrival_time, send_time }
            };
            if request.quote_parts.is_empty() {
                let requests =
                    self.iterate_partitions(partition).map(|id| create_request(id, action));
                sender.effects.extend(requests.map(Effect::Submit));
            }
            for (partition, entries) in request.quote_parts {
                let request = create_request(partition, Action::create_mass_quote(&entries));
                sender.effects.push_back(Effect::SubmitQuotes(request, entries));
            }
            sender.effects.extend(refusal.filter(|_| request.unsupported_field.is_some()));
        }
        Ok(())
    }
}

pub(super) fn is_replayed(
    partitions: &[PartitionProgress],
    partition: Option<PartitionId>,
) -> bool {
    match partition {
        Some(partition) => partitions[usize::from(partition.0)].is_replayed,
        None => partitions.iter().all(|progress| progress.is_replayed),
    }
}

impl Sender<'_> {
    pub fn send_heartbeat(&mut self, test_request_id: &str) {
        self.link.send_message(self.output, HEARTBEAT, |writer| {
            writer.put_text(tag::TEST_REQ_ID, test_request_id);
        });
    }
}
