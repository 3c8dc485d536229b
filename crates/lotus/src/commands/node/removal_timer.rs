//! Stops a removed node that cannot store its removal.
//!
//! The placement process stops the node once the layout is saved, which a hung disk prevents. A
//! node that starts again without that layout learns of its removal from its peers.

use lotus_placement::Control;
use lotus_runtime::Time;
use lotus_transport::NodeState;
use std::time::Duration;

/// A removed node gets at least this long to save the layout.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct RemovalTimer {
    next_poll_time: Time,
    is_removed: bool,
}

impl RemovalTimer {
    pub fn new() -> Self {
        Self { next_poll_time: Time::ZERO, is_removed: false }
    }

    /// Returns whether the node was already removed [`POLL_INTERVAL`] ago.
    pub fn poll_expiry(&mut self, control: &Control, now: Time) -> bool {
        if now < self.next_poll_time {
            return false;
        }
        self.next_poll_time = now + POLL_INTERVAL;
        std::mem::replace(&mut self.is_removed, control.get_status().state == NodeState::Removed)
    }
}
