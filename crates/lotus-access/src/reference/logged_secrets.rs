//! Retires the replaced secrets that the control group's log still has.
//!
//! Releases before 0.3.0 kept no list of them. Every start repeats the search, so an interrupted one
//! loses nothing, and it writes only what the lists lack.

use super::event::{RETIRED_SECRET_COUNT, get_fingerprint};
use super::{RecordKey, Reference, ReferenceChange, ReferenceRecord, StoredRecords};
use lotus_placement::{Change, ChangeError, Record, Submission};
use lotus_runtime::{Job, JobQueue, System, Waker};
use lotus_types::{SessionId, charge_reductions};
use std::collections::BTreeMap;

/// The secrets that one step examines.
const STEP_LENGTH: usize = 256;

struct ReplacedSecret {
    session: SessionId,
    fingerprint: [u8; 8],
    /// The version that has replaced or revoked it.
    end_version: u64,
}

/// The state of one node's search.
pub struct LoggedSecrets {
    job: Option<Job<Vec<ReplacedSecret>>>,
    /// Those that may not be retired yet, oldest first.
    secrets: Vec<ReplacedSecret>,
    submission: Option<Submission>,
}

fn list_replaced_secrets(mut records: Vec<(String, Record)>) -> Vec<ReplacedSecret> {
    let (mut fingerprints, mut secrets) = (BTreeMap::new(), Vec::new());
    records.sort_by_key(|(_, record)| record.version);
    for stored @ (_, Record { version, .. }) in records {
        for record in (StoredRecords { records: vec![stored], version }).decode_records() {
            if let RecordKey::Login(session) = record.get_key()
                && let new_fingerprint = get_fingerprint(&record)
                && let Some(Some(fingerprint)) = fingerprints.insert(session, new_fingerprint)
                && Some(fingerprint) != new_fingerprint
            {
                secrets.push(ReplacedSecret { session, fingerprint, end_version: version });
            }
        }
    }
    secrets
}

impl ReplacedSecret {
    /// Returns the change that retires it, unless it is in effect again or its list has it or is full.
    fn create_change(&self, reference: &Reference) -> Option<ReferenceChange> {
        let Self { session, fingerprint, end_version } = *self;
        charge_reductions(4);
        let login = reference.find_record(RecordKey::Login(session))?;
        let is_listed = matches!(reference.find_record(RecordKey::RetiredSecrets(session)),
            Some(ReferenceRecord::RetiredSecrets(_, list))
                if list.contains(&fingerprint) || list.len() >= RETIRED_SECRET_COUNT);
        let is_discarded = reference.control.find_version_before_fork(end_version).is_some();
        (!is_listed && !is_discarded && get_fingerprint(&login) != Some(fingerprint)).then(|| {
            ReferenceChange::Import(ReferenceRecord::RetiredSecrets(session, vec![fingerprint]))
        })
    }
}

impl LoggedSecrets {
    /// Starts a job that searches the result of `read_records`.
    pub fn start_search(
        system: &System,
        read_records: impl FnOnce() -> Vec<(String, Record)> + Send + 'static,
    ) -> Self {
        let search = || list_replaced_secrets(read_records());
        let job = Some(system.spawn_job(JobQueue::Bulk, Waker::noop(), search));
        Self { job, secrets: Vec::new(), submission: None }
    }

    /// Returns whether the lists of `reference` may lack a secret that its version has ended.
    pub fn has_work(&self, reference: &Reference) -> bool {
        let is_due = |secret: &ReplacedSecret| secret.end_version <= reference.get_version();
        self.job.is_some() || self.secrets.first().is_some_and(is_due)
    }

    /// Submits the next secrets that need it. `reference` must have applied the whole import.
    pub fn retire_secrets(&mut self, reference: &Reference) {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            (self.job, self.secrets) = (None, result.unwrap_or_default());
        }
        if let Some(submission) = &mut self.submission {
            let Some(result) = submission.take_result() else { return };
            self.submission = None;
            if let Err(ChangeError::Invalid(cause)) = result {
                tracing::error!(%cause, "cannot retire the secrets that an earlier release replaced");
                self.secrets.clear();
            }
        }
        // A secret can be in effect only because this node has yet to apply its end.
        let end_index =
            self.secrets.partition_point(|secret| secret.end_version <= reference.get_version());
        let (indexes, mut changes) = (end_index.saturating_sub(STEP_LENGTH)..end_index, Vec::new());
        let is_finished = |secret: &mut ReplacedSecret| {
            secret.create_change(reference).map(|change| changes.push(change)).is_none()
        };
        self.secrets.extract_if(indexes, is_finished).for_each(drop);
        if !changes.is_empty()
            && let Ok(prepared) = reference.prepare_changes(changes.into_iter().rev(), |_| false)
        {
            self.submission = Some(reference.control.submit(Change::WriteRecords(prepared.writes)));
        }
    }
}
