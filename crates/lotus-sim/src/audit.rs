//! Reads the nodes' disks with the venue's offline tools.

use crate::plan::DATA_DIRECTORY;
use crate::simulation::Simulation;
use lotus_journal::{StoreContents, read_store};
use lotus_types::JournalRecord;
use lotus_venue::audit::ClusterJournals;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

impl Simulation {
    /// Reads a copy of the disk of `node`.
    pub fn read_store(&self, node: usize) -> lotus_journal::Result<StoreContents> {
        let files = Arc::new(self.nodes[node].copy_disk());
        read_store(files, Path::new(DATA_DIRECTORY), self.plan.get_identity(node))
    }

    /// Checks that the replicas' logs, books and snapshots agree, and returns each partition's
    /// history.
    pub fn read_journals(&self) -> Result<Vec<Vec<JournalRecord>>, Box<dyn Error>> {
        let stores = (0..self.nodes.len()).map(|node| Ok((node as u16, self.read_store(node)?)));
        let journals = ClusterJournals::new(stores.collect::<lotus_journal::Result<Vec<_>>>()?);
        let read_partition = |partition| {
            journals.verify_partition(partition)?;
            let mut records = Vec::new();
            journals.replay_partition(partition, |record| records.push(record))?;
            Ok(records)
        };
        self.plan.iterate_partitions().map(read_partition).collect()
    }
}
