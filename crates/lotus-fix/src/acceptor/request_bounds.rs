//! A superset of the requests whose reports a replay omits. A resent request is refused only if it
//! is outside that set. `journal/fix-recovery.md` has the proof.

use lotus_types::{PartitionId, RequestId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// The most by which an accepted `SendingTime` is ahead of any gateway's clock.
pub(super) const MAX_MEMBER_SKEW: u64 = lotus_types::MAX_SENDING_TIME_LEAD.as_nanos() as u64;
/// No `SendingTime` before the year 2255 gives such an id. Before format 4, a native program of the
/// session could raise the ids to it, and as a bound it would withhold every later refusal.
const MIN_RAISED_REQUEST_ID: u64 = 1 << 53;

/// Returns `time` in the unit of bounds and of request ids, which is Unix microseconds.
pub(super) fn convert_to_microseconds(time: Timestamp) -> u64 {
    time.0 / 1000
}

/// Returns the highest `SendingTime` of a request that has arrived by the venue's `wall_time`.
pub(super) fn get_max_sending_time(wall_time: Timestamp) -> u64 {
    convert_to_microseconds(Timestamp(wall_time.0 + MAX_MEMBER_SKEW))
}

/// Returns the highest `SendingTime` of the request whose report has arrived by `wall_time`.
pub(super) fn get_request_time(request_id: RequestId, wall_time: Timestamp) -> u64 {
    if request_id.0 < MIN_RAISED_REQUEST_ID {
        request_id.0
    } else {
        get_max_sending_time(wall_time)
    }
}

/// Upper bounds on the `MsgSeqNum` and the `SendingTime` of a set of requests.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct RequestBounds {
    /// Covers only the requests since the numbers restarted.
    pub number: u32,
    /// It never falls.
    pub sending_time: u64,
}

impl RequestBounds {
    /// Returns false only if both `number` and `sending_time` exceed their bounds.
    pub fn may_contain(self, number: u32, sending_time: Timestamp) -> bool {
        number <= self.number || convert_to_microseconds(sending_time) <= self.sending_time
    }

    pub fn raise_to(&mut self, other: Self) {
        self.number = self.number.max(other.number);
        self.sending_time = self.sending_time.max(other.sending_time);
    }
}

/// The reports that a `News` has replaced, because they had expired or were void.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SkippedReports {
    ranges: BTreeMap<PartitionId, RangeInclusive<u64>>,
    /// No request with a later `SendingTime` has a report in `ranges`.
    sending_time: u64,
    /// The same bound for the ranges that are not stored.
    unstored_time: u64,
}

impl SkippedReports {
    /// Returns the state in which any report of a request up to `sending_time` may be skipped.
    pub fn with_unstored_ranges(sending_time: u64) -> Self {
        Self { unstored_time: sending_time, ..Self::default() }
    }

    pub fn add_range(
        &mut self,
        partition: PartitionId,
        numbers: RangeInclusive<u64>,
        sending_time: u64,
    ) {
        let range = self.ranges.entry(partition).or_insert(numbers.clone());
        *range = *range.start().min(numbers.start())..=*range.end().max(numbers.end());
        self.sending_time = self.sending_time.max(sending_time);
    }

    /// Drops the ranges if they concern only requests from before `restart_time`.
    pub fn drop_ranges_before(&mut self, restart_time: u64) {
        if self.sending_time < restart_time {
            *self = Self::with_unstored_ranges(self.sending_time.max(self.unstored_time));
        }
    }

    /// Returns the skipped numbers that can include the report of a request from `original_time`.
    pub fn find_range(
        &self,
        last_report: crate::ReportId,
        original_time: Timestamp,
    ) -> Option<RangeInclusive<u64>> {
        let original_time = convert_to_microseconds(original_time);
        if original_time <= self.unstored_time && last_report.number > 0 {
            return Some(1..=last_report.number);
        }
        let range = self.ranges.get(&last_report.partition);
        range.filter(|_| original_time <= self.sending_time).cloned()
    }
}
