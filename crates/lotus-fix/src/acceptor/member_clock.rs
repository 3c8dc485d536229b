//! Converts `SendingTime` to the gateway's clock, so that a delayed order can expire.
//!
//! The member's clock may be minutes off. The fastest message of the connection bounds its offset,
//! and an order is as old as it was slower than that one. A step back of the member's clock looks
//! like a delay, until a round trip disproves the bound.
//!
//! A delay that every message has looks like a slow clock. It counts as far as both the venue's wall
//! clock and the shortest round trip allow for it.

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
/// The part of a constant delay that does not count, so that a distant member can trade.
const MAX_LINK_DELAY: u64 = 100 * MILLISECOND;
/// The probes of a connection that directly follow a slow reply, which may be due to a pause.
const MAX_REPEATED_PROBE_COUNT: u8 = 8;

#[derive(Debug)]
pub(super) struct MemberClock {
    /// An upper bound, at `sample_time`, on the gateway's clock minus the member's.
    offset: i128,
    sample_time: u64,
    /// Whether any `SendingTime` had a fraction of a second.
    has_fractions: bool,
    /// When the unanswered probe was sent, which is also its id.
    probe_time: Option<u64>,
    /// The shortest time to a probe's reply, which bounds the delay of the fastest message.
    round_trip: Option<u64>,
    repeated_probe_count: u8,
}

impl MemberClock {
    pub fn new(sending_time: Timestamp, read_time: u64) -> Self {
        Self {
            offset: i128::from(read_time) - i128::from(sending_time.0),
            sample_time: read_time,
            has_fractions: !sending_time.0.is_multiple_of(SECOND),
            probe_time: None,
            round_trip: None,
            repeated_probe_count: 0,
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

    /// Returns the delay of the fastest message if the member's clock is right.
    fn get_apparent_delay(&self, now: u64, wall_time: Timestamp) -> u64 {
        let resolution = if self.has_fractions { 0 } else { SECOND };
        let delay = self.get_offset(now) + i128::from(wall_time.0) - i128::from(now + resolution);
        delay.clamp(0, u64::MAX.into()) as u64
    }

    /// Returns whether only a first round trip can tell a slow clock from a constant delay.
    pub fn needs_round_trip(&self, now: u64, wall_time: Timestamp) -> bool {
        self.round_trip.is_none() && self.get_apparent_delay(now, wall_time) > MAX_LINK_DELAY
    }

    /// Returns the age that every message has in addition to what `convert_time` shows.
    pub fn get_constant_delay(&self, now: u64, wall_time: Timestamp) -> u64 {
        let delay = self.get_apparent_delay(now, wall_time).min(self.round_trip.unwrap_or(0));
        delay.saturating_sub(MAX_LINK_DELAY)
    }

    /// Records that a `TestRequest` from `request_time` was answered at `now`.
    pub fn record_round_trip(&mut self, request_time: u64, now: u64) {
        self.round_trip = self.round_trip.into_iter().chain(now.checked_sub(request_time)).min();
    }

    /// Returns whether to measure again after a reply, because the round trip adds to every age.
    pub fn try_repeat_probe(&mut self, now: u64, wall_time: Timestamp) -> bool {
        let is_due = self.repeated_probe_count < MAX_REPEATED_PROBE_COUNT
            && self.probe_time.is_none()
            && self.get_constant_delay(now, wall_time) > 0;
        self.repeated_probe_count += u8::from(is_due);
        is_due
    }

    /// Returns whether to send a probe, whose id is `now`.
    pub fn try_start_probe(&mut self, now: u64) -> bool {
        let is_due = self.probe_time.is_none_or(|time| now >= time + PROBE_TIMEOUT);
        if is_due {
            self.probe_time = Some(now);
        }
        is_due
    }

    /// Returns when the unanswered probe times out, or else one that was sent at `default_time`.
    pub fn get_probe_deadline(&self, default_time: u64) -> u64 {
        self.probe_time.unwrap_or(default_time) + PROBE_TIMEOUT
    }

    /// Makes a probe due, because a gap fill may have covered the unanswered one.
    pub fn discard_probe(&mut self) {
        self.probe_time = None;
    }

    /// Corrects the bound if it puts the reply before its probe.
    pub fn handle_probe_reply(&mut self, probe_time: u64, sending_time: Timestamp, now: u64) {
        self.record_round_trip(probe_time, now);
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
