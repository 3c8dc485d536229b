//! Maps the unconfirmed messages to their reports. A rewind thus starts where the member's gap does,
//! and a member that loses some messages of every resend still makes progress.

use crate::ReportId;
use std::collections::VecDeque;

/// Overflow drops the oldest entry, and a rewind to it starts at the confirmed position instead.
const CAPACITY: usize = 1 << 14;
const RETAINED_CAPACITY: usize = 16;

impl ReportId {
    /// Lowers `report_numbers`, which is indexed by partition, so that this report follows them.
    pub(super) fn exclude_from(self, report_numbers: &mut [u64]) {
        let last_number = &mut report_numbers[usize::from(self.partition.0)];
        *last_number = (self.number - 1).min(*last_number);
    }
}

#[derive(Debug)]
pub(super) struct ReportLog {
    /// The log has every report from this message number on.
    first_number: u32,
    entries: VecDeque<(u32, ReportId)>,
}

impl ReportLog {
    pub fn new(first_number: u32) -> Self {
        Self { first_number, entries: VecDeque::new() }
    }

    #[inline]
    pub fn prefetch_end(&self) {
        self.entries.back().map(lotus_types::prefetch);
    }

    /// Records that `report` is the message `number`, or precedes it if it has no message.
    pub fn add_report(&mut self, number: u32, report: ReportId) {
        if self.entries.len() == CAPACITY
            && let Some((oldest_number, _)) = self.entries.pop_front()
        {
            self.first_number = oldest_number + 1;
        }
        self.entries.push_back((number, report));
    }

    /// Drops the entries before the message `number`.
    pub fn drop_entries_before(&mut self, number: u32) {
        self.first_number = self.first_number.max(number);
        self.entries.drain(..self.find_index(number));
        self.entries.shrink_to(RETAINED_CAPACITY);
    }

    /// Returns the reports from the message `number` on, unless the log starts later.
    pub fn iterate_reports(&self, number: u32) -> Option<impl Iterator<Item = ReportId>> {
        let reports = self.entries.range(self.find_index(number)..).map(|&(_, report)| report);
        (number >= self.first_number).then_some(reports)
    }

    /// Returns the reports that the message `number` carries or follows, unless the log starts later.
    pub fn iterate_message_reports(&self, number: u32) -> Option<impl Iterator<Item = ReportId>> {
        let count = self.find_index(number + 1) - self.find_index(number);
        Some(self.iterate_reports(number)?.take(count))
    }

    fn find_index(&self, number: u32) -> usize {
        self.entries.partition_point(|&(entry_number, _)| entry_number < number)
    }
}
