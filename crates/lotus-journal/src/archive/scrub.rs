//! Verifying an archive in small steps.

use std::ops::ControlFlow;

use super::{Archive, lock};
use crate::Result;

impl Archive {
    /// Reads about `max_bytes` of entries from `index` or the next present entry, and ends early
    /// after verifying a snapshot. Damage is recorded as by any read. Returns the index with which
    /// to continue, or `None` at the end of the archive.
    pub fn scrub(&self, index: u64, mut max_bytes: usize) -> Result<Option<u64>> {
        let contents = lock(&self.0.contents);
        let index = index.max(contents.expired_index + 1);
        let Some(file) = contents.find_next_file(index) else { return Ok(None) };
        let mut next_index = index.max(file.first_index);
        let snapshot = contents.snapshots.range(next_index..).next().copied();
        let last_index = contents.end.position.index;
        drop(contents);

        let mut result = self.visit_entries(next_index, |entry| {
            next_index += 1;
            max_bytes = max_bytes.saturating_sub(entry.data.len() + 1);
            let is_last =
                max_bytes == 0 || entry.index == file.last_index || Some(entry.index) == snapshot;
            if is_last { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        if result.is_err() {
            next_index = file.last_index + 1;
        } else if snapshot == Some(next_index - 1) {
            result = self.verify_snapshot(next_index - 1).map(drop);
        }
        match result {
            Err(error) if !error.is_unavailable() => Err(error),
            _ => Ok((next_index <= last_index).then_some(next_index)),
        }
    }
}
