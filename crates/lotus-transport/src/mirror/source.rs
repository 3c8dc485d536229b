//! The source: forwards frames and the view to the mirrors, and executes their requests.

use super::PeersLink;
use super::batch::{BatchReader, Delivery, FrameBatch, Request};
use crate::membership::CHECK_COUNT;
use crate::transport::{LinkError, OUTPUT_LIMIT};
use crate::wire::GroupIds;
use crate::{GroupId, NodeId, NodeSet, Peers, Placement, Service};
use lotus_runtime::{Batch, Context, ExitReason, Outbox, Outcome, Process, Time, create_channel};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// A healthy shard can take this long to wake up and to end its turn, whatever `order_deadline` is.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(2);
/// A mirror learns of an output length that has changed by about this much.
const LENGTH_RESOLUTION: usize = 16 << 10;
/// It learns of it at each check, and after the mirrors have sent this much.
const MAX_UNREPORTED_LENGTH: usize = 256 << 10;

type FrameRouter = Box<dyn Fn(Service, &[u8]) -> u64>;

fn get_min_stall_timeout(peers: &Peers) -> Duration {
    peers.state.detector.get_leader_timeout().max(MIN_STALL_TIMEOUT)
}

/// The source's end of one mirror.
struct MirrorPort {
    shard_index: usize,
    outbox: Outbox<FrameBatch<Delivery>>,
    reader: RefCell<BatchReader<Request>>,
    /// The view version and the placement that the mirror was sent.
    sent_version: Cell<u64>,
    sent_placement: RefCell<Rc<Placement>>,
    /// The nodes whose state has changed without a new view version.
    outdated_nodes: Cell<NodeSet>,
    /// The total length that was written to `outbox`.
    written_length: Cell<u64>,
    progress: Cell<Progress>,
    /// The terms in which the shard leads, by group id.
    claims: RefCell<BTreeMap<u16, u64>>,
    published_groups: RefCell<GroupIds>,
}

/// Whether a mirror takes its input, as of the last check.
#[derive(Clone, Copy, Default)]
struct Progress {
    taken_length: u64,
    has_backlog: bool,
    /// The planned intervals of the checks since it last took any. A stall of the source or of the
    /// whole host therefore adds only one.
    silence: Duration,
    is_stalled: bool,
}

impl MirrorPort {
    #[inline]
    fn write_delivery(&self, create: impl FnOnce(&mut FrameBatch<Delivery>) -> Delivery) {
        self.outbox.write(|batch| {
            let (start_length, delivery) = (batch.get_length(), create(batch));
            batch.items.push(delivery);
            self.written_length
                .update(|length| length + (batch.get_length() - start_length) as u64);
        });
    }

    /// Sends what has changed. Returns false if the channel is full.
    #[inline]
    fn update_view(&self, peers: &Peers) -> bool {
        let has_capacity = self.outbox.get_backlog() <= OUTPUT_LIMIT;
        let is_current = self.sent_version.get() == peers.get_view_version()
            && self.outdated_nodes.get().is_empty();
        if has_capacity && !is_current {
            self.send_view(peers);
        }
        has_capacity
    }

    #[inline(never)]
    fn send_view(&self, peers: &Peers) {
        let (placement, version) = (peers.get_placement(), peers.get_view_version());
        let has_new_placement =
            !Rc::ptr_eq(&self.sent_placement.replace(placement.clone()), &placement);
        let mut nodes = self.outdated_nodes.take();
        if self.sent_version.replace(version) != version || has_new_placement {
            nodes = placement.iterate_nodes().collect();
        }
        let view = Box::new(peers.capture_view(nodes, has_new_placement));
        self.write_delivery(|_| Delivery::View(view));
    }

    /// Withdraws the claims of a shard that has taken no input for `timeout`, until it runs again.
    fn check_progress(&self, peers: &Peers, interval: Duration, timeout: Duration) {
        let (previous, backlog) = (self.progress.get(), self.outbox.get_backlog() as u64);
        let taken_length = self.written_length.get() - backlog;
        let is_silent = previous.has_backlog && taken_length == previous.taken_length;
        let silence = if is_silent { previous.silence + interval } else { Duration::ZERO };
        if !is_silent && interval < peers.state.detector.heartbeat_interval {
            let backoff = &mut peers.state.view.borrow_mut().lateness_backoff;
            backoff.record_stall(previous.silence, get_min_stall_timeout(peers), peers.get_time());
        }
        let is_stalled = is_silent && (previous.is_stalled || silence >= timeout);
        self.progress.set(Progress { taken_length, has_backlog: backlog > 0, silence, is_stalled });
        if is_stalled == previous.is_stalled {
            return;
        } else if is_stalled && !self.claims.borrow().is_empty() {
            let (node, shard) = (peers.get_local_node().0, self.shard_index);
            tracing::warn!(
                shard,
                ?silence,
                "a shard is stalled, so its claims to lead are withdrawn"
            );
            let summary = format_args!("Shard {shard} of node {node} is stalled");
            peers.state.system.record_event(
                "pause",
                summary,
                format_args!("it took no input for {silence:.1?}"),
            );
        }
        for (&group, &term) in self.claims.borrow().iter() {
            peers.set_leadership(GroupId(group), (!is_stalled).then_some(term));
        }
        peers.merge_published_groups();
    }
}

/// The mirrors of the shard that owns the links.
#[derive(Default)]
pub(crate) struct MirrorSource {
    ports: RefCell<Vec<MirrorPort>>,
    router: RefCell<Option<FrameRouter>>,
    own_published_groups: RefCell<GroupIds>,
    is_used: Cell<bool>,
}

impl MirrorSource {
    #[inline]
    pub fn is_used(&self) -> bool {
        self.is_used.get()
    }

    /// Returns the most bytes that one mirror has not taken.
    pub fn get_max_backlog(&self) -> usize {
        self.ports.borrow().iter().map(|port| port.outbox.get_backlog()).max().unwrap_or(0)
    }

    pub fn remove_mirrors(&self) {
        drop((self.ports.take(), self.router.take()));
    }
}

impl Peers {
    /// Creates the links of shard `shard_index`, which runs on another runtime of this process.
    /// Call it outside the transport's handlers.
    ///
    /// # Panics
    /// If this is a mirror, or `shard_index` is not from 1 to 63.
    pub fn create_mirror(&self, shard_index: usize) -> PeersLink {
        assert!(self.state.mirror.is_none(), "a mirror has no mirrors");
        assert!((1..64).contains(&shard_index), "shard_index {shard_index} is not from 1 to 63");
        let ((sender, deliveries), (requests, receiver)) = (create_channel(), create_channel());
        let (system, waker) = (&self.state.system, &self.state.wakers.source);
        self.state.source.ports.borrow_mut().push(MirrorPort {
            shard_index,
            outbox: sender.attach(system),
            reader: RefCell::new(BatchReader::new(receiver.attach(system, waker.clone()))),
            sent_version: Cell::new(self.get_view_version()),
            sent_placement: RefCell::new(self.get_placement()),
            outdated_nodes: Cell::default(),
            written_length: Cell::new(0),
            progress: Cell::default(),
            claims: RefCell::default(),
            published_groups: RefCell::default(),
        });
        self.state.source.is_used.set(true);
        waker.wake();
        let view = self.capture_view(self.get_placement().iterate_nodes().collect(), true);
        PeersLink {
            node: self.get_local_node(),
            detector: self.state.detector,
            view,
            traffic_meter: system.get_network().get_traffic_meter(),
            requests,
            deliveries,
        }
    }

    /// Sets the function that selects the shards for each frame, including those from the local node.
    /// Bit `n` of its result stands for the mirror of shard `n`, and bit 0 for this shard's handler.
    pub fn set_frame_router(&self, router: impl Fn(Service, &[u8]) -> u64 + 'static) {
        drop(self.state.source.router.replace(Some(Box::new(router))));
    }

    /// Passes `frame` to its mirrors, and returns whether the local handler gets it too.
    pub(crate) fn route_frame(&self, from: NodeId, service: Service, frame: &[u8]) -> bool {
        let source = &self.state.source;
        let shards = source.router.borrow().as_ref().map_or(1, |router| router(service, frame));
        for port in source.ports.borrow().iter().filter(|port| shards >> port.shard_index & 1 == 1)
        {
            if !port.update_view(self) {
                self.reset_any_link(from, LinkError::ShardOverflow);
                return false;
            }
            port.write_delivery(|batch| {
                let payload = batch.append_payload(|bytes| bytes.extend_from_slice(frame));
                Delivery::Frame { from, service, payload }
            });
        }
        shards & 1 == 1
    }

    /// Sends the mirrors the state of `node`, before any later frame.
    pub(crate) fn update_mirrors(&self, node: NodeId) {
        if self.state.source.is_used() {
            let ports = self.state.source.ports.borrow();
            ports.iter().for_each(|port| port.outdated_nodes.update(|nodes| nodes | node.into()));
            self.state.wakers.source.wake();
        }
    }

    pub(crate) fn set_own_published_groups(&self, groups: GroupIds) {
        self.state.source.own_published_groups.replace(groups);
        self.merge_published_groups();
    }

    fn merge_published_groups(&self) {
        let mut groups = self.state.source.own_published_groups.borrow().clone();
        for port in
            self.state.source.ports.borrow().iter().filter(|port| !port.progress.get().is_stalled)
        {
            groups.extend_from_slice(&port.published_groups.borrow());
        }
        self.get_peer(self.get_local_node()).borrow_mut().published_groups = groups;
    }

    fn execute_request(&self, port: &MirrorPort, request: &Request, bytes: &[u8]) {
        match *request {
            Request::Send { node, link, .. } | Request::ResetLink(node, link)
                if self.get_link(node) != Some(link) => {}
            Request::Send { node, service, ref payload, .. } if node == self.get_local_node() => {
                self.announce_link(node);
                self.deliver_frame(node, service, &bytes[payload.clone()]);
            }
            Request::Send { node, service, ref payload, .. } => {
                lotus_types::charge_reductions(1 + (payload.len() >> 12));
                // A request to an idle peer brings its overdue time forward.
                if self.read_link(node, |link| link.activity.is_peer_idle()) == Some(true) {
                    port.outdated_nodes.update(|nodes| nodes | node.into());
                }
                // A failure has reset the link, of which the mirror learns.
                let _ = self.send(node, service, |output| {
                    output.extend_from_slice(&bytes[payload.clone()])
                });
            }
            Request::ResetLink(node, _) => self.reset_any_link(node, LinkError::ShardFailed),
            Request::SetLeadership(group, term) => {
                port.claims.borrow_mut().remove(&group.0);
                port.claims.borrow_mut().extend(term.map(|term| (group.0, term)));
                self.set_leadership(group, term.filter(|_| !port.progress.get().is_stalled));
            }
            Request::SetPublishedGroups(ref groups) => {
                port.published_groups.replace(GroupIds::clone(groups));
                self.merge_published_groups();
            }
            Request::DeclareGateway => self.declare_gateway(),
            Request::AnnounceRecoveries => self.announce_recoveries(),
            Request::SetMinWallOffset(ref offset) => self.raise_min_wall_offset(**offset),
        }
    }
}

/// Serves the mirrors. It is idle on a node with one shard.
pub(crate) struct SourceProcess {
    peers: Peers,
    /// The port to read first, so that none starves another.
    next_port_index: usize,
    is_executing: bool,
    next_tick_time: Time,
    /// The time of the next check, and its planned distance from the previous one.
    next_check: (Time, Duration),
    /// The unsent bytes of each node that the mirrors were last told, in units of the resolution.
    sent_lengths: Vec<(usize, usize)>,
    /// The bytes that the mirrors have sent since then.
    unreported_length: usize,
}

impl SourceProcess {
    pub fn new(peers: Peers) -> Self {
        let (next_tick_time, next_check, sent_lengths) = Default::default();
        Self {
            peers,
            next_port_index: 0,
            is_executing: false,
            next_tick_time,
            next_check,
            sent_lengths,
            unreported_length: 0,
        }
    }

    /// Returns whether the mirrors were told of unsent bytes, whose end they must learn soon.
    fn update_lengths(&mut self) -> bool {
        let (peers, placement) = (&self.peers, self.peers.get_placement());
        self.unreported_length = 0;
        self.sent_lengths.resize(placement.get_node_count(), (0, 0));
        for (node, sent) in placement.iterate_nodes().zip(&mut self.sent_lengths) {
            let lengths = (
                peers.get_output_length(node) / LENGTH_RESOLUTION,
                peers.get_bulk_output_length(node) / LENGTH_RESOLUTION,
            );
            if std::mem::replace(sent, lengths) != lengths {
                peers.update_mirrors(node);
            }
        }
        self.sent_lengths.iter().any(|&lengths| lengths != (0, 0))
    }

    fn check_mirrors(&mut self, now: Time) {
        let has_output = self.update_lengths();
        let (peers, options) = (&self.peers, &self.peers.state.detector);
        let is_busy = peers.has_busy_link();
        let timeout = if is_busy {
            peers.state.view.borrow().lateness_backoff.get_limit(get_min_stall_timeout(peers), now)
        } else {
            options.failure_timeout
        };
        for port in peers.state.source.ports.borrow().iter() {
            port.check_progress(peers, self.next_check.1, timeout.min(options.failure_timeout));
        }
        let mut interval = options.heartbeat_interval;
        if is_busy || has_output {
            interval = interval.min(options.order_deadline.max(MIN_STALL_TIMEOUT) / CHECK_COUNT);
        }
        self.next_check = (now + interval, interval);
    }
}

impl Process for SourceProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (peers, now) = (self.peers.clone(), context.get_time());
        if !peers.state.source.is_used() {
            return Ok(());
        }
        peers.record_activity();
        let ports = peers.state.source.ports.borrow();
        self.is_executing = true;
        'ports: for _ in 0..ports.len() {
            let port = &ports[self.next_port_index];
            self.next_port_index = (self.next_port_index + 1) % ports.len();
            let mut reader = port.reader.borrow_mut();
            while let Some((request, bytes)) = reader.take_item() {
                peers.execute_request(port, request, bytes);
                if let Request::Send { payload, .. } = request {
                    self.unreported_length += payload.len();
                }
                if context.get_system().should_yield() {
                    context.wake();
                    break 'ports;
                }
            }
        }
        self.is_executing = false;
        if now >= self.next_check.0 {
            self.check_mirrors(now);
        } else if self.unreported_length >= MAX_UNREPORTED_LENGTH {
            self.update_lengths();
        }
        if now >= self.next_tick_time {
            // This is also the mirrors' heartbeat.
            self.next_tick_time = peers.get_next_tick();
            peers.update_mirrors(peers.get_local_node());
        }
        ports.iter().for_each(|port| _ = port.update_view(&peers));
        context.set_timer(self.next_check.0.min(self.next_tick_time));
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    /// Only the handler of a frame from the local node runs in this process.
    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        if self.is_executing {
            self.peers.reset_any_link(self.peers.get_local_node(), LinkError::ProcessExited);
        }
    }
}
