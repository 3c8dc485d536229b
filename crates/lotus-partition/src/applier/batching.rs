//! A standby whose output nobody reads applies several small entries in one slice.
//!
//! Most of a short slice's time goes to cache misses on code and tables (`journal/apply-path.md`).

use super::Applier;
use crate::Partition;
use std::time::Duration;

/// The longest that a committed entry waits for others.
pub(super) const MAX_BATCH_DELAY: Duration = Duration::from_millis(2);
const MAX_BATCH_ENTRY_COUNT: u64 = 16;
/// About 30 requests.
const MAX_BATCH_BYTES: usize = 1024;

impl Applier {
    /// Returns whether committed entries exist and can wait. On a leader they never do.
    #[inline]
    pub(super) fn can_delay_applying(&self) -> bool {
        let Partition { group, peers, feed_queue, id, .. } = &*self.partition;
        let is_unread_standby = self.serving_term.is_none()
            && self.has_caught_up
            && !self.replays.is_active()
            && !feed_queue.signal.is_watched(*id)
            && group.get_leader().is_some_and(|leader| leader != peers.get_local_node());
        let Some(ledger) = self.get_ledger().filter(|_| is_unread_standby) else { return false };
        let (commit_index, entries) = (group.get_commit_index(), group.borrow_entries());
        let lengths = (ledger.applied_index + 1..=commit_index)
            .map(|index| entries.get_data(index).map_or(MAX_BATCH_BYTES, <[u8]>::len));
        (1..MAX_BATCH_ENTRY_COUNT).contains(&commit_index.saturating_sub(ledger.applied_index))
            && !ledger.is_paused()
            && lengths.sum::<usize>() < MAX_BATCH_BYTES
    }
}
