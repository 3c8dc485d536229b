//! Adds, drains and removes the nodes of a running cluster.
//!
//! The control group has the authoritative node list. A cluster file can lack later changes, so
//! tools ask a node for the layout and [`merge_nodes`] the two.

use crate::broadcast::{fetch_newest_layout, probe_nodes};
use crate::{AdminClient, ClusterStatus, ReferenceFiles, map_concurrently};
use anyhow::{Context, Result, ensure};
use lotus_config::{ClusterConfig, ClusterFiles, NodeAddresses, NodeConfig, Role};
use lotus_placement::Layout;
use lotus_transport::NodeState;
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the nodes of `config`, followed by those that only `layout` has.
pub fn merge_nodes(config: &ClusterConfig, layout: &Layout) -> Vec<NodeConfig> {
    let joined_nodes = layout.joined_nodes.range(NodeId(config.nodes.len() as u16)..);
    let joined_nodes =
        joined_nodes.map_while(|(_, node)| serde_json::from_str(&node.description).ok());
    let mut nodes: Vec<NodeConfig> = config.nodes.iter().cloned().chain(joined_nodes).collect();
    for (node, id) in nodes.iter_mut().zip(layout.placement.iterate_nodes()) {
        node.removed |= !layout.placement.is_member(id);
    }
    nodes
}

/// Returns the members of the cluster according to the newest layout, or else to `config`.
pub fn discover_nodes(config: &ClusterConfig) -> Vec<NodeConfig> {
    list_members(config, fetch_newest_layout(config).0)
}

/// Returns `config` with the nodes according to the first majority that answers within `timeout`.
pub fn refresh_nodes(config: &ClusterConfig, timeout: Duration) -> ClusterConfig {
    let (receiver, start) = (probe_nodes(config), std::time::Instant::now());
    let receive_answer = || receiver.recv_timeout(timeout.saturating_sub(start.elapsed())).ok();
    let layouts = std::iter::from_fn(receive_answer).filter_map(|(_, layout)| layout);
    let layouts = layouts.take(config.iterate_members().count() / 2 + 1);
    let mut refreshed = config.clone();
    if let Some(layout) = layouts.max_by_key(|layout| layout.version) {
        refreshed.nodes = merge_nodes(config, &layout);
    }
    refreshed
}

pub(crate) fn list_members(config: &ClusterConfig, layout: Option<Layout>) -> Vec<NodeConfig> {
    let nodes = layout.map_or_else(|| config.nodes.clone(), |layout| merge_nodes(config, &layout));
    nodes.into_iter().filter(|node| !node.removed).collect()
}

/// The error of a registration for which no node can issue a certificate.
#[derive(Debug)]
pub struct MissingCertificate {
    node: u16,
    host: std::net::IpAddr,
    /// The directory into which the operator must copy the certificate and its key.
    pub tls_directory: std::path::PathBuf,
}

impl std::fmt::Display for MissingCertificate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { node, host, tls_directory } = self;
        write!(
            formatter,
            "no node has tls/ca.key, so nothing was registered; where that key is kept, run \
             `lotus certificate --dir DIR --node {node} --host {host}`, copy tls/node-{node}.* into \
             {} and repeat this command",
            tls_directory.display()
        )
    }
}

/// Changes the nodes of a running cluster, and keeps the local cluster file up to date.
pub struct NodeAdministration {
    /// The configuration, with every change so far.
    pub config: ClusterConfig,
    /// The state of the cluster at the last [`refresh`](Self::refresh).
    pub status: ClusterStatus,
}

impl NodeAdministration {
    /// Fetches the status. Nothing is written yet.
    pub fn new(config: ClusterConfig) -> Self {
        Self { status: ClusterStatus::fetch(&config, STATUS_TIMEOUT), config }
    }

    /// Fetches the status again. Fails, and keeps the old one, unless a node has answered and the
    /// layout is at least as new as the last one and as every node's.
    pub fn refresh(&mut self) -> Result<()> {
        let status = ClusterStatus::fetch(
            &ClusterConfig { nodes: self.list_nodes(), ..self.config.clone() },
            STATUS_TIMEOUT,
        );
        let versions = status.iterate_answers().map(|(_, node)| node.control.layout_version);
        let version = versions
            .max()
            .context("no node of the cluster answers")?
            .max(self.status.layout.version);
        ensure!(status.layout.version >= version, "no node has sent layout version {version}");
        self.status = status;
        Ok(())
    }

    /// Makes every node write to its disk, and waits long enough for the next status to show a stall
    /// of a replica. A node notices the hang of an idle disk only on demand. Returns the nodes
    /// without a partition whose write has failed or timed out, which no status shows.
    pub fn probe_disks(&self) -> Vec<NodeId> {
        let stall_timeout = 2 * self.config.settings.election_timeout;
        let results = map_concurrently(self.status.iterate_answers(), |(node, status)| {
            let client = AdminClient::for_cluster(&self.config, node.admin_address);
            let Some(replica) = status.partitions.first() else {
                let client = client.with_timeout(STATUS_TIMEOUT + stall_timeout);
                return client.post_json::<()>("/disk-probe", &()).err().map(|_| NodeId(node.id));
            };
            // The request starts the write, whatever its answer is.
            let _ = client.with_timeout(STATUS_TIMEOUT).fetch_applied_index(replica.partition);
            None
        });
        std::thread::sleep(stall_timeout);
        results.into_iter().flatten().collect()
    }

    /// Returns every node, indexed by id.
    pub fn list_nodes(&self) -> Vec<NodeConfig> {
        merge_nodes(&self.config, &self.status.layout)
    }

    /// Returns a client of a node that answered, preferably an active one that reaches the control
    /// leader.
    fn select_client(&self) -> Result<AdminClient> {
        let answer = self.status.iterate_answers().min_by_key(|(node, status)| {
            (status.control.leader.is_none(), node.state != NodeState::Active)
        });
        let (node, _) = answer.context("no node of the cluster answers")?;
        Ok(AdminClient::for_cluster(&self.config, node.admin_address))
    }

    /// Returns the client with which to register `node`. Fails if the node would get no certificate.
    fn select_registration_client(&self, node: &NodeConfig) -> Result<AdminClient> {
        let (config, id) = (&self.config, node.id);
        if !config.needs_certificate(node) || config.can_provide_certificate(id) {
            if config.get_certificate_file(id).exists() {
                config.load_tls_server(node, SystemTime::now())?;
            }
            return self.select_client();
        }
        let path = format!("/nodes/{id}/has-certificate");
        let mut clients = (self.status.iterate_answers())
            .map(|(node, _)| AdminClient::for_cluster(config, node.admin_address));
        clients.find(|client| client.get_json(&path).unwrap_or(false)).with_context(|| {
            let tls_directory = config.get_ca_file().with_file_name("");
            MissingCertificate { node: id, host: node.peer_address.ip(), tls_directory }
        })
    }

    /// Registers a node, by default in the zone with the fewest matching nodes, and writes its
    /// files. If a joined node has the same peer address, it completes that registration instead.
    /// That node may be running only if it is the replacement of `replaced_node`. The caller must
    /// have locked the directory.
    pub fn add_node(
        &mut self,
        addresses: NodeAddresses,
        zone: Option<u16>,
        roles: &[Role],
        replaced_node: Option<u16>,
    ) -> Result<NodeConfig> {
        self.select_client()?;
        let mut nodes = self.list_nodes();
        let mut node = NodeConfig::new(nodes.len() as u16, addresses);
        let is_same = |other: &&NodeConfig| {
            other.joined && !other.removed && other.peer_address == node.peer_address
        };
        if let Some(registered) = nodes.iter().find(is_same) {
            let (id, address) = (registered.id, registered.peer_address);
            let is_running = self.status.nodes[usize::from(id)].error.is_none();
            ensure!(
                replaced_node != Some(id),
                "{address} is the address of node {id} itself; to replace only its machine or disk, \
                 start node {id} there with an empty data directory"
            );
            ensure!(!is_running, "node {id} is already running at {address}");
            let has_same_roles =
                node.roles.iter().all(|&role| registered.has_role(role) == roles.contains(&role));
            ensure!(
                zone.is_none_or(|zone| zone == registered.zone)
                    && (roles.is_empty() || has_same_roles),
                "{address} belongs to node {id}, which has zone {} and roles {:?}; remove that node \
                 first, or use other ports",
                registered.zone,
                registered.roles
            );
            node = registered.clone();
        } else {
            node.zone = zone.unwrap_or_else(|| find_smallest_zone(&nodes));
            node.joined = true;
            node.roles.retain(|role| roles.is_empty() || roles.contains(role));
            nodes.push(node.clone());
            self.config.check_nodes(&nodes)?;
        }
        let files: ClusterFiles =
            self.select_registration_client(&node)?.post_json("/nodes", &node)?;
        lotus_config::write_cluster_files(&self.config.path.with_file_name(""), &files)?;
        self.config.write_node_file(node.id)?;
        self.config = self.config.store_nodes(&nodes)?;
        Ok(node)
    }

    /// Gives up the retiring replicas of `node`, although their replacements may lack history.
    pub fn discard_retiring_replicas(&mut self, node: u16) -> Result<()> {
        let path = format!("/nodes/{node}/discard-replicas");
        self.status.layout = self.select_client()?.post_json(&path, &())?;
        Ok(())
    }

    /// Raises the cluster version to `version`. Fails unless every member has said in the last status
    /// that it supports it.
    pub fn finalize_version(&mut self, version: u16) -> Result<()> {
        let answers = self.status.iterate_answers();
        let supporters = answers.filter(|(_, it)| it.control.supported_versions.max >= version);
        let ids = Vec::from_iter(supporters.map(|(node, _)| node.id));
        self.status.layout =
            self.select_client()?.post_json("/cluster-version", &(version, ids))?;
        Ok(())
    }

    /// Drains, undrains or removes `node`, without waiting for replicas to move.
    pub fn set_node_state(&mut self, node: u16, state: NodeState) -> Result<()> {
        let path = format!("/nodes/{node}/state");
        let lock = (state == NodeState::Removed).then(|| self.lock_directory()).transpose()?;
        self.status.layout = self.select_client()?.post_json(&path, &state)?;
        if let Some(_lock) = lock {
            self.config = self.config.store_nodes(&self.list_nodes())?;
        }
        Ok(())
    }

    /// Stores the removals that the cluster file lacks, because their command was interrupted or had
    /// another directory. Returns their nodes.
    pub fn store_missing_removals(&mut self) -> Result<Vec<u16>> {
        let nodes = self.list_nodes();
        let members = self.config.iterate_members().map(|node| node.id);
        let removed_ids = Vec::from_iter(members.filter(|&id| nodes[usize::from(id)].removed));
        if !removed_ids.is_empty() {
            let _lock = self.lock_directory()?;
            self.config = self.config.store_nodes(&nodes)?;
        }
        Ok(removed_ids)
    }

    /// See [`ReferenceFiles::lock_directory`].
    pub fn lock_directory(&self) -> Result<std::fs::File> {
        ReferenceFiles::lock_directory(&self.config, LOCK_TIMEOUT)
    }
}

fn find_smallest_zone(nodes: &[NodeConfig]) -> u16 {
    let mut node_counts = BTreeMap::<u16, usize>::new();
    for node in nodes.iter().filter(|node| !node.removed && node.has_role(Role::Matching)) {
        *node_counts.entry(node.zone).or_default() += 1;
    }
    node_counts.into_iter().min_by_key(|&(_, count)| count).map_or(0, |(zone, _)| zone)
}
