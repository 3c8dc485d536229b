//! The fixed layouts of what every ordinary request causes between nodes: the header of a stream's
//! frame, the envelope of the request and its report. Integers are little-endian.

use crate::{Downstream, FrameHeader, StreamId};
use lotus_ledger::encoding::{Item, PACKED_TAG, append_encoded};
use lotus_ledger::packing::{RecordFields, RequestRecord};
use lotus_protocol::{ReportFrame, ServerMessage, encode_report};
use lotus_types::{
    EncodedReportLabels, FirmId, LabeledReport, PartitionId, Report, ReportLabels, SessionId,
    Symbol,
};

/// Starts a report that a gateway must decode. Its labels follow it, as a `Some` in `postcard`.
const LABELED_TAG: u8 = PACKED_TAG - 1;

impl FrameHeader {
    /// Appends the same bytes as `postcard`.
    #[inline(always)]
    pub(crate) fn append_to(self, output: &mut Vec<u8>) {
        let (Self::Upstream(stream) | Self::Downstream(stream)) = self else {
            return append_encoded(output, &self);
        };
        let mut bytes = [matches!(self, Self::Downstream(_)).into(); 12];
        bytes[1..3].copy_from_slice(&stream.partition.0.to_le_bytes());
        bytes[3] = stream.shard;
        bytes[4..].copy_from_slice(&stream.nonce.to_le_bytes());
        output.extend_from_slice(&bytes);
    }

    /// Returns the header of `frame`, and what follows it.
    #[inline(always)]
    pub fn split_frame(frame: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let Some((&[kind @ 0..=1, low, high, shard, ref nonce @ ..], body)) =
            frame.split_first_chunk::<12>()
        else {
            return postcard::take_from_bytes(frame);
        };
        if shard >= lotus_types::GatewayId::MAX_SHARD_COUNT {
            return Err(postcard::Error::DeserializeBadEncoding);
        }
        let partition = PartitionId(u16::from_le_bytes([low, high]));
        let stream = StreamId { partition, shard, nonce: u64::from_le_bytes(*nonce) };
        Ok((if kind == 0 { Self::Upstream(stream) } else { Self::Downstream(stream) }, body))
    }
}

/// What a leader needs to admit a member request, and does not log. The request's record follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestEnvelope {
    /// The sender's firm.
    pub firm: FirmId,
    /// The instrument.
    pub symbol: Symbol,
    /// In the gateway's clock.
    pub deadline: u64,
}

impl RequestEnvelope {
    /// Returns whether the first of `items` is a member request.
    #[inline(always)]
    pub fn is_first(items: &[u8]) -> bool {
        items.first() == Some(&PACKED_TAG)
    }

    /// Appends the envelope and the record.
    #[inline(always)]
    pub fn append_request(self, fields: RecordFields, output: &mut Vec<u8>) {
        let mut bytes = [PACKED_TAG; 21];
        bytes[1..5].copy_from_slice(&self.firm.0.to_le_bytes());
        bytes[5..13].copy_from_slice(&self.symbol.0);
        bytes[13..].copy_from_slice(&self.deadline.to_le_bytes());
        output.extend_from_slice(&bytes);
        fields.append_to(output);
    }

    /// Checks the request at the start of `input`, and advances `input`.
    #[inline(always)]
    pub fn take_request<'a>(input: &mut &'a [u8]) -> postcard::Result<(Self, RequestRecord<'a>)> {
        Self::parse_request(input).ok_or(postcard::Error::DeserializeBadEncoding)
    }

    /// Returns the symbol of the first of `items`. It is meaningless unless that is a request.
    #[inline(always)]
    pub fn peek_symbol(items: &[u8]) -> Option<Symbol> {
        take_array(&mut items.get(5..)?).map(Symbol)
    }

    #[inline(always)]
    fn parse_request<'a>(input: &mut &'a [u8]) -> Option<(Self, RequestRecord<'a>)> {
        let bytes = &mut &input.split_off(..21)?[1..];
        let firm = FirmId(u32::from_le_bytes(take_array(bytes)?));
        let (symbol, deadline) =
            (Symbol(take_array(bytes)?), u64::from_le_bytes(take_array(bytes)?));
        Some((Self { firm, symbol, deadline }, RequestRecord::take_from(input)?))
    }
}

/// Appends a [`Downstream::Report`], with `report` in the member's format.
#[inline(always)]
pub fn append_report(
    output: &mut Vec<u8>,
    stream_number: u64,
    session: SessionId,
    report: &Report,
    labels: Option<&EncodedReportLabels>,
) {
    let is_labeled = labels.is_some();
    let mut header = [if is_labeled { LABELED_TAG } else { PACKED_TAG }; 13];
    header[1..5].copy_from_slice(&session.0.to_le_bytes());
    header[5..].copy_from_slice(&stream_number.to_le_bytes());
    output.extend_from_slice(&header);
    encode_report(report, output);
    if let Some(labels) = labels {
        output.push(true.into());
        output.extend_from_slice(labels.as_bytes());
    }
}

impl Item for Downstream {
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Report { stream_number, session, report } = self else { return false };
        let labels = report.labels.as_deref().map(EncodedReportLabels::from);
        append_report(output, *stream_number, *session, &report.report, labels.as_ref());
        true
    }

    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let (tag, session, stream_number) = take_report_header(input)?;
        let (ServerMessage::Report(report), length) = ServerMessage::decode(input).ok()?? else {
            return None;
        };
        *input = &input[length..];
        let labels = match tag {
            PACKED_TAG => None,
            LABELED_TAG => {
                *input = input.strip_prefix(&[true.into()])?;
                Some(ReportLabels::take_boxed(input)?)
            }
            _ => return None,
        };
        Some(Self::Report { stream_number, session, report: LabeledReport { report, labels } })
    }
}

/// Returns the recipient of the first of `items`, if that is a report with labels.
#[inline(always)]
pub fn peek_labeled_session(mut items: &[u8]) -> Option<SessionId> {
    take_report_header(&mut items).filter(|header| header.0 == LABELED_TAG).map(|header| header.1)
}

/// Returns the tag, the session and the stream number.
#[inline(always)]
fn take_report_header(input: &mut &[u8]) -> Option<(u8, SessionId, u64)> {
    let header = &mut input.split_off(..13)?;
    let ([tag], session) =
        (take_array(header)?, SessionId(u32::from_le_bytes(take_array(header)?)));
    Some((tag, session, u64::from_le_bytes(take_array(header)?)))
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
        let (PACKED_TAG, session, stream_number) = take_report_header(&mut items)? else {
            return None;
        };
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
