//! Coalesced notifications from sockets, jobs and subscriptions.

use std::fmt;
use std::rc::Rc;

pub(crate) trait Wake {
    fn wake(&self);
}

/// Schedules [`Process::handle_wakeup`](crate::Process::handle_wakeup) for one address.
///
/// A waker stays valid across restarts. It never runs process code itself, so it can be fired
/// while any state is borrowed.
#[derive(Clone)]
pub struct Waker(pub(crate) Option<Rc<dyn Wake>>);

impl Waker {
    /// Returns a waker that does nothing, for code that polls.
    pub const fn noop() -> Waker {
        Waker(None)
    }

    /// Requests one wakeup. Requests coalesce until it runs; a stopped process ignores them.
    #[inline]
    pub fn wake(&self) {
        if let Some(target) = &self.0 {
            target.wake();
        }
    }
}

impl fmt::Debug for Waker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Waker")
    }
}
