//! The upgrade from an earlier release keeps its history, and waits for most nodes.

use super::fixture::{assign_free_ports, extract_fixture};
use crate::common::{LOTUS, Workspace, capture_output, create_command, run_lotus};
use crate::venue::*;
use lotus_admin::LocalCluster;
use lotus_journal::{FileSystem, OsFileSystem};
use lotus_testing::{get_repository_path, list_files, retry_until_ok};
use std::fs;
use std::path::Path;

/// `journal/format-3.md` lists what its log contains.
const FIXTURE_PATH: &str = "crates/lotus/tests/histories/format-2.tar.gz";

pub(super) fn extract_cluster(path: &str) -> tempfile::TempDir {
    let directory = extract_fixture(&get_repository_path(path));
    assign_free_ports(&directory.path().join("cluster.toml"));
    directory
}

/// Compares a line of output with an earlier release's, whose JSON has fewer fields, and numbers in
/// place of some strings.
fn has_same_values(actual: &str, expected: &str) -> bool {
    use serde_json::Value;
    let [Ok(Value::Object(actual_fields)), Ok(Value::Object(expected_fields))] =
        [actual, expected].map(serde_json::from_str)
    else {
        return actual == expected;
    };
    expected_fields.iter().all(|(key, expected)| {
        actual_fields.get(key).is_some_and(|actual| {
            actual == expected || actual.as_str() == Some(&expected.to_string())
        })
    })
}

/// Removes the columns that release 0.4.0 has appended, which must be empty in an earlier history.
fn remove_new_columns<'a>(arguments: &str, line: &'a str) -> &'a str {
    let suffixes: &[&str] = if arguments.contains("--kind requests") {
        &[
            ",stop_price,min_quantity,self_trade_group,account_number,short_sale,capacity,expire_date",
            ",,,,,,,",
        ]
    } else if arguments.contains("trade-file") {
        &[",short_sale,capacity", ",,"]
    } else {
        &[]
    };
    suffixes.iter().find_map(|suffix| line.strip_suffix(suffix)).unwrap_or(line)
}

/// Each file in `outputs` has a command in its first line, and then what the old release printed.
fn check_history(path: &str, [offline_count, online_count]: [usize; 2]) -> Venue {
    let directory = extract_cluster(path);
    let root = directory.path().to_owned();
    let compare_outputs = |name: &str, expected_count: usize| {
        let paths = list_files(&root.join("outputs").join(name));
        assert_eq!(paths.len(), expected_count);
        for path in paths {
            let text = fs::read_to_string(path).unwrap();
            let (arguments, expected) = text.split_once('\n').unwrap();
            let [actual, _] = capture_output(create_command(arguments).arg("--dir").arg(&root), 0);
            let difference = actual.lines().zip(expected.lines()).find(|&(actual, expected)| {
                actual != expected
                    && !has_same_values(remove_new_columns(arguments, actual), expected)
            });
            assert_eq!(
                (difference, actual.lines().count()),
                (None, expected.lines().count()),
                "{arguments}"
            );
        }
    };

    // This compares each converted snapshot with the replayed state.
    run_lotus("journal verify", &root, 0);
    compare_outputs("offline", offline_count);
    let venue = Venue::open(directory);
    compare_outputs("online", online_count);
    venue
}

#[test]
fn replays_the_reports_feeds_and_trades_of_format_2_under_its_own_rules() {
    check_history(FIXTURE_PATH, [3, 5]);
}

/// `journal/format-4.md` lists what the log contains.
#[test]
fn replays_the_history_of_format_3_and_releases_its_halts_and_kill_switches() {
    let venue = check_history("crates/lotus/tests/histories/format-3.tar.gz", [6, 6]);
    let assert_order = |symbol: &str, session: u32, status, expected: &str| {
        let command = format!("order new buy {symbol} 1 99 --session {session} {RETRIES}");
        venue.assert_output(&command, status, expected);
    };

    assert_order("AAPL", 1, 0, "accepted");
    for (symbol, session, rejection, release) in [
        ("HALT", 1, "halted", "admin resume --all"),
        ("NAMED", 1, "halted", "admin resume NAMED"),
        ("AAPL", 3, "kill switch", "admin kill-switch release 3"),
        ("AAPL", 0, "kill switch", &format!("order kill-switch release --session 0 {RETRIES}")),
    ] {
        assert_order(symbol, session, 3, rejection);
        venue.run_command(release, 0);
        assert_order(symbol, session, 0, "accepted");
    }
    venue.cluster.stop().unwrap();
    run_lotus("journal verify", venue.directory.path(), 0);
}

/// The history ends with a halt of all instruments in force, which only its partitions know.
#[test]
fn lists_and_finalizes_only_once_the_restrictions_of_format_3_are_repeated_or_released() {
    let venue = Venue::open(extract_cluster("crates/lotus/tests/histories/format-3.tar.gz"));
    let listing = "admin list-instrument LATER --tick-size 0.01 --lot-size 1";
    let assert_refusal = |expected: &str| {
        let text = venue.run_operator_command("admin upgrade finalize", 1);
        assert!(text.contains(expected), "{text}");
    };
    venue.assert_output(&format!("order new buy HALT 1 99 --session 1 {RETRIES}"), 3, "halted");
    venue.run_operator_command("admin write-files", 0);

    venue.assert_output(listing, 1, "halt --all");
    venue.run_command("admin list-instrument AAPL --tick-size 0.01 --lot-size 1", 0);
    assert_refusal("halt --all");
    venue.run_command("admin halt --all", 0);
    venue.run_command(listing, 0);

    venue.assert_output(&format!("order new buy LATER 1 99 --session 1 {RETRIES}"), 3, "halted");
    assert_refusal("kill-switch engage 3");
    venue.run_command("admin kill-switch engage 3", 0);
    venue.run_operator_command("admin upgrade finalize", 0);
}

/// `journal/format-4.md` lists what the log contains.
#[test]
fn replays_the_history_of_format_4_and_keeps_its_quotes_stops_credit_and_roles() {
    let venue = check_history("crates/lotus/tests/histories/format-4.tar.gz", [5, 8]);

    for (request, session, status, expected) in [
        ("new buy AAPL 51 99", 25, 3, "max_order_quantity"),
        ("new buy AAPL 1 99", 26, 3, "kill switch"),
        ("new buy AAPL 1 99", 27, 1, "lacks the role"),
        ("new buy STOP 5000 90", 28, 3, "max_traded_notional"),
        ("quote QUOTE 1 99 101 1", 45, 3, "quote protection has been triggered"),
        ("market buy QUOTE 10", 35, 0, "10 at 101.00 as taker"),
        // This trade triggers a stop, which buys 3 of the 7 at 102.
        ("new buy STOP 1 101", 35, 0, "1 at 101.00 as taker"),
        ("new buy STOP 7 102", 45, 0, "4 at 102.00 as taker"),
    ] {
        let command = format!("order {request} --session {session} {RETRIES}");
        venue.assert_output(&command, status, expected);
    }
    // An at-the-close sale of 4 meets a good-till-date bid of 9.
    venue.run_command("admin phase closing-auction", 0);
    venue.run_command("admin phase closed", 0);
    venue.run_command("admin end-day", 0);
    venue.assert_output("book WAIT --session 15 --json", 0, r#""price":"99.00","quantity":5"#);
    venue.cluster.stop().unwrap();
    run_lotus("journal verify", venue.directory.path(), 0);
}

/// [`super::history_writer`] lists what the log contains after that of format 4.
#[test]
fn replays_the_history_of_version_5_and_keeps_its_quotes_stops_and_credit() {
    let venue = check_history("crates/lotus/tests/histories/version-5.tar.gz", [6, 8]);

    let text = venue.run_operator_command("admin upgrade status", 0);
    assert!(text.contains("The cluster has version 5."), "{text}");
    for (request, session, status, expected) in [
        ("new buy LATER 9000 49", 36, 3, "max_traded_notional"),
        ("new buy STOP 1 101", 16, 3, "not listed"),
        // This trade with a quote triggers a stop, which sells 1 of the remaining 3.
        ("new sell LATER 1 48", 16, 0, "1 at 48.00 as taker"),
        ("new sell LATER 3 48 --tif ioc", 16, 0, "2 at 48.00 as taker"),
        ("new sell LATER 7 47", 16, 0, "7 at 47.00 as taker"),
    ] {
        let command = format!("order {request} --session {session} {RETRIES}");
        venue.assert_output(&command, status, expected);
    }
    venue.cluster.stop().unwrap();
    run_lotus("journal verify", venue.directory.path(), 0);
}

/// Returns the contents and the path of each file in the data directory of node 0.
fn read_data_files(cluster: &LocalCluster) -> Vec<(Vec<u8>, std::path::PathBuf)> {
    let paths = list_files(&cluster.get_config().nodes[0].data_directory);
    Vec::from_iter(paths.into_iter().map(|path| (fs::read(&path).unwrap(), path)))
}

#[test]
fn leaves_the_data_directory_unchanged_until_most_nodes_are_upgraded() {
    let directory = extract_cluster(FIXTURE_PATH);
    let cluster = LocalCluster::open(directory.path()).unwrap().with_executable(LOTUS);
    let expected = read_data_files(&cluster);

    cluster.start_node(0).unwrap();

    retry_until_ok(|| {
        let text = fs::read_to_string(cluster.get_log_file(0)).unwrap();
        (text.contains("waiting until most nodes") || text.contains("started"))
            .then_some(())
            .ok_or(text)
    });
    cluster.stop().unwrap();
    assert!(read_data_files(&cluster) == expected, "the node changed its data directory");
}

/// Makes the stopped node's data directory look like one that release 0.3.0 has opened last.
fn lower_manifest_version(data_directory: &Path) {
    let is_manifest = |path: &&std::path::PathBuf| path.to_string_lossy().contains("/manifest");
    for path in list_files(data_directory).iter().filter(is_manifest) {
        let mut bytes = fs::read(path).unwrap();
        bytes[8] = 3;
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &bytes[..60]) as u32;
        bytes[60..64].copy_from_slice(&checksum.to_le_bytes());
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn counts_no_upgraded_node_that_has_stopped_again() {
    let workspace = Workspace::new();
    workspace.run_command("up --dir cluster --detach --nodes 5 --partitions 1");
    workspace.run_command("down --dir cluster");
    let cluster =
        LocalCluster::open(&workspace.get_path("cluster")).unwrap().with_executable(LOTUS);
    for node in cluster.get_node_ids() {
        lower_manifest_version(&cluster.get_config().nodes[usize::from(node)].data_directory);
        fs::write(cluster.get_log_file(node), "").unwrap();
    }
    let read_log = |node| fs::read_to_string(cluster.get_log_file(node)).unwrap();
    let wait_for_log = |node, expected: &str| {
        retry_until_ok(|| {
            Some(read_log(node)).filter(|it| !it.contains(expected)).map_or(Ok(()), Err)
        })
    };
    [0, 1].into_iter().for_each(|node| cluster.start_node(node).unwrap());
    wait_for_log(0, "link is up peer=1");
    cluster.stop_nodes(&[1]).unwrap();
    wait_for_log(0, "link is down peer=1");

    cluster.start_node(2).unwrap();

    wait_for_log(0, "link is up peer=2");
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(!read_log(0).contains("started node 0"), "two of five nodes have started");
    cluster.start_node(3).unwrap();
    [0, 2, 3].into_iter().for_each(|node| wait_for_log(node, &format!("started node {node}")));
}

/// Upgrades the cluster, adds `count` nodes to zone 0, and stops node 0, which then gets its old
/// data directory back.
fn upgrade_without_first_node(directory: &Path, count: u16) -> StoppingCluster {
    let cluster = StoppingCluster(LocalCluster::open(directory).unwrap().with_executable(LOTUS));
    cluster.0.start().unwrap();
    cluster.0.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    (0..count).for_each(|_| _ = run_lotus("admin add-node --zone 0", directory, 0));
    cluster.0.stop_nodes(&[0]).unwrap();
    let (original, path) = (extract_cluster(FIXTURE_PATH), directory.join("node-0/data"));
    fs::remove_dir_all(&path).unwrap();
    fs::rename(original.path().join("node-0/data"), path).unwrap();
    cluster
}

/// Stops the nodes of a directory, including added ones, when it is dropped.
struct StoppingCluster(LocalCluster);

impl StoppingCluster {
    fn open(&self) -> LocalCluster {
        LocalCluster::open(self.0.get_directory()).unwrap().with_executable(LOTUS)
    }

    /// Starts node 0 with `cluster_file`, and waits until its log has `expected`.
    fn start_first_node(&self, cluster_file: &[u8], expected: &str) {
        let path = self.0.get_directory().join("outdated.toml");
        lotus_config::write_file(&path, cluster_file, lotus_config::WriteMode::Create).unwrap();
        let node_file = "cluster_file = \"../outdated.toml\"\nnode = 0\n";
        fs::write(self.0.get_directory().join("node-0/node.toml"), node_file).unwrap();
        let mut command = create_command("node --config");
        command.arg(self.0.get_directory().join("node-0/node.toml"));
        let log_path = self.0.get_directory().join("outdated.log");
        let log = fs::File::create(&log_path).unwrap();
        let mut child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        let result = std::panic::catch_unwind(|| {
            retry_until_ok(|| {
                let text = fs::read_to_string(&log_path).unwrap();
                text.contains(expected).then_some(()).ok_or(text)
            })
        });
        child.kill().unwrap();
        child.wait().unwrap();
        result.unwrap();
    }
}

impl Drop for StoppingCluster {
    fn drop(&mut self) {
        let _ = self.open().stop();
    }
}

#[test]
fn stops_a_node_that_was_removed_before_its_upgrade() {
    let directory = extract_cluster(FIXTURE_PATH);
    let cluster_file = fs::read(directory.path().join("cluster.toml")).unwrap();
    let cluster = upgrade_without_first_node(directory.path(), 1);

    run_lotus("admin remove 0", directory.path(), 0);

    cluster.start_first_node(&cluster_file, "this node was removed");
}

#[test]
fn upgrades_a_node_that_reaches_an_upgraded_peer_but_not_most_nodes() {
    let directory = extract_cluster(FIXTURE_PATH);
    let cluster_file = fs::read(directory.path().join("cluster.toml")).unwrap();
    let cluster = upgrade_without_first_node(directory.path(), 2);

    cluster.0.kill_nodes(&[1, 2]).unwrap();
    cluster.open().kill_nodes(&[3]).unwrap();

    cluster.start_first_node(&cluster_file, "started node 0");
}

#[test]
fn refuses_to_restart_a_running_node_of_an_incompatible_release() {
    let directory = extract_cluster(FIXTURE_PATH);
    let mut command = create_command("node --check --config");
    command.arg(directory.path().join("node-0/node.toml"));
    capture_output(&mut command, 0);

    let _lock = OsFileSystem.lock_directory(&directory.path().join("node-0/data")).unwrap();

    let [_, error] = capture_output(&mut command, 1);
    assert!(error.contains("stop every node"), "{error}");
}

#[test]
fn names_and_removes_the_stored_records_of_release_0_1_0_that_have_no_row() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));

    let text = venue.run_operator_command("admin apply-files --confirm", 0);

    assert!(text.contains("session 3") && text.contains("instrument OLD"), "{text}");
    let text = venue.run_operator_command("admin orders", 0);
    assert!(text.contains("0 of 0 open orders"), "{text}");
}

#[test]
fn refuses_the_secret_in_a_row_that_release_0_1_0_had_overridden() {
    let directory = extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz");
    let path = directory.path().join("logins.csv");
    let text = format!("{}3,3,{}\n", fs::read_to_string(&path).unwrap(), "5a".repeat(32));
    fs::write(path, text).unwrap();
    let venue = Venue::open(directory);

    let text = venue.run_operator_command("admin apply-files --confirm", 1);

    assert!(text.contains("no file changes the secret of session 3"), "{text}");
}

/// Release 0.2.0 replaced the secret of session 1 three times.
#[test]
fn refuses_a_secret_that_release_0_2_0_replaced() {
    let path = "crates/lotus/tests/histories/format-2-replaced-secrets.tar.gz";
    let venue = Venue::open(extract_cluster(path));
    let rows = [1, 2].map(|id| format!("{id},{id},{}000{id}\n", "a".repeat(60))).concat();
    fs::write(venue.directory.path().join("logins.csv"), format!("session,firm,secret\n{rows}"))
        .unwrap();

    retry_until_ok(|| {
        let text = venue.run_operator_command("admin apply-files --confirm", 1);
        text.contains("no file changes the secret of session 1").then_some(()).ok_or(text)
    });
}

/// At the upgrade, no row has the secret of session 3 that release 0.1.0 replaced.
#[test]
fn refuses_a_secret_that_release_0_1_0_replaced_and_never_logged() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));
    let path = venue.directory.path().join("logins.csv");
    let text = fs::read_to_string(&path).unwrap();
    venue.run_command("admin keep-login 3", 0);
    // All sessions started with the same secret.
    let (_, secret) = text.trim_end().rsplit_once(',').unwrap();
    fs::write(path, format!("{text}3,3,{secret}\n")).unwrap();

    let is_refused = retry_until_ok(|| {
        let mut command = create_command("admin apply-files --confirm");
        let output = command.arg("--dir").arg(venue.directory.path()).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        let is_refused = error.contains("no file changes the secret of session 3");
        if is_refused || output.status.success() { Ok(is_refused) } else { Err(error.into_owned()) }
    });

    assert!(is_refused, "the replaced secret is in effect again");
}

/// Release 0.1.0 replaced the secret of session 3 and changed the tick size of `OLD`. Each has one
/// resting order, and their rows were deleted from the files after the stop.
#[test]
fn trades_no_order_of_a_stored_record_without_a_row_until_the_operator_decides() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));
    let create_sale = |symbol| format!("order new sell {symbol} 1 1 {RETRIES}");

    venue.assert_output("admin logins", 0, "\n3,3,suspended\n");
    venue.wait_for_status(|status| {
        let text = status.nodes[0].warnings.concat();
        text.contains("session 3 is not in the file, but suspended")
            && text.contains("0.1.0 halted it")
    });
    for symbol in ["AAPL", "OLD"] {
        venue.assert_output(&create_sale(symbol), 3, "halted");
    }
    assert!(venue.run_operator_command("admin orders", 0).contains("2 of 2 open orders"));

    venue.run_command("admin revoke-login 3", 0);
    venue.assert_output("admin keep-login 3", 1, "session 3 is not suspended");
    venue.run_operator_command("admin resume --all", 0);
    venue.run_command(&format!("order new buy AAPL 1 1 {RETRIES}"), 0);
    venue.assert_output(&create_sale("OLD"), 3, "halted");
}

/// The same cluster, after release 0.3.0 has upgraded it and added session 4, which has no row either.
#[test]
fn upgrades_no_node_of_format_3_while_a_record_of_format_1_has_no_row() {
    let directory = extract_cluster("crates/lotus/tests/histories/format-3-deleted-rows.tar.gz");
    let cluster = LocalCluster::open(directory.path()).unwrap().with_executable(LOTUS);
    let expected_files = read_data_files(&cluster);

    cluster.start().unwrap();

    let logs = [0, 1, 2].map(|node| {
        retry_until_ok(|| {
            let text = fs::read_to_string(cluster.get_log_file(node)).unwrap();
            let is_complete = text.matches("link is up").count() >= 2 && text.contains("waiting")
                || text.contains("started");
            if is_complete { Ok(text) } else { Err(text) }
        })
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.stop().unwrap();
    for text in logs {
        assert!(text.contains("such as instrument OLD, session 3;"), "{text}");
    }
    assert!(read_data_files(&cluster) == expected_files, "the node changed its data directory");
    for (name, row) in
        [("logins.csv", format!("3,3,{}", "5a".repeat(32))), ("instruments.csv", "OLD,1,1".into())]
    {
        let path = directory.path().join(name);
        fs::write(&path, format!("{}{row}\n", fs::read_to_string(&path).unwrap())).unwrap();
    }
    Venue::open(directory).assert_output("admin logins", 0, "\n3,3,active\n4,1,active\n");
}

#[test]
fn suspends_a_login_without_a_row_also_after_a_restore_of_format_1() {
    let directory = extract_cluster("crates/lotus/tests/fixtures/format-1.tar.gz");
    let (root, restored) = (directory.path().display().to_string(), tempfile::tempdir().unwrap());
    let output = run_lotus(
        &format!("restore --from {root}/backup --unconfirmed-logins keep"),
        restored.path(),
        0,
    );
    assert!(output.contains("session 70: suspended"), "{output}");
    let query =
        format!("order status AAPL 1 --session 70 --secret-file {root}/70.secret {RETRIES}");

    for venue in [restored, directory].into_iter().map(Venue::open) {
        venue.assert_output(&query, 1, "the secret is wrong");
        venue.run_command("admin keep-login 70", 0);
        venue.assert_output(&query, 3, "no live order");
    }
}

/// Releases 0.2.0 and 0.3.0 left session 3 active and without a row, as `keep-login` does here.
#[test]
fn finalizes_no_upgrade_while_a_login_or_instrument_without_a_row_can_trade() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));
    let path = venue.directory.path().join("logins.csv");
    let rows = fs::read(&path).unwrap();
    venue.run_command("admin keep-login 3", 0);
    venue.run_operator_command("admin resume --all", 0);
    fs::write(path, rows).unwrap();

    let text = venue.run_operator_command("admin upgrade finalize", 1);

    assert!(text.contains("session 3") && text.contains("instrument OLD"), "{text}");
    let creation = format!("standby create --from {} --dir west", venue.directory.path().display());
    Workspace::new().assert_failure(&creation, 1, "session 3");
    let assert_version = |version| {
        let text = venue.run_operator_command("admin upgrade status", 0);
        assert!(text.contains(&format!("The cluster has version {version}.")), "{text}");
    };
    assert_version(lotus_types::MIN_CLUSTER_VERSION);
    venue.run_command("admin revoke-login 3", 0);
    let text = venue.run_operator_command("admin upgrade finalize", 1);
    assert!(!text.contains("session 3") && text.contains("instrument OLD"), "{text}");
    assert_version(lotus_types::MIN_CLUSTER_VERSION);
    venue.run_operator_command("admin write-files", 0);
    venue.run_operator_command("admin upgrade finalize", 0);
    assert_version(lotus_types::MAX_CLUSTER_VERSION);
    venue.assert_output("admin logins", 0, "\n3,3,revoked\n");
    assert!(venue.run_operator_command("admin orders", 0).contains("1 of 1 open orders"));
}

/// The same cluster, after release 0.1.0 has engaged the kill switch of firm 2, whose rows were then deleted.
#[test]
fn finalizes_an_upgrade_beside_the_kill_switch_of_a_deleted_firm() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-firm.tar.gz"));
    venue.run_command("admin revoke-login 3", 0);
    venue.run_operator_command("admin resume --all", 0);
    venue.run_operator_command("admin write-files", 0);

    let text = venue.run_operator_command("admin upgrade finalize", 0);

    assert!(text.contains("The cluster has version"), "{text}");
}

/// Release 0.4.0 gives a standby site a row for every record, as `write-files` does here.
#[test]
fn finalizes_no_upgrade_after_a_switchover_while_the_first_sites_files_lack_a_row() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));
    let (path, standby) = (venue.directory.path().join("logins.csv"), Workspace::new());
    let (rows, east) = (fs::read(&path).unwrap(), venue.directory.path().display());
    venue.run_command("admin keep-login 3", 0);
    venue.run_operator_command("admin resume --all", 0);
    venue.run_operator_command("admin write-files", 0);
    standby.run_command(&format!("standby create --from {east} --dir west"));
    fs::write(path, rows).unwrap();
    standby.run_command("up --dir west --detach");
    standby.run_command("standby switchover --dir west");

    standby.assert_failure("admin upgrade finalize --dir west", 1, "session 3");
    let (link, file) =
        (standby.get_path("west/other-site.json"), standby.get_path("west/cluster.toml"));
    let text = fs::read_to_string(&file).unwrap();
    fs::write(file, text.replace(env!("CARGO_PKG_VERSION"), "0.4.0")).unwrap();
    fs::rename(&link, link.with_extension("away")).unwrap();
    standby.assert_failure("admin upgrade finalize --dir west", 1, "--deleted-rows-are-revoked");
    fs::rename(link.with_extension("away"), link).unwrap();

    venue.run_operator_command("admin write-files", 0);
    standby.run_command("admin upgrade finalize --dir west");
}
