//! Limits the rate at which an opening store reads and writes whole files, while other processes
//! use the same disk (`journal/planned-operations.md`).
//!
//! The fastest piece of a file stands for an idle disk. The disk counts as contended while many
//! recent pieces were much slower.

use std::time::{Duration, Instant};

pub(crate) const PIECE_SIZE: usize = 32 << 10;
/// The time per piece on a contended disk: 41 MB/s, or 1.6 s for four segments of 16 MiB.
const PIECE_INTERVAL: Duration = Duration::from_micros(800);
/// The first MiB of a file is never delayed.
const UNTHROTTLED_PIECE_COUNT: u32 = 32;
/// A faster piece did not wait in the disk's queue, whatever the minimum latency is.
const MIN_SLOW_LATENCY: Duration = Duration::from_micros(100);
/// How many of the last 32 pieces are slow on a contended disk.
const MIN_SLOW_COUNT: u32 = 12;

/// Throttles the sequential transfer of one file.
pub(crate) struct Throttle {
    start_time: Instant,
    piece_start_time: Instant,
    history: LatencyHistory,
}

impl Throttle {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { start_time: now, piece_start_time: now, history: LatencyHistory::new() }
    }

    /// Call it after each piece. Sleeps if the disk is contended.
    pub fn complete_piece(&mut self) {
        let now = Instant::now();
        let delay = self.history.add_piece(now - self.piece_start_time, now - self.start_time);
        std::thread::sleep(delay);
        self.piece_start_time = Instant::now();
    }
}

struct LatencyHistory {
    piece_count: u32,
    min_latency: Duration,
    /// One bit for each recent piece, set if it was slow.
    slow_mask: u32,
}

impl LatencyHistory {
    fn new() -> Self {
        Self { piece_count: 0, min_latency: Duration::MAX, slow_mask: 0 }
    }

    /// Returns the delay after a piece that took `latency` and ended at `elapsed`. No delay makes
    /// the file's average time per piece exceed `PIECE_INTERVAL`.
    fn add_piece(&mut self, latency: Duration, elapsed: Duration) -> Duration {
        self.piece_count += 1;
        self.min_latency = self.min_latency.min(latency);
        let is_slow = latency > MIN_SLOW_LATENCY.max(2 * self.min_latency);
        self.slow_mask = self.slow_mask << 1 | u32::from(is_slow);
        let is_contended = self.slow_mask.count_ones() >= MIN_SLOW_COUNT;
        if !is_contended || self.piece_count <= UNTHROTTLED_PIECE_COUNT {
            return Duration::ZERO;
        }
        let max_delay = (PIECE_INTERVAL * self.piece_count).saturating_sub(elapsed);
        PIECE_INTERVAL.saturating_sub(latency).min(max_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the elapsed time and the total delay, for a cycle of latencies in microseconds.
    fn simulate_transfer(latencies: &[u64], piece_count: usize) -> (Duration, Duration) {
        let mut history = LatencyHistory::new();
        let (mut elapsed, mut total_delay) = (Duration::ZERO, Duration::ZERO);
        for &microseconds in latencies.iter().cycle().take(piece_count) {
            let latency = Duration::from_micros(microseconds);
            let delay = history.add_piece(latency, elapsed + latency);
            elapsed += latency + delay;
            total_delay += delay;
        }
        (elapsed, total_delay)
    }

    #[test]
    fn adds_no_delay_for_an_idle_disk_a_cached_file_or_a_small_file() {
        for latencies in [&[70, 90, 120, 80, 400][..], &[500, 700], &[5, 40, 60]] {
            assert_eq!(simulate_transfer(latencies, 512).1, Duration::ZERO, "{latencies:?}");
        }
        assert_eq!(simulate_transfer(&[70, 300, 200], 32).1, Duration::ZERO);
    }

    #[test]
    fn approaches_but_never_exceeds_the_piece_interval_on_a_contended_disk() {
        for latencies in [&[70, 300, 200][..], &[70, 1_500, 200, 200]] {
            let (elapsed, _) = simulate_transfer(latencies, 512);
            let expected = PIECE_INTERVAL * 480..=PIECE_INTERVAL * 512;
            assert!(expected.contains(&elapsed), "{latencies:?} took {elapsed:?}");
        }
    }
}
