//! The replicated state: values by key, each with the version that last wrote it.

use bytes::Bytes;
use immutable_chunkmap::{map::Map, set::Set};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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

/// A change copies one chunk of this many entries in each tree.
const CHUNK_LENGTH: usize = 32;

/// Both trees are persistent, so a clone takes constant time and shares the memory.
#[derive(Clone, Default)]
pub(super) struct Records {
    by_key: Map<Arc<str>, Record, CHUNK_LENGTH>,
    by_version: Set<(u64, Arc<str>), CHUNK_LENGTH>,
    version: u64,
    byte_count: usize,
}

impl Records {
    /// Every change writes at least one record, so the newest record has the state's version.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the total length of the keys and values.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_record_count(&self) -> usize {
        self.by_key.len()
    }

    /// Returns how many keys start with `prefix`, in a time that grows only with the other keys.
    pub fn count_prefixed_keys(&self, prefix: &str) -> usize {
        let keys = || self.by_key.into_iter().map(|(key, _)| &**key);
        let earlier_count = keys().take_while(|&key| key < prefix).count();
        let is_later = |&key: &&str| key > prefix && !key.starts_with(prefix);
        self.by_key.len() - earlier_count - keys().rev().take_while(is_later).count()
    }

    pub fn get_record(&self, key: &str) -> Option<&Record> {
        self.by_key.get(key)
    }

    /// Returns 0 if `key` is absent.
    pub fn get_key_version(&self, key: &str) -> u64 {
        self.get_record(key).map_or(0, |record| record.version)
    }

    pub fn insert_records(&mut self, list: &RecordList) {
        list.iter().for_each(|(key, record)| self.insert_record(key, record.clone()));
    }

    pub fn insert_record(&mut self, key: &str, record: Record) {
        let (version, shared_key) = (record.version, Arc::<str>::from(key));
        self.byte_count += key.len() + record.value.len();
        if let Some(old) = self.by_key.insert_cow(shared_key.clone(), record) {
            self.byte_count -= key.len() + old.value.len();
            self.by_version.remove_cow(&(old.version, shared_key.clone()));
        }
        self.by_version.insert_cow((version, shared_key));
        self.version = self.version.max(version);
    }

    /// Iterates over the records in order of key.
    pub fn iterate_records(&self) -> impl Iterator<Item = (&str, &Record)> {
        self.by_key.into_iter().map(|(key, record)| (&**key, record))
    }

    /// Iterates over the records after `after_version`, in order of version and key.
    pub fn iterate_changes(&self, after_version: u64) -> impl Iterator<Item = (&str, &Record)> {
        let keys = self.by_version.range((after_version.saturating_add(1), Arc::default())..);
        keys.map(|(_, key)| (&**key, &self.by_key[key]))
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
        for (key, record) in self.iterate_changes(after_version) {
            if cost >= max_cost
                && list.last().is_none_or(|(_, last)| last.version != record.version)
            {
                break;
            }
            lotus_types::charge_reductions(1);
            cost += get_cost(key, record);
            list.push((key.to_owned(), record.clone()));
        }
        list
    }
}
