//! The lanes of a mailbox.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fmt;

use crate::{Class, Time};

/// One of the two FIFO queues of a mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Overtakes the normal lane and has its own capacity.
    Urgent,
    /// Everything else.
    Normal,
}

/// Why a message was not enqueued. Both variants return the message.
#[derive(Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError<M> {
    /// The lane is at its capacity.
    #[error("the mailbox lane is full")]
    Full(M),
    /// No process is running at the address.
    #[error("the process is not running")]
    NotRunning(M),
}

impl<M> SendError<M> {
    /// Returns the message that was not enqueued.
    pub fn into_message(self) -> M {
        match self {
            SendError::Full(message) | SendError::NotRunning(message) => message,
        }
    }
}

impl<M> fmt::Debug for SendError<M> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            SendError::Full(_) => "Full",
            SendError::NotRunning(_) => "NotRunning",
        })
    }
}

pub(crate) struct Envelope<M> {
    pub message: M,
    /// `Time::MAX` if the message has no deadline.
    pub deadline: Time,
}

pub(crate) struct LaneQueue<M> {
    envelopes: RefCell<VecDeque<Envelope<M>>>,
    pub capacity: usize,
    pub class: Class,
    pub is_open: Cell<bool>,
}

impl<M> LaneQueue<M> {
    pub fn new(capacity: usize, class: Class) -> Self {
        LaneQueue { envelopes: RefCell::default(), capacity, class, is_open: Cell::new(true) }
    }

    pub fn get_depth(&self) -> usize {
        self.envelopes.borrow().len()
    }

    pub fn push(&self, envelope: Envelope<M>) {
        self.envelopes.borrow_mut().push_back(envelope);
    }

    /// Returns whether the head can be delivered at `now`: the lane is open or the head expired.
    pub fn is_ready(&self, now: Time) -> bool {
        let envelopes = self.envelopes.borrow();
        envelopes.front().is_some_and(|head| self.is_open.get() || head.deadline <= now)
    }

    pub fn pop_ready(&self, now: Time) -> Option<Envelope<M>> {
        if self.is_ready(now) { self.envelopes.borrow_mut().pop_front() } else { None }
    }

    /// Returns when the head of a closed lane expires, or `Time::MAX`.
    pub fn get_closed_expiry(&self) -> Time {
        match self.envelopes.borrow().front() {
            Some(head) if !self.is_open.get() => head.deadline,
            _ => Time::MAX,
        }
    }

    /// Drops all messages and opens the lane.
    pub fn reset(&self) {
        self.is_open.set(true);
        // A message's destructor may use this lane, so it runs after the borrow has ended.
        drop(self.envelopes.take());
    }
}
