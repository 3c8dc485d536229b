//! Runs any number of state machines on real sockets, on the caller's thread.

mod attempts;
mod connect_queue;
mod handshakes;
mod output;
mod send_budget;
mod timers;

use crate::{
    ConnectionId, ReconnectPriority, StateMachine,
    gateways::get_abandonment_count,
    machine::convert_to_ns,
    socket::{BufferedSocket, ReadStatus},
};
use connect_queue::{ConnectQueue, QueueKey};
use handshakes::{HandshakeStep, HandshakeThreads};
use lotus_tls::{TlsClient, TlsOptions};
use lotus_types::{SendLimiter, prefetch};
use mio::{Events, Poll, Token};
use send_budget::SendBudget;
use slab::Slab;
use smallvec::SmallVec;
use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    time::{Duration, Instant, SystemTime},
};
use timers::{MachineTimers, TimerHeap};

/// Most bytes read from one socket in one iteration.
const READ_LENGTH: usize = 256 * 1024;
/// Most sockets reported by the operating system in one iteration.
const READY_CAPACITY: usize = 1024;
/// Most machines checked for an abandoned gateway, and most sockets of a failed one closed, in one
/// iteration. Doing all at once would delay the requests of the other machines.
const SWEEP_BATCH_LENGTH: usize = 64;
const CLOSE_BATCH_LENGTH: usize = 2;
/// How many machines ahead of the one whose timer fires are prefetched.
const TIMER_PREFETCH_DISTANCE: usize = 3;
/// Up to this many machines stay in the CPU's cache, so prefetching them would only cost time.
const MAX_CACHED_MACHINE_COUNT: usize = 128;

#[derive(Debug)]
struct Slot<M> {
    machine: M,
    /// Each open connection with its key in `Poller::connections`.
    connection_keys: SmallVec<[(ConnectionId, usize); 2]>,
    timers: MachineTimers,
    is_dirty: bool,
    /// Its entry in `Poller::connect_queue`.
    queue_key: Option<QueueKey>,
    send_limiter: SendLimiter,
}

#[derive(Debug)]
struct Connection {
    socket: BufferedSocket,
    address: SocketAddr,
    /// The value of `Poller::connection_count` that counted it.
    number: u64,
    machine_index: usize,
    id: ConnectionId,
    /// Whether the connection is in `Poller::readable_keys`.
    is_readable: bool,
    /// The peer has closed or a write failed: read to the end, whatever the length of a read.
    is_closing: bool,
}

/// An event loop for [`SessionState`](crate::SessionState)s or
/// [`SubscriberState`](crate::SubscriberState)s.
///
/// An iteration costs time only for the machines that have work, and writes to each connection
/// once, however many requests were queued on it. With TLS and 128 machines or more, up to three
/// background threads compute the handshakes, on the CPUs of the thread that has added the machines.
#[derive(Debug)]
pub struct Poller<M: StateMachine> {
    poll: Poll,
    ready: Events,
    slots: Vec<Slot<M>>,
    connections: Slab<Connection>,
    /// The dirty machines that had sent within the last few milliseconds, and the others.
    busy_indexes: Vec<usize>,
    quiet_indexes: VecDeque<usize>,
    send_budget: SendBudget,
    readable_keys: Vec<usize>,
    /// Connection attempts that failed at once, for the next iteration to report.
    failed_attempts: Vec<(usize, ConnectionId)>,
    timers: TimerHeap,
    connect_queue: ConnectQueue,
    abandonment_count: u64,
    /// The machines below this index have yet to be checked since `abandonment_count` changed.
    sweep_index: usize,
    /// Sockets that the peer has closed.
    closed_keys: Vec<usize>,
    /// Empty between iterations.
    due_timers: Vec<(u64, usize)>,
    scratch: Vec<u8>,
    events: Vec<M::Event>,
    connection_count: u64,
    last_error: Option<(SocketAddr, io::Error)>,
    clock: Clock,
    tls: TlsClient,
    handshake_threads: Option<HandshakeThreads>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    start_instant: Instant,
    start_time: u64,
}

impl Clock {
    pub fn start() -> io::Result<Self> {
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().map_err(io::Error::other)?;
        Ok(Self { start_instant: Instant::now(), start_time: wall_time.as_nanos() as u64 })
    }

    pub fn get_time(self) -> u64 {
        self.start_time + convert_to_ns(self.start_instant.elapsed())
    }
}

impl<M: StateMachine> Poller<M> {
    /// Creates an empty poller that connects only to loopback addresses, without TLS.
    pub fn new() -> io::Result<Self> {
        Self::with_tls(&TlsOptions::default())
    }

    /// Creates an empty poller. `tls` applies to all its machines, whatever their own options.
    pub fn with_tls(tls: &TlsOptions) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            ready: Events::with_capacity(READY_CAPACITY),
            slots: Vec::new(),
            connections: Slab::new(),
            busy_indexes: Vec::new(),
            quiet_indexes: VecDeque::new(),
            send_budget: SendBudget::default(),
            readable_keys: Vec::new(),
            failed_attempts: Vec::new(),
            timers: TimerHeap::default(),
            connect_queue: ConnectQueue::default(),
            abandonment_count: get_abandonment_count(),
            sweep_index: 0,
            closed_keys: Vec::new(),
            due_timers: Vec::new(),
            scratch: vec![0; READ_LENGTH],
            events: Vec::new(),
            connection_count: 0,
            last_error: None,
            clock: Clock::start()?,
            tls: TlsClient::load(tls)?,
            handshake_threads: None,
        })
    }

    /// Returns the `now` of this poller's machines: a monotonic clock that was set to the Unix time
    /// in nanoseconds when the poller was created.
    pub fn get_time(&self) -> u64 {
        self.clock.get_time()
    }

    /// Adds a machine and returns its index. Indexes count from 0.
    pub fn add(&mut self, mut machine: M) -> usize {
        machine.share_directory();
        let slot = Slot {
            machine,
            connection_keys: SmallVec::new(),
            timers: MachineTimers::default(),
            is_dirty: false,
            queue_key: None,
            send_limiter: SendLimiter::default(),
        };
        self.slots.push(slot);
        if self.slots.len() == handshakes::MIN_MACHINE_COUNT && self.tls.is_enabled() {
            self.handshake_threads = HandshakeThreads::spawn(&self.tls, self.poll.registry());
        }
        self.mark_dirty(self.slots.len() - 1);
        self.slots.len() - 1
    }

    /// Returns the machine at `index`.
    pub fn get(&self, index: usize) -> &M {
        &self.slots[index].machine
    }

    pub(crate) fn iterate_machines(&self) -> impl Iterator<Item = &M> {
        self.slots.iter().map(|slot| &slot.machine)
    }

    /// Returns the machine at `index`. The next [`flush`](Self::flush) or [`poll`](Self::poll)
    /// executes its commands.
    pub fn get_mut(&mut self, index: usize) -> &mut M {
        self.mark_dirty(index);
        &mut self.slots[index].machine
    }

    /// Starts loading the machine at `index` into the CPU's cache. With thousands of machines, a
    /// batch of requests is sent faster if this is first called for the machine of each.
    #[inline]
    pub fn prefetch_machine(&self, index: usize) {
        if self.slots.len() > MAX_CACHED_MACHINE_COUNT {
            prefetch(&self.slots[index]);
        }
    }

    /// Returns the latest socket error and its peer. Machines see such an error only as a close.
    pub fn get_last_error(&self) -> Option<&(SocketAddr, io::Error)> {
        self.last_error.as_ref()
    }

    /// Executes the commands of every machine that has changed.
    pub fn flush(&mut self) {
        self.flush_machines(false);
    }

    /// Runs one iteration: flushes, waits for input or a machine's timer, and passes each event to
    /// `handle_event` with its machine's index and the time when it was produced.
    ///
    /// The wait ends after `timeout`, which the operating system rounds up to a whole millisecond
    /// unless it is zero. An iteration can end earlier with no event.
    ///
    /// With a zero `timeout`, a machine that sends more than 5,000 times per second keeps its
    /// output for a later iteration, for at most 200 µs. While the caller polls continuously, the
    /// output of many other machines is spread over several iterations.
    /// [`flush`](Self::flush) sends everything at once.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handle_event: impl FnMut(usize, u64, M::Event),
    ) -> io::Result<()> {
        self.sweep_machines();
        self.flush_machines(timeout.is_zero());
        for key in
            self.closed_keys.drain(self.closed_keys.len().saturating_sub(CLOSE_BATCH_LENGTH)..)
        {
            self.connections.remove(key);
        }
        self.wait_for_sockets(timeout)?;
        self.complete_handshake_steps();
        // Input comes before timers, so that a response that has arrived does not time out.
        let readable_keys = SmallVec::<[usize; 64]>::from_iter(self.readable_keys.drain(..));
        // A TLS handshake takes about 0.4 ms, so without threads an iteration runs only one.
        let mut has_run_handshake = false;
        for (position, &key) in readable_keys.iter().enumerate() {
            // The system call for this connection hides the cache misses of the next one.
            if let Some(&next_key) = readable_keys.get(position + 1) {
                self.prefetch_machine(self.connections[next_key].machine_index);
            }
            let connection = &mut self.connections[key];
            if let Some(threads) =
                self.handshake_threads.as_ref().filter(|_| !connection.is_closing)
                && let Some((session, input)) =
                    connection.socket.suspend_handshake(&mut self.scratch)
            {
                connection.is_readable = false;
                threads
                    .start_step((key, connection.number), HandshakeStep::Continue(session, input));
                continue;
            }
            let is_deferred = self.handshake_threads.is_none()
                && connection.socket.is_handshaking()
                && std::mem::replace(&mut has_run_handshake, true);
            if is_deferred || self.read_connection(key, &mut handle_event) {
                self.readable_keys.push(key);
            }
        }

        let now = self.get_time();
        while let Some((index, id)) = self.failed_attempts.pop() {
            self.slots[index].machine.handle_close(now, id, &mut self.events);
            self.deliver_events(index, now, &mut handle_event);
        }
        self.fire_due_timers(now, &mut handle_event);
        // Starting handshakes faster than they finish would expire their login timeouts.
        if !has_run_handshake && let Some(index) = self.connect_queue.pop_due_machine(now) {
            let slot = &mut self.slots[index];
            slot.queue_key = None;
            slot.machine.handle_timer(now, &mut self.events);
            self.deliver_events(index, now, &mut handle_event);
        }
        Ok(())
    }

    /// Makes the next flush read some deadlines again, if a gateway has been abandoned.
    fn sweep_machines(&mut self) {
        let abandonment_count = get_abandonment_count();
        if std::mem::replace(&mut self.abandonment_count, abandonment_count) != abandonment_count {
            self.sweep_index = self.slots.len();
        }
        let end_index = self.sweep_index;
        self.sweep_index = end_index.saturating_sub(SWEEP_BATCH_LENGTH);
        (self.sweep_index..end_index).for_each(|index| self.mark_dirty(index));
    }

    /// A timer that becomes due meanwhile fires in the next iteration.
    fn fire_due_timers(&mut self, now: u64, handle_event: &mut impl FnMut(usize, u64, M::Event)) {
        let mut entries = std::mem::take(&mut self.due_timers);
        entries.extend(std::iter::from_fn(|| self.timers.pop_due_entry(now)));
        entries.iter().take(TIMER_PREFETCH_DISTANCE).for_each(|it| self.prefetch_machine(it.1));
        for (position, &(time, index)) in entries.iter().enumerate() {
            entries
                .get(position + TIMER_PREFETCH_DISTANCE)
                .inspect(|it| self.prefetch_machine(it.1));
            if self.slots[index].timers.remove_entry(time) {
                self.fire_timer(index, now);
                self.deliver_events(index, now, handle_event);
            }
        }
        entries.clear();
        self.due_timers = entries;
    }

    /// Runs the timer of the machine at `index`, and queues a connection attempt that must wait.
    fn fire_timer(&mut self, index: usize, now: u64) {
        let Slot { machine, queue_key, .. } = &mut self.slots[index];
        machine.handle_timer_without_connecting(now, &mut self.events);
        let is_due = |_: &_| machine.get_next_deadline().is_some_and(|deadline| deadline <= now);
        match machine.get_reconnect_priority().filter(is_due) {
            Some(ReconnectPriority::Busy) if !self.tls.is_enabled() && queue_key.is_none() => {
                machine.handle_timer(now, &mut self.events);
            }
            Some(_) => *queue_key = self.connect_queue.update_machine(index, machine, *queue_key),
            None => {}
        }
    }

    fn wait_for_sockets(&mut self, mut timeout: Duration) -> io::Result<()> {
        let next_time = self.connect_queue.get_next_connect_time();
        let next_time = next_time.into_iter().chain(self.timers.get_next_time()).min();
        if !self.readable_keys.is_empty()
            || !self.failed_attempts.is_empty()
            || !self.closed_keys.is_empty()
            || self.sweep_index > 0
        {
            timeout = Duration::ZERO;
        } else if let Some(time) = next_time.filter(|_| !timeout.is_zero()) {
            timeout = timeout.min(Duration::from_nanos(time.saturating_sub(self.get_time())));
        }
        match self.poll.poll(&mut self.ready, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.ready {
            self.connections.get(event.token().0).map(prefetch);
        }
        for event in &self.ready {
            let Token(key) = event.token();
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.is_closing |= event.is_read_closed() || event.is_error();
            if let Some(threads) = &self.handshake_threads
                && event.is_writable()
                && !connection.is_closing
                && connection.socket.needs_session()
            {
                threads
                    .start_step((key, connection.number), HandshakeStep::Start(connection.address));
            }
            if event.is_writable()
                && !connection.is_closing
                && let Err(error) = connection.socket.handle_writable()
            {
                self.last_error = Some((connection.address, error));
                connection.is_closing = true;
            }
            if event.is_readable() || connection.is_closing {
                connection.mark_readable(key, &mut self.readable_keys);
            }
        }
        Ok(())
    }

    /// Reads once, and returns whether the connection must be read again in the next iteration.
    fn read_connection(
        &mut self,
        key: usize,
        handle_event: &mut impl FnMut(usize, u64, M::Event),
    ) -> bool {
        let connection = &mut self.connections[key];
        let (index, id) = (connection.machine_index, connection.id);
        let slot = &mut self.slots[index];
        slot.machine.prefetch_buffers();
        let mut input_time = None;
        let result = connection.socket.read(&mut self.scratch, |bytes| {
            let now = *input_time.insert(self.clock.get_time());
            slot.machine.handle_input(now, id, bytes, &mut self.events)
        });
        let now = input_time.unwrap_or_else(|| self.clock.get_time());
        let status = result.unwrap_or_else(|error| {
            self.last_error = Some((connection.address, error));
            ReadStatus::Closed
        });
        let is_closed = status == ReadStatus::Closed
            || (status == ReadStatus::Drained && connection.is_closing && input_time.is_none());
        let is_readable = !is_closed && (status == ReadStatus::MoreInput || connection.is_closing);
        // Both flags keep a closed connection from being read or written until it is removed.
        connection.is_readable = is_readable || is_closed;
        connection.is_closing |= is_closed;
        if is_closed || input_time.is_some() {
            self.connect_queue.attempts.end_attempt(key);
        }
        if is_closed {
            self.closed_keys.push(key);
            slot.connection_keys.retain(|&mut (other_id, _)| other_id != id);
            slot.machine.handle_close(now, id, &mut self.events);
        }
        self.deliver_events(index, now, handle_event);
        is_readable
    }

    fn deliver_events(
        &mut self,
        index: usize,
        now: u64,
        handle_event: &mut impl FnMut(usize, u64, M::Event),
    ) {
        // The machine is in the CPU's cache now, and may not be at the next flush.
        match self.slots[index].machine.has_commands() {
            true => self.mark_dirty(index),
            false => self.schedule_machine(index),
        }
        self.events.drain(..).for_each(|event| handle_event(index, now, event));
    }
}

impl Connection {
    fn mark_readable(&mut self, key: usize, readable_keys: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.is_readable, true) {
            readable_keys.push(key);
        }
    }
}
