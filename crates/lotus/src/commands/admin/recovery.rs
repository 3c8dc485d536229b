//! `lotus admin force-recovery`.

use crate::commands::UsageError;
use crate::commands::status::write_waits;
use anyhow::{Result, bail, ensure};
use lotus_control::{ClusterStatus, LocalCluster, PartitionSummary};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

const LOSS_WARNING: &str = "\
A forced recovery continues from the most recent log among the reachable replicas. Acknowledged
orders, cancels and trades that are in none of those logs are lost for good, and their sequence and
report numbers are used again, so members and subscribers must reconcile and start afresh.
Empty the data directory of each missing node before it returns: its log may contradict the new one.";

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
    /// Confirm that acknowledged orders, cancels and trades may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// How long to wait until the partitions trade
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 60)]
    timeout_seconds: u64,
}

pub fn force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    let cluster = LocalCluster::open(&arguments.directory)?;
    let waiting = find_waiting_partitions(&cluster, arguments)?;
    let mut output = io::stdout().lock();
    write_waits(&mut output, waiting.iter())?;
    writeln!(output, "{LOSS_WARNING}")?;
    if !arguments.accept_data_loss {
        bail!(UsageError("nothing was changed; to proceed, add --accept-data-loss".to_owned()));
    }

    let ids: Vec<_> = waiting.iter().map(|partition| partition.id.0).collect();
    // Each replica is forced once, because a repetition would restart its copying.
    let mut forced = BTreeSet::new();
    let start = Instant::now();
    loop {
        let mut partitions = ClusterStatus::fetch(cluster.get_config(), STATUS_TIMEOUT).partitions;
        partitions.retain(|partition| ids.contains(&partition.id.0) && partition.leader.is_none());
        let Some(first) = partitions.first() else {
            return Ok(writeln!(output, "Partitions {ids:?} are trading.")?);
        };
        for PartitionSummary { id, replicas, .. } in &partitions {
            for replica in replicas.iter().filter(|replica| replica.can_force_recovery) {
                let node = replica.node;
                if !forced.contains(&(*id, node))
                    && cluster.get_admin_client(node).force_recovery(*id)?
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

/// Returns the selected partitions that an override applies to, and fails if there is none.
fn find_waiting_partitions(
    cluster: &LocalCluster,
    ForceRecoveryArguments { partitions: ids, directory, .. }: &ForceRecoveryArguments,
) -> Result<Vec<PartitionSummary>> {
    let count = cluster.get_config().partition_count;
    if let Some(id) = ids.iter().find(|id| **id >= count) {
        bail!(UsageError(format!("--partition {id} is not below the partition count {count}")));
    }
    let mut partitions = ClusterStatus::fetch(cluster.get_config(), STATUS_TIMEOUT).partitions;
    partitions.retain(|partition| {
        (ids.is_empty() || ids.contains(&partition.id.0)) && partition.can_force_recovery()
    });
    ensure!(
        !partitions.is_empty(),
        "no selected partition waits for an override, which needs a running majority of its \
         replicas; see `lotus status --dir {}`",
        directory.display()
    );
    Ok(partitions)
}
