//! Process control, with a shell script in place of `lotus node`.

use lotus_admin::{LocalCluster, LocalClusterOptions};
use lotus_config::{ReferenceData, Settings};
use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const IDLE_NODE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/idle_node.sh");

fn create_cluster() -> (TempDir, LocalCluster) {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions {
        node_count: 3,
        partition_count: Some(1),
        settings: Settings { journal_segment_size: 1 << 20, ..Settings::default() },
        reference_data: ReferenceData::default(),
    };
    let cluster = LocalCluster::create(directory.path(), &options).unwrap();
    (directory, cluster.with_executable(IDLE_NODE))
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "the condition never held");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn kills_running_and_paused_nodes_on_drop() {
    let (directory, cluster) = create_cluster();
    let observer = LocalCluster::open(directory.path()).unwrap();
    cluster.start().unwrap();
    cluster.pause_nodes(&[1]).unwrap();
    assert_eq!(observer.list_running_nodes().unwrap(), [0, 1, 2]);

    drop(cluster);

    wait_until(|| observer.list_running_nodes().unwrap().is_empty());
}

#[test]
fn stops_detached_nodes_from_another_handle() {
    let (directory, cluster) = create_cluster();
    cluster.start().unwrap();
    cluster.detach().unwrap();
    drop(cluster);
    drop(LocalCluster::open(directory.path()).unwrap());
    let cluster = LocalCluster::open(directory.path()).unwrap();
    assert_eq!(cluster.list_running_nodes().unwrap(), [0, 1, 2]);
    cluster.pause_nodes(&[2]).unwrap();

    cluster.stop().unwrap();

    assert!(cluster.list_running_nodes().unwrap().is_empty());
}

#[test]
fn refuses_to_start_a_running_node_again() {
    let (directory, cluster) = create_cluster();
    cluster.start().unwrap();
    let other = LocalCluster::open(directory.path()).unwrap().with_executable(IDLE_NODE);

    let error = other.start_node(0).unwrap_err();

    assert!(format!("{error:#}").contains("already running"), "{error:#}");
    assert_eq!(other.find_pid(0).unwrap(), cluster.find_pid(0).unwrap());
}

#[test]
fn never_signals_the_process_in_a_stale_pid_file() {
    let (directory, cluster) = create_cluster();
    let mut unrelated = Command::new("sleep").arg("120").spawn().unwrap();
    fs::write(directory.path().join("node-0/node.pid"), unrelated.id().to_string()).unwrap();

    let pid = cluster.find_pid(0).unwrap();
    cluster.kill_nodes(&[0]).unwrap();
    cluster.start().unwrap();
    cluster.stop().unwrap();

    let status = unrelated.try_wait().unwrap();
    unrelated.kill().and(unrelated.wait()).unwrap();
    assert_eq!((pid, status), (None, None));
}

#[test]
fn reports_the_output_of_the_latest_run_of_an_exited_node() {
    let (directory, cluster) = create_cluster();
    fs::write(cluster.get_log_file(1), "output of an earlier run\n").unwrap();
    fs::remove_file(directory.path().join("node-1/node.toml")).unwrap();
    cluster.start().unwrap();
    wait_until(|| cluster.check_running(1).is_err());

    let message = cluster.check_running(1).unwrap_err().to_string();

    assert!(message.starts_with("node 1 exited (exit status: 3)"), "{message}");
    assert!(message.ends_with("node.log ends with:\n    error: no node file"), "{message}");
}

#[test]
fn rolls_back_to_saved_data_after_a_wipe() {
    let (_directory, cluster) = create_cluster();
    let data_directory = &cluster.get_config().nodes[0].data_directory;
    let file = data_directory.join("nested/file");
    fs::create_dir_all(data_directory.join("nested")).unwrap();
    fs::write(&file, "old").unwrap();
    cluster.save_node_data(0).unwrap();
    cluster.start().unwrap();

    cluster.wipe_node(0).unwrap();
    assert!(!data_directory.exists());
    cluster.rollback_node(0).unwrap();

    assert_eq!(fs::read_to_string(&file).unwrap(), "old");
    assert_eq!(cluster.list_running_nodes().unwrap(), [1, 2]);
}
