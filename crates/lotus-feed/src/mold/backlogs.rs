//! Where the MoldUDP64 lines of other nodes are, while they are behind their channels.
//!
//! A sender announces its backlog to the other voters, so that its successor continues there.

use lotus_frames::{FrameHeader, LineBacklog, send_frame};
use lotus_partition::Partition;
use lotus_runtime::Time;
use lotus_transport::Peers;
use lotus_types::PartitionId;
use std::collections::BTreeMap;
use std::time::Duration;

/// The first cluster version with [`FrameHeader::LineBacklog`].
const BACKLOG_VERSION: u16 = 5;
/// An announcement outlasts a takeover. After that, the node may have missed the backlog's end.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(5);

/// A partition, [`LineBacklog::is_itch`], and the index of a line.
type LineKey = (PartitionId, bool, usize);

/// The last [`LineBacklog::start`] of each line, with its expiry.
#[derive(Default)]
pub(crate) struct PeerBacklogs(BTreeMap<LineKey, ((u64, u32), Time)>);

impl PeerBacklogs {
    pub fn record_backlog(&mut self, partition: PartitionId, backlog: LineBacklog, now: Time) {
        for line in (0..2).filter(|&line| backlog.lines[line]) {
            let key = (partition, backlog.is_itch, line);
            match backlog.start {
                Some(start) => self.0.insert(key, (start, now + BACKLOG_LIFETIME)),
                None => self.0.remove(&key),
            };
        }
    }

    /// Returns the earliest start of a backlog on `lines`, in the native encoding and in ITCH.
    pub fn find_starts(
        &self,
        partition: PartitionId,
        lines: [bool; 2],
        now: Time,
    ) -> [Option<(u64, u32)>; 2] {
        [false, true].map(|is_itch| {
            let keys = (0..2).filter(|&line| lines[line]).map(|line| (partition, is_itch, line));
            let backlogs = keys.filter_map(|key| self.0.get(&key));
            backlogs.filter(|(_, expiry)| now < *expiry).map(|&(start, _)| start).min()
        })
    }
}

pub(crate) fn announce_backlog(peers: &Peers, partition: &Partition, backlog: LineBacklog) {
    if peers.get_cluster_version() < BACKLOG_VERSION {
        return;
    }
    let voters = partition.group.get_voters();
    for &node in voters.iter().filter(|&&node| node != peers.get_local_node()) {
        send_frame(peers, node, FrameHeader::LineBacklog(partition.id, backlog), |_| {});
    }
}
