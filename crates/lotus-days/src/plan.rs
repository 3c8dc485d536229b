//! The numbered days that the control group has issued.

use crate::calendar::iterate_days;
use crate::{Stage, TradingCalendar, TradingHours};
use jiff::civil::Date;
use lotus_types::{BusinessDate, Timestamp, Transition};
use serde::{Deserialize, Serialize};

/// The days ahead that a plan has, and so how many open without the control group.
const FUTURE_DAY_COUNT: usize = 7;

/// One trading day. It is part of the journal format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayRecord {
    /// The day number, which names its trade file, archive and ITCH session.
    pub number: u32,
    /// The business date. A day that opened without a schedule has none.
    pub date: Option<Date>,
    /// Its transitions.
    pub hours: TradingHours,
    /// Whether it was inserted for an operator, who alone can open it.
    pub is_extra: bool,
}

impl DayRecord {
    /// Returns `date` as orders name it.
    pub fn get_business_date(&self) -> Option<BusinessDate> {
        let date = self.date?;
        BusinessDate::from_parts(date.year().into(), date.month() as u32, date.day() as u32).ok()
    }
}

/// Consecutive days. An empty plan holds an undated day without hours for every number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayPlan {
    /// In order of number. The days before the first have ended.
    pub days: Vec<DayRecord>,
    /// The first day to which the last change of the schedule applies.
    pub first_changed_number: u32,
    /// When that change was made.
    pub change_time: Timestamp,
    /// The date of the last day with hours that had ended at a change.
    pub last_ended_date: Option<Date>,
    /// The dates that keep their hours, or stay without any, because a change has started on the
    /// [next day](crate::ScheduleStart::NextDay). `None` stands for an undated day.
    pub exempt_dates: Vec<Option<Date>>,
}

/// What an operator does with a day. The order is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DayAction {
    /// Opens it.
    Open,
    /// Ends it.
    End,
}

/// A future transition of a [`DayPlan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledTransition {
    /// When it is due.
    pub time: jiff::Timestamp,
    /// What it does.
    pub transition: Transition,
}

impl DayPlan {
    /// Returns the record of day `number`.
    pub fn find_day(&self, number: u32) -> Option<&DayRecord> {
        self.days.get(number.checked_sub(self.days.first()?.number)? as usize)
    }

    /// Returns when day `number` ends, which is at the latest when the next one starts.
    pub(crate) fn find_end_time(&self, number: u32) -> Option<Timestamp> {
        let next_start_time = self.find_day(number + 1).and_then(|day| day.hours.get_start_time());
        self.find_day(number)?.hours.end_time.into_iter().chain(next_start_time).min()
    }

    pub(crate) fn has_ended(&self, number: u32, time: Timestamp) -> bool {
        self.find_end_time(number).is_some_and(|end_time| end_time <= time)
    }

    /// Returns the transition of day `number` that follows `stage`.
    pub(crate) fn find_transition(
        &self,
        number: u32,
        stage: Option<Stage>,
    ) -> Option<(Timestamp, Transition)> {
        let mut stages = self.find_day(number)?.hours.get_stages().iter();
        match stages.find(|&&(_, next)| Some(next) > stage) {
            Some(&(time, next)) => Some((time, Transition::EnterPhase(next.get_phase()))),
            None => Some((self.find_end_time(number)?, Transition::EndDay)),
        }
    }

    /// Returns whether day `number` must become an extra day, so that an operator's `action` at `now`
    /// consumes no scheduled day.
    pub fn needs_extra_day(
        &self,
        (number, action): (u32, DayAction),
        calendar: &dyn TradingCalendar,
        now: Timestamp,
    ) -> bool {
        let today = Some(calendar.get_date(now));
        match self.find_day(number) {
            Some(day) => {
                !day.is_extra
                    && day.hours.get_start_time() > Some(now)
                    && (action == DayAction::End || day.date > today)
            }
            None => self.days.last().is_some_and(|last| last.date >= today),
        }
    }

    /// Returns the last date whose hours the plan has used. An extra day without hours uses none.
    pub(crate) fn find_last_date(&self) -> Option<Date> {
        let day = self.days.last()?;
        if day.hours == TradingHours::default() {
            self.last_ended_date.min(day.date)
        } else {
            day.date
        }
    }

    /// Removes day `number` and the later ones, and all earlier ones but the last.
    pub(crate) fn keep_previous_day(&mut self, number: u32) {
        let ended = self
            .days
            .iter()
            .rfind(|day| day.number < number && day.hours != TradingHours::default());
        self.last_ended_date = ended.map_or(self.last_ended_date, |day| day.date);
        self.days.retain(|day| day.number + 1 == number);
    }

    /// Returns the first day of `calendar` that can follow the plan and ends after `start_time`.
    pub(crate) fn find_next_day(
        &self,
        calendar: &dyn TradingCalendar,
        start_time: Timestamp,
    ) -> Option<(Date, TradingHours)> {
        iterate_days(calendar, start_time, self.find_last_date())
            .find(|&(date, _)| !self.exempt_dates.contains(&Some(date)))
    }

    /// Appends the days of `calendar` that end after `start_time`, until enough are ahead of `now`.
    /// An empty plan continues at `first_number`.
    pub(crate) fn append_days(
        &mut self,
        calendar: &dyn TradingCalendar,
        first_number: u32,
        (start_time, now): (Timestamp, Timestamp),
    ) {
        let is_future = |day: &&DayRecord| day.hours.get_start_time() > Some(now);
        self.append_days_while(calendar, first_number, start_time, |plan| {
            plan.days.iter().filter(is_future).count() < FUTURE_DAY_COUNT
        });
    }

    /// Like [`append_days`](Self::append_days), as long as `needs_day`.
    pub(crate) fn append_days_while(
        &mut self,
        calendar: &dyn TradingCalendar,
        first_number: u32,
        start_time: Timestamp,
        needs_day: impl Fn(&Self) -> bool,
    ) {
        while needs_day(self)
            && let Some((date, hours)) = self.find_next_day(calendar, start_time)
        {
            let number = self.days.last().map_or(first_number, |day| day.number + 1);
            self.days.push(DayRecord { number, date: Some(date), hours, is_extra: false });
        }
    }
}
