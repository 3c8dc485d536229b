//! The process that accepts peer connections and owns them until they are authenticated.

use super::RelayProcess;
use super::connection::{AuthenticatedConnection, HANDSHAKE_TIMEOUT, poll_handshake};
use super::handshake::{Handshake, Hello, MAX_HANDSHAKE_FRAME_LENGTH, Purpose};
use super::link::LinkError;
use super::removal::answer_removal_query;
use super::wire::HEADER_LENGTH;
use crate::{MAX_NODE_COUNT, Peers};
use lotus_runtime::{Address, Context, Lane, Listener, Outcome, Process, Socket, Time};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

/// The most unauthenticated connections. A new one evicts the oldest, so idle connections cannot
/// keep a peer out.
const MAX_PENDING_CONNECTIONS: usize = 2 * MAX_NODE_COUNT;

/// The shortest time between two logged refusals.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

struct PendingConnection {
    socket: Socket,
    handshake: Handshake,
    serial: u64,
    deadline: Time,
}

pub(crate) struct ListenerProcess {
    peers: Peers,
    relay: Address<RelayProcess>,
    listener: Option<Listener>,
    /// In the order of acceptance, and so of deadlines.
    pending: VecDeque<PendingConnection>,
    next_log_time: Time,
}

impl ListenerProcess {
    pub fn new(peers: Peers, relay: Address<RelayProcess>) -> Self {
        let pending = VecDeque::new();
        Self { peers, relay, listener: None, pending, next_log_time: Time::ZERO }
    }

    /// Advances the handshake of `connection`, and queues it again unless that ends.
    fn poll_connection(&mut self, mut connection: PendingConnection, now: Time) {
        let socket = &connection.socket;
        let set_peer_tag = |hello: &Hello| {
            let neighbor = hello.request.and_then(|request| request.relay);
            let neighbor = neighbor.unwrap_or(hello.identity.node);
            if neighbor.get_index() < MAX_NODE_COUNT {
                socket.set_peer_tag(neighbor.0);
            }
        };
        match poll_handshake(socket, &mut connection.handshake, set_peer_tag) {
            Ok(Some(remote)) => self.route_connection(connection, remote),
            Ok(None) if now < connection.deadline => self.pending.push_back(connection),
            // A dialer abandons connections routinely, so only a protocol failure is logged.
            Err(LinkError::Handshake(cause)) => {
                self.peers.state.view.borrow_mut().last_refusal = Some(cause.clone());
                if now >= self.next_log_time {
                    self.next_log_time = now + LOG_INTERVAL;
                    let address = socket.get_remote_address();
                    tracing::warn!(%address, %cause, "refused a peer connection");
                }
            }
            Ok(None) | Err(_) => {}
        }
    }

    /// Passes the connection to its next owner. If that fails it closes, and the dialer retries.
    fn route_connection(&self, pending: PendingConnection, remote: Hello) {
        let request = remote.request.expect("the handshake requires a request from the dialer");
        let dialer = remote.identity.node;
        self.peers.admit_node(dialer);
        let Some(link) = self.peers.find_link_process(dialer) else {
            return tracing::warn!(peer = dialer.0, "refused a connection with an invalid node id");
        };
        let PendingConnection { socket, serial, .. } = pending;
        socket.set_authenticated(dialer.0.into());
        let connection = AuthenticatedConnection { socket, remote, request, serial };
        match request.purpose {
            Purpose::Relay(target) => drop(self.relay.send(Lane::Normal, (connection, target))),
            Purpose::RemovalQuery => answer_removal_query(&self.peers, &connection.socket, dialer),
            Purpose::Offer { is_bulk } => {
                self.peers.insert_offer(dialer, is_bulk, connection.socket)
            }
            Purpose::Link(_) | Purpose::Bulk(_) => drop(link.send(Lane::Normal, connection)),
        }
    }
}

impl Process for ListenerProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        let address = self.peers.get_address(self.peers.get_local_node());
        self.listener =
            Some(context.get_system().get_network().listen(address, context.get_waker()));
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        for connection in std::mem::take(&mut self.pending) {
            self.poll_connection(connection, now);
        }
        while let Some(socket) = self.listener.as_ref().and_then(Listener::accept) {
            socket.set_input_limit(HEADER_LENGTH + MAX_HANDSHAKE_FRAME_LENGTH);
            let handshake = self.peers.state.authenticator.borrow_mut().start_accepting();
            let (serial, deadline) = (self.peers.generate_serial(), now + HANDSHAKE_TIMEOUT);
            self.poll_connection(PendingConnection { socket, handshake, serial, deadline }, now);
            if self.pending.len() > MAX_PENDING_CONNECTIONS {
                self.pending.pop_front();
            }
        }
        if let Some(oldest) = self.pending.front() {
            context.set_timer(oldest.deadline);
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
