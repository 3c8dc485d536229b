//! Which node of the other site gets the next request.

use super::{EntryResponse, PeerNode, PeerSite};
use lotus_types::NodeId;

/// Stays with a node while it serves, and otherwise tries the hosts of a partition and then all nodes.
#[derive(Default)]
pub struct SourceSelector {
    hosts: Vec<NodeId>,
    failure_count: usize,
}

impl SourceSelector {
    /// Returns the node to ask.
    pub fn select_node<'a>(&self, peer: &'a PeerSite) -> Option<&'a PeerNode> {
        let find_node = |id: &NodeId| peer.nodes.iter().find(|node| node.id == *id);
        let nodes = Vec::from_iter(self.hosts.iter().filter_map(find_node).chain(&peer.nodes));
        nodes.get(self.failure_count.checked_rem(nodes.len())?).copied()
    }

    /// Records that the selected node has not answered, or may be out of date.
    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    /// Records the selected node's answer.
    pub fn record_response(&mut self, response: &EntryResponse) {
        let is_current = response.batch.as_ref().is_ok_and(|batch| batch.is_current);
        // Any other node knows the hosts, but has nothing to send.
        let is_exhausted = !is_current && self.failure_count >= self.hosts.len();
        if (is_exhausted || self.hosts.is_empty()) && !response.hosts.is_empty() {
            (self.hosts, self.failure_count) = (response.hosts.clone(), 0);
        } else if !is_current {
            self.record_failure();
        }
    }
}
