//! The sets of nodes in a group's configuration, and its quorums.
//!
//! A *joint* configuration lies between two others, and its quorum is a majority of both. They differ
//! in two *paired* nodes, which are stored as voters and as nonvoters:
//!
//! - With an even number of voters, one of the two replaces the other. They share one vote, which
//!   counts only if both give it.
//! - With five voters, both join or leave the other three. This needs [`JOINT_RESIZE_VERSION`].

use lotus_journal::Configuration;

use lotus_transport::{GroupId, NodeSet, Placement};
use lotus_types::NodeId;

/// The cluster version from which a group changes between three and five voters in a joint configuration.
pub(super) const JOINT_RESIZE_VERSION: u16 = 5;

/// Returns the configuration of a group that is founded with `voters`.
pub fn create_configuration(voters: &[NodeId]) -> Configuration {
    let voters: NodeSet = voters.iter().copied().collect();
    Configuration { voters: voters.0, ..Configuration::default() }
}

/// Returns the voters on each side of a joint configuration, or `voters` twice without `paired_voters`.
pub(super) fn split_voters(voters: NodeSet, paired_voters: NodeSet) -> [NodeSet; 2] {
    if paired_voters.is_empty() || voters.len() % 2 == 1 {
        return [voters - paired_voters, voters];
    }
    let second_voter: NodeSet = paired_voters.iter().skip(1).collect();
    [voters - second_voter, voters - (paired_voters - second_voter)]
}

/// Returns whether `nodes` include a quorum of `voters`, which include `paired_voters`.
pub(super) fn has_quorum(nodes: NodeSet, voters: NodeSet, paired_voters: NodeSet) -> bool {
    if paired_voters.is_empty() {
        return nodes.is_quorum_of(voters);
    }
    split_voters(voters, paired_voters).into_iter().all(|side| nodes.is_quorum_of(side))
}

/// Returns whether entries that `configuration` or a successor has committed can be on `nodes` alone.
pub fn can_commit_alone(configuration: Configuration, nodes: NodeSet) -> bool {
    configuration.is_loss_possible(nodes, false)
}

pub(super) trait ConfigurationExt {
    /// Returns the voters. There are none if the configuration is unknown.
    fn get_voters(&self) -> NodeSet;
    fn get_nonvoters(&self) -> NodeSet;
    /// Returns the two paired voters, or none unless the configuration is joint.
    fn get_paired_voters(&self) -> NodeSet;

    fn get_members(&self) -> NodeSet {
        self.get_voters() | self.get_nonvoters()
    }

    /// Returns the nodes that may hold each other's lineage ids: the voters, and the two nonvoters that
    /// can join three voters together.
    fn get_holders(&self) -> NodeSet {
        let (voters, nonvoters) = (self.get_voters(), self.get_nonvoters());
        if (voters.len(), nonvoters.len()) == (3, 2) { voters | nonvoters } else { voters }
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
        let voter_count = split_voters(self.get_voters(), self.get_paired_voters())[0].len();
        let is_growing = has_uncommitted_voter
            && (self.get_nonvoters() | self.get_paired_voters()).is_empty()
            && voter_count > 2;
        raft::majority(voter_count - usize::from(is_growing))
    }

    /// Returns whether a loss of data on `nodes` can lose a committed entry. Either side of a joint
    /// configuration can have committed one.
    fn is_loss_possible(&self, nodes: NodeSet, has_uncommitted_voter: bool) -> bool {
        let (voters, paired_voters) = (self.get_voters(), self.get_paired_voters());
        if paired_voters.is_empty() {
            return (nodes & voters).len() >= self.get_loss_threshold(has_uncommitted_voter);
        }
        split_voters(voters, paired_voters).into_iter().any(|side| nodes.is_quorum_of(side))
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
        for (voters, absent_voters) in [(0b1111, [1, 2]), (0b11_1111, [1, 2]), (0b1_1111, [0, 3])] {
            let joint = Configuration { voters, nonvoters: 0b11, ..Configuration::default() };
            for nodes in (0..=voters).map(NodeSet) {
                let is_majority =
                    absent_voters.map(|bits| nodes.is_quorum_of(NodeSet(voters - bits)));
                assert_eq!(joint.is_quorum(nodes), is_majority == [true; 2], "{nodes:?}");
                assert_eq!(can_commit_alone(joint, nodes), is_majority != [false; 2], "{nodes:?}");
            }
        }
    }
}
