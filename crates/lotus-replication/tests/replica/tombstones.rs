//! A replica that leaves its group and joins it again.

use lotus_transport::GroupId;
use lotus_types::NodeId;

use crate::fixture::{Fixture, MILLISECOND, SECOND};

const GROUP: GroupId = GroupId(0);

fn settle_on_first_voters(fixture: &mut Fixture, count: usize) {
    let target: Vec<_> = fixture.voters[..count].iter().map(|&node| NodeId(node as u16)).collect();
    fixture.nodes.iter().for_each(|node| node.groups[0].set_target_voters(&target));
    fixture.wait_until(10 * SECOND, |groups| groups.iter().any(|group| group.is_settled()));
}

/// Returns a cluster with a history of 400 kB, and the node whose replica has been stopped.
fn remove_third_replica() -> (Fixture, usize) {
    let mut fixture = Fixture::start(3);
    let node = fixture.voters[2];
    fixture.commit_entries(2000);
    settle_on_first_voters(&mut fixture, 2);
    let used_bytes = fixture.disks[node].get_used_bytes();

    let process = fixture.harness.get_system(node).find_process("replica-0").unwrap();
    assert!(fixture.harness.get_supervisor(node).stop_child(&process));
    fixture.nodes[node].replicas.stop_group(GROUP);
    fixture.harness.advance(10 * SECOND);

    assert!(fixture.nodes[node].replicas.list_stored_groups().contains(&GROUP));
    assert!(fixture.disks[node].get_used_bytes() < used_bytes - 380_000);
    (fixture, node)
}

#[test]
fn frees_the_long_log_of_a_stopped_replica_in_a_job() {
    let mut fixture = Fixture::start(3);
    let node = fixture.find_leader().unwrap();
    (0..5000).for_each(|_| _ = fixture.get_group(node).propose(&[7]).unwrap());
    let process = fixture.harness.get_system(node).find_process("replica-0").unwrap();
    assert!(fixture.harness.get_supervisor(node).stop_child(&process));
    fixture.nodes[node].replicas.stop_group(GROUP);
    fixture.harness.advance(SECOND);

    drop((process, fixture.nodes[node].groups.remove(0)));

    let job = fixture.harness.pop_job(node);
    assert_eq!(job.map(|job| job.queue), Some(lotus_runtime::JobQueue::Bulk));
}

#[test]
fn recycles_the_shared_log_and_keeps_the_tombstone_across_a_power_loss() {
    let (mut fixture, node) = remove_third_replica();
    let (expected, used_bytes) =
        (fixture.get_group(node).get_status(), fixture.disks[node].get_used_bytes());
    let mut other_groups = fixture.nodes.iter().map(|node| node.groups[1].clone());
    let leader = other_groups.find(|group| group.get_serving_term().is_some()).unwrap();
    for _ in 0..2000 {
        leader.propose(&[7; 1000]).unwrap();
        fixture.harness.advance(MILLISECOND);
    }
    let log_files = fixture.disks[node]
        .list_files()
        .into_iter()
        .filter(|(path, _)| path.starts_with("/data/log"));
    let log_bytes: u64 = log_files.map(|(_, length)| length).sum();
    assert!(log_bytes < (2 * used_bytes).min(1_000_000), "the log has grown to {log_bytes} bytes");

    fixture.lose_power(node);
    fixture.restart_node(node);
    let actual = fixture.get_group(node).get_status();
    assert_eq!((actual.term, actual.last_index), (expected.term, expected.last_index));
    assert_eq!(actual.voters.len(), 2);
    settle_on_first_voters(&mut fixture, 3);
    fixture.check_replicas();
}

#[test]
fn refills_a_replica_that_joins_again_in_the_same_process() {
    let (mut fixture, node) = remove_third_replica();
    fixture.commit_entries(500);

    let supervisor = fixture.harness.get_supervisor(node);
    fixture.nodes[node].groups[0] = fixture.nodes[node].replicas.start_group(&supervisor, GROUP);
    settle_on_first_voters(&mut fixture, 3);
    fixture.check_replicas();

    fixture.lose_power(fixture.voters[1]);
    fixture.commit_entries(10);
}
