//! A mirror: its state, and the process that applies the source's view and delivers its frames.

use super::batch::{BatchReader, Delivery, FrameBatch, Request};
use super::view::{LinkView, PeerView, ViewUpdate};
use crate::cluster::StateOwner;
use crate::transport::{CONGESTION_BYTES, OUTPUT_LIMIT, Wakers};
use crate::wire::MAX_FRAME_LENGTH;
use crate::{
    ClusterId, ClusterOptions, DetectorOptions, GroupId, LinkDown, LinkId, NodeId, Peers, Service,
};
use lotus_runtime::{
    ChannelReceiver, ChannelSender, Class, Context, ExitReason, Outbox, Outcome, Process,
    ProcessOptions, Restart, Supervisor, Time, TrafficMeter, Waker,
};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;

/// A mirror before it has moved to its thread. [`Peers::create_mirror`] returns it.
pub struct PeersLink {
    pub(super) node: NodeId,
    pub(super) detector: DetectorOptions,
    pub(super) view: ViewUpdate,
    pub(super) traffic_meter: TrafficMeter,
    pub(super) requests: ChannelSender<FrameBatch<Request>>,
    pub(super) deliveries: ChannelReceiver<FrameBatch<Delivery>>,
}

impl PeersLink {
    /// Starts the process `peer-mirror` under `supervisor`. Register handlers before the next turn.
    ///
    /// The result answers every query of the source's [`Peers`], except those about recoveries,
    /// addresses and the status. The placement, the absent nodes and the stop are set at the source.
    pub fn start(self, supervisor: &Supervisor) -> Peers {
        let Self { node, detector, view, traffic_meter, requests, deliveries } = self;
        let system = supervisor.get_system();
        system.get_network().set_traffic_meter(traffic_meter);
        let address =
            system.create_address("peer-mirror", ProcessOptions::with_class(Class::Control));
        let mirror = Mirror {
            outbox: requests.attach(system),
            reader: RefCell::new(BatchReader::new(deliveries.attach(system, address.get_waker()))),
            waker: address.get_waker(),
            links: RefCell::new(vec![MirroredLink::default(); crate::MAX_NODE_COUNT]),
            own_claims: RefCell::default(),
            source_version: Cell::new(None),
            source_silence_time: Cell::new(None),
            has_failed_link: Cell::new(false),
        };
        // A mirror makes no connection, so it gets no secret.
        let options = ClusterOptions {
            node,
            cluster_id: ClusterId([0; 16]),
            secret: [0; 32],
            other_secrets: Vec::new(),
            random_seed: [0; 32],
            addresses: Vec::new(),
            placement: view.placement.clone().expect("the first view has the placement"),
            detector,
        };
        let wakers = Wakers {
            loopback: Waker::noop(),
            bulk: Waker::noop(),
            relay: Waker::noop(),
            source: Waker::noop(),
        };
        let peers = Peers::new(supervisor, options, wakers, Some(mirror));
        peers.apply_view(&view);
        let owner = StateOwner(peers.clone());
        supervisor.start_child(&address, Restart::Permanent, move || MirrorProcess {
            peers: owner.get_peers(),
            current_sender: None,
            silent_tick_count: 0,
        });
        peers
    }
}

#[derive(Clone, Default)]
struct MirroredLink {
    /// `None` also if the source has yet to reset `failed_id`.
    view: Option<LinkView>,
    failed_id: Option<LinkId>,
    /// Since when and why the source suspects the node.
    suspicion: Option<(Time, String)>,
}

pub(crate) struct Mirror {
    outbox: Outbox<FrameBatch<Request>>,
    reader: RefCell<BatchReader<Delivery>>,
    waker: Waker,
    /// Indexed by node id.
    links: RefCell<Vec<MirroredLink>>,
    /// This shard's claims, which the source's view can lack yet, by group id.
    own_claims: RefCell<BTreeMap<u16, Option<u64>>>,
    source_version: Cell<Option<u64>>,
    /// Since when the source is considered stalled.
    source_silence_time: Cell<Option<Time>>,
    /// Whether the handlers may have to learn of a link that this shard has ended.
    has_failed_link: Cell<bool>,
}

impl Mirror {
    #[inline]
    pub fn read_link<R>(&self, node: NodeId, read: impl FnOnce(&LinkView) -> R) -> Option<R> {
        self.links.borrow()[node.get_index()].view.as_ref().map(read)
    }

    /// Returns the bytes, for any node, that the source has not taken.
    pub fn get_backlog(&self) -> usize {
        self.outbox.get_backlog()
    }

    pub fn describe_suspicion(&self, node: NodeId) -> String {
        let suspicion = self.links.borrow()[node.get_index()].suspicion.clone();
        suspicion
            .map_or_else(|| "the shard with the links is stalled".to_owned(), |(_, cause)| cause)
    }

    pub fn send_request(&self, request: Request) {
        self.outbox.write(|batch| batch.items.push(request));
    }

    /// Returns whether the claim is new.
    pub fn record_claim(&self, group: GroupId, term: Option<u64>) -> bool {
        let is_new = self.own_claims.borrow_mut().insert(group.0, term).flatten() != term;
        if is_new {
            self.send_request(Request::SetLeadership(group, term));
        }
        is_new
    }

    #[inline]
    pub fn send_frame(
        &self,
        peers: &Peers,
        node: NodeId,
        service: Service,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkDown> {
        let link = self.read_link(node, |link| link.id).ok_or(LinkDown)?;
        let backlog = self.get_backlog();
        if backlog > CONGESTION_BYTES {
            peers.record_view_change();
            if backlog > OUTPUT_LIMIT {
                self.fail_link(peers, node);
                return Err(LinkDown);
            }
        }
        self.outbox.write(|batch| {
            let payload = batch.append_payload(write_payload);
            let length = payload.len();
            assert!(
                length <= MAX_FRAME_LENGTH,
                "{service:?} frame length {length} exceeds {MAX_FRAME_LENGTH}"
            );
            batch.items.push(Request::Send { node, link, service, payload });
        });
        Ok(())
    }

    /// Ends the link to `node` here, and asks the source to end the real one.
    #[cold]
    fn fail_link(&self, peers: &Peers, node: NodeId) {
        let link = &mut self.links.borrow_mut()[node.get_index()];
        let Some(LinkView { id, .. }) = link.view.take() else { return };
        link.failed_id = Some(id);
        self.send_request(Request::ResetLink(node, id));
        self.has_failed_link.set(true);
        peers.record_view_change();
        self.waker.wake();
    }
}

impl Peers {
    fn get_mirror(&self) -> &Mirror {
        self.state.mirror.as_ref().expect("the process belongs to a mirror")
    }

    fn apply_view(&self, update: &ViewUpdate) {
        lotus_types::charge_reductions(update.peers.len());
        let mirror = self.get_mirror();
        if let Some(placement) = &update.placement {
            self.set_versions(update.versions);
            self.adopt_placement(placement.clone());
        }
        let mut has_changed = self.adopt_node_view(&update.node_view) || update.placement.is_some();
        update.peers.iter().for_each(|(node, view)| self.apply_peer_view(*node, view));
        has_changed |= self.update_mirrored_suspicions();
        if mirror.source_version.replace(Some(update.version)) != Some(update.version)
            || has_changed
        {
            self.refresh_view();
        }
        if has_changed {
            self.wake_suspicion_subscribers();
        }
        update.peers.iter().for_each(|&(node, _)| self.announce_link(node));
    }

    fn apply_peer_view(&self, node: NodeId, view: &PeerView) {
        let (mirror, peer) = (self.get_mirror(), &mut *self.get_peer(node).borrow_mut());
        let link = &mut mirror.links.borrow_mut()[node.get_index()];
        let link_view = view.link.filter(|view| Some(view.id) != link.failed_id);
        if link.view.map(|view| view.id) != link_view.map(|view| view.id) {
            self.record_view_change();
        }
        link.view = link_view;
        link.suspicion.clone_from(&view.suspicion);
        (peer.clock, peer.link_speed, peer.is_gateway) =
            (view.clock, view.link_speed, view.is_gateway);
        peer.published_groups.clone_from(&view.published_groups);
        peer.claims.clone_from(&view.claims);
        if node == self.get_local_node() {
            for (&group, &term) in mirror.own_claims.borrow().iter() {
                peer.set_claim(GroupId(group), term);
            }
        }
    }

    /// Returns whether a suspicion has started or ended.
    fn update_mirrored_suspicions(&self) -> bool {
        let (mirror, mut has_changed) = (self.get_mirror(), false);
        for node in self.iterate_remote_nodes() {
            let time = mirror.links.borrow()[node.get_index()].suspicion.as_ref().map(|it| it.0);
            let time = time.or(mirror.source_silence_time.get());
            has_changed |=
                std::mem::replace(&mut self.get_peer(node).borrow_mut().suspected_since, time)
                    != time;
        }
        has_changed
    }

    fn set_source_silence_time(&self, time: Option<Time>) {
        self.get_mirror().source_silence_time.set(time);
        self.update_mirrored_suspicions();
        self.refresh_view();
        self.wake_suspicion_subscribers();
    }
}

struct MirrorProcess {
    peers: Peers,
    /// The node whose frame a handler is processing.
    current_sender: Option<NodeId>,
    /// The ticks since the last input. A pause of this shard adds only one.
    silent_tick_count: u32,
}

impl Process for MirrorProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        // A handler may have panicked at a link change.
        self.peers.get_mirror().has_failed_link.set(true);
        context.wake();
        context.set_timer(self.peers.get_next_tick());
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (peers, mirror) = (&self.peers, self.peers.get_mirror());
        peers.record_activity();
        if mirror.has_failed_link.take() {
            peers.get_placement().iterate_nodes().for_each(|node| peers.announce_link(node));
        }
        let mut reader = mirror.reader.borrow_mut();
        while let Some((delivery, bytes)) = reader.take_item() {
            self.silent_tick_count = 0;
            if mirror.source_silence_time.get().is_some() {
                peers.set_source_silence_time(None);
            }
            match *delivery {
                Delivery::View(ref update) => peers.apply_view(update),
                Delivery::Frame { from, .. } if peers.get_link(from).is_none() => {}
                Delivery::Frame { from, service, ref payload } => {
                    self.current_sender = Some(from);
                    peers.call_handler(from, service, &bytes[payload.clone()]);
                    self.current_sender = None;
                }
            }
            if context.get_system().should_yield() {
                context.wake();
                break;
            }
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let (peers, options) = (&self.peers, &self.peers.state.detector);
        peers.record_activity();
        if options.heartbeat_interval * self.silent_tick_count < options.failure_timeout {
            self.silent_tick_count += 1;
        } else if peers.get_mirror().source_silence_time.get().is_none() {
            tracing::warn!("the shard with the links is stalled, so every node is suspected");
            peers.set_source_silence_time(Some(context.get_time()));
        }
        context.set_timer(peers.get_next_tick());
        Ok(())
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.current_sender.inspect(|&node| self.peers.get_mirror().fail_link(&self.peers, node));
    }
}
