//! One TCP connection. Readiness is edge-triggered, so it is remembered here.

use std::io::{self, ErrorKind, Read, Write};

use lotus_runtime::{SocketPort, Time};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::faults::{DelayQueue, LinkFaults, PeerFaults};

pub(super) enum ReadResult {
    /// Nothing more can be read until an event, a `ResumeInput` or a change of the faults.
    Waiting,
    /// The kernel may hold more input.
    Incomplete,
    /// The connection was established, so its output can be sent.
    Connected,
    Closed,
}

pub(super) enum WriteResult {
    /// Nothing more can be sent until new output, an event or a change of the faults.
    Waiting,
    /// Delayed output is due at this time.
    DelayedUntil(Time),
    /// The connection can be closed.
    Finished,
}

pub(super) struct Connection {
    pub port: SocketPort,
    /// `None` until an outbound connection is dialed.
    stream: Option<TcpStream>,
    pub is_connecting: bool,
    /// `Some` if the kernel may hold input, none of which is older than this time. Only a read
    /// that empties the kernel's buffer clears it, so a backlog stays old to its last byte.
    pub input_time: Option<Time>,
    pub is_in_read_queue: bool,
    /// The remote end has closed or reset the connection.
    pub is_hung_up: bool,
    pub is_send_buffer_full: bool,
    /// The process has dropped its socket.
    pub is_closing: bool,
    /// The connection has had a peer tag while both directions were unblocked.
    has_reached_peer: bool,
    delay_queue: Option<Box<DelayQueue>>,
    send_limiter: super::coalescing::SendLimiter,
}

impl Connection {
    pub fn new(port: SocketPort) -> Connection {
        Connection {
            port,
            stream: None,
            is_connecting: false,
            input_time: None,
            is_in_read_queue: false,
            is_hung_up: false,
            is_send_buffer_full: false,
            is_closing: false,
            has_reached_peer: false,
            delay_queue: None,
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
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        self.stream = Some(stream);
        Ok(())
    }

    /// Starts connecting, unless that has happened or the peer is blocked.
    pub fn dial(
        &mut self,
        faults: &PeerFaults,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        if self.stream.is_some() || self.is_closing || self.apply_faults(faults).is_outbound_blocked
        {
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
        self.has_reached_peer |= !link.is_inbound_blocked && !link.is_outbound_blocked;
        if self.has_reached_peer {
            link
        } else {
            LinkFaults { is_inbound_blocked: true, is_outbound_blocked: true, ..link }
        }
    }

    /// Reads once, at most `buffer.len()` bytes. Returns the byte count and what to do next.
    pub fn read(&mut self, buffer: &mut [u8], faults: &PeerFaults) -> (usize, ReadResult) {
        let is_held = self.is_closing || self.apply_faults(faults).is_inbound_blocked;
        let (Some(stream), Some(input_time), false) = (&mut self.stream, self.input_time, is_held)
        else {
            return (0, ReadResult::Waiting);
        };
        if self.is_connecting {
            return (0, self.complete_connect());
        }
        let capacity = buffer.len().min(self.port.get_input_capacity());
        if capacity == 0 {
            return (0, ReadResult::Waiting);
        }
        let count = match stream.read(&mut buffer[..capacity]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) if error.kind() == ErrorKind::Interrupted => {
                return (0, ReadResult::Incomplete);
            }
            Ok(0) | Err(_) => return (0, ReadResult::Closed),
            Ok(count) => count,
        };
        self.port.deliver_input(&buffer[..count], input_time);
        // A short read has emptied the kernel's buffer (see epoll(7)), which saves a second call.
        // After a hang-up no further event comes, so reading continues to the end of the stream.
        if count == capacity || (self.is_hung_up && count > 0) {
            return (count, ReadResult::Incomplete);
        }
        self.input_time = None;
        (count, ReadResult::Waiting)
    }

    fn complete_connect(&mut self) -> ReadResult {
        let Some(stream) = &self.stream else { return ReadResult::Waiting };
        match (stream.take_error(), stream.peer_addr()) {
            (Ok(None), Ok(_)) => {
                self.is_connecting = false;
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
    pub fn write(&mut self, faults: &PeerFaults, get_time: impl Fn() -> Time) -> WriteResult {
        let link = self.apply_faults(faults);
        let can_send = self.stream.is_some() && !self.is_connecting;
        // No remote process can observe the close of such a connection, so no fault holds it.
        if self.is_closing && (!can_send || (self.is_hung_up && link.is_outbound_blocked)) {
            return WriteResult::Finished;
        }
        let (Some(stream), true, false) = (&self.stream, can_send, link.is_outbound_blocked) else {
            return WriteResult::Waiting;
        };
        let is_full = &mut self.is_send_buffer_full;
        if link.delay.is_zero() && self.delay_queue.is_none() {
            let length = self.port.get_output_length();
            if length > 0
                && !self.is_closing
                && let Err(time) = self.send_limiter.try_send(get_time(), length)
            {
                return WriteResult::DelayedUntil(time);
            }
            self.port.drain_output(|bytes| send_bytes(stream, bytes, is_full));
        } else {
            let now = get_time();
            let queue = self.delay_queue.get_or_insert_default();
            queue.release_chunks(now - link.delay, |bytes| send_bytes(stream, bytes, is_full));
            queue.take_output(&self.port, now);
            match queue.get_oldest_time() {
                Some(time) if !*is_full => return WriteResult::DelayedUntil(time + link.delay),
                Some(_) => {}
                None => self.delay_queue = None,
            }
        }
        if self.is_closing { WriteResult::Finished } else { WriteResult::Waiting }
    }

    /// Closing a socket with unread input resets it, which can discard its last output.
    pub fn discard_input(&mut self, buffer: &mut [u8]) {
        if let Some(stream) = &mut self.stream {
            // The connection is closed whatever the result.
            let _ = stream.read(buffer);
        }
    }
}

/// Returns how many of `bytes` are done with, and sets `is_full` if the kernel refused the rest.
fn send_bytes(mut stream: &TcpStream, bytes: &[u8], is_full: &mut bool) -> usize {
    let mut sent_count = 0;
    while sent_count < bytes.len() && !*is_full {
        match stream.write(&bytes[sent_count..]) {
            Ok(count) => sent_count += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => *is_full = true,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            // The failure also raises an event. Reading reports it, after the remaining input.
            Err(_) => return bytes.len(),
        }
    }
    sent_count
}
