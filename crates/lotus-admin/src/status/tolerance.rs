//! Which failures a replica group survives. `lotus status` and `rolling-restart` both ask this.

use super::links::ImpairedLinks;
use lotus_replication::GroupStatus;
use lotus_types::NodeId;

/// What a group with a leader depends on.
pub(super) struct Redundancy<'a> {
    pub leader: &'a GroupStatus,
    /// The replicas with which the group can accept orders.
    pub working_nodes: Vec<NodeId>,
    pub links: &'a ImpairedLinks,
}

impl Redundancy<'_> {
    /// Returns whether some working voter reaches a quorum of them without `failed_nodes`.
    pub fn has_quorum_without(&self, failed_nodes: &[NodeId]) -> bool {
        let survivors =
            || self.working_nodes.iter().copied().filter(|node| !failed_nodes.contains(node));
        let is_cut = |first, second| !self.links.is_usable([first, second], failed_nodes);
        survivors().filter(|node| self.leader.voters.contains(node)).any(|candidate| {
            self.leader.is_quorum(survivors().filter(|&node| !is_cut(candidate, node)))
        })
    }

    /// Returns how many voters can fail at once, whichever they are.
    pub fn count_tolerated_failures(&self) -> usize {
        let counts = 1..self.leader.voters.len();
        counts.take_while(|&count| self.survives_failures(&[], &self.leader.voters, count)).count()
    }

    /// Tries each way of adding `count` of `candidates` to `failed_nodes`.
    fn survives_failures(
        &self,
        failed_nodes: &[NodeId],
        candidates: &[NodeId],
        count: usize,
    ) -> bool {
        let Some(count) = count.checked_sub(1) else {
            return self.has_quorum_without(failed_nodes);
        };
        candidates.iter().enumerate().all(|(index, &node)| {
            self.survives_failures(
                &[failed_nodes, &[node]].concat(),
                &candidates[index + 1..],
                count,
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_ids(ids: &[u16]) -> Vec<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    #[test]
    fn counts_the_failures_that_leave_a_quorum_of_ready_voters() {
        for (voter_count, paired_ids, ready_ids, expected) in [
            (3, &[][..], &[0, 1, 2, 7][..], 1),
            (3, &[], &[0, 1], 0),
            (4, &[], &[0, 1, 2, 3], 1),
            (5, &[], &[0, 1, 2, 3, 4], 2),
            (5, &[], &[0, 1, 2, 3], 1),
            (4, &[2, 3], &[0, 1, 2, 3], 1),
            (4, &[2, 3], &[0, 1, 2], 0),
        ] {
            let voters = (0..voter_count).map(NodeId).collect();
            let leader = &GroupStatus {
                voters,
                paired_voters: convert_ids(paired_ids),
                ..Default::default()
            };
            let links = &ImpairedLinks::default();
            let group = Redundancy { leader, working_nodes: convert_ids(ready_ids), links };

            assert_eq!(group.count_tolerated_failures(), expected);
        }
    }

    #[test]
    fn needs_a_relay_only_if_no_quorum_is_connected_without_it() {
        for (voter_count, relay, expected) in [(3, 2, 0), (3, 7, 1), (5, 2, 2)] {
            let voters = Vec::from_iter((0..voter_count).map(NodeId));
            let leader = &GroupStatus { voters: voters.clone(), ..Default::default() };
            let links = &ImpairedLinks { relays: [([0, 1], relay)].into(), ..Default::default() };
            let group = Redundancy { leader, working_nodes: voters, links };

            assert_eq!(group.count_tolerated_failures(), expected, "{voter_count} {relay}");
            assert_eq!(group.has_quorum_without(&[NodeId(relay)]), expected > 0);
            assert!(group.has_quorum_without(&[NodeId(0)]));
        }
    }
}
