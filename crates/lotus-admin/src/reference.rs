//! Reads and changes the instruments, firms and logins of a running cluster.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result, bail, ensure};
use lotus_access::{ReferenceChange, ReferenceRecord};
use lotus_config::ClusterConfig;
use lotus_types::PartitionId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// The answer to `GET /reference/versions`.
#[derive(Serialize, Deserialize)]
pub struct ReferenceVersions {
    /// What the node's logins reflect.
    pub node_version: u64,
    /// What the partitions that it leads have committed.
    pub partition_versions: Vec<(PartitionId, u64)>,
}

/// The answer to `GET /reference/records/{after_version}`.
#[derive(Serialize, Deserialize)]
pub struct RecordPage {
    /// The next records.
    pub records: Vec<ReferenceRecord>,
    /// Where the next page starts. It equals `after_version` at the end.
    pub version: u64,
}

/// The answer to `POST /reference/changes`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeResponse {
    /// The change has this version.
    Committed(u64),
    /// The change is invalid for this reason.
    Rejected(String),
}

/// Returns a client of a node that has the newest reference data.
fn find_newest_node(config: &ClusterConfig) -> Result<AdminClient> {
    let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
        let versions: ReferenceVersions = client.get_json("/reference/versions")?;
        Ok((versions.node_version, client.clone()))
    })?;
    let newest = answers.into_values().max_by_key(|(version, _)| *version);
    Ok(newest.context("no node answers")?.1.with_timeout(5 * NODE_TIMEOUT))
}

/// Returns every change that was made to the configured reference data, logins last.
pub fn fetch_reference_records(config: &ClusterConfig) -> Result<Vec<ReferenceRecord>> {
    let (client, mut records, mut version) = (find_newest_node(config)?, Vec::new(), 0);
    loop {
        let page: RecordPage = client.get_json(&format!("/reference/records/{version}"))?;
        records.extend(page.records);
        if std::mem::replace(&mut version, page.version) == page.version {
            records.sort_by_key(|record| matches!(record, ReferenceRecord::Login(..)));
            return Ok(records);
        }
    }
}

/// Commits `changes` in order, and waits until they are in effect in every partition and on every
/// node that answers. Returns the nodes that did not answer.
pub fn apply_reference_changes(
    config: &ClusterConfig,
    changes: &[ReferenceChange],
    timeout: Duration,
) -> Result<Vec<u16>> {
    let mut version = 0;
    for change in changes {
        let submit = || find_newest_node(config)?.post_json("/reference/changes", change);
        match retry_until(timeout, submit)
            .context("the change is not confirmed; repeating it is safe")?
        {
            ChangeResponse::Committed(committed) => version = committed,
            ChangeResponse::Rejected(reason) => bail!("{reason}"),
        }
    }
    let mut partitions: BTreeSet<_> = (0..config.partition_count).collect();
    retry_until(timeout, || {
        let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
            client.get_json::<ReferenceVersions>("/reference/versions")
        })?;
        for (partition, committed) in answers.values().flat_map(|answer| &answer.partition_versions)
        {
            partitions.retain(|&other| other != partition.0 || *committed < version);
        }
        let nodes = Vec::from_iter(answers.keys().filter(|&id| answers[id].node_version < version));
        ensure!(
            partitions.is_empty() && nodes.is_empty(),
            "the change is committed, but not yet in effect in partitions {partitions:?} and on \
             nodes {nodes:?}"
        );
        let members = crate::discover_nodes(config).into_iter();
        Ok(members.map(|node| node.id).filter(|id| !answers.contains_key(id)).collect())
    })
}
