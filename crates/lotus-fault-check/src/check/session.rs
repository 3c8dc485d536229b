//! Checks what one session sent to and received from one partition.

use std::collections::VecDeque;
use std::iter::successors;
use std::mem::take;

use foldhash::{HashMap, HashSet};

use super::journal::JournalDigests;
use super::matching::Delivery;
use super::{Findings, HashChain, MAX_REWIND_COUNT, Rule};
use crate::population::{MONITORED_FIRM, get_firm, has_cancel_on_disconnect, is_fix_session};
use crate::record::{
    Action, CancelReason, JournalRow, MILLISECOND, RejectReason, Report, ReportBody, ReportHeader,
    Request, SECOND, SessionEvent, Symbol, compute_hash,
};

/// The default `disconnect_grace_period`.
const GRACE_PERIOD: u64 = 10 * SECOND;
/// How long a responsive connection may leave a request without an outcome.
const MAX_OUTCOME_WAIT: u64 = 30 * SECOND;
/// The number of unconfirmed reports that FIX can repeat.
const RECENT_ENTRY_COUNT: usize = 16_384;

/// A map that retains at least the last `CAPACITY` entries, and at most twice as many.
#[derive(Default)]
struct RecentMap<Value, const CAPACITY: usize = RECENT_ENTRY_COUNT> {
    current: HashMap<u64, Value>,
    previous: HashMap<u64, Value>,
}

impl<Value: Copy, const CAPACITY: usize> RecentMap<Value, CAPACITY> {
    fn insert(&mut self, key: u64, value: Value) {
        if self.current.len() == CAPACITY {
            self.previous = take(&mut self.current);
        }
        self.current.insert(key, value);
    }

    fn get(&self, key: u64) -> Option<Value> {
        self.current.get(&key).or_else(|| self.previous.get(&key)).copied()
    }
}

#[derive(Debug)]
struct Outstanding {
    request: Request,
    send_time: u64,
    deadline: Option<u64>,
    login_index: u32,
    /// A later cancel of this order or replace has been journaled.
    is_canceled: bool,
}

#[derive(Default)]
pub struct SessionChecker {
    session: u32,
    login_index: u32,
    is_replaying: bool,
    replay_end_time: u64,
    has_exceeded_grace_period: bool,
    outstanding: HashMap<u64, Outstanding>,
    /// Refused and voided request ids. An effect of an evicted one violates [`Rule::Outcome`].
    refused_ids: RecentMap<()>,
    /// The old order id and the last login index of each replace, by its new order id.
    replaces: RecentMap<(u64, u32), 1024>,
    live_orders: HashSet<(Symbol, u64)>,
    /// The login index and id of the last sequenced order, replace or mass cancel.
    last_request_ids: HashMap<Symbol, (u32, u64)>,
    last_timestamp: u64,
    /// Orders canceled by a mass cancel whose `MassCanceled` has yet to arrive.
    mass_canceled_count: u64,
    /// The native reports up to the current connection's position.
    position: HashChain,
    /// The chains that end at each of the last native reports.
    recent_positions: VecDeque<HashChain>,
    fix_report_hashes: RecentMap<u64>,
}

impl SessionChecker {
    pub fn new(session: u32) -> Self {
        Self { session, ..Self::default() }
    }

    /// Returns the report in `event` if it is new.
    pub fn check_event(
        &mut self,
        time: u64,
        event: SessionEvent,
        journal: &mut JournalDigests,
        findings: &mut Findings,
    ) -> Option<Delivery> {
        let session = self.session;
        match event {
            SessionEvent::LoggedIn { last_report_number, offline_duration } => {
                self.check_abandoned_requests(time.saturating_sub(offline_duration), findings);
                self.login_index += 1;
                self.is_replaying = !is_fix_session(session);
                self.has_exceeded_grace_period |= offline_duration >= GRACE_PERIOD;
                self.position = self.find_position(last_report_number).unwrap_or_default();
            }
            SessionEvent::Sent { request, deadline } => {
                findings.increment_counter(if is_fix_session(session) {
                    "sent over FIX"
                } else {
                    "sent natively"
                });
                let login_index = self.login_index;
                if let Action::Replace { order_id, keeps_id: false, .. } = request.action {
                    self.replaces.insert(request.id, (order_id, login_index));
                }
                let entry = Outstanding {
                    request,
                    send_time: time,
                    deadline,
                    login_index,
                    is_canceled: false,
                };
                self.outstanding.insert(request.id, entry);
            }
            SessionEvent::ReplaceResent { request_id, order_id } => {
                self.replaces.insert(request_id, (order_id, self.login_index));
            }
            SessionEvent::Refused { request_id, reason } => {
                // FIX may repeat a refusal.
                if !is_fix_session(session) || self.refused_ids.get(request_id).is_none() {
                    self.refuse_request(time, request_id, reason, findings);
                }
            }
            SessionEvent::ReplayComplete { last_report_number } => {
                self.replay_end_time = time;
                let expected = self.get_highest_number();
                let is_valid =
                    take(&mut self.is_replaying) && last_report_number <= self.position.length;
                findings.check_rule(Rule::ReportReplay, is_valid, || {
                    format!("session {session}: expected {expected:?} once, got {event:?}")
                });
                let earlier = self
                    .outstanding
                    .iter()
                    .filter(|(_, entry)| entry.login_index < self.login_index);
                for request_id in earlier.map(|(&id, _)| id).collect::<Vec<_>>() {
                    self.refuse_request(time, request_id, "voided by a login", findings);
                }
            }
            SessionEvent::Reported { header, report } => {
                if self.check_header(header, &report, findings) {
                    return self.check_report(time, header, report, journal, findings);
                }
                findings.increment_counter("repeated reports");
            }
        }
        None
    }

    /// A login voids the previous connection's requests, which must not hide one that the venue
    /// dropped silently. Outcomes may wait for a replay.
    fn check_abandoned_requests(&self, last_input_time: u64, findings: &mut Findings) {
        for entry in self.outstanding.values() {
            let due_time = entry.send_time.max(self.replay_end_time) + MAX_OUTCOME_WAIT;
            if entry.login_index == self.login_index
                && !self.is_replaying
                && due_time < last_input_time
            {
                let description = format!(
                    "session {}: no outcome until {last_input_time} for {entry:?}",
                    self.session
                );
                findings.add_violation(Rule::Outcome, description);
            }
        }
    }

    fn get_highest_number(&self) -> u64 {
        self.recent_positions.back().map_or(0, |chain| chain.length)
    }

    fn find_position(&self, number: u64) -> Option<HashChain> {
        self.recent_positions.iter().find(|chain| chain.length == number).copied()
    }

    /// Returns whether this is the first delivery of `report`.
    fn check_header(
        &mut self,
        header: ReportHeader,
        report: &Report,
        findings: &mut Findings,
    ) -> bool {
        let session = self.session;
        let describe = |problem| format!("session {session}: {problem}: {header:?}, {report:?}");
        match header {
            ReportHeader::Native { number, timestamp } => {
                self.position.append((header, report));
                let is_consecutive = number == self.position.length;
                findings.check_rule(Rule::ReportReplay, is_consecutive, || {
                    describe("not the next number")
                });
                self.position.length = number;
                if number <= self.get_highest_number() {
                    if self.find_position(number).is_some_and(|original| original != self.position)
                    {
                        findings.add_violation(
                            Rule::ReportReplay,
                            describe("the replay differs at or before"),
                        );
                    }
                    return false;
                }
                if timestamp < self.last_timestamp {
                    findings.add_violation(Rule::ReportReplay, describe("the timestamp decreases"));
                }
                self.last_timestamp = timestamp;
                if self.recent_positions.len() as u64 > MAX_REWIND_COUNT {
                    self.recent_positions.pop_front();
                }
                self.recent_positions.push_back(self.position);
                true
            }
            ReportHeader::Fix { exec_id_hash, is_possible_duplicate } => {
                let Some(original_hash) = self.fix_report_hashes.get(exec_id_hash) else {
                    self.fix_report_hashes.insert(exec_id_hash, compute_hash(report));
                    return true;
                };
                let is_valid = is_possible_duplicate && original_hash == compute_hash(report);
                findings.check_rule(Rule::FixResend, is_valid, || describe("the ExecID is reused"));
                false
            }
        }
    }

    fn take_outstanding(
        &mut self,
        time: u64,
        request_id: u64,
        findings: &mut Findings,
    ) -> Option<Outstanding> {
        let entry = self.outstanding.remove(&request_id);
        findings.check_rule(Rule::Outcome, entry.is_some(), || {
            format!(
                "session {}: request {request_id} has a surplus outcome at {time}",
                self.session
            )
        });
        let send_time = entry.as_ref()?.send_time;
        let (wait, second) = (time.saturating_sub(send_time), findings.get_second(send_time));
        second.request_count += 1;
        second.total_wait += wait;
        findings.longest_outcome_wait = findings.longest_outcome_wait.max(wait);
        entry
    }

    fn refuse_request(
        &mut self,
        time: u64,
        request_id: u64,
        reason: &'static str,
        findings: &mut Findings,
    ) {
        if let Some(entry) = self.take_outstanding(time, request_id, findings) {
            findings.get_second(entry.send_time).refusal_count += 1;
            self.refused_ids.insert(request_id, ());
            findings.count_check(Rule::Refusal);
            *findings.refusals.entry(reason).or_default() += 1;
        }
    }

    fn check_report(
        &mut self,
        time: u64,
        header: ReportHeader,
        report: Report,
        journal: &mut JournalDigests,
        findings: &mut Findings,
    ) -> Option<Delivery> {
        let session = self.session;
        let describe = |problem| format!("session {session}: {problem}: {report:?}");
        let mut delivery = Delivery { session, header, report, request: None, deadline: None };
        if self.refused_ids.get(report.request_id).is_some() {
            findings.add_violation(Rule::Refusal, describe("the request was refused or voided"));
        }
        if report.request_id != 0
            && let Some(entry) = self.take_outstanding(time, report.request_id, findings)
        {
            self.check_outcome(&entry, &report, findings);
            if time <= entry.send_time + 5 * MILLISECOND {
                findings.increment_counter("acknowledged within 5 ms");
            }
            let request = entry.request;
            (delivery.request, delivery.deadline) = (Some(request), entry.deadline);
            if report.sequence == 0 {
                journal.add_expected(JournalRow::Request {
                    session,
                    request,
                    sequence: 0,
                    timestamp: 0,
                });
            }
        }
        if let Some(order_id) = report.get_removed_order_id() {
            self.live_orders.remove(&(report.symbol, order_id));
        }
        match report.body {
            // The matching checker verifies the new id.
            ReportBody::Replaced { new_order_id, .. } => {
                self.live_orders.insert((report.symbol, new_order_id));
            }
            ReportBody::Accepted { .. } => {
                self.live_orders.insert((report.symbol, report.request_id));
            }
            ReportBody::Canceled { reason: CancelReason::MassCancel, .. } => {
                self.mass_canceled_count += 1
            }
            ReportBody::Canceled { reason: CancelReason::Disconnected, .. } => {
                let has_cause = has_cancel_on_disconnect(session) && self.has_exceeded_grace_period;
                findings.check_rule(Rule::CancelCause, has_cause, || {
                    describe("no grace period has expired")
                });
            }
            // The firm checker verifies these, and the count of a kill switch.
            ReportBody::Canceled { reason: CancelReason::KillSwitch, .. }
            | ReportBody::Rejected { reason: RejectReason::KillSwitch } => {
                findings.check_rule(Rule::KillSwitch, get_firm(session) == MONITORED_FIRM, || {
                    describe("this firm has engaged no kill switch")
                });
            }
            ReportBody::MassCanceled { count } if !report.symbol.is_wildcard() => {
                let is_equal = count == take(&mut self.mass_canceled_count);
                findings.check_rule(Rule::CancelCause, is_equal, || describe("the count is wrong"));
            }
            _ => {}
        }
        Some(delivery)
    }

    /// Checks that `report` is a possible outcome of `entry`, given the session's earlier reports.
    fn check_outcome(&mut self, entry: &Outstanding, report: &Report, findings: &mut Findings) {
        use RejectReason::{AuctionInProgress, Halted, KillSwitch, UnknownOrder};
        use ReportBody::{Accepted, Canceled, KillSwitchState, MassCanceled, Rejected, Replaced};
        let (session, Request { id, symbol, action, .. }) = (self.session, entry.request);
        let describe = || format!("session {session}: {entry:?} got {report:?}");
        let counter = match (action, report.body) {
            _ if ![symbol, Symbol::NONE].contains(&report.symbol) => {
                return findings.add_violation(Rule::Outcome, describe());
            }
            (Action::New(_), Accepted { .. }) => "accepted",
            (Action::Replace { .. }, Replaced { .. } | Canceled { .. }) => "replaced",
            (Action::New(_) | Action::Replace { .. }, Rejected { reason: Halted | KillSwitch }) => {
                "rejected"
            }
            (Action::New(order), Rejected { reason: AuctionInProgress })
                if !order.can_rest() && !order.is_waiting() =>
            {
                "rejected"
            }
            (Action::KillSwitch { .. }, KillSwitchState { .. }) => "kill switch requests",
            (Action::Replace { order_id, .. }, Rejected { reason: UnknownOrder }) => {
                findings.check_rule(
                    Rule::Cancel,
                    !self.live_orders.contains(&(symbol, order_id)),
                    describe,
                );
                "rejected"
            }
            (Action::Cancel { order_id }, Canceled { .. } | Rejected { reason: UnknownOrder }) => {
                // A cancel also finds its order through this connection's failed replaces.
                let mut chain = successors(Some(order_id), |&id| {
                    let (old_id, login_index) = self.replaces.get(id)?;
                    (login_index >= entry.login_index).then_some(old_id)
                });
                let expected_id = chain.find(|&id| self.live_orders.contains(&(symbol, id)));
                findings.check_rule(
                    Rule::Cancel,
                    expected_id == report.get_removed_order_id(),
                    describe,
                );
                if let Some(target) = self.outstanding.get_mut(&order_id) {
                    target.is_canceled = true;
                }
                if matches!(report.body, Rejected { .. }) { "rejected" } else { "canceled" }
            }
            (Action::MassCancel, MassCanceled { .. }) => {
                let is_complete = self.live_orders.iter().all(|order| order.0 != symbol);
                findings.check_rule(Rule::Cancel, is_complete, describe);
                "mass cancels"
            }
            _ => return findings.add_violation(Rule::Outcome, describe()),
        };
        findings.increment_counter(counter);
        if matches!(
            report.body,
            Accepted { .. } | Replaced { .. } | MassCanceled { .. } | KillSwitchState { .. }
        ) {
            if entry.is_canceled {
                findings.add_violation(Rule::Cancel, describe());
            }
            let position = (entry.login_index, id);
            let previous = self.last_request_ids.insert(symbol, position);
            findings.check_rule(Rule::Ordering, previous < Some(position), describe);
        }
    }

    pub fn find_missing(&self) -> Option<(Rule, String)> {
        let (rule, problem) = if let Some(entry) = self.outstanding.values().next() {
            (Rule::Outcome, format!("no outcome for {entry:?}"))
        } else if self.is_replaying || self.position.length < self.get_highest_number() {
            (Rule::ReportReplay, format!("the replay stops at number {}", self.position.length))
        } else if self.mass_canceled_count > 0 {
            (Rule::CancelCause, "orders were canceled without a MassCanceled".into())
        } else {
            return None;
        };
        Some((rule, format!("session {}: {problem}", self.session)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Side, Totals};

    /// Checks a cancel of id 2 after a new logon. The replace of order 1 by 2 was refused earlier.
    fn count_cancel_violations(is_resent: bool, removes_order: bool) -> u64 {
        let symbol = Symbol::parse(b"A").unwrap();
        let mut checker = SessionChecker::new((1..).find(|&id| is_fix_session(id)).unwrap());
        checker.live_orders.insert((symbol, 1));
        let login = SessionEvent::LoggedIn { last_report_number: 0, offline_duration: 0 };
        let create_send = |id, action| SessionEvent::Sent {
            request: Request { id, symbol, side: Side::Buy, action },
            deadline: None,
        };
        let totals = Totals { executed_quantity: 0, average_price: 0 };
        let reason = CancelReason::Requested;
        let (order_id, body) = match removes_order {
            true => (1, ReportBody::Canceled { side: Side::Buy, quantity: 1, totals, reason }),
            false => (2, ReportBody::Rejected { reason: RejectReason::UnknownOrder }),
        };
        let events = [
            Some(login),
            Some(create_send(
                2,
                Action::Replace { order_id: 1, price: 1, quantity: 1, keeps_id: false },
            )),
            Some(SessionEvent::Refused { request_id: 2, reason: "Unavailable" }),
            Some(login),
            is_resent.then_some(SessionEvent::ReplaceResent { request_id: 2, order_id: 1 }),
            Some(create_send(3, Action::Cancel { order_id: 2 })),
            Some(SessionEvent::Reported {
                header: ReportHeader::Fix { exec_id_hash: 1, is_possible_duplicate: false },
                report: Report { symbol, sequence: 1, request_id: 3, order_id, body },
            }),
        ];
        let (mut journal, mut findings) = Default::default();
        for event in events.into_iter().flatten() {
            checker.check_event(0, event, &mut journal, &mut findings);
        }
        findings.get_tally(Rule::Cancel).violation_count
    }

    #[test]
    fn expects_a_cancel_to_follow_a_refused_replace_only_if_its_connection_has_resent_it() {
        assert_eq!([true, false].map(|removes| count_cancel_violations(true, removes)), [0, 1]);
        assert_eq!([true, false].map(|removes| count_cancel_violations(false, removes)), [1, 0]);
    }
}
