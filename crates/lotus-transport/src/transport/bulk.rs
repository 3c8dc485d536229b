//! The process that reads every link's bulk connection, in the background class.

use super::link::{Link, LinkError};
use crate::Peers;
use lotus_runtime::{Context, ExitReason, Outcome, Process};
use std::convert::Infallible;

pub(crate) struct BulkProcess {
    peers: Peers,
}

impl BulkProcess {
    pub fn new(peers: Peers) -> Self {
        Self { peers }
    }
}

impl Process for BulkProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        Ok(())
    }

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        self.peers.record_activity();
        for node in self.peers.iterate_remote_nodes() {
            if let Some(socket) = self.peers.read_link(node, Link::get_bulk_socket).flatten() {
                self.peers.read_socket(node, &socket, true);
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
