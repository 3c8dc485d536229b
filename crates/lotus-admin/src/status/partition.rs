//! The state of one replica group, merged from the answers of its nodes.

use super::links::{ImpairedLinks, RelayedLink};
use super::tolerance::Redundancy;
use super::{DIVERGENCE_WARNING, NodeReport, format_variant};
use lotus_days::WaitCause;
use lotus_node::NodeStatus;
use lotus_partition::{LongEntry, PartitionPhase};
use lotus_placement::Layout;
use lotus_replication::{GroupStatus, Readiness, RecoveryPhase};
use lotus_transport::{CONTROL_GROUP, GroupId};
use lotus_types::{NodeId, PartitionId};
use serde::Serialize;
use std::collections::BTreeSet;

/// One partition, as its replicas see it.
#[derive(Clone, Debug, Serialize)]
pub struct PartitionSummary {
    /// The partition.
    pub id: PartitionId,
    /// The node that sequences requests.
    pub leader: Option<u16>,
    /// Whether it has a leader, and enough working disks with free space to accept orders.
    pub is_trading: bool,
    /// Whether it has a leader, which follows the venue's other site.
    pub is_mirroring: bool,
    /// Whether no leader answered, but a quorum may follow one whose admin port is out of reach.
    pub is_unknown: bool,
    /// Whether a replica has won the election of `term`. It need not accept orders yet.
    #[serde(skip)]
    is_elected: bool,
    /// Why that replica does not follow the schedule.
    pub wait_cause: Option<WaitCause>,
    /// The entry that the leader, or without one any replica, has been applying for over a second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub long_entry: Option<LongEntry>,
    /// The nodes that have ceased to be voters since the command that it waits to skip.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former_voters: Vec<u16>,
    /// Whether that replica has started any generation that was due.
    #[serde(skip)]
    pub has_resumed: bool,
    /// Whether a majority of its replicas runs, but is no quorum because one of them has lost its vote.
    #[serde(skip)]
    pub lacks_demoted_voter: bool,
    /// The highest term of any replica.
    pub term: u64,
    /// The highest commit index of any replica.
    pub commit_index: u64,
    /// Whether the leader has committed that the target voters are the only members.
    pub is_settled: bool,
    /// How many more of its voters can fail at once, whichever they are. It is 0 without a leader.
    pub tolerated_failure_count: usize,
    /// The nodes of which none can stop now.
    #[serde(skip)]
    essential_nodes: Vec<u16>,
    /// The links between its replicas that depend on a relay.
    #[serde(skip)]
    pub relayed_links: Vec<RelayedLink>,
    /// Whether a link between its replicas exceeds `order_deadline`, and a quorum needs no such link.
    #[serde(skip)]
    pub(super) avoids_slow_link: bool,
    /// In order of preference as leader.
    pub replicas: Vec<ReplicaSummary>,
}

/// One replica of a partition.
#[derive(Clone, Debug, Serialize)]
pub struct ReplicaSummary {
    /// The node that holds it.
    pub node: u16,
    /// `leader`, `standby`, `lagging`, `joining`, `deposed`, `stopped`, `unreachable`, the step of its recovery or
    /// rebuild, or a readiness such as `backfilling`.
    pub state: String,
    /// Whether it is deleted once its replacement is ready.
    pub is_retiring: bool,
    /// Committed entries that it has not stored, if it answered.
    pub lag: Option<u64>,
    /// Older entries of the retained history that it has yet to fetch from its peers.
    pub missing_entry_count: u64,
    /// Older entries of the retained history that no replica holds.
    pub lost_entry_count: u64,
    /// The nodes that its recovery or election waits for.
    pub waiting_for: Vec<u16>,
    /// Whether its recovery waits for something that an operator can override.
    pub can_force_recovery: bool,
    /// Whether `lotus admin resume-without` ends its wait for `waiting_for`.
    pub can_resume_without: bool,
    /// Whether its data has come from another machine or path since its recovery last ended.
    pub has_moved: bool,
}

impl ReplicaSummary {
    /// Returns whether its recovery waits for a probe's answer or an operator, unlike a rebuild.
    pub fn is_blocked(&self) -> bool {
        [RecoveryPhase::Probing, RecoveryPhase::MajorityLostData, RecoveryPhase::LossProven]
            .map(format_variant)
            .contains(&self.state)
    }

    /// Returns whether the replica leads or could take over, and holds the whole history.
    pub fn is_ready(&self) -> bool {
        ["leader", "standby", "low_on_space"].contains(&self.state.as_str())
            && self.missing_entry_count == 0
    }
}

impl PartitionSummary {
    /// Returns `the control group` or text such as `partition 3`.
    pub fn get_name(&self) -> String {
        match GroupId(self.id.0) {
            CONTROL_GROUP => "the control group".to_owned(),
            _ => format!("partition {}", self.id),
        }
    }

    /// Returns whether the partition has no leader and waits for something that an operator can
    /// override.
    pub fn can_force_recovery(&self) -> bool {
        // While a replica repeats its probes, it is briefly in such a phase and cannot be forced.
        let phases =
            [RecoveryPhase::MajorityLostData, RecoveryPhase::LossProven].map(format_variant);
        let is_waiting = |replica: &ReplicaSummary| {
            replica.can_force_recovery || phases.contains(&replica.state)
        };
        self.leader.is_none()
            && (self.replicas.iter().any(is_waiting)
                || self.lacks_demoted_voter
                || self.find_node_awaiting_choice().is_some())
    }

    /// Returns whether the group keeps a connected quorum that accepts orders without `node`.
    pub fn has_quorum_without(&self, node: u16) -> bool {
        !self.essential_nodes.contains(&node)
    }

    /// Like [`has_quorum_without`](Self::has_quorum_without), but a group that survives no failure
    /// also needs a replica that is about to return. With `has_stalled_disk`, that is every replica
    /// of `node`, although each is ready between two writes to a slow disk.
    pub(super) fn can_spare_node(&self, node: u16, has_stalled_disk: bool) -> bool {
        let is_returning = |replica: &ReplicaSummary| {
            replica.node == node && (has_stalled_disk || !replica.is_ready())
        };
        self.has_quorum_without(node)
            && (self.tolerated_failure_count > 0 || !self.replicas.iter().any(is_returning))
    }

    /// Returns the elected replica's node if it awaits a choice about unconfirmed requests.
    pub fn find_node_awaiting_choice(&self) -> Option<u16> {
        let state = format_variant(PartitionPhase::AwaitingChoice);
        self.replicas.iter().find(|replica| replica.state == state).map(|replica| replica.node)
    }

    /// Returns the node with the longest log, among the replicas that vote to skip a command.
    pub fn find_node_awaiting_skip(&self) -> Option<u16> {
        let state = format_variant(PartitionPhase::AwaitingSkip);
        let replicas = self.replicas.iter().filter(|replica| replica.state == state);
        replicas.min_by_key(|replica| replica.lag).map(|replica| replica.node)
    }

    /// Fails if `node` has a replica, which cannot move because another target voter has diverged.
    pub(super) fn check_divergence(&self, NodeId(node): NodeId) -> anyhow::Result<()> {
        let is_host = self.replicas.iter().any(|replica| replica.node == node);
        for target in
            self.replicas.iter().filter(|it| is_host && it.node != node && !it.is_retiring)
        {
            anyhow::ensure!(
                target.state != format_variant(RecoveryPhase::Diverged),
                "node {} cannot join {}: {DIVERGENCE_WARNING}",
                target.node,
                self.get_name()
            );
        }
        Ok(())
    }

    /// Returns the nodes of the replicas that did not answer, in ascending order.
    pub fn list_unreachable_nodes(&self) -> Vec<u16> {
        let replicas = self.replicas.iter().filter(|replica| replica.state == "unreachable");
        let mut nodes = Vec::from_iter(replicas.map(|replica| replica.node));
        nodes.sort();
        nodes
    }

    /// Returns what a partition that is not trading waits for, such as `an election`.
    pub fn describe_wait(&self) -> String {
        let list_replicas = |state: &str| {
            self.replicas.iter().filter(|replica| replica.state == state).collect::<Vec<_>>()
        };
        let unreachable = self.list_unreachable_nodes();
        let sort_nodes = |replica: &ReplicaSummary| {
            let mut nodes = replica.waiting_for.clone();
            nodes.sort();
            nodes
        };
        if let Some(LongEntry { index, .. }) = self.long_entry {
            format!(
                "the end of a long command in entry {index}; one that never ends needs a restart \
                 with a repaired release"
            )
        } else if self.leader.is_some() {
            "replicas whose disks are stalled or low on space".to_owned()
        } else if let Some(cause) = self.wait_cause {
            format!("their schedule, because {cause}; `lotus admin phase` needs no schedule")
        } else if self.find_node_awaiting_choice().is_some() {
            "an operator, who must keep or discard unconfirmed requests".to_owned()
        } else if !list_replicas(&format_variant(PartitionPhase::OutputDisputed)).is_empty() {
            "a majority of replicas with the same output, because two have different output"
                .to_owned()
        } else if list_replicas("stopped").len() + unreachable.len() == self.replicas.len()
            && unreachable.len() < self.replicas.len()
        {
            "a restart with a repaired release, because their ledger has failed".to_owned()
        } else if self.is_elected {
            "their leader to catch up with its log and with the reference data, which after an \
             outage needs a majority of the control group's voters or of all nodes"
                .to_owned()
        } else if !list_replicas(&format_variant(RecoveryPhase::LossProven)).is_empty() {
            "an operator, because committed entries are provably lost".to_owned()
        } else if let Some(replica) =
            list_replicas(&format_variant(RecoveryPhase::MajorityLostData)).first()
        {
            let nodes = sort_nodes(replica);
            format!("an operator, because nodes {nodes:?}, a majority, may have lost data")
        } else if 2 * unreachable.len() >= self.replicas.len() || self.lacks_demoted_voter {
            let remark = self.find_node_awaiting_skip().map_or("", |_| {
                "; after a forced recovery, `lotus admin skip-without` skips the command that panics"
            });
            format!("nodes {unreachable:?}, without which there is no quorum{remark}")
        } else if let Some(replica) =
            self.replicas.iter().find(|replica| replica.can_force_recovery)
        {
            let (node, nodes) = (replica.node, sort_nodes(replica));
            format!(
                "nodes {nodes:?}, without which the restarted node {node} cannot verify its log"
            )
        } else if let nodes = BTreeSet::from_iter(unreachable.iter().chain(&self.former_voters))
            && !nodes.is_empty()
            && self.find_node_awaiting_skip().is_some()
        {
            let nodes = Vec::from_iter(nodes);
            format!(
                "nodes {nodes:?}, without which only `lotus admin skip-without` skips a command that panics"
            )
        } else {
            "a recovery, a rebuild or an election".to_owned()
        }
    }

    /// Returns text such as `partition 3 has node 0 leader, node 1 standby`.
    pub fn describe_group(&self) -> String {
        format!("{} has {}", self.get_name(), self.describe_replicas())
    }

    /// Returns text such as `node 0 leader, node 1 standby (lag 3), node 2 unreachable`.
    pub fn describe_replicas(&self) -> String {
        let describe_replica = |replica: &ReplicaSummary| {
            let ReplicaSummary { node, state, lag, missing_entry_count, waiting_for, .. } = replica;
            let mut text = format!("node {node} {state}");
            if replica.is_retiring {
                text += " (retiring)";
            }
            if let Some(lag @ 1..) = lag {
                text += &format!(" (lag {lag})");
            }
            if *missing_entry_count > 0 {
                text += &format!(" ({missing_entry_count} older entries missing)");
            }
            if replica.lost_entry_count > 0 {
                text += &format!(" ({} older entries lost)", replica.lost_entry_count);
            }
            if !waiting_for.is_empty() {
                text += &format!(" (waiting for nodes {waiting_for:?})");
            }
            text
        };
        self.replicas.iter().map(describe_replica).collect::<Vec<_>>().join(", ")
    }
}

/// What the replicas of partitions and of the control group have in common.
#[derive(Clone, Copy)]
struct ReplicaView<'a> {
    phase: PartitionPhase,
    is_stopped: bool,
    long_entry: Option<LongEntry>,
    former_voters: &'a [NodeId],
    is_generation_current: bool,
    replica: &'a GroupStatus,
}

fn find_replica(status: &NodeStatus, group: GroupId) -> Option<ReplicaView<'_>> {
    if !status.membership.excluding_nodes.is_empty() {
        // Its terms and indexes belong to another history.
        return None;
    } else if group == CONTROL_GROUP {
        let replica = status.control.replica.as_ref()?;
        let phase =
            if replica.is_serving { PartitionPhase::Trading } else { PartitionPhase::Standby };
        return Some(ReplicaView {
            phase,
            is_stopped: false,
            long_entry: None,
            former_voters: &[],
            is_generation_current: true,
            replica,
        });
    }
    let partition = status.partitions.iter().find(|view| view.partition.0 == group.0)?;
    Some(ReplicaView {
        phase: partition.phase,
        is_stopped: partition.stop_cause.is_some(),
        long_entry: partition.long_entry,
        former_voters: &partition.former_voters,
        is_generation_current: partition.is_generation_current,
        replica: &partition.replica,
    })
}

fn is_leading(phase: PartitionPhase) -> bool {
    matches!(phase, PartitionPhase::Trading | PartitionPhase::Mirroring)
}

/// Returns whether the `replica` on `node` hears `leader`, which gets its acknowledgements.
fn is_following(leader: &GroupStatus, node: NodeId, replica: &GroupStatus) -> bool {
    let follower = leader.followers.iter().find(|follower| follower.node == node);
    replica.leader.is_some() && follower.is_some_and(|follower| follower.is_caught_up)
}

/// Returns false if `leader` refuses orders, or cannot commit them, because of its group's disks.
pub fn has_working_disks(leader: &GroupStatus) -> bool {
    let is_impaired = |readiness| matches!(readiness, Readiness::Stalled | Readiness::LowOnSpace);
    let standbys =
        || leader.followers.iter().filter(|follower| leader.voters.contains(&follower.node));
    let is_working = |node: &NodeId| {
        (standbys().filter(|standby| standby.node == *node))
            .all(|standby| standby.is_caught_up && !is_impaired(standby.readiness))
    };
    let has_quorum = leader.is_quorum(leader.voters.iter().copied().filter(is_working));
    // If all disks stall at once, no replica reports it, and entries stay uncommitted.
    let is_affected = leader.commit_index < leader.last_index
        || standbys().any(|standby| is_impaired(standby.readiness));
    !is_impaired(leader.readiness) && (has_quorum || !is_affected)
}

/// Returns whether the node or any of its replicas reports a stalled or slow disk, which they all share.
pub(super) fn has_stalled_disk(status: &NodeStatus) -> bool {
    let mut replicas = status.partitions.iter().map(|partition| &partition.replica);
    status.is_disk_probe_late
        || replicas.any(|replica| {
            !replica.is_learner && (replica.readiness == Readiness::Stalled || replica.is_disk_slow)
        })
}

/// `nodes` is indexed by node id.
pub(super) fn summarize_group(
    group: GroupId,
    layout: &Layout,
    nodes: &[NodeReport],
    links: &ImpairedLinks,
) -> PartitionSummary {
    let get_status = |node: u16| nodes.get(usize::from(node))?.parsed_status.as_ref();
    let voters: Vec<_> = (layout.iterate_hosts(group))
        .map(|NodeId(node)| (node, get_status(node).and_then(|status| find_replica(status, group))))
        .collect();
    let views = || voters.iter().filter_map(|&(node, view)| Some((node, view?)));
    let term = views().map(|(_, view)| view.replica.term).max().unwrap_or(0);
    let commit_index = views().map(|(_, view)| view.replica.commit_index).max().unwrap_or(0);
    // A deposed leader believes that it trades until it learns of the higher term.
    let leader = views().find(|(_, view)| is_leading(view.phase) && view.replica.term == term);
    let is_mirroring = leader.is_some_and(|(_, view)| view.phase == PartitionPhase::Mirroring);
    let is_settled = leader.is_some_and(|(_, ReplicaView { replica, .. })| {
        replica.is_settled && replica.target_voters == layout.placement.get_voters(group)
    });
    let long_entry = match leader {
        Some((_, view)) => view.long_entry,
        None => views().find_map(|(_, view)| view.long_entry),
    };
    let (leader, leader_view) = leader.map(|(node, view)| (node, view.replica)).unzip();
    let is_trading =
        !is_mirroring && long_entry.is_none() && leader_view.is_some_and(has_working_disks);
    let summarize_replica = |&(node, view): &(u16, Option<ReplicaView<'_>>)| ReplicaSummary {
        node,
        state: match view {
            None if get_status(node).is_none() => "unreachable".to_owned(),
            None if get_status(node)
                .is_some_and(|it| !it.membership.excluding_nodes.is_empty()) =>
            {
                format_variant(RecoveryPhase::Diverged)
            }
            None => "joining".to_owned(),
            Some(_) if leader == Some(node) => "leader".to_owned(),
            Some(view) if view.replica.has_diverged() => format_variant(RecoveryPhase::Diverged),
            Some(view) if view.is_stopped && view.replica.recovery.is_none() => {
                "stopped".to_owned()
            }
            Some(view) if is_leading(view.phase) => "deposed".to_owned(),
            Some(view) if leader.is_some() && !view.replica.voters.contains(&NodeId(node)) => {
                "joining".to_owned()
            }
            Some(ReplicaView { phase: PartitionPhase::Standby, replica, .. })
                if replica.recovery.is_none()
                    && replica.readiness >= Readiness::LowOnSpace
                    && leader_view
                        .is_some_and(|leader| !is_following(leader, NodeId(node), replica)) =>
            {
                "lagging".to_owned()
            }
            Some(ReplicaView { phase: PartitionPhase::Standby, replica, .. })
                if replica.recovery.is_none() && replica.readiness < Readiness::Ready =>
            {
                match replica.catch_up_source {
                    Some(_) => format_variant(RecoveryPhase::CatchingUp),
                    None => format_variant(replica.readiness),
                }
            }
            Some(view) => {
                view.replica.recovery.map_or_else(|| format_variant(view.phase), format_variant)
            }
        },
        is_retiring: layout.retiring_replicas.contains(&(group.0, NodeId(node))),
        lag: view.map(|view| commit_index.saturating_sub(view.replica.durable_index)),
        missing_entry_count: view.map_or(0, |view| view.replica.history.missing_entry_count),
        lost_entry_count: view.map_or(0, |view| view.replica.history.lost_entry_count),
        waiting_for: view.map_or(Vec::new(), |view| {
            view.replica.waiting_for.iter().map(|node| node.0).collect()
        }),
        can_force_recovery: view.is_some_and(|view| view.replica.can_force_recovery),
        can_resume_without: view.is_some_and(|view| view.replica.can_resume_without),
        has_moved: view.is_some_and(|view| view.replica.has_moved),
    };
    let may_be_running = |node: u16| {
        nodes.get(usize::from(node)).is_some_and(|node| node.error.is_some() && !node.is_down)
    };
    let possible_followers = voters.iter().filter(|&&(node, view)| {
        may_be_running(node)
            || view
                .and_then(|view| view.replica.leader)
                .is_some_and(|leader| may_be_running(leader.0))
    });
    let is_unknown = leader.is_none()
        && 2 * possible_followers.count() > layout.placement.get_voters(group).len();
    let replicas = Vec::from_iter(voters.iter().map(summarize_replica));
    // The control group commits on a disk that is low on space, but a partition refuses orders.
    let is_working = |&replica: &&ReplicaSummary| {
        let view = voters.iter().find(|(node, _)| *node == replica.node).and_then(|it| it.1);
        let is_low = view.is_some_and(|view| view.replica.readiness == Readiness::LowOnSpace);
        replica.is_ready()
            && (group == CONTROL_GROUP || !is_low)
            && !get_status(replica.node).is_some_and(has_stalled_disk)
    };
    let hosts = Vec::from_iter(replicas.iter().map(|replica| replica.node));
    let mut links = links.select_links(&hosts);
    if group == CONTROL_GROUP {
        // Its changes have no deadline.
        links.slow_links.clear();
    }
    let relayed_links = links.list_relayed_links();
    let redundancy = leader_view.map(|leader| Redundancy {
        leader,
        working_nodes: replicas.iter().filter(is_working).map(|it| NodeId(it.node)).collect(),
        links: &links,
    });
    let is_essential = |&node: &u16| {
        !redundancy.as_ref().is_some_and(|group| group.has_quorum_without(&[NodeId(node)]))
    };
    let relays = relayed_links.iter().map(|link| link.relay);
    let essential_nodes = hosts.into_iter().chain(relays).filter(is_essential).collect();
    PartitionSummary {
        id: PartitionId(group.0),
        leader,
        is_trading,
        is_mirroring,
        is_unknown,
        long_entry,
        former_voters: Vec::from_iter(BTreeSet::from_iter(
            views().flat_map(|(_, view)| view.former_voters).map(|node| node.0),
        )),
        wait_cause: views().filter(|(_, view)| view.replica.term == term).find_map(|(node, _)| {
            get_status(node)?.partitions.iter().find(|view| view.partition.0 == group.0)?.wait_cause
        }),
        // A standby site starts no generation of its own.
        has_resumed: is_mirroring
            || views().any(|(_, view)| {
                view.is_generation_current && view.replica.is_serving && view.replica.term == term
            }),
        is_elected: views().any(|(_, ReplicaView { phase, replica, .. })| {
            phase == PartitionPhase::Standby && replica.is_serving && replica.term == term
        }),
        lacks_demoted_voter: (views().map(|(_, view)| view.replica))
            .max_by_key(|replica| (replica.last_term, replica.last_index))
            .is_some_and(|it| it.lacks_demoted_voter(views().map(|(id, _)| NodeId(id)).collect())),
        term,
        commit_index,
        is_settled,
        avoids_slow_link: !links.slow_links.is_empty()
            && redundancy.as_ref().is_some_and(|group| group.has_quorum_without(&[])),
        tolerated_failure_count: redundancy.map_or(0, |group| group.count_tolerated_failures()),
        essential_nodes,
        relayed_links,
        replicas,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_replication::FollowerStatus;

    fn create_summary(states: [(u16, &str); 3]) -> PartitionSummary {
        let create_replica = |(node, state): (u16, &str)| ReplicaSummary {
            node,
            state: state.to_owned(),
            is_retiring: false,
            lag: None,
            missing_entry_count: 0,
            lost_entry_count: 0,
            waiting_for: Vec::new(),
            can_force_recovery: false,
            can_resume_without: false,
            has_moved: false,
        };
        PartitionSummary {
            id: PartitionId(0),
            leader: None,
            is_trading: false,
            is_mirroring: false,
            is_unknown: false,
            is_elected: false,
            wait_cause: None,
            long_entry: None,
            former_voters: Vec::new(),
            has_resumed: false,
            lacks_demoted_voter: false,
            term: 1,
            commit_index: 1,
            is_settled: false,
            tolerated_failure_count: 0,
            essential_nodes: Vec::new(),
            relayed_links: Vec::new(),
            avoids_slow_link: false,
            replicas: states.map(create_replica).into(),
        }
    }

    #[test]
    fn fails_a_move_only_beside_a_diverged_replica() {
        for (node, expected) in [(1, Some(true)), (2, None), (3, None)] {
            let partition = create_summary([(0, "leader"), (1, "standby"), (2, "diverged")]);

            let error = partition.check_divergence(NodeId(node)).err();

            assert_eq!(error.map(|it| it.to_string().starts_with("node 2 cannot join")), expected);
        }
    }

    #[test]
    fn names_the_node_without_which_no_command_is_skipped() {
        let mut partition =
            create_summary([(0, "awaiting_skip"), (1, "unreachable"), (2, "awaiting_skip")]);
        partition.former_voters = vec![1, 5];

        let text = partition.describe_wait();

        assert_eq!(
            text,
            "nodes [1, 5], without which only `lotus admin skip-without` skips a command that panics"
        );
    }

    #[test]
    fn requires_working_disks_in_a_quorum_of_a_joint_configuration() {
        for (stalled_nodes, expected) in [(&[2, 3][..], true), (&[1], true), (&[1, 3], false)] {
            let create_follower = |node| FollowerStatus {
                node: NodeId(node),
                matched_index: 0,
                lag: 0,
                is_caught_up: true,
                readiness: match stalled_nodes.contains(&node) {
                    true => Readiness::Stalled,
                    false => Readiness::Ready,
                },
            };
            let leader = GroupStatus {
                readiness: Readiness::Ready,
                voters: [0, 1, 2, 3].map(NodeId).into(),
                paired_voters: [2, 3].map(NodeId).into(),
                followers: [1, 2, 3].map(create_follower).into(),
                ..GroupStatus::default()
            };

            assert_eq!(has_working_disks(&leader), expected, "{stalled_nodes:?}");
        }
    }
}
