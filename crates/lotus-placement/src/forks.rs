//! Keeps the records of a history that a forced recovery has discarded from spreading.
//!
//! The first entry after a forced recovery raises the version to the term's fork count times 2^23,
//! and records the versions that it skips. So no version is used twice, and the surviving history
//! is always the newer. A node with a skipped version replaces all its records.

use super::Record;
use super::message::{decode_value, encode_value};
use super::records::RecordList;
use serde::{Deserialize, Serialize};

/// It is not reserved, so that the application's version follows the fork too.
pub(super) const FORKS_KEY: &str = "forks";
/// Fork counts are below 2^30, so versions stay below 2^53, which JSON readers represent exactly.
const FORK_SHIFT: u32 = 23;

/// Returns the lowest version that a leader may write in `term`.
pub(super) fn get_first_version(term: u64) -> u64 {
    lotus_journal::get_fork_count(term) << FORK_SHIFT
}

/// The versions between these two are discarded.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Fork {
    pub previous_version: u64,
    pub first_version: u64,
}

/// Every fork of a history, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Forks(Vec<Fork>);

impl Forks {
    pub fn from_record(record: Option<&Record>) -> Self {
        record.and_then(|record| decode_value(&record.value)).unwrap_or_default()
    }

    pub fn from_list(list: &RecordList) -> Self {
        Self::from_record(list.iter().rfind(|(key, _)| key == FORKS_KEY).map(|(_, record)| record))
    }

    /// Returns the fork that has discarded `version`.
    pub fn find_fork(&self, version: u64) -> Option<Fork> {
        let mut forks = self.0.iter().copied();
        forks.find(|fork| fork.previous_version < version && version < fork.first_version)
    }

    /// Returns the version that directly precedes `version`.
    pub fn get_previous_version(&self, version: u64) -> u64 {
        let previous_version = version.saturating_sub(1);
        self.find_fork(previous_version).map_or(previous_version, |fork| fork.previous_version)
    }

    /// Returns the records of the entry that adds `fork`.
    pub fn create_entry(mut self, fork: Fork) -> RecordList {
        self.0.push(fork);
        vec![(
            FORKS_KEY.to_owned(),
            Record { version: fork.first_version, value: encode_value(&self) },
        )]
    }
}

/// Whether a node's records belong to the surviving history.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum History {
    Valid,
    /// The node must fetch all records from a peer that has at least this version.
    Discarded(u64),
    /// It has done so, and starts again from its state file once that is written.
    Replaced,
}
