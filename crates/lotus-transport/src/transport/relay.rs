//! The process that forwards connections between two nodes that cannot reach each other.
//!
//! It copies bytes without parsing them, so the handshake, the heartbeats and the frame order stay
//! end to end. It serves only authenticated nodes, and connects only to configured peer addresses.

use super::connection::{AuthenticatedConnection, INPUT_BATCH_LENGTH, connect};
use crate::{LinkId, MAX_NODE_COUNT, NodeId, Peers};
use lotus_runtime::{Context, Outcome, Process, Socket};

/// The most forwarded connections. Further requests are closed, and their dialers try other nodes.
const MAX_SPLICE_COUNT: usize = 8 * MAX_NODE_COUNT;

/// One end of a forwarded connection.
struct End {
    socket: Socket,
    node: NodeId,
    /// The relay's own link to `node`. A cut closes no socket, so the splice ends with this link.
    link: LinkId,
}

impl End {
    /// Moves input to `destination`. While that is backed up, the sender gets back-pressure.
    fn forward_input(&self, destination: &Socket) {
        if self.socket.get_input_length() == 0 {
            return;
        }
        if destination.get_output_length() >= INPUT_BATCH_LENGTH {
            return destination.wake_when_drained();
        }
        self.socket.read_with(|bytes| {
            let result = destination.write_with(|output| output.extend_from_slice(bytes));
            result.map_or(0, |()| bytes.len())
        });
    }
}

pub(crate) struct RelayProcess {
    peers: Peers,
    splices: Vec<[End; 2]>,
}

impl RelayProcess {
    pub fn new(peers: Peers) -> Self {
        Self { peers, splices: Vec::new() }
    }

    fn get_direct_link(&self, node: NodeId) -> Option<LinkId> {
        let is_direct = self.peers.state.view.borrow().direct_peers.contains(node);
        is_direct.then(|| self.peers.get_link(node)).flatten()
    }
}

impl Process for RelayProcess {
    /// A connection and the node to forward it to.
    type Message = (AuthenticatedConnection, NodeId);

    fn handle_message(&mut self, message: Self::Message, context: &mut Context<Self>) -> Outcome {
        let (AuthenticatedConnection { socket, remote, .. }, target) = message;
        let source = remote.identity.node;
        if self.splices.len() < MAX_SPLICE_COUNT
            && self.peers.has_address(target)
            && let Some(source_link) = self.get_direct_link(source)
            && let Some(target_link) = self.get_direct_link(target)
        {
            socket.set_waker(context.get_waker());
            socket.set_input_limit(INPUT_BATCH_LENGTH);
            let target_socket = connect(&self.peers, target, context.get_waker());
            target_socket.set_input_limit(INPUT_BATCH_LENGTH);
            self.splices.push([
                End { socket, node: source, link: source_link },
                End { socket: target_socket, node: target, link: target_link },
            ]);
        }
        Ok(())
    }

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        let is_open =
            |end: &End| !end.socket.is_closed() && self.peers.get_link(end.node) == Some(end.link);
        self.splices.retain(|[first, second]| {
            first.forward_input(&second.socket);
            second.forward_input(&first.socket);
            is_open(first) && is_open(second)
        });
        Ok(())
    }
}
