//! The mapping of ids, entries, messages and the log to the `raft` crate's types.

use bytes::Bytes;
use lotus_journal::{Entry, HardState, LogPosition};
use lotus_types::NodeId;
use raft::eraftpb::{self, ConfState, MessageType};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::configuration::ConfigurationExt;
use crate::log::Log;
use crate::message::{RaftBody, VoteKind, VoteRequest, create_entry};

/// Returns the Raft id of `node`. Raft reserves 0.
pub fn get_raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

/// Returns the node with `raft_id`, or `None` for the reserved id.
pub(super) fn get_node_id(raft_id: u64) -> Option<NodeId> {
    u16::try_from(raft_id.checked_sub(1)?).ok().map(NodeId)
}

/// Allocates only if the entry states its configuration.
pub(super) fn convert_to_raft_entry(entry: Entry) -> eraftpb::Entry {
    let Entry { index, term, configuration, data } = entry;
    let mut context = Bytes::new();
    if configuration.is_known() {
        let encoded = postcard::to_io(&configuration, Vec::new());
        context = encoded.expect("writing to a vector cannot fail").into();
    }
    eraftpb::Entry { index, term, data, context, ..Default::default() }
}

pub(super) fn convert_from_raft_entry(entry: eraftpb::Entry) -> Entry {
    let mut converted = create_entry(entry.index, entry.term, entry.data);
    if !entry.context.is_empty() {
        converted.configuration =
            postcard::from_bytes(&entry.context).expect("this process encoded the context");
    }
    converted
}

impl RaftBody {
    pub fn convert_from_raft(mut message: eraftpb::Message) -> Self {
        let position = LogPosition { term: message.log_term, index: message.index };
        let create_request = |kind| Self::VoteRequest(VoteRequest { kind, last: position });
        let is_granted = !message.reject;
        match message.get_msg_type() {
            MessageType::MsgAppend => Self::Append {
                previous: position,
                commit: message.commit,
                entries: message.take_entries().into_iter().map(convert_from_raft_entry).collect(),
            },
            MessageType::MsgAppendResponse if message.reject => Self::AppendRejected {
                index: message.index,
                hint: LogPosition { term: message.log_term, index: message.reject_hint },
            },
            MessageType::MsgAppendResponse => Self::AppendAccepted { index: message.index },
            MessageType::MsgHeartbeat => {
                Self::Heartbeat { commit: message.commit, needs_response: true, is_behind: true }
            }
            MessageType::MsgHeartbeatResponse => Self::HeartbeatResponse,
            MessageType::MsgRequestPreVote => create_request(VoteKind::PreVote),
            MessageType::MsgRequestVote if message.context.is_empty() => {
                create_request(VoteKind::Election)
            }
            MessageType::MsgRequestVote => create_request(VoteKind::Handover),
            MessageType::MsgRequestPreVoteResponse => {
                Self::VoteResponse { is_pre_vote: true, is_granted }
            }
            MessageType::MsgRequestVoteResponse => {
                Self::VoteResponse { is_pre_vote: false, is_granted }
            }
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            other => panic!("raft produced a message of unused type {other:?}"),
        }
    }

    pub fn convert_to_raft(self, from: NodeId, term: u64) -> eraftpb::Message {
        let mut message = eraftpb::Message { from: get_raft_id(from), term, ..Default::default() };
        message.msg_type = match self {
            Self::Append { previous, commit, entries } => {
                (message.log_term, message.index) = (previous.term, previous.index);
                message.commit = commit;
                message.entries = entries.into_iter().map(convert_to_raft_entry).collect();
                MessageType::MsgAppend
            }
            Self::AppendAccepted { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            Self::AppendRejected { index, hint } => {
                (message.index, message.reject) = (index, true);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            Self::Heartbeat { commit, .. } => {
                message.commit = commit;
                MessageType::MsgHeartbeat
            }
            Self::HeartbeatResponse => MessageType::MsgHeartbeatResponse,
            Self::VoteRequest(VoteRequest { kind, last }) => {
                (message.log_term, message.index) = (last.term, last.index);
                if kind == VoteKind::Handover {
                    message.context = Bytes::from_static(raft::CAMPAIGN_TRANSFER);
                }
                match kind {
                    VoteKind::PreVote => MessageType::MsgRequestPreVote,
                    VoteKind::Election | VoteKind::Handover => MessageType::MsgRequestVote,
                }
            }
            Self::VoteResponse { is_pre_vote, is_granted } => {
                message.reject = !is_granted;
                if is_pre_vote {
                    MessageType::MsgRequestPreVoteResponse
                } else {
                    MessageType::MsgRequestVoteResponse
                }
            }
            Self::TimeoutNow => MessageType::MsgTimeoutNow,
        };
        message
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit } = self.hard_state;
        Ok(RaftState {
            hard_state: eraftpb::HardState { term, vote, commit, ..Default::default() },
            conf_state: ConfState::default(),
        })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.get_base().index {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX);
        Ok(self.iterate_window(low, high - 1, max_bytes).map(convert_to_raft_entry).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.get_term(index).ok_or_else(|| StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.get_base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Raft snapshots are never sent: a standby behind the base catches up from an archive.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
