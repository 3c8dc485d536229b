//! Supervisors, with OTP's strategies, restart types and restart intensity.
//!
//! A supervisor is itself a process in [`Class::Control`], so a restart begins in the turn of the
//! exit, but never inside another callback. Its child specifications live in the [`Supervisor`]
//! handle and survive the supervisor's own restart. `children` is never borrowed while process
//! code runs, so callbacks and factories may add and remove children.

mod inspection;
mod passes;
mod policy;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::Rc;

pub use inspection::{ChildPage, ChildQuery, ChildStatus, ProcessTree};
pub use policy::{Restart, Strategy, SupervisorOptions};

use crate::{
    Address, Class, Context, Counter, CounterFamily, ExitReason, Outcome, Process, ProcessHandle,
    ProcessOptions, System, Time,
};

const RESTARTS: CounterFamily = CounterFamily {
    name: "process_restarts",
    label: "cause",
    help: "Exits after which a supervisor has restarted processes",
};

fn register_restart_counter(system: &System, is_panic: bool) -> Counter {
    system.get_metrics().register_counter(&RESTARTS, if is_panic { "panic" } else { "exit" })
}

#[derive(Clone)]
struct Child {
    process: ProcessHandle,
    restart: Restart,
    start: Rc<RefCell<dyn FnMut()>>,
    /// `Some` if the child is a supervisor.
    supervisor: Option<Supervisor>,
}

struct Failure {
    key: u64,
    incarnation: u32,
    reason: ExitReason,
}

struct SupervisorState {
    address: Address<SupervisorProcess>,
    options: SupervisorOptions,
    /// Keys increase in start order and are unique within the node.
    children: RefCell<BTreeMap<u64, Child>>,
    /// The exits that await a restart, at most one per child and incarnation.
    failures: RefCell<VecDeque<Failure>>,
    temporary_child_count: Cell<usize>,
    /// The keys of the children that have yet to stop, and of those that then have yet to start.
    stopping_keys: RefCell<Range<u64>>,
    starting_keys: RefCell<Range<u64>>,
    /// Whether it has left the tree, so that it removes the children that it stops.
    is_removed: Cell<bool>,
    /// Former children whose descendants have yet to stop.
    removed_supervisors: RefCell<Vec<Supervisor>>,
    /// For each supervisor from the root to this one, the restarts of all its descendants.
    restart_counts: Vec<Rc<Cell<u64>>>,
}

/// A handle to a supervisor, valid across its restarts.
#[derive(Clone)]
pub struct Supervisor(Rc<SupervisorState>);

impl Supervisor {
    fn new(
        system: &System,
        name: &str,
        options: SupervisorOptions,
        ancestor_restart_counts: &[Rc<Cell<u64>>],
    ) -> Supervisor {
        Supervisor(Rc::new(SupervisorState {
            address: system.create_address(name, ProcessOptions::with_class(Class::Control)),
            options,
            children: RefCell::default(),
            failures: RefCell::default(),
            temporary_child_count: Cell::new(0),
            stopping_keys: RefCell::default(),
            starting_keys: RefCell::default(),
            is_removed: Cell::new(false),
            removed_supervisors: RefCell::default(),
            restart_counts: [ancestor_restart_counts, &[Rc::default()]].concat(),
        }))
    }

    pub(crate) fn start_root(system: &System, options: SupervisorOptions) -> Supervisor {
        for is_panic in [false, true] {
            register_restart_counter(system, is_panic);
        }
        let root = Supervisor::new(system, "node", options, &[]);
        let system = system.clone();
        let stop_node = move |reason: &ExitReason| system.stop_node(reason.clone());
        root.0.address.cell.header.exit_hook.set(Some(Box::new(stop_node)));
        root.start_process();
        root
    }

    fn start_process(&self) {
        let process =
            SupervisorProcess { supervisor: self.clone(), restart_times: VecDeque::new() };
        self.0.address.cell.start(|| process);
    }

    /// Returns the system that runs this supervisor.
    pub fn get_system(&self) -> &System {
        &self.0.address.cell.header.system
    }

    /// Returns the supervisor's own process.
    pub fn get_handle(&self) -> ProcessHandle {
        self.0.address.get_handle()
    }

    /// Adds a child and starts it before returning. `factory` creates each incarnation; a panic in
    /// it or a failure of `handle_start` is an exit like any other.
    ///
    /// If this supervisor is stopped, the child starts with it, or is dropped if it is temporary.
    ///
    /// # Panics
    /// If `address` is already a child of a supervisor.
    pub fn start_child<P: Process>(
        &self,
        address: &Address<P>,
        restart: Restart,
        mut factory: impl FnMut() -> P + 'static,
    ) {
        let process = address.get_handle();
        let cell = address.cell.clone();
        let start = Rc::new(RefCell::new(move || cell.start(&mut factory)));
        self.add_child(Child { process, restart, start, supervisor: None });
    }

    /// Starts `process` as a [`Restart::Temporary`] child, which needs no factory.
    pub fn start_temporary_child<P: Process>(&self, address: &Address<P>, process: P) {
        let mut process = Some(process);
        let factory = move || process.take().expect("a temporary child starts once");
        self.start_child(address, Restart::Temporary, factory);
    }

    /// Adds and starts a permanent child that is a supervisor. When it restarts, it starts its
    /// permanent and transient children again, in their original order.
    pub fn start_supervisor(
        &self,
        name: impl AsRef<str>,
        options: SupervisorOptions,
    ) -> Supervisor {
        let supervisor =
            Supervisor::new(self.get_system(), name.as_ref(), options, &self.0.restart_counts);
        let started = supervisor.clone();
        self.add_child(Child {
            process: supervisor.get_handle(),
            restart: Restart::Permanent,
            start: Rc::new(RefCell::new(move || started.start_process())),
            supervisor: Some(supervisor.clone()),
        });
        supervisor
    }

    /// Stops the child `process` with [`ExitReason::Shutdown`] and removes it, together with its
    /// descendants. No sibling restarts. Returns `false` if it is not a child of this supervisor.
    ///
    /// If a descendant has many children, those and the processes before them can stop in later turns.
    pub fn stop_child(&self, process: &ProcessHandle) -> bool {
        let key = process.0.get_header().child_key.get();
        let Some(child) = key.and_then(|key| self.remove_child(key)) else { return false };
        if !child.stop_subtree(true) {
            self.0.removed_supervisors.borrow_mut().extend(child.supervisor);
            self.0.address.wake();
        }
        true
    }

    /// Drops the whole subtree without running a callback.
    pub(crate) fn discard(&self) {
        self.get_handle().0.discard();
        self.0.removed_supervisors.take().iter().for_each(Supervisor::discard);
        for child in self.0.children.take().into_values().rev() {
            match &child.supervisor {
                Some(supervisor) => supervisor.discard(),
                None => child.process.0.discard(),
            }
        }
    }

    fn add_child(&self, child: Child) {
        let header = child.process.0.get_header();
        assert!(header.child_key.get().is_none(), "process {} is already supervised", header.name);
        let is_running = self.0.address.is_running();
        if child.restart == Restart::Temporary {
            if !is_running {
                return;
            }
            self.0.temporary_child_count.update(|count| count + 1);
        }
        let key = self.get_system().generate_serial();
        header.child_key.set(Some(key));
        self.0.children.borrow_mut().insert(key, child);
        self.start_stopped_child(key);
    }

    fn remove_child(&self, key: u64) -> Option<Child> {
        let child = self.0.children.borrow_mut().remove(&key)?;
        child.process.0.get_header().child_key.set(None);
        if child.restart == Restart::Temporary {
            self.0.temporary_child_count.update(|count| count - 1);
        }
        Some(child)
    }

    fn get_child(&self, key: u64) -> Option<Child> {
        self.0.children.borrow().get(&key).cloned()
    }

    fn start_stopped_child(&self, key: u64) {
        let Some(child) = self.get_child(key) else { return };
        if self.0.address.is_running() && !child.process.is_running() {
            let supervisor = self.clone();
            let exit_hook = move |reason: &ExitReason| supervisor.handle_child_exit(key, reason);
            child.process.0.get_header().exit_hook.set(Some(Box::new(exit_hook)));
            if child.process.get_id().incarnation > 0 {
                self.0.restart_counts.iter().for_each(|total| total.update(|count| count + 1));
            }
            (child.start.borrow_mut())();
        }
    }

    fn handle_child_exit(&self, key: u64, reason: &ExitReason) {
        let Some(child) = self.get_child(key) else { return };
        let needs_restart = match child.restart {
            Restart::Permanent => true,
            Restart::Transient => reason.is_abnormal(),
            Restart::Temporary => false,
        };
        if needs_restart {
            let incarnation = child.process.get_id().incarnation;
            let failure = Failure { key, incarnation, reason: reason.clone() };
            self.0.failures.borrow_mut().push_back(failure);
            self.0.address.wake();
        } else {
            self.remove_child(key);
        }
    }

    /// Returns the next failure whose child has been neither removed nor restarted since.
    fn pop_failure(&self) -> Option<(Failure, Child)> {
        loop {
            let failure = self.0.failures.borrow_mut().pop_front()?;
            if let Some(child) = self.get_child(failure.key)
                && child.process.get_id().incarnation == failure.incarnation
            {
                return Some((failure, child));
            }
        }
    }
}

struct SupervisorProcess {
    supervisor: Supervisor,
    /// The restarts within the last `period`, oldest first.
    restart_times: VecDeque<Time>,
}

impl SupervisorProcess {
    /// Returns whether every child has stopped and started. Otherwise it continues in the next turn.
    fn continue_passes(&self, context: &mut Context<Self>) -> bool {
        let is_complete = self.supervisor.continue_stop() && self.supervisor.continue_start();
        if !is_complete {
            context.set_timer(context.get_time());
        }
        is_complete
    }

    /// Records a restart at `now` and returns whether the intensity permits it.
    fn record_restart(&mut self, now: Time) -> bool {
        let options = self.supervisor.0.options;
        while self.restart_times.front().is_some_and(|&time| now - time > options.period) {
            self.restart_times.pop_front();
        }
        self.restart_times.push_back(now);
        self.restart_times.len() <= options.max_restarts
    }
}

impl Process for SupervisorProcess {
    type Message = std::convert::Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.supervisor.0.starting_keys.replace(self.supervisor.get_keys_from(0));
        self.continue_passes(context);
        Ok(())
    }

    /// Handles one failure per activation, so a crash loop cannot monopolize a turn.
    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        if !self.continue_passes(context) {
            return Ok(());
        }
        let Some((failure, child)) = self.supervisor.pop_failure() else { return Ok(()) };
        if !self.record_restart(context.get_time()) {
            let child = child.process.get_name().to_owned();
            return Err(ExitReason::RestartIntensity { child, cause: Box::new(failure.reason) });
        }
        let (system, process) = (context.get_system(), child.process.get_name());
        tracing::warn!(process, "restarting process");
        system.record_event(
            "restart",
            format_args!("Process {process} restarted"),
            &failure.reason,
        );
        register_restart_counter(system, matches!(failure.reason, ExitReason::Panic(_)))
            .increment();
        let keys = match self.supervisor.0.options.strategy {
            Strategy::OneForOne => failure.key..failure.key + 1,
            Strategy::OneForAll => self.supervisor.get_keys_from(0),
            Strategy::RestForOne => self.supervisor.get_keys_from(failure.key),
        };
        self.supervisor.0.stopping_keys.replace(keys.clone());
        self.supervisor.0.starting_keys.replace(keys);
        if self.continue_passes(context) {
            context.wake();
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }

    /// The parent stops the children that remain after this slice.
    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.supervisor.0.stopping_keys.replace(self.supervisor.get_keys_from(0));
        let is_root = self.supervisor.0.restart_counts.len() == 1;
        while !self.supervisor.continue_stop() && is_root {}
        self.supervisor.0.failures.borrow_mut().clear();
    }
}
