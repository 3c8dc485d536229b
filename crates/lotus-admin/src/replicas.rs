//! Sends a query of a partition's history to its most current replica that answers.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result};
use lotus_config::ClusterConfig;
use lotus_types::PartitionId;
use serde::{Serialize, de::DeserializeOwned};
use std::time::Duration;

/// The applied index and client of each replica that has not failed, the most current last.
pub(crate) struct Replicas(Vec<(u64, AdminClient)>);

impl Replicas {
    /// Waits up to `timeout` for a replica that follows a live leader.
    pub fn find(config: &ClusterConfig, partition: PartitionId, timeout: Duration) -> Result<Self> {
        let find_replica =
            |client: &AdminClient| Ok((client.fetch_applied_index(partition)?, client.clone()));
        let replicas = retry_until(timeout, || call_all_nodes(config, NODE_TIMEOUT, find_replica))?;
        let mut replicas = Vec::from_iter(replicas.into_values());
        replicas.sort_by_key(|(applied_index, _)| *applied_index);
        Ok(Self(replicas))
    }

    /// Continues at another replica if one fails or exceeds `timeout`.
    pub fn post_json<T: DeserializeOwned>(
        &mut self,
        resource: (PartitionId, &str),
        query: &impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        loop {
            let (_, client) = self.0.last().context("no node answers")?;
            match client.clone().with_timeout(timeout).post_to_replica(resource, query) {
                Err(_) if self.0.len() > 1 => _ = self.0.pop(),
                result => return result,
            }
        }
    }
}
