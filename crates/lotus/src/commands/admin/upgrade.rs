//! `lotus admin upgrade`.

use super::nodes::{open_cluster, wait_until};
use crate::output::print_result;
use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{
    ClusterStatus, Directory, NodeAdministration, check_missing_rows, find_other_directory,
    load_cluster_config, read_first_site_record,
};
use lotus_config::ClusterConfig;
use lotus_ledger::RULES_VERSION;
use lotus_node::SiteRole;
use lotus_partition::PartitionStatus;
use lotus_transport::NodeState;
use lotus_types::MAX_CLUSTER_VERSION;
use serde_json::json;
use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster version, the versions that each node supports, and the next step
    Status {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Switch to the rules and formats of this release; the previous release cannot run afterwards
    ///
    /// Install this release first, with `lotus admin rolling-restart`. Until this command, the nodes behave
    /// as the previous release did, and it can be installed again in the same way.
    Finalize {
        /// Directory of the cluster
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// How long to wait until every replica has applied its log, and then for the new rules
        #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
        timeout_seconds: u64,
        /// Confirm that no login or instrument whose row was deleted under 0.1.0 is active. The command
        /// asks for it if the files of the venue's first site are not on this machine
        #[arg(long = "deleted-rows-are-revoked")]
        are_rows_checked: bool,
    },
}

/// Fails unless every member runs a release with this command's cluster version, and has the leaders' output.
fn check_releases(status: &ClusterStatus) -> Result<()> {
    ensure!(
        status.find_site_role() != Some(SiteRole::Standby)
            || status.get_rules_version() >= Some(RULES_VERSION),
        "this standby site has not received the new rules; finalize the primary site first"
    );
    for node in status.nodes.iter().filter(|node| node.state != NodeState::Removed) {
        let (id, Some(answer)) = (node.id, &node.parsed_status) else {
            bail!(
                "node {} does not answer, so its release is unknown; start or remove it",
                node.id
            );
        };
        let version = answer.control.supported_versions.max;
        ensure!(
            version >= MAX_CLUSTER_VERSION,
            "node {id} supports only version {version}; install this release there, and run \
             `lotus admin rolling-restart`"
        );
        ensure!(
            version == MAX_CLUSTER_VERSION,
            "node {id} supports version {version}, but this program only {MAX_CLUSTER_VERSION}; \
             run this command with the nodes' release"
        );
        ensure!(
            !answer.has_different_output(),
            "the output of a replica on node {id} differs from its leader's; see `lotus status`"
        );
    }
    Ok(())
}

/// Fails unless every voter has applied its partition's log up to the commit index in `start`. This
/// release may fail or hang on an entry, and only the previous one could then repair the partition.
fn check_ledgers(status: &ClusterStatus, start: &ClusterStatus) -> Result<()> {
    for (node, answer) in status.iterate_answers() {
        for PartitionStatus { partition, phase, stop_cause, replica, .. } in &answer.partitions {
            let name = format!("the replica of partition {partition} on node {}", node.id);
            let commit_index = start.partitions[usize::from(partition.0)].commit_index;
            if let Some(cause) = stop_cause {
                bail!("{name} has stopped, because {cause}");
            }
            ensure!(
                replica.is_learner || phase.is_running() && replica.applied_index >= commit_index,
                "{name} has not applied the log up to entry {commit_index} with this release"
            );
        }
    }
    Ok(())
}

/// Checks the files of this site, and those of the other if they may stem from 0.1.0: an earlier release
/// has given a standby site a row for every record.
fn check_rows(config: &ClusterConfig, are_rows_checked: bool) -> Result<()> {
    let directory = Directory::fetch_with_logins(config)?;
    check_missing_rows(config, &directory)?;
    match find_other_directory(config).and_then(|path| load_cluster_config(&path)) {
        Ok(other) if other.creating_release.is_none() => check_missing_rows(&other, &directory),
        Err(_) if !are_rows_checked && has_unchecked_rows(config)? => bail!(
            "release 0.4.0 has given this site's files a row for every login and instrument, and the \
             first site's files are not on this machine. If the venue has ever run 0.1.0, revoke or \
             delist what you deleted from the files then. Add --deleted-rows-are-revoked"
        ),
        _ => Ok(()),
    }
}

/// Returns whether the site was created as a standby site by a release that did not check the rows.
fn has_unchecked_rows(config: &ClusterConfig) -> Result<bool> {
    let is_earlier = config.creating_release.as_deref().is_none_or(|it| it.starts_with("0.4."));
    Ok(is_earlier && read_first_site_record(config)?.is_some())
}

fn check_completion(status: &ClusterStatus) -> Result<()> {
    for (node, answer) in status.iterate_answers() {
        let version = answer.control.cluster_version;
        ensure!(version >= MAX_CLUSTER_VERSION, "node {} still has version {version}", node.id);
    }
    for partition in &status.partitions {
        let mut replicas = status.iterate_answers().flat_map(|(_, answer)| &answer.partitions);
        ensure!(
            replicas.any(|it| it.partition == partition.id && it.rules_version >= RULES_VERSION),
            "the new rules start with its next leader: {}",
            partition.describe_group()
        );
    }
    Ok(())
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Status { directory } => print_versions(&open_cluster(&directory)?.status),
        Command::Finalize { directory, timeout_seconds, are_rows_checked } => {
            finalize_upgrade(open_cluster(&directory)?, timeout_seconds, are_rows_checked)
        }
    }
}

fn print_versions(status: &ClusterStatus) -> Result<()> {
    let version = status.get_cluster_version().context("no node of the cluster answers")?;
    let (mut lines, mut nodes) = (vec![format!("The cluster has version {version}.")], Vec::new());
    for node in status.nodes.iter().filter(|node| node.state != NodeState::Removed) {
        let (id, answer) = (node.id, node.parsed_status.as_ref());
        let versions = answer.map(|answer| answer.control.supported_versions);
        let has_different_output = answer.is_some_and(|answer| answer.has_different_output());
        let remark = if has_different_output { "; its output differs from a leader's" } else { "" };
        lines.push(match versions {
            Some(it) => format!("Node {id} supports versions {} to {}{remark}.", it.min, it.max),
            None => format!("Node {id} does not answer."),
        });
        nodes.push(json!({
            "node": id,
            "supported_versions": versions,
            "has_different_output": has_different_output,
        }));
    }
    let upgrade = status.describe_upgrade();
    let is_upgrading = upgrade.is_some();
    lines.push(upgrade.unwrap_or("No upgrade awaits its finalization.".to_owned()));
    let value = json!({ "cluster_version": version, "is_upgrading": is_upgrading, "nodes": nodes });
    print_result(lines.join("\n"), value)
}

/// Returns once the replicas of both sites have shown that this release applies their logs.
fn wait_for_ledgers(cluster: &mut NodeAdministration, timeout_seconds: u64) -> Result<()> {
    let (config, start) = (cluster.config.clone(), cluster.status.clone());
    // The previous release cannot read such a log anyway.
    if start.get_rules_version() >= Some(RULES_VERSION) {
        return Ok(());
    }
    wait_until(cluster, timeout_seconds, |status| {
        check_releases(status)?;
        check_ledgers(status, &start)?;
        lotus_admin::check_other_site_ledgers(&config).context("on the other site")
    })
}

fn finalize_upgrade(
    mut cluster: NodeAdministration,
    timeout_seconds: u64,
    are_rows_checked: bool,
) -> Result<()> {
    let is_due = cluster.status.get_cluster_version() != Some(MAX_CLUSTER_VERSION);
    let timeout = Duration::from_secs(timeout_seconds);
    if is_due {
        // A standby site copies its records from the primary site, which is finalized first.
        let is_primary = cluster.status.find_site_role() != Some(SiteRole::Standby);
        if is_primary {
            check_rows(&cluster.config, are_rows_checked).context("nothing was changed")?;
        }
        // A rolling restart could be installing the previous release again.
        let config = cluster.config.clone();
        lotus_admin::run_with_restart_lease(&config, timeout, |_| {
            cluster.refresh()?;
            check_releases(&cluster.status)
                .and_then(|()| lotus_admin::check_other_site_version(&config, MAX_CLUSTER_VERSION))
                .and_then(|()| wait_for_ledgers(&mut cluster, timeout_seconds))
                .and_then(|()| match is_primary {
                    true => lotus_admin::check_legacy_restrictions(&config, timeout),
                    false => Ok(()),
                })
                .map_err(|error| error.context("nothing was changed"))?;
            cluster.finalize_version(MAX_CLUSTER_VERSION)
        })?;
    } else if cluster.status.get_supported_version() > Some(MAX_CLUSTER_VERSION) {
        check_releases(&cluster.status)?;
    }
    wait_until(&mut cluster, timeout_seconds, check_completion)?;
    if is_due {
        lotus_admin::wait_for_standby_version(&cluster.config, MAX_CLUSTER_VERSION, timeout)?;
    }
    print_result(
        format!("The cluster has version {MAX_CLUSTER_VERSION}."),
        json!({ "cluster_version": MAX_CLUSTER_VERSION }),
    )
}
