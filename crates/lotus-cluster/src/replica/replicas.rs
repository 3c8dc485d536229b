//! The replicas of one node: starts their processes and routes peer frames to them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lotus_journal::{Archive, GroupId, Journal, StoredGroup};
use lotus_runtime::{Address, Class, ProcessOptions, Restart, Supervisor, System};

use super::ReplicaOptions;
use super::archiver::TransferPacer;
use super::codec::decode_frame;
use super::consensus::Consensus;
use super::group::{Group, GroupState};
use super::process::ReplicaProcess;
use crate::{NodeId, PeerHandler, Peers, Service};

/// What the replicas of a node share.
pub(super) struct Services {
    pub system: System,
    pub peers: Peers,
    pub journal: Journal,
    pub options: ReplicaOptions,
    pub pacer: TransferPacer,
}

#[derive(Default)]
struct Router {
    addresses: RefCell<BTreeMap<GroupId, Address<ReplicaProcess>>>,
}

impl PeerHandler for Router {
    fn handle_frame(&self, from: NodeId, frame: &[u8]) {
        let (group, message) = match decode_frame(frame) {
            Ok(decoded) => decoded,
            Err(error) => return tracing::error!(%from, %error, "dropped a replication frame"),
        };
        // A replica that is not running misses the frame and requests a resync when it starts.
        let address = self.addresses.borrow().get(&group).cloned();
        if let Some(address) = address {
            let _ = address.call(|process, context| process.handle_frame(from, message, context));
        }
    }

    fn handle_link_change(&self, _: NodeId) {
        self.addresses.borrow().values().for_each(Address::wake);
    }
}

/// Starts the replicas of one node.
#[derive(Clone)]
pub struct Replicas {
    services: Rc<Services>,
    router: Rc<Router>,
}

impl Replicas {
    /// Registers with `peers` for the replication and bulk services.
    pub fn new(system: &System, peers: Peers, journal: Journal, options: ReplicaOptions) -> Self {
        let router = Rc::new(Router::default());
        peers.register(Service::Replication, router.clone());
        peers.register(Service::Bulk, router.clone());
        let pacer = TransferPacer::default();
        let services = Services { system: system.clone(), peers, journal, options, pacer };
        Self { services: Rc::new(services), router }
    }

    /// Starts this node's replica of `group`, in Recovery, as a permanent child of `supervisor`.
    /// Its process is named `replica-<group>`.
    ///
    /// # Panics
    /// If this node is not a voter of `group`, or has already started it.
    pub fn start_group(
        &self,
        supervisor: &Supervisor,
        group: GroupId,
        stored: StoredGroup,
        archive: Archive,
    ) -> Group {
        let Services { system, peers, journal, options, .. } = &*self.services;
        let voters = peers.get_placement().get_voters(group).to_vec();
        let (now, node, random) =
            (system.get_time(), peers.get_local_node(), system.generate_random());
        let consensus = RefCell::new(Consensus::new(now, node, &voters, stored, *options, random));
        let subscribers = RefCell::default();
        let state = Rc::new(GroupState { id: group, voters, consensus, archive, subscribers });

        let name = format!("replica-{}", group.0);
        let address = system.create_address(name, ProcessOptions::with_class(Class::Control));
        let previous = self.router.addresses.borrow_mut().insert(group, address.clone());
        assert!(previous.is_none(), "{group:?} was already started");
        peers.subscribe_suspicion(address.get_waker());
        peers.subscribe_leaders(address.get_waker());
        journal.subscribe(group, address.get_waker());

        let (services, shared_state) = (self.services.clone(), state.clone());
        let mut is_restart = false;
        supervisor.start_child(&address, Restart::Permanent, move || {
            if std::mem::replace(&mut is_restart, true) {
                shared_state.consensus.borrow_mut().restart(services.system.get_time());
            }
            ReplicaProcess::new(services.clone(), shared_state.clone())
        });
        Group { state, address }
    }
}
