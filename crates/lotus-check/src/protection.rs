//! The reference model of limits, kill switches, mass cancels, cancel on disconnect and status.

use crate::cancel_jobs::{Job, Owners, Requester};
use crate::journal::JournalModel;
use crate::reference_book::{ReferenceBook, ReferenceOrder};
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, BookControl, CancelReason, CancelScope, DisconnectPolicy, FirmId,
    NodeId, OperatorAction, OrderId, Price, ProtectionAction, ProtectionEvent, RejectReason,
    Report, ReportKind, RequestId, RiskGroupId, RiskLimits, RiskScope, Sequence, SessionId, Side,
    Symbol, TimeInForce, Timestamp, TradingPhase,
};
use rustc_hash::{FxHashMap, FxHashSet};
use std::time::Duration;

#[derive(Clone, Copy, Default)]
struct SessionModel {
    firm: FirmId,
    /// Of its last login that was not auxiliary.
    policy: DisconnectPolicy,
    attach_time: Timestamp,
    /// The gateway of that attach.
    node: Option<NodeId>,
    /// An upper bound on its live orders, which saves counting them in the books.
    accepted_count: u64,
}

#[derive(Clone, Copy, Default)]
struct FirmModel {
    /// The firm's own switch and the operator's.
    kill_switches: [bool; 2],
    limits: Option<RiskLimits>,
    traded_value: u128,
}

#[derive(Default)]
pub(crate) struct ProtectionModel {
    /// In order of listing.
    pub(crate) symbols: Vec<Symbol>,
    default_limits: RiskLimits,
    firms: FxHashMap<FirmId, FirmModel>,
    sessions: FxHashMap<SessionId, SessionModel>,
    /// For each session whose last logins were auxiliary, the orders that those entered.
    auxiliary_orders: FxHashMap<SessionId, FxHashSet<(Symbol, OrderId)>>,
    /// When each recorded session had no open socket.
    pub offline_intervals: FxHashMap<(SessionId, NodeId), Vec<std::ops::Range<Timestamp>>>,
    /// The sessions of an incomplete batch of `SessionEnded` events.
    ended_sessions: Vec<SessionId>,
}

impl ProtectionModel {
    pub(crate) fn get_firm(&self, session: SessionId) -> Option<FirmId> {
        self.sessions.get(&session).map(|session| session.firm)
    }

    /// Counts an order that may have entered its book without a report.
    pub(crate) fn count_order(&mut self, session: SessionId) {
        self.sessions.entry(session).or_default().accepted_count += 1;
    }

    /// Returns the operator's limits for `firm`.
    pub(crate) fn get_limits(&self, firm: FirmId) -> RiskLimits {
        self.firms.get(&firm).and_then(|firm| firm.limits).unwrap_or(self.default_limits)
    }

    pub(crate) fn get_kill_switches(&self, firm: FirmId) -> [bool; 2] {
        self.firms.get(&firm).map_or([false; 2], |firm| firm.kill_switches)
    }

    pub(crate) fn has_default_limits(&self, firm: FirmId) -> bool {
        self.firms.get(&firm).is_none_or(|model| model.limits.is_none())
    }

    /// Returns whether the default limits have a credit limit, and the firms whose own limits do.
    pub(crate) fn list_credit_limited_firms(&self) -> (bool, Vec<FirmId>) {
        let firms =
            self.firms.keys().filter(|&&firm| self.get_limits(firm).max_traded_notional > 0);
        (self.default_limits.max_traded_notional > 0, firms.copied().collect())
    }

    /// Removes the trades that were counted before rules version 4, if `is_due`.
    pub(crate) fn take_traded_values(&mut self, is_due: bool) -> Vec<(FirmId, u128)> {
        let firms = self.firms.iter_mut().filter(|(_, model)| is_due && model.traded_value > 0);
        firms.map(|(&firm, model)| (firm, std::mem::take(&mut model.traded_value))).collect()
    }

    /// Counts a journaled report, which the caller has compared with the reference book's.
    pub(crate) fn count_report(&mut self, session: SessionId, report: &Report, rules_version: u16) {
        if let Some(orders) = self.auxiliary_orders.get_mut(&session) {
            match report.kind {
                ReportKind::Accepted { order_id, .. } => {
                    _ = orders.insert((report.symbol, order_id))
                }
                ReportKind::Replaced { order_id, new_order_id, .. } => {
                    match orders.remove(&(report.symbol, order_id)) {
                        true => orders.insert((report.symbol, new_order_id)),
                        false => orders.remove(&(report.symbol, new_order_id)),
                    };
                }
                _ => {}
            }
        }
        let session = self.sessions.entry(session).or_default();
        match report.kind {
            ReportKind::Accepted { .. } => session.accepted_count += 1,
            ReportKind::Executed { price, quantity, .. } if rules_version < 4 => {
                let firm = self.firms.entry(session.firm).or_default();
                if firm.limits.unwrap_or(self.default_limits).max_traded_notional > 0 {
                    firm.traded_value += u128::from(price.0) * u128::from(quantity.0);
                }
            }
            _ => {}
        }
    }

    /// Returns how `control` violates `max_order_notional` before rules version 5. `book` does not include it yet.
    pub(crate) fn check_control(
        &self,
        control: BookControl,
        book: &ReferenceBook,
    ) -> Option<&'static str> {
        let exceeds_limit = |order: &ReferenceOrder, price: Price| {
            let limits = self.firms.get(&order.firm).and_then(|firm| firm.limits);
            let limit = limits.unwrap_or(self.default_limits).max_order_notional;
            let value =
                order.traded_value + u128::from(order.open_quantity.0) * u128::from(price.0);
            order.side == Side::Sell
                && order.price < price
                && (1..value.div_ceil(Price::SCALE.into())).contains(&limit.into())
        };
        match control {
            BookControl::CancelOffer(..) if book.rules_version == 4 => {
                Some("max_order_notional applies only at entry")
            }
            _ if book.rules_version >= 4 => None,
            BookControl::SetPhase(phase) if !book.has_format_1_rules() => {
                let price = book.find_uncross_price(phase)?;
                let has_excess = book.iterate_orders().any(|order| exceeds_limit(order, price));
                has_excess.then_some("a sale exceeds max_order_notional at the auction price")
            }
            BookControl::CancelOffer(session, order_id) => {
                let price = book.find_uncross_price(TradingPhase::Continuous);
                let offer = book.get_order(session, order_id).zip(price);
                let is_due = offer.is_some_and(|(order, price)| exceeds_limit(&order, price));
                (!is_due).then_some("the offer is within max_order_notional")
            }
            _ => None,
        }
    }

    pub(crate) fn end_day(&mut self) {
        self.firms.values_mut().for_each(|firm| firm.traded_value = 0);
    }
}

fn create_status(request_id: RequestId, order: &ReferenceOrder) -> ReportKind {
    ReportKind::OrderStatus {
        request_id,
        order_id: order.order_id,
        side: order.side,
        price: order.price,
        open_quantity: order.open_quantity,
        executed_quantity: order.executed_quantity,
        average_price: order.get_average_price(),
        time_in_force: order.time_in_force,
        stop_price: order.options.terms.stop_price,
        expire_date: order.options.terms.expire_date,
    }
}

impl JournalModel {
    /// Returns why the request must not reach its book, if it must not.
    pub(crate) fn find_limit_violation(&self, applied: &AppliedRequest) -> Option<RejectReason> {
        let AppliedRequest { session, firm, request, .. } = *applied;
        let (side, price, quantity, may_rest) = match request.action {
            Action::New { side, price, quantity, time_in_force, .. } => {
                (side, price, quantity, time_in_force.can_stay_live() && price.is_some())
            }
            Action::Replace { side, price, quantity, .. } => (side, Some(price), quantity, false),
            _ => return None,
        };
        let firm = self.protection.firms.get(&firm).copied().unwrap_or_default();
        let limits = firm.limits.unwrap_or(self.protection.default_limits);
        if firm.kill_switches.contains(&true) {
            return Some(RejectReason::KillSwitch);
        } else if limits == RiskLimits::default() {
            return None;
        }
        let book = self.books.get(&request.symbol)?;
        if let Action::Replace { order_id, price, .. } = request.action
            && let Some(order) = book.get_order(session, order_id)
            && book.is_reduction(&order, price, quantity)
        {
            return None;
        }
        let [bid, offer] =
            [Side::Buy, Side::Sell].map(|side| book.get_best_price(side).unwrap_or(Price(0)));
        let is_current = !book.has_format_1_rules();
        let is_continuous = book.get_phase() == TradingPhase::Continuous;
        let price = match (side, price) {
            (Side::Buy, None) if is_current && self.rules_version >= 5 => {
                self.find_purchase_price(applied).unwrap_or(offer)
            }
            (Side::Buy, None) if is_current => {
                let Action::New { options, .. } = request.action else { return None };
                book.find_highest_purchase_price(applied.firm, quantity, options).unwrap_or(offer)
            }
            (Side::Sell, price) if is_current && !is_continuous => {
                book.get_reference_price().unwrap_or(bid).max(price.unwrap_or(Price(0)))
            }
            (Side::Buy, price) => price.unwrap_or(offer),
            (Side::Sell, price) => price.unwrap_or(bid).max(bid),
        };
        let accepted_count = self.protection.sessions.get(&session).map_or(0, |s| s.accepted_count);
        let order_count = if may_rest && (1..=accepted_count).contains(&limits.max_open_orders) {
            let orders = self.books.values().flat_map(ReferenceBook::iterate_live_orders);
            orders.filter(|order| order.session == session).count() as u128 + 1
        } else {
            0
        };
        let (quantity, scale) = (u128::from(quantity.0), u128::from(Price::SCALE));
        [
            (
                RejectReason::TradedNotionalLimit,
                limits.max_traded_notional,
                firm.traded_value / scale + 1,
            ),
            (RejectReason::QuantityLimit, limits.max_order_quantity, quantity),
            (
                RejectReason::NotionalLimit,
                limits.max_order_notional,
                (u128::from(price.0) * quantity).div_ceil(scale),
            ),
            (RejectReason::OpenOrderLimit, limits.max_open_orders, order_count),
        ]
        .into_iter()
        .find_map(|(reason, limit, value)| (limit > 0 && value > limit.into()).then_some(reason))
    }

    /// Adds the output of a protection request, and returns its expected outcome.
    pub(crate) fn apply_protection_request(
        &mut self,
        applied: &AppliedRequest,
        action: ProtectionAction,
    ) -> Result<Sequence, RejectReason> {
        let AppliedRequest { timestamp, session, firm, request, .. } = *applied;
        let (request_id, symbol) = (request.request_id, request.symbol);
        let own_scope = self.risk.get_scope(session, firm);
        let requester = Requester { session, request_id, symbol, switch_scope: Some(own_scope) };
        match action {
            ProtectionAction::MassCancel { scope, side } => {
                let symbol =
                    Some(symbol).filter(|symbol| symbol.get_wildcard_partition().is_none());
                let owners = match scope {
                    CancelScope::Session => Owners::Sessions(vec![session]),
                    CancelScope::Firm => self.select_owners(own_scope),
                    CancelScope::Quotes => {
                        let symbols =
                            symbol.map_or_else(|| self.protection.symbols.clone(), |it| vec![it]);
                        let orders = self.list_quotes(&[session], &symbols, side);
                        let requester = Some(Requester { switch_scope: None, ..requester });
                        self.start_job(
                            timestamp,
                            Job::new(orders, CancelReason::MassCancel, requester),
                        );
                        return Ok(Sequence(0));
                    }
                };
                let cause =
                    (CancelReason::MassCancel, Some(Requester { switch_scope: None, ..requester }));
                self.cancel_orders(timestamp, (owners, symbol), cause, |_, order| {
                    side.unwrap_or(order.side) == order.side
                });
            }
            ProtectionAction::GroupKillSwitch { risk_group, is_engaged } => {
                let scope = RiskScope { firm, risk_group };
                self.risk.scopes.entry(scope).or_default().kill_switches[0] = is_engaged;
                let requester = Requester { switch_scope: Some(scope), ..requester };
                self.finish_kill_switch(timestamp, scope, Some(requester), is_engaged)
            }
            ProtectionAction::KillSwitch { is_engaged }
                if own_scope.risk_group != RiskGroupId::NONE =>
            {
                self.risk.scopes.entry(own_scope).or_default().kill_switches[1] = is_engaged;
                self.finish_kill_switch(timestamp, own_scope, Some(requester), is_engaged)
            }
            ProtectionAction::SetLimit { risk_group, .. }
            | ProtectionAction::RiskStatus { risk_group } => {
                let scope =
                    if risk_group.0 == 0 { own_scope } else { RiskScope { firm, risk_group } };
                if let ProtectionAction::SetLimit { kind, value, .. } = action {
                    self.risk.scopes.entry(scope).or_default().limits.set_limit(kind, value);
                    self.track_limited_firms();
                }
                self.track_reported_firm(firm);
                let kind = ReportKind::RiskState { request_id, state: self.get_risk_state(scope) };
                self.output.add_report(timestamp, symbol, session, kind);
            }
            ProtectionAction::KillSwitch { is_engaged } => {
                self.set_kill_switch(timestamp, firm, Some(requester), is_engaged)
            }
            ProtectionAction::SetQuoteLimits(_) | ProtectionAction::ResetQuoteProtection { .. } => {
                self.change_quote_protection(applied)
            }
            ProtectionAction::KillSwitchStatus => self.complete_request(timestamp, requester, 0),
            ProtectionAction::OrderStatus { order_id } => {
                let order =
                    self.books.get(&symbol).and_then(|book| book.get_order(session, order_id));
                let order = order.ok_or(RejectReason::UnknownOrder)?;
                self.output.add_report(
                    timestamp,
                    symbol,
                    session,
                    create_status(request_id, &order),
                );
            }
            ProtectionAction::MassStatus { side } => {
                let mut orders = Vec::new();
                for &listed in &self.protection.symbols {
                    let is_selected = listed == symbol || symbol.get_wildcard_partition().is_some();
                    let Some(book) = self.books.get(&listed).filter(|_| is_selected) else {
                        continue;
                    };
                    let mut own = Vec::from_iter(book.iterate_live_orders().filter(|order| {
                        order.session == session && side.unwrap_or(order.side) == order.side
                    }));
                    own.sort_by_key(|order| order.reference);
                    orders.extend(own.into_iter().map(|order| (listed, order)));
                }
                let last_index = orders.len().checked_sub(1).ok_or(RejectReason::UnknownOrder)?;
                for (index, (listed, order)) in orders.into_iter().enumerate() {
                    let request_id = if index == last_index { request_id } else { RequestId(0) };
                    self.output.add_report(
                        timestamp,
                        listed,
                        session,
                        create_status(request_id, order),
                    );
                }
            }
        }
        Ok(Sequence(0))
    }

    /// With `skips_grace_check`, log time does not show whether a grace period has passed.
    pub(crate) fn check_protection_event(
        &mut self,
        timestamp: Timestamp,
        event: ProtectionEvent,
        skips_grace_check: bool,
        violations: &mut Violations,
    ) {
        self.check_output_complete(violations);
        let model = &mut self.protection;
        match event {
            ProtectionEvent::Attached { session, firm, policy, node } => {
                let state = model.sessions.entry(session).or_default();
                state.firm = firm;
                if policy == DisconnectPolicy::Auxiliary {
                    model.auxiliary_orders.entry(session).or_default();
                } else {
                    model.auxiliary_orders.remove(&session);
                    (state.policy, state.attach_time, state.node) = (policy, timestamp, Some(node));
                }
            }
            ProtectionEvent::QuoteTrigger(firm, symbol) => {
                self.check_quote_trigger(timestamp, (firm, symbol), violations)
            }
            ProtectionEvent::WorkLimits(limits) => self.work_limits = limits,
            ProtectionEvent::AtomicCancelLimit(count) => self.cancel_jobs.next_limit = Some(count),
            ProtectionEvent::CancelStep { job_number, max_count } => {
                self.check_cancel_step(timestamp, (job_number, max_count), violations)
            }
            ProtectionEvent::JobCancel { job_number, symbol, session, order_id } => self
                .check_job_cancel(timestamp, (job_number, (symbol, session, order_id)), violations),
            ProtectionEvent::OmittedOrder(symbol, session, order_id) => {
                self.check_omitted_order(symbol, (session, order_id), violations)
            }
            ProtectionEvent::Permissions(session, permissions) => {
                self.risk.permissions.insert(session, permissions);
                for book in self.books.values_mut() {
                    book.risk_groups.entry(session).and_modify(|it| *it = permissions.risk_group);
                }
            }
            ProtectionEvent::Credit(event) => self.check_credit_event(event, violations),
            ProtectionEvent::DefaultLimits(limits) => {
                model.default_limits = limits;
                self.track_limited_firms();
            }
            ProtectionEvent::FirmLimits(firm, limits) => {
                model.firms.entry(firm).or_default().limits = limits;
                self.track_limited_firms();
            }
            ProtectionEvent::Operator(OperatorAction::KillSwitch { firm, is_engaged }) => {
                self.set_kill_switch(timestamp, firm, None, is_engaged);
            }
            ProtectionEvent::Operator(OperatorAction::MassCancel { firm, session, symbol }) => {
                let owners = match (firm, session) {
                    (Some(firm), Some(session))
                        if model.get_firm(session).is_some_and(|own| own != firm) =>
                    {
                        Owners::Sessions(Vec::new())
                    }
                    (_, Some(session)) => Owners::Sessions(vec![session]),
                    (firm, None) => firm.map_or(Owners::Any, Owners::Firm),
                };
                self.cancel_orders(
                    timestamp,
                    (owners, symbol),
                    (CancelReason::Operator, None),
                    |_, order| firm.unwrap_or(order.firm) == order.firm,
                );
            }
            ProtectionEvent::Operator(OperatorAction::CancelOrder {
                symbol,
                session,
                order_id,
            }) => {
                self.cancel_orders(
                    timestamp,
                    (Owners::OneOrder, Some(symbol)),
                    (CancelReason::Operator, None),
                    |_, order| (order.session, order.order_id) == (session, order_id),
                );
            }
            ProtectionEvent::BrokenSide(symbol, session, execution) => {
                self.breaks.check_side((symbol, session, execution), violations);
                self.output.add_report(
                    timestamp,
                    symbol,
                    session,
                    ReportKind::TradeBroken(execution),
                );
            }
            // A control record or a `CancelOrder` follows if it takes effect.
            ProtectionEvent::Operator(
                OperatorAction::SetReferencePrice { .. }
                | OperatorAction::CancelListedOrder { .. }
                | OperatorAction::CancelTracedOrder { .. },
            ) => {}
            ProtectionEvent::SessionEnded { session, is_revoked, is_last } => {
                let SessionModel { policy, attach_time, node, .. } =
                    model.sessions.get(&session).copied().unwrap_or_default();
                // The grace period starts when the connection ends. That is after its attach, unless
                // the attach was logged while the session had no login, and no socket to that gateway.
                let mut intervals = node
                    .and_then(|node| model.offline_intervals.get(&(session, node)))
                    .into_iter()
                    .flatten();
                let interval = intervals.find(|interval| interval.contains(&attach_time));
                let start_time = interval.map_or(attach_time, |interval| interval.start);
                let elapsed = Duration::from_nanos(timestamp.0.saturating_sub(start_time.0));
                let is_due = match policy {
                    // The offsets and drift of clocks shorten log time slightly.
                    DisconnectPolicy::CancelOrders(timeouts) => {
                        skips_grace_check
                            || elapsed
                                >= Duration::from_millis(timeouts.grace_period_ms.into()) * 9 / 10
                    }
                    _ => false,
                };
                if !is_revoked && !is_due {
                    add_violation!(
                        violations,
                        "session {session} was canceled on disconnect {elapsed:?} after an attach \
                         with the policy {policy:?}"
                    );
                }
                model.ended_sessions.push(session);
                if is_last {
                    let sessions = std::mem::take(&mut model.ended_sessions);
                    let reason = if is_revoked {
                        CancelReason::Operator
                    } else {
                        CancelReason::Disconnected
                    };
                    let auxiliary_orders = std::mem::take(&mut model.auxiliary_orders);
                    self.cancel_orders(
                        timestamp,
                        (Owners::Sessions(sessions), None),
                        (reason, None),
                        |symbol, order| {
                            let is_auxiliary = || {
                                (auxiliary_orders.get(&order.session)).is_some_and(|orders| {
                                    orders.contains(&(symbol, order.order_id))
                                })
                            };
                            is_revoked || order.time_in_force == TimeInForce::Day && !is_auxiliary()
                        },
                    );
                    self.protection.auxiliary_orders = auxiliary_orders;
                }
            }
        }
    }

    pub(crate) fn complete_request(
        &mut self,
        timestamp: Timestamp,
        requester: Requester,
        canceled_count: u64,
    ) {
        let Requester { session, request_id, symbol, switch_scope } = requester;
        let mut kind = ReportKind::MassCanceled { request_id, canceled_count };
        if let Some(scope) = switch_scope.filter(|_| self.rules_version >= 4) {
            let lotus_types::RiskState {
                is_engaged_by_firm,
                is_engaged_by_operator,
                is_engaged_by_group,
                ..
            } = self.get_risk_state(scope);
            kind = ReportKind::KillSwitchState {
                request_id,
                canceled_count,
                is_engaged_by_firm,
                is_engaged_by_operator,
                is_engaged_by_group,
            };
        }
        self.output.add_report(timestamp, symbol, session, kind);
    }

    /// Without a `requester` it sets the operator's switch.
    fn set_kill_switch(
        &mut self,
        timestamp: Timestamp,
        firm: FirmId,
        requester: Option<Requester>,
        is_engaged: bool,
    ) {
        let switches = &mut self.protection.firms.entry(firm).or_default().kill_switches;
        switches[usize::from(requester.is_none())] = is_engaged;
        self.finish_kill_switch(timestamp, RiskScope::from_firm(firm), requester, is_engaged);
    }

    fn select_owners(&self, scope: RiskScope) -> Owners {
        if scope.risk_group == RiskGroupId::NONE {
            return Owners::Firm(scope.firm);
        }
        let sessions = self.protection.sessions.iter();
        let members = sessions.filter(|&(&id, model)| self.risk.get_scope(id, model.firm) == scope);
        let mut sessions = Vec::from_iter(members.map(|(&id, _)| id));
        sessions.sort_unstable();
        Owners::Sessions(sessions)
    }

    fn finish_kill_switch(
        &mut self,
        timestamp: Timestamp,
        scope: RiskScope,
        requester: Option<Requester>,
        is_engaged: bool,
    ) {
        let owners =
            if is_engaged { self.select_owners(scope) } else { Owners::Sessions(Vec::new()) };
        self.cancel_orders(
            timestamp,
            (owners, None),
            (CancelReason::KillSwitch, requester),
            |_, _| true,
        );
    }
}
