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
use lotus_transport::{LinkSpeed, NodeSet};
use lotus_types::NodeId;

use super::core::Core;
use super::peer::Peer;
use super::transfer::Transfers;
use super::{membership, replication};
use crate::Readiness;
use crate::message::Message;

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
    /// Whether it only returns the leadership to the preferred leader.
    is_optional: bool,
}

/// The hand-over state of one leadership.
#[derive(Default)]
pub(super) struct Handover {
    /// The leadership, as `Election::get_change_number` identifies it.
    change_number: u64,
    /// The speed of this node's own links, which outlasts a leadership.
    link_speed: LinkSpeed,
    attempt: Option<Attempt>,
    /// Until when an explicit request looks for a target.
    request_expiry: Time,
    /// The earliest start of the next attempt.
    retry_time: Time,
}

impl Handover {
    fn get_attempt(&self, core: &Core) -> Option<Attempt> {
        self.attempt.filter(|_| self.change_number == core.election.get_change_number())
    }

    fn forget_earlier_leadership(&mut self, core: &Core) {
        let change_number = core.election.get_change_number();
        if change_number != self.change_number {
            *self = Self { change_number, link_speed: self.link_speed, ..Self::default() };
        }
    }

    pub fn is_started(&self, core: &Core) -> bool {
        self.get_attempt(core).is_some()
    }

    pub fn has_paused_leader(&self, core: &Core) -> bool {
        self.get_attempt(core)
            .is_some_and(|attempt| !matches!(attempt.phase, Phase::Reserving { .. }))
    }

    pub fn get_attempt_deadline(&self, core: &Core) -> Option<Time> {
        self.get_attempt(core).map(|attempt| attempt.deadline)
    }

    /// Returns whether no acknowledgement can start or advance a hand-over.
    pub fn is_idle(&self, core: &Core) -> bool {
        let preferred = core.peers.find_peer(core.peers.get_preferred_leader());
        !self.is_started(core)
            && core.env.now >= self.request_expiry
            && self.link_speed != LinkSpeed::Degraded
            && !preferred.is_some_and(Peer::is_available)
    }

    pub fn set_link_speed(&mut self, speed: LinkSpeed) {
        self.link_speed = speed;
    }

    /// Hands leadership to the best standby, if one is caught up within an election timeout.
    pub fn request_handover(&mut self, core: &Core, now: Time) {
        self.forget_earlier_leadership(core);
        self.request_expiry = now + core.env.options.election_timeout;
    }

    pub fn advance_handover(&mut self, core: &mut Core, transfers: &Transfers) {
        self.forget_earlier_leadership(core);
        if core.get_claimed_term().is_none() {
            return;
        }
        let Some(mut attempt) = self.attempt.take().or_else(|| self.start_attempt(core, transfers))
        else {
            return;
        };
        let target = core.peers.find_peer(attempt.target).expect("the target is a peer");
        let next_deadline = get_phase_deadline(core, target);
        let is_reachable = target.view.is_reachable();
        if may_start_draining(core, attempt) {
            (attempt.phase, attempt.deadline) = (Phase::Draining, next_deadline);
        }
        if core.env.now >= attempt.deadline || !is_reachable {
            let target = core.peers.get_peer_mut(attempt.target);
            target.record_failure();
            target.standby.lag = None;
            self.retry_time = core.env.now + core.env.options.election_timeout / 2;
            return;
        }
        let last_index = core.raft.get_log().get_last_index();
        if matches!(attempt.phase, Phase::Draining)
            && core.raft.get_matched_index(attempt.target) == last_index
            && (core.raft.get_commit_index() == last_index
                || core.persistence.is_disk_stalled(&core.env, &core.raft))
        {
            (attempt.phase, attempt.deadline) = (Phase::Campaigning, next_deadline);
            replication::send_heartbeat(core, attempt.target, false);
            core.raft.send_timeout_now(attempt.target);
            core.collect_raft_output();
        }
        self.attempt = Some(attempt);
    }

    pub fn handle_term_reserved(&mut self, core: &Core, from: NodeId, term: u64) {
        if let Some(Attempt { phase: Phase::Reserving { reserved_nodes, .. }, .. }) =
            &mut self.attempt
            && term == core.raft.get_term() + 1
        {
            *reserved_nodes = *reserved_nodes | from.into();
        }
    }

    fn start_attempt(&self, core: &mut Core, transfers: &Transfers) -> Option<Attempt> {
        if core.env.now < self.retry_time {
            return None;
        }
        let replacement = self.find_replacement(core, transfers);
        let is_optional = replacement.is_none();
        let target = replacement.or_else(|| find_returning_leader(core))?;
        let (target, deadline) = (target.node, get_phase_deadline(core, target));
        if self.link_speed == LinkSpeed::Degraded {
            // A reservation would cost a slow round trip to save a sync.
            return Some(Attempt { target, deadline, phase: Phase::Draining, is_optional });
        }
        core.persistence.reserve_next_term(&core.env, &core.raft, None);
        let voters = core.peers.get_voters() & core.peers.select_nodes(Peer::is_available);
        for node in (voters - core.env.node.into()).iter() {
            core.env.send(node, Message::ReserveTerm { term: core.raft.get_term() + 1 });
        }
        let (start_index, reserved_nodes) =
            (core.raft.get_log().get_last_index(), NodeSet::default());
        let phase = Phase::Reserving { start_index, reserved_nodes };
        Some(Attempt { target, deadline, phase, is_optional })
    }

    /// Returns the best standby that is more ready than this leader, or as ready if a hand-over
    /// was requested or this leader is leaving or has slow links.
    fn find_replacement<'a>(&self, core: &'a Core, transfers: &Transfers) -> Option<&'a Peer> {
        let is_requested = core.env.now < self.request_expiry
            || membership::find_leaving_voter(core, transfers) == Some(core.env.node);
        let own = core.peers.own_readiness;
        core.peers
            .iterate_voting_peers()
            .filter(|peer| peer.is_caught_up() && peer.readiness > Readiness::Stalled)
            .filter(|peer| {
                peer.readiness > own
                    || (peer.readiness == own && (is_requested || self.has_slower_links_than(peer)))
            })
            .min_by_key(|peer| Reverse((peer.readiness, is_prompt(core, peer))))
    }

    /// Returns whether this leader should hand over to `peer` because of its own links. Those
    /// make every peer seem late when they slow down, so past lateness does not count.
    fn has_slower_links_than(&self, peer: &Peer) -> bool {
        self.link_speed == LinkSpeed::Degraded
            && peer.view.link_speed == LinkSpeed::Fast
            && !peer.view.is_late
    }
}

pub fn handle_reserve_term(core: &mut Core, from: NodeId, term: u64) {
    if core.raft.get_leader() == Some(from) && term == core.raft.get_term() + 1 {
        core.persistence.reserve_next_term(&core.env, &core.raft, Some(from));
    }
}

/// Returns whether a stopping replica should stay for a hand-over or its election.
pub fn is_handing_over(core: &Core) -> bool {
    let can_take_over = |peer: &Peer| peer.is_available() && peer.readiness > Readiness::Ineligible;
    let is_needed = core.raft.is_leader()
        || (core.raft.get_leader().is_none()
            && core.election.is_vote_pending(&core.raft, &core.peers));
    is_needed && core.peers.iterate_voting_peers().any(can_take_over)
}

/// Reservations only save time, so a target that keeps up takes over even if they are late. In an
/// idle group only its reservation shows a slow disk, so an optional hand-over needs that.
fn may_start_draining(core: &Core, attempt: Attempt) -> bool {
    let Attempt { target, deadline, phase, is_optional } = attempt;
    let Phase::Reserving { start_index, mut reserved_nodes } = phase else { return false };
    if core.persistence.is_term_reserved(core.raft.get_term() + 1) {
        reserved_nodes = reserved_nodes | core.env.node.into();
    }
    (reserved_nodes.contains(target) && core.peers.is_quorum(reserved_nodes))
        || (core.env.now >= deadline
            && (!is_optional || reserved_nodes.contains(target))
            && core.raft.get_matched_index(target) >= start_index)
}

fn get_phase_deadline(core: &Core, target: &Peer) -> Time {
    let lag = target.standby.lag.unwrap_or_default().max(core.commit_timer.get_latency());
    core.env.now + core.env.options.handover_timeout + lag * 2
}

fn is_prompt(core: &Core, peer: &Peer) -> bool {
    let max_lag = core.env.options.handover_timeout.max(core.commit_timer.get_latency() * 2);
    peer.standby.lag.is_some_and(|lag| lag <= max_lag)
}

/// Returns the preferred leader once it has been stable for long enough.
fn find_returning_leader(core: &Core) -> Option<&Peer> {
    let peer = core
        .peers
        .iterate_voting_peers()
        .find(|peer| peer.node == core.peers.get_preferred_leader())?;
    let backoff = core.election.get_history().return_backoff;
    let delay = if peer.has_failed {
        backoff.get_delay(core.env.options.leader_return_delay)
    } else {
        Duration::ZERO
    };
    let is_stable =
        core.env.now - peer.standby.stable_since? >= delay && peer.is_fast(core.env.now);
    (is_stable && is_prompt(core, peer)).then_some(peer)
}
