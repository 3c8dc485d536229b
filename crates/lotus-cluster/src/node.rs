//! Node identifiers.

pub use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

/// The largest supported number of nodes in a cluster.
pub const MAX_NODE_COUNT: usize = u128::BITS as usize;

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
