//! A price-time order book written for obviousness.
//!
//! Each side is one sorted map whose key is the priority rule itself. There are no price
//! levels, linked lists or cached totals. An operation costs O(log n) per order that it touches.

use lotus_types::{
    Action, CancelReason, FeedEvent, Instrument, Liquidity, OrderId, Price, Quantity, RejectReason,
    ReportKind, RequestId, Sequence, SessionId, Side, TimeInForce,
};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A live order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReferenceOrder {
    /// Sequence number of the event that gave the order its queue position.
    pub reference: Sequence,
    /// The owner.
    pub session: SessionId,
    /// The owner's name for the order.
    pub order_id: OrderId,
    /// Side of the order.
    pub side: Side,
    /// Limit price.
    pub price: Price,
    /// Quantity that can still trade.
    pub open_quantity: Quantity,
    /// Quantity that has traded, under this and earlier names.
    pub executed_quantity: Quantity,
}

/// One event of an instrument, as the market and the members see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReferenceEvent {
    /// Instrument sequence number.
    pub sequence: Sequence,
    /// The public view.
    pub feed_event: FeedEvent,
    reports: [Option<(SessionId, ReportKind)>; 2],
}

impl ReferenceEvent {
    /// Returns the event's reports and their recipients, the maker first.
    pub fn iterate_reports(&self) -> impl Iterator<Item = (SessionId, ReportKind)> + use<> {
        self.reports.into_iter().flatten()
    }
}

/// Sorts by best price, then by earliest reference.
type Priority = (i128, Sequence);

fn get_priority(order: &ReferenceOrder) -> Priority {
    match order.side {
        Side::Buy => (-i128::from(order.price.0), order.reference),
        Side::Sell => (i128::from(order.price.0), order.reference),
    }
}

/// The book of one instrument.
#[derive(Clone, Debug)]
pub struct ReferenceBook {
    instrument: Instrument,
    is_halted: bool,
    last_sequence: Sequence,
    bids: BTreeMap<Priority, ReferenceOrder>,
    offers: BTreeMap<Priority, ReferenceOrder>,
    locations: FxHashMap<(SessionId, OrderId), (Side, Priority)>,
    /// Events of the current operation.
    events: Vec<ReferenceEvent>,
}

impl ReferenceBook {
    /// Creates an empty book.
    pub fn new(instrument: Instrument) -> Self {
        Self {
            instrument,
            is_halted: false,
            last_sequence: Sequence(0),
            bids: BTreeMap::new(),
            offers: BTreeMap::new(),
            locations: FxHashMap::default(),
            events: Vec::new(),
        }
    }

    /// Changes the tick and lot size for later requests.
    pub fn set_instrument(&mut self, instrument: Instrument) {
        self.instrument = instrument;
    }

    /// Returns the sequence number of the last event, or 0.
    pub fn get_last_sequence(&self) -> Sequence {
        self.last_sequence
    }

    /// Returns whether the book accepts only cancels.
    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Returns the live order that `session` calls `order_id`.
    pub fn get_order(&self, session: SessionId, order_id: OrderId) -> Option<ReferenceOrder> {
        let (side, priority) = self.locations.get(&(session, order_id))?;
        Some(self.get_side(*side)[priority])
    }

    /// Returns the bids, then the offers, each in priority order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = &ReferenceOrder> {
        self.bids.values().chain(self.offers.values())
    }

    /// Halts the instrument.
    pub fn halt(&mut self) -> ReferenceEvent {
        self.is_halted = true;
        self.events.clear();
        self.emit_event(FeedEvent::Halted, [None, None]);
        self.events[0]
    }

    /// Applies a request and returns its events, of which the first is the acknowledgement.
    /// A rejection changes nothing.
    pub fn apply(
        &mut self,
        session: SessionId,
        request_id: RequestId,
        action: &Action,
    ) -> Result<&[ReferenceEvent], RejectReason> {
        self.validate_action(session, action)?;
        self.events.clear();
        match *action {
            Action::New { order_id, side, price, quantity, time_in_force } => {
                let accepted = ReportKind::Accepted {
                    request_id,
                    sequence: self.get_next_sequence(),
                    order_id,
                    side,
                    price,
                    quantity,
                    time_in_force,
                };
                // A market order is a limit order at the worst possible price that never rests.
                let worst_price = if side == Side::Buy { Price(u64::MAX) } else { Price(0) };
                let order = ReferenceOrder {
                    reference: Sequence(0),
                    session,
                    order_id,
                    side,
                    price: price.unwrap_or(worst_price),
                    open_quantity: quantity,
                    executed_quantity: Quantity(0),
                };
                let may_rest = price.is_some() && time_in_force == TimeInForce::Day;
                self.enter_order(order, accepted, may_rest, time_in_force);
            }
            Action::Cancel { order_id, .. } => {
                let order = self.remove_order(session, order_id);
                self.emit_requested_cancel(order, request_id);
            }
            Action::Replace { order_id, new_order_id, price, quantity, .. } => {
                let order = self.remove_order(session, order_id);
                self.replace_order(order, request_id, new_order_id, price, quantity);
            }
        }
        Ok(&self.events)
    }

    fn validate_action(&self, session: SessionId, action: &Action) -> Result<(), RejectReason> {
        let require = |condition: bool, reason| if condition { Ok(()) } else { Err(reason) };
        let find_order =
            |order_id| self.get_order(session, order_id).ok_or(RejectReason::UnknownOrder);
        let (created_order_id, price, quantity) = match *action {
            Action::Cancel { order_id, .. } => return find_order(order_id).map(drop),
            _ if self.is_halted => return Err(RejectReason::Halted),
            Action::New { order_id, price, quantity, .. } => (order_id, price, quantity),
            Action::Replace { order_id, new_order_id, side, price, quantity } => {
                require(find_order(order_id)?.side == side, RejectReason::SideMismatch)?;
                (new_order_id, Some(price), quantity)
            }
        };
        let is_valid = |value: u64, maximum: u64, step: u64| {
            (1..=maximum).contains(&value) && value.is_multiple_of(step)
        };
        let Instrument { tick_size, lot_size, .. } = self.instrument;
        require(is_valid(quantity.0, Quantity::MAX.0, lot_size.0), RejectReason::InvalidQuantity)?;
        require(
            price.is_none_or(|price| is_valid(price.0, Price::MAX.0, tick_size.0)),
            RejectReason::InvalidPrice,
        )?;
        require(find_order(created_order_id).is_err(), RejectReason::DuplicateOrderId)
    }

    fn enter_order(
        &mut self,
        mut order: ReferenceOrder,
        accepted: ReportKind,
        may_rest: bool,
        time_in_force: TimeInForce,
    ) {
        let acknowledgement = Some((order.session, accepted));
        if may_rest && !self.is_crossing(&order) {
            return self.rest_order(order, acknowledgement);
        }
        self.emit_event(FeedEvent::Unchanged, [acknowledgement, None]);
        if time_in_force != TimeInForce::FillOrKill || self.can_fill(&order) {
            self.match_order(&mut order);
        }
        if order.open_quantity.0 > 0 && may_rest {
            self.rest_order(order, None);
        } else if order.open_quantity.0 > 0 {
            let canceled = self.create_cancel_report(&order, None, CancelReason::Unfilled);
            self.emit_event(FeedEvent::Unchanged, [canceled, None]);
        }
    }

    fn replace_order(
        &mut self,
        old: ReferenceOrder,
        request_id: RequestId,
        new_order_id: OrderId,
        price: Price,
        total_quantity: Quantity,
    ) {
        if total_quantity <= old.executed_quantity {
            return self.emit_requested_cancel(old, request_id);
        }
        let open_quantity = Quantity(total_quantity.0 - old.executed_quantity.0);
        let mut new = ReferenceOrder { order_id: new_order_id, price, open_quantity, ..old };
        let sequence = self.get_next_sequence();
        let replaced = ReportKind::Replaced {
            request_id,
            sequence,
            order_id: old.order_id,
            new_order_id,
            price,
            open_quantity,
        };
        let reports = [Some((old.session, replaced)), None];
        let reference = old.reference;
        if price == old.price && open_quantity <= old.open_quantity {
            self.emit_event(FeedEvent::Reduced { reference, open_quantity }, reports);
            self.insert_order(new);
        } else if !self.is_crossing(&new) {
            let feed_event = FeedEvent::Replaced { reference, price, quantity: open_quantity };
            self.emit_event(feed_event, reports);
            self.insert_order(ReferenceOrder { reference: sequence, ..new });
        } else {
            self.emit_event(FeedEvent::Deleted { reference }, reports);
            self.match_order(&mut new);
            if new.open_quantity.0 > 0 {
                self.rest_order(new, None);
            }
        }
    }

    /// Returns the resting orders that `taker` can trade with, in priority order.
    fn iterate_makers(&self, taker: &ReferenceOrder) -> impl Iterator<Item = &ReferenceOrder> {
        let ReferenceOrder { side, price, .. } = *taker;
        let opposite = if side == Side::Buy { &self.offers } else { &self.bids };
        opposite.values().take_while(move |maker| match side {
            Side::Buy => maker.price <= price,
            Side::Sell => maker.price >= price,
        })
    }

    fn is_crossing(&self, taker: &ReferenceOrder) -> bool {
        self.iterate_makers(taker).next().is_some()
    }

    fn can_fill(&self, taker: &ReferenceOrder) -> bool {
        let mut available_quantity = 0;
        self.iterate_makers(taker).any(|maker| {
            available_quantity += maker.open_quantity.0;
            available_quantity >= taker.open_quantity.0
        })
    }

    fn match_order(&mut self, taker: &mut ReferenceOrder) {
        while taker.open_quantity.0 > 0 {
            let Some(&best) = self.iterate_makers(taker).next() else { return };
            let mut maker = self.remove_order(best.session, best.order_id);
            let (sequence, price) = (self.get_next_sequence(), maker.price);
            let quantity = maker.open_quantity.min(taker.open_quantity);
            let execute = |order: &mut ReferenceOrder, liquidity| {
                order.open_quantity.0 -= quantity.0;
                order.executed_quantity.0 += quantity.0;
                let ReferenceOrder { session, order_id, side, open_quantity, .. } = *order;
                let report = ReportKind::Executed {
                    sequence,
                    order_id,
                    side,
                    price,
                    quantity,
                    open_quantity,
                    liquidity,
                };
                Some((session, report))
            };
            let reports = [execute(&mut maker, Liquidity::Maker), execute(taker, Liquidity::Taker)];
            let reference = maker.reference;
            self.emit_event(FeedEvent::Executed { reference, price, quantity }, reports);
            if maker.open_quantity.0 > 0 {
                self.insert_order(maker);
            }
        }
    }

    /// Puts `order` at the back of its price level.
    fn rest_order(&mut self, order: ReferenceOrder, report: Option<(SessionId, ReportKind)>) {
        self.insert_order(ReferenceOrder { reference: self.get_next_sequence(), ..order });
        let ReferenceOrder { side, price, open_quantity: quantity, .. } = order;
        self.emit_event(FeedEvent::Added { side, price, quantity }, [report, None]);
    }

    fn emit_requested_cancel(&mut self, order: ReferenceOrder, request_id: RequestId) {
        let canceled = self.create_cancel_report(&order, Some(request_id), CancelReason::Requested);
        self.emit_event(FeedEvent::Deleted { reference: order.reference }, [canceled, None]);
    }

    fn create_cancel_report(
        &self,
        order: &ReferenceOrder,
        request_id: Option<RequestId>,
        reason: CancelReason,
    ) -> Option<(SessionId, ReportKind)> {
        let report = ReportKind::Canceled {
            request_id,
            sequence: self.get_next_sequence(),
            order_id: order.order_id,
            canceled_quantity: order.open_quantity,
            reason,
        };
        Some((order.session, report))
    }

    fn get_next_sequence(&self) -> Sequence {
        Sequence(self.last_sequence.0 + 1)
    }

    fn emit_event(&mut self, feed_event: FeedEvent, reports: [Option<(SessionId, ReportKind)>; 2]) {
        self.last_sequence = self.get_next_sequence();
        self.events.push(ReferenceEvent { sequence: self.last_sequence, feed_event, reports });
    }

    fn get_side(&self, side: Side) -> &BTreeMap<Priority, ReferenceOrder> {
        if side == Side::Buy { &self.bids } else { &self.offers }
    }

    fn get_side_mut(&mut self, side: Side) -> &mut BTreeMap<Priority, ReferenceOrder> {
        if side == Side::Buy { &mut self.bids } else { &mut self.offers }
    }

    fn insert_order(&mut self, order: ReferenceOrder) {
        let priority = get_priority(&order);
        self.locations.insert((order.session, order.order_id), (order.side, priority));
        self.get_side_mut(order.side).insert(priority, order);
    }

    fn remove_order(&mut self, session: SessionId, order_id: OrderId) -> ReferenceOrder {
        let (side, priority) =
            self.locations.remove(&(session, order_id)).expect("the order is live");
        self.get_side_mut(side).remove(&priority).expect("locations names a resting order")
    }
}
