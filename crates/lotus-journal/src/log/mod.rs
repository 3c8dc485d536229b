//! The write-ahead log.
//!
//! The log is a byte stream of records, cut into one frame per write and stored in preallocated
//! segments. Each open of the store folds the stream into the manifest and starts a new stream in
//! segments of new generations, so nothing is ever written after a torn tail.

pub(crate) mod boot_marker;
mod checkpoints;
pub(crate) mod end_marker;
pub(crate) mod manifest;
pub(crate) mod record_header;
pub(crate) mod replay;
pub(crate) mod segments;
pub(crate) mod writer;
