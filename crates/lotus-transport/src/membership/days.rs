//! The progress of the trading days across all partitions, which heartbeats spread.

use crate::Peers;
use serde::{Deserialize, Serialize};

/// The days that any partition is known to have reached. This knowledge only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VenueDays {
    /// The last day that has opened or ended.
    pub opened_day_number: u32,
    /// Bit `i` tells whether the same holds for day `opened_day_number - i`. The others were skipped.
    pub opened_day_mask: u32,
    /// The earliest wall time, in nanoseconds, at which day `opened_day_number` was seen to have opened.
    pub opened_time: u64,
    /// The last day that has ended.
    pub ended_day_number: u32,
    /// The last day whose end an operator has requested, and some partition has committed.
    pub operator_ended_day_number: u32,
    /// The earliest wall time, in nanoseconds, at which a partition has committed that end.
    pub operator_end_time: u64,
}

impl VenueDays {
    /// Returns the knowledge that a partition has opened or ended `day_number`.
    pub const fn from_opened_day(day_number: u32) -> Self {
        Self {
            opened_day_number: day_number,
            opened_day_mask: 1,
            opened_time: u64::MAX,
            ended_day_number: 0,
            operator_ended_day_number: 0,
            operator_end_time: 0,
        }
    }

    /// Returns whether a partition has opened or ended `day_number`, or it is too old to tell.
    pub fn has_opened(self, day_number: u32) -> bool {
        (self.opened_day_number.checked_sub(day_number)).is_some_and(|age| {
            self.opened_day_mask.checked_shr(age).is_none_or(|mask| mask & 1 == 1)
        })
    }

    /// Returns the union of both.
    pub fn merge_days(self, other: Self) -> Self {
        let Self { opened_day_number, opened_time, .. } =
            std::cmp::max_by_key(self, other, |days| {
                (days.opened_day_number, std::cmp::Reverse(days.opened_time))
            });
        let align_mask = |days: Self| {
            days.opened_day_mask.unbounded_shl(opened_day_number - days.opened_day_number)
        };
        let operator_end = std::cmp::max_by_key(self, other, |days| {
            (days.operator_ended_day_number, std::cmp::Reverse(days.operator_end_time))
        });
        Self {
            opened_day_number,
            opened_day_mask: align_mask(self) | align_mask(other),
            opened_time,
            ended_day_number: self.ended_day_number.max(other.ended_day_number),
            operator_ended_day_number: operator_end.operator_ended_day_number,
            operator_end_time: operator_end.operator_end_time,
        }
    }
}

impl Peers {
    /// Returns what this node knows of the trading days.
    #[inline]
    pub fn get_days(&self) -> VenueDays {
        self.state.view.borrow().days
    }

    /// Merges `days` into the result of [`get_days`](Self::get_days).
    pub fn record_days(&self, days: VenueDays) {
        let mut view = self.state.view.borrow_mut();
        view.days = view.days.merge_days(days);
    }
}
