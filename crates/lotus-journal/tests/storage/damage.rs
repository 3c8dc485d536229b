//! Corrupt and missing files: damage is reported and kept, and only a torn tail is dropped quietly.

use std::path::Path;

use lotus_journal::format::{
    FILE_HEADER_SIZE, FRAME_HEADER_SIZE, FileKind, FileLabel, encode_file_header,
};
use lotus_journal::*;

use crate::node::*;

/// `StoreOptions::for_simulation` has one header block and 31 frames in a segment.
pub const BLOCK_SIZE: u64 = 512;

/// Returns the disk of a stopped node that wrote one frame for each entry.
pub fn create_log(entries: &[Entry]) -> MemoryFileSystem {
    let disk = create_disk();
    Node::with_disk(&disk).append_each(entries);
    disk.copy_disk()
}

/// Returns the disk of a stopped node that recycled segments and filled several archive files.
fn create_archived_log(entries: &[Entry]) -> MemoryFileSystem {
    let disk = create_disk();
    Node::with_disk(&disk).append_with_checkpoints(entries);
    disk.copy_disk()
}

#[track_caller]
pub fn assert_damaged_with_prefix(disk: &MemoryFileSystem, expected: &[Entry]) {
    assert!(read(disk).is_err_and(|error| error.is_damage()));
    for _ in 0..2 {
        let store = open(disk).unwrap();
        assert!(store.get_group(GROUP).is_damaged);
        assert_eq!(read_log(&store, GROUP).unwrap(), expected);
    }
    assert!(!find_files(disk, "damaged").is_empty());
}

/// Gives a block of the first segment the zeros that it had before any write.
fn revert_block(disk: &MemoryFileSystem, index: u64) {
    let file = disk.open_file(&find_files(disk, "segment")[0], OpenMode::Write).unwrap();
    let mut unused_block = [0; BLOCK_SIZE as usize];
    file.read_at(&mut unused_block, file.get_length().unwrap() - BLOCK_SIZE).unwrap();
    file.write_at(&unused_block, index * BLOCK_SIZE).unwrap();
}

#[test]
fn drops_a_last_write_that_lacks_a_sector_as_a_torn_tail() {
    let entries = [create_entries(1..=4, 1), vec![create_entry(5, 1, 1200)]].concat();
    for block_index in 5..8 {
        let disk = create_log(&entries);
        revert_block(&disk, block_index);

        let stored = open(&disk).unwrap().get_group(GROUP);

        assert_eq!((stored.is_damaged, &stored.entries[..]), (false, &entries[..4]));
        assert!(find_files(&disk, "damaged").is_empty());
    }
}

#[test]
fn never_revives_an_intact_frame_beyond_a_torn_one() {
    let disk = create_disk();
    let mut node = Node::with_options(
        &disk,
        StoreOptions { write_depth: 2, ..StoreOptions::for_simulation() },
    );
    for index in [1, 2] {
        node.journal.append(GROUP, None, &create_entries([index], 1));
        node.run_turn(WRITE_LATENCY);
    }
    disk.crash_process();
    revert_block(&disk, 1);

    // A record of the same length would make the old second frame contiguous again.
    let expected = create_entries([1], 2);
    Node::with_disk(&disk).append_each(&expected);
    disk.crash_process();

    let stored = open(&disk).unwrap().get_group(GROUP);
    assert_eq!((stored.is_damaged, stored.entries), (false, expected));
}

#[test]
fn reports_every_corrupt_byte_of_a_frame_in_the_middle() {
    let entries = create_entries(1..=5, 1);
    let original = create_log(&entries);

    for offset in 0..FRAME_HEADER_SIZE as u64 + 100 {
        let disk = original.copy_disk();
        disk.corrupt_byte(&find_files(&disk, "segment")[0], 3 * BLOCK_SIZE + offset).unwrap();
        assert_damaged_with_prefix(&disk, &entries[..2]);
        assert_eq!(find_files(&disk, "damaged-1-segment").len(), 4);
    }
}

#[test]
fn reports_a_corrupt_last_frame_of_a_segment_that_has_a_successor() {
    let entries = create_entries(1..=32, 1);
    let disk = create_log(&entries);
    disk.corrupt_byte(&find_files(&disk, "segment")[0], 31 * BLOCK_SIZE).unwrap();

    assert_damaged_with_prefix(&disk, &entries[..30]);
}

#[test]
fn reports_missing_segments() {
    let entries = create_entries(1..=70, 1);
    for (removed, intact_count) in [
        (0..1, 0),
        (1..2, 31),
        (2..3, 62),
        (0..3, 0),
        (0..4, 0),
        (1..4, 31),
        (2..4, 62),
        (3..4, 70),
    ] {
        let disk = create_log(&entries);
        for path in &find_files(&disk, "segment")[removed] {
            disk.remove_file(path).unwrap();
        }
        assert_damaged_with_prefix(&disk, &entries[..intact_count]);
    }
}

#[test]
fn reports_truncated_segments_of_both_formats() {
    let entries = create_entries(1..=20, 1);
    for (has_body, extra_length) in [(true, 0), (true, 100), (false, 0), (false, 100)] {
        let disk = create_log(&entries);
        for path in find_files(&disk, "segment") {
            let file = disk.open_file(&path, OpenMode::Write).unwrap();
            if !has_body {
                let label = FileLabel::new(FileKind::Segment, IDENTITY);
                file.write_at(&encode_file_header(label, &[]), 0).unwrap();
            }
        }
        assert_eq!(read_log(&read(&disk).unwrap(), GROUP).unwrap(), entries);

        for path in find_files(&disk, "segment") {
            let file = disk.open_file(&path, OpenMode::Write).unwrap();
            file.set_length(16 * BLOCK_SIZE + extra_length).unwrap();
        }

        assert_damaged_with_prefix(&disk, &entries[..15]);
    }
}

#[test]
fn reports_the_active_segment_swapped_with_a_spare() {
    let entries = create_entries(1..=40, 1);
    let disk = create_log(&entries);
    let paths = find_files(&disk, "segment");
    let (active, spare, temporary) = (&paths[1], &paths[3], &paths[0].with_file_name("swap"));
    for (from, to) in [(active, temporary), (spare, active), (temporary, spare)] {
        disk.rename_file(from, to).unwrap();
    }

    assert_damaged_with_prefix(&disk, &entries[..31]);
}

#[test]
fn reports_the_manifest_of_an_earlier_start() {
    let disk = create_log(&create_entries(1..=5, 1));
    let path = &find_files(&disk, "manifest")[0];
    let old_file = disk.open_file(path, OpenMode::Read).unwrap();
    let mut old_bytes = vec![0; old_file.get_length().unwrap() as usize];
    old_file.read_at(&mut old_bytes, 0).unwrap();
    let mut node = Node::with_disk(&disk);
    node.journal.append(GROUP, Some(HardState { term: 2, ..HardState::default() }), &[]);
    node.run_until_idle();
    let disk = disk.copy_disk();

    disk.open_file(path, OpenMode::Create).unwrap().write_at(&old_bytes, 0).unwrap();

    assert_damaged_with_prefix(&disk, &[]);
}

#[test]
fn reports_a_missing_manifest_although_nothing_was_written_since_the_start() {
    let disk = create_log(&create_entries(1..=5, 1));
    drop(open(&disk).unwrap());
    disk.remove_file(&find_files(&disk, "manifest")[0]).unwrap();

    assert_damaged_with_prefix(&disk, &[]);
}

#[test]
fn reports_archives_without_a_log() {
    let entries = create_entries(1..=100, 1);
    let disk = create_archived_log(&entries);
    let archived_count = read(&disk).unwrap().get_group(GROUP).base.index as usize;
    for path in [find_files(&disk, "manifest"), find_files(&disk, "segment")].concat() {
        disk.remove_file(&path).unwrap();
    }

    assert!(read(&disk).is_err_and(|error| error.is_damage()));
    let store = open(&disk).unwrap();
    assert!(store.get_group(GROUP).is_damaged);
    assert_eq!(read_log(&store, GROUP).unwrap(), entries[..archived_count]);
}

#[test]
fn replaces_an_archive_file_of_another_node() {
    let entries = create_entries(1..=200, 1);
    let disk = create_archived_log(&entries);
    let identity = Identity { node_id: 4, ..IDENTITY };
    let label = FileLabel { kind: FileKind::Entries, identity, group: GROUP, index: 1 };
    let file = disk.open_file(&find_files(&disk, "entries")[0], OpenMode::Create).unwrap();
    file.write_at(&encode_file_header(label, &[]), 0).unwrap();
    let store = open(&disk).unwrap();

    assert!(read_log(&store, GROUP).unwrap_err().is_damage());
    store.get_archive(GROUP).isolate_damage().unwrap();
    store.get_archive(GROUP).fill_gap(&entries).unwrap();

    assert_eq!(read_log(&store, GROUP).unwrap(), entries);
}

#[test]
fn keeps_the_archive_when_the_manifest_is_corrupt_or_missing() {
    let entries = create_entries(1..=100, 1);
    for offset in [Some(0), Some(FILE_HEADER_SIZE as u64), None] {
        let disk = create_archived_log(&entries);
        let archived_count = read(&disk).unwrap().get_group(GROUP).base.index as usize;
        let path = &find_files(&disk, "manifest")[0];
        offset
            .map_or_else(|| disk.remove_file(path), |offset| disk.corrupt_byte(path, offset))
            .unwrap();

        assert_damaged_with_prefix(&disk, &entries[..archived_count]);
        assert!(open(&disk).unwrap().get_group(GroupId(99)).is_damaged);
    }
}

#[test]
fn reports_an_archive_that_ends_before_its_checkpoint() {
    let entries = create_entries(1..=200, 1);
    let disk = create_archived_log(&entries);
    let last_file = find_files(&disk, "entries").pop().unwrap();
    disk.remove_file(&last_file).unwrap();

    assert_damaged_with_prefix(&disk, &entries[..get_first_index(&last_file) - 1]);
}

#[test]
fn reports_a_missing_archive_file_as_a_gap_and_keeps_the_later_ones() {
    let entries = create_entries(1..=200, 1);
    let disk = create_archived_log(&entries);
    let files = find_files(&disk, "entries");
    disk.remove_file(&files[1]).unwrap();

    let store = open(&disk).unwrap();
    let (archive, [first, next]) =
        (store.get_archive(GROUP), [1, 2].map(|slot| get_first_index(&files[slot]) as u64));
    assert_eq!(archive.get_coverage().gaps, [first..=next - 1]);
    assert!(matches!(read_log(&store, GROUP), Err(Error::Missing { index, .. }) if index == first));
    archive.fill_gap(&entries).unwrap();
    assert_eq!(read_log(&store, GROUP).unwrap(), entries);
}

#[test]
fn starts_replays_after_a_lost_gap_without_counting_it_as_expired() {
    let disk = create_archived_log(&create_entries(1..=200, 1));
    let files = find_files(&disk, "entries");
    disk.remove_file(&files[1]).unwrap();
    let archive = open(&disk).unwrap().get_archive(GROUP);
    assert_eq!(archive.find_replayable_start(), 1);

    archive.set_lost_gaps(archive.get_coverage().gaps);

    assert_eq!(archive.find_replayable_start(), get_first_index(&files[2]) as u64);
}

#[test]
fn turns_only_the_damaged_frame_into_a_gap_without_a_restart() {
    let entries = create_entries(1..=12, 1);
    // A sealed file, and the open one.
    for slot in [0, 1] {
        let disk = create_disk();
        let archive = open(&disk).unwrap().get_archive(GROUP);
        entries[..11].chunks(1).for_each(|entry| archive.append(entry).unwrap());
        let path = &find_files(&disk, "entries")[slot];
        let index = get_first_index(path) as u64 + 1;
        disk.corrupt_byte(path, 2 * BLOCK_SIZE + 50).unwrap();

        assert_eq!(archive.read(1, usize::MAX).unwrap(), entries[..index as usize - 1]);
        assert!(archive.read(index, 1).unwrap_err().is_damage());
        assert!(archive.get_coverage().has_damage);
        archive.isolate_damage().unwrap();
        assert_eq!(
            archive.get_coverage(),
            Coverage { gaps: vec![index..=index], ..Coverage::default() }
        );
        assert_eq!(find_files(&disk, "damaged-1-entries").len(), 1);

        archive.append(&entries).unwrap();
        archive.fill_gap(&entries).unwrap();
        disk.lose_power(2);
        assert_eq!(read_log(&open(&disk).unwrap(), GROUP).unwrap(), entries);
    }
}

#[test]
fn reports_and_keeps_damage_although_power_fails_during_the_repair() {
    let entries = create_entries(1..=210, 1);
    let original = create_archived_log(&entries);
    let files = find_files(&original, "entries");
    let last_file = files.last().unwrap();
    original.corrupt_byte(last_file, 0).unwrap();

    for operation_count in 0.. {
        let disk = original.copy_disk();
        disk.fail_after(operation_count);
        let is_complete = open(&disk).is_ok();
        disk.lose_power(operation_count);

        let store = open(&disk).unwrap();
        assert!(store.get_group(GROUP).is_damaged, "after {operation_count} operations");
        assert_eq!(read_log(&store, GROUP).unwrap(), entries[..get_first_index(last_file) - 1]);
        assert_eq!(find_files(&disk, "damaged-1-entries").len(), 1);
        assert!(find_files(&disk, "damaged-1-segment").len() >= 4);
        if is_complete {
            break;
        }
    }
}

#[test]
fn never_returns_a_wrong_entry_or_silently_loses_more_than_the_last_frame() {
    let entries = create_entries(1..=170, 1);
    let original = create_archived_log(&entries);

    for (path, length) in original.list_files() {
        for offset in (0..length).step_by(61) {
            let disk = original.copy_disk();
            disk.corrupt_byte(&path, offset).unwrap();
            let store = open(&disk).unwrap();
            if read_log(&store, GROUP).is_err() {
                store.get_archive(GROUP).isolate_damage().unwrap();
                store.get_archive(GROUP).fill_gap(&entries).unwrap();
            }
            let actual = read_log(&store, GROUP).unwrap();
            assert!(entries.starts_with(&actual), "{path:?} at {offset}");
            assert!(
                actual.len() >= 169 || store.get_group(GROUP).is_damaged,
                "{path:?} at {offset}"
            );
        }
    }
}

fn get_first_index(path: &Path) -> usize {
    path.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap().parse().unwrap()
}

fn write_unsynced_entries(disk: &MemoryFileSystem) -> Node {
    let options =
        StoreOptions { durability: Durability::Written, ..StoreOptions::for_simulation() };
    let mut node = Node::with_options(disk, options);
    node.append_each(&create_entries(1..=3, 1));
    node
}

#[test]
fn reports_a_possible_loss_after_a_power_loss_with_written_durability() {
    let disk = create_disk();
    let _node = write_unsynced_entries(&disk);
    disk.lose_power(0);

    assert!(read(&disk).is_ok());
    for _ in 0..2 {
        assert!(open(&disk).unwrap().get_group(GROUP).is_damaged);
    }
    assert!(find_files(&disk, "damaged").is_empty());
}

#[test]
fn reports_no_loss_after_a_kill_or_a_clean_stop_with_written_durability() {
    for seed in 0..16 {
        let disk = create_disk();
        let node = write_unsynced_entries(&disk);
        if seed == 0 {
            disk.crash_process();
        } else {
            node.journal.close().unwrap();
            disk.lose_power(seed);
        }

        let stored = open(&disk).unwrap().get_group(GROUP);
        assert_eq!((stored.is_damaged, stored.entries), (false, create_entries(1..=3, 1)));
    }
}
