//! Derives the commands that bring a partition's trading day up to its schedule.
//!
//! A calendar governs only the time from its settings' change to the next change, and missed days
//! end one at a time. A partition that was down therefore reaches the state of those that were not.

#[cfg(test)]
mod tests;

use lotus_ledger::{MAX_UNCROSS_DELAY_MS, MarketCommand, TradingDay};
use lotus_transport::VenueDays;
use lotus_types::{Timestamp, TradingCalendar, TradingPhase, Transition};
use std::time::Duration;

/// Transitions that are older than this are not looked for.
const SCHEDULE_LOOKBACK: Duration = Duration::from_hours(31 * 24);
/// The clocks of two leaders reach a transition less than this far apart.
const MAX_TRANSITION_SKEW: Duration = Duration::from_secs(5);
/// An auction is abandoned this long after an operator's end of day, which exceeds any uncross.
const MAX_REQUESTED_UNCROSS_DELAY: Duration = Duration::from_mins(10);
/// The longest local day, including a change of the clocks.
const MAX_DAY_LENGTH: Duration = Duration::from_hours(26);

/// What the next commands depend on.
pub(super) struct SchedulePlanner<'a> {
    pub day: &'a TradingDay,
    pub calendar: Option<&'a dyn TradingCalendar>,
    /// The calendar before the day's pending change of the settings, if it has both.
    pub previous_calendar: Option<&'a dyn TradingCalendar>,
    pub venue_days: VenueDays,
    pub now: Timestamp,
}

impl SchedulePlanner<'_> {
    /// Returns the next commands, after which more can be due. If there are none, it also returns
    /// the time of the next transition.
    pub fn plan_commands(&self) -> (Vec<MarketCommand>, Timestamp) {
        let (day, calendar) = (self.day, self.calendar);
        let change_time = self.find_change_time();
        if day.is_ending() {
            let is_overdue = day.allows_late_uncross() && self.is_uncross_overdue();
            let command = MarketCommand::EndOverdueDay(day.get_day_number());
            return (Vec::from_iter(is_overdue.then_some(command)), Timestamp(0));
        } else if let Some(commands) = self.plan_requested_end(change_time) {
            return (commands, Timestamp(0));
        } else if let Some(time) = change_time {
            return (self.plan_change(time), Timestamp(0));
        }
        let (mut commands, next) = self.plan_transitions(calendar, self.now);
        // Another partition's clock may have reached an end of day that this one is about to count.
        let is_end_due = next.is_some_and(|(time, transition)| {
            transition == Transition::EndDay && time <= add_duration(self.now, MAX_TRANSITION_SKEW)
        });
        if let Some(command) = self.plan_catch_up(is_end_due, &commands) {
            commands = vec![command];
        }
        let next_time = next.map_or(Timestamp(u64::MAX), |(time, _)| time);
        let next_time = if commands.is_empty() { next_time } else { Timestamp(0) };
        (commands, next_time)
    }

    /// Returns the time of the next change of the settings that the schedule has yet to follow.
    fn find_change_time(&self) -> Option<Timestamp> {
        let is_first_schedule = self.calendar.is_some() && self.day.last_scheduled_time.is_none();
        (self.day.schedule.changes.front().map(|change| change.time))
            .or(is_first_schedule.then_some(self.now))
    }

    /// Returns whether the day is ending, and `now` is too late for an uncross.
    pub fn is_uncross_overdue(&self) -> bool {
        let (day, max_delay) = (self.day, Duration::from_millis(MAX_UNCROSS_DELAY_MS.into()));
        if day.allows_late_uncross() {
            return self.venue_days.operator_ended_day_number >= day.get_day_number()
                && self.is_requested_end_overdue(self.find_change_time());
        }
        day.is_ending()
            && self.now > add_duration(day.last_scheduled_time.unwrap_or_default(), max_delay)
    }

    /// Returns the next command towards the day that the other partitions have reached, if one
    /// must precede `due_commands`.
    fn plan_catch_up(
        &self,
        is_end_due: bool,
        due_commands: &[MarketCommand],
    ) -> Option<MarketCommand> {
        let (day, venue) = (self.day, self.venue_days);
        let day_number = day.get_day_number();
        // After the clocks have gone back, the last transition does not date the venue's days.
        let last_time = day.last_scheduled_time.filter(|&time| time <= self.now);
        if !day.is_awaiting_open {
            let has_missed_end = venue.ended_day_number >= day_number && !is_end_due;
            return has_missed_end.then(|| self.plan_missed_end(due_commands))?;
        }
        let last_end_time = last_time.filter(|_| day.schedule.has_ended_day);
        // A day that an operator has opened elsewhere is over at the next scheduled end.
        let has_passed = venue.has_opened(day_number)
            && last_end_time
                > Some(add_duration(Timestamp(venue.opened_time), MAX_TRANSITION_SKEW));
        if has_passed || venue.ended_day_number >= day_number && !is_end_due {
            return Some(MarketCommand::EndDay { day_number, scheduled_time: None });
        } else if is_end_due || venue.opened_day_number < day_number {
            return None;
        }
        let next_time = add_duration(last_time?, Duration::from_nanos(1));
        if !venue.has_opened(day_number) {
            return last_end_time.map(|_| MarketCommand::SkipDay(next_time));
        }
        // While it was cut off, or just before the operator's end of day reached it, the partition
        // has applied this day's opening to the previous day.
        let (calendar, end_time) = (self.calendar?, Timestamp(venue.operator_end_time));
        let phase = day.schedule.phase.filter(|&phase| phase != TradingPhase::Closed)?;
        // Later opening hours also put an opening after the end, for a partition that had no cut.
        let has_ended_late =
            day.get_last_boundary()?.timestamp > add_duration(end_time, MAX_TRANSITION_SKEW);
        let request_time =
            day.schedule.operator_end_time.min(add_duration(end_time, MAX_TRANSITION_SKEW));
        let has_missed_request = day.schedule.operator_ended_day_number < day_number - 1;
        let has_consumed_opening = venue.operator_ended_day_number == day_number - 1
            && (has_ended_late || day.schedule.start_time <= end_time)
            && iterate_transitions(calendar, end_time)
                .take_while(|&(time, _)| {
                    time < next_time && (has_missed_request || time <= request_time)
                })
                .any(|(time, _)| {
                    let previous_time = subtract_duration(time, Duration::from_nanos(1));
                    find_todays_transition(calendar, previous_time)
                        .is_none_or(|transition| transition == Transition::EndDay)
                });
        has_consumed_opening
            .then_some(MarketCommand::SetPhase { phase, scheduled_time: Some(next_time) })
    }

    /// Returns the end of an opened day that another partition has ended. It interrupts no session,
    /// because release 0.2.0 can have left different day numbers within one.
    fn plan_missed_end(&self, due_commands: &[MarketCommand]) -> Option<MarketCommand> {
        let (day, start_time) = (self.day, self.day.schedule.start_time);
        let calendar =
            if day.schedule.changes.is_empty() { self.calendar } else { self.previous_calendar }?;
        // The last change has ended the day only where an operator's phase of that date is logged.
        let has_ended_at_change = day.get_market_phase() == TradingPhase::Closed
            && day.last_scheduled_time <= Some(start_time)
            && find_todays_transition(calendar, start_time) == Some(Transition::EndDay)
            && (day.schedule.operator_phase_time)
                .is_none_or(|time| time < start_time && !calendar.is_same_date(time, start_time));
        let day_number = day.get_day_number();
        if has_ended_at_change {
            let scheduled_time = Some(add_duration(start_time, Duration::from_nanos(1)));
            return Some(MarketCommand::EndDay { day_number, scheduled_time });
        }
        has_opening(due_commands).then_some(MarketCommand::EndOverdueDay(day_number))
    }

    /// Returns whether the operator's last end of day is too long ago for an uncross.
    fn is_requested_end_overdue(&self, change_time: Option<Timestamp>) -> bool {
        let end_time = Timestamp(self.venue_days.operator_end_time);
        let limit = subtract_duration(self.now, Duration::from_millis(MAX_UNCROSS_DELAY_MS.into()));
        let has_end = |calendar: Option<_>, start, end| {
            (calendar.into_iter().flat_map(|calendar| iterate_transitions(calendar, start)))
                .take_while(|&(time, _)| time < end)
                .any(|(_, transition)| transition == Transition::EndDay)
        };
        let change_time = change_time.map_or(end_time, |time| time.min(limit).max(end_time));
        self.now > add_duration(end_time, MAX_REQUESTED_UNCROSS_DELAY)
            || has_end(self.previous_calendar, end_time, change_time)
            || has_end(self.calendar, change_time, limit)
    }

    /// Returns the commands for an operator's end of day that the partition has missed, unless the
    /// change of the settings at `change_time` or a scheduled end of day precedes it.
    fn plan_requested_end(&self, change_time: Option<Timestamp>) -> Option<Vec<MarketCommand>> {
        let (day_number, venue) = (self.day.get_day_number(), self.venue_days);
        let end_time = Timestamp(venue.operator_end_time).min(self.now);
        if venue.operator_ended_day_number < day_number
            || change_time.is_some_and(|time| time <= end_time)
        {
            return None;
        }
        let calendar = if change_time.is_some() { self.previous_calendar } else { self.calendar };
        // The transitions before the operator's end belong to its day, and the others to the next.
        let (mut commands, next) = self.plan_transitions(calendar, end_time);
        if next.is_some_and(|(time, _)| time <= end_time) {
            return None;
        } else if venue.operator_ended_day_number > day_number {
            commands.clear();
        }
        commands.push(match self.is_requested_end_overdue(change_time) {
            true => MarketCommand::EndOverdueDay(day_number),
            false => MarketCommand::EndDay { day_number, scheduled_time: None },
        });
        Some(commands)
    }

    /// Returns the first end of day that is due at `end_time`, or else the last phase. It also
    /// returns the transition at which it has stopped.
    fn plan_transitions(
        &self,
        calendar: Option<&dyn TradingCalendar>,
        end_time: Timestamp,
    ) -> (Vec<MarketCommand>, Option<(Timestamp, Transition)>) {
        let (Some(calendar), day) = (calendar, self.day) else { return (Vec::new(), None) };
        let start = (day.last_scheduled_time.unwrap_or_default().max(day.schedule.start_time))
            .max(subtract_duration(self.now, SCHEDULE_LOOKBACK));
        let (mut opening, mut last_command, mut next) = (None, None, None);
        for (time, transition) in iterate_transitions(calendar, start) {
            let (Transition::EnterPhase(phase), true) = (transition, time <= end_time) else {
                next = Some((time, transition));
                break;
            };
            let set_phase = MarketCommand::SetPhase { phase, scheduled_time: Some(time) };
            match self.find_scheduled_phase(calendar, time) {
                // Later opening hours do not return a day that has opened to its start.
                Some(current)
                    if get_rank(phase)
                        < get_rank(current).min(get_rank(TradingPhase::ClosingAuction)) => {}
                Some(_) => {
                    last_command = Some(MarketCommand::ContinueDay { phase, scheduled_time: time })
                }
                None if phase == TradingPhase::Closed => last_command = Some(set_phase),
                // It is logged even before a close, because only a day that has opened counts.
                None => (opening, last_command) = (Some(set_phase), None),
            }
        }
        match next {
            Some((time, _)) if time <= end_time => {
                (vec![self.plan_day_end(time, opening.is_some())], next)
            }
            _ => (opening.into_iter().chain(last_command).collect(), next),
        }
    }

    fn plan_day_end(&self, time: Timestamp, has_missed_open: bool) -> MarketCommand {
        let day_number = match (self.day.is_awaiting_open, has_missed_open) {
            // The archive of a day that any partition has opened needs them all.
            (true, true) if !self.venue_days.has_opened(self.day.get_day_number()) => {
                return MarketCommand::SkipDay(time);
            }
            // After an operator's end of day this names that day again, which has no effect.
            (true, false) => self.day.get_day_number() - 1,
            _ => self.day.get_day_number(),
        };
        MarketCommand::EndDay { day_number, scheduled_time: Some(time) }
    }

    /// Completes the previous calendar up to `change_time`, and then moves on to the new one.
    fn plan_change(&self, change_time: Timestamp) -> Vec<MarketCommand> {
        let (mut commands, next) =
            self.plan_transitions(self.previous_calendar, change_time.min(self.now));
        // An end after the change counts the day itself, unless a later day had opened by then.
        let is_end_due = next.is_some_and(|(time, _)| time <= change_time)
            || self.venue_days.opened_day_number <= self.day.get_day_number()
            || Timestamp(self.venue_days.opened_time) > change_time;
        if let Some(command) = self.plan_catch_up(is_end_due, &commands) {
            return vec![command];
        } else if commands.is_empty() {
            commands = self.plan_calendar_start(change_time);
        }
        let (day_number, venue) = (self.day.get_day_number(), self.venue_days);
        // If a later day has opened elsewhere at the change, this day had ended before it.
        let has_missed_end = !self.day.is_awaiting_open
            && venue.operator_ended_day_number < day_number
            && venue.opened_day_number > day_number
            && Timestamp(venue.opened_time) <= add_duration(change_time, MAX_TRANSITION_SKEW);
        if has_missed_end && has_opening(&commands) {
            return vec![MarketCommand::EndOverdueDay(day_number)];
        }
        commands
    }

    /// Applies the new calendar's latest transition of today only if that is no repetition,
    /// and is further than the schedule or an operator has taken today's day.
    fn plan_calendar_start(&self, change_time: Timestamp) -> Vec<MarketCommand> {
        use TradingPhase::{Closed, ClosingAuction, Continuous};
        let (day, market_phase) = (self.day, self.day.get_market_phase());
        let last_time = day.last_scheduled_time.unwrap_or_default();
        let time = change_time.min(self.now).max(Timestamp(last_time.0.saturating_add(1)));
        let find_phase = |calendar: Option<_>| self.find_scheduled_phase(calendar?, time);
        let scheduled_phase = match self.calendar {
            Some(_) => find_phase(self.previous_calendar).or_else(|| find_phase(self.calendar)),
            None => day.schedule.phase,
        };
        let operator_time = day.schedule.operator_phase_time.filter(|&phase_time| {
            self.calendar.is_some_and(|calendar| calendar.is_same_date(phase_time, time))
        });
        // A first calendar has closed the operator's open market only until its hours begin.
        let is_awaiting_hours =
            market_phase == Closed && scheduled_phase.is_none() && operator_time < Some(last_time);
        let operator_phase =
            (operator_time.is_some() && !is_awaiting_hours).then_some(market_phase);
        let reached_rank = scheduled_phase.map(get_rank).max(operator_phase.map(get_rank));
        let latest = self.calendar.and_then(|calendar| find_todays_transition(calendar, time));
        let is_repetition = self.is_transition_repeated(time);
        let transition = latest.filter(|_| !is_repetition);
        let set_phase = |phase| MarketCommand::SetPhase { phase, scheduled_time: Some(time) };
        let continue_day = |phase| MarketCommand::ContinueDay { phase, scheduled_time: time };
        // Any scheduled command replaces the record of the last end of day, so none is logged in vain.
        let close = (market_phase != Closed || day.last_scheduled_time.is_none()).then(|| {
            // With the operator's time, the operator's own close does not set `is_awaiting_hours`.
            // Nor does the end of a closing auction, which applies only if it follows `last_time`.
            let is_operator_close = market_phase == Closed
                || market_phase == ClosingAuction && operator_time > Some(last_time);
            let scheduled_time = operator_time.filter(|_| is_operator_close).or(Some(time));
            MarketCommand::SetPhase { phase: Closed, scheduled_time }
        });
        let is_first_calendar =
            self.calendar.is_some() && self.previous_calendar.is_none() && !is_repetition;
        let (difference, phase) = match transition {
            // A close starts no day.
            Some(Transition::EnterPhase(Closed)) if reached_rank.is_none() => (close, None),
            Some(Transition::EnterPhase(new)) if reached_rank.is_none() => {
                (Some(set_phase(new)), Some(new))
            }
            Some(Transition::EnterPhase(new)) if Some(get_rank(new)) > reached_rank => {
                (Some(continue_day(new)), Some(new))
            }
            Some(Transition::EnterPhase(new)) => {
                // An operator's day becomes the scheduled one, which no later transition reopens.
                let adopted_phase = operator_phase.filter(|_| scheduled_phase.is_none());
                // Longer hours also take back a close, so that another change can repeat it.
                let new_phase = (get_rank(new) >= get_rank(Continuous)).then_some(new);
                (adopted_phase.map(continue_day), new_phase.or(scheduled_phase).or(adopted_phase))
            }
            Some(Transition::EndDay)
                if reached_rank.is_some()
                    || operator_time.is_some()
                    || market_phase != Closed && !is_first_calendar =>
            {
                (Some(self.plan_day_end(time, false)), None)
            }
            _ => (
                close.filter(|_| is_first_calendar),
                scheduled_phase.filter(|_| latest != Some(Transition::EndDay)),
            ),
        };
        // Until a calendar starts, `find_scheduled_phase` must still infer the phase of format 2.
        let start_time = if self.calendar.or(self.previous_calendar).is_some()
            || day.last_scheduled_time.is_none()
        {
            time
        } else {
            day.schedule.start_time
        };
        // The change stays pending until the last command, in case a failover loses that.
        let start = MarketCommand::StartSchedule { change_time, start_time, phase };
        difference.into_iter().chain([start]).collect()
    }

    /// Returns whether the new calendar's latest transition at `time` has applied today, and has not
    /// moved from before an operator's opening to after it.
    fn is_transition_repeated(&self, time: Timestamp) -> bool {
        let (Some(calendar), day) = (self.calendar, self.day) else { return false };
        let Some((new_time, new)) = find_timed_transition(calendar, time) else { return false };
        let logged_end = (day.last_scheduled_time)
            .filter(|&last| day.schedule.has_ended_day && calendar.is_same_date(last, time))
            .map(|last| (last, Transition::EndDay));
        let previous = self.previous_calendar.and_then(|old| find_timed_transition(old, time));
        previous.or(logged_end).is_some_and(|(old_time, old)| {
            let is_between = |phase_time| (old_time..new_time).contains(&phase_time);
            old == new && !day.schedule.operator_phase_time.is_some_and(is_between)
        })
    }

    /// Returns the phase of the last applied transition, if its scheduled day lasts until `time`.
    fn find_scheduled_phase(
        &self,
        calendar: &dyn TradingCalendar,
        time: Timestamp,
    ) -> Option<TradingPhase> {
        let last_time =
            self.day.last_scheduled_time.filter(|&last| calendar.is_same_date(last, time))?;
        // Format 2 logs no phase, and longer hours can cover the time at which the day has ended.
        let schedule = &self.day.schedule;
        schedule.phase.or_else(|| {
            (schedule.has_ended_day || schedule.start_time == Timestamp(0)).then_some(())?;
            let mut later =
                iterate_transitions(calendar, last_time).take_while(|next| next.0 < time);
            // A day of format 2 outlasts its end if its schedule was removed before that.
            let is_current = !schedule.has_ended_day && !self.day.is_awaiting_open
                || later.all(|next| next.1 != Transition::EndDay);
            match find_todays_transition(calendar, last_time)? {
                Transition::EnterPhase(phase) if is_current => Some(phase),
                _ => None,
            }
        })
    }
}

/// Returns whether `commands` start a session.
fn has_opening(commands: &[MarketCommand]) -> bool {
    matches!(commands, [MarketCommand::SetPhase { phase, .. }, ..] if *phase != TradingPhase::Closed)
}

/// Orders the phases of a day.
fn get_rank(phase: TradingPhase) -> u8 {
    match phase {
        TradingPhase::PreOpen => 0,
        TradingPhase::OpeningAuction => 1,
        TradingPhase::Continuous => 2,
        TradingPhase::ClosingAuction => 3,
        _ => 4,
    }
}

pub(super) fn add_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(duration.as_nanos() as u64))
}

fn subtract_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(duration.as_nanos() as u64))
}

fn iterate_transitions(
    calendar: &dyn TradingCalendar,
    after: Timestamp,
) -> impl Iterator<Item = (Timestamp, Transition)> {
    std::iter::successors(calendar.find_next_transition(after), |&(time, _)| {
        calendar.find_next_transition(time)
    })
}

/// Returns the last transition up to `time` on its local date.
fn find_todays_transition(calendar: &dyn TradingCalendar, time: Timestamp) -> Option<Transition> {
    find_timed_transition(calendar, time).map(|(_, transition)| transition)
}

/// Like [`find_todays_transition`], with the time of that transition.
fn find_timed_transition(
    calendar: &dyn TradingCalendar,
    time: Timestamp,
) -> Option<(Timestamp, Transition)> {
    let transitions = iterate_transitions(calendar, subtract_duration(time, MAX_DAY_LENGTH));
    let (latest_time, transition) = transitions.take_while(|next| next.0 <= time).last()?;
    calendar.is_same_date(latest_time, time).then_some((latest_time, transition))
}
