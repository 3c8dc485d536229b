//! The durable state of one simulated node, and the writes and jobs that change it.

use std::time::Duration;

use lotus_journal::{ArchiveEnd, Configuration, Entry, HardState, StoredGroup};

use super::Failure;
use super::archive::ArchiveModel;
use super::world::{Event, World};
use crate::configuration::ConfigurationExt;
use crate::consensus::{Effect, Write};
use lotus_types::NodeId;

/// The default is an empty disk.
#[derive(Clone, Default)]
pub(super) struct Disk {
    /// Known only on a disk that explicit creation wrote.
    pub founding_configuration: Configuration,
    /// The last target that the node received; empty for the founding one.
    pub target: Vec<NodeId>,
    pub is_damaged: bool,
    /// Whether it is a copy from another machine, on which Recovery has not ended.
    pub has_moved: bool,
    pub hard_state: HardState,
    /// The entries of the write-ahead log.
    pub entries: Vec<Entry>,
    pub archive: ArchiveModel,
}

impl Disk {
    pub fn apply_write(&mut self, write: Write) {
        (self.hard_state, self.is_damaged) = (write.hard_state, false);
        if write.checkpoint_base.is_some() {
            self.entries.clear();
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(self.entries.partition_point(|entry| entry.index < first.index));
            let previous = self.entries.last().map_or(first.index - 1, |entry| entry.index);
            assert_eq!(previous + 1, first.index, "a write leaves a gap in the log");
        }
        self.entries.extend(write.entries);
    }

    /// Returns the disk that the journal leaves after it finds the entry `index` corrupt.
    pub fn copy_with_damage(&self, index: u64) -> Disk {
        let mut disk = Disk { is_damaged: true, ..self.clone() };
        disk.entries.retain(|entry| entry.index < index);
        disk.archive.entries.retain(|entry_index, _| *entry_index < index);
        disk
    }

    /// Opens the disk as the journal does: the archive wins over the write-ahead log.
    pub fn open_group(&self) -> StoredGroup {
        let ArchiveEnd { position: base, configuration } = self.archive.get_end();
        let is_conflict =
            self.entries.iter().any(|entry| entry.index == base.index && entry.term != base.term);
        let tail = self.entries.iter().filter(|entry| entry.index > base.index && !is_conflict);
        let mut entries: Vec<Entry> = tail.cloned().collect();
        // Damage can end the archive before a gap, and so detach the log from it.
        if self.is_damaged && entries.first().is_some_and(|entry| entry.index > base.index + 1) {
            entries.clear();
        }
        let last = entries.last().map_or(base, Entry::get_position);
        let HardState { term, vote, commit } = self.hard_state;
        let (term, commit) = (term.max(last.term), commit.clamp(base.index, last.index));
        let hard_state = HardState { term, vote, commit };
        StoredGroup {
            hard_state,
            base,
            entries,
            base_configuration: if base.index > 0 {
                configuration
            } else {
                self.founding_configuration
            },
            is_created: self.founding_configuration.is_known(),
            is_damaged: self.is_damaged,
        }
    }
}

impl World {
    fn is_disk_active(&self, node: usize) -> bool {
        self.is_active(node) && !self.nodes[node].is_disk_hung
    }

    pub fn complete_writes(&mut self, node: usize) -> Result<(), Failure> {
        let now = self.now;
        while self.is_disk_active(node)
            && let Some((_, write, is_awaited)) =
                self.get_running(node).writes.pop_front_if(|(time, ..)| *time <= now)
        {
            let number = write.number;
            self.nodes[node].disk.apply_write(write);
            if is_awaited {
                self.apply_input(node, |consensus, now| consensus.handle_durable(now, number))?;
            }
        }
        Ok(())
    }

    /// Makes the pending jobs of `node`, and so all later ones, end after `delay` at the earliest.
    pub fn delay_jobs(&mut self, node: usize, delay: Duration) {
        let end_time = self.now + delay;
        self.get_running(node).jobs.iter_mut().for_each(|(time, ..)| *time = end_time.max(*time));
        self.schedule_event(end_time, Event::Job(node));
    }

    pub fn complete_jobs(&mut self, node: usize) -> Result<(), Failure> {
        let now = self.now;
        while self.is_disk_active(node)
            && let Some((_, job, is_awaited)) =
                self.get_running(node).jobs.pop_front_if(|(time, ..)| *time <= now)
        {
            let chunk = self.run_job(node, &job)?;
            if let Effect::UpdateArchive { .. } = job {
                self.report_coverage(node);
            }
            let last = self.nodes[node].disk.archive.get_end();
            let detached = self.nodes[node].disk.archive.get_detached_snapshot();
            self.apply_input(node, |consensus, now| match job {
                _ if !is_awaited => {}
                Effect::ArchiveBatch(_) => consensus.handle_batch_archived(now, last),
                Effect::UpdateArchive { .. } => {
                    consensus.set_detached_snapshot(detached);
                    consensus.handle_archive_updated(now, last, true);
                }
                Effect::ReadChunk { to, nonce, .. } => {
                    consensus.handle_chunk_read(to, nonce, chunk);
                }
                other => unreachable!("{other:?} is not a job"),
            })?;
        }
        Ok(())
    }
}
