//! What a replica of the control group adds: it reads the log and, as the leader, extends it.
//!
//! An entry holds the records of one version, and applies only to the version before it. Versions
//! are independent of log indexes, so after a forced recovery the group continues from the newest
//! records that any reachable node has, even if the log has lost them.

use super::Control;
use super::change::evaluate_request;
use super::compaction::{ArchiveContent, Compaction, read_archive};
use super::forks::{FORKS_KEY, Fork, Forks, get_first_version};
use super::message::{Request, decode_value, encode_value};
use super::records::RecordList;
use lotus_journal::Entry;
use lotus_replication::Group;
use lotus_runtime::{Job, JobQueue, Time, Waker};
use lotus_transport::CONTROL_GROUP;
use lotus_types::{NodeId, charge_reductions};
use std::collections::VecDeque;
use std::time::Duration;

/// The bytes of entries that one read of the archive returns.
const READ_LENGTH: usize = 16 << 10;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Voter {
    applied_index: u64,
    /// The highest version in the entries up to `applied_index`.
    logged_version: u64,
    read_job: Option<Job<lotus_journal::Result<ArchiveContent>>>,
    compaction: Compaction,
    read_retry_time: Time,
    /// At most one request of each node.
    requests: VecDeque<(NodeId, Request)>,
}

impl Voter {
    pub fn add_request(&mut self, from: NodeId, request: Request) {
        self.requests.retain(|(node, _)| *node != from);
        self.requests.push_back((from, request));
    }

    /// Returns whether this replica is the serving leader and has applied its whole log.
    pub fn can_propose(&self, group: &Group) -> bool {
        group.get_serving_term().is_some() && self.applied_index == group.get_last_index()
    }

    /// Applies a slice of the committed entries, and arranges a wakeup for the rest.
    pub fn apply_entries(&mut self, control: &Control, group: &Group, waker: Waker) {
        let system = &control.0.system;
        if let Some(job) = &self.read_job {
            let Some(result) = job.try_take() else { return };
            self.read_job = None;
            match result {
                Ok(Ok(ArchiveContent::Snapshot(index, records))) => {
                    self.applied_index = index;
                    control.merge_records(records);
                    if control.is_merging() {
                        return;
                    }
                }
                Ok(Ok(ArchiveContent::Entries(entries))) => {
                    entries.iter().for_each(|entry| self.apply_entry(control, entry))
                }
                // The replica repairs its archive from a peer.
                _ => self.read_retry_time = system.get_time() + READ_RETRY_INTERVAL,
            }
        }
        while let Some(entry) = group.get_committed_entry(self.applied_index + 1) {
            self.apply_entry(control, &entry);
            if system.should_yield() {
                return waker.wake();
            }
        }
        group.set_applied_index(self.applied_index);
        let next_index = self.applied_index + 1;
        if next_index < group.get_first_index() && system.get_time() >= self.read_retry_time {
            let (archive, version) = (group.get_archive(), control.get_version());
            let range = (next_index, group.get_archived_index());
            let read = move || read_archive(&archive, range, version, READ_LENGTH);
            // Healing waits for these reads, so they must not queue behind the members' replays.
            let queue = JobQueue::Rebuild(CONTROL_GROUP.0);
            self.read_job = Some(system.spawn_job(queue, waker, read));
        } else {
            self.compaction.compact_log(control, group, self.applied_index, waker);
        }
    }

    fn apply_entry(&mut self, control: &Control, entry: &Entry) {
        charge_reductions(1 + entry.data.len() / 64);
        self.applied_index = entry.index;
        let records: RecordList = decode_value(&entry.data).unwrap_or_default();
        let Some(version) = records.first().map(|(_, record)| record.version) else { return };
        self.logged_version = self.logged_version.max(version);
        let previous_version = Forks::from_list(&records).get_previous_version(version);
        if (previous_version..version).contains(&control.get_version())
            && control.check_history(&records)
        {
            control.apply_records(records);
        }
    }

    /// Returns the fork that this leader must record before any change.
    pub fn find_due_fork(&self, control: &Control, group: &Group) -> Option<Fork> {
        let first_version = get_first_version(group.get_serving_term()?);
        let previous_version = control.get_version();
        let is_due = previous_version.max(self.logged_version) < first_version;
        (is_due && self.can_propose(group) && !control.is_merging())
            .then_some(Fork { previous_version, first_version })
    }

    /// After a failure, the fork is still due.
    pub fn propose_fork(control: &Control, group: &Group, fork: Fork) {
        let forks = Forks::from_record(control.get_record(FORKS_KEY).as_ref());
        let _ = group.propose(&encode_value(&forks.create_entry(fork)));
    }

    /// Proposes the next request. One is in flight at a time, so each sees the effects of the last.
    pub fn propose_request(&mut self, control: &Control, group: &Group) {
        if group.get_serving_term().is_none() {
            // Their senders retry, and in a later term they could be arbitrarily old.
            self.requests.clear();
        }
        while self.can_propose(group)
            && !control.is_merging()
            && group.get_serving_term().map(get_first_version) <= Some(control.get_version())
            && let Some((sender, request)) = self.requests.pop_front()
        {
            let (records, layout) = (control.0.records.borrow(), control.get_layout());
            if let Some(records) = evaluate_request(&records, &layout, sender, request) {
                // After a failure the sender retries.
                let _ = group.propose(&encode_value(&records));
            }
        }
    }
}
