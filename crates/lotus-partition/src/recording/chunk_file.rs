//! The file of one chunk. Its name states its span, so a listing suffices to select chunks.
//!
//! The file has the end offset of each section, the sections, and then the blocks. Section 0 is
//! the [`BlockTable`]. The others are the buckets of the index, whose entries have 16 bits of a key
//! and the distance from the block of the previous entry. Every section and block ends with a
//! checksum that also covers the name and its own number, so any other bytes read as damage.

use super::block::OutputCounts;
use super::key::Key;
use super::recorder::{Block, ItchBarrier, MemoryChunk, OutputPosition, Span};
use crc_fast::{CrcAlgorithm, Digest};
use lotus_journal::{Archive, DerivedFile, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::AtomicBool;

const BUCKET_COUNT: usize = 128;
const SECTION_COUNT: usize = 1 + BUCKET_COUNT;
const HEADER_LENGTH: usize = 4 * SECTION_COUNT;

pub(super) fn compute_checksum(seed: u64, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(&seed.to_le_bytes());
    digest.update(bytes);
    digest.finalize() as u32
}

/// A chunk that was written, or was found at a start.
#[derive(Debug)]
pub(super) struct StoredChunk {
    /// Identifies the format and the history.
    pub stamp: u64,
    pub span: Span,
    /// Set by the reader that finds its file missing or damaged.
    pub is_damaged: AtomicBool,
    /// Whether the file only marks a span that is too long to record. Its stamp is then inverted.
    pub is_omitted: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BlockTable {
    pub starts: Vec<OutputCounts>,
    pub itch_barriers: Vec<ItchBarrier>,
    /// The end of each block, counted from the start of the first.
    pub end_offsets: Vec<u32>,
}

fn split_key(Key(hash): Key) -> (usize, [u8; 2]) {
    ((hash >> 16) as usize % BUCKET_COUNT, (hash as u16).to_le_bytes())
}

impl StoredChunk {
    pub fn new(stamp: u64, span: Span) -> Self {
        Self { stamp, span, is_damaged: false.into(), is_omitted: false }
    }

    pub fn get_name(&self) -> String {
        let [start, end] = [self.span.start, self.span.end].map(|position| {
            let OutputCounts { report_count, feed_number } = position.counts;
            format!("{:012}-{report_count}-{feed_number}", position.entry_index)
        });
        format!("{start}-{end}-{}", self.stamp)
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let numbers: Vec<u64> =
            name.split('-').map(|text| text.parse().ok()).collect::<Option<_>>()?;
        let ([start, end], &[stamp]) = numbers.as_chunks() else { return None };
        let [start, end] = [*start, *end].map(|[entry_index, report_count, feed_number]| {
            OutputPosition { entry_index, counts: OutputCounts { report_count, feed_number } }
        });
        let chunk = Self::new(stamp, Span { start, end });
        (start.entry_index < end.entry_index && chunk.get_name() == name).then_some(chunk)
    }

    /// Returns the seed of the checksum of part 0. The sections, and then the blocks, count from it.
    fn compute_seed(&self) -> u64 {
        u64::from(compute_checksum(0, self.get_name().as_bytes())) << 32
    }

    /// Compresses and indexes `chunk`, and returns the two parts of its file.
    pub fn encode_file(&self, chunk: &MemoryChunk) -> [Vec<u8>; 2] {
        let seed = self.compute_seed();
        let append_checksum = |output: &mut Vec<u8>, start: usize, part_number: usize| {
            let checksum = compute_checksum(seed + part_number as u64, &output[start..]);
            output.extend_from_slice(&checksum.to_le_bytes());
            u32::try_from(output.len()).expect("a chunk is shorter than 4 GiB")
        };
        let length: usize = chunk.blocks.iter().map(|block| block.bytes.len() + 16).sum();
        let key_count: usize = chunk.blocks.iter().map(|block| block.keys.len()).sum();
        let create_bucket =
            |_| (0, Vec::<[u8; 3]>::with_capacity(key_count * 5 / 4 / BUCKET_COUNT));
        let mut buckets: [_; BUCKET_COUNT] = std::array::from_fn(create_bucket);
        let mut table =
            BlockTable { itch_barriers: chunk.itch_barriers.clone(), ..Default::default() };
        let mut blocks = Vec::with_capacity(length);
        for (index, block) in chunk.blocks.iter().enumerate() {
            let start = blocks.len();
            append_block(block, &mut blocks);
            table.starts.push(block.start);
            table.end_offsets.push(append_checksum(&mut blocks, start, SECTION_COUNT + index));
            for &key in &block.keys {
                let (bucket_index, [low, high]) = split_key(key);
                let (last_index, entries) = &mut buckets[bucket_index];
                // A longer distance takes several entries, which are false positives.
                loop {
                    let distance = (index - *last_index).min(u8::MAX.into());
                    entries.push([low, high, distance as u8]);
                    *last_index += distance;
                    if *last_index == index {
                        break;
                    }
                }
            }
        }
        let table = postcard::to_stdvec(&table).expect("a table serializes");
        let sections = buckets.iter().map(|(_, entries)| entries.as_flattened());
        let mut index = Vec::with_capacity(2 * HEADER_LENGTH + table.len() + 3 * key_count);
        index.resize(HEADER_LENGTH, 0);
        for (number, section) in std::iter::once(&table[..]).chain(sections).enumerate() {
            let start = index.len();
            index.extend_from_slice(section);
            let end = append_checksum(&mut index, start, number);
            index[4 * number..][..4].copy_from_slice(&end.to_le_bytes());
        }
        [index, blocks]
    }
}

/// The open file of a chunk. Every method blocks.
pub(super) struct ChunkFile {
    file: DerivedFile,
    seed: u64,
    section_ends: [u32; SECTION_COUNT],
    /// The number and the contents of the section that was read last.
    last_section: Option<(usize, Vec<u8>)>,
}

impl ChunkFile {
    pub fn open(archive: &Archive, chunk: &StoredChunk) -> Result<Self> {
        let file = archive.open_derived_file(&chunk.get_name())?;
        let header = file.read_range(0..HEADER_LENGTH as u64)?;
        let section_ends =
            std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
        Ok(Self { file, seed: chunk.compute_seed(), section_ends, last_section: None })
    }

    fn verify_part<'a>(&self, bytes: &'a [u8], part_number: usize) -> Result<&'a [u8]> {
        let part = bytes.split_last_chunk().filter(|(contents, checksum)| {
            compute_checksum(self.seed + part_number as u64, contents).to_le_bytes() == **checksum
        });
        part.map(|(contents, _)| contents).ok_or_else(|| self.file.create_damage_error())
    }

    fn read_section(&mut self, number: usize) -> Result<&[u8]> {
        if self.last_section.as_ref().is_none_or(|(last_number, _)| *last_number != number) {
            let previous_end = number.checked_sub(1).map(|index| self.section_ends[index]);
            let start = previous_end.map_or(HEADER_LENGTH as u64, u64::from);
            let mut bytes = self.file.read_range(start..self.section_ends[number].into())?;
            bytes.truncate(self.verify_part(&bytes, number)?.len());
            self.last_section = Some((number, bytes));
        }
        Ok(&self.last_section.as_ref().expect("it was just read").1)
    }

    pub fn read_table(&mut self) -> Result<BlockTable> {
        postcard::from_bytes(self.read_section(0)?).map_err(|_| self.file.create_damage_error())
    }

    /// Returns the blocks that may have one of `keys`, unsorted and with duplicates.
    pub fn find_blocks(&mut self, keys: &[Key]) -> Result<Vec<usize>> {
        let (mut keys, mut indexes) = (Vec::from_iter(keys.iter().copied().map(split_key)), vec![]);
        keys.sort_unstable();
        for keys in keys.chunk_by(|left, right| left.0 == right.0) {
            let mut index = 0;
            for &[low, high, distance] in self.read_section(1 + keys[0].0)?.as_chunks().0 {
                index += usize::from(distance);
                if keys.binary_search_by_key(&[low, high], |key| key.1).is_ok() {
                    indexes.push(index);
                }
            }
        }
        Ok(indexes)
    }

    /// Reads the blocks at `indexes` at once, and passes each to `visit` until that returns false.
    pub fn read_blocks(
        &self,
        table: &BlockTable,
        indexes: Range<usize>,
        mut visit: impl FnMut(usize, &mut Vec<u8>) -> Option<bool>,
    ) -> Result<bool> {
        let get_start = |index: usize| index.checked_sub(1).map_or(0, |it| table.end_offsets[it]);
        let base = u64::from(self.section_ends[SECTION_COUNT - 1]);
        let first_offset = get_start(indexes.start);
        let [start, end] = [first_offset, get_start(indexes.end)].map(|it| base + u64::from(it));
        let (bytes, mut block) = (self.file.read_range(start..end)?, Vec::new());
        for index in indexes {
            let [start, end] = [index, index + 1].map(|it| (get_start(it) - first_offset) as usize);
            let compressed = self.verify_part(&bytes[start..end], SECTION_COUNT + index)?;
            let should_continue = decompress_block(compressed, &mut block)
                .and_then(|()| visit(index, &mut block))
                .ok_or_else(|| self.file.create_damage_error())?;
            if !should_continue {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Replaces the length with which an LZ4 block starts.
const PLAIN_PREFIX: [u8; 4] = [0; 4];

/// Only the text of FIX labels repays LZ4. Other blocks shrink by a sixth, for three quarters of the
/// job's time (`journal/recorded-history.md`).
fn append_block(block: &Block, output: &mut Vec<u8>) {
    if block.has_labels {
        output.extend_from_slice(&lz4_flex::block::compress_prepend_size(&block.bytes));
    } else {
        output.extend_from_slice(&PLAIN_PREFIX);
        output.extend_from_slice(&block.bytes);
    }
}

fn decompress_block(compressed: &[u8], output: &mut Vec<u8>) -> Option<()> {
    if let Some(bytes) = compressed.strip_prefix(&PLAIN_PREFIX) {
        bytes.clone_into(output);
        return Some(());
    }
    let (length, compressed) = lz4_flex::block::uncompressed_size(compressed).ok()?;
    output.resize(length, 0);
    (lz4_flex::block::decompress_into(compressed, output).ok()? == length).then_some(())
}
