//! The storage behind an address and the execution of its callbacks.
//!
//! `state` is borrowed exactly while a callback is on the stack. That borrow is what detects
//! re-entrant calls and defers an exit until the callback has returned.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::{Rc, Weak};

use crate::mailbox::{Envelope, LaneQueue};
use crate::process::get_panic_message;
use crate::task::{Header, Task};
use crate::waker::Wake;
use crate::{
    Address, CallError, Class, Context, ExitReason, Lane, Outcome, Process, ProcessOptions,
    SendError, System, Time,
};

/// The most messages that a process handles before the others of its class get to run.
const MESSAGE_BUDGET: usize = 16;

/// `state` comes first, beside the reference count, because a call touches both.
#[repr(C)]
pub(crate) struct ProcessCell<P: Process> {
    pub state: RefCell<Option<P>>,
    pub header: Header,
    /// Indexed by `Lane`.
    pub lanes: [LaneQueue<P::Message>; 2],
}

impl<P: Process> ProcessCell<P> {
    pub fn new(system: &System, name: &str, options: ProcessOptions) -> Rc<Self> {
        Rc::new_cyclic(|this: &Weak<Self>| ProcessCell {
            header: Header::new(system, this.clone(), name, options),
            lanes: [
                LaneQueue::new(options.urgent_capacity, options.urgent_class),
                LaneQueue::new(options.normal_capacity, options.normal_class),
            ],
            state: RefCell::new(None),
        })
    }

    fn create_context(self: &Rc<Self>) -> Context<P> {
        Context { address: Address { cell: self.clone() } }
    }

    /// Starts a new incarnation. A failure of `factory` or `handle_start` is an ordinary exit.
    pub fn start(self: &Rc<Self>, factory: impl FnOnce() -> P) {
        let header = &self.header;
        let is_vacant = self.state.try_borrow_mut().is_ok_and(|state| state.is_none());
        assert!(is_vacant, "process {} is started before its last incarnation exited", header.name);
        header.incarnation.set(header.incarnation.get().wrapping_add(1));
        header.is_running.set(true);
        let _ = self.run_guarded(|state, context| {
            let outcome = state.insert(factory()).handle_start(context);
            self.apply_outcome(outcome);
        });
    }

    #[inline(always)]
    pub fn call<R>(
        self: &Rc<Self>,
        function: impl FnOnce(&mut P, &mut Context<P>) -> R,
    ) -> Result<R, CallError> {
        if !self.header.is_running.get() {
            return Err(CallError::NotRunning);
        }
        self.run_guarded(|state, context| {
            function(state.as_mut().expect("a running process has state"), context)
        })
    }

    /// Runs `function` with the state borrowed, then completes any exit that it caused.
    #[inline(always)]
    fn run_guarded<R>(
        self: &Rc<Self>,
        function: impl FnOnce(&mut Option<P>, &mut Context<P>) -> R,
    ) -> Result<R, CallError> {
        let mut state = self.state.try_borrow_mut().map_err(|_| CallError::Busy)?;
        let mut context = self.create_context();
        // Unwind safety: after a panic only `terminate` sees the state, which is then dropped.
        let result = catch_unwind(AssertUnwindSafe(|| function(&mut state, &mut context)));
        drop(state);
        let result = result.map_err(|payload| {
            self.request_exit(ExitReason::Panic(get_panic_message(&*payload)));
            CallError::Panicked
        });
        if !self.header.is_running.get() {
            self.complete_exit();
        }
        result
    }

    #[inline]
    fn apply_outcome(&self, outcome: Outcome) {
        if let Err(reason) = outcome {
            self.request_exit(reason);
        }
    }

    /// Stops deliveries to the process. The first reason wins.
    #[cold]
    fn request_exit(&self, reason: ExitReason) {
        if self.header.is_running.replace(false) {
            self.header.pending_exit.set(Some(Box::new(reason)));
        }
    }

    #[cold]
    fn complete_exit(self: &Rc<Self>) {
        let header = &self.header;
        let Some(reason) = header.pending_exit.take() else { return };
        if reason.is_abnormal() {
            tracing::error!(process = &*header.name, id = %header.get_id(), %reason, "process exited");
        }
        let mut process = self.state.take();
        self.run_cleanup(|| {
            if let Some(process) = &mut process {
                process.terminate(&reason, &mut self.create_context());
            }
        });
        self.run_cleanup(|| drop(process));
        for lane in &self.lanes {
            self.run_cleanup(|| lane.reset());
        }
        header.reset();
        if let Some(exit_hook) = header.exit_hook.take() {
            exit_hook(&reason);
        }
    }

    /// A panic during clean-up must neither reach the caller nor keep the supervisor uninformed.
    fn run_cleanup(&self, cleanup: impl FnOnce()) {
        if let Err(payload) = catch_unwind(AssertUnwindSafe(cleanup)) {
            let panic = get_panic_message(&*payload);
            tracing::error!(process = &*self.header.name, panic, "process panicked while exiting");
        }
    }

    #[inline]
    pub fn send(
        &self,
        lane: Lane,
        message: P::Message,
        deadline: Time,
    ) -> Result<(), SendError<P::Message>> {
        let queue = &self.lanes[lane as usize];
        if !self.header.is_running.get() {
            return Err(SendError::NotRunning(message));
        }
        let depth = queue.get_depth();
        if depth >= queue.capacity {
            return Err(SendError::Full(message));
        }
        queue.push(Envelope { message, deadline });
        if queue.is_open.get() {
            self.header.schedule(queue.class);
        } else if depth == 0 {
            self.schedule_lanes();
        }
        Ok(())
    }

    /// Schedules each lane that has a deliverable head and sets the alarm for the closed ones.
    #[inline]
    pub fn schedule_lanes(&self) {
        let now = self.header.system.get_time();
        let mut expiry = Time::MAX;
        for lane in &self.lanes {
            if lane.is_ready(now) {
                self.header.schedule(lane.class);
            } else {
                expiry = expiry.min(lane.get_closed_expiry());
            }
        }
        self.header.set_lane_expiry(expiry);
    }

    fn run_callbacks(&self, class: Class, process: &mut P, context: &mut Context<P>) -> Outcome {
        let header = &self.header;
        let system = &header.system;
        let can_run = || header.is_running.get() && !system.is_stopped();
        if class == header.timer_class && can_run() && header.is_timer_due.take() {
            process.handle_timer(context)?;
        }
        if class == header.wakeup_class && can_run() && header.is_woken.take() {
            process.handle_wakeup(context)?;
        }
        if class == Class::Background && can_run() && header.is_deferred.take() {
            process.handle_deferred_work(context)?;
        }
        // The length of a background slice is checked between activations.
        let budget = if class == Class::Background { 1 } else { MESSAGE_BUDGET };
        for _ in 0..budget {
            if !can_run() {
                break;
            }
            let now = system.get_time();
            // The urgent lane comes first even if its class has used its budget for this turn.
            let mut lanes = self.lanes.iter().filter(|lane| lane.class <= class);
            let Some(envelope) = lanes.find_map(|lane| lane.pop_ready(now)) else { break };
            if envelope.deadline <= now {
                process.handle_expired(envelope.message, context)?;
            } else {
                process.handle_message(envelope.message, context)?;
            }
            if system.inner.run_queues.has_work_above(class) || system.should_yield() {
                break;
            }
        }
        Ok(())
    }
}

impl<P: Process> Task for ProcessCell<P> {
    fn get_header(&self) -> &Header {
        &self.header
    }

    fn activate(self: Rc<Self>, class: Class) {
        self.header.mark_dequeued(class);
        // The process may have exited since it was queued.
        let _ = self.call(|process, context| {
            self.apply_outcome(self.run_callbacks(class, process, context));
        });
        self.schedule_lanes();
    }

    fn handle_alarm(&self) {
        self.header.fire_timer_if_due(self.header.system.get_time());
        self.schedule_lanes();
    }

    fn exit(self: Rc<Self>, reason: ExitReason) {
        self.request_exit(reason);
        if self.state.try_borrow_mut().is_ok() {
            self.complete_exit();
        }
    }

    fn discard(&self) {
        self.header.is_running.set(false);
        self.header.reset();
        drop((self.header.exit_hook.take(), self.state.take()));
        self.lanes.iter().for_each(LaneQueue::reset);
    }

    fn count_messages(&self) -> usize {
        self.lanes.iter().map(LaneQueue::get_depth).sum()
    }
}

impl<P: Process> Wake for ProcessCell<P> {
    fn wake(&self) {
        self.header.wake();
    }
}
