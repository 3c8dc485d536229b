//! A ledger that a leader drives at chosen times, so that the time between them is an outage.

mod changes;

use super::*;
use crate::testing::{TestLog, create_order, create_request};
use TradingPhase::*;
use lotus_ledger::encoding::{Item, append_encoded};
use lotus_ledger::{Command, EntryHeader, ProtectionCommand, Replay};
use lotus_types::{Price, Side, TradingRules};

const HOUR: u64 = 3_600_000_000_000;
const REGULAR: DailyCalendar = create_calendar([6, 8, 10, 16, 17, 18]);

#[derive(Clone, Copy, Debug)]
struct DailyCalendar {
    /// From the pre-open to the end of the day.
    hours: [u64; 6],
    holiday: Option<u64>,
}

const fn create_calendar(hours: [u64; 6]) -> DailyCalendar {
    DailyCalendar { hours, holiday: None }
}

impl TradingCalendar for DailyCalendar {
    fn find_next_transition(&self, after: Timestamp) -> Option<(Timestamp, Transition)> {
        let phases = [PreOpen, OpeningAuction, Continuous, ClosingAuction, Closed];
        let list_transitions = |date| {
            let transitions =
                phases.map(Transition::EnterPhase).into_iter().chain([Transition::EndDay]);
            self.hours.map(|hour| Timestamp((date * 24 + hour) * HOUR)).into_iter().zip(transitions)
        };
        let dates = (0..).filter(|&date| Some(date) != self.holiday);
        dates.flat_map(list_transitions).find(|&(time, _)| time > after)
    }
}

struct Market {
    replay: Replay,
    calendar: Option<DailyCalendar>,
    previous_calendar: Option<DailyCalendar>,
    venue_ended_day_number: u32,
    operator_ended_day_number: u32,
    operator_end_hour: u64,
    /// Replaces the venue's days that the three fields above define.
    venue_days: Option<VenueDays>,
    now: Timestamp,
}

impl Market {
    /// Returns a market whose schedule is set at hour 1.
    fn new(calendar: DailyCalendar) -> Self {
        Self::with_calendar(Some(calendar))
    }

    fn with_calendar(calendar: Option<DailyCalendar>) -> Self {
        let (replay, now) = (TestLog::new().apply_entries(&mut ()), Timestamp(0));
        let mut market = Self {
            replay,
            calendar: None,
            previous_calendar: None,
            venue_ended_day_number: 0,
            operator_ended_day_number: 0,
            operator_end_hour: 0,
            venue_days: None,
            now,
        };
        market.set_calendar(1, calendar);
        market
    }

    /// Returns a market in continuous trading at hour 11.
    fn open() -> Self {
        let mut market = Self::new(REGULAR);
        assert_eq!(market.run_at(11), (1, Continuous));
        market
    }

    fn apply_command(&mut self, command: Command) {
        let (Replay { ledger, books, .. }, mut data) = (&mut self.replay, Vec::new());
        append_encoded(&mut data, &EntryHeader::Commands { timestamp: self.now });
        command.append_to(&mut data);
        ledger.apply_entry(ledger.applied_index + 1, &data, books, &mut ()).unwrap();
    }

    fn set_calendar(&mut self, hour: u64, calendar: Option<DailyCalendar>) {
        self.previous_calendar = std::mem::replace(&mut self.calendar, calendar);
        let command = ProtectionCommand::ChangeSettings(
            hour.to_string().into(),
            vec![lotus_types::SettingsChange {
                previous_settings: None,
                time: Timestamp(hour * HOUR),
            }],
        );
        self.apply_command(Command::Protection(command));
    }

    fn set_phase(&mut self, phase: TradingPhase) {
        self.apply_command(Command::Market(MarketCommand::SetPhase {
            phase,
            scheduled_time: None,
        }));
    }

    fn enter_crossing_orders(&mut self) {
        for (session, side) in [(1, Side::Buy), (2, Side::Sell)] {
            self.apply_command(Command::Request(create_request(session, create_order(1, side, 1))));
        }
    }

    /// Returns whether a command was due.
    fn apply_batch(&mut self, hour: u64) -> bool {
        self.apply_batch_at(Timestamp(hour * HOUR))
    }

    fn apply_batch_at(&mut self, now: Timestamp) -> bool {
        self.now = now;
        let day = &self.replay.ledger.trading_day;
        let planner = SchedulePlanner {
            day,
            calendar: self.calendar.as_ref().map(|calendar| calendar as _),
            previous_calendar: self.previous_calendar.as_ref().map(|calendar| calendar as _),
            venue_days: self.venue_days.unwrap_or(VenueDays {
                opened_day_number: self.venue_ended_day_number,
                opened_day_mask: u32::MAX,
                opened_time: u64::MAX,
                ended_day_number: self.venue_ended_day_number,
                operator_ended_day_number: self.operator_ended_day_number,
                operator_end_time: self.operator_end_hour * HOUR,
            }),
            now: self.now,
        };
        let (mut batch, _) = planner.plan_commands();
        if batch.is_empty() {
            batch = crate::market::plan_steps(day, |_, _| None, self.now);
        }
        batch.iter().for_each(|&command| self.apply_command(Command::Market(command)));
        !batch.is_empty()
    }

    /// Returns the day number and the phase, once nothing is due.
    fn run_at(&mut self, hour: u64) -> (u32, TradingPhase) {
        assert!((0..100).any(|_| !self.apply_batch(hour)), "commands are due without end");
        let day = &self.replay.ledger.trading_day;
        (day.get_day_number(), day.get_market_phase())
    }

    /// Like `run_at`, and adds the partition's days to those of the venue.
    fn run_in_venue(&mut self, hour: u64, days: &mut VenueDays) -> (u32, TradingPhase) {
        let is_complete = (0..100).any(|_| {
            let (ledger, now) = (&self.replay.ledger, Timestamp(hour * HOUR));
            *days = days.merge_days(crate::market::summarize_days(ledger, now));
            self.venue_days = Some(*days);
            !self.apply_batch(hour)
        });
        assert!(is_complete, "commands are due without end");
        self.run_at(hour)
    }

    fn list_ended_days(&self) -> Vec<u32> {
        self.replay.ledger.trading_day.boundaries.iter().map(|end| end.day_number).collect()
    }

    fn has_traded(&self) -> bool {
        self.replay.books.get_book(0).get_last_price().is_some()
    }
}

#[test]
fn reaches_the_state_of_a_running_partition_after_any_outage_or_late_start() {
    let mut running = Market::new(REGULAR);
    let expected = Vec::from_iter((1..96).map(|hour| running.run_at(hour)));
    for stop_hour in [0, 5, 11, 17, 19, 30] {
        for restart_hour in stop_hour + 1..72 {
            let mut market = Market::new(REGULAR);
            for hour in (1..=stop_hour).chain(restart_hour..96) {
                assert_eq!(
                    market.run_at(hour),
                    expected[hour as usize - 1],
                    "hour {hour} after the outage {stop_hour}..{restart_hour}"
                );
            }
        }
    }
}

#[test]
fn counts_the_days_of_an_outage_that_interrupts_an_end_of_day() {
    let mut market = Market::open();
    market.apply_batch(18);

    assert_eq!(market.run_at(48 + 11), (3, Continuous));
}

#[test]
fn ends_the_open_day_under_its_own_number_and_a_missed_one_only_if_others_have() {
    for (venue_ended_day_number, expected) in [(0, &[1][..]), (2, &[1, 2])] {
        let mut market = Market { venue_ended_day_number, ..Market::open() };

        assert_eq!(market.run_at(48 + 11), (3, Continuous));
        assert_eq!(market.list_ended_days(), expected);
    }
}

#[test]
fn adopts_the_day_number_of_the_other_partitions_before_it_opens() {
    let mut market = Market { venue_ended_day_number: 3, ..Market::open() };

    assert_eq!([12, 24 + 11].map(|hour| market.run_at(hour)), [(1, Continuous), (4, Continuous)]);
}

#[test]
fn stays_closed_for_the_rest_of_a_day_whose_end_by_an_operator_it_has_missed() {
    for (stop_hour, day_number) in [(5, 1), (7, 1), (11, 1), (11, 2), (19, 2), (24 + 7, 2)] {
        let mut market = Market::new(REGULAR);
        (1..=stop_hour).for_each(|hour| _ = market.run_at(hour));
        (market.venue_ended_day_number, market.operator_ended_day_number) =
            (day_number, day_number);

        let start_hour = 24 * u64::from(day_number - 1);
        market.operator_end_hour = start_hour + 11;
        let actual = [12, 19, 24 + 11].map(|hour| market.run_at(start_hour + hour));

        let expected = [Closed, Closed, Continuous].map(|phase| (day_number + 1, phase));
        assert_eq!(actual, expected, "stop_hour: {stop_hour}");
    }
}

#[test]
fn opens_the_next_day_if_the_missed_end_by_an_operator_precedes_the_scheduled_open() {
    let mut market = Market::new(REGULAR);
    market.run_at(2);
    market.set_phase(Continuous);
    (market.venue_ended_day_number, market.operator_ended_day_number) = (1, 1);
    market.operator_end_hour = 5;

    assert_eq!(market.run_at(11), (2, Continuous));
}

/// Returns a market whose day, opened by an operator at hour 2, the venue ends at `end_hour`.
fn create_market_before_end(end_hour: u64) -> Market {
    let mut market = Market::new(REGULAR);
    market.run_at(2);
    market.set_phase(Continuous);
    Market {
        venue_ended_day_number: 1,
        operator_ended_day_number: 1,
        operator_end_hour: end_hour,
        ..market
    }
}

fn assert_missed_end_has_no_effect(change: Option<(u64, DailyCalendar)>) {
    for end_hour in [3, 5, 7, 11, 17] {
        for restart_hour in end_hour.max(change.map_or(0, |change| change.0))..72 {
            let [expected, actual] = [false, true].map(|misses_end| {
                let mut market = create_market_before_end(end_hour);
                let change_calendar = |market: &mut Market, is_before_end| {
                    if let Some((hour, calendar)) = change
                        && (hour < end_hour) == is_before_end
                    {
                        market.set_calendar(hour, Some(calendar));
                    }
                };
                change_calendar(&mut market, true);
                if !misses_end {
                    (market.venue_ended_day_number, market.operator_ended_day_number) = (0, 0);
                    market.run_at(end_hour);
                    market.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
                    (market.venue_ended_day_number, market.operator_ended_day_number) = (1, 1);
                }
                change_calendar(&mut market, false);
                Vec::from_iter((restart_hour..96).map(|hour| market.run_at(hour)))
            });
            assert_eq!(
                actual, expected,
                "end at {end_hour}, restart at {restart_hour}, {change:?}"
            );
        }
    }
}

#[test]
fn counts_the_scheduled_days_after_a_missed_end_by_an_operator() {
    assert_missed_end_has_no_effect(None);
}

#[test]
fn orders_a_missed_end_by_an_operator_and_a_change_of_the_settings_by_time() {
    for calendar in [REGULAR, create_calendar([4, 5, 6, 20, 21, 22])] {
        for change_hour in [4, 9, 19, 24 + 11] {
            assert_missed_end_has_no_effect(Some((change_hour, calendar)));
        }
    }
}

#[test]
fn uncrosses_at_a_missed_or_interrupted_end_by_an_operator_only_if_that_is_on_time() {
    const MINUTE: u64 = HOUR / 60;
    // The scheduled end is at minute 1080.
    let cases = [
        (180, 189, true),
        (180, 191, false),
        (1079, 1080, true),
        (1079, 1081, false),
        (1140, 1500, false),
    ];
    for is_interrupted in [false, true] {
        for (end_minute, restart_minute, expected) in cases {
            let mut market = Market::new(REGULAR);
            market.run_at((end_minute - 1) / 60);
            market.set_phase(ClosingAuction);
            market.enter_crossing_orders();
            let day_number = market.replay.ledger.trading_day.get_day_number();
            if is_interrupted {
                market.apply_command(Command::Market(MarketCommand::EndRequestedDay(day_number)));
            }
            market.venue_days = Some(VenueDays {
                operator_ended_day_number: day_number,
                operator_end_time: end_minute * MINUTE,
                ..VenueDays::default()
            });

            assert!((0..100).any(|_| !market.apply_batch_at(Timestamp(restart_minute * MINUTE))));

            let case = (is_interrupted, end_minute, restart_minute);
            assert_eq!(market.has_traded(), expected, "{case:?}");
        }
    }
}

#[test]
fn follows_the_other_partitions_after_a_cut_during_an_end_by_an_operator() {
    for (end_hour, return_hour) in
        [3, 7, 11, 17].into_iter().flat_map(|end| (end..50).map(move |hour| (end, hour)))
    {
        let [mut connected, mut isolated] = [(); 2].map(|()| create_market_before_end(end_hour));
        let mut days = VenueDays::default();
        connected.run_in_venue(end_hour, &mut days);
        connected.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
        for hour in end_hour..72 {
            let expected = connected.run_in_venue(hour, &mut days);
            if hour < return_hour {
                isolated.run_in_venue(hour, &mut VenueDays::default());
                continue;
            }
            let actual = isolated.run_in_venue(hour, &mut days);
            // An open day is not renumbered, and a closed one is counted at its scheduled end.
            if return_hour < 17 || hour >= (return_hour + 5) / 24 * 24 + 18 {
                assert_eq!(actual, expected, "end {end_hour}, return {return_hour}, hour {hour}");
            }
        }
    }
}

/// Returns the states of two partitions at `last_hour`. Until hour 35 a cut hides from the second
/// that the first date has become a holiday, or else that an operator has ended a day before its open.
fn run_after_long_cut(is_holiday: bool, last_hour: u64) -> [(u32, TradingPhase); 2] {
    let [mut connected, mut isolated] = [(); 2].map(|()| match is_holiday {
        true => Market::new(REGULAR),
        false => create_market_before_end(3),
    });
    let (mut days, calendar) =
        (VenueDays::default(), DailyCalendar { holiday: Some(0), ..REGULAR });
    connected.run_in_venue(3, &mut days);
    match is_holiday {
        true => connected.set_calendar(3, Some(calendar)),
        false => connected.apply_command(Command::Market(MarketCommand::EndRequestedDay(1))),
    }
    for hour in 3..=last_hour {
        if hour == 35 && is_holiday {
            isolated.set_calendar(3, Some(calendar));
        }
        connected.run_in_venue(hour, &mut days);
        let mut own_days = VenueDays::default();
        isolated.run_in_venue(hour, if hour < 35 { &mut own_days } else { &mut days });
    }
    [connected, isolated].map(|mut market| market.run_in_venue(last_hour, &mut days))
}

#[test]
#[should_panic(expected = "the day numbers differ")]
fn known_issue_cut_off_partition_misnumbers_day() {
    let states = [false, true].map(|is_holiday| run_after_long_cut(is_holiday, 36));

    assert!(states.iter().all(|[left, right]| left == right), "the day numbers differ: {states:?}");
}

#[test]
fn shares_the_day_number_again_at_the_first_open_after_a_long_cut() {
    for (is_holiday, day_number) in [(false, 4), (true, 3)] {
        assert_eq!(run_after_long_cut(is_holiday, 48 + 6), [(day_number, PreOpen); 2]);
    }
}

#[test]
fn counts_a_missed_day_that_an_operator_has_opened_apart_from_the_scheduled_days() {
    for stop_hour in [13, 19] {
        for (restart_hour, is_first) in (20..72).flat_map(|hour| [(hour, false), (hour, true)]) {
            let (mut markets, mut days) = ([(); 2].map(|()| Market::open()), VenueDays::default());
            for market in &mut markets {
                market.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
                market.run_in_venue(12, &mut days);
            }
            markets[0].set_phase(Continuous);
            (13..=stop_hour).for_each(|hour| _ = markets[0].run_in_venue(hour, &mut days));
            markets.rotate_left(is_first.into());

            for hour in restart_hour..96 {
                let states = markets.each_mut().map(|market| market.run_in_venue(hour, &mut days));
                assert_eq!(states[0], states[1], "{stop_hour}..{restart_hour}, {hour}, {is_first}");
            }
        }
    }
}

#[test]
fn counts_a_missed_day_that_an_operator_has_opened_before_a_change_of_the_settings() {
    let hours = (13..60).flat_map(|change| (change..72).step_by(3).map(move |hour| (change, hour)));
    for (change_hour, restart_hour) in hours.filter(|&(_, hour)| hour > 18) {
        for skipped_hours in [0..0, 20..50] {
            let (mut markets, mut days) = ([(); 2].map(|()| Market::open()), VenueDays::default());
            for market in &mut markets {
                market.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
                market.run_in_venue(12, &mut days);
            }
            markets[0].set_phase(Continuous);
            for hour in 13..80 {
                if hour == change_hour {
                    markets.iter_mut().for_each(|market| market.set_calendar(hour, Some(REGULAR)));
                }
                if !skipped_hours.contains(&hour) {
                    let expected = markets[0].run_in_venue(hour, &mut days);
                    if hour >= restart_hour {
                        let case = (change_hour, restart_hour, &skipped_hours, hour);
                        assert_eq!(markets[1].run_in_venue(hour, &mut days), expected, "{case:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn opens_the_next_day_everywhere_after_an_end_by_an_operator_at_the_pre_open() {
    const OFFSET_NS: u64 = 1_000_000;
    let mut markets = [(); 2].map(|()| create_market_before_end(4));
    let mut days = VenueDays::default();
    for (market, time) in markets.iter_mut().zip([6 * HOUR - OFFSET_NS, 6 * HOUR + OFFSET_NS]) {
        market.run_in_venue(5, &mut days);
        while market.apply_batch_at(Timestamp(time)) {}
        market.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
    }

    for hour in 7..48 {
        let states = markets.each_mut().map(|market| market.run_in_venue(hour, &mut days));
        assert_eq!(states[1], states[0], "hour {hour}");
    }
}

#[test]
fn opens_the_day_that_a_leader_with_a_slow_clock_has_open() {
    let (mut markets, mut days) = ([(); 2].map(|()| Market::open()), VenueDays::default());
    markets.iter_mut().for_each(|market| _ = market.run_in_venue(19, &mut days));
    markets[0].run_in_venue(24 + 11, &mut days);

    markets[0].run_in_venue(11, &mut days);

    assert_eq!(markets[1].run_in_venue(24 + 11, &mut days), (2, Continuous));
}

#[test]
fn reopens_after_a_cut_during_an_end_by_an_operator_and_a_change_of_the_settings() {
    for change_hour in [3, 5, 7] {
        let [mut connected, mut isolated] = [(); 2].map(|()| create_market_before_end(4));
        let mut days = VenueDays::default();
        for hour in 3..=11 {
            if hour == change_hour {
                connected.set_calendar(hour, Some(REGULAR));
            }
            connected.run_in_venue(hour, &mut days);
            if hour == 4 {
                connected.apply_command(Command::Market(MarketCommand::EndRequestedDay(1)));
            }
            isolated.run_in_venue(hour, &mut VenueDays::default());
        }

        isolated.set_calendar(change_hour, Some(REGULAR));

        assert_eq!(isolated.run_in_venue(11, &mut days), (2, Continuous), "{change_hour}");
    }
}

#[test]
fn ends_no_day_that_an_operator_opens_after_the_clocks_have_gone_back() {
    let (mut market, mut days) = (Market::open(), VenueDays::default());
    assert_eq!(market.run_in_venue(19, &mut days), (2, Closed));

    days = days.merge_days(VenueDays { opened_time: 12 * HOUR, ..VenueDays::from_opened_day(2) });

    assert_eq!(market.run_in_venue(12, &mut days), (2, Closed));
}

#[test]
fn keeps_the_phase_of_a_started_day_under_later_opening_hours() {
    for (phase, change_hour) in [(Closed, 11), (Closed, 15), (Continuous, 11), (Continuous, 12)] {
        let mut market = Market::open();
        market.set_phase(phase);

        market.set_calendar(change_hour, Some(create_calendar([12, 13, 14, 16, 17, 18])));

        (change_hour..16).for_each(|hour| assert_eq!(market.run_at(hour), (1, phase)));
        assert_eq!([24 + 11, 24 + 12].map(|hour| market.run_at(hour)), [(2, Closed), (2, PreOpen)]);
    }
}

#[test]
fn stays_closed_when_longer_hours_are_set_after_the_end_of_the_day() {
    let mut market = Market::open();

    market.set_calendar(19, Some(create_calendar([6, 8, 10, 20, 21, 22])));

    (19..30).for_each(|hour| assert_eq!(market.run_at(hour), (2, Closed)));
    assert_eq!(market.run_at(30), (2, PreOpen));
}

#[test]
fn applies_transitions_that_a_change_moves_before_the_last_applied_one() {
    for (hours, expected) in
        [([2, 3, 4, 16, 17, 18], (1, Continuous)), ([2, 3, 4, 5, 6, 7], (2, Closed))]
    {
        let mut market = Market::new(REGULAR);
        assert_eq!(market.run_at(8), (1, OpeningAuction));

        market.set_calendar(9, Some(create_calendar(hours)));

        assert_eq!([9, 24 + 4].map(|hour| market.run_at(hour)), [expected, (2, Continuous)]);
    }
}

#[test]
fn counts_no_day_for_a_removed_holiday_and_keeps_trading_on_a_new_one() {
    let mut market = Market::new(DailyCalendar { holiday: Some(1), ..REGULAR });
    assert_eq!([11, 19].map(|hour| market.run_at(hour)), [(1, Continuous), (2, Closed)]);

    market.set_calendar(48 + 2, Some(REGULAR));
    assert_eq!([48 + 2, 48 + 11].map(|hour| market.run_at(hour)), [(2, Closed), (2, Continuous)]);

    market.set_calendar(48 + 12, Some(DailyCalendar { holiday: Some(2), ..REGULAR }));
    assert_eq!(market.run_at(48 + 19), (2, Continuous));
    market.set_phase(Closed);
    assert_eq!(market.run_at(72 + 6), (2, PreOpen));
}

#[test]
fn ends_no_day_for_the_time_without_a_schedule() {
    let mut market = Market::open();
    market.set_calendar(12, None);
    market.run_at(12);

    market.set_calendar(24 + 12, Some(REGULAR));

    assert_eq!([24 + 12, 24 + 18].map(|hour| market.run_at(hour)), [(1, Continuous), (2, Closed)]);
}

#[test]
fn follows_each_calendar_for_its_own_part_of_an_outage() {
    for (change_hour, expected) in [(15, (1, Continuous)), (19, (2, Closed))] {
        let mut market = Market::open();

        market.set_calendar(change_hour, Some(create_calendar([6, 8, 10, 21, 22, 23])));

        assert_eq!(market.run_at(20), expected);
    }
}

#[test]
fn uncrosses_at_the_end_of_the_day_only_if_that_is_on_time() {
    for (is_extended, end_hour) in [(false, 18), (false, 19), (true, 18), (true, 19)] {
        let mut market = Market::open();
        let rules = TradingRules {
            auction_collar_bps: 1000,
            auction_extension_ms: 1000,
            ..Default::default()
        };
        let price = Price(if is_extended { 44 } else { 50 });
        market.apply_command(Command::Market(MarketCommand::SetRules(rules)));
        market.apply_command(Command::Protection(ProtectionCommand::SetInitialPrice(
            "A".parse().unwrap(),
            price,
        )));
        // Without the extension, an operator starts the auction after the scheduled close.
        market.run_at(if is_extended { 16 } else { 17 });
        market.set_phase(ClosingAuction);
        market.enter_crossing_orders();
        market.run_at(17);
        assert!(!market.has_traded());

        assert_eq!(market.run_at(end_hour), (2, Closed));

        assert_eq!(market.has_traded(), end_hour == 18, "is_extended {is_extended}");
    }
}

#[test]
fn opens_after_a_correction_of_a_first_schedule_that_has_opened_no_day() {
    for hours in [[12, 13, 14, 16, 17, 18], [2, 3, 4, 5, 6, 18], [2, 3, 4, 5, 6, 7]] {
        let (replay, now) = (TestLog::new().apply_entries(&mut ()), Timestamp(0));
        let mut market = Market { replay, now, calendar: None, ..Market::new(REGULAR) };
        market.set_calendar(8, Some(create_calendar(hours)));
        assert_eq!(market.run_at(8), (1, Closed));

        market.set_calendar(9, Some(REGULAR));

        assert_eq!([9, 10].map(|hour| market.run_at(hour)), [(1, OpeningAuction), (1, Continuous)]);
    }
}

#[test]
fn closes_again_when_an_extension_after_the_close_is_taken_back() {
    let (mut market, short) = (Market::open(), create_calendar([6, 8, 10, 12, 13, 18]));
    market.set_calendar(13, Some(short));
    assert_eq!(market.run_at(13), (1, Closed));
    market.set_calendar(14, Some(REGULAR));
    market.set_phase(Continuous);
    assert_eq!(market.run_at(14), (1, Continuous));

    market.set_calendar(15, Some(short));

    assert_eq!(market.run_at(15), (1, Closed));
}
