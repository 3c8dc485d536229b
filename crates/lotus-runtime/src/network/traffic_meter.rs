//! Counts the bytes that the connections of all runtimes of a node receive and send.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A handle updates a shared total once in this many bytes, because threads contend for it.
const BATCH_LENGTH: u64 = 4 << 10;

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Input,
    Output,
}

/// A handle to the totals. It can move to another thread.
#[derive(Default)]
pub struct TrafficMeter {
    /// Both are indexed by [`Direction`].
    total_lengths: Arc<[AtomicU64; 2]>,
    batch_lengths: [u64; 2],
}

impl Clone for TrafficMeter {
    fn clone(&self) -> Self {
        Self { total_lengths: self.total_lengths.clone(), batch_lengths: [0; 2] }
    }
}

impl TrafficMeter {
    /// Returns the bytes received and the bytes sent, each less at most 4 KiB for each runtime.
    pub fn get_total_lengths(&self) -> [u64; 2] {
        self.total_lengths.each_ref().map(|length| length.load(Ordering::Relaxed))
    }

    #[inline]
    pub(super) fn record_traffic(&mut self, direction: Direction, length: usize) {
        let batch_length = &mut self.batch_lengths[direction as usize];
        *batch_length += length as u64;
        if *batch_length >= BATCH_LENGTH {
            self.total_lengths[direction as usize]
                .fetch_add(std::mem::take(batch_length), Ordering::Relaxed);
        }
    }
}
