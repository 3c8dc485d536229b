//! Tells a subscriber which nodes serve each channel, at its login and after each change.

use super::FeedServer;
use crate::link::NodeReport;
use lotus_access::Connection;
use lotus_itch::ADDRESSES_TEXT;
use lotus_placement::Layout;
use lotus_protocol::ServerMessage;
use lotus_types::{NodeId, PartitionId};
use std::sync::Arc;

/// The three target voters, and as many retiring replicas.
const MAX_ADDRESS_COUNT: usize = 6;

impl FeedServer {
    /// Returns the text that lists the SoupBinTCP ports, unless the layout still has `sent_version`.
    pub(super) fn format_new_addresses(&self, sent_version: &mut Option<u64>) -> Option<String> {
        let report = self.report.borrow();
        let layout = &report.as_ref()?.layout;
        if sent_version.replace(layout.version) == Some(layout.version) {
            return None;
        }
        let addresses = (layout.placement.iterate_nodes())
            .filter(|&node| layout.placement.is_member(node))
            .filter_map(|node| self.options.address_book.get_addresses(layout, node).itch_address);
        Some(addresses.fold(ADDRESSES_TEXT.to_owned(), |text, address| format!("{text} {address}")))
    }

    /// Sends the channels whose replicas differ from those in `sent_layout`, and updates that.
    pub(super) fn send_directory(
        &self,
        connection: &Connection,
        sent_layout: &mut Option<(Arc<Layout>, bool)>,
    ) {
        let report = self.report.borrow();
        let Some(NodeReport { layout, leaders, redirection, .. }) = &*report else { return };
        let is_redirected = !redirection.is_empty();
        let sent = sent_layout.as_ref().filter(|sent| sent.1 == is_redirected).map(|sent| &sent.0);
        if sent.is_some_and(|sent| sent.version == layout.version) {
            return;
        }
        let get_address = |node: NodeId| match self.options.addresses.get(node.get_index()) {
            Some(&address) => address,
            None => layout.joined_nodes[&node].client_address,
        };
        for group in layout.placement.iterate_groups() {
            let mut hosts = Vec::from_iter(layout.iterate_hosts(group));
            if sent.is_none_or(|sent| sent.iterate_hosts(group).ne(hosts.clone())) {
                let leader = leaders[usize::from(group.0)];
                hosts.sort_by_key(|&host| Some(host) != leader);
                // Any node of the other site lists that site's replicas.
                let addresses = match is_redirected {
                    true => redirection.iter().take(MAX_ADDRESS_COUNT).copied().collect(),
                    false => hosts.into_iter().take(MAX_ADDRESS_COUNT).map(get_address).collect(),
                };
                connection.send(&ServerMessage::ChannelInfo {
                    partition: PartitionId(group.0),
                    addresses,
                });
            }
        }
        *sent_layout = Some((layout.clone(), is_redirected));
    }
}
