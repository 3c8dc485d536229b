//! The logged side of protection: limits, kill switches, mass cancels and order status.

mod cancel_jobs;
mod job_conflicts;
pub(crate) mod limits;
mod order_tracker;
mod reference;
mod status;
mod sweep;
mod trade_break;

pub(super) use cancel_jobs::{CancelJobs, Job, JobKind, JobProgress, JobSteps};
pub use cancel_jobs::{JobKey, JobOwner};
pub(super) use job_conflicts::Requesters;
pub use limits::FirmRisk;
pub use order_tracker::OrderTracker;
pub(super) use status::MassStatus;
pub(super) use sweep::{Requester, Sweep};
pub(super) use trade_break::BreakState;

use super::{
    ApplyError, Books, InstrumentIndex, Ledger, Listing, OutputSink, RequestCommand, Step,
};
use crate::versioned::AddedIn;
use limits::RiskTable;
use lotus_types::{
    AppliedRequest, BreakAttempt, BreakCommand, CancelReason, CancelScope, FirmId, OperatorAction,
    OrderId, PartitionId, Price, ProtectionAction, ProtectionEvent, RejectReason, ReportKind,
    Request, RiskGroupId, RiskLimits, RiskScope, Sequence, SessionId, Symbol, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use sweep::{OrderFilter, Scope};

/// In a request for every instrument, the instrument index is this plus the partition number.
const WILDCARD_INDEX_BASE: InstrumentIndex = InstrumentIndex::MAX - u16::MAX as InstrumentIndex;
/// Operator commands whose results are kept. Overflow forgets the oldest.
const OPERATOR_RESULT_CAPACITY: usize = 256;

/// Returns the instrument index that stands for every instrument of `partition`.
#[inline]
pub fn create_wildcard_index(partition: PartitionId) -> InstrumentIndex {
    WILDCARD_INDEX_BASE + InstrumentIndex::from(partition.0)
}

/// Returns the wildcard symbol that `index` stands for, unless it is one instrument's.
#[inline]
pub fn get_wildcard_symbol(index: InstrumentIndex) -> Option<Symbol> {
    Some(Symbol::create_wildcard(PartitionId(index.checked_sub(WILDCARD_INDEX_BASE)? as u16)))
}

/// A change of limits, reference data or sessions that no member requested.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProtectionCommand {
    /// Sets the limits of the firms that have none of their own.
    SetDefaultLimits(RiskLimits),
    /// What formats 1 to 3 log in place of `OverrideLimits`.
    SetFirmLimits(FirmId, Option<RiskLimits>),
    /// The log reflects this cluster's reference data up to this version.
    SetReferenceVersion([u8; 16], u64),
    /// What formats 1 to 3 log in place of `OrderedAction`.
    Operator {
        /// Identifies the command, so that a repetition has no effect.
        command_id: u64,
        /// What to do.
        action: OperatorAction,
    },
    /// Cancels the day orders of each session whose epoch is still the given one.
    Disconnect(Box<[(SessionId, u32)]>),
    /// Cancels all orders of the sessions, and voids their connections' later requests.
    Revoke(Box<[SessionId]>),
    /// Lists or changes an instrument. Only format 1 logs it.
    List(Listing),
    /// Lists an instrument, also a delisted one, unless it is already listed with these sizes.
    UpdateListing(Listing),
    /// Halts an instrument until it is listed again, and cancels its orders.
    Delist(Symbol),
    /// Like `Revoke`, for these indexes into the firm's sessions in order of first attach.
    RevokeFirm(FirmId, Range<u32>),
    /// Stores the text of the venue settings, from which every leader derives the same rules.
    SetSettings(Box<str>),
    /// Sets the reference price of an instrument that has never traded or was just listed again.
    /// A repetition has no effect.
    SetInitialPrice(Symbol, Price),
    /// Breaks a trade of the current day. Only format 2 logs it.
    BreakTrade(Box<BreakCommand>),
    /// Reverses `SetInitialPrice`, unless a trade or an operator has set another price.
    RemoveInitialPrice(Symbol),
    /// Voids the later requests of the sessions' connections, and keeps their orders.
    FenceSessions(Box<[SessionId]>),
    /// Breaks a trade of the current day, or else lets a later attempt do so.
    AttemptBreak(Box<BreakAttempt>),
    /// What format 3 logs in place of `SetSettings`, with the changes of the schedule.
    ChangeSettings(Box<str>, Vec<lotus_types::SettingsChange>),
    /// A part of an operator's market request. It has no effect after the request's last part.
    OperatorMarket {
        /// Identifies the request.
        command_id: u64,
        /// `None` if the request changes nothing.
        command: Option<crate::MarketCommand>,
        /// Whether it completes the request.
        is_last: bool,
    },
    /// Like `AttemptBreak`, for a trade whose volume ITCH has published in this cross.
    AttemptAuctionBreak(Box<(BreakAttempt, lotus_types::CrossTrade)>),
    /// Stores a copy of the control group's trading days, unless the ledger has one as new.
    SetDays(Box<(lotus_days::RegisterVersion, lotus_days::DayRegister)>),
    /// Has no effect if a recent command had the same `command_id`, or if it is
    /// [superseded](Ledger::is_superseded).
    OrderedAction {
        /// Identifies the command.
        command_id: u64,
        /// What to do.
        action: OperatorAction,
        /// The ids that the command read at its start.
        observed_ids: Box<lotus_types::CommandIds>,
    },
    /// Gives a firm some limits of its own, or with `None` only the default ones.
    OverrideLimits(FirmId, Option<Box<lotus_types::RiskOverrides>>),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ProtectionState {
    pub risk: RiskTable,
    pub(crate) reference_version: ([u8; 16], u64),
    /// The command id and the number of canceled orders, oldest first.
    pub(crate) operator_results: VecDeque<(u64, u64)>,
    pub(crate) settings: Option<Box<str>>,
    pub(crate) delisted_instruments: BTreeSet<InstrumentIndex>,
    /// The instruments that are listed again, until the command with that listing's price.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub(crate) relisted_instruments: BTreeSet<InstrumentIndex>,
    /// The source of each [`FirmRisk::limits`].
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub(crate) limit_overrides: BTreeMap<FirmId, lotus_types::RiskOverrides>,
}

impl ProtectionState {
    /// Returns the cluster that logged the latest reference version, if there is one.
    pub fn get_reference_cluster_id(&self) -> Option<[u8; 16]> {
        Some(self.reference_version.0).filter(|cluster_id| *cluster_id != [0; 16])
    }

    pub fn get_reference_version(&self, cluster_id: [u8; 16]) -> u64 {
        if self.reference_version.0 == cluster_id { self.reference_version.1 } else { 0 }
    }

    /// Returns the number of orders that an operator's command canceled, once it is complete.
    pub fn find_operator_result(&self, command_id: u64) -> Option<u64> {
        self.operator_results.iter().find(|(id, _)| *id == command_id).map(|&(_, count)| count)
    }

    fn record_operator_result(&mut self, command_id: u64, canceled_count: u64) {
        if self.operator_results.len() == OPERATOR_RESULT_CAPACITY {
            self.operator_results.pop_front();
        }
        self.operator_results.push_back((command_id, canceled_count));
    }
}

impl Ledger {
    #[cold]
    pub(super) fn apply_protection_command(
        &mut self,
        command: ProtectionCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        match command {
            ProtectionCommand::SetDefaultLimits(limits) => {
                self.change_limits(None, step, |ledger, step| {
                    ledger.set_default_limits(limits, step)
                })?
            }
            ProtectionCommand::SetFirmLimits(firm, limits) => {
                self.change_limits(Some(RiskScope::from_firm(firm)), step, |ledger, step| {
                    ledger.set_firm_limits(firm, limits, step)
                })?
            }
            ProtectionCommand::OverrideLimits(firm, overrides) => {
                self.change_limits(Some(RiskScope::from_firm(firm)), step, |ledger, step| {
                    ledger.override_limits(firm, overrides.as_deref().copied(), step)
                })?
            }
            ProtectionCommand::SetInitialPrice(symbol, price) => {
                self.set_initial_price(symbol, price, step)?;
            }
            ProtectionCommand::RemoveInitialPrice(symbol) => {
                self.remove_initial_price(symbol, step)?
            }
            ProtectionCommand::FenceSessions(sessions) => {
                charge_reductions(sessions.len());
                sessions.iter().for_each(|&session| _ = self.sessions.fence_session(session));
            }
            ProtectionCommand::SetReferenceVersion(cluster_id, version) => {
                self.protection.reference_version = (cluster_id, version);
            }
            ProtectionCommand::Operator { command_id, action } => {
                if self.protection.find_operator_result(command_id).is_none() {
                    step.sink.handle_protection(step.timestamp, ProtectionEvent::Operator(action));
                    self.apply_operator_action(action, Requester::Operator { command_id }, step)?;
                }
            }
            ProtectionCommand::OrderedAction { command_id, action, observed_ids } => {
                self.apply_ordered_action(command_id, action, &observed_ids, step)?
            }
            ProtectionCommand::Disconnect(connections) => {
                charge_reductions(connections.len());
                let ended = connections
                    .into_iter()
                    .filter(|&(session, epoch)| self.sessions.end_connection(session, epoch));
                let ended = ended.map(|(session, _)| session).collect();
                self.end_sessions(ended, false, step)?;
            }
            ProtectionCommand::Revoke(sessions) => {
                charge_reductions(sessions.len());
                let ended = sessions
                    .into_iter()
                    .filter(|&session| self.sessions.fence_session(session))
                    .collect();
                self.end_sessions(ended, true, step)?;
            }
            ProtectionCommand::List(listing) => self.apply_listing(listing, step)?,
            ProtectionCommand::UpdateListing(listing) => self.update_listing(listing, step)?,
            ProtectionCommand::BreakTrade(command) => self.break_trade(*command, step)?,
            ProtectionCommand::AttemptBreak(attempt) => self.attempt_break(*attempt, step)?,
            ProtectionCommand::AttemptAuctionBreak(fields) => {
                self.attempt_break(BreakAttempt { cross: Some(fields.1), ..fields.0 }, step)?
            }
            ProtectionCommand::Delist(symbol) => self.delist_instrument(symbol, step)?,
            ProtectionCommand::RevokeFirm(firm, indexes) => {
                if indexes.start == 0 {
                    self.sessions.fence_idle_sessions(firm);
                }
                let sessions = self.sessions.firms.get_sessions(firm).iter().copied();
                let sessions = sessions.skip(indexes.start as usize).take(indexes.len());
                self.apply_protection_command(ProtectionCommand::Revoke(sessions.collect()), step)?;
            }
            ProtectionCommand::ChangeSettings(settings, changes) => {
                self.change_settings(settings, changes, step.timestamp)
            }
            ProtectionCommand::OperatorMarket { command_id, command, is_last } => {
                charge_reductions(1);
                if self.protection.find_operator_result(command_id).is_none() {
                    if is_last {
                        self.protection.record_operator_result(command_id, 0);
                    }
                    if let Some(command) = command {
                        self.record_market_command(command, command_id);
                        self.apply_market_command(command, step)?;
                    }
                }
            }
            ProtectionCommand::SetDays(copy) => self.set_days(*copy),
            ProtectionCommand::SetSettings(settings) => {
                self.protection.settings = Some(settings);
                self.trading_day.revision += 1;
            }
        }
        Ok(())
    }

    pub(super) fn apply_operator_action(
        &mut self,
        action: OperatorAction,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        match action {
            OperatorAction::KillSwitch { firm, is_engaged } => {
                let risk = &mut self.protection.risk;
                risk.update_firm(firm, |risk| risk.is_killed_by_operator = is_engaged);
                self.finish_kill_switch(RiskScope::from_firm(firm), is_engaged, requester, step)?;
            }
            OperatorAction::MassCancel { firm, session, symbol } => {
                let scope = match (firm, session) {
                    (None, None) => Scope::AllSessions,
                    (Some(firm), None) => Scope::Firm(firm),
                    (Some(firm), Some(session)) if self.has_other_firm(session, firm) => {
                        Scope::Sessions(Vec::new())
                    }
                    (_, Some(session)) => Scope::Sessions(vec![session]),
                };
                let instruments = match symbol.map(|symbol| self.find_instrument(symbol)) {
                    None => self.get_instrument_range(),
                    Some(index) => index.map_or(0..0, |index| index..index + 1),
                };
                let reason = CancelReason::Operator;
                self.start_sweep(
                    OrderFilter { scope, instruments, side: None, reason },
                    requester,
                    step,
                )?;
            }
            OperatorAction::CancelOrder { symbol, session, order_id } => {
                let filter = OrderFilter {
                    scope: Scope::Order(session, order_id),
                    instruments: self
                        .find_instrument(symbol)
                        .map_or(0..0, |index| index..index + 1),
                    side: None,
                    reason: CancelReason::Operator,
                };
                self.start_sweep(filter, requester, step)?;
            }
            OperatorAction::CancelListedOrder { symbol, session, order_id, reference } => {
                let order = (self.find_instrument(symbol))
                    .map(|index| step.read_book(index, |book| book.get_order(session, order_id)));
                let order = order.transpose()?.flatten();
                let is_listed = order.is_some_and(|it| it.get_stable_reference() == reference);
                if !is_listed && self.rules_version >= 5 {
                    self.start_order_tracker((symbol, session), step)?;
                }
                self.cancel_found_order(
                    (symbol, session),
                    is_listed.then_some(order_id),
                    requester,
                    step,
                )?;
            }
            OperatorAction::CancelTracedOrder { symbol, session, order_id, sequence } => {
                let tracker = self.take_order_tracker((symbol, session), sequence);
                let order_id = tracker.and_then(|tracker| tracker.find_current_id(order_id));
                self.cancel_found_order((symbol, session), order_id, requester, step)?;
            }
            OperatorAction::SetReferencePrice { symbol, price } => {
                let is_set = self.set_reference_price(symbol, price, step)?;
                if is_set && self.rules_version >= 3 {
                    self.operator_priced_instruments.extend(self.find_instrument(symbol));
                }
                self.complete_request(requester, is_set.into(), step);
            }
        }
        Ok(())
    }

    fn cancel_found_order(
        &mut self,
        (symbol, session): (Symbol, SessionId),
        order_id: Option<OrderId>,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let Some(order_id) = order_id else {
            self.complete_request(requester, 0, step);
            return Ok(());
        };
        let action = OperatorAction::CancelOrder { symbol, session, order_id };
        step.sink.handle_protection(step.timestamp, ProtectionEvent::Operator(action));
        self.apply_operator_action(action, requester, step)
    }

    fn end_sessions(
        &mut self,
        ended: Vec<SessionId>,
        is_revoked: bool,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        for (index, &session) in ended.iter().enumerate() {
            let is_last = index + 1 == ended.len();
            let event = ProtectionEvent::SessionEnded { session, is_revoked, is_last };
            step.sink.handle_protection(step.timestamp, event);
        }
        let filter = OrderFilter {
            scope: Scope::Sessions(ended),
            instruments: self.get_instrument_range(),
            side: None,
            reason: if is_revoked { CancelReason::Operator } else { CancelReason::Disconnected },
        };
        self.start_sweep(filter, Requester::Venue, step)
    }

    /// Applies a request of `firm` that the session table has admitted.
    #[cold]
    pub(super) fn apply_protection_request(
        &mut self,
        command: &RequestCommand,
        firm: FirmId,
        protection: ProtectionAction,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let RequestCommand { session, request_id, instrument, action, .. } = *command;
        let (symbol, instruments) = match get_wildcard_symbol(instrument) {
            Some(symbol) => (symbol, self.get_instrument_range()),
            None => (self.get_symbol(instrument, step.position)?, instrument..instrument + 1),
        };
        let applied = AppliedRequest {
            restated_terms: None,
            timestamp: step.timestamp,
            session,
            firm,
            request: Request { request_id, symbol, action },
            outcome: Ok(Sequence(0)),
        };
        let own_scope = self.risk_controls.get_scope(session, firm);
        let scope = match protection {
            ProtectionAction::GroupKillSwitch { risk_group, .. }
            | ProtectionAction::SetLimit { risk_group, .. }
            | ProtectionAction::RiskStatus { risk_group }
                if risk_group != RiskGroupId::NONE =>
            {
                RiskScope { firm, risk_group }
            }
            _ => own_scope,
        };
        if !self.permits_protection(session, firm, protection) {
            let reason = RejectReason::NotPermitted;
            step.sink.handle_request(&AppliedRequest { outcome: Err(reason), ..applied });
            let kind = ReportKind::Rejected { request_id, order_id: action.get_order_id(), reason };
            self.send_report(session, symbol, kind, step);
            return Ok(());
        }
        let switch_scope = Some(scope).filter(|_| {
            self.rules_version >= 4 && !matches!(protection, ProtectionAction::MassCancel { .. })
        });
        let requester = Requester::Member { session, request_id, symbol, switch_scope };
        match protection {
            ProtectionAction::OrderStatus { order_id } => {
                self.report_status(applied, instrument, order_id, step)?;
            }
            ProtectionAction::MassStatus { side } => {
                let filter =
                    lotus_book::OrderFilter { books: instruments, side, is_day_only: false };
                self.start_mass_status(applied, filter);
            }
            ProtectionAction::KillSwitch { is_engaged } => {
                step.sink.handle_request(&applied);
                match scope.risk_group {
                    RiskGroupId::NONE => self
                        .protection
                        .risk
                        .update_firm(firm, |risk| risk.is_killed_by_firm = is_engaged),
                    _ => self
                        .risk_controls
                        .update_controls(scope, |it| it.is_killed_by_group = is_engaged),
                }
                self.finish_kill_switch(scope, is_engaged, requester, step)?;
            }
            ProtectionAction::GroupKillSwitch { is_engaged, .. } => {
                step.sink.handle_request(&applied);
                self.risk_controls.update_controls(scope, |it| it.is_killed_by_firm = is_engaged);
                self.finish_kill_switch(scope, is_engaged, requester, step)?;
            }
            ProtectionAction::SetLimit { .. } | ProtectionAction::RiskStatus { .. } => {
                if let ProtectionAction::SetLimit { kind, value, .. } = protection {
                    self.change_limits(Some(scope), step, |ledger, _| {
                        ledger
                            .risk_controls
                            .update_controls(scope, |it| it.limits.set_limit(kind, value))
                    })?;
                }
                self.track_reported_firm(firm);
                if !self.try_answer_after_scan(firm, requester, protection) {
                    self.report_risk_state(&applied, scope, step);
                }
            }
            ProtectionAction::KillSwitchStatus => {
                step.sink.handle_request(&applied);
                self.complete_request(requester, 0, step);
            }
            ProtectionAction::SetQuoteLimits(_) | ProtectionAction::ResetQuoteProtection { .. } => {
                step.sink.handle_request(&applied);
                self.change_quote_protection(
                    (session, firm),
                    (request_id, symbol),
                    protection,
                    step,
                );
            }
            ProtectionAction::MassCancel { scope, side } => {
                let max_count = self.get_atomic_cancel_count(firm);
                if max_count != self.work_limits.max_atomic_cancel_count
                    && scope != CancelScope::Quotes
                {
                    step.sink.handle_protection(
                        step.timestamp,
                        ProtectionEvent::AtomicCancelLimit(max_count),
                    );
                }
                step.sink.handle_request(&applied);
                let scope = match scope {
                    CancelScope::Session => Scope::Sessions(vec![session]),
                    CancelScope::Firm => self.select_sessions(own_scope),
                    CancelScope::Quotes => {
                        self.start_quote_cancel((session, firm), (instruments, side), requester);
                        return Ok(());
                    }
                };
                let reason = CancelReason::MassCancel;
                self.start_sweep(
                    OrderFilter { scope, instruments, side, reason },
                    requester,
                    step,
                )?;
            }
        }
        Ok(())
    }

    pub(crate) fn report_risk_state(
        &mut self,
        applied: &AppliedRequest,
        scope: RiskScope,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        step.sink.handle_request(applied);
        let Request { request_id, symbol, .. } = applied.request;
        let kind = ReportKind::RiskState { request_id, state: self.get_risk_state(scope) };
        self.send_report(applied.session, symbol, kind, step);
    }

    fn select_sessions(&self, scope: RiskScope) -> Scope {
        match scope.risk_group {
            RiskGroupId::NONE => Scope::Firm(scope.firm),
            _ => Scope::Sessions(self.list_group_sessions(scope)),
        }
    }

    fn finish_kill_switch(
        &mut self,
        scope: RiskScope,
        is_engaged: bool,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if !is_engaged {
            self.complete_request(requester, 0, step);
            return Ok(());
        }
        let filter = OrderFilter {
            scope: self.select_sessions(scope),
            instruments: self.get_instrument_range(),
            side: None,
            reason: CancelReason::KillSwitch,
        };
        self.start_sweep(filter, requester, step)
    }

    #[inline(never)]
    pub(super) fn send_report(
        &mut self,
        session: SessionId,
        symbol: Symbol,
        kind: ReportKind,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        self.sessions.send_report(session, step.timestamp, symbol, kind, step.sink);
    }

    pub(crate) fn get_instrument_range(&self) -> Range<InstrumentIndex> {
        0..self.instruments.len() as InstrumentIndex
    }
}
