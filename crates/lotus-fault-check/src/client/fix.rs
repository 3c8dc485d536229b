//! A FIX 4.4 initiator. Like a stock engine, it keeps its sequence numbers across connections and
//! resends every request that the venue asks for, answered or not.

use std::collections::{BTreeMap, VecDeque};

use super::fix_codec::{self, Message, format_time};
use super::{Context, Credentials, Disconnect, Phase, Protocol};

/// Far above the 4,096 messages after which the venue asks for a confirmation.
const MAX_STORED_REQUEST_COUNT: usize = 65_536;

/// The requests of a [`FixSession`], and what it does with the venue's responses.
pub trait FixApplication: Send {
    type Request: Send;

    /// Returns the message type and the fields after the header.
    fn format_request(request: &Self::Request, time: u64) -> (&'static str, String);

    /// Returns the next request that is due, with its id.
    fn poll_request(&mut self, context: &mut Context) -> Option<(u64, Self::Request)>;

    /// `last_input_time` is that of the previous connection, if there was one.
    fn handle_logon(&mut self, last_input_time: Option<u64>, context: &mut Context);

    /// Returns `None` if the application message `message` is invalid.
    fn handle_response(&mut self, message: &Message, context: &mut Context) -> Option<()>;

    fn handle_gap_fill(&mut self) {}

    fn handle_resend(&self, _request: &Self::Request, _context: &mut Context) {}

    /// The session no longer stores this request.
    fn remove_request(&mut self, request_id: u64);
}

struct StoredRequest<Request> {
    number: u64,
    send_time: u64,
    id: u64,
    request: Request,
}

pub struct FixSession<Application: FixApplication> {
    credentials: Credentials,
    application: Application,
    next_outbound_number: u64,
    next_inbound_number: u64,
    is_logged_in: bool,
    has_report: bool,
    /// Whether to leave before confirming the first report, so that every run has a repeated one.
    needs_repetition: bool,
    last_input_time: Option<u64>,
    stored_requests: VecDeque<StoredRequest<Application::Request>>,
    /// Messages that arrived after a gap, by `MsgSeqNum`.
    queued_messages: BTreeMap<u64, String>,
}

impl<Application: FixApplication> FixSession<Application> {
    pub fn new(credentials: Credentials, application: Application) -> Self {
        Self {
            credentials,
            application,
            next_outbound_number: 1,
            next_inbound_number: 1,
            is_logged_in: false,
            has_report: false,
            needs_repetition: true,
            last_input_time: None,
            stored_requests: VecDeque::new(),
            queued_messages: BTreeMap::new(),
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
                Application::format_request(&stored.request, stored.send_time),
            );
            next_number = stored.number + 1;
        }
        if next_number < range.end {
            resend(next_number, now, format_gap_fill(range.end));
        }
        requests.for_each(|stored| self.application.handle_resend(&stored.request, context));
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
                self.application.handle_logon(self.last_input_time, context);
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
        match message.get_text(35)? {
            "A" | "0" | "2" => {}
            "1" => self.write_message("0", &format!("112={}|", message.get_text(112)?), context),
            "4" => {
                self.application.handle_gap_fill();
                self.next_inbound_number =
                    message.get_integer(36).filter(|&number| number >= self.next_inbound_number)?
            }
            "j" if message.get_integer(380)? != 1 && !self.is_request_named(message)? => {
                return None;
            }
            message_type => {
                self.has_report |= message_type == "8";
                self.application.handle_response(message, context)?
            }
        }
        Some(())
    }

    /// Returns whether the number, type and id in message j are those of one request.
    fn is_request_named(&self, message: &Message) -> Option<bool> {
        let number = message.get_integer(45)?;
        Some(match self.stored_requests.binary_search_by_key(&number, |stored| stored.number) {
            Ok(index) => {
                let StoredRequest { id, request, .. } = &self.stored_requests[index];
                *id == message.get_integer(379)?
                    && Application::format_request(request, 0).0 == message.get_text(372)?
            }
            Err(index) => index == 0 && self.stored_requests.len() == MAX_STORED_REQUEST_COUNT,
        })
    }

    fn create_error(&self, text: &str) -> Disconnect {
        let (number, text) = (self.next_inbound_number, text.replace('\x01', "|"));
        Disconnect::ProtocolError(format!(
            "unexpected FIX message; next number {number}: {text:.600}"
        ))
    }
}

impl<Application: FixApplication> Protocol for FixSession<Application> {
    fn write_login(&mut self, context: &mut Context) {
        self.is_logged_in = false;
        self.queued_messages.clear();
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
        while let Some((id, request)) = self.application.poll_request(context) {
            if self.stored_requests.len() == MAX_STORED_REQUEST_COUNT
                && let Some(oldest) = self.stored_requests.pop_front()
            {
                self.application.remove_request(oldest.id);
            }
            let (number, send_time) = (self.next_outbound_number, context.now);
            let (message_type, fields) = Application::format_request(&request, send_time);
            self.stored_requests.push_back(StoredRequest { number, send_time, id, request });
            self.write_message(message_type, &fields, context);
        }
        Ok(())
    }

    fn is_logged_in(&self) -> bool {
        self.is_logged_in
    }
}
