//! Instruments whose names exceed eight characters, through each interface.

use crate::common::{capture_output, create_command, run_lotus};
use crate::fix::RawSession;
use crate::venue::*;

const NAME: &str = "NIFTY27JAN23000CE";

fn start_with_trade() -> Venue {
    let venue = Venue::start();
    venue.run_steps(&[
        (&format!("admin list-instrument {NAME} --tick-size 0.05 --lot-size 1"), 0, "in effect"),
        (&format!("order new sell {NAME} 10 100 --order-id 7"), 0, &format!("{NAME} sequence 1")),
        (&format!("order new buy {NAME} 4 100 --session 1"), 0, "accepted"),
    ]);
    venue
}

#[test]
fn prints_the_name_in_commands_that_were_not_given_it() {
    let venue = start_with_trade();
    let partition = NAME.parse::<lotus_types::Symbol>().unwrap().get_partition(PARTITION_COUNT);

    venue.run_steps(&[
        ("order list", 0, NAME),
        (&format!("feed --channel {partition} --from 1 --count 1"), 0, NAME),
        (&format!("feed --channel {partition} --transport soup --from 1 --count 1"), 0, NAME),
        (&format!("drop-copy --channel {partition} --from 1 --count 1"), 0, NAME),
        ("admin instruments", 0, NAME),
        ("admin orders --firm 0", 0, NAME),
        (&format!("admin halt {NAME}"), 0, NAME),
        (&format!("feed {NAME} --itch"), 2, "only the native feed"),
        ("order new buy NIFTY27JAN23000PE 1 1", 3, "not listed"),
    ]);
    assert!(venue.run_operator_command("admin market", 0).contains(NAME));
    let trace = venue.run_operator_command(&format!("admin trace {}-1", NAME.to_lowercase()), 0);
    assert!(trace.contains(NAME), "{trace}");
}

#[test]
fn writes_the_long_name_into_the_trade_file_of_a_member_without_the_directory() {
    let venue = start_with_trade();
    let (config, path) = (venue.cluster.get_config(), venue.directory.path().join("trades.csv"));
    let address = config.nodes[0].feed_address;
    let mut command = create_command(&format!("trade-file --session 0 --address {address}"));

    capture_output(
        command.arg(&path).env("LOTUS_SECRET", venue.get_credentials(0).secret.expose_hex()),
        0,
    );

    let text = std::fs::read_to_string(path).unwrap();
    assert_eq!(text.matches(NAME).count(), 2, "{text}");
}

#[test]
fn keeps_the_name_in_exports_archives_and_a_restored_backup() {
    let (venue, output) = (start_with_trade(), tempfile::tempdir().unwrap());
    let [trades, backup, restored] =
        ["trades.csv", "backup", "restored"].map(|it| output.path().join(it));
    venue.run_command("admin end-day", 0);
    venue.run_operator_command(&format!("admin trade-file {}", trades.display()), 0);
    assert!(venue.compare_trade_files(0, "") > 0);
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();

    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        &restored,
        0,
    );

    let read_file = |path| std::fs::read_to_string(path).unwrap();
    for text in [
        read_file(trades),
        read_file(restored.join("instruments.csv")),
        run_lotus("journal export --kind trades", venue.directory.path(), 0),
        run_lotus("journal export --kind commands", &restored, 0),
    ] {
        assert!(text.contains(&format!("{NAME},")), "{text}");
    }
}

#[test]
fn names_a_listed_and_an_unlisted_instrument_over_fix() {
    let (venue, name) = (Venue::start(), "AAPL  270115C00150000");
    let mut listing = create_command("admin list-instrument --tick-size 1 --lot-size 1 --dir");
    capture_output(listing.arg(venue.directory.path()).arg(name), 0);
    let mut session = RawSession::log_on(&venue, 0, [0, 0], 1);

    session.send("D", &format!("11=a|55={name}|54=1|38=9|40=2|44=5"));
    session.expect_messages(&["35=A", &format!("150=0|55={name}|37={name}-1")]);
    session.send("D", "11=b|55=NEVER-LISTED-NAME|54=1|38=9|40=2|44=5");
    session.expect_messages(&["150=8|55=NEVER-LISTED-NAME|103=1"]);
}
