//! The one file of a node's committed positions, of which each shard writes its own groups.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lotus_journal::{LogPosition, StateFile};
use lotus_types::{NodeId, PartitionId, ShardLayout};

use crate::TermStart;

#[derive(Clone, Default)]
pub(super) struct StoredTable {
    pub positions: Vec<(u16, LogPosition)>,
    pub term_starts: Vec<(u16, Vec<TermStart>)>,
    pub commit_terms: Vec<(u16, BTreeMap<NodeId, u64>)>,
}

/// Each shard's part, with the number of its last write. A job may still run during the write at a stop.
type Parts = Vec<(u64, StoredTable)>;

#[derive(Clone)]
pub(crate) struct PositionFile(StateFile, Arc<Mutex<Parts>>);

impl PositionFile {
    /// An unreadable file is no evidence, and peers replace it. Blocks.
    pub fn load(file: StateFile, layout: &ShardLayout) -> Self {
        let bytes = file.read_committed_positions().unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring the stored committed positions");
            None
        });
        let bytes = bytes.unwrap_or_default();
        let (positions, rest) = postcard::take_from_bytes(&bytes).unwrap_or_default();
        let (term_starts, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let commit_terms = postcard::from_bytes(rest).unwrap_or_default();
        let table = StoredTable { positions, term_starts, commit_terms };
        let select_part = |shard| {
            let is_selected = |group| layout.get_partition_shard(PartitionId(group)) == shard;
            let mut part = table.clone();
            part.positions.retain(|row| is_selected(row.0));
            part.term_starts.retain(|row| is_selected(row.0));
            part.commit_terms.retain(|row| is_selected(row.0));
            (0, part)
        };
        Self(file, Arc::new(Mutex::new((0..layout.get_shard_count()).map(select_part).collect())))
    }

    fn lock_parts(&self) -> MutexGuard<'_, Parts> {
        self.1.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Blocks during a write, so it is for a start only.
    pub(super) fn copy_part(&self, shard: usize) -> StoredTable {
        self.lock_parts()[shard].1.clone()
    }

    /// Replaces the part of `shard`, unless a later write has. Blocks.
    pub(super) fn write_part(
        &self,
        shard: usize,
        write_number: u64,
        part: StoredTable,
    ) -> lotus_journal::Result<()> {
        let mut parts = self.lock_parts();
        if write_number < parts[shard].0 {
            return Ok(());
        }
        parts[shard] = (write_number, part);
        let tables = || parts.iter().map(|(_, table)| table);
        let rows = (
            Vec::from_iter(tables().flat_map(|table| &table.positions)),
            Vec::from_iter(tables().flat_map(|table| &table.term_starts)),
            Vec::from_iter(tables().flat_map(|table| &table.commit_terms)),
        );
        let bytes = postcard::to_extend(&rows, Vec::new()).expect("a vector takes any value");
        match self.0.write_committed_positions(&bytes) {
            // The previous file stays valid.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }
}
