//! Memory for the data of one replica's entries.

use bytes::{Bytes, BytesMut};

const BLOCK_LENGTH: usize = 16 << 10;

/// Places consecutive entries in shared blocks, so that an entry needs no allocation of its own.
/// A block is freed with its last entry.
#[derive(Default)]
pub(super) struct EntryArena(BytesMut);

impl EntryArena {
    pub fn copy_data(&mut self, data: &[u8]) -> Bytes {
        if data.len() > BLOCK_LENGTH / 4 {
            return Bytes::copy_from_slice(data);
        }
        if self.0.capacity() < data.len() {
            self.0 = BytesMut::with_capacity(BLOCK_LENGTH);
        }
        // Splitting is an atomic operation, which would wait for the cache misses of an earlier copy.
        let rest = self.0.split_off(data.len());
        let mut entry = std::mem::replace(&mut self.0, rest);
        entry.extend_from_slice(data);
        entry.freeze()
    }
}
