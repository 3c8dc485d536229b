//! A wall time that a minority of wrong clocks cannot move (`journal/wall-clock-guard.md`).

use super::WallTimeEstimate;
use crate::mirror::Request;
use crate::{NodeId, NodeSet, Peers};
use lotus_runtime::Time;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// How far the local wall clock may be ahead of, or behind, the median, in nanoseconds.
const MAX_CLOCK_OFFSET_NS: u64 = 1_000_000_000;
/// How long after its start a node may have links to only some of the running nodes.
const CONNECTION_PERIOD: Duration = Duration::from_secs(3);

/// The known wall clocks of the members.
struct MemberClocks {
    /// In ascending order.
    times: SmallVec<[u64; 32]>,
    /// It includes the members whose clocks are unknown.
    member_count: usize,
    local_time: u64,
    /// The earliest and the latest of the clocks that are not relayed.
    direct_range: (u64, u64),
}

impl MemberClocks {
    /// Returns the local time, but within [`MAX_CLOCK_OFFSET_NS`] of the clock at `index`.
    fn get_time(&self, index: usize) -> u64 {
        // A relayed clock can be outdated by any time, so it only decides among the others.
        let time = self.times[index].clamp(self.direct_range.0, self.direct_range.1);
        (self.local_time).clamp(
            time.saturating_sub(MAX_CLOCK_OFFSET_NS),
            time.saturating_add(MAX_CLOCK_OFFSET_NS),
        )
    }

    /// Half of the clocks already include a right one. They decide if `accepts_half` and no other
    /// is known.
    fn find_majority_range(&self, accepts_half: bool) -> Option<[u64; 2]> {
        let is_half = accepts_half && 2 * self.times.len() == self.member_count;
        let required_count = self.member_count / 2 + usize::from(!is_half);
        let indexes = [self.times.len().checked_sub(required_count)?, required_count - 1];
        let [earliest_time, latest_time] = indexes.map(|index| self.get_time(index));
        // Relayed clocks that contradict all others are either right or outdated.
        Some([
            earliest_time.min(self.times[indexes[0]].saturating_add(MAX_CLOCK_OFFSET_NS)),
            latest_time.max(self.times[indexes[1]].saturating_sub(MAX_CLOCK_OFFSET_NS)),
        ])
    }
}

impl Peers {
    /// A silent node's clock continues from its last heartbeat, to this node or to a peer.
    fn read_member_clocks(&self) -> MemberClocks {
        let (placement, now) = (self.get_placement(), self.get_time());
        let (local_time, absent_nodes) =
            (self.state.system.get_wall_time(), self.state.view.borrow().absent_nodes);
        let (mut times, mut member_count) = (SmallVec::from_elem(local_time, 1), 1);
        let mut direct_range = (local_time, local_time);
        for node in self.iterate_remote_nodes().filter(|&node| placement.is_member(node)) {
            if absent_nodes.contains(node) && self.is_suspected(node) {
                continue;
            }
            let clock = self.get_peer(node).borrow().clock;
            let estimate = clock.estimate_wall_time(now).map(|estimate| estimate.wall_time);
            if let Some(time) = estimate.filter(|_| clock.has_heartbeat()) {
                direct_range = (direct_range.0.min(time), direct_range.1.max(time));
            }
            times.extend(estimate);
            member_count += 1;
        }
        times.sort_unstable();
        MemberClocks { times, member_count, local_time, direct_range }
    }

    /// Returns a time that most members' clocks have reached and one that most have not passed, each
    /// within one second. While the wrong clocks are a minority, the true time is between them. Both
    /// equal the local time if that is within a second of most clocks. If only half of the clocks
    /// are known, once the others have had time to connect, all of those count. With fewer it is `None`.
    pub fn find_majority_wall_times(&self) -> Option<[u64; 2]> {
        let accepts_half =
            self.get_time() >= self.state.view.borrow().start_time + CONNECTION_PERIOD;
        self.read_member_clocks().find_majority_range(accepts_half)
    }

    /// Omits `nodes` from the members whose clocks count, while they are suspected.
    pub fn set_absent_nodes(&self, nodes: NodeSet) {
        self.state.view.borrow_mut().absent_nodes = nodes;
    }

    /// Returns the time for timestamps: the local wall time, but within one second of the earliest
    /// clock that can be right if at most a minority is wrong, or of the median of the known ones.
    pub fn get_bounded_wall_time(&self) -> u64 {
        let (clocks, now) = (self.read_member_clocks(), self.get_time());
        let (times, member_count) = (&clocks.times, clocks.member_count);
        // Time cannot be taken back, so the earlier of two medians counts, and so do the unknown
        // clocks, as early ones, while their nodes may be about to connect.
        let (view, median_index) = (self.state.view.borrow(), (times.len() - 1) / 2);
        clocks.get_time(if now < view.start_time + CONNECTION_PERIOD {
            times.len().saturating_sub(member_count / 2 + 1)
        } else {
            // A clock is wrong if half of the members' clocks are later, or if it precedes a log.
            let min_time = view.min_wall_offset + i128::from(now.0);
            let slow_count = times.partition_point(|&time| i128::from(time) < min_time);
            times.len().saturating_sub(member_count.div_ceil(2)).max(slow_count).min(median_index)
        })
    }

    /// Records that a log has an entry stamped `log_time`, which shows that earlier clocks are slow.
    pub fn record_log_time(&self, log_time: u64) {
        // The stamp can have been ahead of a right clock by `MAX_CLOCK_OFFSET_NS`.
        let min_time = log_time.saturating_sub(2 * MAX_CLOCK_OFFSET_NS);
        self.raise_min_wall_offset(i128::from(min_time) - i128::from(self.get_time().0));
    }

    pub(crate) fn raise_min_wall_offset(&self, offset: i128) {
        let mut view = self.state.view.borrow_mut();
        if offset > view.min_wall_offset {
            view.min_wall_offset = offset;
            let create_request = || Request::SetMinWallOffset(Box::new(offset));
            self.state.mirror.as_ref().inspect(|mirror| mirror.send_request(create_request()));
        }
    }

    /// Returns the wall time of `node` if it has a link, early by the delay of its latest heartbeat.
    pub fn find_linked_wall_time(&self, node: NodeId) -> Option<u64> {
        self.get_link(node)?;
        Some(self.get_peer(node).borrow().clock.estimate_wall_time(self.get_time())?.wall_time)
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
                self.update_mirrors(node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brackets_the_true_time_whenever_the_wrong_clocks_are_a_minority() {
        const TRUE_TIME: u64 = 100 * MAX_CLOCK_OFFSET_NS;
        // Each clock is slow, right or fast, and direct or relayed, or else unknown.
        for member_count in 1..=7 {
            for code in 0..7_u64.pow(member_count) {
                let kinds =
                    Vec::from_iter((0..member_count).map(|node| code / 7_u64.pow(node) % 7));
                let get_time = |kind: &u64| (kind % 3) * TRUE_TIME;
                let mut times =
                    SmallVec::from_iter(kinds.iter().filter(|&&kind| kind < 6).map(get_time));
                let direct_times = || kinds.iter().filter(|&&kind| kind < 3).map(get_time);
                let right_count = times.iter().filter(|&&time| time == TRUE_TIME).count();
                if kinds[0] >= 3 || 2 * (times.len() - right_count) > kinds.len() {
                    continue;
                }
                times.sort_unstable();
                let direct_range = (direct_times().min().unwrap(), direct_times().max().unwrap());
                let (member_count, local_time) = (kinds.len(), get_time(&kinds[0]));

                // Wrong clocks that are half of all, and the only known ones, are no minority.
                let accepts_half = right_count > 0;
                let is_known = 2 * times.len() + usize::from(accepts_half) > member_count;

                let actual = MemberClocks { times, member_count, local_time, direct_range }
                    .find_majority_range(accepts_half);

                assert_eq!(actual.is_some(), is_known, "{kinds:?}");
                let [earliest_time, latest_time] = actual.unwrap_or([0, u64::MAX]);
                assert!(earliest_time <= TRUE_TIME + MAX_CLOCK_OFFSET_NS, "{kinds:?}");
                assert!(latest_time >= TRUE_TIME - MAX_CLOCK_OFFSET_NS, "{kinds:?}");
                assert!(
                    2 * right_count <= member_count
                        || !kinds.contains(&1)
                        || earliest_time == latest_time,
                    "{kinds:?}"
                );
            }
        }
    }
}
