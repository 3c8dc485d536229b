//! An operator's view of an instrument, from this node's replica of its partition.

use crate::Node;
use lotus_partition::Depth;
use lotus_types::{PartitionId, Symbol};

impl Node {
    /// Returns a page of the partition's symbols, from `offset`. `None` without a usable replica.
    pub fn list_symbols(&self, id: PartitionId, offset: usize) -> Option<Vec<Symbol>> {
        self.find_partition(id)?.list_symbols(offset)
    }

    /// Returns `None` unless this node has the book of `symbol`, which is in partition `id`.
    pub fn read_depth(&self, id: PartitionId, symbol: Symbol) -> Option<Depth> {
        self.find_partition(id)?.read_depth(symbol)
    }
}
