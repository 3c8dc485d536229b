//! What a node reports to its operators.

use crate::{Node, SiteRole};
use lotus_journal::{DiskStatus, GroupId};
use lotus_partition::{PartitionPhase, PartitionStatus};
use lotus_placement::ControlStatus;
use lotus_replication::{GroupStatus, Readiness};
use lotus_transport::{MembershipStatus, NodeState};
use lotus_types::{NodeId, PartitionId};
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
    /// Its site's role, if the venue has two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site_role: Option<SiteRole>,
    /// See [`SiteStatus::is_waiting`](crate::SiteStatus::is_waiting).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_waiting_for_site: bool,
    /// Whether the last probe of the disk of a node without partitions has exceeded
    /// `election_timeout`. The owner of the probe sets this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disk_probe_late: bool,
    /// The space on its disk.
    pub disk: DiskStatus,
    /// Its replicas.
    pub partitions: Vec<PartitionStatus>,
    /// The groups that it does not run, and of which it stores entries that a forced recovery discarded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub diverged_tombstones: Vec<GroupId>,
    /// Its gateway, if it has that role.
    pub gateway: Option<GatewayStatus>,
    /// Its scheduler threads.
    #[serde(default)]
    pub shards: Vec<ShardStatus>,
}

/// The roles and the load of one scheduler thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Its number. Shard 0 has the peer links, the write-ahead log and the control group.
    pub shard: usize,
    /// The partitions whose replicas it runs.
    pub partitions: Vec<PartitionId>,
    /// The sessions that are logged in, if it is a gateway.
    pub session_count: Option<usize>,
    /// The time that it has spent on work since the node started.
    pub busy_seconds: f64,
}

impl std::fmt::Display for ShardStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let ids = Vec::from_iter(self.partitions.iter().map(|partition| partition.0));
        let roles = [
            (self.shard == 0).then(|| "links and log".to_owned()),
            (!ids.is_empty()).then(|| format!("partitions {ids:?}")),
            self.session_count.map(|count| format!("{count} sessions")),
        ];
        let roles = Vec::from_iter(roles.into_iter().flatten()).join(", ");
        write!(
            formatter,
            "{}: {}",
            self.shard,
            if roles.is_empty() { "no partition" } else { &roles }
        )
    }
}

/// What one shard contributes to a [`NodeStatus`].
pub struct ShardReport {
    shard: ShardStatus,
    control: ControlStatus,
    has_reference_data: bool,
    partitions: Vec<PartitionStatus>,
    diverged_tombstones: Vec<GroupId>,
}

impl Node {
    /// Returns the state of the node, for operators. Call it on shard 0, with the
    /// [reports](Self::create_shard_report) of all other shards.
    pub fn get_status(&self, reports: impl IntoIterator<Item = ShardReport>) -> NodeStatus {
        let own_report = self.create_shard_report();
        let mut status = NodeStatus {
            node: self.peers.get_local_node(),
            membership: self.peers.get_status(),
            control: own_report.control.clone(),
            has_reference_data: true,
            site_role: crate::site::read_record(&self.control)
                .filter(|record| !record.is_only_site())
                .map(|record| record.role),
            is_waiting_for_site: self.is_waiting_for_site(),
            is_disk_probe_late: false,
            disk: self.journal.as_ref().expect("this is shard 0").get_disk_status(),
            partitions: Vec::new(),
            diverged_tombstones: Vec::new(),
            gateway: self.gateway_hub.as_ref().map(|hub| GatewayStatus {
                session_count: hub.get_session_count(),
                open_partition_count: hub.get_open_route_count(),
            }),
            shards: Vec::new(),
        };
        for report in [own_report].into_iter().chain(reports) {
            let control = &mut status.control;
            control.version = control.version.min(report.control.version);
            control.layout_version = control.layout_version.min(report.control.layout_version);
            control.has_synchronized_layout &= report.control.has_synchronized_layout;
            status.has_reference_data &= report.has_reference_data;
            status.partitions.extend(report.partitions);
            status.diverged_tombstones.extend(report.diverged_tombstones);
            status.shards.push(report.shard);
        }
        status.partitions.sort_by_key(|partition| partition.partition);
        status
    }

    /// Returns this shard's part of the node's status.
    pub fn create_shard_report(&self) -> ShardReport {
        let partitions = self.list_partitions();
        let iterations = self.root.get_system().get_metrics().register_stage("iteration");
        ShardReport {
            shard: ShardStatus {
                shard: self.shard,
                partitions: partitions.iter().map(|partition| partition.id).collect(),
                session_count: self.dispatcher.gateway.as_ref().map(|it| it.get_session_count()),
                busy_seconds: iterations.take_snapshot().sum_seconds,
            },
            control: self.control.get_status(),
            has_reference_data: self.reference.logins.has_caught_up(),
            partitions: partitions.iter().map(|partition| partition.get_status()).collect(),
            diverged_tombstones: (self.replicas.iter())
                .flat_map(|replicas| replicas.list_diverged_tombstones())
                .collect(),
        }
    }
}

/// A rebuild that stays in one entry for this long no longer keeps its node from being ready.
const MIN_HANG_SECONDS: u64 = 10;

impl NodeStatus {
    /// Returns why the node should get no new members, and no other node should be restarted or
    /// lose its disk yet.
    pub fn check_readiness(&self) -> Result<(), &'static str> {
        // A ledger that fails or hangs does so on all of its replicas, which must not take their
        // gateways out of service. Neither must a partition that waits for a vote or an operator.
        let can_serve = |partition: &PartitionStatus| {
            partition.replica.is_learner
                || partition.phase != PartitionPhase::Rebuilding
                || partition.stop_cause.is_some()
                || partition.long_entry.is_some_and(|entry| entry.seconds >= MIN_HANG_SECONDS)
        };
        if self.control.state != NodeState::Active {
            return Err("the node is draining");
        } else if self.membership.is_isolated {
            return Err("the node is isolated");
        } else if self.membership.is_in_minority {
            return Err("the node reaches a minority of the nodes and partitions");
        } else if self.membership.is_slow {
            return Err("the node's round trips exceed half of order_deadline");
        }
        self.check_restoration()?;
        let is_stalled =
            |replica: &GroupStatus| !replica.is_learner && replica.readiness == Readiness::Stalled;
        if self.is_disk_probe_late || self.iterate_replicas().any(is_stalled) {
            Err("the disk is full or has stalled")
        } else if !self.has_reference_data {
            Err("the node is fetching the reference data")
        } else if self.is_waiting_for_site {
            Err("the node waits for the other site's answer, or for `lotus standby resume`")
        } else if self.has_different_output() {
            Err("the output of a replica differs from its leader's")
        } else if !self.partitions.iter().all(can_serve) {
            Err("a replica is rebuilding its books")
        } else if self.is_primary()
            && self.gateway.is_some_and(|gateway| gateway.open_partition_count == 0)
        {
            // The outage of one partition must not take every gateway out of service.
            Err("the gateway reaches no leader")
        } else {
            Ok(())
        }
    }

    /// Returns whether its site trades.
    pub fn is_primary(&self) -> bool {
        self.site_role.is_none_or(|role| role == SiteRole::Primary)
    }

    /// Returns whether it stores committed entries that a forced recovery has discarded.
    pub fn has_diverged(&self) -> bool {
        !self.diverged_tombstones.is_empty()
            || self.iterate_replicas().any(GroupStatus::has_diverged)
    }

    /// Returns whether a replica has stopped applying, because its output differs from its leader's.
    pub fn has_different_output(&self) -> bool {
        self.partitions.iter().any(|partition| partition.phase == PartitionPhase::OutputDiffers)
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
        } else if self.partitions.iter().any(|it| it.replica.is_incomplete_predecessor) {
            Err("a retiring replica lacks history, and its successor has yet to replace it")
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
