//! Tracks the outages in which this node missed leases, or members could not log in.

use lotus_frames::Milliseconds;

/// A longer time between two activations is an outage.
const STALL_THRESHOLD_MS: Milliseconds = 100;
/// After a shorter outage, the gateways' repetitions supply whatever was missed.
pub(super) const LONG_OUTAGE_MS: Milliseconds = 1000;

pub(super) struct Availability {
    /// This node has every lease that has started since then.
    pub complete_since: Milliseconds,
    /// Gives clients and gateways the time to return that the last outage took from them.
    earliest_cancel_time: Milliseconds,
    last_available_time: Milliseconds,
}

impl Availability {
    /// The time before a start counts as a long outage.
    pub fn new(now: Milliseconds) -> Self {
        Self {
            complete_since: now,
            earliest_cancel_time: now + LONG_OUTAGE_MS,
            last_available_time: now - LONG_OUTAGE_MS,
        }
    }

    /// Returns whether a long outage has lasted until `now`.
    pub fn record_sample(&mut self, now: Milliseconds, is_available: bool) -> bool {
        let outage = now - self.last_available_time;
        if !is_available || outage > STALL_THRESHOLD_MS {
            let end = now + outage.min(LONG_OUTAGE_MS);
            self.earliest_cancel_time = self.earliest_cancel_time.max(end);
        }
        if outage >= LONG_OUTAGE_MS {
            self.complete_since = now;
        }
        if is_available {
            self.last_available_time = now;
        }
        outage >= LONG_OUTAGE_MS
    }

    pub fn can_cancel(&self, now: Milliseconds) -> bool {
        now > self.earliest_cancel_time
    }
}
