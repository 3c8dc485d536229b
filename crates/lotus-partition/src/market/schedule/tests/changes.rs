//! Checks the manual's rules for a change of the schedule on every short sequence of commands.

use super::*;

const COMMAND_HOURS: [u64; 4] = [4, 8, 12, 16];
/// At `COMMAND_HOURS`, each kind of transition is the latest of some calendar.
const CALENDARS: [Option<DailyCalendar>; 6] = [
    Some(create_calendar([3, 7, 11, 19, 20, 21])),
    Some(create_calendar([1, 2, 3, 7, 11, 15])),
    Some(create_calendar([2, 3, 5, 6, 7, 10])),
    Some(create_calendar([11, 13, 14, 15, 19, 20])),
    Some(DailyCalendar { holiday: Some(0), ..REGULAR }),
    None,
];
const PHASES: [TradingPhase; 4] = [PreOpen, Continuous, ClosingAuction, Closed];
/// A calendar, a phase or an end of day.
const COMMAND_COUNT: usize = CALENDARS.len() + PHASES.len() + 1;

type State = (u32, TradingPhase);

/// What an operator can have observed on the first date.
#[derive(Default)]
struct Observations {
    /// The states after the first, in which a new venue trades without a command.
    states: Vec<State>,
    /// Whether a calendar has been within or past its hours.
    has_scheduled_day: bool,
    /// The hour of the last end of day that a calendar has caused.
    end_hour: Option<u64>,
    /// The hour of the last phase of an operator that does not close an open market.
    opening_hour: Option<u64>,
    /// Whether a first calendar has closed the market before its hours and before any closing
    /// auction, and it is still closed.
    is_awaiting_hours: bool,
}

/// Returns the index into `hours` of the last transition up to `hour`.
fn find_step(calendar: Option<DailyCalendar>, hour: u64) -> Option<usize> {
    calendar.filter(|it| it.holiday.is_none())?.hours.iter().rposition(|&start| start <= hour)
}

impl Observations {
    /// Returns the rule that the change to the calendar of `market` at `hour` has broken, if any.
    fn check_change(&self, market: &Market, hour: u64, old: State, new: State) -> Option<&str> {
        let [old_step, step] =
            [market.previous_calendar, market.calendar].map(|calendar| find_step(calendar, hour));
        let has_opened = self.states.iter().any(|state| state.0 == old.0 && state.1 != Closed);
        let [old_rank, rank] = [old, new].map(|state| usize::from(get_rank(state.1)));
        let has_moved_after_opening = self.opening_hour.is_some_and(|hour| {
            find_step(market.previous_calendar, hour) == step
                && find_step(market.calendar, hour) < step
        });
        let has_ended_before_opening = step == Some(5)
            && old_step.is_none()
            && self.end_hour.is_some_and(|end| Some(end) <= self.opening_hour)
            && self.opening_hour.is_some_and(|hour| find_step(market.calendar, hour) == step);
        let new_step = step
            .filter(|_| (step != old_step || has_moved_after_opening) && !has_ended_before_opening);
        let covers_end = self.end_hour.is_some_and(|end| find_step(market.calendar, end).is_some());
        let has_phase = has_opened && !self.is_awaiting_hours;
        let is_first_step = !self.has_scheduled_day && (!has_phase || step > Some(old_rank));
        let violations = [
            (has_phase && rank < old_rank, "the day goes back"),
            (covers_end && old.1 == Closed && new != old, "an ended day opens or ends again"),
            (new_step >= Some(4) && new.1 != Closed, "a close is missed"),
            (new_step == Some(5) && has_opened && new.0 == old.0, "an end is missed"),
            (new_step != Some(5) && new.0 != old.0, "the day ends early"),
            (is_first_step && new_step.is_some_and(|it| it < 4 && it != rank), "a phase is missed"),
            (new != old && new_step.map_or(4, |it| it.min(4)) != rank, "the phase is wrong"),
        ];
        violations.into_iter().find_map(|(is_violated, rule)| is_violated.then_some(rule))
    }
}

/// Returns the state at each hour. With `has_other_changes`, an unrelated setting changes in each
/// hour without a command.
fn run_commands(commands: [usize; 5], has_other_changes: bool) -> Vec<State> {
    let mut market = Market::with_calendar(CALENDARS[commands[0]]);
    let (mut observed, mut states) = (Observations::default(), Vec::new());
    let mut state = market.run_at(1);
    observed.states.extend(market.calendar.map(|_| state));
    for hour in 2..23 {
        let old = market.run_at(hour);
        observed.states.extend((old != state).then_some(old));
        observed.has_scheduled_day |= find_step(market.calendar, hour).is_some();
        observed.is_awaiting_hours &= [state.1, old.1] == [Closed; 2];
        if old.0 > state.0 {
            observed.end_hour = Some(hour);
        }
        let command = COMMAND_HOURS.binary_search(&hour).map(|index| commands[index + 1]);
        match command {
            Err(_) if has_other_changes => market.set_calendar(hour, market.calendar),
            Err(_) => {}
            Ok(index) if index < CALENDARS.len() => {
                market.set_calendar(hour, CALENDARS[index]);
                let new = market.run_at(hour);
                let violation = observed.check_change(&market, hour, old, new);
                assert_eq!(violation, None, "{commands:?}: {old:?} to {new:?} at hour {hour}");
                observed.is_awaiting_hours |= !matches!(old.1, ClosingAuction | Closed)
                    && new.1 == Closed
                    && !observed.has_scheduled_day
                    && find_step(market.calendar, hour).is_none();
                observed.end_hour = (new.0 > old.0).then_some(hour).or(observed.end_hour);
            }
            Ok(index) => match PHASES.get(index - CALENDARS.len()) {
                Some(&phase) => {
                    observed.states.push(old);
                    if phase != Closed && (phase != ClosingAuction || old.1 == Closed) {
                        observed.opening_hour = Some(hour);
                    }
                    market.set_phase(phase);
                }
                None if market.replay.ledger.trading_day.is_awaiting_open => {}
                None => {
                    market.apply_command(Command::Market(MarketCommand::EndRequestedDay(old.0)));
                }
            },
        }
        state = market.run_at(hour);
        observed.states.extend((old != state).then_some(state));
        states.push(state);
    }
    if let Some(calendar) = market.calendar {
        assert_eq!(market.run_at(24 + calendar.hours[0]), (state.0, PreOpen), "{commands:?}");
    }
    states
}

#[test]
fn keeps_the_rules_of_a_change_after_every_sequence_of_calendars_and_operator_commands() {
    let check_sequences = |first_calendar| {
        for number in 0..COMMAND_COUNT.pow(4) {
            let commands = std::array::from_fn(|index| match index {
                0 => first_calendar,
                _ => number / COMMAND_COUNT.pow(index as u32 - 1) % COMMAND_COUNT,
            });
            assert_eq!(run_commands(commands, false), run_commands(commands, true), "{commands:?}");
        }
    };
    std::thread::scope(|scope| {
        for first_calendar in 0..CALENDARS.len() {
            scope.spawn(move || check_sequences(first_calendar));
        }
    });
}

#[test]
fn remembers_an_ended_day_after_its_schedule_is_removed_and_set_again() {
    let mut market = Market::open();
    let longer_hours = create_calendar([6, 8, 10, 22, 23, 24]);

    for (hour, calendar) in (19..).zip([None, Some(REGULAR), Some(longer_hours)]) {
        market.set_calendar(hour, calendar);

        assert_eq!(market.run_at(hour), (2, Closed), "hour {hour}");
    }
}

#[test]
fn repeats_no_close_of_a_first_schedule_at_an_unrelated_change() {
    let (mut market, calendar) =
        (Market::with_calendar(None), create_calendar([2, 3, 4, 5, 6, 18]));
    market.run_at(1);
    market.set_calendar(8, Some(calendar));
    assert_eq!(market.run_at(8), (1, Closed));
    market.set_phase(ClosingAuction);

    market.set_calendar(9, Some(calendar));

    assert_eq!(market.run_at(9), (1, ClosingAuction));
}

#[test]
fn opens_a_date_on_which_an_operator_has_only_closed_an_earlier_session() {
    for phases in [&[Closed][..], &[ClosingAuction, Closed]] {
        let mut market = Market::with_calendar(None);
        market.run_at(9);
        market.set_phase(Continuous);
        market.run_at(25);
        phases.iter().for_each(|&phase| market.set_phase(phase));

        market.set_calendar(31, Some(REGULAR));

        assert_eq!([31, 35].map(|hour| market.run_at(hour)), [(1, PreOpen), (1, Continuous)]);
    }
}

/// Returns a market whose second day an operator has opened at hour 19, after the scheduled end.
fn create_reopened_market() -> Market {
    let mut market = Market::open();
    assert_eq!(market.run_at(19), (2, Closed));
    market.set_phase(Continuous);
    market
}

#[test]
fn repeats_no_end_on_a_reopened_market_when_its_schedule_is_removed_and_set_again() {
    let mut market = create_reopened_market();

    for (hour, calendar) in (20..).zip([None, Some(REGULAR), None, Some(REGULAR)]) {
        market.set_calendar(hour, calendar);

        assert_eq!(market.run_at(hour), (2, Continuous), "hour {hour}");
    }
}

#[test]
fn applies_an_end_that_a_change_moves_after_the_opening_by_an_operator() {
    let mut market = create_reopened_market();

    market.set_calendar(22, Some(create_calendar([6, 8, 10, 16, 20, 21])));

    assert_eq!(market.run_at(22), (3, Closed));
}

/// Returns a market of format 2 whose schedule has entered `phase` at `hour`.
fn create_format_2_market(hour: u64, phase: TradingPhase) -> Market {
    let replay = TestLog::with_rules([Command::StartFormat2]).apply_entries(&mut ());
    let mut market = Market { replay, now: Timestamp(hour * HOUR), ..Market::with_calendar(None) };
    let scheduled_time = Some(market.now);
    market.apply_command(Command::Market(MarketCommand::SetPhase { phase, scheduled_time }));
    market
}

#[test]
fn ends_a_day_whose_schedule_was_removed_before_the_upgrade_and_is_set_again() {
    let mut market = create_format_2_market(10, Continuous);
    market.apply_command(Command::StartFormat3);
    market.set_calendar(19, None);
    assert_eq!(market.run_at(19), (1, Continuous));

    market.set_calendar(20, Some(REGULAR));

    assert_eq!(market.run_at(20), (2, Closed));
}

#[test]
#[should_panic(expected = "the closed day has opened again")]
fn known_issue_upgrade_forgets_operator_phase() {
    let mut market = create_format_2_market(1, Closed);
    market.set_phase(Continuous);
    market.set_phase(Closed);
    market.apply_command(Command::StartFormat3);
    market.calendar = Some(create_calendar([13, 14, 15, 16, 17, 18]));

    market.set_calendar(11, Some(REGULAR));

    assert_eq!(market.run_at(11), (1, Closed), "the closed day has opened again");
}

/// Returns two partitions with a first schedule at `hour`. Only the first has logged `phase`.
fn create_markets_with_missed_phase(phase: TradingPhase, hour: u64) -> [Market; 2] {
    [Some(phase), None].map(|logged_phase| {
        let mut market = Market::with_calendar(None);
        market.run_at(hour - 1);
        logged_phase.into_iter().for_each(|phase| market.set_phase(phase));
        market.set_calendar(hour, Some(REGULAR));
        market
    })
}

#[test]
fn keeps_equal_day_numbers_at_a_first_schedule_after_a_missed_phase() {
    for (phase, hour) in PHASES.into_iter().flat_map(|phase| [(phase, 20), (phase, 24 + 20)]) {
        let (mut markets, mut days) =
            (create_markets_with_missed_phase(phase, hour), VenueDays::default());

        let states = markets.each_mut().map(|market| market.run_in_venue(hour, &mut days));

        let day_number = if phase == Closed && hour > 24 { 1 } else { 2 };
        assert_eq!(states, [(day_number, Closed); 2], "{phase:?} before hour {hour}");
        let longer_hours = create_calendar([6, 8, 10, 21, 22, 23]);
        markets.iter_mut().for_each(|market| market.set_calendar(hour + 1, Some(longer_hours)));
        for hour in hour + 1..hour + 30 {
            let states = markets.each_mut().map(|market| market.run_in_venue(hour, &mut days));
            assert_eq!(states[0], states[1], "{phase:?}, hour {hour}");
        }
    }
}

#[test]
fn keeps_equal_day_numbers_after_a_missed_phase_and_an_outage_with_another_change() {
    let calendars = [REGULAR, create_calendar([2, 3, 4, 16, 17, 18])];
    for (phase, calendar) in PHASES.into_iter().flat_map(|it| calendars.map(|new| (it, new))) {
        let hours = (45..72).flat_map(|change| (change..84).step_by(3).map(move |it| (change, it)));
        for (change_hour, restart_hour) in hours {
            let [mut running, mut stopped] = create_markets_with_missed_phase(phase, 44);
            let mut days = VenueDays::default();
            stopped.run_in_venue(44, &mut days);
            for hour in 44..84 {
                if hour == change_hour {
                    running.set_calendar(hour, Some(calendar));
                    stopped.set_calendar(hour, Some(calendar));
                }
                let expected = running.run_in_venue(hour, &mut days);
                if hour >= restart_hour {
                    // An opening is observed after the change that has caused it.
                    let mut days = VenueDays { opened_time: days.opened_time + 1, ..days };
                    let case = (phase, calendar, change_hour, restart_hour, hour);
                    let actual = stopped.run_in_venue(hour, &mut days);
                    // A missed end is due only before the next opening.
                    if [actual.1, expected.1] != [Closed; 2] {
                        assert_eq!(actual, expected, "{case:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn opens_with_a_corrected_first_schedule_unless_an_operator_has_closed_the_day() {
    for phase in [Continuous, Closed] {
        let mut market = Market::with_calendar(None);
        market.run_at(5);
        market.set_phase(Continuous);
        market.set_phase(phase);
        market.set_calendar(6, Some(create_calendar([13, 14, 15, 16, 17, 18])));
        assert_eq!(market.run_at(6), (1, Closed));

        market.set_calendar(7, Some(REGULAR));

        assert_eq!(market.run_at(11), (1, phase));
    }
}

#[test]
fn stays_closed_with_a_corrected_first_schedule_after_a_closing_uncross() {
    let mut market = Market::with_calendar(None);
    market.run_at(5);
    market.set_phase(Continuous);
    market.set_phase(ClosingAuction);
    market.set_calendar(6, Some(create_calendar([13, 14, 15, 16, 17, 18])));
    assert_eq!(market.run_at(6), (1, Closed));

    market.set_calendar(7, Some(REGULAR));

    assert_eq!(market.run_at(11), (1, Closed), "the closed day has opened again");
}

#[test]
fn stays_closed_with_a_first_schedule_after_a_close_on_the_date_of_creation() {
    let mut market = Market::with_calendar(None);
    assert_eq!(market.run_at(10), (1, Continuous));
    market.set_phase(Closed);

    market.set_calendar(11, Some(REGULAR));

    assert_eq!(market.run_at(11), (1, Closed), "the closed day has opened again");
}

#[test]
fn opens_with_a_first_schedule_after_a_close_of_a_first_session_from_an_earlier_date() {
    let mut market = Market::with_calendar(None);
    market.run_at(25);
    market.set_phase(Closed);

    market.set_calendar(31, Some(REGULAR));

    assert_eq!(market.run_at(31), (1, PreOpen));
}

#[test]
fn keeps_the_closing_auction_of_a_first_session_from_an_earlier_date_at_a_first_schedule() {
    let mut market = Market::with_calendar(None);
    market.run_at(34);
    market.set_phase(ClosingAuction);

    market.set_calendar(35, Some(REGULAR));

    assert_eq!(market.run_at(35), (1, ClosingAuction));
}

#[test]
#[should_panic(expected = "the schedule has not opened the market")]
fn known_issue_closed_new_venue_misses_first_open() {
    let mut market = Market::with_calendar(None);
    market.run_at(1);
    market.set_phase(Closed);

    market.set_calendar(7, Some(REGULAR));

    assert_eq!(market.run_at(11), (1, Continuous), "the schedule has not opened the market");
}

#[test]
#[should_panic(expected = "the schedule has not opened the market")]
fn known_issue_closing_auction_after_midnight_blocks_open() {
    let mut market = Market::with_calendar(None);
    market.run_at(25);
    market.set_phase(ClosingAuction);
    market.set_calendar(26, Some(create_calendar([13, 14, 15, 16, 17, 18])));
    assert_eq!(market.run_at(26), (1, Closed));

    market.set_calendar(31, Some(REGULAR));

    assert_eq!(market.run_at(35), (1, Continuous), "the schedule has not opened the market");
}

#[test]
#[should_panic(expected = "the schedule has not opened the market")]
fn known_issue_upgrade_dates_overnight_session() {
    let replay = TestLog::with_rules([]).apply_entries(&mut ());
    let mut market = Market { replay, now: Timestamp(25 * HOUR), ..Market::with_calendar(None) };
    market.apply_command(Command::StartFormat2);
    market.apply_command(Command::StartFormat3);
    market.set_calendar(25, None);
    assert_eq!(market.run_at(26), (1, Continuous));
    market.set_phase(Closed);

    market.set_calendar(31, Some(REGULAR));

    assert_eq!(market.run_at(35), (1, Continuous), "the schedule has not opened the market");
}
