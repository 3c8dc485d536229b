//! How much background work may have in the disk's queue.
//!
//! Background writers send one piece at a time and wait for it, so a live log write queues behind
//! at most one piece per node. The piece size follows the size of the live writes: small pieces
//! protect latency at ordinary rates, and large ones let archiving keep up at high rates. While
//! the archives keep up, a piece is only as large as one live write.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

const MIN_PIECE_SIZE: usize = 32 << 10;
/// Copying history at 100 MB/s then takes 800 disk operations per second.
const MIN_BULK_PIECE_SIZE: usize = 128 << 10;
const MAX_PIECE_SIZE: usize = 1 << 20;
/// A piece is at most as large as about this many live writes.
const WRITES_PER_PIECE: usize = 16;

/// The piece size of one store, shared by its log and its background writers.
#[derive(Clone)]
pub(crate) struct Pacing {
    /// An exponential moving average of the live payload length, times `WRITES_PER_PIECE`.
    recent_bytes: Arc<AtomicUsize>,
    /// A piece is as large as about this many live writes, unless it is one of a bulk writer.
    live_write_count: Arc<AtomicUsize>,
    is_bulk: bool,
}

impl Pacing {
    /// Starts with the smallest piece size, because a store that is opening may share its disk.
    pub fn new() -> Self {
        let live_write_count = Arc::new(WRITES_PER_PIECE.into());
        Self { recent_bytes: Arc::default(), live_write_count, is_bulk: false }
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

    /// Doubles the pieces for each tenth of the groups whose checkpoint is due. On a disk that is
    /// limited by operations, archiving could not keep up with pieces of one live write.
    pub fn set_due_tenths(&self, due_tenths: usize) {
        let count = 1 << due_tenths.min(WRITES_PER_PIECE.ilog2() as usize);
        self.live_write_count.store(count, Ordering::Relaxed);
    }

    /// Returns a power of two.
    pub fn get_piece_size(&self) -> u64 {
        let bytes = self.recent_bytes.load(Ordering::Relaxed);
        let (write_count, min_size) = match self.is_bulk {
            true => (WRITES_PER_PIECE, MIN_BULK_PIECE_SIZE),
            false => (self.live_write_count.load(Ordering::Relaxed), MIN_PIECE_SIZE),
        };
        (bytes / WRITES_PER_PIECE * write_count).clamp(min_size, MAX_PIECE_SIZE).next_power_of_two()
            as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piece_size_grows_while_checkpoints_are_overdue() {
        let pacing = Pacing::new();
        (0..200).for_each(|_| pacing.add_live_write(60_000));
        for (due_tenths, expected) in [(0, 64 << 10), (1, 128 << 10), (4, 1 << 20), (10, 1 << 20)] {
            pacing.set_due_tenths(due_tenths);
            assert_eq!(pacing.get_piece_size(), expected, "due_tenths {due_tenths}");
            assert_eq!(pacing.to_bulk().get_piece_size(), 1 << 20);
        }
    }

    #[test]
    fn piece_size_follows_the_live_write_size_within_its_bounds() {
        let pacing = Pacing::new();
        for (payload_length, expected) in
            [(200_000, 1 << 20), (6_000, 128 << 10), (1_200, 32 << 10)]
        {
            (0..200).for_each(|_| pacing.add_live_write(payload_length));
            assert_eq!(pacing.get_piece_size(), expected, "payload_length {payload_length}");
        }
    }
}
