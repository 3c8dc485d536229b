//! Peer transport, membership, placement and replica groups. This crate knows nothing of trading.
//!
//! [`Cluster::start`] starts the supervised processes that connect a node to its peers, and returns
//! [`Peers`], through which other processes send frames and observe failures and leadership.

mod cluster;
mod control;
mod membership;
mod node;
mod placement;
pub mod replica;
mod transport;

pub use cluster::{Cluster, ClusterOptions};
pub use control::{
    Change, ChangeError, Control, ControlOptions, ControlStatus, GroupHost, JoinedNode, Layout,
    LayoutChange, MAX_CHANGE_LENGTH, Record, RecordWrite, Submission,
};
pub use lotus_journal::{ClusterId, GroupId};
pub use membership::{DetectorOptions, LinkStatus, MembershipStatus};
pub use node::{MAX_NODE_COUNT, NodeId, NodeSet};
pub use placement::{
    CONTROL_GROUP, NodeState, Placement, PlacementError, PlacementNode, REPLICATION_FACTOR,
};
pub use replica::{
    Group, GroupStatus, NotLeader, RecoveryPhase, ReplicaOptions, Replicas, create_configuration,
};
pub use transport::{LinkDown, LinkId, PeerHandler, Peers, RemoteWatch, Service, handshake, wire};

/// Checks of the private parsers, for the fuzz targets.
#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use crate::control::fuzzing::*;
    pub use crate::replica::fuzzing::*;
    pub use crate::transport::fuzzing::*;
}
