//! Copies of one replica's journal outside its data directory: archived days and backups.
//!
//! A copy is a data directory with one group, which [`lotus_journal::read_store`] reads.

use crate::Partition;
use crate::history::LogView;
use crate::status::PartitionPhase;
use lotus_types::PartitionId;
use std::fmt;
use std::path::Path;
use std::time::Duration;

/// Starts the name of a directory that has only a piece of a day.
pub const INCOMPLETE_PREFIX: &str = "incomplete-";

/// The pause between two steps of 512 KiB that limits a node's copying to about 50 MB/s.
pub const COPY_STEP_INTERVAL: Duration = Duration::from_millis(10);
/// The entries that one step of a backup captures on the scheduler thread.
const CAPTURE_STEP_LENGTH: u64 = 8192;

/// The name of a copy's directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyName {
    /// The partition that it holds.
    pub partition: PartitionId,
    /// The number of partitions in the cluster, which reveals a missing one.
    pub partition_count: u16,
    /// The node that wrote it.
    pub node: u16,
}

impl CopyName {
    /// Parses a name such as `partition-3-of-64-node-7`.
    pub fn parse(name: &str) -> Option<Self> {
        let (partition, rest) = name.strip_prefix("partition-")?.split_once("-of-")?;
        let (partition_count, node) = rest.split_once("-node-")?;
        Some(Self {
            partition: PartitionId(partition.parse().ok()?),
            partition_count: partition_count.parse().ok()?,
            node: node.parse().ok()?,
        })
    }
}

impl fmt::Display for CopyName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { partition, partition_count, node } = self;
        write!(formatter, "partition-{partition}-of-{partition_count}-node-{node}")
    }
}

/// A replica's retained history up to its commit index, captured for another thread.
pub struct Backup {
    name: CopyName,
    log: LogView,
    commit_index: u64,
    phase: PartitionPhase,
}

impl Backup {
    /// Takes one step in capturing the committed log of `partition`, from `previous` if there is one.
    /// It must be repeated until the result [is complete](Self::is_complete).
    pub fn capture(partition: &Partition, previous: Option<Self>) -> Self {
        let (group, commit_index) = (&partition.group, partition.group.get_commit_index());
        // The replica may have been replaced since the previous step.
        let previous = previous.filter(|backup| backup.commit_index <= commit_index);
        let mut backup = previous.unwrap_or_else(|| {
            let log = LogView::start_capture(group, commit_index);
            Self {
                name: partition.get_copy_name(),
                log,
                commit_index,
                phase: partition.get_phase(),
            }
        });
        backup.log.continue_capture(group, backup.commit_index, CAPTURE_STEP_LENGTH);
        backup
    }

    /// Returns whether it has every entry that was committed at its first step.
    pub fn is_complete(&self) -> bool {
        self.log.get_last_index() == self.commit_index
    }

    /// Returns false if a later entry may yet skip or renumber one of its commands. It must then
    /// not be written.
    pub fn is_final(&self) -> bool {
        matches!(self.phase, PartitionPhase::Standby | PartitionPhase::Trading)
    }

    /// Returns the index at which the copy ends.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index()
    }

    /// Writes the copy into a subdirectory of `directory`. It blocks, and calls `pause` between steps.
    pub fn write(self, directory: &Path, mut pause: impl FnMut()) -> lotus_journal::Result<()> {
        let indexes = self.log.archive.find_replayable_start()..=self.log.get_last_index();
        let (LogView { archive, tail, .. }, path) =
            (self.log, directory.join(self.name.to_string()));
        let mut copy = archive.start_copy(&path, indexes, tail)?;
        while copy.copy_part()? {
            pause();
        }
        copy.finish()
    }
}
