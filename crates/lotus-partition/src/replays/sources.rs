//! Tracks which replicas may replay entries that the leader has removed, so that a session waits for
//! no other replica (`journal/bugs/standby_crash_blocks_new_logins.md`).

use crate::Partition;
use lotus_frames::{FrameHeader, send_frame};
use lotus_runtime::Time;
use lotus_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces `ANNOUNCEMENT_INTERVAL` while a recipient is suspected, as each is until its first link.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Exceeds `FAILURE_TIMEOUT` by `ANNOUNCEMENT_INTERVAL` and the time to suspect the sender.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(7);
/// A replica that has been suspected or had a hung disk for this long is skipped, because the
/// session's orders wait too.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct ReplaySources {
    /// Each peer's last announced start index, and when that announcement expires.
    peer_starts: BTreeMap<NodeId, (u64, Time)>,
    next_announcement_time: Time,
    disk_hang_start_time: Option<Time>,
}

impl ReplaySources {
    /// Samples the disk's state, announces a start index above 1, and returns when to repeat that.
    pub fn poll(&mut self, Partition { id, group, peers, system, .. }: &Partition) -> Time {
        let now = system.get_time();
        if now < self.next_announcement_time {
            return self.next_announcement_time;
        }
        self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL;
        self.disk_hang_start_time =
            group.is_disk_hung().then_some(self.disk_hang_start_time.unwrap_or(now));
        let start_index = group.get_archive().find_replayable_start();
        if start_index > 1 {
            // A retiring replica may know its replacement only as a target voter.
            let status = group.get_status();
            let mut nodes =
                BTreeSet::from_iter(status.voters.into_iter().chain(status.target_voters));
            nodes.remove(&peers.get_local_node());
            for node in nodes {
                if peers.is_suspected(node) {
                    self.next_announcement_time = now + RETRY_INTERVAL;
                }
                send_frame(peers, node, FrameHeader::ReplayableStart(*id, start_index), |_| {});
            }
        }
        self.next_announcement_time
    }

    pub fn record_start(&mut self, node: NodeId, start_index: u64, now: Time) {
        self.peer_starts.insert(node, (start_index, now + ANNOUNCEMENT_LIFETIME));
    }

    /// Returns whether the replica at `node` may still supply an entry before `index`.
    pub fn may_peer_replay_before(&self, node: NodeId, index: u64, partition: &Partition) -> bool {
        let now = partition.system.get_time();
        let announcement = self.peer_starts.get(&node).filter(|&&(_, end_time)| now < end_time);
        announcement.map_or(1, |&(start_index, _)| start_index) < index
            && (partition.peers.get_suspicion_time(node))
                .is_none_or(|time| now < time + FAILURE_TIMEOUT)
    }

    /// Returns whether this replica may supply an entry before `index` that no other voter has.
    pub fn may_replay_before(&self, index: u64, partition: &Partition) -> bool {
        let (group, now) = (&partition.group, partition.system.get_time());
        let archive = group.get_archive();
        let start_index = archive.find_replayable_start();
        let has_disk_failed = group.is_disk_hung()
            && self.disk_hang_start_time.is_some_and(|time| now >= time + FAILURE_TIMEOUT);
        if has_disk_failed || start_index >= index {
            return false;
        }
        let gaps = archive.get_coverage().gaps;
        let lacks_entries = group.get_last_index() == 0
            || gaps.iter().any(|gap| gap.contains(&start_index) && gap.contains(&(index - 1)));
        // The leader asks every other source of a backfill itself.
        !lacks_entries
            || (group.get_retiring_nodes().iter())
                .any(|node| self.may_peer_replay_before(node, index, partition))
    }
}
