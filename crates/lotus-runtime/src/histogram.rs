//! Latency histograms with fixed log-linear buckets: four per power of two, from 1 µs to 16.8 s.

use std::cell::Cell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use crate::Time;

const SUB_BUCKET_BITS: u32 = 2;
const SUB_BUCKET_COUNT: u64 = 1 << SUB_BUCKET_BITS;
/// The last bucket has every duration from this one on.
const OVERFLOW_US: u64 = 1 << 24;
const BUCKET_COUNT: usize = compute_bucket_index(OVERFLOW_US) + 1;

#[inline]
const fn compute_bucket_index(duration_us: u64) -> usize {
    let shift = (duration_us | SUB_BUCKET_COUNT).ilog2() - SUB_BUCKET_BITS;
    (shift as u64 * SUB_BUCKET_COUNT + (duration_us >> shift)) as usize
}

fn compute_lower_bound_us(index: usize) -> u64 {
    let shift = (index as u64 / SUB_BUCKET_COUNT).saturating_sub(1);
    (index as u64 - shift * SUB_BUCKET_COUNT) << shift
}

struct Buckets {
    sum_ns: Cell<u128>,
    counts: [Cell<u64>; BUCKET_COUNT],
}

/// A handle to a histogram. Recording takes no lock, atomic operation or allocation.
#[derive(Clone)]
pub struct Histogram(Rc<Buckets>);

impl Default for Histogram {
    fn default() -> Self {
        Self(Rc::new(Buckets { sum_ns: Cell::new(0), counts: [const { Cell::new(0) }; _] }))
    }
}

impl Histogram {
    /// Records the duration from `start` to `end`, or zero if `start` is later.
    #[inline]
    pub fn record_interval(&self, start: Time, end: Time) {
        let duration_ns = end.0.saturating_sub(start.0);
        let index = compute_bucket_index((duration_ns / 1000).min(OVERFLOW_US));
        self.0.counts[index].update(|count| count.wrapping_add(1));
        self.0.sum_ns.update(|sum| sum.wrapping_add(duration_ns.into()));
    }

    /// Copies the counts.
    pub fn take_snapshot(&self) -> HistogramSnapshot {
        HistogramSnapshot {
            sum_seconds: self.0.sum_ns.get() as f64 / 1e9,
            counts: self.0.counts.iter().map(Cell::get).collect(),
        }
    }
}

/// The counts of a [`Histogram`] at one time, or their growth over an interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistogramSnapshot {
    /// The sum of all durations.
    pub sum_seconds: f64,
    counts: Vec<u64>,
}

impl HistogramSnapshot {
    /// Returns the number of durations.
    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Returns each bucket's upper bound in seconds, and its count. The last bound is infinite.
    pub fn iterate_buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        let bounds = (1..BUCKET_COUNT).map(|index| compute_lower_bound_us(index) as f64 / 1e6);
        bounds.chain([f64::INFINITY]).zip(self.counts.iter().copied())
    }

    /// Adds what one histogram recorded between its snapshots `earlier` and `later`.
    pub fn add_difference(&mut self, earlier: &Self, later: &Self) {
        self.counts.resize(BUCKET_COUNT, 0);
        self.sum_seconds += later.sum_seconds - earlier.sum_seconds;
        for (index, (total, count)) in self.counts.iter_mut().zip(&later.counts).enumerate() {
            *total += count.saturating_sub(earlier.counts.get(index).copied().unwrap_or(0));
        }
    }

    /// Estimates `quantile`, from 0 to 1, by interpolation in its bucket. `None` if it is empty.
    pub fn estimate_quantile_us(&self, quantile: f64) -> Option<f64> {
        let (rank, mut lower_count) = (quantile * self.get_count() as f64, 0);
        for (index, &count) in self.counts.iter().enumerate().take(BUCKET_COUNT) {
            if count > 0 && (lower_count + count) as f64 >= rank {
                let [lower, upper] = [index, index + 1].map(compute_lower_bound_us);
                let fraction = (rank - lower_count as f64) / count as f64;
                return Some(lower as f64 + (upper - lower) as f64 * fraction);
            }
            lower_count += count;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn puts_each_duration_between_the_bounds_of_its_bucket() {
        let edges = (3..=24).flat_map(|bit| [(1 << bit) - 1, 1 << bit]);
        for duration_us in (0..5000).chain(edges) {
            let index = compute_bucket_index(duration_us);
            let bounds = compute_lower_bound_us(index)..compute_lower_bound_us(index + 1);
            assert!(bounds.contains(&duration_us), "{duration_us} is outside {bounds:?}");
        }
    }

    #[test]
    fn counts_negative_and_huge_intervals_in_the_outer_buckets() {
        let histogram = Histogram::default();
        histogram.record_interval(Time(5), Time(1));
        histogram.record_interval(Time::ZERO, Time::MAX);

        let snapshot = histogram.take_snapshot();
        let buckets: Vec<_> = snapshot.iterate_buckets().filter(|bucket| bucket.1 > 0).collect();
        assert_eq!(buckets, [(1e-6, 1), (f64::INFINITY, 1)]);
    }

    #[test]
    fn estimates_the_quantiles_of_an_interval() {
        let histogram = Histogram::default();
        (0..5000).for_each(|_| histogram.record_interval(Time::ZERO, Time(1_000_000_000)));
        let earlier = histogram.take_snapshot();
        (0..1024).for_each(|step| histogram.record_interval(Time::ZERO, Time(step * 1000)));
        let mut interval = HistogramSnapshot::default();
        assert_eq!(interval.estimate_quantile_us(0.5), None);

        interval.add_difference(&earlier, &histogram.take_snapshot());

        let estimate = |quantile| interval.estimate_quantile_us(quantile).unwrap().round();
        assert_eq!([0.5, 0.99].map(estimate), [512.0, 1014.0]);
    }
}
