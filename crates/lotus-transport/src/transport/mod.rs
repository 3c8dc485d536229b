//! Authenticated, ordered delivery of frames between nodes.
//!
//! Each pair of nodes has at most one *link*: a main connection and a bulk connection between two
//! incarnations. One of the nodes dials both, directly or through a relay.
//!
//! Invariants:
//! - The frames of one link and connection arrive in order, with no gap, or the link ends. Any
//!   failure of either connection ends the whole link, and a new one gets a new [`LinkId`].
//! - Handlers learn of a link before any of its frames, and get no frame of it after it has ended.
//! - Every buffer is bounded. Overflow ends the link.

mod attempt;
mod bulk;
mod connection;
mod dialer;
mod directory;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
pub mod handshake;
mod link;
mod link_process;
mod listener;
mod loopback;
mod offer;
mod peers;
mod recoveries;
mod relay;
pub(crate) mod removal;
pub mod wire;

pub(crate) use bulk::BulkProcess;
pub(crate) use link::{CONGESTION_BYTES, LinkError, OUTPUT_LIMIT};
pub(crate) use link_process::LinkProcess;
pub(crate) use listener::ListenerProcess;
pub(crate) use loopback::LoopbackProcess;
pub use peers::{LinkDown, LinkId, PeerHandler, Peers, Service};
pub(crate) use peers::{Peer, Wakers};
pub use recoveries::{Recovery, RecoveryConflict, RecoveryList};
pub(crate) use relay::RelayProcess;
