//! Limits how often one connection sends.
//!
//! A segment costs its receiver about as much as its sender, whatever its size. A sender with CPU
//! to spare would send each message alone, and a node with many such senders would spend its time
//! on segments. So a busy connection gathers its output, while a quiet one sends at once.

/// Sends that may follow each other without an interval, beyond the first.
const BURST_COUNT: u64 = 2;
/// Output of this size gains nothing by waiting.
const LARGE_OUTPUT_BYTES: usize = 16 << 10;
const RECENT_SEND_NS: u64 = 4_000_000;

/// Paces the sends of one connection, in a node or a client. Times are in nanoseconds.
#[derive(Debug)]
pub struct SendLimiter {
    /// When the sends so far would have ended if they had been evenly spaced.
    schedule_end: u64,
    /// The least mean time between two sends, and so the longest that output waits.
    pub interval: u64,
}

impl Default for SendLimiter {
    fn default() -> Self {
        Self { schedule_end: 0, interval: Self::DEFAULT_INTERVAL }
    }
}

impl SendLimiter {
    /// The initial [`interval`](Self::interval).
    pub const DEFAULT_INTERVAL: u64 = 200_000;

    /// Returns the time from which `byte_count` bytes may be sent.
    #[inline]
    pub fn get_send_time(&self, byte_count: usize) -> u64 {
        match byte_count {
            1..LARGE_OUTPUT_BYTES => self.schedule_end.saturating_sub(self.interval * BURST_COUNT),
            _ => 0,
        }
    }

    /// Returns whether the connection has sent within the last few milliseconds.
    #[inline]
    pub fn has_recent_send(&self, now: u64) -> bool {
        now < self.schedule_end + RECENT_SEND_NS
    }

    /// Records a send at `now`. One that did not wait for its time delays no later send.
    #[inline]
    pub fn record_send(&mut self, now: u64) {
        if now >= self.get_send_time(1) {
            self.schedule_end = self.schedule_end.max(now) + self.interval;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_small_sends_that_exceed_a_burst() {
        let (mut limiter, now) = (SendLimiter::default(), 1_000_000_000);
        let delays = [100, 100, 100, 100, 1 << 20, 100].map(|length| {
            let delay = limiter.get_send_time(length).saturating_sub(now);
            limiter.record_send(now);
            delay
        });

        assert_eq!(delays, [0, 0, 0, limiter.interval, 0, limiter.interval]);
    }
}
