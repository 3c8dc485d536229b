//! The operator's data tasks: archived days, retention, backup and restore, and a low disk.

use crate::venue::*;
use lotus_client::{Client, Outcome, SessionOptions};
use lotus_config::Settings;
use lotus_control::LocalCluster;
use std::fs;
use std::path::Path;
use std::process::Command;

const RETRIES: &str = "--retries 1000";

/// Returns the standard output and then the standard error.
pub fn run_lotus(arguments: &str, directory: &Path, expected_status: i32) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lotus"));
    let output = command.args(arguments.split(' ')).arg("--dir").arg(directory).output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

/// Verifies the journals in `directory`, and returns the quantity of each trade.
fn list_trade_quantities(directory: &Path) -> Vec<u64> {
    run_lotus("journal verify", directory, 0);
    let text = run_lotus("journal export --kind trades", directory, 0);
    text.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().parse().unwrap()).collect()
}

impl Venue {
    /// Ends the first day, and waits until every replica has removed it.
    pub fn end_and_remove_day(&self) {
        self.run_operator_command("admin end-day", 0);
        self.wait_for_status(|status| {
            let mut replicas =
                status.nodes.iter().flat_map(|node| node.status["partitions"].as_array().unwrap());
            replicas.all(|replica| replica["replica"]["history"]["first_index"] != 1)
        });
    }
}

#[test]
fn archives_a_closed_day_removes_it_and_says_that_it_has_expired() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        (settings.archive_directory, settings.retained_days) = (Some("archive".into()), Some(0));
    });
    venue.run_command("order new sell AAPL 100 99 --order-id 1 --time-in-force gtc", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);
    venue.end_and_remove_day();

    // A restart empties the memory of recent messages, and a wiped node has only the retained days.
    venue.cluster.stop().unwrap();
    venue.cluster.wipe_node(1).unwrap();
    venue.cluster.start().unwrap();
    venue.wait_until_replicated();
    venue.run_operator_command("admin phase continuous", 0);
    venue.run_command(&format!("order new buy AAPL 4 99 --session 1 {RETRIES}"), 0);
    let report = receive_report(&mut venue.connect_client(0, 1));
    assert_eq!(report.number, 3, "the replay continues after the two expired reports");
    let text = venue.run_command("feed --from 1 --count 1 --seconds 60", 1);
    assert!(text.contains("no longer retains"), "{text}");

    venue.cluster.stop().unwrap();
    let mut clusters = fs::read_dir(venue.directory.path().join("archive")).unwrap();
    let day = clusters.next().unwrap().unwrap().path().join("day-000001");
    assert_eq!(fs::read_dir(&day).unwrap().count(), 3 * usize::from(PARTITION_COUNT));
    assert_eq!(list_trade_quantities(&day), [3]);
    assert_eq!(list_trade_quantities(venue.directory.path()), [4]);
    // The order entered the book before the retained history.
    let text = run_lotus("journal book AAPL --json", venue.directory.path(), 0);
    assert!(text.contains(r#""offers":[{"price":"99.00","quantity":93,"#), "{text}");
    let text = run_lotus("journal book AAPL --sequence 1", venue.directory.path(), 1);
    assert!(text.contains("earlier archived day"), "{text}");
}

#[test]
fn restores_a_backup_of_a_running_cluster_and_continues_trading() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, restored] = ["backup", "restored"].map(|name| output_directory.path().join(name));
    venue.run_command("order new sell AAPL 100 99 --order-id 1", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);
    venue.run_operator_command("admin revoke-login 2", 0);
    let back_up = format!("backup --to {}", backup.display());
    venue.run_operator_command(&back_up, 0);
    venue.run_command("order new buy AAPL 50 99 --session 1", 0);
    assert!(venue.run_operator_command(&back_up, 1).contains("is not empty"));
    venue.cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(&backup), [3]);

    let restore = format!("restore --from {}", backup.display());
    assert!(venue.run_operator_command(&restore, 1).contains("already contains a store"));
    assert_eq!(list_trade_quantities(venue.directory.path()), [3, 50]);
    run_lotus(&restore, &restored, 0);
    let cluster =
        LocalCluster::open(&restored).unwrap().with_executable(env!("CARGO_BIN_EXE_lotus"));
    cluster.start().unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    run_lotus(
        &format!("order new buy AAPL 200 99 --session 1 --timeout 60 {RETRIES}"),
        &restored,
        0,
    );
    let options =
        SessionOptions::new(cluster.get_config().list_order_addresses(), venue.get_credentials(2));
    let error = Client::connect(options, None, TIMEOUT).err().expect("the login is revoked");
    assert!(error.to_string().contains("the session is unknown"), "{error}");
    run_lotus(&format!("admin import-reference {}/reference.json", backup.display()), &restored, 0);
    cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(&restored), [3, 97]);
}

#[test]
fn warns_and_refuses_orders_while_the_disks_are_below_the_reserve() {
    let statistics = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let venue = Venue::start_with(&[SYMBOL], |settings: &mut Settings| {
        settings.disk_reserve_size = 2 * statistics.f_bavail * statistics.f_frsize;
    });

    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("Warning: node 2: the disk is critical"), "{text}");
    let outcome = venue.connect_client(0, 0).submit(
        SYMBOL,
        create_order(1, lotus_types::Side::Buy, 1, "99"),
        TIMEOUT,
    );
    assert!(matches!(outcome, Ok(Outcome::Refused { .. })), "{outcome:?}");
}
