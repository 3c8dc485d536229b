//! Extends failure detection to idle links, as soon as any link is overdue.
//!
//! 1. A node that misses a frame from a peer probes every node, and lists that peer as overdue.
//!    This tells it whether it is isolated.
//! 2. Each receiver probes the listed peer and names the reporter. So all nodes suspect a failed
//!    peer at about the same time.
//! 3. The listed peer probes the reporter. So both ends notice a single cut, whichever of them dials.

use crate::wire::Probe;
use crate::{GroupId, NodeId, NodeSet, Peers, Placement};

/// Returns the nodes whose links to `local_node` are never idle: the voters of its groups. A
/// gateway-only node counts as a voter of one group, so that it has such links too.
pub(super) fn find_monitored_peers(placement: &Placement, local_node: NodeId) -> NodeSet {
    let group_count = placement.get_group_count() as u16;
    let list_assigned_voters = |node: NodeId| match node.0.checked_rem(group_count) {
        Some(group) if !placement.get_node(node).is_matching => {
            placement.get_voters(GroupId(group))
        }
        _ => &[],
    };
    let gateways =
        placement.iterate_nodes().filter(|&node| list_assigned_voters(node).contains(&local_node));
    let groups = placement.iterate_hosted_groups(local_node);
    let voters = groups.flat_map(|group| placement.get_voters(group));
    voters.chain(list_assigned_voters(local_node)).copied().chain(gateways).collect()
}

impl Peers {
    /// Probes every node if a peer has become overdue.
    pub(super) fn report_overdue_peers(&self) {
        let overdue_peers: NodeSet =
            self.iterate_remote_nodes().filter(|&node| self.mark_if_overdue(node)).collect();
        if overdue_peers != NodeSet::default() {
            for node in self.iterate_remote_nodes() {
                self.send_heartbeat_with_probe(node, Some(Probe::Overdue(overdue_peers)));
            }
        }
    }

    /// Returns when the remote `node` becomes overdue unless it is heard from, if it has a link.
    pub(super) fn find_overdue_time(&self, node: NodeId) -> Option<lotus_runtime::Time> {
        let (now, options) = (self.get_time(), &self.state.detector);
        let mut peer = self.get_peer(node).borrow_mut();
        let link = peer.link.as_mut()?;
        let last_input = link.observe_last_input(now);
        let start = link.activity.get_silence_start(last_input, options.heartbeat_interval);
        Some(start + link.round_trip.get_max_gap(options))
    }

    /// Returns whether `node` is overdue and has not been reported yet.
    fn mark_if_overdue(&self, node: NodeId) -> bool {
        let is_overdue = self.find_overdue_time(node).is_some_and(|time| self.get_time() >= time);
        let mut peer = self.get_peer(node).borrow_mut();
        let Some(link) = &mut peer.link else { return false };
        is_overdue && !std::mem::replace(&mut link.activity.is_reported, true)
    }

    pub(super) fn handle_probe(&self, sender: NodeId, probe: Probe) {
        self.send_heartbeat(sender);
        if let Probe::Stalling(node) = probe {
            return self.watch_stalling_peer(node);
        }
        for node in self.iterate_remote_nodes() {
            let next_probe = match probe {
                Probe::Overdue(nodes) if nodes.contains(node) => Probe::ReportedBy(sender),
                Probe::ReportedBy(reporter) if reporter == node => {
                    Probe::Overdue(NodeSet::default())
                }
                _ => continue,
            };
            // When a zone fails, every node reports it. Only a few need to name each reporter.
            let names_reporter = matches!(next_probe, Probe::ReportedBy(_))
                && self.state.view.borrow().monitored_peers.contains(sender);
            if names_reporter
                || self.read_link(node, |link| link.activity.has_unanswered_probe()) == Some(false)
            {
                self.send_heartbeat_with_probe(node, Some(next_probe));
            }
        }
    }
}
