//! A firm's own controls: its logins' permissions, its risk groups, its limits and its credit.
//!
//! A partition in which no firm uses any of them pays one test of `is_active` in each
//! stage of an order.

mod credit;
mod exposure;
mod lower_limits;
mod permissions;
mod revaluation;
mod synchronization;
mod tracking;

pub use credit::{CreditAccount, CreditCommand, CreditEntry, CreditTable, CreditUpdate};
pub use lower_limits::{LimitCheck, LimitCheckKey, LimitReduction};
pub use permissions::PermissionTable;
pub(crate) use revaluation::{AuctionRevaluation, RevaluationStep};
pub(crate) use synchronization::UncoveredOrders;
pub(crate) use tracking::ExposureScan;

use crate::copy_on_write::Shared;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, RequestCommand, Step};
use exposure::{ValuedOrder, compute_value};
use lotus_book::{BookRef, OrderPool};
use lotus_types::{
    Action, CreditLimit, FirmId, LimitChange, Origin, Permissions, Price, ProtectionEvent,
    RejectReason, RiskGroupId, RiskLimits, RiskScope, RiskState, SessionId, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a firm has set for one scope. The firm's own switch is in [`FirmRisk`](crate::FirmRisk).
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ScopeControls {
    pub is_killed_by_firm: bool,
    pub is_killed_by_group: bool,
    pub limits: RiskLimits,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RiskControls {
    /// Whether any other field has ever affected an order.
    pub is_active: bool,
    permissions: PermissionTable,
    /// Holds no default value.
    scopes: Shared<BTreeMap<RiskScope, ScopeControls>>,
    credit: CreditTable,
}

/// Why an order must not reach its book.
enum Violation {
    Rejected(RejectReason),
    /// The partition's grant does not cover this order, but the limits may.
    Shortage(ValuedOrder),
}

impl RiskControls {
    pub fn get_permissions(&self, session: SessionId) -> Permissions {
        self.permissions.get_permissions(session)
    }

    /// Gives the sessions' risk groups to a `pool` that was decoded.
    pub fn copy_risk_groups(&self, pool: &mut OrderPool) {
        for (&session, permissions) in self.permissions.0.list_entries() {
            pool.set_risk_group(session, permissions.risk_group);
        }
    }

    pub fn get_scope(&self, session: SessionId, firm: FirmId) -> RiskScope {
        RiskScope { firm, risk_group: self.get_permissions(session).risk_group }
    }

    pub fn get_controls(&self, scope: RiskScope) -> ScopeControls {
        self.scopes.get(&scope).copied().unwrap_or_default()
    }

    pub fn update_controls(&mut self, scope: RiskScope, update: impl FnOnce(&mut ScopeControls)) {
        let controls = self.scopes.entry(scope).or_default();
        update(controls);
        if *controls == ScopeControls::default() {
            self.scopes.remove(&scope);
        }
        self.is_active = true;
    }
}

impl Ledger {
    /// Returns the permissions of the session's last login.
    pub fn get_permissions(&self, session: SessionId) -> Permissions {
        self.risk_controls.get_permissions(session)
    }

    pub(crate) fn set_permissions(
        &mut self,
        changes: &[(SessionId, Permissions)],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        charge_reductions(changes.len());
        for &(session, permissions) in changes {
            self.risk_controls.permissions.set_permissions(session, permissions);
            step.books.get_pool().set_risk_group(session, permissions.risk_group);
            self.risk_controls.is_active = true;
            let event = ProtectionEvent::Permissions(session, permissions);
            step.sink.handle_protection(step.timestamp, event);
        }
    }

    /// Returns the sessions of the group that have sent a request to this partition.
    pub(crate) fn list_group_sessions(&self, scope: RiskScope) -> Vec<SessionId> {
        let sessions = self.sessions.firms.get_sessions(scope.firm);
        charge_reductions(sessions.len() / 4);
        let is_member =
            |&session: &SessionId| self.risk_controls.get_scope(session, scope.firm) == scope;
        let mut members = Vec::from_iter(sessions.iter().copied().filter(is_member));
        members.sort_unstable();
        members
    }

    /// Returns the credit limit that applies to `scope` itself, apart from that of a group's firm.
    pub fn find_credit_limit(&self, scope: RiskScope) -> Option<CreditLimit> {
        let previous_limit = self.find_replaced_limit((LimitChange::OwnRaise, Some(scope)));
        self.find_requested_limit(scope).into_iter().chain(previous_limit).min()
    }

    /// Returns the result of [`find_credit_limit`](Self::find_credit_limit) once every raise is confirmed.
    fn find_requested_limit(&self, scope: RiskScope) -> Option<CreditLimit> {
        let mut limits = self.risk_controls.get_controls(scope).limits;
        if scope.risk_group == RiskGroupId::NONE {
            limits = limits.combine_with(self.protection.risk.get_limits(scope.firm));
        }
        CreditLimit::from_notional(limits.max_traded_notional)
    }

    /// Returns the lowest of the operator's, the firm's and the group's limits.
    fn combine_limits(&self, scope: RiskScope) -> RiskLimits {
        let own_limits =
            scope.iterate_enclosing().map(|it| self.risk_controls.get_controls(it).limits);
        own_limits.fold(self.protection.risk.get_limits(scope.firm), RiskLimits::combine_with)
    }

    /// Returns the switches that stop `scope`, its limits and its exposure.
    pub fn get_risk_state(&self, scope: RiskScope) -> RiskState {
        let firm = self.protection.risk.get_firms().get(&scope.firm).copied().unwrap_or_default();
        let controls = self.risk_controls.get_controls(scope);
        let credit = &self.risk_controls.credit;
        let account = credit.find_account(scope);
        let grant = self.find_credit_limit(scope).map_or(0, |limit| self.get_grant(scope, limit));
        // Release 0.4.0 decodes only 64 bits.
        let max_value = if self.rules_version >= 5 { u128::MAX } else { u64::MAX.into() };
        let [traded_value, open_value] =
            account.map_or([0; 2], |it| [it.traded_value, it.open_value]);
        RiskState {
            risk_group: scope.risk_group,
            is_engaged_by_operator: firm.is_killed_by_operator,
            is_engaged_by_firm: firm.is_killed_by_firm || controls.is_killed_by_firm,
            is_engaged_by_group: controls.is_killed_by_group,
            limits: self.combine_limits(scope),
            traded_value: traded_value.min(max_value).into(),
            open_value: open_value.min(max_value).into(),
            granted_value: grant.min(max_value).into(),
        }
    }

    /// Declines `command` and returns true if it lacks only this partition's credit.
    #[inline(never)]
    pub(crate) fn decline_if_short_of_credit(
        &self,
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let RequestCommand { session, instrument, ref action, .. } = *command;
        if action.get_created_order_id().is_none() || self.pending_skips.contains(&step.position) {
            return Ok(false);
        }
        let sender = self.sessions.find_sender(command);
        let Some((firm, gateway)) = sender.filter(|it| self.risk_controls.credit.is_tracked(it.0))
        else {
            return Ok(false);
        };
        self.get_symbol(instrument, step.position)?;
        let origin = Origin { session, firm, timestamp: step.timestamp };
        let order_count = self.sessions.get(session).map_or(0, |record| record.open_order_count);
        let result = step
            .read_book(instrument, |book| self.check_controls(origin, order_count, action, book))?;
        let Err(Violation::Shortage(order)) = result else { return Ok(false) };
        self.report_shortage(origin, order.added_value, step.sink);
        step.sink.handle_credit_refusal(gateway, command);
        Ok(true)
    }

    /// Applies every check of an order or replace that precedes those of its book.
    #[inline(never)]
    pub(crate) fn check_controlled_order(
        &mut self,
        (origin, open_order_count): (Origin, u32),
        (instrument, action): (InstrumentIndex, &Action),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<Result<(), RejectReason>, ApplyError> {
        let result = step.read_book(instrument, |book| {
            self.check_controls(origin, open_order_count, action, book)
        })?;
        self.risk_controls.credit.pending_price = *result.as_ref().unwrap_or(&None);
        Ok(result.map(drop).map_err(|violation| match violation {
            Violation::Rejected(reason) => reason,
            // One side of a quote cannot be refused, and nor can an order that has been admitted.
            Violation::Shortage(order) => {
                if action.names_quote_id() {
                    // The rejection also removes the side's old quote.
                    self.risk_controls.credit.uncovered_quote_value +=
                        compute_value(order.price.min(Price::MAX), order.total_quantity);
                    if self.rules_version >= 5 {
                        return RejectReason::InsufficientCredit;
                    }
                } else {
                    self.report_shortage(origin, order.added_value, step.sink);
                }
                RejectReason::TradedNotionalLimit
            }
        }))
    }

    /// Must follow the last entry of a mass quote.
    #[inline]
    pub(crate) fn report_quote_shortage(&mut self, origin: Origin, sink: &mut impl OutputSink) {
        let value = std::mem::take(&mut self.risk_controls.credit.uncovered_quote_value);
        if value > 0 {
            self.report_shortage(origin, value, sink);
        }
    }

    /// Tells `sink` the exposures that the limited scopes of `origin` need for `added_value`.
    #[cold]
    fn report_shortage(&self, origin: Origin, added_value: u128, sink: &mut impl OutputSink) {
        let scopes = self.risk_controls.get_scope(origin.session, origin.firm).iterate_enclosing();
        for scope in scopes.filter(|&scope| self.find_credit_limit(scope).is_some()) {
            let account = self.get_credit().find_account(scope);
            let exposure = account.map_or(0, CreditAccount::get_exposure) + added_value;
            sink.handle_credit_shortage(scope, exposure);
        }
    }

    /// Returns the price at which the order counts against credit, if its firm's is tracked.
    fn check_controls(
        &self,
        origin: Origin,
        open_order_count: u32,
        action: &Action,
        book: BookRef,
    ) -> Result<Option<Price>, Violation> {
        let controls = &*self.risk_controls;
        let permissions = controls.get_permissions(origin.session);
        let scope = RiskScope { firm: origin.firm, risk_group: permissions.risk_group };
        let ScopeControls { is_killed_by_firm, is_killed_by_group, limits } =
            controls.get_controls(scope);
        if !permissions.allows_action(action, self.rules_version) {
            return Err(Violation::Rejected(RejectReason::NotPermitted));
        } else if is_killed_by_firm || is_killed_by_group {
            return Err(Violation::Rejected(RejectReason::KillSwitch));
        }
        (self.protection.risk.check_order(origin, open_order_count, action, book))
            .map_err(Violation::Rejected)?;
        let limits =
            limits.combine_with(controls.get_controls(RiskScope::from_firm(origin.firm)).limits);
        if limits == RiskLimits::default() && !controls.credit.is_tracked(origin.firm) {
            return Ok(None);
        }
        let Some(order) = controls.credit.value_order(origin, action, book) else {
            return Ok(None);
        };
        if !order.is_reduction {
            check_member_limits(limits, &order, open_order_count).map_err(Violation::Rejected)?;
            // A probe cannot trade, and must measure availability at any exposure.
            if !book.get_instrument().symbol.is_reserved() {
                self.check_credit(scope, &order)?;
            }
        }
        Ok(Some(order.price))
    }

    fn check_credit(&self, scope: RiskScope, order: &ValuedOrder) -> Result<(), Violation> {
        let (credit, mut result) = (&self.risk_controls.credit, Ok(()));
        for scope in scope.iterate_enclosing().filter(|_| order.added_value > 0) {
            let Some(limit) = self.find_credit_limit(scope) else { continue };
            let account = credit.find_account(scope);
            let exposure = account.map_or(0, CreditAccount::get_exposure) + order.added_value;
            if exposure > self.get_grant(scope, limit) {
                // Trades only grow during a day, so no transfer can cover this order.
                let min_value = exposure + account.map_or(0, CreditAccount::sum_peer_trades);
                if self.find_requested_limit(scope).is_some_and(|it| min_value > it.get_value()) {
                    return Err(Violation::Rejected(RejectReason::TradedNotionalLimit));
                }
                result = Err(Violation::Shortage(*order));
            }
        }
        result
    }
}

fn check_member_limits(
    limits: RiskLimits,
    order: &ValuedOrder,
    open_order_count: u32,
) -> Result<(), RejectReason> {
    let max_value = u128::from(limits.max_order_notional) * u128::from(Price::SCALE);
    if (1..order.total_quantity.0).contains(&limits.max_order_quantity) {
        Err(RejectReason::QuantityLimit)
    } else if (1..compute_value(order.price, order.total_quantity)).contains(&max_value) {
        Err(RejectReason::NotionalLimit)
    } else if order.can_add_order && (1..=open_order_count.into()).contains(&limits.max_open_orders)
    {
        Err(RejectReason::OpenOrderLimit)
    } else {
        Ok(())
    }
}
