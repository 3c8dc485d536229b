//! An order session without I/O: login, failover between gateways, and sending.

mod clock;
mod dispatch;
mod failover;
mod held;
mod ledger;
mod liveness;
mod login;
mod outstanding;
mod probe;
mod renames;
mod selector;
mod sending;
mod silence;
mod timers;
mod types;

pub(crate) use held::RETRY_INTERVAL;
pub use types::{
    OrderLifetime, SendError, SentRequest, SessionAnomaly, SessionEvent, SessionOptions,
    SessionPosition,
};

use crate::ConnectionId;
use crate::gateways::GatewayDirectory;
use crate::machine::{CommandQueue, convert_to_ns};
use crate::retry::{Backoff, Timeout};
use held::HeldRequests;
use ledger::Ledger;
use liveness::Liveness;
use lotus_protocol::{ClientMessage, LOGIN_EPOCH_MARGIN};
use lotus_types::{PartitionId, Timestamp};
use rand::SeedableRng;
use rand_pcg::Pcg32;
use selector::GatewaySelector;
use std::{net::SocketAddr, time::Duration};

/// After losing a connection, this many attempts get a quarter of the login timeout and no backoff.
/// The next gateways may have failed with the last one, and trading must resume within a second.
const FAILOVER_ATTEMPT_COUNT: u32 = 6;
/// Deadlines in the past. A driver sees that the second is replaced by the first.
const URGENT_DEADLINE: u64 = 0;
const IDLE_DEADLINE: u64 = 1;

#[derive(Debug)]
enum Phase {
    Stopped,
    Waiting { retry_time: u64 },
    LoggingIn { connection: ConnectionId, send_time: u64, timeout: Timeout },
    LoggedIn { connection: ConnectionId, login_time: u64, liveness: Liveness },
    LoggingOut { connection: ConnectionId, timeout: Timeout },
}

/// The requests that the session has held or not accepted, since it could last send.
#[derive(Debug, Default)]
struct Demand {
    request_count: u32,
    /// One of them failed with [`SendError::Disconnected`].
    has_failed_send: bool,
}

/// One order session, across any number of connections and gateways.
///
/// Every request that [`send`](Self::send) accepts gets exactly one outcome event, and every
/// report is passed on exactly once. Drive it through [`StateMachine`](crate::StateMachine).
#[derive(Debug)]
pub struct SessionState {
    options: SessionOptions,
    phase: Phase,
    ledger: Ledger,
    commands: CommandQueue,
    backoff: Backoff,
    /// How many of the [`FAILOVER_ATTEMPT_COUNT`] attempts are left since the last login.
    remaining_failover_count: u32,
    random: Pcg32,
    selector: GatewaySelector,
    held: HeldRequests,
    unknown_keys: crate::names::UnknownKeys,
    stated_names: crate::names::StatedNames,
    /// The session has lost or left a connection, and has not logged in or stopped since.
    is_moving: bool,
    /// The last timer would have left the gateway, but was not permitted to connect.
    is_departure_delayed: bool,
    demand: Demand,
    /// Unix time minus the caller's time, modulo 2^64.
    wall_time_offset: u64,
    /// The epoch of the latest attempt, which the venue may have refused.
    login_epoch: u64,
    has_raised_epoch: bool,
    /// The venue's order deadline at the last login.
    order_deadline_ns: u64,
    link_delay: clock::LinkDelay,
    /// The last value given out as [`SentRequest::connection`], and that of the current connection.
    last_connection_number: u32,
    connection_number: u32,
}

impl SessionState {
    /// Creates a stopped session; [`connect`](Self::connect) starts it. `wall_time` is the Unix
    /// time at `now`.
    ///
    /// Without a saved `position`, all the session's reports are replayed, unless it
    /// [`skips_replay`](SessionOptions::skips_replay). Request ids start at the
    /// random value that the first login is issued, and are consecutive across reconnections.
    ///
    /// # Panics
    ///
    /// If `options.gateways` is empty, or `position` has more partitions than the protocol allows.
    pub fn new(
        options: SessionOptions,
        position: Option<SessionPosition>,
        now: u64,
        wall_time: Timestamp,
    ) -> Self {
        let random = Pcg32::seed_from_u64(options.seed);
        Self {
            phase: Phase::Stopped,
            login_epoch: position
                .as_ref()
                .map_or(0, |position| position.login_epoch.saturating_add(LOGIN_EPOCH_MARGIN)),
            ledger: Ledger::new(position, options.skips_replay),
            commands: CommandQueue::default(),
            backoff: Backoff::default(),
            remaining_failover_count: 0,
            selector: GatewaySelector::new(
                &options,
                GatewayDirectory::new(options.gateways.clone()),
            ),
            unknown_keys: Default::default(),
            stated_names: Default::default(),
            held: HeldRequests::default(),
            is_moving: false,
            is_departure_delayed: false,
            demand: Demand::default(),
            wall_time_offset: wall_time.0.wrapping_sub(now),
            has_raised_epoch: false,
            order_deadline_ns: 0,
            link_delay: clock::LinkDelay::default(),
            last_connection_number: 0,
            connection_number: 0,
            random,
            options,
        }
    }

    /// Returns the options that the session was created with.
    pub fn get_options(&self) -> &SessionOptions {
        &self.options
    }

    /// Returns what the session knows about the gateways.
    pub fn get_directory(&self) -> &GatewayDirectory {
        &self.selector.directory
    }

    /// Shares the gateways' addresses and health with the other sessions that have `directory`, and
    /// that must use the same clock. Another session's findings can then make the
    /// [next deadline](crate::StateMachine::get_next_deadline) earlier; if the driver does not notice, an
    /// idle session leaves a silent gateway with its next heartbeat.
    pub fn set_directory(&mut self, directory: GatewayDirectory) {
        self.selector.set_directory(directory);
    }

    /// Starts logging in, if the session is stopped. Unlike an automatic reconnect, that takes the
    /// session from any program that has logged in since.
    pub fn connect(&mut self, now: u64) {
        if self.is_stopped() {
            (self.ledger.has_attached, self.has_raised_epoch) = (false, false);
            self.start_login(now);
        }
    }

    /// Closes the connection without a logout and stops, with no event. Outstanding requests get
    /// their outcomes after the next [`connect`](Self::connect).
    pub fn disconnect(&mut self) {
        if let Some(connection) = self.release_connection() {
            self.commands.close(connection);
        }
    }

    /// Sends a logout; [`SessionEvent::Stopped`] follows. A session that is not logged in stops at
    /// once, with no event. Outstanding requests may get their outcomes only after the next
    /// [`connect`](Self::connect).
    pub fn log_out(&mut self, now: u64) {
        match self.phase {
            Phase::LoggedIn { connection, .. } => {
                self.commands.send(connection, &ClientMessage::Logout);
                let timeout = Timeout::start(now, convert_to_ns(self.options.login_timeout));
                self.phase = Phase::LoggingOut { connection, timeout };
            }
            Phase::LoggingOut { .. } => {}
            _ => self.disconnect(),
        }
    }

    /// Returns whether the session has a connection whose login was accepted.
    pub fn is_logged_in(&self) -> bool {
        matches!(self.phase, Phase::LoggedIn { .. })
    }

    /// Returns whether the session knows the network's delay. After a first login of over 50 ms, that
    /// takes a heartbeat's reply. Until then orders can expire early if a round trip exceeds 100 ms.
    pub fn is_link_measured(&self) -> bool {
        self.link_delay.is_measured()
    }

    /// Returns whether the session neither has a connection nor will try one.
    pub fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped)
    }

    /// Returns whether the session is logged in and every partition has completed its replay.
    pub fn is_replay_complete(&self) -> bool {
        self.is_logged_in() && self.ledger.is_replay_complete()
    }

    /// Like [`is_replay_complete`](Self::is_replay_complete), for one partition.
    pub fn is_partition_replayed(&self, partition: PartitionId) -> bool {
        self.is_logged_in() && self.ledger.is_partition_replayed(partition)
    }

    /// Returns the gateway in use, or the next to be tried.
    pub fn get_gateway(&self) -> SocketAddr {
        self.selector.current.address
    }

    /// Returns the position after the events produced so far. Save it once they are processed.
    pub fn get_position(&self) -> &SessionPosition {
        &self.ledger.position
    }

    /// Returns the venue's order deadline, or zero before the first login.
    pub fn get_order_deadline(&self) -> Duration {
        Duration::from_nanos(self.order_deadline_ns)
    }

    /// Returns the number of requests without an outcome, except those acknowledged as unknown.
    pub fn get_outstanding_count(&self) -> usize {
        self.ledger.outstanding.get_count()
            + self.held.get_count()
            + self.ledger.unknown_outcomes.get_count()
    }

    /// Confirms that the application has handled the [`UnknownOutcome`](SessionAnomaly::UnknownOutcome)
    /// of `request_id`, and no longer waits for its outcome. Any other id is ignored.
    pub fn acknowledge_unknown_outcome(&mut self, request_id: lotus_types::RequestId) {
        self.ledger.unknown_outcomes.acknowledge_request(request_id);
    }

    /// Iterates over the sent requests without an outcome.
    pub(crate) fn iterate_outstanding_ids(&self) -> impl Iterator<Item = lotus_types::RequestId> {
        self.ledger.outstanding.iterate().map(|entry| entry.request_id)
    }

    pub(crate) fn get_login_timeout(&self) -> Duration {
        self.options.login_timeout
    }

    /// Returns whether a request waits for the next connection.
    pub(crate) fn has_held_requests(&self) -> bool {
        self.held.get_count() > 0
    }

    /// Makes the next heartbeat due at `now`, if it would be due by `horizon`.
    pub(crate) fn advance_heartbeat(&mut self, now: u64, horizon: u64) {
        if let Phase::LoggedIn { liveness, .. } = &mut self.phase {
            liveness.advance_heartbeat(now, horizon);
        }
    }

    /// Returns whether a heartbeat is unanswered, or the first attempts of a failover are running.
    pub(crate) fn is_awaiting_gateway(&self) -> bool {
        match &self.phase {
            Phase::LoggedIn { liveness, .. } => liveness.is_awaiting_heartbeat(),
            _ => self.is_moving && self.remaining_failover_count > 0,
        }
    }

    /// Stops the session, and returns its connection for the caller to close.
    fn release_connection(&mut self) -> Option<ConnectionId> {
        let connection = self.get_connection();
        self.selector.handle_disconnect(&mut self.commands);
        self.ledger.outstanding.mark_in_doubt();
        (self.phase, self.is_moving, self.is_departure_delayed) = (Phase::Stopped, false, false);
        connection
    }

    fn get_connection(&self) -> Option<ConnectionId> {
        match self.phase {
            Phase::Stopped | Phase::Waiting { .. } => None,
            Phase::LoggingIn { connection, .. }
            | Phase::LoggedIn { connection, .. }
            | Phase::LoggingOut { connection, .. } => Some(connection),
        }
    }
}
