//! Opens the journals of a stopped cluster, an archived day or a backup for offline reading.

use anyhow::{Context, Result, anyhow, ensure};
use lotus_config::{ClusterConfig, NodeConfig, Role};
use lotus_journal::{
    ClusterId, GroupId, Identity, OsFileSystem, StoreContents, read_identity, read_store,
};
use lotus_partition::audit::ClusterJournals;
use lotus_partition::journal_copy::CopyName;
use lotus_placement::{Layout, check_founding};
use lotus_replication::{detect_data_loss, is_initial_state};
use lotus_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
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
    /// What the readable data directories lack, and must fetch from their peers.
    pub missing_data: Vec<String>,
    /// Whether no node has run here since a restore, so that the journals end with the backup.
    pub is_unused_restore: bool,
}

/// Reads every node's data directory. Fails if those of more than one zone are unreadable or empty,
/// because an acknowledged request is only known to be in two zones, or if a majority of any
/// partition's replicas has lost data or never ran.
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
    let layout = Layout::read_newest(stores.iter().map(|(_, store)| store));
    if let Some(layout) = &layout {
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
    let mut groups = (stores.iter())
        .flat_map(|(_, store)| store.list_groups().into_iter().map(|group| store.get_group(group)));
    let is_unused = groups.clone().all(|stored| is_initial_state(&stored));
    ensure!(
        !is_unused || groups.any(|stored| stored.base.index > 0),
        "the cluster has never run in {}; copy each node's data directory there from its machine, \
         or read a backup",
        config.path.with_file_name("").display()
    );
    let layout = layout.unwrap_or_else(|| Layout::new(placement));
    let mut missing_data = Vec::new();
    for (node, store) in &stores {
        missing_data.extend(
            store.get_state_file().read().err().map(|error| format!("node {node}: {error}")),
        );
    }
    for group in layout.placement.iterate_groups() {
        missing_data.extend(check_replicas(group, &layout, &stores, is_unused)?);
    }
    let partition_count = config.partition_count;
    Ok(OpenedJournals {
        journals: ClusterJournals::new(stores),
        partition_count,
        errors,
        empty_nodes,
        missing_data,
        is_unused_restore: is_unused,
    })
}

/// Returns what the replicas of `group` lack. Fails if the voters without a usable log form a
/// majority, which may have committed entries that no other replica has.
fn check_replicas(
    group: GroupId,
    layout: &Layout,
    stores: &[(u16, StoreContents)],
    is_unused_restore: bool,
) -> Result<Vec<String>> {
    let (mut missing_data, mut usable_logs) = (Vec::new(), BTreeMap::new());
    let is_host = |node| layout.iterate_hosts(group).any(|host| host.0 == node);
    for (node, store) in stores.iter().filter(|(node, _)| is_host(*node)) {
        let stored = store.get_group(group);
        let mut report =
            |cause: &str| missing_data.push(format!("partition {group} on node {node} {cause}"));
        if detect_data_loss(&stored) {
            report("has lost data and has not recovered it");
        } else if is_initial_state(&stored) && !is_unused_restore {
            report("has never run");
        } else {
            if let Some(gap) = store.get_archive(group).get_coverage().gaps.first() {
                report(&format!("lacks entries {} to {}", gap.start(), gap.end()));
            }
            usable_logs.insert(*node, stored);
        }
    }
    let newest = usable_logs.values().max_by_key(|stored| stored.get_last_position());
    let voters = newest.map_or(0, |stored| {
        stored.entries.last().map_or(stored.base_configuration, |entry| entry.configuration).voters
    });
    let missing_voters = usable_logs.keys().fold(voters, |voters, node| voters & !(1 << node));
    ensure!(
        newest.is_some() && missing_voters.count_ones() <= voters.count_ones() / 2,
        "only nodes {:?} have a usable log of partition {group}, so acknowledged requests may be \
         missing{}",
        Vec::from_iter(usable_logs.keys()),
        missing_data.iter().map(|cause| format!("; {cause}")).collect::<String>()
    );
    Ok(missing_data)
}

/// Reads an archived day or a backup.
pub fn open_journal_copies(directory: &Path) -> Result<OpenedJournals> {
    lotus_config::Transaction::check_finished(directory)?;
    let copies = read_copies(directory)?;
    let partition_count = copies[0].0.partition_count;
    let journals = ClusterJournals::new(copies.into_iter().map(|(name, store)| (name.node, store)));
    Ok(OpenedJournals {
        journals,
        partition_count,
        errors: Vec::new(),
        empty_nodes: Vec::new(),
        missing_data: Vec::new(),
        is_unused_restore: false,
    })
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
