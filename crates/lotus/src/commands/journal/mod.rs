//! `lotus journal`: offline verification and export of a cluster's journals.

mod export;

use anyhow::{Result, ensure};
use lotus_control::{LocalCluster, OpenedJournals, open_journals};
use lotus_types::PartitionId;
use std::io::{self, Write};
use std::path::PathBuf;

/// Verifies or exports the journals of a stopped cluster.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Replays every replica's files and compares books, sessions and snapshots between replicas.
    Verify {
        /// The cluster's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Writes the applied requests or the trades as CSV to standard output.
    Export {
        /// The cluster's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// What to export.
        #[arg(long)]
        kind: export::Kind,
    },
}

pub fn run(Arguments { operation }: Arguments) -> Result<()> {
    let (Operation::Verify { directory } | Operation::Export { directory, .. }) = &operation;
    let cluster = LocalCluster::open(directory)?;
    if !cluster.list_running_nodes()?.is_empty() {
        eprintln!("warning: the cluster is running, so its files may change while they are read");
    }
    let opened = open_journals(cluster.get_config())?;
    opened.errors.iter().for_each(|error| eprintln!("warning: {error}"));
    opened.empty_nodes.iter().for_each(|node| eprintln!("warning: node {node} has no data"));
    let partitions = (0..cluster.get_config().partition_count).map(PartitionId);
    match operation {
        Operation::Verify { .. } => verify_partitions(&opened, partitions),
        Operation::Export { kind, .. } => export::write_rows(&opened.journals, partitions, kind),
    }
}

fn verify_partitions(
    opened: &OpenedJournals,
    partitions: impl Iterator<Item = PartitionId>,
) -> Result<()> {
    let (mut output, mut problem_count) = (io::stdout().lock(), opened.errors.len());
    writeln!(output, "partition  replicas  common index  last index  snapshots  resting orders")?;
    for partition in partitions {
        match opened.journals.verify_partition(partition) {
            Ok(summary) => writeln!(
                output,
                "{partition:>9}  {:>8}  {:>12}  {:>10}  {:>9}  {:>14}",
                summary.replica_count,
                summary.common_index,
                summary.last_index,
                summary.snapshot_count,
                summary.order_count
            )?,
            Err(error) => {
                eprintln!("{error}");
                problem_count += 1;
            }
        }
    }
    ensure!(problem_count == 0, "{problem_count} nodes or partitions failed verification");
    Ok(writeln!(output, "All replicas agree.")?)
}
