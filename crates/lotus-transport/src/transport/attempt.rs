//! The stage between authentication and a link, in which both ends calibrate their clocks.
//!
//! The dialer sends a heartbeat, and each end answers the other's. When the dialer has seen a fast
//! round trip, or enough slow ones, it sends `Ready` on one connection and closes its others. So a
//! link starts with a clock offset that does not depend on the handshake's duration, and with the
//! peer's leadership claims.
//!
//! Each end's recoveries and padding precede its first heartbeat. So neither a node with conflicting
//! recoveries nor a path that drops large packets gets a link.

use super::connection::{AuthenticatedConnection, HANDSHAKE_TIMEOUT, read_frames};
use super::link::LinkError;
use super::wire::{self, FrameKind, Heartbeat, MAX_FRAME_LENGTH, WireError};
use crate::Peers;
use crate::membership::RemoteClock;
use lotus_runtime::Time;
use std::ops::ControlFlow;
use std::time::Duration;

/// A round trip this short ends calibration.
const FAST_ROUND_TRIP: Duration = Duration::from_micros(200);

/// Calibration ends after this many round trips in any case.
const MAX_SAMPLE_COUNT: usize = 5;

/// Above the payload of a jumbo frame, and below TCP's initial congestion window.
const PADDING_LENGTH: usize = 10_000;

/// An authenticated main connection that may become the link.
pub(super) struct Attempt {
    pub connection: AuthenticatedConnection,
    pub clock: RemoteClock,
    pub best_round_trip: Duration,
    pub latest_round_trip: Duration,
    /// When a round trip was last short enough to replace a relayed link.
    pub last_fast_time: Time,
    pub last_heartbeat: Heartbeat,
    pub last_progress: Time,
    /// Since when no heartbeat has been later than the failure timeout.
    pub stable_since: Time,
    /// Whether the latest heartbeat is the remote end's.
    pub is_reply_due: bool,
    pub sample_count: usize,
}

impl Attempt {
    pub fn new(connection: AuthenticatedConnection, peers: &Peers) -> Self {
        let now = peers.get_time();
        // A closed socket fails the next poll.
        let _ = connection.socket.write_with(|output| {
            peers.encode_recoveries(output);
            wire::encode_padding(output, PADDING_LENGTH);
        });
        Self {
            connection,
            clock: RemoteClock::default(),
            best_round_trip: Duration::MAX,
            latest_round_trip: Duration::MAX,
            last_fast_time: now,
            last_heartbeat: Heartbeat::default(),
            last_progress: now,
            stable_since: now,
            is_reply_due: false,
            sample_count: 0,
        }
    }

    /// Reads heartbeats, and returns whether `Ready` has arrived. Later frames stay unread.
    pub fn poll(&mut self, peers: &Peers) -> Result<bool, LinkError> {
        let now = peers.get_time();
        let remote = self.connection.remote;
        let is_acceptor = remote.request.is_some();
        if now >= self.last_progress + HANDSHAKE_TIMEOUT {
            return Err(LinkError::HandshakeTimeout);
        }
        if now >= self.last_progress + peers.get_failure_timeout(remote.identity.node) {
            self.stable_since = now;
        }
        let ready = read_frames(&self.connection.socket, MAX_FRAME_LENGTH, |frame| {
            match frame.kind {
                FrameKind::Heartbeat => self.last_heartbeat = Heartbeat::decode(frame.payload)?,
                FrameKind::Ready if is_acceptor && self.clock.is_calibrated() => {
                    return Ok(ControlFlow::Break(()));
                }
                FrameKind::Recoveries => {
                    peers.handle_recoveries(remote.identity.node, frame.payload)?;
                    return Ok(ControlFlow::Continue(()));
                }
                FrameKind::Padding => return Ok(ControlFlow::Continue(())),
                kind => return Err(WireError::UnexpectedKind(kind).into()),
            }
            if let Some(round_trip) = self.clock.record_heartbeat(&self.last_heartbeat, now) {
                self.best_round_trip = self.best_round_trip.min(round_trip);
                self.latest_round_trip = round_trip;
                self.sample_count += 1;
            }
            self.last_progress = now;
            self.is_reply_due = true;
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(ready.is_some())
    }

    /// Returns whether the clock offset is as good as more round trips are likely to make it.
    pub fn is_calibrated(&self) -> bool {
        self.best_round_trip <= FAST_ROUND_TRIP || self.sample_count >= MAX_SAMPLE_COUNT
    }

    pub fn send_heartbeat(&mut self, peers: &Peers) -> Result<(), LinkError> {
        self.is_reply_due = false;
        let heartbeat = peers.create_heartbeat(&mut self.clock, false);
        Ok(self.connection.socket.write_with(|output| heartbeat.encode(output))?)
    }

    pub fn send_ready(&self) -> Result<(), LinkError> {
        let write_ready =
            |output: &mut Vec<u8>| wire::encode_frame(output, FrameKind::Ready, |_| {});
        Ok(self.connection.socket.write_with(write_ready)?)
    }
}
