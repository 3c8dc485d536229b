//! Checks one partition in a single pass over its journal.

use crate::drop_copy::DropCopies;
use crate::journal::JournalModel;
use crate::recording::{DecodedEvent, Event, PartitionRecording};
use crate::session::SessionHistory;
use crate::subscriber::Subscribers;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    AppliedRequest, CancelReason, JournalRecord, PartitionId, RejectReason, ReportKind, SessionId,
    Timestamp,
};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Facts about the run. The default is the strictest.
#[derive(Clone, Copy, Debug, Default)]
pub struct CheckOptions {
    /// The journal may hold requests of unrecorded sessions, and requests and reports of recorded
    /// sessions from before the recording.
    pub has_unrecorded_history: bool,
    /// Commands were poisoned on purpose, so `InternalError` is not a violation.
    pub has_poisoned_commands: bool,
    /// How far the log's clock may be ahead of the clock of the recorded expiries.
    pub clock_tolerance: Duration,
    /// The log does not show whether a grace period has passed, because a wall clock was stepped or
    /// a login was refused after its attach.
    pub skips_grace_check: bool,
    /// Clients may have left before the auctions and expiries that are later than this log time.
    pub delivery_end_time: Option<Timestamp>,
}

impl CheckOptions {
    /// Returns whether clients must have received the trading day's output of `timestamp`.
    pub(crate) fn requires_delivery(&self, timestamp: Timestamp) -> bool {
        self.delivery_end_time.is_none_or(|end_time| timestamp <= end_time)
    }
}

/// The result for one partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckResult {
    /// Number of requests in the journal.
    pub request_count: u64,
    /// The first violations, then a count of the rest. Empty if the history is correct.
    pub violations: Vec<String>,
}

/// Compares a partition's journal with reference books and with what clients recorded.
///
/// Memory holds the recording and the resting orders. The journal is not retained.
pub struct PartitionChecker {
    options: CheckOptions,
    model: JournalModel,
    sessions: FxHashMap<SessionId, SessionHistory>,
    subscribers: Subscribers,
    drop_copies: DropCopies,
    request_count: u64,
    violations: Violations,
}

impl PartitionChecker {
    /// Loads the complete recording of `partition`.
    pub fn new(
        partition: PartitionId,
        recording: &PartitionRecording,
        options: CheckOptions,
    ) -> Self {
        let mut violations = Violations::new(partition);
        let mut sessions = FxHashMap::default();
        let mut subscribers = Subscribers::default();
        let mut drop_copies = DropCopies::default();
        let mut model = JournalModel::default();
        let result = recording.visit_events(|event| match event {
            DecodedEvent::Report(session, report, request_id) => sessions
                .entry(session)
                .or_insert_with(|| SessionHistory::new(session))
                .load_report(report, request_id, &mut violations),
            DecodedEvent::FeedMessage(subscriber, message) => {
                subscribers.load_message(subscriber, message, &mut violations)
            }
            DecodedEvent::Complete(Event::Session(session, event)) => sessions
                .entry(session)
                .or_insert_with(|| SessionHistory::new(session))
                .load_event(event, &mut violations),
            DecodedEvent::Complete(Event::Offline(session, node, interval)) => {
                model
                    .protection
                    .offline_intervals
                    .entry((session, node))
                    .or_default()
                    .push(interval);
            }
            DecodedEvent::Complete(Event::DropCopy(scope, copy)) => {
                drop_copies.load_copy(scope, copy)
            }
            DecodedEvent::Complete(Event::Subscriber(subscriber, event)) => {
                subscribers.load_event(subscriber, event, &mut violations);
            }
        });
        if let Err(error) = result {
            add_violation!(violations, "the recording is malformed: {error}");
        }
        sessions.values_mut().for_each(SessionHistory::link_requests);
        Self { options, model, sessions, drop_copies, subscribers, request_count: 0, violations }
    }

    /// Checks the next record of the journal, which starts at the beginning of the log.
    pub fn check_record(&mut self, record: &JournalRecord) {
        match record {
            JournalRecord::Listed(instrument) => {
                self.model.list_instrument(*instrument);
                self.subscribers.record_listing(&self.model);
            }
            JournalRecord::Request(applied) => self.check_request(applied),
            JournalRecord::Report(session, report) => {
                if let ReportKind::Canceled { reason: CancelReason::Expired, .. } = report.kind
                    && !self.model.expects_reports()
                {
                    self.subscribers.check_snapshots(&self.model, &mut self.violations);
                    let is_required = self.options.requires_delivery(report.timestamp);
                    self.subscribers.set_delivery_required(is_required, &self.model);
                    self.model.expire_order(*session, report, &mut self.violations);
                }
                self.model.check_report((*session, *report), &mut self.violations);
                if !self.drop_copies.is_empty()
                    && let Some(firm) = self.model.protection.get_firm(*session)
                {
                    let (scope, version) =
                        (self.model.risk.get_scope(*session, firm), self.model.rules_version);
                    self.drop_copies.check_report(
                        scope,
                        (*session, *report),
                        version,
                        &mut self.violations,
                    );
                }
                if let Some(history) = self.sessions.get_mut(session) {
                    history.check_report(report, &self.options, &mut self.violations);
                }
            }
            JournalRecord::Control { timestamp, symbol, control } => {
                self.subscribers.check_snapshots(&self.model, &mut self.violations);
                let is_required = self.options.requires_delivery(*timestamp);
                self.subscribers.set_delivery_required(is_required, &self.model);
                if let lotus_types::BookControl::StartGeneration(generation) = *control {
                    self.start_generation(generation);
                }
                self.model.check_control(*timestamp, *symbol, *control, &mut self.violations);
            }
            &JournalRecord::QuoteEntry(entry, rejection) => {
                self.model.check_quote_entry(entry, rejection, &mut self.violations)
            }
            JournalRecord::QuoteAction(action) => {
                self.model.quotes.check_action(action, &mut self.violations)
            }
            JournalRecord::Skipped(symbol) => {
                self.model.quotes.skipped_symbol = Some(*symbol);
                if !self.options.has_poisoned_commands {
                    add_violation!(self.violations, "a command was skipped in {symbol}");
                }
            }
            JournalRecord::RulesVersion(version) => self.model.set_rules_version(*version),
            &JournalRecord::MarketPhase(timestamp, phase) => {
                self.model.check_market_phase(timestamp, phase, &mut self.violations);
            }
            JournalRecord::DayEnded(boundary) => {
                self.model.check_day_boundary(boundary, &mut self.violations);
            }
            &JournalRecord::Protection(timestamp, event) => {
                let Self { model, subscribers, options, violations, .. } = self;
                subscribers.check_snapshots(model, violations);
                subscribers.set_delivery_required(true, model);
                model.check_protection_event(
                    timestamp,
                    event,
                    options.skips_grace_check,
                    violations,
                );
            }
            JournalRecord::Feed(message) => {
                self.model.check_feed_message(*message, &mut self.violations);
                self.subscribers.check_message(message, &mut self.violations);
            }
        }
    }

    /// Must precede the model's step, which forgets where each stream had arrived.
    fn start_generation(&mut self, generation: u64) {
        if std::mem::replace(&mut self.drop_copies.generation, generation) == generation {
            return;
        }
        let create_fork = |last_number| lotus_types::Fork {
            last_number,
            generation,
            generation_id: Default::default(),
        };
        self.subscribers.gaps.apply_fork(create_fork(self.model.get_last_feed_number()));
        for (&session, history) in &mut self.sessions {
            history.gaps.apply_fork(create_fork(self.model.get_last_report_number(session)));
        }
    }

    fn check_request(&mut self, applied: &AppliedRequest) {
        let Self { options, model, sessions, subscribers, request_count, violations, .. } = self;
        *request_count += 1;
        subscribers.check_snapshots(model, violations);
        if let Some(history) = sessions.get_mut(&applied.session) {
            let book = model.books.get(&applied.request.symbol);
            history.check_request(applied, book, options, violations);
        } else if !options.has_unrecorded_history {
            add_violation!(violations, "journaled but never sent: {applied:?}");
        }
        if applied.outcome == Err(RejectReason::InternalError) && !options.has_poisoned_commands {
            add_violation!(violations, "a command was skipped: {applied:?}");
        }
        subscribers.set_delivery_required(true, model);
        model.check_request(applied, violations);
    }

    /// Checks the rules that need the whole journal, and returns the result.
    pub fn finish(mut self) -> CheckResult {
        for history in self.sessions.values() {
            history.check_end(&mut self.violations);
        }
        self.model.quotes.check_complete(&mut self.violations);
        self.subscribers.check_end(&self.model, &mut self.violations);
        self.drop_copies.check_end(&mut self.violations);
        self.finish_prefix()
    }

    /// Returns the result for a journal whose end is known to be lost, so that clients may have
    /// received more than it holds.
    pub fn finish_prefix(mut self) -> CheckResult {
        self.model.check_output_complete(&mut self.violations);
        self.model.breaks.check_sides_complete(&mut self.violations);
        let violations = self.violations.into_messages();
        CheckResult { request_count: self.request_count, violations }
    }
}
