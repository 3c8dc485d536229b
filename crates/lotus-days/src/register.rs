//! The control group's side: the one record that all changes of the days compare and set.

use crate::calendar::iterate_days;
use crate::{DayAction, DayPlan, DayRecord, TradingCalendar, TradingHours};
use jiff::civil::Date;
use lotus_types::{Timestamp, TradingPhase};
use serde::{Deserialize, Serialize};

/// The scheduled days of a longer outage get no numbers.
const MAX_COUNTED_OUTAGE_NS: u64 = 31 * 86_400 * 1_000_000_000;

/// The venue's days. It and the types of its fields are part of the journal format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayRegister {
    /// `None` until [`issue_first_days`](Self::issue_first_days). A partition then keeps its own.
    pub plan: Option<DayPlan>,
    /// The last day that every partition must end whatever its clock shows, because one has.
    pub last_end: DayEnd,
    /// The recall in progress.
    pub recall: Option<Recall>,
}

/// Identifies one state of a [`DayRegister`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterVersion {
    /// A restored journal comes from another cluster, whose versions are unrelated.
    pub cluster_id: [u8; 16],
    /// The version of the control group's record, or 0 if there is none.
    pub version: u64,
}

/// The end of one day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayEnd {
    /// The day, or 0 for none.
    pub day_number: u32,
    /// An auction that has not uncrossed by this time is abandoned.
    pub uncross_deadline: Timestamp,
}

impl DayEnd {
    /// Returns the end that the schedule makes at `time`. Its 5 s for an uncross exceed a failover.
    pub fn from_schedule(day_number: u32, time: Timestamp) -> Self {
        Self { day_number, uncross_deadline: Timestamp(time.0.saturating_add(5_000_000_000)) }
    }

    /// Returns the end that an operator requests at `time`. Its 10 minutes exceed any uncross.
    pub fn from_request(day_number: u32, time: Timestamp) -> Self {
        Self { day_number, uncross_deadline: Timestamp(time.0.saturating_add(600_000_000_000)) }
    }
}

/// Asks every partition to give back the days that it has not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// Differs from that of every earlier recall, whose reports are void.
    pub id: u64,
    /// The change that waits for it.
    pub purpose: RecallPurpose,
}

/// A change that needs a [`Recall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecallPurpose {
    /// [`DayRegister::issue_first_days`].
    FirstDays,
    /// [`DayRegister::insert_extra_day`] with this day number.
    ExtraDay(u32, DayAction),
    /// What cluster version 4 has in place of [`Schedule`](Self::Schedule), with the command's id.
    Command(u64),
    /// [`DayRegister::change_hours`] or [`DayRegister::change_schedule`], from cluster version 5.
    Schedule {
        /// The operator's command.
        command_id: u64,
        /// From this time on, a partition neither trades nor makes a transition. The first recall
        /// of a command has none, so that it stops no partition unless all answer.
        hold_time: Option<Timestamp>,
    },
}

/// A partition's answer to a [`Recall`], or the merged answers of all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayPosition {
    /// The last day that has ended or is ending. The other fields describe the next one.
    pub last_end: DayEnd,
    /// Whether the day has opened.
    pub has_opened: bool,
    /// Whether its date is final: its hours have started, or it is an extra day that has opened.
    pub is_bound: bool,
    /// Its phase, unless the schedule or the creation of the venue has set that.
    pub manual_phase: Option<TradingPhase>,
    /// The partition's own plan, for [`RecallPurpose::FirstDays`].
    pub plan: Option<DayPlan>,
    /// How far a log of formats 1 to 3 has followed its schedule, until it gets a plan.
    pub legacy_time: Option<Timestamp>,
    /// Whether only the partition's own hours have caused `last_end`.
    pub is_end_scheduled: bool,
    /// The [`DayEnd::uncross_deadline`] that its plan gives the day, if that has the day.
    pub planned_deadline: Option<Timestamp>,
    /// In merged answers, the later days that a partition has bound or ended while the others continue
    /// this one, each with its record if an answer has that.
    pub later_days: Vec<Option<DayRecord>>,
}

impl DayPosition {
    fn get_day_number(&self) -> u32 {
        self.last_end.day_number + 1
    }

    fn find_day(&self, number: u32) -> Option<&DayRecord> {
        self.plan.as_ref()?.find_day(number)
    }

    fn is_manually_closed(&self) -> bool {
        matches!(self.manual_phase, Some(TradingPhase::Closed | TradingPhase::ClosingAuction))
    }

    /// Returns whether `other` has ended this day by hours that this partition's plan has replaced.
    fn continues_day_of(&self, other: &Self) -> bool {
        other.is_end_scheduled
            && self.get_day_number() < other.get_day_number()
            && self.planned_deadline > Some(other.last_end.uncross_deadline)
    }

    /// Returns the position of the venue. It is that of its most advanced partition, not counting
    /// those that have missed later hours for a day which another one continues.
    pub fn merge_positions(positions: impl IntoIterator<Item = Self>) -> Self {
        let get_key = |it: &Self| {
            let flags = (it.is_bound, it.has_opened, it.is_manually_closed());
            (it.get_day_number(), flags, it.manual_phase.is_some(), it.legacy_time)
        };
        let positions = Vec::from_iter(positions);
        let (early_positions, others): (Vec<_>, Vec<_>) = (positions.iter())
            .partition(|position| positions.iter().any(|other| other.continues_day_of(position)));
        let mut venue = others.into_iter().cloned().max_by_key(get_key).unwrap_or_default();
        let number = venue.get_day_number();
        let leading = early_positions.into_iter().max_by_key(|position| get_key(position));
        if let Some(leading) = leading.filter(|leading| leading.get_day_number() > number) {
            venue.is_bound = true;
            let later_numbers = number + 1..leading.get_day_number() + u32::from(leading.is_bound);
            let find_record = |number| match (venue.find_day(number), leading.find_day(number)) {
                // `leading` has fixed the date, but may have missed the current hours.
                (Some(day), Some(bound_day)) if day.date != bound_day.date => Some(bound_day),
                (day, bound_day) => day.or(bound_day),
            };
            venue.later_days = later_numbers.map(|number| find_record(number).cloned()).collect();
        }
        venue
    }
}

/// An operator's choice of the first day of a new schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ScheduleStart {
    /// Hours that are in progress apply, even to a closed market or on a date whose day has ended.
    Now,
    /// Today's hours and those in progress do not apply, and the current day keeps those that it
    /// has. That also holds for later changes, unless one starts [`Now`](Self::Now).
    NextDay,
}

/// Why a new schedule cannot apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    /// It would open a market that an operator may have closed for the day.
    #[error(
        "the market phase is {current_phase}, but the new schedule has {scheduled_phase} now; \
         nothing was changed. Add `--start now` to `lotus admin set` to enter that phase, or \
         `--start next-day` to omit {date}"
    )]
    AmbiguousStart {
        /// The phase that the operator has set.
        current_phase: TradingPhase,
        /// The phase of the new schedule at this time.
        scheduled_phase: TradingPhase,
        /// The business date of that phase.
        date: Date,
    },
    /// It could change the date of a day that a partition has started too early.
    #[error(
        "a partition has missed the later hours of day {day_number} and started another day; \
         nothing was changed. Repeat the command once day {day_number} has ended everywhere"
    )]
    DifferentDays {
        /// The day that the other partitions continue.
        day_number: u32,
    },
}

fn get_lookback_time(now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_sub(MAX_COUNTED_OUTAGE_NS))
}

/// Gives `day` the hours that `calendar` has for its date, if it has any.
fn update_hours(day: &mut DayRecord, calendar: &dyn TradingCalendar, now: Timestamp) {
    if let Some((date, hours)) = day.date.and_then(|date| calendar.find_day(date))
        && day.date == Some(date)
        && !day.hours.has_ended(now)
        && day.hours != TradingHours::default()
    {
        day.hours = delay_end(hours, now);
    }
}

/// Continues `plan` after the current day with [`DayPosition::later_days`], which keep their dates.
fn keep_later_days(
    plan: &mut DayPlan,
    position: &DayPosition,
    calendar: &dyn TradingCalendar,
    now: Timestamp,
) {
    let current_number = position.get_day_number();
    if position.later_days.is_empty() || plan.find_day(current_number).is_none() {
        return;
    }
    plan.days.retain(|day| day.number <= current_number);
    for (number, record) in (current_number + 1..).zip(&position.later_days) {
        // A day whose date is unknown ends without opening, so its number gets no second date.
        let mut day = record.clone().unwrap_or_else(|| DayRecord {
            number,
            date: plan.days.last().and_then(|previous| previous.date),
            hours: TradingHours { segments: Vec::new(), end_time: Some(now) },
            is_extra: false,
        });
        if !plan.exempt_dates.contains(&day.date) {
            update_hours(&mut day, calendar, now);
        }
        plan.days.push(day);
    }
    plan.append_days(calendar, current_number, (now, now));
}

/// An end that a change puts into the past is due now, so that the closing auction uncrosses.
fn delay_end(hours: TradingHours, now: Timestamp) -> TradingHours {
    TradingHours { end_time: hours.end_time.map(|end_time| end_time.max(now)), ..hours }
}

impl DayRegister {
    /// Records that a partition has ended a day. Returns whether that is new.
    pub fn record_end(&mut self, end: DayEnd) -> bool {
        let is_new = end.day_number > self.last_end.day_number;
        if is_new {
            self.last_end = end;
        }
        is_new
    }

    /// Appends the days that are due at `now`, and returns whether there were any.
    pub fn extend_plan(&mut self, calendar: &dyn TradingCalendar, now: Timestamp) -> bool {
        let (Some(plan), None) = (&mut self.plan, self.recall) else { return false };
        let previous_count = plan.days.len();
        if previous_count > 0 {
            plan.append_days(calendar, 0, (get_lookback_time(now), now));
        }
        if plan.days.len() == previous_count {
            return false;
        }
        let ended_count =
            plan.days.iter().take_while(|day| plan.has_ended(day.number, now)).count();
        plan.days.drain(..ended_count.saturating_sub(1));
        true
    }

    /// Starts the plan where the partitions are, after the creation of the venue, an upgrade, a
    /// restore or a forced recovery of the control group. It ends the recall.
    pub fn issue_first_days(
        &mut self,
        position: &DayPosition,
        calendar: &dyn TradingCalendar,
        now: Timestamp,
    ) {
        let (number, mut plan) =
            (position.get_day_number(), position.plan.clone().unwrap_or_default());
        let find_legacy_day = || {
            let time = position.legacy_time?;
            // Hours that had started before a day opened belong to a day that an operator has ended.
            let (date, hours) = iterate_days(calendar, time, None)
                .find(|(_, hours)| position.has_opened || !hours.has_started(time))?;
            Some(DayRecord { number, date: Some(date), hours, is_extra: false })
        };
        if let Some(mut day) = plan.find_day(number).cloned().or_else(find_legacy_day) {
            if !plan.exempt_dates.contains(&day.date) {
                update_hours(&mut day, calendar, now);
            }
            // A day without hours uses no date, so only its successor shows where the plan continues.
            let next_day = plan.find_day(number + 1);
            let next_start_time = next_day.and_then(|day| day.hours.get_start_time());
            let start_time = next_start_time.unwrap_or_default().clamp(get_lookback_time(now), now);
            plan.keep_previous_day(number);
            plan.change_time = now;
            plan.days.push(day);
            plan.append_days(calendar, number, (start_time, now));
        } else {
            plan = create_plan(plan, position, calendar, now, None);
        }
        keep_later_days(&mut plan, position, calendar, now);
        self.end_recall(position, plan);
    }

    /// Applies a new schedule without the partitions' positions, and returns true, if that changes
    /// no number's date and starts no day at once.
    pub fn change_hours(
        &mut self,
        calendar: &dyn TradingCalendar,
        now: Timestamp,
        start: Option<ScheduleStart>,
    ) -> bool {
        let (Some(plan), None) = (&self.plan, self.recall) else { return false };
        let remaining_days = plan.days.iter().skip_while(|day| {
            day.number <= self.last_end.day_number || plan.has_ended(day.number, now)
        });
        let Some(current) = remaining_days.clone().next() else { return false };
        let position = DayPosition {
            last_end: DayEnd { day_number: current.number - 1, ..DayEnd::default() },
            has_opened: current.date.is_none(),
            is_bound: current.is_extra,
            ..DayPosition::default()
        };
        let mut new_plan = create_plan(plan.clone(), &position, calendar, now, start);
        // Later hours can make today one of the days ahead, which must displace no issued day.
        let get_last_number = |plan: &DayPlan| plan.days.last().map(|day| day.number);
        new_plan.append_days_while(calendar, current.number, now, |new_plan| {
            get_last_number(new_plan) < get_last_number(plan)
        });
        let is_compatible = remaining_days.clone().all(|old| {
            new_plan.find_day(old.number).is_some_and(|new| {
                new.date == old.date && (old.hours.has_started(now) || !new.hours.has_started(now))
            })
        });
        if is_compatible {
            self.plan = Some(new_plan);
        }
        is_compatible
    }

    /// Applies a new schedule, or its removal, to the venue at `position`. It ends the recall.
    pub fn change_schedule(
        &mut self,
        position: &DayPosition,
        calendar: Option<&dyn TradingCalendar>,
        now: Timestamp,
        start: Option<ScheduleStart>,
    ) -> Result<(), ScheduleError> {
        if !position.later_days.is_empty() && calendar.is_some() {
            return Err(ScheduleError::DifferentDays { day_number: position.get_day_number() });
        }
        let (number, old_plan) = (position.get_day_number(), self.plan.clone().unwrap_or_default());
        let had_started = old_plan.find_day(number).is_some_and(|day| day.hours.has_started(now));
        let plan = match calendar {
            Some(calendar) => create_plan(old_plan, position, calendar, now, start),
            None => DayPlan { first_changed_number: number, ..DayPlan::default() },
        };
        if start.is_none()
            && position.is_manually_closed()
            && let Some(current_phase) = position.manual_phase
            && let Some(day @ DayRecord { date: Some(date), hours, .. }) =
                plan.days.iter().rfind(|day| day.hours.has_started(now))
            && day.number >= number + u32::from(position.is_bound || had_started)
            && let scheduled_phase = hours.find_stage(now).get_phase()
            && ![TradingPhase::Closed, current_phase].contains(&scheduled_phase)
        {
            return Err(ScheduleError::AmbiguousStart {
                current_phase,
                scheduled_phase,
                date: *date,
            });
        }
        self.end_recall(position, plan);
        Ok(())
    }

    /// Makes day `number` an extra day of the current date, unless a partition has bound it. One that
    /// is to open gets the rest of that date's hours. It ends the recall.
    pub fn insert_extra_day(
        &mut self,
        (number, action): (u32, DayAction),
        position: &DayPosition,
        calendar: &dyn TradingCalendar,
        now: Timestamp,
    ) {
        let mut plan = self.plan.clone().unwrap_or_default();
        if position.get_day_number() == number && !position.is_bound {
            let today = calendar.get_date(now);
            let current = iterate_days(calendar, now, None).next();
            let current = current.filter(|(date, hours)| *date <= today || hours.has_started(now));
            let (date, hours) = current.unwrap_or((today, TradingHours::default()));
            let hours = if action == DayAction::Open { hours } else { TradingHours::default() };
            // `calendar` cannot issue an exempt day again.
            let exempt_day = (plan.find_day(number).cloned())
                .filter(|day| !day.is_extra && plan.exempt_dates.contains(&day.date));
            plan.keep_previous_day(number);
            plan.days.push(DayRecord { number, date: Some(date), hours, is_extra: true });
            plan.days.extend(exempt_day.map(|day| DayRecord { number: number + 1, ..day }));
            plan.append_days(calendar, number, (now, now));
        }
        self.end_recall(position, plan);
    }

    fn end_recall(&mut self, position: &DayPosition, plan: DayPlan) {
        self.record_end(position.last_end);
        (self.plan, self.recall) = (Some(plan), None);
    }
}

/// Returns the plan with which `calendar` replaces `plan` at `now`.
fn create_plan(
    mut plan: DayPlan,
    position: &DayPosition,
    calendar: &dyn TradingCalendar,
    now: Timestamp,
    start: Option<ScheduleStart>,
) -> DayPlan {
    let (number, today) = (position.get_day_number(), calendar.get_date(now));
    let create_day = |(date, hours)| DayRecord { number, date: Some(date), hours, is_extra: false };
    let day_without_hours = create_day((today, TradingHours::default()));
    let undated_day = DayRecord { date: None, ..day_without_hours.clone() };
    let old_day = plan.find_day(number).cloned().or(position.has_opened.then_some(undated_day));
    let is_final = |day: &DayRecord| position.is_bound || day.hours.has_started(now);
    let first_day = iterate_days(calendar, now, None).next();
    let started_day = first_day.clone().filter(|(_, hours)| hours.has_started(now));
    match start {
        Some(ScheduleStart::Now) => plan.exempt_dates.clear(),
        Some(ScheduleStart::NextDay) => {
            let is_today_next =
                plan.find_day(number + 1).is_some_and(|day| day.date == Some(today));
            let dates = [
                old_day
                    .as_ref()
                    .filter(|day| day.date.is_none() || is_final(day))
                    .map(|day| day.date),
                (!is_today_next).then_some(Some(today)),
                started_day.as_ref().map(|&(date, _)| Some(date)),
            ];
            plan.exempt_dates = dates.into_iter().flatten().collect();
            plan.exempt_dates.dedup();
        }
        None => {}
    }
    plan.keep_previous_day(number);
    let todays_day = calendar.find_day(today).filter(|&(date, _)| date == today);
    let is_manual = position.has_opened && position.manual_phase.is_some();
    let current = match old_day {
        Some(day) if plan.exempt_dates.contains(&day.date) => Some(day),
        // An open extra day takes the hours in progress, which would otherwise end it.
        Some(day)
            if let Some((date, hours)) = started_day
                && day.date == Some(date)
                && (plan.last_ended_date < day.date || start == Some(ScheduleStart::Now))
                && day.hours == TradingHours::default()
                && is_manual
                && !position.is_manually_closed() =>
        {
            Some(DayRecord { hours, ..day })
        }
        Some(mut day) if day.date.is_some() && is_final(&day) => {
            update_hours(&mut day, calendar, now);
            Some(day)
        }
        // The day orders of an operator's day must not last into the next date.
        Some(day)
            if is_manual
                && day.date.is_none_or(|date| date == today)
                && let Some((date, hours)) = todays_day.clone()
                && hours.has_ended(now) =>
        {
            Some(create_day((date, delay_end(hours, now))))
        }
        Some(day) if is_manual && day.date == Some(today) && todays_day.is_none() => {
            Some(DayRecord { is_extra: true, ..day_without_hours })
        }
        _ if start == Some(ScheduleStart::Now) => first_day.map(create_day),
        _ => plan.find_next_day(calendar, now).map(create_day),
    };
    let keeps_old_hours = current.as_ref().is_some_and(|day| {
        let new_day = day.date.and_then(|date| calendar.find_day(date));
        plan.exempt_dates.contains(&day.date)
            || new_day.is_none_or(|(_, hours)| hours.segments != day.hours.segments)
    });
    (plan.first_changed_number, plan.change_time) = (number + u32::from(keeps_old_hours), now);
    plan.days.extend(current);
    plan.append_days(calendar, number, (now, now));
    plan
}
