//! The orders that a pending cancel on disconnect must leave, because an auxiliary login entered them.

use crate::copy_on_write::{SharedMap, Transient};
use crate::sessions::SessionRecord;
use lotus_types::{OrderId, Quantity, ReportKind, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Holds only live orders.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ExemptOrders {
    sessions: SharedMap<SessionId, BTreeSet<(Symbol, OrderId)>>,
    /// Removed sets. Each later report frees more of them than it can add, so no attach frees many.
    #[serde(skip)]
    discarded: Transient<Vec<std::collections::btree_set::IntoIter<(Symbol, OrderId)>>>,
}

impl ExemptOrders {
    pub fn contains_order(&self, session: SessionId, symbol: Symbol, order_id: OrderId) -> bool {
        self.sessions.get(&session).is_some_and(|orders| orders.contains(&(symbol, order_id)))
    }

    pub fn contains_session(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&session)
    }

    /// Makes the policy of an ordinary login cover all of the session's orders.
    pub fn remove_session(&mut self, session: SessionId) {
        if !self.contains_session(session) {
            return;
        }
        let orders = self.sessions.remove(&session).filter(|orders| !orders.is_empty());
        self.discarded.extend(orders.map(BTreeSet::into_iter));
    }

    /// Follows a report of a session whose last login is auxiliary.
    #[cold]
    pub fn handle_report(&mut self, record: &SessionRecord, symbol: Symbol, kind: &ReportKind) {
        self.discarded.pop_if(|orders| orders.nth(1).is_none());
        let orders = self.sessions.entry(record.session).or_default();
        match *kind {
            ReportKind::Accepted { order_id, .. } if record.cancel_on_disconnect => {
                orders.insert((symbol, order_id));
            }
            ReportKind::Replaced { order_id, new_order_id, .. } => {
                let was_exempt = orders.remove(&(symbol, order_id));
                orders.extend(was_exempt.then_some((symbol, new_order_id)));
            }
            ReportKind::Canceled { order_id, .. }
            | ReportKind::Executed { order_id, open_quantity: Quantity(0), .. } => {
                orders.remove(&(symbol, order_id));
            }
            _ => {}
        }
        if orders.is_empty() {
            self.remove_session(record.session);
        }
    }
}
