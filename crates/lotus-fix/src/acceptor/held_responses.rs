//! The responses that must follow certain reports: a summary, or message j with 380=0. During a
//! rewind they wait until every report has been sent again.

use super::Sender;
use super::application::{Application, Delivery};
use super::resend::parse_stored_frame;
use crate::message_type::{MASS_QUOTE_ACKNOWLEDGEMENT, ORDER_MASS_CANCEL_REPORT};
use crate::{Message, Writer, tag};
use lotus_types::{ClientOrderId, RequestLabel};
use std::collections::{BTreeSet, VecDeque};

/// The held responses that one activation sends.
const BATCH_LENGTH: usize = 32;

#[derive(Debug, Default)]
pub(super) struct HeldResponses {
    /// Each frame with its `PossResend`.
    frames: VecDeque<(Box<[u8]>, bool)>,
    /// The `MsgSeqNum` and id of the requests that they answer.
    requests: BTreeSet<(u32, ClientOrderId)>,
}

/// Returns the `MsgSeqNum` and id of the request that a held `message` answers.
fn read_request(message: &Message) -> Option<(u32, ClientOrderId)> {
    let number = message.get_field(tag::REF_SEQ_NUM).ok().or_else(|| {
        let id = message.get_field::<&str>(tag::EXEC_ID).or(message.get_field(tag::ORDER_ID));
        let id = id.or(message.get_field(tag::QUOTE_REQ_ID));
        id.ok()?.split('-').nth(1)?.parse().ok()
    });
    let id_tags =
        [tag::BUSINESS_REJECT_REF_ID, tag::MASS_STATUS_REQ_ID, tag::CL_ORD_ID, tag::QUOTE_ID];
    number.zip(id_tags.into_iter().find_map(|tag| message.get_field(tag).ok()))
}

impl HeldResponses {
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn has_response(&self, request: &RequestLabel) -> bool {
        self.requests.contains(&(request.message_number, request.client_order_id))
    }

    /// Holds the stored response `frame` if it must follow reports, and returns whether it must.
    pub fn try_hold_frame(&mut self, frame: &[u8]) -> bool {
        let message = parse_stored_frame(frame);
        let follows_reports = message.get_type() == ORDER_MASS_CANCEL_REPORT
            // The rejection of a side precedes the outcome, which can be a report.
            || (message.get_type() == MASS_QUOTE_ACKNOWLEDGEMENT
                && !message.has_value(tag::NO_QUOTE_SETS, "1"))
            || message.get_flag(tag::LAST_RPT_REQUESTED) == Ok(true)
            || message.get_field(tag::BUSINESS_REJECT_REASON) == Ok("0");
        if follows_reports {
            self.hold_message(&message, true);
        }
        follows_reports
    }

    fn hold_message(&mut self, message: &Message, is_resend: bool) {
        self.requests.extend(read_request(message));
        self.frames.push_back((message.get_bytes().into(), is_resend));
    }
}

impl Application {
    /// Sends a response that is no report, after every report so far.
    pub fn send_after_reports(
        &mut self,
        sender: &mut Sender,
        (message_type, is_resend): (&str, bool),
        write_body: impl FnOnce(&mut Writer),
    ) {
        if !self.is_rewinding() {
            let header = (message_type, Delivery { is_report: false, is_resend });
            return self.send_response(sender, header, write_body);
        }
        let frame = Writer::create_frame(message_type, write_body);
        self.held_responses.hold_message(&parse_stored_frame(&frame), is_resend);
    }

    /// Sends one batch of the held responses, if they are due. Returns whether more are due.
    pub fn release_held_responses(&mut self, sender: &mut Sender) -> bool {
        if self.held_responses.is_empty() || self.is_rewinding() {
            return false;
        }
        for _ in 0..BATCH_LENGTH {
            let Some((frame, is_resend)) = self.held_responses.frames.pop_front() else { break };
            let message = parse_stored_frame(&frame);
            if let Some(request) = read_request(&message) {
                self.held_responses.requests.remove(&request);
            }
            self.send_prepared_response(sender, &message, is_resend);
        }
        !self.held_responses.is_empty()
    }
}
