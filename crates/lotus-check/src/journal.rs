//! Compares a partition's journal with reference books.
//!
//! Each request is applied to its instrument's reference book. The journal must then hold exactly
//! the resulting reports and feed messages, numbered without gaps, before the next request.

use crate::protection::ProtectionModel;
use crate::reference_book::{ReferenceBook, ReferenceEvent};
use crate::trade_break::BreakModel;
use crate::trading_day::{DayModel, is_accepting_orders};
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, BookControl, CancelReason, DayBoundary, FeedMessage, Instrument,
    Origin, RejectReason, Report, ReportKind, SessionId, Symbol, Timestamp, TradingPhase,
};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct JournalModel {
    pub(crate) books: FxHashMap<Symbol, ReferenceBook>,
    /// Log timestamp of the last request, market phase or day boundary.
    last_timestamp: Timestamp,
    pub(crate) rules_version: u16,
    pub(crate) protection: ProtectionModel,
    pub risk: crate::risk_controls::RiskModel,
    pub(crate) work_limits: lotus_types::WorkLimits,
    pub(crate) cancel_jobs: crate::cancel_jobs::CancelJobModel,
    pub(crate) quotes: crate::quotes::QuoteModel,
    pub(crate) day: DayModel,
    pub(crate) breaks: BreakModel,
    pub(crate) output: ExpectedOutput,
}

/// Output of the reference books that the journal has not shown yet.
#[derive(Default)]
pub(crate) struct ExpectedOutput {
    generation: u64,
    last_feed_number: u64,
    last_report_numbers: FxHashMap<SessionId, u64>,
    reports: VecDeque<(SessionId, Report)>,
    feed_messages: VecDeque<FeedMessage>,
}

impl ExpectedOutput {
    pub(crate) fn add_report(
        &mut self,
        timestamp: Timestamp,
        symbol: Symbol,
        session: SessionId,
        kind: ReportKind,
    ) {
        let number = self.last_report_numbers.entry(session).or_default();
        *number = self.generation.max(*number) + 1;
        self.reports.push_back((session, Report { number: *number, timestamp, symbol, kind }));
    }

    pub(crate) fn add_event(
        &mut self,
        timestamp: Timestamp,
        symbol: Symbol,
        event: &ReferenceEvent,
    ) {
        for (session, kind) in event.iterate_reports() {
            self.add_report(timestamp, symbol, session, kind);
        }
        self.last_feed_number += 1;
        self.feed_messages.push_back(FeedMessage {
            number: self.last_feed_number,
            timestamp,
            symbol,
            sequence: event.sequence,
            event: event.feed_event,
        });
    }
}

impl JournalModel {
    /// Returns the number of the last feed message that the books have produced.
    pub(crate) fn get_last_feed_number(&self) -> u64 {
        self.output.last_feed_number
    }

    /// Returns whether the last request or control has reports that the journal has not shown yet.
    pub(crate) fn expects_reports(&self) -> bool {
        !self.output.reports.is_empty()
    }

    pub(crate) fn get_last_report_number(&self, session: SessionId) -> u64 {
        let number = self.output.last_report_numbers.get(&session).copied().unwrap_or(0);
        number.max(self.output.generation)
    }

    pub(crate) fn list_instrument(&mut self, instrument: Instrument) {
        self.books
            .entry(instrument.symbol)
            .and_modify(|book| book.set_instrument(instrument))
            .or_insert_with(|| {
                self.protection.symbols.push(instrument.symbol);
                ReferenceBook::new(instrument)
            })
            .rules_version = self.rules_version;
    }

    pub(crate) fn set_rules_version(&mut self, version: u16) {
        self.rules_version = version;
        self.books.values_mut().for_each(|book| book.rules_version = version);
        if version >= 4 {
            self.adopt_reserved_ids();
        }
        self.track_limited_firms();
    }

    /// Checks that the log time decreases only by a clock correction between two days.
    fn check_timestamp(
        &mut self,
        timestamp: Timestamp,
        record: &impl std::fmt::Debug,
        violations: &mut Violations,
    ) {
        const MIN_CORRECTION_NS: u64 = 60_000_000_000;
        let previous = std::mem::replace(&mut self.last_timestamp, timestamp);
        let decrease = previous.0.saturating_sub(timestamp.0);
        let may_correct_time = self.rules_version >= 5 && self.day.is_awaiting_open;
        if decrease > 0 && !(may_correct_time && decrease >= MIN_CORRECTION_NS) {
            add_violation!(violations, "log timestamp decreases from {previous} at {record:?}");
        }
    }

    pub(crate) fn check_market_phase(
        &mut self,
        timestamp: Timestamp,
        phase: TradingPhase,
        violations: &mut Violations,
    ) {
        self.check_timestamp(timestamp, &(timestamp, phase), violations);
        self.day.market_phase = phase;
        self.day.is_awaiting_open &= phase == TradingPhase::Closed;
    }

    pub(crate) fn check_request(&mut self, applied: &AppliedRequest, violations: &mut Violations) {
        self.check_output_complete(violations);
        self.quotes.check_complete(violations);
        let AppliedRequest { timestamp, session, firm, request, .. } = *applied;
        self.check_timestamp(timestamp, applied, violations);
        if let Some(stop) =
            self.books.get(&request.symbol).and_then(ReferenceBook::find_triggered_stop)
        {
            add_violation!(violations, "{stop:?} was not activated before {applied:?}");
        }
        // A skipped command never reaches the book.
        let expected = if applied.outcome == Err(RejectReason::InternalError) {
            applied.outcome
        } else if applied.outcome == Err(RejectReason::UnknownSymbol) {
            // A delisting shows only as a halt, and makes only orders and replaces invalid.
            if let Some(book) = self.books.get(&request.symbol)
                && !request.symbol.excludes_action(&request.action)
                && (request.action.is_cancel() || book.get_phase() != TradingPhase::Halted)
            {
                add_violation!(violations, "the symbol is listed: {applied:?}");
            }
            applied.outcome
        } else if request.action.is_cancel()
            && !self.risk.is_permitted(session, request.action, self.rules_version)
        {
            Err(RejectReason::NotPermitted)
        } else if let Action::Protection(action) = request.action {
            self.apply_protection_request(applied, action)
        } else if let Action::MassQuote { .. } = request.action {
            self.start_mass_quote(applied);
            Ok(lotus_types::Sequence(0))
        } else if request.action.names_quote_id() && self.rules_version >= 4 {
            Err(RejectReason::ReservedOrderId)
        } else if let Some(reason) = self.find_risk_violation(applied) {
            Err(reason)
        } else if let Some(terms) = applied.restated_terms
            && let Some(book) = self.books.get(&request.symbol)
            && let Some(order) = book.get_order(session, request.action.get_order_id())
            && terms.changes_order(order.time_in_force, order.options)
        {
            Err(RejectReason::InvalidOptions)
        } else {
            let Some(book) = self.books.get_mut(&request.symbol) else {
                return add_violation!(violations, "the symbol is not listed: {applied:?}");
            };
            if self.day.is_trading_late(request.symbol, book) {
                add_violation!(violations, "continuous trading has ended: {applied:?}");
            }
            let (origin, is_fix) =
                (Origin { session, firm, timestamp }, applied.restated_terms.is_some());
            book.max_fill_count = self.work_limits.max_fill_count;
            book.risk_groups.insert(session, self.risk.get_scope(session, firm).risk_group);
            book.apply_request(origin, request.request_id, &request.action, is_fix).map(|events| {
                events
                    .iter()
                    .for_each(|event| self.output.add_event(timestamp, request.symbol, event));
                events[0].sequence
            })
        };
        if expected.is_ok() {
            self.risk.record_order(applied);
        }
        if let Err(reason) = expected {
            let (request_id, order_id) = (request.request_id, request.action.get_order_id());
            let rejected = ReportKind::Rejected { request_id, order_id, reason };
            self.output.add_report(timestamp, request.symbol, session, rejected);
        }
        if applied.outcome != expected {
            add_violation!(violations, "the reference outcome is {expected:?} for {applied:?}");
        }
    }

    pub(crate) fn check_report(
        &mut self,
        actual: (SessionId, Report),
        violations: &mut Violations,
    ) {
        self.protection.count_report(actual.0, &actual.1, self.rules_version);
        if let Some(firm) = self.protection.get_firm(actual.0) {
            self.risk.count_report((actual.0, firm), &actual.1, self.rules_version);
        }
        self.cancel_jobs.check_report(actual.0, &actual.1, violations);
        self.breaks.add_report(actual);
        if let ReportKind::Executed { order_id, .. } = actual.1.kind
            && order_id.is_quote()
        {
            self.quotes
                .count_fill(self.protection.get_firm(actual.0).unwrap_or_default(), &actual.1);
        }
        let mut expected = self.output.reports.pop_front();
        // The journal lacks the peers' trades, with which a side can exceed the whole limit.
        if let ReportKind::QuoteRejected { reason: RejectReason::TradedNotionalLimit, .. } =
            actual.1.kind
            && let Some((_, Report { kind: ReportKind::QuoteRejected { reason, .. }, .. })) =
                &mut expected
            && *reason == RejectReason::InsufficientCredit
        {
            *reason = RejectReason::TradedNotionalLimit;
        }
        if expected != Some(actual) {
            add_violation!(violations, "journal report {actual:?}, expected {expected:?}");
        }
    }

    pub(crate) fn check_control(
        &mut self,
        timestamp: Timestamp,
        symbol: Symbol,
        control: BookControl,
        violations: &mut Violations,
    ) {
        self.check_output_complete(violations);
        if let Some(cause) = self.check_auction_notional(symbol, control) {
            add_violation!(violations, "{control:?} of {symbol} at {timestamp}: {cause}");
        }
        if self.is_needless_cancel(symbol, control) {
            add_violation!(violations, "{control:?} of {symbol}: the credit covers the order");
        }
        let Some(book) = self.books.get_mut(&symbol) else {
            return add_violation!(violations, "{symbol} is not listed: {control:?}");
        };
        book.max_fill_count = self.work_limits.max_fill_count;
        let cause = self.day.check_control(symbol, control, book);
        if let Some(cause) = cause.or_else(|| self.protection.check_control(control, book)) {
            add_violation!(violations, "{control:?} of {symbol} at {timestamp}: {cause}");
        }
        self.breaks.check_sides_complete(violations);
        if let Some(cause) = self.breaks.check_control(symbol, control) {
            add_violation!(violations, "{control:?} of {symbol} at {timestamp}: {cause}");
        }
        if let BookControl::StartGeneration(generation) = control
            && generation != self.output.generation
        {
            (self.output.generation, self.output.last_feed_number) = (generation, generation);
            self.quotes.last_journaled_feed_number = generation;
        }
        for event in book.apply_control(control) {
            self.output.add_event(timestamp, symbol, event);
        }
        if let BookControl::SetPhase(phase) = control {
            self.withdraw_if_halted(timestamp, symbol, phase);
        }
    }

    /// Expires the order that `report` names, if it may expire. The venue chooses the steps.
    pub(crate) fn expire_order(
        &mut self,
        session: SessionId,
        report: &Report,
        violations: &mut Violations,
    ) {
        self.check_output_complete(violations);
        if let ReportKind::Canceled { order_id, .. } = report.kind
            && let Some(book) = self.books.get_mut(&report.symbol)
            && (book.get_order(session, order_id))
                .is_some_and(|order| book.is_expired(&order, !is_accepting_orders(book)))
            && let Some(event) = book.cancel_order(session, order_id, CancelReason::Expired)
        {
            self.output.add_event(report.timestamp, report.symbol, &event);
        } else {
            add_violation!(violations, "the order of session {session} cannot expire: {report:?}");
        }
    }

    pub(crate) fn check_day_boundary(
        &mut self,
        boundary: &DayBoundary,
        violations: &mut Violations,
    ) {
        self.check_output_complete(violations);
        self.check_timestamp(boundary.timestamp, boundary, violations);
        self.protection.end_day();
        self.risk.reset_traded_values();
        self.cancel_jobs.check_day_end(violations);
        self.breaks.check_sides_complete(violations);
        self.breaks = BreakModel::default();
        if let Some(cause) =
            self.day.check_boundary(boundary, self.output.last_feed_number, &self.books)
        {
            add_violation!(violations, "{boundary:?}: {cause}");
        }
    }

    pub(crate) fn check_feed_message(&mut self, actual: FeedMessage, violations: &mut Violations) {
        self.quotes.last_journaled_feed_number = actual.number;
        let expected = self.output.feed_messages.pop_front();
        if expected != Some(actual) {
            add_violation!(violations, "journal feed message {actual:?}, expected {expected:?}");
        }
    }

    /// Checks that the journal has shown all output of the previous request.
    pub(crate) fn check_output_complete(&mut self, violations: &mut Violations) {
        self.check_raised_exposures(violations);
        for report in self.output.reports.drain(..) {
            add_violation!(violations, "the journal lacks report {report:?}");
        }
        for message in self.output.feed_messages.drain(..) {
            add_violation!(violations, "the journal lacks feed message {message:?}");
        }
    }
}
