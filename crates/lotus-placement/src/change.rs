//! Changes, and how the leader turns one into the records of the next version.

use super::layout::LAYOUT_KEY;
use super::message::{Request, decode_value, encode_value};
use super::records::{RESERVED_PREFIX, RecordList, Records};
use super::{Layout, LayoutChange, Record};
use bytes::Bytes;
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};

/// The largest encoded [`Change`], in bytes.
pub const MAX_CHANGE_LENGTH: usize = 64 << 10;
/// The most bytes of keys and values.
const MAX_STATE_LENGTH: usize = 512 << 20;

/// The key of the [`WriteLock`].
pub const WRITE_LOCK_KEY: &str = "write-lock";

/// Refuses the changes of some keys, except those that also write this record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteLock {
    /// How those keys start.
    pub prefixes: Vec<String>,
    /// The text of the refusal.
    pub cause: String,
}

impl WriteLock {
    /// Decodes the record of [`WRITE_LOCK_KEY`].
    pub fn decode_record(record: &Record) -> Option<Self> {
        decode_value(&record.value)
    }

    /// Returns whether it refuses changes of `key`.
    pub fn covers_key(&self, key: &str) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }
}

/// The new value of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordWrite {
    /// The key, which must not start with a NUL character.
    pub key: String,
    /// The value.
    pub value: Bytes,
    /// If set, the version that the key must have. An absent key has version 0.
    pub expected_version: Option<u64>,
}

/// An atomic change of the control state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Writes application records. With none, it only brings the submitting node up to date.
    WriteRecords(Vec<RecordWrite>),
    /// Changes the nodes or the placement.
    Layout(LayoutChange),
}

/// Why a [`Change`] did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ChangeError {
    /// A record did not have its expected version. The change had no effect.
    #[error("the record {key:?} does not have the expected version")]
    Conflict {
        /// The first such key.
        key: String,
    },
    /// The change violates a rule, and had no effect.
    #[error("{0}")]
    Invalid(String),
    /// There was no result in time, or too many changes were pending. The change may still apply.
    #[error("the control group has no quorum or is busy; the change may still apply")]
    Unavailable,
}

/// The result of a node's latest request. It is a record, so it arrives together with the effects.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub request_id: u64,
    pub error: Option<ChangeError>,
}

pub(super) fn get_receipt_key(node: NodeId) -> String {
    format!("{RESERVED_PREFIX}receipt-{node}")
}

/// Returns the records of the version after `records`, or `None` if `request` is outdated.
pub(super) fn evaluate_request(
    records: &Records,
    layout: &Layout,
    sender: NodeId,
    request: Request,
) -> Option<RecordList> {
    let (receipt_key, version) = (get_receipt_key(sender), records.get_version() + 1);
    if records.get_key_version(&receipt_key) != request.receipt_version {
        return None;
    }
    let result = match request.change {
        Change::WriteRecords(writes) => check_writes(records, &writes)
            .map(|()| writes.into_iter().map(|write| (write.key, write.value)).collect()),
        Change::Layout(change) => (layout.apply_change(change, version))
            .map(|layout| vec![(LAYOUT_KEY.to_owned(), encode_value(&layout))])
            .map_err(ChangeError::Invalid),
    };
    let receipt = Receipt { request_id: request.id, error: result.as_ref().err().cloned() };
    let values = result.into_iter().flatten().chain([(receipt_key, encode_value(&receipt))]);
    Some(values.map(|(key, value)| (key, Record { version, value })).collect())
}

fn check_writes(records: &Records, writes: &[RecordWrite]) -> Result<(), ChangeError> {
    if let Some(lock) = records.get_record(WRITE_LOCK_KEY).and_then(WriteLock::decode_record)
        && writes.iter().all(|write| write.key != WRITE_LOCK_KEY)
        && writes.iter().any(|write| lock.covers_key(&write.key))
    {
        return Err(ChangeError::Invalid(lock.cause));
    }
    for RecordWrite { key, value, expected_version } in writes {
        if key.starts_with(RESERVED_PREFIX) {
            return Err(ChangeError::Invalid(format!("the key {key:?} is reserved")));
        }
        if expected_version.is_some_and(|version| version != records.get_key_version(key)) {
            return Err(ChangeError::Conflict { key: key.clone() });
        }
        let is_growth = records.get_record(key).is_none_or(|old| value.len() > old.value.len());
        if is_growth && records.get_byte_count() > MAX_STATE_LENGTH {
            let cause = format!("the records exceed the limit of {MAX_STATE_LENGTH} bytes");
            return Err(ChangeError::Invalid(cause));
        }
    }
    Ok(())
}
