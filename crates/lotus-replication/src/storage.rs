//! Divides what a data directory holds among the shards of a node.

use std::collections::BTreeMap;

use lotus_journal::{Archives, GroupId, StoreContents, StoredGroup};
use lotus_types::{PartitionId, ShardLayout};

use crate::witness::PositionFile;

/// Which groups belong to one shard, whether or not the node has replicas of them.
#[derive(Clone)]
pub(crate) struct Assignment {
    pub layout: ShardLayout,
    pub shard: usize,
}

impl Assignment {
    pub fn contains(&self, group: GroupId) -> bool {
        self.layout.get_partition_shard(PartitionId(group.0)) == self.shard
    }

    /// Returns one bit for each shard that has groups.
    pub fn get_shard_mask(&self) -> u64 {
        self.layout.get_partition_shards().fold(1, |mask, shard| mask | 1 << shard)
    }
}

/// What the [`Replicas`](crate::Replicas) of one shard start from. It can move to that thread.
pub struct ReplicaStorage {
    pub(crate) assignment: Assignment,
    pub(crate) groups: BTreeMap<GroupId, StoredGroup>,
    pub(crate) archives: Archives,
    pub(crate) positions: PositionFile,
}

impl ReplicaStorage {
    /// Returns the part of each shard of `layout`. The files do not depend on that. Blocks.
    pub fn load(store: &StoreContents, layout: &ShardLayout) -> Vec<Self> {
        let positions = PositionFile::load(store.get_state_file(), layout);
        let create_part = |shard| {
            let assignment = Assignment { layout: layout.clone(), shard };
            let groups =
                store.list_groups().into_iter().filter(|&group| assignment.contains(group));
            Self {
                groups: groups.map(|group| (group, store.get_group(group))).collect(),
                assignment,
                archives: store.get_archives(),
                positions: positions.clone(),
            }
        };
        (0..layout.get_shard_count()).map(create_part).collect()
    }
}
