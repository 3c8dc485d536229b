//! The node's UDP socket, and one connection's use of it.

use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;

use lotus_runtime::{PacketCounts, Time};
use lotus_tls::TlsSession;
use mio::net::{TcpStream, UdpSocket};
use socket2::SockRef;
use zerocopy::{FromBytes, IntoBytes};

use super::authentication::{Authenticator, TAG_LENGTH};
use super::receiver::Receiver;
use super::sender::{DatagramPath, Sender};
use super::{ConnectionId, MAGIC, Preamble, SegmentHeader};

/// The kernel lowers this to `net.core.rmem_max`.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// A datagram is also no longer than the connection's TCP segments, so it is not fragmented.
const MAX_DATAGRAM_LENGTH: usize = 8960;

/// The UDP socket at the node's peer address.
pub(crate) struct PeerSocket {
    pub socket: UdpSocket,
    address: SocketAddr,
    /// `Some` if the kernel may hold datagrams, none of which is older than this time.
    pub input_time: Option<Time>,
}

impl PeerSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
        Ok(Self { address: socket.local_addr()?, socket, input_time: None })
    }

    /// Returns the next datagram and its earliest arrival time.
    pub fn read_datagram<'a>(&mut self, buffer: &'a mut [u8]) -> Option<(&'a [u8], Time)> {
        let input_time = self.input_time?;
        match rustix::net::recv(&self.socket, &mut *buffer, rustix::net::RecvFlags::empty()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.input_time = None;
                None
            }
            result => Some((&buffer[..result.map_or(0, |(length, _)| length)], input_time)),
        }
    }
}

/// Where the datagrams of one connection go.
struct Destination {
    /// Opened by the first datagram. A connected socket keeps its route and has its own buffer.
    socket: Option<UdpSocket>,
    local_address: SocketAddr,
    address: SocketAddr,
    max_length: usize,
    /// Starts with the remote [`ConnectionId`].
    buffer: Vec<u8>,
}

impl DatagramPath for (&mut Option<Destination>, &Authenticator) {
    fn get_max_length(&self) -> usize {
        self.0.as_ref().map_or(0, |destination| destination.max_length)
    }

    fn send_segment(&mut self, header: &SegmentHeader, payload: &[u8]) {
        let (Some(Destination { socket, local_address, address, buffer, .. }), authenticator) =
            self
        else {
            return;
        };
        buffer.truncate(size_of::<ConnectionId>());
        buffer.extend_from_slice(header.as_bytes());
        buffer.extend_from_slice(payload);
        authenticator.append_tag(buffer);
        // A failure is a lost datagram.
        if socket.is_none() {
            *socket = UdpSocket::bind(*local_address)
                .and_then(|socket| socket.connect(*address).map(|()| socket))
                .ok();
        }
        if let Some(socket) = socket {
            let _ = rustix::net::send(socket, buffer, rustix::net::SendFlags::empty());
        }
    }
}

/// One connection's state.
pub(crate) struct DualPath {
    /// `None` if the node has no UDP socket.
    local: Option<(SocketAddr, Preamble)>,
    is_dialer: bool,
    /// Whether the output has segments. The first write decides: an acceptor follows its dialer.
    has_segments: Option<bool>,
    destination: Option<Destination>,
    authenticator: Authenticator,
    sender: Sender,
    receiver: Receiver,
}

impl DualPath {
    pub fn new(socket: Option<&PeerSocket>, key: usize, is_dialer: bool) -> Box<Self> {
        let local = socket.zip(getrandom::u64().ok()).map(|(local, nonce)| {
            let id = ConnectionId { key: (key as u32).into(), nonce: nonce.into() };
            (local.address, Preamble { magic: MAGIC, id, port: local.address.port().into() })
        });
        Box::new(Self {
            local,
            is_dialer,
            has_segments: None,
            destination: None,
            authenticator: Authenticator::default(),
            sender: Sender::default(),
            receiver: Receiver::default(),
        })
    }

    /// Returns the key of the connection that `datagram` claims to belong to.
    pub fn read_key(datagram: &[u8]) -> Option<usize> {
        Some(ConnectionId::read_from_prefix(datagram).ok()?.0.key.get() as usize)
    }

    /// Must precede each datagram's input and each write of a connection with TLS.
    pub fn update_key(&mut self, session: Option<&TlsSession>) {
        session.inspect(|session| self.authenticator.update_key(session));
    }

    /// Returns the totals of the datagrams that were sent.
    pub fn get_packet_counts(&self) -> PacketCounts {
        self.sender.packet_counts
    }

    /// Returns when the writer must be flushed next.
    pub fn get_timeout(&self) -> Option<Time> {
        self.sender.get_timeout()
    }

    /// Passes the part of the stream that `bytes`, read from `socket`, completes to `deliver`.
    pub fn handle_tcp_input(
        &mut self,
        socket: &TcpStream,
        bytes: &[u8],
        deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.receiver.handle_tcp_input(bytes, &mut self.sender, deliver)?;
        // A socket without an address has been reset, which a later read reports.
        if let Some(remote) = self.receiver.remote_preamble.take()
            && let Some((mut local_address, _)) = self.local
            && let Ok(mut address) = socket.peer_addr()
            && let Ok(segment_size) = SockRef::from(socket).tcp_mss()
        {
            let header_length = size_of::<(ConnectionId, SegmentHeader)>() + TAG_LENGTH;
            let datagram_length = MAX_DATAGRAM_LENGTH.min(segment_size as usize);
            // This keeps the scope id of a link-local IPv6 address.
            local_address.set_port(0);
            address.set_port(remote.port.get());
            self.destination = Some(Destination {
                socket: None,
                local_address,
                address,
                max_length: datagram_length.saturating_sub(header_length),
                buffer: remote.id.as_bytes().to_vec(),
            });
        }
        Ok(())
    }

    /// Like [`handle_tcp_input`](Self::handle_tcp_input). Ignores another connection's `datagram`.
    pub fn handle_datagram(
        &mut self,
        datagram: &[u8],
        deliver: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(datagram) = self.authenticator.verify_tag(datagram) else { return Ok(()) };
        match self.local.as_ref().and_then(|(_, local)| datagram.strip_prefix(local.id.as_bytes()))
        {
            Some(segment) => self.receiver.handle_datagram(segment, &mut self.sender, deliver),
            None => Ok(()),
        }
    }

    /// Returns the stream's writer, which must be flushed. A `now` of `Time::MAX` leaves nothing to
    /// a later retransmission.
    pub fn get_writer<'a>(&'a mut self, socket: &'a TcpStream, now: Time) -> impl Write + 'a {
        Writer { path: self, socket, now }
    }
}

struct Writer<'a> {
    path: &'a mut DualPath,
    socket: &'a TcpStream,
    now: Time,
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let DualPath {
            local,
            is_dialer,
            has_segments,
            destination,
            authenticator,
            sender,
            receiver,
        } = self.path;
        let has_segments = *has_segments.get_or_insert_with(|| {
            let local = local.as_ref().filter(|_| *is_dialer || destination.is_some());
            local.inspect(|(_, preamble)| sender.tcp_output.extend(preamble.as_bytes())).is_some()
        });
        if !has_segments || bytes.is_empty() {
            return self.socket.write(bytes);
        }
        let acknowledgement = receiver.get_acknowledgement();
        receiver.has_unreported_probe = false;
        Ok(sender.write(bytes, acknowledgement, self.now, &mut (destination, &*authenticator)))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.path.sender.flush(self.path.receiver.get_acknowledgement(), self.now, self.socket)
    }
}
