//! The messages between the replicas of a group, and their mapping to the `raft` crate's.

use bytes::Bytes;
use lotus_journal::{Configuration, Entry, LogPosition, TermTable};
use lotus_transport::NodeSet;
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Readiness;
use super::chunk::{ArchiveQuery, ChunkContent};

/// A message of one group. The codec appends the fields that serde skips without copying twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Message {
    Raft {
        term: u64,
        body: RaftBody,
    },
    /// The sender's suitability as leader; sent on every change and on every new link.
    Readiness(Readiness),
    /// The sender does not lead and may have dropped messages: repeat what it needs.
    Resync,
    /// The sender leads and may have dropped the receiver's readiness.
    ReadinessRequest,
    /// The sender's log has an entry at `index` that an operator forced without a quorum.
    Forced {
        index: u64,
        /// The term of the override, or of a later entry that the sender has committed.
        term: u64,
    },
    Probe {
        nonce: u64,
        lineage_id: u64,
        /// Whether the sender's first round has been incomplete for an election timeout.
        is_blocked: bool,
    },
    ProbeAnswer(ProbeAnswer),
    /// Requests the entries after `previous` from a log that reaches `floor`.
    CopyRequest {
        nonce: u64,
        floor: LogPosition,
        previous: LogPosition,
    },
    CopyChunk(CopyChunk),
    /// The sender's memory starts after `base_index`, beyond the end of the receiver's log.
    Behind {
        base_index: u64,
        is_urgent: bool,
    },
    ArchiveRequest {
        nonce: u64,
        query: ArchiveQuery,
    },
    /// A piece of the answer to the request with `nonce`.
    ArchivePiece {
        nonce: u64,
        /// Counts the answer's pieces from 0. Nothing in `payload` shows its position.
        index: usize,
        #[serde(skip)]
        payload: Bytes,
    },
    /// Completes an answer, after its pieces.
    ArchiveChunk(ChunkHeader),
    /// The sender leads the term before `term`, and is about to hand over.
    ReserveTerm {
        term: u64,
    },
    /// The sender can vote in `term` without a write.
    TermReserved {
        term: u64,
    },
    /// Some replica has committed this position. Any node can send it.
    Committed(LogPosition),
    /// The sender, which is in `term`, has stopped because committed entries are lost.
    LossProven {
        term: u64,
    },
    /// The sender's shard has sent every `Committed` that it has on this link. The node has done so
    /// once every bit of `shard_mask` has arrived.
    EvidenceEnd {
        shard_bit: u64,
        shard_mask: u64,
    },
    /// The sender holds no id of the receiver's lineage.
    LineageRequest,
    /// The id of the sender's lineage.
    Lineage(u64),
    /// The sender's disk is full, so it cannot learn from the log what has expired.
    RetentionBoundaryRequest,
    /// The sender's retention boundary, and the term of its last committed entry.
    RetentionBoundary {
        index: u64,
        term: u64,
    },
    /// The sender is still reading the answer to the request with `nonce`.
    ReadPending {
        nonce: u64,
    },
    /// The committed first entries of the group's recent terms, for the receiver's node to remember.
    /// If the sender has a replica, the second field is the term of its last committed entry.
    TermStarts(Vec<crate::TermStart>, Option<u64>),
    /// The sender skips entries, and some voter cannot confirm the id of its own lineage.
    HeldIdsRequest,
    /// The id of the sender, and those that it holds, with a log that reaches `commit`.
    HeldIds {
        commit: LogPosition,
        ids: Vec<(NodeId, u64)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChunkHeader {
    pub nonce: u64,
    pub term: u64,
    /// The source's last committed position, which identifies its history.
    pub commit: LogPosition,
    /// The first index that the sender retains.
    pub first_index: u64,
    /// The entries before it have expired. It is `None` until the sender's application has reported it.
    pub retention_boundary: Option<u64>,
    /// The last index of the sender's archive.
    pub archived_index: u64,
    /// See [`Chunk::terms`](super::chunk::Chunk::terms).
    pub terms: Option<TermTable>,
    /// If `content` is a gap that the sender has counted as lost, the nodes that lack it too.
    pub lacking_nodes: NodeSet,
    pub piece_count: usize,
    pub content: ChunkContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum RaftBody {
    Append {
        previous: LogPosition,
        commit: u64,
        #[serde(skip)]
        entries: Vec<Entry>,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: LogPosition,
    },
    Heartbeat {
        commit: u64,
        needs_response: bool,
        /// Whether the leader's commit index is above `commit`, or another leader's may be.
        is_behind: bool,
    },
    HeartbeatResponse,
    VoteRequest(VoteRequest),
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
    },
    TimeoutNow,
}

/// Unlike the `raft` crate's, it carries no commit index: a pre-vote does not raise the
/// receiver's term, and a replica must not learn of a commit while it follows an older leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct VoteRequest {
    pub kind: VoteKind,
    pub last: LogPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum VoteKind {
    PreVote,
    Election,
    /// Requested by the leader, so voters that still hear the leader do not ignore it.
    Handover,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ProbeAnswer {
    pub nonce: u64,
    pub term: u64,
    pub last: LogPosition,
    /// No leader can replace the entries up to this position.
    pub majority_position: LogPosition,
    /// It excludes the entries that an override may have committed without the answerer's knowledge.
    pub commit: LogPosition,
    /// The answerer started with an empty or damaged disk and has not reached its floor since.
    pub has_lost_data: bool,
    /// The answerer's disk is as cluster creation wrote it, and it has completed no round since.
    pub is_initial: bool,
    /// The answerer has stopped because committed entries are lost.
    pub is_loss_proven: bool,
    /// The answerer's log holds everything that it has ever acknowledged.
    pub has_reached_floor: bool,
    /// A random number of the answerer's process, until its first round completes.
    pub term_offset: Option<u16>,
    pub is_recovering: bool,
    /// The answerer holds the id of the prober's lineage.
    pub holds_lineage: bool,
    /// The configuration at `last`.
    pub configuration: Configuration,
    /// Whether it has a voter whose promotion the answerer does not know to be committed.
    pub has_uncommitted_voter: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CopyChunk {
    pub nonce: u64,
    pub source_last: LogPosition,
    pub previous: LogPosition,
    #[serde(skip)]
    pub entries: Vec<Entry>,
}

impl Message {
    /// Returns whether the message belongs on the bulk connection. Held ids must precede their chunk there.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Message::ArchivePiece { .. } | Message::ArchiveChunk(_) | Message::HeldIds { .. }
        )
    }
}

/// Creates an entry that takes its predecessor's configuration when a log appends it.
pub(super) fn create_entry(index: u64, term: u64, data: Bytes) -> Entry {
    Entry { index, term, configuration: Configuration::default(), data }
}

impl RaftBody {
    /// Returns whether the message takes part in an election.
    pub fn is_election(&self) -> bool {
        matches!(self, Self::VoteRequest(_) | Self::VoteResponse { .. } | Self::TimeoutNow)
    }

    /// Returns whether the message promises that the sender's state is durable.
    pub fn needs_sync(&self) -> bool {
        !matches!(
            self,
            Self::Append { .. }
                | Self::Heartbeat { .. }
                | Self::HeartbeatResponse
                | Self::TimeoutNow
        )
    }
}
