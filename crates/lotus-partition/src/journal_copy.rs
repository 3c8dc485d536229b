//! Copies of one replica's journal outside its data directory: archived days and backups.
//!
//! A copy is a data directory with one group, which [`lotus_journal::read_store`] reads.

use crate::Partition;
use crate::history::{HistoryError, LogView, apply_log, is_amendment, load_snapshot};
use crate::status::PartitionPhase;
use lotus_journal::Coverage;
use lotus_ledger::encoding::decode_sequence;
use lotus_ledger::{EntryHeader, SiteCommand};
use lotus_types::{PartitionId, Timestamp};
use std::fmt;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Starts the name of a directory that has only a piece of a day.
pub const INCOMPLETE_PREFIX: &str = "incomplete-";
/// Starts the name of a directory whose entries follow a gap, and have no snapshot to start from.
pub const UNREPLAYABLE_PREFIX: &str = "unreplayable-";

/// The pause between two steps of 512 KiB that limits a node's copying to about 50 MB/s.
pub const COPY_STEP_INTERVAL: Duration = Duration::from_millis(10);
/// The entries that one step of a backup captures on the scheduler thread.
const CAPTURE_STEP_LENGTH: u64 = 8192;
/// The pauses for which a backup awaits the repair of damage that it has found, which is 20 s.
const MAX_REPAIR_PAUSE_COUNT: u32 = 2000;

/// Returns the name of the empty directory which states that `partition` has lost every entry of a
/// day or part. Its parent has the [`UNREPLAYABLE_PREFIX`].
pub fn format_loss_marker(partition: PartitionId) -> String {
    format!("lost-partition-{partition}")
}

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
    /// The replica's phase, which reflects the entries up to `applied_index`.
    phase: PartitionPhase,
    applied_index: u64,
    /// The entry with a command that awaits its skip record. The copy ends before it.
    failed_index: Option<u64>,
    hash_seed: u64,
    base_path: Option<PathBuf>,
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
                phase: match partition.is_following_site() {
                    true => PartitionPhase::Mirroring,
                    false => partition.get_phase(),
                },
                applied_index: (partition.access_ledger(|ledger| ledger.applied_index))
                    .unwrap_or(commit_index),
                failed_index: partition.last_failure.get().map(|position| position.index),
                hash_seed: partition.hash_seed,
                base_path: None,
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

    /// Makes the complete capture not final if an unapplied entry seals the partition, which would
    /// never trade after a restore. It blocks.
    pub fn detect_seal(&mut self) -> Result<(), HistoryError> {
        self.log.visit_entries(self.applied_index + 1, |entry| {
            if SiteCommand::is_seal_entry(&entry.data) {
                self.phase = PartitionPhase::Mirroring;
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// If the replica awaits a skip record, ends the complete capture before that command's entry, which
    /// makes it final. Returns the entry's timestamp: the copy has whatever was acknowledged earlier.
    /// It blocks.
    pub fn exclude_failed_entry(&mut self) -> Result<Option<Timestamp>, HistoryError> {
        let is_waiting = self.phase == PartitionPhase::AwaitingSkip;
        let Some(index) = self.failed_index.filter(|_| is_waiting) else { return Ok(None) };
        let (mut timestamp, mut has_amendment) = (None, false);
        self.log.visit_entries(index, |entry| {
            if entry.index == index
                && let Ok((EntryHeader::Commands { timestamp: time }, _)) =
                    decode_sequence::<_, ()>(&entry.data)
            {
                timestamp = Some(time);
            }
            has_amendment |= is_amendment(entry);
            Ok(ControlFlow::Continue(()))
        })?;
        // The copy would lack a record that changes the effect of its commands.
        if has_amendment || timestamp.is_none() {
            return Ok(None);
        }
        self.log.archived_index = self.log.archived_index.min(index - 1);
        self.log.tail.retain(|entry| entry.index < index);
        (self.commit_index, self.phase) = (index - 1, PartitionPhase::Standby);
        Ok(timestamp)
    }

    /// Makes the copy share the files of that of `node` in the earlier backup `directory`, and take its name.
    pub fn set_base(&mut self, directory: &Path, node: u16) {
        self.name.node = node;
        self.base_path = Some(directory.join(self.name.to_string()));
    }

    /// Returns the index at which the copy ends.
    pub fn get_last_index(&self) -> u64 {
        self.log.get_last_index()
    }

    /// Computes the snapshot at `index` if the archive has only the one at `index - 1`. That is so
    /// after a gap that ends with the newest snapshot's own entry.
    fn compute_missing_snapshot(&self, index: u64) -> Result<Option<Vec<u8>>, HistoryError> {
        let snapshots = self.log.archive.list_snapshots();
        if snapshots.contains(&index) || !snapshots.contains(&(index - 1)) {
            return Ok(None);
        }
        let mut replay = load_snapshot(&self.log.archive, index - 1, self.hash_seed)
            .filter(|_| index <= self.log.get_last_index())
            .ok_or(HistoryError::MissingEntry(index - 1))?;
        replay.ledger.set_amendments(&self.log.find_amendments(index)?)?;
        apply_log(&mut replay, &self.log, &mut (), |_, _| Ok(false))?;
        Ok(Some(replay.encode_snapshot()))
    }

    /// Writes the copy into a subdirectory of `directory`. It blocks, and calls `pause` between steps.
    ///
    /// If retention removes entries that it needs, it deletes what it has written and fails with
    /// [`HistoryError::Expired`]. A new capture can then be written into the same `directory`.
    pub fn write(self, directory: &Path, mut pause: impl FnMut()) -> Result<(), HistoryError> {
        let indexes = self.log.archive.find_replayable_start()..=self.log.get_last_index();
        let first_index = *indexes.start();
        let snapshot = self.compute_missing_snapshot(first_index);
        let (LogView { archive, tail, .. }, path) =
            (self.log, directory.join(self.name.to_string()));
        let needed_index = first_index.min(*indexes.end()).max(1);
        let find_expiry = || {
            let index = archive.get_coverage().first_index;
            (index > needed_index).then_some(HistoryError::Expired(index))
        };
        let snapshot = find_expiry().map_or(snapshot, Err)?;
        let mut copy = match &self.base_path {
            Some(base_path) => {
                archive.start_incremental_copy(&path, (base_path, self.name.node), indexes, tail)?
            }
            None => archive.start_copy(&path, indexes, tail)?,
        };
        if let Some(snapshot) = snapshot {
            copy.write_snapshot(&snapshot)?;
        }
        let is_repaired = || {
            let Coverage { gaps, has_damage, .. } = archive.get_coverage();
            !has_damage && gaps.iter().all(|gap| *gap.end() < first_index)
        };
        let mut remaining_pauses = 0..MAX_REPAIR_PAUSE_COUNT;
        loop {
            match copy.copy_part() {
                Ok(false) => return Ok(copy.finish()?),
                Ok(true) => pause(),
                Err(error) if let Some(expiry) = find_expiry() => {
                    tracing::info!(%error, "retention has removed entries during their backup");
                    copy.discard_files()?;
                    return Err(expiry);
                }
                // The failed read makes the replica fetch that file from a peer.
                Err(error) if error.is_damage() => {
                    let poll_repair = |_| {
                        pause();
                        is_repaired()
                    };
                    remaining_pauses.any(poll_repair).then_some(()).ok_or(error)?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestLog, create_order};
    use lotus_journal::{ClusterId, GroupId, Identity, read_store};
    use lotus_types::Side;
    use std::sync::Arc;

    fn capture_backup(replica: &TestLog) -> Backup {
        let name = CopyName { partition: PartitionId(0), partition_count: 1, node: 0 };
        let view = replica.get_history().log;
        let commit_index = view.get_last_index();
        Backup {
            name,
            log: view,
            commit_index,
            phase: PartitionPhase::Standby,
            applied_index: commit_index,
            failed_index: None,
            hash_seed: 1,
            base_path: None,
        }
    }

    #[test]
    fn is_not_final_with_a_seal_that_the_replica_has_yet_to_apply() {
        let mut log = TestLog::new();
        let applied_index = log.get_history().get_last_index();
        log.append_actions(1, [create_order(1, Side::Sell, 1)]);
        for expected in [true, false] {
            let mut backup = Backup { applied_index, ..capture_backup(&log) };

            backup.detect_seal().unwrap();

            assert_eq!(backup.is_final(), expected);
            let data = SiteCommand::Seal { epoch: 2, successor: None }.create_entry().into();
            let lotus_journal::LogPosition { term, index } = log.archive.get_last_position();
            let entry = lotus_journal::Entry { term, index: index + 1, data, ..Default::default() };
            log.archive.append(&[entry]).unwrap();
        }
    }

    fn write_backup(
        replica: &TestLog,
        pause: impl FnMut(),
    ) -> Result<lotus_journal::Archive, HistoryError> {
        let backup = capture_backup(replica);
        let name = backup.name;
        backup.write("/backup".as_ref(), pause)?;
        let identity = Identity { cluster_id: ClusterId([1; 16]), node_id: 0 };
        let path = Path::new("/backup").join(name.to_string());
        let store = read_store(Arc::new(replica.disk.clone()), &path, identity).unwrap();
        Ok(store.get_archive(GroupId(0)))
    }

    #[test]
    fn waits_until_a_peer_has_repaired_the_damaged_snapshot_of_a_backup() {
        for is_repaired in [true, false] {
            let log = TestLog::new();
            let index = log.get_history().get_last_index();
            log.archive.write_snapshot(index, b"state").unwrap();
            log.archive.set_first_index(index).unwrap();
            let mut files = log.disk.list_files().into_iter();
            let (path, length) =
                files.find(|(path, _)| path.to_str().unwrap().contains("snapshot")).unwrap();
            log.disk.corrupt_byte(&path, length - 1).unwrap();
            let mut pause_count = 0;

            let result = write_backup(&log, || {
                pause_count += 1;
                if is_repaired && pause_count == 100 {
                    log.archive.write_snapshot(index, b"state").unwrap();
                }
            });

            let snapshot = result.ok().map(|copy| copy.read_snapshot(index).unwrap());
            assert_eq!(snapshot, is_repaired.then(|| b"state".to_vec()));
        }
    }

    #[test]
    fn permits_a_new_capture_if_retention_removes_the_start_of_a_backup() {
        let mut log = TestLog::new();
        let remove_day = |log: &TestLog, index| {
            // Copying this takes two steps.
            log.archive.write_snapshot(index, &vec![0; 1 << 20]).unwrap();
            log.archive.set_first_index(index).unwrap();
            while log.archive.remove_expired_file().unwrap() {}
        };
        (1..=4).for_each(|id| log.append_actions(1, [create_order(id, Side::Sell, id)]));
        remove_day(&log, 2);

        let error = write_backup(&log, || remove_day(&log, 4)).err();
        let copy = write_backup(&log, || {}).unwrap();

        assert!(matches!(error, Some(HistoryError::Expired(4))), "{error:?}");
        assert_eq!(
            (copy.list_snapshots(), copy.list_held_ranges(&(1..=6))),
            (vec![4], vec![4..=6])
        );
    }

    #[test]
    fn starts_a_backup_after_a_lost_gap_that_ends_at_the_newest_snapshot() {
        let mut log = TestLog::new();
        let replica = log.copy_to_directory("/replica");
        let gap_start = log.get_history().get_last_index() + 1;
        let index = gap_start + 2;
        (1..=4).for_each(|id| log.append_actions(1, [create_order(id, Side::Sell, id)]));
        // The first entry after the gap is renumbered, and the snapshot must have that effect.
        log.append_generation(index);
        let compute_snapshot = |index| {
            let mut history = log.get_history();
            history.log.archived_index = index;
            history.advance_state(None).unwrap().encode_snapshot()
        };
        replica.archive.write_snapshot(index - 1, &compute_snapshot(index - 1)).unwrap();
        replica.archive.append(&log.archive.read(index, usize::MAX).unwrap()).unwrap();
        replica.archive.set_lost_gaps(vec![gap_start..=index - 1]);
        let commit_index = replica.get_history().get_last_index();

        let copy = write_backup(&replica, || {}).unwrap();

        assert_eq!(copy.list_held_ranges(&(1..=commit_index)), [index..=commit_index]);
        assert_eq!(copy.read_snapshot(index).unwrap(), compute_snapshot(index));
    }
}
