//! A wall time that a minority of wrong clocks cannot move (`journal/wall-clock-guard.md`).

use crate::Peers;
use smallvec::SmallVec;
use std::time::Duration;

/// How far the local wall clock may be ahead of, or behind, the median, in nanoseconds.
const MAX_CLOCK_OFFSET_NS: u64 = 1_000_000_000;
/// How long after its start a node may have links to only some of the running nodes.
const CONNECTION_PERIOD: Duration = Duration::from_secs(3);

impl Peers {
    /// Returns the local wall time, but within one second of the median of the members' wall
    /// clocks. A silent node's clock continues from its last heartbeat.
    pub fn get_bounded_wall_time(&self) -> u64 {
        let (placement, now) = (self.get_placement(), self.get_time());
        let local_time = self.state.system.get_wall_time();
        let (mut times, mut member_count) = (SmallVec::<[u64; 32]>::from_elem(local_time, 1), 1);
        for node in self.iterate_remote_nodes().filter(|&node| placement.is_member(node)) {
            times.extend(self.get_peer(node).borrow().clock.estimate_wall_time(now));
            member_count += 1;
        }
        // Time cannot be taken back, so the earlier of two medians counts, and so do the unknown
        // clocks, as early ones, while their nodes may be about to connect.
        let is_connecting = now < self.state.view.borrow().start_time + CONNECTION_PERIOD;
        let clock_count = if is_connecting { member_count } else { times.len() };
        let index = times.len().saturating_sub(clock_count / 2 + 1);
        let median = *times.select_nth_unstable(index).1;
        local_time.clamp(
            median.saturating_sub(MAX_CLOCK_OFFSET_NS),
            median.saturating_add(MAX_CLOCK_OFFSET_NS),
        )
    }
}
