//! The halts of the venue and operators' kill switches that some partitions lack.

use super::ClusterStatus;
use crate::{AdminClient, map_concurrently};
use lotus_config::ClusterConfig;
use lotus_node::RestrictionStatus;
use lotus_types::{PartitionId, RestrictionScope};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A restriction that is in force, and that some partitions have not confirmed.
#[derive(Clone, Debug, Serialize)]
pub struct MissingRestriction {
    /// What it stops.
    pub scope: RestrictionScope,
    /// The partitions of which no replica that answered has applied it.
    pub partitions: Vec<PartitionId>,
}

impl ClusterStatus {
    /// Asks the nodes that have answered, and waits at most `timeout` in each of two rounds.
    pub fn fetch_missing_restrictions(
        &self,
        config: &ClusterConfig,
        timeout: Duration,
    ) -> Vec<MissingRestriction> {
        let fetch_statuses = |ids: &BTreeSet<_>| -> Vec<RestrictionStatus> {
            let addresses = self.iterate_answers().map(|(node, _)| node.admin_address);
            let answers = map_concurrently(Vec::from_iter(addresses), |address| {
                let client = AdminClient::for_cluster(config, address).with_timeout(timeout);
                client.post_json::<Vec<_>>("/restrictions", ids).unwrap_or_default()
            });
            answers.concat()
        };
        let get_id = |status: &RestrictionStatus| (status.scope, status.command_id);
        let ids = BTreeSet::from_iter(fetch_statuses(&BTreeSet::new()).iter().map(get_id));
        if ids.is_empty() {
            return Vec::new();
        }
        // A node that has missed a release still lists its restriction.
        let statuses = fetch_statuses(&ids);
        let released_ids =
            BTreeSet::from_iter(statuses.iter().filter(|it| it.is_released).map(get_id));
        let mut missing = BTreeMap::new();
        for status in statuses.iter().filter(|status| !released_ids.contains(&get_id(status))) {
            let list_all = || Vec::from_iter(self.partitions.iter().map(|partition| partition.id));
            let partitions = missing.entry(status.scope).or_insert_with(list_all);
            partitions.retain(|partition| !status.partitions.contains(partition));
        }
        missing.retain(|_, partitions| !partitions.is_empty());
        missing
            .into_iter()
            .map(|(scope, partitions)| MissingRestriction { scope, partitions })
            .collect()
    }
}
