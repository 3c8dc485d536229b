//! Overrides that discard the history of a snapshot.

use super::*;
use crate::chunk::ArchiveUpdate;
use crate::consensus::Effect;

/// Returns a group in which node 1 has stored the snapshot at the returned index, and none of the
/// entries before it. The other nodes have crashed, and node 2 has an old disk.
fn start_with_interrupted_catch_up() -> (Scenario, u64) {
    let (scenario, snapshot_index, _) = start_with_received_snapshot();
    (scenario, snapshot_index)
}

/// Also returns the entries that had committed, of which the checker keeps those in the log of node 1.
fn start_with_received_snapshot() -> (Scenario, u64, Vec<(lotus_journal::Entry, u64)>) {
    let (mut scenario, last_index) = start_catch_up();
    let find_index = |world: &World| world.nodes[1].disk.archive.find_last_snapshot_index();
    scenario.wait_until(ELECTION_TIMEOUT, |world| find_index(world) > last_index);
    scenario.0.get_running(1).jobs.clear();
    scenario.inject(&[RestartProcess(1), Crash(0), RollBack(2)]);
    let committed = scenario.0.checker.committed.clone();
    scenario.0.checker.committed.truncate(last_index as usize);
    let snapshot_index = find_index(&scenario.0);
    (scenario, snapshot_index, committed)
}

/// Returns a group in which node 1 has just started, and lacks the entries after the returned index.
fn start_catch_up() -> (Scenario, u64) {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    scenario.stop_load();
    scenario.inject(&[RequestCheckpoint(1)]);
    scenario.advance(ELECTION_TIMEOUT);
    let last_index = scenario.get_status(1).last_index;
    scenario.inject(&[SaveDisk(2), Crash(1)]);
    scenario.0.is_proposing = true;
    scenario.advance(10 * ELECTION_TIMEOUT);
    scenario.inject(&[Start(1)]);
    (scenario, last_index)
}

#[test]
fn keeps_a_snapshot_that_a_slow_disk_stores_only_after_the_command_has_started() {
    for faults in [&[][..], &[RestartProcess(1)]] {
        let (mut scenario, _) = start_catch_up();
        let find_index = |world: &World| {
            world.nodes[1].running.as_ref()?.jobs.iter().find_map(|(_, job, _)| match job {
                Effect::UpdateArchive { update: ArchiveUpdate::Snapshot(part, _), .. } => {
                    (part.offset > 0).then_some(part.index)
                }
                _ => None,
            })
        };
        scenario.wait_until(ELECTION_TIMEOUT, |world| find_index(world).is_some());
        let index = find_index(&scenario.0).unwrap();
        scenario.0.delay_jobs(1, 10 * ELECTION_TIMEOUT);
        scenario.inject(&[Crash(0), RollBack(2), Start(2)]);
        scenario.inject(faults);
        scenario.0.checker.committed.truncate(index as usize);
        scenario.advance(3 * ELECTION_TIMEOUT);
        assert!(scenario.get_status(2).can_force_recovery);

        scenario.0.force_survivors(&[1, 2]).unwrap();

        assert!(scenario.0.nodes[1].disk.archive.snapshots.contains_key(&index));
    }
}

#[test]
fn discards_the_snapshot_of_an_interrupted_catch_up_at_an_override() {
    for survivors in [&[1, 2][..], &[2]] {
        let (mut scenario, index) = start_with_interrupted_catch_up();
        // The majority continues from a log, as it does if the snapshot is unreadable.
        if survivors.contains(&1) {
            scenario.0.apply_input(1, |it, _| it.set_detached_snapshot(None)).unwrap();
        }
        scenario.inject(&[SetPaused(1, !survivors.contains(&1))]);
        if survivors.contains(&2) {
            scenario.inject(&[Start(2)]);
        }
        scenario.advance(3 * ELECTION_TIMEOUT);

        scenario.0.force_survivors(survivors).unwrap();

        scenario.inject(&[SetPaused(1, false)]);
        wait_for_commit(&mut scenario, index);
    }
}

#[test]
fn forces_a_sole_voter_from_the_snapshot_of_an_interrupted_catch_up() {
    for faults in [&[][..], &[Crash(1), Start(1)]] {
        let (mut scenario, index, committed) = start_with_received_snapshot();
        let old_entries = scenario.0.nodes[1].disk.archive.entries.clone();
        scenario.inject(faults);
        scenario.0.checker.committed = committed[..index as usize].to_vec();
        scenario.advance(3 * ELECTION_TIMEOUT);
        assert_eq!(scenario.get_status(1).last_index, index);

        scenario.0.force_survivors(&[1]).unwrap();

        let archive = &scenario.0.nodes[1].disk.archive;
        assert!(archive.snapshots.contains_key(&index));
        assert!(old_entries.keys().all(|index| archive.entries.contains_key(index)));
        scenario.0.nodes[0].disk = Default::default();
        scenario.0.nodes[2].disk = Default::default();
        scenario.inject(&[Start(0), Start(2)]);
        scenario.0.check_settlement().unwrap();
    }
}

#[test]
fn forces_a_sole_voter_from_a_snapshot_that_is_newer_than_the_logs_of_a_running_majority() {
    for faults in [&[Start(2)][..], &[Wipe(2), Start(2)], &[Crash(1), Start(1), Start(2)]] {
        let (mut scenario, index, committed) = start_with_received_snapshot();
        scenario.0.checker.committed = committed[..index as usize].to_vec();
        scenario.inject(faults);
        scenario.advance(3 * ELECTION_TIMEOUT);
        let status = scenario.get_status(1);
        assert!(scenario.get_status(2).can_force_recovery && status.can_force_from_snapshot);
        assert_eq!(status.last_index, index);

        scenario.0.force_survivors(&[1]).unwrap();

        scenario.0.nodes[0].disk = Default::default();
        scenario.inject(&[Start(0)]);
        scenario.0.check_settlement().unwrap();
    }
}

#[test]
fn forces_a_sole_voter_from_its_snapshot_beside_a_lagging_survivor_that_has_not_restarted() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    scenario.set_isolated(2, true);
    let last_index = scenario.get_status(2).last_index;
    wait_for_commit(&mut scenario, last_index + 300);
    scenario.inject(&[Crash(0), Crash(1)]);
    let disk = &mut scenario.0.nodes[1].disk;
    *disk = disk.copy_with_damage(last_index / 2);
    let index = disk.archive.find_last_snapshot_index();
    scenario.0.checker.committed.truncate(index as usize);
    scenario.inject(&[SetCut(1, 2, false), SetCut(2, 1, false), Start(1)]);
    scenario.advance(3 * ELECTION_TIMEOUT);
    assert!(scenario.get_status(2).recovery.is_none() && index > last_index + 100);

    scenario.0.force_survivors(&[1, 2]).unwrap();

    assert!(scenario.0.nodes[1].disk.archive.snapshots.contains_key(&index));
}

#[test]
fn discards_a_snapshot_after_a_crash_during_the_override() {
    for faults in [&[Crash(1), Start(1)][..], &[RestartProcess(1)]] {
        let (mut scenario, index) = start_with_interrupted_catch_up();
        // The sole voter continues from its log, as it does if the snapshot is unreadable.
        scenario.0.apply_input(1, |it, _| it.set_detached_snapshot(None)).unwrap();
        scenario.advance(3 * ELECTION_TIMEOUT);
        scenario.0.parameters.job_delay = 10 * ELECTION_TIMEOUT;
        let result = scenario.0.apply_input(1, |it, now| assert!(it.force_sole_voter(now, 0)));
        result.unwrap();
        scenario.advance(3 * ELECTION_TIMEOUT);

        scenario.0.parameters.job_delay = MILLISECOND;
        scenario.0.get_running(1).jobs.clear();
        scenario.inject(faults);

        wait_for_commit(&mut scenario, index);
    }
}

#[test]
fn copies_nothing_from_a_running_replica_of_the_discarded_history() {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    scenario.stop_load();
    let last_index = scenario.get_status(1).last_index;
    scenario.set_isolated(1, true);
    scenario.0.is_proposing = true;
    scenario.advance(10 * ELECTION_TIMEOUT);
    scenario.stop_load();
    scenario.inject(&[RequestCheckpoint(0)]);
    scenario.advance(ELECTION_TIMEOUT);
    scenario.inject(&[Wipe(2)]);
    scenario.0.checker.committed.truncate(last_index as usize);
    scenario.0.is_proposing = true;
    scenario.0.force_survivors(&[1]).unwrap();
    scenario.advance(20 * ELECTION_TIMEOUT);

    // Node 0 reaches only node 2, so it has not learned of the override.
    scenario.inject(&[SetCut(1, 2, false), SetCut(2, 1, false), Start(2)]);

    scenario.wait_until(30 * ELECTION_TIMEOUT, |world| !world.nodes[2].has_lost_history);
}

#[test]
fn catches_up_from_a_survivor_that_cannot_commit_the_override_without_it() {
    for seed in [7_000_000_987, 7_000_012_646] {
        assert_eq!(run_seed(seed, SimulationOptions::default()).err(), None);
    }
}

/// Expires the history of the stopped `node` before index 200, and corrupts its entry at
/// `damaged_index`. Returns the index of its newest snapshot.
fn detach_snapshot(scenario: &mut Scenario, node: usize, damaged_index: u64) -> u64 {
    // Retention has kept only the last file, which starts with the expired entry 150.
    let mut entries = scenario.0.nodes[node].disk.archive.entries.clone();
    scenario.0.expire_entries(node, 200);
    let disk = &mut scenario.0.nodes[node].disk;
    disk.archive.entries = entries.split_off(&150);
    *disk = disk.copy_with_damage(damaged_index);
    disk.archive.find_last_snapshot_index()
}

/// Returns a group whose only survivor, node 1, retains the history from index 200, and finds the
/// expired entry at `damaged_index` corrupt. Also returns the index of its newest snapshot.
fn start_with_detached_snapshot(damaged_index: u64) -> (Scenario, u64) {
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    wait_for_commit(&mut scenario, 400);
    scenario.inject(&[Crash(0), Crash(1), Crash(2)]);
    let snapshot_index = detach_snapshot(&mut scenario, 1, damaged_index);
    scenario.0.checker.committed.truncate(snapshot_index as usize);
    scenario.inject(&[Start(1)]);
    scenario.advance(3 * ELECTION_TIMEOUT);
    (scenario, snapshot_index)
}

#[test]
fn forces_a_sole_voter_from_its_newest_snapshot_if_its_log_ends_before_the_retained_history() {
    for damaged_index in [150, 180] {
        let (mut scenario, snapshot_index) = start_with_detached_snapshot(damaged_index);
        assert_eq!(scenario.get_status(1).last_index, snapshot_index);

        scenario.0.force_survivors(&[1]).unwrap();

        let archive = &scenario.0.nodes[1].disk.archive;
        assert!(
            archive.can_rebuild(archive.get_last_position().index),
            "the sole voter has no state"
        );
        [0, 2].into_iter().for_each(|node| scenario.0.nodes[node].disk = Default::default());
        scenario.inject(&[Start(0), Start(2)]);
        scenario.0.check_settlement().unwrap();
    }
}

#[test]
fn forces_a_sole_voter_from_a_snapshot_without_terms_unless_an_override_may_have_discarded_it() {
    for (damaged_index, has_override) in [(150, false), (180, false), (180, true)] {
        let (mut scenario, snapshot_index) = start_with_detached_snapshot(damaged_index);
        scenario.inject(&[Crash(1)]);
        let disk = &mut scenario.0.nodes[1].disk;
        disk.archive.origins.clear();
        if has_override {
            disk.hard_state.term = lotus_journal::get_next_fork_term(disk.hard_state.term);
        }
        scenario.inject(&[Start(1)]);
        scenario.advance(3 * ELECTION_TIMEOUT);

        assert_eq!(scenario.get_status(1).last_index == snapshot_index, !has_override);
        if !has_override {
            scenario.0.force_survivors(&[1]).unwrap();
            let archive = &scenario.0.nodes[1].disk.archive;
            assert!(archive.can_rebuild(archive.get_last_position().index));
        }
    }
}

#[test]
fn forces_a_sole_voter_from_a_snapshot_of_which_only_the_fork_is_known() {
    let (mut scenario, index) = start_with_detached_snapshot(180);
    scenario.inject(&[Crash(1)]);
    let disk = &mut scenario.0.nodes[1].disk;
    let term = lotus_journal::get_next_fork_term(disk.hard_state.term);
    let origin = disk.archive.origins.get_mut(&index).unwrap();
    origin.configuration = Default::default();
    origin.terms.term_ends = vec![lotus_journal::LogPosition { term, index }];
    disk.hard_state.term = term + 1;
    scenario.inject(&[Start(1)]);
    scenario.advance(3 * ELECTION_TIMEOUT);

    scenario.0.force_survivors(&[1]).unwrap();

    let archive = &scenario.0.nodes[1].disk.archive;
    assert!(archive.can_rebuild(archive.get_last_position().index));
    assert!(archive.snapshots.contains_key(&index));
}

/// With an override, the snapshot may be of a discarded history, because it has no terms.
#[test]
fn reports_that_a_survivor_without_a_usable_snapshot_lacks_a_state() {
    for (has_override, is_eligible) in [(true, false), (false, false), (true, true)] {
        let (mut scenario, _) = start_with_detached_snapshot(180);
        scenario.inject(&[Crash(1)]);
        let disk = &mut scenario.0.nodes[1].disk;
        disk.archive.origins.clear();
        if has_override {
            disk.hard_state.term = lotus_journal::get_next_fork_term(disk.hard_state.term);
        }

        scenario.inject(&[Start(1), SetEligible(1, is_eligible)]);
        scenario.advance(3 * ELECTION_TIMEOUT);

        assert_eq!(scenario.get_status(1).lacks_state, has_override && !is_eligible);
    }
}

/// Neither survivor has the entries before 150 or a usable snapshot. The operator's command refuses
/// a replica that lacks a state only if no other has entries, so it forces both.
#[test]
#[should_panic(expected = "no forced survivor has a state")]
fn known_issue_damaged_survivor_rebuilds_forever() {
    let survivors = [1, 2];
    let mut scenario = Scenario::start_with(|parameters| parameters.snapshot_interval = 100);
    wait_for_commit(&mut scenario, 400);
    scenario.inject(&[Crash(0), Crash(1), Crash(2)]);
    for node in survivors {
        detach_snapshot(&mut scenario, node, 180);
        let disk = &mut scenario.0.nodes[node].disk;
        disk.archive.origins.clear();
        disk.hard_state.term = lotus_journal::get_next_fork_term(disk.hard_state.term);
    }
    scenario.0.checker.committed.truncate(179);
    scenario.inject(&[Start(1), SetEligible(1, false), Start(2), SetEligible(2, false)]);
    scenario.advance(3 * ELECTION_TIMEOUT);
    for status in survivors.map(|node| scenario.get_status(node)) {
        assert!(status.lacks_state && status.can_force_recovery && status.last_index > 0);
    }

    scenario.0.force_survivors(&survivors).unwrap();
    scenario.advance(30 * ELECTION_TIMEOUT);

    let mut archives = survivors.iter().map(|&node| &scenario.0.nodes[node].disk.archive);
    assert!(
        archives.any(|archive| archive.can_rebuild(archive.get_last_position().index)),
        "no forced survivor has a state"
    );
}

#[test]
fn keeps_a_detached_snapshot_through_a_crash_during_the_override() {
    for faults in [&[Crash(1), Start(1)][..], &[RestartProcess(1)]] {
        for step_count in 0..20 {
            let (mut scenario, snapshot_index) = start_with_detached_snapshot(180);
            scenario.0.apply_input(1, |it, now| assert!(it.force_sole_voter(now, 0))).unwrap();
            scenario.advance(step_count * MILLISECOND / 4);

            scenario.inject(faults);
            scenario.advance(3 * ELECTION_TIMEOUT);
            scenario.0.force_survivors(&[1]).unwrap();

            assert!(scenario.0.nodes[1].disk.archive.snapshots.contains_key(&snapshot_index));
        }
    }
}

#[track_caller]
fn wait_for_commit(scenario: &mut Scenario, index: u64) {
    scenario.wait_until(30 * ELECTION_TIMEOUT, |world| {
        world.get_consensus(1).unwrap().get_log().hard_state.commit > index
    });
}
