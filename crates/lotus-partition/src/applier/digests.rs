//! Compares the output of a standby with that of its leader (`journal/rolling-upgrades.md`).
//!
//! Members have seen the leader's output, so a standby that differs is the one that stops. It keeps
//! replicating, but neither applies, publishes nor serves until a restart gives it other output. It also sets
//! aside what it has computed since its last verified entry, so that neither that restart nor a peer uses it.
//! A new leader has shown members nothing yet, so its first digest is put to a [vote](super::digest_votes).

use super::Applier;
use crate::Partition;
use lotus_frames::{DigestVote, FrameHeader, OutputDigest, send_frame};
use lotus_journal::{Archive, MarkerKind, get_fork_count};
use lotus_ledger::Ledger;
use lotus_runtime::{Job, JobQueue, Waker};
use lotus_types::NodeId;

/// The part of the comparison that follows the ends of entries.
#[derive(Default)]
pub(crate) struct DigestCheck {
    /// The index whose end is awaited, or 0.
    awaited_index: u64,
    /// The leader's digest there. It is `None` on the leader, which awaits that end to send its own.
    expected: Option<OutputDigest>,
    /// The leader, if it awaits a vote on `expected`.
    querying_node: Option<NodeId>,
    /// The index and this replica's digest, once it has been reached.
    actual: Option<(u64, u64)>,
}

impl DigestCheck {
    fn await_index(&mut self, index: u64, expected: Option<OutputDigest>, ledger: &Ledger) {
        *self = Self { awaited_index: index, expected, ..Self::default() };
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

/// Returns the lowest index at which `ledger` can still compute its digest.
fn get_next_entry_end(ledger: &Ledger) -> u64 {
    ledger.applied_index + u64::from(ledger.is_paused())
}

impl Applier {
    /// Returns the term in which this replica serves, or awaits votes.
    fn find_digest_term(&self) -> Option<u64> {
        self.leader.as_ref().map(|leader| leader.term).or(self.find_voting_term())
    }

    /// If this replica leads, sends its digest at the next end of an entry.
    pub(super) fn request_digest(&mut self) {
        if self.find_digest_term().is_some()
            && let Some(ledger) = self.get_ledger()
        {
            let index = get_next_entry_end(ledger);
            self.request_digest_at(self.digest_votes.max_applied_index.unwrap_or(index));
        }
    }

    pub(super) fn request_digest_at(&mut self, index: u64) {
        if let Some(state) = self.get_state_mut() {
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

    /// Fault injection: changes each later digest of this process, as a defect of its code would.
    pub fn corrupt_later_digests(&mut self) {
        self.digest_votes.injected_error = 1;
    }

    /// Handles a leader's `digest`, on which `querying_node` awaits a vote. One that this replica has
    /// already passed is not compared, and its vote names a later index.
    pub fn handle_digest(&mut self, digest: OutputDigest, querying_node: Option<NodeId>) {
        let later_digest = self.digest_votes.later_digest.take();
        let Some(state) = self.get_state_mut() else { return };
        // A replica that lags would otherwise never reach an awaited index.
        let is_awaiting = state.digests.expected.is_some_and(|it| it.term >= digest.term)
            && state.digests.awaited_index > state.ledger.applied_index;
        if !is_awaiting {
            let min_index = querying_node.map_or(0, |_| get_next_entry_end(&state.ledger));
            state.digests.await_index(digest.index.max(min_index), Some(digest), &state.ledger);
            state.digests.querying_node = querying_node;
            if querying_node.is_some() && later_digest.is_some_and(|it| it.0 == digest.index) {
                state.digests.actual = later_digest;
            }
            self.poll_digests();
        }
    }

    /// Sends or compares the digest of the awaited entry, if that has ended.
    #[cold]
    pub(super) fn poll_digests(&mut self) {
        let (partition, leader_term) = (self.partition.clone(), self.find_digest_term());
        let Some(state) = self.get_state_mut().filter(|it| it.digests.has_result()) else { return };
        let DigestCheck { expected, querying_node, actual, .. } =
            std::mem::take(&mut state.digests);
        let (Some((index, value)), group) = (actual, &partition.group) else { return };
        if let Some((node, digest)) = querying_node.zip(expected.filter(|it| it.index < index)) {
            self.digest_votes.later_digest = actual;
            return self.send_digest_vote(node, digest, DigestVote::Passed(index));
        }
        let value = value ^ self.digest_votes.injected_error;
        match (expected, leader_term) {
            (None, Some(term)) => {
                let digest = OutputDigest { term, index, value };
                let header = if self.find_voting_term().is_some() {
                    FrameHeader::DigestQuery(partition.id, digest)
                } else {
                    partition.verified_index.set(index);
                    FrameHeader::OutputDigest(partition.id, digest)
                };
                let local_node = partition.peers.get_local_node();
                for node in group.get_voters().into_iter().filter(|&node| node != local_node) {
                    send_frame(&partition.peers, node, header, |_| {});
                }
            }
            (Some(expected), None) if expected.value == value => {
                self.record_verified_index(index);
                if let Some(node) = querying_node {
                    self.send_digest_vote(node, expected, DigestVote::Equal);
                }
            }
            // In another term, a forced recovery may have given the index to another entry.
            (Some(expected), None)
                if expected.term == group.get_term() && group.get_status().recovery.is_none() =>
            {
                match querying_node {
                    Some(node) => self.send_objection(node, expected),
                    None => self.stop_for_different_output(
                        OutputDigest { value, ..expected },
                        "its leader's",
                    ),
                }
            }
            _ => {}
        }
    }

    /// Stops because its own `digest` differs from `reference`, and stores that digest.
    pub(super) fn stop_for_different_output(&mut self, digest: OutputDigest, reference: &str) {
        let OutputDigest { term, index, value } = digest;
        let Partition { id, group, system, .. } = &*self.partition;
        let (id, archive) = (*id, group.get_archive());
        tracing::error!(
            partition = %id,
            index,
            "this replica stops applying, because its output differs from {reference}"
        );
        drop(system.spawn_job(JobQueue::Compute, Waker::noop(), move || {
            let fields = [term, index, value].map(u128::from);
            if let Err(error) = archive.write_marker(MarkerKind::RejectedDigest, &fields) {
                tracing::error!(partition = %id, %error, "cannot store the rejected digest");
            }
        }));
        self.partition.has_different_output.set(true);
        self.start_rebuild();
        self.partition.discard_unverified_files();
    }
}

impl Partition {
    /// Returns the digest for which this replica has last stopped. A forced recovery since then voids it,
    /// because that can renumber or replace its entry.
    pub(crate) fn find_rejected_digest(&self) -> Option<OutputDigest> {
        let fields = self.group.get_archive().get_marker(MarkerKind::RejectedDigest);
        let [term, index, value] = <[u128; 3]>::try_from(fields).ok()?.map(|field| field as u64);
        (get_fork_count(term) == get_fork_count(self.group.get_term())).then_some(OutputDigest {
            term,
            index,
            value,
        })
    }

    /// Each job follows those of the discarded state that may still write such a file.
    pub(super) fn discard_unverified_files(&self) -> Vec<Job<()>> {
        let spawn_job = |queue| {
            let (id, archive) = (self.id, self.group.get_archive());
            let (verified_index, archived_index) =
                (self.verified_index.get(), self.group.get_archived_index());
            self.system.spawn_job(queue, self.applier.get_waker(), move || {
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
            })
        };
        [JobQueue::Compute, JobQueue::Record, JobQueue::Recompute].map(spawn_job).into()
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
