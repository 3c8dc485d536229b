//! Restores the byte stream from the segments of both paths.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use zerocopy::FromBytes;

use super::sender::{Sender, WINDOW_LENGTH};
use super::{Acknowledgement, GAP_DETECTED, MAGIC, PROBE_RECEIVED, Preamble, SegmentHeader};

/// Further datagrams after a gap are dropped.
const MAX_EARLY_SEGMENTS: usize = 16;

/// What the next byte of the TCP connection belongs to.
#[derive(Clone, Copy, Default)]
enum TcpState {
    #[default]
    Preamble,
    PlainStream,
    Header,
    Payload {
        offset: u64,
        length: usize,
    },
}

#[derive(Default)]
pub(super) struct Receiver {
    pub remote_preamble: Option<Preamble>,
    /// The number of bytes that were delivered.
    end_offset: u64,
    /// Payloads that follow a gap, by offset.
    early_segments: BTreeMap<u64, Vec<u8>>,
    pub has_unreported_probe: bool,
    tcp_state: TcpState,
    /// The start of a preamble or a header.
    partial_header: Vec<u8>,
}

impl Receiver {
    pub fn get_acknowledgement(&self) -> Acknowledgement {
        let probe_flag = if self.has_unreported_probe { PROBE_RECEIVED } else { 0 };
        let gap_flag = if self.early_segments.is_empty() { 0 } else { GAP_DETECTED };
        Acknowledgement { offset: self.end_offset.into(), flags: probe_flag | gap_flag }
    }

    /// Passes the part of the stream that `bytes` completes to `deliver`.
    pub fn handle_tcp_input(
        &mut self,
        mut bytes: &[u8],
        sender: &mut Sender,
        mut deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.tcp_state {
                TcpState::PlainStream => return deliver(bytes),
                TcpState::Preamble => {
                    let start = self.partial_header.iter().chain(bytes);
                    if start.zip(&MAGIC).any(|(actual, expected)| actual != expected) {
                        self.tcp_state = TcpState::PlainStream;
                        deliver(&std::mem::take(&mut self.partial_header))?;
                    } else if let Some(preamble) = self.read_header(&mut bytes) {
                        (self.remote_preamble, self.tcp_state) = (Some(preamble), TcpState::Header);
                    }
                }
                TcpState::Header => {
                    let Some(header) = self.read_header::<SegmentHeader>(&mut bytes) else { break };
                    let (offset, length) = (header.offset.get(), header.length.get() as usize);
                    if offset > self.end_offset {
                        let message = format!("offset {offset} exceeds {}", self.end_offset);
                        return Err(io::Error::new(ErrorKind::InvalidData, message));
                    }
                    sender.handle_acknowledgement(header.acknowledgement);
                    self.tcp_state = TcpState::Payload { offset, length };
                }
                TcpState::Payload { offset, length } => {
                    let payload;
                    (payload, bytes) = bytes.split_at(length.min(bytes.len()));
                    self.deliver_payload(offset, payload, &mut deliver)?;
                    self.tcp_state = match length - payload.len() {
                        0 => TcpState::Header,
                        length => {
                            TcpState::Payload { offset: offset + payload.len() as u64, length }
                        }
                    };
                }
            }
        }
        self.deliver_early_segments(deliver)
    }

    /// Like [`handle_tcp_input`](Self::handle_tcp_input). A malformed `segment` is ignored.
    pub fn handle_datagram(
        &mut self,
        segment: &[u8],
        sender: &mut Sender,
        mut deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Ok((header, payload)) = SegmentHeader::read_from_prefix(segment) else { return Ok(()) };
        if header.length.get() as usize != payload.len() {
            return Ok(());
        }
        sender.handle_acknowledgement(header.acknowledgement);
        let offset = header.offset.get();
        if payload.is_empty() {
            self.has_unreported_probe = true;
        } else if offset <= self.end_offset {
            self.deliver_payload(offset, payload, &mut deliver)?;
        } else if offset - self.end_offset <= WINDOW_LENGTH as u64
            && self.early_segments.len() < MAX_EARLY_SEGMENTS
        {
            self.early_segments.insert(offset, payload.to_vec());
        }
        self.deliver_early_segments(deliver)
    }

    /// Takes up to one `Header` from `bytes`, and returns it once it is complete.
    fn read_header<Header: FromBytes>(&mut self, bytes: &mut &[u8]) -> Option<Header> {
        let missing_length = size_of::<Header>() - self.partial_header.len();
        self.partial_header.extend_from_slice(bytes.split_off(..missing_length.min(bytes.len()))?);
        Header::read_from_bytes(&self.partial_header).ok().inspect(|_| self.partial_header.clear())
    }

    /// Delivers the new part of `payload`, whose `offset` is at most `end_offset`.
    fn deliver_payload(
        &mut self,
        offset: u64,
        payload: &[u8],
        deliver: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let new_bytes = payload.get((self.end_offset - offset) as usize..).unwrap_or_default();
        self.end_offset += new_bytes.len() as u64;
        deliver(new_bytes)
    }

    fn deliver_early_segments(
        &mut self,
        mut deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        while let Some(entry) = self.early_segments.first_entry()
            && *entry.key() <= self.end_offset
        {
            let (offset, payload) = entry.remove_entry();
            self.deliver_payload(offset, &payload, &mut deliver)?;
        }
        Ok(())
    }
}
