//! The measurement of one offered request.

use serde::{Deserialize, Serialize};

/// How a request ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Outcome {
    #[default]
    Unanswered,
    /// `Accepted`, `Replaced` or `Canceled`.
    Accepted,
    Rejected,
    Refused(Refusal),
}

/// Why a request counts as refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Refusal {
    DeadlineExpired,
    Overloaded,
    Unavailable,
    /// It was still unanswered when a later login's replay completed.
    Voided,
    /// It was due while its session was not logged in, and was never sent.
    Disconnected,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    #[default]
    New,
    Cancel,
    Replace,
    /// One entry of a mass quote.
    Quote,
}

/// One offered request. Delays run from the scheduled send time and saturate at 71 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// Scheduled send time from the start of the load.
    pub time_ns: u64,
    /// Delay until the generator took the request from its schedule.
    pub lag_us: u32,
    /// Delay until the first response of any kind, or 0 if none came.
    pub response_us: u32,
    /// Delay until the outcome.
    pub outcome_us: u32,
    /// Low 32 bits of the acknowledgement's instrument sequence number.
    pub sequence: u32,
    pub symbol_index: u32,
    /// Index of the gateway at which the session last logged in.
    pub gateway_index: u16,
    pub kind: RequestKind,
    pub outcome: Outcome,
}

/// Returns the delay from `scheduled_time_ns` to `time_ns`, rounded up, and at least 1.
#[inline]
pub(crate) fn compute_delay_us(scheduled_time_ns: u64, time_ns: u64) -> u32 {
    time_ns.saturating_sub(scheduled_time_ns).div_ceil(1_000).clamp(1, u32::MAX.into()) as u32
}

/// The arrival of one feed message at a subscriber.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FeedArrival {
    /// From the start of the load.
    pub time_ns: u64,
    pub symbol_index: u32,
    /// Low 32 bits of the instrument sequence number.
    pub sequence: u32,
}

impl FeedArrival {
    /// The `time_ns` of an event for which the feed's encoding has no message.
    pub const NO_MESSAGE: u64 = u64::MAX;
}

/// Feed arrival times by symbol and sequence number.
pub(crate) struct FeedArrivals {
    /// For each symbol, its first sequence number and the arrival times from there on.
    symbols: Vec<(u32, Vec<u64>)>,
}

impl FeedArrivals {
    pub fn new(symbol_count: usize) -> Self {
        Self { symbols: vec![Default::default(); symbol_count] }
    }

    /// Adds the next arrival of a symbol. The history checker verifies that there is no gap.
    pub fn push(&mut self, arrival: FeedArrival) {
        let (first_sequence, times) = &mut self.symbols[arrival.symbol_index as usize];
        if times.is_empty() {
            *first_sequence = arrival.sequence;
        }
        times.push(arrival.time_ns);
    }

    /// Returns when the event that acknowledged `sample` reached a subscriber.
    pub fn find_time(&self, sample: &Sample) -> Option<u64> {
        let (first_sequence, times) = &self.symbols[sample.symbol_index as usize];
        times.get(sample.sequence.wrapping_sub(*first_sequence) as usize).copied()
    }
}
