//! The progress of the trading days across all partitions, which heartbeats spread.

use crate::Peers;
use serde::{Deserialize, Serialize};

/// The highest day numbers that any partition is known to have reached. They never decrease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VenueDays {
    /// The last day that has opened or ended.
    pub opened_day_number: u32,
    /// The last day that has ended.
    pub ended_day_number: u32,
    /// The last day whose end an operator has requested, and some partition has committed.
    pub operator_ended_day_number: u32,
}

impl VenueDays {
    /// Returns the maximum of each number.
    pub fn merge_days(self, other: Self) -> Self {
        let ended_day_number = self.ended_day_number.max(other.ended_day_number);
        Self {
            opened_day_number: (self.opened_day_number.max(other.opened_day_number))
                .max(ended_day_number),
            ended_day_number,
            operator_ended_day_number: (self.operator_ended_day_number)
                .max(other.operator_ended_day_number),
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
