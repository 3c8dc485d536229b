//! The recent rates of the node's traffic, without I/O.

use lotus_runtime::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Rates are measured over this time, or over [`WINDOW_DEADLINE_COUNT`] order deadlines. A queue
/// needs that long to matter.
const MIN_WINDOW: Duration = Duration::from_millis(120);
const WINDOW_DEADLINE_COUNT: u32 = 4;
/// A rate has risen if it exceeds the earlier one by this fraction of it.
const RISE_DIVISOR: u64 = 4;
/// A lower rate saturates no working link.
const MIN_SATURATING_RATE: u64 = 1 << 20;

/// The bytes per second that the node receives and sends.
type Rates = [u64; 2];

pub(super) struct TrafficHistory {
    window: Duration,
    /// The time and the totals of each tick in the last four windows, and of the tick before them.
    totals: VecDeque<(Time, [u64; 2])>,
    /// The rates from two to four windows before the links last began to have a queue.
    base_rates: Rates,
    /// The highest sum of those.
    proven_rate: u64,
    last_queue_time: Time,
}

impl TrafficHistory {
    pub fn new(order_deadline: Duration) -> Self {
        Self {
            window: MIN_WINDOW.max(order_deadline * WINDOW_DEADLINE_COUNT),
            totals: VecDeque::new(),
            base_rates: [0; 2],
            proven_rate: 0,
            last_queue_time: Time::ZERO,
        }
    }

    /// Must precede the queries of each tick. `total_lengths` counts all bytes so far.
    pub fn record_tick(&mut self, now: Time, total_lengths: [u64; 2], has_queue: bool) {
        self.totals.push_back((now, total_lengths));
        while self.totals.get(1).is_some_and(|&(time, _)| time + self.window * 4 <= now) {
            self.totals.pop_front();
        }
        if has_queue {
            self.last_queue_time = now;
        } else if now >= self.last_queue_time + self.window * 2 {
            self.base_rates = self.compute_rates(self.window * 4, self.window * 2);
            self.proven_rate = self.proven_rate.max(self.base_rates.iter().sum());
        }
    }

    /// Forgets what the links have carried, because the whole network may have become slower.
    pub fn forget_proven_rate(&mut self) {
        self.proven_rate = 0;
    }

    /// Returns whether the traffic could saturate working links. Those that carry far less than they
    /// once did, and no more than just before, have lost their bandwidth.
    pub fn is_heavy(&self) -> bool {
        let rates = self.compute_rates(self.window, Duration::ZERO);
        rates.iter().any(|&rate| rate > MIN_SATURATING_RATE)
            && rates.iter().sum::<u64>() > (self.proven_rate / 2).min(self.base_rates.iter().sum())
    }

    /// Returns whether a rate has risen, in the last window or in the last `duration`.
    pub fn has_risen(&self, duration: Duration) -> bool {
        [self.window, duration.min(self.window)].into_iter().any(|duration| {
            let mut rates =
                self.compute_rates(duration, Duration::ZERO).into_iter().zip(self.base_rates);
            rates.any(|(rate, base)| rate > MIN_SATURATING_RATE.max(base + base / RISE_DIVISOR))
        })
    }

    /// Returns the mean rates between the ticks that precede the last by `start_age` and `end_age`.
    fn compute_rates(&self, start_age: Duration, end_age: Duration) -> Rates {
        let &(now, _) = self.totals.back().expect("a tick was recorded");
        let [(start_time, start_totals), (end_time, end_totals)] =
            [start_age, end_age].map(|age| {
                let count = self.totals.partition_point(|&(time, _)| time + age <= now);
                self.totals[count.saturating_sub(1)]
            });
        let duration_us = (end_time - start_time).as_micros().max(1) as u64;
        [0, 1].map(|index| (end_totals[index] - start_totals[index]) * 1_000_000 / duration_us)
    }
}
