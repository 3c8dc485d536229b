//! The identity of a node.

use serde::{Deserialize, Serialize};
use std::fmt;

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
