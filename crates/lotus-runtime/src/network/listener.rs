//! The two handles of a listening socket.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;

use super::{Network, NetworkCommand, Socket, SocketPort};
use crate::Waker;

/// The most connections that wait for [`Listener::accept`]; further ones wait in the driver.
const ACCEPT_QUEUE_CAPACITY: usize = 1024;

struct ListenerState {
    network: Network,
    id: u64,
    address: SocketAddr,
    waker: Waker,
    /// `None` once the `Listener` has been dropped.
    accepted: RefCell<Option<VecDeque<Socket>>>,
}

/// A listening socket. Dropping it stops listening and closes the connections not yet accepted.
pub struct Listener(Rc<ListenerState>);

impl Listener {
    pub(super) fn new(network: &Network, address: SocketAddr, waker: Waker) -> Listener {
        let state = Rc::new(ListenerState {
            network: network.clone(),
            id: network.generate_id(),
            address,
            waker,
            accepted: RefCell::new(Some(VecDeque::new())),
        });
        network.push_command(NetworkCommand::Listen(ListenerPort(state.clone())));
        Listener(state)
    }

    /// Returns the oldest new connection. It has the listener's waker until `set_waker`.
    pub fn accept(&self) -> Option<Socket> {
        self.0.accepted.borrow_mut().as_mut()?.pop_front()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        drop(self.0.accepted.take());
        self.0.network.push_command(NetworkCommand::CloseListener(ListenerPort(self.0.clone())));
    }
}

/// The driver's handle to a [`Listener`].
#[derive(Clone)]
pub struct ListenerPort(Rc<ListenerState>);

impl ListenerPort {
    /// Returns a number that no other listener or socket of this node has.
    pub fn get_id(&self) -> u64 {
        self.0.id
    }

    /// Returns the address to listen on.
    pub fn get_address(&self) -> SocketAddr {
        self.0.address
    }

    /// Returns whether the listener is open and its accept queue is below its capacity.
    pub fn can_accept(&self) -> bool {
        self.0.accepted.borrow().as_ref().is_some_and(|queue| queue.len() < ACCEPT_QUEUE_CAPACITY)
    }

    /// Queues an established connection from `remote_address` and wakes the listener's process.
    /// If the listener has been dropped, a [`NetworkCommand::Close`] for the connection follows.
    pub fn deliver_connection(&self, remote_address: SocketAddr) -> SocketPort {
        let state = &self.0;
        let (socket, port) =
            Socket::create_pair(&state.network, remote_address, state.waker.clone());
        port.set_connected();
        if let Some(queue) = state.accepted.borrow_mut().as_mut() {
            queue.push_back(socket);
        }
        port
    }
}
