//! The content of log entries: an [`EntryHeader`] followed by [`Command`]s.
//!
//! The order of fields and variants is part of the journal format. New variants go last.

use super::{CheckpointRequest, GenerationStart, MarketCommand, ProtectionCommand};
use lotus_types::{
    Action, DisconnectPolicy, DisconnectTimeouts, FirmId, Instrument, NodeId, OrderId, RequestId,
    RequestLabel, SessionId, Timestamp,
};
use serde::{Deserialize, Serialize};

/// Index of an instrument within its partition, in order of listing.
pub type InstrumentIndex = u32;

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
pub enum EntryHeader {
    /// Commands follow.
    Commands {
        /// The leader's wall time.
        timestamp: Timestamp,
    },
    /// Every voter failed twice on the command at this earlier position. Nothing follows.
    Skip(CommandPosition),
}

/// One logged change of a partition's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Applies a member request.
    Request(RequestCommand),
    /// An attach of format 1, whose policy is whether the login asked for cancel on disconnect.
    Format1Attach(Attach<bool>),
    /// Starts a new gateway epoch, which voids the gateway's requests from earlier epochs.
    Fence {
        /// The gateway that opens a stream.
        gateway: NodeId,
        /// Identifies that stream.
        nonce: u64,
    },
    /// Lists or changes an instrument.
    List(Listing),
    /// Fault injection: panics in the instrument's owner on every replica.
    Poison(InstrumentIndex),
    /// Reads or writes a session's checkpoint for the gateway.
    Checkpoint(NodeId, CheckpointRequest),
    /// Changes limits or sessions, or cancels orders for the venue.
    Protection(ProtectionCommand),
    /// Changes the trading rules, a phase or the day.
    Market(MarketCommand),
    /// Names the cluster that writes the log from here on.
    SetClusterId([u8; 16]),
    /// Later commands follow the rules of format 2, and earlier ones those of format 1.
    StartFormat2,
    /// Follows a restore or a forced recovery.
    StartGeneration(GenerationStart),
    /// Attaches a session's login.
    Attach(Attach),
}

/// Lists an instrument if a locate code is left, or changes its tick and lot size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// The symbol with its tick and lot size.
    pub instrument: Instrument,
    /// The cluster's partition count, which determines locate codes.
    pub partition_count: u16,
}

/// A member request. It takes effect only if both epochs are current when it is applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestCommand {
    /// The sender.
    pub session: SessionId,
    /// The epoch of its attach, or its provisional epoch.
    pub session_epoch: u64,
    /// The epoch of the stream that carried it.
    pub gateway_epoch: u32,
    /// The member's id for the request.
    pub request_id: RequestId,
    /// The instrument, or a wildcard index.
    pub instrument: InstrumentIndex,
    /// What to do.
    pub action: Action,
    /// For a cancel: the order's earlier ids, newest first, where the replace that renamed it
    /// had failed or had no outcome yet. The cancel removes the first live one.
    pub previous_order_ids: Box<[OrderId]>,
    /// The identifiers of a FIX request.
    pub label: Option<Box<RequestLabel>>,
}

/// Makes one client connection the only one through which a session trades in the partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attach<Policy = DisconnectPolicy> {
    /// The session that logs in.
    pub session: SessionId,
    /// Its firm.
    pub firm: FirmId,
    /// Where its reports go.
    pub gateway: NodeId,
    /// The connection that claims it.
    pub login: Login,
    /// What the login asks of cancel on disconnect.
    pub policy: Policy,
}

impl From<Attach<bool>> for Attach {
    fn from(Attach { session, firm, gateway, login, policy }: Attach<bool>) -> Self {
        let policy = match policy {
            true => DisconnectPolicy::CancelOrders(DisconnectTimeouts::default()),
            false => DisconnectPolicy::KeepOrders,
        };
        Self { session, firm, gateway, login, policy }
    }
}

/// Identifies one client connection of a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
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
