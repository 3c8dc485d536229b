//! Gives the shards without peer sockets a [`Peers`](crate::Peers) of their own
//! (`journal/peer-mirrors.md`).
//!
//! The shard that owns the links is the *source*. It passes each *mirror* its view and that shard's
//! frames on one channel, and takes the mirror's frames and claims from another.
//!
//! Invariants:
//! - A mirror gets the view that the source had when a frame arrived before it gets that frame. So it
//!   learns of a link, a claim and a clock offset before the frames that depend on them.
//! - A frame leaves only on the link that its sender knew.
//! - A frame that a full channel or a panic loses ends the real link, so both ends see a change.
//! - Neither side's activity hides a stall of the other.

mod batch;
mod input;
mod source;
mod view;

pub(crate) use batch::Request;
pub(crate) use input::Mirror;
pub use input::PeersLink;
pub(crate) use source::{MirrorSource, SourceProcess};
