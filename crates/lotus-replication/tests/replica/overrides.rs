//! Overrides on replicas whose archives have a gap or are still growing.

use lotus_journal::{FileSystem, GroupId};
use lotus_replication::RecoveryPhase;
use lotus_runtime::{ExitReason, JobQueue};

use crate::fixture::{Fixture, SECOND};

/// Removes the second entries file of group 0 on `node`, and stores a snapshot at its last index.
fn create_gap_before_snapshot(fixture: &Fixture, node: usize) -> u64 {
    let paths = fixture.disks[node].list_files().into_iter().map(|(path, _)| path);
    let mut paths = paths.filter(|path| path.to_str().unwrap().contains("group-0/entries-"));
    let path = paths.nth(1).unwrap();
    let last_index = path.to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap();
    fixture.get_group(node).get_archive().write_snapshot(last_index, b"state").unwrap();
    fixture.disks[node].remove_file(&path).unwrap();
    fixture.disks[node].sync_directory(path.parent().unwrap()).unwrap();
    last_index
}

#[test]
fn adds_voters_to_a_sole_voter_whose_gap_ends_at_its_only_snapshot() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    fixture.harness.advance(SECOND);
    let [survivor, second, third] = fixture.voters[..] else { unreachable!() };
    let snapshot_index = create_gap_before_snapshot(&fixture, survivor);
    [second, third].into_iter().for_each(|node| fixture.wipe_disk(node));
    fixture.lose_power(survivor);
    fixture.restart_node(survivor);
    fixture.harness.advance(SECOND);
    assert!(fixture.get_group(survivor).force_sole_voter(0));
    fixture.wait_until(SECOND, |groups| groups[survivor].get_serving_term().is_some());

    [second, third].into_iter().for_each(|node| fixture.restart_node(node));

    fixture.wait_until(10 * SECOND, |groups| groups[survivor].is_settled());
    fixture.harness.advance(SECOND);
    fixture.lose_power(second);
    fixture.restart_node(second);
    fixture.wait_until(5 * SECOND, |groups| !groups[second].is_recovering());
    let [expected, actual] = [survivor, second].map(|node| fixture.get_group(node).get_archive());
    assert_eq!(actual.get_coverage(), expected.get_coverage());
    assert_eq!(actual.read_snapshot(snapshot_index).unwrap(), b"state");
    let read_entry = |archive: lotus_journal::Archive| archive.read(snapshot_index + 1, 1).unwrap();
    assert_eq!(read_entry(actual)[0], read_entry(expected)[0]);
}

#[test]
fn forces_a_sole_voter_after_the_entries_that_a_job_of_its_crashed_process_archives() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(2000);
    fixture.harness.advance(SECOND);
    let [first, survivor, third] = fixture.voters[..] else { unreachable!() };
    fixture.wipe_disk(survivor);
    fixture.restart_node(survivor);
    fixture.wait_until(SECOND, |groups| groups[survivor].get_archived_index() > 0);
    fixture.harness.set_blocked_queue(survivor, Some(JobQueue::Bulk));
    fixture.harness.advance(SECOND / 10);
    [first, third].into_iter().for_each(|node| fixture.lose_power(node));
    let process = fixture.harness.get_system(survivor).find_process("replica-0").unwrap();
    process.exit(ExitReason::Error("injected".into()));
    fixture.harness.advance(SECOND);
    let group = fixture.get_group(survivor).clone();
    let old_index = group.get_last_index();
    assert!(!group.force_sole_voter(0), "the override has not waited for the job");

    fixture.harness.set_blocked_queue(survivor, None);
    fixture.harness.advance(SECOND);
    assert!(group.force_sole_voter(0));

    fixture.wait_until(SECOND, |_| group.get_serving_term().is_some());
    let archived_index = group.get_archive().get_last_position().index;
    assert!(archived_index > old_index);
    assert_eq!(group.get_forced_range().unwrap().get_end_index(), archived_index + 1);
}

#[test]
fn adds_voters_to_a_sole_voter_that_lacks_the_snapshot_at_its_first_index() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    fixture.harness.advance(SECOND);
    let [survivor, second, third] = fixture.voters[..] else { unreachable!() };
    [second, third].into_iter().for_each(|node| fixture.wipe_disk(node));
    let archive = fixture.get_group(survivor).get_archive();
    [50, 100].into_iter().for_each(|index| archive.write_snapshot(index, b"state").unwrap());
    archive.set_first_index(50).unwrap();
    archive.remove_snapshot(50).unwrap();
    fixture.harness.advance(SECOND);
    assert!(fixture.get_group(survivor).force_sole_voter(0));

    [second, third].into_iter().for_each(|node| fixture.restart_node(node));

    fixture.wait_until(10 * SECOND, |groups| groups[survivor].is_settled());
    assert_eq!(fixture.get_group(second).get_archive().list_snapshots(), [100]);
}

#[test]
fn remembers_a_lost_gap_through_a_power_loss_and_a_forced_recovery() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    fixture.harness.advance(SECOND);
    let [first, second, third] = fixture.voters[..] else { unreachable!() };
    create_gap_before_snapshot(&fixture, first);
    [second, third].into_iter().for_each(|node| fixture.wipe_disk(node));
    fixture.lose_power(first);
    fixture.restart_node(first);
    fixture.harness.advance(SECOND);
    assert!(fixture.get_group(first).force_sole_voter(0));
    [second, third].into_iter().for_each(|node| fixture.restart_node(node));
    fixture.wait_until(10 * SECOND, |groups| groups[first].is_settled());
    fixture.harness.advance(2 * SECOND);
    let expected = fixture.get_group(first).get_status().history.lost_entry_count;
    assert!(expected > 0);

    (0..3).for_each(|node| fixture.lose_power(node));
    [first, second].into_iter().for_each(|node| fixture.restart_node(node));
    fixture.harness.advance(3 * SECOND);
    [first, second].into_iter().for_each(|node| fixture.force_recovery(node));
    fixture.harness.advance(5 * SECOND);

    for node in [first, second] {
        let history = fixture.get_group(node).get_status().history;
        assert_eq!((history.missing_entry_count, history.lost_entry_count), (0, expected));
    }
}

/// Forces two recoveries from node 0, of which the first discards entries that node 1 has
/// committed. The others' histories then start at `first_index`, and node 1 restarts with its old disk.
fn return_after_overrides(first_index: u64) -> Fixture {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    fixture.lose_power(0);
    fixture.harness.advance(2 * SECOND);
    for node in [1, 2] {
        (0..10).for_each(|_| _ = fixture.get_group(node).propose(b"discarded"));
    }
    fixture.harness.advance(SECOND);
    fixture.get_group(1).request_archiving();
    fixture.harness.advance(SECOND);
    fixture.lose_power(1);
    for _ in 0..2 {
        fixture.wipe_disk(2);
        fixture.lose_power(0);
        fixture.restart_node(0);
        fixture.harness.advance(2 * SECOND);
        assert!(fixture.get_group(0).force_sole_voter(0));
        fixture.restart_node(2);
        fixture.harness.advance(5 * SECOND);
        fixture.commit_entries(500);
    }
    for archive in [0, 2].map(|node| fixture.get_group(node).get_archive()) {
        if first_index > 1 {
            archive.write_snapshot(first_index, b"state").unwrap();
            archive.set_first_index(first_index).unwrap();
        }
    }
    fixture.harness.advance(2 * SECOND);
    fixture.restart_node(1);
    fixture
}

#[test]
fn excludes_a_returning_replica_whose_entries_the_earlier_of_two_overrides_discarded() {
    for first_index in [1, 900] {
        let mut fixture = return_after_overrides(first_index);
        let expected = (Some(RecoveryPhase::Diverged), fixture.get_group(1).get_last_index());

        fixture.harness.advance(5 * SECOND);

        let status = fixture.get_group(1).get_status();
        assert_eq!((status.recovery, status.last_index), expected, "first_index {first_index}");
    }
}

#[test]
fn reports_and_keeps_a_tombstone_whose_entries_an_override_discarded() {
    let mut fixture = return_after_overrides(1);
    let process = fixture.harness.get_system(1).find_process("replica-0").unwrap();
    assert!(fixture.harness.get_supervisor(1).stop_child(&process));

    fixture.nodes[1].replicas.stop_group(GroupId(0));
    fixture.harness.advance(5 * SECOND);

    assert_eq!(fixture.get_group(1).get_archive().get_coverage().gaps, []);
    assert_eq!(fixture.nodes[1].replicas.list_diverged_tombstones(), [GroupId(0)]);
}

#[test]
fn discards_the_snapshots_beyond_the_log_of_the_forced_and_of_a_returning_replica() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    fixture.harness.advance(SECOND);
    let [survivor, second, third] = fixture.voters[..] else { unreachable!() };
    for node in [survivor, second] {
        let archive = fixture.get_group(node).get_archive();
        [100, 300].into_iter().for_each(|index| archive.write_snapshot(index, b"state").unwrap());
    }
    fixture.wipe_disk(third);
    [survivor, second].into_iter().for_each(|node| fixture.lose_power(node));
    // A sole voter would continue from an intact snapshot.
    let mut paths = fixture.disks[survivor].list_files().into_iter().map(|(path, _)| path);
    let path = paths.find(|path| path.ends_with("group-0/snapshot-000000000300")).unwrap();
    fixture.disks[survivor].corrupt_byte(&path, 30).unwrap();
    fixture.restart_node(survivor);
    fixture.harness.advance(SECOND);

    assert!(fixture.get_group(survivor).force_sole_voter(0));

    [second, third].into_iter().for_each(|node| fixture.restart_node(node));
    fixture.wait_until(10 * SECOND, |groups| groups[survivor].is_settled());
    for node in [survivor, second] {
        assert_eq!(fixture.get_group(node).get_archive().list_snapshots(), [100]);
    }
}

#[test]
fn forces_a_sole_voter_from_its_newest_intact_snapshot_if_damage_ends_its_log_before_that() {
    let mut fixture = Fixture::start(3);
    fixture.commit_entries(200);
    let [survivor, second, third] = fixture.voters[..] else { unreachable!() };
    fixture.get_group(survivor).request_archiving();
    fixture.harness.advance(SECOND);
    [second, third].into_iter().for_each(|node| fixture.wipe_disk(node));
    let archive = fixture.get_group(survivor).get_archive();
    [100, 150, 180].into_iter().for_each(|index| archive.write_snapshot(index, b"state").unwrap());
    archive.set_first_index(100).unwrap();
    fixture.harness.advance(SECOND);
    fixture.lose_power(survivor);
    for (path, _) in fixture.disks[survivor].list_files() {
        if ["group-0/entries-", "group-0/snapshot-000000000180"]
            .iter()
            .any(|name| path.to_str().unwrap().contains(name))
        {
            fixture.disks[survivor].corrupt_byte(&path, 30).unwrap();
        }
    }
    fixture.restart_node(survivor);
    fixture.harness.advance(SECOND);

    assert!(fixture.get_group(survivor).force_sole_voter(0));

    [second, third].into_iter().for_each(|node| fixture.restart_node(node));
    fixture.wait_until(10 * SECOND, |groups| groups[survivor].is_settled());
    for group in [survivor, second].map(|node| fixture.get_group(node)) {
        assert_eq!(group.get_archive().list_snapshots().last(), Some(&150));
        assert_eq!(group.get_forced_range().unwrap().get_end_index(), 151);
    }
}
