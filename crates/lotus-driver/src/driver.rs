//! The event loop.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use lotus_journal::{LogDevice, OsLogBackend};
use lotus_runtime::{Histogram, Runtime, RuntimeOptions, System, Time};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use crate::PeerFaults;
use crate::clock::OsClock;
use crate::cpu_time::IdlePolling;
use crate::descriptors::prepare_descriptor_table;
use crate::jobs::JobThreads;
use crate::network::{ConnectionBudget, Handshakes, ListenerTable, NodeTls, OsNetwork, Pacing};
use crate::sleep::Sleeper;
use crate::spin::SpinPolicy;

const EVENT_CAPACITY: usize = 1024;
/// For events that only end a sleep: job and log completions are checked in every iteration.
const WAKEUP_TOKEN: Token = Token(usize::MAX);
/// How long a stopping node waits for its clients to read their last output.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The parameters of a [`Driver`].
#[derive(Clone, Debug, Default)]
pub struct DriverOptions {
    /// The options of the runtime that the driver creates.
    pub runtime: RuntimeOptions,
    /// Whether to spin instead of sleeping while requests are frequent and the core is uncontended.
    pub busy_poll: bool,
    /// The number of open connections at which listeners close new ones at once.
    /// By default it is the descriptor limit less a reserve for files and peers.
    pub max_connections: Option<usize>,
    /// The listener that is exempt from `max_connections`.
    pub peer_address: Option<SocketAddr>,
    /// `None` leaves all connections unencrypted.
    pub tls: Option<NodeTls>,
}

struct PollWaker(Arc<mio::Waker>);

impl std::task::Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        // Without the wakeup, the driver continues at its next timer.
        let _ = self.0.wake();
    }
}

/// What a [`Driver`] is built from, on the thread that will run it.
struct DriverParts {
    options: DriverOptions,
    poll: Poll,
    waker: Arc<mio::Waker>,
    clock: OsClock,
    budget: ConnectionBudget,
    listener_table: ListenerTable,
}

impl DriverParts {
    fn get_waker(&self) -> std::task::Waker {
        Arc::new(PollWaker(self.waker.clone())).into()
    }
}

/// The driver of a further shard, before it has moved to its thread. It shares the first one's
/// clock, certificates and connection limit, and any address on which several of them listen.
pub struct ShardDriver(DriverParts);

impl ShardDriver {
    /// Returns a waker that makes [`Driver::run_iteration`] return, from any thread.
    pub fn get_waker(&self) -> std::task::Waker {
        self.0.get_waker()
    }

    /// Creates the runtime on the calling thread, and starts its job threads, which inherit that
    /// thread's CPUs.
    pub fn start(self) -> io::Result<Driver> {
        let mut driver = Driver::from_parts(self.0)?;
        driver.jobs.spawn_all()?;
        Ok(driver)
    }
}

/// A second driver of the process, before it has moved to its thread. It shares the first one's
/// clock, certificates and connection limit. It never spins, and sleeps until it has work.
pub struct SecondaryDriver(DriverParts);

impl SecondaryDriver {
    /// Returns a waker that makes [`Driver::run_iteration`] return, from any thread.
    pub fn get_waker(&self) -> std::task::Waker {
        self.0.get_waker()
    }

    /// Creates the runtime on the calling thread.
    pub fn start(self) -> io::Result<Driver> {
        Ok(Driver { is_secondary: true, ..Driver::from_parts(self.0)? })
    }
}

/// Owns a runtime and serves its ports on the calling thread.
pub struct Driver {
    runtime: Runtime,
    clock: OsClock,
    options: DriverOptions,
    is_secondary: bool,
    /// See [`limit_wakeups`](Self::limit_wakeups).
    max_undated_sleep: Option<Duration>,
    poll: Poll,
    events: Events,
    /// All input that had arrived by this time has been reported by `poll`.
    last_poll_time: Time,
    network: OsNetwork,
    jobs: JobThreads,
    log_backend: Option<OsLogBackend>,
    spin_policy: SpinPolicy,
    idle_polling: IdlePolling,
    sleeper: Sleeper,
    /// From the poll to the last write, in the iterations that run a turn.
    iteration_latency: Histogram,
}

impl Driver {
    /// Creates a runtime on the real clock, starts the job threads and raises the process's soft
    /// limit of open files.
    pub fn new(options: DriverOptions) -> io::Result<Driver> {
        let poll = Poll::new()?;
        let descriptor_budget = prepare_descriptor_table(poll.registry().as_fd());
        let budget = ConnectionBudget::new(options.max_connections.unwrap_or(descriptor_budget));
        let waker = Arc::new(mio::Waker::new(poll.registry(), WAKEUP_TOKEN)?);
        let (clock, listener_table) = (OsClock::new(), ListenerTable::default());
        ShardDriver(DriverParts { options, poll, waker, clock, budget, listener_table }).start()
    }

    /// Prepares the driver of another shard, with the same policy for spinning and for the root supervisor.
    pub fn create_shard(&self) -> io::Result<ShardDriver> {
        let (poll, seed) = (Poll::new()?, self.runtime.get_system().generate_random());
        let runtime = RuntimeOptions { seed, ..self.options.runtime };
        Ok(ShardDriver(DriverParts {
            options: DriverOptions { runtime, peer_address: None, ..self.options.clone() },
            waker: Arc::new(mio::Waker::new(poll.registry(), WAKEUP_TOKEN)?),
            poll,
            clock: self.clock.clone(),
            budget: self.network.budget.create_shard(),
            listener_table: self.network.listener_table.clone(),
        }))
    }

    /// Prepares the driver of the process's feed thread.
    pub fn create_secondary(&self) -> io::Result<SecondaryDriver> {
        let ShardDriver(mut parts) = self.create_shard()?;
        parts.options.runtime.root_supervisor = Default::default();
        parts.budget = self.network.budget.create_secondary();
        parts.listener_table = ListenerTable::default();
        Ok(SecondaryDriver(parts))
    }

    fn from_parts(parts: DriverParts) -> io::Result<Driver> {
        let doorbell_waker = parts.get_waker();
        let DriverParts { options, poll, waker, clock, budget, listener_table } = parts;
        let runtime = Runtime::new(clock.clone(), options.runtime);
        runtime.get_doorbell().set_waker(doorbell_waker);
        let network = OsNetwork::new(
            runtime.get_system().clone(),
            poll.registry().try_clone()?,
            (budget, listener_table),
            options.peer_address,
            Handshakes::spawn(options.tls.clone(), &waker)?,
        );
        Ok(Driver {
            clock,
            is_secondary: false,
            max_undated_sleep: None,
            last_poll_time: runtime.get_system().get_time(),
            jobs: JobThreads::new(waker),
            sleeper: Sleeper::new(runtime.get_system().clone()),
            iteration_latency: runtime.get_system().get_metrics().register_stage("iteration"),
            runtime,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            network,
            log_backend: None,
            idle_polling: IdlePolling::default(),
            spin_policy: SpinPolicy::new(options.busy_poll),
            options,
        })
    }

    /// Returns the runtime, to start processes and to read its exit reason.
    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Completes the writes of `device` from now on.
    ///
    /// # Panics
    /// If a device is already attached.
    pub fn attach_log_device(&mut self, device: LogDevice) -> io::Result<()> {
        assert!(self.log_backend.is_none(), "a log device is already attached");
        let backend = OsLogBackend::new(device)?;
        let source = &mut SourceFd(&backend.as_raw_fd());
        self.poll.registry().register(source, WAKEUP_TOKEN, Interest::READABLE)?;
        self.log_backend = Some(backend);
        Ok(())
    }

    /// Lets an idle driver sleep for up to `max_sleep`. Its sockets' input would then count as that
    /// old, so this is for a shard without sockets.
    pub fn limit_wakeups(&mut self, max_sleep: Duration) {
        self.max_undated_sleep = Some(max_sleep);
    }

    /// Keeps the iterations short and sends to each of `peer_count` peers often. This is for the
    /// driver that carries the links of other shards.
    pub fn prioritize_peers(&mut self, peer_count: usize) {
        self.network.pacing = Pacing::for_shard_zero(peer_count);
    }

    /// Changes the faults that apply to sockets with a peer tag.
    pub fn update_peer_faults(&mut self, update: impl FnOnce(&mut PeerFaults)) {
        self.network.update_faults(update);
    }

    /// Reads input, runs one turn and sends output, or waits if there is nothing to do. Returns
    /// within about 0.5 ms when idle, so the caller can poll its own flags and queues in the loop.
    pub fn run_iteration(&mut self) -> io::Result<()> {
        // The clock is read first: a pause before the poll then makes input older, never newer.
        let now = self.runtime.get_system().get_time();
        self.idle_polling.begin_iteration(now);
        let was_woken = self.poll_events(now)?;
        let mut activity_count = self.network.read_input(now);
        activity_count += u32::from(self.runtime.get_doorbell().is_raised());
        self.jobs.complete_jobs();
        if let Some(backend) = &mut self.log_backend {
            activity_count += u32::from(backend.poll_completions());
        }
        let deadlines = [self.runtime.get_next_deadline(), self.network.get_next_deadline()];
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(Time::MAX);
        let is_idle = deadline > now && !self.runtime.has_work() && !self.network.has_work();
        if !is_idle {
            self.runtime.run_turn_with_flushes(&mut System::flush_channels);
        }
        // After a failure, such as that of the disk, nothing more may leave the node.
        if self.runtime.get_exit_reason().is_some() {
            return Ok(());
        }
        self.runtime.get_system().flush_channels();
        self.submit_background_work()?;
        if is_idle && !self.runtime.has_work() {
            return match self.is_secondary {
                // The poll has consumed a wakeup, whose cause the caller must check first.
                _ if was_woken && (self.is_secondary || self.max_undated_sleep.is_some()) => Ok(()),
                false => self.wait_for_event(now, deadline),
                true => self
                    .sleep(|driver| driver.sleeper.sleep_undated(driver.poll.registry(), deadline)),
            };
        }
        self.network.write_output();
        self.iteration_latency.record_interval(now, self.runtime.get_system().get_time());
        self.spin_policy.record_activity(now, activity_count);
        Ok(())
    }

    /// Terminates all processes, sends what they wrote, and briefly waits for the clients to close.
    pub fn shut_down(mut self) {
        self.runtime.shut_down();
        self.runtime.get_system().flush_channels();
        let deadline = self.runtime.get_system().get_time() + SHUTDOWN_TIMEOUT;
        loop {
            while self.network.write_output() {}
            let now = self.runtime.get_system().get_time();
            if !self.network.has_lingering_clients()
                || now >= deadline
                || self.poll_events(now).is_err()
            {
                return;
            }
            if self.network.read_input(now) == 0 {
                std::thread::sleep(SHUTDOWN_POLL_INTERVAL);
            }
        }
    }

    /// Collects up to [`EVENT_CAPACITY`] events without blocking, and returns whether the waker has fired.
    fn poll_events(&mut self, poll_time: Time) -> io::Result<bool> {
        let mut was_woken = false;
        self.network.date_peer_datagrams(self.last_poll_time);
        loop {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &self.events {
                match event.token() {
                    WAKEUP_TOKEN => was_woken = true,
                    _ => self.network.handle_event(event, self.last_poll_time),
                }
            }
            if self.events.iter().count() < EVENT_CAPACITY {
                self.last_poll_time = poll_time;
            } else {
                self.network.schedule_peer_reads(self.last_poll_time);
            }
            self.runtime.get_system().get_network().set_poll_time(self.last_poll_time);
            return Ok(was_woken);
        }
    }

    fn submit_background_work(&mut self) -> io::Result<()> {
        if let Some(backend) = &mut self.log_backend {
            backend.submit_writes();
        }
        while let Some(request) = self.runtime.pop_job() {
            self.jobs.submit_job(request)?;
        }
        Ok(())
    }

    fn wait_for_event(&mut self, iteration_start: Time, deadline: Time) -> io::Result<()> {
        let now = self.runtime.get_system().get_time();
        if self.spin_policy.should_spin(now, || self.sleeper.get_run_delay()) {
            self.idle_polling.record_idle_iteration(iteration_start);
            return Ok(());
        }
        if let Some(max_sleep) = self.max_undated_sleep {
            let deadline = deadline.min(now + max_sleep);
            return self
                .sleep(|driver| driver.sleeper.sleep_undated(driver.poll.registry(), deadline));
        }
        self.sleep(|driver| {
            let (registry, socket) = (driver.poll.registry(), driver.network.get_peer_socket());
            driver.last_poll_time =
                driver.sleeper.sleep(registry, socket, driver.last_poll_time, deadline)?;
            Ok(())
        })
    }

    /// Runs `wait`, which a batch from another shard ends, unless one has arrived.
    fn sleep(&mut self, wait: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if !self.runtime.get_doorbell().begin_sleep() {
            return Ok(());
        }
        let result = wait(self);
        self.runtime.get_doorbell().end_sleep();
        result
    }
}
