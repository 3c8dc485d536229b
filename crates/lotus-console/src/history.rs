//! Turns successive samples of the nodes into the cluster's rates, quantiles and timeline.

use lotus_admin::{NodeSample, SampleCursor};
use lotus_partition::MarketStatus;
use lotus_runtime::{HistogramSnapshot, TimelineEvent};
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};

/// Slightly more than the two minutes that the charts show.
const MAX_POINT_COUNT: usize = 122;
const MAX_EVENT_COUNT: usize = 400;

/// The whole cluster during one polling interval.
#[derive(Default, Serialize)]
pub(crate) struct Point {
    time_ms: u64,
    /// Events per second, by counter family and label value. Zeros are omitted.
    rates: BTreeMap<String, BTreeMap<String, f64>>,
    /// The p50 and p99 of each stage that ran.
    stages_us: BTreeMap<String, [u64; 2]>,
}

#[derive(Serialize)]
pub(crate) struct NodeEvent {
    node: u16,
    #[serde(flatten)]
    event: TimelineEvent,
}

#[derive(Default)]
pub(crate) struct History {
    last_samples: BTreeMap<u16, NodeSample>,
    pub points: VecDeque<Point>,
    /// Oldest first, by the clocks of their nodes.
    pub events: Vec<NodeEvent>,
    /// The newest known status of each partition.
    pub markets: BTreeMap<u16, MarketStatus>,
    /// By node, in the last interval.
    pub request_rates: BTreeMap<u16, f64>,
}

impl History {
    pub fn get_cursor(&self, node: u16) -> SampleCursor {
        self.last_samples.get(&node).map(|sample| sample.cursor).unwrap_or_default()
    }

    /// Adds one point. The first sample after a node's start only serves as its baseline.
    pub fn add_samples(&mut self, time_ms: u64, samples: Vec<(u16, NodeSample)>) {
        let mut point = Point { time_ms, ..Point::default() };
        let mut stages = BTreeMap::<String, HistogramSnapshot>::new();
        let mut markets = Vec::new();
        self.request_rates.clear();
        for (node, mut sample) in samples {
            self.events.extend(sample.events.drain(..).map(|event| NodeEvent { node, event }));
            markets.append(&mut sample.markets);
            let Some(earlier) = self.last_samples.insert(node, sample) else { continue };
            let later = &self.last_samples[&node];
            if earlier.cursor.start_id != later.cursor.start_id || earlier.time >= later.time {
                continue;
            }
            let request_rate = self.request_rates.entry(node).or_default();
            for (family, label_value, rate) in iterate_rates(&earlier, later) {
                let rates = point.rates.entry(family.into()).or_default();
                *rates.entry(label_value.into()).or_default() += rate;
                *request_rate += if family == "requests" { rate } else { 0.0 };
            }
            for (name, histogram) in &later.stages {
                let Some(baseline) = earlier.stages.get(name) else { continue };
                stages.entry(name.clone()).or_default().add_difference(baseline, histogram);
            }
        }
        // A deposed leader can answer beside its successor. Across rounds the indexes are not
        // comparable, because a restore or a forced recovery lowers them.
        markets.sort_by_key(|market| market.applied_index);
        self.markets.extend(markets.into_iter().map(|market| (market.partition.0, market)));
        point.stages_us.extend(stages.into_iter().filter_map(|(name, histogram)| {
            let estimate = |quantile| Some(histogram.estimate_quantile_us(quantile)?.ceil() as u64);
            Some((name, [estimate(0.5)?, estimate(0.99)?]))
        }));
        // Without any node's data the rates are unknown, not zero.
        if !self.request_rates.is_empty() {
            self.points.push_back(point);
        }
        self.points.drain(..self.points.len().saturating_sub(MAX_POINT_COUNT));
        self.events.sort_by_key(|entry| entry.event.time_ms);
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENT_COUNT));
    }
}

/// Returns the family, label value and rate of each counter that has grown.
fn iterate_rates<'a>(
    earlier: &'a NodeSample,
    later: &'a NodeSample,
) -> impl Iterator<Item = (&'a str, &'a str, f64)> {
    let seconds = (later.time - earlier.time).as_secs_f64();
    later.counters.iter().flat_map(move |(family, counts)| {
        counts.iter().filter_map(move |(label_value, count)| {
            let baseline = earlier.counters.get(family).and_then(|counts| counts.get(label_value));
            let growth = count.saturating_sub(baseline.copied().unwrap_or(0));
            (growth > 0).then(|| (family.as_str(), label_value.as_str(), growth as f64 / seconds))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_runtime::Time;

    fn create_sample(start_id: u64, seconds: u64, request_count: u64) -> NodeSample {
        NodeSample {
            cursor: SampleCursor { start_id, event_number: 0 },
            time: Time(seconds * 1_000_000_000),
            counters: [("requests".into(), [("order".into(), request_count)].into())].into(),
            stages: BTreeMap::new(),
            events: Vec::new(),
            markets: Vec::new(),
        }
    }

    #[test]
    fn shows_the_newest_market_of_a_round_even_if_an_earlier_round_had_a_higher_index() {
        let create_answer = |node, applied_index: u64| {
            let market = serde_json::json!({
                "partition": 0, "applied_index": applied_index, "phase": lotus_types::TradingPhase::Closed,
                "day_number": 1, "is_ending_day": false, "has_day_opened": false,
                "listed_instrument_count": 0, "pending_instrument_count": 0,
                "unhalted_instrument_count": 0, "cut_count": 0, "interruptions": [],
                "is_venue_halted": false,
            });
            let markets = vec![serde_json::from_value(market).unwrap()];
            (node, NodeSample { markets, ..create_sample(1, 0, 0) })
        };
        let mut history = History::default();

        history.add_samples(0, vec![create_answer(0, 900), create_answer(1, 800)]);
        assert_eq!(history.markets[&0].applied_index, 900);
        history.add_samples(1, vec![create_answer(1, 100)]);
        assert_eq!(history.markets[&0].applied_index, 100);
    }

    #[test]
    fn computes_rates_across_a_missed_sample_and_a_restart() {
        let mut history = History::default();
        history.add_samples(0, vec![(0, create_sample(1, 0, 500)), (1, create_sample(1, 0, 0))]);
        history.add_samples(1, vec![(0, create_sample(1, 1, 600))]);
        history.add_samples(2, vec![(0, create_sample(1, 2, 700)), (1, create_sample(1, 2, 40))]);
        history.add_samples(3, vec![(0, create_sample(2, 3, 900)), (1, create_sample(1, 3, 45))]);

        let rates = history.points.iter().map(|point| point.rates["requests"]["order"]);
        assert_eq!(rates.collect::<Vec<_>>(), [100.0, 120.0, 5.0]);
    }
}
