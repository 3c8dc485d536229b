//! Agreement to skip a command that makes the book fail on every replica.
//!
//! A replica that has failed twice on a command stops applying there, keeps replicating, and votes.
//! The leader commits a skip record only with the vote of every node that has been a voter since the
//! command's entry, because one that is missing or replaced may have applied the command and published
//! its output. An operator can vote in its stead.

use super::Partition;
use crate::history::get_skipped_position;
use lotus_frames::{FrameHeader, send_frame};
use lotus_ledger::encoding::append_encoded;
use lotus_ledger::{CommandPosition, EntryHeader};
use lotus_transport::NodeSet;
use lotus_types::NodeId;
use std::collections::BTreeMap;

/// A replica's wait for the skip record.
pub(super) struct SkipWait {
    pub position: CommandPosition,
    /// No entry up to this index skips the command.
    pub scanned_index: u64,
    /// The voters of all entries from the command's to `scanned_index`.
    pub logged_voters: NodeSet,
}

impl SkipWait {
    /// Returns the nodes whose votes are required although they are no longer voters.
    pub fn find_former_voters(&self, partition: &Partition) -> NodeSet {
        self.logged_voters - NodeSet::from_iter(partition.group.get_voters())
    }

    /// Votes, and returns whether the log may now hold the skip record.
    pub fn poll(&mut self, partition: &Partition) -> bool {
        let Partition { group, peers, id, .. } = partition;
        while self.scanned_index < group.get_commit_index() {
            if partition.system.should_yield() {
                return false;
            }
            self.scanned_index += 1;
            lotus_types::charge_reductions(self.scanned_index.is_multiple_of(4).into());
            let entry = group.get_committed_entry(self.scanned_index);
            match entry.filter(|entry| get_skipped_position(entry) != Some(self.position)) {
                Some(entry) => {
                    self.logged_voters = self.logged_voters | NodeSet(entry.configuration.voters)
                }
                None => return true,
            }
        }
        if let Some(leader) = group.get_leader() {
            send_frame(peers, leader, FrameHeader::SkipVote(*id, self.position), |_| {});
        }
        false
    }
}

/// The votes that a leader has received since it last proposed a skip.
#[derive(Default)]
pub(super) struct SkipVotes(BTreeMap<NodeId, CommandPosition>);

impl SkipVotes {
    /// Must follow a change of the link to `voter`, which may restart with a binary that applies the command.
    pub fn discard_vote(&mut self, voter: NodeId) {
        self.0.remove(&voter);
    }

    pub fn record_vote(&mut self, voter: NodeId, position: CommandPosition) {
        self.0.insert(voter, position);
    }

    /// Proposes the record that this replica awaits, if all have voted for it.
    pub fn propose_agreed_skip(&mut self, wait: &SkipWait, partition: &Partition) {
        // At most one change of the voters is uncommitted, so these are all since the command.
        let voters = wait.logged_voters | NodeSet::from_iter(partition.group.get_voters());
        let position = wait.position;
        if wait.scanned_index >= partition.group.get_commit_index()
            && voters.iter().all(|voter| self.0.get(&voter) == Some(&position))
        {
            self.0.clear();
            let mut entry = Vec::new();
            append_encoded(&mut entry, &EntryHeader::Skip(position));
            // The voters repeat their votes until the record commits.
            let _ = partition.group.propose(&entry);
        }
    }
}
