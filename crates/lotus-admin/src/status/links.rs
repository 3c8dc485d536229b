//! The links that carry orders too slowly, or only while a third node runs.

use lotus_transport::MembershipStatus;
use lotus_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Two replicas that reach each other within `order_deadline` only through `relay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayedLink {
    /// The node that forwards their messages.
    pub relay: u16,
    /// The nodes of the replicas.
    pub nodes: [u16; 2],
}

/// Each link is named by its two nodes, in ascending order.
#[derive(Clone, Debug, Default)]
pub(super) struct ImpairedLinks {
    /// The relay of each link of which neither end reports that it needs none.
    pub relays: BTreeMap<[u16; 2], u16>,
    /// The links whose round trip exceeds `order_deadline`, as measured by both ends.
    pub slow_links: BTreeSet<[u16; 2]>,
}

fn create_key([NodeId(first), NodeId(second)]: [NodeId; 2]) -> [u16; 2] {
    [first.min(second), first.max(second)]
}

impl ImpairedLinks {
    pub fn new<'a>(
        memberships: impl Iterator<Item = &'a MembershipStatus>,
        order_deadline: Duration,
    ) -> Self {
        let (mut links, mut fallbacks, mut slow_ends) =
            (Self::default(), BTreeSet::new(), BTreeSet::new());
        for membership in memberships {
            for link in &membership.links {
                let key = create_key([membership.node, link.node]);
                links.relays.extend(link.relay.map(|NodeId(relay)| (key, relay)));
                fallbacks.extend(link.has_direct_fallback.then_some(key));
                if link.round_trip_us.map(Duration::from_micros) > Some(order_deadline)
                    && !slow_ends.insert(key)
                {
                    links.slow_links.insert(key);
                }
            }
        }
        links.relays.retain(|key, _| !fallbacks.contains(key));
        links
    }

    /// Returns the links between `hosts`.
    pub fn select_links(&self, hosts: &[u16]) -> Self {
        let keys = || hosts.iter().flat_map(|&first| hosts.iter().map(move |&it| [first, it]));
        Self {
            relays: keys().filter_map(|key| Some((key, *self.relays.get(&key)?))).collect(),
            slow_links: keys().filter(|key| self.slow_links.contains(key)).collect(),
        }
    }

    pub fn list_relayed_links(&self) -> Vec<RelayedLink> {
        self.relays.iter().map(|(&nodes, &relay)| RelayedLink { relay, nodes }).collect()
    }

    /// Returns whether the link between `nodes` carries orders in time without `failed_nodes`.
    pub fn is_usable(&self, nodes: [NodeId; 2], failed_nodes: &[NodeId]) -> bool {
        let key = create_key(nodes);
        !self.slow_links.contains(&key)
            && self.relays.get(&key).is_none_or(|&relay| !failed_nodes.contains(&NodeId(relay)))
    }

    /// Returns whether the links from `gateway` to most of the surviving `hosts` are usable.
    pub fn reaches_majority(
        &self,
        gateway: NodeId,
        hosts: impl Iterator<Item = NodeId> + Clone,
        failed_nodes: &[NodeId],
    ) -> bool {
        let survivors = hosts.filter(|host| !failed_nodes.contains(host));
        let is_unusable = |&host: &NodeId| !self.is_usable([gateway, host], failed_nodes);
        2 * survivors.clone().filter(is_unusable).count() < survivors.count().max(1)
    }
}
