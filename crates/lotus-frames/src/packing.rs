//! The fixed layouts of what every ordinary request causes between nodes: the header of a stream's
//! frame, the forwarded request and its report. The last two start with `PACKED_TAG` and their
//! routing fields, little-endian, and continue with a message of the member protocol.

use crate::{Downstream, ForwardedRequest, FrameHeader, StreamId, Upstream};
use lotus_ledger::encoding::{Item, PACKED_TAG, append_encoded};
use lotus_protocol::{ClientMessage, ReportFrame, ServerMessage};
use lotus_types::{FirmId, LabeledReport, OrderId, PartitionId, ReportKind, SessionId};

impl FrameHeader {
    /// Appends the same bytes as `postcard`.
    #[inline(always)]
    pub(crate) fn append_to(self, output: &mut Vec<u8>) {
        let (Self::Upstream(stream) | Self::Downstream(stream)) = self else {
            return append_encoded(output, &self);
        };
        let mut bytes = [matches!(self, Self::Downstream(_)).into(); 11];
        bytes[1..3].copy_from_slice(&stream.partition.0.to_le_bytes());
        bytes[3..].copy_from_slice(&stream.nonce.to_le_bytes());
        output.extend_from_slice(&bytes);
    }

    /// Returns the header of `frame`, and what follows it.
    #[inline(always)]
    pub fn split_frame(frame: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let Some((&[kind @ 0..=1, low, high, ref nonce @ ..], body)) =
            frame.split_first_chunk::<11>()
        else {
            return postcard::take_from_bytes(frame);
        };
        let partition = PartitionId(u16::from_le_bytes([low, high]));
        let stream = StreamId { partition, nonce: u64::from_le_bytes(*nonce) };
        Ok((if kind == 0 { Self::Upstream(stream) } else { Self::Downstream(stream) }, body))
    }
}

/// A cancel's earlier order ids follow its message.
impl Item for Upstream {
    #[inline(always)]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Request(forwarded @ ForwardedRequest { label: None, .. }) = self else {
            return false;
        };
        let Ok(id_count) = u8::try_from(forwarded.previous_order_ids.len()) else { return false };
        let mut header = [PACKED_TAG; 18];
        header[1] = id_count;
        header[2..6].copy_from_slice(&forwarded.session.0.to_le_bytes());
        header[6..10].copy_from_slice(&forwarded.firm.0.to_le_bytes());
        header[10..].copy_from_slice(&forwarded.login_token.to_le_bytes());
        output.extend_from_slice(&header);
        ClientMessage::Request { request: forwarded.request, expiry: forwarded.deadline }
            .encode(output);
        forwarded.previous_order_ids.iter().for_each(|id| output.extend(id.0.to_le_bytes()));
        true
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let header = &mut &take_array::<18>(input)?[..];
        let [_, id_count] = take_array(header)?;
        let session = SessionId(u32::from_le_bytes(take_array(header)?));
        let firm = FirmId(u32::from_le_bytes(take_array(header)?));
        let login_token = u64::from_le_bytes(take_array(header)?);
        let Ok(Some((ClientMessage::Request { request, expiry: deadline }, length))) =
            ClientMessage::decode(input)
        else {
            return None;
        };
        *input = &input[length..];
        let take_id = |_| Some(OrderId(u64::from_le_bytes(take_array(input)?)));
        let previous_order_ids = match id_count {
            0 => Box::default(),
            _ => (0..id_count).map(take_id).collect::<Option<_>>()?,
        };
        Some(Self::Request(ForwardedRequest {
            session,
            login_token,
            firm,
            deadline,
            request,
            previous_order_ids,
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
        // A gateway copies a packed report as it is, but must convert this one for version 1.
        if let ReportKind::TradeBroken(_) = report.kind {
            return false;
        }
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
