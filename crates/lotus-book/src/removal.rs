//! Removal of orders by the venue. It works in every phase, and in steps of bounded cost.

use crate::{Book, Event, RestingOrder};
use lotus_types::{CancelReason, OrderId, SessionId, TimeInForce};
use serde::{Deserialize, Serialize};

/// One step of the expiry passes over at most this many orders for each that it may cancel.
const VISITS_PER_CANCEL: usize = 16;

/// Where the expiry of day orders continues: at the rank that this order has, or had, in the order
/// of [`Book::iterate_orders`]. The default is the start. Equal books give equal cursors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCursor(pub(crate) Option<RestingOrder>);

impl Book {
    /// Cancels one order and returns true, unless it is not in the book.
    pub fn cancel_order(
        &mut self,
        session: SessionId,
        order_id: OrderId,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) -> bool {
        let Some(slot) = self.find_slot(session, order_id) else { return false };
        self.cancel_slot(slot, reason, events);
        self.store.shrink_if_sparse();
        true
    }

    /// Visits the orders in `max_slot_count` storage slots from `cursor`, which starts at 0.
    /// Returns the next cursor, or `None` at the end. The order of the visits differs between equal
    /// books, and any change to the book invalidates the cursor.
    pub fn scan_orders(
        &self,
        cursor: usize,
        max_slot_count: usize,
        visit: impl FnMut(&RestingOrder),
    ) -> Option<usize> {
        self.store.scan_slots(cursor, max_slot_count, visit)
    }

    /// Cancels up to `limit` day orders from `cursor` on, in priority order. Returns where to
    /// continue, or `None` at the end. Between steps the book must accept only cancels.
    pub fn expire_orders(
        &mut self,
        cursor: ExpiryCursor,
        limit: usize,
        events: &mut Vec<Event>,
    ) -> Option<ExpiryCursor> {
        let (mut expired, mut next_cursor) = (Vec::new(), None);
        for (visit_count, order) in self.store.iterate_orders_from(cursor.0).enumerate() {
            if expired.len() == limit || visit_count == limit * VISITS_PER_CANCEL {
                next_cursor = Some(ExpiryCursor(Some(order)));
                break;
            }
            if order.time_in_force == TimeInForce::Day {
                expired.push((order.session, order.order_id));
            }
        }
        for (session, order_id) in expired {
            self.cancel_order(session, order_id, CancelReason::Expired, events);
        }
        next_cursor
    }
}
