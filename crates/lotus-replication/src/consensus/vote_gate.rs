//! What [Recovery](super::recovery) forbids: clauses 2 and 4, for Raft's messages and campaigns.

use lotus_journal::LogPosition;
use lotus_types::NodeId;

use crate::message::RaftBody;
use crate::raft_adapter::RaftAdapter;

/// The result of a complete probe round.
#[derive(Clone, Copy)]
pub(super) struct Floor {
    pub position: LogPosition,
    pub holder: NodeId,
    pub nonce: u64,
    /// Whether the round's configuration gives this replica a vote.
    pub is_voter: bool,
    /// Whether it does so, or has too few voters without this replica.
    pub is_required: bool,
}

/// Forbids nothing by default.
#[derive(Default)]
pub(super) struct VoteGate {
    is_recovering: bool,
    /// `None` until the first round completes.
    floor: Option<Floor>,
}

impl VoteGate {
    pub fn start_probing(&mut self) {
        *self = Self { is_recovering: true, floor: None };
    }

    pub fn set_floor(&mut self, floor: Floor) {
        assert!(self.is_recovering, "only Recovery has a floor");
        self.floor = Some(floor);
    }

    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    pub fn is_probing(&self) -> bool {
        self.is_recovering && self.floor.is_none()
    }

    pub fn get_floor(&self) -> Option<Floor> {
        self.floor
    }

    /// Returns whether the durable log is complete enough for this replica to vote.
    pub fn has_reached_floor(&self, raft: &RaftAdapter) -> bool {
        let Some(floor) = self.get_floor() else { return !self.is_recovering() };
        raft.get_durable_position() >= floor.position
    }

    pub fn may_campaign(&self, raft: &RaftAdapter) -> bool {
        self.has_reached_floor(raft)
    }

    /// Clauses 2 and 4, for incoming messages.
    pub fn may_handle_raft_message(&self, raft: &RaftAdapter, body: &RaftBody) -> bool {
        if self.is_probing() {
            return false;
        }
        match (body, self.get_floor()) {
            (RaftBody::VoteRequest(request), Some(floor)) => {
                self.has_reached_floor(raft) && request.last >= floor.position
            }
            _ => !body.is_election() || self.has_reached_floor(raft),
        }
    }

    /// Clause 4, for a message that has awaited a sync.
    pub fn may_release_vote(&self, raft: &RaftAdapter, body: &RaftBody) -> bool {
        !body.is_election() || self.has_reached_floor(raft)
    }
}
