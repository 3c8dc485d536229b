//! Finds the replicas that store their partition's log, but have ceased to apply it.
//!
//! Such a replica serves nobody, so its restart costs nothing, and may install the release that
//! repairs it. A release that hangs does not report that, so only the absence of progress shows it.

use lotus_admin::ClusterStatus;
use lotus_types::PartitionId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const MIN_STALL_DURATION: Duration = Duration::from_secs(10);
/// The states of a voter with a working disk whose log needs no recovery.
const STORING_STATES: [&str; 5] =
    ["leader", "ineligible", "rebuilding", "awaiting_skip", "stopped"];

/// A partition and a node.
type ReplicaKey = (PartitionId, u16);
/// The incarnation of a replica's node, its applied index and its last feed message.
type Progress = (u64, u64, u64);

/// The progress of each replica that has stopped or has unapplied entries, and since when it is unchanged.
#[derive(Default)]
pub struct StalledReplicas(RefCell<BTreeMap<ReplicaKey, (Progress, Instant)>>);

impl StalledReplicas {
    /// Records `status`, and returns the replicas that have made no progress for long.
    pub fn list_replicas(&self, status: &ClusterStatus) -> Vec<ReplicaKey> {
        let replicas = status.partitions.iter().flat_map(|group| {
            group.replicas.iter().filter_map(|replica| {
                let node = status.nodes.get(usize::from(replica.node))?.parsed_status.as_ref()?;
                let view = node.partitions.iter().find(|view| view.partition == group.id)?;
                let is_behind = (view.replica.applied_index < view.replica.commit_index
                    || view.stop_cause.is_some())
                    && STORING_STATES.contains(&&*replica.state);
                let progress =
                    (node.membership.incarnation, view.replica.applied_index, view.feed_number);
                is_behind.then_some(((group.id, replica.node), progress))
            })
        });
        self.record_progress(replicas, Instant::now())
    }

    fn record_progress(
        &self,
        replicas: impl Iterator<Item = (ReplicaKey, Progress)>,
        now: Instant,
    ) -> Vec<ReplicaKey> {
        let previous = self.0.take();
        self.0.borrow_mut().extend(replicas.map(|(key, progress)| {
            let unchanged = previous.get(&key).filter(|previous| previous.0 == progress);
            (key, unchanged.copied().unwrap_or((progress, now)))
        }));
        let replicas = self.0.borrow();
        let stalled = replicas.iter().filter(|(_, (_, time))| now - *time >= MIN_STALL_DURATION);
        stalled.map(|(&key, _)| key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_only_a_replica_that_stays_behind_without_progress() {
        let (stalls, start) = (StalledReplicas::default(), Instant::now());
        let keys = [0, 1, 2, 3].map(|node| (PartitionId(0), node));
        let first = keys.into_iter().zip([(1, 5, 5); 4]);
        let second = keys.into_iter().zip([(1, 5, 5), (2, 5, 5), (1, 6, 5), (1, 5, 6)]);

        assert_eq!(stalls.record_progress(first, start), []);
        assert_eq!(stalls.record_progress(second, start + MIN_STALL_DURATION), [keys[0]]);
    }
}
