//! One connection of a FIX session.

use super::ledger::Ledger;
use super::messages::read_reason;
use crate::machine::convert_to_ns;
use crate::retry::Timeout;
use crate::{ConnectionId, DisconnectReason, SessionEvent, SessionOptions};
use lotus_fix::message_type::*;
use lotus_fix::{
    Disconnect, FieldError, Link, Message, Output, REPLAY_COMPLETE_ID, Received, RequestIds, tag,
};
use lotus_protocol::LogoutReason;
use lotus_types::RequestId;

#[derive(Debug)]
pub(super) struct Connection {
    pub id: ConnectionId,
    pub link: Link,
    /// The ids that the venue gives to this connection's requests.
    pub request_ids: RequestIds,
    /// When the venue's `Logon` arrived.
    pub login_time: Option<u64>,
    pub is_logging_out: bool,
    pub is_replay_complete: bool,
    /// Runs while a response is awaited. Any message restarts it.
    pub timeout: Option<Timeout>,
}

fn create_logout(reason: LogoutReason, text: impl ToString) -> DisconnectReason {
    DisconnectReason::Logout { reason, value: 0, text: text.to_string() }
}

pub(super) fn read_logout(message: &Message) -> DisconnectReason {
    use LogoutReason::*;
    let text = message.get_field(tag::TEXT).unwrap_or("");
    let mut reasons =
        [Requested, BadCredentials, Superseded, IdleTimeout, SlowConsumer, Move].into_iter();
    let reason = reasons.find(|reason| text.starts_with(&format!("{reason:?}:")));
    create_logout(reason.unwrap_or(ProtocolError), text)
}

fn convert_disconnect(disconnect: Disconnect) -> DisconnectReason {
    match disconnect {
        Disconnect::Violation(text) => create_logout(LogoutReason::ProtocolError, text),
        _ => DisconnectReason::ResponseTimeout,
    }
}

impl Connection {
    pub fn get_next_request_id(&self) -> RequestId {
        self.request_ids.get_id(self.link.get_next_outbound())
    }

    pub fn await_response(&mut self, now: u64, options: &SessionOptions) {
        let duration_ns = convert_to_ns(options.response_timeout);
        self.timeout.get_or_insert_with(|| Timeout::start(now, duration_ns));
    }

    fn send_test_request(&mut self, output: &mut Output, id: &str) {
        self.link
            .send_message(output, TEST_REQUEST, |writer| _ = writer.put_text(tag::TEST_REQ_ID, id));
    }

    pub fn handle_logon(
        &mut self,
        output: &mut Output,
        message: &Message,
    ) -> Result<(), DisconnectReason> {
        match message.get_type() {
            LOGON => {}
            LOGOUT => return Err(read_logout(message)),
            _ => return Err(DisconnectReason::UnexpectedMessage("message before Logon")),
        }
        (message.get_number())
            .and_then(|number| self.link.handle_logon(number, output.now))
            .and_then(|()| self.link.check_timers(output))
            .map_err(convert_disconnect)?;
        self.login_time = Some(output.now);
        self.send_test_request(output, REPLAY_COMPLETE_ID);
        Ok(())
    }

    pub fn handle_message(
        &mut self,
        output: &mut Output,
        message: &Message,
        ledger: &mut Ledger,
        events: &mut Vec<SessionEvent>,
    ) -> Result<(), DisconnectReason> {
        let mut failure = None;
        let mut handle = |link: &mut Link, output: &mut Output, message: &Message| {
            match message.get_type() {
                HEARTBEAT => {
                    self.is_replay_complete |=
                        message.find_field(tag::TEST_REQ_ID)? == Some(REPLAY_COMPLETE_ID);
                }
                TEST_REQUEST => {
                    let id: &str = message.get_field(tag::TEST_REQ_ID)?;
                    link.send_message(output, HEARTBEAT, |writer| {
                        _ = writer.put_text(tag::TEST_REQ_ID, id)
                    });
                }
                RESEND_REQUEST => {
                    ledger.resend_requests(link, output, link.get_resend_range(message)?)
                }
                LOGOUT | REJECT => return Ok(Some(read_logout(message))),
                NEWS if message.find_field(tag::HEADLINE)?
                    == Some(lotus_fix::HISTORY_CHANGED_HEADLINE) =>
                {
                    let text: &str = message.get_field(tag::TEXT)?;
                    if !ledger.follow_fork(text) {
                        return Ok(Some(create_logout(LogoutReason::InvalidReportNumber, text)));
                    }
                }
                NEWS if message.find_field(tag::HEADLINE)?
                    == Some(lotus_fix::REPORTS_EXPIRED_HEADLINE) =>
                {
                    events.extend(ledger.skip_expired_reports(message.get_field(tag::TEXT)?));
                }
                BUSINESS_MESSAGE_REJECT => match message.get_field(tag::BUSINESS_REJECT_REASON)? {
                    "0" => return ledger.handle_dropped_copy(output.now, message, events),
                    "1" => ledger.handle_report(message, events)?,
                    _ => ledger.handle_refusal(message, read_reason(message)?, events)?,
                },
                _ => ledger.handle_report(message, events)?,
            }
            Ok(None)
        };
        let result = self.link.handle_message(
            output,
            (message, output.now),
            |link: &mut Link, output: &mut Output, received: Received| {
                let describe =
                    |error: FieldError| Some(create_logout(LogoutReason::ProtocolError, error));
                let reason = handle(link, output, received.message).unwrap_or_else(describe);
                failure = failure.take().or(reason);
                Ok(())
            },
        );
        // A gap fill in either direction may have covered the request or its reply.
        if !self.is_replay_complete && matches!(message.get_type(), RESEND_REQUEST | SEQUENCE_RESET)
        {
            self.send_test_request(output, REPLAY_COMPLETE_ID);
        }
        failure.map_or(result.map_err(convert_disconnect), Err)
    }

    /// Does what is due, and returns when to call it again.
    pub fn check_timers(&mut self, output: &mut Output) -> Result<u64, DisconnectReason> {
        let is_step_due = self.timeout.is_some_and(|timeout| output.now >= timeout.get_deadline());
        let has_expired = self.timeout.as_mut().is_some_and(|timeout| timeout.advance(output.now));
        let deadline = self.timeout.map_or(u64::MAX, |timeout| timeout.get_deadline());
        match (self.login_time, has_expired) {
            (None, true) => return Err(DisconnectReason::LoginTimeout),
            (None, false) => return Ok(deadline),
            (Some(_), true) => return Err(DisconnectReason::ResponseTimeout),
            // FIX has no `Pending`, so only a probe tells a slow outcome from a stopped gateway.
            (Some(_), false) if is_step_due => self.send_test_request(output, "Probe"),
            (Some(_), false) => {}
        }
        Ok(deadline.min(self.link.check_timers(output).map_err(convert_disconnect)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_fix::{CompId, Frame, split_frame};
    use lotus_types::{Action, OrderId, PartitionId, Request, Side};

    fn create_link(ids: [&str; 2]) -> Link {
        Link::new(ids.map(|id| CompId::from(id).unwrap()), 1, 1, 30, 0)
    }

    #[test]
    fn continues_if_the_reports_that_may_answer_a_request_have_expired() {
        let mut connection = Connection {
            id: ConnectionId(0),
            link: create_link(["1", "LOTUS"]),
            request_ids: RequestIds::new(1, 0),
            login_time: Some(0),
            is_logging_out: false,
            is_replay_complete: true,
            timeout: None,
        };
        let (mut ledger, mut output) = (Ledger::new(1), Output::default());
        let action = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
        let request = Request { request_id: RequestId(1), symbol: "A".parse().unwrap(), action };
        ledger.send_request(&mut connection.link, &mut output, request, 0).unwrap();
        let (mut venue_link, mut venue_output) = (create_link(["LOTUS", "1"]), Output::default());
        venue_link.send_message(&mut venue_output, BUSINESS_MESSAGE_REJECT, |writer| {
            writer
                .put_value(tag::REF_SEQ_NUM, 1_u32)
                .put_value(tag::BUSINESS_REJECT_REASON, 0_u32)
                .put_text(tag::TEXT, "CopyDropped: x; partition=0; last_report=6; skipped=1-6");
        });
        let Frame::Message(message) = split_frame(&venue_output.bytes) else {
            panic!("no message")
        };

        let mut events = Vec::new();
        connection.handle_message(&mut output, &message, &mut ledger, &mut events).unwrap();

        let (partition, request_id) = (PartitionId(0), RequestId(1));
        let anomaly = crate::SessionAnomaly::UnknownOutcome { partition, request_id };
        assert_eq!(events, [SessionEvent::Anomaly(anomaly)]);
    }
}
