//! What the cluster directories of the two sites have about each other.

use crate::read_json;
use anyhow::{Context, Result};
use lotus_config::{ClusterConfig, NodeConfig, Role, Transaction, WriteMode, write_file};
use lotus_node::{PeerNode, SiteRecord};
use lotus_types::NodeId;
use std::path::PathBuf;

/// The first record of a site that was created as a standby. Its nodes then import no reference data.
const FIRST_RECORD_FILE: &str = "standby.json";
/// The path of the other site's directory on the operator's machine, as a JSON string.
const OTHER_DIRECTORY_FILE: &str = "other-site.json";

/// Returns what the other site needs to know about the members among `nodes`.
pub fn list_peer_nodes(nodes: &[NodeConfig]) -> Vec<PeerNode> {
    let convert_node = |node: &NodeConfig| PeerNode {
        id: NodeId(node.id),
        admin_address: node.admin_address,
        order_address: node.has_role(Role::Gateway).then_some(node.order_address),
        feed_address: node.feed_address,
    };
    nodes.iter().filter(|node| !node.removed).map(convert_node).collect()
}

pub(crate) fn is_standby_directory(config: &ClusterConfig) -> bool {
    config.path.with_file_name(FIRST_RECORD_FILE).exists()
}

/// Returns the first record of the site in `config`, if that was created as a standby.
pub fn read_first_site_record(config: &ClusterConfig) -> Result<Option<SiteRecord>> {
    let path = config.path.with_file_name(FIRST_RECORD_FILE);
    is_standby_directory(config).then(|| read_json(&path)).transpose()
}

/// Returns the directory that the other site had when the standby site was created.
pub fn find_other_directory(config: &ClusterConfig) -> Result<PathBuf> {
    read_json(&config.path.with_file_name(OTHER_DIRECTORY_FILE))
        .context("the other site's directory is unknown; give it with --from")
}

pub(super) fn forget_other_directory(config: &ClusterConfig) -> Result<()> {
    let path = config.path.with_file_name(OTHER_DIRECTORY_FILE);
    if path.exists() {
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

pub(crate) fn write_site_files(
    (standby, primary): (&ClusterConfig, &ClusterConfig),
    record: &SiteRecord,
    transaction: &mut Transaction,
) -> Result<()> {
    let format_directory = |config: &ClusterConfig| serde_json::to_vec(&config.path.parent());
    for (path, contents) in [
        (standby.path.with_file_name(FIRST_RECORD_FILE), serde_json::to_vec(record)?),
        (standby.path.with_file_name(OTHER_DIRECTORY_FILE), format_directory(primary)?),
        (primary.path.with_file_name(OTHER_DIRECTORY_FILE), format_directory(standby)?),
    ] {
        transaction.track_files(&[&path])?;
        write_file(&path, &contents, WriteMode::Replace)?;
    }
    Ok(())
}
