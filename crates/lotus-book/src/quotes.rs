//! The usual entry of a mass quote, which replaces two quotes that have not traded.

use crate::arena::NIL;
use crate::{Book, BookHead, BookRef, Event, OrderPool, RestingOrder};
use lotus_types::{
    Action, OrderId, OrderOptions, Origin, Quantity, QuoteEntry, Sequence, Side, TimeInForce,
    TradingPhase,
};
use std::ops::DerefMut;

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Replaces the session's quotes as `entry` says, with one event for each that changes, and
    /// returns whether both sides are done. It stops before a side that needs anything else, or whose
    /// replace fails or is not allowed.
    #[inline(always)]
    pub fn replace_quotes(
        &mut self,
        origin: &Origin,
        entry: &QuoteEntry,
        is_allowed: impl Fn(&Action, BookRef) -> bool,
        events: &mut Vec<Event>,
    ) -> bool {
        let (Some(bid_slot), Some(offer_slot)) = (
            self.find_untraded_quote(origin, Side::Buy),
            self.find_untraded_quote(origin, Side::Sell),
        ) else {
            return false;
        };
        if self.head.state.phase != TradingPhase::Continuous || entry.is_crossed() {
            return false;
        }
        self.prepare_change();
        let mut sides = [(Side::Buy, bid_slot), (Side::Sell, offer_slot)];
        if entry.is_offer_first(self.store.get_order(offer_slot).price) {
            sides.reverse();
        }
        for (side, slot) in sides {
            let ((price, quantity), order_id) =
                (entry.get_side(side), OrderId::from_quote_side(side));
            // The constants remove the tests of the options.
            let previous = RestingOrder {
                order_id,
                side,
                hidden_quantity: Quantity(0),
                executed_quantity: Quantity(0),
                traded_value: 0,
                time_in_force: TimeInForce::Day,
                options: OrderOptions::QUOTE,
                first_reference: Sequence(0),
                ..self.store.get_order(slot)
            };
            if (previous.price, previous.open_quantity) == (price, quantity) {
                continue;
            }
            let action = Action::create_replace(order_id, side, price, quantity);
            let terms = (side, price, quantity);
            if quantity.0 == 0
                || !is_allowed(&action, Book::open(&*self.head, &*self.store.pool))
                || self.replace_order(origin, (slot, previous), order_id, terms, events).is_err()
            {
                return false;
            }
        }
        true
    }

    #[inline(always)]
    fn find_untraded_quote(&self, origin: &Origin, side: Side) -> Option<u32> {
        let key = self.store.create_key(origin.session, OrderId::from_quote_side(side));
        self.store.find_slot(key).filter(|&slot| {
            let order = &self.store.pool.orders[slot];
            (order.extension, order.side, order.time_in_force) == (NIL, side, TimeInForce::Day)
                && order.is_post_only
                && order.self_trade_prevention.is_none()
        })
    }
}
