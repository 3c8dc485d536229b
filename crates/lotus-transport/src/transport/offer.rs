//! Links to a node whose peer port is blocked, while its own connections get through.
//!
//! The end that does not dial connects to the dialer and offers it the connection. The dialer uses it
//! in place of its next connection, with a second handshake. So it alone still chooses the link.

use super::connection::{AuthenticatedConnection, Dial, HANDSHAKE_TIMEOUT, poll_handshake};
use super::handshake::{DialRequest, Handshake, Hello, Purpose};
use super::link::LinkError;
use crate::{NodeId, Peers};
use lotus_runtime::{Socket, Time};
use std::time::Duration;

/// The time without a working link before each pair of offers. A relay takes about half of it.
const OFFER_INTERVAL: Duration = Duration::from_millis(250);

struct Offer {
    dial: Dial,
    /// The second handshake, once the first is complete.
    handshake: Option<Handshake>,
}

impl Offer {
    /// Returns the dialer's hello and request, once the second handshake is complete.
    fn poll(&mut self, peers: &Peers) -> Result<Option<(Hello, DialRequest)>, LinkError> {
        if self.handshake.is_none() && self.dial.poll(peers)?.is_some() {
            self.handshake = Some(peers.state.authenticator.borrow_mut().start_accepting());
        }
        let Some(handshake) = &mut self.handshake else { return Ok(None) };
        let Some(remote) = poll_handshake(&self.dial.socket, handshake, |_| {})? else {
            let is_expired = peers.get_time() >= self.dial.last_progress + HANDSHAKE_TIMEOUT;
            return if is_expired { Err(LinkError::HandshakeTimeout) } else { Ok(None) };
        };
        let is_dialer = remote.identity.node == self.dial.request.acceptor;
        let request = remote.request.filter(|_| is_dialer).ok_or(LinkError::Closed)?;
        Ok(Some((remote, request)))
    }
}

/// The offers of the end that does not dial.
#[derive(Default)]
pub(super) struct Offers {
    offers: Vec<Offer>,
    /// `None` while the link works.
    next_offer_time: Option<Time>,
}

impl Offers {
    /// Returns when to poll again, unless the link works.
    pub fn get_poll_time(&self) -> Option<Time> {
        self.next_offer_time
    }

    /// Offers connections to `node` if that is due, and returns those that it has taken.
    pub fn poll(&mut self, peers: &Peers, node: NodeId) -> Vec<AuthenticatedConnection> {
        let now = peers.get_time();
        if peers.get_link(node).is_some() && !peers.is_suspected(node) {
            self.next_offer_time = None;
        } else if now >= *self.next_offer_time.get_or_insert(now + OFFER_INTERVAL) {
            self.next_offer_time = Some(now + OFFER_INTERVAL);
            for is_bulk in [true, false].into_iter().filter(|_| peers.has_address(node)) {
                let request = DialRequest {
                    acceptor: node,
                    relay: None,
                    purpose: Purpose::Offer { is_bulk },
                };
                let dial = Dial::start(peers, request, peers.get_link_waker(node));
                self.offers.push(Offer { dial, handshake: None });
            }
        }
        let mut connections = Vec::new();
        for mut offer in std::mem::take(&mut self.offers) {
            match offer.poll(peers) {
                Ok(Some((remote, request))) => {
                    let (socket, serial) = (offer.dial.socket, peers.generate_serial());
                    connections.push(AuthenticatedConnection { socket, remote, request, serial });
                }
                Ok(None) => self.offers.push(offer),
                // The dialer reports its own failures.
                Err(_) => {}
            }
        }
        connections
    }
}

impl Peers {
    /// Keeps the latest offer of each kind from `node`.
    pub(super) fn insert_offer(&self, node: NodeId, is_bulk: bool, socket: Socket) {
        let expiry = self.get_time() + 4 * OFFER_INTERVAL;
        self.state.directory.borrow_mut().offers.insert((node, is_bulk), (socket, expiry));
    }

    /// Returns a connection that the acceptor of a direct `request` has recently offered for it.
    pub(super) fn take_offer(&self, request: DialRequest) -> Option<Socket> {
        let is_bulk = match (request.relay, request.purpose) {
            (None, Purpose::Link(_)) => false,
            (None, Purpose::Bulk(_)) => true,
            _ => return None,
        };
        let (socket, expiry) =
            self.state.directory.borrow_mut().offers.remove(&(request.acceptor, is_bulk))?;
        (self.get_time() < expiry && !socket.is_closed()).then_some(socket)
    }
}
