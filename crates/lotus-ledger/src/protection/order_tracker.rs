//! Follows the ids of one session's orders in one instrument, for an operator's cancel.
//!
//! A member can replace an order faster than any search finds its id. So the cancel names the id
//! that the order had at the start of a tracker, which does not change.

use lotus_types::{OrderId, ReportKind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Its size is bounded by the orders that were live at its start and those that are live now.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OrderTracker {
    /// By current id, for each live order that has had a report. It is `None` for a later order.
    start_ids: BTreeMap<OrderId, Option<OrderId>>,
    /// By id at the start, for each order that has had a report. It is `None` once that has ended.
    current_ids: BTreeMap<OrderId, Option<OrderId>>,
}

impl OrderTracker {
    /// Applies one of the session's reports in the instrument.
    pub fn add_report(&mut self, kind: &ReportKind) {
        let (previous_id, current_id) = match *kind {
            ReportKind::Accepted { order_id, .. } => (None, Some(order_id)),
            ReportKind::Replaced { order_id, new_order_id, open_quantity, .. } => {
                (Some(order_id), (open_quantity.0 > 0).then_some(new_order_id))
            }
            ReportKind::Executed { order_id, open_quantity, .. } if open_quantity.0 == 0 => {
                (Some(order_id), None)
            }
            ReportKind::Canceled { order_id, .. } => (Some(order_id), None),
            _ => return,
        };
        let start_id = previous_id.and_then(|id| self.find_start_id(id));
        previous_id.and_then(|id| self.start_ids.remove(&id));
        self.start_ids.extend(current_id.map(|id| (id, start_id)));
        self.current_ids.extend(start_id.map(|id| (id, current_id)));
    }

    /// Returns the id at the start of the live order `current_id`, unless it has entered since.
    pub fn find_start_id(&self, current_id: OrderId) -> Option<OrderId> {
        find_counterpart(current_id, &self.start_ids, &self.current_ids)
    }

    /// Returns the id of the order that had `start_id` at the start, unless it has ended.
    pub fn find_current_id(&self, start_id: OrderId) -> Option<OrderId> {
        find_counterpart(start_id, &self.current_ids, &self.start_ids)
    }
}

/// An id that neither map has is unchanged.
fn find_counterpart(
    id: OrderId,
    map: &BTreeMap<OrderId, Option<OrderId>>,
    inverse: &BTreeMap<OrderId, Option<OrderId>>,
) -> Option<OrderId> {
    map.get(&id).copied().unwrap_or_else(|| (!inverse.contains_key(&id)).then_some(id))
}
