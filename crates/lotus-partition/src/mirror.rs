//! Copies a partition's committed entries from the primary site into the standby site's log, and
//! moves the right to extend it between them. [`SiteState`] has the invariant.
//!
//! Any replica of the primary site reads a [`MirrorBatch`]. The standby site's leader proposes each
//! of its entries with the original's position, so the next leader continues from its ledger.

mod early_cut;
mod progress;
mod source;

pub use early_cut::EarlyCut;
pub use progress::StandbyProgress;
pub(crate) use progress::StandbyReport;
pub(crate) use source::CommitEvidence;
pub use source::{MirrorBatch, MirrorCursor, MirrorRefusal, UnreadBatch};

use crate::Partition;
use lotus_journal::LogPosition;
use lotus_ledger::encoding::append_encoded;
use lotus_ledger::{
    Command, EntryHeader, Ledger, ProtectionCommand, Refusal, SiteCommand, SiteId, SiteState,
    SourcePosition,
};
use lotus_runtime::Time;
use lotus_types::GenerationId;
use serde::{Deserialize, Serialize};
use std::cell::RefMut;
use std::collections::VecDeque;

/// No further batch is requested while this many entries are proposed and not applied.
const MAX_UNAPPLIED_COUNT: u64 = 16_384;
/// The bytes and the entries that one call proposes.
const STEP_BYTE_COUNT: usize = 256 << 10;
const STEP_ENTRY_COUNT: usize = 512;

/// What a partition's leader knows about the two sites.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MirrorStatus {
    /// The state of its ledger.
    pub site: SiteState,
    /// While it follows: it has committed everything that the other site had committed this long ago.
    /// A leader does not know that before its first complete batch.
    pub lag_ms: Option<u64>,
    /// Why it cannot follow the other site any further.
    pub error: Option<String>,
}

/// A leader's progress in one term.
#[derive(Default)]
pub(crate) struct MirrorProgress {
    term: u64,
    /// The last index of the log at the start of the term.
    inherited_index: u64,
    /// The ledger's [`SiteState`] is outdated until it has applied this index.
    required_index: u64,
    /// The last entry whose copy was proposed since then.
    proposed_position: Option<SourcePosition>,
    /// When the last cursor was taken.
    request_time: Time,
    /// The last index of each complete batch that is not committed yet, and when it was complete.
    uncommitted_batches: VecDeque<(u64, Time)>,
    synchronized_time: Option<Time>,
    error: Option<String>,
    /// The last [`SiteState::refusal`] that was proposed in this term.
    proposed_refusal: Option<Option<Refusal>>,
    /// The number of cuts before the last [`EarlyCut`] of this term.
    early_cut_number: u32,
    /// What remains of its [`EarlyCut::reserve_byte_count`].
    reserve_byte_count: usize,
}

/// Returns the entry with which a standby site's log continues the backup that ends at that position.
pub fn create_first_mirror_entry(LogPosition { term, index }: LogPosition) -> Vec<u8> {
    let position = SourcePosition { index, term };
    SiteCommand::Mirrored { position, digest: None }.create_entry()
}

impl Partition {
    /// Returns whether the leader of `term` may serve gateways with `ledger`.
    pub(crate) fn is_site_active(&self, term: u64, ledger: &Ledger) -> bool {
        let progress = self.mirror.borrow();
        !ledger.site.is_following
            && (self.is_site_confirmed)()
            && (progress.term != term || ledger.applied_index >= progress.required_index)
    }

    /// Stops or starts serving after a change of
    /// [`is_site_confirmed`](crate::PartitionOptions::is_site_confirmed).
    pub fn handle_site_confirmation(&self, is_confirmed: bool) {
        match is_confirmed {
            true => self.applier.wake(),
            false => _ = self.applier.call(|applier, _| applier.stop_serving()),
        }
    }

    /// Returns whether the replica has only copies of the other site's entries from now on.
    pub fn is_following_site(&self) -> bool {
        self.access_ledger(|ledger| ledger.site.is_following) == Some(true)
    }

    fn borrow_progress(&self) -> Option<RefMut<'_, MirrorProgress>> {
        let (term, mut progress) = (self.group.get_serving_term()?, self.mirror.borrow_mut());
        if progress.term != term {
            let required_index = self.group.get_last_index();
            *progress = MirrorProgress {
                term,
                inherited_index: required_index,
                required_index,
                ..MirrorProgress::default()
            };
        }
        let commit_index = self.group.get_commit_index();
        while let Some((_, time)) =
            progress.uncommitted_batches.pop_front_if(|(index, _)| *index <= commit_index)
        {
            progress.synchronized_time = progress.synchronized_time.max(Some(time));
        }
        Some(progress)
    }

    /// Returns the result of `read` if this replica leads and has applied every seal and activation.
    fn read_settled_ledger<R>(&self, read: impl FnOnce(&Ledger) -> Option<R>) -> Option<R> {
        let required_index = self.borrow_progress()?.required_index;
        self.access_ledger(|ledger| {
            // The copy of an activation leaves the ledger following only at the end of its entry.
            (ledger.applied_index >= required_index && !ledger.is_paused()).then(|| read(ledger))?
        })?
    }

    fn find_cursor(&self, own_id: SiteId) -> Option<MirrorCursor> {
        let progress = self.borrow_progress()?;
        let (required_index, proposed_position) =
            (progress.required_index, progress.proposed_position);
        drop(progress);
        self.access_ledger(|ledger| {
            let site = &ledger.site;
            let is_settled = ledger.applied_index >= required_index && !ledger.is_paused();
            if site.successor == Some(own_id) || self.find_own_error(ledger).is_some() {
                return None;
            } else if !(is_settled && site.is_following) {
                return proposed_position.map(MirrorCursor::After);
            }
            let position = proposed_position.or(site.source);
            Some(position.map_or(MirrorCursor::Activation(site.epoch), MirrorCursor::After))
        })?
    }

    fn find_own_error(&self, ledger: &Ledger) -> Option<&'static str> {
        if ledger.site.has_diverged {
            Some("the same entries have given other reports than on the primary site")
        } else {
            (ledger.site.is_following && self.is_generation_due(ledger))
                .then_some("this site's partition has had a forced recovery")
        }
    }

    /// Returns what to request from the other site, if this replica leads, follows that site and has
    /// room for more entries.
    pub fn start_mirror_request(&self, own_id: SiteId) -> Option<MirrorCursor> {
        let applied_index = self.access_ledger(|ledger| ledger.applied_index)?;
        let has_room = self.group.get_last_index() < applied_index + MAX_UNAPPLIED_COUNT
            && (!self.group.is_low_on_space() || self.can_copy_into_reserve());
        let cursor = self.find_cursor(own_id).filter(|_| has_room)?;
        self.borrow_progress()?.request_time = self.system.get_time();
        Some(cursor)
    }

    /// Proposes the next entries of `batch`, and removes them. Returns whether to call it again.
    pub fn append_mirror_batch(&self, own_id: SiteId, batch: &mut MirrorBatch) -> bool {
        if self.find_cursor(own_id) != Some(batch.cursor) {
            return false;
        }
        let is_low_on_space = self.group.is_low_on_space();
        let Some(mut progress) = self.borrow_progress() else { return false };
        let (mut entry, mut byte_count) = (Vec::new(), 0);
        for _ in 0..STEP_ENTRY_COUNT {
            let Some((position, data)) = batch.entries.pop_front() else {
                if !batch.is_current {
                    return false;
                } else if let Some(age) = batch.evidence_age.filter(|_| batch.digest.is_some()) {
                    let age_ns = u64::try_from(age.as_nanos()).ok();
                    let time =
                        age_ns.and_then(|age_ns| progress.request_time.0.checked_sub(age_ns));
                    let index = self.group.get_last_index();
                    progress.uncommitted_batches.extend(time.map(|time| (index, Time(time))));
                }
                progress.error = None;
                drop(progress);
                self.log_refusal(None);
                return false;
            };
            entry.clear();
            let digest = batch.digest.filter(|_| batch.entries.is_empty());
            SiteCommand::append_copy(&mut entry, (position, &data), digest);
            if is_low_on_space {
                progress.reserve_byte_count =
                    progress.reserve_byte_count.saturating_sub(entry.len());
            }
            if is_low_on_space && progress.reserve_byte_count == 0
                || self.group.propose(&entry).is_err()
            {
                return false;
            }
            (progress.proposed_position, batch.cursor) =
                (Some(position), MirrorCursor::After(position));
            byte_count += entry.len();
            if byte_count >= STEP_BYTE_COUNT {
                break;
            }
        }
        true
    }

    /// Records why the other site cannot supply the next entries.
    pub fn record_mirror_error(&self, error: String) {
        let is_fork = error == source::FORK_CAUSE;
        self.log_refusal(Some(if is_fork { Refusal::Forked } else { Refusal::Discontinued }));
        if let Some(mut progress) = self.borrow_progress()
            && progress.error.replace(error.clone()).is_none()
        {
            tracing::error!(partition = %self.id, error, "cannot follow the primary site");
        }
    }

    /// Proposes `refusal` if it is new, so that the next leader knows it without the other site.
    fn log_refusal(&self, refusal: Option<Refusal>) {
        let logged = self.read_settled_ledger(|ledger| {
            let is_supported = ledger.get_rules_version() >= SiteCommand::REFUSAL_RULES_VERSION;
            (is_supported && ledger.site.is_following).then_some(ledger.site.refusal)
        });
        let (Some(logged), Some(mut progress)) = (logged, self.borrow_progress()) else { return };
        let previous = progress.proposed_refusal.unwrap_or(logged);
        // Another cause does not undo a fork.
        let refusal = refusal.and(refusal.max(previous));
        if refusal != previous
            && self.group.propose(&SiteCommand::SetRefusal(refusal).create_entry()).is_ok()
        {
            progress.proposed_refusal = Some(refusal);
        }
    }

    fn propose_site_change(&self, entry: &[u8]) {
        if let Some(mut progress) = self.borrow_progress()
            && let Ok(index) = self.group.propose(entry)
        {
            (progress.required_index, progress.proposed_position) = (index, None);
            (progress.error, progress.proposed_refusal) = (None, None);
            // The site has no lag at its own seal.
            progress.synchronized_time = Some(self.system.get_time());
        }
    }

    /// Stops serving and proposes the seal of `epoch`, if the ledger is of an earlier one and
    /// `is_ready` accepts it.
    pub fn seal_site(
        &self,
        (epoch, successor): (u64, Option<SiteId>),
        is_ready: impl FnOnce(&Ledger) -> bool,
    ) {
        let seal_epoch = self.read_settled_ledger(|ledger| {
            let is_open = !ledger.site.is_following && ledger.site.epoch < epoch;
            // A due generation must renumber its entries before another site continues them.
            (is_open && !self.is_generation_due(ledger) && is_ready(ledger))
                // Without a successor, every later activation of the other site is outside this history.
                .then(|| if successor.is_some() { epoch } else { ledger.site.epoch + 1 })
        });
        if let Some(epoch) = seal_epoch
            && self.applier.call(|applier, _| applier.stop_serving()).is_ok()
        {
            tracing::info!(partition = %self.id, epoch, "sealing the partition");
            self.propose_site_change(&SiteCommand::Seal { epoch, successor }.create_entry());
        }
    }

    /// Proposes the activation that is due while this site knows of `epoch`. After a switchover the
    /// ledger reflects the control group's records up to `reference_version`.
    pub fn activate_site(
        &self,
        (own_id, other_id): (SiteId, SiteId),
        (epoch, is_promotion): (u64, bool),
        reference_version: u64,
    ) {
        let entry = self.read_settled_ledger(|ledger| {
            let (site, timestamp, mut entry) = (&ledger.site, self.get_wall_time(), Vec::new());
            let (command, version) = if site.is_following && is_promotion && site.epoch < epoch {
                let time_us = ledger.select_generation_time(timestamp.0 / 1000, 0);
                let id = GenerationId(self.system.generate_random().max(1));
                append_encoded(&mut entry, &EntryHeader::Commands { timestamp });
                // A ledger that this site has written itself must not get its events again.
                let version = ledger.protection.get_reference_version(own_id);
                (SiteCommand::Activate { epoch, promotion: Some((other_id, time_us, id)) }, version)
            } else {
                let is_due = site.successor == Some(own_id) && site.epoch <= epoch;
                (is_due && self.find_own_error(ledger).is_none()).then_some(())?;
                append_encoded(&mut entry, &EntryHeader::Untimed);
                (SiteCommand::Activate { epoch: site.epoch, promotion: None }, reference_version)
            };
            let set_version = ProtectionCommand::SetReferenceVersion(own_id, version);
            append_encoded(&mut entry, &Command::Site(Box::new(command)));
            append_encoded(&mut entry, &Command::Protection(set_version));
            Some(entry)
        });
        if let Some(entry) = entry {
            tracing::info!(partition = %self.id, epoch, is_promotion, "activating the partition");
            self.propose_site_change(&entry);
        }
    }

    /// Logs the retention boundary, if this replica leads.
    pub(crate) fn propose_expiry(&self, index: u64) {
        match self.read_settled_ledger(|ledger| ledger.site.is_following.then_some(())) {
            Some(()) => drop(self.group.propose(&SiteCommand::Expire(index).create_entry())),
            None => self.propose_commands(|_, _| [Command::Expire(index)]),
        }
    }

    /// Returns the state of the two sites, if this replica leads and has applied its predecessors' entries.
    pub fn get_mirror_status(&self) -> Option<MirrorStatus> {
        let progress = self.borrow_progress()?;
        self.access_ledger(|ledger| {
            let time = progress.synchronized_time.filter(|_| ledger.site.is_following);
            let logged_error = ledger.site.refusal.map(|refusal| match refusal {
                Refusal::Discontinued => "the primary site has refused to supply the next entries",
                Refusal::Forked => source::FORK_CAUSE,
            });
            let error = self.find_own_error(ledger).or(progress.error.as_deref()).or(logged_error);
            (ledger.applied_index >= progress.inherited_index).then(|| MirrorStatus {
                site: SiteState::clone(&ledger.site),
                lag_ms: time.map(|time| (self.system.get_time().0 - time.0) / 1_000_000),
                error: error.map(str::to_owned),
            })
        })?
    }
}
