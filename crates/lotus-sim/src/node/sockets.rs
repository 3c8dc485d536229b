//! Connects a runtime's socket ports to the virtual network.

use crate::clock::MachineClock;
use crate::network::{EndpointId, HostIndex, Network, Segment};
use lotus_runtime::{DatagramPort, ExitReason, ListenerPort, NetworkCommand, SocketPort, System};
use std::net::{Ipv4Addr, SocketAddr};

/// The owner of a socket. Each numbers its sockets on its own.
#[derive(Clone, Copy)]
pub(super) enum Thread {
    Scheduler,
    Feed,
}

/// The open sockets of one run of a node's OS process.
#[derive(Default)]
pub(super) struct Sockets {
    /// Both are indexed by [`Thread`].
    listeners: [Vec<ListenerPort>; 2],
    connections: [Vec<(EndpointId, SocketPort)>; 2],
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
            let listener = self.listeners.iter().zip(&mut self.connections).find_map(
                |(ports, connections)| {
                    Some((ports.iter().find(|port| port.get_address() == address)?, connections))
                },
            );
            let (listener, connections) =
                listener.expect("closing a listener closes its queued connections");
            let port = listener.deliver_connection(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
            connections.push((endpoint, port));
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
        for (endpoint, port) in &self.connections[thread as usize] {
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
            (&mut self.listeners[thread as usize], &mut self.connections[thread as usize]);
        let send_output = |network: &mut Network, (endpoint, port): &(EndpointId, SocketPort)| {
            if port.get_output_length() > 0 {
                port.drain_output(|bytes| network.send(*endpoint, bytes, now));
            }
        };
        while let Some(command) = system.get_network().pop_command() {
            match command {
                NetworkCommand::Listen(port) if network.listen(port.get_address()) => {
                    listeners.push(port);
                }
                NetworkCommand::Listen(port) => {
                    system
                        .stop_node(ExitReason::Error(format!("{} is in use", port.get_address())));
                }
                NetworkCommand::CloseListener(port) => {
                    for open in listeners.extract_if(.., |open| open.get_id() == port.get_id()) {
                        network.close_listener(open.get_address(), now);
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
