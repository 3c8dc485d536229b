//! The copy of the source's view that a mirror answers from.

use crate::membership::{NodeView, RemoteClock};
use crate::wire::{Claims, GroupIds};
use crate::{LinkId, LinkSpeed, NodeId, NodeSet, Peers, Placement};
use lotus_runtime::Time;
use std::time::Duration;

/// What the queries of [`Peers`] need of a link.
#[derive(Clone, Copy)]
pub(crate) struct LinkView {
    pub id: LinkId,
    pub round_trip: Duration,
    pub input_delay: Duration,
    pub failure_timeout: Duration,
    pub last_contact: Time,
    pub overdue_time: Time,
    pub output_length: usize,
    pub bulk_output_length: usize,
}

#[derive(Clone)]
pub(super) struct PeerView {
    pub link: Option<LinkView>,
    pub clock: RemoteClock,
    /// Since when and why the node is suspected.
    pub suspicion: Option<(Time, String)>,
    pub claims: Claims,
    pub published_groups: GroupIds,
    pub link_speed: LinkSpeed,
    pub is_gateway: bool,
}

#[derive(Clone)]
pub(super) struct ViewUpdate {
    /// The source's [`Peers::get_view_version`].
    pub version: u64,
    /// Present if it has changed.
    pub placement: Option<Placement>,
    /// They change only together with the placement.
    pub versions: crate::handshake::VersionRange,
    pub node_view: NodeView,
    /// The nodes whose state may have changed.
    pub peers: Vec<(NodeId, PeerView)>,
}

impl Peers {
    pub(super) fn capture_view(&self, nodes: NodeSet, has_new_placement: bool) -> ViewUpdate {
        lotus_types::charge_reductions(nodes.len());
        ViewUpdate {
            version: self.get_view_version(),
            placement: has_new_placement.then(|| Placement::clone(&self.get_placement())),
            versions: self.get_versions(),
            node_view: self.capture_node_view(),
            peers: nodes.iter().map(|node| (node, self.capture_peer(node))).collect(),
        }
    }

    fn capture_peer(&self, node: NodeId) -> PeerView {
        let link = self.get_link(node).map(|id| LinkView {
            id,
            round_trip: self.get_round_trip(node).unwrap_or_default(),
            input_delay: self.read_link(node, |link| link.input_delay).unwrap_or_default(),
            failure_timeout: self.get_failure_timeout(node),
            last_contact: self.estimate_last_contact(node),
            overdue_time: self.estimate_overdue_time(node),
            output_length: self.get_output_length(node),
            bulk_output_length: self.get_bulk_output_length(node),
        });
        let suspicion =
            self.get_suspicion_time(node).map(|time| (time, self.describe_suspicion(node)));
        let peer = self.get_peer(node).borrow();
        PeerView {
            link,
            clock: peer.clock,
            suspicion,
            claims: peer.claims.clone(),
            published_groups: peer.published_groups.clone(),
            link_speed: peer.link_speed,
            is_gateway: peer.is_gateway,
        }
    }
}
