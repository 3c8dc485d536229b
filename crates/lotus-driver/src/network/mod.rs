//! Serves a runtime's network port with TCP and UDP sockets.
//!
//! Sockets with a peer tag are read and written in every iteration. All other sockets, called
//! clients here, share per-iteration budgets in FIFO order. A queue may hold the key of a closed
//! connection, or of a newer one that reuses it; serving a connection needlessly is harmless.

mod budget;
mod connection;
mod datagram;
mod dual_path;
mod faults;
mod handshakes;
mod limits;
mod linger;
mod listener;
mod loss;
mod pacing;
mod peer_datagrams;
mod stream;
pub(crate) mod warning_limiter;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::net::SocketAddr;

pub use faults::PeerFaults;
pub(crate) use handshakes::Handshakes;
pub use handshakes::NodeTls;
use lotus_runtime::{
    Counter, CounterFamily, ExitReason, ListenerPort, NetworkCommand, SocketPort, System, Time,
};
use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;

pub(crate) use budget::ConnectionBudget;
use connection::{Connection, ReadResult, WriteResult};
use datagram::{DATAGRAM_TOKEN, DatagramSockets};
use dual_path::PeerSocket;
use handshakes::HandshakeRole;
use limits::AcceptedConnections;
use listener::Listener;
pub(crate) use listener::ListenerTable;
pub(crate) use pacing::Pacing;

/// The most bytes read from one socket in an iteration.
const PEER_READ_SIZE: usize = 256 << 10;
const CLIENT_READ_SIZE: usize = 16 << 10;
/// The budget of one iteration for all clients together, besides those of [`Pacing`].
const MAX_CLIENT_READ_BYTES: usize = 256 << 10;
/// While client output stays backlogged, clients are read only in one of this many iterations. The
/// write budget then exceeds the read budget, so responses cannot fall ever further behind.
const BACKLOG_READ_INTERVAL: usize = 4;
const MAX_RESERVED_CONNECTIONS: usize = 1 << 18;

/// A connection's token is its key; a listener's is its key plus this offset.
const LISTENER_TOKEN_OFFSET: usize = 1 << 30;

static PEER_READS: CounterFamily = CounterFamily {
    name: "peer_reads",
    label: "protocol",
    help: "Reads from other nodes. A busy link uses UDP if its datagrams arrive",
};

pub(crate) struct OsNetwork {
    system: System,
    registry: Registry,
    pub budget: ConnectionBudget,
    pub listener_table: ListenerTable,
    pub pacing: Pacing,
    peer_address: Option<SocketAddr>,
    peer_socket: Option<PeerSocket>,
    tcp_read_count: Counter,
    udp_read_count: Counter,
    listeners: Slab<Listener>,
    connections: Slab<Connection>,
    datagrams: DatagramSockets,
    accepted: AcceptedConnections,
    handshakes: Handshakes,
    /// Includes every peer that has been read.
    peer_keys: BTreeSet<usize>,
    peer_reads: VecDeque<usize>,
    client_reads: VecDeque<usize>,
    /// Clients with more input than one read takes. They follow the others, which they must not delay.
    backlog_reads: VecDeque<usize>,
    /// Clients that are closing or whose send buffer has capacity again.
    client_writes: VecDeque<usize>,
    /// When connections have delayed output or a retransmission. An entry is stale unless its time
    /// is the connection's `write_time`.
    write_timers: BinaryHeap<Reverse<(Time, usize)>>,
    /// How many consecutive iterations have exhausted the client write budget.
    backlogged_iteration_count: usize,
    faults: PeerFaults,
    read_buffer: Box<[u8]>,
    warning_limiter: warning_limiter::WarningLimiter,
}

impl OsNetwork {
    pub fn new(
        system: System,
        registry: Registry,
        (budget, listener_table): (ConnectionBudget, ListenerTable),
        peer_address: Option<SocketAddr>,
        handshakes: Handshakes,
    ) -> OsNetwork {
        OsNetwork {
            // Untouched capacity takes no memory, and growing would copy every connection.
            connections: Slab::with_capacity(budget.get_limit().min(MAX_RESERVED_CONNECTIONS)),
            tcp_read_count: system.get_metrics().register_counter(&PEER_READS, "tcp"),
            udp_read_count: system.get_metrics().register_counter(&PEER_READS, "udp"),
            system,
            registry,
            budget,
            listener_table,
            peer_address,
            pacing: Pacing::default(),
            peer_socket: None,
            listeners: Slab::new(),
            accepted: AcceptedConnections::new(),
            datagrams: DatagramSockets::default(),
            handshakes,
            peer_keys: BTreeSet::new(),
            peer_reads: VecDeque::new(),
            client_reads: VecDeque::new(),
            backlog_reads: VecDeque::new(),
            client_writes: VecDeque::new(),
            write_timers: BinaryHeap::new(),
            backlogged_iteration_count: 0,
            faults: PeerFaults::default(),
            read_buffer: vec![0; PEER_READ_SIZE].into(),
            warning_limiter: Default::default(),
        }
    }

    /// Returns whether a socket can be served without waiting for an event or a deadline.
    pub fn has_work(&self) -> bool {
        let queues =
            [&self.peer_reads, &self.client_reads, &self.backlog_reads, &self.client_writes];
        queues.iter().any(|queue| !queue.is_empty())
            || self.datagrams.is_readable
            || self.peer_socket.as_ref().is_some_and(|socket| socket.input_time.is_some())
            || self.system.get_network().has_work()
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        let listeners = self.listeners.iter().filter(|&(key, _)| self.can_accept(key));
        let accept_times = listeners.filter_map(|(_, entry)| entry.get_accept_time());
        accept_times.chain(self.write_timers.peek().map(|&Reverse((time, _))| time)).min()
    }

    /// Records `event`, which reports nothing that had arrived by `earliest_time`.
    pub fn handle_event(&mut self, event: &Event, earliest_time: Time) {
        self.datagrams.is_readable |= event.token() == DATAGRAM_TOKEN;
        let key = event.token().0;
        if let Some(listener_key) = key.checked_sub(LISTENER_TOKEN_OFFSET) {
            if let Some(listener) = self.listeners.get_mut(listener_key) {
                listener.backlog_time.get_or_insert(earliest_time);
            }
            return;
        }
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.is_hung_up |= event.is_read_closed() || event.is_error();
        connection.has_urgent_data |= event.is_priority();
        let is_writable = event.is_writable() || connection.is_hung_up;
        let was_full = is_writable && std::mem::take(&mut connection.is_send_buffer_full);
        let is_closing = connection.is_closing;
        let is_opening =
            connection.is_connecting || (was_full && connection.handshake_role.is_some());
        if event.is_readable() || connection.is_hung_up || is_opening {
            connection.input_time.get_or_insert(earliest_time);
            self.schedule_read(key);
        }
        if was_full || is_closing {
            self.schedule_write(key);
        }
    }

    /// Reads every peer without an event, because theirs may be queued behind those of many clients.
    #[cold]
    pub fn schedule_peer_reads(&mut self, earliest_time: Time) {
        for key in std::mem::take(&mut self.peer_keys) {
            if let Some(peer) = self.connections.get_mut(key).filter(|entry| entry.is_peer()) {
                peer.input_time.get_or_insert(earliest_time);
                self.schedule_read(key);
            }
        }
    }

    /// Accepts and reads within the budgets. Returns the number of client reads.
    pub fn read_input(&mut self, now: Time) -> u32 {
        self.complete_handshake_steps(now);
        for _ in 0..self.peer_reads.len() {
            let Some(key) = self.peer_reads.pop_front() else { break };
            self.tcp_read_count.increment();
            self.peer_keys.insert(key);
            self.read_connection(key, PEER_READ_SIZE);
            self.schedule_retransmission(key);
        }
        self.read_peer_datagrams();
        let iteration_count =
            self.backlogged_iteration_count.saturating_sub(self.pacing.backlog_grace_count);
        if !iteration_count.is_multiple_of(BACKLOG_READ_INTERVAL) {
            return 0;
        }
        self.datagrams.read_input(&mut self.read_buffer);
        for listener_key in 0..self.listeners.capacity() {
            self.accept_connections(listener_key, now);
        }
        let (mut read_count, mut byte_count) = (0, 0);
        let backlog_count = self.backlog_reads.len();
        let max_read_count =
            self.client_reads.len().min(self.pacing.max_client_reads as usize) as u32;
        while read_count < max_read_count
            && byte_count < MAX_CLIENT_READ_BYTES
            && let Some(key) = self.client_reads.pop_front()
        {
            byte_count += self.read_connection(key, CLIENT_READ_SIZE);
            read_count += 1;
        }
        // The first of these is read whatever the budget, so that they always advance.
        for _ in 0..backlog_count {
            let Some(key) = self.backlog_reads.pop_front() else { break };
            byte_count += self.read_connection(key, CLIENT_READ_SIZE);
            read_count += 1;
            if read_count >= self.pacing.max_client_reads || byte_count >= MAX_CLIENT_READ_BYTES {
                break;
            }
        }
        read_count
    }

    /// Executes commands, writes to all peers, writes to clients within the budget, and sends the
    /// datagrams last, so that they delay no acknowledgement. Returns whether the budget was exhausted.
    pub fn write_output(&mut self) -> bool {
        let is_budget_exhausted = self.write_connections();
        self.datagrams.write_output(&self.system);
        self.publish_connection_counts();
        is_budget_exhausted
    }

    fn write_connections(&mut self) -> bool {
        let network = self.system.get_network().clone();
        while let Some(command) = network.pop_command() {
            self.execute_command(command);
        }
        while let Some(port) = network.pop_dirty_peer_socket() {
            port.get_token().into_iter().for_each(|key| self.write_connection(key));
        }
        let now = self.system.get_time();
        while let Some(&Reverse((time, key))) = self.write_timers.peek()
            && time <= now
        {
            self.write_timers.pop();
            if let Some(connection) = self.connections.get_mut(key)
                && connection.write_time == time
            {
                connection.write_time = Time::MAX;
                self.schedule_write(key);
            }
        }
        for index in 0..self.pacing.max_client_writes {
            // The two sources alternate, so that thousands of closes do not delay responses.
            let mut pop_scheduled = || self.client_writes.pop_front().map(Some);
            let pop_dirty = || network.pop_dirty_socket().map(|port| port.get_token());
            let next = match index % 2 {
                0 => pop_dirty().or_else(pop_scheduled),
                _ => pop_scheduled().or_else(pop_dirty),
            };
            let Some(key) = next else {
                self.backlogged_iteration_count = 0;
                return false;
            };
            key.into_iter().for_each(|key| self.write_connection(key));
        }
        self.backlogged_iteration_count += 1;
        true
    }

    pub fn update_faults(&mut self, update: impl FnOnce(&mut PeerFaults)) {
        let mut peer_keys = Vec::new();
        for (key, connection) in self.connections.iter_mut().filter(|(_, entry)| entry.is_peer()) {
            // Records which connections were established before the change.
            connection.apply_faults(&self.faults);
            peer_keys.push(key);
        }
        update(&mut self.faults);
        for key in peer_keys {
            self.dial_connection(key);
            self.schedule_read(key);
            self.write_connection(key);
        }
    }

    fn execute_command(&mut self, command: NetworkCommand) {
        match command {
            NetworkCommand::Listen(port) => self.open_listener(port),
            NetworkCommand::BindDatagramSocket(port) => {
                self.datagrams.bind_socket(port, &self.registry, &self.system);
            }
            NetworkCommand::CloseListener(port) => {
                self.listeners.retain(|_, listener| listener.port.get_id() != port.get_id());
            }
            NetworkCommand::Connect(port) => {
                let has_tls = self.handshakes.is_required(port.get_remote_address());
                let key = self.add_connection(port);
                self.connections[key].dual_path = self.create_dual_path(key, true);
                self.connections[key].handshake_role = has_tls.then_some(HandshakeRole::Dialer);
                self.dial_connection(key);
            }
            NetworkCommand::ResumeInput(port) => {
                port.get_token().into_iter().for_each(|key| self.queue_read(key, true));
            }
            NetworkCommand::Close(port) => {
                let Some(key) = port.get_token() else { return };
                self.connections[key].is_closing = true;
                self.schedule_write(key);
                self.start_lingering(key);
            }
        }
    }

    fn open_listener(&mut self, port: ListenerPort) {
        let address = port.get_address();
        let token = Token(self.listeners.vacant_key() + LISTENER_TOKEN_OFFSET);
        match Listener::bind(
            port,
            (&self.listener_table, &self.budget.counts),
            &self.registry,
            token,
        ) {
            Ok(listener) => _ = self.listeners.insert(listener),
            Err(error) => {
                let message = format!("cannot listen on {address}: {error}");
                self.system.stop_node(ExitReason::Error(message));
            }
        }
    }

    fn is_peer_listener(&self, listener_key: usize) -> bool {
        let listener = self.listeners.get(listener_key);
        listener.is_some_and(|listener| Some(listener.port.get_address()) == self.peer_address)
    }

    fn can_accept(&self, listener_key: usize) -> bool {
        self.handshakes.can_accept_client() || self.is_peer_listener(listener_key)
    }

    fn accept_connections(&mut self, listener_key: usize, now: Time) {
        let listener = self.listeners.get(listener_key);
        if listener.and_then(Listener::get_accept_time).is_none() || !self.can_accept(listener_key)
        {
            return;
        }
        for _ in 0..self.pacing.max_accepts_per_listener {
            self.publish_connection_counts();
            let is_at_limit = self.is_budget_exhausted();
            let listener = &mut self.listeners[listener_key];
            let Some((stream, remote_address, input_time)) = listener.accept(is_at_limit, now)
            else {
                return;
            };
            let (count, address) = (self.connections.len(), listener.port.get_address());
            let is_peer = self.is_peer_listener(listener_key);
            let is_within_limits = self.reserve_connection(is_peer, is_at_limit);
            let listener = &mut self.listeners[listener_key];
            if !is_within_limits {
                // Closing at once lets the client move to another node without a timeout.
                listener.log_failure(now, format_args!("the limit of {count} is reached"));
                continue;
            }
            let port = listener.port.deliver_connection(remote_address);
            let key = self.add_connection(port);
            let dual_path = if is_peer { self.create_dual_path(key, false) } else { None };
            let connection = &mut self.connections[key];
            connection.dual_path = dual_path;
            if let Err(error) = connection.attach_stream(stream, &self.registry, Token(key)) {
                self.listeners[listener_key].log_failure(now, format_args!("{error}"));
                self.remove_connection(key);
                continue;
            }
            // Input may have arrived while the connection was in the backlog.
            connection.input_time = Some(input_time);
            let role =
                if is_peer { HandshakeRole::PeerAcceptor } else { HandshakeRole::ClientAcceptor };
            connection.handshake_role = self.handshakes.is_required(address).then_some(role);
            self.record_acceptance(key, listener_key, is_peer);
            self.schedule_read(key);
        }
    }

    fn add_connection(&mut self, port: SocketPort) -> usize {
        port.set_token(Some(self.connections.vacant_key()));
        self.connections.insert(Connection::new(port))
    }

    fn set_write_timer(&mut self, key: usize, time: Time) {
        if time < self.connections[key].write_time {
            self.connections[key].write_time = time;
            self.write_timers.push(Reverse((time, key)));
        }
    }

    fn dial_connection(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        if let Err(error) = connection.dial(&self.faults, &self.registry, Token(key)) {
            tracing::debug!(address = %connection.port.get_remote_address(), %error, "cannot connect");
            self.remove_connection(key);
        }
    }

    fn remove_connection(&mut self, key: usize) {
        let Connection { port, linger, .. } = self.connections.remove(key);
        self.accepted.remove(port.get_id(), linger.as_deref());
        port.set_token(None);
        port.set_closed();
    }

    fn schedule_read(&mut self, key: usize) {
        self.queue_read(key, false);
    }

    fn queue_read(&mut self, key: usize, has_backlog: bool) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        if connection.input_time.is_some() && !connection.port.is_read_pending() {
            connection.port.set_read_pending(true);
            let queue = match (connection.is_peer(), has_backlog) {
                (true, _) => &mut self.peer_reads,
                (false, true) => &mut self.backlog_reads,
                (false, false) => &mut self.client_reads,
            };
            queue.push_back(key);
        }
    }

    fn schedule_write(&mut self, key: usize) {
        if self.connections[key].is_peer() {
            self.write_connection(key);
        } else {
            self.client_writes.push_back(key);
        }
    }

    /// Returns the number of bytes read, at most `max_byte_count`.
    fn read_connection(&mut self, key: usize, max_byte_count: usize) -> usize {
        let Some(connection) = self.connections.get_mut(key) else { return 0 };
        connection.port.set_read_pending(false);
        let (count, result) =
            connection.read(&mut self.read_buffer[..max_byte_count], &self.faults);
        match result {
            ReadResult::Waiting => {}
            ReadResult::Incomplete => self.queue_read(key, true),
            ReadResult::Connected => {
                self.schedule_read(key);
                self.schedule_write(key);
            }
            ReadResult::Handshaking => self.schedule_handshake_step(key),
            ReadResult::Closed => self.remove_connection(key),
        }
        count
    }

    fn write_connection(&mut self, key: usize) {
        if self.connections.get(key).is_some_and(|connection| connection.is_unauthenticated) {
            self.check_authentication(key);
        }
        let Some(connection) = self.connections.get_mut(key) else { return };
        match connection
            .write(&self.faults, self.pacing.peer_send_interval_ns, || self.system.get_time())
        {
            WriteResult::Waiting => {}
            WriteResult::DelayedUntil(time) => self.set_write_timer(key, time),
            WriteResult::Finished => {
                if let Some(stream) = &mut connection.stream {
                    stream.prepare_close(&mut self.read_buffer);
                }
                self.remove_connection(key);
            }
        }
    }
}
