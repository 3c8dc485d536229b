//! Checks the recordings against the journals and the replicas against each other, in parallel by partition.

use crate::{Interrupt, map_concurrently, plan::count_cores, recording_file::append_recordings};
use anyhow::{Context, Result};
use lotus_admin::{OpenedJournals, open_journals};
use lotus_check::{CheckOptions, CheckResult, PartitionChecker, PartitionRecording};
use lotus_config::ClusterConfig;
use lotus_types::PartitionId;
use std::{path::PathBuf, sync::Mutex, time::Duration};

fn create_failure(error: impl ToString) -> CheckResult {
    CheckResult { request_count: 0, violations: vec![error.to_string()] }
}

/// Checks the files that `lotus bench --record` wrote against the data directories of `config`.
/// `clock_tolerance`: how far a node's clock may be ahead of the clock of a recording machine.
pub fn check_recording_files(
    config: &ClusterConfig,
    paths: &[PathBuf],
    clock_tolerance: Duration,
    interrupt: &Interrupt,
) -> Result<CheckResult> {
    let mut partitions = vec![Vec::new(); config.partition_count.into()];
    for path in paths {
        append_recordings(path, config, &mut partitions)
            .with_context(|| format!("cannot use the recording {}", path.display()))?;
    }
    let recordings = partitions.into_iter().map(PartitionRecording::from_bytes).collect();
    let options =
        CheckOptions { has_unrecorded_history: true, clock_tolerance, ..CheckOptions::default() };
    check_history(config, recordings, options, interrupt)
}

/// Checks every partition.
pub(crate) fn check_history(
    config: &ClusterConfig,
    recordings: Vec<PartitionRecording>,
    options: CheckOptions,
    interrupt: &Interrupt,
) -> Result<CheckResult> {
    let OpenedJournals { journals, errors, empty_nodes, .. } = match open_journals(config) {
        Ok(opened) => opened,
        Err(error) => return Ok(create_failure(error)),
    };
    empty_nodes.iter().for_each(|node| eprintln!("warning: node {node} has no data"));
    anyhow::ensure!(
        (0..config.partition_count).all(|id| journals.get_start_index(PartitionId(id)) == 0),
        "the history cannot be checked, because retention has removed its first day"
    );
    // The largest partition takes longest, so it starts first.
    let mut queue: Vec<_> = (0..).map(PartitionId).zip(recordings).collect();
    queue.sort_by_key(|(_, recording)| recording.get_bytes().len());
    let queue = Mutex::new(queue);
    let take_partition = || queue.lock().expect("pop does not panic").pop();
    let check_partitions = |_| {
        let mut results = Vec::new();
        while let Some((partition, recording)) = take_partition() {
            interrupt.check()?;
            let (mut result, verification) = std::thread::scope(|scope| {
                let verification = scope.spawn(|| journals.verify_partition(partition));
                let mut checker = PartitionChecker::new(partition, &recording, options);
                drop(recording);
                let replay =
                    journals.replay_partition(partition, |record| checker.check_record(&record));
                // After a failed replay, every later request would be reported as lost.
                let result = replay.map_or_else(create_failure, |()| checker.finish());
                (
                    result,
                    verification.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
                )
            });
            result.violations.extend(verification.err().map(|error| error.to_string()));
            result.violations.dedup();
            results.push(result);
        }
        anyhow::Ok(results)
    };
    let mut total = CheckResult {
        request_count: 0,
        violations: errors.iter().map(ToString::to_string).collect(),
    };
    for results in map_concurrently(0..count_cores().div_ceil(2), check_partitions) {
        for result in results? {
            total.request_count += result.request_count;
            total.violations.extend(result.violations);
        }
    }
    Ok(total)
}
