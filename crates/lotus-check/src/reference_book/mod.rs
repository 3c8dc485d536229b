//! A price-time order book written for obviousness.
//!
//! Each side is one sorted map whose key is the priority rule itself. There are no price
//! levels, linked lists or cached totals. An operation costs O(log n) per order that it touches.

mod auction;
mod matching;
mod requests;
mod stops;

use lotus_types::{
    AveragePrice, BusinessDate, CancelReason, FeedEvent, FirmId, Instrument, OrderId, OrderOptions,
    Price, Quantity, ReportKind, RequestId, RiskGroupId, Sequence, SessionId, Side, TimeInForce,
    Timestamp, TradingPhase, TradingRules,
};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A live order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReferenceOrder {
    /// Sequence number of the event that gave the order its queue position.
    pub reference: Sequence,
    /// That number before the first refill of an iceberg order, or 0.
    pub first_reference: Sequence,
    /// The owner.
    pub session: SessionId,
    /// The owner's firm.
    pub firm: FirmId,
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
    /// Sum of price times quantity over those trades.
    pub traded_value: u128,
    /// The part of `open_quantity` that the feed shows.
    pub displayed_quantity: Quantity,
    /// Time in force of the order.
    pub time_in_force: TimeInForce,
    /// Instructions of the order.
    pub options: OrderOptions,
}

impl ReferenceOrder {
    /// Returns the mean price of the order's trades, rounded half up.
    pub fn get_average_price(&self) -> AveragePrice {
        let doubled = (self.traded_value * 20_000).checked_div(self.executed_quantity.0.into());
        AveragePrice(doubled.unwrap_or(0).div_ceil(2) as u64)
    }

    /// Returns the order as it joins the back of its level with the event `reference`.
    fn requeue(self, reference: Sequence) -> Self {
        let displayed_quantity = match self.options.display_quantity {
            0 => self.open_quantity,
            display_quantity => self.open_quantity.min(Quantity(display_quantity.into())),
        };
        Self { reference, displayed_quantity, ..self }
    }

    /// Returns whether self-trade prevention applies between the two orders.
    fn is_own_for(&self, other: &Self) -> bool {
        let [own_group, other_group] =
            [self, other].map(|order| order.options.terms.self_trade_group);
        self.firm == other.firm && !(own_group > 0 && other_group > 0 && own_group != other_group)
    }

    /// Returns whether it waits for an uncross without a limit price.
    pub(crate) fn is_auction_market_order(&self) -> bool {
        self.time_in_force.is_auction_only() && self.price == Price(0)
    }

    fn accepts_price(&self, price: Price) -> bool {
        if self.side == Side::Buy { price <= self.price } else { price >= self.price }
    }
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
    pub(crate) fn remove_reports(self) -> Self {
        Self { reports: [None; 2], ..self }
    }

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
    /// The rules version that it follows.
    pub rules_version: u16,
    /// The most trades and self-trade cancels of an incoming order, or 0 for any number.
    pub max_fill_count: u32,
    /// The risk group of each session that has had a request here.
    pub risk_groups: FxHashMap<SessionId, RiskGroupId>,
    /// The orders that the next indicative price does not count.
    pub omitted_orders: Vec<(SessionId, OrderId)>,
    instrument: Instrument,
    rules: TradingRules,
    phase: TradingPhase,
    last_price: Option<Price>,
    /// The operator's price, unless a trade has followed it.
    operator_price: Option<Price>,
    /// Center of the volatility band, and the time of the first trade under it.
    anchor: Option<(Price, Timestamp)>,
    last_sequence: Sequence,
    bids: BTreeMap<Priority, ReferenceOrder>,
    offers: BTreeMap<Priority, ReferenceOrder>,
    locations: FxHashMap<(SessionId, OrderId), (Side, Priority)>,
    /// The stops before their trigger and the auction-only orders. A market order has the price 0.
    waiting_orders: FxHashMap<(SessionId, OrderId), ReferenceOrder>,
    business_date: BusinessDate,
    /// The trades since the last request or change of phase.
    recent_trades: Vec<(Sequence, Price)>,
    /// By reference, the stops that were triggered when a volatility auction started, each with the
    /// unbroken trades that have reached it.
    interrupted_stops: std::collections::BTreeMap<Sequence, Vec<Sequence>>,
    /// Events of the current operation.
    events: Vec<ReferenceEvent>,
}

impl ReferenceBook {
    /// Creates an empty book.
    pub fn new(instrument: Instrument) -> Self {
        Self {
            instrument,
            rules_version: 0,
            max_fill_count: 0,
            risk_groups: FxHashMap::default(),
            omitted_orders: Vec::new(),
            rules: TradingRules::default(),
            phase: TradingPhase::Continuous,
            last_price: None,
            operator_price: None,
            anchor: None,
            last_sequence: Sequence(0),
            bids: BTreeMap::new(),
            offers: BTreeMap::new(),
            locations: FxHashMap::default(),
            waiting_orders: FxHashMap::default(),
            business_date: BusinessDate::NONE,
            recent_trades: Vec::new(),
            interrupted_stops: Default::default(),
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

    /// Returns the trading phase.
    pub fn get_phase(&self) -> TradingPhase {
        self.phase
    }

    /// Returns the price of the latest trade.
    pub fn get_last_price(&self) -> Option<Price> {
        self.last_price
    }

    /// Returns the center of the price controls.
    pub fn get_reference_price(&self) -> Option<Price> {
        self.operator_price.or(self.last_price)
    }

    /// Returns whether `order` must expire: by its date, or if `is_day_over` with the day.
    pub(crate) fn is_expired(&self, order: &ReferenceOrder, is_day_over: bool) -> bool {
        let date = order.options.terms.expire_date;
        match order.time_in_force {
            TimeInForce::GoodTillCancel => false,
            TimeInForce::GoodTillDate if date != self.business_date => date < self.business_date,
            _ => is_day_over,
        }
    }

    pub(crate) fn has_format_1_rules(&self) -> bool {
        self.rules.is_format_1
    }

    /// Returns whether the rules exempt this replace of `order` as one that only reduces it.
    pub(crate) fn is_reduction(
        &self,
        order: &ReferenceOrder,
        price: Price,
        total: Quantity,
    ) -> bool {
        let kept_quantity = if price == order.price { order.open_quantity.0 } else { 0 };
        !self.rules.is_format_1 && total.0 <= order.executed_quantity.0 + kept_quantity
    }

    /// Returns the highest bid or the lowest offer.
    pub fn get_best_price(&self, side: Side) -> Option<Price> {
        self.get_first_order(side).map(|order| order.price)
    }

    /// Returns the live order that `session` calls `order_id`.
    pub fn get_order(&self, session: SessionId, order_id: OrderId) -> Option<ReferenceOrder> {
        let Some((side, priority)) = self.locations.get(&(session, order_id)) else {
            return self.waiting_orders.get(&(session, order_id)).copied();
        };
        Some(self.get_side(*side)[priority])
    }

    /// Returns whether `session` has a live order `order_id`.
    pub(crate) fn has_order(&self, session: SessionId, order_id: OrderId) -> bool {
        self.get_order(session, order_id).is_some()
    }

    /// Returns the bids, then the offers, each in priority order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = &ReferenceOrder> {
        self.bids.values().chain(self.offers.values())
    }

    /// Removes a live order on behalf of the venue, and returns the event.
    pub fn cancel_order(
        &mut self,
        session: SessionId,
        order_id: OrderId,
        reason: CancelReason,
    ) -> Option<ReferenceEvent> {
        let order = self.get_order(session, order_id)?;
        self.events.clear();
        self.delete_order(&order, None, reason);
        Some(self.events[0])
    }

    /// Puts `order` at the back of its price level.
    fn rest_order(&mut self, order: ReferenceOrder, report: Option<(SessionId, ReportKind)>) {
        let order = order.requeue(self.get_next_sequence());
        self.insert_order(order);
        let ReferenceOrder { side, price, displayed_quantity: quantity, .. } = order;
        self.emit_event(FeedEvent::Added { side, price, quantity }, [report, None]);
    }

    fn delete_order(
        &mut self,
        order: &ReferenceOrder,
        request_id: Option<RequestId>,
        reason: CancelReason,
    ) {
        let canceled = self.create_cancel_report(order, request_id, reason);
        if self.waiting_orders.remove(&(order.session, order.order_id)).is_some() {
            return self.emit_event(FeedEvent::Unchanged, [canceled, None]);
        }
        self.remove_order(order.session, order.order_id);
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
            side: order.side,
            canceled_quantity: order.open_quantity,
            executed_quantity: order.executed_quantity,
            average_price: order.get_average_price(),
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

    fn get_first_order(&self, side: Side) -> Option<ReferenceOrder> {
        self.get_side(side).values().next().copied()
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
