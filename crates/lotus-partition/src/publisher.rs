//! Holds a channel's recent feed messages and wakes its subscribers. Subscribers pull at their own
//! pace, so the publisher never waits for one.

use crate::history::Ring;
use lotus_runtime::{Context, ExitReason, Process, Waker};
use lotus_types::FeedMessage;
use std::convert::Infallible;

/// The process that holds the recent feed messages and wakes their subscribers.
#[derive(Default)]
pub struct Publisher {
    /// `None` while the partition is being rebuilt.
    ring: Option<Ring<FeedMessage>>,
    /// The subscribers that have read everything. Each has at most one entry.
    waiting_subscribers: Vec<(u64, Waker)>,
}

impl Publisher {
    pub(super) fn set_ring(&mut self, ring: Option<Ring<FeedMessage>>) {
        self.ring = ring;
        self.wake_subscribers();
    }

    pub(super) fn publish(&mut self, messages: &[FeedMessage]) {
        if let Some(ring) = &mut self.ring {
            messages.iter().for_each(|message| ring.push(message.number, *message));
        }
        self.wake_subscribers();
    }

    /// Returns the recent messages, unless the replica is rebuilding.
    #[inline]
    pub fn get_ring(&self) -> Option<&Ring<FeedMessage>> {
        self.ring.as_ref()
    }

    /// Fires `waker` once at the next change. `serial` identifies the subscriber.
    pub fn wake_on_change(&mut self, serial: u64, waker: Waker) {
        if !self.waiting_subscribers.iter().any(|(waiting, _)| *waiting == serial) {
            self.waiting_subscribers.push((serial, waker));
        }
    }

    /// Removes the waker of subscriber `serial`.
    pub fn remove_subscriber(&mut self, serial: u64) {
        self.waiting_subscribers.retain(|(waiting, _)| *waiting != serial);
    }

    fn wake_subscribers(&mut self) {
        self.waiting_subscribers.drain(..).for_each(|(_, waker)| waker.wake());
    }
}

impl Process for Publisher {
    type Message = Infallible;

    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.wake_subscribers();
    }
}
