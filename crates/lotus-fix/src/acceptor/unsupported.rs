//! Rejects a well-formed request with a field that the venue cannot obey.
//!
//! The rejection depends only on the request, so a resend gets the same one without a journal entry.
//! Only message 9 needs the order's status, for which the partition gets a status request.

use super::requests::DecodedRequest;
use super::responses::{NO_ORDER_ID, REJECTED, ResponseId, get_order_rejection_code};
use crate::message_type::{
    BUSINESS_MESSAGE_REJECT, EXECUTION_REPORT, ORDER_CANCEL_REJECT, ORDER_MASS_CANCEL_REPORT,
};
use crate::{FieldError, FieldProblem, Message, Writer, tag};
use lotus_types::{
    Action, LabeledReport, Price, ProtectionAction, RejectReason, Report, ReportKind, ReportLabels,
    RequestKind, RequestLabel, SessionId, TargetState, Timestamp,
};

/// A longer value could make a rejection exceed the highest `BodyLength`.
const MAX_ECHOED_LENGTH: usize = 256;

/// Fails if a rejection could not repeat the fields of `message`.
pub(super) fn check_echoed_lengths(message: &Message) -> Result<(), FieldError> {
    use tag::{
        ACCOUNT, CL_ORD_ID, MASS_STATUS_REQ_ID, ORD_STATUS_REQ_ID, ORDER_QTY, ORIG_CL_ORD_ID,
        SYMBOL,
    };
    message.iterate_fields().try_for_each(|(tag, value)| match tag {
        ACCOUNT | CL_ORD_ID | MASS_STATUS_REQ_ID | ORD_STATUS_REQ_ID | ORDER_QTY
        | ORIG_CL_ORD_ID | SYMBOL
            if value.len() > MAX_ECHOED_LENGTH =>
        {
            Err(FieldError { tag, problem: FieldProblem::TooLong(MAX_ECHOED_LENGTH) })
        }
        _ => Ok(()),
    })
}

/// Returns the reason whose name starts the `Text` of a rejection for `tag`.
pub(super) fn get_reject_reason(tag: u32) -> RejectReason {
    match tag {
        tag::PRICE => RejectReason::InvalidPrice,
        tag::ORDER_QTY => RejectReason::InvalidQuantity,
        _ => RejectReason::InvalidOptions,
    }
}

/// Returns the rejection for which `status` was requested, if it is the status of a live order.
pub(super) fn convert_to_rejection(status: &LabeledReport) -> Option<LabeledReport> {
    let ReportKind::OrderStatus { request_id, order_id, .. } = status.report.kind else {
        return None;
    };
    let labels = status.labels.as_deref()?;
    let RequestKind::Unsupported { tag, .. } = labels.request?.kind else { return None };
    let kind = ReportKind::Rejected { request_id, order_id, reason: get_reject_reason(tag) };
    Some(LabeledReport {
        report: Report { kind, ..status.report },
        labels: Some(Box::new(ReportLabels { target: TargetState::Unknown, ..*labels })),
    })
}

impl DecodedRequest {
    /// Returns what the partition executes. For an unsupported cancel or replace that has no effect.
    pub fn get_submission(&self) -> (Action, RequestLabel) {
        let Some(FieldError { tag, .. }) = self.unsupported_field else {
            return (self.action, self.label);
        };
        let is_replace = self.label.kind != RequestKind::Cancel;
        let action = ProtectionAction::OrderStatus { order_id: self.action.get_order_id() };
        let kind = RequestKind::Unsupported { is_replace, tag };
        (Action::Protection(action), RequestLabel { kind, ..self.label })
    }

    /// Returns the frame that rejects `message`, which was first sent at `time`. Returns `None` if
    /// the partition must answer it.
    pub fn create_rejection(
        &self,
        message: &Message,
        session: SessionId,
        time: Timestamp,
    ) -> Option<Box<[u8]>> {
        use RequestKind::*;
        let (error, RequestLabel { kind, message_number, .. }) =
            (self.unsupported_field?, self.label);
        let id = ResponseId::Request(time.0 / 1000, message_number, session);
        let is_unlisted = error.tag == tag::SYMBOL && !self.has_valid_names;
        let reason =
            if is_unlisted { RejectReason::UnknownSymbol } else { get_reject_reason(error.tag) };
        let get_text = |tag| message.get_field::<&str>(tag).ok();
        let copy_fields = |writer: &mut Writer, tags: &[u32]| {
            for (tag, text) in tags.iter().filter_map(|&tag| Some((tag, get_text(tag)?))) {
                writer.put_text(tag, text);
            }
        };
        let message_type = match kind {
            Cancel | Replace(_) if self.has_valid_names => return None,
            Cancel | Replace(_) if error.tag != tag::CL_ORD_ID => ORDER_CANCEL_REJECT,
            New(_) => EXECUTION_REPORT,
            Status if !self.has_valid_names => EXECUTION_REPORT,
            CancelInstrument | CancelAll => ORDER_MASS_CANCEL_REPORT,
            _ => BUSINESS_MESSAGE_REJECT,
        };
        Some(Writer::create_frame(message_type, |writer| {
            match message_type {
                EXECUTION_REPORT => {
                    copy_fields(writer, &[tag::CL_ORD_ID, tag::SYMBOL, tag::ACCOUNT]);
                    if kind == Status {
                        copy_fields(writer, &[tag::ORD_STATUS_REQ_ID]);
                        writer.put_value(tag::SECONDARY_ORDER_ID, id);
                    } else if message.get_field::<Price>(tag::ORDER_QTY).is_ok() {
                        copy_fields(writer, &[tag::ORDER_QTY]);
                    }
                    writer.put_text(tag::EXEC_TYPE, if kind == Status { "I" } else { REJECTED });
                    writer.put_text(tag::ORDER_ID, NO_ORDER_ID).put_value(tag::EXEC_ID, id);
                    writer.put_text(tag::ORD_STATUS, REJECTED);
                    writer.put_text(tag::SIDE, get_text(tag::SIDE).unwrap_or("7"));
                    writer.put_value(tag::ORD_REJ_REASON, get_order_rejection_code(reason));
                    for tag in [tag::LEAVES_QTY, tag::CUM_QTY, tag::AVG_PX] {
                        writer.put_text(tag, "0");
                    }
                }
                // No order can have that symbol or `ClOrdID`.
                ORDER_CANCEL_REJECT => {
                    copy_fields(writer, &[tag::CL_ORD_ID, tag::ORIG_CL_ORD_ID]);
                    writer.put_text(tag::ORDER_ID, NO_ORDER_ID).put_text(tag::ORD_STATUS, REJECTED);
                    writer
                        .put_value(tag::SECONDARY_ORDER_ID, id)
                        .put_text(tag::CXL_REJ_REASON, "1");
                    writer
                        .put_text(tag::CXL_REJ_RESPONSE_TO, if kind == Cancel { "1" } else { "2" });
                }
                ORDER_MASS_CANCEL_REPORT => {
                    copy_fields(writer, &[tag::CL_ORD_ID, tag::MASS_CANCEL_REQUEST_TYPE]);
                    copy_fields(writer, &[tag::SYMBOL, tag::SIDE]);
                    writer.put_value(tag::ORDER_ID, id).put_text(tag::MASS_CANCEL_RESPONSE, "0");
                    writer.put_value(tag::MASS_CANCEL_REJECT_REASON, u32::from(is_unlisted));
                    writer.put_text(tag::TOTAL_AFFECTED_ORDERS, "0");
                }
                _ => {
                    let id_tag = match kind {
                        ListInstrument | ListAll => tag::MASS_STATUS_REQ_ID,
                        CancelInstrumentQuotes => tag::QUOTE_ID,
                        QuoteProtection => tag::QUOTE_STATUS_REQ_ID,
                        _ => tag::CL_ORD_ID,
                    };
                    let code = if is_unlisted && id_tag != tag::CL_ORD_ID { "2" } else { "0" };
                    writer.put_value(tag::REF_SEQ_NUM, message_number);
                    writer.put_text(tag::REF_MSG_TYPE, message.get_type());
                    let name = get_text(id_tag).expect("a request without an id gets a Reject");
                    writer.put_text(tag::BUSINESS_REJECT_REF_ID, name);
                    writer.put_text(tag::BUSINESS_REJECT_REASON, code);
                }
            }
            if message_type != BUSINESS_MESSAGE_REJECT {
                writer.put_time(tag::TRANSACT_TIME, time);
            }
            writer.put_explanation(format_args!("{reason:?}: {error}"));
        }))
    }
}
