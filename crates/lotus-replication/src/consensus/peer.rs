//! What a replica knows about each other node.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use lotus_runtime::Time;
use lotus_transport::{LinkSpeed, NodeSet, REPLICATION_FACTOR};
use lotus_types::NodeId;

use super::environment::Environment;
use crate::configuration::has_quorum;
use crate::message::{Message, VoteRequest};
use crate::options::TICKS_PER_TIMEOUT;
use crate::{Readiness, ReplicaOptions};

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
    /// Returns for how long a peer gets no leadership after its view has stopped being this one.
    /// `leader_return_delay` bounds the hand-overs if the load itself makes leaders slow.
    pub(super) fn get_slow_penalty(&self, options: &ReplicaOptions) -> Duration {
        let timeout = options.election_timeout;
        match self.link_speed {
            LinkSpeed::Degraded => timeout + options.leader_return_delay,
            _ if self.is_late => timeout * 2,
            LinkSpeed::Slow => timeout / 16,
            LinkSpeed::Fast | LinkSpeed::Marginal => Duration::ZERO,
        }
    }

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
    /// Until when the peer's links count as slow.
    pub slow_until: Time,
    /// A vote request that arrived while this replica still had a leader: arrival, term, request.
    pub deferred_request: Option<(Time, u64, VoteRequest)>,
    /// The term of a granted vote that arrived before this replica's own vote was durable.
    pub deferred_vote_term: Option<u64>,
    /// Whether its Recovery awaits a member that does not answer.
    pub is_blocked: bool,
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
    /// How long the last timed acknowledgement took; `None` if it exceeded a tick and several commits.
    pub lag: Option<Duration>,
    /// The ticks since a timed acknowledgement last exceeded that by two election timeouts.
    pub bounded_lag_ticks: u32,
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
            is_blocked: false,
            standby: Standby::default(),
        }
    }

    /// Returns whether the peer can be reached and acknowledges entries promptly.
    pub fn is_caught_up(&self) -> bool {
        self.view.is_reachable() && self.standby.lag.is_some()
    }

    /// Returns whether the peer is caught up, or has a slow disk but does not fall behind.
    pub fn has_bounded_lag(&self) -> bool {
        self.is_caught_up()
            || (self.view.is_reachable() && self.standby.bounded_lag_ticks > 4 * TICKS_PER_TIMEOUT)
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

    pub fn is_fast(&self, now: Time) -> bool {
        !self.view.is_late && self.view.link_speed <= LinkSpeed::Marginal && now >= self.slow_until
    }

    pub fn record_failure(&mut self) {
        self.has_failed |= self.readiness == Readiness::Ready;
        self.standby.stable_since = None;
    }
}

/// The other nodes that this replica exchanges messages with, in order of preference.
pub(super) struct Peers {
    /// The readiness that this replica has announced to its peers.
    pub own_readiness: Readiness,
    local_node: NodeId,
    list: Vec<Peer>,
    /// Whether a peer was added since the driver last asked.
    has_new_peer: bool,
    /// The voters that the group should have, in order of preference. Safety never depends on it.
    target: Vec<NodeId>,
    target_set: NodeSet,
    /// The voters that Raft and the peers' roles reflect.
    voters: NodeSet,
    /// Likewise, the paired voters of a joint configuration.
    paired_voters: NodeSet,
    /// Likewise, the nodes that a leader replicates to.
    replicas: NodeSet,
    /// The former voters whose replicas still run, because they may hold the last copy of an entry.
    retiring_nodes: NodeSet,
    /// Whether this replica is one of those.
    pub is_retiring: bool,
    /// The nodes that an operator is emptying. Safety never depends on them.
    pub draining_nodes: NodeSet,
    /// The zone of each node, by id. Safety never depends on it.
    pub zones: Vec<u16>,
}

impl Deref for Peers {
    type Target = [Peer];

    fn deref(&self) -> &[Peer] {
        &self.list
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut [Peer] {
        &mut self.list
    }
}

impl Peers {
    pub fn new(local_node: NodeId) -> Self {
        Self {
            own_readiness: Readiness::Unavailable,
            local_node,
            list: Vec::new(),
            has_new_peer: false,
            target: Vec::new(),
            target_set: NodeSet::default(),
            voters: NodeSet::default(),
            paired_voters: NodeSet::default(),
            replicas: NodeSet::default(),
            zones: Vec::new(),
            retiring_nodes: NodeSet::default(),
            is_retiring: false,
            draining_nodes: NodeSet::default(),
        }
    }

    pub fn get_target(&self) -> &[NodeId] {
        &self.target
    }

    pub fn get_target_set(&self) -> NodeSet {
        self.target_set
    }

    pub fn get_voters(&self) -> NodeSet {
        self.voters
    }

    pub fn get_paired_voters(&self) -> NodeSet {
        self.paired_voters
    }

    pub fn get_zone(&self, node: NodeId) -> Option<u16> {
        self.zones.get(node.get_index()).copied()
    }

    pub fn has_target_configuration(&self) -> bool {
        self.voters == self.target_set
            && self.replicas == self.target_set
            && self.paired_voters.is_empty()
    }

    pub fn set_target(&mut self, target: &[NodeId]) {
        let target_set: NodeSet = target.iter().copied().collect();
        assert_eq!(target_set.len(), target.len().max(1), "invalid target voters {target:?}");
        (self.target, self.target_set) = (target.to_vec(), target_set);
    }

    pub fn get_retiring_nodes(&self) -> NodeSet {
        self.retiring_nodes
    }

    pub fn set_retiring_nodes(&mut self, nodes: NodeSet) {
        self.is_retiring = nodes.contains(self.local_node);
        self.retiring_nodes = nodes - self.local_node.into();
        self.add_peers(nodes);
    }

    /// Assigns the peers' roles. Returns the previous replicas, unless nothing has changed.
    pub fn set_configuration(
        &mut self,
        voters: NodeSet,
        paired_voters: NodeSet,
        replicas: NodeSet,
    ) -> Option<NodeSet> {
        if (self.voters, self.paired_voters, self.replicas) == (voters, paired_voters, replicas) {
            return None;
        }
        (self.voters, self.paired_voters) = (voters, paired_voters);
        let old_replicas = std::mem::replace(&mut self.replicas, replicas);
        self.add_peers(replicas);
        for peer in &mut self.list {
            peer.role = if voters.contains(peer.node) {
                PeerRole::Voter
            } else if replicas.contains(peer.node) {
                PeerRole::Learner
            } else {
                peer.standby = Standby::default();
                PeerRole::External
            };
        }
        Some(old_replicas)
    }

    /// Counts a tick. Removes and returns the idle external peers that satisfy `may_forget`.
    pub fn discard_idle_peers(&mut self, may_forget: impl Fn(NodeId) -> bool) -> NodeSet {
        let old_nodes = self.get_peer_nodes();
        self.list.retain_mut(|peer| {
            peer.idle_ticks = peer.idle_ticks.saturating_add(1);
            !(peer.role == PeerRole::External
                && peer.idle_ticks > 2 * TICKS_PER_TIMEOUT
                && !self.retiring_nodes.contains(peer.node)
                && may_forget(peer.node))
        });
        old_nodes - self.get_peer_nodes()
    }

    pub fn has_peer(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some()
    }

    pub fn find_peer(&self, node: NodeId) -> Option<&Peer> {
        self.iter().find(|peer| peer.node == node)
    }

    pub fn get_peer_mut(&mut self, node: NodeId) -> &mut Peer {
        let peer = self.iter_mut().find(|peer| peer.node == node);
        peer.unwrap_or_else(|| panic!("node {node} is not a peer"))
    }

    /// Returns whether a peer was added since the last call. Its view has yet to be reported.
    pub fn take_new_peer_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_new_peer)
    }

    /// Returns the nodes whose changed views the driver must report before each input and each flush.
    pub fn get_peer_nodes(&self) -> NodeSet {
        self.iter().map(|peer| peer.node).collect()
    }

    pub fn iterate_voting_peers(&self) -> impl Iterator<Item = &Peer> {
        self.iter().filter(|peer| peer.role == PeerRole::Voter)
    }

    /// Returns this node and the peers that satisfy `predicate`.
    pub fn select_nodes(&self, predicate: impl Fn(&Peer) -> bool) -> NodeSet {
        let peers = self.iter().filter(|peer| predicate(peer));
        peers.map(|peer| peer.node).chain([self.local_node]).collect()
    }

    /// Returns whether this node and the peers that satisfy `predicate` include a quorum.
    pub fn has_quorum_with(&self, predicate: impl Fn(&Peer) -> bool) -> bool {
        self.is_quorum(self.select_nodes(predicate))
    }

    pub fn is_quorum(&self, nodes: NodeSet) -> bool {
        has_quorum(nodes, self.voters, self.paired_voters)
    }

    pub fn add_peers(&mut self, nodes: NodeSet) {
        let new_nodes = nodes - self.get_peer_nodes() - self.local_node.into();
        self.has_new_peer |= !new_nodes.is_empty();
        self.list.extend(new_nodes.iter().map(Peer::new));
        self.sort_peers();
    }

    pub fn sort_peers(&mut self) {
        let mut peers = std::mem::take(&mut self.list);
        peers.sort_by_key(|peer| self.get_preference(peer.node));
        self.list = peers;
    }

    /// Returns the peer after `node` in order of preference, wrapping around.
    pub fn get_next_peer(&self, node: NodeId) -> NodeId {
        let mut later_peers = self.iter().skip_while(|peer| peer.node != node).skip(1);
        later_peers.next().unwrap_or(&self[0]).node
    }

    pub fn can_reach_quorum(&self) -> bool {
        self.has_quorum_with(|peer| peer.view.is_reachable())
    }

    pub fn has_available_quorum(&self) -> bool {
        self.has_quorum_with(Peer::is_available)
    }

    pub fn get_preferred_leader(&self) -> NodeId {
        self.target[0]
    }

    /// Returns a key that orders the target voters by preference, and before all other nodes.
    pub fn get_preference(&self, node: NodeId) -> usize {
        let target = &self.target;
        target.iter().position(|&voter| voter == node).unwrap_or(target.len() + node.get_index())
    }

    pub fn sort_by_preference(&self, nodes: NodeSet) -> Vec<NodeId> {
        let mut nodes: Vec<_> = nodes.iter().collect();
        nodes.sort_by_key(|&node| self.get_preference(node));
        nodes
    }

    pub fn list_voters(&self) -> Vec<NodeId> {
        self.sort_by_preference(self.voters)
    }

    pub fn is_voter(&self) -> bool {
        self.voters.contains(self.local_node)
    }

    /// Returns whether this target voter is absent from `voters`, which are too few to survive a failure.
    /// Unlike a replica that healing or growth adds, it then stands in for a lost copy.
    pub fn is_own_vote_missing(&self, voters: NodeSet) -> bool {
        (self.target_set - voters).contains(self.local_node)
            && voters.len() < self.target_set.len().min(REPLICATION_FACTOR)
    }

    pub fn broadcast(&self, env: &mut Environment, message: &Message) {
        self.iter().for_each(|peer| env.send(peer.node, message.clone()));
    }
}
