//! Notices channels that no node serves, which would otherwise look like quiet ones.

use crate::output::print_diagnostic;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The longest wait between two checks of the channels.
pub const POLL_TIMEOUT: Duration = Duration::from_millis(50);

struct Outage {
    start_time: Duration,
    /// Whether the channel has never had a stream.
    is_initial: bool,
    is_reported: bool,
}

/// Its clock runs only while the command waits for the venue, and not while its output blocks.
pub struct ChannelMonitor {
    timeout: Duration,
    time: Duration,
    outages: BTreeMap<PartitionId, Outage>,
}

impl ChannelMonitor {
    /// Starts with none of `channels` served.
    pub fn new(channels: impl IntoIterator<Item = PartitionId>, timeout: Duration) -> Self {
        let time = Duration::ZERO;
        let create_outage =
            |channel| (channel, Outage { start_time: time, is_initial: true, is_reported: false });
        Self { timeout, time, outages: channels.into_iter().map(create_outage).collect() }
    }

    /// Runs `wait` with its timeout, and advances the clock by its duration.
    pub fn measure_wait<T>(&mut self, wait: impl FnOnce(Duration) -> T) -> T {
        let start_time = Instant::now();
        let result = wait(POLL_TIMEOUT);
        // Any more time is a pause of this process.
        self.time += start_time.elapsed().min(2 * POLL_TIMEOUT);
        result
    }

    pub fn record_stream(&mut self, channel: PartitionId) {
        self.outages.remove(&channel);
    }

    /// Records that `channel` has no stream now, and warns once if it has lost one for too long.
    pub fn record_outage(&mut self, channel: PartitionId) {
        let Self { timeout, time, .. } = *self;
        let outage = Outage { start_time: time, is_initial: false, is_reported: false };
        let outage = self.outages.entry(channel).or_insert(outage);
        if !outage.is_initial && !outage.is_reported && time - outage.start_time > timeout {
            outage.is_reported = true;
            print_diagnostic(format_args!(
                "warning: no node has served channel {channel} for {timeout:.1?}"
            ));
        }
    }

    /// Returns whether a channel has had no first stream within the timeout.
    pub fn has_timed_out(&self) -> bool {
        self.time > self.timeout && self.outages.values().any(|outage| outage.is_initial)
    }

    /// Describes a channel whose messages the output lacks if the command ends now.
    pub fn describe_outage(&self) -> Option<String> {
        let mut outages = self.outages.iter();
        let (channel, outage) = outages.find(|(_, entry)| entry.is_initial || entry.is_reported)?;
        let duration = self.time - outage.start_time;
        Some(format!("no node served channel {channel} within {duration:.1?}"))
    }
}
