//! Memory for what a worker records during the load.
//!
//! Nothing goes to disk, which the cluster needs. Memory for the expected volume is allocated and
//! touched beforehand, and it never moves, so the load sees no page fault and no reallocation.

use super::{Notice, Output};
use anyhow::Result;
use bytes::Bytes;
use lotus_check::{CompactEncoder, PartitionRecording};
use lotus_types::PartitionId;
use serde::{Serialize, de::DeserializeOwned};
use std::marker::PhantomData;

const CHUNK_BYTES: usize = 32 << 10;
/// A chunk is full above this length. No event or measurement is longer than the rest.
const MAX_OPEN_LENGTH: usize = CHUNK_BYTES - 256;

/// Empty chunks.
struct ChunkPool(Vec<Vec<u8>>);

impl ChunkPool {
    fn new(expected_bytes: u64) -> Self {
        let create_chunk = |_| {
            // A non-zero byte, because zeros would be a request for untouched pages.
            let mut chunk = vec![1; CHUNK_BYTES];
            std::hint::black_box(&mut chunk).clear();
            chunk
        };
        Self((0..expected_bytes as usize / MAX_OPEN_LENGTH).map(create_chunk).collect())
    }

    fn take_chunk(&mut self) -> Vec<u8> {
        self.0.pop().unwrap_or_else(|| Vec::with_capacity(CHUNK_BYTES))
    }
}

/// An append-only list that stores its items encoded.
pub(super) struct MeasurementLog<T> {
    open_chunk: Vec<u8>,
    full_chunks: Vec<Vec<u8>>,
    pool: ChunkPool,
    _item: PhantomData<T>,
}

impl<T: Serialize> MeasurementLog<T> {
    /// Touches `expected_bytes` of memory. More can be pushed.
    pub fn new(expected_bytes: u64) -> Self {
        let mut pool = ChunkPool::new(expected_bytes);
        let full_chunks = Vec::with_capacity(pool.0.len());
        Self { open_chunk: pool.take_chunk(), full_chunks, pool, _item: PhantomData }
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.open_chunk.len() > MAX_OPEN_LENGTH {
            self.full_chunks.push(std::mem::replace(&mut self.open_chunk, self.pool.take_chunk()));
        }
        lotus_types::append_encoded(&mut self.open_chunk, &item);
    }

    /// Returns the chunks, for [`decode_measurements`].
    pub fn into_chunks(self) -> impl Iterator<Item = Bytes> {
        self.full_chunks.into_iter().chain([self.open_chunk]).map(Bytes::from)
    }
}

/// Iterates over the items in one chunk of a [`MeasurementLog`].
pub(crate) fn decode_measurements<T: DeserializeOwned>(
    mut chunk: &[u8],
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        (!chunk.is_empty()).then(|| {
            let item;
            (item, chunk) = postcard::take_from_bytes(chunk).expect("a chunk has whole items");
            item
        })
    })
}

/// A recording for the history checker, in chunks of one partition each.
pub(super) struct Recorder {
    partitions: Vec<CompactEncoder>,
    full_chunks: Vec<(PartitionId, PartitionRecording)>,
    pool: ChunkPool,
}

impl Recorder {
    pub fn new(partition_count: u16, expected_bytes: u64) -> Self {
        let mut pool = ChunkPool::new(expected_bytes);
        let create_encoder =
            |_| CompactEncoder::new(PartitionRecording::from_bytes(pool.take_chunk()));
        let partitions = (0..partition_count).map(create_encoder).collect();
        Self { partitions, full_chunks: Vec::with_capacity(pool.0.len()), pool }
    }

    /// Returns the encoder of `partition`, with capacity for one more event.
    #[inline]
    pub fn get_partition(&mut self, partition: PartitionId) -> &mut CompactEncoder {
        let encoder = &mut self.partitions[usize::from(partition.0)];
        if encoder.recording.get_bytes().len() > MAX_OPEN_LENGTH {
            let empty = PartitionRecording::from_bytes(self.pool.take_chunk());
            self.full_chunks.push((partition, std::mem::replace(&mut encoder.recording, empty)));
        }
        encoder
    }

    pub fn send(self, output: &mut Output) -> Result<()> {
        drop(self.pool);
        let open_chunks = self.partitions.into_iter().map(|encoder| encoder.recording);
        let open_chunks = (0..).map(PartitionId).zip(open_chunks);
        self.full_chunks.into_iter().chain(open_chunks).try_for_each(|(partition, chunk)| {
            output.send(&Notice::Recording(partition, chunk.into_bytes().into()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_order_across_chunks_and_beyond_the_expected_length() {
        let mut log = MeasurementLog::new(2 * CHUNK_BYTES as u64);
        (0..100_000_u64).for_each(|index| log.push(index));

        let chunks = Vec::from_iter(log.into_chunks());

        assert!(chunks.iter().all(|chunk| chunk.len() <= CHUNK_BYTES));
        assert!(chunks.iter().flat_map(|chunk| decode_measurements::<u64>(chunk)).eq(0..100_000));
    }
}
