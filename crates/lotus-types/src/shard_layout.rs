//! Which scheduler thread of a node has which role.

use crate::{GatewayId, PartitionId};
use std::ops::Range;
use std::sync::Arc;

/// The roles of a node's shards, which are fixed until its process ends. Shard 0 owns the peer
/// links, the write-ahead log and the control group. Up to three shards are all gateways; more have one role each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardLayout {
    gateway_shards: Range<usize>,
    partition_shards: Range<usize>,
    /// Indexed by partition.
    shard_indexes: Arc<[u8]>,
}

impl ShardLayout {
    /// The most shards of a node.
    pub const MAX_SHARD_COUNT: usize = 32;

    /// Returns the layout of a node with one thread.
    pub fn create_single(is_gateway: bool) -> Self {
        let shard_indexes = Arc::default();
        Self { gateway_shards: 0..is_gateway.into(), partition_shards: 0..1, shard_indexes }
    }

    /// Uses at most `thread_count` shards. `partitions` lists all that the node can host, each once,
    /// and is dealt to the partition shards in turn. It is empty if the node does not match.
    pub fn new(thread_count: usize, is_gateway: bool, partitions: &[PartitionId]) -> Self {
        const { assert!(Self::MAX_SHARD_COUNT <= GatewayId::MAX_SHARD_COUNT as usize) };
        let other_count = thread_count.clamp(1, Self::MAX_SHARD_COUNT) - 1;
        // Two fifths of a request's time on a node are the gateway's.
        let gateway_share =
            if is_gateway && other_count > 2 { (2 * other_count + 2) / 5 } else { 0 };
        let partition_count = (other_count - gateway_share).min(partitions.len());
        let gateway_count = if is_gateway { other_count - partition_count } else { 0 };
        let partition_shards = if partition_count > 0 { 1..1 + partition_count } else { 0..1 };
        let gateway_shards = match gateway_count {
            // With many sessions, one gateway thread saturates long before one partition thread.
            0 if is_gateway => 0..partition_shards.end,
            0 => 0..0,
            _ => partition_shards.end..partition_shards.end + gateway_count,
        };
        let mut shard_indexes = vec![0; partitions.len()];
        for (partition, shard) in partitions.iter().zip(partition_shards.clone().cycle()) {
            shard_indexes[usize::from(partition.0)] = shard as u8;
        }
        Self { gateway_shards, partition_shards, shard_indexes: shard_indexes.into() }
    }

    /// Returns the number of shards, which is at least 1.
    pub fn get_shard_count(&self) -> usize {
        self.gateway_shards.end.max(self.partition_shards.end)
    }

    /// Returns the shard that has the node's replica of `partition`, if it has or gets one. Any
    /// other number, such as that of the control group, belongs to shard 0.
    #[inline]
    pub fn get_partition_shard(&self, partition: PartitionId) -> usize {
        self.shard_indexes.get(usize::from(partition.0)).map_or(0, |&shard| shard.into())
    }

    /// Returns the shards that host partitions. There is at least one.
    pub fn get_partition_shards(&self) -> Range<usize> {
        self.partition_shards.clone()
    }

    /// Returns the shard that runs the node's gateway `number`, which is part of its [`GatewayId`].
    #[inline]
    pub fn get_gateway_shard(&self, number: u8) -> Option<usize> {
        self.gateway_shards.clone().nth(number.into())
    }

    /// Returns the number of the gateway that `shard` runs, if any.
    pub fn find_gateway_number(&self, shard: usize) -> Option<u8> {
        self.gateway_shards.contains(&shard).then(|| (shard - self.gateway_shards.start) as u8)
    }

    /// Returns the number of the node's gateways.
    pub fn get_gateway_count(&self) -> usize {
        self.gateway_shards.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_roles(
        thread_count: usize,
        is_gateway: bool,
        partition_count: u16,
    ) -> [Range<usize>; 2] {
        let partitions = Vec::from_iter((0..partition_count).map(PartitionId));
        let layout = ShardLayout::new(thread_count, is_gateway, &partitions);
        assert!(layout.get_shard_count() <= thread_count);
        [layout.partition_shards, layout.gateway_shards]
    }

    #[test]
    fn divides_the_threads_among_the_roles_that_the_node_has() {
        assert_eq!(count_roles(1, true, 12), [0..1, 0..1]);
        assert_eq!(count_roles(3, true, 12), [1..3, 0..3]);
        assert_eq!(count_roles(4, true, 12), [1..3, 3..4]);
        assert_eq!(count_roles(7, true, 12), [1..5, 5..7]);
        assert_eq!(count_roles(7, true, 1), [1..2, 2..7]);
        assert_eq!(count_roles(7, false, 4), [1..5, 0..0]);
        assert_eq!(count_roles(3, true, 0), [0..1, 1..3]);
    }

    #[test]
    fn deals_the_partitions_in_the_given_order() {
        let layout = ShardLayout::new(3, true, &[0, 2, 1, 3].map(PartitionId));
        let shards = [0, 1, 2, 3, u16::MAX].map(|id| layout.get_partition_shard(PartitionId(id)));
        assert_eq!(shards, [1, 1, 2, 2, 0]);
    }
}
