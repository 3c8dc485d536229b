//! What a replica reports to operators.

use serde::{Deserialize, Serialize};

use lotus_transport::NodeSet;
use lotus_types::NodeId;

/// The Raft role of a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Replicates the leader's log, or waits for a leader.
    #[default]
    Follower,
    /// Has requested votes or pre-votes.
    Candidate,
    /// Won the election of its term.
    Leader,
}

/// How suitable a replica is as leader, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    /// It may not vote yet, is catching up from an archive, or has not reported.
    #[default]
    Unavailable,
    /// Its disk has stopped completing writes, or is full.
    Stalled,
    /// Its application is rebuilding.
    Ineligible,
    /// It can lead, but its disk is [`Critical`](lotus_journal::DiskLevel::Critical).
    LowOnSpace,
    /// It can lead, but its archive lacks part of the history.
    Backfilling,
    /// It can lead at once.
    Ready,
}

/// The step of Recovery that a replica is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryPhase {
    /// It waits for every other member to answer a probe.
    Probing,
    /// A majority has lost data, so it waits for an operator.
    MajorityLostData,
    /// Its durable log is below the floor.
    CatchingUp,
    /// It votes, and waits for a leader to commit an entry.
    AwaitingLeader,
    /// It has committed entries that a forced recovery discarded, and takes no part in its group
    /// until its disk is erased.
    Diverged,
    /// There is proof that the group has lost committed entries, so it waits for an operator.
    LossProven,
}

/// A standby as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// The standby's node.
    pub node: NodeId,
    /// The last index that the standby has synced.
    pub matched_index: u64,
    /// The number of the leader's entries after `matched_index`.
    pub lag: u64,
    /// Whether it acknowledges entries within a fifth of the election timeout, or four commits.
    pub is_caught_up: bool,
    /// What the standby last reported.
    pub readiness: Readiness,
}

/// How much of its group's history a replica holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    /// The first retained index.
    pub first_index: u64,
    /// The retained entries that it has yet to fetch. A damaged snapshot counts as one.
    pub missing_entry_count: u64,
    /// The retained entries that no replica holds.
    #[serde(default)]
    pub lost_entry_count: u64,
    /// The node from which it is fetching them.
    pub backfill_source: Option<NodeId>,
    /// Whether it recovered as a voter with a gap that a reachable voter may fill, unless every other
    /// voter has a gap too, or that it is fetching from a retiring replica, or a catch-up as a voter has left one that a reachable, ready voter can fill.
    /// After an override, also whether it has yet to join fewer than three voters.
    pub is_restoring: bool,
}

/// The state of one replica of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The Raft role.
    pub role: Role,
    /// The current term.
    pub term: u64,
    /// The leader of `term`, if known and trusted.
    pub leader: Option<NodeId>,
    /// Whether this replica accepts proposals.
    pub is_serving: bool,
    /// Whether this replica is known to have no vote. An empty log alone does not show that.
    pub is_learner: bool,
    /// Whether it is retiring, and lacks history. Until it is released, its successor may lack
    /// that too, and the group then has one copy less.
    #[serde(default)]
    pub is_incomplete_predecessor: bool,
    /// How suitable this replica is as leader.
    pub readiness: Readiness,
    /// Whether a write has stalled, and none has completed within an election timeout since. Unlike
    /// [`Readiness::Stalled`], it lasts between two writes.
    #[serde(default)]
    pub is_disk_slow: bool,
    /// The voters at the end of the log, in order of preference; none if the log is empty.
    pub voters: Vec<NodeId>,
    /// The two of `voters` in which the sides of a joint configuration differ: one replaces the other, or
    /// both join or leave.
    #[serde(default)]
    pub paired_voters: Vec<NodeId>,
    /// The voters at `commit_index`, in order of preference.
    pub committed_voters: Vec<NodeId>,
    /// The voters that the group should have, in order of preference.
    pub target_voters: Vec<NodeId>,
    /// Whether this replica leads, and has committed that `target_voters` are the only members.
    pub is_settled: bool,
    /// The first index in memory.
    pub first_index: u64,
    /// The last index in the archive.
    pub archived_index: u64,
    /// The last index that the application reported as applied.
    pub applied_index: u64,
    /// The last index known to be committed.
    pub commit_index: u64,
    /// The last index synced on this node.
    pub durable_index: u64,
    /// The last index of the log, or of a later snapshot from which a forced sole voter would continue.
    pub last_index: u64,
    /// The term of the entry at `last_index`.
    pub last_term: u64,
    /// The standbys, including learners; empty unless this replica leads.
    pub followers: Vec<FollowerStatus>,
    /// The step of Recovery, or `None` once it has ended.
    pub recovery: Option<RecoveryPhase>,
    /// The nodes that Recovery, an election or the leader waits for, or those that lost data.
    pub waiting_for: Vec<NodeId>,
    /// Whether Recovery waits for something that an operator can override.
    pub can_force_recovery: bool,
    /// Whether it is in Recovery without a log to copy, so that an override interrupts nothing.
    #[serde(default)]
    pub lacks_recovery_source: bool,
    /// Whether this replica has data but cannot reach a majority of its voters, or can otherwise
    /// continue only as the sole voter.
    pub can_force_sole_voter: bool,
    /// Whether it reaches a majority that cannot elect a leader, and has a snapshot beyond its log. With
    /// `can_force_sole_voter`, `last_index` is that snapshot's.
    #[serde(default)]
    pub can_force_from_snapshot: bool,
    /// The last entry that a catch-up has received, alone or in a snapshot, and may not have stored yet, or 0.
    #[serde(default)]
    pub pending_index: u64,
    /// Whether the application has no state, and only entries or a snapshot of a peer can yield one.
    #[serde(default)]
    pub lacks_state: bool,
    /// The last entry that keeps its numbers after an override. Beyond the commit index, that is wrong
    /// if the group has [resumed](crate::Group::resume_without) without this replica.
    #[serde(default)]
    pub majority_position: lotus_journal::LogPosition,
    /// Whether [`Group::resume_without`](crate::Group::resume_without) accepts `waiting_for`.
    #[serde(default)]
    pub can_resume_without: bool,
    /// Whether that first needs [`Group::declare_old_machine_erased`](crate::Group::declare_old_machine_erased),
    /// because the data has come from another machine or path since Recovery last ended.
    #[serde(default)]
    pub has_moved: bool,
    /// The node whose archive this replica is copying.
    pub catch_up_source: Option<NodeId>,
    /// What its archive holds.
    pub history: HistoryStatus,
    /// How many leaderships this replica has seen after its first.
    pub leader_change_count: u64,
}

impl GroupStatus {
    /// Returns whether `nodes` include a quorum of the voters.
    pub fn is_quorum(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let [voters, paired_voters] =
            [&self.voters, &self.paired_voters].map(|list| list.iter().copied().collect());
        crate::configuration::has_quorum(nodes.into_iter().collect(), voters, paired_voters)
    }

    /// Returns whether `running_nodes` are a majority of five target voters, but no quorum because one
    /// has lost its vote during its Recovery. An override then makes the most recent replica the sole voter.
    pub fn lacks_demoted_voter(&self, running_nodes: NodeSet) -> bool {
        let [voters, target_set] = [&self.voters, &self.target_voters]
            .map(|list| NodeSet::from_iter(list.iter().copied()));
        self.can_force_sole_voter
            && (voters.len(), target_set.len()) == (4, 5)
            && self.paired_voters.is_empty()
            && (voters - target_set).is_empty()
            && running_nodes.is_quorum_of(target_set)
            && !running_nodes.is_quorum_of(voters)
    }

    /// Returns a key that is highest for the replica from which an override continues. Among equals a log
    /// is better than a snapshot, which leaves a gap in the history.
    pub fn get_survivor_rank(&self) -> impl Ord + use<> {
        (self.last_term, self.last_index, !self.can_force_from_snapshot)
    }

    /// Returns whether an override makes this replica, the most recent one, the sole voter although
    /// `running_nodes` are a majority.
    pub fn must_become_sole_voter(&self, running_nodes: NodeSet) -> bool {
        (self.can_force_from_snapshot && self.can_force_sole_voter)
            || self.lacks_demoted_voter(running_nodes)
    }

    /// Returns whether it is still storing entries that none of the group's `replicas` has committed. An
    /// override must wait, because `last_index` lacks them, and it would discard their snapshot.
    pub fn is_storing_last_copy<'a>(&self, replicas: impl IntoIterator<Item = &'a Self>) -> bool {
        replicas.into_iter().all(|replica| replica.commit_index < self.pending_index)
    }

    /// Returns whether the group has stopped because committed entries are lost.
    pub fn is_loss_proven(&self) -> bool {
        self.recovery == Some(RecoveryPhase::LossProven)
    }

    /// Returns whether the replica has committed entries that a forced recovery discarded.
    pub fn has_diverged(&self) -> bool {
        self.recovery == Some(RecoveryPhase::Diverged)
    }

    /// Returns whether the replica has regained what its node may have lost: its vote, the current
    /// log and the history.
    pub fn is_restored(&self) -> bool {
        self.recovery.is_none() && self.catch_up_source.is_none() && !self.history.is_restoring
    }
}
