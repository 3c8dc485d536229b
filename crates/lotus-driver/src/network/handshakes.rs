//! Runs TLS handshakes on background threads, because each takes 150 µs or more (`journal/tls.md`).
//!
//! When a connection in its handshake becomes ready, its stream moves to a thread for one step:
//! a read, the cryptography and a write. The socket stays registered with the scheduler's poller,
//! which dates its input as usual. A step never waits, so a silent client occupies no thread.

use super::warning_limiter::WarningLimiter;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use lotus_runtime::Time;
use lotus_tls::{TlsClient, TlsServer};

use super::OsNetwork;
use super::stream::Stream;

/// Lane 0 serves peers, so that no number of clients delays a link. The others serve clients.
const LANE_COUNT: usize = 3;
/// Further steps wait with the scheduler, where closing a connection frees its descriptor at once.
const MAX_RUNNING_STEPS: usize = 32;
/// While this many steps wait for one lane, new clients stay in the kernel's backlog.
const MAX_WAITING_STEPS: usize = 128;
const READ_SIZE: usize = 16 << 10;

/// A node's TLS configuration.
#[derive(Clone, Debug)]
pub struct NodeTls {
    /// Verifies other nodes. Its scope also selects the listeners that use TLS.
    pub client: TlsClient,
    /// This node's certificate.
    pub server: TlsServer,
}

/// The part that a connection has in its unfinished handshake.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum HandshakeRole {
    Dialer,
    PeerAcceptor,
    ClientAcceptor,
}

struct Step {
    key: usize,
    socket_id: u64,
    role: HandshakeRole,
    remote_address: SocketAddr,
    stream: Stream,
    /// None of the input that the step reads is older.
    input_time: Time,
}

struct StepOutput {
    /// Application data that followed the handshake.
    plaintext: Vec<u8>,
    read_count: usize,
    is_send_buffer_full: bool,
    is_finished: bool,
}

impl Step {
    fn run(&mut self, tls: &NodeTls, buffer: &mut [u8]) -> io::Result<StepOutput> {
        let stream = &mut self.stream;
        if stream.session.is_none() {
            stream.session = match self.role {
                HandshakeRole::Dialer => tls.client.start_session(self.remote_address)?,
                _ => Some(tls.server.start_session()?),
            };
        }
        let (mut plaintext, mut is_send_buffer_full) = (Vec::new(), false);
        let read_count = match stream.read(buffer, |bytes| plaintext.extend_from_slice(bytes)) {
            // The plaintext is delivered first. The close is noticed by the next read.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof && !plaintext.is_empty() => {
                buffer.len()
            }
            result => result.inspect_err(|_| stream.prepare_close(buffer))?,
        };
        stream.send(&[], &mut is_send_buffer_full, self.input_time);
        let is_finished = stream.session.as_ref().is_some_and(|session| !session.is_handshaking());
        Ok(StepOutput { plaintext, read_count, is_send_buffer_full, is_finished })
    }
}

struct Lane {
    steps: mpsc::Sender<Step>,
    results: mpsc::Receiver<(Step, io::Result<StepOutput>)>,
    running_count: usize,
    /// The key and socket id of each connection that is ready for a step.
    waiting_connections: VecDeque<(usize, u64)>,
    warning_limiter: WarningLimiter,
}

impl Lane {
    fn spawn(index: usize, tls: NodeTls, waker: Arc<mio::Waker>) -> io::Result<Lane> {
        let (steps, step_receiver) = mpsc::channel::<Step>();
        let (result_sender, results) = mpsc::channel();
        std::thread::Builder::new().name(format!("tls-{index}")).spawn(move || {
            let mut buffer = vec![0; READ_SIZE];
            for mut step in step_receiver {
                let run_step = std::panic::AssertUnwindSafe(|| step.run(&tls, &mut buffer));
                let result = std::panic::catch_unwind(run_step)
                    .unwrap_or_else(|_| Err(io::Error::other("the TLS library panicked")));
                // Sending fails only after the driver was dropped. Without the wakeup, the
                // scheduler sees the result after its bounded sleep.
                let _ = result_sender.send((step, result));
                let _ = waker.wake();
            }
        })?;
        let (waiting_connections, warning_limiter) = Default::default();
        Ok(Lane { steps, results, running_count: 0, waiting_connections, warning_limiter })
    }
}

/// The handshake threads. A node without TLS has none.
pub(crate) struct Handshakes {
    scope: lotus_tls::TlsScope,
    lanes: Vec<Lane>,
}

impl Handshakes {
    /// `waker` interrupts the scheduler's sleep when a step has finished.
    pub fn spawn(tls: Option<NodeTls>, waker: &Arc<mio::Waker>) -> io::Result<Handshakes> {
        let Some(tls) = tls else {
            return Ok(Handshakes { scope: lotus_tls::TlsScope::Nowhere, lanes: Vec::new() });
        };
        let lanes = (0..LANE_COUNT).map(|index| Lane::spawn(index, tls.clone(), waker.clone()));
        Ok(Handshakes { scope: tls.client.get_scope(), lanes: lanes.collect::<io::Result<_>>()? })
    }

    pub(super) fn is_required(&self, listener_address: SocketAddr) -> bool {
        self.scope.contains(listener_address)
    }

    pub(super) fn can_accept_client(&self) -> bool {
        self.lanes.iter().skip(1).all(|lane| lane.waiting_connections.len() < MAX_WAITING_STEPS)
    }
}

impl OsNetwork {
    /// Queues a step. The connection counts as being in a read queue until the step has finished.
    pub(super) fn schedule_handshake_step(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        connection.port.set_read_pending(true);
        let is_client = connection.handshake_role == Some(HandshakeRole::ClientAcceptor);
        let index = if is_client { 1 + key % (LANE_COUNT - 1) } else { 0 };
        self.handshakes.lanes[index].waiting_connections.push_back((key, connection.port.get_id()));
        self.start_handshake_steps(index);
    }

    /// Takes back the streams of finished steps and starts waiting ones.
    pub(super) fn complete_handshake_steps(&mut self, now: Time) {
        for index in 0..self.handshakes.lanes.len() {
            while let lane = &mut self.handshakes.lanes[index]
                && lane.running_count > 0
                && let Ok((step, result)) = lane.results.try_recv()
            {
                lane.running_count -= 1;
                // A socket error is not logged, because connections are abandoned routinely.
                if let Err(cause) = &result
                    && cause.kind() == ErrorKind::Other
                    && lane.warning_limiter.admit_warning(now)
                {
                    tracing::warn!(address = %step.remote_address, %cause, "a handshake failed");
                }
                self.complete_handshake_step(step, result);
                self.start_handshake_steps(index);
            }
        }
    }

    fn start_handshake_steps(&mut self, lane_index: usize) {
        let lane = &mut self.handshakes.lanes[lane_index];
        // An evicted connection keeps its descriptor until its running step ends.
        let max_running_count = (self.budget.get_limit() / 32).clamp(1, MAX_RUNNING_STEPS);
        while lane.running_count < max_running_count
            && let Some((key, socket_id)) = lane.waiting_connections.pop_front()
        {
            if let Some(connection) = self.connections.get_mut(key)
                && connection.port.get_id() == socket_id
                && connection.stream.is_some()
                && let Some(role) = connection.handshake_role
                && let Some(input_time) = connection.input_time.take()
                && let Some(stream) = connection.stream.take()
            {
                let remote_address = connection.port.get_remote_address();
                // A writable event during the step clears this again.
                connection.is_send_buffer_full = true;
                let step = Step { key, socket_id, role, remote_address, stream, input_time };
                lane.steps.send(step).expect("a handshake thread catches panics, so it is running");
                lane.running_count += 1;
            }
        }
    }

    fn complete_handshake_step(&mut self, step: Step, result: io::Result<StepOutput>) {
        let Step { key, socket_id, stream, input_time, .. } = step;
        let connection = self.connections.get_mut(key);
        let Some(connection) = connection.filter(|entry| entry.port.get_id() == socket_id) else {
            return;
        };
        let Ok(output) = result else { return self.remove_connection(key) };
        connection.stream = Some(stream);
        connection.port.set_read_pending(false);
        let can_send_again = output.is_send_buffer_full && !connection.is_send_buffer_full;
        connection.is_send_buffer_full &= output.is_send_buffer_full;
        if connection.may_have_more_input(output.read_count, READ_SIZE) || can_send_again {
            connection.input_time = Some(input_time);
        }
        if output.is_finished {
            connection.handshake_role = None;
            connection.port.set_connected();
            connection.port.deliver_input(&output.plaintext, input_time);
        }
        self.schedule_read(key);
        if output.is_finished {
            self.schedule_write(key);
        }
    }
}
