//! Halts of the venue, operators' kill switches, and the ids that order operators' commands.
//!
//! A command that can let orders trade carries the ids that it read at its start. It is *superseded*
//! if its subject depends on a command that it did not read.

use crate::protection::{Job, JobKind, JobOwner, JobProgress, Requester};
use crate::{ApplyError, Books, InstrumentIndex, Ledger, MarketCommand, OutputSink, Step};
use lotus_types::{
    CommandIds, CommandSubject, OperatorAction, ProtectionEvent, RestrictionChange,
    RestrictionOperation, RestrictionScope, Restrictions, TradingPhase, charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Only the last id of a subject decides. The earlier ones stand in for a partition that cannot be read
/// and has missed commands. Overflow forgets the oldest, which can only cause a refusal.
const RECENT_ID_CAPACITY: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RestrictionState {
    restrictions: Restrictions,
    /// The id of a halt of the venue, and an instrument that was resumed from it by name.
    exemptions: BTreeSet<(u64, InstrumentIndex)>,
    /// The `auction_ms` of a release of the venue that the instruments have yet to follow.
    pending_resumption: Option<Option<u32>>,
    /// The commands that have changed each subject other than a restriction, oldest first.
    recent_ids: BTreeMap<CommandSubject, VecDeque<u64>>,
}

impl Ledger {
    /// Returns the partition's copy of the restrictions.
    pub fn get_restrictions(&self) -> &Restrictions {
        &self.restriction_state.restrictions
    }

    /// Returns the ids that a command for `subject` reads at its start.
    pub fn list_command_ids(&self, subject: CommandSubject) -> CommandIds {
        let mut ids = self.list_deciding_ids(subject);
        ids.extend(self.restriction_state.recent_ids.get(&subject).into_iter().flatten());
        ids
    }

    /// Returns whether `subject` depends on a command other than `command_id` and `observed_ids`.
    pub fn is_superseded(
        &self,
        subject: CommandSubject,
        command_id: u64,
        observed_ids: &CommandIds,
    ) -> bool {
        self.list_deciding_ids(subject).difference(observed_ids).any(|&id| id != command_id)
    }

    fn list_deciding_ids(&self, subject: CommandSubject) -> CommandIds {
        let RestrictionState { restrictions, recent_ids, .. } = &*self.restriction_state;
        let scope = subject.get_scope();
        let active_ids = scope.into_iter().flat_map(|scope| restrictions.iterate_active_ids(scope));
        active_ids.chain(recent_ids.get(&subject).and_then(VecDeque::back).copied()).collect()
    }

    fn record_command_id(&mut self, subject: CommandSubject, command_id: u64) {
        let ids = self.restriction_state.recent_ids.entry(subject).or_default();
        ids.retain(|&id| id != command_id);
        if ids.len() == RECENT_ID_CAPACITY {
            ids.pop_front();
        }
        ids.push_back(command_id);
    }

    /// Records that `command` is a part of the operator's request `command_id`.
    pub(crate) fn record_market_command(&mut self, command: MarketCommand, command_id: u64) {
        match command {
            _ if self.rules_version < 4 => {}
            MarketCommand::Halt(index) => {
                if let Some(instrument) = self.instruments.get(index as usize) {
                    self.record_command_id(CommandSubject::Halt(instrument.symbol), command_id);
                }
            }
            MarketCommand::Resume { .. }
            | MarketCommand::ChangeRestriction(_)
            | MarketCommand::ExemptFromHalt(..)
            | MarketCommand::ResumeVenue(_)
            | MarketCommand::CutJournal(_)
            | MarketCommand::CatchUpJournalCut(_) => {}
            _ => self.record_command_id(CommandSubject::Phase, command_id),
        }
    }

    /// Applies `action`, unless that was done or it is superseded.
    pub(crate) fn apply_ordered_action(
        &mut self,
        command_id: u64,
        action: OperatorAction,
        observed_ids: &CommandIds,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let is_superseded = |subject| self.is_superseded(subject, command_id, observed_ids);
        if self.protection.find_operator_result(command_id).is_some()
            || self.has_operator_job(command_id)
            || action.get_subject().is_some_and(is_superseded)
        {
            return Ok(());
        }
        if let Some(subject @ CommandSubject::ReferencePrice(_)) = action.get_subject() {
            self.record_command_id(subject, command_id);
        }
        for change in action.list_restriction_changes(command_id, observed_ids) {
            self.restriction_state.restrictions.apply_change(change);
        }
        self.apply_current_action(action, Requester::Operator { command_id }, step)
    }

    /// Applies `action`, unless it is a kill switch that contradicts the firm's restrictions.
    fn apply_current_action(
        &mut self,
        action: OperatorAction,
        requester: Requester,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let OperatorAction::KillSwitch { firm, is_engaged } = action
            && is_engaged != self.get_restrictions().is_restricted(RestrictionScope::Firm(firm))
        {
            self.complete_request(requester, 0, step);
            return Ok(());
        }
        step.sink.handle_protection(step.timestamp, ProtectionEvent::Operator(action));
        self.apply_operator_action(action, requester, step)
    }

    pub(crate) fn change_restriction(
        &mut self,
        change @ RestrictionChange { scope, command_id, operation }: RestrictionChange,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let state = &mut self.restriction_state;
        if !state.restrictions.apply_change(change) {
            return Ok(());
        }
        match (scope, operation) {
            (RestrictionScope::Firm(firm), _) => {
                let is_engaged = operation == RestrictionOperation::Engage;
                // The command can still be waiting for its number of canceled orders.
                let requester =
                    if is_engaged { Requester::Operator { command_id } } else { Requester::Venue };
                let action = OperatorAction::KillSwitch { firm, is_engaged };
                self.apply_current_action(action, requester, step)?;
            }
            (RestrictionScope::Venue, RestrictionOperation::Engage) => {
                self.start_venue_pass(operation, step)
            }
            (RestrictionScope::Venue, RestrictionOperation::Release { auction_ms }) => {
                state.exemptions.retain(|&(halt_id, _)| halt_id != command_id);
                state.pending_resumption = Some(auction_ms);
            }
        }
        Ok(())
    }

    pub(crate) fn exempt_from_halt(&mut self, instrument: InstrumentIndex, halt_id: u64) {
        self.restriction_state.exemptions.insert((halt_id, instrument));
    }

    /// Returns whether a halt of the venue applies to `instrument`.
    pub(crate) fn has_venue_halt(&self, instrument: InstrumentIndex) -> bool {
        let RestrictionState { restrictions, exemptions, .. } = &*self.restriction_state;
        let mut halt_ids = restrictions.iterate_active_ids(RestrictionScope::Venue);
        halt_ids.any(|halt_id| !exemptions.contains(&(halt_id, instrument)))
            && !self.instruments[instrument as usize].symbol.is_reserved()
    }

    /// Returns the command that completes a release of the venue. The leader logs it only after the
    /// overdue transitions, because a reopening auction would uncross at a late close.
    pub fn find_pending_resumption(&self) -> Option<MarketCommand> {
        self.restriction_state.pending_resumption.map(MarketCommand::ResumeVenue)
    }

    pub(crate) fn resume_venue(
        &mut self,
        auction_ms: Option<u32>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        self.restriction_state.pending_resumption = None;
        self.start_venue_pass(RestrictionOperation::Release { auction_ms }, step);
    }

    /// Returns whether a halt or resumption of all instruments has reached only some.
    pub fn is_in_venue_pass(&self) -> bool {
        self.has_job((JobOwner::Halt, 0)) || self.has_job((JobOwner::Resumption, 0))
    }

    /// Replaces an unfinished pass of the same kind.
    fn start_venue_pass(
        &mut self,
        operation: RestrictionOperation,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let owner = match operation {
            RestrictionOperation::Engage => JobOwner::Halt,
            RestrictionOperation::Release { .. } => JobOwner::Resumption,
        };
        let job =
            Job::new(JobKind::Phases(operation), self.get_instrument_range(), Requester::Venue);
        let max_count = self.limit_first_step(self.work_limits.cancel_step_length);
        self.start_jobs([((owner, 0), job)], max_count);
        self.finish_market_command(self.trading_day.get_market_phase(), step);
    }

    /// Halts or resumes the next instrument.
    pub(crate) fn continue_venue_pass(
        &mut self,
        job: &mut Job,
        operation: RestrictionOperation,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<JobProgress, ApplyError> {
        let Some(instrument) = job.instruments.next() else { return Ok(JobProgress::Complete) };
        charge_reductions(1);
        let (first_feed_number, mut work_count) = (self.feed_number, 1);
        if self.has_venue_halt(instrument) {
            work_count += self.quotes.estimate_search_cost() as u64;
            self.halt_with_all(instrument, step)?;
        } else if let RestrictionOperation::Release { auction_ms } = operation
            && self.trading_day.instruments[instrument as usize].is_halted_with_all
        {
            self.resume_instrument(instrument, auction_ms, step)?;
        }
        Ok(JobProgress::Worked(work_count + self.feed_number - first_feed_number))
    }

    /// Halts `instrument` ahead of its turn, if a halt of the venue is in progress. It must precede
    /// every command that could let the instrument trade.
    #[cold]
    pub(crate) fn follow_venue_halt(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let job = self.cancel_jobs.jobs.get(&(JobOwner::Halt, 0));
        match job.is_some_and(|job| job.instruments.contains(&instrument))
            && self.has_venue_halt(instrument)
        {
            true => self.halt_with_all(instrument, step),
            false => Ok(()),
        }
    }

    /// Leaves an earlier halt of `instrument` as it is.
    pub(crate) fn halt_with_all(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.trading_day.instruments[instrument as usize].phase != TradingPhase::Halted {
            self.set_instrument_phase(instrument, TradingPhase::Halted, step)?;
            self.trading_day.instruments[instrument as usize].is_halted_with_all = true;
        }
        Ok(())
    }

    /// Ends the halts that name `instrument`. Returns whether one of the venue remains.
    pub(crate) fn release_named_halts(&mut self, instrument: InstrumentIndex) -> bool {
        let subject = CommandSubject::Halt(self.instruments[instrument as usize].symbol);
        // A resume cannot tell these from the venue's, so it has logged exemptions for them too.
        for halt_id in self.restriction_state.recent_ids.remove(&subject).into_iter().flatten() {
            self.restriction_state.exemptions.remove(&(halt_id, instrument));
        }
        let has_venue_halt = self.has_venue_halt(instrument);
        self.trading_day.instruments[instrument as usize].is_halted_with_all |= has_venue_halt;
        has_venue_halt
    }
}
