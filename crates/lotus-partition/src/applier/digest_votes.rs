//! Decides whether a new leader's output is the reference (`journal/bugs/wrong_standby_escapes_digest.md`).
//!
//! A new leader serves at once, and asks the other voters to compare its first digest. It becomes the
//! reference once a majority agrees, or nobody has objected for a tick.
//!
//! An objection does not show which of the two is wrong. So both set aside what they have not verified,
//! and *recompute* it from the log, which repairs a difference that was not caused by their code. A
//! replica that has recomputed leads only after the votes of a majority, or of all that are reachable. If a
//! majority objects, it stops.

use super::{Applier, Phase};
use lotus_frames::{FrameHeader, OutputDigest, send_frame};
use lotus_runtime::Job;
use lotus_types::NodeId;
use std::collections::BTreeMap;

/// The first cluster version with [`FrameHeader::DigestQuery`].
const QUERY_VERSION: u16 = 5;
/// The first of these ticks can directly follow the query.
const OBJECTION_TICK_COUNT: u32 = 2;

/// The vote on this replica's output in the last term that it has led.
#[derive(Default)]
struct Ballot {
    term: u64,
    is_open: bool,
    tick_count: u32,
    /// Whether each voter's digest was equal, or `None` if it applies no entries.
    votes: BTreeMap<NodeId, Option<bool>>,
}

#[derive(Default)]
pub(super) struct DigestVotes {
    ballot: Ballot,
    /// Whether the replica has recomputed its output, and no other replica has confirmed that since.
    has_recomputed: bool,
    /// They remove the unverified files, and must precede the rebuild.
    pub discard_jobs: Vec<Job<()>>,
    /// The bits that fault injection inverts in each digest.
    pub injected_error: u64,
}

impl Applier {
    /// Returns the term in which this replica leads and awaits votes.
    pub(super) fn find_voting_term(&self) -> Option<u64> {
        let Ballot { term, is_open, .. } = self.digest_votes.ballot;
        (is_open && self.partition.group.get_serving_term() == Some(term)).then_some(term)
    }

    /// Asks for the votes of `term` once, and returns whether this replica may serve.
    pub(super) fn check_digest_votes(&mut self, term: u64) -> bool {
        if self.digest_votes.ballot.term != term {
            let is_open = self.partition.peers.get_cluster_version() >= QUERY_VERSION
                && self.partition.group.get_voters().len() > 1;
            self.digest_votes.ballot = Ballot { term, is_open, ..Ballot::default() };
            self.request_digest();
        }
        !(self.digest_votes.ballot.is_open && self.digest_votes.has_recomputed)
    }

    pub(super) fn tick_digest_votes(&mut self) {
        if self.find_voting_term().is_some() {
            self.digest_votes.ballot.tick_count += 1;
            self.count_digest_votes(None);
        }
    }

    /// Handles the query of the leader `node`. A replica that is rebuilding answers a repetition.
    pub fn handle_digest_query(&mut self, node: NodeId, digest: OutputDigest) {
        match self.phase {
            Phase::Stopped if !self.digest_votes.discard_jobs.is_empty() => {}
            Phase::Stopped | Phase::AwaitingRetry(_) | Phase::AwaitingSkip(_) => {
                self.send_digest_vote(node, digest, None)
            }
            _ => self.handle_digest(digest, Some(node)),
        }
    }

    pub(super) fn send_digest_vote(
        &self,
        node: NodeId,
        digest: OutputDigest,
        is_equal: Option<bool>,
    ) {
        let header = FrameHeader::DigestVote(self.partition.id, digest, is_equal);
        send_frame(&self.partition.peers, node, header, |_| {});
    }

    /// Handles the vote of `node` on this replica's `digest`.
    pub fn handle_digest_vote(
        &mut self,
        node: NodeId,
        digest: OutputDigest,
        is_equal: Option<bool>,
    ) {
        if self.find_voting_term() != Some(digest.term) {
            return;
        }
        self.digest_votes.ballot.votes.insert(node, is_equal);
        if is_equal == Some(false) && !self.digest_votes.has_recomputed {
            return self.recompute_output(digest.index);
        }
        self.count_digest_votes(Some(digest.index));
    }

    /// `index` is that of the digest on which a vote has just arrived.
    fn count_digest_votes(&mut self, index: Option<u64>) {
        let (peers, voters) = (&self.partition.peers, self.partition.group.get_voters());
        let DigestVotes { ballot, has_recomputed, .. } = &self.digest_votes;
        let count_votes = |is_equal| {
            voters.iter().filter(|node| ballot.votes.get(node) == Some(&Some(is_equal))).count()
        };
        let is_awaited = |&node: &NodeId| {
            node != peers.get_local_node()
                && !ballot.votes.contains_key(&node)
                && peers.get_link(node).is_some()
                && !peers.is_suspected(node)
        };
        let is_overdue = ballot.tick_count >= OBJECTION_TICK_COUNT
            && !(*has_recomputed && voters.iter().any(is_awaited));
        if 2 * count_votes(false) > voters.len() {
            self.stop_for_different_output(index.unwrap_or(0), "that of most replicas");
        } else if 2 * (count_votes(true) + 1) > voters.len() {
            self.record_verified_index(index.unwrap_or(self.partition.verified_index.get()));
        } else if !is_overdue {
            return;
        }
        self.digest_votes.ballot.is_open = false;
        self.partition.applier.wake();
    }

    /// Records that the reference has the same output up to `index`.
    pub(super) fn record_verified_index(&mut self, index: u64) {
        self.partition.verified_index.set(index);
        self.digest_votes.has_recomputed = false;
    }

    /// Follows a difference at `index` that no majority has decided. It has no effect a second time.
    pub(super) fn recompute_output(&mut self, index: u64) {
        if std::mem::replace(&mut self.digest_votes.has_recomputed, true) {
            return;
        }
        tracing::error!(
            partition = %self.partition.id,
            index,
            "a new leader's output differs from a standby's, so both recompute it from the log"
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
