//! Market data. Every replica serves its partition's channel: live messages, retransmissions and
//! snapshots are all a function of the committed log, so all replicas send the same.
//!
//! A `cursor` reads a channel in either encoding. The transports only frame what it yields:
//! `subscriber` on the feed port, `soup` for SoupBinTCP and `mold` for MoldUDP64.

mod backpressure;
mod channel;
mod cursor;
mod directory;
mod mold;
mod snapshot;
mod soup;
mod subscriber;

pub use mold::MoldOptions;

use lotus_access::{Acceptor, Logins};
use lotus_options::VenueOptions;
use lotus_partition::{Partition, Partitions};
use lotus_placement::Control;
use lotus_runtime::{
    Class, Process, ProcessOptions, Restart, Socket, Supervisor, SupervisorOptions, Time,
};
use lotus_transport::Peers;
use lotus_types::PartitionId;
use mold::MoldServer;
use soup::SoupConnection;
use std::net::SocketAddr;
use std::rc::Rc;
use subscriber::Subscriber;

/// What the subscriber processes of a node share.
pub struct FeedServer {
    /// The links to the other nodes.
    pub peers: Peers,
    /// The control state, which lists the nodes and their replicas.
    pub control: Control,
    /// Deadlines and limits of trading.
    pub options: VenueOptions,
    /// The members' credentials.
    pub logins: Rc<Logins>,
    /// Those of the configured nodes, indexed by node id.
    pub addresses: Vec<SocketAddr>,
    /// The node's replicas, whose channels it serves.
    pub partitions: Partitions,
}

impl FeedServer {
    /// Starts the feed port, and the ITCH servers if there is an `itch_address`, under `parent`.
    pub fn start(self, parent: &Supervisor, itch_address: Option<SocketAddr>, mold: MoldOptions) {
        let supervisor = parent.start_supervisor("feed", SupervisorOptions::default());
        let address = self.addresses[self.peers.get_local_node().get_index()];
        let server = Rc::new(self);
        server.start_listener(
            &supervisor,
            ["feed-listener", "subscriber"],
            address,
            Subscriber::new,
        );
        let Some(address) = itch_address else { return };
        server.start_listener(&supervisor, ["soup-listener", "soup"], address, SoupConnection::new);
        if mold.is_enabled() {
            let options = ProcessOptions::with_class(Class::Flush);
            let process = parent.get_system().create_address("mold", options);
            supervisor.start_child(&process, Restart::Permanent, move || {
                MoldServer::new(server.clone(), address, mold.clone())
            });
        }
    }

    /// Starts a process from `create_process` for each connection to `address`.
    fn start_listener<P: Process>(
        self: &Rc<Self>,
        supervisor: &Supervisor,
        [listener_name, process_name]: [&'static str; 2],
        address: SocketAddr,
        create_process: fn(Rc<Self>, Socket, Time) -> P,
    ) {
        let (server, connections) = (self.clone(), supervisor.clone());
        let start_connection = Rc::new(move |socket| {
            let system = connections.get_system();
            let address =
                system.create_address(process_name, ProcessOptions::with_class(Class::Flush));
            let process = create_process(server.clone(), socket, system.get_time());
            connections.start_temporary_child(&address, process);
        });
        let options = ProcessOptions::with_class(Class::Background);
        let listener = supervisor.get_system().create_address(listener_name, options);
        supervisor.start_child(&listener, Restart::Permanent, move || {
            Acceptor::new(address, start_connection.clone())
        });
    }

    fn find_partition(&self, id: PartitionId) -> Option<Rc<Partition>> {
        self.partitions.find_partition(id)
    }
}
