//! Starts to track a firm's exposure, at its first credit limit or, from rules version 5, `RiskState`.
//!
//! One [job](crate::protection::Job) for each firm finds its live orders. Until that is complete they
//! cannot trade and the firm enters none, so the result is that of a scan in one command.

use super::CreditTable;
use super::exposure::TrackedOrder;
use crate::protection::{Job, JobKind, JobOwner, JobProgress, Requester};
use crate::{Books, Ledger, OutputSink, Step};
use lotus_book::OwnerCursor;
use lotus_types::{
    Action, AppliedRequest, FirmId, ProtectionAction, Request, RiskGroupId, RiskScope, Sequence,
    charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The orders between two chances to end a step. It is part of the journal format.
const ORDERS_PER_PART: usize = 16;
/// The units of work, and the reductions, of tracking one order.
const WORK_PER_ORDER: usize = 2;
const REDUCTIONS_PER_ORDER: usize = 5;

/// The cursor of the search for one firm's live orders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExposureScan {
    firm: FirmId,
    /// An index into the firm's sessions.
    session_index: usize,
    /// The next order of that session.
    cursor: Option<OwnerCursor>,
    /// The member's request that has started it. Its outcome has the exposure.
    request: Option<ProtectionAction>,
}

impl Ledger {
    /// Starts to track the firms that have got a credit limit. `changed_scope` is the one whose limits
    /// have changed, or `None` for any. Their live orders count at their limit prices.
    #[cold]
    pub(crate) fn start_tracking(&mut self, changed_scope: Option<RiskScope>) {
        let (credit, risk) = (&self.risk_controls.credit, &self.protection.risk);
        if self.rules_version < 4 || credit.tracks_all_firms {
            return;
        }
        let tracks_all_firms = risk.default_limits.max_traded_notional != 0;
        let scopes = match changed_scope {
            Some(scope) => vec![scope],
            None => risk.get_firms().keys().copied().map(RiskScope::from_firm).collect(),
        };
        let new_firms = BTreeSet::from_iter(scopes.into_iter().filter_map(|scope| {
            (self.find_credit_limit(scope).is_some() && !credit.is_tracked(scope.firm))
                .then_some(scope.firm)
        }));
        if !new_firms.is_empty() || tracks_all_firms {
            self.track_firms(new_firms, tracks_all_firms);
        }
    }

    /// Starts to track `firm`, so that a `RiskState` has its exposure.
    pub(crate) fn track_reported_firm(&mut self, firm: FirmId) {
        if self.rules_version >= 5 && !self.get_credit().is_tracked(firm) {
            self.track_firms([firm].into(), false);
        }
    }

    fn track_firms(&mut self, new_firms: BTreeSet<FirmId>, tracks_all_firms: bool) {
        let credit = &self.risk_controls.credit;
        let all_firms = self.sessions.firms.0.keys().take_while(|_| tracks_all_firms);
        let firms = all_firms.chain(new_firms.iter().take_while(|_| !tracks_all_firms));
        let (mut jobs, mut order_count) = (Vec::new(), 0);
        for &firm in firms.filter(|&&firm| !credit.is_tracked(firm)) {
            let count @ 1.. = self.count_orders(self.sessions.firms.get_sessions(firm)) else {
                continue;
            };
            let scan = ExposureScan { firm, session_index: 0, cursor: None, request: None };
            let job = Job::new(JobKind::Exposure(scan), 0..u32::MAX, Requester::Venue);
            jobs.push(((JobOwner::Firm(firm), 0), job));
            order_count += count;
        }
        let is_small = order_count <= self.work_limits.cancel_step_length as usize
            || self.cancel_jobs.has_moved_orders;
        self.start_jobs(jobs, if is_small { u64::MAX } else { self.limit_first_step(0) });
        let controls = &mut *self.risk_controls;
        // Earlier rules have counted the trades of the day of an upgrade.
        for (firm, value) in self.protection.risk.take_traded_notionals() {
            let scope = RiskScope { firm, risk_group: RiskGroupId::NONE };
            controls.credit.accounts.entry(scope).or_default().traded_value += value;
        }
        let CreditTable { untracked_trades, accounts, .. } = &mut controls.credit;
        charge_reductions(untracked_trades.len() / 4);
        let is_new =
            |scope: &RiskScope, _: &mut u128| tracks_all_firms || new_firms.contains(&scope.firm);
        for (scope, value) in untracked_trades.extract_if(is_new) {
            for scope in scope.iterate_enclosing() {
                accounts.entry(scope).or_default().traded_value += value;
            }
        }
        controls.credit.tracked_firms.extend(new_firms);
        (controls.credit.tracks_all_firms, controls.is_active) = (tracks_all_firms, true);
    }

    /// Returns the firms whose exposure still lacks live orders.
    pub(super) fn iterate_scanned_firms(&self) -> impl Iterator<Item = FirmId> {
        self.iterate_all_jobs().filter_map(|(_, job)| match &job.kind {
            JobKind::Exposure(scan) => Some(scan.firm),
            _ => None,
        })
    }

    /// Returns whether the exposure of `firm` still lacks live orders.
    pub fn is_scanning(&self, firm: FirmId) -> bool {
        self.has_job((JobOwner::Firm(firm), 0))
    }

    /// Returns whether `action` has started a scan of `firm`, which will then answer it.
    pub(crate) fn try_answer_after_scan(
        &mut self,
        firm: FirmId,
        requester: Requester,
        action: ProtectionAction,
    ) -> bool {
        let job = self.cancel_jobs.jobs.get_mut(&(JobOwner::Firm(firm), 0));
        let Some(Job { kind: JobKind::Exposure(scan), requester: job_requester, .. }) = job else {
            return false;
        };
        (scan.request, *job_requester) = (Some(action), requester);
        true
    }

    /// Tracks the next orders of the firm, at their limit prices.
    pub(crate) fn continue_scan(
        &mut self,
        scan: &mut ExposureScan,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> JobProgress {
        let Some(&session) = self.sessions.firms.get_sessions(scan.firm).get(scan.session_index)
        else {
            return JobProgress::Complete;
        };
        let (pool, controls) = (step.books.get_pool(), &mut *self.risk_controls);
        if !pool.group_orders(lotus_book::Owner::Session(session)) {
            return JobProgress::Worked(0);
        }
        let (scope, mut order_count) = (controls.get_scope(session, scan.firm), 0);
        let mut orders = pool.iterate_session_orders(session, scan.cursor).fuse();
        for (cursor, order) in orders.by_ref().take(ORDERS_PER_PART) {
            let key =
                (session, order.order_id, self.instruments[cursor.get_book() as usize].symbol);
            let (price, open_quantity) =
                (order.price.max(order.options.terms.stop_price), order.open_quantity);
            // A scan returns to earlier orders if that of its cursor was canceled.
            controls.credit.remove_order(key);
            controls.credit.insert_order(key, TrackedOrder { scope, price, open_quantity }, false);
            order_count += 1;
        }
        charge_reductions(REDUCTIONS_PER_ORDER * order_count);
        scan.cursor = orders.next().map(|(cursor, _)| cursor);
        scan.session_index += usize::from(scan.cursor.is_none());
        JobProgress::Worked(1.max(WORK_PER_ORDER * order_count) as u64)
    }

    pub(crate) fn finish_scan(
        &mut self,
        &ExposureScan { firm, request, .. }: &ExposureScan,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if let Requester::Member { session, request_id, symbol, switch_scope } = requester
            && let Some((action, scope)) = request.zip(switch_scope)
        {
            let request = Request { request_id, symbol, action: Action::Protection(action) };
            let (timestamp, outcome) = (step.timestamp, Ok(Sequence(0)));
            let applied =
                AppliedRequest { timestamp, session, firm, request, restated_terms: None, outcome };
            self.report_risk_state(&applied, scope, step);
        }
    }
}
