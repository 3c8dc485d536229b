//! Keeps unauthenticated and lingering connections, and those of one account, from filling the node.
//!
//! Drivers that share a listener each enforce an equal share of these limits.

use std::net::IpAddr;

use super::OsNetwork;
use super::linger::Linger;
use crate::{ConnectionGroups, count_reserved_descriptors, get_source_host};

/// For all client listeners together.
const MAX_UNAUTHENTICATED_CLIENTS: usize = 4096;
/// For one account on one client listener, and again for its lingering connections.
const MAX_ACCOUNT_CONNECTIONS: usize = 64;
/// The unsent output of all lingering connections together.
const MAX_LINGERING_BYTES: usize = 256 << 20;
/// A session that moves or reconnects has several connections for a moment.
const MIN_SHARE: usize = 8;

#[derive(Clone, Copy)]
struct AcceptedConnection {
    key: usize,
    listener_key: usize,
}

/// Accepted connections by socket id.
pub(super) struct AcceptedConnections {
    unauthenticated_clients: ConnectionGroups<IpAddr, AcceptedConnection>,
    /// The values are keys.
    unauthenticated_peers: ConnectionGroups<IpAddr, usize>,
    max_unauthenticated_peers: usize,
    /// Keys by listener key and account.
    authenticated_clients: ConnectionGroups<(usize, u32), usize>,
    /// Keys by account. A lingering connection is in no other group.
    lingering_clients: ConnectionGroups<Option<u32>, usize>,
    lingering_byte_count: usize,
    /// The most drivers with which a listener was shared, including this one.
    driver_count: usize,
}

impl AcceptedConnections {
    pub fn new() -> Self {
        Self {
            unauthenticated_clients: Default::default(),
            unauthenticated_peers: Default::default(),
            // Normally 192: above the number of nodes, and below the peer listener's own limit.
            max_unauthenticated_peers: count_reserved_descriptors() * 3 / 16,
            authenticated_clients: Default::default(),
            lingering_clients: Default::default(),
            lingering_byte_count: 0,
            driver_count: 1,
        }
    }

    fn get_share(&self, limit: usize) -> usize {
        (limit / self.driver_count).max(MIN_SHARE)
    }

    pub fn remove(&mut self, socket_id: u64, linger: Option<&Linger>) {
        self.lingering_clients.remove(socket_id);
        self.lingering_byte_count -= linger.map_or(0, |linger| linger.output_length);
        self.unauthenticated_clients.remove(socket_id);
        self.unauthenticated_peers.remove(socket_id);
        self.authenticated_clients.remove(socket_id);
    }
}

impl OsNetwork {
    /// Closes lingering and unauthenticated connections until a new one is within the limits.
    /// Returns false if authenticated connections alone exceed them. `is_at_limit` is the result of
    /// `is_budget_exhausted` before the accept: drivers that race for the last connection each get one.
    pub(super) fn reserve_connection(&mut self, is_peer: bool, is_at_limit: bool) -> bool {
        if is_peer {
            let peers = &mut self.accepted.unauthenticated_peers;
            if peers.count_connections() >= self.accepted.max_unauthenticated_peers
                && let Some(key) = peers.evict()
                && self.connections[key].port.get_account().is_none()
            {
                self.remove_connection(key);
            }
            return true;
        }
        while is_at_limit
            && self.is_budget_exhausted()
            && let Some(key) = self.accepted.lingering_clients.evict()
        {
            self.remove_connection(key);
        }
        while (is_at_limit && self.is_budget_exhausted())
            || self.accepted.unauthenticated_clients.count_connections()
                >= self.accepted.get_share(MAX_UNAUTHENTICATED_CLIENTS)
        {
            let Some(evicted) = self.accepted.unauthenticated_clients.evict() else { return false };
            match self.connections[evicted.key].port.get_account() {
                Some(account) => self.add_authenticated_client(evicted, account),
                None => self.remove_connection(evicted.key),
            }
        }
        true
    }

    /// Unauthenticated peers use reserved descriptors instead.
    fn count_budgeted_connections(&self) -> usize {
        self.connections.len() - self.accepted.unauthenticated_peers.count_connections()
    }

    pub(super) fn is_budget_exhausted(&self) -> bool {
        self.count_budgeted_connections() >= self.budget.get_limit()
    }

    /// Updates the counts that the other drivers read.
    pub(super) fn publish_connection_counts(&self) {
        let AcceptedConnections { unauthenticated_clients, lingering_clients, .. } = &self.accepted;
        self.budget.set_open_count(self.count_budgeted_connections());
        self.budget.set_evictable_count(
            unauthenticated_clients.count_connections() + lingering_clients.count_connections(),
        );
    }

    /// Makes the close of an accepted client wait for it. This can close any lingering connection.
    pub(super) fn start_lingering(&mut self, key: usize) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let (accepted, port) = (&mut self.accepted, &connection.port);
        let (id, output_length) = (port.get_id(), port.get_output_length());
        if connection.is_peer()
            || accepted.lingering_byte_count + output_length
                > accepted.get_share(MAX_LINGERING_BYTES)
            || (accepted.unauthenticated_clients.remove(id).is_none()
                && accepted.authenticated_clients.remove(id).is_none())
        {
            return;
        }
        accepted.lingering_clients.insert(id, port.get_account(), key);
        accepted.lingering_byte_count += output_length;
        connection.linger = Some(Box::new(Linger::start(self.system.get_time(), output_length)));
        if accepted.lingering_clients.get_largest_group_size()
            > accepted.get_share(MAX_ACCOUNT_CONNECTIONS)
            && let Some(oldest_key) = accepted.lingering_clients.evict()
        {
            self.remove_connection(oldest_key);
        }
        self.schedule_read(key);
    }

    pub fn has_lingering_clients(&self) -> bool {
        self.accepted.lingering_clients.count_connections() > 0
    }

    pub(super) fn record_acceptance(&mut self, key: usize, listener_key: usize, is_peer: bool) {
        let driver_count = self.listeners[listener_key].count_drivers();
        self.accepted.driver_count = self.accepted.driver_count.max(driver_count);
        let connection = &mut self.connections[key];
        connection.is_unauthenticated = true;
        let id = connection.port.get_id();
        let host = get_source_host(connection.port.get_remote_address());
        if is_peer {
            self.accepted.unauthenticated_peers.insert(id, host, key);
        } else {
            let accepted = AcceptedConnection { key, listener_key };
            self.accepted.unauthenticated_clients.insert(id, host, accepted);
        }
    }

    /// Moves the connection to its account if its process has authenticated it. This can close any
    /// connection of that account.
    #[cold]
    pub(super) fn check_authentication(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        let Some(account) = connection.port.get_account() else { return };
        connection.is_unauthenticated = false;
        let id = connection.port.get_id();
        self.accepted.unauthenticated_peers.remove(id);
        if let Some(accepted) = self.accepted.unauthenticated_clients.remove(id) {
            self.add_authenticated_client(accepted, account);
        }
    }

    fn add_authenticated_client(&mut self, accepted: AcceptedConnection, account: u32) {
        let AcceptedConnection { key, listener_key } = accepted;
        let limit = self.accepted.get_share(MAX_ACCOUNT_CONNECTIONS);
        let clients = &mut self.accepted.authenticated_clients;
        clients.insert(self.connections[key].port.get_id(), (listener_key, account), key);
        if clients.get_largest_group_size() > limit
            && let Some(oldest_key) = clients.evict()
        {
            self.remove_connection(oldest_key);
        }
    }
}
