//! Follows changes of the node list: starts a link process for each new node, and refuses new links
//! with removed ones.

use super::LinkProcess;
use super::handshake::VersionRange;
use crate::{MAX_NODE_COUNT, NodeId, Peers, Placement, PlacementNode};
use lotus_runtime::{Address, Class, ProcessOptions, Restart, Socket, Supervisor, Time, Waker};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;

/// The nodes that the local node knows.
pub(crate) struct Directory {
    pub placement: Rc<Placement>,
    /// Indexed by node id. It lacks the nodes that are known only from their connections.
    pub addresses: Vec<SocketAddr>,
    pub link_processes: BTreeMap<NodeId, Address<LinkProcess>>,
    /// The connections that other nodes have offered, by node and `is_bulk`, with their expiries.
    pub offers: BTreeMap<(NodeId, bool), (Socket, Time)>,
    pub supervisor: Supervisor,
}

impl Peers {
    /// Returns the nodes and the target voters, as far as this node knows them.
    pub fn get_placement(&self) -> Rc<Placement> {
        self.state.directory.borrow().placement.clone()
    }

    /// Replaces the placement. Nodes that only the old one has stay, because the configuration can
    /// be newer than the control state. `get_address` is called for each new node.
    pub fn set_placement(
        &self,
        mut placement: Placement,
        get_address: impl Fn(NodeId) -> SocketAddr,
    ) {
        assert!(self.state.mirror.is_none(), "a mirror follows the placement of its source");
        let (old, known_nodes) = (self.get_placement(), placement.iterate_nodes());
        for node in old.iterate_nodes().skip(placement.get_node_count()) {
            placement.add_node(old.get_node(node));
        }
        let mut directory = self.state.directory.borrow_mut();
        let new_nodes = known_nodes.skip(directory.addresses.len());
        directory.addresses.extend(new_nodes.map(get_address));
        directory.placement = Rc::new(placement);
        drop(directory);
        self.start_link_processes();
        self.refresh_view();
        self.wake_suspicion_subscribers();
    }

    /// Gives a mirror the source's placement.
    pub(crate) fn adopt_placement(&self, placement: Placement) {
        self.state.directory.borrow_mut().placement = Rc::new(placement);
    }

    /// Returns whether the local node dials `node`. Of two founders the lower id does. A node that
    /// joined dials all earlier ones, because their configurations need not list it.
    pub(super) fn is_dialer(&self, node: NodeId) -> bool {
        let local_node = self.get_local_node();
        (local_node < node) == self.get_placement().is_founder(local_node.max(node))
    }

    /// Adds an authenticated dialer if it is unknown. The control state that it brings has its role.
    pub(super) fn admit_node(&self, node: NodeId) {
        let unknown_ids = self.get_placement().get_node_count()..=node.get_index();
        if !unknown_ids.is_empty() && node.get_index() < MAX_NODE_COUNT {
            let mut directory = self.state.directory.borrow_mut();
            let placement = Rc::make_mut(&mut directory.placement);
            unknown_ids
                .for_each(|_| placement.add_node(PlacementNode { zone: 0, is_matching: false }));
            drop(directory);
            self.start_link_processes();
        }
    }

    /// Sets the versions that later handshakes offer. The lowest is the cluster version.
    pub fn set_versions(&self, versions: VersionRange) {
        self.state.authenticator.borrow_mut().set_versions(versions);
    }

    pub(crate) fn get_versions(&self) -> VersionRange {
        self.state.authenticator.borrow().get_identity().versions
    }

    /// Returns the version that every node supports, as far as this node knows. It must send, log and
    /// store nothing that a later version adds. Its peers may already know of a later one.
    pub fn get_cluster_version(&self) -> u16 {
        self.get_versions().min
    }

    /// Starts the link process of each remote node that has none.
    pub(crate) fn start_link_processes(&self) {
        let supervisor = self.state.directory.borrow().supervisor.clone();
        for node in self.iterate_remote_nodes() {
            if self.find_link_process(node).is_none() {
                let options = ProcessOptions::with_class(Class::Control);
                let address =
                    self.state.system.create_address(format!("peer-link-{node}"), options);
                self.state.directory.borrow_mut().link_processes.insert(node, address.clone());
                let peers = self.clone();
                let create = move || LinkProcess::new(peers.clone(), node);
                supervisor.start_child(&address, Restart::Permanent, create);
            }
        }
    }

    pub(super) fn find_link_process(&self, node: NodeId) -> Option<Address<LinkProcess>> {
        self.state.directory.borrow().link_processes.get(&node).cloned()
    }

    pub(super) fn get_link_waker(&self, node: NodeId) -> Waker {
        self.find_link_process(node).map_or(Waker::noop(), |address| address.get_waker())
    }

    /// Returns whether the cluster file or a layout has listed `node`.
    pub fn has_address(&self, node: NodeId) -> bool {
        node.get_index() < self.state.directory.borrow().addresses.len()
    }

    pub(super) fn get_address(&self, node: NodeId) -> SocketAddr {
        self.state.directory.borrow().addresses[node.get_index()]
    }
}
