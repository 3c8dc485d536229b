//! Decides whether a new leader's output is the reference (`journal/bugs/wrong_standby_escapes_digest.md`).
//!
//! A new leader asks the other voters to compare its digest. Meanwhile it sequences requests, but
//! applies no further entry, so members see none of its output. The votes normally precede its first commit.
//!
//! The last leader or a majority decides. Another objection does not show which replica is wrong, so both are
//! *disputed*. Each then recomputes its state from the log, which repairs a difference that its code has
//! not caused. Neither serves while that difference lasts and no majority exists.

use super::{Applier, Phase};
use lotus_frames::{DigestVote, FrameHeader, OutputDigest, send_frame};
use lotus_runtime::{Job, Time};
use lotus_types::NodeId;
use std::collections::BTreeMap;

/// The first cluster version with [`FrameHeader::DigestQuery`].
const QUERY_VERSION: u16 = 5;
/// A ballot without an objection ends after this many ticks. The first can directly follow the query.
const OBJECTION_TICK_COUNT: u32 = 2;

/// A leader's first query follows fewer entries of its own term.
const MAX_NEW_ENTRY_COUNT: usize = 16;

/// The vote on this replica's output in the last term that it has led.
#[derive(Default)]
struct Ballot {
    term: u64,
    is_open: bool,
    tick_count: u32,
    /// Whether a voter has passed the first queried entry, so that the leader must apply later ones.
    is_passed: bool,
    /// The index and the value of the digest in the last vote.
    voted_digest: (u64, u64),
    votes: BTreeMap<NodeId, DigestVote>,
    /// When a committed entry has waited for the votes for one `order_deadline`.
    timeout_time: Option<Time>,
}

#[derive(Default)]
pub(super) struct DigestVotes {
    ballot: Ballot,
    /// No later entry is applied before the votes arrive.
    pub max_applied_index: Option<u64>,
    /// The term and the applied index at which this state last ceased to serve as the reference.
    served_position: Option<(u64, u64)>,
    /// Whether its output has differed from another replica's, and none has confirmed it since.
    is_disputed: bool,
    /// Whether it has recomputed its output during that dispute.
    has_recomputed: bool,
    /// The index and digest that this standby had when a query named an earlier entry.
    pub later_digest: Option<(u64, u64)>,
    /// They remove the unverified files, and must precede the rebuild.
    pub discard_jobs: Vec<Job<()>>,
    /// The bits that fault injection inverts in each digest.
    pub injected_error: u64,
}

impl DigestVotes {
    /// Must be called when the replica ceases to serve in `term`, at `applied_index`.
    pub fn handle_serving_end(&mut self, term: u64, applied_index: Option<u64>) {
        self.max_applied_index = None;
        self.served_position = applied_index.filter(|_| !self.ballot.is_open).map(|it| (term, it));
    }

    /// Must be called when the state is discarded.
    pub fn handle_state_loss(&mut self) {
        (self.served_position, self.later_digest) = (None, None);
    }
}

impl Applier {
    /// Returns the term in which this replica leads and awaits votes.
    pub(super) fn find_voting_term(&self) -> Option<u64> {
        let Ballot { term, is_open, .. } = self.digest_votes.ballot;
        (is_open && self.partition.group.get_serving_term() == Some(term)).then_some(term)
    }

    /// Returns whether this replica leads, and may not serve before a majority confirms its output.
    pub(super) fn is_awaiting_majority(&self) -> bool {
        self.digest_votes.is_disputed && self.find_voting_term().is_some()
    }

    /// Returns whether this replica has served with its state in the last term that precedes `term` in
    /// the log up to `index`. Members have then seen its output, and no other leader's since.
    fn is_last_leader(&self, term: u64, index: u64) -> bool {
        let Some((served_term, served_index)) = self.digest_votes.served_position else {
            return false;
        };
        let get_term = |index| match index == served_index {
            true => Some(served_term),
            false => self.partition.group.get_committed_entry(index).map(|entry| entry.term),
        };
        let mut terms = (served_index..=index).rev().take(MAX_NEW_ENTRY_COUNT).map(get_term);
        terms.find(|&it| it != Some(term)) == Some(Some(served_term))
    }

    /// Asks for the votes of `term` once, and returns whether this replica may serve.
    pub(super) fn check_digest_votes(&mut self, term: u64, applied_index: u64) -> bool {
        if self.digest_votes.ballot.term != term {
            let is_open = self.partition.peers.get_cluster_version() >= QUERY_VERSION
                && self.partition.group.get_voters().len() > 1
                && (self.digest_votes.is_disputed || !self.is_last_leader(term, applied_index));
            let votes = &mut self.digest_votes;
            votes.ballot = Ballot { term, is_open, ..Ballot::default() };
            if is_open {
                votes.max_applied_index = (!votes.is_disputed).then_some(applied_index);
                self.request_digest();
                self.count_digest_votes();
            }
        }
        let DigestVotes { ballot, max_applied_index, .. } = &self.digest_votes;
        !(self.is_awaiting_majority() || ballot.is_passed && max_applied_index.is_some())
    }

    /// Bounds the wait of a committed entry for a voter that lags. Returns when to call it again.
    #[cold]
    pub(super) fn poll_vote_timeout(&mut self, now: Time) -> Option<Time> {
        let votes = &mut self.digest_votes;
        let commit_index = self.partition.group.get_commit_index();
        votes.max_applied_index.filter(|&index| index < commit_index || votes.ballot.is_passed)?;
        let timeout = self.partition.options.order_deadline;
        let timeout_time = *votes.ballot.timeout_time.get_or_insert(now + timeout);
        if now >= timeout_time {
            votes.max_applied_index = None;
            self.count_digest_votes();
        }
        Some(timeout_time)
    }

    pub(super) fn tick_digest_votes(&mut self) {
        if self.find_voting_term().is_some() {
            self.digest_votes.ballot.tick_count += 1;
            self.count_digest_votes();
        }
    }

    /// Handles the query of the leader `node`, which repeats it until its ballot ends.
    pub fn handle_digest_query(&mut self, node: NodeId, digest: OutputDigest) {
        let vote = match self.phase {
            Phase::Running(_) => return self.handle_digest(digest, Some(node)),
            Phase::AwaitingSkip(_) => DigestVote::Stopped,
            _ if self.partition.has_stopped() => DigestVote::Stopped,
            _ => DigestVote::Rebuilding,
        };
        self.send_digest_vote(node, digest, vote)
    }

    pub(super) fn send_digest_vote(&self, node: NodeId, digest: OutputDigest, vote: DigestVote) {
        let header = FrameHeader::DigestVote(self.partition.id, digest, vote);
        send_frame(&self.partition.peers, node, header, |_| {});
    }

    /// Objects to the `digest` of the leader `node`. A second query shows that no majority has decided.
    pub(super) fn send_objection(&mut self, node: NodeId, digest: OutputDigest) {
        if self.is_last_leader(digest.term, digest.index) {
            return self.send_digest_vote(node, digest, DigestVote::DifferentFromServed);
        }
        self.send_digest_vote(node, digest, DigestVote::Different);
        if std::mem::replace(&mut self.digest_votes.is_disputed, true) {
            self.recompute_output(digest.index);
        }
    }

    /// Handles the vote of `node` on this replica's `digest`.
    pub fn handle_digest_vote(&mut self, node: NodeId, digest: OutputDigest, vote: DigestVote) {
        if self.find_voting_term() != Some(digest.term) {
            return;
        }
        let DigestVotes { ballot, max_applied_index, .. } = &mut self.digest_votes;
        match (vote, max_applied_index) {
            (DigestVote::Passed(index), Some(max_index)) if index > *max_index => {
                ballot.is_passed = true;
                // Those entries can have requests, whose reports the next fences deliver after the vote.
                self.stop_serving();
                self.digest_votes.max_applied_index = Some(index);
                self.request_digest_at(index);
                self.partition.applier.wake();
            }
            (DigestVote::Passed(_), _) => {}
            _ => {
                ballot.votes.insert(node, vote);
                ballot.voted_digest = (digest.index, digest.value);
                self.count_digest_votes();
            }
        }
    }

    fn count_digest_votes(&mut self) {
        let (peers, voters) = (&self.partition.peers, self.partition.group.get_voters());
        let DigestVotes { ballot, max_applied_index, is_disputed, .. } = &self.digest_votes;
        let count_votes =
            |vote| voters.iter().filter(|node| ballot.votes.get(node) == Some(&vote)).count();
        let has_pending_vote = voters.iter().any(|&node| {
            node != peers.get_local_node()
                && !ballot.votes.contains_key(&node)
                && peers.get_link(node).is_some()
                && !peers.is_suspected(node)
        });
        let (objection_count, (index, value)) =
            (count_votes(DigestVote::Different), ballot.voted_digest);
        if 2 * objection_count > voters.len() || count_votes(DigestVote::DifferentFromServed) > 0 {
            let digest = OutputDigest { term: ballot.term, index, value };
            self.stop_for_different_output(digest, "that of most replicas or of the last leader");
            self.digest_votes.ballot.is_open = false;
        } else if 2 * (count_votes(DigestVote::Equal) + 1) > voters.len() {
            self.record_verified_index(index);
            self.digest_votes.ballot.is_open = false;
        } else if has_pending_vote && (max_applied_index.is_some() || *is_disputed) {
            return;
        } else if objection_count > 0 {
            self.recompute_output(index);
        } else if ballot.tick_count >= OBJECTION_TICK_COUNT
            && !(*is_disputed && count_votes(DigestVote::Rebuilding) > 0)
        {
            self.digest_votes.ballot.is_open = false;
            (self.digest_votes.is_disputed, self.digest_votes.has_recomputed) = (false, false);
        }
        self.digest_votes.max_applied_index = None;
        self.partition.applier.wake();
    }

    /// Records that the reference has the same output up to `index`.
    pub(super) fn record_verified_index(&mut self, index: u64) {
        self.partition.verified_index.set(index);
        (self.digest_votes.is_disputed, self.digest_votes.has_recomputed) = (false, false);
    }

    /// Follows a difference at `index` that no majority has decided. It has no effect a second time.
    fn recompute_output(&mut self, index: u64) {
        self.digest_votes.is_disputed = true;
        if std::mem::replace(&mut self.digest_votes.has_recomputed, true) {
            return;
        }
        tracing::error!(
            partition = %self.partition.id,
            index,
            "the output of a new leader and a standby differs, so this replica recomputes it from the log"
        );
        self.stop_serving();
        self.discard_state();
        self.digest_votes.ballot = Ballot::default();
        self.digest_votes.discard_jobs = self.partition.discard_unverified_files();
        self.start_rebuild();
    }

    #[cold]
    pub(super) fn poll_discard_jobs(&mut self) {
        self.digest_votes.discard_jobs.retain(|job| job.try_take().is_none());
        if self.digest_votes.discard_jobs.is_empty() {
            self.start_rebuild();
        }
    }
}
