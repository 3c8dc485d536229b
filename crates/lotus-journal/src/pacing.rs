//! How much background work may have in the disk's queue.
//!
//! Background writers send one piece at a time and wait for it, so a live log write queues behind
//! at most one piece per writer. The piece size follows the size of the live writes: small pieces
//! protect latency at ordinary rates, and large ones let archiving keep up at high rates.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const MIN_PIECE_SIZE: usize = 32 << 10;
/// Copying history at 100 MB/s then takes 800 disk operations per second.
const MIN_BULK_PIECE_SIZE: usize = 128 << 10;
/// Replicas write the same chunk or snapshot at the same time, so larger pieces add up to
/// milliseconds on a shared disk (`journal/log-write-path.md`).
const MAX_PIECE_SIZE: usize = 256 << 10;
/// A piece is as large as about this many live writes.
const WRITES_PER_PIECE: usize = 16;

/// The piece size of one store, shared by its log and its background writers.
#[derive(Clone)]
pub(crate) struct Pacing {
    /// An exponential moving average of the live payload length, times `WRITES_PER_PIECE`.
    recent_bytes: Arc<AtomicUsize>,
    is_bulk: bool,
}

impl Pacing {
    /// Starts with the smallest piece size, because a store that is opening may share its disk.
    pub fn new() -> Self {
        Self { recent_bytes: Arc::default(), is_bulk: false }
    }

    /// Returns the pacing of writers that copy history, whose rate is far above the live rate.
    pub fn to_bulk(&self) -> Self {
        Self { is_bulk: true, ..self.clone() }
    }

    /// Only the scheduler thread calls this.
    pub fn add_live_write(&self, payload_length: usize) {
        let bytes = self.recent_bytes.load(Ordering::Relaxed);
        self.recent_bytes
            .store(bytes - bytes / WRITES_PER_PIECE + payload_length, Ordering::Relaxed);
    }

    /// Returns a power of two.
    pub fn get_piece_size(&self) -> u64 {
        let bytes = self.recent_bytes.load(Ordering::Relaxed);
        let min_size = if self.is_bulk { MIN_BULK_PIECE_SIZE } else { MIN_PIECE_SIZE };
        bytes.clamp(min_size, MAX_PIECE_SIZE).next_power_of_two() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piece_size_follows_the_live_write_size_within_its_bounds() {
        let pacing = Pacing::new();
        for (payload_length, expected) in
            [(200_000, 256 << 10), (6_000, 128 << 10), (1_200, 32 << 10)]
        {
            (0..200).for_each(|_| pacing.add_live_write(payload_length));
            assert_eq!(pacing.get_piece_size(), expected, "payload_length {payload_length}");
        }
    }
}
