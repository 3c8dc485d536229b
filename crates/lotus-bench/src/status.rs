//! What a run needs to know from the cluster's status.

use anyhow::{Context, Result, ensure};
use lotus_admin::{ClusterStatus, LocalCluster, PartitionSummary, ReplicaSummary};
use std::time::{Duration, Instant};

/// A paused node accepts the connection and never answers.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RETURN_WAIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn fetch_status(
    cluster: &LocalCluster,
    is_asked: impl Fn(u16) -> bool + Sync,
) -> ClusterStatus {
    ClusterStatus::fetch_nodes(cluster.get_config(), FETCH_TIMEOUT, is_asked)
}

/// Returns the partition's nodes: the leader, its designated successor, then the others.
pub(crate) fn list_replicas(partition: &PartitionSummary) -> Vec<u16> {
    let mut replicas: Vec<_> = partition.replicas.iter().collect();
    replicas.sort_by_key(|replica| (Some(replica.node) != partition.leader, !replica.is_ready()));
    replicas.iter().map(|replica| replica.node).collect()
}

/// Returns whether each replica on `node` could lead and has synced what `earlier` had committed.
pub(crate) fn is_caught_up(status: &ClusterStatus, earlier: &ClusterStatus, node: u16) -> bool {
    status.partitions.iter().zip(&earlier.partitions).all(|(partition, earlier)| {
        let is_current = |replica: &ReplicaSummary| {
            let durable_index = replica.lag.map(|lag| partition.commit_index - lag);
            replica.is_ready() && durable_index >= Some(earlier.commit_index)
        };
        partition.replicas.iter().filter(|replica| replica.node == node).all(is_current)
    })
}

/// Returns the node and a description of each replica that has stopped because its output differs
/// from its leader's.
pub(crate) fn iterate_diverged_replicas(
    status: &ClusterStatus,
) -> impl Iterator<Item = (u16, String)> {
    status.partitions.iter().flat_map(|partition| {
        let replicas = partition.replicas.iter().filter(|it| it.state == "output_differs");
        replicas.map(|ReplicaSummary { node, .. }| {
            let name = partition.get_name();
            (*node, format!("the output of {name} on node {node} differs from its leader's"))
        })
    })
}

/// Waits until every partition trades with all its replicas. An error of `check` ends the wait, and
/// so does a diverged replica, which never catches up.
pub(crate) fn wait_until_replicated(
    cluster: &LocalCluster,
    timeout: Duration,
    mut check: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let mut earlier = fetch_status(cluster, |_| true);
    loop {
        check()?;
        std::thread::sleep(POLL_INTERVAL);
        let status = fetch_status(cluster, |_| true);
        if let Some((_, description)) = iterate_diverged_replicas(&status).next() {
            anyhow::bail!(description);
        }
        let result = status.check_trading().and_then(|()| {
            cluster.get_node_ids().try_for_each(|node| {
                ensure!(is_caught_up(&status, &earlier, node), "node {node} has not caught up");
                Ok(())
            })
        });
        if result.is_ok() || Instant::now() > deadline {
            return result.with_context(|| format!("the cluster is not ready after {timeout:?}"));
        }
        earlier = status;
    }
}

/// Gives leaderships that a slow start displaced the time to return, so that the load begins on a
/// balanced cluster and their return is not counted as a leader change.
pub(crate) fn wait_for_preferred_leaders(
    cluster: &LocalCluster,
    mut check: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now()
        + cluster.get_config().settings.leader_return_delay.min(MAX_RETURN_WAIT) * 3 / 2;
    let has_preferred_leader = |partition: &PartitionSummary| {
        partition.leader == partition.replicas.first().map(|replica| replica.node)
    };
    while Instant::now() < deadline
        && !fetch_status(cluster, |_| true).partitions.iter().all(has_preferred_leader)
    {
        check()?;
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
