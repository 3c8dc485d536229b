//! Changes of the schedule, and operators' phases around them.

use super::*;
use TradingPhase::*;

const LATE_OPEN: Calendar = Calendar { open: 1400, ..REGULAR };
const LATE_CLOSE: Calendar = Calendar { close: 2100, ..REGULAR };
const EARLY: Calendar = Calendar { open: 300, close: 600, ..REGULAR };
const HOLIDAY: Calendar = Calendar { holiday: 2, ..REGULAR };

#[test]
fn keeps_the_phase_of_a_started_day_under_later_opening_hours() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    assert_eq!(venue.set_calendar(LATE_OPEN), (1, Continuous));
    assert_eq!(venue.run_until(2, 1330), (1, Continuous));
    assert_eq!(venue.run_until(2, 1530), (1, ClosingAuction));
    assert_eq!(venue.run_until(3, 1100), (2, Closed));
}

#[test]
fn repeats_a_date_whose_day_has_ended_only_on_request() {
    for (start, expected) in [(None, Closed), (Some(ScheduleStart::Now), Continuous)] {
        let mut venue = Venue::create(Some(REGULAR), 2, 1100);
        venue.run_until(2, 1800);
        assert_eq!(venue.change_schedule(Some(LATE_CLOSE), start), Ok((2, expected)));
    }
}

#[test]
fn closes_again_under_longer_hours_after_an_operator_has_reopened() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    venue.run_until(2, 1610);
    assert_eq!(venue.set_calendar(LATE_CLOSE), (1, Closed));
    venue.set_phase(Continuous);
    assert_eq!(venue.clone().set_calendar(REGULAR), (1, Closed));
    assert_eq!(venue.run_until(2, 2100), (1, Closed));
}

#[test]
fn repeats_no_close_at_a_change_of_other_dates() {
    let mut venue = Venue::create(Some(REGULAR), 1, 1610);
    venue.set_phase(Continuous);
    assert_eq!(venue.set_calendar(HOLIDAY), (1, Continuous));
}

#[test]
fn uncrosses_at_an_end_that_a_change_puts_into_the_past() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1530);
    assert_eq!(venue.set_calendar(EARLY), (2, Closed));
    assert_eq!(venue.partition.progress.get_last_end(), DayEnd::from_schedule(1, venue.now));
}

#[test]
fn keeps_the_current_hours_if_a_change_starts_on_the_next_day() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    assert_eq!(
        venue.change_schedule(Some(EARLY), Some(ScheduleStart::NextDay)),
        Ok((1, Continuous))
    );
    assert_eq!(venue.register.plan.as_ref().unwrap().first_changed_number, 2);
    assert_eq!(venue.run_until(2, 1600), (1, Closed));
    assert_eq!(venue.run_until(3, 300), (2, Continuous));
}

#[test]
fn numbers_days_consecutively_across_added_and_removed_holidays() {
    let mut venue = Venue::create(Some(REGULAR), 1, 1100);
    venue.set_calendar(HOLIDAY);
    assert_eq!(venue.run_until(2, 1100), (2, Closed));
    assert_eq!(venue.clone().run_until(3, 1100), (2, Continuous));
    assert_eq!(venue.set_calendar(REGULAR), (2, Continuous));
    assert_eq!(venue.set_calendar(HOLIDAY), (2, Continuous));
    assert_eq!(venue.run_until(2, 1700), (3, Closed));
}

#[test]
fn opens_after_a_correction_of_a_first_schedule_that_has_opened_no_day() {
    let mut venue = Venue::create(None, 2, 1100);
    assert_eq!(venue.set_calendar(EARLY), (1, Closed));
    assert_eq!(venue.set_calendar(REGULAR), (1, Continuous));
}

/// Requires that `REGULAR` asks for its start at 11:00 on the second date, and follows both answers.
pub(super) fn assert_asks_for_start(mut venue: Venue) {
    let (day_number, _) = venue.run_until(2, 1100);
    assert!(venue.change_schedule(Some(REGULAR), None).is_err());
    assert_eq!(
        venue.clone().change_schedule(Some(REGULAR), Some(ScheduleStart::Now)),
        Ok((day_number, Continuous))
    );
    venue.change_schedule(Some(REGULAR), Some(ScheduleStart::NextDay)).unwrap();
    assert_ne!(venue.run_until(2, 1200).1, Continuous);
    assert_eq!(venue.run_until(3, 1100).1, Continuous);
}

#[test]
fn asks_before_a_schedule_reopens_a_market_that_an_operator_has_closed() {
    for (creation_day, phase) in [(2, Closed), (1, Closed), (1, ClosingAuction)] {
        let mut venue = Venue::create(None, creation_day, 10);
        venue.run_until(2, 20);
        venue.set_phase(phase);
        assert_asks_for_start(venue);
    }
}

#[test]
fn asks_after_a_wrong_first_schedule_has_completed_an_operators_close() {
    for phase in [Closed, ClosingAuction] {
        let mut venue = Venue::create(None, 2, 1030);
        venue.set_phase(phase);
        assert_eq!(venue.set_calendar(LATE_OPEN), (1, Closed));
        assert_asks_for_start(venue);
    }
}

#[test]
fn asks_when_a_schedule_is_removed_and_set_again_after_an_early_end() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1030);
    venue.end_day();
    assert_eq!(venue.change_schedule(None, None), Ok((2, Closed)));
    assert_asks_for_start(venue);
}

#[test]
fn ends_no_day_for_the_time_without_a_schedule() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    venue.change_schedule(None, None).unwrap();
    assert_eq!(venue.run_until(5, 1100), (1, Continuous));
    assert_eq!(venue.set_calendar(REGULAR), (1, Continuous));
    assert_eq!(venue.run_until(6, 1100), (2, Continuous));
}

#[test]
fn ends_an_operators_day_at_a_first_schedule_whose_hours_are_over() {
    let mut venue = Venue::create(None, 2, 1100);
    venue.set_phase(Continuous);
    assert_eq!(venue.set_calendar(EARLY), (2, Closed));
}

#[test]
fn loses_no_scheduled_day_to_a_day_that_an_operator_opens_on_a_holiday() {
    for ends_day in [false, true] {
        let mut venue = Venue::create(Some(HOLIDAY), 1, 1100);
        venue.run_until(2, 1100);
        assert_eq!(venue.set_phase(Continuous), (2, Continuous));
        if ends_day {
            venue.end_day();
        }
        assert_eq!(venue.run_until(3, 900), (3, PreOpen));
    }
}

#[test]
fn follows_the_rest_of_the_hours_on_a_second_day_of_one_date() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    venue.end_day();
    assert_eq!(venue.clone().run_until(2, 1530), (2, Closed));
    venue.set_phase(Continuous);
    assert_eq!(venue.run_until(2, 1530), (2, ClosingAuction));
    assert_eq!(venue.run_until(3, 1100), (3, Continuous));
}

#[test]
fn keeps_an_operators_phase_during_a_recall_until_the_scheduled_close() {
    let mut venue = Venue::create(Some(REGULAR), 2, 800);
    venue.set_phase(Continuous);
    venue.recall_days(RecallPurpose::Command(1));

    assert_eq!(venue.run_until(2, 930), (1, Continuous));
    let Partition { progress, state, .. } = &venue.partition;
    assert_eq!(progress.plan_step(*state, true, Some([venue.now; 2])), DayStep::Postpone);
    assert_eq!(venue.run_until(2, 1600), (1, Closed));
    assert!(!venue.partition.progress.is_bound(venue.partition.state));
}

/// Runs every sequence of `depth` further actions.
fn check_sequences(venue: &Venue, depth: u32) {
    let calendars =
        [None, Some(REGULAR), Some(LATE_OPEN), Some(LATE_CLOSE), Some(EARLY), Some(HOLIDAY)];
    let (before, hour) =
        (venue.partition.state, (venue.now.0 - create_time(2, 0).0) / create_time(1, 100).0);
    let was_closed_today = (venue.clone().recall_days(RecallPurpose::FirstDays).is_bound
        && before.phase == Closed)
        || venue.calendar.is_none() && before.phase == Closed && !before.has_opened;
    for action in 0..10 {
        let mut next = venue.clone();
        match action {
            _ if let Some(&calendar) = calendars.get(action)
                && calendar != venue.calendar =>
            {
                let Ok((_, phase)) = next.change_schedule(calendar, None) else {
                    continue;
                };
                assert!(
                    !was_closed_today || phase == Closed,
                    "a change reopens {:?}",
                    venue.partition
                );
            }
            6 => drop(next.set_phase(Continuous)),
            7 => drop(next.set_phase(Closed)),
            8 if before.has_opened => drop(next.end_day()),
            9 if hour < 20 => drop(next.run_until(2, (hour + 4) * 100)),
            _ => continue,
        }
        if let Some(calendar) = next.calendar {
            let (mut later, day_number) = (next.clone(), next.partition.state.day_number);
            let (later_number, phase) = later.run_until(3, calendar.open);
            assert!(
                phase == Continuous && later_number <= day_number + 2,
                "the next date does not open: {:?}",
                later.partition
            );
            assert_eq!(later.run_until(3, calendar.close), (later_number, Closed));
            assert_eq!(later.run_until(4, calendar.open), (later_number + 1, Continuous));
        }
        if depth > 1 {
            check_sequences(&next, depth - 1);
        }
    }
}

#[test]
fn reopens_no_closed_day_and_opens_the_next_date_after_every_sequence_of_commands() {
    for calendar in [None, Some(REGULAR)] {
        for hhmm in [0, 1200] {
            check_sequences(&Venue::create(calendar, 2, hhmm), 5);
        }
    }
}

#[test]
fn announces_no_opening_phase_that_a_started_day_omits() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    venue.set_calendar(LATE_OPEN);

    let actual = venue.partition.progress.find_next_transition(venue.partition.state).unwrap();

    assert_eq!(actual.transition, lotus_types::Transition::EnterPhase(ClosingAuction));
}

#[test]
fn postpones_the_open_without_a_recall_after_pre_open_has_started() {
    let mut venue = Venue::create(Some(REGULAR), 2, 800);
    venue.run_until(2, 930);

    assert!(venue.register.change_hours(&LATE_OPEN, venue.now, None));
    assert_eq!(venue.run_until(2, 1000), (1, PreOpen));
    assert_eq!(venue.run_until(2, 1400), (1, Continuous));
}

#[test]
fn ends_a_day_that_an_operator_has_opened_and_closed_before_it_became_a_holiday() {
    for creation_day in [1, 2] {
        let mut venue = Venue::create(Some(REGULAR), creation_day, 700);
        let (day_number, _) = venue.run_until(2, 800);
        venue.set_phase(Continuous);
        venue.set_phase(Closed);

        venue.set_calendar(HOLIDAY);

        assert_eq!(venue.run_until(3, 1100), (day_number + 1, Continuous));
    }
}
