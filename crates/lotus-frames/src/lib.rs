//! Messages between gateways and partition leaders.
//!
//! A frame is a [`FrameHeader`] followed by items. A gateway opens a *stream* to a leader by
//! committing a fence, and names it with the fence's nonce. Both ends ignore frames of any other
//! stream, so a message that was delayed past a failover has no effect.

mod buffers;
mod packing;
mod presence;

pub use buffers::FrameBuffers;
pub use packing::{PackedReport, RequestEnvelope, append_report, peek_labeled_session};
pub use presence::{Lease, LeaseState, Milliseconds, PresenceMessage, ROUND_INTERVAL_MS};

use lotus_ledger::encoding::Item;
use lotus_ledger::{
    AttachBatch, AttachError, AttachReply, CheckpointReply, CheckpointRequest, CommandPosition,
    Login, ReportClaim,
};
use lotus_transport::{Peers, Service};
use lotus_types::{
    Fork, GatewayId, LabeledReport, LoginVersion, NodeId, PartitionId, RefuseReason, RejectReason,
    RequestId, SessionId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// The most reports in one [`Downstream::Replayed`].
pub const REPLAY_CHUNK_LENGTH: usize = 128;
/// Limits the replays of one session, and those of one partition, to 250,000 reports per second.
pub const REPLAY_TIME_PER_REPORT: Duration = Duration::from_micros(4);
/// Gathered items of this size are sent without waiting for more.
/// Its receiver cannot yield inside it, so it holds about one slice of items.
pub const MAX_FRAME_BYTES: usize = 16 << 10;

const _: () = assert!(lotus_transport::MAX_NODE_COUNT <= GatewayId::MAX_NODE_COUNT);

/// Identifies a stream between one gateway and one partition's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamId {
    /// The partition that the stream serves.
    #[serde(with = "FixedPartitionId")]
    pub partition: PartitionId,
    /// The [shard](GatewayId::get_shard) of the gateway. The link tells its node.
    pub shard: u8,
    /// The nonce of the fence that opened it.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "PartitionId")]
struct FixedPartitionId(#[serde(with = "postcard::fixint::le")] u16);

/// The start of every frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FrameHeader {
    /// Member requests and [`Upstream`] items follow.
    Upstream(StreamId),
    /// [`Downstream`] items follow.
    Downstream(StreamId),
    /// The sending replica has failed twice on this command. Nothing follows.
    SkipVote(PartitionId, CommandPosition),
    /// One [`PresenceMessage`] follows.
    Presence,
    /// One [`PeerReplay`] follows.
    PeerReplay(PartitionId),
    /// One [`RetentionReport`] follows.
    RetentionReport(PartitionId),
    /// One [`CreditMessage`] for this partition follows.
    Credit(PartitionId),
    /// From a serving leader to the other replicas. Nothing follows.
    OutputDigest(PartitionId, OutputDigest),
    /// The sender knows that its site was not superseded in this epoch. Nothing follows. It is sent
    /// from cluster version 5 on.
    SiteConfirmation(u64),
    /// From a new leader to the other voters, which answer with a `DigestVote`. Nothing follows. It is
    /// sent from cluster version 5 on.
    DigestQuery(PartitionId, OutputDigest),
    /// The digest of a query, and the answer. Nothing follows.
    DigestVote(PartitionId, OutputDigest, DigestVote),
    /// From the sender of a MoldUDP64 line to the other voters. Nothing follows. It is sent from
    /// cluster version 5 on.
    LineBacklog(PartitionId, LineBacklog),
}

/// What the sender of some MoldUDP64 lines of a channel has yet to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineBacklog {
    /// Whether the lines carry ITCH, and not the native encoding.
    pub is_itch: bool,
    /// Whether it concerns line A, and line B.
    pub lines: [bool; 2],
    /// The position of the first unsent message, and the day of its session. `None` ends a backlog.
    pub start: Option<(u64, u32)>,
}

/// A voter's answer to a [`FrameHeader::DigestQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DigestVote {
    /// Its digest at that entry is the same.
    Equal,
    /// It is not.
    Different,
    /// It is not, and this voter was the last to serve members.
    DifferentFromServed,
    /// It has applied later entries, and keeps its digest at this index for another query.
    Passed(u64),
    /// It can compare a later query.
    Rebuilding,
    /// It applies no entries.
    Stopped,
}

/// A leader's [digest](lotus_ledger::Ledger::compute_output_digest) at the end of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDigest {
    /// The term that it leads.
    pub term: u64,
    /// The index of the entry.
    pub index: u64,
    /// The digest.
    pub value: u64,
}

/// Between the leaders of two partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreditMessage {
    /// The sender's committed totals.
    pub update: lotus_ledger::CreditUpdate,
    /// What it expects of the recipient.
    pub body: CreditBody,
}

/// The purpose of a [`CreditMessage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CreditBody {
    /// Only the totals, after a gift or as an answer.
    Totals,
    /// Repeats a gift until the recipient answers with totals that include it.
    Reminder,
    /// Asks for a gift.
    Request {
        /// What an order or the present exposure lacks, or 0.
        missing_share: u64,
        /// What the sender has left.
        unused_share: u64,
    },
    /// A new generation asks for the next totals of the recipient.
    PageRequest {
        /// The last scope that it has.
        after_scope: Option<lotus_types::RiskScope>,
    },
    /// Answers a `PageRequest`. The last page is not full.
    Page {
        /// That of the request.
        after_scope: Option<lotus_types::RiskScope>,
        /// The recipient's generation, which the sender has logged.
        generation: u64,
    },
    /// From cluster version 5, like the following: a new generation has merged all pages, and asks
    /// for the scopes whose shares are negative.
    OverdraftRequest,
    /// The answer, from a partition that has merged all pages too. The entries are those scopes.
    Overdrafts {
        /// The recipient's generation.
        generation: u64,
    },
    /// Asks whether the recipient keeps a lower limit.
    LimitCheck(lotus_ledger::LimitCheck),
    /// It does, except for the entries' scopes.
    LimitConfirmation(lotus_ledger::LimitCheck),
}

impl Item for CreditMessage {}

/// What a replica tells the others of its partition about its closed days.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionReport {
    /// The generation of the sender's history. A replica in another one ignores the report.
    pub generation: u64,
    /// The index before which it has removed its entries.
    pub first_index: u64,
    /// Its first entry from there on, which may be after a gap. A missing snapshot there counts as one.
    pub first_held_index: u64,
    /// The end of a day up to which it has read back its archived copies, if it writes any. It has the snapshot there.
    pub verified_index: u64,
    /// Whether it copies closed days.
    pub has_archive_directory: bool,
    /// The index before which it knows that no standby site needs an entry.
    pub standby_index: u64,
}

impl Item for RetentionReport {}

/// Between a leader whose scan for a session's next report is overdue and another replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerReplay {
    /// The generation of the sender's history. A replica in another one ignores the message.
    pub generation: u64,
    /// The session whose reports are missing.
    pub session: SessionId,
    /// The number of the last report that it has.
    pub after_number: u64,
    /// The query or its answer.
    pub body: PeerReplayBody,
}

/// The part of a [`PeerReplay`] that depends on its direction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerReplayBody {
    /// Asks for the next reports. The leader repeats it until it has an answer.
    Query,
    /// Consecutive reports, at most [`REPLAY_CHUNK_LENGTH`].
    Reports(Vec<LabeledReport>),
}

impl Item for PeerReplay {}

/// How far a partition's output for one gateway has advanced. A gateway learns only committed
/// positions, so one that is beyond the log proves that the log has lost entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    /// The generation of the partition's history.
    pub generation: u64,
    /// The number of the gateway's fences.
    pub epoch: u32,
    /// The number of the reports routed to the gateway.
    pub stream_number: u64,
}

impl StreamPosition {
    /// Returns whether no history can lead from this position to that of a later `fence`.
    pub fn is_beyond(self, fence: Self) -> bool {
        let is_later = self.stream_number > fence.stream_number
            || fence.epoch.wrapping_sub(self.epoch).cast_signed() <= 0;
        self.generation > fence.generation || (self.generation == fence.generation && is_later)
    }
}

/// From a gateway to a leader, besides member requests, which start with a [`RequestEnvelope`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Upstream {
    /// Makes each login its session's only one in the partition. Requests may follow at once.
    /// Each attach has the version of its authentication, which is not logged.
    Attach(AttachBatch, Vec<LoginVersion>),
    /// Opens the stream. `received` is the last position that the gateway has seen.
    Fence {
        /// `None` asks for no missed reports.
        received: Option<StreamPosition>,
    },
    /// Asks for the next reports of a session.
    Replay {
        /// The session whose reports are missing.
        session: SessionId,
        /// The number of the last report that it has.
        after_number: u64,
    },
    /// Reads or writes one of a session's registers.
    Checkpoint(CheckpointRequest, LoginVersion),
    /// Asks whether a report exists, and changes nothing.
    CheckClaim(ReportClaim),
    /// Returns a report whose session is not connected, so that its replay needs no scan of the log.
    Undelivered(SessionId, Box<LabeledReport>),
    /// A member request that has entries, with its firm and its deadline in the gateway's clock.
    MassQuote(lotus_types::FirmId, u64, Box<lotus_ledger::QuoteCommand>),
    /// Measures the queueing on the stream. It holds the time of the gateway's clock.
    Ping(u64),
    /// From cluster version 5: the refused replaces of a connection that has ended.
    FailedReplaces(Box<lotus_ledger::FailedReplaces>),
    /// From cluster version 5: the encoding of one member request or `MassQuote`, after the long names
    /// in it that the gateway does not know as listed.
    NamedRequest(Vec<lotus_types::StatedName>, Vec<u8>),
}

impl Item for Upstream {}

/// From a leader to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Downstream {
    /// A committed report for one of the gateway's sessions.
    Report {
        /// Counts the partition's reports to this gateway.
        stream_number: u64,
        /// The recipient.
        session: SessionId,
        /// The report, with any FIX identifiers.
        report: LabeledReport,
    },
    /// A request that has had no effect, and never will.
    Declined {
        /// The request's sender.
        session: SessionId,
        /// The token that the request carried.
        login_token: u64,
        /// The request's id.
        request_id: RequestId,
        /// Why it was declined.
        reason: DeclineReason,
    },
    /// Answers an [`Upstream::Attach`] once it is applied.
    Attached(AttachReply),
    /// The leader has removed a login from its batch. This precedes the batch's reply.
    AttachRefused {
        /// The login's session.
        session: SessionId,
        /// Its [`Login::token`].
        token: u64,
        /// Why it was removed.
        error: AttachError,
    },
    /// Answers [`Upstream::CheckClaim`]. `None` announces a result that needs a commit.
    ClaimChecked(ReportClaim, Option<Result<(), AttachError>>),
    /// Another login holds the session.
    Superseded {
        /// The session that the gateway's login has lost.
        session: SessionId,
        /// The login that holds it.
        winner: Login,
    },
    /// Answers [`Upstream::Replay`] with the next reports, if there are any.
    Replayed {
        /// The recipient.
        session: SessionId,
        /// Consecutive reports, at most [`REPLAY_CHUNK_LENGTH`].
        reports: Vec<LabeledReport>,
    },
    /// Answers [`Upstream::Replay`] if the next report is no longer retained.
    ReportsExpired {
        /// The session that asked.
        session: SessionId,
        /// The number of its last expired report.
        last_report_number: u64,
    },
    /// The fence is applied. If `is_complete`, every report up to `position` has been sent;
    /// otherwise each session must attach again to learn what it missed.
    Opened {
        /// The position of the fence.
        position: StreamPosition,
        /// Whether the missed reports were resent.
        is_complete: bool,
        /// The partition's generations.
        generations: lotus_types::GenerationList,
    },
    /// The sender does not serve this stream.
    Closed,
    /// Answers [`Upstream::Checkpoint`].
    Checkpoint(CheckpointReply),
    /// Answers [`Upstream::Replay`] if `after_number` is at a fork, or in the history that it lost.
    Forked {
        /// The session.
        session: SessionId,
        /// Where its reports continue.
        fork: Fork,
    },
    /// Precedes [`Downstream::Replayed`] with the long names of its instruments, which the gateway's
    /// reference data may still lack.
    Names(Vec<(lotus_types::Symbol, String)>),
    /// Answers [`Upstream::Ping`] without a commit.
    Pong {
        /// The value of the ping.
        send_time: u64,
        /// The firm, if any, that sends most of the partition's requests beside other firms.
        dominant_firm: Option<lotus_types::FirmId>,
    },
    /// From rules version 5: a `ReportsExpired` with a bound on the requests of those reports.
    BoundedReportsExpired {
        /// The session that asked.
        session: SessionId,
        /// The number of its last expired report.
        last_report_number: u64,
        /// The bound.
        last_request: lotus_types::LastLabeledRequest,
    },
    /// Answers [`Upstream::FailedReplaces`] once it is applied.
    FailedReplacesRecorded {
        /// The session of the replaces.
        session: SessionId,
        /// That of their connection.
        login_epoch: u64,
    },
}

impl Downstream {
    /// Returns the [`Names`](Self::Names) for `reports`, if one of them has a known long name.
    pub fn create_names(reports: &[LabeledReport]) -> Option<Self> {
        let symbols = reports.iter().map(|labeled| labeled.report.symbol);
        let symbols = BTreeSet::from_iter(symbols.filter(|symbol| symbol.has_long_name()));
        let known_symbols = symbols.into_iter().filter(|symbol| !symbol.lacks_name());
        let names = Vec::from_iter(known_symbols.map(|symbol| (symbol, symbol.to_string())));
        (!names.is_empty()).then_some(Self::Names(names))
    }
}

/// Why a request did not enter the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclineReason {
    /// The leader could not sequence it.
    Refused(RefuseReason),
    /// It failed validation.
    Invalid(RejectReason),
    /// Its firm has used up an allowance of the partition for this long.
    Throttled(Duration),
}

/// Sends one frame. A frame that finds the link down is dropped: both ends close their streams
/// when a link changes, and the next fence resolves whatever was lost.
pub fn send_frame(
    peers: &Peers,
    node: NodeId,
    header: FrameHeader,
    append_items: impl FnOnce(&mut Vec<u8>),
) {
    let _ = peers.send(node, Service::Application, |output| {
        header.append_to(output);
        append_items(output);
    });
}

/// Sends a frame with one item to `leader`.
pub fn send_upstream(peers: &Peers, leader: NodeId, stream: StreamId, item: &Upstream) {
    send_frame(peers, leader, FrameHeader::Upstream(stream), |output| item.append_to(output));
}

/// Sends a frame with one item to the gateway of `stream` on `node`.
pub fn send_downstream(peers: &Peers, node: NodeId, stream: StreamId, item: &Downstream) {
    let header = FrameHeader::Downstream(stream);
    send_frame(peers, node, header, |output| item.append_to(output));
}
