//! An order session in either protocol.

use crate::{
    Command, ConnectionId, FixSessionState, ReconnectPriority, SendError, SentRequest,
    SessionEvent, SessionPosition, SessionState, StateMachine,
};
use lotus_types::{Action, RequestId, Symbol};
use std::net::SocketAddr;

/// Lets one driver run sessions of both protocols.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a native session stays free of an indirection")]
pub enum OrderSession {
    /// The native protocol.
    Native(SessionState),
    /// FIX 4.4.
    Fix(Box<FixSessionState>),
}

macro_rules! delegate {
    ($session:expr, $($call:tt)*) => {
        match $session {
            OrderSession::Native(state) => state.$($call)*,
            OrderSession::Fix(state) => state.$($call)*,
        }
    };
}

impl OrderSession {
    /// See [`SessionState::connect`].
    pub fn connect(&mut self, now: u64) {
        delegate!(self, connect(now))
    }

    /// See [`SessionState::disconnect`].
    pub fn disconnect(&mut self) {
        delegate!(self, disconnect())
    }

    /// See [`SessionState::log_out`].
    pub fn log_out(&mut self, now: u64) {
        delegate!(self, log_out(now))
    }

    /// See [`SessionState::send`].
    pub fn send(
        &mut self,
        now: u64,
        symbol: Symbol,
        action: Action,
    ) -> Result<SentRequest, SendError> {
        delegate!(self, send(now, symbol, action))
    }

    /// See [`SessionState::send_quotes`]. The FIX session lacks it.
    pub fn send_quotes(
        &mut self,
        now: u64,
        entries: Vec<lotus_types::QuoteEntry>,
    ) -> Result<SentRequest, SendError> {
        match self {
            Self::Native(state) => state.send_quotes(now, entries),
            Self::Fix(_) => Err(SendError::Unsupported),
        }
    }

    /// See [`SessionState::is_logged_in`].
    pub fn is_logged_in(&self) -> bool {
        delegate!(self, is_logged_in())
    }

    /// See [`SessionState::is_replay_complete`].
    pub fn is_replay_complete(&self) -> bool {
        delegate!(self, is_replay_complete())
    }

    /// See [`SessionState::get_gateway`].
    pub fn get_gateway(&self) -> SocketAddr {
        delegate!(self, get_gateway())
    }

    /// See [`SessionState::get_outstanding_count`].
    pub fn get_outstanding_count(&self) -> usize {
        delegate!(self, get_outstanding_count())
    }

    /// See [`SessionState::acknowledge_unknown_outcome`].
    pub fn acknowledge_unknown_outcome(&mut self, request_id: RequestId) {
        delegate!(self, acknowledge_unknown_outcome(request_id))
    }

    /// See [`SessionState::get_position`]. The venue keeps the position of a FIX session.
    pub fn get_position(&self) -> Option<&SessionPosition> {
        match self {
            Self::Native(state) => Some(state.get_position()),
            Self::Fix(_) => None,
        }
    }
}

impl StateMachine for OrderSession {
    type Event = SessionEvent;

    fn handle_input(
        &mut self,
        now: u64,
        id: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<SessionEvent>,
    ) -> usize {
        delegate!(self, handle_input(now, id, bytes, events))
    }

    fn handle_close(&mut self, now: u64, id: ConnectionId, events: &mut Vec<SessionEvent>) {
        delegate!(self, handle_close(now, id, events))
    }

    fn handle_timer(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        delegate!(self, handle_timer(now, events))
    }

    fn get_next_deadline(&self) -> Option<u64> {
        delegate!(self, get_next_deadline())
    }

    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        delegate!(self, get_reconnect_priority())
    }

    fn count_requests_since_disconnect(&self) -> u32 {
        delegate!(self, count_requests_since_disconnect())
    }

    fn handle_timer_without_connecting(&mut self, now: u64, events: &mut Vec<SessionEvent>) {
        delegate!(self, handle_timer_without_connecting(now, events))
    }

    fn get_deadline_without_connecting(&self) -> Option<u64> {
        delegate!(self, get_deadline_without_connecting())
    }

    fn prefetch_buffers(&self) {
        delegate!(self, prefetch_buffers())
    }

    fn share_directory(&mut self) {
        delegate!(self, share_directory())
    }

    fn has_commands(&self) -> bool {
        delegate!(self, has_commands())
    }

    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>)) {
        delegate!(self, drain_commands(execute))
    }
}
