//! Reads and writes the checkpoint of a FIX session in a majority of three partitions, so that one
//! unavailable partition neither blocks a logon nor stops the session's output.
//!
//! A read fences earlier connections in a majority. It therefore finds every write that they saw
//! complete, and they can complete no other.

use crate::Gateway;
use lotus_frames::Upstream;
use lotus_ledger::{CheckpointReply, CheckpointRequest, Login, RegisterKind, StoredCheckpoint};
use lotus_runtime::Time;
use lotus_types::{LoginVersion, PartitionId, SessionId};
use smallvec::SmallVec;
use std::time::Duration;

const COPY_COUNT: u16 = 3;
/// How often an unfinished operation looks for streams that have opened or changed.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Unsent,
    /// Sent on the stream with this nonce.
    Sent(u64),
    Answered,
}

pub(super) enum Completion {
    /// Holds the latest checkpoint, which is empty if there is none.
    Read(Box<[u8]>),
    Write,
}

/// Starts with a read. One operation is in progress at a time.
pub(super) struct Register {
    session: SessionId,
    login: Login,
    login_version: LoginVersion,
    kind: RegisterKind,
    copies: SmallVec<[(PartitionId, CopyState); COPY_COUNT as usize]>,
    quorum_size: usize,
    revision: u32,
    /// The data of the operation in progress.
    pending_data: Option<Box<[u8]>>,
    latest: StoredCheckpoint,
}

impl Register {
    pub fn new(
        gateway: &Gateway,
        (session, login): (SessionId, Login),
        kind: RegisterKind,
    ) -> Self {
        let partition_count = gateway.get_partition_count();
        let first = (session.0 % u32::from(partition_count)) as u16;
        // Partitions with adjacent numbers share their nodes, and so fail together.
        let stride = (partition_count / COPY_COUNT).max(1);
        let partitions =
            (first..partition_count).chain(0..first).step_by(stride.into()).take(COPY_COUNT.into());
        Self {
            session,
            login,
            login_version: gateway.reference.logins.create_grant(session).version,
            kind,
            quorum_size: partitions.clone().count() / 2 + 1,
            copies: partitions.map(|index| (PartitionId(index), CopyState::Unsent)).collect(),
            revision: 0,
            pending_data: Some(Box::default()),
            latest: StoredCheckpoint::default(),
        }
    }

    /// Returns the login epoch with which this connection reads and writes.
    pub fn get_login_epoch(&self) -> u64 {
        self.login.epoch
    }

    /// Returns the login epoch of the connection that wrote what was read, or 0.
    pub fn get_writer_epoch(&self) -> u64 {
        self.latest.version.map_or(0, |(epoch, _)| epoch)
    }

    pub fn start_write(&mut self, data: Vec<u8>) {
        self.revision += 1;
        self.pending_data = Some(data.into());
        self.copies.iter_mut().for_each(|(_, state)| *state = CopyState::Unsent);
    }

    /// Sends the operation wherever it may have been lost, and returns when to call it again.
    pub fn poll(&mut self, gateway: &Gateway) -> Time {
        let Some(data) = &self.pending_data else { return Time::MAX };
        for (partition, state) in &mut self.copies {
            if let Some(stream) = gateway.routes[usize::from(partition.0)].get().get_stream()
                && ![CopyState::Answered, CopyState::Sent(stream.nonce)].contains(state)
            {
                *state = CopyState::Sent(stream.nonce);
                let (session, login, revision) = (self.session, self.login, self.revision);
                let request = CheckpointRequest {
                    session,
                    kind: self.kind,
                    login,
                    revision,
                    data: data.clone(),
                };
                gateway.send_upstream(
                    *partition,
                    stream,
                    &Upstream::Checkpoint(request, self.login_version),
                );
            }
        }
        gateway.system.get_time() + POLL_INTERVAL
    }

    pub fn handle_reply(
        &mut self,
        from: PartitionId,
        reply: CheckpointReply,
    ) -> Option<Completion> {
        self.pending_data.as_ref().filter(|_| reply.revision == self.revision)?;
        self.copies.iter_mut().find(|(partition, _)| *partition == from)?.1 = CopyState::Answered;
        if reply.stored.version > self.latest.version {
            self.latest = reply.stored;
        }
        let answers = self.copies.iter().filter(|(_, state)| *state == CopyState::Answered);
        (answers.count() >= self.quorum_size).then(|| {
            self.pending_data = None;
            match self.revision {
                0 => Completion::Read(std::mem::take(&mut self.latest.data)),
                _ => Completion::Write,
            }
        })
    }
}
