//! The handle through which processes reach other nodes, and the state behind it.
//!
//! The state lives outside the transport's processes, so that sending is a plain append to a socket
//! buffer and a restart keeps the registrations. No part of it is borrowed while a handler runs.

use super::directory::Directory;
use super::handshake::Authenticator;
use super::link::{CONGESTION_BYTES, Link, LinkError};
use super::loopback::Loopback;
use super::recoveries::Recoveries;
use super::wire::{self, Claims, FrameKind, GroupIds};
use crate::membership::{LinkSpeed, RemoteClock, SilentTicks, View};
use crate::mirror::{Mirror, MirrorSource, Request};
use crate::{ClusterOptions, DetectorOptions, GroupId, MAX_NODE_COUNT, NodeId, NodeSet};
use lotus_runtime::{Supervisor, System, Time, Waker};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// The kinds of traffic between nodes. Each has its own handler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Consensus messages.
    Replication,
    /// Catch-up data. It has its own connection and is read in the background class, so it delays
    /// no other service and is not ordered with any.
    Bulk,
    /// The application's messages.
    Application,
    /// The control state and the requests to change it.
    Control,
}

const SERVICE_COUNT: usize = Service::Control as usize + 1;

/// Identifies a link within the local incarnation. A newer link has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u64);

/// The frame was not sent, because there is no link or it has just ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the link to the node is down")]
pub struct LinkDown;

/// Receives the frames of one [`Service`].
///
/// The methods run inside a transport process, never inside a call to [`Peers`], and may call any
/// method of `Peers`. A panic exits that process, which resets the link.
pub trait PeerHandler {
    /// Handles a frame of the current link to `from`.
    fn handle_frame(&self, from: NodeId, frame: &[u8]);

    /// Reports that [`Peers::get_link`] has changed for `node`: frames sent earlier may be lost.
    /// A link that replaces another causes one call.
    fn handle_link_change(&self, node: NodeId);
}

/// What the local node knows about another node.
pub(crate) struct Peer {
    pub link: Option<Link>,
    /// The clock of the incarnation at the other end of the latest link.
    pub clock: RemoteClock,
    pub suspected_since: Option<Time>,
    pub silent_ticks: SilentTicks,
    /// From the latest heartbeat.
    pub claims: Claims,
    /// From the latest heartbeat.
    pub published_groups: GroupIds,
    /// From the latest heartbeat.
    pub direct_peers: NodeSet,
    /// From the latest heartbeat.
    pub link_speed: LinkSpeed,
    /// From the latest heartbeat.
    pub is_gateway: bool,
    /// The number of links that were established.
    pub link_count: u64,
    /// Why the latest link or connection attempt failed.
    pub last_error: Option<LinkError>,
    /// Until when the dialer's latest measurement shows that a direct link could carry orders.
    pub direct_path_expiry: Time,
}

impl Peer {
    pub fn set_claim(&mut self, group: GroupId, term: Option<u64>) {
        self.claims.retain(|claim| claim.0 != group.0);
        self.claims.extend(term.map(|term| (group.0, term)));
        self.claims.sort_unstable();
    }
}

/// The wakers of the transport's processes.
pub(crate) struct Wakers {
    pub loopback: Waker,
    pub bulk: Waker,
    pub relay: Waker,
    pub source: Waker,
}

pub(crate) struct State {
    pub system: System,
    pub local_node: NodeId,
    pub(super) directory: RefCell<Directory>,
    pub detector: DetectorOptions,
    pub wakers: Wakers,
    pub authenticator: RefCell<Authenticator>,
    pub(super) recoveries: RefCell<Recoveries>,
    pub view: RefCell<View>,
    pub loopback: Loopback,
    /// `Some` on a shard without sockets, whose `peers` have no links.
    pub mirror: Option<Mirror>,
    pub source: MirrorSource,
    /// Indexed by node id. The local node's entry has no link and is never suspected.
    peers: Vec<RefCell<Peer>>,
    /// For each node, the link that the handlers know.
    announced_links: Vec<Cell<Option<LinkId>>>,
    handlers: RefCell<[Option<Rc<dyn PeerHandler>>; SERVICE_COUNT]>,
    last_serial: Cell<u64>,
    view_version: Cell<u64>,
}

/// A cheap handle to the links, failure detector and leadership claims of the local node.
/// It stays valid across restarts of the cluster's processes.
#[derive(Clone)]
pub struct Peers {
    pub(crate) state: Rc<State>,
}

impl Peers {
    pub(crate) fn new(
        supervisor: &Supervisor,
        options: ClusterOptions,
        wakers: Wakers,
        mirror: Option<Mirror>,
    ) -> Self {
        let ClusterOptions {
            node,
            cluster_id,
            secret,
            other_secrets,
            random_seed,
            addresses,
            placement,
            detector,
        } = options;
        let system = supervisor.get_system();
        let (now, digest) = (system.get_time(), placement.compute_digest());
        let create_peer = |other| Peer {
            link: None,
            clock: RemoteClock::default(),
            suspected_since: (other != node).then_some(now),
            silent_ticks: SilentTicks::default(),
            claims: Claims::new(),
            published_groups: GroupIds::new(),
            direct_peers: NodeSet::default(),
            link_speed: LinkSpeed::Fast,
            is_gateway: false,
            link_count: 0,
            last_error: None,
            direct_path_expiry: Time::ZERO,
        };
        let mut authenticator = Authenticator::new(cluster_id, digest, node, &secret, &random_seed);
        other_secrets.iter().for_each(|secret| authenticator.accept_secret(secret));
        let state = Rc::new(State {
            system: system.clone(),
            local_node: node,
            directory: RefCell::new(Directory {
                offers: Default::default(),
                placement: Rc::new(placement),
                addresses,
                link_processes: BTreeMap::new(),
                supervisor: supervisor.clone(),
            }),
            detector,
            wakers,
            authenticator: RefCell::new(authenticator),
            recoveries: RefCell::default(),
            view: RefCell::new(View::new(&detector, now)),
            loopback: Loopback::default(),
            mirror,
            source: MirrorSource::default(),
            peers: (0..MAX_NODE_COUNT as u16)
                .map(NodeId)
                .map(create_peer)
                .map(RefCell::new)
                .collect(),
            announced_links: vec![Cell::new(None); MAX_NODE_COUNT],
            handlers: RefCell::default(),
            last_serial: Cell::new(0),
            view_version: Cell::new(0),
        });
        let peers = Self { state };
        peers.refresh_view();
        peers
    }

    /// Returns the id of the local node.
    pub fn get_local_node(&self) -> NodeId {
        self.state.local_node
    }

    /// Sets the handler of `service`, replacing any earlier one. It is not told of existing links.
    /// Frames of a service without a handler are dropped.
    pub fn register(&self, service: Service, handler: Rc<dyn PeerHandler>) {
        let previous = self.state.handlers.borrow_mut()[service as usize].replace(handler);
        drop(previous);
    }

    /// Sends one frame, whose payload `write_payload` appends to the vector, after this turn.
    /// A frame to the local node is delivered later in this turn.
    ///
    /// `write_payload` must not change the existing bytes, send, or query an output length.
    ///
    /// # Panics
    /// If the payload is longer than [`wire::MAX_FRAME_LENGTH`].
    pub fn send(
        &self,
        node: NodeId,
        service: Service,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkDown> {
        if let Some(mirror) = &self.state.mirror {
            return mirror.send_frame(self, node, service, write_payload);
        }
        let write_frame = |output: &mut Vec<u8>| {
            wire::encode_frame(output, FrameKind::Data(service), write_payload)
        };
        if node == self.state.local_node {
            self.write_loopback(write_frame)
        } else if service == Service::Bulk {
            self.write_bulk(node, write_frame)
        } else {
            self.write_main(node, write_frame)
        }
    }

    /// Returns the current link to `node`. It can exist while `node` is suspected.
    pub fn get_link(&self, node: NodeId) -> Option<LinkId> {
        if let Some(mirror) = &self.state.mirror {
            return mirror.read_link(node, |link| link.id);
        } else if node == self.state.local_node {
            return self.state.loopback.get_link();
        }
        self.read_link(node, |link| link.id)
    }

    /// Returns the unsent bytes on the main connection to `node`. Above 32 MiB the link resets.
    pub fn get_output_length(&self, node: NodeId) -> usize {
        if let Some(mirror) = &self.state.mirror {
            return mirror
                .read_link(node, |link| link.output_length + mirror.get_backlog())
                .unwrap_or(0);
        } else if node == self.state.local_node {
            return self.state.loopback.get_length() + self.state.source.get_max_backlog();
        }
        self.read_link(node, |link| link.socket.get_output_length()).unwrap_or(0)
    }

    /// Returns whether so much is unsent on the link to `node` that log entries must wait.
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.get_output_length(node) > CONGESTION_BYTES
    }

    /// Returns a number that changes with every link, suspicion and claim, and when a link becomes
    /// congested. It does not change when the congestion ends.
    #[inline]
    pub fn get_view_version(&self) -> u64 {
        self.state.view_version.get()
    }

    pub(crate) fn record_view_change(&self) {
        self.state.view_version.update(|version| version + 1);
        if self.state.source.is_used() {
            self.state.wakers.source.wake();
        }
    }

    /// Like [`get_output_length`](Self::get_output_length), for [`Service::Bulk`].
    pub fn get_bulk_output_length(&self, node: NodeId) -> usize {
        if let Some(mirror) = &self.state.mirror {
            return mirror
                .read_link(node, |link| link.bulk_output_length + mirror.get_backlog())
                .unwrap_or(0);
        } else if node == self.state.local_node {
            return self.state.loopback.get_length();
        }
        self.read_link(node, Link::get_bulk_output_length).unwrap_or(0)
    }

    /// Converts a reading of `node`'s monotonic clock, received on the current link, to local time.
    /// The result is never late, and is early by about the smallest recent one-way delay.
    pub fn convert_time(&self, node: NodeId, remote: Time) -> Time {
        if node == self.state.local_node {
            return remote;
        }
        self.get_peer(node).borrow().clock.convert_time(remote, self.get_time())
    }

    /// Returns the smoothed round trip to `node`, if there is a link.
    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        if let Some(mirror) = &self.state.mirror {
            return mirror.read_link(node, |link| link.round_trip);
        } else if node == self.state.local_node {
            return Some(Duration::ZERO);
        }
        self.read_link(node, |link| link.round_trip.get_mean())
    }

    /// Returns an upper bound on the age of the frames that now arrive from `node`, unless it is
    /// suspected.
    pub fn get_input_delay(&self, node: NodeId) -> Option<Duration> {
        if let Some(mirror) = &self.state.mirror {
            return mirror
                .read_link(node, |link| link.input_delay)
                .filter(|_| !self.is_suspected(node));
        } else if node == self.state.local_node {
            return Some(Duration::ZERO);
        }
        self.read_link(node, |link| link.input_delay).filter(|_| !self.is_suspected(node))
    }

    /// States in the following heartbeats that the local node can publish the output of `groups`.
    pub fn set_published_groups(&self, groups: impl Iterator<Item = GroupId>) {
        let ids = groups.map(|group| group.0).collect();
        match &self.state.mirror {
            Some(mirror) => mirror.send_request(Request::SetPublishedGroups(Box::new(ids))),
            None => self.set_own_published_groups(ids),
        }
    }

    /// Returns whether `node` is unsuspected, and has stated that it can publish the output of `group`.
    pub fn can_publish(&self, node: NodeId, group: GroupId) -> bool {
        !self.is_suspected(node) && self.get_peer(node).borrow().published_groups.contains(&group.0)
    }

    /// Returns the time of the runtime.
    pub fn get_time(&self) -> Time {
        self.state.system.get_time()
    }

    pub(crate) fn get_peer(&self, node: NodeId) -> &RefCell<Peer> {
        &self.state.peers[node.get_index()]
    }

    pub(crate) fn read_link<R>(&self, node: NodeId, read: impl FnOnce(&Link) -> R) -> Option<R> {
        self.get_peer(node).borrow().link.as_ref().map(read)
    }

    /// Iterates over the other nodes.
    pub fn iterate_remote_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let local_node = self.state.local_node;
        self.get_placement().iterate_nodes().filter(move |&node| node != local_node)
    }

    /// Returns a number greater than all that it returned before.
    pub(crate) fn generate_serial(&self) -> u64 {
        self.state.last_serial.update(|serial| serial + 1);
        self.state.last_serial.get()
    }

    pub(crate) fn wake_link_process(&self, node: NodeId) {
        if node == self.state.local_node {
            self.state.wakers.loopback.wake();
        } else {
            self.get_link_waker(node).wake();
        }
    }

    pub(crate) fn deliver_frame(&self, from: NodeId, service: Service, frame: &[u8]) {
        if !self.state.source.is_used() || self.route_frame(from, service, frame) {
            self.call_handler(from, service, frame);
        } else {
            lotus_types::charge_reductions(1 + (frame.len() >> 12));
        }
    }

    pub(crate) fn call_handler(&self, from: NodeId, service: Service, frame: &[u8]) {
        lotus_types::charge_reductions(1 + (frame.len() >> 10));
        let handler = self.state.handlers.borrow()[service as usize].clone();
        if let Some(handler) = handler {
            handler.handle_frame(from, frame);
        }
    }

    /// Tells the handlers about the link to `node` if it has changed since they were last told.
    pub(crate) fn announce_link(&self, node: NodeId) {
        let (link, announced) =
            (self.get_link(node), &self.state.announced_links[node.get_index()]);
        if announced.get() != link {
            // No link has id 0, so after a panic in one handler the restarted process tells all.
            announced.set(Some(LinkId(0)));
            self.state.wakers.relay.wake();
            self.update_mirrors(node);
            let handlers = self.state.handlers.borrow().clone();
            handlers.iter().flatten().for_each(|handler| handler.handle_link_change(node));
            announced.set(link);
        }
    }

    pub(crate) fn remove_handlers(&self) {
        drop(self.state.handlers.take());
        self.state.source.remove_mirrors();
    }
}
