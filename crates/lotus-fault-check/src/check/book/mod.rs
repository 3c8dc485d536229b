//! A naive book, written from `docs/concepts/rule-book.md`.

mod auction;
mod stops;

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;

use crate::population::get_firm;
use crate::record::{
    CancelReason, FeedBody, Liquidity, NewOrder, Report, ReportBody, SelfTradePrevention, Side,
    Symbol, TimeInForce, Totals, TradingPhase,
};

/// The default of `max_fills_per_order`.
const MAX_FILL_COUNT: u32 = 2000;

/// The side, the rank of the price, and the reference: sorts by priority within a side.
type Position = (Side, u64, u64);

/// What one sequence number must publish.
#[derive(Clone, Debug)]
pub struct Event {
    pub feed_body: FeedBody,
    /// Each report with its session; the maker's is first.
    pub reports: Vec<(u32, Report)>,
}

#[derive(Clone, Copy)]
struct Order {
    session: u32,
    id: u64,
    side: Side,
    /// `quantity` is the total, which includes `executed_quantity`.
    terms: NewOrder,
    displayed_quantity: u64,
    executed_quantity: u64,
    executed_notional: u128,
}

impl Order {
    fn get_open_quantity(&self) -> u64 {
        self.terms.quantity - self.executed_quantity
    }

    fn get_limit_price(&self) -> u64 {
        self.terms.price.expect("a market order never rests")
    }

    fn get_totals(&self) -> Totals {
        let quantity = u128::from(self.executed_quantity);
        let rounded = (self.executed_notional * 20_000 + quantity).checked_div(2 * quantity);
        Totals {
            executed_quantity: self.executed_quantity,
            average_price: rounded.unwrap_or(0) as u64,
        }
    }

    fn apply_fill(&mut self, price: u64, quantity: u64, liquidity: Liquidity) -> ReportBody {
        self.executed_quantity += quantity;
        self.executed_notional += u128::from(price) * u128::from(quantity);
        let (open_quantity, totals) = (self.get_open_quantity(), self.get_totals());
        ReportBody::Executed { side: self.side, price, quantity, open_quantity, totals, liquidity }
    }
}

#[derive(Clone)]
pub struct Book {
    symbol: Symbol,
    orders: BTreeMap<Position, Order>,
    positions: HashMap<(u32, u64), Position>,
    /// The waiting stops and at-the-close orders, in order of entry.
    waiting_orders: Vec<Order>,
    /// The prices of the trades since the last request began.
    trade_prices: Vec<u64>,
    last_sequence: u64,
    last_price: Option<u64>,
    pub phase: TradingPhase,
    /// Events that the caller has yet to compare.
    pub events: VecDeque<Event>,
}

impl Book {
    pub fn new(symbol: Symbol) -> Self {
        let (orders, positions, waiting_orders, trade_prices, events) = Default::default();
        let phase = TradingPhase::Continuous;
        Self {
            symbol,
            orders,
            positions,
            waiting_orders,
            trade_prices,
            last_sequence: 0,
            last_price: None,
            phase,
            events,
        }
    }

    /// Returns the sequence of the last event that the caller has removed from `events`.
    pub fn get_compared_sequence(&self) -> u64 {
        self.last_sequence - self.events.len() as u64
    }

    pub fn enter_order(&mut self, session: u32, id: u64, side: Side, terms: NewOrder) {
        let order = Order {
            session,
            id,
            side,
            terms,
            displayed_quantity: 0,
            executed_quantity: 0,
            executed_notional: 0,
        };
        if terms.is_waiting() {
            self.push_event(FeedBody::Unchanged);
            self.push_report(&order, id, ReportBody::Accepted { side, order: terms });
            return self.waiting_orders.push(order);
        }
        let is_passive = terms.can_rest() && self.find_match(&order).is_none();
        if is_passive {
            self.add_order(order);
        } else {
            self.push_event(FeedBody::Unchanged);
        }
        self.push_report(&order, id, ReportBody::Accepted { side, order: terms });
        let min_quantity = match terms.time_in_force {
            TimeInForce::FillOrKill => terms.quantity,
            _ => terms.conditions.min_quantity.into(),
        };
        if min_quantity > 0 {
            let mut trial_order = order;
            self.clone().match_order(&mut trial_order, u32::MAX);
            if trial_order.executed_quantity < min_quantity {
                return self.cancel_remainder(&order, CancelReason::Unfilled);
            }
            trial_order = order;
            self.clone().match_order(&mut trial_order, MAX_FILL_COUNT);
            if trial_order.executed_quantity < min_quantity {
                return self.cancel_remainder(&order, CancelReason::FillLimit);
            }
        }
        if !is_passive {
            self.match_with_stops(order);
        }
    }

    /// Returns `None` if the order is not live.
    pub fn cancel_order(
        &mut self,
        session: u32,
        order_id: u64,
        request_id: u64,
        reason: CancelReason,
    ) -> Option<()> {
        let (feed_body, order) = match self.remove_order(session, order_id) {
            Some((reference, order)) => (FeedBody::Deleted { reference }, order),
            None => (FeedBody::Unchanged, self.remove_waiting_order(session, order_id)?),
        };
        self.push_event(feed_body);
        self.push_canceled(&order, request_id, reason);
        Some(())
    }

    /// Returns `None` if the order is not live.
    pub fn replace_order(
        &mut self,
        session: u32,
        request_id: u64,
        [order_id, new_order_id]: [u64; 2],
        price: u64,
        quantity: u64,
    ) -> Option<()> {
        if quantity <= self.orders[self.positions.get(&(session, order_id))?].executed_quantity {
            return self.cancel_order(session, order_id, request_id, CancelReason::Requested);
        }
        let (reference, old_order) = self.remove_order(session, order_id)?;
        let terms = NewOrder { price: Some(price), quantity, ..old_order.terms };
        let mut order = Order { id: new_order_id, terms, ..old_order };
        let open_quantity = order.get_open_quantity();
        let is_crossing = self.find_match(&order).is_some();
        let feed_body = if is_crossing {
            FeedBody::Deleted { reference }
        } else if terms.price == old_order.terms.price && quantity <= old_order.terms.quantity {
            order.displayed_quantity = order.displayed_quantity.min(open_quantity);
            self.insert_order(reference, order);
            let canceled_quantity = old_order.displayed_quantity - order.displayed_quantity;
            FeedBody::Reduced {
                reference,
                open_quantity: order.displayed_quantity,
                canceled_quantity,
            }
        } else {
            FeedBody::Replaced { reference, price, quantity: self.enqueue_order(order) }
        };
        self.push_event(feed_body);
        let (side, totals) = (order.side, order.get_totals());
        let body = ReportBody::Replaced { side, new_order_id, price, open_quantity, totals };
        self.push_report(&old_order, request_id, body);
        if is_crossing {
            self.match_with_stops(order);
        }
        Some(())
    }

    fn find_match(&self, taker: &Order) -> Option<Order> {
        let side = if taker.side == Side::Buy { Side::Sell } else { Side::Buy };
        let maker = self.iterate_orders(side, taker.terms.price).next().copied();
        maker.filter(|_| self.phase == TradingPhase::Continuous)
    }

    /// Returns the orders of `side` that would trade at `price`, or all of them, by priority.
    fn iterate_orders(&self, side: Side, price: Option<u64>) -> impl Iterator<Item = &Order> {
        let worst_rank = price.map_or(u64::MAX, |price| side.rank_price(price));
        self.orders.range((side, 0, 0)..=(side, worst_rank, u64::MAX)).map(|entry| entry.1)
    }

    /// Trades `taker`, and then rests or cancels its remainder.
    fn match_order(&mut self, taker: &mut Order, mut remaining_count: u32) {
        use SelfTradePrevention::{CancelBoth, CancelResting, Off};
        let mode = taker.terms.self_trade_prevention;
        while let Some(maker) = self.find_match(taker) {
            if remaining_count == 0 {
                return self.cancel_remainder(taker, CancelReason::FillLimit);
            }
            remaining_count -= 1;
            let groups = [&maker, taker].map(|order| order.terms.conditions.self_trade_group);
            let is_other_group = groups[0] != groups[1] && !groups.contains(&0);
            if mode == Off || is_other_group || get_firm(maker.session) != get_firm(taker.session) {
                self.execute_trade(maker, taker);
                if taker.get_open_quantity() == 0 {
                    return;
                }
                continue;
            }
            if matches!(mode, CancelResting | CancelBoth) {
                self.cancel_order(maker.session, maker.id, 0, CancelReason::SelfTrade);
            }
            if mode != CancelResting {
                return self.cancel_remainder(taker, CancelReason::SelfTrade);
            }
        }
        if taker.terms.can_rest() {
            self.add_order(*taker);
        } else {
            self.cancel_remainder(taker, CancelReason::Unfilled);
        }
    }

    fn execute_trade(&mut self, mut maker: Order, taker: &mut Order) {
        let (reference, _) = self.remove_order(maker.session, maker.id).expect("the maker rests");
        let price = maker.get_limit_price();
        let quantity = maker.displayed_quantity.min(taker.get_open_quantity());
        self.push_event(FeedBody::Executed { reference, price, quantity });
        for (order, liquidity) in [(&mut maker, Liquidity::Maker), (taker, Liquidity::Taker)] {
            let body = order.apply_fill(price, quantity, liquidity);
            self.push_report(order, 0, body);
        }
        self.last_price = Some(price);
        self.trade_prices.push(price);
        self.rest_remainder(reference, maker, quantity);
    }

    /// Puts a removed order back after a fill. An iceberg whose displayed part is used up refreshes.
    fn rest_remainder(&mut self, reference: u64, mut order: Order, filled_quantity: u64) {
        order.displayed_quantity -= filled_quantity;
        if order.displayed_quantity > 0 {
            self.insert_order(reference, order);
        } else if order.get_open_quantity() > 0 {
            self.add_order(order);
        }
    }

    fn add_order(&mut self, order: Order) {
        let quantity = self.enqueue_order(order);
        self.push_event(FeedBody::Added {
            side: order.side,
            price: order.get_limit_price(),
            quantity,
        });
    }

    /// Rests `order` under the next event's sequence, and returns its displayed quantity.
    fn enqueue_order(&mut self, mut order: Order) -> u64 {
        order.displayed_quantity = match order.terms.display_quantity {
            0 => order.get_open_quantity(),
            limit => order.get_open_quantity().min(limit.into()),
        };
        self.insert_order(self.last_sequence + 1, order);
        order.displayed_quantity
    }

    fn insert_order(&mut self, reference: u64, order: Order) {
        let position = (order.side, order.side.rank_price(order.get_limit_price()), reference);
        self.positions.insert((order.session, order.id), position);
        self.orders.insert(position, order);
    }

    fn remove_order(&mut self, session: u32, order_id: u64) -> Option<(u64, Order)> {
        let position = self.positions.remove(&(session, order_id))?;
        Some((position.2, self.orders.remove(&position)?))
    }

    fn cancel_remainder(&mut self, order: &Order, reason: CancelReason) {
        self.push_event(FeedBody::Unchanged);
        self.push_canceled(order, 0, reason);
    }

    fn push_canceled(&mut self, order: &Order, request_id: u64, reason: CancelReason) {
        let (side, quantity, totals) = (order.side, order.get_open_quantity(), order.get_totals());
        self.push_report(
            order,
            request_id,
            ReportBody::Canceled { side, quantity, totals, reason },
        );
    }

    fn push_event(&mut self, feed_body: FeedBody) {
        self.last_sequence += 1;
        self.events.push_back(Event { feed_body, reports: Vec::new() });
    }

    fn push_report(&mut self, order: &Order, request_id: u64, body: ReportBody) {
        let (symbol, sequence) = (self.symbol, self.last_sequence);
        let report = Report { symbol, sequence, request_id, order_id: order.id, body };
        let event = self.events.back_mut().expect("a report follows its event");
        event.reports.push((order.session, report));
    }
}
