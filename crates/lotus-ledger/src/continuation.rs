//! Commands whose cost grows with the partition's state, applied a step at a time.
//!
//! No other command of the partition is applied between two steps, so the result does not depend
//! on where a slice ends, and no snapshot holds a continuation.

use super::day_end::DayEnd;
use super::indication::PendingIndication;
use super::itch::Restatement;
use super::protection::{JobSteps, MassStatus, Sweep};
use super::quotes::QuoteSteps;
use super::risk::UncoveredOrders;
use super::uncross::Uncross;
use super::{
    ApplyError, Books, InstrumentIndex, Ledger, MarketCommand, OutputSink, RequestCommand, Step,
};
use lotus_book::{BookCommand, BookReply, Preparation};
use lotus_types::{Action, FirmId, Origin, RequestId, TimeInForce};

/// The rest of the command that is being applied.
pub(super) enum Continuation {
    Sweep(Sweep),
    JobSteps(JobSteps),
    MassStatus(MassStatus),
    Uncross(Uncross),
    Indication(Box<PendingIndication>),
    DayEnd(DayEnd),
    Quotes(Box<QuoteSteps>),
    UncoveredOrders(UncoveredOrders),
    /// The start of the ITCH session that follows a skipped day.
    DaySkip(Restatement),
    /// An incoming order with many trades.
    Match(InstrumentIndex, RequestId),
    /// The next activation of a cascade of stops.
    NextStop,
    /// An admitted request whose book is not prepared, with its firm, the session's order count and
    /// the number of its complete preparations.
    UnpreparedRequest(RequestCommand, FirmId, u32, u8),
    /// A market command whose book is not prepared.
    UnpreparedMarket(MarketCommand),
}

impl Ledger {
    /// Takes at least one step of the current command, and more until it ends or `should_yield`.
    #[cold]
    pub(super) fn continue_command(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
        should_yield: &impl Fn() -> bool,
    ) -> Result<(), ApplyError> {
        let Some(mut continuation) = self.continuation.take() else { return Ok(()) };
        while !self.apply_step(&mut continuation, step)? {
            if should_yield() {
                *self.continuation = Some(continuation);
                break;
            }
        }
        Ok(())
    }

    /// Returns whether `continuation` is complete. It may then have set another.
    fn apply_step(
        &mut self,
        continuation: &mut Continuation,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        match continuation {
            Continuation::Sweep(sweep) => self.continue_sweep(sweep, step),
            Continuation::JobSteps(steps) => self.continue_job_steps(steps, step),
            Continuation::MassStatus(status) => self.continue_mass_status(status, step),
            Continuation::Uncross(uncross) => self.continue_uncross(uncross, step),
            Continuation::Indication(pending) => self.continue_indication(pending, step),
            Continuation::DayEnd(day_end) => self.continue_day_end(day_end, step),
            Continuation::Quotes(steps) => self.continue_mass_quote(steps, step),
            Continuation::DaySkip(restatement) => self.continue_day_skip(restatement, step),
            Continuation::Match(instrument, request_id) => {
                self.continue_match(*instrument, *request_id, step)
            }
            Continuation::NextStop => self.activate_next_stop(step).map(|()| true),
            Continuation::UncoveredOrders(orders) => self.cancel_uncovered_order(orders, step),
            Continuation::UnpreparedRequest(command, firm, order_count, prepared_count) => step
                .repeat_command(|step| {
                    self.apply_action(command, (*firm, *order_count), *prepared_count, step)
                }),
            Continuation::UnpreparedMarket(command) => {
                step.repeat_command(|step| self.apply_market_command(*command, step))
            }
        }
    }

    /// Like [`prepare_book`](Self::prepare_book), for an order. The last step charges its firm.
    ///
    /// It advances `prepared_count`, and never repeats a complete preparation, which could discard
    /// the progress of the next one.
    #[cold]
    pub(super) fn prepare_action(
        &mut self,
        instrument: InstrumentIndex,
        origin: Origin,
        action: &Action,
        prepared_count: &mut u8,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if matches!(action, Action::New { options, .. } if options.terms.has_description()) {
            self.sessions.labels.session_filter.insert(origin.session);
        }
        let action = &self.add_self_trade_group(origin.session, *action).unwrap_or(*action);
        let purchase = self.protection.risk.find_market_purchase(origin, action);
        let preparations =
            [Some(Preparation::Action(origin, *action)), purchase.map(Preparation::Purchase)];
        for preparation in preparations.iter().flatten().skip((*prepared_count).into()) {
            if !self.prepare_book(instrument, preparation, step)? {
                return Ok(false);
            }
            *prepared_count += 1;
        }
        if matches!(action, Action::New { time_in_force: TimeInForce::GoodTillDate, .. })
            && !self.pending_skips.contains(&step.position)
        {
            self.announce_business_date(instrument, step)?;
        }
        if self.rules_version >= 3 && !self.pending_skips.contains(&step.position) {
            self.charge_scan(
                origin.session,
                step.read_book(instrument, |book| book.get_scan_length())?,
            );
        }
        Ok(true)
    }

    /// Takes one step of `preparation`, and returns whether the current command can be applied.
    #[cold]
    pub(super) fn prepare_book(
        &mut self,
        instrument: InstrumentIndex,
        preparation: &Preparation,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let command = BookCommand::Prepare(preparation);
        Ok(self.pending_skips.contains(&step.position)
            || self.send_command(instrument, command, step)? == BookReply::Complete)
    }

    /// Takes the next step, and returns whether it was the last. Each step has its own
    /// [`CommandPosition`](super::CommandPosition), so skipping one keeps the trades before it.
    fn continue_match(
        &mut self,
        instrument: InstrumentIndex,
        request_id: RequestId,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let command = match self.pending_skips.contains(&step.position) {
            true => BookCommand::AbandonMatch,
            false => BookCommand::ContinueMatch,
        };
        let reply = self.send_command(instrument, command, step)?;
        self.publish_events(self.get_symbol(instrument, step.position)?, request_id, step);
        self.charge_match(0);
        self.detect_volatility_halt(instrument, step.timestamp);
        self.skip_if_declared(instrument, step)?;
        step.position.offset += 1;
        Ok(reply == BookReply::Complete)
    }

    #[cold]
    pub(super) fn set_continuation(&mut self, continuation: Continuation) {
        assert!(self.continuation.is_none(), "a command has at most one continuation");
        *self.continuation = Some(Box::new(continuation));
    }
}

impl<B, S> Step<'_, B, S> {
    /// Runs `apply` at the position of the previous command, which has had no effect yet.
    fn repeat_command(
        &mut self,
        apply: impl FnOnce(&mut Self) -> Result<(), ApplyError>,
    ) -> Result<bool, ApplyError> {
        self.position.offset -= 1;
        apply(self)?;
        self.position.offset += 1;
        Ok(true)
    }
}
