//! What a replica of the primary site knows about the standby site, from that site's requests.
//!
//! It is only in memory. Without it, retention waits and the lag is unknown.

use crate::Partition;
use lotus_ledger::SiteId;
use lotus_runtime::Time;
use serde::{Deserialize, Serialize};

/// How far one partition of a standby site is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StandbyProgress {
    /// The last index of the other site's log whose copy it has committed, or 0.
    copied_index: u64,
    lag_ms: u64,
}

/// The last request that this replica has answered.
#[derive(Clone, Copy)]
pub(crate) struct StandbyReport {
    site: SiteId,
    progress: StandbyProgress,
    arrival_time: Time,
}

impl Partition {
    /// Returns the progress of this replica, if it leads and follows the other site.
    pub fn get_standby_progress(&self) -> Option<StandbyProgress> {
        let status = self.get_mirror_status().filter(|status| status.site.is_following)?;
        let copied_index = status.site.source.map_or(0, |source| source.index);
        Some(StandbyProgress { copied_index, lag_ms: status.lag_ms.unwrap_or(u64::MAX) })
    }

    /// Records the `progress` that the standby `site` has stated in a request.
    pub fn record_standby_progress(&self, site: SiteId, progress: StandbyProgress) {
        let arrival_time = self.system.get_time();
        self.standby_report.set(Some(StandbyReport { site, progress, arrival_time }));
    }

    /// Returns `None` unless another site may lack entries of this one, and then its last report.
    fn find_standby_report(&self) -> Option<Option<StandbyReport>> {
        let site = (self.find_other_site)()?;
        self.access_ledger(|ledger| ledger.site.source.is_none().then_some(()))??;
        Some(self.standby_report.get().filter(|report| report.site == site))
    }

    /// Returns the index up to which retention may remove entries, as far as the other site is concerned.
    pub(crate) fn get_standby_index(&self) -> u64 {
        // A full disk would stop the primary site, which must never wait for the standby site.
        let report = self.find_standby_report().filter(|_| !self.group.is_low_on_space());
        report.map_or(u64::MAX, |report| report.map_or(0, |it| it.progress.copied_index))
    }

    /// See [`PartitionStatus::mirror_lag_ms`](crate::PartitionStatus::mirror_lag_ms).
    pub(crate) fn find_mirror_lag_ms(&self) -> Option<u64> {
        if self.is_following_site() {
            return Some(self.get_standby_progress()?.lag_ms);
        }
        Some(self.find_standby_report()?.map_or(u64::MAX, |report| {
            let age_ms = (self.system.get_time().0 - report.arrival_time.0) / 1_000_000;
            report.progress.lag_ms.saturating_add(age_ms)
        }))
    }
}
