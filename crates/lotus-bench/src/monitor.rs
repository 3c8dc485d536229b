//! Watches leadership, catch-up and memory through the admin API during a run.

use crate::status::ClusterStatus;
use lotus_control::LocalCluster;
use lotus_types::PartitionId;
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
    let partitions = || (0..cluster.get_config().partition_count).map(PartitionId);
    let nodes: Vec<_> = cluster.get_node_ids().collect();
    let mut leaders: Vec<_> =
        partitions().map(|partition| previous.find_leader(partition)).collect();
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
        let status = ClusterStatus::fetch(cluster, &nodes);
        let rss_bytes = observations
            .rss_bytes
            .entry(time.saturating_duration_since(start).as_secs())
            .or_default();
        *rss_bytes = status.find_max_rss_bytes().max(*rss_bytes);
        for (partition, known) in partitions().zip(&mut leaders) {
            // A deposed leader that has not noticed yet has a lower term.
            let leader = status.find_leader(partition);
            if leader.map(|leader| leader.term) > known.map(|known| known.term) {
                observations.leader_change_count += u64::from(is_counting);
                *known = leader;
            }
        }
        for (_, restart_time) in
            restart_times.extract_if(.., |&node, _| status.is_caught_up(node, &previous))
        {
            longest_catch_up = longest_catch_up.max(time.saturating_duration_since(restart_time));
        }
        previous = status;
    }
    Observations { catch_up: restart_times.is_empty().then_some(longest_catch_up), ..observations }
}
