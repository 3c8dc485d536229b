//! A serializable summary of the links, for operators.

use super::speed::DeadlineWarning;
use crate::{NodeId, Peers, RecoveryList};
use serde::{Deserialize, Serialize};

/// The local node's view of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipStatus {
    /// The local node.
    pub node: NodeId,
    /// The random number that identifies this start of the local node.
    pub incarnation: u64,
    /// See [`Peers::is_isolated`].
    pub is_isolated: bool,
    /// See [`Peers::get_minority_start_time`].
    #[serde(default)]
    pub is_in_minority: bool,
    /// Whether its links are too slow for orders, while those of another gateway are not.
    pub is_slow: bool,
    /// Present while the order deadline is too short for its links.
    pub deadline_warning: Option<DeadlineWarning>,
    /// How many times a reachable peer became suspected.
    pub suspicion_count: u64,
    /// Why an inbound connection was last refused.
    pub last_refusal: Option<String>,
    /// The restores and forced recoveries of its data.
    #[serde(default)]
    pub recoveries: RecoveryList,
    /// See [`Peers::list_excluding_nodes`].
    #[serde(default)]
    pub excluding_nodes: Vec<NodeId>,
    /// One entry for each other node, in id order.
    pub links: Vec<LinkStatus>,
    /// The node that claims to lead each group, indexed by group id.
    pub leaders: Vec<Option<NodeId>>,
}

/// The state of the link to one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The peer.
    pub node: NodeId,
    /// Whether there is a link.
    pub is_connected: bool,
    /// See [`Peers::is_suspected`].
    pub is_suspected: bool,
    /// Whether the local node sends heartbeats at the lower rate.
    pub is_idle: bool,
    /// The peer's incarnation, if there is a link.
    pub incarnation: Option<u64>,
    /// The node that forwards the link, unless it is direct.
    pub relay: Option<NodeId>,
    /// Whether a relayed link could fall back to a direct path with a round trip below
    /// `order_deadline`. Only the end that dials measures it, so the other reports false.
    #[serde(default)]
    pub has_direct_fallback: bool,
    /// The smoothed round trip in microseconds, if there is a link.
    pub round_trip_us: Option<u64>,
    /// The adaptive failure timeout in microseconds.
    pub timeout_us: u64,
    /// The unsent bytes on both connections.
    pub output_length: usize,
    /// How many links to the peer this incarnation has had.
    pub link_count: u64,
    /// Why the latest link ended or the latest outbound connection failed.
    pub last_error: Option<String>,
}

impl Peers {
    /// Returns the state of every link.
    pub fn get_status(&self) -> MembershipStatus {
        let view = self.state.view.borrow();
        MembershipStatus {
            node: self.get_local_node(),
            incarnation: self.state.authenticator.borrow().get_identity().incarnation,
            is_slow: self.has_faster_gateway(),
            deadline_warning: view.deadline_warning,
            is_isolated: self.is_isolated(),
            is_in_minority: self.get_minority_start_time().is_some(),
            suspicion_count: view.suspicion_count,
            last_refusal: view.last_refusal.as_ref().map(ToString::to_string),
            recoveries: self.get_recoveries(),
            excluding_nodes: self.list_excluding_nodes(),
            leaders: (self.get_placement().iterate_groups())
                .map(|group| Some(self.get_leader(group)?.0))
                .collect(),
            links: self.iterate_remote_nodes().map(|node| self.get_link_status(node)).collect(),
        }
    }

    fn get_link_status(&self, node: NodeId) -> LinkStatus {
        let peer = self.get_peer(node).borrow();
        LinkStatus {
            node,
            is_connected: peer.link.is_some(),
            is_suspected: self.is_suspected(node),
            is_idle: (peer.link.as_ref())
                .is_some_and(|link| link.activity.get_idle_declaration().is_some()),
            incarnation: peer.link.as_ref().map(|link| link.incarnation),
            relay: peer.link.as_ref().and_then(|link| link.request.relay),
            has_direct_fallback: peer
                .link
                .as_ref()
                .is_some_and(|link| link.request.relay.is_some())
                && self.get_time() < peer.direct_path_expiry,
            round_trip_us: self.get_round_trip(node).map(|duration| duration.as_micros() as u64),
            timeout_us: self.get_failure_timeout(node).as_micros() as u64,
            output_length: self.get_output_length(node) + self.get_bulk_output_length(node),
            link_count: peer.link_count,
            last_error: peer.last_error.as_ref().map(ToString::to_string),
        }
    }
}
