//! The operator's data tasks: archived days, retention, backup and restore, repair and a low disk.

mod backup;
mod copies;
mod fixture;
mod fixture_writer;
mod history_writer;
mod repair;
mod system_calls;
mod upgrade;
mod versions;

use crate::common::{capture_output, create_command, run_lotus};
use crate::venue::*;
use lotus_client::Outcome;
use lotus_config::{ClusterConfig, Settings, update_settings};
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

fn export_verified_trades(directory: &Path) -> String {
    run_lotus("journal verify", directory, 0);
    let [rows, _] =
        capture_output(create_command("journal export --kind trades --dir").arg(directory), 0);
    rows
}

/// Verifies the journals in `directory`, and returns the quantity of each trade.
fn list_trade_quantities(directory: &Path) -> Vec<u64> {
    let text = export_verified_trades(directory);
    text.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().parse().unwrap()).collect()
}

impl Venue {
    /// Ends the first day, and waits until every replica has removed it.
    pub fn end_and_remove_day(&self) {
        self.run_operator_command("admin end-day", 0);
        self.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    }

    /// Waits until the JSON status of every partition on every node satisfies `condition`.
    pub fn wait_for_replicas(&self, condition: impl Fn(&serde_json::Value) -> bool) {
        self.wait_for_status(|status| {
            let mut lists = status.nodes.iter().map(|node| node.status["partitions"].as_array());
            lists.all(|list| list.is_some_and(|replicas| replicas.iter().all(&condition)))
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

/// Starts a venue, trades 3 shares, and waits until a cut has removed that part of the day.
fn start_venue_with_removed_part(adjust_settings: impl FnOnce(&mut Settings)) -> Venue {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.retained_days = Some(0);
        adjust_settings(settings);
    });
    venue.run_command("order new sell AAPL 100 99 --order-id 1", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);

    venue.run_operator_command("admin cut-journal", 0);

    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 1);
    venue
}

#[test]
fn traces_and_lists_the_trades_of_an_archived_part_also_after_a_restore() {
    check_archived_part_after_restore(tempfile::tempdir().unwrap().path());
}

#[test]
fn finds_an_archived_part_in_a_relative_archive_directory_after_a_restore() {
    check_archived_part_after_restore("archive".as_ref());
}

fn check_archived_part_after_restore(archive_directory: &Path) {
    let restored = tempfile::tempdir().unwrap();
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive_directory.to_owned())
    });
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    let backup = venue.directory.path().join("backup");
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        restored.path(),
        0,
    );

    for venue in [&venue, &Venue::open(restored)] {
        let trace = venue.run_operator_command("admin trace AAPL-2", 0);
        assert!(trace.contains("filled"), "{trace}");
        let path = venue.directory.path().join("trades.csv");
        let text = venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
        assert!(text.contains("Wrote 2 rows"), "{text}");
    }
}

#[test]
fn links_a_relative_archive_without_a_path_through_the_old_directory() {
    let (archive, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let setting = Path::new("..").join(archive.path().file_name().unwrap());
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(setting.clone())
    });
    let cluster_id = hex::encode(venue.cluster.get_config().cluster_id);
    let backup = restored.path().join("backup");
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    drop(venue);
    let [local, initialized] =
        ["local/cluster", "initialized/cluster"].map(|it| restored.path().join(it));
    let options = format!("--partitions 3 --set archive_directory={}", setting.display());
    run_lotus(&format!("init --host 127.0.0.1,127.0.0.1,127.0.0.1 {options}"), &initialized, 0);

    for directory in [local, initialized] {
        run_lotus(
            &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
            &directory,
            0,
        );

        let part = directory.join(&setting).join(&cluster_id).join("day-000001-part-000001");
        assert_eq!(list_trade_quantities(&part), [3]);
    }
}

#[test]
fn exports_a_trade_whose_break_a_restore_has_discarded() {
    let (archive, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive.path().to_owned())
    });
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    let backup = venue.directory.path().join("backup");
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.run_operator_command("admin break-trade AAPL 3", 0);
    venue.run_operator_command("admin cut-journal", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 2);
    venue.cluster.stop().unwrap();

    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        restored.path(),
        0,
    );

    let quantities = [venue.directory.path(), restored.path()].map(|directory| {
        let cluster = lotus_admin::LocalCluster::open(directory).unwrap();
        let days = archive.path().join(hex::encode(cluster.get_config().cluster_id));
        list_trade_quantities(&days.join("day-000001-part-000001"))
    });
    assert_eq!(quantities, [vec![], vec![3]]);
}

#[test]
fn waits_for_a_node_until_the_timeout_of_a_trade_file() {
    let venue = Venue::start();
    venue.cluster.stop().unwrap();
    let (path, start) = (venue.directory.path().join("trades.csv"), std::time::Instant::now());

    let command = format!("admin trade-file {} --timeout 1", path.display());
    run_lotus(&command, venue.directory.path(), 1);

    assert!(start.elapsed() >= Duration::from_secs(1));
}

#[test]
fn repeats_a_restore_that_was_killed_while_it_linked_the_archive() {
    use rustix::fs::{CWD, Mode, OFlags};
    let (archive, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive.path().to_owned())
    });
    let (backup, directory) = (venue.directory.path().join("backup"), restored.path().join("new"));
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();
    let pipe = archive.path().join("other/day-000001/partition-0-of-3-node-0/log/manifest");
    std::fs::create_dir_all(pipe.parent().unwrap()).unwrap();
    rustix::fs::mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let command = format!("restore --from {} --unconfirmed-logins keep", backup.display());
    let mut child =
        crate::common::create_command(&command).arg("--dir").arg(&directory).spawn().unwrap();
    // This succeeds once the restore opens the pipe, whose read then blocks.
    let mut writer = None;
    lotus_testing::wait_until(|| {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        writer = rustix::fs::open(&pipe, flags, Mode::empty()).ok();
        writer.is_some()
    });
    child.kill().unwrap();
    child.wait().unwrap();
    std::fs::remove_file(pipe).unwrap();

    let output = run_lotus(&command, &directory, 0);

    assert!(!output.contains("cannot link"), "{output}");
    let cluster_id = hex::encode(lotus_admin::load_cluster_config(&directory).unwrap().cluster_id);
    run_lotus("journal verify", &archive.path().join(cluster_id).join("day-000001-part-000001"), 0);
}

#[test]
fn links_the_parts_of_the_backups_own_cluster_and_reports_missing_ones() {
    let (archive, restored) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive.path().to_owned())
    });
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    let backup = venue.directory.path().join("backup");
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();
    let (command, old_id) = (
        format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        hex::encode(venue.cluster.get_config().cluster_id),
    );
    for other_id in ["0", "1", "2", "3", "4", "5", "g"] {
        let mut copy = std::process::Command::new("cp");
        lotus_testing::run_tool(copy.args(["-r", &old_id, other_id]).current_dir(&archive));
    }

    let output = run_lotus(&command, &restored.path().join("first"), 0);

    assert!(!output.contains("cannot link"), "{output}");
    let config = lotus_admin::load_cluster_config(&restored.path().join("first")).unwrap();
    let part = archive.path().join(hex::encode(config.cluster_id)).join("day-000001-part-000001");
    for entry in part.read_dir().unwrap() {
        let target = entry.unwrap().path().read_link().unwrap();
        assert!(target.starts_with(format!("../../{old_id}")), "{target:?}");
    }

    for entry in archive.path().read_dir().unwrap() {
        std::fs::remove_dir_all(entry.unwrap().path()).unwrap();
    }
    let output = run_lotus(&command, &restored.path().join("second"), 0);

    assert!(output.contains("partitions [0, 1, 2] back to the start of day 1"), "{output}");
}

#[test]
fn waits_for_a_leader_until_the_timeout_of_a_trade_file() {
    let venue = Venue::start();
    venue.run_command(&format!("order new sell AAPL 100 99 {RETRIES}"), 0);
    venue.wait_until_replicated();
    venue.cluster.kill_nodes(&[1, 2]).unwrap();
    let config = venue.cluster.get_config();
    lotus_testing::wait_until(|| {
        lotus_admin::fetch_market_status(config).is_ok_and(|statuses| statuses.is_empty())
    });
    let path = venue.directory.path().join("trades.csv");
    let start = std::time::Instant::now();

    let text =
        venue.run_operator_command(&format!("admin trade-file {} --timeout 1", path.display()), 1);

    assert!(text.contains("no partition has a leader after 1s"), "{text}");
    assert!(start.elapsed() >= Duration::from_secs(1));
}

#[test]
fn refuses_the_trade_file_of_a_day_whose_first_part_was_discarded() {
    let venue = start_venue_with_removed_part(|settings| settings.discard_unarchived_days = true);
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    venue.run_command(&format!("order new buy AAPL 4 99 --session 1 {RETRIES}"), 0);
    let path = venue.directory.path().join("trades.csv");

    let text = venue.run_operator_command(&format!("admin trade-file {}", path.display()), 1);

    assert!(text.contains("no longer retained"), "{text}");
    venue.assert_output(&format!("trade-file {}", path.display()), 1, "retain");
    assert!(!path.exists());
}

#[test]
fn archives_and_removes_the_journal_before_a_cut_while_the_day_continues() {
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some("archive".into())
    });
    venue.cluster.stop().unwrap();
    assert!(list_trade_quantities(venue.directory.path()).is_empty());
    venue.cluster.wipe_node(1).unwrap();
    venue.cluster.start().unwrap();
    venue.wait_until_replicated();
    // The day order still rests, and the market is still open.
    venue.run_command(&format!("order new buy AAPL 4 99 --session 1 {RETRIES}"), 0);
    assert_eq!(receive_report(&mut venue.connect_client(0, 1)).number, 3);
    let path = venue.directory.path().join("trades.csv");
    let text = venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
    assert!(text.contains("Wrote 4 rows"), "{text}");
    let member_path = venue.directory.path().join("member.csv");
    venue.assert_output(&format!("trade-file {} --day 1", member_path.display()), 0, "2 rows");
    let text = fs::read_to_string(path).unwrap();
    // Each row from `trade_id` to `liquidity`.
    let rows = text.lines().skip(1).map(|line| Vec::from_iter(line.split(','))[2..8].join(","));
    let expected_rows = [
        "AAPL#3,AAPL,sell,3,99.00,maker",
        "AAPL#3,AAPL,buy,3,99.00,taker",
        "AAPL#5,AAPL,sell,4,99.00,maker",
        "AAPL#5,AAPL,buy,4,99.00,taker",
    ];
    assert_eq!(Vec::from_iter(rows), expected_rows);
    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 2);
    let mut clusters = fs::read_dir(venue.directory.path().join("archive")).unwrap();
    let archive = clusters.next().unwrap().unwrap().path();
    assert_eq!(list_trade_quantities(&archive.join("day-000001-part-000001")), [3]);
    assert_eq!(list_trade_quantities(&archive.join("day-000001-part-000002")), [4]);
}

#[test]
fn exports_the_firm_of_a_session_that_attached_before_the_retained_history() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        (settings.archive_directory, settings.retained_days) = (Some("archive".into()), Some(0));
    });
    let mut client = venue.connect_client(2, 0);
    submit_action(&mut client, create_order(1, lotus_types::Side::Buy, 5, "99"));
    venue.end_and_remove_day();
    venue.run_operator_command("admin phase continuous", 0);
    submit_action(&mut client, create_order(2, lotus_types::Side::Buy, 5, "99"));

    venue.run_operator_command("admin mass-cancel --all", 0);

    venue.cluster.stop().unwrap();
    let rows = venue.run_operator_command("journal export --kind commands", 0);
    assert!(rows.contains(",2,2,cancel,2,,AAPL,B,"), "{rows}");
}

/// Opening a FIFO that has no writer blocks, as any call on a hung network file system does.
#[test]
fn rebuilds_a_wiped_node_while_the_archive_directory_hangs() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.archive_directory = Some("archive".into())
    });
    let cluster_id = lotus_journal::ClusterId(venue.cluster.get_config().cluster_id);
    for (partition, node) in (0..PARTITION_COUNT).flat_map(|id| [(id, 0), (id, 1), (id, 2)]) {
        let name = format!("partition-{partition}-of-{PARTITION_COUNT}-node-{node}");
        let log =
            venue.directory.path().join(format!("archive/{cluster_id}/day-000001/{name}/log"));
        fs::create_dir_all(&log).unwrap();
        lotus_testing::run_tool(Command::new("mkfifo").arg(log.join("manifest")));
    }
    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["replica"]["archived_index"] != 0);
    // After a restart, only the archives hold the first entries.
    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.wait_until_replicated();
    // Nothing reports a blocked job. Each replica starts its copy within 250 ms.
    std::thread::sleep(Duration::from_millis(500));

    venue.cluster.wipe_node(1).unwrap();
    venue.cluster.start_node(1).unwrap();

    venue.wait_until_replicated();
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 0);
}

#[test]
fn refuses_orders_but_not_cancels_while_the_disks_are_below_the_reserve() {
    let venue = Venue::start();
    let restart_with_reserve = |disk_reserve_size| {
        venue.cluster.stop().unwrap();
        let config = ClusterConfig::load(&venue.cluster.get_config().path).unwrap();
        let settings = Settings { disk_reserve_size, ..config.settings.clone() };
        update_settings(&config, &settings).unwrap();
        venue.cluster.start().unwrap();
        venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    };
    venue.run_command("order new sell AAPL 5 99 --order-id 1", 0);
    venue.run_command("order new sell AAPL 7 99 --order-id 2", 0);
    let statistics = rustix::fs::statvfs(venue.directory.path()).unwrap();
    restart_with_reserve(2 * statistics.f_bavail * statistics.f_frsize);

    let text = venue.run_operator_command("status", 0);
    assert!(text.contains("Warning: node 2: the disk is critical"), "{text}");
    let order = create_order(1, lotus_types::Side::Buy, 1, "99");
    let outcome = venue.connect_client(1, 0).submit(SYMBOL, order, TIMEOUT);
    assert!(matches!(outcome, Ok(Outcome::Refused { .. })), "{outcome:?}");
    venue.run_command(&format!("order cancel sell AAPL 1 {RETRIES}"), 0);

    restart_with_reserve(Settings::default().disk_reserve_size);
    venue.run_command(&format!("order new buy AAPL 20 99 --session 2 {RETRIES}"), 0);
    venue.cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(venue.directory.path()), [7]);
}

/// Replaces each manifest with a FIFO, whose opening blocks like a hung mount.
fn block_archived_copies(archive_directory: &Path) {
    let script =
        r#"for path in "$0"/*/day-*/*/log/manifest; do rm "$path" && mkfifo "$path"; done"#;
    lotus_testing::run_tool(Command::new("sh").args(["-c", script]).arg(archive_directory));
}

#[test]
fn lists_the_open_orders_after_a_break_has_blocked_in_the_archive_directory() {
    let archive = tempfile::tempdir().unwrap();
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive.path().to_owned())
    });
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    block_archived_copies(archive.path());

    let text = venue.run_operator_command("admin break-trade AAPL 3 --timeout 1", 1);

    assert!(text.contains("repeat the command"), "{text}");
    // This query shares its job queue with the members' long replays.
    let path = format!("/partitions/{}/orders", SYMBOL.get_partition(PARTITION_COUNT));
    for node in venue.cluster.get_node_ids() {
        let (client, query) =
            (venue.cluster.get_admin_client(node), serde_json::json!({ "max_count": 1 }));
        let orders: lotus_admin::OrderList =
            lotus_testing::retry_until_ok(|| client.post_json(&path, &query));
        assert_eq!(orders.total_count, 1);
    }
    venue.cluster.kill_nodes(&Vec::from_iter(venue.cluster.get_node_ids())).unwrap();
}

#[test]
fn traces_an_order_of_the_retained_history_while_the_archive_directory_hangs() {
    let archive = tempfile::tempdir().unwrap();
    let venue = start_venue_with_removed_part(|settings| {
        settings.archive_directory = Some(archive.path().to_owned())
    });
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    venue.run_command("order new buy AAPL 1 98 --order-id 77", 0);
    venue.wait_until_replicated();
    block_archived_copies(archive.path());

    let text = venue.run_operator_command("admin trace 77 --symbol AAPL --timeout 5", 0);

    assert!(text.contains("accepted") && text.contains("without the archived parts"), "{text}");
    venue.cluster.kill_nodes(&Vec::from_iter(venue.cluster.get_node_ids())).unwrap();
}

#[test]
fn warns_of_an_incomplete_trace_while_the_archive_directory_is_missing() {
    let (archive, unmounted) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let path = archive.path().join("archive");
    let venue =
        start_venue_with_removed_part(|settings| settings.archive_directory = Some(path.clone()));
    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
    std::fs::rename(path, unmounted.path().join("archive")).unwrap();

    let text = venue.run_operator_command("admin trace 1 --symbol AAPL --timeout 5", 0);

    assert!(text.contains("without the archived parts"), "{text}");
}
