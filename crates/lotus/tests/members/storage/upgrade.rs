//! The upgrade from release 0.2.0 keeps its history, and waits for most nodes.

use super::fixture::{assign_free_ports, extract_fixture};
use crate::common::{LOTUS, capture_output, create_command, run_lotus};
use crate::venue::*;
use lotus_admin::LocalCluster;
use lotus_journal::{FileSystem, OsFileSystem};
use lotus_testing::{get_repository_path, list_files, retry_until_ok};
use std::fs;

/// `journal/format-3.md` lists what its log contains.
const FIXTURE_PATH: &str = "crates/lotus/tests/histories/format-2.tar.gz";

fn extract_cluster(path: &str) -> tempfile::TempDir {
    let directory = extract_fixture(&get_repository_path(path));
    assign_free_ports(&directory.path().join("cluster.toml"));
    directory
}

/// Each file in `outputs` has a command in its first line, and then what release 0.2.0 printed.
#[test]
fn replays_the_reports_feeds_and_trades_of_format_2_under_its_own_rules() {
    let directory = extract_cluster(FIXTURE_PATH);
    let root = directory.path().to_owned();
    let compare_outputs = |name: &str, expected_count: usize| {
        let paths = list_files(&root.join("outputs").join(name));
        assert_eq!(paths.len(), expected_count);
        for path in paths {
            let text = fs::read_to_string(path).unwrap();
            let (arguments, expected) = text.split_once('\n').unwrap();
            let [actual, _] = capture_output(create_command(arguments).arg("--dir").arg(&root), 0);
            let difference = actual.lines().zip(expected.lines()).find(|pair| pair.0 != pair.1);
            assert_eq!((difference, actual.len()), (None, expected.len()), "{arguments}");
        }
    };

    // This compares each converted snapshot with the replayed state.
    run_lotus("journal verify", &root, 0);
    compare_outputs("offline", 3);
    let _venue = Venue::open(directory);
    compare_outputs("online", 5);
}

#[test]
fn leaves_the_data_directory_unchanged_until_most_nodes_are_upgraded() {
    let directory = extract_cluster(FIXTURE_PATH);
    let cluster = LocalCluster::open(directory.path()).unwrap().with_executable(LOTUS);
    let read_files = || {
        let paths = list_files(&cluster.get_config().nodes[0].data_directory);
        Vec::from_iter(paths.into_iter().map(|path| (fs::read(&path).unwrap(), path)))
    };
    let expected = read_files();

    cluster.start_node(0).unwrap();

    retry_until_ok(|| {
        let text = fs::read_to_string(cluster.get_log_file(0)).unwrap();
        (text.contains("waiting until most nodes") || text.contains("started"))
            .then_some(())
            .ok_or(text)
    });
    cluster.stop().unwrap();
    assert!(read_files() == expected, "the node changed its data directory");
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

/// Release 0.1.0 replaced the secret of session 3 and changed the tick size of `OLD`. Each has one
/// resting order, and their rows were deleted from the files after the stop.
#[test]
#[should_panic(expected = "the orders of deleted rows are open")]
fn known_issue_upgrade_keeps_deleted_rows() {
    let venue =
        Venue::open(extract_cluster("crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"));

    let text = venue.run_operator_command("admin orders", 0);

    assert!(text.contains("0 of 0 open orders"), "the orders of deleted rows are open: {text}");
}
