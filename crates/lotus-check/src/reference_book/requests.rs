//! Validation and acknowledgement of member requests.

use super::{ReferenceBook, ReferenceEvent, ReferenceOrder};
use lotus_types::{
    Action, CancelReason, FeedEvent, Instrument, OrderId, Origin, Price, Quantity, RejectReason,
    ReportKind, RequestId, Sequence, Side, TimeInForce, TradingPhase,
};

fn require(condition: bool, reason: RejectReason) -> Result<(), RejectReason> {
    if condition { Ok(()) } else { Err(reason) }
}

impl ReferenceBook {
    /// Applies a request and returns its events, of which the first is the acknowledgement.
    /// A rejection changes nothing.
    pub fn apply(
        &mut self,
        origin: Origin,
        request_id: RequestId,
        action: &Action,
    ) -> Result<&[ReferenceEvent], RejectReason> {
        self.apply_request(origin, request_id, action, false)
    }

    /// Like [`apply`](Self::apply). If `requires_new_id`, a replace cannot keep its order's id.
    pub(crate) fn apply_request(
        &mut self,
        origin: Origin,
        request_id: RequestId,
        action: &Action,
        requires_new_id: bool,
    ) -> Result<&[ReferenceEvent], RejectReason> {
        self.events.clear();
        self.recent_trades.clear();
        if !action.is_cancel() {
            require(self.phase != TradingPhase::Halted, RejectReason::Halted)?;
            require(self.phase != TradingPhase::Closed, RejectReason::Closed)?;
        }
        let find_order =
            |order_id| self.get_order(origin.session, order_id).ok_or(RejectReason::UnknownOrder);
        match *action {
            Action::Protection(_) | Action::MassQuote { .. } => {
                unreachable!("the partition answers {action:?} itself")
            }
            Action::New { order_id, side, price, quantity, time_in_force, options } => {
                // A market order is a limit order at the worst possible price that never rests.
                let worst_price = if side == Side::Buy { Price(u64::MAX) } else { Price(0) };
                let order = ReferenceOrder {
                    reference: Sequence(0),
                    first_reference: Sequence(0),
                    session: origin.session,
                    firm: origin.firm,
                    order_id,
                    side,
                    price: price.unwrap_or(worst_price),
                    open_quantity: quantity,
                    executed_quantity: Quantity(0),
                    traded_value: 0,
                    displayed_quantity: Quantity(0),
                    time_in_force,
                    options,
                };
                self.enter_order(origin, request_id, order, price)?;
            }
            Action::Cancel { order_id, .. } => {
                let order = find_order(order_id)?;
                self.delete_order(&order, Some(request_id), CancelReason::Requested);
            }
            Action::Replace { order_id, new_order_id, side, price, quantity } => {
                let old = find_order(order_id)?;
                require(old.side == side, RejectReason::SideMismatch)?;
                let is_waiting = self.waiting_orders.contains_key(&(origin.session, order_id));
                require(!is_waiting, RejectReason::NotReplaceable)?;
                let keeps_id =
                    self.rules_version >= 4 && new_order_id == order_id && !requires_new_id;
                self.replace_order(
                    origin,
                    request_id,
                    old,
                    (new_order_id, keeps_id),
                    price,
                    quantity,
                )?;
            }
        }
        Ok(&self.events)
    }

    /// Checks `order`, whose open quantity is the total quantity of the request. `reduced` is the
    /// order that it reduces, and `keeps_id` says that it replaces the order with its id.
    fn validate_order(
        &self,
        order: &ReferenceOrder,
        is_market: bool,
        reduced: Option<ReferenceOrder>,
        keeps_id: bool,
    ) -> Result<(), RejectReason> {
        let is_valid = |value: u64, maximum: u64, step: u64| {
            (1..=maximum).contains(&value) && value.is_multiple_of(step)
        };
        let Instrument { tick_size, lot_size, .. } = self.instrument;
        let ReferenceOrder { price, open_quantity: quantity, options, .. } = *order;
        let (max_price, max_quantity) = self.rules.get_order_maximums();
        require(is_valid(quantity.0, max_quantity.0, lot_size.0), RejectReason::InvalidQuantity)?;
        require(
            is_market
                || reduced.is_some_and(|old| old.price == price)
                || is_valid(price.0, max_price.0, tick_size.0),
            RejectReason::InvalidPrice,
        )?;
        let is_unique = self.get_order(order.session, order.order_id).is_none();
        require(is_unique || keeps_id, RejectReason::DuplicateOrderId)?;
        let may_rest = !is_market && order.time_in_force.can_rest();
        let display = u64::from(options.display_quantity);
        let is_valid_iceberg =
            may_rest && display.is_multiple_of(lot_size.0) && quantity.0 <= 100 * display;
        require(
            display == 0 || reduced.is_some() || is_valid_iceberg,
            RejectReason::InvalidOptions,
        )?;
        require(!options.is_post_only || may_rest, RejectReason::InvalidOptions)
    }

    fn validate_terms(
        &self,
        order: &ReferenceOrder,
        limit: Option<Price>,
    ) -> Result<(), RejectReason> {
        let may_rest = limit.is_some() && order.time_in_force.can_rest();
        let (options, terms) = (order.options, order.options.terms);
        if terms.is_stop() {
            self.validate_order(
                &ReferenceOrder { price: terms.stop_price, options: Default::default(), ..*order },
                false,
                None,
                false,
            )?;
            let is_plain = !options.is_post_only && options.display_quantity == 0;
            require(
                is_plain && order.time_in_force.can_rest() && terms.min_quantity == 0,
                RejectReason::InvalidTerms,
            )?;
        }
        require(
            terms.short_sale.is_none() || order.side == Side::Sell,
            RejectReason::InvalidTerms,
        )?;
        let is_auction_only = order.time_in_force.is_auction_only();
        let max_minimum = if may_rest || is_auction_only { 0 } else { order.open_quantity.0 };
        require(u64::from(terms.min_quantity) <= max_minimum, RejectReason::InvalidTerms)?;
        let is_bounded = match is_auction_only {
            true => self.get_reference_price().is_some(),
            false => {
                !terms.is_stop()
                    || order.side == Side::Sell
                    || self.rules.market_protection_bps != 0
            }
        };
        require(limit.is_some() || is_bounded, RejectReason::LimitPriceRequired)?;
        let is_date_valid = match order.time_in_force {
            TimeInForce::GoodTillDate => terms.expire_date.0 >= self.business_date.0.max(1),
            _ => terms.expire_date.0 == 0,
        };
        require(is_date_valid, RejectReason::InvalidExpireDate)?;
        let is_opening =
            [TradingPhase::PreOpen, TradingPhase::OpeningAuction].contains(&self.phase);
        require(
            order.time_in_force != TimeInForce::AtTheOpen || is_opening,
            RejectReason::OpeningEnded,
        )
    }

    pub(super) fn is_in_band(&self, order: &ReferenceOrder) -> bool {
        self.get_band_limit(order.side).is_none_or(|limit| {
            ReferenceOrder { price: limit, ..*order }.accepts_price(order.price)
        })
    }

    fn validate_new_price(&self, order: &ReferenceOrder) -> Result<(), RejectReason> {
        require(self.is_in_band(order), RejectReason::PriceOutOfBand)?;
        require(!(order.options.is_post_only && self.is_crossing(order)), RejectReason::WouldTrade)
    }

    fn validate_probe(&self, order: &ReferenceOrder) -> Result<(), RejectReason> {
        let is_probe = self.rules_version >= 4 && self.instrument.symbol.is_reserved();
        require(!(is_probe && self.is_crossing(order)), RejectReason::WouldTrade)
    }

    fn enter_order(
        &mut self,
        origin: Origin,
        request_id: RequestId,
        mut order: ReferenceOrder,
        limit: Option<Price>,
    ) -> Result<(), RejectReason> {
        let acknowledged_options = order.options;
        if order.options.terms.self_trade_group == 0 {
            order.options.terms.self_trade_group = self.get_risk_group(order.session).0;
        }
        let may_rest = limit.is_some() && order.time_in_force.can_rest();
        let is_continuous = self.phase == TradingPhase::Continuous;
        let is_stop = order.options.terms.is_stop();
        let is_waiting =
            is_stop && order.time_in_force.can_rest() || order.time_in_force.is_auction_only();
        require(may_rest || is_waiting || is_continuous, RejectReason::AuctionInProgress)?;
        self.validate_order(&order, limit.is_none(), None, false)?;
        self.validate_terms(&order, limit)?;
        if limit.is_some() && !is_waiting {
            self.validate_new_price(&order)?;
        }
        self.validate_probe(&order)?;
        let accepted = ReportKind::Accepted {
            request_id,
            sequence: self.get_next_sequence(),
            order_id: order.order_id,
            side: order.side,
            price: limit,
            quantity: order.open_quantity,
            time_in_force: order.time_in_force,
            options: acknowledged_options,
        };
        let acknowledgement = Some((order.session, accepted));
        if is_waiting {
            let (reference, price) = (self.get_next_sequence(), limit.unwrap_or_default());
            self.waiting_orders.insert(
                (order.session, order.order_id),
                ReferenceOrder { price, ..order }.requeue(reference),
            );
            self.emit_event(FeedEvent::Unchanged, [acknowledgement, None]);
        } else if may_rest && !(is_continuous && self.is_crossing(&order)) {
            self.rest_order(order, acknowledgement);
        } else {
            self.emit_event(FeedEvent::Unchanged, [acknowledgement, None]);
            self.match_order(order, limit.is_none(), None, origin.timestamp);
        }
        Ok(())
    }

    fn replace_order(
        &mut self,
        origin: Origin,
        request_id: RequestId,
        old: ReferenceOrder,
        (new_order_id, keeps_id): (OrderId, bool),
        price: Price,
        total_quantity: Quantity,
    ) -> Result<(), RejectReason> {
        let mut new =
            ReferenceOrder { order_id: new_order_id, price, open_quantity: total_quantity, ..old };
        let reduced = Some(old).filter(|old| self.is_reduction(old, price, total_quantity));
        let mut stated = new;
        if self.rules_version >= 5 && old.order_id.is_quote() {
            stated.open_quantity.0 = total_quantity.0.saturating_sub(old.executed_quantity.0);
        }
        self.validate_order(&stated, false, reduced, keeps_id)?;
        if total_quantity <= old.executed_quantity {
            self.delete_order(&old, Some(request_id), CancelReason::Requested);
            return Ok(());
        }
        if price != old.price {
            self.validate_new_price(&new)?;
            self.validate_probe(&new)?;
        }
        new.open_quantity.0 -= old.executed_quantity.0;
        let sequence = self.get_next_sequence();
        let replaced = ReportKind::Replaced {
            request_id,
            sequence,
            order_id: old.order_id,
            new_order_id,
            side: old.side,
            price,
            open_quantity: new.open_quantity,
            executed_quantity: old.executed_quantity,
            average_price: old.get_average_price(),
        };
        let reports = [Some((old.session, replaced)), None];
        let reference = old.reference;
        self.remove_order(old.session, old.order_id);
        if price == old.price && new.open_quantity <= old.open_quantity {
            let open_quantity = old.displayed_quantity.min(new.open_quantity);
            let canceled_quantity = Quantity(old.displayed_quantity.0 - open_quantity.0);
            self.emit_event(
                FeedEvent::Reduced { reference, open_quantity, canceled_quantity },
                reports,
            );
            self.insert_order(ReferenceOrder { displayed_quantity: open_quantity, ..new });
        } else if self.phase == TradingPhase::Continuous && self.is_crossing(&new) {
            self.emit_event(FeedEvent::Deleted { reference }, reports);
            self.match_order(new, false, None, origin.timestamp);
        } else {
            let new = new.requeue(sequence);
            let quantity = new.displayed_quantity;
            self.emit_event(FeedEvent::Replaced { reference, price, quantity }, reports);
            self.insert_order(new);
        }
        Ok(())
    }
}
