//! Node identifiers.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The largest supported number of nodes in a cluster.
pub const MAX_NODE_COUNT: usize = u128::BITS as usize;

/// Identifies a node. The nodes of a cluster are numbered consecutively from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    /// Returns the id as an index into a per-node table.
    pub fn get_index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A set of nodes whose ids are below [`MAX_NODE_COUNT`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet(pub(crate) u128);

impl NodeSet {
    /// Returns whether `node` is a member.
    pub fn contains(self, node: NodeId) -> bool {
        self.0.checked_shr(node.0.into()).is_some_and(|bits| bits & 1 == 1)
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        Self(nodes.into_iter().fold(0, |bits, node| bits | 1 << node.0))
    }
}
