//! The content of log entries: an [`EntryHeader`] followed by [`Command`]s.
//!
//! The order of fields and variants is part of the journal format. New variants go last.

use super::{CheckpointRequest, MarketCommand, ProtectionCommand};
use lotus_cluster::NodeId;
use lotus_types::{
    Action, FirmId, Instrument, OrderId, RequestId, RequestLabel, SessionId, Timestamp,
};
use serde::{Deserialize, Serialize};

/// Index of an instrument within its partition, in order of listing.
pub(crate) type InstrumentIndex = u32;

/// Where a command is in a partition's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommandPosition {
    /// Log index of the entry.
    pub index: u64,
    /// Number of commands, and steps of mass cancels, uncrosses and matches, before it in that entry.
    pub offset: u32,
}

/// The start of every non-empty entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum EntryHeader {
    /// Commands follow.
    Commands { timestamp: Timestamp },
    /// Every voter failed twice on the command at this earlier position. Nothing follows.
    Skip(CommandPosition),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Request(RequestCommand),
    Attach(Attach),
    /// Starts a new gateway epoch, which voids the gateway's requests from earlier epochs.
    Fence {
        gateway: NodeId,
        nonce: u64,
    },
    List(Listing),
    /// Fault injection: panics in the instrument's owner on every replica.
    Poison(InstrumentIndex),
    /// Reads or writes a session's checkpoint for the gateway.
    Checkpoint(NodeId, CheckpointRequest),
    Protection(ProtectionCommand),
    Market(MarketCommand),
    /// Names the cluster that writes the log from here on.
    SetClusterId([u8; 16]),
}

/// Lists an instrument if a locate code is left, or changes its tick and lot size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub instrument: Instrument,
    pub partition_count: u16,
}

/// A member request. It takes effect only if both epochs are current when it is applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RequestCommand {
    pub session: SessionId,
    pub session_epoch: u64,
    pub gateway_epoch: u32,
    pub request_id: RequestId,
    pub instrument: InstrumentIndex,
    pub action: Action,
    /// For a cancel: the order's earlier ids, newest first, where the replace that renamed it
    /// had failed or had no outcome yet. The cancel removes the first live one.
    pub previous_order_ids: Box<[OrderId]>,
    pub label: Option<Box<RequestLabel>>,
}

/// Makes one client connection the only one through which a session trades in the partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attach {
    pub session: SessionId,
    pub firm: FirmId,
    pub gateway: NodeId,
    pub login: Login,
    pub cancel_on_disconnect: bool,
}

/// Identifies one client connection of a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Login {
    /// Chosen by the client. The highest wins.
    pub epoch: u64,
    /// Chosen by the gateway, to distinguish connections that present the same epoch.
    pub token: u64,
}

impl Login {
    /// Returns the session epoch of requests that follow an unanswered attach. It has 63 random
    /// bits, and no count of attaches reaches it.
    #[inline]
    pub fn get_provisional_epoch(self) -> u64 {
        self.token | 1 << 63
    }
}
