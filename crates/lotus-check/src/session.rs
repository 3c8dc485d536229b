//! Compares what one session recorded in one partition with the journal.
//!
//! The session's whole recording is loaded first, so every request's outcome as the member saw it
//! is known when the journal shows the request.

mod cancels;

use crate::checker::CheckOptions;
use crate::recording::{CompactQueue, Received, SentRequest, SessionEvent};
use crate::reference_book::ReferenceBook;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, CancelReason, Liquidity, ProtectionAction, Report, ReportKind, Request,
    RequestId, SessionId, Symbol,
};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::ops::Range;

/// A larger step between two request ids starts a run, so that no run encloses another.
const MAX_RUN_STEP: u64 = 1 << 32;

/// A request's outcome as the member saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Reported,
    Refused,
    Invalid,
    Voided,
    Unknown,
}

/// A request's state in the part of the journal that has been checked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum JournalState {
    Absent,
    /// Absent, although a later cancel of an id that it names has been applied.
    Overtaken,
    Succeeded,
    Rejected,
}

struct TrackedRequest {
    sent: SentRequest,
    outcome: Option<Outcome>,
    state: JournalState,
    /// The latest earlier orders or replaces that name its `order_id` and its `new_order_id`.
    previous_indexes: [Option<u32>; 2],
    /// The first report that can follow it: that of its outcome once it is journaled, and until then
    /// the first that the member had not received when it sent the request.
    report_number: u64,
}

pub(crate) struct SessionHistory {
    session: SessionId,
    /// In the order in which they were sent.
    requests: Vec<TrackedRequest>,
    /// The indexes of each run of ascending ids, by its first id. A login can start a run anywhere.
    runs: BTreeMap<RequestId, Range<usize>>,
    /// Whether the journal has shown any of `requests`.
    has_journaled_request: bool,
    id_changes: cancels::IdChanges,
    /// The index after the last result of [`find_request`](Self::find_request).
    next_index: usize,
    /// Received reports that the journal has not shown yet.
    reports: CompactQueue<Received<Report>>,
    received_numbers: Option<(u64, u64)>,
    expired_numbers: Vec<Range<u64>>,
    pub(crate) gaps: crate::gaps::Gaps,
    is_caught_up: bool,
    /// The resolution of the timestamps in `reports`, in nanoseconds.
    timestamp_resolution: u64,
    /// The index of the last order or replace applied in each instrument.
    last_order_requests: FxHashMap<Symbol, usize>,
    /// The applied protection requests, by index.
    protection_requests: BTreeMap<usize, Request>,
}

impl SessionHistory {
    pub(crate) fn new(session: SessionId) -> Self {
        Self {
            session,
            requests: Vec::new(),
            runs: BTreeMap::new(),
            has_journaled_request: false,
            id_changes: Default::default(),
            next_index: 0,
            reports: CompactQueue::default(),
            received_numbers: None,
            expired_numbers: Vec::new(),
            gaps: Default::default(),
            is_caught_up: false,
            timestamp_resolution: 1,
            last_order_requests: FxHashMap::default(),
            protection_requests: BTreeMap::new(),
        }
    }

    /// Loads one event and checks the rules that need no journal.
    pub(crate) fn load_event(&mut self, event: SessionEvent, violations: &mut Violations) {
        let (request_id, outcome) = match event {
            SessionEvent::Sent(sent) => return self.load_request(sent, violations),
            SessionEvent::CaughtUp => return self.is_caught_up = true,
            SessionEvent::ReportsExpired(number) => {
                let (first, last) = self.received_numbers.unwrap_or((1, 0));
                self.received_numbers = Some((first, last.max(number)));
                return self.expired_numbers.push(last + 1..number + 1);
            }
            SessionEvent::FixReport(report) => {
                self.timestamp_resolution = 1_000_000;
                return self.load_event(SessionEvent::Report(report), violations);
            }
            SessionEvent::Report(report) => {
                let received = Received::Complete { number: report.number, message: report };
                return self.load_report(received, report.kind.get_request_id(), violations);
            }
            SessionEvent::Refused(request_id) => (request_id, Some(Outcome::Refused)),
            SessionEvent::Invalid(request_id) => (request_id, Some(Outcome::Invalid)),
            SessionEvent::Voided(request_id) => (request_id, Some(Outcome::Voided)),
            SessionEvent::UnknownOutcome(request_id) => {
                let index = self.find_request(request_id);
                let number = index.map_or(0, |index| self.requests[index].report_number);
                if !self.expired_numbers.iter().any(|range| range.end > number.max(range.start)) {
                    let session = self.session;
                    add_violation!(
                        violations,
                        "session {session}: {event:?} without a later expiry"
                    );
                }
                (request_id, Some(Outcome::Unknown))
            }
            SessionEvent::Pending(request_id) => (request_id, None),
        };
        self.load_response(request_id, outcome, &event, violations);
    }

    fn load_response(
        &mut self,
        request_id: RequestId,
        outcome: Option<Outcome>,
        event: &impl std::fmt::Debug,
        violations: &mut Violations,
    ) {
        let session = self.session;
        match self.find_request(request_id).map(|index| &mut self.requests[index]) {
            Some(TrackedRequest { outcome: Some(first), .. }) => add_violation!(
                violations,
                "session {session} received {event:?} after the request's outcome {first:?}"
            ),
            Some(request) => request.outcome = outcome,
            // The journal decides whether a report for an unrecorded request is legitimate.
            None if outcome == Some(Outcome::Reported) => {}
            None => add_violation!(
                violations,
                "session {session} received {event:?} for a request that it had not sent"
            ),
        }
    }

    fn load_request(&mut self, sent: SentRequest, violations: &mut Violations) {
        let (request_id, index) = (sent.request.request_id, self.requests.len());
        let run = self.runs.range_mut(..=request_id).next_back().map(|(_, run)| run);
        match run.map(|run| (self.requests[run.end - 1].sent.request.request_id, run)) {
            Some((last_id, _)) if last_id >= request_id => {
                let session = self.session;
                return add_violation!(
                    violations,
                    "session {session} reused a request id: {sent:?}"
                );
            }
            Some((last_id, run))
                if run.end == index && request_id.0 - last_id.0 <= MAX_RUN_STEP =>
            {
                run.end += 1
            }
            _ => _ = self.runs.insert(request_id, index..index + 1),
        }
        self.requests.push(TrackedRequest {
            sent,
            outcome: None,
            state: JournalState::Absent,
            previous_indexes: [None; 2],
            report_number: self.received_numbers.map_or(0, |(_, last)| last) + 1,
        });
    }

    /// Loads a report, which is the outcome of any `request_id`.
    pub(crate) fn load_report(
        &mut self,
        report: Received<Report>,
        request_id: Option<RequestId>,
        violations: &mut Violations,
    ) {
        self.queue_report(report, violations);
        if let Some(id) = request_id {
            self.load_response(id, Some(Outcome::Reported), &(report, id), violations);
        }
    }

    fn queue_report(&mut self, report: Received<Report>, violations: &mut Violations) {
        let number = report.get_number();
        let (first, last) = self.received_numbers.unwrap_or((number, number.wrapping_sub(1)));
        if number != last.wrapping_add(1) {
            let session = self.session;
            let description = format!("session {session} received {report:?} after number {last}");
            if number <= last {
                return add_violation!(violations, "{description}");
            }
            self.gaps.add_gap(last, number, description);
        }
        self.received_numbers = Some((first, number));
        self.reports.push_back(report);
    }

    /// Tries the request after the previous result first, because lookups come nearly in order and
    /// a binary search misses the cache at most of its steps.
    fn find_request(&mut self, request_id: RequestId) -> Option<usize> {
        let get_id = |tracked: &TrackedRequest| tracked.sent.request.request_id;
        let index = if self.requests.get(self.next_index).map(get_id) == Some(request_id) {
            self.next_index
        } else {
            let (_, run) = self.runs.range(..=request_id).next_back()?;
            run.start + self.requests[run.clone()].binary_search_by_key(&request_id, get_id).ok()?
        };
        self.next_index = index + 1;
        Some(index)
    }

    /// Checks a journaled request of this session. `book` does not include it yet.
    pub(crate) fn check_request(
        &mut self,
        applied: &AppliedRequest,
        book: Option<&ReferenceBook>,
        options: &CheckOptions,
        violations: &mut Violations,
    ) {
        let request = applied.request;
        let Some(index) = self.find_request(request.request_id) else {
            if !options.has_unrecorded_history || self.has_journaled_request {
                add_violation!(violations, "journaled but never sent: {applied:?}");
            }
            return;
        };
        self.has_journaled_request = true;
        let TrackedRequest { sent, outcome, state, .. } = self.requests[index];
        match state {
            JournalState::Absent => {}
            JournalState::Overtaken => {
                add_violation!(violations, "overtaken by the cancel of its order: {applied:?}");
            }
            JournalState::Succeeded | JournalState::Rejected => {
                return add_violation!(violations, "journaled twice: {applied:?}");
            }
        }
        self.requests[index].state = match applied.outcome {
            Ok(_) => JournalState::Succeeded,
            Err(_) => JournalState::Rejected,
        };
        self.requests[index].report_number = self.id_changes.start_request(index);
        if let Some(outcome @ (Outcome::Refused | Outcome::Invalid | Outcome::Voided)) = outcome {
            add_violation!(violations, "journaled although {outcome:?}: {applied:?}");
        }
        // Only cancels overtake, so nothing is applied after a later order or replace.
        if let Some(&later) = self.last_order_requests.get(&request.symbol)
            && later > index
        {
            let later = self.requests[later].sent.request.request_id;
            add_violation!(violations, "applied after the later request {later}: {applied:?}");
        }

        let mut expected = sent.request;
        if let Action::Cancel { order_id, .. } = &mut expected.action {
            *order_id = self.check_cancel(index, applied, book, violations);
        } else if let Action::Protection(_) = request.action {
            self.protection_requests.insert(index, request);
        } else {
            let mut later = self.protection_requests.range(index..);
            if let Some((_, Request { request_id: id, .. })) =
                later.find(|(_, later)| is_selected_by(&request, later))
            {
                add_violation!(violations, "missed by the mass cancel {id}: {applied:?}");
            }
            self.last_order_requests.insert(request.symbol, index);
            let tolerance = options.clock_tolerance.as_nanos();
            let is_late =
                |expiry: u64| u128::from(applied.timestamp.0) >= expiry as u128 + tolerance;
            if sent.expiry.is_some_and(|expiry| is_late(expiry.0)) {
                add_violation!(violations, "sequenced after its expiry: {applied:?}, {sent:?}");
            }
        }
        if request != expected {
            add_violation!(violations, "altered in the journal: {applied:?}, {sent:?}");
        }
    }

    /// Checks a journaled report for this session.
    pub(crate) fn check_report(
        &mut self,
        expected: &Report,
        options: &CheckOptions,
        violations: &mut Violations,
    ) {
        let session = self.session;
        self.id_changes.record_report(expected, &self.requests);
        if self.reports.get_front().is_some_and(|front| front.get_number() <= expected.number) {
            let actual = self.reports.pop_front();
            let mut truncated = *expected;
            truncated.timestamp.0 -= expected.timestamp.0 % self.timestamp_resolution;
            if !actual.is_some_and(|actual| actual.is_equal_to(&truncated)) {
                add_violation!(
                    violations,
                    "session {session} received {actual:?}, but the journal has {expected:?}"
                );
            }
            return;
        }
        let is_missing = match self.received_numbers {
            _ if self.expired_numbers.iter().any(|range| range.contains(&expected.number)) => false,
            Some((first, _)) if expected.number < first => !options.has_unrecorded_history,
            None if options.has_unrecorded_history => false,
            _ => self.is_caught_up,
        };
        let is_day_report = matches!(
            expected.kind,
            ReportKind::Executed { liquidity: Liquidity::Auction, .. }
                | ReportKind::Canceled { reason: CancelReason::Expired, .. }
        );
        if is_missing && (!is_day_report || options.requires_delivery(expected.timestamp)) {
            add_violation!(violations, "session {session} never received {expected:?}");
        }
    }

    /// Checks what remains after the end of the journal.
    pub(crate) fn check_end(&self, violations: &mut Violations) {
        self.gaps.check_end(violations);
        let session = self.session;
        for TrackedRequest { sent, outcome, state, .. } in &self.requests {
            let is_journaled = !matches!(state, JournalState::Absent | JournalState::Overtaken);
            if *outcome == Some(Outcome::Reported) && !is_journaled {
                add_violation!(violations, "session {session}: acknowledged but lost: {sent:?}");
            } else if outcome.is_none() && self.is_caught_up {
                add_violation!(violations, "session {session}: never answered: {sent:?}");
            }
        }
        if let Some(report) = self.reports.get_front() {
            add_violation!(violations, "session {session}: not in the journal: {report:?}");
        }
    }
}

/// Returns whether `protection` cancels the order that the same session's `order` enters or replaces.
fn is_selected_by(order: &Request, protection: &Request) -> bool {
    match (order.action, protection.action) {
        (_, Action::Protection(ProtectionAction::KillSwitch { .. })) => true,
        (Action::MassQuote { .. }, Action::Protection(action)) => matches!(
            action,
            ProtectionAction::MassCancel { .. } | ProtectionAction::ResetQuoteProtection { .. }
        ),
        _ if protection.action.is_quote_cancel() => false,
        (
            Action::New { side, .. } | Action::Replace { side, .. },
            Action::Protection(ProtectionAction::MassCancel { side: only_side, .. }),
        ) => {
            only_side.unwrap_or(side) == side
                && (protection.symbol == order.symbol
                    || protection.symbol.get_wildcard_partition().is_some())
        }
        _ => false,
    }
}
