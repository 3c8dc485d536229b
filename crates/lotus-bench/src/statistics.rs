//! Counts and latency percentiles over offered requests.
//!
//! A request without the measured response stays in the population as infinitely slow.

use crate::sample::{FeedArrival, FeedArrivals, Outcome, Refusal, RequestKind, Sample};
use hdrhistogram::Histogram;
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// The timeline divides the load into this many intervals, however long it is.
const TIMELINE_LENGTH: usize = 200;
/// A request that has no answer after this time is missed.
const DEADLINE_US: u32 = 5_000;

/// Latencies in microseconds, to three significant digits and rounded up.
#[derive(Clone)]
struct Latencies {
    finite: Histogram<u64>,
    infinite_count: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { finite: Histogram::new(3).expect("3 digits are valid"), infinite_count: 0 }
    }
}

impl Latencies {
    fn record(&mut self, latency_us: Option<u32>) {
        match latency_us {
            Some(value) => self.finite.record(value.into()).expect("the histogram resizes"),
            None => self.infinite_count += 1,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.finite.add(&other.finite).expect("the histogram resizes");
        self.infinite_count += other.infinite_count;
    }

    /// Returns the nearest-rank percentile, or `None` if it is infinite or there are no values.
    fn compute_ms(&self, per_mille: u64) -> Option<f64> {
        let finite_count = self.finite.len();
        let rank = ((finite_count + self.infinite_count) * per_mille).div_ceil(1_000);
        let quantile = (rank as f64 - 0.5) / finite_count as f64;
        (1..=finite_count)
            .contains(&rank)
            .then(|| self.finite.value_at_quantile(quantile) as f64 / 1e3)
    }
}

/// Outcome counts and final latencies of one set of requests.
#[derive(Clone, Default)]
struct Population {
    latencies: Latencies,
    counts: Counts,
}

/// Numbers of requests. The four outcomes add up to `offered`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Counts {
    pub offered: u64,
    pub accepted: u64,
    pub rejected: u64,
    pub refused: u64,
    pub unanswered: u64,
    /// Refused, unanswered, or answered after [`DEADLINE_US`].
    pub missed: u64,
}

impl Counts {
    /// Returns `missed` as a percentage of `offered`.
    pub fn compute_missed_percent(&self) -> f64 {
        100.0 * self.missed as f64 / self.offered.max(1) as f64
    }
}

/// Counts and percentiles of one set of requests.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Summary {
    #[serde(flatten)]
    pub counts: Counts,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
}

/// The requests that were scheduled in one interval of the timeline.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct IntervalReport {
    pub start_seconds: f64,
    #[serde(flatten)]
    pub requests: Summary,
    /// Leaves out the refused and unanswered requests.
    pub answered_p99_ms: Option<f64>,
}

fn get_final_latency(sample: &Sample) -> Option<u32> {
    matches!(sample.outcome, Outcome::Accepted | Outcome::Rejected).then_some(sample.outcome_us)
}

impl Population {
    fn record(&mut self, sample: &Sample) {
        let latency_us = get_final_latency(sample);
        self.latencies.record(latency_us);
        self.counts.missed += u64::from(latency_us.is_none_or(|latency| latency > DEADLINE_US));
        self.counts.offered += 1;
        match sample.outcome {
            Outcome::Accepted => self.counts.accepted += 1,
            Outcome::Rejected => self.counts.rejected += 1,
            Outcome::Refused(_) => self.counts.refused += 1,
            Outcome::Unanswered => self.counts.unanswered += 1,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.counts.offered += other.counts.offered;
        self.counts.accepted += other.counts.accepted;
        self.counts.rejected += other.counts.rejected;
        self.counts.refused += other.counts.refused;
        self.counts.unanswered += other.counts.unanswered;
        self.counts.missed += other.counts.missed;
    }

    fn summarize(&self) -> Summary {
        Summary {
            counts: self.counts,
            p50_ms: self.latencies.compute_ms(500),
            p99_ms: self.latencies.compute_ms(990),
            p999_ms: self.latencies.compute_ms(999),
        }
    }
}

/// A subset of the requests with its own summary in the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Subset {
    /// The flooding firm.
    Flooder,
    /// Other firms, on every instrument.
    OtherFirms,
    /// Other firms, on the flooded instrument.
    OtherFirmsOnFloodedInstrument,
    /// The instruments that are not flooded.
    OtherInstruments,
    /// The partition of the heavy member, whose own requests are in no subset.
    HeavyPartition,
    /// The partitions without the heavy member.
    OtherPartitions,
    /// Partitions whose leader no fault targeted.
    UnfaultedPartitions,
    /// Requests that were not scheduled during an outage.
    OutsideOutages,
}

/// The facts of a run that classify its samples.
pub(crate) struct Classification<'a> {
    pub feed: &'a FeedArrivals,
    /// Whether there is a flood, which is aimed at the symbol with index 0.
    pub has_flood: bool,
    /// For each symbol, whether it is in the heavy member's partition. Empty without that member.
    pub heavy_symbols: Vec<bool>,
    /// For each symbol, whether a fault targeted its partition's leader. Empty without faults.
    pub faulted_symbols: Vec<bool>,
    /// Nanoseconds from the start of the load.
    pub outages: Vec<Range<u64>>,
}

/// The distributions that are reported only by percentile.
#[derive(Clone, Copy)]
enum Series {
    Cancel,
    Feed,
    AcceptedOrder,
    Response,
    Refusal,
    Lag,
}

/// Everything that is computed from samples. Each generator fills one, and they are merged.
#[derive(Clone)]
pub(crate) struct Statistics {
    seconds: Vec<Population>,
    timeline: Vec<Population>,
    timeline_interval_ns: u64,
    subsets: BTreeMap<Subset, Population>,
    gateways: BTreeMap<u16, Population>,
    refusal_counts: BTreeMap<Refusal, u64>,
    series: [Latencies; Series::Lag as usize + 1],
}

/// The part of the report that comes from samples.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct RequestReport {
    #[serde(flatten)]
    pub all: Summary,
    pub cancel_p99_ms: Option<f64>,
    pub feed_p99_ms: Option<f64>,
    pub accepted_p99_ms: Option<f64>,
    pub accepted_max_ms: Option<f64>,
    pub response_p99_ms: Option<f64>,
    pub refusal_p99_ms: Option<f64>,
    pub generator_lag_p99_ms: Option<f64>,
    pub generator_lag_max_ms: Option<f64>,
    pub refusals: BTreeMap<Refusal, u64>,
    pub subsets: BTreeMap<Subset, Summary>,
    pub gateways: BTreeMap<u16, Summary>,
}

impl Statistics {
    pub fn new(duration: Duration) -> Self {
        let duration_ns = duration.as_nanos() as u64;
        Self {
            seconds: vec![Population::default(); duration_ns.div_ceil(1_000_000_000) as usize],
            timeline: vec![Population::default(); TIMELINE_LENGTH],
            timeline_interval_ns: duration_ns.div_ceil(TIMELINE_LENGTH as u64),
            subsets: BTreeMap::new(),
            gateways: BTreeMap::new(),
            refusal_counts: BTreeMap::new(),
            series: Default::default(),
        }
    }

    pub fn record(&mut self, sample: &Sample, is_flooder: bool, classification: &Classification) {
        self.seconds[(sample.time_ns / 1_000_000_000) as usize].record(sample);
        self.timeline[(sample.time_ns / self.timeline_interval_ns) as usize].record(sample);
        self.gateways.entry(sample.gateway_index).or_default().record(sample);
        self.record_series(sample, classification.feed);
        let mut record_subset = |subset| self.subsets.entry(subset).or_default().record(sample);
        if is_flooder {
            record_subset(Subset::Flooder);
        } else if classification.has_flood {
            record_subset(Subset::OtherFirms);
            record_subset(match sample.symbol_index {
                0 => Subset::OtherFirmsOnFloodedInstrument,
                _ => Subset::OtherInstruments,
            });
        }
        if let Some(&is_heavy) = classification.heavy_symbols.get(sample.symbol_index as usize) {
            record_subset(if is_heavy { Subset::HeavyPartition } else { Subset::OtherPartitions });
        }
        if let Some(is_faulted) = classification.faulted_symbols.get(sample.symbol_index as usize) {
            if !is_faulted {
                record_subset(Subset::UnfaultedPartitions);
            }
            if !classification.outages.iter().any(|outage| outage.contains(&sample.time_ns)) {
                record_subset(Subset::OutsideOutages);
            }
        }
    }

    fn record_series(&mut self, sample: &Sample, feed: &FeedArrivals) {
        let mut record = |series: Series, value| self.series[series as usize].record(value);
        let response_us = Some(sample.response_us).filter(|&delay| delay > 0);
        record(Series::Lag, Some(sample.lag_us));
        record(Series::Response, response_us);
        if sample.kind == RequestKind::Cancel {
            record(Series::Cancel, get_final_latency(sample));
        }
        match sample.outcome {
            Outcome::Accepted => {
                let arrival_time = feed.find_time(sample);
                // An entry has no sequence number of its own.
                if arrival_time != Some(FeedArrival::NO_MESSAGE)
                    && sample.kind != RequestKind::Quote
                {
                    record(
                        Series::Feed,
                        arrival_time
                            .map(|time| crate::sample::compute_delay_us(sample.time_ns, time)),
                    );
                }
                if sample.kind == RequestKind::New {
                    record(Series::AcceptedOrder, Some(sample.outcome_us));
                }
            }
            // A rejection has no feed message.
            Outcome::Rejected => {}
            Outcome::Refused(refusal) => {
                record(Series::Feed, None);
                if refusal != Refusal::Disconnected {
                    record(Series::Refusal, Some(sample.outcome_us));
                }
                *self.refusal_counts.entry(refusal).or_default() += 1;
            }
            Outcome::Unanswered => record(Series::Feed, None),
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(sum, part)| sum.merge(part));
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(sum, part)| sum.merge(part));
        self.series.iter_mut().zip(&other.series).for_each(|(sum, part)| sum.merge(part));
        for (subset, part) in &other.subsets {
            self.subsets.entry(*subset).or_default().merge(part);
        }
        for (index, part) in &other.gateways {
            self.gateways.entry(*index).or_default().merge(part);
        }
        for (refusal, count) in &other.refusal_counts {
            *self.refusal_counts.entry(*refusal).or_default() += count;
        }
    }

    pub fn summarize_seconds(&self) -> impl Iterator<Item = Summary> {
        self.seconds.iter().map(Population::summarize)
    }

    pub fn summarize_timeline(&self) -> Vec<IntervalReport> {
        let summarize = |(population, index): (&Population, u64)| IntervalReport {
            start_seconds: (index * self.timeline_interval_ns) as f64 / 1e9,
            requests: population.summarize(),
            answered_p99_ms: Latencies { infinite_count: 0, ..population.latencies.clone() }
                .compute_ms(990),
        };
        self.timeline.iter().zip(0..).map(summarize).collect()
    }

    pub fn summarize(&self) -> RequestReport {
        let mut all = Population::default();
        self.seconds.iter().for_each(|second| all.merge(second));
        let compute =
            |series: Series, per_mille| self.series[series as usize].compute_ms(per_mille);
        RequestReport {
            all: all.summarize(),
            cancel_p99_ms: compute(Series::Cancel, 990),
            feed_p99_ms: compute(Series::Feed, 990),
            accepted_p99_ms: compute(Series::AcceptedOrder, 990),
            accepted_max_ms: compute(Series::AcceptedOrder, 1_000),
            response_p99_ms: compute(Series::Response, 990),
            refusal_p99_ms: compute(Series::Refusal, 990),
            generator_lag_p99_ms: compute(Series::Lag, 990),
            generator_lag_max_ms: compute(Series::Lag, 1_000),
            refusals: self.refusal_counts.clone(),
            subsets: self.subsets.iter().map(|(key, value)| (*key, value.summarize())).collect(),
            gateways: self.gateways.iter().map(|(key, value)| (*key, value.summarize())).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Summarizes 1,000 requests that take 1 to 1,000 µs. The first `refused_count` are refused.
    fn summarize_requests(refused_count: u32) -> RequestReport {
        let mut feed = FeedArrivals::new(1);
        for sequence in 1..=1_000 {
            let time_ns = u64::from(sequence + 500) * 1_000;
            feed.push(FeedArrival { time_ns, symbol_index: 0, sequence });
        }
        let classification = Classification {
            feed: &feed,
            has_flood: true,
            heavy_symbols: vec![],
            faulted_symbols: vec![],
            outages: vec![],
        };
        let mut parts = [Duration::from_secs(1); 2].map(Statistics::new);
        for index in 1..=1_000 {
            let is_refused = index <= refused_count;
            let outcome =
                if is_refused { Outcome::Refused(Refusal::Overloaded) } else { Outcome::Accepted };
            let (response_us, outcome_us, sequence) = (index, index, index);
            let sample = Sample { response_us, outcome_us, sequence, outcome, ..Sample::default() };
            parts[index as usize % 2].record(&sample, is_refused, &classification);
        }
        let [mut statistics, other] = parts;
        statistics.merge(&other);
        statistics.summarize()
    }

    #[test]
    fn computes_nearest_rank_percentiles() {
        let report = summarize_requests(0);
        let Summary { p50_ms, p99_ms, p999_ms, .. } = report.all;
        assert_eq!((p50_ms, p99_ms, p999_ms), (Some(0.5), Some(0.99), Some(0.999)));
        assert_eq!(report.feed_p99_ms, Some(1.49));
        assert_eq!(report.cancel_p99_ms, None);
    }

    #[test]
    fn percentile_is_null_exactly_when_it_falls_on_a_refusal() {
        let report = summarize_requests(10);
        assert_eq!((report.all.p99_ms, report.all.p999_ms), (Some(1.0), None));

        let report = summarize_requests(11);
        assert_eq!((report.all.p99_ms, report.feed_p99_ms), (None, None));
        assert_eq!((report.response_p99_ms, report.accepted_max_ms), (Some(0.99), Some(1.0)));
    }

    #[test]
    fn counts_late_refused_and_unanswered_requests_as_missed_at_their_gateway() {
        let feed = &FeedArrivals::new(1);
        let classification = Classification {
            feed,
            has_flood: false,
            heavy_symbols: vec![],
            faulted_symbols: vec![],
            outages: vec![],
        };
        let mut statistics = Statistics::new(Duration::from_secs(1));
        for (gateway_index, outcome, outcome_us) in [
            (0, Outcome::Accepted, 5_000),
            (0, Outcome::Rejected, 5_000),
            (9, Outcome::Accepted, 5_001),
            (9, Outcome::Refused(Refusal::Overloaded), 1),
            (9, Outcome::Unanswered, 0),
        ] {
            let sample = Sample { gateway_index, outcome, outcome_us, ..Sample::default() };
            statistics.record(&sample, false, &classification);
        }

        let report = statistics.summarize();
        let second = statistics.summarize_seconds().next().unwrap();
        let summaries = [&report.all, &second, &report.gateways[&0], &report.gateways[&9]];
        assert_eq!(summaries.map(|summary| summary.counts.missed), [3, 3, 0, 3]);
    }

    #[test]
    fn separates_the_flooder_from_other_firms() {
        let report = summarize_requests(400);
        let expected = Counts {
            offered: 1_000,
            accepted: 600,
            refused: 400,
            missed: 400,
            ..Counts::default()
        };
        assert_eq!(report.all.counts, expected);
        assert_eq!(report.subsets[&Subset::Flooder].counts.refused, 400);
        assert_eq!(report.subsets[&Subset::OtherFirms].counts.refused, 0);
    }
}
