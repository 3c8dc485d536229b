//! The file in which `resume-without` records, for `force-recovery`, the terms in which groups resumed.
//!
//! A standby that was cut off from a resumed group cannot know that its last entries may have been
//! replaced. If it then outlives the others, only this file says so.

use anyhow::{Context, Result};
use lotus_admin::{AdminClient, ClusterStatus, PartitionSummary};
use lotus_config::{ClusterConfig, WriteMode, open_text, write_file};
use std::collections::BTreeMap;
use std::path::Path;

const FILE_NAME: &str = "fence-terms.json";

/// Returns the fence term of each group id.
fn read_fence_terms(directory: &Path) -> Result<BTreeMap<u16, u64>> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists()? {
        return Ok(BTreeMap::new());
    }
    serde_json::from_reader(open_text(&path)?).with_context(|| format!("{}", path.display()))
}

/// Must precede each call that resumes a replica of `groups`.
pub(super) fn store_fence_terms(directory: &Path, groups: &[&PartitionSummary]) -> Result<()> {
    let old_terms = read_fence_terms(directory)?;
    let mut terms = old_terms.clone();
    for group in groups {
        let term = terms.entry(group.id.0).or_default();
        *term = (*term).max(group.term + 1);
    }
    if terms != old_terms {
        write_file(&directory.join(FILE_NAME), &serde_json::to_vec(&terms)?, WriteMode::Replace)?;
    }
    Ok(())
}

/// Sends the stored terms to each replica that has answered `status`. Must precede an override.
pub(super) fn send_fence_terms(
    directory: &Path,
    config: &ClusterConfig,
    status: &ClusterStatus,
) -> Result<()> {
    let terms = read_fence_terms(directory)?;
    for group in status.iterate_groups() {
        let Some(&term) = terms.get(&group.id.0) else { continue };
        let nodes = group.replicas.iter().map(|replica| &status.nodes[usize::from(replica.node)]);
        for node in nodes.filter(|node| node.error.is_none()) {
            AdminClient::for_cluster(config, node.admin_address)
                .raise_fence_term(group.id, term)?;
        }
    }
    Ok(())
}
