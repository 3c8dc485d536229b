//! Copies the leases that this node missed in an outage from a node that had none. Without them it
//! would have to start every timeout again, and restarts of successive leaders would add up.

use super::availability::LONG_OUTAGE_MS;
use super::{Presence, SLICE_LENGTH, shift_leases};
use lotus_frames::{Milliseconds, PresenceMessage};
use lotus_types::NodeId;

/// The next node is asked after this long without an answer.
const REQUEST_TIMEOUT_MS: Milliseconds = 500;

#[derive(Default)]
pub(super) struct CopyState {
    source_index: usize,
    /// Of the outstanding request.
    nonce: Option<u64>,
    retry_time: Milliseconds,
    /// The latest `complete_since` of the parts so far.
    complete_since: Milliseconds,
}

impl CopyState {
    /// Discards the progress, because the parts so far may precede an outage.
    pub fn restart(&mut self) {
        (self.nonce, self.retry_time) = (None, 0);
    }
}

impl Presence {
    /// Asks the other nodes in turn whether they have missed less. Directly after an outage it asks all,
    /// because those that have shared it do not answer. The first answer selects the source.
    pub(super) fn poll_copy(&mut self, now: Milliseconds) {
        if now < self.copy.retry_time {
            return;
        }
        let peers = &self.options.peers;
        let mut nodes: Vec<_> = peers.get_placement().iterate_nodes().collect();
        nodes.retain(|&node| node != peers.get_local_node() && !peers.is_suspected(node));
        self.copy.source_index = (self.copy.source_index + 1) % nodes.len().max(1);
        self.copy.complete_since = Milliseconds::MIN;
        if now < self.availability.complete_since + LONG_OUTAGE_MS {
            self.request_part(nodes, 0, now);
        } else if let Some(&source) = nodes.get(self.copy.source_index) {
            self.request_part([source], 0, now);
        }
    }

    fn request_part(
        &mut self,
        sources: impl IntoIterator<Item = NodeId>,
        shard: u16,
        now: Milliseconds,
    ) {
        let nonce = self.system.generate_random();
        (self.copy.nonce, self.copy.retry_time) = (Some(nonce), now + REQUEST_TIMEOUT_MS);
        let complete_since = self.availability.complete_since - now;
        self.send_message(sources, &PresenceMessage::RequestCopy { nonce, shard, complete_since });
    }

    pub(super) fn handle_copy_request(
        &self,
        (requester, nonce): (NodeId, u64),
        shard: u16,
        requester_complete_since: Milliseconds,
        now: Milliseconds,
    ) {
        if !self.options.serves_copies
            || self.availability.complete_since + LONG_OUTAGE_MS > requester_complete_since
        {
            return;
        }
        let mut leases = Vec::new();
        let next_shard = self.leases.copy_leases(shard, SLICE_LENGTH, &mut leases);
        shift_leases(&mut leases, -now);
        let complete_since = self.availability.complete_since - now;
        let message = PresenceMessage::Copy { nonce, next_shard, complete_since, leases };
        self.send_message([requester], &message);
    }

    pub(super) fn is_awaited_part(&self, nonce: u64) -> bool {
        self.copy.nonce == Some(nonce)
    }

    /// Continues after a part whose leases have been merged.
    pub(super) fn continue_copy(
        &mut self,
        source: NodeId,
        next_shard: Option<u16>,
        complete_since: Milliseconds,
        now: Milliseconds,
    ) {
        self.copy.nonce = None;
        self.copy.complete_since = self.copy.complete_since.max(complete_since);
        if let Some(shard) = next_shard {
            self.request_part([source], shard, now);
        } else if self.copy.complete_since < self.availability.complete_since {
            self.availability.complete_since = self.copy.complete_since;
            // Each new watch examines its partition's sessions again.
            self.watches.clear();
        }
    }
}
