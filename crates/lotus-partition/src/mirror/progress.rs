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
    /// The ledger's version of the reference data at an index that the site has copied.
    copied_version: u64,
    /// A later index, and the version there.
    uncopied_version: Option<(u64, u64)>,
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
        let previous = self.standby_report.get().filter(|report| report.site == site);
        let (copied_version, uncopied_version) =
            previous.map_or((0, None), |report| (report.copied_version, report.uncopied_version));
        let report =
            StandbyReport { site, progress, arrival_time, copied_version, uncopied_version };
        self.standby_report.set(Some(report));
    }

    /// Advances [`find_copied_version`](Self::find_copied_version) by the last report. Call it only if
    /// that report's request continues the log of this site, `own_id`.
    pub fn update_copied_version(&self, own_id: SiteId) {
        let Some(mut report) = self.standby_report.get() else { return };
        let sample = self.access_ledger(|ledger| {
            let version = ledger.protection.get_reference_version(own_id);
            (!ledger.is_paused() && !ledger.site.is_following)
                .then_some((ledger.applied_index, version))
        });
        for (index, version) in report.uncopied_version.take().into_iter().chain(sample.flatten()) {
            match index <= report.progress.copied_index {
                true => report.copied_version = version,
                false => _ = report.uncopied_version.get_or_insert((index, version)),
            }
        }
        self.standby_report.set(Some(report));
    }

    /// Returns a version of the reference data whose effects in this partition the standby site has
    /// committed. That site appends no entry before it has the records which the entry reflects.
    pub fn find_copied_version(&self) -> Option<u64> {
        Some(self.find_standby_report()??.copied_version)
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
