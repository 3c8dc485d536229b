//! Stores the [`VenueDays`] in the control group, so that they survive a restart of all nodes.

use lotus_ledger::encoding::append_encoded;
use lotus_placement::{Change, Control, RecordWrite, Submission};
use lotus_transport::{Peers, VenueDays};

const DAYS_KEY: &str = "venue-days";
/// Every partition starts with day 1 open.
const INITIAL_DAYS: VenueDays = VenueDays::from_opened_day(1);

/// Merges the stored days into those of `peers`. Returns the stored days and their version.
pub(super) fn load_days(control: &Control, peers: &Peers) -> (VenueDays, u64) {
    let (days, version) = control.get_record(DAYS_KEY).map_or((INITIAL_DAYS, 0), |record| {
        let days = postcard::from_bytes(&record.value);
        (days.expect("the record venue-days is well-formed"), record.version)
    });
    peers.record_days(days);
    (days, version)
}

#[derive(Default)]
pub(super) struct DayUpdater {
    previous_days: VenueDays,
    submission: Option<Submission>,
}

impl DayUpdater {
    /// Stores newer days, if this node leads the control group. Returns whether the node's days
    /// have changed since the last call.
    pub fn update_days(&mut self, control: &Control, peers: &Peers) -> bool {
        let ((stored_days, version), days) = (load_days(control, peers), peers.get_days());
        self.submission.take_if(|submission| submission.take_result().is_some());
        if days != stored_days
            && self.submission.is_none()
            && control.get_group().is_some_and(|group| group.get_serving_term().is_some())
        {
            let mut value = Vec::new();
            append_encoded(&mut value, &days);
            let (key, expected_version) = (DAYS_KEY.to_owned(), Some(version));
            let write = RecordWrite { key, value: value.into(), expected_version };
            self.submission = Some(control.submit(Change::WriteRecords(vec![write])));
        }
        std::mem::replace(&mut self.previous_days, days) != days
    }
}
