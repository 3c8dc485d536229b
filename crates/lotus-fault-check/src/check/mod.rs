//! Checks one partition's records against the promises, without I/O or a clock.

mod book;
mod broker;
mod exposure;
mod findings;
mod firm;
mod journal;
mod market_data;
mod matching;
mod outstanding;
mod phases;
mod quotes;
mod session;

use std::hash::Hash;

use foldhash::HashMap;

use self::broker::BrokerChecker;
pub use self::findings::{Findings, Rule, Tally};
use self::firm::FirmChecker;
use self::journal::JournalDigests;
use self::market_data::MarketDataChecker;
use self::matching::{Delivery, MatchingChecker};
use self::phases::PhaseChecker;
use self::quotes::QuoteChecker;
use self::session::SessionChecker;
use crate::record::{
    Action, FeedBody, FeedStream, MILLISECOND, PhaseObservation, Record, RejectReason, ReportBody,
    ReportHeader, Request, SessionEvent, TradingPhase, compute_hash,
};

/// A login asks again for at most this many of a partition's reports, or for all of them.
pub(crate) const MAX_REWIND_COUNT: u64 = 16;

/// The digest of a sequence of values.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct HashChain {
    length: u64,
    hash: u64,
}

impl HashChain {
    fn append(&mut self, value: impl Hash) {
        *self = Self { length: self.length + 1, hash: compute_hash((self.hash, value)) };
    }
}

/// Consumes one partition's records. Different clients' records may interleave in any order.
#[derive(Default)]
pub struct PartitionChecker {
    sessions: HashMap<u32, SessionChecker>,
    matching: MatchingChecker,
    market_data: MarketDataChecker,
    firm: FirmChecker,
    phases: PhaseChecker,
    quotes: QuoteChecker,
    broker: BrokerChecker,
    /// The symbols that have occurred on the feed, and whether the naive book omits each.
    product_flags: HashMap<crate::record::Symbol, bool>,
    journal: JournalDigests,
    findings: Findings,
    max_gap: u64,
    last_acceptance_time: Option<u64>,
    /// `None` while no limit applies.
    limited_gap_start: Option<u64>,
}

impl PartitionChecker {
    /// `max_gap` limits the nanoseconds between two acknowledgements of new orders.
    pub fn new(max_gap: u64) -> Self {
        Self { max_gap, ..Self::default() }
    }

    /// Checks `record`, and every earlier one that waited for it.
    pub fn check_record(&mut self, record: Record) {
        let findings = &mut self.findings;
        if matches!(record, Record::Session { .. } | Record::Feed { .. } | Record::Itch { .. }) {
            findings.count_check(Rule::Protocol);
        }
        match record {
            Record::Session { session, time, event } => {
                if let SessionEvent::Sent { request, .. } = event
                    && let Request { id, action: Action::KillSwitch { is_engaged }, .. } = request
                {
                    self.firm.add_kill_switch_request(id, is_engaged, findings);
                }
                let checker =
                    self.sessions.entry(session).or_insert_with(|| SessionChecker::new(session));
                if let Some(delivery) =
                    checker.check_event(time, event, &mut self.journal, findings)
                {
                    self.check_delivery(time, delivery);
                }
            }
            Record::Feed { stream, message } => {
                self.market_data.add_message(stream, &message, findings);
                let symbol = message.symbol;
                let is_omitted =
                    *self.product_flags.entry(symbol).or_insert_with(|| symbol.is_in_product());
                if stream == FeedStream::Live && !is_omitted {
                    if let FeedBody::PhaseChanged { phase } = message.body {
                        self.phases.add_change(message.symbol, message.timestamp, phase);
                    }
                    self.matching.add_message(message, findings);
                    self.matching.compare_events(&mut self.journal, findings);
                }
            }
            Record::Itch { tracking_number, time_of_day, change } => {
                self.market_data.add_itch_change(tracking_number, time_of_day, change, findings);
            }
            Record::Snapshot { next_number, orders } => {
                self.quotes.set_snapshot(&orders);
                self.market_data.set_snapshot(next_number, orders)
            }
            Record::DropCopy(copy) => self.firm.add_copy(copy, findings),
            Record::Quote { session, event } => self.quotes.check_event(session, event, findings),
            Record::Broker { group, event } => self.broker.check_event(group, event, findings),
            Record::Phase(observation) => self.phases.add_observation(observation),
            Record::Journal(row) => {
                findings.count_check(Rule::Journal);
                self.journal.add_exported(row);
            }
            Record::GapLimit { time, is_active } => {
                self.end_limited_gap(time);
                self.limited_gap_start = is_active.then_some(time);
            }
            Record::ProtocolError(description) => {
                findings.add_violation(Rule::Protocol, description)
            }
        }
    }

    fn check_delivery(&mut self, time: u64, delivery: Delivery) {
        let Delivery { session, header, report, .. } = delivery;
        self.firm.add_report(session, header, &report);
        if report.sequence != 0 {
            self.matching.add_delivery(delivery, &mut self.findings);
            self.matching.compare_events(&mut self.journal, &mut self.findings);
        }
        match (report.body, header) {
            (ReportBody::Accepted { .. }, _) => {
                let previous_time = self.last_acceptance_time.unwrap_or(time);
                let second = self.findings.get_second(previous_time);
                second.longest_gap = second.longest_gap.max(time.saturating_sub(previous_time));
                self.last_acceptance_time = Some(previous_time.max(time));
                self.end_limited_gap(time);
            }
            (ReportBody::Triggered { .. }, _) => self.findings.increment_counter("triggered stops"),
            (ReportBody::Rejected { reason }, ReportHeader::Native { timestamp, .. }) => {
                let phase = match reason {
                    RejectReason::Halted => TradingPhase::Halted,
                    RejectReason::AuctionInProgress => TradingPhase::ReopeningAuction,
                    _ => return,
                };
                let (symbol, start_time, end_time) = (report.symbol, timestamp, timestamp);
                self.phases.add_observation(PhaseObservation {
                    symbol,
                    phase,
                    start_time,
                    end_time,
                });
            }
            _ => {}
        }
    }

    fn end_limited_gap(&mut self, time: u64) {
        let Some(start) = self.limited_gap_start.filter(|&start| start < time) else { return };
        let gap = time - start;
        self.limited_gap_start = Some(time);
        self.findings.longest_limited_gap = self.findings.longest_limited_gap.max(gap);
        self.findings.check_rule(Rule::Gap, gap <= self.max_gap, || {
            let start = jiff::Timestamp::from_nanosecond(start.into()).unwrap_or_default();
            format!("no order was accepted for {} ms from {start:.3}", gap / MILLISECOND)
        });
    }

    /// Whether every request has an outcome, and every login has completed its replay.
    pub(crate) fn has_all_outcomes(&self) -> bool {
        self.sessions.values().all(|session| session.find_missing().is_none())
            && self.quotes.find_missing_outcome().is_none()
            && self.broker.find_missing_outcome().is_none()
    }

    /// Whether every stream has reached the end of the partition's history.
    pub(crate) fn has_all_streams(&self) -> bool {
        self.list_missing().is_empty()
    }

    fn list_missing(&self) -> Vec<(Rule, String)> {
        let missing = self.sessions.values().filter_map(SessionChecker::find_missing);
        let others = [
            self.matching.find_missing(),
            self.market_data.find_missing(),
            self.firm.find_missing(),
            self.quotes.find_missing_outcome(),
            self.quotes.find_difference(),
            self.broker.find_missing_outcome(),
            self.broker.find_missing_copy(),
            self.broker.find_lost_credit(),
        ];
        missing.chain(others.into_iter().flatten()).collect()
    }

    /// Ends the recording. Whatever is still missing is a violation.
    pub fn finish(mut self) -> Findings {
        for (rule, description) in self.list_missing() {
            self.findings.add_violation(rule, description);
        }
        self.market_data.compare_copies(&mut self.findings);
        self.broker.check_exposures(&mut self.findings);
        self.phases.check_observations(&mut self.findings);
        // Otherwise the expected rows are incomplete, for a cause that is already a violation.
        if !self.matching.has_diverged && self.matching.find_missing().is_none() {
            self.journal.compare_digests(&mut self.findings);
        }
        self.findings
    }

    /// Ends an incomplete recording, in which missing records prove nothing.
    pub(crate) fn abort(self) -> Findings {
        self.findings
    }
}
