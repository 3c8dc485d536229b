//! Notices within milliseconds that a voter on a busy link has stalled.
//!
//! Traffic is the heartbeat of such a link. After a short silence the peer is probed, and it is
//! *late* if that stays unanswered. Lateness only moves leadership: it resets no link and isolates
//! no node (`journal/eager-failover.md`).

use crate::wire::Probe;
use crate::{NodeId, NodeSet, Peers};
use lotus_runtime::Time;

/// The checks in one `leader_timeout`.
const CHECK_COUNT: u32 = 10;
/// The checks without input after which the peer is probed.
const PROBE_CHECK_COUNT: u32 = 2;

/// The silence of one link. It counts checks instead of time, so that a stall of the local node or
/// of the whole host makes no peer late.
#[derive(Default)]
pub(crate) struct Silence {
    /// The link's last input, as of the previous check.
    last_input: Time,
    check_count: u32,
}

impl Peers {
    /// Returns whether `node` has stopped answering on a busy link. A change wakes the subscribers
    /// of [`subscribe_leaders`](Self::subscribe_leaders).
    pub fn is_late(&self, node: NodeId) -> bool {
        self.state.view.borrow().late_peers.contains(node)
    }

    /// Checks each busy link to a voter, and returns the time of the next check.
    pub(super) fn check_lateness(&self) -> Time {
        let (options, now) = (&self.state.detector, self.get_time());
        if options.get_leader_timeout() >= options.failure_timeout {
            return Time::MAX;
        }
        let interval = options.get_leader_timeout() / CHECK_COUNT;
        let (mut late_peers, mut next_time) = (NodeSet::default(), Time::MAX);
        let monitored_peers = self.state.view.borrow().monitored_peers;
        for node in monitored_peers.iter().filter(|&node| !self.is_suspected(node)) {
            let mut peer = self.get_peer(node).borrow_mut();
            let Some(link) = &mut peer.link else { continue };
            if !link.activity.is_busy() {
                link.silence = Silence::default();
                continue;
            }
            next_time = now + interval;
            let last_input = link.observe_last_input(now);
            let check_count = match last_input == link.silence.last_input {
                true => link.silence.check_count + 1,
                false => 0,
            };
            link.silence = Silence { last_input, check_count };
            // The input preceded the first check by up to one interval.
            if interval * (check_count + 2)
                > options.get_leader_timeout() + link.round_trip.get_upper_estimate()
            {
                late_peers = late_peers | node.into();
            }
            drop(peer);
            if check_count == PROBE_CHECK_COUNT {
                self.send_heartbeat_with_probe(node, Some(Probe::Overdue(NodeSet::default())));
            }
        }
        if std::mem::replace(&mut self.state.view.borrow_mut().late_peers, late_peers) != late_peers
        {
            self.wake_leader_subscribers();
        }
        next_time
    }
}
