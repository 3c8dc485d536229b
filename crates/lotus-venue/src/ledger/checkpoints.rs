//! Opaque state that a front end saves for the next connection of a session.
//!
//! Each partition is one acceptor of a Paxos register whose ballot is the login epoch: a read ends
//! the writes of all earlier connections. `gateway/fix/register.rs` is the proposer.

use super::{Login, OutputSink};
use lotus_cluster::NodeId;
use lotus_types::SessionId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One version of a session's saved state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredCheckpoint {
    /// The writer's login epoch and its revision. Both are 0 if nothing was written.
    pub version: (u64, u32),
    pub data: Box<[u8]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointRequest {
    pub session: SessionId,
    pub login: Login,
    /// Counts the connection's writes from 1. A read has 0.
    pub revision: u32,
    pub data: Box<[u8]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointReply {
    pub session: SessionId,
    pub token: u64,
    /// The revision of the request.
    pub revision: u32,
    /// The result of a read. Empty after a write.
    pub stored: StoredCheckpoint,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct CheckpointTable(BTreeMap<SessionId, (Login, StoredCheckpoint)>);

impl CheckpointTable {
    /// Repeating a request changes nothing, and neither does a delayed one.
    pub fn apply_request(
        &mut self,
        gateway: NodeId,
        request: CheckpointRequest,
        sink: &mut impl OutputSink,
    ) {
        let CheckpointRequest { session, login, revision, data } = request;
        let (owner, stored) = self.0.entry(session).or_insert((login, StoredCheckpoint::default()));
        if login != *owner && login.epoch <= owner.epoch {
            return sink.handle_supersede(gateway, session, *owner);
        }
        *owner = login;
        let version = (login.epoch, revision);
        if revision > 0 && version > stored.version {
            *stored = StoredCheckpoint { version, data };
        }
        let stored = if revision == 0 { stored.clone() } else { StoredCheckpoint::default() };
        let reply = CheckpointReply { session, token: login.token, revision, stored };
        sink.handle_checkpoint(gateway, reply);
    }
}
