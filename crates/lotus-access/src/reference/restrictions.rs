//! The control group's copy of the halts of the venue and the operators' kill switches.
//!
//! A node records every change that it sees in a command or a ledger, as soon as the control group has
//! a quorum. Leaders copy the records like reference data, so each change reaches every partition.

use super::{BATCH_LENGTH, Reference};
use lotus_ledger::encoding::append_encoded;
use lotus_placement::{Change, RecordWrite, Submission};
use lotus_types::{
    CommandIds, RestrictionChange, RestrictionOperation, RestrictionScope, Restrictions,
};
use std::collections::BTreeSet;

pub(super) const RESTRICTION_KEY_PREFIX: &str = "restriction/";

#[derive(Default)]
pub(super) struct RestrictionRecords {
    pub recorded: Restrictions,
    unrecorded: BTreeSet<RestrictionChange>,
    submission: Option<Submission>,
}

/// Each key is written once, by whichever node is first.
fn create_write(change: &RestrictionChange) -> RecordWrite {
    let scope = match change.scope {
        RestrictionScope::Venue => "venue".to_owned(),
        RestrictionScope::Firm(firm) => format!("firm/{firm}"),
    };
    let operation =
        if change.operation == RestrictionOperation::Engage { "engage" } else { "release" };
    let key = format!("{RESTRICTION_KEY_PREFIX}{scope}/{}/{operation}", change.command_id);
    let mut value = Vec::new();
    append_encoded(&mut value, change);
    RecordWrite { key, value: value.into(), expected_version: Some(0) }
}

impl Reference {
    /// Queues those of `changes` that have no record.
    pub fn record_restrictions(&self, changes: impl IntoIterator<Item = RestrictionChange>) {
        let RestrictionRecords { recorded, unrecorded, .. } = &mut *self.restrictions.borrow_mut();
        unrecorded.extend(changes.into_iter().filter(|&change| !recorded.includes_change(change)));
    }

    /// Submits the next queued changes, unless a submission is in flight.
    pub fn submit_restrictions(&self) {
        let RestrictionRecords { recorded, unrecorded, submission } =
            &mut *self.restrictions.borrow_mut();
        submission.take_if(|submission| submission.take_result().is_some());
        unrecorded.retain(|&change| !recorded.includes_change(change));
        if submission.is_none() && !unrecorded.is_empty() {
            let writes = unrecorded.iter().take(BATCH_LENGTH).map(create_write).collect();
            *submission = Some(self.control.submit(Change::WriteRecords(writes)));
        }
    }

    /// Returns the ids of the restrictions of `scope` that are in force or queued.
    pub fn list_restriction_ids(&self, scope: RestrictionScope) -> CommandIds {
        let RestrictionRecords { recorded, unrecorded, .. } = &*self.restrictions.borrow();
        let queued = unrecorded.iter().filter(|change| change.scope == scope);
        recorded.iterate_active_ids(scope).chain(queued.map(|change| change.command_id)).collect()
    }
}
