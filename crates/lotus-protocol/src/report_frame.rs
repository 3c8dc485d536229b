//! A report as the leader encodes it once, and as a gateway then copies it to the member.

use crate::ServerMessage;
use crate::frame::{Frame, HEADER_LENGTH};
use lotus_types::{OrderId, Report, RequestId};
use std::mem::ManuallyDrop;

/// Appends the frame of a [`ServerMessage::Report`] to `output`.
#[inline]
pub fn encode_report(report: &Report, output: &mut Vec<u8>) {
    // The variant owns nothing, and a call of the destructor would keep the copy of `report`.
    ManuallyDrop::new(ServerMessage::Report(*report)).encode_inlined(output);
}

/// The frame of a [`ServerMessage::Report`](crate::ServerMessage::Report). Its other fields are
/// neither read nor validated.
#[derive(Clone, Copy, Debug)]
pub struct ReportFrame<'a> {
    /// The whole frame.
    pub bytes: &'a [u8],
    /// The report's number.
    pub number: u64,
    /// The request whose outcome it is.
    pub request_id: Option<RequestId>,
    /// Whether it is a `Rejected`.
    pub is_rejection: bool,
}

impl<'a> ReportFrame<'a> {
    /// Returns the first frame of `bytes`, if it is complete and a report.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let Frame { template_id, body, .. } = Frame::parse(bytes).ok()??;
        let read_u64 =
            |offset: usize| Some(u64::from_le_bytes(*body.get(offset..)?.first_chunk()?));
        // The template ids and offsets are those in `layout.rs`, which can never change.
        let request_id = match template_id {
            111..=113 | 162 => read_u64(32)?,
            114 | 116 | 144 | 163 => 0,
            115 | 117 | 118 | 130 | 143 | 145 | 160 => read_u64(24)?,
            _ => return None,
        };
        Some(Self {
            bytes: &bytes[..HEADER_LENGTH + body.len()],
            number: read_u64(0)?,
            request_id: (request_id != 0).then_some(RequestId(request_id)),
            is_rejection: template_id == 115,
        })
    }

    /// Returns the order's id, if it is an `Accepted`, a `Canceled` or an `Executed`.
    #[inline]
    pub fn find_order_id(&self) -> Option<OrderId> {
        let Frame { template_id, body, .. } = Frame::parse(self.bytes).ok()??;
        let offset = match template_id {
            111 | 113 | 162 => 40,
            114 => 32,
            _ => return None,
        };
        Some(OrderId(u64::from_le_bytes(*body.get(offset..)?.first_chunk()?)))
    }
}
