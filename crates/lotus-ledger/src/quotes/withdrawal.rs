//! Cancels quotes and no other orders: by session, then in order of listing, the bid first.

use crate::event_allowance::FREE_EVENT_COUNT;
use crate::protection::Requester;
use crate::{ApplyError, Books, Continuation, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::BookCommand;
use lotus_types::{
    CancelReason, FirmId, OrderId, ProductKey, ProtectionEvent, RequestId, SessionId, Side, Symbol,
    charge_reductions,
};
use std::ops::Range;

/// The instruments of other products that one step passes.
const MAX_VISIT_COUNT: usize = 64;

enum Cause {
    Request(Requester, Option<Side>),
    /// The instrument of the last fill, and its product.
    Trigger(Symbol, ProductKey),
}

/// The rest of a withdrawal. Each visited book takes its own [`CommandPosition`](crate::CommandPosition).
pub(crate) struct Withdrawal {
    cause: Cause,
    firm: FirmId,
    sessions: Vec<SessionId>,
    session_index: usize,
    instruments: Range<InstrumentIndex>,
    next_instrument: InstrumentIndex,
    canceled_count: u64,
}

impl Ledger {
    /// Starts a mass cancel of the quotes of `session`.
    pub(crate) fn start_quote_cancel(
        &mut self,
        (session, firm): (SessionId, FirmId),
        (instruments, side): (Range<InstrumentIndex>, Option<Side>),
        requester: Requester,
    ) {
        self.start_withdrawal(Cause::Request(requester, side), firm, vec![session], instruments);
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
        let (cause, sessions) =
            (Cause::Trigger(symbol, symbol.get_product()), self.quotes.list_sessions(firm));
        self.start_withdrawal(cause, firm, sessions, 0..self.instruments.len() as InstrumentIndex);
    }

    fn start_withdrawal(
        &mut self,
        cause: Cause,
        firm: FirmId,
        sessions: Vec<SessionId>,
        instruments: Range<InstrumentIndex>,
    ) {
        self.set_continuation(Continuation::Withdrawal(Withdrawal {
            cause,
            firm,
            sessions,
            session_index: 0,
            next_instrument: instruments.start,
            instruments,
            canceled_count: 0,
        }));
    }

    /// Takes one step, and returns whether `withdrawal` is complete.
    pub(crate) fn continue_withdrawal(
        &mut self,
        withdrawal: &mut Withdrawal,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let firm = withdrawal.firm;
        let Some(&session) = withdrawal.sessions.get(withdrawal.session_index) else {
            self.finish_withdrawal(withdrawal, step);
            return Ok(true);
        };
        charge_reductions(4);
        for _ in 0..MAX_VISIT_COUNT {
            let next = self.quotes.find_instrument(firm, session, withdrawal.next_instrument);
            let Some(index) = next.filter(|index| withdrawal.instruments.contains(index)) else {
                withdrawal.session_index += 1;
                withdrawal.next_instrument = withdrawal.instruments.start;
                break;
            };
            withdrawal.next_instrument = index + 1;
            let symbol = self.get_symbol(index, step.position)?;
            let (reason, side) = match withdrawal.cause {
                Cause::Request(_, side) => (CancelReason::MassCancel, side),
                Cause::Trigger(last_symbol, product)
                    if (product == ProductKey::default()
                        || symbol.may_share_product(last_symbol))
                        && symbol.get_product() == product =>
                {
                    (CancelReason::QuoteProtection, None)
                }
                Cause::Trigger(..) => continue,
            };
            if !self.skip_if_declared(index, step)? {
                withdrawal.canceled_count +=
                    self.cancel_quotes(session, index, (side, reason), step)?;
                if side.is_none() {
                    self.quotes.remove_instrument(firm, session, index);
                }
            }
            step.position.offset += 1;
            break;
        }
        Ok(false)
    }

    fn finish_withdrawal(
        &mut self,
        withdrawal: &Withdrawal,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        let Withdrawal { firm, ref sessions, canceled_count, .. } = *withdrawal;
        if let Some(&session) = sessions.first() {
            self.charge_events(session, (canceled_count as usize).saturating_sub(FREE_EVENT_COUNT));
        }
        match withdrawal.cause {
            Cause::Request(requester, _) => self.complete_request(requester, canceled_count, step),
            Cause::Trigger(symbol, _) => {
                charge_reductions(sessions.len());
                let kind = self.quotes.create_state_report(firm, symbol, None);
                sessions.iter().for_each(|&session| self.send_report(session, symbol, kind, step));
            }
        }
    }

    /// Cancels every quote in an instrument that has just been halted.
    pub(crate) fn withdraw_halted_quotes(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        for session in self.quotes.list_quoting_sessions(instrument) {
            self.cancel_quotes(session, instrument, (None, CancelReason::Halt), step)?;
        }
        Ok(())
    }

    /// Returns the number of canceled quotes.
    fn cancel_quotes(
        &mut self,
        session: SessionId,
        instrument: InstrumentIndex,
        (only_side, reason): (Option<Side>, CancelReason),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<u64, ApplyError> {
        let (symbol, mut count) = (self.get_symbol(instrument, step.position)?, 0);
        for side in [Side::Buy, Side::Sell].into_iter().filter(|&it| only_side.unwrap_or(it) == it)
        {
            let order_id = OrderId::from_quote_side(side);
            if let Some(order) =
                step.read_book(instrument, |book| book.select_order(session, order_id))?
            {
                self.send_command(instrument, BookCommand::Cancel(&order, reason), step)?;
                self.publish_events(symbol, RequestId(0), step);
                count += 1;
            }
        }
        Ok(count)
    }
}
