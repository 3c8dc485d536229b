//! Finds the orders that a leader could not apply in time, because its thread is saturated.
//!
//! Such an order is refused at once. Waiting in a mailbox would cost the thread as much as applying
//! it, and so prolong the backlog (`journal/admission-credit.md`).

use lotus_runtime::Time;
use lotus_types::FirmId;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The share of the order deadline that an order may wait for earlier commands. Its hops take the rest.
const WAIT_PERCENT: u64 = 70;
/// About one turn applies this many commands, so fewer are no backlog.
const MIN_CAPACITY: u64 = 1024;
/// The firms' shares are taken from at most this many orders.
const SAMPLE_LENGTH: u32 = 4096;
/// A firm with fewer orders in the sample is not refused.
const MIN_FIRM_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Saturation {
    /// While committed entries wait: a recent time, and the commands that were applied since.
    sample: Option<(Time, u64)>,
    capacity: Option<u32>,
    /// The orders that have found the leader saturated.
    order_count: u32,
    counts_by_firm: FxHashMap<FirmId, u32>,
}

impl Saturation {
    /// Records a slice that has finished `command_count` commands, and whether committed ones remain.
    #[inline]
    pub fn record_slice(
        &mut self,
        command_count: u32,
        is_behind: bool,
        now: Time,
        deadline: Duration,
    ) {
        let (Some((start_time, count)), true) = (&mut self.sample, is_behind) else {
            (self.sample, self.capacity) = (is_behind.then_some((now, 0)), None);
            return;
        };
        *count += u64::from(command_count);
        let duration = now - *start_time;
        if duration > deadline / 4 {
            let wait_ns = deadline.as_nanos() as u64 / 100 * WAIT_PERCENT;
            let capacity = count.saturating_mul(wait_ns) / duration.as_nanos() as u64;
            self.capacity = capacity.max(MIN_CAPACITY).try_into().ok();
        }
        if duration > deadline * 2 {
            (*start_time, *count) = (now - duration / 2, *count / 2);
        }
    }

    /// Returns how many unapplied commands an order may follow.
    #[inline(always)]
    pub fn get_capacity(&self) -> u32 {
        self.capacity.unwrap_or(u32::MAX)
    }

    /// Records an order beyond the capacity. Returns whether `firm` has at least half of an equal
    /// share of those.
    pub fn should_refuse(&mut self, firm: FirmId) -> bool {
        if self.order_count == SAMPLE_LENGTH {
            self.order_count = 0;
            self.counts_by_firm.clear();
        }
        self.order_count += 1;
        let count = *self.counts_by_firm.entry(firm).and_modify(|count| *count += 1).or_insert(1);
        count >= MIN_FIRM_COUNT && 2 * count * self.counts_by_firm.len() as u32 >= self.order_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_backlog_to_what_is_applied_in_time_only_while_one_lasts() {
        let (mut saturation, deadline) = (Saturation::default(), Duration::from_millis(5));
        let mut now = Time::ZERO;

        let actual = [(1, 500, true), (40, 1000, true), (40, 1, true), (1, 1, false)].map(
            |(slice_count, command_count, is_behind)| {
                for _ in 0..slice_count {
                    now += Duration::from_millis(1);
                    saturation.record_slice(command_count, is_behind, now, deadline);
                }
                saturation.get_capacity()
            },
        );

        assert!(actual[1].abs_diff(3500) < 10, "{actual:?}");
        assert_eq!([actual[0], actual[2], actual[3]], [u32::MAX, 1024, u32::MAX]);
    }

    #[test]
    fn refuses_only_the_firms_that_cause_the_load() {
        let (mut saturation, mut counts) = (Saturation::default(), [0; 3]);

        for firm in [[0, 1]; 10].concat().into_iter().chain([2]).cycle().take(21_000) {
            counts[firm] += u32::from(saturation.should_refuse(FirmId(firm as u32)));
        }

        assert!(counts[0].min(counts[1]) > 9900 && counts[2] == 0, "{counts:?}");
    }
}
