//! Copies a node's configuration files into a control group that has no settings yet.
//!
//! It writes only records that do not exist, so the changes that a format 1 cluster has stored stay
//! in effect, and another node can continue an interrupted import. The settings go last and end it.
//! It first records each [`MissingRow`] of such a cluster.

use super::{MissingRow, Reference, ReferenceChange, ReferenceError, ReferenceRecord};
use lotus_placement::{Change, Submission};
use lotus_runtime::Time;
use std::time::Duration;

/// Every commit of the import compares and writes this record, so a node that has not seen the end of
/// the import cannot add to it.
const PROGRESS_KEY: &str = "reference-import";
/// How long other nodes leave the import to the control group's leader, which may have no files.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// The existing records that one call skips.
const SKIP_LENGTH: usize = 1024;

/// The state of one node's import.
pub struct Importer {
    records: Vec<ReferenceRecord>,
    /// The control group has the keys of the records before this index.
    next_index: usize,
    /// The stored records up to this version have been compared with `records`.
    compared_version: u64,
    /// Those whose changes may not be committed yet.
    missing_rows: Vec<MissingRow>,
    submission: Option<Submission>,
    /// The last version seen, and when the control leader counts as making no progress after it.
    leader_deadline: Option<(u64, Time)>,
    has_started: bool,
}

impl Importer {
    /// `records` must include the settings. Of two with the same key, the first counts.
    pub fn new(mut records: Vec<ReferenceRecord>) -> Self {
        records.sort_by_cached_key(|record| record.get_key().get_commit_order());
        records.dedup_by_key(|record| record.get_key());
        Self {
            records,
            next_index: 0,
            compared_version: 0,
            missing_rows: Vec::new(),
            submission: None,
            leader_deadline: None,
            has_started: false,
        }
    }

    /// Submits the next records if it is this node's turn. `reference` must have applied every
    /// version that the node has.
    pub fn advance_import(
        &mut self,
        reference: &Reference,
        now: Time,
    ) -> Result<(), ReferenceError> {
        self.submission.take_if(|submission| submission.take_result().is_some());
        if self.submission.is_some() || !self.check_turn(reference, now) {
            return Ok(());
        }
        if !self.compare_stored_records(reference) {
            return Ok(());
        }
        let candidates = self.records[self.next_index..].iter().take(SKIP_LENGTH);
        let is_stored = |row: &&ReferenceRecord| reference.find_record(row.get_key()).is_some();
        self.next_index += candidates.take_while(is_stored).count();
        let rows = self.records[self.next_index..].iter();
        let missing = rows.take_while(|row| !is_stored(row)).cloned();
        self.missing_rows.retain(|row| row.find_next_change(reference).is_some());
        let suspensions =
            self.missing_rows.iter().filter_map(|row| row.find_next_change(reference));
        let imports =
            missing.take_while(|_| self.missing_rows.is_empty()).map(ReferenceChange::Import);
        let mut writes = reference.prepare_changes(suspensions.chain(imports), |_| false)?.writes;
        if !writes.is_empty() {
            writes.push(reference.create_write(PROGRESS_KEY.to_owned(), &()));
            self.submission = Some(reference.control.submit(Change::WriteRecords(writes)));
        }
        Ok(())
    }

    /// Adds to `missing_rows` from one batch of stored records. Returns whether it was the last.
    fn compare_stored_records(&mut self, reference: &Reference) -> bool {
        // This omits the pages, but not the logins of format 1.
        let batch = reference.read_records(self.compared_version, false);
        self.compared_version = batch.version;
        let get_order = |record: &ReferenceRecord| record.get_key().get_commit_order();
        for record in batch.decode_records() {
            if self.records.binary_search_by_key(&get_order(&record), get_order).is_err() {
                self.missing_rows.extend(MissingRow::from_record(&record));
            }
        }
        self.compared_version >= reference.get_version()
    }

    fn check_turn(&mut self, reference: &Reference, now: Time) -> bool {
        if self.has_started {
            return true;
        }
        let (status, version) = (reference.control.get_status(), reference.get_version());
        self.leader_deadline.take_if(|(seen, _)| *seen != version || status.leader.is_none());
        let (_, deadline) = *self.leader_deadline.get_or_insert((version, now + LEADER_TIMEOUT));
        self.has_started =
            status.replica.is_some_and(|replica| replica.is_serving) || now >= deadline;
        if self.has_started {
            tracing::info!("importing this node's settings, instruments, firms and logins");
        }
        self.has_started
    }
}
