//! Explicit cluster creation: the only operation that writes a cluster id and first records.
//!
//! A node whose data directory is empty always recovers from its peers instead, because it cannot
//! tell a new cluster from a lost disk.

use anyhow::{Context, Result};
use lotus_config::{
    ClusterConfig, Founding, NodeAddresses, NodeConfig, ReferenceData, Role, Settings, Transaction,
};
use lotus_journal::{ClusterId, Identity, OsFileSystem, create_store, get_log_path};
use lotus_transport::{Placement, PlacementNode};
use lotus_types::NodeId;
use std::path::Path;
use std::sync::Arc;

const _: () = assert!(lotus_config::MAX_NODE_COUNT <= lotus_transport::MAX_NODE_COUNT);

/// Returns four partitions per node, or two in a cluster of more than eight nodes. Each partition
/// adds work to every scheduler turn and to every connection (`journal/partition-count.md`), but a small
/// cluster needs spare ones to grow.
fn get_default_partition_count(node_count: u16) -> u16 {
    node_count.saturating_mul(if node_count <= 8 { 4 } else { 2 })
}

/// What a new cluster consists of.
#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// Node `n` is in zone `n % 3`. Fewer than three nodes need the setting `development`.
    pub node_count: u16,
    /// Four per node if `None`, or two with more than eight nodes.
    pub partition_count: Option<u16>,
    /// Settings of all nodes.
    pub settings: Settings,
    /// Instruments, firms and logins.
    pub reference_data: ReferenceData,
}

impl LocalClusterOptions {
    /// Returns `partition_count` or its default.
    pub fn get_partition_count(&self) -> u16 {
        self.partition_count.unwrap_or(get_default_partition_count(self.node_count))
    }
}

/// Writes the configuration, the secrets and every node's first records into `directory`.
/// `addresses` has one element per node. `complete_creation` runs last. A failure leaves nothing.
pub fn create_cluster(
    directory: &Path,
    addresses: &[NodeAddresses],
    options: &LocalClusterOptions,
    complete_creation: impl FnOnce(&ClusterConfig, &mut Transaction) -> Result<()>,
) -> Result<ClusterConfig> {
    found_cluster(directory, Founding::new(addresses), options, complete_creation)
}

/// Like [`create_cluster`], with the zones, roles and version of `founding`.
pub(crate) fn found_cluster(
    directory: &Path,
    founding: Founding,
    options: &LocalClusterOptions,
    complete_creation: impl FnOnce(&ClusterConfig, &mut Transaction) -> Result<()>,
) -> Result<ClusterConfig> {
    let LocalClusterOptions { node_count, settings, reference_data, .. } = options;
    assert_eq!(founding.nodes.len(), usize::from(*node_count), "the nodes must match node_count");
    let partition_count = options.get_partition_count();
    lotus_config::create_cluster_files(
        directory,
        partition_count,
        founding,
        settings,
        reference_data,
        |config, transaction| {
            let logs = config.nodes.iter().map(|node| get_log_path(&node.data_directory));
            transaction.track_new_paths(logs)?;
            create_stores(config)?;
            complete_creation(config, transaction)
        },
    )
}

/// Returns what placement needs to know about `node`.
pub fn convert_node(node: &NodeConfig) -> PlacementNode {
    PlacementNode { zone: node.zone, is_matching: node.has_role(Role::Matching) }
}

/// Returns the placement at the cluster's creation, with the nodes that have joined since.
pub fn compute_placement(config: &ClusterConfig) -> Placement {
    let nodes: Vec<_> = config.nodes.iter().map(convert_node).collect();
    let (founders, joined_nodes) =
        nodes.split_at(config.nodes.partition_point(|node| !node.joined));
    let placement = Placement::with_replica_count(
        founders,
        config.partition_count,
        config.initial_replica_count.into(),
    );
    let mut placement = placement.expect("the configuration was validated");
    joined_nodes.iter().for_each(|&node| placement.add_node(node));
    placement
}

fn create_stores(config: &ClusterConfig) -> Result<()> {
    let placement = compute_placement(config);
    config.nodes.iter().try_for_each(|node| {
        let groups = lotus_replication::list_founded_groups(&placement, NodeId(node.id));
        let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id: node.id };
        create_store(Arc::new(OsFileSystem), &node.data_directory, identity, &groups)
            .with_context(|| format!("cannot create the journal of node {}", node.id))
    })
}
