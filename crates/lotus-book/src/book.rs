//! A book's state, and the entry, cancellation and replacement of orders.
//!
//! Every action is validated completely before it changes anything. Arithmetic cannot overflow:
//! an order's open and executed quantities add up to at most `Quantity::MAX`, and sums over orders
//! and products with prices have 128 bits.
//!
//! An order that rests without trading, and its cancel, run inline in [`Book::start_action`].
//! Everything else is behind one test and out of line.

use crate::event::{Event, EventKind, OrderState, ReplaceEffect};
use crate::fill_check::FillQuery;
use crate::matching::Match;
use crate::order::RestingOrder;
use crate::pool::{BookIndex, OrderPool};
use crate::price_controls::Anchor;
use crate::removal::CursorSearch;
use crate::store::{OrderKey, OrderStore};
use lotus_types::{
    Action, CancelReason, Instrument, OrderId, OrderOptions, OrderTerms, Origin, Price, Quantity,
    RejectReason, Sequence, SessionId, Side, Symbol, TimeInForce, TradingPhase, TradingRules,
};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::{Deref, DerefMut};

/// The order book of one instrument: a [`BookHead`] together with the pool that stores its orders.
/// By default it owns both. Orders are keyed by session and order id.
#[derive(Clone, Copy)]
pub struct Book<H = Box<BookHead>, P = Box<OrderPool>> {
    pub(crate) head: H,
    pub(crate) store: OrderStore<P>,
}

/// A book that can only be read.
pub type BookRef<'a> = Book<&'a BookHead, &'a OrderPool>;

/// A book that is lent for a change.
pub type BookMut<'a> = Book<&'a mut BookHead, &'a mut OrderPool>;

/// What the owner of a book holds: its state, and the only access to its orders in a shared pool.
pub struct BookHead {
    pub(crate) state: BookState,
    index: BookIndex,
    pub(crate) paused_match: Option<Box<Match>>,
    pub(crate) cursor_search: Option<Box<CursorSearch>>,
    /// See [`Book::get_scan_length`].
    pub(crate) scan_length: u32,
}

/// Everything except the orders. The order of the fields is part of the book's encoding, which
/// also has the pool's `rules`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BookState<Rules = ()> {
    pub instrument: Instrument,
    pub last_sequence: Sequence,
    /// The sides can cross in every phase but `Continuous`.
    pub phase: TradingPhase,
    pub rules: Rules,
    pub last_price: Option<Price>,
    pub anchor: Option<Anchor>,
    /// The last price or an operator's price, whichever is newer.
    pub reference_price: Option<Price>,
}

impl<Rules> BookState<Rules> {
    pub fn replace_rules<New>(self, rules: New) -> BookState<New> {
        let Self { instrument, last_sequence, phase, last_price, anchor, reference_price, .. } =
            self;
        BookState { instrument, last_sequence, phase, rules, last_price, anchor, reference_price }
    }
}

impl BookHead {
    /// Adds an empty book to `pool`, in continuous trading. It must be used with no other pool.
    pub fn new(instrument: Instrument, pool: &mut OrderPool) -> Self {
        let state = BookState {
            instrument,
            last_sequence: Sequence(0),
            phase: TradingPhase::Continuous,
            rules: (),
            last_price: None,
            anchor: None,
            reference_price: None,
        };
        Self {
            state,
            index: pool.add_roots(),
            paused_match: None,
            cursor_search: None,
            scan_length: 0,
        }
    }

    /// Returns the position of the book in its pool.
    pub fn get_index(&self) -> BookIndex {
        self.index
    }

    /// Returns the symbol of the book.
    pub fn get_symbol(&self) -> Symbol {
        self.state.instrument.symbol
    }
}

impl Book {
    /// Creates a book with a pool of its own. See [`BookHead::new`] and [`OrderPool::new`].
    pub fn new(instrument: Instrument, hash_seed: u64) -> Self {
        let mut pool = Box::new(OrderPool::new(hash_seed));
        Self::open(Box::new(BookHead::new(instrument, &mut pool)), pool)
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> Book<H, P> {
    /// Joins `head` with the pool that it was created in.
    #[inline(always)]
    pub fn open(head: H, pool: P) -> Self {
        Self { store: OrderStore { pool, book: head.index }, head }
    }

    /// Returns the reference data.
    pub fn get_instrument(&self) -> Instrument {
        self.head.state.instrument
    }

    /// Returns the sequence number of the latest event, or 0 before the first.
    pub fn get_last_sequence(&self) -> Sequence {
        self.head.state.last_sequence
    }

    /// Returns the number of resting and waiting orders.
    pub fn get_order_count(&self) -> usize {
        self.store.get_order_count()
    }

    /// Returns the trading phase.
    pub fn get_phase(&self) -> TradingPhase {
        self.head.state.phase
    }

    /// Returns the price of the latest trade.
    pub fn get_last_price(&self) -> Option<Price> {
        self.head.state.last_price
    }

    /// Returns the center of the price controls: the last price, or a newer one of the operator.
    pub fn get_reference_price(&self) -> Option<Price> {
        self.head.state.reference_price
    }

    /// Returns the center of the volatility band, and the time of the first trade under it.
    pub fn get_anchor(&self) -> Option<(Price, lotus_types::Timestamp)> {
        self.head.state.anchor.map(|anchor| (anchor.price, anchor.since))
    }

    /// Returns the length of the queue that the last prepared action may have scanned. Unlike the
    /// actual work, it depends on no cache, so it is equal on all replicas.
    pub fn get_scan_length(&self) -> usize {
        self.head.scan_length as usize
    }

    /// Returns the rules version that the book follows.
    pub fn get_rules_version(&self) -> u16 {
        self.store.pool.rules_version
    }

    /// Returns the rules in effect.
    pub fn get_rules(&self) -> &TradingRules {
        &self.store.pool.rules
    }

    /// Returns the highest bid or the lowest offer.
    pub fn get_best_price(&self, side: Side) -> Option<Price> {
        self.store.get_best_price(side)
    }

    /// Returns each price of `side`, best first, with its displayed and hidden quantity.
    pub fn iterate_levels(&self, side: Side) -> impl Iterator<Item = (Price, u128)> {
        let levels = self.store.iterate_crossing_levels(side.get_opposite(), None);
        levels.map(|level| (level.price, level.quantity))
    }

    /// Returns whether `session` has a resting order named `order_id`.
    pub fn contains_order(&self, session: SessionId, order_id: OrderId) -> bool {
        self.find_slot(session, order_id).is_some()
    }

    /// Returns the resting order that `session` calls `order_id`.
    pub fn get_order(&self, session: SessionId, order_id: OrderId) -> Option<RestingOrder> {
        self.find_slot(session, order_id).map(|slot| self.store.get_order(slot))
    }

    /// Returns bids and then offers, best price first, each level in queue order.
    pub fn iterate_orders(&self) -> impl Iterator<Item = RestingOrder> {
        self.store.iterate_orders_from(None)
    }

    /// Continues [`iterate_orders`](Self::iterate_orders) at the order `start`, if there is one.
    pub fn iterate_orders_from(
        &self,
        start: Option<RestingOrder>,
    ) -> impl Iterator<Item = RestingOrder> {
        self.store.iterate_orders_from(start)
    }

    pub(crate) fn find_slot(&self, session: SessionId, order_id: OrderId) -> Option<u32> {
        self.store.find_slot(self.store.create_key(session, order_id))
    }

    /// Applies the checks that precede `DuplicateOrderId` to `action`, if it replaces `order`.
    pub fn check_replace(&self, order: &RestingOrder, action: &Action) -> Result<(), RejectReason> {
        let Action::Replace { side, price, quantity, .. } = *action else { return Ok(()) };
        self.check_phase(action)?;
        self.validate_replace(order, None, (side, price, quantity)).map(drop)
    }

    /// Returns whether the replace only reduces `order`.
    #[inline(always)]
    fn validate_replace(
        &self,
        order: &RestingOrder,
        new_key: Option<OrderKey>,
        (side, price, total_quantity): (Side, Price, Quantity),
    ) -> Result<bool, RejectReason> {
        if order.side != side {
            return Err(RejectReason::SideMismatch);
        } else if order.is_waiting() {
            return Err(RejectReason::NotReplaceable);
        }
        // The order's price and display quantity can predate a change of tick or lot size.
        let is_reduction =
            order.is_reduced_by(price, total_quantity) && !self.store.pool.rules.is_format_1;
        let keeps_price = is_reduction && price == order.price;
        // A quote states its open quantity, and its fills can predate such a change too.
        let mut quantity = total_quantity;
        if order.executed_quantity.0 > 0
            && order.order_id.is_quote()
            && self.store.pool.rules_version >= 5
        {
            quantity.0 = quantity.0.saturating_sub(order.executed_quantity.0);
        }
        self.validate_order(new_key, Some(price).filter(|_| !keeps_price), quantity)?;
        Ok(is_reduction)
    }

    /// Checks a new order or a replace outside continuous trading.
    #[cold]
    fn check_phase(&self, action: &Action) -> Result<(), RejectReason> {
        match (*action, self.head.state.phase) {
            (_, TradingPhase::Halted) => Err(RejectReason::Halted),
            (_, TradingPhase::Closed) => Err(RejectReason::Closed),
            (Action::New { time_in_force, .. }, _) if time_in_force.is_auction_only() => Ok(()),
            (Action::New { price, time_in_force, options, .. }, _)
                if price.is_none() && !options.terms.is_stop() || !time_in_force.can_rest() =>
            {
                Err(RejectReason::AuctionInProgress)
            }
            _ => Ok(()),
        }
    }

    #[inline(always)]
    fn validate_order(
        &self,
        new_key: Option<OrderKey>,
        limit: Option<Price>,
        quantity: Quantity,
    ) -> Result<(), RejectReason> {
        let is_valid = |value: u64, maximum: u64, step: u64| {
            (1..=maximum).contains(&value) && value.is_multiple_of(step)
        };
        let Instrument { tick_size, lot_size, .. } = self.head.state.instrument;
        let (max_price, max_quantity) = self.store.pool.rules.get_order_maximums();
        if !is_valid(quantity.0, max_quantity.0, lot_size.0) {
            return Err(RejectReason::InvalidQuantity);
        }
        if limit.is_some_and(|price| !is_valid(price.0, max_price.0, tick_size.0)) {
            return Err(RejectReason::InvalidPrice);
        }
        if new_key.is_some_and(|key| self.store.find_slot(key).is_some()) {
            return Err(RejectReason::DuplicateOrderId);
        }
        Ok(())
    }
}

impl<H: DerefMut<Target = BookHead>, P: DerefMut<Target = OrderPool>> Book<H, P> {
    /// Makes every book of the pool follow the rules of `version`.
    pub fn set_rules_version(&mut self, version: u16) {
        self.store.pool.rules_version = version;
    }

    /// Changes the tick and lot size for later requests. Resting orders stay as they are.
    pub fn set_instrument(&mut self, instrument: Instrument) {
        let symbol = self.head.state.instrument.symbol;
        assert_eq!(instrument.symbol, symbol, "a book cannot change its symbol");
        self.head.state.instrument = instrument;
    }

    /// Applies an action and appends its events, the acknowledgement first.
    /// A rejection changes nothing and appends nothing.
    pub fn apply(
        &mut self,
        origin: Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        self.start_action(&origin, action, events)?;
        while self.has_paused_match() {
            self.continue_match(events);
        }
        Ok(())
    }

    /// Like [`apply`](Self::apply), but an order pauses after
    /// [`MATCH_STEP_LENGTH`](crate::MATCH_STEP_LENGTH) events. Its match must then be continued or
    /// abandoned before any other change.
    pub fn start_action(
        &mut self,
        origin: &Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        self.prepare_change();
        // Each arm inlines `apply_action` with constants, which removes the tests of the options.
        match *action {
            Action::Cancel { order_id, side } => {
                self.apply_action(origin, &Action::Cancel { order_id, side }, events)
            }
            Action::New {
                order_id,
                side,
                price: Some(price),
                quantity,
                time_in_force: TimeInForce::Day,
                options: OrderOptions::NONE,
            } if self.head.state.phase == TradingPhase::Continuous => {
                let (price, time_in_force, options) =
                    (Some(price), TimeInForce::Day, OrderOptions::NONE);
                let action =
                    Action::New { order_id, side, price, quantity, time_in_force, options };
                self.apply_action(origin, &action, events)
            }
            _ => self.apply_other_action(origin, action, events),
        }
    }

    #[inline(never)]
    fn apply_other_action(
        &mut self,
        origin: &Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        if self.head.state.phase != TradingPhase::Continuous {
            self.check_phase(action)?;
        }
        self.apply_action(origin, action, events)
    }

    #[inline(always)]
    fn apply_action(
        &mut self,
        origin: &Origin,
        action: &Action,
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        let key = self.store.create_key(origin.session, action.get_order_id());
        match *action {
            Action::Protection(_) | Action::MassQuote { .. } => {
                unreachable!("the partition answers {action:?} itself")
            }
            Action::New { order_id, side, price: limit, quantity, time_in_force, options } => {
                self.validate_order(Some(key), limit, quantity)?;
                let can_rest = limit.is_some() && time_in_force.can_rest();
                if options.is_post_only || options.display_quantity != 0 {
                    self.check_options(options, quantity, can_rest)?;
                }
                let is_waiting = options.terms.is_stop() || time_in_force.is_auction_only();
                if !options.terms.is_none()
                    || time_in_force == TimeInForce::GoodTillDate
                    || time_in_force.is_auction_only()
                {
                    self.check_terms(action)?;
                }
                if let Some(price) = limit.filter(|_| !is_waiting) {
                    self.check_price(side, price, options)?;
                }
                self.check_probe(side, limit)?;
                let order = RestingOrder {
                    reference: Sequence(0),
                    first_reference: Sequence(0),
                    session: origin.session,
                    firm: origin.firm,
                    order_id,
                    side,
                    price: limit.unwrap_or_default(),
                    open_quantity: quantity,
                    hidden_quantity: Quantity(0),
                    executed_quantity: Quantity(0),
                    traded_value: 0,
                    time_in_force,
                    options,
                };
                self.enter_order(origin, key, order, limit, events);
            }
            Action::Cancel { .. } => {
                let slot = self.store.find_slot(key).ok_or(RejectReason::UnknownOrder)?;
                self.cancel_slot(slot, CancelReason::Requested, events);
            }
            Action::Replace { new_order_id, side, price, quantity, .. } => {
                let slot = self.store.find_slot(key).ok_or(RejectReason::UnknownOrder)?;
                self.replace_slot(origin, slot, new_order_id, (side, price, quantity), events)?;
            }
        }
        Ok(())
    }

    /// Checks a post-only or iceberg order.
    #[inline(never)]
    fn check_options(
        &self,
        options: OrderOptions,
        quantity: Quantity,
        can_rest: bool,
    ) -> Result<(), RejectReason> {
        let display_quantity = u64::from(options.display_quantity);
        let is_display_valid = display_quantity == 0
            || display_quantity.is_multiple_of(self.head.state.instrument.lot_size.0)
                && quantity.0 <= display_quantity * OrderOptions::MAX_ICEBERG_RATIO;
        if can_rest && is_display_valid { Ok(()) } else { Err(RejectReason::InvalidOptions) }
    }

    #[cold]
    fn check_terms(&self, action: &Action) -> Result<(), RejectReason> {
        let Action::New { side, price, quantity, time_in_force, options, .. } = *action else {
            return Ok(());
        };
        let OrderTerms { stop_price, min_quantity, short_sale, expire_date, .. } = options.terms;
        let (is_stop, is_lasting) = (options.terms.is_stop(), time_in_force.can_rest());
        if is_stop {
            self.validate_order(None, Some(stop_price), quantity)?;
        }
        let is_unbounded = price.is_none()
            && (is_stop
                && side == Side::Buy
                && self.find_protection_from(side, stop_price).is_none()
                || time_in_force.is_auction_only() && self.get_reference_price().is_none());
        let is_invalid = short_sale.is_some() && side == Side::Buy
            || is_stop && (!is_lasting || options.is_post_only || options.display_quantity != 0)
            || min_quantity > 0 && (is_stop || is_lasting && price.is_some())
            || u64::from(min_quantity) > quantity.0
            || min_quantity > 0 && time_in_force.is_auction_only();
        let is_opening =
            matches!(self.get_phase(), TradingPhase::PreOpen | TradingPhase::OpeningAuction);
        let is_date_valid = match expire_date.to_option() {
            Some(date) => {
                time_in_force == TimeInForce::GoodTillDate
                    && date >= self.store.pool.dated_orders.business_date
            }
            None => time_in_force != TimeInForce::GoodTillDate,
        };
        if is_invalid {
            Err(RejectReason::InvalidTerms)
        } else if is_unbounded {
            Err(RejectReason::LimitPriceRequired)
        } else if !is_date_valid {
            Err(RejectReason::InvalidExpireDate)
        } else if time_in_force == TimeInForce::AtTheOpen && !is_opening {
            Err(RejectReason::OpeningEnded)
        } else {
            Ok(())
        }
    }

    /// No export or trade file has a probe's trades, so its orders must not cross.
    #[inline(always)]
    fn check_probe(&self, side: Side, limit: Option<Price>) -> Result<(), RejectReason> {
        if self.head.state.instrument.symbol.is_reserved() {
            std::hint::cold_path();
            if self.store.pool.rules_version >= 4 && self.store.is_crossing(side, limit) {
                return Err(RejectReason::WouldTrade);
            }
        }
        Ok(())
    }

    /// Checks a price that the order does not have yet.
    #[inline(always)]
    fn check_price(
        &self,
        side: Side,
        price: Price,
        options: OrderOptions,
    ) -> Result<(), RejectReason> {
        if self.is_outside_price_band(side, price) {
            return Err(RejectReason::PriceOutOfBand);
        }
        if options.is_post_only && self.store.is_crossing(side, Some(price)) {
            return Err(RejectReason::WouldTrade);
        }
        Ok(())
    }

    #[inline(always)]
    fn is_marketable(&self, side: Side, limit: Option<Price>) -> bool {
        self.store.is_crossing(side, limit) && self.head.state.phase == TradingPhase::Continuous
    }

    #[inline(always)]
    fn enter_order(
        &mut self,
        origin: &Origin,
        key: OrderKey,
        mut order: RestingOrder,
        limit: Option<Price>,
        events: &mut Vec<Event>,
    ) {
        let RestingOrder { session, order_id, side, time_in_force, options, .. } = order;
        let (quantity, is_waiting) = (order.open_quantity, order.is_waiting());
        let is_resting = limit.is_some()
            && time_in_force.can_rest()
            && !is_waiting
            && !self.is_marketable(side, limit);
        let scanned_quantity =
            crate::maker_scan::find_scanned_quantity(quantity, time_in_force, &options);
        let is_killed = time_in_force == TimeInForce::FillOrKill
            && scanned_quantity.is_none()
            && !self.can_fill(FillQuery { origin: *origin, side, limit, quantity, options });
        order.refresh_display();
        let kind = EventKind::Accepted {
            session,
            order_id,
            side,
            price: limit,
            quantity,
            displayed_quantity: order.get_displayed_quantity(),
            time_in_force,
            options,
            is_resting,
        };
        order.reference = self.emit_event(kind, events);
        if is_resting {
            self.store.insert_order(key, order);
        } else if is_waiting {
            self.insert_waiting_order(key, RestingOrder { ..order });
        } else if let Some(quantity) = scanned_quantity
            && let (Some(reason), _) = self.scan_makers(origin, (side, limit, options), quantity)
        {
            self.drop_remainder(&order, reason, events);
        } else if is_killed {
            self.drop_remainder(&order, CancelReason::Unfilled, events);
        } else if time_in_force == TimeInForce::FillOrKill
            && scanned_quantity.is_none()
            && self.exceeds_fill_limit(&RestingOrder { ..order })
        {
            self.drop_remainder(&order, CancelReason::FillLimit, events);
        } else {
            // The copy keeps `order` in registers on the other path.
            self.match_order(key, RestingOrder { ..order }, limit, origin.timestamp, events);
        }
    }

    #[inline(always)]
    pub(crate) fn cancel_slot(&mut self, slot: u32, reason: CancelReason, events: &mut Vec<Event>) {
        let order = self.store.get_order(slot);
        if order.is_waiting() {
            return self.cancel_waiting_order(slot, reason, events);
        }
        self.store.remove_order(slot);
        let (reference, order) = (order.reference, OrderState::new(&order));
        self.emit_event(EventKind::Canceled { order, reference, reason }, events);
    }

    fn replace_slot(
        &mut self,
        origin: &Origin,
        slot: u32,
        order_id: OrderId,
        terms: (Side, Price, Quantity),
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        self.replace_order(origin, (slot, self.store.get_order(slot)), order_id, terms, events)
    }

    /// Replaces `previous`, which is in `slot`.
    #[inline(always)]
    pub(crate) fn replace_order(
        &mut self,
        origin: &Origin,
        (slot, previous): (u32, RestingOrder),
        order_id: OrderId,
        (side, price, total_quantity): (Side, Price, Quantity),
        events: &mut Vec<Event>,
    ) -> Result<(), RejectReason> {
        let key = self.store.create_key(origin.session, order_id);
        let keeps_id = order_id == previous.order_id && self.store.pool.rules_version >= 4;
        let new_key = Some(key).filter(|_| !keeps_id);
        let is_reduction =
            self.validate_replace(&previous, new_key, (side, price, total_quantity))?;
        if previous.options.display_quantity != 0 && !is_reduction {
            self.check_options(previous.options, total_quantity, true)?;
        }
        if total_quantity <= previous.executed_quantity {
            self.cancel_slot(slot, CancelReason::Requested, events);
            return Ok(());
        }
        if price != previous.price {
            self.check_price(side, price, previous.options)?;
            self.check_probe(side, Some(price))?;
        }
        let open_quantity = Quantity(total_quantity.0 - previous.executed_quantity.0);
        let mut order = RestingOrder { order_id, price, open_quantity, ..previous };
        let previous_displayed_quantity = previous.get_displayed_quantity();
        order.refresh_display();
        let effect = if price == previous.price && open_quantity <= previous.open_quantity {
            order.hidden_quantity.0 = open_quantity.0.saturating_sub(previous_displayed_quantity.0);
            ReplaceEffect::KeepsPriority
        } else if self.is_marketable(side, Some(price)) {
            ReplaceEffect::Crosses
        } else {
            ReplaceEffect::Requeues
        };
        let kind = EventKind::Replaced {
            order: OrderState::new(&order),
            previous_order_id: previous.order_id,
            reference: previous.reference,
            price,
            displayed_quantity: order.get_displayed_quantity(),
            previous_displayed_quantity,
            effect,
        };
        let reference = self.emit_event(kind, events);
        if effect == ReplaceEffect::KeepsPriority {
            self.store.reduce_order(slot, &order);
            if !keeps_id {
                self.store.rename_order(slot, key);
            }
        } else if effect == ReplaceEffect::Requeues {
            self.store.requeue_order(slot, key, RestingOrder { reference, ..order });
        } else {
            self.store.remove_order(slot);
            self.match_order(key, RestingOrder { ..order }, Some(price), origin.timestamp, events);
        }
        Ok(())
    }

    /// Appends an event and returns its sequence number.
    #[inline(always)]
    pub(crate) fn emit_event(&mut self, kind: EventKind, events: &mut Vec<Event>) -> Sequence {
        self.head.state.last_sequence.0 += 1;
        let sequence = self.head.state.last_sequence;
        events.push(Event { sequence, kind });
        sequence
    }
}

impl<H: Deref<Target = BookHead>, P: Deref<Target = OrderPool>> fmt::Debug for Book<H, P> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Book")
            .field("state", &self.head.state)
            .field("order_count", &self.get_order_count())
            .finish()
    }
}
