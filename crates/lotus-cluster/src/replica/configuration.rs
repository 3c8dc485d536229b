//! The sets of nodes in a group's configuration.

use std::ops::{BitAnd, BitOr, Sub};

use lotus_journal::Configuration;

use crate::{NodeId, NodeSet};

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

impl NodeSet {
    /// Returns the number of nodes.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether there is no node.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the nodes in ascending order.
    pub fn iter(mut self) -> impl Iterator<Item = NodeId> {
        std::iter::from_fn(move || {
            let node = NodeId(self.0.trailing_zeros() as u16);
            self.0 &= self.0.checked_sub(1)?;
            Some(node)
        })
    }

    /// Returns whether this set contains a majority of `voters`.
    pub(super) fn is_quorum_of(self, voters: Self) -> bool {
        (self & voters).len() > voters.len() / 2
    }
}

impl From<NodeId> for NodeSet {
    fn from(node: NodeId) -> Self {
        Self(1 << node.0)
    }
}

impl BitOr for NodeSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for NodeSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for NodeSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
