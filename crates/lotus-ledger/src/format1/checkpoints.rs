//! The sessions' registers in format 1.

use crate::{Login, RegisterKind, checkpoints};
use lotus_types::{GatewayId, SessionId};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
pub(super) struct CheckpointTable {
    copies: BTreeMap<(SessionId, RegisterKind), RegisterCopy>,
    _cluster_id: Option<[u8; 16]>,
    _is_restored: bool,
}

impl From<CheckpointTable> for checkpoints::CheckpointTable {
    /// The usage registers never affected an outcome.
    fn from(old: CheckpointTable) -> Self {
        let copies = old.copies.into_iter().filter(|&((_, kind), _)| kind == RegisterKind::Fix);
        Self { copies: copies.map(|((session, _), copy)| (session, copy.into())).collect() }
    }
}

#[derive(Deserialize)]
struct RegisterCopy {
    owner: Login,
    gateway: GatewayId,
    stored: StoredCheckpoint,
}

impl From<RegisterCopy> for checkpoints::RegisterCopy {
    fn from(old: RegisterCopy) -> Self {
        Self { owner: old.owner, gateway: old.gateway, stored: old.stored.into() }
    }
}

#[derive(Deserialize)]
struct StoredCheckpoint {
    version: Option<(u64, u32)>,
    data: Box<[u8]>,
}

impl From<StoredCheckpoint> for checkpoints::StoredCheckpoint {
    fn from(old: StoredCheckpoint) -> Self {
        Self { version: old.version, data: old.data }
    }
}
