//! Lets a busy standby apply its small entries in batches (`journal/apply-path.md`).
//!
//! The other partitions and the kernel evict a partition's code, books and tables between two entries.
//! The requests of one batch share those cache misses.

use lotus_runtime::Time;
use std::time::Duration;

/// The longest time for which a committed entry waits.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(16);
/// About one slice. A longer batch gains little more, and delays the requests of a saturated shard.
const BATCH_BYTES: u64 = 8 << 10;
/// A batch that replaces fewer slices saves too little.
const MIN_COMMIT_COUNT: u32 = 12;

/// Divides the committed log into batches.
#[derive(Default)]
pub(super) struct Batching {
    /// The log's offsets at the start and at the end of the open batch.
    start_offset: u64,
    end_offset: u64,
    /// How often `end_offset` has grown.
    commit_count: u32,
    end_time: Time,
    /// Whether many small commits have filled the previous batch in time. Only then does the open one wait.
    is_waiting: bool,
}

impl Batching {
    /// Returns when to apply the log up to `commit_offset`, unless that is due at `now`.
    #[inline]
    pub fn find_due_time(&mut self, now: Time, commit_offset: u64) -> Option<Time> {
        self.commit_count += u32::from(commit_offset > self.end_offset);
        self.end_offset = commit_offset;
        let is_in_time = now < self.end_time;
        if is_in_time && commit_offset < self.start_offset + BATCH_BYTES {
            return self.is_waiting.then_some(self.end_time);
        }
        self.is_waiting = is_in_time && self.commit_count >= MIN_COMMIT_COUNT;
        (self.start_offset, self.commit_count) = (commit_offset, 0);
        self.end_time = now + MAX_BATCH_DURATION;
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits `byte_count` bytes at each of the `milliseconds`, and returns those without a wait.
    fn list_apply_times(milliseconds: impl Iterator<Item = u64>, byte_count: u64) -> Vec<u64> {
        let (mut batching, mut offset) = (Batching::default(), 0);
        let is_due = |&millisecond: &u64| {
            offset += byte_count;
            let now = Time::ZERO + Duration::from_millis(millisecond);
            let due_time = batching.find_due_time(now, offset);
            assert!(due_time.is_none_or(|time| time > now && time <= now + MAX_BATCH_DURATION));
            due_time.is_none()
        };
        milliseconds.filter(is_due).collect()
    }

    #[test]
    fn delays_no_entry_of_a_light_load_or_of_large_commits() {
        for byte_count in [400, 1 << 10] {
            assert_eq!(list_apply_times(100..200, byte_count), Vec::from_iter(100..200));
        }
    }

    #[test]
    fn delays_entries_from_the_first_full_batch_until_a_pause_of_the_load() {
        let actual = list_apply_times((100..145).chain(200..203), 600);

        assert_eq!(actual, Vec::from_iter((100..=114).chain([128, 142, 200, 201, 202])));
    }
}
