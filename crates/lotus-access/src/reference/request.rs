//! An operator's command applies once, and only to the state that it has read.
//!
//! Each commit also writes the command's receipt, so any node recognizes a repetition.

use super::{PreparedChange, RecordKey, Reference, ReferenceChange, ReferenceError};
use serde::{Deserialize, Serialize};

/// Command ids share this many records. A command that finds another's receipt compares versions.
const RECEIPT_COUNT: u64 = 1024;

/// The body of `POST /reference/changes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    /// A random number that all requests of one command share.
    pub command_id: u64,
    /// The version of the reference data from which the command has derived its changes.
    pub base_version: u64,
    /// The number of the command's changes that are confirmed.
    pub first_index: usize,
    /// The next ones.
    pub changes: Vec<ReferenceChange>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    command_id: u64,
    committed_count: usize,
}

impl ReferenceChange {
    /// Returns whether its first application can undo a concurrent change.
    fn can_overwrite(&self) -> bool {
        !matches!(
            self,
            Self::DelistInstrument(_) | Self::SetFirmRevoked(_, true) | Self::SetSecret(_, None)
        )
    }
}

impl Reference {
    /// Prepares the next commit of a command. For changes that are committed already, it has their
    /// current records and writes only the receipt.
    pub fn prepare_request(
        &self,
        request: &ChangeRequest,
    ) -> Result<PreparedChange, ReferenceError> {
        let &ChangeRequest { command_id, base_version, first_index, ref changes } = request;
        let receipt_key = format!("reference-receipt/{}", command_id % RECEIPT_COUNT);
        let (mut repeated_count, mut own_version, mut is_receipt_replaced) = (0, None, false);
        if let Some(record) = self.control.get_record(&receipt_key) {
            let receipt: Receipt = super::decode_value(&record);
            if receipt.command_id == command_id {
                repeated_count = receipt.committed_count.saturating_sub(first_index);
                own_version = Some(record.version);
            } else {
                is_receipt_replaced = record.version > base_version;
            }
        }
        let mut prepared = if repeated_count > 0 {
            let keys = changes.iter().take(repeated_count).map(ReferenceChange::get_key);
            let records = keys.filter_map(|key| self.find_record(key)).collect();
            PreparedChange { writes: Vec::new(), records, is_repeated: true }
        } else {
            self.prepare_changes(changes.iter().cloned(), |change| {
                let version = self.get_record_version(change.get_key());
                (is_receipt_replaced || change.can_overwrite())
                    && version > base_version
                    && Some(version) != own_version
            })?
        };
        let committed_count =
            first_index.saturating_add(prepared.records.len().max(repeated_count));
        prepared
            .writes
            .push(self.create_write(receipt_key, &Receipt { command_id, committed_count }));
        Ok(prepared)
    }

    /// Returns the version that last changed the existing record of `key`.
    fn get_record_version(&self, key: RecordKey) -> u64 {
        match key {
            RecordKey::Login(session) => self.logins.get_secret_version(session),
            _ => self.get_stored_version(&key.format_stored_key()),
        }
    }
}
