//! The jobs that write, remove and recompute a replica's chunk files.

use super::chunk_file::StoredChunk;
use super::reader::find_expired_index;
use super::recorder::{MemoryChunk, Recorder};
use crate::history::{History, HistoryError, apply_log};
use lotus_journal::{Archive, Result};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// Chunks yield their space until this many times `disk_reserve_size` is available.
pub(super) const MIN_RESERVE_FACTOR: u64 = 2;
/// Missing chunks are recomputed only above this factor, so that they are not removed again at once.
const RECOMPUTATION_RESERVE_FACTOR: u64 = 4;
/// A recomputation ends at the first snapshot after this many chunks.
const CHUNKS_PER_RECOMPUTATION: usize = 16;

pub(super) type ChunkList = Vec<Arc<StoredChunk>>;

#[derive(Clone)]
pub(super) struct ChunkStore {
    pub archive: Archive,
    pub stamp: u64,
    pub max_chunk_length: usize,
}

impl ChunkStore {
    /// Returns the chunks of this history up to the entry at `last_index`, and removes all others.
    pub fn load_chunks(&self, last_index: u64) -> Result<ChunkList> {
        let mut chunks = ChunkList::new();
        for name in self.archive.list_derived_files()? {
            let previous_index = chunks.last().map_or(0, |last| last.span.end.entry_index);
            match StoredChunk::parse_name(&name).filter(|StoredChunk { stamp, span, .. }| {
                [self.stamp, !self.stamp].contains(stamp)
                    && span.start.entry_index >= previous_index
                    && span.end.entry_index <= last_index
            }) {
                Some(chunk) => chunks
                    .push(Arc::new(StoredChunk { is_omitted: chunk.stamp != self.stamp, ..chunk })),
                None => self.archive.remove_derived_file(&name)?,
            }
        }
        Ok(chunks)
    }

    /// Returns `None` if the disk has no space for it.
    fn write_chunk(&self, chunk: &MemoryChunk) -> Result<Option<Arc<StoredChunk>>> {
        let stamp = if chunk.is_omitted { !self.stamp } else { self.stamp };
        let stored =
            StoredChunk { is_omitted: chunk.is_omitted, ..StoredChunk::new(stamp, chunk.span) };
        let [index, blocks] = stored.encode_file(chunk);
        let is_written = self.archive.has_spare_space(MIN_RESERVE_FACTOR)?
            && self.archive.write_derived_file(&stored.get_name(), &[&index, &blocks])?;
        Ok(is_written.then(|| Arc::new(stored)))
    }

    /// Removes the expired and damaged `chunks`, and the oldest while space is short. Then writes
    /// `new_chunks`, which follow them.
    pub fn update_chunks(
        &self,
        chunks: &mut ChunkList,
        new_chunks: &[Arc<MemoryChunk>],
    ) -> Result<()> {
        chunks.sort_by_key(|chunk| chunk.span.start.entry_index);
        let expired_index = find_expired_index(&self.archive);
        let is_useless = |chunk: &mut Arc<StoredChunk>| {
            chunk.span.start.entry_index < expired_index || chunk.is_damaged.load(Ordering::Relaxed)
        };
        for chunk in Vec::from_iter(chunks.extract_if(.., is_useless)) {
            self.remove_chunk(&chunk)?;
        }
        let mut removed_count = 0;
        while removed_count < chunks.len() && !self.archive.has_spare_space(MIN_RESERVE_FACTOR)? {
            self.remove_chunk(&chunks[removed_count])?;
            removed_count += 1;
        }
        chunks.drain(..removed_count);
        for chunk in new_chunks {
            chunks.extend(self.write_chunk(chunk)?);
        }
        Ok(())
    }

    fn remove_chunk(&self, chunk: &StoredChunk) -> Result<()> {
        // The readers that still list it then pass over it without a warning.
        chunk.is_damaged.store(true, Ordering::Relaxed);
        self.archive.remove_derived_file(&chunk.get_name())
    }

    /// Returns the newest range up to `end_index` that no chunk has and that a replay can reach. The
    /// range has the entries after its start, including its end.
    pub fn find_gap(
        &self,
        chunks: &[Arc<StoredChunk>],
        mut end_index: u64,
        history: &History,
    ) -> Option<Range<u64>> {
        let archive = &self.archive;
        let min_index = match archive.find_consecutive_start(history.log.archived_index) - 1 {
            0 => 0,
            index => archive.list_snapshots().into_iter().find(|&snapshot| snapshot >= index)?,
        };
        let mut start_index = 0;
        let count = chunks.partition_point(|chunk| chunk.span.start.entry_index < end_index);
        for chunk in chunks[..count].iter().rev() {
            if chunk.span.end.entry_index < end_index {
                start_index = chunk.span.end.entry_index;
                break;
            }
            end_index = chunk.span.start.entry_index;
        }
        // The latest day is read most.
        let mut day_ends = history.days.boundaries.iter().map(|boundary| boundary.index);
        let day_start = day_ends.rfind(|&index| index < end_index).unwrap_or(0);
        let start_index =
            start_index.max(day_start).max(min_index).max(find_expired_index(archive));
        (start_index < end_index).then_some(start_index..end_index)
    }

    /// Records the start of a gap of `chunks` before `end_index` from a replay of the log. Returns the
    /// new chunks, or `None` if no gap can be filled at present.
    pub fn fill_gap(
        &self,
        chunks: &[Arc<StoredChunk>],
        end_index: u64,
        history: &History,
    ) -> std::result::Result<Option<ChunkList>, HistoryError> {
        let Some(gap) = self.find_gap(chunks, end_index, history) else { return Ok(None) };
        if !self.archive.has_spare_space(RECOMPUTATION_RESERVE_FACTOR)? {
            return Ok(None);
        }
        let mut replay = history.start_replay_at(gap.start)?;
        if replay.ledger.applied_index < gap.start {
            apply_log(&mut replay, &history.log, &mut (), |replay, _| {
                Ok(replay.ledger.applied_index < gap.start)
            })?;
        }
        let (snapshots, mut new_chunks) = (self.archive.list_snapshots(), ChunkList::new());
        let mut recorder = Recorder::new(&replay.ledger, self.max_chunk_length);
        if replay.ledger.applied_index >= gap.end {
            return Ok(None);
        }
        let result = apply_log(&mut replay, &history.log, &mut recorder, |replay, recorder| {
            let (ledger, index) = (&replay.ledger, replay.ledger.applied_index);
            let is_last = index == gap.end
                || (new_chunks.len() >= CHUNKS_PER_RECOMPUTATION
                    && snapshots.binary_search(&index).is_ok());
            let chunk = recorder.finish_slice(ledger);
            let Some(chunk) = chunk.or_else(|| is_last.then(|| recorder.finish_chunk(ledger)))
            else {
                return Ok(true);
            };
            let stored = self.write_chunk(&chunk)?;
            Ok(stored.map(|stored| new_chunks.push(stored)).is_some() && !is_last)
        });
        match result {
            Err(error) if !error.is_temporary() => Err(error),
            _ => Ok((!new_chunks.is_empty()).then_some(new_chunks)),
        }
    }
}
