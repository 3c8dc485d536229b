//! The business date, and the expiry of good-till-date orders (`journal/auction-only-and-dated-orders.md`).
//!
//! An order expires at the end of a day that has its date. If no day has, it expires before its
//! instrument's first change of phase on a later date, so it never trades on one.

use crate::{ApplyError, Books, EXPIRIES_PER_COMMAND, InstrumentIndex, Ledger, OutputSink, Step};
use lotus_book::BookCommand;
use lotus_types::{BookControl, BusinessDate, RequestId};

impl Ledger {
    /// Returns the date of the current day's record, or else the date in UTC on which the last day opened.
    fn get_business_date(&self) -> BusinessDate {
        let day = self.days.find_day(self.trading_day.get_day_number());
        day.and_then(lotus_days::DayRecord::get_business_date)
            .unwrap_or(self.trading_day.opening_date)
    }

    /// Tells the book and the sink the business date.
    pub(crate) fn announce_business_date(
        &mut self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        // The first day, and that of an upgrade, have had no opening.
        if self.trading_day.opening_date == BusinessDate::NONE {
            self.trading_day.opening_date = BusinessDate::from_timestamp(step.timestamp);
        }
        self.apply_control(instrument, BookControl::SetBusinessDate(self.get_business_date()), step)
    }

    /// Returns whether `instrument` has an order whose date is before that of a day which has opened.
    #[cold]
    pub(crate) fn has_overdue_orders(
        &self,
        instrument: InstrumentIndex,
        step: &Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let first_date = step.read_book(instrument, |book| book.find_first_expire_date())?;
        // The date of a day that has not opened can still become an earlier one.
        Ok((!self.trading_day.is_awaiting_open || self.trading_day.is_ending())
            && first_date.is_some_and(|date| date < self.get_business_date()))
    }

    /// Expires the next orders whose date has passed, or with `is_day_over` is the current one too.
    /// Returns whether there were any.
    pub(crate) fn expire_dated_orders(
        &mut self,
        (instrument, is_day_over): (InstrumentIndex, bool),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        if step.read_book(instrument, |book| book.find_first_expire_date())?.is_none() {
            return Ok(false);
        }
        self.announce_business_date(instrument, step)?;
        let last_date =
            BusinessDate(self.get_business_date().0.saturating_sub((!is_day_over).into()));
        self.send_command(
            instrument,
            BookCommand::ExpireDated(last_date, EXPIRIES_PER_COMMAND),
            step,
        )?;
        self.publish_events(self.get_symbol(instrument, step.position)?, RequestId(0), step);
        Ok(!self.events.is_empty())
    }
}
