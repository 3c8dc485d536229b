//! Limits a poller's unanswered TLS connections, so that it reconnects only as fast as the network
//! and the venue answer. Otherwise the handshakes delay each other beyond the login timeout, and
//! their retries keep it so (`journal/separate-machines.md`).

use crate::machine::MILLISECOND;

const MAX_ATTEMPT_COUNT: usize = 16;
/// An older attempt no longer counts, so that a silent node cannot block the others for long.
const MAX_ATTEMPT_AGE_NS: u64 = 100 * MILLISECOND;

#[derive(Debug, Default)]
pub(crate) struct AttemptWindow {
    /// The key and the start time of each connection that has had no input.
    attempts: Vec<(usize, u64)>,
}

impl AttemptWindow {
    pub fn start_attempt(&mut self, key: usize, now: u64) {
        if self.attempts.len() == MAX_ATTEMPT_COUNT {
            self.attempts.remove(0);
        }
        self.attempts.push((key, now));
    }

    pub fn end_attempt(&mut self, key: usize) {
        self.attempts.retain(|attempt| attempt.0 != key);
    }

    /// Returns the time from which another attempt may start, unless one ends before.
    pub fn get_opening_time(&self) -> u64 {
        match self.attempts.len() {
            MAX_ATTEMPT_COUNT => self.attempts[0].1 + MAX_ATTEMPT_AGE_NS,
            _ => 0,
        }
    }
}
