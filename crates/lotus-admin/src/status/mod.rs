//! The state of a cluster, assembled from the `GET /status` answers of its nodes.

mod files;
mod links;
mod partition;
mod restrictions;
mod tolerance;
mod versions;

pub use files::FileReport;
pub use links::RelayedLink;
pub use partition::{PartitionSummary, ReplicaSummary, has_working_disks};
pub use restrictions::MissingRestriction;

use crate::create::compute_placement;
use crate::recovery::describe_conflict;
use crate::{AdminClient, map_concurrently, merge_nodes};
use anyhow::{Result, bail, ensure};
use links::ImpairedLinks;
use lotus_config::{ClusterConfig, NodeConfig};
use lotus_node::NodeStatus;
use lotus_placement::Layout;
use lotus_replication::Readiness;
use lotus_transport::{CONTROL_GROUP, NodeState};
use lotus_types::NodeId;
use partition::summarize_group;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// The nodes and partitions of a cluster. Its JSON form is the output of `lotus status --json`.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Whether every partition [is trading](PartitionSummary::is_trading).
    pub is_trading: bool,
    /// The least [`PartitionSummary::tolerated_failure_count`] of the partitions and the control group.
    pub tolerated_failure_count: usize,
    /// The running nodes of which any one can stop, with a quorum left in each of its groups. The
    /// only gateway that accepts logins is not among them.
    pub stoppable_nodes: Vec<u16>,
    /// Indexed by node id.
    pub nodes: Vec<NodeReport>,
    /// Indexed by partition id.
    pub partitions: Vec<PartitionSummary>,
    /// The control group.
    pub control: PartitionSummary,
    /// The newest layout of any node that answered.
    pub layout: Layout,
    #[serde(skip)]
    links: ImpairedLinks,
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
    /// The conditions of its storage and its files that need an operator.
    pub warnings: Vec<String>,
    /// Why it did not answer.
    pub error: Option<String>,
    /// Whether its admin port refuses connections, and no node that answered has a link to it. Any
    /// other node with an `error` may be running.
    pub is_down: bool,
    /// The complete answer, including the fields of a later version, or null.
    pub status: serde_json::Value,
    /// The fields of `status` that this version knows.
    #[serde(skip)]
    pub parsed_status: Option<NodeStatus>,
}

/// The answer to `GET /status`.
#[derive(Serialize, Deserialize)]
pub struct StatusResponse {
    /// The node's process id.
    pub pid: u32,
    /// Its resident memory, or `None` where `/proc` is unavailable.
    pub rss_bytes: Option<u64>,
    /// The CPU time of the process, less its idle polling.
    #[serde(default)]
    pub busy_cpu_us: u64,
    /// How its configuration files differ from what is in effect.
    pub files: FileReport,
    /// Everything that its scheduler knows.
    #[serde(flatten)]
    pub status: NodeStatus,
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
            ensure!(is_asked(node.id), "it was not asked");
            let client = AdminClient::for_cluster(config, node.admin_address);
            let answer: serde_json::Value = client.with_timeout(timeout).get_json("/status")?;
            let response = StatusResponse::deserialize(&answer)?;
            // A node can join at the address of a removed one that the cluster file still lists.
            let NodeId(actual_id) = response.status.node;
            ensure!(actual_id == node.id, "node {actual_id} answers at its address");
            anyhow::Ok((response, answer))
        };
        let mut answers = map_concurrently(&config.nodes, fetch_node);
        let get_version = |(node, answer): (_, &Result<(StatusResponse, _)>)| {
            Some((answer.as_ref().ok()?.0.status.control.layout_version, node))
        };
        let versions = config.nodes.iter().zip(&answers).filter_map(get_version);
        let layout = fetch_layout(config, versions.collect(), timeout);
        let node_configs = merge_nodes(config, &layout);
        answers.extend(map_concurrently(&node_configs[config.nodes.len()..], fetch_node));
        let links = answers.iter().flatten().flat_map(|(view, _)| &view.status.membership.links);
        let linked_nodes = BTreeSet::from_iter(
            links.filter(|link| link.is_connected && !link.is_suspected).map(|link| link.node.0),
        );
        let mut nodes = Vec::new();
        for (node, answer) in node_configs.iter().zip(answers) {
            let error = answer.as_ref().err().map(|error| format!("{error:#}"));
            let is_refused = answer.as_ref().is_err_and(is_connection_refused);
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
                unreachable_partition_count: (view
                    .as_ref()
                    .filter(|view| view.status.is_primary())
                    .and_then(|view| view.status.gateway))
                .map_or(0, |gateway| {
                    config.partition_count.saturating_sub(gateway.open_partition_count as u16)
                }),
                warnings: view.as_ref().map_or(Vec::new(), list_warnings),
                error,
                is_down: (is_refused || node.removed) && !linked_nodes.contains(&node.id),
                status: status.unwrap_or_default(),
                parsed_status: view.map(|view| view.status),
            });
        }
        let answers = || nodes.iter().filter_map(|node| node.parsed_status.as_ref());
        let memberships = answers().map(|status| &status.membership);
        let links = ImpairedLinks::new(memberships, config.settings.order_deadline);
        let summarize = |group| summarize_group(group, &layout, &nodes, &links);
        let partitions: Vec<_> = layout.placement.iterate_groups().map(summarize).collect();
        let is_trading = partitions.iter().all(|partition| partition.is_trading);
        let control = summarize(CONTROL_GROUP);
        let groups = || partitions.iter().chain([&control]);
        let tolerated_failure_count =
            groups().map(|group| group.tolerated_failure_count).min().unwrap_or(0);
        let gateway_count = answers().filter(|status| can_accept_logins(status)).count();
        let is_stoppable = |node: &&NodeReport| {
            node.parsed_status.as_ref().is_some_and(|status| {
                let has_stalled_disk = partition::has_stalled_disk(status);
                let is_only_gateway = gateway_count == 1 && can_accept_logins(status);
                !is_only_gateway
                    && groups().all(|group| group.can_spare_node(node.id, has_stalled_disk))
            })
        };
        let candidates = Vec::from_iter(nodes.iter().filter(is_stoppable).map(|node| node.id));
        let mut status = Self {
            is_trading,
            tolerated_failure_count,
            stoppable_nodes: Vec::new(),
            partitions,
            control,
            nodes,
            layout,
            links,
        };
        status.stoppable_nodes =
            candidates.into_iter().filter(|&node| status.check_links(node).is_ok()).collect();
        status
    }

    /// Fails if orders have a path within `order_deadline` now, and the links of the other nodes
    /// leave them none without `node`.
    pub fn check_links(&self, node: u16) -> Result<()> {
        for partition in self.partitions.iter().filter(|partition| partition.avoids_slow_link) {
            ensure!(
                partition.has_quorum_without(node),
                "without node {node}, {} has no quorum whose round trips are below order_deadline",
                partition.get_name()
            );
        }
        let gateways = || {
            let answers = self.iterate_answers().filter(|(_, status)| can_accept_logins(status));
            answers.map(|(report, _)| NodeId(report.id))
        };
        let reaches_partitions = |gateway, failed_nodes: &[NodeId]| {
            self.partitions.iter().all(|partition| {
                let hosts = partition.replicas.iter().map(|replica| NodeId(replica.node));
                self.links.reaches_majority(gateway, hosts, failed_nodes)
            })
        };
        let mut survivors = gateways().filter(|gateway| gateway.0 != node).peekable();
        ensure!(
            survivors.peek().is_none()
                || survivors.any(|gateway| reaches_partitions(gateway, &[NodeId(node)]))
                || !gateways().any(|gateway| reaches_partitions(gateway, &[])),
            "without node {node}, each gateway's links to some partition are cut or slower than \
             order_deadline"
        );
        Ok(())
    }

    /// Returns the standby site's lag as this site knows it, unless it knows none for some partition.
    pub fn find_standby_lag_ms(&self) -> Option<u64> {
        let mut lags_ms = vec![u64::MAX; self.partitions.len()];
        for replica in self.iterate_answers().flat_map(|(_, status)| &status.partitions) {
            let lag_ms = lags_ms.get_mut(usize::from(replica.partition.0))?;
            *lag_ms = replica.mirror_lag_ms.unwrap_or(u64::MAX).min(*lag_ms);
        }
        lags_ms.into_iter().max().filter(|&lag_ms| lag_ms < u64::MAX)
    }

    /// Returns the site's role, if the venue has two sites.
    pub fn find_site_role(&self) -> Option<lotus_node::SiteRole> {
        self.iterate_answers().max_by_key(|(_, status)| status.control.version)?.1.site_role
    }

    /// Returns whether every node that answered waits for the venue's other site.
    pub fn is_waiting_for_site(&self) -> bool {
        let mut answers = self.iterate_answers().peekable();
        answers.peek().is_some() && answers.all(|(_, status)| status.is_waiting_for_site)
    }

    /// Iterates over the nodes that answered.
    pub fn iterate_answers(&self) -> impl Iterator<Item = (&NodeReport, &NodeStatus)> {
        self.nodes.iter().filter_map(|node| Some((node, node.parsed_status.as_ref()?)))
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
        for (NodeReport { id, .. }, status) in self.iterate_answers() {
            ensure!(status.has_reference_data, "node {id} has no reference data yet");
        }
        Ok(())
    }

    /// Returns whether the control group's leader cannot reach `node`.
    pub fn is_node_down(&self, node: NodeId) -> bool {
        let leader =
            self.iterate_answers().find(|(report, _)| Some(report.id) == self.control.leader);
        let mut links = leader.iter().flat_map(|(_, status)| &status.membership.links);
        links.any(|link| link.node == node && link.is_suspected)
    }

    /// Returns whether a replica on `node` reports that its disk is full or has stalled.
    pub fn is_disk_stalled(&self, node: NodeId) -> bool {
        let state = format_variant(Readiness::Stalled);
        let mut replicas = self.iterate_groups().flat_map(|group| &group.replicas);
        replicas.any(|replica| replica.node == node.0 && replica.state == state)
    }

    /// Returns whether `node` has answered that its disk is at level `full`.
    pub fn is_disk_full(&self, node: u16) -> bool {
        let status = self.nodes.get(usize::from(node)).and_then(|node| node.parsed_status.as_ref());
        status.is_some_and(|status| status.disk.level == lotus_journal::DiskLevel::Full)
    }

    /// Returns whether `group` has a replica on a full disk, and no quorum without those.
    pub fn depends_on_full_disks(&self, group: &PartitionSummary) -> bool {
        let (full, others): (Vec<_>, Vec<_>) =
            group.replicas.iter().partition(|replica| self.is_disk_full(replica.node));
        let working_count = others.iter().filter(|replica| replica.state != "unreachable").count();
        !full.is_empty() && 2 * working_count <= group.replicas.len()
    }

    /// Fails while `node` may have sessions or lead a partition, or holds a replica that another
    /// node can take.
    pub fn check_drained(&self, node: NodeId) -> Result<()> {
        match self.iterate_answers().find(|(report, _)| report.id == node.0) {
            Some((_, status)) => {
                let count = status.gateway.map_or(0, |gateway| gateway.session_count);
                ensure!(count == 0, "node {node} has {count} sessions");
                let refuses_logins =
                    status.control.state != NodeState::Active || status.membership.is_isolated;
                ensure!(refuses_logins, "node {node} is still active");
            }
            None => {
                ensure!(self.is_node_down(node), "node {node} does not answer, but may be running")
            }
        }
        for partition in self.partitions.iter().filter(|partition| partition.leader.is_none()) {
            let may_lead = partition.replicas.iter().any(|replica| replica.node == node.0);
            ensure!(!may_lead, partition.describe_group());
        }
        let led_count =
            self.partitions.iter().filter(|partition| partition.leader == Some(node.0)).count();
        ensure!(led_count == 0, "node {node} leads {led_count} partitions");
        let replica_count = self.layout.iterate_hosted_groups(node).count();
        ensure!(
            replica_count == 0 || !self.layout.placement.is_replaceable(node),
            "node {node} holds {replica_count} replicas"
        );
        Ok(())
    }

    /// Fails if a replica of `node` must move, and a diverged replica prevents that.
    pub fn check_divergence(&self, node: NodeId) -> Result<()> {
        if !self.layout.placement.is_replaceable(node) {
            return Ok(());
        }
        self.iterate_groups().try_for_each(|group| group.check_divergence(node))
    }

    /// Iterates over the partitions and the control group.
    pub fn iterate_groups(&self) -> impl Iterator<Item = &PartitionSummary> {
        self.partitions.iter().chain([&self.control])
    }

    /// Returns whether every replica of every group leads or could take over, and holds the whole
    /// history.
    pub fn is_replicated(&self) -> bool {
        self.iterate_groups().all(|group| {
            group.leader.is_some() && group.replicas.iter().all(ReplicaSummary::is_ready)
        })
    }
}

/// Returns whether `node` has an active gateway that has reference data and is not isolated.
pub fn can_accept_logins(node: &NodeStatus) -> bool {
    node.gateway.is_some()
        && node.has_reference_data
        && node.control.state == NodeState::Active
        && !node.membership.is_isolated
}

fn is_connection_refused(error: &anyhow::Error) -> bool {
    error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::ConnectionRefused)
}

const DIVERGENCE_WARNING: &str = "it stores entries that a forced recovery discarded; stop it, move \
    its data directory aside, and start it with an empty one";

fn list_warnings(StatusResponse { status, files, .. }: &StatusResponse) -> Vec<String> {
    let disk_warning = (status.disk.level > lotus_journal::DiskLevel::Normal).then(|| {
        let megabytes = status.disk.available_bytes.unwrap_or(0) / 1_000_000;
        format!("the disk is {}, with {megabytes} MB available", format_variant(status.disk.level))
    });
    let retention_warning = status.partitions.iter().find_map(|partition| {
        Some(format!("a closed day is not archived: {}", partition.retention.error.as_ref()?))
    });
    let differing_partitions = status
        .partitions
        .iter()
        .filter(|it| it.phase == lotus_partition::PartitionPhase::OutputDiffers);
    let differing_ids = Vec::from_iter(differing_partitions.map(|it| it.partition.0));
    let output_warning = (!differing_ids.is_empty()).then(|| {
        format!(
            "its replicas of partitions {differing_ids:?} have stopped applying, because their output \
             differs from their leaders'; restart it with the leaders' release, and with an empty data \
             directory if that does not help"
        )
    });
    let reference_warning = (!status.has_reference_data).then(|| {
        "it has no reference data yet; a first start needs the control group and a node with the \
         instruments, firms and logins files"
            .to_owned()
    });
    let excluding_ids = Vec::from_iter(status.membership.excluding_nodes.iter().map(|id| id.0));
    disk_warning
        .into_iter()
        .chain((!excluding_ids.is_empty()).then(|| describe_conflict(&excluding_ids)))
        .chain(status.has_diverged().then(|| DIVERGENCE_WARNING.to_owned()))
        .chain(output_warning)
        .chain(status.partitions.iter().filter_map(|it| {
            let (id, cause) = (it.partition, it.stop_cause.as_ref()?);
            Some(format!("its replica of partition {id} has stopped, because {cause}"))
        }))
        .chain(reference_warning)
        .chain(status.membership.deadline_warning.map(|warning| warning.to_string()))
        .chain(files.list_warnings())
        .chain(retention_warning)
        .collect()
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

/// Returns the JSON name of a unit variant.
fn format_variant(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().expect("a unit variant is a JSON string").to_owned()
}
