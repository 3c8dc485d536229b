//! Checks the credit again for the orders that can trade above the price at which they count: a stop
//! when it is triggered, and a sale or market purchase in an uncross (`journal/bugs/trades_exceed_credit_limit.md`).
//! From rules version 5 an uncross also checks `max_order_notional` again, and an
//! [indicative price](crate::indication) runs the same check without its cancels.
//!
//! No other command comes between a check and its trades, so the higher prices need not be stored.

use super::CreditAccount;
use super::exposure::compute_value;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{BookRef, RestingOrder};
use lotus_types::{
    BookControl, OrderId, Price, RiskScope, SessionId, Symbol, TradingPhase, charge_reductions,
};
use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

/// The most orders that one step values. It is part of the journal format.
const ORDERS_PER_STEP: usize = 64;
/// After this many passes, a scope that has lacked credit loses all orders that the price exceeds, and
/// each pass finds the [`Ceiling`] of every offer. Otherwise one firm could cause a pass for each tick.
/// It is part of the journal format.
const MAX_EXACT_PASS_COUNT: u32 = 4;

/// By how much the checked orders can raise each exposure.
type AddedValues = BTreeMap<RiskScope, u128>;

/// The highest price that `max_order_notional` allows for an order, and that order. The last field is
/// what it has added to the [`AddedValues`].
type Ceiling = (Price, SessionId, OrderId, Option<(RiskScope, u128)>);

/// The progress of one uncross through its orders. A cancel can raise the auction price, so the pass
/// repeats until one has had no lower price than its last.
#[derive(Default)]
pub(crate) struct AuctionRevaluation {
    /// The lowest price of the current pass, and the order at which it continues.
    position: Option<(Price, Option<RestingOrder>)>,
    completed_pass_count: u32,
    added_values: AddedValues,
    uncovered_scopes: BTreeSet<RiskScope>,
    has_exceeded_notional: bool,
    /// Of the orders that the current pass has kept, lowest first.
    ceilings: BinaryHeap<Reverse<Ceiling>>,
    /// What the orders that an indication omits still add to each exposure.
    omitted_values: AddedValues,
}

/// The result of one step of an [`AuctionRevaluation`].
pub(crate) enum RevaluationStep {
    /// It needs another step.
    Paused,
    /// This order exceeds a limit. The price must be chosen again without it.
    Cancel(BookControl),
    /// No order exceeds a limit.
    Complete,
}

impl AuctionRevaluation {
    pub fn has_canceled_orders(&self) -> bool {
        !self.uncovered_scopes.is_empty() || self.has_exceeded_notional
    }

    /// Returns the cancel of a kept order whose ceiling `price` has passed since.
    fn take_exceeded_order(&mut self, price: Price) -> Option<BookControl> {
        let first = self.ceilings.peek_mut().filter(|it| it.0.0 < price)?;
        let Reverse((_, session, order_id, added_value)) = PeekMut::pop(first);
        if let Some((scope, value)) = added_value {
            (scope.iterate_enclosing())
                .for_each(|scope| *self.added_values.entry(scope).or_default() -= value);
        }
        Some(BookControl::CancelOffer(session, order_id))
    }
}

impl Ledger {
    /// Returns the scope of `order`, and by how much trading it at `price` raises the exposure, if it does.
    fn find_added_value(
        &self,
        (symbol, order): (Symbol, &RestingOrder),
        price: Price,
    ) -> Option<(RiskScope, u128)> {
        charge_reductions(2);
        let tracked = self.get_credit().orders.get(&(order.session, order.order_id, symbol))?;
        let increase = price.0.checked_sub(tracked.price.0).filter(|&increase| increase > 0)?;
        Some((tracked.scope, compute_value(Price(increase), order.open_quantity)))
    }

    /// Returns the scope, or its firm, whose grant does not cover `value` beside the values of `state`.
    fn find_uncovered_scope(
        &self,
        (scope, value): (RiskScope, u128),
        state: &AuctionRevaluation,
    ) -> Option<RiskScope> {
        let credit = self.get_credit();
        scope.iterate_enclosing().find(|&scope| {
            let exposure = credit.find_account(scope).map_or(0, CreditAccount::get_exposure);
            let exposure = exposure + state.added_values.get(&scope).unwrap_or(&0) + value
                - state.omitted_values.get(&scope).unwrap_or(&0);
            (self.find_credit_limit(scope))
                .is_some_and(|limit| exposure > self.get_grant(scope, limit))
        })
    }

    /// Returns whether the credit covers the activation of `stop`.
    pub(crate) fn is_stop_covered(
        &self,
        instrument: InstrumentIndex,
        stop: &RestingOrder,
        step: &Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        let price = step.read_book(instrument, |book| book.find_activation_price(stop))?;
        let added_value = self.find_added_value((symbol, stop), price);
        Ok(added_value.and_then(|it| self.find_uncovered_scope(it, &Default::default())).is_none())
    }

    /// Values the next orders at the auction `price`, and cancels the first that exceeds a limit.
    /// Returns true once none does.
    pub(crate) fn revalue_orders(
        &mut self,
        instrument: InstrumentIndex,
        state: &mut AuctionRevaluation,
        (phase, price): (TradingPhase, Price),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if !self.get_credit().has_tracked_firms() && self.rules_version < 5 {
            return Ok(true);
        }
        match step.read_book(instrument, |book| {
            self.advance_revaluation((book, &[]), state, (phase, price))
        })? {
            RevaluationStep::Paused => Ok(false),
            RevaluationStep::Cancel(cancel) => {
                self.apply_control(instrument, cancel, step).map(|()| false)
            }
            RevaluationStep::Complete => Ok(true),
        }
    }

    /// Values the next orders of `book`, except the `omitted` ones, at the auction `price`.
    pub(crate) fn advance_revaluation(
        &self,
        (book, omitted): (BookRef, &[RestingOrder]),
        state: &mut AuctionRevaluation,
        (phase, price): (TradingPhase, Price),
    ) -> RevaluationStep {
        if let Some(cancel) = state.take_exceeded_order(price) {
            return RevaluationStep::Cancel(cancel);
        }
        let symbol = book.get_instrument().symbol;
        let keeps_ceilings =
            state.completed_pass_count >= MAX_EXACT_PASS_COUNT && state.has_exceeded_notional;
        let (pass_price, start) = state.position.unwrap_or((price, None));
        let is_finished = state.position.is_some() && start.is_none();
        let end_price = if keeps_ceilings { Price(u64::MAX) } else { price };
        let orders = book.iterate_unbounded_orders((phase, end_price), start);
        let orders =
            orders.filter(|order| omitted.iter().all(|it| it.reference != order.reference));
        let mut orders = orders.take_while(|_| !is_finished).fuse();
        let cancel = orders.by_ref().take(ORDERS_PER_STEP).find_map(|order| {
            let RestingOrder { session, order_id, .. } = order;
            let ceiling = self.find_ceiling(&order);
            if ceiling.is_some_and(|ceiling| ceiling < price) {
                state.has_exceeded_notional = true;
                return Some(BookControl::CancelOffer(session, order_id));
            }
            let added_value = self.find_added_value((symbol, &order), price);
            if added_value.is_some_and(|it| !self.try_cover_value(state, it)) {
                return Some(BookControl::CancelUncovered(session, order_id));
            }
            let ceiling = ceiling.filter(|_| keeps_ceilings);
            state.ceilings.extend(ceiling.map(|it| Reverse((it, session, order_id, added_value))));
            None
        });
        let next_order = orders.next();
        state.position = Some((pass_price.min(price), next_order));
        if let Some(cancel) = cancel {
            return RevaluationStep::Cancel(cancel);
        } else if next_order.is_some() {
            return RevaluationStep::Paused;
        }
        state.added_values.clear();
        state.ceilings.clear();
        (state.position, state.completed_pass_count) = (None, state.completed_pass_count + 1);
        if pass_price >= price { RevaluationStep::Complete } else { RevaluationStep::Paused }
    }

    /// Lets `state` use the credit that a cancel of `order` would free.
    pub(crate) fn omit_exposure(
        &self,
        state: &mut AuctionRevaluation,
        (symbol, order): (Symbol, &RestingOrder),
    ) {
        if let Some(order) = self.get_credit().orders.get(&(order.session, order.order_id, symbol))
        {
            for scope in order.scope.iterate_enclosing() {
                *state.omitted_values.entry(scope).or_default() +=
                    compute_value(order.price, order.open_quantity);
            }
        }
    }

    /// Returns the highest auction price at which `order` may trade, if `max_order_notional` sets one.
    fn find_ceiling(&self, order: &RestingOrder) -> Option<Price> {
        if self.rules_version < 5 {
            return None;
        }
        charge_reductions(1);
        let scope = self.risk_controls.get_scope(order.session, order.firm);
        let limit @ 1.. = self.combine_limits(scope).max_order_notional else { return None };
        let value =
            (u128::from(limit) * u128::from(Price::SCALE)).saturating_sub(order.traded_value);
        let price = u64::try_from(value / u128::from(order.open_quantity.0)).ok()?;
        Some(Price(price).max(order.price))
    }

    fn try_cover_value(
        &self,
        state: &mut AuctionRevaluation,
        (scope, value): (RiskScope, u128),
    ) -> bool {
        if let Some(scope) = self.find_uncovered_scope((scope, value), state) {
            state.uncovered_scopes.insert(scope);
            return false;
        } else if state.completed_pass_count >= MAX_EXACT_PASS_COUNT
            && scope.iterate_enclosing().any(|scope| state.uncovered_scopes.contains(&scope))
        {
            return false;
        }
        for scope in scope.iterate_enclosing() {
            *state.added_values.entry(scope).or_default() += value;
        }
        true
    }
}
