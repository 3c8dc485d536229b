//! Limits how often one connection sends.
//!
//! A segment costs its receiver about as much as its sender, whatever its size. A sender with CPU
//! to spare would send each message alone, and a node with many such senders would spend its time
//! on segments. So a busy connection gathers its output, while a quiet one sends at once.

use std::time::Duration;

use lotus_runtime::Time;

/// The least mean time between two sends, and so the longest that output waits.
const SEND_INTERVAL: Duration = Duration::from_micros(200);
/// Sends that may follow each other without an interval, beyond the first.
const BURST_COUNT: u32 = 2;
/// Output of this size gains nothing by waiting.
const LARGE_OUTPUT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct SendLimiter {
    /// When the sends so far would have ended if they had been evenly spaced.
    schedule_end: Time,
}

impl SendLimiter {
    /// Records a send of `byte_count` bytes at `now`, or returns the time until which it must wait.
    pub fn try_send(&mut self, now: Time, byte_count: usize) -> Result<(), Time> {
        let earliest_time = self.schedule_end - SEND_INTERVAL * BURST_COUNT;
        if now >= earliest_time {
            self.schedule_end = self.schedule_end.max(now) + SEND_INTERVAL;
        } else if byte_count < LARGE_OUTPUT_BYTES {
            return Err(earliest_time);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_small_sends_that_exceed_a_burst() {
        let (mut limiter, now) = (SendLimiter::default(), Time(1_000_000_000));
        let results = [100, 100, 100, 100, 1 << 20].map(|length| limiter.try_send(now, length));

        assert_eq!(results, [Ok(()), Ok(()), Ok(()), Err(now + SEND_INTERVAL), Ok(())]);
        assert_eq!(limiter.try_send(now + SEND_INTERVAL, 100), Ok(()));
    }
}
