//! The identity of a restore or forced recovery, and the admin calls of the latter.

use crate::broadcast::retry_until;
use crate::{AdminClient, ClusterStatus, map_concurrently};
use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_partition::{UnconfirmedChoice, UnconfirmedRequests};
use lotus_transport::{Recovery, RecoveryList};
use lotus_types::PartitionId;
use serde::{Deserialize, Serialize};
use std::time::{Duration, UNIX_EPOCH};

/// The JSON body of `POST /partitions/{partition}/force-recovery`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForceRecoveryRequest {
    /// The result of [`start_recovery`].
    pub recovery: Recovery,
    /// Whether to make the node's replica the only voter, because a majority is lost permanently.
    pub is_majority_lost: bool,
}

/// The answer to a [`ForceRecoveryRequest`].
#[derive(Serialize, Deserialize)]
pub struct ForceRecoveryResponse {
    /// False if the node has no replica of the partition that was waiting.
    pub is_forced: bool,
}

/// The JSON body of `POST /partitions/{partition}/unconfirmed-requests`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChoiceRequest {
    /// [`UnconfirmedRequests::term`].
    pub term: u64,
    /// What happens to those requests.
    pub choice: UnconfirmedChoice,
}

impl AdminClient {
    /// Overrides the node's replica, which can lose acknowledged orders. Returns false if it was not
    /// waiting, and so was not changed.
    pub fn force_recovery(&self, id: PartitionId, request: &ForceRecoveryRequest) -> Result<bool> {
        let path = format!("/partitions/{id}/force-recovery");
        Ok(self.post_json::<ForceRecoveryResponse>(&path, request)?.is_forced)
    }

    /// Lets the node's replica complete Recovery without `nodes`. Returns false if it cannot, and so was
    /// not changed.
    pub fn resume_without(&self, id: PartitionId, nodes: &[u16]) -> Result<bool> {
        self.post_json(&format!("/partitions/{id}/resume-without"), &nodes)
    }

    /// Votes for the absent `nodes` to skip the command on which the node's replica has failed. Returns
    /// whether that replica leads, and so counts the votes.
    pub fn skip_without(&self, id: PartitionId, nodes: &[u16]) -> Result<bool> {
        self.post_json(&format!("/partitions/{id}/skip-without"), &nodes)
    }

    /// Tells the node's replica that the machine which it has left is erased or has rebooted.
    pub fn declare_old_machine_erased(&self, id: PartitionId) -> Result<()> {
        self.post_json(&format!("/partitions/{id}/old-machine-erased"), &())
    }

    /// Tells the node's replica that others may have resumed without it, in `term` or later.
    pub fn raise_fence_term(&self, id: PartitionId, term: u64) -> Result<()> {
        self.post_json(&format!("/partitions/{id}/fence-term"), &term)
    }

    /// Returns the requests for which the node, as the leader, awaits the operator's choice.
    pub fn fetch_unconfirmed_requests(
        &self,
        id: PartitionId,
    ) -> Result<Option<UnconfirmedRequests>> {
        self.get_json(&format!("/partitions/{id}/unconfirmed-requests"))
    }

    /// Sends that choice.
    pub fn send_choice(&self, id: PartitionId, request: &ChoiceRequest) -> Result<()> {
        self.post_json(&format!("/partitions/{id}/unconfirmed-requests"), request)
    }
}

/// Appends a new recovery, whose terms exceed `term`, to the longest of `lists`.
pub(crate) fn create_recovery_list<'a>(
    lists: impl IntoIterator<Item = &'a RecoveryList>,
    term: u64,
) -> Result<RecoveryList> {
    let wall_time_ns = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
    Ok(RecoveryList::create_successor(lists, getrandom::u64()?, term, wall_time_ns))
}

/// Stores a new recovery on every node that has answered `status`, and returns it.
pub fn start_recovery(
    config: &ClusterConfig,
    status: &ClusterStatus,
    timeout: Duration,
) -> Result<Recovery> {
    status.check_recoveries()?;
    let lists = status.iterate_answers().map(|(_, answer)| &answer.membership.recoveries);
    let term = status.iterate_groups().map(|group| group.term).max().unwrap_or(0);
    let list = create_recovery_list(lists, term)?;
    let results = map_concurrently(status.iterate_answers(), |(node, _)| {
        let client = AdminClient::for_cluster(config, node.admin_address);
        let store = || {
            ensure!(client.post_json::<bool>("/recoveries", &list)?, "its disk is full or stalled");
            Ok(())
        };
        retry_until(timeout, store).with_context(|| {
            format!("nothing was forced, because node {} cannot store the recovery", node.id)
        })
    });
    results.into_iter().collect::<Result<()>>()?;
    Ok(list.get_last().expect("a recovery was appended"))
}

impl ClusterStatus {
    /// Fails if the data of two nodes comes from different restores or forced recoveries.
    pub fn check_recoveries(&self) -> Result<()> {
        for (node, answer) in self.iterate_answers() {
            let list = &answer.membership.recoveries;
            let other_ids: Vec<_> = (self.iterate_answers())
                .filter(|(_, other)| other.membership.recoveries.conflicts_with(list))
                .map(|(other, _)| other.id)
                .collect();
            ensure!(other_ids.is_empty(), "node {}: {}", node.id, describe_conflict(&other_ids));
        }
        Ok(())
    }
}

/// Returns the warning for a node whose recoveries conflict with those of `other_ids`.
pub(crate) fn describe_conflict(other_ids: &[u16]) -> String {
    format!(
        "its data comes from another restore or forced recovery than that of nodes {other_ids:?}; \
         stop each node whose history you give up, move its data directory aside, and start it with \
         an empty one"
    )
}
