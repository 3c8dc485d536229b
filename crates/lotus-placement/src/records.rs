//! The replicated state: values by key, each with the version that last wrote it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Starts the keys that the control group uses itself.
pub(super) const RESERVED_PREFIX: char = '\0';

/// The value of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The version that last wrote the key. Versions count committed changes from 1, and jump at a
    /// forced recovery.
    pub version: u64,
    /// The bytes that were written.
    pub value: Bytes,
}

/// Keys with their records, in order of version.
pub(super) type RecordList = Vec<(String, Record)>;

#[derive(Clone, Default)]
pub(super) struct Records {
    by_key: BTreeMap<String, Record>,
    by_version: BTreeSet<(u64, String)>,
    byte_count: usize,
}

impl Records {
    /// Every change writes at least one record, so the newest record has the state's version.
    pub fn get_version(&self) -> u64 {
        self.by_version.last().map_or(0, |(version, _)| *version)
    }

    /// Returns the total length of the keys and values.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_record(&self, key: &str) -> Option<&Record> {
        self.by_key.get(key)
    }

    /// Returns 0 if `key` is absent.
    pub fn get_key_version(&self, key: &str) -> u64 {
        self.get_record(key).map_or(0, |record| record.version)
    }

    pub fn insert_records(&mut self, list: &RecordList) {
        list.iter().for_each(|(key, record)| self.insert_record(key.clone(), record.clone()));
    }

    pub fn insert_record(&mut self, key: String, record: Record) {
        let version = record.version;
        self.byte_count += key.len() + record.value.len();
        if let Some(old) = self.by_key.insert(key.clone(), record) {
            self.byte_count -= key.len() + old.value.len();
            self.by_version.remove(&(old.version, key.clone()));
        }
        self.by_version.insert((version, key));
    }

    /// Lists the records after `after_version` until their `get_cost` adds up to `max_cost`, and
    /// then to the end of that version.
    pub fn list_changes(
        &self,
        after_version: u64,
        max_cost: usize,
        get_cost: impl Fn(&str, &Record) -> usize,
    ) -> RecordList {
        let (mut list, mut cost) = (RecordList::new(), 0);
        let start = (after_version.saturating_add(1), String::new());
        for (version, key) in self.by_version.range(start..) {
            if cost >= max_cost && list.last().is_none_or(|(_, last)| last.version != *version) {
                break;
            }
            let record = &self.by_key[key];
            lotus_types::charge_reductions(1);
            cost += get_cost(key, record);
            list.push((key.clone(), record.clone()));
        }
        list
    }
}
