//! The durable state of one simulated node, and the writes and jobs that change it.

use bytes::Bytes;
use lotus_journal::{Entry, HardState, LogPosition, StoredGroup};

use super::Failure;
use super::parameters::ENTRY_BYTES;
use super::world::World;
use crate::replica::codec::{decode_entries, encode_entries};
use crate::replica::consensus::{Effect, Write};

/// The default is an empty disk.
#[derive(Clone, Default)]
pub(super) struct Disk {
    pub is_created: bool,
    pub is_damaged: bool,
    pub hard_state: HardState,
    /// The entries of the write-ahead log.
    pub entries: Vec<Entry>,
    /// The archived entries, from index 1.
    pub archive: Vec<Entry>,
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

    pub fn append_to_archive(&mut self, entries: Vec<Entry>) {
        for entry in entries {
            let next_index = self.archive.len() as u64 + 1;
            assert!(entry.index <= next_index, "index {} leaves a gap in the archive", entry.index);
            if entry.index == next_index {
                self.archive.push(entry);
            }
        }
    }

    /// Returns the disk that the journal leaves after it finds the entry `index` corrupt.
    pub fn copy_with_damage(&self, index: u64) -> Disk {
        let mut disk = Disk { is_damaged: true, ..self.clone() };
        disk.entries.retain(|entry| entry.index < index);
        disk.archive.retain(|entry| entry.index < index);
        disk
    }

    pub fn get_archive_end(&self) -> LogPosition {
        self.archive.last().map(Entry::get_position).unwrap_or_default()
    }

    /// Opens the disk as the journal does: the archive wins over the write-ahead log.
    pub fn open_group(&self) -> StoredGroup {
        let base = self.get_archive_end();
        let is_conflict =
            self.entries.iter().any(|entry| entry.index == base.index && entry.term != base.term);
        let tail = self.entries.iter().filter(|entry| entry.index > base.index && !is_conflict);
        let entries: Vec<Entry> = tail.cloned().collect();
        let last = entries.last().map_or(base, Entry::get_position);
        let HardState { term, vote, commit } = self.hard_state;
        let (term, commit) = (term.max(last.term), commit.clamp(base.index, last.index));
        let hard_state = HardState { term, vote, commit };
        StoredGroup {
            hard_state,
            base,
            entries,
            is_created: self.is_created,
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

    pub fn complete_jobs(&mut self, node: usize) -> Result<(), Failure> {
        let now = self.now;
        while self.is_disk_active(node)
            && let Some((_, job, is_awaited)) =
                self.get_running(node).jobs.pop_front_if(|(time, ..)| *time <= now)
        {
            let payload = self.run_job(node, &job)?;
            let last = self.nodes[node].disk.get_archive_end();
            self.apply_input(node, |consensus, now| match job {
                _ if !is_awaited => {}
                Effect::ArchiveBatch(_) => consensus.handle_batch_archived(now, last),
                Effect::ArchiveChunk { .. } => consensus.handle_chunk_archived(now, last),
                Effect::ReadChunk { to, previous_index } => {
                    consensus.handle_chunk_read(to, previous_index, payload);
                }
                other => unreachable!("{other:?} is not a job"),
            })?;
        }
        Ok(())
    }

    /// Applies `job` to the disk and returns the bytes that it read.
    pub fn run_job(&mut self, node: usize, job: &Effect) -> Result<Bytes, Failure> {
        let entries = match job {
            Effect::ArchiveBatch(entries) => entries.clone(),
            Effect::ArchiveChunk { chunk, .. } => {
                self.summary.archive_chunk_count += 1;
                let previous = LogPosition { term: 0, index: chunk.previous_index };
                decode_entries(&chunk.payload, previous, chunk.max_term).expect("a valid chunk")
            }
            Effect::ReadChunk { previous_index, .. } => {
                let entries = &self.nodes[node].disk.archive[*previous_index as usize..];
                let count = self.parameters.options.catch_up_chunk_bytes / ENTRY_BYTES as usize;
                let mut payload = Vec::new();
                encode_entries(&entries[..count.min(entries.len())], &mut payload);
                return Ok(payload.into());
            }
            other => unreachable!("{other:?} is not a job"),
        };
        entries.iter().try_for_each(|entry| self.checker.check_entry(node, u64::MAX, entry))?;
        self.nodes[node].disk.append_to_archive(entries);
        Ok(Bytes::new())
    }
}
