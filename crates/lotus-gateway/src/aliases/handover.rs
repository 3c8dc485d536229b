//! Passes the new ids of refused replaces to the session's next native connection at this node.
//!
//! No log has such a replace, and a restarted client cannot announce it with `LostAlias`.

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
