//! A leader's estimate of its commit latency, by which the limits of a standby's lag scale.

use std::time::Duration;

use lotus_runtime::Time;

use super::environment::Environment;
use crate::log::Log;

#[derive(Default)]
pub(super) struct CommitTimer {
    /// An uncommitted index, and when its timing started.
    marker: Option<(u64, Time)>,
    latency: Duration,
}

impl CommitTimer {
    /// Returns a moving average of the time from an append to its commit.
    pub fn get_latency(&self) -> Duration {
        self.latency
    }

    /// Must be called at each flush of a leader.
    #[inline]
    pub fn measure_latency(&mut self, env: &Environment, log: &Log) {
        let (commit, last_index) = (log.hard_state.commit, log.get_last_index());
        if let Some((_, start)) = self.marker.take_if(|(index, _)| *index <= commit) {
            // One stall must not raise the limits for long.
            let sample = (env.now - start).min(self.latency * 2 + env.options.handover_timeout);
            self.latency = (self.latency * 3 + sample) / 4;
        }
        if last_index > commit {
            self.marker.get_or_insert((last_index, env.now));
        }
    }
}
