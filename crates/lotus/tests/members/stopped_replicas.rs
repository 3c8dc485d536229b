//! The commands of an upgrade, beside replicas whose ledger has failed.

use crate::node_commands::start_venue;
use crate::venue::*;
use lotus_admin::{AdminClient, LocalCluster, LocalClusterOptions, NodeFault};
use lotus_config::{ClusterConfig, Settings};
use lotus_types::{MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION, PartitionId};

/// Stops the replica of `partition` on `node` until that node restarts.
pub(crate) fn stop_replica(config: &ClusterConfig, node: usize, partition: u16) {
    let client = AdminClient::for_cluster(config, config.nodes[node].admin_address);
    client.inject_fault(&NodeFault::StopReplica { partition: PartitionId(partition) }).unwrap();
}

/// The first restart must be that of `stopped_replicas[0]`. Each has a node and a partition.
fn check_rolling_restart(stopped_replicas: &[(usize, u16)]) {
    let venue = start_venue(|_| {});
    for &(node, partition) in stopped_replicas {
        stop_replica(venue.cluster.get_config(), node, partition);
    }

    let text = venue.run_operator_command("admin rolling-restart --timeout 30", 0);

    let lines = Vec::from_iter(text.lines().filter(|line| line.starts_with("Restarted node")));
    let expected = format!("Restarted node {}.", stopped_replicas[0].0);
    assert_eq!((lines.len(), lines[0]), (3, &*expected), "{text}");
    venue.wait_until_replicated();
}

#[test]
fn restarts_the_node_with_a_stopped_replica_first() {
    check_rolling_restart(&[(2, 0)]);
}

#[test]
fn restarts_nodes_whose_stopped_replicas_belong_to_different_partitions() {
    check_rolling_restart(&[(1, 0), (2, 1)]);
}

#[test]
fn finalizes_no_upgrade_while_a_replica_has_stopped() {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions {
        node_count: 3,
        partition_count: Some(1),
        settings: Settings { fault_injection: true, ..create_test_settings() },
        reference_data: Default::default(),
    };
    let cluster = LocalCluster::create(directory.path(), &options).unwrap();
    let path = cluster.get_config().path.clone();
    drop(cluster);
    let [old, new] =
        [MIN_CLUSTER_VERSION, MAX_CLUSTER_VERSION].map(|it| format!("initial_version = {it}"));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(&new, &old)).unwrap();
    let venue = Venue::open(directory);
    venue.wait_until_replicated();
    stop_replica(venue.cluster.get_config(), 2, 0);

    let text = venue.run_operator_command("admin upgrade finalize --timeout 1", 1);

    assert!(text.contains("nothing was changed") && text.contains("has stopped"), "{text}");
    let text = venue.run_operator_command("admin upgrade status", 0);
    assert!(text.contains("can still be reversed") && !text.contains("finalize"), "{text}");
    venue.cluster.stop_nodes(&[2]).unwrap();
    venue.cluster.start_node(2).unwrap();
    venue.wait_until_replicated();
    venue.run_operator_command("admin upgrade finalize", 0);
}

#[test]
fn warns_that_a_partition_without_a_leader_delays_a_change_of_replicas() {
    let directory = tempfile::tempdir().unwrap();
    let options = LocalClusterOptions {
        node_count: 6,
        partition_count: Some(1),
        settings: create_test_settings(),
        reference_data: Default::default(),
    };
    let _ports = LocalCluster::create(directory.path(), &options).unwrap();
    let venue = Venue::open(directory);
    let status = venue.wait_for_status(|status| status.control.tolerated_failure_count == 2);
    let replicas = &status.partitions[0].replicas;
    venue.cluster.kill_nodes(&[replicas[0].node, replicas[1].node]).unwrap();
    venue.wait_for_status(|it| it.control.leader.is_some() && it.partitions[0].leader.is_none());

    let text = venue.run_operator_command("admin set replicas=5 --without-partitions 0", 0);

    assert!(text.contains("partitions [0] keep their number of replicas while"), "{text}");
}
