//! The port for TCP and UDP: processes use buffers, and a driver moves the bytes.
//!
//! Each socket and listener has two handles, one for its process ([`Socket`], [`Listener`]) and one
//! for the driver ([`SocketPort`], [`ListenerPort`]). After each turn a driver drains
//! [`Network::pop_command`] and [`Network::pop_dirty_socket`].

mod buffer;
mod datagram;
mod listener;
mod socket;
mod traffic_meter;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;

pub use datagram::{DatagramPort, DatagramSocket};
pub use listener::{Listener, ListenerPort};
pub use socket::{PacketCounts, Socket, SocketPort, WriteError};
pub use traffic_meter::TrafficMeter;

use crate::{Time, Waker};
use buffer::BufferPool;

/// A request from the processes to the driver. Commands are executed in order.
pub enum NetworkCommand {
    /// Bind and listen. If that fails, the driver stops the node.
    Listen(ListenerPort),
    /// The [`Listener`] was dropped.
    CloseListener(ListenerPort),
    /// Connect to the remote address, then call `set_connected` or `set_closed`.
    Connect(SocketPort),
    /// The input buffer was full and has capacity again.
    ResumeInput(SocketPort),
    /// The [`Socket`] was dropped: send its output, for which only a client is awaited, and close.
    Close(SocketPort),
    /// Bind a UDP socket. If that fails, the driver stops the node.
    BindDatagramSocket(DatagramPort),
}

#[derive(Default)]
struct NetworkState {
    commands: RefCell<VecDeque<NetworkCommand>>,
    dirty_peer_sockets: RefCell<VecDeque<SocketPort>>,
    dirty_client_sockets: RefCell<VecDeque<SocketPort>>,
    buffers: BufferPool,
    traffic_meter: RefCell<TrafficMeter>,
    last_id: Cell<u64>,
    poll_time: Cell<Option<Time>>,
    /// Set when the runtime is dropped, after which nothing drains the queues.
    is_discarded: Cell<bool>,
}

/// The sockets of one node.
#[derive(Clone)]
pub struct Network(Rc<NetworkState>);

impl Network {
    pub(crate) fn new() -> Network {
        Network(Rc::default())
    }

    /// Listens on `address`. `waker` fires when a connection can be accepted.
    pub fn listen(&self, address: SocketAddr, waker: Waker) -> Listener {
        Listener::new(self, address, waker)
    }

    /// Connects to `address`. `waker` fires on connection, input and closure.
    /// Output is buffered until the connection is established; a failure closes the socket.
    pub fn connect(&self, address: SocketAddr, waker: Waker) -> Socket {
        let (socket, port) = Socket::create_pair(self, address, waker);
        self.push_command(NetworkCommand::Connect(port));
        socket
    }

    /// Returns the meter of the bytes that the connections have received and sent.
    pub fn get_traffic_meter(&self) -> TrafficMeter {
        self.0.traffic_meter.borrow().clone()
    }

    /// Makes the connections count their bytes in `meter`, which belongs to another runtime.
    pub fn set_traffic_meter(&self, meter: TrafficMeter) {
        self.0.traffic_meter.replace(meter);
    }

    /// For drivers: returns the oldest command.
    pub fn pop_command(&self) -> Option<NetworkCommand> {
        self.0.commands.borrow_mut().pop_front()
    }

    /// For drivers: returns a socket that was written to since it was last returned.
    /// Sockets with a peer tag come first.
    pub fn pop_dirty_socket(&self) -> Option<SocketPort> {
        self.pop_dirty_peer_socket().or_else(|| pop_clean(&self.0.dirty_client_sockets))
    }

    /// For drivers: like [`pop_dirty_socket`](Self::pop_dirty_socket), for tagged sockets only.
    pub fn pop_dirty_peer_socket(&self) -> Option<SocketPort> {
        pop_clean(&self.0.dirty_peer_sockets)
    }

    /// For drivers: returns whether a command or a dirty socket is waiting.
    pub fn has_work(&self) -> bool {
        !(self.0.commands.borrow().is_empty()
            && self.0.dirty_peer_sockets.borrow().is_empty()
            && self.0.dirty_client_sockets.borrow().is_empty())
    }

    /// For drivers that can fall behind: reports that all input that had arrived by `time` has been
    /// delivered, or is marked with [`SocketPort::set_read_pending`].
    pub fn set_poll_time(&self, time: Time) {
        self.0.poll_time.set(Some(time));
    }

    fn push_command(&self, command: NetworkCommand) {
        if !self.0.is_discarded.get() {
            self.0.commands.borrow_mut().push_back(command);
        }
    }

    fn push_dirty_socket(&self, port: SocketPort) {
        let queue = match port.get_peer_tag() {
            Some(_) => &self.0.dirty_peer_sockets,
            None => &self.0.dirty_client_sockets,
        };
        if !self.0.is_discarded.get() {
            queue.borrow_mut().push_back(port);
        }
    }

    fn generate_id(&self) -> u64 {
        self.0.last_id.update(|id| id + 1);
        self.0.last_id.get()
    }

    pub(crate) fn discard(&self) {
        self.0.is_discarded.set(true);
        drop(self.0.commands.take());
        drop((self.0.dirty_peer_sockets.take(), self.0.dirty_client_sockets.take()));
    }
}

fn pop_clean(queue: &RefCell<VecDeque<SocketPort>>) -> Option<SocketPort> {
    queue.borrow_mut().pop_front().inspect(SocketPort::mark_clean)
}
