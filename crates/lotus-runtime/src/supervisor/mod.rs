//! Supervisors, with OTP's strategies, restart types and restart intensity.
//!
//! A supervisor is itself a process in [`Class::Control`], so a restart happens in the turn of the
//! exit, but never inside another callback. Its child specifications live in the [`Supervisor`]
//! handle and survive the supervisor's own restart. `children` is never borrowed while process
//! code runs, so callbacks and factories may add and remove children.

mod inspection;
mod policy;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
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
    pub fn stop_child(&self, process: &ProcessHandle) -> bool {
        let key = process.0.get_header().child_key.get();
        let Some(child) = key.and_then(|key| self.remove_child(key)) else { return false };
        if let Some(supervisor) = &child.supervisor {
            for grandchild in supervisor.list_children().iter().rev() {
                supervisor.stop_child(&grandchild.process);
            }
        }
        stop_process(&child.process);
        true
    }

    /// Drops the whole subtree without running a callback.
    pub(crate) fn discard(&self) {
        self.get_handle().0.discard();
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

    fn list_children(&self) -> Vec<Child> {
        self.0.children.borrow().values().cloned().collect()
    }

    fn list_keys(&self, range: impl RangeBounds<u64>) -> Vec<u64> {
        self.0.children.borrow().range(range).map(|(&key, _)| key).collect()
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

    fn start_children(&self, keys: &[u64]) {
        keys.iter().for_each(|&key| self.start_stopped_child(key));
    }

    fn stop_children(&self, keys: &[u64]) {
        for &key in keys.iter().rev() {
            let Some(child) = self.get_child(key) else { continue };
            if child.restart == Restart::Temporary {
                self.remove_child(key);
            }
            stop_process(&child.process);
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

/// Stops a child without reporting the exit to its supervisor.
fn stop_process(process: &ProcessHandle) {
    process.0.get_header().exit_hook.take();
    process.exit(ExitReason::Shutdown);
}

struct SupervisorProcess {
    supervisor: Supervisor,
    /// The restarts within the last `period`, oldest first.
    restart_times: VecDeque<Time>,
}

impl SupervisorProcess {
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

    fn handle_start(&mut self, _: &mut Context<Self>) -> Outcome {
        self.supervisor.start_children(&self.supervisor.list_keys(..));
        Ok(())
    }

    /// Handles one failure per activation, so a crash loop cannot monopolize a turn.
    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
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
            Strategy::OneForOne => vec![failure.key],
            Strategy::OneForAll => self.supervisor.list_keys(..),
            Strategy::RestForOne => self.supervisor.list_keys(failure.key..),
        };
        self.supervisor.stop_children(&keys);
        self.supervisor.start_children(&keys);
        context.wake();
        Ok(())
    }

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.supervisor.stop_children(&self.supervisor.list_keys(..));
        self.supervisor.0.failures.borrow_mut().clear();
    }
}
