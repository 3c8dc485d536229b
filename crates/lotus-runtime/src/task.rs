//! The part of a process that does not depend on its type: identity, run state and timer.
//!
//! Invariants: a task is in the run queue of a class exactly when that bit of `queued_classes` is
//! set, and it has one entry in the timer queue exactly when `alarm` is not `Time::MAX`.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use crate::{Class, ExitReason, ProcessId, ProcessOptions, System, Time};

pub(crate) trait Task {
    fn get_header(&self) -> &Header;

    /// Runs the pending callbacks of `class`, up to the message budget.
    fn activate(self: Rc<Self>, class: Class);

    /// Schedules whatever has become due and sets the next alarm.
    fn handle_alarm(&self);

    /// Exits the process now or, if one of its callbacks is on the stack, when that returns.
    fn exit(self: Rc<Self>, reason: ExitReason);

    /// Drops the process without running a callback or notifying anyone.
    fn discard(&self);

    fn count_messages(&self) -> usize;
}

pub(crate) type ExitHook = Box<dyn FnOnce(&ExitReason)>;

pub(crate) struct Header {
    pub system: System,
    this: Weak<dyn Task>,
    pub name: Rc<str>,
    pub serial: u64,
    pub incarnation: Cell<u32>,
    pub is_running: Cell<bool>,
    queued_classes: Cell<u8>,
    pub wakeup_class: Class,
    pub timer_class: Class,
    pub is_woken: Cell<bool>,
    pub is_deferred: Cell<bool>,
    pub is_timer_due: Cell<bool>,
    timer: Cell<Time>,
    /// When the head of a closed lane expires.
    lane_expiry: Cell<Time>,
    /// The key in the timer queue: the earlier of `timer` and `lane_expiry`.
    alarm: Cell<Time>,
    /// The reason of an exit that waits for a callback to return.
    pub pending_exit: Cell<Option<Box<ExitReason>>>,
    /// Informs the supervisor of an exit that the supervisor did not cause.
    pub exit_hook: Cell<Option<ExitHook>>,
    /// The key of this address among its supervisor's children.
    pub child_key: Cell<Option<u64>>,
}

impl Header {
    pub fn new(system: &System, this: Weak<dyn Task>, name: &str, options: ProcessOptions) -> Self {
        let name = Rc::<str>::from(name);
        let serial = system.generate_serial();
        system.inner.registry.borrow_mut().insert((name.clone(), serial), this.clone());
        Header {
            system: system.clone(),
            this,
            name,
            serial,
            incarnation: Cell::new(0),
            is_running: Cell::new(false),
            queued_classes: Cell::new(0),
            wakeup_class: options.wakeup_class,
            timer_class: options.timer_class,
            is_woken: Cell::new(false),
            is_deferred: Cell::new(false),
            is_timer_due: Cell::new(false),
            timer: Cell::new(Time::MAX),
            lane_expiry: Cell::new(Time::MAX),
            alarm: Cell::new(Time::MAX),
            pending_exit: Cell::new(None),
            exit_hook: Cell::new(None),
            child_key: Cell::new(None),
        }
    }

    pub fn get_id(&self) -> ProcessId {
        ProcessId { serial: self.serial, incarnation: self.incarnation.get() }
    }

    #[inline]
    pub fn get_task(&self) -> Rc<dyn Task> {
        self.this.upgrade().expect("a borrowed header belongs to a live task")
    }

    #[inline]
    pub fn schedule(&self, class: Class) {
        let queued_classes = self.queued_classes.get();
        if queued_classes & class.get_bit() == 0 {
            self.queued_classes.set(queued_classes | class.get_bit());
            self.system.inner.run_queues.push(class, self.get_task());
        }
    }

    #[inline]
    pub fn mark_dequeued(&self, class: Class) {
        self.queued_classes.set(self.queued_classes.get() & !class.get_bit());
    }

    #[inline]
    pub fn wake(&self) {
        if self.is_running.get() {
            self.is_woken.set(true);
            self.schedule(self.wakeup_class);
        }
    }

    #[inline]
    pub fn set_timer(&self, deadline: Time) {
        if deadline < self.timer.get() && self.is_running.get() {
            self.timer.set(deadline);
            self.update_alarm();
        }
    }

    pub fn cancel_timer(&self) {
        self.is_timer_due.set(false);
        self.timer.set(Time::MAX);
        self.update_alarm();
    }

    pub fn fire_timer_if_due(&self, now: Time) {
        if self.timer.get() <= now {
            self.timer.set(Time::MAX);
            self.is_timer_due.set(true);
            self.schedule(self.timer_class);
        }
    }

    #[inline]
    pub fn set_lane_expiry(&self, expiry: Time) {
        self.lane_expiry.set(expiry);
        self.update_alarm();
    }

    #[inline]
    fn update_alarm(&self) {
        let alarm = self.timer.get().min(self.lane_expiry.get());
        if alarm != self.alarm.get() {
            self.move_alarm(alarm);
        }
    }

    fn move_alarm(&self, alarm: Time) {
        let mut alarms = self.system.inner.alarms.borrow_mut();
        alarms.remove(&(self.alarm.replace(alarm), self.serial));
        if alarm != Time::MAX {
            alarms.insert((alarm, self.serial), self.get_task());
        }
    }

    /// Clears the wakeup and the timer of an incarnation that has ended.
    pub fn reset(&self) {
        self.is_woken.set(false);
        self.is_deferred.set(false);
        self.lane_expiry.set(Time::MAX);
        self.cancel_timer();
    }
}

impl Drop for Header {
    fn drop(&mut self) {
        self.system.inner.registry.borrow_mut().remove(&(self.name.clone(), self.serial));
    }
}

/// An [`Address`](crate::Address) without its type, for lookups by name and exits.
#[derive(Clone)]
pub struct ProcessHandle(pub(crate) Rc<dyn Task>);

impl ProcessHandle {
    /// Ends the process as a panic would. Returns whether it was running.
    pub(crate) fn inject_crash(&self) -> bool {
        self.is_running().then(|| self.exit(ExitReason::Panic("fault injection".into()))).is_some()
    }

    /// Returns the name of the address.
    pub fn get_name(&self) -> &str {
        &self.0.get_header().name
    }

    /// Returns the id of the current or, if none is running, the last incarnation.
    pub fn get_id(&self) -> ProcessId {
        self.0.get_header().get_id()
    }

    /// Returns whether a process is running at the address.
    pub fn is_running(&self) -> bool {
        self.0.get_header().is_running.get()
    }

    /// Same as [`Address::exit`](crate::Address::exit).
    pub fn exit(&self, reason: ExitReason) {
        self.0.clone().exit(reason);
    }
}
