//! Large mass cancels, which the leader logs in steps (`journal/cancel-jobs.md`).
//!
//! From its start, no order that a job selects can trade or escape: a request that would reach one is
//! declined, and so are its owner's orders. Any other command that could depend on those orders
//! first completes the job. So does a fence or an attach of the requester, after which a request
//! without a report counts as void.
//!
//! A job cancels by instrument and then by reference, so its only cursor is an instrument index.

use super::ProtectionCommand;
use super::sweep::{OrderFilter, Requester, Scope};
use crate::{
    ApplyError, Books, Command, Continuation, InstrumentIndex, Ledger, MarketCommand, OutputSink,
    RequestCommand, Step,
};
use lotus_book::{OrderPool, Owner, RestingOrder, Selection};
use lotus_types::{
    Action, CancelReason, FirmId, ProtectionAction, ProtectionEvent, SessionId, Side, Symbol,
    TimeInForce, WorkLimits, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

/// The most jobs that share one step.
const MAX_STEP_JOB_COUNT: usize = 32;
const SESSIONS_PER_REDUCTION: usize = 16;

/// The owner of a job's orders, and the job's number in the partition, from 1.
type JobKey = (Owner, u64);

#[derive(Clone, Serialize, Deserialize)]
struct Job {
    /// The books that it has yet to pass.
    instruments: Range<InstrumentIndex>,
    /// The first book that it selects.
    first_instrument: InstrumentIndex,
    side: Option<Side>,
    reason: CancelReason,
    requester: Requester,
    /// The identifiers that the outcome of a FIX request repeats.
    fix_request: Option<Box<crate::labels::PendingRequest>>,
    /// The number of the first job of the same request. The last to finish gives the outcome.
    first_number: u64,
    canceled_count: u64,
}

impl Job {
    fn create_filter(&self, books: Range<InstrumentIndex>) -> lotus_book::OrderFilter {
        let is_day_only = self.reason == CancelReason::Disconnected;
        lotus_book::OrderFilter { books, side: self.side, is_day_only }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CancelJobs {
    jobs: BTreeMap<JobKey, Job>,
    started_count: u64,
    /// Whether a session had orders of a firm that it had left, when the limits were set. A firm's
    /// orders are then those of its sessions, and one command cancels them.
    has_moved_orders: bool,
    /// The job of the last step. The jobs take turns.
    last_key: Option<JobKey>,
    /// The applied [`Command::ContinueCancels`] since this ledger was decoded.
    #[serde(skip)]
    step_count: u64,
}

impl CancelJobs {
    fn iterate_in_turn(&self) -> impl Iterator<Item = JobKey> {
        let later = self.jobs.range((self.last_key.map_or(Unbounded, Excluded), Unbounded));
        later.chain(&self.jobs).take(self.jobs.len()).map(|(&key, _)| key)
    }

    /// Returns the jobs that select orders of `session` or `firm` in `instrument`, or in any.
    fn iterate_covering(
        &self,
        session: SessionId,
        firm: FirmId,
        instrument: Option<InstrumentIndex>,
    ) -> impl Iterator<Item = &Job> {
        [Owner::Session(session), Owner::Firm(firm)]
            .into_iter()
            .flat_map(|owner| self.jobs.range((owner, 0)..=(owner, u64::MAX)))
            .map(|(_, job)| job)
            .filter(move |job| {
                instrument.is_none_or(|index| {
                    (job.first_instrument..job.instruments.end).contains(&index)
                })
            })
    }
}

/// The part of a command in which jobs cancel orders.
pub(crate) struct JobSteps {
    /// The last one is next.
    keys: Vec<JobKey>,
    /// The most orders that each cancels.
    max_count: u64,
    /// The orders that the current job may still cancel, once it has started.
    remaining_count: Option<u64>,
    stage: Stage,
    selection: Selection,
}

#[derive(Clone, Copy)]
enum Stage {
    FindBook,
    SelectBook,
    CancelOrders,
}

impl Ledger {
    /// Returns whether a job waits for [`Command::ContinueCancels`].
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

    /// Changes with every applied [`Command::ContinueCancels`].
    pub fn count_cancel_steps(&self) -> u64 {
        self.cancel_jobs.step_count
    }

    /// Indexes the orders of the next jobs until `should_yield`, so that their step need not. Returns
    /// the command for those that are ready. It changes no outcome.
    pub fn prepare_cancel_step(
        &self,
        pool: &mut OrderPool,
        should_yield: impl Fn() -> bool,
    ) -> Option<Command> {
        let mut is_ready = |(owner, _): &JobKey| {
            while !pool.group_orders(*owner) {
                if should_yield() {
                    return false;
                }
            }
            true
        };
        let keys = self.cancel_jobs.iterate_in_turn().take(MAX_STEP_JOB_COUNT);
        let job_count = keys.take_while(|key| self.continuation.is_none() && is_ready(key)).count();
        (job_count > 0).then_some(Command::ContinueCancels(job_count as u8))
    }

    /// Starts jobs for `filter` and returns true, unless it is small enough for one command.
    pub(super) fn try_start_jobs(
        &mut self,
        filter: &OrderFilter,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let max_count = self.work_limits.max_atomic_cancel_count as usize;
        let sessions = match filter.scope {
            _ if max_count == 0 || filter.instruments.is_empty() => return Ok(false),
            Scope::AllSessions | Scope::Order(..) => return Ok(false),
            Scope::Firm(_) if self.cancel_jobs.has_moved_orders => return Ok(false),
            Scope::Firm(firm) => self.sessions.firms.get_sessions(firm),
            Scope::Sessions(ref sessions) => sessions,
        };
        let Range { start, end } = filter.instruments;
        let bound = match end - start {
            1 => step.read_book(start, |book| book.get_order_count())?,
            _ => step.books.get_pool().get_order_count(),
        };
        if bound <= max_count {
            return Ok(false);
        }
        charge_reductions(sessions.len() / SESSIONS_PER_REDUCTION);
        let count_orders = |&session: &SessionId| {
            self.sessions.get(session).map_or(0, |record| record.open_order_count as usize)
        };
        if sessions.iter().map(count_orders).sum::<usize>() <= max_count {
            return Ok(false);
        }
        let owners = match filter.scope {
            Scope::Firm(firm) => vec![Owner::Firm(firm)],
            _ => Vec::from_iter(
                sessions.iter().filter(|id| count_orders(id) > 0).map(|&id| Owner::Session(id)),
            ),
        };
        let fix_request = self.sessions.labels.request.take().map(Box::new);
        let first_number = self.cancel_jobs.started_count + 1;
        for owner in owners {
            let OrderFilter { side, reason, .. } = *filter;
            let (instruments, first_instrument) = (start..end, start);
            let job = Job {
                instruments,
                first_instrument,
                side,
                reason,
                requester,
                fix_request: fix_request.clone(),
                first_number,
                canceled_count: 0,
            };
            self.cancel_jobs.started_count += 1;
            self.cancel_jobs.jobs.insert((owner, self.cancel_jobs.started_count), job);
        }
        Ok(true)
    }

    /// Returns whether an operator's command has started a job that is not complete.
    pub fn has_operator_job(&self, id: u64) -> bool {
        (self.cancel_jobs.jobs.values()).any(
            |job| matches!(job.requester, Requester::Operator { command_id } if command_id == id),
        )
    }

    /// Declines `command` and returns true if its outcome depends on an order that a job selects.
    #[cold]
    pub(crate) fn decline_if_canceling(
        &self,
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some((firm, gateway)) = self.sessions.find_sender(command) else { return Ok(false) };
        let RequestCommand { session, instrument, action, .. } = *command;
        let listed = Some(instrument).filter(|&index| (index as usize) < self.instruments.len());
        let is_covered = self.cancel_jobs.iterate_covering(session, firm, listed).next().is_some();
        let (side, limit, quantity) = match action {
            Action::New { side, price, quantity, .. } => (side, price, quantity),
            Action::Replace { side, price, quantity, .. } => (side, Some(price), quantity),
            Action::Protection(
                ProtectionAction::OrderStatus { .. } | ProtectionAction::MassStatus { .. },
            )
            | Action::MassQuote { .. }
                if is_covered =>
            {
                step.sink.handle_conflict(gateway, command);
                return Ok(true);
            }
            _ => return Ok(false),
        };
        let state = self.get_risk_state(self.risk_controls.get_scope(session, firm));
        if state.is_engaged_by_firm || state.is_engaged_by_operator || state.is_engaged_by_group {
            return Ok(false);
        }
        let symbol = self.get_symbol(instrument, step.position)?;
        let has_conflict = is_covered
            || !self.pending_skips.contains(&step.position)
                && step.read_book(instrument, |book| {
                    // A trade can activate a stop, which may be selected or reach any order.
                    let may_cascade = book.iterate_stops().next().is_some()
                        && self
                            .cancel_jobs
                            .jobs
                            .values()
                            .any(|job| job.instruments.contains(&instrument));
                    (book.iterate_reachable_orders(firm, side, limit, quantity))
                        .any(|order| may_cascade || self.is_selected((instrument, symbol), &order))
                })?;
        if has_conflict {
            step.sink.handle_conflict(gateway, command);
        }
        Ok(has_conflict)
    }

    fn is_selected(
        &self,
        (index, symbol): (InstrumentIndex, Symbol),
        order: &RestingOrder,
    ) -> bool {
        charge_reductions(1);
        self.cancel_jobs.iterate_covering(order.session, order.firm, Some(index)).any(|job| {
            job.side.unwrap_or(order.side) == order.side
                && (job.reason != CancelReason::Disconnected
                    || order.time_in_force == TimeInForce::Day
                        && !self.sessions.exempt_orders.contains_order(
                            order.session,
                            symbol,
                            order.order_id,
                        ))
        })
    }

    /// Starts to complete the jobs that must precede `command`. Returns whether there are any.
    #[cold]
    pub(crate) fn complete_jobs_before(&mut self, command: &Command) -> bool {
        use ProtectionCommand::*;
        let conflicts_with = |&(&(owner, _), job): &(&JobKey, &Job)| {
            let requester = match job.requester {
                Requester::Member { session, .. } => self.sessions.get(session),
                _ => None,
            };
            match command {
                Command::Fence { gateway, .. } => {
                    requester.is_some_and(|record| record.gateway == *gateway)
                }
                Command::Attach(_, batch) => batch.attaches.iter().any(|attach| {
                    requester.is_some_and(|record| record.session == attach.session)
                        || owner == Owner::Session(attach.session)
                }),
                Command::Market(MarketCommand::Advance(index)) => job.instruments.contains(index),
                // Output before a generation would have numbers that the lost history has used.
                Command::StartGeneration(_)
                | Command::StartGenerationWithId(..)
                | Command::DiscardRequests(_)
                | Command::Request(_)
                | Command::MassQuote(_)
                | Command::RejectUnlisted(..)
                | Command::ContinueCancels(_)
                | Command::SetPermissions(_)
                | Command::Credit(_)
                | Command::Checkpoint(..)
                | Command::CheckClaim(..)
                | Command::Expire(_)
                | Command::Site(_)
                | Command::Market(
                    MarketCommand::PublishImbalance(_) | MarketCommand::CutJournal(_),
                )
                | Command::Protection(
                    Disconnect(_)
                    | Revoke(_)
                    | RevokeFirm(..)
                    | FenceSessions(_)
                    | OrderedAction { .. }
                    | SetReferenceVersion(..)
                    | SetDays(_)
                    | SetDefaultLimits(_)
                    | OverrideLimits(..),
                ) => false,
                Command::Market(MarketCommand::ChangeRestriction(change)) => {
                    !matches!(change.scope, lotus_types::RestrictionScope::Firm(_))
                }
                _ => true,
            }
        };
        charge_reductions(self.cancel_jobs.jobs.len());
        let jobs = self.cancel_jobs.jobs.iter().filter(conflicts_with);
        let keys = Vec::from_iter(jobs.map(|(&key, _)| key));
        let has_conflict = !keys.is_empty();
        if has_conflict {
            self.start_job_steps(keys, u64::MAX);
        }
        has_conflict
    }

    /// Gives each of the next `job_count` jobs its share of a step.
    pub(crate) fn continue_cancels(&mut self, job_count: u8) {
        self.cancel_jobs.step_count += 1;
        let keys = Vec::from_iter(self.cancel_jobs.iterate_in_turn().take(job_count.into()));
        if let Some(&last_key) = keys.last() {
            self.cancel_jobs.last_key = Some(last_key);
            let max_count = u64::from(self.work_limits.cancel_step_length) / keys.len() as u64;
            self.start_job_steps(keys, max_count.max(1));
        }
    }

    fn start_job_steps(&mut self, mut keys: Vec<JobKey>, max_count: u64) {
        keys.reverse();
        let (stage, selection) = (Stage::FindBook, Selection::default());
        let steps = JobSteps { keys, max_count, remaining_count: None, stage, selection };
        self.set_continuation(Continuation::JobSteps(steps));
    }

    /// Does a bounded part of `steps`, and returns whether they are complete.
    pub(crate) fn continue_job_steps(
        &mut self,
        steps: &mut JobSteps,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some(&key @ (owner, job_number)) = steps.keys.last() else { return Ok(true) };
        let remaining_count = steps.remaining_count.get_or_insert_with(|| {
            let event = ProtectionEvent::CancelStep { job_number, max_count: steps.max_count };
            step.sink.handle_protection(step.timestamp, event);
            steps.max_count
        });
        let job = self.cancel_jobs.jobs.get_mut(&key).expect("a step's job exists");
        let (pool, book) = (step.books.get_pool(), job.instruments.start);
        let mut is_finished = false;
        match steps.stage {
            Stage::FindBook if !pool.group_orders(owner) => {}
            Stage::FindBook => {
                if let Some(book) =
                    pool.find_first_book(owner, &job.create_filter(job.instruments.clone()))
                {
                    (job.instruments.start, steps.stage) = (book, Stage::SelectBook);
                } else {
                    let Job { requester, canceled_count, first_number, .. } = *job;
                    let fix_request = job.fix_request.take();
                    self.cancel_jobs.jobs.remove(&key);
                    let is_member = matches!(requester, Requester::Member { .. });
                    let mut jobs = self.cancel_jobs.jobs.values_mut().take_while(|_| is_member);
                    if let Some(other) = jobs.find(|other| other.first_number == first_number) {
                        other.canceled_count += canceled_count;
                    } else {
                        self.sessions.labels.request = fix_request.map(|request| *request);
                        self.complete_request(requester, canceled_count, step);
                    }
                    is_finished = true;
                }
            }
            Stage::SelectBook => {
                if steps.selection.add_owner(pool, owner, &job.create_filter(book..book + 1)) {
                    steps.stage = Stage::CancelOrders;
                }
            }
            Stage::CancelOrders if steps.selection.get_next_book().is_none() => {
                (job.instruments.start, steps.stage) = (book + 1, Stage::FindBook);
            }
            Stage::CancelOrders => {
                let (reason, mut canceled_count) = (job.reason, job.canceled_count);
                let previous_count = canceled_count;
                let selection = &mut steps.selection;
                let is_skipped =
                    self.cancel_next_order(selection, (book, reason), &mut canceled_count, step)?;
                let job = self.cancel_jobs.jobs.get_mut(&key).expect("a step's job exists");
                job.canceled_count = canceled_count;
                *remaining_count -= canceled_count - previous_count;
                is_finished = *remaining_count == 0;
                if is_skipped {
                    // The next step would fail on the same order. The book is halted.
                    (job.instruments.start, steps.stage) = (book + 1, Stage::FindBook);
                    steps.selection = Selection::default();
                }
            }
        }
        if is_finished {
            steps.keys.pop();
            (steps.remaining_count, steps.stage) = (None, Stage::FindBook);
            steps.selection = Selection::default();
        }
        Ok(false)
    }
}
