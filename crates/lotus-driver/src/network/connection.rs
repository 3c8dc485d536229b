//! One TCP connection. Readiness is edge-triggered, so it is remembered here.

use std::io;

use lotus_runtime::{SocketPort, Time};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::dual_path::DualPath;
use super::faults::{DelayQueue, LinkFaults, PeerFaults};
use super::handshakes::HandshakeRole;
use super::linger::Linger;
use super::loss::{LossMeter, MILLION, set_inbound_loss};
use super::stream::Stream;

/// The most bytes that one iteration encrypts and sends for one client, unless it is closing.
const MAX_CLIENT_WRITE_SIZE: usize = 256 << 10;

pub(super) enum ReadResult {
    /// Nothing more can be read until an event, a `ResumeInput` or a change of the faults.
    Waiting,
    /// The kernel may hold more input.
    Incomplete,
    /// The connection was established, so its output can be sent.
    Connected,
    /// The TLS handshake can advance.
    Handshaking,
    Closed,
}

pub(super) enum WriteResult {
    /// Nothing more can be sent until new output, an event or a change of the faults.
    Waiting,
    /// Delayed output or a retransmission is due at this time.
    DelayedUntil(Time),
    /// The connection can be closed.
    Finished,
}

pub(super) struct Connection {
    pub port: SocketPort,
    /// `None` until an outbound connection is dialed, and during a step of the handshake.
    pub stream: Option<Stream>,
    has_socket: bool,
    /// `Some` until the TLS handshake has finished.
    pub handshake_role: Option<HandshakeRole>,
    /// The connection was accepted, and the driver has not seen its account yet.
    pub is_unauthenticated: bool,
    pub is_connecting: bool,
    /// `Some` if the kernel may hold input, none of which is older than this time. Only a read
    /// that empties the kernel's buffer clears it, so a backlog stays old to its last byte.
    pub input_time: Option<Time>,
    /// The time of its entry among the write timers, or `Time::MAX`.
    pub write_time: Time,
    /// Moves to `stream` when that is created.
    pub dual_path: Option<Box<DualPath>>,
    /// The remote end has closed or reset the connection.
    pub is_hung_up: bool,
    /// The remote end has sent TCP urgent data at some time.
    pub has_urgent_data: bool,
    pub is_send_buffer_full: bool,
    /// The process has dropped its socket.
    pub is_closing: bool,
    /// `Some` if the close waits for the client.
    pub linger: Option<Box<Linger>>,
    /// The connection has had a peer tag while both directions were unblocked.
    has_reached_peer: bool,
    is_descriptor_raised: bool,
    delay_queue: Option<Box<DelayQueue>>,
    /// The injected loss that the socket has.
    loss_ppm: u32,
    loss_meter: LossMeter,
    send_limiter: lotus_types::SendLimiter,
}

impl Connection {
    pub fn new(port: SocketPort) -> Connection {
        Connection {
            port,
            stream: None,
            has_socket: false,
            handshake_role: None,
            is_unauthenticated: false,
            is_connecting: false,
            input_time: None,
            write_time: Time::MAX,
            dual_path: None,
            is_hung_up: false,
            has_urgent_data: false,
            is_send_buffer_full: false,
            is_closing: false,
            linger: None,
            has_reached_peer: false,
            is_descriptor_raised: false,
            delay_queue: None,
            loss_ppm: 0,
            loss_meter: LossMeter::default(),
            send_limiter: Default::default(),
        }
    }

    pub fn attach_stream(
        &mut self,
        mut stream: TcpStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        // BBR, the default on some hosts, paces a burst at the rate of the quiet traffic before it.
        // Reno does not pace and is always allowed. A failure only costs that time.
        #[cfg(target_os = "linux")]
        let _ = rustix::net::sockopt::set_tcp_congestion(&stream, "reno");
        let interests = Interest::READABLE | Interest::WRITABLE;
        #[cfg(target_os = "linux")]
        let interests = interests | Interest::PRIORITY;
        registry.register(&mut stream, token, interests)?;
        self.stream =
            Some(Stream { socket: stream, session: None, dual_path: self.dual_path.take() });
        self.has_socket = true;
        Ok(())
    }

    /// Starts connecting, unless that has happened or the peer is blocked.
    pub fn dial(
        &mut self,
        faults: &PeerFaults,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        if self.has_socket || self.is_closing || self.apply_faults(faults).is_outbound_blocked {
            return Ok(());
        }
        self.is_connecting = true;
        self.attach_stream(TcpStream::connect(self.port.get_remote_address())?, registry, token)
    }

    pub fn is_peer(&self) -> bool {
        self.port.get_peer_tag().is_some()
    }

    /// Returns the faults of this connection, and records whether it has reached its peer.
    pub fn apply_faults(&mut self, faults: &PeerFaults) -> LinkFaults {
        let Some(peer_tag) = self.port.get_peer_tag() else { return LinkFaults::default() };
        let link = faults.get_link_faults(peer_tag);
        if let Some(stream) = &mut self.stream
            && !std::mem::replace(&mut self.is_descriptor_raised, true)
        {
            crate::descriptors::raise_descriptor(&mut stream.socket);
        }
        if let Some(stream) = &self.stream
            && std::mem::replace(&mut self.loss_ppm, link.loss_ppm) != link.loss_ppm
            && let Err(error) = set_inbound_loss(&stream.socket, link.loss_ppm)
        {
            tracing::warn!(%error, "cannot inject packet loss");
        }
        self.has_reached_peer |= !link.is_inbound_blocked && !link.is_outbound_blocked;
        if self.has_reached_peer {
            link
        } else {
            LinkFaults { is_inbound_blocked: true, is_outbound_blocked: true, ..link }
        }
    }

    /// Reads once, at most `buffer.len()` bytes. Returns the byte count and what to do next.
    pub fn read(&mut self, buffer: &mut [u8], faults: &PeerFaults) -> (usize, ReadResult) {
        if let (Some(linger), Some(stream)) = (&mut self.linger, &mut self.stream) {
            return linger.discard_input(stream, buffer);
        }
        let is_held = self.is_closing || self.apply_faults(faults).is_inbound_blocked;
        let (Some(stream), Some(input_time), false) = (&mut self.stream, self.input_time, is_held)
        else {
            return (0, ReadResult::Waiting);
        };
        if self.is_connecting {
            return (0, self.complete_connect());
        }
        if self.handshake_role.is_some() {
            return (0, ReadResult::Handshaking);
        }
        let capacity = self.port.get_input_capacity();
        if capacity == 0 {
            return (0, ReadResult::Waiting);
        }
        let size = buffer.len().min(stream.get_read_size(capacity));
        let deliver = |bytes: &[u8]| self.port.deliver_input(bytes, input_time);
        let Ok(count) = stream.read(&mut buffer[..size], deliver) else {
            return (0, ReadResult::Closed);
        };
        if self.may_have_more_input(count, size) {
            return (count, ReadResult::Incomplete);
        }
        self.input_time = None;
        (count, ReadResult::Waiting)
    }

    /// Delivers `datagram`, or drops it if the connection takes no input now.
    pub fn handle_datagram(
        &mut self,
        datagram: &[u8],
        input_time: Time,
        faults: &PeerFaults,
    ) -> io::Result<()> {
        let is_held = self.is_closing || self.apply_faults(faults).is_inbound_blocked;
        let is_lost = self.loss_ppm > 0
            && getrandom::u32().is_ok_and(|number| number % MILLION < self.loss_ppm);
        let is_open = !is_held && !is_lost && self.handshake_role.is_none();
        match &mut self.stream {
            Some(stream) if is_open && self.port.get_input_capacity() > 0 => {
                stream.handle_datagram(datagram, |bytes| self.port.deliver_input(bytes, input_time))
            }
            _ => Ok(()),
        }
    }

    /// A short read has emptied the kernel's buffer (see epoll(7)), which saves a second call.
    /// After a hang-up no further event comes, so reading continues to the end of the stream.
    /// A read also stops at an urgent byte (see sockatmark(3)), which `EPOLLPRI` announces.
    pub fn may_have_more_input(&self, read_count: usize, read_size: usize) -> bool {
        read_count == read_size
            || (self.is_hung_up && read_count > 0)
            || (self.has_urgent_data && self.stream.as_ref().is_some_and(Stream::has_input))
    }

    fn complete_connect(&mut self) -> ReadResult {
        let Some(stream) = &self.stream else { return ReadResult::Waiting };
        match (stream.socket.take_error(), stream.socket.peer_addr()) {
            (Ok(None), Ok(_)) => {
                self.is_connecting = false;
                if self.handshake_role.is_some() {
                    return ReadResult::Handshaking;
                }
                self.port.set_connected();
                ReadResult::Connected
            }
            (Ok(None), Err(_)) if !self.is_hung_up => {
                self.input_time = None;
                ReadResult::Waiting
            }
            _ => ReadResult::Closed,
        }
    }

    /// Sends as much output as the kernel and the faults permit.
    pub fn write(
        &mut self,
        faults: &PeerFaults,
        peer_send_interval_ns: u64,
        get_time: impl Fn() -> Time,
    ) -> WriteResult {
        let link = self.apply_faults(faults);
        let is_limited = !self.is_closing && !self.is_peer();
        let can_send =
            self.stream.is_some() && !self.is_connecting && self.handshake_role.is_none();
        // No remote process can observe the close of such a connection, so no fault holds it.
        if self.is_closing && (!can_send || (self.is_hung_up && link.is_outbound_blocked)) {
            return WriteResult::Finished;
        }
        let (Some(stream), true, false) = (&mut self.stream, can_send, link.is_outbound_blocked)
        else {
            return WriteResult::Waiting;
        };
        let (is_full, now) = (&mut self.is_send_buffer_full, get_time());
        if self.has_reached_peer {
            self.send_limiter.interval = peer_send_interval_ns;
            if let Some(counts) = self.loss_meter.take_sample(stream, now) {
                self.port.add_packet_counts(counts);
            }
        }
        if link.delay.is_zero() && self.delay_queue.is_none() {
            let length = self.port.get_output_length();
            if length > 0 && !self.is_closing {
                let send_time = Time(self.send_limiter.get_send_time(length));
                if now < send_time {
                    return WriteResult::DelayedUntil(send_time);
                }
                self.send_limiter.record_send(now.0);
            }
            let mut budget = if is_limited { MAX_CLIENT_WRITE_SIZE } else { usize::MAX };
            self.port.drain_output(|bytes| {
                let count = stream.send(&bytes[..bytes.len().min(budget)], is_full, now);
                budget -= count;
                count
            });
            if budget == 0 {
                return WriteResult::DelayedUntil(now);
            }
        } else {
            let queue = self.delay_queue.get_or_insert_default();
            // A TLS session may hold output whose delay has passed.
            stream.send(&[], is_full, now);
            queue.release_chunks(now - link.delay, |bytes| stream.send(bytes, is_full, now));
            queue.take_output(&self.port, now);
            match queue.get_oldest_time() {
                Some(time) if !*is_full => {
                    let timeout = stream.get_timeout().unwrap_or(Time::MAX);
                    return WriteResult::DelayedUntil(timeout.min(time + link.delay));
                }
                Some(_) => {}
                None => self.delay_queue = None,
            }
        }
        if let Some(linger) = &mut self.linger {
            return linger.end_output(stream, is_full, now);
        }
        if self.is_closing {
            return WriteResult::Finished;
        }
        stream.get_timeout().map_or(WriteResult::Waiting, WriteResult::DelayedUntil)
    }
}
