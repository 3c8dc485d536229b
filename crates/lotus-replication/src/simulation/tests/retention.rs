//! Expired and lost gaps.

use super::*;

impl Scenario {
    /// Stops node 1 while `expiring_nodes` remove the entries that follow its log, and starts it
    /// again. Returns its commit index at the stop.
    fn miss_expiry(expiring_nodes: &[usize], has_local_retention: bool) -> (Self, u64) {
        let mut scenario = Self::start_with(|parameters| parameters.snapshot_interval = 200);
        scenario.0.has_local_retention = has_local_retention;
        scenario.stop_load();
        scenario.advance(ELECTION_TIMEOUT);
        let GroupStatus { commit_index, archived_index, .. } = scenario.get_status(1);
        assert!(archived_index < commit_index);
        scenario.inject(&[Crash(1)]);
        scenario.0.is_proposing = true;
        scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
        expiring_nodes.iter().for_each(|&node| scenario.0.expire_entries(node, 1200));
        scenario.inject(&[Start(1)]);
        scenario.advance(10 * ELECTION_TIMEOUT);
        (scenario, commit_index)
    }
}

#[test]
fn fetches_entries_that_one_peer_has_removed_without_a_boundary_from_the_other() {
    let (mut scenario, _) = Scenario::miss_expiry(&[2], true);
    assert_eq!(scenario.0.nodes[1].disk.archive.get_coverage(), Default::default());

    scenario.inject(&[Wipe(1), Start(1)]);
    scenario.finish();
    assert_eq!(scenario.0.nodes[1].disk.archive.get_coverage(), Default::default());
}

#[test]
fn keeps_its_entries_and_is_ready_when_every_peer_has_removed_the_next_ones_without_a_boundary() {
    let (mut scenario, commit_index) = Scenario::miss_expiry(&[0, 2], true);
    let coverage = scenario.0.nodes[1].disk.archive.get_coverage();
    assert_eq!((coverage.first_index, &coverage.gaps[..]), (1, &[commit_index + 1..=1199][..]));
    let status = scenario.get_status(1);
    assert_eq!((status.readiness, status.history.missing_entry_count), (Readiness::Ready, 0));
    scenario.finish();
}

#[test]
fn adopts_the_retention_boundary_of_its_peers() {
    let (mut scenario, _) = Scenario::miss_expiry(&[0, 2], false);
    for _ in 0..2 {
        let coverage = scenario.0.nodes[1].disk.archive.get_coverage();
        assert_eq!((coverage.first_index, coverage.gaps), (1200, vec![]));
        scenario.inject(&[Wipe(1), Start(1)]);
        scenario.advance(10 * ELECTION_TIMEOUT);
    }
    scenario.finish();
}

#[test]
fn awaits_no_dead_voter_for_uncommitted_entries_that_its_source_has_removed() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.propose(0);
    scenario.advance(MILLISECOND / 5);
    scenario.set_isolated(1, true);
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    scenario.0.expire_entries(0, 1200);
    // After its restart, node 0 does not know that node 2 has been ready.
    scenario.inject(&[Crash(2)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[RestartProcess(0)]);
    scenario.0.network.get_channel(0, 1).packets.clear();
    let GroupStatus { commit_index, last_index, .. } = scenario.get_status(1);
    assert!(commit_index < last_index);
    let old_count = scenario.0.checker.committed.len();

    scenario.inject(&[SetCut(0, 1, false), SetCut(1, 0, false), ResetLink(0, 1)]);

    scenario.wait_until(10 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > old_count);
    scenario.finish();
}

#[test]
fn completes_a_backfill_from_sources_that_each_lack_a_part_of_the_gap() {
    for seed in [28_616, 900_013_259, 900_036_007, 900_040_732, 900_054_080, 900_078_683] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn fetches_a_snapshot_after_damage_that_has_expired_on_every_peer() {
    for seed in [900_105_010, 900_711_963] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn catches_up_when_only_the_log_of_an_idle_peer_has_an_expired_entry() {
    for seed in [900_251_322, 900_315_548, 930_078_810, 930_137_984] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

#[test]
fn reports_a_gap_as_lost_only_if_every_voter_and_retiring_node_lacks_it() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    scenario.stop_load();
    let list_lost_gaps =
        |scenario: &Scenario| scenario.0.get_consensus(0).unwrap().list_lost_gaps();
    let remove_entries = |scenario: &mut Scenario, node: usize| {
        scenario.0.nodes[node].disk.archive.entries.retain(|&index, _| index >= 200);
    };
    scenario.inject(&[Crash(2)]);
    for node in [0, 1] {
        remove_entries(&mut scenario, node);
        scenario.0.report_coverage(node);
    }
    scenario.advance(10 * ELECTION_TIMEOUT);
    assert_eq!(list_lost_gaps(&scenario), []);

    remove_entries(&mut scenario, 2);
    scenario.inject(&[Start(2)]);
    scenario.advance(10 * ELECTION_TIMEOUT);
    assert_eq!(list_lost_gaps(&scenario), [1..=199]);
    scenario.inject(&[Crash(2)]);
    scenario.advance(30 * ELECTION_TIMEOUT);
    let status = scenario.get_status(0);
    let counts = (status.history.missing_entry_count, status.history.lost_entry_count);
    assert_eq!((status.readiness, counts), (Readiness::Ready, (0, 199)));

    scenario.0.get_running(0).consensus.set_retiring_nodes(lotus_types::NodeId(3).into());
    assert_eq!(list_lost_gaps(&scenario), []);
}

#[test]
fn expires_a_gap_although_a_retiring_replica_is_empty() {
    let mut scenario = Scenario::start_with(|parameters| {
        (parameters.snapshot_interval, parameters.spare_count) = (200, 1);
    });
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    [0, 2].into_iter().for_each(|node| scenario.0.expire_entries(node, 1200));
    scenario.inject(&[Wipe(3), Start(3), Wipe(1), Start(1)]);
    scenario.0.get_running(1).consensus.set_retiring_nodes(lotus_types::NodeId(3).into());

    scenario.advance(10 * ELECTION_TIMEOUT);

    let status = scenario.get_status(1);
    assert_eq!((status.readiness, status.history.first_index), (Readiness::Ready, 1200));
}

#[test]
fn expires_a_gap_that_starts_after_the_log_of_a_retiring_replica_with_a_full_disk() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 200);
    scenario.stop_load();
    scenario.advance(ELECTION_TIMEOUT);
    scenario.0.get_running(2).consensus.set_disk_level(lotus_journal::DiskLevel::Full);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.0.is_proposing = true;
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    scenario.stop_load();
    scenario.0.expire_entries(0, 1200);
    scenario.0.get_running(1).consensus.set_retiring_nodes(lotus_types::NodeId(2).into());
    scenario.0.nodes[1].disk.archive.entries.retain(|&index, _| index >= 1200);
    scenario.0.report_coverage(1);

    scenario.advance(10 * ELECTION_TIMEOUT);

    let coverage = scenario.0.nodes[1].disk.archive.get_coverage();
    assert_eq!((coverage.first_index, coverage.gaps), (1200, vec![]));
    assert_eq!(scenario.get_status(1).history.missing_entry_count, 0);
}

/// Returns a group of nodes 0 to 2, all of which lack the entries before 200, and a spare node 3.
fn start_with_lost_gap() -> Scenario {
    let mut scenario = Scenario::start_with(|parameters| {
        (parameters.snapshot_interval, parameters.spare_count) = (200, 1);
    });
    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
    scenario.stop_load();
    for node in 0..3 {
        scenario.0.nodes[node].disk.archive.entries.retain(|&index, _| index >= 200);
        scenario.0.report_coverage(node);
    }
    scenario.advance(10 * ELECTION_TIMEOUT);
    scenario
}

#[test]
fn is_restored_after_a_restart_only_once_it_has_the_entries_that_a_retiring_replica_can_send() {
    for has_entries in [true, false] {
        let mut scenario = Scenario::start_with(|parameters| {
            (parameters.snapshot_interval, parameters.spare_count) = (1500, 1);
        });
        scenario.wait_until(20 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 1700);
        scenario.change_voters(&[0, 1, 3]);
        scenario.inject(&[Kill(1)]);
        for node in (0..4).filter(|&node| node != 2 || !has_entries) {
            scenario.0.nodes[node].disk.archive.entries.retain(|&index, _| index >= 1500);
        }
        scenario.inject(&[SetCut(2, 0, true), SetCut(2, 3, true)]);
        for node in [0, 3] {
            scenario.0.get_running(node).consensus.set_retiring_nodes(NodeId(2).into());
            scenario.0.report_coverage(node);
        }
        scenario.advance(ELECTION_TIMEOUT);
        scenario.inject(&[Start(1)]);
        scenario.0.get_running(1).consensus.set_retiring_nodes(NodeId(2).into());

        scenario.wait_until(30 * ELECTION_TIMEOUT, |world| {
            world.get_consensus(1).unwrap().get_status().is_restored()
        });

        assert_eq!(scenario.0.nodes[1].disk.archive.get_coverage().gaps.is_empty(), has_entries);
    }
}

#[test]
fn counts_no_gap_as_lost_while_a_retiring_replica_is_empty() {
    let mut scenario = start_with_lost_gap();
    scenario.inject(&[Wipe(3), Start(3)]);
    scenario.0.get_running(0).consensus.set_retiring_nodes(lotus_types::NodeId(3).into());

    scenario.advance(30 * ELECTION_TIMEOUT);

    assert_eq!(scenario.0.get_consensus(0).unwrap().list_lost_gaps(), []);
}

#[test]
fn learns_from_a_peer_that_a_dead_replica_lacks_a_lost_gap() {
    let mut scenario = start_with_lost_gap();

    scenario.inject(&[Crash(2), Crash(0), Start(0)]);
    scenario.advance(30 * ELECTION_TIMEOUT);

    assert_eq!(scenario.0.get_consensus(0).unwrap().list_lost_gaps(), [1..=199]);
}

#[test]
fn counts_a_gap_as_lost_once_the_group_resumes_after_every_replica_has_restarted() {
    let mut scenario = start_with_lost_gap();
    scenario.inject(&[Crash(2), Crash(0), Crash(1), Start(0), Start(1)]);
    scenario.advance(30 * ELECTION_TIMEOUT);
    assert_eq!(scenario.0.find_leader(), None);

    scenario.inject(&[Start(2)]);
    scenario.advance(30 * ELECTION_TIMEOUT);

    assert_eq!(scenario.0.get_consensus(0).unwrap().list_lost_gaps(), [1..=199]);
}

/// Restarts both running replicas of a group with a lost gap, each `timeout_count` election timeouts
/// after the other has recovered.
fn restart_beside_dead_replica(timeout_count: u32) {
    for nodes in [[0, 1], [1, 0]] {
        let mut scenario = start_with_lost_gap();
        scenario.inject(&[Crash(2)]);
        scenario.advance(10 * ELECTION_TIMEOUT);

        for node in nodes {
            scenario.inject(&[Stop(node), Start(node)]);
            scenario.wait_until(30 * ELECTION_TIMEOUT, |world| {
                world.get_consensus(node).unwrap().get_status().recovery.is_none()
            });
            scenario.advance(timeout_count * ELECTION_TIMEOUT);
        }
        scenario.advance(30 * ELECTION_TIMEOUT);

        assert!(scenario.0.find_leader().is_some());
        let lost_gaps = scenario.0.get_consensus(0).unwrap().list_lost_gaps();
        assert_eq!(lost_gaps, [1..=199], "the gap is not lost");
    }
}

#[test]
fn remembers_a_lost_gap_through_restarts_in_turn_beside_a_dead_replica() {
    restart_beside_dead_replica(10);
}

#[test]
fn remembers_a_lost_gap_through_immediate_restarts_beside_a_dead_replica() {
    restart_beside_dead_replica(0);
}

#[test]
fn awaits_a_dead_holder_of_a_gap_that_has_been_lost_and_filled_before() {
    let mut scenario = start_with_lost_gap();
    assert_eq!(scenario.0.nodes[0].disk.archive.loss_records.len(), 1);
    scenario.inject(&[Crash(2)]);
    for (entry, _) in &scenario.0.checker.committed[..199] {
        scenario.0.nodes[2].disk.archive.entries.insert(entry.index, entry.clone());
    }
    scenario.inject(&[Start(2)]);
    scenario.advance(30 * ELECTION_TIMEOUT);
    scenario.inject(&[Crash(2)]);
    scenario.advance(10 * ELECTION_TIMEOUT);

    for node in [0, 1] {
        scenario.0.nodes[node].disk.archive.entries.retain(|&index, _| index >= 200);
        scenario.0.report_coverage(node);
    }
    scenario.inject(&[Stop(0), Start(0)]);
    scenario.advance(30 * ELECTION_TIMEOUT);

    assert_eq!([0, 1].map(|node| scenario.get_status(node).history.missing_entry_count), [199; 2]);
}

#[test]
fn remembers_that_a_dead_replica_lacks_a_lost_gap_while_it_awaits_a_new_one() {
    let mut scenario = start_with_lost_gap();
    scenario.inject(&[Crash(2)]);

    for retiring_nodes in [lotus_types::NodeId(3).into(), Default::default()] {
        for node in [0, 1] {
            scenario.0.get_running(node).consensus.set_retiring_nodes(retiring_nodes);
        }
        scenario.advance(30 * ELECTION_TIMEOUT);
    }

    assert_eq!(scenario.0.get_consensus(0).unwrap().list_lost_gaps(), [1..=199]);
}

#[test]
fn fetches_a_later_snapshot_if_its_state_depends_on_a_lost_range() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    scenario.wait_until(10 * ELECTION_TIMEOUT, |world| world.checker.committed.len() > 400);

    for (node, last_snapshot_index) in [(0, 150), (1, u64::MAX), (2, 150)] {
        let archive = &mut scenario.0.nodes[node].disk.archive;
        archive.entries.retain(|index, _| *index > 150);
        archive.snapshots.retain(|index, _| *index > last_snapshot_index);
        scenario.0.report_coverage(node);
    }

    scenario.wait_until(20 * ELECTION_TIMEOUT, |world| {
        let archive = &world.nodes[1].disk.archive;
        archive.can_rebuild(archive.get_last_position().index)
            && world.get_consensus(1).unwrap().get_history_status().lost_entry_count == 150
    });
}
