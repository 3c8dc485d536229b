//! Storage errors.

use std::io;
use std::path::{Path, PathBuf};

use crate::Identity;

/// The result of a storage operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Error {
    /// The operating system reported an error.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    /// Data that was once synced is corrupt or missing.
    #[error("{} is damaged: {detail}", path.display())]
    Damaged { path: PathBuf, detail: String },
    /// The entry is in a gap that no peer has filled yet, or is no longer retained.
    #[error("{} lacks entry {index}", path.display())]
    Missing { path: PathBuf, index: u64 },
    /// An intact file belongs to another node or cluster.
    #[error("{} belongs to {actual}, not to {expected}", path.display())]
    WrongIdentity { path: PathBuf, expected: Identity, actual: Identity },
    /// An intact file has a format that this build cannot read.
    #[error("{} has format version {actual}; this build reads versions 1 to {expected}", path.display())]
    UnsupportedVersion { path: PathBuf, expected: u16, actual: u16 },
    /// Another process has the store open.
    #[error("{} is in use by a running node", path.display())]
    Locked { path: PathBuf },
    /// Creation would overwrite a store.
    #[error("{} already contains a store", path.display())]
    AlreadyExists { path: PathBuf },
    /// The archive was opened by `read_store`, or an earlier append failed.
    #[error("{} is read-only: opened offline, or an earlier append failed", path.display())]
    ReadOnly { path: PathBuf },
    /// An option is out of range.
    #[error("invalid store option: {0}")]
    InvalidOption(String),
    /// The write-ahead log reached its size limit.
    #[error(
        "the write-ahead log reached max_log_size ({max_log_size} bytes) because checkpoints did \
         not complete"
    )]
    LogFull { max_log_size: u64 },
}

impl Error {
    /// Returns whether this is [`Error::Damaged`].
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. })
    }

    /// Returns whether a read failed on data that a peer can supply, so that it may succeed later.
    pub fn is_unavailable(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Missing { .. })
    }

    /// Returns whether a change failed for lack of space, and may be repeated. A failed sync never
    /// qualifies, because it leaves the state of the file unknown.
    pub fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { operation, cause, .. }
            if *operation != "sync" && matches!(cause.kind(), StorageFull | QuotaExceeded))
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    /// In an open store, whose identity is established, another node's file is damage.
    pub(crate) fn convert_wrong_identity(self) -> Self {
        match self {
            Self::WrongIdentity { path, actual, .. } => {
                Self::Damaged { path, detail: format!("it belongs to {actual}") }
            }
            error => error,
        }
    }

    pub(crate) fn new_damage(path: &Path, detail: impl Into<String>) -> Self {
        Self::Damaged { path: path.to_owned(), detail: detail.into() }
    }
}

/// Adds the operation and path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { operation, path: path.to_owned(), cause })
    }
}
