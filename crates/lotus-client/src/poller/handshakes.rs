//! Computes TLS handshakes on background threads, for a poller with many machines. Each takes about
//! 0.3 ms, which would limit the rate of logins and delay the other machines (`journal/tls.md`).
//!
//! Only the TLS session moves to a thread. The poller keeps the socket, and does all I/O.

use super::Poller;
use crate::StateMachine;
use lotus_tls::{TlsClient, TlsSession};
use mio::{Registry, Token, Waker};
use std::sync::{Arc, mpsc};
use std::{io, net::SocketAddr, thread};

/// A poller starts the threads when it gets this many machines.
pub(super) const MIN_MACHINE_COUNT: usize = 128;
/// More would wait for the poller's own system calls.
const MAX_THREAD_COUNT: usize = 3;
const WAKER_TOKEN: Token = Token(usize::MAX);

/// A connection's key in `Poller::connections`, and its number, which is never reused.
type ConnectionHandle = (usize, u64);

pub(super) enum HandshakeStep {
    /// Generates the keys of an established connection to this address. A refused one needs none.
    Start(SocketAddr),
    /// Processes this input of the node.
    Continue(TlsSession, Vec<u8>),
}

/// The session, and any plaintext that followed the handshake.
type StepResult = io::Result<(TlsSession, Vec<u8>)>;

impl HandshakeStep {
    fn run(self, tls: &TlsClient) -> StepResult {
        let mut plaintext = Vec::new();
        let session = match self {
            Self::Start(address) => tls.start_session(address)?.expect("the address needs TLS"),
            Self::Continue(mut session, ciphertext) => {
                session.decrypt(&ciphertext, |bytes| plaintext.extend_from_slice(bytes))?;
                session
            }
        };
        Ok((session, plaintext))
    }
}

/// The threads end when this is dropped.
#[derive(Debug)]
pub(super) struct HandshakeThreads {
    steps: Vec<mpsc::Sender<(ConnectionHandle, HandshakeStep)>>,
    results: mpsc::Receiver<(ConnectionHandle, StepResult)>,
}

impl HandshakeThreads {
    /// Returns `None` if the calling thread is confined to one CPU, or no thread can be started.
    pub fn spawn(tls: &TlsClient, registry: &Registry) -> Option<Self> {
        let thread_count = (thread::available_parallelism().ok()?.get() - 1).min(MAX_THREAD_COUNT);
        let waker = Arc::new(Waker::new(registry, WAKER_TOKEN).ok()?);
        let (result_sender, results) = mpsc::channel();
        let spawn_thread = |_| {
            let (sender, steps) = mpsc::channel::<(_, HandshakeStep)>();
            let (tls, waker, results) = (tls.clone(), waker.clone(), result_sender.clone());
            let run_steps = move || {
                for (handle, step) in steps {
                    // Both fail only after the poller was dropped.
                    let _ = results.send((handle, step.run(&tls)));
                    let _ = waker.wake();
                }
            };
            thread::Builder::new().name("lotus-tls".into()).spawn(run_steps).ok().map(|_| sender)
        };
        let steps = Vec::from_iter((0..thread_count).map_while(spawn_thread));
        (!steps.is_empty()).then_some(Self { steps, results })
    }

    pub fn start_step(&self, handle: ConnectionHandle, step: HandshakeStep) {
        let sender = &self.steps[handle.1 as usize % self.steps.len()];
        sender.send((handle, step)).expect("a handshake thread has panicked");
    }
}

impl<M: StateMachine> Poller<M> {
    /// Returns the sessions of the finished steps to their connections.
    pub(super) fn complete_handshake_steps(&mut self) {
        let Some(threads) = &self.handshake_threads else { return };
        for ((key, number), result) in threads.results.try_iter() {
            let connection = self.connections.get_mut(key);
            let Some(connection) = connection.filter(|it| it.number == number && !it.is_closing)
            else {
                continue;
            };
            let socket = &mut connection.socket;
            if let Err(error) = result.and_then(|(session, input)| socket.resume(session, input)) {
                self.last_error = Some((connection.address, error));
                connection.is_closing = true;
            }
            // Input may have been announced meanwhile.
            connection.mark_readable(key, &mut self.readable_keys);
        }
    }
}
