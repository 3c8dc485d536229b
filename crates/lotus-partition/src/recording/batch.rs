//! Passes a slice's output to the [`Recorder`] in batches.
//!
//! A partition's encoder has left the cache by its next slice. A batch prefetches all of its slots at
//! once, where single reports would wait for each (`journal/recorded-history.md`).

use super::Recorder;
use crate::history::Ring;
use lotus_ledger::{OutputSink, RoutedReport};
use lotus_types::FeedMessage;

/// The most reports, and the most messages, of a batch.
const MAX_BATCH_LENGTH: usize = 64;

/// The end of a slice's reports and messages that the recorder has not received.
pub(crate) struct OutputBatch<'a> {
    recorder: &'a mut Recorder,
    /// No report leaves the ring before it is recorded.
    max_report_count: usize,
    report_count: usize,
    message_count: usize,
    /// The `report_count` at each message, which is shorter directly after its own report.
    preceding_counts: [u8; MAX_BATCH_LENGTH],
}

impl<'a> OutputBatch<'a> {
    #[inline]
    pub fn new(recorder: &'a mut Recorder, reports: &Ring<RoutedReport>) -> Self {
        let max_report_count = reports.get_capacity().min(MAX_BATCH_LENGTH);
        Self {
            recorder,
            max_report_count,
            report_count: 0,
            message_count: 0,
            preceding_counts: [0; _],
        }
    }

    /// Adds the last of `reports`.
    #[inline(always)]
    pub fn add_report(&mut self, reports: &Ring<RoutedReport>, messages: &[FeedMessage]) {
        self.report_count = self.report_count.wrapping_add(1);
        if self.report_count == self.max_report_count {
            self.flush(reports, messages);
        }
    }

    /// Adds the last of `messages`.
    #[inline(always)]
    pub fn add_message(&mut self, reports: &Ring<RoutedReport>, messages: &[FeedMessage]) {
        self.preceding_counts[self.message_count] = self.report_count as u8;
        self.message_count += 1;
        if self.message_count == MAX_BATCH_LENGTH {
            self.flush(reports, messages);
        }
    }

    /// Records the batch, which is at the end of `reports` and `messages`.
    #[inline(never)]
    pub fn flush(&mut self, reports: &Ring<RoutedReport>, messages: &[FeedMessage]) {
        let report_count = std::mem::take(&mut self.report_count);
        let messages = &messages[messages.len() - std::mem::take(&mut self.message_count)..];
        let first_position = reports.get_next_number() - report_count as u64;
        if report_count > 0 {
            self.recorder.prefetch_buffers();
        }
        let mut index = 0;
        while index < report_count {
            self.recorder.prefetch_slots(reports.get_recent(first_position + index as u64));
            index += 1;
        }
        let (mut report_index, mut message_index) = (0, 0);
        loop {
            if message_index < messages.len()
                && self.preceding_counts[message_index] as usize == report_index
            {
                self.recorder.handle_feed_message(&messages[message_index]);
                message_index += 1;
            } else if report_index < report_count {
                self.recorder
                    .handle_report(reports.get_recent(first_position + report_index as u64));
                report_index += 1;
            } else {
                return;
            }
        }
    }
}
