//! Commits changes of the reference data once, through any node that can reach the control group.

use super::{ChangeResponse, Directory, MAX_CHANGE_COUNT, list_reference_nodes};
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result, bail, ensure};
use lotus_access::{ChangeRequest, ReferenceChange, ReferenceRecord};
use lotus_config::ClusterConfig;
use lotus_types::{FirmId, Permissions, RiskGroupId, RiskScope, SessionId};
use std::time::Duration;

/// Returns the newest version of the reference data that a node has.
pub fn fetch_reference_version(config: &ClusterConfig, timeout: Duration) -> Result<u64> {
    retry_until(timeout, || Ok(list_reference_nodes(config)?[0].0.node_version))
}

/// Fails if a reachable partition would refuse a login of `changes`, because its session has traded
/// there for another firm or risk group. That needs a control group which has lost the former login.
pub fn check_login_firms(
    config: &ClusterConfig,
    changes: &[ReferenceChange],
    timeout: Duration,
) -> Result<()> {
    let logins = Vec::from_iter(changes.iter().filter_map(|change| match *change {
        ReferenceChange::AddLogin(session, firm, _, Permissions { risk_group, .. }) => {
            Some((session, RiskScope { firm, risk_group }))
        }
        ReferenceChange::Import(ReferenceRecord::Login(session, login)) => {
            let risk_group = login.permissions.risk_group;
            login.hashes.map(|_| (session, RiskScope { firm: login.firm, risk_group }))
        }
        _ => None,
    }));
    if logins.is_empty() {
        return Ok(());
    }
    let conflicts = retry_until(timeout, || {
        call_all_nodes(config, 5 * NODE_TIMEOUT, |client| {
            let answers =
                logins.chunks(MAX_CHANGE_COUNT).map(|batch| find_other_scope(client, batch));
            answers.filter_map(Result::transpose).next().transpose()
        })
    })?;
    if let Some((session, RiskScope { firm, risk_group })) =
        conflicts.into_values().flatten().next()
    {
        let group = match risk_group {
            RiskGroupId::NONE => String::new(),
            _ => format!(" in risk group {risk_group}"),
        };
        bail!(
            "session {session} has traded for firm {firm}{group}, and keeps its firm and risk group permanently; use a new \
             session id"
        );
    }
    Ok(())
}

/// Returns one of `logins` that the node knows with another scope. Release 0.4.0 compares only firms.
fn find_other_scope(
    client: &crate::AdminClient,
    logins: &[(SessionId, RiskScope)],
) -> Result<Option<(SessionId, RiskScope)>> {
    match client.post_json("/reference/other-scope", &logins) {
        Err(error) if error.is::<crate::admin::UnknownRoute>() => {
            let firms = Vec::from_iter(logins.iter().map(|(session, scope)| (session, scope.firm)));
            let conflict: Option<(SessionId, FirmId)> =
                client.post_json("/reference/other-firm", &firms)?;
            Ok(conflict.map(|(session, firm)| (session, RiskScope::from_firm(firm))))
        }
        result => result,
    }
}

/// Returns whether the reference data lacks `firm`, and the firms file does not list it with `name`.
pub fn is_new_firm(
    config: &ClusterConfig,
    firm: FirmId,
    name: &str,
    timeout: Duration,
) -> Result<bool> {
    let rows = lotus_config::read_firms(&config.firms_file).ok();
    let is_listed = rows.iter().flatten().any(|row| row.id == firm && row.name == name);
    Ok(!is_listed
        && retry_until(timeout, || Directory::fetch_summary(config, None))?
            .find_firm(firm)
            .is_err())
}

/// Fails unless every partition confirms that it has no session of the new `firm`, whose drop copy
/// would include their reports. There are such sessions if the control group has lost a former firm.
pub fn check_firm_unused(config: &ClusterConfig, firm: FirmId, timeout: Duration) -> Result<()> {
    let path = format!("/reference/has-sessions/{firm}");
    let counts = crate::protection::collect_partitions::<u64>(
        config,
        0..config.partition_count,
        timeout,
        |client, _| client.get_json(&path),
    )
    .with_context(|| format!("nothing was changed; cannot check that the id {firm} is unused"))?;
    ensure!(
        counts.into_values().all(|count| count == 0),
        "the id {firm} belongs to a firm whose record is lost, and gives access to its reports; use \
         a new id, or list the former firm in the firms file to add it again"
    );
    Ok(())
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
    crate::standby::check_primary(config)?;
    check_login_firms(config, changes, timeout)?;
    crate::legacy_restrictions::check_new_listings(config, changes)?;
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
        let response = crate::standby::retry_on_primary(config, timeout, submit);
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
