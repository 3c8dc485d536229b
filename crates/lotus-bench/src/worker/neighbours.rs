//! Members that burden the venue beside the measured traffic.

use super::{
    Environment, IDLE_TIMEOUT, LastSequences, Output, SessionPlan, Worker, WorkerSummary,
    prober::PROBE_ORDER,
    sessions::{Observation, Sessions},
    storage::Recorder,
};
use anyhow::Result;
use lotus_client::{Credentials, Poller, SessionEvent, SessionOptions, SessionState};
use lotus_protocol::{ClientMessage, PROTOCOL_VERSION};
use lotus_tls::{TlsClient, TlsStream};
use lotus_types::{PartitionId, Timestamp};
use std::{
    io::Write,
    net::SocketAddr,
    time::{Duration, Instant},
};

/// Most unanswered orders while the history to replay is being created.
const ORDER_WINDOW: usize = 256;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Creates a history on the reserved symbols, then logs in again and again as a client that has lost
/// its position, and so asks for every report.
pub(super) struct ReplayLoop {
    environment: Environment,
    login: SessionPlan,
    sessions: Sessions<()>,
    missing_order_count: usize,
    /// Holds the one session of the loop, once the load has started.
    poller: Poller<SessionState>,
    is_started: bool,
    is_draining: bool,
    replay_count: u64,
    summary: WorkerSummary,
}

impl ReplayLoop {
    pub fn new(environment: Environment, login: SessionPlan, order_count: usize) -> Result<Self> {
        let recorder = Recorder::new(environment.partition_count, 0);
        Ok(Self {
            sessions: Sessions::new(
                &environment,
                None,
                std::slice::from_ref(&login),
                recorder,
                |_| 0,
            )?,
            missing_order_count: order_count,
            poller: Poller::with_tls(&environment.tls)?,
            is_started: false,
            is_draining: false,
            replay_count: 0,
            summary: WorkerSummary::default(),
            environment,
            login,
        })
    }

    fn create_session(&self) -> SessionState {
        let gateways = self.environment.order_addresses.as_slice();
        let mut options = SessionOptions::new(gateways, self.login.get_credentials());
        options.first_gateway_index = self.replay_count as usize;
        let now = self.poller.get_time();
        let mut session = SessionState::new(options, None, now, Timestamp(now));
        session.connect(now);
        session
    }

    fn continue_replay(&mut self) -> Result<()> {
        self.poller.poll(IDLE_TIMEOUT, |_, _, event| {
            if matches!(event, SessionEvent::Anomaly(_) | SessionEvent::Stopped(_)) {
                self.summary.add_violation(format!("replay loop: {event:?}"));
            }
        })?;
        if !self.poller.get(0).is_replay_complete() {
            return Ok(());
        }
        let position = self.sessions.get_state(0).get_position().expect("the session is native");
        let expected = &position.last_report_numbers;
        let actual = &self.poller.get(0).get_position().last_report_numbers;
        if actual.iter().zip(expected).any(|(actual, expected)| actual < expected) {
            let violation = format!("a full replay ended at reports {actual:?}, not {expected:?}");
            self.summary.add_violation(violation);
        }
        self.replay_count += 1;
        self.poller.get_mut(0).disconnect();
        self.poller.flush();
        if !self.is_draining {
            *self.poller.get_mut(0) = self.create_session();
        }
        Ok(())
    }
}

impl Worker for ReplayLoop {
    fn run_iteration(&mut self) -> Result<()> {
        if self.is_started {
            self.sessions.poll(Duration::ZERO, |_| {})?;
            return self.continue_replay();
        }
        self.sessions.poll(IDLE_TIMEOUT, |Observation { event, .. }| {
            if matches!(event, SessionEvent::Refused { .. } | SessionEvent::Voided { .. }) {
                self.missing_order_count += 1;
            }
        })
    }

    fn prepare_load(&mut self) -> Result<bool> {
        if !self.sessions.advance_logins()? {
            return Ok(false);
        }
        let (now, symbols) = (self.sessions.get_time(), &self.environment.reserved_symbols);
        while self.missing_order_count > 0
            && self.sessions.get_outstanding_count() < ORDER_WINDOW
            && self.sessions.send(
                0,
                now,
                symbols[self.missing_order_count % symbols.len()],
                PROBE_ORDER,
                (),
            )
        {
            self.missing_order_count -= 1;
        }
        Ok(self.missing_order_count == 0 && self.sessions.get_outstanding_count() == 0)
    }

    fn start_load(&mut self, _start_time: u64) {
        self.sessions.disconnect(0);
        self.sessions.reset_counters();
        self.poller.add(self.create_session());
        self.is_started = true;
    }

    fn begin_drain(&mut self, _last_sequences: LastSequences) {
        self.is_draining = true;
    }

    fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        self.summary.add_count("full_replays", self.replay_count);
        self.summary.merge(self.sessions.send_results(is_settled, output)?);
        Ok(self.summary)
    }
}

/// Subscribes to every channel at every node, keeps sending heartbeats and never reads. It connects
/// again when a node disconnects it.
pub(super) struct StalledSubscriber {
    /// The login and the subscriptions.
    greeting: Vec<u8>,
    streams: Vec<(SocketAddr, Option<TlsStream>)>,
    tls: TlsClient,
    next_heartbeat_time: Instant,
    disconnect_count: u64,
}

impl StalledSubscriber {
    pub fn new(environment: Environment, login: &SessionPlan) -> Result<Self> {
        let Credentials { session, secret } = login.get_credentials();
        let mut greeting = Vec::new();
        ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret }
            .encode(&mut greeting);
        for partition in (0..environment.partition_count).map(PartitionId) {
            ClientMessage::Subscribe { partition, from_number: 0, count: 0 }.encode(&mut greeting);
        }
        let streams = environment.feed_addresses.iter().map(|&address| (address, None)).collect();
        let tls = TlsClient::load(&environment.tls)?;
        Ok(Self {
            greeting,
            streams,
            tls,
            next_heartbeat_time: Instant::now(),
            disconnect_count: 0,
        })
    }
}

fn open_stream(
    tls: &TlsClient,
    address: SocketAddr,
    greeting: &[u8],
) -> std::io::Result<TlsStream> {
    let mut stream = TlsStream::connect(tls, address, HEARTBEAT_INTERVAL)?;
    stream.write_all(greeting)?;
    Ok(stream)
}

impl Worker for StalledSubscriber {
    fn run_iteration(&mut self) -> Result<()> {
        if Instant::now() < self.next_heartbeat_time {
            std::thread::sleep(IDLE_TIMEOUT);
            return Ok(());
        }
        let mut heartbeat = Vec::new();
        ClientMessage::Heartbeat { client_time: 0 }.encode(&mut heartbeat);
        for (address, stream) in &mut self.streams {
            if stream.is_none() {
                // A node that is down is tried again at the next heartbeat.
                *stream = open_stream(&self.tls, *address, &self.greeting).ok();
            } else if stream.take_if(|stream| stream.write_all(&heartbeat).is_err()).is_some() {
                self.disconnect_count += 1;
            }
        }
        self.next_heartbeat_time = Instant::now() + HEARTBEAT_INTERVAL;
        Ok(())
    }

    fn prepare_load(&mut self) -> Result<bool> {
        Ok(self.streams.iter().any(|(_, stream)| stream.is_some()))
    }

    fn start_load(&mut self, _start_time: u64) {}

    fn send_results(self, _is_settled: bool, _output: &mut Output) -> Result<WorkerSummary> {
        let mut summary = WorkerSummary::default();
        summary.add_count("stalled_subscriber_disconnects", self.disconnect_count);
        Ok(summary)
    }
}
