//! `lotus backup` and `lotus restore`.

use super::{RETRIES, list_trade_quantities, run_lotus};
use crate::common::{LOTUS, create_command, wait_for_line};
use crate::venue::*;
use lotus_admin::{BackupRequest, LocalCluster};
use lotus_client::{Client, SessionOptions};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

/// Makes one trade, stops node 2, and sequences a command that panics.
fn start_venue_awaiting_skip() -> Venue {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    venue.run_command(&format!("order new sell AAPL 100 99 {RETRIES}"), 0);
    venue.run_command(&format!("order new buy AAPL 3 99 --session 1 {RETRIES}"), 0);
    venue.cluster.stop_nodes(&[2]).unwrap();
    let config = venue.cluster.get_config();
    let fault = lotus_admin::NodeFault::PoisonInstrument { symbol: SYMBOL.to_string() };
    venue.wait_for_status(|status| {
        let is_waiting = status.partitions.iter().any(|it| it.find_node_awaiting_skip().is_some());
        for node in config.nodes[..2].iter().filter(|_| !is_waiting) {
            _ = lotus_admin::AdminClient::for_cluster(config, node.admin_address)
                .inject_fault(&fault);
        }
        is_waiting
    });
    venue
}

#[test]
fn skips_a_command_without_a_stopped_node_on_the_statement_of_an_operator() {
    let venue = start_venue_awaiting_skip();
    let text = venue.run_operator_command("admin skip-without 2", 2);
    assert!(text.contains("nothing was changed") && text.contains("awaiting_skip"), "{text}");

    venue.run_operator_command("admin skip-without 2 --run-same-release", 0);

    venue.wait_for_status(|status| status.partitions.iter().all(|partition| partition.is_trading));
    venue.cluster.start_node(2).unwrap();
    venue.wait_until_replicated();
    venue.cluster.stop().unwrap();
    assert!(!venue.run_operator_command("journal verify", 0).contains("awaits its skip record"));
}

#[test]
fn fails_to_skip_a_command_if_the_waiting_replicas_stop_meanwhile() {
    let venue = start_venue_awaiting_skip();
    let find_node = |status: &lotus_admin::ClusterStatus| {
        status.partitions.iter().find_map(|partition| partition.find_node_awaiting_skip())
    };
    let waiting_node = find_node(&venue.wait_for_status(|it| find_node(it).is_some())).unwrap();
    // Without a quorum no vote has an effect.
    venue.cluster.stop_nodes(&[1 - waiting_node]).unwrap();
    let mut command = create_command("admin skip-without 2 --run-same-release --timeout 3 --dir");
    let mut child = command.arg(venue.directory.path()).stdout(Stdio::piped()).spawn().unwrap();
    wait_for_line(&mut child.stdout, "Waiting");

    venue.cluster.stop_nodes(&[waiting_node]).unwrap();

    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn backs_up_verifies_and_exports_a_partition_that_awaits_a_skip_record() {
    let (venue, output_directory) = (start_venue_awaiting_skip(), tempfile::tempdir().unwrap());
    let backup = output_directory.path().join("backup");

    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();

    assert!(!run_lotus("journal verify", &backup, 0).contains("awaits its skip record"));
    assert!(venue.run_operator_command("journal verify", 0).contains("awaits its skip record"));
    assert_eq!(list_trade_quantities(&backup), [3]);
    assert_eq!(list_trade_quantities(venue.directory.path()), [3]);
}

#[test]
fn restores_a_backup_of_a_running_cluster_and_continues_trading() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, restored] = ["backup", "restored"].map(|name| output_directory.path().join(name));
    venue.run_command("order new sell AAPL 100 99 --order-id 1", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);
    venue.run_operator_command("admin revoke-login 2", 0);
    venue.run_operator_command("admin revoke-firm 3", 0);
    let back_up = format!("backup --to {}", backup.display());
    venue.run_operator_command(&back_up, 0);
    venue.run_command("order new buy AAPL 50 99 --session 1", 0);
    assert!(venue.run_operator_command(&back_up, 1).contains("is not empty"));
    venue.cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(&backup), [3]);
    for path in lotus_testing::list_files(&backup) {
        let secret = venue.get_credentials(1).secret.expose_hex();
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(&secret), "{path:?}");
    }

    let restore = format!("restore --from {} --unconfirmed-logins keep", backup.display());
    assert!(venue.run_operator_command(&restore, 1).contains("already contains a store"));
    assert_eq!(list_trade_quantities(venue.directory.path()), [3, 50]);
    run_lotus(&restore, &restored, 0);
    let cluster = LocalCluster::open(&restored).unwrap().with_executable(LOTUS);
    cluster.start().unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    run_lotus("admin phase continuous", &restored, 0);
    run_lotus(
        &format!("order new buy AAPL 200 99 --session 1 --timeout 60 {RETRIES}"),
        &restored,
        0,
    );
    let log_in = |session| {
        let addresses = cluster.get_config().list_order_addresses();
        let options = SessionOptions::new(addresses, venue.get_credentials(session));
        Client::connect(options, None, TIMEOUT).map(drop).map_err(|error| error.to_string())
    };
    let import = format!("admin import-reference {}/reference.json", backup.display());
    for command in [&import, "admin restore-firm 3"] {
        for session in [2, 3] {
            let error = log_in(session).expect_err("the login is revoked");
            assert!(error.contains("the session is unknown"), "{error}");
        }
        run_lotus(command, &restored, 0);
    }
    log_in(3).unwrap();
    cluster.stop().unwrap();
    assert_eq!(list_trade_quantities(&restored), [3, 97]);
}

#[test]
fn leaves_nothing_after_a_failed_backup_restore_or_init() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, created, initialized] =
        ["backup", "created", "initialized"].map(|name| output_directory.path().join(name));
    venue.run_command("order new sell AAPL 100 99", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();
    venue.run_operator_command(&format!("backup --to {}/day", created.display()), 1);
    assert!(!created.exists());

    let init = format!("init --host 127.0.0.1,127.0.0.1,127.0.0.1 --partitions {PARTITION_COUNT}");
    let conflicting_file = initialized.join("node-2/data");
    fs::create_dir_all(conflicting_file.parent().unwrap()).unwrap();
    fs::write(&conflicting_file, "").unwrap();
    let expected = read_tree(&initialized);
    run_lotus(&init, &initialized, 1);
    assert_eq!(read_tree(&initialized), expected);
    fs::remove_file(&conflicting_file).unwrap();
    run_lotus(&init, &initialized, 0);

    let expected = read_tree(&initialized);
    let is_entries_file = |(path, _): &(PathBuf, _)| path.to_string_lossy().contains("/entries-");
    let (path, bytes) = read_tree(&backup).into_iter().rfind(is_entries_file).unwrap();
    // Only the copy of the last partition finds that this history lacks its first snapshot.
    let marker = path.with_file_name("start-000000000002");
    let restore = format!("restore --from {} --unconfirmed-logins keep", backup.display());
    for (damaged_path, contents) in [(&path, &bytes[..100]), (&marker, &[])] {
        fs::write(damaged_path, contents).unwrap();
        for directory in [&created, &initialized] {
            let text = run_lotus(&restore, directory, 1);
            assert!(text.contains("is damaged"), "{text}");
        }
        assert!(!created.exists() && read_tree(&initialized) == expected);
        fs::write(&path, &bytes).unwrap();
    }

    fs::remove_file(&marker).unwrap();
    for directory in [&created, &initialized] {
        run_lotus(&restore, directory, 0);
        assert_eq!(list_trade_quantities(directory), [3]);
    }
}

/// Returns the contents of every file and directory under `directory`.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut tree = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            tree.extend(read_tree(&path));
        }
        tree.insert(path.clone(), fs::read(path).unwrap_or_default());
    }
    tree
}

#[test]
fn refuses_to_copy_a_replica_that_has_lost_its_disk_since_the_backup_started() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let status = venue.wait_for_status(|status| status.partitions[0].commit_index > 0);
    venue.cluster.kill_nodes(&[1]).unwrap();
    venue.cluster.wipe_node(0).unwrap();
    venue.cluster.start_node(0).unwrap();
    venue.wait_for_status(|status| status.nodes[0].error.is_none());

    let min_index = status.partitions[0].commit_index;
    let request =
        BackupRequest { directory: output_directory.path().to_owned(), min_index, base: None };
    let client = venue.cluster.get_admin_client(0);
    let result: anyhow::Result<()> = client.post_json("/partitions/0/backup", &request);

    assert!(format!("{result:?}").contains("has committed index 0, below"), "{result:?}");
}

#[test]
fn refuses_a_backup_of_another_format_version() {
    let backup = tempfile::tempdir().unwrap();
    fs::write(backup.path().join("backup.json"), "\u{feff}{\"format_version\": 99}").unwrap();
    let restored = backup.path().join("restored");

    let text = run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.path().display()),
        &restored,
        1,
    );

    assert!(text.contains("has format version 99") && !restored.exists(), "{text}");
}

/// Opening a FIFO that has no writer blocks, as any call on a hung network file system does.
#[test]
fn writes_a_backup_while_an_abandoned_one_hangs_on_another_directory() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    let send_request = |name: &str, timeout| {
        let directory = venue.directory.path().join(name);
        fs::create_dir_all(&directory).unwrap();
        lotus_admin::AdminClient::for_cluster(config, config.nodes[0].admin_address)
            .with_timeout(timeout)
            .post_json::<()>(
                "/partitions/0/backup",
                &BackupRequest { directory, min_index: 0, base: None },
            )
            .map_err(|error| format!("{error:#}"))
    };
    let group = format!("hung/partition-0-of-{PARTITION_COUNT}-node-0/group-0");
    let group = venue.directory.path().join(group);
    fs::create_dir_all(&group).unwrap();
    let snapshot = group.join(format!("snapshot-{:012}", 1));
    lotus_testing::run_tool(std::process::Command::new("mkfifo").arg(snapshot));
    lotus_testing::wait_until(|| {
        let result = send_request("hung", std::time::Duration::from_millis(500));
        result.unwrap_err().contains("writing another backup")
    });

    lotus_testing::wait_until(|| send_request("working", TIMEOUT).is_ok());

    venue.cluster.kill_nodes(&Vec::from_iter(venue.cluster.get_node_ids())).unwrap();
}

#[test]
fn continues_a_backup_that_another_leader_wrote_and_states_its_time() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [first, second, restored] =
        ["1", "2", "restored"].map(|name| output_directory.path().join(name));
    venue.run_command("order new sell AAPL 100 99", 0);
    venue.run_command("order new buy AAPL 3 99 --session 1", 0);
    venue.run_operator_command(&format!("backup --to {}", first.display()), 0);
    venue.run_command("order new buy AAPL 50 99 --session 1", 0);
    venue.cluster.stop_nodes(&[0]).unwrap();
    venue.wait_for_status(|status| status.is_trading);

    let command = format!("backup --to {} --since {}", second.display(), first.display());
    let text = venue.run_operator_command(&command, 0);

    let list_names = |path| {
        let names = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().file_name());
        std::collections::BTreeSet::from_iter(names)
    };
    assert_eq!(list_names(&first), list_names(&second));
    fs::remove_dir_all(&first).unwrap();
    assert_eq!(list_trade_quantities(&second), [3, 50]);
    let time = text.split_once("before ").unwrap().1.split_once(". ").unwrap().0;
    assert!(
        run_lotus(
            &format!("restore --from {} --unconfirmed-logins keep", second.display()),
            &restored,
            0
        )
        .contains(time)
    );
    let command = format!("backup --to {} --since {}", first.display(), second.display());
    assert!(run_lotus(&command, &restored, 1).contains("it is of another cluster"));
}
