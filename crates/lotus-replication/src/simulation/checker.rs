//! The safety checks. An entry counts as acknowledged once any replica has shown it as committed.

use std::collections::BTreeMap;
use std::ops::Range;

use lotus_journal::{Configuration, Entry, get_fork_count};

use super::archive::{ArchiveModel, compute_checksum};
use super::{Failure, ViolationKind};
use crate::TermStart;
use crate::configuration::ConfigurationExt;
use crate::consensus::Consensus;

/// What has been checked of one OS process.
#[derive(Default)]
pub(super) struct Cursor {
    pub commit_index: u64,
    led_term: u64,
    configuration: Configuration,
}

#[derive(Default)]
pub(super) struct Checker {
    /// The committed entries from index 1, each with the term of the first replica that showed it.
    pub committed: Vec<(Entry, u64)>,
    pub leaders: BTreeMap<u64, usize>,
    /// Every configuration that a log has ended with.
    pub configurations: Vec<Configuration>,
    /// The running nodes without which an operator has resumed the group.
    pub cut_off_nodes: Vec<usize>,
}

impl Checker {
    /// Returns the committed first entries of the terms, as the nodes gossip them.
    pub fn list_term_starts(&self) -> Vec<TermStart> {
        let pairs = self.committed.windows(2).map(|pair| (pair[0].0.term, &pair[1].0));
        pairs
            .filter(|(previous_term, entry)| *previous_term < entry.term)
            .map(|(previous_term, &Entry { term, index, .. })| TermStart {
                term,
                index,
                previous_term,
            })
            .collect()
    }

    /// Checks an entry that `node`, in `term`, holds to be committed.
    pub fn check_entry(&mut self, node: usize, term: u64, entry: &Entry) -> Result<(), Failure> {
        match self.committed.get(entry.index as usize - 1) {
            Some((expected, _)) if expected != entry => {
                let description = format!("node {node} committed {entry:?} over {expected:?}");
                return Err((ViolationKind::ChangedEntry, description));
            }
            Some(_) => {}
            None => {
                assert_eq!(
                    entry.index,
                    self.committed.len() as u64 + 1,
                    "gap in committed entries"
                );
                self.committed.push((entry.clone(), term));
            }
        }
        Ok(())
    }

    /// Requires that the snapshots of `node` at the committed `indexes` result from the committed entries.
    pub fn check_snapshots(
        &self,
        node: usize,
        archive: &ArchiveModel,
        indexes: Range<u64>,
    ) -> Result<(), Failure> {
        for (index, checksum) in archive.snapshots.range(indexes) {
            if let Some((entry, _)) = self.committed.get(*index as usize - 1)
                && *checksum != compute_checksum(entry)
            {
                let description = format!("snapshot {index} of node {node} lacks {entry:?}");
                return Err((ViolationKind::DiscardedSnapshot, description));
            }
        }
        Ok(())
    }

    /// Requires that only an override replaces the entry that a catch-up of `node` would archive.
    fn check_irrevocable_position(
        &self,
        node: usize,
        consensus: &Consensus,
    ) -> Result<(), Failure> {
        let Some(position) = consensus.find_irrevocable_position() else { return Ok(()) };
        // A catch-up first adopts its source's term.
        if self.cut_off_nodes.contains(&node) && consensus.get_term() == position.term {
            return Ok(());
        }
        let last_term = self.leaders.keys().next_back().copied().unwrap_or(0);
        match self.committed.get((position.index as usize).wrapping_sub(1)) {
            Some((entry, _))
                if entry.term != position.term
                    && get_fork_count(last_term) == get_fork_count(position.term) =>
            {
                let description = format!(
                    "node {node} holds {position:?} irrevocable, but {entry:?} has committed"
                );
                Err((ViolationKind::ChangedEntry, description))
            }
            _ => Ok(()),
        }
    }

    pub fn check_replica(
        &mut self,
        node: usize,
        consensus: &Consensus,
        cursor: &mut Cursor,
    ) -> Result<(), Failure> {
        let (log, term) = (consensus.get_log(), consensus.get_term());
        let commit_index = log.hard_state.commit;
        assert!(commit_index >= cursor.commit_index, "node {node} lowered its commit index");
        // Entries before the base were checked when they were archived.
        for index in cursor.commit_index.max(log.get_base().index) + 1..=commit_index {
            self.check_entry(node, term, log.get_entry(index).expect("the entry is in memory"))?;
        }
        cursor.commit_index = commit_index;
        self.check_irrevocable_position(node, consensus)?;
        let configuration = log.get_configuration();
        if std::mem::replace(&mut cursor.configuration, configuration) != configuration
            && configuration.is_known()
            && !self.configurations.contains(&configuration)
        {
            self.configurations.push(configuration);
        }

        let is_leader = consensus.get_leader().is_some_and(|leader| leader.get_index() == node);
        if !is_leader || std::mem::replace(&mut cursor.led_term, term) == term {
            return Ok(());
        }
        // A sole voter leads before its term is durable, so it can repeat one unobserved.
        let is_repetition = |other: &usize| *other == node && configuration.get_voters().len() == 1;
        if let Some(other) = self.leaders.insert(term, node).filter(|other| !is_repetition(other)) {
            let description = format!("node {node} leads term {term} after node {other}");
            return Err((ViolationKind::DuplicateLeader, description));
        }
        let in_memory = self.committed.iter().skip(log.get_base().index as usize);
        let mut required = in_memory.filter(|(_, commit_term)| *commit_term < term);
        match required.find(|(entry, _)| log.get_entry(entry.index) != Some(entry)) {
            Some((entry, _)) => {
                let description = format!("node {node} leads term {term} without {entry:?}");
                Err((ViolationKind::LostEntry, description))
            }
            None => Ok(()),
        }
    }
}
