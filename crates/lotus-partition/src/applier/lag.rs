//! Detects a standby that holds the committed entries but is far from having applied them.

use lotus_runtime::Time;
use std::time::Duration;

/// A leader that is elected with a longer lag hands over after this time.
const MAX_APPLY_LAG: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct ApplyLag {
    /// A commit index that has yet to be applied, and when it was observed.
    marker: Option<(u64, Time)>,
    is_excessive: bool,
}

impl ApplyLag {
    /// Returns for how long the slices have not reached a commit index that one of them observed.
    #[inline]
    pub fn get_duration(&self, now: Time) -> Duration {
        self.marker.map_or(Duration::ZERO, |(_, start_time)| now - start_time)
    }

    /// Records the progress after a slice. Returns whether the lag is excessive, if that has changed.
    #[inline]
    pub fn record_progress(
        &mut self,
        now: Time,
        applied_index: u64,
        commit_index: u64,
    ) -> Option<bool> {
        let was_excessive = self.is_excessive;
        if applied_index >= commit_index {
            *self = Self::default();
        } else {
            let (index, start_time) = *self.marker.get_or_insert((commit_index, now));
            let is_overdue = now - start_time > MAX_APPLY_LAG;
            self.is_excessive = is_overdue || (was_excessive && applied_index < index);
            self.marker.take_if(|_| applied_index >= index);
        }
        (self.is_excessive != was_excessive).then_some(self.is_excessive)
    }
}
