//! `GET /metrics`, in the OpenMetrics text format, and `POST /activations`.

use super::status::read_rss_bytes;
use super::{Answer, Api, ApiError};
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::has_working_disks;
use lotus_config::ClusterConfig;
use lotus_node::{NodeStatus, ShardStatus};
use lotus_partition::{MarketStatus, PartitionPhase, PartitionStatus};
use lotus_runtime::{ACTIVATION_HISTORY, LongestActivations, MetricsSnapshot};
use lotus_types::TradingPhase;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A gauge's name, its help text, and its value for a `T` to which it applies.
type Gauge<T> = (&'static str, &'static str, fn(&T) -> Option<u64>);

const NODE_GAUGES: [Gauge<NodeStatus>; 7] = [
    ("ready", "Whether GET /ready succeeds", |status| {
        Some(status.check_readiness().is_ok().into())
    }),
    ("sessions", "Sessions that are logged in", |status| {
        Some(status.gateway?.session_count as u64)
    }),
    ("reachable_partitions", "Partitions whose leader this gateway reaches", |status| {
        Some(status.gateway?.open_partition_count as u64)
    }),
    ("suspected_peers", "Peers that the failure detector suspects", |status| {
        Some(status.membership.links.iter().filter(|link| link.is_suspected).count() as u64)
    }),
    ("disk_available_bytes", "Free space on the data disk", |status| status.disk.available_bytes),
    ("disk_level", "0 normal, 1 low, 2 critical, 3 full", |status| Some(status.disk.level as u64)),
    ("resident_memory_bytes", "Resident memory of the process", |_| read_rss_bytes()),
];

const PARTITION_GAUGES: [Gauge<PartitionStatus>; 13] = [
    ("partition_stopped", "1 if the replica has stopped after a failure of its ledger", |status| {
        Some(status.stop_cause.is_some().into())
    }),
    ("partition_output_differs", "1 if the replica's output differs from its leader's", |status| {
        Some((status.phase == PartitionPhase::OutputDiffers).into())
    }),
    ("partition_standby_lag_milliseconds", "How far a standby site is behind", |status| {
        status.mirror_lag_ms
    }),
    ("partition_archive_failing", "1 while a closed day cannot be archived", |status| {
        Some(status.retention.error.is_some().into())
    }),
    ("partition_trading", "Whether this replica accepts orders", |status| {
        let is_serving = status.phase == PartitionPhase::Trading && status.long_entry.is_none();
        Some((is_serving && has_working_disks(&status.replica)).into())
    }),
    // A sample is a float, which would round the term after a forced recovery.
    ("partition_term", "The lower 32 bits of the replica's term", |status| {
        Some(status.replica.term % (1 << 32))
    }),
    ("partition_commit_index", "The last committed log index", |status| {
        Some(status.replica.commit_index)
    }),
    ("partition_feed_number", "The last feed message", |status| Some(status.feed_number)),
    ("partition_apply_lag_entries", "Committed entries that are not applied", |status| {
        Some(status.replica.commit_index.saturating_sub(status.replica.applied_index))
    }),
    ("partition_replication_lag_entries", "Entries that the slowest standby lacks", |status| {
        status.replica.followers.iter().map(|follower| follower.lag).max()
    }),
    ("partition_lagging_standbys", "Standbys that are not caught up with this leader", |status| {
        let lagging = status.replica.followers.iter().filter(|follower| !follower.is_caught_up);
        status.replica.is_serving.then(|| lagging.count() as u64)
    }),
    ("partition_missing_entries", "Retained entries that the replica lacks", |status| {
        Some(status.replica.history.missing_entry_count + status.replica.history.lost_entry_count)
    }),
    (
        "partition_loss_proven",
        "1 if the partition has lost committed entries and stopped",
        |status| Some(status.replica.is_loss_proven().into()),
    ),
];

/// Returns the Unix time in seconds from which clients refuse the node's certificate. Verifying it
/// at different times also covers the rest of its chain.
fn find_certificate_expiry(config: &ClusterConfig, node_id: u16) -> Option<u64> {
    let node = &config.nodes[usize::from(node_id)];
    let load_server =
        |seconds| config.load_tls_server(node, UNIX_EPOCH + Duration::from_secs(seconds));
    let mut last_valid_time = UNIX_EPOCH.elapsed().ok()?.as_secs();
    load_server(last_valid_time).ok()??;
    for step in (0..32).rev().map(|exponent| 1 << exponent) {
        if load_server(last_valid_time + step).is_ok() {
            last_valid_time += step;
        }
    }
    Some(last_valid_time + 1)
}

pub(super) fn create_routes(config: &ClusterConfig, node_id: u16) -> Router<Api> {
    // The node keeps the certificate that it has loaded at its start.
    let certificate_expiry = find_certificate_expiry(config, node_id);
    Router::new()
        .route("/metrics", get(move |api| get_metrics(api, certificate_expiry)))
        .route("/activations", post(find_activations))
}

async fn find_activations(
    State(api): State<Api>,
    Json(window_ms): Json<u64>,
) -> Answer<LongestActivations> {
    api.fetch_activations(Duration::from_millis(window_ms)).await.map(Json)
}

impl Api {
    /// Returns the sums over all shards.
    pub(super) async fn fetch_metrics(&self) -> Result<MetricsSnapshot, ApiError> {
        let snapshots =
            self.execute_on_shards(|runtime, _| runtime.get_system().get_metrics().take_snapshot());
        let mut snapshots = snapshots.await?;
        let mut total = snapshots.remove(0);
        snapshots.into_iter().for_each(|snapshot| total.merge(snapshot));
        Ok(total)
    }

    async fn fetch_activations(&self, window: Duration) -> Result<LongestActivations, ApiError> {
        let lists =
            self.execute_on_shards(move |runtime, _| runtime.find_longest_activations(window));
        let mut longest = LongestActivations::default();
        lists.await?.iter().for_each(|activations| longest.merge(activations));
        Ok(longest)
    }
}

async fn get_metrics(
    State(api): State<Api>,
    certificate_expiry: Option<u64>,
) -> Result<impl IntoResponse, ApiError> {
    let file_difference_count = api.file_report.borrow().difference_count as u64;
    let markets = super::market::run_market_pass(&api, None, Default::default()).await?.partitions;
    let scrape = Scrape {
        file_difference_count,
        certificate_expiry,
        markets,
        metrics: api.fetch_metrics().await?,
        activations: api.fetch_activations(ACTIVATION_HISTORY).await?,
        status: api.fetch_status().await?,
    };
    let (mut registry, mut body) = (Registry::with_prefix("lotus"), String::new());
    registry.register_collector(Box::new(scrape));
    text::encode(&mut body, &registry).expect("writing to a string succeeds");
    Ok(([(header::CONTENT_TYPE, CONTENT_TYPE)], body))
}

#[derive(Debug)]
struct Scrape {
    file_difference_count: u64,
    certificate_expiry: Option<u64>,
    markets: Vec<MarketStatus>,
    metrics: MetricsSnapshot,
    activations: LongestActivations,
    status: NodeStatus,
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_counters(&mut encoder)?;
        self.encode_gauges(&mut encoder)?;
        self.encode_shards(&mut encoder)?;
        self.encode_markets(&mut encoder)?;
        self.encode_activations(&mut encoder)?;
        self.encode_stages(&mut encoder)
    }
}

impl Scrape {
    fn encode_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        for counters in self.metrics.counters.chunk_by(|left, right| left.0 == right.0) {
            let family = counters[0].0;
            let mut metric =
                encoder.encode_descriptor(family.name, family.help, None, MetricType::Counter)?;
            for &(_, label_value, count) in counters {
                let labels = [(family.label, label_value)];
                metric
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        let help = "Log lines that were dropped because standard error was blocked";
        let line_count = crate::commands::node::logging::count_dropped_lines();
        encoder
            .encode_descriptor("dropped_log_lines", help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&line_count, None)?;
        let help = "Times that a reachable peer became suspected";
        let mut metric =
            encoder.encode_descriptor("suspicions", help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&self.status.membership.suspicion_count, None)
    }

    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        for (name, help, get_value) in NODE_GAUGES {
            let Some(value) = get_value(&self.status) else { continue };
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        let (name, help) =
            ("file_differences", "Settings and rows in its files that are not in effect");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        metric.encode_gauge(&self.file_difference_count)?;
        let (name, help) =
            ("certificate_expiry_timestamp_seconds", "When the node's TLS certificate expires");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        self.certificate_expiry.iter().try_for_each(|expiry| metric.encode_gauge(expiry))?;
        for (name, help, get_value) in PARTITION_GAUGES {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for status in &self.status.partitions {
                let Some(value) = get_value(status) else { continue };
                metric.encode_family(&[("partition", status.partition.0)])?.encode_gauge(&value)?;
            }
        }
        let (name, help) = ("node_present", "1, with the id of this node");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        metric.encode_family(&[("node", self.status.node.0)])?.encode_gauge(&1_u64)?;
        let (name, help) = ("partition_leader", "1 for the node that this one sees as the leader");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (partition, leader) in (0..).zip(&self.status.membership.leaders) {
            let Some(leader) = leader else { continue };
            metric
                .encode_family(&[("partition", partition), ("node", leader.0)])?
                .encode_gauge(&1_u64)?;
        }
        let (name, help) = ("peer_round_trip_seconds", "The smoothed round trip to a peer");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for link in &self.status.membership.links {
            let Some(round_trip_us) = link.round_trip_us else { continue };
            let seconds = round_trip_us as f64 / 1e6;
            metric.encode_family(&[("peer", link.node.0)])?.encode_gauge(&seconds)?;
        }
        Ok(())
    }

    fn encode_shards(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("shard_busy_seconds", "The time that a scheduler thread has worked");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for ShardStatus { shard, busy_seconds, .. } in &self.status.shards {
            metric
                .encode_family(&[("shard", *shard)])?
                .encode_counter::<NoLabelSet, _, u64>(busy_seconds, None)?;
        }
        let (name, help) = ("partition_shard", "The scheduler thread that runs the replica");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for ShardStatus { shard, partitions, .. } in &self.status.shards {
            for partition in partitions {
                metric
                    .encode_family(&[("partition", partition.0)])?
                    .encode_gauge(&(*shard as u64))?;
            }
        }
        Ok(())
    }

    fn encode_markets(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("market_phase", "1 for the phase of a partition that this node leads");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for MarketStatus { partition, phase, .. } in &self.markets {
            let labels = [("partition", partition.to_string()), ("phase", phase.to_string())];
            metric.encode_family(&labels)?.encode_gauge(&1_u64)?;
        }
        let (name, help) =
            ("halted_instruments", "Halted instruments of a partition that this node leads");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for MarketStatus { partition, interruptions, .. } in &self.markets {
            let halted = interruptions.iter().filter(|found| found.phase == TradingPhase::Halted);
            metric
                .encode_family(&[("partition", partition.0)])?
                .encode_gauge(&(halted.count() as u64))?;
        }
        Ok(())
    }

    fn encode_activations(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let LongestActivations { by_reductions, by_duration } = &self.activations;
        for (name, activation, value) in [
            ("longest_activation_reductions", by_reductions, by_reductions.reduction_count as f64),
            ("longest_activation_seconds", by_duration, by_duration.duration_us as f64 / 1e6),
        ] {
            let help = "The longest run of a process in the last minute";
            // The whole name would create a series for each partition and instrument.
            let kind = activation
                .process
                .split(|c: char| !c.is_ascii_lowercase() && c != '-' && c != '_')
                .next();
            encoder
                .encode_descriptor(name, help, None, MetricType::Gauge)?
                .encode_family(&[("process", kind.unwrap_or_default().trim_end_matches('-'))])?
                .encode_gauge(&value)?;
        }
        Ok(())
    }

    fn encode_stages(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (name, help) = ("stage_duration_seconds", "The latency of each stage");
        let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        for (stage, histogram) in &self.metrics.stages {
            let buckets: Vec<_> = histogram.iterate_buckets().collect();
            metric.encode_family(&[("stage", *stage)])?.encode_histogram::<NoLabelSet>(
                histogram.sum_seconds,
                histogram.get_count(),
                &buckets,
                None,
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_admin::{LocalCluster, LocalClusterOptions};
    use lotus_replication::{FollowerStatus, GroupStatus, Readiness};
    use lotus_types::{NodeId, PartitionId};

    #[test]
    fn reports_no_trading_while_the_disks_of_both_standbys_are_stalled() {
        let gauge = PARTITION_GAUGES.iter().find(|gauge| gauge.0 == "partition_trading").unwrap();
        for (readiness, expected) in [(Readiness::Ready, 1), (Readiness::Stalled, 0)] {
            let create_follower = |node| FollowerStatus {
                node,
                matched_index: 0,
                lag: 0,
                is_caught_up: true,
                readiness,
            };
            let status = PartitionStatus {
                rules_version: 0,
                partition: PartitionId(0),
                phase: PartitionPhase::Trading,
                mirror_lag_ms: None,
                stop_cause: None,
                long_entry: None,
                former_voters: Vec::new(),
                wait_cause: None,
                instrument_count: 0,
                feed_number: 0,
                is_generation_current: true,
                replica: GroupStatus {
                    readiness: Readiness::Ready,
                    voters: [0, 1, 2].map(NodeId).into(),
                    followers: [1, 2].map(NodeId).map(create_follower).into(),
                    ..GroupStatus::default()
                },
                retention: Default::default(),
            };

            assert_eq!(gauge.2(&status), Some(expected), "{readiness:?}");
        }
    }

    #[test]
    fn finds_the_first_second_at_which_the_certificate_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let options = LocalClusterOptions {
            node_count: 3,
            partition_count: Some(1),
            settings: lotus_config::Settings { force_tls: true, ..Default::default() },
            reference_data: crate::arguments::create_samples(),
        };
        let cluster = LocalCluster::create(directory.path(), &options).unwrap();
        let config = cluster.get_config();

        let expiry = UNIX_EPOCH + Duration::from_secs(find_certificate_expiry(config, 0).unwrap());

        assert!(config.load_tls_server(&config.nodes[0], expiry - Duration::from_secs(1)).is_ok());
        assert!(config.load_tls_server(&config.nodes[0], expiry).is_err());
    }
}
