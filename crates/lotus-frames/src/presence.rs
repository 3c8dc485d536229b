//! Messages between the presence processes, which time cancel on disconnect.

use lotus_ledger::Login;
use lotus_types::{PartitionId, SessionId};
use serde::{Deserialize, Serialize};

/// A time of a node's monotonic clock in milliseconds, which may precede that clock's origin. In a
/// message it is relative to the send time, so a delay can only postpone a cancel.
pub type Milliseconds = i64;

/// How often a gateway repeats all its leases. No choice of a member shortens it.
pub const ROUND_INTERVAL_MS: u32 = 1000;

/// The state of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseState {
    /// It is logged in.
    Connected,
    /// It has ended.
    Closed,
    /// A partition refused its login, so it never counted.
    Refused,
}

/// How long one connection defers its session's cancel on disconnect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The connection.
    pub login: Login,
    /// Its state.
    pub state: LeaseState,
    /// The last time at which it is known to have been logged in.
    pub start_time: Milliseconds,
    /// The time from its end to the cancel.
    pub duration_ms: u32,
}

impl Lease {
    /// Returns when the session's orders may be canceled.
    pub fn get_expiry(&self) -> Milliseconds {
        // A connection can last until just before its next renewal.
        let margin = if self.state == LeaseState::Connected { ROUND_INTERVAL_MS } else { 0 };
        self.start_time.saturating_add(self.duration_ms.saturating_add(margin).into())
    }

    /// Converts between the clocks of a node and a message.
    pub fn shift_time(self, offset: Milliseconds) -> Self {
        Self { start_time: self.start_time.saturating_add(offset), ..self }
    }
}

/// The body of a [`FrameHeader::Presence`](crate::FrameHeader::Presence).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PresenceMessage {
    /// New or repeated leases.
    Leases(Vec<(SessionId, Lease)>),
    /// Asks for part of the receiver's leases. Only a node that has missed fewer answers.
    RequestCopy {
        /// Repeated in the answer.
        nonce: u64,
        /// Where to start.
        shard: u16,
        /// Since when the sender has missed no lease.
        complete_since: Milliseconds,
    },
    /// Answers [`RequestCopy`](Self::RequestCopy).
    Copy {
        /// That of the request.
        nonce: u64,
        /// Where to continue, unless this is the last part.
        next_shard: Option<u16>,
        /// Since when the sender has missed no lease.
        complete_since: Milliseconds,
        /// Includes the expired ones.
        leases: Vec<(SessionId, Lease)>,
    },
    /// The sessions and epochs of open connections that no partition has attached or refused yet.
    /// It is sent from cluster version 5, and repeated twice per round.
    WaitingLogins(Vec<(SessionId, u64)>),
    /// Asks the partition's leader whether it has proposed the cancels that were due after the last
    /// outage. It has the sender's time, and is sent from cluster version 5.
    QueryGate(PartitionId, Milliseconds),
    /// Answers [`QueryGate`](Self::QueryGate) with its fields, if the leader has.
    GateIsOpen(PartitionId, Milliseconds),
}
