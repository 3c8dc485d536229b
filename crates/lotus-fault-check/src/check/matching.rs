//! Joins the live feed with the sessions' reports, and compares both with the naive books.
//!
//! The feed gives the order of events. An acknowledgement names the request that caused one, and
//! the book applies that request as the client sent it.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::book::Book;
use super::journal::JournalDigests;
use super::{Findings, Rule};
use crate::population::is_fix_session;
use crate::record::{
    Action, CancelReason, FeedBody, FeedMessage, JournalRow, Liquidity, MILLISECOND, Report,
    ReportBody, ReportHeader, Request, SECOND, Side, Symbol, TradingPhase,
};

/// Allows for the error of the clock offsets between nodes.
const DEADLINE_TOLERANCE: u64 = MILLISECOND;
/// How far the feed may be ahead of a report before that counts as missing. This bounds memory.
const MAX_REPORT_DELAY: u64 = 120 * SECOND;

/// The first delivery of a report.
#[derive(Debug)]
pub struct Delivery {
    pub session: u32,
    pub header: ReportHeader,
    pub report: Report,
    pub request: Option<Request>,
    pub deadline: Option<u64>,
}

/// The symbol, the sequence, and whether the report is the fill of a taker or an auction's seller.
type ReportKey = (Symbol, u64, bool);

fn get_key(report: &Report) -> ReportKey {
    let is_taker = matches!(
        report.body,
        ReportBody::Executed { liquidity: Liquidity::Taker, .. }
            | ReportBody::Executed { liquidity: Liquidity::Auction, side: Side::Sell, .. }
    );
    (report.symbol, report.sequence, is_taker)
}

fn get_report_rule(session: u32) -> Rule {
    if is_fix_session(session) { Rule::FixReports } else { Rule::NativeReports }
}

#[derive(Default)]
pub struct MatchingChecker {
    books: HashMap<Symbol, Book>,
    messages: VecDeque<FeedMessage>,
    deliveries: HashMap<ReportKey, Delivery>,
    /// The books no longer follow the venue's, so further comparisons would be meaningless.
    pub has_diverged: bool,
}

impl MatchingChecker {
    pub fn add_message(&mut self, message: FeedMessage, findings: &mut Findings) {
        if self.has_diverged {
            return;
        }
        self.messages.push_back(message);
        if message.timestamp > self.messages[0].timestamp + MAX_REPORT_DELAY
            && let Some((rule, description)) = self.find_missing()
        {
            findings.add_violation(rule, description);
            self.stop_comparing();
        }
    }

    pub fn add_delivery(&mut self, delivery: Delivery, findings: &mut Findings) {
        let key = get_key(&delivery.report);
        let compared_sequence = self.books.get(&key.0).map_or(0, Book::get_compared_sequence);
        if delivery.report.sequence <= compared_sequence || self.deliveries.contains_key(&key) {
            let description = format!("surplus report for its sequence: {delivery:?}");
            findings.add_violation(get_report_rule(delivery.session), description);
        } else if !self.has_diverged {
            self.deliveries.insert(key, delivery);
        }
    }

    fn stop_comparing(&mut self) {
        *self = Self { has_diverged: true, ..Self::default() };
    }

    /// Compares each event whose feed message and reports have all arrived.
    pub fn compare_events(&mut self, journal: &mut JournalDigests, findings: &mut Findings) {
        while let Some(&message) = self.messages.front() {
            match self.compare_event(message, journal, findings) {
                Ok(true) => drop(self.messages.pop_front()),
                Ok(false) => return,
                Err((rule, description)) => {
                    findings.add_violation(rule, format!("{message:?}: {description}"));
                    self.stop_comparing();
                }
            }
        }
    }

    /// Returns `false` if a report has yet to arrive.
    fn compare_event(
        &mut self,
        message: FeedMessage,
        journal: &mut JournalDigests,
        findings: &mut Findings,
    ) -> Result<bool, (Rule, String)> {
        let FeedMessage { symbol, sequence, timestamp, .. } = message;
        let book = self.books.entry(symbol).or_insert_with(|| Book::new(symbol));
        let expected_sequence = book.get_compared_sequence() + 1;
        if sequence != expected_sequence {
            return Err((Rule::Sequence, format!("expected sequence {expected_sequence}")));
        }
        let rule = match message.body {
            FeedBody::PhaseChanged { .. } => Rule::Halt,
            FeedBody::Imbalance { .. }
            | FeedBody::AuctionExecuted { .. }
            | FeedBody::Uncrossed { .. } => Rule::Auction,
            _ => Rule::Matching,
        };
        if book.events.is_empty() && rule != Rule::Matching {
            let result = match message.body {
                FeedBody::PhaseChanged { phase } => book.change_phase(phase),
                FeedBody::Imbalance { .. } => book.publish_imbalance(),
                _ => book.change_phase(TradingPhase::Continuous),
            };
            result.ok_or_else(|| (rule, format!("the phase is {:?}", book.phase)))?;
        } else if book.events.is_empty() {
            let Some(delivery) = self.deliveries.get(&(symbol, sequence, false)) else {
                return Ok(false);
            };
            if !delivery.request.is_none_or(|request| is_allowed(request.action, book.phase)) {
                return Err((Rule::Halt, format!("{:?} does not allow {delivery:?}", book.phase)));
            }
            apply_cause(book, delivery)
                .ok_or_else(|| (Rule::Matching, format!("the book cannot produce {delivery:?}")))?;
        }
        let event = &book.events[0];
        if event.feed_body != message.body {
            return Err((rule, format!("expected {event:?}")));
        }
        if !event.reports.iter().all(|(_, report)| self.deliveries.contains_key(&get_key(report))) {
            return Ok(false);
        }
        findings.count_check(rule);
        for &(session, expected) in &event.reports {
            let actual = self.deliveries.remove(&get_key(&expected)).expect("the key is present");
            let is_equal = (actual.session, actual.report) == (session, expected)
                && !matches!(actual.header, ReportHeader::Native { timestamp: time, .. } if time != timestamp);
            findings.check_rule(get_report_rule(session), is_equal, || {
                format!(
                    "expected {expected:?} for session {session} at {timestamp}, got {actual:?}"
                )
            });
            if let Some(deadline) = actual.deadline {
                findings.check_rule(
                    Rule::Deadline,
                    timestamp <= deadline + DEADLINE_TOLERANCE,
                    || format!("sequenced {} ns late: {actual:?}", timestamp - deadline),
                );
            }
            if let Some(mut request) = actual.request {
                if let Action::Cancel { order_id } = &mut request.action {
                    *order_id = expected.order_id;
                }
                journal.add_expected(JournalRow::Request { session, request, sequence, timestamp });
            }
        }
        if let FeedBody::Executed { price, quantity, .. }
        | FeedBody::AuctionExecuted { price, quantity, side: Side::Buy, .. } = message.body
        {
            let orders =
                [0, 1].map(|index| (event.reports[index].0, event.reports[index].1.order_id));
            journal.add_expected(JournalRow::Trade { symbol, sequence, price, quantity, orders });
            findings.increment_counter("trades");
        }
        book.events.pop_front();
        Ok(true)
    }

    pub fn find_missing(&self) -> Option<(Rule, String)> {
        let Some(message) = self.messages.front() else {
            let delivery = self.deliveries.values().next()?;
            return Some((Rule::Matching, format!("no feed message for {delivery:?}")));
        };
        let event = self.books.get(&message.symbol).and_then(|book| book.events.front());
        let mut reports = event.into_iter().flat_map(|event| &event.reports);
        Some(match reports.find(|(_, report)| !self.deliveries.contains_key(&get_key(report))) {
            Some(&(session, report)) => {
                (get_report_rule(session), format!("session {session} lacks {report:?}"))
            }
            None => (Rule::Matching, format!("no session has a report for {message:?}")),
        })
    }
}

fn is_allowed(action: Action, phase: TradingPhase) -> bool {
    match (action, phase) {
        (Action::New(_) | Action::Replace { .. }, TradingPhase::Halted) => false,
        (Action::New(order), TradingPhase::ReopeningAuction) => {
            order.can_rest() || order.is_waiting()
        }
        _ => true,
    }
}

/// Applies the command whose first report is `delivery`. The session checker has verified the
/// order id of a cancel, and the reason of a cancel by the venue.
fn apply_cause(book: &mut Book, delivery: &Delivery) -> Option<()> {
    use CancelReason::{Disconnected, KillSwitch, MassCancel, Requested};
    let Delivery { session, report, .. } = *delivery;
    let Some(Request { id, side, action, .. }) = delivery.request else {
        let ReportBody::Canceled {
            reason: reason @ (MassCancel | Disconnected | KillSwitch), ..
        } = report.body
        else {
            return None;
        };
        return book.cancel_order(session, report.order_id, 0, reason);
    };
    match action {
        Action::New(order) => {
            book.enter_order(session, id, side, order);
            Some(())
        }
        Action::Cancel { .. } => book.cancel_order(session, report.order_id, id, Requested),
        Action::Replace { order_id, price, quantity, keeps_id } => {
            let new_order_id = if keeps_id { order_id } else { id };
            book.replace_order(session, id, [order_id, new_order_id], price, quantity)
        }
        Action::MassCancel | Action::KillSwitch { .. } => None,
    }
}
