//! Voluntary transfers of leadership.
//!
//! While it still serves, the leader has the voters [reserve](super::reservation) the next term.
//! It then stops serving, waits until the target has synced the whole log, and tells it to
//! campaign. Each phase has a short deadline, after which the leader serves again. Raft's own
//! `transfer_leader` is not used because it refuses proposals for a whole election timeout.
//!
//! The pause lasts one commit, because the election needs no write. The target then serves without
//! waiting for its first entry, because it knows that everything before it is committed.

use std::cmp::Reverse;
use std::time::Duration;

use lotus_runtime::Time;

use super::Consensus;
use super::peer::Peer;
use crate::Readiness;
use crate::message::{Message, get_raft_id};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

/// The most doublings of `leader_return_delay`.
const MAX_RETURN_EXPONENT: u32 = 4;

/// Doubles the delay of the preferred leader's return each time it loses a short leadership. Every
/// replica keeps its own count, because any of them can be the one that hands leadership back.
#[derive(Clone, Copy, Default)]
pub(super) struct ReturnBackoff {
    /// Since when the preferred leader has led, if it does.
    leadership_start: Option<Time>,
    loss_count: u32,
}

impl ReturnBackoff {
    pub fn record_leader(&mut self, now: Time, is_preferred: bool, base_delay: Duration) {
        if is_preferred {
            self.leadership_start.get_or_insert(now);
        } else if let Some(start) = self.leadership_start.take() {
            let was_stable = now - start >= base_delay * (1 << MAX_RETURN_EXPONENT);
            self.loss_count = if was_stable { 1 } else { self.loss_count.saturating_add(1) };
        }
    }

    pub fn reset(&mut self) {
        *self = Self::default();
    }

    fn get_delay(&self, base_delay: Duration) -> Duration {
        base_delay * (1 << self.loss_count.saturating_sub(1).min(MAX_RETURN_EXPONENT))
    }
}

#[derive(Clone, Copy)]
enum Phase {
    /// The leader serves. Its log ended at `start_index` when the attempt began.
    Reserving {
        start_index: u64,
        reserved_nodes: NodeSet,
    },
    Draining,
    Campaigning,
}

#[derive(Clone, Copy)]
struct Attempt {
    target: NodeId,
    deadline: Time,
    phase: Phase,
}

/// The hand-over state of one leadership.
#[derive(Default)]
pub(super) struct Handover {
    attempt: Option<Attempt>,
    /// Until when an explicit request looks for a target.
    request_expiry: Time,
    /// The earliest start of the next attempt.
    retry_time: Time,
}

impl Handover {
    pub fn is_started(&self) -> bool {
        self.attempt.is_some()
    }

    pub fn has_paused_leader(&self) -> bool {
        matches!(self.attempt, Some(Attempt { phase: Phase::Draining | Phase::Campaigning, .. }))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.attempt.map(|attempt| attempt.deadline)
    }
}

impl Consensus {
    /// Hands leadership to the best standby, if one is caught up within an election timeout.
    pub fn request_handover(&mut self, now: Time) {
        self.handover.request_expiry = now + self.options.election_timeout;
    }

    /// Returns whether a stopping replica should stay for a hand-over or its election.
    pub fn is_handing_over(&self) -> bool {
        let can_take_over =
            |peer: &Peer| peer.is_available() && peer.readiness > Readiness::Ineligible;
        let is_needed = self.is_leader() || (self.get_leader().is_none() && self.is_vote_pending());
        is_needed && self.iterate_voting_peers().any(can_take_over)
    }

    pub(super) fn advance_handover(&mut self) {
        if self.get_claimed_term().is_none() {
            return;
        }
        let Some(mut attempt) = self.handover.attempt.take().or_else(|| self.start_attempt())
        else {
            return;
        };
        let target = self.find_peer(attempt.target).expect("the target is a peer");
        let next_deadline = self.get_phase_deadline(target);
        let is_reachable = target.view.is_reachable();
        if self.may_start_draining(attempt) {
            (attempt.phase, attempt.deadline) = (Phase::Draining, next_deadline);
        }
        if self.now >= attempt.deadline || !is_reachable {
            let target = self.get_peer_mut(attempt.target);
            target.record_failure();
            target.standby.lag = None;
            self.handover.retry_time = self.now + self.options.election_timeout / 2;
            return;
        }
        let last_index = self.get_log().get_last_index();
        if matches!(attempt.phase, Phase::Draining)
            && self.get_progress(attempt.target).matched == last_index
            && (self.raft.raft_log.committed == last_index || self.is_disk_stalled())
        {
            (attempt.phase, attempt.deadline) = (Phase::Campaigning, next_deadline);
            self.send_heartbeat(attempt.target, false);
            self.raft.send_timeout_now(get_raft_id(attempt.target));
            self.collect_raft_output();
        }
        self.handover.attempt = Some(attempt);
    }

    /// Reservations only save time, so a target that keeps up takes over even if they are late.
    fn may_start_draining(&self, Attempt { target, deadline, phase }: Attempt) -> bool {
        let Phase::Reserving { start_index, mut reserved_nodes } = phase else { return false };
        if self.is_term_reserved(self.raft.term + 1) {
            reserved_nodes = reserved_nodes | self.node.into();
        }
        (reserved_nodes.contains(target) && reserved_nodes.is_quorum_of(self.membership.voters))
            || (self.now >= deadline && self.get_progress(target).matched >= start_index)
    }

    pub(super) fn handle_term_reserved(&mut self, from: NodeId, term: u64) {
        if let Some(Attempt { phase: Phase::Reserving { reserved_nodes, .. }, .. }) =
            &mut self.handover.attempt
            && term == self.raft.term + 1
        {
            *reserved_nodes = *reserved_nodes | from.into();
        }
    }

    fn get_phase_deadline(&self, target: &Peer) -> Time {
        self.now + self.options.handover_timeout + target.standby.lag.unwrap_or_default() * 2
    }

    fn start_attempt(&mut self) -> Option<Attempt> {
        if self.now < self.handover.retry_time {
            return None;
        }
        let target = self.find_replacement().or_else(|| self.find_returning_leader())?;
        let (target, deadline) = (target.node, self.get_phase_deadline(target));
        self.reserve_next_term(None);
        let voters = self.membership.voters & self.select_nodes(Peer::is_available);
        for node in (voters - self.node.into()).iter() {
            self.send(node, Message::ReserveTerm { term: self.raft.term + 1 });
        }
        let (start_index, reserved_nodes) = (self.get_log().get_last_index(), NodeSet::default());
        Some(Attempt { target, deadline, phase: Phase::Reserving { start_index, reserved_nodes } })
    }

    fn is_prompt(&self, peer: &Peer) -> bool {
        peer.standby.lag.is_some_and(|lag| lag <= self.options.handover_timeout)
    }

    /// Returns the best standby that is more ready than this leader, or as ready if a hand-over
    /// was requested or this leader is leaving or has slow links.
    fn find_replacement(&self) -> Option<&Peer> {
        let is_requested =
            self.now < self.handover.request_expiry || self.find_leaving_voter() == Some(self.node);
        let own = self.announced_readiness;
        self.iterate_voting_peers()
            .filter(|peer| peer.is_caught_up() && peer.readiness > Readiness::Stalled)
            .filter(|peer| {
                peer.readiness > own
                    || (peer.readiness == own && (is_requested || self.has_slower_links_than(peer)))
            })
            .min_by_key(|peer| Reverse((peer.readiness, self.is_prompt(peer))))
    }

    /// Returns the preferred leader once it has been stable for long enough.
    fn find_returning_leader(&self) -> Option<&Peer> {
        let peer =
            self.iterate_voting_peers().find(|peer| peer.node == self.get_preferred_leader())?;
        let backoff = &self.election.history.return_backoff;
        let delay = if peer.has_failed {
            backoff.get_delay(self.options.leader_return_delay)
        } else {
            Duration::ZERO
        };
        let is_stable = self.now - peer.standby.stable_since? >= delay && self.is_fast(peer);
        (is_stable && self.is_prompt(peer)).then_some(peer)
    }
}
