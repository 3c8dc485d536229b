//! The nodes whose committed positions have arrived since this node started.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use lotus_runtime::Time;
use lotus_transport::{LinkId, NodeSet, Peers};
use lotus_types::NodeId;

use crate::ReplicaOptions;
use crate::consensus::ClusterEvidence;

/// The election timeouts after the first table for which unreachable nodes are awaited. Nodes that
/// start together, or whose network comes up together, link within that time.
const WAIT_TIMEOUT_COUNT: u32 = 4;

#[derive(Default)]
pub(crate) struct EvidenceSources {
    /// The last link on which each node has sent its whole table.
    links: RefCell<BTreeMap<NodeId, Option<LinkId>>>,
    /// The latest link of each node, and the shards that have sent their parts on it.
    parts: RefCell<BTreeMap<NodeId, (Option<LinkId>, u64)>>,
    first_table_time: Cell<Option<Time>>,
    pub unknown_nodes: Cell<NodeSet>,
}

impl EvidenceSources {
    pub fn record_table_part(&self, peers: &Peers, node: NodeId, shard_bit: u64, shard_mask: u64) {
        let (link, mut parts) = (peers.get_link(node), self.parts.borrow_mut());
        let earlier = parts.get(&node).filter(|(earlier_link, _)| *earlier_link == link);
        let received_mask = shard_bit | earlier.map_or(0, |&(_, mask)| mask);
        parts.insert(node, (link, received_mask));
        if received_mask == shard_mask {
            self.links.borrow_mut().insert(node, link);
            self.first_table_time.update(|time| time.or(Some(peers.get_time())));
        }
    }

    pub fn has_table(&self) -> bool {
        self.first_table_time.get().is_some()
    }

    pub fn get_evidence(&self, peers: &Peers, options: &ReplicaOptions) -> ClusterEvidence {
        let (links, placement) = (self.links.borrow(), peers.get_placement());
        let timeout = options.election_timeout * WAIT_TIMEOUT_COUNT;
        let is_starting =
            self.first_table_time.get().is_none_or(|time| peers.get_time() < time + timeout);
        let is_awaited = |node| match peers.get_link(node) {
            link @ Some(_) if !peers.is_suspected(node) => links.get(&node) != Some(&link),
            _ => is_starting && placement.is_member(node) && !links.contains_key(&node),
        };
        ClusterEvidence {
            is_pending: peers.iterate_remote_nodes().any(is_awaited),
            unknown_nodes: self.unknown_nodes.get(),
        }
    }
}
