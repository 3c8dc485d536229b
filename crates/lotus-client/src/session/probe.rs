//! A session's second connection, which tests a gateway without logging in there.

use crate::gateways::{Gateway, ProbePermit};
use crate::{ConnectionId, retry::Timeout};
use lotus_protocol::ServerMessage;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeState {
    /// The session's former connection to a suspected gateway. Any input ends the suspicion.
    Monitoring,
    /// A `Probe` was sent to the target of a planned move.
    Connecting,
    /// The target is ready. The session moves once it has its outcomes, or at `move_time`.
    Ready { move_time: u64 },
    /// The connection must be closed.
    Finished,
}

#[derive(Debug)]
pub(super) struct Probe {
    pub connection: ConnectionId,
    pub gateway: Arc<Gateway>,
    pub state: ProbeState,
    pub timeout: Timeout,
    pub _permit: Option<ProbePermit>,
}

impl Probe {
    pub fn get_deadline(&self) -> u64 {
        match self.state {
            ProbeState::Monitoring | ProbeState::Connecting => self.timeout.get_deadline(),
            ProbeState::Ready { move_time } => move_time,
            ProbeState::Finished => 0,
        }
    }

    /// Returns the number of bytes consumed. `move_time` applies if they show that the target is ready.
    pub fn handle_input(&mut self, now: u64, bytes: &[u8], move_time: u64) -> usize {
        self.gateway.record_input(now);
        match (self.state, ServerMessage::decode(bytes)) {
            (ProbeState::Monitoring | ProbeState::Finished, _) => self.state = ProbeState::Finished,
            (ProbeState::Connecting, Ok(None)) => return 0,
            (ProbeState::Connecting, Ok(Some((ServerMessage::Heartbeat { .. }, length))))
                if length == bytes.len() =>
            {
                self.gateway.record_readiness();
                self.state = ProbeState::Ready { move_time };
            }
            _ => self.handle_close(now),
        }
        bytes.len()
    }

    pub fn handle_close(&mut self, now: u64) {
        if std::mem::replace(&mut self.state, ProbeState::Finished) != ProbeState::Finished {
            self.gateway.record_failure(now);
            self.gateway.record_timeout();
        }
    }

    pub fn handle_timer(&mut self, now: u64) {
        if matches!(self.state, ProbeState::Monitoring | ProbeState::Connecting)
            && self.timeout.advance(now)
        {
            if self.state == ProbeState::Connecting {
                self.gateway.record_overdue(now);
            }
            self.handle_close(now);
        }
    }
}
