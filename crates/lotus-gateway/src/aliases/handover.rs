//! What a session's next login gets of the aliases.
//!
//! A FIX reset stays on its connection, and keeps them all. The next native connection at this node
//! gets the new ids of the refused replaces, which no log has and no restarted client can announce.

use super::{Aliases, get_created_key};
use crate::member::Member;
use lotus_types::{OrderId, Request, Symbol};

/// Only the last refused replaces are passed on, which bounds what a node keeps for a session.
const MAX_REFUSED_COUNT: usize = 64;

impl Aliases {
    /// Records that `request` has had no effect and no report.
    pub fn record_refusal(&mut self, request: &Request) {
        if request.action.changes_order_id() {
            if self.refused_keys.len() == MAX_REFUSED_COUNT {
                self.refused_keys.pop_front();
            }
            self.refused_keys.extend(get_created_key(request));
        }
    }

    /// Returns the new ids of the refused replaces that may still stand for a live order.
    fn take_refused_ids(&mut self) -> Vec<(Symbol, OrderId)> {
        let keys = self.refused_keys.drain(..).filter(|&key| {
            self.links
                .get_mut(key)
                .is_some_and(|link| link.state.is_valid() && !link.data.is_exhausted)
        });
        keys.map(|(symbol, order_id, _)| (symbol, order_id)).collect()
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
        lotus_types::charge_reductions(aliases.links.get_count() / 8);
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

    /// Leaves those ids at the node when the connection ends. A FIX session has its checkpoint instead.
    pub fn store_refused_ids(&mut self) {
        let aliases = self.aliases.as_mut().filter(|_| self.adapter.is_none());
        if let Some(ids) = aliases.map(|it| it.take_refused_ids()).filter(|ids| !ids.is_empty()) {
            self.gateway.hub.store_refused_ids(self.session, ids);
        }
    }

    /// Takes the ids that an earlier connection has left, as if the client had announced each.
    pub fn load_refused_ids(&mut self) {
        for (symbol, order_id) in self.gateway.hub.take_refused_ids(self.session) {
            lotus_types::charge_reductions(1);
            let key = (symbol, order_id, self.last_request_id);
            self.get_aliases().record_lost_alias(key);
        }
    }
}
