//! Replica processes together with the real transport and journal.

mod fixture;
mod overrides;
mod tombstones;

use lotus_replication::{NotLeader, RecoveryPhase};
use lotus_runtime::ExitReason;
use lotus_runtime::testing::WakeCounter;
use lotus_transport::{GroupId, Service};
use lotus_types::NodeId;

use crate::fixture::{CATCH_UP_BYTES_PER_SECOND, ENTRY_LENGTH, Fixture, MILLISECOND, SECOND};

#[test]
fn starts_every_group_on_its_preferred_leader_and_keeps_it() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(1);
    let first_terms =
        fixture.nodes[0].groups.iter().map(|group| (group.get_id(), group.get_term()));
    let first_terms = std::collections::BTreeMap::from_iter(first_terms);
    fixture.commit_entries(19);
    fixture.harness.advance(30 * SECOND);
    for node in &fixture.nodes {
        for group in &node.groups {
            let (status, preferred) = (group.get_status(), group.get_voters()[0]);
            assert_eq!((status.leader, status.leader_change_count), (Some(preferred), 0));
            assert_eq!(status.term, first_terms[&group.get_id()]);
            assert_eq!(node.peers.get_leader(group.get_id()), Some((preferred, status.term)));
        }
    }
    assert_eq!(fixture.get_group(fixture.voters[1]).propose(&[]), Err(NotLeader));
}

#[test]
fn wakes_subscriber_of_standby_soon_after_last_commit() {
    let mut fixture = Fixture::start(3);
    fixture.harness.advance(SECOND);
    let (standby, counter) = (fixture.voters[2], WakeCounter::default());
    fixture.get_group(standby).subscribe(counter.get_waker());
    fixture.commit_entries(1);
    assert_eq!(fixture.get_group(standby).get_committed_entry(2), None);

    fixture.wait_until(2 * MILLISECOND, |groups| groups[standby].get_commit_index() == 2);
    fixture.harness.advance(SECOND);
    assert_eq!(counter.take_count(), 1);
}

#[test]
fn sends_a_proposal_without_an_activation_of_a_steady_replica() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(1);
    fixture.harness.advance(SECOND);
    let (leader, standby) = (fixture.voters[0], NodeId(fixture.voters[1] as u16));

    fixture.get_group(leader).propose(&[1; 100]).unwrap();

    assert!(fixture.nodes[leader].peers.get_output_length(standby) > 100);
}

#[test]
fn fails_over_when_leader_dies_and_returns_leadership_later() {
    let mut fixture = Fixture::start(3);
    let (preferred, successor) = (fixture.voters[0], fixture.voters[1]);
    fixture.commit_entries(50);
    fixture.lose_power(preferred);
    fixture.wait_until(2 * MILLISECOND, |groups| groups[successor].get_serving_term().is_some());

    fixture.restart_node(preferred);
    fixture.commit_entries(50);
    let delay =
        fixture.wait_until(12 * SECOND, |groups| groups[preferred].get_serving_term().is_some());
    assert!(delay > 9 * SECOND, "leadership returned after {delay:?}");
    fixture.check_replicas();
}

#[test]
fn deposes_paused_leader_without_losing_entries() {
    let mut fixture = Fixture::start(3);
    let (preferred, successor) = (fixture.voters[0], fixture.voters[1]);
    fixture.commit_entries(50);
    fixture.harness.set_paused(preferred, true);
    fixture.wait_until(SECOND / 4, |groups| groups[successor].get_serving_term().is_some());
    fixture.harness.advance(3 * SECOND);

    fixture.harness.set_paused(preferred, false);
    fixture.wait_until(SECOND / 4, |groups| groups[preferred].get_serving_term().is_none());
    fixture.commit_entries(50);
    fixture.check_replicas();
    assert_eq!(fixture.get_group(successor).get_status().leader_change_count, 1);
}

#[test]
fn keeps_acknowledged_entries_when_every_node_loses_power() {
    let mut fixture = Fixture::start(3);
    for count in [1, 35, 400] {
        fixture.commit_entries(count);
        (0..3).for_each(|node| fixture.lose_power(node));
        (0..3).for_each(|node| fixture.restart_node(node));
        fixture.check_replicas();
        fixture.harness.advance(SECOND);
        assert_eq!(fixture.find_leader(), Some(fixture.voters[0]));
    }
}

#[test]
fn refills_wiped_standby_from_archive_at_the_paced_rate() {
    let mut fixture = Fixture::start(3);
    let (successor, third) = (fixture.voters[1], fixture.voters[2]);
    fixture.commit_entries(2000);
    fixture.harness.advance(SECOND);
    fixture.wipe_disk(successor);
    fixture.restart_node(successor);

    let source = Some(NodeId(third as u16));
    fixture.wait_until(SECOND, |groups| groups[successor].get_status().catch_up_source == source);
    fixture.commit_entries(100);
    let duration = fixture.wait_until(2 * SECOND, |groups| !groups[successor].is_recovering());
    let ratio =
        duration.as_secs_f64() * CATCH_UP_BYTES_PER_SECOND as f64 / (2100 * ENTRY_LENGTH) as f64;
    assert!((0.9..1.2).contains(&ratio), "the catch-up took {ratio} times its paced duration");
    fixture.check_replicas();
    assert_eq!(fixture.get_group(third).get_status().leader_change_count, 0);
}

#[test]
fn refills_wiped_standby_while_the_live_traffic_is_twice_the_paced_rate() {
    let mut fixture = Fixture::start(3);
    let successor = fixture.voters[1];
    fixture.commit_entries(2000);
    fixture.harness.advance(SECOND);
    fixture.wipe_disk(successor);
    fixture.restart_node(successor);

    for _ in 0..1000 {
        let end_time = fixture.harness.get_time() + MILLISECOND;
        fixture.commit_entries(2 * CATCH_UP_BYTES_PER_SECOND as usize / 1000 / ENTRY_LENGTH);
        fixture.harness.advance(end_time - fixture.harness.get_time());
    }

    assert!(!fixture.get_group(successor).is_recovering());
    let lag = fixture.get_group(fixture.voters[0]).get_commit_index()
        - fixture.get_group(successor).get_commit_index();
    assert!(lag <= 20, "the standby lags by {lag} entries");
    fixture.check_replicas();
}

#[test]
fn resumes_crashed_replica_process_without_recovery_while_a_voter_is_down() {
    let mut fixture = Fixture::start(3);
    let (preferred, third) = (fixture.voters[0], fixture.voters[2]);
    fixture.commit_entries(100);
    fixture.lose_power(third);
    let process = fixture.harness.get_system(preferred).find_process("replica-0").unwrap();
    process.exit(ExitReason::Error("injected".into()));
    assert_eq!(fixture.get_group(preferred).propose(&[]), Err(NotLeader));

    fixture.wait_for_leader(2 * MILLISECOND);
    fixture.commit_entries(100);
    fixture.restart_node(third);
    fixture.check_replicas();
}

#[test]
fn waits_for_operator_after_majority_is_wiped() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(100);
    fixture.harness.advance(SECOND);
    (0..2).for_each(|node| fixture.wipe_disk(node));
    (0..2).for_each(|node| fixture.restart_node(node));
    fixture.harness.advance(5 * SECOND);
    assert_eq!(fixture.find_leader(), None);
    assert_eq!(fixture.get_group(0).get_status().recovery, Some(RecoveryPhase::MajorityLostData));

    fixture.force_recovery(0);
    fixture.check_replicas();
}

#[test]
fn stops_reinstalled_voters_on_the_evidence_of_a_node_without_a_replica() {
    let mut fixture = Fixture::start(4);
    let voters = fixture.voters.clone();
    fixture.commit_entries(100);
    fixture.harness.advance(2 * SECOND);
    for &node in &voters {
        fixture.lose_power(node);
        fixture.disks[node] = fixture.create_disk(node);
    }
    voters.iter().for_each(|&node| fixture.restart_node(node));
    let is_stopped = |groups: &[lotus_replication::Group]| {
        voters.iter().all(|&node| groups[node].get_status().is_loss_proven())
    };
    fixture.wait_until(SECOND, is_stopped);

    // No node remembers the evidence after this.
    fixture.harness.advance(SECOND);
    (0..4).for_each(|node| fixture.lose_power(node));
    (0..4).for_each(|node| fixture.restart_node(node));
    fixture.harness.advance(5 * SECOND);
    fixture.wait_until(MILLISECOND, is_stopped);

    fixture.force_recovery(voters[1]);
    fixture.harness.advance(5 * SECOND);
    fixture.commit_entries(10);
    assert!(voters.iter().all(|&node| !fixture.get_group(node).is_recovering()));
}

#[test]
fn ignores_malformed_frames() {
    let mut fixture = Fixture::start(3);
    for frame in [&[][..], &[0], &[0, 0, 0, 4], &[0xff; 40], &[77, 2]] {
        let write = |output: &mut Vec<u8>| output.extend(frame);
        fixture.nodes[1].peers.send(NodeId(0), Service::Replication, write).unwrap();
    }
    fixture.commit_entries(10);
    fixture.check_replicas();
    let status = fixture.get_group(0).get_status();
    assert_eq!(status.leader_change_count, 0);
    let claim = fixture.nodes[0].peers.get_leader(GroupId(0));
    assert_eq!(claim.map(|(_, term)| term), Some(status.term));
}

#[test]
fn runs_group_of_one_voter_across_power_loss() {
    let mut fixture = Fixture::start(1);
    fixture.commit_entries(300);
    fixture.lose_power(0);
    fixture.restart_node(0);
    fixture.check_replicas();
}
