//! A wall time that one wrong clock cannot move (`journal/wall-clock-guard.md`).

use crate::{GroupId, Peers};

/// How far the local wall clock may be ahead of, or behind, every other voter's, in nanoseconds.
const MAX_CLOCK_OFFSET_NS: u64 = 1_000_000_000;

impl Peers {
    /// Returns the local wall time, but within one second of the range of the wall clocks of the
    /// other voters of `group`. A silent voter's clock continues from its last heartbeat.
    pub fn get_bounded_wall_time(&self, group: GroupId) -> u64 {
        let (placement, now) = (self.get_placement(), self.get_time());
        // The local node sends itself no heartbeats, so it has no estimate.
        let estimate = |&node| self.get_peer(node).borrow().clock.estimate_wall_time(now);
        let mut times = placement.get_voters(group).iter().filter_map(estimate);
        let (earliest_time, latest_time) = match (times.next(), times.next()) {
            (Some(first), Some(second)) => (first.min(second), first.max(second)),
            // A single other clock may be the wrong one, and time cannot be taken back.
            (only_time, _) => (0, only_time.unwrap_or(u64::MAX)),
        };
        self.state.system.get_wall_time().clamp(
            earliest_time.saturating_sub(MAX_CLOCK_OFFSET_NS),
            latest_time.saturating_add(MAX_CLOCK_OFFSET_NS),
        )
    }
}
