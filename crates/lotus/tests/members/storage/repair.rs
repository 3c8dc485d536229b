//! Damaged and lost disks are refilled from peers, and then serve the whole history.

use super::{RETRIES, list_trade_quantities, run_lotus};
use crate::venue::*;
use lotus_types::{Report, Side};
use std::fs;
use std::path::{Path, PathBuf};

const TRADE_COUNT: u64 = 20;

/// Returns a cluster whose first day is closed, and so is in entries files and snapshots.
fn start_with_closed_day() -> Venue {
    let venue = Venue::start();
    venue.run_command("order new sell AAPL 1000 99 --time-in-force gtc", 0);
    let mut client = venue.connect_client(1, 0);
    for order_id in 1..=TRADE_COUNT {
        submit_action(&mut client, create_order(order_id, Side::Buy, order_id, "99"));
    }
    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 1);
    venue.run_operator_command("admin phase continuous", 0);
    venue
}

/// Returns the seller's reports and the first feed messages, both from number 1.
fn fetch_history(venue: &Venue) -> (Vec<Report>, String) {
    let mut client = venue.connect_client(0, 0);
    let reports = (0..=TRADE_COUNT).map(|_| receive_report(&mut client)).collect();
    let command = format!("feed AAPL --from 1 --count {TRADE_COUNT} --seconds 60");
    (reports, venue.run_command(&command, 0))
}

fn find_file(directory: &Path, prefix: &str) -> Option<PathBuf> {
    let names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    let name = names.filter(|name| name.to_string_lossy().starts_with(prefix)).min()?;
    Some(directory.join(name))
}

fn wait_until_recovered(venue: &Venue) {
    venue.wait_for_status(|status| {
        status.is_replicated() && status.control.replicas.iter().all(|replica| replica.is_ready())
    });
}

#[test]
fn finds_and_repairs_damage_in_each_kind_of_file() {
    let venue = start_with_closed_day();
    let expected = fetch_history(&venue);
    let group = &*format!("group-{}", SYMBOL.get_partition(PARTITION_COUNT));
    // Frames start after the first block, and a body after the file header.
    for (node, directory, prefix, offset) in [
        (0, "log", "segment", 4096 + 40),
        (1, "log", "manifest", 64),
        (2, group, "entries", 4096 + 40),
        (0, group, "snapshot", 64),
    ] {
        venue.cluster.stop().unwrap();
        let directory = venue.cluster.get_config().nodes[node].data_directory.join(directory);
        let path = find_file(&directory, prefix).unwrap();
        let original_bytes = fs::read(&path).unwrap();
        let mut bytes = original_bytes.clone();
        bytes[offset] ^= 0xff;
        fs::write(&path, bytes).unwrap();
        let text = run_lotus("journal verify", venue.directory.path(), 1);
        assert!(text.contains("is damaged"), "{prefix}: {text}");

        venue.cluster.start().unwrap();
        wait_until_recovered(&venue);

        venue.wait_for_status(|_| match prefix {
            "snapshot" => fs::read(&path).is_ok_and(|bytes| bytes == original_bytes),
            _ => find_file(&directory, &format!("damaged-1-{prefix}")).is_some(),
        });
        assert_eq!(fetch_history(&venue), expected, "{prefix}");
        venue.cluster.stop().unwrap();
        assert_eq!(list_trade_quantities(venue.directory.path()), Vec::from_iter(1..=TRADE_COUNT));
    }

    // The repair has split this archive into several files.
    let archive = venue.cluster.get_config().nodes[2].data_directory.join(group);
    fs::remove_file(find_file(&archive, "entries").unwrap()).unwrap();
    let text = run_lotus("journal verify", venue.directory.path(), 1);
    assert!(text.contains("on node 2 lacks entries 1 to"), "{text}");
}

#[track_caller]
fn assert_offline_tools_fail(directory: &Path, expected: &str) {
    for command in ["verify", "export --kind trades", "trace AAPL 1", "book AAPL"] {
        let text = run_lotus(&format!("journal {command}"), directory, 1);
        assert!(text.contains(expected), "{command}: {text}");
    }
}

#[test]
fn offline_tools_refuse_a_directory_whose_nodes_never_ran() {
    let directory = tempfile::tempdir().unwrap();
    run_lotus("init --host 127.0.0.1,127.0.0.1,127.0.0.1", directory.path(), 0);

    assert_offline_tools_fail(directory.path(), "has never run");
}

#[test]
fn offline_tools_need_no_data_of_a_node_without_a_replica_in_the_initial_layout() {
    let directory = tempfile::tempdir().unwrap();
    let hosts = ["127.0.0.1"; 7].join(",");
    run_lotus(&format!("init --host {hosts} --partitions 1"), directory.path(), 0);
    // The check of the zones precedes this one.
    assert_offline_tools_fail(directory.path(), "has never run");

    for node in 0..2 {
        fs::remove_dir_all(directory.path().join(format!("node-{node}/data"))).unwrap();
    }
    assert_offline_tools_fail(directory.path(), "nodes [0, 1] have no data");
}

#[test]
fn fails_verification_on_missing_data_and_waits_if_every_log_is_truncated() {
    let venue = start_with_closed_day();
    let (directory, nodes) = (venue.directory.path(), &venue.cluster.get_config().nodes);
    venue.cluster.stop().unwrap();
    venue.cluster.wipe_node(0).unwrap();
    assert!(run_lotus("journal verify", directory, 1).contains("node 0 has no data"));
    let trades = run_lotus("journal export --kind trades", directory, 0);
    assert_eq!(trades.matches("AAPL").count() as u64, TRADE_COUNT);
    venue.cluster.start().unwrap();
    wait_until_recovered(&venue);
    venue.cluster.stop().unwrap();

    for node in nodes {
        let path = find_file(&node.data_directory.join("log"), "segment").unwrap();
        fs::File::options().write(true).open(path).unwrap().set_len(8192).unwrap();
    }
    assert_offline_tools_fail(directory, "the file has 8192 bytes");
    venue.cluster.start().unwrap();
    venue.wait_for_status(|status| {
        status.partitions.iter().all(|partition| partition.can_force_recovery())
    });
    venue.cluster.stop().unwrap();

    // The start has set the truncated files aside, but nothing has replaced their records.
    assert_offline_tools_fail(directory, "acknowledged requests may be missing");
}

#[test]
fn refuses_to_force_a_partition_whose_only_survivor_cannot_rebuild_its_state() {
    let venue = start_with_closed_day();
    let partition = usize::from(SYMBOL.get_partition(PARTITION_COUNT).0);
    let data_directory = &venue.cluster.get_config().nodes[0].data_directory;
    let archive = data_directory.join(format!("group-{partition}"));
    // A repair puts the first entries into a file of their own, whose loss is only a gap.
    venue.cluster.stop().unwrap();
    let path = find_file(&archive, "entries").unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[4096 + 40] ^= 0xff;
    fs::write(&path, bytes).unwrap();
    venue.cluster.start().unwrap();
    venue.wait_for_status(|_| find_file(&archive, "damaged-1-entries").is_some());
    wait_until_recovered(&venue);
    venue.cluster.stop().unwrap();
    fs::remove_file(find_file(&archive, "entries").unwrap()).unwrap();
    while let Some(path) = find_file(&archive, "snapshot") {
        fs::remove_file(path).unwrap();
    }
    venue.cluster.start_node(0).unwrap();
    venue.wait_for_status(|status| {
        let mut replicas = status.iterate_answers().flat_map(|(_, node)| &node.partitions);
        replicas.any(|it| it.replica.can_force_sole_voter && it.replica.lacks_state)
    });

    let command = "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep \
                   --was-resumed-without no";
    let text = venue.run_operator_command(&format!("{command} --partition {partition}"), 1);

    assert!(text.contains(&format!("partitions [{partition}] were not forced")), "{text}");
    let status = venue.wait_for_status(|status| status.iterate_answers().count() == 1);
    assert_eq!(lotus_journal::get_fork_count(status.partitions[partition].term), 0);
}

#[test]
fn serves_every_report_and_feed_message_after_each_node_was_wiped() {
    let venue = start_with_closed_day();
    let expected = fetch_history(&venue);
    assert_eq!(expected.1.lines().count() as u64, TRADE_COUNT);
    // After a restart, only the archives hold the first day.
    venue.cluster.stop().unwrap();

    for node in 0..3 {
        venue.cluster.wipe_node(node).unwrap();
        venue.cluster.start().unwrap();
        wait_until_recovered(&venue);
    }

    assert_eq!(fetch_history(&venue), expected);
    venue.run_command(&format!("order new buy AAPL 21 99 --session 2 {RETRIES}"), 0);
    venue.cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(venue.directory.path()), Vec::from_iter(1..=21));
}

#[test]
fn fails_verification_on_a_missing_or_truncated_file_of_the_control_state() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    venue.cluster.stop().unwrap();
    let (directory, node) = (venue.directory.path(), &venue.cluster.get_config().nodes[0]);
    for name in ["state", "recent-state", "founding"] {
        let path = node.data_directory.join(name);
        let (bytes, expected) = (fs::read(&path).unwrap(), format!("/{name} is damaged"));

        fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
        assert!(run_lotus("journal verify", directory, 1).contains(&expected));
        fs::remove_file(&path).unwrap();
        assert!(run_lotus("journal verify", directory, 1).contains(&expected));

        fs::write(&path, bytes).unwrap();
    }
    run_lotus("journal verify", directory, 0);
}

#[test]
fn removes_the_possible_last_holder_of_history_only_if_the_operator_accepts_the_loss() {
    let venue = start_with_closed_day();
    let _added_nodes = crate::node_commands::AddedNodes(&venue);
    let partition = usize::from(SYMBOL.get_partition(PARTITION_COUNT).0);
    let nodes = venue.cluster.get_config().nodes.iter();
    let archives =
        Vec::from_iter(nodes.map(|node| node.data_directory.join(format!("group-{partition}"))));
    // A repair puts the first entries into a file of their own, whose loss is only a gap.
    for archive in &archives {
        venue.cluster.stop().unwrap();
        let path = find_file(archive, "entries").unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[4096 + 40] ^= 0xff;
        fs::write(&path, bytes).unwrap();
        venue.cluster.start().unwrap();
        venue.wait_for_status(|_| find_file(archive, "damaged-1-entries").is_some());
        wait_until_recovered(&venue);
    }
    // Node 0 keeps the last copy and stays down, so the others need a forced recovery.
    venue.cluster.stop().unwrap();
    for archive in &archives[1..] {
        fs::remove_file(find_file(archive, "entries").unwrap()).unwrap();
    }
    (1..=2).for_each(|node| venue.cluster.cut_power(node).unwrap());
    (1..=2).for_each(|node| venue.cluster.start_node(node).unwrap());
    venue.wait_for_status(|status| {
        let mut replicas = status.iterate_groups().flat_map(|group| &group.replicas);
        replicas.all(|it| it.node == 0 || it.can_force_recovery)
    });
    venue.run_operator_command(
        "admin force-recovery --accept-data-loss --unconfirmed keep --was-resumed-without no",
        0,
    );
    venue.wait_for_status(|status| {
        let mut replicas = status.partitions[partition].replicas.iter().filter(|it| it.node != 0);
        status.iterate_groups().all(|group| group.leader.is_some())
            && replicas.all(|it| it.missing_entry_count > 0 && it.waiting_for.is_empty())
    });
    venue.run_operator_command("admin add-node --zone 0", 0);

    lotus_testing::wait_until(|| {
        let output = venue.run_operator_command("admin remove 0 --timeout 0", 1);
        output.contains("`lotus admin remove 0 --accept-data-loss`")
    });
    venue.assert_output("admin remove 0 --accept-data-loss", 0, "Node 0 is removed");

    let status = venue.wait_for_status(|status| status.check_trading().is_ok());
    assert!(status.iterate_groups().flat_map(|group| &group.replicas).all(|it| it.node != 0));
    let remaining_quantity = 1000 - (1..=TRADE_COUNT).sum::<u64>();
    venue.assert_output("book AAPL", 0, &remaining_quantity.to_string());
}
