//! Passes the datagrams that other nodes send to their connections.

use std::os::fd::{AsFd, BorrowedFd};

use lotus_runtime::Time;

use super::OsNetwork;
use super::dual_path::{DualPath, PeerSocket};
use super::stream::Stream;

/// The budget of one iteration.
const MAX_PEER_DATAGRAM_READS: usize = 256;

impl OsNetwork {
    /// Returns the socket for peers' datagrams. It is read in every iteration, because registering
    /// it with the poller would make each sender take the poller's locks.
    pub fn get_peer_socket(&self) -> Option<BorrowedFd<'_>> {
        self.peer_socket.as_ref().map(|socket| socket.socket.as_fd())
    }

    /// Records that no datagram that is new to the peer socket had arrived by `earliest_time`.
    pub fn date_peer_datagrams(&mut self, earliest_time: Time) {
        if let Some(socket) = &mut self.peer_socket {
            socket.input_time.get_or_insert(earliest_time);
        }
    }

    /// Binds the UDP socket if that has not succeeded yet. Without it, connections use only TCP.
    pub(super) fn create_dual_path(
        &mut self,
        key: usize,
        is_dialer: bool,
    ) -> Option<Box<DualPath>> {
        let address = self.peer_address?;
        if self.peer_socket.is_none() {
            match PeerSocket::bind(address) {
                Ok(socket) => self.peer_socket = Some(socket),
                Err(error) if self.warning_limiter.admit_warning(self.system.get_time()) => {
                    tracing::warn!("cannot bind UDP address {address}, so links use TCP: {error}");
                }
                Err(_) => {}
            }
        }
        Some(DualPath::new(self.peer_socket.as_ref(), key, is_dialer))
    }

    pub(super) fn read_peer_datagrams(&mut self) {
        for _ in 0..MAX_PEER_DATAGRAM_READS {
            let Some(socket) = &mut self.peer_socket else { return };
            let Some((datagram, time)) = socket.read_datagram(&mut self.read_buffer) else {
                return;
            };
            self.udp_read_count.increment();
            if let Some(key) = DualPath::read_key(datagram)
                && let Some(connection) = self.connections.get_mut(key)
            {
                match connection.handle_datagram(datagram, time, &self.faults) {
                    Ok(()) => self.schedule_retransmission(key),
                    Err(_) => self.remove_connection(key),
                }
            }
        }
    }

    /// Input can report a gap, which makes a retransmission due at once.
    pub(super) fn schedule_retransmission(&mut self, key: usize) {
        let stream = self.connections.get(key).and_then(|connection| connection.stream.as_ref());
        if let Some(time) = stream.and_then(Stream::get_timeout) {
            self.set_write_timer(key, time);
        }
    }
}
