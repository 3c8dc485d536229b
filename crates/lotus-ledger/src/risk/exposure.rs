//! The exposure of firms and risk groups: today's trades plus the value of their live orders.
//!
//! A firm is tracked from its first credit limit or `RiskState` on, for good, so that removing and restoring a
//! limit neither forgets trades nor repeats the scan of the books. From rules version 5, the trades of the
//! other firms are summed too, for a first limit later in the day.

use super::credit::emit_event;
use super::{CreditTable, RiskControls};
use crate::{Books, Ledger, OutputSink, Step};
use lotus_book::BookRef;
use lotus_types::{
    Action, CreditEvent, FirmId, OrderId, Origin, Price, Quantity, ReportKind, RequestId,
    RiskScope, SessionId, Side, Symbol, TradingPhase, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub(super) type OrderKey = (SessionId, OrderId, Symbol);

/// A live order of a tracked firm.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TrackedOrder {
    pub scope: RiskScope,
    /// See [`ValuedOrder::price`].
    pub price: Price,
    pub open_quantity: Quantity,
}

/// A new order or a replace, before it reaches its book.
#[derive(Clone, Copy)]
pub(super) struct ValuedOrder {
    /// The highest price at which it can trade now.
    pub price: Price,
    pub total_quantity: Quantity,
    /// By how much it raises the exposure.
    pub added_value: u128,
    pub is_reduction: bool,
    pub can_add_order: bool,
}

pub(super) fn compute_value(price: Price, quantity: Quantity) -> u128 {
    u128::from(price.0) * u128::from(quantity.0)
}

fn find_highest_price(
    book: BookRef,
    firm: FirmId,
    (side, limit, quantity): (Side, Option<Price>, Quantity),
) -> Price {
    let price = match (side, limit) {
        (Side::Buy, Some(_)) => limit,
        (Side::Buy, None) => {
            book.iterate_reachable_orders(firm, side, None, quantity).last().map(|it| it.price)
        }
        _ if book.get_phase() == TradingPhase::Continuous => {
            limit.max(book.get_best_price(Side::Buy))
        }
        _ => limit.max(book.get_reference_price().or(book.get_best_price(Side::Buy))),
    };
    price.unwrap_or_default()
}

impl CreditTable {
    #[inline(always)]
    pub(super) fn has_tracked_firms(&self) -> bool {
        self.tracks_all_firms || !self.tracked_firms.is_empty()
    }

    /// Returns `None` if all firms are tracked.
    pub(crate) fn find_tracked_firms(&self) -> Option<&BTreeSet<FirmId>> {
        (!self.tracks_all_firms).then_some(&self.tracked_firms)
    }

    pub(super) fn is_tracked(&self, firm: FirmId) -> bool {
        self.tracks_all_firms || self.tracked_firms.contains(&firm)
    }

    /// Returns `None` unless `action` is a new order or replaces a live one.
    pub(super) fn value_order(
        &self,
        origin: Origin,
        action: &Action,
        book: BookRef,
    ) -> Option<ValuedOrder> {
        match book.convert_waiting_order(action) {
            Action::New { side, price: limit, quantity, time_in_force, options, .. } => {
                let price = match (side, limit) {
                    (Side::Buy, None) if book.get_rules_version() >= 5 => {
                        book.scan_offers(&origin, quantity, options).0.unwrap_or_default()
                    }
                    _ => find_highest_price(book, origin.firm, (side, limit, quantity)),
                };
                // The book rejects a higher price or quantity, and sums of these values cannot overflow.
                Some(ValuedOrder {
                    price,
                    total_quantity: quantity,
                    added_value: compute_value(price.min(Price::MAX), quantity),
                    is_reduction: false,
                    can_add_order: limit.is_some() && time_in_force.can_stay_live(),
                })
            }
            Action::Replace { order_id, side, price: limit, quantity, .. } => {
                let order = book.get_order(origin.session, order_id)?;
                let key = (origin.session, order_id, book.get_instrument().symbol);
                let previous_price = self.orders.get(&key).map_or(order.price, |it| it.price);
                let is_reduction = order.is_reduced_by(limit, quantity);
                let price = match is_reduction {
                    true => previous_price,
                    false => find_highest_price(book, origin.firm, (side, Some(limit), quantity)),
                };
                let open_quantity = Quantity(quantity.0.saturating_sub(order.executed_quantity.0));
                let added_value = compute_value(price.min(Price::MAX), open_quantity)
                    .saturating_sub(compute_value(previous_price, order.open_quantity));
                let (total_quantity, can_add_order) = (quantity, false);
                Some(ValuedOrder {
                    price,
                    total_quantity,
                    added_value,
                    is_reduction,
                    can_add_order,
                })
            }
            _ => None,
        }
    }

    /// `is_new` is true if a member's request has just entered or replaced it.
    pub(super) fn insert_order(&mut self, key: OrderKey, order: TrackedOrder, is_new: bool) {
        for scope in order.scope.iterate_enclosing() {
            let account = self.accounts.entry(scope).or_default();
            account.open_value += compute_value(order.price, order.open_quantity);
            account.accepted_order_count += u64::from(is_new);
        }
        self.orders.insert(key, order);
    }

    pub(super) fn remove_order(&mut self, key: OrderKey) -> Option<TrackedOrder> {
        let order = self.orders.remove(&key)?;
        for scope in order.scope.iterate_enclosing() {
            self.accounts.entry(scope).or_default().open_value -=
                compute_value(order.price, order.open_quantity);
        }
        Some(order)
    }
}

impl RiskControls {
    /// Counts one side of a trade, unless [`Ledger::track_exposure`] does.
    #[inline]
    pub(crate) fn record_trade(
        &mut self,
        (session, firm): (SessionId, FirmId),
        price: Price,
        quantity: Quantity,
    ) {
        if !self.credit.is_tracked(firm) {
            let scope = self.get_scope(session, firm);
            *self.credit.untracked_trades.entry(scope).or_default() +=
                compute_value(price, quantity);
        }
    }
}

impl Ledger {
    /// Counts trades of the sessions of `scope` that an earlier rules version has omitted.
    pub(crate) fn add_earlier_trades(
        &mut self,
        scope: RiskScope,
        value: u128,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let credit = &mut self.risk_controls.credit;
        match credit.is_tracked(scope.firm) {
            true => (scope.iterate_enclosing())
                .for_each(|scope| credit.accounts.entry(scope).or_default().traded_value += value),
            false => *credit.untracked_trades.entry(scope).or_default() += value,
        }
        emit_event(CreditEvent::EarlierTrades(scope, value), step);
    }

    /// Applies `events` to the exposures.
    #[inline(never)]
    pub(crate) fn track_exposure(&mut self, symbol: Symbol) {
        let (controls, sessions) = (&mut *self.risk_controls, &self.sessions);
        if !controls.credit.has_tracked_firms() {
            return;
        }
        let mut pending_price = controls.credit.pending_price.take();
        charge_reductions(2 * self.events.len());
        for event in self.events.iter() {
            event.for_each_report(RequestId(0), |session, kind| {
                let firm = sessions.get_firm(session);
                if !controls.credit.is_tracked(firm) {
                    return;
                }
                match kind {
                    ReportKind::Accepted { order_id, price, quantity: open_quantity, .. } => {
                        let price = pending_price.take().or(price).unwrap_or_default();
                        let order = TrackedOrder {
                            scope: controls.get_scope(session, firm),
                            price,
                            open_quantity,
                        };
                        controls.credit.insert_order((session, order_id, symbol), order, true);
                    }
                    ReportKind::Replaced {
                        order_id, new_order_id, price, open_quantity, ..
                    } => {
                        if let Some(order) =
                            controls.credit.remove_order((session, order_id, symbol))
                        {
                            let price = pending_price.take().unwrap_or(price);
                            let order = TrackedOrder { price, open_quantity, ..order };
                            controls.credit.insert_order(
                                (session, new_order_id, symbol),
                                order,
                                true,
                            );
                        }
                    }
                    ReportKind::Executed { order_id, price, quantity, open_quantity, .. } => {
                        let (credit, key) = (&mut controls.credit, (session, order_id, symbol));
                        let Some(order) = credit.remove_order(key) else { return };
                        for scope in order.scope.iterate_enclosing() {
                            let traded =
                                &mut credit.accounts.entry(scope).or_default().traded_value;
                            *traded += compute_value(price, quantity);
                        }
                        if open_quantity.0 > 0 {
                            credit.insert_order(
                                key,
                                TrackedOrder { open_quantity, ..order },
                                false,
                            );
                        }
                    }
                    ReportKind::Canceled { order_id, .. } => {
                        controls.credit.remove_order((session, order_id, symbol));
                    }
                    _ => {}
                }
            });
        }
    }
}
