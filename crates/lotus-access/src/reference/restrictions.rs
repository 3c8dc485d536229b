//! The control group's copy of the halts of the venue and the operators' kill switches.
//!
//! A node records every change that it sees in a command or a ledger, as soon as the control group has
//! a quorum. Until then the change is a pending value of [`Control`](lotus_placement::Control). Leaders
//! copy both kinds, so each change reaches every partition.
//!
//! A pending change expires when its site stops being the primary. If a ledger has it by then, the next
//! primary site records it from there.

use super::{ACTIVATION_KEY, BATCH_LENGTH, Reference};
use lotus_ledger::encoding::append_encoded;
use lotus_placement::{Change, RecordWrite, Submission, WRITE_LOCK_KEY, WriteLock};
use lotus_types::{
    CommandIds, RestrictionChange, RestrictionOperation, RestrictionScope, Restrictions,
};

pub(super) const RESTRICTION_KEY_PREFIX: &str = "restriction/";

#[derive(Default)]
pub(super) struct RestrictionRecords {
    pub recorded: Restrictions,
    submission: Option<Submission>,
}

fn encode_change(change: &RestrictionChange) -> Vec<u8> {
    let mut value = Vec::new();
    append_encoded(&mut value, change);
    value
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
    RecordWrite { key, value: encode_change(change).into(), expected_version: Some(0) }
}

impl Reference {
    /// Returns the version at which the site last took over from another site, or 0.
    pub fn get_activation_version(&self) -> u64 {
        self.control.get_record(ACTIVATION_KEY).map_or(0, |record| record.version)
    }

    /// Returns the lowest activation version with which a pending change has not expired.
    fn get_min_pending_version(&self) -> u64 {
        let lock = self.control.get_record(WRITE_LOCK_KEY);
        let lock = lock.as_ref().and_then(WriteLock::decode_record);
        let is_locked = lock.is_some_and(|lock| lock.covers_key(RESTRICTION_KEY_PREFIX));
        self.get_activation_version() + u64::from(is_locked)
    }

    /// Queues those of `changes` that have no record.
    pub fn record_restrictions(&self, changes: impl IntoIterator<Item = RestrictionChange>) {
        let recorded = &self.restrictions.borrow().recorded;
        for change in changes.into_iter().filter(|&change| !recorded.includes_change(change)) {
            let mut value = encode_change(&change);
            // Without this suffix the version is 0, as in the values of release 0.3.0.
            if let version @ 1.. = self.get_activation_version() {
                append_encoded(&mut value, &version);
            }
            self.control.add_pending_value(value);
        }
    }

    /// Returns the queued changes, including those of peers. An engagement precedes its release.
    pub fn list_unrecorded_restrictions(&self) -> Vec<RestrictionChange> {
        let (recorded, mut changes) = (&self.restrictions.borrow().recorded, Vec::new());
        self.control.retain_pending_values(|value| {
            let Ok((change, suffix)) = postcard::take_from_bytes(value) else { return false };
            let is_pending = !recorded.includes_change(change)
                && postcard::from_bytes(suffix).unwrap_or(0_u64) >= self.get_min_pending_version();
            changes.extend(is_pending.then_some(change));
            is_pending
        });
        changes.sort();
        changes
    }

    /// Submits the next queued changes, unless a submission is in flight.
    pub fn submit_restrictions(&self) {
        let unrecorded = self.list_unrecorded_restrictions();
        let submission = &mut self.restrictions.borrow_mut().submission;
        submission.take_if(|submission| submission.take_result().is_some());
        if submission.is_none() && !unrecorded.is_empty() {
            let mut writes = Vec::from_iter(unrecorded.iter().take(BATCH_LENGTH).map(create_write));
            // Every change of the site's role writes the lock, so a node that has missed one fails.
            writes.extend(self.control.get_record(WRITE_LOCK_KEY).map(|lock| RecordWrite {
                key: WRITE_LOCK_KEY.to_owned(),
                value: lock.value,
                expected_version: Some(lock.version),
            }));
            *submission = Some(self.control.submit(Change::WriteRecords(writes)));
        }
    }

    /// Returns the ids of the restrictions of `scope` that are in force or queued.
    pub fn list_restriction_ids(&self, scope: RestrictionScope) -> CommandIds {
        let queued = self.list_unrecorded_restrictions().into_iter().filter(|it| it.scope == scope);
        let recorded = &self.restrictions.borrow().recorded;
        recorded.iterate_active_ids(scope).chain(queued.map(|change| change.command_id)).collect()
    }

    /// Returns the result of the recorded and the queued changes.
    pub fn get_restrictions(&self) -> Restrictions {
        let mut restrictions = self.restrictions.borrow().recorded.clone();
        for change in self.list_unrecorded_restrictions() {
            restrictions.apply_change(change);
        }
        restrictions
    }
}
