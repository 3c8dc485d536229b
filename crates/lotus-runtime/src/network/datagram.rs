//! The two handles of a UDP socket. Both queues are bounded, and overflow drops the datagram.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;

use super::{Network, NetworkCommand};
use crate::Waker;

const INPUT_CAPACITY: usize = 256;
const OUTPUT_CAPACITY: usize = 4096;

struct DatagramState {
    address: SocketAddr,
    multicast_ttl: u8,
    waker: Waker,
    input: RefCell<VecDeque<(SocketAddr, Vec<u8>)>>,
    output: RefCell<Output>,
    is_closed: Cell<bool>,
}

#[derive(Default)]
struct Output {
    /// The destination and length of each datagram in `bytes`.
    datagrams: Vec<(SocketAddr, usize)>,
    bytes: Vec<u8>,
}

/// A UDP socket. Dropping it closes it.
pub struct DatagramSocket(Rc<DatagramState>);

impl Network {
    /// Binds a UDP socket to `address`. `waker` fires on input. Multicast leaves through the
    /// interface that has `address`, with the hop limit `multicast_ttl`.
    pub fn bind_datagram_socket(
        &self,
        address: SocketAddr,
        multicast_ttl: u8,
        waker: Waker,
    ) -> DatagramSocket {
        let (input, output, is_closed) = Default::default();
        let state =
            Rc::new(DatagramState { address, multicast_ttl, waker, input, output, is_closed });
        self.push_command(NetworkCommand::BindDatagramSocket(DatagramPort(state.clone())));
        DatagramSocket(state)
    }
}

impl DatagramSocket {
    /// Queues one datagram, which the driver sends after this turn.
    pub fn send_to(&self, bytes: &[u8], destination: SocketAddr) {
        let mut output = self.0.output.borrow_mut();
        if output.datagrams.len() < OUTPUT_CAPACITY {
            output.datagrams.push((destination, bytes.len()));
            output.bytes.extend_from_slice(bytes);
        }
    }

    /// Returns the number of datagrams that the driver has not taken yet.
    pub fn get_output_count(&self) -> usize {
        self.0.output.borrow().datagrams.len()
    }

    /// Returns the oldest received datagram and its source.
    pub fn receive_datagram(&self) -> Option<(SocketAddr, Vec<u8>)> {
        self.0.input.borrow_mut().pop_front()
    }
}

impl Drop for DatagramSocket {
    fn drop(&mut self) {
        self.0.is_closed.set(true);
    }
}

/// The driver's handle to a [`DatagramSocket`]. The driver drains it after every turn.
pub struct DatagramPort(Rc<DatagramState>);

impl DatagramPort {
    /// Returns the address to bind.
    pub fn get_address(&self) -> SocketAddr {
        self.0.address
    }

    /// Returns the hop limit of multicast datagrams.
    pub fn get_multicast_ttl(&self) -> u8 {
        self.0.multicast_ttl
    }

    /// Returns whether the [`DatagramSocket`] was dropped.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed.get()
    }

    /// Queues a received datagram and wakes the socket's process.
    pub fn deliver_datagram(&self, source: SocketAddr, bytes: &[u8]) {
        if self.0.input.borrow().len() < INPUT_CAPACITY {
            self.0.input.borrow_mut().push_back((source, bytes.to_vec()));
            self.0.waker.wake();
        }
    }

    /// Passes each queued datagram to `send` with its destination.
    pub fn drain_output(&self, mut send: impl FnMut(&[u8], SocketAddr)) {
        let Output { datagrams, bytes } = &mut *self.0.output.borrow_mut();
        let mut offset = 0;
        for (destination, length) in datagrams.drain(..) {
            send(&bytes[offset..offset + length], destination);
            offset += length;
        }
        bytes.clear();
    }
}
