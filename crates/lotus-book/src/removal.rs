//! Removal of orders by the venue. It works in every phase, and in steps of bounded cost.

use crate::pool::VISITS_PER_STEP;
use crate::waiting::WaitingClass;
use crate::{Book, BookHead, Event, OrderPool, RestingOrder, SelectedOrder};
use lotus_types::{CancelReason, OrderId, Sequence, SessionId, TimeInForce};
use serde::{Deserialize, Serialize};
use std::ops::DerefMut;

/// One step of the expiry passes over at most this many orders for each that it may cancel.
const VISITS_PER_CANCEL: usize = 16;

/// Where the expiry of day orders continues: at the rank that this order has, or had, in the order
/// of [`Book::iterate_orders`]. The default is the start. Equal books give equal cursors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCursor(pub(crate) Option<RestingOrder>);

/// The search for the successor of a cursor's order, which has been canceled.
pub(crate) struct CursorSearch {
    /// The cursor, and the book's last event at the time of the search.
    key: (ExpiryCursor, Sequence),
    /// The next order to examine, or `None` at the end of the book.
    next_order: Option<RestingOrder>,
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Cancels one order, if it is in the book.
    pub(crate) fn cancel_order(
        &mut self,
        session: SessionId,
        order_id: OrderId,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) {
        if let Some(slot) = self.find_slot(session, order_id) {
            self.cancel_selected_order(&SelectedOrder { session, order_id, slot }, reason, events);
        }
    }

    pub(crate) fn cancel_selected_order(
        &mut self,
        &SelectedOrder { session, order_id, slot }: &SelectedOrder,
        reason: CancelReason,
        events: &mut Vec<Event>,
    ) {
        let order = &self.store.pool.orders[slot];
        assert_eq!(
            (order.book, order.session, order.order_id),
            (self.store.book, session, order_id),
            "slot {slot} holds another order"
        );
        self.cancel_slot(slot, reason, events);
    }

    /// Takes one step in finding the first order from `cursor` on. After the last step it returns
    /// that order, if there is one.
    pub(crate) fn seek_cursor(&mut self, cursor: ExpiryCursor) -> Option<Option<RestingOrder>> {
        let Some(start) = cursor.0.filter(|start| self.store.find_position(start).is_none()) else {
            return Some(self.iterate_orders_from(cursor.0).next());
        };
        let key = (cursor, self.get_last_sequence());
        let first_order = match &self.head.cursor_search {
            Some(search) if search.key == key => search.next_order,
            _ => Some(RestingOrder { reference: Sequence(0), ..start }),
        };
        let is_ahead = |order: &RestingOrder| {
            (order.side, order.price) == (start.side, start.price)
                && order.reference < start.reference
        };
        let next_order = first_order.and_then(|order| {
            let mut orders = self.iterate_orders_from(Some(order)).enumerate();
            Some(orders.find(|(index, order)| *index == VISITS_PER_STEP || !is_ahead(order))?.1)
        });
        self.head.cursor_search = Some(Box::new(CursorSearch { key, next_order }));
        (!next_order.as_ref().is_some_and(is_ahead)).then_some(next_order)
    }

    /// Cancels up to `limit` day orders from `cursor` on, in priority order after the waiting ones.
    /// Returns where to continue, or `None` at the end. Between steps the book must accept only cancels.
    pub fn expire_orders(
        &mut self,
        cursor: ExpiryCursor,
        limit: usize,
        events: &mut Vec<Event>,
    ) -> Option<ExpiryCursor> {
        if self.expire_waiting_orders(WaitingClass::DAY_ORDERS, limit, events) > 0 {
            return Some(cursor);
        }
        let start = std::iter::repeat_with(|| self.seek_cursor(cursor)).flatten().next()??;
        let (mut expired, mut next_cursor) = (Vec::new(), None);
        for (visit_count, order) in self.store.iterate_orders_from(Some(start)).enumerate() {
            if expired.len() == limit || visit_count == limit * VISITS_PER_CANCEL {
                next_cursor = Some(ExpiryCursor(Some(RestingOrder {
                    first_reference: Sequence(0),
                    ..order
                })));
                break;
            }
            if order.time_in_force == TimeInForce::Day {
                let key = self.store.create_key(order.session, order.order_id);
                self.store.prefetch_key(key);
                expired.push(key);
            }
        }
        let find_slot = |key| self.store.find_slot(key).expect("the order rests");
        let slots = Vec::from_iter(expired.into_iter().map(find_slot));
        for &slot in &slots {
            self.store.pool.prefetch_removal(slot);
            self.store.pool.levels.prefetch_level_removal(self.store.pool.orders[slot].level);
        }
        for slot in slots {
            self.cancel_slot(slot, CancelReason::Expired, events);
        }
        next_cursor
    }
}
