//! The nodes that `lotus status` calls safe to stop, beside faults that leave every node running.

use crate::node_commands::{
    inject_link_fault, restart_with_reserve, start_venue, start_venue_with_spare_node,
};
use crate::venue::*;
use lotus_admin::{ClusterStatus, LocalCluster, LocalClusterOptions, NodeFault, PeerDelay};
use lotus_config::Settings;
use lotus_testing::{list_files, run_tool, wait_until};
use std::process::Command;
use std::time::{Duration, Instant};

const MATCHING: &[&str] = &["matching"];

/// Waits until only `expected` are stoppable.
#[track_caller]
fn wait_for_stoppable_nodes(venue: &Venue, expected: &[u16]) {
    venue.wait_for_status(|status| {
        status.is_trading
            && (status.tolerated_failure_count, &status.stoppable_nodes[..]) == (0, expected)
    });
}

#[test]
fn calls_only_the_ends_of_a_relayed_link_stoppable() {
    let venue = start_venue(|_| {});

    let relay = inject_link_fault(&venue, "cut");

    wait_for_stoppable_nodes(&venue, &Vec::from_iter((0..3).filter(|&node| node != relay.0)));
}

#[test]
fn stops_only_the_node_whose_round_trips_exceed_the_order_deadline() {
    let venue = start_venue(|settings| settings.set("order_deadline", "100ms").unwrap());
    let delays = [0, 1].map(|peer| PeerDelay { peer, delay_us: 200_000 }).into();

    venue.cluster.get_admin_client(2).inject_fault(&NodeFault::SetPeerDelays { delays }).unwrap();

    wait_for_stoppable_nodes(&venue, &[2]);
    let command = "admin rolling-restart --node 0 --timeout 0 --command false";
    wait_until(|| venue.run_operator_command(command, 1).contains("order_deadline"));
}

#[test]
fn does_not_stop_the_relay_of_the_only_gateway() {
    let venue = start_venue_with_roles(&[MATCHING, MATCHING, MATCHING, &["gateway"]]);
    venue.wait_for_status(|status| status.stoppable_nodes == [0, 1, 2]);
    let fault = NodeFault::SetBlockedPeers { inbound: vec![1, 2], outbound: vec![1, 2] };

    venue.cluster.get_admin_client(3).inject_fault(&fault).unwrap();

    venue.wait_for_status(|status| {
        status.tolerated_failure_count == 1 && status.stoppable_nodes == [1, 2]
    });
    let command = "admin rolling-restart --node 0 --timeout 0 --command false";
    wait_until(|| venue.run_operator_command(command, 1).contains("each gateway's links"));
}

#[test]
fn stops_only_the_node_whose_disk_is_critical() {
    let venue = start_venue(|_| {});

    restart_with_reserve(&venue, &[2], 2);

    wait_for_stoppable_nodes(&venue, &[2]);
    // The command fails if it runs, so that no node is ever stopped.
    let command = "admin rolling-restart --node 0 --timeout 0 --command false";
    wait_until(|| venue.run_operator_command(command, 1).contains("no quorum with free"));
}

#[test]
fn notices_the_hung_disk_of_an_idle_node_unasked() {
    let venue = start_venue(|_| {});
    // A replica writes its last commit index some ticks after the last entry.
    std::thread::sleep(venue.cluster.get_config().settings.election_timeout);

    venue.run_operator_command("fault slow-disk=600000:node=2", 0);

    wait_for_stoppable_nodes(&venue, &[]);
    wait_until(|| venue.send_http(2, "GET /ready", &[]).body.contains("has stalled"));
    venue.cluster.kill_nodes(&[2]).unwrap();
}

#[test]
fn notices_the_hung_disk_of_a_node_without_partitions_unasked() {
    let (venue, _, spare) = start_venue_with_spare_node();
    let fetch_readiness = || venue.send_http(spare.into(), "GET /ready", &[]).body;
    wait_until(|| fetch_readiness() == "ok");
    // A replica of the control group writes its last commit index some ticks after the last entry.
    std::thread::sleep(venue.cluster.get_config().settings.election_timeout);

    venue.run_operator_command(&format!("fault slow-disk=600000:node={spare}"), 0);

    wait_until(|| fetch_readiness().contains("has stalled"));
    venue.cluster.kill_nodes(&[spare]).unwrap();
}

#[test]
fn calls_no_node_stoppable_between_the_probes_of_a_slow_disk() {
    let venue = start_venue(|_| {});
    let config = venue.cluster.get_config();
    let delay = 2 * config.settings.election_timeout;
    venue.run_operator_command(&format!("fault slow-disk={}:node=2", delay.as_millis()), 0);
    wait_for_stoppable_nodes(&venue, &[]);

    let start = Instant::now();
    while start.elapsed() < 2 * (delay + Duration::from_secs(1)) {
        let nodes = ClusterStatus::fetch(config, Duration::from_secs(5)).stoppable_nodes;
        assert!(nodes.is_empty(), "stoppable_nodes is {nodes:?}");
        std::thread::sleep(delay / 20);
    }

    venue.run_operator_command("fault slow-disk=0:node=2", 0);
    venue.wait_for_status(|status| status.stoppable_nodes == [0, 1, 2]);
}

/// Opening a FIFO that has no writer blocks, as a read from a hung disk does.
#[test]
fn notices_a_hung_read_unasked() {
    let venue = start_venue(|_| {});
    venue.run_command(&format!("order new sell AAPL 1 99 {RETRIES}"), 0);
    venue.run_operator_command("admin end-day", 0);
    let config = venue.cluster.get_config();
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let directory = config.nodes[2].data_directory.join(format!("group-{partition}"));
    let list_snapshots = || {
        let mut paths = list_files(&directory);
        paths.retain(|path| path.file_name().unwrap().to_string_lossy().starts_with("snapshot-"));
        paths.retain(|path| path.extension().is_none());
        paths
    };
    // A replica creates its directory with its first archived file.
    wait_until(|| directory.exists() && !list_snapshots().is_empty());
    for path in list_snapshots() {
        std::fs::remove_file(&path).unwrap();
        run_tool(Command::new("mkfifo").arg(path));
    }
    let client = venue.cluster.get_admin_client(2).with_timeout(Duration::from_secs(1));
    let query = serde_json::json!({ "max_count": 1 });

    // A snapshot's file appears before its replica knows of it, and a query reads the log until then.
    let path = format!("/partitions/{partition}/orders");
    wait_until(|| {
        let result = client.post_json::<serde_json::Value>(&path, &query);
        result.is_err_and(|error| format!("{error:#}").contains("time"))
    });

    wait_until(|| venue.send_http(2, "GET /ready", &[]).body.contains("has stalled"));
    venue.cluster.kill_nodes(&[2]).unwrap();
}

/// Starts one node for each of `roles`.
fn start_venue_with_roles(roles: &[&[&str]]) -> Venue {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions {
        node_count: roles.len() as u16,
        partition_count: Some(1),
        settings: Settings { fault_injection: true, ..create_test_settings() },
        reference_data: Default::default(),
    };
    let cluster = LocalCluster::create(directory.path(), &options).unwrap();
    let path = &cluster.get_config().path;
    let text = roles.iter().fold(std::fs::read_to_string(path).unwrap(), |text, roles| {
        // The space keeps a later replacement from matching this one.
        text.replacen(r#"= ["matching", "gateway"]"#, &format!("=  {roles:?}"), 1)
    });
    std::fs::write(path, text).unwrap();
    Venue::open(directory)
}

#[test]
fn does_not_call_the_only_running_gateway_stoppable() {
    let venue = start_venue_with_roles(&[MATCHING, MATCHING, &["matching", "gateway"]]);

    let status = venue.wait_for_status(|status| {
        status.tolerated_failure_count == 1
            && status.iterate_answers().any(|(_, node)| lotus_admin::can_accept_logins(node))
    });

    assert_eq!(status.stoppable_nodes, [0, 1]);
}
