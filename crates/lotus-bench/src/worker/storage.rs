//! Memory for what a worker records during the load.
//!
//! Nothing goes to disk, which the cluster needs. Memory for the expected volume is allocated and
//! touched beforehand, and it never moves, so the load sees no page fault and no reallocation.

use super::{Notice, Output};
use anyhow::Result;
use bytes::Bytes;
use lotus_check::PartitionRecording;
use lotus_types::PartitionId;

const CHUNK_BYTES: usize = 30 << 20;
const BLOCK_BYTES: usize = 4092;
/// Longer than any one session event or feed message in a recording.
const MAX_EVENT_BYTES: usize = 128;
const ITEMS_PER_MESSAGE: usize = 4096;

/// An append-only array in fixed chunks.
pub(super) struct ChunkedLog<T> {
    chunks: Vec<Vec<T>>,
    length: usize,
}

impl<T: Copy + Default> ChunkedLog<T> {
    const CHUNK_LENGTH: usize = CHUNK_BYTES / size_of::<T>();

    /// Touches the memory for `expected_length` items. More can be pushed.
    pub fn new(expected_length: usize) -> Self {
        let create_chunk = |start: usize| {
            let mut chunk = Vec::with_capacity(Self::CHUNK_LENGTH);
            // `black_box` keeps the writes from becoming a request for untouched zero pages.
            let item = std::hint::black_box(T::default());
            chunk.resize((expected_length - start).min(Self::CHUNK_LENGTH), item);
            std::hint::black_box(&mut chunk).clear();
            chunk
        };
        let chunks = (0..expected_length).step_by(Self::CHUNK_LENGTH).map(create_chunk).collect();
        Self { chunks, length: 0 }
    }

    /// Appends `item` and returns its index.
    pub fn push(&mut self, item: T) -> usize {
        let chunk_index = self.length / Self::CHUNK_LENGTH;
        if chunk_index == self.chunks.len() {
            self.chunks.push(Vec::with_capacity(Self::CHUNK_LENGTH));
        }
        self.chunks[chunk_index].push(item);
        self.length += 1;
        self.length - 1
    }

    pub fn get_mut(&mut self, index: usize) -> &mut T {
        &mut self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH]
    }

    /// Passes the items to `consume` in batches, freeing each chunk afterwards.
    pub fn drain(mut self, mut consume: impl FnMut(&[T]) -> Result<()>) -> Result<()> {
        self.chunks.retain(|chunk| !chunk.is_empty());
        (self.chunks.into_iter())
            .try_for_each(|chunk| chunk.chunks(ITEMS_PER_MESSAGE).try_for_each(&mut consume))
    }
}

/// Whole events of one partition.
#[derive(Clone, Copy)]
struct Block {
    partition: PartitionId,
    length: u16,
    bytes: [u8; BLOCK_BYTES],
}

impl Default for Block {
    fn default() -> Self {
        Self { partition: PartitionId(0), length: 0, bytes: [0; BLOCK_BYTES] }
    }
}

/// A recording for the history checker that moves each partition's events into blocks.
pub(super) struct Recorder {
    partitions: Vec<PartitionRecording>,
    blocks: ChunkedLog<Block>,
}

impl Recorder {
    pub fn new(partition_count: u16, expected_bytes: u64) -> Self {
        let create_recording = |_| PartitionRecording::from_bytes(Vec::with_capacity(BLOCK_BYTES));
        Self {
            partitions: (0..partition_count).map(create_recording).collect(),
            blocks: ChunkedLog::new(expected_bytes as usize / BLOCK_BYTES),
        }
    }

    /// Returns the recording of `partition`, with capacity for one more event.
    pub fn get_partition(&mut self, partition: PartitionId) -> &mut PartitionRecording {
        let recording = &mut self.partitions[usize::from(partition.0)];
        let length = recording.get_bytes().len();
        if length > BLOCK_BYTES - MAX_EVENT_BYTES {
            let mut block = Block { partition, length: length as u16, ..Block::default() };
            block.bytes[..length].copy_from_slice(recording.get_bytes());
            self.blocks.push(block);
            recording.clear();
        }
        recording
    }

    pub fn send(self, output: &mut Output) -> Result<()> {
        let mut send_bytes = |partition, bytes: &[u8]| {
            output.send(&Notice::Recording(partition, Bytes::copy_from_slice(bytes)))
        };
        self.blocks.drain(|blocks| {
            (blocks.iter()).try_for_each(|block| {
                send_bytes(block.partition, &block.bytes[..block.length.into()])
            })
        })?;
        (self.partitions.iter().zip(0..)).try_for_each(|(recording, index)| {
            send_bytes(PartitionId(index), recording.get_bytes())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_order_across_chunks_and_beyond_the_expected_length() {
        let length = ChunkedLog::<[u64; 32]>::CHUNK_LENGTH + 10;
        let mut log = ChunkedLog::new(100);
        for index in 0..length {
            assert_eq!(log.push([index as u64; 32]), index);
        }
        assert_eq!(log.get_mut(length - 1)[0], length as u64 - 1);

        let mut actual = Vec::new();
        log.drain(|items| {
            actual.extend(items.iter().map(|item| item[0]));
            Ok(())
        })
        .unwrap();

        assert!(actual.into_iter().eq(0..length as u64));
    }
}
