//! The feed port. Every replica serves its partition's channel: live messages, retransmissions
//! and snapshots are all a function of the committed log, so all replicas send the same.

mod channel;
mod snapshot;
mod subscriber;

use crate::connection::Acceptor;
use crate::options::VenueOptions;
use crate::partition::Partition;
use crate::reference::Logins;
use lotus_cluster::Peers;
use lotus_runtime::{Class, ProcessOptions, Restart, Supervisor, SupervisorOptions};
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use subscriber::Subscriber;

/// What the subscriber processes of a node share.
pub(crate) struct FeedServer {
    pub peers: Peers,
    pub options: VenueOptions,
    pub logins: Rc<Logins>,
    /// Indexed by node id.
    pub addresses: Vec<SocketAddr>,
    pub partitions: BTreeMap<PartitionId, Rc<Partition>>,
}

impl FeedServer {
    pub fn start(self, parent: &Supervisor) {
        let system = parent.get_system().clone();
        let supervisor = parent.start_supervisor("feed", SupervisorOptions::default());
        let address = self.addresses[self.peers.get_local_node().get_index()];
        let listener =
            system.create_address("feed-listener", ProcessOptions::with_class(Class::Background));
        let (server, subscribers) = (Rc::new(self), supervisor.clone());
        let start_subscriber = Rc::new(move |socket| {
            let address =
                system.create_address("subscriber", ProcessOptions::with_class(Class::Flush));
            let subscriber = Subscriber::new(server.clone(), socket, system.get_time());
            subscribers.start_temporary_child(&address, subscriber);
        });
        supervisor.start_child(&listener, Restart::Permanent, move || {
            Acceptor::new(address, start_subscriber.clone())
        });
    }
}
