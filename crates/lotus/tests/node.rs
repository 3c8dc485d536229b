//! `lotus node` as a real process: its exit status and its admin API.

mod common;

use common::{ChildGuard, create_command};
use lotus_admin::{AdminClient, CrashTarget, LocalCluster, LocalClusterOptions, NodeFault};
use lotus_config::{ReferenceData, Settings, generate_secret, get_node_file};
use lotus_runtime::ProcessTree;
use lotus_testing::{TIMEOUT, wait_until};
use lotus_types::{Instrument, Price, Quantity};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Child, Stdio};
use tempfile::TempDir;

/// The only node of a development cluster that lists `ACME`.
struct TestNode {
    child: Option<ChildGuard>,
    cluster: LocalCluster,
    directory: TempDir,
}

impl TestNode {
    fn create(fault_injection: bool) -> Self {
        let symbol = "ACME".parse().unwrap();
        let instruments = vec![Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) }];
        let options = LocalClusterOptions {
            node_count: 1,
            partition_count: Some(1),
            settings: Settings {
                development: true,
                fault_injection,
                journal_segment_size: 1 << 20,
                ..Settings::default()
            },
            reference_data: ReferenceData { instruments, ..ReferenceData::default() },
        };
        let directory = tempfile::tempdir().unwrap();
        let cluster = LocalCluster::create(directory.path(), &options).unwrap();
        Self { child: None, cluster, directory }
    }

    fn spawn_process(&mut self, options: &str) -> &mut Child {
        let mut command = create_command(&format!("node {options} --config"));
        command.arg(get_node_file(self.directory.path(), 0)).stderr(Stdio::piped());
        &mut self.child.insert(ChildGuard(command.spawn().unwrap())).0
    }

    /// Starts the process and waits until it trades.
    fn start(fault_injection: bool) -> (Self, AdminClient) {
        let mut node = Self::create(fault_injection);
        node.spawn_process("");
        let client = node.cluster.get_admin_client(0).with_timeout(TIMEOUT);
        wait_until(|| {
            let status = client.get_json::<Value>("/status");
            status.is_ok_and(|status| status["partitions"][0]["phase"] == "trading")
        });
        (node, client)
    }

    fn has_exited(&mut self) -> bool {
        self.child.as_mut().unwrap().0.try_wait().unwrap().is_some()
    }

    /// Returns the exit code and the standard error of the process.
    fn wait_for_exit(&mut self) -> (Option<i32>, String) {
        wait_until(|| self.has_exited());
        let ChildGuard(child) = &mut self.child.take().unwrap();
        let log = std::io::read_to_string(child.stderr.take().unwrap()).unwrap();
        (child.wait().unwrap().code(), log)
    }
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: anyhow::Result<T>, expected: &str) {
    let actual = format!("{:#}", result.unwrap_err());
    assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
}

fn create_crash(name: &str) -> NodeFault {
    NodeFault::CrashProcess { target: CrashTarget::Name(name.to_owned()) }
}

fn find_process<'a>(tree: &'a ProcessTree, name: &str) -> Option<&'a ProcessTree> {
    let find_descendant = || tree.children.iter().find_map(|child| find_process(child, name));
    (tree.name == name).then_some(tree).or_else(find_descendant)
}

#[test]
fn exits_successfully_on_sigterm_and_sigint() {
    for signal in [rustix::process::Signal::TERM, rustix::process::Signal::INT] {
        let (mut node, client) = TestNode::start(false);
        let child = node.child.as_ref().unwrap();
        assert_eq!(client.get_json::<Value>("/status").unwrap()["pid"], child.0.id());

        child.send_signal(signal);

        let (code, log) = node.wait_for_exit();
        assert!(code == Some(0) && log.contains("stopping on a signal"), "{code:?}: {log}");
        assert!(!log.contains(&node.cluster.get_config().admin_secret.current.expose_hex()));
    }
}

#[test]
fn fails_with_the_address_when_any_port_is_taken() {
    let mut node = TestNode::create(false);
    for (key, address) in node.cluster.get_config().nodes[0].list_addresses() {
        let _occupant = TcpListener::bind(address).unwrap();

        node.spawn_process("");

        let (code, log) = node.wait_for_exit();
        let expected = format!("cannot listen on {address}");
        assert!(code == Some(1) && log.contains(&expected), "{key}: {code:?}: {log}");
    }
}

#[test]
fn fails_with_the_cause_when_the_root_supervisor_exceeds_its_restart_intensity() {
    let (mut node, client) = TestNode::start(true);

    wait_until(|| {
        // The last requests race with the exit.
        let _ = client.inject_fault(&create_crash("journal"));
        node.has_exited()
    });

    let (code, log) = node.wait_for_exit();
    let expected = "error: node 0 stopped: ";
    assert!(code == Some(1) && log.contains(expected) && log.contains("fault injection"), "{log}");
}

#[test]
fn refuses_requests_with_another_secret() {
    let (node, _) = TestNode::start(true);
    let mut config = node.cluster.get_config().clone();
    config.admin_secret.current = generate_secret();
    let client =
        AdminClient::for_cluster(&config, config.nodes[0].admin_address).with_timeout(TIMEOUT);

    assert_error(client.get_json::<Value>("/status"), "401");
    assert_error(client.get_json::<Value>("/processes"), "401");
    assert_error(client.inject_fault(&NodeFault::Clear), "401");
}

#[test]
fn refuses_faults_unless_the_cluster_allows_them() {
    let (_node, client) = TestNode::start(false);

    assert_error(
        client.inject_fault(&NodeFault::Clear),
        "403 Forbidden: the setting fault_injection",
    );
}

#[test]
fn restarts_a_crashed_instrument_and_names_an_unknown_target() {
    let (_node, client) = TestNode::start(true);
    let crash = NodeFault::CrashProcess { target: CrashTarget::Instrument("ACME".to_owned()) };

    // The instrument is listed shortly after its partition starts trading.
    wait_until(|| client.inject_fault(&crash).is_ok());

    wait_until(|| {
        let tree = client.get_json::<ProcessTree>("/processes").unwrap();
        find_process(&tree, "instrument-ACME").is_some_and(|process| process.is_running)
    });
    assert_error(client.inject_fault(&create_crash("absent")), "no process named \"absent\"");
    assert_error(
        client.inject_fault(&NodeFault::PoisonInstrument { symbol: String::new() }),
        "422",
    );
}

#[test]
fn logs_one_json_object_per_line() {
    let mut node = TestNode::create(false);
    let log = node.spawn_process("--log-format json --log-level info").stderr.take().unwrap();
    let mut records =
        BufReader::new(log).lines().map(|line| line.unwrap().parse::<Value>().unwrap());
    let record = records.find(|record| record["fields"]["pid"].is_u64()).unwrap();
    assert_eq!(record["level"], "INFO");
}

/// With `LD_DEBUG`, the dynamic loader of glibc logs each constructor and destructor that it runs.
#[test]
#[cfg(target_env = "gnu")]
fn exits_without_destructors_that_a_running_handshake_would_abort_on() {
    let mut command = create_command("check --config missing.toml");

    let [_, log] = common::capture_output(command.env("LD_DEBUG", "files"), 1);

    assert!(log.contains("calling init") && !log.contains("calling fini"), "{log}");
}

#[test]
fn opens_its_directory_with_any_thread_count_and_exits_when_a_shard_fails() {
    let mut node = TestNode::create(true);
    let client = node.cluster.get_admin_client(0).with_timeout(TIMEOUT);
    let cluster_file = node.cluster.get_config().path.clone();
    let text = std::fs::read_to_string(&cluster_file).unwrap();
    let start_node = |node: &mut TestNode, thread_count: usize| {
        let settings = format!("[settings]\nthreads = {thread_count}\n");
        std::fs::write(&cluster_file, text.replace("[settings]\n", &settings)).unwrap();
        node.spawn_process("");
        wait_until(|| {
            client.get_json::<Value>("/status").is_ok_and(|status| {
                status["partitions"][0]["phase"] == "trading"
                    && status["shards"].as_array().unwrap().len() == thread_count
            })
        });
    };
    for thread_count in [4, 1, 2] {
        start_node(&mut node, thread_count);
        node.child.as_ref().unwrap().send_signal(rustix::process::Signal::TERM);
        assert_eq!(node.wait_for_exit().0, Some(0), "{thread_count} threads");
    }

    start_node(&mut node, 3);
    wait_until(|| {
        let _ = client.inject_fault(&create_crash("shard-1"));
        node.has_exited()
    });

    let (code, log) = node.wait_for_exit();
    assert!(code == Some(1) && log.contains("error: node 0 stopped"), "{code:?}: {log}");
}

#[test]
fn refuses_a_list_of_cpus_that_contradicts_the_thread_count() {
    let mut node = TestNode::create(false);
    let cluster_file = node.cluster.get_config().path.clone();
    let text = std::fs::read_to_string(&cluster_file).unwrap();
    std::fs::write(&cluster_file, text.replace("[settings]\n", "[settings]\nthreads = 3\n"))
        .unwrap();

    for options in ["--cpu 0,1", "--cpu 0,1 --check"] {
        node.spawn_process(options);

        assert!(node.wait_for_exit().1.contains("--cpu lists 2 CPUs, but threads=3"), "{options}");
    }
}
