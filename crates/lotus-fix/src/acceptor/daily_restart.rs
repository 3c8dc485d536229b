//! Detects an engine that has restarted its numbers on a new date, although the number of its `Logon`
//! is not too low, because it has queued requests before it.
//!
//! Such an engine asks for the venue's messages from 1. The venue then asks for the engine's from 1 too.
//! Its own numbers continue, so that this is also right for an engine that has only lost its messages.

use super::Logon;
use super::application::Application;
use super::checkpoint::Checkpoint;
use super::request_bounds::RequestBounds;
use crate::Link;

#[derive(Clone, Copy, Debug)]
pub(super) enum DailyRestart {
    /// The numbers have last restarted on the date of the `Logon`, or no message is skipped.
    Excluded,
    /// Holds the first inbound number of the connection.
    Possible(u32),
    /// The member has also requested message 1.
    Detected(u32),
}

impl DailyRestart {
    pub fn new(checkpoint: &Checkpoint, logon: &Logon) -> Self {
        match checkpoint.confirmed.inbound_number {
            number @ 2.. if checkpoint.start_day < logon.get_day() => Self::Possible(number),
            _ => Self::Excluded,
        }
    }
}

/// Returns a bound on the skipped messages that an earlier connection may have requested.
pub(super) fn get_max_skipped_number(checkpoint: &Checkpoint, logon: &Logon) -> u32 {
    if checkpoint.start_day < logon.get_day() { checkpoint.omitted_requests.number } else { 0 }
}

impl Application {
    /// Handles a request for the venue's messages from `first_number` on. If that shows a restart, the
    /// answer waits for the checkpoint, because the member will not repeat the request after it.
    pub fn detect_daily_restart(&mut self, first_number: u32) {
        let (DailyRestart::Possible(number), 1) = (self.daily_restart, first_number) else {
            return;
        };
        self.daily_restart = DailyRestart::Detected(number);
        // If the numbers have continued, a skipped request can have a report, so it is never refused.
        let skipped_requests = RequestBounds { number: number - 1, sending_time: 0 };
        self.checkpoint.omitted_requests.raise_to(skipped_requests);
        self.max_skipped_number = get_max_skipped_number(&self.checkpoint, &self.logon);
        self.checkpoint.confirmed.inbound_number = 1;
        self.await_checkpoint();
    }

    /// Requests the member's skipped messages, if it has restarted its numbers.
    pub fn poll_daily_restart(&mut self, link: &mut Link) {
        if let DailyRestart::Detected(first_number) = self.daily_restart {
            self.daily_restart = DailyRestart::Excluded;
            link.rewind_inbound(first_number);
        }
    }
}
