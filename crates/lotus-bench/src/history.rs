//! Checks the recordings against the journals, in parallel by partition.

use crate::{Interrupt, map_concurrently, plan::count_cores};
use anyhow::{Result, bail};
use lotus_check::{CheckOptions, CheckResult, PartitionChecker, PartitionRecording};
use lotus_config::ClusterConfig;
use lotus_types::{JournalRecord, PartitionId};
use std::sync::Mutex;

/// Checks every partition. `is_fresh`: the cluster was created for this run and has stopped.
pub(crate) fn check_history(
    config: &ClusterConfig,
    recordings: Vec<PartitionRecording>,
    is_fresh: bool,
    interrupt: &Interrupt,
) -> Result<CheckResult> {
    let options = CheckOptions { has_unrecorded_history: !is_fresh, ..CheckOptions::default() };
    // The largest partition takes longest, so it starts first.
    let mut queue: Vec<_> = (0..).map(PartitionId).zip(recordings).collect();
    queue.sort_by_key(|(_, recording)| recording.get_bytes().len());
    let queue = Mutex::new(queue);
    let take_partition = || queue.lock().expect("pop does not panic").pop();
    let check_partitions = |_| {
        let mut results = Vec::new();
        while let Some((partition, recording)) = take_partition() {
            interrupt.check()?;
            let mut checker = PartitionChecker::new(partition, &recording, options);
            drop(recording);
            let replay =
                replay_partition(config, partition, |record| checker.check_record(&record));
            results.push(match replay {
                Ok(()) => checker.finish(),
                Err(error) => {
                    let violations = vec![format!("partition {partition}: {error:#}")];
                    CheckResult { request_count: 0, violations }
                }
            });
        }
        anyhow::Ok(results)
    };
    let mut total = CheckResult { request_count: 0, violations: Vec::new() };
    for results in map_concurrently(0..count_cores(), check_partitions) {
        for result in results? {
            total.request_count += result.request_count;
            total.violations.extend(result.violations);
        }
    }
    Ok(total)
}

/// Passes on the partition's committed history, and fails if its replicas disagree.
fn replay_partition(
    _config: &ClusterConfig,
    _partition: PartitionId,
    _visit: impl FnMut(JournalRecord),
) -> Result<()> {
    bail!("the history cannot be checked: lotus-venue has no offline journal reader yet")
}
