//! Storing which nodes lack a gap that no replica could fill.

use std::ops::RangeInclusive;

use super::{Archive, lock};
use crate::{OpenMode, Result};

/// States that every possible holder has lacked a gap at some time. It is stored as an empty file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LossRecord {
    /// The gap.
    pub indexes: RangeInclusive<u64>,
    /// The other nodes that have had the same gap, with one bit per node id.
    pub nodes: u128,
}

impl LossRecord {
    fn format_name(&self) -> String {
        format!("lost-{:012}-{:012}-{:x}", self.indexes.start(), self.indexes.end(), self.nodes)
    }

    pub(super) fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("lost-")?.split('-');
        let indexes = fields.next()?.parse().ok()?..=fields.next()?.parse().ok()?;
        let record = Self { indexes, nodes: u128::from_str_radix(fields.next()?, 16).ok()? };
        (record.format_name() == name).then_some(record)
    }
}

impl Archive {
    /// Returns the stored records. The gap of one may have changed since it was written.
    pub fn list_loss_records(&self) -> Vec<LossRecord> {
        lock(&self.0.contents).loss_records.clone()
    }

    /// Replaces the stored records. After a failure, the disk may have old ones beside the new.
    pub fn write_loss_records(&self, records: &[LossRecord]) -> Result<()> {
        self.prepare_write()?;
        let (directory, old_records) = (&self.0.directory, self.list_loss_records());
        for record in records.iter().filter(|record| !old_records.contains(record)) {
            directory.open_file(&record.format_name(), OpenMode::Create)?;
            lock(&self.0.contents).loss_records.push(record.clone());
            directory.sync()?;
        }
        for record in old_records.iter().filter(|record| !records.contains(record)) {
            directory.remove_file(&record.format_name())?;
            lock(&self.0.contents).loss_records.retain(|other| other != record);
        }
        Ok(())
    }
}
