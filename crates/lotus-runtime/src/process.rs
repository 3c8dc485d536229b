//! The callbacks of a process and the context that they receive.

use std::any::{Any, type_name};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Address, Class, Lane, System, Time, Waker};

/// The result of a callback. `Err` exits the process with that reason.
pub type Outcome = Result<(), ExitReason>;

/// A lightweight process, the counterpart of OTP's `gen_server`.
///
/// Callbacks run to completion on the scheduler thread and must not block. A panic in any of them
/// is caught and exits this process alone, with [`ExitReason::Panic`].
#[allow(unused_variables)]
pub trait Process: Sized + 'static {
    /// The type of the messages in the mailbox: [`Infallible`](std::convert::Infallible) if the
    /// process receives none.
    type Message: 'static;

    /// Runs synchronously at each start and restart, before any other callback.
    ///
    /// Nothing carries over from an earlier incarnation: the mailbox is empty, both lanes are
    /// open, and no timer or wakeup is pending.
    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        Ok(())
    }

    /// Handles one message whose deadline, if any, has not been reached.
    ///
    /// The default suits a process that receives no messages: it exits with an error.
    fn handle_message(&mut self, message: Self::Message, context: &mut Context<Self>) -> Outcome {
        Err(ExitReason::Error(format!("{} does not implement handle_message", type_name::<Self>())))
    }

    /// Handles a message whose deadline was reached in the mailbox. The default drops it.
    fn handle_expired(&mut self, message: Self::Message, context: &mut Context<Self>) -> Outcome {
        Ok(())
    }

    /// Runs after one or more calls to a [`Waker`] of this process.
    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        Ok(())
    }

    /// Runs in [`Class::Background`], after one or more calls to [`Context::defer_work`].
    fn handle_deferred_work(&mut self, context: &mut Context<Self>) -> Outcome {
        Ok(())
    }

    /// Runs when the timer has fired. The timer is unset by then.
    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        Ok(())
    }

    /// Runs once when the process exits, also after a panic, so `self` may be inconsistent.
    /// It does not run when the whole [`Runtime`](crate::Runtime) is dropped.
    fn terminate(&mut self, reason: &ExitReason, context: &mut Context<Self>) {}
}

/// Identifies one incarnation of a process within its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    /// The serial number of the address, never reused by a runtime.
    pub serial: u64,
    /// How many times a process has been started at that address.
    pub incarnation: u32,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "<{}.{}>", self.serial, self.incarnation)
    }
}

/// Why a process exited.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ExitReason {
    /// The process finished its work.
    #[error("normal exit")]
    Normal,
    /// The process was stopped deliberately, usually by its supervisor.
    #[error("shutdown")]
    Shutdown,
    /// The process reported a failure.
    #[error("{0}")]
    Error(String),
    /// A callback panicked with this message.
    #[error("panic: {0}")]
    Panic(String),
    /// A supervisor exceeded its restart intensity.
    #[error("restart intensity exceeded by {child}: {cause}")]
    RestartIntensity {
        /// The name of the child that exited last.
        child: String,
        /// Why that child exited.
        cause: Box<ExitReason>,
    },
}

impl ExitReason {
    /// Returns [`ExitReason::Error`] with the text of `error`.
    pub fn from_error(error: impl fmt::Display) -> ExitReason {
        ExitReason::Error(error.to_string())
    }

    /// Returns whether the exit is a failure: anything but `Normal` and `Shutdown`.
    pub fn is_abnormal(&self) -> bool {
        !matches!(self, ExitReason::Normal | ExitReason::Shutdown)
    }
}

/// Returns the message of a caught panic.
pub(crate) fn get_panic_message(payload: &(dyn Any + Send)) -> String {
    let literal = payload.downcast_ref::<&str>().copied();
    let formatted = payload.downcast_ref::<String>().map(String::as_str);
    literal.or(formatted).unwrap_or("payload is not a string").to_owned()
}

/// The mailbox capacities and scheduling classes of an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessOptions {
    /// The most messages that [`Lane::Urgent`] holds. Memory is allocated on demand.
    pub urgent_capacity: usize,
    /// The most messages that [`Lane::Normal`] holds. Memory is allocated on demand.
    pub normal_capacity: usize,
    /// The class in which messages of [`Lane::Urgent`] are handled.
    pub urgent_class: Class,
    /// The class in which messages of [`Lane::Normal`] are handled.
    pub normal_class: Class,
    /// The class of [`Process::handle_wakeup`].
    pub wakeup_class: Class,
    /// The class of [`Process::handle_timer`].
    pub timer_class: Class,
}

impl ProcessOptions {
    /// Returns the default capacities with every callback in `class`.
    pub const fn with_class(class: Class) -> ProcessOptions {
        ProcessOptions {
            urgent_capacity: 1024,
            normal_capacity: 1024,
            urgent_class: class,
            normal_class: class,
            wakeup_class: class,
            timer_class: class,
        }
    }
}

impl Default for ProcessOptions {
    /// 1,024 messages per lane; the urgent lane in `Class::Urgent`, the rest in `Class::Normal`.
    fn default() -> ProcessOptions {
        ProcessOptions { urgent_class: Class::Urgent, ..ProcessOptions::with_class(Class::Normal) }
    }
}

/// A process's access to its own address and timer.
pub struct Context<P: Process> {
    pub(crate) address: Address<P>,
}

impl<P: Process> Context<P> {
    /// Returns the system that runs this process.
    pub fn get_system(&self) -> &System {
        &self.address.cell.header.system
    }

    /// Returns [`System::get_time`].
    pub fn get_time(&self) -> Time {
        self.get_system().get_time()
    }

    /// Returns the address of this process.
    pub fn get_address(&self) -> &Address<P> {
        &self.address
    }

    /// Returns a waker for this process.
    pub fn get_waker(&self) -> Waker {
        self.address.get_waker()
    }

    /// Schedules [`Process::handle_wakeup`], to continue long work after other processes have run.
    pub fn wake(&self) {
        self.address.wake();
    }

    /// Schedules [`Process::handle_deferred_work`], behind the turn's work of all other classes.
    pub fn defer_work(&self) {
        let header = &self.address.cell.header;
        header.is_deferred.set(true);
        header.schedule(Class::Background);
    }

    /// Sets the timer to `deadline` unless it is already set to an earlier time.
    /// A `deadline` in the past fires at the start of the next turn.
    pub fn set_timer(&mut self, deadline: Time) {
        self.address.cell.header.set_timer(deadline);
    }

    /// Unsets the timer, also if it has fired and `handle_timer` has not run yet.
    pub fn cancel_timer(&mut self) {
        self.address.cell.header.cancel_timer();
    }

    /// Calls [`Address::set_lane_open`] on this process.
    pub fn set_lane_open(&mut self, lane: Lane, is_open: bool) {
        self.address.set_lane_open(lane, is_open);
    }
}
