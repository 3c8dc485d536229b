//! A cluster of transport-only nodes whose handlers record what they receive.

use lotus_runtime::testing::Harness;
use lotus_transport::{
    Cluster, ClusterId, ClusterOptions, DetectorOptions, LinkId, LinkStatus, PeerHandler, Peers,
    Placement, PlacementNode, Service,
};
use lotus_types::NodeId;
use std::cell::RefCell;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

pub const LATENCY: Duration = Duration::from_micros(25);

/// A handler that receives this frame panics.
pub const POISON_FRAME: &[u8] = b"poison";

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn get_address(node: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7000 + node).into()
}

pub fn create_placement(node_count: u16, group_count: u16) -> Placement {
    let create_node = |id| PlacementNode { zone: id % 3, is_matching: true };
    Placement::new(&(0..node_count).map(create_node).collect::<Vec<_>>(), group_count).unwrap()
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    Frame(u16, Vec<u8>),
    LinkChange(u16, Option<LinkId>),
}

pub struct Recorder {
    peers: Peers,
    pub events: RefCell<Vec<Event>>,
}

impl Recorder {
    /// Returns a new handler of `service`.
    pub fn register(peers: &Peers, service: Service) -> Rc<Self> {
        let recorder = Rc::new(Recorder { peers: peers.clone(), events: RefCell::default() });
        peers.register(service, recorder.clone());
        recorder
    }
}

impl PeerHandler for Recorder {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        assert_ne!(frame, POISON_FRAME);
        self.events.borrow_mut().push(Event::Frame(from.0, frame.to_vec()));
    }

    fn handle_link_change(&self, node: NodeId) {
        self.events.borrow_mut().push(Event::LinkChange(node.0, self.peers.get_link(node)));
    }
}

pub struct Node {
    pub peers: Peers,
    /// What the recorders and [`Fixture::send`] use: `peers`, or a mirror of it.
    pub endpoint: Peers,
    pub application: Rc<Recorder>,
    pub bulk: Rc<Recorder>,
}

pub struct Fixture {
    pub harness: Harness,
    pub options: Vec<ClusterOptions>,
    pub nodes: Vec<Node>,
    start_count: u64,
}

impl Fixture {
    /// Starts `node_count` nodes and waits until all are linked.
    pub fn start_connected(node_count: u16) -> Self {
        let mut fixture = Self::start(node_count, |_| {});
        fixture.wait_until(milliseconds(100), Self::is_fully_connected);
        fixture.advance(milliseconds(30));
        fixture
    }

    /// Starts `node_count` nodes, each with another clock origin, after `configure` has seen their
    /// options.
    pub fn start(node_count: u16, configure: impl Fn(&mut ClusterOptions)) -> Self {
        let mut fixture =
            Self { harness: Harness::new(1), options: vec![], nodes: vec![], start_count: 0 };
        fixture.harness.set_latency(LATENCY);
        for node in 0..node_count {
            let clock_offset = Duration::from_secs(1000 * u64::from(node * 5 % 7));
            fixture.harness.add_node_with_clock_offset(clock_offset);
            let mut options = ClusterOptions {
                node: NodeId(node),
                cluster_id: ClusterId([1; 16]),
                secret: [2; 32],
                other_secrets: Vec::new(),
                random_seed: [0; 32],
                addresses: (0..node_count).map(get_address).collect(),
                placement: create_placement(node_count, 4 * node_count),
                detector: DetectorOptions::default(),
            };
            configure(&mut options);
            fixture.options.push(options);
        }
        // Each acceptor listens before its dialers start, so every handshake begins at once.
        for node in (0..node_count).rev() {
            let started = fixture.start_node(node);
            fixture.nodes.insert(0, started);
            fixture.harness.run_until_idle();
        }
        fixture
    }

    fn start_node(&mut self, node: u16) -> Node {
        let index = usize::from(node);
        self.start_count += 1;
        let mut options = self.options[index].clone();
        options.random_seed[..8].copy_from_slice(&self.start_count.to_le_bytes());
        let supervisor = self.harness.get_supervisor(index);
        let peers = Cluster::start(supervisor.get_system(), &supervisor, options);
        let [application, bulk] = [Service::Application, Service::Bulk]
            .map(|service| Recorder::register(&peers, service));
        Node { endpoint: peers.clone(), peers, application, bulk }
    }

    /// Moves the recorders and the sends of `node` to a mirror, on the harness's node `index`.
    pub fn start_mirror(&mut self, node: u16, index: usize) {
        self.harness.restart_node(index);
        let node = &mut self.nodes[usize::from(node)];
        node.peers.set_frame_router(|_, _| 2);
        node.endpoint = node.peers.create_mirror(1).start(&self.harness.get_supervisor(index));
        node.application = Recorder::register(&node.endpoint, Service::Application);
        node.bulk = Recorder::register(&node.endpoint, Service::Bulk);
    }

    pub fn restart_node(&mut self, node: u16) {
        self.harness.restart_node(node.into());
        self.nodes[usize::from(node)] = self.start_node(node);
    }

    pub fn get_peers(&self, node: u16) -> &Peers {
        &self.nodes[usize::from(node)].peers
    }

    pub fn get_link(&self, node: u16, other: u16) -> Option<LinkId> {
        self.get_peers(node).get_link(NodeId(other))
    }

    pub fn get_link_status(&self, node: u16, other: u16) -> LinkStatus {
        let links = self.get_peers(node).get_status().links;
        links.into_iter().find(|link| link.node == NodeId(other)).unwrap()
    }

    pub fn is_suspected(&self, observer: u16, other: u16) -> bool {
        self.get_peers(observer).is_suspected(NodeId(other))
    }

    pub fn are_linked(&self, first: u16, second: u16) -> bool {
        let is_linked = |a, b| self.get_link(a, b).is_some() && !self.is_suspected(a, b);
        is_linked(first, second) && is_linked(second, first)
    }

    pub fn is_fully_connected(&self) -> bool {
        let node_count = self.nodes.len() as u16;
        (0..node_count).all(|first| (0..first).all(|second| self.are_linked(first, second)))
    }

    pub fn get_suspicion_counts(&self) -> Vec<u64> {
        self.nodes.iter().map(|node| node.peers.get_status().suspicion_count).collect()
    }

    pub fn set_cut(&mut self, first: u16, second: u16, is_cut: bool) {
        self.harness.set_blocked(first.into(), second.into(), is_cut);
        self.harness.set_blocked(second.into(), first.into(), is_cut);
    }

    pub fn send(&self, from: u16, to: u16, service: Service, frame: &[u8]) -> bool {
        let write_frame = |output: &mut Vec<u8>| output.extend_from_slice(frame);
        self.nodes[usize::from(from)].endpoint.send(NodeId(to), service, write_frame).is_ok()
    }

    /// Removes the events that `node` has recorded for `service`.
    pub fn take_events(&self, node: u16, service: Service) -> Vec<Event> {
        let node = &self.nodes[usize::from(node)];
        let recorder = if service == Service::Bulk { &node.bulk } else { &node.application };
        recorder.events.take()
    }

    pub fn take_frames(&self, node: u16, service: Service) -> Vec<Vec<u8>> {
        let get_frame = |event| if let Event::Frame(_, frame) = event { Some(frame) } else { None };
        self.take_events(node, service).into_iter().filter_map(get_frame).collect()
    }

    /// Asserts that both connections carry frames in both directions.
    #[track_caller]
    pub fn assert_delivery(&mut self, first: u16, second: u16) {
        for (from, to) in [(first, second), (second, first)] {
            for service in [Service::Application, Service::Bulk] {
                assert!(self.send(from, to, service, b"probe"));
                self.advance(milliseconds(2));
                assert_eq!(self.take_frames(to, service), [b"probe"], "{from} to {to}");
            }
        }
    }

    pub fn advance(&mut self, duration: Duration) {
        self.harness.advance(duration);
    }

    /// Runs until `condition` holds, which must happen within `timeout`.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) {
        let deadline = self.harness.get_time() + timeout;
        while !condition(self) {
            assert!(self.harness.get_time() < deadline, "condition is false after {timeout:?}");
            self.advance(timeout.min(Duration::from_millis(100)) / 100);
        }
    }
}
