//! Follows changes of the node list: starts a link process for each new node, and refuses new links
//! with removed ones.

use super::LinkProcess;
use super::handshake::VersionRange;
use crate::{NodeId, Peers, Placement};
use lotus_runtime::{Address, Class, ProcessOptions, Restart, Supervisor, Waker};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;

/// The nodes that the local node knows.
pub(crate) struct Directory {
    pub placement: Rc<Placement>,
    /// Indexed by node id.
    pub addresses: Vec<SocketAddr>,
    pub link_processes: BTreeMap<NodeId, Address<LinkProcess>>,
    pub supervisor: Supervisor,
}

impl Peers {
    /// Returns the nodes and the target voters, as far as this node knows them.
    pub fn get_placement(&self) -> Rc<Placement> {
        self.state.directory.borrow().placement.clone()
    }

    /// Replaces the placement. Nodes that only the old one has stay, because the configuration can
    /// be newer than the control state. `get_address` is called for each new node.
    pub(crate) fn set_placement(
        &self,
        mut placement: Placement,
        get_address: impl Fn(NodeId) -> SocketAddr,
    ) {
        let old = self.get_placement();
        for node in old.iterate_nodes().skip(placement.get_node_count()) {
            placement.add_node(old.get_node(node));
        }
        let mut directory = self.state.directory.borrow_mut();
        let new_nodes = placement.iterate_nodes().skip(old.get_node_count());
        directory.addresses.extend(new_nodes.map(get_address));
        directory.placement = Rc::new(placement);
        drop(directory);
        self.start_link_processes();
        self.refresh_view();
        self.wake_suspicion_subscribers();
    }

    /// Sets the protocol versions that later handshakes offer.
    pub(crate) fn set_versions(&self, versions: VersionRange) {
        self.state.authenticator.borrow_mut().set_versions(versions);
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

    pub(super) fn get_address(&self, node: NodeId) -> SocketAddr {
        self.state.directory.borrow().addresses[node.get_index()]
    }
}
