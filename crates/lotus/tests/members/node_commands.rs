//! Operators' commands and probes while nodes, links or disks fail.

use crate::venue::*;
use lotus_admin::{ClusterStatus, LocalCluster, NodeAdministration, OperatorRequest};
use lotus_config::Settings;
use lotus_node::OperatorCommand;
use lotus_testing::wait_until;
use lotus_transport::NodeState;
use lotus_types::{NodeId, OperatorAction, PartitionId, Side};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub(crate) fn start_venue(adjust_settings: impl FnOnce(&mut Settings)) -> Venue {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.fault_injection = true;
        settings.set("leader_return_delay", "100ms").unwrap();
        adjust_settings(settings);
    });
    // A pending hand-over to the preferred leader would briefly leave a partition without one.
    venue.wait_for_status(|status| {
        status.is_replicated()
            && status.partitions.iter().all(|group| group.leader == Some(group.replicas[0].node))
    });
    venue
}

/// Also stops the nodes that a command has added to the venue's directory.
pub(crate) struct AddedNodes<'a>(pub &'a Venue);

impl Drop for AddedNodes<'_> {
    fn drop(&mut self) {
        LocalCluster::open(self.0.directory.path()).unwrap().stop().unwrap();
    }
}

/// Forwards requests to `target`, unless `intercept` returns a body for their first line.
pub(crate) fn start_proxy(
    target: SocketAddr,
    intercept: impl Fn(&str) -> Option<String> + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let forward = move |mut client: TcpStream| -> std::io::Result<()> {
        let (mut reader, mut line) = (BufReader::new(client.try_clone()?), String::new());
        reader.read_line(&mut line)?;
        if let Some(body) = intercept(&line) {
            write!(client, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())?;
            return std::io::copy(&mut reader, &mut std::io::sink()).map(drop);
        }
        let mut server = TcpStream::connect(target)?;
        server.write_all(line.as_bytes())?;
        let mut responses = server.try_clone()?;
        std::thread::spawn(move || std::io::copy(&mut responses, &mut client));
        std::io::copy(&mut reader, &mut server)?;
        server.shutdown(std::net::Shutdown::Both)
    };
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let forward = forward.clone();
            std::thread::spawn(move || forward(client));
        }
    });
    address
}

/// Starts a venue whose node 2 is cut off from its peers, so that its replicas are lagging.
fn start_venue_with_isolated_node() -> Venue {
    let venue = start_venue(|_| {});
    venue.run_operator_command("fault cut:node=2", 0);
    let before = venue.wait_for_status(|status| {
        status.nodes[2].status["membership"]["is_isolated"] == true
            && status.is_node_down(NodeId(2))
            && status.iterate_groups().all(|group| group.leader.is_some_and(|node| node != 2))
            && status
                .iterate_groups()
                .flat_map(|group| &group.replicas)
                .all(|it| it.state != "deposed")
    });
    assert!(!before.is_replicated());
    venue
}

#[test]
fn restarts_a_node_whose_own_replicas_are_lagging() {
    let venue = start_venue_with_isolated_node();

    venue.assert_output("admin rolling-restart --node 2", 0, "Restarted node 2");
}

/// Injects the fault `kind` into one link, and returns the node that then relays it.
pub(crate) fn inject_link_fault(venue: &Venue, kind: &str) -> NodeId {
    let output = venue.run_operator_command(&format!("fault {kind}:link={SYMBOL}"), 0);
    let list = &output[output.find('[').unwrap()..=output.find(']').unwrap()];
    let [first, second]: [u16; 2] = serde_json::from_str(list).unwrap();
    venue.wait_for_status(|status| {
        let answers = status.iterate_answers().filter(|(report, _)| report.id == first);
        (answers.flat_map(|(_, view)| &view.membership.links))
            .any(|link| link.node.0 == second && link.relay.is_some())
    });
    NodeId(3 - first - second)
}

#[test]
fn restarts_the_relay_of_a_slow_link() {
    let venue = start_venue(|settings| settings.set("order_deadline", "100ms").unwrap());
    let relay = inject_link_fault(&venue, "delay=35");

    let command = format!("admin rolling-restart --node {relay}");

    venue.assert_output(&command, 0, "Restarted node");
}

#[test]
fn does_not_restart_the_relay_of_a_cut_link() {
    let venue = start_venue(|_| {});
    let relay = inject_link_fault(&venue, "cut");

    let command = format!("admin rolling-restart --node {relay} --timeout 0");

    wait_until(|| venue.run_operator_command(&command, 1).contains("relays the link"));
}

#[test]
fn does_not_restart_the_relay_of_a_link_that_is_slower_than_the_order_deadline() {
    let venue = start_venue(|settings| settings.set("order_deadline", "20ms").unwrap());
    let relay = inject_link_fault(&venue, "delay=35");
    // A measurement from before the fault counts until it expires.
    venue.wait_for_status(|status| {
        let mut links = status.iterate_answers().flat_map(|(_, view)| &view.membership.links);
        links.all(|link| !link.has_direct_fallback)
    });

    let command = format!("admin rolling-restart --node {relay} --timeout 0");

    wait_until(|| venue.run_operator_command(&command, 1).contains("relays the link"));
}

#[test]
fn restarts_no_node_while_another_is_cut_off_from_its_peers() {
    let venue = start_venue_with_isolated_node();

    let output = venue.run_operator_command("admin rolling-restart --node 0 --timeout 0", 1);

    assert!(output.contains("node 2 lagging"), "{output}");
}

/// Restarts `nodes` with a `disk_reserve_size` of `factor` times the available space. The cluster
/// file keeps that value.
pub(crate) fn restart_with_reserve(venue: &Venue, nodes: &[u16], factor: u64) {
    venue.cluster.stop_nodes(nodes).unwrap();
    let mut settings = venue.cluster.get_config().settings.clone();
    let available_size = lotus_journal::FileSystem::read_available_bytes(
        &lotus_journal::OsFileSystem,
        venue.directory.path(),
    );
    for key in ["disk_warning_size", "disk_reserve_size"] {
        settings.set(key, &(factor * available_size.as_ref().unwrap()).to_string()).unwrap();
    }
    lotus_config::update_settings(venue.cluster.get_config(), &settings).unwrap();
    nodes.iter().for_each(|&node| venue.cluster.start_node(node).unwrap());
}

/// Makes the available space a sixth of the reserve, which is `full` but above its last eighth.
const FULL_DISK_FACTOR: u64 = 6;

#[test]
fn restarts_nodes_and_cuts_the_journal_although_most_disks_are_full() {
    let venue = start_venue(|settings| {
        (settings.retained_days, settings.discard_unarchived_days) = (Some(0), true);
    });
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Buy, 1, "99"));
    restart_with_reserve(&venue, &[1, 2], FULL_DISK_FACTOR);
    venue.wait_for_status(|status| status.is_disk_full(1) && status.is_disk_full(2));

    venue.assert_output("admin rolling-restart", 0, "Restarted node 0");
    venue.assert_output("admin cut-journal", 0, "The journal is cut");

    venue.wait_for_status(|status| {
        let replicas = status.iterate_answers().flat_map(|(_, node)| &node.partitions);
        let cut_replicas = replicas.filter(|it| it.replica.history.first_index > 1);
        cut_replicas.count() == 3 * usize::from(PARTITION_COUNT)
    });
}

#[test]
fn sets_the_retention_although_most_disks_are_full() {
    let venue = start_venue(|_| {});
    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 1);
    restart_with_reserve(&venue, &[1, 2], FULL_DISK_FACTOR);
    venue.wait_for_status(|status| status.is_disk_full(1) && status.is_disk_full(2));

    venue.run_operator_command("admin set retained_days=0 discard_unarchived_days=true", 0);

    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
}

#[test]
fn expires_a_day_on_full_disks_once_the_archive_is_repaired() {
    let parent = tempfile::tempdir().unwrap();
    let archive = parent.path().join("archive");
    std::fs::write(&archive, "not a directory").unwrap();
    let venue = start_venue(|settings| {
        (settings.retained_days, settings.archive_directory) = (Some(0), Some(archive.clone()));
    });
    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["error"].is_string());
    venue.cluster.stop().unwrap();

    // A node with the reserve below cannot copy, so each node copies first, without a quorum.
    std::fs::remove_file(&archive).unwrap();
    let day = archive.join(hex::encode(venue.cluster.get_config().cluster_id)).join("day-000001");
    for (node, copy_count) in [2, 1, 0].into_iter().zip((1..).map(|it| it * PARTITION_COUNT)) {
        venue.cluster.stop_nodes(&[1, 2]).unwrap();
        venue.cluster.start_node(node).unwrap();
        wait_until(|| {
            std::fs::read_dir(&day).is_ok_and(|it| it.count() == usize::from(copy_count))
        });
    }
    restart_with_reserve(&venue, &[1, 2], FULL_DISK_FACTOR);

    venue.wait_for_replicas(|replica| replica["replica"]["history"]["first_index"] != 1);
}

#[test]
fn changes_and_restores_a_retention_whose_archive_the_operators_file_lacks() {
    let (venue, restored) = (start_venue(|_| {}), tempfile::tempdir().unwrap());
    let backup = venue.directory.path().join("backup");

    for command in ["set retained_days=1", "set max_open_orders=5000", "write-files"] {
        let output = venue.run_operator_command(&format!("admin {command}"), 0);
        assert!(!output.contains("lack this change"), "{output}");
    }

    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    crate::common::run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        restored.path(),
        0,
    );
    let config = lotus_admin::load_cluster_config(restored.path()).unwrap();
    assert_eq!(config.settings.retained_days, Some(1));
    let output = crate::common::run_lotus("up --set retained_days=1", &backup.join("new"), 2);
    assert!(output.contains("set archive_directory"), "{output}");
}

#[test]
fn cuts_the_journal_on_a_full_disk_that_no_quorum_needs() {
    let venue = start_venue(|_| {});
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Buy, 1, "99"));
    restart_with_reserve(&venue, &[2], FULL_DISK_FACTOR);
    venue.wait_for_status(|status| status.is_disk_full(2));

    venue.run_operator_command("admin set retained_days=0 discard_unarchived_days=true", 0);
    venue.assert_output("admin cut-journal", 0, "The journal is cut");

    venue.wait_for_status(|status| {
        let replicas = status.nodes[2].parsed_status.iter().flat_map(|node| &node.partitions);
        let cut_replicas = replicas.filter(|it| it.replica.history.first_index > 1);
        cut_replicas.count() == usize::from(PARTITION_COUNT)
    });
}

/// Makes the operator's commands reach `node` through [`start_proxy`].
pub(crate) fn intercept_commands(
    venue: &Venue,
    node: usize,
    intercept: impl Fn(&str) -> Option<String> + Clone + Send + 'static,
) {
    let config = venue.cluster.get_config();
    let (address, text) =
        (config.nodes[node].admin_address, std::fs::read_to_string(&config.path).unwrap());
    let proxy = start_proxy(address, intercept);
    std::fs::write(&config.path, text.replace(&address.to_string(), &proxy.to_string())).unwrap();
}

#[test]
fn cuts_the_journal_although_a_full_node_outside_the_quorum_keeps_its_reserve() {
    let venue = start_venue(|settings| {
        (settings.retained_days, settings.discard_unarchived_days) = (Some(0), true);
    });
    restart_with_reserve(&venue, &[2], FULL_DISK_FACTOR);
    venue.wait_for_status(|status| status.is_disk_full(2));
    intercept_commands(&venue, 2, |line| line.contains("/release-reserve").then(|| "?".to_owned()));

    // A command that misses the node's status releases nothing.
    wait_until(|| {
        let output = venue.run_operator_command("admin cut-journal", 0);
        output.contains("warning: cannot release the disk reserve of node 2")
    });
}

#[test]
fn restarts_the_only_node_with_a_full_disk_but_no_node_of_the_remaining_quorum() {
    let venue = start_venue(|_| {});
    restart_with_reserve(&venue, &[2], FULL_DISK_FACTOR);
    venue.wait_for_status(|status| status.is_disk_full(2) && status.is_disk_stalled(NodeId(2)));

    venue.assert_output("admin rolling-restart --node 2", 0, "Restarted node 2");
    let output = venue.run_operator_command("admin rolling-restart --node 0 --timeout 0", 1);
    assert!(!output.contains("Restarted"), "{output}");
}

#[test]
fn restarts_a_node_whose_disk_is_critical_and_does_not_count_it_as_trading() {
    let venue = start_venue(|_| {});
    restart_with_reserve(&venue, &[0, 1, 2], 2);
    let status = venue.wait_for_status(|status| {
        let mut replicas = status.iterate_groups().flat_map(|group| &group.replicas);
        status.check_trading().is_ok()
            && replicas.all(|it| ["leader", "low_on_space"].contains(&&*it.state))
    });

    venue.run_command("admin rolling-restart --node 0", 0);
    assert!(!status.is_trading);
}

/// Hangs the disk of node 0, and sends orders until the node reports the stall.
fn stall_first_disk(venue: &Venue) {
    let mut client = venue.connect_client(1, 1);
    let mut order_ids = 1..;
    venue.run_operator_command("fault slow-disk=600000:node=0", 0);
    wait_until(|| {
        submit_action(&mut client, create_order(order_ids.next().unwrap(), Side::Buy, 1, "99"));
        venue.send_http(0, "GET /ready", &[]).body.contains("has stalled")
    });
}

#[test]
fn refuses_a_drain_that_a_hung_disk_would_keep_from_finishing() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    stall_first_disk(&venue);
    venue.run_operator_command("admin add-node --zone 1", 0);

    let output = venue.run_operator_command("admin drain 1 --timeout 0", 1);

    assert!(output.contains("refusing to drain node 1"), "{output}");
    assert!(output.contains("replace node 0 first"), "{output}");
    venue.cluster.kill_nodes(&[0]).unwrap();
}

#[test]
fn replaces_a_node_whose_disk_starts_to_hang_during_the_drain_of_another() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    stall_first_disk(&venue);
    venue.run_operator_command("admin add-node --zone 1", 0);
    // `admin drain` would refuse, so this stands for a drain that started just before the hang.
    let mut cluster = NodeAdministration::new(venue.cluster.get_config().clone());
    cluster.set_node_state(1, NodeState::Draining).unwrap();
    venue.wait_for_status(|status| !status.layout.retiring_replicas.is_empty());

    venue.assert_output("admin replace 0", 0, "Node 0 is removed");

    venue.assert_output("admin drain 1", 0, "Node 1 is drained");
}

/// Returns a venue, a node with a replica of its only partition, and the node without one.
pub(crate) fn start_venue_with_spare_node() -> (Venue, u16, u16) {
    let directory = tempfile::tempdir().unwrap();
    let options = lotus_admin::LocalClusterOptions {
        node_count: 4,
        partition_count: Some(1),
        settings: Settings { fault_injection: true, ..create_test_settings() },
        reference_data: Default::default(),
    };
    let _ports = LocalCluster::create(directory.path(), &options).unwrap();
    let venue = Venue::open(directory);
    let replicas = venue.wait_until_replicated().partitions.remove(0).replicas;
    let (source, spare) = if replicas.iter().any(|it| it.node == 0) { (0, 3) } else { (3, 0) };
    (venue, source, spare)
}

#[test]
fn refuses_a_drain_whose_only_destination_has_a_hung_disk_and_no_partition() {
    let (venue, source, spare) = start_venue_with_spare_node();
    venue.run_operator_command(&format!("fault slow-disk=600000:node={spare}"), 0);

    let output = venue.run_operator_command(&format!("admin drain {source} --timeout 0"), 1);

    assert!(output.contains("refusing to drain") && output.contains("stalled disk"), "{output}");
    venue.cluster.kill_nodes(&[spare]).unwrap();
}

#[test]
fn detects_the_hang_of_an_idle_disk_with_a_probe() {
    let venue = start_venue(|_| {});
    venue.run_operator_command("fault slow-disk=600000:node=2", 0);

    wait_until(|| {
        let mut cluster = NodeAdministration::new(venue.cluster.get_config().clone());
        cluster.probe_disks();
        cluster.refresh().is_ok() && cluster.status.is_disk_stalled(NodeId(2))
    });

    venue.cluster.kill_nodes(&[2]).unwrap();
}

#[test]
fn exits_after_its_removal_although_its_disk_hangs() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    stall_first_disk(&venue);

    venue.assert_output("admin replace 0", 0, "Node 0 is removed");

    wait_until(|| venue.cluster.find_pid(0).unwrap().is_none());
}

#[test]
fn is_neither_ready_nor_trading_with_stalled_disks() {
    let venue = start_venue(|_| {});
    stall_first_disk(&venue);

    venue.run_operator_command("fault slow-disk=600000:all", 0);
    wait_until(|| {
        venue.run_operator_command("admin mass-cancel --all --timeout 0.1", 1);
        venue.run_operator_command("status", 0).contains("0 of 3 partitions are trading")
    });
    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();
}

#[test]
fn offers_no_replica_on_a_hung_disk_to_history_queries() {
    let venue = start_venue(|_| {});
    let path = format!("/partitions/{}/trades", SYMBOL.get_partition(PARTITION_COUNT));
    venue.run_operator_command("fault slow-disk=600000:node=2", 0);

    wait_until(|| {
        let result = venue.cluster.get_admin_client(2).get_json::<u64>(&path);
        result.is_err_and(|error| format!("{error:#}").contains("disk hangs"))
    });

    venue.assert_output("admin orders", 0, "0 of 0");
    venue.cluster.kill_nodes(&[2]).unwrap();
}

#[test]
fn resumes_a_replacement_of_a_secret_that_was_committed_but_not_in_effect() {
    let venue = start_venue(|_| {});
    let client = venue.cluster.get_admin_client(2);
    let old_versions = client.get_json::<serde_json::Value>("/reference/versions").unwrap();
    let is_lagging = Arc::new(AtomicBool::new(true));
    let flag = is_lagging.clone();
    intercept_commands(&venue, 2, move |line| {
        (flag.load(Ordering::Relaxed) && line.contains("/reference/versions"))
            .then(|| old_versions.to_string())
    });
    let command =
        format!("admin replace-secret 1 --secret-file {}/new", venue.directory.path().display());
    wait_until(|| {
        venue.run_operator_command(&format!("{command} --timeout 0.1"), 1).contains("is committed")
    });

    is_lagging.store(false, Ordering::Relaxed);

    venue.assert_output(&command, 0, "completed an earlier");
}

#[test]
fn removes_what_has_expired_during_its_absence_although_the_retention_was_raised() {
    let set_retention = |settings: &mut Settings| {
        (settings.retained_days, settings.discard_unarchived_days) = (Some(0), true);
    };
    let venue = start_venue(set_retention);
    let count_cut_replicas = |status: &ClusterStatus| {
        let replicas = status.iterate_answers().flat_map(|(_, node)| &node.partitions);
        replicas.filter(|it| it.replica.history.first_index > 1).count()
    };
    venue.cluster.stop_nodes(&[2]).unwrap();
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Buy, 1, "99"));
    venue.run_operator_command("admin cut-journal", 0);
    venue.wait_for_status(|status| count_cut_replicas(status) == 2 * usize::from(PARTITION_COUNT));
    venue.run_operator_command("admin set retained_days=default", 0);
    venue.cluster.start_node(2).unwrap();
    venue.wait_for_status(|status| count_cut_replicas(status) == 3 * usize::from(PARTITION_COUNT));
    venue.cluster.stop().unwrap();

    crate::common::run_lotus("journal verify", venue.directory.path(), 0);
}

#[test]
fn exits_on_a_signal_although_a_write_to_the_log_hangs() {
    let venue = start_venue(|_| {});
    venue.run_operator_command("fault slow-disk=600000:node=0", 0);
    submit_action(&mut venue.connect_client(1, 1), create_order(1, Side::Buy, 1, "99"));

    let pid = venue.cluster.find_pid(0).unwrap().unwrap();
    let pid = rustix::process::Pid::from_raw(pid.cast_signed()).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    wait_until(|| venue.cluster.find_pid(0).unwrap().is_none());
}

#[test]
fn takes_neither_a_missing_answer_nor_a_remaining_session_for_a_finished_drain() {
    let venue = start_venue(|_| {});
    let _client = venue.connect_client(1, 2);
    let status =
        venue.wait_for_status(|status| status.nodes[2].status["gateway"]["session_count"] == 1);
    assert_eq!(status.check_drained(NodeId(2)).unwrap_err().to_string(), "node 2 has 1 sessions");
    let mut cluster = NodeAdministration { config: venue.cluster.get_config().clone(), status };

    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();

    assert!(cluster.refresh().is_err());
    assert!(ClusterStatus::fetch(&cluster.config, TIMEOUT).check_drained(NodeId(2)).is_err());
}

#[test]
fn repeats_a_replacement_and_tells_the_removed_node_when_it_returns() {
    let venue = start_venue(|settings| settings.set("heal_delay", "1s").unwrap());
    let _added_nodes = AddedNodes(&venue);
    let (addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    let host = format!("--host 127.0.0.1 --base-port {}", addresses[0].port());
    let output = venue.run_operator_command(&format!("admin replace 2 {host} --timeout 0"), 1);
    assert!(output.contains("Added node 3"), "{output}");
    let output = venue.run_operator_command(&format!("admin replace 3 {host} --timeout 0"), 1);
    assert!(output.contains("the address of node 3 itself"), "{output}");
    let grown =
        LocalCluster::open(venue.directory.path()).unwrap().with_executable(crate::common::LOTUS);
    grown.start_node(3).unwrap();
    venue.wait_for_status(|status| status.nodes.get(3).is_some_and(|node| node.error.is_none()));
    venue.cluster.stop_nodes(&[2]).unwrap();
    let own_file = venue.directory.path().join("removed.toml");
    std::fs::copy(&venue.cluster.get_config().path, &own_file).unwrap();

    venue.assert_output(&format!("admin replace 2 {host}"), 0, "Node 2 is removed");

    let status = venue.wait_for_status(|status| status.nodes[2].state == NodeState::Removed);
    assert_eq!(status.nodes.len(), 4);
    let mut node = std::process::Command::new("timeout");
    node.args(["60", crate::common::LOTUS, "node", "--node", "2", "--config"]).arg(own_file);
    crate::common::capture_output(&mut node, 0);
}

#[test]
fn refuses_a_drain_that_a_dead_node_would_keep_from_finishing() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    venue.cluster.kill_nodes(&[1]).unwrap();
    venue.wait_for_status(|status| status.is_node_down(NodeId(1)));
    venue.run_operator_command("admin add-node --zone 0", 0);

    for command in ["drain 0", "remove 0 --accept-data-loss"] {
        let output = venue.run_operator_command(&format!("admin {command} --timeout 0"), 1);

        assert!(output.contains("refusing to drain node 0"), "{output}");
        assert!(output.contains("start node 1"), "{output}");
    }
}

#[test]
fn lists_the_nodes_of_the_newest_layout_although_an_old_one_arrives_first() {
    let venue = start_venue(|_| {});
    let old_layout: serde_json::Value =
        venue.cluster.get_admin_client(0).get_json("/layout").unwrap();
    let (addresses, _reservation) = lotus_admin::reserve_addresses().unwrap();
    venue.run_operator_command(
        &format!("admin add-node --host 127.0.0.1 --base-port {}", addresses[0].port()),
        0,
    );
    venue.wait_for_status(|status| {
        let versions = status.iterate_answers().map(|(_, node)| node.control.layout_version);
        versions.eq([status.layout.version; 3])
    });
    let mut config = venue.cluster.get_config().clone();
    for node in &mut config.nodes {
        let body = (node.id == 0).then(|| old_layout.to_string());
        node.admin_address = start_proxy(node.admin_address, move |_| {
            std::thread::sleep(std::time::Duration::from_millis(if body.is_some() {
                0
            } else {
                50
            }));
            body.clone()
        });
    }

    wait_until(|| (0..10).all(|_| lotus_admin::discover_nodes(&config).len() == 4));
    wait_until(|| (0..10).all(|_| lotus_admin::refresh_nodes(&config, TIMEOUT).nodes.len() == 4));
}

#[test]
fn sends_an_operator_command_only_to_the_partitions_that_have_to_confirm_it() {
    let venue = start_venue(|_| {});
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Buy, 1, "99"));
    let action = OperatorAction::MassCancel { firm: None, session: None, symbol: None };
    let other_partition = (SYMBOL.get_partition(PARTITION_COUNT).0 + 1) % PARTITION_COUNT;
    let request = OperatorRequest {
        command: OperatorCommand { command_id: 1, action },
        partitions: vec![other_partition],
        observed_ids: Default::default(),
    };
    let send_request = |node| {
        let client = venue.cluster.get_admin_client(node);
        client
            .post_json::<BTreeMap<PartitionId, u64>>("/operator-commands", &request)
            .unwrap_or_default()
    };
    wait_until(|| (0..3).flat_map(send_request).count() > 0);
    assert_eq!(venue.count_orders(), 1);

    // No other partition ever confirms.
    let body = format!("{{\"{}\": 1}}", SYMBOL.get_partition(PARTITION_COUNT));
    let intercept = move |line: &str| line.contains("/operator-commands").then(|| body.clone());
    let mut config = venue.cluster.get_config().clone();
    for node in &mut config.nodes {
        node.admin_address = start_proxy(node.admin_address, intercept.clone());
    }
    for action in [
        OperatorAction::MassCancel { firm: None, session: None, symbol: Some(SYMBOL) },
        OperatorAction::SetReferencePrice { symbol: SYMBOL, price: lotus_types::Price(100) },
    ] {
        assert_eq!(lotus_admin::execute_operator_action(&config, action, TIMEOUT).unwrap(), 1);
    }
}

#[test]
fn abandons_a_long_request_when_its_node_stops_answering() {
    let venue = start_venue(|_| {});
    let mut config = venue.cluster.get_config().clone();
    for node in &mut config.nodes {
        let is_paused = Arc::new(AtomicBool::new(false));
        node.admin_address = start_proxy(node.admin_address, move |line| {
            is_paused.fetch_or(line.starts_with("POST /partitions/"), Ordering::Relaxed);
            is_paused.load(Ordering::Relaxed).then(|| {
                std::thread::sleep(TIMEOUT);
                String::new()
            })
        });
    }

    let error = lotus_admin::back_up_cluster(&config, &venue.directory.path().join("backup"), None)
        .unwrap_err();

    assert!(format!("{error:#}").contains("was abandoned"), "{error:#}");
}

#[test]
fn refuses_a_running_node_that_joined_earlier_as_a_replacement() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    venue.run_operator_command("admin add-node --zone 0", 0);
    let config = lotus_admin::load_cluster_config(venue.directory.path()).unwrap();
    let host = format!("--host 127.0.0.1 --base-port {}", config.nodes[3].peer_address.port());

    venue.assert_output(&format!("admin replace 0 {host}"), 1, "node 3 is already running");
}

#[test]
fn refuses_a_stopped_node_that_joined_earlier_as_a_replacement() {
    let venue = start_venue(|settings| settings.set("heal_delay", "600s").unwrap());
    let _added_nodes = AddedNodes(&venue);
    venue.run_operator_command("admin add-node --zone 0", 0);
    let has_replicas = |status: &ClusterStatus| {
        let mut replicas = status.partitions.iter().flat_map(|group| &group.replicas);
        replicas.any(|replica| replica.node == 3) && status.is_replicated()
    };
    venue.wait_for_status(has_replicas);
    let grown = LocalCluster::open(venue.directory.path()).unwrap();
    grown.stop_nodes(&[3]).unwrap();
    let port = grown.get_config().nodes[3].peer_address.port();

    for (node, expected) in [(1, "node 3, which has zone 0"), (0, "node 3, which holds replicas")] {
        let command =
            format!("admin replace {node} --host 127.0.0.1 --base-port {port} --timeout 0");
        let output = venue.run_operator_command(&command, 1);
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn restarts_no_node_beside_the_hung_disk_of_an_idle_cluster() {
    let venue = start_venue(|_| {});
    venue.run_operator_command("fault slow-disk=600000:node=2", 0);

    // The command fails if it runs, so that no node is ever stopped.
    let command = "admin rolling-restart --node 0 --timeout 0 --command false";
    wait_until(|| venue.run_operator_command(command, 1).contains("node 2 stalled"));

    venue.cluster.kill_nodes(&[2]).unwrap();
}

#[test]
fn probes_the_disks_again_after_waiting_to_restart_a_node() {
    let venue = start_venue(|settings| settings.set("election_timeout", "1s").unwrap());
    let events = Arc::new(std::sync::Mutex::new(Vec::new()));
    let shared_events = events.clone();
    // The first status after the first probe is invalid, so the command waits for node 2.
    intercept_commands(&venue, 2, move |line| {
        let mut events = shared_events.lock().unwrap();
        events.extend(line.contains("/trades").then_some("probe"));
        let is_invalid = *events == ["probe"] && line.contains("/status");
        events.extend(is_invalid.then_some("wait"));
        is_invalid.then(|| "?".to_owned())
    });

    // The command fails if it runs, so that no node is ever stopped.
    let command = "admin rolling-restart --node 0 --command false";
    wait_until(|| {
        let has_run = venue.run_operator_command(command, 1).contains("--command failed");
        let events = std::mem::take(&mut *events.lock().unwrap());
        has_run && events.starts_with(&["probe", "wait", "probe"])
    });
}

#[test]
fn restarts_no_node_beside_an_idle_hung_disk_whose_probed_partition_it_lacks() {
    let venue = start_venue(|_| {});
    let _added_nodes = AddedNodes(&venue);
    venue.run_operator_command("admin add-node --zone 0", 0);
    let list_nodes = |status: &ClusterStatus, index: usize| {
        Vec::from_iter(status.partitions[index].replicas.iter().map(|replica| replica.node))
    };
    let status = venue.wait_for_status(|status| {
        (0..3).any(|index| list_nodes(status, index).contains(&3))
            && status.partitions.iter().all(|group| group.replicas.len() == 3)
            && status.is_replicated()
    });
    let probed = status.nodes[2].parsed_status.as_ref().unwrap().partitions[0].partition;
    let node = if list_nodes(&status, probed.0.into()).contains(&0) { 3 } else { 0 };
    venue.run_operator_command("fault slow-disk=600000:node=2", 0);

    // The command fails if it runs, so that no node is ever stopped.
    let command = format!("admin rolling-restart --node {node} --timeout 0 --command false");
    wait_until(|| venue.run_operator_command(&command, 1).contains("node 2 stalled"));

    venue.cluster.kill_nodes(&[2]).unwrap();
}

#[test]
fn repeats_a_removal_and_starts_a_cluster_whose_file_lacks_it() {
    let venue = start_venue(|_| {});
    let (_added_nodes, path) = (AddedNodes(&venue), &venue.cluster.get_config().path);
    let is_marked = || lotus_config::ClusterConfig::load(path).unwrap().nodes[3].removed;
    venue.run_operator_command("admin add-node --role gateway", 0);
    let original_text = std::fs::read_to_string(path).unwrap();
    venue.run_operator_command("admin remove 3", 0);
    let replacement = lotus_admin::UnconfirmedCommand::new(venue.cluster.get_config(), "replace-3");
    std::fs::write(path, &original_text).unwrap();
    // Only a `replace` that has recorded its new node can be complete.
    venue.assert_output("admin replace 3", 2, "the cluster has no node 3");
    replacement.write_parameters(&2).unwrap();

    for command in ["admin remove 3", "admin replace 3", "up --detach"] {
        if command.starts_with("up") {
            venue.run_operator_command("down", 0);
        }
        std::fs::write(path, &original_text).unwrap();

        venue.run_operator_command(command, 0);

        assert!(is_marked(), "{command}");
    }
}

#[test]
fn adds_no_firm_whose_id_a_partition_has_not_checked() {
    let venue = start_venue(|_| {});
    for node in 0..3 {
        intercept_commands(&venue, node, |line| {
            line.contains("/has-sessions/").then(|| r#"{"0": 0}"#.to_owned())
        });
    }

    let output = venue.run_operator_command("admin add-firm 9 Nine --timeout 3", 1);

    assert!(output.contains("nothing was changed") && output.contains("but [1"), "{output}");
    assert!(!venue.run_command("admin export-reference", 0).contains("Nine"));
}

#[test]
fn refuses_to_drain_the_last_gateway_that_is_not_cut_off() {
    let venue = start_venue(|_| {});
    venue.run_operator_command("admin drain 1", 0);
    venue.run_operator_command("fault cut:node=2", 0);
    venue.wait_for_status(|status| {
        let view = status.nodes[0].parsed_status.as_ref();
        view.is_some_and(|view| {
            view.membership.links.iter().any(|link| link.node == NodeId(2) && link.is_suspected)
        })
    });

    wait_until(|| {
        let client = venue.cluster.get_admin_client(0);
        let result = client.post_json::<serde_json::Value>("/nodes/0/state", &NodeState::Draining);
        format!("{:#}", result.unwrap_err()).contains("the last active gateway")
    });
}

#[test]
fn writes_a_trade_file_although_every_replica_fails_once() {
    let venue = start_venue(|_| {});
    for node in 0..3 {
        let has_failed = Arc::new(AtomicBool::new(false));
        intercept_commands(&venue, node, move |line| {
            let is_query = line.contains("POST /partitions/0/trades");
            (is_query && !has_failed.swap(true, Ordering::SeqCst)).then(|| "?".to_owned())
        });
    }
    let path = venue.directory.path().join("trades.csv");

    let command = format!("admin trade-file {} --timeout 60", path.display());
    let output = venue.run_operator_command(&command, 0);

    assert!(output.contains("Wrote 0 rows"), "{output}");
}

#[test]
fn counts_a_removed_node_that_it_stops_among_the_nodes() {
    let venue = Venue::start();
    let _added_nodes = AddedNodes(&venue);
    venue.run_operator_command("admin add-node --role gateway", 0);
    let mut config = lotus_config::ClusterConfig::load(&venue.cluster.get_config().path).unwrap();
    config.nodes[3].removed = true;
    config.store_nodes(&config.nodes).unwrap();

    let output = venue.run_operator_command("down", 0);

    assert!(output.contains("Stopped 4 of 4 nodes"), "{output}");
}
