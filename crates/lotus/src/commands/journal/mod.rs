//! `lotus journal`: offline verification and export of a cluster's journals.

mod book;
pub(super) mod export;
mod lost;
mod trace;

pub(super) use lost::{LOST_FILES, LOST_GAPS_FILE, write_lost_files};

use crate::output::{print_result, run_with_progress, start_progress};
use anyhow::{Result, ensure};
use lotus_admin::{
    DayParts, Interrupt, LocalCluster, OpenedJournals, open_journal_copies, open_journals,
};
use lotus_bench::check_recording_files;
use lotus_config::ClusterConfig;
use lotus_partition::audit::{AuditError, VerifySummary};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Verify, export or query the journals of a stopped cluster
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
    Trace(trace::Arguments),
    Book(book::Arguments),
}

pub fn run(Arguments { operation }: Arguments) -> Result<()> {
    match operation {
        Operation::Trace(arguments) => trace::run(arguments),
        Operation::Book(arguments) => book::run(arguments),
        Operation::Verify { directory } => {
            let parts = DayParts::find(&directory);
            let enclosing_part = parts.as_ref().and_then(DayParts::find_enclosing_part);
            verify_partitions(&open_with_warnings(enclosing_part.unwrap_or(&directory))?)
        }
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
            let export = || export::write_rows(&opened, kind);
            // Rows that reach the terminal, also through a pager, would mix with the progress.
            let is_file = std::fs::metadata("/dev/stdout").is_ok_and(|output| output.is_file());
            if is_file { run_with_progress("Exporting", export) } else { export() }
        }
    }
}

fn open_cluster(directory: &Path) -> Result<LocalCluster> {
    let cluster = LocalCluster::open(directory)?;
    if !cluster.list_locked_nodes()?.is_empty() {
        eprintln!("warning: the cluster is running, so its files may change while they are read");
    }
    Ok(cluster)
}

fn open_with_warnings(directory: &Path) -> Result<OpenedJournals> {
    let opened = if LocalCluster::exists(directory) {
        let cluster = open_cluster(directory)?;
        run_with_progress("Reading the journals", || open_journals(cluster.get_config()))?
    } else {
        open_journal_copies(directory)?
    };
    list_defects(&opened).iter().for_each(|defect| eprintln!("warning: {defect}"));
    if opened.is_unused_restore {
        eprintln!("warning: no node has run here since the restore, so this reads only the backup");
    }
    Ok(opened)
}

fn list_defects(opened: &OpenedJournals) -> Vec<String> {
    (opened.errors.iter().map(ToString::to_string))
        .chain(opened.empty_nodes.iter().map(|node| format!("node {node} has no data")))
        .chain(opened.missing_data.iter().cloned())
        .collect()
}

fn check_recordings(
    config: &ClusterConfig,
    paths: &[PathBuf],
    clock_tolerance: Duration,
) -> Result<()> {
    let interrupt = Interrupt::install()?;
    let result = run_with_progress("Checking the history", || {
        check_recording_files(config, paths, clock_tolerance, &interrupt)
    })?;
    let (request_count, violation_count) = (result.request_count, result.violations.len());
    let mut text =
        format!("History: {request_count} journaled requests, {violation_count} violations");
    text.extend(result.violations.iter().map(|violation| format!("\n  {violation}")));
    print_result(
        text,
        json!({ "journaled_requests": request_count, "violations": result.violations }),
    )?;
    ensure!(violation_count == 0, "the history has violations");
    Ok(())
}

fn verify_partitions(opened: &OpenedJournals) -> Result<()> {
    let mut text =
        "partition  replicas  common index  last index  snapshots  resting orders".to_owned();
    let mut errors = list_defects(opened);
    let mut partitions = Vec::new();
    let progress = start_progress("Verifying partitions", Some(opened.partition_count.into()));
    for partition in progress.wrap_iter(opened.iterate_partitions()) {
        match opened.journals.verify_partition(partition) {
            Ok(VerifySummary {
                replica_count,
                common_index,
                last_index,
                is_awaiting_skip,
                snapshot_count,
                order_count,
            }) => {
                if is_awaiting_skip {
                    let index = last_index + 1;
                    eprintln!("warning: {}", AuditError::AwaitingSkip { partition, index });
                }
                text += &format!(
                    "\n{partition:>9}  {replica_count:>8}  {common_index:>12}  {last_index:>10}  \
                     {snapshot_count:>9}  {order_count:>14}"
                );
                partitions.push(json!({
                    "id": partition, "replica_count": replica_count, "common_index": common_index,
                    "last_index": last_index, "snapshot_count": snapshot_count,
                    "order_count": order_count, "is_awaiting_skip": is_awaiting_skip,
                }));
            }
            Err(error) => errors.push(error.to_string()),
        }
    }
    text.extend(errors.is_empty().then_some("\nAll replicas agree."));
    print_result(text, json!({ "partitions": partitions, "errors": errors }))?;
    ensure!(
        errors.is_empty(),
        "{} nodes or partitions failed verification:\n  {}",
        errors.len(),
        errors.join("\n  ")
    );
    Ok(())
}
