//! The sets of nodes in a group's configuration, and its quorums.
//!
//! A *joint* configuration replaces one voter by another. Both are stored as voters and as
//! nonvoters, and are *paired*: they share one vote, which counts only if both give it. A quorum is
//! therefore a majority of the voters without the first, and also of those without the second.

use lotus_journal::Configuration;

use lotus_transport::{GroupId, NodeSet, Placement};
use lotus_types::NodeId;

/// Returns the configuration of a group that is founded with `voters`.
pub fn create_configuration(voters: &[NodeId]) -> Configuration {
    let voters: NodeSet = voters.iter().copied().collect();
    Configuration { voters: voters.0, ..Configuration::default() }
}

/// Returns whether `nodes` include a quorum of `voters`, of which `paired_voters` share one vote.
pub(super) fn has_quorum(nodes: NodeSet, voters: NodeSet, paired_voters: NodeSet) -> bool {
    if paired_voters.is_empty() {
        return nodes.is_quorum_of(voters);
    }
    paired_voters.iter().all(|node| nodes.is_quorum_of(voters - node.into()))
}

/// Returns whether entries that `configuration` or a successor has committed can be on `nodes` alone.
pub fn can_commit_alone(configuration: Configuration, nodes: NodeSet) -> bool {
    configuration.is_loss_possible(nodes, false)
}

pub(super) trait ConfigurationExt {
    /// Returns the voters. There are none if the configuration is unknown.
    fn get_voters(&self) -> NodeSet;
    fn get_nonvoters(&self) -> NodeSet;
    /// Returns the two voters that share a vote, or none unless the configuration is joint.
    fn get_paired_voters(&self) -> NodeSet;

    fn get_members(&self) -> NodeSet {
        self.get_voters() | self.get_nonvoters()
    }

    fn is_known(&self) -> bool {
        !self.get_voters().is_empty()
    }

    fn is_quorum(&self, nodes: NodeSet) -> bool {
        has_quorum(nodes, self.get_voters(), self.get_paired_voters())
    }

    /// Returns how many voters must lose data for a committed entry to be lost. If the last step is
    /// an uncommitted promotion, entries may still commit with the smaller quorum before it.
    fn get_loss_threshold(&self, has_uncommitted_voter: bool) -> usize {
        let voter_count = self.get_voters().len();
        let is_growing =
            has_uncommitted_voter && self.get_nonvoters().is_empty() && voter_count > 2;
        let is_joint = !self.get_paired_voters().is_empty();
        raft::majority(voter_count - usize::from(is_growing || is_joint))
    }

    /// Returns whether a loss of data on `nodes` can lose a committed entry. The configurations
    /// before and after a joint one each have one of its paired voters, so those count as one.
    fn is_loss_possible(&self, nodes: NodeSet, has_uncommitted_voter: bool) -> bool {
        let duplicate_count = (nodes & self.get_paired_voters()).len().saturating_sub(1);
        (nodes & self.get_voters()).len() - duplicate_count
            >= self.get_loss_threshold(has_uncommitted_voter)
    }
}

impl ConfigurationExt for Configuration {
    fn get_voters(&self) -> NodeSet {
        NodeSet(self.voters)
    }

    fn get_nonvoters(&self) -> NodeSet {
        NodeSet(self.nonvoters & !self.voters)
    }

    fn get_paired_voters(&self) -> NodeSet {
        NodeSet(self.nonvoters & self.voters)
    }
}

/// Returns the groups with which a new cluster creates the store of `node`.
pub fn list_founded_groups(placement: &Placement, node: NodeId) -> Vec<(GroupId, Configuration)> {
    let configure = |group| (group, create_configuration(placement.get_voters(group)));
    placement.iterate_hosted_groups(node).map(configure).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relates_joint_quorums_and_losses_to_the_configurations_before_and_after() {
        for voters in [0b1111, 0b11_1111] {
            let joint = Configuration { voters, nonvoters: 0b11, ..Configuration::default() };
            for nodes in (0..=voters).map(NodeSet) {
                let is_majority = [1, 2].map(|bit| nodes.is_quorum_of(NodeSet(voters - bit)));
                assert_eq!(joint.is_quorum(nodes), is_majority == [true; 2], "{nodes:?}");
                assert_eq!(can_commit_alone(joint, nodes), is_majority != [false; 2], "{nodes:?}");
            }
        }
    }
}
