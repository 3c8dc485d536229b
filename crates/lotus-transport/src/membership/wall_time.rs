//! A wall time that a minority of wrong clocks cannot move (`journal/wall-clock-guard.md`).

use crate::{NodeId, Peers};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// How far the local wall clock may be ahead of, or behind, the median, in nanoseconds.
const MAX_CLOCK_OFFSET_NS: u64 = 1_000_000_000;
/// How long after its start a node may have links to only some of the running nodes.
const CONNECTION_PERIOD: Duration = Duration::from_secs(3);

impl Peers {
    /// Returns the local wall time, but within one second of the median of the members' wall
    /// clocks. A silent node's clock continues from its last heartbeat, to this node or to a peer.
    pub fn get_bounded_wall_time(&self) -> u64 {
        let (placement, now) = (self.get_placement(), self.get_time());
        let local_time = self.state.system.get_wall_time();
        let (mut times, mut member_count) = (SmallVec::<[u64; 32]>::from_elem(local_time, 1), 1);
        let (mut earliest_time, mut latest_time) = (local_time, local_time);
        for node in self.iterate_remote_nodes().filter(|&node| placement.is_member(node)) {
            let clock = self.get_peer(node).borrow().clock;
            let estimate = clock.estimate_wall_time(now);
            if let Some(time) = estimate.filter(|_| clock.has_heartbeat()) {
                (earliest_time, latest_time) = (earliest_time.min(time), latest_time.max(time));
            }
            times.extend(estimate);
            member_count += 1;
        }
        // Time cannot be taken back, so the earlier of two medians counts, and so do the unknown
        // clocks, as early ones, while their nodes may be about to connect.
        let is_connecting = now < self.state.view.borrow().start_time + CONNECTION_PERIOD;
        let clock_count = if is_connecting { member_count } else { times.len() };
        let index = times.len().saturating_sub(clock_count / 2 + 1);
        // A relayed clock can be outdated by any time, so it only decides among the others.
        let median = (*times.select_nth_unstable(index).1).clamp(earliest_time, latest_time);
        local_time.clamp(
            median.saturating_sub(MAX_CLOCK_OFFSET_NS),
            median.saturating_add(MAX_CLOCK_OFFSET_NS),
        )
    }

    /// Returns the estimated wall time of each remote node whose clock is known.
    pub fn list_wall_times(&self) -> BTreeMap<NodeId, u64> {
        let now = self.get_time();
        let estimate_time =
            |node| Some((node, self.get_peer(node).borrow().clock.estimate_wall_time(now)?));
        self.iterate_remote_nodes().filter_map(estimate_time).collect()
    }

    /// Records a peer's [`list_wall_times`](Self::list_wall_times), so that a restart does not
    /// remove the silent nodes' clocks from the median.
    pub fn record_relayed_wall_times(&self, wall_times: &BTreeMap<NodeId, u64>) {
        let now = self.get_time();
        for node in self.iterate_remote_nodes() {
            if let Some(&wall_time) = wall_times.get(&node) {
                self.get_peer(node).borrow_mut().clock.record_relayed_wall_time(wall_time, now);
            }
        }
    }
}
