//! What a node reports to its operators.

use lotus_journal::{DiskStatus, GroupId};
use lotus_partition::{PartitionPhase, PartitionStatus};
use lotus_placement::ControlStatus;
use lotus_replication::{GroupStatus, Readiness};
use lotus_transport::{MembershipStatus, NodeState};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

/// The state of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's id.
    pub node: NodeId,
    /// Its links to the other nodes.
    pub membership: MembershipStatus,
    /// Its view of the control group.
    pub control: ControlStatus,
    /// Whether it has the venue's settings and logins, and so can decide a login.
    pub has_reference_data: bool,
    /// The space on its disk.
    pub disk: DiskStatus,
    /// Its replicas.
    pub partitions: Vec<PartitionStatus>,
    /// The groups that it does not run, and of which it stores entries that a forced recovery discarded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub diverged_tombstones: Vec<GroupId>,
    /// Its gateway, if it has that role.
    pub gateway: Option<GatewayStatus>,
}

impl NodeStatus {
    /// Returns why the node should get no new members, and no other node should be restarted or
    /// lose its disk yet.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        let can_serve = |PartitionStatus { phase, replica, .. }: &PartitionStatus| {
            replica.is_learner || matches!(phase, PartitionPhase::Standby | PartitionPhase::Trading)
        };
        if self.control.state != NodeState::Active {
            return Err("the node is draining");
        } else if self.membership.is_isolated {
            return Err("the node is isolated");
        } else if self.membership.is_slow {
            return Err("the node's round trips exceed half of order_deadline");
        }
        self.check_restoration()?;
        let is_stalled =
            |replica: &GroupStatus| !replica.is_learner && replica.readiness == Readiness::Stalled;
        if self.iterate_replicas().any(is_stalled) {
            Err("the disk is full or has stalled")
        } else if !self.has_reference_data {
            Err("the node is fetching the reference data")
        } else if !self.partitions.iter().all(can_serve) {
            Err("a replica is rebuilding its books")
        } else if self.gateway.is_some_and(|gateway| gateway.open_partition_count == 0) {
            // The outage of one partition must not take every gateway out of service.
            Err("the gateway reaches no leader")
        } else {
            Ok(())
        }
    }

    /// Returns whether it stores committed entries that a forced recovery has discarded.
    pub fn has_diverged(&self) -> bool {
        !self.diverged_tombstones.is_empty()
            || self.iterate_replicas().any(GroupStatus::has_diverged)
    }

    fn iterate_replicas(&self) -> impl Iterator<Item = &GroupStatus> {
        self.partitions.iter().map(|partition| &partition.replica).chain(&self.control.replica)
    }

    /// Fails until the node has regained everything that its disk may have lost before its start.
    pub fn check_restoration(&self) -> Result<(), &'static str> {
        // No group depends on a learner yet, so healing takes no gateway out of service.
        let is_restored = |replica: &GroupStatus| replica.is_learner || replica.is_restored();
        if self.iterate_replicas().any(GroupStatus::is_loss_proven) {
            Err("a group has lost committed entries and waits for an operator")
        } else if !self.control.has_synchronized_layout {
            Err("the node is fetching the layout")
        } else if !self.control.replica.iter().all(is_restored) {
            Err("the control replica is recovering")
        } else if !self.partitions.iter().all(|partition| is_restored(&partition.replica)) {
            Err("a replica is recovering")
        } else {
            Ok(())
        }
    }
}

/// The state of a gateway.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The sessions that are logged in.
    pub session_count: usize,
    /// The partitions to whose leader it has an open stream.
    pub open_partition_count: usize,
}
