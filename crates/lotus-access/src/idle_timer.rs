//! Decides that a client is silent only after this node has read what it sent.

use lotus_runtime::{Socket, Time};
use std::cell::Cell;
use std::time::Duration;

const EXTENSION_DURATION: Duration = Duration::from_millis(10);
/// Bounds input that never yields a message. A pause of this node uses only one extension.
const MAX_EXTENSION_COUNT: u16 = 500;

/// The time by which a client must have sent its next message.
pub struct IdleTimer {
    deadline: Cell<Time>,
    extension_count: Cell<u16>,
}

impl IdleTimer {
    /// Creates a timer that expires at `deadline`.
    pub fn new(deadline: Time) -> Self {
        Self { deadline: deadline.into(), extension_count: 0.into() }
    }

    /// Makes the timer expire at `deadline`.
    #[inline]
    pub fn set_deadline(&self, deadline: Time) {
        self.deadline.set(deadline);
        self.extension_count.set(0);
    }

    /// Returns when to poll again, or `None` if the client is silent. `has_unread_message` tells
    /// whether the input of `socket` has a complete message.
    #[inline]
    pub fn poll_deadline(
        &self,
        now: Time,
        socket: &Socket,
        has_unread_message: impl FnOnce() -> bool,
    ) -> Option<Time> {
        if now >= self.deadline.get() {
            if self.extension_count.get() == MAX_EXTENSION_COUNT
                || !(socket.may_have_undelivered_input(self.deadline.get()) || has_unread_message())
            {
                return None;
            }
            self.extension_count.update(|count| count + 1);
            self.deadline.set(now + EXTENSION_DURATION);
        }
        Some(self.deadline.get())
    }
}
