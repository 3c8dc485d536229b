//! MoldUDP64 1.00: numbered messages in datagrams.

use crate::field::{Field, check_end, take_block};
use crate::{DecodeError, SessionName, append_block};

/// The longest datagram that [`PacketWriter`] builds. With IPv6 and tunnel headers it still fits
/// an Ethernet frame.
pub const MAX_PACKET_LENGTH: usize = 1400;
/// The `count` of a packet that ends its session.
pub const END_OF_SESSION: u16 = 0xffff;
const HEADER_LENGTH: usize = 20;
const EXPIRY_SUFFIX: &[u8] = b"expired";

/// The start of a downstream packet. By itself it is a heartbeat, an end of session or, in the
/// other direction, a re-request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The session that numbers the messages.
    pub session: SessionName,
    /// Number of the first message or, without messages, of the next one.
    pub sequence: u64,
    /// Number of messages contained or requested, or [`END_OF_SESSION`].
    pub count: u16,
}

impl Header {
    /// Appends the header.
    pub fn encode(&self, output: &mut Vec<u8>) {
        self.session.write(output);
        self.sequence.write(output);
        self.count.write(output);
    }

    /// Decodes a datagram that is exactly one re-request.
    pub fn decode_request(mut datagram: &[u8]) -> Result<Self, DecodeError> {
        check_end(Self::read(&mut datagram)?, datagram)
    }

    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (session, sequence) = (Field::read(input)?, Field::read(input)?);
        // The upper limit keeps sums of sequence numbers and counts from overflowing.
        if !(1..1 << 63).contains(&sequence) {
            return Err(DecodeError::InvalidField("sequence number"));
        }
        Ok(Self { session, sequence, count: Field::read(input)? })
    }
}

/// Returns the packet which says that a fork has truncated `session`: its end, with sequence 0.
pub fn encode_truncation(session: SessionName) -> Vec<u8> {
    let mut packet = Vec::new();
    Header { session, sequence: 0, count: END_OF_SESSION }.encode(&mut packet);
    packet
}

/// Returns the packet which says that the venue no longer retains message `sequence` of `session`.
///
/// MoldUDP64 has no negative answer. This is a heartbeat that precedes the message, so it tells a
/// receiver that does not know the suffix nothing false.
pub fn encode_expiry(session: SessionName, sequence: u64) -> Vec<u8> {
    let mut packet = Vec::new();
    Header { session, sequence, count: 0 }.encode(&mut packet);
    packet.extend_from_slice(EXPIRY_SUFFIX);
    packet
}

/// A downstream packet whose message blocks are complete.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// The header.
    pub header: Header,
    blocks: &'a [u8],
}

impl<'a> Packet<'a> {
    /// Decodes one datagram.
    pub fn decode(mut datagram: &'a [u8]) -> Result<Self, DecodeError> {
        let packet = Self { header: Header::read(&mut datagram)?, blocks: datagram };
        for _ in packet.header.sequence..packet.get_end_sequence() {
            take_block(&mut datagram).ok_or(DecodeError::InvalidLength)?;
        }
        check_end(packet, datagram)
    }

    /// Returns the sequence number of the message that follows this packet.
    pub fn get_end_sequence(&self) -> u64 {
        let Header { sequence, count, .. } = self.header;
        if count == END_OF_SESSION { sequence } else { sequence + u64::from(count) }
    }

    /// Returns the messages with their sequence numbers.
    pub fn iterate_messages(&self) -> impl Iterator<Item = (u64, &'a [u8])> + use<'a> {
        let mut blocks = self.blocks;
        (self.header.sequence..).zip(std::iter::from_fn(move || take_block(&mut blocks)))
    }
}

/// Builds one downstream packet in a buffer. Without messages it is a heartbeat.
pub struct PacketWriter<'a> {
    buffer: &'a mut Vec<u8>,
    count: u16,
}

impl<'a> PacketWriter<'a> {
    /// Replaces the content of `buffer` with a packet whose first message will be `sequence`.
    pub fn new(buffer: &'a mut Vec<u8>, session: SessionName, sequence: u64) -> Self {
        buffer.clear();
        Header { session, sequence, count: 0 }.encode(buffer);
        Self { buffer, count: 0 }
    }

    /// Adds the message that `write` appends. Returns false, and adds nothing, if it does not fit.
    #[inline]
    pub fn push_message(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let previous_length = self.buffer.len();
        append_block(self.buffer, write);
        if self.buffer.len() > MAX_PACKET_LENGTH {
            self.buffer.truncate(previous_length);
            return false;
        }
        self.count += 1;
        self.buffer[HEADER_LENGTH - 2..HEADER_LENGTH].copy_from_slice(&self.count.to_be_bytes());
        true
    }
}
