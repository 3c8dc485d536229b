//! The matching rules.
//!
//! Every action is validated completely before it changes anything. Arithmetic cannot overflow:
//! an order's open and executed quantities add up to at most `Quantity::MAX`, sums over orders
//! have 128 bits, and prices are only compared.

use crate::event::{Event, EventKind, ReplaceEffect};
use crate::store::{OrderKey, OrderStore, RestingOrder};
use lotus_types::{
    Action, Instrument, OrderId, Price, Quantity, RejectReason, Sequence, SessionId, Side,
    TimeInForce,
};
use std::fmt;

/// The order book of one instrument. Orders are keyed by session and order id.
pub struct Book {
    pub(crate) instrument: Instrument,
    pub(crate) store: OrderStore,
    pub(crate) last_sequence: Sequence,
    pub(crate) is_halted: bool,
}

/// A new or repriced order that is not in the book.
struct IncomingOrder {
    key: OrderKey,
    side: Side,
    limit: Option<Price>,
    open_quantity: Quantity,
    executed_quantity: Quantity,
}

impl Book {
    /// Creates an empty book. Members choose order ids, so `hash_seed` should be unpredictable to
    /// them. It has no effect on events or on the encoding.
    pub fn new(instrument: Instrument, hash_seed: u64) -> Self {
        let store = OrderStore::new(hash_seed);
        Self { instrument, store, last_sequence: Sequence(0), is_halted: false }
    }

    /// Returns the reference data.
    pub fn get_instrument(&self) -> Instrument {
        self.instrument
    }

    /// Changes the tick and lot size for later requests. Resting orders stay as they are.
    pub fn set_instrument(&mut self, instrument: Instrument) {
        assert_eq!(instrument.symbol, self.instrument.symbol, "a book cannot change its symbol");
        self.instrument = instrument;
    }

    /// Returns the sequence number of the latest event, or 0 before the first.
    pub fn get_last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    /// Returns the number of resting orders.
    pub fn get_order_count(&self) -> usize {
        self.store.get_order_count()
    }

    /// Returns whether the book accepts only cancels.
    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Returns whether `session` has a resting order named `order_id`.
    pub fn contains_order(&self, session: SessionId, order_id: OrderId) -> bool {
        self.store.find_slot(self.store.create_key(session, order_id)).is_some()
    }

    /// Returns bids and then offers, best price first, each level in queue order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = RestingOrder> {
        self.store.iterate_orders()
    }

    /// Rejects new orders and replaces from now on. Every call takes a sequence number.
    pub fn halt(&mut self) -> Event {
        self.is_halted = true;
        self.create_event(EventKind::Halted)
    }

    /// Applies an action of `session` and appends its events, the acknowledgement first.
    /// A rejection changes nothing and appends nothing.
    pub fn apply(
        &mut self,
        session: SessionId,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        if self.is_halted && !action.is_cancel() {
            return Err(RejectReason::Halted);
        }
        let key = self.store.create_key(session, action.get_order_id());
        match *action {
            Action::New { side, price, quantity, time_in_force, .. } => {
                let order = self.validate_order(key, side, price, quantity)?;
                self.enter_order(order, time_in_force, events);
            }
            Action::Cancel { .. } => {
                let slot = self.store.find_slot(key).ok_or(RejectReason::UnknownOrder)?;
                self.cancel_order(slot, events);
            }
            Action::Replace { new_order_id, side, price, quantity, .. } => {
                let slot = self.store.find_slot(key).ok_or(RejectReason::UnknownOrder)?;
                if self.store.get_order(slot).side != side {
                    return Err(RejectReason::SideMismatch);
                }
                let new_key = self.store.create_key(session, new_order_id);
                let order = self.validate_order(new_key, side, Some(price), quantity)?;
                self.replace_order(slot, order, price, events);
            }
        }
        self.store.shrink_if_sparse();
        Ok(())
    }

    #[inline(always)]
    fn validate_order(
        &self,
        key: OrderKey,
        side: Side,
        limit: Option<Price>,
        quantity: Quantity,
    ) -> Result<IncomingOrder, RejectReason> {
        let is_valid = |value: u64, maximum: u64, step: u64| {
            (1..=maximum).contains(&value) && value.is_multiple_of(step)
        };
        let Instrument { tick_size, lot_size, .. } = self.instrument;
        if !is_valid(quantity.0, Quantity::MAX.0, lot_size.0) {
            return Err(RejectReason::InvalidQuantity);
        }
        if limit.is_some_and(|price| !is_valid(price.0, Price::MAX.0, tick_size.0)) {
            return Err(RejectReason::InvalidPrice);
        }
        if self.store.find_slot(key).is_some() {
            return Err(RejectReason::DuplicateOrderId);
        }
        Ok(IncomingOrder {
            key,
            side,
            limit,
            open_quantity: quantity,
            executed_quantity: Quantity(0),
        })
    }

    #[inline(always)]
    fn enter_order(
        &mut self,
        order: IncomingOrder,
        time_in_force: TimeInForce,
        events: &mut Vec<Event>,
    ) {
        let IncomingOrder { key, side, limit, open_quantity: quantity, .. } = order;
        let resting_price = limit.filter(|_| time_in_force == TimeInForce::Day);
        let is_crossing = self.store.find_maker(side, limit).is_some();
        events.push(self.create_event(EventKind::Accepted {
            session: key.session,
            order_id: key.order_id,
            side,
            price: limit,
            quantity,
            time_in_force,
            is_resting: resting_price.is_some() && !is_crossing,
        }));
        if let (Some(price), false) = (resting_price, is_crossing) {
            self.rest_order(&order, price);
        } else if time_in_force == TimeInForce::FillOrKill
            && !self.store.can_fill(side, limit, quantity)
        {
            self.drop_remainder(&order, events);
        } else {
            self.match_order(order, resting_price, events);
        }
    }

    #[inline(always)]
    fn cancel_order(&mut self, slot: u32, events: &mut Vec<Event>) {
        let RestingOrder { session, order_id, open_quantity: quantity, reference, .. } =
            self.store.get_order(slot);
        self.store.remove_order(slot);
        let kind = EventKind::Canceled { session, order_id, quantity, reference };
        events.push(self.create_event(kind));
    }

    /// Replaces the order in `slot`. On entry `order.open_quantity` is the new total quantity.
    fn replace_order(
        &mut self,
        slot: u32,
        mut order: IncomingOrder,
        price: Price,
        events: &mut Vec<Event>,
    ) {
        let previous = self.store.get_order(slot);
        if order.open_quantity <= previous.executed_quantity {
            return self.cancel_order(slot, events);
        }
        order.open_quantity.0 -= previous.executed_quantity.0;
        order.executed_quantity = previous.executed_quantity;
        let effect = if price == previous.price && order.open_quantity <= previous.open_quantity {
            ReplaceEffect::KeepsPriority
        } else if self.store.find_maker(order.side, order.limit).is_none() {
            ReplaceEffect::Requeues
        } else {
            ReplaceEffect::Crosses
        };
        events.push(self.create_event(EventKind::Replaced {
            session: previous.session,
            order_id: previous.order_id,
            new_order_id: order.key.order_id,
            reference: previous.reference,
            price,
            open_quantity: order.open_quantity,
            effect,
        }));
        match effect {
            ReplaceEffect::KeepsPriority => {
                let reduction = Quantity(previous.open_quantity.0 - order.open_quantity.0);
                self.store.reduce_order(slot, reduction);
                self.store.rename_order(slot, order.key);
            }
            ReplaceEffect::Requeues => {
                self.store.remove_order(slot);
                self.rest_order(&order, price);
            }
            ReplaceEffect::Crosses => {
                self.store.remove_order(slot);
                self.match_order(order, Some(price), events);
            }
        }
    }

    /// Trades `taker` as far as its limit allows. The remainder rests at `resting_price`, or is
    /// dropped if that is `None`.
    fn match_order(
        &mut self,
        mut taker: IncomingOrder,
        resting_price: Option<Price>,
        events: &mut Vec<Event>,
    ) {
        while let Some(slot) = self.store.find_maker(taker.side, taker.limit) {
            let maker = self.store.get_order(slot);
            let quantity = maker.open_quantity.min(taker.open_quantity);
            self.store.execute_order(slot, quantity);
            taker.open_quantity.0 -= quantity.0;
            taker.executed_quantity.0 += quantity.0;
            events.push(self.create_event(EventKind::Traded {
                sessions: [maker.session, taker.key.session],
                order_ids: [maker.order_id, taker.key.order_id],
                open_quantities: [
                    Quantity(maker.open_quantity.0 - quantity.0),
                    taker.open_quantity,
                ],
                sides: [maker.side, taker.side],
                reference: maker.reference,
                price: maker.price,
                quantity,
            }));
            if taker.open_quantity.0 == 0 {
                return;
            }
        }
        let Some(price) = resting_price else {
            return self.drop_remainder(&taker, events);
        };
        let kind = EventKind::Rested { side: taker.side, price, quantity: taker.open_quantity };
        events.push(self.create_event(kind));
        self.rest_order(&taker, price);
    }

    /// Queues `order` with the latest event as its reference.
    #[inline(always)]
    fn rest_order(&mut self, order: &IncomingOrder, price: Price) {
        let IncomingOrder { key, side, open_quantity, executed_quantity, .. } = *order;
        let order = RestingOrder {
            reference: self.last_sequence,
            session: key.session,
            order_id: key.order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
        };
        self.store.insert_order(key, order);
    }

    fn drop_remainder(&mut self, order: &IncomingOrder, events: &mut Vec<Event>) {
        let OrderKey { session, order_id, .. } = order.key;
        let kind = EventKind::Unfilled { session, order_id, quantity: order.open_quantity };
        events.push(self.create_event(kind));
    }

    #[inline(always)]
    fn create_event(&mut self, kind: EventKind) -> Event {
        self.last_sequence.0 += 1;
        Event { sequence: self.last_sequence, kind }
    }
}

impl fmt::Debug for Book {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Book")
            .field("instrument", &self.instrument)
            .field("last_sequence", &self.last_sequence)
            .field("is_halted", &self.is_halted)
            .field("order_count", &self.get_order_count())
            .finish()
    }
}
