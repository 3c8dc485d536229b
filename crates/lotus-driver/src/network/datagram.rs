//! UDP sockets.
//!
//! A datagram that the kernel does not take is dropped. Waiting for the send buffer would let one
//! unreachable destination delay all the others.

use super::warning_limiter::WarningLimiter;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use lotus_runtime::{DatagramPort, ExitReason, System};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::SockRef;

/// All UDP sockets share this token, which is above every connection's and below every listener's.
pub(super) const DATAGRAM_TOKEN: Token = Token(super::LISTENER_TOKEN_OFFSET - 1);
/// The most datagrams read from one socket in an iteration.
const MAX_READ_COUNT: usize = 16;
/// The kernel lowers this to `net.core.wmem_max`.
const SEND_BUFFER_SIZE: usize = 8 << 20;

#[derive(Default)]
pub(super) struct DatagramSockets {
    sockets: Vec<(DatagramPort, UdpSocket)>,
    /// Whether a socket may have input.
    pub is_readable: bool,
    warning_limiter: WarningLimiter,
}

impl DatagramSockets {
    /// Stops the node if the address cannot be bound.
    pub fn bind_socket(&mut self, port: DatagramPort, registry: &Registry, system: &System) {
        self.sockets.retain(|(port, _)| !port.is_closed());
        match open_socket(&port, registry) {
            Ok(socket) => self.sockets.push((port, socket)),
            Err(error) => {
                let message = format!("cannot bind UDP address {}: {error}", port.get_address());
                system.stop_node(ExitReason::Error(message));
            }
        }
    }

    pub fn read_input(&mut self, buffer: &mut [u8]) {
        if !std::mem::take(&mut self.is_readable) {
            return;
        }
        for (port, socket) in &self.sockets {
            self.is_readable |= (0..MAX_READ_COUNT).all(|_| match socket.recv_from(buffer) {
                Ok((length, source)) => {
                    port.deliver_datagram(source, &buffer[..length]);
                    true
                }
                Err(error) => error.kind() != ErrorKind::WouldBlock,
            });
        }
    }

    pub fn write_output(&mut self, system: &System) {
        self.sockets.retain(|(port, socket)| {
            port.drain_output(|bytes, destination| {
                if let Err(error) = socket.send_to(bytes, destination)
                    && self.warning_limiter.admit_warning(system.get_time())
                {
                    tracing::warn!("dropped a datagram for {destination}: {error}");
                }
            });
            !port.is_closed()
        });
    }
}

fn open_socket(port: &DatagramPort, registry: &Registry) -> io::Result<UdpSocket> {
    let mut socket = UdpSocket::bind(port.get_address())?;
    let (options, ttl) = (SockRef::from(&socket), port.get_multicast_ttl().into());
    options.set_send_buffer_size(SEND_BUFFER_SIZE)?;
    if let SocketAddr::V4(address) = port.get_address() {
        options.set_multicast_if_v4(address.ip())?;
        options.set_multicast_ttl_v4(ttl)?;
    }
    registry.register(&mut socket, DATAGRAM_TOKEN, Interest::READABLE)?;
    Ok(socket)
}
