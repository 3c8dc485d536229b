//! `lotus journal`: offline verification and export of a cluster's journals.

mod export;

use anyhow::{Result, ensure};
use lotus_bench::{Interrupt, check_recording_files};
use lotus_config::ClusterConfig;
use lotus_control::{LocalCluster, OpenedJournals, open_journals};
use lotus_types::PartitionId;
use std::io::{self, Write};
use std::path::PathBuf;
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
        /// The cluster's directory.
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
        /// The cluster's directory.
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// What to export.
        #[arg(long)]
        kind: export::Kind,
    },
}

pub fn run(Arguments { operation }: Arguments) -> Result<()> {
    let (Operation::Verify { directory }
    | Operation::Check { directory, .. }
    | Operation::Export { directory, .. }) = &operation;
    let cluster = LocalCluster::open(directory)?;
    if !cluster.list_running_nodes()?.is_empty() {
        eprintln!("warning: the cluster is running, so its files may change while they are read");
    }
    let config = cluster.get_config();
    let partitions = (0..config.partition_count).map(PartitionId);
    match operation {
        Operation::Verify { .. } => verify_partitions(&open_with_warnings(config)?, partitions),
        Operation::Check { recording_files, clock_tolerance_ms, .. } => {
            check_recordings(config, &recording_files, Duration::from_millis(clock_tolerance_ms))
        }
        Operation::Export { kind, .. } => {
            export::write_rows(&open_with_warnings(config)?.journals, partitions, kind)
        }
    }
}

fn open_with_warnings(config: &ClusterConfig) -> Result<OpenedJournals> {
    let opened = open_journals(config)?;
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
