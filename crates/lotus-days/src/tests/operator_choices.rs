//! What an operator has decided for a day must survive later changes and a restore.

use super::*;
use ScheduleStart::{NextDay, Now};
use TradingPhase::*;

const EARLY_CLOSE: Calendar = Calendar { close: 1200, ..REGULAR };
const LATE_CLOSE: Calendar = Calendar { close: 2100, ..REGULAR };
const HOLIDAY: Calendar = Calendar { holiday: 2, ..REGULAR };

/// Returns `venue` unchanged, after the addition of a later holiday, and after a restore.
fn list_equivalent_venues(venue: Venue, (day, hhmm): (i8, u64)) -> [Venue; 3] {
    let mut changed = venue.clone();
    changed.set_calendar(Calendar { later_holiday: 6, ..venue.calendar.unwrap() });
    let restored = Venue::resume(venue.partition.clone(), venue.calendar, day, hhmm + 1);
    [venue, changed, restored]
}

#[test]
fn keeps_the_hours_that_next_day_has_kept_until_start_now() {
    for hhmm in [800, 1100, 1400] {
        let mut venue = Venue::create(Some(REGULAR), 2, hhmm);
        venue.change_schedule(Some(EARLY_CLOSE), Some(NextDay)).unwrap();

        for mut venue in list_equivalent_venues(venue, (2, hhmm)) {
            assert_eq!(venue.run_until(2, 1430), (1, Continuous), "{hhmm}");
            let actual = venue.clone().change_schedule(venue.calendar, Some(Now));
            assert_eq!(actual, Ok((2, Closed)), "{hhmm}");
            assert_eq!(venue.run_until(3, 1230), (2, Closed), "{hhmm}");
        }
    }
}

#[test]
fn opens_a_date_that_next_day_has_omitted_only_after_start_now() {
    for hhmm in [800, 1100] {
        let mut venue = Venue::create(None, 2, hhmm);
        venue.end_day();
        venue.change_schedule(Some(REGULAR), Some(NextDay)).unwrap();

        for mut venue in list_equivalent_venues(venue, (2, hhmm)) {
            assert_eq!(venue.run_until(2, 1200), (2, Closed), "{hhmm}");
            assert_eq!(venue.clone().run_until(3, 1100), (2, Continuous), "{hhmm}");
            assert_eq!(venue.change_schedule(venue.calendar, Some(Now)), Ok((2, Continuous)));
        }
    }
}

#[test]
fn keeps_an_undated_day_until_the_first_scheduled_one() {
    let mut venue = Venue::create(None, 4, 1100);
    venue.change_schedule(Some(REGULAR), Some(NextDay)).unwrap();

    for mut venue in list_equivalent_venues(venue, (4, 1100)) {
        assert_eq!(venue.run_until(4, 2000), (1, Continuous));
        assert_eq!(venue.run_until(5, 900), (2, PreOpen));
    }
}

#[test]
fn numbers_no_date_before_an_extra_day_after_a_restore() {
    let mut venue = Venue::create(Some(REGULAR), 4, 2000);
    venue.set_phase(Continuous);

    let mut restored = Venue::resume(venue.partition, venue.calendar, 4, 2100);

    assert_eq!(restored.settle_partition(), (1, Continuous));
    assert_eq!(restored.run_until(5, 900), (2, PreOpen));
}

#[test]
fn inserts_an_extra_day_when_a_new_venue_opens_on_a_holiday() {
    let mut venue = Venue::create(Some(HOLIDAY), 2, 1100);
    assert_eq!(venue.set_phase(Continuous), (1, Continuous));
    assert_eq!(venue.run_until(3, 900), (2, PreOpen));
}

#[test]
fn ends_a_day_that_has_opened_early_before_the_next_date_if_it_loses_its_hours() {
    let past_hours = Calendar { open: 300, close: 600, ..REGULAR };
    for (calendar, expected) in [(HOLIDAY, (2, Continuous)), (past_hours, (3, Closed))] {
        let mut venue = Venue::create(Some(REGULAR), 1, 1100);
        venue.run_until(2, 800);
        venue.set_phase(Continuous);

        assert_eq!(venue.set_calendar(calendar), expected);

        assert_eq!(venue.run_until(3, calendar.open), (3, Continuous));
    }
}

#[test]
fn continues_an_open_extra_day_whose_holiday_is_removed() {
    let mut venue = Venue::create(Some(HOLIDAY), 1, 1100);
    venue.run_until(2, 1100);
    venue.set_phase(Continuous);

    assert_eq!(venue.set_calendar(REGULAR), (2, Continuous));

    assert_eq!(venue.run_until(2, 1530), (2, ClosingAuction));
    assert_eq!(venue.run_until(3, 1100), (3, Continuous));
}

#[test]
fn asks_before_a_corrected_first_schedule_opens_a_market_whose_day_has_ended() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    venue.run_until(2, 1800);
    venue.change_schedule(None, None).unwrap();
    assert_eq!(venue.set_calendar(REGULAR), (2, Closed));

    assert!(venue.change_schedule(Some(LATE_CLOSE), None).is_err());
}

#[test]
fn ends_no_day_at_a_recall_because_a_partition_has_missed_its_longer_hours() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    let mut isolated = venue.clone();
    venue.set_calendar(LATE_CLOSE);
    assert_eq!([&mut venue, &mut isolated].map(|it| it.run_until(2, 1800).0), [1, 2]);
    (isolated.register, isolated.version) = (venue.register.clone(), venue.version);

    let positions = [&mut venue, &mut isolated].map(|it| it.recall_days(RecallPurpose::Command(1)));
    let (position, calendar) =
        (DayPosition::merge_positions(positions), Calendar { holiday: 3, ..LATE_CLOSE });
    venue.register.change_schedule(&position, Some(&calendar), venue.now, None).unwrap();
    isolated.register = venue.register.clone();

    assert_eq!(venue.settle_partition(), (1, Continuous));
    assert_eq!([&mut venue, &mut isolated].map(|it| it.run_until(4, 1100)), [(2, Continuous); 2]);
}

/// Returns a venue that has changed to `calendar` at `change_hhmm`, and a partition that has
/// missed that. Both have run until `hhmm` of `day`.
fn miss_change(calendar: Calendar, change_hhmm: u64, (day, hhmm): (i8, u64)) -> [Venue; 2] {
    let mut venue = Venue::create(Some(REGULAR), 2, change_hhmm);
    let isolated = venue.clone();
    venue.set_calendar(calendar);
    [venue, isolated].map(|mut it| {
        it.run_until(2, 1100);
        it.run_until(day, hhmm);
        it
    })
}

fn recall_both(venues: &mut [Venue; 2], purpose: RecallPurpose) -> DayPosition {
    venues[1].register = venues[0].register.clone();
    venues[1].version = venues[0].version.max(venues[1].version);
    DayPosition::merge_positions(venues.each_mut().map(|it| it.recall_days(purpose)))
}

/// Returns the first partition's day and phase, after the second has reported its end.
fn settle_both([venue, isolated]: &mut [Venue; 2]) -> (u32, TradingPhase) {
    isolated.register = venue.register.clone();
    isolated.settle_partition();
    isolated.settle_partition();
    venue.register = isolated.register.clone();
    venue.settle_partition()
}

#[test]
fn ends_no_day_at_any_change_after_a_partition_has_ended_it_by_replaced_hours() {
    let late_day = Calendar { open: 1900, close: 2200, ..REGULAR };
    for (calendar, expected) in [(LATE_CLOSE, Continuous), (late_day, Closed)] {
        let holiday = Calendar { holiday: 3, ..calendar };
        for (new_calendar, start) in [
            (Some(holiday), None),
            (Some(holiday), Some(Now)),
            (Some(holiday), Some(NextDay)),
            (None, None),
        ] {
            let mut venues = miss_change(calendar, 800, (2, 1730));
            assert_eq!(venues[1].partition.state.day_number, 2);
            let position = recall_both(&mut venues, RecallPurpose::Command(1));

            let (now, dyn_calendar) = (venues[0].now, new_calendar.as_ref().map(|it| it as _));
            venues[0].register.change_schedule(&position, dyn_calendar, now, start).unwrap();

            let actual = settle_both(&mut venues);
            assert_eq!(actual, (1, expected), "{calendar:?}, {new_calendar:?}, {start:?}");
        }
    }
}

#[test]
fn ends_no_day_at_an_extra_day_or_a_new_plan_after_a_partition_has_ended_it_by_replaced_hours() {
    for purpose in [RecallPurpose::ExtraDay(2, DayAction::Open), RecallPurpose::FirstDays] {
        let mut venues = miss_change(LATE_CLOSE, 800, (2, 1730));
        venues[0].register.plan.take_if(|_| purpose == RecallPurpose::FirstDays);
        let position = recall_both(&mut venues, purpose);

        let Venue { register, now, .. } = &mut venues[0];
        match purpose {
            RecallPurpose::FirstDays => register.issue_first_days(&position, &LATE_CLOSE, *now),
            _ => register.insert_extra_day((2, DayAction::Open), &position, &LATE_CLOSE, *now),
        }

        assert_eq!(settle_both(&mut venues), (1, Continuous), "{purpose:?}");
    }
}

#[test]
fn ends_no_day_because_a_partition_has_missed_the_removal_of_the_schedule() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    let mut isolated = venue.clone();
    venue.change_schedule(None, None).unwrap();
    isolated.version = venue.version;
    assert_eq!([&mut venue, &mut isolated].map(|it| it.run_until(2, 1800).0), [1, 2]);

    assert_eq!(settle_both(&mut [venue, isolated]), (1, Continuous));
}

#[test]
fn changes_no_date_while_a_partition_has_started_the_day_after_the_one_that_others_trade() {
    let overnight = Calendar { open: 1200, close: 3350, ..REGULAR };
    let mut venues = miss_change(overnight, 1100, (3, 930));
    let position = recall_both(&mut venues, RecallPurpose::Command(1));

    let (now, calendar) = (venues[0].now, Calendar { holiday: 3, ..overnight });
    let actual = venues[0].register.change_schedule(&position, Some(&calendar), now, None);

    assert_eq!(actual, Err(ScheduleError::DifferentDays { day_number: 1 }));
}

const OVERNIGHT: Calendar = Calendar { open: 1200, close: 3550, ..REGULAR };

/// Returns a venue in day 1, and a partition that has missed its longer hours and trades day 2.
fn start_next_day_in_isolation() -> [Venue; 2] {
    let mut venues = miss_change(OVERNIGHT, 1100, (3, 1010));
    let states = venues.each_mut().map(|it| it.settle_partition());
    assert_eq!(states, [(1, Continuous), (2, Continuous)]);
    venues
}

fn issue_new_plan(venues: &mut [Venue; 2], calendar: Calendar) {
    venues[0].register.plan = None;
    let position = recall_both(venues, RecallPurpose::FirstDays);
    let now = venues[0].now;
    venues[0].register.issue_first_days(&position, &calendar, now);
    venues.iter_mut().for_each(|venue| venue.calendar = Some(calendar));
}

#[test]
fn ends_no_day_at_a_new_plan_after_a_cut_off_partition_has_started_the_next_day() {
    // The restored settings may make a holiday of the date that the partition has bound.
    for calendar in [OVERNIGHT, Calendar { holiday: 3, ..OVERNIGHT }] {
        let mut venues = start_next_day_in_isolation();

        issue_new_plan(&mut venues, calendar);

        assert_eq!(settle_both(&mut venues), (1, Continuous), "{calendar:?}");
        assert_eq!(venues[1].settle_partition(), (2, Continuous), "{calendar:?}");
        for venue in &mut venues {
            assert_eq!(venue.run_until(3, 1300), (2, Continuous), "{calendar:?}");
            let date = venue.partition.progress.find_day(2).unwrap().date;
            assert_eq!(date, Some(jiff::civil::date(1970, 1, 3)), "{calendar:?}");
            assert_eq!(venue.run_until(4, 1300), (3, Continuous), "{calendar:?}");
        }
    }
}

#[test]
fn opens_no_day_whose_date_is_unknown_after_a_cut_off_partition_has_ended_it() {
    let mut venue = Venue::create(Some(REGULAR), 2, 1100);
    let mut isolated = venue.clone();
    venue.change_schedule(None, None).unwrap();
    assert_eq!([&mut venue, &mut isolated].map(|it| it.run_until(4, 800).0), [1, 3]);
    let mut venues = [venue, isolated];
    venues[1].version = venues[0].version + 10;
    assert_eq!(settle_both(&mut venues), (1, Continuous));

    issue_new_plan(&mut venues, REGULAR);

    assert_eq!(settle_both(&mut venues).0, 1);
    assert_eq!(venues[0].run_until(4, 1100), (1, Continuous));
    assert_eq!(venues.each_mut().map(|it| it.run_until(5, 1100)), [(3, Continuous); 2]);
    assert!(venues[0].partition.progress.has_missed_day(2));
}

#[test]
fn limits_the_uncross_after_an_operators_end_to_ten_minutes_and_the_scheduled_end() {
    let scheduled_deadline = DayEnd::from_schedule(1, create_time(2, 1700)).uncross_deadline;
    for (hhmm, expected) in [(1530, create_time(2, 1540)), (1659, scheduled_deadline)] {
        let mut venue = Venue::create(Some(REGULAR), 2, hhmm);
        venue.end_day();
        assert_eq!(venue.register.last_end.uncross_deadline, expected, "{hhmm}");
    }
}

/// Runs every sequence of `depth` further actions from the time `hhmm` of the second date.
fn check_sequences(venue: &Venue, hhmm: u64, actions: &mut Vec<usize>, depth: u32) {
    let calendars = [REGULAR, EARLY_CLOSE, LATE_CLOSE, HOLIDAY];
    for action in 0..17 {
        let (mut next, mut hhmm) = (venue.clone(), hhmm);
        match action {
            0..12 => {
                let start = [None, Some(Now), Some(NextDay)][action / 4];
                if next.change_schedule(Some(calendars[action % 4]), start).is_err() {
                    continue;
                }
            }
            12 => drop(next.change_schedule(None, None)),
            13 => drop(next.set_phase(Continuous)),
            14 => drop(next.set_phase(Closed)),
            15 if next.partition.state.has_opened => drop(next.end_day()),
            16 if hhmm < 1800 => {
                hhmm += 600;
                next.run_until(2, hhmm);
            }
            _ => continue,
        }
        actions.push(action);
        if next.calendar.is_some() {
            let times = [(2, hhmm + 1), (2, hhmm + 300), (2, 2330), (3, 1000), (4, 1000)];
            let [expected, changed, restored] = list_equivalent_venues(next.clone(), (2, hhmm))
                .map(|mut venue| times.map(|(day, hhmm)| venue.run_until(day, hhmm)));
            assert_eq!([changed, restored], [expected; 2], "{actions:?}");
            assert_eq!(
                expected[3..],
                [0, 1].map(|it| (expected[3].0 + it, Continuous)),
                "{actions:?}"
            );
        }
        if depth > 1 {
            check_sequences(&next, hhmm, actions, depth - 1);
        }
        actions.pop();
    }
}

#[test]
fn changes_no_day_at_a_later_holiday_or_a_restore_after_every_sequence_of_commands() {
    for calendar in [None, Some(REGULAR)] {
        check_sequences(&Venue::create(calendar, 2, 800), 800, &mut Vec::new(), 4);
    }
}
