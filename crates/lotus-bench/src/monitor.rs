//! Watches leadership, catch-up, activations and resources during a run.

use crate::{
    map_concurrently,
    resources::{CpuTimes, NodeCpuMeter, measure_data_bytes},
    status::{FETCH_TIMEOUT, fetch_status, is_caught_up},
};
use lotus_admin::{ClusterStatus, LocalCluster};
use lotus_runtime::{ACTIVATION_HISTORY, LongestActivations};
use std::{
    collections::BTreeMap,
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

/// A status request takes scheduler time, so polling is fast only while a catch-up is being timed.
const NORMAL_INTERVAL: Duration = Duration::from_millis(500);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);

/// Background work has ended once the nodes use at most this share of a core each, beyond what they
/// used before the load.
const MAX_BACKGROUND_CORE_SHARE: f64 = 0.05;
const BACKGROUND_WORK_TIMEOUT: Duration = Duration::from_secs(10);

/// What the coordinator tells the monitor. It stops when the channel closes.
pub(crate) enum MonitorEvent {
    Restarted(u16, Instant),
    /// Later leader changes do not count.
    LoadEnded,
}

#[derive(Default)]
pub(crate) struct Observations {
    pub leader_change_count: u64,
    /// The longest catch-up, or `None` if one did not finish.
    pub catch_up: Option<Duration>,
    /// Highest resident memory of any node in each second of the run.
    pub rss_bytes: BTreeMap<u64, u64>,
    pub steal_share: Option<f64>,
    /// The CPU time of all nodes less their idle polling, until their background work has ended.
    pub node_cpu_us: u64,
    /// The most that a node's data directory grew during the load.
    pub disk_growth_bytes: u64,
    /// `None` if no node answered.
    pub longest_activations: Option<LongestActivations>,
}

impl Observations {
    /// Adds the activations of the last `window`, on each node that answers.
    fn fetch_activations(&mut self, cluster: &LocalCluster, window: Duration) {
        let fetch_node = |node| {
            let client = cluster.get_admin_client(node).with_timeout(FETCH_TIMEOUT);
            client.post_json::<LongestActivations>("/activations", &(window.as_millis() as u64))
        };
        for longest in map_concurrently(cluster.get_node_ids(), fetch_node).into_iter().flatten() {
            self.longest_activations.get_or_insert_default().merge(&longest);
        }
    }
}

/// Polls until the nodes use no more than `idle_core_count` cores, plus a margin.
fn wait_for_background_work(
    cluster: &LocalCluster,
    meter: &mut NodeCpuMeter,
    idle_core_count: f64,
) {
    let node_count = cluster.get_config().nodes.len() as f64;
    let max_core_count = idle_core_count + node_count * MAX_BACKGROUND_CORE_SHARE;
    let deadline = Instant::now() + BACKGROUND_WORK_TIMEOUT;
    while measure_core_count(cluster, meter, Instant::now() + 2 * CATCH_UP_INTERVAL)
        > max_core_count
        && Instant::now() < deadline
    {}
}

/// Returns how many cores the nodes keep busy from now, when `meter` was last read, until `end`.
fn measure_core_count(cluster: &LocalCluster, meter: &mut NodeCpuMeter, end: Instant) -> f64 {
    let start = Instant::now();
    std::thread::sleep(end.saturating_duration_since(start));
    let busy_us = meter.record_status(&fetch_status(cluster, |_| true));
    busy_us as f64 / start.elapsed().as_micros().max(1) as f64
}

/// Polls every node until `events` closes. `previous` is the status before the load.
pub(crate) fn monitor_cluster(
    cluster: &LocalCluster,
    mut previous: ClusterStatus,
    start: Instant,
    events: &Receiver<MonitorEvent>,
) -> Observations {
    let mut leader_terms: Vec<_> =
        previous.partitions.iter().map(|partition| partition.term).collect();
    let mut observations = Observations::default();
    let mut restart_times = BTreeMap::new();
    let mut longest_catch_up = Duration::ZERO;
    let (mut is_loaded, mut is_last_poll) = (true, false);
    let (cpu_times, data_bytes) = (CpuTimes::read(), measure_data_bytes(cluster.get_config()));
    let (mut window_start, mut meter) = (start, NodeCpuMeter::start(&previous));
    let idle_core_count = measure_core_count(cluster, &mut meter, start - CATCH_UP_INTERVAL / 2);
    meter.total_us = 0;
    while !is_last_poll {
        let is_counting = is_loaded;
        match events.recv_timeout(if restart_times.is_empty() {
            NORMAL_INTERVAL
        } else {
            CATCH_UP_INTERVAL
        }) {
            Ok(MonitorEvent::Restarted(node, time)) => {
                restart_times.insert(node, time);
                continue;
            }
            Ok(MonitorEvent::LoadEnded) => {
                is_loaded = false;
                observations.steal_share = CpuTimes::read()
                    .zip(cpu_times)
                    .map(|(later, earlier)| later.compute_steal_share(earlier));
                let sizes = measure_data_bytes(cluster.get_config()).into_iter().zip(&data_bytes);
                observations.disk_growth_bytes =
                    sizes.map(|(later, earlier)| later.saturating_sub(*earlier)).max().unwrap_or(0);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => is_last_poll = true,
        }
        let time = Instant::now();
        let window = time.saturating_duration_since(window_start);
        if is_counting && (!is_loaded || window > ACTIVATION_HISTORY / 2) {
            observations.fetch_activations(cluster, window);
            // The windows overlap, because a node may leave out the start of one.
            window_start = time - NORMAL_INTERVAL;
        }
        let status = fetch_status(cluster, |_| true);
        meter.record_status(&status);
        let rss_bytes = observations
            .rss_bytes
            .entry(time.saturating_duration_since(start).as_secs())
            .or_default();
        *rss_bytes =
            status.nodes.iter().filter_map(|node| node.rss_bytes).fold(*rss_bytes, u64::max);
        for (partition, leader_term) in status.partitions.iter().zip(&mut leader_terms) {
            if partition.leader.is_some() && partition.term > *leader_term {
                observations.leader_change_count += u64::from(is_counting);
                *leader_term = partition.term;
            }
        }
        for (_, restart_time) in
            restart_times.extract_if(.., |&node, _| is_caught_up(&status, &previous, node))
        {
            longest_catch_up = longest_catch_up.max(time.saturating_duration_since(restart_time));
        }
        previous = status;
    }
    wait_for_background_work(cluster, &mut meter, idle_core_count);
    observations.node_cpu_us = meter.total_us;
    Observations { catch_up: restart_times.is_empty().then_some(longest_catch_up), ..observations }
}
