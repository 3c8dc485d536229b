//! The time that stamps output (`journal/bugs/corrected_clocks_never_end_auctions.md`).
//!
//! It is the highest entry timestamp, so it never decreases within a day, although a clock can step back
//! and the next leader's can be behind. From rules version 5 it returns to corrected clocks between days.

use crate::Ledger;
use lotus_types::Timestamp;

/// Two leaders' timestamps differ by at most 2 s, unless most clocks have changed. It decides outcomes.
const MIN_CORRECTION_NS: u64 = 60_000_000_000;

impl Ledger {
    /// Follows the header of an entry.
    #[inline(always)]
    pub(crate) fn advance_log_time(&mut self, timestamp: Timestamp) {
        if timestamp >= self.log_time || self.try_correct_log_time(timestamp) {
            self.log_time = timestamp;
        }
    }

    /// Returns whether the log time must return to the earlier `timestamp`.
    #[cold]
    fn try_correct_log_time(&mut self, timestamp: Timestamp) -> bool {
        let is_due = self.rules_version >= 5
            && self.log_time.0 - timestamp.0 >= MIN_CORRECTION_NS
            && self.trading_day.is_awaiting_open
            && !self.trading_day.is_ending();
        if is_due {
            self.corrected_log_time = self.get_highest_log_time();
        }
        is_due
    }

    /// Returns a time that no output's timestamp exceeds.
    pub(crate) fn get_highest_log_time(&self) -> Timestamp {
        self.log_time.max(self.corrected_log_time)
    }
}
