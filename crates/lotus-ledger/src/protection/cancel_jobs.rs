//! Jobs: the commands whose work grows with the partition, which the leader logs in steps
//! (`journal/cancel-jobs.md`, `journal/jobs.md`).
//!
//! A job is a cursor in the replicated state. A step advances it by an amount of work that depends on
//! no cache. Other commands are applied between the steps, unless they [conflict](super::job_conflicts).

use super::sweep::{OrderFilter, Requester, Scope};
use crate::quotes::Withdrawal;
use crate::risk::ExposureScan;
use crate::versioned::AddedIn;
use crate::{ApplyError, Books, Command, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::{OrderPool, Owner, Selection};
use lotus_types::{
    CancelReason, FirmId, OrderId, ProtectionEvent, RestrictionOperation, SessionId, Side,
    WorkLimits, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

/// The most jobs that share one step.
const MAX_STEP_JOB_COUNT: usize = 32;
const SESSIONS_PER_REDUCTION: usize = 16;

/// Whose orders a job selects. The order of the variants is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum JobOwner {
    /// One session's.
    Session(SessionId),
    /// One firm's.
    Firm(FirmId),
    /// Anybody's.
    AllFirms,
    /// A halt of the venue, which selects no order.
    Halt,
    /// Likewise its resumption.
    Resumption,
}

impl JobOwner {
    pub(super) fn to_order_owner(self) -> Option<Owner> {
        match self {
            Self::Session(session) => Some(Owner::Session(session)),
            Self::Firm(firm) => Some(Owner::Firm(firm)),
            Self::AllFirms | Self::Halt | Self::Resumption => None,
        }
    }
}

/// The owner and the number. Mass cancels count from 1, and the only other job of an owner has 0.
pub type JobKey = (JobOwner, u64);

/// Before rules version 5, only `Orders` outlasts the command that starts it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum JobKind {
    /// Cancels the owner's orders, by instrument and then by reference.
    #[default]
    Orders,
    /// Cancels every order, by instrument and then in priority order.
    Books,
    /// Cancels quotes.
    Quotes(Withdrawal),
    /// Halts or resumes the instruments.
    Phases(RestrictionOperation),
    /// Adds a firm's live orders to its exposure.
    Exposure(ExposureScan),
}

/// What has happened to the connection of a job's requester. Its gateway asks for an attach after
/// either event, and then counts a request without a report as void.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ConnectionState {
    #[default]
    Current,
    Fenced,
    Replaced,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Job {
    /// The books that it has yet to pass. A `Quotes` job has a cursor of its own.
    pub instruments: Range<InstrumentIndex>,
    /// The first book that it selects.
    pub(super) first_instrument: InstrumentIndex,
    pub side: Option<Side>,
    pub reason: CancelReason,
    pub requester: Requester,
    /// The identifiers that the outcome of a FIX request repeats.
    fix_request: Option<Box<crate::labels::PendingRequest>>,
    /// The number of the first job of the same request. The last to finish gives the outcome.
    first_number: u64,
    pub canceled_count: u64,
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub kind: JobKind,
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) connection_state: ConnectionState,
}

impl Job {
    pub fn new(kind: JobKind, instruments: Range<InstrumentIndex>, requester: Requester) -> Self {
        Self {
            first_instrument: instruments.start,
            instruments,
            side: None,
            reason: CancelReason::Operator,
            requester,
            fix_request: None,
            first_number: 0,
            canceled_count: 0,
            kind,
            connection_state: ConnectionState::Current,
        }
    }

    pub(super) fn create_filter(&self, books: Range<InstrumentIndex>) -> lotus_book::OrderFilter {
        let is_day_only = self.reason == CancelReason::Disconnected;
        lotus_book::OrderFilter { books, side: self.side, is_day_only }
    }

    /// Returns the owner whose orders its steps read from the index of the owners.
    fn find_indexed_owner(&self, owner: JobOwner) -> Option<Owner> {
        owner.to_order_owner().filter(|_| !matches!(self.kind, JobKind::Quotes(_)))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CancelJobs {
    /// It lacks the job whose step is being applied. Whatever can run while the ledger is paused must use
    /// [`Ledger::iterate_all_jobs`] or [`Ledger::has_job`].
    pub jobs: BTreeMap<JobKey, Job>,
    started_count: u64,
    /// Whether a session had orders of a firm that it had left, when the limits were set. A firm's
    /// orders are then those of its sessions, and one command cancels them.
    pub has_moved_orders: bool,
    /// The job of the last step. The jobs take turns.
    last_key: Option<JobKey>,
    /// The requesters of the jobs with [`ConnectionState::Replaced`].
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) replaced_sessions: std::collections::BTreeSet<SessionId>,
    /// The applied steps since this ledger was decoded.
    #[serde(skip)]
    step_count: u64,
}

impl CancelJobs {
    fn iterate_in_turn(&self) -> impl Iterator<Item = (&JobKey, &Job)> {
        let later = self.jobs.range((self.last_key.map_or(Unbounded, Excluded), Unbounded));
        later.chain(&self.jobs).take(self.jobs.len())
    }

    /// Returns the number of a new mass cancel.
    pub fn allocate_number(&mut self) -> u64 {
        self.started_count += 1;
        self.started_count
    }

    /// Restores what the steps so far have indexed in a `pool` that was decoded.
    pub fn group_orders(&self, pool: &mut OrderPool) {
        for owner in self.jobs.iter().filter_map(|(key, job)| job.find_indexed_owner(key.0)) {
            while !pool.group_orders(owner) {}
        }
    }
}

/// The part of a command in which jobs work.
pub(crate) struct JobSteps {
    /// The last one is next.
    keys: Vec<JobKey>,
    /// The most work of each: one for a canceled order, or for another visit of about that cost.
    max_count: u64,
    /// Whether the command has started the jobs.
    is_start: bool,
    current: Option<JobStep>,
}

/// One job's part of a command.
struct JobStep {
    key: JobKey,
    job: Job,
    remaining_count: u64,
    stage: Stage,
    selection: Selection,
}

#[derive(Clone, Copy)]
enum Stage {
    FindBook,
    SelectBook,
    CancelOrders,
}

/// The result of a bounded part of a job.
pub(crate) enum JobProgress {
    /// It has done this much work, which is 0 if it has only filled caches.
    Worked(u64),
    Complete,
}

impl Ledger {
    /// Returns whether a job waits for its next step.
    #[inline(always)]
    pub fn has_cancel_jobs(&self) -> bool {
        !self.cancel_jobs.jobs.is_empty()
    }

    pub(crate) fn set_work_limits(
        &mut self,
        limits: WorkLimits,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        // `has_moved_sessions` can differ between replicas, and is false unless the log has format 1.
        let mut has_moved_orders = false;
        for index in self.get_instrument_range().take_while(|_| self.has_moved_sessions) {
            has_moved_orders |= step.read_book(index, |book| {
                book.iterate_live_orders()
                    .any(|order| self.has_other_firm(order.session, order.firm))
            })?;
        }
        (self.work_limits, self.cancel_jobs.has_moved_orders) = (limits, has_moved_orders);
        step.books.get_pool().max_fill_count = limits.max_fill_count;
        step.sink.handle_protection(step.timestamp, ProtectionEvent::WorkLimits(limits));
        Ok(())
    }

    /// Returns whether the ledger has paused inside the step of a job.
    #[inline]
    pub fn is_inside_job_step(&self) -> bool {
        matches!(self.continuation.as_deref(), Some(Continuation::JobSteps(_)))
    }

    /// Changes with every applied [`Command::ContinueCancels`] and [`Command::ContinueJobs`].
    pub fn count_cancel_steps(&self) -> u64 {
        self.cancel_jobs.step_count
    }

    /// Returns `work_count`, or no limit unless every kind of job may outlast its first command.
    pub(crate) fn limit_first_step(&self, work_count: u32) -> u64 {
        match self.rules_version >= 5 && self.work_limits.max_atomic_cancel_count > 0 {
            true => work_count.into(),
            false => u64::MAX,
        }
    }

    /// Indexes the orders of the next jobs until `should_yield`, so that their step need not. Returns
    /// the command for those that are ready. It changes no outcome.
    pub fn prepare_cancel_step(
        &self,
        pool: &mut OrderPool,
        should_yield: impl Fn() -> bool,
    ) -> Option<Command> {
        let mut is_ready = |&(key, job): &(&JobKey, &Job)| {
            while job.find_indexed_owner(key.0).is_some_and(|owner| !pool.group_orders(owner)) {
                if should_yield() {
                    return false;
                }
            }
            true
        };
        if self.continuation.is_some() {
            return None;
        }
        let jobs = self.cancel_jobs.iterate_in_turn().take(MAX_STEP_JOB_COUNT);
        if self.rules_version < 5 {
            let job_count = jobs.take_while(is_ready).count();
            return (job_count > 0).then_some(Command::ContinueCancels(job_count as u8));
        }
        let keys = Box::from_iter(jobs.filter(|job| is_ready(job)).map(|(&key, _)| key));
        (!keys.is_empty()).then_some(Command::ContinueJobs(keys))
    }

    /// Iterates over the jobs, from the one whose turn is next.
    pub fn iterate_job_keys(&self) -> impl Iterator<Item = JobKey> {
        self.cancel_jobs.iterate_in_turn().map(|(&key, _)| key)
    }

    /// Starts jobs for `filter` and returns true, unless it is small enough for one command.
    pub(super) fn try_start_jobs(
        &mut self,
        filter: &OrderFilter,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let max_count = match requester {
            Requester::Member { session, switch_scope: None, .. } => {
                self.get_atomic_cancel_count(self.sessions.get_firm(session))
            }
            _ => self.work_limits.max_atomic_cancel_count,
        } as usize;
        let sessions = match filter.scope {
            _ if max_count == 0 || filter.instruments.is_empty() => return Ok(false),
            Scope::AllSessions if self.rules_version >= 5 => None,
            Scope::AllSessions | Scope::Order(..) => return Ok(false),
            Scope::Firm(_) if self.cancel_jobs.has_moved_orders => return Ok(false),
            Scope::Firm(firm) => Some(self.sessions.firms.get_sessions(firm)),
            Scope::Sessions(ref sessions) => Some(&sessions[..]),
        };
        let OrderFilter { instruments: Range { start, end }, side, reason, .. } = *filter;
        let bound = match end - start {
            1 => step.read_book(start, |book| book.get_order_count())?,
            _ => step.books.get_pool().get_order_count(),
        };
        let (kind, owners) = match sessions {
            None if bound.max(filter.instruments.len()) <= max_count => return Ok(false),
            None => (JobKind::Books, vec![JobOwner::AllFirms]),
            Some(sessions) if bound <= max_count || self.count_orders(sessions) <= max_count => {
                return Ok(false);
            }
            Some(_) if let Scope::Firm(firm) = filter.scope => {
                (JobKind::Orders, vec![JobOwner::Firm(firm)])
            }
            Some(sessions) => {
                let sessions = sessions.iter().filter(|&&id| self.count_orders(&[id]) > 0);
                (JobKind::Orders, sessions.map(|&id| JobOwner::Session(id)).collect())
            }
        };
        let fix_request = self.sessions.labels.request.take().map(Box::new);
        let first_number = self.cancel_jobs.started_count + 1;
        let job = Job {
            side,
            reason,
            fix_request,
            first_number,
            ..Job::new(kind, start..end, requester)
        };
        for owner in owners {
            let number = self.cancel_jobs.allocate_number();
            self.cancel_jobs.jobs.insert((owner, number), job.clone());
        }
        Ok(true)
    }

    /// Returns the number of the live orders of `sessions`.
    pub(crate) fn count_orders(&self, sessions: &[SessionId]) -> usize {
        charge_reductions(sessions.len() / SESSIONS_PER_REDUCTION);
        let records = sessions.iter().filter_map(|&session| self.sessions.get(session));
        records.map(|record| record.open_order_count as usize).sum()
    }

    /// Starts `jobs`, each of which does up to `max_count` units of work in the current command.
    pub(crate) fn start_jobs(
        &mut self,
        jobs: impl IntoIterator<Item = (JobKey, Job)>,
        max_count: u64,
    ) {
        let mut keys = Vec::new();
        for (key, job) in jobs {
            charge_reductions(1);
            keys.push(key);
            self.cancel_jobs.jobs.insert(key, job);
        }
        self.start_job_steps(keys, max_count, true);
    }

    fn find_current_job(&self) -> Option<(&JobKey, &Job)> {
        let Some(Continuation::JobSteps(steps)) = self.continuation.as_deref() else { return None };
        steps.current.as_ref().map(|current| (&current.key, &current.job))
    }

    /// Iterates over the unfinished jobs, including one in whose step the ledger has paused.
    pub(crate) fn iterate_all_jobs(&self) -> impl Iterator<Item = (&JobKey, &Job)> {
        self.cancel_jobs.jobs.iter().chain(self.find_current_job())
    }

    /// Returns whether [`iterate_all_jobs`](Self::iterate_all_jobs) has `key`.
    pub(crate) fn has_job(&self, key: JobKey) -> bool {
        self.cancel_jobs.jobs.contains_key(&key)
            || self.find_current_job().is_some_and(|it| *it.0 == key)
    }

    /// Returns whether an operator's command has started a job that is not complete.
    pub fn has_operator_job(&self, id: u64) -> bool {
        self.iterate_all_jobs().any(
            |(_, job)| matches!(job.requester, Requester::Operator { command_id } if command_id == id),
        )
    }

    /// Gives each of the next `job_count` jobs its share of a step.
    pub(crate) fn continue_cancels(&mut self, job_count: u8) {
        self.continue_jobs(self.iterate_job_keys().take(job_count.into()).collect());
    }

    /// Gives each of the jobs with these distinct `keys` its share of a step, unless it is complete.
    pub(crate) fn continue_jobs(&mut self, mut keys: Vec<JobKey>) {
        self.cancel_jobs.step_count += 1;
        keys.retain(|key| self.cancel_jobs.jobs.contains_key(key));
        if let Some(&last_key) = keys.last() {
            self.cancel_jobs.last_key = Some(last_key);
            let max_count = u64::from(self.work_limits.cancel_step_length) / keys.len() as u64;
            self.start_job_steps(keys, max_count.max(1), false);
        }
    }

    pub(super) fn start_job_steps(
        &mut self,
        mut keys: Vec<JobKey>,
        max_count: u64,
        is_start: bool,
    ) {
        keys.reverse();
        let steps = JobSteps { keys, max_count, is_start, current: None };
        self.set_continuation(Continuation::JobSteps(steps));
    }

    /// Does a bounded part of `steps`, and returns whether they are complete.
    pub(crate) fn continue_job_steps(
        &mut self,
        steps: &mut JobSteps,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some(current) = &mut steps.current else {
            let Some(key @ (_, job_number)) = steps.keys.pop() else { return Ok(true) };
            charge_reductions(1);
            let job = self.cancel_jobs.jobs.remove(&key).expect("a step's job exists");
            if matches!(job.kind, JobKind::Orders) {
                let event = ProtectionEvent::CancelStep { job_number, max_count: steps.max_count };
                step.sink.handle_protection(step.timestamp, event);
            }
            let (remaining_count, stage, selection) =
                (steps.max_count, Stage::FindBook, Selection::default());
            steps.current = Some(JobStep { key, job, remaining_count, stage, selection });
            return Ok(false);
        };
        let (key, job) = (current.key, &mut current.job);
        let progress = match job.kind {
            _ if current.remaining_count == 0 => JobProgress::Worked(0),
            JobKind::Orders => self.cancel_owner_orders(current, step)?,
            JobKind::Books => self.cancel_book_order(current, step)?,
            JobKind::Quotes(_) => self.continue_withdrawal(key.1, job, step)?,
            JobKind::Phases(operation) => self.continue_venue_pass(job, operation, step)?,
            JobKind::Exposure(ref mut scan) => self.continue_scan(scan, step),
        };
        if let JobProgress::Worked(count) = progress {
            current.remaining_count = current.remaining_count.saturating_sub(count);
            if current.remaining_count > 0 {
                return Ok(false);
            }
        }
        let JobStep { mut job, remaining_count, .. } =
            steps.current.take().expect("it has just worked");
        if let (true, JobKind::Quotes(_), Requester::Member { session, .. }) =
            (steps.is_start, &job.kind, job.requester)
        {
            self.charge_atomic_cancel(session, steps.max_count - remaining_count);
        }
        if matches!(progress, JobProgress::Complete) {
            self.finish_job((key, job), steps.is_start, step);
            return Ok(false);
        } else if steps.is_start {
            job.fix_request = self.sessions.labels.request.take().map(Box::new);
            self.withdraw_from_traded_book(key.1, &mut job, step)?;
        }
        self.cancel_jobs.jobs.insert(key, job);
        Ok(false)
    }

    fn finish_job(
        &mut self,
        ((_, job_number), job): (JobKey, Job),
        is_start: bool,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let Job { requester, canceled_count, first_number, connection_state, .. } = job;
        let has_parts =
            matches!((&job.kind, requester), (JobKind::Orders, Requester::Member { .. }));
        let mut jobs = self.cancel_jobs.jobs.values_mut().take_while(|_| has_parts);
        if let Some(other) = jobs.find(|other| other.first_number == first_number) {
            other.canceled_count += canceled_count;
            return;
        } else if !is_start {
            self.sessions.labels.request = job.fix_request.map(|request| *request);
        }
        if job_number > 0 && !matches!(job.kind, JobKind::Orders) {
            let event = ProtectionEvent::CancelStep { job_number, max_count: u64::MAX };
            step.sink.handle_protection(step.timestamp, event);
        }
        match job.kind {
            JobKind::Orders | JobKind::Books => {
                self.complete_request(requester, canceled_count, step)
            }
            JobKind::Quotes(withdrawal) => {
                self.finish_withdrawal(&withdrawal, (requester, canceled_count), step)
            }
            JobKind::Phases(_) => {}
            JobKind::Exposure(scan) => self.finish_scan(&scan, requester, step),
        }
        if let (Requester::Member { session, .. }, ConnectionState::Replaced) =
            (requester, connection_state)
        {
            self.release_connection(session);
        }
    }

    fn cancel_owner_orders(
        &mut self,
        JobStep { key, job, stage, selection, .. }: &mut JobStep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<JobProgress, ApplyError> {
        let owner = key.0.to_order_owner().expect("the job has a session or a firm");
        let (pool, book, previous_count) =
            (step.books.get_pool(), job.instruments.start, job.canceled_count);
        match stage {
            Stage::FindBook if !pool.group_orders(owner) => {}
            Stage::FindBook => {
                let filter = job.create_filter(job.instruments.clone());
                let Some(book) = pool.find_first_book(owner, &filter) else {
                    return Ok(JobProgress::Complete);
                };
                (job.instruments.start, *stage) = (book, Stage::SelectBook);
            }
            Stage::SelectBook => {
                if selection.add_owner(pool, owner, &job.create_filter(book..book + 1)) {
                    *stage = Stage::CancelOrders;
                }
            }
            Stage::CancelOrders => {
                // After a skip, the next step would fail on the same order. The book is halted.
                if selection.get_next_book().is_none()
                    || self.cancel_next_order(
                        selection,
                        (book, job.reason),
                        &mut job.canceled_count,
                        step,
                    )?
                {
                    (job.instruments.start, *stage) = (book + 1, Stage::FindBook);
                    *selection = Selection::default();
                }
            }
        }
        Ok(JobProgress::Worked(job.canceled_count - previous_count))
    }

    /// Cancels the first order of the job's first book, or else passes that book.
    fn cancel_book_order(
        &mut self,
        JobStep { key, job, selection, .. }: &mut JobStep,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<JobProgress, ApplyError> {
        let Some(book) = job.instruments.clone().next() else { return Ok(JobProgress::Complete) };
        charge_reductions(1);
        let order = step.read_book(book, |book| {
            let order =
                (book.get_order_count() > 0).then(|| book.iterate_live_orders().next())??;
            selection.add_order(book, order.session, order.order_id);
            Some((order.session, order.order_id))
        })?;
        if let Some(order) = order.filter(|_| !self.pending_skips.contains(&step.position)) {
            self.announce_job_cancel(key.1, book, order, step);
        }
        if order.is_none()
            || self.cancel_next_order(
                selection,
                (book, job.reason),
                &mut job.canceled_count,
                step,
            )?
        {
            job.instruments.start += 1;
        }
        Ok(JobProgress::Worked(1))
    }

    /// Tells the sink which order a job cancels next, unless `job_number` is 0.
    pub(crate) fn announce_job_cancel(
        &self,
        job_number: u64,
        instrument: InstrumentIndex,
        (session, order_id): (SessionId, OrderId),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if job_number > 0 {
            let symbol = self.instruments[instrument as usize].symbol;
            let event = ProtectionEvent::JobCancel { job_number, symbol, session, order_id };
            step.sink.handle_protection(step.timestamp, event);
        }
    }
}
