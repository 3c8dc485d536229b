//! The [packed](lotus_ledger::packing) encoding of forwarded requests and of reports: the routing
//! fields, followed by a message of the member protocol.

use crate::{Downstream, ForwardedRequest, Upstream};
use lotus_ledger::encoding::Item;
use lotus_ledger::packing::{append_fields, take_fields};
use lotus_protocol::{ClientMessage, ServerMessage};
use lotus_types::{FirmId, LabeledReport, SessionId};

impl Item for Upstream {
    #[inline(always)]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        match self {
            Self::Request(forwarded @ ForwardedRequest { label: None, .. })
                if forwarded.previous_order_ids.is_empty() =>
            {
                let ForwardedRequest { session, session_epoch, firm, request, .. } = *forwarded;
                append_fields(output, [session.0.into(), session_epoch, firm.0.into()]);
                ClientMessage::Request { request, expiry: forwarded.deadline }.encode(output);
                true
            }
            _ => false,
        }
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let [session, session_epoch, firm] = take_fields(input)?;
        let Ok(Some((ClientMessage::Request { request, expiry }, length))) =
            ClientMessage::decode(input)
        else {
            return None;
        };
        *input = &input[length..];
        Some(Self::Request(ForwardedRequest {
            session: SessionId(session.try_into().ok()?),
            session_epoch,
            firm: FirmId(firm.try_into().ok()?),
            deadline: expiry,
            request,
            previous_order_ids: Box::default(),
            label: None,
        }))
    }
}

impl Item for Downstream {
    #[inline(always)]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Report { stream_number, session, report: LabeledReport { report, labels: None } } =
            self
        else {
            return false;
        };
        append_fields(output, [*stream_number, session.0.into()]);
        ServerMessage::Report(*report).encode(output);
        true
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let [stream_number, session] = take_fields(input)?;
        let Ok(Some((ServerMessage::Report(report), length))) = ServerMessage::decode(input) else {
            return None;
        };
        *input = &input[length..];
        let session = SessionId(session.try_into().ok()?);
        Some(Self::Report {
            stream_number,
            session,
            report: LabeledReport { report, labels: None },
        })
    }
}

#[cfg(test)]
mod tests;
