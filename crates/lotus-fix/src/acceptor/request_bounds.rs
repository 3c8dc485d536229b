//! A superset of the requests whose reports a replay omits, in constant space. A resent request is
//! refused only if it is outside that set. `journal/fix-recovery.md` has the proof.

use crate::SECOND;
use lotus_types::{RequestId, Timestamp};
use serde::{Deserialize, Serialize};

/// The most by which an accepted `SendingTime` is ahead of any gateway's clock.
pub(super) const MAX_MEMBER_SKEW: u64 = 240 * SECOND;
const MAX_BOUND_COUNT: usize = 4;

/// Returns `time` in the unit of bounds and of request ids, which is Unix microseconds.
pub(super) fn convert_to_microseconds(time: Timestamp) -> u64 {
    time.0 / 1000
}

/// Returns the highest `SendingTime` of a request that has arrived by the venue's `wall_time`.
fn get_max_sending_time(wall_time: Timestamp) -> u64 {
    convert_to_microseconds(Timestamp(wall_time.0 + MAX_MEMBER_SKEW))
}

/// Contains each request that exceeds it in neither field.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Bound {
    sending_time: u64,
    number: u32,
}

impl Bound {
    fn contains(self, other: Self) -> bool {
        other.number <= self.number && other.sending_time <= self.sending_time
    }
}

/// A set of requests, by `MsgSeqNum` and `SendingTime`. No operation removes one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct RequestBounds {
    /// In ascending order of `sending_time`. An unused entry is zero.
    bounds: [Bound; MAX_BOUND_COUNT],
    /// Up to this time, a request id from release 0.2.0 may be below its request's `SendingTime`.
    legacy_time: u64,
}

impl RequestBounds {
    /// Returns the set for a checkpoint of release 0.2.0, whose requests had arrived by `end_time`.
    /// Its confirmed number bounds nothing, because a second engine can have had higher numbers.
    pub fn from_legacy_reports(report_numbers: &[u64], end_time: Timestamp) -> Self {
        let mut set = Self { legacy_time: get_max_sending_time(end_time), ..Self::default() };
        if report_numbers.iter().any(|&number| number > 0) {
            set.add_arrived_requests(end_time);
        }
        set
    }

    pub fn contains(&self, number: u32, sending_time: Timestamp) -> bool {
        let sending_time = convert_to_microseconds(sending_time);
        self.bounds.iter().any(|bound| bound.contains(Bound { sending_time, number }))
    }

    /// Returns whether the `SendingTime` of the request with `request_id` is known to precede `time`.
    pub fn is_sent_before(&self, request_id: RequestId, time: Timestamp) -> bool {
        request_id.0.max(self.legacy_time) < convert_to_microseconds(time)
    }

    /// Adds the request `number`, whose report with `request_id` has arrived by `wall_time`.
    pub fn add_request(&mut self, number: u32, request_id: RequestId, wall_time: Timestamp) {
        // A native program of the session can have raised the ids to any value.
        let sending_time = request_id.0.min(get_max_sending_time(wall_time));
        self.insert(Bound { sending_time, number });
    }

    /// Adds the copy `number` of a request that was first sent at `original_time`.
    pub fn add_copy(&mut self, number: u32, original_time: Timestamp) {
        self.insert(Bound { sending_time: convert_to_microseconds(original_time), number });
    }

    /// Adds every request that can have arrived by `wall_time`.
    pub fn add_arrived_requests(&mut self, wall_time: Timestamp) {
        self.insert(Bound { sending_time: get_max_sending_time(wall_time), number: u32::MAX });
    }

    /// Adds the requests of the set, and those from before `restart_time`, under every number.
    pub fn add_renumbered_copies(&mut self, restart_time: Timestamp) {
        let earlier_time = convert_to_microseconds(restart_time).saturating_sub(1);
        let sending_time = self.bounds[MAX_BOUND_COUNT - 1].sending_time.max(earlier_time);
        self.insert(Bound { sending_time, number: u32::MAX });
    }

    /// Adds the requests of a connection's reports, which can be from release 0.2.0.
    pub fn add_all(&mut self, other: &Self) {
        for bound in other.bounds.into_iter().filter(|bound| bound.number > 0) {
            self.insert(Bound { sending_time: bound.sending_time.max(self.legacy_time), ..bound });
        }
    }

    fn insert(&mut self, added: Bound) {
        if self.bounds.iter().any(|bound| bound.contains(added)) {
            return;
        }
        let mut sorted = [added; MAX_BOUND_COUNT + 1];
        for (entry, bound) in sorted.iter_mut().zip(self.bounds) {
            *entry = if added.contains(bound) { Bound::default() } else { bound };
        }
        sorted.sort_unstable_by_key(|bound| bound.sending_time);
        // The second entry absorbs the first, which is unused unless the array is full.
        let [first, mut bounds @ ..] = sorted;
        bounds[0].number = bounds[0].number.max(first.number);
        self.bounds = bounds;
    }
}
