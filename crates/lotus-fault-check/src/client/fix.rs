//! A FIX 4.4 initiator. Like a stock engine, it keeps its sequence numbers across connections and
//! resends every request that the venue asks for, answered or not.

use std::collections::{BTreeMap, VecDeque};

use super::fix_claims::ClaimChecker;
use super::fix_codec::{self, Message, format_request, format_time};
use super::{Context, Credentials, Disconnect, Phase, Protocol, REFUSE_REASONS};
use crate::record::{Action, ReportHeader, Request, SessionEvent, compute_hash};
use crate::workload::{Workload, get_request_partition};

/// Far above the 4,096 messages after which the venue asks for a confirmation.
const MAX_STORED_REQUEST_COUNT: usize = 65_536;

struct StoredRequest {
    number: u64,
    send_time: u64,
    request: Request,
}

pub struct FixSession {
    credentials: Credentials,
    workload: Workload,
    next_outbound_number: u64,
    next_inbound_number: u64,
    is_logged_in: bool,
    has_report: bool,
    /// Whether to leave before confirming the first report, so that every run has a repeated one.
    needs_repetition: bool,
    last_input_time: Option<u64>,
    stored_requests: VecDeque<StoredRequest>,
    /// Messages that arrived after a gap, by `MsgSeqNum`.
    queued_messages: BTreeMap<u64, String>,
    claims: ClaimChecker,
}

impl FixSession {
    pub fn new(credentials: Credentials, workload: Workload) -> Self {
        Self {
            credentials,
            workload,
            next_outbound_number: 1,
            next_inbound_number: 1,
            is_logged_in: false,
            has_report: false,
            needs_repetition: true,
            last_input_time: None,
            stored_requests: VecDeque::new(),
            queued_messages: BTreeMap::new(),
            claims: ClaimChecker::default(),
        }
    }

    fn write_numbered(&self, number: u64, message_type: &str, fields: &str, context: &mut Context) {
        let (session, time) = (self.credentials.session, format_time(context.now));
        let body =
            format!("35={message_type}|49={session}|56=LOTUS|34={number}|52={time}|{fields}");
        fix_codec::write_message(&mut context.output, &body);
    }

    fn write_message(&mut self, message_type: &str, fields: &str, context: &mut Context) {
        self.write_numbered(self.next_outbound_number, message_type, fields, context);
        self.next_outbound_number += 1;
    }

    /// Answers a `ResendRequest`, with gap fills instead of session messages.
    fn resend_messages(&self, message: &Message, context: &mut Context) -> Option<()> {
        let now = context.now;
        let mut resend = |number, send_time, (message_type, fields): (&str, String)| {
            let fields = format!("43=Y|122={}|{fields}", format_time(send_time));
            self.write_numbered(number, message_type, &fields, context);
        };
        let format_gap_fill = |new_number| ("4", format!("123=Y|36={new_number}|"));
        let mut next_number = message.get_integer(7)?;
        let range = match message.get_integer(16)? {
            0 => next_number..self.next_outbound_number,
            last_number => next_number..self.next_outbound_number.min(last_number + 1),
        };
        let requests = self.stored_requests.iter().filter(|stored| range.contains(&stored.number));
        for stored in requests.clone() {
            if next_number < stored.number {
                resend(next_number, now, format_gap_fill(stored.number));
            }
            resend(
                stored.number,
                stored.send_time,
                format_request(&stored.request, stored.send_time),
            );
            next_number = stored.number + 1;
        }
        if next_number < range.end {
            resend(next_number, now, format_gap_fill(range.end));
        }
        for StoredRequest { request, .. } in requests {
            if let Action::Replace { order_id, .. } = request.action {
                let partition =
                    get_request_partition(request.id, context.recorder.get_partition_count());
                let event = SessionEvent::ReplaceResent { request_id: request.id, order_id };
                context.record_event(partition, self.credentials.session, event);
            }
        }
        Some(())
    }

    /// Handles the session layer. Returns whether to keep the connection, or `None` if `text` is
    /// invalid.
    fn handle_arrival(&mut self, text: &str, context: &mut Context) -> Option<bool> {
        let message = Message::parse(text)?;
        let number = message.get_integer(34)?;
        match message.get_text(35)? {
            // This initiator's sequence numbers are never too low.
            "5" => return (!text.contains("too low")).then_some(false),
            _ if number < self.next_inbound_number => return message.has_flag(43).then_some(true),
            "A" => {
                self.is_logged_in = true;
                self.workload.reset_schedule();
                let positions = vec![0; context.recorder.get_partition_count()];
                context.record_login(self.credentials.session, self.last_input_time, &positions);
            }
            _ if !self.is_logged_in => return None,
            "2" => self.resend_messages(&message, context)?,
            _ => {}
        }
        self.last_input_time = Some(context.now);
        if number == self.next_inbound_number {
            self.handle_next_message(&message, context)?;
        } else {
            if self.queued_messages.is_empty() {
                self.write_message("2", &format!("7={}|16=0|", self.next_inbound_number), context);
            }
            self.queued_messages.insert(number, text.into());
        }
        Some(true)
    }

    fn handle_next_message(&mut self, message: &Message, context: &mut Context) -> Option<()> {
        self.next_inbound_number += 1;
        let (session, partition_count) =
            (self.credentials.session, context.recorder.get_partition_count());
        match message.get_text(35)? {
            "A" | "0" | "2" => {}
            "1" => self.write_message("0", &format!("112={}|", message.get_text(112)?), context),
            "4" => {
                self.claims.handle_gap_fill();
                self.next_inbound_number =
                    message.get_integer(36).filter(|&number| number >= self.next_inbound_number)?
            }
            "j" if message.get_integer(380)? != 1 => {
                let (request_id, name) = (self.find_named_request(message)?, message.get_reason()?);
                match message.get_integer(380)? {
                    0 if !self.claims.check_dropped_copy(message)? => return Some(()),
                    // The checker fails if such a request has a report or is in the journal.
                    0 | 4 => {}
                    _ => return None,
                }
                let mut reasons = REFUSE_REASONS.into_iter().map(|reason| reason.1);
                let reason = reasons.find(|&reason| reason == name).unwrap_or("voided by a login");
                self.workload.handle_refusal(request_id);
                let partition = get_request_partition(request_id, partition_count);
                context.record_event(
                    partition,
                    session,
                    SessionEvent::Refused { request_id, reason },
                );
            }
            "8" if message.is_restatement() => self.claims.check_restatement(message)?,
            _ => {
                let (report, exec_id) = message.decode_report()?;
                self.claims.add_report(message, exec_id, report.request_id)?;
                self.has_report = true;
                self.workload.handle_report(&report);
                let is_possible_duplicate = message.has_flag(43) || message.has_flag(97);
                let header = ReportHeader::Fix {
                    exec_id_hash: compute_hash(exec_id),
                    is_possible_duplicate,
                };
                // One of the two ids may be 0, and both belong to the same partition.
                let partition =
                    get_request_partition(report.request_id.max(report.order_id), partition_count);
                context.record_event(partition, session, SessionEvent::Reported { header, report });
            }
        }
        Some(())
    }

    /// Returns the id of the request that message j answers, if its number, type and id agree.
    fn find_named_request(&self, message: &Message) -> Option<u64> {
        let (number, request_id) = (message.get_integer(45)?, message.get_integer(379)?);
        let is_valid =
            match self.stored_requests.binary_search_by_key(&number, |stored| stored.number) {
                Ok(index) => {
                    let request = &self.stored_requests[index].request;
                    request.id == request_id
                        && format_request(request, 0).0 == message.get_text(372)?
                }
                Err(index) => index == 0 && self.stored_requests.len() == MAX_STORED_REQUEST_COUNT,
            };
        is_valid.then_some(request_id)
    }

    fn create_error(&self, text: &str) -> Disconnect {
        let (number, text) = (self.next_inbound_number, text.replace('\x01', "|"));
        Disconnect::ProtocolError(format!(
            "unexpected FIX message; next number {number}: {text:.600}"
        ))
    }
}

impl Protocol for FixSession {
    fn write_login(&mut self, context: &mut Context) {
        self.is_logged_in = false;
        self.queued_messages.clear();
        self.claims.start_connection();
        let fields = format!("98=0|108=10|554={}|", hex::encode(self.credentials.secret));
        self.write_message("A", &fields, context);
    }

    fn write_heartbeat(&mut self, context: &mut Context) {
        self.write_message("1", "112=probe|", context);
    }

    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect> {
        let text = match fix_codec::split_message(input) {
            None => return Err(self.create_error(&String::from_utf8_lossy(input))),
            Some("") => return Ok(0),
            Some(text) => text,
        };
        if !self.handle_arrival(text, context).ok_or_else(|| self.create_error(text))? {
            return Err(Disconnect::Move);
        }
        while let Some(entry) = self.queued_messages.first_entry()
            && *entry.key() <= self.next_inbound_number
        {
            // A queued message that a gap fill covers is dropped.
            let (number, queued_text) = entry.remove_entry();
            if number == self.next_inbound_number {
                Message::parse(&queued_text)
                    .and_then(|message| self.handle_next_message(&message, context))
                    .ok_or_else(|| self.create_error(&queued_text))?;
            }
        }
        Ok(text.len())
    }

    fn write_requests(&mut self, context: &mut Context) -> Result<(), Disconnect> {
        if context.phase == Phase::Load
            && self.has_report
            && std::mem::take(&mut self.needs_repetition)
        {
            return Err(Disconnect::Move);
        }
        while let Some(request) = context.poll_request(&mut self.workload) {
            if self.stored_requests.len() == MAX_STORED_REQUEST_COUNT
                && let Some(oldest) = self.stored_requests.pop_front()
            {
                self.claims.remove_request(oldest.request.id);
            }
            let (number, send_time) = (self.next_outbound_number, context.now);
            self.stored_requests.push_back(StoredRequest { number, send_time, request });
            let (message_type, fields) = format_request(&request, send_time);
            self.write_message(message_type, &fields, context);
            context.requests.push((self.credentials.session, request, None));
        }
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.is_logged_in
    }
}
