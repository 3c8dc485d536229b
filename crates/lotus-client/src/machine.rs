//! The interface between the sans-I/O state machines and the code that owns sockets and clocks.

use lotus_protocol::{ClientMessage, LogoutReason, ProtocolError};
use lotus_types::{Secret, SessionId};
use smallvec::SmallVec;
use std::{net::SocketAddr, time::Duration};

/// A login. It is valid on both the order port and the feed port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// The session.
    pub session: SessionId,
    /// Its secret.
    pub secret: Secret,
}

/// One TCP connection of one state machine. Every attempt has a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u32);

/// Socket work for the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command<'a> {
    /// Open a connection. Failure is reported through [`StateMachine::handle_close`].
    Connect(ConnectionId, SocketAddr),
    /// Write the bytes, buffering them until the connection is established and writable.
    Send(ConnectionId, &'a [u8]),
    /// Close the connection, if the driver still has it.
    Close(ConnectionId),
}

/// Protocol logic without I/O.
///
/// Every time is in nanoseconds on one monotonic clock with an arbitrary origin. After any call
/// that takes `&mut self`, the driver drains the commands and reads the next deadline again.
/// Input for a connection that the machine has abandoned is ignored.
pub trait StateMachine {
    /// What the machine tells the application.
    type Event;

    /// Processes the complete messages at the start of `bytes` and returns their total length. The
    /// driver presents the rest again when more has arrived. `now` is read after the bytes were.
    fn handle_input(
        &mut self,
        now: u64,
        connection: ConnectionId,
        bytes: &[u8],
        events: &mut Vec<Self::Event>,
    ) -> usize;

    /// Reports that `connection` failed or was closed by the peer, after all its input.
    fn handle_close(&mut self, now: u64, connection: ConnectionId, events: &mut Vec<Self::Event>);

    /// Does what is due at `now`. An early call has no effect.
    fn handle_timer(&mut self, now: u64, events: &mut Vec<Self::Event>);

    /// Returns when [`handle_timer`](Self::handle_timer) is next due.
    fn get_next_deadline(&self) -> Option<u64>;

    /// Returns `None` unless a timer will open a connection. A driver may delay that, and serves
    /// the machines in the order of this value. Meanwhile it must run their other timers, with
    /// [`handle_timer_without_connecting`](Self::handle_timer_without_connecting).
    fn get_reconnect_priority(&self) -> Option<ReconnectPriority> {
        None
    }

    /// Returns how many requests the application has tried to send since the machine lost the use
    /// of its connection. Among machines of one priority, a higher count goes first.
    fn count_requests_since_disconnect(&self) -> u32 {
        0
    }

    /// Like [`handle_timer`](Self::handle_timer), but opens no connection. If one is due, the
    /// [next deadline](Self::get_next_deadline) stays at or before `now`.
    fn handle_timer_without_connecting(&mut self, now: u64, events: &mut Vec<Self::Event>) {
        if self.get_reconnect_priority().is_none() {
            self.handle_timer(now, events);
        }
    }

    /// Returns when [`handle_timer_without_connecting`](Self::handle_timer_without_connecting) is
    /// next due, for a machine whose connection attempt is delayed.
    fn get_deadline_without_connecting(&self) -> Option<u64> {
        None
    }

    /// Starts loading the heap memory that input needs into the CPU's cache. It has no other effect.
    fn prefetch_buffers(&self) {}

    /// Makes the machine share its knowledge of the venue with the others of this process. A
    /// [`Poller`](crate::Poller) calls it once.
    fn share_directory(&mut self) {}

    /// Returns `false` only if [`drain_commands`](Self::drain_commands) would do nothing.
    fn has_commands(&self) -> bool {
        true
    }

    /// Passes the queued commands to `execute`, in order. Consecutive messages on one connection
    /// form one [`Command::Send`].
    fn drain_commands(&mut self, execute: impl FnMut(Command<'_>));
}

/// How urgently a machine must log in again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReconnectPriority {
    /// It has a request without an outcome or one that it could not accept, or its gateway has
    /// asked it to move.
    Busy,
    /// It has no such request.
    Idle,
    /// It is logged in, and would only return to its first gateway.
    Optional,
}

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisconnectReason {
    /// The driver reported a close.
    #[error("the connection failed or was closed")]
    Closed,
    /// Connecting and logging in took too long.
    #[error("the login timed out")]
    LoginTimeout,
    /// A request or heartbeat got no response of any kind.
    #[error("the node stopped responding")]
    ResponseTimeout,
    /// The venue sent a logout.
    #[error("{reason} (value {value}, text {text:?})")]
    Logout {
        /// The venue's reason.
        reason: LogoutReason,
        /// Depends on `reason`.
        value: u64,
        /// The venue's explanation.
        text: String,
    },
    /// The venue sent bytes that do not decode.
    #[error("the node sent a malformed message: {0}")]
    Malformed(ProtocolError),
    /// The named message is invalid on this port, in this state or with these values.
    #[error("the node sent an unexpected {0}")]
    UnexpectedMessage(&'static str),
    /// Reports were missing. The next login asks for them.
    #[error("the node skipped reports")]
    ReportGap,
    /// The venue no longer retains a subscriber's next message, or a session's application has not
    /// acknowledged an [`UnknownOutcome`](crate::SessionAnomaly::UnknownOutcome).
    #[error("the venue no longer retains the messages that are missing from partition {0}")]
    Expired(lotus_types::PartitionId),
    /// A subscriber has messages that a restore or a forced recovery has discarded.
    #[error(
        "the position in partition {0} is in a history that the venue has lost, or lacks its generation id; discard it and start again"
    )]
    HistoryLost(lotus_types::PartitionId),
}

impl DisconnectReason {
    /// Returns whether another node would end the connection for the same reason.
    pub(crate) fn is_permanent(&self) -> bool {
        use LogoutReason::*;
        let Self::Logout { reason, .. } = self else {
            return matches!(self, Self::Expired(_) | Self::HistoryLost(_));
        };
        match reason {
            BadCredentials | UnsupportedVersion | ProtocolError | Superseded | InvalidEpoch
            | InvalidReportNumber | Revoked | NotPermitted => true,
            Requested | IdleTimeout | SlowConsumer | Move => false,
        }
    }
}

/// Buffer capacity that stays allocated after a burst.
const RETAINED_CAPACITY: usize = 64 * 1024;

#[derive(Debug)]
enum QueuedCommand {
    Connect(ConnectionId, SocketAddr),
    /// Holds the end of its range in `CommandQueue::bytes`.
    Send(ConnectionId, usize),
    Close(ConnectionId),
}

/// Commands that the driver has not drained yet.
#[derive(Debug, Default)]
pub(crate) struct CommandQueue {
    commands: SmallVec<[QueuedCommand; 1]>,
    bytes: Vec<u8>,
    last_connection: u32,
}

impl CommandQueue {
    pub fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        self.last_connection = self.last_connection.wrapping_add(1);
        let connection = ConnectionId(self.last_connection);
        self.commands.push(QueuedCommand::Connect(connection, address));
        connection
    }

    pub fn send(&mut self, connection: ConnectionId, message: &ClientMessage) {
        self.send_with(connection, |bytes| message.encode(bytes));
    }

    pub fn send_with(&mut self, connection: ConnectionId, append: impl FnOnce(&mut Vec<u8>)) {
        append(&mut self.bytes);
        match self.commands.last_mut() {
            Some(QueuedCommand::Send(last, end)) if *last == connection => *end = self.bytes.len(),
            _ => self.commands.push(QueuedCommand::Send(connection, self.bytes.len())),
        }
    }

    pub fn close(&mut self, connection: ConnectionId) {
        self.commands.push(QueuedCommand::Close(connection));
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn drain(&mut self, mut execute: impl FnMut(Command<'_>)) {
        let mut start = 0;
        for command in self.commands.drain(..) {
            execute(match command {
                QueuedCommand::Connect(connection, address) => {
                    Command::Connect(connection, address)
                }
                QueuedCommand::Send(connection, end) => {
                    Command::Send(connection, &self.bytes[std::mem::replace(&mut start, end)..end])
                }
                QueuedCommand::Close(connection) => Command::Close(connection),
            });
        }
        self.bytes.clear();
        self.bytes.shrink_to(RETAINED_CAPACITY);
    }
}

/// Converts to nanoseconds, capped at 36 years so that sums of a few times cannot overflow.
pub(crate) fn convert_to_ns(duration: Duration) -> u64 {
    duration.as_nanos().min(MAX_DURATION_NS.into()) as u64
}

/// See [`convert_to_ns`].
const MAX_DURATION_NS: u64 = 1 << 60;

/// Nanoseconds in a millisecond.
pub(crate) const MILLISECOND: u64 = 1_000_000;
