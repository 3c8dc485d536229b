//! Converts `SendingTime` to the gateway's clock, so that a delayed order can expire.
//!
//! The member's clock may be minutes off. The fastest message of the connection bounds its offset,
//! and an order is as old as it was slower than that one. A step back of the member's clock looks
//! like a delay, until a round trip disproves the bound.

use crate::{MILLISECOND, SECOND};
use lotus_types::Timestamp;

/// The shortest lifetime of an order, in nanoseconds from its `SendingTime`. An engine stores a
/// message after stamping it, and Nagle's algorithm can then hold it for 40 ms.
pub const MIN_ORDER_LIFETIME: u64 = 100 * MILLISECOND;
/// The clocks drift apart by at most 1 ns in this many, which is 200 ppm.
const DRIFT_DIVISOR: u64 = 5000;
/// A probe without a reply is replaced after this long.
const PROBE_TIMEOUT: u64 = SECOND;
/// A smaller contradiction of the bound may come from a clock that advances in coarse steps.
const MIN_CLOCK_STEP: u64 = 50 * MILLISECOND;

#[derive(Debug)]
pub(super) struct MemberClock {
    /// An upper bound, at `sample_time`, on the gateway's clock minus the member's.
    offset: i128,
    sample_time: u64,
    /// Whether any `SendingTime` had a fraction of a second.
    has_fractions: bool,
    /// When the unanswered probe was sent, which is also its id.
    probe_time: Option<u64>,
}

impl MemberClock {
    pub fn new(sending_time: Timestamp, read_time: u64) -> Self {
        Self {
            offset: i128::from(read_time) - i128::from(sending_time.0),
            sample_time: read_time,
            has_fractions: !sending_time.0.is_multiple_of(SECOND),
            probe_time: None,
        }
    }

    fn get_offset(&self, now: u64) -> i128 {
        self.offset + i128::from(now.saturating_sub(self.sample_time) / DRIFT_DIVISOR)
    }

    /// Records that a message stamped `sending_time` has arrived by `now`.
    pub fn add_sample(&mut self, sending_time: Timestamp, now: u64) {
        let sample = Self::new(sending_time, now);
        self.has_fractions |= sample.has_fractions;
        if sample.offset < self.get_offset(now) {
            (self.offset, self.sample_time) = (sample.offset, now);
        }
    }

    /// Returns the latest gateway time at which a message stamped `sending_time` can have been sent.
    pub fn convert_time(&self, sending_time: Timestamp, now: u64) -> u64 {
        let resolution = if self.has_fractions { MILLISECOND } else { SECOND };
        let time = i128::from(sending_time.0 + resolution) + self.get_offset(now);
        time.clamp(0, now.into()) as u64
    }

    /// Returns whether to send a probe, whose id is `now`.
    pub fn try_start_probe(&mut self, now: u64) -> bool {
        let is_due = self.probe_time.is_none_or(|time| now >= time + PROBE_TIMEOUT);
        if is_due {
            self.probe_time = Some(now);
        }
        is_due
    }

    /// Corrects the bound if it puts the reply before its probe.
    pub fn handle_probe_reply(&mut self, probe_time: u64, sending_time: Timestamp, now: u64) {
        if self.probe_time.take_if(|time| *time == probe_time).is_some()
            && self.convert_time(sending_time, now) < probe_time
        {
            // The reply's own offset includes its delay, which only a real step justifies.
            self.offset = match probe_time - self.convert_time(sending_time, now) {
                step @ ..MIN_CLOCK_STEP => self.get_offset(now) + i128::from(step),
                _ => Self::new(sending_time, now).offset,
            };
            self.sample_time = now;
        }
    }
}
