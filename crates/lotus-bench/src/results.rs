//! Reads the workers' results into the report and the recordings for the history check.

use crate::{
    BenchReport, Interrupt,
    load::{LoadOutcome, Workers},
    map_concurrently,
    report::{FaultReport, SecondReport},
    sample::FeedArrivals,
    statistics::{Classification, Statistics},
    worker::{Notice, WorkerProcess, WorkerSummary, decode_measurements},
};
use anyhow::Result;
use lotus_check::PartitionRecording;
use lotus_types::Symbol;
use std::{sync::Mutex, time::Duration};

/// The recordings of all workers, by partition.
struct Collector<'a> {
    recordings: Vec<Mutex<Vec<u8>>>,
    interrupt: &'a Interrupt,
}

impl Collector<'_> {
    /// Reads a worker's results to the end, passing its measurements to `consume`.
    fn read_worker(
        &self,
        mut worker: WorkerProcess,
        mut consume: impl FnMut(Notice),
    ) -> Result<WorkerSummary> {
        // A worker's events depend on its earlier ones, so they must stay together.
        let mut chunks = Vec::new();
        loop {
            self.interrupt.check()?;
            match worker.receive()? {
                Notice::Recording(partition, bytes) => chunks.push((partition, bytes)),
                Notice::Summary(summary) => {
                    chunks.sort_by_key(|chunk| chunk.0);
                    for chunks in chunks.chunk_by(|first, second| first.0 == second.0) {
                        let recording = &self.recordings[usize::from(chunks[0].0.0)];
                        let mut recording = recording.lock().expect("no reader panics");
                        chunks.iter().for_each(|chunk| recording.extend_from_slice(&chunk.1));
                    }
                    return Ok(summary);
                }
                notice => consume(notice),
            }
        }
    }
}

fn convert_to_ms(duration_ns: u64) -> f64 {
    (duration_ns / 1_000) as f64 / 1e3
}

fn convert_to_mb(byte_count: u64) -> f64 {
    (byte_count / 100_000) as f64 / 10.0
}

/// Returns the report without the history check's part, and each partition's recording.
pub(crate) fn collect_results(
    workers: Workers,
    outcome: &LoadOutcome,
    symbols: &[Symbol],
    partition_count: u16,
    duration: Duration,
    interrupt: &Interrupt,
) -> Result<(BenchReport, Vec<PartitionRecording>)> {
    let collector = Collector {
        recordings: (0..partition_count).map(|_| Mutex::default()).collect(),
        interrupt,
    };
    let mut summary = WorkerSummary::default();
    // Samples are classified by the feed's arrival times and the outages, so those come first.
    let feed = Mutex::new(FeedArrivals::new(symbols.len()));
    let read_observer = |worker| {
        collector.read_worker(worker, |notice| {
            if let Notice::FeedArrivals(arrivals) = notice {
                let mut feed = feed.lock().expect("no reader panics");
                decode_measurements(&arrivals).for_each(|arrival| feed.push(arrival));
            }
        })
    };
    for result in
        map_concurrently(workers.subscribers.into_iter().chain(workers.auxiliaries), read_observer)
    {
        summary.merge(result?);
    }
    let outages: Vec<_> = (outcome.faults.iter().zip(&summary.recovery_times))
        .map(|(fault, time)| {
            (fault.time.as_nanos() as u64, time.map(|time| time - outcome.start_time))
        })
        .collect();
    let is_faulted = |symbol: &Symbol| {
        let partition = symbol.get_partition(partition_count);
        outcome.faults.iter().any(|fault| fault.partitions.contains(&partition))
    };
    let is_heavy = |symbol: &Symbol| {
        symbol.get_partition(partition_count) == symbols[0].get_partition(partition_count)
    };
    let classification = Classification {
        feed: &feed.into_inner().expect("no reader panics"),
        has_flood: workers.generators.iter().any(|worker| worker.is_flooder),
        heavy_symbols: symbols
            .iter()
            .filter(|_| summary.heavy_member.is_some())
            .map(is_heavy)
            .collect(),
        faulted_symbols: symbols.iter().filter(|_| !outages.is_empty()).map(is_faulted).collect(),
        outages: outages.iter().map(|&(start, end)| start..end.unwrap_or(u64::MAX)).collect(),
    };

    let read_generator = |worker: WorkerProcess| {
        let (mut statistics, is_flooder) = (Statistics::new(duration), worker.is_flooder);
        let summary = collector.read_worker(worker, |notice| {
            if let Notice::Samples(samples) = notice {
                decode_measurements(&samples)
                    .for_each(|sample| statistics.record(&sample, is_flooder, &classification));
            }
        });
        summary.map(|summary| (summary, statistics))
    };
    let mut statistics = Statistics::new(duration);
    for result in map_concurrently(workers.generators, read_generator) {
        let (worker_summary, worker_statistics) = result?;
        summary.merge(worker_summary);
        statistics.merge(&worker_statistics);
    }

    let faults: Vec<_> = (outcome.faults.iter().zip(outages))
        .map(|(fault, (start, end))| FaultReport {
            spec: fault.spec.to_string(),
            nodes: fault.nodes.clone(),
            start_seconds: convert_to_ms(start).round() / 1e3,
            outage_ms: end.map(|end| convert_to_ms(end.saturating_sub(start))),
        })
        .collect();
    let observations = &outcome.observations;
    let create_second = |(requests, second)| SecondReport {
        requests,
        max_rss_mb: observations.rss_bytes.get(&second).copied().map(convert_to_mb),
    };
    let requests = statistics.summarize();
    let offered_count = requests.all.counts.offered;
    let answered_count = requests.all.counts.accepted + requests.all.counts.rejected;
    let report = BenchReport {
        requests,
        cpu_us_per_request: (observations.node_cpu_us * 1_000)
            .checked_div(answered_count)
            .map(|duration_ns| duration_ns as f64 / 1e3),
        generator_us_per_request: (summary.generator_busy_ns.checked_div(offered_count))
            .map(|duration_ns| duration_ns as f64 / 1e3),
        is_pinned: false,
        longest_outage_ms: faults
            .iter()
            .try_fold(0.0, |longest, fault| Some(fault.outage_ms?.max(longest))),
        longest_probe_gap_ms: convert_to_ms(summary.longest_probe_gap_ns),
        leader_changes: observations.leader_change_count,
        catch_up_seconds: observations.catch_up.map(|duration| duration.as_millis() as f64 / 1e3),
        max_rss_mb: convert_to_mb(observations.rss_bytes.values().copied().max().unwrap_or(0)),
        disk_growth_mb: convert_to_mb(observations.disk_growth_bytes),
        steal_share: observations.steal_share,
        longest_activations: observations.longest_activations.clone(),
        faults,
        heavy_member: summary.heavy_member,
        counters: summary.counters,
        journaled_requests: None,
        seconds: statistics.summarize_seconds().zip(0..).map(create_second).collect(),
        timeline: statistics.summarize_timeline(),
        violations: summary.violations,
    };
    let recordings =
        collector.recordings.into_iter().map(|bytes| bytes.into_inner().expect("no reader panics"));
    Ok((report, recordings.map(PartitionRecording::from_bytes).collect()))
}
