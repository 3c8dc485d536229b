//! Selects and decodes recorded output. Every function blocks, so it runs in a job.
//!
//! A reader never assumes that the recording is complete. It checks the numbers or spans that it finds.

use super::block::{OutputCounts, RecordedReport, decode_block};
use super::chunk_file::{BlockTable, ChunkFile, StoredChunk};
use super::key::Key;
use super::recorder::{ItchBarrier, MemoryChunk, Span};
use lotus_journal::{Archive, Result};
use lotus_types::FeedMessage;
use std::sync::Arc;
use std::sync::atomic::Ordering;

/// The most consecutive blocks in one read.
const MAX_READ_BLOCK_COUNT: usize = 16;

/// A replica's chunks at one time.
#[derive(Clone, Default)]
pub(crate) struct ChunkSet {
    /// In log order.
    pub(super) stored: Arc<Vec<Arc<StoredChunk>>>,
    pub(super) unwritten: Vec<Arc<MemoryChunk>>,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    File(&'a Archive, &'a StoredChunk),
    Memory(&'a MemoryChunk),
}

#[derive(Clone, Copy)]
pub(crate) struct Chunk<'a> {
    pub span: Span,
    source: Source<'a>,
}

/// Returns the index after which the output of the entries has not expired.
pub(super) fn find_expired_index(archive: &Archive) -> u64 {
    Some(archive.find_replayable_start()).filter(|&index| index > 1).unwrap_or(0)
}

impl ChunkSet {
    /// Returns the chunks that are neither omitted, expired nor known to be damaged, in log order.
    pub fn list_chunks<'a>(&'a self, archive: &'a Archive) -> Vec<Chunk<'a>> {
        let stored = (self.stored.iter())
            .filter(|chunk| !chunk.is_omitted && !chunk.is_damaged.load(Ordering::Relaxed))
            .map(|chunk| Chunk { span: chunk.span, source: Source::File(archive, chunk) });
        let unwritten = (self.unwritten.iter())
            .filter(|chunk| !chunk.is_omitted)
            .map(|chunk| Chunk { span: chunk.span, source: Source::Memory(chunk) });
        let expired_index = find_expired_index(archive);
        let chunks = stored.chain(unwritten);
        chunks.filter(|chunk| chunk.span.start.entry_index >= expired_index).collect()
    }
}

/// Returns the first of `chunks`, and those that follow it without a gap.
pub(crate) fn select_consecutive<'a, 'b>(chunks: &'a [Chunk<'b>]) -> &'a [Chunk<'b>] {
    chunks.chunk_by(|left, right| left.span.end == right.span.start).next().unwrap_or_default()
}

impl<'a> Chunk<'a> {
    /// Runs `read`. If that finds damage, the replica records the chunk again.
    pub fn read<T>(&self, read: impl FnOnce(&mut ChunkReader<'a>) -> Result<T>) -> Result<T> {
        match self.source {
            Source::Memory(chunk) => read(&mut ChunkReader(Contents::Memory(chunk))),
            Source::File(archive, chunk) => ChunkFile::open(archive, chunk)
                .and_then(|file| read(&mut ChunkReader(Contents::File(Box::new(file), None))))
                .inspect_err(|error| {
                    if !chunk.is_damaged.swap(true, Ordering::Relaxed) {
                        tracing::warn!(%error, "recomputing recorded output from the log");
                    }
                }),
        }
    }
}

enum Contents<'a> {
    File(Box<ChunkFile>, Option<BlockTable>),
    Memory(&'a MemoryChunk),
}

pub(crate) struct ChunkReader<'a>(Contents<'a>);

fn load_table<'a>(
    file: &mut ChunkFile,
    table: &'a mut Option<BlockTable>,
) -> Result<&'a BlockTable> {
    Ok(match table {
        Some(table) => table,
        None => table.insert(file.read_table()?),
    })
}

impl ChunkReader<'_> {
    /// Returns the sorted indexes of the blocks that may have one of `keys`.
    pub fn find_blocks(&mut self, keys: &[Key]) -> Result<Vec<usize>> {
        let mut indexes = match &mut self.0 {
            Contents::File(file, _) => file.find_blocks(keys)?,
            Contents::Memory(chunk) => {
                let mut keys = keys.to_vec();
                keys.sort_unstable();
                let has_key = |own: &[Key]| match keys[..] {
                    [key] => own.contains(&key),
                    _ => own.iter().any(|key| keys.binary_search(key).is_ok()),
                };
                (0..chunk.blocks.len())
                    .filter(|&index| has_key(&chunk.blocks[index].keys))
                    .collect()
            }
        };
        indexes.sort_unstable();
        indexes.dedup();
        Ok(indexes)
    }

    /// Returns how much output precedes each block.
    pub fn list_block_starts(&mut self) -> Result<Vec<OutputCounts>> {
        Ok(match &mut self.0 {
            Contents::File(file, table) => load_table(file, table)?.starts.clone(),
            Contents::Memory(chunk) => chunk.blocks.iter().map(|block| block.start).collect(),
        })
    }

    pub fn list_itch_barriers(&mut self) -> Result<Vec<ItchBarrier>> {
        Ok(match &mut self.0 {
            Contents::File(file, table) => load_table(file, table)?.itch_barriers.clone(),
            Contents::Memory(chunk) => chunk.itch_barriers.clone(),
        })
    }

    /// Passes the blocks at the ascending `indexes` to `decode`. Returns false once that does.
    fn read_blocks(
        &mut self,
        indexes: &[usize],
        mut decode: impl FnMut(&mut Vec<u8>, OutputCounts) -> Option<bool>,
    ) -> Result<bool> {
        match &mut self.0 {
            Contents::File(file, table) => {
                let runs = indexes.chunk_by(|left, right| left + 1 == *right);
                for run in runs.flat_map(|run| run.chunks(MAX_READ_BLOCK_COUNT)) {
                    let table = load_table(file, table)?;
                    let visit = |index, bytes: &mut _| decode(bytes, table.starts[index]);
                    if !file.read_blocks(table, run[0]..run[0] + run.len(), visit)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            Contents::Memory(chunk) => Ok(indexes.iter().all(|&index| {
                let block = &chunk.blocks[index];
                decode(&mut block.bytes.to_vec(), block.start).expect("a block in memory is intact")
            })),
        }
    }

    /// Visits the reports in the blocks at `indexes`. Returns false once `visit` does.
    pub fn visit_reports(
        &mut self,
        indexes: &[usize],
        mut visit: impl FnMut(RecordedReport) -> bool,
    ) -> Result<bool> {
        self.read_blocks(indexes, |bytes, start| {
            let mut is_open = true;
            decode_block(bytes, start, |report| is_open = is_open && visit(report), drop)?;
            Some(is_open)
        })
    }

    /// Visits the feed messages after `after_number`. Returns false once `visit` does.
    pub fn visit_messages(
        &mut self,
        after_number: u64,
        mut visit: impl FnMut(FeedMessage) -> bool,
    ) -> Result<bool> {
        let starts = self.list_block_starts()?;
        let end_index = starts.partition_point(|start| start.feed_number <= after_number);
        let indexes = Vec::from_iter(end_index.saturating_sub(1)..starts.len());
        self.read_blocks(&indexes, |bytes, start| {
            let mut is_open = true;
            decode_block(bytes, start, drop, |message| {
                is_open = is_open && (message.number <= after_number || visit(message))
            })?;
            Some(is_open)
        })
    }
}

/// Returns the chunks from the first in which a report with `key` has a number above `after_number`.
/// `get_number` returns that number, which ascends, for such reports only.
pub(crate) fn skip_chunks<'a, 'b>(
    chunks: &'a [Chunk<'b>],
    key: Key,
    after_number: u64,
    get_number: impl Fn(&RecordedReport) -> Option<u64>,
) -> Result<&'a [Chunk<'b>]> {
    let find_last_number = |reader: &mut ChunkReader| {
        let (mut indexes, mut last_number) = (reader.find_blocks(&[key])?, None);
        while let Some(index) = indexes.pop().filter(|_| last_number.is_none()) {
            reader.visit_reports(&[index], |report| {
                last_number = get_number(&report).or(last_number);
                true
            })?;
        }
        Ok(last_number)
    };
    // A binary search that passes over the chunks without the key.
    let (mut low, mut high) = (0, if after_number == 0 { 0 } else { chunks.len() });
    while low < high {
        let (middle, mut found) = (low.midpoint(high), None);
        let mut indexes = middle..high;
        while let Some(index) = indexes.next().filter(|_| found.is_none()) {
            found = chunks[index].read(find_last_number)?.map(|number| (index, number));
        }
        match found {
            Some((index, number)) if number <= after_number => low = index + 1,
            _ => high = middle,
        }
    }
    Ok(&chunks[low..])
}
