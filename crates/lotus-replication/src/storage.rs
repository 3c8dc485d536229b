//! Divides what a data directory holds among the shards of a node.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use lotus_journal::{Archives, GroupId, StateFile, StoreContents, StoredGroup};
use lotus_types::{PartitionId, ShardLayout};

use crate::consensus::StopRecord;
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

/// The stop records of the shards that have closed, and their file.
#[derive(Clone)]
pub(crate) struct StopRecordFile(StateFile, Arc<Mutex<BTreeMap<u16, StopRecord>>>);

impl StopRecordFile {
    /// Stores `records` together with those of the earlier calls. Blocks.
    pub fn add_records(&self, records: BTreeMap<u16, StopRecord>) -> lotus_journal::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let mut all_records = self.1.lock().unwrap_or_else(PoisonError::into_inner);
        all_records.extend(records);
        let bytes =
            postcard::to_extend(&*all_records, Vec::new()).expect("a vector takes any value");
        self.0.write_stop_records(&bytes).or_else(|error| match error.is_disk_full() {
            true => Ok(()),
            false => Err(error),
        })
    }
}

/// What the [`Replicas`](crate::Replicas) of one shard start from. It can move to that thread.
pub struct ReplicaStorage {
    pub(crate) assignment: Assignment,
    pub(crate) groups: BTreeMap<GroupId, StoredGroup>,
    pub(crate) archives: Archives,
    pub(crate) positions: PositionFile,
    /// What the last clean stop stored.
    pub(crate) stop_records: BTreeMap<u16, StopRecord>,
    pub(crate) stop_record_file: StopRecordFile,
}

impl ReplicaStorage {
    /// Returns the part of each shard of `layout`. The files do not depend on that. Blocks.
    pub fn load(store: &StoreContents, layout: &ShardLayout) -> Vec<Self> {
        let positions = PositionFile::load(store.get_state_file(), layout);
        let stop_record_file = StopRecordFile(store.get_state_file(), Arc::default());
        // Without a readable record, Recovery needs every voter.
        let bytes = store.get_state_file().read_stop_records().ok().flatten().unwrap_or_default();
        let create_part = |shard| {
            let assignment = Assignment { layout: layout.clone(), shard };
            let groups =
                store.list_groups().into_iter().filter(|&group| assignment.contains(group));
            Self {
                groups: groups.map(|group| (group, store.get_group(group))).collect(),
                assignment,
                archives: store.get_archives(),
                positions: positions.clone(),
                stop_records: postcard::from_bytes(&bytes).unwrap_or_default(),
                stop_record_file: stop_record_file.clone(),
            }
        };
        (0..layout.get_shard_count()).map(create_part).collect()
    }
}
