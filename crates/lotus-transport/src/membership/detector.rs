//! The timing rules of failure detection, without I/O.

use lotus_runtime::Time;
use std::time::Duration;

/// The adaptive timeout stays below this, unless its floor is higher, so that a failover still
/// finishes within a second.
const MAX_ADAPTIVE_TIMEOUT: Duration = Duration::from_millis(600);

/// The timing settings of failure detection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DetectorOptions {
    /// How often a node sends a heartbeat on a link that is not idle.
    pub heartbeat_interval: Duration,
    /// The floor of the adaptive timeout. It should be at least four heartbeat intervals.
    pub failure_timeout: Duration,
    /// The latency that leaders and gateways must keep. It scales the detection of late and slow nodes.
    pub order_deadline: Duration,
}

impl DetectorOptions {
    /// Returns how long a voter may be silent on a busy link, apart from the round trip.
    pub(crate) fn get_leader_timeout(&self) -> Duration {
        self.order_deadline
    }
}

impl Default for DetectorOptions {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(15),
            failure_timeout: Duration::from_millis(60),
            order_deadline: Duration::from_millis(5),
        }
    }
}

/// The smoothed round trip of a link and its mean deviation, as in RFC 6298.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RoundTrip {
    mean: Duration,
    deviation: Duration,
    pub latest_sample: Duration,
}

impl RoundTrip {
    /// Starts an estimate from its first `sample`.
    pub fn new(sample: Duration) -> Self {
        let sample = sample.min(MAX_ADAPTIVE_TIMEOUT);
        Self { mean: sample, deviation: sample / 2, latest_sample: sample }
    }

    /// Adds a measurement.
    pub fn record_sample(&mut self, sample: Duration) {
        let sample = sample.min(MAX_ADAPTIVE_TIMEOUT);
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(sample)) / 4;
        self.mean = (self.mean * 7 + sample) / 8;
        self.latest_sample = sample;
    }

    /// Returns the smoothed round trip.
    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    /// Returns a round trip that is rarely exceeded.
    pub fn get_upper_estimate(&self) -> Duration {
        self.mean + self.deviation * 4
    }

    /// Returns the silence after which a peer is overdue. Two intervals cover the longest gap
    /// between its frames.
    pub fn get_max_gap(&self, options: &DetectorOptions) -> Duration {
        options.heartbeat_interval * 2 + self.get_upper_estimate()
    }

    /// Returns how long a peer may be silent.
    pub fn get_timeout(&self, options: &DetectorOptions) -> Duration {
        self.get_max_gap(options).min(MAX_ADAPTIVE_TIMEOUT).max(options.failure_timeout)
    }

    /// Returns how long an idle peer may take to answer a probe. The silence that caused the probe
    /// has used two to three intervals of the timeout.
    pub fn get_probe_timeout(&self, options: &DetectorOptions) -> Duration {
        let remainder = options.failure_timeout.saturating_sub(options.heartbeat_interval * 5 / 2);
        remainder.max(self.get_max_gap(options) - options.heartbeat_interval)
    }
}

/// Counts the local node's consecutive ticks at which a peer was silent. A pause of any length adds
/// one tick, so repeated pauses neither prevent a suspicion nor cause one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SilentTicks {
    /// The link's last input as of the previous tick, or `None` if there was no link.
    last_input: Option<Time>,
    count: u32,
}

impl SilentTicks {
    pub fn record_tick(&mut self, is_silent: bool, last_input: Option<Time>) {
        let has_new_input = std::mem::replace(&mut self.last_input, last_input) != last_input;
        self.count = if is_silent && !has_new_input { self.count.saturating_add(1) } else { 0 };
    }

    /// Returns whether the counted ticks would span more than `timeout` without any pause.
    pub fn has_exceeded_timeout(&self, timeout: Duration, options: &DetectorOptions) -> bool {
        options.heartbeat_interval.saturating_mul(self.count.saturating_sub(1)) > timeout
    }
}

/// Notices when the local node did not run. Silence during that time says nothing about a peer,
/// and nor does a reset: peers reset their links to a paused node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PauseDetector {
    threshold: Duration,
    last_activity: Time,
    /// The start and the end of the last pause.
    pub last_pause: Option<(Time, Time)>,
}

impl PauseDetector {
    /// Creates a detector that expects activity at least once per heartbeat interval from `now`.
    pub fn new(options: &DetectorOptions, now: Time) -> Self {
        let threshold = (options.failure_timeout / 2).max(options.heartbeat_interval * 2);
        Self { threshold, last_activity: now, last_pause: None }
    }

    /// Records that the node runs at `now`, and returns the length of the pause that this ends.
    pub fn record_activity(&mut self, now: Time) -> Option<Duration> {
        let pause = self.measure_pause(now);
        self.last_activity = now;
        pause.inspect(|&gap| self.last_pause = Some((now - gap, now)))
    }

    /// Returns the length of the pause that an activity at `now` would end.
    pub fn measure_pause(&self, now: Time) -> Option<Duration> {
        Some(now - self.last_activity).filter(|&gap| gap > self.threshold)
    }

    /// Returns whether the node has run for `timeout` since its last pause.
    pub fn has_listened_for(&self, timeout: Duration, now: Time) -> bool {
        self.last_pause.is_none_or(|(_, resume)| now >= resume + timeout)
    }
}
