//! What a replica knows about each other node, and how it reacts when that changes.

use std::time::Duration;

use lotus_journal::DiskLevel;
use lotus_runtime::Time;

use super::{Consensus, Effect};
use crate::Readiness;
use crate::message::{Message, VoteRequest};
use crate::options::TICKS_PER_TIMEOUT;
use crate::planted_bug::is_planted;
use lotus_transport::{LinkSpeed, NodeSet};
use lotus_types::NodeId;

/// The transport's and the failure detector's view of a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PeerView {
    /// Identifies the connection between two process incarnations; `None` while there is none.
    pub link: Option<u64>,
    pub is_suspected: bool,
    /// Whether the peer has stalled, though not for long enough to be suspected.
    pub is_late: bool,
    pub link_speed: LinkSpeed,
    /// The term in which the peer's heartbeats claim to lead this group.
    pub claimed_term: Option<u64>,
    /// Whether the link has so much unsent data that entries must wait.
    pub is_congested: bool,
}

impl PeerView {
    pub(super) fn is_reachable(&self) -> bool {
        self.link.is_some() && !self.is_suspected
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerRole {
    Voter,
    /// Joining or leaving. A leader sends it committed entries only.
    Learner,
    /// Neither in this replica's configuration nor in its target. One of the two is out of date.
    External,
}

pub(super) struct Peer {
    pub node: NodeId,
    pub role: PeerRole,
    /// The ticks since the peer's last message.
    pub idle_ticks: u32,
    pub view: PeerView,
    pub readiness: Readiness,
    /// Whether the peer stopped being ready, reachable or leader after it had been ready.
    pub has_failed: bool,
    /// Until when the peer's links count as [slow](super::slow_links).
    pub slow_until: Time,
    /// A vote request that arrived while this replica still had a leader: arrival, term, request.
    pub deferred_request: Option<(Time, u64, VoteRequest)>,
    /// The term of a granted vote that arrived before this replica's own vote was durable.
    pub deferred_vote_term: Option<u64>,
    pub standby: Standby,
}

/// The leader's measurements of a peer, reset with the peer's Raft progress.
#[derive(Default)]
pub(super) struct Standby {
    pub silent_ticks: u32,
    /// When the evidence expires that the peer follows this leader.
    pub follows_until: Time,
    /// The highest commit index that the peer has been sent.
    pub sent_commit: u64,
    /// An index whose acknowledgement is being timed, and when the timing started.
    pub lag_marker: Option<(u64, Time)>,
    /// How long the last timed acknowledgement took; `None` if it exceeded a tick.
    pub lag: Option<Duration>,
    /// Since when the peer has been caught up, reachable and ready.
    pub stable_since: Option<Time>,
}

impl Peer {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            role: PeerRole::External,
            idle_ticks: 0,
            view: PeerView::default(),
            readiness: Readiness::Unavailable,
            has_failed: false,
            slow_until: Time::ZERO,
            deferred_request: None,
            deferred_vote_term: None,
            standby: Standby::default(),
        }
    }

    /// Returns whether the peer can be reached and acknowledges entries promptly.
    pub fn is_caught_up(&self) -> bool {
        self.view.is_reachable() && self.standby.lag.is_some()
    }

    /// Returns whether the peer can be reached, and is neither recovering nor catching up.
    pub fn is_available(&self) -> bool {
        self.view.is_reachable() && self.readiness != Readiness::Unavailable
    }

    /// Returns whether the peer can be reached, reads its disk, and has reported no gap.
    pub fn is_healthy_source(&self) -> bool {
        self.view.is_reachable()
            && self.readiness > Readiness::Stalled
            && self.readiness != Readiness::Backfilling
    }

    pub fn record_failure(&mut self) {
        self.has_failed |= self.readiness == Readiness::Ready;
        self.standby.stable_since = None;
    }
}

impl Consensus {
    pub fn has_peer(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some()
    }

    pub(super) fn find_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.node == node)
    }

    pub(super) fn get_peer_mut(&mut self, node: NodeId) -> &mut Peer {
        let peer = self.peers.iter_mut().find(|peer| peer.node == node);
        peer.unwrap_or_else(|| panic!("node {node} is not a peer"))
    }

    /// Returns whether a peer was added since the last call. Its view has yet to be reported.
    pub fn take_new_peer_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_new_peer)
    }

    /// Returns the nodes whose changed views the driver must report before each input and each flush.
    pub fn get_peer_nodes(&self) -> NodeSet {
        self.peers.iter().map(|peer| peer.node).collect()
    }

    pub(super) fn iterate_voting_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.role == PeerRole::Voter)
    }

    /// Returns the peers that this replica replicates to: none unless it leads.
    pub(super) fn iterate_standbys(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| self.is_leader() && peer.role != PeerRole::External)
    }

    pub(super) fn is_standby(&self, node: NodeId) -> bool {
        self.iterate_standbys().any(|peer| peer.node == node)
    }

    /// Returns this node and the peers that satisfy `predicate`.
    pub(super) fn select_nodes(&self, predicate: impl Fn(&Peer) -> bool) -> NodeSet {
        let peers = self.peers.iter().filter(|peer| predicate(peer));
        peers.map(|peer| peer.node).chain([self.node]).collect()
    }

    /// Returns whether this node and the peers that satisfy `predicate` include a quorum.
    pub(super) fn has_quorum_with(&self, predicate: impl Fn(&Peer) -> bool) -> bool {
        self.select_nodes(predicate).is_quorum_of(self.membership.voters)
    }

    pub(super) fn add_peers(&mut self, nodes: NodeSet) {
        let new_nodes = nodes - self.get_peer_nodes() - self.node.into();
        self.has_new_peer |= !new_nodes.is_empty();
        self.peers.extend(new_nodes.iter().map(Peer::new));
        self.sort_peers();
    }

    pub(super) fn sort_peers(&mut self) {
        let mut peers = std::mem::take(&mut self.peers);
        peers.sort_by_key(|peer| self.get_preference(peer.node));
        self.peers = peers;
    }

    /// Forgets the external peers that have been silent for two election timeouts.
    pub(super) fn tick_peers(&mut self) {
        let may_forget = self.recovery.is_none() && self.transfer.is_none();
        let leader = self.get_leader();
        self.peers.retain_mut(|peer| {
            peer.idle_ticks = peer.idle_ticks.saturating_add(1);
            let is_forgotten = may_forget
                && peer.role == PeerRole::External
                && peer.idle_ticks > 2 * TICKS_PER_TIMEOUT
                && Some(peer.node) != leader;
            if is_forgotten {
                // Nothing would discard them if the link changed.
                self.persistence.discard_messages(peer.node);
            }
            !is_forgotten
        });
    }

    /// Returns the peer after `node` in order of preference, wrapping around.
    pub(super) fn get_next_peer(&self, node: NodeId) -> NodeId {
        let mut later_peers = self.peers.iter().skip_while(|peer| peer.node != node).skip(1);
        later_peers.next().unwrap_or(&self.peers[0]).node
    }

    pub(super) fn can_reach_quorum(&self) -> bool {
        self.has_quorum_with(|peer| peer.view.is_reachable())
    }

    pub(super) fn has_available_quorum(&self) -> bool {
        self.has_quorum_with(Peer::is_available)
    }

    /// Reports the current view of any other `node`. A new link must be reported before any
    /// message that arrives on it and before any effect is sent on it.
    pub fn update_peer(&mut self, now: Time, node: NodeId, view: PeerView) {
        self.now = now;
        if self.find_peer(node).is_none() {
            self.add_peers(node.into());
        }
        let peer = self.get_peer_mut(node);
        let old = std::mem::replace(&mut peer.view, view);
        let is_link_changed = old.link != view.link;
        let has_failed = old.is_reachable() && (is_link_changed || view.is_suspected);
        if has_failed {
            peer.record_failure();
        }
        let slow_until = now + self.get_slow_penalty(old);
        let peer = self.get_peer_mut(node);
        peer.slow_until = peer.slow_until.max(slow_until);
        if has_failed && self.get_leader().is_some_and(|leader| leader != node) {
            self.record_former_leader_failure(node);
        }
        if is_link_changed {
            self.handle_link_change(node);
        }
        let term = Some(self.raft.term);
        let is_claim_withdrawn = old.claimed_term == term && view.claimed_term != term;
        if self.get_leader() == Some(node)
            && (has_failed
                || is_link_changed
                || is_claim_withdrawn
                || (view.is_late && !old.is_late))
        {
            self.abandon_leader();
        } else if is_link_changed
            || (old.is_suspected, old.is_late) != (view.is_suspected, view.is_late)
        {
            self.reconsider_election();
        }
    }

    /// Recovery clause 1: the peer may be a new incarnation that has forgotten everything.
    fn handle_link_change(&mut self, node: NodeId) {
        if !is_planted!(self, KeepQueuedMessages) {
            self.effects.retain(|effect| !matches!(effect, Effect::Send { to, .. } if *to == node));
            self.persistence.discard_messages(node);
        }
        let peer = self.get_peer_mut(node);
        peer.readiness = Readiness::Unavailable;
        (peer.deferred_request, peer.deferred_vote_term) = (None, None);
        self.forget_recovery_peer(node);
        self.send(node, if self.is_leader() { Message::ReadinessRequest } else { Message::Resync });
        self.synchronize_peer(node);
    }

    pub(super) fn handle_resync(&mut self, from: NodeId) {
        if self.get_leader() == Some(from) {
            self.abandon_leader();
        }
        self.synchronize_peer(from);
    }

    /// Sends everything that `node` needs if it has received nothing so far.
    fn synchronize_peer(&mut self, node: NodeId) {
        self.report_forced_index(node);
        self.send(node, Message::Readiness(self.announced_readiness));
        self.repeat_probe(node);
        if self.is_standby(node) {
            self.reset_progress(node);
        }
    }

    pub(super) fn handle_readiness(&mut self, from: NodeId, readiness: Readiness) {
        let peer = self.get_peer_mut(from);
        if readiness != peer.readiness {
            peer.record_failure();
            let was_stalled =
                std::mem::replace(&mut peer.readiness, readiness) == Readiness::Stalled;
            if was_stalled && self.is_standby(from) {
                // It has dropped appends, which Raft repeats only after a heartbeat's response.
                self.send_heartbeat(from, true);
            }
            self.reconsider_election();
        }
    }

    fn get_readiness(&self) -> Readiness {
        // A replica that is about to be stopped must not join on a leader's stale target.
        let has_left = !(self.membership.voters | self.membership.target_set).contains(self.node);
        // A leader passed the floor when it was elected, even if a later round has raised it.
        if !self.is_leader() && (has_left || !self.has_reached_floor() || self.is_catching_up()) {
            Readiness::Unavailable
        } else if self.is_disk_stalled() {
            Readiness::Stalled
        } else if !self.is_eligible || self.is_stopping {
            Readiness::Ineligible
        } else if self.persistence.disk_level >= DiskLevel::Critical {
            Readiness::LowOnSpace
        } else if !self.backfill.is_complete() {
            Readiness::Backfilling
        } else {
            Readiness::Ready
        }
    }

    pub(super) fn announce_readiness(&mut self) {
        let readiness = self.get_readiness();
        if readiness != self.announced_readiness {
            self.announced_readiness = readiness;
            self.broadcast(&Message::Readiness(readiness));
            self.reconsider_election();
        }
    }
}
