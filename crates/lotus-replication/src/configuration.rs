//! The sets of nodes in a group's configuration.

use lotus_journal::Configuration;

use lotus_transport::{GroupId, NodeSet, Placement};
use lotus_types::NodeId;

/// Returns the configuration of a group that is founded with `voters`.
pub fn create_configuration(voters: &[NodeId]) -> Configuration {
    let voters: NodeSet = voters.iter().copied().collect();
    Configuration { voters: voters.0, ..Configuration::default() }
}

pub(super) trait ConfigurationExt {
    /// Returns the voters. There are none if the configuration is unknown.
    fn get_voters(&self) -> NodeSet;
    fn get_nonvoters(&self) -> NodeSet;

    fn get_members(&self) -> NodeSet {
        self.get_voters() | self.get_nonvoters()
    }

    fn is_known(&self) -> bool {
        !self.get_voters().is_empty()
    }

    /// Returns how many voters must lose data for a committed entry to be lost. If the last step is
    /// an uncommitted promotion, entries may still commit with the smaller quorum before it.
    fn get_loss_threshold(&self, has_uncommitted_voter: bool) -> usize {
        let voter_count = self.get_voters().len();
        let is_growing =
            has_uncommitted_voter && self.get_nonvoters().is_empty() && voter_count > 2;
        raft::majority(voter_count - usize::from(is_growing))
    }
}

impl ConfigurationExt for Configuration {
    fn get_voters(&self) -> NodeSet {
        NodeSet(self.voters)
    }

    fn get_nonvoters(&self) -> NodeSet {
        NodeSet(self.nonvoters)
    }
}

/// Returns the groups with which a new cluster creates the store of `node`.
pub fn list_founded_groups(placement: &Placement, node: NodeId) -> Vec<(GroupId, Configuration)> {
    let configure = |group| (group, create_configuration(placement.get_voters(group)));
    placement.iterate_hosted_groups(node).map(configure).collect()
}
