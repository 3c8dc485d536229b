//! Watches leadership, catch-up and memory through the admin API during a run.

use crate::status::{fetch_status, is_caught_up};
use lotus_admin::{ClusterStatus, LocalCluster};
use std::{
    collections::BTreeMap,
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

/// A status request takes scheduler time, so polling is fast only while a catch-up is being timed.
const NORMAL_INTERVAL: Duration = Duration::from_millis(500);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);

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
            Ok(MonitorEvent::LoadEnded) => is_loaded = false,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => is_last_poll = true,
        }
        let time = Instant::now();
        let status = fetch_status(cluster, |_| true);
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
    Observations { catch_up: restart_times.is_empty().then_some(longest_catch_up), ..observations }
}
