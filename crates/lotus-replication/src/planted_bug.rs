//! Deliberate defects that show the checks to be effective. They exist only in tests and with the
//! `planted-bugs` feature, and are inert unless `ReplicaOptions::planted_bug` selects one.

/// Evaluates to whether this thread has the named planted bug.
#[cfg(any(test, feature = "planted-bugs"))]
macro_rules! is_planted {
    ($bug:ident) => {
        $crate::planted_bug::SELECTED.get() == Some($crate::PlantedBug::$bug)
    };
}

/// Evaluates to the constant `false`, in a form that lints do not take for a repeated condition.
#[cfg(not(any(test, feature = "planted-bugs")))]
macro_rules! is_planted {
    ($bug:ident) => {
        const { stringify!($bug).is_empty() }
    };
}

pub(super) use is_planted;

#[cfg(any(test, feature = "planted-bugs"))]
thread_local! {
    /// The planted bug of the replicas on this thread.
    pub(super) static SELECTED: std::cell::Cell<Option<PlantedBug>> = const { std::cell::Cell::new(None) };
}

macro_rules! define_planted_bugs {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// A deliberate defect in the replica. Clause numbers refer to the Recovery rule.
        #[cfg(any(test, feature = "planted-bugs"))]
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum PlantedBug {
            $($(#[$documentation])* $name,)*
        }

        #[cfg(any(test, feature = "planted-bugs"))]
        impl PlantedBug {
            /// Every planted bug.
            pub const ALL: &[PlantedBug] = &[$(PlantedBug::$name,)*];
        }
    };
}

define_planted_bugs! {
    /// The leader commits what only its own disk holds.
    AcknowledgeOnOneCopy,
    /// A follower acknowledges entries before they are synced.
    AcknowledgeBeforeSync,
    /// A starting replica trusts its disk.
    SkipRecovery,
    /// Clause 1: messages made for an old link are sent on the new one.
    KeepQueuedMessages,
    /// Clause 1: the leader keeps a follower's progress across links.
    KeepFollowerProgress,
    /// Clause 1: as `KeepFollowerProgress`, and the follower clamps a heartbeat's commit index.
    ClampHeartbeatCommit,
    /// Clause 2: a probe round completes with one answer missing.
    AcceptPartialProbeRound,
    /// Clause 2: answers to earlier probes count.
    IgnoreProbeNonce,
    /// Clause 2: Raft messages are handled before the first round completes.
    HandleRaftWhileProbing,
    /// Clause 3: the highest term is not adopted.
    SkipTermAdoption,
    /// Clause 3: the vote in the adopted term stays available.
    KeepVoteUnspent,
    /// Clause 3: the first floor is never replaced.
    KeepFirstFloor,
    /// Clause 4: the floor is ignored altogether.
    IgnoreFloor,
    /// Clause 4: the floor is compared with the log in memory instead of the durable log.
    CountUnsyncedLog,
    /// Clause 4: a replica below its floor campaigns.
    CampaignBelowFloor,
    /// Clause 4: a replica below its floor votes, though only for logs that reach the floor.
    VoteBelowFloor,
    /// Clause 4: votes that awaited a sync are sent although the floor has risen meanwhile.
    ReleaseVotesBelowFloor,
    /// Clause 4: vote requests from logs below the floor reach Raft.
    AcceptCandidateBelowFloor,
    /// Clause 4: a replica without a leader never copies.
    SkipCopy,
    /// Clause 4: a stalled copy never tries another voter.
    CopyFromHolderOnly,
    /// Clause 4: a recovering replica serves no copies.
    RefuseCopyWhileRecovering,
    /// Clause 4: a chunk is accepted whichever link and round requested it.
    AcceptStaleChunk,
    /// Clause 4: a chunk is accepted from a log that is no longer more up to date.
    CopyFromOutdatedLog,
    /// Clause 4: a chunk is accepted although the preceding entry has another term.
    SkipPrecedingEntryCheck,
    /// Clause 4: a chunk is accepted although it conflicts with a committed entry.
    OverwriteCommittedEntry,
    /// Clause 4: the term is not raised to the source's last log term.
    SkipCopyTerm,
    /// Clause 4: a chunk truncates entries without raising the term by one.
    SkipCopyFence,
    /// Clause 4: a chunk is written from its first entry, even if that entry matches.
    RewriteMatchingEntries,
    /// Clause 4: copied entries count as committed.
    CommitCopiedEntries,
    /// Clause 5: Recovery ends at the floor, without a committed entry of the current term.
    EndRecoveryAtFloor,
    /// A probe round completes although a majority has lost data.
    IgnoreMajorityDataLoss,
    /// An archive chunk is installed without adopting the source's term.
    SkipArchiveTerm,
    /// A catch-up skips to a snapshot although that discards unarchived entries.
    SkipOwnEntries,
    /// A catch-up waits forever for an archive that confirms its uncommitted entries.
    KeepUnconfirmedEntries,
    /// The gaps of an archive are never filled.
    SkipBackfill,
    /// A leader changes the configuration before it has committed an entry of its term.
    ChangeBeforeFirstCommit,
    /// A leader changes the configuration before the previous change has committed.
    OverlapChanges,
    /// A learner becomes a voter without first being a member.
    SkipJoiningStep,
    /// A voter stops being a member in the entry that takes its vote.
    SkipLeavingStep,
    /// A learner joins although it has not caught up.
    PromoteLaggingLearner,
    /// A nonvoter receives uncommitted entries.
    SendUncommittedToNonvoter,
    /// A replica campaigns although its own configuration gives it no vote.
    CampaignAsNonvoter,
    /// A replica with an empty log takes its target for the configuration.
    TrustTargetVoters,
    /// A catch-up keeps the configuration of the log that it replaces.
    KeepConfigurationAfterCatchUp,
    /// A replica that has left its group deletes all its data.
    DeleteTombstone,
    /// Clause 2: a round requires the members of the replica's own configuration, if it has one.
    ProbeOwnConfiguration,
    /// Clause 2: a round does not require the members that are joining or leaving.
    ProbeVotersOnly,
    /// Clause 2: an incomplete round never repeats a probe that was answered.
    KeepFirstAnswers,
    /// Clause 2: a replica that is not a member also waits for every member.
    ProbeAllAsNonmember,
    /// Clause 2: a member is content with a majority too.
    ProbeMajorityAsMember,
    /// Clause 2: voters below their floors count towards a nonmember's majority.
    TrustRecoveringVoters,
    /// An uncommitted promotion raises the number of voters that may lose data.
    IgnoreLossOfHalf,
    /// A replica takes part although a forced recovery discarded entries that it has committed.
    IgnoreDivergence,
    /// The target of a hand-over leads before its vote for itself is durable.
    LeadBeforeVoteIsDurable,
    /// A voter relies on the reservation of a term before that is durable.
    TrustUnsyncedReservation,
    /// The writes of a voter do not state the term that it has reserved.
    OmitReservedTerm,
    /// A new leader serves while entries of earlier terms are not known to be committed.
    ServeBeforeEarlierCommits,
}
