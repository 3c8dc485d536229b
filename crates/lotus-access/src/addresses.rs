//! Where members reach the nodes, including those that joined after this one started.

use lotus_placement::Layout;
use lotus_types::NodeId;
use std::net::SocketAddr;

/// The optional ports of one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemberAddresses {
    /// `None` unless the node is a gateway.
    pub order_address: Option<SocketAddr>,
    /// Its SoupBinTCP port.
    pub itch_address: Option<SocketAddr>,
}

/// Finds the [`MemberAddresses`] of any node.
#[derive(Clone, Debug)]
pub struct AddressBook {
    /// Those in this node's configuration, indexed by node id.
    pub configured_nodes: Vec<MemberAddresses>,
    /// Reads them from the `description` of a node that joined.
    pub parse_description: fn(&str) -> Option<MemberAddresses>,
}

impl AddressBook {
    /// Returns the addresses of `node`, which has none if they are unknown.
    pub fn get_addresses(&self, layout: &Layout, node: NodeId) -> MemberAddresses {
        let parse = || (self.parse_description)(&layout.joined_nodes.get(&node)?.description);
        self.configured_nodes.get(node.get_index()).copied().or_else(parse).unwrap_or_default()
    }
}
