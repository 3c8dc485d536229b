//! The typed handle through which others send to and call a process.

use std::cell::Ref;
use std::fmt;
use std::rc::Rc;

use lotus_types::prefetch;

use crate::cell::ProcessCell;
use crate::{Context, ExitReason, Lane, Process, ProcessHandle, ProcessId, SendError, Time, Waker};

/// Why [`Address::call`] returned no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// No process is running at the address. The function did not run.
    #[error("the process is not running")]
    NotRunning,
    /// A callback of the process is already on the stack. The function did not run.
    #[error("the process is already running a callback")]
    Busy,
    /// The function panicked, and the called process has exited.
    #[error("the process panicked during the call")]
    Panicked,
}

/// The registered name of a process. It exists before the process starts and survives restarts.
pub struct Address<P: Process> {
    pub(crate) cell: Rc<ProcessCell<P>>,
}

impl<P: Process> Address<P> {
    /// Appends `message` to `lane`. Messages still queued when the process exits are dropped.
    #[inline]
    pub fn send(&self, lane: Lane, message: P::Message) -> Result<(), SendError<P::Message>> {
        self.send_with_deadline(lane, message, Time::MAX)
    }

    /// Like [`send`](Self::send), but from `deadline` on the message goes to
    /// [`Process::handle_expired`] instead, when it is at the head of its lane.
    #[inline]
    pub fn send_with_deadline(
        &self,
        lane: Lane,
        message: P::Message,
        deadline: Time,
    ) -> Result<(), SendError<P::Message>> {
        self.cell.send(lane, message, deadline)
    }

    /// Runs `function` on the process at once, ahead of its mailbox.
    /// A panic in `function` exits the called process, not the caller.
    #[inline(always)]
    pub fn call<R>(
        &self,
        function: impl FnOnce(&mut P, &mut Context<P>) -> R,
    ) -> Result<R, CallError> {
        self.cell.call(function)
    }

    /// Opens or closes `lane` (selective receive). A closed lane accepts and keeps messages, and
    /// its head still expires. Has no effect on a stopped process; a restart opens both lanes.
    pub fn set_lane_open(&self, lane: Lane, is_open: bool) {
        if self.is_running() && self.cell.lanes[lane as usize].is_open.replace(is_open) != is_open {
            self.cell.schedule_lanes();
        }
    }

    /// Returns the number of messages in `lane`.
    pub fn get_depth(&self, lane: Lane) -> usize {
        self.cell.lanes[lane as usize].get_depth()
    }

    /// Drops every queued message and opens both lanes, as a restart does.
    pub fn reset_mailbox(&self) {
        self.cell.lanes.iter().for_each(|lane| lane.reset());
        self.cell.schedule_lanes();
    }

    /// Starts loading what [`call`](Self::call) touches into the CPU cache.
    #[inline]
    pub fn prefetch_state(&self) {
        prefetch(&self.cell.header.is_running);
        prefetch(&self.cell.state);
    }

    /// Borrows the process for reading, unless it is stopped or in a callback. The borrow must end
    /// before any process is called, started or exited.
    #[inline]
    pub fn borrow_state(&self) -> Option<Ref<'_, P>> {
        Ref::filter_map(self.cell.state.try_borrow().ok()?, Option::as_ref).ok()
    }

    /// Returns a waker for this address.
    pub fn get_waker(&self) -> Waker {
        Waker(Some(self.cell.clone()))
    }

    /// Schedules [`Process::handle_wakeup`].
    pub fn wake(&self) {
        self.cell.header.wake();
    }

    /// Exits the process with `reason`, which it cannot trap; its supervisor applies the restart
    /// policy. If one of its callbacks is on the stack, the exit completes when that returns.
    pub fn exit(&self, reason: ExitReason) {
        self.get_handle().exit(reason);
    }

    /// Returns whether a process is running at this address.
    pub fn is_running(&self) -> bool {
        self.cell.header.is_running.get()
    }

    /// Returns the name given to [`System::create_address`](crate::System::create_address).
    pub fn get_name(&self) -> &str {
        &self.cell.header.name
    }

    /// Returns the id of the current or, if none is running, the last incarnation.
    pub fn get_id(&self) -> ProcessId {
        self.cell.header.get_id()
    }

    /// Returns this address without its type.
    pub fn get_handle(&self) -> ProcessHandle {
        ProcessHandle(self.cell.clone())
    }
}

impl<P: Process> Clone for Address<P> {
    fn clone(&self) -> Self {
        Address { cell: self.cell.clone() }
    }
}

impl<P: Process> PartialEq for Address<P> {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.cell, &other.cell)
    }
}

impl<P: Process> Eq for Address<P> {}

impl<P: Process> fmt::Debug for Address<P> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.get_name(), self.get_id())
    }
}
