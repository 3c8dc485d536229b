//! The state that a set of active faults requires of each node.
//!
//! The state is recomputed from the whole set after every change, so overlapping faults combine,
//! and ending one leaves the others in effect.

use super::{FaultKind, FaultTarget, ScheduledFault};
use lotus_admin::{NodeFault, PeerDelay, PeerLoss};
use std::collections::{BTreeMap, BTreeSet};

/// A fault whose target has been resolved.
#[derive(Clone, Debug)]
pub(super) struct ActiveFault {
    pub spec: ScheduledFault,
    /// For a link, the owner and then the standby.
    pub nodes: Vec<u16>,
}

impl ActiveFault {
    /// Returns whether `node` is a target and its traffic with `peer` is affected.
    fn is_affecting(&self, node: u16, peer: u16) -> bool {
        match self.spec.fault.target {
            FaultTarget::Link(_) => self.nodes == [node, peer],
            _ => self.nodes.contains(&node),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ProcessState {
    #[default]
    Running,
    Paused,
    Killed,
}

/// The faults that a node injects into itself. They end with its process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Impairments {
    inbound: BTreeSet<u16>,
    outbound: BTreeSet<u16>,
    peer_delays_us: BTreeMap<u16, u64>,
    peer_losses_ppm: BTreeMap<u16, u32>,
    /// Zero differs from `None`, because it ends a delay that another program has set.
    sync_delay_us: Option<u64>,
}

impl Impairments {
    /// Returns the requests that change a node from `previous` to these impairments.
    pub fn list_changes(&self, previous: &Self) -> Vec<NodeFault> {
        let mut changes = Vec::new();
        if (&self.inbound, &self.outbound) != (&previous.inbound, &previous.outbound) {
            changes.push(NodeFault::SetBlockedPeers {
                inbound: self.inbound.iter().copied().collect(),
                outbound: self.outbound.iter().copied().collect(),
            });
        }
        if self.peer_delays_us != previous.peer_delays_us {
            let delays =
                self.peer_delays_us.iter().map(|(&peer, &delay_us)| PeerDelay { peer, delay_us });
            changes.push(NodeFault::SetPeerDelays { delays: delays.collect() });
        }
        if self.peer_losses_ppm != previous.peer_losses_ppm {
            let losses =
                self.peer_losses_ppm.iter().map(|(&peer, &loss_ppm)| PeerLoss { peer, loss_ppm });
            changes.push(NodeFault::SetPeerLosses { losses: losses.collect() });
        }
        if self.sync_delay_us != previous.sync_delay_us {
            changes.push(NodeFault::SetSyncDelay { delay_us: self.sync_delay_us.unwrap_or(0) });
        }
        changes
    }
}

pub(super) fn compute_process_state(faults: &[ActiveFault], node: u16) -> ProcessState {
    let states =
        faults.iter().filter(|fault| fault.nodes.contains(&node)).map(|fault| {
            match fault.spec.fault.kind {
                FaultKind::Kill
                | FaultKind::Power
                | FaultKind::Stop
                | FaultKind::Wipe
                | FaultKind::Rollback => ProcessState::Killed,
                FaultKind::Pause => ProcessState::Paused,
                _ => ProcessState::Running,
            }
        });
    states.max().unwrap_or_default()
}

pub(super) fn compute_impairments(
    faults: &[ActiveFault],
    node: u16,
    node_count: u16,
) -> Impairments {
    let mut impairments = Impairments::default();
    for fault in faults {
        let kind = fault.spec.fault.kind;
        if let FaultKind::SlowDisk(delay) = kind
            && fault.nodes.contains(&node)
        {
            *impairments.sync_delay_us.get_or_insert(0) += delay.as_micros() as u64;
        }
        for peer in (0..node_count).filter(|&peer| peer != node) {
            let is_affected = fault.is_affecting(node, peer);
            if is_affected && matches!(kind, FaultKind::Cut | FaultKind::CutInbound) {
                impairments.inbound.insert(peer);
            }
            if is_affected && matches!(kind, FaultKind::Cut | FaultKind::CutOutbound) {
                impairments.outbound.insert(peer);
            }
            // A node delays only what it sends and drops only what it receives. Its peers do the rest.
            match kind {
                _ if !is_affected && !fault.is_affecting(peer, node) => {}
                FaultKind::Delay(delay) => {
                    *impairments.peer_delays_us.entry(peer).or_default() +=
                        delay.as_micros() as u64;
                }
                FaultKind::Loss(loss_ppm) => {
                    *impairments.peer_losses_ppm.entry(peer).or_default() += loss_ppm
                }
                _ => {}
            }
        }
    }
    impairments
}

#[cfg(test)]
mod tests {
    use super::*;

    fn activate_fault(spec: &str, nodes: &[u16]) -> ActiveFault {
        ActiveFault { spec: spec.parse().unwrap(), nodes: nodes.to_vec() }
    }

    fn list_requests(faults: &[ActiveFault], node: u16) -> Vec<NodeFault> {
        compute_impairments(faults, node, 3).list_changes(&Impairments::default())
    }

    #[test]
    fn combines_a_link_cut_with_a_one_way_cut() {
        let faults =
            [activate_fault("0:cut:link=A", &[0, 2]), activate_fault("0:cut-inbound:node=0", &[0])];
        let expected = NodeFault::SetBlockedPeers { inbound: vec![1, 2], outbound: vec![2] };
        assert_eq!(list_requests(&faults, 0), [expected]);
        assert_eq!(list_requests(&faults, 1), []);
    }

    #[test]
    fn delays_each_message_once_in_both_directions() {
        let faults = [activate_fault("0:delay=2:zone=0", &[0, 1])];
        let create_expected = |peers: [u16; 2]| NodeFault::SetPeerDelays {
            delays: peers.map(|peer| PeerDelay { peer, delay_us: 2_000 }).to_vec(),
        };
        assert_eq!(list_requests(&faults, 0), [create_expected([1, 2])]);
        assert_eq!(list_requests(&faults, 2), [create_expected([0, 1])]);
    }

    #[test]
    fn sends_a_disk_delay_of_zero_to_its_target_only() {
        let faults = [activate_fault("0:slow-disk=0:node=1", &[1])];
        assert_eq!(list_requests(&faults, 1), [NodeFault::SetSyncDelay { delay_us: 0 }]);
        assert_eq!(list_requests(&faults, 0), []);
    }

    #[test]
    fn a_killed_node_stays_down_when_its_pause_ends() {
        let faults =
            [activate_fault("0:kill:node=0", &[0]), activate_fault("0:pause:all", &[0, 1])];
        assert_eq!(compute_process_state(&faults, 1), ProcessState::Paused);
        assert_eq!(compute_process_state(&faults[..1], 0), ProcessState::Killed);
        assert_eq!(compute_process_state(&faults[..1], 1), ProcessState::Running);
    }
}
