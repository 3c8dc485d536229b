//! A partition's past: recomputed from snapshots and the committed log, off the scheduler thread.
//!
//! Reports and feed messages are not stored. The recent ones are in rings, and older ones are a
//! pure function of the log, so rebuilds, snapshots, old replays and audits are all one [`Replay`].

mod log_view;
mod queries;
mod rebuild;
mod replay;
mod ring;

pub(crate) use log_view::{LogView, get_skipped_position};
pub(crate) use queries::{History, ReplayRequest};
pub(crate) use rebuild::{Rebuilt, SnapshotSchedule, rebuild_partition, write_due_snapshots};
pub(crate) use replay::Replay;
pub(crate) use ring::Ring;

use crate::ledger::ApplyError;

/// Why a partition's history cannot be recomputed.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// A file could not be read or written.
    #[error(transparent)]
    Storage(#[from] lotus_journal::Error),
    /// An entry could not be applied.
    #[error(transparent)]
    Apply(#[from] ApplyError),
    /// Neither the segment files nor memory hold this entry.
    #[error("entry {0} is missing from the segment files")]
    MissingEntry(u64),
}
