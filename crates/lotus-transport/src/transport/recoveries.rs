//! The restores and forced recoveries that a node's data has passed through
//! (`journal/recovery-identity.md`).
//!
//! Invariant: a node receives data only from a peer whose announced list it has stored, so no crash
//! leaves it with a recovery's terms but without its id. Each end sends its list before anything else on a
//! connection, and on its links before it uses a longer one. An end that lacks a part of that list closes
//! the connection, and stores the list unless it conflicts.
//! Terms and record versions are ordered along one list. Between two lists only clocks order them.

use super::link::LinkError;
use super::wire::{self, FrameKind};
use crate::{NodeId, NodeSet, Peers};
use lotus_journal::{StateFile, select_recovery_time};
use lotus_runtime::{ExitReason, Job, JobQueue, Time, Waker};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// One restore or forced recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// Random bytes.
    pub id: [u8; 8],
    /// The Unix time in nanoseconds that selects its terms. It increases along a list.
    pub time_ns: u64,
}

/// A node's recoveries, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RecoveryList(Vec<Recovery>);

impl RecoveryList {
    /// Returns the latest recovery.
    pub fn get_last(&self) -> Option<Recovery> {
        self.0.last().copied()
    }

    /// Returns whether neither list is a prefix of the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own, other)| own != other)
    }

    /// Appends the recovery `id` to the longest of `lists`, which must not conflict. Its terms exceed
    /// `term` and those of the earlier recoveries, whatever `wall_time_ns` is.
    pub fn create_successor<'a>(
        lists: impl IntoIterator<Item = &'a Self>,
        id: u64,
        term: u64,
        wall_time_ns: u64,
    ) -> Self {
        let longest = lists.into_iter().max_by_key(|list| list.0.len());
        let mut list = longest.cloned().unwrap_or_default();
        let previous_time_ns = list.get_last().map_or(0, |recovery| recovery.time_ns);
        let time_ns = select_recovery_time(previous_time_ns, term, wall_time_ns);
        list.0.push(Recovery { id: id.to_le_bytes(), time_ns });
        list
    }

    /// Stores the list in a data directory, blocking.
    pub fn write_file(&self, file: &StateFile) -> lotus_journal::Result<()> {
        let mut bytes = Vec::new();
        wire::encode_value(self, &mut bytes);
        file.write_recoveries(&bytes)
    }
}

/// Neither of two lists is a prefix of the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its data comes from another restore or forced recovery")]
pub struct RecoveryConflict;

/// The local node's list, and how much of it is stored.
#[derive(Default)]
pub(crate) struct Recoveries {
    list: RecoveryList,
    /// The peers whose latest list conflicted.
    conflicting_nodes: NodeSet,
    file: Option<StateFile>,
    stored_count: usize,
    /// The length of the list that every link has carried.
    announced_count: usize,
    /// Returns the number of recoveries that it has stored.
    write_job: Option<Job<lotus_journal::Result<usize>>>,
    retry_time: Time,
}

impl Peers {
    /// Reads the list from `file`, blocking, and stores it there whenever it grows. Call it before
    /// the first turn. Peers replace an unreadable list.
    pub fn load_recoveries(&self, file: StateFile) {
        let bytes = file.read_recoveries().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the list of recoveries; it must come from peers");
            None
        });
        let list: RecoveryList =
            bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        let (stored_count, file) = (list.0.len(), Some(file));
        self.state.recoveries.replace(Recoveries {
            list,
            file,
            stored_count,
            ..Default::default()
        });
    }

    /// Returns the local node's list.
    pub fn get_recoveries(&self) -> RecoveryList {
        self.state.recoveries.borrow().list.clone()
    }

    /// Adopts `list` if it extends the local one. Returns whether the node has stored all of it.
    ///
    /// It announces nothing, so that an operator's command can reach all nodes without closing links.
    pub fn merge_recoveries(&self, list: RecoveryList) -> Result<bool, RecoveryConflict> {
        let (own_list, count) = (self.get_recoveries(), list.0.len());
        if own_list.conflicts_with(&list) {
            return Err(RecoveryConflict);
        } else if own_list.0.len() < count {
            self.state.recoveries.borrow_mut().list = list;
        }
        self.store_recoveries();
        let state = self.state.recoveries.borrow();
        Ok(state.file.is_none() || state.stored_count >= count)
    }

    /// Sends the list on every link, if it has grown. This must precede any use of its last recovery.
    pub fn announce_recoveries(&self) {
        if let Some(mirror) = &self.state.mirror {
            return mirror.send_request(crate::mirror::Request::AnnounceRecoveries);
        }
        let has_grown = {
            let state = &mut *self.state.recoveries.borrow_mut();
            std::mem::replace(&mut state.announced_count, state.list.0.len()) < state.list.0.len()
        };
        if has_grown {
            self.iterate_remote_nodes().for_each(|node| self.send_recoveries(node));
        }
    }

    /// Returns the peers with a conflicting list, if the local node is isolated. Its data is then
    /// not that of the venue.
    pub fn list_excluding_nodes(&self) -> Vec<NodeId> {
        let nodes = self.state.recoveries.borrow().conflicting_nodes;
        nodes.iter().filter(|_| self.is_isolated()).collect()
    }

    /// Starts or completes a write of the list. A failed write stops the node, unless the disk is full.
    pub(crate) fn store_recoveries(&self) {
        let (system, state) = (&self.state.system, &mut *self.state.recoveries.borrow_mut());
        if let Some(result) = state.write_job.as_ref().and_then(Job::try_take) {
            state.write_job = None;
            match result {
                Ok(Ok(count)) => state.stored_count = count,
                Ok(Err(error)) if error.is_disk_full() => {
                    state.retry_time = system.get_time() + RETRY_DELAY;
                }
                Ok(Err(error)) => system.stop_node(ExitReason::from_error(error)),
                Err(panic) => system.stop_node(ExitReason::from_error(panic)),
            }
        }
        if state.stored_count < state.list.0.len()
            && state.write_job.is_none()
            && system.get_time() >= state.retry_time
            && let Some(file) = state.file.clone()
        {
            let list = state.list.clone();
            let write = move || list.write_file(&file).map(|()| list.0.len());
            state.write_job = Some(system.spawn_job(JobQueue::Write, Waker::noop(), write));
        }
    }

    /// Appends the frame with the local list, unless that is empty.
    pub(super) fn encode_recoveries(&self, output: &mut Vec<u8>) {
        let list = &self.state.recoveries.borrow().list;
        if !list.0.is_empty() {
            wire::encode_frame(output, FrameKind::Recoveries, |output| {
                wire::encode_value(list, output)
            });
        }
    }

    /// Sends the list on the link to `node`, if there is one.
    pub(super) fn send_recoveries(&self, node: NodeId) {
        let Some(socket) = self.read_link(node, |link| link.socket.clone()) else { return };
        // A failure ends the link.
        let _ = self.write_socket(node, &socket, |output| self.encode_recoveries(output));
        // Bulk data could overtake the frame on the other connection.
        let _ = self.write_bulk(node, |output| self.encode_recoveries(output));
        let nodes = &mut self.state.recoveries.borrow_mut().conflicting_nodes;
        *nodes = *nodes - node.into();
    }

    pub(super) fn handle_recoveries(&self, from: NodeId, payload: &[u8]) -> Result<(), LinkError> {
        let list = wire::decode_value(FrameKind::Recoveries, payload)?;
        let is_stored = self.merge_recoveries(list).inspect_err(|_| {
            let nodes = &mut self.state.recoveries.borrow_mut().conflicting_nodes;
            *nodes = *nodes | from.into();
        })?;
        if !is_stored {
            return Err(LinkError::RecoveryNotStored);
        }
        self.announce_recoveries();
        Ok(())
    }
}
