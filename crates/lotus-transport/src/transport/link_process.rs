//! The process that reads the link to one peer and keeps that link established.

use super::attempt::Attempt;
use super::connection::{AuthenticatedConnection, HANDSHAKE_TIMEOUT};
use super::dialer::Dialer;
use super::handshake::Purpose;
use super::link::LinkError;
use super::offer::Offers;
use crate::{NodeId, Peers};
use lotus_runtime::{Context, ExitReason, Outcome, Process, Time, Waker};
use std::collections::VecDeque;

/// The most connections of each kind that wait to join a link. A new one evicts the oldest.
const MAX_WAITING_CONNECTIONS: usize = 8;

enum Role {
    Dialer(Box<Dialer>),
    Acceptor(Acceptor),
}

pub(crate) struct LinkProcess {
    peers: Peers,
    node: NodeId,
    role: Role,
}

impl LinkProcess {
    pub fn new(peers: Peers, node: NodeId) -> Self {
        let role = if peers.is_dialer(node) {
            Role::Dialer(Box::new(Dialer::new(peers.clone(), node)))
        } else {
            Role::Acceptor(Acceptor::default())
        };
        Self { peers, node, role }
    }
}

impl Process for LinkProcess {
    type Message = AuthenticatedConnection;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        Ok(())
    }

    fn handle_message(
        &mut self,
        connection: Self::Message,
        context: &mut Context<Self>,
    ) -> Outcome {
        if let Role::Acceptor(acceptor) = &mut self.role {
            acceptor.add_connection(connection, &self.peers, context.get_waker());
            context.wake();
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        let (peers, node) = (&self.peers, self.node);
        peers.record_activity();
        peers.read_main(node);
        peers.announce_link(node);
        // An existing link stays, so that a removed node learns of its removal.
        if peers.get_link(node).is_none() && !peers.get_placement().is_member(node) {
            *self = Self::new(peers.clone(), node);
            return Ok(());
        }
        let is_busy = match &mut self.role {
            Role::Dialer(dialer) => dialer.poll(),
            Role::Acceptor(acceptor) => {
                for connection in acceptor.offers.poll(peers, node) {
                    acceptor.add_connection(connection, &self.peers, context.get_waker());
                }
                acceptor.offers.get_poll_time().inspect(|&time| context.set_timer(time));
                acceptor.poll(peers, node)
            }
        };
        if is_busy {
            context.set_timer(peers.get_next_tick());
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.peers.reset_link(self.node, LinkError::ProcessExited);
    }
}

/// The end of a link that does not dial.
///
/// The dialer closes all its other connections when it sends `Ready`, so it dials a later link's
/// connection after the earlier link's was accepted. A connection that was accepted before the
/// current link's is therefore stale, however late its `Ready` arrives. That also holds across
/// incarnations of the dialer.
#[derive(Default)]
struct Acceptor {
    attempts: VecDeque<Attempt>,
    /// Bulk connections, which can overtake their link's `Ready`, with their deadlines.
    bulk_connections: VecDeque<(AuthenticatedConnection, Time)>,
    installed_serial: u64,
    offers: Offers,
}

impl Acceptor {
    fn add_connection(&mut self, connection: AuthenticatedConnection, peers: &Peers, waker: Waker) {
        connection.socket.set_waker(waker);
        if matches!(connection.request.purpose, Purpose::Bulk(_)) {
            push_bounded(
                &mut self.bulk_connections,
                (connection, peers.get_time() + HANDSHAKE_TIMEOUT),
            );
        } else {
            push_bounded(&mut self.attempts, Attempt::new(connection, peers));
        }
    }

    /// Advances the waiting connections, and returns whether any is left.
    fn poll(&mut self, peers: &Peers, node: NodeId) -> bool {
        for mut attempt in std::mem::take(&mut self.attempts) {
            if attempt.connection.serial < self.installed_serial {
                continue;
            }
            match attempt.poll(peers) {
                Ok(true) => {
                    self.installed_serial = attempt.connection.serial;
                    peers.install_link(node, attempt);
                    // Frames may follow `Ready`.
                    peers.wake_link_process(node);
                }
                Ok(false) if !attempt.is_reply_due || attempt.send_heartbeat(peers).is_ok() => {
                    self.attempts.push_back(attempt);
                }
                // The dialer retries, and reports the failure.
                Ok(false) | Err(_) => {}
            }
        }
        for (connection, deadline) in std::mem::take(&mut self.bulk_connections) {
            if peers.read_link(node, |link| link.get_bulk_request()) == Some(connection.request) {
                peers.install_bulk_connection(node, connection.socket);
            } else if peers.get_time() < deadline {
                self.bulk_connections.push_back((connection, deadline));
            }
        }
        !(self.attempts.is_empty() && self.bulk_connections.is_empty())
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_WAITING_CONNECTIONS {
        queue.pop_front();
    }
    queue.push_back(item);
}
