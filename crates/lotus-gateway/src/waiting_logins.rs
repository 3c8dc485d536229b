//! The logins that wait for their first attach, and so have no lease yet.
//!
//! While commits are slow, a leader defers the cancel on disconnect of only these sessions.

use crate::Gateway;
use lotus_frames::{Milliseconds, ROUND_INTERVAL_MS};
use lotus_types::SessionId;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

const REPETITION_INTERVAL_MS: Milliseconds = ROUND_INTERVAL_MS as Milliseconds / 2;

/// A session and a login epoch. The login waits until this is dropped.
pub(crate) type WaitingLogin = Rc<(SessionId, u64)>;

type LoginReference = Weak<(SessionId, u64)>;

#[derive(Default)]
pub(crate) struct WaitingLogins {
    unannounced: RefCell<VecDeque<LoginReference>>,
    /// Each has the time of its next announcement, and they are in that order.
    announced: RefCell<VecDeque<(Milliseconds, LoginReference)>>,
}

impl WaitingLogins {
    /// Examines at most `max_count` due logins. Returns those that still wait, and whether more may be due.
    pub fn take_due_logins(
        &self,
        now: Milliseconds,
        max_count: usize,
    ) -> (Vec<(SessionId, u64)>, bool) {
        let (mut unannounced, mut announced) =
            (self.unannounced.borrow_mut(), self.announced.borrow_mut());
        let mut logins = Vec::new();
        for _ in 0..max_count {
            let take_repetition = || Some(announced.pop_front_if(|it| it.0 <= now)?.1);
            let Some(reference) = unannounced.pop_front().or_else(take_repetition) else {
                return (logins, false);
            };
            if let Some(login) = reference.upgrade() {
                logins.push(*login);
                announced.push_back((now + REPETITION_INTERVAL_MS, reference));
            }
        }
        (logins, true)
    }
}

impl Gateway {
    pub(crate) fn add_waiting_login(&self, session: SessionId, epoch: u64) -> WaitingLogin {
        let login = Rc::new((session, epoch));
        self.announcements.waiting_logins.unannounced.borrow_mut().push_back(Rc::downgrade(&login));
        login
    }
}
