//! What a replica reports to operators.

use lotus_replication::GroupStatus;
use lotus_types::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

/// The state of one replica of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// The partition.
    pub partition: PartitionId,
    /// What the replica does with its log.
    pub phase: PartitionPhase,
    /// Why it only stores entries, after a failure of its ledger. The phase is then `Rebuilding`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_cause: Option<String>,
    /// The entry that it has been applying for over a second. No request is answered meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub long_entry: Option<LongEntry>,
    /// The nodes that have ceased to be voters since the command that it waits to skip. An operator
    /// must vote for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_voters: Vec<NodeId>,
    /// Why this leader does not follow the schedule.
    pub wait_cause: Option<lotus_days::WaitCause>,
    /// The number of instruments, including probes and delisted ones.
    pub instrument_count: usize,
    /// The number of the last feed message.
    pub feed_number: u64,
    /// The rules that it applies, or 0 during a rebuild.
    #[serde(default)]
    pub rules_version: u16,
    /// Whether its ledger has started the generation of the latest restore or forced recovery.
    #[serde(default)]
    pub is_generation_current: bool,
    /// The standby site's [lag](crate::MirrorStatus::lag_ms). A replica of the primary site adds the age of
    /// the last request that it has got, and has `u64::MAX` without one. So the replicas' minimum counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_lag_ms: Option<u64>,
    /// The state of its log.
    pub replica: GroupStatus,
    /// The state of its closed days.
    pub retention: RetentionStatus,
}

/// An entry with a command that is long or, after a defect, endless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongEntry {
    /// Its log index.
    pub index: u64,
    /// How long the replica has been applying it.
    pub seconds: u64,
}

/// How far a replica is with the snapshots, copies and removals that follow closed days.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RetentionStatus {
    /// The closed days and cuts of the journal for which it has finished.
    pub finished_day_count: usize,
    /// Why the last attempt for the next day failed.
    pub error: Option<String>,
}

/// What a replica does with its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartitionPhase {
    /// It recomputes its books from a snapshot and the log.
    Rebuilding,
    /// It has failed twice on a command and waits for the other voters to agree to skip it.
    AwaitingSkip,
    /// It leads after a forced recovery, and waits for the operator's choice about unconfirmed requests.
    AwaitingChoice,
    /// It applies entries as they commit.
    Standby,
    /// It also accepts orders.
    Trading,
    /// It only stores entries, because it has computed other reports from them than its leader.
    OutputDiffers,
    /// It leads on a site that is not the primary.
    Mirroring,
    /// It leads, but serves only once most replicas have its output, because one had other output.
    OutputDisputed,
}

impl PartitionPhase {
    /// Returns whether the replica applies entries as they commit.
    pub fn is_running(self) -> bool {
        matches!(self, Self::Standby | Self::Trading | Self::Mirroring)
    }
}
