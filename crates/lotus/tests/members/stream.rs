//! `lotus stream`.

use crate::common::{LOTUS, capture_output, create_command, run_lotus};
use crate::fix::RawSession;
use crate::venue::*;
use lotus_admin::LocalCluster;
use serde_json::Value;
use std::path::Path;

fn create_stream_command(
    directory: &Path,
    cursor_path: &Path,
    options: &str,
) -> std::process::Command {
    let mut command = create_command(&format!("stream --timeout 60 {options} --cursor"));
    command.arg(cursor_path).arg("--dir").arg(directory);
    command
}

fn read_lines(directory: &Path, cursor_path: &Path, options: &str) -> Vec<Value> {
    let [text, _] = capture_output(&mut create_stream_command(directory, cursor_path, options), 0);
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn summarize_lines(lines: &[Value]) -> Vec<String> {
    let summarize = |line: &Value| format!("{} {} {}", line["day"], line["type"], line["quantity"]);
    lines.iter().map(|line| summarize(line).replace('"', "")).collect()
}

fn trade_quantity(directory: &Path, quantity: u64) {
    for order in ["sell AAPL {} 99 --session 0", "buy AAPL {} 99 --session 1"] {
        let order = order.replace("{}", &quantity.to_string());
        run_lotus(&format!("order new {order} --timeout 60 {RETRIES}"), directory, 0);
    }
}

/// Stops `venue`, and starts continuous trading in the directory `restored` from `backup`.
fn restore_venue(venue: &Venue, backup: &Path, restored: &Path) -> LocalCluster {
    venue.cluster.stop().unwrap();
    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        restored,
        0,
    );
    let cluster = LocalCluster::open(restored).unwrap().with_executable(LOTUS);
    cluster.start().unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    run_lotus("admin phase continuous", restored, 0);
    cluster
}

/// Ends the day, and moves the cursor past each partition's `day_ended` line.
fn end_day_and_advance_cursor(venue: &Venue, cursor_path: &Path) {
    venue.run_operator_command("admin end-day", 0);
    let options = format!("--kind trades --count {PARTITION_COUNT}");
    read_lines(venue.directory.path(), cursor_path, &options);
}

#[test]
fn prints_each_trade_once_across_a_break_a_day_end_an_auction_and_a_failed_node() {
    let venue = Venue::start();
    let (directory, cursor_path) = (venue.directory.path(), &venue.directory.path().join("cursor"));
    let partition_count = venue.cluster.get_config().partition_count;
    [3, 4].into_iter().for_each(|quantity| trade_quantity(directory, quantity));
    let first_lines = read_lines(directory, cursor_path, "--kind trades --count 1");
    let trade = &first_lines[0];
    venue.run_operator_command(&format!("admin break-trade AAPL {}", trade["sequence"]), 0);
    venue.run_operator_command("admin end-day", 0);
    venue.run_operator_command("admin phase opening-auction", 0);
    trade_quantity(directory, 5);
    venue.run_operator_command("admin phase continuous", 0);
    venue.cluster.kill_nodes(&[0]).unwrap();

    let mut lines = read_lines(
        directory,
        cursor_path,
        &format!("--kind trades --count {}", 3 + partition_count),
    );

    assert_eq!(summarize_lines(&first_lines), ["1 trade 3"]);
    let parties = ["buyer", "seller"]
        .map(|key| format!("{} {}", trade[key]["session"], trade[key]["liquidity"]));
    assert_eq!(parties.join(" ").to_lowercase(), r#"1 "taker" 0 "maker""#);
    lines.retain(|line| line["partition"] == trade["partition"]);
    assert_eq!(
        summarize_lines(&lines),
        ["1 trade 4", "1 trade_broken 3", "1 day_ended 4", "2 trade 5"]
    );
    assert_eq!(
        (&lines[1]["trade_id"], &lines[2]["value"]),
        (&trade["trade_id"], &"396.0000".into())
    );
    let error =
        capture_output(&mut create_stream_command(directory, cursor_path, "--kind orders"), 1);
    assert!(error[1].contains("is a cursor for Trades"), "{error:?}");
}

#[test]
fn reads_order_events_and_nothing_else_with_the_stream_secret() {
    let venue = Venue::start();
    trade_quantity(venue.directory.path(), 3);
    let path = venue.directory.path().join("stream.secret");
    run_lotus(&format!("admin stream-secret {}", path.display()), venue.directory.path(), 0);
    let addresses =
        venue.cluster.get_config().nodes.iter().map(|node| node.admin_address.to_string());
    let mut command = create_command("stream --kind orders --count 4 --timeout 60 --address");
    command.arg(Vec::from_iter(addresses).join(",")).arg("--secret-file").arg(&path);

    let [text, _] = capture_output(&mut command, 0);

    let types =
        text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["type"].clone());
    assert_eq!(Vec::from_iter(types), ["accepted", "accepted", "executed", "executed"]);
    let header =
        format!("Authorization: Bearer {}", lotus_config::read_secret(&path).unwrap().expose_hex());
    for request in
        ["GET /status", "GET /metrics", "POST /market", "POST /partitions/0/broken-trades"]
    {
        assert_eq!(venue.send_http(1, request, &[&header]).status, 401, "{request}");
    }
}

#[test]
fn continues_after_a_restore_only_if_that_has_the_printed_trades() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, restored, early_cursor, late_cursor] =
        ["backup", "restored", "early", "late"].map(|name| output_directory.path().join(name));
    trade_quantity(venue.directory.path(), 3);
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    trade_quantity(venue.directory.path(), 4);
    read_lines(venue.directory.path(), &early_cursor, "--kind trades --count 1");
    read_lines(venue.directory.path(), &late_cursor, "--kind trades --count 2");
    let _cluster = restore_venue(&venue, &backup, &restored);
    trade_quantity(&restored, 5);

    let lines = read_lines(&restored, &early_cursor, "--kind trades --count 1");
    let error =
        capture_output(&mut create_stream_command(&restored, &late_cursor, "--kind trades"), 1);

    assert_eq!(summarize_lines(&lines), ["1 trade 5"]);
    assert!(error[1].contains("has discarded events that were printed"), "{error:?}");
    assert!(error[1].contains("--from-day 1"), "{error:?}");
}

#[test]
fn prints_the_trades_of_a_day_that_a_restore_has_reopened() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, restored, cursor_path] =
        ["backup", "restored", "cursor"].map(|name| output_directory.path().join(name));
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    // The cursor starts in day 2, after the day that the restore reopens.
    venue.run_operator_command("admin end-day", 0);
    venue.run_operator_command("admin phase continuous", 0);
    venue.run_operator_command("admin end-day", 0);
    let options = format!("--kind trades --from-day 2 --count {PARTITION_COUNT}");
    let lines = read_lines(venue.directory.path(), &cursor_path, &options);
    assert!(summarize_lines(&lines).iter().all(|line| line == "2 day_ended 0"), "{lines:?}");
    let _cluster = restore_venue(&venue, &backup, &restored);
    trade_quantity(&restored, 5);
    run_lotus("admin end-day", &restored, 0);
    run_lotus("admin phase continuous", &restored, 0);
    trade_quantity(&restored, 6);

    let first_trade = std::iter::repeat(())
        .flat_map(|()| read_lines(&restored, &cursor_path, "--kind trades --count 1"))
        .find(|line| line["type"] == "trade");

    assert_eq!(summarize_lines(first_trade.as_slice()), ["1 trade 5"]);
}

#[test]
fn continues_after_a_restore_when_the_last_printed_trade_has_expired() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        (settings.retained_days, settings.discard_unarchived_days) = (Some(1), true);
    });
    let output_directory = tempfile::tempdir().unwrap();
    let [backup, restored, cursor_path] =
        ["backup", "restored", "cursor"].map(|name| output_directory.path().join(name));
    trade_quantity(venue.directory.path(), 3);
    read_lines(venue.directory.path(), &cursor_path, "--kind trades --count 1");
    for _ in 0..3 {
        end_day_and_advance_cursor(&venue, &cursor_path);
        venue.run_operator_command("admin phase continuous", 0);
    }
    venue.wait_for_status(|status| {
        let nodes = status.nodes.iter().flat_map(|node| &node.parsed_status);
        nodes.flat_map(|node| &node.partitions).all(|it| it.replica.history.first_index > 1)
    });
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    let _cluster = restore_venue(&venue, &backup, &restored);
    trade_quantity(&restored, 5);

    let lines = read_lines(&restored, &cursor_path, "--kind trades --count 1");

    assert_eq!(summarize_lines(&lines), ["4 trade 5"]);
}

#[test]
fn prints_rejected_orders_in_two_unlisted_names_with_one_key() {
    let venue = Venue::start();
    let mut command = create_command("stream --kind orders --timeout 5 --dir");
    let mut stream = lotus_testing::Tool::start(command.arg(venue.directory.path()));
    let mut sessions = [0, 1, 2].map(|node| RawSession::log_on(&venue, node, [node; 2], 1));
    sessions.iter_mut().for_each(|session| _ = session.receive_message());
    let mut symbols = std::collections::BTreeSet::new();

    for (index, name) in ["NONE BGAFBLHC", "NONE CHRLQDZV"].repeat(2).into_iter().enumerate() {
        for session in &mut sessions {
            session.send("D", &format!("11={index}|55={name}|54=1|38=1|40=2|44=100"));
            let line: Value = serde_json::from_str(&stream.read_line()).unwrap();
            symbols.insert(line["symbol"].as_str().unwrap().to_owned());
        }
    }

    assert!(symbols.len() == 1 && symbols.iter().all(|it| it.starts_with('#')), "{symbols:?}");
}

#[test]
fn prints_a_trade_long_before_the_request_to_a_paused_node_times_out() {
    let venue = Venue::start();
    trade_quantity(venue.directory.path(), 3);
    let nodes = &venue.cluster.get_config().nodes;
    // The kernel accepts connections for this listener, as it does for a paused node.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut addresses = Vec::from_iter(nodes.iter().map(|node| node.admin_address.to_string()));
    addresses[usize::from(SYMBOL.get_partition(PARTITION_COUNT).0)] =
        listener.local_addr().unwrap().to_string();
    let options = format!("--kind trades --count 1 --address {}", addresses.join(","));
    let (directory, start) = (venue.directory.path(), std::time::Instant::now());

    let lines = read_lines(directory, &directory.join("cursor"), &options);

    assert_eq!(summarize_lines(&lines), ["1 trade 3"]);
    assert!(start.elapsed().as_secs() < 50, "{:?}", start.elapsed());
}

#[test]
fn reads_only_from_the_site_that_trades_and_follows_a_switchover() {
    let (venue, workspace) = (Venue::start(), crate::common::Workspace::new());
    let (directory, cursor_path) = (venue.directory.path(), &workspace.get_path("cursor"));
    trade_quantity(directory, 3);
    workspace.run_command(&format!("standby create --dir west --from {}", directory.display()));
    workspace.run_command("up --dir west --detach");
    let west = lotus_admin::load_cluster_config(&workspace.get_path("west")).unwrap();
    let nodes = west.nodes.iter().chain(&venue.cluster.get_config().nodes);
    let addresses = Vec::from_iter(nodes.map(|node| node.admin_address.to_string())).join(",");
    let options = format!("--kind trades --count 1 --address {addresses}");
    let mut lines = read_lines(directory, cursor_path, &options);

    let command = "stream --kind trades --count 1 --timeout 2 --dir west";
    workspace.assert_failure(command, 1, "this site does not trade");
    workspace.run_command("standby switchover --dir west");
    trade_quantity(&workspace.get_path("west"), 4);
    lines.extend(read_lines(directory, cursor_path, &options));

    assert_eq!(summarize_lines(&lines), ["1 trade 3", "1 trade 4"]);
}
