//! The credit of a new generation (`journal/bugs/restore_lets_trades_exceed_credit.md`).
//!
//! It may have forgotten a gift. It uses no further credit until it has merged the totals of every
//! peer, each of which first logs that generation and ignores earlier ones from then on. From rules
//! version 5 it then cancels the live orders whose credit its lost history has given away.

use super::credit::emit_event;
use super::exposure::OrderKey;
use crate::{ApplyError, Books, Continuation, Ledger, OutputSink, Step};
use lotus_types::{
    BookControl, CreditEvent, CreditLimit, LimitChange, RiskScope, charge_reductions,
};
use std::collections::BTreeSet;

/// The rest of a synchronization.
pub(crate) struct UncoveredOrders {
    /// The orders that it may cancel, from the last one on.
    candidates: Vec<OrderKey>,
    /// These lose orders until their shares cover the rest.
    reduced_scopes: BTreeSet<RiskScope>,
    /// These lose all: a partition has passed on a gift, and neither it nor the donor has that gift.
    overdrawn_scopes: BTreeSet<RiskScope>,
}

impl Ledger {
    /// Must accompany the start of a generation.
    pub(crate) fn suspend_credit(&mut self, step: &mut Step<'_, impl Books, impl OutputSink>) {
        // No peer can have had a transfer before rules version 4.
        if self.rules_version >= 4 {
            self.risk_controls.credit.needs_synchronization = true;
            emit_event(CreditEvent::Synchronized(false), step);
        }
    }

    pub(super) fn resume_credit(&mut self, step: &mut Step<'_, impl Books, impl OutputSink>) {
        self.risk_controls.credit.needs_synchronization = false;
        emit_event(CreditEvent::Synchronized(true), step);
    }

    /// Returns whether a live order may lack credit, so that no instrument may start to trade.
    pub fn has_unverified_orders(&self) -> bool {
        let credit = self.get_credit();
        self.rules_version >= 5
            && credit.needs_synchronization
            && (self.iterate_scanned_firms().next().is_some()
                || (credit.iterate_accounts(None)).any(|(scope, it)| {
                    it.open_value > 0 && self.find_credit_limit(scope).is_some()
                }))
    }

    /// Iterates over the scopes of which the partition has given away more than it is known to have had.
    pub fn iterate_overdrawn_scopes(&self) -> impl Iterator<Item = RiskScope> {
        let credit = self.get_credit();
        charge_reductions(credit.accounts.len());
        credit.accounts.keys().copied().filter(|&scope| credit.get_share(scope) < 0)
    }

    pub(super) fn finish_synchronization(
        &mut self,
        generation: u64,
        overdrawn_scopes: &[RiskScope],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if generation != self.generations.get_current_number()
            || !self.get_credit().needs_synchronization
        {
            return;
        }
        self.resume_credit(step);
        let overdrawn_scopes =
            overdrawn_scopes.iter().copied().chain(self.iterate_overdrawn_scopes());
        let overdrawn_scopes = BTreeSet::from_iter(
            overdrawn_scopes.filter(|&it| self.find_credit_limit(it).is_some()),
        );
        // The positive shares exceed the whole until that partition has collected the difference.
        for &scope in &overdrawn_scopes {
            self.set_previous_limit(
                (LimitChange::Reduction, Some(scope)),
                Some(CreditLimit::MAX),
                step,
            );
        }
        let mut reduced_scopes = std::mem::take(&mut self.risk_controls.credit.reduced_scopes);
        reduced_scopes.retain(|&scope| self.has_deficit(scope));
        if reduced_scopes.is_empty() && overdrawn_scopes.is_empty() {
            return;
        }
        let is_affected =
            |scope| reduced_scopes.contains(&scope) || overdrawn_scopes.contains(&scope);
        let orders = &self.get_credit().orders;
        charge_reductions(orders.count_entries() / 4);
        let orders =
            orders.iterate_entries().filter(|it| it.1.scope.iterate_enclosing().any(is_affected));
        let mut candidates = Vec::from_iter(orders.map(|(&key, _)| key));
        candidates.sort_unstable();
        let orders = UncoveredOrders { candidates, reduced_scopes, overdrawn_scopes };
        self.set_continuation(Continuation::UncoveredOrders(orders));
    }

    /// Cancels the next candidate if it is uncovered, and returns whether none was left.
    pub(crate) fn cancel_uncovered_order(
        &mut self,
        orders: &mut UncoveredOrders,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some(key @ (session, order_id, symbol)) = orders.candidates.pop() else {
            return Ok(true);
        };
        charge_reductions(2);
        let is_uncovered = |scope| {
            orders.overdrawn_scopes.contains(&scope)
                || orders.reduced_scopes.contains(&scope) && self.has_deficit(scope)
        };
        if let Some(order) = self.get_credit().orders.get(&key)
            && order.scope.iterate_enclosing().any(is_uncovered)
            && let Some(instrument) = self.find_instrument(symbol)
        {
            self.apply_control(instrument, BookControl::CancelUncovered(session, order_id), step)?;
        }
        Ok(false)
    }
}
