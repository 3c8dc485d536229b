//! The longest activations of the last minute.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;

/// How long a node remembers its longest activations.
pub const ACTIVATION_HISTORY: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_millis(250);

/// The cost of one run of a process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation<Name = String> {
    /// The name of the process.
    pub process: Name,
    /// The reductions that it charged.
    pub reduction_count: u64,
    /// The elapsed time, which includes any time that the thread was preempted.
    pub duration_us: u64,
}

/// The cost of one turn of the scheduler.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TurnLength {
    /// When it ended.
    pub end_time: Time,
    /// The elapsed time, which includes any time that the thread was preempted.
    pub duration: Duration,
    /// The reductions that its activations charged.
    pub reduction_count: u64,
}

impl TurnLength {
    /// Returns the longer of the two, unless this one precedes `next` by over an [`INTERVAL`].
    #[inline]
    pub(crate) fn select_recent_maximum(self, next: Self) -> Self {
        let is_replaced = next.duration > self.duration || next.end_time > self.end_time + INTERVAL;
        if is_replaced { next } else { self }
    }
}

/// The longest of a set of activations, by each measure.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongestActivations<Name = String> {
    /// The one with the highest `reduction_count`.
    pub by_reductions: Activation<Name>,
    /// The one with the highest `duration_us`.
    pub by_duration: Activation<Name>,
}

impl LongestActivations {
    /// Adds the set that `other` describes.
    pub fn merge(&mut self, other: &LongestActivations<impl ToString>) {
        for activation in [&other.by_reductions, &other.by_duration] {
            let Activation { process, reduction_count, duration_us } = activation;
            self.record(|| process.to_string(), *reduction_count, *duration_us);
        }
    }
}

impl<Name> LongestActivations<Name> {
    #[inline]
    pub(crate) fn record(
        &mut self,
        get_name: impl Fn() -> Name,
        reduction_count: u64,
        duration_us: u64,
    ) {
        if reduction_count > self.by_reductions.reduction_count {
            self.by_reductions = Activation { process: get_name(), reduction_count, duration_us };
        }
        if duration_us > self.by_duration.duration_us {
            self.by_duration = Activation { process: get_name(), reduction_count, duration_us };
        }
    }
}

/// The longest activations of each [`INTERVAL`], by its start time.
#[derive(Default)]
pub(crate) struct ActivationHistory(VecDeque<(Time, LongestActivations<Rc<str>>)>);

impl ActivationHistory {
    /// Returns the interval for a turn that starts at `now`, and discards those that have expired.
    #[inline]
    pub fn open_interval(&mut self, now: Time) -> &mut LongestActivations<Rc<str>> {
        if self.0.back().is_none_or(|(start, _)| now >= *start + INTERVAL) {
            while self.0.pop_front_if(|(start, _)| now - *start > ACTIVATION_HISTORY).is_some() {}
            self.0.push_back((now, LongestActivations::default()));
        }
        &mut self.0.back_mut().expect("an interval is open").1
    }

    /// Returns the process name and the highest reduction count of the newest interval.
    pub fn get_latest_maximum(&self) -> (&str, u64) {
        let activation = self.0.back().map(|(_, interval)| &interval.by_reductions);
        activation.map_or(("", 0), |activation| (&activation.process, activation.reduction_count))
    }

    /// Merges the intervals that started at most `window` before `now`.
    pub fn find_longest(&self, now: Time, window: Duration) -> LongestActivations {
        let mut longest = LongestActivations::default();
        for (_, interval) in self.0.iter().rev().take_while(|(start, _)| now - *start <= window) {
            longest.merge(interval);
        }
        longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_longest_activations_of_a_window_by_each_measure() {
        let mut history = ActivationHistory::default();
        let get_time = |seconds| Time::ZERO + Duration::from_secs(seconds);
        for (seconds, name, reduction_count, duration_us) in
            [(1, "expired", 99, 99), (50, "busy", 9, 1), (50, "slow", 1, 9), (70, "recent", 2, 2)]
        {
            let interval = history.open_interval(get_time(seconds));
            interval.record(|| name.into(), reduction_count, duration_us);
        }
        let find_names = |seconds| {
            let longest = history.find_longest(get_time(71), Duration::from_secs(seconds));
            [longest.by_reductions.process, longest.by_duration.process]
        };

        assert_eq!(find_names(5), ["recent", "recent"]);
        assert_eq!(find_names(100), ["busy", "slow"]);
    }
}
