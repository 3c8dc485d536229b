//! The peer wire format. Every function here accepts arbitrary bytes without panicking.
//!
//! A frame is a 32-bit little-endian payload length, a kind byte and the payload. A connection
//! starts with a `Hello` and a `Proof` frame in each direction; see [`super::handshake`].

use crate::{NodeId, NodeSet, Service};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The length of a frame header in bytes.
pub const HEADER_LENGTH: usize = 5;

/// The largest payload of a frame between authenticated nodes.
pub const MAX_FRAME_LENGTH: usize = 16 << 20;

/// What a frame's payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    /// The first handshake message.
    Hello,
    /// The second handshake message.
    Proof,
    /// A [`Heartbeat`].
    Heartbeat,
    /// The dialer's statement that this connection now carries the link. It has no payload.
    Ready,
    /// Bytes for the handler of a service.
    Data(Service),
    /// Bytes that the receiver ignores. They test the path.
    Padding,
    /// The sender's [`RecoveryList`](crate::RecoveryList).
    Recoveries,
}

/// The kinds, indexed by their byte on the wire.
const FRAME_KINDS: [FrameKind; 10] = [
    FrameKind::Hello,
    FrameKind::Proof,
    FrameKind::Heartbeat,
    FrameKind::Ready,
    FrameKind::Data(Service::Replication),
    FrameKind::Data(Service::Bulk),
    FrameKind::Data(Service::Application),
    FrameKind::Data(Service::Control),
    FrameKind::Padding,
    FrameKind::Recoveries,
];

/// One frame, borrowed from a receive buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// What the payload is.
    pub kind: FrameKind,
    /// The bytes after the header.
    pub payload: &'a [u8],
}

/// Bytes that violate the wire format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The header's length exceeds the limit for the connection's state.
    #[error("frame length {length} exceeds the limit of {limit}")]
    FrameTooLong {
        /// The payload length in the header.
        length: usize,
        /// The largest permitted payload length.
        limit: usize,
    },
    /// The header's kind byte is undefined.
    #[error("unknown frame kind {0}")]
    UnknownKind(u8),
    /// The kind is not valid in the connection's state.
    #[error("unexpected {0:?} frame")]
    UnexpectedKind(FrameKind),
    /// The payload does not decode.
    #[error("malformed {0:?} frame")]
    Malformed(FrameKind),
}

/// Appends one frame, whose payload `write_payload` appends.
pub fn encode_frame(
    output: &mut Vec<u8>,
    kind: FrameKind,
    write_payload: impl FnOnce(&mut Vec<u8>),
) {
    let kind_byte = FRAME_KINDS.iter().position(|&other| other == kind).expect("kind is listed");
    let start = output.len();
    // If `write_payload` panics, this length remains, and the receiver rejects the partial frame.
    output.extend_from_slice(&[0xff, 0xff, 0xff, 0xff, kind_byte as u8]);
    write_payload(output);
    let length = output.len() - start - HEADER_LENGTH;
    assert!(
        length <= MAX_FRAME_LENGTH,
        "{kind:?} frame length {length} exceeds {MAX_FRAME_LENGTH}"
    );
    output[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
}

/// Appends a padding frame with a payload of `length` bytes.
pub(super) fn encode_padding(output: &mut Vec<u8>, length: usize) {
    encode_frame(output, FrameKind::Padding, |output| output.resize(output.len() + length, 0));
}

/// Decodes the header at the start of `bytes` into the kind and the payload length, or returns
/// `None` if it is incomplete.
pub fn decode_header(bytes: &[u8], limit: usize) -> Result<Option<(FrameKind, usize)>, WireError> {
    let Some(&[length @ .., kind_byte]) = bytes.first_chunk::<HEADER_LENGTH>() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(length) as usize;
    if length > limit {
        return Err(WireError::FrameTooLong { length, limit });
    }
    let kind = FRAME_KINDS.get(usize::from(kind_byte)).ok_or(WireError::UnknownKind(kind_byte))?;
    Ok(Some((*kind, length)))
}

/// Decodes the frame at the start of `bytes`, or returns `None` if it is incomplete. `limit` is the
/// largest permitted payload length.
pub fn decode_frame(bytes: &[u8], limit: usize) -> Result<Option<Frame<'_>>, WireError> {
    Ok(decode_header(bytes, limit)?.and_then(|(kind, length)| {
        bytes[HEADER_LENGTH..].get(..length).map(|payload| Frame { kind, payload })
    }))
}

impl Frame<'_> {
    /// Returns the length of the frame, including its header.
    pub fn get_encoded_length(&self) -> usize {
        HEADER_LENGTH + self.payload.len()
    }
}

/// The timestamps of the latest heartbeat that the sender received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// That heartbeat's `send_time`.
    pub send_time: u64,
    /// When it was read, in nanoseconds of the echoing node's monotonic clock.
    pub receive_time: u64,
}

/// Pairs of a group id and the term in which a node leads that group, in ascending group order.
pub type Claims = SmallVec<[(u16, u64); 16]>;

/// The ids of some groups.
pub type GroupIds = SmallVec<[u16; 32]>;

/// A request for an immediate heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    /// The sender misses a frame from each of these nodes.
    Overdue(NodeSet),
    /// This node misses a frame from the receiver.
    ReportedBy(NodeId),
    /// The sender has seen this node stall repeatedly on a busy link.
    Stalling(NodeId),
}

/// A node's periodic statement to one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Nanoseconds of the sender's monotonic clock.
    pub send_time: u64,
    /// Nanoseconds since the Unix epoch on the sender's wall clock.
    pub wall_time: u64,
    /// Absent if the sender has received no heartbeat since it last sent one.
    pub echo: Option<Echo>,
    /// Whether the receiver has been silent for the sender's timeout. This reveals one-way cuts.
    pub is_receiver_silent: bool,
    /// Whether the receiver has stalled several times in quick succession.
    pub is_receiver_erratic: bool,
    /// Whether the sender's packets to the receiver are often lost.
    pub is_lossy: bool,
    /// The nodes to which the sender has a working direct link, and so can relay.
    pub direct_peers: NodeSet,
    /// The groups that the sender leads.
    pub claims: Claims,
    /// The groups whose output the sender can publish.
    pub published_groups: GroupIds,
    /// How the sender judges its own links.
    pub link_speed: crate::LinkSpeed,
    /// Whether members can log in at the sender.
    pub is_gateway: bool,
    /// If the sender is idle, the number of data frames and probes that it has received on this
    /// connection, modulo 2^32. It sends heartbeats at the lower rate until it receives another.
    pub idle_after: Option<u32>,
    /// Present if the receiver must answer at once.
    pub probe: Option<Probe>,
}

impl Heartbeat {
    /// Appends this heartbeat as a frame.
    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_frame(output, FrameKind::Heartbeat, |output| encode_value(self, output));
    }

    /// Decodes the payload of a heartbeat frame.
    pub fn decode(payload: &[u8]) -> Result<Self, WireError> {
        decode_value(FrameKind::Heartbeat, payload)
    }
}

/// Appends the postcard encoding of `value`.
pub fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("writing to a Vec cannot fail");
}

/// Decodes a postcard value that fills `payload`, which belongs to a frame of `kind`.
pub fn decode_value<'a, T: Deserialize<'a>>(
    kind: FrameKind,
    payload: &'a [u8],
) -> Result<T, WireError> {
    match postcard::take_from_bytes(payload) {
        Ok((value, [])) => Ok(value),
        _ => Err(WireError::Malformed(kind)),
    }
}
