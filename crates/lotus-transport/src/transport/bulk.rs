//! The process that reads every link's bulk connection, in the background class.
//!
//! That connection is idle between catch-ups. Keepalives keep its state in firewalls, and reveal
//! its loss.

use super::link::{Link, LinkError};
use super::wire::encode_padding;
use crate::Peers;
use lotus_runtime::{Context, ExitReason, Outcome, Process, Time};
use lotus_types::NodeId;
use std::convert::Infallible;
use std::time::Duration;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A link ends when its bulk connection has been silent for this many keepalive intervals, and as
/// many failure timeouts.
const TIMEOUT_FACTOR: u32 = 6;

pub(super) struct Keepalive {
    next_send_time: Time,
    /// The unread input after the last read. More than this is new input.
    known_input_length: usize,
    /// It grows by one interval at each check, so a pause of the local node does not count.
    silence: Duration,
}

impl Keepalive {
    pub fn new(now: Time) -> Self {
        let next_send_time = now + KEEPALIVE_INTERVAL;
        Self { next_send_time, known_input_length: 0, silence: Duration::ZERO }
    }
}

impl Link {
    fn observe_bulk_input(&mut self) {
        let length = self.get_bulk_socket().map_or(0, |socket| socket.get_input_length());
        if length > std::mem::replace(&mut self.keepalive.known_input_length, length) {
            self.keepalive.silence = Duration::ZERO;
        }
    }
}

impl Peers {
    /// The membership process calls this, because load can starve the background class.
    pub(crate) fn send_due_keepalive(&self, node: NodeId) {
        let now = self.get_time();
        match &mut self.get_peer(node).borrow_mut().link {
            Some(link) if now >= link.keepalive.next_send_time => {
                link.keepalive.next_send_time = now + KEEPALIVE_INTERVAL;
            }
            _ => return,
        }
        // A failure has reset the link.
        let _ = self.write_bulk(node, |output| encode_padding(output, 0));
    }

    fn read_bulk(&self, node: NodeId) {
        let observe_input =
            || self.get_peer(node).borrow_mut().link.as_mut().map(Link::observe_bulk_input);
        if let Some(socket) = self.read_link(node, Link::get_bulk_socket).flatten() {
            observe_input();
            self.read_socket(node, &socket, true);
            observe_input();
        }
    }

    fn check_bulk_timeout(&self, node: NodeId) {
        let timeout = KEEPALIVE_INTERVAL.max(self.get_failure_timeout(node)) * TIMEOUT_FACTOR;
        let silence = self.get_peer(node).borrow_mut().link.as_mut().map(|link| {
            link.keepalive.silence += KEEPALIVE_INTERVAL;
            link.observe_bulk_input();
            link.keepalive.silence
        });
        if silence > Some(timeout) {
            self.reset_link(node, LinkError::BulkTimeout(timeout));
        }
    }
}

pub(crate) struct BulkProcess {
    peers: Peers,
    /// Where the last activation yielded. Starting after it keeps one link from starving the rest.
    last_node: Option<NodeId>,
}

impl BulkProcess {
    pub fn new(peers: Peers) -> Self {
        Self { peers, last_node: None }
    }
}

impl Process for BulkProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        context.set_timer(context.get_time() + KEEPALIVE_INTERVAL);
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.peers.iterate_remote_nodes().for_each(|node| self.peers.check_bulk_timeout(node));
        context.set_timer(context.get_time() + KEEPALIVE_INTERVAL);
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.peers.record_activity();
        let last_node = self.last_node.take();
        if last_node.is_some() {
            context.wake();
        }
        for node in self.peers.iterate_remote_nodes().filter(|&node| Some(node) > last_node) {
            self.peers.read_bulk(node);
            if context.get_system().should_yield() {
                self.last_node = Some(node);
                context.wake();
                break;
            }
        }
        Ok(())
    }

    /// After a panic in a handler, the frames before it are unconsumed and must not be read again.
    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        for node in self.peers.iterate_remote_nodes() {
            let socket = self.peers.read_link(node, Link::get_bulk_socket).flatten();
            if socket.is_some_and(|socket| socket.get_input_length() > 0) {
                self.peers.reset_link(node, LinkError::ProcessExited);
            }
        }
    }
}
