//! Every build opens the data that earlier releases wrote. `docs/internals/formats.md` states the rule.

use super::export_verified_trades;
use super::fixture_writer::write_fixture;
use crate::common::{capture_output, create_command, run_lotus};
use crate::venue::*;
use lotus_admin::{LocalCluster, reserve_addresses};
use lotus_protocol::ServerMessage;
use lotus_testing::{get_repository_path, list_files, run_tool};
use lotus_types::{MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION};
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::process::Command;

const FIXTURE_DIRECTORY: &str = "crates/lotus/tests/fixtures";
const FIRST_DAY_TRADE: &str = "1010000,30,0,1";
const SECOND_DAY_TRADE: &str = "1010000,5,0,1";

/// Verifies the journals, and returns each trade's price, quantity, maker session and maker order.
fn list_trades(directory: &Path) -> Vec<String> {
    let text = export_verified_trades(directory);
    text.lines().skip(1).map(|row| Vec::from_iter(row.split(','))[2..6].join(",")).collect()
}

fn list_levels(book: &str) -> [String; 2] {
    let book: Value = serde_json::from_str(book).unwrap();
    let format_level =
        |level: &Value| format!("{}@{}", level["quantity"], level["price"].as_str().unwrap());
    ["bids", "offers"].map(|side| {
        Vec::from_iter(book[side].as_array().unwrap().iter().map(format_level)).join(" ")
    })
}

/// Gives each node in the cluster file a block of free ports.
pub fn assign_free_ports(path: &Path) {
    let blocks = [(); 3].map(|()| reserve_addresses().unwrap());
    let mut addresses = blocks.iter().flat_map(|(addresses, _)| addresses);
    let assign_address = |line: &str| match line.split_once("_address = ") {
        Some((service, _)) => format!("{service}_address = \"{}\"\n", addresses.next().unwrap()),
        None => format!("{line}\n"),
    };
    let text: String = fs::read_to_string(path).unwrap().lines().map(assign_address).collect();
    fs::write(path, text).unwrap();
}

/// The replay must equal what the session received when the fixture was written.
fn check_report_replay(venue: &Venue, session: usize, expected_count: u64) {
    let bytes =
        fs::read(venue.directory.path().join(format!("session-{session}.reports"))).unwrap();
    let (mut client, mut offset) = (venue.connect_client(session, 2), 0);
    for _ in 0..expected_count {
        let (expected, length) = ServerMessage::decode(&bytes[offset..]).unwrap().unwrap();
        assert_eq!(ServerMessage::Report(receive_report(&mut client)), expected);
        offset += length;
    }
    assert_eq!(offset, bytes.len(), "session {session} had more than {expected_count} reports");
}

/// Nodes and offline tools must refuse a cluster file that gives another placement.
fn check_fixed_values(directory: &Path) {
    let path = directory.join("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    let count_line = text.lines().find(|line| line.starts_with("partition_count")).unwrap();
    let mut edits = vec![
        (count_line, "partition_count = 1", "partition_count"),
        (count_line, "partition_count = 24", "partition_count"),
    ];
    if directory.join("node-0/data/founding").exists() {
        edits.push(("zone = 2", "zone = 7", "the zone of node 2 is 7"));
    }
    for (old, new, expected) in edits {
        fs::write(&path, text.replace(old, new)).unwrap();
        let mut node = Command::new("timeout");
        node.args(["60", crate::common::LOTUS, "node", "--node", "0", "--config"]).arg(&path);
        let node_error = String::from_utf8(node.output().unwrap().stderr).unwrap();
        for error in [node_error, run_lotus("journal verify", directory, 1)] {
            assert!(error.contains(expected) && error.contains("fixed at creation"), "{error}");
        }
    }
    fs::write(&path, text).unwrap();
}

/// An `ExecID` names its session only after the leader has logged rules version 2 or later.
fn check_format_2_rules(venue: &Venue) {
    let mut session = crate::fix::RawSession::log_on(venue, 0, [1, 1], 1);
    session.expect_messages(&["35=A"]);
    let report = (0..100).find_map(|attempt| {
        session.send("D", &format!("11=new-{attempt}|55=AAPL|54=1|38=1|40=2|44=99"));
        let mut messages = std::iter::from_fn(|| session.receive_message());
        let answer = messages.find(|message| message.contains(&format!("=new-{attempt}|")));
        answer.filter(|answer| !answer.contains("|380=4|"))
    });
    let report = report.expect("every attempt was refused");
    let exec_id = report.split('|').find_map(|field| field.strip_prefix("17=")).unwrap();
    assert_eq!(exec_id.split('-').nth(2), Some("1"), "{report}");
}

pub fn extract_fixture(path: &Path) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    run_tool(
        Command::new("tar")
            .args(["--no-same-owner", "-xzf"])
            .arg(path)
            .arg("-C")
            .arg(directory.path()),
    );
    directory
}

fn check_fixture(path: &Path) {
    const BOOK: [&str; 2] = ["69@100.00 45@99.50", "85@101.00 11@103.00 20@104.00"];
    let temporary_directory = extract_fixture(path);
    let directory = &temporary_directory.path().to_owned();

    let archive = fs::read_dir(directory.join("archive")).unwrap().next().unwrap().unwrap();
    assert_eq!(list_trades(&archive.path().join("day-000001")), [FIRST_DAY_TRADE]);
    let restored = &directory.join("restored");
    run_lotus(
        &format!("restore --from {}/backup --unconfirmed-logins keep", directory.display()),
        restored,
        0,
    );
    for directory in [directory, restored] {
        assert_eq!(list_trades(directory), [FIRST_DAY_TRADE, SECOND_DAY_TRADE]);
        let [book, _] =
            capture_output(create_command("journal book AAPL --json --dir").arg(directory), 0);
        assert_eq!(list_levels(&book), BOOK);
        run_lotus("journal trace AAPL from-fix", directory, 0);
    }

    assign_free_ports(&directory.join("cluster.toml"));
    check_fixed_values(directory);
    let venue = Venue::open(temporary_directory);
    assert_eq!(list_levels(&venue.run_command("book AAPL --json", 0)), BOOK);
    venue.assert_output("order status AAPL 1 --session 3", 1, "the secret is wrong");
    if path.ends_with("format-1.tar.gz") {
        // Release 0.1.0 wrote no row for an added login.
        venue.run_command("admin keep-login 70", 0);
    }
    let login = format!("--session 70 --secret-file {}/70.secret {RETRIES}", directory.display());
    venue.assert_output(&format!("order new buy NEW 10 5 {login}"), 3, "halted");
    venue.run_command(&format!("order new buy AAPL 501 100 {login}"), 3);
    // Sweeping both sides shows the queue order and the hidden quantities.
    venue.run_command(&format!("order new buy AAPL 151 104 {login}"), 0);
    venue.run_command(&format!("order new sell AAPL 114 99 {login}"), 0);
    check_report_replay(&venue, 0, 8);
    check_report_replay(&venue, 1, 9);
    check_format_2_rules(&venue);

    venue.cluster.stop().unwrap();
    let mut trades = list_trades(directory);
    assert!(trades.remove(9).starts_with("1000000,9,2,"), "the FIX order is first: {trades:?}");
    let expected = "1010000,65,0,1 1010000,20,0,2 1010000,20,0,2 1010000,10,0,2 1030000,11,0,3 \
                    1040000,20,0,5 1040000,5,0,5 1000000,60,1,4 995000,45,1,5";
    assert_eq!(trades[2..].join(" "), expected);
}

#[test]
fn opens_the_stored_fixture_of_every_format_version() {
    let paths = list_files(&get_repository_path(FIXTURE_DIRECTORY));
    assert!(paths.len() >= MIN_CLUSTER_VERSION.into(), "each earlier version needs a fixture");
    paths.iter().for_each(|path| check_fixture(path));
}

/// With `LOTUS_WRITE_FIXTURE` set, this also stores the fixture of the present cluster version.
#[test]
fn writes_a_fixture_that_this_build_opens() {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_fixture(file.path());
    check_fixture(file.path());
    if std::env::var_os("LOTUS_WRITE_FIXTURE").is_some() {
        let path = format!("{FIXTURE_DIRECTORY}/version-{MAX_CLUSTER_VERSION}.tar.gz");
        fs::write(get_repository_path(&path), fs::read(&file).unwrap()).unwrap();
    }
}

#[test]
fn keeps_the_orders_of_a_session_whose_row_has_another_firm_at_the_upgrade_from_format_1() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = get_repository_path(FIXTURE_DIRECTORY).join("format-1.tar.gz");
    let mut tar = Command::new("tar");
    run_tool(tar.args(["--no-same-owner", "-xzf"]).arg(fixture).current_dir(&directory));
    assign_free_ports(&directory.path().join("cluster.toml"));
    let path = directory.path().join("logins.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\n1,1,", "\n1,2,")).unwrap();

    let venue = Venue::open(directory);

    assert_eq!(list_levels(&venue.run_command("book AAPL --json", 0))[0], "69@100.00 45@99.50");
    venue.run_command(&format!("order cancel buy AAPL 5 --session 1 {RETRIES}"), 0);
    venue.cluster.stop().unwrap();
    list_trades(venue.directory.path());
}

/// Starts `node` from a cluster file with these retention settings.
fn start_node_with_retention(cluster: &LocalCluster, node: u16, retention: (Option<u32>, bool)) {
    let directory = cluster.get_config().path.parent().unwrap();
    let config = lotus_admin::load_cluster_config(directory).unwrap();
    let mut settings = config.settings.clone();
    (settings.retained_days, settings.discard_unarchived_days) = retention;
    lotus_config::update_settings(&config, &settings).unwrap();
    cluster.start_node(node).unwrap();
    // A node logs nothing before it has read the file.
    let log_path = directory.join(format!("node-{node}/node.log"));
    lotus_testing::wait_until(|| fs::metadata(&log_path).is_ok_and(|file| file.len() > 0));
}

/// Upgrades a cluster in which only node 2 retains a closed day. Before that node has reported it,
/// the operator runs `admin set` with any `overrides`. Calls `check` once the upgrade has ended.
fn upgrade_with_unequal_retention(
    format_version: u16,
    overrides: Option<&str>,
    check: impl Fn(&Venue),
) {
    let name = format!("format-{format_version}.tar.gz");
    let directory = extract_fixture(&get_repository_path(FIXTURE_DIRECTORY).join(name));
    assign_free_ports(&directory.path().join("cluster.toml"));
    let cluster =
        LocalCluster::open(directory.path()).unwrap().with_executable(crate::common::LOTUS);
    start_node_with_retention(&cluster, 0, (Some(0), false));
    start_node_with_retention(&cluster, 1, (Some(0), true));
    start_node_with_retention(&cluster, 2, (overrides.is_none().then_some(1), true));
    let venue = Venue::open(directory);
    if let Some(overrides) = overrides {
        venue.run_operator_command(&format!("admin set {overrides}"), 0);
        cluster.stop_nodes(&[2]).unwrap();
        start_node_with_retention(&cluster, 2, (Some(1), true));
        venue.wait_until_replicated();
    }
    lotus_testing::wait_until(|| {
        venue.run_operator_command("admin settings", 0).contains("retained_days")
    });
    check(&venue);
}

#[test]
fn takes_the_longest_retention_of_the_nodes_at_the_upgrade() {
    for (format_version, overrides) in [(1, None), (3, Some("firm_rate=9000"))] {
        upgrade_with_unequal_retention(format_version, overrides, |venue| {
            venue.assert_output("admin settings", 0, "retained_days = 1");
            venue.assert_output("admin settings", 0, "discard_unarchived_days = false");
            check_report_replay(venue, 0, 8);
            venue.end_and_remove_day();
        });
    }
}

#[test]
fn keeps_each_retention_setting_that_an_operator_sets_during_the_upgrade() {
    for (overrides, expected) in [
        ("discard_unarchived_days=true", ["retained_days = 1", "discard_unarchived_days = true"]),
        ("retained_days=7", ["retained_days = 7", "discard_unarchived_days = false"]),
    ] {
        upgrade_with_unequal_retention(3, Some(overrides), |venue| {
            expected.iter().for_each(|line| venue.assert_output("admin settings", 0, line));
        });
    }
}

#[test]
fn keeps_a_pending_retention_in_the_cluster_file() {
    let directory =
        extract_fixture(&get_repository_path(FIXTURE_DIRECTORY).join("format-3.tar.gz"));
    assign_free_ports(&directory.path().join("cluster.toml"));
    let cluster =
        LocalCluster::open(directory.path()).unwrap().with_executable(crate::common::LOTUS);
    start_node_with_retention(&cluster, 2, (None, false));
    [0, 1].into_iter().for_each(|node| start_node_with_retention(&cluster, node, (Some(1), true)));
    let venue = Venue::open(directory);

    let text = venue.run_operator_command("admin write-files", 0);

    assert!(text.contains("except for the retention"), "{text}");
    let settings = lotus_admin::load_cluster_config(venue.directory.path()).unwrap().settings;
    assert_eq!((settings.retained_days, settings.discard_unarchived_days), (Some(1), true));
}
