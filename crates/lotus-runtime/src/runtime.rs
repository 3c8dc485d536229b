//! The scheduler's turn, as a driver or simulator runs it.

use std::time::Duration;

use lotus_types::get_reduction_count;

use crate::activations::{ActivationHistory, LongestActivations, TurnLength};
use crate::budget::{SLICE_REDUCTIONS, TurnBudget};
use crate::{Class, Clock, ExitReason, JobRequest, Supervisor, SupervisorOptions, System, Time};

/// Further timers that are due fire in the next turn.
const MAX_ALARMS_PER_TURN: usize = 1024;
/// The least time between two flushes of the channels by a turn's foreground classes.
const CHANNEL_FLUSH_INTERVAL: Duration = Duration::from_micros(20);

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
    activation_history: ActivationHistory,
}

impl Runtime {
    /// Creates a runtime with a running root supervisor named `node`.
    pub fn new(clock: impl Clock + 'static, options: RuntimeOptions) -> Runtime {
        let system = System::new(Box::new(clock), options.seed);
        let root_supervisor = Supervisor::start_root(&system, options.root_supervisor);
        Runtime { system, root_supervisor, activation_history: ActivationHistory::default() }
    }

    /// Returns the services of the node.
    pub fn get_system(&self) -> &System {
        &self.system
    }

    /// Returns the root of the supervision tree.
    pub fn get_root_supervisor(&self) -> &Supervisor {
        &self.root_supervisor
    }

    /// Fires the due timers, then runs the highest class that has both work and budget, until none
    /// has.
    ///
    /// Returns [`has_work`](Self::has_work).
    pub fn run_turn(&mut self) -> bool {
        self.run_turn_with_flushes(&mut |_| {})
    }

    /// Like [`run_turn`](Self::run_turn). It calls `flush_channels` between two activations, so
    /// that other shards wait neither for the rest of a long turn nor for its background work.
    #[inline(never)]
    pub fn run_turn_with_flushes(&mut self, flush_channels: &mut dyn FnMut(&System)) -> bool {
        let state = &*self.system.inner;
        state.is_in_turn.set(true);
        state.channels.record_backlogs();
        self.fire_alarms();
        state.channels.wake_receivers();
        let (turn_start_time, turn_start_count) = (self.system.get_time(), get_reduction_count());
        state.turn_start_time.set(turn_start_time);
        let interval = self.activation_history.open_interval(turn_start_time);
        let (mut budget, mut flush_time) = (TurnBudget::new(), turn_start_time);
        while !self.system.is_stopped()
            && let Some(class) = state.run_queues.get_highest_class(budget.open_classes)
            && let Some(task) = state.run_queues.pop(class)
        {
            let (start_time, start_count) = (self.system.get_time(), get_reduction_count());
            if state.channels.has_pending_output()
                && (class == Class::Background || start_time - flush_time > CHANNEL_FLUSH_INTERVAL)
            {
                flush_channels(&self.system);
                flush_time = start_time;
            }
            state.slice_end.set(start_count + SLICE_REDUCTIONS);
            task.clone().activate(class);
            let reduction_count = get_reduction_count() - start_count;
            let duration = self.system.refresh_time() - start_time;
            let get_name = || task.get_header().name.clone();
            interval.record(get_name, reduction_count, duration.as_micros() as u64);
            budget.charge_activation(class, reduction_count, duration);
        }
        let (end_time, reduction_count) =
            (self.system.get_time(), get_reduction_count() - turn_start_count);
        let turn = TurnLength { end_time, duration: end_time - turn_start_time, reduction_count };
        state.longest_turn.update(|longest| longest.select_recent_maximum(turn));
        state.slice_end.set(u64::MAX);
        state.is_in_turn.set(false);
        self.has_work()
    }

    /// Returns the process name and the reductions of the activation that has used the most, in a
    /// short interval that includes the last turn.
    pub fn get_longest_activation(&self) -> (&str, u64) {
        self.activation_history.get_latest_maximum()
    }

    /// Returns the longest activations of the last `window`, up to
    /// [`ACTIVATION_HISTORY`](crate::ACTIVATION_HISTORY). Its first 250 ms may be left out.
    pub fn find_longest_activations(&self, window: Duration) -> LongestActivations {
        self.activation_history.find_longest(self.system.get_time(), window)
    }

    /// Returns whether a process is ready to run without waiting for I/O or a timer.
    pub fn has_work(&self) -> bool {
        let state = &*self.system.inner;
        !self.system.is_stopped()
            && (state.run_queues.get_highest_class(u8::MAX).is_some()
                || state.channels.doorbell.is_raised())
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
        for _ in 0..MAX_ALARMS_PER_TURN {
            if self.get_next_deadline().is_none_or(|deadline| deadline > now) {
                return;
            }
            let alarm = self.system.inner.alarms.borrow_mut().pop_first();
            alarm.expect("the next deadline has an alarm").1.handle_alarm();
        }
    }
}

impl Drop for Runtime {
    /// Breaks the reference cycles between the system, the processes and their wakers.
    fn drop(&mut self) {
        self.system.stop_node(ExitReason::Shutdown);
        self.root_supervisor.discard();
        self.system.get_network().discard();
        self.system.inner.channels.discard();
        drop(self.system.inner.jobs.take());
        self.system.inner.run_queues.clear();
    }
}
