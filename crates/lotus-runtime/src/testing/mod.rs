//! A deterministic harness for tests: several runtimes, one virtual clock, in-memory sockets and
//! jobs that run inline.

mod network;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::waker::Wake;
use crate::{
    Clock, JobQueue, JobRequest, Runtime, RuntimeOptions, Supervisor, System, Time, Waker,
};
use network::MemoryNetwork;
pub use network::PathFaults;

/// The Unix time, in nanoseconds, of `Time::ZERO` on a [`ManualClock`].
const WALL_TIME_ORIGIN: u64 = 1_700_000_000_000_000_000;
const MAX_ROUNDS_PER_INSTANT: usize = 100_000;

/// A clock that advances only when told to. Clones share their time.
#[derive(Clone, Default)]
pub struct ManualClock {
    now: Rc<Cell<Time>>,
    offset: Duration,
}

impl ManualClock {
    /// Advances this clock and its clones by `duration`.
    pub fn advance(&self, duration: Duration) {
        self.now.update(|now| now + duration);
    }

    /// Returns a clone whose monotonic time is `offset` ahead and whose wall time is the same.
    pub fn with_offset(&self, offset: Duration) -> ManualClock {
        ManualClock { now: self.now.clone(), offset: self.offset + offset }
    }
}

impl Clock for ManualClock {
    fn get_time(&self) -> Time {
        self.now.get() + self.offset
    }

    fn convert_to_wall_time(&self, time: Time) -> u64 {
        WALL_TIME_ORIGIN + (time - self.offset).0
    }
}

/// Counts the calls of a waker that belongs to no process.
#[derive(Clone, Default)]
pub struct WakeCounter(Rc<Cell<usize>>);

impl Wake for Cell<usize> {
    fn wake(&self) {
        self.update(|count| count + 1);
    }
}

impl WakeCounter {
    /// Returns a waker that increments this counter.
    pub fn get_waker(&self) -> Waker {
        Waker(Some(self.0.clone()))
    }

    /// Returns the count and resets it.
    pub fn take_count(&self) -> usize {
        self.0.take()
    }
}

struct Node {
    /// `None` after a crash.
    runtime: Option<Runtime>,
    clock: ManualClock,
    is_paused: bool,
    pollers: Vec<Box<dyn FnMut() -> bool>>,
    /// The queue whose jobs do not run, and those jobs.
    blocked_queue: Option<JobQueue>,
    blocked_jobs: Vec<JobRequest>,
}

impl Node {
    fn is_active(&self) -> bool {
        let is_alive = |runtime: &Runtime| runtime.get_exit_reason().is_none();
        !self.is_paused && self.runtime.as_ref().is_some_and(is_alive)
    }

    /// Runs one turn, the pollers and the jobs. Returns whether there may be more to do.
    fn run_turn(&mut self) -> bool {
        let Some(runtime) = &mut self.runtime else { return false };
        runtime.run_turn();
        let deliveries = runtime.get_system().take_channel_deliveries();
        let mut has_progressed = !deliveries.is_empty();
        deliveries.into_iter().for_each(|delivery| (delivery.deliver)());
        for poller in &mut self.pollers {
            has_progressed |= poller();
        }
        let earlier_jobs = std::mem::take(&mut self.blocked_jobs);
        for job in earlier_jobs.into_iter().chain(std::iter::from_fn(|| runtime.pop_job())) {
            if Some(job.queue) == self.blocked_queue {
                self.blocked_jobs.push(job);
            } else {
                job.task.run();
                job.completion.complete();
            }
        }
        let now = self.clock.get_time();
        has_progressed
            || runtime.has_work()
            || runtime.get_next_deadline().is_some_and(|deadline| deadline <= now)
    }
}

/// Runs nodes, numbered from 0, in virtual time.
///
/// A test can play a client by calling `connect` with [`Waker::noop`] on any node's network.
pub struct Harness {
    clock: ManualClock,
    nodes: Vec<Node>,
    network: MemoryNetwork,
    next_seed: u64,
}

impl Harness {
    /// Creates a harness without nodes, at a time of 1 second. `seed` determines each node's seed.
    pub fn new(seed: u64) -> Harness {
        let clock = ManualClock::default();
        clock.advance(Duration::from_secs(1));
        let next_seed = seed.rotate_left(32);
        Harness { clock, nodes: Vec::new(), network: MemoryNetwork::default(), next_seed }
    }

    /// Adds a node whose clock equals the harness's, and returns its index.
    pub fn add_node(&mut self) -> usize {
        self.add_node_with_clock_offset(Duration::ZERO)
    }

    /// Adds a node whose monotonic clock is `offset` ahead, and returns its index.
    pub fn add_node_with_clock_offset(&mut self, offset: Duration) -> usize {
        let clock = self.clock.with_offset(offset);
        self.nodes.push(Node {
            runtime: None,
            clock,
            is_paused: false,
            pollers: Vec::new(),
            blocked_queue: None,
            blocked_jobs: Vec::new(),
        });
        self.restart_node(self.nodes.len() - 1);
        self.nodes.len() - 1
    }

    /// Drops the runtime and pollers of `node` and closes its connections, as `SIGKILL` would.
    pub fn crash_node(&mut self, node: usize) {
        self.network.disconnect_node(node, self.clock.get_time());
        self.nodes[node].pollers.clear();
        self.nodes[node].blocked_jobs.clear();
        self.nodes[node].runtime = None;
    }

    /// Crashes `node` if it is running and gives it an empty runtime with a new seed.
    pub fn restart_node(&mut self, node: usize) {
        self.crash_node(node);
        self.next_seed = self.next_seed.wrapping_add(1);
        let options = RuntimeOptions { seed: self.next_seed, ..RuntimeOptions::default() };
        let node = &mut self.nodes[node];
        node.runtime = Some(Runtime::new(node.clock.clone(), options));
        node.is_paused = false;
    }

    /// Pauses or resumes `node`, as `SIGSTOP` and `SIGCONT` would.
    pub fn set_paused(&mut self, node: usize, is_paused: bool) {
        self.nodes[node].is_paused = is_paused;
    }

    /// Holds the jobs of `queue` on `node`, and releases those of any other queue.
    pub fn set_blocked_queue(&mut self, node: usize, queue: Option<JobQueue>) {
        self.nodes[node].blocked_queue = queue;
    }

    /// Holds or releases all traffic from node `from` to node `to`, connects and closes included.
    pub fn set_blocked(&mut self, from: usize, to: usize, is_blocked: bool) {
        self.network.set_blocked(from, to, is_blocked, self.clock.get_time());
    }

    /// Sets the one-way delay of traffic sent from now on. It is zero at first.
    pub fn set_latency(&mut self, latency: Duration) {
        self.network.latency = latency;
    }

    /// Sets the faults of the traffic between nodes `first` and `second` from now on.
    pub fn set_path_faults(&mut self, first: usize, second: usize, faults: PathFaults) {
        self.network.path_faults.extend([([first, second], faults), ([second, first], faults)]);
    }

    /// Silently drops all further traffic of the connections that have been idle for `duration`, as
    /// a firewall does that has lost their state.
    pub fn stall_idle_connections(&mut self, duration: Duration) {
        self.network.stall_idle_connections(self.clock.get_time() - duration);
    }

    /// Resets every connection between nodes `first` and `second`, losing the bytes in flight.
    pub fn reset_connections(&mut self, first: usize, second: usize) {
        self.network.reset_connections(first, second);
    }

    /// Runs `poller` after each turn of `node` until it crashes, to complete a port that the
    /// harness does not know. `poller` returns whether it made progress.
    pub fn add_poller(&mut self, node: usize, poller: impl FnMut() -> bool + 'static) {
        self.nodes[node].pollers.push(Box::new(poller));
    }

    /// Returns the runtime of `node`, which must not be crashed.
    pub fn get_runtime(&self, node: usize) -> &Runtime {
        self.nodes[node].runtime.as_ref().unwrap_or_else(|| panic!("node {node} is crashed"))
    }

    /// Removes the oldest job of `node` that has not run yet.
    pub fn pop_job(&mut self, node: usize) -> Option<JobRequest> {
        self.nodes[node].runtime.as_mut()?.pop_job()
    }

    /// Returns the system of `node`.
    pub fn get_system(&self, node: usize) -> System {
        self.get_runtime(node).get_system().clone()
    }

    /// Returns the root supervisor of `node`.
    pub fn get_supervisor(&self, node: usize) -> Supervisor {
        self.get_runtime(node).get_root_supervisor().clone()
    }

    /// Returns the virtual time, without any node's offset.
    pub fn get_time(&self) -> Time {
        self.clock.get_time()
    }

    /// Runs everything that can happen without time advancing.
    pub fn run_until_idle(&mut self) {
        for _ in 0..MAX_ROUNDS_PER_INSTANT {
            if !self.run_round() {
                return;
            }
        }
        panic!(
            "nodes are still busy after {MAX_ROUNDS_PER_INSTANT} turns at {:?}",
            self.get_time()
        );
    }

    /// Runs the nodes for `duration`.
    pub fn advance(&mut self, duration: Duration) {
        self.run_until(duration, || false);
    }

    /// Runs the nodes until `condition` holds or `timeout` has passed. Returns whether it holds.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let end = self.get_time() + timeout;
        loop {
            self.run_until_idle();
            let now = self.get_time();
            if condition() {
                return true;
            } else if now >= end {
                return false;
            }
            self.clock.advance(self.get_next_event_time().min(end) - now);
        }
    }

    fn get_next_event_time(&self) -> Time {
        let deadlines = self.nodes.iter().filter(|node| node.is_active()).filter_map(|node| {
            Some(node.runtime.as_ref()?.get_next_deadline()? - node.clock.offset)
        });
        deadlines.chain(self.network.get_next_arrival(self.get_time())).min().unwrap_or(Time::MAX)
    }

    /// Gives each active node one turn. Returns whether there may be more to do.
    fn run_round(&mut self) -> bool {
        let mut has_progressed = false;
        let now = self.get_time();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if !node.is_active() {
                continue;
            }
            has_progressed |= self.network.deliver(index, now, node.clock.offset);
            has_progressed |= node.run_turn();
            let Some(runtime) = &node.runtime else { continue };
            if runtime.get_exit_reason().is_some() {
                self.network.disconnect_node(index, now);
                has_progressed = true;
            } else {
                has_progressed |= self.network.collect(index, runtime.get_system(), now);
            }
        }
        has_progressed
    }
}
