//! A partition's past, which is read off the scheduler thread.
//!
//! Reports and feed messages are a pure function of the log. The recent ones are in rings, and the
//! older ones in recorded chunks. What those lack is recomputed from a snapshot by a `Replay`.

mod archived_parts;
#[cfg(test)]
mod archiving_tests;
mod break_search;
mod closed_days;
mod day_copy;
mod firm_queries;
mod identity;
mod listed_order_search;
mod log_view;
mod order_queries;
mod queries;
mod rebuild;
mod recent_feed;
mod recorded_searches;
mod recorded_streams;
mod replay;
mod report_scans;
mod ring;
#[cfg(test)]
mod start_tests;
#[cfg(test)]
mod tests;
mod trade_cursors;
mod verification;

pub use archived_parts::{ArchivedReplay, ArchivedTrades};
pub use break_search::{BreakSearch, TradeState};
pub(crate) use closed_days::{ClosedDays, RetentionGoal, find_due_boundary, list_period_ends};
pub use firm_queries::{TradePage, TradeQuery, TradeSide};
pub use identity::HistoryIdentity;
pub use listed_order_search::{ListedOrder, ListedOrderSearch};
pub(crate) use log_view::{LogView, SharedPrefix, get_skipped_position, is_amendment};
pub use order_queries::{OpenOrder, OrderQuery, TraceQuery, TraceSearch};
pub use queries::History;
pub(crate) use rebuild::{RebuildJob, Rebuilt, write_due_snapshots};
#[cfg(test)]
pub(crate) use rebuild::{continue_rebuild, rebuild_partition};
pub(crate) use recorded_searches::DaySummary;
pub(crate) use recorded_streams::ItchCursors;
pub(crate) use replay::{apply_log, apply_log_slices, load_latest_state, load_snapshot};
pub(crate) use report_scans::{
    FoundReports, MAX_STEP_REPORT_COUNT, ReplayRequest, ReportChunks, ReportScanner, StepResults,
};
pub use ring::Ring;
pub use trade_cursors::TradeCursors;

use lotus_ledger::ApplyError;
use std::time::Duration;

/// The delay before repeating a job that failed with a [temporary](HistoryError::is_temporary) error.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Why a partition's history cannot be recomputed.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    /// A file could not be read or written.
    #[error(transparent)]
    Storage(#[from] lotus_journal::Error),
    /// An entry could not be applied.
    #[error(transparent)]
    Apply(#[from] ApplyError),
    /// Neither the archive nor memory holds this entry, and no snapshot replaces it.
    #[error("entry {0} is missing from the archive")]
    MissingEntry(u64),
    /// The requested output precedes the retained history.
    #[error("the history before entry {0} is no longer retained")]
    Expired(u64),
}

impl HistoryError {
    /// Returns whether a write has failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_disk_full())
    }

    /// Returns whether the cause is a gap or damage, which the replica repairs from its peers.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Storage(error) => error.is_unavailable(),
            Self::Apply(_) | Self::Expired(_) => false,
            Self::MissingEntry(_) => true,
        }
    }
}
