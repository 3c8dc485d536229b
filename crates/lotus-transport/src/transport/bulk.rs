//! The process that reads every link's bulk connection, in the background class.

use super::link::{Link, LinkError};
use crate::Peers;
use lotus_runtime::{Context, ExitReason, Outcome, Process};
use lotus_types::NodeId;
use std::convert::Infallible;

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
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.peers.record_activity();
        let last_node = self.last_node.take();
        if last_node.is_some() {
            context.wake();
        }
        for node in self.peers.iterate_remote_nodes().filter(|&node| Some(node) > last_node) {
            if let Some(socket) = self.peers.read_link(node, Link::get_bulk_socket).flatten() {
                self.peers.read_socket(node, &socket, true);
            }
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
