//! Opens the journals of a stopped cluster for offline reading.

use anyhow::{Result, anyhow, ensure};
use lotus_config::{ClusterConfig, NodeConfig, Role};
use lotus_journal::{ClusterId, Identity, OsFileSystem, read_store};
use lotus_venue::audit::ClusterJournals;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The journals of a cluster, and the nodes that contributed none.
pub struct OpenedJournals {
    /// The logs of the nodes that could be read. They hold every acknowledged request.
    pub journals: ClusterJournals,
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
    let mut missing_zones = BTreeSet::new();
    std::thread::scope(|scope| {
        let nodes = config.nodes.iter().filter(|node| node.has_role(Role::Matching));
        let readers: Vec<_> =
            nodes.map(|node| (node, scope.spawn(move || read_node(node)))).collect();
        for (node, reader) in readers {
            match reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(store) if !store.list_groups().is_empty() => {
                    stores.push((node.id, store));
                    continue;
                }
                Ok(_) => empty_nodes.push(node.id),
                Err(error) => errors.push(anyhow!("node {}: {error}", node.id)),
            }
            missing_zones.insert(node.zone);
        }
    });
    ensure!(
        missing_zones.len() <= 1 && !stores.is_empty(),
        "the journals of zones {missing_zones:?} are incomplete, so acknowledged requests may be \
         missing: nodes {empty_nodes:?} have no data{}",
        errors.iter().map(|error| format!("; {error}")).collect::<String>()
    );
    Ok(OpenedJournals { journals: ClusterJournals::new(stores), errors, empty_nodes })
}
