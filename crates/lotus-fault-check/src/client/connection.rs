//! One client's socket: buffering, the detection of a silent node, and moving to the next node.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;

use mio::{Interest, Registry, Token};

use super::stream::Stream;
use super::{Context, Disconnect, PINNED_TIMEOUT, Phase, Protocol};
use crate::record::{Action, MILLISECOND, Record, SECOND, SessionEvent, compute_hash, read_clock};

/// Silence after which a heartbeat probes the node.
const PROBE_DELAY: u64 = 100 * MILLISECOND;
const RESPONSE_TIMEOUT: u64 = 200 * MILLISECOND;
/// Under load, a connection moves without a cause after a random time below this.
const MAX_LIFETIME: u64 = 120 * SECOND;

pub struct Connection {
    protocol: Box<dyn Protocol>,
    addresses: Vec<SocketAddr>,
    address_index: usize,
    is_pinned: bool,
    pub(super) is_readable: bool,
    stream: Option<Stream>,
    /// A socket that timed out stays open until the given time, so that a node which resumes
    /// finds a superseded connection with requests in it.
    abandoned_stream: Option<(Stream, u64)>,
    input: Vec<u8>,
    output: Vec<u8>,
    /// Consecutive connections that ended before a login or within a second.
    failure_count: u64,
    connect_time: u64,
    move_time: u64,
    input_time: u64,
    heartbeat_time: u64,
    /// When the oldest login or heartbeat since the last input was sent.
    probe_time: Option<u64>,
}

impl Connection {
    pub fn new(
        protocol: Box<dyn Protocol>,
        addresses: Vec<SocketAddr>,
        address_index: usize,
        is_pinned: bool,
    ) -> Self {
        Self {
            protocol,
            addresses,
            address_index,
            is_pinned,
            is_readable: false,
            stream: None,
            abandoned_stream: None,
            input: Vec::new(),
            output: Vec::new(),
            failure_count: 0,
            connect_time: 0,
            move_time: 0,
            input_time: 0,
            heartbeat_time: 0,
            probe_time: None,
        }
    }

    pub(super) fn connect_if_due(
        &mut self,
        registry: &Registry,
        token: Token,
        context: &mut Context,
    ) -> io::Result<()> {
        let now = context.now;
        self.abandoned_stream.take_if(|(_, close_time)| *close_time <= now);
        if self.stream.is_some() || now < self.connect_time {
            return Ok(());
        }
        self.address_index = (self.address_index + 1) % self.addresses.len();
        self.connect_time = now;
        let address = self.addresses[self.address_index];
        let Ok(stream) = Stream::connect(address, context.shared.tls_config.as_ref()) else {
            self.schedule_reconnect(now);
            return Ok(());
        };
        registry.register(&mut self.stream.insert(stream).socket, token, Interest::READABLE)?;
        self.probe_time = Some(now);
        self.move_time = now + compute_hash(now) % MAX_LIFETIME;
        self.protocol.write_login(context);
        Ok(())
    }

    fn schedule_reconnect(&mut self, now: u64) {
        let was_stable = self.protocol.is_logged_in() && now > self.connect_time + SECOND;
        self.failure_count = if was_stable { 0 } else { self.failure_count + 1 };
        let backoff = (2 + 3 * self.failure_count.min(30)) * MILLISECOND;
        self.connect_time = now + backoff + compute_hash(now) % backoff;
        (self.stream, self.is_readable) = (None, false);
        self.input.clear();
        self.output.clear();
    }

    /// `poll_time` precedes the last poll, so a stall of this thread causes no timeout.
    pub(super) fn exchange_messages(
        &mut self,
        poll_time: u64,
        read_buffer: &mut [u8],
        context: &mut Context,
    ) {
        let Some(mut stream) = self.stream.take() else { return };
        let result = self
            .read_input(&mut stream, read_buffer, context)
            .and_then(|()| self.write_output(&mut stream, context));
        context.output.clear();
        let timeout = if self.is_pinned {
            PINNED_TIMEOUT
        } else {
            RESPONSE_TIMEOUT * (1 + self.failure_count.min(30) / 2)
                + 2 * context.shared.order_deadline.load(SeqCst)
        };
        match result {
            Ok(()) if self.probe_time.is_some_and(|time| poll_time > time + timeout) => {
                self.abandoned_stream = Some((stream, context.now + 4 * SECOND));
            }
            Ok(()) if context.phase == Phase::Load && context.now > self.move_time => {}
            Ok(()) => return self.stream = Some(stream),
            Err(Disconnect::Move) => {}
            Err(Disconnect::ProtocolError(text)) => {
                let address = self.addresses[self.address_index];
                context.recorder.push(0, Record::ProtocolError(format!("from {address}: {text}")));
            }
        }
        self.schedule_reconnect(context.now);
    }

    fn read_input(
        &mut self,
        stream: &mut Stream,
        read_buffer: &mut [u8],
        context: &mut Context,
    ) -> Result<(), Disconnect> {
        if !self.is_readable {
            return Ok(());
        }
        match stream.read(read_buffer) {
            Ok(length @ 1..) => self.input.extend_from_slice(&read_buffer[..length]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(());
            }
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                return Err(Disconnect::ProtocolError(format!("TLS failed: {error}")));
            }
            _ => return Err(Disconnect::Move),
        }
        context.now = read_clock();
        (self.input_time, self.probe_time) = (context.now, None);
        let mut offset = 0;
        while let length @ 1.. = self.protocol.handle_input(&self.input[offset..], context)? {
            offset += length;
        }
        self.input.drain(..offset);
        Ok(())
    }

    fn write_output(
        &mut self,
        stream: &mut Stream,
        context: &mut Context,
    ) -> Result<(), Disconnect> {
        let now = context.now;
        let is_probe_due = self.probe_time.is_none() && now > self.input_time + PROBE_DELAY;
        if is_probe_due {
            self.probe_time = Some(now);
        }
        if self.protocol.is_logged_in() {
            self.protocol.write_requests(context)?;
            if is_probe_due || now > self.heartbeat_time + SECOND {
                self.heartbeat_time = now;
                self.protocol.write_heartbeat(context);
            }
        }
        self.output.append(&mut context.output);
        let result = stream.write(&mut self.output);
        let has_arrived =
            !context.requests.is_empty() && self.output.is_empty() && stream.has_output_arrived();
        let deadline =
            has_arrived.then(|| read_clock() + context.shared.order_deadline.load(SeqCst));
        for (session, request, expiry) in take(&mut context.requests) {
            let is_order = matches!(request.action, Action::New(_) | Action::Replace { .. });
            let deadline = deadline.into_iter().chain(expiry).min().filter(|_| is_order);
            let partition = context.recorder.get_partition(request.symbol);
            context.record_event(partition, session, SessionEvent::Sent { request, deadline });
        }
        match result {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(Disconnect::Move),
            _ => Ok(()),
        }
    }
}
