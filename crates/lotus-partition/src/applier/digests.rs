//! Compares the output of a standby with that of its leader (`journal/rolling-upgrades.md`).
//!
//! Members have seen the leader's output, so a standby that differs is the one that stops. It keeps
//! replicating, but neither applies, publishes nor serves until its node restarts. It also sets aside what it
//! has computed since its last verified entry, so that neither that restart nor a peer uses it.

use super::Applier;
use crate::Partition;
use lotus_frames::{FrameHeader, OutputDigest, send_frame};
use lotus_journal::Archive;
use lotus_ledger::Ledger;
use lotus_runtime::{JobQueue, Waker};

/// The part of the comparison that follows the ends of entries.
#[derive(Default)]
pub(crate) struct DigestCheck {
    /// The index whose end is awaited, or 0.
    awaited_index: u64,
    /// The leader's digest there. It is `None` on the leader, which awaits that end to send its own.
    expected: Option<OutputDigest>,
    /// The index and this replica's digest, once it has been reached.
    actual: Option<(u64, u64)>,
}

impl DigestCheck {
    fn await_index(&mut self, index: u64, expected: Option<OutputDigest>, ledger: &Ledger) {
        *self = Self { awaited_index: index, expected, actual: None };
        if !ledger.is_paused() {
            self.handle_entry_end(ledger);
        }
    }

    #[inline]
    pub fn handle_entry_end(&mut self, ledger: &Ledger) {
        if ledger.applied_index == self.awaited_index {
            self.actual = Some((self.awaited_index, ledger.compute_output_digest()));
        }
    }

    #[inline]
    pub fn has_result(&self) -> bool {
        self.actual.is_some()
    }
}

impl Applier {
    /// If this replica serves, sends its digest at the next end of an entry.
    pub(super) fn request_digest(&mut self) {
        if self.leader.is_some()
            && let Some(state) = self.get_state_mut()
        {
            let index = state.ledger.applied_index + u64::from(state.ledger.is_paused());
            state.digests.await_index(index, None, &state.ledger);
            self.poll_digests();
        }
    }

    /// Fault injection: changes this replica's digest, as a different report would.
    pub fn corrupt_digest(&mut self) {
        if let Some(state) = self.get_state_mut() {
            state.ledger.corrupt_digest();
        }
    }

    /// Handles a leader's `digest`. One that this replica has already passed is not compared.
    pub fn handle_digest(&mut self, digest: OutputDigest) {
        let Some(state) = self.get_state_mut() else { return };
        // A replica that lags would otherwise never reach an awaited index.
        let is_awaiting = state.digests.expected.is_some_and(|it| it.term >= digest.term)
            && state.digests.awaited_index > state.ledger.applied_index;
        if !is_awaiting {
            state.digests.await_index(digest.index, Some(digest), &state.ledger);
            self.poll_digests();
        }
    }

    /// Sends or compares the digest of the awaited entry, if that has ended.
    #[cold]
    pub(super) fn poll_digests(&mut self) {
        let (partition, leader_term) =
            (self.partition.clone(), self.leader.as_ref().map(|it| it.term));
        let Some(state) = self.get_state_mut().filter(|it| it.digests.has_result()) else { return };
        let DigestCheck { expected, actual, .. } = std::mem::take(&mut state.digests);
        let (Some((index, value)), group) = (actual, &partition.group) else { return };
        match (expected, leader_term) {
            (None, Some(term)) => {
                partition.verified_index.set(index);
                let header =
                    FrameHeader::OutputDigest(partition.id, OutputDigest { term, index, value });
                let local_node = partition.peers.get_local_node();
                for node in group.get_voters().into_iter().filter(|&node| node != local_node) {
                    send_frame(&partition.peers, node, header, |_| {});
                }
            }
            (Some(expected), None) if expected.value == value => {
                partition.verified_index.set(index)
            }
            // In another term, a forced recovery may have given the index to another entry.
            (Some(expected), None)
                if expected.term == group.get_term() && group.get_status().recovery.is_none() =>
            {
                tracing::error!(
                    partition = %partition.id,
                    index,
                    "this replica stops applying, because its output differs from its leader's"
                );
                partition.has_different_output.set(true);
                self.start_rebuild();
                partition.discard_unverified_files();
            }
            _ => {}
        }
    }
}

impl Partition {
    /// Each job follows those of the discarded state that may still write such a file.
    fn discard_unverified_files(&self) {
        for queue in [JobQueue::Compute, JobQueue::Record, JobQueue::Recompute] {
            let (id, archive) = (self.id, self.group.get_archive());
            let (verified_index, archived_index) =
                (self.verified_index.get(), self.group.get_archived_index());
            drop(self.system.spawn_job(queue, Waker::noop(), move || {
                let result = match queue {
                    JobQueue::Compute => {
                        quarantine_snapshots(&archive, verified_index, archived_index)
                    }
                    _ => archive.list_derived_files().and_then(|names| {
                        names.iter().try_for_each(|name| archive.remove_derived_file(name))
                    }),
                };
                if let Err(error) = result {
                    tracing::error!(partition = %id, %error, "cannot discard unverified output");
                }
            }));
        }
    }
}

/// Sets aside the snapshots after `verified_index` that a replay from an earlier state can replace.
fn quarantine_snapshots(
    archive: &Archive,
    verified_index: u64,
    archived_index: u64,
) -> lotus_journal::Result<()> {
    let (start_index, mut indexes) =
        (archive.find_consecutive_start(archived_index) - 1, archive.list_snapshots());
    let base_index = indexes.iter().copied().find(|&index| start_index > 0 && index >= start_index);
    let kept_index = verified_index.max(base_index.unwrap_or(start_index));
    indexes.retain(|index| (kept_index + 1..=archived_index).contains(index));
    indexes.into_iter().try_for_each(|index| archive.quarantine_snapshot(index))
}
