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
        self.0.extend_from_slice(data);
        self.0.split().freeze()
    }
}
