//! The business date, and the expiry of good-till-date orders (`journal/auction-only-and-dated-orders.md`).
//!
//! An order expires at the end of a day that has its date. Otherwise it becomes *overdue*, and expires
//! before its instrument's next change of phase, or by a command of the leader if that comes first.
//! From rules version 5 it also expires before the next order that could trade with it.

use crate::{
    ApplyError, Books, EXPIRIES_PER_COMMAND, InstrumentIndex, Ledger, OutputSink, RequestCommand,
    Step,
};
use lotus_book::{BookCommand, OrderPool};
use lotus_types::{BookControl, BusinessDate, RequestId, Timestamp, TradingPhase};

impl Ledger {
    fn find_scheduled_date(&self) -> Option<BusinessDate> {
        self.days.find_day(self.trading_day.get_day_number())?.get_business_date()
    }

    /// Returns the date of the current day's record, or without a schedule that of `now` in UTC.
    fn get_business_date(&self, now: Timestamp) -> BusinessDate {
        let number = self.trading_day.get_day_number();
        let plan = self.days.get_register().plan.as_ref();
        let is_missed = plan.and_then(|it| it.days.first()).is_some_and(|day| day.number > number);
        let opening_date = self.trading_day.opening_date;
        match self.find_scheduled_date() {
            Some(date) => date,
            None if is_missed => opening_date,
            None => BusinessDate::from_timestamp(now).max(opening_date),
        }
    }

    /// Returns the last date that is over when the current day ends at `now`. A day without a schedule
    /// can end after midnight UTC, when the next one has yet to trade that date.
    fn get_ending_date(&self, now: Timestamp) -> BusinessDate {
        let previous_date = BusinessDate(self.get_business_date(now).0.saturating_sub(1));
        self.find_scheduled_date().unwrap_or(self.trading_day.opening_date.max(previous_date))
    }

    /// Must precede a change of the days' records, which can remove the date of a day that has opened.
    pub(crate) fn keep_scheduled_date(&mut self) {
        if let Some(date) = self.find_scheduled_date().filter(|_| self.has_day_opened()) {
            self.trading_day.opening_date = date;
        }
    }

    /// Until then the day's date can still become an earlier one.
    fn has_day_opened(&self) -> bool {
        !self.trading_day.is_awaiting_open || self.trading_day.is_ending()
    }

    /// Tells the book and the sink the business date, before the entry of a good-till-date order.
    pub(crate) fn announce_business_date(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        // Before rules version 5, the first day and that of an upgrade have no date.
        if self.trading_day.opening_date == BusinessDate::NONE {
            self.trading_day.opening_date = BusinessDate::from_timestamp(step.timestamp);
        }
        // The leader has no timer for midnight while there is no such order.
        self.trading_day.revision +=
            u64::from(step.books.get_pool().iterate_expire_dates().next().is_none());
        let date = self.get_business_date(step.timestamp);
        self.apply_control(instrument, BookControl::SetBusinessDate(date), step)
    }

    /// Returns the instruments, apart from halted ones, that have overdue orders at `now`.
    pub fn iterate_overdue_instruments(
        &self,
        pool: &OrderPool,
        now: Timestamp,
    ) -> impl Iterator<Item = InstrumentIndex> {
        let today = self.has_day_opened().then(|| self.get_business_date(now));
        (pool.iterate_expire_dates().take_while(move |&(date, _)| Some(date) < today))
            .map(|(_, index)| index)
            .filter(|&index| {
                self.trading_day.instruments[index as usize].phase != TradingPhase::Halted
            })
    }

    #[cold]
    pub(crate) fn has_overdue_orders(
        &self,
        instrument: InstrumentIndex,
        step: &Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let first_date = step.read_book(instrument, |book| book.find_first_expire_date())?;
        Ok(self.has_day_opened()
            && first_date.is_some_and(|date| date < self.get_business_date(step.timestamp)))
    }

    /// Expires the next overdue orders in the book of an order or replace. If more remain, it declines
    /// `command` and returns true.
    #[inline(never)]
    pub(crate) fn decline_if_overdue(
        &mut self,
        command: &RequestCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let (instrument, first_date) =
            (command.instrument, step.books.get_pool().find_first_expire_date());
        let state = self.trading_day.instruments.get(instrument as usize);
        if self.rules_version >= 5
            && command.action.get_created_order_id().is_some()
            && first_date.is_some_and(|date| date < self.get_business_date(step.timestamp))
            && state.is_some_and(|state| state.phase == TradingPhase::Continuous)
            && !self.pending_skips.contains(&step.position)
            && let Some((_, gateway)) = self.sessions.find_sender(command)
            && self.expire_overdue_orders(instrument, step)?
            && self.has_overdue_orders(instrument, step)?
        {
            step.sink.handle_conflict(gateway, command);
            return Ok(true);
        }
        Ok(false)
    }

    /// Expires the next overdue orders, and returns whether there were any.
    pub(crate) fn expire_overdue_orders(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let today = self.get_business_date(step.timestamp);
        Ok(self.has_overdue_orders(instrument, step)?
            && self.expire_dated_orders(instrument, (today, BusinessDate(today.0 - 1)), step)?)
    }

    /// Expires the next orders whose date ends with the day, and returns whether there were any.
    pub(crate) fn expire_ending_orders(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let date = self.get_ending_date(step.timestamp);
        Ok(step.read_book(instrument, |book| book.find_first_expire_date())?.is_some()
            && self.expire_dated_orders(instrument, (date, date), step)?)
    }

    fn expire_dated_orders(
        &mut self,
        instrument: InstrumentIndex,
        (business_date, last_expired_date): (BusinessDate, BusinessDate),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        self.apply_control(instrument, BookControl::SetBusinessDate(business_date), step)?;
        let command = BookCommand::ExpireDated(last_expired_date, EXPIRIES_PER_COMMAND);
        self.send_command(instrument, command, step)?;
        self.publish_events(self.get_symbol(instrument, step.position)?, RequestId(0), step);
        Ok(!self.events.is_empty())
    }
}
