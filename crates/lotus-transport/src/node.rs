//! Node identifiers.

use lotus_types::NodeId;
use serde::{Deserialize, Serialize};
use std::ops::{BitAnd, BitOr, Sub};

/// The largest supported number of nodes in a cluster.
pub const MAX_NODE_COUNT: usize = u128::BITS as usize;

/// A set of nodes whose ids are below [`MAX_NODE_COUNT`]. Bit `n` stands for node `n`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet(pub u128);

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

impl NodeSet {
    /// Returns the number of nodes.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether there is no node.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the nodes in ascending order.
    pub fn iter(mut self) -> impl Iterator<Item = NodeId> {
        std::iter::from_fn(move || {
            let node = NodeId(self.0.trailing_zeros() as u16);
            self.0 &= self.0.checked_sub(1)?;
            Some(node)
        })
    }

    /// Returns whether this set contains a majority of `voters`.
    pub fn is_quorum_of(self, voters: Self) -> bool {
        (self & voters).len() > voters.len() / 2
    }
}

impl From<NodeId> for NodeSet {
    fn from(node: NodeId) -> Self {
        Self(1 << node.0)
    }
}

impl BitOr for NodeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for NodeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
