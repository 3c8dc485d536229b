//! Starts the processes that connect a node to its peers.

use crate::membership::MembershipProcess;
use crate::mirror::SourceProcess;
use crate::transport::{BulkProcess, ListenerProcess, LoopbackProcess, RelayProcess, Wakers};
use crate::{ClusterId, DetectorOptions, NodeId, Peers, Placement};
use lotus_runtime::{Address, Class, Process, ProcessOptions, Restart, Supervisor, System};
use std::net::SocketAddr;

/// What a node needs to join its cluster. It has no `Debug`, because it holds secrets.
#[derive(Clone)]
pub struct ClusterOptions {
    /// The local node.
    pub node: NodeId,
    /// The id of the cluster. Nodes of other clusters are refused.
    pub cluster_id: ClusterId,
    /// The secret with which nodes authenticate each other.
    pub secret: [u8; 32],
    /// The secrets that peers may use in its place, during a rotation.
    pub other_secrets: Vec<[u8; 32]>,
    /// Seeds the generator of nonces and of the incarnation. On a real node it must come from the
    /// operating system's generator at every start.
    pub random_seed: [u8; 32],
    /// The peer address of each node, indexed by node id. The local node listens on its own.
    pub addresses: Vec<SocketAddr>,
    /// The placement at the creation of the cluster, and any nodes that are known to have joined.
    /// Nodes that started from other voters are refused.
    pub placement: Placement,
    /// The timing of failure detection.
    pub detector: DetectorOptions,
}

/// The entry point of the transport and membership.
pub struct Cluster;

impl Cluster {
    /// Starts the cluster processes as permanent children of `supervisor`. They are independent of
    /// each other, so `one_for_one` suffices. Register handlers before the runtime's next turn.
    ///
    /// # Panics
    /// If the node id or the number of addresses does not agree with the placement.
    pub fn start(system: &System, supervisor: &Supervisor, options: ClusterOptions) -> Peers {
        let (local_node, node_count) = (options.node, options.placement.get_node_count());
        assert!(local_node.get_index() < node_count, "node {local_node}, node count {node_count}");
        assert_eq!(options.addresses.len(), node_count, "every node needs one address");

        let control = ProcessOptions::with_class(Class::Control);
        let urgent = ProcessOptions::with_class(Class::Urgent);
        let membership = system.create_address("membership", control);
        let listener = system.create_address("peer-listener", urgent);
        let loopback = system.create_address("peer-loopback", control);
        let relay = system.create_address("peer-relay", control);
        let bulk =
            system.create_address("peer-bulk", ProcessOptions::with_class(Class::Background));
        let source = system.create_address("peer-mirror-source", control);
        let wakers = Wakers {
            source: source.get_waker(),
            loopback: loopback.get_waker(),
            bulk: bulk.get_waker(),
            relay: relay.get_waker(),
        };

        let peers = Peers::new(supervisor, options, wakers, None);
        let owner = StateOwner(peers.clone());
        supervisor.start_child(&membership, Restart::Permanent, move || {
            MembershipProcess::new(owner.get_peers())
        });
        start_process(supervisor, &loopback, &peers, LoopbackProcess::new);
        start_process(supervisor, &relay, &peers, RelayProcess::new);
        start_process(supervisor, &bulk, &peers, BulkProcess::new);
        start_process(supervisor, &source, &peers, SourceProcess::new);
        peers.start_link_processes();
        start_process(supervisor, &listener, &peers, move |peers| {
            ListenerProcess::new(peers, relay.clone())
        });
        peers
    }
}

fn start_process<P: Process>(
    supervisor: &Supervisor,
    address: &Address<P>,
    peers: &Peers,
    create: impl Fn(Peers) -> P + 'static,
) {
    let peers = peers.clone();
    supervisor.start_child(address, Restart::Permanent, move || create(peers.clone()));
}

/// Lives in a child specification, and so as long as the supervision tree. Handlers usually hold a
/// [`Peers`], and this breaks that reference cycle.
pub(crate) struct StateOwner(pub Peers);

impl StateOwner {
    pub fn get_peers(&self) -> Peers {
        self.0.clone()
    }
}

impl Drop for StateOwner {
    fn drop(&mut self) {
        self.0.remove_handlers();
    }
}
