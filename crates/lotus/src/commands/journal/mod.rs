//! `lotus journal`: offline verification and export of a cluster's journals.

mod export;

use anyhow::{Result, ensure};
use lotus_bench::{Interrupt, check_recording_files};
use lotus_config::ClusterConfig;
use lotus_control::{LocalCluster, OpenedJournals, open_journal_copies, open_journals};
use lotus_types::PartitionId;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Verifies, checks or exports the journals of a stopped cluster.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Replays every replica's files and compares books, sessions and snapshots between replicas.
    Verify {
        /// The directory of a cluster, an archived day or a backup.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
    /// Verifies the replicas, and compares them with what `lotus bench --record` saved.
    Check {
        /// The cluster's directory, with a copy of each node's data directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// The recordings of the last load. No two may have a session in common.
        #[arg(value_name = "RECORDING", required = true)]
        recording_files: Vec<PathBuf>,
        /// How far a node's clock may be ahead of a recording machine's, for order deadlines.
        #[arg(long, value_name = "MS", default_value_t = 0)]
        clock_tolerance_ms: u64,
    },
    /// Writes the applied requests or the trades as CSV to standard output.
    Export {
        /// The directory of a cluster, an archived day or a backup.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// What to export.
        #[arg(long)]
        kind: export::Kind,
    },
}

pub fn run(Arguments { operation }: Arguments) -> Result<()> {
    match operation {
        Operation::Verify { directory } => verify_partitions(&open_with_warnings(&directory)?),
        Operation::Check { directory, recording_files, clock_tolerance_ms } => {
            let clock_tolerance = Duration::from_millis(clock_tolerance_ms);
            check_recordings(
                open_cluster(&directory)?.get_config(),
                &recording_files,
                clock_tolerance,
            )
        }
        Operation::Export { directory, kind } => {
            let opened = open_with_warnings(&directory)?;
            export::write_rows(&opened.journals, (0..opened.partition_count).map(PartitionId), kind)
        }
    }
}

fn open_cluster(directory: &Path) -> Result<LocalCluster> {
    let cluster = LocalCluster::open(directory)?;
    if !cluster.list_running_nodes()?.is_empty() {
        eprintln!("warning: the cluster is running, so its files may change while they are read");
    }
    Ok(cluster)
}

fn open_with_warnings(directory: &Path) -> Result<OpenedJournals> {
    if !LocalCluster::exists(directory) {
        return open_journal_copies(directory);
    }
    let opened = open_journals(open_cluster(directory)?.get_config())?;
    opened.errors.iter().for_each(|error| eprintln!("warning: {error}"));
    opened.empty_nodes.iter().for_each(|node| eprintln!("warning: node {node} has no data"));
    Ok(opened)
}

fn check_recordings(
    config: &ClusterConfig,
    paths: &[PathBuf],
    clock_tolerance: Duration,
) -> Result<()> {
    let result = check_recording_files(config, paths, clock_tolerance, &Interrupt::install()?)?;
    let (request_count, violation_count) = (result.request_count, result.violations.len());
    let mut output = io::stdout().lock();
    writeln!(output, "History: {request_count} journaled requests, {violation_count} violations")?;
    result.violations.iter().try_for_each(|violation| writeln!(output, "  {violation}"))?;
    ensure!(violation_count == 0, "the history has violations");
    Ok(())
}

fn verify_partitions(opened: &OpenedJournals) -> Result<()> {
    let (mut output, mut problem_count) = (io::stdout().lock(), opened.errors.len());
    writeln!(output, "partition  replicas  common index  last index  snapshots  resting orders")?;
    for partition in (0..opened.partition_count).map(PartitionId) {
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
