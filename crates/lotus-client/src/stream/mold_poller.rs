//! Runs MoldUDP64 receivers on real sockets.

use super::{MoldReceiver, StreamEvent, StreamPosition};
use crate::poller::Clock;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use socket2::{Domain, Socket, Type};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// The kernel lowers this to `net.core.rmem_max`.
const RECEIVE_BUFFER_SIZE: usize = 8 << 20;
/// Most datagrams read from one socket in one iteration.
const MAX_READ_COUNT: usize = 64;

/// Where MoldUDP64 packets arrive.
#[derive(Clone, Debug)]
pub struct MoldOptions {
    /// For each line, the multicast or local address of channel 0. Channel n adds n to the port.
    pub lines: Vec<SocketAddr>,
    /// The local address that joins the groups and sends the re-requests.
    pub interface: IpAddr,
}

#[derive(Debug)]
pub(super) struct MoldPoller {
    options: MoldOptions,
    poll: Poll,
    ready: Events,
    /// Each with the index of its receiver.
    sockets: Vec<(UdpSocket, usize)>,
    /// Each with the index of the socket for its re-requests.
    receivers: Vec<(MoldReceiver, usize)>,
    readable_indexes: BTreeSet<usize>,
    buffer: Vec<u8>,
    events: Vec<StreamEvent>,
    clock: Clock,
    pub request_count: u64,
}

impl MoldPoller {
    pub fn new(mut options: MoldOptions) -> io::Result<Self> {
        options.lines.sort_unstable();
        options.lines.dedup();
        Ok(Self {
            options,
            poll: Poll::new()?,
            ready: Events::with_capacity(1024),
            sockets: Vec::new(),
            receivers: Vec::new(),
            readable_indexes: BTreeSet::new(),
            buffer: vec![0; u16::MAX.into()],
            events: Vec::new(),
            clock: Clock::start()?,
            request_count: 0,
        })
    }

    pub fn add_channel(&mut self, start: StreamPosition) -> io::Result<()> {
        let partition = start.session.partition;
        for line in self.options.lines.clone() {
            let port = line.port().checked_add(partition.0).ok_or_else(|| {
                io::Error::other(format!("line {line} has no port for channel {partition}"))
            })?;
            self.add_socket(SocketAddr::new(line.ip(), port))?;
        }
        self.add_socket(SocketAddr::new(self.options.interface, 0))?;
        self.receivers.push((MoldReceiver::new(start), self.sockets.len() - 1));
        Ok(())
    }

    fn add_socket(&mut self, address: SocketAddr) -> io::Result<()> {
        let mut socket = bind_socket(address, self.options.interface).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot receive on {address}: {error}"))
        })?;
        self.poll.registry().register(
            &mut socket,
            Token(self.sockets.len()),
            Interest::READABLE,
        )?;
        self.sockets.push((socket, self.receivers.len()));
        Ok(())
    }

    pub fn find_stalled_position(&self, timeout: Duration) -> Option<StreamPosition> {
        let mut gaps = self.receivers.iter().filter_map(|(receiver, _)| receiver.get_gap());
        Some(gaps.find(|&(_, unanswered_ns)| Duration::from_nanos(unanswered_ns) > timeout)?.0)
    }

    /// Shortens `timeout` to the time until this poller has work, unless a datagram arrives first.
    pub fn limit_timeout(&self, timeout: Duration) -> Duration {
        let deadlines =
            self.receivers.iter().filter_map(|(receiver, _)| receiver.get_next_deadline());
        let deadline = if self.readable_indexes.is_empty() { deadlines.min() } else { Some(0) };
        let remaining_time = deadline.unwrap_or(u64::MAX).saturating_sub(self.clock.get_time());
        timeout.min(Duration::from_nanos(remaining_time))
    }

    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(u64, StreamEvent),
    ) -> io::Result<()> {
        let timeout = self.limit_timeout(timeout);
        match self.poll.poll(&mut self.ready, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        self.readable_indexes.extend(self.ready.iter().map(|event| event.token().0));
        self.readable_indexes.retain(|&index| {
            let (socket, receiver_index) = &self.sockets[index];
            (0..MAX_READ_COUNT).all(|_| match socket.recv_from(&mut self.buffer) {
                Ok((length, source)) => {
                    let (now, (receiver, _)) =
                        (self.clock.get_time(), &mut self.receivers[*receiver_index]);
                    receiver.handle_datagram(now, source, &self.buffer[..length], &mut self.events);
                    self.events.drain(..).for_each(|event| handle_event(now, event));
                    true
                }
                Err(error) => error.kind() != ErrorKind::WouldBlock,
            })
        });
        let now = self.clock.get_time();
        for (receiver, socket_index) in &mut self.receivers {
            if let Some((request, server)) = receiver.poll_request(now) {
                self.request_count += 1;
                // A request that cannot be sent is repeated like one that was lost.
                let _ = self.sockets[*socket_index].0.send_to(&request, server);
            }
        }
        Ok(())
    }
}

fn bind_socket(address: SocketAddr, interface: IpAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    if address.ip().is_multicast() {
        let (IpAddr::V4(group), IpAddr::V4(interface)) = (address.ip(), interface) else {
            return Err(io::Error::other("multicast needs an IPv4 group and interface"));
        };
        // Every program on the host that joins the group gets every packet.
        socket.set_reuse_address(true)?;
        socket.join_multicast_v4(&group, &interface)?;
    }
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}
