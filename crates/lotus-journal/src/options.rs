//! Store options.

use crate::format::{FILE_HEADER_SIZE, FRAME_ALIGNMENT};
use crate::{Durability, Error, Result};

/// Sizes and durability of a store. Any of them may change between two opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOptions {
    /// When a ticket counts as durable.
    pub durability: Durability,
    /// Size of a write-ahead log segment in bytes, rounded down to whole blocks.
    pub segment_size: u64,
    /// Total size of the segments at which the log stops growing and the node stops.
    pub max_log_size: u64,
    /// Size in bytes after which an archive starts a new file.
    pub archive_file_size: u64,
    /// A synced block of this size is never written again. A power of two from 512 to 65,536, and
    /// at least the disk's physical sector size.
    pub block_size: usize,
    /// Log writes in flight, from 1 to [`StoreOptions::MAX_WRITE_DEPTH`]. More than 1 lets an
    /// append start without waiting for the previous write, which can pay on a disk with long
    /// latency and spare operations. It gained nothing on a local disk and cost 0.5 ms on a shared
    /// one (`journal/log-write-path.md`).
    pub write_depth: usize,
    /// The available bytes below which the disk is [`Low`](crate::DiskLevel::Low).
    pub disk_warning_size: u64,
    /// The available bytes below which the disk is [`Critical`](crate::DiskLevel::Critical).
    pub disk_reserve_size: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            durability: Durability::Synced,
            segment_size: 8 << 20,
            max_log_size: 1 << 30,
            archive_file_size: 8 << 20,
            block_size: 4096,
            write_depth: 1,
            disk_warning_size: 4 << 30,
            disk_reserve_size: 512 << 20,
        }
    }
}

impl StoreOptions {
    /// The largest `write_depth`.
    pub const MAX_WRITE_DEPTH: usize = 8;

    /// Returns sizes so small that a short simulation recycles segments and fills archive files.
    pub fn for_simulation() -> Self {
        Self {
            segment_size: 16 << 10,
            archive_file_size: 4 << 10,
            block_size: 512,
            disk_warning_size: 1 << 20,
            disk_reserve_size: 512 << 10,
            ..Self::default()
        }
    }

    pub(crate) fn validate(mut self) -> Result<Self> {
        const { assert!(FILE_HEADER_SIZE <= 512 && 512 % FRAME_ALIGNMENT == 0) };
        let Self { block_size, segment_size, max_log_size, write_depth, .. } = self;
        let message = if !block_size.is_power_of_two() || !(512..=65_536).contains(&block_size) {
            format!("block_size {block_size} is not a power of two from 512 to 65536")
        } else if segment_size < 2 * block_size as u64 {
            format!("segment_size {segment_size} is less than two blocks of {block_size} bytes")
        } else if max_log_size / 4 < segment_size {
            format!(
                "max_log_size {max_log_size} is less than four segments of {segment_size} bytes"
            )
        } else if !(1..=Self::MAX_WRITE_DEPTH).contains(&write_depth) {
            format!("write_depth {write_depth} is not from 1 to {}", Self::MAX_WRITE_DEPTH)
        } else {
            self.segment_size -= segment_size % block_size as u64;
            return Ok(self);
        };
        Err(Error::InvalidOption(message))
    }
}
