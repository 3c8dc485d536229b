//! A node's storage: one write-ahead log shared by all its replica groups, and for each group an
//! archive of committed entries and snapshots. It knows nothing of consensus, and of trading only
//! the layout of the entries that it [compresses](format::CompressionState) best.
//!
//! 1. [`open_store`] recovers every group's state, before the scheduler starts.
//! 2. The driver connects [`Store::get_log_device`] to an [`OsLogBackend`] or, in simulation, a
//!    [`SimulatedLogBackend`].
//! 3. [`Journal::start`] starts the process that batches appends into one write per turn.
//! 4. Each replica appends to the [`Journal`] and, when a checkpoint is due, copies its committed
//!    entries to its [`Archive`], which lets the log recycle its segments.
//!
//! `docs/internals/storage.md` describes the files and the handling of damage.

mod archive;
mod device;
mod directory;
mod disk_monitor;
mod error;
mod file_system;
pub mod format;
mod journal;
mod location;
mod log;
mod open_file;
mod options;
mod pacing;
mod paths;
mod read_window;
mod restore;
mod state_file;
mod store;
mod throttle;
mod types;
mod version;

pub use archive::{
    Archive, ArchiveCopy, ArchiveEnd, Archives, CopyCheck, CopyState, Coverage, DerivedFile,
    LossRecord, MarkerKind, SnapshotOrigin, SnapshotPart, TermTable,
};
pub use device::{BackendKind, LogDevice, OsLogBackend, SimulatedLogBackend};
pub use disk_monitor::{DiskLevel, DiskStatus};
pub use error::{Error, Result};
pub use file_system::{
    DirectoryLock, File, FileSystem, MachineMemory, MemoryFileSystem, OpenMode, OsFileSystem,
    erase_machine_memory,
};
pub use journal::{Journal, JournalLink};
pub use options::StoreOptions;
pub use paths::{get_archive_path, get_log_path};
pub use restore::{continue_store, read_identity, restore_store};
pub use state_file::{RECOVERIES_FILE_NAME, SPARE_FILE_NAME, StateFile};
pub use store::{
    Store, StoreContents, create_store, open_store, read_store, read_store_with_segment_size,
};
pub use types::{
    ClusterId, Configuration, Durability, Entry, ForcedRange, GroupId, HardState, Identity,
    LogPosition, StoredGroup, Ticket, compute_override_term, get_fork_count, get_min_fork_time_us,
    get_next_fork_term, select_recovery_time,
};
pub use version::read_format_version;
