//! Peer transport, membership and the directory of nodes and voters.
//! This crate knows nothing of trading.
//!
//! [`Cluster::start`] starts the supervised processes that connect a node to its peers, and returns
//! [`Peers`], through which other processes send frames and observe failures and leadership.

mod cluster;
mod membership;
mod mirror;
mod node;
mod placement;
mod transport;

pub use cluster::{Cluster, ClusterOptions};
pub use lotus_journal::{ClusterId, GroupId};
use lotus_types::NodeId;
pub use membership::{DetectorOptions, LinkSpeed, LinkStatus, MembershipStatus, WallTimeEstimate};
pub use mirror::PeersLink;
pub use node::{MAX_NODE_COUNT, NodeSet};
pub use placement::{
    CONTROL_GROUP, NodeState, Placement, PlacementError, PlacementNode, REPLICATION_FACTOR,
};
pub use transport::removal::RemovalProbe;
pub use transport::{
    LinkDown, LinkId, PeerHandler, Peers, Recovery, RecoveryConflict, RecoveryList, Service,
    handshake, wire,
};

#[cfg(feature = "fuzzing")]
pub use transport::fuzzing;
