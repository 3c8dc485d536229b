//! Compares what one session recorded in one partition with the journal.
//!
//! The session's whole recording is loaded first, so every request's outcome as the member saw it
//! is known when the journal shows the request.

use crate::checker::CheckOptions;
use crate::recording::{CompactQueue, SentRequest, SessionEvent};
use crate::reference_book::ReferenceBook;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    Action, AppliedRequest, CancelReason, Liquidity, OrderId, ProtectionAction, RejectReason,
    Report, ReportKind, Request, RequestId, SessionId, Symbol,
};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A request's outcome as the member saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    Reported,
    Refused,
    Invalid,
    Voided,
}

/// A request's state in the part of the journal that has been checked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum JournalState {
    Absent,
    /// Absent, although a later cancel of the order that it creates has been applied.
    Overtaken,
    Succeeded,
    Rejected,
    /// Rejected because the id that it creates names a live order.
    Duplicate,
}

/// The outcome of a request that creates an id again, in order of how much it changes its meaning.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reuse {
    Duplicate,
    Retry,
    OtherOrder,
}

struct TrackedRequest {
    sent: SentRequest,
    outcome: Option<Outcome>,
    state: JournalState,
    /// The index of the latest earlier request that creates its `order_id`.
    creator_index: Option<u32>,
}

pub(crate) struct SessionHistory {
    session: SessionId,
    /// Sorted by request id.
    requests: Vec<TrackedRequest>,
    /// The indexes of the requests that create an id which an earlier one has created or replaced.
    reusing_indexes: FxHashMap<(Symbol, OrderId), Vec<u32>>,
    /// The index after the last result of [`find_request`](Self::find_request).
    next_index: usize,
    /// Received reports that the journal has not shown yet.
    reports: CompactQueue<Report>,
    received_numbers: Option<(u64, u64)>,
    pub(crate) gaps: crate::gaps::Gaps,
    is_caught_up: bool,
    /// The resolution of the timestamps in `reports`, in nanoseconds.
    timestamp_resolution: u64,
    /// The last order or replace applied in each instrument.
    last_order_requests: FxHashMap<Symbol, RequestId>,
    /// The applied protection requests, by request id.
    protection_requests: BTreeMap<RequestId, Request>,
}

impl SessionHistory {
    pub(crate) fn new(session: SessionId) -> Self {
        Self {
            session,
            requests: Vec::new(),
            reusing_indexes: FxHashMap::default(),
            next_index: 0,
            reports: CompactQueue::default(),
            received_numbers: None,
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
            SessionEvent::FixReport(report) => {
                self.timestamp_resolution = 1_000_000;
                return self.load_event(SessionEvent::Report(report), violations);
            }
            SessionEvent::Report(report) => {
                self.load_report(report, violations);
                let Some(request_id) = report.kind.get_request_id() else { return };
                (request_id, Some(Outcome::Reported))
            }
            SessionEvent::Refused(request_id) => (request_id, Some(Outcome::Refused)),
            SessionEvent::Invalid(request_id) => (request_id, Some(Outcome::Invalid)),
            SessionEvent::Voided(request_id) => (request_id, Some(Outcome::Voided)),
            SessionEvent::Pending(request_id) => (request_id, None),
        };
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
        let previous = self.requests.last().map(|request| request.sent.request.request_id);
        if previous >= Some(sent.request.request_id) {
            let session = self.session;
            return add_violation!(violations, "session {session} reused a request id: {sent:?}");
        }
        let state = JournalState::Absent;
        self.requests.push(TrackedRequest { sent, outcome: None, state, creator_index: None });
    }

    fn load_report(&mut self, report: Report, violations: &mut Violations) {
        let (first, last) =
            self.received_numbers.unwrap_or((report.number, report.number.wrapping_sub(1)));
        if report.number != last.wrapping_add(1) {
            let session = self.session;
            let description = format!("session {session} received {report:?} after number {last}");
            if report.number <= last {
                return add_violation!(violations, "{description}");
            }
            self.gaps.add_gap(last, report.number, description);
        }
        self.received_numbers = Some((first, report.number));
        self.reports.push_back(report);
    }

    /// Links each request to the one that creates its `order_id`. Call it once, after
    /// the last [`load_event`](Self::load_event).
    pub(crate) fn link_requests(&mut self) {
        let mut creators = FxHashMap::<_, Option<u32>>::default();
        for (index, tracked) in self.requests.iter_mut().enumerate() {
            let request = tracked.sent.request;
            let target = (request.symbol, request.action.get_order_id());
            tracked.creator_index = match request.action {
                Action::Replace { .. } => *creators.entry(target).or_default(),
                _ => creators.get(&target).copied().flatten(),
            };
            if let Some(order_id) = request.action.get_created_order_id() {
                let index = u32::try_from(index).expect("a session has under 2^32 requests");
                if creators.insert((request.symbol, order_id), Some(index)).is_some() {
                    self.reusing_indexes.entry((request.symbol, order_id)).or_default().push(index);
                }
            }
        }
    }

    /// Tries the request after the previous result first, because lookups come nearly in order and
    /// a binary search misses the cache at most of its steps.
    fn find_request(&mut self, request_id: RequestId) -> Option<usize> {
        let get_id = |tracked: &TrackedRequest| tracked.sent.request.request_id;
        let index = if self.requests.get(self.next_index).map(get_id) == Some(request_id) {
            self.next_index
        } else {
            self.requests.binary_search_by_key(&request_id, get_id).ok()?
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
            let first = self.requests.first().map(|first| first.sent.request.request_id);
            let is_earlier = first.is_none_or(|first| request.request_id < first);
            let is_highest = request.request_id == RequestId(u64::MAX);
            if !(options.has_unrecorded_history && is_earlier
                || options.omits_max_request_id && is_highest)
            {
                add_violation!(violations, "journaled but never sent: {applied:?}");
            }
            return;
        };
        let TrackedRequest { sent, outcome, state, .. } = self.requests[index];
        match state {
            JournalState::Absent => {}
            JournalState::Overtaken => {
                add_violation!(violations, "overtaken by the cancel of its order: {applied:?}");
            }
            JournalState::Succeeded | JournalState::Rejected | JournalState::Duplicate => {
                return add_violation!(violations, "journaled twice: {applied:?}");
            }
        }
        self.requests[index].state = match applied.outcome {
            Ok(_) => JournalState::Succeeded,
            Err(RejectReason::DuplicateOrderId) => JournalState::Duplicate,
            Err(_) => JournalState::Rejected,
        };
        if let Some(outcome @ (Outcome::Refused | Outcome::Invalid | Outcome::Voided)) = outcome {
            add_violation!(violations, "journaled although {outcome:?}: {applied:?}");
        }
        // Only cancels overtake, so nothing is applied after a later order or replace.
        if let Some(&later) = self.last_order_requests.get(&request.symbol)
            && later > request.request_id
        {
            add_violation!(violations, "applied after the later request {later}: {applied:?}");
        }

        let mut expected = sent.request;
        if let Action::Cancel { order_id, .. } = &mut expected.action {
            *order_id = self.check_cancel(index, applied, book, violations);
        } else if let Action::Protection(_) = request.action {
            self.protection_requests.insert(request.request_id, request);
        } else {
            let mut later = self.protection_requests.range(request.request_id..);
            if let Some((id, _)) = later.find(|(_, later)| is_selected_by(&request, later)) {
                add_violation!(violations, "missed by the mass cancel {id}: {applied:?}");
            }
            self.last_order_requests.insert(request.symbol, request.request_id);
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

    /// Checks that the cancel at `index` does not miss, and returns the order id that the journal
    /// should show for it.
    ///
    /// The walk follows the replace chain backwards from the id that the member named, through
    /// requests that have not succeeded, to the first id that is live. It skips an id that another
    /// order has taken since the replace named it.
    fn check_cancel(
        &mut self,
        index: usize,
        applied: &AppliedRequest,
        book: Option<&ReferenceBook>,
        violations: &mut Violations,
    ) -> OrderId {
        let cancel = self.requests[index].sent;
        let journaled_order_id = applied.request.action.get_order_id();
        let mut expected_order_id = cancel.request.action.get_order_id();
        let mut has_found_live_order = false;
        // False from a replace of another connection on, or beyond an id that has named an order.
        let mut is_required = true;
        let (mut current_index, mut naming_index) = (index, index);
        loop {
            let current = &self.requests[current_index];
            let order_id = current.sent.request.action.get_order_id();
            let reuse = self.find_reuse(naming_index, index);
            is_required &= reuse <= Some(Reuse::Duplicate);
            if !has_found_live_order && reuse != Some(Reuse::OtherOrder) {
                if order_id == journaled_order_id {
                    expected_order_id = order_id;
                }
                // What looks like a retry can have replaced another order that reused an id.
                has_found_live_order = reuse != Some(Reuse::Retry)
                    && book.is_some_and(|book| book.get_order(self.session, order_id).is_some());
                if has_found_live_order
                    && is_required
                    && applied.outcome == Err(RejectReason::UnknownOrder)
                {
                    add_violation!(violations, "cancel missed live order {order_id}: {applied:?}");
                }
            }
            let Some(creator_index) = current.creator_index else { break };
            current_index = creator_index as usize;
            let creator = &mut self.requests[current_index];
            match creator.state {
                JournalState::Succeeded => break,
                JournalState::Absent => creator.state = JournalState::Overtaken,
                JournalState::Duplicate => is_required = false,
                JournalState::Overtaken | JournalState::Rejected => {}
            }
            is_required &= creator.sent.connection == cancel.connection && reuse.is_none();
            if let Action::Replace { .. } = creator.sent.request.action {
                naming_index = current_index;
            }
        }
        expected_order_id
    }

    /// Examines the requests between the indexes that create the `order_id` of the first again.
    fn find_reuse(&self, naming_index: usize, cancel_index: usize) -> Option<Reuse> {
        let naming = &self.requests[naming_index];
        let order_id = naming.sent.request.action.get_order_id();
        let find_source = |index: u32| match self.requests[index as usize].sent.request.action {
            Action::Replace { order_id, .. } => Some(order_id),
            _ => None,
        };
        let get_creator = |&index: &u32| self.requests[index as usize].creator_index;
        let indexes = self.reusing_indexes.get(&(naming.sent.request.symbol, order_id));
        let mut reuse = None;
        let is_between =
            |&&index: &&u32| (naming_index + 1..cancel_index).contains(&(index as usize));
        for &index in indexes.into_iter().flatten().filter(is_between) {
            let state = self.requests[index as usize].state;
            // The retry of a failed replace gives the id to the order that it stood for.
            let is_same_order = find_source(index).is_some_and(|source| {
                let mut creators = std::iter::successors(naming.creator_index, get_creator);
                source == order_id || creators.any(|index| find_source(index) == Some(source))
            });
            reuse = reuse.max(match state {
                JournalState::Succeeded if is_same_order => Some(Reuse::Retry),
                JournalState::Succeeded => Some(Reuse::OtherOrder),
                JournalState::Duplicate => Some(Reuse::Duplicate),
                _ => None,
            });
        }
        reuse
    }

    /// Checks a journaled report for this session.
    pub(crate) fn check_report(
        &mut self,
        expected: &Report,
        options: &CheckOptions,
        violations: &mut Violations,
    ) {
        let session = self.session;
        if self.reports.get_front().is_some_and(|front| front.number <= expected.number) {
            let actual = self.reports.pop_front();
            let mut truncated = *expected;
            truncated.timestamp.0 -= expected.timestamp.0 % self.timestamp_resolution;
            if actual != Some(truncated) {
                add_violation!(
                    violations,
                    "session {session} received {actual:?}, but the journal has {expected:?}"
                );
            }
            return;
        }
        let is_missing = match self.received_numbers {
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
