//! Notices within milliseconds that a voter on a busy link has stalled.
//!
//! Traffic is the heartbeat of such a link. After a short silence the peer is probed, and it is
//! *late* if that stays unanswered. Lateness only moves leadership: it resets no link and isolates
//! no node (`journal/eager-failover.md`).
//!
//! A node that is late again and again is *erratic*. It cannot tell that from a stall of the whole
//! host, so its peers tell it, and it then counts as [degraded](super::speed). That takes two
//! witnesses, so one that has a busy link asks the others to probe theirs.

use crate::wire::Probe;
use crate::{NodeId, NodeSet, Peers};
use lotus_runtime::Time;
use std::time::Duration;

/// The checks in one `order_deadline`.
pub(crate) const CHECK_COUNT: u32 = 5;
/// The checks without input after which the peer is probed.
const PROBE_CHECK_COUNT: u32 = 2;
/// A peer is erratic after this many stalls of at least `STALL_CHECK_COUNT` checks, each of which
/// has ended within `MAX_STALL_INTERVAL` of the previous one.
const ERRATIC_STALL_COUNT: u32 = 3;
const STALL_CHECK_COUNT: u32 = 3 * CHECK_COUNT;
const MAX_STALL_INTERVAL: Duration = Duration::from_millis(200);

/// The limit of silence returns to its minimum after this long without a short stall.
const BACKOFF_DURATION: Duration = Duration::from_secs(10);

/// Doubles the limit of silence while elections would not help (`journal/needless-elections.md`).
///
/// An election takes about as long as the limit. So it gains nothing if the stall ends within twice
/// the limit, and a host that causes one such stall causes more.
#[derive(Clone, Copy, Default)]
pub(crate) struct LatenessBackoff {
    end_time: Time,
}

impl LatenessBackoff {
    pub fn get_limit(self, min_limit: Duration, now: Time) -> Duration {
        if now < self.end_time { min_limit * 2 } else { min_limit }
    }

    /// Records that a silence of `length` has ended.
    pub fn record_stall(&mut self, length: Duration, min_limit: Duration, now: Time) {
        if (min_limit..min_limit * 2).contains(&length) {
            self.end_time = now + BACKOFF_DURATION;
        }
    }
}

/// The silence of one link. It counts checks instead of time, so that a stall of the local node or
/// of the whole host makes no peer late.
#[derive(Default)]
pub(crate) struct Silence {
    /// The link's last input, as of the previous check.
    last_input: Time,
    check_count: u32,
    stall_count: u32,
    stall_end: Time,
    /// Until then the link is checked even if it is not busy.
    watch_end: Time,
    /// The peer's judgement.
    pub is_local_node_erratic: bool,
}

impl Silence {
    /// Returns the number of checks since the last input.
    fn record_check(&mut self, last_input: Time, now: Time) -> u32 {
        if std::mem::replace(&mut self.last_input, last_input) == last_input {
            self.check_count += 1;
        } else if std::mem::take(&mut self.check_count) >= STALL_CHECK_COUNT {
            let is_repeated = now < self.stall_end + MAX_STALL_INTERVAL;
            self.stall_count = if is_repeated { self.stall_count.saturating_add(1) } else { 1 };
            self.stall_end = now;
        }
        self.check_count
    }

    pub fn is_peer_erratic(&self, now: Time) -> bool {
        self.stall_count >= ERRATIC_STALL_COUNT && now < self.stall_end + MAX_STALL_INTERVAL
    }
}

impl Peers {
    /// Checks the link to `node`, whose repeated stalls another node has reported. If the link was
    /// not checked during those, one more stall confirms them.
    pub(super) fn watch_stalling_peer(&self, node: NodeId) {
        let now = self.get_time();
        if self.iterate_remote_nodes().any(|other| other == node)
            && let Some(link) = &mut self.get_peer(node).borrow_mut().link
        {
            let silence = &mut link.silence;
            if !link.activity.is_busy() && now >= silence.watch_end {
                (silence.stall_count, silence.stall_end) = (ERRATIC_STALL_COUNT - 1, now);
            }
            silence.watch_end = now + MAX_STALL_INTERVAL;
        }
    }

    /// Returns whether `node` has stopped answering on a busy link, or its frames arrive far too late. A change wakes the subscribers
    /// of [`subscribe_leaders`](Self::subscribe_leaders).
    pub fn is_late(&self, node: NodeId) -> bool {
        self.state.view.borrow().late_peers.contains(node)
    }

    /// Returns whether peers in two zones find the local node erratic. One zone may be so itself.
    pub(super) fn is_local_node_erratic(&self) -> bool {
        let placement = self.get_placement();
        let mut zones = (self.iterate_remote_nodes())
            .filter(|&node| {
                self.read_link(node, |link| link.silence.is_local_node_erratic) == Some(true)
            })
            .map(|node| placement.get_node(node).zone);
        zones.next().is_some_and(|first_zone| zones.any(|zone| zone != first_zone))
    }

    /// Returns whether a link to a voter is busy.
    pub(crate) fn has_busy_link(&self) -> bool {
        let mut nodes = self.state.view.borrow().monitored_peers.iter();
        nodes.any(|node| self.read_link(node, |link| link.activity.is_busy()) == Some(true))
    }

    /// Checks each link to a voter, and returns the time of the next check.
    pub(super) fn check_lateness(&self) -> Time {
        let (stalled_peers, next_time) = self.find_stalled_peers();
        let nodes = self.state.view.borrow().monitored_peers.iter();
        let late_peers = stalled_peers | nodes.filter(|&node| self.is_backlogged(node)).collect();
        if std::mem::replace(&mut self.state.view.borrow_mut().late_peers, late_peers) != late_peers
        {
            self.wake_leader_subscribers();
        }
        next_time
    }

    /// Returns the voters that have been silent for too long on a busy link, and the time of the next check.
    fn find_stalled_peers(&self) -> (NodeSet, Time) {
        let (options, now) = (&self.state.detector, self.get_time());
        if options.get_leader_timeout() >= options.failure_timeout {
            return (NodeSet::default(), Time::MAX);
        }
        let interval = options.order_deadline / CHECK_COUNT;
        let (mut late_peers, mut next_time) = (NodeSet::default(), Time::MAX);
        let monitored_peers = self.state.view.borrow().monitored_peers;
        let (min_limit, mut backoff) =
            (options.get_leader_timeout(), self.state.view.borrow().lateness_backoff);
        for node in monitored_peers.iter().filter(|&node| !self.is_suspected(node)) {
            let mut peer = self.get_peer(node).borrow_mut();
            let Some(link) = &mut peer.link else { continue };
            if !link.activity.is_busy() && now >= link.silence.watch_end {
                link.silence.check_count = 0;
                continue;
            }
            next_time = now + interval;
            let last_input = link.observe_last_input(now);
            let previous_count = link.silence.check_count;
            let check_count = link.silence.record_check(last_input, now);
            // The input preceded the first check by up to one interval. One round trip is the
            // probe's, and the other allows for the cost of a needless election.
            let allowance = link.round_trip.get_upper_estimate() * 2;
            let get_silence = |count: u32| (interval * (count + 2)).saturating_sub(allowance);
            if check_count == 0 && get_silence(previous_count) > min_limit {
                backoff.record_stall(get_silence(previous_count), min_limit, now);
            } else if get_silence(check_count) > backoff.get_limit(min_limit, now) {
                late_peers = late_peers | node.into();
            }
            let Silence { stall_count, stall_end, .. } = link.silence;
            let is_stalling = stall_end == now
                && stall_count >= ERRATIC_STALL_COUNT - 1
                && link.activity.is_busy();
            drop(peer);
            if is_stalling {
                for witness in self.iterate_remote_nodes().filter(|&other| other != node) {
                    self.send_heartbeat_with_probe(witness, Some(Probe::Stalling(node)));
                }
            }
            if check_count == PROBE_CHECK_COUNT {
                self.send_heartbeat_with_probe(node, Some(Probe::Overdue(NodeSet::default())));
            }
        }
        self.state.view.borrow_mut().lateness_backoff = backoff;
        (late_peers, next_time)
    }
}
