//! Opens the journals of a stopped cluster, an archived day or a backup for offline reading.

use anyhow::{Context, Result, anyhow, ensure};
use lotus_config::{ClusterConfig, NodeConfig, Role};
use lotus_journal::{
    ClusterId, GroupId, Identity, OsFileSystem, StoreContents, read_identity, read_store,
};
use lotus_partition::audit::ClusterJournals;
use lotus_partition::journal_copy::CopyName;
use lotus_placement::{Layout, check_founding};
use lotus_types::NodeId;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

/// The journals of a cluster, and the nodes that contributed none.
pub struct OpenedJournals {
    /// The logs of the nodes that could be read. They hold every acknowledged request.
    pub journals: ClusterJournals,
    /// The number of partitions.
    pub partition_count: u16,
    /// Why each unreadable data directory could not be read.
    pub errors: Vec<anyhow::Error>,
    /// The nodes whose data directory is missing or empty.
    pub empty_nodes: Vec<u16>,
}

/// Reads every node's data directory. Fails if those of more than one zone are unreadable or empty,
/// because an acknowledged request is only known to be in two zones.
pub fn open_journals(config: &ClusterConfig) -> Result<OpenedJournals> {
    let read_node = |node: &NodeConfig| {
        let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id: node.id };
        read_store(Arc::new(OsFileSystem), &node.data_directory, identity)
    };
    let (mut stores, mut errors, mut empty_nodes) = (Vec::new(), Vec::new(), Vec::new());
    let (mut missing_nodes, placement) = (Vec::new(), crate::compute_placement(config));
    let nodes = config.iterate_members().filter(|node| node.has_role(Role::Matching));
    for (node, result) in crate::map_concurrently(nodes, |node| (node, read_node(node))) {
        match result {
            Ok(store) if !store.list_groups().is_empty() => {
                check_founding(&store, NodeId(node.id), &placement)?;
                stores.push((node.id, store));
                continue;
            }
            Ok(_) => empty_nodes.push(node.id),
            Err(error) => errors.push(anyhow!("node {}: {error}", node.id)),
        }
        missing_nodes.push(node);
    }
    if let Some(layout) = Layout::read_newest(stores.iter().map(|(_, store)| store)) {
        let has_replicas = |node| layout.iterate_hosted_groups(node).next().is_some();
        let mut unlisted_nodes = layout.placement.iterate_nodes().skip(config.nodes.len());
        if let Some(node) = unlisted_nodes.find(|&node| has_replicas(node)) {
            anyhow::bail!(
                "node {node} holds replicas but is not in this cluster file; use its own"
            );
        }
        missing_nodes.retain(|node| has_replicas(NodeId(node.id)));
        empty_nodes.retain(|&node| has_replicas(NodeId(node)));
    }
    let missing_zones: BTreeSet<_> = missing_nodes.iter().map(|node| node.zone).collect();
    ensure!(
        missing_zones.len() <= 1 && !stores.is_empty(),
        "the journals of zones {missing_zones:?} are incomplete, so acknowledged requests may be \
         missing: nodes {empty_nodes:?} have no data{}",
        errors.iter().map(|error| format!("; {error}")).collect::<String>()
    );
    let partition_count = config.partition_count;
    Ok(OpenedJournals {
        journals: ClusterJournals::new(stores),
        partition_count,
        errors,
        empty_nodes,
    })
}

/// Reads an archived day or a backup.
pub fn open_journal_copies(directory: &Path) -> Result<OpenedJournals> {
    lotus_config::Transaction::check_finished(directory)?;
    let copies = read_copies(directory)?;
    let partition_count = copies[0].0.partition_count;
    let journals = ClusterJournals::new(copies.into_iter().map(|(name, store)| (name.node, store)));
    Ok(OpenedJournals { journals, partition_count, errors: Vec::new(), empty_nodes: Vec::new() })
}

/// Returns the finished copies in `directory`. Fails unless every partition has one.
pub(crate) fn read_copies(directory: &Path) -> Result<Vec<(CopyName, StoreContents)>> {
    let (mut copies, mut first_cluster, shown) = (Vec::new(), None, directory.display());
    let describe = || format!("{shown} holds no cluster, archived day or backup");
    for entry in std::fs::read_dir(directory).with_context(describe)? {
        let entry = entry?;
        let Some(name) = entry.file_name().to_str().and_then(CopyName::parse) else { continue };
        let (file_system, path) = (Arc::new(OsFileSystem), entry.path());
        if let Some(identity) = read_identity(file_system.clone(), &path)? {
            let store = read_store(file_system, &path, identity)?;
            ensure!(
                store.list_groups() == [GroupId(name.partition.0)],
                "{} holds another partition than its name states",
                path.display()
            );
            let cluster = (identity.cluster_id, name.partition_count);
            ensure!(
                *first_cluster.get_or_insert(cluster) == cluster,
                "{shown} holds journals of more than one cluster"
            );
            copies.push((name, store));
        }
    }
    copies.sort_by_key(|(name, _)| (name.partition, name.node));
    let partition_count = copies.first().with_context(describe)?.0.partition_count;
    let is_missing = |id: &u16| !copies.iter().any(|(name, _)| name.partition.0 == *id);
    let missing: Vec<_> = (0..partition_count).filter(is_missing).collect();
    ensure!(missing.is_empty(), "{shown} has no finished copy of partitions {missing:?}");
    Ok(copies)
}
