//! In-memory TCP for the harness. Each direction of a connection is a FIFO queue of segments.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use crate::{ExitReason, ListenerPort, NetworkCommand, PacketCounts, SocketPort, System, Time};

/// The most bytes in flight in one direction, standing in for the kernel's buffers.
const WINDOW_SIZE: usize = 256 << 10;

enum Segment {
    Connect,
    Accept,
    Data(Vec<u8>),
    Close,
}

struct Endpoint {
    node: usize,
    /// `None` before the connection is accepted and after this end has closed.
    port: Option<SocketPort>,
    /// The segments on their way to this end, with their arrival times.
    inbound: VecDeque<(Time, Segment)>,
    inbound_byte_count: usize,
}

impl Endpoint {
    fn new(node: usize, port: Option<SocketPort>) -> Endpoint {
        Endpoint { node, port, inbound: VecDeque::new(), inbound_byte_count: 0 }
    }
}

struct Connection {
    address: SocketAddr,
    /// The connecting end, then the accepting end.
    ends: [Endpoint; 2],
    last_send_time: Time,
    /// Whether nothing arrives any more, in either direction.
    is_stalled: bool,
    /// The segments with data that each end has sent.
    segment_counts: [u32; 2],
}

/// The faults of the path between two nodes, in both directions.
#[derive(Clone, Copy, Default)]
pub struct PathFaults {
    /// Added to the one-way delay of data.
    pub delay: Duration,
    /// A longer segment stalls its connection, as on a path with a smaller MTU and no ICMP.
    pub max_segment_length: Option<usize>,
    /// One in this many segments is reported as lost. Its retransmission takes no time.
    pub loss_interval: Option<u32>,
}

impl Connection {
    fn send_output(&mut self, side: usize, window_size: usize, arrival_time: Time) -> bool {
        let Some(port) = self.ends[side].port.clone() else { return false };
        let remote = &mut self.ends[1 - side];
        let sent_count = port.drain_output(|bytes| {
            let count = bytes.len().min(window_size.saturating_sub(remote.inbound_byte_count));
            if count > 0 {
                remote.inbound.push_back((arrival_time, Segment::Data(bytes[..count].to_vec())));
            }
            count
        });
        remote.inbound_byte_count += sent_count;
        if sent_count > 0 {
            self.last_send_time = arrival_time;
        }
        sent_count > 0
    }

    fn close(&mut self, side: usize, arrival_time: Time) {
        self.ends[side].port = None;
        self.ends[1 - side].inbound.push_back((arrival_time, Segment::Close));
    }
}

#[derive(Default)]
pub(super) struct MemoryNetwork {
    pub latency: Duration,
    listeners: BTreeMap<SocketAddr, (usize, ListenerPort)>,
    connections: Vec<Connection>,
    blocked_links: BTreeSet<(usize, usize)>,
    pub path_faults: BTreeMap<[usize; 2], PathFaults>,
}

impl MemoryNetwork {
    pub fn stall_idle_connections(&mut self, idle_since: Time) {
        for connection in &mut self.connections {
            connection.is_stalled |= connection.last_send_time <= idle_since;
        }
    }

    pub fn set_blocked(&mut self, from: usize, to: usize, is_blocked: bool, now: Time) {
        if is_blocked {
            self.blocked_links.insert((from, to));
        } else if self.blocked_links.remove(&(from, to)) {
            for connection in &mut self.connections {
                for side in 0..2 {
                    if (connection.ends[1 - side].node, connection.ends[side].node) == (from, to) {
                        let inbound = &mut connection.ends[side].inbound;
                        inbound.iter_mut().for_each(|(time, _)| *time = now.max(*time));
                    }
                }
            }
        }
    }

    pub fn reset_connections(&mut self, first: usize, second: usize) {
        self.connections.retain(|connection| {
            let nodes = connection.ends.each_ref().map(|end| end.node);
            let is_reset = nodes == [first, second] || nodes == [second, first];
            if is_reset {
                connection.ends.iter().flat_map(|end| &end.port).for_each(SocketPort::set_closed);
            }
            !is_reset
        });
    }

    pub fn disconnect_node(&mut self, node: usize, now: Time) {
        self.listeners.retain(|_, (owner, _)| *owner != node);
        self.close_where(now, false, |end| end.node == node);
    }

    /// Closes each open end for which `predicate` holds.
    fn close_where(&mut self, now: Time, flush: bool, predicate: impl Fn(&Endpoint) -> bool) {
        for connection in &mut self.connections {
            for side in 0..2 {
                if connection.ends[side].port.is_some() && predicate(&connection.ends[side]) {
                    if flush {
                        connection.send_output(side, WINDOW_SIZE, now + self.latency);
                    }
                    connection.close(side, now + self.latency);
                }
            }
        }
    }

    pub fn get_next_arrival(&self, now: Time) -> Option<Time> {
        let ends = self.connections.iter().flat_map(|connection| &connection.ends);
        ends.filter_map(|end| Some(end.inbound.front()?.0)).filter(|&time| time > now).min()
    }

    /// Executes the commands of `node` and sends its output. Returns whether there was any.
    pub fn collect(&mut self, node: usize, system: &System, now: Time) -> bool {
        let network = system.get_network();
        let mut has_progressed = false;
        while let Some(command) = network.pop_command() {
            self.execute(node, system, command, now);
            has_progressed = true;
        }
        while network.pop_dirty_socket().is_some() {}
        for connection in &mut self.connections {
            let nodes = connection.ends.each_ref().map(|end| end.node);
            let faults = self.path_faults.get(&nodes).copied().unwrap_or_default();
            for side in (0..2).filter(|&side| nodes[side] == node) {
                let previous_count = connection.ends[1 - side].inbound_byte_count;
                let arrival_time = now + self.latency + faults.delay;
                has_progressed |= connection.send_output(side, WINDOW_SIZE, arrival_time);
                let length = connection.ends[1 - side].inbound_byte_count - previous_count;
                connection.is_stalled |= faults.max_segment_length.is_some_and(|max| length > max);
                if let Some(port) = connection.ends[side].port.as_ref().filter(|_| length > 0) {
                    let count = &mut connection.segment_counts[side];
                    *count += 1;
                    let is_lost =
                        faults.loss_interval.is_some_and(|interval| count.is_multiple_of(interval));
                    port.add_packet_counts(PacketCounts {
                        sent_count: 1,
                        lost_count: is_lost.into(),
                    });
                }
            }
        }
        has_progressed
    }

    fn execute(&mut self, node: usize, system: &System, command: NetworkCommand, now: Time) {
        match command {
            NetworkCommand::Listen(port) => {
                let address = port.get_address();
                if let Entry::Vacant(entry) = self.listeners.entry(address) {
                    entry.insert((node, port));
                } else {
                    system.stop_node(ExitReason::Error(format!("address {address} is in use")));
                }
            }
            NetworkCommand::CloseListener(port) => {
                let id = port.get_id();
                self.listeners.retain(|_, (owner, open)| (*owner, open.get_id()) != (node, id));
            }
            NetworkCommand::Connect(port) => {
                let address = port.get_remote_address();
                // Without a listener, this node refuses the connection after the usual delay.
                let remote_node = self.listeners.get(&address).map_or(node, |listener| listener.0);
                let mut remote = Endpoint::new(remote_node, None);
                remote.inbound.push_back((now + self.latency, Segment::Connect));
                let ends = [Endpoint::new(node, Some(port)), remote];
                self.connections.push(Connection {
                    address,
                    ends,
                    last_send_time: now,
                    is_stalled: false,
                    segment_counts: [0; 2],
                });
            }
            NetworkCommand::ResumeInput(_) => {}
            NetworkCommand::BindDatagramSocket(_) => panic!("the test network has no UDP"),
            NetworkCommand::Close(port) => self.close_where(now, true, |end| {
                end.node == node && end.port.as_ref().map(SocketPort::get_id) == Some(port.get_id())
            }),
        }
    }

    /// Delivers the segments that have reached `node`. Returns whether there were any.
    pub fn deliver(&mut self, node: usize, now: Time, clock_offset: Duration) -> bool {
        let mut has_progressed = false;
        for index in 0..self.connections.len() {
            for side in 0..2 {
                let Connection { ends, is_stalled, .. } = &self.connections[index];
                let link = (ends[1 - side].node, ends[side].node);
                if link.1 == node && !is_stalled && !self.blocked_links.contains(&link) {
                    while self.deliver_segment(index, side, now, clock_offset) {
                        has_progressed = true;
                    }
                }
            }
        }
        let is_in_use = |end: &Endpoint| end.port.is_some() || !end.inbound.is_empty();
        self.connections.retain(|connection| connection.ends.iter().any(is_in_use));
        has_progressed
    }

    fn deliver_segment(&mut self, index: usize, side: usize, now: Time, offset: Duration) -> bool {
        let connection = &mut self.connections[index];
        let end = &mut connection.ends[side];
        let Some((time, segment)) = end.inbound.front_mut().filter(|(time, _)| *time <= now) else {
            return false;
        };
        let mut reply = None;
        match (segment, &end.port) {
            (Segment::Connect, _) => match self.listeners.get(&connection.address) {
                Some((owner, listener)) if *owner == end.node => {
                    if !listener.can_accept() {
                        return false;
                    }
                    end.port = Some(listener.deliver_connection((Ipv4Addr::LOCALHOST, 0).into()));
                    reply = Some(Segment::Accept);
                }
                _ => reply = Some(Segment::Close),
            },
            (Segment::Data(bytes), Some(port)) => {
                let count = bytes.len().min(port.get_input_capacity());
                port.deliver_input(bytes.drain(..count).as_slice(), *time + offset);
                end.inbound_byte_count -= count;
                if !bytes.is_empty() {
                    return count > 0;
                }
            }
            (Segment::Accept, Some(port)) => port.set_connected(),
            (Segment::Close, Some(port)) => port.set_closed(),
            (_, None) => {}
        }
        end.inbound.pop_front();
        connection.ends[1 - side].inbound.extend(reply.map(|reply| (now + self.latency, reply)));
        true
    }
}
