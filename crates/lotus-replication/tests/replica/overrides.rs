//! Overrides on replicas whose archives have a gap or are still growing.

use lotus_journal::FileSystem;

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
    assert!(fixture.get_group(survivor).force_sole_voter());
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
