//! What a session's next login gets of the aliases.
//!
//! A FIX reset stays on its connection, and keeps them all. No log has the refused replaces of a native
//! connection, and no restarted client can announce them. When it ends, the gateway therefore sends
//! them to their partitions. It also keeps their new ids for the next connection at this node, which
//! needs neither a commit nor cluster version 5.

use super::{Aliases, get_created_key};
use crate::Gateway;
use crate::member::Member;
use lotus_frames::Upstream;
use lotus_ledger::{FailedReplace, FailedReplaces};
use lotus_types::{OrderId, PartitionId, Request, SessionId, Symbol, charge_reductions};
use std::collections::BTreeMap;

/// The ended connections whose replaces one partition has yet to record. Overflow drops the oldest.
const MAX_UNRECORDED_COUNT: usize = 1024;
/// The requests in flight that are examined when a connection ends.
const MAX_SCAN_COUNT: usize = 256;
/// Only the last refused replaces are passed on, which bounds what a node keeps for a session.
const MAX_REFUSED_COUNT: usize = 64;

/// The failed replaces that each partition has yet to record, by login epoch and session.
pub(crate) type UnrecordedReplaces = BTreeMap<PartitionId, BTreeMap<(u64, SessionId), Upstream>>;

impl Aliases {
    /// Records that `request` has had no effect, and that the ledger may not know its order.
    pub fn record_refusal(&mut self, request: &Request) {
        if request.action.changes_order_id() {
            if self.refused_keys.len() == MAX_REFUSED_COUNT {
                self.refused_keys.pop_front();
            }
            self.refused_keys.extend(get_created_key(request));
        }
    }

    /// Returns the refused replaces and the `unanswered` ones that may still lead to a live order,
    /// oldest first. An unanswered one may be lost, or rejected because it names an alias.
    pub(super) fn list_failed_replaces<'a>(
        &mut self,
        unanswered: impl Iterator<Item = &'a Request>,
    ) -> Vec<FailedReplace> {
        let unanswered = unanswered.inspect(|_| charge_reductions(1));
        let unanswered = unanswered.filter(|request| request.action.changes_order_id());
        let mut keys =
            Vec::from_iter(unanswered.filter_map(get_created_key).take(MAX_REFUSED_COUNT));
        keys.extend(&self.refused_keys);
        keys.sort_unstable_by_key(|key| key.2);
        let find_replace = |key @ (symbol, new_order_id, _)| {
            // Its state does not count, because a report that is under way can change that.
            let link = self.links.get_mut(key).filter(|link| !link.data.is_exhausted)?;
            Some(FailedReplace { symbol, order_id: link.get_previous()?.0, new_order_id })
        };
        keys.into_iter().filter_map(find_replace).collect()
    }

    /// Returns the new ids of the refused replaces that may still stand for a live order.
    fn take_refused_ids(&mut self) -> Vec<(Symbol, OrderId)> {
        let keys = self.refused_keys.drain(..);
        let keys =
            keys.filter(|&key| self.links.get_mut(key).is_some_and(|it| !it.data.is_exhausted));
        keys.map(|(symbol, order_id, _)| (symbol, order_id)).collect()
    }
}

impl Gateway {
    /// Sends `replaces` if the stream to `partition` is open, and keeps them until it has recorded them.
    fn submit_failed_replaces(&self, partition: PartitionId, replaces: FailedReplaces) {
        let key = (replaces.login_epoch, replaces.session);
        let item = Upstream::FailedReplaces(Box::new(replaces));
        if let Some(stream) = self.routes[usize::from(partition.0)].get().get_stream() {
            self.send_upstream(partition, stream, &item);
        }
        let mut partitions = self.unrecorded_replaces.borrow_mut();
        let items = partitions.entry(partition).or_default();
        if items.len() == MAX_UNRECORDED_COUNT {
            items.pop_first();
        }
        items.insert(key, item);
    }

    /// Sends the replaces that `partition` has yet to record on its new stream.
    pub(crate) fn resend_failed_replaces(&self, partition: PartitionId) {
        let Some(stream) = self.routes[usize::from(partition.0)].get().get_stream() else { return };
        let items = self.unrecorded_replaces.borrow().get(&partition).cloned();
        for item in items.into_iter().flat_map(BTreeMap::into_values) {
            charge_reductions(2);
            self.send_upstream(partition, stream, &item);
        }
    }

    pub(crate) fn remove_failed_replaces(&self, partition: PartitionId, key: (u64, SessionId)) {
        let mut partitions = self.unrecorded_replaces.borrow_mut();
        partitions.entry(partition).or_default().remove(&key);
    }
}

impl Member {
    /// Takes over the aliases of `previous`, the same connection's login before a reset of its
    /// numbers, which has had every outcome.
    pub fn inherit_aliases(&mut self, previous: &mut Self) {
        let Some(aliases) = previous.aliases.take() else { return };
        let has_position = |symbol: Symbol| {
            let partition = symbol.get_partition(self.gateway.get_partition_count());
            previous.attachments[usize::from(partition.0)].cursor.observed_number > 0
        };
        charge_reductions(aliases.links.get_count() / 8);
        // No later replay gives its verdict on a resent request.
        if aliases.resend_count == 0 && aliases.links.iterate_symbols().all(has_position) {
            // The links are ordered by request id.
            (self.aliases, self.last_request_id) = (Some(aliases), previous.last_request_id);
            for (attachment, previous) in self.attachments.iter_mut().zip(&previous.attachments) {
                attachment.cursor.observed_number = previous.cursor.observed_number;
            }
        }
    }

    /// Drops the inherited aliases if the replays, which start after `report_numbers`, omit reports
    /// that they lack. Another engine has then confirmed those. It must precede any request.
    pub fn check_inherited_aliases(&mut self, report_numbers: &[u64]) {
        let mut pairs = self.attachments.iter().zip(report_numbers);
        if pairs.any(|(it, &number)| (1..number).contains(&it.cursor.observed_number)) {
            self.aliases = None;
            self.attachments.iter_mut().for_each(|it| it.cursor.observed_number = 0);
        }
    }

    /// Passes those ids on when the connection ends. A FIX session has its checkpoint instead.
    pub fn store_refused_ids(&mut self) {
        let (gateway, session, login_epoch) = (&self.gateway, self.session, self.login.epoch);
        let Some(aliases) = self.aliases.as_mut().filter(|_| self.adapter.is_none()) else {
            return;
        };
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        if gateway.peers.get_cluster_version() >= 5 {
            let in_flight = self.attachments.iter().flat_map(|it| it.queue.in_flight.iter().rev());
            let unanswered = in_flight.take(MAX_SCAN_COUNT).map(|entry| &entry.request);
            for replace in aliases.list_failed_replaces(unanswered) {
                let partition = replace.symbol.get_partition(gateway.get_partition_count());
                partitions.entry(partition).or_default().push(replace);
            }
        }
        if let ids = aliases.take_refused_ids()
            && !ids.is_empty()
        {
            gateway.hub.store_refused_ids(session, ids);
        }
        for (partition, replaces) in partitions {
            gateway.submit_failed_replaces(
                partition,
                FailedReplaces { session, login_epoch, replaces },
            );
        }
    }

    /// Takes the ids that an earlier connection has left, as if the client had announced each.
    pub fn load_refused_ids(&mut self) {
        for (symbol, order_id) in self.gateway.hub.take_refused_ids(self.session) {
            charge_reductions(1);
            let key = (symbol, order_id, self.last_request_id);
            self.get_aliases().record_lost_alias(key);
        }
    }
}
