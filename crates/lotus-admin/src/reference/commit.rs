//! Commits changes of the reference data once, through any node that can reach the control group.

use super::{ChangeResponse, MAX_CHANGE_COUNT, list_reference_nodes};
use crate::broadcast::retry_until;
use anyhow::{Context, Result, bail};
use lotus_access::{ChangeRequest, ReferenceChange, ReferenceRecord};
use lotus_config::ClusterConfig;
use std::time::Duration;

/// Returns the newest version of the reference data that a node has.
pub fn fetch_reference_version(config: &ClusterConfig, timeout: Duration) -> Result<u64> {
    retry_until(timeout, || Ok(list_reference_nodes(config)?[0].0.node_version))
}

/// Like [`commit_changes_since`], for changes that are not derived from an earlier read.
pub fn commit_reference_changes(
    config: &ClusterConfig,
    changes: &[ReferenceChange],
    timeout: Duration,
) -> Result<(u64, Vec<ReferenceRecord>)> {
    commit_changes_since(config, fetch_reference_version(config, timeout)?, changes, timeout)
}

/// Commits `changes` in order. Returns the last version and the record that results from each.
/// Fails at a change that would overwrite what another command has written after `base_version`.
pub fn commit_changes_since(
    config: &ClusterConfig,
    base_version: u64,
    changes: &[ReferenceChange],
    timeout: Duration,
) -> Result<(u64, Vec<ReferenceRecord>)> {
    let command_id = getrandom::u64().map_err(anyhow::Error::msg)?;
    let (mut last_version, mut results, mut untried_nodes) = (0, Vec::new(), Vec::new());
    while let remaining @ [_, ..] = &changes[results.len()..] {
        let changes = remaining[..remaining.len().min(MAX_CHANGE_COUNT)].to_vec();
        let request =
            ChangeRequest { command_id, base_version, first_index: results.len(), changes };
        let submit = || {
            if untried_nodes.is_empty() {
                untried_nodes = list_reference_nodes(config)?;
            }
            let response = untried_nodes[0].1.post_json("/reference/changes", &request);
            response.inspect_err(|_| drop(untried_nodes.remove(0)))
        };
        let response = retry_until(timeout, submit);
        match response.context("the change is not confirmed; repeating it is safe")? {
            ChangeResponse::Committed { version, records } => {
                last_version = version;
                results.extend(records);
            }
            ChangeResponse::Rejected(reason) if results.is_empty() => bail!("{reason}"),
            ChangeResponse::Rejected(reason) => {
                bail!("{reason}; {} earlier changes are committed", results.len())
            }
        }
    }
    Ok((last_version, results))
}
