//! The identity of a gateway.

use crate::NodeId;
use serde::{Deserialize, Serialize};
use std::fmt;

const NODE_BIT_COUNT: u32 = 7;

/// Identifies one of a node's gateways, each of which has its own fences, streams and sessions.
///
/// The low bits are the node and the high bits the shard. Shard 0 therefore has the encoding of the
/// [`NodeId`] that the logs and snapshots of formats 1 to 3 hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatewayId(pub u16);

impl GatewayId {
    /// The number of node ids that it can hold.
    pub const MAX_NODE_COUNT: usize = 1 << NODE_BIT_COUNT;
    /// The most gateways of one node. It bounds the tables that the id indexes.
    pub const MAX_SHARD_COUNT: u8 = 32;

    /// Returns the gateway `shard` of `node`.
    ///
    /// # Panics
    ///
    /// If either exceeds its limit.
    #[inline]
    pub fn new(node: NodeId, shard: u8) -> Self {
        assert!(
            node.get_index() < Self::MAX_NODE_COUNT && shard < Self::MAX_SHARD_COUNT,
            "node {node} or shard {shard} is out of range"
        );
        Self(u16::from(shard) << NODE_BIT_COUNT | node.0)
    }

    /// Returns the node that runs it.
    #[inline]
    pub fn get_node(self) -> NodeId {
        NodeId(self.0 % (1 << NODE_BIT_COUNT))
    }

    /// Returns its number among the gateways of its node.
    #[inline]
    pub fn get_shard(self) -> u8 {
        (self.0 >> NODE_BIT_COUNT) as u8
    }

    /// Returns the id as an index into a per-gateway table.
    #[inline]
    pub fn get_index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for GatewayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of node {}", self.get_shard(), self.get_node())
    }
}
