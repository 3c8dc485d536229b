//! Shared write-ahead log, segment files and snapshots.
