//! The state of a cluster, assembled from the `GET /status` answers of its nodes.

use crate::create::compute_placement;
use crate::{AdminClient, merge_nodes};
use anyhow::{Result, bail, ensure};
use lotus_cluster::replica::{Readiness, RecoveryPhase};
use lotus_cluster::{CONTROL_GROUP, GroupId, GroupStatus, Layout, NodeId, NodeState};
use lotus_config::{ClusterConfig, NodeConfig};
use lotus_types::PartitionId;
use lotus_venue::{NodeStatus, PartitionPhase};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;

/// The nodes and partitions of a cluster. Its JSON form is the output of `lotus status --json`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Whether every partition has a leader.
    pub is_trading: bool,
    /// Indexed by node id.
    pub nodes: Vec<NodeReport>,
    /// Indexed by partition id.
    pub partitions: Vec<PartitionSummary>,
    /// The control group.
    pub control: PartitionSummary,
    /// The newest layout of any node that answered.
    pub layout: Layout,
}

/// One node's answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// The node.
    pub id: u16,
    /// Its zone.
    pub zone: u16,
    /// The stage of its membership.
    pub state: NodeState,
    /// Its listener for the admin API.
    pub admin_address: SocketAddr,
    /// Its listener for member sessions.
    pub order_address: SocketAddr,
    /// Its listener for subscribers.
    pub feed_address: SocketAddr,
    /// Where FIX sessions connect.
    pub fix_address: Option<SocketAddr>,
    /// Listener for SoupBinTCP.
    pub itch_address: Option<SocketAddr>,
    /// Process id on its own machine, if it answered.
    pub pid: Option<u32>,
    /// Resident memory, if it answered.
    pub rss_bytes: Option<u64>,
    /// The number of partitions whose leader its gateway cannot reach.
    pub unreachable_partition_count: u16,
    /// The conditions of its storage that need an operator.
    pub warnings: Vec<String>,
    /// Why it did not answer.
    pub error: Option<String>,
    /// The complete answer, or null.
    pub status: serde_json::Value,
}

/// One partition, as its replicas see it.
#[derive(Clone, Debug, Serialize)]
pub struct PartitionSummary {
    /// The partition.
    pub id: PartitionId,
    /// The node that accepts orders.
    pub leader: Option<u16>,
    /// The highest term of any replica.
    pub term: u64,
    /// The highest commit index of any replica.
    pub commit_index: u64,
    /// In order of preference as leader.
    pub replicas: Vec<ReplicaSummary>,
}

/// One replica of a partition.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaSummary {
    /// The node that holds it.
    pub node: u16,
    /// `leader`, `standby`, `joining`, `deposed`, `unreachable`, the step of its recovery or
    /// rebuild, or a readiness such as `backfilling`.
    pub state: String,
    /// Whether it is deleted once its replacement is ready.
    pub is_retiring: bool,
    /// Committed entries that it has not stored, if it answered.
    pub lag: Option<u64>,
    /// Older entries of the retained history that it has yet to fetch from its peers.
    pub missing_entry_count: u64,
    /// The nodes that its recovery or election waits for.
    pub waiting_for: Vec<u16>,
    /// Whether its recovery waits for something that an operator can override.
    pub can_force_recovery: bool,
}

/// The answer to `GET /status`.
#[derive(Deserialize)]
struct NodeView {
    pid: u32,
    rss_bytes: Option<u64>,
    #[serde(flatten)]
    status: NodeStatus,
}

impl ClusterStatus {
    /// Asks all nodes concurrently, and waits at most `timeout` for each.
    pub fn fetch(config: &ClusterConfig, timeout: Duration) -> Self {
        Self::fetch_nodes(config, timeout, |_| true)
    }

    /// Asks only the nodes whose id satisfies `is_asked`. The others count as unreachable.
    pub fn fetch_nodes(
        config: &ClusterConfig,
        timeout: Duration,
        is_asked: impl Fn(u16) -> bool + Sync,
    ) -> Self {
        let fetch_node = |node: &NodeConfig| {
            ensure!(!node.removed, "it was removed");
            anyhow::ensure!(is_asked(node.id), "it was not asked");
            let client = AdminClient::for_cluster(config, node.admin_address);
            let answer: serde_json::Value = client.with_timeout(timeout).get_json("/status")?;
            anyhow::Ok((NodeView::deserialize(&answer)?, answer))
        };
        let fetch_all = |nodes: &[NodeConfig]| -> Vec<_> {
            std::thread::scope(|scope| {
                let spawn_fetch = |node| scope.spawn(move || fetch_node(node));
                let threads: Vec<_> = nodes.iter().map(spawn_fetch).collect();
                threads.into_iter().map(|thread| thread.join().expect("a fetch panicked")).collect()
            })
        };
        let mut answers = fetch_all(&config.nodes);
        let get_version = |(node, answer): (_, &Result<(NodeView, _)>)| {
            Some((answer.as_ref().ok()?.0.status.control.layout_version, node))
        };
        let versions = config.nodes.iter().zip(&answers).filter_map(get_version);
        let layout = fetch_layout(config, versions.collect(), timeout);
        let node_configs = merge_nodes(config, &layout);
        answers.extend(fetch_all(&node_configs[config.nodes.len()..]));
        let (mut nodes, mut views) = (Vec::new(), Vec::new());
        for (node, answer) in node_configs.iter().zip(answers) {
            let error = answer.as_ref().err().map(|error| format!("{error:#}"));
            let (view, status) = answer.ok().unzip();
            nodes.push(NodeReport {
                id: node.id,
                zone: node.zone,
                state: match layout.placement.is_member(NodeId(node.id)) {
                    _ if node.removed => NodeState::Removed,
                    true => layout.placement.get_node_state(NodeId(node.id)),
                    false => NodeState::Active,
                },
                admin_address: node.admin_address,
                order_address: node.order_address,
                feed_address: node.feed_address,
                fix_address: node.fix_address,
                itch_address: node.itch_address,
                pid: view.as_ref().map(|view| view.pid),
                rss_bytes: view.as_ref().and_then(|view| view.rss_bytes),
                unreachable_partition_count: (view.as_ref().and_then(|view| view.status.gateway))
                    .map_or(0, |gateway| {
                        config.partition_count.saturating_sub(gateway.open_partition_count as u16)
                    }),
                warnings: view.as_ref().map_or(Vec::new(), |view| list_warnings(&view.status)),
                error,
                status: status.unwrap_or_default(),
            });
            views.push(view.map(|view| view.status));
        }
        let summarize = |group| summarize_group(group, &layout, &views);
        let partitions: Vec<_> = layout.placement.iterate_groups().map(summarize).collect();
        let is_trading = partitions.iter().all(|partition| partition.leader.is_some());
        Self { is_trading, nodes, partitions, control: summarize(CONTROL_GROUP), layout }
    }

    /// Fails with the first cause unless every node answered and every partition has a leader that
    /// every gateway reaches.
    pub fn check_trading(&self) -> Result<()> {
        for NodeReport { id, state, error, .. } in &self.nodes {
            if let Some(error) = error.as_ref().filter(|_| *state != NodeState::Removed) {
                bail!("node {id} does not answer: {error}");
            }
        }
        if let Some(partition) = self.partitions.iter().find(|partition| partition.leader.is_none())
        {
            bail!("partition {} has no leader: {}", partition.id, partition.describe_replicas());
        }
        for NodeReport { id, unreachable_partition_count: count, .. } in &self.nodes {
            ensure!(*count == 0, "the gateway of node {id} cannot reach {count} partitions");
        }
        Ok(())
    }

    /// Iterates over the partitions and the control group.
    pub fn iterate_groups(&self) -> impl Iterator<Item = &PartitionSummary> {
        self.partitions.iter().chain([&self.control])
    }

    /// Returns whether every replica of every group leads or could take over, and holds the whole
    /// history.
    pub fn is_replicated(&self) -> bool {
        self.iterate_groups().flat_map(|group| &group.replicas).all(ReplicaSummary::is_ready)
    }
}

impl ReplicaSummary {
    /// Returns whether the replica leads or could take over, and holds the whole history.
    pub fn is_ready(&self) -> bool {
        ["leader", "standby"].contains(&self.state.as_str()) && self.missing_entry_count == 0
    }
}

impl PartitionSummary {
    /// Returns `the control group` or text such as `partition 3`.
    pub fn get_name(&self) -> String {
        match GroupId(self.id.0) {
            CONTROL_GROUP => "the control group".to_owned(),
            _ => format!("partition {}", self.id),
        }
    }

    /// Returns whether the partition has no leader and waits for something that an operator can
    /// override.
    pub fn can_force_recovery(&self) -> bool {
        // While a replica repeats its probes, it is briefly in that phase and cannot be forced.
        let majority_loss = format_variant(RecoveryPhase::MajorityLostData);
        let is_waiting =
            |replica: &ReplicaSummary| replica.can_force_recovery || replica.state == majority_loss;
        self.leader.is_none() && self.replicas.iter().any(is_waiting)
    }

    /// Returns what a partition without a leader waits for, such as `an election`.
    pub fn describe_wait(&self) -> String {
        let list_replicas = |state: &str| {
            self.replicas.iter().filter(|replica| replica.state == state).collect::<Vec<_>>()
        };
        let mut unreachable: Vec<_> =
            list_replicas("unreachable").iter().map(|replica| replica.node).collect();
        unreachable.sort();
        let sort_nodes = |replica: &ReplicaSummary| {
            let mut nodes = replica.waiting_for.clone();
            nodes.sort();
            nodes
        };
        if let Some(replica) =
            list_replicas(&format_variant(RecoveryPhase::MajorityLostData)).first()
        {
            let nodes = sort_nodes(replica);
            format!("an operator, because nodes {nodes:?}, a majority, may have lost data")
        } else if 2 * unreachable.len() >= self.replicas.len() {
            format!("nodes {unreachable:?}, without which there is no quorum")
        } else if let Some(replica) =
            self.replicas.iter().find(|replica| replica.can_force_recovery)
        {
            let (node, nodes) = (replica.node, sort_nodes(replica));
            format!(
                "nodes {nodes:?}, without which the restarted node {node} cannot verify its log"
            )
        } else {
            "a recovery, a rebuild or an election".to_owned()
        }
    }

    /// Returns text such as `partition 3 has node 0 leader, node 1 standby`.
    pub fn describe_group(&self) -> String {
        format!("{} has {}", self.get_name(), self.describe_replicas())
    }

    /// Returns text such as `node 0 leader, node 1 standby (lag 3), node 2 unreachable`.
    pub fn describe_replicas(&self) -> String {
        let describe_replica = |replica: &ReplicaSummary| {
            let ReplicaSummary { node, state, lag, missing_entry_count, waiting_for, .. } = replica;
            let mut text = format!("node {node} {state}");
            if replica.is_retiring {
                text += " (retiring)";
            }
            if let Some(lag @ 1..) = lag {
                text += &format!(" (lag {lag})");
            }
            if *missing_entry_count > 0 {
                text += &format!(" ({missing_entry_count} older entries missing)");
            }
            if !waiting_for.is_empty() {
                text += &format!(" (waiting for nodes {waiting_for:?})");
            }
            text
        };
        self.replicas.iter().map(describe_replica).collect::<Vec<_>>().join(", ")
    }
}

fn list_warnings(status: &NodeStatus) -> Vec<String> {
    let disk_warning = (status.disk.level > lotus_journal::DiskLevel::Normal).then(|| {
        let megabytes = status.disk.available_bytes.unwrap_or(0) / 1_000_000;
        format!("the disk is {}, with {megabytes} MB available", format_variant(status.disk.level))
    });
    let retention_warning = status.partitions.iter().find_map(|partition| {
        Some(format!("a closed day is not archived: {}", partition.retention.error.as_ref()?))
    });
    disk_warning.into_iter().chain(retention_warning).collect()
}

/// Fetches the newest layout. `versions` has the layout version of each node that answered.
fn fetch_layout(
    config: &ClusterConfig,
    mut versions: Vec<(u64, &NodeConfig)>,
    timeout: Duration,
) -> Layout {
    versions.retain(|&(version, _)| version > 0);
    versions.sort_by_key(|&(version, _)| std::cmp::Reverse(version));
    let layout = versions.into_iter().find_map(|(_, node)| {
        let client = AdminClient::for_cluster(config, node.admin_address);
        client.with_timeout(timeout).get_json("/layout").ok()
    });
    layout.unwrap_or_else(|| Layout::new(compute_placement(config)))
}

/// What the replicas of partitions and of the control group have in common.
#[derive(Clone, Copy)]
struct ReplicaView<'a> {
    phase: PartitionPhase,
    replica: &'a GroupStatus,
}

fn find_replica(status: &NodeStatus, group: GroupId) -> Option<ReplicaView<'_>> {
    if group == CONTROL_GROUP {
        let replica = status.control.replica.as_ref()?;
        let phase =
            if replica.is_serving { PartitionPhase::Trading } else { PartitionPhase::Standby };
        return Some(ReplicaView { phase, replica });
    }
    let partition = status.partitions.iter().find(|view| view.partition.0 == group.0)?;
    Some(ReplicaView { phase: partition.phase, replica: &partition.replica })
}

/// `statuses` is indexed by node id.
fn summarize_group(
    group: GroupId,
    layout: &Layout,
    statuses: &[Option<NodeStatus>],
) -> PartitionSummary {
    let get_status = |node: u16| statuses.get(usize::from(node))?.as_ref();
    let voters: Vec<_> = (layout.iterate_hosts(group))
        .map(|NodeId(node)| (node, get_status(node).and_then(|status| find_replica(status, group))))
        .collect();
    let views = || voters.iter().filter_map(|&(node, view)| Some((node, view?)));
    let term = views().map(|(_, view)| view.replica.term).max().unwrap_or(0);
    let commit_index = views().map(|(_, view)| view.replica.commit_index).max().unwrap_or(0);
    // A deposed leader believes that it trades until it learns of the higher term.
    let leader = views()
        .find(|(_, view)| view.phase == PartitionPhase::Trading && view.replica.term == term);
    let leader = leader.map(|(node, _)| node);
    let summarize_replica = |&(node, view): &(u16, Option<ReplicaView<'_>>)| ReplicaSummary {
        node,
        state: match view {
            None if get_status(node).is_none() => "unreachable".to_owned(),
            None => "joining".to_owned(),
            Some(_) if leader == Some(node) => "leader".to_owned(),
            Some(view) if view.phase == PartitionPhase::Trading => "deposed".to_owned(),
            Some(view) if leader.is_some() && !view.replica.voters.contains(&NodeId(node)) => {
                "joining".to_owned()
            }
            Some(ReplicaView { phase: PartitionPhase::Standby, replica })
                if replica.recovery.is_none() && replica.readiness < Readiness::Ready =>
            {
                match replica.catch_up_source {
                    Some(_) => format_variant(RecoveryPhase::CatchingUp),
                    None => format_variant(replica.readiness),
                }
            }
            Some(view) => {
                view.replica.recovery.map_or_else(|| format_variant(view.phase), format_variant)
            }
        },
        is_retiring: layout.retiring_replicas.contains(&(group.0, NodeId(node))),
        lag: view.map(|view| commit_index.saturating_sub(view.replica.durable_index)),
        missing_entry_count: view.map_or(0, |view| view.replica.history.missing_entry_count),
        waiting_for: view.map_or(Vec::new(), |view| {
            view.replica.waiting_for.iter().map(|node| node.0).collect()
        }),
        can_force_recovery: view.is_some_and(|view| view.replica.can_force_recovery),
    };
    let replicas = voters.iter().map(summarize_replica).collect();
    PartitionSummary { id: PartitionId(group.0), leader, term, commit_index, replicas }
}

/// Returns the JSON name of a unit variant.
fn format_variant(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().expect("a unit variant is a JSON string").to_owned()
}
