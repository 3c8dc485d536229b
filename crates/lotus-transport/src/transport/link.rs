//! An established link: how it starts, carries frames and ends.

use super::attempt::Attempt;
use super::bulk::Keepalive;
use super::connection::{HANDSHAKE_TIMEOUT, read_frames};
use super::handshake::{DialRequest, HandshakeError, Purpose};
use super::wire::{FrameKind, Heartbeat, MAX_FRAME_LENGTH, WireError};
use crate::membership::{LinkActivity, LinkBacklog, LinkLoss, RoundTrip, Silence};
use crate::{LinkDown, LinkId, NodeId, Peers, Service};
use lotus_runtime::{Socket, Time, WriteError};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

/// The most unsent bytes on one connection. A write beyond it ends the link.
pub(crate) const OUTPUT_LIMIT: usize = 32 << 20;

/// The unsent bytes above which no log entries are added, so that a link never overflows.
pub(crate) const CONGESTION_BYTES: usize = 8 << 20;

/// Why a link ended or a connection attempt failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("the connection was refused, reset or closed")]
    Closed,
    #[error("the unsent output exceeded {OUTPUT_LIMIT} bytes")]
    Overflow,
    #[error("the handshake made no progress for {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    #[error("the node was suspected for {0:?}")]
    Suspected(Duration),
    #[error("the local node was paused for {0:?}")]
    Paused(Duration),
    #[error("the bulk connection was silent for {0:?}")]
    BulkTimeout(Duration),
    #[error("a transport process exited")]
    ProcessExited,
    #[error("a shard has left over {OUTPUT_LIMIT} bytes of input unread")]
    ShardOverflow,
    #[error("a shard has lost a frame")]
    ShardFailed,
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error(transparent)]
    Recovery(#[from] crate::RecoveryConflict),
    #[error("this node has yet to store the peer's latest restore or forced recovery")]
    RecoveryNotStored,
}

impl From<WireError> for LinkError {
    fn from(error: WireError) -> Self {
        Self::Handshake(error.into())
    }
}

impl From<WriteError> for LinkError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Full => Self::Overflow,
            WriteError::Closed => Self::Closed,
        }
    }
}

/// The second connection of a link, which is dialed once the link is up.
pub(super) enum BulkConnection {
    /// Holds the frames that were sent so far.
    Connecting(Vec<u8>),
    Connected(Rc<Socket>),
}

/// The connections to one remote incarnation.
pub(crate) struct Link {
    pub id: LinkId,
    pub incarnation: u64,
    /// How the main connection was dialed.
    pub request: DialRequest,
    pub socket: Rc<Socket>,
    pub round_trip: RoundTrip,
    /// When `round_trip` last got a sample.
    pub sample_time: Time,
    /// When a heartbeat last completed a round trip.
    pub echo_time: Time,
    pub silence: Silence,
    pub loss: LinkLoss,
    pub backlog: LinkBacklog,
    /// Whether the peer's latest heartbeat says that it does not hear the local node.
    pub is_local_node_silent: bool,
    /// When a service last wrote to `socket`.
    pub last_send: Time,
    /// Whether a heartbeat waits to share a write with the next frame.
    pub is_heartbeat_deferred: bool,
    pub activity: LinkActivity,
    /// An upper bound on the time that the latest heartbeat took to arrive.
    pub input_delay: Duration,
    pub(super) bulk: BulkConnection,
    pub(super) keepalive: Keepalive,
    last_input: Time,
    /// The input length at `last_input`. More than this is new input.
    known_input_length: usize,
}

impl Link {
    /// Returns when bytes last arrived, including those that the link process has yet to read.
    pub fn observe_last_input(&mut self, now: Time) -> Time {
        let input_length = self.socket.get_input_length();
        let known_length = std::mem::replace(&mut self.known_input_length, input_length);
        if input_length > known_length {
            self.last_input = now;
            self.backlog.record_input(input_length - known_length);
        }
        self.last_input
    }

    /// Returns the request that identifies this link's bulk connection.
    pub(super) fn get_bulk_request(&self) -> DialRequest {
        let Purpose::Link(token) = self.request.purpose else {
            unreachable!("a link was dialed with purpose {:?}", self.request.purpose);
        };
        DialRequest { purpose: Purpose::Bulk(token), ..self.request }
    }

    pub(super) fn get_bulk_socket(&self) -> Option<Rc<Socket>> {
        match &self.bulk {
            BulkConnection::Connecting(_) => None,
            BulkConnection::Connected(socket) => Some(socket.clone()),
        }
    }

    pub(super) fn get_bulk_output_length(&self) -> usize {
        match &self.bulk {
            BulkConnection::Connecting(frames) => frames.len(),
            BulkConnection::Connected(socket) => socket.get_output_length(),
        }
    }
}

impl Peers {
    /// Makes `attempt` the link to `node`, and returns the link that it replaces.
    pub(super) fn install_link(&self, node: NodeId, attempt: Attempt) -> Option<Link> {
        let connection = attempt.connection;
        connection.socket.set_output_limit(OUTPUT_LIMIT);
        let (incarnation, relay) =
            (connection.remote.identity.incarnation, connection.request.relay);
        tracing::info!(peer = node.0, incarnation, relay = relay.map(|node| node.0), "link is up");
        let mut peer = self.get_peer(node).borrow_mut();
        let previous = peer.link.replace(Link {
            id: LinkId(self.generate_serial()),
            incarnation,
            request: connection.request,
            socket: Rc::new(connection.socket),
            round_trip: RoundTrip::new(attempt.best_round_trip),
            sample_time: Time::ZERO,
            echo_time: self.get_time(),
            silence: Silence::default(),
            loss: LinkLoss::default(),
            backlog: LinkBacklog::default(),
            is_local_node_silent: false,
            last_send: Time::ZERO,
            is_heartbeat_deferred: false,
            activity: LinkActivity::default(),
            bulk: BulkConnection::Connecting(Vec::new()),
            keepalive: Keepalive::new(self.get_time()),
            input_delay: attempt.best_round_trip,
            last_input: self.get_time(),
            known_input_length: 0,
        });
        peer.clock = attempt.clock;
        peer.claims = attempt.last_heartbeat.claims;
        peer.published_groups = attempt.last_heartbeat.published_groups;
        peer.direct_peers = attempt.last_heartbeat.direct_peers;
        peer.link_count += 1;
        drop(peer);
        // The list may have grown during the attempt.
        self.send_recoveries(node);
        self.update_suspicion(node);
        self.refresh_view();
        // The local claims may have changed since the attempt's last heartbeat.
        self.send_heartbeat(node);
        self.announce_link(node);
        previous
    }

    /// Attaches the bulk connection to the link to `node` and sends the frames that waited for it.
    pub(super) fn install_bulk_connection(&self, node: NodeId, socket: Socket) {
        socket.set_output_limit(OUTPUT_LIMIT);
        socket.set_waker(self.state.wakers.bulk.clone());
        if let Some(link) = &mut self.get_peer(node).borrow_mut().link
            && let BulkConnection::Connecting(frames) = &link.bulk
        {
            // The bulk process ends the link if the socket is closed.
            let _ = socket.write_with(|output| output.extend_from_slice(frames));
            link.bulk = BulkConnection::Connected(Rc::new(socket));
        }
    }

    /// Ends the link to `node`, if any. Its process tells the handlers and reconnects.
    pub(crate) fn reset_link(&self, node: NodeId, error: LinkError) {
        let mut peer = self.get_peer(node).borrow_mut();
        if peer.link.take().is_some() {
            tracing::warn!(peer = node.0, cause = %error, "link is down");
            peer.last_error = Some(error);
            self.record_view_change();
            drop(peer);
            self.update_suspicion(node);
            self.wake_link_process(node);
        }
    }

    /// Like [`reset_link`](Self::reset_link), also for the local node.
    pub(crate) fn reset_any_link(&self, node: NodeId, error: LinkError) {
        if node == self.get_local_node() {
            self.state.loopback.end_link();
            self.wake_link_process(node);
        } else {
            self.reset_link(node, error);
        }
    }

    pub(super) fn write_main(
        &self,
        node: NodeId,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkDown> {
        let mut peer = self.get_peer(node).borrow_mut();
        let link = peer.link.as_mut().ok_or(LinkDown)?;
        link.last_send = self.get_time();
        link.activity.record_sent_request(link.last_send);
        let (socket, is_heartbeat_deferred) = (link.socket.clone(), link.is_heartbeat_deferred);
        drop(peer);
        if is_heartbeat_deferred {
            self.send_heartbeat(node);
        }
        self.write_socket(node, &socket, write)
    }

    pub(super) fn write_bulk(
        &self,
        node: NodeId,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkDown> {
        if let Some(socket) = self.read_link(node, Link::get_bulk_socket).ok_or(LinkDown)? {
            return self.write_socket(node, &socket, write);
        }
        if self.get_bulk_output_length(node) > OUTPUT_LIMIT {
            self.reset_link(node, LinkError::Overflow);
            return Err(LinkDown);
        }
        let mut frame = Vec::new();
        write(&mut frame);
        match self.get_peer(node).borrow_mut().link.as_mut().map(|link| &mut link.bulk) {
            Some(BulkConnection::Connecting(frames)) => frames.append(&mut frame),
            _ => return Err(LinkDown),
        }
        Ok(())
    }

    /// Writes to a socket of the current link to `node`. A failure ends the link, so that no later
    /// frame can follow the gap.
    pub(crate) fn write_socket(
        &self,
        node: NodeId,
        socket: &Socket,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(), LinkDown> {
        socket.write_with(write).map_err(|error| {
            self.reset_link(node, error.into());
            LinkDown
        })?;
        if socket.get_output_length() > CONGESTION_BYTES {
            self.record_view_change();
        }
        Ok(())
    }

    /// Handles the input of the main connection to `node`.
    pub(super) fn read_main(&self, node: NodeId) {
        let now = self.get_time();
        let socket = self.get_peer(node).borrow_mut().link.as_mut().map(|link| {
            link.observe_last_input(now);
            link.socket.clone()
        });
        let Some(socket) = socket else { return };
        self.read_socket(node, &socket, false);
        if let Some(link) = &mut self.get_peer(node).borrow_mut().link {
            link.known_input_length = socket.get_input_length();
        }
        self.update_suspicion(node);
    }

    /// Handles the frames on a socket of the current link to `node`, until that link ends or the
    /// activation must yield.
    pub(super) fn read_socket(&self, node: NodeId, socket: &Socket, is_bulk: bool) {
        let result = read_frames(socket, MAX_FRAME_LENGTH, |frame| {
            match frame.kind {
                FrameKind::Data(service) if (service == Service::Bulk) == is_bulk => {
                    if !is_bulk && let Some(link) = &mut self.get_peer(node).borrow_mut().link {
                        link.activity.record_received_request();
                    }
                    self.deliver_frame(node, service, frame.payload);
                }
                FrameKind::Heartbeat if !is_bulk => {
                    self.handle_heartbeat(node, Heartbeat::decode(frame.payload)?);
                }
                FrameKind::Recoveries => self.handle_recoveries(node, frame.payload)?,
                FrameKind::Padding if is_bulk => {}
                kind => return Err(WireError::UnexpectedKind(kind).into()),
            }
            // A handler's send can end the link, but nothing that it calls can start another.
            let should_stop = self.get_link(node).is_none() || self.state.system.should_yield();
            Ok(if should_stop { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        });
        match result {
            Ok(Some(())) if !is_bulk => self.wake_link_process(node),
            Ok(_) => {}
            Err(error) => self.reset_link(node, error),
        }
    }
}
