//! Member and subscriber clients: protocols without I/O, and the event loop that runs them.

pub mod broker;
mod connection;
pub mod feed;
pub mod fix;
mod fix_claims;
mod fix_codec;
pub mod fix_maker;
pub mod fix_trader;
pub mod itch;
pub mod maker;
pub mod native;
mod sbe;
pub mod stream;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::mpsc::{Receiver, Sender, TryRecvError};
use std::time::Duration;

use mio::{Events, Poll, Token};

pub use self::connection::Connection;
use crate::pipeline::Recorder;
use crate::population::Population;
use crate::record::{BrokerEvent, MILLISECOND, Record, Request, SessionEvent, read_clock};
use crate::workload::Workload;

const FLUSH_INTERVAL: u64 = 20 * MILLISECOND;
/// How long a pinned client stays at a silent or stale node: longer than any injected pause.
const PINNED_TIMEOUT: u64 = 6000 * MILLISECOND;
const REFUSE_REASONS: [(u8, &str); 5] = [
    (1, "DeadlineExpired"),
    (2, "Overloaded"),
    (3, "Unavailable"),
    (32, "Throttled"),
    (33, "Overtaken"),
];

#[derive(Clone, Copy)]
pub struct Credentials {
    pub session: u32,
    pub secret: [u8; 32],
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Idle,
    Load,
    /// Some native sessions ask for all their reports again.
    Replay,
}

/// What all client threads share.
pub struct Shared {
    pub population: Population,
    pub start_time: u64,
    pub tls_config: Option<Arc<rustls::ClientConfig>>,
    /// The nanoseconds by which a node's wall clock may differ from the local one.
    pub clock_tolerance: u64,
    /// In nanoseconds, from `LoginAccepted`.
    pub order_deadline: AtomicU64,
    /// Sessions that have logged in at least once.
    pub started_session_count: AtomicU32,
    pub login_count: AtomicU64,
}

/// Why a client leaves its node for the next one.
pub enum Disconnect {
    Move,
    ProtocolError(String),
}

/// The environment of a [`Protocol`] call.
pub struct Context<'a> {
    shared: &'a Shared,
    recorder: Recorder,
    phase: Phase,
    now: u64,
    output: Vec<u8>,
    /// The requests in `output`, each with its session and the latest time of its expiry.
    requests: Vec<(u32, Request, Option<u64>)>,
}

impl Context<'_> {
    fn record_event(&mut self, partition: usize, session: u32, event: SessionEvent) {
        self.recorder.push(partition, Record::Session { session, time: self.now, event });
    }

    fn record_broker_event(&mut self, group: usize, event: BrokerEvent) {
        self.recorder.push(0, Record::Broker { group, event });
    }

    /// Counts a session's first login, which `has_logged_in` remembers.
    fn count_first_login(&self, has_logged_in: &mut bool) {
        let is_first = !std::mem::replace(has_logged_in, true);
        self.shared.started_session_count.fetch_add(is_first.into(), SeqCst);
    }

    /// `last_input_time` is that of the session's previous login, if it had one.
    fn record_login(&mut self, session: u32, last_input_time: Option<u64>, positions: &[u64]) {
        self.shared.login_count.fetch_add(1, SeqCst);
        self.shared.started_session_count.fetch_add(last_input_time.is_none().into(), SeqCst);
        let offline_duration = self.now.saturating_sub(last_input_time.unwrap_or(self.now));
        for (partition, &last_report_number) in positions.iter().enumerate() {
            self.record_event(
                partition,
                session,
                SessionEvent::LoggedIn { last_report_number, offline_duration },
            );
        }
    }

    fn poll_request(&self, workload: &mut Workload) -> Option<Request> {
        if self.phase != Phase::Load {
            return None;
        }
        let elapsed = self.now.saturating_sub(self.shared.start_time);
        workload.poll_request(elapsed, &self.shared.population, self.recorder.get_partition_count())
    }
}

pub trait Protocol: Send {
    /// Starts a new connection; the previous one is gone.
    fn write_login(&mut self, context: &mut Context);

    /// Writes a message that keeps the connection alive and makes a live node send something.
    fn write_heartbeat(&mut self, context: &mut Context);

    /// Handles the first message of `input` and returns its length, or 0 if it is incomplete.
    fn handle_input(&mut self, input: &[u8], context: &mut Context) -> Result<usize, Disconnect>;

    /// Writes the requests that are due. It is called only while logged in.
    fn write_requests(&mut self, _context: &mut Context) -> Result<(), Disconnect> {
        Ok(())
    }

    fn is_logged_in(&self) -> bool;
}

/// Runs `connections` until `phases` closes. It drops the sender that accompanies a phase once
/// all records of the previous phase are in the checkers' queues.
pub fn run_event_loop(
    mut connections: Vec<Connection>,
    shared: &Shared,
    recorder: Recorder,
    phases: &Receiver<(Phase, Sender<()>)>,
) -> io::Result<()> {
    let mut poll = Poll::new()?;
    let mut events = Events::with_capacity(connections.len() + 1);
    let (output, requests) = Default::default();
    let mut context = Context { shared, recorder, phase: Phase::Idle, now: 0, output, requests };
    let mut read_buffer = vec![0; 1 << 18];
    let mut flush_time = 0;
    loop {
        let poll_time = read_clock();
        let has_input = connections.iter().any(|connection| connection.is_readable);
        match poll.poll(&mut events, Some(Duration::from_millis((!has_input).into()))) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result?,
        }
        for event in &events {
            connections[event.token().0].is_readable = true;
        }
        for (index, connection) in connections.iter_mut().enumerate() {
            context.now = read_clock();
            connection.connect_if_due(poll.registry(), Token(index), &mut context)?;
            connection.exchange_messages(poll_time, &mut read_buffer, &mut context);
        }
        if poll_time >= flush_time {
            flush_time = poll_time + FLUSH_INTERVAL;
            context.recorder.flush();
            match phases.try_recv() {
                Ok((phase, _acknowledgement)) => context.phase = phase,
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
    }
}
