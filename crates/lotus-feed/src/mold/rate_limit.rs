//! Limits the re-requests that a node answers, for each source address and in total.

use lotus_runtime::Time;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// An idle source may use this much of its rate at once.
const BURST: Duration = Duration::from_millis(100);
/// All sources together get this many times the rate of one.
const TOTAL_RATE_FACTOR: u32 = 4;

/// Token buckets, each stored as the time at which it is full again.
pub(super) struct RateLimit {
    interval: Duration,
    /// Only admitted requests add entries, so the total rate bounds their number.
    sources: BTreeMap<IpAddr, Time>,
    total: Time,
    next_cleanup_time: Time,
}

impl RateLimit {
    pub fn new(count_per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / count_per_second.max(1);
        let (sources, total, next_cleanup_time) = Default::default();
        Self { interval, sources, total, next_cleanup_time }
    }

    pub fn admit_request(&mut self, source: IpAddr, now: Time) -> bool {
        if now >= self.next_cleanup_time {
            self.next_cleanup_time = now + BURST;
            self.sources.retain(|_, full_time| *full_time > now);
        }
        let full_time = self.sources.get(&source).map_or(now, |&time| now.max(time));
        if full_time.max(self.total) >= now + BURST {
            return false;
        }
        self.sources.insert(source, full_time + self.interval);
        self.total = self.total.max(now) + self.interval / TOTAL_RATE_FACTOR;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_each_source_and_their_total() {
        let mut limit = RateLimit::new(1000);
        let mut count_admitted = |host, time| {
            let source = IpAddr::from([127, 0, 0, host]);
            (0..1000).filter(|_| limit.admit_request(source, Time(time))).count()
        };
        assert_eq!([1, 2, 3, 4, 5].map(|host| count_admitted(host, 0)), [100, 100, 100, 100, 0]);
        assert_eq!([1, 5].map(|host| count_admitted(host, 10_000_000)), [10, 30]);
    }
}
