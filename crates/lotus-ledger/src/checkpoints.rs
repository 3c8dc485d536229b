//! State that a gateway saves for the next connection of a session.
//!
//! Each partition is one acceptor of a Paxos register whose ballot is the login epoch: a read ends
//! the writes of all earlier connections. `register.rs` in `lotus-gateway` is the proposer.

use super::{Login, OutputSink};
use lotus_types::{NodeId, PartitionId, SessionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The registers of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RegisterKind {
    /// Holds the state of the FIX session layer.
    Fix,
    /// Holds [`UsedPartitions`].
    Usage,
    /// Reads [`Fix`](Self::Fix) and changes nothing, so it displaces no connection.
    FixPreview,
}

/// A bitmap of partitions. An empty one has none; any other also has those beyond its end.
pub struct UsedPartitions(pub Box<[u8]>);

impl UsedPartitions {
    /// Returns the set that contains every partition.
    pub fn create_full() -> Self {
        Self([u8::MAX].into())
    }

    /// Returns whether the session may have used the partition.
    #[inline]
    pub fn contains(&self, PartitionId(index): PartitionId) -> bool {
        let byte = self.0.get(usize::from(index / 8));
        byte.map_or(!self.0.is_empty(), |byte| byte >> (index % 8) & 1 == 1)
    }
}

impl FromIterator<bool> for UsedPartitions {
    fn from_iter<I: IntoIterator<Item = bool>>(flags: I) -> Self {
        let pack_byte =
            |flags: &[bool]| flags.iter().rfold(0, |byte, &flag| byte << 1 | u8::from(flag));
        Self(Vec::from_iter(flags).chunks(8).map(pack_byte).collect())
    }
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

#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterCopy {
    /// The latest connection, and its gateway.
    pub(crate) owner: Login,
    pub(crate) gateway: NodeId,
    pub(crate) stored: StoredCheckpoint,
}

#[derive(Default, Serialize, Deserialize)]
pub struct CheckpointTable {
    pub(crate) copies: BTreeMap<(SessionId, RegisterKind), RegisterCopy>,
    /// The cluster that has written the end of the log.
    pub(crate) cluster_id: Option<[u8; 16]>,
    /// Whether the log began in another cluster.
    pub(crate) is_restored: bool,
}

impl CheckpointTable {
    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        self.cluster_id
    }

    /// The partitions of a backup end at different times, so its usage registers can lack a used
    /// partition. In a restored cluster every one of them therefore starts full.
    pub(crate) fn set_cluster_id(&mut self, cluster_id: [u8; 16]) {
        if self.cluster_id.replace(cluster_id).is_some_and(|previous| previous != cluster_id) {
            self.copies.retain(|&(_, kind), _| kind != RegisterKind::Usage);
            self.is_restored = true;
        }
    }

    /// Repeating a request changes nothing, and neither does a delayed one.
    pub(crate) fn apply_request(
        &mut self,
        gateway: NodeId,
        request: CheckpointRequest,
        sink: &mut impl OutputSink,
    ) {
        let CheckpointRequest { session, kind, login, revision, data } = request;
        if kind == RegisterKind::FixPreview {
            let copy = self.copies.get(&(session, RegisterKind::Fix));
            let stored = copy.map(|copy| copy.stored.clone()).unwrap_or_default();
            let reply = CheckpointReply { session, kind, token: login.token, revision, stored };
            return sink.handle_checkpoint(gateway, reply);
        }
        let copy = self.copies.entry((session, kind)).or_insert_with(|| {
            let stored = match self.is_restored && kind == RegisterKind::Usage {
                true => StoredCheckpoint {
                    version: Some((0, 0)),
                    data: UsedPartitions::create_full().0,
                },
                false => StoredCheckpoint::default(),
            };
            RegisterCopy { owner: login, gateway, stored }
        });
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

#[cfg(test)]
mod tests {
    use super::*;

    impl OutputSink for Option<CheckpointReply> {
        fn handle_checkpoint(&mut self, _: NodeId, reply: CheckpointReply) {
            *self = Some(reply);
        }
    }

    /// Opens the usage register and closes it with partition 9. Returns the partitions that it held.
    fn log_in(table: &mut CheckpointTable, session: u32, epoch: u64) -> Vec<u16> {
        let values = [UsedPartitions::create_full(), (0..12).map(|index| index == 9).collect()];
        let (session, kind) = (SessionId(session), RegisterKind::Usage);
        let mut replies = [None, None];
        for ((revision, UsedPartitions(data)), reply) in (0..).zip(values).zip(&mut replies) {
            let login = Login { epoch, token: 1 };
            let request = CheckpointRequest { session, kind, login, revision, data };
            table.apply_request(NodeId(0), request, reply);
        }
        let used = UsedPartitions(replies[0].take().unwrap().stored.data);
        (0..12).filter(|&index| used.contains(PartitionId(index))).collect()
    }

    #[test]
    fn reports_every_partition_as_used_at_the_first_login_after_a_restore() {
        let mut table = CheckpointTable::default();
        table.set_cluster_id([1; 16]);
        assert_eq!(log_in(&mut table, 1, 0), [0; 0]);
        table.set_cluster_id([1; 16]);
        assert_eq!(log_in(&mut table, 1, 1), [9]);

        table.set_cluster_id([2; 16]);

        for session in [1, 2] {
            assert_eq!(log_in(&mut table, session, 2), Vec::from_iter(0..12));
            assert_eq!(log_in(&mut table, session, 3), [9]);
        }
    }
}
