//! The reference model of mass cancels, small and large.
//!
//! A large one selects its orders when it starts. None of them may trade or change afterwards.

use crate::journal::JournalModel;
use crate::reference_book::ReferenceOrder;
use crate::violations::{Violations, add_violation};
use lotus_types::{
    CancelReason, FirmId, OrderId, Report, ReportKind, RequestId, SessionId, Symbol, Timestamp,
};
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, VecDeque};

type OrderKey = (Symbol, SessionId, OrderId);

/// Whose orders a mass cancel may select.
pub(crate) enum Owners {
    Any,
    /// Like `Any`, for the cancel of one order.
    OneOrder,
    Firm(FirmId),
    /// In the order of their jobs.
    Sessions(Vec<SessionId>),
}

/// The member request that a mass cancel answers when it is complete.
#[derive(Clone, Copy)]
pub(crate) struct Requester {
    pub session: SessionId,
    pub request_id: RequestId,
    pub symbol: Symbol,
    /// Whose kill switches its outcome has.
    pub switch_scope: Option<lotus_types::RiskScope>,
}

pub(crate) struct Job {
    /// In the order of their cancels.
    orders: VecDeque<OrderKey>,
    /// Those of `orders` that are live.
    live_orders: FxHashSet<OrderKey>,
    reason: CancelReason,
    requester: Option<Requester>,
    /// The number of the first job of the same request.
    first_number: u64,
    canceled_count: u64,
    /// The firm and instrument of a quote trigger, and the sessions that are told of its completion.
    pub trigger: Option<(FirmId, Symbol, Vec<SessionId>)>,
}

impl Job {
    pub fn new(
        orders: VecDeque<OrderKey>,
        reason: CancelReason,
        requester: Option<Requester>,
    ) -> Self {
        let live_orders = orders.iter().copied().collect();
        Self {
            orders,
            live_orders,
            reason,
            requester,
            first_number: 0,
            canceled_count: 0,
            trigger: None,
        }
    }
}

#[derive(Default)]
pub(crate) struct CancelJobModel {
    /// By number.
    jobs: BTreeMap<u64, Job>,
    started_count: u64,
    /// Replaces `max_atomic_cancel_count` for the next mass cancel.
    pub next_limit: Option<u32>,
}

impl CancelJobModel {
    fn insert_job(&mut self, mut job: Job) {
        self.started_count += 1;
        if job.first_number == 0 {
            job.first_number = self.started_count;
        }
        self.jobs.insert(self.started_count, job);
    }

    /// Follows a journaled report.
    pub fn check_report(
        &mut self,
        session: SessionId,
        report: &Report,
        violations: &mut Violations,
    ) {
        for job in self.jobs.values_mut() {
            match report.kind {
                ReportKind::Canceled { order_id, .. } => {
                    job.live_orders.remove(&(report.symbol, session, order_id));
                }
                ReportKind::Executed { order_id, .. } | ReportKind::Replaced { order_id, .. }
                    if job.live_orders.contains(&(report.symbol, session, order_id)) =>
                {
                    add_violation!(
                        violations,
                        "a mass cancel has selected the order of {report:?}"
                    );
                }
                _ => {}
            }
        }
    }

    pub fn check_day_end(&self, violations: &mut Violations) {
        if !self.jobs.is_empty() {
            add_violation!(violations, "the day has ended before a mass cancel");
        }
    }
}

impl JournalModel {
    /// Cancels the selected orders of `owners` in one instrument or all, at once or in jobs.
    pub(crate) fn cancel_orders(
        &mut self,
        timestamp: Timestamp,
        (owners, only_symbol): (Owners, Option<Symbol>),
        (reason, requester): (CancelReason, Option<Requester>),
        is_selected: impl Fn(Symbol, &ReferenceOrder) -> bool,
    ) {
        let sessions = match &owners {
            Owners::Sessions(sessions) => FxHashSet::from_iter(sessions.iter().copied()),
            _ => FxHashSet::default(),
        };
        let is_owned = |order: &&ReferenceOrder| match owners {
            Owners::Any | Owners::OneOrder => true,
            Owners::Firm(firm) => order.firm == firm,
            Owners::Sessions(_) => sessions.contains(&order.session),
        };
        let (mut keys, mut book_order_count) = (VecDeque::new(), 0);
        for &symbol in &self.protection.symbols {
            let book = self.books.get(&symbol);
            let Some(book) = book.filter(|_| only_symbol.unwrap_or(symbol) == symbol) else {
                continue;
            };
            let orders =
                book.iterate_live_orders().inspect(|_| book_order_count += 1).filter(is_owned);
            let mut orders = Vec::from_iter(orders.filter(|order| is_selected(symbol, order)));
            orders.sort_by_key(|order| order.reference);
            keys.extend(orders.iter().map(|order| (symbol, order.session, order.order_id)));
        }
        let max_count =
            self.cancel_jobs.next_limit.take().unwrap_or(self.work_limits.max_atomic_cancel_count)
                as usize;
        let mut owned_counts = BTreeMap::<_, usize>::new();
        if (1..book_order_count).contains(&max_count)
            && !matches!(owners, Owners::Any | Owners::OneOrder)
        {
            let orders = self.books.values().flat_map(|book| book.iterate_live_orders());
            orders
                .filter(is_owned)
                .for_each(|order| *owned_counts.entry(order.session).or_default() += 1);
        }
        let first_number = self.cancel_jobs.started_count + 1;
        let create_job = |orders| Job { first_number, ..Job::new(orders, reason, requester) };
        let book_count = only_symbol.map_or(self.protection.symbols.len(), |_| 1);
        if matches!(owners, Owners::Any) && book_order_count.max(book_count) > max_count {
            return self.start_job(timestamp, create_job(keys));
        }
        if owned_counts.values().sum::<usize>() <= max_count {
            self.continue_job(timestamp, &mut create_job(keys), u64::MAX);
            return;
        }
        let order_lists = match owners {
            Owners::Sessions(sessions) => Vec::from_iter(
                (sessions.into_iter().filter(|session| owned_counts.contains_key(session)))
                    .map(|session| keys.iter().copied().filter(|key| key.1 == session).collect()),
            ),
            _ => vec![keys],
        };
        for orders in order_lists {
            self.cancel_jobs.insert_job(create_job(orders));
        }
    }

    /// Starts a job whose cancels the journal names from rules version 5, or else completes it.
    pub(crate) fn start_job(&mut self, timestamp: Timestamp, mut job: Job) {
        match self.rules_version >= 5 && self.work_limits.max_atomic_cancel_count > 0 {
            true => self.cancel_jobs.insert_job(job),
            false => _ = self.continue_job(timestamp, &mut job, u64::MAX),
        }
    }

    pub(crate) fn check_job_cancel(
        &mut self,
        timestamp: Timestamp,
        (job_number, key): (u64, OrderKey),
        violations: &mut Violations,
    ) {
        match self.cancel_jobs.jobs.get_mut(&job_number) {
            Some(job) if job.live_orders.contains(&key) => job.orders.push_front(key),
            _ => {
                return add_violation!(
                    violations,
                    "mass cancel {job_number} does not select {key:?}"
                );
            }
        }
        self.check_cancel_step(timestamp, (job_number, 1), violations);
    }

    pub(crate) fn check_cancel_step(
        &mut self,
        timestamp: Timestamp,
        (job_number, max_count): (u64, u64),
        violations: &mut Violations,
    ) {
        let Some(mut job) = self.cancel_jobs.jobs.remove(&job_number) else {
            return add_violation!(violations, "mass cancel {job_number} is not in progress");
        };
        if !self.continue_job(timestamp, &mut job, max_count) {
            self.cancel_jobs.jobs.insert(job_number, job);
        }
    }

    /// Cancels up to `max_count` orders. With fewer it completes `job` and returns true.
    pub(crate) fn continue_job(
        &mut self,
        timestamp: Timestamp,
        job: &mut Job,
        max_count: u64,
    ) -> bool {
        let end_count = job.canceled_count.saturating_add(max_count);
        while job.canceled_count < end_count {
            let Some(key @ (symbol, session, order_id)) = job.orders.pop_front() else {
                let mut others = self.cancel_jobs.jobs.values_mut();
                if let Some(other) = others.find(|other| other.first_number == job.first_number) {
                    other.canceled_count += job.canceled_count;
                } else if let Some(requester) = job.requester {
                    self.complete_request(timestamp, requester, job.canceled_count);
                } else if let Some((firm, symbol, sessions)) = job.trigger.take() {
                    self.report_trigger(timestamp, (firm, symbol), sessions);
                }
                return true;
            };
            if job.live_orders.remove(&key)
                && let Some(book) = self.books.get_mut(&symbol)
                && let Some(event) = book.cancel_order(session, order_id, job.reason)
            {
                self.output.add_event(timestamp, symbol, &event);
                job.canceled_count += 1;
            }
        }
        false
    }
}
