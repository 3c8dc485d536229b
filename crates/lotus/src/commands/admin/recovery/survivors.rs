//! Chooses the replica from which a group continues after it has lost a majority.

use lotus_admin::ClusterStatus;
use lotus_node::NodeStatus;
use lotus_replication::GroupStatus;
use lotus_transport::{CONTROL_GROUP, GroupId};
use lotus_types::NodeId;
use std::collections::BTreeMap;
use std::fmt;

/// A running replica's group, node and state.
pub(super) type Replica = (GroupId, u16, GroupStatus);

/// The most up-to-date running replica of a group that has no reachable majority.
pub(super) struct Survivor {
    pub group: GroupId,
    pub node: u16,
    status: GroupStatus,
}

/// Returns every replica on the nodes that answered, including those of the control group.
pub(super) fn list_replicas(status: &ClusterStatus) -> Vec<Replica> {
    let mut replicas = Vec::new();
    for (node, status) in status.iterate_answers() {
        let NodeStatus { partitions, control, .. } = status.clone();
        for partition in partitions {
            replicas.push((GroupId(partition.partition.0), node.id, partition.replica));
        }
        replicas.extend(control.replica.map(|replica| (CONTROL_GROUP, node.id, replica)));
    }
    replicas
}

fn find_best_replicas(mut replicas: Vec<Replica>) -> BTreeMap<GroupId, Survivor> {
    replicas.sort_by_key(|(_, _, status)| status.get_survivor_rank());
    let mut best_replicas = BTreeMap::new();
    for (group, node, status) in replicas.iter().cloned() {
        best_replicas.insert(group, Survivor { group, node, status });
    }
    best_replicas
}

pub(super) fn find_survivors(replicas: Vec<Replica>) -> Vec<Survivor> {
    let is_survivor = |best: &Survivor| {
        // An interrupted override has already made it the only voter.
        let is_sole_voter = best.status.voters == [NodeId(best.node)];
        best.status.can_force_sole_voter && (is_sole_voter || !has_majority(best, &replicas))
    };
    find_best_replicas(replicas.clone()).into_values().filter(is_survivor).collect()
}

/// Returns the replicas that must become sole voters although a majority runs: their snapshot is more
/// recent than every log, or that majority includes a demoted voter.
pub(super) fn find_sole_voters(replicas: Vec<Replica>) -> Vec<Survivor> {
    let is_sole_voter = |Survivor { group, status, .. }: &Survivor| {
        let hosts = replicas.iter().filter(|(id, ..)| id == group);
        status.must_become_sole_voter(hosts.map(|(_, node, _)| NodeId(*node)).collect())
    };
    find_best_replicas(replicas.clone()).into_values().filter(is_sole_voter).collect()
}

fn iterate_statuses(replicas: &[Replica], group: GroupId) -> impl Iterator<Item = &GroupStatus> {
    replicas.iter().filter(move |(id, ..)| *id == group).map(|(.., status)| status)
}

/// Returns the replicas that are still storing entries which no running replica has.
pub(super) fn find_storing_replicas(replicas: &[Replica]) -> impl Iterator<Item = &Replica> {
    (replicas.iter()).filter(|(group, _, status)| {
        status.is_storing_last_copy(iterate_statuses(replicas, *group))
    })
}

/// Returns the partitions whose only running replica with entries cannot rebuild its state from them.
/// An override would never end there.
pub(super) fn find_stateless_partitions(replicas: &[Replica]) -> Vec<u16> {
    let is_stateless = |(group, _, status): &&Replica| {
        let others = iterate_statuses(replicas, *group).filter(|it| !std::ptr::eq(*it, status));
        *group != CONTROL_GROUP
            && status.lacks_state
            && others.map(|other| other.last_index).all(|index| index == 0)
    };
    replicas.iter().filter(is_stateless).map(|(group, ..)| group.0).collect()
}

/// Returns the partitions that have neither a majority nor a survivor, followed by the control
/// group if that has neither.
pub(super) fn find_unrecoverable_partitions(
    replicas: &[Replica],
    partition_count: u16,
) -> Vec<u16> {
    let best_replicas = find_best_replicas(replicas.to_vec());
    let can_continue =
        |best: &Survivor| best.status.can_force_sole_voter || has_majority(best, replicas);
    (0..partition_count)
        .chain([CONTROL_GROUP.0])
        .filter(|&id| !best_replicas.get(&GroupId(id)).is_some_and(can_continue))
        .collect()
}

/// Returns whether the group of `best` has a leader, or a majority of voters that hold data. `best`
/// is then merely cut off from them.
fn has_majority(best: &Survivor, replicas: &[Replica]) -> bool {
    let mut holders = (replicas.iter())
        .filter(|(group, _, status)| *group == best.group && status.last_index > 0)
        .filter(|(.., status)| !status.has_diverged());
    best.status.is_quorum(holders.clone().map(|(_, node, _)| NodeId(*node)))
        || holders.any(|(.., status)| status.is_serving)
}

impl fmt::Display for Survivor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { group, node, status: GroupStatus { voters, last_index, .. } } = self;
        match *group {
            CONTROL_GROUP => write!(formatter, "The control group (nodes and reference data)")?,
            _ => write!(formatter, "Partition {group}")?,
        }
        let mut others: Vec<_> =
            voters.iter().map(|voter| voter.0).filter(|id| id != node).collect();
        others.sort();
        write!(
            formatter,
            " continues from node {node}; entries after {last_index} on nodes {others:?} are lost."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_partitions_without_a_majority_or_a_survivor() {
        let voters = [0, 1, 2].map(NodeId).into();
        let holder = GroupStatus { voters, last_index: 1, ..GroupStatus::default() };
        let replicas = [
            (GroupId(0), 0, GroupStatus { can_force_sole_voter: true, ..holder.clone() }),
            (GroupId(1), 0, GroupStatus::default()),
            (GroupId(2), 0, holder.clone()),
            (GroupId(2), 1, holder),
        ];

        assert_eq!(find_unrecoverable_partitions(&replicas, 4), [1, 3, CONTROL_GROUP.0]);
    }

    #[test]
    fn waits_for_pending_entries_only_if_no_replica_of_their_group_has_committed_them() {
        let receiver =
            GroupStatus { commit_index: 24, pending_index: 36, ..GroupStatus::default() };
        for (group, commit_index, expected_count) in [(0, 35, 1), (0, 36, 0), (1, 36, 1)] {
            let other = GroupStatus { commit_index, ..GroupStatus::default() };
            let replicas = [(GroupId(group), 0, other), (GroupId(0), 1, receiver.clone())];

            assert_eq!(find_storing_replicas(&replicas).count(), expected_count);
        }
    }

    #[test]
    fn finds_a_partition_without_a_state_only_if_no_other_replica_has_entries() {
        let damaged = GroupStatus { last_index: 179, lacks_state: true, ..GroupStatus::default() };
        for (group, last_index, expected) in [(0, 0, &[0][..]), (0, 1, &[]), (1, 1, &[0])] {
            let other = GroupStatus { last_index, ..GroupStatus::default() };
            let replicas = [(GroupId(group), 0, other), (GroupId(0), 1, damaged.clone())];

            assert_eq!(find_stateless_partitions(&replicas), expected);
        }
    }

    #[test]
    fn continues_from_a_snapshot_only_if_no_log_reaches_it() {
        let holder = GroupStatus {
            last_index: 100,
            can_force_sole_voter: true,
            can_force_from_snapshot: true,
            ..GroupStatus::default()
        };
        for (last_index, expected_count) in [(99, 1), (100, 0), (101, 0)] {
            let other = GroupStatus { last_index, ..GroupStatus::default() };
            let replicas = vec![(GroupId(0), 0, other), (GroupId(0), 1, holder.clone())];

            assert_eq!(find_sole_voters(replicas).len(), expected_count, "{last_index}");
        }
    }

    #[test]
    fn finds_a_sole_voter_if_the_running_majority_includes_a_demoted_voter() {
        let status = GroupStatus {
            voters: [0, 1, 2, 4].map(NodeId).into(),
            target_voters: [0, 1, 2, 3, 4].map(NodeId).into(),
            can_force_sole_voter: true,
            ..GroupStatus::default()
        };
        for (nodes, expected) in [(&[2, 3, 4][..], Some(2)), (&[2, 4], None), (&[1, 2, 4], None)] {
            let replicas = nodes.iter().map(|&node| {
                (
                    GroupId(0),
                    node,
                    GroupStatus { last_index: u64::from(node == 2), ..status.clone() },
                )
            });

            let actual = find_sole_voters(replicas.collect()).pop().map(|voter| voter.node);

            assert_eq!(actual, expected, "{nodes:?}");
        }
    }

    #[test]
    fn finds_a_survivor_only_without_a_quorum_of_a_joint_configuration() {
        let status = GroupStatus {
            voters: [0, 1, 2, 3].map(NodeId).into(),
            paired_voters: [2, 3].map(NodeId).into(),
            last_index: 1,
            can_force_sole_voter: true,
            ..GroupStatus::default()
        };
        for (nodes, expected_count) in
            [(&[0, 1][..], 0), (&[0, 2, 3], 0), (&[0, 2], 1), (&[2, 3], 1)]
        {
            let replicas = nodes.iter().map(|&node| (GroupId(0), node, status.clone()));

            assert_eq!(find_survivors(replicas.collect()).len(), expected_count, "{nodes:?}");
        }
    }

    #[test]
    fn finds_the_survivor_of_an_interrupted_override() {
        let status = GroupStatus {
            voters: vec![NodeId(2)],
            last_index: 1,
            can_force_sole_voter: true,
            ..GroupStatus::default()
        };

        assert_eq!(find_survivors(vec![(GroupId(0), 2, status)]).len(), 1);
    }
}
