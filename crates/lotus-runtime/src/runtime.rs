//! The scheduler's turn, as a driver or simulator runs it.

use std::time::Duration;

use crate::{Class, Clock, ExitReason, JobRequest, Supervisor, SupervisorOptions, System, Time};

/// Bounds a phase of a turn. The count applies under a virtual clock, which stands still.
struct PhaseLimit {
    duration: Duration,
    activation_count: usize,
}

/// Keeps timers and I/O serviced when processes keep each other busy indefinitely.
const FOREGROUND_LIMIT: PhaseLimit =
    PhaseLimit { duration: Duration::from_millis(3), activation_count: 50_000 };

const BACKGROUND_LIMIT: PhaseLimit =
    PhaseLimit { duration: Duration::from_micros(100), activation_count: 64 };

/// The parameters of a [`Runtime`].
#[derive(Clone, Copy, Debug, Default)]
pub struct RuntimeOptions {
    /// The seed of [`System::generate_random`].
    pub seed: u64,
    /// The policy of the root supervisor. The node stops when it exceeds its intensity.
    pub root_supervisor: SupervisorOptions,
}

/// Owns the processes of one node and runs them in turns.
///
/// Dropping it is a crash of the node: processes are dropped without `terminate`.
pub struct Runtime {
    system: System,
    root_supervisor: Supervisor,
}

impl Runtime {
    /// Creates a runtime with a running root supervisor named `node`.
    pub fn new(clock: impl Clock + 'static, options: RuntimeOptions) -> Runtime {
        let system = System::new(Box::new(clock), options.seed);
        let root_supervisor = Supervisor::start_root(&system, options.root_supervisor);
        Runtime { system, root_supervisor }
    }

    /// Returns the services of the node.
    pub fn get_system(&self) -> &System {
        &self.system
    }

    /// Returns the root of the supervision tree.
    pub fn get_root_supervisor(&self) -> &Supervisor {
        &self.root_supervisor
    }

    /// Fires the due timers, runs processes until only [`Class::Background`] work is left (for at
    /// most 3 ms), then runs about 100 µs of background work and whatever that woke.
    ///
    /// Returns [`has_work`](Self::has_work).
    pub fn run_turn(&mut self) -> bool {
        self.system.inner.is_in_turn.set(true);
        self.fire_alarms();
        let is_drained = self.run_foreground();
        if self.run_background() && is_drained {
            self.run_foreground();
        }
        self.system.inner.is_in_turn.set(false);
        self.has_work()
    }

    /// Returns whether a process is ready to run without waiting for I/O or a timer.
    pub fn has_work(&self) -> bool {
        !self.system.is_stopped() && self.system.inner.run_queues.get_highest_class().is_some()
    }

    /// Returns the earliest timer or expiry in a closed lane. It may be in the past.
    pub fn get_next_deadline(&self) -> Option<Time> {
        let alarms = self.system.inner.alarms.borrow();
        alarms.keys().next().map(|&(time, _)| time).filter(|_| !self.system.is_stopped())
    }

    /// Returns the oldest job that no driver has taken yet.
    pub fn pop_job(&mut self) -> Option<JobRequest> {
        self.system.inner.jobs.borrow_mut().pop_front()
    }

    /// Returns why the node stopped: the root supervisor exited or [`System::stop_node`] ran.
    pub fn get_exit_reason(&self) -> Option<ExitReason> {
        self.system.inner.exit_reason.get().cloned()
    }

    /// Terminates all processes in reverse start order and stops the node.
    pub fn shut_down(&mut self) {
        self.root_supervisor.get_handle().exit(ExitReason::Shutdown);
    }

    fn fire_alarms(&self) {
        let now = self.system.refresh_time();
        while self.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            let alarm = self.system.inner.alarms.borrow_mut().pop_first();
            alarm.expect("the next deadline has an alarm").1.handle_alarm();
        }
    }

    /// Returns whether all work above `Class::Background` was completed.
    fn run_foreground(&self) -> bool {
        let run_queues = &self.system.inner.run_queues;
        let end = self.system.get_time() + FOREGROUND_LIMIT.duration;
        for _ in 0..FOREGROUND_LIMIT.activation_count {
            match run_queues.get_highest_class() {
                None | Some(Class::Background) => return true,
                Some(class) if self.activate_next(class) && self.system.get_time() < end => {}
                Some(_) => break,
            }
        }
        // What has been batched so far must not wait for the end of an overload.
        for _ in 0..run_queues.get_length(Class::Flush) {
            self.activate_next(Class::Flush);
        }
        false
    }

    /// Returns whether any background work ran.
    fn run_background(&self) -> bool {
        if self.system.inner.run_queues.get_length(Class::Background) == 0 {
            return false;
        }
        let end = self.system.refresh_time() + BACKGROUND_LIMIT.duration;
        for _ in 0..BACKGROUND_LIMIT.activation_count {
            if !self.activate_next(Class::Background) || self.system.refresh_time() >= end {
                break;
            }
        }
        true
    }

    /// Returns `false` if `class` has no work or the node has stopped.
    #[inline]
    fn activate_next(&self, class: Class) -> bool {
        if self.system.is_stopped() {
            return false;
        }
        let Some(task) = self.system.inner.run_queues.pop(class) else { return false };
        self.system.refresh_time();
        task.activate(class);
        true
    }
}

impl Drop for Runtime {
    /// Breaks the reference cycles between the system, the processes and their wakers.
    fn drop(&mut self) {
        self.system.stop_node(ExitReason::Shutdown);
        self.root_supervisor.discard();
        self.system.get_network().discard();
        drop(self.system.inner.jobs.take());
        self.system.inner.run_queues.clear();
    }
}
