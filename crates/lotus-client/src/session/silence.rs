//! Detects that a gateway has stopped, from one connection's late response.
//!
//! A live gateway sends something within two order deadlines of a request. The first step of the
//! timeout only notices that a response is late. The others cover that bound and two round trips,
//! and start again if any session hears from the gateway.

use crate::gateways::Gateway;
use crate::machine::MILLISECOND;
use crate::retry::{STEP_COUNT, Timeout};

/// Allows for the granularity of the gateway's timers.
const MARGIN_NS: u64 = 2 * MILLISECOND;

#[derive(Debug, Default)]
pub(super) struct SilenceDetector {
    timeout: Option<Timeout>,
    /// The start of the gateway's silence, as of the previous step.
    silence_start: Option<u64>,
    has_input: bool,
}

impl SilenceDetector {
    /// `response_timeout_ns` includes two order deadlines. The result ends before it even if those
    /// are long, and grows with it, since a network can have more jitter than one exchange shows.
    pub fn compute_timeout(
        order_deadline_ns: u64,
        round_trip_ns: u64,
        response_timeout_ns: u64,
    ) -> u64 {
        let bound_ns = 2 * order_deadline_ns + 2 * round_trip_ns + MARGIN_NS;
        let slack_ns = response_timeout_ns.saturating_sub(2 * order_deadline_ns);
        let first_step_ns = (bound_ns / (STEP_COUNT - 1)).min(slack_ns / 2);
        (bound_ns + first_step_ns).max(slack_ns / 12)
    }

    pub fn get_deadline(&self) -> u64 {
        self.timeout.map_or(u64::MAX, |timeout| timeout.get_deadline())
    }

    pub fn await_response(&mut self, now: u64, timeout_ns: u64) {
        if self.timeout.is_none() {
            *self = Self { timeout: Some(Timeout::start(now, timeout_ns)), ..Self::default() };
        }
    }

    pub fn record_input(&mut self) {
        self.has_input = true;
    }

    /// Ends the step that is due. Afterwards the caller calls [`Self::await_response`] again.
    pub fn finish_step(&mut self, now: u64, gateway: &Gateway) {
        let Some(mut timeout) = self.timeout.take().filter(|_| !self.has_input) else { return };
        let silence_start = gateway.record_overdue(now);
        if *self.silence_start.get_or_insert(silence_start) != silence_start {
            return;
        }
        // A stall of the whole host also stalls the gateway, so a late step proves nothing.
        if timeout.is_late(now) && timeout.has_advanced() {
            return;
        }
        match timeout.advance(now) {
            true => gateway.record_suspicion(),
            false => self.timeout = Some(timeout),
        }
    }
}
