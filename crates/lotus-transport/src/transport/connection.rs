//! Reads frames from a socket and runs handshakes on it.

use super::handshake::{DialRequest, Handshake, Hello, MAX_HANDSHAKE_FRAME_LENGTH, Purpose};
use super::link::LinkError;
use super::wire::{self, Frame, HEADER_LENGTH};
use crate::{NodeId, Peers};
use lotus_runtime::{Socket, Time, Waker};
use std::ops::ControlFlow;
use std::time::Duration;

/// A connection that is not part of a link is closed when it has made no progress for this long.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// The input that a socket buffers per turn, unless the next frame is longer.
pub(super) const INPUT_BATCH_LENGTH: usize = 256 << 10;

/// Passes each complete frame of at most `limit` bytes to `handle_frame` until that breaks.
/// Returns [`LinkError::Closed`] when no frame is left and the socket is closed.
pub(super) fn read_frames<B>(
    socket: &Socket,
    limit: usize,
    mut handle_frame: impl FnMut(Frame<'_>) -> Result<ControlFlow<B>, LinkError>,
) -> Result<Option<B>, LinkError> {
    let mut rest_length = 0;
    let mut consume_frames = |bytes: &mut &[u8]| {
        while let Some(frame) = wire::decode_frame(bytes, limit)? {
            *bytes = &bytes[frame.get_encoded_length()..];
            if let ControlFlow::Break(value) = handle_frame(frame)? {
                return Ok(Some(value));
            }
        }
        rest_length = wire::decode_header(bytes, limit)?.map_or(0, |(_, length)| length);
        if socket.is_closed() { Err(LinkError::Closed) } else { Ok(None) }
    };
    let mut result = Ok(None);
    socket.read_with(|bytes| {
        let mut rest = bytes;
        result = consume_frames(&mut rest);
        bytes.len() - rest.len()
    });
    socket.set_input_limit(HEADER_LENGTH + rest_length.max(limit.min(INPUT_BATCH_LENGTH)));
    result
}

/// Advances `handshake`, and returns the remote hello once it is authenticated. Later frames stay
/// unread. `handle_hello` sees the remote hello before the reply is written.
pub(super) fn poll_handshake(
    socket: &Socket,
    handshake: &mut Handshake,
    mut handle_hello: impl FnMut(&Hello),
) -> Result<Option<Hello>, LinkError> {
    read_frames(socket, MAX_HANDSHAKE_FRAME_LENGTH, |frame| {
        let mut reply = Vec::new();
        let result = handshake.handle_frame(frame, &mut reply);
        if let (Ok(None), Some(hello)) = (&result, handshake.get_remote_hello()) {
            handle_hello(hello);
        }
        // If the socket is closed, a later frame may still name the cause.
        let _ = socket.write_with(|output| output.extend_from_slice(&reply));
        Ok(result?.map_or(ControlFlow::Continue(()), ControlFlow::Break))
    })
}

/// The dialer's end of a connection that is not authenticated yet.
pub(super) struct Dial {
    pub socket: Socket,
    pub request: DialRequest,
    pub last_progress: Time,
    handshake: Handshake,
    /// Whether `handshake` is with the relay, which precedes the one with the acceptor.
    is_awaiting_relay: bool,
}

impl Dial {
    /// Connects to `request.acceptor`, or to `request.relay` if there is one.
    pub fn start(peers: &Peers, request: DialRequest, waker: Waker) -> Self {
        let first_request = request.relay.map_or(request, |relay| DialRequest {
            acceptor: relay,
            relay: None,
            purpose: Purpose::Relay(request.acceptor),
        });
        let offer = peers.take_offer(request).inspect(|socket| socket.set_waker(waker.clone()));
        let socket = offer.unwrap_or_else(|| connect(peers, first_request.acceptor, waker));
        Self {
            handshake: send_hello(peers, &socket, first_request),
            socket,
            request,
            last_progress: peers.get_time(),
            is_awaiting_relay: request.relay.is_some(),
        }
    }

    /// Returns the acceptor's hello once it is authenticated.
    pub fn poll(&mut self, peers: &Peers) -> Result<Option<Hello>, LinkError> {
        let now = peers.get_time();
        match poll_handshake(&self.socket, &mut self.handshake, |_| self.last_progress = now)? {
            Some(_) if self.is_awaiting_relay => {
                self.is_awaiting_relay = false;
                self.handshake = send_hello(peers, &self.socket, self.request);
                Ok(None)
            }
            None if now >= self.last_progress + HANDSHAKE_TIMEOUT => {
                Err(LinkError::HandshakeTimeout)
            }
            hello => Ok(hello),
        }
    }
}

/// Opens a tagged connection to the peer address of `node`.
pub(super) fn connect(peers: &Peers, node: NodeId, waker: Waker) -> Socket {
    let address = peers.get_address(node);
    let socket = peers.state.system.get_network().connect(address, waker);
    socket.set_peer_tag(node.0);
    socket
}

fn send_hello(peers: &Peers, socket: &Socket, request: DialRequest) -> Handshake {
    let mut hello = Vec::new();
    let handshake = peers.state.authenticator.borrow_mut().start_dialing(request, &mut hello);
    // A closed socket fails the next poll.
    let _ = socket.write_with(|output| output.extend_from_slice(&hello));
    handshake
}

/// A connection whose remote end has proved that it holds the cluster secret.
pub(crate) struct AuthenticatedConnection {
    pub(super) socket: Socket,
    pub(super) remote: Hello,
    pub(super) request: DialRequest,
    /// Orders connections by when this node accepted them, or on the dialer authenticated them.
    pub(super) serial: u64,
}
