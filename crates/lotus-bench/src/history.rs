//! Checks the recordings against the journals and the replicas against each other, in parallel by partition.

use crate::{Interrupt, map_concurrently, plan::count_cores};
use anyhow::Result;
use lotus_check::{CheckOptions, CheckResult, PartitionChecker, PartitionRecording};
use lotus_config::ClusterConfig;
use lotus_control::{OpenedJournals, open_journals};
use lotus_types::PartitionId;
use std::sync::Mutex;

fn create_failure(error: impl ToString) -> CheckResult {
    CheckResult { request_count: 0, violations: vec![error.to_string()] }
}

/// Checks every partition. `is_fresh`: the cluster was created for this run and has stopped.
pub(crate) fn check_history(
    config: &ClusterConfig,
    recordings: Vec<PartitionRecording>,
    is_fresh: bool,
    interrupt: &Interrupt,
) -> Result<CheckResult> {
    let options = CheckOptions { has_unrecorded_history: !is_fresh, ..CheckOptions::default() };
    let OpenedJournals { journals, errors, .. } = match open_journals(config) {
        Ok(opened) => opened,
        Err(error) => return Ok(create_failure(error)),
    };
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
