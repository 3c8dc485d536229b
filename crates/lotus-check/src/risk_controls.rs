//! The reference model of permissions, risk groups, members' limits and credit.
//!
//! It keeps no running total of the live orders: each check sums them in the reference books.

use crate::journal::JournalModel;
use crate::reference_book::{ReferenceBook, ReferenceOrder};
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, BookControl, CreditEvent, CreditLimit, CreditTransfers, FirmId,
    JournalRecord, LimitChange, LoginRoles, OrderId, PartitionId, Permissions, Price,
    ProtectionAction, ProtectionEvent, Quantity, RejectReason, Report, ReportKind, RiskGroupId,
    RiskLimits, RiskScope, RiskState, SessionId, Side, Symbol, TOTAL_CREDIT_SHARE, TradingPhase,
};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct ScopeModel {
    /// The firm's switch for the group, and the group's own.
    pub kill_switches: [bool; 2],
    pub limits: RiskLimits,
    pub traded_value: u128,
    transfers: BTreeMap<PartitionId, CreditTransfers>,
}

#[derive(Default)]
pub(crate) struct RiskModel {
    pub permissions: FxHashMap<SessionId, Permissions>,
    pub scopes: FxHashMap<RiskScope, ScopeModel>,
    /// The firms whose exposure counts, unless all do.
    tracked_firms: FxHashSet<FirmId>,
    tracks_all_firms: bool,
    /// The price at which each order of a tracked firm counts.
    order_prices: FxHashMap<(Symbol, SessionId, OrderId), Price>,
    /// That of the order in the last request.
    pending_price: Price,
    /// The scopes of the orders that the current command has traded above that price.
    raised_scopes: BTreeSet<RiskScope>,
    /// The auction price at each order that the current uncross has canceled.
    uncovered_prices: Vec<Option<Price>>,
    /// The scopes that have lacked the credit for one of those orders.
    uncovered_scopes: BTreeSet<RiskScope>,
    initial_share: u64,
    needs_synchronization: bool,
    /// Whether the last synchronization may still cancel orders.
    is_finishing_synchronization: bool,
    /// The limits before the unconfirmed changes. `None` stands for the default limit.
    previous_limits: BTreeMap<(LimitChange, Option<RiskScope>), CreditLimit>,
    /// Today's trades of the firms that are not tracked, from rules version 5.
    untracked_trades: BTreeMap<RiskScope, u128>,
}

impl RiskModel {
    pub fn get_scope(&self, session: SessionId, firm: FirmId) -> RiskScope {
        let risk_group =
            self.permissions.get(&session).map_or(RiskGroupId::NONE, |it| it.risk_group);
        RiskScope { firm, risk_group }
    }

    fn is_tracked(&self, firm: FirmId) -> bool {
        self.tracks_all_firms || self.tracked_firms.contains(&firm)
    }

    fn get_limits(&self, scope: RiskScope) -> RiskLimits {
        self.scopes.get(&scope).map_or_else(RiskLimits::default, |model| model.limits)
    }

    pub fn is_permitted(&self, session: SessionId, action: Action, rules_version: u16) -> bool {
        let Permissions { roles, risk_group: own } =
            self.permissions.get(&session).copied().unwrap_or_default();
        let (is_risk, has_group) = (roles.has_any(LoginRoles::RISK), own != RiskGroupId::NONE);
        match action {
            Action::New { .. } | Action::Replace { .. } => roles.has_any(LoginRoles::TRADE),
            Action::Protection(ProtectionAction::KillSwitch { is_engaged }) => {
                is_engaged || is_risk
            }
            Action::Protection(ProtectionAction::GroupKillSwitch { risk_group, .. }) => {
                is_risk && !has_group && risk_group.0 > 0
            }
            Action::Protection(ProtectionAction::SetLimit { kind, value, .. }) => {
                let is_stateable = kind != lotus_types::LimitKind::MaxTradedNotional
                    || value.checked_mul(Price::SCALE).is_some();
                is_risk && !has_group && (is_stateable || rules_version < 5)
            }
            Action::Protection(ProtectionAction::RiskStatus { risk_group }) => {
                !has_group || risk_group.0 == 0 || risk_group == own
            }
            Action::Protection(ProtectionAction::SetQuoteLimits(_)) => {
                !has_group && (is_risk || rules_version < 5)
            }
            Action::Protection(ProtectionAction::ResetQuoteProtection { .. }) => !has_group,
            Action::Cancel { .. }
            | Action::MassQuote { .. }
            | Action::Protection(
                ProtectionAction::MassCancel { .. }
                | ProtectionAction::OrderStatus { .. }
                | ProtectionAction::MassStatus { .. }
                | ProtectionAction::KillSwitchStatus,
            ) => true,
        }
    }

    /// Follows a request that has passed [`JournalModel::find_risk_violation`] and its book.
    pub fn record_order(
        &mut self,
        &AppliedRequest { session, firm, request, .. }: &AppliedRequest,
    ) {
        if let Some(order_id) =
            request.action.get_created_order_id().filter(|_| self.is_tracked(firm))
        {
            self.order_prices.insert((request.symbol, session, order_id), self.pending_price);
        }
    }

    fn add_traded_value(&mut self, scope: RiskScope, value: u128) {
        match self.is_tracked(scope.firm) {
            true => self.scopes.entry(scope).or_default().traded_value += value,
            false => *self.untracked_trades.entry(scope).or_default() += value,
        }
    }

    pub fn reset_traded_values(&mut self) {
        self.scopes.values_mut().for_each(|scope| scope.traded_value = 0);
        self.untracked_trades.clear();
    }

    pub fn count_report(
        &mut self,
        (session, firm): (SessionId, FirmId),
        report: &Report,
        rules_version: u16,
    ) {
        if let ReportKind::Executed { price, quantity, .. } = report.kind
            && !self.is_tracked(firm)
            && rules_version >= 5
        {
            for scope in self.get_scope(session, firm).iterate_enclosing() {
                *self.untracked_trades.entry(scope).or_default() += compute_value(price, quantity);
            }
        }
        if let ReportKind::Executed { order_id, price, quantity, .. } = report.kind
            && self.is_tracked(firm)
        {
            let counted_price = self.order_prices.get(&(report.symbol, session, order_id));
            let is_raised = counted_price.is_none_or(|&counted_price| price > counted_price);
            for scope in self.get_scope(session, firm).iterate_enclosing() {
                self.raised_scopes.extend(is_raised.then_some(scope));
                self.scopes.entry(scope).or_default().traded_value +=
                    compute_value(price, quantity);
            }
        }
    }

    fn get_price(&self, symbol: Symbol, order: &ReferenceOrder) -> Price {
        self.order_prices
            .get(&(symbol, order.session, order.order_id))
            .copied()
            .unwrap_or(order.price.max(order.options.terms.stop_price))
    }

    fn get_share(&self, scope: RiskScope) -> i128 {
        let transfers =
            self.scopes.get(&scope).into_iter().flat_map(|model| model.transfers.values());
        let net_shares = transfers.map(|it| it.received_share as i128 - it.given_share as i128);
        i128::from(self.initial_share) + net_shares.sum::<i128>()
    }
}

fn compute_value(price: Price, quantity: Quantity) -> u128 {
    u128::from(price.0) * u128::from(quantity.0)
}

/// Before rules version 5: returns the price of the last offer that a market purchase of `firm` may reach.
fn find_last_offer(
    book: &ReferenceBook,
    firm: FirmId,
    quantity: Quantity,
    max_fill_count: u32,
) -> Price {
    let (mut price, mut reached_quantity) = (Price(0), 0);
    let offers = book.iterate_orders().filter(|order| order.side == Side::Sell);
    let max_count = if max_fill_count == 0 { usize::MAX } else { max_fill_count as usize };
    for offer in offers.take(max_count).take_while(|_| book.get_phase() == TradingPhase::Continuous)
    {
        if reached_quantity >= quantity.0 {
            break;
        }
        price = offer.price;
        reached_quantity += if offer.firm == firm { 0 } else { offer.displayed_quantity.0 };
    }
    price
}

impl JournalModel {
    /// Must precede each `RiskState` of `firm`.
    pub(crate) fn track_reported_firm(&mut self, firm: FirmId) {
        if self.rules_version >= 5 && self.risk.tracked_firms.insert(firm) {
            self.track_limited_firms();
        }
    }

    /// Must follow each change of a limit or of the rules version.
    pub(crate) fn track_limited_firms(&mut self) {
        if self.rules_version >= 4 {
            let (has_default, firms) = self.protection.list_credit_limited_firms();
            let risk = &mut self.risk;
            let scopes =
                risk.scopes.iter().filter(|(_, model)| model.limits.max_traded_notional > 0);
            risk.tracked_firms.extend(scopes.map(|(scope, _)| scope.firm).chain(firms));
            risk.tracks_all_firms |= has_default;
            for (scope, value) in std::mem::take(&mut risk.untracked_trades) {
                risk.add_traded_value(scope, value);
            }
            for (&symbol, book) in &self.books {
                for order in book.iterate_live_orders() {
                    if risk
                        .is_tracked(self.protection.get_firm(order.session).unwrap_or(order.firm))
                    {
                        let price = risk.get_price(symbol, order);
                        risk.order_prices.insert((symbol, order.session, order.order_id), price);
                    }
                }
            }
            for (firm, value) in self
                .protection
                .take_traded_values(risk.tracks_all_firms || !risk.tracked_firms.is_empty())
            {
                risk.scopes.entry(RiskScope::from_firm(firm)).or_default().traded_value += value;
            }
        }
    }

    fn find_credit_limit(&self, scope: RiskScope) -> Option<CreditLimit> {
        let unraised = self.risk.previous_limits.get(&(LimitChange::OwnRaise, Some(scope)));
        [unraised.copied(), self.find_requested_limit(scope)].into_iter().flatten().min()
    }

    fn find_requested_limit(&self, scope: RiskScope) -> Option<CreditLimit> {
        let operator_limit = match scope.risk_group {
            RiskGroupId::NONE => self.protection.get_limits(scope.firm).max_traded_notional,
            _ => 0,
        };
        let limits = [operator_limit, self.risk.get_limits(scope).max_traded_notional];
        CreditLimit::from_notional(limits.into_iter().filter(|&limit| limit > 0).min()?)
    }

    fn get_grant(&self, scope: RiskScope) -> Option<u128> {
        let share =
            if self.risk.needs_synchronization { 0 } else { self.risk.get_share(scope).max(0) };
        let (limit, share) = (self.find_credit_limit(scope)?, share as u128);
        let find_limit = |key| self.risk.previous_limits.get(&key).copied();
        let find_previous = |scope| find_limit((LimitChange::Reduction, scope));
        let previous_own = find_limit((LimitChange::OwnReduction, Some(scope)));
        let [own_limit, operator_limit] =
            [self.risk.get_limits(scope), self.protection.get_limits(scope.firm)]
                .map(|limits| CreditLimit::from_notional(limits.max_traded_notional));
        let own_limit = previous_own.or(own_limit);
        let previous_own = previous_own
            .map(|previous| previous.min(operator_limit.unwrap_or(previous)))
            .filter(|&it| self.find_requested_limit(scope).is_some_and(|limit| it > limit));
        let previous_default = find_previous(None)
            .filter(|_| scope.risk_group.0 == 0 && self.protection.has_default_limits(scope.firm))
            .map(|previous| previous.min(own_limit.unwrap_or(previous)));
        let previous_limits =
            find_previous(Some(scope)).into_iter().chain(previous_default).chain(previous_own);
        let grants = previous_limits
            .filter(|&it| it > limit)
            .map(|it| limit.compute_interim_grant(share, it));
        grants.chain([limit.compute_grant(share)]).min()
    }

    /// Returns the values of today's trades and of the live orders.
    fn sum_exposure(&self, scope: RiskScope) -> [u128; 2] {
        let mut open_value = 0;
        for (&symbol, book) in self.books.iter().filter(|_| self.risk.is_tracked(scope.firm)) {
            for order in book.iterate_live_orders() {
                if self.iterate_scopes(order).any(|it| it == scope) {
                    open_value +=
                        compute_value(self.risk.get_price(symbol, order), order.open_quantity);
                }
            }
        }
        [self.risk.scopes.get(&scope).map_or(0, |model| model.traded_value), open_value]
    }

    fn iterate_scopes(&self, order: &ReferenceOrder) -> impl Iterator<Item = RiskScope> + use<> {
        let firm = self.protection.get_firm(order.session).unwrap_or(order.firm);
        self.risk.get_scope(order.session, firm).iterate_enclosing()
    }

    fn exceeds_grant(&self, scope: RiskScope, added_value: u128) -> bool {
        let get_exposure = || self.sum_exposure(scope).iter().sum::<u128>() + added_value;
        self.get_grant(scope).is_some_and(|grant| get_exposure() > grant)
    }

    /// Checks that no trade of the last command has raised an exposure above its grant.
    pub(crate) fn check_raised_exposures(&mut self, violations: &mut Violations) {
        while let Some(scope) = self.risk.raised_scopes.pop_first() {
            if self.exceeds_grant(scope, 0) {
                let state = self.get_risk_state(scope);
                add_violation!(violations, "trades exceed the credit of {scope:?}: {state:?}");
            }
        }
    }

    fn exceeds_auction_notional(&self, order: &ReferenceOrder, price: Price) -> bool {
        let limits = self.iterate_scopes(order).map(|scope| self.risk.get_limits(scope));
        let mut limits = limits.chain([self.protection.get_limits(order.firm)]);
        let value = order.traded_value + compute_value(price, order.open_quantity);
        let notional = value.div_ceil(Price::SCALE.into());
        (order.side == Side::Sell && order.price < price || order.price.0 == 0)
            && limits.any(|it| (1..notional).contains(&it.max_order_notional.into()))
    }

    /// Removes an order from the next indicative price. At the price so far, it must exceed
    /// `max_order_notional`, or the value at which it counts against a credit limit.
    pub(crate) fn check_omitted_order(
        &mut self,
        symbol: Symbol,
        key @ (session, order_id): (SessionId, OrderId),
        violations: &mut Violations,
    ) {
        let may_exceed_limit = |book: &ReferenceBook| {
            let phase = match book.get_phase() {
                TradingPhase::ClosingAuction => TradingPhase::Closed,
                _ => TradingPhase::Continuous,
            };
            let (order, price) =
                book.get_order(session, order_id).zip(book.find_uncross_price(phase))?;
            let has_limit =
                self.iterate_scopes(&order).any(|it| self.find_credit_limit(it).is_some());
            Some(
                self.exceeds_auction_notional(&order, price)
                    || has_limit && price > self.risk.get_price(symbol, &order),
            )
        };
        if self.books.get(&symbol).and_then(may_exceed_limit) != Some(true) {
            add_violation!(
                violations,
                "an indication of {symbol} omits {key:?}, which is within its limits"
            );
        }
        self.books.entry(symbol).and_modify(|book| book.omitted_orders.push(key));
    }

    /// Returns how `control` violates `max_order_notional` from rules version 5 on.
    pub(crate) fn check_auction_notional(
        &self,
        symbol: Symbol,
        control: BookControl,
    ) -> Option<&'static str> {
        let book = self
            .books
            .get(&symbol)
            .filter(|it| it.rules_version >= 5 && !it.has_format_1_rules())?;
        let exceeds_limit = |order: &_, price| self.exceeds_auction_notional(order, price);
        match control {
            BookControl::SetPhase(phase) => {
                let price = book.find_uncross_price(phase)?;
                let orders = book.list_auction_orders(phase == TradingPhase::Closed).concat();
                let has_excess = orders.iter().any(|order| exceeds_limit(order, price));
                has_excess.then_some("an order exceeds max_order_notional at the auction price")
            }
            BookControl::CancelOffer(session, order_id) => {
                let price = book.find_uncross_price(self.day.market_phase);
                let order = book.get_order(session, order_id).zip(price);
                let is_due = order.is_some_and(|(order, price)| exceeds_limit(&order, price));
                (!is_due).then_some("the order is within max_order_notional")
            }
            _ => None,
        }
    }

    /// Returns whether `control` cancels an order for a lack of credit that it does not have.
    pub(crate) fn is_needless_cancel(&mut self, symbol: Symbol, control: BookControl) -> bool {
        if let (BookControl::CancelOffer(..), Some(book)) = (control, self.books.get(&symbol)) {
            self.risk.uncovered_prices.push(book.find_uncross_price(self.day.market_phase));
            return false;
        }
        let BookControl::CancelUncovered(session, order_id) = control else {
            self.risk.uncovered_prices.clear();
            self.risk.uncovered_scopes.clear();
            self.risk.is_finishing_synchronization = false;
            return false;
        };
        let Some(book) = self.books.get(&symbol) else { return true };
        let Some(order) = book.get_order(session, order_id) else { return true };
        if self.risk.is_finishing_synchronization
            && self.iterate_scopes(&order).any(|scope| self.exceeds_grant(scope, 0))
        {
            return false;
        }
        let (price, orders) = if order.options.terms.is_stop() {
            let is_next = book.find_triggered_stop() == Some(order);
            (is_next.then(|| book.find_activation_price(&order)), vec![order])
        } else {
            let phase = self.day.market_phase;
            self.risk.uncovered_prices.push(book.find_uncross_price(phase));
            let orders = book.list_auction_orders(phase == TradingPhase::Closed).concat();
            // The cancel of a purchase lowers the price, but a pass keeps what it has summed.
            (self.risk.uncovered_prices.iter().copied().max().flatten(), orders)
        };
        let Some(price) = price.filter(|&it| it > self.risk.get_price(symbol, &order)) else {
            return true;
        };
        let is_uncovered = |&scope: &RiskScope| {
            let orders = orders.iter().filter(|it| self.iterate_scopes(it).any(|it| it == scope));
            let orders = orders.filter(|it| it.side == Side::Sell || it.price.0 == 0);
            let added_values = orders.map(|order| {
                let increase = price.0.saturating_sub(self.risk.get_price(symbol, order).0);
                compute_value(Price(increase), order.open_quantity)
            });
            self.exceeds_grant(scope, added_values.sum())
        };
        // After four rises of the price, a scope that has lost an order loses the others without a sum.
        let rise_count = self.risk.uncovered_prices.windows(2).filter(|it| it[1] > it[0]).count();
        let scopes = Vec::from_iter(self.iterate_scopes(&order).filter(|scope| {
            is_uncovered(scope) || rise_count >= 4 && self.risk.uncovered_scopes.contains(scope)
        }));
        self.risk.uncovered_scopes.extend(&scopes);
        scopes.is_empty()
    }

    pub(crate) fn get_risk_state(&self, scope: RiskScope) -> RiskState {
        let [is_engaged_by_firm, is_engaged_by_operator] =
            self.protection.get_kill_switches(scope.firm);
        let group_switches =
            self.risk.scopes.get(&scope).map_or([false; 2], |model| model.kill_switches);
        let limits = scope.iterate_enclosing().map(|scope| self.risk.get_limits(scope));
        let max_value = if self.rules_version >= 5 { u128::MAX } else { u64::MAX.into() };
        let [traded_value, open_value] =
            self.sum_exposure(scope).map(|value| value.min(max_value).into());
        RiskState {
            risk_group: scope.risk_group,
            is_engaged_by_operator,
            is_engaged_by_firm: is_engaged_by_firm || group_switches[0],
            is_engaged_by_group: group_switches[1],
            limits: limits.fold(self.protection.get_limits(scope.firm), RiskLimits::combine_with),
            traded_value,
            open_value,
            granted_value: self.get_grant(scope).unwrap_or(0).min(max_value).into(),
        }
    }

    /// Returns the price at which a market purchase counts from rules version 5, if it can trade.
    pub(crate) fn find_purchase_price(&self, applied: &AppliedRequest) -> Option<Price> {
        let Action::New { quantity, options, .. } = applied.request.action else { return None };
        let scope = self.risk.get_scope(applied.session, applied.firm);
        let book = self.books.get(&applied.request.symbol)?;
        book.find_last_purchase_price(scope, quantity, options, self.work_limits.max_fill_count)
    }

    /// Returns why an order or replace must not reach its book, if it must not.
    pub(crate) fn find_risk_violation(&mut self, applied: &AppliedRequest) -> Option<RejectReason> {
        let mut applied = *applied;
        if let Some(book) = self.books.get(&applied.request.symbol) {
            applied.request.action = book.convert_waiting_order(applied.request.action);
        }
        let applied @ &AppliedRequest { session, firm, request, .. } = &applied;
        let (side, limit, quantity, may_rest) = match request.action {
            Action::New { side, price, quantity, time_in_force, .. } => {
                (side, price, quantity, time_in_force.can_stay_live() && price.is_some())
            }
            Action::Replace { side, price, quantity, .. } => (side, Some(price), quantity, false),
            _ => return None,
        };
        let scope = self.risk.get_scope(session, firm);
        if !self.risk.is_permitted(session, request.action, self.rules_version) {
            return Some(RejectReason::NotPermitted);
        } else if self
            .risk
            .scopes
            .get(&scope)
            .is_some_and(|model| model.kill_switches.contains(&true))
        {
            return Some(RejectReason::KillSwitch);
        } else if let Some(reason) = self.find_limit_violation(applied) {
            return Some(reason);
        } else if self.risk.scopes.is_empty() && !self.risk.is_tracked(firm) {
            return None;
        }
        let book = self.books.get(&request.symbol)?;
        let bid = book.get_best_price(Side::Buy);
        let price = match (side, limit) {
            (Side::Buy, Some(price)) => price,
            (Side::Buy, None) if self.rules_version >= 5 => {
                self.find_purchase_price(applied).unwrap_or_default()
            }
            (Side::Buy, None) => {
                find_last_offer(book, firm, quantity, self.work_limits.max_fill_count)
            }
            _ if book.get_phase() == TradingPhase::Continuous => limit.max(bid).unwrap_or_default(),
            _ => limit.max(book.get_reference_price().or(bid)).unwrap_or_default(),
        };
        self.risk.pending_price = price;
        let mut added_value = compute_value(price, quantity);
        if let Action::Replace { order_id, price: limit, .. } = request.action {
            let order = book.get_order(session, order_id)?;
            let previous_price = self.risk.get_price(request.symbol, &order);
            let kept_quantity = if limit == order.price { order.open_quantity.0 } else { 0 };
            if quantity.0 <= order.executed_quantity.0 + kept_quantity {
                self.risk.pending_price = previous_price;
                return None;
            }
            let open_quantity = Quantity(quantity.0 - order.executed_quantity.0);
            added_value = compute_value(price, open_quantity)
                .saturating_sub(compute_value(previous_price, order.open_quantity));
        }
        let limits = scope.iterate_enclosing().map(|scope| self.risk.get_limits(scope));
        let limits = limits.fold(RiskLimits::default(), RiskLimits::combine_with);
        let orders = self.books.values().flat_map(ReferenceBook::iterate_live_orders);
        let order_count = match may_rest && limits.max_open_orders > 0 {
            true => orders.filter(|order| order.session == session).count() as u128 + 1,
            false => 0,
        };
        let notional = compute_value(price, quantity).div_ceil(Price::SCALE.into());
        let exceeds_grant = |scope| added_value > 0 && self.exceeds_grant(scope, added_value);
        let lacks_credit = self.rules_version >= 4
            && !request.symbol.is_reserved()
            && scope.iterate_enclosing().any(exceeds_grant);
        let exceeds_limit = |scope| {
            let exposure = self.sum_exposure(scope).iter().sum::<u128>() + added_value;
            self.find_requested_limit(scope).is_some_and(|limit| exposure > limit.get_value())
        };
        let credit_reason = lacks_credit.then(|| {
            let is_retryable = self.rules_version >= 5
                && request.action.names_quote_id()
                && !scope.iterate_enclosing().any(exceeds_limit);
            match is_retryable {
                true => RejectReason::InsufficientCredit,
                false => RejectReason::TradedNotionalLimit,
            }
        });
        [
            (RejectReason::QuantityLimit, limits.max_order_quantity, quantity.0.into()),
            (RejectReason::NotionalLimit, limits.max_order_notional, notional),
            (RejectReason::OpenOrderLimit, limits.max_open_orders, order_count),
        ]
        .into_iter()
        .find_map(|(reason, limit, value)| (limit > 0 && value > limit.into()).then_some(reason))
        .or(credit_reason)
    }

    pub(crate) fn check_credit_event(&mut self, event: CreditEvent, violations: &mut Violations) {
        match event {
            CreditEvent::InitialShare(share) => self.risk.initial_share = share,
            CreditEvent::Synchronized(value) => {
                self.risk.needs_synchronization = !value;
                self.risk.is_finishing_synchronization = value && self.rules_version >= 5;
            }
            CreditEvent::PreviousLimit(change, scope, Some(limit)) => {
                _ = self.risk.previous_limits.insert((change, scope), limit)
            }
            CreditEvent::PreviousLimit(change, scope, None) => {
                _ = self.risk.previous_limits.remove(&(change, scope))
            }
            CreditEvent::EarlierTrades(scope, value) => {
                scope.iterate_enclosing().for_each(|scope| self.risk.add_traded_value(scope, value))
            }
            CreditEvent::Transferred(scope, peer, new) => {
                let transfers = &mut self.risk.scopes.entry(scope).or_default().transfers;
                let old = transfers.insert(peer, new).unwrap_or_default();
                // A synchronization repeats gifts that a lost history has made.
                let is_gift = new.given_share > old.given_share && !self.risk.needs_synchronization;
                let exposure = || self.sum_exposure(scope).iter().sum::<u128>();
                if new.given_share < old.given_share || new.received_share < old.received_share {
                    add_violation!(violations, "the totals were {old:?} before {event:?}");
                } else if is_gift
                    && (self.risk.get_share(scope) < 0
                        || self.find_credit_limit(scope).is_none_or(|limit| {
                            limit.compute_grant(self.risk.get_share(scope) as u128) < exposure()
                        }))
                {
                    add_violation!(violations, "{event:?} gives away credit that is in use");
                }
            }
        }
    }
}

/// Checks that the partitions' shares of each credit limit never sum to more than the whole. With each
/// partition's own check, that keeps every accepted order within its venue-wide limit.
#[derive(Default)]
pub struct CreditChecker {
    initial_shares: BTreeMap<PartitionId, u64>,
    /// By scope, partition and peer.
    transfers: BTreeMap<(RiskScope, PartitionId, PartitionId), CreditTransfers>,
}

impl CreditChecker {
    /// Follows the next record of the journal of `partition`.
    pub fn check_record(&mut self, partition: PartitionId, record: &JournalRecord) {
        match *record {
            JournalRecord::Protection(
                _,
                ProtectionEvent::Credit(CreditEvent::InitialShare(share)),
            ) => {
                self.initial_shares.insert(partition, share);
            }
            JournalRecord::Protection(
                _,
                ProtectionEvent::Credit(CreditEvent::Transferred(scope, peer, totals)),
            ) => {
                self.transfers.insert((scope, partition, peer), totals);
            }
            _ => {}
        }
    }

    /// Returns the violations, once every partition's whole journal is checked.
    pub fn finish(self) -> Vec<String> {
        let mut violations = Vec::new();
        if self.initial_shares.values().map(|&share| u128::from(share)).sum::<u128>()
            > TOTAL_CREDIT_SHARE
        {
            violations
                .push(format!("the initial shares {:?} exceed the whole", self.initial_shares));
        }
        for (&(scope, receiver, donor), totals) in &self.transfers {
            let given_share =
                self.transfers.get(&(scope, donor, receiver)).map_or(0, |it| it.given_share);
            if totals.received_share > given_share {
                violations.push(format!(
                    "partition {receiver} has {totals:?} of {scope:?}, but partition {donor} gave {given_share}"
                ));
            }
        }
        violations
    }
}
