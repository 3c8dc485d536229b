//! What the local node believes: which peers have failed and who leads each group.

use super::detector::PauseDetector;
use super::diagnosis::Diagnosis;
use super::probes::find_monitored_peers;
use super::speed::DeadlineWarning;
use crate::handshake::HandshakeError;
use crate::transport::Peer;
use crate::wire::Claims;
use crate::{CONTROL_GROUP, DetectorOptions, GroupId, NodeId, NodeSet, Peers};
use lotus_runtime::{Time, Waker};
use std::time::Duration;

/// The node-wide part of the membership state.
pub(crate) struct View {
    /// The unsuspected nodes with a direct link.
    pub direct_peers: NodeSet,
    /// Why the listener last refused a connection.
    pub last_refusal: Option<HandshakeError>,
    /// The nodes whose links are never idle.
    pub(super) monitored_peers: NodeSet,
    pub(super) late_peers: NodeSet,
    pub(super) diagnosis: Diagnosis,
    pub lateness_backoff: super::LatenessBackoff,
    pub(super) deadline_warning: Option<DeadlineWarning>,
    pub(super) pause: PauseDetector,
    pub(super) suspicion_count: u64,
    pub(super) start_time: Time,
    /// A lower bound on the true wall time minus the monotonic time.
    pub(super) min_wall_offset: i128,
    /// Indexed by group id.
    leaders: Vec<Option<(NodeId, u64)>>,
    is_isolated: bool,
    /// See [`Peers::get_minority_start_time`].
    minority_start_time: Option<Time>,
    /// Whether the node has been outside a minority since its start.
    has_reached_majority: bool,
    /// See [`Peers::find_absence_end_time`].
    pub(super) absence_end_time: Time,
    is_stopping: bool,
    /// See [`Peers::set_absent_nodes`].
    pub(super) absent_nodes: NodeSet,
    suspicion_subscribers: Vec<Waker>,
    leader_subscribers: Vec<Waker>,
}

impl View {
    pub fn new(options: &DetectorOptions, now: Time) -> Self {
        Self {
            direct_peers: NodeSet::default(),
            last_refusal: None,
            monitored_peers: NodeSet::default(),
            late_peers: NodeSet::default(),
            diagnosis: Diagnosis::Healthy,
            lateness_backoff: Default::default(),
            deadline_warning: None,
            pause: PauseDetector::new(options, now),
            suspicion_count: 0,
            start_time: now,
            min_wall_offset: 0,
            leaders: Vec::new(),
            is_isolated: false,
            minority_start_time: None,
            has_reached_majority: false,
            absence_end_time: now,
            is_stopping: false,
            absent_nodes: NodeSet::default(),
            suspicion_subscribers: Vec::new(),
            leader_subscribers: Vec::new(),
        }
    }
}

/// The part of a [`View`] that a mirror cannot derive.
#[derive(Clone, Copy)]
pub(crate) struct NodeView {
    late_peers: NodeSet,
    diagnosis: Diagnosis,
    absent_nodes: NodeSet,
    last_pause: Option<(Time, Time)>,
    start_time: Time,
    min_wall_offset: i128,
    absence_end_time: Time,
    is_stopping: bool,
}

impl Peers {
    pub(crate) fn capture_node_view(&self) -> NodeView {
        let view = self.state.view.borrow();
        let View {
            late_peers,
            diagnosis,
            absent_nodes,
            start_time,
            min_wall_offset,
            absence_end_time,
            is_stopping,
            ..
        } = *view;
        let last_pause = view.pause.last_pause;
        NodeView {
            late_peers,
            diagnosis,
            absent_nodes,
            last_pause,
            start_time,
            min_wall_offset,
            absence_end_time,
            is_stopping,
        }
    }

    /// Merges the source's view with the mirror's own pauses. Returns whether the node has begun to stop.
    pub(crate) fn adopt_node_view(&self, source: &NodeView) -> bool {
        let view = &mut *self.state.view.borrow_mut();
        (view.late_peers, view.absent_nodes) = (source.late_peers, source.absent_nodes);
        (view.start_time, view.diagnosis) = (source.start_time, source.diagnosis);
        view.min_wall_offset = view.min_wall_offset.max(source.min_wall_offset);
        view.absence_end_time = view.absence_end_time.max(source.absence_end_time);
        let pauses = view.pause.last_pause.into_iter().chain(source.last_pause);
        view.pause.last_pause = pauses.max_by_key(|&(_, end_time)| end_time);
        source.is_stopping && !std::mem::replace(&mut view.is_stopping, true)
    }
}

fn find_claim(claims: &Claims, group: GroupId) -> Result<usize, usize> {
    claims.binary_search_by_key(&group.0, |&(group, _)| group)
}

impl Peers {
    /// Returns whether `node` seems to have failed or to be cut off, in either direction. A peer is
    /// suspected until its first link. The local node never is.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.get_suspicion_time(node).is_some()
    }

    /// Returns since when `node` is suspected, if it is.
    pub fn get_suspicion_time(&self, node: NodeId) -> Option<Time> {
        self.get_peer(node).borrow().suspected_since
    }

    /// Returns since when this node may be on the minority side of a cut: it reaches neither a majority of
    /// the matching nodes and zones nor a quorum of half of the groups. That includes the time before the first links.
    pub fn get_minority_start_time(&self) -> Option<Time> {
        self.state.view.borrow().minority_start_time
    }

    /// Returns whether this node is in a [minority](Self::get_minority_start_time) that must not serve
    /// members. One with a quorum of the control group can miss no record, and may serve its groups,
    /// unless the node has been in it since its start, and so may have an outdated placement.
    pub fn is_isolated(&self) -> bool {
        self.state.view.borrow().is_isolated
    }

    /// The shortest pause that counts as an absence. An operator's command waits longer for each node.
    pub const MIN_ABSENCE: std::time::Duration = std::time::Duration::from_millis(200);

    /// Returns when the node's last isolation or long pause has ended, or `None` during one.
    pub fn find_absence_end_time(&self) -> Option<Time> {
        let view = self.state.view.borrow();
        let is_paused = view.pause.measure_pause(self.get_time()) >= Some(Self::MIN_ABSENCE);
        (!view.is_isolated && !is_paused).then_some(view.absence_end_time)
    }

    /// Returns whether clients should leave, because this node is isolated, slow, draining or stopping.
    pub fn should_move_clients(&self) -> bool {
        let state = self.get_placement().get_node_state(self.get_local_node());
        self.is_isolated()
            || self.has_faster_gateway()
            || state != crate::NodeState::Active
            || self.state.view.borrow().is_stopping
    }

    /// Makes [`should_move_clients`](Self::should_move_clients) true for good, and wakes the
    /// subscribers of [`subscribe_suspicion`](Self::subscribe_suspicion).
    pub fn prepare_to_stop(&self) {
        if !std::mem::replace(&mut self.state.view.borrow_mut().is_stopping, true) {
            self.update_mirrors(self.get_local_node());
            self.wake_suspicion_subscribers();
        }
    }

    /// Fires `waker` whenever the placement, [`is_suspected`](Self::is_suspected) or
    /// [`is_isolated`](Self::is_isolated) changes. A subscription is permanent.
    pub fn subscribe_suspicion(&self, waker: Waker) {
        self.state.view.borrow_mut().suspicion_subscribers.push(waker);
    }

    /// Returns the unsuspected node that claims `group` with the highest term, and that term.
    pub fn get_leader(&self, group: GroupId) -> Option<(NodeId, u64)> {
        if group == CONTROL_GROUP {
            let nodes = self.get_placement().iterate_nodes();
            let claims = nodes.filter_map(|node| Some((node, self.get_claimed_term(node, group)?)));
            return claims.max_by_key(|&(_, term)| term);
        }
        self.state.view.borrow().leaders[usize::from(group.0)]
    }

    /// Returns the term in which `node` claims to lead `group`, unless `node` is suspected.
    pub fn get_claimed_term(&self, node: NodeId, group: GroupId) -> Option<u64> {
        let peer = self.get_peer(node).borrow();
        let index = find_claim(&peer.claims, group).ok()?;
        peer.suspected_since.is_none().then(|| peer.claims[index].1)
    }

    /// Fires `waker` whenever [`get_leader`](Self::get_leader) or
    /// [`get_claimed_term`](Self::get_claimed_term) may have changed. A subscription is permanent.
    pub fn subscribe_leaders(&self, waker: Waker) {
        self.state.view.borrow_mut().leader_subscribers.push(waker);
    }

    /// Claims that the local node leads `group` in `term`, or withdraws the claim. Every peer learns
    /// of a change before any frame that is sent afterwards, except those of the bulk service.
    pub fn set_leadership(&self, group: GroupId, term: Option<u64>) {
        let local_node = self.get_local_node();
        let is_new = match &self.state.mirror {
            Some(mirror) => mirror.record_claim(group, term),
            None => self.get_claimed_term(local_node, group) != term,
        };
        if !is_new {
            return;
        }
        self.get_peer(local_node).borrow_mut().set_claim(group, term);
        self.refresh_view();
        self.iterate_remote_nodes().for_each(|node| self.send_heartbeat(node));
    }

    /// Returns how long `node` may be silent before it is suspected.
    pub fn get_failure_timeout(&self, node: NodeId) -> Duration {
        let options = &self.state.detector;
        let timeout = match &self.state.mirror {
            Some(mirror) => mirror.read_link(node, |link| link.failure_timeout),
            None => self.read_link(node, |link| link.round_trip.get_timeout(options)),
        };
        timeout.unwrap_or(options.failure_timeout)
    }

    /// Returns whether the link to `node` is missing, or a frame or a probe's answer has timed out.
    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        let (now, timeout) = (self.get_time(), self.get_failure_timeout(node));
        let mut peer = self.get_peer(node).borrow_mut();
        let Some(link) = &mut peer.link else { return true };
        let (last_input, options) = (link.observe_last_input(now), &self.state.detector);
        now >= link.activity.get_silence_start(last_input, options.heartbeat_interval) + timeout
            || (link.activity.get_unanswered_probe_time(last_input))
                .is_some_and(|time| now >= time + link.round_trip.get_probe_timeout(options))
    }

    /// Returns whether the local node has run for `node`'s timeout since it was last paused.
    pub(super) fn has_listened_to(&self, node: NodeId) -> bool {
        let pause = self.state.view.borrow().pause;
        pause.has_listened_for(self.get_failure_timeout(node), self.get_time())
    }

    /// Must precede `update_suspicion` at each tick. An idle link does not count, because a host
    /// that pauses both of its ends also postpones its rare heartbeats.
    pub(super) fn count_silent_tick(&self, node: NodeId) {
        let is_monitored = self.state.view.borrow().monitored_peers.contains(node);
        let is_silent = is_monitored && self.is_silent(node);
        let (now, mut peer) = (self.get_time(), self.get_peer(node).borrow_mut());
        let link = peer.link.as_mut().filter(|_| is_silent);
        let last_input = link.map(|link| link.observe_last_input(now));
        peer.silent_ticks.record_tick(is_silent, last_input);
    }

    /// Returns whether no pause of the local node explains why `node` is unreachable.
    fn is_silence_confirmed(&self, node: NodeId) -> bool {
        let silent_ticks = self.get_peer(node).borrow().silent_ticks;
        self.has_listened_to(node)
            || silent_ticks
                .has_exceeded_timeout(self.get_failure_timeout(node), &self.state.detector)
    }

    /// Starts or ends the suspicion of the remote `node`, according to the state of its link.
    pub(crate) fn update_suspicion(&self, node: NodeId) {
        let is_unreachable = self.is_silent(node)
            || self.read_link(node, |link| link.is_local_node_silent) == Some(true);
        if is_unreachable == self.is_suspected(node)
            || is_unreachable && !self.is_silence_confirmed(node)
        {
            return;
        }
        self.get_peer(node).borrow_mut().suspected_since = is_unreachable.then(|| self.get_time());
        if is_unreachable {
            tracing::warn!(peer = node.0, "node is suspected");
            let summary = format_args!("Node {} is suspected", node.0);
            self.state.system.record_event("suspicion", summary, self.describe_suspicion(node));
            self.state.view.borrow_mut().suspicion_count += 1;
        } else {
            tracing::info!(peer = node.0, "node is reachable");
            self.state.system.record_event(
                "contact",
                format_args!("Node {} is reachable", node.0),
                "",
            );
        }
        self.refresh_view();
        self.wake_link_process(node);
        self.wake_suspicion_subscribers();
    }

    /// Explains why `node`, which must be suspected, is so.
    pub fn describe_suspicion(&self, node: NodeId) -> String {
        if let Some(mirror) = &self.state.mirror {
            return mirror.describe_suspicion(node);
        }
        match self.read_link(node, |link| link.is_local_node_silent) {
            Some(true) => "it reports that it cannot hear this node".to_owned(),
            Some(false) => format!("silent for {:.0?}", self.get_failure_timeout(node)),
            None => (self.get_peer(node).borrow().last_error.as_ref())
                .map_or_else(|| "not connected".to_owned(), ToString::to_string),
        }
    }

    /// Returns how long `node` had been failing when it became suspected or late.
    pub fn estimate_detection_delay(&self, node: NodeId) -> std::time::Duration {
        if !self.is_suspected(node) {
            return self.state.detector.get_leader_timeout();
        }
        // A closed connection is noticed at once.
        self.get_link(node).map(|_| self.get_failure_timeout(node)).unwrap_or_default()
    }

    /// Returns the last time at which the link to the remote `node` is known to have worked.
    pub fn estimate_last_contact(&self, node: NodeId) -> lotus_runtime::Time {
        if let Some(time) = self.get_peer(node).borrow().suspected_since {
            return time - self.estimate_detection_delay(node);
        } else if let Some(mirror) = &self.state.mirror {
            return mirror.read_link(node, |link| link.last_contact).unwrap_or(self.get_time());
        }
        let (now, mut peer) = (self.get_time(), self.get_peer(node).borrow_mut());
        peer.link.as_mut().map_or(now, |link| link.observe_last_input(now))
    }

    /// Returns when `node` becomes overdue unless it is heard from.
    pub fn estimate_overdue_time(&self, node: NodeId) -> Time {
        if node == self.get_local_node() {
            return Time::MAX;
        } else if let Some(mirror) = &self.state.mirror {
            return mirror.read_link(node, |link| link.overdue_time).unwrap_or_default();
        }
        self.find_overdue_time(node).unwrap_or_default()
    }

    pub(crate) fn wake_suspicion_subscribers(&self) {
        self.state.view.borrow().suspicion_subscribers.iter().for_each(Waker::wake);
    }

    /// Recomputes what derives from the claims, suspicions and routes.
    pub(crate) fn refresh_view(&self) {
        let placement = self.get_placement();
        let is_in_minority = self.is_outside_majority();
        let can_serve = self.reaches_quorum(CONTROL_GROUP)
            && placement.iterate_groups().any(|group| self.reaches_quorum(group));
        let mut view = self.state.view.borrow_mut();
        view.has_reached_majority |= !is_in_minority;
        view.minority_start_time =
            is_in_minority.then(|| view.minority_start_time.unwrap_or_else(|| self.get_time()));
        let is_isolated = is_in_minority && !(can_serve && view.has_reached_majority);
        if std::mem::replace(&mut view.is_isolated, is_isolated) {
            view.absence_end_time = self.get_time();
        }
        view.monitored_peers = find_monitored_peers(&placement, self.get_local_node());
        view.direct_peers = (self.iterate_remote_nodes())
            .filter(|&node| has_working_direct_link(&self.get_peer(node).borrow()))
            .collect();
        view.leaders.clear();
        view.leaders.resize(placement.get_group_count(), None);
        for node in placement.iterate_nodes().filter(|&node| !self.is_suspected(node)) {
            for &(group, term) in &self.get_peer(node).borrow().claims {
                if let Some(leader) = view.leaders.get_mut(usize::from(group))
                    && leader.is_none_or(|(_, best_term)| term > best_term)
                {
                    *leader = Some((node, term));
                }
            }
        }
        drop(view);
        self.wake_leader_subscribers();
    }

    pub(super) fn wake_leader_subscribers(&self) {
        self.record_view_change();
        self.state.view.borrow().leader_subscribers.iter().for_each(Waker::wake);
    }

    fn reaches_quorum(&self, group: GroupId) -> bool {
        let placement = self.get_placement();
        is_majority(placement.get_voters(group).iter().map(|&node| !self.is_suspected(node)))
    }

    /// The second condition matters when zones are uneven: a zone that holds half of the nodes can
    /// fail while every group keeps its quorum.
    fn is_outside_majority(&self) -> bool {
        let placement = self.get_placement();
        let is_reachable = |node: NodeId| !self.is_suspected(node);
        let matching_nodes = placement
            .iterate_nodes()
            .filter(|&node| placement.get_node(node).is_matching && placement.is_member(node));
        let nodes = Vec::from_iter(matching_nodes);
        let mut zones = std::collections::BTreeMap::<u16, bool>::new();
        for &node in &nodes {
            *zones.entry(placement.get_node(node).zone).or_default() |= is_reachable(node);
        }
        let has_majority =
            is_majority(nodes.into_iter().map(is_reachable)) && is_majority(zones.into_values());
        // With half of the groups, no other side of a cut could serve a client better.
        !has_majority
            && is_majority(placement.iterate_groups().map(|group| !self.reaches_quorum(group)))
    }

    /// Returns the nodes that have working direct links to both the local node and `target`.
    pub(crate) fn find_relays(&self, target: NodeId) -> Vec<NodeId> {
        let can_relay =
            |peer: &Peer| has_working_direct_link(peer) && peer.direct_peers.contains(target);
        self.iterate_remote_nodes()
            .filter(|&node| can_relay(&self.get_peer(node).borrow()))
            .collect()
    }
}

fn has_working_direct_link(peer: &Peer) -> bool {
    peer.suspected_since.is_none()
        && peer.link.as_ref().is_some_and(|link| link.request.relay.is_none())
}

fn is_majority(votes: impl Iterator<Item = bool>) -> bool {
    votes.map(|vote| if vote { 1 } else { -1 }).sum::<i32>() > 0
}
