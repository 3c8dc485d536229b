//! The state that all processes of a node share.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};

use rand_pcg::Pcg64Mcg;
use rand_pcg::rand_core::{RngCore, SeedableRng};

use crate::cell::ProcessCell;
use crate::channel::Channels;
use crate::scheduler::RunQueues;
use crate::task::Task;
use crate::timeline::Timeline;
use crate::{
    Address, Clock, ExitReason, JobRequest, Metrics, Network, Process, ProcessHandle,
    ProcessOptions, Time, TurnLength,
};

/// Addresses by name and serial number.
type Registry = BTreeMap<(Rc<str>, u64), Weak<dyn Task>>;

pub(crate) struct SystemState {
    clock: Box<dyn Clock>,
    /// The last reading of `clock`.
    now: Cell<Time>,
    pub is_in_turn: Cell<bool>,
    pub turn_start_time: Cell<Time>,
    /// The reading of the reduction meter at which the running activation must yield.
    pub slice_end: Cell<u64>,
    pub longest_turn: Cell<TurnLength>,
    pub run_queues: RunQueues,
    /// The timer queue, keyed by time and serial number, with at most one entry per address.
    pub alarms: RefCell<BTreeMap<(Time, u64), Rc<dyn Task>>>,
    pub registry: RefCell<Registry>,
    pub jobs: RefCell<VecDeque<JobRequest>>,
    pub exit_reason: OnceCell<ExitReason>,
    pub timeline: RefCell<Timeline>,
    pub channels: Channels,
    metrics: Metrics,
    network: Network,
    random: RefCell<Pcg64Mcg>,
    last_serial: Cell<u64>,
}

/// A cheap handle to the services of a node, usable inside and outside callbacks.
#[derive(Clone)]
pub struct System {
    pub(crate) inner: Rc<SystemState>,
}

impl System {
    pub(crate) fn new(clock: Box<dyn Clock>, seed: u64) -> System {
        let inner = Rc::new(SystemState {
            now: Cell::new(clock.get_time()),
            clock,
            is_in_turn: Cell::new(false),
            turn_start_time: Cell::new(Time::ZERO),
            slice_end: Cell::new(u64::MAX),
            longest_turn: Cell::default(),
            run_queues: RunQueues::default(),
            alarms: RefCell::default(),
            registry: RefCell::default(),
            jobs: RefCell::default(),
            exit_reason: OnceCell::new(),
            timeline: RefCell::default(),
            channels: Channels::default(),
            metrics: Metrics::default(),
            network: Network::new(),
            random: RefCell::new(Pcg64Mcg::seed_from_u64(seed)),
            last_serial: Cell::new(0),
        });
        System { inner }
    }

    /// Returns the time at which the running activation began or, between turns, the current time.
    #[inline]
    pub fn get_time(&self) -> Time {
        if self.inner.is_in_turn.get() { self.inner.now.get() } else { self.refresh_time() }
    }

    /// Reads the clock, so that [`get_time`](Self::get_time) advances within an activation.
    #[inline]
    pub fn refresh_time(&self) -> Time {
        let now = self.inner.clock.get_time();
        self.inner.now.set(now);
        now
    }

    /// Returns for how long the turn has run by now, or zero between turns.
    pub(crate) fn read_turn_age(&self) -> std::time::Duration {
        match self.inner.is_in_turn.get() {
            true => self.inner.clock.get_time() - self.inner.turn_start_time.get(),
            false => std::time::Duration::ZERO,
        }
    }

    /// Returns [`get_time`](Self::get_time) as Unix nanoseconds. It can step backwards.
    pub fn get_wall_time(&self) -> u64 {
        self.inner.clock.convert_to_wall_time(self.get_time())
    }

    /// Returns the longest of the recent turns, which stays for 250 ms unless a longer one follows.
    pub fn get_longest_turn(&self) -> TurnLength {
        self.inner.longest_turn.get()
    }

    /// Returns the next number of the seeded generator. It is not suitable for secrets.
    pub fn generate_random(&self) -> u64 {
        self.inner.random.borrow_mut().next_u64()
    }

    /// Returns the node's counters and histograms.
    pub fn get_metrics(&self) -> &Metrics {
        &self.inner.metrics
    }

    /// Returns the node's sockets.
    pub fn get_network(&self) -> &Network {
        &self.inner.network
    }

    /// Creates an address, registered under `name` for as long as a handle to it exists.
    /// Names need not be unique. A [`Supervisor`](crate::Supervisor) starts the process.
    pub fn create_address<P: Process>(
        &self,
        name: impl AsRef<str>,
        options: ProcessOptions,
    ) -> Address<P> {
        Address { cell: ProcessCell::new(self, name.as_ref(), options) }
    }

    /// Returns the newest address registered under `name`.
    pub fn find_process(&self, name: &str) -> Option<ProcessHandle> {
        let name = Rc::<str>::from(name);
        let registry = self.inner.registry.borrow();
        let mut matches = registry.range((name.clone(), 0)..=(name, u64::MAX)).rev();
        matches.find_map(|(_, task)| task.upgrade()).map(ProcessHandle)
    }

    /// Fault injection: ends the newest process named `name` as a panic would. Returns whether it
    /// was running.
    pub fn crash_process(&self, name: &str) -> bool {
        self.find_process(name).is_some_and(|process| process.inject_crash())
    }

    /// Returns every process registered under `name`, oldest first.
    pub fn list_processes(&self, name: &str) -> Vec<ProcessHandle> {
        let name = Rc::<str>::from(name);
        let registry = self.inner.registry.borrow();
        let matches = registry.range((name.clone(), 0)..=(name, u64::MAX));
        matches.filter_map(|(_, task)| task.upgrade()).map(ProcessHandle).collect()
    }

    /// Stops the node: once the running callback returns, the scheduler runs nothing more.
    /// [`Runtime::get_exit_reason`](crate::Runtime::get_exit_reason) keeps the first `reason`.
    pub fn stop_node(&self, reason: ExitReason) {
        self.inner.exit_reason.get_or_init(|| reason);
    }

    #[inline]
    pub(crate) fn is_stopped(&self) -> bool {
        self.inner.exit_reason.get().is_some()
    }

    pub(crate) fn generate_serial(&self) -> u64 {
        self.inner.last_serial.update(|serial| serial + 1);
        self.inner.last_serial.get()
    }
}
