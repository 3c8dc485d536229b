//! Reads the nodes' disks with the venue's offline tools.

use crate::plan::{ARCHIVE_DIRECTORY, DATA_DIRECTORY};
use crate::simulation::Simulation;
use lotus_journal::{FileSystem, StoreContents, read_identity, read_store};
use lotus_partition::audit::{AuditError, ClusterJournals};
use lotus_partition::journal_copy::CopyName;
use lotus_types::{JournalRecord, PartitionId};
use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

/// Returns whether the archive's directory `name` can follow `previous_name`. A day has no parts,
/// or at least two.
fn is_next_period(previous_name: &str, name: &str) -> bool {
    let mut numbers = previous_name.split('-').filter_map(|word| word.parse::<u32>().ok());
    let (day_number, part_number) = (numbers.next().unwrap_or(0), numbers.next());
    let next_day = format!("day-{:06}", day_number + 1);
    part_number.is_some_and(|number| name == format!("day-{day_number:06}-part-{:06}", number + 1))
        || (part_number != Some(1) && name.strip_suffix("-part-000001").unwrap_or(name) == next_day)
}

impl Simulation {
    /// Reads a copy of the disk of `node`.
    pub fn read_store(&self, node: usize) -> lotus_journal::Result<StoreContents> {
        let files = Arc::new(self.nodes[node].copy_disk());
        read_store(files, Path::new(DATA_DIRECTORY), self.plan.get_identity(node))
    }

    /// Returns the history at `indexes`, which are ends of days or parts, from the nodes' archive
    /// directories.
    pub fn read_removed_days(
        &self,
        partition: PartitionId,
        mut indexes: Range<u64>,
    ) -> Result<Vec<JournalRecord>, Box<dyn Error>> {
        let (mut days, mut records) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (host, node) in self.nodes.iter().zip(0..).filter(|_| !indexes.is_empty()) {
            let name = CopyName { partition, partition_count: self.plan.partition_count, node };
            let (files, directory) = (Arc::new(host.copy_disk()), Path::new(ARCHIVE_DIRECTORY));
            for day in files.list_directory(directory).unwrap_or_default() {
                let path = directory.join(format!("{day}/{name}"));
                let identity = read_identity(files.clone(), &path).transpose();
                if let Some(identity) = identity.filter(|_| day.starts_with("day-")) {
                    let store =
                        identity.and_then(|identity| read_store(files.clone(), &path, identity));
                    days.entry(day).or_default().push((node, store));
                }
            }
        }
        // The archive of a restored cluster can start with any day.
        let mut previous_name = (indexes.start == 0).then(|| "day-000000".to_owned());
        while !indexes.is_empty() {
            let absence = format!("no archived day starts at index {}", indexes.start);
            let (name, copies) = days.pop_first().ok_or(absence.clone())?;
            if let Some(previous_name) = previous_name.replace(name.clone())
                && !is_next_period(&previous_name, &name)
            {
                return Err(format!("the archive has {name} after {previous_name}").into());
            }
            if copies.len() < 2 && self.plan.cluster_id == lotus_journal::ClusterId([1; 16]) {
                return Err(format!("{name} has expired with one archived copy").into());
            }
            let copies = copies.into_iter().map(|(node, store)| store.map(|store| (node, store)));
            let day = ClusterJournals::new(copies.collect::<Result<Vec<_>, _>>()?);
            if day.get_start_index(partition) != indexes.start {
                return Err(absence.into());
            }
            indexes.start = day.verify_partition(partition)?.last_index;
            day.replay_partition(partition, |record| records.push(record))?;
        }
        Ok(records)
    }

    /// Checks that each feed message or report that a client was refused as expired is in a removed day.
    pub fn check_expired_numbers(&self, partition: PartitionId) -> Result<(), Box<dyn Error>> {
        let subscribers = self.subscribers.iter().map(|it| (None, &it.expired_numbers));
        let members = self.members.iter().map(|it| (Some(it.get_session()), &it.expired_numbers));
        for (session, numbers) in subscribers.chain(members) {
            let Some(&(_, number)) = numbers.iter().filter(|(id, _)| *id == partition).max() else {
                continue;
            };
            let indexes = 0..self.open_journals()?.get_start_index(partition);
            let is_removed =
                self.read_removed_days(partition, indexes)?.iter().any(|record| match record {
                    JournalRecord::Feed(message) => session.is_none() && message.number >= number,
                    JournalRecord::Report(owner, report) => {
                        session == Some(*owner) && report.number >= number
                    }
                    _ => false,
                });
            if !is_removed {
                let stream = session.map_or("the feed".to_owned(), |id| format!("session {id}"));
                let text = format!(
                    "number {number} of {stream} in partition {partition} is retained, but was declared expired"
                );
                return Err(text.into());
            }
        }
        Ok(())
    }

    pub fn open_journals(&self) -> lotus_journal::Result<ClusterJournals> {
        let nodes = (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_absent);
        let stores = nodes.map(|node| Ok((node as u16, self.read_store(node)?)));
        stores.collect::<lotus_journal::Result<Vec<_>>>().map(ClusterJournals::new)
    }

    /// Checks that the replicas' logs, books and snapshots agree, and returns each partition's
    /// history.
    pub fn read_journals(&self) -> Result<Vec<Vec<JournalRecord>>, Box<dyn Error>> {
        let journals = self.open_journals()?;
        let read_partition = |partition| {
            let mut records =
                self.read_removed_days(partition, 0..journals.get_start_index(partition))?;
            if self.is_awaiting_operator(partition) {
                let verification = journals.verify_partition(partition).map(drop);
                let replay =
                    journals.replay_committed_prefix(partition, |record| records.push(record));
                // The history ends at a poisoned command whose skip record was lost or never written.
                let is_expected = |error: &AuditError| {
                    self.has_poisoned_commands
                        && (matches!(error, AuditError::AwaitingSkip { .. })
                            || error.to_string().contains("the book failed on"))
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
