//! Checks the drop copy of [`MONITORED_FIRM`], and through it the firm's kill switch. Only the drop
//! copy puts the reports of different sessions and instruments in one order.

use std::collections::VecDeque;
use std::mem::take;

use foldhash::{HashMap, HashSet};

use super::journal::Digest;
use super::{Findings, Rule};
use crate::population::{MONITORED_FIRM, get_firm, is_fix_session};
use crate::record::{
    CancelReason, DropCopy, RejectReason, Report, ReportBody, ReportHeader, Symbol,
};

#[derive(Default)]
pub struct FirmChecker {
    last_number: u64,
    /// The reports that each session received, and their copies.
    digests: HashMap<u32, [Digest; 2]>,
    /// Copies that wait for the record of a kill switch request.
    copies: VecDeque<DropCopy>,
    /// The `is_engaged` of each kill switch request, by request id.
    kill_switch_requests: HashMap<u64, bool>,
    is_engaged: bool,
    live_orders: HashSet<(u32, Symbol, u64)>,
    /// Orders canceled by a kill switch whose `KillSwitchState` has yet to arrive.
    killed_count: u64,
}

impl FirmChecker {
    pub fn add_kill_switch_request(&mut self, id: u64, is_engaged: bool, findings: &mut Findings) {
        self.kill_switch_requests.insert(id, is_engaged);
        self.check_copies(findings);
    }

    /// Records the first delivery of `report` to a session of any firm.
    pub fn add_report(&mut self, session: u32, header: ReportHeader, report: &Report) {
        if get_firm(session) == MONITORED_FIRM {
            self.add_to_digest(0, session, header, report);
        }
    }

    pub fn add_copy(&mut self, copy: DropCopy, findings: &mut Findings) {
        let is_valid =
            copy.number == self.last_number + 1 && get_firm(copy.session) == MONITORED_FIRM;
        findings.check_rule(Rule::DropCopy, is_valid, || {
            format!("after number {} of firm {MONITORED_FIRM}, got {copy:?}", self.last_number)
        });
        self.last_number = copy.number;
        self.add_to_digest(1, copy.session, copy.header, &copy.report);
        self.copies.push_back(copy);
        self.check_copies(findings);
    }

    fn add_to_digest(&mut self, index: usize, session: u32, header: ReportHeader, report: &Report) {
        let digest = &mut self.digests.entry(session).or_default()[index];
        // The copy of a FIX report has the gateway's ids instead of the member's.
        match report.body {
            _ if !is_fix_session(session) => digest.add_row((header, report)),
            ReportBody::Rejected { reason } => digest.add_row(reason),
            ReportBody::Replaced { price, open_quantity, .. } => {
                digest.add_row((report.symbol, report.sequence, price, open_quantity))
            }
            body => digest.add_row((report.symbol, report.sequence, body)),
        }
    }

    fn check_copies(&mut self, findings: &mut Findings) {
        while let Some(copy) = self.copies.pop_front_if(|DropCopy { report, .. }| {
            !report.symbol.is_wildcard()
                || self.kill_switch_requests.contains_key(&report.request_id)
        }) {
            let is_valid = self.apply_report(copy.session, &copy.report);
            findings.check_rule(Rule::KillSwitch, is_valid, || {
                let (is_engaged, order_count) = (self.is_engaged, self.live_orders.len());
                format!("is_engaged is {is_engaged} with {order_count} live orders at {copy:?}")
            });
        }
    }

    /// Returns whether the state of the kill switch allows `report`.
    fn apply_report(&mut self, session: u32, report: &Report) -> bool {
        if let Some(order_id) = report.get_removed_order_id() {
            self.live_orders.remove(&(session, report.symbol, order_id));
        }
        match (report.body, report.order_id) {
            (ReportBody::Accepted { .. }, id)
            | (ReportBody::Replaced { new_order_id: id, .. }, _) => {
                self.live_orders.insert((session, report.symbol, id));
                !self.is_engaged
            }
            (ReportBody::Canceled { reason: CancelReason::KillSwitch, .. }, _) => {
                self.killed_count += 1;
                true
            }
            (ReportBody::Rejected { reason: RejectReason::KillSwitch }, _) => self.is_engaged,
            (ReportBody::KillSwitchState { count, is_engaged }, _) => {
                self.is_engaged =
                    self.kill_switch_requests.remove(&report.request_id) == Some(true);
                count == take(&mut self.killed_count)
                    && is_engaged == self.is_engaged
                    && if self.is_engaged { self.live_orders.is_empty() } else { count == 0 }
            }
            _ => self.killed_count == 0,
        }
    }

    pub fn find_missing(&self) -> Option<(Rule, String)> {
        if let Some(copy) = self.copies.front() {
            return Some((Rule::KillSwitch, format!("no request caused {copy:?}")));
        }
        let (session, [reports, copies]) =
            self.digests.iter().find(|(_, [reports, copies])| reports != copies)?;
        Some((Rule::DropCopy, format!("session {session} has {reports:?}, its copies {copies:?}")))
    }
}
