//! The operator's part in a forced recovery and in a skip.

use crate::clock::WALL_TIME_ORIGIN;
use crate::simulation::Simulation;
use lotus_transport::{GroupId, Recovery, RecoveryList};

impl Simulation {
    /// Runs `lotus admin skip-without` for the nodes that have ceased to be voters since a poisoned command.
    pub fn vote_for_former_voters(&mut self) {
        let is_active = |node: &&mut crate::node::SimulatedNode| {
            self.has_poisoned_commands && node.is_running(self.now)
        };
        for node in self.nodes.iter_mut().filter(is_active) {
            let partitions = node.get_status().into_iter().flat_map(|status| status.partitions);
            for status in partitions.filter(|status| !status.former_voters.is_empty()) {
                node.access_partition(self.now, status.partition, |node| {
                    let applier = &node.find_partition(status.partition)?.applier;
                    applier.call(|it, _| it.add_operator_skip_votes(&status.former_voters)).ok()
                });
            }
        }
    }

    /// Overrides the replica of `group` on `node`, and returns whether it was waiting for that.
    pub fn force_group(&mut self, node: usize, group: GroupId, is_majority_lost: bool) -> bool {
        let partition = lotus_types::PartitionId(group.0);
        let status = self.nodes[node].access_partition(self.now, partition, |node| {
            Some(node.find_group(group)?.get_status())
        });
        let can_force = status.flatten().is_some_and(|status| match is_majority_lost {
            true => status.can_force_sole_voter,
            false => status.can_force_recovery,
        });
        can_force && {
            let recovery = self.start_recovery(node);
            let force =
                |node: &lotus_node::Node| node.force_group(group, recovery, is_majority_lost);
            self.nodes[node].access_venue(self.now, |node| node.announce_recovery(recovery))
                == Some(true)
                && self.nodes[node].access_partition(self.now, partition, force) == Some(true)
        }
    }

    /// Appends a recovery on every responsive node, for an operator on the machine `host`.
    /// Overrides at the same time belong to one command, and share it.
    fn start_recovery(&mut self, host: usize) -> Recovery {
        let own_status = self.nodes[host].get_status().expect("the node is responsive");
        let last_recovery = own_status.membership.recoveries.get_last();
        if let Some(recovery) = last_recovery.filter(|last| last.id == self.now.to_le_bytes()) {
            return recovery;
        }
        let statuses = Vec::from_iter(self.nodes.iter().filter_map(|node| node.get_status()));
        let lists = statuses.iter().map(|status| &status.membership.recoveries);
        let partitions = statuses.iter().flat_map(|status| &status.partitions);
        let term = partitions.map(|partition| partition.replica.term).max().unwrap_or(0);
        let offset = self.nodes[host].faults.wall_offset;
        let wall_time_ns = (WALL_TIME_ORIGIN + self.now).saturating_add_signed(offset);
        let list = RecoveryList::create_successor(lists, self.now, term, wall_time_ns);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let result = node.access_venue(self.now, |node| node.merge_recoveries(list.clone()));
            result.transpose().expect("the operator has stopped the nodes of other recoveries");
            node.is_operator_present = true;
            self.network.wake_host(index, self.now);
        }
        list.get_last().expect("a recovery was appended")
    }
}
