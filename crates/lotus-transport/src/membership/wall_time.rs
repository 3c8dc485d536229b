//! A wall time that a minority of wrong clocks cannot move (`journal/wall-clock-guard.md`).

use super::WallTimeEstimate;
use crate::{NodeId, Peers};
use lotus_runtime::Time;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// How far the local wall clock may be ahead of, or behind, the median, in nanoseconds.
const MAX_CLOCK_OFFSET_NS: u64 = 1_000_000_000;
/// How long after its start a node may have links to only some of the running nodes.
const CONNECTION_PERIOD: Duration = Duration::from_secs(3);

/// The venue's time. The two values differ only if clocks disagree and others are unknown.
#[derive(Clone, Copy, Debug)]
pub struct WallTimeRange {
    /// By the earliest clock that can be right if at most a minority is wrong, or by the median.
    pub earliest_time: u64,
    /// By the median of the known clocks.
    pub median_time: u64,
}

impl Peers {
    /// Returns [`WallTimeRange::earliest_time`], for what cannot be taken back.
    pub fn get_bounded_wall_time(&self) -> u64 {
        self.get_wall_time_range().earliest_time
    }

    /// Returns the local wall time, but within one second of what the members' wall clocks show.
    /// A silent node's clock continues from its last heartbeat, to this node or to a peer.
    pub fn get_wall_time_range(&self) -> WallTimeRange {
        let (placement, now) = (self.get_placement(), self.get_time());
        let local_time = self.state.system.get_wall_time();
        let (mut times, mut member_count) =
            (SmallVec::<[u64; 32]>::from_elem(local_time, 1), 1_usize);
        let (mut earliest_time, mut latest_time) = (local_time, local_time);
        for node in self.iterate_remote_nodes().filter(|&node| placement.is_member(node)) {
            let clock = self.get_peer(node).borrow().clock;
            let estimate = clock.estimate_wall_time(now).map(|estimate| estimate.wall_time);
            if let Some(time) = estimate.filter(|_| clock.has_heartbeat()) {
                (earliest_time, latest_time) = (earliest_time.min(time), latest_time.max(time));
            }
            times.extend(estimate);
            member_count += 1;
        }
        times.sort_unstable();
        // Time cannot be taken back, so the earlier of two medians counts, and so do the unknown
        // clocks, as early ones, while their nodes may be about to connect.
        let (view, median_index) = (self.state.view.borrow(), (times.len() - 1) / 2);
        let index = if now < view.start_time + CONNECTION_PERIOD {
            times.len().saturating_sub(member_count / 2 + 1)
        } else {
            // A clock is wrong if half of the members' clocks are later, or if it precedes a log.
            let min_time = view.min_wall_offset + i128::from(now.0);
            let slow_count = times.partition_point(|&time| i128::from(time) < min_time);
            times.len().saturating_sub(member_count.div_ceil(2)).max(slow_count).min(median_index)
        };
        let [earliest_time, median_time] = [index, median_index].map(|index| {
            // A relayed clock can be outdated by any time, so it only decides among the others.
            let time = times[index].clamp(earliest_time, latest_time);
            local_time.clamp(
                time.saturating_sub(MAX_CLOCK_OFFSET_NS),
                time.saturating_add(MAX_CLOCK_OFFSET_NS),
            )
        });
        WallTimeRange { earliest_time, median_time }
    }

    /// Records that a log has an entry stamped `log_time`, which shows that earlier clocks are slow.
    pub fn record_log_time(&self, log_time: u64) {
        // The stamp can have been ahead of a right clock by `MAX_CLOCK_OFFSET_NS`.
        let min_time = log_time.saturating_sub(2 * MAX_CLOCK_OFFSET_NS);
        let offset = i128::from(min_time) - i128::from(self.get_time().0);
        let mut view = self.state.view.borrow_mut();
        view.min_wall_offset = view.min_wall_offset.max(offset);
    }

    /// Returns the estimated wall time of each remote node whose clock is known.
    pub fn list_wall_times(&self) -> BTreeMap<NodeId, WallTimeEstimate> {
        let now = self.get_time();
        let estimate_time =
            |node| Some((node, self.get_peer(node).borrow().clock.estimate_wall_time(now)?));
        self.iterate_remote_nodes().filter_map(estimate_time).collect()
    }

    /// Records a peer's [`list_wall_times`](Self::list_wall_times), so that a restart does not
    /// remove the silent nodes' clocks from the median. They were requested at `query_time`.
    pub fn record_relayed_wall_times(
        &self,
        wall_times: &BTreeMap<NodeId, WallTimeEstimate>,
        query_time: Time,
    ) {
        let now = self.get_time();
        for node in self.iterate_remote_nodes() {
            if let Some(&estimate) = wall_times.get(&node) {
                let mut peer = self.get_peer(node).borrow_mut();
                peer.clock.record_relayed_wall_time(estimate, query_time, now);
            }
        }
    }
}
