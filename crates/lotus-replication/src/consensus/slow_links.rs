//! Moving leadership off a node that answers in time to avoid suspicion, but too late for orders.
//!
//! A replica is *slow* while its round trips to all other reachable voters, of which there must be
//! two, exceed `max_round_trip`. It then tells them so at every tick. A leader that stays slow hands
//! over only to a voter that is not, so a network that is slow everywhere moves no leader.

use lotus_runtime::Time;

use super::Consensus;
use super::peer::Peer;
use crate::message::Message;
use crate::options::TICKS_PER_TIMEOUT;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

#[derive(Default)]
pub(super) struct SlowLinks {
    nodes: NodeSet,
    /// The consecutive ticks at which this replica was slow.
    tick_count: u32,
}

impl Consensus {
    /// Records which peers `is_slow` selects, if the next flush will tick.
    pub fn update_slow_links(&mut self, now: Time, is_slow: impl Fn(NodeId) -> bool) {
        if now >= self.next_tick {
            self.slow_links.nodes = self.select_nodes(|peer| is_slow(peer.node));
        }
    }

    pub(super) fn tick_slow_links(&mut self) {
        let reachable_nodes = self.select_nodes(|peer| peer.view.is_reachable());
        let voters = (self.membership.voters & reachable_nodes) - self.node.into();
        if voters.len() < 2 || !(voters - self.slow_links.nodes).is_empty() {
            self.slow_links.tick_count = 0;
            return;
        }
        self.slow_links.tick_count = self.slow_links.tick_count.saturating_add(1);
        self.broadcast(&Message::SlowLinks { is_sustained: self.has_sustained_slow_links() });
    }

    fn has_sustained_slow_links(&self) -> bool {
        self.slow_links.tick_count > TICKS_PER_TIMEOUT
    }

    /// Waiting for `leader_return_delay` bounds the hand-overs if the load itself makes leaders slow.
    pub(super) fn handle_slow_links(&mut self, from: NodeId, is_sustained: bool) {
        let mut end_time = self.now + self.options.election_timeout;
        if is_sustained {
            end_time += self.options.leader_return_delay;
        }
        let peer = self.get_peer_mut(from);
        peer.slow_until = peer.slow_until.max(end_time);
    }

    /// Returns whether this leader should hand over to `peer` because of its own links.
    pub(super) fn has_slower_links_than(&self, peer: &Peer) -> bool {
        self.has_sustained_slow_links() && self.now >= peer.slow_until
    }
}
