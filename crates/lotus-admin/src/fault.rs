//! Faults that a node injects into itself.

use serde::{Deserialize, Serialize};

/// The JSON body of `POST /faults`, such as `{"kind": "set_sync_delay", "delay_us": 50000}`.
///
/// Each `Set` variant replaces the previous value of its kind, so sending one twice is harmless.
/// Faults last until they are replaced or the node's process exits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum NodeFault {
    /// Silently stops peer traffic. Member, feed and admin traffic continues.
    SetBlockedPeers {
        /// Ids of the nodes from which nothing is received.
        inbound: Vec<u16>,
        /// Ids of the nodes to which nothing is sent.
        outbound: Vec<u16>,
    },
    /// Delays what this node sends to the listed peers.
    SetPeerDelays {
        /// At most one per peer.
        delays: Vec<PeerDelay>,
    },
    /// Drops a share of the packets that arrive from the listed peers.
    SetPeerLosses {
        /// At most one per peer.
        losses: Vec<PeerLoss>,
    },
    /// Delays the completion of each journal sync.
    SetSyncDelay {
        /// Microseconds.
        delay_us: u64,
    },
    /// Ends all blocks, delays and losses.
    Clear,
    /// Panics one supervised process, once.
    CrashProcess {
        /// The process.
        target: CrashTarget,
    },
    /// Sequences a command that panics on every replica. Only the instrument's leader accepts it.
    PoisonInstrument {
        /// The instrument.
        symbol: String,
    },
    /// Stops a replica until its node restarts, as a failure of its ledger does.
    StopReplica {
        /// The replica's partition.
        partition: lotus_types::PartitionId,
    },
}

/// The delay of the traffic to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerDelay {
    /// Id of the receiving node.
    pub peer: u16,
    /// Microseconds.
    pub delay_us: u64,
}

/// The loss of the packets from one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerLoss {
    /// Id of the sending node.
    pub peer: u16,
    /// Millionths of its packets.
    pub loss_ppm: u32,
}

/// A supervised process, such as `{"instrument": "ACME"}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrashTarget {
    /// The owner of the instrument with this symbol.
    Instrument(String),
    /// The process with this registered name, as listed in the node's supervision tree.
    Name(String),
    /// One of several processes with the same name.
    Child {
        /// The keys that lead to it from the root of the supervision tree.
        path: Vec<u64>,
        /// Its name.
        name: String,
    },
}
