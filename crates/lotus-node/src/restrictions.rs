//! Where the halts of the venue and the operators' kill switches are in effect.

use crate::node::Node;
use lotus_types::{PartitionId, RestrictionOperation, RestrictionScope, Restrictions};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What one node knows about one restriction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestrictionStatus {
    /// What it stops.
    pub scope: RestrictionScope,
    /// The id of the command that engaged it.
    pub command_id: u64,
    /// Whether the node has received its release.
    pub is_released: bool,
    /// The partitions whose replica on this node has applied it.
    pub partitions: Vec<PartitionId>,
}

impl Node {
    /// Returns the restrictions that are in force in this node's records or in one of its ledgers,
    /// and those of `ids`.
    pub fn list_restrictions(
        &self,
        mut ids: BTreeSet<(RestrictionScope, u64)>,
    ) -> Vec<RestrictionStatus> {
        let (mut merged, partitions) = (self.reference.get_restrictions(), self.list_partitions());
        let merge_changes = |merged: &mut Restrictions, other: &Restrictions| {
            other.iterate_changes().for_each(|change| _ = merged.apply_change(change));
        };
        for partition in &partitions {
            partition.access_ledger(|ledger| merge_changes(&mut merged, ledger.get_restrictions()));
        }
        let active =
            merged.iterate_changes().filter(|it| it.operation == RestrictionOperation::Engage);
        ids.extend(active.map(|change| (change.scope, change.command_id)));
        let create_status = |(scope, command_id): (RestrictionScope, u64)| {
            let engagement = scope.create_engagement(command_id);
            let applying = partitions.iter().filter(|partition| {
                partition.access_ledger(|it| it.get_restrictions().includes_change(engagement))
                    == Some(true)
            });
            RestrictionStatus {
                scope,
                command_id,
                is_released: merged.is_released(scope, command_id),
                partitions: applying.map(|partition| partition.id).collect(),
            }
        };
        ids.into_iter().map(create_status).collect()
    }
}

impl RestrictionStatus {
    /// Combines the lists of all shards. Each must cover the same ids.
    pub fn merge_lists(lists: Vec<Vec<Self>>) -> Vec<Self> {
        let mut merged = std::collections::BTreeMap::<_, Self>::new();
        for status in lists.into_iter().flatten() {
            let entry = merged.entry((status.scope, status.command_id));
            let total = entry.or_insert(Self { partitions: Vec::new(), ..status });
            total.is_released |= status.is_released;
            total.partitions.extend(status.partitions);
        }
        merged.into_values().collect()
    }
}
