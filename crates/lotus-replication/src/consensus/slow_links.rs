//! Keeping leadership off nodes that are late or have slow links, as the transport judges them.

use std::time::Duration;

use lotus_transport::LinkSpeed;

use super::Consensus;
use super::peer::{Peer, PeerView};

impl Consensus {
    pub fn set_link_speed(&mut self, speed: LinkSpeed) {
        self.link_speed = speed;
    }

    /// Returns for how long a peer gets no leadership after its view has stopped being `view`.
    /// `leader_return_delay` bounds the hand-overs if the load itself makes leaders slow.
    pub(super) fn get_slow_penalty(&self, view: PeerView) -> Duration {
        let timeout = self.options.election_timeout;
        match view.link_speed {
            LinkSpeed::Degraded => timeout + self.options.leader_return_delay,
            _ if view.is_late => timeout * 2,
            LinkSpeed::Slow => timeout / 16,
            LinkSpeed::Fast => Duration::ZERO,
        }
    }

    pub(super) fn is_fast(&self, peer: &Peer) -> bool {
        !peer.view.is_late && peer.view.link_speed == LinkSpeed::Fast && self.now >= peer.slow_until
    }

    /// Returns whether this leader should hand over to `peer` because of its own links.
    pub(super) fn has_slower_links_than(&self, peer: &Peer) -> bool {
        self.link_speed == LinkSpeed::Degraded && self.is_fast(peer)
    }
}
