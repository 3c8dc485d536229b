//! Tells a node of a removal that it has missed. Its peers give it no link, so it has to ask.

use super::connection::{Dial, HANDSHAKE_TIMEOUT, read_frames};
use super::handshake::{DialRequest, MAX_HANDSHAKE_FRAME_LENGTH, Purpose};
use super::wire::{self, FrameKind};
use crate::{NodeId, Peers, Service};
use lotus_runtime::{Socket, Time, Waker};
use std::ops::ControlFlow;

/// The only frame after the handshake, which has no payload. A member gets none.
const NOTICE_KIND: FrameKind = FrameKind::Data(Service::Control);

pub(super) fn answer_removal_query(peers: &Peers, socket: &Socket, dialer: NodeId) {
    if !peers.get_placement().is_member(dialer) {
        // After a failure the node asks again.
        let _ = socket.write_with(|output| wire::encode_frame(output, NOTICE_KIND, |_| {}));
    }
}

/// Asks each peer in turn, while the local node is in a minority.
#[derive(Default)]
pub struct RemovalProbe {
    /// The current query, and whether its handshake is complete.
    query: Option<(Dial, bool)>,
    next_query_time: Option<Time>,
    query_count: usize,
}

impl RemovalProbe {
    /// Returns whether a peer has said that the local node is removed. Call it several times per second.
    pub fn poll_removal(&mut self, peers: &Peers) -> bool {
        if peers.get_minority_start_time().is_none() {
            (self.query, self.next_query_time) = (None, None);
            return false;
        }
        let now = peers.get_time();
        if now >= *self.next_query_time.get_or_insert(now + HANDSHAKE_TIMEOUT) {
            let nodes = peers.iterate_remote_nodes().filter(|&node| peers.has_address(node));
            let nodes = Vec::from_iter(nodes);
            (self.next_query_time, self.query_count) = (None, self.query_count + 1);
            self.query = self.query_count.checked_rem(nodes.len()).map(|index| {
                let request = DialRequest {
                    acceptor: nodes[index],
                    relay: None,
                    purpose: Purpose::RemovalQuery,
                };
                (Dial::start(peers, request, Waker::noop()), false)
            });
        }
        let Some((dial, is_authenticated)) = &mut self.query else { return false };
        if !*is_authenticated {
            let Ok(hello) = dial.poll(peers) else {
                self.query = None;
                return false;
            };
            *is_authenticated = hello.is_some();
        }
        let read_notice = || {
            read_frames(&dial.socket, MAX_HANDSHAKE_FRAME_LENGTH, |frame| {
                Ok(ControlFlow::Break(frame.kind))
            })
        };
        *is_authenticated && matches!(read_notice(), Ok(Some(NOTICE_KIND)))
    }
}
