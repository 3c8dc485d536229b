//! The first days after an upgrade or a restore.

use super::*;
use TradingPhase::*;

/// Returns a partition of formats 1 to 3 in day 5, whose last transition was on the first date.
fn create_legacy_partition(hhmm: Option<u64>, phase: TradingPhase, has_opened: bool) -> Partition {
    let time = hhmm.map(|hhmm| create_time(1, hhmm));
    Partition {
        phase_time: Timestamp(0),
        progress: DayProgress::from_legacy_log(time, DayEnd::default(), DayEnd::default()),
        state: MarketState { day_number: 5, phase, has_opened, is_ending: false },
    }
}

#[test]
fn continues_the_day_of_an_earlier_format_from_every_phase() {
    // The last transition, the state, the time of a restart on that date, and the state then.
    for (hhmm, (phase, has_opened), restart_hhmm, expected) in [
        (100, (Closed, true), 1100, (5, Continuous)),
        (900, (PreOpen, true), 1100, (5, Continuous)),
        (1000, (Continuous, true), 1100, (5, Continuous)),
        (1000, (ClosingAuction, true), 1100, (5, ClosingAuction)),
        (1000, (Closed, true), 1530, (5, Closed)),
        (1000, (Closed, false), 1100, (5, Closed)),
        (1500, (ClosingAuction, true), 1610, (5, Closed)),
        (1600, (Closed, true), 1800, (6, Closed)),
        (1700, (Closed, false), 1800, (5, Closed)),
    ] {
        let partition = create_legacy_partition(Some(hhmm), phase, has_opened);
        let mut venue = Venue::resume(partition.clone(), Some(REGULAR), 1, restart_hhmm);
        assert_eq!(venue.settle_partition(), expected, "{hhmm} {phase}");

        let expected = (14 + u32::from(has_opened), Continuous);
        assert_eq!(venue.run_until(11, 1100), expected, "{hhmm} {phase}");
        assert_eq!(Venue::resume(partition, Some(REGULAR), 11, 1100).settle_partition(), expected);
    }
}

#[test]
fn asks_before_a_new_schedule_reopens_a_market_that_an_earlier_format_has_closed() {
    for (hhmm, calendar) in [(None, None), (Some(1700), Some(Calendar { open: 1400, ..REGULAR }))] {
        let partition = create_legacy_partition(hhmm, Closed, true);
        changes::assert_asks_for_start(Venue::resume(partition, calendar, 2, 1030));
    }
}

#[test]
fn gives_a_restored_venue_the_day_numbers_of_the_original() {
    let mut venue = Venue::create(Some(Calendar { holiday: 4, ..REGULAR }), 1, 1100);
    for hhmm in [800, 1100, 1610, 1800] {
        venue.run_until(2, hhmm);
        for day in [3, 5, 20] {
            let mut restored = Venue::resume(venue.partition.clone(), venue.calendar, day, 1100);
            assert_eq!(restored.settle_partition(), venue.clone().run_until(day, 1100));
        }
    }
}
