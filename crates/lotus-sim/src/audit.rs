//! Reads the nodes' disks with the venue's offline tools.

use crate::plan::{ARCHIVE_DIRECTORY, DATA_DIRECTORY};
use crate::simulation::Simulation;
use lotus_journal::{StoreContents, read_identity, read_store};
use lotus_partition::audit::{AuditError, ClusterJournals};
use lotus_partition::journal_copy::CopyName;
use lotus_types::{JournalRecord, PartitionId};
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

impl Simulation {
    /// Reads a copy of the disk of `node`.
    pub fn read_store(&self, node: usize) -> lotus_journal::Result<StoreContents> {
        let files = Arc::new(self.nodes[node].copy_disk());
        read_store(files, Path::new(DATA_DIRECTORY), self.plan.get_identity(node))
    }

    /// Returns the history up to the end of day at `last_index`, from the nodes' archive directories.
    fn read_removed_days(
        &self,
        partition: PartitionId,
        last_index: u64,
    ) -> Result<Vec<JournalRecord>, Box<dyn Error>> {
        let (mut records, mut index, mut day_number) = (Vec::new(), 0, 1);
        while index < last_index {
            let mut copies = Vec::new();
            for (host, node) in self.nodes.iter().zip(0..) {
                let name = CopyName { partition, partition_count: self.plan.partition_count, node };
                let path = Path::new(ARCHIVE_DIRECTORY).join(format!("day-{day_number:06}/{name}"));
                let files = Arc::new(host.copy_disk());
                if let Some(identity) = read_identity(files.clone(), &path)? {
                    copies.push((node, read_store(files, &path, identity)?));
                }
            }
            let day = ClusterJournals::new(copies);
            (index, day_number) = (day.verify_partition(partition)?.last_index, day_number + 1);
            day.replay_partition(partition, |record| records.push(record))?;
        }
        Ok(records)
    }

    /// Checks that the replicas' logs, books and snapshots agree, and returns each partition's
    /// history.
    pub fn read_journals(&self) -> Result<Vec<Vec<JournalRecord>>, Box<dyn Error>> {
        let nodes = (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_absent);
        let stores = nodes.map(|node| Ok((node as u16, self.read_store(node)?)));
        let journals = ClusterJournals::new(stores.collect::<lotus_journal::Result<Vec<_>>>()?);
        let read_partition = |partition| {
            let mut records =
                self.read_removed_days(partition, journals.get_start_index(partition))?;
            if self.is_awaiting_operator(partition) {
                let verification = journals.verify_partition(partition).map(drop);
                let replay =
                    journals.replay_committed_prefix(partition, |record| records.push(record));
                // The history ends at a poisoned command whose skip record was lost or never written.
                let is_expected = |error: &AuditError| {
                    self.has_poisoned_commands && error.to_string().contains("the book failed on")
                };
                for result in [verification, replay] {
                    result
                        .or_else(|error| if is_expected(&error) { Ok(()) } else { Err(error) })?;
                }
            } else {
                journals.verify_partition(partition)?;
                journals.replay_partition(partition, |record| records.push(record))?;
            }
            Ok(records)
        };
        self.plan.iterate_partitions().map(read_partition).collect()
    }
}
