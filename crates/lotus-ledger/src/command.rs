//! The content of log entries: an [`EntryHeader`] followed by [`Command`]s.
//!
//! The order of fields and variants is part of the journal format. New variants go last.

use super::{
    AttachBatch, ChainState, CheckpointRequest, Format1Attach, GenerationStart, MarketCommand,
    ProtectionCommand, ReportClaim,
};
use lotus_types::{
    Action, EncodedRequestLabel, GatewayId, Instrument, OrderId, RequestId, SessionId, StatedName,
    Symbol, Timestamp,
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
    /// Commands follow, at the time of the previous entry.
    Untimed,
}

/// One logged change of a partition's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Applies a member request.
    Request(RequestCommand),
    /// Attaches one login. Only format 1 logs it.
    Format1Attach(Format1Attach),
    /// Starts a new gateway epoch, which voids the gateway's requests from earlier epochs.
    Fence {
        /// The gateway that opens a stream.
        gateway: GatewayId,
        /// Identifies that stream.
        nonce: u64,
    },
    /// Lists or changes an instrument.
    List(Listing),
    /// Fault injection: panics in the instrument's owner on every replica, or for the highest index
    /// in the ledger.
    Poison(InstrumentIndex),
    /// Reads or writes a session's checkpoint for the gateway.
    Checkpoint(GatewayId, CheckpointRequest),
    /// Changes limits or sessions, or cancels orders for the venue.
    Protection(ProtectionCommand),
    /// Changes the trading rules, a phase or the day.
    Market(MarketCommand),
    /// Has no effect. Only format 1 logs it.
    Format1ClusterId([u8; 16]),
    /// `SetRules(2)`, as formats 2 and 3 log it.
    StartFormat2,
    /// [`Command::StartGenerationWithId`] of formats 2 and 3.
    StartGeneration(GenerationStart),
    /// Attaches logins of the gateway.
    Attach(GatewayId, AttachBatch),
    /// Tells the gateway whether a report exists. It changes nothing.
    CheckClaim(GatewayId, ReportClaim),
    /// `SetRules(3)`, as format 3 logs it.
    StartFormat3,
    /// Follows a [`Command::StartGeneration`] in its entry. If that starts a generation, the member
    /// requests in the entries at these indexes have no effect.
    DiscardRequests(std::ops::Range<u64>),
    /// Rejects a FIX request for its symbol, so that every later connection finds that outcome. The
    /// request has no `instrument` and no earlier ids.
    RejectUnlisted(Symbol, RequestCommand),
    /// Later commands follow this [rules version](crate::RULES_VERSION), unless a higher one is set.
    SetRules(u16),
    /// Raises the [retention boundary](crate::Ledger::retention_boundary) to this index.
    Expire(u64),
    /// Follows a restore or a forced recovery.
    StartGenerationWithId(GenerationStart, lotus_types::GenerationId),
    /// Lets this many large mass cancels, in turn, cancel their next orders.
    ContinueCancels(u8),
    /// Applies a member's mass quote.
    MassQuote(Box<crate::QuoteCommand>),
    /// Precedes the attaches of logins whose permissions differ from their sessions' previous ones.
    SetPermissions(Vec<(SessionId, lotus_types::Permissions)>),
    /// Changes the partition's shares of the credit limits.
    Credit(crate::CreditCommand),
    /// Concerns the venue's two sites.
    Site(Box<crate::SiteCommand>),
    /// Replaces `ContinueCancels` from rules version 5. It names the jobs that the leader has prepared.
    ContinueJobs(Box<[crate::JobKey]>),
    /// From rules version 5: supplies what the earlier rules have not stored about the current day.
    CompleteUpgrade(Box<crate::UpgradeCommand>),
    /// From rules version 5: keeps the new ids of an ended connection's refused replaces, and tells
    /// the gateway.
    RecordFailedReplaces(GatewayId, Box<crate::FailedReplaces>),
    /// From rules version 5: [`Command::RejectUnlisted`] with the long name, which its report repeats.
    RejectUnlistedName(Box<(StatedName, RequestCommand)>),
    /// From rules version 5: a [`Command::MassQuote`] whose entries in these names are rejected as
    /// unlisted, even if another name has the key. The names are sorted by key.
    MassQuoteWithUnlistedNames(Box<(crate::QuoteCommand, Box<[StatedName]>)>),
}

/// Lists an instrument, or changes its tick and lot size.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// The symbol with its tick and lot size.
    pub instrument: Instrument,
    /// The cluster's partition count, which determines locate codes.
    pub partition_count: u16,
}

/// A member request. It takes effect only if its connection and its stream are current when it is applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestCommand {
    /// The sender.
    pub session: SessionId,
    /// The [`Login::token`] of its connection. In format 1, the count of its attaches.
    pub login_token: u64,
    /// The epoch of the stream that carried it.
    pub gateway_epoch: u32,
    /// The member's id for the request.
    pub request_id: RequestId,
    /// The instrument, or a wildcard index.
    pub instrument: InstrumentIndex,
    /// What to do.
    pub action: Action,
    /// For a cancel: the order's earlier ids, newest first, where the replace that renamed it
    /// had failed or had no outcome yet. Without `chain_state` the cancel removes the first live one.
    /// With a `label`, the oldest may be followed by the native id that its FIX name can also mean.
    pub previous_order_ids: Box<[OrderId]>,
    /// Since format 3, a cancel with `previous_order_ids` has it. Only the packed record stores it.
    #[serde(skip)]
    pub chain_state: Option<Box<ChainState>>,
    /// The identifiers of a FIX request.
    pub label: Option<Box<EncodedRequestLabel>>,
}

/// Identifies one client connection of a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    /// Chosen by the client. The highest wins.
    pub epoch: u64,
    /// Chosen at random by the gateway. Every request of the connection carries it.
    pub token: u64,
}
