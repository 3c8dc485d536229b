//! Order options, price controls and the trading day, through the commands.

use crate::common::{capture_output, create_command};
use crate::venue::*;
use lotus_testing::retry_until_ok;
use std::time::UNIX_EPOCH;

impl Venue {
    /// Runs each command, and checks its exit status and a part of its output.
    pub fn run_steps(&self, steps: &[(&str, i32, &str)]) {
        for (arguments, status, expected) in steps {
            let text = self.run_command(arguments, *status);
            assert!(text.contains(expected), "{arguments}: expected {expected:?} in {text}");
        }
    }

    /// Runs a command that has no `--timeout`.
    pub fn read_output(&self, arguments: &str) -> String {
        let mut command = create_command(arguments);
        let [output, _] = capture_output(command.arg("--dir").arg(self.directory.path()), 0);
        output
    }

    fn wait_for_market(&self, expected: &str) {
        retry_until_ok(|| {
            let output = self.read_output("admin market");
            output.starts_with(expected).then_some(()).ok_or(output)
        });
    }
}

#[test]
fn applies_order_options_and_the_default_price_controls() {
    let venue = Venue::start();
    venue.run_steps(&[
        ("order new sell AAPL 30 100 --display 10", 0, "accepted"),
        ("order new buy AAPL 5 100 --post-only --session 1", 3, "post-only order crosses"),
        ("order new buy AAPL 5 100 --tif ioc", 0, "5 removed (self-trade)"),
        ("order new buy AAPL 15 100 --tif ioc --stp off", 0, "5 at 100.00 as taker, 0 open"),
        ("feed AAPL --from 1 --count 6", 0, "sequence 6 added: sell 10 at 100.00"),
        ("order new buy AAPL 1 120.01 --session 1", 3, "outside the price band"),
        ("order new sell AAPL 10 111", 0, "accepted"),
        ("order market buy AAPL 20 --session 1", 0, "5 removed (price-protection)"),
        ("order new buy AAPL 4 112 --session 1", 0, "accepted"),
        ("order market buy AAPL 1 --session 1", 3, "an auction is in progress"),
        ("feed AAPL --count 1", 0, "reopening auction, 4 paired at 111.00, 6 more to sell"),
        ("book AAPL", 0, "volatility-auction"),
        ("admin resume AAPL --auction 0", 0, "AAPL: continuous"),
        ("order market buy AAPL 7 --session 1", 0, "6 at 111.00 as taker, 1 open"),
    ]);
}

#[test]
fn runs_a_day_by_hand_and_exports_it() {
    let venue = Venue::start();
    venue.run_steps(&[
        ("admin phase pre-open", 0, "The market phase is pre-open."),
        ("order new buy AAPL 30 10.02 --order-id 1", 0, "accepted"),
        ("order new buy AAPL 5 9 --tif gtc --post-only --order-id 2", 0, "accepted"),
        ("order new sell AAPL 20 10 --session 1 --order-id 3", 0, "accepted"),
        ("admin phase continuous", 0, "continuous"),
        ("admin halt MSFT", 1, "the symbol MSFT is not listed"),
        ("admin halt AAPL", 0, "AAPL: halted"),
        ("order new buy AAPL 1 10", 3, "halted"),
        ("admin resume AAPL", 0, "AAPL: reopening-auction, uncross in"),
        ("admin phase closing-auction", 0, "closing-auction"),
        ("order new sell AAPL 4 10.02 --session 1 --order-id 4", 0, "accepted"),
        ("admin end-day", 0, "Trading day 1 has ended."),
        // Repeating it, as after a timeout, ends no second day.
        ("admin end-day", 0, "Trading day 1 has ended."),
    ]);
    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    venue.wait_for_market("day 2: closed\n");
    venue.run_steps(&[
        ("order new buy AAPL 1 10", 3, "the market is closed"),
        ("order cancel buy AAPL 1", 3, "no live order"),
        ("order cancel buy AAPL 2", 0, "5 removed"),
    ]);
    venue.cluster.stop().unwrap();

    venue.read_output("journal verify");
    let phases = venue.read_output("journal export --kind phases");
    let events: Vec<_> = phases.lines().map(|row| row.splitn(4, ',').last().unwrap()).collect();
    let expected = "event,price,quantity pre-open,, opening-uncross,100200,20 continuous,, halted,, \
                    reopening-auction,, closing-auction,, closing-uncross,100200,4 closed,, \
                    end-of-day,100200,";
    assert_eq!(events.join(" "), expected);
    assert!(venue.read_output("journal export --kind trades").contains(",100200,20,0,1,1,3\n"));
    let requests = venue.read_output("journal export --kind requests");
    assert!(
        requests.contains(",gtc,3,true,,,,,,,,,,\n") && requests.contains(",Closed,,,,,,,\n"),
        "{requests}"
    );
}

#[test]
fn trades_auction_only_orders_after_a_restart_and_keeps_a_good_till_date_order() {
    let venue = Venue::start();
    venue.run_steps(&[
        ("order new buy AAPL 5 10 --tif open", 3, "only in pre-open and in the opening auction"),
        ("order market buy AAPL 5 --tif close", 3, "no reference price"),
        (
            "order new buy AAPL 1 9 --expire-date 2020-01-31",
            3,
            "not before the current business date",
        ),
        ("order new buy AAPL 1 9 --tif gtd", 2, "--expire-date"),
        ("order new buy AAPL 1 9 --expire-date 2100-01-31", 0, "at 9.00 until 2100-01-31"),
        ("admin reference-price AAPL 10", 0, ""),
        ("admin phase pre-open", 0, ""),
        ("order market buy AAPL 30 --tif open --order-id 1", 0, "30 at market on open"),
        ("order new sell AAPL 20 10.02 --tif open --session 1", 0, "20 at 10.02 on open"),
        ("order market sell AAPL 7 --tif close --session 1 --order-id 2", 0, "on close"),
        ("order replace sell AAPL 2 5 10 --session 1", 3, "cannot be replaced"),
        ("order new buy AAPL 9 10.05 --tif close", 0, "on close"),
    ]);
    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    venue.run_steps(&[
        ("admin orders", 0, "market on close"),
        ("admin orders", 0, ", until 2100-01-31"),
        ("admin phase continuous", 0, ""),
        ("order cancel buy AAPL 1", 3, "no live order"),
        ("admin phase closing-auction", 0, ""),
        ("feed AAPL --count 1", 0, "closing auction, 7 paired at 10.05, 2 more to buy"),
        ("admin end-day", 0, "Trading day 1 has ended."),
        ("order list", 0, "until 2100-01-31"),
    ]);
    venue.cluster.stop().unwrap();

    venue.read_output("journal verify");
    let phases = venue.read_output("journal export --kind phases");
    let script = venue.read_output("journal export --kind commands");
    assert!(![",gtd,", ",open,", ",close,"].iter().any(|name| script.contains(name)), "{script}");
    for expected in ["opening-uncross,100200,20\n", "closing-uncross,100500,7\n"] {
        assert!(phases.contains(expected), "{phases}");
    }
}

/// Returns a schedule that opens at the Unix time `open_time`. It is then about noon in its zone, so
/// that no date changes during a test.
fn format_schedule(open_time: u64) -> String {
    let (offset_hours, open) = (12 - (open_time / 3600 % 24) as i64, 12 * 3600 + open_time % 3600);
    format!(
        "{{ time_zone = 'Etc/GMT{:+}', open = '{}:{:02}:{:02}', close = '18:00', \
         trading_days = ['mon', 'tue', 'wed', 'thu', 'fri', 'sat', 'sun'] }}",
        -offset_hours,
        open / 3600,
        open / 60 % 60,
        open % 60
    )
}

#[test]
fn asks_for_the_start_of_a_first_schedule_and_inserts_a_second_day_on_its_date() {
    let venue = Venue::start();
    let schedule = format_schedule(UNIX_EPOCH.elapsed().unwrap().as_secs()).replace(' ', "");
    let set_schedule = format!("admin set schedule={schedule}");
    venue.run_steps(&[
        ("admin phase closed", 0, "closed"),
        (&set_schedule, 1, "nothing was changed. Add `--start now`"),
        (&format!("{set_schedule} --start now"), 0, "The schedule applies from trading day 1, 2"),
        ("order new buy AAPL 1 10", 0, "accepted"),
    ]);
    let first_output = venue.read_output("admin market");
    assert!(first_output.contains("; next: closing-auction at "), "{first_output}");

    venue.run_steps(&[
        ("admin end-day", 0, "Trading day 1 has ended."),
        ("admin phase continuous", 0, "continuous"),
        ("admin set schedule.close=17:00 --start next-day", 0, "applies from trading day 3, 2"),
    ]);

    assert_eq!(venue.read_output("admin market"), first_output.replace("day 1", "day 2"));
    venue.run_steps(&[("admin set schedule=default", 0, "From trading day 2 on, only operators")]);
    assert_eq!(venue.read_output("admin market"), "day 2: continuous\n");
}

#[test]
fn changes_the_hours_without_the_partitions_that_the_operator_names() {
    let schedule = format_schedule(UNIX_EPOCH.elapsed().unwrap().as_secs());
    let venue =
        Venue::start_with(&[SYMBOL], |settings| settings.set("schedule", &schedule).unwrap());
    venue.wait_for_market("day 1: continuous\n");

    venue.run_steps(&[
        ("admin set schedule.close=19:00 --without-partitions 0,999", 2, "no such partition"),
        ("admin set schedule.close=19:00 --without-partitions 0", 0, "perhaps in partitions [0]"),
        ("admin set schedule.close=20:00", 0, "The change is in effect."),
        ("order new buy AAPL 1 10", 0, "accepted"),
    ]);
}

#[test]
fn opens_on_schedule() {
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    let schedule = format_schedule(now + 6);
    let venue =
        Venue::start_with(&[SYMBOL], |settings| settings.set("schedule", &schedule).unwrap());

    venue.wait_for_market("day 1: continuous\n");

    assert!(UNIX_EPOCH.elapsed().unwrap().as_secs() >= now + 6, "the market opened early");
    venue.run_steps(&[("order new buy AAPL 1 10", 0, "accepted")]);
}

#[test]
fn waits_for_leaders_before_it_ends_the_day() {
    let venue = Venue::start();
    venue.cluster.stop().unwrap();
    venue.cluster.start_node(0).unwrap();
    retry_until_ok(|| lotus_admin::fetch_market_status(venue.cluster.get_config()));
    std::thread::scope(|scope| {
        scope.spawn(|| venue.run_steps(&[("admin end-day", 0, "Trading day 1 has ended.")]));
        std::thread::sleep(std::time::Duration::from_millis(500));
        venue.cluster.start().unwrap();
    });
}

#[test]
fn holds_an_open_outside_the_collar_until_the_operator_sets_a_reference_price() {
    let venue = Venue::start();
    venue.run_steps(&[
        ("admin reference-price MSFT 100", 1, "the symbol MSFT is not listed"),
        ("admin reference-price AAPL 100.001", 1, "a multiple of the tick size 0.01"),
        ("admin reference-price AAPL 0", 1, "must be in the range of order prices"),
        ("admin reference-price AAPL 100", 0, "The reference price of AAPL is 100.00."),
        ("order new buy AAPL 1 121", 3, "outside the price band"),
        ("admin phase pre-open", 0, "pre-open"),
        ("order new sell AAPL 1000000 0.04 --session 1", 3, "notional"),
        ("order new buy AAPL 3000 100", 0, "accepted"),
        ("order new sell AAPL 3001 0.04 --session 1", 0, "accepted"),
        ("admin phase continuous", 0, "because 0.04 is outside the collar"),
        ("admin resume AAPL --auction 0", 0, "AAPL: opening-auction, extended for"),
        ("feed AAPL --count 1", 0, "opening auction, 3000 paired at 0.04"),
        ("admin reference-price AAPL 0.04", 0, "is 0.04."),
        ("admin resume AAPL --auction 0", 0, "AAPL: continuous"),
        ("order new buy AAPL 2 0.05", 0, "1 at 0.04 as taker"),
        ("order new sell AAPL 1 0.03 --session 1", 0, "1 at 0.05 as taker"),
    ]);
}

#[test]
fn cuts_the_journal_once_when_the_command_is_repeated_after_its_timeout() {
    let venue = Venue::start();
    let list_cut_counts = || {
        let statuses = lotus_admin::wait_for_market_status(venue.cluster.get_config(), TIMEOUT);
        Vec::from_iter(statuses.unwrap().iter().map(|status| status.cut_count))
    };
    lotus_testing::wait_until(|| {
        venue
            .run_operator_command("admin cut-journal --timeout 0.000001", 1)
            .contains("have not completed")
    });
    lotus_testing::wait_until(|| list_cut_counts().contains(&1));

    for expected_count in [1, 2] {
        venue.run_command("admin cut-journal", 0);
        assert_eq!(list_cut_counts(), [expected_count; PARTITION_COUNT as usize]);
    }
}
