//! A wall time that one wrong clock cannot advance (`journal/wall-clock-guard.md`).

use crate::{GroupId, Peers};

/// How far the local wall clock may be ahead of every other voter's, in nanoseconds.
const MAX_CLOCK_LEAD_NS: u64 = 1_000_000_000;

impl Peers {
    /// Returns the local wall time, but at most one second more than the latest wall clock among
    /// the other voters of `group`. A silent voter's clock continues from its last heartbeat.
    pub fn get_bounded_wall_time(&self, group: GroupId) -> u64 {
        let (placement, now) = (self.get_placement(), self.get_time());
        // The local node sends itself no heartbeats, so it has no estimate.
        let estimate = |&node| self.get_peer(node).borrow().clock.estimate_wall_time(now);
        let latest_time = placement.get_voters(group).iter().filter_map(estimate).max();
        let limit = latest_time.map_or(u64::MAX, |time| time.saturating_add(MAX_CLOCK_LEAD_NS));
        self.state.system.get_wall_time().min(limit)
    }
}
