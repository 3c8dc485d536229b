//! Connects a runtime's socket ports to the virtual network.

use crate::clock::MachineClock;
use crate::network::{EndpointId, HostIndex, Network, Segment};
use lotus_runtime::{DatagramPort, ExitReason, ListenerPort, NetworkCommand, SocketPort, System};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

/// The owner of a socket. Each numbers its sockets on its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Thread {
    /// Shard 0.
    Scheduler,
    Shard(usize),
    Feed,
}

/// The open sockets of one run of a node's OS process.
#[derive(Default)]
pub(super) struct Sockets {
    /// Several shards can listen on one address.
    listeners: Vec<(Thread, ListenerPort)>,
    connections: BTreeMap<Thread, Vec<(EndpointId, SocketPort)>>,
    accepted_count: usize,
    datagram_ports: Vec<DatagramPort>,
}

impl Sockets {
    /// Delivers the connections and datagrams that have arrived, and the scheduler's bytes.
    pub fn deliver_input(
        &mut self,
        host: HostIndex,
        network: &mut Network,
        clock: &MachineClock,
        now: u64,
    ) {
        while let Some((endpoint, address)) = network.accept(host, now) {
            // Closing the last listener closes the queued connections, so there is one.
            let listeners =
                Vec::from_iter(self.listeners.iter().filter(|it| it.1.get_address() == address));
            self.accepted_count += 1;
            let (thread, listener) = listeners[self.accepted_count % listeners.len()];
            let port = listener.deliver_connection(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
            self.connections.entry(*thread).or_default().push((endpoint, port));
        }
        while let Some(datagram) = network.receive_datagram(host, now) {
            let mut ports = self.datagram_ports.iter();
            if let Some(port) = ports.find(|port| port.get_address() == datagram.destination) {
                port.deliver_datagram(datagram.source, &datagram.bytes);
            }
        }
        self.deliver_segments(Thread::Scheduler, network, clock, now);
    }

    /// Delivers what has arrived on the connections of `thread`.
    pub fn deliver_segments(
        &self,
        thread: Thread,
        network: &mut Network,
        clock: &MachineClock,
        now: u64,
    ) {
        for (endpoint, port) in self.connections.get(&thread).into_iter().flatten() {
            while let Some((time, segment)) =
                network.receive(*endpoint, now, || port.get_input_capacity())
            {
                match segment {
                    Segment::Connected => port.set_connected(),
                    Segment::Data(bytes) => {
                        port.deliver_input(&bytes, clock.convert_to_monotonic_time(time));
                    }
                    Segment::Closed => port.set_closed(),
                }
            }
        }
    }

    /// Executes the runtime's commands and sends its output at time `now`.
    pub fn flush_output(
        &mut self,
        thread: Thread,
        host: HostIndex,
        network: &mut Network,
        system: &System,
        now: u64,
    ) {
        let (listeners, connections) =
            (&mut self.listeners, self.connections.entry(thread).or_default());
        let is_shared = |listeners: &[(Thread, ListenerPort)], address| {
            listeners.iter().any(|(other, port)| *other != thread && port.get_address() == address)
        };
        let send_output = |network: &mut Network, (endpoint, port): &(EndpointId, SocketPort)| {
            if port.get_output_length() > 0 {
                port.drain_output(|bytes| network.send(*endpoint, bytes, now));
                port.add_packet_counts(network.take_packet_counts(*endpoint));
            }
        };
        while let Some(command) = system.get_network().pop_command() {
            match command {
                NetworkCommand::Listen(port)
                    if network.listen(port.get_address())
                        || is_shared(listeners, port.get_address()) =>
                {
                    listeners.push((thread, port));
                }
                NetworkCommand::Listen(port) => {
                    system
                        .stop_node(ExitReason::Error(format!("{} is in use", port.get_address())));
                }
                NetworkCommand::CloseListener(port) => {
                    let is_match = |open: &(Thread, ListenerPort)| {
                        open.0 == thread && open.1.get_id() == port.get_id()
                    };
                    if let Some(index) = listeners.iter().position(is_match) {
                        listeners.remove(index);
                        if !is_shared(listeners, port.get_address()) {
                            network.close_listener(port.get_address(), now);
                        }
                    }
                }
                NetworkCommand::Connect(port) => {
                    let endpoint = network.connect(host, port.get_remote_address(), now);
                    connections.push((endpoint, port));
                }
                NetworkCommand::BindDatagramSocket(port) => self.datagram_ports.push(port),
                NetworkCommand::ResumeInput(_) => network.wake_host(host, now),
                NetworkCommand::Close(port) => {
                    let is_match = |open: &mut (_, SocketPort)| open.1.get_id() == port.get_id();
                    for connection in connections.extract_if(.., is_match) {
                        send_output(network, &connection);
                        network.close(connection.0, now);
                    }
                }
            }
        }
        while system.get_network().pop_dirty_socket().is_some() {}
        connections.iter().for_each(|connection| send_output(network, connection));
        self.datagram_ports.retain(|port| {
            port.drain_output(|bytes, destination| {
                network.send_datagram(port.get_address(), destination, bytes, now);
            });
            !port.is_closed()
        });
    }
}
