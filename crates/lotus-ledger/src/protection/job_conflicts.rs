//! What may be applied between the steps of [jobs](super::cancel_jobs).
//!
//! From its start, no order that a job selects can trade or escape: a request that would reach one is
//! declined, and so are its owner's orders, and an uncross waits. A request without a report counts as
//! void after an attach, so the requester's attach is answered only after the outcome.
//!
//! Any command that is not known to be independent of a job first completes it.

use super::ProtectionCommand;
use super::cancel_jobs::{ConnectionState, Job, JobKey, JobKind, JobOwner};
use super::sweep::Requester;
use crate::{
    ApplyError, Books, Command, CreditCommand, InstrumentIndex, Ledger, MarketCommand, OutputSink,
    QuoteCommand, RequestCommand, Step,
};
use lotus_book::{BookRef, RestingOrder, StopTrigger};
use lotus_types::{
    Action, CancelReason, FirmId, GatewayId, Price, ProtectionAction, RestrictionOperation,
    RestrictionScope, SessionId, Symbol, TimeInForce, charge_reductions,
};
use std::collections::BTreeMap;

/// A book with at most this many orders is searched for selected ones. It is part of the journal format.
const MAX_SEARCHED_ORDER_COUNT: usize = 256;
const JOBS_PER_REDUCTION: usize = 8;

/// The sessions with a request that a job has yet to answer.
pub(crate) struct Requesters(BTreeMap<SessionId, Vec<JobKey>>);

impl Job {
    fn covers_book(&self, index: InstrumentIndex) -> bool {
        match self.kind {
            JobKind::Orders => (self.first_instrument..self.instruments.end).contains(&index),
            JobKind::Books | JobKind::Quotes(_) | JobKind::Exposure(_) => {
                self.instruments.contains(&index)
            }
            JobKind::Phases(_) => false,
        }
    }

    /// Returns whether `action` of its owner must wait.
    fn excludes_action(&self, action: &Action) -> bool {
        use ProtectionAction::*;
        let is_order = matches!(action, Action::New { .. } | Action::Replace { .. });
        let is_quote = matches!(action, Action::MassQuote { .. });
        let is_status =
            matches!(action, Action::Protection(OrderStatus { .. } | MassStatus { .. }));
        match &self.kind {
            JobKind::Orders => is_order || is_quote || is_status,
            JobKind::Books => is_order,
            JobKind::Quotes(withdrawal) if withdrawal.has_trigger() => {
                matches!(action, Action::Protection(ResetQuoteProtection { .. }))
            }
            JobKind::Quotes(_) => is_quote || is_status,
            JobKind::Phases(_) => false,
            JobKind::Exposure(_) => {
                is_order
                    || is_quote
                    || matches!(action, Action::Protection(SetLimit { .. } | RiskStatus { .. }))
            }
        }
    }

    /// Returns whether it is an `Orders` job that may not have indexed the orders of its owner.
    fn awaits_first_step(&self) -> bool {
        matches!(self.kind, JobKind::Orders)
            && (self.canceled_count, self.instruments.start) == (0, self.first_instrument)
    }

    fn find_requester(&self) -> Option<SessionId> {
        match self.requester {
            Requester::Member { session, .. } => Some(session),
            Requester::Operator { .. } | Requester::Venue => None,
        }
    }
}

/// Returns whether trades at `prices` would activate a stop of `book`.
fn triggers_stop(book: BookRef, prices: [Price; 2]) -> bool {
    let prices = prices[0].min(prices[1])..=prices[0].max(prices[1]);
    let mut trigger = StopTrigger::new(&prices, book.get_last_sequence());
    book.find_triggered_stop([&mut trigger].into_iter()).is_some()
}

impl Ledger {
    fn iterate_owner_jobs(&self, owner: JobOwner) -> impl Iterator<Item = &Job> {
        self.cancel_jobs.jobs.range((owner, 0)..=(owner, u64::MAX)).map(|(_, job)| job)
    }

    /// Returns the jobs that may select orders of `session` or `firm` in `instrument`, or in any.
    fn iterate_covering_jobs(
        &self,
        (session, firm): (SessionId, FirmId),
        instrument: Option<InstrumentIndex>,
    ) -> impl Iterator<Item = &Job> {
        [JobOwner::Session(session), JobOwner::Firm(firm), JobOwner::AllFirms]
            .into_iter()
            .flat_map(|owner| self.iterate_owner_jobs(owner))
            .filter(move |job| instrument.is_none_or(|index| job.covers_book(index)))
    }

    fn iterate_jobs(&self) -> impl Iterator<Item = (&JobKey, &Job)> {
        charge_reductions(self.cancel_jobs.jobs.len() / JOBS_PER_REDUCTION);
        self.cancel_jobs.jobs.iter()
    }

    /// Declines `command` and returns true if its outcome depends on a job.
    #[cold]
    pub(crate) fn decline_if_canceling(
        &self,
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let Some((firm, gateway)) = self.sessions.find_sender(command) else { return Ok(false) };
        let has_conflict = self.has_conflict(command, firm, step)?;
        if has_conflict {
            step.sink.handle_conflict(gateway, command);
        }
        Ok(has_conflict)
    }

    fn has_conflict(
        &self,
        &RequestCommand { session, instrument, action, .. }: &RequestCommand,
        firm: FirmId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        // Its report would precede the position at which the connection starts.
        if self.cancel_jobs.replaced_sessions.contains(&session) {
            return Ok(true);
        }
        let listed = Some(instrument).filter(|&index| (index as usize) < self.instruments.len());
        let is_excluded = self
            .iterate_covering_jobs((session, firm), listed)
            .any(|job| job.excludes_action(&action));
        let (side, limit, quantity) = match action {
            Action::New { side, price, quantity, .. } => (side, price, quantity),
            Action::Replace { side, price, quantity, .. } => (side, Some(price), quantity),
            Action::Cancel { .. } | Action::MassQuote { .. } | Action::Protection(_) => {
                return Ok(is_excluded);
            }
        };
        let state = self.get_risk_state(self.risk_controls.get_scope(session, firm));
        if state.is_engaged_by_firm || state.is_engaged_by_operator || state.is_engaged_by_group {
            return Ok(false);
        }
        let symbol = self.get_symbol(instrument, step.position)?;
        let is_waiting = matches!(action, Action::New { time_in_force, options, .. }
            if options.terms.is_stop() || time_in_force.is_auction_only());
        if is_excluded
            || is_waiting && self.rules_version >= 5
            || self.pending_skips.contains(&step.position)
        {
            return Ok(is_excluded);
        }
        let (is_reached, may_cascade) = step.read_book(instrument, |book| {
            let mut prices = None;
            let is_reached =
                book.iterate_reachable_orders(firm, side, limit, quantity).any(|order| {
                    prices.get_or_insert([order.price; 2])[1] = order.price;
                    self.is_selected((instrument, symbol), &order)
                });
            let may_cascade = prices.is_some_and(|prices| match self.rules_version {
                ..5 => book.iterate_stops().next().is_some(),
                _ => {
                    triggers_stop(book, prices)
                        || self.interrupted_cascades.contains_key(&instrument)
                }
            });
            (is_reached, may_cascade)
        })?;
        // An activated stop may be selected, or reach any order of its book.
        Ok(is_reached
            || may_cascade
                && match self.rules_version {
                    ..5 => {
                        self.iterate_jobs().any(|(_, job)| job.instruments.contains(&instrument))
                    }
                    _ => self.may_select_in_book(instrument, step)?,
                })
    }

    /// Declines `command` and returns true if an entry names a book that a job is emptying.
    #[cold]
    pub(crate) fn decline_if_emptying(
        &self,
        QuoteCommand { request, entries }: &QuoteCommand,
        sink: &mut impl OutputSink,
    ) -> bool {
        let has_conflict = self.iterate_owner_jobs(JobOwner::AllFirms).any(|job| {
            charge_reductions(entries.len() / 4);
            (entries.iter().filter_map(|entry| self.find_instrument(entry.symbol)))
                .any(|index| job.covers_book(index))
        });
        let sender = self.sessions.find_sender(request).filter(|_| has_conflict);
        sender.map(|(_, gateway)| sink.handle_conflict(gateway, request)).is_some()
    }

    fn is_selected(
        &self,
        (index, symbol): (InstrumentIndex, Symbol),
        order: &RestingOrder,
    ) -> bool {
        charge_reductions(1);
        let RestingOrder { session, firm, order_id, .. } = *order;
        self.iterate_covering_jobs((session, firm), Some(index)).any(|job| match &job.kind {
            JobKind::Quotes(withdrawal) => withdrawal.selects_quote(job.side, symbol, order_id),
            _ => {
                job.side.unwrap_or(order.side) == order.side
                    && (job.reason != CancelReason::Disconnected
                        || order.time_in_force == TimeInForce::Day
                            && !self
                                .sessions
                                .exempt_orders
                                .contains_order(session, symbol, order_id))
            }
        })
    }

    /// Returns false if no job selects an order in `instrument`. It can err only for a large book.
    #[cold]
    pub(crate) fn may_select_in_book(
        &self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let symbol = self.get_symbol(instrument, step.position)?;
        let result = step.read_book(instrument, |book| {
            (book.get_order_count() <= MAX_SEARCHED_ORDER_COUNT).then(|| {
                book.iterate_live_orders().any(|it| self.is_selected((instrument, symbol), &it))
            })
        })?;
        let pool = step.books.get_pool();
        let mut may_select = |(key, job): (&JobKey, &Job)| match (&job.kind, key.0.to_order_owner())
        {
            (JobKind::Orders, Some(owner)) if !job.awaits_first_step() => {
                // Only the orders that have entered other books since its last step are left.
                while !pool.group_orders(owner) {}
                pool.find_first_book(owner, &job.create_filter(instrument..instrument + 1))
                    .is_some()
            }
            _ => true,
        };
        Ok(result.unwrap_or_else(|| {
            let jobs = self.iterate_jobs().filter(|(_, job)| job.instruments.contains(&instrument));
            jobs.filter(|(_, job)| job.covers_book(instrument)).any(&mut may_select)
        }))
    }

    /// Returns the sessions whose attaches [`defer_attach`](Self::defer_attach) must examine.
    pub(crate) fn list_requesters(&self) -> Requesters {
        let mut requesters = BTreeMap::<_, Vec<_>>::new();
        for (&key, job) in self.iterate_jobs().take_while(|_| self.rules_version >= 5) {
            if let Some(session) = job.find_requester() {
                requesters.entry(session).or_default().push(key);
            }
        }
        Requesters(requesters)
    }

    /// Follows a successful attach of `session`. Returns whether it must be repeated, because its
    /// reply would let a request count as void that a job has yet to answer.
    #[inline]
    pub(crate) fn defer_attach(
        &mut self,
        requesters: &Requesters,
        session: SessionId,
        is_new_login: bool,
    ) -> bool {
        let mut is_deferred = false;
        for key in requesters.0.get(&session).into_iter().flatten() {
            let job = self.cancel_jobs.jobs.get_mut(key).expect("an attach ends no job");
            if is_new_login {
                job.connection_state = ConnectionState::Replaced;
                self.cancel_jobs.replaced_sessions.insert(session);
            }
            is_deferred |= job.connection_state != ConnectionState::Current;
        }
        is_deferred
    }

    /// Follows the outcome of a job whose requester has logged in again. The new connection starts
    /// after it.
    pub(super) fn release_connection(&mut self, session: SessionId) {
        self.sessions.advance_initial_position(session);
        if self.iterate_jobs().all(|(_, job)| job.find_requester() != Some(session)) {
            self.cancel_jobs.replaced_sessions.remove(&session);
        }
    }

    /// Follows a fence of `gateway`. Returns whether a job has yet to answer one of its requests.
    pub(crate) fn fence_requesters(&mut self, gateway: GatewayId) -> bool {
        let mut has_requester = false;
        for job in self.cancel_jobs.jobs.values_mut() {
            let record = job.find_requester().and_then(|session| self.sessions.get(session));
            if record.is_some_and(|record| record.gateway == gateway) {
                job.connection_state = job.connection_state.max(ConnectionState::Fenced);
                has_requester = true;
            }
        }
        has_requester
    }

    /// Starts the work of the jobs that must precede `command`. Returns whether there is any.
    #[cold]
    pub(crate) fn complete_jobs_before(
        &mut self,
        command: &Command,
        step: &Step<'_, impl Books, impl OutputSink>,
    ) -> bool {
        let jobs =
            self.iterate_jobs().filter(|&(key, job)| self.must_precede((key.0, job), command));
        let (mut keys, mut max_count) = (Vec::from_iter(jobs.map(|(&key, _)| key)), u64::MAX);
        // `may_select_in_book` must not let jobs that select nothing postpone an uncross for ever.
        if let (true, &Command::Market(MarketCommand::Advance(index))) = (keys.is_empty(), command)
        {
            let jobs = self
                .iterate_jobs()
                .filter(|it| it.1.awaits_first_step() && it.1.covers_book(index));
            keys.extend(jobs.map(|(&key, _)| key));
            let is_large = |book: BookRef| book.get_order_count() > MAX_SEARCHED_ORDER_COUNT;
            if !keys.is_empty() && step.books.read_book(index, is_large) != Some(true) {
                keys.clear();
            }
            max_count = 1;
        }
        let has_conflict = !keys.is_empty();
        if has_conflict {
            self.start_job_steps(keys, max_count, false);
        }
        has_conflict
    }

    /// Returns whether `job` must be complete before `command`.
    fn must_precede(&self, (owner, job): (JobOwner, &Job), command: &Command) -> bool {
        use MarketCommand::*;
        use ProtectionCommand::*;
        let is_version_4 = self.rules_version < 5;
        let requester = job.find_requester().filter(|_| is_version_4);
        match command {
            Command::Fence { gateway, .. } => (requester.and_then(|it| self.sessions.get(it)))
                .is_some_and(|record| record.gateway == *gateway),
            Command::Attach(_, batch) => batch.attaches.iter().any(|attach| {
                // An ordinary login ends the exemptions from a cancel on disconnect.
                let ends_exemptions = || {
                    job.reason == CancelReason::Disconnected
                        && self.sessions.exempt_orders.contains_session(attach.session)
                };
                requester == Some(attach.session)
                    || owner == JobOwner::Session(attach.session)
                        && (is_version_4 || ends_exemptions())
            }),
            // An auction that has not ended soon after its day is abandoned.
            &Command::Market(Advance(index)) => {
                let day = &self.trading_day;
                job.instruments.contains(&index)
                    && (is_version_4
                        || day.is_ending()
                            && day.instruments[index as usize].phase.get_auction().is_some())
            }
            Command::Credit(CreditCommand::FinishSynchronization { .. }) => {
                matches!(job.kind, JobKind::Exposure(_))
            }
            Command::Market(ChangeRestriction(change)) if is_version_4 => {
                change.scope == RestrictionScope::Venue
            }
            Command::Protection(OperatorMarket { .. }) if is_version_4 => true,
            Command::Market(ChangeRestriction(change))
            | Command::Protection(OperatorMarket {
                command: Some(ChangeRestriction(change)),
                ..
            }) => {
                (owner, change.scope) == (JobOwner::Halt, RestrictionScope::Venue)
                    && change.operation != RestrictionOperation::Engage
            }
            &Command::Protection(OperatorMarket { command, .. }) => {
                command.is_some_and(|it| self.must_precede((owner, job), &Command::Market(it)))
            }
            // Output before a generation would have numbers that the lost history has used.
            Command::StartGeneration(_)
            | Command::StartGenerationWithId(..)
            | Command::DiscardRequests(_)
            | Command::Request(_)
            | Command::MassQuote(_)
            | Command::MassQuoteWithUnlistedNames(_)
            | Command::RejectUnlisted(..)
            | Command::RejectUnlistedName(_)
            | Command::ContinueCancels(_)
            | Command::ContinueJobs(_)
            | Command::SetPermissions(_)
            | Command::Credit(_)
            | Command::CompleteUpgrade(_)
            | Command::RecordFailedReplaces(..)
            | Command::Checkpoint(..)
            | Command::CheckClaim(..)
            | Command::Expire(_)
            | Command::Site(_)
            | Command::Market(PublishImbalance(_) | CutJournal(_))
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
            // None of these makes a trade.
            Command::Market(
                Day(..)
                | Halt(_)
                | Resume { .. }
                | ResumeVenue(_)
                | ExemptFromHalt(..)
                | SetRules(_)
                | ExpireOverdue(_)
                | CatchUpJournalCut(_),
            )
            | Command::Protection(
                UpdateListing(_)
                | Delist(_)
                | SetSettings(_)
                | SetInitialPrice(..)
                | RemoveInitialPrice(_)
                | AttemptBreak(_)
                | AttemptAuctionBreak(_),
            ) => is_version_4,
            _ => true,
        }
    }
}
