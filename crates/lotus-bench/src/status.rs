//! The cluster as its nodes' admin API shows it at one time.

use crate::map_concurrently;
use anyhow::{Context, Result, ensure};
use lotus_control::LocalCluster;
use lotus_types::PartitionId;
use serde::Deserialize;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// A paused node accepts the connection and never answers.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The fields of `GET /status` that a run needs.
#[derive(Deserialize)]
struct NodeStatus {
    rss_bytes: u64,
    partitions: Vec<PartitionStatus>,
}

#[derive(Deserialize)]
struct PartitionStatus {
    partition: PartitionId,
    group: GroupStatus,
}

#[derive(Deserialize)]
struct GroupStatus {
    term: u64,
    is_serving: bool,
    readiness: String,
    voters: Vec<u16>,
    commit_index: u64,
    durable_index: u64,
    recovery: Option<String>,
}

impl GroupStatus {
    fn is_ready(&self) -> bool {
        self.readiness == "ready" && self.recovery.is_none()
    }
}

/// A replica that accepts orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub node: u16,
    pub term: u64,
}

/// The answers of the nodes that were asked.
pub(crate) struct ClusterStatus {
    nodes: BTreeMap<u16, Result<NodeStatus>>,
    /// For each partition, its replicas by node.
    partitions: Vec<BTreeMap<u16, GroupStatus>>,
}

impl ClusterStatus {
    pub fn fetch(cluster: &LocalCluster, nodes: &[u16]) -> Self {
        let fetch_node = |&node: &u16| {
            let client = cluster.get_admin_client(node).with_timeout(FETCH_TIMEOUT);
            (node, client.get_json::<NodeStatus>("/status"))
        };
        let mut nodes: BTreeMap<_, _> = map_concurrently(nodes, fetch_node).into_iter().collect();
        let mut partitions: Vec<_> =
            (0..cluster.get_config().partition_count).map(|_| BTreeMap::new()).collect();
        for (&node, status) in &mut nodes {
            for replica in status.iter_mut().flat_map(|status| status.partitions.drain(..)) {
                partitions[usize::from(replica.partition.0)].insert(node, replica.group);
            }
        }
        Self { nodes, partitions }
    }

    pub fn find_leader(&self, partition: PartitionId) -> Option<Leader> {
        let replicas = self.partitions[usize::from(partition.0)].iter();
        let leaders = replicas.filter(|(_, group)| group.is_serving);
        leaders
            .map(|(&node, group)| Leader { node, term: group.term })
            .max_by_key(|leader| leader.term)
    }

    /// Returns the partition's nodes: the leader, its designated successor, then the others.
    pub fn list_replicas(&self, partition: PartitionId) -> Result<Vec<u16>> {
        let replicas = &self.partitions[usize::from(partition.0)];
        let group = replicas.values().next();
        let group =
            group.with_context(|| format!("no replica of partition {partition} answers"))?;
        let leader = self.find_leader(partition).map(|leader| leader.node);
        let mut nodes = group.voters.clone();
        nodes.sort_by_key(|node| {
            (Some(*node) != leader, !replicas.get(node).is_some_and(GroupStatus::is_ready))
        });
        Ok(nodes)
    }

    pub fn list_led_partitions(&self, nodes: &[u16]) -> Vec<PartitionId> {
        let is_led = |&partition: &PartitionId| {
            self.find_leader(partition).is_some_and(|leader| nodes.contains(&leader.node))
        };
        (0..self.partitions.len() as u16).map(PartitionId).filter(is_led).collect()
    }

    pub fn find_max_rss_bytes(&self) -> u64 {
        self.nodes.values().flatten().map(|status| status.rss_bytes).max().unwrap_or(0)
    }

    /// Returns whether each replica on `node` could lead and has synced what `earlier` had committed.
    pub fn is_caught_up(&self, node: u16, earlier: &Self) -> bool {
        let is_current =
            |(replicas, earlier): (&BTreeMap<_, GroupStatus>, &BTreeMap<_, GroupStatus>)| {
                let commit_index = earlier.values().map(|group| group.commit_index).max();
                (replicas.get(&node)).is_none_or(|group| {
                    group.is_ready() && Some(group.durable_index) >= commit_index
                })
            };
        self.nodes.get(&node).is_some_and(Result::is_ok)
            && self.partitions.iter().zip(&earlier.partitions).all(is_current)
    }

    /// Fails with the cause unless every partition has a leader and every replica has caught up.
    fn check_replicated(&self, earlier: &Self) -> Result<()> {
        for (node, status) in &self.nodes {
            if let Err(error) = status {
                anyhow::bail!("node {node} does not answer: {error:#}");
            }
        }
        for partition in (0..self.partitions.len() as u16).map(PartitionId) {
            ensure!(self.find_leader(partition).is_some(), "partition {partition} has no leader");
        }
        for &node in self.nodes.keys() {
            ensure!(self.is_caught_up(node, earlier), "a replica on node {node} has not caught up");
        }
        Ok(())
    }
}

/// Waits until every partition trades with all its replicas. An error of `check` ends the wait.
pub(crate) fn wait_until_replicated(
    cluster: &LocalCluster,
    timeout: Duration,
    mut check: impl FnMut() -> Result<()>,
) -> Result<()> {
    let (nodes, deadline): (Vec<_>, _) =
        (cluster.get_node_ids().collect(), Instant::now() + timeout);
    let mut earlier = ClusterStatus::fetch(cluster, &nodes);
    loop {
        check()?;
        std::thread::sleep(POLL_INTERVAL);
        let status = ClusterStatus::fetch(cluster, &nodes);
        let result = status.check_replicated(&earlier);
        if result.is_ok() || Instant::now() > deadline {
            return result.with_context(|| format!("the cluster is not ready after {timeout:?}"));
        }
        earlier = status;
    }
}
