//! State that a gateway saves for the next connection of a session.
//!
//! Each partition is one acceptor of a Paxos register whose ballot is the login epoch: a read ends
//! the writes of all earlier connections. `register.rs` in `lotus-gateway` is the proposer.

use super::{Login, OutputSink};
use lotus_types::{GatewayId, SessionId};
use serde::{Deserialize, Serialize};

/// The registers of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RegisterKind {
    /// Holds the state of the FIX session layer.
    Fix,
    /// Listed the partitions that a session had used. Its requests are ignored.
    Format1Usage,
    /// Reads [`Fix`](Self::Fix) and changes nothing, so it displaces no connection.
    FixPreview,
}

/// One version of a register.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredCheckpoint {
    /// The writer's login epoch and its revision, unless nothing was written.
    pub version: Option<(u64, u32)>,
    /// The register's value.
    pub data: Box<[u8]>,
}

/// A read or write of one of a session's registers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointRequest {
    /// The register's owner.
    pub session: SessionId,
    /// Which of its registers.
    pub kind: RegisterKind,
    /// The connection that reads or writes.
    pub login: Login,
    /// Counts the connection's writes from 1. A read has 0.
    pub revision: u32,
    /// The new value. A read has one only if this is not empty, and returns the previous value.
    pub data: Box<[u8]>,
}

/// One partition's answer to a [`CheckpointRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointReply {
    /// The register's owner.
    pub session: SessionId,
    /// Which of its registers.
    pub kind: RegisterKind,
    /// The token of the request's login.
    pub token: u64,
    /// The revision of the request.
    pub revision: u32,
    /// The result of a read. Empty after a write.
    pub stored: StoredCheckpoint,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RegisterCopy {
    /// The latest connection, and its gateway.
    pub(crate) owner: Login,
    pub(crate) gateway: GatewayId,
    pub(crate) stored: StoredCheckpoint,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CheckpointTable {
    pub(crate) copies: crate::copy_on_write::SharedMap<SessionId, RegisterCopy>,
}

impl CheckpointTable {
    /// Repeating a request changes nothing, and neither does a delayed one.
    pub(crate) fn apply_request(
        &mut self,
        gateway: GatewayId,
        request: CheckpointRequest,
        sink: &mut impl OutputSink,
    ) {
        let CheckpointRequest { session, kind, login, revision, data } = request;
        if kind == RegisterKind::Format1Usage {
            return;
        } else if kind == RegisterKind::FixPreview {
            let copy = self.copies.get(&session);
            let stored = copy.map(|copy| copy.stored.clone()).unwrap_or_default();
            let reply = CheckpointReply { session, kind, token: login.token, revision, stored };
            return sink.handle_checkpoint(gateway, reply);
        }
        let create_copy = || RegisterCopy { owner: login, gateway, stored: Default::default() };
        let copy = self.copies.entry(session).or_insert_with(create_copy);
        if login != copy.owner && login.epoch <= copy.owner.epoch {
            return sink.handle_supersede(gateway, session, copy.owner);
        }
        if copy.gateway != gateway {
            sink.handle_supersede(copy.gateway, session, login);
        }
        (copy.owner, copy.gateway) = (login, gateway);
        let stored = if revision == 0 { copy.stored.clone() } else { StoredCheckpoint::default() };
        let version = Some((login.epoch, revision));
        if (revision > 0 || !data.is_empty()) && version > copy.stored.version {
            copy.stored = StoredCheckpoint { version, data };
        }
        let reply = CheckpointReply { session, kind, token: login.token, revision, stored };
        sink.handle_checkpoint(gateway, reply);
    }
}
