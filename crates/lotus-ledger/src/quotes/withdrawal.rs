//! Cancels quotes and no other orders: by session, then in order of listing, the bid first.

use crate::event_allowance::FREE_EVENT_COUNT;
use crate::protection::{Job, JobKind, JobOwner, JobProgress, Requester};
use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::BookCommand;
use lotus_types::{
    CancelReason, FirmId, OrderId, ProductKey, ProtectionEvent, RequestId, SessionId, Side, Symbol,
    charge_reductions,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The instruments of other products that count as one unit of work. It is part of the journal format.
const MAX_VISIT_COUNT: usize = 64;

/// The cursor of a withdrawal. Each visited book takes its own [`CommandPosition`](crate::CommandPosition).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    /// The instrument of the last fill, and its product. A member's request has none.
    trigger: Option<(Symbol, ProductKey)>,
    firm: FirmId,
    sessions: Vec<SessionId>,
    session_index: usize,
    next_instrument: InstrumentIndex,
}

impl Withdrawal {
    pub fn has_trigger(&self) -> bool {
        self.trigger.is_some()
    }

    /// Returns false for most instruments of other products. It needs no names.
    fn may_select_instrument(&self, symbol: Symbol) -> bool {
        self.trigger.is_none_or(|(last_symbol, product)| {
            product == ProductKey::default() || symbol.may_share_product(last_symbol)
        })
    }

    fn selects_instrument(&self, symbol: Symbol) -> bool {
        self.may_select_instrument(symbol)
            && self.trigger.is_none_or(|(_, product)| symbol.get_product() == product)
    }

    /// Returns whether the job, which has `only_side`, selects this order of its owner.
    pub fn selects_quote(
        &self,
        only_side: Option<Side>,
        symbol: Symbol,
        order_id: OrderId,
    ) -> bool {
        only_side.map_or(order_id.is_quote(), |side| order_id == OrderId::from_quote_side(side))
            && self.selects_instrument(symbol)
    }
}

impl Ledger {
    /// Starts a mass cancel of the quotes of `session`.
    pub(crate) fn start_quote_cancel(
        &mut self,
        (session, firm): (SessionId, FirmId),
        (instruments, side): (Range<InstrumentIndex>, Option<Side>),
        requester: Requester,
    ) {
        let (sessions, next_instrument) = (vec![session], instruments.start);
        let withdrawal =
            Withdrawal { trigger: None, firm, sessions, session_index: 0, next_instrument };
        let mut job = Job::new(JobKind::Quotes(withdrawal), instruments, requester);
        (job.side, job.reason) = (side, CancelReason::MassCancel);
        self.start_withdrawal(JobOwner::Session(session), job, self.get_atomic_cancel_count(firm));
    }

    /// Must follow each command and each completed continuation, so that no later order reaches the
    /// quotes of a trigger. An incoming order has then finished matching.
    #[inline(always)]
    pub(crate) fn withdraw_triggered_quotes(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if !self.quote_triggers.is_empty() && self.continuation.is_none() {
            self.start_trigger(step);
        }
    }

    #[cold]
    fn start_trigger(&mut self, step: &mut Step<'_, impl Books, impl OutputSink>) {
        let (firm, symbol) = self.quote_triggers.remove(0);
        step.sink.handle_protection(step.timestamp, ProtectionEvent::QuoteTrigger(firm, symbol));
        let (trigger, sessions) =
            (Some((symbol, symbol.get_product())), self.quotes.list_sessions(firm));
        let withdrawal =
            Withdrawal { trigger, firm, sessions, session_index: 0, next_instrument: 0 };
        let mut job =
            Job::new(JobKind::Quotes(withdrawal), 0..InstrumentIndex::MAX, Requester::Venue);
        job.reason = CancelReason::QuoteProtection;
        self.start_withdrawal(JobOwner::Firm(firm), job, self.work_limits.max_atomic_cancel_count);
    }

    fn start_withdrawal(&mut self, owner: JobOwner, job: Job, max_atomic_count: u32) {
        let max_count = self.limit_first_step(max_atomic_count);
        let number = if max_count == u64::MAX { 0 } else { self.cancel_jobs.allocate_number() };
        self.start_jobs([((owner, number), job)], max_count);
    }

    /// Withdraws the quotes of one session in one instrument, or passes some of other products.
    pub(crate) fn continue_withdrawal(
        &mut self,
        job_number: u64,
        job: &mut Job,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<JobProgress, ApplyError> {
        let JobKind::Quotes(withdrawal) = &mut job.kind else {
            unreachable!("the job has no quotes")
        };
        let Some(&session) = withdrawal.sessions.get(withdrawal.session_index) else {
            return Ok(JobProgress::Complete);
        };
        charge_reductions(4);
        let (firm, remaining) = (withdrawal.firm, withdrawal.next_instrument..job.instruments.end);
        let get_symbol = |index| self.instruments[index as usize].symbol;
        let next = self.quotes.find_bits(firm, session).and_then(|bits| {
            let mut visits = bits.iterate_instruments(remaining, job.side).zip(1..);
            visits.find(|&(index, visit_count)| {
                visit_count == MAX_VISIT_COUNT
                    || withdrawal.may_select_instrument(get_symbol(index))
            })
        });
        let Some((index, _)) = next else {
            withdrawal.session_index += 1;
            withdrawal.next_instrument = job.instruments.start;
            return Ok(match withdrawal.session_index == withdrawal.sessions.len() {
                true => JobProgress::Complete,
                false => JobProgress::Worked(1),
            });
        };
        withdrawal.next_instrument = index + 1;
        let mut count = 0;
        if withdrawal.selects_instrument(get_symbol(index)) {
            count = self.withdraw_from_book((firm, session), index, (job_number, job), step)?;
        }
        Ok(JobProgress::Worked(count.max(1)))
    }

    /// Returns the number of canceled quotes.
    fn withdraw_from_book(
        &mut self,
        (firm, session): (FirmId, SessionId),
        index: InstrumentIndex,
        (job_number, job): (u64, &mut Job),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<u64, ApplyError> {
        let mut count = 0;
        if !self.skip_if_declared(index, step)? {
            count = self.cancel_quotes(session, index, (job.side, job.reason, job_number), step)?;
            self.set_quote_bit((firm, session), (index, job.side), false);
        }
        job.canceled_count += count;
        step.position.offset += 1;
        Ok(count)
    }

    /// Must end the first step of an unfinished `job`, because the stops that the fill of a trigger has
    /// reached are activated next.
    pub(crate) fn withdraw_from_traded_book(
        &mut self,
        job_number: u64,
        job: &mut Job,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let JobKind::Quotes(Withdrawal {
            trigger: Some((symbol, _)), firm, ref sessions, ..
        }) = job.kind
            && let Some(index) = self.find_instrument(symbol)
        {
            for session in sessions.clone() {
                charge_reductions(2);
                self.withdraw_from_book((firm, session), index, (job_number, job), step)?;
            }
        }
        Ok(())
    }

    pub(crate) fn finish_withdrawal(
        &mut self,
        &Withdrawal { trigger, firm, ref sessions, .. }: &Withdrawal,
        (requester, canceled_count): (Requester, u64),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        if let Some(&session) = sessions.first() {
            self.charge_events(session, (canceled_count as usize).saturating_sub(FREE_EVENT_COUNT));
        }
        self.complete_request(requester, canceled_count, step);
        if let Some((symbol, _)) = trigger {
            charge_reductions(sessions.len());
            let kind = self.quotes.create_state_report(firm, symbol, None);
            sessions.iter().for_each(|&session| self.send_report(session, symbol, kind, step));
        }
    }

    /// Cancels every quote in an instrument that has just been halted.
    pub(crate) fn withdraw_halted_quotes(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        for session in self.quotes.list_quoting_sessions(instrument) {
            self.cancel_quotes(session, instrument, (None, CancelReason::Halt, 0), step)?;
        }
        Ok(())
    }

    /// Returns the number of canceled quotes.
    fn cancel_quotes(
        &mut self,
        session: SessionId,
        instrument: InstrumentIndex,
        (only_side, reason, job_number): (Option<Side>, CancelReason, u64),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<u64, ApplyError> {
        let (symbol, mut count) = (self.get_symbol(instrument, step.position)?, 0);
        for side in [Side::Buy, Side::Sell].into_iter().filter(|&it| only_side.unwrap_or(it) == it)
        {
            let order_id = OrderId::from_quote_side(side);
            if let Some(order) =
                step.read_book(instrument, |book| book.select_order(session, order_id))?
            {
                self.announce_job_cancel(job_number, instrument, (session, order_id), step);
                self.send_command(instrument, BookCommand::Cancel(&order, reason), step)?;
                self.publish_events(symbol, RequestId(0), step);
                count += 1;
            }
        }
        Ok(count)
    }
}
