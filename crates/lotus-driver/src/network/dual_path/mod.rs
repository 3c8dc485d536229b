//! Carries the byte stream of a peer connection over UDP while the link is busy, and over its TCP
//! connection otherwise (`journal/peer-datagrams.md`).
//!
//! A datagram costs the kernel about half as much as a TCP segment. Each *segment* here has its
//! offset in the stream, so the receiver accepts it from either path. TCP is the only retransmission:
//! it gets whatever is large or is not acknowledged in time. TLS runs above this layer.
//!
//! Each direction of the TCP connection starts with a [`Preamble`]. A direction without one is a
//! plain stream, so the peer handshake can name what else has connected.

mod authentication;
mod receiver;
mod sender;
mod socket;
#[cfg(test)]
mod tests;

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub(super) use socket::{DualPath, PeerSocket};

const MAGIC: [u8; 8] = *b"LOTUSDP1";
/// The receiver has received a probe, which is a datagram without a payload.
const PROBE_RECEIVED: u8 = 1;
/// The receiver holds datagrams that follow a gap.
const GAP_DETECTED: u8 = 2;

/// Selects a connection of the node that issued it.
#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct ConnectionId {
    key: U32,
    /// Random, so that a sender must have seen the TCP connection.
    nonce: U64,
}

/// Says where its sender receives the connection's datagrams.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Preamble {
    magic: [u8; 8],
    id: ConnectionId,
    port: U16,
}

/// What the sender of a segment has received.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Acknowledgement {
    offset: U64,
    flags: u8,
}

/// Precedes a segment's payload. In a datagram it follows a [`ConnectionId`].
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct SegmentHeader {
    offset: U64,
    length: U32,
    acknowledgement: Acknowledgement,
}
