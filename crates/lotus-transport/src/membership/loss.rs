//! Notices that the local node's links lose packets (`journal/packet-loss.md`).
//!
//! Each loss delays the frames behind it by a retransmission, which the smoothed round trip barely
//! shows. Each end judges what it sends, and states that in its heartbeats.

use crate::Peers;
use lotus_runtime::PacketCounts;

/// A link is lossy if it loses over one in this many packets.
const TOLERATED_INTERVAL: i64 = 100;
/// The most that one tick changes the score, so that a single burst of losses counts little.
const MAX_STEP: i64 = 2 * TOLERATED_INTERVAL;
/// A link is lossy from this score, until the score has returned to 0.
const LOSSY_SCORE: i64 = 4 * MAX_STEP;
const MAX_SCORE: i64 = 2 * LOSSY_SCORE;

/// The packet loss of one link.
#[derive(Default)]
pub(crate) struct LinkLoss {
    /// The packets that would have to arrive before the losses are within the tolerance.
    score: i64,
    pub is_outbound_lossy: bool,
    /// The peer's judgement.
    pub is_inbound_lossy: bool,
}

impl LinkLoss {
    fn record_packets(&mut self, PacketCounts { sent_count, lost_count }: PacketCounts) {
        let step = i64::from(lost_count) * TOLERATED_INTERVAL - i64::from(sent_count);
        self.score = (self.score + step.clamp(-MAX_STEP, MAX_STEP)).clamp(0, MAX_SCORE);
        self.is_outbound_lossy = self.score >= if self.is_outbound_lossy { 1 } else { LOSSY_SCORE };
    }
}

impl Peers {
    /// Updates each link's loss. Returns whether the links to voters in other zones are all lossy, and
    /// are at least two, because one link's loss can be the fault of either end.
    pub(super) fn measure_packet_loss(&self) -> bool {
        let (placement, nodes) = (self.get_placement(), self.state.view.borrow().monitored_peers);
        let zone = placement.get_node(self.get_local_node()).zone;
        let (mut link_count, mut lossy_count) = (0, 0);
        for node in nodes.iter().filter(|&node| placement.get_node(node).zone != zone) {
            if let Some(link) = &mut self.get_peer(node).borrow_mut().link {
                link.loss.record_packets(link.socket.take_packet_counts());
                link_count += 1;
                lossy_count += u32::from(link.loss.is_outbound_lossy || link.loss.is_inbound_lossy);
            }
        }
        lossy_count >= 2 && lossy_count == link_count
    }
}
