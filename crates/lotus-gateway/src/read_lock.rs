//! Shares the gateway's time between firms instead of connections.
//!
//! A session with a backlog of input reads only while it holds its firm's lock, and keeps the lock
//! until its next activation. So a firm has one such session in the run queue, however many flood,
//! and theirs take turns. A session without a backlog, such as one with a kill switch, never waits.

use lotus_runtime::Waker;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

/// Unread input beyond this many bytes is a backlog.
const MAX_UNLOCKED_LENGTH: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Waiting,
    Granted,
    /// It holds the lock, and has read with it.
    Used,
}

#[derive(Default)]
pub(super) struct FirmLock {
    is_held: Cell<bool>,
    waiters: RefCell<VecDeque<(Weak<Cell<State>>, Waker)>>,
}

/// One session's access to its firm's lock. Dropping it releases the lock.
pub(super) struct ReadLock {
    firm_lock: Rc<FirmLock>,
    state: Rc<Cell<State>>,
}

impl ReadLock {
    pub fn new(firm_lock: Rc<FirmLock>) -> Self {
        Self { firm_lock, state: Rc::default() }
    }

    /// Returns whether the session may read now. Otherwise its waker is called when it may.
    #[inline]
    pub fn try_start_read(&self, input_length: usize, get_waker: impl FnOnce() -> Waker) -> bool {
        if self.state.get() == State::Used {
            self.release();
        }
        self.state.set(match self.state.get() {
            State::Idle if input_length <= MAX_UNLOCKED_LENGTH => return true,
            State::Idle if self.firm_lock.is_held.replace(true) => {
                self.firm_lock
                    .waiters
                    .borrow_mut()
                    .push_back((Rc::downgrade(&self.state), get_waker()));
                State::Waiting
            }
            State::Waiting => State::Waiting,
            State::Idle | State::Granted | State::Used => State::Used,
        });
        self.state.get() == State::Used
    }

    /// Returns whether the session must run again, to release the lock. One that could read nothing
    /// releases it at once, or it would run without end.
    #[inline]
    pub fn finish_read(&self, has_read: bool) -> bool {
        if self.state.get() == State::Used && !has_read {
            self.release();
        }
        self.state.get() == State::Used
    }

    fn release(&self) {
        self.state.set(State::Idle);
        while let Some((state, waker)) = self.firm_lock.waiters.borrow_mut().pop_front() {
            if let Some(state) = state.upgrade() {
                state.set(State::Granted);
                return waker.wake();
            }
        }
        self.firm_lock.is_held.set(false);
    }
}

impl Drop for ReadLock {
    fn drop(&mut self) {
        if matches!(self.state.get(), State::Granted | State::Used) {
            self.release();
        }
    }
}
