//! The [packed](lotus_ledger::packing) encoding of forwarded requests and of reports: the routing
//! fields, followed by a message of the member protocol.

use crate::{Downstream, ForwardedRequest, Upstream};
use lotus_ledger::encoding::{Item, PACKED_TAG};
use lotus_ledger::packing::{append_fields, take_fields};
use lotus_protocol::{ClientMessage, ReportFrame, ServerMessage};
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
        let mut header = [PACKED_TAG; 13];
        header[1..5].copy_from_slice(&session.0.to_le_bytes());
        header[5..].copy_from_slice(&stream_number.to_le_bytes());
        output.extend_from_slice(&header);
        ServerMessage::Report(*report).encode(output);
        true
    }

    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let (PackedReport { stream_number, session, frame }, rest) =
            PackedReport::split_first(input)?;
        let Ok(Some((ServerMessage::Report(report), _))) = ServerMessage::decode(frame.bytes)
        else {
            return None;
        };
        *input = rest;
        Some(Self::Report {
            stream_number,
            session,
            report: LabeledReport { report, labels: None },
        })
    }
}

/// A [`Downstream::Report`] without labels that is still in the member's format.
#[derive(Clone, Copy, Debug)]
pub struct PackedReport<'a> {
    /// Counts the partition's reports to this gateway.
    pub stream_number: u64,
    /// The recipient.
    pub session: SessionId,
    /// What it receives.
    pub frame: ReportFrame<'a>,
}

impl<'a> PackedReport<'a> {
    /// Returns the first of `items` and the others, if the first is such a report.
    #[inline(always)]
    pub fn split_first(mut items: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let [PACKED_TAG] = take_array(&mut items)? else { return None };
        let session = SessionId(u32::from_le_bytes(take_array(&mut items)?));
        let stream_number = u64::from_le_bytes(take_array(&mut items)?);
        let frame = ReportFrame::parse(items)?;
        Some((Self { stream_number, session, frame }, &items[frame.bytes.len()..]))
    }
}

#[inline(always)]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let array;
    (array, *input) = input.split_first_chunk()?;
    Some(*array)
}

#[cfg(test)]
mod tests;
