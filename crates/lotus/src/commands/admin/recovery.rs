//! `lotus admin force-recovery`.

mod survivors;

use self::survivors::{Survivor, find_survivors, find_unrecoverable_partitions, list_replicas};
use crate::commands::UsageError;
use crate::commands::status::write_waits;
use crate::output::{open_text_output, print_json};
use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{AdminClient, ClusterStatus, PartitionSummary, load_cluster_config};
use lotus_config::ClusterConfig;
use lotus_transport::CONTROL_GROUP;
use lotus_types::PartitionId;
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

const LOSS_WARNING: &str = "\
A forced recovery continues from the most recent log among the reachable replicas. Acknowledged
orders, cancels and trades that are in none of those logs are lost permanently. Each partition starts a
new generation of its history, of which members and subscribers are told, and stays closed until
`lotus admin phase` opens it.
Empty the data directory of each missing node before it returns: its log may contradict the new one.";

const MAJORITY_WARNING: &str = "\
Make sure that the missing nodes are stopped and not merely cut off, or the venue trades twice.
Until other replicas have joined, an acknowledged order is on one disk only.";

/// Resume partitions that wait for a missing node or for lost data; can lose acknowledged orders
///
/// Without --accept-data-loss it only shows the waiting partitions and what may be lost.
#[derive(clap::Args)]
pub struct ForceRecoveryArguments {
    /// Directory of the cluster
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Only this partition; repeatable. The default is every waiting partition
    #[arg(long = "partition", value_name = "N")]
    partitions: Vec<u16>,
    /// Continue from one surviving replica where a majority is lost permanently
    #[arg(long)]
    majority_lost: bool,
    /// Confirm that acknowledged orders, cancels and trades may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// How long to wait until the partitions have a leader
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u64,
}

pub fn force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    let config = &load_cluster_config(&arguments.directory)?;
    let count = config.partition_count;
    if let Some(id) = arguments.partitions.iter().find(|id| **id >= count) {
        bail!(UsageError(format!("--partition {id} is not below the partition count {count}")));
    }
    if arguments.majority_lost {
        return force_survivors(config, arguments);
    }
    let status = ClusterStatus::fetch(config, STATUS_TIMEOUT);
    let mut control_replicas = list_replicas(&status);
    control_replicas.retain(|(group, _, replica)| {
        *group == CONTROL_GROUP && replica.can_force_recovery && arguments.partitions.is_empty()
    });
    let waiting = match find_waiting_partitions(status, arguments) {
        Err(_) if !control_replicas.is_empty() => Vec::new(),
        waiting => waiting?,
    };
    let mut output = open_text_output();
    write_waits(&mut output, waiting.iter())?;
    for (_, node, _) in &control_replicas {
        writeln!(output, "The control group's replica on node {node} waits for an operator.")?;
    }
    confirm_data_loss(&mut output, arguments)?;
    for (_, node, _) in control_replicas {
        if create_client(config, node)?.force_recovery(PartitionId(CONTROL_GROUP.0))? {
            writeln!(output, "Forced the recovery of the control group on node {node}.")?;
        }
    }

    let ids: Vec<_> = waiting.iter().map(|partition| partition.id.0).collect();
    // Each replica is forced once, because a repetition would restart its copying.
    let mut forced = BTreeSet::new();
    let start = Instant::now();
    loop {
        let mut partitions = ClusterStatus::fetch(config, STATUS_TIMEOUT).partitions;
        partitions.retain(|partition| ids.contains(&partition.id.0) && partition.leader.is_none());
        let Some(first) = partitions.first() else {
            print_json(json!({ "recovered_groups": ids }))?;
            if !ids.is_empty() {
                writeln!(output, "Partitions {ids:?} have recovered, and are closed.")?;
            }
            return Ok(());
        };
        for PartitionSummary { id, replicas, .. } in &partitions {
            for replica in replicas.iter().filter(|replica| replica.can_force_recovery) {
                let node = replica.node;
                if !forced.contains(&(*id, node))
                    && create_client(config, node)?.force_recovery(*id)?
                {
                    forced.insert((*id, node));
                    writeln!(output, "Forced the recovery of partition {id} on node {node}.")?;
                }
            }
        }
        ensure!(
            start.elapsed().as_secs() < arguments.timeout_seconds,
            "partition {} has no leader after {} s: {}",
            first.id,
            arguments.timeout_seconds,
            first.describe_replicas()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// `node` need not be in the local cluster file.
fn create_client(config: &ClusterConfig, node: u16) -> Result<AdminClient> {
    let found = lotus_admin::discover_nodes(config).into_iter().find(|other| other.id == node);
    let found = found.with_context(|| format!("node {node} is not a member"))?;
    Ok(AdminClient::for_cluster(config, found.admin_address))
}

fn confirm_data_loss(output: &mut impl Write, arguments: &ForceRecoveryArguments) -> Result<()> {
    writeln!(output, "{LOSS_WARNING}")?;
    if !arguments.accept_data_loss {
        bail!(UsageError("nothing was changed; to proceed, add --accept-data-loss".to_owned()));
    }
    Ok(())
}

fn force_survivors(config: &ClusterConfig, arguments: &ForceRecoveryArguments) -> Result<()> {
    let fetch_replicas = || list_replicas(&ClusterStatus::fetch(config, STATUS_TIMEOUT));
    let is_selected =
        |id: &u16| arguments.partitions.is_empty() || arguments.partitions.contains(id);
    let replicas = fetch_replicas();
    let mut unrecoverable_ids = find_unrecoverable_partitions(&replicas, config.partition_count);
    unrecoverable_ids.retain(is_selected);
    let is_control_lost = unrecoverable_ids.pop_if(|id| *id == CONTROL_GROUP.0).is_some();
    let mut survivors = find_survivors(replicas);
    survivors.retain(|survivor| is_selected(&survivor.group.0));
    ensure!(
        !survivors.is_empty(),
        "no selected partition has a running replica that holds data and cannot reach a majority"
    );
    let mut output = open_text_output();
    survivors.iter().try_for_each(|survivor| writeln!(output, "{survivor}"))?;
    if !unrecoverable_ids.is_empty() {
        writeln!(
            output,
            "Partitions {unrecoverable_ids:?} have no replica that can continue alone."
        )?;
    }
    if is_control_lost {
        writeln!(output, "The control group has no replica that can continue alone.")?;
    }
    writeln!(output, "{MAJORITY_WARNING}")?;
    confirm_data_loss(&mut output, arguments)?;
    let ids: Vec<_> = survivors.iter().map(|survivor| survivor.group.0).collect();
    for Survivor { group, node, .. } in &survivors {
        ensure!(
            create_client(config, *node)?.force_sole_voter(PartitionId(group.0))?,
            "node {node} refused, because the state of group {group} has changed; run this again"
        );
    }
    let start = Instant::now();
    while let Some(Survivor { group, node, .. }) = survivors.first() {
        let seconds = arguments.timeout_seconds;
        ensure!(
            start.elapsed().as_secs() < seconds,
            "node {node} does not lead group {group} after {seconds} s"
        );
        std::thread::sleep(POLL_INTERVAL);
        for (group, _, replica) in fetch_replicas() {
            survivors.retain(|survivor| survivor.group != group || !replica.is_serving);
        }
    }
    print_json(json!({ "recovered_groups": ids }))?;
    ensure!(
        unrecoverable_ids.is_empty(),
        "the survivors lead, but partitions {unrecoverable_ids:?} have not recovered; see \
         `lotus status --dir {}`",
        arguments.directory.display()
    );
    ensure!(
        !is_control_lost,
        "the survivors lead, but the control group has not recovered; start the missing nodes with \
         empty data directories, and then run this again without --majority-lost"
    );
    writeln!(output, "The survivors lead. Start empty nodes to restore the other copies.")?;
    Ok(writeln!(output, "A gateway accepts logins only while it reaches a majority of the nodes.")?)
}

/// Returns the selected partitions that an override applies to, and fails if there is none.
fn find_waiting_partitions(
    ClusterStatus { mut partitions, .. }: ClusterStatus,
    ForceRecoveryArguments { partitions: ids, directory, .. }: &ForceRecoveryArguments,
) -> Result<Vec<PartitionSummary>> {
    partitions.retain(|partition| {
        (ids.is_empty() || ids.contains(&partition.id.0)) && partition.can_force_recovery()
    });
    ensure!(
        !partitions.is_empty(),
        "no selected partition waits for an override, which needs a running majority of its \
         replicas or --majority-lost; see `lotus status --dir {}`",
        directory.display()
    );
    Ok(partitions)
}
