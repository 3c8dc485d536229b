//! The file in which `resume-without` records, for `force-recovery`, the terms in which groups resumed.
//!
//! A standby that was cut off from a resumed group cannot know that its last entries may have been
//! replaced. If it then outlives the others, this file says so. It never proves the opposite, because
//! the command may have run in another copy of the directory.

use crate::{AdminClient, ClusterStatus, PartitionSummary, read_json};
use anyhow::Result;
use lotus_config::{ClusterConfig, WriteMode, write_file};
use lotus_journal::GroupId;
use lotus_replication::GroupStatus;
use std::collections::BTreeMap;
use std::path::PathBuf;

fn get_path(config: &ClusterConfig) -> PathBuf {
    config.path.with_file_name("fence-terms.json")
}

/// The fence term of each group id.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FenceTerms(BTreeMap<u16, u64>);

impl FenceTerms {
    /// Reads the file beside the cluster file of `config`, if it exists.
    pub fn read(config: &ClusterConfig) -> Result<Self> {
        let path = get_path(config);
        Ok(if path.try_exists()? { Self(read_json(&path)?) } else { Self::default() })
    }

    /// Adds that each of `groups` resumes after its present term.
    pub fn add_resumptions<'a>(&mut self, groups: impl IntoIterator<Item = &'a PartitionSummary>) {
        for group in groups {
            let term = self.0.entry(group.id.0).or_default();
            *term = (group.term + 1).max(*term);
        }
    }

    /// Adds `resumed_groups` to the file. It must precede each call that resumes one.
    pub fn update_file(config: &ClusterConfig, resumed_groups: &[&PartitionSummary]) -> Result<()> {
        let old_terms = Self::read(config)?;
        let mut terms = old_terms.clone();
        terms.add_resumptions(resumed_groups.iter().copied());
        if terms != old_terms {
            write_file(&get_path(config), &serde_json::to_vec(&terms.0)?, WriteMode::Replace)?;
        }
        Ok(())
    }

    /// Returns a group and node of `replicas` whose last entries keep their numbers after an override,
    /// although a resumption that these terms lack may have replaced them.
    pub fn find_undecided_replica(
        &self,
        replicas: &[(GroupId, u16, GroupStatus)],
    ) -> Option<(GroupId, u16)> {
        let undecided_replica = replicas.iter().find(|(group, _, status)| {
            let position = status.majority_position;
            let mut peers = replicas.iter().filter(|(peer_group, ..)| peer_group == group);
            self.0.get(&group.0).is_none_or(|&term| term <= position.term)
                && peers.all(|(_, _, peer)| peer.commit_index < position.index)
        });
        undecided_replica.map(|&(group, node, _)| (group, node))
    }

    /// Sends the terms to each replica that has answered `status`. Must precede an override.
    pub fn send_terms(&self, config: &ClusterConfig, status: &ClusterStatus) -> Result<()> {
        for group in status.iterate_groups() {
            let Some(&term) = self.0.get(&group.id.0) else { continue };
            let nodes = group.replicas.iter().map(|it| &status.nodes[usize::from(it.node)]);
            for node in nodes.filter(|node| node.error.is_none()) {
                AdminClient::for_cluster(config, node.admin_address)
                    .raise_fence_term(group.id, term)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_journal::LogPosition;

    #[test]
    fn finds_an_uncommitted_majority_position_unless_a_stored_term_fences_it() {
        let majority_position = LogPosition { term: 5, index: 10 };
        let standby = GroupStatus { majority_position, commit_index: 9, ..Default::default() };
        // The stored term, another replica's group and commit index, and whether to ask the operator.
        let cases = [
            (None, (0, 0), true),
            (Some(5), (0, 0), true),
            (Some(6), (0, 0), false),
            (None, (0, 10), false),
            (None, (1, 10), true),
        ];
        for (term, (group, commit_index), is_undecided) in cases {
            let terms = FenceTerms(term.map(|term| (0, term)).into_iter().collect());
            let peer = GroupStatus { commit_index, ..Default::default() };
            let replicas = [(GroupId(group), 1, peer), (GroupId(0), 2, standby.clone())];

            let actual = terms.find_undecided_replica(&replicas);

            assert_eq!(actual, is_undecided.then_some((GroupId(0), 2)), "{term:?}, {replicas:?}");
        }
    }
}
