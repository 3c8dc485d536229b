//! What the gateways of one node share (`journal/gateway-shards.md`).
//!
//! To the cluster each is a gateway of its own. A member cannot choose among them, so its limits
//! count at all of them together. A lock is held only for a lookup or one page, and no request takes one.

use crate::throttle::{FirmBucket, SessionBuckets};
use lotus_types::{FirmId, GatewayId, OrderId, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The connections that [`GatewayHub::list_connections`] copies under one lock.
const PAGE_LENGTH: usize = 256;

/// One order-entry connection that is logged in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionView {
    /// The session.
    pub session: SessionId,
    /// Its firm.
    pub firm: FirmId,
    /// The gateway's node.
    pub node: u16,
    /// `fix` or `native`.
    pub protocol: String,
    /// The member's end of the connection.
    pub address: SocketAddr,
}

/// A session and the token of its login.
type ConnectionKey = (SessionId, u64);

pub(crate) struct ConnectionRecord {
    pub gateway: GatewayId,
    pub firm: FirmId,
    pub address: SocketAddr,
    pub is_fix: bool,
    /// Whether its FIX `Logon` has been answered.
    pub is_logged_on: AtomicBool,
}

#[derive(Default)]
struct FirmState {
    bucket: Arc<FirmBucket>,
    /// By shard.
    connection_counts: [u32; GatewayId::MAX_SHARD_COUNT as usize],
    /// How many of those are not 0.
    gateway_count: Arc<AtomicU32>,
}

#[derive(Default)]
struct Tables {
    firms: BTreeMap<FirmId, FirmState>,
    session_buckets: BTreeMap<SessionId, Arc<SessionBuckets>>,
    /// The new ids of the replaces that each session's last connection was refused.
    refused_ids: BTreeMap<SessionId, Vec<(Symbol, OrderId)>>,
    connections: BTreeMap<ConnectionKey, Arc<ConnectionRecord>>,
    /// By shard.
    open_route_counts: BTreeMap<u8, Arc<AtomicU16>>,
}

impl Tables {
    fn count_connection(&mut self, record: &ConnectionRecord, change: i32) {
        let firm = self.firms.entry(record.firm).or_default();
        let count = &mut firm.connection_counts[usize::from(record.gateway.get_shard())];
        *count = count.saturating_add_signed(change);
        let gateway_count = firm.connection_counts.iter().filter(|&&count| count > 0).count();
        firm.gateway_count.store(gateway_count as u32, Relaxed);
    }
}

/// The state that the gateways of one node share. Any thread may use it.
#[derive(Clone, Default)]
pub struct GatewayHub(Arc<Mutex<Tables>>);

impl GatewayHub {
    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        // No update panics halfway.
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the number of connections that are logged in at any of the gateways.
    pub fn get_session_count(&self) -> usize {
        self.lock_tables().connections.len()
    }

    /// Returns the number of partitions to whose leader a stream is open, at the gateway that has the fewest.
    pub fn get_open_route_count(&self) -> usize {
        let tables = self.lock_tables();
        tables.open_route_counts.values().map(|count| count.load(Relaxed)).min().unwrap_or(0).into()
    }

    /// Returns the connections that are logged in, in order of session. Its time is not bounded, so a
    /// scheduler must not call it.
    pub fn list_connections(&self) -> Vec<ConnectionView> {
        let (mut views, mut next_key) = (Vec::new(), Some((SessionId(0), 0)));
        while let Some(first_key) = next_key {
            let mut page = Vec::with_capacity(PAGE_LENGTH + 1);
            let tables = self.lock_tables();
            let entries = tables.connections.range(first_key..).take(PAGE_LENGTH + 1);
            page.extend(entries.map(|(&key, record)| (key, record.clone())));
            drop(tables);
            next_key = page.get(PAGE_LENGTH).map(|&(key, _)| key);
            views.extend(page.iter().take(PAGE_LENGTH).map(|((session, _), record)| {
                ConnectionView {
                    session: *session,
                    firm: record.firm,
                    node: record.gateway.get_node().0,
                    protocol: if record.is_fix { "fix" } else { "native" }.to_owned(),
                    address: record.address,
                }
            }));
        }
        views
    }

    /// Returns where the gateway `shard` publishes its number of open routes.
    pub(crate) fn add_gateway(&self, shard: u8) -> Arc<AtomicU16> {
        self.lock_tables().open_route_counts.entry(shard).or_default().clone()
    }

    pub(crate) fn get_firm_bucket(&self, firm: FirmId) -> Arc<FirmBucket> {
        self.lock_tables().firms.entry(firm).or_default().bucket.clone()
    }

    /// Returns the number of gateways at which `firm` has a connection.
    pub(crate) fn get_gateway_count(&self, firm: FirmId) -> Arc<AtomicU32> {
        self.lock_tables().firms.entry(firm).or_default().gateway_count.clone()
    }

    pub(crate) fn get_session_buckets(&self, session: SessionId) -> Arc<SessionBuckets> {
        self.lock_tables().session_buckets.entry(session).or_default().clone()
    }

    pub(crate) fn store_refused_ids(&self, session: SessionId, ids: Vec<(Symbol, OrderId)>) {
        self.lock_tables().refused_ids.insert(session, ids);
    }

    pub(crate) fn take_refused_ids(&self, session: SessionId) -> Vec<(Symbol, OrderId)> {
        self.lock_tables().refused_ids.remove(&session).unwrap_or_default()
    }

    /// Lists the connection until the result is dropped.
    pub(crate) fn add_connection(&self, key: ConnectionKey, record: ConnectionRecord) -> HubEntry {
        let (record, mut tables) = (Arc::new(record), self.lock_tables());
        tables.count_connection(&record, 1);
        tables.connections.insert(key, record.clone());
        HubEntry { hub: self.clone(), key, record }
    }

    /// Returns whether a connection of `session` is logged in at any of the gateways.
    pub(crate) fn has_connection(&self, session: SessionId) -> bool {
        self.lock_tables().connections.range((session, 0)..=(session, u64::MAX)).next().is_some()
    }

    /// Returns whether a FIX connection of `session` is logged on at a gateway other than `shard`.
    pub(crate) fn is_logged_on_elsewhere(&self, session: SessionId, shard: u8) -> bool {
        let tables = self.lock_tables();
        let mut entries = tables.connections.range((session, 0)..=(session, u64::MAX));
        entries.any(|(_, it)| it.gateway.get_shard() != shard && it.is_logged_on.load(Relaxed))
    }
}

/// A connection's entry in the hub. Dropping it removes the entry, also when its session crashes.
pub(crate) struct HubEntry {
    hub: GatewayHub,
    key: ConnectionKey,
    record: Arc<ConnectionRecord>,
}

impl HubEntry {
    pub fn set_logged_on(&self, is_logged_on: bool) {
        self.record.is_logged_on.store(is_logged_on, Relaxed);
    }
}

impl Drop for HubEntry {
    fn drop(&mut self) {
        let mut tables = self.hub.lock_tables();
        tables.count_connection(&self.record, -1);
        tables.connections.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::NodeId;

    fn add_connection(hub: &GatewayHub, session: u32, shard: u8) -> HubEntry {
        let record = ConnectionRecord {
            gateway: GatewayId::new(NodeId(3), shard),
            firm: FirmId(1),
            address: ([127, 0, 0, 1], 1).into(),
            is_fix: true,
            is_logged_on: false.into(),
        };
        hub.add_connection((SessionId(session), shard.into()), record)
    }

    #[test]
    fn lists_each_connection_of_every_shard_once_until_it_ends() {
        let hub = GatewayHub::default();
        let mut entries =
            Vec::from_iter((0..1000).map(|id| add_connection(&hub, id, id as u8 % 3)));
        entries.truncate(2 * PAGE_LENGTH + 1);

        let sessions = Vec::from_iter(hub.list_connections().iter().map(|view| view.session.0));

        assert_eq!((sessions, hub.get_session_count()), (Vec::from_iter(0..513), 513));
    }

    #[test]
    fn counts_the_gateways_at_which_a_firm_has_a_connection() {
        let hub = GatewayHub::default();
        let gateway_count = hub.get_gateway_count(FirmId(1));
        let mut entries =
            Vec::from([(1, 0), (2, 0), (3, 5)].map(|(id, shard)| add_connection(&hub, id, shard)));

        let counts = [3, 2, 1, 0].map(|length| {
            entries.truncate(length);
            gateway_count.load(Relaxed)
        });

        assert_eq!(counts, [2, 1, 1, 0]);
    }

    #[test]
    fn finds_a_fix_session_only_while_it_is_logged_on_at_another_shard() {
        let hub = GatewayHub::default();
        let check_shards = || [0, 1].map(|shard| hub.is_logged_on_elsewhere(SessionId(7), shard));
        let entry = add_connection(&hub, 7, 1);
        assert_eq!(check_shards(), [false, false]);

        entry.set_logged_on(true);
        assert_eq!(check_shards(), [true, false]);

        drop(entry);
        assert_eq!(check_shards(), [false, false]);
    }
}
